//! Checks a backup without a cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use deltastore_model::api::VersionReference;
use deltastore_model::{StorageKey, Version};
use deltastore_store::StoreError;
use deltastore_system::run_blocking;
use futures::stream::{self, StreamExt, TryStreamExt};
use jiff::Timestamp;
use serde::Serialize;

use crate::directory::{ContentId, DAMAGE_REMEDY, get_content_id};
use crate::{Backup, ReportProgress};

const SCRUB_STEP_BYTES: u64 = 64 << 20;
const CONCURRENT_KEY_COUNT: usize = 8;

#[derive(Debug, Serialize)]
pub struct CheckReport {
    pub time: Timestamp,
    pub version_count: u64,
    pub content_count: u64,
    /// The versions that are not purged, and whose contents are absent or do not rebuild.
    pub damaged_versions: Vec<VersionReference>,
}

impl Backup {
    /// Reads every record, and leaves the damaged ones and their descendants out of the index.
    pub(crate) fn check_catalog(&self) -> Result<()> {
        let mut cursor = Some(0);
        while let Some(start) = cursor {
            match self.catalog.scrub(start, SCRUB_STEP_BYTES) {
                Err(StoreError::Corrupt(_) | StoreError::NeedsRecovery(_)) => {
                    return Ok(self.catalog.recover(rand::random())?);
                }
                result => cursor = result?,
            }
        }
        Ok(())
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
                references.push(VersionReference { path: entry.path.to_string(), id: *id });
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
        let snapshot = self.read_snapshot()?;
        self.check_catalog()?;
        ensure!(
            self.has_all_records(&snapshot),
            "a record of the backup is damaged; {DAMAGE_REMEDY}"
        );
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
        Ok(CheckReport { time: snapshot.time, version_count, content_count, damaged_versions })
    }
}

pub(crate) fn count_user_versions(versions: &[Version]) -> u64 {
    versions.iter().filter(|version| version.entry.path.get_system_name().is_none()).count() as u64
}
