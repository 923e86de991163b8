//! Reads of small contents that start from a cached link instead of the chain's snapshot.
//!
//! The result is checked against its hash, so the records below that link need not be read. After
//! any failure the caller loads the whole chain, which also diagnoses damage.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use deltastore_delta::{Chain, Encoding, ReadAt, compute_hash};
use deltastore_model::limits::CHAIN_DEPTH_MAX;

use super::ContentStore;
use super::cache::Part;
use super::chain::{check_rebuilt_hash, read_whole};
use super::record::Entry;
use crate::{Result, StoreError};

/// A link that was stored this many contents before the one being read is the base of many others,
/// so it is cached too. See `journal/measurements/server-cpu.md`.
const SHARED_ORDINAL_DISTANCE: u64 = 32;
/// A larger link would add too much to the one read that rebuilds it.
const SHARED_BYTES_MAX: u64 = 4 << 20;

impl ContentStore {
    /// Rebuilds a content that the cache keeps whole. With `caches_shared_link`, the first link
    /// that many contents share is rebuilt and cached on the way.
    pub(super) fn rebuild_from_cached_link(
        &self,
        target: &Entry,
        caches_shared_link: bool,
    ) -> Result<Part> {
        let mut links = Vec::with_capacity(usize::from(target.header.rank) + 1);
        let mut entry = *target;
        let base = loop {
            if links.len() > usize::from(CHAIN_DEPTH_MAX) || self.damage.contains(entry.id) {
                return Err(StoreError::NotFound);
            }
            links.push(Arc::new(Encoding::open(Arc::new(self.load_whole_link(&entry)?))?));
            let Some(base_id) = entry.get_base_id() else { break None };
            entry = self.storage.get_entry(base_id)?.ok_or(StoreError::NotFound)?;
            if let Some(bytes) = self.caches.get_whole(&entry) {
                break Some(bytes);
            }
            let distance = target.header.ordinal.saturating_sub(entry.header.ordinal);
            if caches_shared_link
                && distance >= SHARED_ORDINAL_DISTANCE
                && entry.header.size <= SHARED_BYTES_MAX
                && self.caches.is_whole(entry.header.size)
            {
                break Some(self.cache_shared_link(&entry)?);
            }
        };
        let base = base.map(|bytes| Arc::new(bytes) as Arc<dyn ReadAt>);
        let view = Chain::new(links, base)?;
        let content = target.get_content();
        if view.get_target_size() != content.size {
            return Err(StoreError::NotFound);
        }
        let bytes = read_whole(&view)?;
        self.rebuilt_bytes.fetch_add(content.size, Ordering::Relaxed);
        check_rebuilt_hash(compute_hash(&bytes)?.into(), content.hash)?;
        Ok(Part { content, depth: target.header.rank, bytes })
    }

    fn cache_shared_link(&self, entry: &Entry) -> Result<Bytes> {
        let part = self.rebuild_from_cached_link(entry, false)?;
        self.caches.insert_whole(entry.id, part.clone());
        Ok(part.bytes)
    }
}
