//! The content log and its index: lookups, and appends that keep both consistent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use deltastore_model::StorageKey;
use deltastore_runtime::Disk;
use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard};
use serde::de::DeserializeOwned;

use super::ContentOptions;
use super::encodings::EncodingHistory;
use super::record::*;
use super::replay::Update;
use super::trailer::check_trailer;
use crate::index::{Index, IndexBatch, IndexOptions};
use crate::log::{Appended, Log, SegmentRange, SyncedAttachment};
use crate::{Blob, Result, StoreError};

pub const FILE_PREFIX: &str = "content";

/// No two stores share an epoch, so an insert never takes over the spool of another store.
static NEXT_EPOCH: AtomicU64 = AtomicU64::new(0);

/// The result of the last recovery.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum RecoveryState {
    #[default]
    Complete,
    /// The index agrees with the synced part of the log, whose truncation to that part has failed.
    ReadOnly,
    /// The index may be ahead of the log or behind it.
    Failed,
}

pub struct Storage {
    pub log: Log,
    pub index: Index,
    /// Held over an append and its index write, so that the index sees records in log order.
    writer: Mutex<()>,
    /// Write-locked by `recover`, during which the index shows an old state.
    recovery: RwLock<RecoveryState>,
    /// Replaced by `recover`, which can reuse addresses.
    epoch: AtomicU64,
    pub totals: Mutex<Totals>,
    /// Set when a record or an attachment becomes garbage.
    pub has_new_garbage: AtomicBool,
    /// Cleared by a listing that finds no retained encoding, so that the next reads no index.
    pub may_have_retained: AtomicBool,
    pub read_bytes: Arc<AtomicU64>,
    /// Whether the log is on another disk than the index, which is then expected to rotate.
    pub is_log_separate: bool,
    pub retains_superseded: bool,
    pub(super) history: EncodingHistory,
}

impl Storage {
    pub fn open(
        disk: Arc<dyn Disk>,
        index_disk: Arc<dyn Disk>,
        index_prefix: &str,
        options: &ContentOptions,
    ) -> Result<Self> {
        let index_options = IndexOptions {
            cache_bytes: options.index_cache_bytes,
            memtable_bytes: options.memtable_bytes,
            needs_filter: |_| true,
        };
        let is_log_separate = !Arc::ptr_eq(&disk, &index_disk);
        let index = Index::open(index_disk, index_prefix, index_options)?;
        let log = Log::open(disk, FILE_PREFIX, options.segment_bytes, index.get_log_end())?
            .with_padding_limit(options.padding_bytes_max);
        let storage = Self {
            log,
            index,
            writer: Mutex::default(),
            recovery: RwLock::default(),
            epoch: NEXT_EPOCH.fetch_add(1, Ordering::Relaxed).into(),
            totals: Mutex::default(),
            has_new_garbage: AtomicBool::new(true),
            may_have_retained: AtomicBool::new(false),
            read_bytes: Arc::default(),
            is_log_separate,
            retains_superseded: options.retains_superseded,
            history: EncodingHistory::default(),
        };
        storage.update_index()?;
        Ok(storage)
    }

    pub fn recover(&self) -> Result<()> {
        let mut state = self.recovery.write();
        self.epoch.store(NEXT_EPOCH.fetch_add(1, Ordering::Relaxed), Ordering::SeqCst);
        self.has_new_garbage.store(true, Ordering::SeqCst);
        // The log ends at its synced part even if this fails.
        let log_result = self.log.recover();
        let index_result = if log_result.is_ok() {
            self.index.recover()
        } else {
            self.index.discard_memtables();
            Ok(())
        };
        let index_result = index_result.and_then(|()| self.update_index());
        *state = match (&log_result, &index_result) {
            (Ok(()), Ok(())) => RecoveryState::Complete,
            (Err(_), Ok(())) => RecoveryState::ReadOnly,
            (_, Err(_)) => RecoveryState::Failed,
        };
        let result = log_result.and(index_result);
        // Every checkpoint, removal and acknowledgement syncs the log first.
        result.inspect_err(|error| self.log.refuse_writes(format!("the recovery failed: {error}")))
    }

    /// Fails instead of waiting for a recovery, because a rebuild of the index can take minutes.
    pub fn exclude_recovery(&self) -> Result<RwLockReadGuard<'_, RecoveryState>> {
        let state = self.recovery.try_read().ok_or_else(|| {
            let message = "the content store is recovering";
            StoreError::Io(std::io::Error::new(std::io::ErrorKind::ResourceBusy, message))
        })?;
        if *state == RecoveryState::Failed {
            return Err(StoreError::NeedsRecovery("the last recovery failed".into()));
        }
        Ok(state)
    }

    /// Like `exclude_recovery`, for an operation that changes the log or the index.
    pub fn require_writable(&self) -> Result<RwLockReadGuard<'_, RecoveryState>> {
        let state = self.exclude_recovery()?;
        if *state == RecoveryState::ReadOnly {
            return Err(StoreError::NeedsRecovery("the log cannot be synced".into()));
        }
        Ok(state)
    }

    pub fn is_read_only(&self) -> bool {
        self.recovery.try_read().is_some_and(|state| *state == RecoveryState::ReadOnly)
    }

    pub fn get_epoch(&self) -> u64 {
        self.epoch.load(Ordering::SeqCst)
    }

    pub fn get_totals(&self) -> Totals {
        *self.totals.lock()
    }

    /// Returns the size of the segments and the index, without attachments.
    pub fn get_disk_bytes(&self) -> u64 {
        self.log.get_disk_bytes() + self.index.get_disk_bytes()
    }

    pub fn get_value<T: DeserializeOwned>(&self, index_key: &[u8]) -> Result<Option<T>> {
        let _recovery = self.exclude_recovery()?;
        read_value(&self.index, index_key)
    }

    pub fn get_index_value(&self, id: ContentId) -> Result<Option<IndexValue>> {
        self.get_value(&id.encode_index_key())
    }

    pub fn get_entry(&self, id: ContentId) -> Result<Option<Entry>> {
        Ok(self.get_index_value(id)?.and_then(|value| value.into_entry(id)))
    }

    pub fn has_tombstone(&self, id: ContentId) -> Result<bool> {
        Ok(self.get_value::<()>(&id.encode_tombstone_key())?.is_some())
    }

    pub fn get_key_state(&self, key: StorageKey) -> Result<KeyState> {
        Ok(self.get_value(&encode_state_key(key))?.unwrap_or_default())
    }

    pub fn get_metadata(&self, name: &str) -> Result<Option<Metadata>> {
        self.get_value(&encode_metadata_key(name))
    }

    pub fn list_entries(&self, key: StorageKey) -> Result<Vec<Entry>> {
        let _recovery = self.exclude_recovery()?;
        let values = read_key_values(&self.index, key)?;
        Ok(values.into_iter().filter_map(|(id, value)| value.into_entry(id)).collect())
    }

    /// Returns the first entry whose id is greater than `after`.
    pub fn find_next_entry(&self, after: Option<ContentId>) -> Result<Option<Entry>> {
        let _recovery = self.exclude_recovery()?;
        read_next_entry(&self.index, after)
    }

    pub fn find_next_key(&self, start: StorageKey) -> Result<Option<StorageKey>> {
        let _recovery = self.exclude_recovery()?;
        let rows = self.index.scan(&encode_state_key(start), Some(&[CONTENT_TAG + 1]), 1)?;
        let number = rows.first().and_then(|(index_key, _)| decode_number_key(index_key));
        Ok(number.map(|number| StorageKey(number.to_be_bytes())))
    }

    /// Asks a rotating disk for the inline links of a chain at once. Read in series, each would wait
    /// for the long reads of all other jobs.
    pub fn start_link_reads(&self, entries: &[Entry]) {
        let is_inline = |entry: &&Entry| entry.header.attachment.is_none();
        if self.is_log_separate && entries.len() > 1 {
            for entry in entries.iter().filter(is_inline) {
                if let Ok(SegmentRange { file, offset }) = self.log.locate(entry.address) {
                    file.start_read(offset..offset + entry.get_record_bytes());
                }
            }
        }
    }

    /// Reads the record of `entry` whole, checks it, and returns its body.
    pub fn read_body(&self, entry: &Entry) -> Result<Bytes> {
        let record_bytes = entry.get_record_bytes() as usize;
        let payload =
            Bytes::from(self.log.read_record_with_hint(entry.address, record_bytes)?.payload);
        self.read_bytes.fetch_add(payload.len() as u64, Ordering::Relaxed);
        match LogRecord::decode(&payload) {
            Some((LogRecord::Content { id, header }, body))
                if (id, header) == (entry.id, entry.header) =>
            {
                Ok(payload.slice_ref(body))
            }
            _ => Err(StoreError::Corrupt(format!(
                "the record at address={} is not the one that the index names",
                entry.address
            ))),
        }
    }

    /// Returns the encoding of `entry` without reading it. Only its own checksums protect it.
    pub fn open_body(&self, entry: &Entry) -> Result<Blob> {
        let (file, start) = match entry.header.attachment {
            Some(attachment) => {
                let file = self.log.open_attachment(attachment.id)?;
                check_trailer(&*file, entry.header.stored_bytes, attachment)?;
                (file, 0)
            }
            None => {
                let range = self.log.locate(entry.address)?;
                (range.file, range.offset + entry.body_offset)
            }
        };
        let read_bytes = Some(self.read_bytes.clone());
        Ok(Blob::from_file(file, start, entry.header.stored_bytes, read_bytes))
    }

    pub fn lock_writer(&self) -> Result<Writer<'_>> {
        let _recovery = self.require_writable()?;
        Ok(Writer { storage: self, _guard: self.writer.lock(), _recovery })
    }
}

pub fn read_value<T: DeserializeOwned>(index: &Index, index_key: &[u8]) -> Result<Option<T>> {
    index.get(index_key)?.map(|bytes| decode_value(&bytes)).transpose()
}

pub fn read_next_entry(index: &Index, after: Option<ContentId>) -> Result<Option<Entry>> {
    let mut start = after.map_or(vec![CONTENT_TAG], |id| id.encode_index_key().to_vec());
    loop {
        start.push(0);
        let rows = index.scan(&start, Some(&[CONTENT_TAG + 1]), 1)?;
        let Some((index_key, value)) = rows.first() else { return Ok(None) };
        if let Some(id) = ContentId::decode_index_key(index_key)
            && let Some(entry) = decode_value::<IndexValue>(value)?.into_entry(id)
        {
            return Ok(Some(entry));
        }
        start = index_key.to_vec();
    }
}

pub fn read_key_values(index: &Index, key: StorageKey) -> Result<Vec<(ContentId, IndexValue)>> {
    let rows = index.scan_prefix(&encode_state_key(key), usize::MAX)?;
    rows.iter()
        .filter_map(|(index_key, value)| Some((ContentId::decode_index_key(index_key)?, value)))
        .map(|(id, value)| Ok((id, decode_value(value)?)))
        .collect()
}

/// The exclusive right to change the store. While it is held, lookups see a stable state.
pub struct Writer<'a> {
    storage: &'a Storage,
    _guard: MutexGuard<'a, ()>,
    _recovery: RwLockReadGuard<'a, RecoveryState>,
}

impl Writer<'_> {
    pub fn append(&self, record: &LogRecord, body: &[u8]) -> Result<Appended> {
        // Every step that can fail precedes the append, so that the index never misses a record.
        let update = Update::prepare(self.storage, record)?;
        let appended = self.storage.log.append(&[&encode_value(record), body])?;
        update.commit(record, body, appended);
        Ok(appended)
    }

    /// Refuses a purged content, and a delta whose base was purged while it was encoded.
    fn check_tombstones(&self, id: ContentId, header: &Header) -> Result<()> {
        if self.storage.has_tombstone(id)? {
            return Err(StoreError::Purged);
        }
        match header.base {
            Some(prefix) if self.storage.has_tombstone(ContentId { prefix, ..id })? => {
                Err(StoreError::MissingBase)
            }
            _ => Ok(()),
        }
    }

    pub fn append_inline(&self, id: ContentId, header: Header, body: &[u8]) -> Result<Entry> {
        self.check_tombstones(id, &header)?;
        let appended = self.append(&LogRecord::Content { id, header }, body)?;
        Ok(self.record_entry(Entry::new(id, header, appended)))
    }

    /// Appends the record of a content whose encoding is in `attachment`.
    pub fn append_attached(
        &self,
        id: ContentId,
        header: Header,
        attachment: SyncedAttachment,
        checksum: [u8; 8],
    ) -> Result<Entry> {
        self.check_tombstones(id, &header)?;
        let create_header = |id| header.with_attachment(Attachment { id, checksum });
        let update = Update::prepare(self.storage, &LogRecord::Content { id, header })?;
        let encode_record = |attachment_id| {
            encode_value(&LogRecord::Content { id, header: create_header(attachment_id) })
        };
        let (appended, attachment_id) =
            self.storage.log.append_with_attachment(attachment, encode_record)?;
        let header = create_header(attachment_id);
        update.commit(&LogRecord::Content { id, header }, &[], appended);
        Ok(self.record_entry(Entry::new(id, header, appended)))
    }

    fn record_entry(&self, entry: Entry) -> Entry {
        self.storage.history.record_change(&entry);
        entry
    }

    pub fn append_drop(&self, key: StorageKey) -> Result<()> {
        self.append(&LogRecord::Drop { key, before: self.storage.log.get_end() }, &[])?;
        Ok(())
    }

    /// Makes the retained `entry` garbage without a log record. A crash can undo that.
    pub fn release_entry(&self, entry: &Entry) -> Result<()> {
        let mut update = Update::new(self.storage, None);
        update.release_entry(entry)?;
        update.write_index(self.storage.index.get_log_end());
        Ok(())
    }

    /// Sets or deletes an index key without a log record. A crash can undo that.
    pub fn write_unlogged(&self, index_key: &[u8], value: Option<&[u8]>) {
        let mut batch = IndexBatch::default();
        match value {
            Some(value) => batch.put(index_key, value),
            None => batch.delete(index_key),
        }
        self.storage.index.write(batch, self.storage.index.get_log_end());
    }
}
