//! The division of many small transfers into requests to their holders.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::StorageKey;
use futures::TryFutureExt;
use parking_lot::Mutex;

use crate::client::check_result_count;
use crate::endpoint::Endpoint;
use crate::failover::Policy;
use crate::routing::{Route, Topology};
use crate::window::{Window, WindowRequest};
use crate::{Client, Result};

/// A batch closes at either limit. They are small, so that reading, sending and the nodes' work
/// overlap, and a few thousand files use every core of the client and of the holders.
const BATCH_BYTES: u64 = 2 << 20;
const BATCH_ENTRY_COUNT: usize = 128;
/// Bounds the memory of the batches in flight.
pub(crate) const CONCURRENT_BATCH_COUNT: usize = 16;

/// Items that one node holds.
pub(crate) struct Batch {
    /// The key of the first item.
    pub storage_key: StorageKey,
    pub indexes: Vec<usize>,
    pub total_bytes: u64,
}

/// Groups `items`, each an index, a storage key and a size, by their owners.
pub(crate) fn plan_batches(
    topology: &Topology,
    items: impl IntoIterator<Item = (usize, StorageKey, u64)>,
) -> Vec<Batch> {
    let mut full_batches = Vec::new();
    let mut open_batches = BTreeMap::new();
    for (index, storage_key, size) in items {
        let owner_index = topology.get_owner_index(storage_key);
        let create_batch = || Batch { storage_key, indexes: Vec::new(), total_bytes: 0 };
        let batch = open_batches.entry(owner_index).or_insert_with(create_batch);
        let is_full =
            batch.total_bytes + size > BATCH_BYTES || batch.indexes.len() == BATCH_ENTRY_COUNT;
        if is_full && !batch.indexes.is_empty() {
            full_batches.push(std::mem::replace(batch, create_batch()));
        }
        batch.indexes.push(index);
        batch.total_bytes += size;
    }
    full_batches.extend(open_batches.into_values());
    full_batches
}

impl Client {
    /// Like `run_attempts` for items of `sizes` that fail independently. `send` gets the indexes of
    /// those that have no final result yet and fit in `window`, and returns one result for each.
    pub(crate) async fn run_batch<T, F: Future<Output = Result<Vec<Result<T>>>>>(
        &self,
        route: Route<'_>,
        window: &Window,
        sizes: &[u64],
        send: impl Fn(Arc<Endpoint>, Vec<usize>) -> F,
    ) -> Vec<Result<T>> {
        let slots = Mutex::new(sizes.iter().map(|_| None).collect::<Vec<Option<Result<T>>>>());
        let request = &WindowRequest::new(window);
        let attempt = |endpoint: Arc<Endpoint>| {
            let (slots, send) = (&slots, &send);
            async move {
                let is_pending = |index: &usize| slots.lock()[*index].is_none();
                let mut indexes: Vec<usize> = (0..sizes.len()).filter(is_pending).collect();
                let mut outcome = Ok(());
                while !indexes.is_empty() {
                    let pending_sizes = Vec::from_iter(indexes.iter().map(|&index| sizes[index]));
                    let send_prefix = |count| {
                        send(endpoint.clone(), indexes[..count].to_vec())
                            .map_ok(move |results| (count, results))
                    };
                    let (count, results) = request.send_items(&pending_sizes, send_prefix).await?;
                    check_result_count(results.len(), count)?;
                    for (index, result) in indexes.drain(..count).zip(results) {
                        match result {
                            Err(error) if error.is_transient() => outcome = Err(error),
                            result => slots.lock()[index] = Some(result),
                        }
                    }
                }
                outcome
            }
        };
        let policy = Policy::for_transfer(sizes.iter().sum());
        let run_attempts = || self.run_attempts(route, policy, &attempt);
        let outcome = request.repeat_while_progressing(self.retry_timeout, run_attempts).await;
        let get_error = || Err(outcome.clone().expect_err("a success leaves no item pending"));
        slots.into_inner().into_iter().map(|slot| slot.unwrap_or_else(get_error)).collect()
    }
}
