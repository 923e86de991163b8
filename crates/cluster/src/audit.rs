//! Passes on request, and the audit that ends a disk fault.
//!
//! A node that starts cannot tell what its disk lost. Its audit has every local node run the passes
//! of `PassKind` in order, which reconcile the site's catalog and contents with every other site.
//! `pending_replication` stays above 0 until they are done.

use std::sync::Arc;
use std::time::Duration;

use deltastore_runtime::watch;
use deltastore_scheduler::JobClass;
use derive_new::new;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::executor::Executor;
use crate::recovery_stage::RecoveryStage;
use crate::replica::Replica;
use crate::rpc::{EpochObserver, Failure, Outcome, Peer, Request, Rpc, View};
use crate::storage::StoreObserver;
use crate::worker::{Worker, WorkerState};

const POLL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum PassKind {
    /// Makes the other sites refuse the receipts of contents that this site may have lost.
    Receipts,
    /// Reconciles a node's partitions with a quorum of every active site.
    Catalog,
    /// Reads every local catalog log to its end and queues the missing contents.
    Content,
    /// Queues the contents that only other sites hold, whether or not a version names them.
    Inventory,
}

const PASS_KINDS: [PassKind; 4] =
    [PassKind::Receipts, PassKind::Catalog, PassKind::Content, PassKind::Inventory];

/// Returns whether the step from `previous` to the next epoch may leave a content with one copy: a
/// node or a site is gone, or the owners have changed and forget what they were fetching.
fn needs_audit(previous: &View, next: &View) -> bool {
    let summarize = |view: &View| {
        let site_names: Vec<_> = view.get_active_sites().map(|site| site.name.clone()).collect();
        let site = view.get_site();
        (site_names, site.state, view.compute_placement_digest(), view.get_site_peers(site).len())
    };
    summarize(previous) != summarize(next)
}

#[derive(Clone, Copy, Default)]
struct Tickets {
    requested: u64,
    completed: u64,
}

/// Repeatable work. One run serves all requests that preceded its start.
#[derive(Default)]
pub(crate) struct Pass(watch::Sender<Tickets>);

impl Pass {
    fn request_pass(&self) -> u64 {
        let mut ticket = 0;
        self.0.send_modify(|tickets| {
            tickets.requested += 1;
            ticket = tickets.requested;
        });
        ticket
    }

    /// Returns the ticket that a run which starts now would complete, if one is waiting.
    pub fn begin_pass(&self) -> Option<u64> {
        let Tickets { requested, completed } = *self.0.borrow();
        (requested > completed).then_some(requested)
    }

    pub fn complete_pass(&self, ticket: Option<u64>) {
        if let Some(ticket) = ticket {
            self.0.send_modify(|tickets| tickets.completed = ticket);
        }
    }

    pub async fn wait_until_requested(&self) {
        let _ = self.0.subscribe().wait_for(|tickets| tickets.requested > tickets.completed).await;
    }
}

/// Waits for a short time for a pass, and returns its ticket if it is not complete yet.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RunPass {
    kind: PassKind,
    /// The start id and the ticket of an earlier reply. Without it, a new pass is requested.
    ticket: Option<(u64, u64)>,
}

impl Request for RunPass {
    type Handler = Audit;
    type Reply = Option<(u64, u64)>;
    const IS_EPOCH_BOUND: bool = true;

    fn is_long_poll(&self) -> bool {
        true
    }

    async fn serve(self, audit: &Arc<Audit>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let (pass, start_id) = (audit.get_pass(self.kind), audit.replica.get_start_id());
        let current = self.ticket.filter(|ticket| ticket.0 == start_id);
        let ticket = current.map_or_else(|| pass.request_pass(), |ticket| ticket.1);
        let mut tickets = pass.0.subscribe();
        let is_complete =
            timeout(POLL_TIMEOUT, tickets.wait_for(|tickets| tickets.completed >= ticket))
                .await
                .is_ok();
        Ok((!is_complete).then_some((start_id, ticket)))
    }
}

/// Owns the requests for passes and for audits.
#[derive(new)]
pub(crate) struct Audit {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    replica: Arc<Replica>,
    #[new(default)]
    passes: [Arc<Pass>; PASS_KINDS.len()],
    #[new(default)]
    audits: Arc<Pass>,
}

impl Audit {
    pub fn get_pass(&self, kind: PassKind) -> &Arc<Pass> {
        &self.passes[kind as usize]
    }

    pub fn request_audit(&self) {
        self.audits.request_pass();
    }

    pub fn is_pending(&self) -> bool {
        self.audits.begin_pass().is_some()
    }
    /// Returns the worker that runs the requested audits.
    pub fn create_worker(self: &Arc<Self>) -> impl Worker + use<> {
        PassWorker::new(self.executor.clone(), self.audits.clone(), self.clone(), Self::audit_site)
    }

    /// Returns the worker that answers requests for passes of `kind` by calling `run`.
    pub fn create_pass_worker<
        C: Send + Sync + 'static,
        F: Future<Output = Outcome<()>> + Send + 'static,
    >(
        &self,
        kind: PassKind,
        component: &Arc<C>,
        run: fn(Arc<C>) -> F,
    ) -> impl Worker + use<C, F> {
        PassWorker::new(self.executor.clone(), self.get_pass(kind).clone(), component.clone(), run)
    }

    async fn audit_site(self: Arc<Self>) -> Outcome<()> {
        let start_id = self.replica.get_start_id();
        if !self.replica.read_state().get_unready_partitions().is_empty() {
            return Err(Failure::NotReady);
        }
        let view = self.rpc.get_view();
        let peers = view.get_site_peers(view.get_site());
        for kind in PASS_KINDS {
            let passes: Vec<_> =
                peers.iter().map(|peer| self.run_pass_at(&view, peer, kind)).collect();
            join_all(passes).await.into_iter().collect::<Outcome<()>>()?;
        }
        self.replica.advance_recovery(start_id, RecoveryStage::Recovered).await
    }

    /// Returns when `peer` has completed a pass that began after this call. It waits out any
    /// failure but a change of the epoch.
    pub(crate) async fn run_pass_at(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        kind: PassKind,
    ) -> Outcome<()> {
        let mut ticket = None;
        loop {
            ticket = self.rpc.call_until_answered(view, peer, RunPass { kind, ticket }).await?;
            if ticket.is_none() {
                return Ok(());
            }
        }
    }
}

impl EpochObserver for Audit {
    fn enter_epoch(&self, previous: &View, next: &Arc<View>) {
        // A skipped epoch may have lost and readmitted another site.
        let has_skipped_epoch = next.get_epoch() != previous.get_epoch() + 1;
        if has_skipped_epoch || !next.is_continuous_with(previous) || needs_audit(previous, next) {
            self.request_audit();
        }
    }
}

impl StoreObserver for Audit {
    fn invalidate_state(&self) {
        self.request_audit();
    }
}

/// Calls `run` until it succeeds, whenever `pass` is requested.
#[derive(new)]
struct PassWorker<C, F> {
    executor: Arc<Executor>,
    pass: Arc<Pass>,
    component: Arc<C>,
    run: fn(Arc<C>) -> F,
}

impl<C: Send + Sync + 'static, F: Future<Output = Outcome<()>> + Send + 'static> Worker
    for PassWorker<C, F>
{
    const NAME: &str = "audit";
    const CLASS: JobClass = JobClass::Repair;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let ticket = self.pass.begin_pass();
        (self.run)(self.component.clone()).await?;
        self.pass.complete_pass(ticket);
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        self.pass.wait_until_requested().await;
    }

    async fn wait_to_retry(&mut self) {
        self.executor.sleep_with_jitter(RETRY_INTERVAL).await;
    }
}
