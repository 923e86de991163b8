//! Copies a stored chain to another store, link by link and without a rebuild: for a spare copy, and
//! for its promotion. A link was rebuilt or confirmed when it was stored, so its store can confirm it.

use deltastore_model::{ContentHash, StorageKey};

use super::confirmation::{BaseCheck, Confirmation};
use super::record::{Entry, Flags};
use super::{ContentInput, ContentStore, Encoded, InsertRequest, Inserted};
use crate::{Blob, Result, StoreError};

impl ContentStore {
    /// Returns the entries of a chain that has its snapshot and no known damage, the content's first.
    fn find_intact_entries(&self, key: StorageKey, hash: ContentHash) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        self.find_entries(key, hash, &mut entries)?;
        let is_intact = entries.last().is_some_and(|last| last.header.base.is_none())
            && !entries.iter().any(|entry| self.damage.contains(entry.id));
        if is_intact { Ok(entries) } else { Err(StoreError::NotFound) }
    }

    /// Returns the hashes and the stored bytes of the links of a content, its snapshot first.
    pub fn list_links(
        &self,
        key: StorageKey,
        hash: ContentHash,
    ) -> Result<Vec<(ContentHash, u64)>> {
        let describe = |entry: &Entry| (entry.get_content().hash, entry.header.stored_bytes);
        Ok(self.find_intact_entries(key, hash)?.iter().rev().map(describe).collect())
    }

    /// Returns the stored encoding of a content, after checking its checksums.
    pub fn export_link(&self, key: StorageKey, hash: ContentHash) -> Result<(Blob, Confirmation)> {
        let entries = self.find_intact_entries(key, hash)?;
        let blob = self.read_and_diagnose(key, hash, || self.check_encoding(&entries[0], false))?;
        Ok((blob.clone(), Confirmation::confirm_stored_link(&entries, &blob)?))
    }

    /// Stores the result of `export_link` as a spare copy, whose readers check its base.
    pub fn insert_spare_link(
        &self,
        key: StorageKey,
        blob: Blob,
        confirmation: Confirmation,
    ) -> Result<()> {
        let (_operation, request) =
            (self.drops.begin_operation(key), confirmation.create_request(key, blob));
        let hash = confirmation.get_content().hash;
        let inserted = self.attempt_confirmed_insert(
            &request,
            confirmation,
            BaseCheck::Skipped,
            Flags::default(),
        )?;
        if inserted.is_none() && self.get_info(key, hash)?.is_none() {
            return Err(StoreError::InvalidInput(format!(
                "the link of hash={hash} needs a rebuild"
            )));
        }
        Ok(())
    }

    /// Stores the result of `export_link` on a base that the caller has just checked or stored. Like
    /// `insert_confirmed`, it defers the rebuild if it can.
    pub fn insert_promoted_link(
        &self,
        request: InsertRequest,
        confirmation: Confirmation,
    ) -> Result<Inserted> {
        let flags = Flags { is_deferred: true, ..Flags::default() };
        self.insert_or_rebuild(request, confirmation, BaseCheck::Skipped, flags)
    }
}

impl Confirmation {
    /// Returns the request to insert `blob`, which this confirms, under `key`.
    pub fn create_request(&self, key: StorageKey, blob: Blob) -> InsertRequest {
        let (parent, expected_hash) = (self.get_base(), Some(self.get_content().hash));
        let input = ContentInput::Encoded(Encoded { base: parent, blob });
        InsertRequest { key, parent, expected_hash, input }
    }
}
