//! Opens the connections that saves use and measures their round trips, ahead of the first save.

use std::sync::Arc;
use std::time::Duration;

use deltastore_runtime::watch;
use deltastore_scheduler::JobClass;
use derive_new::new;
use tokio::time::sleep;

use crate::executor::Executor;
use crate::rpc::{Outcome, Ping, Rpc};
use crate::terms::Terms;
use crate::worker::{Worker, WorkerState};

const START_DELAY: Duration = Duration::from_secs(1);
const PEER_INTERVAL: Duration = Duration::from_millis(20);

/// Contacts every peer once after each of `changes`.
#[derive(new)]
pub(crate) struct WarmUpWorker {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    terms: Arc<Terms>,
    changes: watch::Receiver<()>,
}

impl Worker for WarmUpWorker {
    const NAME: &str = "warm_up";
    const CLASS: JobClass = JobClass::Read;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        self.executor.sleep_with_jitter(START_DELAY).await;
        self.changes.mark_unchanged();
        let view = self.rpc.get_view();
        for peer in view.get_source_sites().flat_map(|site| view.get_site_peers(site)) {
            let (rpc, terms, view) = (self.rpc.clone(), self.terms.clone(), view.clone());
            self.executor.spawn_task(async move {
                let _ = terms.learn_term(&view, &peer).await;
                let _ = rpc.call_peer(&view, &peer, Ping).await;
            });
            sleep(PEER_INTERVAL).await;
        }
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        let _ = self.changes.changed().await;
    }
}
