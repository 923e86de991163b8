//! Cuts a window into the ranges that are aligned at a time.

use crate::instruction::{MATCH_BYTES_MIN, Match};
use std::ops::Range;

/// A range of a window that is aligned by itself. Its offsets count from its own start.
pub(super) struct Section<'a> {
    pub target: &'a [u8],
    pub copies: Vec<Match>,
    /// The base offset of its start, on the diagonal of the window's start.
    pub offset: u64,
    /// The base offset of its start, on the diagonal of the longest copy nearby.
    pub diagonal: i64,
}

impl<'a> Section<'a> {
    pub fn new(
        window: &'a [u8],
        copies: &[Match],
        range: Range<usize>,
        window_offset: u64,
        window_diagonal: i64,
    ) -> Self {
        let first = copies.partition_point(|copy| copy.get_end() <= range.start);
        let copies = &copies[first..copies.partition_point(|copy| copy.start < range.end)];
        let clip_copy = |&(mut copy): &Match| {
            copy.take_prefix(range.start.saturating_sub(copy.start));
            let (start, length) =
                (copy.start - range.start, copy.length.min(range.end - copy.start));
            (length >= MATCH_BYTES_MIN).then_some(Match { start, length, ..copy })
        };
        let diagonal = find_main_diagonal(copies).unwrap_or(window_diagonal) + range.start as i64;
        let (offset, copies) =
            (window_offset + range.start as u64, copies.iter().filter_map(clip_copy).collect());
        Self { target: &window[range], copies, offset, diagonal }
    }
}

pub(super) fn find_main_diagonal(copies: &[Match]) -> Option<i64> {
    copies.iter().max_by_key(|copy| copy.length).map(Match::get_diagonal)
}
