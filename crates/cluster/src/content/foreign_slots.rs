//! The slots in which this node may hold keys of another owner, until they are handed off.

use std::collections::BTreeMap;

use deltastore_model::StorageKey;
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct ForeignSlots {
    /// The slots to hand off, with the time of their last insert.
    slots: Mutex<BTreeMap<u16, Instant>>,
}

impl ForeignSlots {
    pub fn record_insert(&self, key: StorageKey, insert_time: Instant) {
        self.slots.lock().insert(key.get_slot(), insert_time);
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
