//! Purges contents: stores their dependants on other bases, and replaces them with tombstones.
//!
//! The new base is a link of the dependant's own chain, so no chain gets deeper and no cycle can
//! form. The tombstones follow the new records in the log, so a crash cannot keep only the former.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use deltastore_model::{ContentHash, StorageKey};

use super::ContentStore;
use super::chain::{ATTEMPT_COUNT_MAX, StoredChain, create_contention_error};
use super::record::{ContentId, Entry, LogRecord, TOMBSTONE_TAG};
use super::staging::{Base, Precondition, Target};
use crate::{Result, StoreError};

type Ids = BTreeSet<ContentId>;

impl ContentStore {
    /// Removes the contents `hashes` of `key`, and refuses them from then on, whether or not they
    /// are present. Their bytes stay in the files until `erase_purged_bytes` returns false.
    ///
    /// After an error, such as a full disk, every other content is still intact. A dependant that
    /// does not rebuild is left in `list_damaged`.
    pub fn purge_contents(&self, key: StorageKey, hashes: &[ContentHash]) -> Result<()> {
        let mut ids = Ids::new();
        for id in hashes.iter().map(|&hash| ContentId::new(key, hash)) {
            ids.extend((!self.storage.has_tombstone(id)?).then_some(id));
        }
        if ids.is_empty() {
            return Ok(());
        }
        let _recompression = self.recompression.lock();
        let mut damaged_hashes = BTreeSet::new();
        for _ in 0..ATTEMPT_COUNT_MAX {
            let writer = self.storage.lock_writer()?;
            let mut dependants = self.list_dependants(key, &ids)?;
            dependants.retain(|hash| !damaged_hashes.contains(hash));
            if dependants.is_empty() {
                for &id in &ids {
                    writer.append(&LogRecord::Tombstone { id }, &[])?;
                    self.damage.remove_repaired(id);
                }
                drop(writer);
                self.get_cache().remove_key(key);
                self.caches.clear_chains();
                // The repair of a link below the purged base no longer repairs these.
                damaged_hashes.into_iter().for_each(|hash| drop(self.verify_stored(key, hash)));
                return Ok(());
            }
            drop(writer);
            let has_siblings = dependants.len() > 1;
            for hash in dependants {
                // One dependant grows by about what the erasure releases, but several may each do so.
                if has_siblings
                    && self.disk.get_free_bytes()? < self.options.reserved_free_bytes / 8 * 3
                {
                    return Err(StoreError::Full);
                }
                match self.use_chain(key, hash, |chain| self.rebase_content(chain, &ids)) {
                    // The dependant may need none of the damaged bytes. Its next attempt avoids them.
                    Err(StoreError::Corrupt(_)) => match self.verify_stored(key, hash) {
                        Err(StoreError::Corrupt(_)) => _ = damaged_hashes.insert(hash),
                        Ok(_) | Err(StoreError::NotFound) => {}
                        Err(error) => return Err(error),
                    },
                    Err(StoreError::NotFound) => {}
                    result => result?,
                }
            }
        }
        Err(create_contention_error())
    }

    /// Returns whether `purge_contents` has removed a content.
    pub fn has_tombstone(&self, key: StorageKey, hash: ContentHash) -> Result<bool> {
        self.storage.has_tombstone(ContentId::new(key, hash))
    }

    pub fn has_any_tombstone(&self) -> Result<bool> {
        let _recovery = self.storage.exclude_recovery()?;
        Ok(!self.storage.index.scan(&[TOMBSTONE_TAG], Some(&[TOMBSTONE_TAG + 1]), 1)?.is_empty())
    }

    /// Returns the contents outside `ids` whose bases are in `ids`.
    fn list_dependants(&self, key: StorageKey, ids: &Ids) -> Result<Vec<ContentHash>> {
        let is_dependant = |entry: &Entry| {
            !ids.contains(&entry.id) && entry.get_base_id().is_some_and(|id| ids.contains(&id))
        };
        let entries = self.storage.list_entries(key)?.into_iter().filter(is_dependant);
        Ok(entries.map(|entry| entry.get_content().hash).collect())
    }

    /// Stores the content of `chain` on its nearest intact link outside `ids`, or as a snapshot. If
    /// the store changes meanwhile, the caller finds the content among the dependants again.
    fn rebase_content(&self, chain: &StoredChain, ids: &Ids) -> Result<()> {
        let entry = &chain.entries[0];
        let source = self.open_link_content(chain, 0)?;
        let (id, content, work_bytes_max) = (entry.id, entry.get_content(), u64::MAX);
        let target = Target { id, content, source, bytes: None, signature: None, work_bytes_max };
        let mut bases = (1..chain.entries.len()).map(|link_index| Base { chain, link_index });
        let base = bases.find(|base| {
            let links = &chain.entries[base.link_index..];
            !ids.contains(&links[0].id) && !links.iter().any(|link| self.damage.contains(link.id))
        });
        let (staged, _) = self.encode_target(&target, base, &self.get_encode_options())?;
        self.rewritten_bytes.fetch_add(staged.blob.get_length(), Ordering::Relaxed);
        let previous = Some(entry.get_index_value());
        let precondition = Precondition { epoch: chain.epoch, previous };
        self.publish_encoding(&target, staged, precondition, false).map(drop)
    }
}
