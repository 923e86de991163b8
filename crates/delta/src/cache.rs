//! A small thread-safe cache with deterministic first-in, first-out eviction.

use crate::error::Result;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

pub(crate) struct Cache<K, V> {
    capacity_bytes: usize,
    state: Mutex<State<K, V>>,
}

struct State<K, V> {
    entries: BTreeMap<K, Arc<V>>,
    /// Keys with their weights, oldest first.
    queue: VecDeque<(K, usize)>,
    used_bytes: usize,
}

impl<K: Copy + Ord, V> Cache<K, V> {
    pub fn new(capacity_bytes: usize) -> Self {
        let state = State { entries: BTreeMap::new(), queue: VecDeque::new(), used_bytes: 0 };
        Self { capacity_bytes, state: Mutex::new(state) }
    }

    /// Returns the cached value, or the value from `load`, which also returns its weight in bytes.
    /// No lock is held during `load`, so concurrent misses may each load the value.
    pub fn get_or_load(&self, key: K, load: impl FnOnce() -> Result<(V, usize)>) -> Result<Arc<V>> {
        if let Some(value) = self.state.lock().entries.get(&key) {
            return Ok(value.clone());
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

    pub fn get_used_bytes(&self) -> usize {
        self.state.lock().used_bytes
    }
}
