//! The public methods of a node for purges, backups and restores.

use deltastore_model::api::{
    ChangeExportRequest, LogExport, LogExportRequest, PurgeDocument, PurgePreview, RestoreRequest,
    RestoredContent,
};
use deltastore_model::{ChangeRecord, ContentHash, Result, StorageKey, Version};
use deltastore_store::Blob;

use super::startup::Node;

impl Node {
    /// Fails until this node has read the purges once since its start.
    pub async fn wait_until_purges_loaded(&self) -> Result<()> {
        self.core.purged.wait_until_loaded().await
    }

    /// Fails while a restore is unfinished, because the history is incomplete until then.
    pub fn check_restore(&self) -> Result<()> {
        self.records.replicator.logs.check_restore()
    }

    /// Increases with each purge that this node learns.
    pub fn get_purged_count(&self) -> usize {
        self.core.purged.get_durable_count()
    }

    /// `hash` is `None` for a deletion.
    pub fn is_purged(&self, key: StorageKey, hash: Option<ContentHash>) -> bool {
        hash.is_some_and(|hash| self.core.purged.contains((key, hash)))
    }

    /// Returns a page of what `purge_versions` would erase.
    pub async fn preview_purge(
        &self,
        versions: &[Version],
        cursor: Option<&str>,
    ) -> Result<PurgePreview> {
        self.services.operations.purges.preview_purge(versions, cursor).await
    }

    /// Erases the contents of `versions`, and so of every version that shares one, at every site.
    /// Returns once that is durable and the nodes that answer refuse them; erasure follows.
    pub async fn purge_versions(
        &self,
        versions: &[Version],
        author: &str,
        reason: &str,
    ) -> Result<PurgeDocument> {
        self.services.operations.purges.purge_versions(versions, author, reason).await
    }

    pub async fn list_purges(&self) -> Result<Vec<PurgeDocument>> {
        self.services.operations.purges.list_purges().await
    }

    pub async fn export_log(&self, request: LogExportRequest) -> Result<LogExport> {
        self.records.catalog_reader.export_log(request).await
    }

    pub async fn export_changes(&self, request: ChangeExportRequest) -> Result<Vec<ChangeRecord>> {
        self.records.catalog_reader.export_changes(request).await
    }

    /// Returns the progress that every node has stored.
    pub async fn run_restore_step(&self, request: RestoreRequest) -> Result<u64> {
        self.services.operations.restorer.run_restore_step(request).await
    }

    /// Returns once every active site has verified and synced the content of `encoding`.
    pub async fn restore_content(&self, content: RestoredContent, encoding: Blob) -> Result<()> {
        self.services.operations.restorer.restore_content(content, encoding).await
    }
}
