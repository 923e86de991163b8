//! Reading a content as a pipeline of parts, each of which may come from any holder.

use std::hash::BuildHasherDefault;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_delta::{PART_BYTES, PartHasher, hash_part};
use deltastore_model::{ContentHash, ErrorCode, Result, Version};
use deltastore_runtime::Priority;
use futures::stream::{self, StreamExt};
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::export::get_content_name;
use super::{BULK_BYTES_MIN, ContentId, ContentName};
use crate::api::ContentStream;
use crate::node::Node;
use crate::read_routing::Work;
use crate::rpc::{Failure, Outcome, Request};
use crate::view::View;

/// Parts in flight per read, which bounds its memory.
const PART_WINDOW: usize = 8;
/// How long a read waits for the owner to fetch a delta before it reads from another site.
const FETCH_WAIT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(super) struct Part {
    bytes: Bytes,
    depth: u8,
    /// The subtree hash, if the content has several parts.
    hash: [u8; 32],
}

#[derive(Clone)]
pub(super) struct PartWeighter;

impl Weighter<(ContentId, u64), Part> for PartWeighter {
    fn weight(&self, _: &(ContentId, u64), part: &Part) -> u64 {
        part.bytes.len() as u64 + 256
    }
}

/// Lets every node serve a popular content, after one transfer from its holder.
pub(super) type PartCache =
    Cache<(ContentId, u64), Part, PartWeighter, BuildHasherDefault<Xxh3Default>>;

pub(super) fn create_part_cache(capacity_bytes: usize) -> Option<PartCache> {
    // Each shard has room for several parts.
    let shard_count = (capacity_bytes / (16 * PART_BYTES as usize)).clamp(1, 16);
    let mut options = quick_cache::OptionsBuilder::new();
    options.shards(shard_count).weight_capacity(capacity_bytes as u64);
    let options = options.estimated_items_capacity((capacity_bytes >> 15).max(1)).build().ok()?;
    (capacity_bytes > 0).then(|| {
        Cache::with_options(options, PartWeighter, Default::default(), DefaultLifecycle::default())
    })
}

/// Returns one part of a content, and the depth of its stored form.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadPart {
    name: ContentName,
    index: u64,
    /// Whether an owner that lacks the content fetches it first, which ships only a delta.
    fetches_if_absent: bool,
}

impl Request for ReadPart {
    type Reply = (Bytes, u8);

    fn get_priority(&self) -> Priority {
        if self.name.content.size < BULK_BYTES_MIN { Priority::Interactive } else { Priority::Bulk }
    }

    async fn serve(self, node: &Arc<Node>, view: &Arc<View>) -> Outcome<(Bytes, u8)> {
        node.record_work(Work::Transfer(self.name.content.size.min(PART_BYTES)));
        self.read_locally(node, view).await
    }
}

impl ReadPart {
    async fn read_locally(self, node: &Arc<Node>, view: &View) -> Outcome<(Bytes, u8)> {
        let Self { name, index, fetches_if_absent } = self;
        let (key, hash) = name.get_id();
        if fetches_if_absent && view.is_owner(key) && !node.has_content((key, hash)) {
            let owner = node.clone();
            let fetch =
                node.run_parallel(async move { owner.obtain_content(name, None, None).await });
            let _ = tokio::time::timeout(FETCH_WAIT, fetch).await;
        }
        let offset = index.saturating_mul(PART_BYTES);
        let read = move |node: &Node| {
            node.check_store(node.store.read_range(key, hash, offset, PART_BYTES as usize))
        };
        node.run_job(name.is_short(), read).await
    }
}

/// Returns the bytes of part `index` that lie in `range`.
fn slice_part(bytes: Bytes, index: u64, range: &Range<u64>) -> Bytes {
    let clamp =
        |offset: u64| offset.saturating_sub(index * PART_BYTES).min(bytes.len() as u64) as usize;
    bytes.slice(clamp(range.start)..clamp(range.end).max(clamp(range.start)))
}

impl Node {
    /// Streams `range` of the content of `version`. If the range is the whole content, its last
    /// part is released only after the hash has matched.
    pub async fn read_content(
        self: &Arc<Self>,
        version: &Version,
        range: Range<u64>,
    ) -> Result<ContentStream> {
        let name = get_content_name(version)?;
        let size = name.content.size;
        self.read_routing.meter.record_read(version, name.content.hash, &range);
        let last_index = range.end.min(size).saturating_sub(1) / PART_BYTES;
        let first_index = (range.start / PART_BYTES).min(last_index);
        let first = self.read_part(name, first_index, true).await?;
        let depth = first.depth;
        if first_index == last_index {
            let bytes = slice_part(first.bytes, first_index, &range);
            return Ok(ContentStream { depth, parts: stream::iter([Ok(bytes)]).boxed() });
        }
        let node = self.clone();
        let read_part = move |index| {
            let reader = node.clone();
            node.run_parallel(async move { reader.read_part(name, index, false).await })
        };
        let rest = stream::iter(first_index + 1..=last_index).map(read_part).buffered(PART_WINDOW);
        let mut hasher = (range.start == 0 && range.end >= size).then(PartHasher::new);
        let node = self.clone();
        let check_part = move |(part, index): (Outcome<Part>, u64)| {
            let part = part?;
            if let Some(hasher) = &mut hasher {
                hasher.push(part.hash);
            }
            if let Some(hasher) = hasher.take_if(|_| index == last_index) {
                node.check_hash(name, hasher.finalize().into())?;
            }
            Ok(slice_part(part.bytes, index, &range))
        };
        let parts =
            stream::iter([Ok(first)]).chain(rest).zip(stream::iter(first_index..)).map(check_part);
        Ok(ContentStream { depth, parts: parts.boxed() })
    }

    fn check_hash(&self, name: ContentName, actual: ContentHash) -> Result<()> {
        let expected = name.content.hash;
        if actual == expected {
            return Ok(());
        }
        tracing::error!(%expected, %actual, "parts with valid checksums have the wrong hash");
        self.content.part_cache.iter().for_each(Cache::clear);
        Err(ErrorCode::Unavailable
            .with_message(format!("read hash={actual}, expected {expected}; retry")))
    }

    async fn read_part(
        self: &Arc<Self>,
        name: ContentName,
        index: u64,
        is_first: bool,
    ) -> Outcome<Part> {
        // The store caches what this node holds, but not the hashes of parts.
        let is_cached_by_store =
            name.content.size <= PART_BYTES && self.get_view().is_owner(name.key);
        if is_cached_by_store {
            let request = ReadPart { name, index, fetches_if_absent: false };
            if let Ok((bytes, depth)) = request.read_locally(self, &self.get_view()).await {
                return Ok(Part { bytes, depth, hash: [0; 32] });
            }
        }
        let fetch = || Box::pin(self.fetch_part(name, index, is_first));
        match &self.content.part_cache {
            Some(cache) if !is_cached_by_store => {
                match cache.get_value_or_guard_async(&(name.get_id(), index)).await {
                    Ok(part) => Ok(part),
                    Err(guard) => fetch().await.inspect(|part| drop(guard.insert(part.clone()))),
                }
            }
            _ => fetch().await,
        }
    }

    async fn fetch_part(
        self: &Arc<Self>,
        name: ContentName,
        index: u64,
        is_first: bool,
    ) -> Outcome<Part> {
        let size = name.content.size;
        let read = |view, peer: Arc<crate::rpc::Peer>| async move {
            let fetches_if_absent = is_first && size > PART_BYTES && !peer.is_remote;
            let request = ReadPart { name, index, fetches_if_absent };
            let (bytes, depth) = self.call_peer(&view, &peer, request).await?;
            let expected_length = (size - index * PART_BYTES).min(PART_BYTES);
            if bytes.len() as u64 != expected_length {
                return Err(Failure::Malformed(format!(
                    "part length={}, expected {expected_length}",
                    bytes.len()
                )));
            }
            Ok((bytes, depth))
        };
        let (bytes, depth) = self.try_content_sources(name, 0, read).await?;
        self.record_work(Work::Transfer(bytes.len() as u64));
        let hash = if size > PART_BYTES { hash_part(index, &bytes) } else { [0; 32] };
        Ok(Part { bytes, depth, hash })
    }
}
