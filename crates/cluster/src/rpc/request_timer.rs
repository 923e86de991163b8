//! One timeout for all steps of a user's request, whose own timeouts would otherwise add up.
//!
//! It counts only the time of the steps that have failed since the request's last progress. So a
//! request whose steps succeed, however slowly, never meets it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::Error;
use deltastore_runtime::progress::observe_progress;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::request::REQUEST_TIMEOUT;

/// Leaves a second of the 10 s within which a request that cannot progress gets its error.
const FAILED_DURATION_MAX: Duration = Duration::from_secs(9);

tokio::task_local! {
    /// A spawned task, such as a delivery that outlives its request, has none.
    static CURRENT_TIMER: RequestTimer;
}

#[derive(Default)]
struct State {
    failed_duration: Duration,
    /// The time of the last progress or failure. Concurrent steps count their common time once.
    event_time: Option<Instant>,
}

/// A clone is the same timer.
#[derive(Clone, Default)]
pub struct RequestTimer(Arc<Mutex<State>>);

impl RequestTimer {
    /// Returns the timer of the running request, or else a new one.
    pub fn get_current() -> Self {
        CURRENT_TIMER.try_with(Self::clone).unwrap_or_default()
    }

    /// Runs `steps` as a part of this timer's request.
    pub async fn run_steps<F: Future + Unpin>(self, steps: F) -> F::Output {
        let steps = pin!(CURRENT_TIMER.scope(self.clone(), steps));
        observe_progress(steps, || self.record_progress()).await
    }

    fn record_progress(&self) {
        *self.0.lock() =
            State { failed_duration: Duration::ZERO, event_time: Some(Instant::now()) };
    }

    fn record_failure(&self, start_time: Instant) {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        state.failed_duration += now - state.event_time.unwrap_or(start_time).max(start_time);
        state.event_time = Some(now);
    }
}

/// One step of the running request, if there is one.
pub(super) struct Step {
    start_time: Instant,
    pub deadline: Instant,
}

impl Step {
    /// Shortens `deadline` by the time of earlier failures. What it allows beyond `REQUEST_TIMEOUT` is
    /// for the step's size, and stays.
    pub fn begin(deadline: Instant) -> Self {
        let failed_duration = CURRENT_TIMER.try_with(|timer| timer.0.lock().failed_duration);
        let remainder = FAILED_DURATION_MAX.saturating_sub(failed_duration.unwrap_or_default());
        let start_time = Instant::now();
        let allowance = deadline.saturating_duration_since(start_time + REQUEST_TIMEOUT);
        Self { start_time, deadline: deadline.min(start_time + remainder + allowance) }
    }

    /// Records and returns `result`. A final error is an answer, and so counts as progress.
    pub fn finish<T, E: Clone + Into<Error>>(self, result: Result<T, E>) -> Result<T, E> {
        let _ = CURRENT_TIMER.try_with(|timer| match &result {
            Err(error) if error.clone().into().code.is_transient() => {
                timer.record_failure(self.start_time);
            }
            _ => timer.record_progress(),
        });
        result
    }
}

#[cfg(test)]
mod tests {
    use deltastore_runtime::progress::report_progress;
    use tokio::time::sleep;

    use super::*;
    use crate::rpc::{Failure, Outcome, retry_until, run_until};

    /// Runs a step that needs `duration_s`, and whose size allows `allowance_s` more than usual.
    async fn run_step(duration_s: u64, allowance_s: u64) -> Outcome<()> {
        let deadline = Instant::now() + REQUEST_TIMEOUT + Duration::from_secs(allowance_s);
        retry_until(deadline, |_| async move {
            sleep(Duration::from_secs(duration_s)).await;
            Ok(())
        })
        .await
    }

    async fn measure_request_s(steps: impl Future<Output = ()>) -> u64 {
        let start_time = Instant::now();
        RequestTimer::default().run_steps(pin!(steps)).await;
        start_time.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn failing_steps_share_one_timeout_and_keep_their_allowances() {
        let steps = async |allowance_s| {
            for _ in 0..20 {
                run_step(1000, 0).await.unwrap_err();
            }
            run_step(1000, allowance_s).await.unwrap_err();
        };
        assert_eq!(measure_request_s(steps(0)).await, 9);
        assert_eq!(measure_request_s(steps(30)).await, 39);
    }

    /// A known issue: the second step could also have been a slow success.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the error is late")]
    async fn error_after_a_slow_step_comes_within_10_s_of_the_arrival() {
        let steps = async {
            run_step(7, 0).await.unwrap();
            run_step(1000, 0).await.unwrap_err();
        };
        assert!(measure_request_s(steps).await < 10, "the error is late");
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_failures_count_once() {
        let steps = async {
            let fail = || {
                run_until(Instant::now() + REQUEST_TIMEOUT, async {
                    sleep(Duration::from_secs(4)).await;
                    Outcome::<()>::Err(Failure::NotReady)
                })
            };
            futures::future::join_all([fail(), fail(), fail()]).await;
            run_step(4, 0).await.unwrap();
        };
        assert_eq!(measure_request_s(steps).await, 8);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_steps_succeed_after_any_progress_or_wait() {
        let steps = async {
            sleep(Duration::from_secs(60)).await;
            for _ in 0..5 {
                run_step(7, 0).await.unwrap();
            }
            run_step(1000, 0).await.unwrap_err();
            run_step(0, 0).await.unwrap();
            run_step(7, 0).await.unwrap();
            run_step(1000, 0).await.unwrap_err();
            report_progress();
            tokio::task::yield_now().await;
            run_step(7, 0).await.unwrap();
        };
        assert_eq!(measure_request_s(steps).await, 60 + 35 + 2 * (8 + 7));
    }
}
