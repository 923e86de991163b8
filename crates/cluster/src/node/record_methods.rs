//! The public methods of a node on which the check of a token depends.

use deltastore_model::{ErrorCode, FileHeads, HistoryId, PathPrefix, Result};

use super::Node;
use crate::catalog::{MergedRecords, RecordCoverage};

impl Node {
    /// Returns all files with `prefix` at this site, deleted or not, and the cursor of later changes.
    pub async fn list_records(
        &self,
        prefix: &PathPrefix,
    ) -> Result<(Vec<FileHeads>, Option<String>)> {
        self.catalog_reader.list_records(prefix).await
    }

    /// Like `list_records`, but a site that is catching up gets at least the confirmed records.
    pub async fn list_confirmed_records(
        &self,
        prefix: &PathPrefix,
    ) -> Result<(Vec<FileHeads>, Option<String>)> {
        self.catalog_reader.list_confirmed_records(prefix).await
    }

    /// Lists `prefix` on the replicas of all sites that are not marked lost, until `coverage` is met.
    pub async fn merge_records(
        &self,
        prefix: &PathPrefix,
        coverage: RecordCoverage,
    ) -> MergedRecords {
        self.catalog_reader.merge_records(prefix, coverage).await
    }

    /// Returns the history of this node's data, and whether its restore is unfinished.
    pub fn get_history_state(&self) -> (HistoryId, bool) {
        (self.history.get_id(), self.history.is_restoring())
    }

    /// Fails if the layout lacks this node, to which no purge or revocation is announced then.
    pub fn check_membership(&self) -> Result<()> {
        let view = self.rpc.get_view();
        if view.get_site().nodes.iter().any(|node| node.name == view.name) {
            return Ok(());
        }
        let message =
            format!("node={} is not a member of the cluster; use another node", view.name);
        Err(ErrorCode::Unavailable.with_message(message))
    }
}
