//! Releases space on a disk that is too full for a compaction, by punching holes into records.

use std::collections::BTreeMap;
use std::ops::Range;

use deltastore_model::StorageKey;

use super::STEP_BYTES;
use crate::Result;
use crate::content::ContentStore;
use crate::content::damage::is_damage;
use crate::content::record::*;
use crate::log::{Record, ScanItem};

/// A shorter record covers no whole block of the file system.
const RECORD_BYTES_MIN: u64 = 4 << 10;
/// Encodings are discarded only while less is free than the reserve divided by this.
const DISCARD_DIVISOR: u64 = 64;
/// Replaces a record that is garbage. It has no effect.
pub(super) const EMPTY_RECORD: LogRecord = LogRecord::Drop { key: StorageKey([0; _]), before: 0 };

#[derive(Default)]
pub(super) struct HoleCursor {
    /// The rest of the segment in progress.
    addresses: Range<u64>,
    /// By segment start: its garbage when its last pass began.
    visited_garbage_bytes: BTreeMap<u64, u64>,
}

impl ContentStore {
    /// Does one bounded step. Returns false once no segment has new garbage.
    pub(super) fn punch_garbage(&self, cursor: &mut HoleCursor) -> Result<bool> {
        if cursor.addresses.is_empty() {
            return self.begin_hole_pass(cursor);
        }
        let (log, Range { start, end }) = (&self.storage.log, cursor.addresses.clone());
        let mut scan = log.scan(start..end.min(start + STEP_BYTES)).with_long_reads();
        let mut records = Vec::new();
        for item in &mut scan {
            if let ScanItem::Record(record) = item?
                && self.is_long_garbage(&record)?
            {
                records.push(record);
            }
        }
        if !records.is_empty() {
            // The records that made these garbage must never be cut off.
            log.sync_removals()?;
            for record in &records {
                if !log.punch_record(record, &encode_value(&EMPTY_RECORD))? {
                    return Ok(false);
                }
            }
            log.sync()?;
        }
        cursor.addresses.start = scan.get_position();
        Ok(true)
    }

    /// Selects the segment with the most new garbage.
    fn begin_hole_pass(&self, cursor: &mut HoleCursor) -> Result<bool> {
        let (log, mut candidates) = (&self.storage.log, Vec::new());
        for Range { start, end } in
            log.list_sealed_segments().into_iter().chain([log.get_active_segment()?])
        {
            let garbage_bytes: u64 =
                self.storage.get_value(&encode_number_key(GARBAGE_TAG, start))?.unwrap_or(0);
            let visited_bytes = cursor.visited_garbage_bytes.get(&start).copied().unwrap_or(0);
            candidates.push((
                garbage_bytes.saturating_sub(visited_bytes),
                start,
                end,
                garbage_bytes,
            ));
        }
        let Some((RECORD_BYTES_MIN.., start, end, garbage_bytes)) = candidates.into_iter().max()
        else {
            return Ok(false);
        };
        cursor.visited_garbage_bytes.insert(start, garbage_bytes);
        cursor.addresses = start..end;
        Ok(true)
    }

    fn is_long_garbage(&self, record: &Record) -> Result<bool> {
        let decoded = LogRecord::decode(&record.payload);
        let decoded = decoded.filter(|(_, body)| body.len() as u64 >= RECORD_BYTES_MIN);
        let Some((id, _)) = decoded.and_then(|(record, _)| record.get_encoding()) else {
            return Ok(false);
        };
        // The index names a record only once its append has released the lock.
        let _writer = self.storage.lock_writer()?;
        Ok(self.storage.get_entry(id)?.is_none_or(|entry| entry.address != record.address)
            && self.storage.get_retained_entry(id, record.address)?.is_none())
    }

    /// Releases the encodings of `key`, which has a verified copy elsewhere, while the disk has no
    /// space for a record. Each first gets a damage mark, so a crash leaves no unknown damage.
    pub(in crate::content) fn discard_encodings(&self, key: StorageKey) -> Result<()> {
        // A recovery could reuse the addresses of the entries.
        let (log, _recovery) = (&self.storage.log, self.storage.exclude_recovery()?);
        for entry in self.storage.list_entries(key)? {
            if self.disk.get_free_bytes()? >= self.options.reserved_free_bytes / DISCARD_DIVISOR {
                break;
            }
            if let Some(attachment) = entry.header.attachment {
                self.mark_damaged(&entry)?;
                log.remove_attachment(attachment.id)?;
                self.evict_key(key);
            } else if entry.header.stored_bytes >= RECORD_BYTES_MIN {
                self.mark_damaged(&entry)?;
                log.sync_removals()?;
                match log.read_record(entry.address) {
                    Err(error) if is_damage(&error) => {}
                    record => _ = log.punch_record(&record?, &encode_value(&LogRecord::Damage))?,
                }
                log.sync()?;
            }
        }
        Ok(())
    }
}
