//! Estimates a node's load from counts of its work, and the part that another cache could take.

use std::collections::BTreeMap;
use std::hash::BuildHasherDefault;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltastore_model::{ContentHash, FilePath, StorageKey, Version};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3Default;

/// A cost is in bytes sent. One request costs as much as this many.
const REQUEST_COST: u64 = 128 << 10;
/// The cost for each second from which a node's reads are worth moving.
pub(super) const BUSY_RATE_MIN: f64 = 100.0 * REQUEST_COST as f64;
/// The rate below which a key is forgotten.
const KEY_RATE_MIN: u64 = REQUEST_COST / 2;
const TRACKED_KEY_COUNT_MAX: usize = 4096;
const REPORTED_KEY_COUNT_MAX: usize = 32;
/// The time constant of the moving averages.
const AVERAGING_TIME_S: f64 = 4.0;
/// The least that a remembered read weighs, which bounds their number.
const READ_WEIGHT_MIN: u64 = 4 << 10;

pub(crate) enum Work {
    /// Sending or receiving this many bytes of content.
    Transfer(u64),
    /// Verifying, storing and syncing a content of this size, and driving its commit.
    Store(u64),
    /// Storing a record as a catalog replica.
    Commit,
}

impl Work {
    fn get_cost(&self) -> u64 {
        match *self {
            Self::Transfer(size) => size.saturating_add(REQUEST_COST),
            Self::Store(size) => size.saturating_add(2 * REQUEST_COST).saturating_mul(2),
            Self::Commit => REQUEST_COST,
        }
    }
}

/// Work for each second. Either field can be what saturates a node.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Rate {
    pub cost: u64,
    /// The bytes of users' reads, and of the parts that nodes read from each other.
    pub bytes: u64,
}

/// The moving average of a sum for each second.
#[derive(Default)]
struct Average(f64);

impl Average {
    fn add_period(&mut self, sum: u64, elapsed_s: f64) -> u64 {
        self.0 = (self.0 * AVERAGING_TIME_S + sum as f64) / (AVERAGING_TIME_S + elapsed_s);
        self.0 as u64
    }
}

#[derive(Default)]
struct RateMeter {
    /// Since the last measurement.
    cost: AtomicU64,
    bytes: AtomicU64,
    averages: Mutex<[Average; 2]>,
}

impl RateMeter {
    fn record_work(&self, work: Work) {
        self.cost.fetch_add(work.get_cost(), Ordering::Relaxed);
        if let Work::Transfer(size) = work {
            self.bytes.fetch_add(size, Ordering::Relaxed);
        }
    }

    fn measure_rate(&self, elapsed_s: f64) -> Rate {
        let [cost, bytes] = &mut *self.averages.lock();
        Rate {
            cost: cost.add_period(self.cost.swap(0, Ordering::Relaxed), elapsed_s),
            bytes: bytes.add_period(self.bytes.swap(0, Ordering::Relaxed), elapsed_s),
        }
    }
}

/// The repeated reads of one key at one node.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct KeyLoad {
    pub key: StorageKey,
    pub path: FilePath,
    pub rate: Rate,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct NodeLoad {
    /// All work, that of `keys` included.
    pub rate: Rate,
    /// The process's CPU time for each core and second, which shows what that work costs this node.
    pub cpu_us_per_s: u64,
    pub keys: Vec<KeyLoad>,
}

impl NodeLoad {
    pub fn is_busy(&self) -> bool {
        self.rate.cost as f64 >= BUSY_RATE_MIN
    }
}

#[derive(Clone)]
struct ReadWeighter;

impl Weighter<(ContentHash, u64), u64> for ReadWeighter {
    fn weight(&self, _: &(ContentHash, u64), length: &u64) -> u64 {
        READ_WEIGHT_MIN.max(*length)
    }
}

struct MeterState {
    /// What a cache would hold: the length of recent reads, by content and offset. Only a read that
    /// it would have served relieves the owner when it is routed elsewhere.
    recent_reads: Cache<(ContentHash, u64), u64, ReadWeighter, BuildHasherDefault<Xxh3Default>>,
    keys: BTreeMap<StorageKey, (FilePath, RateMeter)>,
    cpu_us_per_s: Average,
    cpu_time: Duration,
    measurement_time: Instant,
}

pub(crate) struct LoadMeter {
    total: RateMeter,
    state: Mutex<MeterState>,
}

impl LoadMeter {
    pub fn new(cache_bytes: usize) -> Self {
        let options = quick_cache::OptionsBuilder::new()
            .weight_capacity(cache_bytes as u64)
            .estimated_items_capacity((cache_bytes >> 15).max(1))
            .build()
            .expect("both capacities are set");
        let lifecycle = DefaultLifecycle::default();
        let state = MeterState {
            recent_reads: Cache::with_options(options, ReadWeighter, Default::default(), lifecycle),
            keys: BTreeMap::new(),
            cpu_us_per_s: Average::default(),
            cpu_time: Duration::ZERO,
            measurement_time: Instant::now(),
        };
        Self { total: RateMeter::default(), state: state.into() }
    }

    pub fn record_work(&self, work: Work) {
        self.total.record_work(work);
    }

    /// Records a user's read of `range` of `version`, whose content is `hash`.
    pub fn record_read(&self, version: &Version, hash: ContentHash, range: &Range<u64>) {
        let length = range.end.saturating_sub(range.start);
        self.record_work(Work::Transfer(length));
        let MeterState { recent_reads, keys, .. } = &mut *self.state.lock();
        if recent_reads.get(&(hash, range.start)).is_none() {
            return recent_reads.insert((hash, range.start), length);
        }
        let key = version.entry.storage_key;
        if keys.len() < TRACKED_KEY_COUNT_MAX || keys.contains_key(&key) {
            let create_meter = || (version.entry.path.clone(), RateMeter::default());
            keys.entry(key).or_insert_with(create_meter).1.record_work(Work::Transfer(length));
        }
    }

    /// Adds the work since the last call to the moving averages, and returns them.
    pub(super) fn measure_load(&self, cpu_time: Duration) -> NodeLoad {
        let state = &mut *self.state.lock();
        let start_time = std::mem::replace(&mut state.measurement_time, Instant::now());
        let elapsed_s = start_time.elapsed().as_secs_f64();
        let mut keys = Vec::new();
        state.keys.retain(|&key, (path, meter)| {
            let rate = meter.measure_rate(elapsed_s);
            let is_popular = rate.cost >= KEY_RATE_MIN;
            keys.extend(is_popular.then(|| KeyLoad { key, path: path.clone(), rate }));
            is_popular
        });
        keys.sort_by_key(|key| std::cmp::Reverse(key.rate.cost));
        keys.truncate(REPORTED_KEY_COUNT_MAX);
        let added_time = cpu_time.saturating_sub(std::mem::replace(&mut state.cpu_time, cpu_time));
        let cpu_us_per_s = state.cpu_us_per_s.add_period(added_time.as_micros() as u64, elapsed_s);
        NodeLoad { rate: self.total.measure_rate(elapsed_s), cpu_us_per_s, keys }
    }
}
