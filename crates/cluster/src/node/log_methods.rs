//! The public methods of a node for change numbers, branches and locks.

use std::time::Duration;

use deltastore_model::{
    BranchRequest, ChangeNumber, FilePath, Lock, LockOutcome, LockRequest, NumberQuery,
    NumberedBranch, NumberedChange, PathPrefix, Result,
};
use deltastore_store::LockQuery;
use tokio::time::Instant;

use super::Node;
use crate::api::LastNumbers;
use crate::depot_log::{Ancestry, CreatedBranch, PreparedBranch};
use crate::rpc::{REQUEST_TIMEOUT, run_until};

/// Each `depot` is folded, as `FilePath::get_depot` returns it.
impl Node {
    /// Answers `query`. `Last` is the last number that this site knows. The others have one answer
    /// at all sites, which takes a majority of sites until this one knows it: a change is numbered
    /// and a time is closed on demand. A time in the future is `invalid_request`.
    pub async fn find_numbered_change(
        &self,
        depot: &str,
        query: NumberQuery,
    ) -> Result<NumberedChange> {
        Ok(self.depot_log.locate_number(depot, query).await?.1)
    }

    /// Answers `query` if this site knows the answer. It asks no other site.
    pub async fn find_local_number(
        &self,
        depot: &str,
        query: NumberQuery,
    ) -> Result<Option<NumberedChange>> {
        self.depot_log.find_local_number(depot, query).await
    }

    /// Ensures that no depot without a number at this site ever gets one with a time up to `time_us`,
    /// except by an import. It takes a round in the log of every partition.
    pub async fn close_new_depots(&self, time_us: i64) -> Result<()> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        Ok(run_until(deadline, self.depot_log.close_new_depots(time_us)).await?)
    }

    /// Returns a recent number whose changes every later listing or feed of this site includes.
    pub async fn find_quorum_number(&self, depot: &str) -> Result<NumberedChange> {
        self.depot_log.find_quorum_number(depot).await
    }

    /// Like `find_quorum_number`, from the `numbers` of a feed, and mostly without a request. The
    /// pages of that feed include its changes. It is `None` if the feed has no numbers.
    pub async fn confirm_quorum_number(
        &self,
        depot: &str,
        numbers: LastNumbers,
    ) -> Option<NumberedChange> {
        self.depot_log.confirm_quorum_number(depot, numbers).await
    }

    /// Returns a last number that includes every save that this site has acknowledged. With up to
    /// three sites, it includes those of all sites.
    pub async fn number_saved_changes(&self, depot: &str) -> Result<NumberedChange> {
        self.depot_log.number_saved_changes(depot).await
    }

    /// Returns the latest time that a read has closed for imports into `depot`.
    pub async fn fetch_closed_time_us(&self, depot: &str) -> Result<Option<i64>> {
        self.depot_log.fetch_closed_time_us(depot).await
    }

    /// Returns the last number that this site knows, once it is above `after` or `timeout` is over.
    pub async fn wait_for_number(
        &self,
        depot: &str,
        after: ChangeNumber,
        timeout: Duration,
    ) -> Result<NumberedChange> {
        self.depot_log.wait_for_number(depot, after, timeout).await
    }

    /// Takes, releases or breaks locks. After `insufficient_sites` this attempt has no effect, and
    /// after `outcome_unknown` the caller repeats `request`.
    pub async fn submit_lock_request(&self, request: LockRequest) -> Result<LockOutcome> {
        self.depot_log.submit_lock_request(request).await
    }

    /// Fails as the branch of `request` would now. It changes nothing but the numbers of saves.
    pub async fn check_branch(&self, request: &BranchRequest) -> Result<()> {
        self.depot_log.check_branch(request).await
    }

    /// Makes the reads that precede `create_branch`. It changes nothing.
    pub async fn prepare_branch(&self, request: BranchRequest) -> Result<PreparedBranch> {
        self.depot_log.prepare_branch(request).await
    }

    /// Creates a branch, and returns it once this site has applied it. After `outcome_unknown` the
    /// caller repeats the request, and after any other error it creates none. An equal branch without saves is returned too.
    pub async fn create_branch(&self, prepared: PreparedBranch) -> Result<CreatedBranch> {
        self.depot_log.create_branch(prepared).await
    }

    /// Returns the branches and merges from which `trees`, each a directory and a number, descend.
    pub async fn list_ancestry(&self, trees: Vec<(FilePath, ChangeNumber)>) -> Result<Ancestry> {
        self.depot_log.list_ancestry(trees).await
    }

    /// Returns the branches that this site knows and whose destinations have a path under `prefix`, by
    /// depot and number.
    pub async fn list_branches(&self, prefix: &PathPrefix) -> Result<Vec<NumberedBranch>> {
        self.depot_log.list_branches(prefix).await
    }

    /// Returns the locks that this site knows, in order of their folded paths.
    pub async fn list_locks(&self, query: LockQuery) -> Result<Vec<Lock>> {
        self.depot_log.list_locks(query).await
    }
}
