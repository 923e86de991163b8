//! Timeouts that restart while an operation progresses.
//!
//! A future reports progress while it is polled, and so the report reaches every future that awaits
//! it in the same task. A `ProgressRelay` passes reports to other tasks, and a `Network` passes
//! those of a request's handler to its caller.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

/// The time between two reports of one call. A shorter transfer reports nothing.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

thread_local! {
    static REPORT_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Restarts the timeouts around the running future. The caller must have completed a part of a
/// finite amount of work; a retry is no progress.
pub fn report_progress() {
    REPORT_COUNT.set(REPORT_COUNT.get() + 1);
}

/// Polls `future`, and also returns whether it has reported progress.
fn poll_progress<F: Future>(future: Pin<&mut F>, context: &mut Context) -> (Poll<F::Output>, bool) {
    let initial_count = REPORT_COUNT.get();
    (future.poll(context), REPORT_COUNT.get() != initial_count)
}

/// Runs `future`, and calls `on_progress` after its reports.
pub fn observe_progress<F: Future + Unpin>(
    mut future: F,
    mut on_progress: impl FnMut(),
) -> impl Future<Output = F::Output> {
    poll_fn(move |context| {
        let (poll, has_progress) = poll_progress(Pin::new(&mut future), context);
        if has_progress {
            on_progress();
        }
        poll
    })
}

/// Like `observe_progress`, with at least half of `PROGRESS_INTERVAL` between two calls.
pub fn sample_progress<F: Future + Unpin>(
    future: F,
    mut on_progress: impl FnMut(),
) -> impl Future<Output = F::Output> {
    let mut last_time = None::<Instant>;
    observe_progress(future, move || {
        if last_time.is_none_or(|time| time.elapsed() >= PROGRESS_INTERVAL / 2) {
            last_time = Some(Instant::now());
            on_progress();
        }
    })
}

/// Returns the output of `future`, or `None` at its first progress for which `should_stop` is true.
pub fn run_until_progress<F: Future + Unpin>(
    mut future: F,
    should_stop: impl Fn() -> bool,
) -> impl Future<Output = Option<F::Output>> {
    poll_fn(move |context| match poll_progress(Pin::new(&mut future), context) {
        (Poll::Pending, true) if should_stop() => Poll::Ready(None),
        (poll, _) => poll.map(Some),
    })
}

/// Returns the output of `future`, or `None` once it has reported no progress for `timeout`.
pub fn run_until_stalled<F: Future + Unpin>(
    timeout: Duration,
    future: F,
) -> impl Future<Output = Option<F::Output>> {
    run_with_deadline(Instant::now() + timeout, timeout, future)
}

/// Returns the output of `future`, or `None` at `deadline`. Each progress of `future` moves
/// `deadline` to at least `stall_timeout` after it.
pub async fn run_with_deadline<F: Future + Unpin>(
    mut deadline: Instant,
    stall_timeout: Duration,
    mut future: F,
) -> Option<F::Output> {
    let mut timer = pin!(sleep_until(deadline));
    poll_fn(|context| {
        match poll_progress(Pin::new(&mut future), context) {
            (Poll::Ready(output), _) => return Poll::Ready(Some(output)),
            (Poll::Pending, true) => {
                deadline = deadline.max(Instant::now() + stall_timeout);
                timer.as_mut().reset(deadline);
            }
            (Poll::Pending, false) => {}
        }
        timer.as_mut().poll(context).map(|()| None)
    })
    .await
}

/// Passes the progress of some futures to others that wait for their results.
#[derive(Default)]
pub struct ProgressRelay(Notify);

impl ProgressRelay {
    pub fn send_progress(&self) {
        self.0.notify_waiters();
    }

    /// Runs `future`, and sends its progress. It must not call `receive_progress` of this relay.
    pub fn publish_progress<F: Future + Unpin>(
        &self,
        future: F,
    ) -> impl Future<Output = F::Output> {
        observe_progress(future, || self.send_progress())
    }

    /// Runs `future`, and reports the progress that is sent meanwhile.
    pub async fn receive_progress<F: Future + Unpin>(&self, mut future: F) -> F::Output {
        loop {
            tokio::select! {
                biased;
                output = &mut future => return output,
                () = self.0.notified() => report_progress(),
            }
        }
    }
}

/// A lock whose waiters receive the progress of its holder.
#[derive(Default)]
pub struct ProgressLock {
    mutex: tokio::sync::Mutex<()>,
    relay: ProgressRelay,
}

impl ProgressLock {
    pub async fn run_locked<F: Future + Unpin>(&self, future: F) -> F::Output {
        let _guard = self.relay.receive_progress(pin!(self.mutex.lock())).await;
        self.relay.publish_progress(future).await
    }

    pub fn is_locked(&self) -> bool {
        self.mutex.try_lock().is_err()
    }

    /// Runs a future of `create_future`, which needs the lock only from its first progress. If the
    /// lock is held then, the future is dropped, and a new one runs once the lock is acquired. So
    /// short operations run concurrently, and slow transfers one at a time.
    pub async fn run_locked_if_slow<F: Future>(&self, create_future: impl Fn() -> F) -> F::Output {
        let mut guard = None;
        loop {
            {
                let mut future = pin!(create_future());
                if let Some(output) = run_until_progress(&mut future, || true).await {
                    return output;
                }
                if let Some(_guard) = guard.or_else(|| self.mutex.try_lock().ok()) {
                    self.relay.send_progress();
                    return self.relay.publish_progress(future).await;
                }
            }
            guard = Some(self.relay.receive_progress(pin!(self.mutex.lock())).await);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);

    async fn run_steps(step_count: u32) {
        for _ in 0..step_count {
            sleep(TIMEOUT / 2).await;
            report_progress();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_runs_from_the_last_progress_of_its_own_future() {
        let start_time = Instant::now();
        let stall = async {
            let steps = pin!(async { tokio::join!(run_steps(5), std::future::pending::<()>()) });
            (run_until_stalled(TIMEOUT, steps).await, start_time.elapsed().as_secs())
        };
        assert_eq!(tokio::join!(stall, run_steps(20)).0, (None, 7));
    }

    #[tokio::test(start_paused = true)]
    async fn waiter_of_a_lock_receives_the_progress_of_its_holder() {
        let lock = ProgressLock::default();
        let (steps, wait) = (pin!(run_steps(20)), pin!(lock.run_locked(std::future::ready(()))));
        let outputs =
            tokio::join!(biased; lock.run_locked(steps), run_until_stalled(TIMEOUT, wait));
        assert_eq!(outputs.1, Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn only_slow_operations_are_serialized() {
        let (lock, start_time) = (ProgressLock::default(), Instant::now());
        let measure_duration_s = async |step_count| {
            lock.run_locked_if_slow(|| run_steps(step_count)).await;
            start_time.elapsed().as_secs()
        };
        let [first, second, short] = [5, 3, 1].map(measure_duration_s);
        assert_eq!(tokio::join!(biased; first, second, short), (5, 8, 1));
    }
}
