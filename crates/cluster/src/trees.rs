//! Reads by change number. Their answers never change, so any replica that has applied the number
//! gives them, and no quorum is needed.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::api::ChangeSelector;
use deltastore_model::{
    ChangeId, ChangeNumber, ErrorCode, NumberQuery, NumberedChange, PathRange, PathSet, Result,
};
use deltastore_store::{
    Catalog, ChangeFilter, ChangePage, ChangeVersions, ComparisonPage, ComparisonQuery,
    FileSelection, IrregularFile, TreeDigests, VersionCursor,
};
use derive_new::new;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::catalog::OmittedHeads;
use crate::depot_log::DepotLog;
use crate::replication::SHORT_ENTRY_COUNT;
use crate::rpc::{
    Failure, FanOut, Outcome, Peer, REQUEST_TIMEOUT, Request, Rpc, View, retry_until,
};
use crate::storage::Storage;

/// How long a list of changes waits for the numbers of the newest saves.
const NUMBERING_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(new)]
pub(crate) struct Trees {
    rpc: Arc<Rpc>,
    catalog: Arc<Storage<Catalog>>,
    log: Arc<DepotLog>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CompareTrees(pub ComparisonQuery);

impl Request for CompareTrees {
    type Handler = Trees;
    type Reply = (ComparisonPage, [OmittedHeads; 2]);

    fn is_bulk(&self) -> bool {
        use FileSelection::{Changed, ChangedWithin, Subtree};
        matches!(self.0.selection, Changed(Some(_)) | ChangedWithin(_, Some(_)) | Subtree(_))
    }

    async fn serve(self, trees: &Arc<Trees>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let is_later_page = self.is_bulk();
        let compare = move |catalog: &Catalog| catalog.compare_trees(&self.0);
        let mut page = trees.catalog.run_page_job(is_later_page, compare).await?;
        let omitted = OmittedHeads::split_comparison(&mut page);
        Ok((page, omitted))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetTreeDigests(String, ChangeNumber);

impl Request for GetTreeDigests {
    type Handler = Trees;
    type Reply = TreeDigests;

    async fn serve(self, trees: &Arc<Trees>, view: &Arc<View>) -> Outcome<Self::Reply> {
        // The log of an unready replica may have diverged.
        trees.log.replica.check_ready(view, view.layout.get_partition(&self.0))?;
        trees.catalog.access_store(|catalog| catalog.get_tree_digests(&self.0, self.1))
    }
}

/// Returns a value that changes with each restamp at the receiver, and with each start.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountRestamps;

impl Request for CountRestamps {
    type Handler = Trees;
    type Reply = (u64, u64);

    async fn serve(self, trees: &Arc<Trees>, _: &Arc<View>) -> Outcome<Self::Reply> {
        Ok((trees.log.replica.get_start_id(), trees.catalog.get_restamp_count()))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindSharedNumber(pub String, pub ChangeNumber, pub PathSet);

impl Request for FindSharedNumber {
    type Handler = Trees;
    type Reply = ChangeNumber;

    async fn serve(self, trees: &Arc<Trees>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let find = move |catalog: &Catalog| catalog.find_shared_number(&self.0, self.1, &self.2);
        trees.catalog.run_job(false, find).await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListIrregularFiles(pub String, pub ChangeNumber, pub PathSet);

impl Request for ListIrregularFiles {
    type Handler = Trees;
    type Reply = Option<Vec<IrregularFile>>;

    async fn serve(self, trees: &Arc<Trees>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let Self(depot, number, paths) = self;
        let list = move |catalog: &Catalog| catalog.list_irregular_files(&depot, number, &paths);
        trees.catalog.run_job(false, list).await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindLiveFile(pub String, pub ChangeNumber, pub PathSet);

impl Request for FindLiveFile {
    type Handler = Trees;
    type Reply = Option<String>;

    async fn serve(self, trees: &Arc<Trees>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let Self(depot, number, paths) = self;
        let find = move |catalog: &Catalog| catalog.find_live_file(&depot, number, &paths);
        trees.catalog.run_job(false, find).await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SearchChanges(pub ChangeFilter);

impl Request for SearchChanges {
    type Handler = Trees;
    type Reply = ChangePage;

    async fn serve(self, trees: &Arc<Trees>, _: &Arc<View>) -> Outcome<Self::Reply> {
        trees.catalog.run_job(false, move |catalog| catalog.search_changes(&self.0)).await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListChangeVersions {
    pub depot: String,
    pub number: ChangeNumber,
    pub range: PathRange,
    pub readable_paths: PathSet,
    pub cursor: VersionCursor,
    pub limit: usize,
}

impl Request for ListChangeVersions {
    type Handler = Trees;
    type Reply = ChangeVersions;

    async fn serve(self, trees: &Arc<Trees>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { depot, number, range, readable_paths, cursor, limit } = self;
        let list = move |catalog: &Catalog| {
            catalog.list_change_versions(&depot, number, &range, &readable_paths, &cursor, limit)
        };
        trees.catalog.run_job(false, list).await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetUnlistedTime(pub String);

impl Request for GetUnlistedTime {
    type Handler = Trees;
    type Reply = Option<i64>;

    async fn serve(self, trees: &Arc<Trees>, _: &Arc<View>) -> Outcome<Self::Reply> {
        trees.catalog.access_store(|catalog| catalog.get_unlisted_time_us(&self.0))
    }
}

/// Returns two of the numbered changes with these ids, which shows whether the ids are ambiguous.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindChangesById {
    depot: String,
    ids: RangeInclusive<ChangeId>,
}

impl Request for FindChangesById {
    type Handler = Trees;
    type Reply = Vec<NumberedChange>;

    async fn serve(self, trees: &Arc<Trees>, _: &Arc<View>) -> Outcome<Self::Reply> {
        trees.catalog.access_store(|catalog| catalog.list_changes_by_id(&self.depot, self.ids, 2))
    }
}

/// Returns those of `ids` that are numbered up to `number`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SelectNumbered {
    pub depot: String,
    pub number: ChangeNumber,
    pub ids: Vec<ChangeId>,
    /// If present, selects only the changes with a version in this set.
    pub readable_paths: Option<PathSet>,
}

impl Request for SelectNumbered {
    type Handler = Trees;
    type Reply = Vec<ChangeId>;

    async fn serve(self, trees: &Arc<Trees>, view: &Arc<View>) -> Outcome<Self::Reply> {
        // The log of an unready replica may have diverged.
        trees.log.replica.check_ready(view, view.layout.get_partition(&self.depot))?;
        let is_short = self.ids.len() <= SHORT_ENTRY_COUNT && self.readable_paths.is_none();
        let select = move |catalog: &Catalog| {
            let find = |query| catalog.find_numbered_change(&self.depot, query);
            if find(NumberQuery::Number(self.number))?.is_none() {
                return Ok(None);
            }
            let mut ids = Vec::new();
            for id in self.ids {
                let Some(change) = find(NumberQuery::Change(id))? else { continue };
                let has_version =
                    |paths| catalog.has_version_within(&self.depot, change.number, paths);
                if change.number <= self.number
                    && self.readable_paths.as_ref().map_or(Ok(true), has_version)?
                {
                    ids.push(id);
                }
            }
            Ok(Some(ids))
        };
        trees.catalog.run_job(is_short, select).await?.ok_or(Failure::Absent)
    }
}

/// Returns whether the partition of a depot has changes without a number, and the depot's last number.
#[derive(Serialize, Deserialize)]
pub(crate) struct HasUnnumbered(String);

impl Request for HasUnnumbered {
    type Handler = Trees;
    type Reply = (bool, Option<NumberedChange>);

    async fn serve(self, trees: &Arc<Trees>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let partition = view.layout.get_partition(&self.0);
        let start_id = trees.log.replica.check_ready(view, partition)?;
        // In this order, the number includes every change that is not counted.
        let reply = trees.catalog.access_store(|catalog| {
            let has_unnumbered = catalog.count_unnumbered_changes(partition)? > 0;
            Ok((has_unnumbered, catalog.find_numbered_change(&self.0, NumberQuery::Last)?))
        })?;
        trees.log.replica.check_start(start_id).map(|()| reply)
    }
}

impl Trees {
    pub async fn find_recent_number(&self, depot: &str) -> Result<(NumberedChange, bool)> {
        let view = self.rpc.get_view();
        let partition = view.layout.get_partition(depot);
        let number_changes = async {
            let ask =
                |peer: Arc<Peer>| self.rpc.call_peer(&view, &peer, HasUnnumbered(depot.into()));
            let replies = self
                .rpc
                .gather_quorum(&view, (view.get_site(), partition), FanOut::Hedged, ask)
                .await
                .ok()?;
            match replies.iter().any(|(_, (has_unnumbered, _))| *has_unnumbered) {
                true => self.log.number_saved_changes(depot).await.ok(),
                // Another quorum may lack the only replica that has numbered an acknowledged save.
                false => {
                    replies.iter().filter_map(|(_, (_, last))| *last).max_by_key(|last| last.number)
                }
            }
        };
        match timeout(NUMBERING_TIMEOUT, number_changes).await {
            Ok(Some(last)) => Ok((last, false)),
            _ => Ok((self.log.locate_number(depot, NumberQuery::Last).await?.1, true)),
        }
    }

    /// Sends `request` to a local replica that has applied the number that `query` selects.
    pub async fn call_replica<R: Request + Clone + Sync>(
        &self,
        depot: &str,
        query: NumberQuery,
        request: R,
    ) -> Result<R::Reply> {
        let call = |_| async {
            let (peer, _) = self.log.locate_number(depot, query).await?;
            self.rpc.call_unless_silent(&self.rpc.get_view(), &peer, request.clone()).await
        };
        Ok(retry_until(Instant::now() + REQUEST_TIMEOUT, call).await?)
    }

    pub async fn get_tree_digests(&self, depot: &str, number: ChangeNumber) -> Result<TreeDigests> {
        let (view, request) = (self.rpc.get_view(), GetTreeDigests(depot.into(), number));
        let replicas = view.get_replicas(view.get_site(), view.layout.get_partition(depot));
        let ask = |peer: Arc<Peer>| self.rpc.call_peer(&view, &peer, request.clone());
        match self.rpc.try_hedged(replicas, ask).await {
            Ok(digests) => Ok(digests),
            Err(_) => self.call_replica(depot, NumberQuery::Number(number), request).await,
        }
    }

    /// Returns the reply of each local replica of `depot` that is not silent.
    pub async fn count_restamps(&self, depot: &str) -> Vec<Option<(u64, u64)>> {
        let view = &self.rpc.get_view();
        let replicas = view.get_replicas(view.get_site(), view.layout.get_partition(depot));
        let ask = |peer: Arc<Peer>| async move {
            self.rpc.call_unless_silent(view, &peer, CountRestamps).await.ok()
        };
        futures::future::join_all(replicas.into_iter().map(ask)).await
    }

    pub async fn select_numbered(&self, request: SelectNumbered) -> Result<Vec<ChangeId>> {
        let view = self.rpc.get_view();
        let replicas =
            view.get_replicas(view.get_site(), view.layout.get_partition(&request.depot));
        let ask = |peer: Arc<Peer>| self.rpc.call_peer(&view, &peer, request.clone());
        Ok(self.rpc.try_hedged(replicas, ask).await?)
    }

    pub async fn find_change_by_id_prefix(
        &self,
        depot: &str,
        ids: RangeInclusive<ChangeId>,
    ) -> Result<NumberedChange> {
        let request = FindChangesById { depot: depot.into(), ids: ids.clone() };
        let mut changes = self.call_replica(depot, NumberQuery::Last, request.clone()).await?;
        if changes.is_empty() {
            let last = self.log.number_saved_changes(depot).await?;
            changes = self.call_replica(depot, NumberQuery::Number(last.number), request).await?;
        }
        let digits = ChangeSelector::Id(ids);
        match changes[..] {
            [change] => Ok(change),
            [] => Err(ErrorCode::NotFound.with_message(format!(
                "depot={depot:?} has no change={digits}; see `deltastore changes`"
            ))),
            _ => Err(ErrorCode::InvalidRequest.with_message(format!(
                "change={digits} matches several changes; give more digits"
            ))),
        }
    }
}
