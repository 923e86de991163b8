//! Compressing the contents of idle files again while the node has CPU time to spare.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use deltastore_scheduler::JobClass;
use deltastore_store::ContentStore;
use derive_new::new;
use tokio::time::{Instant, sleep};

use super::missing::MissingContents;
use crate::disks::{ContentDisk, ContentDisks};
use crate::executor::{Executor, STEP_BYTES};
use crate::rpc::Outcome;
use crate::worker::{Worker, WorkerState};

/// The time over which the rate of operations is measured before recompression starts.
const RATE_INTERVAL: Duration = Duration::from_secs(10);
/// The same while it runs, so that it soon gives way to a burst of saves.
const STEP_DURATION: Duration = Duration::from_secs(1);
/// Above this rate of requests, saves and repairs, recompression waits.
const OPERATIONS_PER_S_MAX: f64 = 64.0;
/// A file is idle this long after its last save.
const IDLE_DURATION: Duration = Duration::from_secs(30);
/// How long a file that is never idle holds up the contents behind it in the log.
const DELAY_MAX: Duration = Duration::from_secs(600);

#[derive(new)]
pub(crate) struct RecompressionWorker {
    executor: Arc<Executor>,
    store: Arc<ContentDisks>,
    missing: Arc<MissingContents>,
    /// The ends of the disks' logs at recent steps, newest first.
    #[new(default)]
    log_ends: VecDeque<(Instant, BTreeMap<Option<u64>, u64>)>,
    /// The start of the previous step, and the operation count at that time.
    #[new(value = "(Instant::now(), 0)")]
    previous_sample: (Instant, u64),
}

impl Worker for RecompressionWorker {
    const NAME: &str = "recompression";
    const CLASS: JobClass = JobClass::Maintenance;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let set = self.store.get_set();
        let ends = set.disks.iter().map(|disk| (disk.id, disk.store.get_log_end()));
        self.log_ends.push_front((Instant::now(), ends.collect()));
        self.log_ends
            .truncate(self.log_ends.partition_point(|(time, _)| time.elapsed() < DELAY_MAX) + 1);
        if self.measure_operation_rate() > OPERATIONS_PER_S_MAX {
            return Ok(WorkerState::Idle);
        }
        let deadline = Instant::now() + STEP_DURATION;
        for disk in &set.disks {
            let [overdue_end, idle_end] =
                [DELAY_MAX, IDLE_DURATION].map(|age| self.find_log_end(disk, age));
            let recompress = move |store: &ContentStore| {
                store.recompress_idle(STEP_BYTES, overdue_end, idle_end)
            };
            let mut has_more = true;
            while has_more {
                let start_time = Instant::now();
                has_more = disk.store.run_job(false, recompress).await?;
                // An equal pause limits the work to half a core.
                sleep(start_time.elapsed()).await;
                if has_more && Instant::now() >= deadline {
                    return Ok(WorkerState::Busy);
                }
            }
        }
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        self.executor.sleep_with_jitter(RATE_INTERVAL).await;
    }
}

impl RecompressionWorker {
    /// Returns an address below which all records of `disk` are at least `age` old.
    fn find_log_end(&self, disk: &ContentDisk, age: Duration) -> u64 {
        let sample = self.log_ends.iter().find(|(time, _)| time.elapsed() >= age);
        sample.and_then(|(_, ends)| ends.get(&disk.id).copied()).unwrap_or(0)
    }

    /// Returns the operations per second since the previous call.
    fn measure_operation_rate(&mut self) -> f64 {
        let operation_count = self.executor.get_request_count()
            + self.executor.get_acknowledged_count()
            + self.missing.get_fetched_count();
        let (time, count) =
            std::mem::replace(&mut self.previous_sample, (Instant::now(), operation_count));
        (operation_count - count) as f64 / time.elapsed().as_secs_f64()
    }
}
