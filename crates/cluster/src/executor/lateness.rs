//! Measures how late this node's jobs and syncs are, while they wait or run.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use deltastore_scheduler::JobContext;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// An operation is due after this and the time for each byte of its request, which is twice that of a
/// save's latency limit.
const FIXED_DURATION: Duration = Duration::from_millis(50);
const DURATION_NS_PER_BYTE: u64 = 8;
const DURATION_MAX: Duration = Duration::from_secs(600);
/// The operations whose lateness is summed. One alone may only be costly, and many may share one sync.
const SUMMED_COUNT: usize = 4;

#[derive(Default)]
struct Operations {
    /// The due time and the id of each.
    pending: BTreeSet<(Instant, u64)>,
    last_id: u64,
}

#[derive(Default)]
pub(crate) struct LatenessMeter {
    operations: Arc<Mutex<Operations>>,
    start: Notify,
    /// The last value of `View::is_avoided` for this node.
    is_avoided: AtomicBool,
}

/// An operation in progress, which ends when this is dropped.
pub(crate) struct LatenessGuard(Arc<Mutex<Operations>>, (Instant, u64));

impl Drop for LatenessGuard {
    fn drop(&mut self) {
        self.0.lock().pending.remove(&self.1);
    }
}

impl LatenessMeter {
    /// Starts an operation of the current request. Background work has no limit, and returns `None`.
    pub fn begin_operation(&self) -> Option<LatenessGuard> {
        JobContext::get_current_class().is_request().then(|| self.add_operation())
    }

    /// Like `begin_operation`. On an avoided node, any sync shows whether the disk has recovered.
    pub fn begin_sync(&self) -> Option<LatenessGuard> {
        self.begin_operation().or_else(|| self.is_avoided().then(|| self.add_operation()))
    }

    pub fn set_avoided(&self, is_avoided: bool) {
        self.is_avoided.store(is_avoided, Ordering::Relaxed);
    }

    pub fn is_avoided(&self) -> bool {
        self.is_avoided.load(Ordering::Relaxed)
    }

    fn add_operation(&self) -> LatenessGuard {
        let work_ns = JobContext::get_current().get_size().saturating_mul(DURATION_NS_PER_BYTE);
        let duration = (FIXED_DURATION + Duration::from_nanos(work_ns)).min(DURATION_MAX);
        let mut operations = self.operations.lock();
        operations.last_id += 1;
        let key = (Instant::now() + duration, operations.last_id);
        operations.pending.insert(key);
        drop(operations);
        self.start.notify_one();
        LatenessGuard(self.operations.clone(), key)
    }

    /// Returns the sum of the times by which the `SUMMED_COUNT` latest operations are overdue.
    pub fn get_lateness(&self) -> Duration {
        let operations = self.operations.lock();
        operations.pending.iter().take(SUMMED_COUNT).map(|(due_time, _)| due_time.elapsed()).sum()
    }

    /// Returns once an operation is in progress, and possibly sooner.
    pub async fn wait_for_operation(&self) {
        if self.operations.lock().pending.is_empty() {
            self.start.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use deltastore_scheduler::JobClass;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn lateness_sums_four_operations_beyond_the_time_for_their_sizes() {
        let meter = LatenessMeter::default();
        let begin_operation = |size| {
            let context = JobContext::from_class(JobClass::Save);
            context.raise_size(size);
            context.run_sync(|| meter.begin_operation())
        };
        let _large = [100_000_000, u64::MAX].map(begin_operation);
        let mut small = Vec::from([0; 6].map(begin_operation));
        advance(Duration::from_millis(150)).await;
        assert_eq!(meter.get_lateness().as_millis(), 400);
        small.truncate(1);
        assert_eq!(meter.get_lateness().as_millis(), 100);
        small.clear();
        advance(Duration::from_millis(710)).await;
        assert_eq!(meter.get_lateness().as_millis(), 10);
    }
}
