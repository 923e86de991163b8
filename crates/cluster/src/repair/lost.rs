//! Finding the contents of this node that no site has, and the paths of their versions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::FilePath;
use deltastore_scheduler::JobClass;
use derive_new::new;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::missing::MissingContents;
use crate::catalog::CatalogReader;
use crate::content::{ContentId, ContentReader, Holder};
use crate::purged_contents::PurgedContents;
use crate::rpc::{Failure, Outcome, Rpc};
use crate::worker::{Worker, WorkerState};

const CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// The failed fetches after which a content is checked. The second has asked every node.
const FAILURE_COUNT_MIN: u32 = 3;
/// The paths that a status lists.
const LISTED_PATH_COUNT_MAX: usize = 100;

#[derive(Clone, Default)]
pub(crate) struct LossSummary {
    /// The lost contents that a version names.
    pub content_count: u64,
    /// The first of the paths of those versions.
    pub paths: Vec<FilePath>,
}

#[derive(Default)]
pub(crate) struct LostContents(Mutex<LossSummary>);

impl LostContents {
    pub fn get_summary(&self) -> LossSummary {
        self.0.lock().clone()
    }
}

/// A step checks the contents whose fetches fail, and those that were lost at the last step.
#[derive(new)]
pub(crate) struct LossWorker {
    rpc: Arc<Rpc>,
    missing: Arc<MissingContents>,
    lost: Arc<LostContents>,
    purged: Arc<PurgedContents>,
    holder: Arc<Holder>,
    catalog_reader: Arc<CatalogReader>,
    content_reader: Arc<ContentReader>,
    /// Empty for a lost content that no version names, such as that of a failed save.
    #[new(default)]
    paths: BTreeMap<ContentId, Vec<FilePath>>,
}

impl LossWorker {
    /// A node that does not answer leaves the known losses as they are.
    async fn update_paths(&mut self) -> Outcome<()> {
        let view = self.rpc.get_view();
        self.paths.retain(|&id, _| {
            view.is_owner(id.0) && !self.purged.contains(id) && !self.holder.has_content(id)
        });
        let mut ids = self.missing.list_failing(FAILURE_COUNT_MIN);
        if !ids.is_empty() {
            ids.extend(self.content_reader.list_damaged_bases(ids.clone()).await?);
        }
        ids.extend(self.paths.keys());
        let lost_ids = self.content_reader.select_lost(&Vec::from_iter(ids)).await?;
        self.paths.retain(|id, _| lost_ids.binary_search(id).is_ok());
        let new_ids = lost_ids.into_iter().filter(|id| !self.paths.contains_key(id));
        let mut found = BTreeMap::from_iter(new_ids.map(|id| (id, Vec::new())));
        let (hashes, mut cursor) = (BTreeSet::from_iter(found.keys().map(|id| id.1)), None);
        // The search reads the whole catalog, so each content is looked up once.
        while !hashes.is_empty() {
            let search = self.catalog_reader.search_hashes(hashes.clone(), cursor.as_deref());
            let (versions, next_cursor) = search.await.map_err(Failure::from)?;
            for entry in versions.into_iter().map(|version| version.entry) {
                let id = entry.content.map(|content| (entry.storage_key, content.hash));
                if let Some(paths) = id.and_then(|id| found.get_mut(&id)) {
                    paths.push(entry.get_target().0.clone());
                }
            }
            cursor = next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        for ((_, hash), paths) in &found {
            if let Some(path) = paths.first() {
                tracing::error!(%hash, ?path, "a content is lost at every site");
            }
        }
        self.paths.append(&mut found);
        Ok(())
    }
}

impl Worker for LossWorker {
    const NAME: &str = "loss";
    const CLASS: JobClass = JobClass::Repair;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let outcome = self.update_paths().await;
        self.content_reader.set_lost_ids(self.paths.keys().copied().collect());
        if self.paths.values().any(|paths| !paths.is_empty()) {
            self.content_reader.announce_loss().await;
        }
        let paths = self.paths.values().flatten().map(|path| (path.as_str(), path));
        let paths = BTreeMap::from_iter(paths);
        *self.lost.0.lock() = LossSummary {
            content_count: self.paths.values().filter(|paths| !paths.is_empty()).count() as u64,
            paths: paths.into_values().take(LISTED_PATH_COUNT_MAX).cloned().collect(),
        };
        outcome.map(|()| WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        sleep(CHECK_INTERVAL).await;
    }
}
