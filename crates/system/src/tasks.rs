//! Waiting for tokio's tasks.

use tokio::task::{AbortHandle, JoinHandle};

/// Runs `job` on a thread that may block.
pub async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    join_task(tokio::task::spawn_blocking(job)).await
}

/// Returns the result of `task`, or continues its panic.
pub async fn join_task<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops the caller next.
        Err(Err(_cancelled)) => std::future::pending().await,
    }
}

struct AbortGuard(AbortHandle);

impl Drop for AbortGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Runs `future` as a task, which starts at the first poll and is aborted if the caller is dropped.
pub async fn run_scoped_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> T {
    let task = tokio::spawn(future);
    let _guard = AbortGuard(task.abort_handle());
    join_task(task).await
}
