//! Deltas that a fallback holder cannot store, because their base is on the owner that is down. It
//! keeps them in its cache for the clients that have that base, whose syncs then stay in the site.
//! Such a delta counts toward no acknowledgement, and the client checks the result's hash.

use deltastore_model::ContentHash;
use deltastore_model::api::Representation;
use deltastore_store::cache::CacheItem;
use deltastore_store::{Encoded, Links};

use super::fetch::Fetcher;
use super::name::ContentName;
use super::payload::Transfer;
use super::read::ContentReader;
use super::receiver::Pushed;

/// A longer delta would take much of the cache, and much longer to transfer than a round trip.
const DELTA_BYTES_MAX: u64 = 8 << 20;
const LINK_COUNT_MAX: usize = 8;

impl Fetcher {
    /// Caches the delta of `transfer`, which this node declines to store.
    pub(crate) async fn cache_delta(&self, name: ContentName, transfer: Option<Transfer>) {
        let Some(Transfer { base: base @ Some(_), payload, .. }) = transfer else { return };
        let cache = self.store.get_cache();
        if !cache.is_enabled() || payload.get_length() > DELTA_BYTES_MAX {
            return;
        }
        let blob = match self.push_receiver.receive_push(name, &payload).await {
            Some(Pushed::Received(blob)) => Ok(blob),
            Some(Pushed::Inserted) => return,
            None => self.payloads.pull_payload(payload).await,
        };
        // A file would keep its space from saves.
        let read = move || blob.ok()?.read_bytes(0, usize::MAX).ok();
        if let Some(bytes) = self.executor.run_blocking(read).await {
            let delta = Encoded { base, blob: bytes.into() };
            cache.insert_item((name.get_id(), CacheItem::ClientDelta), delta);
        }
    }
}

impl ContentReader {
    /// Returns the cached deltas that lead from `base` to `name`, if they are no more than `expected`.
    pub(super) fn find_cached_deltas(
        &self,
        name: ContentName,
        base: ContentHash,
        expected: Option<&Representation>,
    ) -> Option<Links> {
        let (mut hash, mut ancestors, mut blobs) = (name.content.hash, Vec::new(), Vec::new());
        let count_max = expected.map_or(usize::MAX, |expected| expected.lengths.len());
        for _ in 0..count_max.min(LINK_COUNT_MAX) {
            let key = ((name.key, hash), CacheItem::ClientDelta);
            let delta: Encoded = self.store.get_cache().get_item(key)?;
            hash = delta.base?;
            blobs.push(delta.blob);
            if hash == base {
                let length: u64 = blobs.iter().map(|blob| blob.get_length()).sum();
                let links = Links { base: Some(base), ancestors, blobs };
                return (length <= name.content.size).then_some(links);
            }
            ancestors.push(hash);
        }
        None
    }
}
