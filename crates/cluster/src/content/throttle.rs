//! Keeps background work from delaying users' requests.
//!
//! A thread that a request wakes may have to wait for the time slice of a thread that computes. So
//! background work runs in steps of about a millisecond, few at a time, and pauses while requests
//! arrive. See `journal/background-throttle.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::ContentName;
use crate::node::Node;

/// The content bytes of one step.
pub(super) const STEP_BYTES: u64 = 256 << 10;
/// The least that one content counts toward a step, since a tiny one still costs lookups.
const CONTENT_COST_BYTES_MIN: u64 = 8 << 10;
/// A larger content is not repaired one at a time, because it would hold up all the others.
const THROTTLED_BYTES_MAX: u64 = 4 << 20;
/// The work after which a pause is due.
const WORK_SLICE: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// The time without a request after which repair may use every core.
const IDLE_DELAY: Duration = Duration::from_secs(2);

/// Limits one sequence of steps to a share of the time while requests arrive.
pub(super) struct DutyCycle {
    /// The length of a pause as a multiple of the work before it.
    pause_factor: u32,
    work_duration: Duration,
    /// The node's activity count at the start of the slice.
    activity_count: u64,
}

impl DutyCycle {
    pub fn new(pause_factor: u32) -> Self {
        Self { pause_factor, work_duration: Duration::ZERO, activity_count: 0 }
    }

    /// Returns the pause that follows a step of `duration`.
    fn record_step(&mut self, duration: Duration, activity_count: u64) -> Duration {
        self.work_duration += duration;
        if self.work_duration < WORK_SLICE {
            return Duration::ZERO;
        }
        let work_duration = std::mem::take(&mut self.work_duration);
        if std::mem::replace(&mut self.activity_count, activity_count) == activity_count {
            return Duration::ZERO;
        }
        (work_duration * self.pause_factor).min(PAUSE_MAX)
    }

    pub async fn run_step<T: Send + 'static>(
        &mut self,
        node: &Arc<Node>,
        step: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        let start_time = Instant::now();
        let result = node.run_job(false, step).await;
        let pause = self.record_step(start_time.elapsed(), node.get_activity_count());
        if !pause.is_zero() {
            sleep(pause).await;
        }
        result
    }
}

pub(super) struct Throttle {
    repair: Mutex<DutyCycle>,
    request_count: AtomicU64,
    /// The latest activity count, and when it was first seen.
    last_activity: parking_lot::Mutex<(u64, Instant)>,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            repair: DutyCycle::new(1).into(),
            request_count: 0.into(),
            last_activity: (0, Instant::now()).into(),
        }
    }
}

impl Throttle {
    fn is_idle(&self, activity_count: u64) -> bool {
        let mut last_activity = self.last_activity.lock();
        if last_activity.0 != activity_count {
            *last_activity = (activity_count, Instant::now());
        }
        last_activity.1.elapsed() >= IDLE_DELAY
    }
}

impl ContentName {
    pub(super) fn is_throttled(&self) -> bool {
        self.content.size <= THROTTLED_BYTES_MAX
    }
}

/// Returns how many of the first contents of `sizes` make one step: at least one, if there is one.
pub(super) fn compute_step_length(sizes: impl IntoIterator<Item = u64>) -> usize {
    let mut byte_count = 0_u64;
    let fits = |(index, size): &(usize, u64)| {
        byte_count = byte_count.saturating_add(*size.max(&CONTENT_COST_BYTES_MIN));
        *index == 0 || byte_count <= STEP_BYTES
    };
    sizes.into_iter().enumerate().take_while(fits).count()
}

impl Node {
    /// Notes a request of a user, to which background work gives way.
    pub fn record_request(&self) {
        self.content.throttle.request_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn get_request_count(&self) -> u64 {
        self.content.throttle.request_count.load(Ordering::Relaxed)
    }

    fn get_activity_count(&self) -> u64 {
        self.get_request_count() + self.content.acknowledged_count.load(Ordering::Relaxed)
    }

    /// Runs a store operation on `name`. While requests arrive, the steps of repair and handoff, as
    /// sender or receiver, run one at a time on at most half a core.
    pub(super) async fn run_content_job<T: Send + 'static>(
        self: &Arc<Self>,
        name: ContentName,
        is_background: bool,
        job: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        let throttle = &self.content.throttle;
        if !is_background || !name.is_throttled() {
            self.run_queued_job(name.content.size, job).await
        } else if throttle.is_idle(self.get_activity_count()) {
            self.run_job(false, job).await
        } else {
            throttle.repair.lock().await.run_step(self, job).await
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_is_proportional_to_the_work_and_needs_activity() {
        let mut cycle = DutyCycle::new(3);
        let mut record_step = |duration_ms, activity_count| {
            cycle.record_step(Duration::from_millis(duration_ms), activity_count).as_millis()
        };
        assert_eq!(record_step(10, 0), 0);
        assert_eq!([record_step(1, 5), record_step(1, 5)], [0, 6]);
        assert_eq!(record_step(10, 5), 0);
        assert_eq!(record_step(10, 6), 30);
        assert_eq!(record_step(60_000, 7), PAUSE_MAX.as_millis());
    }

    #[tokio::test(start_paused = true)]
    async fn node_is_idle_only_after_a_delay_without_activity() {
        let throttle = Throttle::default();
        assert!(!throttle.is_idle(0));
        sleep(IDLE_DELAY).await;
        assert_eq!([0, 1, 1].map(|count| throttle.is_idle(count)), [true, false, false]);
        sleep(IDLE_DELAY).await;
        assert!(throttle.is_idle(1));
    }

    #[test]
    fn step_has_at_least_one_content_and_a_large_one_is_alone() {
        assert_eq!(compute_step_length([]), 0);
        assert_eq!(compute_step_length([u64::MAX, 1]), 1);
        assert_eq!(compute_step_length([1, u64::MAX]), 1);
        assert_eq!(compute_step_length([STEP_BYTES / 2; 3]), 2);
        assert_eq!(compute_step_length([0; 1000]) as u64, STEP_BYTES / CONTENT_COST_BYTES_MIN);
    }
}
