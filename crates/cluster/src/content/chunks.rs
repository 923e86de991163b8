//! Downloads as chunks of a representation: the stored encodings where they serve, so that the
//! holder only copies bytes, else an encoding that it computes once, else the rebuilt content.
//!
//! Each chunk is a request of its own, which any node serves, and no node keeps a download's state.

use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::PART_BYTES;
use deltastore_model::api::{
    CHUNK_BYTES, REPLY_COMPRESSION_LEVEL, Representation, get_chunk_range,
};
use deltastore_model::{ContentHash, Result, Version};
use deltastore_scheduler::JobContext;
use deltastore_store::cache::{CacheItem, CacheKey, CachedValue};
use deltastore_store::{Blob, BlobWriter, ContentStore, DeltaKinds, Encoded, Links, StoreError};
use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::name::{BULK_BYTES_MIN, ContentName};
use super::read::{ContentReader, get_content_name};
use crate::purged_contents::PurgedContents;
use crate::rpc::{Failure, Outcome, Peer, Request, View, encode_value};

/// The chunks in flight while a node collects a representation.
pub(super) const CHUNK_WINDOW: usize = 3;

/// One chunk of a representation of a content.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Chunk {
    pub representation: Representation,
    /// The other contents that the whole representation discloses.
    pub ancestors: Vec<ContentHash>,
    pub bytes: Bytes,
    /// For a `Selection::Part`: the depth of the stored form.
    pub depth: u8,
}

/// The reply to `ReadChunk`, in the cache of a node that does not own the content.
#[derive(Clone)]
pub(super) struct CachedChunk(pub Option<Chunk>);

impl CachedValue for CachedChunk {
    fn get_memory_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |chunk| chunk.bytes.len() as u64)
    }
}

/// The representations that a reader accepts.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Selection {
    /// The rebuilt content, in uncompressed chunks of `PART_BYTES`. With `is_partial`, the reader
    /// cannot check the content's hash.
    Part { is_partial: bool },
    /// The encodings that cost least, or none if that is the content itself. They are no more than those of
    /// the reader's earlier chunks, which are the value.
    Cheapest(Option<Representation>),
    /// The stored chain. A node that has another than the value counts as lacking the content.
    Stored(Option<Representation>),
    /// One encoding, whatever it costs. The representation of the earlier chunks is for the cache key.
    Single(DeltaKinds, Option<Representation>),
}

/// Returns chunk `index` of a representation of a content for a reader that has `base`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadChunk {
    pub(super) name: ContentName,
    pub(super) base: Option<ContentHash>,
    pub(super) selection: Selection,
    pub(super) index: u32,
    /// Whether a receiver that lacks the content fetches it, once for all readers of its site.
    fetches_if_absent: bool,
    /// False only if the bytes go to one client, which verifies them, and into no cache.
    is_verified: bool,
    /// Whether the receiver counts as lacking the content unless this is a whole stored representation.
    is_second_attempt: bool,
}

impl Request for ReadChunk {
    type Handler = ContentReader;
    type Reply = Option<Chunk>;
    const IS_CANCELLABLE: bool = true;

    fn is_bulk(&self) -> bool {
        self.name.content.size >= BULK_BYTES_MIN
    }

    fn get_work_bytes(&self) -> u64 {
        let may_compute = self.base.is_some() || matches!(self.selection, Selection::Single(..));
        self.name.content.size.min(if may_compute { u64::MAX } else { CHUNK_BYTES })
    }

    async fn serve(
        mut self,
        reader: &Arc<ContentReader>,
        view: &Arc<View>,
    ) -> Outcome<Self::Reply> {
        let Self { name, index, is_verified, is_second_attempt, .. } = self;
        reader.check_purge(name)?;
        self.base.take_if(|base| reader.purged.contains((name.key, *base)));
        if let (Selection::Cheapest(expected), Some(base)) = (&self.selection, self.base)
            && let Some(links) = reader.find_cached_deltas(name, base, expected.as_ref())
        {
            let read = move |_: &ContentReader| read_chunk(links, index, is_verified);
            if let Ok(chunk) = reader.executor.run_job(reader, false, read).await {
                return Ok(Some(chunk));
            }
        }
        if self.fetches_if_absent {
            if reader.fallback.fetcher.find_fallback_chain(name.get_id()).await.is_some() {
                return Err(Failure::Absent);
            }
            reader.start_fetch(view, name);
            if let Selection::Cheapest(expected) = &self.selection
                && let Some(chunk) = reader.read_arriving_chunk(name, expected, index).await
            {
                return Ok(Some(chunk));
            }
            reader.wait_for_fetch(name).await;
        }
        if let Selection::Part { is_partial } = self.selection {
            return reader.rebuild_part(name, index.into(), is_partial).await.map(Some);
        }
        let selection = self.selection.clone();
        let read_stored = move |reader: &ContentReader| {
            reader.store.access_readable(name.get_id(), |store| {
                let (base, links) = self.open_stored_links(store)?;
                let is_whole = |links: &Links| describe_links(links).get_length(0) <= CHUNK_BYTES;
                let links = links.filter(|links| !is_second_attempt || is_whole(links));
                let read = || links.map(|links| read_chunk(links, index, is_verified)).transpose();
                Ok((base, store.read_and_diagnose(name.key, name.content.hash, read)?))
            })
        };
        let is_short = reader.executor.is_short_content(name.content.size);
        let (base, stored) = reader.executor.run_job(reader, is_short, read_stored).await?;
        let kinds = match (selection, &stored) {
            (_, None) if is_second_attempt => return Err(Failure::Absent),
            (Selection::Single(kinds, _), None) => kinds,
            (Selection::Cheapest(_), None) if base.is_some() => DeltaKinds::PlainOrToken,
            (Selection::Stored(Some(_)), None) => return Err(Failure::Absent),
            _ => return Ok(stored),
        };
        let encoded = reader.compute_encoding(name, base, kinds).await?;
        let read = move |reader: &ContentReader| {
            let key = get_encoding_key(name, base, kinds);
            let chunk_count = encoded.blob.get_length().div_ceil(CHUNK_BYTES);
            reader.cache.get_downloads().record_chunk_read(key, &encoded, chunk_count);
            if index == 0 && !encoded.blob.is_in_memory() {
                reader.cache.limit_files(reader.store.get_set().get_free_bytes());
            }
            reader.store.check_result(read_chunk(encoded.into(), index, is_verified))
        };
        let chunk = reader.executor.run_job(reader, is_short, read).await;
        // The next request computes the encoding again, which finds any damage.
        chunk.inspect_err(|_| reader.cache.remove_key(name.key)).map(Some)
    }
}

impl ReadChunk {
    pub(super) fn new(name: ContentName, selection: Selection, index: u32) -> Self {
        let (fetches_if_absent, is_verified, is_second_attempt) = (false, true, false);
        Self {
            name,
            base: None,
            selection,
            index,
            fetches_if_absent,
            is_verified,
            is_second_attempt,
        }
    }

    /// Ignores a purged base, because a delta discloses its base too.
    pub(super) fn with_base(self, base: Option<&Version>, purged: &PurgedContents) -> Self {
        let base = base.and_then(ContentName::from_version);
        let base = base.filter(|base| base.key == self.name.key && !purged.contains(base.get_id()));
        Self { base: base.map(|base| base.content.hash), ..self }
    }

    pub(super) fn get_cache_key(&self) -> CacheKey {
        let digest = xxhash_rust::xxh3::xxh3_64(&encode_value(&self.selection));
        (self.name.get_id(), CacheItem::EncodingChunk(self.base, self.index, digest))
    }

    /// Returns the base if it is of use, and the stored encodings if they are those to send.
    fn open_stored_links(
        &self,
        store: &ContentStore,
    ) -> deltastore_store::Result<(Option<ContentHash>, Option<Links>)> {
        let (key, hash) = self.name.get_id();
        let open_links = |base, expected: &Option<Representation>| {
            let count_max = expected.as_ref().map_or(usize::MAX, |expected| expected.lengths.len());
            store.open_links(key, hash, base, count_max)
        };
        Ok(match (&self.selection, self.base) {
            (Selection::Part { .. }, _) => (None, None),
            (Selection::Single(kinds, _), base) => {
                let info = base.map(|base| store.get_info(key, base)).transpose()?;
                let base = base.filter(|_| info.flatten().is_some());
                let encoded = store.export_stored_form(key, hash, base, *kinds, self.index == 0)?;
                (base, encoded.map(Links::from))
            }
            (Selection::Stored(expected), _) => {
                let is_expected = |links: &Links| {
                    expected.as_ref().is_none_or(|expected| *expected == describe_links(links))
                };
                (None, open_links(None, expected)?.filter(is_expected))
            }
            (Selection::Cheapest(expected), Some(base))
                if store.is_useful_base(key, hash, base)? =>
            {
                (Some(base), open_links(Some(base), expected)?)
            }
            (Selection::Cheapest(None), _) if store.has_converted_head(key, hash)? => (None, None),
            (Selection::Cheapest(expected), _) => (None, open_links(None, expected)?),
        })
    }
}

fn get_encoding_key(name: ContentName, base: Option<ContentHash>, kinds: DeltaKinds) -> CacheKey {
    (name.get_id(), base.map_or(CacheItem::Snapshot, |base| CacheItem::Delta(base, kinds)))
}

fn describe_links(links: &Links) -> Representation {
    let lengths = links.blobs.iter().map(Blob::get_length).collect();
    Representation { lengths, has_base: links.base.is_some() }
}

fn read_chunk(links: Links, index: u32, is_verified: bool) -> deltastore_store::Result<Chunk> {
    let representation = describe_links(&links);
    let bytes =
        links.read_and_verify(get_chunk_range(index, representation.get_length(0)), is_verified)?;
    Ok(Chunk { representation, ancestors: links.ancestors, bytes, depth: 0 })
}

/// Appends `bytes` to the first `writers` that have less than their entry of `lengths`.
fn append_bytes(
    writers: &mut [BlobWriter],
    lengths: &[u64],
    mut bytes: &[u8],
) -> std::io::Result<()> {
    for (writer, length) in writers.iter_mut().zip(lengths) {
        let (head, rest) = bytes.split_at(bytes.len().min((length - writer.get_length()) as usize));
        writer.write_all(head)?;
        bytes = rest;
    }
    Ok(())
}

impl ContentReader {
    /// Concurrent callers wait here for one computation, not in a queue of jobs.
    async fn compute_encoding(
        self: &Arc<Self>,
        name: ContentName,
        base: Option<ContentHash>,
        kinds: DeltaKinds,
    ) -> Outcome<Encoded> {
        let (key, hash) = name.get_id();
        let export = move |reader: &ContentReader| {
            let export = |store: &ContentStore| store.export_as(key, hash, base.as_slice(), kinds);
            reader.store.access_readable((key, hash), export)
        };
        let compute = self.executor.run_queued_job(self, name.content.size, export);
        let cache_key = get_encoding_key(name, base, kinds);
        match self.cache.get_downloads().get_encoding(cache_key) {
            Some(encoded) => Ok(encoded),
            None => self.cache.get_or_fetch(cache_key, compute).await,
        }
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
        JobContext::get_current().raise_size(name.content.size);
        if !expected.is_some_and(Representation::is_content) {
            let mut request = ReadChunk::new(name, Selection::Cheapest(expected.cloned()), index)
                .with_base(base, &self.purged);
            let mut chunk = self.fetch_shared_chunk(&request).await?;
            if chunk.as_ref().is_some_and(|chunk| self.has_purged_ancestor(name, chunk)) {
                self.cache.remove_item(request.get_cache_key());
                let single = Representation { lengths: vec![0], has_base: base.is_some() };
                request.selection = Selection::Cheapest(Some(single));
                chunk = self.fetch_shared_chunk(&request).await?;
            }
            // The client starts again, and must not get a first chunk that no holder continues.
            if index > 0 && chunk.as_ref().map(|chunk| &chunk.representation) != expected {
                let first = ReadChunk::new(name, Selection::Cheapest(None), 0)
                    .with_base(base, &self.purged);
                self.cache.remove_item(first.get_cache_key());
                self.cache.remove_item(request.get_cache_key());
            }
            if let Some(chunk) = chunk {
                return Ok(chunk);
            }
        }
        let key = (name.get_id(), CacheItem::CompressedChunk(index));
        let bytes = self
            .frame_fetches
            .get_or_fetch(&self.cache, key, self.compress_content(name, index))
            .await?;
        Ok(Chunk { bytes, ..Chunk::default() })
    }

    /// A holder that has not yet erased a purged content still has it in its chains.
    pub(super) fn has_purged_ancestor(&self, name: ContentName, chunk: &Chunk) -> bool {
        chunk.ancestors.iter().any(|&hash| self.purged.contains((name.key, hash)))
    }

    /// Returns each encoding of the representation that starts with `first`.
    pub(super) async fn collect_encodings<F: Future<Output = Outcome<Chunk>>>(
        &self,
        first: Chunk,
        read: impl FnMut(u32) -> F,
    ) -> Outcome<Vec<Blob>> {
        let representation = first.representation.clone();
        if representation.lengths == [first.bytes.len() as u64] {
            return Ok(vec![first.bytes.into()]);
        }
        let chunk_count = representation.get_length(0).div_ceil(CHUNK_BYTES) as u32;
        let rest = stream::iter(1..chunk_count).map(read).buffered(CHUNK_WINDOW);
        let mut chunks = std::pin::pin!(stream::iter([Ok(first)]).chain(rest));
        let create_writer = |_| self.store.create_blob_writer(representation.get_length(0));
        let mut writers = Vec::from_iter(representation.lengths.iter().map(create_writer));
        while let Some(chunk) = chunks.try_next().await? {
            if chunk.representation != representation {
                return Err(Failure::Restarted);
            }
            let lengths = chunk.representation.lengths;
            let append =
                move || append_bytes(&mut writers, &lengths, &chunk.bytes).map(|()| writers);
            let appended = self.executor.run_blocking(append).await;
            writers = self.store.check_result(appended.map_err(StoreError::from))?;
        }
        let blobs = std::io::Result::from_iter(writers.into_iter().map(BlobWriter::finish));
        self.store.check_result(blobs.map_err(StoreError::from))
    }

    /// Returns the reply of the first node that has the content.
    async fn fetch_chunk(self: &Arc<Self>, request: &ReadChunk) -> Outcome<Option<Chunk>> {
        let ReadChunk { name, base, index, .. } = *request;
        let read = |view: Arc<View>, peer: Arc<Peer>| async move {
            // A delta crosses the WAN by itself, and repair soon brings a small content to its owner.
            let fetches_if_absent = base.is_none()
                && (name.content.size > PART_BYTES || view.is_owner_down(name.key))
                && view
                    .find_acting_holder(view.get_site(), name.key)
                    .is_some_and(|holder| holder.name == peer.name);
            let call = ReadChunk { fetches_if_absent, ..request.clone() };
            let chunk = self.rpc.call_peer(&view, &peer, call).await?;
            let length = chunk.as_ref().map(|chunk| chunk.bytes.len() as u64);
            let part_length =
                name.content.size.saturating_sub(u64::from(index) * PART_BYTES).min(PART_BYTES);
            if matches!(request.selection, Selection::Part { .. }) && length != Some(part_length) {
                return Err(Failure::Malformed(format!(
                    "part length={length:?}, expected {part_length}"
                )));
            }
            Ok(chunk)
        };
        let read_holders = self.try_content_sources(name, request.get_work_bytes(), read);
        if matches!(request.selection, Selection::Cheapest(None)) && index == 0 {
            return self.read_beside_spare(request, read_holders).await;
        }
        let chunk = read_holders.await?;
        let (Selection::Cheapest(Some(expected)) | Selection::Single(_, Some(expected))) =
            &request.selection
        else {
            return Ok(chunk);
        };
        if index == 0 || chunk.as_ref().is_some_and(|chunk| chunk.representation == *expected) {
            return Ok(chunk);
        }
        Ok(Box::pin(self.continue_representation(request, expected)).await.ok().or(chunk))
    }

    /// Returns the first chunk of a download from `read_holders`, or from the spare copy if that is at
    /// this node or the owner is slow. The spare's node only copies bytes.
    async fn read_beside_spare(
        &self,
        request: &ReadChunk,
        read_holders: impl Future<Output = Outcome<Option<Chunk>>>,
    ) -> Outcome<Option<Chunk>> {
        let view = &self.rpc.get_view();
        let holders = view.get_holders(view.get_site(), request.name.key);
        let read_spare = |peer: Arc<Peer>| {
            let call = ReadChunk { is_verified: true, is_second_attempt: true, ..request.clone() };
            self.rpc.call_peer(view, &peer, call)
        };
        let Some(own) = holders.get(1).filter(|peer| peer.is_self) else {
            return self.rpc.run_hedged(&holders, read_holders, read_spare).await;
        };
        read_spare(own.clone()).or_else(|_| read_holders).await
    }

    /// Returns a chunk from the local holder that has `expected`. An owner and a spare copy may have
    /// different encodings, and a download would start again whenever the other one answers first.
    async fn continue_representation(
        &self,
        request: &ReadChunk,
        expected: &Representation,
    ) -> Outcome<Chunk> {
        let view = &self.rpc.get_view();
        let read = |peer: Arc<Peer>| async move {
            let chunk = self.rpc.call_unless_silent(view, &peer, request.clone()).await?;
            chunk.filter(|chunk| chunk.representation == *expected).ok_or(Failure::Absent)
        };
        self.rpc.try_in_order(view.get_holders(view.get_site(), request.name.key), read).await
    }

    pub(super) async fn fetch_part(
        self: &Arc<Self>,
        name: ContentName,
        index: u64,
        is_partial: bool,
    ) -> Outcome<Chunk> {
        let request = ReadChunk::new(name, Selection::Part { is_partial }, index as u32);
        self.fetch_chunk(&request).await?.ok_or(Failure::Absent)
    }

    /// Like `fetch_chunk`, once for all readers of this node.
    pub(super) async fn fetch_shared_chunk(
        self: &Arc<Self>,
        request: &ReadChunk,
    ) -> Outcome<Option<Chunk>> {
        // The owner's copy is in the page cache.
        if self.rpc.get_view().is_owner(request.name.key) {
            let is_verified = matches!(request.selection, Selection::Single(..));
            return self.fetch_chunk(&ReadChunk { is_verified, ..request.clone() }).await;
        }
        let fetch = async { self.fetch_chunk(request).await.map(CachedChunk) };
        Ok(self.chunk_fetches.get_or_fetch(&self.cache, request.get_cache_key(), fetch).await?.0)
    }

    /// Returns chunk `index` of a content as a zstd frame.
    async fn compress_content(self: &Arc<Self>, name: ContentName, index: u32) -> Outcome<Bytes> {
        let range = get_chunk_range(index, name.content.size);
        let offsets = range.step_by(PART_BYTES as usize);
        // Neither the reader of one chunk nor the cache can check the content's hash.
        let is_partial = name.content.size > PART_BYTES;
        let parts = offsets.map(|offset| self.fetch_part(name, offset / PART_BYTES, is_partial));
        let parts = try_join_all(parts).await?;
        let compress = move |_: &ContentReader| {
            let chunk = Vec::from_iter(parts.into_iter().map(|part| part.bytes)).concat();
            // The cache weighs the length, so the spare capacity is freed.
            zstd::bulk::compress(&chunk, REPLY_COMPRESSION_LEVEL).map(Vec::into_boxed_slice)
        };
        let is_short = self.executor.is_short_content(name.content.size);
        let frame = self.executor.run_job(self, is_short, compress).await;
        Ok(frame.map_err(|error| Failure::Storage(error.to_string()))?.into())
    }
}
