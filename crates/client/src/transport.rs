//! One HTTP exchange with one node, over pooled connections.

mod body;
mod connector;
mod deadline;
mod forward;
mod round_trip;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltastore_model::api::{ErrorReply, header};
use deltastore_model::{ErrorCode, Name};
use deltastore_scheduler::{JobContext, Phase};
use futures::FutureExt;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use hyper::{HeaderMap, Method, StatusCode, Uri};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::connect::{HttpConnector, capture_connection};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::RwLock;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::body::{Body, BodyWriter, RequestBody};
use self::connector::Connector;
use self::deadline::{ReplyDeadline, compute_timeout};
pub use self::forward::{ByteStream, ForwardedReply};
use self::round_trip::RoundTrip;
use crate::endpoint::Endpoint;
use crate::error::{TIMEOUT_MESSAGE, describe_causes};
use crate::forks::Forks;
use crate::proxy::ProxyConnector;
use crate::{ClientOptions, Error, Result};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A reply is late after this margin and these round trips: its own, and two between the nodes.
const PROBE_MARGIN: Duration = Duration::from_millis(10);
const REPLY_ROUND_TRIP_COUNT: u32 = 3;
/// With `KEEPALIVE_RETRY_COUNT`, ends a connection whose peer vanished without closing it.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
const KEEPALIVE_RETRY_COUNT: u32 = 3;
pub(crate) const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A node reports any request that cannot progress within 10 seconds, so this is a broken connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A node gets as much time to rebuild this many bytes as to transfer one.
pub(crate) const REBUILD_SPEED_FACTOR: u64 = 16;
const UNKNOWN_WORK_BYTES: u64 = deltastore_model::limits::CONTENT_BYTES_MAX;
const JSON_BYTES_MAX: usize = 1 << 30;
const ERROR_BYTES_MAX: usize = 16 << 20;
const PREALLOCATION_BYTES_MAX: usize = 16 << 20;
const ESCAPED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// Returns `text` percent-encoded for a URL's path or query.
pub fn encode_url_text(text: &str) -> impl std::fmt::Display {
    utf8_percent_encode(text, ESCAPED_CHARACTERS)
}

/// A request that can be sent any number of times.
#[derive(Clone)]
pub(crate) struct Request {
    method: Method,
    target: String,
    headers: Vec<(&'static str, String)>,
    body: RequestBody,
    work_bytes: u64,
    has_unknown_work: bool,
    measures_round_trip: bool,
}

impl Request {
    pub fn new(method: Method, target: impl Into<String>) -> Self {
        Self {
            method,
            target: target.into(),
            headers: Vec::new(),
            body: Bytes::new().into(),
            work_bytes: 0,
            has_unknown_work: false,
            measures_round_trip: false,
        }
    }

    /// Returns a `GET` that a node answers from memory, so that it measures the round trip.
    pub fn for_trivial_target(target: &str) -> Self {
        Self { measures_round_trip: true, ..Self::new(Method::GET, target) }
    }

    /// Returns a request for `/v1/{resource}/{path}`.
    pub fn for_path(method: Method, resource: &str, path: &str) -> Self {
        Self::new(method, format!("/v1/{resource}/{}", encode_url_text(path)))
    }

    pub fn with_query(mut self, query: &impl Serialize) -> Self {
        let query = serde_html_form::to_string(query).expect("a query type has only flat fields");
        let separator = if self.target.contains('?') { '&' } else { '?' };
        self.target = format!("{}{separator}{query}", self.target);
        self
    }

    pub fn with_header(mut self, name: &'static str, value: impl ToString) -> Self {
        self.headers.push((name, value.to_string()));
        self
    }

    pub fn with_body(self, body: impl Into<RequestBody>) -> Self {
        Self { body: body.into(), ..self }
    }

    /// Gives the node the time to transfer `work_bytes` between sites before it replies.
    pub fn with_work_bytes(self, work_bytes: u64) -> Self {
        Self { work_bytes, ..self }
    }

    /// Gives the node the time for `UNKNOWN_WORK_BYTES` once an attempt has timed out.
    pub fn with_unknown_work(self) -> Self {
        Self { has_unknown_work: true, ..self }
    }

    pub fn with_json(self, document: &impl Serialize) -> Result<Self> {
        let body = serde_json::to_vec(document)
            .map_err(|error| ErrorCode::InvalidRequest.with_message(error.to_string()))?;
        Ok(self.with_header(CONTENT_TYPE.as_str(), "application/json").with_body(body))
    }

    pub fn get_body_size(&self) -> u64 {
        self.body.get_bytes().map_or(0, |bytes| bytes.len() as u64)
    }
}

/// A response whose body has not been read.
pub(crate) struct Response {
    pub status: StatusCode,
    retry_after: Option<Duration>,
    body: Incoming,
    endpoint: Arc<Endpoint>,
    /// A node may send the head of a reply before it does the work for the body.
    idle_timeout: Duration,
    connections: Arc<Connections>,
    _phase: Option<Phase>,
}

impl Response {
    /// Returns the next bytes of the body, or `None` at its end.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        loop {
            let frame = match tokio::time::timeout(self.idle_timeout, self.body.frame()).await {
                Ok(None) => return Ok(None),
                Ok(Some(Ok(frame))) => frame,
                Ok(Some(Err(error))) => return Err(self.create_connection_error(&error)),
                Err(_) => {
                    return Err(self.connections.record_timeout(&self.endpoint, self.idle_timeout));
                }
            };
            self.endpoint.record_reply(self.status.is_success());
            if let Ok(bytes) = frame.into_data() {
                return Ok(Some(bytes));
            }
        }
    }

    pub async fn read_body(&mut self, bytes_max: usize) -> Result<Bytes> {
        let mut body = Vec::new();
        self.read_body_into(&mut body, bytes_max).await?;
        Ok(body.into())
    }

    /// Replaces the contents of `body`, and reuses its allocation.
    pub async fn read_body_into(&mut self, body: &mut Vec<u8>, bytes_max: usize) -> Result<()> {
        let declared_size = hyper::body::Body::size_hint(&self.body).lower() as usize;
        body.clear();
        body.reserve(declared_size.min(bytes_max).min(PREALLOCATION_BYTES_MAX));
        while let Some(chunk) = self.read_chunk().await? {
            if body.len() + chunk.len() > bytes_max {
                return Err(self.create_reply_error(format!("exceeds {bytes_max} bytes")));
            }
            body.extend_from_slice(&chunk);
        }
        Ok(())
    }

    /// Parses the body; an empty one is JSON's `null`.
    pub async fn read_json<T: DeserializeOwned>(mut self) -> Result<T> {
        let body = self.read_body(JSON_BYTES_MAX).await?;
        serde_json::from_slice(if body.is_empty() { b"null" } else { &body })
            .map_err(|error| self.create_reply_error(format!("is not the expected JSON: {error}")))
    }

    pub fn create_reply_error(&self, problem: impl std::fmt::Display) -> Error {
        Error::InvalidReply(format!("the reply of url={} {problem}", self.endpoint.url))
    }

    fn create_connection_error(&self, error: &(dyn std::error::Error + 'static)) -> Error {
        let (url, cause) = (&self.endpoint.url, describe_causes(error));
        Error::Connection(format!("the reply of url={url} was cut: {cause}"))
    }

    async fn read_error(mut self) -> Error {
        let status = self.status.as_u16();
        let body = match self.read_body(ERROR_BYTES_MAX).await {
            Ok(body) => body,
            Err(error) => return error,
        };
        if let Ok(reply) = serde_json::from_slice::<ErrorReply>(&body) {
            return reply.into();
        }
        // A node's own `Retry-After` is a constant, for clients that have no backoff.
        self.retry_after.inspect(|delay| self.endpoint.record_retry_after(*delay));
        let cause = format!("url={} replied status={status}", self.endpoint.url);
        match status {
            408 | 429 => ErrorCode::Overloaded.with_message(format!("{cause}; retry later")).into(),
            413 | 414 | 431 => ErrorCode::TooLarge
                .with_message(format!("{cause}; raise the limit on requests of the gateway"))
                .into(),
            // A gateway may have forwarded the request before it failed.
            500.. => self.create_reply_error(format!("has status={status}")),
            _ => {
                Error::InvalidOptions(format!("{cause} without a deltastore error; check the URL"))
            }
        }
    }
}

/// Parses a number of seconds or an HTTP date.
fn parse_retry_after(value: &HeaderValue) -> Option<Duration> {
    let text = value.to_str().ok()?;
    if let Ok(seconds) = text.parse::<u32>() {
        return Some(Duration::from_secs(seconds.into()));
    }
    let time = jiff::fmt::rfc2822::parse(text).ok()?.timestamp();
    time.duration_since(jiff::Timestamp::now()).try_into().ok()
}

type Pool = hyper_util::client::legacy::Client<Connector, Body>;

fn create_pool(connector: &Connector) -> Pool {
    hyper_util::client::legacy::Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(POOL_IDLE_TIMEOUT)
        .build(connector.clone())
}

/// The state that does not depend on the token.
struct Connections {
    connector: Connector,
    pool: RwLock<Pool>,
    /// Whether an attempt has missed its deadline. That may have been too short, so later attempts
    /// get longer ones.
    has_timed_out: AtomicBool,
    round_trip: RoundTrip,
    has_contact: AtomicBool,
    /// The site's nodes, which a reply may name as unreachable.
    nodes: RwLock<BTreeMap<Name, Arc<Endpoint>>>,
}

impl Connections {
    /// Returns the error of an attempt at `endpoint` that made no progress for `timeout`.
    fn record_timeout(&self, endpoint: &Endpoint, timeout: Duration) -> Error {
        endpoint.record_failure();
        self.has_timed_out.store(true, Ordering::Relaxed);
        // The idle connections may lead to the same node.
        *self.pool.write() = create_pool(&self.connector);
        Error::Connection(format!("{TIMEOUT_MESSAGE} {timeout:?} at url={}", endpoint.url))
    }
}

pub(crate) struct Transport {
    connections: Arc<Connections>,
    authorization: HeaderValue,
    pub forks: Forks,
}

impl Transport {
    pub fn new(options: &ClientOptions) -> Result<Self> {
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", options.token))
            .map_err(|_| Error::InvalidOptions("the token contains a control character".into()))?;
        authorization.set_sensitive(true);
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        tcp.set_keepalive(Some(KEEPALIVE_INTERVAL));
        tcp.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
        tcp.set_keepalive_retries(Some(KEEPALIVE_RETRY_COUNT));
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(create_tls_config(options)?)
            .https_or_http()
            .enable_http1()
            .wrap_connector(ProxyConnector::new(tcp, &options.urls)?);
        let connector = Connector::new(connector);
        let pool = create_pool(&connector).into();
        let connections = Arc::new(Connections {
            connector,
            pool,
            has_timed_out: false.into(),
            round_trip: RoundTrip::default(),
            has_contact: false.into(),
            nodes: RwLock::default(),
        });
        Ok(Self { connections, authorization, forks: Forks::default() })
    }

    pub fn set_nodes(&self, nodes: BTreeMap<Name, Arc<Endpoint>>) {
        *self.connections.nodes.write() = nodes;
    }

    /// Returns whether any node has replied to this process.
    pub fn has_contact(&self) -> bool {
        self.connections.has_contact.load(Ordering::Relaxed)
    }

    /// Returns zero if it is unknown.
    pub fn get_round_trip(&self) -> Duration {
        self.connections.round_trip.get_estimate()
    }

    pub fn record_round_trip(&self, duration: Duration) {
        self.connections.round_trip.record_sample(duration);
    }

    /// Returns the silence after which a node may be slow or paused.
    pub fn get_probe_delay(&self) -> Duration {
        PROBE_MARGIN + self.get_round_trip() * REPLY_ROUND_TRIP_COUNT
    }

    /// Sends `request` once. A status other than 2xx is an error.
    pub async fn send(&self, endpoint: &Arc<Endpoint>, request: &Request) -> Result<Response> {
        let _permit = endpoint.acquire_permit(&request.method).await;
        self.send_now(endpoint, request).await
    }

    /// Like `send`, but does not wait for other requests to `endpoint`.
    pub async fn send_now(&self, endpoint: &Arc<Endpoint>, request: &Request) -> Result<Response> {
        self.send_stream(endpoint, request, request.body.open()).await
    }

    /// Sends `request` once with `body` in place of its own.
    pub async fn send_stream(
        &self,
        endpoint: &Arc<Endpoint>,
        request: &Request,
        body: Body,
    ) -> Result<Response> {
        let mut builder = hyper::Request::builder()
            .method(request.method.clone())
            .uri(format!("{}{}", endpoint.url, request.target))
            .header(AUTHORIZATION, self.authorization.clone());
        if let Some(ids) = self.forks.format_header() {
            builder = builder.header(header::FORK, ids);
        }
        let context = JobContext::get_current();
        if let total_size @ 1.. = context.get_size() {
            builder = builder.header(header::TOTAL_SIZE, total_size);
        }
        if let Some(trace_id) = context.trace_id {
            builder = builder.header(header::TRACE, trace_id.get());
        }
        for (name, value) in &request.headers {
            builder = builder.header(*name, value);
        }
        let mut message = builder.body(body).map_err(|error| {
            ErrorCode::InvalidRequest.with_message(format!("cannot build the request: {error}"))
        })?;
        let connection = request.measures_round_trip.then(|| capture_connection(&mut message));
        let wait_for_connection = async {
            connection?.wait_for_connection_metadata().await;
            Some(Instant::now())
        };
        let exchange =
            self.exchange_message(endpoint, message, request.work_bytes, request.has_unknown_work);
        let ((_, response), connection_time) =
            tokio::try_join!(exchange, wait_for_connection.map(Ok))?;
        if let Some(time) = connection_time {
            self.record_round_trip(time.elapsed());
        }
        if response.status.is_success() {
            Ok(response)
        } else {
            Err(self.forks.add_remedy(response.read_error().await))
        }
    }

    /// Sends `message` once, and returns a reply of any status with its headers.
    async fn exchange_message(
        &self,
        endpoint: &Arc<Endpoint>,
        message: hyper::Request<Body>,
        work_bytes: u64,
        has_unknown_work: bool,
    ) -> Result<(HeaderMap, Response)> {
        let (parts, body) = message.into_parts();
        let phase = Phase::start("request", || format!("{} {}", parts.method, parts.uri.path()));
        let has_timed_out = self.connections.has_timed_out.load(Ordering::Relaxed);
        let unknown_bytes = if has_timed_out && has_unknown_work { UNKNOWN_WORK_BYTES } else { 0 };
        let (deadline, body) =
            ReplyDeadline::observe_body(body, work_bytes + unknown_bytes, has_timed_out);
        let message = hyper::Request::from_parts(parts, body);
        let start_time = Instant::now();
        let exchange = self.connections.pool.read().request(message);
        let reply = tokio::select! {
            biased;
            reply = exchange => reply,
            timeout = deadline.wait_until_expired() => {
                return Err(self.connections.record_timeout(endpoint, timeout));
            }
        };
        let reply = reply.map_err(|error| {
            endpoint.record_failure();
            let (url, cause) = (
                &endpoint.url,
                describe_causes(std::error::Error::source(&error).unwrap_or(&error)),
            );
            if error.is_connect() {
                Error::Unreachable(format!(
                    "cannot connect to url={url}: {cause}; check the node, the URL and the CA file"
                ))
            } else {
                Error::Connection(format!("the connection to url={url} broke: {cause}"))
            }
        })?;
        endpoint.record_reply(reply.status().is_success());
        self.connections.round_trip.record_bound(start_time.elapsed());
        self.connections.has_contact.store(true, Ordering::Relaxed);
        let (head, body) = reply.into_parts();
        if let Some(id) =
            head.headers.get(header::FORK).and_then(|id| id.to_str().ok()?.parse().ok())
        {
            self.forks.record_id(id);
        }
        let record_nodes = |header_name, record: fn(&Endpoint)| {
            if let Some(Ok(names)) = head.headers.get(header_name).map(HeaderValue::to_str) {
                let nodes = self.connections.nodes.read();
                let endpoints = names.split(',').filter_map(|name| nodes.get(name.trim()));
                endpoints.for_each(|endpoint| record(endpoint));
            }
        };
        record_nodes(header::UNREACHABLE, Endpoint::record_unreachable);
        record_nodes(header::SLOW, Endpoint::record_slowness);
        let response = Response {
            status: head.status,
            retry_after: head.headers.get(RETRY_AFTER).and_then(parse_retry_after),
            body,
            endpoint: endpoint.clone(),
            idle_timeout: compute_timeout(unknown_bytes),
            connections: self.connections.clone(),
            _phase: phase,
        };
        Ok((head.headers, response))
    }
}

#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange; see docs/contributor/transport.md"
)]
fn create_tls_config(options: &ClientOptions) -> Result<rustls::ClientConfig> {
    let mut roots = rustls::RootCertStore::empty();
    if let Some(pem) = &options.ca_certificate_pem {
        let pem = pem.trim_start_matches('\u{feff}').as_bytes();
        let certificates = CertificateDer::pem_slice_iter(pem).filter_map(|item| item.ok());
        if roots.add_parsable_certificates(certificates).0 == 0 {
            return Err(Error::InvalidOptions("the CA file holds no PEM certificate".into()));
        }
    } else if options.urls.iter().any(|url| url.starts_with("https:")) {
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    }
    let mut provider = rustls::crypto::ring::default_provider();
    // Nodes refuse the default first group, P-384, which would cost a round trip.
    provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
    let builder = rustls::ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .expect("ring supports the default protocol versions");
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}

/// Returns `url` without a trailing slash, if a token may be sent to it.
pub(crate) fn check_url(url: &str) -> Result<String> {
    let refuse = |problem: &str| Err(Error::InvalidOptions(format!("url={url:?} {problem}")));
    let uri = url.parse::<Uri>().unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback =
        host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback());
    match uri.scheme_str() {
        Some("http") if !is_loopback => refuse("would send the token unencrypted; use https"),
        Some("http" | "https") if uri.query().is_none() => Ok(url.trim_end_matches('/').into()),
        _ => refuse("is not a base URL such as https://node1.example.com:7400"),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn request_states_the_size_of_its_context() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let transport =
            Transport::new(&ClientOptions::new(vec![url.clone()], String::new())).unwrap();
        let (endpoint, request) = (Endpoint::new(url, None), Request::new(Method::GET, "/"));
        let read_head = async {
            let (mut stream, mut head) = (listener.accept().await.unwrap().0, String::new());
            while !head.ends_with("\r\n\r\n") {
                head.push(stream.read_u8().await.unwrap().into());
            }
            head
        };
        let context = JobContext::get_current();
        context.raise_size(5000);
        let send = context.run_async(transport.send(&endpoint, &request));
        assert!(tokio::join!(send, read_head).1.contains("deltastore-total-size: 5000\r\n"));
    }

    #[tokio::test]
    async fn reply_with_unknown_work_may_pause_after_one_timeout() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let transport =
            Transport::new(&ClientOptions::new(vec![url.clone()], String::new())).unwrap();
        let (endpoint, request) = (Endpoint::new(url, None), Request::new(Method::GET, "/"));
        let read = request.clone().with_unknown_work();
        for (request, expects_timeout) in [(&read, true), (&read, false), (&request, true)] {
            let send_head = async {
                let (mut stream, _) = listener.accept().await.unwrap();
                stream.read_u8().await.unwrap();
                stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n").await.unwrap();
                stream
            };
            let (response, _stream) = tokio::join!(transport.send(&endpoint, request), send_head);
            let mut response = response.unwrap();
            tokio::time::pause();
            let result = tokio::time::timeout(20 * IDLE_TIMEOUT, response.read_chunk()).await;
            tokio::time::resume();
            let is_timeout = result.ok().map(|chunk| chunk.unwrap_err().is_timeout());
            assert_eq!(is_timeout, expects_timeout.then_some(true));
        }
    }

    #[test]
    fn only_loopback_urls_may_use_http() {
        for url in ["http://127.0.0.1:1", "http://[::1]:1", "http://localhost", "https://a.test"] {
            assert_eq!(check_url(&format!("{url}/")).unwrap(), url);
        }
        for url in ["http://a.test", "http://127.0.0.1.a.test", "a.test:1", "ftp://a.test", ""] {
            assert!(matches!(check_url(url), Err(Error::InvalidOptions(_))), "{url}");
        }
    }

    #[test]
    fn paths_and_parameters_stay_text() {
        let request = Request::for_path(Method::GET, "log", "a/b?#%é").with_query(&[("c", "&=+")]);
        assert_eq!(request.target, "/v1/log/a/b%3F%23%25%C3%A9?c=%26%3D%2B");
    }
}
