//! For whom work runs, and when each of its steps is due.
//!
//! A latency limit is a fixed part plus a time for each byte. The fixed part pays for round trips and
//! syncs, and is alike for all requests, so a deadline counts only the second part: the *work time*.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::trace::get_process_trace_id;

/// A step is due no sooner than its request's work time divided by this. Otherwise a large request
/// that is late would precede every small one, and make them all late.
const LEAD_MIN_DIVISOR: u32 = 8;
/// No step of a request is due later than this. It is below the timeout of a call and the latest
/// deadline of repair, so a step of a huge request neither times out nor waits for all repair.
const LEAD_MAX: Duration = Duration::from_secs(1);
/// Bounds the work time, whatever size a client or a peer states.
const WORK_TIME_MAX: Duration = Duration::from_secs(600);

tokio::task_local! {
    static CURRENT: JobContext;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum JobClass {
    /// Any request that is no save, and the protocol's own messages.
    Read,
    Save,
    /// A save of another site.
    Replication,
    /// Restores redundancy: repair, handoff, catch-up and purge.
    Repair,
    /// Scrubbing and recompression.
    Maintenance,
}

impl JobClass {
    /// Returns whether a client waits for the work.
    pub fn is_request(self) -> bool {
        matches!(self, Self::Read | Self::Save | Self::Replication)
    }

    /// Returns the time for `byte_count` at the rate of the latency limit, or at the reserved rate of
    /// background work.
    fn compute_work_time(self, byte_count: u64) -> Duration {
        let ns_per_byte = match self {
            Self::Read => 2,
            Self::Save | Self::Replication => 4,
            Self::Repair => 32,
            Self::Maintenance => 64,
        };
        Duration::from_nanos(byte_count.saturating_mul(ns_per_byte)).min(WORK_TIME_MAX)
    }
}

/// The hash of a user's name. The default is that of the node's own work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UserKey(u32);

impl UserKey {
    pub fn new(name: &str) -> Self {
        let mut hasher = DefaultHasher::new();
        name.hash(&mut hasher);
        Self(hasher.finish() as u32)
    }
}

/// A `JobContext` between nodes, whose clocks differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortableContext {
    pub class: JobClass,
    user: UserKey,
    size: u64,
    remaining_us: u32,
    trace_id: Option<NonZeroU64>,
}

#[derive(Debug)]
struct Schedule {
    /// The content bytes of the whole request.
    size: u64,
    deadline: Instant,
    /// Threads outside the simulation's clock write it, so only `schedule_step` may read it.
    last_step_deadline: Instant,
}

/// One request, or one background activity. Clones share its schedule.
#[derive(Clone, Debug)]
pub struct JobContext {
    pub class: JobClass,
    pub user: UserKey,
    /// Names the command in the log of its [phases](crate::Phase).
    pub trace_id: Option<NonZeroU64>,
    schedule: Arc<Mutex<Schedule>>,
}

impl JobContext {
    /// Starts a job of size 0 now; see `raise_size`.
    pub fn new(class: JobClass, user: UserKey) -> Self {
        let trace_id = get_process_trace_id();
        Self::from(PortableContext { class, user, size: 0, remaining_us: 0, trace_id })
    }

    /// Starts a job that runs for no user.
    pub fn from_class(class: JobClass) -> Self {
        Self::new(class, UserKey::default())
    }

    /// Returns the context of the enclosing `run_sync` or `run_async`, or else that of a new small read.
    pub fn get_current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_else(|_| Self::from_class(JobClass::Read))
    }

    /// Returns the class of `get_current`.
    pub fn get_current_class() -> JobClass {
        CURRENT.try_with(|context| context.class).unwrap_or(JobClass::Read)
    }

    /// Makes this the current context while `job` runs, on any thread.
    pub fn run_sync<T>(self, job: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self, job)
    }

    /// Makes this the current context whenever `task` is polled.
    pub fn run_async<F: Future>(self, task: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, task)
    }

    /// States that the whole request has at least `size` bytes of content, which extends its deadline.
    pub fn raise_size(&self, size: u64) {
        let mut schedule = self.schedule.lock();
        if size > schedule.size {
            let extension =
                self.class.compute_work_time(size) - self.class.compute_work_time(schedule.size);
            schedule.deadline += extension;
            schedule.size = size;
        }
    }

    pub fn get_size(&self) -> u64 {
        self.schedule.lock().size
    }

    /// Returns the earliest and the latest deadline of a step that is ready now.
    fn compute_deadline_range(&self, schedule: &Schedule) -> (Instant, Instant) {
        let now = Instant::now();
        match self.class {
            JobClass::Read | JobClass::Save | JobClass::Replication => {
                let lead = self.class.compute_work_time(schedule.size) / LEAD_MIN_DIVISOR;
                let lead = lead.min(LEAD_MAX / 4);
                (now + lead, schedule.deadline.clamp(now + 2 * lead, now + LEAD_MAX))
            }
            JobClass::Repair => (now + Duration::from_millis(25), now + Duration::from_secs(2)),
            JobClass::Maintenance => {
                (now + Duration::from_millis(100), now + Duration::from_secs(4))
            }
        }
    }

    /// Returns the deadline of work that is queued now and is not cut into steps. It is never in the
    /// past, so whatever waits is eventually the earliest.
    pub fn get_deadline(&self) -> Instant {
        self.compute_deadline_range(&self.schedule.lock()).1
    }

    /// Returns the deadline of this job's next step, which processes `byte_count`. Successive steps are
    /// spread at the rate of the class, up to `get_deadline`. So a job that has run ahead of that rate
    /// gives way, and each job gets that rate while the machine has it.
    pub fn schedule_step(&self, byte_count: u64) -> Instant {
        let mut schedule = self.schedule.lock();
        let (earliest, latest) = self.compute_deadline_range(&schedule);
        let work_time = self.class.compute_work_time(byte_count);
        let start_time = schedule.last_step_deadline.min(latest).max(Instant::now());
        schedule.last_step_deadline = start_time + work_time;
        schedule
            .last_step_deadline
            .clamp(earliest, latest.max(start_time.min(earliest) + work_time))
    }

    pub fn to_portable(&self) -> PortableContext {
        let schedule = self.schedule.lock();
        let remaining_time = schedule.deadline.saturating_duration_since(Instant::now());
        let remaining_us = remaining_time.min(WORK_TIME_MAX).as_micros() as u32;
        let Self { class, user, trace_id, .. } = *self;
        PortableContext { class, user, size: schedule.size, remaining_us, trace_id }
    }
}

impl From<PortableContext> for JobContext {
    fn from(context: PortableContext) -> Self {
        let PortableContext { class, user, size, remaining_us, trace_id } = context;
        let now = Instant::now();
        let deadline = now + Duration::from_micros(remaining_us.into());
        let schedule = Schedule { size, deadline, last_step_deadline: now };
        Self { class, user, trace_id, schedule: Arc::new(schedule.into()) }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const MB: u64 = 1_000_000;

    fn create_save(size: u64) -> JobContext {
        let context = JobContext::new(JobClass::Save, UserKey::new("artist"));
        context.raise_size(size);
        context
    }

    fn get_lead_ms(deadline: Instant) -> u128 {
        (deadline - Instant::now()).as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn steps_are_spread_up_to_the_deadline() {
        let save = create_save(100 * MB);
        let leads = Vec::from_iter((0..7).map(|_| get_lead_ms(save.schedule_step(20 * MB))));
        assert_eq!(leads, [80, 160, 240, 320, 400, 400, 400]);
    }

    #[tokio::test(start_paused = true)]
    async fn small_request_passes_a_large_one_even_if_that_is_late() {
        let large = create_save(500 * MB);
        for _ in 0..10 {
            let (step_deadline, job_deadline) = (large.schedule_step(MB), large.get_deadline());
            advance(Duration::from_millis(200)).await;
            let small = create_save(2400);
            assert!(small.schedule_step(2400) < step_deadline);
            assert!(small.get_deadline() < job_deadline);
            advance(Duration::from_secs(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn repair_that_ran_ahead_regains_its_reserved_rate() {
        let repair = JobContext::from_class(JobClass::Repair);
        let leads = Vec::from_iter((0..10_000).map(|_| get_lead_ms(repair.schedule_step(MB))));
        assert_eq!(leads.last(), Some(&2000));
        advance(Duration::from_millis(2032)).await;
        assert_eq!([(); 2].map(|()| get_lead_ms(repair.schedule_step(MB))), [32, 64]);
    }

    #[tokio::test(start_paused = true)]
    async fn peer_gets_the_remaining_time() {
        let save = create_save(100 * MB);
        advance(Duration::from_millis(150)).await;
        let portable = save.to_portable();
        advance(Duration::from_secs(60)).await;
        let received = JobContext::from(portable);
        received.raise_size(MB);
        assert_eq!((received.class, received.user), (save.class, save.user));
        assert_eq!(get_lead_ms(received.get_deadline()), 250);
    }

    #[tokio::test(start_paused = true)]
    async fn any_size_has_a_bounded_deadline() {
        let save = create_save(u64::MAX);
        assert_eq!(save.get_deadline(), Instant::now() + LEAD_MAX);
        assert_eq!(get_lead_ms(save.schedule_step(MB)), 250);
    }

    #[test]
    fn scopes_nest_on_a_thread_without_a_runtime() {
        let classes = create_save(0).run_sync(|| {
            let repair = JobContext::from_class(JobClass::Repair);
            [repair.run_sync(JobContext::get_current_class), JobContext::get_current().class]
        });
        assert_eq!(classes, [JobClass::Repair, JobClass::Save]);
        assert_eq!(JobContext::get_current_class(), JobClass::Read);
    }
}
