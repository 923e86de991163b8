//! Passes on request, and the audit that ends a disk fault.
//!
//! A node that starts cannot tell what its disk lost. Its audit has every local node run the passes
//! of `PassKind` in order, which reconcile the site's catalog and contents with every other site.
//! `pending_replication` stays above 0 until they are done.

use std::sync::Arc;
use std::time::Duration;

use deltastore_runtime::Priority;
use deltastore_runtime::watch;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::node::Node;
use crate::rpc::{Failure, Outcome, Peer, Request};
use crate::view::View;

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
pub(crate) fn needs_audit(previous: &View, next: &View) -> bool {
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

#[derive(Default)]
pub(crate) struct Audit {
    passes: [Pass; PASS_KINDS.len()],
    audits: Pass,
}

impl Audit {
    pub fn get_pass(&self, kind: PassKind) -> &Pass {
        &self.passes[kind as usize]
    }

    pub fn request_audit(&self) {
        self.audits.request_pass();
    }

    pub fn is_pending(&self) -> bool {
        self.audits.begin_pass().is_some()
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
    type Reply = Option<(u64, u64)>;
    const IS_EPOCH_BOUND: bool = true;

    fn get_priority(&self) -> Priority {
        Priority::Background
    }

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let (pass, start_id) = (node.audit.get_pass(self.kind), node.replica.read().start_id);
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

impl Node {
    pub(crate) fn start_audit_tasks(self: &Arc<Self>) {
        self.audit.request_audit();
        // The follower serves `PassKind::Content`.
        self.serve_passes(|audit| audit.get_pass(PassKind::Receipts), Self::announce_term);
        self.serve_passes(
            |audit| audit.get_pass(PassKind::Catalog),
            |node| async move { node.reconcile_with_all_sites().await },
        );
        self.serve_passes(|audit| audit.get_pass(PassKind::Inventory), Self::reconcile_inventory);
        self.serve_passes(|audit| &audit.audits, Self::audit_site);
    }

    fn serve_passes<F: Future<Output = Outcome<()>> + Send + 'static>(
        self: &Arc<Self>,
        select_pass: fn(&Audit) -> &Pass,
        run: fn(Arc<Self>) -> F,
    ) {
        let node = self.clone();
        self.spawn_task(async move {
            let pass = select_pass(&node.audit);
            loop {
                pass.wait_until_requested().await;
                let ticket = pass.begin_pass();
                match run(node.clone()).await {
                    Ok(()) => pass.complete_pass(ticket),
                    Err(failure) => {
                        tracing::debug!(%failure, "a pass of the audit is incomplete");
                        node.sleep_with_jitter(RETRY_INTERVAL).await;
                    }
                }
            }
        });
    }

    async fn audit_site(self: Arc<Self>) -> Outcome<()> {
        if !self.replica.read().get_unready_partitions().is_empty() {
            return Err(Failure::NotReady);
        }
        let view = self.get_view();
        let peers = view.get_site_peers(view.get_site());
        for kind in PASS_KINDS {
            let passes: Vec<_> =
                peers.iter().map(|peer| self.run_pass_at(&view, peer, kind)).collect();
            join_all(passes).await.into_iter().collect::<Outcome<()>>()?;
        }
        Ok(())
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
            ticket = self.call_until_answered(view, peer, RunPass { kind, ticket }).await?;
            if ticket.is_none() {
                return Ok(());
            }
        }
    }

    /// Repeats `request` until it succeeds or the epoch of `view` ends.
    pub(crate) async fn call_until_answered<R: Request + Clone>(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        request: R,
    ) -> Outcome<R::Reply> {
        loop {
            self.replica.read().check_epoch(view)?;
            match self.call_peer(view, peer, request.clone()).await {
                Ok(reply) => return Ok(reply),
                Err(failure) => tracing::debug!(peer = %peer.name, %failure, "the audit waits"),
            }
            self.sleep_with_jitter(RETRY_INTERVAL).await;
        }
    }
}
