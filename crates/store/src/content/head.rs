//! Keeps the heads of large contents in memory, as the bases of their next edits.
//!
//! A cached head stands in for its chain only if this store rebuilt it from that chain and matched
//! its hash, and the insert reads and checksums the links again. See
//! `journal/decisions/cached-heads.md`.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use deltastore_delta::{
    DeltaError, PART_BYTES, PartHasher, ReadAt, SignatureBuilder, hash_part, with_part_buffer,
};
use deltastore_model::limits::CHAIN_DEPTH_MAX;
use deltastore_model::{ContentHash, StorageKey};
use deltastore_scheduler::{map_in_parallel, run_both};
use parking_lot::Mutex;

use super::cache::{CacheItem, Part};
use super::chain::{StoredChain, check_rebuilt_hash, read_whole};
use super::{ContentInfo, ContentStore};
use crate::Result;

/// The allocator reuses the pages of a smaller buffer.
const POOLED_BYTES_MIN: usize = 4 << 20;
/// A new buffer exceeds its content by the size divided by this, since most edits make a file grow.
const GROWTH_DIVISOR: usize = 8;
const PAGE_BYTES: usize = 4 << 10;

/// The buffers of heads that have left the cache. Faulting in the pages of a new buffer costs
/// several times as much as rebuilding and hashing a content in it.
pub struct BufferPool {
    /// The oldest first.
    buffers: Mutex<VecDeque<Vec<u8>>>,
    capacity_bytes: usize,
    /// The buffers of contents that are still arriving, which have the same capacity again.
    reserved_bytes: AtomicUsize,
}

struct Reservation(usize, Arc<BufferPool>);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.1.reserved_bytes.fetch_sub(self.0, Ordering::Relaxed);
    }
}

pub(super) struct LoadedContent {
    pub hash: ContentHash,
    /// For the cache, if its memory allowed that.
    pub bytes: Option<Bytes>,
    pub signature: Option<SignatureBuilder>,
    /// Counts `bytes` while they wait for an insert, which may be queued or never come.
    _reservation: Option<Reservation>,
}

/// Reads and hashes a content of several parts, each part while it is in the processor's cache.
#[derive(Default)]
pub(super) struct ContentLoader {
    buffer: Option<PooledBuffer>,
    reservation: Option<Reservation>,
    signature: Option<SignatureBuilder>,
    hasher: PartHasher,
    pub length: u64,
}

impl ContentLoader {
    pub fn keeps_bytes(&self) -> bool {
        self.buffer.is_some()
    }

    /// Continues up to `end`, which is the end of a part.
    pub fn load_parts(&mut self, source: &dyn ReadAt, end: u64) -> Result<()> {
        let (start, signature) = (self.length, &self.signature);
        let load_part = |index: usize, part: &mut [u8]| -> Result<_> {
            let offset = start + index as u64 * PART_BYTES;
            source.read_exact_at(part, offset).map_err(DeltaError::from)?;
            signature.iter().for_each(|signature| signature.add_part(offset, part));
            Ok(hash_part(offset / PART_BYTES, part))
        };
        let load_copy = |index: usize| {
            let length = PART_BYTES.min(end - start - index as u64 * PART_BYTES);
            with_part_buffer(length as usize, |part| load_part(index, part))
        };
        let hashes = match &mut self.buffer {
            Some(buffer) => {
                let parts = buffer.0[start as usize..end as usize].chunks_mut(PART_BYTES as usize);
                map_in_parallel(parts.enumerate(), |(index, part)| load_part(index, part))
            }
            None => map_in_parallel(0..(end - start).div_ceil(PART_BYTES) as usize, load_copy),
        };
        hashes?.into_iter().for_each(|hash| self.hasher.push(hash));
        self.length = end;
        Ok(())
    }

    pub fn finish(self) -> LoadedContent {
        let convert_buffer = |buffer| Bytes::from_owner(buffer).slice(..self.length as usize);
        let (hash, signature) = (self.hasher.finalize().into(), self.signature);
        LoadedContent {
            hash,
            bytes: self.buffer.map(convert_buffer),
            signature,
            _reservation: self.reservation,
        }
    }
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

/// Returns the index of the shortest of `buffers` that suits a content of `size`.
fn find_buffer(buffers: &VecDeque<Vec<u8>>, size: usize) -> Option<usize> {
    let fitting =
        (0..buffers.len()).filter(|&index| (size..2 * size).contains(&buffers[index].len()));
    fitting.min_by_key(|&index| buffers[index].len())
}

impl BufferPool {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self { buffers: Mutex::default(), capacity_bytes, reserved_bytes: 0.into() })
    }

    /// Returns at least `size` bytes of any value.
    fn take_buffer(self: &Arc<Self>, size: usize) -> PooledBuffer {
        let length_max = size + size / GROWTH_DIVISOR;
        let mut buffers = self.buffers.lock();
        let reused = find_buffer(&buffers, size).and_then(|index| buffers.remove(index));
        drop(buffers);
        let mut buffer = reused.unwrap_or_else(|| vec![0; length_max]);
        buffer.truncate(length_max);
        buffer.shrink_to(size + 2 * size / GROWTH_DIVISOR);
        PooledBuffer(buffer, self.clone())
    }

    /// Adds a buffer whose first `size` bytes are faulted in, unless one suits that size.
    pub(super) fn prepare_buffer(self: &Arc<Self>, size: usize) {
        let is_pooled =
            size >= POOLED_BYTES_MIN && size + size / GROWTH_DIVISOR <= self.capacity_bytes;
        if is_pooled && find_buffer(&self.buffers.lock(), size).is_none() {
            // Threads that fault in the same page table wait for its lock.
            let mut buffer = self.take_buffer(size);
            let Ok(_) = map_in_parallel(buffer.0[..size].chunks_mut(POOLED_BYTES_MIN), |part| {
                part.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 1);
                Ok::<_, Infallible>(())
            });
        }
    }

    /// Returns a loader that keeps the bytes if `keeps_bytes` and the reservations allow it.
    pub(super) fn create_loader(
        self: &Arc<Self>,
        size: usize,
        keeps_bytes: bool,
        signature: Option<SignatureBuilder>,
    ) -> ContentLoader {
        let add_size =
            |sum| Some(sum + size).filter(|&sum| keeps_bytes && sum <= self.capacity_bytes);
        let added =
            self.reserved_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_size);
        let reservation = added.ok().map(|_| Reservation(size, self.clone()));
        let buffer = added.ok().map(|_| self.take_buffer(size));
        ContentLoader { buffer, reservation, signature, ..Default::default() }
    }

    /// Reads `source` into memory and hashes it.
    pub fn load_content(self: &Arc<Self>, source: &dyn ReadAt) -> Result<(Bytes, ContentHash)> {
        let size = source.get_length() as usize;
        if size < POOLED_BYTES_MIN {
            let bytes = read_whole(source)?;
            let hash = deltastore_delta::compute_hash(&bytes)?.into();
            return Ok((bytes, hash));
        }
        let buffer = Some(self.take_buffer(size));
        let mut loader = ContentLoader { buffer, ..Default::default() };
        loader.load_parts(source, size as u64)?;
        let LoadedContent { hash, bytes, .. } = loader.finish();
        Ok((bytes.expect("the loader has a buffer"), hash))
    }
}

impl ContentStore {
    pub fn has_cached_content(&self, key: StorageKey, hash: ContentHash) -> bool {
        self.caches.has_whole(key, hash)
    }

    /// Prepares a content as the base of an insert. Plain links are only read, since the insert folds
    /// them in the pass that it makes anyway. Token links take long to convert, so their content is cached.
    pub fn prepare_base(&self, key: StorageKey, hash: ContentHash) -> Result<()> {
        let Some(ContentInfo { content, .. }) = self.get_info(key, hash)? else { return Ok(()) };
        let is_cold = !self.caches.has_whole(key, hash);
        let chain = if is_cold { self.load_base_chain(key, hash)? } else { None };
        if !self.caches.keeps_head(content.size) {
            return Ok(());
        }
        match chain {
            Some(chain) if chain.encodings.iter().any(|link| link.is_token_delta()) => {
                // The insert probably waits by its end, and would not find another buffer in time.
                return self.preload_base(key, hash);
            }
            Some(chain) if !chain.is_checked() => self.check_links(&chain)?,
            _ => {}
        }
        self.caches.prepare_buffer(content.size);
        Ok(())
    }

    /// Prepares a content as the base of `insert_confirmed`, which only reads its links. On a full
    /// chain, that insert has to choose another base and rebuild.
    pub fn prepare_links(&self, key: StorageKey, hash: ContentHash) -> Result<()> {
        let chain = self.find_base_links(key, hash)?;
        if chain.get_rank(0) == CHAIN_DEPTH_MAX {
            return self.prepare_base(key, hash);
        }
        self.load_cold_attachments(&chain, 0);
        Ok(())
    }

    /// Rebuilds a content for the cache, if that keeps it.
    pub fn preload_base(&self, key: StorageKey, hash: ContentHash) -> Result<()> {
        let info =
            self.get_info(key, hash)?.filter(|info| self.caches.keeps_head(info.content.size));
        let Some(ContentInfo { content, .. }) = info else { return Ok(()) };
        let load = |chain: &StoredChain| {
            let view = self.keep_head_tokens(key, chain.fold_links(None, 0)?)?;
            let (bytes, actual) = self.caches.load_content(&view)?;
            check_rebuilt_hash(actual, hash)?;
            Ok(Part { content, depth: chain.get_depth(), bytes })
        };
        let cache_key = ((key, hash), CacheItem::Whole);
        self.caches.items.get_or_compute(cache_key, || self.use_chain(key, hash, load)).map(drop)
    }

    pub(super) fn check_links(&self, chain: &StoredChain) -> Result<()> {
        chain.entries.iter().try_for_each(|entry| self.check_encoding(entry, false).map(drop))
    }

    /// Runs `rebuild`, which may use the cached head of `chain`, and meanwhile reads and checksums
    /// the links that the head stands in for.
    pub(super) fn check_links_during<T: Send>(
        &self,
        chain: Option<&StoredChain>,
        rebuild: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        let Some(chain) = chain.filter(|chain| chain.head.is_some()) else { return rebuild() };
        let (checked, rebuilt) = run_both(|| self.check_links(chain), rebuild);
        checked.and(rebuilt)
    }
}
