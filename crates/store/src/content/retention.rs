//! Keeps the encodings that a record has replaced or dropped, until the owner of the store releases them.
//!
//! A stripe of parity decodes a member only from all of its other members, so those must outlast a
//! restart. Their rows follow from the log. A release is not logged, so a crash or a rebuild of the
//! index can list an encoding again, whose bytes may be gone.

use std::sync::atomic::Ordering;

use deltastore_model::{ContentHash, StorageKey};

use super::ContentStore;
use super::encodings::EncodingInfo;
use super::record::{ContentId, Entry, RETAINED_TAG, decode_value};
use super::storage::Storage;
use crate::Result;
use crate::index::Index;

/// One superseded record of a content.
#[derive(Clone, Copy, Debug)]
pub struct RetainedEncoding(Entry);

impl RetainedEncoding {
    pub fn get_id(&self) -> (StorageKey, ContentHash) {
        (self.0.id.key, self.0.get_content().hash)
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.0.header.stored_bytes
    }

    /// Returns whether `encoding` has the content, the base and the length of this one.
    pub fn may_equal(&self, encoding: &EncodingInfo) -> bool {
        let base_id = encoding.base.map(|base| ContentId::new(encoding.key, base));
        (encoding.get_id(), base_id, encoding.stored_bytes)
            == (self.get_id(), self.0.get_base_id(), self.get_stored_bytes())
    }
}

/// Returns the entries of the rows whose keys start with `prefix`.
pub(super) fn read_retained_entries(index: &Index, prefix: &[u8]) -> Result<Vec<Entry>> {
    index.scan_prefix(prefix, usize::MAX)?.iter().map(|(_, value)| decode_value(value)).collect()
}

impl Storage {
    /// Returns the record of `id` at `address`, if that is retained.
    pub(super) fn get_retained_entry(&self, id: ContentId, address: u64) -> Result<Option<Entry>> {
        self.get_value(&id.encode_retained_key(address))
    }

    pub(super) fn list_retained_entries(&self, id: ContentId) -> Result<Vec<Entry>> {
        let _recovery = self.exclude_recovery()?;
        read_retained_entries(&self.index, &id.encode_retained_prefix())
    }
}

impl ContentStore {
    /// Returns false if `list_retained` would return nothing. It never waits for the disk.
    pub fn may_have_retained(&self) -> bool {
        self.storage.may_have_retained.load(Ordering::SeqCst)
    }

    /// Returns the first `limit` retained encodings that follow `after`.
    pub fn list_retained(
        &self,
        after: Option<RetainedEncoding>,
        limit: usize,
    ) -> Result<Vec<RetainedEncoding>> {
        let start = after.map_or(vec![RETAINED_TAG], |RetainedEncoding(entry)| {
            entry.id.encode_retained_key(entry.address + 1)
        });
        let scan = || self.storage.index.scan(&start, Some(&[RETAINED_TAG + 1]), limit);
        let rows = self.storage.exclude_recovery().and_then(|_recovery| scan())?;
        if rows.is_empty() && after.is_none() {
            let _writer = self.storage.lock_writer()?;
            self.storage.may_have_retained.store(!scan()?.is_empty(), Ordering::SeqCst);
        }
        rows.iter().map(|(_, value)| decode_value(value).map(RetainedEncoding)).collect()
    }

    /// Makes `encoding` garbage, unless a compaction has moved it since it was listed.
    pub fn release_retained(&self, RetainedEncoding(entry): RetainedEncoding) -> Result<()> {
        let writer = self.storage.lock_writer()?;
        if self.storage.get_retained_entry(entry.id, entry.address)? == Some(entry) {
            writer.release_entry(&entry)?;
        }
        Ok(())
    }
}
