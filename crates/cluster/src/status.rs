//! What a node reports about itself and about the cluster.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use deltastore_model::api::{Readiness, StatusReply, convert_time};
use deltastore_model::{Error, Name, Result, SiteState};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::rpc::{Outcome, Request};
use crate::view::View;

#[derive(Serialize, Deserialize)]
pub(crate) struct GetStatus;

impl Request for GetStatus {
    type Reply = StatusReply;

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<StatusReply> {
        Ok(node.get_status())
    }
}

impl Node {
    pub fn get_status(&self) -> StatusReply {
        let (view, unready_count, blocked_on) = {
            let state = self.replica.read();
            (
                state.view.clone(),
                state.get_unready_partitions().len() as u64,
                state.blocked_on.clone(),
            )
        };
        let is_ready = unready_count == 0 && view.get_site().state != SiteState::Lost;
        // The checks are read before the queues that they fill.
        let check_count =
            u64::from(self.audit.is_pending()) + u64::from(self.content.follower.is_behind(&view));
        let (statistics, missing) = (self.store.get_statistics(), &self.content.missing);
        let missing_count = missing.get_length() as u64;
        let last_scrub_time_us = self.content.last_scrub_time_us.load(Ordering::Relaxed);
        StatusReply {
            name: self.name.clone(),
            site: self.site_name.clone(),
            state: if is_ready { Readiness::Ready } else { Readiness::CatchingUp },
            blocked_on: if is_ready { Vec::new() } else { blocked_on },
            content_bytes: statistics.content_bytes,
            metadata_bytes: statistics.metadata_bytes + self.catalog.get_disk_bytes(),
            logical_bytes: statistics.logical_bytes,
            free_bytes: self.disk.get_free_bytes().unwrap_or(0),
            wan_bytes_sent: self.network.get_wan_bytes_sent(),
            pending_replication: check_count
                + unready_count
                + missing_count.max(statistics.damaged_count)
                + self.missing_record_count.get_sum()
                + self.deliveries.background_count.get_sum()
                + self.content.handoff.get_pending_count(&view),
            epoch: view.get_epoch(),
            damaged_count: statistics.damaged_count,
            missing_count,
            fetched_count: missing.fetched_count.load(Ordering::Relaxed),
            fetched_bytes: missing.fetched_bytes.load(Ordering::Relaxed),
            handoff_count: self.content.handoff.completed_count.load(Ordering::Relaxed),
            rewritten_bytes: statistics.rewritten_bytes,
            rebuilt_bytes: statistics.rebuilt_bytes,
            disk_read_bytes: statistics.disk_read_bytes,
            last_scrub_time: (last_scrub_time_us > 0)
                .then(|| convert_time(last_scrub_time_us as i64)),
            oldest_missing_age_ms: missing.get_oldest_age().as_millis() as u64,
            fetch_contents_per_s: missing.get_fetch_rate(),
            uptime_ms: self.start_time.elapsed().as_millis() as u64,
        }
    }

    /// Returns the status of every node in the layout, or why it did not answer.
    pub async fn get_cluster_status(self: &Arc<Self>) -> Vec<(Name, Result<StatusReply>)> {
        let view = self.get_view();
        let mut calls = Vec::new();
        for peer in view.get_all_peers() {
            let call = self.call_peer(&view, &peer, GetStatus);
            calls.push(async move { (peer.name.clone(), call.await.map_err(Error::from)) });
        }
        join_all(calls).await
    }
}
