//! The short contents of one batched read, with one call to each owner.
//!
//! Whatever that call does not deliver takes the path of a single chunk, which finds other holders
//! and words the errors. See `journal/decisions/gathered-reads.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Result, Version};
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::chunks::{CachedChunk, Chunk, ReadChunk, Selection};
use super::name::{BULK_BYTES_MIN, ContentName};
use super::read::ContentReader;
use crate::rpc::{Failure, Outcome, Peer, Request, View};

/// A call of its own costs a larger content less than copying its bytes.
pub const GATHERED_BYTES_MAX: u64 = 64 << 10;

/// Returns the reply to `create_request` for each content, or `None` if that has failed.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadShortChunks(Vec<ContentName>);

fn create_request(name: ContentName) -> ReadChunk {
    ReadChunk::new(name, Selection::Cheapest(None), 0)
}

impl Request for ReadShortChunks {
    type Handler = ContentReader;
    type Reply = Vec<Option<Chunk>>;

    fn is_bulk(&self) -> bool {
        self.get_work_bytes() >= BULK_BYTES_MIN
    }

    fn get_work_bytes(&self) -> u64 {
        self.0.iter().map(|name| name.content.size).sum()
    }

    async fn serve(self, reader: &Arc<ContentReader>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let read = |name| create_request(name).serve(reader, view).map(|reply| reply.ok()?);
        Ok(join_all(self.0.into_iter().map(read)).await)
    }
}

impl ContentReader {
    /// Returns the result of `read_chunk` for the first chunk of each of `versions`, without a base.
    pub async fn read_first_chunks(self: &Arc<Self>, versions: &[&Version]) -> Vec<Result<Chunk>> {
        // Otherwise each version would wait for the purges in turn.
        if let Err(error) = self.purged.wait_until_loaded().await {
            return vec![Err(error); versions.len()];
        }
        let (view, mut groups) = (self.rpc.get_view(), BTreeMap::<_, Vec<_>>::new());
        let mut results = Vec::with_capacity(versions.len());
        for (index, &version) in versions.iter().enumerate() {
            if let Err(error) = self.purged.check_read(version).await {
                results.push((index, Err(error)));
                continue;
            }
            let name = ContentName::from_version(version);
            let name = name.filter(|name| name.content.size <= GATHERED_BYTES_MAX);
            match name.and_then(|name| self.find_cached_chunk(name)) {
                Some(chunk) => results.push((index, Ok(chunk))),
                None => {
                    let owner = name.map(|name| &view.get_site().get_owner(name.key).name);
                    groups.entry(owner).or_default().push((index, version));
                }
            }
        }
        let view = &view;
        let read_group = |(owner, group): (Option<&_>, Vec<_>)| {
            let owner = owner.and_then(|name: &deltastore_model::Name| view.find_peer(name));
            async move {
                let (indexes, versions): (Vec<_>, Vec<_>) = group.into_iter().unzip();
                let results = match owner.filter(|owner| !owner.is_self && !view.is_avoided(owner))
                {
                    Some(owner) => self.read_at_owner(view, &owner, &versions).await,
                    None => self.read_remaining(&versions, Vec::new()).await,
                };
                indexes.into_iter().zip(results)
            }
        };
        results.extend(join_all(groups.into_iter().map(read_group)).await.into_iter().flatten());
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    fn find_cached_chunk(&self, name: ContentName) -> Option<Chunk> {
        let CachedChunk(chunk) = self.cache.get_item(create_request(name).get_cache_key())?;
        chunk.filter(|chunk| !self.has_purged_ancestor(name, chunk))
    }

    /// Reads each of `versions` by itself, unless `chunks` has it at the same index.
    async fn read_remaining(
        self: &Arc<Self>,
        versions: &[&Version],
        mut chunks: Vec<Option<Chunk>>,
    ) -> Vec<Result<Chunk>> {
        chunks.resize(versions.len(), None);
        let read = |(index, chunk): (usize, Option<Chunk>)| async move {
            match chunk {
                Some(chunk) => Ok(chunk),
                None => Box::pin(self.read_chunk(versions[index], None, None, 0)).await,
            }
        };
        join_all(Vec::from_iter(chunks.into_iter().enumerate().map(read))).await
    }

    /// All `versions` have contents, and `owner` owns them.
    async fn read_at_owner(
        self: &Arc<Self>,
        view: &Arc<View>,
        owner: &Arc<Peer>,
        versions: &[&Version],
    ) -> Vec<Result<Chunk>> {
        let names = Vec::from_iter(versions.iter().copied().filter_map(ContentName::from_version));
        let call_owner = async {
            let mut chunks = tokio::select! {
                biased;
                () = self.rpc.wait_until_silent(owner, Duration::ZERO) => return Err(Failure::Absent),
                chunks = self.rpc.call_peer(view, owner, ReadShortChunks(names.clone())) => chunks?,
            };
            for (&name, chunk) in names.iter().zip(&mut chunks) {
                chunk.take_if(|chunk| self.has_purged_ancestor(name, chunk));
                if chunk.is_some() {
                    let key = create_request(name).get_cache_key();
                    self.cache.insert_item(key, CachedChunk(chunk.clone()));
                }
            }
            Ok(chunks)
        };
        let read_separately = |_| async {
            let results = self.read_remaining(versions, Vec::new()).await;
            Ok(results.into_iter().map(Result::ok).collect())
        };
        let holders = view.get_holders(view.get_site(), names[0].key);
        let chunks = self.rpc.run_hedged(&holders, call_owner, read_separately).await;
        self.read_remaining(versions, chunks.unwrap_or_default()).await
    }
}
