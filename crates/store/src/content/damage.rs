//! Finds the link that makes a chain fail, and remembers damaged contents until their repair.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use deltastore_delta::ReadAt;
use deltastore_model::{Content, ContentHash, StorageKey};
use parking_lot::RwLock;
use xxhash_rust::xxh3::Xxh3;

use super::ContentStore;
use super::chain::StoredChain;
use super::record::{Attachment, ContentId, Entry};
use crate::error::is_unreadable;
use crate::{Blob, Result, StoreError};

/// Beyond this many damaged contents, maintenance stores the marks, with one sync for many.
const IMMEDIATE_MARK_COUNT_MAX: usize = 1024;

struct Damage {
    content: Content,
    rank: u8,
    /// The content whose repair also repairs this one: itself or a link of its chain. `None` for
    /// damage from before a restart, until a rebuild confirms it.
    cause: Option<ContentId>,
    /// Whether it is left out of lists and counts; see `ContentStore::dismiss_damage`.
    is_dismissed: bool,
}

impl Damage {
    fn new(entry: &Entry, cause: Option<ContentId>) -> Self {
        Self { content: entry.get_content(), rank: entry.header.rank, cause, is_dismissed: false }
    }
}

#[derive(Default)]
pub struct DamageSet(RwLock<BTreeMap<ContentId, Damage>>);

impl DamageSet {
    pub fn contains(&self, id: ContentId) -> bool {
        self.0.read().contains_key(&id)
    }

    /// Returns whether the record or attachment of `id` itself is known to be damaged.
    pub fn contains_cause(&self, id: ContentId) -> bool {
        self.0.read().get(&id).is_some_and(|damage| damage.cause == Some(id))
    }

    pub fn contains_key(&self, key: StorageKey) -> bool {
        self.0.read().range(get_key_range(key)).next().is_some()
    }

    pub fn list_unconfirmed(&self, limit: usize) -> Vec<(StorageKey, Content)> {
        let damages = self.0.read();
        let unconfirmed = damages.iter().filter(|(_, damage)| damage.cause.is_none());
        unconfirmed.take(limit).map(|(id, damage)| (id.key, damage.content)).collect()
    }

    /// Returns the storage key of each dismissed content.
    pub fn list_dismissed_keys(&self) -> Vec<StorageKey> {
        let damages = self.0.read();
        damages.iter().filter(|(_, damage)| damage.is_dismissed).map(|(id, _)| id.key).collect()
    }

    pub fn list_ids(&self) -> Vec<ContentId> {
        self.0.read().keys().copied().collect()
    }

    pub fn awaits_repair(&self) -> bool {
        self.0.read().values().any(|damage| !damage.is_dismissed)
    }

    pub fn get_count(&self) -> u64 {
        self.0.read().values().filter(|damage| !damage.is_dismissed).count() as u64
    }

    pub fn dismiss_content(&self, id: ContentId) {
        self.0.write().entry(id).and_modify(|damage| damage.is_dismissed = true);
    }

    pub fn is_dismissed(&self, id: ContentId) -> bool {
        self.0.read().get(&id).is_some_and(|damage| damage.is_dismissed)
    }

    pub fn list_contents(&self, limit: usize) -> Vec<(StorageKey, Content)> {
        let damages = self.0.read();
        let mut sorted: Vec<_> =
            damages.iter().filter(|(_, damage)| !damage.is_dismissed).collect();
        let get_order =
            |(id, damage): &(&ContentId, &Damage)| (damage.cause != Some(**id), damage.rank, **id);
        if limit < sorted.len() {
            sorted.select_nth_unstable_by_key(limit, get_order);
            sorted.truncate(limit);
        }
        sorted.sort_by_key(get_order);
        sorted.iter().map(|(id, damage)| (id.key, damage.content)).collect()
    }

    fn insert(&self, entry: &Entry, cause: ContentId) {
        let mut damages = self.0.write();
        let is_dismissed = damages.get(&entry.id).is_some_and(|damage| damage.is_dismissed);
        damages.insert(entry.id, Damage { is_dismissed, ..Damage::new(entry, Some(cause)) });
    }

    /// Includes the dismissed contents.
    pub fn get_length(&self) -> usize {
        self.0.read().len()
    }

    /// Removes `id`, and the contents that were damaged because of it.
    pub fn remove_repaired(&self, id: ContentId) {
        if self.contains_key(id.key) {
            let is_repaired =
                |other: &ContentId, damage: &mut Damage| *other == id || damage.cause == Some(id);
            self.0.write().extract_if(get_key_range(id.key), is_repaired).for_each(drop);
        }
    }

    pub fn remove_key(&self, key: StorageKey) {
        self.0.write().extract_if(get_key_range(key), |_, _| true).for_each(drop);
    }

    pub fn replace_with_unconfirmed(&self, entries: &[Entry]) {
        let damages = entries.iter().map(|entry| (entry.id, Damage::new(entry, None)));
        *self.0.write() = damages.collect();
    }
}

fn get_key_range(key: StorageKey) -> RangeInclusive<ContentId> {
    ContentId { key, prefix: [0; _] }..=ContentId { key, prefix: [u8::MAX; _] }
}

/// Returns whether `error`, from reading a record that the index names, means that its bytes are
/// wrong or gone. Other errors, such as a lack of file descriptors, must not start a repair.
/// A failed write can have the same error, so it proves nothing after a step that also writes.
pub fn is_damage(error: &StoreError) -> bool {
    match error {
        StoreError::Corrupt(_) | StoreError::NotFound => true,
        StoreError::Io(error) => is_unreadable(error),
        _ => false,
    }
}

/// A rotating disk needs long reads. Short ones stay in the processor's cache until they are hashed.
pub fn compute_checksum(blob: &Blob, is_rotating: bool) -> io::Result<[u8; 8]> {
    let read_bytes: u64 = if is_rotating { 4 << 20 } else { 256 << 10 };
    let (mut hasher, mut buffer) = (Xxh3::new(), Vec::new());
    for offset in (0..blob.get_length()).step_by(read_bytes as usize) {
        buffer.resize(read_bytes.min(blob.get_length() - offset) as usize, 0);
        blob.read_exact_at(&mut buffer, offset)?;
        hasher.update(&buffer);
    }
    Ok(hasher.digest().to_le_bytes())
}

pub fn create_checksum_error(attachment: Attachment) -> StoreError {
    StoreError::Corrupt(format!("attachment={} does not match its checksum", attachment.id))
}

impl ContentStore {
    /// Returns the encoding of `entry` after checking every byte of its record and attachment.
    /// The attachment of a small content is read once, with one call.
    pub(super) fn read_checked_encoding(&self, entry: &Entry) -> Result<Blob> {
        self.check_encoding(
            entry,
            self.caches.is_whole(entry.header.size) && self.fits_in_memory(entry),
        )
    }

    /// Like `read_checked_encoding`. An attachment stays in its file unless it `is_loaded`.
    pub(super) fn check_encoding(&self, entry: &Entry, is_loaded: bool) -> Result<Blob> {
        let body = self.storage.read_body(entry)?;
        let Some(attachment) = entry.header.attachment else { return Ok(body.into()) };
        let mut blob = self.storage.open_body(entry)?;
        if is_loaded {
            blob = blob.read_bytes(0, usize::MAX)?.into();
        }
        if compute_checksum(&blob, self.storage.is_log_separate)? != attachment.checksum {
            return Err(create_checksum_error(attachment));
        }
        Ok(blob)
    }

    /// Returns the indexes of the `entries` whose stored bytes are damaged.
    pub(super) fn find_damaged_links(&self, entries: &[Entry]) -> Result<Vec<usize>> {
        let mut link_indexes = Vec::new();
        for (link_index, entry) in entries.iter().enumerate() {
            if self.damage.contains_cause(entry.id) {
                link_indexes.push(link_index);
                continue;
            }
            match self.read_checked_encoding(entry) {
                Ok(_) => {}
                Err(error) if is_damage(&error) => link_indexes.push(link_index),
                Err(error) => return Err(error),
            }
        }
        Ok(link_indexes)
    }

    /// Records that `chain` failed to rebuild, given the result of `find_damaged_links`. Returns
    /// false if the chain has changed since, so that the failure says nothing about the store.
    pub(super) fn record_damage(
        &self,
        chain: &StoredChain,
        link_indexes: &[usize],
    ) -> Result<bool> {
        let (entries, epoch) = (&chain.entries, chain.epoch);
        // The lock keeps a repair from running between the comparison and the marks.
        let writer = self.storage.lock_writer()?;
        if self.storage.get_epoch() != epoch {
            return Ok(false);
        }
        for entry in entries {
            if self.storage.get_entry(entry.id)?.as_ref() != Some(entry) {
                return Ok(false);
            }
        }
        let (Some(target), Some(last)) = (entries.first(), entries.last()) else {
            return Ok(false);
        };
        let missing_base = match last.get_base_id() {
            Some(id) => self.storage.get_entry(id)?.is_none().then_some(id),
            None => None,
        };
        let first_damaged = link_indexes.first().map(|index| entries[*index].id);
        self.damage.insert(target, first_damaged.or(missing_base).unwrap_or(target.id));
        let mut ids = vec![target.id];
        for entry in link_indexes.iter().map(|index| &entries[*index]) {
            self.damage.insert(entry, entry.id);
            ids.push(entry.id);
        }
        drop(writer);
        if self.damage.get_length() <= IMMEDIATE_MARK_COUNT_MAX
            && let Err(error) = self.store_damage_marks(&ids)
        {
            tracing::warn!(%error, "a damage mark was not stored; maintenance retries that");
        }
        Ok(true)
    }

    /// Durably records that the stored bytes of `entry` are damaged.
    pub(super) fn mark_damaged(&self, entry: &Entry) -> Result<()> {
        self.damage.insert(entry, entry.id);
        self.store_damage_marks(&[entry.id])
    }

    /// Runs `read`, which reads stored links of a content outside `use_chain`, and records the damage
    /// that it meets.
    pub fn read_and_diagnose<T>(
        &self,
        key: StorageKey,
        hash: ContentHash,
        read: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let result = read();
        if result.as_ref().is_err_and(is_damage) {
            self.use_chain(key, hash, |chain| self.check_links(chain))?;
        }
        result
    }
}
