//! Locks on files. All paths of one request are in one depot.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use deltastore_model::api::{
    self, AcquireRequest, BreakRequest, EndedLocksReply, GrantReply, LocksQuery, LocksReply,
    ReleaseRequest,
};
use deltastore_model::{ErrorCode, FilePath};
use hyper::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::endpoint::Endpoint;
use crate::failover::Policy;
use crate::routing::Route;
use crate::transport::Request;
use crate::{Client, Error, Lock, Result, create_idempotency_key};

/// A node that is cut from all others also reports `insufficient_sites`, so this many more are asked.
/// That is not repeated until the retry timeout, because a user is waiting to go on without a lock.
const MINORITY_RETRY_COUNT: usize = 2;

/// The `insufficient_sites` replies to one lock request.
#[derive(Default)]
struct MinorityReplies {
    urls: Mutex<Vec<String>>,
    /// Each running attempt holds a clone.
    attempt_guard: Arc<()>,
}

impl MinorityReplies {
    /// Records the reply of a running attempt, and returns whether it ends the request. A cut-off node
    /// replies at once and is asked again, so its replies alone end no attempt at another node.
    fn record_reply(&self, url: &str) -> bool {
        let mut urls = self.urls.lock().expect("no holder of the lock panics");
        urls.push(url.into());
        let is_only_attempt = Arc::strong_count(&self.attempt_guard) <= 2;
        urls.len() > MINORITY_RETRY_COUNT
            && (is_only_attempt || urls.iter().any(|other| other != url))
    }
}

impl Client {
    async fn send_lock_request<T: DeserializeOwned>(
        &self,
        target: &str,
        body: &impl Serialize,
        idempotency_key: String,
    ) -> Result<T> {
        let request = Request::new(Method::POST, target)
            .with_header(api::header::IDEMPOTENCY_KEY, idempotency_key)
            .with_json(body)?;
        let minority_replies = MinorityReplies::default();
        let is_final = |code, url: &str| match code {
            // It is the outcome of every attempt with this key, also of one without a reply.
            Some(ErrorCode::Locked) => true,
            Some(ErrorCode::InsufficientSites) => minority_replies.record_reply(url),
            _ => false,
        };
        let attempt = |endpoint: Arc<Endpoint>| async {
            let (_guard, url) = (minority_replies.attempt_guard.clone(), endpoint.url.clone());
            match self.send_for_json(endpoint, &request).await {
                Err(error) if is_final(error.get_code(), &url) => Ok(Err(error)),
                result => result.map(Ok),
            }
        };
        self.run_attempts(Route::Any, Policy::for_commit(request.get_body_size()), attempt).await?
    }

    /// Locks all paths, or fails with `Error::Locked`. After any other failure the locks may be
    /// held; the same request then succeeds with a new grant.
    pub async fn acquire_locks(&self, request: &AcquireRequest) -> Result<GrantReply> {
        self.acquire_locks_once(request, &create_idempotency_key()).await
    }

    /// Like `acquire_locks`. All calls with equal arguments have one outcome and take effect once.
    pub async fn acquire_locks_once(
        &self,
        request: &AcquireRequest,
        idempotency_key: &str,
    ) -> Result<GrantReply> {
        self.send_lock_request("/v1/locks", request, idempotency_key.into()).await
    }

    pub async fn release_locks(&self, request: &ReleaseRequest) -> Result<EndedLocksReply> {
        self.send_lock_request("/v1/locks/release", request, create_idempotency_key()).await
    }

    pub async fn break_locks(&self, request: &BreakRequest) -> Result<EndedLocksReply> {
        self.send_lock_request("/v1/locks/break", request, create_idempotency_key()).await
    }

    /// Fails with `Error::Locked` if this site knows another user's exclusive lock on one of `paths`,
    /// which are under `prefix`. An operation of several changes calls it before the first.
    pub async fn check_unlocked<'a>(
        &self,
        prefix: &str,
        paths: impl IntoIterator<Item = &'a FilePath>,
    ) -> Result<()> {
        let mut locks = self.list_locks(prefix, false).await?;
        if locks.is_empty() {
            return Ok(());
        }
        let grant = self.get_grant().await?;
        let paths: HashSet<_> = paths.into_iter().map(FilePath::get_folded).collect();
        locks.retain(|lock| {
            !lock.shared && *lock.user != grant.user && paths.contains(lock.path.get_folded())
        });
        let Some(first) = locks.first() else { return Ok(()) };
        let message = format!(
            "nothing was saved, because path={:?} is locked by {first}; wait for the release",
            first.path
        );
        Err(Error::Locked { message, locks })
    }

    /// Returns the held locks under `prefix` that this site knows, or else the broken ones.
    pub async fn list_locks(&self, prefix: &str, broken: bool) -> Result<Vec<Lock>> {
        let mut query = LocksQuery { prefix: prefix.into(), broken, ..Default::default() };
        let mut locks = Vec::new();
        loop {
            let page: LocksReply = self.query_depot("/v1/locks", prefix, &query).await?;
            locks.extend(page.locks);
            query.cursor = page.next_cursor;
            if query.cursor.is_none() {
                return Ok(locks);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_of_one_node_end_a_request_only_without_another_running_attempt() {
        for (urls, attempt_count, expected) in [
            (["a3", "a3", "a3"], 3, false),
            (["a3", "a3", "a3"], 2, false),
            (["a3", "a3", "a3"], 1, true),
            (["a3", "a2", "a3"], 2, true),
        ] {
            let replies = MinorityReplies::default();
            let _guards = vec![replies.attempt_guard.clone(); attempt_count];
            assert_eq!(urls.map(|url| replies.record_reply(url)), [false, false, expected]);
        }
    }
}
