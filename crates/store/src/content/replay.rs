//! The effect of each log record on the index, when it is appended and when it is replayed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use deltastore_model::StorageKey;

use super::record::*;
use super::retention::read_retained_entries;
use super::slots::{SlotSummary, encode_slot_key};
use super::storage::{Storage, read_key_values, read_next_entry, read_value};
use crate::index::IndexBatch;
use crate::log::{Appended, Record, ScanItem};
use crate::replay::replay_log;
use crate::{Result, StoreError};

const RECENT_PREFIX_COUNT: usize = 8;

/// The index changes of one record. `prepare` does all lookups and `commit` cannot fail.
pub struct Update<'a> {
    storage: &'a Storage,
    batch: IndexBatch,
    totals: Totals,
    /// The slot of the record, if it changes contents.
    slot: Option<(u16, SlotSummary)>,
    /// New garbage totals by segment start.
    garbage_bytes: BTreeMap<u64, u64>,
    /// False for a tombstone that compaction has moved.
    is_new_tombstone: bool,
    /// Whether the record makes garbage of a delta whose base is purged.
    needs_erasure: bool,
}

impl<'a> Update<'a> {
    pub fn new(storage: &'a Storage, slot: Option<(u16, SlotSummary)>) -> Self {
        Self {
            storage,
            batch: IndexBatch::default(),
            totals: storage.get_totals(),
            slot,
            garbage_bytes: BTreeMap::new(),
            is_new_tombstone: false,
            needs_erasure: false,
        }
    }

    pub fn prepare(storage: &'a Storage, record: &LogRecord) -> Result<Self> {
        let slot = match *record {
            LogRecord::Content { id: ContentId { key, .. }, .. }
            | LogRecord::Tombstone { id: ContentId { key, .. } }
            | LogRecord::Drop { key, .. } => {
                let summary = read_value(&storage.index, &encode_slot_key(key.get_slot()))?;
                Some((key.get_slot(), summary.unwrap_or_default()))
            }
            LogRecord::Metadata { .. } | LogRecord::Damage | LogRecord::Retained { .. } => None,
        };
        let mut update = Self::new(storage, slot);
        match *record {
            LogRecord::Content { id, header } => update.prepare_content(id, &header)?,
            LogRecord::Drop { key, before } => update.prepare_drop(key, before)?,
            LogRecord::Metadata { name } => update.discard_metadata(&encode_metadata_key(name))?,
            LogRecord::Damage => {}
            LogRecord::Tombstone { id } => update.prepare_tombstone(id)?,
            LogRecord::Retained { id, previous_address, .. } => {
                let index_key = id.encode_retained_key(previous_address);
                if let Some(entry) = read_value::<Entry>(&storage.index, &index_key)? {
                    update.delete_retained(&entry);
                    update.add_garbage(entry.address, entry.get_record_bytes())?;
                }
            }
        }
        Ok(update)
    }

    pub fn commit(mut self, record: &LogRecord, body: &[u8], at: Appended) {
        let address = at.address;
        match *record {
            LogRecord::Content { id, header } => {
                let value = Entry::new(id, header, at).get_index_value();
                self.batch.put(&id.encode_index_key(), &encode_value(&value));
                self.count_content(id, &header, 1);
            }
            LogRecord::Metadata { name } => {
                let record_bytes = at.end - address;
                let metadata = Metadata { address, record_bytes, value: body.to_vec() };
                self.batch.put(&encode_metadata_key(name), &encode_value(&metadata));
            }
            LogRecord::Tombstone { id } if self.is_new_tombstone => {
                self.batch.put(&id.encode_tombstone_key(), &[]);
            }
            LogRecord::Retained { id, header, .. } => {
                self.retain_entry(&Entry::new(id, header, at))
            }
            LogRecord::Drop { .. } | LogRecord::Damage | LogRecord::Tombstone { .. } => {}
        }
        if self.is_new_tombstone || self.needs_erasure {
            self.batch.put(ERASURE_KEY, &encode_value(&address));
        }
        self.write_index(at.end);
    }

    pub fn write_index(mut self, log_end: u64) {
        for (segment_start, garbage_bytes) in &self.garbage_bytes {
            let index_key = encode_number_key(GARBAGE_TAG, *segment_start);
            self.batch.put(&index_key, &encode_value(garbage_bytes));
        }
        if let Some((slot, summary)) = self.slot {
            summary.write_row(slot, &mut self.batch);
        }
        self.batch.put(TOTALS_KEY, &encode_value(&self.totals));
        let storage = self.storage;
        storage.index.write(self.batch, log_end);
        *storage.totals.lock() = self.totals;
        if !self.garbage_bytes.is_empty() {
            storage.has_new_garbage.store(true, Ordering::SeqCst);
        }
    }

    fn prepare_content(&mut self, id: ContentId, header: &Header) -> Result<()> {
        let index = &self.storage.index;
        let previous = read_value::<IndexValue>(index, &id.encode_index_key())?;
        let previous = previous.and_then(|value| value.into_entry(id));
        match previous {
            // Compaction has moved the record, which keeps its attachment.
            Some(entry) if entry.header == *header => self.discard_entry(&entry)?,
            Some(entry) => self.supersede_entry(&entry)?,
            None => {}
        }
        // A record that compaction has moved is not rebuilt again.
        let is_deferred = header.flags.is_deferred && previous.is_none();
        if is_deferred && index.get(&id.encode_deferred_key())?.is_none() {
            let count: u64 = read_value(index, DEFERRED_COUNT_KEY)?.unwrap_or(0);
            self.batch.put(&id.encode_deferred_key(), &[]);
            self.batch.put(DEFERRED_COUNT_KEY, &encode_value(&(count + 1)));
        }
        let state_key = encode_state_key(id.key);
        let mut state = read_value::<KeyState>(index, &state_key)?.unwrap_or_default();
        if header.ordinal >= state.next_ordinal {
            state.next_ordinal = header.ordinal.saturating_add(1);
            state.recent_prefixes.retain(|prefix| *prefix != id.prefix);
            state.recent_prefixes.truncate(RECENT_PREFIX_COUNT - 1);
            state.recent_prefixes.insert(0, id.prefix);
            self.batch.put(&state_key, &encode_value(&state));
        }
        Ok(())
    }

    fn prepare_drop(&mut self, key: StorageKey, before: u64) -> Result<()> {
        let mut has_survivor = false;
        for (id, value) in read_key_values(&self.storage.index, key)? {
            if value.get_address() >= before {
                has_survivor = true;
                continue;
            }
            self.batch.delete(&id.encode_index_key());
            if let Some(entry) = value.into_entry(id) {
                self.supersede_entry(&entry)?;
            }
        }
        if !has_survivor {
            self.batch.delete(&encode_state_key(key));
        }
        Ok(())
    }

    fn prepare_tombstone(&mut self, id: ContentId) -> Result<()> {
        let (index, index_key) = (&self.storage.index, id.encode_index_key());
        self.is_new_tombstone = index.get(&id.encode_tombstone_key())?.is_none();
        for prefix in [id.encode_retained_prefix(), id.encode_retained_delta_prefix()] {
            for entry in read_retained_entries(index, &prefix)? {
                self.delete_retained(&entry);
                self.add_garbage(entry.address, entry.get_record_bytes())?;
                self.discard_attachment(entry.header.attachment);
            }
        }
        let Some(value) = read_value::<IndexValue>(index, &index_key)? else { return Ok(()) };
        self.batch.delete(&index_key);
        if let Some(entry) = value.into_entry(id) {
            self.discard_entry(&entry)?;
            self.discard_attachment(entry.header.attachment);
        }
        Ok(())
    }

    /// Reserves the id of the base of a replayed record, in case that no record for it follows.
    fn reserve_base(&mut self, id: ContentId, header: &Header, address: u64) -> Result<()> {
        let Some(prefix) = header.base else { return Ok(()) };
        let (index, base_id) = (&self.storage.index, ContentId { key: id.key, prefix });
        let index_key = base_id.encode_index_key();
        if index.get(&index_key)?.is_none() && index.get(&base_id.encode_tombstone_key())?.is_none()
        {
            let ordinal = header.ordinal.saturating_sub(1);
            let value = IndexValue::MissingBase { address, ordinal };
            self.batch.put(&index_key, &encode_value(&value));
        }
        Ok(())
    }

    fn count_content(&mut self, id: ContentId, header: &Header, sign: i64) {
        self.totals.count_content(header, sign);
        if let Some((_, summary)) = &mut self.slot {
            summary.count_content(id, header.stored_bytes, sign);
        }
    }

    /// Removes the current `entry` from the contents. A delta discloses its base, so one whose base
    /// is purged is never retained.
    fn supersede_entry(&mut self, entry: &Entry) -> Result<()> {
        let tombstone_key = entry.get_base_id().map(ContentId::encode_tombstone_key);
        let tombstone = tombstone_key.map(|index_key| self.storage.index.get(&index_key));
        let has_purged_base = tombstone.transpose()?.flatten().is_some();
        self.needs_erasure |= has_purged_base;
        if self.storage.retains_superseded && !has_purged_base {
            self.count_content(entry.id, &entry.header, -1);
            self.retain_entry(entry);
            return Ok(());
        }
        self.discard_attachment(entry.header.attachment);
        self.discard_entry(entry)
    }

    fn retain_entry(&mut self, entry: &Entry) {
        self.storage.may_have_retained.store(true, Ordering::SeqCst);
        let value = encode_value(entry);
        entry.list_retained_keys().for_each(|index_key| self.batch.put(&index_key, &value));
    }

    fn delete_retained(&mut self, entry: &Entry) {
        entry.list_retained_keys().for_each(|index_key| self.batch.delete(&index_key));
    }

    pub fn release_entry(&mut self, entry: &Entry) -> Result<()> {
        self.delete_retained(entry);
        // If damage has removed the record that replaced it, an earlier copy of this one is current.
        let current = read_value::<IndexValue>(&self.storage.index, &entry.id.encode_index_key())?;
        let current = current.and_then(|value| value.into_entry(entry.id));
        if current.is_none_or(|current| current.header.attachment != entry.header.attachment) {
            self.discard_attachment(entry.header.attachment);
        }
        self.add_garbage(entry.address, entry.get_record_bytes())
    }

    fn discard_entry(&mut self, entry: &Entry) -> Result<()> {
        self.count_content(entry.id, &entry.header, -1);
        self.add_garbage(entry.address, entry.get_record_bytes())
    }

    fn discard_attachment(&mut self, attachment: Option<Attachment>) {
        if let Some(attachment) = attachment {
            self.batch.put(&encode_number_key(OBSOLETE_TAG, attachment.id), &[]);
        }
    }

    fn discard_metadata(&mut self, index_key: &[u8]) -> Result<()> {
        let Some(metadata) = read_value::<Metadata>(&self.storage.index, index_key)? else {
            return Ok(());
        };
        self.batch.delete(index_key);
        self.add_garbage(metadata.address, metadata.record_bytes)
    }

    fn add_garbage(&mut self, address: u64, record_bytes: u64) -> Result<()> {
        let segment_start = match self.storage.log.locate(address) {
            Ok(range) => address - range.offset,
            // The garbage key of a removed segment is deleted by the next compaction.
            Err(StoreError::NotFound) => address,
            Err(error) => return Err(error),
        };
        let total = match self.garbage_bytes.get(&segment_start) {
            Some(total) => *total,
            None => {
                let index_key = encode_number_key(GARBAGE_TAG, segment_start);
                read_value(&self.storage.index, &index_key)?.unwrap_or(0)
            }
        };
        self.garbage_bytes.insert(segment_start, total + record_bytes);
        Ok(())
    }
}

impl Storage {
    /// Brings the index up to the end of the log. The caller has exclusive access.
    pub(super) fn update_index(&self) -> Result<()> {
        let loss_count = self.get_totals().loss_count;
        if self.index.get_log_end() > self.log.get_end() {
            self.index.clear()?;
            self.mark_loss(0);
        }
        match self.replay_tail(loss_count) {
            Err(StoreError::NeedsRecovery(_)) => {
                self.index.clear()?;
                self.replay_tail(loss_count)
            }
            result => result,
        }
    }

    fn replay_tail(&self, loss_count_min: u64) -> Result<()> {
        let mut totals = read_value::<Totals>(&self.index, TOTALS_KEY)?.unwrap_or_default();
        totals.loss_count = totals.loss_count.max(loss_count_min);
        *self.totals.lock() = totals;
        self.add_absent_slot_summaries()?;
        replay_log(&self.log, &self.index, &mut |item| {
            match item {
                ScanItem::Record(record) => self.replay_record(&record)?,
                ScanItem::Damage(_) => self.mark_loss(self.index.get_log_end()),
                ScanItem::Gap(_) => {}
            }
            Ok(())
        })?;
        if self.index.get(LOSS_KEY)?.is_some() {
            self.count_loss()?;
        }
        let has_retained = !self.index.scan_prefix(&[RETAINED_TAG], 1)?.is_empty();
        self.may_have_retained.store(has_retained, Ordering::SeqCst);
        Ok(())
    }

    fn replay_record(&self, stored: &Record) -> Result<()> {
        let decoded = LogRecord::decode(&stored.payload);
        let Some((record, body)) = decoded.filter(|(record, _)| *record != LogRecord::Damage)
        else {
            self.mark_loss(stored.end);
            return Ok(());
        };
        let mut update = Update::prepare(self, &record)?;
        if let LogRecord::Content { id, header } = &record {
            update.reserve_base(*id, header, stored.address)?;
        }
        let Record { address, payload_address, end, .. } = *stored;
        update.commit(&record, body, Appended { address, payload_address, end });
        Ok(())
    }

    /// The mark is in the index, so that it survives a crash after a checkpoint in mid-replay.
    fn mark_loss(&self, log_end: u64) {
        let mut batch = IndexBatch::default();
        batch.put(LOSS_KEY, &[]);
        self.index.write(batch, log_end);
    }

    /// Returns the attachments whose records were lost.
    pub(super) fn list_orphaned_attachments(&self) -> Result<BTreeSet<u64>> {
        let mut attachment_ids = BTreeSet::from_iter(self.log.list_attachments()?);
        let mut after = None;
        while !attachment_ids.is_empty()
            && let Some(entry) = read_next_entry(&self.index, after)?
        {
            if let Some(attachment) = entry.header.attachment {
                attachment_ids.remove(&attachment.id);
            }
            after = Some(entry.id);
        }
        for entry in read_retained_entries(&self.index, &[RETAINED_TAG])? {
            entry.header.attachment.inspect(|attachment| _ = attachment_ids.remove(&attachment.id));
        }
        Ok(attachment_ids)
    }

    /// Removes all metadata values, which may describe contents that were lost.
    fn count_loss(&self) -> Result<()> {
        let mut update = Update::new(self, None);
        for (index_key, _) in self.index.scan_prefix(&[METADATA_TAG], usize::MAX)? {
            update.discard_metadata(&index_key)?;
        }
        for attachment_id in self.list_orphaned_attachments()? {
            update.batch.put(&encode_number_key(OBSOLETE_TAG, attachment_id), &[]);
        }
        update.totals.loss_count += 1;
        update.batch.delete(LOSS_KEY);
        update.write_index(self.index.get_log_end());
        Ok(())
    }
}
