//! The division of many small transfers into requests to their holders.

use std::collections::BTreeMap;

use deltastore_model::StorageKey;

use crate::routing::Topology;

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
