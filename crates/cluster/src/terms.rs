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
use derive_new::new;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::executor::Executor;
use crate::rpc::{Failure, Outcome, Peer, PeerMap, Request, Rpc, View};

/// States that a node has verified and synced a content in one of its terms.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub node: Name,
    pub term: u64,
}

/// What this node knows of a peer's term.
#[derive(Default)]
struct KnownTerm {
    id: Option<u64>,
    /// A reply to a question that preceded an announcement may name the term that has ended.
    announcement_count: u64,
}

/// States that the term of the named node may have ended. It carries no id, because ids have no
/// order and an old announcement may arrive after a newer one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AnnounceTerm(Name);

impl Request for AnnounceTerm {
    type Handler = Terms;
    type Reply = ();

    async fn serve(self, terms: &Arc<Terms>, view: &Arc<View>) -> Outcome<()> {
        let peer = view.find_peer(&self.0).ok_or(Failure::Absent)?;
        {
            let entry = terms.known_terms.get_entry(&peer);
            let mut known = entry.lock();
            *known = KnownTerm { id: None, announcement_count: known.announcement_count + 1 };
        }
        // Asking now saves the next commit that round trip.
        let (asker, view) = (terms.clone(), view.clone());
        terms.executor.spawn_task(async move { drop(asker.learn_term(&view, &peer).await) });
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetTerm;

impl Request for GetTerm {
    type Handler = Terms;
    type Reply = u64;

    async fn serve(self, terms: &Arc<Terms>, _: &Arc<View>) -> Outcome<u64> {
        Ok(terms.get_id())
    }
}

/// Owns this node's current term, and what it knows of its peers' terms.
#[derive(new)]
pub(crate) struct Terms {
    #[new(value = "executor.generate_random().into()")]
    id: AtomicU64,
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    #[new(default)]
    may_lack_contents: AtomicBool,
    /// The id and the epoch of the last announcement that reached every node.
    #[new(default)]
    announced: Mutex<Option<(u64, u64)>>,
    #[new(default)]
    known_terms: PeerMap<KnownTerm>,
}

impl Terms {
    pub fn get_id(&self) -> u64 {
        self.id.load(Ordering::SeqCst)
    }

    pub fn replace_id(&self) {
        self.id.store(self.executor.generate_random(), Ordering::SeqCst);
    }

    /// Makes the next audit end this term. A handoff calls it after `begin_drop`, and before the
    /// owner is asked to accept the key.
    pub fn record_possible_loss(&self) {
        self.may_lack_contents.store(true, Ordering::SeqCst);
    }

    /// Returns once no node of another active site accepts a receipt of this node for a content
    /// that it has lost or handed off. One replica is enough to store a record, so all must answer.
    pub(crate) async fn announce_term(self: Arc<Self>) -> Outcome<()> {
        let view = self.rpc.get_view();
        if self.may_lack_contents.swap(false, Ordering::SeqCst) {
            self.replace_id();
        }
        let announcement = Some((self.get_id(), view.get_epoch()));
        if *self.announced.lock() != announcement {
            let peers = view.get_remote_peers();
            let announce = |peer| {
                self.rpc.call_until_answered(&view, peer, AnnounceTerm(self.rpc.name.clone()))
            };
            try_join_all(peers.iter().map(announce).collect::<Vec<_>>()).await?;
            *self.announced.lock() = announcement;
        }
        Ok(())
    }

    pub(crate) async fn learn_term(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
    ) -> Outcome<u64> {
        let entry = self.known_terms.get_entry(peer);
        let announcement_count = entry.lock().announcement_count;
        let id = self.rpc.call_peer(view, peer, GetTerm).await?;
        let mut known = entry.lock();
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
            let create_failure = || Failure::TermEnded(receipt.node.to_string());
            let peer = view.get_peer(entry.ok_or_else(create_failure)?);
            if self.known_terms.get_entry(&peer).lock().id != Some(receipt.term) {
                checks.push(async move {
                    let is_current = self.learn_term(view, &peer).await? == receipt.term;
                    if is_current { Ok(()) } else { Err(create_failure()) }
                });
            }
        }
        try_join_all(checks).await.map(drop)
    }
}
