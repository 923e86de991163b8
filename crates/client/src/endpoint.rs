//! A node's URL, and what this client knows of its liveness.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::Method;
use parking_lot::Mutex;

use crate::transport::{Request, Transport};

/// A node that is silent for this long during a request is probed.
const PROBE_DELAY: Duration = Duration::from_millis(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after a failed probe, which limits the connection attempts to a dead node.
const PROBE_RETRY_DELAY: Duration = Duration::from_millis(250);
const PROBE_TARGET: &str = "/healthz";

#[derive(Default)]
struct Liveness {
    last_reply_time: Option<Instant>,
    is_suspect: bool,
    is_probing: bool,
}

pub(crate) struct Endpoint {
    pub url: String,
    liveness: Mutex<Liveness>,
}

impl Endpoint {
    pub fn new(url: String) -> Arc<Self> {
        Arc::new(Self { url, liveness: Mutex::default() })
    }

    pub fn record_reply(&self) {
        let mut liveness = self.liveness.lock();
        liveness.last_reply_time = Some(Instant::now());
        liveness.is_suspect = false;
    }

    pub fn record_failure(&self) {
        self.liveness.lock().is_suspect = true;
    }

    /// Returns whether the node failed or stalled, and has not replied since.
    pub fn is_suspect(&self) -> bool {
        self.liveness.lock().is_suspect
    }

    pub fn has_replied_within(&self, duration: Duration) -> bool {
        self.liveness.lock().last_reply_time.is_some_and(|time| time.elapsed() <= duration)
    }

    /// Sends a trivial request in the background, unless one is in flight.
    pub fn start_probe(self: &Arc<Self>, transport: &Arc<Transport>) {
        if std::mem::replace(&mut self.liveness.lock().is_probing, true) {
            return;
        }
        let (endpoint, transport) = (self.clone(), transport.clone());
        tokio::spawn(async move {
            let request = Request::new(Method::GET, PROBE_TARGET);
            // The transport records any reply, and reading its body keeps the connection pooled.
            let exchange =
                async { transport.send(&endpoint, &request).await?.read_body(4096).await };
            let _ = tokio::time::timeout(PROBE_TIMEOUT, exchange).await;
            if endpoint.is_suspect() {
                tokio::time::sleep(PROBE_RETRY_DELAY).await;
            }
            endpoint.liveness.lock().is_probing = false;
        });
    }

    /// Returns once the node has left a probe unanswered for `timeout`. A slow request to a live
    /// node is thus never duplicated, while a paused node is detected whatever the request's size.
    pub async fn wait_until_stalled(
        self: &Arc<Self>,
        transport: &Arc<Transport>,
        timeout: Duration,
    ) {
        loop {
            tokio::time::sleep(PROBE_DELAY).await;
            if self.has_replied_within(PROBE_DELAY) {
                continue;
            }
            let probe_time = Instant::now();
            self.start_probe(transport);
            tokio::time::sleep(timeout).await;
            if !self.has_replied_within(probe_time.elapsed()) {
                return self.record_failure();
            }
        }
    }
}
