//! Keeps a delayed commit from relying on a copy that another site has since lost.
//!
//! A commit names the receipts of its contents at the other site, and a receipt names its holder's
//! *term*. A term ends at a start, and at an audit that follows unrepaired damage or a handoff,
//! since the lost disk may have been the new owner's. The audit announces that to the other sites,
//! which then refuse the earlier receipts. Otherwise a record could arrive after the disk fault has
//! ended, with one copy of its content, and the next disk fault would leave an unreadable head.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use deltastore_model::{Name, NodeState};
use deltastore_runtime::Host;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Receipt;
use crate::node::Node;
use crate::rpc::{Failure, Outcome, Peer, Request};
use crate::view::View;

/// This node's current term.
pub(super) struct Term {
    id: AtomicU64,
    may_lack_contents: AtomicBool,
    /// The id and the epoch of the last announcement that reached every node.
    announced: Mutex<Option<(u64, u64)>>,
}

impl Term {
    pub fn new(host: &dyn Host) -> Self {
        Self {
            id: host.generate_random().into(),
            may_lack_contents: false.into(),
            announced: None.into(),
        }
    }

    pub fn get_id(&self) -> u64 {
        self.id.load(Ordering::SeqCst)
    }

    pub fn replace_id(&self, host: &dyn Host) {
        self.id.store(host.generate_random(), Ordering::SeqCst);
    }

    /// Makes the next audit end this term. A handoff calls it after `begin_drop`, and before the
    /// owner is asked to accept the key.
    pub fn record_possible_loss(&self) {
        self.may_lack_contents.store(true, Ordering::SeqCst);
    }
}

/// What this node knows of a peer's term.
#[derive(Default)]
pub(crate) struct KnownTerm {
    id: Option<u64>,
    /// A reply to a question that preceded an announcement may name the term that has ended.
    announcement_count: u64,
}

/// States that the term of the named node may have ended. It carries no id, because ids have no
/// order and an old announcement may arrive after a newer one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AnnounceTerm(Name);

impl Request for AnnounceTerm {
    type Reply = ();

    async fn serve(self, node: &Arc<Node>, view: &Arc<View>) -> Outcome<()> {
        let peer = view.find_peer(&self.0).ok_or(Failure::Absent)?;
        {
            let mut known = peer.term.lock();
            *known = KnownTerm { id: None, announcement_count: known.announcement_count + 1 };
        }
        // Asking now saves the next commit that round trip.
        let (asker, view) = (node.clone(), view.clone());
        node.spawn_task(async move { drop(asker.learn_term(&view, &peer).await) });
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetTerm;

impl Request for GetTerm {
    type Reply = u64;

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<u64> {
        Ok(node.content.term.get_id())
    }
}

impl Node {
    /// Returns once no node of another active site accepts a receipt of this node for a content
    /// that it has lost or handed off. One replica is enough to store a record, so all must answer.
    pub(crate) async fn announce_term(self: Arc<Self>) -> Outcome<()> {
        let (term, view) = (&self.content.term, self.get_view());
        if term.may_lack_contents.swap(false, Ordering::SeqCst) {
            term.replace_id(&*self.host);
        }
        let announcement = Some((term.get_id(), view.get_epoch()));
        if *term.announced.lock() != announcement {
            let peers = view.get_remote_peers();
            let announce =
                |peer| self.call_until_answered(&view, peer, AnnounceTerm(self.name.clone()));
            try_join_all(peers.iter().map(announce).collect::<Vec<_>>()).await?;
            *term.announced.lock() = announcement;
        }
        Ok(())
    }

    pub(crate) async fn learn_term(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
    ) -> Outcome<u64> {
        let announcement_count = peer.term.lock().announcement_count;
        let id = self.call_peer(view, peer, GetTerm).await?;
        let mut known = peer.term.lock();
        if known.announcement_count == announcement_count {
            known.id = Some(id);
        }
        Ok(id)
    }

    /// Fails if the term of one of `receipts` has ended, or its holder was removed. A holder whose
    /// term is unknown or different is asked.
    pub(crate) async fn check_remote_receipts(
        self: &Arc<Self>,
        view: &Arc<View>,
        receipts: &[Receipt],
    ) -> Outcome<()> {
        let mut checks = Vec::new();
        for receipt in receipts {
            let entry = view.layout.find_node(&receipt.node).map(|(_, entry)| entry);
            let entry = entry.filter(|entry| entry.state != NodeState::Dead);
            let peer = view.get_peer(entry.ok_or(Failure::Restarted)?);
            if peer.term.lock().id != Some(receipt.term) {
                checks.push(async move {
                    let is_current = self.learn_term(view, &peer).await? == receipt.term;
                    if is_current { Ok(()) } else { Err(Failure::Restarted) }
                });
            }
        }
        try_join_all(checks).await.map(drop)
    }
}
