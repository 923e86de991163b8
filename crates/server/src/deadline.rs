//! The deadline of a request with several steps, each of which has a timeout of its own.

use std::time::Duration;

use deltastore_model::{ErrorCode, Result};
use tokio::time::{Instant, timeout_at};

/// Leaves a second of the 10 s within which a request that cannot progress gets its error.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(9);
/// A step gets this time even after slow ones, or a request whose first steps are long could never succeed.
const STEP_TIMEOUT_MIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Deadline(Instant);

impl Deadline {
    pub fn start() -> Self {
        Self(Instant::now() + REQUEST_TIMEOUT)
    }

    pub fn get_time(self) -> Instant {
        self.0
    }

    /// Cancels `step` at the deadline. It may have had its effect, so the error is `outcome_unknown`.
    pub async fn run_step<T>(
        self,
        action: &str,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let deadline = self.0.max(Instant::now() + STEP_TIMEOUT_MIN);
        timeout_at(deadline, step).await.unwrap_or_else(|_| {
            Err(ErrorCode::OutcomeUnknown
                .with_message(format!("{action} timed out; repeat the request")))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn step_gets_the_remaining_time_and_at_least_the_minimum() {
        let (deadline, start_time) = (Deadline::start(), Instant::now());
        tokio::time::sleep(Duration::from_secs(5)).await;
        for expected_time in [REQUEST_TIMEOUT, REQUEST_TIMEOUT + STEP_TIMEOUT_MIN] {
            let result = deadline.run_step("waiting", std::future::pending::<Result<()>>()).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::OutcomeUnknown);
            assert_eq!(start_time.elapsed(), expected_time);
        }
    }
}
