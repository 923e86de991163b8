//! The volatile state of this node's catalog replicas: epoch, readiness and generation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltastore_model::{Layout, Name, Partition, SiteState};
use deltastore_runtime::Host;

use crate::durability::StoreKind;
use crate::membership::Acceptor;
use crate::node::Node;
use crate::rpc::{Failure, Outcome};
use crate::view::View;

pub(crate) struct ReplicaState {
    pub view: Arc<View>,
    pub acceptor: Acceptor,
    /// Identifies one start. Damage to the catalog counts as a start.
    pub start_id: u64,
    /// A vote counts only if it names the current generation. One generation serves all
    /// partitions, so it is replaced whenever that of any partition would be.
    pub generation: u64,
    pub ready_partitions: BTreeSet<Partition>,
    /// The nodes that catch-up waits for.
    pub blocked_on: Vec<Name>,
    /// The latest start of each peer whose catch-up this node has served.
    served_starts: BTreeMap<Name, u64>,
}

impl ReplicaState {
    pub fn new(view: View, acceptor: Acceptor, host: &dyn Host) -> Self {
        Self {
            view: Arc::new(view),
            acceptor,
            start_id: host.generate_random(),
            generation: host.generate_random(),
            ready_partitions: BTreeSet::new(),
            blocked_on: Vec::new(),
            served_starts: BTreeMap::new(),
        }
    }

    pub fn get_unready_partitions(&self) -> Vec<Partition> {
        let mut partitions = self.view.get_own_partitions();
        partitions.retain(|partition| !self.ready_partitions.contains(partition));
        partitions
    }

    /// Fails unless `view` is still current.
    pub fn check_epoch(&self, view: &View) -> Outcome<()> {
        if self.view.get_epoch() == view.get_epoch() {
            return Ok(());
        }
        Err(Failure::NewerLayout(self.view.layout.clone()))
    }

    /// Invalidates the votes that `peer` may have lost in its start, before it reads this disk.
    pub fn record_catch_up(&mut self, peer: Name, start_id: u64, host: &dyn Host) {
        if self.served_starts.insert(peer, start_id) != Some(start_id) {
            self.generation = host.generate_random();
        }
    }
}

impl Node {
    /// Returns the start id if `partition` is ready in the epoch of `view`.
    pub(super) fn check_ready(&self, view: &View, partition: Partition) -> Outcome<u64> {
        let state = self.replica.read();
        state.check_epoch(view)?;
        if state.ready_partitions.contains(&partition) {
            Ok(state.start_id)
        } else {
            Err(Failure::NotReady)
        }
    }

    /// Fails if the catalog may have lost records since `start_id` was current.
    pub(crate) fn check_start(&self, start_id: u64) -> Outcome<()> {
        let is_intact = !self.durability.needs_recovery(StoreKind::Catalog);
        if is_intact && self.replica.read().start_id == start_id {
            Ok(())
        } else {
            Err(Failure::Restarted)
        }
    }

    pub(crate) fn restart_replicas(&self) {
        let mut state = self.replica.write();
        state.start_id = self.host.generate_random();
        state.generation = self.host.generate_random();
        state.ready_partitions.clear();
        self.replica_changes.send_replace(());
    }

    /// Marks `partitions` ready, unless the start or the epoch of their catch-up has ended.
    pub(super) fn mark_ready(
        &self,
        view: &View,
        start_id: u64,
        partitions: &[Partition],
    ) -> Outcome<()> {
        let mut state = self.replica.write();
        state.check_epoch(view)?;
        if state.start_id != start_id || self.durability.needs_recovery(StoreKind::Catalog) {
            return Err(Failure::Restarted);
        }
        state.generation = self.host.generate_random();
        state.ready_partitions.extend(partitions);
        Ok(())
    }

    /// Switches to `layout`, which has been agreed, unless this node has it or a later one.
    pub(crate) fn adopt_layout(&self, layout: Arc<Layout>) -> Outcome<()> {
        let mut state = self.replica.write();
        let previous = state.view.clone();
        if layout.epoch <= previous.get_epoch() {
            return Ok(());
        }
        layout.validate().map_err(|error| Failure::Malformed(error.message))?;
        let is_same_cluster = layout.get_partition_count() == previous.layout.get_partition_count();
        let view = View::new(layout, &self.name, &self.site_name, Some(&previous))
            .filter(|_| is_same_cluster)
            .ok_or_else(|| Failure::Malformed("the layout is of another cluster".into()))?;
        tracing::info!(epoch = view.get_epoch(), "adopted a layout");
        // In an epoch that this node skipped, it may have left a partition or been marked lost.
        let is_continuous = view.get_epoch() == previous.get_epoch() + 1
            && view.get_site().state != SiteState::Lost;
        let site = view.get_site();
        state.ready_partitions.retain(|&index| is_continuous && site.is_replica(index, &self.name));
        if !is_continuous || crate::audit::needs_audit(&previous, &view) {
            self.audit.request_audit();
        }
        // The fetch queue forgets the contents of other owners. If a later epoch restores the
        // placement before the follower has seen this one, its cursors would stay past them.
        if view.compute_placement_digest() != previous.compute_placement_digest() {
            self.content.follower.request_rescan();
        }
        state.view = Arc::new(view);
        state.acceptor = Acceptor::default();
        state.generation = self.host.generate_random();
        // An epoch that is not stored is like one on a rolled-back disk. A vote stores it again.
        let _ = self.write_membership(&state);
        self.replica_changes.send_replace(());
        Ok(())
    }
}
