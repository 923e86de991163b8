//! The long copies between two contents, and deltas whose cost follows the rest.

use crate::encode::{EncodeOptions, EncodeSummary};
use crate::encoding::{Encoding, Header, write_encoding};
use crate::error::Result;
use crate::excerpt::{Excerpt, WindowGaps};
use crate::instruction::{MATCH_BYTES_MIN, Match};
use crate::matcher::{Effort, Matcher};
use crate::ranges::{get_length, invert_ranges, merge_ranges};
use crate::refine::{KEPT_COPY_BYTES_MIN, list_kept_copies};
use crate::source::{ReadAt, read_range};
use crate::window::{WINDOW_BYTES, count_windows, get_window_range};
use deltastore_scheduler::map_small_in_order;
use std::io::Write;
use std::ops::Range;

/// Bounds the memory of an edit: a copy is kept only if it has the size divided by this.
const COPY_COUNT_MAX: u64 = 1 << 19;
/// How far a copy is continued in the base for the gap beside it, even where other copies use that.
const CONTINUED_BYTES_MAX: u64 = 16 << 10;
/// The longest of this many copies before a gap predicts its position in the base.
const HINT_COPY_COUNT: usize = 64;
const UNIFIED_GAP_BYTES_MAX: u64 = 4 << 10;

/// A range of a target that equals a range of its base.
#[derive(Clone, Copy)]
pub(crate) struct LongCopy {
    pub target_offset: u64,
    pub base_offset: u64,
    pub length: u64,
}

impl LongCopy {
    pub fn new(window_offset: u64, copy: &Match) -> Self {
        let (target_offset, length) = (window_offset + copy.start as u64, copy.length as u64);
        Self { target_offset, base_offset: copy.base_offset, length }
    }

    pub fn get_target_range(&self) -> Range<u64> {
        self.target_offset..self.target_offset + self.length
    }

    pub fn get_base_range(&self) -> Range<u64> {
        self.base_offset..self.base_offset + self.length
    }

    /// Returns the part of this copy that has `range` of the target.
    pub fn clip_target(&self, range: &Range<u64>) -> Self {
        let target_offset = range.start.max(self.target_offset);
        Self {
            target_offset,
            base_offset: self.base_offset + target_offset - self.target_offset,
            length: range.end.min(self.get_target_range().end) - target_offset,
        }
    }

    pub fn swap_sides(&self) -> Self {
        Self { target_offset: self.base_offset, base_offset: self.target_offset, ..*self }
    }
}

/// Returns the length below which a copy is not kept for a target of `size`.
pub(crate) fn compute_min_copy_bytes(size: u64) -> u64 {
    (size / COPY_COUNT_MAX).max(KEPT_COPY_BYTES_MIN as u64)
}

pub(crate) struct Edit<'a> {
    pub base: &'a dyn ReadAt,
    pub target: &'a dyn ReadAt,
    /// Sorted and disjoint in the target.
    pub copies: Vec<LongCopy>,
}

impl<'a> Edit<'a> {
    /// `copies` are disjoint in the target.
    pub fn new(base: &'a dyn ReadAt, target: &'a dyn ReadAt, mut copies: Vec<LongCopy>) -> Self {
        copies.sort_by_key(|copy| copy.target_offset);
        copies.dedup_by(|next, merged| {
            let continues = merged.get_target_range().end == next.target_offset
                && merged.get_base_range().end == next.base_offset;
            merged.length += if continues { next.length } else { 0 };
            continues
        });
        Self { base, target, copies }
    }

    /// Takes the copies of `delta`, a plain delta between the two contents.
    pub fn from_delta(
        base: &'a dyn ReadAt,
        target: &'a dyn ReadAt,
        delta: &Encoding,
    ) -> Result<Self> {
        let (mut copies, size) = (Vec::new(), target.get_length());
        for index in 0..count_windows(size) {
            let matches = list_kept_copies(delta, index, base.get_length())?;
            let next =
                matches.iter().map(|copy| LongCopy::new((index * WINDOW_BYTES) as u64, copy));
            copies.extend(next.filter(|copy| copy.length >= compute_min_copy_bytes(size)));
        }
        Ok(Self::new(base, target, copies))
    }

    /// Returns the ranges of the target that no copy makes.
    pub fn list_gaps(&self) -> Vec<Range<u64>> {
        invert_ranges(self.copies.iter().map(LongCopy::get_target_range), self.target.get_length())
    }

    /// Returns the range of the base between the copies before and after `gap`. Its end may precede
    /// its start.
    fn get_neighbor_range(&self, gap: &Range<u64>) -> Range<u64> {
        let index = self.copies.partition_point(|copy| copy.target_offset < gap.start);
        self.copies[..index].last().map_or(0, |copy| copy.get_base_range().end)
            ..self.copies.get(index).map_or(self.base.get_length(), |copy| copy.base_offset)
    }

    /// Returns the ranges of the base that no copy uses, and those that a gap replaces. Only the
    /// ends of a range count if it is much longer than the gaps, so that a deletion costs little.
    pub fn list_replaced_ranges(&self) -> Vec<Range<u64>> {
        let (gaps, mut ranges) = (self.list_gaps(), Vec::new());
        let end_bytes = 4 * (gaps.iter().map(get_length).sum::<u64>() + WINDOW_BYTES as u64);
        let used = merge_ranges(self.copies.iter().map(LongCopy::get_base_range).collect(), 0);
        for range in invert_ranges(used.into_iter(), self.base.get_length()) {
            let length = get_length(&range).min(end_bytes);
            ranges.extend([range.start..range.start + length, range.end - length..range.end]);
        }
        for gap in gaps {
            let range = self.get_neighbor_range(&gap);
            ranges.extend((range.end <= range.start + 2 * get_length(&gap)).then_some(range));
        }
        merge_ranges(ranges, 0)
    }

    /// Returns the ranges of the base from which the gaps probably derive.
    fn create_base_excerpt(&self) -> Excerpt<'a> {
        let (mut ranges, base_size) = (self.list_replaced_ranges(), self.base.get_length());
        for gap in self.list_gaps() {
            let length = get_length(&gap).min(CONTINUED_BYTES_MAX);
            let Range { start, end } = self.get_neighbor_range(&gap);
            ranges.extend([start..base_size.min(start + length), end.saturating_sub(length)..end]);
        }
        Excerpt::new(self.base, merge_ranges(ranges, 0))
    }

    /// Returns a window, and the position in `base` at which its gaps probably start.
    fn open_window(&self, index: usize, base: &Excerpt) -> (WindowGaps<'a>, u64) {
        let range = get_window_range(self.target.get_length(), index);
        let first = self.copies.partition_point(|copy| copy.get_target_range().end <= range.start);
        let copies = self.copies[first..].iter().take_while(|copy| copy.target_offset < range.end);
        let copies = copies.map(|copy| copy.clip_target(&range));
        let copies = Vec::from_iter(copies.filter(|copy| copy.length >= MATCH_BYTES_MIN as u64));
        let used = copies.iter().map(LongCopy::get_target_range);
        let gaps = invert_ranges(std::iter::once(0..range.start).chain(used), range.end);
        let start = gaps.first().map_or(range.start, |gap| gap.start);
        let earlier =
            &self.copies[..self.copies.partition_point(|copy| copy.target_offset < start)];
        // A short copy may come from a similar record anywhere in the base.
        let previous = earlier.iter().rev().take(HINT_COPY_COUNT).max_by_key(|copy| copy.length);
        let base_offset =
            previous.map_or(start, |copy| copy.base_offset + start - copy.target_offset);
        let create_match = |copy: LongCopy| {
            let start = (copy.target_offset - range.start) as usize;
            Match::new_copy(start, copy.length as usize, copy.base_offset)
        };
        let (copies, gaps) =
            (copies.into_iter().map(create_match).collect(), Excerpt::new(self.target, gaps));
        (WindowGaps { offset: range.start, copies, gaps }, base.find_position(base_offset))
    }

    /// Adds the long copies that the gaps hold.
    pub fn find_copies(self) -> Result<Self> {
        let (base, size) = (self.create_base_excerpt(), self.target.get_length());
        let matcher = Matcher::new(&base, Effort::Everything)?;
        let find_in_window = |index| -> Result<_> {
            let (window, base_position) = self.open_window(index, &base);
            let bytes = read_range(&window.gaps, 0..window.gaps.get_length())?;
            let mut copies = window.copies.clone();
            for found in matcher.find_copies(&bytes, base_position)? {
                window.split_match(found, &base, |_, copy| copies.push(copy));
            }
            Ok(Vec::from_iter(copies.iter().map(|copy| LongCopy::new(window.offset, copy))))
        };
        let mut copies = Vec::new();
        map_small_in_order(count_windows(size), find_in_window, |found| {
            let found = Self::new(self.base, self.target, found).copies.into_iter();
            copies.extend(found.filter(|copy| copy.length >= compute_min_copy_bytes(size)));
            Ok(())
        })?;
        self.unify_diagonals(&mut copies)?;
        Ok(Self::new(self.base, self.target, copies))
    }

    /// Moves each copy to the diagonal of the next, if it is near and the bytes are equal there too.
    /// After an edit the search takes any of several duplicates, and leaves the right one unused.
    fn unify_diagonals(&self, copies: &mut [LongCopy]) -> Result<()> {
        for index in (1..copies.len()).rev() {
            let (copy, next) = (copies[index - 1], copies[index]);
            let distance = next.target_offset - copy.target_offset;
            let offset =
                next.base_offset.checked_sub(distance).filter(|offset| *offset != copy.base_offset);
            let Some(offset) = offset.filter(|_| distance - copy.length <= UNIFIED_GAP_BYTES_MAX)
            else {
                continue;
            };
            let is_equal = |length: u64| -> Result<bool> {
                let read =
                    |start: u64| read_range(self.base, start..start + length.min(copy.length));
                Ok(read(offset)? == read(copy.base_offset)?)
            };
            if is_equal(KEPT_COPY_BYTES_MIN as u64)? && is_equal(copy.length)? {
                copies[index - 1].base_offset = offset;
            }
        }
        Ok(())
    }

    /// Writes a plain delta. Of the target, it reads only the gaps.
    pub fn encode_delta(
        &self,
        effort: Effort,
        options: &EncodeOptions,
        output: &mut dyn Write,
    ) -> Result<EncodeSummary> {
        let (base, header) =
            (self.create_base_excerpt(), Header::new(false, self.target.get_length()));
        let matcher = Matcher::new(&base, effort)?;
        write_encoding(header, options, output, |index| {
            let (window, base_position) = self.open_window(index, &base);
            Ok(window.match_gaps(&matcher, &base, base_position)?.serialize(header, index, options))
        })
    }
}
