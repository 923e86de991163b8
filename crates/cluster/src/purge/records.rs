//! Recording a purge, and following the records of all purges.
//!
//! A node erases nothing before the record has a change number. A record that is only visible may
//! be unacknowledged, and vanish with a disk; a numbered one is synced at two sites at least.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::api::{
    PAGE_ENTRY_COUNT_DEFAULT, PURGE_PATH_ATTRIBUTE, PurgeDocument, PurgePreview, VersionDocument,
    create_purge_path, create_purge_prefix, describe_purges, parse_purge_path,
};
use deltastore_model::{
    ChangeHeader, ChangeId, ErrorCode, FilePath, IdempotencyKey, NumberQuery, Result, Version,
};
use deltastore_scheduler::JobClass;
use derive_new::new;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::announcement::Announcer;
use crate::api::{EntryRequest, EntrySource};
use crate::catalog::CatalogReader;
use crate::content::{ContentId, ContentName};
use crate::depot_log::DepotLog;
use crate::executor::Executor;
use crate::history::History;
use crate::purged_contents::PurgedContents;
use crate::rpc::{Failure, Outcome, REQUEST_TIMEOUT, Rpc};
use crate::save::SaveCoordinator;
use crate::worker::{Worker, WorkerState};

/// Only a node that missed the announcement of a purge depends on the polls.
const POLL_INTERVAL: Duration = Duration::from_secs(4);
const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(20);
const RETRY_INTERVAL_MAX: Duration = Duration::from_millis(500);

/// Writes and reads the records of purges.
#[derive(new)]
pub(crate) struct Purges {
    executor: Arc<Executor>,
    history: Arc<History>,
    purged: Arc<PurgedContents>,
    catalog_reader: Arc<CatalogReader>,
    depot_log: Arc<DepotLog>,
    coordinator: Arc<SaveCoordinator>,
    announcer: Arc<Announcer>,
}

/// What a purge erases.
pub struct PurgeTarget {
    /// For the record.
    pub path: FilePath,
    pub ids: BTreeSet<ContentId>,
}

impl PurgeTarget {
    /// Takes the contents of `versions`, but not the empty one.
    pub fn from_versions(versions: &[Version]) -> Result<Self> {
        let names = versions.iter().filter_map(ContentName::from_version);
        let names = names.filter(|name| name.content.size > 0);
        let ids = BTreeSet::from_iter(names.map(|name| name.get_id()));
        if ids.is_empty() {
            let message =
                "versions names only deletions and empty contents, which have nothing to purge";
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
        Ok(Self { path: versions[0].entry.get_target().0.clone(), ids })
    }
}

impl Purges {
    pub async fn preview_purge(
        &self,
        PurgeTarget { ids, .. }: &PurgeTarget,
        cursor: Option<&str>,
    ) -> Result<PurgePreview> {
        let hashes = ids.iter().map(|&(_, hash)| hash).collect();
        let (found, next_cursor) = self.catalog_reader.search_hashes(hashes, cursor).await?;
        let mut preview = PurgePreview { next_cursor, ..Default::default() };
        for version in found {
            let name = ContentName::from_version(&version);
            let list = match name.is_some_and(|name| ids.contains(&name.get_id())) {
                true => &mut preview.versions,
                false => &mut preview.other_copies,
            };
            let purged = self.purged.contains_version(&version);
            list.push(VersionDocument { purged, ..version.into() });
        }
        Ok(preview)
    }

    /// Returns once the record has a number, and all but the `unconfirmed_nodes` refuse the contents.
    pub async fn purge_contents(
        &self,
        PurgeTarget { path, ids }: &PurgeTarget,
        author: &str,
        reason: &str,
    ) -> Result<PurgeDocument> {
        let (path, start_time) = (format!("{path:.250}"), Instant::now());
        let create_entry = |&id: &ContentId| EntryRequest {
            path: create_purge_path(id),
            parents: Vec::new(),
            attributes: [(PURGE_PATH_ATTRIBUTE.into(), path.clone())].into(),
            source: EntrySource::Deletion,
            origin: None,
        };
        let header = ChangeHeader {
            idempotency_key: IdempotencyKey::default(),
            author: author.into(),
            message: reason.into(),
            authored_time_us: None,
        };
        let entries = ids.iter().map(create_entry).collect();
        let saved = self
            .coordinator
            .save_change((header, None), Default::default(), entries, None, false, &|_| Ok(()))
            .await?;
        let saved = saved.expect("only a lock check refuses a save");
        let Version { change_id, entry, .. } = &saved[0].version;
        let number =
            self.depot_log.locate_number(entry.path.get_depot(), NumberQuery::Change(*change_id));
        if let Err(failure) = timeout_at(start_time + REQUEST_TIMEOUT, number)
            .await
            .unwrap_or(Err(Failure::from_timeout()))
        {
            return Err(ErrorCode::OutcomeUnknown.with_message(format!(
                "the purge is recorded, and erasure starts when a majority of sites has confirmed \
                 it ({failure}); run it again to check"
            )));
        }
        let paths = saved.iter().map(|saved| saved.version.entry.path.clone()).collect();
        // An earlier purge may have stored the last path without the others.
        let last_id = saved[1..].last().map(|saved| saved.version.id);
        let unconfirmed_nodes = self.announcer.announce_records(paths, last_id, start_time).await;
        let purge = describe_purges(saved.into_iter().map(|saved| saved.version)).swap_remove(0);
        Ok(PurgeDocument { unconfirmed_nodes, ..purge })
    }

    pub async fn list_purges(&self) -> Result<Vec<PurgeDocument>> {
        let (files, _) = self.catalog_reader.list_records(&create_purge_prefix()).await?;
        Ok(describe_purges(files.into_iter().flat_map(|file| file.0)))
    }

    /// Returns the records after `cursor`, and the next cursor.
    async fn list_new_records(&self, mut cursor: String) -> Result<(Vec<Version>, Option<String>)> {
        let (prefix, mut records) = (create_purge_prefix(), Vec::new());
        loop {
            let page = self
                .catalog_reader
                .list_changes(&prefix, &cursor, PAGE_ENTRY_COUNT_DEFAULT)
                .await?;
            records.extend(page.files.into_iter().flat_map(|file| file.0));
            cursor = page.cursor;
            if !page.has_more {
                return Ok((records, Some(cursor)));
            }
        }
    }
}

/// A step brings `PurgedContents` up to date.
#[derive(new)]
pub(crate) struct PurgeLoader {
    purges: Arc<Purges>,
    rpc: Arc<Rpc>,
    #[new(default)]
    cursor: Option<String>,
    /// The purges that are not known to have a number.
    #[new(default)]
    unnumbered: BTreeMap<ChangeId, BTreeSet<ContentId>>,
    #[new(value = "RETRY_INTERVAL_MIN")]
    retry_interval: Duration,
}

impl PurgeLoader {
    async fn read_records(&mut self) -> Result<Vec<Version>> {
        if let Some(cursor) = self.cursor.take().filter(|_| self.purges.purged.is_loaded())
            && let Ok((records, cursor)) = self.purges.list_new_records(cursor).await
        {
            self.cursor = cursor;
            return Ok(records);
        }
        let reader = &self.purges.catalog_reader;
        let (files, cursor) = reader.list_confirmed_records(&create_purge_prefix()).await?;
        self.cursor = cursor;
        // The replica of the cursor has restarted, and may have lost unacknowledged records.
        self.unnumbered.clear();
        Ok(files.into_iter().flat_map(|file| file.0).collect())
    }
}

impl Worker for PurgeLoader {
    const NAME: &str = "purge_records";
    const CLASS: JobClass = JobClass::Read;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let view = self.rpc.get_view();
        let records = self.read_records().await.map_err(Failure::from)?;
        let Purges { executor, history, purged, depot_log, .. } = &*self.purges;
        if !purged.is_loaded() {
            // A full or hung disk must not delay the load. The next start tries again.
            let history = history.clone();
            executor.spawn_blocking(move || drop(history.record_service()));
        }
        for record in records {
            let id = parse_purge_path(&record.entry.path);
            if let Some(id) = id.filter(|&id| !purged.is_durable(id)) {
                self.unnumbered.entry(record.change_id).or_default().insert(id);
            }
        }
        let requested_ids = self.unnumbered.values().flatten().copied().collect();
        // A new epoch may require a read that begins in it.
        if self.rpc.run_in_epoch(&view, || purged.set_requested(requested_ids)).is_err() {
            return Ok(WorkerState::Busy);
        }
        if view.accepts_content() {
            history.record_membership();
        }
        let prefix = create_purge_prefix();
        let depot = prefix.get_depot().unwrap_or_default();
        for id in Vec::from_iter(self.unnumbered.keys().copied()) {
            if depot_log.find_local_number(depot, NumberQuery::Change(id)).await?.is_some() {
                purged.add_durable(self.unnumbered.remove(&id).unwrap_or_default());
            }
        }
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        let Purges { executor, purged, .. } = &*self.purges;
        let interval = if self.unnumbered.is_empty() { POLL_INTERVAL } else { RETRY_INTERVAL_MAX };
        tokio::select! {
            biased;
            () = purged.load_request.notified() => {}
            () = executor.sleep_with_jitter(interval) => {}
        }
    }

    async fn wait_to_retry(&mut self) {
        if self.purges.purged.is_loaded() {
            return self.wait_for_work().await;
        }
        sleep(RETRY_INTERVAL_MIN).await;
        let _ = timeout(self.retry_interval, self.purges.purged.load_request.notified()).await;
        self.retry_interval = RETRY_INTERVAL_MAX.min(2 * self.retry_interval);
    }
}
