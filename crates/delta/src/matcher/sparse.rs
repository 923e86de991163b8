//! The search for long matches anywhere in the base, with an index of every `stride`-th offset.

use super::base::{Base, BaseCursor, MAX_LOADED_BYTES};
use super::compare::{MULTIPLIER, load_word};
use crate::error::Result;
use crate::instruction::{MIN_MATCH_BYTES, Match, push_match};
use crate::parallel::map_small_in_order;
use crate::window::{count_windows, get_window_range};

/// The length of an indexed substring.
const KEY_BYTES: usize = 32;
/// Slots hold a sample number in their low bits, and a fingerprint above.
const SAMPLE_BITS: u32 = 22;
const SAMPLE_MASK: u32 = (1 << SAMPLE_BITS) - 1;
const MAX_SAMPLE_COUNT: u64 = 1 << (SAMPLE_BITS - 1);
/// The scan of a long unmatched run still finds every match of about this length.
const MAX_MISSED_MATCH_BYTES: usize = 32 << 10;
const MIN_DIAGONAL_MATCH_BYTES: usize = 16;
/// In a large base, a short match on a new diagonal saves less than reading its frame costs.
const MIN_LARGE_BASE_MATCH_BYTES: usize = 256;

#[inline(always)]
fn hash_key(bytes: &[u8], offset: usize) -> u64 {
    let key = &bytes[offset..offset + KEY_BYTES];
    let mix = |index: usize, seed: u64| {
        let product = u128::from(load_word(key, index) ^ seed)
            * u128::from(load_word(key, index + 8) ^ seed.rotate_left(23));
        product as u64 ^ (product >> 64) as u64
    };
    mix(0, MULTIPLIER).wrapping_add(mix(16, !MULTIPLIER))
}

fn choose_stride(base_size: u64) -> usize {
    let stride = (base_size >> 14).clamp(32, 1024).max(base_size.div_ceil(MAX_SAMPLE_COUNT));
    stride.next_power_of_two() as usize
}

pub(super) struct SparseIndex {
    /// 0 is an empty slot; sample numbers start at 1.
    slots: Vec<u32>,
    /// A power of two, so that a scan with any odd step visits every residue.
    stride: usize,
    min_match_bytes: usize,
}

impl SparseIndex {
    pub fn build(base: &Base) -> Result<Self> {
        let stride = choose_stride(base.size);
        let slot_count = (2 * base.size.div_ceil(stride as u64) as usize).next_power_of_two();
        let is_large = base.size > MAX_LOADED_BYTES;
        let min_match_bytes = if is_large { MIN_LARGE_BASE_MATCH_BYTES } else { KEY_BYTES };
        let mut index = Self { slots: vec![0; slot_count], stride, min_match_bytes };
        let hash_part = |part_index| {
            let range = get_window_range(base.size, part_index);
            let first_sample = (range.start / stride as u64) as u32 + 1;
            let bytes = base.read_range(range)?;
            let offsets = (0..(bytes.len() + 1).saturating_sub(KEY_BYTES)).step_by(stride);
            Ok((first_sample, offsets.map(|offset| hash_key(&bytes, offset)).collect::<Vec<_>>()))
        };
        map_small_in_order(count_windows(base.size), hash_part, |(first_sample, hashes)| {
            // Of equal keys in a part the first remains, which starts the longest match in a run.
            for (number, &hash) in hashes.iter().enumerate().rev() {
                let slot_index = index.get_slot_index(hash);
                index.slots[slot_index] =
                    hash as u32 & !SAMPLE_MASK | (first_sample + number as u32);
            }
            Ok(())
        })?;
        Ok(index)
    }

    #[inline(always)]
    fn get_slot_index(&self, hash: u64) -> usize {
        (hash >> 32) as usize & (self.slots.len() - 1)
    }

    #[inline(always)]
    fn find_candidate(&self, hash: u64) -> Option<u64> {
        let slot = self.slots[self.get_slot_index(hash)];
        let is_hit = (slot ^ hash as u32) & !SAMPLE_MASK == 0 && slot != 0;
        is_hit.then(|| u64::from((slot & SAMPLE_MASK) - 1) * self.stride as u64)
    }

    /// Returns sorted, disjoint copies for `target`, the window at `window_offset`.
    pub fn find_matches(
        &self,
        base: &mut BaseCursor,
        target: &[u8],
        window_offset: u64,
    ) -> Result<Vec<Match>> {
        let mut matches = Vec::new();
        let (mut position, mut gap_start, mut diagonal) = (0, 0, window_offset as i64);
        let max_step = (MAX_MISSED_MATCH_BYTES / self.stride) | 1;
        while position + KEY_BYTES <= target.len() {
            let step = ((position - gap_start) / (4 * self.stride)).min(max_step) | 1;
            let end = (position + step * self.stride).min(target.len() - KEY_BYTES + 1);
            match self.scan(base, target, (position..end).step_by(step), diagonal)? {
                Some(found) => {
                    append_extended(base, target, &mut matches, found)?;
                    (position, gap_start, diagonal) =
                        (found.get_end(), found.get_end(), found.get_diagonal());
                }
                None => position = end,
            }
        }
        Ok(matches)
    }

    /// Returns the first match at one of `positions`, trying `diagonal` before the index.
    #[inline]
    fn scan(
        &self,
        base: &mut BaseCursor,
        target: &[u8],
        positions: impl Iterator<Item = usize>,
        diagonal: i64,
    ) -> Result<Option<Match>> {
        const DIAGONAL_PROBE_INTERVAL: usize = 8;
        for (probe_index, position) in positions.enumerate() {
            let candidate = self.find_candidate(hash_key(target, position));
            if candidate.is_some() || probe_index % DIAGONAL_PROBE_INTERVAL == 0 {
                let offset = (diagonal + position as i64) as u64;
                let length = base.extend_forward(offset, &target[position..])?;
                if length >= MIN_DIAGONAL_MATCH_BYTES {
                    return Ok(Some(Match::new_copy(position, length, offset)));
                }
            }
            if let Some(offset) = candidate {
                let length = base.extend_forward(offset, &target[position..])?;
                if length >= self.min_match_bytes {
                    return Ok(Some(Match::new_copy(position, length, offset)));
                }
            }
        }
        Ok(None)
    }
}

/// Extends `found` backward and appends it. It replaces the earlier matches that it covers, up to
/// a distance proportional to its length, which keeps the total time linear.
fn append_extended(
    base: &mut BaseCursor,
    target: &[u8],
    matches: &mut Vec<Match>,
    found: Match,
) -> Result<()> {
    let gap_start = matches.last().map_or(0, Match::get_end);
    let limit = gap_start.saturating_sub(4 * found.length);
    let mut start =
        found.start - base.extend_backward(found.base_offset, &target[limit..found.start])?;
    while matches.pop_if(|last| last.start >= start).is_some() {}
    start = start.max(matches.last().map_or(0, Match::get_end));
    let extension = found.start - start;
    debug_assert!(found.length >= MIN_MATCH_BYTES);
    push_match(
        matches,
        Match::new_copy(start, found.length + extension, found.base_offset - extension as u64),
    );
    Ok(())
}
