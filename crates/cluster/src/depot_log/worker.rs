//! Starts the numbering of new changes, and asks another replica to lead where it has stalled.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use deltastore_model::{ChangeId, Partition};
use deltastore_scheduler::JobClass;
use derive_new::new;
use tokio::time::{Instant, sleep};

use super::commands::Command;
use super::state::{DepotLog, Leadership, NumberingStatus, list_candidates};
use crate::rpc::{Health, Outcome, View};
use crate::worker::{Worker, WorkerState};

/// The changes of this interval share a round, and the rounds of one node share syncs.
const BATCH_INTERVAL: Duration = Duration::from_millis(200);
/// How long a replica waits for a decision before it reports to the first candidate that answers.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The pause between two reports, and before a candidate whose leadership has ended leads unasked.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REPORTED_CHANGE_COUNT_MAX: usize = 1024;

/// What a partition has to decide next.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Undecided {
    Change(ChangeId),
    Entry { index: u64 },
}

struct Progress {
    undecided: Undecided,
    start_time: Instant,
    /// Alive during a report and the pause after it.
    report: Weak<()>,
}

/// It tracks only the partitions that have something to decide, and sleeps while there is none.
#[derive(new)]
pub(crate) struct NumberingWorker {
    log: Arc<DepotLog>,
    #[new(default)]
    partitions: BTreeMap<Partition, Option<Progress>>,
}

impl DepotLog {
    fn find_undecided(&self, partition: Partition) -> Outcome<Option<Undecided>> {
        let ids = self
            .catalog
            .access_store(|catalog| catalog.list_unnumbered_changes(partition, None, 1))?;
        if let Some(&id) = ids.first() {
            return Ok(Some(Undecided::Change(id)));
        }
        let suffix = self.replicator.get_log_state(partition)?.into_suffix();
        Ok(suffix.entries.first().map(|entry| Undecided::Entry { index: entry.previous.length }))
    }

    fn should_lead(&self, view: &View, partition: Partition) -> bool {
        match self.leaderships.lock().get(&partition) {
            Some(Leadership::Running(..)) => return true,
            Some(Leadership::Lagging(_)) => return false,
            Some(Leadership::Ended { time, .. }) if time.elapsed() < RETRY_INTERVAL => {
                return false;
            }
            _ => {}
        }
        let candidates = list_candidates(view, partition);
        let first = candidates.iter().find(|peer| peer.get_health() != Health::Down);
        first.is_some_and(|peer| peer.is_self)
    }

    /// Advances `progress`, which is `None` afterward if `partition` has nothing to decide.
    fn advance_partition(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        progress: &mut Option<Progress>,
    ) -> Outcome<()> {
        let is_ready = self.replica.read_state().ready_partitions.contains(&partition);
        let undecided = if is_ready { self.find_undecided(partition)? } else { None };
        progress.take_if(|progress| Some(progress.undecided) != undecided);
        let Some(undecided) = undecided else { return Ok(()) };
        let Progress { start_time, report, .. } = progress.get_or_insert(Progress {
            undecided,
            start_time: Instant::now(),
            report: Weak::new(),
        });
        if self.should_lead(view, partition) {
            self.send_to_leader(partition, None)?;
        }
        if start_time.elapsed() >= STALL_TIMEOUT && report.strong_count() == 0 {
            let (log, view, guard) = (self.clone(), view.clone(), Arc::new(()));
            *report = Arc::downgrade(&guard);
            self.executor.spawn_task(async move {
                if let Err(failure) = log.report_stall(&view, partition).await {
                    tracing::debug!(partition, %failure, "no replica leads a depot log");
                }
                log.executor.sleep_with_jitter(RETRY_INTERVAL).await;
                drop(guard);
            });
        }
        Ok(())
    }

    async fn report_stall(self: &Arc<Self>, view: &Arc<View>, partition: Partition) -> Outcome<()> {
        let ids = self.catalog.run_job(false, move |catalog| {
            catalog.list_unnumbered_changes(partition, None, REPORTED_CHANGE_COUNT_MAX)
        });
        let decision = self.submit_command(view, partition, Command::Refresh(ids.await?)).await?;
        self.announce_locally(view, &decision).await
    }
}

impl Worker for NumberingWorker {
    const NAME: &str = "numbering";
    const CLASS: JobClass = JobClass::Read;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let (log, view) = (&self.log, self.log.rpc.get_view());
        for partition in log.replicator.logs.take_changed_partitions() {
            self.partitions.entry(partition).or_default();
        }
        let (mut status, mut outcome) = (NumberingStatus::default(), Ok(WorkerState::Idle));
        self.partitions.retain(|&partition, progress| {
            let count = log.advance_partition(&view, partition, progress).and_then(|()| {
                log.catalog.access_store(|catalog| catalog.count_unnumbered_changes(partition))
            });
            match (count, progress) {
                (Ok(_), None) => return false,
                (Ok(count), Some(Progress { start_time, .. })) => {
                    status.unnumbered_count += count;
                    status.stall_duration = status.stall_duration.max(start_time.elapsed());
                }
                (Err(failure), _) => outcome = Err(failure),
            }
            true
        });
        *log.status.lock() = status;
        outcome
    }

    async fn wait_for_work(&mut self) {
        sleep(BATCH_INTERVAL).await;
        if self.partitions.is_empty() {
            self.log.replicator.logs.wait_until_changed().await;
        }
    }
}
