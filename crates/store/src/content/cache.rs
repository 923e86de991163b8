//! A node's cache of everything that is derived from contents, and each store's cache of opened
//! chains. Concurrent misses of one item compute it once.

mod downloads;

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use deltastore_delta::{Chain, Encoding, PART_BYTES, ReadAt, SignatureBuilder};
use deltastore_model::{Content, ContentHash, StorageKey};
use quick_cache::sync::GuardResult;

use self::downloads::Downloads;
use super::head::{BufferPool, ContentLoader};
use super::record::{ContentId, Entry};
use super::{DeltaKinds, Encoded};
use crate::cache::{CachedValue, MemoryCache, create_cache};
use crate::{BLOB_MEMORY_BYTES_MAX, Result};

/// An item must fit into the cold part of its shard, so a shard holds this many of the largest.
const SHARD_ITEM_COUNT_MIN: u64 = 4;
const ITEM_OVERHEAD_BYTES: u64 = 256;
/// The rest is a queue of items that were read once. Its length is how far the readers of one
/// large content can drift apart and still share each part.
const HOT_FRACTION: f64 = 0.7;
/// Holds the chains of four large contents.
const CHAIN_CACHE_BYTES: usize = 4 * Chain::MAX_CACHED_BYTES + (12 << 20);
/// Covers a link that is loaded whole. It also bounds the open files, up to one for each link.
const LINK_WEIGHT_BYTES: u64 = 128 << 10;
const LINK_CACHE_BYTES: usize = 512 * LINK_WEIGHT_BYTES as usize;

/// With a large enough cache, a read rebuilds a content up to this size whole. A part of such a
/// content often needs most frames of the snapshot.
pub(super) const WHOLE_BYTES_MAX: u64 = 16 << 20;
/// An insert keeps a content of up to the capacity divided by this, as the base of the next edit.
/// That share is also set aside for the buffers of replaced heads.
const HEAD_CAPACITY_DIVISOR: u64 = 8;

/// The contents that a node rebuilds while they arrive. Each has a chain with a cache of its own.
const INCOMING_REBUILD_COUNT_MAX: u32 = 8;

/// Which value of a content an item is. Each variant is always used with one type of value.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum CacheItem {
    /// All bytes. They were rebuilt from the stored form, and matched the hash.
    Whole,
    /// The `PART_BYTES` with this index.
    Part(u64),
    CompressedChunk(u32),
    /// For a client with this base: the chunk with this index of the encodings that have this digest.
    EncodingChunk(Option<ContentHash>, u32, u64),
    Signature,
    /// Empty: the content matched its hash, although an attachment of its chain is damaged.
    Verified,
    /// An encoding against the content with this hash.
    Delta(ContentHash, DeltaKinds),
    /// An encoding without a base, of a content that is stored as a delta.
    Snapshot,
    /// A client's delta whose base this node lacks.
    ClientDelta,
    /// The tokens of a piece of a head. The hash in the key is the digest of that piece.
    Tokens,
}

pub type CacheKey = ((StorageKey, ContentHash), CacheItem);

#[derive(Clone)]
struct AnyValue {
    value: Arc<dyn Any + Send + Sync>,
    memory_bytes: u64,
}

impl AnyValue {
    fn new(value: impl CachedValue + Send + Sync + 'static) -> Self {
        Self { memory_bytes: value.get_memory_bytes(), value: Arc::new(value) }
    }

    fn get_value<V: Clone + 'static>(&self) -> V {
        self.value.downcast_ref::<V>().expect("an item has one type in each scope").clone()
    }
}

impl CachedValue for AnyValue {
    const HOT_FRACTION: f64 = HOT_FRACTION;

    fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes + ITEM_OVERHEAD_BYTES
    }
}

/// One budget for all disks and components of a node. A clone has the same items; see `create_scope`.
#[derive(Clone)]
pub struct ContentCache {
    items: Arc<MemoryCache<(u32, CacheKey), AnyValue>>,
    buffers: Arc<BufferPool>,
    downloads: Arc<Downloads>,
    rebuild_count: Arc<AtomicU32>,
    scope_count: Arc<AtomicU32>,
    scope: u32,
    capacity_bytes: u64,
}

/// Counts an `IncomingRebuild` until it is dropped.
pub(super) struct RebuildPermit(Arc<AtomicU32>);

impl Drop for RebuildPermit {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl ContentCache {
    /// A capacity of 0 disables the cache.
    pub fn new(capacity_bytes: usize) -> Self {
        let shard_bytes_min = SHARD_ITEM_COUNT_MIN * compute_head_bytes_max(capacity_bytes as u64);
        let pool_bytes = capacity_bytes / HEAD_CAPACITY_DIVISOR as usize;
        Self {
            items: Arc::new(create_cache(capacity_bytes - pool_bytes, shard_bytes_min as usize)),
            buffers: BufferPool::new(pool_bytes),
            downloads: Arc::default(),
            rebuild_count: Arc::default(),
            scope_count: Arc::default(),
            scope: 0,
            capacity_bytes: capacity_bytes as u64,
        }
    }

    /// Returns a cache that shares this one's capacity, but none of its items.
    pub fn create_scope(&self) -> Self {
        Self { scope: self.scope_count.fetch_add(1, Ordering::Relaxed) + 1, ..self.clone() }
    }

    pub(super) fn acquire_rebuild_permit(&self) -> Option<RebuildPermit> {
        let previous_count = self.rebuild_count.fetch_add(1, Ordering::Relaxed);
        let permit = RebuildPermit(self.rebuild_count.clone());
        (previous_count < INCOMING_REBUILD_COUNT_MAX).then_some(permit)
    }

    /// Returns the encodings that are kept regardless of the capacity. All scopes share them.
    pub fn get_downloads(&self) -> &Downloads {
        &self.downloads
    }

    pub fn is_enabled(&self) -> bool {
        self.capacity_bytes > 0
    }

    pub fn get_item<V: Clone + 'static>(&self, key: CacheKey) -> Option<V> {
        self.items.get(&(self.scope, key)).map(|item| item.get_value())
    }

    /// Like `get_item`, and blocks while another thread computes the item.
    fn wait_for_item<V: Clone + 'static>(&self, key: CacheKey) -> Option<V> {
        match self.items.get_value_or_guard(&(self.scope, key), None) {
            GuardResult::Value(item) => Some(item.get_value()),
            _ => None,
        }
    }

    pub fn insert_item(&self, key: CacheKey, value: impl CachedValue + Send + Sync + 'static) {
        self.items.insert((self.scope, key), AnyValue::new(value));
    }

    pub fn get_or_compute<V: CachedValue + Send + Sync + 'static, E>(
        &self,
        key: CacheKey,
        compute: impl FnOnce() -> std::result::Result<V, E>,
    ) -> std::result::Result<V, E> {
        if !self.is_enabled() {
            return compute();
        }
        let compute = || compute().map(AnyValue::new);
        Ok(self.items.get_or_insert_with(&(self.scope, key), compute)?.get_value())
    }

    pub async fn get_or_fetch<V: CachedValue + Send + Sync + 'static, E>(
        &self,
        key: CacheKey,
        fetch: impl Future<Output = std::result::Result<V, E>>,
    ) -> std::result::Result<V, E> {
        if !self.is_enabled() {
            return fetch.await;
        }
        let fetch = async { fetch.await.map(AnyValue::new) };
        Ok(self.items.get_or_insert_async(&(self.scope, key), fetch).await?.get_value())
    }

    pub fn remove_item(&self, key: CacheKey) {
        self.items.remove(&(self.scope, key));
    }

    /// Removes the items of all contents under `key`, in every scope. It visits every item.
    pub fn remove_key(&self, key: StorageKey) {
        self.items.retain(|(_, ((other, _), _)), _| *other != key);
        self.downloads.remove_key(key);
    }

    /// Removes the computed encodings that are files, in every scope, if `free_bytes` is below what
    /// they may take. Their downloads keep them. It then visits every item, and may block.
    pub fn limit_files(&self, free_bytes: u64) {
        if free_bytes < self.capacity_bytes {
            self.items.retain(|(_, (_, item)), cached| {
                let encoded = cached.value.downcast_ref::<Encoded>();
                *item == CacheItem::ClientDelta
                    || encoded.is_none_or(|encoded| encoded.blob.is_in_memory())
            });
        }
    }

    /// Removes the items of this scope.
    pub fn clear(&self) {
        self.items.retain(|(scope, _), _| *scope != self.scope);
    }
}

impl std::fmt::Debug for ContentCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ContentCache(capacity_bytes={})", self.capacity_bytes)
    }
}

fn compute_whole_bytes_max(capacity_bytes: u64) -> u64 {
    (capacity_bytes / SHARD_ITEM_COUNT_MIN).clamp(PART_BYTES, WHOLE_BYTES_MAX)
}

fn compute_head_bytes_max(capacity_bytes: u64) -> u64 {
    compute_whole_bytes_max(capacity_bytes).max(capacity_bytes / HEAD_CAPACITY_DIVISOR)
}

/// The value of `CacheItem::Whole` or `CacheItem::Part` in a store.
#[derive(Clone)]
pub struct Part {
    pub content: Content,
    pub depth: u8,
    pub bytes: Bytes,
}

/// The opened links of a chain. They keep track of their read-ahead, so they are cached for longer
/// than the views over them, which are much larger.
pub struct OpenLinks {
    pub content: Content,
    pub depth: u8,
    pub epoch: u64,
    pub encodings: Vec<Arc<Encoding>>,
}

/// A chain that is ready for range reads.
pub struct OpenChain {
    pub links: Arc<OpenLinks>,
    pub view: Chain,
}

impl OpenChain {
    pub fn new(links: Arc<OpenLinks>) -> Result<Self> {
        Ok(Self { view: Chain::new(links.encodings.clone(), None)?, links })
    }
}

impl CachedValue for Part {
    fn get_memory_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }
}

impl CachedValue for Bytes {
    fn get_memory_bytes(&self) -> u64 {
        self.len() as u64
    }
}

impl CachedValue for Encoded {
    /// A long encoding is in a temporary file, which counts like memory.
    fn get_memory_bytes(&self) -> u64 {
        let length = self.blob.get_length();
        if self.blob.is_view() { length.min(BLOB_MEMORY_BYTES_MAX as u64) } else { length }
    }
}

impl CachedValue for Arc<OpenLinks> {
    const HOT_FRACTION: f64 = HOT_FRACTION;

    fn get_memory_bytes(&self) -> u64 {
        (self.encodings.len() as u64 + 1) * LINK_WEIGHT_BYTES
    }
}

impl CachedValue for Arc<OpenChain> {
    const HOT_FRACTION: f64 = HOT_FRACTION;

    fn get_memory_bytes(&self) -> u64 {
        // The view caches frames and parsed instructions of every link.
        let link_count = u64::from(self.links.depth) + 1;
        let cached_bytes =
            (self.links.content.size * link_count).min(Chain::MAX_CACHED_BYTES as u64);
        cached_bytes + link_count * LINK_WEIGHT_BYTES
    }
}

impl Entry {
    pub(super) fn get_cache_key(&self, item: CacheItem) -> CacheKey {
        ((self.id.key, self.get_content().hash), item)
    }
}

/// The caches of one store.
pub struct Caches {
    /// This store's scope of the node's cache.
    pub items: ContentCache,
    /// These two hold the open files of this store's disk.
    chains: MemoryCache<ContentId, Arc<OpenChain>>,
    links: MemoryCache<ContentId, Arc<OpenLinks>>,
}

impl Caches {
    pub fn new(cache: &ContentCache) -> Self {
        Self {
            items: cache.create_scope(),
            chains: create_cache(CHAIN_CACHE_BYTES, usize::MAX),
            links: create_cache(LINK_CACHE_BYTES, usize::MAX),
        }
    }

    /// Returns whether a read rebuilds, checks and caches a content of `size` as one item.
    pub fn is_whole(&self, size: u64) -> bool {
        size <= compute_whole_bytes_max(self.items.capacity_bytes)
    }

    /// Returns whether an insert caches a content of `size` as one item.
    pub fn keeps_head(&self, size: u64) -> bool {
        size <= compute_head_bytes_max(self.items.capacity_bytes)
    }

    /// Returns the bytes of `source`, for `insert_whole`, and their hash.
    pub fn load_content(&self, source: &dyn ReadAt) -> Result<(Bytes, ContentHash)> {
        self.items.buffers.load_content(source)
    }

    /// Returns a builder if the cache keeps the signature of a content of `size` in place of its bytes.
    pub fn create_signature_builder(&self, size: u64) -> Option<SignatureBuilder> {
        (!self.keeps_head(size) && self.items.is_enabled()).then(|| SignatureBuilder::new(size))
    }

    /// Starts to rebuild a content that is still arriving.
    pub(super) fn create_loader(&self, size: u64) -> ContentLoader {
        let signature = self.create_signature_builder(size);
        self.items.buffers.create_loader(size as usize, self.keeps_head(size), signature)
    }

    /// Returns the bytes of a content that is cached whole.
    pub fn get_whole(&self, entry: &Entry) -> Option<Bytes> {
        Some(self.items.get_item::<Part>(entry.get_cache_key(CacheItem::Whole))?.bytes)
    }

    pub fn has_whole(&self, key: StorageKey, hash: ContentHash) -> bool {
        self.items.get_item::<Part>(((key, hash), CacheItem::Whole)).is_some()
    }

    /// Faults in the buffer for the next head, of about `size`, unless the pool has one.
    pub fn prepare_buffer(&self, size: u64) {
        self.items.buffers.prepare_buffer(size as usize);
    }

    /// Blocks while another thread rebuilds a content for the cache.
    pub fn wait_for_whole(&self, key: StorageKey, hash: ContentHash) {
        self.items.wait_for_item::<Part>(((key, hash), CacheItem::Whole));
    }

    pub fn insert_whole(&self, id: ContentId, part: Part) {
        self.items.insert_item(((id.key, part.content.hash), CacheItem::Whole), part);
    }

    pub fn get_or_open_chain(
        &self,
        id: ContentId,
        open_links: impl FnOnce() -> Result<Arc<OpenLinks>>,
    ) -> Result<Arc<OpenChain>> {
        self.chains.get_or_insert_with(&id, || {
            OpenChain::new(self.links.get_or_insert_with(&id, open_links)?).map(Arc::new)
        })
    }

    pub fn remove_chain(&self, id: ContentId) {
        self.links.remove(&id);
        self.chains.remove(&id);
    }

    /// Removes the items from which a read would serve `entry`.
    pub fn remove(&self, entry: &Entry) {
        self.remove_chain(entry.id);
        let parts = (0..entry.header.size.div_ceil(PART_BYTES)).map(CacheItem::Part);
        for item in parts.chain([CacheItem::Whole]) {
            self.items.remove_item(entry.get_cache_key(item));
        }
    }

    /// Closes the files of cached chains, so that removed files release their space.
    pub fn clear_chains(&self) {
        self.links.clear();
        self.chains.clear();
    }

    pub fn clear(&self) {
        self.clear_chains();
        self.items.clear();
    }
}

impl Drop for Caches {
    fn drop(&mut self) {
        self.items.clear();
    }
}
