//! Pinning two replicas that differ only by the commits in flight, as those of a busy depot always do.
//!
//! The pinned state includes what each had when it was asked, and both hold it afterward; for a feed,
//! as far as its prefix goes. That takes no further round trip if the reader is the pinned replica, and
//! the commits of that prefix arrived in one order.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltastore_model::{ChangeId, Name, Partition, PathPrefix};
use deltastore_store::{Catalog, CoveringState, LogPosition};
use serde::{Deserialize, Serialize};

use super::cursor::{FeedStart, Pin};
use super::snapshot::{Snapshot, StateSummary};
use super::state::CatalogReader;
use crate::replication::SHORT_ENTRY_COUNT;
use crate::rpc::{Failure, Outcome, Peer, Request, View};

/// Makes a ready replica that still has the state `position` apply the changes `ids` of `source`.
#[derive(Serialize, Deserialize)]
pub(crate) struct CoverChanges {
    partition: Partition,
    position: LogPosition,
    source: Name,
    ids: Vec<ChangeId>,
    /// The state of `source` that ends with `ids`. The reply is then a `CoveringState`, if one is known,
    /// and otherwise this replica's sequence.
    summary: Option<StateSummary>,
    /// The reply omits changes that have no version with this folded prefix.
    prefix: Option<String>,
}

/// Returns those of the changes `ids` that may have a version with `prefix`. It reads
/// `SHORT_ENTRY_COUNT` versions at most.
fn select_changes(
    catalog: &Catalog,
    ids: Vec<ChangeId>,
    prefix: &PathPrefix,
) -> deltastore_store::Result<Vec<ChangeId>> {
    let (mut selected_ids, mut remaining_count) = (Vec::new(), SHORT_ENTRY_COUNT);
    for id in ids {
        let mut index = 0;
        let is_selected = loop {
            let Some(count) = remaining_count.checked_sub(1) else { break true };
            let Some(version) = catalog.get_version(id.get_version_id(index))? else {
                break index == 0;
            };
            (remaining_count, index) = (count, index + 1);
            if prefix.matches(&version.entry.path) {
                break true;
            }
        };
        selected_ids.extend(is_selected.then_some(id));
    }
    Ok(selected_ids)
}

impl Request for CoverChanges {
    type Handler = CatalogReader;
    type Reply = Option<(u64, Vec<ChangeId>)>;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { partition, position, source, ids, summary, prefix } = self;
        let start_id = reader.replica.check_ready(view, partition)?;
        let source = view.find_peer(&source).ok_or(Failure::Absent)?;
        if reader.catalog.get_position().session != position.session {
            return Err(Failure::Restarted);
        }
        let own_ids =
            reader.catalog.access_store(|catalog| catalog.list_recent_changes(partition))?;
        let own_ids = BTreeSet::from_iter(own_ids);
        let missing_ids = Vec::from_iter(ids.iter().copied().filter(|id| !own_ids.contains(id)));
        let pull = reader.replicator.ensure_changes(view, partition, missing_ids, Some(&source));
        Box::pin(pull).await.map_err(Failure::into_read_failure)?;
        let state = reader.catalog.access_store(|catalog| {
            let Some((summary, branch_length)) = summary else {
                return Ok(Some((catalog.get_position().sequence, Vec::new())));
            };
            let state =
                catalog.find_covering_state(partition, position.sequence, (summary, &ids))?;
            let has_same_branches =
                catalog.get_last_branch_head(partition)?.length == branch_length;
            let Some(CoveringState { sequence, mut extra_ids }) =
                state.filter(|_| has_same_branches)
            else {
                return Ok(None);
            };
            if let Some(prefix) = prefix {
                extra_ids = select_changes(catalog, extra_ids, &PathPrefix::from_folded(&prefix))?;
            }
            Ok(Some((sequence, extra_ids)))
        })?;
        reader.replica.check_start(start_id)?;
        Ok(state)
    }
}

impl CatalogReader {
    /// Pins the first of a quorum of two. Returns `None` if they need a reconciliation.
    pub(super) async fn pin_recent_difference(
        &self,
        view: &Arc<View>,
        (partition, prefix): (Partition, Option<&PathPrefix>),
        [(peer, own), (other_peer, other)]: [&(Arc<Peer>, Snapshot); 2],
    ) -> Option<Pin> {
        let (summary, other_summary) = (own.summaries[&partition]?, other.summaries[&partition]?);
        if summary.1 != other_summary.1 || other.recent_ids.is_empty() {
            return None;
        }
        let request = CoverChanges {
            partition,
            position: own.position,
            source: other_peer.name.clone(),
            ids: other.recent_ids.clone(),
            summary: Some(other_summary),
            prefix: prefix.map(|prefix| prefix.as_str().into()),
        };
        let (sequence, ids) = self.rpc.call_unless_silent(view, peer, request).await.ok()??;
        let mut start = FeedStart::new(&other_peer.name, other.position);
        if !ids.is_empty() {
            let (position, source) = (other.position, peer.name.clone());
            let request =
                CoverChanges { partition, position, source, ids, summary: None, prefix: None };
            (start.required_sequence, _) =
                self.rpc.call_unless_silent(view, other_peer, request).await.ok()??;
        }
        let pin = Pin::new(&peer.name, LogPosition { sequence, ..own.position });
        Some(Pin { alternatives: vec![start], ..pin })
    }
}
