//! One node's replica of the version records.
//!
//! The log holds the records in the order in which they were applied, and the index is derived
//! from it. A sequence is an address in the log.

mod branch_creation;
mod branches;
mod closed_times;
mod defects;
mod depot_log;
mod file_ids;
mod file_state;
mod files;
mod heads;
mod intact_records;
mod keys;
mod listing;
mod locks;
mod merges;
mod numbering_order;
mod numbers;
mod pending_releases;
mod preparation;
mod recent_changes;
mod recent_paths;
mod record;
mod recovery;
mod restamps;
mod spellings;
mod stamp_digests;
mod tables;
mod timeline;
pub mod trees;
mod unnumbered;
mod writer;

use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use deltastore_model::{
    ChangeId, ChangeRecord, Layout, LogDirectives, Partition, Stamp, Version, VersionId,
};
use deltastore_runtime::Disk;
use parking_lot::{MappedRwLockReadGuard, Mutex, MutexGuard, RwLock, RwLockReadGuard};
use serde::{Deserialize, Serialize};

use crate::cache::{MemoryCache, create_cache};
use crate::index::{Index, IndexOptions, compute_prefix_end};
use crate::log::Log;
use crate::replay::flush_index;
use crate::reserve::{CatalogReserve, CatchUpGuard};
use crate::{Result, StoreError};
pub use branch_creation::{BranchPlan, BranchRefusal};
pub use branches::BranchPosition;
use closed_times::ClosedTimeFile;
pub use depot_log::AppliedEntry;
pub use intact_records::IntactRecord;
pub use listing::{ContentReference, FeedOffset, ListQuery};
pub use locks::{LockCheck, LockQuery};
pub use merges::{MERGE_PAGE_COUNT, MergeQuery, NumberedMerge};
pub use numbering_order::{Dependency, NumberingPlan, NumberingQuery};
use pending_releases::ReleaseIndex;
pub use preparation::PreparedChange;
pub use recent_changes::CoveringState;
use record::Payload;
use restamps::RecentRestamps;
pub use stamp_digests::TreeDigests;
use tables::{StoredVersion, Tables};
use timeline::Timeline;
pub use timeline::{ChangeKey, Summary};
use writer::{Planned, Writer};

const FILE_PREFIX: &str = "catalog";
const SEGMENT_BYTES: u64 = 128 << 20;
/// Marks a scrub cursor that is in the index; the log comes first.
const INDEX_CURSOR_FLAG: u64 = 1 << 63;

/// A point in one replica's order of applying changes. Sequence 0 is before everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub session: u64,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Applied {
    /// The change is stored with this stamp, the smallest that was seen.
    Stored(Stamp),
    /// Nothing was stored. A missing parent may be inherited by a branch that is not applied.
    MissingParents(Vec<VersionId>),
}

#[derive(Clone, Copy, Debug)]
pub struct CatalogOptions {
    pub partition_count: usize,
    pub cache_bytes: usize,
    pub memtable_bytes: usize,
}

impl Default for CatalogOptions {
    fn default() -> Self {
        Self {
            partition_count: Layout::PARTITION_COUNT_DEFAULT,
            cache_bytes: 256 << 20,
            memtable_bytes: 16 << 20,
        }
    }
}

/// Locks are taken in the order of the fields, then those of the log and the index.
pub struct Catalog {
    /// The position at which the current session began; `None` after a failed recovery. Every
    /// operation holds it shared, and `recover` exclusively.
    session: RwLock<Option<LogPosition>>,
    /// The lock of `Writer`.
    unlogged_session: Mutex<Option<u64>>,
    timelines: Vec<Mutex<Timeline>>,
    recent_restamps: Mutex<RecentRestamps>,
    recent_paths: recent_paths::RecentPaths,
    /// By partition.
    release_indexes: Vec<Mutex<ReleaseIndex>>,
    tables: Tables,
    closed_times: ClosedTimeFile,
    reserve: CatalogReserve,
    /// By session and address. Every save reports the ids of all other heads of its file.
    head_ids: MemoryCache<(u64, u64), VersionId>,
}

type SessionGuard<'a> = MappedRwLockReadGuard<'a, LogPosition>;

fn check_session(guard: RwLockReadGuard<Option<LogPosition>>) -> Result<SessionGuard> {
    RwLockReadGuard::try_map(guard, Option::as_ref)
        .map_err(|_| StoreError::NeedsRecovery("the catalog's last recovery failed".into()))
}

impl Catalog {
    /// Opens or creates the catalog, skipping damaged records. `session` must be random.
    pub fn open(disk: Arc<dyn Disk>, options: CatalogOptions, session: u64) -> Result<Self> {
        let CatalogOptions { partition_count, cache_bytes, memtable_bytes } = options;
        let partition_count = Partition::try_from(partition_count)
            .ok()
            .filter(|&count| count > 0)
            .ok_or_else(|| {
                StoreError::InvalidInput(format!(
                    "partition_count={partition_count} is not in 1..={}",
                    Partition::MAX
                ))
            })?;
        let index_options =
            IndexOptions { cache_bytes, memtable_bytes, needs_filter: keys::needs_filter };
        let index = Index::open(disk.clone(), FILE_PREFIX, index_options)?;
        let log = Log::open(disk.clone(), FILE_PREFIX, SEGMENT_BYTES, index.get_log_end())?;
        let catalog = Self {
            session: RwLock::new(None),
            unlogged_session: Mutex::new(None),
            timelines: (0..partition_count)
                .map(|partition| Mutex::new(Timeline::new(partition)))
                .collect(),
            recent_restamps: Mutex::default(),
            recent_paths: Default::default(),
            release_indexes: (0..partition_count).map(|_| Mutex::default()).collect(),
            reserve: CatalogReserve::new(disk.clone()),
            closed_times: ClosedTimeFile::open(disk)?,
            head_ids: create_cache(cache_bytes / 8, 1 << 20),
            tables: Tables {
                log,
                index,
                needs_rebuild: AtomicBool::new(false),
                has_restamps: AtomicBool::new(false),
                backlog_end: AtomicU64::new(u64::MAX),
                reserved_head_count: AtomicU64::new(0),
                branches: RwLock::default(),
            },
        };
        *catalog.session.write() = Some(catalog.begin_session(session)?);
        Ok(catalog)
    }

    /// Makes all writes but `put_reserved_metadata` leave about `reserved_bytes` free. Those and a
    /// catch-up get the space of a file of `ballast_bytes` if the disk has none.
    pub fn with_reserve(mut self, reserved_bytes: u64, ballast_bytes: u64) -> Self {
        self.reserve.set_reserved_bytes(reserved_bytes, ballast_bytes);
        self
    }

    /// Lowers the reserve while the result exists. A replica votes only after its catch-up, so a
    /// full node that lacks one record could otherwise not be relieved.
    pub fn begin_catch_up(&self) -> CatchUpGuard {
        self.reserve.begin_catch_up()
    }

    /// Fails with `Full` if only the reserve is free.
    pub fn check_reserve(&self) -> Result<()> {
        self.reserve.check_active(|reserve| reserve.check_free_space(self.tables.log.get_end(), 0))
    }

    /// Returns whether several times the reserve is free, so that writes which can wait harm no save.
    pub fn has_spare_space(&self) -> bool {
        self.reserve.has_spare_space()
    }

    /// Continues after `NeedsRecovery` as if the process had restarted: discards what a failed
    /// fsync may have lost and, after damage, rebuilds the index. Meanwhile other calls fail with
    /// `Io`, except `sync` and `maintain`, which wait.
    pub fn recover(&self, session: u64) -> Result<()> {
        let mut guard = self.session.write();
        *guard = None;
        self.tables.log.recover()?;
        self.tables.index.recover()?;
        *guard = Some(self.begin_session(session)?);
        Ok(())
    }

    fn begin_session(&self, session: u64) -> Result<LogPosition> {
        let mut writer = self.lock_writer();
        writer.restore_index()?;
        let start = LogPosition { session, sequence: self.tables.log.get_end() };
        *writer.unlogged_session = Some(session);
        match writer.log_session() {
            Ok(()) => self.tables.log.sync()?,
            Err(StoreError::Full) => {}
            Err(error) => return Err(error),
        }
        Ok(start)
    }

    /// Fails instead of waiting, because a rebuild can take minutes.
    fn enter_session(&self) -> Result<SessionGuard<'_>> {
        let create_error = || {
            StoreError::Io(io::Error::new(io::ErrorKind::ResourceBusy, "the catalog is recovering"))
        };
        check_session(self.session.try_read().ok_or_else(create_error)?)
    }

    /// Returns whether a write would now wait for another.
    pub fn is_writing(&self) -> bool {
        self.unlogged_session.is_locked()
    }

    fn lock_writer(&self) -> Writer<'_> {
        Writer { catalog: self, unlogged_session: self.unlogged_session.lock() }
    }

    fn get_partition(&self, depot: &str) -> Partition {
        Layout::compute_partition(depot, self.timelines.len())
    }

    fn lock_timeline(&self, partition: Partition) -> Result<MutexGuard<'_, Timeline>> {
        let partition_count = self.timelines.len();
        self.timelines.get(usize::from(partition)).map(Mutex::lock).ok_or_else(|| {
            StoreError::InvalidInput(format!(
                "partition={partition} is not below partition_count={partition_count}"
            ))
        })
    }

    /// Stores a change if all its parents are stored, or lowers the stamp of a stored one. The
    /// change is visible at once and as a whole, and durable after `sync`.
    pub fn apply_change(&self, record: &ChangeRecord) -> Result<Applied> {
        self.apply_prepared_change(record, None)
    }

    /// Like `apply_change`, and blocks other writes for less time with the result of `prepare_change`.
    pub fn apply_prepared_change(
        &self,
        record: &ChangeRecord,
        prepared: Option<PreparedChange>,
    ) -> Result<Applied> {
        let (id, entries, stamp) =
            (record.change.get_id(), record.change.get_entries(), &record.stamp);
        if stamp.time_us == u64::MAX {
            return Err(StoreError::InvalidInput(format!(
                "the stamp of change={id} has time_us=u64::MAX"
            )));
        }
        let (session, tables) = (self.enter_session()?, &self.tables);
        let (mut writer, log) = (self.lock_writer(), &tables.log);
        let check_plan = |prepared: PreparedChange| {
            let position = LogPosition { sequence: tables.index.get_log_end(), ..*session };
            prepared.into_plan(tables, &record.change, position)
        };
        let planned = match prepared.map(check_plan).transpose()?.flatten() {
            Some(plan) => Planned::New(plan),
            None => tables.plan_change(id, entries)?,
        };
        match planned {
            Planned::MissingParents(parents) => Ok(Applied::MissingParents(parents)),
            Planned::Stored(change) if change.stamp <= *stamp => Ok(Applied::Stored(change.stamp)),
            Planned::Stored(change) => {
                writer.prepare_append()?;
                writer.restamp_change(change, stamp, || {
                    Ok(log.append(&[&record::encode_restamp(id, stamp)])?.end)
                })
            }
            Planned::New(plan) => {
                writer.prepare_append()?;
                let append = || log.append_batch(|batch| record::push_change(record, batch));
                writer.commit_change(plan, (id, entries, stamp), append)?;
                Ok(Applied::Stored(stamp.clone()))
            }
        }
    }

    pub fn put_metadata(&self, name: &str, value: &[u8]) -> Result<()> {
        self.check_append()?;
        self.append_metadata(name, value)
    }

    fn check_append(&self) -> Result<()> {
        self.reserve.check_active(|reserve| reserve.check_append(self.tables.log.get_end(), 0))
    }

    /// Like `put_metadata`, for a value without which a full node could not be relieved.
    pub fn put_reserved_metadata(&self, name: &str, value: &[u8]) -> Result<()> {
        self.reserve.release_needed_ballast();
        self.append_metadata(name, value)
    }

    fn append_metadata(&self, name: &str, value: &[u8]) -> Result<()> {
        let _session = self.enter_session()?;
        let mut writer = self.lock_writer();
        writer.prepare_reserved_append()?;
        let appended = self.tables.log.append(&[&record::encode_metadata(name, value)])?;
        writer.commit_metadata(name, appended.address, appended.end);
        Ok(())
    }

    /// Returns the latest value of `name` whose record is intact.
    pub fn get_metadata(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let _session = self.enter_session()?;
        let Some(address) = self.tables.get_number(&keys::create_metadata_key(name))? else {
            return Ok(None);
        };
        match Payload::parse(&self.tables.read_record(address)?.payload) {
            Some(Payload::Metadata { value, .. }) => Ok(Some(value.to_vec())),
            _ => self.tables.require(None),
        }
    }

    /// Makes everything that was applied before the call durable.
    pub fn sync(&self) -> Result<()> {
        let _session = check_session(self.session.read())?;
        self.tables.log.sync()
    }

    /// Does one bounded step of index maintenance, and returns whether there may be more.
    pub fn maintain(&self) -> Result<bool> {
        let _session = check_session(self.session.read())?;
        self.reserve.restore_ballast();
        self.tables.index.maintain(&self.tables.log)
    }

    /// Writes the whole index to disk, so that the next `open` has nothing to replay.
    pub fn write_checkpoint(&self) -> Result<()> {
        let _session = check_session(self.session.read())?;
        self.lock_writer().freeze_memtable()?;
        flush_index(&self.tables.log, &self.tables.index)
    }

    /// Returns a stored version. `find_version` also finds inherited ones.
    pub fn get_version(&self, id: VersionId) -> Result<Option<Version>> {
        let _session = self.enter_session()?;
        let lookup = self
            .tables
            .find_version(id, |version| self.tables.build_version(id, &version, None))?;
        Ok(lookup.into_option())
    }

    /// Returns the change that holds `version_id`.
    pub fn get_change(&self, version_id: VersionId) -> Result<Option<ChangeRecord>> {
        let _session = self.enter_session()?;
        Ok(self
            .tables
            .find_version(version_id, |version| self.read_change(&version))?
            .into_option())
    }

    fn read_change(&self, version: &StoredVersion) -> Result<ChangeRecord> {
        let (tables, header) = (&self.tables, &version.header);
        let mut entries = Vec::with_capacity(header.entry_count);
        if header.entry_count == 1 {
            entries.push(tables.require(version.entry.to_entry(None))?);
        } else {
            tables.scan_records(version.change_address..u64::MAX, |record| {
                let entry = Payload::parse(&record.payload).and_then(Payload::into_entry);
                entries.push(tables.require(entry.and_then(|entry| entry.to_entry(None)))?);
                Ok(if entries.len() < header.entry_count {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                })
            })?;
        }
        Ok(ChangeRecord {
            change: Arc::new(tables.require(header.to_change(entries))?),
            stamp: tables.get_stamp(version)?,
        })
    }

    pub fn get_stamp(&self, id: ChangeId) -> Result<Option<Stamp>> {
        let _session = self.enter_session()?;
        let lookup = self
            .tables
            .find_version(id.get_version_id(0), |version| self.tables.get_stamp(&version))?;
        Ok(lookup.into_option())
    }

    /// Returns the directives of the change `id`. It reads only the entries that they name.
    pub fn get_directives(&self, id: ChangeId) -> Result<Option<LogDirectives>> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let lookup =
            tables.find_version(id.get_version_id(0), |StoredVersion { header, .. }| {
                Ok((header.list_predecessors(), tables.require(header.list_releases())?))
            })?;
        let Some((predecessors, indexes)) = lookup.into_option() else { return Ok(None) };
        let mut releases = Vec::new();
        for (index, grant) in indexes {
            let version_id = id.get_version_id(index);
            let lookup = tables.find_version(version_id, |version| {
                tables.build_version(version_id, &version, None)
            })?;
            releases.push((tables.require(lookup.into_option())?.entry.path, grant));
        }
        Ok(Some(LogDirectives { predecessors, releases }))
    }

    /// Returns a position that covers everything applied so far. During a recovery it is the
    /// default position, which resolves to 0.
    pub fn get_position(&self) -> LogPosition {
        let Ok(start) = self.enter_session() else { return LogPosition::default() };
        LogPosition { session: start.session, sequence: self.tables.index.get_log_end() }
    }

    /// Returns the sequence up to which this log is the one that `position` was taken from. That
    /// is 0 for an unknown session, and for one that began before records were lost.
    pub fn resolve_position(&self, position: LogPosition) -> u64 {
        self.find_session_end(position.session).ok().flatten().unwrap_or(0).min(position.sequence)
    }

    fn find_session_end(&self, session: u64) -> Result<Option<u64>> {
        let (current, tables) = (self.enter_session()?, &self.tables);
        if session == current.session {
            return Ok(Some(tables.index.get_log_end()));
        }
        let loss_end = tables.get_number(keys::LOSS_KEY)?.unwrap_or(0);
        let start = tables.get_number(&keys::create_session_key(session))?;
        let Some(start) = start.filter(|&start| start >= loss_end) else { return Ok(None) };
        let table_end = compute_prefix_end(keys::SESSION_START_TABLE);
        let successors = tables.index.scan(
            &keys::create_session_start_key(start + 1),
            table_end.as_deref(),
            1,
        )?;
        let next_start = successors.first().and_then(|(key, _)| keys::parse_trailing_address(key));
        Ok(Some(next_start.unwrap_or(u64::MAX).min(current.sequence)))
    }

    /// Summarizes the partition's changes whose stamps are in `times_us`.
    pub fn summarize(&self, partition: Partition, times_us: Range<u64>) -> Result<Summary> {
        let _session = self.enter_session()?;
        self.lock_timeline(partition)?.summarize(&self.tables, times_us)
    }

    /// Returns the first `limit` of those changes, in order of time.
    pub fn list_change_keys(
        &self,
        partition: Partition,
        times_us: Range<u64>,
        limit: usize,
    ) -> Result<Vec<ChangeKey>> {
        let _session = self.enter_session()?;
        self.lock_timeline(partition)?.list_change_keys(&self.tables, times_us, limit)
    }

    /// Verifies about `byte_budget` bytes of the log and the index from `cursor`, which starts at
    /// 0. Returns the next cursor, or `None` when the cycle is complete.
    pub fn scrub(&self, cursor: u64, byte_budget: u64) -> Result<Option<u64>> {
        let _session = self.enter_session()?;
        if cursor >= INDEX_CURSOR_FLAG {
            let next = self.tables.index.scrub(cursor - INDEX_CURSOR_FLAG, byte_budget)?;
            return Ok(next.map(|cursor| cursor | INDEX_CURSOR_FLAG));
        }
        let (end, budget_end) =
            (self.tables.index.get_log_end(), cursor.saturating_add(byte_budget));
        let next = self.tables.scan_records(cursor..end, |record| {
            Ok(if record.end < budget_end {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        })?;
        Ok(Some(if next == end { INDEX_CURSOR_FLAG } else { next }))
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.tables.log.get_disk_bytes() + self.tables.index.get_disk_bytes()
    }
}
