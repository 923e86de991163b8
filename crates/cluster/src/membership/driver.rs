//! Carrying out membership changes. The layout itself says what remains to be done, so any node
//! can continue where another stopped.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::api::MembershipChange;
use deltastore_model::{
    ErrorCode, Layout, Name, NodeState, Partition, Result, Site, SiteState, StorageKey,
};
use deltastore_runtime::watch;
use deltastore_scheduler::JobClass;
use deltastore_store::Catalog;
use derive_new::new;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::fork::{is_split, plan_fork_response};
use super::plan::{
    check_seen_epoch, list_retiring_nodes, plan_completion, plan_epoch, plan_removal,
    plan_replica_moves,
};
use super::rebalance::{LOAD_WINDOW, SiteLoad};
use crate::audit::{Audit, PassKind};
use crate::consensus::Consensus;
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::purge::DrainedErasure;
use crate::replica::GetGeneration;
use crate::rpc::{
    Failure, Health, Outcome, Peer, Ping, REQUEST_TIMEOUT, Replies, Request, Rpc, View,
};
use crate::status::GetStatus;
use crate::storage::Storage;
use crate::worker::{Worker, WorkerState};

const RETRY_INTERVAL: Duration = Duration::from_millis(400);
/// How often the cluster as a whole reads the layout of each site that is lost or joining.
const FORK_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How often a learner copies the new changes while its move waits for something else.
const LEARNER_UPDATE_INTERVAL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long each candidate leaves a step to the candidates before it.
const TAKEOVER_DELAY: Duration = Duration::from_secs(2);

/// Returns whether a draining node has handed off everything. If so, it first erases what remains.
#[derive(Serialize, Deserialize)]
pub(crate) struct IsDrained;

impl Request for IsDrained {
    type Handler = Membership;
    type Reply = bool;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, membership: &Arc<Membership>, view: &Arc<View>) -> Outcome<bool> {
        if !membership.has_handed_off(view).await? {
            return Ok(false);
        }
        let Membership { executor, store, erasure, .. } = &**membership;
        // A failing disk is a reason to remove a node, so it must not prevent that.
        if let Err(failure) = erasure.erase_disks(executor, store, view.get_epoch()).await {
            tracing::warn!(%failure, "this drained node keeps bytes of its contents");
        }
        Ok(true)
    }
}

impl Membership {
    /// A disk that is out of service may have the last copy of a content, so it counts as empty only
    /// once its site has repaired that fault.
    async fn has_handed_off(&self, view: &Arc<View>) -> Outcome<bool> {
        let (set, has_absent_disk) = self.store.get_set_and_absence();
        if set.find_next_key(StorageKey::default())?.is_some() {
            return Ok(false);
        }
        if !has_absent_disk {
            return Ok(true);
        }
        // The audit of this node fills the queues of the others, so it is read first.
        if self.store.needs_recovery() || self.audit.is_pending() {
            return Ok(false);
        }
        let mut peers = view.get_site_peers(view.get_site());
        peers.retain(|peer| !peer.is_self);
        // Under load, the nodes rarely have nothing pending at the same moment.
        let wait_until_repaired = |peer: Arc<Peer>| async move {
            while self.rpc.call_peer(view, &peer, GetStatus).await?.pending_replication > 0 {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            Outcome::Ok(())
        };
        let waits = try_join_all(Vec::from_iter(peers.into_iter().map(wait_until_repaired)));
        Ok(matches!(tokio::time::timeout(TAKEOVER_DELAY, waits).await, Ok(Ok(_))))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MeasureLoad;

impl Request for MeasureLoad {
    type Handler = Membership;
    type Reply = SiteLoad;

    async fn serve(self, membership: &Arc<Membership>, view: &Arc<View>) -> Outcome<SiteLoad> {
        let partitions = view.get_own_partitions();
        let start_us =
            membership.executor.get_time_us().saturating_sub(LOAD_WINDOW.as_micros() as u64);
        let measure = move |membership: &Membership| {
            let mut load = SiteLoad::default();
            for (slot, summary) in membership.store.get_complete_set()?.summarize_slots()? {
                load.slot_bytes.insert(slot, summary.stored_bytes);
            }
            for partition in partitions {
                let summary = membership.catalog.summarize(partition, start_us..u64::MAX);
                load.change_counts
                    .insert(partition, membership.catalog.check_result(summary)?.count);
            }
            Ok(load)
        };
        membership.executor.run_job(membership, false, measure).await
    }
}

/// Returns the nodes that become a replica of some partition in `site.next_replicas`.
fn list_joiners(site: &Site) -> BTreeSet<&Name> {
    let pairs = site.replicas.iter().zip(site.next_replicas.iter().flatten());
    let added =
        pairs.flat_map(|(current, next)| next.iter().filter(|index| !current.contains(index)));
    added.map(|&index| &site.nodes[usize::from(index)].name).collect()
}

/// Includes the joiners of later steps, so that a site does not stay at two replicas, which need both.
fn list_learners(site: &Site) -> BTreeSet<&Name> {
    let names = site.nodes.iter().filter(|_| site.next_replicas.is_some()).map(|node| &node.name);
    names.filter(|name| !site.list_learned_partitions(name).is_empty()).collect()
}

/// Returns the nodes of the sets in `site.next_replicas` that differ from the current ones.
fn list_next_replicas(site: &Site) -> BTreeSet<&Name> {
    let pairs = site.replicas.iter().zip(site.next_replicas.iter().flatten());
    let indexes = pairs.filter(|(current, next)| current != next).flat_map(|(_, next)| next);
    indexes.map(|&index| &site.nodes[usize::from(index)].name).collect()
}

/// Returns whether votes may wait for the nodes that `change` has added to `layout`, which cannot be
/// installed without a reply. Only an active site gives replicas solely to nodes that answer.
fn may_block_votes(change: &MembershipChange, layout: &Layout) -> bool {
    match change {
        MembershipChange::AddSite { .. } => true,
        MembershipChange::AddNode { site, .. } => {
            layout.find_site(site).is_some_and(|site| site.state == SiteState::Joining)
        }
        _ => false,
    }
}

/// Plans the epochs that `Consensus` agrees on.
#[derive(new)]
pub(crate) struct Membership {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    catalog: Arc<Storage<Catalog>>,
    store: Arc<ContentDisks>,
    consensus: Arc<Consensus>,
    audit: Arc<Audit>,
    #[new(default)]
    erasure: DrainedErasure,
}

impl Membership {
    /// Agrees on the first epoch of `change` and returns it. The rest runs in the background.
    pub async fn change_membership(
        self: &Arc<Self>,
        change: MembershipChange,
        seen_epoch: Option<u64>,
    ) -> Result<Arc<Layout>> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let mut load = SiteLoad::default();
        if let (MembershipChange::Rebalance { site }, view) = (&change, self.rpc.get_view())
            && let Some(site) = view.layout.find_site(site)
        {
            load = self.measure_site(&view, site).await?;
        }
        match &change {
            MembershipChange::Rejoin { site } => self.check_history(site).await?,
            MembershipChange::MarkLost { site, .. } => self.check_survivors(site, &change).await?,
            _ => {}
        }
        let mut last_failure = Failure::from_timeout();
        while Instant::now() < deadline {
            let view = self.rpc.get_view();
            let proposal = plan_epoch(&change, &view.layout, &load)?;
            if let (Some(proposal), Some(seen_epoch)) = (&proposal, seen_epoch) {
                check_seen_epoch(&view.layout, proposal, seen_epoch)?;
            }
            let agreement = async {
                match &proposal {
                    Some(proposal) => self.consensus.agree_on_epoch(&view, proposal.clone()).await,
                    None if may_block_votes(&change, &view.layout) => Ok(view.layout.clone()),
                    // A later epoch that this node has missed may have undone the change.
                    None => self.consensus.confirm_epoch(&view).await,
                }
            };
            match timeout_at(deadline, agreement).await {
                Ok(Ok(layout)) if *layout == *proposal.as_ref().unwrap_or(&view.layout) => {
                    return Ok(layout);
                }
                Ok(Err(failure)) => {
                    last_failure = failure;
                    self.executor.sleep_with_jitter(RETRY_INTERVAL).await;
                }
                _ => {}
            }
        }
        let alternative = match change {
            MembershipChange::MarkLost { site, .. } => {
                format!(", or cancel it with `deltastore site rejoin {site}`")
            }
            _ => String::new(),
        };
        Err(ErrorCode::OutcomeUnknown.with_message(format!(
            "a majority of sites has not confirmed the change ({last_failure}), but it may still \
             take effect; run the command again{alternative}"
        )))
    }

    /// Fails if `change` marks the site `name` lost while another site lacks a quorum of nodes that
    /// are ready or in `unready_nodes`. The votes enforce that too, but could leave a proposal behind.
    async fn check_survivors(&self, name: &Name, change: &MembershipChange) -> Result<()> {
        let view = &self.rpc.get_view();
        let proposal = plan_epoch(change, &view.layout, &SiteLoad::default())?;
        let layout = proposal.as_ref().unwrap_or(&view.layout);
        let sites = Vec::from_iter(layout.sites.iter().filter(|site| site.is_voter()));
        let mut peers = Vec::from_iter(sites.iter().flat_map(|site| view.get_site_peers(site)));
        peers.retain(|peer| !layout.unready_nodes.contains(&peer.name));
        if peers.is_empty()
            || layout.find_site(name).is_some_and(|site| site.state == SiteState::Lost)
        {
            return Ok(());
        }
        let check_ready = |peer: Arc<Peer>| async move {
            let status = self.rpc.call_peer(view, &peer, GetStatus).await?;
            status.is_ready().then_some(()).ok_or(Failure::NotReady)
        };
        let is_counted = |replies: &Replies<()>, name: &Name| {
            layout.unready_nodes.contains(name)
                || replies.iter().any(|(peer, ())| peer.name == *name)
        };
        let partitions = view.get_all_partitions();
        let has_quorums = |replies: &Replies<()>| {
            partitions.iter().all(|&partition| {
                sites
                    .iter()
                    .all(|site| site.has_quorum(partition, |name| is_counted(replies, name)))
            })
        };
        let result = self.rpc.gather_replies(peers.clone(), check_ready, has_quorums).await;
        let Err(insufficient) = result else { return Ok(()) };
        peers.retain(|peer| !is_counted(&insufficient.0, &peer.name));
        Err(ErrorCode::InvalidRequest.with_message(format!(
            "site={name} may hold the only copy of acknowledged data while nodes={} are not ready; \
             start it if you can, or accept the loss: run `deltastore site mark-lost {name}` again, \
             or list those nodes in unready_nodes",
            Vec::from_iter(peers.iter().map(|peer| &*peer.name)).join(",")
        )))
    }

    /// Returns once the site `name` is not leaving, or after `TAKEOVER_DELAY`. A survivor that
    /// restarts while it is leaving needs that site or another command.
    pub async fn wait_until_lost(&self, name: &str) {
        let deadline = Instant::now() + TAKEOVER_DELAY;
        let get_state = || self.rpc.get_view().layout.find_site(name).map(|site| site.state);
        while get_state() == Some(SiteState::Leaving) && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Fails if a node of the lost site `name` has an abandoned history or belongs to a second
    /// cluster, so that it could not join.
    async fn check_history(&self, name: &Name) -> Result<()> {
        let view = &self.rpc.get_view();
        let site = view.layout.find_site(name).filter(|site| site.state == SiteState::Lost);
        let peers = site.into_iter().flat_map(|site| view.get_site_peers(site));
        let check_peer = |peer: Arc<Peer>| async move {
            let fetch = timeout_at(Instant::now() + TAKEOVER_DELAY, self.rpc.fetch_layout(&peer));
            let Ok(Some(other)) = fetch.await else { return Ok(()) };
            if is_split(&view.layout, &other) {
                return Err(ErrorCode::InvalidRequest.with_message(format!(
                    "node={} belongs to a second cluster; back that up, and install the node again \
                     with empty disks and this cluster's layout.json",
                    peer.name
                )));
            }
            if plan_fork_response(&view.layout, name, &other).is_some() {
                let message = format!("site={name} has not heard that it is lost; retry");
                return Err(ErrorCode::Unavailable.with_message(message));
            }
            if other.get_history_id() != view.layout.get_history_id()
                && !view.layout.may_succeed(&other)
                && !other.may_succeed(&view.layout)
            {
                return Err(ErrorCode::InvalidRequest.with_message(format!(
                    "node={} has a layout of another history, which this cluster's cannot replace; \
                     install the node again with empty disks and this cluster's layout.json",
                    peer.name
                )));
            }
            let call = self.rpc.call_peer(view, &peer, GetGeneration(None));
            match timeout_at(Instant::now() + TAKEOVER_DELAY, call).await {
                Ok(Err(failure @ Failure::OtherHistory(_))) => Err(ErrorCode::InvalidRequest
                    .with_message(format!(
                        "{failure}; `deltastore cluster status` says how to keep its versions and \
                         empty it"
                    ))),
                _ => Ok(()),
            }
        };
        try_join_all(Vec::from_iter(peers.map(check_peer))).await.map(drop)
    }

    /// Completes a proposal that this node has accepted. Its proposer may have reported success and
    /// then crashed before any node stored the epoch.
    async fn finish_agreement(self: &Arc<Self>, view: &Arc<View>) {
        loop {
            let was_accepted = self.consensus.get_accepted_layout(view).is_some();
            self.executor.sleep_with_jitter(TAKEOVER_DELAY).await;
            if let Some(layout) = self.consensus.get_accepted_layout(view).filter(|_| was_accepted)
                && let Err(failure) = self.consensus.agree_on_epoch(view, layout).await
            {
                tracing::debug!(%failure, "an accepted epoch is not agreed");
            }
        }
    }

    /// Agrees on `next`, the response to the layout of `site`. If that is a split and no majority
    /// records it, this node alone refuses users until the next epoch.
    async fn record_fork(&self, view: &Arc<View>, site: &Name, next: Layout) {
        let start_time = Instant::now();
        while let Err(failure) = self.consensus.agree_on_epoch(view, next.clone()).await {
            tracing::warn!(%site, %failure, "a forked layout is not recorded");
            let Some(split_site) = next.find_unresolved_split() else { return };
            if start_time.elapsed() > TAKEOVER_DELAY {
                self.rpc.history.observe_split(view.get_epoch(), split_site);
            }
            self.executor.sleep_with_jitter(TAKEOVER_DELAY).await;
        }
    }

    /// Compares the layout with those of the lost and the joining sites, if this node's site is active.
    async fn detect_forks(self: &Arc<Self>, view: &Arc<View>) {
        let node_count: usize = view.get_active_sites().map(|site| site.nodes.len()).sum();
        let interval = FORK_PROBE_INTERVAL * node_count as u32;
        let watch_site = async |site: &Site| {
            for peer in view.get_site_peers(site).iter().cycle() {
                self.executor.sleep_with_jitter(interval).await;
                if let Some(other) = self.rpc.fetch_layout(peer).await
                    && let Some(next) = plan_fork_response(&view.layout, &site.name, &other)
                {
                    self.record_fork(view, &site.name, next).await;
                }
            }
        };
        let mut watches = Vec::new();
        for site in &view.layout.sites {
            if matches!(site.state, SiteState::Lost | SiteState::Joining)
                && view.get_site().state == SiteState::Active
            {
                watches.push(watch_site(site));
            }
        }
        join_all(watches).await;
        std::future::pending().await
    }

    /// Works toward the epoch after that of `view`, if one is due and this node is a candidate.
    async fn drive_epoch(self: &Arc<Self>, view: &Arc<View>) {
        let layout = &view.layout;
        let candidates = view.get_active_sites().flat_map(|site| site.get_replicas(0));
        let candidates: Vec<_> = candidates.map(|node| view.get_peer(node)).collect();
        let rank = candidates.iter().position(|peer| peer.is_self).filter(|_| {
            layout.sites.iter().any(Site::is_in_transition)
                || plan_replica_moves(layout).is_some()
                || !list_retiring_nodes(layout).is_empty()
        });
        let Some(rank) = rank else { return std::future::pending().await };
        for peer in &candidates[..rank] {
            let _ = tokio::time::timeout(
                TAKEOVER_DELAY,
                self.rpc.wait_until_unhealthy(peer, Health::Down),
            )
            .await;
        }
        let current_learners = Mutex::default();
        let agree = async || {
            let next = self.prepare_next_epoch(view, &current_learners).await?;
            self.consensus.agree_on_epoch(view, next).await
        };
        let repeat_agreement = async {
            loop {
                if let Err(failure) = agree().await {
                    tracing::debug!(%failure, "the next epoch is not due or not agreed");
                }
                self.executor.sleep_with_jitter(RETRY_INTERVAL * (1 + rank as u32)).await;
            }
        };
        tokio::join!(biased; repeat_agreement, self.update_learners(view, &current_learners));
    }

    /// Has each learner of the next moves copy its partitions until the epoch ends, and adds it to
    /// `current_learners` when it lacks only recent changes.
    async fn update_learners(&self, view: &Arc<View>, current_learners: &Mutex<BTreeSet<Name>>) {
        let is_stable = !view.layout.sites.iter().any(Site::is_in_transition);
        let Some(next) = is_stable.then(|| plan_replica_moves(&view.layout)).flatten() else {
            return;
        };
        let update_learner = |peer: Arc<Peer>| async move {
            let copy = || self.audit.run_pass_at(view, &peer, PassKind::Catalog);
            // The second pass brings the changes from during the first, which can take minutes.
            copy().await?;
            while copy().await.is_ok() {
                current_learners.lock().insert(peer.name.clone());
                self.executor.sleep_with_jitter(LEARNER_UPDATE_INTERVAL).await;
            }
            Outcome::Ok(())
        };
        let learners = view.get_peers(next.sites.iter().flat_map(list_learners));
        join_all(learners.into_iter().map(update_learner)).await;
    }

    /// Does the work that must precede the next epoch, and returns that epoch.
    async fn prepare_next_epoch(
        self: &Arc<Self>,
        view: &Arc<View>,
        current_learners: &Mutex<BTreeSet<Name>>,
    ) -> Outcome<Layout> {
        let layout = &view.layout;
        if layout.sites.iter().any(Site::is_in_transition) {
            self.consensus.fence_epoch(view).await?;
            let has_leaving_site = layout.sites.iter().any(|site| site.state == SiteState::Leaving);
            let sites = view
                .get_active_sites()
                .filter(|site| has_leaving_site || site.next_replicas.is_some());
            let merges: Vec<_> =
                sites.map(|site| self.merge_catalogs(view, site, !has_leaving_site)).collect();
            try_join_all(merges).await?;
            if has_leaving_site {
                // A survivor that was erased after the first fence has merged nothing.
                self.consensus.fence_epoch(view).await?;
            }
            return Ok(plan_completion(layout));
        }
        if let Some(mut next) = plan_replica_moves(layout) {
            // During a move a quorum is a majority of both sets. So it begins only if that costs no
            // quorum, and if it can end, which takes every active site.
            for site in &mut next.sites {
                let members = view.get_peers(list_next_replicas(site));
                let pings = members.iter().map(|peer| self.rpc.call_peer(view, peer, Ping));
                let is_current = |name| current_learners.lock().contains::<Name>(name);
                if !list_learners(site).into_iter().all(is_current)
                    || try_join_all(pings).await.is_err()
                {
                    site.next_replicas = None;
                }
            }
            if next.sites.iter().any(Site::is_in_transition)
                && self.consensus.fence_epoch(view).await.is_ok()
            {
                return Ok(next);
            }
        }
        for (site, node) in list_retiring_nodes(layout) {
            if node.state == NodeState::Dead
                || site.state == SiteState::Lost
                || matches!(
                    self.rpc.call_peer(view, &view.get_peer(node), IsDrained).await,
                    Ok(true)
                )
            {
                return Ok(plan_removal(layout, &node.name));
            }
        }
        Err(Failure::NotReady)
    }

    /// Has a quorum of each partition at `site` copy from a quorum of every active site. With
    /// `awaits_joiners`, each joining replica copies instead, or half of a set that has shrunk, which
    /// each of its quorums intersects. A joiner and what remains of any old majority are a new
    /// majority, so full replicas can move.
    async fn merge_catalogs(
        self: &Arc<Self>,
        view: &Arc<View>,
        site: &Site,
        awaits_joiners: bool,
    ) -> Outcome<()> {
        let partitions = view.get_all_partitions();
        let joiners = if awaits_joiners { list_joiners(site) } else { BTreeSet::new() };
        let is_sufficient = |replies: &Replies<()>| {
            let has_merged = |name: &Name| replies.iter().any(|(peer, ())| peer.name == *name);
            let is_covered = |&partition: &Partition| match &site.next_replicas {
                Some(next) if awaits_joiners => {
                    let next = &next[usize::from(partition)];
                    let names = next.iter().map(|&index| &site.nodes[usize::from(index)].name);
                    next.len() >= site.replicas[usize::from(partition)].len()
                        || 2 * names.filter(|name| has_merged(name)).count() >= next.len()
                }
                _ => site.has_quorum(partition, has_merged),
            };
            joiners.iter().all(|name| has_merged(name)) && partitions.iter().all(is_covered)
        };
        let peers = view.get_peers(view.group_by_replica([site], &partitions).keys());
        let merge = |peer: Arc<Peer>| async move {
            self.audit.run_pass_at(view, &peer, PassKind::Catalog).await
        };
        self.rpc.gather_replies(peers, merge, is_sufficient).await?;
        Ok(())
    }

    /// Fails unless every node of `site` answers.
    async fn measure_site(self: &Arc<Self>, view: &Arc<View>, site: &Site) -> Outcome<SiteLoad> {
        let peers = view.get_site_peers(site);
        let loads =
            try_join_all(peers.iter().map(|peer| self.rpc.call_peer(view, peer, MeasureLoad)));
        Ok(loads.await?.into_iter().fold(SiteLoad::default(), SiteLoad::merge_load))
    }
}

/// Works toward the next epoch. A step lasts until the next of `changes`.
#[derive(new)]
pub(crate) struct MembershipWorker {
    membership: Arc<Membership>,
    changes: watch::Receiver<()>,
}

impl Worker for MembershipWorker {
    const NAME: &str = "membership";
    const CLASS: JobClass = JobClass::Read;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        self.changes.mark_unchanged();
        let view = self.membership.rpc.get_view();
        tokio::select! {
            biased;
            _ = self.changes.changed() => {}
            () = self.membership.drive_epoch(&view) => {}
            () = self.membership.finish_agreement(&view) => {}
            () = self.membership.detect_forks(&view) => {}
        }
        Ok(WorkerState::Busy)
    }

    async fn wait_for_work(&mut self) {}
}
