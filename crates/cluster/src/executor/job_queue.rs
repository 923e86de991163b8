//! Runs the store's jobs on large contents a few at a time, in order of arrival.
//!
//! Jobs that all share the processor under overload all time out, and each holds tens of MiB. A job
//! that waits holds nothing, and leaves the queue with its request. See `journal/large-save-load.md`.

use std::cell::RefCell;
use std::sync::Arc;

use deltastore_model::{ErrorCode, Result};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::gauge::Gauge;

/// The size above which a job enters each queue, and how many of its jobs run at a time. A job never
/// waits for a much larger one.
const QUEUE_SHAPES: [(u64, usize); 3] = [(2 << 20, 8), (16 << 20, 4), (256 << 20, 4)];

/// A step of a user's save, as the number of waiting jobs at which it is refused. The later step has
/// the higher limit, so that a save that has begun can finish. Replication is never refused.
#[derive(Clone, Copy)]
pub(crate) enum SaveStep {
    Signature = 24,
    Insert = 64,
}

/// The permit of a running job, which any thread may release early.
pub(crate) struct JobPermit(Mutex<Option<OwnedSemaphorePermit>>);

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

pub(super) fn run_with_permit<T>(
    permit: Option<OwnedSemaphorePermit>,
    job: impl FnOnce() -> T,
) -> T {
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
    waiting_count: Gauge,
}

pub(super) struct JobQueues([JobQueue; QUEUE_SHAPES.len()]);

impl Default for JobQueues {
    fn default() -> Self {
        Self(QUEUE_SHAPES.map(|(_, running_count_max)| JobQueue {
            permits: Arc::new(Semaphore::new(running_count_max)),
            waiting_count: Gauge::default(),
        }))
    }
}

impl JobQueues {
    fn find_queue(&self, size: u64) -> Option<&JobQueue> {
        QUEUE_SHAPES.iter().rposition(|(size_min, _)| size > *size_min).map(|index| &self.0[index])
    }

    /// Fails with `overloaded` if `step` of a content of `size` would wait too long.
    pub fn admit_step(&self, step: SaveStep, size: u64) -> Result<()> {
        let waiting_count = self.find_queue(size).map_or(0, |queue| queue.waiting_count.get_sum());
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

    /// Waits until a job on `size` bytes may run, which it may while it holds the result.
    pub async fn acquire_permit(&self, size: u64) -> Option<OwnedSemaphorePermit> {
        let queue = self.find_queue(size)?;
        let _waiting = queue.waiting_count.add_value(1);
        queue.permits.clone().acquire_owned().await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn full_queue_refuses_only_new_saves_of_its_size() {
        let (queues, size) = (JobQueues::default(), 3 << 20);
        let acquire_now = |size| queues.acquire_permit(size).now_or_never();
        let mut permits = Vec::from_iter(std::iter::from_fn(|| acquire_now(size)));
        assert_eq!(permits.len(), 8);
        let mut waiters = Vec::new();
        let mut add_waiters = |count| {
            for _ in 0..count {
                let mut waiter = Box::pin(queues.acquire_permit(size));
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
