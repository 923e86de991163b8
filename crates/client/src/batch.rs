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

/// The uploads of a change within both limits share one request.
const MERGED_BYTES_MAX: u64 = 1 << 20;
const MERGED_ENTRY_COUNT_MAX: usize = 16;

/// Items that one node holds, or passes on.
pub(crate) struct Batch {
    /// The key of an item, which selects the node.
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

/// Returns one batch for the owner of most bytes, if `batches` are few and short. That node reaches the
/// other owners over open connections, sooner than the slowest of the client's handshakes would end.
pub(crate) fn merge_small_batches(mut batches: Vec<Batch>) -> Vec<Batch> {
    let total_bytes = batches.iter().map(|batch| batch.total_bytes).sum();
    let entry_count: usize = batches.iter().map(|batch| batch.indexes.len()).sum();
    if total_bytes <= MERGED_BYTES_MAX
        && entry_count <= MERGED_ENTRY_COUNT_MAX
        && let Some(largest) = batches.iter().max_by_key(|batch| batch.total_bytes)
    {
        let storage_key = largest.storage_key;
        let indexes = batches.drain(..).flat_map(|batch| batch.indexes).collect();
        batches.push(Batch { storage_key, indexes, total_bytes });
    }
    batches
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_few_short_batches_are_merged_at_the_owner_of_most_bytes() {
        let merge = |entry_count: usize, sizes: [u64; 3]| {
            let create_batch = |(total_bytes, number): (u64, usize)| Batch {
                storage_key: StorageKey([number as u8; 8]),
                indexes: Vec::from_iter(number * entry_count..(number + 1) * entry_count),
                total_bytes,
            };
            let batches =
                merge_small_batches(sizes.into_iter().zip(0..).map(create_batch).collect());
            Vec::from_iter(
                batches.iter().map(|batch| (batch.storage_key.0[0], batch.indexes.len())),
            )
        };
        assert_eq!(merge(5, [10, 900_000, 30]), [(1, 15)]);
        assert_eq!(merge(6, [10, 900_000, 30]), [(0, 6), (1, 6), (2, 6)]);
        assert_eq!(merge(1, [10, 900_000, 200_000]), [(0, 1), (1, 1), (2, 1)]);
        assert!(merge_small_batches(Vec::new()).is_empty());
    }
}
