//! A node's URL, and what this client knows of its liveness.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hyper::Method;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::routing::{LayoutFile, SuspectFile};
use crate::transport::{Request, Transport};

/// The TCP and TLS handshakes.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 2;
/// The pause between two attempts to confirm a silence.
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_millis(10);
/// A request that has waited long looks at its node less often. Otherwise the timers of a backlog
/// of requests would take the processor time that is needed to complete them.
const CHECK_INTERVAL_MAX: Duration = Duration::from_millis(250);
/// After this time another probe may start.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// On a congested link a probe takes longer, and its reply still counts up to this time.
const LATE_PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// A silence is confirmed once another node has answered this many probes in series. That exceeds
/// the round trips of a probe on a new connection, through a proxy too.
const CONTROL_PROBE_COUNT: usize = 12;
/// The probes that the silent node gets meanwhile, because a congested link loses packets.
const REPEATED_PROBE_COUNT: usize = 5;
/// The other nodes among which the first to answer takes the control probes.
const CONTROL_NODE_COUNT: usize = 3;
/// The pause after a failed probe, which limits the connection attempts to a dead node.
const PROBE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A node that has replied within this time is not suspected on the report of another.
const REPORT_AGE_MAX: Duration = Duration::from_secs(2);
/// How long a node counts as slow after the last reply that said so.
const SLOWNESS_DURATION: Duration = Duration::from_secs(2);
const PROBE_TARGET: &str = "/healthz";
/// The reads, and the other requests, that await one node's reply. Each needs a connection, so
/// without a limit every delay of the node would be followed by a burst of handshakes.
const REQUEST_COUNT_MAX: usize = 128;

#[derive(Default)]
struct Liveness {
    last_reply_time: Option<Instant>,
    has_handshake: bool,
    /// When a request first found the node silent since that reply.
    silence_time: Option<Instant>,
    is_suspect: bool,
    is_probing: bool,
    /// When a reply last named the node as slow.
    slowness_time: Option<Instant>,
    /// The time that the last `Retry-After` of a gateway named.
    retry_time: Option<Instant>,
}

pub(crate) struct Endpoint {
    pub url: String,
    liveness: Mutex<Liveness>,
    suspect_file: Option<SuspectFile>,
    /// The start of the last silence that `confirm_silence` attributed to the node.
    confirmed_silence_time: tokio::sync::Mutex<Option<Instant>>,
    /// Apart, so that saves that wait for another site do not hold up reads.
    read_permits: Semaphore,
    other_permits: Semaphore,
}

impl Endpoint {
    /// The processes with the same `layout_file` share their suspicion of the node.
    pub fn new(url: String, layout_file: Option<&LayoutFile>) -> Arc<Self> {
        let suspect_file = layout_file.map(|file| file.get_suspect_file(&url));
        let is_suspect = suspect_file.as_ref().is_some_and(SuspectFile::exists);
        Arc::new(Self {
            url,
            liveness: Liveness { is_suspect, ..Liveness::default() }.into(),
            suspect_file,
            confirmed_silence_time: Default::default(),
            read_permits: Semaphore::new(REQUEST_COUNT_MAX),
            other_permits: Semaphore::new(REQUEST_COUNT_MAX),
        })
    }

    fn set_suspect(&self, liveness: &mut Liveness, is_suspect: bool) {
        if std::mem::replace(&mut liveness.is_suspect, is_suspect) != is_suspect
            && let Some(file) = &self.suspect_file
        {
            // After a failure, the next process finds out by itself.
            let _ = if is_suspect { file.create() } else { file.remove() };
        }
    }

    pub async fn acquire_permit(&self, method: &Method) -> SemaphorePermit<'_> {
        let permits = if method == Method::GET { &self.read_permits } else { &self.other_permits };
        permits.acquire().await.expect("the semaphore is never closed")
    }

    /// A node that replies with an error, for example while it catches up, stays suspect.
    pub fn record_reply(&self, is_success: bool) {
        let mut liveness = self.liveness.lock();
        (liveness.last_reply_time, liveness.silence_time) = (Some(Instant::now()), None);
        if is_success {
            self.set_suspect(&mut liveness, false);
        }
    }

    pub fn record_handshake(&self) {
        self.liveness.lock().has_handshake = true;
    }

    /// Returns whether the node has completed a handshake or replied in this process.
    pub fn has_connected(&self) -> bool {
        let liveness = self.liveness.lock();
        liveness.has_handshake || liveness.last_reply_time.is_some()
    }

    pub fn record_failure(&self) {
        self.set_suspect(&mut self.liveness.lock(), true);
    }

    /// Records that the node does not answer another node.
    pub fn record_unreachable(&self) {
        if !self.has_replied_within(REPORT_AGE_MAX) {
            self.record_failure();
        }
    }

    pub fn record_slowness(&self) {
        self.liveness.lock().slowness_time = Some(Instant::now());
    }

    /// Returns whether the site has lately moved the node's work to others, although it answers.
    pub fn is_slow(&self) -> bool {
        self.liveness.lock().slowness_time.is_some_and(|time| time.elapsed() < SLOWNESS_DURATION)
    }

    pub fn record_retry_after(&self, delay: Duration) {
        self.liveness.lock().retry_time = Some(Instant::now() + delay);
    }

    pub fn get_retry_time(&self) -> Option<Instant> {
        self.liveness.lock().retry_time
    }

    /// Returns whether the node failed, stalled or was reported, and has not served a request since.
    pub fn is_suspect(&self) -> bool {
        self.liveness.lock().is_suspect
    }

    pub fn has_replied_within(&self, duration: Duration) -> bool {
        self.liveness.lock().last_reply_time.is_some_and(|time| time.elapsed() <= duration)
    }

    /// Sends a trivial request in the background. The future, which may be dropped, tells whether
    /// the node replied within `PROBE_TIMEOUT`.
    fn send_probe(
        self: &Arc<Self>,
        transport: &Arc<Transport>,
    ) -> impl Future<Output = bool> + use<> {
        let (endpoint, transport, start_time) = (self.clone(), transport.clone(), Instant::now());
        let task = tokio::spawn(async move {
            let request = Request::for_trivial_target(PROBE_TARGET);
            // The transport records any reply, and reading its body keeps the connection pooled.
            let exchange =
                async { transport.send_now(&endpoint, &request).await?.read_body(4096).await };
            let _ = tokio::time::timeout(LATE_PROBE_TIMEOUT, exchange).await;
            endpoint.has_replied_within(start_time.elapsed())
        });
        async { matches!(tokio::time::timeout(PROBE_TIMEOUT, task).await, Ok(Ok(true))) }
    }

    /// Sends a probe, unless one is in flight.
    pub fn start_probe(self: &Arc<Self>, transport: &Arc<Transport>) {
        if std::mem::replace(&mut self.liveness.lock().is_probing, true) {
            return;
        }
        let (endpoint, probe) = (self.clone(), self.send_probe(transport));
        tokio::spawn(async move {
            probe.await;
            if endpoint.is_suspect() {
                tokio::time::sleep(PROBE_RETRY_DELAY).await;
            }
            endpoint.liveness.lock().is_probing = false;
        });
    }

    /// Returns the start of a silence in which the node has left a probe unanswered for `timeout`.
    /// A slow request to a live node is thus never duplicated, while a paused node is detected
    /// whatever the request's size.
    pub async fn wait_until_silent(
        self: &Arc<Self>,
        transport: &Arc<Transport>,
        timeout: Duration,
    ) -> Instant {
        let start_time = tokio::time::Instant::now();
        // The first request to a node includes the handshakes, and its probe would need its own.
        if !self.has_connected() {
            tokio::time::sleep(transport.get_round_trip() * HANDSHAKE_ROUND_TRIP_COUNT).await;
        }
        loop {
            let delay = transport.get_probe_delay();
            tokio::time::sleep((start_time.elapsed() / 2).min(CHECK_INTERVAL_MAX).max(delay)).await;
            let Some(silence_time) = self.record_silence(delay) else { continue };
            self.start_probe(transport);
            tokio::time::sleep_until((silence_time + timeout).into()).await;
            if self.is_silent_since(silence_time) {
                return silence_time;
            }
        }
    }

    /// Returns the start of a silence of `timeout`, if `other` then reports the node as unreachable.
    /// So the first request after a failure does not wait until this process has confirmed it.
    pub async fn find_reported_silence(
        self: &Arc<Self>,
        transport: &Arc<Transport>,
        timeout: Duration,
        other: &Arc<Endpoint>,
    ) -> Option<Instant> {
        if self.is_suspect() || self.has_replied_within(REPORT_AGE_MAX) {
            return None;
        }
        let silence_time = self.wait_until_silent(transport, timeout).await;
        if !self.is_suspect() {
            // The reply names the unreachable nodes, which only a user may know.
            let request = crate::client::create_grant_request();
            // Reading the body keeps the connection for the next attempt.
            transport.send_now(other, &request).await.ok()?.read_body(1 << 20).await.ok()?;
        }
        (self.is_suspect() && self.is_silent_since(silence_time)).then_some(silence_time)
    }

    pub fn is_silent_since(&self, silence_time: Instant) -> bool {
        self.liveness.lock().silence_time == Some(silence_time)
    }

    /// Returns once the node replies, or has stayed silent while one of `others` kept answering. A
    /// client that fills its own link delays the probes of all nodes alike, and a hedge would only
    /// take bandwidth from the first attempt.
    pub async fn confirm_silence(
        self: &Arc<Self>,
        transport: &Arc<Transport>,
        silence_time: Instant,
        others: &[Arc<Endpoint>],
    ) {
        let mut confirmed_silence_time = self.confirmed_silence_time.lock().await;
        for candidates in others.chunks(CONTROL_NODE_COUNT).cycle() {
            if !self.is_silent_since(silence_time) || *confirmed_silence_time == Some(silence_time)
            {
                break;
            }
            if self.compare_probes(transport, silence_time, candidates).await {
                *confirmed_silence_time = Some(silence_time);
            } else {
                tokio::time::sleep(CONFIRMATION_RETRY_DELAY).await;
            }
        }
    }

    /// Returns whether one of `candidates` answered all control probes during the silence.
    async fn compare_probes(
        self: &Arc<Self>,
        transport: &Arc<Transport>,
        silence_time: Instant,
        candidates: &[Arc<Endpoint>],
    ) -> bool {
        let mut probes = FuturesUnordered::new();
        for candidate in candidates {
            probes.push(async move { (candidate, candidate.send_probe(transport).await) });
        }
        let control = loop {
            match probes.next().await {
                Some((candidate, true)) => break candidate,
                Some(_) => {}
                None => return false,
            }
        };
        for index in 0..CONTROL_PROBE_COUNT {
            if index < REPEATED_PROBE_COUNT && self.is_silent_since(silence_time) {
                drop(self.send_probe(transport));
            }
            if !self.is_silent_since(silence_time) || !control.send_probe(transport).await {
                return false;
            }
        }
        true
    }

    /// Returns when the node was first found silent, unless it has replied within `delay`. All requests
    /// share that time, so those that began later are hedged together with the first.
    fn record_silence(&self, delay: Duration) -> Option<Instant> {
        let mut liveness = self.liveness.lock();
        let has_replied = liveness.last_reply_time.is_some_and(|time| time.elapsed() <= delay);
        (!has_replied).then(|| *liveness.silence_time.get_or_insert_with(Instant::now))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_a_success_ends_a_suspicion() {
        let endpoint = Endpoint::new(String::new(), None);
        endpoint.record_reply(false);
        assert!(!endpoint.is_suspect());
        endpoint.record_failure();
        for is_success in [false, true] {
            endpoint.record_reply(is_success);
            assert_eq!(endpoint.is_suspect(), !is_success);
        }
    }

    #[test]
    fn later_processes_inherit_a_suspicion_until_a_success() {
        let directory = tempfile::tempdir().unwrap();
        let options = crate::ClientOptions::new(Vec::new(), String::new());
        let file = LayoutFile::new(&directory.path().join("absent"), &options);
        let create_endpoint = |url: &str| Endpoint::new(url.into(), Some(&file));
        create_endpoint("a1").record_unreachable();
        assert_eq!(["a1", "a2"].map(|url| create_endpoint(url).is_suspect()), [true, false]);
        let endpoint = create_endpoint("a1");
        endpoint.record_reply(true);
        endpoint.record_unreachable();
        assert!(!create_endpoint("a1").is_suspect());
    }

    #[test]
    fn requests_share_the_start_of_a_silence_until_a_reply() {
        let endpoint = Endpoint::new(String::new(), None);
        let silence_time = endpoint.record_silence(Duration::ZERO);
        assert!(silence_time.is_some() && endpoint.record_silence(Duration::ZERO) == silence_time);
        endpoint.record_reply(false);
        assert_eq!(endpoint.liveness.lock().silence_time, None);
    }

    #[tokio::test(start_paused = true)]
    async fn probe_waits_for_the_round_trips_of_a_request() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        for (has_connected, delay_ms) in [(true, 28), (false, 40)] {
            let options = crate::ClientOptions::new(Vec::new(), String::new());
            let transport = Arc::new(Transport::new(&options).unwrap());
            transport.record_round_trip(Duration::from_millis(6));
            let endpoint = Endpoint::new(url.clone(), None);
            endpoint.liveness.lock().has_handshake = has_connected;
            let mut wait =
                Box::pin(endpoint.wait_until_silent(&transport, Duration::from_secs(600)));
            for (duration_ms, expects_probe) in [(delay_ms - 3, false), (7, true)] {
                let _ = tokio::time::timeout(Duration::from_millis(duration_ms), &mut wait).await;
                assert_eq!(endpoint.liveness.lock().silence_time.is_some(), expects_probe);
            }
        }
    }

    #[tokio::test]
    async fn saves_at_their_limit_do_not_hold_up_reads() {
        let endpoint = Endpoint::new(String::new(), None);
        let acquire_permit =
            |method| tokio::task::unconstrained(endpoint.acquire_permit(method)).now_or_never();
        let mut permits = Vec::from_iter(std::iter::from_fn(|| acquire_permit(&Method::PUT)));
        assert_eq!(permits.len(), REQUEST_COUNT_MAX);
        assert!(acquire_permit(&Method::GET).is_some());
        permits.pop();
        assert!(acquire_permit(&Method::POST).is_some());
    }
}
