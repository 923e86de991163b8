//! The bounded queue of contents that this node should hold and lacks, and the tasks that fetch them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltastore_model::{ContentHash, StorageKey, VersionId};
use deltastore_scheduler::JobClass;
use deltastore_store::DamagedBase;
use derive_new::new;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::risk::Risks;
use crate::catalog::CatalogReader;
use crate::content::{ContentId, ContentName, FetchOptions, Fetcher, Holder};
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::parity::ParityRebuild;
use crate::purged_contents::PurgedContents;
use crate::rpc::{Failure, Outcome, Rpc};
use crate::worker::{Worker, WorkerState};

/// One key has one shard, which fetches one batch at a time, so its bases arrive before their deltas.
/// A key with a long history should share its shard with few others.
const SHARD_COUNT: usize = 64;
/// The batches in progress. Each is of the costliest shard: a long history that started late would
/// end alone, with the link nearly idle.
const BATCH_COUNT_MAX: usize = 12;
/// The batches in progress if the further ones are of many tiny contents, which do not fill a link.
pub(crate) const FETCHER_COUNT: usize = 32;
const TINY_CONTENT_BYTES: u64 = 4 << 10;
const TINY_CONTENT_COUNT_MIN: u64 = 256;
/// A queue with an older item is more than the contents of saves in progress.
const BACKLOG_AGE: Duration = Duration::from_secs(1);
/// The cost of a content is its size plus this, so a batch has at most 1,024 of them.
const CONTENT_COST_BYTES: u64 = 64 << 10;
const BATCH_COST_BYTES: u64 = 64 << 20;
/// Gives a save that is still delivering a content the time to finish.
const INITIAL_DELAY: Duration = Duration::from_millis(200);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(10);
/// The failed fetches of a damaged base after which its dependants are fetched without it.
const BASE_FAILURE_COUNT_MAX: u32 = 3;
pub(super) const REVIEW_FAILURE_COUNT: u32 = 7;
/// How long a dependant waits for its damaged or lost base to be queued.
const BASE_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
struct Item {
    name: ContentName,
    /// The partition and id of the parent, whose hash is looked up when the item is fetched.
    parent: Option<(deltastore_model::Partition, VersionId)>,
    queue_time: Instant,
    /// When the content was first queued, which a review of the queue does not change.
    missing_time: Instant,
    due_time: Instant,
    failure_count: u32,
    /// After a fetch that found the node full: the free space that another one waits for.
    free_bytes_min: u64,
}

impl Item {
    fn compute_cost(&self) -> u64 {
        self.name.content.size.min(BATCH_COST_BYTES) + CONTENT_COST_BYTES
    }
}

#[derive(Default)]
struct Shard {
    /// By order of arrival.
    items: BTreeMap<u64, Item>,
    /// The sum of the costs of `items`.
    cost_bytes: u64,
    /// No item is due before this.
    due_time: Option<Instant>,
    is_fetching: bool,
}

#[derive(Default)]
struct Queue {
    /// Those that have items or a batch in progress, by index.
    shards: BTreeMap<usize, Shard>,
    ids: BTreeSet<ContentId>,
    /// The number and the `missing_time` of each content that a review has removed, and that may return.
    reviewed: BTreeMap<ContentId, (u64, Instant)>,
    next_number: u64,
    risks: Option<Arc<Risks>>,
}

fn get_shard_index(key: StorageKey) -> usize {
    usize::from(key.0[7]) % SHARD_COUNT
}

type Batch = Vec<(u64, Item)>;

#[derive(Default)]
pub(crate) struct MissingContents {
    queue: Mutex<Queue>,
    trigger: Notify,
    fetched_count: AtomicU64,
    fetched_bytes: AtomicU64,
    /// The time since which the queue has not been empty, and `fetched_count` at that time.
    busy_since: Mutex<Option<(Instant, u64)>>,
}

impl MissingContents {
    pub(super) fn add_content(
        &self,
        name: ContentName,
        parent: Option<(deltastore_model::Partition, VersionId)>,
    ) {
        let (now, mut queue) = (Instant::now(), self.queue.lock());
        if queue.ids.is_empty() {
            *self.busy_since.lock() = Some((now, self.fetched_count.load(Ordering::Relaxed)));
        }
        if queue.ids.insert(name.get_id()) {
            let (reviewed, due_time) = (queue.reviewed.remove(&name.get_id()), now + INITIAL_DELAY);
            let (number, missing_time) = reviewed.unwrap_or((queue.next_number, now));
            queue.next_number += 1;
            let item = Item {
                name,
                parent,
                queue_time: now,
                missing_time,
                due_time,
                failure_count: 0,
                free_bytes_min: 0,
            };
            let shard = queue.shards.entry(get_shard_index(name.key)).or_default();
            shard.cost_bytes += item.compute_cost();
            shard.due_time = shard.due_time.min(Some(due_time));
            shard.items.insert(number, item);
            self.trigger.notify_one();
        }
    }

    /// Those that are added again before `end_review` keep their age.
    pub(super) fn remove_contents(&self, ids: &BTreeSet<ContentId>) {
        let queue = &mut *self.queue.lock();
        queue.ids.retain(|id| !ids.contains(id));
        queue.shards.retain(|_, shard| {
            let removed = shard.items.extract_if(.., |_, item| ids.contains(&item.name.get_id()));
            queue.reviewed.extend(
                removed.map(|(number, item)| (item.name.get_id(), (number, item.missing_time))),
            );
            shard.cost_bytes = shard.items.values().map(Item::compute_cost).sum();
            shard.is_fetching || !shard.items.is_empty()
        });
    }

    pub(super) fn end_review(&self) {
        self.queue.lock().reviewed.clear();
    }

    /// Returns the contents whose fetch has failed at least `failure_count` times, and not for space.
    pub(super) fn list_failing(&self, failure_count: u32) -> BTreeSet<ContentId> {
        let queue = self.queue.lock();
        let items = queue.shards.values().flat_map(|shard| shard.items.values());
        let failing =
            items.filter(|item| item.failure_count >= failure_count && item.free_bytes_min == 0);
        failing.map(|item| item.name.get_id()).collect()
    }

    /// Returns the contents to review, if a fetch has failed `failure_count` times. Those that were
    /// queued later are included, so that they do not wait for the next, doubled count.
    pub(super) fn select_for_review(&self, failure_count: u32) -> Option<BTreeSet<ContentId>> {
        let is_due = !self.list_failing(failure_count).is_empty();
        is_due.then(|| self.list_failing(REVIEW_FAILURE_COUNT))
    }

    pub fn contains_key(&self, key: StorageKey) -> bool {
        let ids = (key, ContentHash([0; _]))..=(key, ContentHash([u8::MAX; _]));
        self.queue.lock().ids.range(ids).next().is_some()
    }

    /// Returns whether the order of the queue matters.
    pub(super) fn has_backlog(&self) -> bool {
        self.get_length() > BATCH_COUNT_MAX && self.get_oldest_age() >= BACKLOG_AGE
    }

    pub(super) fn get_risks(&self) -> Option<Arc<Risks>> {
        self.queue.lock().risks.clone()
    }

    pub(super) fn set_risks(&self, risks: Option<Arc<Risks>>) {
        self.queue.lock().risks = risks;
    }

    pub fn get_fetched_count(&self) -> u64 {
        self.fetched_count.load(Ordering::Relaxed)
    }

    pub fn get_fetched_bytes(&self) -> u64 {
        self.fetched_bytes.load(Ordering::Relaxed)
    }

    pub fn get_length(&self) -> usize {
        self.queue.lock().ids.len()
    }

    pub fn get_oldest_age(&self) -> Duration {
        let get_age = |shard: &Shard| Some(shard.items.first_key_value()?.1.missing_time.elapsed());
        self.queue.lock().shards.values().filter_map(get_age).max().unwrap_or_default()
    }

    /// Returns the contents fetched per second since the queue was last empty.
    pub fn get_fetch_rate(&self) -> u64 {
        let Some((time, count)) = *self.busy_since.lock() else { return 0 };
        (self.fetched_count.load(Ordering::Relaxed) - count) / time.elapsed().as_secs().max(1)
    }
}

impl Shard {
    fn has_many_tiny_contents(&self) -> bool {
        let count = self.items.len() as u64;
        count >= TINY_CONTENT_COUNT_MIN
            && self.cost_bytes <= count * (CONTENT_COST_BYTES + TINY_CONTENT_BYTES)
    }

    fn select_batch(&mut self, now: Instant, is_selected: impl Fn(StorageKey) -> bool) -> Batch {
        let mut cost_bytes = 0;
        let fits = |(_, item): &(&u64, &Item)| {
            let is_below_target = cost_bytes < BATCH_COST_BYTES;
            cost_bytes += item.compute_cost();
            is_below_target
        };
        let due_items = self
            .items
            .iter()
            .filter(|(_, item)| item.due_time <= now && is_selected(item.name.key));
        let batch: Batch =
            due_items.take_while(fits).map(|(number, item)| (*number, item.clone())).collect();
        if batch.is_empty() {
            self.due_time = self.items.values().map(|item| item.due_time).min();
        }
        batch
    }
}

impl Queue {
    /// Returns a batch of the due items of the highest risk, and the index of its shard: the costliest
    /// that has such items and no batch in progress.
    fn begin_batch(&mut self) -> Option<(usize, Batch)> {
        let now = Instant::now();
        let mut shards: Vec<_> = self.shards.iter_mut().collect();
        let batch_count = shards.iter().filter(|(_, shard)| shard.is_fetching).count();
        shards.retain(|(_, shard)| {
            (!shard.is_fetching && shard.due_time <= Some(now))
                && (batch_count < BATCH_COUNT_MAX || shard.has_many_tiny_contents())
        });
        shards.sort_by_key(|(_, shard)| std::cmp::Reverse(shard.cost_bytes));
        let risks = self.risks.as_deref();
        (0..=risks.map_or(0, |risks| risks.level_max)).rev().find_map(|level| {
            let is_selected = |key| risks.is_none_or(|risks| risks.get_level(key) >= level);
            shards.iter_mut().find_map(|(index, shard)| {
                let batch = shard.select_batch(now, is_selected);
                shard.is_fetching = !batch.is_empty();
                shard.is_fetching.then_some((**index, batch))
            })
        })
    }

    /// `results` tells for the number of each item whether it can leave the queue.
    fn end_batch(&mut self, index: usize, results: Vec<(u64, bool)>) {
        let Some(shard) = self.shards.get_mut(&index) else { return };
        for (number, is_done) in results {
            let Some(item) = shard.items.get_mut(&number) else { continue };
            if is_done {
                self.ids.remove(&item.name.get_id());
                shard.cost_bytes -= item.compute_cost();
                shard.items.remove(&number);
            } else {
                item.failure_count += 1;
                let delay = INITIAL_DELAY * (1 << item.failure_count.min(8));
                item.due_time = Instant::now() + delay.min(RETRY_DELAY_MAX);
            }
        }
        shard.is_fetching = false;
        if shard.items.is_empty() {
            self.shards.remove(&index);
        }
    }
}

/// Fetches the contents of `MissingContents`.
#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub(crate) struct ContentRepair {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    missing: Arc<MissingContents>,
    purged: Arc<PurgedContents>,
    catalog_reader: Arc<CatalogReader>,
    holder: Arc<Holder>,
    fetcher: Arc<Fetcher>,
    parity: Arc<ParityRebuild>,
}

impl ContentRepair {
    /// After a restart, a tombstone may be the only proof that the purge's record has a number.
    fn is_purged(&self, id @ (key, hash): ContentId) -> Outcome<bool> {
        let store = &self.store.data_disk.store;
        Ok(self.purged.is_durable(id)
            || self.purged.contains(id)
                && store.access_store(|store| store.has_tombstone(key, hash))?)
    }

    /// Defers an item, and returns true, if a link of its stored chain is about to be repaired.
    /// That usually repairs the item too. Without that link it would return as a snapshot.
    fn defer_behind_base(&self, number: u64, item: &Item) -> bool {
        let (key, hash) = item.name.get_id();
        let Ok(Some(base)) =
            self.store.access_content((key, hash), |store| store.find_damaged_base(key, hash))
        else {
            return false;
        };
        let mut queue = self.missing.queue.lock();
        let Some(shard) = queue.shards.get_mut(&get_shard_index(key)) else { return false };
        let is_pending_base = |other: &Item| {
            other.name.key == key
                && base == DamagedBase::Stored(other.name.content.hash)
                && other.failure_count < BASE_FAILURE_COUNT_MAX
        };
        let is_deferred = item.queue_time.elapsed() < BASE_QUEUE_TIMEOUT
            || shard.items.values().any(is_pending_base);
        if is_deferred {
            shard
                .items
                .entry(number)
                .and_modify(|item| item.due_time = Instant::now() + INITIAL_DELAY);
        }
        is_deferred
    }

    /// Keeps a full node from transferring a content again and again.
    fn update_required_space(&self, number: u64, item: &Item, failure: &Failure) {
        let (size, reserved_bytes) = (item.name.content.size, self.store.data_disk.free_bytes_min);
        let increased_bytes = self.store.get_set().get_free_bytes() + size.min(reserved_bytes / 16);
        // A transfer may need a temporary file too.
        let sufficient_bytes = size.saturating_mul(2).saturating_add(reserved_bytes);
        let is_full = matches!(failure, Failure::Full(_));
        let free_bytes_min = if is_full { increased_bytes.min(sufficient_bytes) } else { 0 };
        if let Some(shard) =
            self.missing.queue.lock().shards.get_mut(&get_shard_index(item.name.key))
        {
            shard.items.entry(number).and_modify(|item| item.free_bytes_min = free_bytes_min);
        }
    }

    /// Returns for each item whether it can leave the queue.
    async fn fetch_batch(self: &Arc<Self>, batch: Batch) -> Vec<(u64, bool)> {
        let (view, incarnation) = (self.rpc.get_view(), self.holder.get_incarnation());
        let mut results = BTreeMap::from_iter(batch.iter().map(|(number, _)| (*number, true)));
        let keys = Vec::from_iter(BTreeSet::from_iter(batch.iter().map(|(_, item)| item.name.key)));
        let is_absent = |repair: &ContentRepair, (_, item): &(u64, Item)| {
            let id = item.name.get_id();
            Outcome::Ok(!repair.holder.has_content(id) && !repair.is_purged(id)?)
        };
        let Ok(absent) = self.executor.filter_in_steps(self, batch, is_absent).await else {
            return Vec::new();
        };
        let (mut needed, mut foreign, mut guards) = (Vec::new(), Vec::new(), Vec::new());
        let get_free_bytes = || self.store.get_set().get_free_bytes();
        for (number, item) in absent {
            if !view.is_owner(item.name.key) {
                foreign.push((number, item.name.key));
            } else if item.free_bytes_min > 0 && get_free_bytes() < item.free_bytes_min {
                results.insert(number, false);
            } else if self.defer_behind_base(number, &item) {
                results.remove(&number);
            } else if let Some(guard) = self.fetcher.try_begin_insert(item.name.get_id()) {
                // A save would wait for this whole batch; fetching a small content twice costs less.
                guards.extend((!item.name.is_throttled()).then_some(guard));
                needed.push((number, item));
            } else {
                results.insert(number, false);
            }
        }
        let parents: Vec<_> = needed.iter().filter_map(|(_, item)| item.parent).collect();
        let parent_hashes = self.catalog_reader.find_content_hashes(&view, &parents).await;
        let add_parent = |(_, item): &(u64, Item)| {
            let parent = item.parent.and_then(|(_, id)| parent_hashes.get(&id).copied());
            // A damaged content returns as a delta against the base that it had.
            let (key, hash) = item.name.get_id();
            let base =
                self.store.access_content((key, hash), |store| store.get_stored_base(key, hash));
            ContentName { parent: base.ok().flatten().or(parent), ..item.name }
        };
        let mut names = Vec::from_iter(needed.iter().map(add_parent));
        // The descendants of a content that a save is delivering would cross the WAN as snapshots.
        let batch_ids = BTreeSet::from_iter(needed.iter().map(|(_, item)| item.name.get_id()));
        let is_delivered = |id| !batch_ids.contains(&id) && self.fetcher.is_in_flight(id);
        let awaits_parent = |name: &ContentName| {
            !name.is_throttled()
                && name.parent.is_some_and(|parent| is_delivered((name.key, parent)))
        };
        let deferred_keys =
            BTreeSet::from_iter(names.iter().copied().filter(awaits_parent).map(|name| name.key));
        let deferred = needed.extract_if(.., |(_, item)| deferred_keys.contains(&item.name.key));
        results.extend(deferred.map(|(number, _)| (number, false)));
        guards.retain(|guard| !deferred_keys.contains(&guard.get_key()));
        names.retain(|name| !deferred_keys.contains(&name.key));
        let is_exhaustive = needed.iter().any(|(_, item)| item.failure_count > 0);
        let options = FetchOptions { source: None, is_exhaustive, accepts_own_copy: true };
        let rebuilt_ids = self.parity.rebuild_contents(&names, is_exhaustive).await;
        names.retain(|name| !rebuilt_ids.contains(&name.get_id()));
        let mut fetches = self.fetcher.fetch_contents(&names, options).await.into_iter();
        for (number, item) in &needed {
            let outcome = match rebuilt_ids.contains(&item.name.get_id()) {
                true => Ok(()),
                false => fetches.next().expect("each name has an outcome"),
            };
            results.insert(*number, outcome.is_ok());
            if let Err(failure) = &outcome {
                tracing::debug!(hash = %item.name.content.hash, %failure, "a content was not fetched");
                self.update_required_space(*number, item, failure);
            }
            if outcome.is_ok() {
                self.missing.fetched_count.fetch_add(1, Ordering::Relaxed);
                self.missing.fetched_bytes.fetch_add(item.name.content.size, Ordering::Relaxed);
                self.holder.schedule_handoff(item.name.key);
            }
        }
        drop(guards);
        let is_durable = self.store.get_set().sync_keys(&keys).await.is_ok()
            && self.holder.get_incarnation() == incarnation;
        // A new epoch may have returned a key to this node, and found its contents still queued.
        let view = self.rpc.get_view();
        results.extend(foreign.into_iter().map(|(number, key)| (number, !view.is_owner(key))));
        results.into_iter().map(|(number, is_done)| (number, is_done && is_durable)).collect()
    }
}

/// A step fetches one batch of the queue.
#[derive(new)]
pub(crate) struct RepairWorker {
    repair: Arc<ContentRepair>,
}

impl Worker for RepairWorker {
    const NAME: &str = "content_repair";
    const CLASS: JobClass = JobClass::Repair;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let queue = &self.repair.missing.queue;
        let Some((index, batch)) = queue.lock().begin_batch() else { return Ok(WorkerState::Idle) };
        let results = self.repair.fetch_batch(batch).await;
        queue.lock().end_batch(index, results);
        Ok(WorkerState::Busy)
    }

    async fn wait_for_work(&mut self) {
        let missing = &self.repair.missing;
        if missing.get_length() == 0 {
            missing.trigger.notified().await;
        } else {
            sleep(INITIAL_DELAY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::Content;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn content_that_returns_after_a_review_keeps_its_age() {
        let missing = MissingContents::default();
        let [old, new] = [1, 2].map(|byte| ContentName {
            key: StorageKey([0; 8]),
            content: Content { hash: ContentHash([byte; _]), size: 0 },
            parent: None,
        });
        missing.add_content(old, None);
        sleep(Duration::from_secs(40)).await;
        missing.add_content(new, None);
        missing.remove_contents(&[old.get_id()].into());
        missing.add_content(old, None);
        assert_eq!(missing.get_oldest_age(), Duration::from_secs(40));
        missing.remove_contents(&[old.get_id()].into());
        missing.end_review();
        missing.add_content(old, None);
        assert_eq!(missing.get_oldest_age(), Duration::ZERO);
    }

    #[test]
    fn review_includes_the_contents_that_began_to_fail_later() {
        let missing = MissingContents::default();
        let ids = [14, 13, REVIEW_FAILURE_COUNT - 1].map(|failure_count| {
            let content = Content { hash: ContentHash([failure_count as u8; _]), size: 0 };
            let name = ContentName { key: StorageKey([0; 8]), content, parent: None };
            missing.add_content(name, None);
            let mut queue = missing.queue.lock();
            let items = &mut queue.shards.get_mut(&0).unwrap().items;
            items.last_entry().unwrap().get_mut().failure_count = failure_count;
            name.get_id()
        });
        assert_eq!(missing.select_for_review(14), Some([ids[0], ids[1]].into()));
        assert_eq!(missing.select_for_review(28), None);
    }

    #[tokio::test(start_paused = true)]
    async fn batches_are_of_the_costliest_lane_that_is_due_and_has_none_in_progress() {
        let missing = MissingContents::default();
        let mut hashes =
            (0_u32..).map(|index| ContentHash::from(blake3::hash(&index.to_le_bytes())));
        for (shard, count) in [(0, 10), (1, 1500), (2, 1200)] {
            for hash in hashes.by_ref().take(count) {
                let (key, content) = (StorageKey([shard; 8]), Content { hash, size: 0 });
                missing.add_content(ContentName { key, content, parent: None }, None);
            }
        }
        let begin_batch = || missing.queue.lock().begin_batch();
        let end_batch = |(index, batch): (usize, Batch), is_done| {
            let results = batch.iter().map(|(number, _)| (*number, is_done)).collect();
            missing.queue.lock().end_batch(index, results);
        };
        let describe_batch = |(index, batch): &(usize, Batch)| (*index, batch.len());
        assert!(begin_batch().is_none());
        sleep(INITIAL_DELAY).await;
        let batches = [(); 3].map(|()| begin_batch().unwrap());
        assert_eq!(batches.each_ref().map(describe_batch), [(1, 1024), (2, 1024), (0, 10)]);
        assert!(begin_batch().is_none());

        for (batch, is_done) in batches.into_iter().zip([true, true, false]) {
            end_batch(batch, is_done);
        }
        let batches = [(); 2].map(|()| begin_batch().unwrap());
        assert_eq!(batches.each_ref().map(describe_batch), [(1, 476), (2, 176)]);
        assert!(begin_batch().is_none());
        sleep(2 * INITIAL_DELAY).await;
        assert_eq!(begin_batch().as_ref().map(describe_batch), Some((0, 10)));
    }
}
