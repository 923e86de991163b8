//! One node's contents: snapshots and deltas, keyed by storage key and content hash.
//!
//! The log is the authority and the index is derived from it (`storage`). Everything else here
//! builds on `chain`, which loads the links from a content down to its snapshot.

mod batch;
mod cache;
mod cached_base;
mod chain;
mod compaction;
mod confirmation;
mod damage;
mod damage_marks;
mod deferred;
mod drop_registry;
mod encodings;
mod export;
mod head;
mod incoming;
mod incoming_rebuild;
mod input;
mod insert;
mod inventory;
mod link_copy;
mod links;
mod policy;
mod purge;
mod read;
mod read_ahead;
mod recompress;
mod record;
mod repair;
mod replay;
mod retention;
mod scrub;
mod slots;
mod spool;
mod staging;
mod storage;
mod tokens;
mod tombstone_repair;
mod trailer;
mod types;
mod unfolded;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use deltastore_model::{Content, ContentHash, StorageKey};
use deltastore_runtime::Disk;
use parking_lot::Mutex;

use self::cache::Caches;
pub use self::cache::{CacheItem, CacheKey, ContentCache};
use self::compaction::Compaction;
pub use self::confirmation::{CheckedBase, Confirmation};
use self::damage::DamageSet;
pub(crate) use self::damage::is_damage;
use self::damage_marks::StoredMarks;
pub use self::deferred::{DeferredContent, DeferredCursor, RebuildPass, RebuildState};
use self::drop_registry::DropRegistry;
pub use self::drop_registry::DropTicket;
pub use self::encodings::EncodingInfo;
pub use self::incoming::IncomingEncoding;
pub use self::incoming_rebuild::IncomingRebuild;
pub(crate) use self::incoming_rebuild::RebuiltContent;
pub use self::input::Origin;
pub use self::links::Links;
use self::read_ahead::BlockPool;
use self::record::{ContentId, LogRecord};
pub(crate) use self::record::{decode_number_key, decode_value, encode_number_key, encode_value};
pub use self::repair::DamagedBase;
pub use self::retention::RetainedEncoding;
pub use self::scrub::ScrubCursor;
pub use self::slots::SlotSummary;
pub(crate) use self::spool::Attachment;
use self::storage::{FILE_PREFIX, Storage};
use self::tombstone_repair::TombstoneScan;
use self::trailer::AttachmentChecks;
pub use self::types::*;
use crate::replay::flush_index;
use crate::reserve::Reserve;
use crate::{BlobWriter, Result, StoreError};

/// Synchronous and thread-safe. A write is durable after the next `sync`.
pub struct ContentStore {
    disk: Arc<dyn Disk>,
    index_disk: Arc<dyn Disk>,
    options: ContentOptions,
    storage: Storage,
    caches: Caches,
    read_ahead: Arc<BlockPool>,
    inline_reserve: Reserve,
    attachment_checks: AttachmentChecks,
    damage: DamageSet,
    damage_marks: StoredMarks,
    tombstone_scan: Mutex<TombstoneScan>,
    drops: Arc<DropRegistry>,
    /// Also serializes `maintain` and `recover`.
    compaction: Mutex<Compaction>,
    /// Serializes `recompress`, which relies on being the only one to change a delta's base.
    /// The stored bytes of small contents that recompression may skip.
    recompression: Mutex<u64>,
    rewritten_bytes: AtomicU64,
    rebuilt_bytes: AtomicU64,
}

impl ContentStore {
    pub fn open(disk: Arc<dyn Disk>, options: ContentOptions) -> Result<Self> {
        Self::open_with_index(disk.clone(), disk, FILE_PREFIX, options)
    }

    /// Keeps the index on `index_disk`, in files whose names start with `index_prefix`.
    pub fn open_with_index(
        disk: Arc<dyn Disk>,
        index_disk: Arc<dyn Disk>,
        index_prefix: &str,
        options: ContentOptions,
    ) -> Result<Self> {
        let store = Self {
            storage: Storage::open(disk.clone(), index_disk.clone(), index_prefix, &options)?,
            caches: Caches::new(&options.cache),
            read_ahead: Arc::default(),
            inline_reserve: Reserve::new(disk.clone(), options.get_inline_reserve()),
            disk,
            index_disk,
            options,
            attachment_checks: AttachmentChecks::default(),
            damage: DamageSet::default(),
            damage_marks: StoredMarks::default(),
            tombstone_scan: Mutex::default(),
            drops: Arc::default(),
            compaction: Mutex::default(),
            recompression: Mutex::default(),
            rewritten_bytes: AtomicU64::new(0),
            rebuilt_bytes: AtomicU64::new(0),
        };
        match store.load_damage_marks() {
            Err(StoreError::NeedsRecovery(_)) => store.recover()?,
            result => result?,
        }
        Ok(store)
    }

    /// Returns the node's cache, of which this store uses a scope.
    pub fn get_cache(&self) -> &ContentCache {
        &self.options.cache
    }

    /// Removes everything that the node has cached under `key`. It visits every cached item.
    pub fn evict_key(&self, key: StorageKey) {
        self.caches.clear_chains();
        self.get_cache().remove_key(key);
    }

    /// Returns a writer whose temporary file is on the disk of the index, where it costs no seeks,
    /// unless `expected_length`, or later the actual length, would make that disk full.
    pub fn create_blob_writer(&self, expected_length: u64) -> BlobWriter {
        let free_bytes_min = self.options.reserved_free_bytes.saturating_add(expected_length);
        BlobWriter::new(self.index_disk.clone())
            .with_alternative(self.disk.clone(), free_bytes_min)
            .with_reserve(self.options.get_inline_reserve())
    }

    /// Makes everything that was written before the call durable.
    pub fn sync(&self) -> Result<()> {
        self.storage.log.sync_appends()
    }

    /// Writes the whole index to disk, so that the next `open` has nothing to replay.
    pub fn write_checkpoint(&self) -> Result<()> {
        let _compaction = self.compaction.lock();
        self.storage.index.freeze();
        flush_index(&self.storage.log, &self.storage.index)
    }

    /// After `NeedsRecovery`: discards what a failed fsync may have lost and rebuilds the index.
    /// Meanwhile, calls that use the index fail with `Io`. While the log still cannot be synced, this
    /// fails and the synced contents stay readable.
    pub fn recover(&self) -> Result<()> {
        let mut compaction = self.compaction.lock();
        if self.is_read_only() {
            // A repetition that fails here interrupts no read.
            self.storage.log.recover()?;
        }
        *compaction = Compaction::default();
        let result = self.storage.recover();
        self.caches.clear();
        result.and_then(|()| self.load_damage_marks())
    }

    /// Returns whether the last `recover` could not sync the log, so that only reads succeed.
    pub fn is_read_only(&self) -> bool {
        self.storage.is_read_only()
    }

    /// Stores a small value, ordered with the contents in the log.
    pub fn put_metadata(&self, name: &str, value: &[u8]) -> Result<()> {
        self.storage.lock_writer()?.append(&LogRecord::Metadata { name }, value)?;
        Ok(())
    }

    pub fn get_metadata(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.storage.get_metadata(name)?.map(|metadata| metadata.value))
    }

    /// Looks a content up in the index. Returns `None` if it is absent, or if a link of its chain is
    /// known to be damaged or lost.
    ///
    /// `depth` is the content's rank. A repair or a recompression may have left its chain shorter.
    pub fn get_info(&self, key: StorageKey, hash: ContentHash) -> Result<Option<ContentInfo>> {
        let id = ContentId::new(key, hash);
        let entry = self.storage.get_entry(id)?.filter(|entry| entry.get_content().hash == hash);
        let Some(entry) = entry.filter(|_| !self.damage.contains(id)) else { return Ok(None) };
        let Some(base_id) = entry.get_base_id() else { return Ok(Some(entry.get_info(None, 0))) };
        let may_lack_link = self.damage.contains_key(key) || self.get_loss_count() > 0;
        if may_lack_link && self.find_damaged_base(key, hash)?.is_some() {
            return Ok(None);
        }
        let base = self.storage.get_entry(base_id)?;
        Ok(base.map(|base| entry.get_info(Some(base.get_content().hash), entry.header.rank)))
    }

    /// Returns whether a rebuild of a content is worth trying: it is stored, and has not failed. It
    /// may need none of the damaged bytes of its bases.
    pub fn may_rebuild(&self, key: StorageKey, hash: ContentHash) -> Result<bool> {
        let id = ContentId::new(key, hash);
        Ok(!self.damage.contains(id) && self.storage.get_entry(id)?.is_some())
    }

    /// Returns whether the index names a content, which may be damaged or lost.
    pub fn has_record(&self, key: StorageKey, hash: ContentHash) -> Result<bool> {
        Ok(self.storage.get_index_value(ContentId::new(key, hash))?.is_some())
    }

    pub fn has_key(&self, key: StorageKey) -> Result<bool> {
        Ok(self.storage.get_key_state(key)?.next_ordinal > 0)
    }

    /// Returns the contents of `key` in insertion order, which puts bases before dependants.
    pub fn list_contents(&self, key: StorageKey) -> Result<Vec<ContentInfo>> {
        let mut entries = self.storage.list_entries(key)?;
        entries.sort_by_key(|entry| (entry.header.ordinal, entry.header.rank));
        let mut listed = BTreeMap::<ContentId, (ContentHash, u8)>::new();
        let mut infos = Vec::with_capacity(entries.len());
        for entry in entries {
            let info = match entry.get_base_id().and_then(|id| listed.get(&id)) {
                Some(&(base, depth)) => entry.get_info(Some(base), depth.saturating_add(1)),
                None => entry.get_info(None, entry.header.rank),
            };
            listed.insert(entry.id, (info.content.hash, info.depth));
            infos.push(info);
        }
        Ok(infos)
    }

    /// Returns up to `limit` of the last few contents of `key`, newest first, without damaged ones.
    pub fn list_recent_hashes(&self, key: StorageKey, limit: usize) -> Result<Vec<ContentHash>> {
        let mut hashes = Vec::new();
        for prefix in self.storage.get_key_state(key)?.recent_prefixes {
            let id = ContentId { key, prefix };
            if hashes.len() < limit && !self.damage.contains(id) {
                hashes.extend(self.storage.get_entry(id)?.map(|entry| entry.get_content().hash));
            }
        }
        Ok(hashes)
    }

    /// Returns the smallest key with contents that is not less than `start`.
    pub fn find_next_key(&self, start: StorageKey) -> Result<Option<StorageKey>> {
        self.storage.find_next_key(start)
    }

    /// Starts the handoff of `key`. Call it before listing the contents to hand off.
    pub fn begin_drop(&self, key: StorageKey) -> DropTicket {
        self.drops.create_ticket(key)
    }

    /// Drops all contents of the ticket's key and returns true, unless an insert or a verification
    /// under that key was in flight at `begin_drop` or began later. Reads in flight finish, unless
    /// the disk is nearly full.
    pub fn finish_drop(&self, ticket: DropTicket) -> Result<bool> {
        ticket.drop_if_valid(|key| {
            let entries = self.storage.list_entries(key)?;
            let append_drop = || self.storage.lock_writer()?.append_drop(key);
            match append_drop() {
                Err(StoreError::Full) => {
                    self.discard_encodings(key).and_then(|()| append_drop())?
                }
                result => result?,
            }
            entries.iter().for_each(|entry| self.caches.remove(entry));
            entries.iter().for_each(|entry| self.storage.history.record_change(entry));
            self.damage.remove_key(key);
            Ok(())
        })
    }

    /// For a drop that must wait for another write: makes space for that on a disk without any, at
    /// the cost of the ticket's contents, which then count as damaged.
    pub fn prepare_drop(&self, ticket: DropTicket) -> Result<()> {
        ticket.drop_if_valid(|key| self.discard_encodings(key)).map(drop)
    }

    /// Returns contents that failed to rebuild, bases before dependants.
    pub fn list_damaged(&self, limit: usize) -> Vec<(StorageKey, Content)> {
        self.damage.list_contents(limit)
    }

    /// Returns whether `list_damaged` has any content.
    pub fn awaits_repair(&self) -> bool {
        self.damage.awaits_repair()
    }

    /// Returns the number of contents that are known to be damaged, with the dismissed ones.
    pub fn get_damage_count(&self) -> usize {
        self.damage.get_length()
    }

    /// Leaves a damaged content out of `list_damaged` and `damaged_count` until the next `open` or
    /// `recover`. Its bytes stay, it still counts as absent, and `insert` still repairs it.
    pub fn dismiss_damage(&self, key: StorageKey, hash: ContentHash) {
        self.damage.dismiss_content(ContentId::new(key, hash));
    }

    /// Returns the storage key of each content that was passed to `dismiss_damage`.
    pub fn list_dismissed_keys(&self) -> Vec<StorageKey> {
        self.damage.list_dismissed_keys()
    }

    pub fn is_damage_dismissed(&self, key: StorageKey, hash: ContentHash) -> bool {
        self.damage.is_dismissed(ContentId::new(key, hash))
    }

    /// Increases when `open` or `recover` skipped damaged records, so that contents may have
    /// vanished. All metadata values are removed at the same time.
    pub fn get_loss_count(&self) -> u64 {
        self.storage.get_totals().loss_count
    }

    pub fn get_content_bytes(&self) -> u64 {
        self.storage.get_totals().content_bytes
    }

    pub fn get_statistics(&self) -> ContentStatistics {
        let totals = self.storage.get_totals();
        let inline_bytes = totals.content_bytes.saturating_sub(totals.attachment_bytes);
        ContentStatistics {
            content_bytes: totals.content_bytes,
            metadata_bytes: self.storage.get_disk_bytes().saturating_sub(inline_bytes),
            logical_bytes: totals.logical_bytes,
            content_count: totals.content_count,
            damaged_count: self.damage.get_count(),
            deferred_rebuild_count: self.get_deferred_count(),
            rewritten_bytes: self.rewritten_bytes.load(Ordering::Relaxed),
            rebuilt_bytes: self.rebuilt_bytes.load(Ordering::Relaxed),
            disk_read_bytes: self.storage.read_bytes.load(Ordering::Relaxed),
        }
    }
}
