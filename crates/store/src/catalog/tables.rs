//! Point reads of the catalog's log and index.

use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use deltastore_model::{ChangeId, FilePath, Stamp, Version, VersionId};
use parking_lot::RwLock;

use super::branches::BranchTable;
use super::file_state::FileState;
use super::keys;
use super::record::{Payload, StoredEntry, StoredHeader, read_stamp};
use crate::encoding::Reader;
use crate::index::{Index, IndexBytes, compute_prefix_end};
use crate::log::{Log, Record, ScanItem};
use crate::{Result, StoreError};

pub(super) struct Tables {
    pub log: Log,
    pub index: Index,
    /// Set when a record that the index refers to is damaged.
    pub needs_rebuild: AtomicBool,
    /// False while no change has been restamped, which saves a lookup in each read.
    pub has_restamps: AtomicBool,
    /// The value of `keys::BACKLOG_END_KEY`, or `u64::MAX` while there is none.
    pub backlog_end: AtomicU64,
    /// The sum of all `HeadReservation`s.
    pub reserved_head_count: AtomicU64,
    pub branches: RwLock<BranchTable>,
}

/// A version's record, with the first record of its change if that is another one.
pub(super) struct VersionRecord {
    record: Record,
    change_record: Option<Record>,
}

/// A decoded `VersionRecord`.
pub(super) struct StoredVersion<'a> {
    pub address: u64,
    pub change_address: u64,
    pub header: StoredHeader<'a>,
    pub entry_index: usize,
    pub entry: StoredEntry<'a>,
}

impl StoredVersion<'_> {
    pub fn compute_id(&self) -> VersionId {
        self.header.id.get_version_id(self.entry_index)
    }
}

impl VersionRecord {
    fn parse(&self) -> Option<StoredVersion<'_>> {
        let address = self.record.address;
        let (change_address, header, entry_index, entry) =
            match Payload::parse(&self.record.payload)? {
                Payload::Change(header, entry) => (address, header, 0, entry),
                Payload::Entry { entry_index, entry, .. } => {
                    let change_record = self.change_record.as_ref()?;
                    let Payload::Change(header, _) = Payload::parse(&change_record.payload)? else {
                        return None;
                    };
                    (change_record.address, header, entry_index, entry)
                }
                _ => return None,
            };
        Some(StoredVersion { address, change_address, header, entry_index, entry })
    }
}

/// The result of looking up a version id.
pub(super) enum Lookup<T> {
    Found(T),
    Absent { is_prefix_taken: bool },
}

impl<T> Lookup<T> {
    pub fn into_option(self) -> Option<T> {
        match self {
            Self::Found(value) => Some(value),
            Self::Absent { .. } => None,
        }
    }
}

impl Tables {
    pub fn report_damage(&self, cause: String) -> StoreError {
        self.needs_rebuild.store(true, Ordering::Relaxed);
        StoreError::NeedsRecovery(cause)
    }

    /// Turns a failed decode of checksummed bytes into an error that leads to a rebuild.
    pub fn require<T>(&self, decoded: Option<T>) -> Result<T> {
        decoded.ok_or_else(|| self.report_damage("the catalog's index and log disagree".into()))
    }

    pub fn get_number(&self, key: &[u8]) -> Result<Option<u64>> {
        let value = self.index.get(key)?;
        value.map(|value| self.require(Reader::new(&value).read_varint())).transpose()
    }

    /// Reads a record that the index refers to.
    pub fn read_record(&self, address: u64) -> Result<Record> {
        self.log.read_record(address).map_err(|error| match error {
            StoreError::Corrupt(_) | StoreError::NotFound => {
                self.report_damage(format!("the catalog's record at address={address} is damaged"))
            }
            error => error,
        })
    }

    /// Passes the version at `address` to `visit`.
    pub fn visit_version<T>(
        &self,
        address: u64,
        visit: impl FnOnce(StoredVersion) -> Result<T>,
    ) -> Result<T> {
        let mut records = VersionRecord { record: self.read_record(address)?, change_record: None };
        if let Some(distance) = Payload::parse_distance(&records.record.payload) {
            records.change_record =
                Some(self.read_record(self.require(address.checked_sub(distance))?)?);
        }
        visit(self.require(records.parse())?)
    }

    /// Passes the version with `id`, if it is stored, to `visit`.
    pub fn find_version<T>(
        &self,
        id: VersionId,
        mut visit: impl FnMut(StoredVersion) -> Result<T>,
    ) -> Result<Lookup<T>> {
        let mut is_prefix_taken = false;
        for create_key in [keys::create_id_prefix_key, keys::create_full_id_key] {
            let Some(address) = self.get_number(&create_key(id))? else { break };
            let visit_match = |version: StoredVersion| {
                (version.compute_id() == id).then(|| visit(version)).transpose()
            };
            if let Some(output) = self.visit_version(address, visit_match)? {
                return Ok(Lookup::Found(output));
            }
            is_prefix_taken = true;
        }
        Ok(Lookup::Absent { is_prefix_taken })
    }

    pub fn get_stamp(&self, version: &StoredVersion) -> Result<Stamp> {
        if self.has_restamps.load(Ordering::Acquire)
            && let Some(value) =
                self.index.get(&keys::create_restamp_key(version.change_address))?
        {
            return self.require(read_stamp(&mut Reader::new(&value)));
        }
        Ok(version.header.get_original_stamp())
    }

    pub fn read_change_key(&self, change_address: u64) -> Result<(ChangeId, Stamp)> {
        self.visit_version(change_address, |version| {
            Ok((version.header.id, self.get_stamp(&version)?))
        })
    }

    pub fn build_version(
        &self,
        id: VersionId,
        version: &StoredVersion,
        likely_path: Option<&FilePath>,
    ) -> Result<Version> {
        let entry = self.require(version.entry.to_entry(likely_path))?;
        Ok(Version {
            id,
            file_id: self.get_entry_file_id(version.address, id, &entry)?,
            change_id: version.header.id,
            entry,
            author: version.header.author.into(),
            message: deltastore_model::intern_message(version.header.message),
            authored_time_us: version.header.authored_time_us,
            stamp: self.get_stamp(version)?,
        })
    }

    pub fn read_version(&self, address: u64, likely_path: Option<&FilePath>) -> Result<Version> {
        self.visit_version(address, |version| {
            self.build_version(version.compute_id(), &version, likely_path)
        })
    }

    pub fn get_file_state(&self, path: &FilePath) -> Result<Option<FileState>> {
        let value = self.index.get(&keys::create_file_key(path.get_folded()))?;
        value.map(|value| self.require(FileState::parse(&value))).transpose()
    }

    /// Returns up to `limit` states of a file, newest first, whose versions start before `as_of`.
    pub fn list_file_states(
        &self,
        current: FileState,
        as_of: u64,
        limit: usize,
    ) -> Result<Vec<FileState>> {
        let (first_address, latest_address) = (current.first_address, current.get_latest_address());
        let mut states = Vec::new();
        if latest_address < as_of && limit > 0 {
            states.push(current);
        }
        // States that were superseded after `current` was read are left out.
        let end = as_of.min(latest_address);
        if end > first_address && states.len() < limit {
            let first_key = keys::create_history_key(first_address, end - 1);
            let end_key = compute_prefix_end(&keys::create_history_prefix(first_address));
            let parse_state = |(key, value): &(IndexBytes, IndexBytes)| {
                FileState::parse_heads(first_address, keys::parse_history_key(key)?, value)
            };
            for entry in self.index.scan(&first_key, end_key.as_deref(), limit - states.len())? {
                states.push(self.require(parse_state(&entry))?);
            }
        }
        Ok(states)
    }

    /// Returns a file's state at the sequence `as_of`, or `None` if it did not exist yet.
    pub fn rewind_file_state(&self, current: FileState, as_of: u64) -> Result<Option<FileState>> {
        if current.get_latest_address() < as_of {
            return Ok(Some(current));
        }
        Ok(self.list_file_states(current, as_of, 1)?.pop())
    }

    /// Passes the records that start in `range` to `visit` until it breaks, and returns the address
    /// at which to continue. Damage that no replay has skipped yet is an error.
    pub fn scan_records(
        &self,
        range: Range<u64>,
        mut visit: impl FnMut(&Record) -> Result<ControlFlow<()>>,
    ) -> Result<u64> {
        for item in self.log.scan(range.clone()) {
            match item? {
                ScanItem::Record(record) => {
                    if visit(&record)?.is_break() {
                        return Ok(record.end.min(range.end));
                    }
                }
                ScanItem::Damage(damage) | ScanItem::Gap(damage) => {
                    // A forged or stale cursor can point into a valid record.
                    if !self.is_known_damage(&damage)?
                        && (damage.start > range.start || self.log.is_boundary(range.start)?)
                    {
                        return Err(self.report_damage(format!(
                            "the catalog's log is damaged at addresses={damage:?}"
                        )));
                    }
                }
            }
        }
        Ok(range.end)
    }

    /// Returns whether a replay has skipped `damage`. A scan may start inside the skipped range.
    fn is_known_damage(&self, damage: &Range<u64>) -> Result<bool> {
        let key = keys::create_damage_key(damage.start);
        if self.get_number(&key)? == Some(damage.end) {
            return Ok(true);
        }
        let rows = self.index.scan(&keys::create_damage_key(0), Some(&key), usize::MAX)?;
        Ok(rows.last().is_some_and(|(_, end)| *end == keys::encode_number(damage.end)))
    }

    /// Like `scan_records`, for the entries of the changes that are applied.
    pub fn scan_entries(
        &self,
        range: Range<u64>,
        mut visit: impl FnMut(u64, StoredEntry) -> Result<ControlFlow<()>>,
    ) -> Result<u64> {
        let loss_end = self.get_number(keys::LOSS_KEY)?.unwrap_or(0);
        self.scan_records(range, |record| {
            match Payload::parse(&record.payload).and_then(Payload::into_entry) {
                Some(entry)
                    if record.address >= loss_end || self.is_applied(record.address, &entry)? =>
                {
                    visit(record.address, entry)
                }
                _ => Ok(ControlFlow::Continue(())),
            }
        })
    }

    /// Returns false for an intact record of a change that lost another record or a parent.
    fn is_applied(&self, address: u64, entry: &StoredEntry) -> Result<bool> {
        let Some(path) = entry.parse_path() else { return Ok(false) };
        let Some(current) = self.get_file_state(&path)? else { return Ok(false) };
        let state = self.rewind_file_state(current, address + 1)?;
        Ok(state.is_some_and(|state| state.get_latest_address() == address))
    }
}
