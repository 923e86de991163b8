//! Naming to a content's owner the contents in this replica's log.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::Name;
use deltastore_store::{ContentReference, LogPosition};
use serde::{Deserialize, Serialize};

use super::state::Replicator;
use crate::rpc::{Outcome, Request, View};

/// The versions that one step reads, and the steps of one reply.
const STEP_VERSION_COUNT: usize = 1024;
const SCAN_STEP_COUNT: usize = 16;
const COPY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const COPY_POLL_COUNT: usize = 10;

/// Returns the contents after a position in a replica's log that `owner` owns.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScanContents {
    pub owner: Name,
    pub after: Option<LogPosition>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ScannedContents {
    pub references: Vec<ContentReference>,
    pub position: LogPosition,
    pub is_complete: bool,
    /// The replica's generation if it is ready, which saves the next commit a round trip.
    pub generation: Option<u64>,
}

impl Request for ScanContents {
    type Handler = Replicator;
    type Reply = ScannedContents;
    const IS_EPOCH_BOUND: bool = true;

    fn is_bulk(&self) -> bool {
        true
    }

    async fn serve(
        self,
        replicator: &Arc<Replicator>,
        view: &Arc<View>,
    ) -> Outcome<ScannedContents> {
        let step_count = if replicator.wait_for_catalog().await? { SCAN_STEP_COUNT } else { 0 };
        let (start_id, end) =
            (replicator.replica.get_start_id(), replicator.catalog.get_position());
        let mut sequence =
            self.after.map_or(0, |position| replicator.catalog.resolve_position(position));
        let (mut references, mut is_complete) = (Vec::new(), false);
        for _ in 0..step_count {
            let (view, owner) = (view.clone(), self.owner.clone());
            let scan = move |replicator: &Replicator| {
                let (site, owner) = (view.get_site(), view.get_site().find_node(&owner));
                let is_owned = |key| owner.is_some_and(|owner| site.is_owner(key, owner));
                let scanned =
                    replicator.catalog.scan_contents(sequence, STEP_VERSION_COUNT, &is_owned);
                replicator.catalog.check_result(scanned)
            };
            let step_references;
            (step_references, sequence, is_complete) = match sequence == end.sequence {
                true => scan(replicator)?,
                false => replicator.executor.run_index_job(replicator, scan).await?,
            };
            references.extend(step_references);
            if is_complete {
                break;
            }
        }
        replicator.replica.check_start(start_id)?;
        let state = replicator.replica.read_state();
        let generation = state.get_unready_partitions().is_empty().then_some(state.generation);
        Ok(ScannedContents {
            references,
            position: LogPosition { sequence, ..end },
            is_complete,
            generation,
        })
    }
}

impl Replicator {
    /// Returns whether, within a short time, this node is not far from the end of a copy of the
    /// catalog from another site. Until then it names no contents: their transfer would take the WAN
    /// from the catalog, without which the site serves no heads.
    async fn wait_for_catalog(&self) -> Outcome<bool> {
        for _ in 0..COPY_POLL_COUNT {
            if self.count_uncopied_changes()? <= self.overlapped_change_count {
                return Ok(true);
            }
            tokio::time::sleep(COPY_POLL_INTERVAL).await;
        }
        Ok(false)
    }
}
