//! Versions of the partitions of which this node is no replica, so that a read or a save at a
//! content's holder needs no call to the catalog. See `journal/measurements/large-sites.md`.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{ChangeRecord, InheritedFileIds, Version, VersionId};
use deltastore_store::cache::{CachedValue, MemoryCache, create_cache};
use tokio::time::Instant;

use crate::rpc::{EpochObserver, View, compute_encoded_size};

/// Bounds how long a version is found after a disk fault has destroyed it. That can happen only
/// to one whose save was not acknowledged.
const AGE_MAX: Duration = Duration::from_secs(3600);
/// The most entries of a change that is cached.
pub(super) const CACHED_ENTRY_COUNT_MAX: usize = 64;
/// The memory of an entry beyond the encoded size of its version.
const ENTRY_OVERHEAD_BYTES: usize = 384;
const SHARD_BYTES_MIN: usize = 1 << 20;

#[derive(Clone)]
struct CachedVersion {
    version: Version,
    insert_time: Instant,
}

impl CachedValue for CachedVersion {
    const TYPICAL_BYTES: usize = 2 * ENTRY_OVERHEAD_BYTES;

    fn get_memory_bytes(&self) -> u64 {
        (compute_encoded_size(&self.version) + ENTRY_OVERHEAD_BYTES) as u64
    }
}

/// Every field of a version is immutable except its stamp, which a retried save may have lowered.
pub(crate) struct VersionCache(MemoryCache<VersionId, CachedVersion>);

impl VersionCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self(create_cache(capacity_bytes, SHARD_BYTES_MIN))
    }

    pub fn get_version(&self, id: VersionId) -> Option<Version> {
        let cached = self.0.get(&id)?;
        (cached.insert_time.elapsed() < AGE_MAX).then_some(cached.version)
    }

    pub fn insert_version(&self, version: Version) {
        self.0.insert(version.id, CachedVersion { version, insert_time: Instant::now() });
    }

    /// Skips a large change, whose contents are mostly on other nodes.
    pub fn insert_change(&self, record: &ChangeRecord, file_ids: &InheritedFileIds) {
        let entry_count = record.change.get_entries().len();
        if entry_count <= CACHED_ENTRY_COUNT_MAX {
            (0..entry_count)
                .for_each(|index| self.insert_version(record.get_version(index, file_ids)));
        }
    }

    /// Makes the retry of a failed save look its parents up again, because they may be lost.
    pub fn remove_parents(&self, record: &ChangeRecord) {
        for id in record.change.get_entries().iter().flat_map(|entry| &entry.parents) {
            self.0.remove(id);
        }
    }
}

impl EpochObserver for VersionCache {
    fn enter_epoch(&self, previous: &View, next: &Arc<View>) {
        if previous.layout.get_history_id() != next.layout.get_history_id() {
            self.0.clear();
        }
    }
}
