//! Applying changes after their parents, fetching those that this replica lacks.
//!
//! An inherited parent is in no change. It exists once the depot log is applied up to its branch, so a
//! replica that has none of the requested versions names its next branches instead.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};
use std::sync::Arc;

use deltastore_model::{
    ChangeId, ChangeRecord, FilePath, Layout, LogHead, Partition, Stamp, VersionId,
};
use deltastore_runtime::MESSAGE_BYTES_MAX;
use deltastore_runtime::progress::report_progress;
use deltastore_scheduler::{JobClass, JobContext};
use deltastore_store::{Applied, Catalog};
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};

use super::state::{REPLY_BYTES_TARGET, Replicator, SHORT_ENTRY_COUNT};
use crate::rpc::{Failure, Outcome, Peer, Request, View, compute_encoded_size};
use crate::terms::Receipt;

const FETCH_ID_COUNT_MAX: usize = 8192;
const ANCESTOR_COUNT_MAX: usize = 4096;
/// Pulls of more ancestors run one at a time. After a gap in a busy depot, changes of several files make
/// nearly the whole gap an ancestor of each commit, and every commit would fetch and apply all of it.
const CONCURRENT_ANCESTOR_COUNT_MAX: usize = 8;
/// The size from which orphans wait no longer for their parents, which are then fetched.
const ORPHAN_BYTES_MAX: usize = 4 << 20;
/// The changes that one job applies. A throttled one takes about a millisecond.
const STEP_LENGTH: usize = 256;
const THROTTLED_STEP_LENGTH: usize = 64;

/// The id of a version. An inherited one without a child is found only with its path.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct VersionKey {
    pub id: VersionId,
    pub path: Option<FilePath>,
}

impl From<VersionId> for VersionKey {
    fn from(id: VersionId) -> Self {
        Self { id, path: None }
    }
}

impl VersionKey {
    pub fn new(path: &FilePath, id: VersionId) -> Self {
        Self { id, path: Some(path.clone()) }
    }
}

/// Returns the keys of those parents in `record` that have `ids`.
fn list_parent_keys(record: &ChangeRecord, ids: Vec<VersionId>) -> Vec<VersionKey> {
    let (mut ids, entries) = (BTreeSet::from_iter(ids), record.change.get_entries().iter());
    let keys =
        entries.flat_map(|entry| entry.parents.iter().map(|&id| VersionKey::new(&entry.path, id)));
    keys.filter(|key| ids.remove(&key.id)).collect()
}

/// Returns the changes that hold a prefix of `version_ids`, then up to `ancestor_count` changes
/// that hold their ancestors, breadth first.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchChanges {
    version_ids: Vec<VersionId>,
    ancestor_count: usize,
    /// Present if the caller takes a branch instead.
    missing_log: Option<MissingLog>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct MissingLog {
    partition: Partition,
    /// The length of the caller's log before it found the versions missing.
    log_length: u64,
    /// The most branches that the caller takes at once.
    branch_count: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Fetched {
    Changes(Vec<ChangeRecord>),
    /// The chosen log up to a branch that the caller lacks.
    Branch(LogHead),
}

impl Fetched {
    pub fn into_changes(self) -> Outcome<Vec<ChangeRecord>> {
        if let Self::Changes(records) = self { Ok(records) } else { Err(Failure::Absent) }
    }
}

impl Request for FetchChanges {
    type Handler = Replicator;
    type Reply = Fetched;

    /// Catch-up transfers many changes, and a request few.
    fn is_bulk(&self) -> bool {
        !JobContext::get_current_class().is_request()
    }

    /// A bulk request waits for the throttle.
    fn get_work_bytes(&self) -> u64 {
        if self.is_bulk() { REPLY_BYTES_TARGET as u64 } else { 0 }
    }

    async fn serve(self, replicator: &Arc<Replicator>, _: &Arc<View>) -> Outcome<Fetched> {
        let missing_log = self.missing_log;
        let read = move |replicator: &Replicator| self.read_changes(replicator);
        match (replicator.executor.run_index_job(replicator, read).await, missing_log) {
            (Err(Failure::Absent), Some(MissingLog { partition, log_length, branch_count }))
                if !replicator.replica.read_state().is_diverged(partition) =>
            {
                let find = |catalog: &Catalog| {
                    catalog.find_later_branch_head(partition, log_length, branch_count)
                };
                replicator.catalog.access_store(find)?.map(Fetched::Branch).ok_or(Failure::Absent)
            }
            (outcome, _) => outcome.map(Fetched::Changes),
        }
    }
}

impl FetchChanges {
    /// Asks for the changes that hold `version_ids`, and nothing else.
    pub fn new(version_ids: Vec<VersionId>) -> Self {
        Self { version_ids, ancestor_count: 0, missing_log: None }
    }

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

/// A log that ends with a branch, which `source` has applied and this replica may need.
pub(super) struct MissingBranch {
    pub partition: Partition,
    pub head: LogHead,
    pub source: Arc<Peer>,
}

/// Changes that wait for their parents. They are applied as those arrive, in whatever order.
#[derive(Default)]
pub(super) struct Orphans {
    /// Each with the number of its parents that are missing.
    records: BTreeMap<ChangeId, (ChangeRecord, usize)>,
    /// The versions in `records`.
    version_ids: BTreeSet<VersionId>,
    /// By missing parent, with its key.
    children: BTreeMap<VersionId, (VersionKey, BTreeSet<ChangeId>)>,
    /// The encoded size of `records`.
    byte_count: usize,
    /// The changes to apply next.
    queue: VecDeque<ChangeRecord>,
    /// The branches that were requested for `records`. Each request examines all missing parents, so
    /// it asks for one more branch than all earlier ones.
    requested_branch_count: usize,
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
        let (id, parents) = (record.change.get_id(), list_parent_keys(&record, missing_ids));
        let btree_map::Entry::Vacant(entry) = self.records.entry(id) else { return };
        self.version_ids.extend(list_version_ids(&record));
        self.byte_count += compute_encoded_size(&record);
        entry.insert((record, parents.len()));
        for parent in parents {
            self.children.entry(parent.id).or_insert((parent, BTreeSet::new())).1.insert(id);
        }
    }

    /// Queues the changes that have waited only for the versions `ids`.
    fn release_children(&mut self, ids: impl Iterator<Item = VersionId>) {
        if self.children.is_empty() {
            return;
        }
        for id in ids.filter_map(|id| self.children.remove(&id)).flat_map(|(_, children)| children)
        {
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
    fn list_missing_parents(&self, layout: &Layout) -> BTreeMap<Partition, Vec<VersionKey>> {
        let mut groups = BTreeMap::<Partition, Vec<VersionKey>>::new();
        for (parent, children) in self.children.values() {
            let child = children.first().and_then(|id| self.records.get(id));
            if let Some((record, _)) = child.filter(|_| !self.version_ids.contains(&parent.id)) {
                let partition = layout.get_partition(record.change.get_depot());
                groups.entry(partition).or_default().push(parent.clone());
            }
        }
        groups
    }
}

impl Replicator {
    /// Applies `record` if its parents are stored, and has it numbered.
    pub(super) fn apply_change(&self, record: &ChangeRecord) -> Outcome<Applied> {
        let applied = match self.staged_changes.is_large(&record.change) {
            true => self.apply_large_change(record)?,
            false => self.catalog.access_store(|catalog| catalog.apply_change(record))?,
        };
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
            let shared = record.clone();
            let apply = move |replicator: &Replicator| replicator.apply_change(&shared);
            match self
                .executor
                .run_job(self, is_short && self.catalog.accepts_short_write(), apply)
                .await?
            {
                Applied::Stored(stamp) => return Ok(stamp),
                Applied::MissingParents(ids) => {
                    let keys = list_parent_keys(record, ids);
                    Box::pin(self.ensure_versions(view, partition, keys, None)).await?
                }
            }
        }
    }

    /// Applies the changes or branches that hold `keys`, where this replica lacks them, from `source` if
    /// it has them.
    pub(crate) async fn ensure_versions(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        keys: Vec<VersionKey>,
        source: Option<&Arc<Peer>>,
    ) -> Outcome<()> {
        while let Some(branch) = self.pull_versions(view, (partition, true), &keys, source).await? {
            Box::pin(self.learn_log(view, partition, branch.head, &branch.source)).await?;
        }
        Ok(())
    }

    /// Like `ensure_versions`, but it applies no log entry. With `takes_branches` it stops at the first
    /// branch that it may need. Concurrent calls transfer a large change once.
    pub(super) async fn pull_versions(
        self: &Arc<Self>,
        view: &Arc<View>,
        target @ (partition, _): (Partition, bool),
        keys: &[VersionKey],
        source: Option<&Arc<Peer>>,
    ) -> Outcome<Option<MissingBranch>> {
        let pull = || self.pull_unlocked(view, target, keys.to_vec(), source);
        let locked_pull = self.logs.get_replica(partition)?.fetch_lock.run_locked_if_slow(pull);
        // Requests wait for the lock, so its holder is never throttled.
        JobContext::from_class(JobClass::Read).run_async(locked_pull).await
    }

    async fn pull_unlocked(
        self: &Arc<Self>,
        view: &Arc<View>,
        target @ (partition, takes_branches): (Partition, bool),
        mut keys: Vec<VersionKey>,
        source: Option<&Arc<Peer>>,
    ) -> Outcome<Option<MissingBranch>> {
        loop {
            let log = self.describe_missing_log(target, 1)?;
            keys = self.executor.filter_in_steps(self, keys, Self::lacks_version).await?;
            if keys.is_empty() {
                return Ok(None);
            }
            let (records, mut orphans) =
                match self.fetch_changes(view, (partition, log), &keys, 0, source).await? {
                    Ok(records) => (records, Orphans::default()),
                    Err(branch) => return Ok(Some(branch)),
                };
            self.apply_or_defer_changes(&mut orphans, records).await?;
            let branch = self.apply_orphans(view, (&mut orphans, takes_branches), source).await?;
            if branch.is_some() {
                return Ok(branch);
            }
        }
    }

    /// Returns the request for `branch_count` more branches of `partition`, if `takes_branches`.
    fn describe_missing_log(
        &self,
        (partition, takes_branches): (Partition, bool),
        branch_count: usize,
    ) -> Outcome<Option<MissingLog>> {
        let head = takes_branches.then(|| self.get_log_head(partition)).transpose()?;
        Ok(head.map(|head| MissingLog { partition, log_length: head.length, branch_count }))
    }

    fn lacks_version(&self, key: &VersionKey) -> Outcome<bool> {
        let find = |catalog: &Catalog| catalog.find_version(key.path.as_ref(), key.id);
        Ok(self.catalog.access_store(find)?.is_none())
    }

    /// Applies `orphans`, or stops like `pull_versions`. One request fetches the missing ancestors of
    /// all of them.
    pub(super) async fn apply_orphans(
        self: &Arc<Self>,
        view: &Arc<View>,
        (orphans, takes_branches): (&mut Orphans, bool),
        source: Option<&Arc<Peer>>,
    ) -> Outcome<Option<MissingBranch>> {
        let mut ancestor_count = 0;
        while let Some((partition, keys)) = orphans.list_missing_parents(&view.layout).pop_first() {
            let branch_count = orphans.requested_branch_count.saturating_add(1);
            let log = self.describe_missing_log((partition, takes_branches), branch_count)?;
            // A branch or another pull may have brought some of the parents.
            let mut present_ids = BTreeSet::from_iter(keys.iter().map(|key| key.id));
            let filter = self.executor.filter_in_steps(self, keys, Self::lacks_version);
            let keys = self.select_pull_context().run_async(filter).await?;
            keys.iter().for_each(|key| _ = present_ids.remove(&key.id));
            let mut records = Vec::new();
            if present_ids.is_empty() {
                if ancestor_count > CONCURRENT_ANCESTOR_COUNT_MAX {
                    // From its first progress, a pull needs `fetch_lock`.
                    report_progress();
                    tokio::task::yield_now().await;
                }
                match self
                    .fetch_changes(view, (partition, log), &keys, ancestor_count, source)
                    .await?
                {
                    Ok(fetched) => records.extend(fetched.into_iter().rev()),
                    Err(branch) => {
                        orphans.requested_branch_count =
                            orphans.requested_branch_count.saturating_add(branch_count);
                        return Ok(Some(branch));
                    }
                }
                // A gap of any length takes a logarithmic number of round trips.
                ancestor_count = (8 * ancestor_count + 8).min(ANCESTOR_COUNT_MAX);
            }
            orphans.release_children(present_ids.into_iter());
            self.apply_or_defer_changes(orphans, records).await?;
        }
        orphans.requested_branch_count = 0;
        Ok(None)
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
                        Applied::Stored(_) => pending.release_children(list_version_ids(&record)),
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

    /// Returns changes with some of `keys`, or else a branch of `missing_log`.
    async fn fetch_changes(
        self: &Arc<Self>,
        view: &Arc<View>,
        (partition, missing_log): (Partition, Option<MissingLog>),
        keys: &[VersionKey],
        ancestor_count: usize,
        source: Option<&Arc<Peer>>,
    ) -> Outcome<Result<Vec<ChangeRecord>, MissingBranch>> {
        self.catalog.access_store(|catalog| catalog.check_reserve())?;
        let replicas = view.get_source_sites().flat_map(|site| view.get_replicas(site, partition));
        let is_other =
            |peer: &Arc<Peer>| !peer.is_self && source.is_none_or(|first| first.name != peer.name);
        let sources = source.cloned().into_iter().chain(replicas.filter(is_other));
        let fetch = |source: Arc<Peer>| {
            let version_ids = keys.iter().take(FETCH_ID_COUNT_MAX).map(|key| key.id).collect();
            let call = self.rpc.call_peer(
                view,
                &source,
                FetchChanges { version_ids, ancestor_count, missing_log },
            );
            call.map_ok(move |reply| match reply {
                Fetched::Changes(records) => Ok(records),
                Fetched::Branch(head) => Err(MissingBranch { partition, head, source }),
            })
        };
        self.rpc.try_hedged(sources.collect(), fetch).await
    }
}
