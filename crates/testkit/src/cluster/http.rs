//! Single HTTP requests, without retries.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::http::request::Builder;
use hyper::{Response, StatusCode};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Above the 10 s within which a node must answer a request that cannot progress.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// The timeout grows with the content at this rate.
const TIMEOUT_BYTES_PER_S: f64 = 2e6;
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');

pub fn encode_path(path: &str) -> PercentEncode<'_> {
    utf8_percent_encode(path, ESCAPED)
}

/// An error reply of the API, or one of the conditions that the constants name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    #[serde(rename = "error")]
    pub code: String,
    pub message: String,
}

impl Failure {
    /// The request was not sent.
    pub const NOT_CONNECTED: &str = "not_connected";
    /// The connection ended before the reply did.
    pub const DISCONNECTED: &str = "disconnected";
    pub const TIMEOUT: &str = "timeout";
    pub const MALFORMED_REPLY: &str = "malformed_reply";
    /// The reply contradicts what was saved.
    pub const WRONG_ANSWER: &str = "wrong_answer";
    /// The generator had too many requests in flight to start another.
    pub const BACKLOG: &str = "backlog";
    /// A command-line process ended with a status other than 0.
    pub const COMMAND_FAILED: &str = "command_failed";

    pub fn new(code: &str, message: impl ToString) -> Self {
        Self { code: code.into(), message: message.to_string() }
    }

    /// Returns whether a save with this failure may become a version.
    pub fn is_outcome_unknown(&self) -> bool {
        [Self::DISCONNECTED, Self::TIMEOUT, "outcome_unknown"].contains(&self.code.as_str())
    }

    /// Returns whether a fault or an overload can cause this failure.
    pub fn is_transient(&self) -> bool {
        let codes = [Self::NOT_CONNECTED, "insufficient_sites", "unavailable", "overloaded"];
        self.is_outcome_unknown() || codes.contains(&self.code.as_str())
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Failure {}

impl From<hyper::Error> for Failure {
    fn from(error: hyper::Error) -> Self {
        Self::new(Self::DISCONNECTED, format!("{error:?}"))
    }
}

pub(super) struct HttpClient {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    authorization: HeaderValue,
}

impl HttpClient {
    pub fn new(token: &str, ca_file: Option<&Path>) -> Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        if let Some(path) = ca_file {
            let certificates = CertificateDer::pem_file_iter(path);
            for certificate in certificates.with_context(|| format!("ca_file={path:?}"))? {
                roots.add(certificate?)?;
            }
        }
        #[allow(deprecated, reason = "the nodes use ring too")]
        let mut provider = rustls::crypto::ring::default_provider();
        // Nodes refuse the default first group, P-384, which would cost a round trip.
        provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
        let tls = rustls::ClientConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        tcp.enforce_http(false);
        let connector = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(POOL_IDLE_TIMEOUT)
            .build(connector.enable_http1().wrap_connector(tcp));
        Ok(Self { client, authorization: format!("Bearer {token}").try_into()? })
    }

    /// Sends a request and passes a successful response to `receive`. The timeout covers both, and
    /// allows for `content_bytes` in either direction.
    pub async fn send_request<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        request: Builder,
        body: Bytes,
        content_bytes: u64,
        receive: impl FnOnce(Response<Incoming>) -> F,
    ) -> Result<T, Failure> {
        let request = request.header(AUTHORIZATION, &self.authorization).body(Full::new(body));
        let request = request.map_err(|error| Failure::new("invalid_url", error))?;
        let exchange = async {
            let response = self.client.request(request).await.map_err(|error| {
                let code = match error.is_connect() {
                    true => Failure::NOT_CONNECTED,
                    false => Failure::DISCONNECTED,
                };
                Failure::new(code, format!("{error:?}"))
            })?;
            match response.status().is_success() {
                true => receive(response).await,
                false => Err(receive_json(response).await?),
            }
        };
        let timeout =
            REQUEST_TIMEOUT + Duration::from_secs_f64(content_bytes as f64 / TIMEOUT_BYTES_PER_S);
        let result = tokio::time::timeout(timeout, exchange).await;
        result.unwrap_or_else(|_| Err(Failure::new(Failure::TIMEOUT, format!("{timeout:?}"))))
    }
}

pub(super) async fn receive_json<T: DeserializeOwned>(
    response: Response<Incoming>,
) -> Result<T, Failure> {
    let status: StatusCode = response.status();
    let body = response.into_body().collect().await?.to_bytes();
    serde_json::from_slice(&body).map_err(|error| {
        let text = String::from_utf8_lossy(&body[..body.len().min(200)]);
        Failure::new(Failure::MALFORMED_REPLY, format!("status={status} body={text:?}: {error}"))
    })
}
