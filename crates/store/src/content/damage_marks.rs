//! Keeps found damage across restarts, in the names of empty files, which a full disk has room for.
//!
//! A mark is stored when the damage is found, and removed only after the repair is durable. So a
//! crash can leave a mark on an intact content, and `confirm_damage` decides after each start.

use std::collections::BTreeSet;

use deltastore_model::{Content, ContentHash, StorageKey};
use parking_lot::Mutex;

use super::ContentStore;
use super::record::ContentId;
use super::storage::FILE_PREFIX;
use crate::{Result, StoreError};

const EXTENSION: &str = ".damaged";

/// The contents that have a durable mark. The lock is held while the files change.
pub(super) type StoredMarks = Mutex<BTreeSet<ContentId>>;

fn format_mark_name(id: ContentId) -> String {
    let mut prefix = [0; 16];
    prefix[16 - id.prefix.len()..].copy_from_slice(&id.prefix);
    let (key, prefix) = (u64::from_be_bytes(id.key.0), u128::from_be_bytes(prefix));
    format!("{FILE_PREFIX}-{key:016x}-{prefix:024x}{EXTENSION}")
}

fn parse_mark_name(name: &str) -> Option<ContentId> {
    let stem = name.strip_prefix(FILE_PREFIX)?.strip_prefix('-')?.strip_suffix(EXTENSION)?;
    let (key, prefix) = stem.split_once('-')?;
    let key = StorageKey(u64::from_str_radix(key, 16).ok()?.to_be_bytes());
    let prefix = *u128::from_str_radix(prefix, 16).ok()?.to_be_bytes().last_chunk()?;
    Some(ContentId { key, prefix }).filter(|&id| format_mark_name(id) == name)
}

impl ContentStore {
    /// Replaces the known damage with unconfirmed damage, of the same contents and the marked ones.
    pub(super) fn load_damage_marks(&self) -> Result<()> {
        if !self.options.stores_damage_marks {
            self.damage.replace_with_unconfirmed(&[]);
            return Ok(());
        }
        let mut marks = self.damage_marks.lock();
        *marks = self.disk.list_files()?.iter().filter_map(|name| parse_mark_name(name)).collect();
        let mut entries = Vec::new();
        for id in marks.iter().copied().chain(self.damage.list_ids()) {
            entries.extend(self.storage.get_entry(id)?);
        }
        self.damage.replace_with_unconfirmed(&entries);
        Ok(())
    }

    pub(super) fn store_damage_marks(&self, ids: &[ContentId]) -> Result<()> {
        let mut marks = self.damage_marks.lock();
        let new_ids = Vec::from_iter(ids.iter().filter(|id| !marks.contains(id)));
        if self.options.stores_damage_marks && !new_ids.is_empty() {
            for &&id in &new_ids {
                self.disk.open_file(&format_mark_name(id))?;
            }
            self.disk.sync_directory()?;
            marks.extend(new_ids);
        }
        Ok(())
    }

    /// Removes the marks of repaired contents, and stores those that an error has prevented.
    pub(super) fn update_damage_marks(&self) -> Result<()> {
        let mut marks = self.damage_marks.lock();
        let repaired_ids =
            Vec::from_iter(marks.iter().copied().filter(|&id| !self.damage.contains(id)));
        if !repaired_ids.is_empty() {
            self.storage.log.sync()?;
        }
        for id in repaired_ids {
            self.storage.log.remove_if_present(&format_mark_name(id))?;
            marks.remove(&id);
        }
        drop(marks);
        self.store_damage_marks(&self.damage.list_ids())
    }

    /// Returns contents that count as damaged only because they were so before `open` or `recover`.
    pub fn list_unconfirmed_damage(&self, limit: usize) -> Vec<(StorageKey, Content)> {
        self.damage.list_unconfirmed(limit)
    }

    /// Rebuilds a content, which ends or confirms its unconfirmed damage.
    pub fn confirm_damage(&self, key: StorageKey, hash: ContentHash) -> Result<()> {
        match self.verify_stored(key, hash) {
            Ok(_) | Err(StoreError::Corrupt(_)) => {}
            Err(StoreError::NotFound) => self.damage.remove_repaired(ContentId::new(key, hash)),
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
