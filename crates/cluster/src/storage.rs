//! Group commit, error handling, maintenance and recovery of a store.

use std::ops::Deref;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use deltastore_model::{ErrorCode, Name};
use deltastore_runtime::watch;
use deltastore_scheduler::{JobClass, JobContext};
use deltastore_store::{Catalog, ContentStore, StoreError};
use derive_new::new;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::executor::{Executor, LatenessGuard, PollTimer};
use crate::rpc::{Failure, Outcome, Rpc};
use crate::worker::{Worker, WorkerState};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
/// The pause after a sync that several callers shared, which makes the next batch larger.
const BATCH_INTERVAL: Duration = Duration::from_millis(2);
/// The sizes that the scheduler assumes for a listing of several pages, and for one of them.
const LISTING_BYTES: u64 = 128 << 20;
const PAGE_JOB_BYTES: u64 = 4 << 20;

/// What the catalog and the content store have in common.
pub(crate) trait Store: Send + Sync + 'static {
    const NAME: &str;
    /// Whether any corrupt record calls for a recovery of the whole store.
    const RECOVERS_FROM_CORRUPTION: bool;

    fn sync_writes(&self) -> Result<(), StoreError>;
    /// Returns whether more work remains.
    fn run_maintenance_step(&self) -> Result<bool, StoreError>;
    fn run_recovery(&self, executor: &Executor) -> Result<(), StoreError>;
    /// Returns a value that writes change.
    fn get_write_position(&self) -> u64;
}

impl Store for Catalog {
    const NAME: &str = "catalog_store";
    const RECOVERS_FROM_CORRUPTION: bool = true;

    fn sync_writes(&self) -> Result<(), StoreError> {
        self.sync()
    }

    fn run_maintenance_step(&self) -> Result<bool, StoreError> {
        self.maintain()
    }

    fn run_recovery(&self, executor: &Executor) -> Result<(), StoreError> {
        self.recover(executor.generate_random())
    }

    fn get_write_position(&self) -> u64 {
        self.get_position().sequence
    }
}

impl Store for ContentStore {
    const NAME: &str = "content_store";
    const RECOVERS_FROM_CORRUPTION: bool = false;

    fn sync_writes(&self) -> Result<(), StoreError> {
        self.sync()
    }

    fn run_maintenance_step(&self) -> Result<bool, StoreError> {
        self.maintain()
    }

    fn run_recovery(&self, _: &Executor) -> Result<(), StoreError> {
        self.recover()
    }

    fn get_write_position(&self) -> u64 {
        self.get_content_bytes()
    }
}

/// A component that has made promises about the state of a store.
pub(crate) trait StoreObserver: Send + Sync {
    /// Withdraws those promises, as a restart would. Runs before and after a recovery.
    fn invalidate_state(&self) {}

    /// Writes again what a recovery may have discarded.
    fn restore_state(&self) -> Result<(), StoreError> {
        Ok(())
    }
}

/// The guard stays until the sync has ended, even if its request was cancelled.
type SyncWaiter = (oneshot::Sender<Outcome<()>>, Option<LatenessGuard>);

#[derive(Default)]
struct SyncQueue {
    waiters: Vec<SyncWaiter>,
    is_syncing: bool,
}

impl SyncQueue {
    /// Returns whether another sync is needed, which the caller then starts.
    fn continue_if_waiting(&mut self) -> bool {
        self.is_syncing = !self.waiters.is_empty();
        self.is_syncing
    }
}

fn notify_waiters(waiters: Vec<SyncWaiter>, outcome: &Outcome<()>) {
    for (waiter, _) in waiters {
        let _ = waiter.send(outcome.clone());
    }
}

/// One store of a node. Operations that can fail go through `access_store` or `run_job`.
#[derive(new)]
pub(crate) struct Storage<S> {
    executor: Arc<Executor>,
    pub node_name: Name,
    store: S,
    #[new(default)]
    queue: Mutex<SyncQueue>,
    /// The long writes in progress, which block every other write.
    #[new(default)]
    long_write_count: watch::Sender<usize>,
    #[new(default)]
    needs_recovery: AtomicBool,
    /// The attempts to recover, except those that lacked space.
    #[new(default)]
    recovery_count: AtomicU64,
    #[new(default)]
    observers: OnceLock<Vec<Weak<dyn StoreObserver>>>,
}

impl<S> Deref for Storage<S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.store
    }
}

impl Storage<Catalog> {
    /// Returns whether a short write may run on an async thread now. While a replica catches up, other
    /// writes follow each other for many seconds, and commits would keep every async thread waiting.
    pub fn accepts_short_write(&self) -> bool {
        self.accepts_short_job() && !self.store.is_writing()
    }
}

impl<S: Store> Storage<S> {
    pub fn set_observers(&self, observers: Vec<Weak<dyn StoreObserver>>) {
        assert!(self.observers.set(observers).is_ok(), "the observers are set once");
    }

    fn list_observers(&self) -> impl Iterator<Item = Arc<dyn StoreObserver>> {
        self.observers.get().into_iter().flatten().filter_map(Weak::upgrade)
    }

    pub fn invalidate_observers(&self) {
        self.list_observers().for_each(|observer| observer.invalidate_state());
    }

    pub fn get_recovery_count(&self) -> u64 {
        self.recovery_count.load(Ordering::Relaxed)
    }

    pub fn needs_recovery(&self) -> bool {
        self.needs_recovery.load(Ordering::SeqCst)
    }

    /// Runs `operation` on this thread.
    pub fn access_store<T>(
        &self,
        operation: impl FnOnce(&S) -> Result<T, StoreError>,
    ) -> Outcome<T> {
        self.check_result(operation(&self.store))
    }

    /// Runs the long write `operation` on this thread, which may block. Meanwhile short jobs stay off the
    /// async threads: if all of those waited for the store, peers would take this node for dead.
    pub fn run_long_write<T>(
        &self,
        operation: impl FnOnce(&S) -> Result<T, StoreError>,
    ) -> Outcome<T> {
        self.long_write_count.send_modify(|count| *count += 1);
        let result = operation(&self.store);
        self.long_write_count.send_modify(|count| *count -= 1);
        self.check_result(result)
    }

    /// Waits until a short write on this thread is unlikely to block.
    pub async fn wait_for_long_writes(&self) {
        if !self.accepts_short_job() {
            let _ = self.long_write_count.subscribe().wait_for(|&count| count == 0).await;
        }
    }

    fn accepts_short_job(&self) -> bool {
        *self.long_write_count.borrow() == 0
    }

    /// Runs `operation`: on this thread if `is_short`, else where it may block.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        is_short: bool,
        operation: impl FnOnce(&S) -> Result<T, StoreError> + Send + 'static,
    ) -> Outcome<T> {
        let is_short = is_short && self.accepts_short_job();
        self.executor.run_job(self, is_short, |storage| storage.access_store(operation)).await
    }

    /// Runs `operation`, which reads a page of a listing. A page after the first belongs to a large
    /// request, so a few run at a time, shared fairly between users, and smaller requests pass them.
    pub async fn run_page_job<T: Send + 'static>(
        self: &Arc<Self>,
        is_later_page: bool,
        operation: impl FnOnce(&S) -> Result<T, StoreError> + Send + 'static,
    ) -> Outcome<T> {
        if !is_later_page {
            return self.run_job(false, operation).await;
        }
        JobContext::get_current().raise_size(LISTING_BYTES);
        let read = |storage: &Self| storage.access_store(operation);
        self.executor.run_queued_job(self, PAGE_JOB_BYTES, read).await
    }

    /// Converts the result of an operation, and starts recovery if it shows the need for one.
    pub fn check_result<T>(&self, result: Result<T, StoreError>) -> Outcome<T> {
        result.map_err(|error| self.classify_error(error))
    }

    fn classify_error(&self, error: StoreError) -> Failure {
        match error {
            StoreError::NotFound => Failure::Absent,
            StoreError::MissingBase => Failure::MissingBase,
            StoreError::Purged => {
                let message =
                    "the content is purged, and cannot be saved again; save other content";
                ErrorCode::Purged.with_message(message).into()
            }
            StoreError::Full => Failure::Full(self.node_name.to_string()),
            StoreError::Lost(cause) => ErrorCode::NotFound.with_message(cause).into(),
            StoreError::InvalidInput(cause) => ErrorCode::InvalidRequest.with_message(cause).into(),
            StoreError::HashMismatch { actual } => {
                let message = format!("the content has hash={actual}, not the expected one");
                ErrorCode::HashMismatch.with_message(message + "; send it again").into()
            }
            error @ StoreError::DamagedInput(_) => {
                tracing::warn!(store = S::NAME, %error, "an upload was refused");
                ErrorCode::HashMismatch.with_message(format!("{error}; send them again")).into()
            }
            StoreError::Io(error) if error.kind() == std::io::ErrorKind::ResourceBusy => {
                Failure::Storage(format!("node={}: {error}", self.node_name))
            }
            error => {
                tracing::warn!(store = S::NAME, %error, "a store operation failed");
                let is_damaged =
                    S::RECOVERS_FROM_CORRUPTION && matches!(error, StoreError::Corrupt(_));
                // Only the first error counts. Invalidation restarts tasks, whose errors would
                // otherwise restart them again without a pause.
                if (is_damaged || matches!(error, StoreError::NeedsRecovery(_)))
                    && !self.needs_recovery.swap(true, Ordering::SeqCst)
                {
                    self.invalidate_observers();
                }
                Failure::Storage(format!("the disk of node={} failed: {error}", self.node_name))
            }
        }
    }

    /// Makes all earlier writes to a store durable. Callers that arrive during one sync share the
    /// next, and a lone caller waits for nothing else.
    pub(crate) async fn sync_store(self: &Arc<Self>) -> Outcome<()> {
        let (sender, receiver) = oneshot::channel();
        let was_syncing = {
            let mut queue = self.queue.lock();
            queue.waiters.push((sender, self.executor.lateness.begin_sync()));
            std::mem::replace(&mut queue.is_syncing, true)
        };
        if !was_syncing {
            self.clone().start_sync();
        }
        receiver.await.unwrap_or(Err(Failure::Restarted))
    }

    fn start_sync(self: Arc<Self>) {
        self.executor.clone().spawn_blocking(move || self.sync_waiters());
    }

    fn sync_waiters(self: Arc<Self>) {
        let queue = &self.queue;
        let waiters = std::mem::take(&mut queue.lock().waiters);
        let outcome = self.access_store(S::sync_writes);
        if waiters.len() == 1 && !queue.lock().continue_if_waiting() {
            return notify_waiters(waiters, &outcome);
        }
        // Waking the callers from a task lets their next messages share system calls too.
        self.executor.clone().spawn_task(async move {
            let is_shared = waiters.len() > 1;
            notify_waiters(waiters, &outcome);
            if is_shared {
                sleep(BATCH_INTERVAL).await;
            }
            if self.queue.lock().continue_if_waiting() {
                self.start_sync();
            }
        });
    }

    /// Does one step of recovery or maintenance, and returns whether more remains.
    fn maintain_store(&self) -> Outcome<bool> {
        if !self.needs_recovery() {
            return self.access_store(S::run_maintenance_step);
        }
        tracing::warn!(store = S::NAME, "recovering a store");
        let result = self.store.run_recovery(&self.executor);
        let has_space = !matches!(result, Err(StoreError::Full));
        self.recovery_count.fetch_add(has_space.into(), Ordering::Relaxed);
        self.check_result(result)?;
        self.check_result(self.list_observers().try_for_each(|observer| observer.restore_state()))?;
        self.invalidate_observers();
        self.needs_recovery.store(false, Ordering::SeqCst);
        Ok(true)
    }
}

/// Compacts a store, and recovers it after an error.
#[derive(new)]
pub(crate) struct MaintenanceWorker<S> {
    storage: Arc<Storage<S>>,
    rpc: Arc<Rpc>,
    #[new(value = "PollTimer::new()")]
    timer: PollTimer,
}

impl<S: Store> Worker for MaintenanceWorker<S> {
    const NAME: &str = S::NAME;
    const CLASS: JobClass = JobClass::Repair;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let storage = &self.storage;
        let has_more = storage.executor.run_job(storage, false, Storage::maintain_store).await?;
        Ok(if has_more { WorkerState::Busy } else { WorkerState::Idle })
    }

    async fn wait_for_work(&mut self) {
        self.timer.observe_value(self.storage.get_write_position());
        let node_count = self.rpc.get_view().get_site().nodes.len();
        sleep(self.timer.compute_interval(MAINTENANCE_INTERVAL, node_count)).await;
    }
}

#[cfg(test)]
mod tests {
    use deltastore_runtime::{MemoryDisk, SystemHost};
    use deltastore_store::CatalogOptions;

    use super::*;
    use crate::executor::JobQueues;

    #[tokio::test]
    async fn short_write_does_not_wait_for_another_on_an_async_thread() {
        let executor = Executor::new(Arc::new(SystemHost::new()), JobQueues::new(1 << 30));
        let disk = MemoryDisk::new(0);
        let catalog = Catalog::open(disk.mount(), CatalogOptions::default(), 1).unwrap();
        let storage = Arc::new(Storage::new(executor.into(), "a1".into(), catalog));
        assert!(storage.accepts_short_write());
        let suspension = disk.suspend_writes();
        let write = storage.run_job(false, |catalog| catalog.put_metadata("name", b"value"));
        let resume_writes = async {
            while storage.accepts_short_write() {
                sleep(Duration::from_millis(1)).await;
            }
            drop(suspension);
        };
        let writes = async { tokio::join!(biased; write, resume_writes).0 };
        tokio::time::timeout(Duration::from_secs(120), writes).await.unwrap().unwrap();
        assert!(storage.accepts_short_write());
    }
}
