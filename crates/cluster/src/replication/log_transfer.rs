//! Copying the depot log between replicas. An entry moves only with the changes that it names.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deltastore_model::{ChangeId, LogEntry, LogHead, LogOperation, Name, Partition};
use deltastore_store::{AppliedEntry, Catalog};
use futures::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};

use super::ancestry::VersionKey;
use super::arrival::fetch_unless_found;
use super::copy::Sources;
use super::log_votes::{GetLogState, LogState};
use super::reconcile::Roots;
use super::state::{Replicator, SHORT_ENTRY_COUNT};
use crate::consensus::LogSuffix;
use crate::rpc::{Failure, Outcome, Peer, Replies, Request, View};

const PAGE_BYTES: usize = 256 << 10;
/// The partitions whose logs a catch-up copies at a time.
const COPY_CONCURRENCY: usize = 64;
/// A proposal can overtake the commit of a change by a few milliseconds. A voter waits for that
/// commit, with these pauses, before it spends a WAN round trip.
const COMMIT_DELAYS_MS: [u64; 3] = [2, 6, 16];

/// Returns chosen entries from `start_index` on, at least one, up to the first branch.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FetchLogEntries {
    partition: Partition,
    start_index: u64,
}

impl Request for FetchLogEntries {
    type Handler = Replicator;
    type Reply = Vec<LogEntry>;

    async fn serve(self, replicator: &Arc<Replicator>, _: &Arc<View>) -> Outcome<Vec<LogEntry>> {
        if replicator.replica.read_state().is_diverged(self.partition) {
            return Err(Failure::Absent);
        }
        let entries = replicator.catalog.run_job(false, move |catalog| {
            let branch_head =
                catalog.find_later_branch_head(self.partition, self.start_index, 1)?;
            let end = branch_head.map_or(u64::MAX, |head| head.length);
            catalog.list_log_range(self.partition, self.start_index..end, PAGE_BYTES)
        });
        Some(entries.await?).filter(|entries| !entries.is_empty()).ok_or(Failure::Absent)
    }
}

/// Makes a ready replica apply the chosen log `head`, which the node `source` has applied.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LearnLog {
    pub partition: Partition,
    pub head: LogHead,
    pub source: Name,
}

impl Request for LearnLog {
    type Handler = Replicator;
    type Reply = ();

    async fn serve(self, replicator: &Arc<Replicator>, view: &Arc<View>) -> Outcome<()> {
        replicator.replica.check_ready(view, self.partition)?;
        let source = view.find_peer(&self.source).ok_or(Failure::Absent)?;
        replicator.learn_log(view, self.partition, self.head, &source).await
    }
}

/// Returns about the number of index lookups that applying `operation` takes.
fn count_lookups(operation: &LogOperation) -> usize {
    match operation {
        LogOperation::Lock { request, .. } => request.list_paths().len(),
        // It reads the files and the locks of its destination.
        LogOperation::Branch { .. } | LogOperation::RestoreBranch { .. } => SHORT_ENTRY_COUNT + 1,
        _ => 1,
    }
}

impl Replicator {
    /// Applies chosen `entries`, up to the first that lacks a change. Does not sync.
    pub async fn apply_log_entries(
        self: &Arc<Self>,
        partition: Partition,
        entries: Vec<Arc<LogEntry>>,
    ) -> Outcome<()> {
        let operations = entries.iter().flat_map(|entry| &entry.operations);
        let is_short = operations.map(count_lookups).sum::<usize>() <= SHORT_ENTRY_COUNT
            && self.catalog.accepts_short_write();
        let applied = self.catalog.run_job(is_short, move |catalog| {
            let mut results = entries.iter().map(|entry| catalog.apply_log_entry(partition, entry));
            results.find(|result| !matches!(result, Ok(AppliedEntry::Stored))).transpose()
        });
        let applied = applied.await;
        self.logs.get_replica(partition)?.applications.send_replace(());
        match applied? {
            None => self.evict_decided_proposals(partition),
            Some(AppliedEntry::Diverged) => Err(Failure::DivergedLog),
            Some(_) => Err(Failure::Restarted),
        }
    }

    async fn list_missing_changes(&self, ids: Vec<ChangeId>) -> Outcome<Vec<ChangeId>> {
        let is_short = ids.len() <= SHORT_ENTRY_COUNT;
        self.catalog.run_job(is_short, move |catalog| catalog.list_missing_changes(&ids)).await
    }

    /// Applies those of the changes `ids` that this replica lacks, from `source` if it has them.
    pub async fn ensure_changes(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        ids: Vec<ChangeId>,
        source: Option<&Arc<Peer>>,
    ) -> Outcome<()> {
        let keys = self.list_missing_keys(view, ids, source).await?;
        self.ensure_versions(view, partition, keys, source).await
    }

    /// Returns the first version of each of the changes `ids` that this replica lacks, after applying
    /// those that are staged.
    async fn list_missing_keys(
        self: &Arc<Self>,
        view: &Arc<View>,
        ids: Vec<ChangeId>,
        source: Option<&Arc<Peer>>,
    ) -> Outcome<Vec<VersionKey>> {
        let mut ids = self.list_missing_changes(ids).await?;
        if let Some(source) = source.filter(|_| !ids.is_empty()) {
            ids = Box::pin(self.apply_staged_changes(view, ids, source)).await?;
        }
        Ok(ids.iter().map(|id| id.get_version_id(0).into()).collect())
    }

    /// Makes this replica hold what `suffix` refers to: its base and its changes.
    pub(super) async fn ensure_suffix(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        suffix: &LogSuffix,
        source: &Arc<Peer>,
    ) -> Outcome<()> {
        self.learn_log(view, partition, suffix.base, source).await?;
        // Overlapping rounds repeat their entries, and this replica holds those that it has accepted.
        let accepted_ids = self.get_log_state(partition)?.into_suffix().list_change_ids();
        let (accepted_ids, mut ids) = (BTreeSet::from_iter(accepted_ids), suffix.list_change_ids());
        ids.retain(|id| !accepted_ids.contains(id));
        for delay_ms in COMMIT_DELAYS_MS {
            ids = self.list_missing_changes(ids).await?;
            if ids.is_empty() {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        }
        let fetch = Box::pin(self.ensure_changes(view, partition, ids.clone(), Some(source)));
        let find = || async { Ok(self.has_few_changes(&ids).await?.then_some(())) };
        fetch_unless_found(fetch, find).await
    }

    /// Returns whether `ids` are few enough to check on this thread, and this replica has all of them.
    async fn has_few_changes(&self, ids: &[ChangeId]) -> Outcome<bool> {
        Ok(ids.len() <= SHORT_ENTRY_COUNT
            && self.list_missing_changes(ids.into()).await?.is_empty())
    }

    /// Applies the chosen log `head`: from the proposed entries if they lead to it, else from the
    /// local replicas or `source`. Does not sync. The failure is `DivergedLog` if neither of `head`
    /// and this replica's log is a prefix of the other.
    pub async fn learn_log(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        head: LogHead,
        source: &Arc<Peer>,
    ) -> Outcome<()> {
        let replica = self.logs.get_replica(partition)?;
        let is_missing = || self.get_log_head(partition).map(|own| own.length < head.length);
        while is_missing()? {
            let transfer = pin!(self.extend_chosen_log(view, (partition, head), source));
            // One transfer serves many waiters, which would otherwise pass the lock along one by one.
            let mut applications = replica.applications.subscribe();
            tokio::select! {
                biased;
                outcome = replica.transfer_lock.run_locked(transfer) => drop(outcome?),
                _ = applications.wait_for(|()| !is_missing().unwrap_or(false)) => {}
            }
        }
        self.check_chosen_prefix(partition, head).await
    }

    /// Applies at least one missing entry of the chosen log `head`, or returns false if none is
    /// missing. The caller holds `transfer_lock`.
    pub(super) async fn extend_chosen_log(
        self: &Arc<Self>,
        view: &Arc<View>,
        (partition, head): (Partition, LogHead),
        source: &Arc<Peer>,
    ) -> Outcome<bool> {
        let base = self.get_log_head(partition)?;
        if base.length >= head.length {
            return Ok(false);
        }
        self.catalog.access_store(Catalog::check_reserve)?;
        // A cached proposal may be ahead of its changes.
        let suffix = match self.find_proposal(partition, head)? {
            Some(suffix)
                if self.list_missing_changes(suffix.list_change_ids()).await?.is_empty() =>
            {
                suffix
            }
            _ => {
                // The vote on this proposal may be fetching its changes, and then accepts it.
                let find_accepted = || async {
                    let mut suffix = self.get_log_state(partition)?.into_suffix();
                    suffix.entries.retain(|entry| entry.previous.length < head.length);
                    Ok((suffix.compute_head() == head).then_some(suffix))
                };
                let fetch = Box::pin(self.fetch_suffix(view, partition, base, source));
                fetch_unless_found(fetch, find_accepted).await?
            }
        };
        self.apply_log_entries(partition, suffix.entries).await.map(|()| true)
    }

    /// Fails unless this replica's chosen log starts with the log `head`.
    pub(super) async fn check_chosen_prefix(
        &self,
        partition: Partition,
        head: LogHead,
    ) -> Outcome<()> {
        if head.length == 0 {
            return Ok(());
        }
        let mut prefix = self.get_log_head(partition)?;
        if prefix.length != head.length {
            let list_next =
                move |catalog: &Catalog| catalog.list_log_entries(partition, head.length, 0);
            let entries = self.catalog.run_job(false, list_next).await?;
            let next = entries.first().filter(|entry| entry.previous.length == head.length);
            prefix = next.ok_or(Failure::Restarted)?.previous;
        }
        if prefix == head { Ok(()) } else { Err(Failure::DivergedLog) }
    }

    /// Returns whether `transfer`, from the peer that replied `roots`, found the logs of
    /// `partition` compatible, and else records the conflict.
    pub(super) fn check_log_transfer(
        &self,
        partition: Partition,
        (peer, roots): (&Peer, &Roots),
        transfer: Outcome<()>,
    ) -> Outcome<bool> {
        if let Err(Failure::DivergedLog) = transfer {
            self.replica.record_log_conflict(partition, &peer.name, roots.is_ready(partition));
            return Ok(false);
        }
        transfer.map(|()| true)
    }

    /// Returns chosen entries that follow `base`, and applies their changes.
    async fn fetch_suffix(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        base: LogHead,
        source: &Arc<Peer>,
    ) -> Outcome<LogSuffix> {
        let mut peers = view.get_replicas(view.get_site(), partition);
        peers.retain(|peer| !peer.is_self && source.is_remote);
        peers.push(source.clone());
        let request = FetchLogEntries { partition, start_index: base.length };
        let fetch = |peer: Arc<Peer>| {
            let call = self.rpc.call_peer(view, &peer, request.clone());
            async move {
                let entries = call.await?;
                // Only the log of `source` can show that this replica has diverged from it.
                let extends_base = entries.first().is_some_and(|entry| entry.previous == base);
                if extends_base || peer.name == source.name {
                    return Ok((entries, peer));
                }
                Err(Failure::Absent)
            }
        };
        let (mut entries, peer) = self.rpc.try_hedged(peers, fetch).await?;
        // The changes of the entries after a branch may depend on it.
        let branch_index = entries.iter().position(|entry| entry.get_branch().is_some());
        entries.truncate(branch_index.map_or(usize::MAX, |index| index + 1));
        let suffix = LogSuffix { base, entries: entries.into_iter().map(Arc::new).collect() };
        let keys = self.list_missing_keys(view, suffix.list_change_ids(), Some(&peer)).await?;
        self.pull_versions(view, (partition, false), &keys, Some(&peer)).await?;
        Ok(suffix)
    }

    /// Takes over the chosen entries, the promise and the accepted entries of `source`. The caller
    /// syncs.
    pub async fn merge_log_state(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        state: &LogState,
        source: &Arc<Peer>,
    ) -> Outcome<()> {
        let start_id = self.replica.get_start_id();
        let restoration =
            self.restore_omitted_suffix(view, (partition, start_id), state.clone(), source);
        let state = Box::pin(restoration).await?;
        self.ensure_suffix(view, partition, &state.clone().into_suffix(), source).await?;
        self.merge_closed_times(partition, state.closed_times.clone()).await?;
        self.update_acceptor(partition, start_id, |acceptor| acceptor.merge_state(&state.acceptor))
    }

    /// Merges the log states of `sources`, which index `replies`, and returns the partitions whose
    /// logs had no conflict. The caller syncs.
    pub(super) async fn merge_log_states(
        self: &Arc<Self>,
        view: &Arc<View>,
        replies: &Replies<Roots>,
        sources: &Sources,
    ) -> Outcome<Vec<Partition>> {
        let mut merges = Vec::new();
        for (&partition, indexes) in sources {
            let mut replies: Vec<_> = indexes.iter().map(|&index| &replies[index]).collect();
            // An unready peer may not know yet that it has diverged.
            replies.sort_by_key(|(_, roots)| !roots.is_ready(partition));
            merges.push(async move {
                for (peer, roots) in replies {
                    let state = &match roots.log_states.get(&partition) {
                        None => continue,
                        Some(Some(state)) => state.clone(),
                        Some(None) => {
                            let request = GetLogState { partition, start_id: roots.start_id };
                            self.rpc.call_peer(view, peer, request).await?
                        }
                    };
                    let transfer = self.merge_log_state(view, partition, state, peer).await;
                    if !self.check_log_transfer(partition, (peer, roots), transfer)? {
                        return Ok(None);
                    }
                }
                let suffix = self.get_log_state(partition)?.into_suffix();
                let length = suffix.base.length + suffix.entries.len() as u64;
                self.logs.get_replica(partition)?.recovered_length.store(length, Ordering::SeqCst);
                Ok(Some(partition))
            });
        }
        let outcomes = stream::iter(merges).buffer_unordered(COPY_CONCURRENCY);
        outcomes.collect::<Vec<_>>().await.into_iter().filter_map(Outcome::transpose).collect()
    }

    /// Returns the entries that have been undecided since the last catch-up. This replica may have
    /// applied them before its start.
    pub fn list_recovered_entries(&self, partition: Partition) -> Outcome<Vec<Arc<LogEntry>>> {
        let length = self.logs.get_replica(partition)?.recovered_length.load(Ordering::SeqCst);
        if self.get_log_head(partition)?.length >= length {
            return Ok(Vec::new());
        }
        let mut entries = self.get_log_state(partition)?.into_suffix().entries;
        entries.retain(|entry| entry.previous.length < length);
        Ok(entries)
    }

    /// Returns the destinations of the branches that this replica has accepted and not applied.
    pub fn list_undecided_destinations(&self, partition: Partition) -> Outcome<Vec<String>> {
        let entries = self.get_log_state(partition)?.into_suffix().entries;
        Ok(entries
            .iter()
            .filter_map(|entry| Some(entry.get_branch()?.get_folded_destination()))
            .collect())
    }

    /// Returns the heads of those logs of `partitions` that are neither empty nor diverged.
    pub(super) fn list_log_heads(
        &self,
        partitions: &[Partition],
    ) -> Outcome<Vec<(Partition, LogHead)>> {
        let read_head = |&partition: &Partition| Ok((partition, self.get_log_head(partition)?));
        let mut heads = partitions.iter().map(read_head).collect::<Outcome<Vec<_>>>()?;
        let state = self.replica.read_state();
        heads.retain(|&(partition, head)| head.length > 0 && !state.is_diverged(partition));
        Ok(heads)
    }
}
