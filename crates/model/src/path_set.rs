//! Sets of files that consist of several ranges, such as those that a token may read.

use serde::{Deserialize, Serialize};

use crate::PathRange;

/// Disjoint, ascending ranges.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathSet(Vec<PathRange>);

impl FromIterator<PathRange> for PathSet {
    fn from_iter<I: IntoIterator<Item = PathRange>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let overlaps = next.start <= kept.end;
            if overlaps && next.end > kept.end {
                kept.end = std::mem::take(&mut next.end);
            }
            overlaps
        });
        Self(ranges)
    }
}

impl PathSet {
    /// Like `PathPrefix::matches`, the empty prefix omits the system depot, which sorts before a space.
    pub fn for_prefix(folded_prefix: &str) -> Self {
        let start = if folded_prefix.is_empty() { " " } else { folded_prefix };
        Self(vec![PathRange { start: start.into(), ..PathRange::for_prefix(folded_prefix) }])
    }

    pub fn get_ranges(&self) -> &[PathRange] {
        &self.0
    }

    /// Returns the ranges that end after `folded_path`.
    pub fn get_ranges_from(&self, folded_path: &[u8]) -> &[PathRange] {
        &self.0[self.0.partition_point(|range| *range.end <= *folded_path)..]
    }

    pub fn contains(&self, folded_path: &str) -> bool {
        let path = folded_path.as_bytes();
        self.get_ranges_from(path).first().is_some_and(|range| *range.start <= *path)
    }

    /// Returns the paths with `folded_prefix` that are not in this set.
    pub fn invert_within(&self, folded_prefix: &str) -> Self {
        let bounds = PathRange::for_prefix(folded_prefix);
        let ranges = self.intersect_range(&bounds);
        let starts = [&bounds.start].into_iter().chain(ranges.iter().map(|range| &range.end));
        let ends = ranges.iter().map(|range| &range.start).chain([&bounds.end]);
        let gaps = starts.zip(ends).filter(|(start, end)| start < end);
        Self(
            gaps.map(|(start, end)| PathRange { start: start.clone(), end: end.clone() }).collect(),
        )
    }

    /// Returns the parts of `bounds` that are in this set, in ascending order.
    pub fn intersect_range(&self, bounds: &PathRange) -> Vec<PathRange> {
        let ranges = self.get_ranges_from(&bounds.start).iter();
        ranges.map_while(|range| range.intersect(bounds)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_and_repeated_ranges_are_merged() {
        let rights = ["d/", "b", "d/e/", "b", "f/"];
        let set = PathSet::from_iter(rights.into_iter().flat_map(PathRange::for_segments));
        assert_eq!(set.get_ranges().len(), 4);
        let paths = ["a", "b", "b.txt", "b/a", "bc", "d", "d/e/a", "d/z", "g"];
        let selected_paths = Vec::from_iter(paths.into_iter().filter(|path| set.contains(path)));
        assert_eq!(selected_paths, ["b", "b/a", "d/e/a", "d/z"]);
        assert_eq!(set.intersect_range(&PathRange::for_prefix("b")), PathRange::for_segments("b"));
        assert_eq!(set.intersect_range(&PathRange::for_prefix("c")), []);
        let inverse = set.invert_within("b");
        assert!(paths.into_iter().filter(|path| inverse.contains(path)).eq(["b.txt", "bc"]));
        assert_eq!(set.invert_within("d/").get_ranges(), []);
    }
}
