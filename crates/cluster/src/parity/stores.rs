//! The parity of all disks of this node: its upkeep, its purges and its status.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltastore_model::{Name, NodeEntry, Overrides};
use deltastore_store::StoreError;
use deltastore_store::parity::Piece;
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

/// This node covers all that its sources had stored at `time`, while the other fields hold.
struct CoveredTime {
    time: Instant,
    loss_digest: u64,
    /// A node that leaves takes stripes and members with it, and a content that moves to the node of
    /// its stripe is not covered. An added node has no stripes, so it changes nothing.
    nodes: Vec<NodeEntry>,
    overrides: Overrides,
}

#[derive(new)]
pub(crate) struct ParityStores {
    pub(super) executor: Arc<Executor>,
    pub(super) store: Arc<ContentDisks>,
    pub(super) purged: Arc<PurgedContents>,
    /// The pause between two polls of the other nodes, or `None` if this node keeps no parity.
    pub(super) interval: Option<Duration>,
    #[new(default)]
    coverage: Mutex<Option<CoveredTime>>,
    /// The time through which this node has reconciled all changes that its sources have named.
    #[new(default)]
    pub(super) reconciled_time: Mutex<Option<Instant>>,
    /// The result of `count_purged_stripes` whose other members are all covered again.
    #[new(default)]
    pub(super) recovered_stripe_count: AtomicU64,
    /// The nodes that have yet to learn that their stripes may have lost a member of this node.
    #[new(default)]
    pub(super) uninformed_nodes: Mutex<BTreeSet<Name>>,
    /// The pieces of the edits in progress, from before they are read.
    #[new(default)]
    pub(super) edited_pieces: Mutex<Vec<Piece>>,
}

impl ParityStores {
    pub fn get_disk_bytes(&self) -> u64 {
        self.store.get_set().disks.iter().map(|disk| disk.parity.get_disk_bytes()).sum()
    }

    /// Returns an upper bound of the age of what this node has yet to cover, or else `uptime`.
    pub fn get_lag(&self, view: &View, uptime: Duration) -> Option<Duration> {
        self.interval.filter(|_| has_parity(view.get_site()))?;
        let time = self.get_covered_time(view).filter(|_| self.uninformed_nodes.lock().is_empty());
        Some(time.map_or(uptime, |time| time.elapsed()))
    }

    /// A node that keeps no parity has nothing to reconcile.
    pub(super) fn get_reconciled_age(&self) -> Option<Duration> {
        match self.interval {
            Some(_) => self.reconciled_time.lock().map(|time| time.elapsed()),
            None => Some(Duration::ZERO),
        }
    }

    /// Returns whether a purge may have left contents uncovered that are older than the lag. The lag
    /// omits those, or it would stand still for as long as purges follow each other.
    pub fn has_gap(&self, view: &View, erased_count: usize) -> bool {
        self.get_lag(view, Duration::ZERO).is_some()
            && (erased_count < self.purged.get_count()
                || self.count_purged_stripes()
                    != self.recovered_stripe_count.load(Ordering::SeqCst))
    }

    pub(super) fn count_purged_stripes(&self) -> u64 {
        self.store.get_set().disks.iter().map(|disk| disk.parity.get_purged_stripe_count()).sum()
    }

    fn get_covered_time(&self, view: &View) -> Option<Instant> {
        let coverage = self.coverage.lock();
        let (CoveredTime { time, loss_digest, nodes, overrides }, site) =
            (coverage.as_ref()?, view.get_site());
        let is_intact = nodes.iter().all(|node| site.nodes.contains(node))
            && site.overrides == *overrides
            && *loss_digest == self.compute_loss_digest();
        is_intact.then_some(*time)
    }

    pub(super) fn set_covered_time(&self, view: &View, time: Instant, loss_digest: u64) {
        let site = view.get_site();
        let (nodes, overrides) = (site.nodes.clone(), site.overrides.clone());
        let coverage = CoveredTime { time, loss_digest, nodes, overrides };
        *self.coverage.lock() = has_parity(site).then_some(coverage);
    }

    /// Makes the covered time depend on the nodes of `view`, or ends it if it no longer holds.
    pub(super) fn renew_covered_time(&self, view: &View) {
        let loss_digest = self.compute_loss_digest();
        match self.get_covered_time(view) {
            Some(time) => self.set_covered_time(view, time, loss_digest),
            None => *self.coverage.lock() = None,
        }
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
