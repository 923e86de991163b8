//! Keeps a cluster that is restored from a damaged backup from giving a lost number to another tree.

use std::collections::BTreeMap;

use anyhow::Result;
use deltastore_model::api::create_purge_prefix;
use deltastore_model::{ChangeNumber, Layout, LogOperation, Partition};

use crate::Backup;
use crate::directory::PARTITIONS;
use crate::manifest::Snapshot;

/// The record of a change has at least its id and its idempotency key.
const CHANGE_RECORD_BYTES_MIN: u64 = 32;

fn compute_partition(depot: &str) -> Partition {
    Layout::compute_partition(depot, PARTITIONS.len())
}

impl Backup {
    /// Returns a bound of the last number in `stored` for each depot whose log is cut.
    fn estimate_last_numbers(&self, stored: &Snapshot) -> Result<BTreeMap<String, ChangeNumber>> {
        let (lengths, mut numbers) = (self.list_log_lengths()?, BTreeMap::new());
        let mut sequences = 0..self.catalog.get_position().sequence;
        let bound = stored.position.sequence / CHANGE_RECORD_BYTES_MIN;
        while let Some(versions) = self.take_versions(&mut sequences)? {
            for depot in versions.iter().map(|version| version.entry.path.get_depot()) {
                let index = usize::from(compute_partition(depot));
                if lengths.get(index) < stored.log_lengths.get(index) {
                    numbers.insert(depot.into(), bound);
                }
            }
        }
        Ok(numbers)
    }

    /// Returns, by partition, the operations that reserve the numbers of `stored` that the logs lack.
    pub(crate) fn plan_reservations(
        &self,
        stored: &Snapshot,
    ) -> Result<BTreeMap<Partition, Vec<LogOperation>>> {
        let stored_numbers = stored.last_numbers.clone();
        let mut numbers = stored_numbers.map_or_else(|| self.estimate_last_numbers(stored), Ok)?;
        // No user reads the system depot by number.
        numbers.remove(create_purge_prefix().get_depot().unwrap_or_default());
        let mut operations = BTreeMap::<_, Vec<_>>::new();
        for (depot, last_number) in numbers {
            let partition = compute_partition(&depot);
            let closed_time_us = stored
                .closed_times
                .get(&partition)
                .and_then(|times| times.get_depot_time_us(&depot).max(times.get_listed_time_us()));
            let time_us = stored.time.as_microsecond().max(closed_time_us.unwrap_or(i64::MIN));
            let operation = LogOperation::Reserve { depot, last_number, time_us };
            operations.entry(partition).or_default().push(operation);
        }
        Ok(operations)
    }
}
