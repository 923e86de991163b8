//! Open-loop load: operations start at Poisson arrival times, whatever the cluster does.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use tokio::sync::mpsc;

use super::{Driver, LoadReport, OperationKind, Sample};
use crate::cluster::Failure;

/// Each request in flight needs a connection. Past this count, an arrival fails with `backlog`.
const IN_FLIGHT_COUNT_MAX: usize = 8192;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, Default)]
pub struct LoadPlan {
    pub saves_per_s: f64,
    pub reads_per_s: f64,
    pub heads_per_s: f64,
    pub lists_per_s: f64,
    pub duration: Duration,
    pub seed: u64,
}

impl LoadPlan {
    fn get_rates(&self) -> [(OperationKind, f64); 4] {
        [
            (OperationKind::Save, self.saves_per_s),
            (OperationKind::Read, self.reads_per_s),
            (OperationKind::Heads, self.heads_per_s),
            (OperationKind::List, self.lists_per_s),
        ]
    }

    /// Returns the intended start, the kind and the seed of each operation.
    fn generate_arrivals(self) -> impl Iterator<Item = (Duration, OperationKind, u64)> {
        let total_rate: f64 = self.get_rates().iter().map(|(_, rate)| rate).sum();
        let (mut rng, mut time_s) = (Rng::with_seed(self.seed), 0.0);
        std::iter::from_fn(move || {
            time_s -= (1.0 - rng.f64()).ln() / total_rate;
            let start = Duration::try_from_secs_f64(time_s).ok()?;
            let mut draw = rng.f64() * total_rate;
            let (kind, _) = self.get_rates().into_iter().find(|(_, rate)| {
                draw -= rate;
                draw < 0.0
            })?;
            (start < self.duration).then(|| (start, kind, rng.u64(..)))
        })
    }
}

/// Ends the arrivals when it is dropped.
struct StopGuard(Arc<AtomicBool>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Driver {
    /// Runs `plan` for its duration, and waits for the operations in flight.
    pub async fn run_load(self: &Arc<Self>, plan: LoadPlan) -> Result<LoadReport> {
        let guard = StopGuard(Arc::default());
        Ok(self.spawn_dispatcher(plan, &guard).await?)
    }

    /// Runs `plan` for as long as `activity` takes, instead of the plan's duration.
    pub async fn run_load_during<T>(
        self: &Arc<Self>,
        plan: LoadPlan,
        activity: impl Future<Output = Result<T>>,
    ) -> Result<(LoadReport, T)> {
        let guard = StopGuard(Arc::default());
        let dispatcher =
            self.spawn_dispatcher(LoadPlan { duration: Duration::MAX, ..plan }, &guard);
        let output = activity.await;
        drop(guard);
        Ok((dispatcher.await?, output?))
    }

    /// The dispatcher has a thread, because the runtime's timers have a resolution of 1 ms.
    fn spawn_dispatcher(
        self: &Arc<Self>,
        plan: LoadPlan,
        guard: &StopGuard,
    ) -> tokio::task::JoinHandle<LoadReport> {
        let (driver, is_stopped) = (self.clone(), guard.0.clone());
        tokio::task::spawn_blocking(move || driver.dispatch_operations(plan, &is_stopped))
    }

    fn dispatch_operations(self: Arc<Self>, plan: LoadPlan, is_stopped: &AtomicBool) -> LoadReport {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let (mut report, mut in_flight_count) = (LoadReport::default(), 0);
        let options = &self.target.options;
        let origin = Instant::now();
        for (start, kind, seed) in plan.generate_arrivals() {
            while let Ok(sample) = receiver.try_recv() {
                in_flight_count -= 1;
                Option::into_iter(sample).for_each(|sample| report.add_sample(sample, options));
            }
            while let Some(delay) = start.checked_sub(origin.elapsed())
                && !is_stopped.load(Relaxed)
            {
                std::thread::sleep(delay.min(STOP_POLL_INTERVAL));
            }
            if is_stopped.load(Relaxed) {
                break;
            }
            let (latency, lag, size, changed_bytes) = Default::default();
            let mut sample =
                Sample { kind, start, latency, lag, size, changed_bytes, failure: None };
            if in_flight_count >= IN_FLIGHT_COUNT_MAX {
                let message = format!("in_flight_count={in_flight_count}");
                sample.failure = Some(Failure::new(Failure::BACKLOG, message));
                report.add_sample(sample, options);
                continue;
            }
            in_flight_count += 1;
            let (driver, sender) = (self.clone(), sender.clone());
            tokio::spawn(async move {
                let _ = sender.send(driver.run_operation(origin + start, sample, seed).await);
            });
        }
        drop(sender);
        while let Some(sample) = receiver.blocking_recv() {
            sample.into_iter().for_each(|sample| report.add_sample(sample, options));
        }
        report
    }

    /// Completes `sample`. Returns `None` for a read of a file without an acknowledged version.
    async fn run_operation(
        &self,
        mut intended_start: Instant,
        mut sample: Sample,
        seed: u64,
    ) -> Option<Sample> {
        sample.lag = intended_start.elapsed();
        let rng = &mut Rng::with_seed(seed);
        let result = match sample.kind {
            OperationKind::Save => match self.prepare_save(self.draw_file_to_save(rng)) {
                Ok(save) => {
                    // Generating the content stands for the artist's editing, not for a wait.
                    intended_start = Instant::now() - sample.lag;
                    sample.size = save.revision.content.len() as u64;
                    sample.changed_bytes = save.revision.changed_bytes as u64;
                    self.send_save(&save, self.options.attempt_count, rng).await.map(drop)
                }
                Err(error) => Err(Failure::new("workload", format!("{error:#}"))),
            },
            OperationKind::Read => {
                let (file_index, version) = self.draw_version(rng)?;
                sample.size = version.size;
                self.check_version(self.draw_site(rng), file_index, version, rng).await
            }
            kind => self.query_catalog(kind == OperationKind::List, rng).await,
        };
        sample.latency = intended_start.elapsed();
        sample.failure = result.err();
        Some(sample)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrivals_have_the_planned_rates() {
        let duration = Duration::from_secs(100);
        let plan =
            LoadPlan { saves_per_s: 50.0, reads_per_s: 500.0, duration, ..LoadPlan::default() };
        let arrivals: Vec<_> = plan.generate_arrivals().collect();
        let save_count = arrivals.iter().filter(|arrival| arrival.1 == OperationKind::Save).count();
        assert!((54_000..56_000).contains(&arrivals.len()), "count={}", arrivals.len());
        assert!((4_700..5_300).contains(&save_count), "save_count={save_count}");
        assert!(arrivals.is_sorted_by_key(|arrival| arrival.0));
        assert_eq!(LoadPlan { duration, ..LoadPlan::default() }.generate_arrivals().count(), 0);
    }
}
