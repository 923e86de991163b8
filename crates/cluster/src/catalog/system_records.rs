//! Reading records of the system depot that are never undone, such as purges and revocations. A stale
//! replica has no false entry, so the union of enough replicas' lists does without a local quorum.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::api::{PAGE_ENTRY_COUNT_DEFAULT, UnconfirmedNodes};
use deltastore_model::{FileHeads, Name, Partition, PathPrefix, Result, Site};
use deltastore_runtime::progress::run_until_stalled;
use futures::future::{FutureExt, select_ok};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::sleep;

use super::snapshot::Snapshot;
use super::state::CatalogReader;
use crate::api::ListRequest;
use crate::recovery_stage::has_covering_quorum;
use crate::rpc::{Failure, Peer, View};

/// How long a replica is awaited while its transfer makes no progress.
const MERGE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a quorum of this site has before the other sites are asked too.
const LOCAL_READ_DURATION: Duration = Duration::from_millis(100);

/// The records that a union of lists must include.
pub enum RecordCoverage {
    /// Those that all sites confirmed, despite a disk fault, and those that this site confirmed.
    Confirmed,
    /// Those that all sites confirmed, by the replicas that vote on marking this site lost.
    ConfirmedWithout(Name),
    /// Those that any site acknowledged.
    Acknowledged,
}

/// The union of some replicas' lists.
pub struct MergedRecords {
    /// A file appears once for each replica that has it.
    pub files: Vec<FileHeads>,
    /// Unless the coverage is met: the replicas that were silent or not ready.
    pub missing_nodes: Option<UnconfirmedNodes>,
}

/// The state of each replica that has answered.
type Snapshots = BTreeMap<Name, Snapshot>;

fn is_ready(snapshots: &Snapshots, name: &Name, partition: Partition) -> bool {
    snapshots.get(name).is_some_and(|snapshot| snapshot.summaries.contains_key(&partition))
}

impl RecordCoverage {
    fn is_met(&self, view: &View, partition: Partition, snapshots: &Snapshots) -> bool {
        let get_stage = |name: &Name| {
            let stage = snapshots.get(name)?.recovery_stage;
            Some(stage.adjust_for_readiness(is_ready(snapshots, name, partition)))
        };
        let has_quorum = |site: &Site| has_covering_quorum(site, partition, get_stage);
        let has_ready_quorum =
            |site: &Site| site.has_quorum(partition, |name| is_ready(snapshots, name, partition));
        match self {
            Self::Confirmed => {
                let others = Vec::from_iter(view.get_other_active_sites());
                let has_all_others = others.iter().copied().all(has_quorum);
                let has_ready_other = others.iter().copied().any(has_ready_quorum);
                match has_quorum(view.get_site()) {
                    true => has_all_others || has_ready_other,
                    // A single site that is not ready may be the one with the disk fault.
                    false => has_all_others && (others.len() > 1 || has_ready_other),
                }
            }
            Self::ConfirmedWithout(name) => {
                let survivors = || view.get_active_sites().filter(|site| site.name != *name);
                // The disks of one site may be new.
                survivors().filter(|site| has_quorum(site)).count() >= survivors().count().min(2)
            }
            Self::Acknowledged => {
                view.get_source_sites().filter(|site| !has_ready_quorum(site)).count() <= 1
                    && has_ready_quorum(view.get_site())
            }
        }
    }
}

impl CatalogReader {
    /// Lists `prefix` on the replicas of all sites that are not marked lost, until `coverage` is met.
    pub async fn merge_records(
        self: &Arc<Self>,
        prefix: &PathPrefix,
        coverage: RecordCoverage,
    ) -> MergedRecords {
        self.merge_selected_records(prefix, None, coverage).await
    }

    /// Like `merge_records`. With `token_user`, each replica gives only the latest token of that user.
    pub async fn merge_selected_records(
        self: &Arc<Self>,
        prefix: &PathPrefix,
        token_user: Option<&str>,
        coverage: RecordCoverage,
    ) -> MergedRecords {
        loop {
            let view = self.rpc.get_view();
            let merged = self.merge_in_epoch(&view, (prefix, token_user), &coverage).await;
            // A replica refuses a request of an earlier epoch, although it is ready.
            if merged.missing_nodes.is_none() || self.rpc.check_epoch(&view).is_ok() {
                return merged;
            }
        }
    }

    async fn merge_in_epoch(
        self: &Arc<Self>,
        view: &View,
        (prefix, token_user): (&PathPrefix, Option<&str>),
        coverage: &RecordCoverage,
    ) -> MergedRecords {
        let partition = view.layout.get_partition(prefix.get_depot().unwrap_or_default());
        let list = |peer: Arc<Peer>| async move {
            let listing = pin!(self.list_replica(&peer, partition, (prefix, token_user)));
            (peer.name.clone(), run_until_stalled(MERGE_TIMEOUT, listing).await)
        };
        let replicas = view.get_source_sites().flat_map(|site| view.get_replicas(site, partition));
        let mut lists = FuturesUnordered::from_iter(replicas.map(list));
        let (mut files, mut snapshots) = (Vec::new(), BTreeMap::new());
        while let Some((name, outcome)) = lists.next().await {
            let Some(Ok((list, snapshot))) = outcome else { continue };
            files.extend(list);
            snapshots.insert(name, snapshot);
            if coverage.is_met(view, partition, &snapshots) {
                return MergedRecords { files, missing_nodes: None };
            }
        }
        let mut missing_nodes = UnconfirmedNodes::new();
        for site in view.get_source_sites() {
            for node in site.get_replicas(partition) {
                if !is_ready(&snapshots, &node.name, partition) {
                    missing_nodes.entry(site.name.clone()).or_default().push(node.name.clone());
                }
            }
        }
        MergedRecords { files, missing_nodes: Some(missing_nodes) }
    }

    /// Returns all files with `prefix` at this site, deleted or not, and the cursor of later changes.
    pub async fn list_records(
        self: &Arc<Self>,
        prefix: &PathPrefix,
    ) -> Result<(Vec<FileHeads>, Option<String>)> {
        let (prefix, limit) = (prefix.clone(), PAGE_ENTRY_COUNT_DEFAULT);
        let mut request = ListRequest { prefix, cursor: None, limit, includes_deleted: true };
        let mut files = Vec::new();
        loop {
            let page = self.list_files(request.clone()).await?;
            files.extend(page.files);
            request.cursor = page.next_cursor;
            if request.cursor.is_none() {
                return Ok((files, page.feed_cursor));
            }
        }
    }

    /// Like `list_records`, but a site that is catching up gets the confirmed records, without a
    /// cursor, so that it can serve reads by id.
    pub async fn list_confirmed_records(
        self: &Arc<Self>,
        prefix: &PathPrefix,
    ) -> Result<(Vec<FileHeads>, Option<String>)> {
        let merge = async {
            sleep(LOCAL_READ_DURATION).await;
            let merged = self.merge_records(prefix, RecordCoverage::Confirmed).await;
            match merged.missing_nodes {
                None => Ok((merged.files, None)),
                Some(_) => Err(Failure::NotReady.into()),
            }
        };
        Ok(select_ok([self.list_records(prefix).boxed(), merge.boxed()]).await?.0)
    }
}
