//! The records of the purges that one machine has made. They can outlive the cluster, so a restore on
//! that machine knows the purges that its backup lacks.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use deltastore_client::{Client, Method};
use deltastore_model::api::{ChangeExportRequest, PurgeDocument, describe_purges};
use deltastore_model::{ChangeId, ChangeRecord, HistoryId, VersionId};
use deltastore_store::Applied;
use serde::{Deserialize, Serialize};

use crate::Backup;
use crate::create::get_system_partition;
use crate::manifest::Snapshot;

/// Names the format of a file: a `PurgeScope`, a list of `ChangeRecord`, and since 0.4.1 the
/// `random_id` of the cluster's layout, in postcard.
const FILE_EXTENSION: &str = "v1";

/// Selects the backups that a purge applies to.
#[derive(Serialize, Deserialize)]
pub struct PurgeScope {
    /// A restore begins another history, which may have undone the purge.
    pub history_id: HistoryId,
    /// The purged versions. Another cluster has the same ids only for imports and equal idempotency keys.
    pub version_ids: Vec<VersionId>,
}

/// Copies the record of the purge `id` from the cluster into `directory`.
pub async fn store_local_purge(
    client: &Client,
    directory: &Path,
    id: ChangeId,
    scope: &PurgeScope,
) -> Result<()> {
    let version_ids = vec![id.get_version_id(0)];
    let request = ChangeExportRequest { partition: get_system_partition(), version_ids };
    let body = Arc::new(postcard::to_stdvec(&request)?);
    let request_line = (Method::POST, "/v1/backup/changes");
    let records = client.call_binary(request_line, body, (directory, Vec::new)).await?;
    let cluster_id = client.get_layout().await?.layout.random_id;
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    let bytes = [postcard::to_stdvec(scope)?, records, postcard::to_stdvec(&cluster_id)?].concat();
    file.write_all(&bytes)?;
    file.as_file().sync_all()?;
    // The same request has the same `id` in every cluster and history.
    let hash = blake3::hash(&bytes).to_hex();
    file.persist(directory.join(format!("{id}-{}.{FILE_EXTENSION}", &hash[..16])))?;
    // Windows and some volumes cannot sync a directory.
    let _ = File::open(directory).and_then(|directory| directory.sync_all());
    Ok(())
}

impl Backup {
    /// Returns the records in the file `path`, if they purge a version of this backup, whose last run is
    /// `snapshot` of the cluster `cluster_id`.
    fn read_local_purge(
        &self,
        path: &Path,
        snapshot: &Snapshot,
        cluster_id: Option<u32>,
        unindexed_ids: &BTreeSet<VersionId>,
    ) -> Result<Vec<ChangeRecord>> {
        let bytes = fs::read(path)?;
        let ((scope, records), rest) =
            postcard::take_from_bytes::<(PurgeScope, Vec<ChangeRecord>)>(&bytes)?;
        let purging_id =
            (!rest.is_empty()).then(|| postcard::from_bytes::<u32>(rest)).transpose()?;
        let is_same_history = snapshot.history_id == scope.history_id;
        // Only a backup after the purge can be of a history that has undone it.
        let precedes =
            |record: &ChangeRecord| snapshot.time.as_microsecond() < record.stamp.time_us as i64;
        let applies = match cluster_id.zip(purging_id) {
            // Another cluster may have rehearsed the purge on a restored copy.
            Some((own_id, id)) => own_id == id && (is_same_history || records.iter().all(precedes)),
            None => is_same_history,
        };
        for id in scope.version_ids.into_iter().filter(|_| applies) {
            if unindexed_ids.contains(&id) || self.catalog.get_version(id)?.is_some() {
                return Ok(records);
            }
        }
        Ok(Vec::new())
    }

    /// Adds the purges in `directory` that the backup lacks, as an interrupted run does, and returns
    /// them. It erases nothing, so a restore can still undo them.
    pub fn add_local_purges(&self, directory: &Path) -> Result<Vec<PurgeDocument>> {
        let entries = match fs::read_dir(directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.with_context(|| format!("cannot read directory={directory:?}"))?,
        };
        let ((snapshot, is_whole), mut versions) = (self.check_snapshot()?, Vec::new());
        let unindexed_ids =
            if is_whole { BTreeSet::new() } else { self.list_unindexed_version_ids()? };
        let cluster_id = self.read_system_copy()?.and_then(|copy| copy.cluster_id);
        for entry in entries {
            let path = entry?.path();
            if path.extension().is_none_or(|extension| extension != FILE_EXTENSION) {
                continue;
            }
            let records = self
                .read_local_purge(&path, &snapshot, cluster_id, &unindexed_ids)
                .with_context(|| {
                    format!(
                        "cannot read the purge in file={path:?}; remove it to restore without it"
                    )
                })?;
            for record in records {
                if self.catalog.get_version(record.change.get_id().get_version_id(0))?.is_none() {
                    let applied = self.catalog.apply_change(&record)?;
                    ensure!(!matches!(applied, Applied::MissingParents(_)), "a purge has parents");
                    let indexes = 0..record.change.get_entries().len();
                    versions.extend(
                        indexes.map(|index| record.get_version(index, &Default::default())),
                    );
                }
            }
        }
        self.catalog.sync()?;
        Ok(describe_purges(versions))
    }
}
