//! Keeps the heads of large contents in memory, as the bases of their next edits.
//!
//! A cached head stands in for its chain only if this store rebuilt it from that chain and matched
//! its hash, and the insert reads and checksums the links again. See `journal/cached-heads.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::{DeltaError, PART_BYTES, PartHasher, ReadAt, hash_part};
use deltastore_model::{ContentHash, StorageKey};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::cache::{CacheItem, Part};
use super::chain::{StoredChain, check_rebuilt_hash, read_whole};
use super::{ContentInfo, ContentStore};
use crate::Result;

/// The allocator reuses the pages of a smaller buffer.
const POOLED_BYTES_MIN: usize = 4 << 20;
/// A new buffer exceeds its content by the size divided by this, since most edits make a file grow.
const GROWTH_DIVISOR: usize = 8;

/// The buffers of heads that have left the cache. Faulting in the pages of a new buffer costs
/// several times as much as rebuilding and hashing a content in it.
pub struct BufferPool {
    /// The oldest first.
    buffers: Mutex<VecDeque<Vec<u8>>>,
    capacity_bytes: usize,
}

/// Returns to its pool when it is dropped.
struct PooledBuffer(Vec<u8>, Arc<BufferPool>);

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let mut buffers = self.1.buffers.lock();
        buffers.push_back(std::mem::take(&mut self.0));
        while buffers.iter().map(Vec::len).sum::<usize>() > self.1.capacity_bytes {
            buffers.pop_front();
        }
    }
}

impl BufferPool {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self { buffers: Mutex::default(), capacity_bytes })
    }

    /// Returns at least `size` bytes of any value.
    fn take_buffer(self: &Arc<Self>, size: usize) -> PooledBuffer {
        let length_max = size + size / GROWTH_DIVISOR;
        let mut buffers = self.buffers.lock();
        let fitting =
            (0..buffers.len()).filter(|&index| (size..2 * size).contains(&buffers[index].len()));
        let index = fitting.min_by_key(|&index| buffers[index].len());
        let reused = index.and_then(|index| buffers.remove(index));
        drop(buffers);
        let mut buffer = reused.unwrap_or_else(|| vec![0; length_max]);
        buffer.truncate(length_max);
        buffer.shrink_to(size + 2 * size / GROWTH_DIVISOR);
        PooledBuffer(buffer, self.clone())
    }

    /// Reads `source` into memory and hashes it, each part while it is in the processor's cache.
    pub fn load_content(self: &Arc<Self>, source: &dyn ReadAt) -> Result<(Bytes, ContentHash)> {
        let size = source.get_length() as usize;
        if size < POOLED_BYTES_MIN {
            let bytes = read_whole(source)?;
            let hash = deltastore_delta::compute_hash(&bytes)?.into();
            return Ok((bytes, hash));
        }
        let load_part = |(index, part): (usize, &mut [u8])| {
            source.read_exact_at(part, index as u64 * PART_BYTES).map_err(DeltaError::from)?;
            Ok(hash_part(index as u64, part))
        };
        let (mut buffer, mut hasher) = (self.take_buffer(size), PartHasher::new());
        let parts = buffer.0[..size].par_chunks_mut(PART_BYTES as usize).enumerate();
        let hashes: Vec<_> = parts.map(load_part).collect::<Result<_>>()?;
        hashes.into_iter().for_each(|hash| hasher.push(hash));
        Ok((Bytes::from_owner(buffer).slice(..size), hasher.finalize().into()))
    }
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
            let view = self.keep_head_tokens(key, chain.fold_links(None, 0)?)?;
            let (bytes, actual) = self.caches.load_content(&view)?;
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
