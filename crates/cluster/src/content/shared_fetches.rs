//! Fetches for the content cache. Its guard shares a success, but after a failure it runs the next
//! waiter's fetch, so the last of many waiters would get its error after as many timeouts.

use deltastore_store::cache::{CacheKey, CachedValue, ContentCache};
use deltastore_system::Flights;

use crate::rpc::Outcome;

/// The fetches in progress of the items of one type.
pub(crate) struct SharedFetches<V>(Flights<CacheKey, Option<Outcome<V>>>);

impl<V> Default for SharedFetches<V> {
    fn default() -> Self {
        Self(Flights::default())
    }
}

impl<V: CachedValue + Send + Sync + 'static> SharedFetches<V> {
    /// Returns the item `key` of `cache`, or the outcome of one `fetch` for all concurrent callers.
    pub async fn get_or_fetch(
        &self,
        cache: &ContentCache,
        key: CacheKey,
        fetch: impl Future<Output = Outcome<V>>,
    ) -> Outcome<V> {
        match cache.get_item(key) {
            Some(value) => Ok(value),
            None => {
                self.0.run_or_join(key, Box::pin(cache.get_or_fetch(key, fetch)), |_| true).await
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use deltastore_store::cache::CacheItem;
    use tokio::time::Instant;

    use super::*;
    use crate::rpc::{Failure, REQUEST_TIMEOUT};

    #[tokio::test(start_paused = true)]
    async fn concurrent_readers_of_one_item_fail_together() {
        let (cache, fetches) = (ContentCache::new(64 << 20), SharedFetches::<Bytes>::default());
        let (key, start_time) = ((Default::default(), CacheItem::Part(0)), Instant::now());
        let fail = async || {
            tokio::time::sleep(REQUEST_TIMEOUT).await;
            Err(Failure::from_timeout())
        };
        let reads = (0..20).map(|_| fetches.get_or_fetch(&cache, key, fail()));
        assert!(futures::future::join_all(reads).await.iter().all(Result::is_err));
        assert!(start_time.elapsed() < REQUEST_TIMEOUT + Duration::from_secs(1));
    }
}
