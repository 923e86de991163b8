//! Restores a backup into an empty cluster: contents, then changes, then the chosen log entries.
//!
//! The entries are applied without a vote, so nothing else may be numbered meanwhile. The layout
//! records the restore first, so that an emptied or added node knows of it too. Every node then stores
//! a mark with its progress. Until both have ended, it refuses users and casts no vote in a depot log.

use std::sync::Arc;

use deltastore_model::api::{
    COMPLETE_PROGRESS, RestoreRequest, RestoreStatus, RestoreStep, RestoredContent,
};
use deltastore_model::{
    ChangeRecord, ClosedTimes, Error, ErrorCode, HistoryId, Layout, LogEntry, Partition, Restore,
    RestoreCompletion, RestoreId, Result, Site,
};
use deltastore_store::{Applied, AppliedEntry, Blob, Catalog, Encoded};
use derive_new::new;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::content::{ContentName, Exporter, Fetcher, Holder, Payloads, Transfer};
use crate::executor::Executor;
use crate::history::{RESTORE_METADATA_NAME, is_catalog_empty};
use crate::purged_contents::PurgedContents;
use crate::replication::{ENTRY_WORK_BYTES, Replicator};
use crate::rpc::{
    Failure, Outcome, Peer, REQUEST_TIMEOUT, Request, Rpc, View, compute_transfer_timeout,
    decode_value, encode_value, retry_until,
};
use crate::storage::Storage;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Mark {
    id: RestoreId,
    progress: u64,
}

#[derive(Serialize, Deserialize)]
enum Action {
    Inspect,
    Mark,
    Apply {
        changes: Vec<ChangeRecord>,
        entries: Vec<(Partition, LogEntry)>,
        progress: u64,
    },
    CloseTimes(Vec<(Partition, ClosedTimes)>),
    /// Ends the leaders, whose logs predate the restore, as a restart would.
    Restart,
    Unmark,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RunRestoreAction {
    id: RestoreId,
    action: Action,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct NodeState {
    mark: Option<Mark>,
    is_empty: bool,
    change_count: u64,
}

impl Request for RunRestoreAction {
    type Handler = Restorer;
    type Reply = NodeState;
    const IS_EPOCH_BOUND: bool = true;

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        let Action::Apply { changes, entries, .. } = &self.action else { return 0 };
        let version_counts = changes.iter().map(|record| record.change.get_entries().len());
        let operation_counts = entries.iter().map(|(_, entry)| entry.operations.len());
        version_counts.chain(operation_counts).sum::<usize>() as u64 * ENTRY_WORK_BYTES
    }

    async fn serve(self, restorer: &Arc<Restorer>, view: &Arc<View>) -> Outcome<NodeState> {
        let Self { id, action } = self;
        // A repeated action that arrives after `Unmark` must not mark the node again.
        let _lock = restorer.action_lock.lock().await;
        let session = restorer.catalog.get_position().session;
        let state = restorer.read_state(view)?;
        match (action, state.mark) {
            (Action::Mark, None) => restorer.store_mark(Some(Mark { id, progress: 0 })).await?,
            (Action::Apply { changes, entries, progress }, Some(mark)) if mark.id == id => {
                let apply = |catalog: &Catalog| apply_records(catalog, changes, entries);
                if !restorer.catalog.run_job(false, apply).await? {
                    return Err(Failure::NotReady);
                }
                restorer
                    .store_mark(Some(Mark { id, progress: progress.max(mark.progress) }))
                    .await?
            }
            (Action::CloseTimes(times), Some(mark)) if mark.id == id => {
                let merge = move |catalog: &Catalog| {
                    times
                        .iter()
                        .try_for_each(|(index, times)| catalog.merge_closed_times(*index, times))
                };
                restorer.catalog.run_job(false, merge).await?
            }
            (Action::Apply { .. } | Action::CloseTimes(_), _) => {
                let message = format!("node={} is not in this restore; run it again", view.name);
                return Err(ErrorCode::InvalidRequest.with_message(message).into());
            }
            (Action::Restart, Some(mark)) if mark.id == id => {
                restorer.catalog.invalidate_observers()
            }
            (Action::Unmark, Some(mark)) if mark.id == id => {
                restorer.purged.require_load();
                restorer.store_mark(None).await?;
            }
            // An earlier attempt may have written the mark and failed to sync it.
            (Action::Mark | Action::Unmark, _) => restorer.catalog.sync_store().await?,
            _ => {}
        }
        let state = restorer.read_state(view)?;
        // A recovery of the catalog discards unsynced records, and lets the next sync succeed.
        let is_durable = restorer.catalog.get_position().session == session;
        is_durable.then_some(state).ok_or(Failure::Restarted)
    }
}

/// Returns false if the catalog lacks earlier records, which it then copies from other replicas.
fn apply_records(
    catalog: &Catalog,
    changes: Vec<ChangeRecord>,
    entries: Vec<(Partition, LogEntry)>,
) -> deltastore_store::Result<bool> {
    for record in &changes {
        if let Applied::MissingParents(_) = catalog.apply_change(record)? {
            return Ok(false);
        }
    }
    for (partition, entry) in &entries {
        match catalog.apply_log_entry(*partition, entry)? {
            AppliedEntry::Stored => {}
            AppliedEntry::MissingEntries | AppliedEntry::MissingChanges(_) => return Ok(false),
            AppliedEntry::Diverged => {
                return Err(deltastore_store::StoreError::InvalidInput(format!(
                    "partition={partition} has another depot log than the backup; empty the data \
                     directories and restore again"
                )));
            }
        }
    }
    Ok(true)
}

/// Makes a holder verify and sync a content.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RestoreContent {
    name: ContentName,
    transfer: Transfer,
}

impl Request for RestoreContent {
    type Handler = Restorer;
    type Reply = ();

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        self.name.content.size
    }

    async fn serve(self, restorer: &Arc<Restorer>, _: &Arc<View>) -> Outcome<()> {
        let start = restorer.holder.begin_acknowledgement()?;
        restorer.fetcher.obtain_content(self.name, None, Some(self.transfer)).await?;
        restorer.holder.acknowledge_contents(start, [self.name.key]).await.map(drop)
    }
}

#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub(crate) struct Restorer {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    catalog: Arc<Storage<Catalog>>,
    purged: Arc<PurgedContents>,
    replicator: Arc<Replicator>,
    holder: Arc<Holder>,
    payloads: Arc<Payloads>,
    exporter: Arc<Exporter>,
    fetcher: Arc<Fetcher>,
    #[new(default)]
    action_lock: tokio::sync::Mutex<()>,
}

fn refuse<T>(message: &str) -> Result<T> {
    Err(ErrorCode::InvalidRequest.with_message(message))
}

fn create_completion(
    states: &[NodeState],
    keeps_tokens: bool,
    is_partial: bool,
) -> RestoreCompletion {
    let change_count = states.iter().map(|state| state.change_count).sum();
    RestoreCompletion { keeps_tokens, is_partial, change_count }
}

impl Restorer {
    /// Continues to refuse saves and votes after a restart during a restore.
    pub fn load_mark(&self) {
        // If the mark cannot be read, the layout still records the restore.
        self.rpc.history.load_restore_mark(matches!(self.read_mark(), Ok(Some(_))));
    }

    fn read_mark(&self) -> Outcome<Option<Mark>> {
        let bytes =
            self.catalog.access_store(|catalog| catalog.get_metadata(RESTORE_METADATA_NAME))?;
        bytes.filter(|bytes| !bytes.is_empty()).map(|bytes| decode_value(&bytes)).transpose()
    }

    async fn store_mark(&self, mark: Option<Mark>) -> Outcome<()> {
        let bytes = mark.map(|mark| encode_value(&mark)).unwrap_or_default();
        self.catalog.access_store(|catalog| catalog.put_metadata(RESTORE_METADATA_NAME, &bytes))?;
        self.rpc.history.set_restore_mark(mark.is_some());
        self.catalog.sync_store().await
    }

    fn read_state(&self, view: &View) -> Outcome<NodeState> {
        let (is_empty, change_count) = self.catalog.access_store(|catalog| {
            let mut change_count = 0;
            for partition in view.get_own_partitions() {
                change_count += catalog.summarize(partition, 0..u64::MAX)?.count;
            }
            Ok((is_catalog_empty(catalog, view.get_all_partitions())?, change_count))
        })?;
        let is_empty = is_empty && !self.rpc.history.has_purges();
        Ok(NodeState { mark: self.read_mark()?, is_empty, change_count })
    }

    /// Agrees on an epoch in which `update` has changed the restores, unless it changes nothing.
    async fn update_restores(&self, update: impl Fn(&mut Vec<Restore>)) -> Result<()> {
        let agree = |_| async {
            let view = self.rpc.get_view();
            let mut next = Layout { epoch: view.get_epoch() + 1, ..Layout::clone(&view.layout) };
            update(&mut next.restores);
            if next.restores == view.layout.restores {
                return Ok(());
            }
            let agreed = self.replicator.consensus.agree_on_epoch(&view, next.clone()).await?;
            (*agreed == next).then_some(()).ok_or(Failure::NewerLayout(agreed))
        };
        Ok(retry_until(Instant::now() + REQUEST_TIMEOUT, agree).await?)
    }

    /// Runs an action on every node of the active sites, all of which must answer.
    async fn run_actions(
        &self,
        id: RestoreId,
        create_action: impl Fn(&View, &Site, &Peer) -> Action,
    ) -> Result<Vec<NodeState>> {
        let (view, mut calls) = (self.rpc.get_view(), Vec::new());
        for site in view.get_active_sites() {
            for peer in view.get_site_peers(site) {
                let request = RunRestoreAction { id, action: create_action(&view, site, &peer) };
                let call = self.rpc.call_peer(&view, &peer, request);
                calls.push(async move {
                    call.await.map_err(Error::from).map_err(|Error { code, message }| {
                        code.with_message(format!(
                            "the restore needs node={}: {message}",
                            peer.name
                        ))
                    })
                });
            }
        }
        try_join_all(calls).await
    }

    async fn begin_restore(&self, id: RestoreId, keeps_tokens: bool) -> Result<Vec<NodeState>> {
        let mut states = self.run_actions(id, |_, _, _| Action::Inspect).await?;
        let last = self.rpc.get_view().layout.restores.last().copied();
        if last.is_some_and(|last| last.id == id && last.completion.is_some())
            && states.iter().any(|state| state.mark.is_some())
        {
            // Other nodes may have served users since, so nothing is restored or revoked again.
            states = self.remove_marks(id).await?;
        }
        let marks = Vec::from_iter(states.iter().filter_map(|state| state.mark));
        let is_empty = states.iter().all(|state| state.is_empty);
        let is_other_unfinished =
            last.is_some_and(|last| last.id != id && last.completion.is_none());
        if marks.iter().any(|mark| mark.id != id) || (is_other_unfinished && !is_empty) {
            return refuse(
                "the cluster holds a part of another restore; repeat that one with the same backup \
                 and options, or empty the data directories and content disks",
            );
        }
        if marks.is_empty() && is_empty {
            let history_id = HistoryId(self.executor.generate_random().to_le_bytes());
            self.update_restores(|restores| {
                if !restores.last().is_some_and(|last| last.id == id && last.completion.is_none()) {
                    restores.push(Restore { id, history_id, completion: None });
                }
            })
            .await?;
        } else if marks.is_empty() {
            let unchanged = create_completion(&states, keeps_tokens, false);
            match last.filter(|last| last.id == id).map(|last| last.completion) {
                Some(None) => {}
                Some(Some(completion)) if completion == unchanged => return Ok(states),
                Some(Some(_)) => {
                    return refuse(
                        "this backup is restored already, but with damage or another --keep-tokens, \
                         or the cluster has changed since; to discard all that it holds, empty every \
                         data directory and content disk, and restore again",
                    );
                }
                None => {
                    return refuse(
                        "the cluster already holds versions, tags, tokens or locks; restore into a \
                         new cluster, or one whose data directories and content disks are all empty",
                    );
                }
            }
        }
        self.run_actions(id, |_, _, _| Action::Mark).await
    }

    async fn finish_restore(&self, id: RestoreId, keeps_tokens: bool) -> Result<Vec<NodeState>> {
        let states = self.run_actions(id, |_, _, _| Action::Inspect).await?;
        let is_unfinished = |restore: &Restore| restore.id == id && restore.completion.is_none();
        let last = self.rpc.get_view().layout.restores.last().copied();
        if last.is_some_and(|last| last.id != id) {
            return refuse("the restore of another backup has begun since this one; run only one");
        }
        if last.as_ref().is_some_and(is_unfinished)
            && states.iter().any(|state| state.mark.is_none())
        {
            return refuse("a node was emptied or added during this restore; run it again");
        }
        let is_partial = states
            .iter()
            .filter_map(|state| state.mark)
            .any(|mark| mark.progress != COMPLETE_PROGRESS);
        self.update_restores(|restores| {
            if let Some(last) = restores.last_mut().filter(|last| is_unfinished(last)) {
                last.completion = Some(create_completion(&states, keeps_tokens, is_partial));
            }
        })
        .await?;
        self.remove_marks(id).await
    }

    async fn remove_marks(&self, id: RestoreId) -> Result<Vec<NodeState>> {
        self.run_actions(id, |_, _, _| Action::Restart).await?;
        self.run_actions(id, |_, _, _| Action::Unmark).await
    }

    pub async fn run_restore_step(
        &self,
        RestoreRequest { id, step }: RestoreRequest,
    ) -> Result<RestoreStatus> {
        let is_replica = |view: &View, site: &Site, peer: &Peer, partition: Partition| {
            usize::from(partition) < view.layout.get_partition_count()
                && site.is_replica(partition, &peer.name)
        };
        let states = match step {
            RestoreStep::Begin { keeps_tokens } => self.begin_restore(id, keeps_tokens).await?,
            RestoreStep::Apply { changes, entries, progress } => {
                let create_action = |view: &View, site: &Site, peer: &Peer| {
                    let is_replica = |partition| is_replica(view, site, peer, partition);
                    let (mut changes, mut entries) = (changes.clone(), entries.clone());
                    changes.retain(|r| is_replica(view.layout.get_partition(r.change.get_depot())));
                    entries.retain(|&(partition, _)| is_replica(partition));
                    Action::Apply { changes, entries, progress }
                };
                self.run_actions(id, create_action).await?
            }
            RestoreStep::CloseTimes(times) => {
                let create_action = |view: &View, site: &Site, peer: &Peer| {
                    let times =
                        times.iter().filter(|(index, _)| is_replica(view, site, peer, *index));
                    Action::CloseTimes(times.cloned().collect())
                };
                self.run_actions(id, create_action).await?
            }
            RestoreStep::Finish { keeps_tokens } => self.finish_restore(id, keeps_tokens).await?,
            RestoreStep::DenyEveryone(_) => {
                return refuse("the caller converts a denial to changes");
            }
        };
        let progress = states.iter().map(|state| state.mark.map_or(0, |mark| mark.progress)).min();
        let is_finished = states.iter().all(|state| state.mark.is_none());
        Ok(RestoreStatus { progress: progress.unwrap_or(0), is_finished })
    }

    /// Returns once every active site has verified and synced a content.
    pub async fn restore_content(&self, restored: RestoredContent, blob: Blob) -> Result<()> {
        let RestoredContent { storage_key: key, size, base, .. } = restored;
        let name = ContentName { key, content: restored.get_content(), parent: base };
        let transfer = self.exporter.publish_encoding(name.get_id(), Encoded { base, blob })?;
        let _lease = self.payloads.lease_payload(&transfer.payload);
        let request = &RestoreContent { name, transfer };
        let send = |_| async {
            let (view, mut calls) = (&self.rpc.get_view(), Vec::new());
            for site in view.get_active_sites() {
                let call = |peer| self.rpc.call_peer(view, &peer, request.clone());
                calls.push(self.rpc.try_holders(view.get_holders(site, key), size, call));
            }
            try_join_all(calls).await.map(drop)
        };
        let deadline = Instant::now() + REQUEST_TIMEOUT + compute_transfer_timeout(size);
        Ok(retry_until(deadline, send).await?)
    }
}
