//! Queueing damaged content for repair, and ending fetches that no version needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltastore_scheduler::JobClass;
use deltastore_store::ContentStore;
use derive_new::new;
use tokio::time::{Instant, sleep};

use super::follower::Follower;
use super::missing::{MissingContents, REVIEW_FAILURE_COUNT};
use crate::audit::Audit;
use crate::content::{ContentId, ContentName};
use crate::disks::{ContentDisks, DiskSet};
use crate::executor::{Executor, Gauge};
use crate::rpc::Outcome;
use crate::terms::Terms;
use crate::worker::{Worker, WorkerState};

const DAMAGE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a damaged content is fetched without knowing whether any version needs it.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);
const REVIEW_INTERVAL: Duration = Duration::from_secs(10);
const DAMAGE_BATCH_LENGTH: usize = 1024;

/// Moves contents into and out of `MissingContents` after damage.
#[derive(new)]
pub(crate) struct DamageRepair {
    executor: Arc<Executor>,
    store: Arc<ContentDisks>,
    missing: Arc<MissingContents>,
    audit: Arc<Audit>,
    terms: Arc<Terms>,
    follower: Arc<Follower>,
    /// Keeps the node pending between the removal of contents and the request for an audit.
    #[new(default)]
    requeue_count: Gauge,
    #[new(default)]
    detected_count: AtomicU64,
}

impl DamageRepair {
    pub fn get_detected_count(&self) -> u64 {
        self.detected_count.load(Ordering::Relaxed)
    }

    pub fn get_requeue_count(&self) -> u64 {
        self.requeue_count.get_sum()
    }

    /// Returns the number of dismissed damaged contents that a version needs, or may need.
    pub fn count_needed_dismissed(&self) -> u64 {
        let is_undecided = self.get_requeue_count() > 0 || self.audit.is_pending();
        let set = self.store.get_set();
        let keys = set.disks.iter().flat_map(|disk| disk.store.list_dismissed_keys());
        keys.filter(|&key| is_undecided || self.missing.contains_key(key)).count() as u64
    }

    /// Rebuilds some contents that were damaged before a restart, and may be intact.
    async fn confirm_damage(&self) {
        for disk in &self.store.get_set().disks {
            let start_time = Instant::now();
            for (key, content) in disk.store.list_unconfirmed_damage(DAMAGE_BATCH_LENGTH) {
                let confirm = move |store: &ContentStore| store.confirm_damage(key, content.hash);
                // After a failure, the content still counts as damaged.
                let _ = disk.store.run_job(false, confirm).await;
                if start_time.elapsed() > DAMAGE_POLL_INTERVAL {
                    break;
                }
            }
        }
    }

    /// Returns whether a rebuild shows that a content is still damaged. A read error may have ended.
    async fn is_still_damaged(&self, (key, hash): ContentId) -> bool {
        let confirm = move |set: &DiskSet| {
            set.confirm_damage(key, hash)?;
            let is_damaged = |store: &ContentStore| {
                Ok(store.has_record(key, hash)? && !store.may_rebuild(key, hash)?)
            };
            Outcome::Ok(set.access_all(is_damaged)?.contains(&true))
        };
        self.executor.run_job(&self.store.get_set(), false, confirm).await.unwrap_or(false)
    }

    /// Queues the dependants of a damaged content that is intact on another disk. They still rely
    /// on the damaged copy, and the catalog does not name those of failed saves.
    async fn queue_dependants(&self, (key, hash): ContentId) -> Outcome<()> {
        let list = move |set: &DiskSet| {
            let is_intact = |hash| set.disks.iter().any(|disk| disk.has_content(key, hash));
            let mut contents = if is_intact(hash) { set.list_contents(key)? } else { Vec::new() };
            contents.retain(|info| !is_intact(info.content.hash));
            Outcome::Ok(contents)
        };
        for info in self.executor.run_job(&self.store.get_set(), false, list).await? {
            let name = ContentName { key, content: info.content, parent: None };
            self.missing.add_content(name, None);
        }
        Ok(())
    }

    /// The content of a failed save may have no other copy, and would be pending forever. The
    /// catalog is read again instead, which queues the content if a version needs it.
    fn dismiss_damage(&self, (key, hash): ContentId) {
        tracing::warn!(%key, %hash, "no copy of a damaged content was found; checking the catalog");
        self.terms.record_possible_loss();
        self.requeue_from_catalog(&[(key, hash)].into());
        self.store.get_set().dismiss_damage(key, hash);
    }

    /// Takes `ids` out of the fetch queue. Those that a version names return to it.
    fn requeue_from_catalog(&self, ids: &BTreeSet<ContentId>) {
        let _pending = self.requeue_count.add_value(1);
        self.missing.remove_contents(ids);
        self.follower.request_rescan();
        self.audit.request_audit();
    }
}

/// A node that does not own damaged content hands it off, and its owner fetches another copy.
#[derive(new)]
pub(crate) struct DamageWorker {
    damage: Arc<DamageRepair>,
    #[new(default)]
    queue_times: BTreeMap<ContentId, Instant>,
}

impl Worker for DamageWorker {
    const NAME: &str = "damage";
    const CLASS: JobClass = JobClass::Repair;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        self.damage.confirm_damage().await;
        let earlier_times = std::mem::take(&mut self.queue_times);
        for (key, content) in self.damage.store.get_set().list_damaged(DAMAGE_BATCH_LENGTH) {
            let name = ContentName { key, content, parent: None };
            let time = earlier_times.get(&name.get_id()).copied().unwrap_or_else(Instant::now);
            let is_new = !earlier_times.contains_key(&name.get_id());
            self.damage.detected_count.fetch_add(is_new.into(), Ordering::Relaxed);
            if time.elapsed() < REPAIR_TIMEOUT || !self.damage.is_still_damaged(name.get_id()).await
            {
                self.queue_times.insert(name.get_id(), time);
                self.damage.missing.add_content(name, None);
            } else {
                self.damage.queue_dependants(name.get_id()).await?;
                self.damage.dismiss_damage(name.get_id());
            }
        }
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        sleep(DAMAGE_POLL_INTERVAL).await;
    }
}

/// A queued content may no longer be needed: recovery may have discarded its damaged copy or
/// its unacknowledged record. The reviews get rarer while they change nothing.
#[derive(new)]
pub(crate) struct FetchReviewWorker {
    damage: Arc<DamageRepair>,
    #[new(value = "REVIEW_FAILURE_COUNT")]
    failure_count: u32,
}

impl Worker for FetchReviewWorker {
    const NAME: &str = "fetch_review";
    const CLASS: JobClass = JobClass::Repair;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let DamageRepair { audit, missing, .. } = &*self.damage;
        if self.damage.get_requeue_count() == 0 && !audit.is_pending() {
            missing.end_review();
        }
        if let Some(ids) = missing.select_for_review(self.failure_count) {
            self.damage.requeue_from_catalog(&ids);
            self.failure_count = self.failure_count.saturating_mul(2);
        } else if !audit.is_pending() && missing.get_length() == 0 {
            self.failure_count = REVIEW_FAILURE_COUNT;
        }
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        sleep(REVIEW_INTERVAL).await;
    }
}
