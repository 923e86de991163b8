//! The encoded pages of numbered trees that this node has served.

use std::time::Duration;

use bytes::Bytes;
use deltastore_model::{ChangeNumber, Result};
use deltastore_store::TreeDigests;
use deltastore_store::cache::{CachedValue, MemoryCache, create_cache};
use deltastore_system::Flights;
use prometheus_client::metrics::counter::Counter;
use quick_cache::sync::Cache;
use serde::Serialize;
use tokio::time::Instant;

/// A shard holds several of the largest pages.
const SHARD_BYTES_MIN: usize = 16 << 20;
const ENTRY_OVERHEAD_BYTES: u64 = 128;
const RECENT_TREE_COUNT: usize = 1024;
/// The later pages of a listing lag their replica by at most this, as replicas may lag each other.
const DIGESTS_AGE_MAX: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct CachedPage(Bytes);

impl CachedValue for CachedPage {
    fn get_memory_bytes(&self) -> u64 {
        ENTRY_OVERHEAD_BYTES + self.0.len() as u64
    }
}

pub struct PageCache {
    pages: MemoryCache<[u8; 32], CachedPage>,
    builds: Flights<[u8; 32], Option<Result<(Bytes, bool)>>>,
    /// By depot and number, each with the time of its request.
    recent_digests: Cache<(String, ChangeNumber), (TreeDigests, Instant)>,
    pub build_count: Counter,
}

impl PageCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            pages: create_cache(capacity_bytes, SHARD_BYTES_MIN),
            builds: Flights::default(),
            recent_digests: Cache::new(RECENT_TREE_COUNT),
            build_count: Counter::default(),
        }
    }

    /// Returns the result of `fetch_digests` for `tree`, or with `accepts_recent` one of the last moment.
    /// Otherwise each page that any node serves would cost the tree's replicas a request.
    pub async fn get_digests(
        &self,
        tree: (String, ChangeNumber),
        accepts_recent: bool,
        fetch_digests: impl Future<Output = Result<TreeDigests>>,
    ) -> Result<TreeDigests> {
        let (start_time, recent) = (Instant::now(), self.recent_digests.get(&tree));
        match recent.filter(|(_, time)| accepts_recent && time.elapsed() < DIGESTS_AGE_MAX) {
            Some((digests, _)) => Ok(digests),
            None => (fetch_digests.await)
                .inspect(|&digests| self.recent_digests.insert(tree, (digests, start_time))),
        }
    }

    /// Returns the page of `key`, which must include everything that `build_page` depends on. Both also
    /// return whether `key` was still current, and otherwise its page is not cached.
    /// Concurrent requests for one key wait for a single `build_page`, and share a failure of the site.
    pub async fn get_or_build(
        &self,
        key: &impl Serialize,
        build_page: impl Future<Output = Result<(Vec<u8>, bool)>>,
    ) -> Result<(Bytes, bool)> {
        let key = blake3::hash(&postcard::to_stdvec(key).expect("a page key is serializable"));
        let key = *key.as_bytes();
        let build = async {
            if let Some(page) = self.pages.get(&key) {
                return Ok((page.0, true));
            }
            let (page, is_current) = build_page.await?;
            self.build_count.inc();
            let page = Bytes::from(page.into_boxed_slice());
            if is_current {
                self.pages.insert(key, CachedPage(page.clone()));
            }
            Ok((page, is_current))
        };
        let is_shared = |result: &Result<(Bytes, bool)>| {
            result.as_ref().map_or_else(|error| error.code.is_shared(), |page| page.1)
        };
        self.builds.run_or_join(key, build, is_shared).await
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
        let outdated = cache.get_or_build(&1, async { Ok((vec![6], false)) }).await.unwrap();
        assert_eq!(outdated, (vec![6].into(), false));
        let build_page = || async {
            build_count.fetch_add(1, Ordering::Relaxed);
            tokio::task::yield_now().await;
            Ok((vec![7], true))
        };
        let requests = (0..10).map(|_| cache.get_or_build(&1, build_page()));
        let pages = futures::future::try_join_all(requests).await.unwrap();
        assert_eq!(pages, vec![(vec![7].into(), true); 10]);
        assert_eq!(build_count.into_inner(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_requests_fail_together() {
        let (cache, start_time) = (PageCache::new(1 << 20), Instant::now());
        let build_page = async || {
            tokio::time::sleep(Duration::from_secs(8)).await;
            Err(ErrorCode::Unavailable.with_message("no replica"))
        };
        let requests = (0..10).map(|_| cache.get_or_build(&1, build_page()));
        assert!(futures::future::join_all(requests).await.iter().all(Result::is_err));
        assert_eq!(start_time.elapsed(), Duration::from_secs(8));
    }

    #[tokio::test(start_paused = true)]
    async fn digests_are_reused_only_on_request_and_only_while_recent() {
        let cache = PageCache::new(1 << 20);
        let get_stamp_digest = async |accepts_recent, current| {
            let fetch = async { Ok((Default::default(), current)) };
            cache.get_digests(("game".into(), 1), accepts_recent, fetch).await.unwrap().1
        };
        assert_eq!(get_stamp_digest(true, 1).await, 1);
        assert_eq!(get_stamp_digest(true, 2).await, 1);
        assert_eq!(get_stamp_digest(false, 2).await, 2);
        tokio::time::sleep(DIGESTS_AGE_MAX).await;
        assert_eq!(get_stamp_digest(true, 3).await, 3);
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
