//! Checks that a cluster's history continues that of a backup, before anything is stored.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use deltastore_model::api::{LogExport, LogExportRequest, parse_purge_path};
use deltastore_model::{ChangeId, HistoryId, LogHead, Partition};
use futures::stream::{self, StreamExt, TryStreamExt};

use crate::create::CONCURRENT_PARTITION_COUNT;
use crate::directory::PARTITIONS;
use crate::manifest::Snapshot;
use crate::remote::Remote;

impl Remote<'_> {
    fn refuse_directory<T>(&self) -> Result<T> {
        bail!(
            "the cluster's history does not continue the backup in directory={:?}: that is of \
             another cluster, or the cluster was restored to another state. Use a new directory",
            self.backup.path
        )
    }

    /// Returns the entries after `head`, if the cluster's log extends the one that ends there.
    pub async fn fetch_log_page(&self, partition: Partition, head: LogHead) -> Result<LogExport> {
        let request = LogExportRequest { partition, start_index: head.length };
        let page: LogExport = self.fetch_value("/v1/backup/log", &request).await?;
        ensure!(
            page.head.length >= head.length || page.unreachable_sites.is_empty(),
            "this site lacks changes that the backup has, and cannot reach sites={}; run the \
             command at another site, or once this one has caught up",
            page.unreachable_sites.join(",")
        );
        if page.entries.first().map_or(page.head, |entry| entry.previous) != head {
            return self.refuse_directory();
        }
        Ok(page)
    }

    fn is_purge(&self, id: ChangeId) -> Result<bool> {
        let version = self.backup.catalog.get_version(id.get_version_id(0))?;
        Ok(version.is_some_and(|version| parse_purge_path(&version.entry.path).is_some()))
    }

    /// Runs `check_partition` for every partition. `previous` is the last complete run.
    pub async fn check_history(&self, previous: Option<&Snapshot>) -> Result<()> {
        let history_id = previous.map(|snapshot| snapshot.history_id);
        stream::iter(PARTITIONS)
            .map(|partition| self.check_partition(partition, history_id))
            .buffer_unordered(CONCURRENT_PARTITION_COUNT)
            .try_collect()
            .await
    }

    /// Fails unless the cluster has the backup's log of `partition`, and its changes without a number.
    ///
    /// Within the history `history_id`, such a change can be absent if it was never acknowledged.
    /// That is harmless, except for a purge.
    async fn check_partition(
        &self,
        partition: Partition,
        history_id: Option<HistoryId>,
    ) -> Result<()> {
        let catalog = &self.backup.catalog;
        let mut head = catalog.get_log_head(partition)?;
        let mut absent_ids =
            BTreeSet::from_iter(catalog.list_unnumbered_changes(partition, None, usize::MAX)?);
        if head.length == 0 && absent_ids.is_empty() {
            return Ok(());
        }
        let page = loop {
            let page = self.fetch_log_page(partition, head).await?;
            let numbered_ids = page.entries.iter().flat_map(|entry| entry.list_change_ids());
            for id in numbered_ids.chain(page.unnumbered_ids.iter().copied()) {
                absent_ids.remove(&id);
            }
            head = page.entries.last().map_or(head, |entry| entry.compute_head());
            if absent_ids.is_empty() || head.length >= page.head.length {
                break page;
            }
        };
        for id in absent_ids {
            if history_id != Some(page.history_id)
                || (page.unreachable_sites.is_empty() && self.is_purge(id)?)
            {
                return self.refuse_directory();
            }
        }
        Ok(())
    }
}
