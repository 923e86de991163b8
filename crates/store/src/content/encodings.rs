//! The stored encodings as input of parity: their identities, their bytes, and their recent changes.
//!
//! An encoding is named by its content and its checksum, never by its address, so a compaction
//! changes nothing here.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::Encoding;
use deltastore_model::{Content, ContentHash, StorageKey};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ContentStore;
use super::damage::is_damage;
use super::record::{ContentId, Entry};
use crate::{Blob, Result, StoreError};

/// The changes that a store remembers. A reader that falls further behind compares slots instead.
const JOURNAL_LENGTH_MAX: usize = 32_768;

/// Identifies one stored form of a content, and has what an insert of its bytes needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodingInfo {
    pub key: StorageKey,
    pub content: Content,
    pub base: Option<ContentHash>,
    pub stored_bytes: u64,
    /// The XXH3-64 of the encoding.
    pub checksum: u64,
}

impl EncodingInfo {
    pub fn get_id(&self) -> (StorageKey, ContentHash) {
        (self.key, self.content.hash)
    }
}

#[derive(Default)]
struct Journal {
    /// The sequence of the first of `ids`.
    start: u64,
    ids: VecDeque<(StorageKey, ContentHash)>,
}

/// The state in memory that lets other nodes follow this store's encodings.
#[derive(Default)]
pub(super) struct EncodingHistory {
    journal: Mutex<Journal>,
}

impl EncodingHistory {
    /// Notes that the content of `entry` was stored or dropped.
    pub fn record_change(&self, entry: &Entry) {
        let journal = &mut *self.journal.lock();
        if journal.ids.len() == JOURNAL_LENGTH_MAX {
            journal.ids.pop_front();
            journal.start += 1;
        }
        journal.ids.push_back((entry.id.key, entry.get_content().hash));
    }
}

impl ContentStore {
    /// Returns the sequences of the changes that `list_changes` can return.
    pub fn get_change_range(&self) -> Range<u64> {
        let journal = self.storage.history.journal.lock();
        journal.start..journal.start + journal.ids.len() as u64
    }

    /// Returns the contents that were stored or dropped at `sequences`, unless some are forgotten.
    pub fn list_changes(&self, sequences: Range<u64>) -> Option<Vec<(StorageKey, ContentHash)>> {
        let journal = self.storage.history.journal.lock();
        let start = sequences.start.checked_sub(journal.start)? as usize;
        let count = sequences.end.checked_sub(sequences.start)? as usize;
        Some(journal.ids.iter().skip(start).take(count).copied().collect())
    }

    /// Returns `None` for a content that `get_info` does not find. An inline encoding is read.
    pub fn describe_encoding(
        &self,
        key: StorageKey,
        hash: ContentHash,
    ) -> Result<Option<EncodingInfo>> {
        let Some(info) = self.get_info(key, hash)? else { return Ok(None) };
        let entry = self.storage.get_entry(ContentId::new(key, hash))?;
        let base_id = info.base.map(|base| ContentId::new(key, base));
        let entry = entry.filter(|entry| entry.get_base_id() == base_id);
        let entry = entry.ok_or(StoreError::NotFound)?;
        let checksum = match entry.header.attachment {
            Some(attachment) => u64::from_le_bytes(attachment.checksum),
            None => xxh3_64(&self.storage.read_body(&entry)?),
        };
        let (content, stored_bytes) = (info.content, entry.header.stored_bytes);
        Ok(Some(EncodingInfo { key, content, base: info.base, stored_bytes, checksum }))
    }

    /// Returns `range` of an encoding, or `None` if this store no longer has those bytes intact.
    ///
    /// With `checksum`, the XXH3-64 of that range, a retained encoding serves too. Without it, the
    /// encoding's own checksums are verified.
    pub fn read_encoding(
        &self,
        encoding: &EncodingInfo,
        range: Range<u64>,
        checksum: Option<u64>,
    ) -> Result<Option<Bytes>> {
        let id = ContentId::new(encoding.key, encoding.content.hash);
        let read = |entry: &Entry| {
            let actual = entry.header.attachment.map(|attachment| attachment.checksum);
            if actual.is_some_and(|bytes| u64::from_le_bytes(bytes) != encoding.checksum) {
                return Ok(None);
            }
            let blob = self.storage.open_body(entry);
            let result = blob.and_then(|blob| read_range(blob, encoding, range.clone(), checksum));
            result.or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })
        };
        let mut previous = Vec::new();
        // A compaction may move a record between the lookup and the read.
        loop {
            let mut entries = Vec::from_iter(self.storage.get_entry(id)?);
            if checksum.is_some() {
                entries.extend(self.storage.list_retained_entries(id)?);
            }
            if entries == previous {
                return Ok(None);
            }
            if let Some(result) = entries.iter().find_map(|entry| read(entry).transpose()) {
                return result.map(Some);
            }
            previous = entries;
        }
    }
}

fn read_range(
    blob: Blob,
    encoding: &EncodingInfo,
    range: Range<u64>,
    checksum: Option<u64>,
) -> Result<Option<Bytes>> {
    if blob.get_length() != encoding.stored_bytes {
        return Ok(None);
    }
    let bytes = blob.read_bytes(range.start, range.end.saturating_sub(range.start) as usize)?;
    match checksum {
        Some(checksum) => Ok((xxh3_64(&bytes) == checksum).then_some(bytes)),
        None => {
            Ok(Encoding::open(Arc::new(blob))?.verify_stored_range(range).map(|()| Some(bytes))?)
        }
    }
}
