//! Keeps background work from delaying users' requests.
//!
//! A thread that a request wakes may have to wait for the time slice of a thread that computes. So
//! background work runs in steps of about a millisecond, few at a time, and pauses while requests
//! arrive. See `journal/decisions/background-throttle.md`.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// The content bytes of one step.
pub(crate) const STEP_BYTES: u64 = 256 << 10;
/// The least that one content counts toward a step, since a tiny one still costs lookups.
const CONTENT_COST_BYTES_MIN: u64 = 8 << 10;
/// A larger content is not repaired one at a time, because it would hold up all the others.
pub(crate) const THROTTLED_BYTES_MAX: u64 = 4 << 20;
/// The work after which a pause is due.
const WORK_SLICE: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// The time that each request takes from one thread of repair. It is far above the request's own
/// cost, because a waking thread may be queued behind a computing one although a core is free.
const REPAIR_PAUSE_PER_REQUEST: Duration = Duration::from_millis(16);
/// At any rate of requests, each thread of repair still works an eighth of the time.
const REPAIR_PAUSE_FACTOR: u32 = 7;
/// The time without a request after which repair may use every core.
const IDLE_DELAY: Duration = Duration::from_secs(2);
/// The passes at a time are the worker threads divided by this.
const PASS_WORKER_DIVISOR: usize = 4;

thread_local! {
    /// `Some` while this thread runs a step that gives way at the disk, with the time that it waited.
    static DISK_WAIT: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Returns the result of `job`, whose reads give way to requests, and the time that this cost.
pub(super) fn run_yielding<T>(job: impl FnOnce() -> T) -> (T, Duration) {
    DISK_WAIT.set(Some(Duration::ZERO));
    (job(), DISK_WAIT.take().unwrap_or_default())
}

/// Ends the yielding of this thread's job, because a request may wait for its result.
pub(crate) fn stop_yielding() {
    DISK_WAIT.set(None);
}

/// Calls `wait` if this thread runs a job of `run_yielding`.
pub(crate) fn yield_if_background(wait: impl FnOnce()) {
    if let Some(total) = DISK_WAIT.get() {
        let start_time = std::time::Instant::now();
        wait();
        DISK_WAIT.set(Some(total + start_time.elapsed()));
    }
}

fn get_worker_count() -> usize {
    tokio::runtime::Handle::current().metrics().num_workers()
}

/// Limits the share of the time that steps take while requests arrive.
pub(crate) struct DutyCycle {
    /// The longest pause, as a multiple of the work before it.
    pause_factor: u32,
    /// The pause that each request adds, up to that limit.
    pause_per_request: Duration,
    /// A step and the pause after it hold one.
    permits: Arc<Semaphore>,
    /// The work since a pause was last due, and the node's activity count at that time.
    slice: Mutex<(Duration, u64)>,
}

impl DutyCycle {
    /// One step at a time, and the longest pause after any request.
    pub fn new(pause_factor: u32) -> Self {
        let (permits, slice) = (Semaphore::new(1).into(), Mutex::default());
        Self { pause_factor, pause_per_request: PAUSE_MAX, permits, slice }
    }

    /// Leaves one worker thread to requests, and yields the others as their rate rises.
    fn create_for_repair() -> Self {
        Self {
            pause_per_request: REPAIR_PAUSE_PER_REQUEST,
            permits: Semaphore::new(get_worker_count().max(2) - 1).into(),
            ..Self::new(REPAIR_PAUSE_FACTOR)
        }
    }

    pub async fn acquire_permit(&self) -> impl Send + use<> {
        self.permits.clone().acquire_owned().await
    }

    /// Returns the pause that follows a step of `duration`.
    pub fn record_step(&self, duration: Duration, activity_count: u64) -> Duration {
        let mut slice = self.slice.lock();
        slice.0 += duration;
        if slice.0 < WORK_SLICE {
            return Duration::ZERO;
        }
        let (work_duration, initial_count) =
            std::mem::replace(&mut *slice, (Duration::ZERO, activity_count));
        let request_count = activity_count.saturating_sub(initial_count).min(u32::MAX.into());
        let pause = self.pause_per_request.saturating_mul(request_count as u32);
        pause.min(work_duration * self.pause_factor).min(PAUSE_MAX)
    }
}

pub(super) struct Throttle {
    pub content: DutyCycle,
    /// Apart from `content`, whose many shards would leave a joining replica few turns.
    pub catalog: DutyCycle,
    /// Each pass over the large contents of a key holds one.
    pub pass_permits: Semaphore,
    /// The latest activity count, and when it was first seen.
    last_activity: Mutex<(u64, Instant)>,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            content: DutyCycle::create_for_repair(),
            catalog: DutyCycle::create_for_repair(),
            pass_permits: Semaphore::new(get_worker_count().div_ceil(PASS_WORKER_DIVISOR)),
            last_activity: (0, Instant::now()).into(),
        }
    }
}

impl Throttle {
    pub fn is_idle(&self, activity_count: u64) -> bool {
        let mut last_activity = self.last_activity.lock();
        if last_activity.0 != activity_count {
            *last_activity = (activity_count, Instant::now());
        }
        last_activity.1.elapsed() >= IDLE_DELAY
    }
}

/// Returns how many of the first contents of `sizes` make one step: at least one, if there is one.
pub(crate) fn compute_step_length(sizes: impl IntoIterator<Item = u64>) -> usize {
    let mut byte_count = 0_u64;
    let fits = |(index, size): &(usize, u64)| {
        byte_count = byte_count.saturating_add(*size.max(&CONTENT_COST_BYTES_MIN));
        *index == 0 || byte_count <= STEP_BYTES
    };
    sizes.into_iter().enumerate().take_while(fits).count()
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[test]
    fn pause_is_proportional_to_the_work_and_needs_activity() {
        let cycle = DutyCycle::new(3);
        let record_step = |duration_ms, activity_count| {
            cycle.record_step(Duration::from_millis(duration_ms), activity_count).as_millis()
        };
        assert_eq!(record_step(10, 0), 0);
        assert_eq!([record_step(1, 5), record_step(1, 5)], [0, 6]);
        assert_eq!(record_step(10, 5), 0);
        assert_eq!(record_step(10, 6), 30);
        assert_eq!(record_step(60_000, 7), PAUSE_MAX.as_millis());
    }

    #[tokio::test]
    async fn pause_of_repair_follows_the_requests_up_to_its_factor() {
        let cycle = DutyCycle::create_for_repair();
        let record_step = |count| cycle.record_step(Duration::from_millis(10), count).as_millis();
        assert_eq!([0, 1, 4, 1004, 1004].map(record_step), [0, 16, 48, 70, 0]);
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
