//! How far this site's depot logs are behind those of the other sites.
//!
//! A site that has just reconnected does not know yet what it lacks, so only the others can tell.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{LogHead, LogOperation, Partition};
use deltastore_store::Catalog;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::state::Replicator;
use crate::rpc::{Outcome, Request, View};

/// Returns the heads of the node's logs that are not empty.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListLogHeads;

impl Request for ListLogHeads {
    type Handler = Replicator;
    type Reply = Vec<(Partition, LogHead)>;

    async fn serve(self, replicator: &Arc<Replicator>, view: &Arc<View>) -> Outcome<Self::Reply> {
        replicator.list_log_heads(&view.get_own_partitions())
    }
}

/// Returns the age of the node's oldest entry that logs of these lengths, by partition, lack.
#[derive(Serialize, Deserialize)]
pub(crate) struct MeasureLag(Vec<u64>);

impl Request for MeasureLag {
    type Handler = Replicator;
    type Reply = Duration;

    async fn serve(self, replicator: &Arc<Replicator>, view: &Arc<View>) -> Outcome<Duration> {
        let mut heads = replicator.list_log_heads(&view.get_own_partitions())?;
        let now_us = replicator.executor.get_time_us() as i64;
        let get_length = move |partition: Partition| self.0.get(partition as usize).copied();
        heads.retain(|&(partition, head)| get_length(partition) < Some(head.length));
        let measure_lag = move |catalog: &Catalog| {
            let mut lag_us = 0;
            for (partition, _) in heads {
                let start_index = get_length(partition).unwrap_or(0);
                let entries = catalog.list_log_entries(partition, start_index, 0)?;
                for operation in entries.iter().flat_map(|entry| &entry.operations) {
                    let (LogOperation::Number { time_us, .. }
                    | LogOperation::Close { time_us, .. }
                    | LogOperation::Reserve { time_us, .. }
                    | LogOperation::Unlist { time_us, .. }
                    | LogOperation::Branch { time_us, .. }
                    | LogOperation::RestoreBranch { time_us, .. }
                    | LogOperation::RestoreMerge { time_us, .. }
                    | LogOperation::Lock { time_us, .. }) = *operation;
                    lag_us = now_us.saturating_sub(time_us).max(lag_us);
                }
            }
            Ok(Duration::from_micros(lag_us as u64))
        };
        replicator.catalog.run_job(false, measure_lag).await
    }
}

impl Replicator {
    /// Returns, by partition, the length of the log that every quorum of the answering replicas has.
    async fn list_site_log_lengths(&self, view: &Arc<View>) -> Vec<u64> {
        let (site, peers) = (view.get_site(), view.get_site_peers(view.get_site()));
        let replies = join_all(peers.iter().map(|peer| async move {
            let heads = self.rpc.call_peer(view, peer, ListLogHeads).await.ok()?;
            Some((&peer.name, BTreeMap::from_iter(heads)))
        }));
        let heads_by_node = BTreeMap::from_iter(replies.await.into_iter().flatten());
        let find_length = |partition| {
            let replicas = site.get_replicas(partition);
            let replies = replicas.iter().filter_map(|node| heads_by_node.get(&node.name));
            let heads = replies.map(|heads| heads.get(&partition).map_or(0, |head| head.length));
            let mut lengths = Vec::from_iter(heads);
            lengths.sort_unstable();
            lengths.get(replicas.len() / 2).copied().unwrap_or(0)
        };
        view.get_all_partitions().into_iter().map(find_length).collect()
    }

    /// Returns the age of the oldest number or lock that this site lacks and an answering node of
    /// another site has.
    pub async fn measure_lag(&self) -> Duration {
        let view = &self.rpc.get_view();
        let (lengths, peers) = (self.list_site_log_lengths(view).await, view.get_remote_peers());
        let calls =
            peers.iter().map(|peer| self.rpc.call_peer(view, peer, MeasureLag(lengths.clone())));
        join_all(calls).await.into_iter().flatten().max().unwrap_or_default()
    }
}
