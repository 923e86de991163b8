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
use crate::rpc::{Failure, Outcome, Peer, Ping, Replies, View};
use crate::worker::{Worker, WorkerState};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The sites that must each contribute a quorum, and whether its members must be ready.
struct CoveringRule<'a> {
    sites: Vec<&'a Site>,
    needs_ready: bool,
}

impl CoveringRule<'_> {
    /// A quorum of ready replicas other than this one at `site`, which is this node's.
    fn create_local(site: &Site) -> CoveringRule<'_> {
        CoveringRule { sites: vec![site], needs_ready: true }
    }

    /// A quorum, ready or not, at every other site that is not marked lost. Without another active
    /// site, a record may be at this site alone, so this site contributes too.
    fn create_remote(view: &View) -> CoveringRule<'_> {
        let skipped_count = usize::from(view.get_other_active_sites().next().is_some());
        CoveringRule {
            sites: view.get_source_sites().skip(skipped_count).collect(),
            needs_ready: false,
        }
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
                site.has_quorum(partition, |name| {
                    (*name == view.name && !self.needs_ready)
                        || indexes.iter().any(|&index| replies[index].0.name == *name)
                })
            };
            let mut candidates = (0..replies.len()).filter(|&index| {
                let (peer, roots) = &replies[index];
                site.is_replica(partition, &peer.name)
                    && (!self.needs_ready || roots.is_ready(partition))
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
        // Other sites have none of an abandoned history's records, which only a backup can read.
        let last_rule = match is_abandoned {
            true => CoveringRule { sites: vec![&site], needs_ready: false },
            false => CoveringRule::create_remote(view),
        };
        for rule in [CoveringRule::create_local(&site), last_rule] {
            let covered =
                self.reconcile_with(view, start_id, &rule, &partitions, &mut blocked_on).await?;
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

    /// Reconciles all of this node's partitions with a quorum, ready or not, of every active site.
    pub(crate) async fn reconcile_with_all_sites(self: Arc<Self>) -> Outcome<()> {
        let (view, start_id) = {
            let state = self.replica.read_state();
            (state.view.clone(), state.start_id)
        };
        let partitions = view.get_own_partitions();
        let rule = CoveringRule { sites: view.get_active_sites().collect(), needs_ready: false };
        let covered =
            self.reconcile_with(&view, start_id, &rule, &partitions, &mut BTreeSet::new()).await?;
        if covered.len() < partitions.len() {
            return Err(Failure::NotReady);
        }
        self.pull_from_reachable_replicas(&view, &partitions).await;
        self.replica.check_start(start_id)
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

    /// Durably reconciles those of `partitions` for which `rule` can be met, and returns them.
    /// Adds the peers that were of no use to `blocked_on`.
    async fn reconcile_with(
        self: &Arc<Self>,
        view: &Arc<View>,
        start_id: u64,
        rule: &CoveringRule<'_>,
        partitions: &[Partition],
        blocked_on: &mut BTreeSet<Name>,
    ) -> Outcome<Vec<Partition>> {
        let mut groups = view.group_by_replica(rule.sites.iter().copied(), partitions);
        groups.remove(&self.rpc.name);
        let open = |peer: Arc<Peer>| {
            let partitions = groups[&peer.name].clone();
            async move { self.get_roots(view, &peer, partitions, Some(start_id)).await }
        };
        let is_sufficient = |replies: &Replies<Roots>| {
            partitions.iter().all(|&index| rule.select_sources(view, index, replies).is_some())
        };
        let replies =
            self.rpc.gather_replies(view.get_peers(groups.keys()), open, is_sufficient).await;
        // Insufficient replies may still cover some of the partitions.
        let replies = replies.unwrap_or_else(|insufficient| insufficient.0);
        for (peer, roots) in &replies {
            if !rule.needs_ready || roots.unready_partitions.is_empty() {
                groups.remove(&peer.name);
            }
        }
        blocked_on.extend(groups.into_keys());

        let select =
            |&index: &Partition| Some((index, rule.select_sources(view, index, &replies)?));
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
            return Ok(WorkerState::Idle);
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
