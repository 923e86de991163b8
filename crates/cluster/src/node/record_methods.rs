//! The public methods of a node on which the check of a token depends.

use deltastore_model::{ErrorCode, FileHeads, FilePath, HistoryId, PathPrefix, Result, SiteState};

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

    /// Like `merge_records` of the acknowledged tokens, with only each replica's latest one of `user`.
    pub async fn merge_latest_tokens(&self, prefix: &PathPrefix, user: &str) -> MergedRecords {
        self.catalog_reader
            .merge_selected_records(prefix, Some(user), RecordCoverage::Acknowledged)
            .await
    }

    /// At an abandoned node, lists `prefix` at a node of the restored cluster, if one answers.
    pub async fn list_restored_paths(&self, prefix: &PathPrefix) -> Vec<FilePath> {
        self.announcer.list_restored_paths(prefix).await
    }

    pub fn is_abandoned(&self) -> bool {
        self.history.is_abandoned()
    }

    /// Returns whether this node has yet to serve from its data directory.
    pub fn is_new_directory(&self) -> bool {
        self.history.is_new_directory()
    }

    /// Returns the history of this node's data, and whether its restore is unfinished.
    pub fn get_history_state(&self) -> (HistoryId, bool) {
        (self.history.get_id(), self.history.is_restoring())
    }

    /// Returns the epoch since which no purge or revocation was confirmed without this node.
    pub fn get_admission_epoch(&self) -> u64 {
        self.rpc.get_view().admission_epoch
    }

    /// Fails if this node's site is marked lost, so that purges and revocations are confirmed without
    /// it. A site with an abandoned history passes, because nothing else can serve its backup.
    pub fn check_site_state(&self) -> Result<()> {
        if self.rpc.get_view().get_site().state != SiteState::Lost || self.history.is_abandoned() {
            return Ok(());
        }
        Err(ErrorCode::Unavailable.with_message(format!(
            "site={0} is marked lost; use another site, or run `deltastore site rejoin {0}` there",
            self.rpc.site_name
        )))
    }

    /// Fails if another machine may have this node's name. No peer answers this one then, so it
    /// cannot read later revocations.
    pub fn check_identity(&self) -> Result<()> {
        if !self.rpc.may_be_replaced() {
            return Ok(());
        }
        Err(ErrorCode::Unavailable.with_message(format!(
            "node={} is not a member of the cluster: its name was removed and added again; use \
             another node, and see this one's log",
            self.rpc.name
        )))
    }

    /// Fails if the layout lacks this node, to which no purge or revocation is announced then.
    pub fn check_membership(&self) -> Result<()> {
        self.check_identity()?;
        let view = self.rpc.get_view();
        if view.get_site().nodes.iter().any(|node| node.name == view.name) {
            return Ok(());
        }
        let message =
            format!("node={} is not a member of the cluster; use another node", view.name);
        Err(ErrorCode::Unavailable.with_message(message))
    }
}
