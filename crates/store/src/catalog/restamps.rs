//! The latest restamps, in memory.
//!
//! A restamp moves a change to another time, so a reader that visits time ranges in several
//! steps can miss it. Such a reader also lists the restamps since its first step.

use std::collections::VecDeque;

use deltastore_model::Partition;

use super::{Catalog, ChangeKey};

const RETAINED_COUNT_MAX: usize = 16_384;

#[derive(Default)]
pub(super) struct RecentRestamps {
    /// Includes those that are not retained.
    total_count: u64,
    keys: VecDeque<(Partition, ChangeKey)>,
}

impl RecentRestamps {
    /// The caller holds the lock of the partition's timeline.
    pub fn push_key(&mut self, partition: Partition, key: ChangeKey) {
        if self.keys.len() == RETAINED_COUNT_MAX {
            self.keys.pop_front();
        }
        self.keys.push_back((partition, key));
        self.total_count += 1;
    }
}

impl Catalog {
    /// Returns the number of restamps since the catalog was opened.
    pub fn get_restamp_count(&self) -> u64 {
        self.recent_restamps.lock().total_count
    }

    /// Returns the new keys of all restamps but the first `skipped_count`, or `None` if some of
    /// them are not retained.
    pub fn list_restamps(&self, skipped_count: u64) -> Option<Vec<(Partition, ChangeKey)>> {
        let restamps = self.recent_restamps.lock();
        let dropped_count = restamps.total_count - restamps.keys.len() as u64;
        let start_index = usize::try_from(skipped_count.checked_sub(dropped_count)?).ok()?;
        Some(restamps.keys.iter().skip(start_index).cloned().collect())
    }
}
