//! The check of a save against the locks that this site knows. It asks other sites only if a lock
//! may block the save.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::limits::OUTCOME_LOCK_COUNT_MAX;
use deltastore_model::{ChangeId, ErrorCode, Lock, LogHead, LogOperation, Partition, Result};
use deltastore_store::{Catalog, LockCheck};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::commands::Command;
use super::state::DepotLog;
use crate::replication::{ENTRY_WORK_BYTES, LearnLog, SHORT_ENTRY_COUNT};
use crate::rpc::{Failure, FanOut, Outcome, Peer, Request, View, retry_until};

/// How long a blocked save waits for silent sites that may have stored an earlier attempt.
const CHANGE_SEARCH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindBlockingLocks {
    partition: Partition,
    check: Arc<LockCheck>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BlockingLocks {
    /// The length of the log before `locks` were read.
    log_length: u64,
    /// The log after they were read.
    head: LogHead,
    locks: Vec<Lock>,
    /// Whether the save names a grant that this log lacks for the file of one of `locks`.
    has_unknown_grant: bool,
    /// Whether an undecided entry that this replica got in its catch-up would block the save. This
    /// site may have granted that lock before a power loss or a disk fault.
    has_undecided_grant: bool,
    /// See `DepotLog::deferred_logs`.
    deferred_log: Option<LearnLog>,
}

impl Request for FindBlockingLocks {
    type Handler = DepotLog;
    type Reply = BlockingLocks;
    const IS_EPOCH_BOUND: bool = true;

    fn get_work_bytes(&self) -> u64 {
        self.check.files.len() as u64 * ENTRY_WORK_BYTES
    }

    async fn serve(self, log: &Arc<DepotLog>, view: &Arc<View>) -> Outcome<BlockingLocks> {
        let Self { partition, check } = self;
        let start_id = log.replica.check_ready(view, partition)?;
        // An entry that leaves this list before the next step is in the log.
        let undecided_entries = log.replicator.list_recovered_entries(partition)?;
        let is_short = check.files.len() <= SHORT_ENTRY_COUNT && undecided_entries.is_empty();
        let deferred_log = log.get_deferred_log(partition);
        let find = move |catalog: &Catalog| {
            let log_length = catalog.get_log_head(partition)?.length;
            let (locks, has_unknown_grant) = catalog.find_blocking_locks(&check)?;
            let mut operations = undecided_entries.iter().flat_map(|entry| &entry.operations);
            let has_undecided_grant = operations.any(|operation| {
                matches!(operation, LogOperation::Lock { request, .. } if check.conflicts_with(request))
            });
            let head = catalog.get_log_head(partition)?;
            Ok(BlockingLocks {
                log_length,
                head,
                locks,
                has_unknown_grant,
                has_undecided_grant,
                deferred_log,
            })
        };
        let reply = log.catalog.run_job(is_short, find).await?;
        log.replica.check_start(start_id)?;
        Ok(reply)
    }
}

/// What a quorum of this site knows about the files of a save.
struct LocalLocks {
    locks: Vec<Lock>,
    /// Whether only the current log can decide the check.
    needs_refresh: bool,
}

impl DepotLog {
    /// Returns the reply with the longest log of a quorum, since any one replica may lag.
    async fn read_longest_log(
        &self,
        view: &Arc<View>,
        request: &FindBlockingLocks,
    ) -> Outcome<(Arc<Peer>, BlockingLocks)> {
        let find = |peer| self.rpc.call_peer(view, &peer, request.clone());
        let target = (view.get_site(), request.partition);
        let replies = self.rpc.gather_quorum(view, target, FanOut::Hedged, find).await?;
        let has_undecided_grant = replies.iter().any(|(_, reply)| reply.has_undecided_grant);
        let deferred_logs = replies.iter().filter_map(|(_, reply)| reply.deferred_log.clone());
        let deferred_log = deferred_logs.max_by_key(|log| log.head.length);
        let longest = replies.into_iter().max_by_key(|(_, reply)| reply.log_length);
        let (mut peer, mut reply) = longest.ok_or(Failure::NotReady)?;
        if let Some(log) = deferred_log.filter(|log| log.head.length > reply.log_length) {
            peer = view.find_peer(&log.source).ok_or(Failure::Absent)?;
            reply = Box::pin(find(peer.clone())).await?;
            if reply.log_length < log.head.length {
                return Err(Failure::NotReady);
            }
        }
        Ok((peer, BlockingLocks { has_undecided_grant, ..reply }))
    }

    async fn read_local_locks(&self, mut request: FindBlockingLocks) -> Outcome<LocalLocks> {
        let (view, partition) = (self.rpc.get_view(), request.partition);
        loop {
            let (peer, reply) = self.read_longest_log(&view, &request).await?;
            let mut locks = reply.locks.clone();
            if !locks.is_empty() {
                let announcement =
                    LearnLog { partition, head: reply.head, source: peer.name.clone() };
                locks = Box::pin(self.confirm_locks(&view, announcement, locks)).await?;
            }
            if !locks.is_empty() || reply.locks.len() < OUTCOME_LOCK_COUNT_MAX {
                let needs_refresh =
                    reply.has_undecided_grant || reply.has_unknown_grant && !locks.is_empty();
                return Ok(LocalLocks { locks, needs_refresh });
            }
            // The reply was truncated, and all of its locks have ended.
            let paths = BTreeSet::from_iter(reply.locks.iter().map(|lock| lock.path.get_folded()));
            let files = &mut Arc::make_mut(&mut request.check).files;
            files.retain(|(path, _)| !paths.contains(path.get_folded()));
        }
    }

    /// Returns false if no lock that this site knows, or has known, can block `check`.
    pub async fn may_block_save(
        &self,
        partition: Partition,
        check: Arc<LockCheck>,
        deadline: Instant,
    ) -> Result<bool> {
        let request = FindBlockingLocks { partition, check };
        let read = |_| async { self.read_longest_log(&self.rpc.get_view(), &request).await };
        let (_, reply) = retry_until(deadline, read).await?;
        Ok(reply.has_undecided_grant || !reply.locks.is_empty())
    }

    /// Returns the locks that `check` violates. There are none if a site that answers has stored
    /// the change `change_id` in an earlier attempt.
    pub async fn find_blocking_locks(
        self: &Arc<Self>,
        partition: Partition,
        check: Arc<LockCheck>,
        change_id: ChangeId,
        deadline: Instant,
    ) -> Result<Vec<Lock>> {
        let request = FindBlockingLocks { partition, check };
        let read = |_| self.read_local_locks(request.clone());
        let LocalLocks { locks, needs_refresh } = retry_until(deadline, read).await?;
        if locks.is_empty() && !needs_refresh
            || self.is_change_stored(partition, change_id, deadline).await
        {
            return Ok(Vec::new());
        }
        if !needs_refresh {
            return Ok(locks);
        }
        let refresh = |_| async {
            let (view, command) = (self.rpc.get_view(), Command::Refresh(Vec::new()));
            let decision = self.submit_command(&view, partition, command).await?;
            self.confirm_locks(&view, decision.announcement, Vec::new()).await
        };
        retry_until(deadline, refresh).await.map_err(|failure| {
            ErrorCode::Unavailable.with_message(format!(
                "site={} needs a majority of sites to tell who holds a lock on a file of this \
                 save ({failure}); retry when it reaches one",
                self.rpc.site_name
            ))
        })?;
        Ok(retry_until(deadline, read).await?.locks)
    }

    pub async fn is_change_stored(
        &self,
        partition: Partition,
        id: ChangeId,
        deadline: Instant,
    ) -> bool {
        let deadline = deadline.min(Instant::now() + CHANGE_SEARCH_TIMEOUT);
        let ids = [id.get_version_id(0).into()];
        let search = timeout_at(deadline, self.catalog_reader.find_versions(partition, &ids));
        search.await.is_ok_and(|(found, _)| !found.is_empty())
    }
}
