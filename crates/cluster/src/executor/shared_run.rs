//! Work that concurrent callers share, so that a slow node does not get more of it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use deltastore_runtime::progress::ProgressLock;
use deltastore_runtime::watch;
use parking_lot::Mutex;

struct SharedRun<T> {
    lock: ProgressLock,
    start_count: AtomicU64,
    /// The last success, with the value of `start_count` during it.
    success: watch::Sender<Option<(u64, T)>>,
}

/// Runs one instance of each key's work at a time. A success serves everyone who called before it began.
pub(crate) struct SharedRuns<K, T>(Mutex<BTreeMap<K, Weak<SharedRun<T>>>>);

impl<K, T> Default for SharedRuns<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, T: Clone> SharedRuns<K, T> {
    fn get_run(&self, key: K) -> Arc<SharedRun<T>> {
        let mut runs = self.0.lock();
        runs.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (lock, start_count) = Default::default();
            let run = Arc::new(SharedRun { lock, start_count, success: watch::Sender::new(None) });
            runs.retain(|_, run| run.strong_count() > 0);
            runs.insert(key, Arc::downgrade(&run));
            run
        })
    }

    /// Runs `work`, unless that of another caller begins after this call and succeeds first.
    pub async fn run_or_join<E>(
        &self,
        key: K,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let run = self.get_run(key);
        let arrival_count = run.start_count.load(Ordering::SeqCst);
        let is_recent = |success: &Option<(u64, T)>| {
            success.as_ref().is_some_and(|(index, _)| *index > arrival_count)
        };
        let run_alone = pin!(async {
            if !is_recent(&run.success.borrow()) {
                let index = run.start_count.fetch_add(1, Ordering::SeqCst) + 1;
                run.success.send_replace(Some((index, work.await?)));
            }
            Ok(())
        });
        // All waiters end at once. Passing the lock along would take a wake-up for each.
        let mut receiver = run.success.subscribe();
        tokio::select! {
            biased;
            _ = receiver.wait_for(is_recent) => {}
            result = run.lock.run_locked(run_alone) => result?,
        }
        Ok(run.success.borrow().clone().expect("a run has succeeded").1)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_only_a_success_that_began_after_them() {
        for (failure_count, expected) in
            [(0, [Ok(0), Ok(1), Ok(1), Ok(1), Ok(1)]), (2, [Err(()), Err(()), Ok(2), Ok(2), Ok(2)])]
        {
            let (runs, run_count) = (SharedRuns::default(), AtomicU64::new(0));
            let work = async || {
                let index = run_count.fetch_add(1, Ordering::SeqCst);
                tokio::time::sleep(Duration::from_secs(1)).await;
                if index < failure_count { Err(()) } else { Ok(index) }
            };
            assert_eq!(join_all((0..5).map(|_| runs.run_or_join("key", work()))).await, expected);
        }
    }
}
