//! Failure detection on demand: a peer is probed only while a call to it is slow or after one failed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use deltastore_model::{Name, NodeEntry};
use deltastore_runtime::progress::{PROGRESS_INTERVAL, ProgressLock};
use deltastore_runtime::watch;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::failure::{Failure, Outcome};

/// What a reply may take, beyond round trips, before the peer is probed or suspected.
pub(super) const SILENCE_MARGIN: Duration = Duration::from_millis(20);
/// A suspected peer that replies was only slow, and work sent to other nodes adds to the load that
/// slowed it. So each such reply doubles its margin up to this, which halves again over time.
const SILENCE_MARGIN_MAX: Duration = Duration::from_millis(640);
const SILENCE_MARGIN_HALF_LIFE: Duration = Duration::from_secs(4);
/// How long a suspected peer is awaited by a caller whose alternative costs more than a short wait.
pub(super) const SUSPICION_GRACE: Duration = Duration::from_millis(100);
/// The same for a holder at another site. A full link delays probes too, but signals progress.
pub(super) const WAN_SUSPICION_GRACE: Duration = PROGRESS_INTERVAL.saturating_mul(2);
/// The sum of unanswered probes' timeouts at which a peer is down.
const DOWN_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// How long the reply to a ping counts, although later pings have been sent.
const PING_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a link counts as congested after the last slow transfer that followed a timeout.
const CONGESTION_DURATION: Duration = Duration::from_secs(30);
const INITIAL_WAN_ROUND_TRIP_US: u64 = 200_000;
const INITIAL_LAN_ROUND_TRIP_US: u64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Healthy,
    /// Calls go on, and callers also try another node.
    Suspect,
    /// Calls fail at once.
    Down,
}

pub(crate) struct Peer {
    pub name: Name,
    pub address: String,
    pub is_remote: bool,
    pub is_self: bool,

    health: watch::Sender<Health>,
    /// When the peer last ceased to be healthy. Every caller's grace counts from then.
    suspicion_time: Mutex<Instant>,
    reply_count: AtomicU64,
    round_trip_us: AtomicU64,
    /// The silence margin after the last false suspicion, and the time of that suspicion.
    raised_margin: Mutex<Option<(Duration, Instant)>>,
    /// The time of the last progress of a call.
    progress_time: Mutex<Option<Instant>>,
    /// The last time at which the link was found to be congested.
    congestion_time: Mutex<Option<Instant>>,
    /// The ends of the last period for which the peer has announced that it is slow, and of the one before.
    slowness_end_times: Mutex<[Option<Instant>; 2]>,
    timeout_count: AtomicU64,
    /// See `run_background_transfer`.
    background_lock: ProgressLock,
    is_probing: AtomicBool,
    probe_trigger: Notify,
}

impl Peer {
    pub fn new(node: &NodeEntry, is_remote: bool, is_self: bool) -> Arc<Self> {
        let round_trip_us =
            if is_remote { INITIAL_WAN_ROUND_TRIP_US } else { INITIAL_LAN_ROUND_TRIP_US };
        Arc::new(Self {
            name: node.name.clone(),
            address: node.peer_address.clone(),
            is_remote,
            is_self,

            health: watch::Sender::new(Health::Healthy),
            suspicion_time: Mutex::new(Instant::now()),
            reply_count: AtomicU64::new(0),
            round_trip_us: AtomicU64::new(round_trip_us),
            raised_margin: Mutex::new(None),
            progress_time: Mutex::new(None),
            congestion_time: Mutex::new(None),
            slowness_end_times: Mutex::default(),
            timeout_count: AtomicU64::new(0),
            background_lock: Default::default(),
            is_probing: AtomicBool::new(false),
            probe_trigger: Notify::new(),
        })
    }

    pub fn get_health(&self) -> Health {
        *self.health.borrow()
    }

    pub fn get_round_trip(&self) -> Duration {
        Duration::from_micros(self.round_trip_us.load(Ordering::Relaxed))
    }

    fn set_health(&self, health: Health) {
        let previous = self.get_health();
        if previous != health {
            tracing::debug!(peer = %self.name, ?health, "peer health changed");
            if previous == Health::Healthy {
                *self.suspicion_time.lock() = Instant::now();
            }
            self.health.send_replace(health);
        }
    }

    /// Returns whether this peer is down, or has been suspected for `grace`. Any reply or progress
    /// ends a suspicion.
    pub(super) fn is_silent_for(&self, grace: Duration) -> bool {
        match self.get_health() {
            Health::Healthy => false,
            Health::Suspect => self.suspicion_time.lock().elapsed() >= grace,
            Health::Down => true,
        }
    }

    /// Returns whether other nodes act in place of this peer.
    pub fn is_silent(&self) -> bool {
        self.is_silent_for(if self.is_remote { WAN_SUSPICION_GRACE } else { SUSPICION_GRACE })
    }

    pub fn mark_slow(&self, period: Duration) {
        let mut end_times = self.slowness_end_times.lock();
        *end_times = [Some(Instant::now() + period), end_times[0]];
    }

    /// Returns whether the jobs or syncs of this peer, which may be this node, have lately been late. It
    /// may answer pings nonetheless. In an overloaded site, that is true of every node.
    pub fn is_slow(&self) -> bool {
        self.slowness_end_times.lock()[0].is_some_and(|time| Instant::now() < time)
    }

    /// Returns whether two periods of slowness reach into the last `duration`. One may be a single stall.
    pub fn was_slow_twice_within(&self, duration: Duration) -> bool {
        self.slowness_end_times.lock()[1].is_some_and(|time| Instant::now() < time + duration)
    }

    /// Any reply bounds the round trip from above, so the estimate falls at once and rises slowly.
    pub(super) fn record_reply(&self, elapsed: Duration) {
        let estimate_us = self.round_trip_us.load(Ordering::Relaxed);
        let next_us = (elapsed.as_micros() as u64).min(estimate_us + estimate_us / 16 + 1);
        self.round_trip_us.store(next_us, Ordering::Relaxed);
        self.mark_healthy();
    }

    /// The progress of a call counts as a reply, because its transfer may delay every probe.
    pub(super) fn record_progress(&self) {
        self.mark_healthy();
        *self.progress_time.lock() = Some(Instant::now());
        if self.is_congested() {
            *self.congestion_time.lock() = Some(Instant::now());
        }
    }

    /// A timeout soon after slow transfers suggests that too many share the link.
    pub(super) fn record_timeout(&self) {
        self.timeout_count.fetch_add(1, Ordering::Relaxed);
        if self.is_remote && self.has_progress_within(CONGESTION_DURATION) {
            *self.congestion_time.lock() = Some(Instant::now());
        }
    }

    pub fn is_congested(&self) -> bool {
        self.congestion_time.lock().is_some_and(|time| time.elapsed() < CONGESTION_DURATION)
    }

    /// Runs `transfer`. While the link is congested, only one runs at a time.
    pub async fn run_background_transfer<F: Future + Unpin>(&self, transfer: F) -> F::Output {
        let initial_count = self.timeout_count.load(Ordering::Relaxed);
        let output = match self.is_congested() {
            true => self.background_lock.run_locked(transfer).await,
            false => transfer.await,
        };
        // Short replies show no progress, and the abandoned ones delay the probes until the peer is
        // down. All transfers would start again at once when it answers.
        let has_timed_out = self.timeout_count.load(Ordering::Relaxed) != initial_count;
        let is_draining = self.is_congested() && self.get_health() == Health::Down;
        if self.is_remote && (has_timed_out || is_draining) {
            *self.congestion_time.lock() = Some(Instant::now());
        }
        output
    }

    pub fn has_progress_within(&self, duration: Duration) -> bool {
        self.progress_time.lock().is_some_and(|time| time.elapsed() < duration)
    }

    fn mark_healthy(&self) {
        self.reply_count.fetch_add(1, Ordering::Relaxed);
        if self.get_health() == Health::Suspect {
            let margin = (2 * self.get_silence_margin()).min(SILENCE_MARGIN_MAX);
            *self.raised_margin.lock() = Some((margin, Instant::now()));
        }
        self.set_health(Health::Healthy);
    }

    /// A request from a peer that is down suggests that it is back.
    pub(super) fn record_request(&self) {
        if self.get_health() != Health::Healthy {
            self.probe_trigger.notify_one();
        }
    }

    fn get_silence_margin(&self) -> Duration {
        if self.has_progress_within(2 * PROGRESS_INTERVAL) {
            return SILENCE_MARGIN_MAX;
        }
        let Some((margin, time)) = *self.raised_margin.lock() else { return SILENCE_MARGIN };
        let halving_count = time.elapsed().as_secs() / SILENCE_MARGIN_HALF_LIFE.as_secs();
        (margin / (1 << halving_count.min(16))).max(SILENCE_MARGIN)
    }

    fn get_silence_timeout(&self) -> Duration {
        self.get_round_trip() * 5 / 4 + self.get_silence_margin()
    }

    /// Returns once the health of this peer is `level` or worse, probing it whenever it is silent.
    pub(super) async fn wait_until_unhealthy(&self, level: Health, start_probe: impl Fn()) {
        if self.is_self {
            return std::future::pending().await;
        }
        // The longer a call has taken, the less often its peer is probed.
        let mut backoff = Duration::ZERO;
        while self.get_health() < level {
            let reply_count = self.reply_count.load(Ordering::Relaxed);
            sleep(self.get_silence_timeout() + backoff).await;
            backoff = (2 * backoff + SILENCE_MARGIN).min(PROBE_INTERVAL_MAX / 2);
            if self.reply_count.load(Ordering::Relaxed) == reply_count {
                let mut changes = self.health.subscribe();
                start_probe();
                let is_unhealthy = changes.wait_for(|health| *health >= level);
                let _ = timeout(2 * self.get_silence_timeout(), is_unhealthy).await;
            }
        }
    }

    /// Returns once this peer `is_silent_for(grace)`.
    pub(super) async fn wait_until_silent(&self, grace: Duration, start_probe: impl Fn()) {
        loop {
            self.wait_until_unhealthy(Health::Suspect, &start_probe).await;
            if !self.is_silent_for(grace) {
                let end_time = *self.suspicion_time.lock() + grace;
                sleep_until(end_time).await;
            }
            if self.is_silent_for(grace) {
                return;
            }
        }
    }

    /// Returns whether the caller must probe this peer, and then call `end_probe`.
    pub(super) fn try_begin_probe(&self) -> bool {
        !self.is_self && !self.is_probing.swap(true, Ordering::AcqRel)
    }

    pub(super) fn end_probe(&self) {
        self.is_probing.store(false, Ordering::Release);
    }

    /// Pings this peer until it replies or `send_ping` returns `None`.
    pub(super) async fn run_probe<F: Future<Output = Outcome<()>>>(
        &self,
        send_ping: impl Fn() -> Option<F>,
    ) {
        let reply_count = self.reply_count.load(Ordering::Relaxed);
        // Timeouts are summed, not measured, so that a pause of this node condemns no peer.
        let (mut interval, mut silence) = (self.get_silence_timeout(), Duration::ZERO);
        let mut pings = FuturesUnordered::new();
        while let Some(ping) = send_ping() {
            pings.push(timeout(PING_TIMEOUT, ping));
            let mut outcomes = pings.by_ref().filter_map(|result| std::future::ready(result.ok()));
            let outcome = timeout(interval, outcomes.next()).await.ok().flatten();
            if self.reply_count.load(Ordering::Relaxed) != reply_count {
                return;
            }
            silence += interval;
            let is_refused = matches!(outcome, Some(Err(Failure::NotSent(_))));
            let is_down = is_refused || silence >= DOWN_TIMEOUT;
            self.set_health(if is_down {
                Health::Down
            } else {
                self.get_health().max(Health::Suspect)
            });
            if outcome.is_some() {
                let _ = timeout(interval, self.probe_trigger.notified()).await;
            }
            interval = (2 * interval).min(PROBE_INTERVAL_MAX + self.get_round_trip());
        }
    }
}

type PeerEntry<T> = (Arc<Peer>, Arc<Mutex<T>>);

/// What a component knows of each peer. A node that joins again or moves starts from the default.
#[derive(Default)]
pub(crate) struct PeerMap<T>(Mutex<BTreeMap<Name, PeerEntry<T>>>);

impl<T: Default> PeerMap<T> {
    pub fn get_entry(&self, peer: &Arc<Peer>) -> Arc<Mutex<T>> {
        let mut entries = self.0.lock();
        if let Some((known, value)) = entries.get(&peer.name)
            && Arc::ptr_eq(known, peer)
        {
            return value.clone();
        }
        let value = Arc::<Mutex<T>>::default();
        entries.insert(peer.name.clone(), (peer.clone(), value.clone()));
        value
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::NodeState;

    use super::*;

    fn create_peer() -> Arc<Peer> {
        let entry = NodeEntry {
            name: "a2".into(),
            peer_address: String::new(),
            url: String::new(),
            capacity: 1,
            holds_catalog: true,
            state: NodeState::Active,
        };
        Peer::new(&entry, false, false)
    }

    #[tokio::test(start_paused = true)]
    async fn callers_share_one_grace_which_progress_restarts() {
        let peer = create_peer();
        let measure_wait_ms = async || {
            let start_time = Instant::now();
            peer.wait_until_silent(SUSPICION_GRACE, || peer.set_health(Health::Suspect)).await;
            start_time.elapsed().as_millis()
        };
        peer.set_health(Health::Suspect);
        sleep(Duration::from_millis(30)).await;
        assert!(!peer.is_silent());
        assert_eq!([measure_wait_ms().await, measure_wait_ms().await], [70, 0]);
        peer.record_progress();
        assert!(!peer.is_silent());
        assert!(measure_wait_ms().await >= (SILENCE_MARGIN_MAX + SUSPICION_GRACE).as_millis());
    }

    #[tokio::test(start_paused = true)]
    async fn false_suspicions_raise_the_margin_and_time_lowers_it() {
        let peer = create_peer();
        let reply_as = |health| {
            peer.set_health(health);
            peer.record_reply(Duration::from_millis(1));
            peer.get_silence_margin().as_millis()
        };
        assert_eq!([Health::Healthy, Health::Down].map(reply_as), [20, 20]);
        assert_eq!([Health::Suspect; 6].map(reply_as), [40, 80, 160, 320, 640, 640]);
        sleep(2 * SILENCE_MARGIN_HALF_LIFE).await;
        assert_eq!(reply_as(Health::Healthy), 160);
        sleep(100 * SILENCE_MARGIN_HALF_LIFE).await;
        assert_eq!(reply_as(Health::Healthy), 20);
    }
}
