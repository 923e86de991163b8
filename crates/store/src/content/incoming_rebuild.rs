//! Rebuilds and hashes a content window by window while its encoding arrives, so that the insert only
//! has to store that encoding. See `journal/decisions/one-stream.md`.
//!
//! Any failure ends this work silently. The insert then rebuilds the content, and reports the cause.

use std::sync::Arc;

use deltastore_delta::{Chain, Encoding, PART_BYTES};
use deltastore_model::limits::CONTENT_BYTES_MAX;
use deltastore_model::{ContentHash, StorageKey};

use super::ContentStore;
use super::cache::RebuildPermit;
use super::chain::{StoredChain, compute_work_limit};
use super::confirmation::CheckedBase;
use super::head::{ContentLoader, LoadedContent};
use super::record::Entry;
use super::staging::Base;
use crate::{Blob, Result, StoreError};

/// What was rebuilt from the very bytes that an insert will store.
pub(crate) struct RebuiltContent {
    pub(super) content: LoadedContent,
    /// The links of the base. Empty for a snapshot.
    base_entries: Vec<Entry>,
    /// Whether those were read and checksummed meanwhile.
    pub(super) is_base_checked: bool,
    epoch: u64,
}

impl RebuiltContent {
    /// Returns whether the store still has the stored form of the base that the rebuild relied on.
    pub(super) fn is_current(&self, base: Option<Base>, epoch: u64) -> bool {
        let entries = base.map_or(&[][..], |base| &base.chain.entries[base.link_index..]);
        self.epoch == epoch && self.base_entries == entries
    }
}

struct Progress {
    /// The windows that have arrived, which are the only link of `view`.
    windows: Arc<Encoding>,
    /// Whether they were read from memory instead of a file.
    is_in_memory: bool,
    view: Chain,
    loader: ContentLoader,
    base_entries: Vec<Entry>,
    epoch: u64,
    _permit: RebuildPermit,
}

pub struct IncomingRebuild {
    key: StorageKey,
    base: Option<ContentHash>,
    has_failed: bool,
    progress: Option<Progress>,
}

impl IncomingRebuild {
    /// For a delta against `base`, or else a snapshot.
    pub fn new(key: StorageKey, base: Option<ContentHash>) -> Self {
        Self { key, base, has_failed: false, progress: None }
    }

    /// Continues with the windows that `prefix`, the encoding so far, has gained since the last call.
    /// Returns the length of the content that has been rebuilt.
    pub fn rebuild_windows(&mut self, store: &ContentStore, prefix: Blob) -> u64 {
        if !self.has_failed {
            let result = match self.take_progress(&prefix) {
                Some(progress) => progress.extend_to(prefix).map(Some),
                None => self.start_rebuild(store, prefix),
            };
            self.has_failed = result.is_err();
            self.progress = result.ok().flatten();
        }
        self.progress.as_ref().map_or(0, |progress| progress.loader.length)
    }

    /// Discards what was rebuilt from memory once the spool has moved to the file that will be stored.
    fn take_progress(&mut self, prefix: &Blob) -> Option<Progress> {
        self.progress.take().filter(|progress| progress.is_in_memory == prefix.is_in_memory())
    }

    /// Returns `None` if a longer prefix may start it: one with the whole header, one in the file that
    /// will hold a snapshot, or one that arrives after the base of a delta has been cached.
    fn start_rebuild(&self, store: &ContentStore, prefix: Blob) -> Result<Option<Progress>> {
        let is_ready = match self.base {
            Some(hash) => store.has_cached_content(self.key, hash),
            None => prefix.get_length() > store.options.inline_bytes_max as u64,
        };
        let is_in_memory = prefix.is_in_memory();
        if !is_ready {
            return Ok(None);
        }
        // These jobs wait in no queue. Without a permit, the queued insert rebuilds the content.
        let _permit = store.caches.items.acquire_rebuild_permit().ok_or(StoreError::NotFound)?;
        let Ok((windows, end)) = Encoding::open_prefix(Arc::new(prefix), None) else {
            return Ok(None);
        };
        let (size, windows, epoch) =
            (windows.get_target_size(), Arc::new(windows), store.storage.get_epoch());
        if !(PART_BYTES + 1..=CONTENT_BYTES_MAX).contains(&size) {
            return Err(StoreError::NotFound);
        }
        let load_chain = |hash| {
            let chain = store.load_base_chain(self.key, hash)?;
            chain.filter(|chain| chain.head.is_some()).ok_or(StoreError::MissingBase)
        };
        let chain: Option<StoredChain> = self.base.map(load_chain).transpose()?;
        let view = match &chain {
            Some(chain) => store.fold_uncached_links(chain, &windows, 0)?,
            None => Chain::new(vec![windows.clone()], None)?,
        };
        let (view, mut loader) =
            (view.with_work_limit(compute_work_limit(size)), store.caches.create_loader(size));
        if chain.is_some() && !loader.keeps_bytes() {
            return Err(StoreError::NotFound);
        }
        loader.load_parts(&view, end)?;
        let base_entries = chain.map(|chain| chain.entries).unwrap_or_default();
        Ok(Some(Progress { windows, is_in_memory, view, loader, base_entries, epoch, _permit }))
    }

    /// Returns `blob`, the complete encoding, with the result for its insert if a rebuild was started.
    /// The insert checks the links of the base, unless `checked_base` covers them.
    pub fn finish(mut self, blob: Blob, checked_base: Option<&CheckedBase>) -> Blob {
        let Some(Ok(Progress { windows, loader, base_entries, epoch, .. })) =
            self.take_progress(&blob).map(|progress| progress.extend_to(blob.clone()))
        else {
            return blob;
        };
        // A read finds the windows by the table at the end, and the rebuild found them by their heads.
        match Encoding::open(Arc::new(blob.clone())) {
            Ok(encoding) if encoding.has_windows_of(&windows) => {
                let is_base_checked =
                    checked_base.is_some_and(|checked| checked.covers_links(&base_entries, epoch));
                let content = loader.finish();
                blob.with_rebuilt(RebuiltContent { content, base_entries, is_base_checked, epoch })
            }
            _ => blob,
        }
    }
}

impl Progress {
    fn extend_to(mut self, prefix: Blob) -> Result<Self> {
        let (windows, end) = Encoding::open_prefix(Arc::new(prefix), Some(&self.windows))?;
        self.windows = Arc::new(windows);
        self.view.extend_first_link(self.windows.clone());
        self.loader.load_parts(&self.view, end)?;
        Ok(self)
    }
}
