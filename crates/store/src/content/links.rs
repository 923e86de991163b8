//! The stored encodings of a content as one byte string, from which a client rebuilds it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::Encoding;
use deltastore_model::limits::CHAIN_DEPTH_MAX;
use deltastore_model::{ContentHash, StorageKey};

use super::damage::is_damage;
use super::export::REENCODED_EXPORT_BYTES_MAX;
use super::policy::CHAIN_BYTES_FACTOR;
use super::record::Entry;
use super::{ContentStore, Encoded};
use crate::{Blob, Result};

/// A chain is sent as it is stored while it exceeds a snapshot by at most that divided by this.
const CHAIN_EXCESS_DIVISOR: u64 = 2;
/// Several deltas are sent as they are stored while their sum is at most a snapshot divided by this.
const DELTA_SUM_DIVISOR: u64 = 4;
/// Both may be this much longer.
const EXCESS_BYTES: u64 = 512;

/// Encodings that rebuild a content, its own first.
#[derive(Clone, Debug)]
pub struct Links {
    /// The base of the last encoding, or `None` if that is a snapshot.
    pub base: Option<ContentHash>,
    /// The targets of the encodings after the first, which a receiver can rebuild too.
    pub ancestors: Vec<ContentHash>,
    pub blobs: Vec<Blob>,
}

impl From<Encoded> for Links {
    fn from(encoded: Encoded) -> Self {
        Self { base: encoded.base, ancestors: Vec::new(), blobs: vec![encoded.blob] }
    }
}

impl Links {
    /// Returns what lies in `range` of the concatenated encodings.
    pub fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        self.read_and_verify(range, false)
    }

    /// Like `read_range`, and with `is_verified` checks the encodings' checksums of those bytes.
    pub fn read_and_verify(&self, mut range: Range<u64>, is_verified: bool) -> Result<Bytes> {
        let mut parts = Vec::new();
        for blob in &self.blobs {
            let length = blob.get_length();
            if range.start < length && !range.is_empty() {
                let part = blob.read_bytes(range.start, (range.end - range.start) as usize)?;
                if is_verified {
                    let source = if part.len() as u64 == length {
                        part.clone().into()
                    } else {
                        blob.clone()
                    };
                    Encoding::open(Arc::new(source))?.verify_stored_range(range.clone())?;
                }
                parts.push(part);
            }
            range = range.start.saturating_sub(length)..range.end.saturating_sub(length);
        }
        Ok(if parts.len() == 1 { parts.swap_remove(0) } else { parts.concat().into() })
    }
}

fn sum_stored_bytes(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| entry.header.stored_bytes).sum()
}

/// Returns how many of the chain of `entries` a client with `base` needs, if they are compact.
fn count_sent_links(entries: &[Entry], base: Option<ContentHash>) -> Option<usize> {
    let (size, snapshot) = (entries[0].header.size, &entries[entries.len() - 1].header);
    let scale = size as f64 / snapshot.size.max(1) as f64;
    let snapshot_bytes = size.min((snapshot.stored_bytes as f64 * scale) as u64);
    let (count, bytes_max) = match base {
        Some(base) => {
            let count =
                1 + entries[1..].iter().position(|entry| entry.get_content().hash == base)?;
            (count, snapshot_bytes / DELTA_SUM_DIVISOR)
        }
        None if snapshot.base.is_some() => return None,
        None => (entries.len(), snapshot_bytes + snapshot_bytes / CHAIN_EXCESS_DIVISOR),
    };
    (count == 1 || sum_stored_bytes(&entries[..count]) <= bytes_max + EXCESS_BYTES).then_some(count)
}

/// Returns whether the chain of `entries` is long enough for a similar content to become a snapshot.
fn is_half_full(entries: &[Entry]) -> bool {
    entries[0].header.rank >= CHAIN_DEPTH_MAX / 2
        || sum_stored_bytes(entries) >= CHAIN_BYTES_FACTOR / 2 * entries[0].header.size
}

impl ContentStore {
    /// Returns whether this store holds `base`, and a client's delta from it is worth computing.
    /// Two short chains that do not meet are on the two sides of a rewrite, and share few bytes.
    pub fn is_useful_base(
        &self,
        key: StorageKey,
        hash: ContentHash,
        base: ContentHash,
    ) -> Result<bool> {
        if self.get_info(key, base)?.is_none() {
            return Ok(false);
        }
        let (mut targets, mut bases) = (Vec::new(), Vec::new());
        self.find_entries(key, hash, &mut targets)?;
        self.find_entries(key, base, &mut bases)?;
        Ok(targets.last().map(|entry| entry.id) == bases.last().map(|entry| entry.id)
            || targets[0].header.size <= REENCODED_EXPORT_BYTES_MAX
            || is_half_full(&targets)
            || is_half_full(&bases))
    }

    /// Returns up to `count_max` stored encodings from a content down to `base`, or without one down
    /// to the snapshot, unless one encoding would be much shorter. Nothing is read, so only the
    /// encodings' own checksums protect them.
    pub fn open_links(
        &self,
        key: StorageKey,
        hash: ContentHash,
        base: Option<ContentHash>,
        count_max: usize,
    ) -> Result<Option<Links>> {
        let (mut entries, epoch) = (Vec::new(), self.storage.get_epoch());
        self.find_entries(key, hash, &mut entries)?;
        let link_count = count_sent_links(&entries, base).filter(|&count| count <= count_max);
        let Some(link_count) = link_count else { return Ok(None) };
        let entries = &entries[..link_count];
        if entries.iter().any(|entry| self.damage.contains(entry.id)) {
            return Ok(None);
        }
        self.storage.start_link_reads(entries);
        let ancestors = entries[1..].iter().map(|entry| entry.get_content().hash).collect();
        match entries.iter().map(|entry| self.storage.open_body(entry)).collect() {
            // A compaction, a repair or a recovery may have moved a link. A rebuild finds out.
            Err(error) if is_damage(&error) => Ok(None),
            _ if epoch != self.storage.get_epoch() => Ok(None),
            blobs => Ok(Some(Links { base, ancestors, blobs: blobs? })),
        }
    }
}
