//! The volatile state of this node's catalog replicas: epoch, readiness and generation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use deltastore_model::{Name, Partition};
use deltastore_runtime::watch;
use deltastore_store::{Catalog, StoreError};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::executor::Executor;
use crate::recovery_stage::RecoveryStage;
use crate::rpc::{EpochObserver, Failure, Outcome, Request, View};
use crate::storage::{Storage, StoreObserver};

/// A peer whose chosen depot log contradicts this replica's. Only a fault beyond the model causes it.
struct LogConflict {
    peer: Name,
    /// The cluster uses a ready peer's log, so this replica has diverged until its next start.
    /// Otherwise either may be the one, and catch-up tries again.
    is_peer_ready: bool,
}

pub(crate) struct ReplicaState {
    pub view: Arc<View>,

    /// Identifies one start. Damage to the catalog counts as a start.
    pub start_id: u64,
    /// A vote counts only if it names the current generation. One generation serves all
    /// partitions, so it is replaced whenever that of any partition would be.
    pub generation: u64,
    pub ready_partitions: BTreeSet<Partition>,
    /// A reply must read it before the records and votes that it describes.
    pub recovery_stage: RecoveryStage,

    /// The latest start of each peer whose catch-up this node has served.
    served_starts: BTreeMap<Name, u64>,
    /// None of these partitions is ready.
    log_conflicts: BTreeMap<Partition, LogConflict>,
}

impl ReplicaState {
    fn new(view: Arc<View>, executor: &Executor, recovery_stage: RecoveryStage) -> Self {
        Self {
            view,
            start_id: executor.generate_random(),
            generation: executor.generate_random(),
            ready_partitions: BTreeSet::new(),
            recovery_stage,
            served_starts: BTreeMap::new(),
            log_conflicts: BTreeMap::new(),
        }
    }

    /// A diverged replica never becomes ready, and gives its peers its changes but not its log.
    pub fn is_diverged(&self, partition: Partition) -> bool {
        self.log_conflicts.get(&partition).is_some_and(|conflict| conflict.is_peer_ready)
    }

    pub fn get_unready_partitions(&self) -> Vec<Partition> {
        let mut partitions = self.view.get_own_partitions();
        partitions.retain(|partition| !self.ready_partitions.contains(partition));
        partitions
    }
}

/// Returns the generation of a node, which must be ready for the partition if one is named.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetGeneration(pub Option<Partition>);

impl Request for GetGeneration {
    type Handler = Replica;
    type Reply = u64;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, replica: &Arc<Replica>, view: &Arc<View>) -> Outcome<u64> {
        if let Some(partition) = self.0 {
            replica.check_ready(view, partition)?;
        }
        Ok(replica.read_state().generation)
    }
}

/// Decides whether this node's catalog may vote and answer.
pub(crate) struct Replica {
    executor: Arc<Executor>,
    catalog: Arc<Storage<Catalog>>,
    state: RwLock<ReplicaState>,
    changes: watch::Sender<()>,
}

impl Replica {
    pub fn new(executor: Arc<Executor>, catalog: Arc<Storage<Catalog>>, view: Arc<View>) -> Self {
        let state = ReplicaState::new(view, &executor, RecoveryStage::load_stage(&catalog)).into();
        Self { executor, catalog, state, changes: watch::Sender::new(()) }
    }

    /// Locks the state for reading. The caller must call no other component while it holds it.
    pub fn read_state(&self) -> impl Deref<Target = ReplicaState> {
        self.state.read()
    }

    pub fn get_start_id(&self) -> u64 {
        self.state.read().start_id
    }

    /// Returns a channel that signals a new epoch or a loss of readiness.
    pub fn subscribe_to_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Invalidates the votes that `peer` may have lost in its start, before it reads this disk.
    pub fn record_catch_up(&self, view: &View, peer: Name, start_id: u64) -> Outcome<()> {
        let mut state = self.state.write();
        state.view.check_epoch(view)?;
        if state.served_starts.insert(peer, start_id) != Some(start_id) {
            state.generation = self.executor.generate_random();
        }
        Ok(())
    }

    /// Records that the log of `partition` contradicts that of `peer`. A ready replica gives way
    /// only to a ready peer.
    pub fn record_log_conflict(&self, partition: Partition, peer: &Name, is_peer_ready: bool) {
        let mut state = self.state.write();
        let is_ready = state.ready_partitions.contains(&partition);
        if state.is_diverged(partition) || (is_ready && !is_peer_ready) {
            return;
        }
        state.log_conflicts.insert(partition, LogConflict { peer: peer.clone(), is_peer_ready });
        if is_peer_ready {
            tracing::error!(partition, %peer, "the depot log has diverged; see `cluster status`");
            state.ready_partitions.remove(&partition);
            state.generation = self.executor.generate_random();
        }
    }

    pub fn list_conflicting_peers(&self) -> Vec<Name> {
        let state = self.state.read();
        let peers = state.log_conflicts.values().map(|conflict| conflict.peer.clone());
        peers.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Returns the start id if `partition` is ready in the epoch of `view`.
    pub(crate) fn check_ready(&self, view: &View, partition: Partition) -> Outcome<u64> {
        let state = self.state.read();
        state.view.check_epoch(view)?;
        if state.ready_partitions.contains(&partition) {
            Ok(state.start_id)
        } else {
            Err(Failure::NotReady)
        }
    }

    /// Fails if the catalog may have lost records since `start_id` was current.
    pub(crate) fn check_start(&self, start_id: u64) -> Outcome<()> {
        let is_intact = !self.catalog.needs_recovery();
        if is_intact && self.state.read().start_id == start_id {
            Ok(())
        } else {
            Err(Failure::Restarted)
        }
    }

    /// Durably records that the catalog has reached `stage` in the start `start_id`.
    pub(crate) async fn advance_recovery(
        &self,
        start_id: u64,
        stage: RecoveryStage,
    ) -> Outcome<()> {
        if self.state.read().recovery_stage >= stage {
            return Ok(());
        }
        self.check_start(start_id)?;
        self.catalog.run_job(false, move |catalog| stage.store_stage(catalog)).await?;
        self.catalog.sync_store().await?;
        self.check_start(start_id)?;
        self.state.write().recovery_stage = stage;
        Ok(())
    }

    /// Marks `partitions` ready, unless the start or the epoch of their catch-up has ended.
    pub(crate) fn mark_ready(
        &self,
        view: &View,
        start_id: u64,
        partitions: &[Partition],
    ) -> Outcome<()> {
        let mut state = self.state.write();
        state.view.check_epoch(view)?;
        if state.start_id != start_id || self.catalog.needs_recovery() {
            return Err(Failure::Restarted);
        }
        state.generation = self.executor.generate_random();
        for &partition in partitions {
            if !state.is_diverged(partition) {
                state.log_conflicts.remove(&partition);
                state.ready_partitions.insert(partition);
            }
        }
        Ok(())
    }
}

impl StoreObserver for Replica {
    fn invalidate_state(&self) {
        let mut state = self.state.write();
        state.start_id = self.executor.generate_random();
        state.generation = self.executor.generate_random();
        state.ready_partitions.clear();
        state.log_conflicts.clear();
        self.changes.send_replace(());
    }

    fn restore_state(&self) -> Result<(), StoreError> {
        let stage = RecoveryStage::load_stage(&self.catalog);
        self.state.write().recovery_stage = stage;
        Ok(())
    }
}

impl EpochObserver for Replica {
    fn enter_epoch(&self, previous: &View, next: &Arc<View>) {
        let (mut state, site) = (self.state.write(), next.get_site());
        let is_continuous = next.is_continuous_with(previous);
        state.ready_partitions.retain(|&index| is_continuous && site.is_replica(index, &next.name));
        state.log_conflicts.retain(|&index, _| site.is_replica(index, &next.name));
        state.view = next.clone();
        state.generation = self.executor.generate_random();
        self.changes.send_replace(());
    }
}
