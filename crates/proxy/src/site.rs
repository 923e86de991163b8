//! What the site decides: whether a token is valid, which versions it may read, and its tree pages.
//!
//! The site names a *read scope* for each token, which changes with its rights and with each purge.
//! Every request gets its scope anew, and lookups and pages are shared only within one scope.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltastore_client::{Client, Error, Result};
use deltastore_model::api::{
    self, ReadEntry, ReadHeader, ReadRequest, ReadResult, TreePageQuery, header,
};
use deltastore_model::{Content, ErrorCode, VersionId, fold_path};
use deltastore_system::Flights;
use hyper::header::{ACCEPT_ENCODING, AUTHORIZATION, CONTENT_ENCODING, HeaderValue};
use hyper::{HeaderMap, Method, Uri};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::metrics::Metrics;

const TOKEN_COUNT_MAX: usize = 16_384;
/// About 100 bytes each.
const LOOKUP_COUNT_MAX: usize = 4 << 20;
const PAGE_CACHE_BYTES: u64 = 512 << 20;
const PAGE_COUNT_ESTIMATE: usize = 1024;
const TREE_COUNT_MAX: usize = 16_384;
/// A cached page lags the stamps of its versions at the site by at most this.
const STAMPS_AGE_MAX: Duration = Duration::from_secs(1);
const REPLY_BYTES_MAX: usize = 1 << 30;
/// What an entry of a cache takes besides its bytes.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

type Key = [u8; blake3::OUT_LEN];
/// A token's last check: it answers the requests that arrived before this time, with this result.
type LastCheck = tokio::sync::Mutex<Option<(Instant, Result<Caller>)>>;

#[derive(Clone)]
pub struct ByteWeighter;

impl<K> Weighter<K, Bytes> for ByteWeighter {
    fn weight(&self, _key: &K, bytes: &Bytes) -> u64 {
        bytes.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// The sender of a request, whose token the site has accepted since that request arrived.
#[derive(Clone)]
pub struct Caller {
    /// The token, the fork ids, and the rights that the request expects.
    pub credentials: HeaderMap,
    scope: HeaderValue,
    /// Names the purges that all results of this caller obey. `None` if the nodes disagreed.
    pub purge_digest: Option<u128>,
    pub fork_id: Option<HeaderValue>,
}

fn compute_key<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Key {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(&part.len().to_le_bytes()).update(part);
    }
    hasher.finalize().into()
}

fn is_shared_failure(error: &Error) -> bool {
    error.is_transient() && error.get_code().is_none_or(ErrorCode::is_shared)
}

pub struct Site {
    client: Client,
    metrics: Arc<Metrics>,
    checks: Cache<Key, Arc<LastCheck>>,
    lookups: Cache<Key, Content>,
    lookup_flights: Flights<Key, Result<Content>>,
    /// By request and `header::TREE_STAMPS`.
    pages: Cache<(Key, HeaderValue), Bytes, ByteWeighter>,
    /// The last `header::TREE_STAMPS` of each scope, depot and number, with the time of its request.
    tree_stamps: Cache<Key, (HeaderValue, Instant)>,
    /// Each page comes with whether it is of the scope of its key.
    page_flights: Flights<Key, Option<Result<(Bytes, bool)>>>,
}

impl Site {
    pub fn new(client: Client, metrics: Arc<Metrics>) -> Self {
        Self {
            client,
            metrics,
            checks: Cache::new(TOKEN_COUNT_MAX),
            lookups: Cache::new(LOOKUP_COUNT_MAX),
            lookup_flights: Flights::default(),
            pages: Cache::with_weighter(PAGE_COUNT_ESTIMATE, PAGE_CACHE_BYTES, ByteWeighter),
            tree_stamps: Cache::new(TREE_COUNT_MAX),
            page_flights: Flights::default(),
        }
    }

    /// Sends a read that asks for its scope.
    async fn send_read(
        &self,
        credentials: &HeaderMap,
        (method, uri): (Method, Uri),
        body: Bytes,
    ) -> Result<(HeaderMap, Bytes)> {
        let mut head = hyper::Request::new(()).into_parts().0;
        (head.method, head.uri, head.headers) = (method, uri, credentials.clone());
        head.headers.insert(header::READ_SCOPE, HeaderValue::from_static("1"));
        head.headers.insert(ACCEPT_ENCODING, HeaderValue::from_static("zstd"));
        let (headers, body) = self.client.forward_read(&head, body, REPLY_BYTES_MAX).await?;
        if !headers.contains_key(CONTENT_ENCODING) {
            return Ok((headers, body));
        }
        let refuse = |error| Error::InvalidReply(format!("a reply is not valid zstd: {error}"));
        Ok((headers, zstd::decode_all(&body[..]).map_err(refuse)?.into()))
    }

    async fn fetch_caller(&self, credentials: HeaderMap) -> Result<Caller> {
        self.metrics.authorizations.inc();
        let request = (Method::GET, Uri::from_static("/v1/whoami"));
        let mut request_headers = credentials.clone();
        request_headers.insert(header::PREFER, HeaderValue::from_static(api::MINIMAL_PREFERENCE));
        let (mut headers, _) = self.send_read(&request_headers, request, Bytes::new()).await?;
        let scope = headers.remove(header::READ_SCOPE).ok_or_else(|| {
            ErrorCode::Unavailable.with_message(
                "the proxy's site named no read scope; retry, and upgrade the site if this persists",
            )
        })?;
        let purges = scope.to_str().ok().and_then(|text| text.split_once('.'));
        let purge_digest = purges.and_then(|(_, text)| u128::from_str_radix(text, 16).ok());
        Ok(Caller { credentials, scope, purge_digest, fork_id: headers.remove(header::FORK) })
    }

    /// Has the site check the token in `headers`. The requests of one token share a check only if it
    /// began after their arrival, so no revocation, rule or purge takes effect later than at the site.
    /// A failure of the site is shared by all that have waited for it.
    pub async fn authorize_caller(&self, headers: &HeaderMap) -> Result<Caller> {
        let arrival_time = Instant::now();
        let is_credential =
            |name| name == AUTHORIZATION || name == header::FORK || name == header::RIGHTS;
        let credentials = headers.iter().filter(|(name, _)| is_credential(*name));
        let credentials = HeaderMap::from_iter(credentials.map(|(n, v)| (n.clone(), v.clone())));
        let key = compute_key(credentials.iter().flat_map(|(n, v)| [n.as_ref(), v.as_bytes()]));
        let slot = self.checks.get_or_insert_with(&key, || Result::Ok(Arc::default()))?;
        let mut last_check = slot.lock().await;
        match &*last_check {
            Some((time, result)) if *time > arrival_time => result.clone(),
            _ => {
                let (start_time, result) = (Instant::now(), self.fetch_caller(credentials).await);
                let has_failed = result.as_ref().is_err_and(Error::is_transient);
                let time = if has_failed { Instant::now() } else { start_time };
                last_check.insert((time, result)).1.clone()
            }
        }
    }

    /// Returns the site's result for each of `versions`, and whether they are of the caller's scope.
    async fn fetch_lookups(
        &self,
        caller: &mut Caller,
        versions: Vec<(&str, VersionId)>,
    ) -> Result<(Vec<Result<Content>>, bool)> {
        let create_entry = |(path, id): (&str, _)| ReadEntry {
            path: path.into(),
            id,
            lookup_only: true,
            ..ReadEntry::default()
        };
        let request = ReadRequest { entries: versions.into_iter().map(create_entry).collect() };
        if request.entries.is_empty() {
            return Ok((Vec::new(), true));
        }
        self.metrics.lookups.inc_by(request.entries.len() as u64);
        let body = serde_json::to_vec(&request).expect("an API document is serializable");
        let target = (Method::POST, Uri::from_static("/v1/read"));
        let (headers, mut reply) = self.send_read(&caller.credentials, target, body.into()).await?;
        let omission = Error::InvalidReply("the site omitted the lookup of a version".into());
        let mut results = vec![Err(omission); request.entries.len()];
        while let Some((ReadHeader { index, result }, _)) = api::split_frame(&mut reply)? {
            match (results.get_mut(index), result) {
                (Some(slot), ReadResult::Content { hash, size, .. }) => {
                    *slot = Ok(Content { hash, size })
                }
                (Some(slot), ReadResult::Failure(failure)) => *slot = Err(failure.into()),
                _ => {}
            }
        }
        let is_in_scope = headers.get(header::READ_SCOPE) == Some(&caller.scope);
        caller.purge_digest.take_if(|_| !is_in_scope);
        Ok((results, is_in_scope))
    }

    /// Returns the content of each of `versions`, at most one batch, or the site's refusal of it.
    pub async fn look_up_versions(
        &self,
        caller: &mut Caller,
        versions: &[(&str, VersionId)],
    ) -> Result<Vec<Result<Content>>> {
        let (mut results, mut leaders, mut followers) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (path, id)) in versions.iter().enumerate() {
            let key = compute_key([caller.scope.as_bytes(), path.as_bytes(), &id.0]);
            results.push(self.lookups.get(&key).map(Ok));
            if results[index].is_none() {
                match self.lookup_flights.join_flight(key) {
                    (_, Some(leader)) => leaders.push((index, key, leader)),
                    (outcome, None) => followers.push((index, outcome)),
                }
            }
        }
        let own_versions = Vec::from_iter(leaders.iter().map(|leader| versions[leader.0]));
        let (own_results, is_in_scope) = match self.fetch_lookups(caller, own_versions).await {
            Err(error) if is_shared_failure(&error) => {
                leaders.into_iter().for_each(|leader| leader.2.publish_result(Err(error.clone())));
                return Err(error);
            }
            result => result?,
        };
        for ((index, key, leader), result) in leaders.into_iter().zip(own_results) {
            if is_in_scope && let Ok(content) = result {
                self.lookups.insert(key, content);
                leader.publish_result(Ok(content));
            }
            results[index] = Some(result);
        }
        for (index, outcome) in followers {
            results[index] = outcome.await.ok().transpose()?.map(Ok);
        }
        // A refusal names its user, so it is never shared.
        let pending = versions.iter().zip(&results).filter(|(_, result)| result.is_none());
        let pending = Vec::from_iter(pending.map(|(version, _)| *version));
        let mut fetched = self.fetch_lookups(caller, pending).await?.0.into_iter();
        Ok(results.into_iter().filter_map(|result| result.or_else(|| fetched.next())).collect())
    }

    /// Requests a page of the tree `tree_key`. Also returns its stamps, if it is of the caller's scope.
    async fn request_page(
        &self,
        caller: &Caller,
        request: (Method, Uri),
        tree_key: Key,
    ) -> Result<(Bytes, Option<HeaderValue>)> {
        let start_time = Instant::now();
        let (mut headers, page) =
            self.send_read(&caller.credentials, request, Bytes::new()).await?;
        let is_in_scope = headers.get(header::READ_SCOPE) == Some(&caller.scope);
        let stamps = headers.remove(header::TREE_STAMPS).filter(|_| is_in_scope);
        if let Some(stamps) = &stamps {
            self.tree_stamps.insert(tree_key, (stamps.clone(), start_time));
        }
        Ok((page, stamps))
    }

    /// Returns the page of a numbered tree that `uri` names. `query` is that of `uri`.
    pub async fn get_page(
        &self,
        caller: &Caller,
        uri: &Uri,
        query: &TreePageQuery,
    ) -> Result<Bytes> {
        let key = compute_key([caller.scope.as_bytes(), uri.query().unwrap_or("").as_bytes()]);
        let depot = fold_path(query.prefix.split('/').next().unwrap_or_default());
        let number = query.number.max(query.from.unwrap_or(0)).to_le_bytes();
        let tree_key = compute_key([caller.scope.as_bytes(), depot.as_bytes(), &number]);
        let send_request = |method| self.request_page(caller, (method, uri.clone()), tree_key);
        let fetch = async {
            if let Some((stamps, time)) = self.tree_stamps.get(&tree_key)
                && let Some(page) = self.pages.get(&(key, stamps.clone()))
                && (time.elapsed() < STAMPS_AGE_MAX
                    || send_request(Method::HEAD).await?.1 == Some(stamps))
            {
                return Ok((page, true));
            }
            self.metrics.fetched_pages.inc();
            let (page, stamps) = send_request(Method::GET).await?;
            let Some(stamps) = stamps else { return Ok((page, false)) };
            self.pages.insert((key, stamps), page.clone());
            Ok((page, true))
        };
        let is_shared = |result: &Result<(Bytes, bool)>| {
            result.as_ref().map_or_else(is_shared_failure, |page| page.1)
        };
        Ok(self.page_flights.run_or_join(key, fetch, is_shared).await?.0)
    }
}
