//! The check of a save against the locks that this site knows. It asks no other site.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{ChangeId, Lock, Partition, Result};
use deltastore_store::{Catalog, LockCheck};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::state::DepotLog;
use crate::replication::{ENTRY_WORK_BYTES, SHORT_ENTRY_COUNT};
use crate::rpc::{
    FanOut, Outcome, REQUEST_TIMEOUT, Request, View, compute_transfer_timeout, retry_until,
};

/// How long a save waits for the first replica that can answer.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindBlockingLocks {
    partition: Partition,
    check: Arc<LockCheck>,
    /// Without it, the reply has only `locks`.
    change_id: Option<ChangeId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BlockingLocks {
    log_length: u64,
    has_change: bool,
    locks: Vec<Lock>,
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
        let log_length = match change_id {
            Some(_) => log.replicator.get_log_head(partition)?.length,
            None => 0,
        };
        let is_short = check.files.len() <= SHORT_ENTRY_COUNT;
        let find = move |catalog: &Catalog| {
            let stamp = change_id.map(|id| catalog.get_stamp(id)).transpose()?.flatten();
            let locks = catalog.find_blocking_locks(&check)?;
            Ok(BlockingLocks { log_length, has_change: stamp.is_some(), locks })
        };
        log.catalog.run_job(is_short, find).await
    }
}

impl DepotLog {
    /// Returns whether one replica, this node if possible, knows a lock that `check` violates.
    /// Without a reply it is false: the commit then reports the site's failure.
    pub async fn has_blocking_lock(&self, partition: Partition, check: &Arc<LockCheck>) -> bool {
        let view = self.rpc.get_view();
        let request = FindBlockingLocks { partition, check: check.clone(), change_id: None };
        let find = |peer| self.rpc.call_peer(&view, &peer, request.clone());
        let lookup = self.rpc.try_in_order(view.get_replicas(view.get_site(), partition), find);
        let duration = LOOKUP_TIMEOUT + compute_transfer_timeout(request.get_work_bytes());
        matches!(timeout(duration, lookup).await, Ok(Ok(reply)) if !reply.locks.is_empty())
    }

    /// Returns the locks that refuse the change `change_id`, by the longest log of a quorum. So a
    /// lock whose release this site has acknowledged refuses nothing. There are none if an earlier
    /// attempt has stored the change.
    pub async fn confirm_blocking_locks(
        &self,
        partition: Partition,
        check: Arc<LockCheck>,
        change_id: ChangeId,
    ) -> Result<Vec<Lock>> {
        let request = FindBlockingLocks { partition, check, change_id: Some(change_id) };
        let confirm = |_| async {
            let view = self.rpc.get_view();
            let find = |peer| self.rpc.call_peer(&view, &peer, request.clone());
            self.rpc.gather_quorum(&view, (view.get_site(), partition), FanOut::Minimal, find).await
        };
        let replies = retry_until(Instant::now() + REQUEST_TIMEOUT, confirm).await?;
        let replies = replies.into_iter().map(|(_, reply)| reply);
        let reply = replies.max_by_key(|reply| (reply.has_change, reply.log_length));
        Ok(reply.filter(|reply| !reply.has_change).map_or_else(Vec::new, |reply| reply.locks))
    }
}
