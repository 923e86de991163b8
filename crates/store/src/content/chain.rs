//! Loads the links from a content down to its snapshot, and opens views of them.

use std::cell::OnceCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use deltastore_delta::{Chain, DeltaError, Encoding, ReadAt, compute_hash};
use deltastore_model::limits::CHAIN_DEPTH_MAX;
use deltastore_model::{Content, ContentHash, StorageKey};

use super::damage::is_damage;
use super::policy::Candidate;
use super::record::{ContentId, Entry};
use super::{ContentInfo, ContentStore};
use crate::{Blob, Result, StoreError};

/// In the chain of a content that is not rebuilt whole, a longer link is read on demand.
const LOADED_LINK_BYTES_MAX: u64 = 32 << 10;
/// The links of a larger content are not loaded while it is cached.
const LOADED_CONTENT_BYTES_MAX: u64 = 4 << 20;
/// The disk delivers a shorter link of a base so soon that an insert computes meanwhile.
const OVERLAPPED_LINK_BYTES_MAX: u64 = 32 << 20;
/// A longer link may not stay in the page cache until a pass needs it.
const CACHED_LINK_BYTES_MAX: u64 = 2 << 30;
/// What a snapshot of a whole content can exceed its size by.
const SNAPSHOT_OVERHEAD_BYTES: u64 = 16 << 10;
/// A read of a content may decode this multiple of its size plus `WORK_ALLOWANCE_BYTES`.
const WORK_FACTOR: u64 = 32;
const WORK_ALLOWANCE_BYTES: u64 = 256 << 20;
/// An attempt is repeated only if the store changed during it, so this is not reached in practice.
pub const ATTEMPT_COUNT_MAX: usize = 64;

impl From<DeltaError> for StoreError {
    fn from(error: DeltaError) -> Self {
        match error {
            DeltaError::Corrupt { .. } => Self::Corrupt(error.to_string()),
            DeltaError::InvalidInput(message) => Self::InvalidInput(message),
            DeltaError::Io(error) => error.into(),
            DeltaError::WorkLimit { .. } => Self::Io(error.into()),
        }
    }
}

/// Converts an error from bytes that the caller supplied, whose corruption is not the store's.
pub fn convert_input_error(error: DeltaError) -> StoreError {
    match error.into() {
        StoreError::Corrupt(message) => StoreError::InvalidInput(message),
        error => error,
    }
}

/// An error can reach any user, so none names a storage key.
pub fn create_contention_error() -> StoreError {
    let message = format!("the stored chain changed during each of {ATTEMPT_COUNT_MAX} attempts");
    io::Error::other(message).into()
}

/// The chain of one content as the disk held it at one time. Index 0 is the content itself.
#[derive(Clone, Default)]
pub struct StoredChain {
    pub entries: Vec<Entry>,
    pub encodings: Vec<Arc<Encoding>>,
    /// The contents of the links that were rebuilt from these encodings.
    rebuilt: Vec<OnceCell<Bytes>>,
    /// The cached bytes of the first link, if it is too large for its links to be loaded whole.
    /// See `check_links_during`.
    pub head: Option<Bytes>,
    /// The links from this index on were read whole, and their checksums matched.
    checked_start: usize,
    pub epoch: u64,
}

impl StoredChain {
    pub fn create_empty(epoch: u64) -> Self {
        Self { epoch, ..Default::default() }
    }

    pub fn get_content(&self, link_index: usize) -> Content {
        self.entries[link_index].get_content()
    }

    pub fn get_depth(&self) -> u8 {
        (self.entries.len() - 1) as u8
    }

    /// Returns the rank of a link, or its depth if a record of format version 1 understates that.
    pub fn get_rank(&self, link_index: usize) -> u8 {
        self.entries[link_index].header.rank.max(self.get_depth() - link_index as u8)
    }

    /// Returns the links as bases of a new content.
    pub fn list_candidates(&self) -> Vec<Candidate> {
        let create_candidate = |(link_index, entry): (usize, &Entry)| Candidate {
            rank: self.get_rank(link_index),
            stored_bytes: entry.header.stored_bytes,
        };
        self.entries.iter().enumerate().map(create_candidate).collect()
    }

    /// Returns whether every record was read whole and checked.
    pub fn is_checked(&self) -> bool {
        self.checked_start == 0
    }

    pub fn get_info(&self) -> ContentInfo {
        let base = self.entries.get(1).map(|base| base.get_content().hash);
        self.entries[0].get_info(base, self.get_depth())
    }

    /// Returns a view of `top`, if given, over the links from `link_index` on.
    pub fn fold_links(&self, top: Option<&Arc<Encoding>>, link_index: usize) -> Result<Chain> {
        let links = top.into_iter().chain(&self.encodings[link_index..]).cloned().collect();
        Ok(Chain::new(links, None)?)
    }

    /// Rebuilds the content without the caches, and checks its hash. Writes nothing.
    pub fn check_hash(&self) -> Result<()> {
        let actual = compute_hash(&self.fold_links(None, 0)?)?;
        check_rebuilt_hash(actual.into(), self.get_content(0).hash)
    }

    fn is_rebuildable(&self) -> Result<bool> {
        match self.check_hash().and_then(|()| Ok(self.encodings[0].verify_checksums()?)) {
            Err(error) if is_damage(&error) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Returns a view of the content of a link, which may decode `work_bytes_max`.
    pub fn open_view(&self, link_index: usize, work_bytes_max: u64) -> Result<Arc<dyn ReadAt>> {
        if let (0, Some(head)) = (link_index, &self.head) {
            return Ok(Arc::new(head.clone()));
        }
        Ok(Arc::new(self.fold_links(None, link_index)?.with_work_limit(work_bytes_max)))
    }

    /// Returns a view of `top` and the first `link_count` links, with the rest as its base.
    pub fn fold_first_links(&self, top: &Arc<Encoding>, link_count: usize) -> Result<Chain> {
        let links = [top].into_iter().chain(&self.encodings[..link_count]).cloned().collect();
        let rest = (link_count < self.encodings.len()).then(|| self.fold_links(None, link_count));
        Ok(Chain::new(links, rest.transpose()?.map(|rest| Arc::new(rest) as Arc<dyn ReadAt>))?)
    }
}

/// Reads a source that fits into memory.
pub fn read_whole(source: &dyn ReadAt) -> Result<Bytes> {
    let mut bytes = vec![0; source.get_length() as usize];
    source.read_exact_at(&mut bytes, 0).map_err(DeltaError::from)?;
    Ok(bytes.into())
}

/// Returns what a read of a content of `size` may decode.
pub fn compute_work_limit(size: u64) -> u64 {
    WORK_FACTOR * size + WORK_ALLOWANCE_BYTES
}

pub fn check_rebuilt_hash(actual: ContentHash, expected: ContentHash) -> Result<()> {
    if actual != expected {
        return Err(StoreError::Corrupt(format!("the rebuilt bytes have hash={actual}")));
    }
    Ok(())
}

impl ContentStore {
    /// Loads the chain of a content from the disk and calls `operation` with it.
    ///
    /// If the stored chain is damaged, that is recorded and the error is `Corrupt`. If a repair, a
    /// drop or a compaction has changed the chain meanwhile, both steps are repeated instead.
    ///
    /// `operation` may also write, and read what it wrote. So its error is only a reason to check the
    /// chain, and becomes an `Io` that is no damage if the chain is intact.
    pub(super) fn use_chain<T>(
        &self,
        key: StorageKey,
        hash: ContentHash,
        mut operation: impl FnMut(&StoredChain) -> Result<T>,
    ) -> Result<T> {
        for _ in 0..ATTEMPT_COUNT_MAX {
            let mut chain = StoredChain::create_empty(self.storage.get_epoch());
            self.find_entries(key, hash, &mut chain.entries)?;
            let loaded = self.load_links(&mut chain);
            let is_loaded = loaded.is_ok();
            let error = match loaded.and_then(|()| operation(&chain)) {
                Err(error) if is_damage(&error) => error,
                result => return result,
            };
            let link_indexes = self.find_damaged_links(&chain.entries)?;
            if is_loaded && link_indexes.is_empty() && chain.is_rebuildable()? {
                if matches!(error, StoreError::Corrupt(_)) {
                    // The wrong bytes may have come from the cache.
                    self.evict_key(key);
                }
                return Err(io::Error::other(format!("hash={hash} is intact, but {error}")).into());
            }
            if self.record_damage(&chain, &link_indexes)? {
                return Err(StoreError::Corrupt(format!("hash={hash}: {error}")));
            }
        }
        Err(create_contention_error())
    }

    /// Returns the chain of a content that can serve as a base, or `None` if it is absent or damaged.
    pub(super) fn load_base_chain(
        &self,
        key: StorageKey,
        hash: ContentHash,
    ) -> Result<Option<StoredChain>> {
        let load_chain = |chain: &StoredChain| {
            if chain.head.is_none() {
                self.load_cold_attachments(chain, OVERLAPPED_LINK_BYTES_MAX);
            }
            Ok(chain.clone())
        };
        match self.use_chain(key, hash, load_chain) {
            Ok(chain) => Ok((!self.has_damaged_link(&chain)).then_some(chain)),
            Err(StoreError::NotFound | StoreError::Corrupt(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Like `load_base_chain`, but reads only the index, so the result has no encodings. It starts the
    /// reads of the inline links.
    pub(super) fn find_base_links(
        &self,
        key: StorageKey,
        hash: ContentHash,
    ) -> Result<StoredChain> {
        let mut chain = StoredChain::create_empty(self.storage.get_epoch());
        self.find_entries(key, hash, &mut chain.entries)?;
        let has_snapshot = chain.entries.last().is_some_and(|last| last.header.base.is_none());
        if !has_snapshot || self.has_damaged_link(&chain) {
            return Err(StoreError::NotFound);
        }
        self.storage.start_link_reads(&chain.entries);
        Ok(StoredChain { checked_start: chain.entries.len(), ..chain })
    }

    /// Brings the attachments of at least `bytes_min` into the page cache, on this thread. A pass over
    /// the chain would otherwise keep all threads of the pool waiting for the disk. Errors are left
    /// to that pass.
    pub(super) fn load_cold_attachments(&self, chain: &StoredChain, bytes_min: u64) {
        for entry in &chain.entries {
            let length = entry.header.stored_bytes;
            if let Some(attachment) = entry.header.attachment
                && (bytes_min..=CACHED_LINK_BYTES_MAX).contains(&length)
                && let Ok(file) = self.storage.log.open_attachment(attachment.id)
                && !file.is_cached(0..length)
            {
                let _ = self.read_checked_encoding(entry);
            }
        }
    }

    pub(super) fn has_damaged_link(&self, chain: &StoredChain) -> bool {
        chain.entries.iter().any(|entry| self.damage.contains(entry.id))
    }

    /// After a failure in which `chain` was only the base: returns whether it was the cause.
    pub(super) fn diagnose_base_chain(&self, chain: &StoredChain) -> Result<bool> {
        let link_indexes = self.find_damaged_links(&chain.entries)?;
        if !link_indexes.is_empty() {
            self.record_damage(chain, &link_indexes)?;
        }
        Ok(!link_indexes.is_empty())
    }

    /// Follows the bases in the index, up to a snapshot, a missing base or the depth limit.
    pub(super) fn find_entries(
        &self,
        key: StorageKey,
        hash: ContentHash,
        entries: &mut Vec<Entry>,
    ) -> Result<()> {
        let target = self.storage.get_entry(ContentId::new(key, hash))?;
        let target = target.filter(|entry| entry.get_content().hash == hash);
        let mut entry = target.ok_or(StoreError::NotFound)?;
        entries.reserve(usize::from(entry.header.rank.min(CHAIN_DEPTH_MAX)) + 1);
        entries.push(entry);
        while entries.len() <= usize::from(CHAIN_DEPTH_MAX)
            && let Some(base_id) = entry.get_base_id()
            && let Some(base) = self.storage.get_entry(base_id)?
        {
            entry = base;
            entries.push(entry);
        }
        Ok(())
    }

    fn load_links(&self, chain: &mut StoredChain) -> Result<()> {
        if chain.entries.last().is_some_and(|last| last.header.base.is_some()) {
            let depth = chain.get_depth();
            return Err(StoreError::Corrupt(format!("the chain has no snapshot at depth={depth}")));
        }
        self.storage.start_link_reads(&chain.entries);
        let size = chain.entries[0].header.size;
        let is_head = size > LOADED_CONTENT_BYTES_MAX || !self.caches.is_whole(size);
        chain.head = is_head.then(|| self.caches.get_whole(&chain.entries[0])).flatten();
        let is_whole = self.caches.is_whole(size) && chain.head.is_none();
        chain.encodings.reserve(chain.entries.len());
        chain.rebuilt.resize(chain.entries.len(), OnceCell::new());
        for (link_index, entry) in chain.entries.iter().enumerate() {
            let header = &entry.header;
            let source: Arc<dyn ReadAt> = if is_whole && self.fits_in_memory(entry) {
                Arc::new(self.load_whole_link(entry)?)
            } else if header.attachment.is_none() && header.stored_bytes <= LOADED_LINK_BYTES_MAX {
                Arc::new(self.storage.read_body(entry)?)
            } else {
                chain.checked_start = link_index + 1;
                let body = self.storage.open_body(entry)?;
                if chain.head.is_some() { Arc::new(body) } else { self.read_ahead.wrap_blob(body) }
            };
            let encoding = Encoding::open(source)?;
            if encoding.get_target_size() != header.size {
                let message = format!("link={link_index} does not have size={}", header.size);
                return Err(StoreError::Corrupt(message));
            }
            chain.encodings.push(Arc::new(encoding));
        }
        Ok(())
    }

    /// Returns whether a link is no longer than the snapshot of a whole content can be.
    pub(super) fn fits_in_memory(&self, entry: &Entry) -> bool {
        self.caches.is_whole(entry.header.stored_bytes.saturating_sub(SNAPSHOT_OVERHEAD_BYTES))
    }

    /// Reads and checks every stored byte of a link.
    pub(super) fn load_whole_link(&self, entry: &Entry) -> Result<Blob> {
        if !self.fits_in_memory(entry) {
            return Err(StoreError::NotFound);
        }
        self.read_checked_encoding(entry)
    }

    fn find_link_bytes(&self, chain: &StoredChain, link_index: usize) -> Option<Bytes> {
        let rebuilt = chain.rebuilt[link_index].get().cloned();
        rebuilt.or_else(|| self.caches.get_whole(&chain.entries[link_index]))
    }

    /// Like `StoredChain::fold_links`, but stops at the first link whose bytes are cached.
    ///
    /// A cached link stands in only for records that were just read and checked. Those records
    /// rebuilt to its bytes when they were inserted, so the view proves as much as a full rebuild.
    pub(super) fn fold_uncached_links(
        &self,
        chain: &StoredChain,
        top: &Arc<Encoding>,
        link_index: usize,
    ) -> Result<Chain> {
        let head = chain.head.clone().filter(|_| link_index == 0).map(|head| (0, head));
        let find_cached = |index| Some((index, self.find_link_bytes(chain, index)?));
        let mut indexes = link_index.max(chain.checked_start)..chain.entries.len();
        let view = match head.or_else(|| indexes.find_map(find_cached)) {
            Some((cached_index, bytes)) => {
                let links = [top].into_iter().chain(&chain.encodings[link_index..cached_index]);
                Chain::new(links.cloned().collect(), Some(Arc::new(bytes)))?
            }
            None => chain.fold_links(Some(top), link_index)?,
        };
        // Only an insert puts a link above the whole chain.
        if link_index == 0 {
            self.keep_head_tokens(chain.entries[0].id.key, view)
        } else {
            Ok(view)
        }
    }

    /// Returns the content of a link as a source: its bytes if it is small, else a view.
    pub(super) fn open_link_content(
        &self,
        chain: &StoredChain,
        link_index: usize,
    ) -> Result<Arc<dyn ReadAt>> {
        if let Some(bytes) = self.find_link_bytes(chain, link_index) {
            return Ok(Arc::new(bytes));
        }
        if self.caches.is_whole(chain.get_content(link_index).size) {
            let bytes = self.rebuild_whole(chain, link_index)?;
            return Ok(Arc::new(chain.rebuilt[link_index].get_or_init(|| bytes).clone()));
        }
        chain.open_view(link_index, u64::MAX)
    }

    /// Rebuilds the content of a link into memory and checks its hash.
    pub(super) fn rebuild_whole(&self, chain: &StoredChain, link_index: usize) -> Result<Bytes> {
        let view = self.fold_uncached_links(chain, &chain.encodings[link_index], link_index + 1)?;
        let bytes = read_whole(&view)?;
        self.rebuilt_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        check_rebuilt_hash(compute_hash(&bytes)?.into(), chain.get_content(link_index).hash)?;
        Ok(bytes)
    }
}
