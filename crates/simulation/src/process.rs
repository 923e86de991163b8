//! One start of a node: its tasks, which can be paused or killed, and its clock.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use deltastore_runtime::{Host, MemoryDisk};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::random::{draw_in, draw_ms, draw_number};
use crate::verdict::{Checker, get_elapsed_time, report_violation};

const START_TIME_US: i64 = 1_800_000_000_000_000;
/// A process that is polled this often without virtual time advancing is spinning.
const POLL_COUNT_MAX: u32 = 200_000;

#[derive(Default)]
struct Schedule {
    is_paused: bool,
    pause_count: u64,
    /// Added to each job that may block.
    job_delay: Duration,
    /// The tasks that became runnable during the pause.
    wakers: Vec<Waker>,
    poll_count: u32,
    checkpoint_time: Duration,
}

pub(crate) struct Process {
    span: tracing::Span,
    disk: MemoryDisk,
    /// The process is alive while the disk's crash count has this value.
    crash_count: u64,
    clock_offset_us: Arc<AtomicI64>,
    schedule: Mutex<Schedule>,
    exit: Notify,
}

pub(crate) fn describe_panic(payload: Box<dyn std::any::Any + Send>) -> String {
    let text = payload.downcast_ref::<&str>().map(|text| text.to_string());
    text.or_else(|| payload.downcast_ref::<String>().cloned()).unwrap_or_default()
}

impl Process {
    pub fn new(name: &str, disk: MemoryDisk, clock_offset_us: Arc<AtomicI64>) -> Arc<Self> {
        Arc::new(Self {
            span: tracing::error_span!(parent: None, "", node = %name),
            crash_count: disk.get_crash_count(),
            disk,
            clock_offset_us,
            schedule: Mutex::default(),
            exit: Notify::new(),
        })
    }

    pub fn is_alive(&self) -> bool {
        self.disk.get_crash_count() == self.crash_count
    }

    /// Tells waiting callers that the process has ended.
    pub fn announce_exit(&self) {
        self.set_paused(false);
        self.exit.notify_waiters();
    }

    pub fn set_paused(&self, is_paused: bool) {
        let mut schedule = self.schedule.lock();
        schedule.pause_count += u64::from(is_paused != schedule.is_paused);
        schedule.is_paused = is_paused;
        schedule.wakers.drain(..).for_each(Waker::wake);
    }

    pub fn set_job_delay(&self, delay: Duration) {
        self.schedule.lock().job_delay = delay;
    }

    /// Returns a number that changes at each pause and resumption, and is odd during a pause.
    pub fn get_pause_count(&self) -> u64 {
        self.schedule.lock().pause_count
    }

    /// Runs `future` as part of this process. Returns `None` if the process ends first.
    pub async fn run_future<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.exit.notified() => None,
            result = self.poll_while_alive(future) => result,
        }
    }

    async fn poll_while_alive<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let mut future = pin!(AssertUnwindSafe(future).catch_unwind());
        poll_fn(|context| {
            if !self.is_alive() {
                return Poll::Ready(None);
            }
            if !self.admit_poll(context.waker()) {
                return Poll::Pending;
            }
            let result = self.span.in_scope(|| future.as_mut().poll(context));
            // The disk may have crashed during the poll, and then its results do not exist.
            result.map(|result| {
                let report = |payload| report_violation(Checker::Panic, describe_panic(payload));
                result.map_err(report).ok().filter(|_| self.is_alive())
            })
        })
        .await
    }

    fn admit_poll(&self, waker: &Waker) -> bool {
        let mut schedule = self.schedule.lock();
        if schedule.is_paused {
            schedule.wakers.push(waker.clone());
            return false;
        }
        schedule.poll_count += 1;
        if schedule.poll_count.is_multiple_of(POLL_COUNT_MAX) {
            let now = get_elapsed_time();
            if std::mem::replace(&mut schedule.checkpoint_time, now) == now {
                report_violation(Checker::Panic, "a task spins without waiting".into());
                schedule.is_paused = true;
            }
        }
        true
    }
}

/// Returns what a right clock shows.
pub fn get_true_time_us() -> i64 {
    START_TIME_US + get_elapsed_time().as_micros() as i64
}

pub(crate) struct SimulatedHost(pub Arc<Process>);

impl Host for SimulatedHost {
    fn get_time_us(&self) -> u64 {
        let offset_us = self.0.clock_offset_us.load(Ordering::Relaxed);
        (START_TIME_US + offset_us).max(1) as u64 + get_elapsed_time().as_micros() as u64
    }

    fn generate_random(&self) -> u64 {
        draw_number()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        let process = self.0.clone();
        tokio::spawn(async move { process.poll_while_alive(task).await });
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let delay = match draw_in(0..200) {
            0 => draw_ms(20..400),
            1..100 => draw_ms(1..6),
            _ => Duration::ZERO,
        } + self.0.schedule.lock().job_delay;
        self.spawn_task(Box::pin(async move {
            sleep_unless_zero(delay).await;
            job();
        }));
    }
}

/// Saves the cost of a timer.
pub(crate) async fn sleep_unless_zero(delay: Duration) {
    if !delay.is_zero() {
        sleep(delay).await;
    }
}
