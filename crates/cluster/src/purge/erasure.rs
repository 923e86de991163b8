//! Erases the purged contents from every disk and cache of this node, whether or not it owns them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{ContentHash, StorageKey};
use deltastore_scheduler::JobClass;
use deltastore_store::ContentStore;
use derive_new::new;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::content::{ExpiryWorker, Holder};
use crate::disks::{ContentDisk, ContentDisks, Spares};
use crate::executor::Executor;
use crate::history::History;
use crate::parity::ParityStores;
use crate::purged_contents::PurgedContents;
use crate::rpc::{Failure, Outcome};
use crate::worker::{Worker, WorkerState};

/// How soon a disk that has returned or recovered is erased.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A spool's content is unknown before its end. So all of a purged storage key that are idle for
/// this long are dropped, and their transfers start again if they resume.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(new)]
pub(crate) struct Eraser {
    executor: Arc<Executor>,
    store: Arc<ContentDisks>,
    purged: Arc<PurgedContents>,
    holder: Arc<Holder>,
    history: Arc<History>,
    parity: Arc<ParityStores>,
    transfers: ExpiryWorker,
    /// How many of the durable purged contents are erased, with the incarnation of that result. A
    /// disk that returns or recovers may predate any of them.
    #[new(default)]
    progress: Mutex<(usize, u64)>,
}

async fn erase_disk(
    disk: &ContentDisk,
    history: Arc<History>,
    contents: &BTreeMap<StorageKey, Vec<ContentHash>>,
) -> Outcome<()> {
    let mut outcome = Ok(());
    if let Some(directory) = disk.directory.clone() {
        // A failure does not stop the erasure, but makes it run again.
        let record = move |_: &ContentStore| Ok(history.record_disk_purges(&*directory)?);
        outcome = disk.store.run_job(false, record).await;
    }
    for (&key, hashes) in contents {
        let hashes = hashes.clone();
        let purge = move |store: &ContentStore| store.purge_contents(key, &hashes);
        // A key whose dependants do not fit may fit after the others are erased.
        outcome = disk.store.run_job(false, purge).await.and(outcome);
    }
    loop {
        let start_time = Instant::now();
        if !disk.store.run_job(false, ContentStore::erase_purged_bytes).await? {
            return outcome;
        }
        // The search reads the whole log, so it leaves half of the disk's time to requests.
        sleep(start_time.elapsed()).await;
    }
}

impl Eraser {
    pub fn get_erased_count(&self) -> usize {
        let (count, incarnation) = *self.progress.lock();
        if incarnation == self.holder.get_incarnation() { count } else { 0 }
    }

    /// Discards all spare copies if a dependant cannot be stored again, since it discloses its base.
    async fn erase_spares(&self, contents: &BTreeMap<StorageKey, Vec<ContentHash>>) {
        let Some(spare) = self.store.spares.get_store() else { return };
        if erase_disk(&spare.disk, self.history.clone(), contents).await.is_err()
            || spare.disk.store.get_damage_count() > 0
        {
            self.executor.run_job(&self.store.spares, false, Spares::discard_store).await;
        }
    }

    async fn erase_contents(&self) -> Outcome<()> {
        let (incarnation, erased_count) = (self.holder.get_incarnation(), self.get_erased_count());
        let ids = self.purged.list_durable(erased_count);
        if ids.is_empty() {
            return Ok(());
        }
        // A failure must not stop the erasure, which may be what frees the disk.
        if let Err(error) =
            self.executor.run_job(&self.history, false, History::record_purges).await
        {
            tracing::warn!(%error, "the data directory does not record that it has purges");
        }
        let mut contents = BTreeMap::<_, Vec<_>>::new();
        ids.iter().for_each(|&(key, hash)| contents.entry(key).or_default().push(hash));
        let (set, mut erasures) = (self.store.get_set(), Vec::new());
        for disk in &set.disks {
            erasures.push(async {
                tokio::select! {
                    biased;
                    outcome = erase_disk(disk, self.history.clone(), &contents) => outcome,
                    () = disk.wait_until_closed() => Err(Failure::Restarted),
                }
            });
        }
        // The spare copies go first, since they may have the space that the others need.
        self.erase_spares(&contents).await;
        let parity_erasures =
            Vec::from_iter(set.disks.iter().map(|disk| self.parity.erase_purged(disk)));
        let (outcomes, parity_outcomes) =
            tokio::join!(biased; join_all(erasures), join_all(parity_erasures));
        outcomes.into_iter().chain(parity_outcomes).collect::<Outcome<()>>()?;
        // This makes their receivers' spools idle.
        self.transfers.cancel_transfers(&ids).await;
        sleep(TRANSFER_IDLE_TIMEOUT).await;
        // An export that overlapped the purge may have been published since.
        self.transfers.cancel_transfers(&ids).await;
        let is_purged = |key: Option<_>| key.is_some_and(|key| contents.contains_key(&key));
        self.transfers.remove_idle_transfers(TRANSFER_IDLE_TIMEOUT, &is_purged).await;
        // A read that overlapped the purge may have cached bytes since, in any scope.
        let remove = move |store: &ContentDisks| {
            contents.keys().for_each(|&key| store.data_disk.store.get_cache().remove_key(key));
        };
        self.executor.run_job(&self.store, false, remove).await;
        self.executor.run_job(&self.store.spares, false, Spares::complete_removals).await?;
        if self.store.needs_recovery() {
            return Err(Failure::Restarted);
        }
        *self.progress.lock() = (erased_count + ids.len(), incarnation);
        Ok(())
    }
}

#[derive(new)]
pub(crate) struct ErasureWorker {
    eraser: Arc<Eraser>,
}

impl Worker for ErasureWorker {
    const NAME: &str = "erasure";
    const CLASS: JobClass = JobClass::Repair;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        self.eraser.erase_contents().await.map(|()| WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        let _ = timeout(POLL_INTERVAL, self.eraser.purged.erasure_request.notified()).await;
    }
}
