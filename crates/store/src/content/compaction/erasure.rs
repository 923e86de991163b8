//! Removes the files that hold bytes of purged contents.
//!
//! Recompression, repair and handoff leave superseded records of a content in any segment, and the
//! index does not name them. So each segment is searched, and compacted if it has one. A delta
//! discloses its base, so a superseded one on a purged base counts too.

use std::ops::Range;

use super::{Compaction, STEP_BYTES};
use crate::Result;
use crate::content::ContentStore;
use crate::content::record::{BASE_ERASURE_KEY, ContentId, ERASURE_KEY, LogRecord};
use crate::log::{Record, ScanItem};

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
        Ok(self.get_erasure_end()?.is_some())
    }

    /// Returns the address before which records are yet to be erased, if any are.
    fn get_erasure_end(&self) -> Result<Option<u64>> {
        // The erasures of releases up to 0.4.0 left the deltas on purged bases.
        if self.storage.get_value::<()>(BASE_ERASURE_KEY)?.is_none()
            && self.storage.get_value::<u64>(ERASURE_KEY)?.is_none()
            && self.has_any_tombstone()?
        {
            return Ok(Some(u64::MAX));
        }
        self.storage.get_value(ERASURE_KEY)
    }

    /// Does one bounded step. Returns false once no file holds bytes of a content with a tombstone.
    pub fn erase_purged_bytes(&self) -> Result<bool> {
        let mut compaction = self.compaction.lock();
        let Some(tombstone_address) = self.get_erasure_end()? else { return Ok(false) };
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
        self.storage.log.retry_removals()?;
        self.storage.log.sync_removals()?;
        // A read that overlapped the purge may have opened a removed file's chain since.
        self.caches.clear_chains();
        let writer = self.storage.lock_writer()?;
        if self.get_erasure_end()? == Some(tombstone_address) {
            writer.write_unlogged(BASE_ERASURE_KEY, Some(&[]));
            writer.write_unlogged(ERASURE_KEY, None);
        }
        Ok(true)
    }

    /// Releases every retained encoding and seals the active segment. Returns the `end` for `compact_before`.
    pub fn begin_full_compaction(&self) -> Result<u64> {
        // A compaction would move a retained record past the seal, or change its address.
        let _compaction = self.compaction.lock();
        for encoding in self.list_retained(None, usize::MAX)? {
            self.release_retained(encoding)?;
        }
        self.storage.log.seal_segment()?;
        Ok(self.storage.log.get_active_segment()?.start)
    }

    /// Does one bounded step. Returns false once no file holds garbage from before the address `end`.
    pub fn compact_before(&self, end: u64) -> Result<bool> {
        let (mut compaction, log) = (self.compaction.lock(), &self.storage.log);
        if compaction.current.is_none()
            && let Some(start) = log.find_oldest_segment(u64::MAX).filter(|&start| start < end)
        {
            self.begin_compaction(&mut compaction, start)?;
        }
        if compaction.current.is_some() {
            return self.release_garbage(&mut compaction);
        }
        if self.remove_obsolete_attachments()? {
            return Ok(true);
        }
        log.retry_removals()?;
        log.sync_removals().map(|()| false)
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
                Some(record) if !self.is_purged_record(&record)? => {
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

    fn is_purged_record(&self, record: &Record) -> Result<bool> {
        let encoding = LogRecord::decode(&record.payload).and_then(|(item, _)| item.get_encoding());
        let Some((id, header)) = encoding.filter(|(_, header)| header.attachment.is_none()) else {
            return Ok(false);
        };
        // A dependant that did not rebuild stays until its repair, which starts another erasure.
        let is_superseded = || -> Result<bool> {
            Ok(self.storage.get_entry(id)?.is_none_or(|entry| entry.address != record.address))
        };
        let has_tombstone = |prefix| self.storage.has_tombstone(ContentId { prefix, ..id });
        Ok(has_tombstone(id.prefix)?
            || header.base.map_or(Ok(false), has_tombstone)? && is_superseded()?)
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

#[cfg(test)]
mod tests {
    use deltastore_model::{ContentHash, StorageKey};
    use deltastore_runtime::MemoryDisk;

    use super::*;
    use crate::{ContentInput, ContentOptions, InsertRequest};

    #[test]
    fn erasure_that_an_earlier_release_has_ended_runs_once_more() {
        let (disk, key) = (MemoryDisk::new(0), StorageKey([1; 8]));
        let store = ContentStore::open(disk.mount(), ContentOptions::default()).unwrap();
        let secret = ContentHash::compute(b"secret").0;
        let input = ContentInput::Raw(secret.to_vec().into());
        store.insert(InsertRequest { key, parent: None, expected_hash: None, input }).unwrap();
        store.purge_contents(key, &[ContentHash::compute(&secret)]).unwrap();
        store.storage.lock_writer().unwrap().write_unlogged(ERASURE_KEY, None);
        store.sync().unwrap();
        let has_secret =
            || disk.take_snapshot().values().any(|file| file.windows(32).any(|w| w == secret));
        assert!(has_secret() && store.is_erasure_pending().unwrap());
        while store.erase_purged_bytes().unwrap() {}
        assert!(!has_secret() && !store.is_erasure_pending().unwrap());
    }
}
