//! Pieces of encodings, and the stripes that hold their XOR.

use std::ops::Range;

use deltastore_model::{ContentHash, Name, StorageKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::EncodingInfo;

/// An encoding is cut into pieces of this length, and a shorter last one.
pub const PIECE_BYTES: u64 = 1 << 20;
/// The pieces of a full stripe. Rebuilding one reads the others and the parity.
pub const STRIPE_WIDTH: usize = 8;
/// All shorter pieces share the first size class.
const CLASS_BYTES_MIN: u64 = 256;

impl EncodingInfo {
    /// Tells the encodings of one content apart. Deltas on two bases may have the same bytes.
    pub fn compute_fingerprint(&self) -> u64 {
        self.base.map_or(self.checksum, |base| xxh3_64_with_seed(&base.0, self.checksum))
    }

    pub fn count_pieces(&self) -> u32 {
        self.stored_bytes.div_ceil(PIECE_BYTES) as u32
    }
}

/// A range of an encoding that `node` stores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub node: Name,
    pub encoding: EncodingInfo,
    pub index: u32,
}

impl Piece {
    pub fn get_range(&self) -> Range<u64> {
        let [start, end] = [0, 1].map(|step| (u64::from(self.index) + step) * PIECE_BYTES);
        start.min(self.encoding.stored_bytes)..end.min(self.encoding.stored_bytes)
    }

    pub fn get_length(&self) -> u64 {
        let range = self.get_range();
        range.end - range.start
    }

    /// Returns the size class. The pieces of a stripe have one, so padding at most doubles them.
    pub fn get_class(&self) -> u8 {
        self.get_length().max(CLASS_BYTES_MIN).next_power_of_two().ilog2() as u8
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub piece: Piece,
    /// The XXH3-64 of the piece.
    pub checksum: u64,
}

/// Pieces of distinct nodes. Their parity is the record at `address`, so each edit moves the stripe.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stripe {
    pub address: u64,
    pub members: Vec<Member>,
}

/// Where a piece of a known content is covered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PieceLocation {
    pub node: Name,
    pub fingerprint: u64,
    pub index: u32,
    pub address: u64,
}

/// Tells whether a content is purged.
pub type PurgeFilter<'a> = &'a dyn Fn((StorageKey, ContentHash)) -> bool;

/// Returns whether the encoding of a member discloses a purged content: its own, or its base.
pub fn has_purged_member(members: &[Member], is_purged: PurgeFilter) -> bool {
    members.iter().map(|member| member.piece.encoding).any(|encoding| {
        is_purged(encoding.get_id())
            || encoding.base.is_some_and(|base| is_purged((encoding.key, base)))
    })
}

/// Adds `bytes` to `parity`, or removes them from it. The shorter of the two is padded with zeros.
pub fn xor_into(parity: &mut Vec<u8>, bytes: &[u8]) {
    let (shared, rest) = bytes.split_at(bytes.len().min(parity.len()));
    // Words keep this fast where the compiler does not vectorize it.
    let ((targets, target_tail), (sources, source_tail)) =
        (parity[..shared.len()].as_chunks_mut(), shared.as_chunks());
    for (target, source) in targets.iter_mut().zip(sources) {
        *target = (u128::from_ne_bytes(*target) ^ u128::from_ne_bytes(*source)).to_ne_bytes();
    }
    target_tail.iter_mut().zip(source_tail).for_each(|(target, source)| *target ^= source);
    parity.extend_from_slice(rest);
}
