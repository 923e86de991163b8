//! The spare copies that this node keeps for other owners: a `ContentStore` outside the `DiskSet`.
//!
//! So no receipt, audit, handoff or statistic sees them. Only `ContentDisks::access_readable` and a
//! promotion read them. The least recently used key goes first, and all go after a failure of the
//! store. See `journal/decisions/spare-copies.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use deltastore_model::{ContentHash, StorageKey};
use deltastore_store::{ContentOptions, ContentStore, StoreError};
use parking_lot::{Mutex, RwLock};

use super::disk::ContentDisk;
use super::spare_files::{SpareDirectory, SpareFiles};
use super::volume::{DerivedData, SharedVolume};
use crate::executor::Executor;
use crate::rpc::{Failure, Outcome};
use crate::settings::Settings;
use crate::storage::Storage;

/// The budget is at most the space for derived data divided by this. Garbage adds up to a third.
const SPACE_DIVISOR: u64 = 4;
/// A chain of more than the budget divided by this gets no copy.
const CHAIN_DIVISOR: u64 = 4;
/// A key that has more than the budget divided by this, and `HISTORY_FACTOR` times the chain in use,
/// starts again with that chain.
const HISTORY_DIVISOR: u64 = 16;
const HISTORY_FACTOR: u64 = 4;
/// Each takes about 100 bytes of memory.
const KEY_COUNT_MAX: usize = 1 << 18;
const STEP_KEY_COUNT: usize = 64;
const SEGMENT_BYTES_MAX: u64 = 32 << 20;
const MEMTABLE_BYTES_MAX: usize = 4 << 20;
const INDEX_CACHE_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Copy, Default)]
struct KeyUse {
    number: u64,
    stored_bytes: u64,
}

/// The keys of a store in the order of their last use.
#[derive(Default)]
struct KeyOrder {
    uses: BTreeMap<StorageKey, KeyUse>,
    keys: BTreeMap<u64, StorageKey>,
    next_number: u64,
}

impl KeyOrder {
    fn remove_key(&mut self, key: StorageKey) -> Option<KeyUse> {
        self.uses.remove(&key).inspect(|removed| _ = self.keys.remove(&removed.number))
    }

    fn record_use(&mut self, key: StorageKey, added_bytes: u64) {
        let stored_bytes = self.remove_key(key).unwrap_or_default().stored_bytes + added_bytes;
        self.next_number += 1;
        self.uses.insert(key, KeyUse { number: self.next_number, stored_bytes });
        self.keys.insert(self.next_number, key);
    }
}

pub(crate) struct SpareStore {
    pub disk: ContentDisk,
    directory: SpareDirectory,
    order: Mutex<KeyOrder>,
}

impl SpareStore {
    fn is_usable(&self) -> bool {
        self.directory.check_open().is_ok() && !self.disk.store.needs_recovery()
    }

    fn get_key_bytes(&self, key: StorageKey) -> Option<u64> {
        self.order.lock().uses.get(&key).map(|key_use| key_use.stored_bytes)
    }

    pub fn record_use(&self, key: StorageKey, added_bytes: u64) {
        self.order.lock().record_use(key, added_bytes);
    }

    /// Keeps `key` if an insert under it is in progress.
    pub fn drop_key(&self, key: StorageKey) -> Outcome<()> {
        let removed = self.order.lock().remove_key(key);
        let drop_key = |store: &ContentStore| {
            Ok(!store.has_key(key)? || store.finish_drop(store.begin_drop(key))?)
        };
        let outcome = self.disk.access_contents(drop_key);
        if !matches!(outcome, Ok(true)) {
            self.record_use(key, removed.unwrap_or_default().stored_bytes);
        }
        outcome.map(drop)
    }
}

pub(crate) struct Spares {
    executor: Arc<Executor>,
    data_disk: Arc<ContentDisk>,
    files: Arc<SpareFiles>,
    options: ContentOptions,
    bytes_max: u64,
    store: RwLock<Option<Arc<SpareStore>>>,
    /// Held while a store is opened.
    opening: Mutex<()>,
    /// Random at a start, and changed whenever all spare copies are discarded.
    generation: AtomicU64,
}

impl Spares {
    /// `file_names` are those of the data directory.
    pub fn new(
        executor: Arc<Executor>,
        data_disk: Arc<ContentDisk>,
        settings: &Settings,
        file_names: &[String],
    ) -> Self {
        let volume: &SharedVolume = &data_disk.volume;
        let start_id = executor.generate_random();
        let files = SpareFiles::new(volume.get_raw_disk().clone(), file_names, start_id);
        volume.register_derived(Arc::downgrade(&files) as _);
        let options = settings.create_content_options(data_disk.store.get_cache().clone(), 1);
        let options = ContentOptions {
            index_cache_bytes: options.index_cache_bytes.min(INDEX_CACHE_BYTES_MAX),
            memtable_bytes: options.memtable_bytes.min(MEMTABLE_BYTES_MAX),
            segment_bytes: options.segment_bytes.min(SEGMENT_BYTES_MAX),
            padding_bytes_max: 0,
            reserved_free_bytes: 0,
            stores_damage_marks: false,
            retains_superseded: false,
            ..options
        };
        let (bytes_max, store, opening) = (settings.spare_bytes_max, None.into(), ().into());
        let generation = start_id.into();
        Self { executor, data_disk, files, options, bytes_max, store, opening, generation }
    }

    pub fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::Relaxed)
    }

    pub fn is_enabled(&self) -> bool {
        self.bytes_max > 0
    }

    /// Returns the length of all files, with their garbage.
    pub fn get_disk_bytes(&self) -> u64 {
        self.files.get_derived_bytes()
    }

    pub fn get_store(&self) -> Option<Arc<SpareStore>> {
        self.store.read().clone().filter(|store| store.is_usable())
    }

    /// Returns the store if it may have contents of `key`.
    pub fn find_key(&self, key: StorageKey) -> Option<Arc<SpareStore>> {
        self.get_store().filter(|store| store.get_key_bytes(key).is_some())
    }

    /// Returns the store if it has a content without known damage.
    pub fn find_content(&self, (key, hash): (StorageKey, ContentHash)) -> Option<Arc<SpareStore>> {
        self.find_key(key).filter(|store| store.disk.has_content(key, hash))
    }

    /// Like `get_store`, and opens an empty one if there is none. May block.
    pub fn open_store(&self) -> Outcome<Arc<SpareStore>> {
        let _opening = self.opening.lock();
        if let Some(store) = self.get_store() {
            return Ok(store);
        }
        let (directory, data_disk) = (self.files.open_directory(), &self.data_disk);
        let store = ContentStore::open(Arc::new(directory.clone()), self.options.clone());
        let store = store.map_err(|error| Failure::Storage(error.to_string()))?;
        let store = Storage::new(self.executor.clone(), data_disk.store.node_name.clone(), store);
        let (volume, parity) = (data_disk.volume.clone(), data_disk.parity.clone());
        let disk = ContentDisk::new(None, store.into(), volume, parity, Box::new(|| 0), 0);
        let store = Arc::new(SpareStore { disk, directory, order: Mutex::default() });
        let previous = self.store.write().replace(store.clone());
        self.generation.fetch_add(previous.is_some().into(), Ordering::Relaxed);
        Ok(store)
    }

    /// Returns the stored bytes that the contents may have. May block.
    pub fn compute_budget(&self) -> u64 {
        let headroom = self.data_disk.volume.read_headroom().unwrap_or(i64::MIN);
        self.bytes_max.min(self.get_disk_bytes().saturating_add_signed(headroom) / SPACE_DIVISOR)
    }

    /// Returns how many of the last `links` of a chain, with their stored bytes, are to be copied.
    pub fn count_missing_links(
        &self,
        key: StorageKey,
        links: &[(ContentHash, u64)],
        budget: u64,
    ) -> usize {
        let chain_bytes = links.iter().fold(0, |sum, link| link.1.saturating_add(sum));
        if chain_bytes > budget / CHAIN_DIVISOR {
            return 0;
        }
        let Some(store) = self.find_key(key) else { return links.len() };
        let history_bytes_max = (budget / HISTORY_DIVISOR).max(HISTORY_FACTOR * chain_bytes);
        // A damaged link cannot be replaced, and the maintenance may not have dropped its key yet.
        let damaged = store.disk.store.list_damaged(STEP_KEY_COUNT);
        if store.get_key_bytes(key) > Some(history_bytes_max)
            || damaged.iter().any(|(damaged_key, _)| *damaged_key == key)
        {
            let _ = store.drop_key(key);
        }
        store.record_use(key, 0);
        links.iter().rev().take_while(|(hash, _)| !store.disk.has_content(key, *hash)).count()
    }

    /// Discards all spare copies. `run_maintenance_step` removes their files.
    pub fn discard_store(&self) {
        let _opening = self.opening.lock();
        self.files.close_directory();
        let _previous = self.store.write().take();
        self.generation.fetch_add(1, Ordering::Relaxed);
    }

    /// Removes the files of discarded stores and of earlier starts, and makes all removals durable.
    pub fn complete_removals(&self) -> Outcome<()> {
        let remove_files = || {
            if self.get_store().is_none() && self.store.read().is_some() {
                self.discard_store();
            }
            while self.files.remove_stale_file()? {}
            self.files.sync_removals()
        };
        remove_files().map_err(|error| Failure::Storage(error.to_string()))
    }

    /// Drops what is damaged or exceeds the budget, and releases garbage. Returns whether work remains.
    pub fn run_maintenance_step(&self) -> Outcome<bool> {
        if self
            .data_disk
            .store
            .check_result(self.files.remove_stale_file().map_err(StoreError::Io))?
        {
            return Ok(true);
        }
        let Some(store) = self.store.read().clone() else { return Ok(false) };
        let budget = self.compute_budget();
        if budget > 0
            && store.is_usable()
            && let Ok(has_more) = Self::trim_store(&store, budget)
        {
            return Ok(has_more);
        }
        self.discard_store();
        Ok(true)
    }

    fn trim_store(store: &SpareStore, budget: u64) -> Outcome<bool> {
        let contents = &store.disk.store;
        for (key, _) in contents.list_damaged(STEP_KEY_COUNT) {
            store.drop_key(key)?;
        }
        let initial_bytes = contents.get_content_bytes();
        let find_excess_key = || {
            let order = store.order.lock();
            let is_full = contents.get_content_bytes() > budget || order.keys.len() > KEY_COUNT_MAX;
            order.keys.first_key_value().filter(|_| is_full).map(|(_, &key)| key)
        };
        for key in std::iter::from_fn(find_excess_key).take(STEP_KEY_COUNT) {
            store.drop_key(key)?;
        }
        let has_dropped = contents.get_content_bytes() < initial_bytes;
        Ok(contents.access_store(ContentStore::maintain)? || has_dropped)
    }
}
