//! Connection settings and progress callbacks.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone)]
pub struct ClientOptions {
    /// Base URLs of one or more nodes of one site. Only a loopback host may use `http`.
    pub urls: Vec<String>,
    pub token: String,
    /// The cluster's CA certificate. With `None`, the system's CAs are trusted.
    pub ca_certificate_pem: Option<String>,
    /// How long a request is repeated after its first failure.
    pub retry_timeout: Duration,
    /// Whether to learn the site's other nodes and send each request straight to its holder. Turn
    /// it off when `urls` name a proxy that must not be bypassed.
    pub discovers_nodes: bool,
    /// Where the discovered nodes, and which of them have failed, are kept for later
    /// processes. The token is sent to them, so only this user may be able to write to it.
    pub layout_directory: Option<PathBuf>,
}

impl ClientOptions {
    pub fn new(urls: Vec<String>, token: String) -> Self {
        let retry_timeout = Duration::from_secs(15);
        Self {
            urls,
            token,
            ca_certificate_pem: None,
            retry_timeout,
            discovers_nodes: true,
            layout_directory: None,
        }
    }
}

/// A callback that receives increments of the logical bytes transferred. The default is silent.
#[derive(Clone, Default)]
pub struct Progress(Option<Arc<dyn Fn(u64) + Send + Sync>>);

impl Progress {
    pub fn new(callback: impl Fn(u64) + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(callback)))
    }

    pub fn add_bytes(&self, byte_count: u64) {
        if let Some(callback) = &self.0 {
            callback(byte_count);
        }
    }
}
