//! Periodic reconciliation with every other replica of this node's partitions.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::Partition;
use deltastore_runtime::progress::run_until_progress;
use deltastore_scheduler::JobClass;
use derive_new::new;

use super::state::Replicator;
use crate::executor::PollTimer;
use crate::rpc::{Health, Outcome, Peer, View};
use crate::worker::{Worker, WorkerState};

const ROUND_INTERVAL: Duration = Duration::from_millis(300);
/// Changes stamped this close to the present are left to the saves that are delivering them.
const IN_FLIGHT_MARGIN_US: u64 = 1 << 20;

impl Replicator {
    async fn reconcile_settled(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        mut partitions: Vec<Partition>,
    ) -> Outcome<()> {
        // Catch-up is already pulling the others.
        partitions.retain(|&partition| self.replica.check_ready(view, partition).is_ok());
        // A slow fetch probably transfers the same changes, and a request waits for it.
        let has_slow_fetch = |&partition: &Partition| {
            self.logs.get_replica(partition).is_ok_and(|replica| replica.fetch_lock.is_locked())
        };
        partitions.retain(|partition| !has_slow_fetch(partition));
        let roots = self.get_roots(view, peer, partitions.clone(), None).await?;
        let now_us = self.executor.get_time_us() / IN_FLIGHT_MARGIN_US * IN_FLIGHT_MARGIN_US;
        let past_us = 0..now_us.saturating_sub(IN_FLIGHT_MARGIN_US);
        let future_us = now_us.saturating_add(4 * IN_FLIGHT_MARGIN_US)..u64::MAX;
        let position = self.catalog.get_position();
        let time_ranges_us = [past_us, future_us];
        let pull = self.pull_changes(view, (peer, &roots), &partitions, &time_ranges_us);
        run_until_progress(pin!(pull), || partitions.iter().any(has_slow_fetch))
            .await
            .transpose()?;
        for &(partition, head) in roots.log_heads.iter().filter(|(index, _)| roots.is_ready(*index))
        {
            let transfer = self.learn_log(view, partition, head, peer).await;
            self.check_log_transfer(partition, (peer, &roots), transfer)?;
        }
        if self.catalog.get_position().sequence != position.sequence {
            self.catalog.sync_store().await?;
        }
        Ok(())
    }
}

/// A step reconciles once with every other replica, and pauses between them.
#[derive(new)]
pub(crate) struct AntiEntropyWorker {
    replicator: Arc<Replicator>,
    #[new(value = "PollTimer::new()")]
    timer: PollTimer,
}

impl Worker for AntiEntropyWorker {
    const NAME: &str = "anti_entropy";
    const CLASS: JobClass = JobClass::Repair;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let Replicator { executor, rpc, catalog, .. } = &*self.replicator;
        let view = rpc.get_view();
        let groups = view.group_by_replica(view.get_source_sites(), &view.get_own_partitions());
        let mut peers = view.get_peers(groups.keys());
        peers.retain(|peer| !peer.is_self);
        peers.sort_by_cached_key(|_| executor.generate_random());
        executor.sleep_with_jitter(ROUND_INTERVAL).await;
        let mut outcome = Ok(());
        for peer in &peers {
            if rpc.check_epoch(&view).is_err() {
                break;
            }
            if peer.get_health() != Health::Healthy {
                continue;
            }
            let partitions = groups[&peer.name].clone();
            outcome = self.replicator.reconcile_settled(&view, peer, partitions).await.and(outcome);
            self.timer.observe_value(catalog.get_position().sequence);
            executor
                .sleep_with_jitter(self.timer.compute_interval(ROUND_INTERVAL, peers.len()))
                .await;
        }
        outcome.map(|()| WorkerState::Busy)
    }

    async fn wait_for_work(&mut self) {}
}
