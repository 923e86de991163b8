//! Which missing contents have the fewest copies. A content lacks one at each other site whose owner
//! of its key is down or has a backlog of its own, so all contents of a slot have one risk, and a
//! chain keeps its order.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Name, StorageKey};
use deltastore_scheduler::JobClass;
use derive_new::new;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::follower::Follower;
use super::missing::MissingContents;
use crate::executor::Executor;
use crate::rpc::{Outcome, Request, Rpc, View};
use crate::worker::{Worker, WorkerState};

const BACKLOG_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How often a node with a backlog asks the nodes of the other sites.
const SURVEY_INTERVAL: Duration = Duration::from_secs(10);

/// For each slot, the number of other sites that may lack its contents.
pub(super) struct Risks {
    levels: Vec<u8>,
    pub level_max: u8,
}

impl Risks {
    pub fn new(get_level: impl Fn(StorageKey) -> u8) -> Self {
        let levels =
            Vec::from_iter((0..=u16::MAX).map(StorageKey::create_slot_start).map(get_level));
        Self { level_max: levels.iter().copied().max().unwrap_or(0), levels }
    }

    pub fn get_level(&self, key: StorageKey) -> u8 {
        self.levels[usize::from(key.get_slot())]
    }
}

/// Returns whether the receiver may lack many of the contents that it owns.
#[derive(Serialize, Deserialize)]
pub(crate) struct IsRebuilding;

impl Request for IsRebuilding {
    type Handler = Follower;
    type Reply = bool;

    async fn serve(self, follower: &Arc<Follower>, view: &Arc<View>) -> Outcome<bool> {
        Ok(follower.is_rebuilding(view))
    }
}

/// Keeps the risks of `MissingContents` current while that has a backlog.
#[derive(new)]
pub(crate) struct RiskWorker {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    missing: Arc<MissingContents>,
    #[new(default)]
    survey_time: Option<Instant>,
    /// The epoch and the degraded nodes from which the current risks were computed.
    #[new(default)]
    basis: (u64, BTreeSet<Name>),
}

impl RiskWorker {
    /// Omits a site whose nodes are all degraded, which raises every risk alike.
    async fn find_degraded_nodes(&self, view: &Arc<View>) -> BTreeSet<Name> {
        let mut surveys = Vec::new();
        for site in view.get_other_active_sites() {
            surveys.push(async move {
                let peers = view.get_site_peers(site);
                let calls = peers.iter().map(|peer| self.rpc.call_peer(view, peer, IsRebuilding));
                let replies = peers.iter().zip(join_all(Vec::from_iter(calls)).await);
                let degraded = replies.filter(|(_, reply)| !matches!(reply, Ok(false)));
                let names = Vec::from_iter(degraded.map(|(peer, _)| peer.name.clone()));
                if names.len() < peers.len() { names } else { Vec::new() }
            });
        }
        join_all(surveys).await.into_iter().flatten().collect()
    }
}

impl Worker for RiskWorker {
    const NAME: &str = "risk";
    const CLASS: JobClass = JobClass::Repair;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let has_backlog = self.missing.has_backlog();
        if has_backlog && self.survey_time.is_some_and(|time| time.elapsed() < SURVEY_INTERVAL) {
            return Ok(WorkerState::Idle);
        }
        self.survey_time = has_backlog.then(Instant::now);
        let view = self.rpc.get_view();
        let names = if has_backlog { self.find_degraded_nodes(&view).await } else { [].into() };
        let basis = (view.get_epoch(), names.clone());
        if names.is_empty() {
            self.missing.set_risks(None);
        } else if basis != self.basis {
            let compute = move || {
                let mut sites = Vec::from_iter(view.get_other_active_sites());
                sites.retain(|site| site.nodes.iter().any(|node| names.contains(&node.name)));
                Risks::new(|key| {
                    let owners = sites.iter().map(|site| &site.get_owner(key).name);
                    owners.filter(|name| names.contains(*name)).count() as u8
                })
            };
            self.missing.set_risks(Some(self.executor.run_blocking(compute).await.into()));
        }
        self.basis = basis;
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        sleep(BACKLOG_POLL_INTERVAL).await;
    }
}
