//! The parity of all disks of this node: its upkeep, its purges and its status.

use std::sync::Arc;
use std::time::Duration;

use deltastore_store::StoreError;
use derive_new::new;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::assignment::has_parity;
use crate::disks::{ContentDisk, ContentDisks, DiskParity};
use crate::executor::Executor;
use crate::purged_contents::PurgedContents;
use crate::rpc::{Failure, Outcome, View};

/// A failure of parity says nothing about the contents of its disk, and starts no recovery of those.
pub(super) fn convert_error(error: StoreError) -> Failure {
    Failure::Storage(format!("the parity of a disk failed: {error}"))
}

#[derive(new)]
pub(crate) struct ParityStores {
    pub(super) executor: Arc<Executor>,
    pub(super) store: Arc<ContentDisks>,
    pub(super) purged: Arc<PurgedContents>,
    /// The pause between two polls of the other nodes, or `None` if this node keeps no parity.
    pub(super) interval: Option<Duration>,
    /// This node covers all that its sources had stored at this time, while the loss digest is this one.
    #[new(default)]
    pub(super) coverage: Mutex<Option<(Instant, u64)>>,
    #[new(value = "Instant::now()")]
    start_time: Instant,
}

impl ParityStores {
    pub fn get_disk_bytes(&self) -> u64 {
        self.store.get_set().disks.iter().map(|disk| disk.parity.get_disk_bytes()).sum()
    }

    /// Returns an upper bound of the age of what this node has yet to cover, or else its uptime.
    pub fn get_lag(&self, view: &View) -> Option<Duration> {
        self.interval.filter(|_| has_parity(view.get_site()))?;
        let coverage =
            self.coverage.lock().filter(|&(_, digest)| digest == self.compute_loss_digest());
        Some(coverage.map_or(self.start_time, |(time, _)| time).elapsed())
    }

    /// Returns a value that changes when a disk loses stripes, or enters or leaves service.
    pub(super) fn compute_loss_digest(&self) -> u64 {
        let set = self.store.get_set();
        let values =
            set.disks.iter().flat_map(|disk| [disk.id.unwrap_or(0), disk.parity.get_loss_count()]);
        values.fold(0, u64::wrapping_add)
    }

    /// Returns the results of `operation` on the parity of each disk. It runs on this thread.
    pub(super) fn access_all<T>(
        &self,
        operation: impl Fn(&Arc<DiskParity>) -> Result<T, StoreError>,
    ) -> Outcome<Vec<T>> {
        let set = self.store.get_complete_set()?;
        set.disks.iter().map(|disk| operation(&disk.parity).map_err(convert_error)).collect()
    }

    /// Runs `step` on the parity of `disk` until it returns false, and leaves half of the time to requests.
    async fn run_steps(
        &self,
        disk: &ContentDisk,
        step: impl Fn(&DiskParity) -> Result<bool, StoreError> + Clone + Send + 'static,
    ) -> Outcome<()> {
        loop {
            let (start_time, job) = (Instant::now(), step.clone());
            let has_more = tokio::select! {
                biased;
                result = self.executor.run_job(&disk.parity, false, job) => result,
                () = disk.wait_until_closed() => return Err(Failure::Restarted),
            };
            if !has_more.map_err(convert_error)? {
                return Ok(());
            }
            sleep(start_time.elapsed()).await;
        }
    }

    /// Releases space, drops what is damaged, and compacts.
    pub(super) async fn maintain_disks(&self) {
        for disk in &self.store.get_set().disks {
            let maintain = |disk: &DiskParity| {
                // Opening the store also makes its bytes known to its volume.
                let result = disk.maintain();
                if disk.shrink_to_fit() { Ok(true) } else { result }
            };
            if let Err(failure) = self.run_steps(disk, maintain).await {
                tracing::debug!(%failure, "the maintenance of parity failed");
            }
        }
    }

    /// Returns once no file of the parity on `disk` depends on the bytes of a durably purged content.
    pub async fn erase_purged(&self, disk: &ContentDisk) -> Outcome<()> {
        let ids = Arc::new(self.purged.list_durable(0));
        let hashes = ids.iter().map(|(key, hash)| xxh3_64(&[&key.0[..], &hash.0].concat()));
        let (digest, purged) = (hashes.fold(0, u64::wrapping_add), self.purged.clone());
        let erase = move |parity: &DiskParity| {
            parity.erase_purged(&ids, digest, &|id| purged.is_durable(id))
        };
        self.run_steps(disk, erase).await
    }
}
