//! Prepared HTTP requests to one site, which go to a content's holders and avoid nodes that hang.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltastore_model::{Site, StorageKey};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Request, Response};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::http::{HttpClient, receive_json};
use super::{Failure, Target};

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct PreparedRequest {
    pub method: hyper::Method,
    pub path_and_query: String,
    pub headers: Vec<(&'static str, String)>,
    pub body: Bytes,
    /// Selects the node.
    pub storage_key: StorageKey,
    /// Extends the timeout.
    pub content_bytes: u64,
}

pub struct ReplayClient {
    http: Arc<HttpClient>,
    site: Site,
    /// Whether each node of `site` has answered its last probe.
    liveness: Vec<watch::Receiver<bool>>,
    _probes: JoinSet<()>,
}

async fn receive_bytes(response: Response<Incoming>) -> Result<Bytes, Failure> {
    Ok(response.into_body().collect().await?.to_bytes())
}

async fn probe_node(http: Arc<HttpClient>, url: String, is_live: watch::Sender<bool>) {
    loop {
        let request = Request::get(format!("{url}/v1/whoami"));
        let probe = http.send_request(request, Bytes::new(), 0, receive_json::<serde_json::Value>);
        let reply = tokio::time::timeout(PROBE_TIMEOUT, probe).await;
        let is_refused = |failure: Failure| failure.code == Failure::NOT_CONNECTED;
        is_live.send_replace(reply.is_ok_and(|reply| !reply.is_err_and(is_refused)));
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}

impl ReplayClient {
    pub async fn connect(target: &Target, site_index: usize) -> anyhow::Result<Self> {
        let node = &target.sites[site_index][0];
        let site = target.get_layout(node).await?.find_site(&node.site).cloned();
        let site = site.ok_or_else(|| anyhow::anyhow!("the layout lacks site={}", node.site))?;
        let http = Arc::new(HttpClient::new(&target.token, target.options.ca_file.as_deref())?);
        let (mut liveness, mut probes) = (Vec::new(), JoinSet::new());
        for node in &site.nodes {
            let (sender, receiver) = watch::channel(true);
            probes.spawn(probe_node(http.clone(), node.url.clone(), sender));
            liveness.push(receiver);
        }
        Ok(Self { http, site, liveness, _probes: probes })
    }

    async fn send_to_node(
        &self,
        index: usize,
        request: &PreparedRequest,
    ) -> Result<Bytes, Failure> {
        let url = format!("{}{}", self.site.nodes[index].url, request.path_and_query);
        let mut builder = Request::builder().method(request.method.clone()).uri(url);
        for (name, value) in &request.headers {
            builder = builder.header(*name, value);
        }
        let (body, mut liveness) = (request.body.clone(), self.liveness[index].clone());
        tokio::select! {
            biased;
            _ = liveness.wait_for(|is_live| !is_live) => {
                Err(Failure::new(Failure::TIMEOUT, "the node does not answer its probe"))
            }
            reply = self.http.send_request(builder, body, request.content_bytes, receive_bytes) => reply,
        }
    }

    /// Returns the body of the reply. Repeats the request after transient failures.
    pub async fn send_request(&self, request: &PreparedRequest) -> Result<Bytes, Failure> {
        let holders = self.site.get_holders(request.storage_key);
        let indexes = holders.iter().filter_map(|node| self.site.nodes.element_offset(node));
        let (indexes, start_time) = (Vec::from_iter(indexes), Instant::now());
        loop {
            let live_index = indexes.iter().find(|&&index| *self.liveness[index].borrow());
            match self.send_to_node(*live_index.unwrap_or(&indexes[0]), request).await {
                Err(failure) if failure.is_transient() && start_time.elapsed() < RETRY_TIMEOUT => {
                    tokio::time::sleep(RETRY_DELAY).await
                }
                reply => return reply,
            }
        }
    }
}
