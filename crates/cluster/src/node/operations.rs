//! Constructs and starts the components for purges and restores.

use std::sync::Arc;

use super::components::{CatalogComponents, ContentComponents, CoreComponents, create_component};
use crate::announcement::Announcer;
use crate::content::ExpiryWorker;
use crate::purge::{Eraser, ErasureWorker, PurgeLoader, Purges, UnnamedContents, UnnamedWorker};
use crate::restore::Restorer;
use crate::save::SaveCoordinator;
use crate::worker::Workers;

pub(super) struct OperationComponents {
    pub announcer: Arc<Announcer>,
    pub purges: Arc<Purges>,
    pub eraser: Arc<Eraser>,
    pub unnamed: Arc<UnnamedContents>,
    pub restorer: Arc<Restorer>,
}

impl OperationComponents {
    pub fn new(
        core: &CoreComponents,
        records: &CatalogComponents,
        content: &ContentComponents,
        coordinator: &Arc<SaveCoordinator>,
    ) -> Self {
        let CoreComponents { executor, catalog, store, purged, rpc, .. } = core;
        let CatalogComponents { replicator, catalog_reader, depot_log, .. } = records;
        let ContentComponents { holder, payloads, exporter, pushes, fetcher, uploads, .. } =
            content;
        let transfers =
            ExpiryWorker::new(executor.clone(), payloads.clone(), uploads.clone(), pushes.clone());
        let announcer = create_component!(Announcer, [rpc, purged, catalog_reader]);
        Self {
            purges: create_component!(
                Purges,
                [executor, purged, catalog_reader, depot_log, coordinator, announcer]
            ),
            eraser: create_component!(Eraser, [executor, store, purged, holder], transfers),
            unnamed: create_component!(UnnamedContents, [executor, rpc, store]),
            restorer: create_component!(
                Restorer,
                [rpc, catalog, purged, replicator, holder, payloads, exporter, fetcher]
            ),
            announcer,
        }
    }

    pub fn start_workers(&self, workers: &Arc<Workers>) {
        workers.start_worker(PurgeLoader::new(self.purges.clone()));
        workers.start_worker(ErasureWorker::new(self.eraser.clone()));
        workers.start_worker(UnnamedWorker::new(self.unnamed.clone()));
    }
}
