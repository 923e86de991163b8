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
    /// The last result, with the value of `start_count` during it.
    result: watch::Sender<Option<(u64, T)>>,
}

/// Runs one instance of each key's work at a time. A result serves everyone who called before it began.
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
            let run = Arc::new(SharedRun { lock, start_count, result: watch::Sender::new(None) });
            runs.retain(|_, run| run.strong_count() > 0);
            runs.insert(key, Arc::downgrade(&run));
            run
        })
    }

    /// Runs `work`, unless that of another caller begins after this call and ends first. So a caller
    /// waits for two runs at most, also if they fail.
    pub async fn run_or_join(&self, key: K, work: impl Future<Output = T>) -> T {
        let run = self.get_run(key);
        let arrival_count = run.start_count.load(Ordering::SeqCst);
        let is_recent = |result: &Option<(u64, T)>| {
            result.as_ref().is_some_and(|(index, _)| *index > arrival_count)
        };
        let run_alone = pin!(async {
            if !is_recent(&run.result.borrow()) {
                let index = run.start_count.fetch_add(1, Ordering::SeqCst) + 1;
                run.result.send_replace(Some((index, work.await)));
            }
        });
        // All waiters end at once. Passing the lock along would take a wake-up for each.
        let mut receiver = run.result.subscribe();
        tokio::select! {
            biased;
            _ = receiver.wait_for(is_recent) => {}
            () = run.lock.run_locked(run_alone) => {}
        }
        run.result.borrow().clone().expect("a run has ended").1
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_only_a_result_that_began_after_them() {
        for (failure_count, expected) in [
            (0, [Ok(0), Ok(1), Ok(1), Ok(1), Ok(1)]),
            (5, [Err(0), Err(1), Err(1), Err(1), Err(1)]),
        ] {
            let (runs, run_count) = (SharedRuns::default(), AtomicU64::new(0));
            let work = async || {
                let index = run_count.fetch_add(1, Ordering::SeqCst);
                tokio::time::sleep(Duration::from_secs(1)).await;
                if index < failure_count { Err(index) } else { Ok(index) }
            };
            assert_eq!(join_all((0..5).map(|_| runs.run_or_join("key", work()))).await, expected);
        }
    }
}
