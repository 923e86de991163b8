//! Catch-up: a replica becomes ready by reconciling with a covering set.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Name, Partition, Site, SiteState};
use deltastore_runtime::watch;
use deltastore_scheduler::JobClass;
use derive_new::new;
use futures::future::join_all;

use super::copy::Sources;
use super::reconcile::Roots;
use super::state::Replicator;
use crate::recovery_stage::{RecoveryStage, has_covering_quorum};
use crate::replica::Replica;
use crate::rpc::{Failure, Outcome, Peer, Ping, Replies, View};
use crate::worker::{Worker, WorkerState};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The sites that must each contribute a quorum.
struct CoveringRule<'a> {
    sites: Vec<&'a Site>,
    /// If set, this replica is a member, and the members need not be ready.
    own_stage: Option<RecoveryStage>,
}

impl<'a> CoveringRule<'a> {
    /// A quorum of ready replicas other than this one at each of `sites`.
    fn create_ready(sites: impl IntoIterator<Item = &'a Site>) -> Self {
        Self { sites: sites.into_iter().collect(), own_stage: None }
    }

    /// A covering quorum, ready or not, at each of `sites`.
    fn create_unready(sites: impl IntoIterator<Item = &'a Site>, replica: &Replica) -> Self {
        let own_stage = Some(replica.read_state().recovery_stage);
        Self { sites: sites.into_iter().collect(), own_stage }
    }

    /// Returns the members of a covering set of `partition` among `replies`, if there is one.
    fn select_sources(
        &self,
        view: &View,
        partition: Partition,
        replies: &Replies<Roots>,
    ) -> Option<Vec<usize>> {
        let mut indexes = Vec::new();
        for site in &self.sites {
            let has_quorum = |indexes: &[usize]| {
                has_covering_quorum(site, partition, |name| {
                    let mut members = indexes.iter().map(|&index| &replies[index]);
                    match members.find(|(peer, _)| peer.name == *name) {
                        Some((_, roots)) => Some(roots.get_recovery_stage(partition)),
                        None => self.own_stage.filter(|_| *name == view.name),
                    }
                })
            };
            let mut candidates = (0..replies.len()).filter(|&index| {
                let (peer, roots) = &replies[index];
                site.is_replica(partition, &peer.name)
                    && (self.own_stage.is_some() || roots.is_ready(partition))
            });
            while !has_quorum(&indexes) {
                indexes.push(candidates.next()?);
            }
        }
        Some(indexes)
    }
}

impl Replicator {
    async fn catch_up(
        self: &Arc<Self>,
        view: &Arc<View>,
        start_id: u64,
        mut partitions: Vec<Partition>,
    ) -> Outcome<()> {
        let is_abandoned = self.rpc.history.is_abandoned();
        if view.get_site().state == SiteState::Lost && !is_abandoned {
            // A reply brings the epoch in which this site joins again.
            let peers = view.get_other_active_sites().flat_map(|site| view.get_site_peers(site));
            let mut peers: Vec<_> = peers.collect();
            peers.sort_by_cached_key(|_| self.executor.generate_random());
            self.rpc.try_in_order(peers, |peer| self.rpc.call_peer(view, &peer, Ping)).await?;
            return Err(Failure::NotReady);
        }
        let mut blocked_on = BTreeSet::new();
        let mut site = view.get_site().clone();
        // The old replicas of a move have every commit up to its epoch. Only a later epoch can have
        // committed on this node without a majority of them.
        if site.next_replicas.is_some() && self.consensus.check_latest_epoch(view).await.is_ok() {
            site.next_replicas = None;
        }
        let mut last_rules = Vec::new();
        if is_abandoned {
            // Other sites have none of an abandoned history's records, which only a backup can read.
            last_rules.push(CoveringRule::create_unready([&site], &self.replica));
        } else {
            // A record is at two sites. Ready ones have lost nothing, so this site is not needed.
            if view.get_other_active_sites().next().is_some() {
                last_rules.push(CoveringRule::create_ready(view.get_source_sites().skip(1)));
            }
            last_rules.push(CoveringRule::create_unready(view.get_source_sites(), &self.replica));
        }
        for rules in [vec![CoveringRule::create_ready([&site])], last_rules] {
            let covered =
                self.reconcile_with(view, start_id, &rules, &partitions, &mut blocked_on).await?;
            if covered.len() == partitions.len() {
                // A replica on a full disk must still become ready. Its audit stores a later stage.
                let _ = self.replica.advance_recovery(start_id, RecoveryStage::CaughtUp).await;
            }
            if !covered.is_empty() {
                self.replica.mark_ready(view, start_id, &covered)?;
                covered.iter().for_each(|&partition| self.logs.mark_changed(partition));
                partitions.retain(|partition| !covered.contains(partition));
            }
            if partitions.is_empty() {
                return Ok(());
            }
        }
        *self.blocked_on.lock() = blocked_on.into_iter().collect();
        Err(Failure::NotReady)
    }

    /// Ends the stage `CaughtUp` once no covering quorum of this site depends on it. Until then, this
    /// replica and an emptied one pass for a site that has lost several nodes.
    async fn complete_recovery(self: &Arc<Self>, view: &Arc<View>, start_id: u64) -> Outcome<()> {
        if self.replica.read_state().recovery_stage != RecoveryStage::CaughtUp {
            return Ok(());
        }
        let (site, partitions) = (view.get_site(), view.get_own_partitions());
        let read_stage = |peer: Arc<Peer>| async move {
            let stage = self.get_roots(view, &peer, Vec::new(), None).await?.recovery_stage;
            (stage > RecoveryStage::Emptied).then_some(()).ok_or(Failure::NotReady)
        };
        let has_quorums = |replies: &Replies<()>| {
            let has_caught_up = |name: &Name| replies.iter().any(|(peer, ())| peer.name == *name);
            partitions.iter().all(|&partition| site.has_quorum(partition, has_caught_up))
        };
        let peers = view.get_peers(view.group_by_replica([site], &partitions).keys());
        self.rpc.gather_replies(peers, read_stage, has_quorums).await?;
        self.replica.advance_recovery(start_id, RecoveryStage::Recovered).await
    }

    /// Reconciles all of this node's partitions with a covering quorum of every active site, and
    /// those that it must copy before they can move to it.
    pub(crate) async fn reconcile_with_all_sites(self: Arc<Self>) -> Outcome<()> {
        let (view, start_id) = {
            let state = self.replica.read_state();
            (state.view.clone(), state.start_id)
        };
        let own_partitions = view.get_own_partitions();
        self.reconcile_partitions(&view, start_id, &own_partitions).await?;
        let learned_partitions = view.get_site().list_learned_partitions(&view.name);
        // A learner without the space for a partition must not delay another change of the layout.
        if !learned_partitions.is_empty() && !view.layout.sites.iter().any(Site::is_in_transition) {
            // Every quorum of its own partitions needs this node, so their saves keep some space.
            let wait_until_full = async {
                while own_partitions.is_empty() || self.catalog.has_spare_space() {
                    tokio::time::sleep(SPACE_POLL_INTERVAL).await;
                }
            };
            let copy = Box::pin(self.reconcile_partitions(&view, start_id, &learned_partitions));
            tokio::select! {
                biased;
                () = wait_until_full => return Err(Failure::NotReady),
                outcome = copy => outcome?,
            }
        }
        self.replica.check_start(start_id)
    }

    async fn reconcile_partitions(
        self: &Arc<Self>,
        view: &Arc<View>,
        start_id: u64,
        partitions: &[Partition],
    ) -> Outcome<()> {
        let rules = [CoveringRule::create_unready(view.get_active_sites(), &self.replica)];
        let covered =
            self.reconcile_with(view, start_id, &rules, partitions, &mut BTreeSet::new()).await?;
        if covered.len() < partitions.len() {
            return Err(Failure::NotReady);
        }
        self.pull_from_reachable_replicas(view, partitions).await;
        Ok(())
    }

    /// An unacknowledged change may be on a minority. It would arrive after the audit, when this
    /// site no longer reports that it lacks the content.
    async fn pull_from_reachable_replicas(
        self: &Arc<Self>,
        view: &Arc<View>,
        partitions: &[Partition],
    ) {
        let mut groups = view.group_by_replica(view.get_active_sites(), partitions);
        groups.remove(&self.rpc.name);
        let pull = |peer: Arc<Peer>| {
            let partitions = &groups[&peer.name];
            async move { self.pull_partitions(view, &peer, partitions).await }
        };
        join_all(view.get_peers(groups.keys()).into_iter().map(pull)).await;
    }

    /// Durably reconciles those of `partitions` for which one of `rules` can be met, and returns
    /// them. Adds the peers that were of no use to `blocked_on`.
    async fn reconcile_with(
        self: &Arc<Self>,
        view: &Arc<View>,
        start_id: u64,
        rules: &[CoveringRule<'_>],
        partitions: &[Partition],
        blocked_on: &mut BTreeSet<Name>,
    ) -> Outcome<Vec<Partition>> {
        // The last rule has the sites of the others, and accepts the most replies.
        let last_rule = rules.last().expect("there is a rule");
        let mut groups = view.group_by_replica(last_rule.sites.iter().copied(), partitions);
        groups.remove(&self.rpc.name);
        let open = |peer: Arc<Peer>| {
            let partitions = groups[&peer.name].clone();
            async move { self.get_roots(view, &peer, partitions, Some(start_id)).await }
        };
        let select_sources = |partition, replies: &Replies<Roots>| {
            rules.iter().find_map(|rule| rule.select_sources(view, partition, replies))
        };
        let is_sufficient = |replies: &Replies<Roots>| {
            partitions.iter().all(|&index| select_sources(index, replies).is_some())
        };
        let replies =
            self.rpc.gather_replies(view.get_peers(groups.keys()), open, is_sufficient).await;
        // Insufficient replies may still cover some of the partitions.
        let replies = replies.unwrap_or_else(|insufficient| insufficient.0);
        for (peer, roots) in &replies {
            if last_rule.own_stage.is_some() || roots.unready_partitions.is_empty() {
                groups.remove(&peer.name);
            }
        }
        blocked_on.extend(groups.into_keys());

        let select = |&index: &Partition| Some((index, select_sources(index, &replies)?));
        let sources: Sources = partitions.iter().filter_map(select).collect();
        if sources.is_empty() {
            return Ok(Vec::new());
        }
        if sources.len() == partitions.len() {
            // A long transfer must not keep reporting the peers that an earlier attempt missed.
            self.blocked_on.lock().clear();
        }
        // The audit of a ready replica must leave the whole reserve.
        let is_unready =
            |partition| !self.replica.read_state().ready_partitions.contains(partition);
        let _reserve_guard = sources.keys().any(is_unready).then(|| self.catalog.begin_catch_up());
        self.copy_partitions(view, &replies, &sources).await?;
        let merged = self.merge_log_states(view, &replies, &sources).await?;
        self.consensus.merge_acceptors(
            view,
            replies.iter().filter_map(|(_, roots)| roots.acceptor.as_ref()),
        )?;
        self.catalog.sync_store().await?;
        Ok(merged)
    }
}

/// Makes the replicas ready after each of `changes`.
#[derive(new)]
pub(crate) struct CatchUpWorker {
    replicator: Arc<Replicator>,
    changes: watch::Receiver<()>,
}

impl Worker for CatchUpWorker {
    const NAME: &str = "catch_up";
    const CLASS: JobClass = JobClass::Repair;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        self.changes.mark_unchanged();
        let (view, start_id, partitions) = {
            let state = self.replicator.replica.read_state();
            let mut partitions = state.get_unready_partitions();
            partitions.retain(|&partition| !state.is_diverged(partition));
            (state.view.clone(), state.start_id, partitions)
        };
        if partitions.is_empty() {
            self.replicator.blocked_on.lock().clear();
            return tokio::select! {
                biased;
                outcome = self.replicator.complete_recovery(&view, start_id) => {
                    outcome.map(|()| WorkerState::Idle)
                }
                _ = self.changes.changed() => Ok(WorkerState::Busy),
            };
        }
        self.replicator.catch_up(&view, start_id, partitions).await?;
        tracing::info!("all replicas are ready");
        Ok(WorkerState::Busy)
    }

    async fn wait_for_work(&mut self) {
        let _ = self.changes.changed().await;
    }

    async fn wait_to_retry(&mut self) {
        self.replicator.executor.sleep_with_jitter(RETRY_INTERVAL).await;
    }
}
