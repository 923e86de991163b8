//! Drops the state of transfers whose other side has gone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_scheduler::JobClass;
use derive_new::new;

use super::name::ContentId;
use super::payload::Payloads;
use super::receiver::PushReceiver;
use super::registry::{IDLE_TIMEOUT, KeyFilter};
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::rpc::Outcome;
use crate::worker::{Worker, WorkerState};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(15);

/// Removes the entries of every `Registry` after `IDLE_TIMEOUT`, and abandoned downloads.
#[derive(new)]
pub(crate) struct ExpiryWorker {
    executor: Arc<Executor>,
    payloads: Arc<Payloads>,
    pushes: Arc<PushReceiver>,
}

impl ExpiryWorker {
    /// Ends the transfers from this node that are known to be of the contents `ids`.
    pub async fn cancel_transfers(&self, ids: &[ContentId]) {
        let ids = BTreeSet::from_iter(ids.iter().copied());
        let remove = move |payloads: &Payloads| payloads.remove_contents(&ids);
        self.executor.run_job(&self.payloads, false, remove).await;
    }

    pub async fn remove_idle_transfers(&self, idle_timeout: Duration, is_selected: KeyFilter<'_>) {
        let expired = (
            self.payloads.remove_expired(idle_timeout, is_selected),
            self.pushes.remove_expired(idle_timeout, is_selected),
        );
        self.executor.run_blocking(move || drop(expired)).await;
    }
}

impl Worker for ExpiryWorker {
    const NAME: &str = "transfer_expiry";
    const CLASS: JobClass = JobClass::Read;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        self.remove_idle_transfers(IDLE_TIMEOUT, &|_| true).await;
        let expire = |store: &ContentDisks| {
            store.get_cache().get_downloads().expire_encodings();
            store.get_cache().limit_files(store.get_set().get_free_bytes());
        };
        self.executor.run_job(&self.payloads.store, false, expire).await;
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        tokio::time::sleep(EXPIRY_INTERVAL).await;
    }
}
