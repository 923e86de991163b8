//! The changes of a branch that another one lacks.

use std::ops::RangeInclusive;

use crate::ChangesQuery;

pub struct UnmergedChanges {
    /// It selects all of them, and some that are merged.
    pub query: ChangesQuery,
    /// The merged numbers after `query.after`, in disjoint ascending ranges.
    merged_ranges: Vec<RangeInclusive<u64>>,
}

impl UnmergedChanges {
    /// Selects the changes of `query` outside `ranges`.
    pub(super) fn new(mut query: ChangesQuery, mut ranges: Vec<RangeInclusive<u64>>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_by_key(|range| *range.start());
        let mut merged_ranges = vec![0..=query.after.unwrap_or(0)];
        for range in ranges {
            match merged_ranges.last_mut().filter(|last| *range.start() <= last.end() + 1) {
                Some(last) => *last = *last.start()..=*last.end().max(range.end()),
                None => merged_ranges.push(range),
            }
        }
        query.after = query.after.max(Some(*merged_ranges.remove(0).end()).filter(|end| *end > 0));
        Self { query, merged_ranges }
    }

    /// Returns whether the other branch has the change `number`, although `query` selects it.
    pub fn is_merged(&self, number: u64) -> bool {
        let index = self.merged_ranges.partition_point(|range| *range.end() < number);
        self.merged_ranges.get(index).is_some_and(|range| range.contains(&number))
    }
}
