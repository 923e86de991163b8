//! Sets of files that consist of several ranges, such as those that a token may read.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{PathFilter, PathRange};

/// A further condition for the paths in the ranges of a set.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Condition {
    Passes(Arc<PathFilter>),
    IsOutside(Arc<PathSet>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathSet {
    /// Disjoint and ascending.
    ranges: Vec<PathRange>,
    condition: Option<Condition>,
}

/// The paths from some path up to `end`, which are all in a set or all outside it.
pub struct PathRun {
    pub is_included: bool,
    pub end: Vec<u8>,
}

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
        Self { ranges, condition: None }
    }
}

impl PathSet {
    /// Like `PathPrefix::matches`, the empty prefix omits the system depot, which sorts before a space.
    pub fn for_prefix(folded_prefix: &str) -> Self {
        let start = if folded_prefix.is_empty() { " " } else { folded_prefix };
        Self::from_iter([PathRange { start: start.into(), ..PathRange::for_prefix(folded_prefix) }])
    }

    /// Returns the paths of `ranges` that pass `filter`.
    pub fn from_filter(ranges: Vec<PathRange>, filter: Arc<PathFilter>) -> Self {
        Self { condition: Some(Condition::Passes(filter)), ..Self::from_iter(ranges) }
    }

    /// Returns the ranges that hold this set and end after `folded_path`. They may hold other paths too.
    pub fn get_outer_ranges(&self, folded_path: &[u8]) -> &[PathRange] {
        &self.ranges[self.ranges.partition_point(|range| *range.end <= *folded_path)..]
    }

    /// Returns the parts of `get_outer_ranges` within `bounds`, in ascending order.
    pub fn list_outer_ranges(&self, bounds: &PathRange) -> impl Iterator<Item = PathRange> {
        self.get_outer_ranges(&bounds.start).iter().map_while(|range| range.intersect(bounds))
    }

    pub fn contains(&self, folded_path: &str) -> bool {
        let path = folded_path.as_bytes();
        self.get_outer_ranges(path).first().is_some_and(|range| *range.start <= *path)
            && match &self.condition {
                None => true,
                Some(Condition::Passes(filter)) => filter.contains(folded_path),
                Some(Condition::IsOutside(set)) => !set.contains(folded_path),
            }
    }

    /// Returns a run that starts with `folded_path`. The next one may have the same value.
    pub fn find_run(&self, folded_path: &str) -> PathRun {
        let path = folded_path.as_bytes();
        let range = match self.get_outer_ranges(path).first() {
            Some(range) if *range.start <= *path => range,
            next => {
                let end = next.map_or(vec![u8::MAX], |range| range.start.clone());
                return PathRun { is_included: false, end };
            }
        };
        let (is_included, end) = match &self.condition {
            None => return PathRun { is_included: true, end: range.end.clone() },
            Some(Condition::Passes(filter)) => filter.find_run(folded_path),
            Some(Condition::IsOutside(set)) => {
                let PathRun { is_included, end } = set.find_run(folded_path);
                (!is_included, end)
            }
        };
        PathRun { is_included, end: if end < range.end { end } else { range.end.clone() } }
    }

    /// Returns the paths in `bounds` that are not in this set.
    pub fn invert_within(&self, bounds: &PathRange) -> Self {
        if self.condition.is_some() {
            let condition = Some(Condition::IsOutside(self.clone().into()));
            return Self { ranges: vec![bounds.clone()], condition };
        }
        let ranges = Vec::from_iter(self.list_outer_ranges(bounds));
        let starts = [&bounds.start].into_iter().chain(ranges.iter().map(|range| &range.end));
        let ends = ranges.iter().map(|range| &range.start).chain([&bounds.end]);
        let gaps = starts.zip(ends).filter(|(start, end)| start < end);
        gaps.map(|(start, end)| PathRange { start: start.clone(), end: end.clone() }).collect()
    }

    /// Returns the paths of this set that are in one of `ranges`.
    pub fn select_ranges<'a>(&self, ranges: impl IntoIterator<Item = &'a PathRange>) -> Self {
        let ranges = ranges.into_iter().flat_map(|range| self.list_outer_ranges(range));
        Self { condition: self.condition.clone(), ..ranges.collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_and_repeated_ranges_are_merged() {
        let rights = ["d/", "b", "d/e/", "b", "f/"];
        let set = PathSet::from_iter(rights.into_iter().flat_map(PathRange::for_segments));
        assert_eq!(set.get_outer_ranges(b"").len(), 4);
        let paths = ["a", "b", "b.txt", "b/a", "bc", "d", "d/e/a", "d/z", "g"];
        let selected_paths = Vec::from_iter(paths.into_iter().filter(|path| set.contains(path)));
        assert_eq!(selected_paths, ["b", "b/a", "d/e/a", "d/z"]);
        let [b, c, d] = ["b", "c", "d/"].map(PathRange::for_prefix);
        assert!(set.list_outer_ranges(&b).eq(PathRange::for_segments("b")));
        assert_eq!(set.list_outer_ranges(&c).next(), None);
        let inverse = set.invert_within(&b);
        assert!(paths.into_iter().filter(|path| inverse.contains(path)).eq(["b.txt", "bc"]));
        assert_eq!(set.invert_within(&d).get_outer_ranges(b""), []);
    }
}
