//! Committing a change on a majority of one site's replicas.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{
    ChangeNumber, ChangeRecord, InheritedFileIds, Name, NumberQuery, Partition, Stamp, VersionId,
};
use deltastore_store::Catalog;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::staging::RecordReference;
use super::state::{Replicator, SHORT_ENTRY_COUNT};
use super::version_cache::CACHED_ENTRY_COUNT_MAX;
use crate::replica::GetGeneration;
use crate::rpc::{Failure, FanOut, Outcome, Peer, Request, View};
use crate::terms::Receipt;

/// The age at which an origin refreshes a cached generation. A stale one costs a repeated round only.
pub(crate) const GENERATION_AGE_MAX: Duration = Duration::from_secs(2);
/// The work that one entry adds to a commit, in the unit of `Request::get_work_bytes`.
pub(crate) const ENTRY_WORK_BYTES: u64 = 256;

/// The other heads in one vote, which fill half a message.
const OTHER_HEAD_COUNT_MAX: usize = 2_000_000;

/// The generations of this site's replicas of one partition, read before any commit is sent.
pub(crate) struct Generations(Vec<(Name, u64)>);

#[derive(Serialize, Deserialize)]
pub(crate) struct Commit {
    record: RecordReference,
    /// The receipts of the copies of its contents at one other site.
    remote_receipts: Vec<Receipt>,
    /// Whether the reply lists other heads and the number, which only the origin reports.
    lists_other_heads: bool,
}

/// States that a change was durable on a ready replica of `generation`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Vote {
    generation: u64,
    pub stamp: Stamp,
    /// The indexes of the entries whose files have other heads, with those heads.
    pub other_heads: Vec<(usize, Vec<VersionId>)>,
    pub number: Option<ChangeNumber>,
    /// Complete if the reply lists other heads, or if `VersionCache` takes the change.
    pub file_ids: InheritedFileIds,
}

impl Request for Commit {
    type Handler = Replicator;
    type Reply = Vote;
    const IS_EPOCH_BOUND: bool = true;

    fn get_work_bytes(&self) -> u64 {
        self.record.get_work_bytes()
    }

    async fn serve(self, replicator: &Arc<Replicator>, view: &Arc<View>) -> Outcome<Vote> {
        let Self { record, remote_receipts, lists_other_heads } = self;
        let record = replicator.resolve_record(view, record).await?;
        let partition = view.layout.get_partition(record.change.get_depot());
        let start_id = replicator.replica.check_ready(view, partition)?;

        let stamp = replicator.apply_with_ancestors(view, &record, &remote_receipts).await?;
        replicator.catalog.sync_store().await?;
        let entry_count = record.change.get_entries().len();
        let describe = move |replicator: &Replicator| {
            let list_ids = |catalog: &Catalog| catalog.list_inherited_file_ids(&record.change);
            let file_ids = replicator.catalog.access_store(list_ids)?;
            Outcome::Ok(match lists_other_heads {
                true => (
                    replicator.find_other_heads(&record)?,
                    replicator.find_number(&record)?,
                    file_ids,
                ),
                false => (Vec::new(), None, file_ids),
            })
        };
        let (other_heads, number, file_ids) =
            if lists_other_heads || entry_count <= CACHED_ENTRY_COUNT_MAX {
                replicator
                    .executor
                    .run_job(replicator, entry_count <= SHORT_ENTRY_COUNT, describe)
                    .await?
            } else {
                Default::default()
            };
        // The generation is read after the sync. If it is the one that the driver expects, then no
        // catch-up that began since has read this disk without the change.
        let generation = replicator.replica.read_state().generation;
        replicator.replica.check_ready(view, partition)?;
        replicator.replica.check_start(start_id)?;
        Ok(Vote { generation, stamp, other_heads, number, file_ids })
    }
}

/// Gives each file an equal share of `OTHER_HEAD_COUNT_MAX`, if they have more heads together.
fn truncate_other_heads(other_heads: &mut [(usize, Vec<VersionId>)]) {
    if other_heads.iter().map(|(_, ids)| ids.len()).sum::<usize>() > OTHER_HEAD_COUNT_MAX {
        let count_max = OTHER_HEAD_COUNT_MAX / other_heads.len();
        other_heads.iter_mut().for_each(|(_, ids)| ids.truncate(count_max));
    }
}

impl Replicator {
    fn find_number(&self, record: &ChangeRecord) -> Outcome<Option<ChangeNumber>> {
        let (depot, query) =
            (record.change.get_depot(), NumberQuery::Change(record.change.get_id()));
        let found = self.catalog.access_store(|catalog| catalog.find_numbered_change(depot, query));
        Ok(found?.map(|change| change.number))
    }

    fn find_other_heads(&self, record: &ChangeRecord) -> Outcome<Vec<(usize, Vec<VersionId>)>> {
        let mut other_heads =
            self.catalog.access_store(|catalog| catalog.list_other_heads(&record.change))?;
        truncate_other_heads(&mut other_heads);
        Ok(other_heads)
    }

    /// Returns the generations of this site's replicas of `partition`, from the cache if
    /// a quorum of them is younger than `age_max`.
    pub(crate) async fn read_generations(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        age_max: Duration,
    ) -> Outcome<Generations> {
        let site = view.get_site();
        let (replicas, now) = (view.get_replicas(site, partition), Instant::now());
        let is_recent = |name: &Name| {
            let cached = replicas.iter().find(|peer| peer.name == *name);
            let cached = cached.and_then(|peer| *self.generations.get_entry(peer).lock());
            cached.is_some_and(|(_, time)| now.saturating_duration_since(time) < age_max)
        };
        if !site.has_quorum(partition, is_recent) {
            let refresh = |peer: Arc<Peer>| {
                let call = self.rpc.call_peer(view, &peer, GetGeneration(Some(partition)));
                let replicator = self.clone();
                async move {
                    call.await.map(|generation| replicator.record_generation(&peer, generation))
                }
            };
            self.rpc.gather_quorum(view, (site, partition), FanOut::Complete, refresh).await?;
        }
        let read_cache = |peer: &Arc<Peer>| {
            Some((peer.name.clone(), self.generations.get_entry(peer).lock().as_ref()?.0))
        };
        Ok(Generations(replicas.iter().filter_map(read_cache).collect()))
    }

    /// Commits `record` at this site, and returns the votes of a quorum.
    pub(crate) async fn commit_locally(
        self: &Arc<Self>,
        view: &Arc<View>,
        record: &ChangeRecord,
        remote_receipts: &[Receipt],
        generations: &Generations,
        lists_other_heads: bool,
    ) -> Outcome<Vec<Vote>> {
        let partition = view.layout.get_partition(record.change.get_depot());
        let _staged = self.staged_changes.hold_change(&record.change);
        let request_vote = |peer: Arc<Peer>| {
            let expected = generations.0.iter().find(|(name, _)| *name == peer.name);
            let expected_generation = expected.map(|(_, generation)| *generation);
            let request = Commit {
                record: self.refer_to_record(view, record),
                remote_receipts: remote_receipts.to_vec(),
                lists_other_heads,
            };
            let call = self.rpc.call_peer(view, &peer, request);
            let replicator = self.clone();
            async move {
                let vote = call.await?;
                replicator.record_generation(&peer, vote.generation);
                if expected_generation == Some(vote.generation) {
                    Ok(vote)
                } else {
                    Err(Failure::Restarted)
                }
            }
        };
        let target = (view.get_site(), partition);
        let votes = self.rpc.gather_quorum(view, target, FanOut::Complete, request_vote).await?;
        if !view.get_site().is_replica(partition, &self.rpc.name) {
            self.version_cache.insert_change(record, &votes[0].1.file_ids);
        }
        Ok(votes.into_iter().map(|(_, vote)| vote).collect())
    }

    pub fn record_generation(&self, peer: &Arc<Peer>, generation: u64) {
        *self.generations.get_entry(peer).lock() = Some((generation, Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::limits::CHANGE_ENTRY_COUNT_MAX;
    use deltastore_runtime::MESSAGE_BYTES_MAX;

    use super::*;
    use crate::rpc::compute_encoded_size;

    #[test]
    fn other_heads_of_the_largest_change_fit_into_a_message() {
        for (head_count, expected_count) in [(3, 3), (45, 20)] {
            let create_entry = |index| (index, vec![VersionId([0; 16]); head_count]);
            let mut other_heads = Vec::from_iter((0..CHANGE_ENTRY_COUNT_MAX).map(create_entry));
            truncate_other_heads(&mut other_heads);
            assert!(compute_encoded_size(&other_heads) < MESSAGE_BYTES_MAX);
            assert!(other_heads.iter().all(|(_, ids)| ids.len() == expected_count));
        }
    }
}
