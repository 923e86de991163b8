//! Downloads as chunks of a representation: the stored encodings where they serve, so that the
//! holder only copies bytes, else a delta that it computes once, else the rebuilt content.
//!
//! Each chunk is a request of its own, which any node serves, and no node keeps a download's state.

use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::PART_BYTES;
use deltastore_model::api::{
    CHUNK_BYTES, REPLY_COMPRESSION_LEVEL, Representation, get_chunk_range,
};
use deltastore_model::{ContentHash, Result, Version};
use deltastore_runtime::Priority;
use deltastore_store::cache::{CacheItem, CachedValue};
use deltastore_store::{Blob, DeltaKinds, Links};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::name::{BULK_BYTES_MIN, ContentName};
use super::read::{ContentReader, get_content_name};
use crate::rpc::{Failure, Outcome, Peer, Request, View, encode_value};

/// One chunk of a representation of a content.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Chunk {
    pub representation: Representation,
    /// The other contents that the whole representation discloses.
    pub ancestors: Vec<ContentHash>,
    pub bytes: Bytes,
}

/// The reply to `ReadLinks`, in the cache of a node that does not own the content.
#[derive(Clone)]
struct CachedLinks(Option<Chunk>);

impl CachedValue for CachedLinks {
    fn get_memory_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |chunk| chunk.bytes.len() as u64)
    }
}

/// Returns a chunk of the encodings that suit `base`, or `None` if the content itself suits best.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ReadLinks {
    name: ContentName,
    base: Option<ContentHash>,
    link_count_max: usize,
    index: u32,
    /// Whether a receiver that lacks the content fetches it first, once for all readers of its site.
    fetches_if_absent: bool,
}

impl Request for ReadLinks {
    type Handler = ContentReader;
    type Reply = Option<Chunk>;

    fn get_priority(&self) -> Priority {
        if self.name.content.size < BULK_BYTES_MIN { Priority::Interactive } else { Priority::Bulk }
    }

    fn get_work_bytes(&self) -> u64 {
        let size = self.name.content.size;
        if self.base.is_some() { size } else { size.min(CHUNK_BYTES) }
    }

    async fn serve(self, reader: &Arc<ContentReader>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { name, base, link_count_max, index, fetches_if_absent } = self;
        if fetches_if_absent {
            reader.wait_for_fetch(view, name).await;
        }
        let (key, hash) = name.get_id();
        let read_stored = move |reader: &ContentReader| {
            reader.store.access_content((key, hash), |store| {
                let is_useful =
                    base.map(|base| store.is_useful_base(key, hash, base)).transpose()?;
                let base = base.filter(|_| is_useful == Some(true));
                let links = store.open_links(key, hash, base, link_count_max)?;
                Ok((base, links.map(|links| read_chunk(links, index)).transpose()?))
            })
        };
        let is_short = reader.executor.is_short_content(name.content.size);
        let (base, stored) = reader.executor.run_job(reader, is_short, read_stored).await?;
        let Some(base) = base.filter(|_| stored.is_none()) else { return Ok(stored) };
        let links = reader.compute_delta(name, base).await?;
        let read =
            move |reader: &ContentReader| reader.store.check_result(read_chunk(links, index));
        reader.executor.run_job(reader, is_short, read).await.map(Some)
    }
}

fn read_chunk(links: Links, index: u32) -> deltastore_store::Result<Chunk> {
    let lengths = links.blobs.iter().map(Blob::get_length).collect();
    let representation = Representation { lengths, has_base: links.base.is_some() };
    let bytes = links.read_range(get_chunk_range(index, representation.get_length(0)))?;
    Ok(Chunk { representation, ancestors: links.ancestors, bytes })
}

impl ContentReader {
    /// Concurrent callers wait here for one computation, not in the queue of the saves' jobs.
    async fn compute_delta(
        self: &Arc<Self>,
        name: ContentName,
        base: ContentHash,
    ) -> Outcome<Links> {
        let (key, hash) = name.get_id();
        let export = move |reader: &ContentReader| {
            reader.store.access_content((key, hash), |store| store.export(key, hash, &[base]))
        };
        let compute = self.executor.run_queued_job(self, name.content.size, export);
        let item = CacheItem::Delta(base, DeltaKinds::PlainOrToken);
        Ok(self.cache.get_or_fetch((name.get_id(), item), compute).await?.into())
    }

    /// Returns chunk `index` of a representation of `version` for a client that has `base`. That is
    /// `expected` if the holder still has it, and has no more encodings than `expected`.
    pub async fn read_chunk(
        self: &Arc<Self>,
        version: &Version,
        base: Option<&Version>,
        expected: Option<&Representation>,
        index: u32,
    ) -> Result<Chunk> {
        let name = get_content_name(version)?;
        let base = base.and_then(ContentName::from_version).filter(|base| base.key == name.key);
        let base = base.map(|base| base.content.hash);
        if !expected.is_some_and(Representation::is_content) {
            let link_count_max = expected.map_or(usize::MAX, |expected| expected.lengths.len());
            let request = ReadLinks { name, base, link_count_max, index, fetches_if_absent: false };
            let digest = xxhash_rust::xxh3::xxh3_64(&encode_value(&expected));
            let key = (name.get_id(), CacheItem::EncodingChunk(base, index, digest));
            let fetch = async { self.fetch_links(request).await.map(CachedLinks) };
            // The owner's copy is in the page cache.
            let CachedLinks(mut chunk) = match self.rpc.get_view().is_owner(name.key) {
                true => fetch.await?,
                false => self.cache.get_or_fetch(key, fetch).await?,
            };
            // A holder that has not yet erased a purged content still has it in its chains.
            let is_purged = |&hash: &ContentHash| self.purged.contains((name.key, hash));
            if chunk.as_ref().is_some_and(|chunk| chunk.ancestors.iter().any(is_purged)) {
                self.cache.remove_item(key);
                chunk = self.fetch_links(ReadLinks { link_count_max: 1, ..request }).await?;
            }
            if let Some(chunk) = chunk {
                return Ok(chunk);
            }
        }
        let key = (name.get_id(), CacheItem::CompressedChunk(index));
        let bytes = self.cache.get_or_fetch(key, self.compress_content(name, index)).await?;
        Ok(Chunk { bytes, ..Chunk::default() })
    }

    async fn fetch_links(self: &Arc<Self>, request: ReadLinks) -> Outcome<Option<Chunk>> {
        let read = |view: Arc<View>, peer: Arc<Peer>| {
            // A delta crosses the WAN by itself.
            let fetches_if_absent =
                request.base.is_none() && Self::fetches_for_site(&view, &peer, request.name);
            self.rpc.call_peer(&view, &peer, ReadLinks { fetches_if_absent, ..request })
        };
        self.try_content_sources(request.name, request.get_work_bytes(), read).await
    }

    /// Returns chunk `index` of a content as a zstd frame.
    async fn compress_content(self: &Arc<Self>, name: ContentName, index: u32) -> Outcome<Bytes> {
        let range = get_chunk_range(index, name.content.size);
        let offsets = range.step_by(PART_BYTES as usize);
        let parts = offsets.map(|offset| self.fetch_part(name, offset / PART_BYTES));
        let parts = try_join_all(parts).await?;
        let compress = move |_: &ContentReader| {
            let chunk = Vec::from_iter(parts.into_iter().map(|(bytes, _)| bytes)).concat();
            // The cache weighs the length, so the spare capacity is freed.
            zstd::bulk::compress(&chunk, REPLY_COMPRESSION_LEVEL).map(Vec::into_boxed_slice)
        };
        let is_short = self.executor.is_short_content(name.content.size);
        let frame = self.executor.run_job(self, is_short, compress).await;
        Ok(frame.map_err(|error| Failure::Storage(error.to_string()))?.into())
    }
}
