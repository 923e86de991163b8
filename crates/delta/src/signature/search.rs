//! The search for the blocks of a signature in a target.

use super::rolling::find_in_blocks;
use crate::instruction::{MATCH_BYTES_MIN, Match, push_match};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

const FILTER_BITS_PER_BLOCK: usize = 64;
const FILTER_BITS_MAX: usize = 1 << 26;
/// After this many weak hash collisions in one scan, the scan skips a block. This bounds the time
/// per target byte for any signature.
const COLLISION_COUNT_MAX: usize = 16;

pub(super) struct BlockIndex {
    pub base_size: u64,
    pub block_bytes: usize,
    /// By block index, including a short last block.
    strong_hashes: Vec<u64>,
    /// The weak hash and index of each full block, sorted by weak hash, strong hash and index.
    sorted_blocks: Vec<(u32, u32)>,
    /// A Bloom filter. The high bits of a weak hash select a word, and `compute_filter_mask` its bits.
    filter: Vec<u64>,
    filter_shift: u32,
}

fn compute_filter_mask(weak: u32) -> u64 {
    1 << (weak % 64) | 1 << (weak / 64 % 64)
}

impl BlockIndex {
    /// `hashes` holds the weak and the strong hash of each block.
    pub fn new(base_size: u64, block_bytes: usize, hashes: Vec<(u32, u64)>) -> Self {
        let full_count = (base_size / block_bytes as u64) as usize;
        let mut sorted_blocks: Vec<_> =
            hashes[..full_count].iter().map(|hash| hash.0).zip(0u32..).collect();
        let strong_hashes: Vec<_> = hashes.into_iter().map(|hash| hash.1).collect();
        sorted_blocks
            .sort_unstable_by_key(|&(weak, index)| (weak, strong_hashes[index as usize], index));
        let filter_bits =
            (full_count.next_power_of_two() * FILTER_BITS_PER_BLOCK).min(FILTER_BITS_MAX);
        let filter_shift = 32 - (filter_bits / 64).ilog2();
        let mut filter = vec![0; filter_bits / 64];
        for &(weak, _) in &sorted_blocks {
            filter[(u64::from(weak) >> filter_shift) as usize] |= compute_filter_mask(weak);
        }
        Self { base_size, block_bytes, strong_hashes, sorted_blocks, filter, filter_shift }
    }

    /// Returns the copies for `window`, a range of `bytes`, which is at `offset` in the target.
    pub fn find_matches(&self, bytes: &[u8], window: Range<usize>, offset: u64) -> Vec<Match> {
        let mut matches = Vec::new();
        let mut position = 0;
        let mut next_block = (offset / self.block_bytes as u64) as usize;
        while position < window.end {
            let found = match self.match_block(bytes, position, next_block) {
                Some(found) => found,
                None => match self.scan(bytes, position) {
                    Ok(found) => found,
                    Err(resume_position) if resume_position < bytes.len() => {
                        position = resume_position;
                        continue;
                    }
                    Err(_) => match self.match_last_block(bytes, position) {
                        Some(found) => found,
                        None => break,
                    },
                },
            };
            push_clipped(&mut matches, found, &window);
            position = found.get_end();
            next_block = (found.base_offset / self.block_bytes as u64) as usize + 1;
        }
        matches.retain(|next| next.length >= MATCH_BYTES_MIN);
        matches
    }

    fn match_block(&self, bytes: &[u8], position: usize, block_index: usize) -> Option<Match> {
        let expected = *self.strong_hashes.get(block_index)?;
        let base_offset = block_index as u64 * self.block_bytes as u64;
        let length = (self.base_size - base_offset).min(self.block_bytes as u64) as usize;
        let is_equal = xxh3_64(bytes.get(position..position + length)?) == expected;
        is_equal.then(|| Match::new_copy(position, length, base_offset))
    }

    /// Tries the short last block of the base at the end of `bytes`.
    fn match_last_block(&self, bytes: &[u8], min_position: usize) -> Option<Match> {
        let length = (self.base_size % self.block_bytes as u64) as usize;
        let position =
            bytes.len().checked_sub(length).filter(|&position| position >= min_position)?;
        self.match_block(bytes, position, self.sorted_blocks.len())
    }

    /// Returns the first full block at or after `start`, or the position at which to resume.
    fn scan(&self, bytes: &[u8], start: usize) -> Result<Match, usize> {
        let mut collision_count = 0;
        let (filter, filter_shift) = (&self.filter[..], self.filter_shift);
        let is_candidate = move |weak: u32| {
            compute_filter_mask(weak) & !filter[(u64::from(weak) >> filter_shift) as usize] == 0
        };
        let visit = &mut |position, weak| {
            let candidates =
                &self.sorted_blocks[self.sorted_blocks.partition_point(|block| block.0 < weak)..];
            candidates.first().filter(|block| block.0 == weak)?;
            let key = (weak, xxh3_64(&bytes[position..position + self.block_bytes]));
            let get_key = |&(weak, index): &(u32, u32)| (weak, self.strong_hashes[index as usize]);
            let candidate =
                candidates.get(candidates.partition_point(|block| get_key(block) < key));
            if let Some(&(_, index)) = candidate.filter(|block| get_key(block) == key) {
                let base_offset = u64::from(index) * self.block_bytes as u64;
                return Some(Ok(Match::new_copy(position, self.block_bytes, base_offset)));
            }
            collision_count += 1;
            (collision_count == COLLISION_COUNT_MAX).then_some(Err(position + self.block_bytes))
        };
        find_in_blocks(bytes, self.block_bytes, start, is_candidate, visit)
            .unwrap_or(Err(bytes.len()))
    }
}

/// Appends the part of `found` that is inside `window`, relative to the start of `window`.
fn push_clipped(matches: &mut Vec<Match>, found: Match, window: &Range<usize>) {
    let (start, end) = (found.start.max(window.start), found.get_end().min(window.end));
    if start < end {
        let base_offset = found.base_offset + (start - found.start) as u64;
        push_match(matches, Match::new_copy(start - window.start, end - start, base_offset));
    }
}
