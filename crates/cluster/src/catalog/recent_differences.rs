//! Pinning two replicas that differ only by the commits in flight, as those of a busy depot always do.
//!
//! The pinned state includes what each had when it was asked, and both hold it afterward. That takes
//! no further round trip if the reader is the pinned replica and the commits arrived in one order.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltastore_model::{ChangeId, Name, Partition};
use deltastore_store::{CoveringState, LogPosition};
use serde::{Deserialize, Serialize};

use super::cursor::Pin;
use super::snapshot::{Snapshot, StateSummary};
use super::state::CatalogReader;
use crate::rpc::{Failure, Outcome, Peer, Request, View};

/// Makes a ready replica that still has the state `position` apply the changes `ids` of `source`.
#[derive(Serialize, Deserialize)]
pub(crate) struct CoverChanges {
    partition: Partition,
    position: LogPosition,
    source: Name,
    ids: Vec<ChangeId>,
    /// The state of `source` that ends with `ids`. The reply is then a `CoveringState`, if one is known.
    summary: Option<StateSummary>,
}

impl Request for CoverChanges {
    type Handler = CatalogReader;
    type Reply = Option<(u64, Vec<ChangeId>)>;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { partition, position, source, ids, summary } = self;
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
            let Some((summary, branch_length)) = summary else { return Ok(None) };
            let state =
                catalog.find_covering_state(partition, position.sequence, (summary, &ids))?;
            let has_same_branches =
                catalog.get_last_branch_head(partition)?.length == branch_length;
            Ok(state.filter(|_| has_same_branches))
        })?;
        reader.replica.check_start(start_id)?;
        Ok(state.map(|CoveringState { sequence, extra_ids }| (sequence, extra_ids)))
    }
}

impl CatalogReader {
    /// Pins the first of a quorum of two. Returns `None` if they need a reconciliation.
    pub(super) async fn pin_recent_difference(
        &self,
        view: &Arc<View>,
        partition: Partition,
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
        };
        let (sequence, ids) = self.rpc.call_unless_silent(view, peer, request).await.ok()??;
        let mut pin = Pin::new(&peer.name, LogPosition { sequence, ..own.position });
        if ids.is_empty() {
            pin.equals.push(Pin::new(&other_peer.name, other.position));
        } else {
            let (position, source) = (other.position, peer.name.clone());
            let request = CoverChanges { partition, position, source, ids, summary: None };
            self.rpc.call_unless_silent(view, other_peer, request).await.ok()?;
        }
        Some(pin)
    }
}
