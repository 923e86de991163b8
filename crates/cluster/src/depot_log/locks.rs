//! Lock requests, and listings of the lock table.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{ErrorCode, Lock, LockOutcome, LockRequest, Name, Partition, Result};
use deltastore_store::{Catalog, LockQuery};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::commands::Command;
use super::state::DepotLog;
use crate::consensus::VotingRule;
use crate::rpc::{Failure, Outcome, Peer, REQUEST_TIMEOUT, Replies, Request, View, retry_until};

#[derive(Serialize, Deserialize)]
pub(crate) struct ListLocks {
    partitions: Vec<Partition>,
    /// Without one, the reply has `pending_releases` instead of `locks`.
    query: Option<LockQuery>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ListedLocks {
    /// The length of the log of each partition that is ready.
    log_lengths: BTreeMap<Partition, u64>,
    locks: Vec<Lock>,
    /// The replica with the longest log may lack the changes of these.
    pending_releases: Vec<LockRequest>,
}

impl Request for ListLocks {
    type Handler = DepotLog;
    type Reply = ListedLocks;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, log: &Arc<DepotLog>, view: &Arc<View>) -> Outcome<ListedLocks> {
        let (Self { partitions, query }, start_id) = (self, log.replica.get_start_id());
        let mut listed = ListedLocks::default();
        // A release that leaves this list before the next step lengthens the log.
        if query.is_none() {
            let partitions = partitions.clone();
            let list = move |catalog: &Catalog| {
                let lists = partitions.iter().map(|&index| catalog.list_pending_releases(index));
                Ok(lists.collect::<std::result::Result<Vec<_>, _>>()?.concat())
            };
            listed.pending_releases = log.catalog.run_job(false, list).await?;
        }
        for &partition in &partitions {
            if log.replica.check_ready(view, partition).is_ok() {
                listed
                    .log_lengths
                    .insert(partition, log.replicator.get_log_head(partition)?.length);
            } else if query.is_some() {
                return Err(Failure::NotReady);
            }
        }
        if let Some(query) = query {
            let locks =
                log.catalog.run_job(false, move |catalog| catalog.list_locks(&query, &partitions));
            listed.locks = locks.await?;
        }
        log.replica.check_start(start_id)?;
        Ok(listed)
    }
}

/// Returns the partitions to read at each replica: those of which it has the longest log among a
/// ready quorum.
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
        let (name, _) = lengths.into_iter().max_by_key(|(_, length)| **length)?;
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
        let (view, deadline) = (self.rpc.get_view(), Instant::now() + REQUEST_TIMEOUT);
        let partition = view.layout.get_partition(request.validate()?);
        if !VotingRule::create_log_majority(&view, partition).is_reachable(&view) {
            return Err(ErrorCode::InsufficientSites.with_message(format!(
                "locks need a majority of sites, which site={} does not reach; retry when it does",
                self.rpc.site_name
            )));
        }
        let submit = |_| async {
            let (view, command) = (self.rpc.get_view(), Command::Lock(request.clone()));
            let mut decision = self.submit_command(&view, partition, command).await?;
            Ok((decision.lock_outcome.take().ok_or(Failure::Restarted)?, decision))
        };
        let (outcome, decision) = retry_until(deadline, submit).await.map_err(|failure| {
            ErrorCode::OutcomeUnknown.with_message(format!(
                "a majority of sites has not confirmed the lock request ({failure}); \
                 repeat it with the same id"
            ))
        })?;
        // The outcome stands even if this site's listings do not show it yet.
        let _ = timeout_at(deadline, self.announce_locally(&self.rpc.get_view(), &decision)).await;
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
        let get_lengths = |peer: Arc<Peer>| {
            let request = ListLocks { partitions: groups[&peer.name].clone(), query: None };
            self.rpc.call_peer(view, &peer, request)
        };
        let is_sufficient = |replies: &_| select_replicas(view, &partitions, replies).is_some();
        let peers = view.get_peers(groups.keys());
        let replies = self.rpc.gather_replies(peers, get_lengths, is_sufficient).await?;
        let groups = select_replicas(view, &partitions, &replies).ok_or(Failure::NotReady)?;
        let releases = replies.iter().flat_map(|(_, reply)| &reply.pending_releases);
        let releases = Vec::from_iter(releases.filter(|_| !query.lists_broken));
        // A short page would end the listing.
        let released_count: usize = releases.iter().map(|request| request.list_paths().len()).sum();
        let query = LockQuery { limit: query.limit + released_count, ..query.clone() };
        let mut calls = Vec::new();
        for peer in view.get_peers(groups.keys()) {
            let (partitions, query) = (groups[&peer.name].clone(), Some(query.clone()));
            calls.push(self.rpc.call_peer(view, &peer, ListLocks { partitions, query }));
        }
        let locks = try_join_all(calls).await?.into_iter().flat_map(|listed| listed.locks);
        Ok(locks
            .filter(|lock| !releases.iter().any(|request| lock.is_released_by(request)))
            .collect())
    }
}
