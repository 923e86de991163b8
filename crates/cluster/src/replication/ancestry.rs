//! Applying changes after their parents, fetching those that this replica lacks.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};
use std::sync::Arc;

use deltastore_model::{ChangeId, ChangeRecord, Layout, Partition, Stamp, VersionId};
use deltastore_runtime::MESSAGE_BYTES_MAX;
use deltastore_scheduler::{JobClass, JobContext};
use deltastore_store::Applied;
use serde::{Deserialize, Serialize};

use super::state::{REPLY_BYTES_TARGET, Replicator, SHORT_ENTRY_COUNT};
use crate::rpc::{Failure, Outcome, Peer, Request, View, compute_encoded_size};
use crate::terms::Receipt;

const FETCH_ID_COUNT_MAX: usize = 8192;
const ANCESTOR_COUNT_MAX: usize = 4096;
/// The size from which orphans wait no longer for their parents, which are then fetched.
const ORPHAN_BYTES_MAX: usize = 4 << 20;
/// The changes that one job applies. A throttled one takes about a millisecond.
const STEP_LENGTH: usize = 256;
const THROTTLED_STEP_LENGTH: usize = 64;

/// Returns the changes that hold a prefix of `version_ids`, then up to `ancestor_count` changes
/// that hold their ancestors, breadth first.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchChanges {
    pub version_ids: Vec<VersionId>,
    pub ancestor_count: usize,
}

impl Request for FetchChanges {
    type Handler = Replicator;
    type Reply = Vec<ChangeRecord>;

    /// Catch-up transfers many changes, and a request few.
    fn is_bulk(&self) -> bool {
        !JobContext::get_current_class().is_request()
    }

    /// A bulk request waits for the throttle.
    fn get_work_bytes(&self) -> u64 {
        if self.is_bulk() { REPLY_BYTES_TARGET as u64 } else { 0 }
    }

    async fn serve(
        self,
        replicator: &Arc<Replicator>,
        _: &Arc<View>,
    ) -> Outcome<Vec<ChangeRecord>> {
        replicator
            .executor
            .run_index_job(replicator, move |replicator| self.read_changes(replicator))
            .await
    }
}

impl FetchChanges {
    fn read_changes(self, replicator: &Replicator) -> Outcome<Vec<ChangeRecord>> {
        let mut ancestor_count = self.ancestor_count.min(ANCESTOR_COUNT_MAX);
        let mut queue = VecDeque::from(self.version_ids);
        let (mut records, mut seen_ids, mut byte_count) = (Vec::new(), BTreeSet::new(), 0);
        while byte_count < REPLY_BYTES_TARGET
            && let Some(id) = queue.pop_front()
        {
            let Some(version) =
                replicator.catalog.access_store(|catalog| catalog.get_version(id))?
            else {
                continue;
            };
            if !seen_ids.insert(version.change_id) {
                continue;
            }
            let record = replicator
                .catalog
                .access_store(|catalog| catalog.get_change(id))?
                .ok_or(Failure::Absent)?;
            byte_count += compute_encoded_size(&record);
            debug_assert!(byte_count < MESSAGE_BYTES_MAX);
            let parents = &version.entry.parents[..version.entry.parents.len().min(ancestor_count)];
            ancestor_count -= parents.len();
            queue.extend(parents);
            records.push(record);
        }
        if records.is_empty() { Err(Failure::Absent) } else { Ok(records) }
    }
}

/// Changes that wait for their parents. They are applied as those arrive, in whatever order.
#[derive(Default)]
pub(super) struct Orphans {
    /// Each with the number of its parents that are missing.
    records: BTreeMap<ChangeId, (ChangeRecord, usize)>,
    /// The versions in `records`.
    version_ids: BTreeSet<VersionId>,
    /// By missing parent.
    children: BTreeMap<VersionId, BTreeSet<ChangeId>>,
    /// The encoded size of `records`.
    byte_count: usize,
    /// The changes to apply next.
    queue: VecDeque<ChangeRecord>,
}

fn list_version_ids(record: &ChangeRecord) -> impl Iterator<Item = VersionId> + use<> {
    let id = record.change.get_id();
    (0..record.change.get_entries().len()).map(move |index| id.get_version_id(index))
}

impl Orphans {
    pub fn is_full(&self) -> bool {
        self.byte_count >= ORPHAN_BYTES_MAX
    }

    fn add_record(&mut self, record: ChangeRecord, missing_ids: Vec<VersionId>) {
        let (id, missing_ids) = (record.change.get_id(), BTreeSet::from_iter(missing_ids));
        let btree_map::Entry::Vacant(entry) = self.records.entry(id) else { return };
        self.version_ids.extend(list_version_ids(&record));
        self.byte_count += compute_encoded_size(&record);
        entry.insert((record, missing_ids.len()));
        for parent in missing_ids {
            self.children.entry(parent).or_default().insert(id);
        }
    }

    /// Queues the changes that have waited only for `stored`.
    fn release_children(&mut self, stored: &ChangeRecord) {
        if self.children.is_empty() {
            return;
        }
        for id in list_version_ids(stored).filter_map(|id| self.children.remove(&id)).flatten() {
            let btree_map::Entry::Occupied(mut entry) = self.records.entry(id) else { continue };
            entry.get_mut().1 -= 1;
            if entry.get().1 == 0 {
                let (record, _) = entry.remove();
                for id in list_version_ids(&record) {
                    self.version_ids.remove(&id);
                }
                self.byte_count -= compute_encoded_size(&record);
                self.queue.push_back(record);
            }
        }
    }

    /// Returns the missing parents that are not orphans themselves.
    fn list_missing_parents(&self, layout: &Layout) -> BTreeMap<Partition, Vec<VersionId>> {
        let mut groups = BTreeMap::<Partition, Vec<VersionId>>::new();
        for (parent, children) in &self.children {
            let child = children.first().and_then(|id| self.records.get(id));
            if let Some((record, _)) = child.filter(|_| !self.version_ids.contains(parent)) {
                let partition = layout.get_partition(record.change.get_depot());
                groups.entry(partition).or_default().push(*parent);
            }
        }
        groups
    }
}

impl Replicator {
    /// Applies `record` if its parents are stored, and has it numbered.
    pub(super) fn apply_change(&self, record: &ChangeRecord) -> Outcome<Applied> {
        let applied = self.catalog.access_store(|catalog| catalog.apply_change(record))?;
        self.logs.mark_changed(self.logs.get_partition(record.change.get_depot()));
        Ok(applied)
    }

    /// Applies `record` and returns its stored stamp. Missing ancestors come from any replica. It
    /// fails if one of `remote_receipts` is no longer valid.
    pub(super) async fn apply_with_ancestors(
        self: &Arc<Self>,
        view: &Arc<View>,
        record: &ChangeRecord,
        remote_receipts: &[Receipt],
    ) -> Outcome<Stamp> {
        let partition = view.layout.get_partition(record.change.get_depot());
        let is_short = record.change.get_entries().len() <= SHORT_ENTRY_COUNT;
        loop {
            // Checked in each round, because fetching the ancestors may take any time.
            self.terms.check_remote_receipts(view, remote_receipts).await?;
            let record = record.clone();
            let apply = move |replicator: &Replicator| replicator.apply_change(&record);
            match self.executor.run_job(self, is_short, apply).await? {
                Applied::Stored(stamp) => return Ok(stamp),
                Applied::MissingParents(ids) => {
                    Box::pin(self.ensure_versions(view, partition, ids, None)).await?
                }
            }
        }
    }

    /// Applies the changes that hold `ids`, where this replica lacks them, from `source` if it has
    /// them. Concurrent calls transfer a large change once.
    pub(crate) async fn ensure_versions(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        ids: Vec<VersionId>,
        source: Option<&Arc<Peer>>,
    ) -> Outcome<()> {
        let pull = || self.pull_versions(view, partition, ids.clone(), source);
        let locked_pull = self.logs.get_replica(partition)?.fetch_lock.run_locked_if_slow(pull);
        // Requests wait for the lock, so its holder is never throttled.
        JobContext::from_class(JobClass::Read).run_async(locked_pull).await
    }

    async fn pull_versions(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        mut ids: Vec<VersionId>,
        source: Option<&Arc<Peer>>,
    ) -> Outcome<()> {
        loop {
            ids = self.executor.filter_in_steps(self, ids, Self::lacks_version).await?;
            if ids.is_empty() {
                return Ok(());
            }
            let records = self.fetch_changes(view, partition, ids.clone(), 0, source).await?;
            self.apply_all_changes(view, Orphans::default(), records, source).await?;
        }
    }

    fn lacks_version(&self, id: &VersionId) -> Outcome<bool> {
        Ok(self.catalog.access_store(|catalog| catalog.get_version(*id))?.is_none())
    }

    /// Applies `records` and `orphans`. One request fetches the missing ancestors of all of them.
    pub(super) async fn apply_all_changes(
        self: &Arc<Self>,
        view: &Arc<View>,
        mut orphans: Orphans,
        records: Vec<ChangeRecord>,
        source: Option<&Arc<Peer>>,
    ) -> Outcome<()> {
        self.apply_or_defer_changes(&mut orphans, records).await?;
        let mut ancestor_count = 0;
        while let Some((partition, ids)) = orphans.list_missing_parents(&view.layout).pop_first() {
            let mut records =
                self.fetch_changes(view, partition, ids, ancestor_count, source).await?;
            records.reverse();
            self.apply_or_defer_changes(&mut orphans, records).await?;
            // A gap of any length takes a logarithmic number of round trips.
            ancestor_count = (8 * ancestor_count + 8).min(ANCESTOR_COUNT_MAX);
        }
        Ok(())
    }

    /// Applies those of `records` and `orphans` whose ancestors are stored or among them, and leaves
    /// the others in `orphans`.
    pub(super) async fn apply_or_defer_changes(
        self: &Arc<Self>,
        orphans: &mut Orphans,
        records: Vec<ChangeRecord>,
    ) -> Outcome<()> {
        let context = self.select_pull_context();
        let step_length =
            if context.class.is_request() { STEP_LENGTH } else { THROTTLED_STEP_LENGTH };
        orphans.queue.extend(records);
        while !orphans.queue.is_empty() {
            let mut pending = std::mem::take(orphans);
            let apply = move |replicator: &Replicator| {
                for _ in 0..step_length {
                    let Some(record) = pending.queue.pop_front() else { break };
                    match replicator.apply_change(&record)? {
                        Applied::Stored(_) => pending.release_children(&record),
                        Applied::MissingParents(ids) => pending.add_record(record, ids),
                    }
                }
                Outcome::Ok(pending)
            };
            *orphans = context.clone().run_async(self.executor.run_index_job(self, apply)).await?;
        }
        Ok(())
    }

    /// Returns the context of the local steps of a pull. A replica that is ready for no partition has
    /// no commits to delay, and requests wait for it.
    pub(super) fn select_pull_context(&self) -> JobContext {
        match self.replica.read_state().ready_partitions.is_empty() {
            true => JobContext::from_class(JobClass::Read),
            false => JobContext::get_current(),
        }
    }

    pub(super) async fn fetch_changes(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        mut version_ids: Vec<VersionId>,
        ancestor_count: usize,
        source: Option<&Arc<Peer>>,
    ) -> Outcome<Vec<ChangeRecord>> {
        self.catalog.access_store(|catalog| catalog.check_reserve())?;
        version_ids.truncate(FETCH_ID_COUNT_MAX);
        let replicas = view.get_source_sites().flat_map(|site| view.get_replicas(site, partition));
        let sources = source.cloned().into_iter().chain(replicas.filter(|peer| !peer.is_self));
        let fetch = |peer| {
            let version_ids = version_ids.clone();
            let request = FetchChanges { version_ids, ancestor_count };
            self.rpc.call_peer(view, &peer, request)
        };
        self.rpc.try_in_order(sources.collect(), fetch).await
    }
}
