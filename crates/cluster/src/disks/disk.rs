//! One open content store, and what the node knows about its disk.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use deltastore_model::{ContentHash, StorageKey};
use deltastore_runtime::{Disk, watch};
use deltastore_store::ContentStore;
use derive_new::new;

use super::parity::DiskParity;
use super::volume::SharedVolume;
use super::watchdog::Watchdog;
use crate::rpc::{Failure, Outcome};
use crate::storage::Storage;

#[derive(new)]
pub(crate) struct ContentDisk {
    /// The id in its label, or `None` for the store in the data directory.
    pub id: Option<u64>,
    pub store: Arc<Storage<ContentStore>>,
    /// The volume of the store's log. Its calls have no timeout, unlike those of `directory`.
    pub volume: Arc<SharedVolume>,
    /// The parity on that volume, which covers contents of other nodes.
    pub parity: Arc<DiskParity>,
    /// Does not wait for a content disk, which may hang.
    read_free_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    /// The free space below which the disk counts as full.
    pub free_bytes_min: u64,
    /// The end of the last scrub cycle in microseconds since the Unix epoch, or 0.
    #[new(default)]
    pub last_scrub_time_us: AtomicU64,
    #[new(default)]
    is_closed: watch::Sender<bool>,
    #[new(default)]
    pub(super) watchdog: Arc<Watchdog>,
    /// The content directory, or `None` for the store in the data directory.
    #[new(default)]
    pub directory: Option<Arc<dyn Disk>>,
}

impl ContentDisk {
    pub fn get_free_bytes(&self) -> u64 {
        (self.read_free_bytes)()
    }

    pub fn is_full(&self) -> bool {
        self.get_free_bytes() < self.free_bytes_min
    }

    /// Runs an `operation` of a request that reads or writes contents, on this thread. It fails at
    /// once if many such operations wait for a disk that does not answer.
    pub fn access_contents<T>(
        &self,
        operation: impl FnOnce(&ContentStore) -> deltastore_store::Result<T>,
    ) -> Outcome<T> {
        self.store.access_store(|store| {
            let _job = self.watchdog.begin_job()?;
            operation(store)
        })
    }

    pub fn has_content(&self, key: StorageKey, hash: ContentHash) -> bool {
        matches!(self.store.access_store(|store| store.get_info(key, hash)), Ok(Some(_)))
    }

    /// Unlike `has_content`, this includes a damaged content.
    pub fn has_record(&self, key: StorageKey, hash: ContentHash) -> bool {
        self.store.access_store(|store| store.has_record(key, hash)).unwrap_or(false)
    }

    /// Returns false only if the disk is known to have no content under `key`.
    pub fn may_have_key(&self, key: StorageKey) -> bool {
        self.store.access_store(|store| store.has_key(key)).unwrap_or(true)
    }

    /// Makes earlier writes durable. It waits for a hung disk only until that is closed.
    pub async fn sync_writes(&self) -> Outcome<()> {
        let _job = self.watchdog.begin_job();
        tokio::select! {
            biased;
            outcome = self.store.sync_store() => outcome,
            () = self.wait_until_closed() => Err(Failure::Restarted),
        }
    }

    pub(super) fn mark_closed(&self) {
        self.is_closed.send_replace(true);
    }

    pub fn wait_until_closed(&self) -> impl Future<Output = ()> + Send + use<> {
        let mut receiver = self.is_closed.subscribe();
        async move {
            let _ = receiver.wait_for(|&is_closed| is_closed).await;
        }
    }
}
