//! The bounded queue of contents that this node should hold and lacks, and the tasks that fetch them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltastore_model::VersionId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::fetch::FetchOptions;
use super::{ContentId, ContentName};
use crate::durability::StoreKind;
use crate::node::Node;

/// Lanes fetch in parallel. One key has one lane, so its bases arrive before their deltas.
pub(super) const LANE_COUNT: usize = 8;
/// The length at which the follower stops adding to the queue.
pub(super) const QUEUE_LENGTH_MAX: usize = 100_000;
/// The index lookups for a batch occupy a worker thread for about a millisecond.
const BATCH_LENGTH_MAX: usize = 256;
const BATCH_BYTES_TARGET: u64 = 64 << 20;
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

#[derive(Default)]
struct Queue {
    /// By order of arrival.
    items: BTreeMap<u64, Item>,
    ids: BTreeSet<ContentId>,
    next_number: u64,
}

#[derive(Default)]
pub(crate) struct MissingContents {
    lanes: [(Mutex<Queue>, Notify); LANE_COUNT],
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
        if self.get_length() == 0 {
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
    fn select_batch(&self) -> Vec<(u64, Item)> {
        let (now, mut byte_count) = (Instant::now(), 0);
        let fits = |(_, item): &(&u64, &Item)| {
            let is_below_target = byte_count < BATCH_BYTES_TARGET;
            byte_count += item.name.content.size;
            is_below_target
        };
        let due_items = self.items.iter().filter(|(_, item)| item.due_time <= now);
        due_items
            .take(BATCH_LENGTH_MAX)
            .take_while(fits)
            .map(|(number, item)| (*number, item.clone()))
            .collect()
    }

    fn record_result(&mut self, number: u64, is_done: bool) {
        let Some(item) = self.items.get_mut(&number) else { return };
        if is_done {
            self.ids.remove(&item.name.get_id());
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
        let (queue, trigger) = &self.content.missing.lanes[lane];
        loop {
            let (batch, is_empty) = {
                let queue = queue.lock();
                (queue.select_batch(), queue.items.is_empty())
            };
            if is_empty {
                trigger.notified().await;
            } else if batch.is_empty() {
                sleep(INITIAL_DELAY).await;
            } else {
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
        let (mut results, mut needed, mut arrivals) = (Vec::new(), Vec::new(), Vec::new());
        for (number, item) in batch {
            let id = item.name.get_id();
            if self.has_content(id) || !view.is_owner(item.name.key) {
                results.push((number, true));
            } else if let Some(arrival) = self.content.arrivals.try_begin(id) {
                // A save would wait for this whole batch; fetching a small content twice costs less.
                arrivals.extend((!item.name.is_throttled()).then_some(arrival));
                needed.push((number, item));
            } else {
                results.push((number, false));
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
            results.push((*number, outcome.is_ok()));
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
        results.into_iter().map(|(number, is_done)| (number, is_done && is_durable)).collect()
    }
}
