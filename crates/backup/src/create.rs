//! Copies what a cluster has and the backup lacks: the records, and then the contents that they name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use deltastore_client::Client;
use deltastore_model::api::{
    AccessReply, ChangeExportRequest, ContentExportRequest, LogExport, VersionReference,
    create_purge_prefix,
};
use deltastore_model::{
    ChangeId, ChangeRecord, ContentHash, ErrorCode, Layout, Name, Partition, StorageKey, Version,
    VersionId,
};
use deltastore_store::{
    Applied, AppliedEntry, ContentInput, Encoded, InsertRequest, LogPosition, StoreError,
};
use deltastore_system::run_blocking;
use futures::stream::{self, StreamExt, TryStreamExt};
use jiff::Timestamp;
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::check::needs_recovery;
use crate::directory::{ContentId, PARTITIONS, get_content_id};
use crate::disk::SKIPPED_PAGE_MARK_NAME;
use crate::manifest::{Snapshot, read_manifest, write_manifest};
use crate::remote::Remote;
use crate::{Backup, ReportProgress};

/// The content store's metadata with the position of the catalog up to which it has every content.
/// The store removes it if it loses records.
const POSITION_NAME: &str = "backup.1";
/// The catalog's metadata that ends a run. It has no value.
const RUN_NAME: &str = "backup-run.1";
pub(crate) const CONCURRENT_REQUEST_COUNT: usize = 16;
/// A page of a log takes three round trips between sites, and most partitions have nothing new.
pub(crate) const CONCURRENT_PARTITION_COUNT: usize = 128;
pub(crate) const REQUEST_ID_COUNT_MAX: usize = 1024;
/// A node can refuse a purged content before its site has the record of the purge.
const PURGE_RECORD_TIMEOUT: Duration = Duration::from_secs(30);
const PURGE_RECORD_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Serialize)]
pub struct CreateReport {
    pub time: Timestamp,
    /// The backup has every save that was acknowledged before `time`, unless only these sites hold it.
    pub missing_sites: BTreeSet<Name>,
    /// Whether it is of a site that has missed a restore, and so lacks every save since that.
    pub is_abandoned: bool,
    pub new_content_count: u64,
    pub content_count: u64,
    pub stored_bytes: u64,
    pub logical_bytes: u64,
    /// The contents that the cluster has purged and the backup still holds.
    pub unerased_count: usize,
    pub unreachable_sites: BTreeSet<Name>,
    /// The versions whose contents are lost, or absent from an abandoned site. The next run asks for them again.
    pub uncopied_versions: Vec<VersionReference>,
}

enum Copied {
    Present,
    Fetched,
    /// The cluster purged it after its records were copied.
    Purged(ContentId),
    Absent(VersionReference),
}

pub(crate) fn get_system_partition() -> Partition {
    Layout::compute_partition(create_purge_prefix().get_depot().unwrap_or(""), PARTITIONS.len())
}

struct Run<'a> {
    backup: &'a Arc<Backup>,
    remote: Remote<'a>,
    /// Whether the contents of earlier runs' versions are checked too.
    repairs: bool,
    /// Whether the directory is new, or its last run read an abandoned site.
    accepts_abandoned_site: bool,
    /// Bounds the memory of the changes that are being copied.
    change_permits: Semaphore,
}

impl Run<'_> {
    /// Copies the changes that hold `ids`, after those of their parents.
    async fn copy_versions(&self, partition: Partition, ids: &[VersionId]) -> Result<()> {
        let catalog = &self.backup.catalog;
        let mut chunks = ids.chunks(REQUEST_ID_COUNT_MAX).peekable();
        while let Some(&chunk) = chunks.peek() {
            let mut version_ids = Vec::new();
            for &id in chunk {
                version_ids.extend(catalog.get_version(id)?.is_none().then_some(id));
            }
            if version_ids.is_empty() {
                chunks.next();
                continue;
            }
            let request = ChangeExportRequest { partition, version_ids };
            let records: Vec<ChangeRecord> =
                self.remote.fetch_value("/v1/backup/changes", &request).await?;
            for record in records {
                while let Applied::MissingParents(parents) = catalog.apply_change(&record)? {
                    Box::pin(self.copy_versions(partition, &parents)).await?;
                }
            }
            self.backup.maintain_stores()?;
        }
        Ok(())
    }

    async fn copy_changes(
        &self,
        partition: Partition,
        ids: impl Iterator<Item = ChangeId>,
    ) -> Result<()> {
        let _permit = self.change_permits.acquire().await?;
        self.copy_versions(partition, &Vec::from_iter(ids.map(|id| id.get_version_id(0)))).await
    }

    /// Returns the last page, without its entries and ids.
    async fn copy_partition(&self, partition: Partition) -> Result<(Partition, LogExport)> {
        let catalog = &self.backup.catalog;
        loop {
            let page =
                self.remote.fetch_log_page(partition, catalog.get_log_head(partition)?).await?;
            ensure!(
                !page.is_abandoned || self.accepts_abandoned_site,
                "this site has missed a restore and is abandoned; use another site to continue the \
                 backup in directory={:?}, or a new directory for this site's versions",
                self.backup.path
            );
            // The changes of the entries after a branch may depend on it.
            for entries in page.entries.split_inclusive(|entry| entry.get_branch().is_some()) {
                let numbered_ids = entries.iter().flat_map(|entry| entry.list_change_ids());
                self.copy_changes(partition, numbered_ids).await?;
                for entry in entries {
                    let applied = catalog.apply_log_entry(partition, entry)?;
                    ensure!(applied == AppliedEntry::Stored, "partition={partition}: {applied:?}");
                }
            }
            if catalog.get_log_head(partition)?.length >= page.head.length {
                self.copy_changes(partition, page.unnumbered_ids.into_iter()).await?;
                let undecided_ids = page.undecided_entries.iter().flat_map(|e| e.list_change_ids());
                self.copy_changes(partition, undecided_ids).await?;
                let (entries, unnumbered_ids) = Default::default();
                return Ok((partition, LogExport { entries, unnumbered_ids, ..page }));
            }
        }
    }

    /// Nothing is stored before every log of the backup is known to be a prefix of the cluster's.
    /// The system depot comes first, so that whatever a tag names is copied too.
    async fn copy_records(&self) -> Result<Vec<(Partition, LogExport)>> {
        let first = get_system_partition();
        let first_page = self.copy_partition(first).await?;
        let others = stream::iter(PARTITIONS.filter(|&partition| partition != first));
        let copies = others.map(|partition| self.copy_partition(partition));
        let mut pages: Vec<_> =
            copies.buffer_unordered(CONCURRENT_PARTITION_COUNT).try_collect().await?;
        if !first_page.1.is_abandoned {
            // Denials must map through each branch that was created since the first page.
            let access: AccessReply = self.remote.client.get_json("/v1/access").await?;
            self.copy_changes(first, access.last_changes.into_iter()).await?;
        }
        pages.push(first_page);
        self.backup.catalog.sync()?;
        Ok(pages)
    }

    /// Copies the records of the purges of `ids`, and no other change: a run that copied later
    /// saves could meet their purges in turn, without end.
    async fn copy_purges(&self, ids: &BTreeSet<ContentId>) -> Result<()> {
        let hashes = BTreeSet::from_iter(ids.iter().map(|&(_, hash)| hash));
        let deadline = Instant::now() + PURGE_RECORD_TIMEOUT;
        loop {
            let mut purges = self.remote.client.list_purges().await?;
            purges.retain(|purge| purge.hashes.iter().any(|hash| hashes.contains(hash)));
            self.copy_changes(get_system_partition(), purges.iter().map(|purge| purge.id)).await?;
            let known_ids = self.backup.list_purged_ids(|_| true)?;
            let Some((_, hash)) = ids.difference(&known_ids).next() else {
                return Ok(self.backup.catalog.sync()?);
            };
            ensure!(
                Instant::now() < deadline,
                "hash={hash} is purged, but this site has no record of that; run the command \
                 again once `deltastore cluster status` shows every site"
            );
            tokio::time::sleep(PURGE_RECORD_INTERVAL).await;
        }
    }

    /// Returns a content of the backup that `version` probably resembles: that of its copy source or
    /// first parent, or else the newest of its storage key. No record names the base of a Save As.
    fn find_base(&self, (key, hash): ContentId, version: &Version) -> Result<Option<ContentHash>> {
        let (Backup { catalog, contents, .. }, entry) = (&**self.backup, &version.entry);
        let id = entry.copied_from.as_ref().map(|source| source.id).or(entry
            .get_target()
            .1
            .first()
            .copied());
        let ancestor = id.map(|id| catalog.find_version(None, id)).transpose()?.flatten();
        Ok(match ancestor.and_then(|ancestor| get_content_id(&ancestor.entry)) {
            Some(id) if id.0 == key && self.backup.has_content(id)? => Some(id.1),
            _ => contents.list_recent_hashes(key, 2)?.into_iter().find(|&other| other != hash),
        })
    }

    async fn copy_content(&self, (key, hash): ContentId, version: &Version) -> Result<Copied> {
        let backup = self.backup.clone();
        // A new version may have the content of an earlier run, which may be damaged by now.
        if self.repairs || backup.has_content((key, hash))? {
            match run_blocking(move || backup.contents.verify(key, hash)).await {
                Ok(_) => return Ok(Copied::Present),
                Err(error) if self.repairs || matches!(error, StoreError::Corrupt(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let parent = self.find_base((key, hash), version)?;
        let mut request = ContentExportRequest { version: version.clone(), base: parent };
        loop {
            let base = request.base;
            let blob = match self.remote.fetch_blob("/v1/backup/content", &request).await {
                Err(error) if error.get_code() == Some(ErrorCode::Purged) => {
                    return Ok(Copied::Purged((key, hash)));
                }
                Err(error)
                    if matches!(
                        error.get_code(),
                        Some(ErrorCode::NotFound | ErrorCode::ContentLost)
                    ) =>
                {
                    let path = version.entry.get_target().0.to_string();
                    return Ok(Copied::Absent(VersionReference { path, id: version.id }));
                }
                result => result?,
            };
            let (backup, input) =
                (self.backup.clone(), ContentInput::Encoded(Encoded { base, blob }));
            let insert = InsertRequest { key, parent, expected_hash: Some(hash), input };
            match run_blocking(move || backup.contents.insert_replicated(insert)).await {
                // The backup's copy of the base has turned out to be damaged.
                Err(StoreError::MissingBase) if request.base.take().is_some() => {}
                result => return Ok(result.map(|_| Copied::Fetched)?),
            }
        }
    }

    /// Copies the contents of one key in order, so that each can be a delta against its parent.
    async fn copy_lineage(&self, versions: Vec<(ContentId, Version)>) -> Result<Vec<Copied>> {
        let mut results = Vec::new();
        for (id, version) in versions {
            results.push(self.copy_content(id, &version).await.with_context(|| {
                format!("cannot back up version={} of path={:?}", version.id, version.entry.path)
            })?);
        }
        Ok(results)
    }

    /// Returns the number of contents that it fetched, and the versions whose contents are absent.
    async fn copy_contents(
        &self,
        report: ReportProgress<'_>,
    ) -> Result<(u64, Vec<VersionReference>)> {
        let Backup { catalog, contents, .. } = &**self.backup;
        let (end, stored) = (catalog.get_position(), contents.get_metadata(POSITION_NAME)?);
        let stored = stored.filter(|_| !self.repairs).map(|bytes| postcard::from_bytes(&bytes));
        let start = stored.transpose()?.map_or(0, |position| catalog.resolve_position(position));
        let purged_ids = self.backup.list_purged_ids(|_| true)?;
        let (mut sequences, mut fetched_count, mut absent) = (start..end.sequence, 0, Vec::new());
        while let Some(versions) = self.backup.take_versions(&mut sequences)? {
            let mut lineages = BTreeMap::<StorageKey, Vec<_>>::new();
            for version in versions {
                if let Some(id) =
                    get_content_id(&version.entry).filter(|id| !purged_ids.contains(id))
                {
                    lineages.entry(id.0).or_default().push((id, version));
                }
            }
            let copies = stream::iter(lineages.into_values()).map(|list| self.copy_lineage(list));
            let mut copies = copies.buffer_unordered(CONCURRENT_REQUEST_COUNT);
            let mut newly_purged_ids = BTreeSet::new();
            while let Some(results) = copies.try_next().await? {
                for result in results {
                    match result {
                        Copied::Present => {}
                        Copied::Fetched => fetched_count += 1,
                        Copied::Purged(id) => _ = newly_purged_ids.insert(id),
                        Copied::Absent(version) => absent.push(version),
                    }
                }
                report(format!("copied {fetched_count} contents"));
            }
            if !newly_purged_ids.is_empty() {
                self.copy_purges(&newly_purged_ids).await?;
            }
            if absent.is_empty() {
                let position = LogPosition { sequence: sequences.start, ..end };
                contents.put_metadata(POSITION_NAME, &postcard::to_stdvec(&position)?)?;
            }
            contents.sync()?;
            self.backup.maintain_stores()?;
        }
        Ok((fetched_count, absent))
    }
}

impl Backup {
    /// Brings the backup up to date. With `repairs`, it also checks all that it holds, and fetches
    /// again what is damaged. After a failure, the previous run is still what a restore uses.
    pub async fn copy_cluster(
        self: &Arc<Self>,
        client: &Client,
        repairs: bool,
        report: ReportProgress<'_>,
    ) -> Result<CreateReport> {
        client.add_fork_directory(&self.path.join("forks"));
        if repairs {
            self.check_stores()?;
        }
        let previous = read_manifest(&self.path)?.snapshot;
        let accepts_abandoned_site = previous.is_none_or(|snapshot| snapshot.is_abandoned);
        let remote = Remote { client, backup: self };
        let change_permits = Semaphore::new(CONCURRENT_REQUEST_COUNT);
        let run = Run { backup: self, remote, repairs, accepts_abandoned_site, change_permits };
        match self.complete_run(&run, report).await {
            Err(error) if needs_recovery(&error) => {
                self.check_stores()?;
                self.complete_run(&run, report).await
            }
            result => result,
        }
    }

    async fn complete_run(
        &self,
        run: &Run<'_>,
        report: ReportProgress<'_>,
    ) -> Result<CreateReport> {
        let previous = read_manifest(&self.path)?.snapshot;
        run.remote.check_history(previous.as_ref()).await?;
        let time = Timestamp::now();
        report("copying records".into());
        let mut closed_times = previous.map(|snapshot| snapshot.closed_times).unwrap_or_default();
        let (mut history_id, mut unreachable_sites) = (Default::default(), BTreeSet::new());
        let pages = run.copy_records().await?;
        let is_abandoned = pages.iter().any(|(_, page)| page.is_abandoned);
        // An acknowledged save is at two sites, unless a restore has emptied the others.
        let site_lists = pages.iter().map(|(_, page)| &page.unreachable_sites);
        let missing_sites = BTreeSet::from_iter(
            site_lists.filter(|sites| sites.len() > 1 || is_abandoned).flatten().cloned(),
        );
        let logged_numbers = self.catalog.list_last_numbers()?;
        let mut last_numbers = logged_numbers.clone();
        for (partition, page) in pages {
            // The cluster has given each of these a number by now, or is about to.
            for id in self.catalog.list_unnumbered_changes(partition, None, usize::MAX)? {
                let version = self.catalog.get_version(id.get_version_id(0))?;
                let path = version.context("a copied change is absent")?.entry.path;
                *last_numbers.entry(path.get_depot().into()).or_default() += 1;
            }
            history_id = page.history_id;
            unreachable_sites.extend(page.unreachable_sites);
            self.store_undecided_entries(partition, time, &page.undecided_entries)?;
            if !page.closed_times.is_empty() {
                closed_times.entry(partition).or_default().merge_times(&page.closed_times);
            }
        }
        let (new_content_count, uncopied_versions) = run.copy_contents(report).await?;
        // A session that began on a full disk is logged only with its first record.
        self.catalog.put_metadata(RUN_NAME, &[])?;
        self.catalog.sync()?;
        self.contents.write_checkpoint()?;
        self.catalog.write_checkpoint()?;
        let (position, log_lengths) = (self.catalog.get_position(), self.list_log_lengths()?);
        let snapshot = Snapshot {
            time,
            position,
            log_lengths,
            history_id,
            closed_times,
            missing_sites: missing_sites.clone(),
            is_abandoned,
            last_numbers: Some(last_numbers),
            logged_numbers: Some(logged_numbers),
        };
        let cluster_id = run.remote.client.get_layout().await?.layout.random_id;
        self.write_system_copy(time, Some(cluster_id))?;
        write_manifest(&*self.disk, Some(snapshot))?;
        self.disk.remove_if_present(SKIPPED_PAGE_MARK_NAME)?;
        let statistics = self.contents.get_statistics();
        Ok(CreateReport {
            time,
            missing_sites,
            is_abandoned,
            new_content_count,
            content_count: statistics.content_count,
            stored_bytes: statistics.content_bytes,
            logical_bytes: statistics.logical_bytes,
            unerased_count: self.list_unerased_purges()?.iter().map(|p| p.hashes.len()).sum(),
            unreachable_sites,
            uncopied_versions,
        })
    }
}
