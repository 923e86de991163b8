//! A node whose work is late tells all others that it is *slow* for a period. See
//! `journal/decisions/slow-node-share.md`.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::Name;
use deltastore_scheduler::JobClass;
use derive_new::new;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::executor::Executor;
use crate::rpc::{Outcome, Request, Rpc, View};
use crate::worker::{Worker, WorkerState};

/// The value of `LatenessMeter::get_lateness` at which a node is slow.
const LATENESS_MAX: Duration = Duration::from_millis(400);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// A node probes its cores if a sample is this late.
const TIMER_DELAY_MAX: Duration = Duration::from_millis(40);
/// A slow node also probes them this long before its period ends, unless it has had no lateness for
/// `PROBED_DURATION_MAX`.
const PROBE_LEAD: Duration = Duration::from_millis(500);
const PROBED_DURATION_MAX: Duration = Duration::from_secs(60);
/// A node without requests may not notice that it is still slow. So the period doubles whenever the node
/// is late again within `RELAPSE_INTERVAL` of the last one's end.
const PERIOD_MIN: Duration = Duration::from_secs(2);
const PERIOD_MAX: Duration = Duration::from_secs(16);
const RELAPSE_INTERVAL: Duration = Duration::from_secs(4);

/// States that `node` is slow for the next `period`.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceSlowness {
    node: Name,
    period: Duration,
}

impl Request for AnnounceSlowness {
    type Handler = Rpc;
    type Reply = ();
    const IS_EPOCH_NEUTRAL: bool = true;

    async fn serve(self, _: &Arc<Rpc>, view: &Arc<View>) -> Outcome<()> {
        view.find_peer(&self.node).inspect(|peer| peer.mark_slow(self.period.min(PERIOD_MAX)));
        Ok(())
    }
}

/// The end and the length of the last announced period.
#[derive(Default)]
struct LastPeriod(Option<(Instant, Duration)>);

impl LastPeriod {
    /// Notes that the node is late now. Returns the period to announce, unless half of the last remains.
    fn record_lateness(&mut self) -> Option<Duration> {
        let now = Instant::now();
        let period = match self.0 {
            Some((end_time, period)) if now + period / 2 < end_time => return None,
            Some((end_time, period)) if now < end_time => period,
            Some((end_time, period)) if now < end_time + RELAPSE_INTERVAL => 2 * period,
            _ => PERIOD_MIN,
        };
        let period = period.min(PERIOD_MAX);
        self.0 = Some((now + period, period));
        Some(period)
    }

    fn get_remaining_time(&self) -> Duration {
        self.0.map_or(Duration::ZERO, |(end_time, _)| end_time - Instant::now())
    }
}

#[derive(new)]
pub(crate) struct SlownessWorker {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    #[new(default)]
    last_period: LastPeriod,
    /// The time by which the last sleep was too long.
    #[new(default)]
    timer_delay: Duration,
    /// Until when the period is renewed after a failed probe alone.
    #[new(default)]
    probing_end_time: Option<Instant>,
}

impl SlownessWorker {
    /// Returns whether to start or renew a period.
    async fn detect_slowness(&mut self) -> bool {
        let (executor, remaining_time) = (&self.executor, self.last_period.get_remaining_time());
        if executor.lateness.get_lateness() >= LATENESS_MAX
            || (self.timer_delay >= TIMER_DELAY_MAX
                && remaining_time.is_zero()
                && executor.probe_cores().await)
        {
            self.probing_end_time = Some(Instant::now() + PROBED_DURATION_MAX);
            return true;
        }
        if remaining_time > PROBE_LEAD {
            return false;
        }
        let is_starved = self.probing_end_time.is_some_and(|time| Instant::now() < time)
            && executor.probe_cores().await;
        self.probing_end_time.take_if(|_| !is_starved);
        is_starved
    }
}

impl Worker for SlownessWorker {
    const NAME: &str = "slowness";
    const CLASS: JobClass = JobClass::Read;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        if self.detect_slowness().await
            && let Some(period) = self.last_period.record_lateness()
        {
            let (lateness, timer_delay) = (self.executor.lateness.get_lateness(), self.timer_delay);
            tracing::debug!(target: "phases", ?lateness, ?timer_delay, ?period, "this node is slow");
            let view = self.rpc.get_view();
            for peer in view.get_source_sites().flat_map(|site| view.get_site_peers(site)) {
                let request = AnnounceSlowness { node: view.name.clone(), period };
                let call = self.rpc.call_peer(&view, &peer, request);
                self.executor.spawn_task(async move { drop(call.await) });
            }
        }
        let view = self.rpc.get_view();
        let is_avoided = view.find_peer(&view.name).is_some_and(|own| view.is_avoided(&own));
        self.executor.lateness.set_avoided(is_avoided);
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        let lateness = &self.executor.lateness;
        if self.last_period.get_remaining_time().is_zero() && !lateness.is_avoided() {
            lateness.wait_for_operation().await;
        }
        let sample_time = Instant::now() + SAMPLE_INTERVAL;
        sleep_until(sample_time).await;
        self.timer_delay = sample_time.elapsed();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn period_is_renewed_while_late_and_doubles_only_after_a_relapse() {
        let mut last_period = LastPeriod::default();
        let mut periods_s = Vec::new();
        for delay_ms in [0, 900, 200, 2500, 4500, 8500, 16_500, 20_000] {
            advance(Duration::from_millis(delay_ms)).await;
            periods_s.push(last_period.record_lateness().map_or(0, |period| period.as_secs()));
        }
        assert_eq!(periods_s, [2, 0, 2, 4, 8, 16, 16, 2]);
    }
}
