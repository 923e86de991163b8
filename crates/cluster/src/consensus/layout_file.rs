//! The copy of the layout outside the data directory, from which an erased node starts.
//!
//! Without it such a node would return to its first epoch, and could catch up from a site that has
//! been marked lost since.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::Layout;
use deltastore_runtime::watch;
use deltastore_scheduler::JobClass;
use derive_new::new;
use parking_lot::Mutex;

use crate::executor::Executor;
use crate::rpc::{Failure, Outcome, Rpc, View};
use crate::worker::{Worker, WorkerState};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Durably replaces the `initial_layout` of later starts, or describes why it cannot. It may block.
pub type WriteLayout = Arc<dyn Fn(&Layout) -> Result<(), String> + Send + Sync>;

#[derive(new)]
pub(crate) struct LayoutFile {
    executor: Arc<Executor>,
    write_layout: WriteLayout,
    /// 0 at a start, so that a file that cannot be written is reported before a vote needs it.
    #[new(default)]
    written_epoch: Arc<tokio::sync::Mutex<u64>>,
    #[new(default)]
    error: Mutex<Option<String>>,
}

impl LayoutFile {
    /// Returns once the file has the epoch of `view` or a later one.
    pub async fn store_epoch(self: &Arc<Self>, view: &View) -> Outcome<()> {
        let mut written_epoch = self.written_epoch.clone().lock_owned().await;
        let layout = view.layout.clone();
        // A node cannot start from a layout that it has left.
        if *written_epoch >= layout.epoch || layout.find_node(&view.name).is_none() {
            return Ok(());
        }
        // The job holds the lock, so that writes stay in order if the caller is cancelled.
        let write = move |file: &Self| {
            let result = (file.write_layout)(&layout).map(|()| *written_epoch = layout.epoch);
            *file.error.lock() = result.clone().err();
            result.map_err(Failure::Storage)
        };
        self.executor.run_job(self, false, write).await
    }

    /// Returns the error of the latest write, if it failed.
    pub fn get_error(&self) -> Option<String> {
        self.error.lock().clone()
    }
}

/// Stores the current epoch after each of `changes`, also on a node that is asked for no vote.
#[derive(new)]
pub(crate) struct LayoutFileWorker {
    file: Arc<LayoutFile>,
    rpc: Arc<Rpc>,
    changes: watch::Receiver<()>,
}

impl Worker for LayoutFileWorker {
    const NAME: &str = "layout_file";
    const CLASS: JobClass = JobClass::Read;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        self.changes.mark_unchanged();
        self.file.store_epoch(&self.rpc.get_view()).await.map(|()| WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        let _ = self.changes.changed().await;
    }

    async fn wait_to_retry(&mut self) {
        self.file.executor.sleep_with_jitter(RETRY_INTERVAL).await;
    }
}
