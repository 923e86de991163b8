//! Scrubbing: reading both stores on a schedule, so that damage is found before a user needs the data.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deltastore_scheduler::JobClass;
use deltastore_store::{Catalog, ContentStore, ScrubCursor};
use derive_new::new;
use tokio::time::{Instant, sleep};

use crate::disks::ContentDisk;
use crate::executor::{DutyCycle, Executor, STEP_BYTES};
use crate::rpc::{Outcome, decode_value, encode_value};
use crate::storage::Storage;
use crate::worker::{Worker, WorkerState};

const METADATA_NAME: &str = "scrub";
/// While requests arrive, the scrubber works a quarter of the time.
const PAUSE_FACTOR: u32 = 3;
/// A scrub reads every link of each chain from the disk, so it takes shorter steps than other work.
const CONTENT_STEP_BYTES: u64 = STEP_BYTES / 4;
/// Timers have a resolution of a millisecond, so the rate limit sleeps at least this long.
const RATE_SLEEP_MIN: Duration = Duration::from_millis(4);
/// Keeps the scrubber out of the way of catch-up after a start.
const START_DELAY: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(20);
const DELAY_MIN: Duration = Duration::from_millis(500);
const STORE_INTERVAL: Duration = Duration::from_secs(5);
/// The failures in series after which an item is skipped, so that the others are still checked.
const FAILURE_COUNT_MAX: u32 = 3;
/// Each damaged content takes memory and a file. Above this many, the scrubber gives their repair time.
const DAMAGE_COUNT_MAX: usize = 500_000;

/// A position in a cycle, which checks the catalog and then the contents.
#[derive(Clone, Copy)]
struct ScrubProgress {
    /// `None` once the catalog is checked.
    catalog_cursor: Option<u64>,
    /// `None` before the first content.
    content_cursor: Option<ScrubCursor>,
    last_cycle_time_us: u64,
}

impl ScrubProgress {
    fn start_cycle(last_cycle_time_us: u64) -> Self {
        Self { catalog_cursor: Some(0), content_cursor: None, last_cycle_time_us }
    }

    fn encode(&self) -> Vec<u8> {
        encode_value(&(self.content_cursor, self.last_cycle_time_us, self.catalog_cursor))
    }

    /// A value of the first storage format ends before the catalog's cursor.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let ((content_cursor, last_cycle_time_us), rest) = postcard::take_from_bytes(bytes).ok()?;
        let catalog_cursor = decode_value(rest).unwrap_or(Some(0));
        Some(Self { catalog_cursor, content_cursor, last_cycle_time_us })
    }
}

/// Reads one disk to find damage. That of the data directory also reads the catalog.
#[derive(new)]
pub(crate) struct Scrubber {
    executor: Arc<Executor>,
    catalog: Arc<Storage<Catalog>>,
    disk: Arc<ContentDisk>,
    scrub_bytes_per_s: u64,
    #[new(value = "DutyCycle::new(PAUSE_FACTOR)")]
    duty_cycle: DutyCycle,
}

impl Scrubber {
    pub fn create_worker(self: &Arc<Self>, interval: Duration) -> impl Worker + use<> {
        let stored = self.disk.store.get_metadata(METADATA_NAME).ok().flatten();
        let progress = stored.and_then(|bytes| ScrubProgress::decode(&bytes));
        let progress = progress.unwrap_or(ScrubProgress::start_cycle(0));
        self.disk.last_scrub_time_us.store(progress.last_cycle_time_us, Ordering::Relaxed);
        let age_us = self.executor.get_time_us().abs_diff(progress.last_cycle_time_us);
        let remaining = interval.saturating_sub(Duration::from_micros(age_us));
        ScrubWorker {
            scrubber: self.clone(),
            interval,
            progress,
            checkpoint: progress,
            store_time: Instant::now(),
            delay: remaining.max(interval.clamp(DELAY_MIN, START_DELAY)),
            failure_count: 0,
            has_skipped: false,
        }
    }

    fn get_catalog_cursor(&self, progress: ScrubProgress) -> Option<u64> {
        progress.catalog_cursor.filter(|_| self.disk.id.is_none())
    }

    /// Checks the items at `progress`, and returns the next position and the bytes that it read.
    /// The position is `None` at the end of the cycle.
    async fn check_items(&self, progress: ScrubProgress) -> Outcome<(Option<ScrubProgress>, u64)> {
        let (Self { executor, catalog, duty_cycle, .. }, store) = (self, &self.disk.store);
        if let Some(cursor) = self.get_catalog_cursor(progress) {
            let scrub = move |catalog: &Storage<Catalog>| catalog.scrub(cursor, STEP_BYTES);
            let result = executor.run_throttled_step(catalog, duty_cycle, scrub).await;
            let catalog_cursor = catalog.check_result(result)?;
            return Ok((Some(ScrubProgress { catalog_cursor, ..progress }), STEP_BYTES));
        }
        let cursor = progress.content_cursor;
        let scrub = move |store: &Storage<ContentStore>| store.scrub(cursor, CONTENT_STEP_BYTES);
        let result = executor.run_throttled_step(store, duty_cycle, scrub).await;
        let (content_cursor, byte_count) = store.check_result(result)?;
        Ok((content_cursor.and(Some(ScrubProgress { content_cursor, ..progress })), byte_count))
    }

    /// Like `check_items`, but passes over the rest of the catalog, or over one content.
    fn skip_item(&self, progress: ScrubProgress) -> Outcome<Option<ScrubProgress>> {
        if self.get_catalog_cursor(progress).is_some() {
            return Ok(Some(ScrubProgress { catalog_cursor: None, ..progress }));
        }
        let content_cursor =
            self.disk.store.access_store(|store| store.skip_scrub_item(progress.content_cursor))?;
        Ok(content_cursor.and(Some(ScrubProgress { content_cursor, ..progress })))
    }
}

/// Continues a cycle where an error or a restart interrupted it.
struct ScrubWorker {
    scrubber: Arc<Scrubber>,
    interval: Duration,
    progress: ScrubProgress,
    /// The latest position at which no damage awaited repair. The latest marks of much damage
    /// may not be durable yet, so a restart continues from here.
    checkpoint: ScrubProgress,
    store_time: Instant,
    /// The pause that is due before the next step.
    delay: Duration,
    failure_count: u32,
    /// Whether this cycle has skipped an item, and so will not have checked every byte.
    has_skipped: bool,
}

impl ScrubWorker {
    async fn check_or_skip_items(&mut self) -> Outcome<(Option<ScrubProgress>, u64)> {
        let scrubber = &self.scrubber;
        let outcome = scrubber.check_items(self.progress).await;
        match &outcome {
            Ok(_) => self.failure_count = 0,
            // A recovery counts as a restart.
            Err(_) if scrubber.disk.store.needs_recovery() => self.progress = self.checkpoint,
            Err(_) if scrubber.catalog.needs_recovery() => {}
            Err(failure) if self.failure_count == FAILURE_COUNT_MAX => {
                tracing::error!(%failure, "the scrubber skips an item that it cannot read");
                self.has_skipped = true;
                self.delay = self.interval.clamp(DELAY_MIN, RETRY_DELAY);
                return Ok((scrubber.skip_item(self.progress)?, 0));
            }
            Err(_) => self.failure_count += 1,
        }
        outcome
    }

    /// A failure only repeats work after the next start.
    async fn store_checkpoint(&mut self) {
        self.store_time = Instant::now();
        let (scrubber, bytes) = (&self.scrubber, self.checkpoint.encode());
        // A hung disk must not take an async thread with it.
        let write = move |scrubber: &Scrubber| {
            scrubber.disk.store.access_store(|store| store.put_metadata(METADATA_NAME, &bytes))
        };
        if scrubber.executor.run_job(scrubber, false, write).await.is_ok() {
            let _ = scrubber.disk.store.sync_store().await;
        }
    }
}

impl Worker for ScrubWorker {
    const NAME: &str = "scrub";
    const CLASS: JobClass = JobClass::Maintenance;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let (next, byte_count) = self.check_or_skip_items().await?;
        let Scrubber { executor, disk, scrub_bytes_per_s, .. } = &*self.scrubber;
        let end_time_us = if self.has_skipped {
            self.progress.last_cycle_time_us
        } else {
            executor.get_time_us()
        };
        self.progress = next.unwrap_or(ScrubProgress::start_cycle(end_time_us));
        self.delay +=
            Duration::from_secs_f64(byte_count as f64 / *scrub_bytes_per_s.max(&1) as f64);
        if next.is_none() {
            disk.last_scrub_time_us.store(self.progress.last_cycle_time_us, Ordering::Relaxed);
            (self.delay, self.has_skipped) = (self.interval.max(DELAY_MIN), false);
        }
        if disk.store.get_damage_count() > DAMAGE_COUNT_MAX {
            self.delay += STORE_INTERVAL;
        }
        if !self.has_skipped && !disk.store.awaits_repair() {
            self.checkpoint = self.progress;
        }
        if next.is_none() || self.store_time.elapsed() > STORE_INTERVAL {
            self.store_checkpoint().await;
        }
        Ok(if self.delay < RATE_SLEEP_MIN { WorkerState::Busy } else { WorkerState::Idle })
    }

    async fn wait_for_work(&mut self) {
        sleep(std::mem::take(&mut self.delay)).await;
    }

    async fn wait_to_retry(&mut self) {
        sleep(self.interval.clamp(DELAY_MIN, RETRY_DELAY)).await;
    }
}
