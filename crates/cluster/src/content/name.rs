//! The names of contents, and the sizes that decide how they travel.

use deltastore_model::{Content, ContentHash, StorageKey, Version};
use serde::{Deserialize, Serialize};

use crate::executor::THROTTLED_BYTES_MAX;

/// The size from which a message is sent as bulk.
pub(crate) const BULK_BYTES_MIN: u64 = 256 << 10;

/// The bytes of an edit or of a small file that cross the WAN as interactive messages, so that they do
/// not wait for large transfers. A message of one frame overtakes them.
pub(crate) const INTERACTIVE_SAVE_BYTES_MAX: u64 = 2 << 20;

/// A content's key in the store.
pub(crate) type ContentId = (StorageKey, ContentHash);

/// Names a content, with the content that it was probably edited from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ContentName {
    pub key: StorageKey,
    pub content: Content,
    pub parent: Option<ContentHash>,
}

impl ContentName {
    /// Returns `None` for a deletion.
    pub fn from_version(version: &Version) -> Option<Self> {
        Some(Self { key: version.entry.storage_key, content: version.entry.content?, parent: None })
    }

    pub fn get_id(&self) -> ContentId {
        (self.key, self.content.hash)
    }

    pub fn is_throttled(&self) -> bool {
        self.content.size <= THROTTLED_BYTES_MAX
    }
}
