//! The public methods of a node for purges, revocations, backups, restores and upgrades.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltastore_model::api::{
    CatalogResult, ChangeExportRequest, LogExport, LogExportRequest, MembershipChange,
    PurgeDocument, PurgePreview, RestoreRequest, RestoreStatus, RestoredContent, UnconfirmedNodes,
};
use deltastore_model::{
    ChangeRecord, ContentHash, FilePath, Layout, Name, Result, StorageKey, Version,
};
use deltastore_store::{Blob, ContentInfo};
use tokio::time::Instant;

use super::Node;
use crate::announcement::RecordObserver;
use crate::api::Inspection;
use crate::purge::PurgeTarget;
use crate::upgrade::UpgradeRelay;

impl Node {
    pub fn get_upgrade_relay(&self) -> &UpgradeRelay {
        &self.upgrade_relay
    }

    /// Like `change_membership`, but changes the state of no site that has changed since `seen_epoch`.
    /// It waits briefly for the last epoch of a `MarkLost`.
    pub async fn change_membership_since(
        &self,
        change: MembershipChange,
        seen_epoch: Option<u64>,
    ) -> Result<Arc<Layout>> {
        let layout = self.membership.change_membership(change.clone(), seen_epoch).await?;
        if let MembershipChange::MarkLost { site, .. } = change {
            self.membership.wait_until_lost(&site).await;
        }
        Ok(layout)
    }

    /// Fails until this node has read the purges once since its start.
    pub async fn wait_until_purges_loaded(&self) -> Result<()> {
        self.purged.wait_until_loaded().await
    }

    /// Fails while a restore is unfinished, or if one has abandoned this node's history.
    pub fn check_restore(&self) -> Result<()> {
        self.history.check_current()
    }

    /// Returns the contents that users may no longer read or save.
    pub fn list_purged_contents(&self) -> BTreeSet<(StorageKey, ContentHash)> {
        self.purged.list_all()
    }

    /// Returns the length of `list_purged_contents`.
    pub fn get_purged_count(&self) -> usize {
        self.purged.get_count()
    }

    /// Returns a page of the versions of all depots with one of `hashes`, and the next cursor.
    pub async fn search_hashes(
        &self,
        hashes: BTreeSet<ContentHash>,
        cursor: Option<&str>,
    ) -> Result<(Vec<Version>, Option<String>)> {
        self.catalog_reader.search_hashes(hashes, cursor).await
    }

    /// Returns the hashes of the purged contents that this node learned after the first `start_index`.
    pub fn list_purged_hashes(&self, start_index: usize) -> Vec<ContentHash> {
        self.purged.list_durable(start_index).into_iter().map(|(_, hash)| hash).collect()
    }

    /// `hash` is `None` for a deletion.
    pub fn is_purged(&self, key: StorageKey, hash: Option<ContentHash>) -> bool {
        hash.is_some_and(|hash| self.purged.contains((key, hash)))
    }

    /// Pulls the changes that other sites have acknowledged. Returns the sites that may have more.
    pub async fn pull_acknowledged_changes(&self) -> Vec<Name> {
        self.catalog_reader.pull_acknowledged_changes().await
    }

    /// Returns a page of the versions that `purge_contents` would erase.
    pub async fn preview_purge(
        &self,
        target: &PurgeTarget,
        cursor: Option<&str>,
    ) -> Result<PurgePreview> {
        self.purges.preview_purge(target, cursor).await
    }

    /// Erases contents at every site, for every version that shares one. Returns once that is
    /// durable and the nodes that answer refuse them; erasure follows.
    pub async fn purge_contents(
        &self,
        target: &PurgeTarget,
        author: &str,
        reason: &str,
    ) -> Result<PurgeDocument> {
        self.purges.purge_contents(target, author, reason).await
    }

    /// Returns what each reachable node stores under `key`.
    pub async fn inspect_key(&self, key: StorageKey) -> Inspection {
        self.inspector.inspect_keys([key].into()).await
    }

    /// Checks the next page of the catalog of each node in `cursors`, or the first at all nodes.
    pub async fn verify_catalogs(
        &self,
        cursors: BTreeMap<Name, String>,
    ) -> Result<Vec<CatalogResult>> {
        self.catalog_checker.verify_catalogs(cursors).await
    }

    /// Returns what the first holder of this site that answers stores under `key`.
    pub async fn list_contents(&self, key: StorageKey) -> Result<Vec<ContentInfo>> {
        self.inspector.list_contents(key).await
    }

    /// Sets what receives the records of `announce_records` at this node. Only the first call counts.
    pub fn set_record_observer(&self, observer: RecordObserver) {
        let _ = self.announcer.observer.set(observer);
    }

    /// Passes the `paths` of acknowledged records to the observer of every node, for a request that
    /// began at `start_time`.
    pub async fn announce_records(
        &self,
        paths: Vec<FilePath>,
        start_time: Instant,
    ) -> UnconfirmedNodes {
        self.announcer.announce_records(paths, None, start_time).await
    }

    pub async fn list_purges(&self) -> Result<Vec<PurgeDocument>> {
        self.purges.list_purges().await
    }

    pub async fn export_log(&self, request: LogExportRequest) -> Result<LogExport> {
        self.catalog_reader.export_log(request).await
    }

    pub async fn export_changes(&self, request: ChangeExportRequest) -> Result<Vec<ChangeRecord>> {
        self.catalog_reader.export_changes(request).await
    }

    pub async fn run_restore_step(&self, request: RestoreRequest) -> Result<RestoreStatus> {
        self.restorer.run_restore_step(request).await
    }

    /// Returns once every active site has verified and synced the content of `encoding`.
    pub async fn restore_content(&self, content: RestoredContent, encoding: Blob) -> Result<()> {
        self.restorer.restore_content(content, encoding).await
    }
}
