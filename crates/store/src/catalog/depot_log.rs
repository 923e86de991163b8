//! The chosen entries of each partition's depot log, and their effect on the index.
//!
//! The effect depends only on the entries, so every replica derives the same numbers and locks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use deltastore_model::{ChangeId, LogEntry, LogHead, LogOperation, Partition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::numbers::DepotState;
use super::record::{self, Payload};
use super::tables::Tables;
use super::unnumbered::QueueCursor;
use super::writer::Writer;
use super::{Catalog, keys};
use crate::Result;
use crate::index::{IndexBatch, IndexBytes};

/// The most entries that `list_log_entries` returns.
const PAGE_LENGTH_MAX: usize = 8192;

/// The result of applying an entry. Only `Stored` changes anything.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AppliedEntry {
    /// The log has an entry at that index, now or from an earlier call.
    Stored,
    MissingEntries,
    MissingChanges(Vec<ChangeId>),
    /// The entry extends another log than this one.
    Diverged,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct PartitionState {
    head: LogHead,
    pub numbered_count: u64,
    pub cursor: QueueCursor,
}

/// The writes of one entry, which its later operations read.
pub(super) struct Transaction<'a> {
    pub tables: &'a Tables,
    /// Writes that the entry does not read again.
    pub batch: IndexBatch,
    values: BTreeMap<IndexBytes, Option<IndexBytes>>,
    /// Most operations change one of these, so they are encoded only once.
    pub depots: BTreeMap<String, DepotState>,
    /// The changes that this entry has numbered.
    pub numbered_addresses: BTreeSet<u64>,
}

pub(super) fn encode_value(value: &impl Serialize) -> IndexBytes {
    postcard::to_extend(value, IndexBytes::new()).expect("index values are serializable")
}

impl Transaction<'_> {
    pub fn get_value<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        match self.values.get(key) {
            Some(value) => value.as_ref().map(|bytes| self.tables.decode_value(bytes)).transpose(),
            None => self.tables.get_value(key),
        }
    }

    pub fn put_value(&mut self, key: IndexBytes, value: &impl Serialize) {
        self.values.insert(key, Some(encode_value(value)));
    }

    pub fn delete_value(&mut self, key: IndexBytes) {
        self.values.insert(key, None);
    }

    fn commit_writes(mut self, log_end: u64) {
        for (key, value) in &self.values {
            match value {
                Some(value) => self.batch.put(key, value),
                None => self.batch.delete(key),
            }
        }
        for (depot, state) in &self.depots {
            self.batch.put(&keys::create_depot_key(depot), &encode_value(state));
        }
        self.tables.index.write(self.batch, log_end);
    }
}

impl Tables {
    pub(super) fn decode_value<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T> {
        self.require(postcard::from_bytes(bytes).ok())
    }

    pub(super) fn get_value<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        self.index.get(key)?.map(|bytes| self.decode_value(&bytes)).transpose()
    }

    pub(super) fn get_partition_state(&self, partition: Partition) -> Result<PartitionState> {
        Ok(self.get_value(&keys::create_partition_key(partition))?.unwrap_or_default())
    }

    fn list_missing_changes(&self, ids: impl Iterator<Item = ChangeId>) -> Result<Vec<ChangeId>> {
        let mut missing_ids = Vec::new();
        for id in ids {
            if self.find_version(id.get_version_id(0), |_| Ok(()))?.into_option().is_none() {
                missing_ids.push(id);
            }
        }
        Ok(missing_ids)
    }
}

impl Writer<'_> {
    /// Indexes `entry` if it is the next of `partition`. `append` logs it, and returns its address
    /// and its end.
    pub(super) fn commit_log_entry(
        &self,
        partition: Partition,
        entry: &LogEntry,
        append: impl FnOnce() -> Result<(u64, u64)>,
    ) -> Result<AppliedEntry> {
        let tables = &self.catalog.tables;
        let mut state = tables.get_partition_state(partition)?;
        if entry.previous != state.head {
            return Ok(match entry.previous.length.cmp(&state.head.length) {
                std::cmp::Ordering::Less => AppliedEntry::Stored,
                std::cmp::Ordering::Equal => AppliedEntry::Diverged,
                std::cmp::Ordering::Greater => AppliedEntry::MissingEntries,
            });
        }
        let (batch, values, depots, numbered_addresses) = Default::default();
        let mut transaction = Transaction { tables, batch, values, depots, numbered_addresses };
        let mut new_branch = None;
        for operation in &entry.operations {
            match operation {
                LogOperation::Number { id, time_us } => {
                    let Some(change) = tables.locate_change(*id)? else {
                        let missing_ids = tables.list_missing_changes(entry.list_change_ids())?;
                        return Ok(AppliedEntry::MissingChanges(missing_ids));
                    };
                    let is_new = transaction.number_change(partition, &change, *time_us)?;
                    state.numbered_count += u64::from(is_new);
                }
                LogOperation::Close { depot, time_us } => {
                    transaction.close_depot(depot, *time_us)?
                }
                LogOperation::Reserve { depot, last_number, time_us } => {
                    transaction.reserve_numbers(depot, *last_number, *time_us)?
                }
                LogOperation::Unlist { depot, time_us } => {
                    let state = transaction.load_depot(depot)?;
                    if state.last.number == 0 {
                        state.unlisted_time_us = state.unlisted_time_us.max(Some(*time_us));
                    }
                }
                LogOperation::Branch { branch, time_us, .. }
                | LogOperation::RestoreBranch { branch, time_us, .. } => {
                    let depot_partition =
                        self.catalog.get_partition(branch.destination.get_depot());
                    if entry.get_branch().is_some() && depot_partition == partition {
                        let log = (partition, entry.compute_head());
                        new_branch = transaction.prepare_branch(log, operation, *time_us)?;
                    }
                }
                LogOperation::RestoreMerge { id, merge, .. } => {
                    if let Some(change) = tables.locate_change(*id)?
                        && let Some(number) = tables.get_change_number(change.address)?
                    {
                        transaction.put_merge(merge, number);
                    }
                }
                LogOperation::Lock { request, time_us } => {
                    transaction.apply_lock_request(request, *time_us)?;
                }
            }
        }
        state.head = entry.compute_head();
        state.cursor = tables.advance_cursor(partition, state.cursor)?;
        transaction.put_value(keys::create_partition_key(partition), &state);
        let (address, end) = append()?;
        if let Some(branch) = new_branch {
            transaction.create_branch(branch, address..end);
        }
        let entry_key = keys::create_log_entry_key(partition, entry.previous.length);
        transaction.put_value(entry_key, &address);
        transaction.commit_writes(end);
        Ok(AppliedEntry::Stored)
    }
}

impl Catalog {
    /// Applies a chosen entry. It is visible at once and as a whole, and durable after `sync`.
    pub fn apply_log_entry(&self, partition: Partition, entry: &LogEntry) -> Result<AppliedEntry> {
        let _session = self.enter_session()?;
        let mut writer = self.lock_writer();
        writer.prepare_append()?;
        writer.commit_log_entry(partition, entry, || {
            let appended =
                self.tables.log.append(&[&record::encode_log_entry(partition, entry)])?;
            Ok((appended.address, appended.end))
        })
    }

    pub fn get_log_head(&self, partition: Partition) -> Result<LogHead> {
        let _session = self.enter_session()?;
        Ok(self.tables.get_partition_state(partition)?.head)
    }

    /// Returns the entries from `start_index` on, up to the one that exceeds `byte_budget`.
    pub fn list_log_entries(
        &self,
        partition: Partition,
        start_index: u64,
        byte_budget: usize,
    ) -> Result<Vec<LogEntry>> {
        self.list_log_range(partition, start_index..u64::MAX, byte_budget)
    }

    /// Like `list_log_entries`, for the entries with `indexes`.
    pub fn list_log_range(
        &self,
        partition: Partition,
        indexes: Range<u64>,
        byte_budget: usize,
    ) -> Result<Vec<LogEntry>> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let [start, end] =
            [indexes.start, indexes.end].map(|index| keys::create_log_entry_key(partition, index));
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for (_, address) in tables.index.scan(&start, Some(&end), PAGE_LENGTH_MAX)? {
            let payload = tables.read_record(tables.decode_value(&address)?)?.payload;
            let Some(Payload::LogEntry { entry, .. }) = Payload::parse(&payload) else {
                return tables.require(None);
            };
            entries.push(entry);
            byte_count += payload.len();
            if byte_count > byte_budget {
                break;
            }
        }
        Ok(entries)
    }

    /// Returns those of `ids` that are not stored.
    pub fn list_missing_changes(&self, ids: &[ChangeId]) -> Result<Vec<ChangeId>> {
        let _session = self.enter_session()?;
        self.tables.list_missing_changes(ids.iter().copied())
    }
}
