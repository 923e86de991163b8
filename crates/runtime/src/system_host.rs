//! The operating system's clock and random numbers, and the tokio scheduler.

use std::time::{SystemTime, UNIX_EPOCH};

use futures::future::BoxFuture;
use tokio::runtime::Handle;

use crate::Host;

pub struct SystemHost {
    runtime: Handle,
}

impl SystemHost {
    /// Binds to the current tokio runtime.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    #[expect(clippy::new_without_default, reason = "requires a runtime context")]
    pub fn new() -> Self {
        Self { runtime: Handle::current() }
    }
}

impl Host for SystemHost {
    fn get_time_us(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_micros() as u64)
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(job);
    }

    fn has_threads(&self) -> bool {
        true
    }
}
