//! The client handle: it routes a request, and repeats it until it has an answer.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use deltastore_cache::ContentCache;
use deltastore_model::api::{Grant, Identity, LayoutReply, MINIMAL_PREFERENCE, header};
pub(crate) use deltastore_system::run_blocking;
use hyper::Method;
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::endpoint::Endpoint;
use crate::failover::{Failover, Policy};
use crate::pinned_rights::PinnedRights;
use crate::routing::{LayoutFile, Route, StoredLayout, Topology};
use crate::transport::{Request, Transport};
use crate::upload::DeltaCache;
use crate::{ClientOptions, Error, Result};

/// Hashing this many bytes costs about as much as the two thread switches of `run_blocking`.
pub(crate) const SHORT_JOB_BYTES_MAX: u64 = 256 << 10;

/// The first nodes of a `Route::Catalog`.
const REPLICA_COUNT: usize = 3;

/// A connection to one site. Clones share the connection pool and the knowledge of failed nodes.
#[derive(Clone)]
pub struct Client {
    pub(crate) transport: Arc<Transport>,
    pub(crate) retry_timeout: Duration,
    pub(crate) cache_directory: Option<Arc<Path>>,
    pub(crate) content_cache: Option<Arc<ContentCache>>,
    pub(crate) delta_cache: Option<Arc<DeltaCache>>,
    pub(crate) pinned_rights: Option<Arc<PinnedRights>>,
    discovers_nodes: bool,
    topology: Arc<RwLock<Arc<Topology>>>,
    layout_file: Option<Arc<LayoutFile>>,
    layout_refresh: Arc<tokio::sync::Mutex<()>>,
}

/// Returns a random `Idempotency-Key`.
pub fn create_idempotency_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

pub(crate) fn create_grant_request() -> Request {
    Request::new(Method::GET, "/v1/whoami").with_header(header::PREFER, MINIMAL_PREFERENCE)
}

/// Runs `work` on this thread if `is_short`, else on a blocking thread.
pub(crate) async fn run_job<T: Send + 'static>(
    is_short: bool,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if is_short { work() } else { run_blocking(work).await }
}

impl Client {
    /// Validates `options`. It does not connect.
    pub fn new(options: ClientOptions) -> Result<Self> {
        let directory = options.layout_directory.as_deref().filter(|_| options.discovers_nodes);
        let layout_file = directory.map(|directory| Arc::new(LayoutFile::new(directory, &options)));
        let mut topology = Topology::new(&options.urls, layout_file.clone())?;
        let transport = Transport::new(&options)?;
        if let Some((stored, age)) = layout_file.as_ref().and_then(|file| file.read_layout())
            && let Ok(restored) = topology.with_layout(stored.reply, age)
        {
            transport.record_round_trip(stored.round_trip);
            topology = restored;
            topology.rotation = stored.rotation;
            transport.set_nodes(topology.get_endpoints_by_name());
        }
        Ok(Self {
            topology: Arc::new(RwLock::new(Arc::new(topology))),
            transport: Arc::new(transport),
            layout_file,
            retry_timeout: options.retry_timeout,
            cache_directory: None,
            content_cache: None,
            delta_cache: None,
            pinned_rights: None,
            discovers_nodes: options.discovers_nodes,
            layout_refresh: Arc::default(),
        })
    }

    /// Returns a clone that keeps hints for later processes in `directory`, so that an interrupted
    /// save resumes. One save at a time may use the directory, and it may be deleted at any time.
    pub fn with_cache_directory(&self, directory: &Path) -> Self {
        Self { cache_directory: Some(directory.into()), ..self.clone() }
    }

    /// Makes this client and its clones read and keep their fork ids in `directory`. Those make a
    /// second cluster with the same past refuse their requests, and otherwise end with the process.
    pub fn add_fork_directory(&self, directory: &Path) {
        self.transport.forks.add_directory(directory);
    }

    /// Returns a clone whose downloads read and fill `cache`, and whose saves take bases from it.
    pub fn with_content_cache(&self, cache: ContentCache) -> Self {
        Self { content_cache: Some(Arc::new(cache)), ..self.clone() }
    }

    /// Returns a clone whose saves use the deltas and signatures of a new `DeltaCache` in
    /// `cache_directory`, and that cache.
    pub fn with_delta_cache(&self, cache_directory: &Path) -> (Self, Arc<DeltaCache>) {
        let cache = Arc::new(DeltaCache::new(cache_directory, self.content_cache.clone()));
        (Self { delta_cache: Some(cache.clone()), ..self.clone() }, cache)
    }

    /// Sends any request of the HTTP API and parses its reply; an empty reply parses as `()`. The
    /// request is repeated at the site's nodes, so it must be safe to repeat.
    pub async fn call_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path_and_query: &str,
        body: Option<&impl Serialize>,
    ) -> Result<T> {
        let request = Request::new(method, path_and_query).with_unknown_work();
        let request = match body {
            Some(body) => request.with_json(body)?,
            None => request,
        };
        self.request_json(Route::Any, request).await
    }

    /// Like `call_json`, for a `GET`.
    pub async fn get_json<T: DeserializeOwned>(&self, path_and_query: &str) -> Result<T> {
        self.request_json(Route::Any, Request::new(Method::GET, path_and_query)).await
    }

    /// Returns the user and the rights of the token.
    pub async fn get_identity(&self) -> Result<Identity> {
        self.get_json("/v1/whoami").await
    }

    /// Returns the user, prefixes and flags of the token. The cost does not depend on the access rules.
    pub async fn get_grant(&self) -> Result<Grant> {
        let identity: Identity = self.request_json(Route::Any, create_grant_request()).await?;
        Ok(identity.grant)
    }

    /// Returns the layout as a node of this site has it now.
    pub async fn get_layout(&self) -> Result<LayoutReply> {
        // `run_attempts` would wait for a layout.
        let endpoints = self.topology.read().rank_endpoints(Route::Any);
        let request = &Request::for_trivial_target("/v1/layout");
        Failover::new(&self.transport, endpoints, Policy::default(), self.retry_timeout)
            .run(|endpoint| self.send_for_json(endpoint, request))
            .await
    }

    /// Returns the URLs that requests may go to: the configured ones, then those discovered.
    pub async fn list_node_urls(&self) -> Result<Vec<String>> {
        Ok(self.get_topology().await?.list_urls())
    }

    /// Like `get_topology`, for a request that may have no valid token to ask for a layout with.
    pub(crate) fn get_known_topology(&self) -> Arc<Topology> {
        self.topology.read().clone()
    }

    /// Returns the known nodes. It waits only if no layout is known.
    pub(crate) async fn get_topology(&self) -> Result<Arc<Topology>> {
        let topology = self.topology.read().clone();
        if !self.discovers_nodes || !topology.is_expired() {
            return Ok(topology);
        }
        if !topology.has_layout() {
            let _guard = self.layout_refresh.lock().await;
            return self.refresh_topology().await;
        }
        if let Ok(guard) = self.layout_refresh.clone().try_lock_owned() {
            let client = self.clone();
            // After a failure the old layout stays in use, and the next request tries again.
            tokio::spawn(async move { drop((client.refresh_topology().await, guard)) });
        }
        Ok(topology)
    }

    async fn refresh_topology(&self) -> Result<Arc<Topology>> {
        let mut topology = self.topology.read().clone();
        if topology.is_expired() {
            let reply = self.get_layout().await?;
            topology = Arc::new(topology.with_layout(reply.clone(), Duration::ZERO)?);
            self.transport.set_nodes(topology.get_endpoints_by_name());
            *self.topology.write() = topology.clone();
            // Only a reply shows that a balancer is reachable, and the nodes behind it may not be.
            if let Some(file) = self.layout_file.clone().filter(|_| !topology.has_balancer()) {
                let round_trip = self.transport.get_round_trip();
                let stored = StoredLayout { reply, round_trip, rotation: topology.rotation };
                // After a failure, the next process asks for the layout.
                let _ = run_blocking(move || file.write_layout(&stored)).await;
            }
        }
        Ok(topology)
    }

    /// Runs `attempt` at the nodes of `route` until one gives a result or a permanent error.
    pub(crate) async fn run_attempts<T, F: Future<Output = Result<T>>>(
        &self,
        route: Route<'_>,
        policy: Policy,
        attempt: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<T> {
        let endpoints = self.select_endpoints(route).await?;
        Failover::new(&self.transport, endpoints, policy, self.retry_timeout).run(attempt).await
    }

    async fn select_endpoints(&self, route: Route<'_>) -> Result<Vec<Arc<Endpoint>>> {
        let mut endpoints = self.get_topology().await?.rank_endpoints(route);
        if route.has_equivalent_nodes() {
            Box::pin(self.transport.select_responsive_node(&mut endpoints)).await;
        }
        Ok(endpoints)
    }

    /// Like `request_json`. If the reply is late, another replica gets `hedge` once, although the first
    /// node answers probes. It may decline with an empty reply, and its reply counts only if `is_useful`.
    pub(crate) async fn request_hedged<T: DeserializeOwned>(
        &self,
        route: Route<'_>,
        request: Request,
        hedge: Request,
        is_useful: fn(&T) -> bool,
    ) -> Result<T> {
        let endpoints = self.select_endpoints(route).await?;
        // The second may have lost a race of handshakes.
        let live = endpoints.iter().filter(|endpoint| !endpoint.is_suspect());
        let other = live.take(REPLICA_COUNT).skip(1).last().cloned();
        let second = async {
            tokio::time::sleep(self.transport.get_probe_delay()).await;
            self.send_for_json::<Option<T>>(other?, &hedge).await.ok()?.filter(is_useful)
        };
        let policy = Policy::for_transfer(request.get_body_size());
        let first = Failover::new(&self.transport, endpoints, policy, self.retry_timeout)
            .run(|endpoint| self.send_for_json(endpoint, &request));
        tokio::select! {
            biased;
            result = first => result,
            Some(reply) = second => Ok(reply),
        }
    }

    pub(crate) async fn send_for_json<T: DeserializeOwned>(
        &self,
        endpoint: Arc<Endpoint>,
        request: &Request,
    ) -> Result<T> {
        self.transport.send(&endpoint, request).await?.read_json().await
    }

    pub(crate) async fn request_json<T: DeserializeOwned>(
        &self,
        route: Route<'_>,
        request: Request,
    ) -> Result<T> {
        let policy = Policy::for_transfer(request.get_body_size());
        self.run_attempts(route, policy, |endpoint| self.send_for_json(endpoint, &request)).await
    }
}

pub(crate) fn check_result_count(result_count: usize, expected_count: usize) -> Result<()> {
    if result_count == expected_count {
        return Ok(());
    }
    Err(Error::InvalidReply(format!(
        "a reply has {result_count} results for {expected_count} items"
    )))
}
