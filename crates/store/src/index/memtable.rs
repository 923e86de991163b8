//! The entries that are not yet in a run.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::{EntryView, IndexBytes};

/// The memory of one entry in a B-tree whose nodes are two thirds full.
const ENTRY_OVERHEAD_BYTES: usize = 112;

#[derive(Default)]
pub(super) struct Memtable {
    entries: BTreeMap<IndexBytes, Option<IndexBytes>>,
    memory_bytes: usize,
}

fn get_heap_bytes(bytes: &IndexBytes) -> usize {
    if bytes.spilled() { bytes.len() } else { 0 }
}

impl Memtable {
    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn insert(&mut self, key: IndexBytes, value: Option<IndexBytes>) {
        let key_bytes = ENTRY_OVERHEAD_BYTES + get_heap_bytes(&key);
        self.memory_bytes += value.as_ref().map_or(0, get_heap_bytes);
        match self.entries.insert(key, value) {
            None => self.memory_bytes += key_bytes,
            Some(previous) => self.memory_bytes -= previous.as_ref().map_or(0, get_heap_bytes),
        }
    }

    /// Returns the value or the tombstone of `key`.
    pub fn get(&self, key: &[u8]) -> Option<Option<IndexBytes>> {
        self.entries.get(key).map(|value| value.as_deref().map(IndexBytes::from_slice))
    }

    pub fn iterate_from(
        &self,
        start: &[u8],
    ) -> impl Iterator<Item = EntryView<'_>> + Send + use<'_> {
        let entries = self.entries.range::<[u8], _>((Bound::Included(start), Bound::Unbounded));
        entries.map(|(key, value)| (&**key, value.as_deref()))
    }
}
