//! The cache type of the stores and the cluster, bounded by the memory of its values.

use std::hash::Hash;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

pub use crate::content::{CacheItem, CacheKey, ContentCache};

const SHARD_COUNT_MAX: usize = 32;

/// A value of a `MemoryCache`.
pub trait CachedValue: Clone {
    const TYPICAL_BYTES: usize = 32 << 10;
    /// The rest of the capacity is a queue of the values that were read once.
    const HOT_FRACTION: f64 = 0.97;

    /// Returns the memory of this value and of its entry.
    fn get_memory_bytes(&self) -> u64;
}

#[derive(Clone)]
pub struct MemoryWeighter;

impl<K, V: CachedValue> Weighter<K, V> for MemoryWeighter {
    fn weight(&self, _: &K, value: &V) -> u64 {
        value.get_memory_bytes()
    }
}

/// The hasher and the shard count do not vary between runs, so evictions repeat in a simulation.
pub type MemoryCache<K, V> = Cache<K, V, MemoryWeighter, Xxh3DefaultBuilder>;

/// A value is kept only if it fits a shard, so `shard_bytes_min` should hold several of the largest.
pub fn create_cache<K: Eq + Hash, V: CachedValue>(
    capacity_bytes: usize,
    shard_bytes_min: usize,
) -> MemoryCache<K, V> {
    // The library would round the count up to a power of two.
    let shard_count = 1 << (capacity_bytes / shard_bytes_min).clamp(1, SHARD_COUNT_MAX).ilog2();
    let options = OptionsBuilder::new()
        .shards(shard_count)
        .estimated_items_capacity(capacity_bytes / V::TYPICAL_BYTES + 1)
        .weight_capacity(capacity_bytes as u64)
        .hot_allocation(V::HOT_FRACTION)
        .build()
        .expect("both capacities are set");
    Cache::with_options(options, MemoryWeighter, Xxh3DefaultBuilder, DefaultLifecycle::default())
}
