//! The queue of the stored changes that have no number.
//!
//! A change has a key in the queue from its record until the entry that numbers it. The changes
//! of format 1, the *backlog*, have none, so that an upgrade rewrites nothing. They are found in
//! the timeline, and come first.

use std::sync::atomic::Ordering;

use deltastore_model::{ChangeId, Partition};
use serde::{Deserialize, Serialize};

use super::tables::Tables;
use super::writer::Writer;
use super::{Catalog, keys};
use crate::Result;
use crate::index::IndexBatch;

const BACKLOG_SCAN_LENGTH: usize = 1024;

/// Where the search for unnumbered changes starts, which spares it the keys of numbered ones.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct QueueCursor {
    /// `u64::MAX` once the whole backlog is numbered.
    backlog_time_us: u64,
    address: u64,
}

impl Writer<'_> {
    /// Ends the backlog at `address`, unless it has ended. Later changes enter the queue.
    pub(super) fn end_backlog(&self, address: u64) -> Result<()> {
        let tables = &self.catalog.tables;
        if tables.backlog_end.load(Ordering::Acquire) == u64::MAX {
            self.flush_timelines()?;
            let mut batch = IndexBatch::default();
            batch.put(keys::BACKLOG_END_KEY, &keys::encode_number(address));
            tables.index.write(batch, 0);
            tables.backlog_end.store(address, Ordering::Release);
        }
        Ok(())
    }
}

impl Tables {
    /// Adds a change to the queue, unless the records of the backlog are being replayed.
    pub(super) fn enqueue_change(
        &self,
        partition: Partition,
        address: u64,
        batch: &mut IndexBatch,
    ) {
        if self.backlog_end.load(Ordering::Acquire) != u64::MAX {
            batch.put(&keys::create_unnumbered_key(partition, address), &[]);
        }
    }

    /// Returns the stamp times and addresses of the first `limit` unnumbered changes of the backlog.
    fn list_backlog(
        &self,
        partition: Partition,
        cursor: QueueCursor,
        limit: usize,
    ) -> Result<Vec<(u64, u64)>> {
        let backlog_end = self.backlog_end.load(Ordering::Acquire);
        let [mut start, end] = [cursor.backlog_time_us, u64::MAX]
            .map(|time_us| keys::create_time_prefix(partition, time_us));
        let mut changes = Vec::new();
        while backlog_end > 0 && start < end {
            let mut rows = self.index.scan(&start, Some(&end), BACKLOG_SCAN_LENGTH)?;
            for (key, _) in &rows {
                let (time_us, address) = self.require(keys::parse_time_key(key))?;
                if address < backlog_end && self.get_change_number(address)?.is_none() {
                    changes.push((time_us, address));
                }
                if changes.len() >= limit {
                    return Ok(changes);
                }
            }
            start = rows.pop().map_or(end.clone(), |(key, _)| key);
            start.push(0);
        }
        Ok(changes)
    }

    fn list_queue(
        &self,
        partition: Partition,
        cursor: QueueCursor,
        limit: usize,
    ) -> Result<Vec<u64>> {
        let [start, end] = [cursor.address, u64::MAX]
            .map(|address| keys::create_unnumbered_key(partition, address));
        let rows = self.index.scan(&start, Some(&end), limit)?;
        rows.iter().map(|(key, _)| self.require(keys::parse_trailing_address(key))).collect()
    }

    /// Returns the first `limit` addresses in the queue that are at least `address`.
    pub(super) fn list_queue_from(
        &self,
        partition: Partition,
        address: u64,
        limit: usize,
    ) -> Result<Vec<u64>> {
        let cursor = self.get_partition_state(partition)?.cursor;
        self.list_queue(
            partition,
            QueueCursor { address: address.max(cursor.address), ..cursor },
            limit,
        )
    }

    /// Moves `cursor` to the first unnumbered change. The caller holds the writer's lock.
    pub(super) fn advance_cursor(
        &self,
        partition: Partition,
        cursor: QueueCursor,
    ) -> Result<QueueCursor> {
        let backlog = self.list_backlog(partition, cursor, 1)?;
        Ok(QueueCursor {
            backlog_time_us: backlog.first().map_or(u64::MAX, |&(time_us, _)| time_us),
            // A restamp puts a change of the backlog into the queue, at its old address.
            address: match backlog.is_empty() {
                true => self.list_queue(partition, cursor, 1)?.pop().unwrap_or(cursor.address),
                false => 0,
            },
        })
    }

    /// Returns the addresses of the first `limit` unnumbered changes. One may appear twice.
    pub(super) fn list_unnumbered(&self, partition: Partition, limit: usize) -> Result<Vec<u64>> {
        let cursor = self.get_partition_state(partition)?.cursor;
        let backlog = self.list_backlog(partition, cursor, limit)?;
        let queue = self.list_queue(partition, cursor, limit.saturating_sub(backlog.len()))?;
        Ok(backlog.into_iter().map(|(_, address)| address).chain(queue).collect())
    }
}

impl Catalog {
    pub fn count_unnumbered_changes(&self, partition: Partition) -> Result<u64> {
        let _session = self.enter_session()?;
        // Read in this order, a concurrent write can only raise the result.
        let numbered_count = self.tables.get_partition_state(partition)?.numbered_count;
        let summary = self.lock_timeline(partition)?.summarize(&self.tables, 0..u64::MAX)?;
        Ok(summary.count.saturating_sub(numbered_count))
    }

    /// Returns whether the change `id` is stored in `partition` and has no number.
    pub fn awaits_number(&self, partition: Partition, id: ChangeId) -> Result<bool> {
        let _session = self.enter_session()?;
        let Some(change) = self.tables.locate_change(id)? else { return Ok(false) };
        Ok(self.get_partition(change.first_path.get_depot()) == partition
            && self.tables.get_change_number(change.address)?.is_none())
    }

    /// Returns those of `ids` that are neither a stored change nor a branch.
    pub fn select_unknown_changes(&self, ids: Vec<ChangeId>) -> Result<Vec<ChangeId>> {
        let (_session, mut unknown_ids) = (self.enter_session()?, Vec::new());
        for id in ids {
            let lookup = self.tables.find_version(id.get_version_id(0), |_| Ok(()))?;
            if lookup.into_option().is_none() && self.tables.find_branch(id).is_none() {
                unknown_ids.push(id);
            }
        }
        Ok(unknown_ids)
    }

    /// Returns those of the first `limit` unnumbered changes that are in `depot`, if one is given.
    pub fn list_unnumbered_changes(
        &self,
        partition: Partition,
        depot: Option<&str>,
        limit: usize,
    ) -> Result<Vec<ChangeId>> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let mut ids = Vec::new();
        for address in tables.list_unnumbered(partition, limit)? {
            ids.extend(tables.visit_version(address, |version| {
                let path = tables.require(version.entry.parse_path())?;
                let is_selected = depot.is_none_or(|depot| depot == path.get_depot());
                Ok(is_selected.then_some(version.header.id))
            })?);
        }
        Ok(ids)
    }
}
