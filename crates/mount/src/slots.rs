//! Fetches by inode number, pending or complete. Concurrent readers share one, and the least recently
//! used are dropped.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use deltastore_client::{Error, Result};
use futures::FutureExt;
use futures::channel::oneshot::{self, Receiver, Sender};
use futures::future::Shared;
use parking_lot::Mutex;

#[derive(Clone)]
pub struct Fetch<T>(Shared<Receiver<Result<T>>>);

impl<T: Clone> Fetch<T> {
    pub async fn wait_for_result(&self) -> Result<T> {
        let abandon = |_| Err(Error::Connection("the fetch was cancelled".into()));
        self.0.clone().await.unwrap_or_else(abandon)
    }
}

struct Slot<T> {
    fetch: Fetch<T>,
    weight: u64,
    start_time: Instant,
    use_time: Instant,
}

struct Table<T> {
    slots: HashMap<u64, Slot<T>>,
    /// The time of the last use, and the number, of each slot.
    order: BTreeSet<(Instant, u64)>,
    total_weight: u64,
}

impl<T> Table<T> {
    fn remove_slot(&mut self, number: u64) -> Option<Slot<T>> {
        let slot = self.slots.remove(&number)?;
        self.order.remove(&(slot.use_time, number));
        self.total_weight -= slot.weight;
        Some(slot)
    }
}

pub struct Slots<T> {
    table: Mutex<Table<T>>,
    total_weight_max: u64,
    /// A fetch that started this long ago is not shared any more.
    lifetime: Duration,
}

impl<T: Clone> Slots<T> {
    pub fn new(total_weight_max: u64, lifetime: Duration) -> Self {
        let table = Table { slots: HashMap::new(), order: BTreeSet::new(), total_weight: 0 };
        Self { table: Mutex::new(table), total_weight_max, lifetime }
    }

    /// Returns the fetch of `number`. If it is new, the caller must send its result.
    pub fn claim_slot(&self, number: u64, weight: u64) -> (Fetch<T>, Option<Sender<Result<T>>>) {
        let (mut table, use_time) = (self.table.lock(), Instant::now());
        let (fetch, start_time, sender) = match table.remove_slot(number) {
            Some(slot) if use_time - slot.start_time < self.lifetime => {
                (slot.fetch, slot.start_time, None)
            }
            _ => {
                let (sender, receiver) = oneshot::channel();
                (Fetch(receiver.shared()), use_time, Some(sender))
            }
        };
        while table.total_weight + weight > self.total_weight_max
            && let Some(&(_, oldest_number)) = table.order.first()
        {
            table.remove_slot(oldest_number);
        }
        table.slots.insert(number, Slot { fetch: fetch.clone(), weight, start_time, use_time });
        table.order.insert((use_time, number));
        table.total_weight += weight;
        (fetch, sender)
    }

    /// Forgets `fetch`, unless another reader has already replaced it.
    pub fn remove_fetch(&self, number: u64, fetch: &Fetch<T>) {
        let mut table = self.table.lock();
        if table.slots.get(&number).is_some_and(|slot| slot.fetch.0.ptr_eq(&fetch.0)) {
            table.remove_slot(number);
        }
    }

    /// Forgets the results that were last used before `time`, and that `is_selected` accepts.
    pub fn remove_idle(&self, time: Instant, is_selected: impl Fn(&T) -> bool) {
        let idle = {
            let table = self.table.lock();
            let numbers = table.order.range(..(time, 0)).map(|&(_, number)| number);
            Vec::from_iter(numbers.map(|number| (number, table.slots[&number].fetch.clone())))
        };
        for (number, fetch) in idle {
            if matches!(fetch.0.peek(), Some(Ok(Ok(value))) if is_selected(value)) {
                self.remove_fetch(number, &fetch);
            }
        }
    }
}
