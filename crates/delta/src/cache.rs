//! A small thread-safe cache with deterministic first-in, first-out eviction.

use crate::error::Result;
use parking_lot::{Condvar, Mutex};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

pub(crate) struct Cache<K, V> {
    capacity_bytes: usize,
    state: Mutex<State<K, V>>,
    load_end: Condvar,
}

struct State<K, V> {
    entries: BTreeMap<K, Arc<V>>,
    /// Keys with their weights, oldest first.
    queue: VecDeque<(K, usize)>,
    used_bytes: usize,
    /// The keys that `get_or_load_once` is loading.
    loading_keys: Vec<K>,
}

impl<K: Copy + Ord, V> Cache<K, V> {
    pub fn new(capacity_bytes: usize) -> Self {
        let state = State {
            entries: BTreeMap::new(),
            queue: VecDeque::new(),
            used_bytes: 0,
            loading_keys: Vec::new(),
        };
        Self { capacity_bytes, state: Mutex::new(state), load_end: Condvar::new() }
    }

    pub fn find_value(&self, key: K) -> Option<Arc<V>> {
        self.state.lock().entries.get(&key).cloned()
    }

    /// Returns the cached value, or the value from `load`, which also returns its weight in bytes.
    /// No lock is held during `load`, so concurrent misses may each load the value.
    fn get_or_load(&self, key: K, load: impl FnOnce() -> Result<(V, usize)>) -> Result<Arc<V>> {
        if let Some(value) = self.find_value(key) {
            return Ok(value);
        }
        let (value, weight) = load()?;
        let value = Arc::new(value);
        let mut state = self.state.lock();
        if state.entries.insert(key, value.clone()).is_none() {
            state.queue.push_back((key, weight));
            state.used_bytes += weight;
        }
        while state.used_bytes > self.capacity_bytes
            && let Some((oldest, weight)) = state.queue.pop_front()
        {
            state.entries.remove(&oldest);
            state.used_bytes -= weight;
        }
        Ok(value)
    }

    /// Like `get_or_load`, but a concurrent miss waits for the first. `load` must not use the compute
    /// pool, all of whose workers could be waiting for it.
    pub fn get_or_load_once(
        &self,
        key: K,
        load: impl FnOnce() -> Result<(V, usize)>,
    ) -> Result<Arc<V>> {
        let mut state = self.state.lock();
        self.load_end.wait_while(&mut state, |state| state.loading_keys.contains(&key));
        if let Some(value) = state.entries.get(&key) {
            return Ok(value.clone());
        }
        state.loading_keys.push(key);
        drop(state);
        let result = self.get_or_load(key, load);
        self.state.lock().loading_keys.retain(|other| *other != key);
        self.load_end.notify_all();
        result
    }

    pub fn remove_range(&self, keys: Range<K>) {
        let mut state = self.state.lock();
        let removed = Vec::from_iter(state.entries.extract_if(keys.clone(), |_, _| true));
        if !removed.is_empty() {
            state.queue.retain(|(key, _)| !keys.contains(key));
            state.used_bytes = state.queue.iter().map(|(_, weight)| weight).sum();
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.state.lock().used_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::error::DeltaError;
    use std::sync::atomic::{AtomicUsize, Ordering};

    #[test]
    fn concurrent_misses_load_once_and_a_failure_is_not_kept() {
        let (cache, load_count) = (Cache::new(100), AtomicUsize::new(0));
        assert!(cache.get_or_load_once(1, || Err(DeltaError::corrupt("planned"))).is_err());
        let load = || {
            load_count.fetch_add(1, Ordering::Relaxed);
            std::thread::sleep(std::time::Duration::from_millis(20));
            Ok((7, 1))
        };
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| assert_eq!(*cache.get_or_load_once(1, load).unwrap(), 7));
            }
        });
        assert_eq!(load_count.into_inner(), 1);
    }
}
