//! Group commit, background maintenance and recovery of the two stores.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use deltastore_model::ErrorCode;
use deltastore_store::StoreError;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::node::Node;
use crate::polling::PollTimer;
use crate::rpc::{Failure, Outcome};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
/// The pause after a sync that several callers shared, which makes the next batch larger.
const BATCH_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StoreKind {
    Catalog,
    Content,
}

#[derive(Default)]
struct SyncQueue {
    waiters: Vec<oneshot::Sender<Outcome<()>>>,
    is_syncing: bool,
}

impl SyncQueue {
    /// Returns whether another sync is needed, which the caller then starts.
    fn continue_if_waiting(&mut self) -> bool {
        self.is_syncing = !self.waiters.is_empty();
        self.is_syncing
    }
}

fn notify_waiters(waiters: Vec<oneshot::Sender<Outcome<()>>>, outcome: &Outcome<()>) {
    for waiter in waiters {
        let _ = waiter.send(outcome.clone());
    }
}

#[derive(Default)]
struct StoreState {
    queue: Mutex<SyncQueue>,
    needs_recovery: AtomicBool,
}

#[derive(Default)]
pub(crate) struct Durability([StoreState; 2]);

impl Durability {
    fn get_state(&self, kind: StoreKind) -> &StoreState {
        &self.0[kind as usize]
    }

    pub fn needs_recovery(&self, kind: StoreKind) -> bool {
        self.get_state(kind).needs_recovery.load(Ordering::SeqCst)
    }
}

impl Node {
    /// Makes all earlier writes to a store durable. Callers that arrive during one sync share the
    /// next, and a lone caller waits for nothing else.
    pub(crate) async fn sync_store(self: &Arc<Self>, kind: StoreKind) -> Outcome<()> {
        let (sender, receiver) = oneshot::channel();
        let was_syncing = {
            let mut queue = self.durability.get_state(kind).queue.lock();
            queue.waiters.push(sender);
            std::mem::replace(&mut queue.is_syncing, true)
        };
        if !was_syncing {
            self.clone().start_sync(kind);
        }
        receiver.await.unwrap_or(Err(Failure::Restarted))
    }

    fn start_sync(self: Arc<Self>, kind: StoreKind) {
        self.host.clone().spawn_blocking(Box::new(move || self.sync_waiters(kind)));
    }

    fn sync_waiters(self: Arc<Self>, kind: StoreKind) {
        let queue = &self.durability.get_state(kind).queue;
        let waiters = std::mem::take(&mut queue.lock().waiters);
        let outcome = match kind {
            StoreKind::Catalog => self.check_catalog(self.catalog.sync()),
            StoreKind::Content => self.check_store(self.store.sync()),
        };
        if waiters.len() == 1 && !queue.lock().continue_if_waiting() {
            return notify_waiters(waiters, &outcome);
        }
        // Waking the callers from a task lets their next messages share system calls too.
        self.clone().spawn_task(async move {
            let is_shared = waiters.len() > 1;
            notify_waiters(waiters, &outcome);
            if is_shared {
                sleep(BATCH_INTERVAL).await;
            }
            if self.durability.get_state(kind).queue.lock().continue_if_waiting() {
                self.start_sync(kind);
            }
        });
    }

    /// Syncs both stores and their indexes before a graceful shutdown, so the next start replays nothing.
    pub async fn flush_stores(self: &Arc<Self>) {
        let flush = |node: &Node| [node.catalog.write_checkpoint(), node.store.write_checkpoint()];
        for error in self.run_job(false, flush).await.into_iter().filter_map(Result::err) {
            tracing::warn!(%error, "cannot write a checkpoint");
        }
    }

    /// Converts the result of a catalog operation, and starts recovery if it shows damage.
    pub(crate) fn check_catalog<T>(&self, result: Result<T, StoreError>) -> Outcome<T> {
        result.map_err(|error| self.classify_error(StoreKind::Catalog, error))
    }

    /// Converts the result of a content operation, and starts recovery if it needs one.
    pub(crate) fn check_store<T>(&self, result: Result<T, StoreError>) -> Outcome<T> {
        result.map_err(|error| self.classify_error(StoreKind::Content, error))
    }

    fn classify_error(&self, kind: StoreKind, error: StoreError) -> Failure {
        match error {
            StoreError::NotFound => Failure::Absent,
            StoreError::MissingBase => Failure::MissingBase,
            StoreError::Full => Failure::Full(self.name.to_string()),
            StoreError::InvalidInput(cause) => ErrorCode::InvalidRequest.with_message(cause).into(),
            StoreError::HashMismatch { actual } => {
                let message = format!("the content has hash={actual}, not the expected one");
                ErrorCode::HashMismatch.with_message(message + "; send it again").into()
            }
            error => {
                tracing::warn!(?kind, %error, "a store operation failed");
                let is_catalog_damaged =
                    kind == StoreKind::Catalog && matches!(error, StoreError::Corrupt(_));
                // Only the first error counts. Invalidation restarts tasks, whose errors would
                // otherwise restart them again without a pause.
                if (is_catalog_damaged || matches!(error, StoreError::NeedsRecovery(_)))
                    && !self.durability.get_state(kind).needs_recovery.swap(true, Ordering::SeqCst)
                {
                    self.invalidate_store(kind);
                }
                Failure::Storage(format!("the disk of node={} failed: {error}", self.name))
            }
        }
    }

    /// Withdraws every promise made about the state of a store, as a restart would.
    fn invalidate_store(&self, kind: StoreKind) {
        match kind {
            StoreKind::Catalog => self.restart_replicas(),
            StoreKind::Content => self.content.replace_incarnation(&*self.host),
        }
        self.audit.request_audit();
    }

    pub(crate) fn start_maintenance(self: &Arc<Self>) {
        for kind in [StoreKind::Catalog, StoreKind::Content] {
            let node = self.clone();
            self.spawn_task(async move {
                let mut timer = PollTimer::new();
                loop {
                    if !matches!(
                        node.run_job(false, move |node| node.maintain_store(kind)).await,
                        Ok(true)
                    ) {
                        timer.observe_value(match kind {
                            StoreKind::Catalog => node.catalog.get_position().sequence,
                            StoreKind::Content => node.store.get_statistics().content_bytes,
                        });
                        let node_count = node.get_view().get_site().nodes.len();
                        sleep(timer.compute_interval(MAINTENANCE_INTERVAL, node_count)).await;
                    }
                }
            });
        }
    }

    /// Does one step of recovery or maintenance, and returns whether more remains.
    fn maintain_store(&self, kind: StoreKind) -> Outcome<bool> {
        if !self.durability.needs_recovery(kind) {
            return match kind {
                StoreKind::Catalog => self.check_catalog(self.catalog.maintain()),
                StoreKind::Content => self.check_store(self.store.maintain()),
            };
        }
        tracing::warn!(?kind, "recovering a store");
        match kind {
            StoreKind::Catalog => {
                self.check_catalog(self.catalog.recover(self.host.generate_random()))?;
                let written = self.write_membership(&self.replica.read());
                self.check_catalog(written)?;
            }
            StoreKind::Content => self.check_store(self.store.recover())?,
        }
        self.invalidate_store(kind);
        self.durability.get_state(kind).needs_recovery.store(false, Ordering::SeqCst);
        Ok(true)
    }
}
