//! State that other nodes name by a random handle. It expires, because they may crash.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The time without a use after which an entry is dropped.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

pub(super) struct Registry<T>(Mutex<BTreeMap<u64, (T, Instant)>>);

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
        let (entry, last_use_time) = entries.entry(handle).or_insert_with(|| (create(), now));
        *last_use_time = now;
        access(entry)
    }

    pub fn use_entry<R>(&self, handle: u64, access: impl FnOnce(&T) -> R) -> Option<R> {
        let mut entries = self.0.lock();
        let (entry, last_use_time) = entries.get_mut(&handle)?;
        *last_use_time = Instant::now();
        Some(access(entry))
    }

    pub fn remove_entry(&self, handle: u64) -> Option<T> {
        self.0.lock().remove(&handle).map(|(entry, _)| entry)
    }

    pub fn remove_expired(&self, idle_timeout: Duration) -> Vec<T> {
        let mut entries = self.0.lock();
        let expired = entries.extract_if(.., |_, (_, time)| time.elapsed() >= idle_timeout);
        expired.map(|(_, (entry, _))| entry).collect()
    }
}
