//! Periodic reconciliation with every other replica of this node's partitions.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::Partition;

use crate::durability::StoreKind;
use crate::node::Node;
use crate::polling::PollTimer;
use crate::rpc::{Health, Outcome, Peer};
use crate::view::View;

const ROUND_INTERVAL: Duration = Duration::from_millis(300);
/// Changes stamped this close to the present are left to the saves that are delivering them.
const IN_FLIGHT_MARGIN_US: u64 = 1 << 20;

impl Node {
    pub(super) async fn run_anti_entropy(self: Arc<Self>) {
        let mut timer = PollTimer::new();
        loop {
            let view = self.get_view();
            let groups = view.group_by_replica(view.get_source_sites(), &view.get_own_partitions());
            let mut peers = view.get_peers(groups.keys());
            peers.retain(|peer| !peer.is_self);
            peers.sort_by_cached_key(|_| self.host.generate_random());
            self.sleep_with_jitter(ROUND_INTERVAL).await;
            for peer in &peers {
                if self.get_view().get_epoch() != view.get_epoch() {
                    break;
                }
                if peer.get_health() != Health::Healthy {
                    continue;
                }
                let partitions = groups[&peer.name].clone();
                if let Err(failure) = self.reconcile_settled(&view, peer, partitions).await {
                    tracing::debug!(peer = %peer.name, %failure, "anti-entropy failed");
                }
                timer.observe_value(self.catalog.get_position().sequence);
                self.sleep_with_jitter(timer.compute_interval(ROUND_INTERVAL, peers.len())).await;
            }
        }
    }

    async fn reconcile_settled(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        mut partitions: Vec<Partition>,
    ) -> Outcome<()> {
        // Catch-up is already pulling the others.
        partitions.retain(|&partition| self.check_ready(view, partition).is_ok());
        let roots = self.get_roots(view, peer, partitions.clone(), None).await?;
        let now_us = self.host.get_time_us() / IN_FLIGHT_MARGIN_US * IN_FLIGHT_MARGIN_US;
        let past_us = 0..now_us.saturating_sub(IN_FLIGHT_MARGIN_US);
        let future_us = now_us.saturating_add(4 * IN_FLIGHT_MARGIN_US)..u64::MAX;
        let position = self.catalog.get_position();
        self.pull_changes(view, (peer, &roots), &partitions, &[past_us, future_us], true).await?;
        if self.catalog.get_position().sequence != position.sequence {
            self.sync_store(StoreKind::Catalog).await?;
        }
        Ok(())
    }
}
