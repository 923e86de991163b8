//! Work that concurrent callers share, so that a slow node does not get more of it.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};

use deltastore_runtime::progress::ProgressLock;

/// Runs one instance of some work at a time. A success serves everyone who called before it began.
#[derive(Default)]
pub(crate) struct SharedRun {
    lock: ProgressLock,
    start_count: AtomicU64,
    /// The value of `start_count` during the last success.
    success_index: AtomicU64,
}

impl SharedRun {
    /// Runs `work`, unless another caller's has begun since this call and has succeeded.
    pub async fn run_or_join<E>(&self, work: impl Future<Output = Result<(), E>>) -> Result<(), E> {
        let arrival_count = self.start_count.load(Ordering::SeqCst);
        let run = async {
            if self.success_index.load(Ordering::SeqCst) <= arrival_count {
                let index = self.start_count.fetch_add(1, Ordering::SeqCst) + 1;
                work.await?;
                self.success_index.store(index, Ordering::SeqCst);
            }
            Ok(())
        };
        self.lock.run_locked(pin!(run)).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_only_a_success_that_began_after_them() {
        for (failure_count, expected_count) in [(0, 2), (3, 4)] {
            let (shared, run_count) = (SharedRun::default(), AtomicU64::new(0));
            let work = async || {
                let index = run_count.fetch_add(1, Ordering::SeqCst);
                tokio::time::sleep(Duration::from_secs(1)).await;
                if index < failure_count { Err(()) } else { Ok(()) }
            };
            let results = join_all((0..10).map(|_| shared.run_or_join(work()))).await;
            assert_eq!(
                results.iter().filter(|result| result.is_err()).count() as u64,
                failure_count
            );
            assert_eq!(run_count.into_inner(), expected_count);
        }
    }
}
