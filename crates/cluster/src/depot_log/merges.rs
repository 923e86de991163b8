//! Finding the base of a merge of branches.

use std::sync::Arc;

use deltastore_model::{ChangeNumber, ErrorCode, FilePath, NumberQuery, Result};
use deltastore_store::{MergeQuery, NumberedMerge};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::state::DepotLog;
use crate::rpc::{Failure, Outcome, REQUEST_TIMEOUT, Request, View, retry_until};

/// The merges that are compared with the source's log. Only a restore invalidates any.
const CANDIDATE_COUNT_MAX: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) struct ListMerges(MergeQuery);

impl Request for ListMerges {
    type Handler = DepotLog;
    type Reply = Vec<NumberedMerge>;

    async fn serve(self, log: &Arc<DepotLog>, _: &Arc<View>) -> Outcome<Self::Reply> {
        log.catalog.run_job(false, move |catalog| catalog.list_merges(&self.0)).await
    }
}

impl DepotLog {
    /// Returns the merge with the newest tree of `source` that `destination` has at `number`.
    pub async fn find_last_merge(
        self: &Arc<Self>,
        (source, destination): (&FilePath, &FilePath),
        number: ChangeNumber,
    ) -> Result<Option<NumberedMerge>> {
        let list = |_| async {
            let query = NumberQuery::Number(number);
            let (peer, _) = self.locate_number(destination.get_directory_depot(), query).await?;
            let (source, destination) = (source.clone(), destination.clone());
            let query = MergeQuery { source, destination, number, limit: CANDIDATE_COUNT_MAX };
            self.rpc.call_unless_silent(&self.rpc.get_view(), &peer, ListMerges(query)).await
        };
        for merge in retry_until(Instant::now() + REQUEST_TIMEOUT, list).await? {
            // A restore may have lost the source's number, or given it to another tree.
            let query = NumberQuery::Number(merge.source_number);
            match self.locate_number(source.get_directory_depot(), query).await {
                Ok((_, change)) if change.digest == merge.source_digest => return Ok(Some(merge)),
                Err(Failure::Refused(error)) if error.code == ErrorCode::NotFound => {}
                outcome => drop(outcome?),
            }
        }
        Ok(None)
    }
}
