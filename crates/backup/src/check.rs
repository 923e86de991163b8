//! Checks a backup without a cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use deltastore_model::api::VersionReference;
use deltastore_model::{LogEntry, Name, StorageKey, Version};
use deltastore_store::StoreError;
use deltastore_system::run_blocking;
use futures::stream::{self, StreamExt, TryStreamExt};
use jiff::Timestamp;
use serde::Serialize;

use crate::directory::{ContentId, DAMAGE_REMEDY, PARTITIONS, get_content_id};
use crate::manifest::{Snapshot, read_manifest, repair_manifest};
use crate::{Backup, ReportProgress};

const SCRUB_STEP_BYTES: u64 = 64 << 20;
const LOG_PAGE_BYTES: usize = 1 << 20;
const CONCURRENT_KEY_COUNT: usize = 8;

#[derive(Debug, Serialize)]
pub struct CheckReport {
    pub time: Timestamp,
    /// The sites that did not answer the last run, if it lacks the saves that only they hold.
    pub missing_sites: BTreeSet<Name>,
    pub version_count: u64,
    pub content_count: u64,
    /// The versions that are not purged, and whose contents are absent or do not rebuild.
    pub damaged_versions: Vec<VersionReference>,
}

/// Runs a whole cycle of `scrub`, and returns whether it met no damage.
fn is_scrub_clean(scrub: impl Fn(u64, u64) -> Result<Option<u64>, StoreError>) -> Result<bool> {
    let mut cursor = Some(0);
    while let Some(start) = cursor {
        match scrub(start, SCRUB_STEP_BYTES) {
            Err(StoreError::Corrupt(_) | StoreError::NeedsRecovery(_)) => return Ok(false),
            result => cursor = result?,
        }
    }
    Ok(true)
}

/// Returns whether `check_stores` may remove the cause of `error`.
pub(crate) fn needs_recovery(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(StoreError::NeedsRecovery(_)))
}

impl Backup {
    /// Reads every record of the catalog and both indexes. It rebuilds a damaged index, and leaves
    /// damaged records and their descendants out of it.
    pub fn check_stores(&self) -> Result<()> {
        if !is_scrub_clean(|cursor, byte_budget| self.catalog.scrub(cursor, byte_budget))? {
            self.catalog.recover(rand::random())?;
        }
        if !is_scrub_clean(|cursor, byte_budget| self.contents.scrub_index(cursor, byte_budget))? {
            self.contents.recover()?;
        }
        Ok(())
    }

    /// Runs `operation`, and again after `check_stores` if it has met a damaged index.
    pub fn run_with_recovery<T>(&self, mut operation: impl FnMut() -> Result<T>) -> Result<T> {
        match operation() {
            Err(error) if needs_recovery(&error) => self.check_stores().and_then(|()| operation()),
            result => result,
        }
    }

    /// Returns the last complete run, and whether the catalog has all its records. If it has not,
    /// the result covers every record that remains.
    pub(crate) fn check_snapshot(&self) -> Result<(Snapshot, bool)> {
        let (path, manifest) = (&self.path, read_manifest(&self.path)?);
        let mut snapshot = manifest.snapshot.with_context(|| {
            format!("the backup in directory={path:?} is incomplete; run `backup create` again")
        })?;
        self.check_stores()?;
        let is_whole = self.catalog.resolve_position(snapshot.position)
            == snapshot.position.sequence
            && (manifest.checksum.is_some() || self.match_unchecked_snapshot(&mut snapshot)?);
        if !is_whole {
            snapshot.position = self.catalog.get_position();
            snapshot.log_lengths = self.list_log_lengths()?;
        }
        Ok((snapshot, is_whole))
    }

    /// Compares a snapshot that has no checksum with the catalog, and returns whether they agree.
    fn match_unchecked_snapshot(&self, snapshot: &mut Snapshot) -> Result<bool> {
        let mut sequences = 0..self.catalog.get_position().sequence;
        let mut covered_sequences = 0..snapshot.position.sequence;
        let (mut covered_count, mut later_ids) = (0, BTreeSet::new());
        while let Some(versions) = self.take_versions(&mut covered_sequences)? {
            covered_count += versions.len();
        }
        while let Some(versions) = self.take_versions(&mut sequences)? {
            later_ids.extend(versions.iter().skip(covered_count).map(|version| version.change_id));
            covered_count = covered_count.saturating_sub(versions.len());
        }
        let lengths = self.list_log_lengths()?;
        if later_ids.is_empty() {
            (snapshot.position, snapshot.log_lengths) = (self.catalog.get_position(), lengths);
            return Ok(true);
        }
        if snapshot.log_lengths.len() != lengths.len() {
            return Ok(false);
        }
        for (partition, &length) in PARTITIONS.zip(&snapshot.log_lengths) {
            let mut index = 0;
            while index < length {
                let entries = self.catalog.list_log_entries(partition, index, LOG_PAGE_BYTES)?;
                let covered = entries.iter().filter(|entry| entry.previous.length < length);
                let mut ids = covered.flat_map(LogEntry::list_change_ids);
                if entries.is_empty() || ids.any(|id| later_ids.contains(&id)) {
                    return Ok(false);
                }
                index += entries.len() as u64;
            }
        }
        Ok(true)
    }

    /// Returns those of `versions` whose contents are absent or in `damaged_ids`, and not purged.
    pub(crate) fn find_damaged_versions(
        &self,
        versions: &[Version],
        damaged_ids: &BTreeSet<ContentId>,
        purged_ids: &BTreeSet<ContentId>,
    ) -> Result<Vec<VersionReference>> {
        let mut references = Vec::new();
        for Version { id, entry, .. } in versions {
            if let Some(content_id) = get_content_id(entry).filter(|id| !purged_ids.contains(id))
                && (damaged_ids.contains(&content_id) || !self.has_content(content_id)?)
            {
                references
                    .push(VersionReference { path: entry.get_target().0.to_string(), id: *id });
            }
        }
        Ok(references)
    }

    /// Returns the contents of `key` that do not rebuild to their hashes.
    fn verify_key(&self, key: StorageKey) -> Result<Vec<ContentId>> {
        let mut damaged_ids = Vec::new();
        for hash in self.contents.list_contents(key)?.iter().map(|info| info.content.hash) {
            match self.contents.verify(key, hash) {
                Err(StoreError::Corrupt(_)) => damaged_ids.push((key, hash)),
                result => _ = result?,
            }
        }
        Ok(damaged_ids)
    }

    /// Checks every record, and rebuilds every content from the disk.
    pub async fn check_files(self: &Arc<Self>, report: ReportProgress<'_>) -> Result<CheckReport> {
        let (snapshot, is_whole) = self.check_snapshot()?;
        ensure!(is_whole, "a record of the backup is damaged; {DAMAGE_REMEDY}");
        repair_manifest(&self.path, &*self.disk)?;
        self.repair_system_copy(snapshot.time)?;
        let (mut damaged_ids, mut start, mut key_count) = (BTreeSet::new(), Some(0), 0);
        while start.is_some() {
            let keys = self.take_keys(&mut start)?;
            key_count += keys.len();
            let checks = stream::iter(keys).map(|key| {
                let backup = self.clone();
                run_blocking(move || backup.verify_key(key))
            });
            damaged_ids.extend(checks.buffer_unordered(CONCURRENT_KEY_COUNT).try_concat().await?);
            report(format!("verified the histories of {key_count} files"));
        }
        let purged_ids = self.list_purged_ids(|_| true)?;
        let (mut version_count, mut damaged_versions) = (0, Vec::new());
        let mut sequences = 0..snapshot.position.sequence;
        while let Some(versions) = self.take_versions(&mut sequences)? {
            version_count += count_user_versions(&versions);
            damaged_versions.extend(self.find_damaged_versions(
                &versions,
                &damaged_ids,
                &purged_ids,
            )?);
        }
        let content_count = self.contents.get_statistics().content_count;
        Ok(CheckReport {
            time: snapshot.time,
            missing_sites: snapshot.missing_sites,
            version_count,
            content_count,
            damaged_versions,
        })
    }
}

pub(crate) fn count_user_versions(versions: &[Version]) -> u64 {
    let all = deltastore_model::PathPrefix::default();
    versions.iter().filter(|version| all.matches(&version.entry.path)).count() as u64
}
