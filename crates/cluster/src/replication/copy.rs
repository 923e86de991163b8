//! Transferring what a covering set holds, so that a large difference crosses the WAN once per site.
//!
//! A replica first takes what the other local replicas have, and follows one that is copying. That
//! proves nothing: it always ends by pulling from every member of its covering set, which then has
//! little left to send. See `journal/decisions/site-rebuild.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::Partition;
use futures::future::join_all;
use tokio::time::Instant;

use super::reconcile::{ALL_TIMES_US, Roots};
use super::state::{ChangeCounts, Replicator};
use crate::rpc::{Health, Outcome, Replies, View};

/// Up to this many missing changes of a partition are pulled directly from its sources.
const DIRECT_CHANGE_COUNT_MAX: u64 = 32;
/// The time without a new change after which a replica stops waiting for one local replica.
const TAKEOVER_DELAY: Duration = Duration::from_millis(1500);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// By partition, the indexes of the replies of its covering set.
pub(super) type Sources = BTreeMap<Partition, Vec<usize>>;

impl Replicator {
    /// Returns the number of changes that a copy from another site has yet to bring.
    pub(crate) fn count_uncopied_changes(&self) -> Outcome<u64> {
        let expected_counts = self.expected_counts.lock().upgrade().unwrap_or_default();
        let count_missing = |(&partition, expected_count): (&Partition, &u64)| {
            Ok(expected_count.saturating_sub(self.count_changes(partition)?))
        };
        expected_counts.iter().map(count_missing).sum()
    }

    /// Applies every change that `sources`, which index `replies`, held when they replied.
    pub(super) async fn copy_partitions(
        self: &Arc<Self>,
        view: &Arc<View>,
        replies: &Replies<Roots>,
        sources: &Sources,
    ) -> Outcome<()> {
        let count_changes = |(&partition, indexes): (&Partition, &Vec<usize>)| {
            let counts = indexes.iter().map(|&index| replies[index].1.get_change_count(partition));
            (partition, counts.max().unwrap_or(0))
        };
        let expected_counts = Arc::new(ChangeCounts::from_iter(sources.iter().map(count_changes)));
        if self.list_lagging_partitions(&expected_counts)?.is_empty() {
            return self.pull_from_sources(view, replies, sources).await;
        }
        let _lock = self.copy_lock.lock().await;
        if !sources.values().flatten().any(|&index| replies[index].0.is_remote) {
            return self.pull_from_sources(view, replies, sources).await;
        }
        *self.expected_counts.lock() = Arc::downgrade(&expected_counts);
        let mut groups = BTreeMap::<usize, Sources>::new();
        for (&partition, indexes) in sources {
            let replicas = view.get_site().get_replicas(partition);
            let rank = replicas.iter().position(|node| node.name == self.rpc.name).unwrap_or(0);
            groups.entry(rank).or_default().insert(partition, indexes.clone());
        }
        let copy_group = |(rank, sources): (usize, Sources)| {
            let expected_counts = &expected_counts;
            async move {
                self.follow_local_replicas(view, rank as u32, &sources, expected_counts).await?;
                self.pull_from_sources(view, replies, &sources).await
            }
        };
        let copies: Vec<_> = groups.into_iter().map(copy_group).collect();
        join_all(copies).await.into_iter().collect()
    }

    fn count_changes(&self, partition: Partition) -> Outcome<u64> {
        Ok(self.catalog.access_store(|catalog| catalog.summarize(partition, ALL_TIMES_US))?.count)
    }

    fn list_lagging_partitions(&self, expected_counts: &ChangeCounts) -> Outcome<Vec<Partition>> {
        let mut partitions = Vec::new();
        for (&partition, expected_count) in expected_counts {
            if expected_count.saturating_sub(self.count_changes(partition)?)
                > DIRECT_CHANGE_COUNT_MAX
            {
                partitions.push(partition);
            }
        }
        Ok(partitions)
    }

    /// Pulls the partitions of `sources` from the other local replicas, until little is missing or
    /// it is this node's turn to use the WAN. `rank` is its index among their replicas.
    async fn follow_local_replicas(
        self: &Arc<Self>,
        view: &Arc<View>,
        rank: u32,
        sources: &Sources,
        expected_counts: &ChangeCounts,
    ) -> Outcome<()> {
        let mut deadline = Instant::now() + TAKEOVER_DELAY * rank;
        let mut lagging = self.list_lagging_partitions(expected_counts)?;
        loop {
            // A replica copies its partitions in turn, so the first replica of these may be busy
            // with others. A later replica therefore counts the progress of all partitions.
            let mut watched = lagging.clone();
            lagging.retain(|partition| sources.contains_key(partition));
            if lagging.is_empty() {
                return Ok(());
            }
            watched.retain(|partition| rank > 0 || lagging.contains(partition));
            let sum_changes =
                || watched.iter().map(|&index| self.count_changes(index)).sum::<Outcome<u64>>();
            let initial_count = sum_changes()?;
            self.pull_from_local_replicas(view, &lagging).await;
            if sum_changes()? == initial_count {
                if Instant::now() >= deadline {
                    return Ok(());
                }
                self.executor.sleep_with_jitter(POLL_INTERVAL).await;
            }
            if sum_changes()? > initial_count {
                deadline = Instant::now() + TAKEOVER_DELAY * (rank + 1);
            }
            lagging = self.list_lagging_partitions(expected_counts)?;
        }
    }

    async fn pull_from_local_replicas(
        self: &Arc<Self>,
        view: &Arc<View>,
        partitions: &[Partition],
    ) {
        let groups = view.group_by_replica([view.get_site()], partitions);
        for peer in view.get_peers(groups.keys()) {
            if !peer.is_self
                && peer.get_health() == Health::Healthy
                && let Err(failure) = self.pull_partitions(view, &peer, &groups[&peer.name]).await
            {
                tracing::debug!(peer = %peer.name, %failure, "a local replica was not copied");
            }
        }
    }

    /// A partition has one source at a time, so a missing change is transferred once.
    async fn pull_from_sources(
        self: &Arc<Self>,
        view: &Arc<View>,
        replies: &Replies<Roots>,
        sources: &Sources,
    ) -> Outcome<()> {
        for rank in 0..sources.values().map(Vec::len).max().unwrap_or(0) {
            let mut groups = BTreeMap::<usize, Vec<Partition>>::new();
            for (&partition, indexes) in sources {
                if let Some(&index) = indexes.get(rank) {
                    groups.entry(index).or_default().push(partition);
                }
            }
            let pull = |(&index, partitions): (&usize, &Vec<Partition>)| {
                let ((peer, roots), partitions) = (&replies[index], partitions.clone());
                async move { self.pull_changes(view, (peer, roots), &partitions, &[ALL_TIMES_US]).await }
            };
            let pulls: Vec<_> = groups.iter().map(pull).collect();
            join_all(pulls).await.into_iter().collect::<Outcome<()>>()?;
        }
        Ok(())
    }
}
