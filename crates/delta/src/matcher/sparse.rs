//! The search for long matches anywhere in the base, with an index of every `stride`-th offset.

use super::base::{Base, BaseCursor, LOADED_BYTES_MAX};
use super::compare::{MULTIPLIER, load_word};
use crate::error::Result;
use crate::instruction::{MATCH_BYTES_MIN, Match, push_match};
use crate::window::{WINDOW_BYTES, count_windows, get_window_range};
use deltastore_scheduler::map_small_in_order;
use std::borrow::Cow;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// Shorter keys repeat so often in a large text that most candidates are wrong.
const KEY_BYTES_MAX: usize = 64;
const KEY_BYTES_MIN: usize = 32;
const FILTER_BITS_PER_SLOT: usize = 16;
/// Slots hold a sample number in their low bits, and a fingerprint above.
const SAMPLE_BITS: u32 = 22;
const SAMPLE_MASK: u32 = (1 << SAMPLE_BITS) - 1;
const SAMPLE_COUNT_MAX: u64 = 1 << (SAMPLE_BITS - 1);
/// The scan of a long unmatched run still finds every match of about this length.
const MISSED_MATCH_BYTES_MAX: usize = 32 << 10;
/// The step of the scan grows by 1 for this many strides without a match.
const STEP_GROWTH_STRIDES: usize = 2;
const REJECTED_SLOT_COUNT: usize = 256;
const DIAGONAL_MATCH_BYTES_MIN: usize = 16;
/// In a base of several windows, a shorter match on a distant diagonal saves less than it costs:
/// every later read of the window decodes one more frame.
const DISTANT_MATCH_BYTES_MIN: usize = 256;
const NEAR_DIAGONAL_DISTANCE_MAX: u64 = 4 << 10;

#[inline(always)]
fn hash_key(bytes: &[u8], offset: usize, length: usize) -> u64 {
    let key = &bytes[offset..offset + length];
    let mix = |index: usize, seed: u64| {
        let product = u128::from(load_word(key, index) ^ seed)
            * u128::from(load_word(key, index + 8) ^ seed.rotate_left(23));
        product as u64 ^ (product >> 64) as u64
    };
    let hash = mix(0, MULTIPLIER).wrapping_add(mix(16, !MULTIPLIER));
    if length < KEY_BYTES_MAX {
        return hash;
    }
    hash.wrapping_add(mix(32, MULTIPLIER >> 1)).wrapping_add(mix(48, !MULTIPLIER >> 1))
}

/// A cheaper hash of the same key, from two of its words.
#[inline(always)]
fn hash_filter_key(bytes: &[u8], offset: usize) -> u64 {
    let key = &bytes[offset..offset + KEY_BYTES_MIN];
    (load_word(key, 0) ^ load_word(key, KEY_BYTES_MIN - 8).rotate_left(29)).wrapping_mul(MULTIPLIER)
}

/// Returns a hash of the first `DISTANT_MATCH_BYTES_MIN` of `bytes`.
fn hash_long_key(bytes: &[u8]) -> u16 {
    xxh3_64(&bytes[..bytes.len().min(DISTANT_MATCH_BYTES_MIN)]) as u16
}

fn choose_stride(base_size: u64) -> usize {
    let stride = (base_size >> 14)
        .clamp(KEY_BYTES_MIN as u64, 1024)
        .max(base_size.div_ceil(SAMPLE_COUNT_MAX));
    stride.next_power_of_two() as usize
}

pub(super) struct SparseIndex {
    /// 0 is an empty slot; sample numbers start at 1.
    slots: Vec<u32>,
    /// A bit for each `hash_filter_key`, which spares most positions of a gap the full hash.
    filter: Vec<u64>,
    /// A power of two, so that a scan with any odd step visits every residue.
    stride: usize,
    key_bytes: usize,
    min_distant_match_bytes: usize,
    /// `hash_long_key` of each sample of a base that is too large to load. It rejects a distant
    /// candidate without decoding its frame.
    long_key_hashes: Vec<u16>,
}

impl SparseIndex {
    pub fn build(base: &Base) -> Result<Self> {
        let stride = choose_stride(base.size);
        let slot_count = (2 * base.size.div_ceil(stride as u64) as usize).next_power_of_two();
        let key_bytes = stride.min(KEY_BYTES_MAX);
        let min_distant_match_bytes =
            if base.size > WINDOW_BYTES as u64 { DISTANT_MATCH_BYTES_MIN } else { key_bytes };
        let (slots, long_key_hashes) = (vec![0; slot_count], Vec::new());
        let filter = vec![0; (slot_count * FILTER_BITS_PER_SLOT).div_ceil(64)];
        let mut index =
            Self { slots, filter, stride, key_bytes, min_distant_match_bytes, long_key_hashes };
        let hash_part = |part_index| -> Result<_> {
            let range = get_window_range(base.size, part_index);
            let first_sample = (range.start / stride as u64) as u32 + 1;
            // Each sample needs a few bytes, but a short read of a chain decodes a whole frame.
            let part =
                (!base.has_cheap_reads).then(|| base.read_range(range.clone())).transpose()?;
            let (mut cursor, mut hashes, mut long_hashes) = (base.create_cursor(), vec![], vec![]);
            let end = (range.end + 1).saturating_sub(key_bytes as u64);
            for offset in (range.start..end).step_by(stride) {
                let end = range.end.min(offset + DISTANT_MATCH_BYTES_MIN as u64);
                let bytes = match &part {
                    Some(part) => Cow::Borrowed(&part[(offset - range.start) as usize..]),
                    None => cursor.read_range(offset..end)?,
                };
                hashes.push((hash_key(&bytes, 0, key_bytes), hash_filter_key(&bytes, 0)));
                long_hashes.extend((base.size > LOADED_BYTES_MAX).then(|| hash_long_key(&bytes)));
            }
            Ok((first_sample, hashes, long_hashes))
        };
        map_small_in_order(
            count_windows(base.size),
            hash_part,
            |(first_sample, hashes, long_hashes)| {
                index.long_key_hashes.extend(long_hashes);
                // Of equal keys in a part the first remains, which starts the longest match in a run.
                for (number, &(hash, filter_hash)) in hashes.iter().enumerate().rev() {
                    let (word_index, mask) = index.locate_filter_bit(filter_hash);
                    index.filter[word_index] |= mask;
                    let slot_index = index.get_slot_index(hash);
                    index.slots[slot_index] =
                        hash as u32 & !SAMPLE_MASK | (first_sample + number as u32);
                }
                Ok(())
            },
        )?;
        Ok(index)
    }

    #[inline(always)]
    fn get_slot_index(&self, hash: u64) -> usize {
        (hash >> 32) as usize & (self.slots.len() - 1)
    }

    #[inline(always)]
    fn locate_filter_bit(&self, hash: u64) -> (usize, u64) {
        ((hash >> 36) as usize & (self.filter.len() - 1), 1 << (hash >> 58))
    }

    /// Returns the first of `positions`, taken with `step`, whose key is in the index, and the
    /// base offset of that key.
    #[inline(never)]
    fn find_first_hit(
        &self,
        target: &[u8],
        positions: Range<usize>,
        step: usize,
    ) -> Option<(usize, u64)> {
        let mut position = positions.start;
        while position < positions.end {
            let (word_index, mask) = self.locate_filter_bit(hash_filter_key(target, position));
            if self.filter[word_index] & mask != 0 {
                let hash = hash_key(target, position, self.key_bytes);
                let slot = self.slots[self.get_slot_index(hash)];
                if (slot ^ hash as u32) & !SAMPLE_MASK == 0 && slot != 0 {
                    let offset = u64::from((slot & SAMPLE_MASK) - 1) * self.stride as u64;
                    return Some((position, offset));
                }
            }
            position += step;
        }
        None
    }

    /// Returns sorted, disjoint copies for `target`, the window at `window_offset`.
    pub fn find_matches(
        &self,
        base: &mut BaseCursor,
        target: &[u8],
        window_offset: u64,
    ) -> Result<Vec<Match>> {
        let mut scanner =
            Scanner { index: self, base, target, rejected: [u64::MAX; REJECTED_SLOT_COUNT] };
        let mut matches = Vec::new();
        let (mut gap_start, mut diagonal) = (0, window_offset as i64);
        while let Some(found) = scanner.scan_gap(gap_start, diagonal)? {
            append_extended(scanner.base, target, &mut matches, found)?;
            (gap_start, diagonal) = (found.get_end(), found.get_diagonal());
        }
        Ok(matches)
    }
}

struct Scanner<'a, 'b> {
    index: &'a SparseIndex,
    base: &'a mut BaseCursor<'b>,
    target: &'a [u8],
    /// Base offsets that gave too short a match. Their keys are common substrings, which would
    /// otherwise cost a read of the base at every occurrence.
    rejected: [u64; REJECTED_SLOT_COUNT],
}

impl Scanner<'_, '_> {
    /// Returns the first match after `gap_start`, on `diagonal` or from the index. The step and the
    /// interval between probes of the diagonal grow with the gap.
    fn scan_gap(&mut self, gap_start: usize, diagonal: i64) -> Result<Option<Match>> {
        let stride = self.index.stride;
        let end = (self.target.len() + 1).saturating_sub(self.index.key_bytes);
        let max_step = MISSED_MATCH_BYTES_MAX / stride;
        let (mut position, mut step, mut step_end) = (gap_start, 1, gap_start + stride);
        while position < end {
            if let Some(found) = self.probe_diagonal(position, diagonal)? {
                return Ok(Some(found));
            }
            if position >= step_end {
                step = ((position - gap_start) / (STEP_GROWTH_STRIDES * stride)).min(max_step) | 1;
                step_end = position + step * stride;
            }
            let probe_count = (position - gap_start).clamp(8, 128);
            let round_end = end.min(position + probe_count * step);
            while let Some((hit, offset)) =
                self.index.find_first_hit(self.target, position..round_end, step)
            {
                if let Some(found) = self.probe_candidate(hit, offset, diagonal)? {
                    return Ok(Some(found));
                }
                position = hit + step;
            }
            position = round_end;
        }
        Ok(None)
    }

    fn probe_diagonal(&mut self, position: usize, diagonal: i64) -> Result<Option<Match>> {
        self.probe_offset(position, (diagonal + position as i64) as u64, DIAGONAL_MATCH_BYTES_MIN)
    }

    /// Prefers `diagonal` to the candidate at `offset`, because its address costs less.
    fn probe_candidate(
        &mut self,
        position: usize,
        offset: u64,
        diagonal: i64,
    ) -> Result<Option<Match>> {
        let slot_index = (offset.wrapping_mul(MULTIPLIER) >> 32) as usize % REJECTED_SLOT_COUNT;
        if self.rejected[slot_index] == offset {
            return Ok(None);
        }
        let index = self.index;
        let is_near =
            offset.abs_diff((diagonal + position as i64) as u64) <= NEAR_DIAGONAL_DISTANCE_MAX;
        let is_too_short = |hash: &u16| *hash != hash_long_key(&self.target[position..]);
        if !is_near
            && index.long_key_hashes.get(offset as usize / index.stride).is_some_and(is_too_short)
        {
            return Ok(None);
        }
        let min_length = if is_near { index.key_bytes } else { index.min_distant_match_bytes };
        let found = match self.probe_diagonal(position, diagonal)? {
            None => self.probe_offset(position, offset, min_length)?,
            found => found,
        };
        if found.is_none() {
            self.rejected[slot_index] = offset;
        }
        Ok(found)
    }

    fn probe_offset(
        &mut self,
        position: usize,
        offset: u64,
        min_length: usize,
    ) -> Result<Option<Match>> {
        let length = self.base.extend_forward(offset, &self.target[position..])?;
        Ok((length >= min_length).then(|| Match::new_copy(position, length, offset)))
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
    debug_assert!(found.length >= MATCH_BYTES_MIN);
    push_match(
        matches,
        Match::new_copy(start, found.length + extension, found.base_offset - extension as u64),
    );
    Ok(())
}
