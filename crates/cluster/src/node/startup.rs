//! Connects the components of a node, and starts their workers.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::Result;
use deltastore_runtime::{Disk, Host, Network};

use super::components::{Node, NodeOptions};
use super::disks::start_disk_workers;
use crate::audit::PassKind;
use crate::consensus::LayoutFileWorker;
use crate::content::{ExpiryWorker, SpareMaintenanceWorker, SpareRenewalWorker, SpareSenderWorker};
use crate::depot_log::NumberingWorker;
use crate::disks::SharedVolume;
use crate::membership::MembershipWorker;
use crate::parity::{ParityWorker, RetentionWorker, Upkeep};
use crate::purge::{ErasureWorker, PurgeLoader, UnnamedWorker};
use crate::repair::{
    DamageWorker, DeferredRebuildWorker, DuplicateWorker, FETCHER_COUNT, FetchReviewWorker,
    FollowerWorker, HandoffWorker, Inventory, LossWorker, RecompressionWorker, RepairWorker,
    RiskWorker,
};
use crate::replication::{AntiEntropyWorker, CatchUpWorker, Replicator};
use crate::settings::Settings;
use crate::slowness::SlownessWorker;
use crate::storage::MaintenanceWorker;
use crate::terms::Terms;
use crate::warm_up::WarmUpWorker;

impl Node {
    /// Opens the stores on `disk` and starts the workers. Blocks while it opens the stores.
    pub fn start(
        options: NodeOptions,
        host: Arc<dyn Host>,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
    ) -> Result<Arc<Self>> {
        let volume = SharedVolume::new(disk, options.settings.get_reserved_free_bytes());
        let node = Self::new(&options, host, volume, network)?;
        node.restorer.load_mark();
        node.consensus.store_initial_epoch();
        node.register_handlers();
        node.register_observers();
        node.set_content_directories(options.content_directories.clone());
        node.start_catalog_workers();
        node.start_content_workers(&options.settings);
        node.start_audit_workers();
        node.start_peer_workers();
        node.start_purge_workers();
        Ok(Arc::new(node))
    }

    /// Lets a lower component notify higher ones, which it does not name.
    fn register_observers(&self) {
        let Self { rpc, catalog, store, replica, consensus, audit, .. } = self;
        let (replica, consensus, audit) =
            (Arc::downgrade(replica), Arc::downgrade(consensus), Arc::downgrade(audit));
        let (follower, holder) = (Arc::downgrade(&self.follower), Arc::downgrade(&self.holder));
        let history = Arc::downgrade(&self.history);
        rpc.set_observers(vec![
            history.clone() as _,
            Arc::downgrade(&self.version_cache) as _,
            audit.clone() as _,
            follower as _,
            consensus.clone() as _,
            replica.clone() as _,
            Arc::downgrade(&self.purged) as _,
        ]);
        catalog.set_observers(vec![history as _, replica as _, consensus as _, audit.clone() as _]);
        store.set_observers(vec![holder as _, audit as _]);
    }

    fn start_catalog_workers(&self) {
        let Self { rpc, catalog, replica, .. } = self;
        let (workers, replicator) = (&self.workers, &self.replicator);
        workers.start_worker(MaintenanceWorker::new(catalog.clone(), rpc.clone()));
        workers
            .start_worker(CatchUpWorker::new(replicator.clone(), replica.subscribe_to_changes()));
        workers.start_worker(AntiEntropyWorker::new(replicator.clone()));
        workers.start_worker(NumberingWorker::new(self.depot_log.clone()));
    }

    fn start_content_workers(&self, settings: &Settings) {
        let Self { executor, rpc, catalog, store, workers, .. } = self;
        let Self { holder, payloads, push_receiver, .. } = self;
        let Self { missing, repair, follower, handoff, damage, .. } = self;
        workers.start_worker(ExpiryWorker::new(
            executor.clone(),
            payloads.clone(),
            push_receiver.clone(),
        ));
        workers.start_worker(FollowerWorker::new(follower.clone()));
        workers.start_worker(HandoffWorker::new(handoff.clone()));
        start_disk_workers(workers, executor, rpc, catalog, settings, &store.data_disk);
        store.data_disk.volume.register_derived(Arc::downgrade(store) as _);
        workers.start_worker(DuplicateWorker::new(
            executor.clone(),
            store.clone(),
            holder.clone(),
            missing.clone(),
        ));
        workers.start_worker(SpareSenderWorker::new(self.spare_sender.clone()));
        if store.spares.is_enabled() {
            workers.start_worker(SpareRenewalWorker::new(self.spare_sender.clone()));
        }
        workers.start_worker(SpareMaintenanceWorker::new(self.spare_receiver.clone()));
        workers.start_worker(DamageWorker::new(damage.clone()));
        workers.start_worker(FetchReviewWorker::new(damage.clone()));
        workers.start_worker(DeferredRebuildWorker::new(
            self.deferred_rebuilds.clone(),
            Duration::from_secs(settings.deferred_rebuild_interval_s.max(1)),
        ));
        workers.start_worker(RiskWorker::new(executor.clone(), rpc.clone(), missing.clone()));
        workers.start_worker(LossWorker::new(
            rpc.clone(),
            missing.clone(),
            self.lost.clone(),
            self.purged.clone(),
            holder.clone(),
            self.catalog_reader.clone(),
            self.content_reader.clone(),
        ));
        workers.start_worker(ParityWorker::new(
            rpc.clone(),
            holder.clone(),
            self.parity.clone(),
            Upkeep::new(Duration::from_secs(settings.scrub_interval_s.clamp(1, u32::MAX.into()))),
        ));
        workers.start_worker(RetentionWorker::new(rpc.clone(), self.parity.clone()));
        if settings.recompresses {
            workers.start_worker(RecompressionWorker::new(
                executor.clone(),
                store.clone(),
                missing.clone(),
            ));
        }
        for _ in 0..FETCHER_COUNT {
            workers.start_worker(RepairWorker::new(repair.clone()));
        }
    }

    fn start_audit_workers(&self) {
        let Self { audit, terms, workers, .. } = self;
        let (replicator, inventory) = (&self.replicator, &self.inventory);
        audit.request_audit();
        // The follower serves `PassKind::Content`.
        let announce = Terms::announce_term;
        workers.start_worker(audit.create_pass_worker(PassKind::Receipts, terms, announce));
        let reconcile = Replicator::reconcile_with_all_sites;
        workers.start_worker(audit.create_pass_worker(PassKind::Catalog, replicator, reconcile));
        let reconcile = Inventory::reconcile_inventory;
        workers.start_worker(audit.create_pass_worker(PassKind::Inventory, inventory, reconcile));
        workers.start_worker(audit.create_worker());
    }

    fn start_purge_workers(&self) {
        self.workers.start_worker(PurgeLoader::new(self.purges.clone(), self.rpc.clone()));
        self.workers.start_worker(ErasureWorker::new(self.eraser.clone()));
        self.workers.start_worker(UnnamedWorker::new(self.unnamed.clone()));
    }

    fn start_peer_workers(&self) {
        let Self { executor, rpc, replica, consensus, terms, .. } = self;
        let (workers, changes) = (&self.workers, replica.subscribe_to_changes());
        workers.start_worker(WarmUpWorker::new(
            executor.clone(),
            rpc.clone(),
            terms.clone(),
            changes.clone(),
        ));
        workers.start_worker(SlownessWorker::new(executor.clone(), rpc.clone()));
        let layout_file = consensus.layout_file.clone();
        workers.start_worker(LayoutFileWorker::new(layout_file, rpc.clone(), changes.clone()));
        workers.start_worker(MembershipWorker::new(self.membership.clone(), changes));
    }
}
