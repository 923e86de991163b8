//! The entries that are not yet in a run.
//!
//! A hash table serves `get`, and a B-tree serves scans. An entry is only in those that its key
//! needs, and replacing a value changes neither.

use std::collections::BTreeMap;

use hashbrown::HashTable;

use super::filter::compute_key_hash;
use super::{EntryView, IndexBytes};

/// The memory of one entry in `slots`, and in a hash table and a B-tree that are two thirds full.
const SLOT_BYTES: usize = size_of::<Slot>();
const HASHED_BYTES: usize = 16;
const ORDERED_BYTES: usize = 56;
const HEAD_BYTES: usize = 15;

/// Orders like the bytes of a key, but most comparisons only touch two inline integers.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct OrderKey {
    /// The first `HEAD_BYTES`, padded with zeros, and their count.
    head: (u64, u64),
    tail: Option<Box<[u8]>>,
}

impl OrderKey {
    fn new(key: &[u8]) -> Self {
        let (first, tail) = key.split_at(key.len().min(HEAD_BYTES));
        let mut bytes = [0; HEAD_BYTES + 1];
        bytes[..first.len()].copy_from_slice(first);
        bytes[HEAD_BYTES] = first.len() as u8;
        let head = u128::from_be_bytes(bytes);
        Self {
            head: ((head >> 64) as u64, head as u64),
            tail: (!tail.is_empty()).then(|| tail.into()),
        }
    }
}

pub(super) struct Slot {
    pub key: IndexBytes,
    /// `None` for a tombstone.
    pub value: Option<IndexBytes>,
    pub is_ordered: bool,
}

impl Slot {
    pub fn get_entry(&self) -> EntryView<'_> {
        (&self.key, self.value.as_deref())
    }
}

#[derive(Default)]
pub(super) struct Memtable {
    slots: Vec<Slot>,
    /// The low half of a key's hash, which saves reading the key when the table grows, and the
    /// index of its slot.
    hashed: HashTable<(u32, u32)>,
    ordered: BTreeMap<OrderKey, u32>,
    memory_bytes: usize,
}

fn get_heap_bytes(bytes: &IndexBytes) -> usize {
    if bytes.spilled() { bytes.len() } else { 0 }
}

/// `HashTable` uses both the low and the high bits.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Memtable {
    /// Returns an empty memtable with room for as many entries as this one has. Growing a table
    /// of megabytes would block every reader for milliseconds.
    pub fn create_successor(&self) -> Self {
        let add_margin = |count: usize| count + count / 8;
        Self {
            slots: Vec::with_capacity(add_margin(self.slots.len())),
            hashed: HashTable::with_capacity(self.hashed.len()),
            ..Self::default()
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    fn find_hashed(&self, key: &[u8], hash: u32) -> Option<u32> {
        let is_match =
            |&(other, index): &(u32, u32)| other == hash && *self.slots[index as usize].key == *key;
        self.hashed.find(widen_hash(hash), is_match).map(|&(_, index)| index)
    }

    /// Returns the index of the key's slot, after registering `new_index` if it has none.
    fn register_key(&mut self, slot: &Slot, is_hashed: bool, new_index: u32) -> u32 {
        if is_hashed {
            let hash = compute_key_hash(&slot.key) as u32;
            if let Some(index) = self.find_hashed(&slot.key, hash) {
                return index;
            }
            self.hashed
                .insert_unique(widen_hash(hash), (hash, new_index), |&(hash, _)| widen_hash(hash));
            self.memory_bytes += HASHED_BYTES;
            if !slot.is_ordered {
                return new_index;
            }
        }
        *self.ordered.entry(OrderKey::new(&slot.key)).or_insert_with(|| {
            self.memory_bytes += ORDERED_BYTES + slot.key.len().saturating_sub(HEAD_BYTES);
            new_index
        })
    }

    /// `is_hashed` must be the same in all calls with one key.
    pub fn insert(&mut self, mut slot: Slot, is_hashed: bool) {
        slot.is_ordered |= !is_hashed;
        self.memory_bytes += slot.value.as_ref().map_or(0, get_heap_bytes);
        let index = self.register_key(&slot, is_hashed, self.slots.len() as u32);
        if let Some(existing) = self.slots.get_mut(index as usize) {
            self.memory_bytes -= existing.value.as_ref().map_or(0, get_heap_bytes);
            existing.value = slot.value;
        } else {
            self.memory_bytes += SLOT_BYTES + get_heap_bytes(&slot.key);
            self.slots.push(slot);
        }
    }

    /// Returns the value or the tombstone of `key`. `hash` is `None` if it is not hashed.
    pub fn get(&self, key: &[u8], hash: Option<u64>) -> Option<Option<IndexBytes>> {
        let index = match hash {
            Some(hash) => self.find_hashed(key, hash as u32)?,
            None => *self.ordered.get(&OrderKey::new(key))?,
        };
        Some(self.slots[index as usize].value.as_deref().map(IndexBytes::from_slice))
    }

    /// Returns the ordered entries from `start` on.
    pub fn iterate_from(
        &self,
        start: &[u8],
    ) -> impl Iterator<Item = EntryView<'_>> + Send + use<'_> {
        self.ordered
            .range(OrderKey::new(start)..)
            .map(|(_, &index)| self.slots[index as usize].get_entry())
    }

    /// Returns the other entries, sorted.
    pub fn sort_unordered(&self) -> Vec<EntryView<'_>> {
        let mut entries: Vec<_> =
            self.slots.iter().filter(|slot| !slot.is_ordered).map(Slot::get_entry).collect();
        entries.sort_by_cached_key(|(key, _)| OrderKey::new(key));
        entries
    }
}
