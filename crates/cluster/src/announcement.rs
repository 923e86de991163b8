//! Tells every node of a purge or a revocation at once, and learns which nodes may not enforce it.
//!
//! A node confirms a record only when a quorum of its site has it too, and its own catalog is
//! synced, since that is where the nodes read the records after a restart.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use deltastore_model::api::{UnconfirmedNodes, parse_purge_path};
use deltastore_model::{FilePath, NodeState, PathPrefix, VersionId};
use derive_new::new;
use futures::future::{BoxFuture, join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::catalog::CatalogReader;
use crate::purged_contents::PurgedContents;
use crate::rpc::{Failure, Health, Outcome, REQUEST_TIMEOUT, Request, Rpc, View};

/// How long a node waits for a record to reach its site.
const RECORD_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// What an announcement gets even if its request has used up `REQUEST_TIMEOUT`.
const ANNOUNCEMENT_TIMEOUT_MIN: Duration = Duration::from_secs(1);

/// Applies the announced records that are no purges, or returns `None` within a few seconds.
pub type RecordObserver =
    Box<dyn Fn(Vec<FilePath>) -> BoxFuture<'static, Option<()>> + Send + Sync>;

/// Names acknowledged files of the system depot. That of a purge has a number. The receiver waits
/// for the last file: for the given version, whose change has all the files, or else for any.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AnnounceRecords(Vec<FilePath>, Option<VersionId>);

impl Request for AnnounceRecords {
    type Handler = Announcer;
    type Reply = ();

    async fn serve(self, announcer: &Arc<Announcer>, _: &Arc<View>) -> Outcome<()> {
        announcer.purged.add_durable(self.0.iter().filter_map(parse_purge_path));
        if let Some(observer) = announcer.observer.get() {
            let paths = self.0.iter().filter(|path| parse_purge_path(path).is_none());
            observer(paths.cloned().collect()).await.ok_or(Failure::Absent)?;
        }
        let Some(path) = self.0.last() else { return Ok(()) };
        let find_record = async {
            let reader = &announcer.catalog_reader;
            let is_expected = |id: &VersionId| self.1.is_none_or(|expected| expected == *id);
            while !reader.get_head_ids(path).await.is_ok_and(|ids| ids.iter().any(is_expected)) {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(RECORD_TIMEOUT, find_record).await.map_err(|_| Failure::Absent)?;
        announcer.catalog_reader.catalog.sync_store().await
    }
}

/// Asks for the paths of the system files with a prefix. The sender's history is abandoned, so no
/// announcement reaches it.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListRecordPaths(PathPrefix);

impl Request for ListRecordPaths {
    const IS_HISTORY_NEUTRAL: bool = true;
    type Handler = Announcer;
    type Reply = Vec<FilePath>;

    async fn serve(self, announcer: &Arc<Announcer>, _: &Arc<View>) -> Outcome<Vec<FilePath>> {
        announcer.rpc.history.check_current()?;
        let (files, _) = announcer.catalog_reader.list_confirmed_records(&self.0).await?;
        Ok(files.iter().map(|file| file.get_path().clone()).collect())
    }
}

#[derive(new)]
pub(crate) struct Announcer {
    rpc: Arc<Rpc>,
    purged: Arc<PurgedContents>,
    catalog_reader: Arc<CatalogReader>,
    #[new(default)]
    pub observer: OnceLock<RecordObserver>,
}

impl Announcer {
    /// Returns the paths of the restored cluster's system files with `prefix`, or none if no node of
    /// it answers.
    pub async fn list_restored_paths(&self, prefix: &PathPrefix) -> Vec<FilePath> {
        let view = self.rpc.get_view();
        let peers = view.get_source_sites().flat_map(|site| view.get_site_peers(site));
        for peer in Vec::from_iter(peers.filter(|peer| peer.get_health() != Health::Down)) {
            let call = self.rpc.call_peer(&view, &peer, ListRecordPaths(prefix.clone()));
            if let Ok(Ok(paths)) = timeout(RECORD_TIMEOUT, call).await {
                return paths;
            }
        }
        Vec::new()
    }

    /// Announces `paths` for a request that began at `start_time`. The result omits dead nodes and
    /// the sites that are marked lost.
    pub async fn announce_records(
        &self,
        paths: Vec<FilePath>,
        last_version_id: Option<VersionId>,
        start_time: Instant,
    ) -> UnconfirmedNodes {
        let deadline =
            (start_time + REQUEST_TIMEOUT).max(Instant::now() + ANNOUNCEMENT_TIMEOUT_MIN);
        let (view, request, mut calls) =
            (self.rpc.get_view(), AnnounceRecords(paths, last_version_id), Vec::new());
        for peer in view.get_all_peers() {
            let call = timeout_at(deadline, self.rpc.call_peer(&view, &peer, request.clone()));
            calls
                .push(async move { (!matches!(call.await, Ok(Ok(_)))).then(|| peer.name.clone()) });
        }
        let names = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        let mut unconfirmed = UnconfirmedNodes::new();
        // The replies may have brought an epoch in which a lost site joins.
        for site in self.rpc.get_view().get_source_sites() {
            for node in &site.nodes {
                if node.state != NodeState::Dead && names.contains(&node.name) {
                    unconfirmed.entry(site.name.clone()).or_default().push(node.name.clone());
                }
            }
        }
        unconfirmed
    }
}
