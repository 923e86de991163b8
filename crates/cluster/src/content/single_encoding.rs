//! Downloads of a content as one encoding, which the serving node assembles from verified chunks.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::Encoding;
use deltastore_model::api::{CHUNK_BYTES, Representation};
use deltastore_model::{ContentHash, Result, Version};
use deltastore_store::{DeltaKinds, Encoded};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use xxhash_rust::xxh3::xxh3_64;

use super::chunks::{CHUNK_WINDOW, Chunk, ReadChunk, Selection};
use super::read::{ContentReader, get_content_name};
use crate::rpc::{Failure, Outcome};

/// How often an export starts again because the holder has changed its encoding.
const RESTART_COUNT_MAX: usize = 2;

/// Reads the chunks of the encoding that a first chunk has named.
#[derive(Clone)]
struct ChunkSource {
    reader: Arc<ContentReader>,
    first_request: ReadChunk,
    representation: Representation,
}

/// An encoding that the serving node does not store: each read fetches its chunks again.
pub struct StreamedEncoding {
    pub base: Option<ContentHash>,
    pub length: u64,
    /// The hash of the encoding itself.
    pub hash: ContentHash,
    chunk_checksums: Vec<u64>,
    source: ChunkSource,
}

impl ChunkSource {
    fn get_base(&self) -> Option<ContentHash> {
        self.first_request.base.filter(|_| self.representation.has_base)
    }

    async fn read_chunk(self, index: u32) -> Outcome<Chunk> {
        let mut request = self.first_request;
        request.index = index;
        if let (Selection::Single(_, expected), 1..) = (&mut request.selection, index) {
            *expected = Some(self.representation.clone());
        }
        let chunk = self.reader.fetch_shared_chunk(&request).await?.ok_or(Failure::Absent)?;
        if chunk.representation != self.representation {
            self.reader.cache.remove_item(request.get_cache_key());
            return Err(Failure::Restarted);
        }
        Ok(chunk)
    }

    async fn collect_encoding(self, first: Chunk) -> Outcome<Encoded> {
        let blobs = self.reader.collect_encodings(first, |index| self.clone().read_chunk(index));
        let blob = blobs.await?.into_iter().next().ok_or(Failure::Absent)?;
        // Two holders may have different encodings of one length.
        let source = Arc::new(blob.clone());
        let verify = move || Encoding::open(source)?.verify_checksums();
        if blob.get_length() > CHUNK_BYTES
            && self.reader.executor.run_blocking(verify).await.is_err()
        {
            self.reader.cache.remove_key(self.first_request.name.key);
            return Err(Failure::Restarted);
        }
        Ok(Encoded { base: self.get_base(), blob })
    }

    async fn hash_encoding(self, first: Chunk) -> Outcome<StreamedEncoding> {
        let length = self.representation.get_length(0);
        let indexes = stream::iter(1..length.div_ceil(CHUNK_BYTES) as u32);
        let rest = indexes.map(|index| self.clone().read_chunk(index)).buffered(CHUNK_WINDOW);
        let mut hasher = blake3::Hasher::new();
        let hash_chunk = |chunk: Chunk| {
            hasher.update(&chunk.bytes);
            xxh3_64(&chunk.bytes)
        };
        let chunk_checksums =
            stream::iter([Ok(first)]).chain(rest).map_ok(hash_chunk).try_collect().await?;
        let (base, hash) = (self.get_base(), hasher.finalize().into());
        Ok(StreamedEncoding { base, length, hash, chunk_checksums, source: self })
    }
}

impl StreamedEncoding {
    /// Streams `range`, which ends at or before `length`. Fails at a chunk that `hash` does not cover.
    pub fn stream_range(self, range: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
        let indexes = range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES);
        let read = move |index: u64| {
            let (source, checksum) = (self.source.clone(), self.chunk_checksums[index as usize]);
            let [start, end] =
                [range.start, range.end].map(|offset| offset.saturating_sub(index * CHUNK_BYTES));
            async move {
                let bytes = source.read_chunk(index as u32).await?.bytes;
                if xxh3_64(&bytes) != checksum {
                    return Err(Failure::Restarted.into());
                }
                Ok(bytes.slice(start as usize..end.min(bytes.len() as u64) as usize))
            }
        };
        stream::iter(indexes).map(read).buffered(CHUNK_WINDOW).boxed()
    }
}

impl ContentReader {
    /// Returns `version` as a delta against `base` if they share a lineage, or else as a snapshot.
    pub async fn export_delta(
        self: &Arc<Self>,
        version: &Version,
        base: Option<&Version>,
        kinds: DeltaKinds,
    ) -> Result<Encoded> {
        self.read_encoding(version, base, kinds, ChunkSource::collect_encoding).await
    }

    /// Like `export_delta`, without a temporary file. Each chunk is fetched twice instead.
    pub async fn stream_delta(
        self: &Arc<Self>,
        version: &Version,
        base: Option<&Version>,
        kinds: DeltaKinds,
    ) -> Result<StreamedEncoding> {
        self.read_encoding(version, base, kinds, ChunkSource::hash_encoding).await
    }

    async fn read_encoding<T, F: Future<Output = Outcome<T>>>(
        self: &Arc<Self>,
        version: &Version,
        base: Option<&Version>,
        kinds: DeltaKinds,
        read_rest: fn(ChunkSource, Chunk) -> F,
    ) -> Result<T> {
        let selection = Selection::Single(kinds, None);
        let request =
            ReadChunk::new(get_content_name(version)?, selection, 0).with_base(base, &self.purged);
        let mut restart_count = 0;
        loop {
            let first = self.fetch_shared_chunk(&request).await?.ok_or(Failure::Absent)?;
            let source = ChunkSource {
                reader: self.clone(),
                first_request: request.clone(),
                representation: first.representation.clone(),
            };
            // The next attempt must not get a first chunk that the holder no longer continues.
            let remove_first = |_: &_| self.cache.remove_item(request.get_cache_key());
            match read_rest(source, first).await.inspect_err(remove_first) {
                Err(Failure::Restarted) if restart_count < RESTART_COUNT_MAX => restart_count += 1,
                outcome => return Ok(outcome?),
            }
        }
    }
}
