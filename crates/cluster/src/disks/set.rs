//! The disks that are in service at one moment, queried as one store.
//!
//! A key is normally on one disk. It is on several after that disk was full or out of service.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltastore_model::{Content, ContentHash, StorageKey};
use deltastore_store::{ContentInfo, ContentStore, DropTicket, Result, SlotSummary};
use futures::future::try_join_all;

use super::disk::ContentDisk;
use crate::rpc::{Failure, Outcome};

pub(crate) struct DiskSet {
    /// The first is the store in the data directory, which is always in service.
    pub disks: Vec<Arc<ContentDisk>>,
    /// Whether content directories are configured. The data directory then takes no new key.
    pub(super) has_directories: bool,
}

impl DiskSet {
    /// Runs `operation` on the store of each disk.
    pub fn access_all<T>(&self, operation: impl Fn(&ContentStore) -> Result<T>) -> Outcome<Vec<T>> {
        self.disks.iter().map(|disk| disk.store.access_store(&operation)).collect()
    }

    /// Returns the disks that take new keys.
    pub fn list_target_disks(&self) -> &[Arc<ContentDisk>] {
        &self.disks[usize::from(self.has_directories)..]
    }

    /// Returns the free space of the disks that take new keys.
    pub fn get_free_bytes(&self) -> u64 {
        self.list_target_disks().iter().map(|disk| disk.get_free_bytes()).sum()
    }

    /// Returns a disk on which a content is intact, or else damaged, or else any disk.
    pub(super) fn find_disk(&self, key: StorageKey, hash: ContentHash) -> &Arc<ContentDisk> {
        if let [disk] = &self.disks[..] {
            return disk;
        }
        let holders = self.disks.iter().filter(|disk| disk.has_record(key, hash));
        holders.min_by_key(|disk| !disk.has_content(key, hash)).unwrap_or(&self.disks[0])
    }

    /// Makes the earlier writes under `keys` durable, and waits for no other disk.
    pub async fn sync_keys(&self, keys: &[StorageKey]) -> Outcome<()> {
        let is_affected = |disk: &&Arc<ContentDisk>| {
            self.disks.len() == 1 || keys.iter().any(|&key| disk.may_have_key(key))
        };
        let affected = self.disks.iter().filter(is_affected);
        try_join_all(Vec::from_iter(affected.map(|disk| disk.sync_writes()))).await.map(drop)
    }

    pub async fn sync_all(&self) -> Outcome<()> {
        let syncs = Vec::from_iter(self.disks.iter().map(|disk| disk.sync_writes()));
        try_join_all(syncs).await.map(drop)
    }

    /// Returns the contents of `key`, each once, and bases before their dependants.
    pub fn list_contents(&self, key: StorageKey) -> Outcome<Vec<ContentInfo>> {
        let mut contents = self.access_all(|store| store.list_contents(key))?.concat();
        let mut hashes = BTreeSet::new();
        contents.retain(|info| hashes.insert(info.content.hash));
        Ok(contents)
    }

    /// Like `list_contents`, without those whose damage was dismissed. The drop removes these without
    /// another copy, so each must fail to rebuild once more.
    pub fn list_handoff_contents(&self, key: StorageKey) -> Outcome<Vec<ContentInfo>> {
        let mut contents = self.list_contents(key)?;
        for hash in contents.iter().map(|info| info.content.hash) {
            if self.is_damage_dismissed(key, hash) {
                self.confirm_damage(key, hash)?;
            }
        }
        contents.retain(|info| !self.is_damage_dismissed(key, info.content.hash));
        Ok(contents)
    }

    /// Returns up to `limit` of the last contents of `key`, with the newest of each disk first.
    pub fn list_recent_hashes(&self, key: StorageKey, limit: usize) -> Outcome<Vec<ContentHash>> {
        let lists = self.access_all(|store| store.list_recent_hashes(key, limit))?;
        let get_row = |index| lists.iter().filter_map(move |list| list.get(index).copied());
        Ok((0..limit).flat_map(get_row).take(limit).collect())
    }

    pub fn find_next_key(&self, start: StorageKey) -> Outcome<Option<StorageKey>> {
        Ok(self.access_all(|store| store.find_next_key(start))?.into_iter().flatten().min())
    }

    /// A content on two disks counts twice, which only makes an audit list its slot.
    pub fn summarize_slots(&self) -> Outcome<BTreeMap<u16, SlotSummary>> {
        let mut sums = BTreeMap::<u16, SlotSummary>::new();
        for (slot, summary) in self.access_all(ContentStore::summarize_slots)?.into_iter().flatten()
        {
            let sum = sums.entry(slot).or_default();
            sum.digest = sum.digest.wrapping_add(summary.digest);
            sum.stored_bytes += summary.stored_bytes;
        }
        Ok(sums)
    }

    /// Merges the results of `ContentStore::list_inventory`.
    pub fn list_inventory(
        &self,
        start: (StorageKey, ContentHash),
        end: Option<(StorageKey, ContentHash)>,
        limit: usize,
        is_selected: &dyn Fn(u16) -> bool,
    ) -> Outcome<Vec<(StorageKey, Content)>> {
        let mut contents =
            self.access_all(|store| store.list_inventory(start, end, limit, is_selected))?.concat();
        contents.sort_by_key(|(key, content)| (*key, content.hash));
        contents.dedup();
        contents.truncate(limit);
        Ok(contents)
    }

    /// Returns up to `limit` damaged contents of each disk.
    pub fn list_damaged(&self, limit: usize) -> Vec<(StorageKey, Content)> {
        self.disks.iter().flat_map(|disk| disk.store.list_damaged(limit)).collect()
    }

    /// Rebuilds each copy of a content that counts as damaged, and unmarks those that are intact.
    pub fn confirm_damage(&self, key: StorageKey, hash: ContentHash) -> Outcome<()> {
        let confirm = |store: &ContentStore| match store.may_rebuild(key, hash)? {
            true => Ok(()),
            false => store.confirm_damage(key, hash),
        };
        self.access_all(confirm).map(drop)
    }

    pub fn dismiss_damage(&self, key: StorageKey, hash: ContentHash) {
        self.disks.iter().for_each(|disk| disk.store.dismiss_damage(key, hash));
    }

    pub fn is_damage_dismissed(&self, key: StorageKey, hash: ContentHash) -> bool {
        self.find_disk(key, hash).store.is_damage_dismissed(key, hash)
    }

    /// Starts the handoff of `key`. List its contents, and finish the drop, through the same set.
    pub fn begin_drop(&self, key: StorageKey) -> Vec<DropTicket> {
        self.disks.iter().map(|disk| disk.store.begin_drop(key)).collect()
    }

    /// Drops `key` from each disk whose ticket is still valid, and returns whether all were.
    pub fn finish_drop(&self, key: StorageKey, tickets: Vec<DropTicket>) -> Outcome<bool> {
        let mut is_dropped = true;
        for (disk, ticket) in self.disks.iter().zip(tickets) {
            if disk.may_have_key(key) {
                is_dropped &= disk.store.access_store(|store| store.finish_drop(ticket))?;
            }
        }
        Ok(is_dropped)
    }

    /// See `ContentStore::prepare_drop`.
    pub fn prepare_drop(&self, tickets: Vec<DropTicket>) -> Outcome<()> {
        let mut pairs = self.disks.iter().zip(tickets);
        pairs.try_for_each(|(disk, ticket)| {
            disk.store.access_store(|store| store.prepare_drop(ticket))
        })
    }

    fn compute_digest(&self) -> [u8; 8] {
        self.disks.iter().filter_map(|disk| disk.id).fold(0, u64::wrapping_add).to_le_bytes()
    }

    /// Stores a value that describes the contents of all disks together. `write_id` is random.
    /// If only some disks are full, this succeeds and withdraws the previous value.
    pub fn put_shared_metadata(&self, name: &str, value: &[u8], write_id: u64) -> Outcome<()> {
        let stored = match self.has_directories {
            true => [&self.compute_digest(), &write_id.to_le_bytes(), value].concat(),
            false => value.to_vec(),
        };
        let (mut full_count, put) = (0, |store: &ContentStore| store.put_metadata(name, &stored));
        for disk in &self.disks {
            match disk.store.access_store(put) {
                Err(Failure::Full(_)) if full_count + 1 < self.disks.len() => full_count += 1,
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Returns a value only if exactly these disks stored it, in one call. So a disk that is absent,
    /// new or rolled back withdraws it.
    pub fn get_shared_metadata(&self, name: &str) -> Option<Vec<u8>> {
        let mut values = self.access_all(|store| store.get_metadata(name)).ok()?;
        values.dedup();
        let [Some(stored)] = &values[..] else { return None };
        if !self.has_directories {
            return Some(stored.clone());
        }
        Some(stored.strip_prefix(&self.compute_digest())?.get(size_of::<u64>()..)?.to_vec())
    }
}
