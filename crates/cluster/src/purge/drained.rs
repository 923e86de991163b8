//! Erases what a drained node still has on its disks, since no purge reaches it after its removal.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_store::ContentStore;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::disks::{ContentDisk, ContentDisks, DiskParity, Spares};
use crate::executor::Executor;
use crate::rpc::{Failure, Outcome};

#[derive(Default)]
pub(crate) struct DrainedErasure {
    /// By epoch and disk, the end of the compaction. So a cancelled call keeps its progress.
    ends: Mutex<BTreeMap<(u64, Option<u64>), u64>>,
}

impl DrainedErasure {
    async fn erase_disk(
        &self,
        executor: &Arc<Executor>,
        disk: &ContentDisk,
        epoch: u64,
    ) -> Outcome<()> {
        let result =
            executor.run_job(&disk.parity, false, |parity: &DiskParity| parity.clear()).await;
        let known_end = self.ends.lock().get(&(epoch, disk.id)).copied();
        let end = match known_end {
            Some(end) => end,
            None => disk.store.run_job(false, ContentStore::begin_full_compaction).await?,
        };
        self.ends.lock().insert((epoch, disk.id), end);
        while disk.store.run_job(false, move |store| store.compact_before(end)).await? {}
        result.map_err(|error| Failure::Storage(error.to_string()))
    }

    /// Erases the spare copies, the parity and the dropped contents of a node that is drained in `epoch`.
    pub async fn erase_disks(
        &self,
        executor: &Arc<Executor>,
        disks: &ContentDisks,
        epoch: u64,
    ) -> Outcome<()> {
        executor.run_job(&disks.spares, false, Spares::discard_store).await;
        let spare_outcome = executor.run_job(&disks.spares, false, Spares::complete_removals).await;
        let (set, mut erasures) = (disks.get_set(), Vec::new());
        for disk in &set.disks {
            erasures.push(async {
                tokio::select! {
                    biased;
                    outcome = self.erase_disk(executor, disk, epoch) => outcome,
                    () = disk.wait_until_closed() => Err(Failure::Restarted),
                }
            });
        }
        join_all(erasures).await.into_iter().chain([spare_outcome]).collect()
    }
}
