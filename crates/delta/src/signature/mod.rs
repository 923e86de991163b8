//! Block signatures of a base, for encoding a delta without the base itself.
//!
//! ```text
//! signature = tag u8(log2 of block length) varint(base size) entry* crc32
//! entry     = u32(weak hash) u64(strong hash)
//! ```

mod rolling;
mod search;

use crate::encode::{EncodeOptions, EncodeSummary};
use crate::encoding::{CONTENT_BYTES_MAX, Header, check_content_size, write_encoding_with};
use crate::error::{Result, ensure_valid};
use crate::hash::ContentHasher;
use crate::source::{ReadAt, read_range};
use crate::varint::{Parser, write_varint};
use crate::window::{WINDOW_BYTES, WindowContents, count_windows, get_window_range};
use deltastore_scheduler::map_small_in_order;
use rolling::compute_weak_hash;
use search::BlockIndex;
use std::io::Write;
use std::sync::OnceLock;
use xxhash_rust::xxh3::xxh3_64;

/// Format version 1, kind 2.
const TAG: u8 = 0x12;
const ENTRY_BYTES: usize = 12;
pub(crate) const BLOCK_BITS_MIN: u32 = 8;
const BLOCK_BITS_MAX: u32 = WINDOW_BYTES.ilog2();
const BLOCK_COUNT_MAX: u64 = 1 << 21;
pub const SIGNATURE_BYTES_MAX: usize = 32 << 20;

/// Blocks of about half the square root of the size balance the signature's length against the
/// unchanged bytes that are sent around each edit.
fn choose_block_bits(base_size: u64) -> u32 {
    (base_size.max(1).ilog2().div_ceil(2).saturating_sub(1)).clamp(BLOCK_BITS_MIN, BLOCK_BITS_MAX)
}

/// Returns the entries of `bytes`, an aligned part of a base.
fn compute_entries(block_bits: u32, bytes: &[u8]) -> Vec<u8> {
    let mut entries = Vec::with_capacity(((bytes.len() >> block_bits) + 1) * ENTRY_BYTES);
    for block in bytes.chunks(1 << block_bits) {
        entries.extend_from_slice(&compute_weak_hash(block).to_le_bytes());
        entries.extend_from_slice(&xxh3_64(block).to_le_bytes());
    }
    entries
}

/// Makes a signature from the parts of a base, in any order, during another pass over them.
pub struct SignatureBuilder {
    base_size: u64,
    block_bits: u32,
    part_entries: Vec<OnceLock<Vec<u8>>>,
}

impl SignatureBuilder {
    pub fn new(base_size: u64) -> Self {
        Self::with_block_bits(base_size, choose_block_bits(base_size))
    }

    /// For a signature that stays on this machine. Its shorter blocks make shorter deltas; more than
    /// 2^17 of them would take longer to index than they save.
    pub fn with_short_blocks(base_size: u64) -> Self {
        let block_bits = base_size.max(1).ilog2().saturating_sub(16).max(10);
        Self::with_block_bits(base_size, block_bits.min(choose_block_bits(base_size)))
    }

    fn with_block_bits(base_size: u64, block_bits: u32) -> Self {
        Self {
            base_size,
            block_bits,
            part_entries: vec![OnceLock::new(); count_windows(base_size)],
        }
    }

    /// Takes the arguments that `copy_and_hash` passes. A repeated part is ignored.
    pub fn add_part(&self, offset: u64, bytes: &[u8]) {
        self.part_entries[(offset / WINDOW_BYTES as u64) as usize]
            .get_or_init(|| compute_entries(self.block_bits, bytes));
    }

    /// Returns `None` if a part is missing.
    pub fn finish(&self) -> Option<Vec<u8>> {
        let mut signature = vec![TAG, self.block_bits as u8];
        write_varint(&mut signature, self.base_size);
        for entries in &self.part_entries {
            signature.extend_from_slice(entries.get()?);
        }
        signature.extend_from_slice(&crc32fast::hash(&signature).to_le_bytes());
        Some(signature)
    }
}

pub fn write_signature(base: &dyn ReadAt, output: &mut dyn Write) -> Result<()> {
    let base_size = base.get_length();
    check_content_size(base_size, "base")?;
    let builder = SignatureBuilder::new(base_size);
    let add_part = |part_index| -> Result<_> {
        let range = get_window_range(base_size, part_index);
        builder.add_part(range.start, &read_range(base, range)?);
        Ok(())
    };
    map_small_in_order(count_windows(base_size), add_part, Ok)?;
    Ok(output.write_all(&builder.finish().expect("every part was added"))?)
}

/// A parsed and indexed signature.
pub struct Signature {
    index: BlockIndex,
}

impl Signature {
    /// Validates untrusted bytes. Memory use is proportional to their length.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let mut parser = Parser::new(bytes);
        let [tag, block_bits] = parser.read_array("signature header")?;
        ensure_valid!(tag == TAG, "signature tag is {tag:#04x}, expected {TAG:#04x}");
        ensure_valid!(
            (BLOCK_BITS_MIN..=BLOCK_BITS_MAX).contains(&u32::from(block_bits)),
            "block length exponent is {block_bits}, expected {BLOCK_BITS_MIN} to {BLOCK_BITS_MAX}"
        );
        let base_size = parser.read_varint("base size")?;
        let block_count = base_size.div_ceil(1 << block_bits);
        ensure_valid!(
            base_size <= CONTENT_BYTES_MAX && block_count <= BLOCK_COUNT_MAX,
            "base size {base_size} with {block_count} blocks exceeds the limits"
        );
        let mut entries =
            Parser::new(parser.read_bytes(block_count as usize * ENTRY_BYTES, "entries")?);
        let actual = crc32fast::hash(&bytes[..bytes.len() - parser.remaining.len()]);
        let expected = parser.read_u32("signature checksum")?;
        ensure_valid!(
            actual == expected,
            "signature has checksum {actual:08x}, expected {expected:08x}"
        );
        parser.expect_end("signature")?;
        let hashes = (0..block_count)
            .map(|_| {
                Ok((
                    entries.read_u32("weak hash")?,
                    u64::from_le_bytes(entries.read_array("strong hash")?),
                ))
            })
            .collect::<Result<_>>()?;
        Ok(Self { index: BlockIndex::new(base_size, 1 << block_bits, hashes) })
    }

    pub fn get_base_size(&self) -> u64 {
        self.index.base_size
    }
}

impl std::fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Signature")
            .field("base_size", &self.get_base_size())
            .finish_non_exhaustive()
    }
}

/// Writes a delta against the base of `signature`, and returns the BLAKE3 hash of the bytes that it
/// encoded, even if `target` changes meanwhile.
///
/// Block hashes are not cryptographic, so the receiver must check that hash after rebuilding.
pub fn encode_from_signature(
    signature: &Signature,
    target: &dyn ReadAt,
    options: &EncodeOptions,
    output: &mut dyn Write,
) -> Result<(EncodeSummary, blake3::Hash)> {
    let target_size = target.get_length();
    let header = Header::new(false, target_size);
    let encode_window = |index| {
        // The margins let the search find blocks that cross a window boundary.
        let range = get_window_range(target_size, index);
        let margin = signature.index.block_bytes as u64 - 1;
        let (start, end) =
            (range.start.saturating_sub(margin), target_size.min(range.end + margin));
        let bytes = read_range(target, start..end)?;
        let window = (range.start - start) as usize..(range.end - start) as usize;
        let matches = signature.index.find_matches(&bytes, window.clone(), start);
        let contents = WindowContents::new(&bytes[window.clone()], matches, Vec::new());
        let part_hash = ContentHasher::hash_part(target_size, index, &bytes[window]);
        Ok((contents.serialize(header, index, options), part_hash))
    };
    let mut hasher = ContentHasher::new();
    let summary =
        write_encoding_with(header, options, output, encode_window, |hash| hasher.push(hash))?;
    Ok((summary, hasher.finalize()))
}
