//! TCP connections, through the HTTP proxy that `HTTPS_PROXY` and `NO_PROXY` select.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use hyper::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::Matcher;
use tower_service::Service;

use crate::error::describe_causes;
use crate::{Error, Result};

const TUNNEL_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the variable `name` in lower case, even if that is empty, or else in upper case, as Python does.
fn get_variable(name: &str) -> String {
    let value = std::env::var(name.to_lowercase()).or_else(|_| std::env::var(name));
    value.unwrap_or_default().trim().to_owned()
}

/// An `http` URL is a loopback one, and never uses a proxy, which would see the token.
#[derive(Clone)]
pub(crate) struct ProxyConnector {
    tcp: HttpConnector,
    matcher: Arc<Matcher>,
}

impl ProxyConnector {
    /// Fails if one of `urls` needs a proxy that is not an HTTP proxy.
    pub fn new(tcp: HttpConnector, urls: &[String]) -> Result<Self> {
        let create_matcher = |proxy_url: &str| {
            // The host follows the last `@`, and `Matcher` splits at the first.
            let proxy_url =
                proxy_url.replacen('@', "%40", proxy_url.matches('@').count().saturating_sub(1));
            let exclusions = get_variable("NO_PROXY").replace(',', " ");
            // `Matcher` would compare the asterisk of `*.DOMAIN` literally.
            let entries = exclusions
                .split_whitespace()
                .map(|entry| entry.strip_prefix("*.").unwrap_or(entry));
            let exclusions = Vec::from_iter(entries).join(",");
            Matcher::builder().https(proxy_url).no(exclusions).build_lossy()
        };
        let matcher = create_matcher(&get_variable("HTTPS_PROXY"));
        let valid_matcher = create_matcher("http://proxy");
        let lacks_proxy = |uri: Uri| {
            let proxy = matcher.intercept(&uri);
            valid_matcher.intercept(&uri).is_some()
                && proxy.is_none_or(|proxy| proxy.uri().scheme_str() != Some("http"))
        };
        let mut uris = urls.iter().filter_map(|url| url.parse().ok());
        if !get_variable("HTTPS_PROXY").is_empty() && uris.any(lacks_proxy) {
            // The value may contain a password.
            let message = "HTTPS_PROXY is not of the form http://[USER:PASSWORD@]HOST:PORT";
            return Err(Error::InvalidOptions(message.into()));
        }
        Ok(Self { tcp, matcher: Arc::new(matcher) })
    }
}

impl Service<Uri> for ProxyConnector {
    type Response = <HttpConnector as Service<Uri>>::Response;
    type Error = Box<dyn std::error::Error + Send + Sync>;
    type Future = BoxFuture<'static, std::result::Result<Self::Response, Self::Error>>;

    /// `HttpConnector` is always ready.
    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<std::result::Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (mut tcp, proxy) = (self.tcp.clone(), self.matcher.intercept(&uri));
        Box::pin(async move {
            let Some(proxy) = proxy else { return Ok(tcp.call(uri).await?) };
            let mut tunnel = Tunnel::new(proxy.uri().clone(), tcp);
            if let Some(credentials) = proxy.basic_auth() {
                tunnel = tunnel.with_auth(credentials.clone());
            }
            let cause = match tokio::time::timeout(TUNNEL_TIMEOUT, tunnel.call(uri)).await {
                Ok(Ok(stream)) => return Ok(stream),
                Ok(Err(error)) => describe_causes(&error),
                Err(_) => format!("no tunnel within {TUNNEL_TIMEOUT:?}"),
            };
            Err(format!("HTTPS_PROXY={}: {cause}", proxy.uri()).into())
        })
    }
}
