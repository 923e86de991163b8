//! Before a site grants a lock or reports one, a quorum of that site applies it. Every later check
//! of a save meets that quorum.

use std::sync::Arc;

use deltastore_model::{Lock, LockOutcome, Partition};
use deltastore_store::Catalog;
use serde::{Deserialize, Serialize};

use super::state::DepotLog;
use crate::consensus::{Vote, VotingRule};
use crate::replication::{ENTRY_WORK_BYTES, LearnLog, SHORT_ENTRY_COUNT};
use crate::rpc::{Failure, Outcome, Request, View};

/// Makes a ready replica apply `announcement`. Its vote has the indexes of the ended `locks`.
/// A full replica that lacks a grant of `locks` keeps `announcement` in `deferred_logs` instead.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ConfirmLocks {
    announcement: LearnLog,
    locks: Arc<Vec<Lock>>,
}

/// Returns the indexes of those of `locks` whose grants `catalog` has not applied.
fn find_unknown_grants(catalog: &Catalog, locks: &[Lock]) -> deltastore_store::Result<Vec<usize>> {
    let mut indexes = Vec::new();
    for (index, lock) in locks.iter().enumerate() {
        let outcome = catalog.get_lock_outcome(lock.path.get_depot(), lock.grant)?;
        if !matches!(outcome, Some(LockOutcome::Granted { .. })) {
            indexes.push(index);
        }
    }
    Ok(indexes)
}

impl Request for ConfirmLocks {
    type Handler = DepotLog;
    type Reply = Vote<Vec<usize>>;
    const IS_EPOCH_BOUND: bool = true;

    fn get_work_bytes(&self) -> u64 {
        self.locks.len() as u64 * ENTRY_WORK_BYTES
    }

    async fn serve(self, log: &Arc<DepotLog>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { announcement, locks } = self;
        let partition = announcement.partition;
        let start_id = log.replica.check_ready(view, partition)?;
        let is_short = locks.len() <= SHORT_ENTRY_COUNT;
        let mut unknown_indexes = Vec::new();
        match announcement.clone().serve(&log.replicator, view).await {
            Err(Failure::Full(_)) if !locks.is_empty() => {
                let locks = locks.clone();
                let find = move |catalog: &Catalog| find_unknown_grants(catalog, &locks);
                unknown_indexes = log.catalog.run_job(is_short, find).await?;
                if !unknown_indexes.is_empty() {
                    log.defer_log(announcement);
                }
            }
            outcome => outcome?,
        }
        let find = move |catalog: &Catalog| catalog.find_ended_locks(&locks);
        let mut indexes = log.catalog.run_job(is_short, find).await?;
        indexes.retain(|index| unknown_indexes.binary_search(index).is_err());
        log.replicator.create_vote(view, (partition, start_id), None, indexes)
    }
}

impl DepotLog {
    fn defer_log(&self, announcement: LearnLog) {
        let mut logs = self.deferred_logs.lock();
        let known = logs.get(&announcement.partition);
        if known.is_none_or(|known| known.head.length <= announcement.head.length) {
            logs.insert(announcement.partition, announcement);
        }
    }

    pub(super) fn get_deferred_log(&self, partition: Partition) -> Option<LearnLog> {
        self.deferred_logs.lock().get(&partition).cloned()
    }

    /// Makes a quorum of this site apply the log of `announcement`, which has granted `locks`.
    /// Returns those of `locks` that no replica of that quorum knows to have ended: the replica
    /// with the longest log may lack an unnumbered change that releases some.
    pub(super) async fn confirm_locks(
        &self,
        view: &Arc<View>,
        announcement: LearnLog,
        locks: Vec<Lock>,
    ) -> Outcome<Vec<Lock>> {
        let rule = VotingRule::create_site_quorum(view.get_site(), announcement.partition);
        let request = ConfirmLocks { announcement, locks: Arc::new(locks) };
        let votes = self.proposer.collect_votes(view, &rule, request.clone()).await?;
        let is_held =
            |index: &usize| votes.iter().all(|(_, vote)| vote.state.binary_search(index).is_err());
        let indexes = (0..request.locks.len()).filter(is_held);
        Ok(indexes.map(|index| request.locks[index].clone()).collect())
    }
}
