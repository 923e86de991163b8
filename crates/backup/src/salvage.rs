//! Builds, from a damaged catalog, a temporary one with all that remains of the last complete run.
//!
//! The damaged one stays as it is, so that `backup create --repair` can still continue its logs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use deltastore_model::api::parse_purge_path;
use deltastore_model::{ChangeId, LockAction, LogEntry, LogOperation, Partition, VersionId};
use deltastore_runtime::SystemDisk;
use deltastore_store::{Applied, AppliedEntry, Catalog, CatalogOptions, IntactRecord};

use crate::Backup;
use crate::later_branches::{append_to_log, restore_later_branches};
use crate::manifest::{Snapshot, read_manifest};

/// The intact entries that follow a lost change or entry, with their sequences, by partition and index.
pub(crate) type UnappliedEntries = BTreeMap<(Partition, u64), (u64, LogEntry)>;

/// What `Backup::copy_intact_records` leaves to the next step.
pub(crate) struct Remainder {
    /// The sequence of the damaged catalog at which the last complete run ends.
    pub run_end: u64,
    pub entries: UnappliedEntries,
}

/// Bounds the memory of the index of `catalog`.
pub(crate) fn maintain_catalog(catalog: &Catalog) -> Result<()> {
    while catalog.maintain()? {}
    Ok(())
}

/// Returns the lock operations of `entries`, which continue the logs of `target`. After a lost entry it
/// omits the acquisitions, because that entry may have made the log refuse them.
fn list_later_locks(
    target: &Catalog,
    entries: &UnappliedEntries,
) -> Result<BTreeMap<Partition, Vec<LogOperation>>> {
    let (mut operations, mut entry_counts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (&(partition, index), (_, entry)) in entries {
        let entry_count = entry_counts.entry(partition).or_insert(0);
        let follows_gap = index > target.get_log_head(partition)?.length + *entry_count;
        *entry_count += 1;
        let locks = entry.operations.iter().filter(|operation| {
            matches!(operation, LogOperation::Lock { request, .. }
                if !follows_gap || !matches!(request.action, LockAction::Acquire(_)))
        });
        operations.entry(partition).or_default().extend(locks.cloned());
    }
    Ok(operations)
}

impl Backup {
    /// Copies the changes that hold `ids` to `target`, after those of their parents.
    fn copy_ancestry(&self, target: &Catalog, mut ids: Vec<VersionId>) -> Result<()> {
        let mut visited_ids = BTreeSet::new();
        while let Some(id) = ids.pop() {
            if let Some(record) = self.catalog.get_change(id)?
                && let Applied::MissingParents(parents) = target.apply_change(&record)?
                && visited_ids.insert(id)
            {
                ids.push(id);
                ids.extend(parents);
            }
        }
        Ok(())
    }

    /// Copies the records of the run `stored` to `target`. Of later ones it copies the purges, those in
    /// `system_ids`, and those that an interrupted repair has fetched again for the logs of `stored`.
    fn copy_intact_records(
        &self,
        target: &Catalog,
        stored: Option<&Snapshot>,
        system_ids: &BTreeSet<ChangeId>,
    ) -> Result<Remainder> {
        let mut run_end = stored.map_or(u64::MAX, |stored| stored.position.sequence);
        let (mut entries, mut is_in_last_session) = (UnappliedEntries::new(), false);
        self.catalog.scan_intact_records(|sequence, record| {
            match record {
                IntactRecord::Session(session) => {
                    // After a truncation of the log, later records have sequences of the run.
                    run_end = if is_in_last_session { run_end.min(sequence) } else { run_end };
                    is_in_last_session = stored.is_some_and(|run| run.position.session == session);
                }
                IntactRecord::Metadata { name, value } => target.put_metadata(&name, &value)?,
                IntactRecord::Change(record) => {
                    if sequence < run_end
                        || system_ids.contains(&record.change.get_id())
                        || parse_purge_path(&record.change.get_entries()[0].path).is_some()
                    {
                        target.apply_change(&record)?;
                    }
                }
                IntactRecord::LogEntry(partition, entry) => {
                    let index = entry.previous.length;
                    let get_length =
                        |run: &Snapshot| run.log_lengths.get(usize::from(partition)).copied();
                    if stored.is_some_and(|run| Some(index) >= get_length(run)) {
                        return Ok(());
                    }
                    if sequence >= run_end {
                        let ids = entry.list_change_ids().map(|id| id.get_version_id(0));
                        self.copy_ancestry(target, ids.collect())?;
                    }
                    if target.apply_log_entry(partition, &entry)? == AppliedEntry::Stored {
                        entries.remove(&(partition, index));
                    } else {
                        entries.entry((partition, index)).or_insert((sequence, entry));
                    }
                }
            }
            maintain_catalog(target)
        })?;
        Ok(Remainder { run_end, entries })
    }

    /// Returns the intact versions that the index omits, because they depend on a damaged record.
    pub(crate) fn list_unindexed_version_ids(&self) -> Result<BTreeSet<VersionId>> {
        let mut ids = BTreeSet::new();
        self.catalog.scan_intact_records(|_, record| {
            if let IntactRecord::Change(record) = record
                && self.catalog.get_stamp(record.change.get_id())?.is_none()
            {
                let indexes = 0..record.change.get_entries().len();
                ids.extend(indexes.map(|index| record.change.get_id().get_version_id(index)));
            }
            anyhow::Ok(())
        })?;
        Ok(ids)
    }

    /// Returns a backup with the contents of this one, whose catalog has every intact record of the last
    /// complete run that descends from no damaged change, and every purge. Also returns the destinations
    /// of the intact branches that it omits, because their sources are uncertain.
    pub(crate) fn salvage_records(&self) -> Result<(Arc<Self>, Vec<String>)> {
        let manifest = read_manifest(&self.path)?;
        // Without a checksum, the manifest may be what is damaged.
        let stored = manifest.snapshot.filter(|_| manifest.checksum.is_some());
        let copy = self.read_system_copy()?;
        let system_ids = BTreeSet::from_iter(copy.iter().flat_map(|copy| copy.list_change_ids()));
        let build = || {
            let directory = tempfile::Builder::new().prefix("deltastore-catalog-").tempdir()?;
            let disk = Arc::new(SystemDisk::open_backup(directory.path())?);
            let catalog = Catalog::open(disk, CatalogOptions::default(), rand::random())?;
            let remainder = self.copy_intact_records(&catalog, stored.as_ref(), &system_ids)?;
            let mut dropped_branches = Vec::new();
            if let Some(stored) = &stored {
                let locks = list_later_locks(&catalog, &remainder.entries)?;
                let reservations = self.plan_reservations(stored)?;
                dropped_branches = restore_later_branches(
                    &self.catalog,
                    &catalog,
                    &remainder,
                    stored,
                    reservations,
                )?;
                for (partition, operations) in locks {
                    append_to_log(&catalog, partition, &operations)?;
                }
            }
            anyhow::Ok((catalog, directory, dropped_branches))
        };
        let (catalog, directory, dropped_branches) = build().with_context(|| {
            let parent = std::env::temp_dir();
            format!("cannot copy the intact records of the backup to directory={parent:?}")
        })?;
        let backup = Self {
            path: self.path.clone(),
            disk: self.disk.clone(),
            catalog,
            contents: self.contents.clone(),
            _catalog_directory: Some(directory),
        };
        Ok((Arc::new(backup), dropped_branches))
    }
}
