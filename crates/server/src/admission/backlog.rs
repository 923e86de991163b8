//! Sheds requests while the node's processor has a standing backlog.
//!
//! A probe repeatedly sleeps and then passes through the scheduler's queues, behind every task that
//! is runnable. Once all probes have been late for `STANDING_DURATION`, requests are refused
//! whenever the current probe is overdue. Refusals are cheap, so the backlog drains, the probe
//! arrives, and requests are admitted again. Nothing is refused while the processor is idle, and
//! requests that wait for the disk or the WAN do not count.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use deltastore_model::Result;

use super::create_overload_error;

/// A probe that takes longer than this, beyond its sleep, is late.
const DELAY_MAX: Duration = Duration::from_millis(8);
/// A shorter burst or stall refuses nothing.
const STANDING_DURATION: Duration = Duration::from_millis(150);
/// A node that gets fewer requests while a probe is overdue is not what saturates the processor.
const BACKLOG_COUNT_MIN: usize = 32;
/// The requests that a shedding node admits while a probe is overdue. On a shared processor it may
/// not have run at all before that.
const SHEDDING_ADMISSION_COUNT: usize = 8;
/// Shedding lasts this long after the last backlog.
const SHEDDING_DURATION: Duration = Duration::from_millis(500);
const SHEDDING_INTERVAL: Duration = Duration::from_millis(2);
const ACTIVE_INTERVAL: Duration = Duration::from_millis(25);
const IDLE_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Backlog {
    origin: Instant,
    /// From this time on, in microseconds since `origin`, the current probe is overdue.
    overdue_time_us: AtomicU64,
    /// The requests since that time.
    overdue_count: AtomicUsize,
    is_shedding: AtomicBool,
    has_requests: AtomicBool,
}

/// What the probes so far have shown.
pub(super) struct ProbeHistory {
    due_time: Instant,
    /// The due time of the first of the latest consecutive late probes, or else of the current one.
    late_start_time: Instant,
    shedding_end_time: Instant,
}

impl ProbeHistory {
    pub fn new(now: Instant) -> Self {
        Self { due_time: now, late_start_time: now, shedding_end_time: now }
    }
}

impl Backlog {
    pub fn new() -> Self {
        Self {
            origin: Instant::now(),
            overdue_time_us: u64::MAX.into(),
            overdue_count: 0.into(),
            is_shedding: false.into(),
            has_requests: false.into(),
        }
    }

    pub fn is_shedding(&self) -> bool {
        self.is_shedding.load(Relaxed)
    }

    fn convert_time(&self, time: Instant) -> u64 {
        time.duration_since(self.origin).as_micros() as u64
    }

    pub fn admit_request(&self, now: Instant) -> Result<()> {
        if !self.has_requests.load(Relaxed) {
            self.has_requests.store(true, Relaxed);
        }
        let count_max =
            if self.is_shedding() { SHEDDING_ADMISSION_COUNT } else { BACKLOG_COUNT_MIN };
        if self.convert_time(now) <= self.overdue_time_us.load(Relaxed)
            || self.overdue_count.fetch_add(1, Relaxed) < count_max
        {
            return Ok(());
        }
        Err(create_overload_error("scheduling_delay_ms", DELAY_MAX.as_millis() as usize))
    }

    /// Records that the current probe arrived at `now`, and returns the sleep of the next one.
    fn record_probe(&self, history: &mut ProbeHistory, now: Instant) -> Duration {
        if self.overdue_count.swap(0, Relaxed) >= BACKLOG_COUNT_MIN {
            history.shedding_end_time = now + SHEDDING_DURATION;
        }
        let is_shedding = now < history.shedding_end_time;
        let interval = match (is_shedding, self.has_requests.swap(false, Relaxed)) {
            (true, _) => SHEDDING_INTERVAL,
            (false, true) => ACTIVE_INTERVAL,
            (false, false) => IDLE_INTERVAL,
        };
        let is_late = now > history.due_time + DELAY_MAX;
        history.due_time = now + interval;
        if !is_late && !is_shedding {
            history.late_start_time = history.due_time;
        }
        let overdue_time =
            (history.due_time + DELAY_MAX).max(history.late_start_time + STANDING_DURATION);
        self.overdue_time_us.store(self.convert_time(overdue_time), Relaxed);
        self.is_shedding.store(is_shedding, Relaxed);
        interval
    }

    /// Records the last probe and runs the next.
    pub async fn run_probe(&self, history: &mut ProbeHistory) {
        tokio::time::sleep(self.record_probe(history, Instant::now())).await;
        // A timer wakes this task into a worker's own queue, which holds at most 256 tasks. Any
        // longer backlog is in the shared queue, where only another thread can put it.
        let _ = tokio::task::spawn_blocking(|| ()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Fixture {
        backlog: Backlog,
        history: ProbeHistory,
    }

    impl Fixture {
        fn new() -> Self {
            let backlog = Backlog::new();
            let mut history = ProbeHistory::new(backlog.origin);
            backlog.record_probe(&mut history, backlog.origin);
            Self { backlog, history }
        }

        /// Returns how many of `request_count` requests are admitted just before a probe that
        /// arrives `delay_ms` after its due time.
        fn run_cycle(&mut self, delay_ms: u64, request_count: usize) -> usize {
            let now = self.history.due_time + Duration::from_millis(delay_ms);
            let results = (0..request_count).map(|_| self.backlog.admit_request(now));
            let admitted_count = results.flatten().count();
            self.backlog.record_probe(&mut self.history, now);
            admitted_count
        }
    }

    #[test]
    fn stalls_between_punctual_probes_refuse_nothing() {
        let mut fixture = Fixture::new();
        for delay_ms in [140, 0, 140, 0, 50, 50, 0] {
            assert_eq!(fixture.run_cycle(delay_ms, 1000), 1000);
        }
    }

    #[test]
    fn few_clients_are_never_refused() {
        let mut fixture = Fixture::new();
        for _ in 0..100 {
            assert_eq!(fixture.run_cycle(1000, BACKLOG_COUNT_MIN - 1), BACKLOG_COUNT_MIN - 1);
        }
    }

    #[test]
    fn standing_backlog_is_shed_until_it_ends() {
        let mut fixture = Fixture::new();
        let admitted_counts =
            [50, 50, 50, 20, 0, 20].map(|delay_ms| fixture.run_cycle(delay_ms, 100));
        let shedding_count = SHEDDING_ADMISSION_COUNT;
        assert_eq!(
            admitted_counts,
            [100, 100, BACKLOG_COUNT_MIN, shedding_count, 100, shedding_count]
        );
        for _ in 0..SHEDDING_DURATION.as_millis() / SHEDDING_INTERVAL.as_millis() + 1 {
            assert_eq!(fixture.run_cycle(0, 100), 100);
        }
        assert_eq!(fixture.run_cycle(50, 100), 100);
    }
}
