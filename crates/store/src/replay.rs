//! Brings an index up to date with its log.

use crate::index::Index;
use crate::log::{Log, ScanItem};
use crate::{Result, StoreError};

/// Passes each item that `index` does not reflect yet to `apply`, which writes to `index`. Full
/// memtables are flushed meanwhile, so that memory stays bounded.
pub fn replay_log(
    log: &Log,
    index: &Index,
    apply: &mut dyn FnMut(ScanItem) -> Result<()>,
) -> Result<()> {
    for item in log.scan(index.get_log_end()..u64::MAX).with_long_reads() {
        apply(item?)?;
        // A flush syncs the log.
        if index.is_memtable_full() && log.accepts_writes() {
            index.freeze();
            flush_index(log, index)?;
        }
    }
    Ok(())
}

/// Completes all flushes and merges. On a full disk the entries stay in memory, so that the store
/// still opens and serves reads.
pub fn flush_index(log: &Log, index: &Index) -> Result<()> {
    loop {
        match index.maintain(log) {
            Ok(true) => {}
            Ok(false) | Err(StoreError::Full) => return Ok(()),
            Err(error) => return Err(error),
        }
    }
}
