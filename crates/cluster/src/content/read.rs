//! Reading a content as a pipeline of parts, each of which may come from any holder.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::{PART_BYTES, PartHasher, hash_part};
use deltastore_model::{ContentHash, ErrorCode, Result, Version};
use deltastore_scheduler::{JobClass, JobContext};
use deltastore_store::Blob;
use deltastore_store::cache::{CacheItem, CacheKey, CachedValue, ContentCache};
use deltastore_system::Flights;
use derive_new::new;
use futures::stream::{self, BoxStream, StreamExt};
use tokio::time::Instant;

use super::chunks::{CachedChunk, Chunk};
use super::export::GetSignature;
use super::fallback::Fallback;
use super::loss::create_loss_error;
use super::name::{ContentId, ContentName};
use super::payload::Payloads;
use super::shared_fetches::SharedFetches;
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::inspect::VerifyContent;
use crate::purged_contents::PurgedContents;
use crate::rpc::{
    Failure, Outcome, Peer, REQUEST_TIMEOUT, Rpc, View, compute_transfer_timeout, retry_until,
};

/// Parts in flight per read, which bounds its memory.
const PART_WINDOW: usize = 8;

pub struct ContentStream {
    /// The depth of the stored form of the first part.
    pub depth: u8,
    pub parts: BoxStream<'static, Result<Bytes>>,
}

#[derive(Clone)]
pub(crate) struct Part {
    bytes: Bytes,
    depth: u8,
    /// The subtree hash, if the content has several parts.
    hash: [u8; 32],
    /// Whether its holder has shown that it is of this content; see `parts`.
    is_checked: bool,
}

impl CachedValue for Part {
    fn get_memory_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }
}

pub(super) fn get_content_name(version: &Version) -> Result<ContentName> {
    ContentName::from_version(version).ok_or_else(|| {
        let message = format!("version={} is a deletion and has no content", version.id);
        ErrorCode::NotFound.with_message(message)
    })
}

/// Returns the bytes of part `index` that lie in `range`.
fn slice_part(bytes: Bytes, index: u64, range: &Range<u64>) -> Bytes {
    let clamp =
        |offset: u64| offset.saturating_sub(index * PART_BYTES).min(bytes.len() as u64) as usize;
    bytes.slice(clamp(range.start)..clamp(range.end).max(clamp(range.start)))
}

/// Serves users' reads of contents, deltas and block signatures.
#[derive(new)]
pub(crate) struct ContentReader {
    /// Lets every node serve a popular content, after one transfer from its holder.
    #[new(value = "store.get_cache().create_scope()")]
    pub(super) cache: ContentCache,
    #[new(default)]
    part_fetches: SharedFetches<Part>,
    #[new(default)]
    pub(super) chunk_fetches: SharedFetches<CachedChunk>,
    #[new(default)]
    pub(super) frame_fetches: SharedFetches<Bytes>,
    /// The items that wait or run in a queue of jobs; see `read_part_in_queue`.
    #[new(default)]
    pub(super) queued_rebuilds: Flights<CacheKey, Option<Outcome<Chunk>>>,
    /// When the last `AnnounceLoss` arrived.
    #[new(default)]
    pub(super) loss_time: parking_lot::Mutex<Option<Instant>>,
    /// See `set_lost_ids`.
    #[new(default)]
    pub(super) lost_ids: parking_lot::Mutex<BTreeSet<ContentId>>,
    pub(super) executor: Arc<Executor>,
    pub(super) rpc: Arc<Rpc>,
    pub(super) store: Arc<ContentDisks>,
    pub(super) purged: Arc<PurgedContents>,
    payloads: Arc<Payloads>,
    pub(super) fallback: Arc<Fallback>,
}

impl ContentReader {
    /// Streams `range` of the content of `version`. If the range is the whole content, its last
    /// part is released only after the hash has matched.
    pub async fn read_content(
        self: &Arc<Self>,
        version: &Version,
        range: Range<u64>,
    ) -> Result<ContentStream> {
        let name = get_content_name(version)?;
        let size = name.content.size;
        JobContext::get_current().raise_size(range.end.min(size).saturating_sub(range.start));
        let last_index = range.end.min(size).saturating_sub(1) / PART_BYTES;
        let first_index = (range.start / PART_BYTES).min(last_index);
        let is_partial =
            size > PART_BYTES && !range.is_empty() && (range.start > 0 || range.end < size);
        if first_index == last_index {
            let Part { bytes, depth, .. } = self.read_part(name, first_index, is_partial).await?;
            let bytes = slice_part(bytes, first_index, &range);
            return Ok(ContentStream { depth, parts: stream::iter([Ok(bytes)]).boxed() });
        }
        // The stream is polled after the request's handler has returned.
        let (reader, context) = (self.clone(), JobContext::get_current());
        let read_part = move |index| {
            let part_reader = reader.clone();
            let read = async move { part_reader.read_part(name, index, is_partial).await };
            reader.executor.run_cancellable(context.clone().run_async(read))
        };
        let mut rest = stream::iter(first_index..=last_index).map(read_part).buffered(PART_WINDOW);
        let first = rest.next().await.expect("the range has two parts")?;
        let depth = first.depth;
        let mut hasher = (range.start == 0 && range.end >= size).then(PartHasher::new);
        let reader = self.clone();
        let check_part = move |(part, index): (Outcome<Part>, u64)| {
            let part = part?;
            if let Some(hasher) = &mut hasher {
                hasher.push(part.hash);
            }
            if let Some(hasher) = hasher.take_if(|_| index == last_index) {
                reader.check_hash(name, hasher.finalize().into())?;
            }
            Ok(slice_part(part.bytes, index, &range))
        };
        let parts =
            stream::iter([Ok(first)]).chain(rest).zip(stream::iter(first_index..)).map(check_part);
        Ok(ContentStream { depth, parts: parts.boxed() })
    }

    /// Refuses a request of a node that has not yet heard of a purge.
    pub(super) fn check_purge(&self, name: ContentName) -> Result<()> {
        if !self.purged.contains(name.get_id()) {
            return Ok(());
        }
        let message = format!("hash={} is purged; use another version", name.content.hash);
        Err(ErrorCode::Purged.with_message(message))
    }

    fn check_hash(&self, name: ContentName, actual: ContentHash) -> Result<()> {
        let expected = name.content.hash;
        if actual == expected {
            return Ok(());
        }
        tracing::error!(%expected, %actual, "parts with valid checksums have the wrong hash");
        self.cache.clear();
        // Any holder may have served a part. One whose copy is wrong marks it as damaged.
        let view = self.rpc.get_view();
        for peer in view.get_content_sources(name.key, false) {
            let call = self.rpc.call_peer(&view, &peer, VerifyContent { name, evicts_key: true });
            self.executor.spawn_task(async move { drop(call.await) });
        }
        Err(ErrorCode::Unavailable
            .with_message(format!("read hash={actual}, expected {expected}; retry")))
    }

    async fn read_part(
        self: &Arc<Self>,
        name: ContentName,
        index: u64,
        is_partial: bool,
    ) -> Outcome<Part> {
        // The store caches what this node holds, but not the hashes of parts.
        let is_cached_by_store =
            name.content.size <= PART_BYTES && self.rpc.get_view().is_owner(name.key);
        if is_cached_by_store
            && let Ok(Chunk { bytes, depth, .. }) = self.rebuild_part(name, index, false).await
        {
            return Ok(Part { bytes, depth, hash: [0; 32], is_checked: false });
        }
        let fetch = || {
            Box::pin(async move {
                let Chunk { bytes, depth, .. } = self.fetch_part(name, index, is_partial).await?;
                let has_parts = name.content.size > PART_BYTES;
                let hash = if has_parts { hash_part(index, &bytes) } else { [0; 32] };
                Ok(Part { bytes, depth, hash, is_checked: is_partial })
            })
        };
        if is_cached_by_store {
            return fetch().await;
        }
        let key = (name.get_id(), CacheItem::Part(index));
        if !is_partial {
            return self.part_fetches.get_or_fetch(&self.cache, key, fetch()).await;
        }
        // A whole read must not wait in the cache for the check.
        if let Some(part) = self.cache.get_item::<Part>(key).filter(|part| part.is_checked) {
            return Ok(part);
        }
        fetch().await.inspect(|part| self.cache.insert_item(key, part.clone()))
    }

    /// Runs `attempt` on the nodes that may hold `name` until it succeeds on one.
    pub(super) async fn try_content_sources<T, F: Future<Output = Outcome<T>>>(
        self: &Arc<Self>,
        name: ContentName,
        work_bytes: u64,
        attempt: impl Fn(Arc<View>, Arc<Peer>) -> F,
    ) -> Outcome<T> {
        let attempt = &attempt;
        let try_sources = |attempt_index| async move {
            let view = self.rpc.get_view();
            // After slow failures, `retry_until` makes no third attempt.
            let sources = view.get_content_sources(name.key, attempt_index > 0);
            let outcome =
                self.rpc.try_in_order(sources, move |peer| attempt(view.clone(), peer)).await;
            if attempt_index == 1
                && name.content.size > 0
                && matches!(outcome, Err(Failure::Absent | Failure::Storage(_)))
                && Box::pin(self.select_lost(&[name.get_id()]))
                    .await
                    .is_ok_and(|ids| ids.len() == 1)
            {
                Box::pin(self.announce_loss()).await;
                return Err(create_loss_error(name).into());
            }
            outcome
        };
        retry_until(
            Instant::now() + REQUEST_TIMEOUT + compute_transfer_timeout(work_bytes),
            try_sources,
        )
        .await
    }

    /// Returns the block signature of `version`, against which a client encodes its edit.
    pub async fn get_signature(self: &Arc<Self>, version: &Version) -> Result<Blob> {
        let name = get_content_name(version)?;
        let compute = |view, peer| async move {
            self.payloads
                .take_payload(self.rpc.call_peer(&view, &peer, GetSignature(name)).await?)
                .await
        };
        // It is the first step of a save.
        let context = JobContext::new(JobClass::Save, JobContext::get_current().user);
        Ok(context.run_async(self.try_content_sources(name, name.content.size, compute)).await?)
    }
}
