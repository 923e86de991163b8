//! The contents that users have saved or are about to edit, until their chains get spare copies.

use std::collections::VecDeque;

use deltastore_model::{ContentHash, StorageKey};
use parking_lot::Mutex;
use tokio::sync::Notify;

type ContentId = (StorageKey, ContentHash);

/// Beyond this, the oldest uses are forgotten.
const QUEUE_LENGTH_MAX: usize = 1 << 16;
/// The uses whose chains are sent again to a fallback holder that has lost its spare copies.
const RECENT_USE_COUNT_MAX: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct ContentUses {
    ids: Mutex<VecDeque<ContentId>>,
    /// The latest uses, oldest first.
    recent_ids: Mutex<VecDeque<ContentId>>,
    trigger: Notify,
}

impl ContentUses {
    pub(super) fn add_content(&self, id: ContentId) {
        let mut ids = self.ids.lock();
        if ids.len() == QUEUE_LENGTH_MAX {
            ids.pop_front();
        }
        ids.push_back(id);
        let mut recent_ids = self.recent_ids.lock();
        if recent_ids.len() == RECENT_USE_COUNT_MAX {
            recent_ids.pop_front();
        }
        recent_ids.push_back(id);
        self.wake_sender();
    }

    /// Adds `ids`, oldest first, as uses that precede all others.
    pub fn add_earlier_uses(&self, ids: &[ContentId]) {
        let mut recent_ids = self.recent_ids.lock();
        let count = RECENT_USE_COUNT_MAX - recent_ids.len();
        ids.iter().rev().take(count).for_each(|&id| recent_ids.push_front(id));
    }

    pub fn list_recent_uses(&self) -> Vec<ContentId> {
        self.recent_ids.lock().iter().copied().collect()
    }

    /// Removes and returns the first `count_max` contents whose keys satisfy `is_selected`.
    pub fn take_contents(
        &self,
        count_max: usize,
        is_selected: impl Fn(StorageKey) -> bool,
    ) -> Vec<ContentId> {
        let (mut ids, mut selected, mut skipped) = (self.ids.lock(), Vec::new(), Vec::new());
        while selected.len() < count_max
            && let Some(id) = ids.pop_front()
        {
            if is_selected(id.0) { selected.push(id) } else { skipped.push(id) }
        }
        skipped.into_iter().rev().for_each(|id| ids.push_front(id));
        selected
    }

    pub fn wake_sender(&self) {
        self.trigger.notify_one();
    }

    pub async fn wait_for_use(&self) {
        self.trigger.notified().await;
    }
}
