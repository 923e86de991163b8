//! The copies in one change, which show where its deletions have moved their files.

use std::sync::Arc;

use deltastore_model::{CopySource, Result, Version, VersionId};
use deltastore_store::Catalog;
use serde::{Deserialize, Serialize};

use super::state::CatalogReader;
use crate::rpc::{Failure, Outcome, Request, View};

/// Returns each copy in the change of this version: the id of its source, and its own path and id.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListCopies(VersionId);

impl Request for ListCopies {
    type Handler = CatalogReader;
    type Reply = Vec<(VersionId, CopySource)>;

    async fn serve(self, reader: &Arc<CatalogReader>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let list_copies = move |catalog: &Catalog| {
            let Some(record) = catalog.get_change(self.0)? else { return Ok(None) };
            let entries = record.change.get_entries().iter().enumerate();
            let copies = entries.filter_map(|(index, entry)| {
                let source_id = entry.copied_from.as_ref()?.id;
                let id = record.change.get_id().get_version_id(index);
                Some((source_id, CopySource { path: entry.path.clone(), id }))
            });
            Ok(Some(copies.collect()))
        };
        reader.catalog.run_job(false, list_copies).await?.ok_or(Failure::Absent)
    }
}

impl CatalogReader {
    /// Returns the reply of `ListCopies` for the deletion `version`, which a local replica has reported.
    pub async fn list_copies(&self, version: &Version) -> Result<Vec<(VersionId, CopySource)>> {
        // It has moved no file, and may be inherited.
        if version.entry.parents.is_empty() {
            return Ok(Vec::new());
        }
        let view = &self.rpc.get_view();
        let partition = view.layout.get_partition(version.entry.path.get_depot());
        let replicas = view.get_replicas(view.get_site(), partition);
        let call = |peer| self.rpc.call_peer(view, &peer, ListCopies(version.id));
        Ok(self.rpc.try_in_order(replicas, call).await.map_err(Failure::into_read_failure)?)
    }
}
