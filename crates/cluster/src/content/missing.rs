//! The bounded queue of contents that this node should hold and lacks, and the tasks that fetch them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltastore_model::VersionId;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};

use super::fetch::FetchOptions;
use super::{ContentId, ContentName};
use crate::durability::StoreKind;
use crate::node::Node;

/// Lanes fetch in parallel. One key has one lane, so its bases arrive before their deltas, and a
/// key with a long history should share its lane with few others.
pub(super) const LANE_COUNT: usize = 32;
/// The lanes that may fetch large contents at a time, which bounds their buffers.
const LARGE_BATCH_COUNT_MAX: usize = 8;
/// The length at which the follower stops adding to the queue.
pub(super) const QUEUE_LENGTH_MAX: usize = 100_000;
/// The cost of a content is its size plus this, so a batch has at most 1,024 of them.
const CONTENT_COST_BYTES: u64 = 64 << 10;
const BATCH_COST_BYTES_MIN: u64 = 4 << 20;
const BATCH_COST_BYTES_MAX: u64 = 64 << 20;
/// The cost of the batches of all lanes. Each lane's share is its share of the queued cost, so that
/// they end together; otherwise the longest would end alone, with the link nearly idle.
const WINDOW_COST_BYTES: u64 = 384 << 20;
/// Gives a save that is still delivering a content the time to finish.
const INITIAL_DELAY: Duration = Duration::from_millis(200);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(10);

#[derive(Clone)]
struct Item {
    name: ContentName,
    /// The partition and id of the parent, whose hash is looked up when the item is fetched.
    parent: Option<(deltastore_model::Partition, VersionId)>,
    queue_time: Instant,
    due_time: Instant,
    failure_count: u32,
}

impl Item {
    fn compute_cost(&self) -> u64 {
        self.name.content.size.min(BATCH_COST_BYTES_MAX) + CONTENT_COST_BYTES
    }
}

#[derive(Default)]
struct Queue {
    /// By order of arrival.
    items: BTreeMap<u64, Item>,
    ids: BTreeSet<ContentId>,
    next_number: u64,
    /// The sum of the costs of `items`.
    cost_bytes: u64,
}

struct LargeBatches(Semaphore);

impl Default for LargeBatches {
    fn default() -> Self {
        Self(Semaphore::new(LARGE_BATCH_COUNT_MAX))
    }
}

#[derive(Default)]
pub(crate) struct MissingContents {
    lanes: [(Mutex<Queue>, Notify); LANE_COUNT],
    large_batches: LargeBatches,
    pub fetched_count: AtomicU64,
    pub fetched_bytes: AtomicU64,
    /// The time since which the queue has not been empty, and `fetched_count` at that time.
    busy_since: Mutex<Option<(Instant, u64)>>,
}

impl MissingContents {
    pub(super) fn add_content(
        &self,
        name: ContentName,
        parent: Option<(deltastore_model::Partition, VersionId)>,
    ) {
        let now = Instant::now();
        if self.lanes.iter().all(|(queue, _)| queue.lock().items.is_empty()) {
            *self.busy_since.lock() = Some((now, self.fetched_count.load(Ordering::Relaxed)));
        }
        let (queue, trigger) = self.get_lane(name.get_id());
        let mut queue = queue.lock();
        if queue.ids.insert(name.get_id()) {
            let number = queue.next_number;
            let item = Item {
                name,
                parent,
                queue_time: now,
                due_time: now + INITIAL_DELAY,
                failure_count: 0,
            };
            queue.cost_bytes += item.compute_cost();
            queue.items.insert(number, item);
            queue.next_number += 1;
            trigger.notify_one();
        }
    }

    fn get_lane(&self, (key, _): ContentId) -> &(Mutex<Queue>, Notify) {
        &self.lanes[usize::from(key.0[7]) % LANE_COUNT]
    }

    pub(super) fn remove_contents(&self, ids: &BTreeSet<ContentId>) {
        for (queue, _) in &self.lanes {
            let mut queue = queue.lock();
            queue.ids.retain(|id| !ids.contains(id));
            queue.items.retain(|_, item| !ids.contains(&item.name.get_id()));
            queue.cost_bytes = queue.items.values().map(Item::compute_cost).sum();
        }
    }

    /// Returns the contents whose fetch has failed at least `failure_count` times.
    pub(super) fn list_failing(&self, failure_count: u32) -> BTreeSet<ContentId> {
        let mut ids = BTreeSet::new();
        for (queue, _) in &self.lanes {
            let queue = queue.lock();
            let failing = queue.items.values().filter(|item| item.failure_count >= failure_count);
            ids.extend(failing.map(|item| item.name.get_id()));
        }
        ids
    }

    pub fn get_length(&self) -> usize {
        self.lanes.iter().map(|(queue, _)| queue.lock().items.len()).sum()
    }

    pub fn get_oldest_age(&self) -> Duration {
        let get_age = |(queue, _): &(Mutex<Queue>, _)| {
            Some(queue.lock().items.first_key_value()?.1.queue_time.elapsed())
        };
        self.lanes.iter().filter_map(get_age).max().unwrap_or_default()
    }

    /// Returns the contents fetched per second since the queue was last empty.
    pub fn get_fetch_rate(&self) -> u64 {
        let Some((time, count)) = *self.busy_since.lock() else { return 0 };
        (self.fetched_count.load(Ordering::Relaxed) - count) / time.elapsed().as_secs().max(1)
    }
}

impl Queue {
    /// `total_cost_bytes` is the cost that is queued in all lanes.
    fn select_batch(&self, total_cost_bytes: u64) -> Vec<(u64, Item)> {
        let share = self.cost_bytes as f64 / total_cost_bytes.max(1) as f64;
        let target_bytes = ((share * WINDOW_COST_BYTES as f64) as u64)
            .clamp(BATCH_COST_BYTES_MIN, BATCH_COST_BYTES_MAX);
        let (now, mut cost_bytes) = (Instant::now(), 0);
        let fits = |(_, item): &(&u64, &Item)| {
            let is_below_target = cost_bytes < target_bytes;
            cost_bytes += item.compute_cost();
            is_below_target
        };
        let due_items = self.items.iter().filter(|(_, item)| item.due_time <= now);
        due_items.take_while(fits).map(|(number, item)| (*number, item.clone())).collect()
    }

    fn record_result(&mut self, number: u64, is_done: bool) {
        let Some(item) = self.items.get_mut(&number) else { return };
        if is_done {
            self.ids.remove(&item.name.get_id());
            self.cost_bytes -= item.compute_cost();
            self.items.remove(&number);
        } else {
            item.failure_count += 1;
            let delay = INITIAL_DELAY * (1 << item.failure_count.min(8));
            item.due_time = Instant::now() + delay.min(RETRY_DELAY_MAX);
        }
    }
}

impl Node {
    pub(super) async fn fetch_missing_contents(self: Arc<Self>, lane: usize) {
        let MissingContents { lanes, large_batches, .. } = &self.content.missing;
        let (queue, trigger) = &lanes[lane];
        loop {
            let total_cost_bytes = lanes.iter().map(|(queue, _)| queue.lock().cost_bytes).sum();
            let (batch, is_empty) = {
                let queue = queue.lock();
                (queue.select_batch(total_cost_bytes), queue.items.is_empty())
            };
            if is_empty {
                trigger.notified().await;
            } else if batch.is_empty() {
                sleep(INITIAL_DELAY).await;
            } else {
                let is_large = batch.iter().any(|(_, item)| !item.name.is_throttled());
                let _permit = if is_large { Some(large_batches.0.acquire().await) } else { None };
                let results = self.fetch_batch(batch).await;
                let mut queue = queue.lock();
                results
                    .into_iter()
                    .for_each(|(number, is_done)| queue.record_result(number, is_done));
            }
        }
    }

    /// Returns for each item whether it can leave the queue.
    async fn fetch_batch(self: &Arc<Self>, batch: Vec<(u64, Item)>) -> Vec<(u64, bool)> {
        let (view, incarnation) = (self.get_view(), self.content.get_incarnation());
        let mut results = BTreeMap::from_iter(batch.iter().map(|(number, _)| (*number, true)));
        let is_absent =
            |node: &Node, (_, item): &(u64, Item)| Ok(!node.has_content(item.name.get_id()));
        let Ok(absent) = self.filter_in_steps(batch, true, is_absent).await else {
            return Vec::new();
        };
        let (mut needed, mut foreign, mut arrivals) = (Vec::new(), Vec::new(), Vec::new());
        for (number, item) in absent {
            if !view.is_owner(item.name.key) {
                foreign.push((number, item.name.key));
            } else if let Some(arrival) = self.content.arrivals.try_begin(item.name.get_id()) {
                // A save would wait for this whole batch; fetching a small content twice costs less.
                arrivals.extend((!item.name.is_throttled()).then_some(arrival));
                needed.push((number, item));
            } else {
                results.insert(number, false);
            }
        }
        let parents: Vec<_> = needed.iter().filter_map(|(_, item)| item.parent).collect();
        let parent_hashes = self.find_content_hashes(&view, &parents).await;
        let add_parent = |(_, item): &(u64, Item)| {
            let parent = item.parent.and_then(|(_, id)| parent_hashes.get(&id).copied());
            ContentName { parent, ..item.name }
        };
        let names: Vec<_> = needed.iter().map(add_parent).collect();
        let is_exhaustive = needed.iter().any(|(_, item)| item.failure_count > 0);
        let options = FetchOptions { source: None, is_background: true, is_exhaustive };
        for ((number, item), outcome) in
            needed.iter().zip(self.fetch_contents(&names, options).await)
        {
            results.insert(*number, outcome.is_ok());
            if let Err(failure) = &outcome {
                tracing::debug!(hash = %item.name.content.hash, %failure, "a content was not fetched");
            }
            if outcome.is_ok() {
                self.content.missing.fetched_count.fetch_add(1, Ordering::Relaxed);
                self.content
                    .missing
                    .fetched_bytes
                    .fetch_add(item.name.content.size, Ordering::Relaxed);
                self.schedule_handoff(item.name.key);
            }
        }
        drop(arrivals);
        let is_durable = self.sync_store(StoreKind::Content).await.is_ok()
            && self.content.get_incarnation() == incarnation;
        // A new epoch may have returned a key to this node, and found its contents still queued.
        let view = self.get_view();
        results.extend(foreign.into_iter().map(|(number, key)| (number, !view.is_owner(key))));
        results.into_iter().map(|(number, is_done)| (number, is_done && is_durable)).collect()
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::{Content, ContentHash, StorageKey};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn batch_of_a_lane_is_its_share_of_the_window_within_bounds() {
        let missing = MissingContents::default();
        let mut hashes =
            (0_u32..).map(|index| ContentHash::from(blake3::hash(&index.to_le_bytes())));
        for (lane, count) in [(0, 10_890), (1, 1200), (2, 10)] {
            for hash in hashes.by_ref().take(count) {
                let (key, content) = (StorageKey([lane; 8]), Content { hash, size: 0 });
                missing.add_content(ContentName { key, content, parent: None }, None);
            }
        }
        tokio::time::sleep(INITIAL_DELAY).await;
        let count_items = |lane: usize| {
            missing.lanes[lane].0.lock().select_batch(12_100 * CONTENT_COST_BYTES).len()
        };
        assert_eq!([0, 1, 2].map(count_items), [1024, 610, 10]);
    }
}
