//! Finds the purges that a cluster has recorded since a backup's last run.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use deltastore_client::Client;
use deltastore_model::api::{
    ChangeExportRequest, PurgeDocument, describe_purges, parse_purge_path,
};
use deltastore_model::{ChangeId, ChangeRecord, LogEntry, Name};
use deltastore_store::Applied;

use crate::Backup;
use crate::create::{REQUEST_ID_COUNT_MAX, get_system_partition};
use crate::manifest::read_manifest;
use crate::remote::Remote;

#[derive(Default)]
pub struct LaterPurges {
    /// Those of which the backup had no record, and may hold a content.
    pub purges: Vec<PurgeDocument>,
    /// The silent sites, if only they may have further purges.
    pub missing_sites: Vec<Name>,
}

impl Remote<'_> {
    /// Returns the changes after the backup's log of the system partition, at every site that answers,
    /// and the other sites.
    async fn list_later_changes(&self) -> Result<(BTreeSet<ChangeId>, Vec<Name>)> {
        let (partition, mut ids) = (get_system_partition(), BTreeSet::new());
        let mut head = self.backup.catalog.get_log_head(partition)?;
        loop {
            let page = self.fetch_log_page(partition, head).await?;
            ensure!(!page.is_abandoned, "this site has missed a restore; use another site");
            let entries = page.entries.iter().chain(&page.undecided_entries);
            ids.extend(entries.flat_map(LogEntry::list_change_ids).chain(page.unnumbered_ids));
            head = page.entries.last().map_or(head, LogEntry::compute_head);
            if head.length >= page.head.length {
                return Ok((ids, page.unreachable_sites));
            }
        }
    }

    /// Returns the records of those of the changes `ids` that are purges, and that the backup lacks.
    async fn fetch_purge_records(&self, ids: BTreeSet<ChangeId>) -> Result<Vec<ChangeRecord>> {
        let (partition, mut purges) = (get_system_partition(), Vec::new());
        let mut absent_ids = BTreeSet::new();
        for id in ids.into_iter().map(|id| id.get_version_id(0)) {
            absent_ids.extend(self.backup.catalog.get_version(id)?.is_none().then_some(id));
        }
        while !absent_ids.is_empty() {
            let version_ids = absent_ids.iter().take(REQUEST_ID_COUNT_MAX).copied().collect();
            let request = ChangeExportRequest { partition, version_ids };
            let records: Vec<ChangeRecord> =
                self.fetch_value("/v1/backup/changes", &request).await?;
            for record in records {
                let (id, first) = (record.change.get_id(), &record.change.get_entries()[0]);
                if absent_ids.remove(&id.get_version_id(0))
                    && parse_purge_path(&first.path).is_some()
                {
                    purges.push(record);
                }
            }
        }
        Ok(purges)
    }
}

impl Backup {
    /// Returns only the purges `ids`, unless that is empty. With `copies_records` it stores their
    /// records, as an interrupted run does: the last complete run stays the one that a restore uses.
    /// Fails unless the cluster's history continues the backup.
    pub async fn fetch_later_purges(
        &self,
        client: &Client,
        ids: &[ChangeId],
        copies_records: bool,
    ) -> Result<LaterPurges> {
        let remote = Remote { client, backup: self };
        self.check_stores()?;
        remote.check_history(read_manifest(&self.path)?.snapshot.as_ref()).await?;
        let (mut change_ids, mut missing_sites) = remote.list_later_changes().await?;
        // An acknowledged purge is at two sites.
        if missing_sites.len() < 2 {
            missing_sites.clear();
        }
        change_ids.retain(|id| ids.is_empty() || ids.contains(id));
        let mut versions = Vec::new();
        for record in remote.fetch_purge_records(change_ids).await? {
            let earlier_count = versions.len();
            for index in 0..record.change.get_entries().len() {
                // A purge has no parents, and so inherits no file id.
                let version = record.get_version(index, &Default::default());
                if let Some(id) = parse_purge_path(&version.entry.path)
                    && self.may_hold_bytes(id)?
                {
                    versions.push(version);
                }
            }
            if copies_records && (versions.len() > earlier_count || !ids.is_empty()) {
                let applied = self.catalog.apply_change(&record)?;
                ensure!(!matches!(applied, Applied::MissingParents(_)), "a purge has parents");
            }
        }
        self.catalog.sync()?;
        Ok(LaterPurges { purges: describe_purges(versions), missing_sites })
    }
}
