//! Keeps the appends to a log from taking the free space that more important writes need.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use deltastore_runtime::Disk;

use crate::{Result, StoreError};

/// The free space is read again when the log has grown by the reserve divided by this.
const CHECK_DIVISOR: u64 = 64;

pub(crate) struct Reserve {
    disk: Arc<dyn Disk>,
    /// 0 permits every append.
    pub reserved_bytes: u64,
    /// The address up to which the log may grow without another check.
    permitted_end: AtomicU64,
}

impl Reserve {
    pub fn new(disk: Arc<dyn Disk>, reserved_bytes: u64) -> Self {
        Self { disk, reserved_bytes, permitted_end: AtomicU64::new(0) }
    }

    /// Fails with `Full` if an append of `length` at `log_end` would use the reserve.
    pub fn check_append(&self, log_end: u64, length: u64) -> Result<()> {
        match log_end + length < self.permitted_end.load(Ordering::Relaxed) {
            true => Ok(()),
            false => self.check_free_space(log_end, length),
        }
    }

    /// Like `check_append`, but always reads the free space, which other files may have taken.
    pub fn check_free_space(&self, log_end: u64, length: u64) -> Result<()> {
        if self.reserved_bytes == 0 {
            return Ok(());
        }
        let spare_bytes = self.disk.get_free_bytes()?.saturating_sub(self.reserved_bytes);
        let permitted_end = log_end + spare_bytes.min(self.reserved_bytes / CHECK_DIVISOR);
        self.permitted_end.store(permitted_end, Ordering::Relaxed);
        if length < spare_bytes { Ok(()) } else { Err(StoreError::Full) }
    }
}
