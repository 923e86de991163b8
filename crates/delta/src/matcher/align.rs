//! Approximate alignment of the gaps between long copies with a reference range of the base.
//!
//! The scan follows one diagonal through mismatches, and changes to a candidate from a dense index
//! only if the candidate has more equal bytes in the next `LOOKAHEAD_BYTES`.

use super::compare::{MULTIPLIER, count_common_prefix, load_word};
use crate::instruction::Match;
use std::ops::Range;
use std::sync::Arc;

const LOOKAHEAD_BYTES: usize = 32;
/// A new diagonal needs this many equal bytes in the lookahead,
const SCORE_MIN: u8 = 15;
/// and this many more than the current diagonal.
const SCORE_GAIN_MIN: u8 = 5;
/// The scan skips an equal run of this length without consulting the index.
const SKIPPED_RUN_BYTES_MIN: usize = 8;
/// The step of the scan grows by 1 for this many bytes without a match, up to `STEP_MAX`.
const STEP_GROWTH_BYTES: usize = 64;
const STEP_MAX: usize = 32;
const KEY_BYTES: u32 = 6;
const REFERENCE_STRIDE_MIN: usize = 5;
/// With fewer slots, the end of a reference that no copy uses displaces its start from the index.
const SLOT_BITS_MAX: u32 = 19;
/// Holds any offset of a reference. A fingerprint above it spares a wrong candidate a cache miss.
const OFFSET_MASK: u32 = (1 << 22) - 1;

/// A range of the base in memory.
#[derive(Clone, Copy)]
pub(super) struct Reference<'a> {
    pub bytes: &'a [u8],
    pub offset: u64,
}

impl<'a> Reference<'a> {
    pub fn get_bytes(&self, segment: &Match) -> &'a [u8] {
        &self.bytes[(segment.base_offset - self.offset) as usize..][..segment.length]
    }

    /// Returns the difference stream of `matches`.
    pub fn compute_differences(&self, target: &[u8], matches: &[Match]) -> Vec<u8> {
        let mut differences = Vec::new();
        for next in matches.iter().filter(|next| next.has_differences) {
            next.append_differences(target, self.get_bytes(next), &mut differences);
        }
        differences
    }
}

/// Maps short substrings to their offsets in the reference.
pub(super) struct DenseIndex {
    slots: Vec<u32>,
    slot_shift: u32,
}

impl DenseIndex {
    /// Indexes a sample of the whole reference, then the ranges that no copy uses, which are the
    /// likely origin of the gaps. The number of entries is proportional to `gap_bytes`.
    pub fn build(reference: Reference, copies: &[Match], gap_bytes: usize) -> Self {
        let budget = gap_bytes + 256;
        let unused_ranges = list_unused_ranges(reference, copies);
        let unused_bytes: usize = unused_ranges.iter().map(Range::len).sum();
        let stride = (reference.bytes.len() / budget).max(REFERENCE_STRIDE_MIN) | 1;
        let unused_stride = (unused_bytes / budget) | 1;
        let entry_count = reference.bytes.len() / stride + unused_bytes / unused_stride;
        let slot_bits = entry_count.next_power_of_two().ilog2().clamp(8, SLOT_BITS_MAX);
        let mut index = Self { slots: vec![0; 1 << slot_bits], slot_shift: 64 - slot_bits };
        index.insert_range(reference.bytes, 0..reference.bytes.len(), stride);
        for range in unused_ranges {
            index.insert_range(reference.bytes, range, unused_stride);
        }
        index
    }

    fn insert_range(&mut self, bytes: &[u8], range: Range<usize>, stride: usize) {
        let end = range.end.min(bytes.len().saturating_sub(LOOKAHEAD_BYTES));
        for offset in (range.start..end).step_by(stride) {
            let (slot_index, fingerprint) = self.hash_word(load_word(bytes, offset));
            self.slots[slot_index] = fingerprint | offset as u32;
        }
    }

    /// Returns the index of a slot, and the bits above the offset in it.
    #[inline(always)]
    fn hash_word(&self, word: u64) -> (usize, u32) {
        let hash = (word << (64 - 8 * KEY_BYTES)).wrapping_mul(MULTIPLIER);
        ((hash >> self.slot_shift) as usize, (hash >> 12) as u32 & !OFFSET_MASK)
    }

    #[inline(always)]
    fn find_offset(&self, word: u64) -> Option<u32> {
        let (slot_index, fingerprint) = self.hash_word(word);
        Some(self.slots[slot_index] ^ fingerprint).filter(|offset| *offset <= OFFSET_MASK)
    }
}

fn list_unused_ranges(reference: Reference, copies: &[Match]) -> Vec<Range<usize>> {
    let length = reference.bytes.len();
    let localize =
        |offset: u64| offset.saturating_sub(reference.offset).min(length as u64) as usize;
    let mut used_ranges: Vec<_> = copies
        .iter()
        .map(|copy| (localize(copy.base_offset), localize(copy.base_offset + copy.length as u64)))
        .collect();
    used_ranges.sort_unstable();
    let (mut unused_ranges, mut position) = (Vec::new(), 0);
    for (start, end) in used_ranges.into_iter().chain([(length, length)]) {
        if start > position {
            unused_ranges.push(position..start);
        }
        position = position.max(end);
    }
    unused_ranges
}

#[derive(Clone)]
pub(super) struct Aligner<'a> {
    pub reference: Reference<'a>,
    pub target: &'a [u8],
    index: Arc<DenseIndex>,
    /// The copies of the first stage that the scan has not passed. They are candidates too.
    hints: &'a [Match],
    first_step: usize,
}

impl<'a> Aligner<'a> {
    pub fn new(
        reference: Reference<'a>,
        target: &'a [u8],
        index: DenseIndex,
        copies: &'a [Match],
        first_step: usize,
    ) -> Self {
        Self { reference, target, index: Arc::new(index), hints: copies, first_step }
    }

    /// Passes disjoint segments of `gap` to `emit`, in order. `diagonals` are those of the copies
    /// before and after the gap. Within this type, a diagonal is relative to the reference.
    pub fn align_gap(
        &mut self,
        gap: Range<usize>,
        diagonals: [i64; 2],
        emit: &mut impl FnMut(Match),
    ) {
        let [mut diagonal, next_diagonal] =
            diagonals.map(|diagonal| diagonal - self.reference.offset as i64);
        let mut previous_diagonal = next_diagonal;
        let (mut segment_start, mut position, mut last_hit) = (gap.start, gap.start, gap.start);
        let end = gap.end.min(self.target.len().saturating_sub(LOOKAHEAD_BYTES));
        while position < end {
            let run_length = count_common_prefix(
                self.get_suffix(diagonal, position),
                &self.target[position..gap.end],
            );
            if run_length >= SKIPPED_RUN_BYTES_MIN {
                position += run_length;
                last_hit = position;
                continue;
            }
            if let Some(better) = self.find_better_diagonal(position, diagonal, previous_diagonal) {
                let boundary = self.find_boundary(segment_start..position, diagonal, better);
                self.emit_segment(segment_start..boundary, diagonal, emit);
                (segment_start, previous_diagonal, diagonal, last_hit) =
                    (boundary, diagonal, better, position);
                position += count_common_prefix(
                    self.get_suffix(diagonal, position),
                    &self.target[position..gap.end],
                );
            }
            position += STEP_MAX.min(self.first_step + (position - last_hit) / STEP_GROWTH_BYTES);
        }
        let boundary = self.find_boundary(segment_start..gap.end, diagonal, next_diagonal);
        self.emit_segment(segment_start..boundary, diagonal, emit);
        self.emit_segment(boundary..gap.end, next_diagonal, emit);
    }

    /// Returns the reference from `position` on `diagonal`, or nothing if that is out of range.
    #[inline(always)]
    fn get_suffix(&self, diagonal: i64, position: usize) -> &'a [u8] {
        self.reference.bytes.get((diagonal + position as i64) as usize..).unwrap_or_default()
    }

    #[inline(always)]
    fn count_equal_bytes(&self, diagonal: i64, position: usize) -> u8 {
        let base = self.get_suffix(diagonal, position).first_chunk::<LOOKAHEAD_BYTES>();
        let (Some(base), Some(target)) =
            (base, self.target[position..].first_chunk::<LOOKAHEAD_BYTES>())
        else {
            return 0;
        };
        // This form compiles to vector comparisons; an iterator sum is not inlined.
        let mut count = 0;
        for index in 0..LOOKAHEAD_BYTES {
            count += u8::from(base[index] == target[index]);
        }
        count
    }

    #[inline(always)]
    fn find_better_diagonal(
        &mut self,
        position: usize,
        current: i64,
        previous: i64,
    ) -> Option<i64> {
        while self.hints.first().is_some_and(|hint| hint.get_end() <= position) {
            self.hints = &self.hints[1..];
        }
        let indexed = match self.hints.first() {
            Some(hint) if hint.start <= position => {
                hint.get_diagonal() - self.reference.offset as i64
            }
            _ => (self.index.find_offset(load_word(self.target, position)))
                .map_or(current, |offset| i64::from(offset) - position as i64),
        };
        let prefix = self.target[position..].first_chunk::<4>();
        let has_prefix = |diagonal| {
            diagonal != current && self.get_suffix(diagonal, position).first_chunk() == prefix
        };
        if !has_prefix(indexed) && !has_prefix(previous) {
            return None;
        }
        let threshold = (self.count_equal_bytes(current, position) + SCORE_GAIN_MIN).max(SCORE_MIN);
        let indexed_score = self.count_equal_bytes(indexed, position);
        let previous_score = self.count_equal_bytes(previous, position);
        let (best, score) = if indexed_score > previous_score {
            (indexed, indexed_score)
        } else {
            (previous, previous_score)
        };
        (score >= threshold).then_some(best)
    }

    /// Returns the position in `range` at which a change of diagonal gives the most equal bytes.
    fn find_boundary(&self, range: Range<usize>, before: i64, after: i64) -> usize {
        const SCORE_DROP_MAX: i32 = 12;
        const STALL_BYTES_MAX: usize = 64;
        let (mut boundary, mut score, mut best_score) = (range.end, 0, 0);
        for position in range.rev() {
            let is_equal = |diagonal| {
                self.get_suffix(diagonal, position).first() == Some(&self.target[position])
            };
            score += i32::from(is_equal(after)) - i32::from(is_equal(before));
            if score > best_score {
                (boundary, best_score) = (position, score);
            } else if score < best_score - SCORE_DROP_MAX || boundary - position > STALL_BYTES_MAX {
                break;
            }
        }
        boundary
    }

    /// Emits the part of `range` whose bytes on `diagonal` are inside the reference.
    fn emit_segment(&self, range: Range<usize>, diagonal: i64, emit: &mut impl FnMut(Match)) {
        let start = (range.start as i64).max(-diagonal);
        let end = (range.end as i64).min(self.reference.bytes.len() as i64 - diagonal);
        if start < end {
            let base_offset = self.reference.offset + (start + diagonal) as u64;
            emit(Match::new_copy(start as usize, (end - start) as usize, base_offset));
        }
    }
}
