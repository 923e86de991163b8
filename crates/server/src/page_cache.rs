//! The encoded pages of numbered trees that this node has served.

use bytes::Bytes;
use deltastore_model::Result;
use deltastore_store::cache::{CachedValue, MemoryCache, create_cache};
use prometheus_client::metrics::counter::Counter;
use serde::Serialize;

/// A shard holds several of the largest pages.
const SHARD_BYTES_MIN: usize = 16 << 20;
const ENTRY_OVERHEAD_BYTES: u64 = 128;

#[derive(Clone)]
struct CachedPage(Bytes);

impl CachedValue for CachedPage {
    fn get_memory_bytes(&self) -> u64 {
        ENTRY_OVERHEAD_BYTES + self.0.len() as u64
    }
}

pub struct PageCache {
    pages: MemoryCache<[u8; 32], CachedPage>,
    pub build_count: Counter,
}

impl PageCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            pages: create_cache(capacity_bytes, SHARD_BYTES_MIN),
            build_count: Counter::default(),
        }
    }

    /// Returns the page of `key`, which must include everything that `build_page` depends on. That also
    /// returns whether `key` was still current, and otherwise its page is not cached.
    /// Concurrent requests for one key wait for a single `build_page`.
    pub async fn get_or_build(
        &self,
        key: &impl Serialize,
        build_page: impl Future<Output = Result<(Vec<u8>, bool)>>,
    ) -> Result<Bytes> {
        let key = blake3::hash(&postcard::to_stdvec(key).expect("a page key is serializable"));
        let build = async {
            let (page, is_current) = build_page.await.map_err(Err)?;
            self.build_count.inc();
            let page = Bytes::from(page.into_boxed_slice());
            if is_current { Ok(CachedPage(page)) } else { Err(Ok(page)) }
        };
        let cached = self.pages.get_or_insert_async(key.as_bytes(), build).await;
        cached.map_or_else(|uncached| uncached, |page| Ok(page.0))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.pages.weight()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use deltastore_model::ErrorCode;

    use super::*;

    #[tokio::test]
    async fn concurrent_requests_share_one_build_and_no_failure_or_outdated_page_is_cached() {
        let (cache, build_count) = (PageCache::new(1 << 20), AtomicUsize::new(0));
        let failure = async { Err(ErrorCode::Unavailable.with_message("no replica")) };
        assert!(cache.get_or_build(&1, failure).await.is_err());
        assert_eq!(cache.get_or_build(&1, async { Ok((vec![6], false)) }).await.unwrap(), vec![6]);
        let build_page = || async {
            build_count.fetch_add(1, Ordering::Relaxed);
            tokio::task::yield_now().await;
            Ok((vec![7], true))
        };
        let requests = (0..10).map(|_| cache.get_or_build(&1, build_page()));
        assert_eq!(futures::future::try_join_all(requests).await.unwrap(), vec![vec![7]; 10]);
        assert_eq!(build_count.into_inner(), 1);
    }

    #[tokio::test]
    async fn pages_stay_within_the_capacity() {
        let cache = PageCache::new(1 << 20);
        for key in 0..100 {
            cache.get_or_build(&key, async { Ok((vec![0; 100_000], true)) }).await.unwrap();
        }
        assert!((500_000..=1 << 20).contains(&cache.get_used_bytes()));
    }
}
