//! Background maintenance: checkpoints of the index, and the release of garbage.
//!
//! Compaction appends the live records of a segment to the log again and then removes the segment.
//! A read that loses the race for the old address finds the new one in the index (`use_chain`).

mod erasure;
mod holes;

use std::ops::Range;
use std::sync::atomic::Ordering;

use super::ContentStore;
use super::chain::StoredChain;
use super::damage::is_damage;
use super::record::*;
use crate::log::{Record, ScanItem};
use crate::{Result, StoreError};

/// A segment is compacted once its garbage reaches its length divided by this.
const GARBAGE_DIVISOR: u64 = 4;
/// The active segment is sealed for compaction only if its garbage also reaches the configured
/// segment length divided by this, so that metadata updates do not seal it again and again.
const ACTIVE_GARBAGE_DIVISOR: u64 = 256;
/// Drop records and control frames never count as garbage. So a segment with less live bytes than the
/// reserve divided by this may need no space at all.
const UNCOUNTED_GARBAGE_DIVISOR: u64 = 8;
const STEP_BYTES: u64 = 4 << 20;
const ATTACHMENT_STEP_COUNT: usize = 64;
const ENTRY_STEP_COUNT: usize = 16 << 10;

#[derive(Default)]
pub struct Compaction {
    /// The segment in progress and the address of its next record.
    current: Option<(Range<u64>, u64)>,
    /// Set from the first damage in the current segment until the index was searched for its
    /// contents: the id after which that search continues.
    damage_cursor: Option<Option<ContentId>>,
    erasure: erasure::ErasureCursor,
    holes: holes::HoleCursor,
}

impl ContentStore {
    /// Does one bounded step of background work. Returns whether there is more to do.
    pub fn maintain(&self) -> Result<bool> {
        let mut compaction = self.compaction.lock();
        let index = &self.storage.index;
        if index.is_memtable_full() {
            index.freeze();
        }
        // Removals come first, because they free the space that the other steps need.
        let has_garbage = self.storage.has_new_garbage.swap(false, Ordering::SeqCst);
        let result = if has_garbage { self.release_garbage(&mut compaction) } else { Ok(false) };
        if !matches!(result, Ok(false)) {
            self.storage.has_new_garbage.store(true, Ordering::SeqCst);
        }
        let has_index_work = index.maintain(&self.storage.log)?;
        self.update_damage_marks()?;
        self.storage.log.retry_removals()?;
        Ok(result? | has_index_work | self.storage.log.shard_attachments()?)
    }

    fn release_garbage(&self, compaction: &mut Compaction) -> Result<bool> {
        drop(self.storage.require_writable()?);
        if self.remove_obsolete_attachments()? {
            return Ok(true);
        }
        // After an error, such as a full disk, the next step selects a segment again.
        let (segment, address) = match compaction.current.take() {
            Some(current) => current,
            None => {
                compaction.damage_cursor = None;
                let selected = self.select_segment()?;
                let fits = selected
                    .as_ref()
                    .map_or(Ok(true), |segment| self.fits_live_records(segment))?;
                let is_nearly_full =
                    self.disk.get_free_bytes()? / 2 < self.options.reserved_free_bytes;
                if (!fits || is_nearly_full) && self.punch_garbage(&mut compaction.holes)? {
                    return Ok(true);
                }
                let Some(Range { start, .. }) = selected.filter(|_| fits) else { return Ok(false) };
                let log = &self.storage.log;
                if start == log.get_active_segment()?.start {
                    log.seal_segment()?;
                }
                match log.list_sealed_segments().into_iter().find(|segment| segment.start == start)
                {
                    Some(segment) => (segment, start),
                    None => return Ok(false),
                }
            }
        };
        // The compaction for a purge need not fit. It continues once the moved records are holes.
        if self.disk.get_free_bytes()? < self.options.reserved_free_bytes / 8 * 3
            && !self.fits_live_records(&segment)?
        {
            self.storage.has_new_garbage.store(true, Ordering::SeqCst);
            return Err(StoreError::Full);
        }
        match self.move_live_records(&segment, address, compaction)? {
            Some(next_address) => compaction.current = Some((segment, next_address)),
            None if compaction.damage_cursor.is_some() => {
                let after = compaction.damage_cursor.take().flatten();
                compaction.damage_cursor = self.mark_unmoved_entries(&segment, after)?.map(Some);
                compaction.current = Some((segment.clone(), segment.end));
            }
            None => {
                // This makes earlier removals final, which the discarded drop records relied on.
                self.storage.log.remove_segment(segment.start)?;
                self.caches.clear_chains();
            }
        }
        Ok(true)
    }

    fn remove_obsolete_attachments(&self) -> Result<bool> {
        let rows = self.storage.index.scan_prefix(&[OBSOLETE_TAG], ATTACHMENT_STEP_COUNT)?;
        for (index_key, _) in &rows {
            if let Some(attachment_id) = decode_number_key(index_key) {
                self.storage.log.remove_attachment(attachment_id)?;
            }
            self.storage.lock_writer()?.write_unlogged(index_key, None);
        }
        if !rows.is_empty() {
            self.caches.clear_chains();
        }
        Ok(!rows.is_empty())
    }

    /// Returns the segment with the least live bytes among those with enough garbage.
    fn select_segment(&self) -> Result<Option<Range<u64>>> {
        let log = &self.storage.log;
        // Read first, so that a segment that it names is listed below unless it was removed.
        let rows = self.storage.index.scan_prefix(&[GARBAGE_TAG], usize::MAX)?;
        if rows.is_empty() {
            return Ok(None);
        }
        let active = log.get_active_segment()?;
        let sealed = log.list_sealed_segments();
        let mut candidates = Vec::new();
        for (index_key, value) in rows {
            let start = decode_number_key(&index_key).unwrap_or_default();
            let garbage_bytes: u64 = decode_value(&value)?;
            let segment = match sealed.binary_search_by_key(&start, |segment| segment.start) {
                Ok(index) => &sealed[index],
                Err(_) if start != active.start => {
                    self.storage.lock_writer()?.write_unlogged(&index_key, None);
                    continue;
                }
                Err(_) if garbage_bytes < self.options.segment_bytes / ACTIVE_GARBAGE_DIVISOR => {
                    continue;
                }
                Err(_) => &active,
            };
            let length = segment.end - segment.start;
            if garbage_bytes >= length / GARBAGE_DIVISOR {
                candidates.push((length.saturating_sub(garbage_bytes), start, segment.end));
            }
        }
        Ok(candidates.into_iter().min().map(|(_, start, end)| start..end))
    }

    /// Returns whether the disk has space for the live records of `segment`. A short compaction may
    /// use the reserve, since it soon releases more than it takes.
    fn fits_live_records(&self, segment: &Range<u64>) -> Result<bool> {
        let garbage_bytes =
            self.storage.get_value(&encode_number_key(GARBAGE_TAG, segment.start))?;
        let live_bytes = (segment.end - segment.start).saturating_sub(garbage_bytes.unwrap_or(0));
        let reserved_bytes = self.options.get_inline_reserve();
        Ok(reserved_bytes == 0
            || live_bytes < reserved_bytes / UNCOUNTED_GARBAGE_DIVISOR
            || self.disk.get_free_bytes()? >= live_bytes + live_bytes.min(reserved_bytes))
    }

    /// Returns the address to continue from, or `None` if the segment has no live record left.
    fn move_live_records(
        &self,
        segment: &Range<u64>,
        start: u64,
        compaction: &mut Compaction,
    ) -> Result<Option<u64>> {
        let checkpoint = self.storage.index.get_checkpoint();
        for item in self.storage.log.scan(start..segment.end).with_long_reads() {
            match item? {
                ScanItem::Record(record) => {
                    self.move_record(&record, segment, checkpoint)?;
                    if record.end - start >= STEP_BYTES && record.end < segment.end {
                        return Ok(Some(record.end));
                    }
                }
                ScanItem::Damage(_) => {
                    compaction.damage_cursor = Some(None);
                    self.storage.lock_writer()?.append(&LogRecord::Damage, &[])?;
                }
                ScanItem::Gap(_) => {}
            }
        }
        Ok(None)
    }

    /// Marks the contents whose records in `segment` were too damaged to move, among a bounded number
    /// of entries after `after`. Returns the id to continue after, or `None` after the last entry.
    fn mark_unmoved_entries(
        &self,
        segment: &Range<u64>,
        mut after: Option<ContentId>,
    ) -> Result<Option<ContentId>> {
        for _ in 0..ENTRY_STEP_COUNT {
            let Some(entry) = self.storage.find_next_entry(after)? else { return Ok(None) };
            after = Some(entry.id);
            if segment.contains(&entry.address) {
                self.move_or_mark_entry(entry, segment)?;
            }
        }
        Ok(after)
    }

    /// Reads the record again, since a read error may have been transient.
    fn move_or_mark_entry(&self, entry: Entry, segment: &Range<u64>) -> Result<()> {
        match self.storage.log.read_record(entry.address) {
            Err(error) if is_damage(&error) => {
                let mut chain = StoredChain::create_empty(self.storage.get_epoch());
                chain.entries.push(entry);
                self.record_damage(&chain, &[0]).map(drop)
            }
            record => self.move_record(&record?, segment, self.storage.index.get_checkpoint()),
        }
    }

    fn move_record(&self, stored: &Record, segment: &Range<u64>, checkpoint: u64) -> Result<()> {
        let (mut record, body) =
            LogRecord::decode(&stored.payload).unwrap_or((LogRecord::Damage, &[]));
        let writer = self.storage.lock_writer()?;
        let is_live = match record {
            LogRecord::Content { id, header } | LogRecord::Retained { id, header, .. } => {
                let is_retained = self.storage.get_retained_entry(id, stored.address)?.is_some();
                if is_retained {
                    record = LogRecord::Retained { id, header, previous_address: stored.address };
                }
                is_retained
                    || self
                        .storage
                        .get_entry(id)?
                        .is_some_and(|entry| entry.address == stored.address)
            }
            LogRecord::Metadata { name } => {
                let metadata = self.storage.get_metadata(name)?;
                metadata.is_some_and(|metadata| metadata.address == stored.address)
            }
            holes::EMPTY_RECORD => false,
            // Without it, a replay would revive contents from the checkpoint or an older segment.
            LogRecord::Drop { before, .. } => {
                let oldest_start = self.storage.log.find_oldest_segment(segment.start);
                checkpoint < stored.end || oldest_start.is_some_and(|start| start < before)
            }
            LogRecord::Damage | LogRecord::Tombstone { .. } => true,
        };
        if is_live {
            // See `discard_encodings`.
            let body = if record == LogRecord::Damage { &[] } else { body };
            writer.append(&record, body)?;
            self.rewritten_bytes.fetch_add(stored.payload.len() as u64, Ordering::Relaxed);
        }
        Ok(())
    }
}
