//! Choosing the replicas whose states a read makes equal. One that lags far stays ready, because its
//! site may need it for a quorum, but it is chosen last.

use deltastore_model::{Name, Partition, Site};

use super::snapshot::Snapshot;
use crate::rpc::{Peers, Replies};

/// The commits in flight in a busy depot make a replica lack up to about this many changes.
const USUAL_GAP_MAX: u64 = 64;

pub(super) struct QuorumChoice<'a> {
    pub site: &'a Site,
    /// The replicas at which a feed can continue. Without them, its reader must list all files again.
    pub feed_replicas: &'a Peers,
    /// Whether the repair of an earlier choice is late.
    pub is_hedge: bool,
}

impl QuorumChoice<'_> {
    /// Returns how many changes the reply `index` has less than the largest, or 0 if that is tolerated.
    fn compute_gap(&self, partition: Partition, replies: &Replies<Snapshot>, index: usize) -> u64 {
        let get_count = |index: usize| replies[index].1.change_counts.get(&partition).copied();
        let count_max = (0..replies.len()).filter_map(get_count).max();
        let gap = count_max.unwrap_or(0) - get_count(index).unwrap_or(0);
        let has_feed = self.feed_replicas.iter().any(|peer| peer.name == replies[index].0.name);
        let gap_max = match (has_feed, self.is_hedge) {
            (true, false) => u64::MAX,
            (true, true) | (false, false) => USUAL_GAP_MAX,
            (false, true) => 0,
        };
        if gap > gap_max { gap } else { 0 }
    }

    /// Returns the indexes of a ready quorum of `partition`: the first `replies`, unless they lag.
    pub fn select_quorum(
        &self,
        partition: Partition,
        replies: &Replies<Snapshot>,
    ) -> Option<Vec<usize>> {
        let is_ready = |&index: &usize| replies[index].1.summaries.contains_key(&partition);
        let mut indexes = Vec::from_iter((0..replies.len()).filter(is_ready));
        indexes.sort_by_cached_key(|&index| self.compute_gap(partition, replies, index));
        let is_quorum = |&count: &usize| {
            let is_member =
                |name: &Name| indexes[..count].iter().any(|&index| replies[index].0.name == *name);
            self.site.has_quorum(partition, is_member)
        };
        let count = (1..=indexes.len()).find(is_quorum)?;
        indexes.truncate(count);
        Some(indexes)
    }

    /// Returns whether the quorum among `replies` has a replica that lags.
    pub fn needs_lagging(&self, partition: Partition, replies: &Replies<Snapshot>) -> bool {
        let mut indexes = self.select_quorum(partition, replies).into_iter().flatten();
        indexes.any(|index| self.compute_gap(partition, replies, index) > 0)
    }
}
