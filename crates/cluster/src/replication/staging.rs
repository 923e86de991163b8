//! Staging a large change: its records go once, compressed, to each site, and wait in the memory of
//! the replicas. Commits and pulls then name the change by its id, which is the digest of its records.
//!
//! A staged change is not stored, so nothing reads, numbers or counts it. Staging is only an
//! optimization: a replica that lacks the records fetches them when it needs them. The attempt that
//! staged them may have been refused, so the stamp and the directives always come from elsewhere.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use deltastore_model::{Change, ChangeId, ChangeRecord, LogDirectives, Name, Partition, Stamp};
use deltastore_runtime::progress::ProgressLock;
use deltastore_runtime::watch;
use deltastore_store::{Applied, Catalog, ChangeKey, PreparedChange};
use derive_new::new;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::ancestry::FetchChanges;
use super::commit::ENTRY_WORK_BYTES;
use super::state::Replicator;
use crate::executor::Gauge;
use crate::rpc::{Failure, FanOut, Outcome, Peer, Request, View, decode_value, encode_value};

const COMPRESSION_LEVEL: i32 = 1;
/// How long a replica keeps a change that is not committed. The contents arrive in between.
const RETENTION_TIMEOUT: Duration = Duration::from_secs(120);
/// Bounds the memory of the changes that wait for their commits, to about 300 MB.
const RETAINED_ENTRY_COUNT_MAX: u64 = 600_000;

/// The records of one change, for as long as anything on this node holds this value.
#[derive(Default)]
pub(crate) struct StagedChange {
    /// Held while `change` is fetched or `encoding` is computed.
    lock: ProgressLock,
    change: OnceLock<Arc<Change>>,
    encoding: OnceLock<Bytes>,
    /// Locked while the change is applied.
    plan: Mutex<Option<PreparedChange>>,
    is_prepared: AtomicBool,
    is_stored: watch::Sender<bool>,
}

#[derive(new)]
pub(crate) struct StagedChanges {
    /// See `Settings`.
    entry_count_min: usize,
    #[new(default)]
    changes: Mutex<BTreeMap<ChangeId, Weak<StagedChange>>>,
    #[new(default)]
    retained_entry_count: Gauge,
}

impl StagedChanges {
    pub(super) fn is_large(&self, change: &Change) -> bool {
        change.get_entries().len() >= self.entry_count_min
    }

    fn find_change(&self, id: ChangeId) -> Option<Arc<StagedChange>> {
        self.changes.lock().get(&id)?.upgrade()
    }

    fn get_or_insert(&self, id: ChangeId) -> Arc<StagedChange> {
        let mut changes = self.changes.lock();
        changes.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            changes.retain(|_, other| other.strong_count() > 0);
            let staged = Arc::default();
            changes.insert(id, Arc::downgrade(&staged));
            staged
        })
    }

    /// Returns the change `id` if it is staged, or is being fetched and arrives.
    async fn wait_for_change(&self, id: ChangeId) -> Option<Arc<Change>> {
        let staged = self.find_change(id)?;
        if staged.change.get().is_none() {
            staged.lock.run_locked(std::future::ready(())).await;
        }
        staged.change.get().cloned()
    }

    /// Lets other nodes fetch `change`, if it is large, while the result exists.
    pub fn hold_change(&self, change: &Arc<Change>) -> Option<Arc<StagedChange>> {
        let staged = self.is_large(change).then(|| self.get_or_insert(change.get_id()))?;
        staged.change.get_or_init(|| change.clone());
        Some(staged)
    }
}

/// Names a large change, and a node that probably has its records.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StagedReference {
    id: ChangeId,
    partition: Partition,
    entry_count: u64,
    source: Name,
}

/// The fields of a record that are outside its id, and so can differ between attempts.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AttemptFields {
    stamp: Stamp,
    directives: LogDirectives,
}

impl AttemptFields {
    fn into_record(self, mut change: Arc<Change>) -> Outcome<ChangeRecord> {
        if *change.get_directives() != self.directives {
            change = Change::clone(&change).with_directives(self.directives)?.into();
        }
        Ok(ChangeRecord { change, stamp: self.stamp })
    }
}

/// A record in a message.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RecordReference {
    Inline(ChangeRecord),
    Staged(StagedReference, AttemptFields),
}

impl RecordReference {
    pub fn get_work_bytes(&self) -> u64 {
        ENTRY_WORK_BYTES
            * match self {
                Self::Inline(record) => record.change.get_entries().len() as u64,
                Self::Staged(reference, _) => reference.entry_count,
            }
    }
}

/// Returns the compressed records of a staged change.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchStaged(StagedReference);

impl Request for FetchStaged {
    type Handler = Replicator;
    type Reply = Bytes;

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        self.0.entry_count * ENTRY_WORK_BYTES
    }

    async fn serve(self, replicator: &Arc<Replicator>, _: &Arc<View>) -> Outcome<Bytes> {
        let staged = replicator.staged_changes.find_change(self.0.id).ok_or(Failure::Absent)?;
        let encode = async {
            if staged.encoding.get().is_none() {
                let change = staged.change.get().ok_or(Failure::Absent)?.clone();
                let compress =
                    move || zstd::bulk::compress(&encode_value(&change), COMPRESSION_LEVEL);
                let bytes = replicator.executor.run_blocking(compress).await;
                staged.encoding.get_or_init(|| bytes.expect("zstd compresses any bytes").into());
            }
            staged.encoding.get().cloned().ok_or(Failure::Absent)
        };
        staged.lock.run_locked(pin!(encode)).await
    }
}

/// Returns the stamp and the directives of a stored change, which are all that a replica with its
/// staged records lacks.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetStamp(ChangeId);

impl Request for GetStamp {
    type Handler = Replicator;
    type Reply = AttemptFields;

    async fn serve(self, replicator: &Arc<Replicator>, _: &Arc<View>) -> Outcome<AttemptFields> {
        let read = move |catalog: &Catalog| {
            Ok(catalog.get_stamp(self.0)?.zip(catalog.get_directives(self.0)?))
        };
        let (stamp, directives) =
            replicator.catalog.run_job(false, read).await?.ok_or(Failure::Absent)?;
        Ok(AttemptFields { stamp, directives })
    }
}

/// Makes a replica fetch a change, plan it, and keep both for its commit.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StageChange {
    reference: StagedReference,
    /// Whether the receiver passes the change to the other replicas of its site.
    is_for_site: bool,
}

impl Request for StageChange {
    type Handler = Replicator;
    type Reply = ();

    fn get_work_bytes(&self) -> u64 {
        self.reference.entry_count * ENTRY_WORK_BYTES
    }

    async fn serve(self, replicator: &Arc<Replicator>, view: &Arc<View>) -> Outcome<()> {
        let (Self { reference, is_for_site }, changes) = (self, &replicator.staged_changes);
        if changes.retained_entry_count.get_sum() >= RETAINED_ENTRY_COUNT_MAX {
            return Err(Failure::Overloaded);
        }
        let staged = changes.get_or_insert(reference.id);
        let obtain = replicator.obtain_staged(view, &staged, &reference);
        if is_for_site {
            let own_reference = StagedReference { source: view.name.clone(), ..reference.clone() };
            // The fetch comes first, so that the other replicas wait for it.
            let pass_on = replicator.stage_locally(view, own_reference);
            return tokio::try_join!(biased; obtain, pass_on).map(drop);
        }
        let guard = changes.retained_entry_count.add_value(reference.entry_count);
        let (change, retained) = (obtain.await?, staged.clone());
        replicator.executor.spawn_task(async move {
            let mut receiver = retained.is_stored.subscribe();
            let _ = timeout(RETENTION_TIMEOUT, receiver.wait_for(|&is_stored| is_stored)).await;
            drop(guard);
        });
        if staged.is_prepared.swap(true, Ordering::Relaxed) {
            return Ok(());
        }
        let prepare = move |catalog: &Catalog| {
            let mut plan = staged.plan.lock();
            catalog.prepare_change(&change).map(|prepared| *plan = prepared)
        };
        replicator.catalog.run_job(false, prepare).await
    }
}

fn decode_change(bytes: &[u8], expected_id: ChangeId) -> Outcome<Arc<Change>> {
    let bytes = zstd::decode_all(bytes).map_err(|error| Failure::Malformed(error.to_string()))?;
    let change: Arc<Change> = decode_value(&bytes)?;
    match change.get_id() {
        id if id == expected_id => Ok(change),
        id => Err(Failure::Malformed(format!("change={id} was sent for change={expected_id}"))),
    }
}

impl Replicator {
    fn create_reference(&self, view: &View, change: &Change) -> StagedReference {
        StagedReference {
            id: change.get_id(),
            partition: view.layout.get_partition(change.get_depot()),
            entry_count: change.get_entries().len() as u64,
            source: view.name.clone(),
        }
    }

    /// Returns `record` for a message. This node must hold a large change, or some replica store it.
    pub fn refer_to_record(&self, view: &View, record: &ChangeRecord) -> RecordReference {
        if !self.staged_changes.is_large(&record.change) {
            return RecordReference::Inline(record.clone());
        }
        let (stamp, directives) = (record.stamp.clone(), record.change.get_directives().clone());
        let reference = self.create_reference(view, &record.change);
        RecordReference::Staged(reference, AttemptFields { stamp, directives })
    }

    /// Returns the records of `reference` from this replica's catalog, its source, or any replica.
    async fn load_staged(
        self: &Arc<Self>,
        view: &Arc<View>,
        staged: &StagedChange,
        reference: &StagedReference,
    ) -> Outcome<Arc<Change>> {
        let (id, source) = (reference.id, view.find_peer(&reference.source));
        let version_id = id.get_version_id(0);
        let stored = self.catalog.run_job(false, move |catalog| catalog.get_change(version_id));
        if let Some(record) = stored.await? {
            return Ok(record.change);
        }
        if let Some(source) = source.as_ref().filter(|source| !source.is_self)
            && let Ok(bytes) =
                self.rpc.call_peer(view, source, FetchStaged(reference.clone())).await
        {
            let encoding = bytes.clone();
            let change = self.executor.run_blocking(move || decode_change(&bytes, id)).await?;
            staged.encoding.get_or_init(|| encoding);
            return Ok(change);
        }
        let replicas =
            view.get_source_sites().flat_map(|site| view.get_replicas(site, reference.partition));
        let request = || FetchChanges::new(vec![version_id]);
        let fetch = |peer: Arc<Peer>| self.rpc.call_peer(view, &peer, request());
        let record = self.rpc.try_in_order(replicas.collect(), fetch).await?.into_changes()?.pop();
        record
            .map(|record| record.change)
            .filter(|change| change.get_id() == id)
            .ok_or(Failure::Absent)
    }

    async fn obtain_staged(
        self: &Arc<Self>,
        view: &Arc<View>,
        staged: &StagedChange,
        reference: &StagedReference,
    ) -> Outcome<Arc<Change>> {
        if let Some(change) = staged.change.get() {
            return Ok(change.clone());
        }
        let obtain = async {
            let change = match staged.change.get() {
                Some(change) => change.clone(),
                None => self.load_staged(view, staged, reference).await?,
            };
            Ok(staged.change.get_or_init(|| change).clone())
        };
        staged.lock.run_locked(pin!(obtain)).await
    }

    pub async fn resolve_record(
        self: &Arc<Self>,
        view: &Arc<View>,
        reference: RecordReference,
    ) -> Outcome<ChangeRecord> {
        let (reference, fields) = match reference {
            RecordReference::Inline(record) => return Ok(record),
            RecordReference::Staged(reference, fields) => (reference, fields),
        };
        let staged = self.staged_changes.get_or_insert(reference.id);
        let change = Box::pin(self.obtain_staged(view, &staged, &reference)).await?;
        fields.into_record(change)
    }

    /// Applies `record` with its staged plan, on a thread that may block.
    pub(super) fn apply_large_change(&self, record: &ChangeRecord) -> Outcome<Applied> {
        let staged = self.staged_changes.get_or_insert(record.change.get_id());
        let mut plan = staged.plan.lock();
        let apply = |catalog: &Catalog| catalog.apply_prepared_change(record, plan.take());
        let applied = self.catalog.run_long_write(apply)?;
        if let Applied::Stored(_) = applied {
            staged.is_stored.send_replace(true);
        }
        Ok(applied)
    }

    /// Returns the record that `source` has stored for the change `id`, if that is staged here.
    async fn complete_staged_record(
        &self,
        view: &Arc<View>,
        id: ChangeId,
        source: &Arc<Peer>,
    ) -> Option<ChangeRecord> {
        let change = self.staged_changes.wait_for_change(id).await?;
        let fields = self.rpc.call_unless_silent(view, source, GetStamp(id)).await.ok()?;
        fields.into_record(change).ok()
    }

    /// Removes those of `keys`, which `source` has stored, that are staged here, and returns their records.
    pub(super) async fn take_staged_records(
        &self,
        view: &Arc<View>,
        keys: &mut Vec<ChangeKey>,
        source: &Arc<Peer>,
    ) -> Vec<ChangeRecord> {
        let mut records = Vec::new();
        for key in keys.iter() {
            records.extend(self.complete_staged_record(view, key.id, source).await);
        }
        keys.retain(|key| records.iter().all(|record| record.change.get_id() != key.id));
        records
    }

    /// Applies those of the changes `ids` that are staged here, stored at `source`, and lack no parent.
    /// Returns the others.
    pub(super) async fn apply_staged_changes(
        self: &Arc<Self>,
        view: &Arc<View>,
        ids: Vec<ChangeId>,
        source: &Arc<Peer>,
    ) -> Outcome<Vec<ChangeId>> {
        let mut remaining_ids = Vec::new();
        for id in ids {
            if let Some(record) = self.complete_staged_record(view, id, source).await {
                let apply = move |this: &Self| this.apply_change(&record);
                if let Applied::Stored(_) = self.executor.run_job(self, false, apply).await? {
                    continue;
                }
            }
            remaining_ids.push(id);
        }
        Ok(remaining_ids)
    }

    async fn stage_locally(&self, view: &Arc<View>, reference: StagedReference) -> Outcome<()> {
        let target = (view.get_site(), reference.partition);
        let request = StageChange { reference, is_for_site: false };
        let stage = |peer: Arc<Peer>| self.rpc.call_peer(view, &peer, request.clone());
        self.rpc.gather_quorum(view, target, FanOut::Complete, stage).await.map(drop)
    }

    /// Stages the large `change`, which this node holds, at every site. It waits for two sites, and
    /// then at most as long again: a replica that lacks a change delays the locks of its depot.
    async fn stage_at_sites(self: &Arc<Self>, view: &Arc<View>, change: &Change) {
        let (reference, start_time) = (self.create_reference(view, change), Instant::now());
        let stage_at_site = |replicas, is_local| {
            let (replicator, view, reference) = (self.clone(), view.clone(), reference.clone());
            async move {
                if is_local {
                    return replicator.stage_locally(&view, reference).await;
                }
                let (rpc, request) =
                    (&replicator.rpc, StageChange { reference, is_for_site: true });
                rpc.try_in_order(replicas, |peer| rpc.call_peer(&view, &peer, request.clone()))
                    .await
            }
        };
        let mut stagings = FuturesUnordered::new();
        for site in view.get_active_sites() {
            let replicas = view.get_replicas(site, reference.partition);
            stagings.push(stage_at_site(replicas, site.name == view.get_site().name));
        }
        let mut site_count = 0;
        while site_count < 2
            && let Some(outcome) = stagings.next().await
        {
            site_count += usize::from(outcome.is_ok());
        }
        let remaining = self.executor.run_parallel(stagings.for_each(|_| async {}));
        let _ = timeout(start_time.elapsed(), remaining).await;
    }

    /// Stages `change` if it is large. The caller keeps the result until it has committed the change.
    pub async fn stage_change(
        self: &Arc<Self>,
        view: &Arc<View>,
        change: &Arc<Change>,
    ) -> Option<Arc<StagedChange>> {
        let staged = self.staged_changes.hold_change(change)?;
        Box::pin(self.stage_at_sites(view, change)).await;
        Some(staged)
    }
}
