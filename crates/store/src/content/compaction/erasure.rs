//! Removes the files that hold bytes of purged contents.
//!
//! Recompression, repair and handoff leave superseded records of a content in any segment, and the
//! index does not name them. So each segment is searched, and compacted if it has one.

use std::ops::Range;

use super::{Compaction, STEP_BYTES};
use crate::Result;
use crate::content::ContentStore;
use crate::content::record::{ERASURE_KEY, LogRecord};
use crate::log::ScanItem;

#[derive(Default)]
pub(super) struct ErasureCursor {
    /// The address of the last tombstone when the search began. A later one restarts it.
    tombstone_address: u64,
    /// No earlier record has bytes of a purged content.
    address: u64,
}

impl ContentStore {
    /// Returns whether a file may still hold bytes of a content with a tombstone.
    pub fn is_erasure_pending(&self) -> Result<bool> {
        Ok(self.storage.get_value::<u64>(ERASURE_KEY)?.is_some())
    }

    /// Does one bounded step. Returns false once no file holds bytes of a content with a tombstone.
    pub fn erase_purged_bytes(&self) -> Result<bool> {
        let mut compaction = self.compaction.lock();
        let Some(tombstone_address) = self.storage.get_value::<u64>(ERASURE_KEY)? else {
            return Ok(false);
        };
        if compaction.erasure.tombstone_address != tombstone_address {
            compaction.erasure = ErasureCursor { tombstone_address, address: 0 };
        }
        if compaction.current.is_some() {
            return self.release_garbage(&mut compaction);
        }
        if self.remove_obsolete_attachments()? {
            return Ok(true);
        }
        if let Some(segment) = self.find_unsearched_segment(&compaction.erasure)? {
            self.search_segment(&mut compaction, segment)?;
            return Ok(true);
        }
        self.storage.log.sync_removals()?;
        // A read that overlapped the purge may have opened a removed file's chain since.
        self.caches.clear_chains();
        // Any retained encoding may hold a removed segment open.
        self.release_retained(true);
        let writer = self.storage.lock_writer()?;
        if self.storage.get_value(ERASURE_KEY)? == Some(tombstone_address) {
            writer.write_unlogged(ERASURE_KEY, None);
        }
        Ok(true)
    }

    /// Removes the attachments without a record. They remain if the process that found a loss ended
    /// before its next checkpoint. This reads the whole index, and blocks writes meanwhile.
    pub fn remove_orphaned_attachments(&self) -> Result<()> {
        let writer = self.storage.lock_writer()?;
        let attachment_ids = self.storage.list_orphaned_attachments()?;
        drop(writer);
        attachment_ids.into_iter().try_for_each(|id| self.storage.log.remove_attachment(id))?;
        self.storage.log.sync_removals()
    }

    fn find_unsearched_segment(&self, cursor: &ErasureCursor) -> Result<Option<Range<u64>>> {
        let log = &self.storage.log;
        let mut segments =
            log.list_sealed_segments().into_iter().chain([log.get_active_segment()?]);
        let next = segments.find(|segment| cursor.address < segment.end);
        Ok(next.filter(|segment| segment.start.max(cursor.address) < cursor.tombstone_address))
    }

    /// Advances the cursor in `segment`, or starts its compaction. Damaged bytes may be any content's.
    fn search_segment(&self, compaction: &mut Compaction, segment: Range<u64>) -> Result<()> {
        let (log, start) = (&self.storage.log, compaction.erasure.address.max(segment.start));
        for item in log.scan(start..segment.end).with_long_reads() {
            let record = match item? {
                ScanItem::Record(record) => Some(record),
                ScanItem::Damage(_) => None,
                ScanItem::Gap(_) => continue,
            };
            match record {
                Some(record) if !self.is_purged_record(&record.payload)? => {
                    if record.end - start >= STEP_BYTES {
                        compaction.erasure.address = record.end;
                        return Ok(());
                    }
                }
                _ => return self.begin_compaction(compaction, segment.start),
            }
        }
        compaction.erasure.address = segment.end;
        Ok(())
    }

    fn is_purged_record(&self, payload: &[u8]) -> Result<bool> {
        match LogRecord::decode(payload) {
            Some((LogRecord::Content { id, header }, _)) if header.attachment.is_none() => {
                self.storage.has_tombstone(id)
            }
            _ => Ok(false),
        }
    }

    fn begin_compaction(&self, compaction: &mut Compaction, start: u64) -> Result<()> {
        let log = &self.storage.log;
        match log.list_sealed_segments().into_iter().find(|segment| segment.start == start) {
            Some(segment) => compaction.current = Some((segment, start)),
            None => log.seal_segment()?,
        }
        Ok(())
    }
}
