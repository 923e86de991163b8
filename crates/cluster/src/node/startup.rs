//! Connects the components of a node, and starts their workers.

use std::sync::Arc;

use deltastore_model::Result;
use deltastore_runtime::{Disk, Host, Network};

use super::components::{
    CatalogComponents, ContentComponents, CoreComponents, NodeOptions, RepairComponents,
    ServiceComponents,
};
use super::disks::{create_supervisor, start_disk_workers};
use crate::audit::PassKind;
use crate::consensus::LayoutFileWorker;
use crate::content::ExpiryWorker;
use crate::depot_log::NumberingWorker;
use crate::disks::DiskSupervisor;
use crate::membership::MembershipWorker;
use crate::repair::{
    DamageWorker, DuplicateWorker, FETCHER_COUNT, FetchReviewWorker, FollowerWorker, HandoffWorker,
    Inventory, RecompressionWorker, RepairWorker,
};
use crate::replication::{AntiEntropyWorker, CatchUpWorker, Replicator};
use crate::settings::Settings;
use crate::storage::MaintenanceWorker;
use crate::terms::Terms;
use crate::warm_up::WarmUpWorker;
use crate::worker::Workers;

/// One node of a cluster. Its methods do not check a user's rights.
pub struct Node {
    pub(super) core: CoreComponents,
    pub(super) records: CatalogComponents,
    pub(super) content: ContentComponents,
    pub(super) repairs: RepairComponents,
    pub(super) services: ServiceComponents,
    pub(super) workers: Arc<Workers>,
    pub(super) disk_supervisor: Arc<DiskSupervisor>,
}

impl Node {
    /// Opens the stores on `disk` and starts the workers. Blocks while it opens the stores.
    pub fn start(
        options: NodeOptions,
        host: Arc<dyn Host>,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
    ) -> Result<Arc<Self>> {
        let NodeOptions { settings, secret, .. } = &options;
        let core = CoreComponents::new(&options, host, disk, network)?;
        let records = CatalogComponents::new(&core, settings, secret);
        let content = ContentComponents::new(&core);
        let repairs = RepairComponents::new(&core, &records, &content, settings);
        let services = ServiceComponents::new(&core, &records, &content, &repairs, settings);
        let workers = Arc::new(Workers::new(core.executor.clone()));
        let disk_supervisor = create_supervisor(&core, &workers, &options);
        let node = Self { core, records, content, repairs, services, workers, disk_supervisor };
        node.services.operations.restorer.load_mark();
        node.register_handlers();
        node.register_observers();
        node.set_content_directories(options.content_directories.clone());
        node.start_catalog_workers();
        node.start_content_workers(settings);
        node.start_audit_workers();
        node.start_peer_workers();
        node.services.operations.start_workers(&node.workers);
        Ok(Arc::new(node))
    }

    /// Lets a lower component notify higher ones, which it does not name.
    fn register_observers(&self) {
        let CoreComponents { rpc, catalog, store, replica, consensus, audit, .. } = &self.core;
        let (replica, consensus, audit) =
            (Arc::downgrade(replica), Arc::downgrade(consensus), Arc::downgrade(audit));
        let (follower, holder) =
            (Arc::downgrade(&self.repairs.follower), Arc::downgrade(&self.content.holder));
        rpc.set_observers(vec![
            audit.clone() as _,
            follower as _,
            consensus.clone() as _,
            replica.clone() as _,
        ]);
        catalog.set_observers(vec![replica as _, consensus as _, audit.clone() as _]);
        store.set_observers(vec![holder as _, audit as _]);
    }

    fn start_catalog_workers(&self) {
        let CoreComponents { rpc, catalog, replica, .. } = &self.core;
        let (workers, replicator) = (&self.workers, &self.records.replicator);
        workers.start_worker(MaintenanceWorker::new(catalog.clone(), rpc.clone()));
        workers
            .start_worker(CatchUpWorker::new(replicator.clone(), replica.subscribe_to_changes()));
        workers.start_worker(AntiEntropyWorker::new(replicator.clone()));
        workers.start_worker(NumberingWorker::new(self.records.depot_log.clone()));
    }

    fn start_content_workers(&self, settings: &Settings) {
        let Self { core: CoreComponents { executor, rpc, catalog, store, .. }, workers, .. } = self;
        let ContentComponents { holder, payloads, uploads, pushes, .. } = &self.content;
        let RepairComponents { missing, repair, follower, handoff, damage, .. } = &self.repairs;
        workers.start_worker(ExpiryWorker::new(
            executor.clone(),
            payloads.clone(),
            uploads.clone(),
            pushes.clone(),
        ));
        workers.start_worker(FollowerWorker::new(follower.clone()));
        workers.start_worker(HandoffWorker::new(handoff.clone()));
        start_disk_workers(workers, executor, rpc, catalog, settings, &store.data_disk);
        workers.start_worker(DuplicateWorker::new(
            executor.clone(),
            store.clone(),
            holder.clone(),
            missing.clone(),
        ));
        workers.start_worker(DamageWorker::new(damage.clone()));
        workers.start_worker(FetchReviewWorker::new(damage.clone()));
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
        let Self { core: CoreComponents { audit, terms, .. }, workers, .. } = self;
        let (replicator, inventory) = (&self.records.replicator, &self.repairs.inventory);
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

    fn start_peer_workers(&self) {
        let CoreComponents { executor, rpc, replica, consensus, terms, .. } = &self.core;
        let (workers, changes) = (&self.workers, replica.subscribe_to_changes());
        workers.start_worker(WarmUpWorker::new(
            executor.clone(),
            rpc.clone(),
            terms.clone(),
            changes.clone(),
        ));
        let layout_file = consensus.layout_file.clone();
        workers.start_worker(LayoutFileWorker::new(layout_file, rpc.clone(), changes.clone()));
        workers.start_worker(MembershipWorker::new(self.services.membership.clone(), changes));
    }
}
