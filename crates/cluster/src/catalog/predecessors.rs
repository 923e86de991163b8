//! The check of a save's predecessors. Its change can get no number while one of them is neither
//! found nor denied by every site, and the present position of its depot would wait for that number.

use std::sync::Arc;

use deltastore_model::{ChangeId, ErrorCode, Partition, Result};
use deltastore_store::Catalog;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::state::CatalogReader;
use crate::replication::SHORT_ENTRY_COUNT;
use crate::rpc::{Outcome, Peer, Request, View, retry_until};

/// Returns those of `ids` that are no change or branch here, and whether the replica can deny them.
#[derive(Serialize, Deserialize)]
pub(crate) struct SelectUnknownChanges {
    partition: Partition,
    ids: Vec<ChangeId>,
}

impl Request for SelectUnknownChanges {
    type Handler = CatalogReader;
    type Reply = (Vec<ChangeId>, bool);
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { partition, ids } = self;
        let start_id = reader.replica.check_ready(view, partition);
        let is_short = ids.len() <= SHORT_ENTRY_COUNT;
        let select = move |catalog: &Catalog| catalog.select_unknown_changes(ids);
        let unknown_ids = reader.catalog.run_job(is_short, select).await?;
        Ok((unknown_ids, start_id.and_then(|id| reader.replica.check_start(id)).is_ok()))
    }
}

impl CatalogReader {
    /// Fails if only a site that does not answer may have one of `ids`. An acknowledged change is at two.
    pub(crate) async fn check_predecessors(
        self: &Arc<Self>,
        partition: Partition,
        ids: &[ChangeId],
        deadline: Instant,
    ) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        let missing_ids = &Mutex::new(ids.to_vec());
        let search = |_| async {
            let view = &self.rpc.get_view();
            let ask_replica = |peer: Arc<Peer>| async move {
                let request = SelectUnknownChanges { partition, ids: missing_ids.lock().clone() };
                let (unknown_ids, is_ready) = self.rpc.call_peer(view, &peer, request).await?;
                let mut missing_ids = missing_ids.lock();
                missing_ids.retain(|id| unknown_ids.contains(id));
                Ok((missing_ids.is_empty(), is_ready))
            };
            self.search_replicas(view, partition, ask_replica).await
        };
        Box::pin(retry_until(deadline, search)).await.map_err(|failure| {
            ErrorCode::Unavailable.with_message(format!(
                "no site that answers has predecessor={} ({failure}), so this change could get no \
                 number; retry when every site answers or is marked lost",
                missing_ids.lock().first().unwrap_or(&ids[0])
            ))
        })
    }
}
