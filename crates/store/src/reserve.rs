//! Keeps the appends to a log from taking the free space that more important writes need.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use deltastore_runtime::Disk;
use parking_lot::Mutex;

use crate::ballast::{release_ballast, store_ballast};
use crate::{Result, StoreError};

/// The free space is read again when the log has grown by the reserve divided by this.
const CHECK_DIVISOR: u64 = 64;
/// A catch-up leaves half of the catalog's reserve for votes and drops, but at most this.
const CATCH_UP_RESERVED_BYTES_MAX: u64 = 8 << 20;
/// The ballast is stored, and a learner copies, only while this multiple of the catalog's reserve stays free.
const BALLAST_RESERVE_FACTOR: u64 = 4;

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

#[derive(Clone, Copy, PartialEq, Eq)]
enum BallastState {
    Absent,
    Stored,
    /// By this process, which has not had the space to store it again.
    Released,
}

/// The reserve of a catalog, which is smaller during a catch-up.
pub(crate) struct CatalogReserve {
    regular: Reserve,
    catch_up: Mutex<Reserve>,
    /// Whether `catch_up` was computed since `regular` last permitted a write. It is computed only
    /// once while the disk is full, so that repeated catch-ups do not halve it again and again.
    is_catch_up_current: AtomicBool,
    /// Of a catch-up that has released the ballast, of which it leaves half for votes and drops.
    exhausted: Reserve,
    ballast_state: Mutex<BallastState>,
    /// Each `CatchUpGuard` holds a reference.
    guard_counter: Arc<()>,
}

/// Lets the writes to a catalog use a part of its reserve until it is dropped.
#[must_use]
pub struct CatchUpGuard {
    _counter: Arc<()>,
}

impl CatalogReserve {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let [regular, catch_up, exhausted] = [(); 3].map(|()| Reserve::new(disk.clone(), 0));
        Self {
            regular,
            catch_up: catch_up.into(),
            is_catch_up_current: false.into(),
            exhausted,
            ballast_state: BallastState::Absent.into(),
            guard_counter: Arc::default(),
        }
    }

    pub fn set_reserved_bytes(&mut self, reserved_bytes: u64, ballast_bytes: u64) {
        self.regular.reserved_bytes = reserved_bytes;
        self.exhausted.reserved_bytes = ballast_bytes / 2;
        self.restore_ballast();
    }

    fn compute_catch_up_reserve(&self) -> Reserve {
        let Reserve { disk, reserved_bytes, .. } = &self.regular;
        // An earlier release or another program may have left less than the reserve.
        let free_bytes = disk.get_free_bytes().unwrap_or(*reserved_bytes);
        let available_bytes = free_bytes.clamp(reserved_bytes / CHECK_DIVISOR, *reserved_bytes);
        Reserve::new(disk.clone(), (available_bytes / 2).min(CATCH_UP_RESERVED_BYTES_MAX))
    }

    /// Stores the ballast if it is missing and the disk has space. After a failure, the next call
    /// tries again.
    pub fn restore_ballast(&self) {
        let length = 2 * self.exhausted.reserved_bytes;
        if length == 0 || *self.ballast_state.lock() == BallastState::Stored {
            return;
        }
        let free_bytes_min = BALLAST_RESERVE_FACTOR * self.regular.reserved_bytes;
        if store_ballast(&*self.regular.disk, length, free_bytes_min).unwrap_or(false) {
            *self.ballast_state.lock() = BallastState::Stored;
        }
    }

    /// Releases the ballast if under half of its length is free, and returns whether it is released.
    pub fn release_needed_ballast(&self) -> bool {
        let (disk, mut state) = (&*self.regular.disk, self.ballast_state.lock());
        let is_exhausted = |free_bytes| free_bytes < self.exhausted.reserved_bytes;
        if *state == BallastState::Stored
            && disk.get_free_bytes().is_ok_and(is_exhausted)
            && release_ballast(disk).is_ok()
        {
            tracing::warn!(
                "the data directory has no space left; released the file `reserved-space`"
            );
            *state = BallastState::Released;
        }
        *state == BallastState::Released
    }

    pub fn has_spare_space(&self) -> bool {
        let Reserve { disk, reserved_bytes, .. } = &self.regular;
        disk.get_free_bytes().is_ok_and(|bytes| bytes >= BALLAST_RESERVE_FACTOR * reserved_bytes)
    }

    pub fn begin_catch_up(&self) -> CatchUpGuard {
        CatchUpGuard { _counter: self.guard_counter.clone() }
    }

    /// Runs `check` on the reserve that applies now.
    pub fn check_active(&self, check: impl Fn(&Reserve) -> Result<()>) -> Result<()> {
        if Arc::strong_count(&self.guard_counter) == 1 {
            check(&self.regular)?;
            self.is_catch_up_current.store(false, Ordering::Relaxed);
            return Ok(());
        }
        let mut catch_up = self.catch_up.lock();
        if !self.is_catch_up_current.swap(true, Ordering::Relaxed) {
            *catch_up = self.compute_catch_up_reserve();
        }
        match check(&catch_up) {
            Err(StoreError::Full) if self.release_needed_ballast() => check(&self.exhausted),
            result => result,
        }
    }
}
