//! Lock requests, and listings of the lock table.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{
    ErrorCode, Lock, LockOutcome, LockRequest, LogHead, Name, Partition, Result,
};
use deltastore_runtime::progress::observe_progress;
use deltastore_store::{Catalog, LockQuery};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::commands::Command;
use super::state::DepotLog;
use crate::replication::LearnLog;
use crate::rpc::{
    Failure, Outcome, Peer, REQUEST_TIMEOUT, Replies, Request, View, retry_until, wait_if_avoided,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct ListLocks {
    partitions: Vec<Partition>,
    /// Without one, the reply has only `log_lengths`.
    query: Option<LockQuery>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ListedLocks {
    /// The length of the log of each partition that is ready.
    log_lengths: BTreeMap<Partition, u64>,
    /// The lengths of `DepotLog::deferred_logs`.
    deferred_lengths: BTreeMap<Partition, u64>,
    locks: Vec<Lock>,
    /// The logs after `locks` were read.
    heads: BTreeMap<Partition, LogHead>,
}

impl Request for ListLocks {
    type Handler = DepotLog;
    type Reply = ListedLocks;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, log: &Arc<DepotLog>, view: &Arc<View>) -> Outcome<ListedLocks> {
        let (Self { partitions, query }, start_id) = (self, log.replica.get_start_id());
        let mut listed = ListedLocks::default();
        for &partition in &partitions {
            if log.replica.check_ready(view, partition).is_ok() {
                listed
                    .log_lengths
                    .insert(partition, log.replicator.get_log_head(partition)?.length);
                let deferred = log.get_deferred_log(partition);
                listed.deferred_lengths.extend(deferred.map(|log| (partition, log.head.length)));
            } else if query.is_some() {
                return Err(Failure::NotReady);
            }
        }
        if let Some(query) = query {
            let indexes = partitions.clone();
            let list = move |catalog: &Catalog| catalog.list_locks(&query, &indexes);
            listed.locks = log.catalog.run_job(false, list).await?;
            for partition in partitions {
                listed.heads.insert(partition, log.replicator.get_log_head(partition)?);
            }
        }
        log.replica.check_start(start_id)?;
        Ok(listed)
    }
}

/// Returns the partitions to read at each replica: those of which it has the longest log among a
/// ready quorum. That must be as long as each deferred log.
fn select_replicas(
    view: &View,
    partitions: &[Partition],
    replies: &Replies<ListedLocks>,
) -> Option<BTreeMap<Name, Vec<Partition>>> {
    let mut groups = BTreeMap::<Name, Vec<Partition>>::new();
    for &partition in partitions {
        let lengths = replies
            .iter()
            .filter_map(|(peer, reply)| Some((&peer.name, reply.log_lengths.get(&partition)?)));
        let lengths: BTreeMap<_, _> = lengths.collect();
        if !view.get_site().has_quorum(partition, |name| lengths.contains_key(name)) {
            return None;
        }
        let (name, length) =
            lengths.into_iter().max_by_key(|&(name, length)| (*length, *name == view.name))?;
        if replies.iter().any(|(_, reply)| reply.deferred_lengths.get(&partition) > Some(length)) {
            return None;
        }
        groups.entry(name.clone()).or_default().push(partition);
    }
    Some(groups)
}

impl DepotLog {
    /// Has `request` decided in the log of its depot, and returns its first outcome.
    pub async fn submit_lock_request(
        self: &Arc<Self>,
        request: LockRequest,
    ) -> Result<LockOutcome> {
        let (view, mut deadline) = (self.rpc.get_view(), Instant::now() + REQUEST_TIMEOUT);
        let partition = view.layout.get_partition(request.validate()?);
        self.check_reachable_voters(&view, partition, "locks")?;
        let request = &request;
        let submit = |attempt_index| async move {
            let (view, command) = (self.rpc.get_view(), Command::Lock(request.clone()));
            let mut decision = self.submit_command(&view, partition, command).await?;
            decision.has_other_receiver |= attempt_index > 0;
            let outcome =
                decision.lock_outcome.take().map(Ok).or(decision.unconfirmed_path.take().map(Err));
            Ok((outcome.ok_or(Failure::Restarted)?, decision))
        };
        let submission = pin!(retry_until(deadline, submit));
        let extend_deadline = || deadline = Instant::now() + REQUEST_TIMEOUT;
        let (outcome, decision) =
            observe_progress(submission, extend_deadline).await.map_err(|failure| {
                ErrorCode::OutcomeUnknown.with_message(format!(
                    "a majority of sites has not confirmed the lock request ({failure}); \
                 repeat it with the same id"
                ))
            })?;
        let outcome = outcome.map_err(|path| {
            let cause = format!(
                "path={path:?} has a lock, unless two sites that do not answer have a save that \
                 releases it"
            );
            match decision.has_other_receiver {
                true => ErrorCode::OutcomeUnknown
                    .with_message(format!("{cause}; repeat the request with the same id")),
                false => ErrorCode::Unavailable
                    .with_message(format!("nothing was locked: {cause}; retry when they answer")),
            }
        })?;
        let confirm = |_| async {
            let (view, announcement) = (self.rpc.get_view(), decision.announcement.clone());
            self.confirm_locks(&view, announcement, Vec::new()).await
        };
        retry_until(deadline, confirm).await.map_err(|failure| {
            ErrorCode::OutcomeUnknown.with_message(format!(
                "no quorum of site={} has stored the outcome of the lock request ({failure}); \
                 repeat it with the same id",
                self.rpc.site_name
            ))
        })?;
        Ok(outcome)
    }

    /// Returns the locks that this site knows, in order of their folded paths.
    pub async fn list_locks(self: &Arc<Self>, mut query: LockQuery) -> Result<Vec<Lock>> {
        query.limit = query.limit.min(PAGE_ENTRY_COUNT_MAX);
        let list = |_| async { self.read_locks(&self.rpc.get_view(), &query).await };
        let mut locks = retry_until(Instant::now() + REQUEST_TIMEOUT, list).await?;
        locks.sort_by(|left, right| {
            (left.path.get_folded(), left.grant).cmp(&(right.path.get_folded(), right.grant))
        });
        locks.truncate(query.limit);
        Ok(locks)
    }

    async fn read_locks(
        self: &Arc<Self>,
        view: &Arc<View>,
        query: &LockQuery,
    ) -> Outcome<Vec<Lock>> {
        let partitions = match query.prefix.get_depot() {
            Some(depot) => vec![view.layout.get_partition(depot)],
            None => view.get_all_partitions(),
        };
        let groups = view.group_by_replica([view.get_site()], &partitions);
        let peers = &view.get_peers(groups.keys());
        let get_lengths = |peer: Arc<Peer>| {
            let request = ListLocks { partitions: groups[&peer.name].clone(), query: None };
            async move {
                wait_if_avoided(view, peers, &peer).await;
                self.rpc.call_peer(view, &peer, request).await
            }
        };
        let is_sufficient = |replies: &_| select_replicas(view, &partitions, replies).is_some();
        let replies = self.rpc.gather_replies(peers.clone(), get_lengths, is_sufficient).await?;
        let groups = select_replicas(view, &partitions, &replies).ok_or(Failure::NotReady)?;
        let read = |peer: Arc<Peer>| {
            let partitions = groups[&peer.name].clone();
            self.read_confirmed_locks(view, peer, partitions, query.clone())
        };
        Ok(try_join_all(view.get_peers(groups.keys()).into_iter().map(read)).await?.concat())
    }

    /// Returns the first locks of `partitions` at `peer` that a quorum confirms: fewer than
    /// `query.limit` only if there are no more, since a short page ends the listing.
    async fn read_confirmed_locks(
        &self,
        view: &Arc<View>,
        peer: Arc<Peer>,
        partitions: Vec<Partition>,
        mut query: LockQuery,
    ) -> Outcome<Vec<Lock>> {
        let mut confirmed = Vec::new();
        loop {
            let request = ListLocks { partitions: partitions.clone(), query: Some(query.clone()) };
            let ListedLocks { locks, heads, .. } = self.rpc.call_peer(view, &peer, request).await?;
            let Some(last) = locks.last().filter(|_| !query.lists_broken) else {
                return Ok([confirmed, locks].concat());
            };
            query.after = Some((last.path.clone(), last.grant));
            let is_last_page = locks.len() < query.limit;
            let mut groups = BTreeMap::<Partition, Vec<Lock>>::new();
            for lock in locks {
                let partition = view.layout.get_partition(lock.path.get_depot());
                groups.entry(partition).or_default().push(lock);
            }
            let confirmations = heads.into_iter().filter_map(|(partition, head)| {
                let announcement = LearnLog { partition, head, source: peer.name.clone() };
                Some(self.confirm_locks(view, announcement, groups.remove(&partition)?))
            });
            confirmed.extend(try_join_all(Vec::from_iter(confirmations)).await?.concat());
            if is_last_page || confirmed.len() >= query.limit {
                return Ok(confirmed);
            }
        }
    }
}
