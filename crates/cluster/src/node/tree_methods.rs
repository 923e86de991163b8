//! The public methods of a node for reads by change number. Each fetches a number that this site
//! lacks, and gives `not_found` for one beyond the log.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use deltastore_model::{
    ChangeId, ChangeNumber, NumberQuery, NumberedChange, PathPrefix, PathRange, PathSet, Result,
};
use deltastore_store::{
    ChangeFilter, ChangePage, ChangeVersions, ComparisonPage, ComparisonQuery, IrregularFile,
    ListQuery, TreeDigests, VersionCursor,
};
use tokio::time::Instant;

use super::Node;
use crate::api::{FeedPage, ListPage, ListRequest};
use crate::rpc::{REQUEST_TIMEOUT, run_until};
use crate::trees::{
    CompareTrees, FindLiveFile, FindSharedNumber, GetUnlistedTime, ListChangeVersions,
    ListIrregularFiles, SearchChanges, SelectNumbered,
};

impl Node {
    /// Like `list_files`, within `paths`. With `directory_depth`, it lists only the first file below
    /// each directory of that many segments.
    pub async fn list_files_within(
        &self,
        request: ListRequest,
        paths: PathSet,
        directory_depth: Option<usize>,
    ) -> Result<ListPage> {
        let filter = ListQuery { paths: Some(paths), directory_depth, ..ListQuery::default() };
        self.catalog_reader.list_filtered(request, filter).await
    }

    /// Like `list_changes`, within `paths`.
    pub async fn list_changes_within(
        &self,
        prefix: &PathPrefix,
        paths: &PathSet,
        cursor: &str,
        limit: usize,
    ) -> Result<FeedPage> {
        self.catalog_reader.list_changes_within(prefix, paths, cursor, limit).await
    }

    /// Returns the depot of `prefix`, or else the depots in which a majority of sites has a file with it.
    pub async fn list_depots(&self, prefix: &PathPrefix) -> Result<BTreeSet<String>> {
        self.catalog_reader.list_depots(prefix).await
    }

    pub async fn compare_trees(&self, query: ComparisonQuery) -> Result<ComparisonPage> {
        let depot = query.prefix.get_depot().unwrap_or_default().to_owned();
        let number = NumberQuery::Number(query.numbers[0].max(query.numbers[1]));
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let (mut page, omitted) =
            self.trees.call_replica(&depot, number, CompareTrees(query)).await?;
        run_until(deadline, self.catalog_reader.restore_comparison(&mut page, &omitted)).await?;
        Ok(page)
    }

    /// Returns a value that changes whenever a result of `compare_trees` up to `number` does.
    pub async fn get_tree_digests(&self, depot: &str, number: ChangeNumber) -> Result<TreeDigests> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        run_until(deadline, self.trees.get_tree_digests(depot, number)).await
    }

    /// Returns a value that changes whenever a replica of this site lowers a stamp of `depot`.
    pub async fn count_restamps(&self, depot: &str) -> impl serde::Serialize + use<> {
        self.trees.count_restamps(depot).await
    }

    /// See `Catalog::find_shared_number`.
    pub async fn find_shared_number(
        &self,
        depot: &str,
        number: ChangeNumber,
        paths: PathSet,
    ) -> Result<ChangeNumber> {
        let request = FindSharedNumber(depot.into(), number, paths);
        self.trees.call_replica(depot, NumberQuery::Number(number), request).await
    }

    /// See `Catalog::find_live_file`.
    pub async fn find_live_file(
        &self,
        depot: &str,
        number: ChangeNumber,
        paths: PathSet,
    ) -> Result<Option<String>> {
        let request = FindLiveFile(depot.into(), number, paths);
        self.trees.call_replica(depot, NumberQuery::Number(number), request).await
    }

    /// See `Catalog::list_irregular_files`.
    pub async fn list_irregular_files(
        &self,
        depot: &str,
        number: ChangeNumber,
        paths: PathSet,
    ) -> Result<Option<Vec<IrregularFile>>> {
        let request = ListIrregularFiles(depot.into(), number, paths);
        self.trees.call_replica(depot, NumberQuery::Number(number), request).await
    }

    /// Returns a recent number, and a cursor from which the feed of `prefix`, which names one depot,
    /// has every file whose heads are not those of that tree. It asks no other site.
    pub async fn find_feed_start(&self, prefix: &PathPrefix) -> Result<(NumberedChange, String)> {
        // Any quorum that a later request for a page asks then includes a replica with the number.
        let last = self.find_quorum_number(prefix.get_depot().unwrap_or_default()).await?;
        self.catalog_reader.find_feed_start(prefix, last.number).await
    }

    /// Returns a value that changes whenever a result of `is_purged` does.
    pub fn get_purge_generation(&self) -> u64 {
        self.purged.get_generation()
    }

    /// Returns a hash of the purged contents that this node knows.
    pub fn get_purge_digest(&self) -> deltastore_model::ContentHash {
        self.purged.get_digest()
    }

    pub async fn search_changes(&self, filter: ChangeFilter) -> Result<ChangePage> {
        let (depot, number) =
            (filter.depot.clone(), NumberQuery::LastFrom(filter.numbers.end.saturating_sub(1)));
        self.trees.call_replica(&depot, number, SearchChanges(filter)).await
    }

    /// Returns the time through which listings of several depots omit `depot`, which has `number`.
    pub async fn get_unlisted_time_us(
        &self,
        depot: &str,
        number: ChangeNumber,
    ) -> Result<Option<i64>> {
        let request = GetUnlistedTime(depot.into());
        self.trees.call_replica(depot, NumberQuery::Number(number), request).await
    }

    /// Returns change `number` with up to `limit` versions in both `range` and `readable_paths`,
    /// from `cursor` on.
    pub async fn list_change_versions(
        &self,
        depot: &str,
        number: ChangeNumber,
        range: PathRange,
        readable_paths: PathSet,
        cursor: VersionCursor,
        limit: usize,
    ) -> Result<ChangeVersions> {
        let request = ListChangeVersions {
            depot: depot.into(),
            number,
            range,
            readable_paths,
            cursor,
            limit,
        };
        self.trees.call_replica(depot, NumberQuery::Number(number), request).await
    }

    /// Returns those of `ids` that are numbered up to `number`, which this site must have, and
    /// that have a version in `readable_paths`, if it is present.
    pub async fn select_numbered(
        &self,
        depot: String,
        number: ChangeNumber,
        ids: Vec<ChangeId>,
        readable_paths: Option<PathSet>,
    ) -> Result<Vec<ChangeId>> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let request = SelectNumbered { depot, number, ids, readable_paths };
        run_until(deadline, self.trees.select_numbered(request)).await
    }

    /// Returns the only change whose id is in `ids`, and numbers it if necessary.
    pub async fn find_change_by_id_prefix(
        &self,
        depot: &str,
        ids: RangeInclusive<ChangeId>,
    ) -> Result<NumberedChange> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        run_until(deadline, self.trees.find_change_by_id_prefix(depot, ids)).await
    }

    /// Returns a last number, and whether it may omit saves that this site has acknowledged because
    /// the other sites did not answer soon. It asks them only if a change here has no number.
    pub async fn find_recent_number(&self, depot: &str) -> Result<(NumberedChange, bool)> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        run_until(deadline, self.trees.find_recent_number(depot)).await
    }
}
