//! Keeps memory and replies from growing with the length of a message times the files of its change.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock, Mutex};

use serde::{Deserialize, Deserializer};

use crate::{Entry, Version};

/// A shorter message costs less than the rest of its version.
const INTERNED_BYTES_MIN: usize = 256;
/// The fields of variable length that a page may hold for each entry of its limit.
const PAGE_ENTRY_BYTES: usize = 384;
/// The memory of one attribute in a document's map, besides its text.
const ATTRIBUTE_OVERHEAD_BYTES: usize = 96;
/// A page with a lower limit may hold as many bytes as one with this limit.
const BUDGET_ENTRY_COUNT_MIN: usize = 1000;

#[derive(Default)]
struct MessageTable {
    messages: HashSet<Arc<str>>,
    /// The number of messages after the unused ones were last removed.
    used_count: usize,
}

/// Returns `text` in an allocation that it shares with all equal long messages in this process.
pub fn intern_message(text: &str) -> Arc<str> {
    static TABLE: LazyLock<Mutex<MessageTable>> = LazyLock::new(Mutex::default);
    if text.len() < INTERNED_BYTES_MIN {
        return text.into();
    }
    let table = &mut *TABLE.lock().expect("no holder of the lock panics");
    if let Some(message) = table.messages.get(text) {
        return message.clone();
    }
    if table.messages.len() > 2 * table.used_count + 64 {
        table.messages.retain(|message| Arc::strong_count(message) > 1);
        table.used_count = table.messages.len();
    }
    let message = Arc::<str>::from(text);
    table.messages.insert(message.clone());
    message
}

pub(crate) fn deserialize_message<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Arc<str>, D::Error> {
    String::deserialize(deserializer).map(|text| intern_message(&text))
}

impl Entry {
    /// Returns the memory of the fields of variable length, once they are in a document.
    pub fn estimate_variable_bytes(&self) -> usize {
        let attributes = self.attributes.iter().map(|(name, value)| name.len() + value.len());
        self.path.as_str().len()
            + self.copied_from.as_ref().map_or(0, |source| source.path.as_str().len())
            + size_of_val(&self.parents[..])
            + attributes.map(|text_bytes| text_bytes + ATTRIBUTE_OVERHEAD_BYTES).sum::<usize>()
    }
}

/// Ends a page early when its versions have long messages, paths or attributes.
pub struct PageBudget {
    remaining_bytes: usize,
}

impl PageBudget {
    pub fn new(limit: usize) -> Self {
        Self { remaining_bytes: limit.max(BUDGET_ENTRY_COUNT_MIN).saturating_mul(PAGE_ENTRY_BYTES) }
    }

    pub fn add_versions(&mut self, versions: &[Version]) {
        for Version { entry, author, message, .. } in versions {
            let byte_count = entry.estimate_variable_bytes() + author.len() + message.len();
            self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.remaining_bytes == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_message_is_shared_while_it_is_used_and_then_freed() {
        let create_text = |index: usize| format!("{index:300}");
        let used = intern_message(&create_text(0));
        let unused = Arc::downgrade(&intern_message(&create_text(1)));
        (2..1000).for_each(|index| drop(intern_message(&create_text(index))));
        assert!(Arc::ptr_eq(&used, &intern_message(&create_text(0))));
        assert_eq!(unused.upgrade(), None);
    }
}
