//! Single-decree Paxos on the next epoch, and the fence that commits the current one.
//!
//! The acceptors are the replicas of partition 0. Their state is treated like a record: a vote
//! names a generation, and catch-up merges it, so an erased acceptor cannot break a promise.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltastore_model::{Layout, Name, Partition, Site, SiteState};
use serde::{Deserialize, Serialize};

use crate::catalog::GetGeneration;
use crate::durability::StoreKind;
use crate::node::Node;
use crate::rpc::{Failure, Health, Outcome, Peer, Replies, Request};
use crate::view::View;

const ACCEPTOR_PARTITION: Partition = 0;

/// A counter, and a random number that makes the ballot unique.
pub(super) type Ballot = (u64, u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Acceptor {
    pub(super) promised: Ballot,
    pub(super) accepted: Option<(Ballot, Arc<Layout>)>,
}

impl Acceptor {
    fn merge_state(&mut self, other: &Self) {
        self.promised = self.promised.max(other.promised);
        let get_ballot = |acceptor: &Self| acceptor.accepted.as_ref().map(|(ballot, _)| *ballot);
        if get_ballot(other) > get_ballot(self) {
            self.accepted.clone_from(&other.accepted);
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
enum Motion {
    /// Stores the current epoch.
    Fence,
    Prepare(Ballot),
    Accept(Ballot, Arc<Layout>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CastVote(Motion);

#[derive(Serialize, Deserialize)]
pub(crate) struct Ballots {
    generation: u64,
    ready_partitions: BTreeSet<Partition>,
    acceptor: Acceptor,
}

impl Request for CastVote {
    type Reply = Ballots;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, node: &Arc<Node>, view: &Arc<View>) -> Outcome<Ballots> {
        let (start_id, acceptor, written) = {
            let mut state = node.replica.write();
            state.check_epoch(view)?;
            let acceptor = &mut state.acceptor;
            match self.0 {
                Motion::Prepare(ballot) if ballot >= acceptor.promised => {
                    acceptor.promised = ballot
                }
                Motion::Accept(ballot, layout) if ballot >= acceptor.promised => {
                    *acceptor = Acceptor { promised: ballot, accepted: Some((ballot, layout)) };
                }
                _ => {}
            }
            (state.start_id, state.acceptor.clone(), node.write_membership(&state))
        };
        node.check_catalog(written)?;
        node.sync_store(StoreKind::Catalog).await?;
        node.check_start(start_id)?;
        let state = node.replica.read();
        Ok(Ballots {
            generation: state.generation,
            ready_partitions: state.ready_partitions.clone(),
            acceptor,
        })
    }
}

/// The votes that a motion needs.
struct VotingRule<'a> {
    sites: Vec<&'a Site>,
    site_count: usize,
    partitions: Vec<Partition>,
    /// Marking a site lost must work while the survivors wait for that site to catch up.
    needs_ready: bool,
}

impl<'a> VotingRule<'a> {
    /// A majority of the sites of `layout`. Of two sites, one that `proposal` marks lost does not
    /// count; only a forced change proposes that.
    fn create_majority(layout: &'a Layout, proposal: &Layout) -> Self {
        let is_voter = |site: &&Site| matches!(site.state, SiteState::Active | SiteState::Joining);
        let mut sites: Vec<_> = layout.sites.iter().filter(is_voter).collect();
        if sites.len() == 2 {
            sites.retain(|site| proposal.find_site(&site.name).is_some_and(|site| is_voter(&site)));
        }
        let needs_ready = !has_leaving_site(layout) && !has_leaving_site(proposal);
        Self {
            site_count: sites.len() / 2 + 1,
            sites,
            partitions: vec![ACCEPTOR_PARTITION],
            needs_ready,
        }
    }

    fn is_met(&self, has_voted: impl Fn(&Name, Partition) -> bool) -> bool {
        let has_quorums = |site: &&&Site| {
            self.partitions
                .iter()
                .all(|&index| site.has_quorum(index, |name| has_voted(name, index)))
        };
        self.sites.iter().filter(has_quorums).count() >= self.site_count
    }
}

fn has_leaving_site(layout: &Layout) -> bool {
    layout.sites.iter().any(|site| site.state == SiteState::Leaving)
}

impl Node {
    /// Takes over the promises and accepted values of a covering set. The caller syncs.
    pub(crate) fn merge_acceptors<'a>(
        &self,
        view: &View,
        acceptors: impl Iterator<Item = &'a Acceptor>,
    ) -> Outcome<()> {
        let written = {
            let mut state = self.replica.write();
            state.check_epoch(view)?;
            acceptors.for_each(|acceptor| state.acceptor.merge_state(acceptor));
            if state.acceptor.promised == Ballot::default() {
                return Ok(());
            }
            self.write_membership(&state)
        };
        self.check_catalog(written)
    }

    /// Fixes the generations of all voters, sends `motion`, and returns the votes if those that
    /// satisfy `is_in_favor` meet `rule`.
    async fn collect_votes(
        self: &Arc<Self>,
        view: &Arc<View>,
        rule: &VotingRule<'_>,
        motion: Motion,
        is_in_favor: impl Fn(&Acceptor) -> bool,
    ) -> Outcome<Replies<Ballots>> {
        let groups = view.group_by_replica(rule.sites.iter().copied(), &rule.partitions);
        let peers = view.get_peers(groups.keys());
        // Any healthy node may turn out to be needed, since another may not be ready.
        let awaited: Vec<_> =
            peers.iter().filter(|peer| peer.get_health() == Health::Healthy).cloned().collect();
        let get_generation = |peer: Arc<Peer>| self.call_peer(view, &peer, GetGeneration(None));
        let has_all = |replies: &Replies<u64>| {
            awaited.iter().all(|peer| replies.iter().any(|(other, _)| Arc::ptr_eq(peer, other)))
        };
        let generations = self.gather_replies(peers, get_generation, has_all).await;
        let find_generation = |name: &Name| {
            generations.iter().find(|(peer, _)| peer.name == *name).map(|reply| reply.1)
        };
        let is_sufficient = |replies: &Replies<Ballots>| {
            rule.is_met(|name, partition| {
                replies.iter().any(|(peer, vote)| {
                    peer.name == *name
                        && find_generation(name) == Some(vote.generation)
                        && (!rule.needs_ready || vote.ready_partitions.contains(&partition))
                        && is_in_favor(&vote.acceptor)
                })
            })
        };
        let voters = generations.iter().map(|(peer, _)| peer.clone()).collect();
        let request_vote = |peer: Arc<Peer>| self.call_peer(view, &peer, CastVote(motion.clone()));
        let votes = self.gather_replies(voters, request_vote, is_sufficient).await;
        if is_sufficient(&votes) {
            return Ok(votes);
        }
        // The next ballot of this node must exceed those that the voters have promised.
        let promised =
            votes.iter().map(|(_, vote)| vote.acceptor.promised).max().unwrap_or_default();
        self.highest_ballot_count.fetch_max(promised.0, std::sync::atomic::Ordering::Relaxed);
        Err(Failure::NoReply("too few sites have a quorum that votes".into()))
    }

    /// Commits the epoch of `view` on a quorum of every partition at every active site. After
    /// that, nothing is acknowledged or read in an earlier epoch.
    pub(super) async fn fence_epoch(self: &Arc<Self>, view: &Arc<View>) -> Outcome<()> {
        let sites: Vec<_> = view.get_active_sites().collect();
        let (partitions, needs_ready) =
            (view.get_all_partitions(), !has_leaving_site(&view.layout));
        let rule = VotingRule { site_count: sites.len(), sites, partitions, needs_ready };
        self.collect_votes(view, &rule, Motion::Fence, |_| true).await.map(drop)
    }

    /// Returns the proposal for the next epoch that this node has accepted.
    pub(super) fn get_accepted_layout(&self, view: &View) -> Option<Layout> {
        let state = self.replica.read();
        state.check_epoch(view).ok()?;
        state.acceptor.accepted.as_ref().map(|(_, layout)| Layout::clone(layout))
    }

    /// Returns the layout of `view` if no later one has been chosen, and else agrees on that one.
    pub(super) async fn confirm_epoch(self: &Arc<Self>, view: &Arc<View>) -> Outcome<Arc<Layout>> {
        let rule = VotingRule::create_majority(&view.layout, &view.layout);
        let votes = self.collect_votes(view, &rule, Motion::Fence, |_| true).await?;
        match votes.into_iter().find_map(|(_, vote)| vote.acceptor.accepted) {
            Some((_, layout)) => self.agree_on_epoch(view, Layout::clone(&layout)).await,
            None => Ok(view.layout.clone()),
        }
    }

    /// Agrees on the epoch after that of `view`, adopts it and returns it. It is `proposal` unless
    /// another proposal may have been chosen.
    pub(super) async fn agree_on_epoch(
        self: &Arc<Self>,
        view: &Arc<View>,
        proposal: Layout,
    ) -> Outcome<Arc<Layout>> {
        let rule = VotingRule::create_majority(&view.layout, &proposal);
        let count =
            self.highest_ballot_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) + 1;
        let ballot = (count, self.host.generate_random());

        let has_promised = |acceptor: &Acceptor| acceptor.promised == ballot;
        let promises =
            self.collect_votes(view, &rule, Motion::Prepare(ballot), has_promised).await?;
        let earlier = promises.into_iter().filter_map(|(_, vote)| vote.acceptor.accepted);
        let layout = earlier
            .max_by_key(|(ballot, _)| *ballot)
            .map_or_else(|| Arc::new(proposal), |(_, layout)| layout);
        let has_accepted = |acceptor: &Acceptor| {
            acceptor.accepted.as_ref().is_some_and(|accepted| accepted.0 == ballot)
        };
        self.collect_votes(view, &rule, Motion::Accept(ballot, layout.clone()), has_accepted)
            .await?;

        self.adopt_layout(layout.clone())?;
        for peer in view.get_all_peers() {
            let call =
                self.call_peer(&self.get_view(), &peer, super::InstallLayout(layout.clone()));
            self.spawn_task(async move { drop(call.await) });
        }
        Ok(layout)
    }
}
