//! Wall clock, random numbers and task scheduling.

use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::oneshot;

/// The process that a node runs in.
pub trait Host: Send + Sync + 'static {
    /// Returns microseconds since the Unix epoch. The value may be wrong and may decrease.
    fn get_time_us(&self) -> u64;
    fn generate_random(&self) -> u64;
    /// Returns the CPU time of the process, divided by the number of its cores. It stays at zero
    /// where it is not measured.
    fn get_cpu_time_per_core(&self) -> Duration {
        Duration::ZERO
    }
    /// Runs `task` until it completes or the process stops.
    fn spawn_task(&self, task: BoxFuture<'static, ()>);
    /// Runs `job` where it may block.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);
}

/// Runs `job` where it may block and returns its result. Dropping the future does not cancel it.
pub async fn run_blocking<T: Send + 'static>(
    host: &dyn Host,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (sender, receiver) = oneshot::channel();
    host.spawn_blocking(Box::new(move || drop(sender.send(job()))));
    match receiver.await {
        Ok(result) => result,
        // A host discards a job only while the process stops; a panic in a job aborts it.
        Err(_) => std::future::pending().await,
    }
}
