//! An index in memory of the locks that the unnumbered changes release. Those releases are certain
//! to reach the log, so their locks already count as ended.
//!
//! Changes enter the queue of unnumbered changes in order of their addresses, so each is read once
//! in a session, however long the queue is.

use std::collections::BTreeMap;
use std::io;

use deltastore_model::{
    ChangeId, ContentHash, FilePath, Lock, LockAction, LockRequestId, Partition,
};

use super::Catalog;
use crate::{Result, StoreError};

const SCAN_LENGTH: usize = 1024;
/// The scans of one operation, which may run on an async thread. Its retry continues after them.
const SCAN_COUNT_MAX: usize = 64;

/// The index of one partition.
#[derive(Default)]
pub(super) struct ReleaseIndex {
    session: u64,
    /// The queued changes before this address are indexed.
    next_address: u64,
    /// By `hash_release` and the address of the change, which may have a number by now.
    change_ids: BTreeMap<(ContentHash, u64), ChangeId>,
    /// The length of `change_ids` after the last removal of numbered changes.
    pruned_length: usize,
}

fn hash_release(user: &str, path: &FilePath, grant: LockRequestId) -> ContentHash {
    ContentHash::compute(&[&grant.0, path.get_folded().as_bytes(), b"\0", user.as_bytes()].concat())
}

impl ReleaseIndex {
    fn remove_numbered_changes(&mut self, catalog: &Catalog) -> Result<()> {
        let mut change_ids = BTreeMap::new();
        for (&key, &id) in &self.change_ids {
            if catalog.tables.get_change_number(key.1)?.is_none() {
                change_ids.insert(key, id);
            }
        }
        (self.pruned_length, self.change_ids) = (change_ids.len(), change_ids);
        Ok(())
    }

    fn add_change(&mut self, catalog: &Catalog, address: u64) -> Result<()> {
        let request = catalog.tables.visit_version(address, |v| catalog.read_release(&v))?;
        if let Some(request) = request
            && let LockAction::Release { grants, saved_change: Some(id) } = request.action
        {
            for (path, grant) in grants {
                let hash = hash_release(&request.owner.user, &path, grant);
                self.change_ids.insert((hash, address), id);
            }
        }
        self.next_address = address + 1;
        Ok(())
    }

    fn add_queued_changes(&mut self, catalog: &Catalog, partition: Partition) -> Result<()> {
        if self.change_ids.len() > 2 * self.pruned_length {
            self.remove_numbered_changes(catalog)?;
        }
        for _ in 0..SCAN_COUNT_MAX {
            let addresses =
                catalog.tables.list_queue_from(partition, self.next_address, SCAN_LENGTH)?;
            addresses.iter().try_for_each(|&address| self.add_change(catalog, address))?;
            if addresses.len() < SCAN_LENGTH {
                return Ok(());
            }
        }
        let message = format!("the unnumbered changes of partition={partition} are being indexed");
        Err(StoreError::Io(io::Error::new(io::ErrorKind::ResourceBusy, message)))
    }
}

/// The lookups of one operation, which updates the index of each partition once.
pub(super) struct PendingReleases<'a> {
    catalog: &'a Catalog,
    session: u64,
    updated_partitions: Vec<Partition>,
}

impl<'a> PendingReleases<'a> {
    /// The caller must hold the guard of `session`.
    pub fn new(catalog: &'a Catalog, session: u64) -> Self {
        Self { catalog, session, updated_partitions: Vec::new() }
    }

    /// Returns the first unnumbered change that releases `lock`.
    pub fn find_change(&mut self, lock: &Lock) -> Result<Option<ChangeId>> {
        let (catalog, session) = (self.catalog, self.session);
        let partition = catalog.get_partition(lock.path.get_depot());
        let mut index = catalog.release_indexes[usize::from(partition)].lock();
        // A recovery can discard records, whose addresses are then used again.
        if index.session != session {
            *index = ReleaseIndex { session, ..Default::default() };
        }
        if !self.updated_partitions.contains(&partition) {
            index.add_queued_changes(catalog, partition)?;
            self.updated_partitions.push(partition);
        }
        let hash = hash_release(&lock.owner.user, &lock.path, lock.grant);
        for (&(_, address), &id) in index.change_ids.range((hash, 0)..=(hash, u64::MAX)) {
            if catalog.tables.get_change_number(address)?.is_none() {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Returns whether `lock`, which was read from the table, has not ended. The table is read again,
    /// because the change may have left the queue in between.
    pub fn is_held(&mut self, lock: &Lock) -> Result<bool> {
        Ok(self.find_change(lock)?.is_none() && self.catalog.read_lock(&lock.path)?.is_some())
    }
}
