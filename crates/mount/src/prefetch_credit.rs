//! Decides whether the files beside a read one are prefetched.
//!
//! A prefetched file that no program reads costs the nodes and the mount about a quarter of the time
//! that a used one saves. Predictions are counted also while nothing is prefetched, so a scan turns
//! prefetching on again. See `journal/decisions/prefetch-credit.md`.

use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;

const FILE_COUNT_PER_HIT: isize = 4;
/// Covers the growth of the windows of several concurrent scans.
const FILE_COUNT_MAX: isize = 1024;
/// The debt that hits must repay, so that a few adjacent reads start no prefetch.
const FILE_COUNT_MIN: isize = -64;

/// The number of further files that may be prefetched without a hit.
pub struct PrefetchCredit(AtomicIsize);

impl Default for PrefetchCredit {
    fn default() -> Self {
        Self(FILE_COUNT_MAX.into())
    }
}

impl PrefetchCredit {
    /// Returns the previous value.
    fn add_files(&self, file_count: isize) -> isize {
        let add = |count: isize| Some((count + file_count).clamp(FILE_COUNT_MIN, FILE_COUNT_MAX));
        self.0.fetch_update(Relaxed, Relaxed, add).expect("`add` always returns a value")
    }

    /// Counts `file_count` new predictions, and returns whether to fetch the predicted files.
    pub fn record_predictions(&self, file_count: usize) -> bool {
        self.add_files(-(file_count as isize)) > 0
    }

    /// Must be called at the first read of a predicted file.
    pub fn record_hit(&self) {
        self.add_files(FILE_COUNT_PER_HIT);
    }
}
