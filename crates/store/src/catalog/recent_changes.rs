//! The last changes that a replica has applied. They show how it differs from another replica of a
//! busy partition, without a reconciliation. See `journal/decisions/busy-depot.md`.

use std::collections::{HashSet, VecDeque};

use deltastore_model::{ChangeId, Partition};

use super::{Catalog, Summary};
use crate::Result;

/// The changes that a replica keeps, and those that it reports: over a second at the design's peak.
const KEPT_CHANGE_COUNT: usize = 512;
const REPORTED_CHANGE_COUNT: usize = 256;

struct RecentChange {
    id: ChangeId,
    /// Its term of a `Summary`.
    digest: u128,
    /// The sequence of the first position that includes it.
    log_end: u64,
}

/// In applied order, without a gap up to the last.
#[derive(Default)]
pub(super) struct RecentChanges(VecDeque<RecentChange>);

/// A state of this replica that includes one of another replica.
#[derive(Debug, PartialEq, Eq)]
pub struct CoveringState {
    pub sequence: u64,
    /// The changes that only this state has, in applied order.
    pub extra_ids: Vec<ChangeId>,
}

impl RecentChanges {
    pub fn push_change(&mut self, id: ChangeId, digest: u128, log_end: u64) {
        if self.0.len() == KEPT_CHANGE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(RecentChange { id, digest, log_end });
    }

    /// `total` summarizes the present state.
    fn find_covering_state(
        &self,
        mut total: Summary,
        sequence_min: u64,
        (other, other_ids): (Summary, &[ChangeId]),
    ) -> Option<CoveringState> {
        let other_ids = HashSet::<_>::from_iter(other_ids);
        let last_shared = self.0.iter().rfind(|change| other_ids.contains(&change.id));
        let sequence = sequence_min.max(last_shared.map_or(0, |change| change.log_end));
        let mut extra_ids = Vec::new();
        for change in self.0.iter().rev().filter(|change| !other_ids.contains(&change.id)) {
            let is_included = change.log_end <= sequence;
            if is_included && total.count <= other.count {
                break;
            }
            total.count -= 1;
            total.digest = total.digest.wrapping_sub(change.digest);
            extra_ids.extend(is_included.then_some(change.id));
        }
        extra_ids.reverse();
        // An evicted change after `sequence` would be in `total`, but not in the state.
        let is_complete = self.0.front().is_some_and(|first| first.log_end <= sequence);
        (is_complete && total == other).then_some(CoveringState { sequence, extra_ids })
    }
}

impl Catalog {
    /// Returns the last changes of `partition`, in applied order.
    pub fn list_recent_changes(&self, partition: Partition) -> Result<Vec<ChangeId>> {
        let _session = self.enter_session()?;
        let changes = &self.lock_timeline(partition)?.recent_changes.0;
        let skipped_count = changes.len().saturating_sub(REPORTED_CHANGE_COUNT);
        Ok(changes.iter().skip(skipped_count).map(|change| change.id).collect())
    }

    /// Returns the first state of `partition` from `sequence_min` on that includes the state `other`,
    /// whose last changes are `other_ids`. It is `None` unless the recent changes prove that.
    pub fn find_covering_state(
        &self,
        partition: Partition,
        sequence_min: u64,
        (other, other_ids): (Summary, &[ChangeId]),
    ) -> Result<Option<CoveringState>> {
        let _session = self.enter_session()?;
        let mut timeline = self.lock_timeline(partition)?;
        let total = timeline.summarize(&self.tables, 0..u64::MAX)?;
        Ok(timeline.recent_changes.find_covering_state(total, sequence_min, (other, other_ids)))
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    fn create_id(index: u64) -> ChangeId {
        ChangeId(u128::from(index).to_le_bytes())
    }

    fn summarize(indexes: &[u64]) -> Summary {
        let digests = indexes.iter().map(|index| xxh3_128(&index.to_le_bytes()));
        Summary { count: indexes.len() as u64, digest: digests.fold(0, u128::wrapping_add) }
    }

    /// The change at index `n` of `own` ends at the sequence `n + 1`.
    fn find_state(own: &[u64], sequence_min: u64, other: &[u64]) -> Option<CoveringState> {
        let mut changes = RecentChanges::default();
        for (log_end, &index) in (1..).zip(own) {
            changes.push_change(create_id(index), summarize(&[index]).digest, log_end);
        }
        let reported = &other[other.len().saturating_sub(REPORTED_CHANGE_COUNT)..];
        let ids = Vec::from_iter(reported.iter().copied().map(create_id));
        changes.find_covering_state(summarize(own), sequence_min, (summarize(other), &ids))
    }

    #[test]
    fn state_is_the_first_that_includes_both_replicas() {
        let create_state = |sequence, extra: &[u64]| {
            Some(CoveringState {
                sequence,
                extra_ids: extra.iter().copied().map(create_id).collect(),
            })
        };
        assert_eq!(find_state(&[1, 2, 3, 4], 1, &[2, 1, 3]), create_state(3, &[]));
        assert_eq!(find_state(&[1, 2, 3, 4], 1, &[1, 3]), create_state(3, &[2]));
        assert_eq!(find_state(&[1, 2, 3, 4], 3, &[1]), create_state(3, &[2, 3]));
        assert_eq!(find_state(&[1, 2], 1, &[1, 5]), None);
    }

    #[test]
    fn any_state_is_exactly_the_other_plus_the_extra_changes() {
        let (mut rng, mut found_count) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..1000 {
            let (delay_max, lag_max) = (1 << rng.u32(..10), 1 << rng.u32(..11));
            let mut create_order = |length: u64| {
                let mut order = Vec::from_iter(0..2000);
                order.sort_by_cached_key(|index| index + rng.u64(..delay_max));
                order[..(length - rng.u64(..lag_max)) as usize].to_vec()
            };
            let (own, mut other) = (create_order(2000), create_order(1900));
            if rng.u8(..10) == 0 {
                other.remove(rng.usize(..other.len()));
            }
            let sequence_min = (own.len() as u64).saturating_sub(rng.u64(..800));
            let Some(state) = find_state(&own, sequence_min, &other) else { continue };
            let collect_ids =
                |indexes: &[u64]| Vec::from_iter(indexes.iter().copied().map(create_id));
            let mut expected = [collect_ids(&other), state.extra_ids].concat();
            let mut actual = collect_ids(&own[..state.sequence as usize]);
            [&mut expected, &mut actual].iter_mut().for_each(|ids| ids.sort());
            assert!(state.sequence >= sequence_min && actual == expected);
            found_count += 1;
        }
        assert!(found_count > 400, "found_count={found_count}");
    }
}
