//! Sets of offsets, as sorted, disjoint ranges.

use std::ops::Range;

/// Returns the union of `ranges`, with every gap of at most `distance` filled.
pub(crate) fn merge_ranges(mut ranges: Vec<Range<u64>>, distance: u64) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, merged| {
        let is_near = next.start <= merged.end + distance;
        if is_near {
            merged.end = merged.end.max(next.end);
        }
        is_near
    });
    ranges
}

/// Returns the offsets below `size` that are not in `ranges`, which are sorted.
pub(crate) fn invert_ranges(
    ranges: impl Iterator<Item = Range<u64>>,
    size: u64,
) -> Vec<Range<u64>> {
    let (mut others, mut start) = (Vec::new(), 0);
    for range in ranges.chain(std::iter::once(size..size)) {
        if start < range.start {
            others.push(start..range.start);
        }
        start = start.max(range.end);
    }
    others
}

/// Returns the parts of `range` that are in `ranges`.
pub(crate) fn intersect_ranges(
    range: Range<u64>,
    ranges: &[Range<u64>],
) -> impl Iterator<Item = Range<u64>> {
    ranges[ranges.partition_point(|next| next.end <= range.start)..]
        .iter()
        .take_while(move |next| next.start < range.end)
        .map(move |next| next.start.max(range.start)..next.end.min(range.end))
}

pub(crate) fn get_length(range: &Range<u64>) -> u64 {
    range.end - range.start
}
