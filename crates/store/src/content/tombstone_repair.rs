//! Appends again the tombstones that damage has removed from the log. Until then only the index has
//! them, and a rebuild of the index would lose them.

use std::collections::BTreeSet;

use super::ContentStore;
use super::record::{ContentId, LogRecord, TOMBSTONE_TAG};
use crate::Result;

/// What the scrub's current pass over the log has found since this store was opened.
#[derive(Default)]
pub(super) struct TombstoneScan {
    /// False if the pass began before the store was opened.
    pub has_log_start: bool,
    pub intact_ids: BTreeSet<ContentId>,
    /// The end of the last range that the pass skipped because of damage.
    pub damage_end: Option<u64>,
}

impl ContentStore {
    /// Ends a pass over the log, and appends the tombstones of the index that it did not find.
    pub(super) fn repair_tombstones(&self) -> Result<()> {
        let scan = std::mem::take(&mut *self.tombstone_scan.lock());
        if !scan.has_log_start && scan.damage_end.is_none() {
            return Ok(());
        }
        let rows = {
            let _recovery = self.storage.exclude_recovery()?;
            self.storage.index.scan_prefix(&[TOMBSTONE_TAG], usize::MAX)?
        };
        let ids = rows.iter().filter_map(|(key, _)| ContentId::decode_tombstone_key(key));
        let lost_ids = Vec::from_iter(ids.filter(|id| !scan.intact_ids.contains(id)));
        if lost_ids.is_empty() {
            return Ok(());
        }
        // It excludes a recovery of the log.
        let (_compaction, log) = (self.compaction.lock(), &self.storage.log);
        // The next pass skips the rest of a damaged segment too, and would not find them there.
        if scan.damage_end > Some(log.get_active_segment()?.start) {
            log.seal_segment()?;
        }
        for id in lost_ids {
            self.storage.lock_writer()?.append(&LogRecord::Tombstone { id }, &[])?;
        }
        self.sync()
    }
}
