//! A holder's reads of one part of a content.
//!
//! A file of a release before 0.3.1 has no trailer, so it could hold another content. The reader of
//! a range cannot check the hash, and a check of the whole file can outlast its timeout. But only
//! one site at a time has faulty disks, so a part is also correct if another site rebuilds the same.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltastore_delta::PART_BYTES;
use deltastore_model::ContentHash;
use deltastore_runtime::progress::{PROGRESS_INTERVAL, report_progress};
use deltastore_store::ContentStore;
use deltastore_store::cache::CacheItem;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::chunks::Chunk;
use super::name::ContentName;
use super::read::ContentReader;
use crate::rpc::{Failure, Outcome, Request, View};

/// The time for the other sites to confirm a part, after which its files are checked whole.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the hash of part `index`, as the receiver's disk has it.
#[derive(Serialize, Deserialize)]
pub(crate) struct HashPart {
    name: ContentName,
    index: u32,
}

impl Request for HashPart {
    type Handler = ContentReader;
    type Reply = ContentHash;

    async fn serve(self, reader: &Arc<ContentReader>, _: &Arc<View>) -> Outcome<ContentHash> {
        let Self { name, index } = self;
        let compute_hash = move |store: &ContentStore| {
            Ok(ContentHash::compute(&read_stored_part(store, name, index.into())?.bytes))
        };
        reader.run_store_job(name, compute_hash).await
    }
}

fn read_stored_part(
    store: &ContentStore,
    name: ContentName,
    index: u64,
) -> deltastore_store::Result<Chunk> {
    let (bytes, depth) =
        store.read_range(name.key, name.content.hash, index * PART_BYTES, PART_BYTES as usize)?;
    Ok(Chunk { bytes, depth, ..Chunk::default() })
}

impl ContentReader {
    /// Returns one part of a content that this node holds. With `is_partial`, the reader cannot
    /// check the content's hash.
    pub(super) async fn rebuild_part(
        self: &Arc<Self>,
        name: ContentName,
        index: u64,
        is_partial: bool,
    ) -> Outcome<Chunk> {
        let read = move |store: &ContentStore| {
            let needs_check =
                is_partial && store.has_unchecked_attachment(name.key, name.content.hash)?;
            let chunk = match store.find_long_rebuild(name.key, name.content, index)? {
                None => Ok(read_stored_part(store, name, index)?),
                Some(long_rebuild) => Err(long_rebuild),
            };
            Ok((chunk, needs_check))
        };
        let (chunk, needs_check) = self.run_store_job(name, read).await?;
        let chunk = match chunk {
            Ok(chunk) => chunk,
            Err(rebuild) => Box::pin(self.read_part_in_queue(name, index, rebuild)).await?,
        };
        if !needs_check || Box::pin(self.confirm_part(name, index, &chunk.bytes)).await {
            return Ok(chunk);
        }
        Box::pin(self.read_after_check(name, index)).await
    }

    /// Returns part `index` after the rebuild of `item`, which waits in the queue for `size`. So few of
    /// them run at a time, and an abandoned one does not start. Readers of other parts of `item` wait
    /// outside the queue, and then find it in the cache.
    async fn read_part_in_queue(
        self: &Arc<Self>,
        name: ContentName,
        index: u64,
        (item, size): (CacheItem, u64),
    ) -> Outcome<Chunk> {
        let read = move |reader: &Self| {
            reader
                .store
                .access_readable(name.get_id(), |store| read_stored_part(store, name, index))
        };
        let job = self.executor.run_unmetered_job(self, size, read);
        self.queued_rebuilds.run_or_join((name.get_id(), item), job, Result::is_err).await
    }

    /// Returns whether a holder at another site has `bytes` as part `index`.
    async fn confirm_part(&self, name: ContentName, index: u64, bytes: &[u8]) -> bool {
        let (view, expected) = (self.rpc.get_view(), ContentHash::compute(bytes));
        let mut peers = view.get_content_sources(name.key, false);
        peers.retain(|peer| peer.is_remote);
        let compare = |peer| {
            let call = self.rpc.call_peer(&view, &peer, HashPart { name, index: index as u32 });
            async move { (call.await? == expected).then_some(()).ok_or(Failure::Absent) }
        };
        let confirmation = self.rpc.try_in_order(peers, compare);
        matches!(timeout(CONFIRMATION_TIMEOUT, confirmation).await, Ok(Ok(())))
    }

    /// Returns a part after a check of its whole files. The reads of their disk count as progress.
    async fn read_after_check(self: &Arc<Self>, name: ContentName, index: u64) -> Outcome<Chunk> {
        let read = move |store: &ContentStore| {
            store.check_attachments(name.key, name.content.hash)?;
            read_stored_part(store, name, index)
        };
        let (mut job, mut read_bytes) = (pin!(self.run_store_job(name, read)), 0);
        loop {
            if let Ok(outcome) = timeout(PROGRESS_INTERVAL, &mut job).await {
                return outcome;
            }
            let get_bytes = |store: &ContentStore| Ok(store.get_read_bytes());
            let byte_count = self.store.access_readable(name.get_id(), get_bytes)?;
            if std::mem::replace(&mut read_bytes, byte_count) != byte_count {
                report_progress();
            }
        }
    }

    async fn run_store_job<T: Send + 'static>(
        self: &Arc<Self>,
        name: ContentName,
        job: impl Fn(&ContentStore) -> deltastore_store::Result<T> + Send + 'static,
    ) -> Outcome<T> {
        let access = move |reader: &Self| reader.store.access_readable(name.get_id(), job);
        self.executor.run_job(self, self.executor.is_short_content(name.content.size), access).await
    }
}
