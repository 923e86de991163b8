//! Purges contents: stores their dependants on other bases, and replaces them with tombstones.
//!
//! The new base is a link of the dependant's own chain, or another dependant, whose rank is lowered
//! for that. So no chain gets deeper than its rank and no cycle can form. The tombstones follow the new
//! records in the log, so a crash cannot keep only the former.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use deltastore_model::{ContentHash, StorageKey};

use super::ContentStore;
use super::chain::{ATTEMPT_COUNT_MAX, StoredChain, create_contention_error};
use super::record::{ContentId, Entry, LogRecord, TOMBSTONE_TAG};
use super::repair::is_valid_base;
use super::staging::{Base, Precondition, StagedEncoding, Target};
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
            let mut shared_base = None;
            for hash in dependants {
                // One dependant grows by about what the erasure releases, but several may each do so.
                if has_siblings
                    && self.disk.get_free_bytes()? < self.options.reserved_free_bytes / 8 * 3
                {
                    return Err(StoreError::Full);
                }
                let rebase = |chain: &StoredChain| {
                    self.rebase_content(chain, &ids, has_siblings, shared_base)
                };
                match self.use_chain(key, hash, rebase) {
                    Ok(true) => {}
                    Ok(false) => shared_base = Some(hash),
                    // The dependant may need none of the damaged bytes. Its next attempt avoids them.
                    Err(StoreError::Corrupt(_)) => match self.verify_stored(key, hash) {
                        Err(StoreError::Corrupt(_)) => _ = damaged_hashes.insert(hash),
                        Ok(_) | Err(StoreError::NotFound) => {}
                        Err(error) => return Err(error),
                    },
                    Err(StoreError::NotFound) => {}
                    Err(error) => return Err(error),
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

    /// Returns the contents outside `ids` whose bases are in `ids`, in insertion order.
    fn list_dependants(&self, key: StorageKey, ids: &Ids) -> Result<Vec<ContentHash>> {
        let is_dependant = |entry: &Entry| {
            !ids.contains(&entry.id) && entry.get_base_id().is_some_and(|id| ids.contains(&id))
        };
        let mut entries = self.storage.list_entries(key)?;
        entries.retain(is_dependant);
        entries.sort_by_key(|entry| entry.header.ordinal);
        Ok(entries.iter().map(|entry| entry.get_content().hash).collect())
    }

    /// Stores the content of `chain` on `shared_base` and returns true, or else on its nearest intact link
    /// outside `ids`, or as a snapshot. If the store changes meanwhile, the caller finds the content
    /// among the dependants again.
    fn rebase_content(
        &self,
        chain: &StoredChain,
        ids: &Ids,
        has_siblings: bool,
        shared_base: Option<ContentHash>,
    ) -> Result<bool> {
        let entry = &chain.entries[0];
        let source = self.open_link_content(chain, 0)?;
        let (id, content, work_bytes_max) = (entry.id, entry.get_content(), u64::MAX);
        let target = Target { id, content, source, bytes: None, signature: None, work_bytes_max };
        let mut bases = (1..chain.entries.len()).map(|link_index| Base { chain, link_index });
        let base = bases.find(|base| {
            let links = &chain.entries[base.link_index..];
            !ids.contains(&links[0].id) && !links.iter().any(|link| self.damage.contains(link.id))
        });
        let options = &self.get_encode_options();
        let publish = |staged: StagedEncoding| {
            self.rewritten_bytes.fetch_add(staged.blob.get_length(), Ordering::Relaxed);
            let previous = Some(entry.get_index_value());
            let precondition = Precondition { epoch: chain.epoch, previous };
            self.publish_encoding(&target, staged, precondition, false)
        };
        let (staged, _) = self.encode_target(&target, base, options)?;
        let publish_on_sibling = |sibling: &StoredChain| {
            if !is_valid_base(entry, sibling)
                || self.has_damaged_link(sibling)
                || sibling.entries.iter().any(|link| ids.contains(&link.id))
            {
                return Ok(false);
            }
            let base = Some(Base { chain: sibling, link_index: 0 });
            let (delta, _) = self.encode_target(&target, base, options)?;
            let is_useful = delta.blob.get_length() <= staged.blob.get_length() / 2;
            if is_useful && delta.fits_on_base() { publish(delta).map(|_| true) } else { Ok(false) }
        };
        match shared_base.map(|hash| self.use_chain(id.key, hash, publish_on_sibling)) {
            None | Some(Ok(false) | Err(StoreError::Corrupt(_) | StoreError::NotFound)) => {
                publish(StagedEncoding { lowers_rank: has_siblings, ..staged }).map(|_| false)
            }
            Some(result) => result,
        }
    }
}
