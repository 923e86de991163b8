//! The slots in which this node may hold keys of another owner, until they are handed off.

use std::collections::BTreeMap;

use deltastore_model::StorageKey;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::disks::DiskSet;
use crate::rpc::View;

#[derive(Default)]
pub(crate) struct ForeignSlots {
    /// The slots to hand off, with the time of their last insert.
    slots: Mutex<BTreeMap<u16, Instant>>,
    /// By disk, the next sequence of its journal of changed contents.
    cursors: Mutex<BTreeMap<Option<u64>, u64>>,
}

impl ForeignSlots {
    pub fn record_insert(&self, key: StorageKey, insert_time: Instant) {
        self.slots.lock().insert(key.get_slot(), insert_time);
    }

    /// Adds the slots of the inserts that no `record_insert` has followed, such as that of a request which
    /// was cancelled meanwhile. Returns false if a journal has forgotten changes since the last call.
    pub fn read_journals(&self, set: &DiskSet, view: &View) -> bool {
        let mut is_complete = true;
        for disk in &set.disks {
            let end = disk.store.get_change_range().end;
            let start = self.cursors.lock().insert(disk.id, end).unwrap_or(0);
            let changes = disk.store.list_changes(start..end);
            is_complete &= changes.is_some();
            for (key, _) in changes.into_iter().flatten() {
                // A journal also has the drops.
                if !view.is_owner(key)
                    && !self.slots.lock().contains_key(&key.get_slot())
                    && disk.may_have_key(key)
                {
                    self.record_insert(key, Instant::now());
                }
            }
        }
        is_complete
    }

    pub fn list_slots(&self) -> Vec<(u16, Instant)> {
        self.slots.lock().iter().map(|(&slot, &time)| (slot, time)).collect()
    }

    pub fn count_slots(&self) -> usize {
        self.slots.lock().len()
    }

    /// Removes `slot`, unless it has had an insert after `insert_time`.
    pub fn remove_slot(&self, slot: u16, insert_time: Instant) {
        let mut slots = self.slots.lock();
        if slots.get(&slot) == Some(&insert_time) {
            slots.remove(&slot);
        }
    }
}
