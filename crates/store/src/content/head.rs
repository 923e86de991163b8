//! Keeps the heads of large contents in memory, as the bases of their next edits.
//!
//! A cached head stands in for its chain only if this store rebuilt it from that chain and matched
//! its hash, and the insert reads and checksums the links again. See `journal/cached-heads.md`.

use std::mem::MaybeUninit;

use bytes::Bytes;
use deltastore_delta::{DeltaError, PART_BYTES, PartHasher, ReadAt, hash_part};
use deltastore_model::{ContentHash, StorageKey};
use rayon::prelude::*;

use super::cache::{CacheItem, Part};
use super::chain::{StoredChain, check_rebuilt_hash, read_whole};
use super::{ContentInfo, ContentStore};
use crate::Result;

/// Reads `source` into memory and hashes it, each part while it is in the processor's cache.
pub fn load_content(source: &dyn ReadAt) -> Result<(Bytes, ContentHash)> {
    let size = source.get_length() as usize;
    if size <= 2 * PART_BYTES as usize {
        let bytes = read_whole(source)?;
        let hash = deltastore_delta::compute_hash(&bytes)?.into();
        return Ok((bytes, hash));
    }
    // One thread would take longer to zero the buffer than all of them take to fill it.
    let mut bytes = Vec::with_capacity(size);
    let load_part = |(index, part): (usize, &mut [MaybeUninit<u8>])| {
        part.fill(MaybeUninit::new(0));
        // SAFETY: every byte of `part` was just initialized.
        let part = unsafe { part.assume_init_mut() };
        source.read_exact_at(part, index as u64 * PART_BYTES).map_err(DeltaError::from)?;
        Ok(hash_part(index as u64, part))
    };
    let parts = bytes.spare_capacity_mut()[..size].par_chunks_mut(PART_BYTES as usize);
    let hashes: Vec<_> = parts.enumerate().map(load_part).collect::<Result<_>>()?;
    // SAFETY: `load_part` has succeeded for each part of the first `size` bytes.
    unsafe { bytes.set_len(size) };
    let mut hasher = PartHasher::new();
    hashes.into_iter().for_each(|hash| hasher.push(hash));
    Ok((bytes.into(), hasher.finalize().into()))
}

impl ContentStore {
    /// Prepares a content as the base of an insert: caches it, or else opens its chain, which reads
    /// the first and the last block of each link.
    pub fn preload_base(&self, key: StorageKey, hash: ContentHash) -> Result<()> {
        let Some(ContentInfo { content, .. }) = self.get_info(key, hash)? else { return Ok(()) };
        if !self.caches.keeps_head(content.size) {
            return self.load_base_chain(key, hash).map(drop);
        }
        let load = |chain: &StoredChain| {
            let (bytes, actual) = load_content(&chain.fold_links(None, 0)?)?;
            check_rebuilt_hash(actual, hash)?;
            Ok(Part { content, depth: chain.get_depth(), bytes })
        };
        let cache_key = ((key, hash), CacheItem::Whole);
        self.caches.items.get_or_compute(cache_key, || self.use_chain(key, hash, load)).map(drop)
    }

    /// Runs `rebuild`, which may use the cached head of `chain`, and meanwhile reads and checksums
    /// the links that the head stands in for.
    pub(super) fn check_links_during<T: Send>(
        &self,
        chain: Option<&StoredChain>,
        rebuild: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        let Some(chain) = chain.filter(|chain| chain.head.is_some()) else { return rebuild() };
        let mut result = None;
        rayon::in_place_scope(|scope| {
            scope.spawn(|_| result = Some(rebuild()));
            chain.entries.iter().try_for_each(|entry| self.read_checked_encoding(entry).map(drop))
        })?;
        result.expect("the scope has waited for its task")
    }
}
