//! Connects a node's content disks with their workers, and with its operator.

use std::sync::Arc;
use std::time::Duration;

use deltastore_store::Catalog;

use super::Node;
use super::components::NodeOptions;
use crate::disks::{ContentDirectory, ContentDisk};
use crate::executor::Executor;
use crate::repair::Scrubber;
use crate::rpc::Rpc;
use crate::settings::Settings;
use crate::storage::{MaintenanceWorker, Storage};
use crate::worker::Workers;

const OPEN_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Node {
    /// Starts to open those of `directories` that are new or have failed. The disks of all other
    /// directories leave service, and their contents are fetched again.
    pub fn set_content_directories(&self, directories: Vec<ContentDirectory>) {
        self.disk_supervisor.set_directories(directories);
    }

    /// Returns once every content disk is in service or has failed.
    pub async fn wait_until_disks_open(&self) {
        while self.store.needs_recovery() {
            tokio::time::sleep(OPEN_POLL_INTERVAL).await;
        }
    }

    /// Returns the space for request bodies: that of the disk with the most free space.
    pub fn get_spool_free_bytes(&self) -> u64 {
        self.store.find_emptiest_disk().get_free_bytes()
    }
}

/// Starts the compaction and the scrub of one disk, which run in parallel with those of the others.
pub(super) fn start_disk_workers(
    workers: &Arc<Workers>,
    executor: &Arc<Executor>,
    rpc: &Arc<Rpc>,
    catalog: &Arc<Storage<Catalog>>,
    settings: &Settings,
    disk: &Arc<ContentDisk>,
) {
    disk.volume.register_derived(Arc::downgrade(&disk.parity) as _);
    let maintenance = MaintenanceWorker::new(disk.store.clone(), rpc.clone());
    workers.start_worker_until(maintenance, disk.wait_until_closed());
    let scrubber =
        Scrubber::new(executor.clone(), catalog.clone(), disk.clone(), settings.scrub_bytes_per_s);
    let scrub = Arc::new(scrubber).create_worker(Duration::from_secs(settings.scrub_interval_s));
    workers.start_worker_until(scrub, disk.wait_until_closed());
}

/// Returns a function that calls `start_disk_workers` for a disk that enters service.
pub(super) fn create_disk_starter(
    workers: &Arc<Workers>,
    executor: &Arc<Executor>,
    rpc: &Arc<Rpc>,
    catalog: &Arc<Storage<Catalog>>,
    settings: &Settings,
) -> Box<impl Fn(&Arc<ContentDisk>) + use<>> {
    let (workers, executor, rpc) = (workers.clone(), executor.clone(), rpc.clone());
    let (catalog, settings) = (catalog.clone(), settings.clone());
    Box::new(move |disk: &_| {
        start_disk_workers(&workers, &executor, &rpc, &catalog, &settings, disk)
    })
}

/// Returns the id that the labels of this cluster's content disks carry.
pub(super) fn derive_cluster_id(options: &NodeOptions) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&blake3::derive_key("deltastore disk label 1", &options.secret))
}
