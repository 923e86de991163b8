//! Single-decree Paxos on the next epoch, and the fence that commits the current one.
//!
//! The acceptors are the replicas of partition 0. Their state is treated like a record: a vote
//! names a generation, and catch-up merges it, so an erased acceptor cannot break a promise.

use std::sync::Arc;

use deltastore_model::{Layout, Site};
use deltastore_store::{Catalog, StoreError};
use derive_new::new;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::acceptor::{Acceptor, Ballot, Motion, StoredMembership};
use super::format_1::{self, StoredSite, decode_membership};
use super::layout_file::LayoutFile;
use super::proposer::{Proposer, Vote};
use super::rule::VotingRule;
use crate::executor::Executor;
use crate::replica::Replica;
use crate::rpc::{
    EpochObserver, Failure, InstallLayout, Outcome, Request, Rpc, View, decode_value, encode_value,
};
use crate::storage::{Storage, StoreObserver};

/// The name includes the format version of the value.
const METADATA_NAME: &str = "membership.3";

impl StoredMembership {
    /// Returns the later of the stored epoch and `initial_layout`. Catch-up replaces what is lost.
    pub fn load(catalog: &Catalog, initial_layout: Layout) -> Self {
        let read_value = |name| catalog.get_metadata(name).ok().flatten();
        let mut stored = if let Some(bytes) = read_value(METADATA_NAME) {
            decode_value::<Self>(&bytes).ok()
        } else if let Some(bytes) = read_value(format_1::FORMAT_2_METADATA_NAME) {
            decode_membership::<Site>(&bytes)
        } else {
            read_value(format_1::METADATA_NAME)
                .and_then(|bytes| decode_membership::<StoredSite>(&bytes))
        };
        if let Some(stored) = stored.as_mut().filter(|stored| stored.layout.random_id == 0) {
            Arc::make_mut(&mut stored.layout).random_id = initial_layout.random_id;
        }
        stored
            .filter(|stored| {
                stored.layout.epoch >= initial_layout.epoch && stored.layout.validate().is_ok()
            })
            .unwrap_or_else(|| Self {
                layout: Arc::new(initial_layout),
                acceptor: Acceptor::default(),
            })
    }
}

/// Every vote stores the current epoch, also outside the data directory.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CastVote(Motion<Arc<Layout>>);

impl Request for CastVote {
    type Handler = Consensus;
    type Reply = Vote<Acceptor>;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, consensus: &Arc<Consensus>, view: &Arc<View>) -> Outcome<Self::Reply> {
        consensus.layout_file.store_epoch(view).await?;
        let start_id = consensus.replica.get_start_id();
        let recovery_stage = consensus.replica.read_state().recovery_stage;
        let (is_in_favor, acceptor, written) = {
            let mut state = consensus.lock_state(view)?;
            let is_in_favor = state.acceptor.apply_motion(self.0);
            (is_in_favor, state.acceptor.clone(), consensus.write_membership(&state))
        };
        consensus.catalog.check_result(written)?;
        consensus.catalog.sync_store().await?;
        consensus.replica.check_start(start_id)?;
        let state = consensus.replica.read_state();
        Ok(Vote {
            generation: state.generation,
            ready_partitions: state.ready_partitions.clone(),
            recovery_stage,
            time_us: consensus.executor.get_time_us(),
            objection: (!is_in_favor).then_some(acceptor.promised),
            state: acceptor,
        })
    }
}

/// This node's acceptor and proposer of layouts.
#[derive(new)]
pub(crate) struct Consensus {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    catalog: Arc<Storage<Catalog>>,
    replica: Arc<Replica>,
    proposer: Arc<Proposer>,
    pub layout_file: Arc<LayoutFile>,
    #[new(into)]
    state: Mutex<StoredMembership>,
}

impl Consensus {
    /// Fails unless `view` is still current.
    fn lock_state(&self, view: &View) -> Outcome<parking_lot::MutexGuard<'_, StoredMembership>> {
        let state = self.state.lock();
        if state.layout.epoch == view.get_epoch() {
            return Ok(state);
        }
        Err(Failure::NewerLayout(state.layout.clone()))
    }

    /// The caller holds the lock of `state`, so writes are in the order of their changes.
    fn write_membership(&self, state: &StoredMembership) -> Result<(), StoreError> {
        self.catalog.put_reserved_metadata(METADATA_NAME, &encode_value(state))
    }

    /// Stores an agreed epoch that only the layout file had at this start, because that identifies
    /// the data directory after a replacement of the keys.
    pub fn store_initial_epoch(&self) {
        let state = self.state.lock();
        let stored =
            StoredMembership::load(&self.catalog, Layout { epoch: 1, ..(*state.layout).clone() });
        if stored.layout.epoch < state.layout.epoch {
            // A node on a full disk must still start.
            let _ = self.write_membership(&state);
        }
    }

    /// Returns the votes that a peer takes over in its catch-up. The caller has ended the
    /// generation, so no vote that this omits can count.
    pub fn get_acceptor(&self, view: &View) -> Outcome<Acceptor> {
        Ok(self.lock_state(view)?.acceptor.clone())
    }

    /// Takes over the promises and accepted values of a covering set. The caller syncs.
    pub(crate) fn merge_acceptors<'a>(
        &self,
        view: &View,
        acceptors: impl Iterator<Item = &'a Acceptor>,
    ) -> Outcome<()> {
        let written = {
            let mut state = self.lock_state(view)?;
            acceptors.for_each(|acceptor| state.acceptor.merge_state(acceptor));
            if state.acceptor.promised == Ballot::default() {
                return Ok(());
            }
            self.write_membership(&state)
        };
        self.catalog.check_result(written)
    }

    /// Commits the epoch of `view` on a quorum of every partition at every active site. After
    /// that, nothing is acknowledged or read in an earlier epoch.
    pub(crate) async fn fence_epoch(self: &Arc<Self>, view: &Arc<View>) -> Outcome<()> {
        let rule = VotingRule::create_fence(view);
        self.proposer.collect_votes(view, &rule, CastVote(Motion::Poll)).await.map(drop)
    }

    /// Returns the proposal for the next epoch that this node has accepted.
    pub(crate) fn get_accepted_layout(&self, view: &View) -> Option<Layout> {
        let state = self.lock_state(view).ok()?;
        state.acceptor.accepted.as_ref().map(|(_, layout)| Layout::clone(layout))
    }

    /// Returns the layout of `view` if no later one has been chosen, and else agrees on that one.
    pub(crate) async fn confirm_epoch(self: &Arc<Self>, view: &Arc<View>) -> Outcome<Arc<Layout>> {
        let rule = VotingRule::create_majority(&view.layout, &view.layout);
        let votes = self.proposer.collect_votes(view, &rule, CastVote(Motion::Poll)).await?;
        match votes.into_iter().find_map(|(_, vote)| vote.state.accepted) {
            Some((_, layout)) => self.agree_on_epoch(view, Layout::clone(&layout)).await,
            None => Ok(view.layout.clone()),
        }
    }

    /// Fails unless the ready replicas from before the moves of `view` show that no later epoch
    /// has been chosen.
    pub(crate) async fn check_latest_epoch(self: &Arc<Self>, view: &Arc<View>) -> Outcome<()> {
        let layout = view.layout.strip_moves();
        let rule = VotingRule::create_majority(&layout, &layout);
        let votes = self.proposer.collect_votes(view, &rule, CastVote(Motion::Poll)).await?;
        let is_latest = votes.iter().all(|(_, vote)| vote.state.accepted.is_none());
        is_latest.then_some(()).ok_or(Failure::NotReady)
    }

    /// Agrees on the epoch after that of `view`, adopts it and returns it. It is `proposal` unless
    /// another proposal may have been chosen.
    pub(crate) async fn agree_on_epoch(
        self: &Arc<Self>,
        view: &Arc<View>,
        proposal: Layout,
    ) -> Outcome<Arc<Layout>> {
        let rule = VotingRule::create_majority(&view.layout, &proposal);
        let promised = self.lock_state(view)?.acceptor.promised;
        let ballot = self.proposer.create_ballot(promised);
        let collect_votes = |motion| self.proposer.collect_votes(view, &rule, CastVote(motion));
        let mut merged = Acceptor::default();
        for (_, vote) in collect_votes(Motion::Prepare(ballot)).await? {
            merged.merge_state(&vote.state);
        }
        let layout = merged.accepted.map_or_else(|| proposal.clone().into(), |(_, layout)| layout);
        collect_votes(Motion::Accept(ballot, layout.clone())).await?;

        self.rpc.adopt_layout(layout.clone())?;
        for peer in view.get_all_peers() {
            let call =
                self.rpc.call_peer(&self.rpc.get_view(), &peer, InstallLayout(layout.clone()));
            self.executor.spawn_task(async move { drop(call.await) });
        }
        Ok(layout)
    }
}

impl EpochObserver for Consensus {
    fn enter_epoch(&self, _: &View, next: &Arc<View>) {
        let mut state = self.state.lock();
        *state = StoredMembership { layout: next.layout.clone(), acceptor: Acceptor::default() };
        // An epoch that is not stored is like one on a rolled-back disk. A vote stores it again.
        let _ = self.write_membership(&state);
    }
}

impl StoreObserver for Consensus {
    fn restore_state(&self) -> Result<(), StoreError> {
        self.write_membership(&self.state.lock())
    }
}
