//! State that other nodes name by a random handle. It expires, because they may crash.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deltastore_model::{ContentHash, StorageKey};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::name::ContentId;

/// The time without a use after which an entry is dropped.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// Selects entries by the storage key of their bytes, which not all of them have.
pub(crate) type KeyFilter<'a> = &'a (dyn Fn(Option<StorageKey>) -> bool + Sync);

struct Entry<T> {
    value: T,
    last_use_time: Instant,
    key: Option<StorageKey>,
    /// The content of `key` that the bytes encode, once that is known.
    hash: Option<ContentHash>,
}

pub(super) struct Registry<T>(Mutex<BTreeMap<u64, Entry<T>>>);

impl<T> Default for Registry<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Registry<T> {
    /// Calls `access` with the entry, which `create` makes if there is none.
    pub fn open_entry<R>(
        &self,
        handle: u64,
        create: impl FnOnce() -> T,
        access: impl FnOnce(&T) -> R,
    ) -> R {
        let (mut entries, now) = (self.0.lock(), Instant::now());
        let create_entry = || Entry { value: create(), last_use_time: now, key: None, hash: None };
        let entry = entries.entry(handle).or_insert_with(create_entry);
        entry.last_use_time = now;
        access(&entry.value)
    }

    pub fn use_entry<R>(&self, handle: u64, access: impl FnOnce(&T) -> R) -> Option<R> {
        let mut entries = self.0.lock();
        let entry = entries.get_mut(&handle)?;
        entry.last_use_time = Instant::now();
        Some(access(&entry.value))
    }

    pub fn set_key(&self, handle: u64, key: StorageKey) {
        self.0.lock().entry(handle).and_modify(|entry| entry.key = Some(key));
    }

    pub fn set_content(&self, handle: u64, (key, hash): ContentId) {
        let set = |entry: &mut Entry<T>| (entry.key, entry.hash) = (Some(key), Some(hash));
        self.0.lock().entry(handle).and_modify(set);
    }

    pub fn remove_contents(&self, ids: &BTreeSet<ContentId>) -> Vec<T> {
        let mut entries = self.0.lock();
        let removed = entries.extract_if(.., |_, entry| {
            entry.key.zip(entry.hash).is_some_and(|id| ids.contains(&id))
        });
        removed.map(|(_, entry)| entry.value).collect()
    }

    pub fn remove_entry(&self, handle: u64) -> Option<T> {
        self.0.lock().remove(&handle).map(|entry| entry.value)
    }

    pub fn remove_expired(&self, idle_timeout: Duration, is_selected: KeyFilter) -> Vec<T> {
        let mut entries = self.0.lock();
        let expired = entries.extract_if(.., |_, entry| {
            entry.last_use_time.elapsed() >= idle_timeout && is_selected(entry.key)
        });
        expired.map(|(_, entry)| entry.value).collect()
    }
}
