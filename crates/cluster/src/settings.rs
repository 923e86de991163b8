//! A node's tunable values.

use std::time::Duration;

use deltastore_store::ContentOptions;
use deltastore_store::cache::ContentCache;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Half of an index's cache holds its filters, about 2 bytes for each file and each version.
    /// Beyond that, a lookup reads a filter from the page cache for each sorted run.
    pub catalog_cache_bytes: usize,
    pub content_index_cache_bytes: usize,
    /// Versions of the partitions of which the node is no replica.
    pub version_cache_bytes: usize,
    /// The heads of recent saves, rebuilt content and computed deltas, of all disks. 0 turns the cache off.
    pub content_cache_bytes: usize,
    /// The most that the spare copies of other nodes' chains may take in the data directory. With 0, this
    /// node neither keeps nor sends any.
    pub spare_bytes_max: u64,
    /// What the running jobs on contents may allocate. The server derives it from its limits.
    #[serde(skip)]
    pub job_memory_bytes: usize,
    /// The size at which the in-memory part of each index is written to disk.
    pub memtable_bytes: usize,
    pub segment_bytes: u64,
    /// A snapshot or delta above this size is stored in a file of its own instead of a segment,
    /// and is refused if it would leave less than 16 times this size free.
    pub inline_bytes_max: usize,
    /// See `ContentOptions`. Only tests with small contents change it.
    #[serde(skip)]
    pub reencode_size_max: u64,
    /// The length of a file that makes room for votes and catch-ups if the disk has no free byte.
    #[serde(skip)]
    pub ballast_bytes: u64,
    /// The rate at which the scrubber rebuilds content, in rebuilt bytes.
    pub scrub_bytes_per_s: u64,
    /// The pause between two scrub cycles.
    pub scrub_interval_s: u64,
    /// The longest pause between two passes over the contents that were stored without a rebuild.
    pub deferred_rebuild_interval_s: u64,
    /// How long a content disk may leave a probe unanswered before it counts as failed.
    pub disk_timeout_s: u64,
    /// Whether cold content is compressed again while the rate of requests is low.
    pub recompresses: bool,
    /// The pause between two updates of the parity that this node holds for the others of its site.
    /// 0 removes that parity.
    pub parity_interval_s: u64,
    /// The number of contents that one request of an audit compares with another site.
    pub inventory_page_length: usize,
    /// The missing contents that a node keeps in memory. Only tests change it.
    #[serde(skip)]
    pub repair_queue_length: usize,
    /// The contents of a site follow its catalog over the WAN, and start when at most this many
    /// changes remain to be copied: about two seconds of work, in which their transfer speeds up.
    pub overlapped_change_count: u64,
    /// A change with this many entries is staged before its commit. Only tests change it.
    #[serde(skip)]
    pub staged_entry_count_min: usize,
    /// The uploads that pay for one hedged request that loses. Only tests change it.
    #[serde(skip)]
    pub hedge_cost: u64,
    /// Without the check, a save whose predecessor only a silent site may have is stored, and stops the
    /// positions of its depot. Only tests that need such a change turn it off; see
    /// `journal/bugs/depot-log/blocked-change-stops-positions.md`.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub checks_predecessors: bool,
}

impl Settings {
    /// A log record and a message, which each hold an inline encoding and more, have at most 64 MiB.
    pub(crate) fn get_inline_bytes_max(&self) -> usize {
        self.inline_bytes_max.min(32 << 20)
    }

    /// Returns the options of one store, with its share of the memory of `disk_count` disks.
    pub(crate) fn create_content_options(
        &self,
        cache: ContentCache,
        disk_count: usize,
    ) -> ContentOptions {
        let disk_count = disk_count.max(1);
        ContentOptions {
            cache,
            memtable_bytes: self.memtable_bytes / disk_count,
            index_cache_bytes: self.content_index_cache_bytes / disk_count,
            segment_bytes: self.segment_bytes,
            inline_bytes_max: self.get_inline_bytes_max(),
            reserved_free_bytes: self.get_reserved_free_bytes(),
            reencode_size_max: self.reencode_size_max,
            stores_damage_marks: true,
            retains_superseded: true,
            ..ContentOptions::default()
        }
    }

    pub(crate) fn get_parity_interval(&self) -> Option<Duration> {
        (self.parity_interval_s > 0)
            .then(|| Duration::from_secs(self.parity_interval_s.min(u32::MAX.into())))
    }

    /// Returns the free space that a large content may not use.
    pub(crate) fn get_reserved_free_bytes(&self) -> u64 {
        16 * self.inline_bytes_max as u64
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            catalog_cache_bytes: 256 << 20,
            content_index_cache_bytes: 256 << 20,
            version_cache_bytes: 64 << 20,
            content_cache_bytes: 2 << 30,
            spare_bytes_max: 128 << 30,
            job_memory_bytes: 2 << 30,
            memtable_bytes: 32 << 20,
            segment_bytes: 256 << 20,
            inline_bytes_max: ContentOptions::default().inline_bytes_max,
            reencode_size_max: ContentOptions::default().reencode_size_max,
            ballast_bytes: 2 << 20,
            scrub_bytes_per_s: 1 << 30,
            scrub_interval_s: 24 * 3600,
            deferred_rebuild_interval_s: 600,
            disk_timeout_s: 60,
            recompresses: true,
            parity_interval_s: 10,
            inventory_page_length: 16_384,
            repair_queue_length: 100_000,
            overlapped_change_count: 100_000,
            staged_entry_count_min: 4096,
            hedge_cost: 32,
            checks_predecessors: true,
        }
    }
}
