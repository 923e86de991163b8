//! A node's URL, and what this client knows of its liveness.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::Method;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::transport::{Request, Transport};

/// A node that is silent for this long during a request is probed.
const PROBE_DELAY: Duration = Duration::from_millis(10);
/// A request that has waited long looks at its node less often. Otherwise the timers of a backlog
/// of requests would take the processor time that is needed to complete them.
const CHECK_INTERVAL_MAX: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after a failed probe, which limits the connection attempts to a dead node.
const PROBE_RETRY_DELAY: Duration = Duration::from_millis(250);
const PROBE_TARGET: &str = "/healthz";
/// The reads, and the other requests, that await one node's reply. Each needs a connection, so
/// without a limit every delay of the node would be followed by a burst of handshakes.
const REQUEST_COUNT_MAX: usize = 128;

#[derive(Default)]
struct Liveness {
    last_reply_time: Option<Instant>,
    /// When a request first found the node silent since that reply.
    silence_time: Option<Instant>,
    is_suspect: bool,
    is_probing: bool,
}

pub(crate) struct Endpoint {
    pub url: String,
    liveness: Mutex<Liveness>,
    /// Apart, so that saves that wait for another site do not hold up reads.
    read_permits: Semaphore,
    other_permits: Semaphore,
}

impl Endpoint {
    pub fn new(url: String) -> Arc<Self> {
        let [read_permits, other_permits] = [REQUEST_COUNT_MAX; 2].map(Semaphore::new);
        Arc::new(Self { url, liveness: Mutex::default(), read_permits, other_permits })
    }

    pub async fn acquire_permit(&self, method: &Method) -> SemaphorePermit<'_> {
        let permits = if method == Method::GET { &self.read_permits } else { &self.other_permits };
        permits.acquire().await.expect("the semaphore is never closed")
    }

    /// A node that replies with an error, for example while it catches up, stays suspect.
    pub fn record_reply(&self, is_success: bool) {
        let mut liveness = self.liveness.lock();
        (liveness.last_reply_time, liveness.silence_time) = (Some(Instant::now()), None);
        liveness.is_suspect &= !is_success;
    }

    pub fn record_failure(&self) {
        self.liveness.lock().is_suspect = true;
    }

    /// Returns whether the node failed or stalled, and has not served a request since.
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
                async { transport.send_now(&endpoint, &request).await?.read_body(4096).await };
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
        let start_time = Instant::now();
        loop {
            let interval = (start_time.elapsed() / 2).clamp(PROBE_DELAY, CHECK_INTERVAL_MAX);
            tokio::time::sleep(interval).await;
            let Some(silence_time) = self.record_silence() else { continue };
            self.start_probe(transport);
            tokio::time::sleep_until((silence_time + timeout).into()).await;
            if self.liveness.lock().silence_time == Some(silence_time) {
                return self.record_failure();
            }
        }
    }

    /// Returns when the node was first found silent, unless it has just replied. All requests share
    /// that time, so those that began later are hedged together with the first.
    fn record_silence(&self) -> Option<Instant> {
        let mut liveness = self.liveness.lock();
        let has_replied =
            liveness.last_reply_time.is_some_and(|time| time.elapsed() <= PROBE_DELAY);
        (!has_replied).then(|| *liveness.silence_time.get_or_insert_with(Instant::now))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_a_success_ends_a_suspicion() {
        let endpoint = Endpoint::new(String::new());
        endpoint.record_reply(false);
        assert!(!endpoint.is_suspect());
        endpoint.record_failure();
        for is_success in [false, true] {
            endpoint.record_reply(is_success);
            assert_eq!(endpoint.is_suspect(), !is_success);
        }
    }

    #[test]
    fn requests_share_the_start_of_a_silence_until_a_reply() {
        let endpoint = Endpoint::new(String::new());
        let silence_time = endpoint.record_silence();
        assert!(silence_time.is_some() && endpoint.record_silence() == silence_time);
        endpoint.record_reply(false);
        assert_eq!(endpoint.liveness.lock().silence_time, None);
    }

    #[tokio::test]
    async fn saves_at_their_limit_do_not_hold_up_reads() {
        let endpoint = Endpoint::new(String::new());
        let acquire_permit =
            |method| tokio::task::unconstrained(endpoint.acquire_permit(method)).now_or_never();
        let mut permits = Vec::from_iter(std::iter::from_fn(|| acquire_permit(&Method::PUT)));
        assert_eq!(permits.len(), REQUEST_COUNT_MAX);
        assert!(acquire_permit(&Method::GET).is_some());
        permits.pop();
        assert!(acquire_permit(&Method::POST).is_some());
    }
}
