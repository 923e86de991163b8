//! The check of a save against the locks that this site knows. It asks no other site.

use std::sync::Arc;

use deltastore_model::limits::OUTCOME_LOCK_COUNT_MAX;
use deltastore_model::{ChangeId, Lock, LockRequest, Partition, Result};
use deltastore_store::{Catalog, LockCheck};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::state::DepotLog;
use crate::replication::{ENTRY_WORK_BYTES, SHORT_ENTRY_COUNT};
use crate::rpc::{FanOut, Outcome, Request, View, retry_until};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindBlockingLocks {
    partition: Partition,
    check: Arc<LockCheck>,
    change_id: Option<ChangeId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BlockingLocks {
    log_length: u64,
    has_change: bool,
    locks: Vec<Lock>,
    /// Empty without a `change_id`. The replica with the longest log may lack their changes.
    pending_releases: Vec<LockRequest>,
}

impl Request for FindBlockingLocks {
    type Handler = DepotLog;
    type Reply = BlockingLocks;

    fn get_work_bytes(&self) -> u64 {
        self.check.files.len() as u64 * ENTRY_WORK_BYTES
    }

    async fn serve(self, log: &Arc<DepotLog>, view: &Arc<View>) -> Outcome<BlockingLocks> {
        let Self { partition, check, change_id } = self;
        log.replica.check_ready(view, partition)?;
        // A release that leaves this list before the next step lengthens the log.
        let mut pending_releases = Vec::new();
        if change_id.is_some() {
            let list = move |catalog: &Catalog| catalog.list_pending_releases(partition);
            pending_releases = log.catalog.run_job(false, list).await?;
        }
        let log_length = log.replicator.get_log_head(partition)?.length;
        let is_short = check.files.len() <= SHORT_ENTRY_COUNT;
        let find = move |catalog: &Catalog| {
            let stamp = change_id.map(|id| catalog.get_stamp(id)).transpose()?.flatten();
            let locks = catalog.find_blocking_locks(&check)?;
            Ok(BlockingLocks { log_length, has_change: stamp.is_some(), locks, pending_releases })
        };
        log.catalog.run_job(is_short, find).await
    }
}

impl DepotLog {
    /// Returns the locks that `check` violates, by the longest log of a quorum, since any one
    /// replica may lag. There are none if an earlier attempt has stored the change `change_id`.
    pub async fn find_blocking_locks(
        &self,
        partition: Partition,
        check: Arc<LockCheck>,
        change_id: Option<ChangeId>,
        deadline: Instant,
    ) -> Result<Vec<Lock>> {
        let request = FindBlockingLocks { partition, check, change_id };
        let confirm = |_| async {
            let view = self.rpc.get_view();
            let find = |peer| self.rpc.call_peer(&view, &peer, request.clone());
            self.rpc.gather_quorum(&view, (view.get_site(), partition), FanOut::Minimal, find).await
        };
        let replies = retry_until(deadline, confirm).await?;
        let releases =
            Vec::from_iter(replies.iter().flat_map(|(_, reply)| &reply.pending_releases));
        let replies = replies.iter().map(|(_, reply)| reply);
        let reply = replies.max_by_key(|reply| (reply.has_change, reply.log_length));
        let mut locks = reply
            .filter(|reply| !reply.has_change)
            .map_or_else(Vec::new, |reply| reply.locks.clone());
        // A full list may omit a lock that is held.
        if locks.len() < OUTCOME_LOCK_COUNT_MAX {
            locks.retain(|lock| !releases.iter().any(|request| lock.is_released_by(request)));
        }
        Ok(locks)
    }
}
