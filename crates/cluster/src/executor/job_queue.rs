//! Runs the store's jobs on large contents a few at a time, in order of arrival, and within one
//! budget of memory.
//!
//! Jobs that all share the processor under overload all time out, and each holds tens of MiB. A job
//! that waits holds nothing, and leaves the queue with its request. See
//! `journal/measurements/large-save-load.md`.

use std::cell::RefCell;
use std::sync::Arc;

use deltastore_model::{ErrorCode, Result};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::gauge::Gauge;

/// The size above which a job enters each queue, and how many of its jobs run at a time. A job never
/// waits for a much larger one.
const QUEUE_SHAPES: [(u64, usize); 4] =
    [(128 << 10, 256), (2 << 20, 8), (16 << 20, 4), (256 << 20, 4)];
/// The jobs of the first queue have the memory divided by this, and the others share the rest.
const SMALL_JOB_MEMORY_DIVISOR: u64 = 4;
/// A job holds a content of up to this size in memory.
const LOADED_BYTES_MAX: u64 = 256 << 20;
/// Its decoded frames and windows take this multiple of the size, up to the limit.
const DECODED_FACTOR: u64 = 4;
const DECODED_BYTES_MAX: u64 = 64 << 20;

/// For whom a job runs. Each origin has queues of its own, so the replication of a large change, the
/// catch-up of a node or many syncs neither delay nor refuse the saves of this site's users.
#[derive(Clone, Copy)]
pub(crate) enum JobOrigin {
    User,
    Download,
    Replication,
    Repair,
    Verification,
}

const ORIGIN_COUNT: usize = JobOrigin::Verification as usize + 1;

/// Tokens are left out, since a scan reserves them itself; see `deltastore_delta::limit_scan_memory`.
fn estimate_memory_bytes(size: u64) -> u64 {
    (if size <= LOADED_BYTES_MAX { size } else { 0 })
        + size.saturating_mul(DECODED_FACTOR).min(DECODED_BYTES_MAX)
}

/// Those of a queue and of its memory.
type Permits = [OwnedSemaphorePermit; 2];

/// A step of a user's save, as the number of waiting jobs at which it is refused. The later step has
/// the higher limit, so that a save that has begun can finish. Replication is never refused.
#[derive(Clone, Copy)]
pub(crate) enum SaveStep {
    Signature = 24,
    Insert = 64,
}

/// The permit of a running job, which any thread may release early.
pub(crate) struct JobPermit(Mutex<Option<Permits>>);

impl JobPermit {
    /// Lets the next job of the queue start.
    pub fn release(&self) {
        self.0.lock().take();
    }
}

thread_local! {
    /// The permit of the job that runs on this thread.
    static JOB_PERMIT: RefCell<Option<Arc<JobPermit>>> = const { RefCell::new(None) };
}

pub(super) fn run_with_permit<T>(permit: Option<Permits>, job: impl FnOnce() -> T) -> T {
    JOB_PERMIT.set(permit.map(|permit| Arc::new(JobPermit(Mutex::new(Some(permit))))));
    let result = job();
    JOB_PERMIT.set(None);
    result
}

/// Returns `None` unless this thread runs a queued job.
pub(crate) fn get_job_permit() -> Option<Arc<JobPermit>> {
    JOB_PERMIT.with_borrow(Clone::clone)
}

struct JobQueue {
    permits: Arc<Semaphore>,
    /// In KiB, with their total.
    memory: (Arc<Semaphore>, u32),
    waiting_count: Gauge,
}

pub(crate) struct JobQueues([[JobQueue; QUEUE_SHAPES.len()]; ORIGIN_COUNT]);

impl JobQueues {
    pub fn new(memory_bytes: u64) -> Self {
        let small_bytes = memory_bytes / SMALL_JOB_MEMORY_DIVISOR;
        let [small, large] = [small_bytes, memory_bytes - small_bytes].map(|share_bytes| {
            let total_kib = (share_bytes >> 10).clamp(1, u32::MAX.into()) as u32;
            (Arc::new(Semaphore::new(total_kib as usize)), total_kib)
        });
        let create_queue = |index: usize| JobQueue {
            permits: Arc::new(Semaphore::new(QUEUE_SHAPES[index].1)),
            memory: if index == 0 { &small } else { &large }.clone(),
            waiting_count: Gauge::default(),
        };
        Self(std::array::from_fn(|_| std::array::from_fn(create_queue)))
    }

    fn find_queue(&self, origin: JobOrigin, size: u64) -> Option<&JobQueue> {
        let index = QUEUE_SHAPES.iter().rposition(|(size_min, _)| size > *size_min)?;
        Some(&self.0[origin as usize][index])
    }

    /// Fails with `overloaded` if `step` of a content of `size` would wait too long.
    pub fn admit_step(&self, step: SaveStep, size: u64) -> Result<()> {
        // A small job is short, and the server limits the number of their requests.
        let queue = self.find_queue(JobOrigin::User, size).filter(|_| size > QUEUE_SHAPES[1].0);
        let waiting_count = queue.map_or(0, |queue| queue.waiting_count.get_sum());
        if waiting_count < step as u64 {
            return Ok(());
        }
        // The error is final, because a fallback holder would first have to fetch the base.
        let message = format!(
            "the holder has waiting_count={waiting_count} jobs on contents like this one of \
             size={size}; retry later"
        );
        Err(ErrorCode::Overloaded.with_message(message))
    }

    /// Waits until a job of `size` may run, which it may while it holds the result. One that needs
    /// more than all the memory runs alone.
    pub async fn acquire_permit(&self, origin: JobOrigin, size: u64) -> Option<Permits> {
        let JobQueue { permits, memory: (memory, total_kib), waiting_count } =
            self.find_queue(origin, size)?;
        let _waiting = waiting_count.add_value(1);
        let memory_kib = ((estimate_memory_bytes(size) >> 10) as u32).min(*total_kib);
        let permit = permits.clone().acquire_owned().await.ok()?;
        Some([permit, memory.clone().acquire_many_owned(memory_kib).await.ok()?])
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn jobs_stay_within_the_memory_and_large_ones_leave_some_for_small_ones() {
        let queues = JobQueues::new(400 << 20);
        let fill_queue = |size| {
            Vec::from_iter(std::iter::from_fn(|| {
                queues.acquire_permit(JobOrigin::User, size).now_or_never()
            }))
        };
        let large = fill_queue(230 << 20);
        assert_eq!((large.len(), fill_queue(3 << 20).len()), (1, 0));
        assert_eq!(fill_queue(1 << 20).len(), 20);
    }

    #[tokio::test]
    async fn backlog_of_other_origins_neither_refuses_nor_delays_a_save() {
        let (queues, size) = (JobQueues::new(2 << 30), 20 << 20);
        let origins = [JobOrigin::Download, JobOrigin::Replication, JobOrigin::Repair].repeat(100);
        let create_job = |origin| Box::pin(queues.acquire_permit(origin, size));
        let mut jobs = Vec::from_iter(origins.into_iter().map(create_job));
        let running = Vec::from_iter(jobs.iter_mut().filter_map(|job| job.now_or_never()));
        assert_eq!(running.len(), 12);
        assert!(queues.admit_step(SaveStep::Signature, size).is_ok());
        assert!(create_job(JobOrigin::User).now_or_never().is_some());
    }

    #[tokio::test]
    async fn full_queue_refuses_only_new_saves_of_its_size() {
        let (queues, size) = (JobQueues::new(2 << 30), 3 << 20);
        let acquire_now = |size: u64| queues.acquire_permit(JobOrigin::User, size).now_or_never();
        let mut permits = Vec::from_iter(std::iter::from_fn(|| acquire_now(size)));
        assert_eq!(permits.len(), 8);
        let mut waiters = Vec::new();
        let mut add_waiters = |count| {
            for _ in 0..count {
                let mut waiter = Box::pin(queues.acquire_permit(JobOrigin::User, size));
                assert!(waiter.as_mut().now_or_never().is_none());
                waiters.push(waiter);
            }
            [SaveStep::Signature, SaveStep::Insert]
                .map(|step| queues.admit_step(step, size).is_ok())
        };
        assert_eq!(add_waiters(23), [true, true]);
        assert_eq!(add_waiters(1), [false, true]);
        assert_eq!(add_waiters(40), [false, false]);
        for other_size in [2 << 20, 17 << 20] {
            assert!(queues.admit_step(SaveStep::Signature, other_size).is_ok());
            assert!(acquire_now(other_size).is_some());
        }
        permits.pop();
        assert!(waiters[1].as_mut().now_or_never().is_none());
        assert!(waiters[0].as_mut().now_or_never().is_some());
        waiters.clear();
        assert!(queues.admit_step(SaveStep::Signature, size).is_ok());
    }
}
