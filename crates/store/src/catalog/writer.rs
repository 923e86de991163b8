//! The effect of each record on the index, the same for a new record and for a replayed one.
//!
//! Every read that can fail comes before the append, so a record in the log is always indexed.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use deltastore_model::{
    ChangeId, Entry, FilePath, InheritedFileIds, ParentFile, Stamp, VersionId, fold_path,
};
use parking_lot::MutexGuard;
use smallvec::SmallVec;

use super::defects::{DefectMarker, DefectMarks, put_fork_keys};
use super::file_ids::put_file_ids;
use super::file_state::{FileState, Head, OlderHeads};
use super::record::{ChangeLocation, FORMAT_VERSION, encode_session, encode_stamp};
use super::stamp_digests::compute_stamp_digest;
use super::tables::{Lookup, StoredVersion, Tables};
use super::timeline::{Item, Timeline};
use super::trees::TreeReader;
use super::{Applied, Catalog, ChangeKey, keys};
use crate::index::{IndexBatch, IndexBytes};
use crate::log::Appended;
use crate::{Result, StoreError};

/// Exclusive access to the catalog's log and index, which keeps both in the same order.
pub(super) struct Writer<'a> {
    pub catalog: &'a Catalog,
    /// The session whose record is not appended yet, because the disk was full.
    pub unlogged_session: MutexGuard<'a, Option<u64>>,
}

/// A stored change.
pub(super) struct ChangeState {
    pub id: ChangeId,
    pub address: u64,
    pub stamp: Stamp,
    pub path: FilePath,
}

struct EntryPlan {
    id_key: IndexBytes,
    file_state: Option<FileState>,
    older_heads: OlderHeads,
    parents: SmallVec<[ParentFile; 1]>,
    /// The parents that are inherited, each with whether it has a child already.
    inherited_parents: Vec<(VersionId, bool)>,
}

/// The lookups for a change that is not stored and whose parents all are.
pub(super) struct ChangePlan(Vec<EntryPlan>, DefectMarks, InheritedFileIds);

pub(super) enum Planned {
    New(ChangePlan),
    Stored(ChangeState),
    MissingParents(Vec<VersionId>),
}

impl Tables {
    pub(super) fn find_change(&self, first_version_id: VersionId) -> Result<Lookup<ChangeState>> {
        self.find_version(first_version_id, |version| {
            let (stamp, path) =
                (self.get_stamp(&version)?, self.require(version.entry.parse_path())?);
            Ok(ChangeState { id: version.header.id, address: version.address, stamp, path })
        })
    }

    /// Locates `parent`, which must be a version of `path`.
    fn find_parent(
        &self,
        parent: VersionId,
        path: &FilePath,
        state: Option<&FileState>,
    ) -> Result<Option<Head>> {
        // Most parents are the latest version, which needs no lookup by id.
        if let Some(latest) = state.map(|state| state.latest)
            && self.visit_version(latest.address, |version| Ok(version.compute_id() == parent))?
        {
            return Ok(Some(latest));
        }
        let check_path = |version: StoredVersion| match fold_path(version.entry.path)
            == path.get_folded()
        {
            true => Ok(Head { address: version.address, is_deletion: version.entry.is_deletion() }),
            false => Err(StoreError::InvalidInput(format!(
                "parent={parent} is not a version of path={path:?}"
            ))),
        };
        Ok(self.find_version(parent, check_path)?.into_option())
    }
}

/// Makes the lookups for the entries of one change.
struct EntryPlanner<'a> {
    entries: &'a [Entry],
    reader: TreeReader<'a>,
    marker: DefectMarker<'a>,
    missing_parents: Vec<VersionId>,
}

impl EntryPlanner<'_> {
    fn plan_entry(&mut self, entry: &Entry, id_key: IndexBytes) -> Result<EntryPlan> {
        let (tables, path) = (self.reader.tables, &entry.path);
        let file = tables.get_file(path.get_folded())?;
        let inherited_heads = self.reader.list_inherited_heads(&file)?;
        let (mut parent_addresses, mut parents) = (SmallVec::new(), SmallVec::new());
        let mut inherited_parents = Vec::new();
        for &id in &entry.parents {
            if let Some(head) = inherited_heads.iter().find(|head| head.id == id) {
                let has_child = tables.index.get(&keys::create_first_child_key(id))?.is_some();
                inherited_parents.push((id, has_child));
                let is_deletion = head.entry.content.is_none();
                parents.push(ParentFile { file_id: head.file_id, is_deletion });
            } else if let Some(head) = tables.find_parent(id, path, file.state.as_ref())? {
                parent_addresses.push(head.address);
                let file_id = tables.get_file_id(head.address, id)?;
                parents.push(ParentFile { file_id, is_deletion: head.is_deletion });
            } else {
                self.missing_parents.push(id);
            }
        }
        let older_heads = tables.plan_older_heads(file.state.as_ref(), parent_addresses)?;
        if path.get_system_name().is_none() && !path.is_shelf_path() {
            self.marker.add_path(path)?;
            if file.state.is_none() {
                self.marker.add_new_file(&file, self.entries)?;
                if inherited_parents.len() < inherited_heads.len() {
                    self.marker.add_collision(path.get_folded());
                }
            }
        }
        Ok(EntryPlan { id_key, file_state: file.state, older_heads, parents, inherited_parents })
    }
}

impl Tables {
    pub(super) fn plan_change(&self, id: ChangeId, entries: &[Entry]) -> Result<Planned> {
        let first_version_id = id.get_version_id(0);
        let is_first_prefix_taken = match self.find_change(first_version_id)? {
            Lookup::Found(change) => return Ok(Planned::Stored(change)),
            Lookup::Absent { is_prefix_taken } => is_prefix_taken,
        };
        let (mut plans, mut prefixes) = (Vec::with_capacity(entries.len()), BTreeSet::new());
        let (reader, marker) = (TreeReader::new(self), DefectMarker::new(self));
        let mut planner = EntryPlanner { entries, reader, marker, missing_parents: Vec::new() };
        for (entry_index, entry) in entries.iter().enumerate() {
            let version_id =
                if entry_index == 0 { first_version_id } else { id.get_version_id(entry_index) };
            let prefix_key = keys::create_id_prefix_key(version_id);
            let is_prefix_taken = match entry_index {
                0 => is_first_prefix_taken,
                _ => self.index.get(&prefix_key)?.is_some(),
            } || (entries.len() > 1
                && !prefixes.insert(keys::get_id_prefix(version_id)));
            let id_key =
                if is_prefix_taken { keys::create_full_id_key(version_id) } else { prefix_key };
            plans.push(planner.plan_entry(entry, id_key)?);
        }
        Ok(if planner.missing_parents.is_empty() {
            let file_ids = InheritedFileIds::derive(entries, |index| &plans[index].parents);
            Planned::New(ChangePlan(plans, planner.marker.into_marks(), file_ids))
        } else {
            Planned::MissingParents(planner.missing_parents)
        })
    }
}

impl Writer<'_> {
    fn get_tables(&self) -> &Tables {
        &self.catalog.tables
    }

    fn lock_timeline(&self, path: &FilePath) -> MutexGuard<'_, Timeline> {
        self.catalog.timelines[usize::from(self.catalog.get_partition(path.get_depot()))].lock()
    }

    /// Indexes a change at the location that `append` returns.
    pub fn commit_change(
        &self,
        plan: ChangePlan,
        (id, entries, stamp): (ChangeId, &[Entry], &Stamp),
        append: impl FnOnce() -> Result<ChangeLocation>,
    ) -> Result<()> {
        let mut timeline = self.lock_timeline(&entries[0].path);
        if timeline.is_full() {
            timeline.flush_pending(self.get_tables())?;
        }
        drop(timeline);
        let location = append()?;
        let mut batch = IndexBatch::default();
        put_file_ids(&mut batch, &plan.2, &location.addresses);
        plan.1.put_keys(&mut batch);
        for ((plan, entry), &address) in plan.0.into_iter().zip(entries).zip(&location.addresses) {
            batch.put_unordered(&plan.id_key, &keys::encode_number(address));
            for &(id, has_child) in &plan.inherited_parents {
                match has_child {
                    true => batch.put(&keys::create_later_child_key(id, address), &[]),
                    false => batch.put_unordered(
                        &keys::create_first_child_key(id),
                        &keys::encode_number(address),
                    ),
                }
            }
            if let Some(state) = &plan.file_state {
                let mut heads = IndexBytes::new();
                state.encode_heads(&mut heads);
                batch.put(
                    &keys::create_history_key(state.first_address, state.get_latest_address()),
                    &heads,
                );
            }
            let latest = Head { address, is_deletion: entry.content.is_none() };
            let first_address =
                plan.file_state.as_ref().map_or(address, |state| state.first_address);
            let state = FileState { first_address, latest, older: plan.older_heads };
            if let Some(previous) = &plan.file_state {
                put_fork_keys(&mut batch, (&entry.path, location.addresses[0]), previous, &state);
            }
            batch.put(&keys::create_file_key(entry.path.get_folded()), &state.encode());
        }
        let partition = self.catalog.get_partition(entries[0].path.get_depot());
        self.get_tables().enqueue_change(partition, location.addresses[0], &mut batch);
        // Readers of summaries wait only while the batch becomes visible, not while it is sorted.
        let lock_timeline = || self.lock_timeline(&entries[0].path);
        let mut timeline = self.get_tables().index.write_locked(batch, location.end, lock_timeline);
        let item = Item::new(location.addresses[0], id, stamp);
        timeline.push_item(item);
        timeline.recent_changes.push_change(id, item.digest, location.end);
        Ok(())
    }

    /// Keeps the smaller of `stamp` and the stored one. If that is `stamp`, `append` logs it and
    /// returns the log's end.
    pub fn restamp_change(
        &self,
        change: ChangeState,
        stamp: &Stamp,
        append: impl FnOnce() -> Result<u64>,
    ) -> Result<Applied> {
        if change.stamp <= *stamp {
            return Ok(Applied::Stored(change.stamp));
        }
        let (tables, mut timeline) = (self.get_tables(), self.lock_timeline(&change.path));
        let mut batch =
            timeline.plan_removal(tables, Item::new(change.address, change.id, &change.stamp))?;
        let partition = self.catalog.get_partition(change.path.get_depot());
        match tables.get_change_number(change.address)? {
            // A change of the backlog may move to a time that its cursor has passed.
            None => tables.enqueue_change(partition, change.address, &mut batch),
            Some(number) => {
                let [old, new] = [&change.stamp, stamp].map(|s| compute_stamp_digest(change.id, s));
                let position = (change.path.get_depot(), number);
                tables.correct_stamp_digests(position, old ^ new, &mut batch)?;
            }
        }
        let log_end = append()?;
        let mut value = Vec::new();
        encode_stamp(stamp, &mut value);
        batch.put(&keys::create_restamp_key(change.address), &value);
        tables.has_restamps.store(true, Ordering::Release);
        tables.index.write(batch, log_end);
        timeline.push_item(Item::new(change.address, change.id, stamp));
        let key = ChangeKey { id: change.id, stamp: stamp.clone() };
        self.catalog.recent_restamps.lock().push_key(partition, key);
        Ok(Applied::Stored(stamp.clone()))
    }

    pub fn commit_metadata(&self, name: &str, address: u64, log_end: u64) {
        let mut batch = IndexBatch::default();
        batch.put(&keys::create_metadata_key(name), &keys::encode_number(address));
        self.get_tables().index.write(batch, log_end);
    }

    pub fn commit_session(&self, format_version: u64, session: u64, address: u64, log_end: u64) {
        let mut batch = IndexBatch::default();
        if format_version >= 3 {
            batch.put(keys::FORMAT_3_KEY, keys::INDEX_REVISION);
        }
        batch.put(&keys::create_session_key(session), &keys::encode_number(address));
        batch.put(&keys::create_session_start_key(address), &[]);
        self.get_tables().index.write(batch, log_end);
    }

    /// Appends the current session's record, unless that is done. No other record may precede it.
    pub fn log_session(&mut self) -> Result<()> {
        if let Some(session) = *self.unlogged_session {
            self.end_backlog(self.get_tables().log.get_end())?;
            let payload = encode_session(FORMAT_VERSION, session);
            let Appended { address, end, .. } = self.get_tables().log.append(&[&payload])?;
            self.commit_session(FORMAT_VERSION, session, address, end);
            *self.unlogged_session = None;
        }
        Ok(())
    }

    /// Prepares a checkpoint, which must include the pending part of each timeline.
    pub fn flush_timelines(&self) -> Result<()> {
        self.catalog
            .timelines
            .iter()
            .try_for_each(|timeline| timeline.lock().flush_pending(self.get_tables()))
    }

    pub fn freeze_memtable(&self) -> Result<()> {
        self.flush_timelines()?;
        self.get_tables().index.freeze();
        Ok(())
    }

    /// Does what must precede an append.
    pub fn prepare_append(&mut self) -> Result<()> {
        self.catalog.check_append()?;
        self.prepare_reserved_append()
    }

    /// Like `prepare_append`, for an append that may use the reserve.
    pub fn prepare_reserved_append(&mut self) -> Result<()> {
        if self.get_tables().index.is_memtable_full() {
            self.freeze_memtable()?;
        }
        self.log_session()
    }
}
