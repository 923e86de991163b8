//! Wall clock, random numbers and task scheduling.

use futures::future::BoxFuture;

/// The process that a node runs in.
pub trait Host: Send + Sync + 'static {
    /// Returns microseconds since the Unix epoch. The value may be wrong and may decrease.
    fn get_time_us(&self) -> u64;
    fn generate_random(&self) -> u64;
    /// Runs `task` until it completes or the process stops.
    fn spawn_task(&self, task: BoxFuture<'static, ()>);
    /// Runs `job` where it may block.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);
    /// Returns whether a job may start threads of its own, which a simulation could not replay.
    fn has_threads(&self) -> bool {
        false
    }
}
