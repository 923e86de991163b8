//! Bounds the memory that tokens take in this process, however many requests need them.
//!
//! A scan first waits for a reservation. Reads share one cache of pieces, and convert much more than
//! they return only on the threads of the pool.

use super::layout::Space;
use crate::cache::Cache;
use parking_lot::{Condvar, Mutex};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

/// The cache holds the pieces at the edges of the parts that are being read in parallel.
const CACHE_BYTES_PER_THREAD: usize = 4 << 20;
const CACHE_BYTES_MIN: usize = 32 << 20;
const CACHE_BYTES_MAX: usize = 128 << 20;
/// A reservation of at most the limit divided by this does not wait in line. Larger ones leave it
/// the limit divided by `SMALL_SHARE_DIVISOR`.
const SMALL_DIVISOR: u64 = 32;
const SMALL_SHARE_DIVISOR: u64 = 8;

/// The id of a `PieceCache`, a boundary index, the space converted to, and a piece index.
pub(crate) type PieceKey = (u64, usize, Space, usize);

pub(super) static PIECES: LazyLock<Cache<PieceKey, Vec<u8>>> = LazyLock::new(|| {
    let capacity_bytes = CACHE_BYTES_PER_THREAD * deltastore_scheduler::get_thread_count();
    Cache::new(capacity_bytes.clamp(CACHE_BYTES_MIN, CACHE_BYTES_MAX))
});
static SCAN_MEMORY: Budget = Budget::new(u64::MAX);

/// Limits the memory of all scans of this process. There is no limit by default.
pub fn limit_scan_memory(byte_count: u64) {
    SCAN_MEMORY.state.lock().limit_bytes = byte_count;
}

/// Returns the memory that scans have reserved.
pub fn get_scan_memory_bytes() -> u64 {
    SCAN_MEMORY.used_bytes.load(Ordering::Relaxed)
}

/// The entries of one chain in `PIECES`, which are removed with it.
pub(crate) struct PieceCache {
    pub(super) id: u64,
}

impl PieceCache {
    pub fn new() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self { id: NEXT_ID.fetch_add(1, Ordering::Relaxed) }
    }
}

impl Drop for PieceCache {
    fn drop(&mut self) {
        PIECES.remove_range((self.id, 0, Space::Bytes, 0)..(self.id + 1, 0, Space::Bytes, 0));
    }
}

struct Budget {
    state: Mutex<State>,
    /// Changed only while `state` is locked.
    used_bytes: AtomicU64,
    change: Condvar,
}

struct State {
    limit_bytes: u64,
    next_ticket: u64,
    served_ticket: u64,
}

impl Budget {
    const fn new(limit_bytes: u64) -> Self {
        let state = Mutex::new(State { limit_bytes, next_ticket: 0, served_ticket: 0 });
        Self { state, used_bytes: AtomicU64::new(0), change: Condvar::new() }
    }

    fn reserve(&'static self, byte_count: u64) -> Reservation {
        let mut state = self.state.lock();
        let (limit, get_used) = (state.limit_bytes, || self.used_bytes.load(Ordering::Relaxed));
        let large_limit = limit - limit / SMALL_SHARE_DIVISOR;
        let byte_count = byte_count.min(large_limit);
        if deltastore_scheduler::is_pool_thread() {
            // The holders of reservations may be waiting for this thread.
        } else if byte_count <= limit / SMALL_DIVISOR {
            self.change.wait_while(&mut state, |_| get_used() + byte_count > limit);
        } else {
            let ticket = state.next_ticket;
            state.next_ticket += 1;
            self.change.wait_while(&mut state, |state| {
                state.served_ticket != ticket || get_used() + byte_count > large_limit
            });
            state.served_ticket += 1;
            self.change.notify_all();
        }
        self.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Reservation { budget: self, byte_count }
    }
}

pub(super) struct Reservation {
    budget: &'static Budget,
    byte_count: u64,
}

impl Reservation {
    /// Waits for `byte_count`, or for all that one scan may have. The caller holds no other
    /// reservation.
    pub fn new(byte_count: u64) -> Self {
        SCAN_MEMORY.reserve(byte_count)
    }

    pub fn shrink_to(&mut self, byte_count: u64) {
        let (_state, excess) =
            (self.budget.state.lock(), self.byte_count.saturating_sub(byte_count));
        self.byte_count -= excess;
        self.budget.used_bytes.fetch_sub(excess, Ordering::Relaxed);
        self.budget.change.notify_all();
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_stay_within_the_limit_and_all_are_granted() {
        static BUDGET: Budget = Budget::new(800);
        let large = BUDGET.reserve(u64::MAX);
        assert_eq!((large.byte_count, BUDGET.reserve(25).byte_count), (700, 25));
        std::thread::scope(|scope| {
            for byte_count in [20, 300, 5000, 25, 300, 300] {
                scope.spawn(move || {
                    for _ in 0..200 {
                        let _reservation = BUDGET.reserve(byte_count);
                        std::thread::yield_now();
                        assert!(BUDGET.used_bytes.load(Ordering::Relaxed) <= 800);
                    }
                });
            }
            drop(large);
        });
        assert_eq!(BUDGET.used_bytes.load(Ordering::Relaxed), 0);
    }
}
