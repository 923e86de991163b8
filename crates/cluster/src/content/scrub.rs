//! Scheduled work on the stores: scrubbing, queueing damaged content for repair, and recompression.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deltastore_store::ScrubCursor;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::throttle::{DutyCycle, STEP_BYTES};
use super::{ContentId, ContentName};
use crate::node::Node;
use crate::rpc::{Outcome, decode_value, encode_value};

const METADATA_NAME: &str = "scrub";
/// While requests arrive, the scrubber works a quarter of the time.
const PAUSE_FACTOR: u32 = 3;
/// A scrub reads every link of each chain from the disk, so it takes shorter steps than other work.
const CONTENT_STEP_BYTES: u64 = STEP_BYTES / 4;
/// Timers have a resolution of a millisecond, so the rate limit sleeps at least this long.
const RATE_SLEEP_MIN: Duration = Duration::from_millis(4);
/// Keeps the scrubber out of the way of catch-up after a start.
const START_DELAY_MAX: Duration = Duration::from_secs(600);
const STORE_INTERVAL: Duration = Duration::from_secs(60);
const DAMAGE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a damaged content is fetched without knowing whether any version needs it.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);
const REVIEW_INTERVAL: Duration = Duration::from_secs(10);
const REVIEW_FAILURE_COUNT: u32 = 7;
const DAMAGE_BATCH_LENGTH: usize = 1024;
/// The time without a save after which recompression starts.
const QUIET_INTERVAL: Duration = Duration::from_secs(10);
/// The most requests in `QUIET_INTERVAL` that leave a node quiet.
const QUIET_REQUEST_COUNT_MAX: u64 = 100;

#[derive(Default, Serialize, Deserialize)]
struct ScrubProgress {
    cursor: Option<ScrubCursor>,
    last_cycle_time_us: u64,
}

impl Node {
    pub(super) async fn run_scrubber(self: Arc<Self>) {
        let stored = self.store.get_metadata(METADATA_NAME).ok().flatten();
        let mut progress: ScrubProgress =
            stored.and_then(|bytes| decode_value(&bytes).ok()).unwrap_or_default();
        self.content.last_scrub_time_us.store(progress.last_cycle_time_us, Ordering::Relaxed);
        let interval = Duration::from_secs(self.settings.scrub_interval_s);
        let age =
            Duration::from_micros(self.host.get_time_us().abs_diff(progress.last_cycle_time_us));
        let mut delay = interval.saturating_sub(age).max(interval.min(START_DELAY_MAX));
        loop {
            sleep(delay.max(DAMAGE_POLL_INTERVAL)).await;
            delay = match self.scrub_stores(&mut progress).await {
                Ok(()) => interval,
                Err(_) => interval.min(STORE_INTERVAL),
            };
        }
    }

    async fn scrub_stores(self: &Arc<Self>, progress: &mut ScrubProgress) -> Outcome<()> {
        let (cycle, mut delay) = (DutyCycle::new(PAUSE_FACTOR), Duration::ZERO);
        let mut throttle = async |byte_count: u64| {
            let bytes_per_s = self.settings.scrub_bytes_per_s.max(1);
            delay += Duration::from_secs_f64(byte_count as f64 / bytes_per_s as f64);
            if delay >= RATE_SLEEP_MIN {
                sleep(std::mem::take(&mut delay)).await;
            }
        };
        let mut catalog_cursor = Some(0);
        while let Some(cursor) = catalog_cursor {
            let scrub =
                move |node: &Node| node.check_catalog(node.catalog.scrub(cursor, STEP_BYTES));
            catalog_cursor = cycle.run_step(self, scrub).await?;
            throttle(STEP_BYTES).await;
        }
        let mut store_time = Instant::now();
        loop {
            let cursor = progress.cursor.take();
            let scrub =
                move |node: &Node| node.check_store(node.store.scrub(cursor, CONTENT_STEP_BYTES));
            let byte_count;
            (progress.cursor, byte_count) = cycle.run_step(self, scrub).await?;
            let is_complete = progress.cursor.is_none();
            if is_complete {
                progress.last_cycle_time_us = self.host.get_time_us();
                self.content
                    .last_scrub_time_us
                    .store(progress.last_cycle_time_us, Ordering::Relaxed);
            }
            if is_complete || store_time.elapsed() > STORE_INTERVAL {
                store_time = Instant::now();
                // Lost progress only repeats work.
                let _ = self.check_store(
                    self.store.put_metadata(METADATA_NAME, &self.encode_progress(progress)),
                );
            }
            if is_complete {
                return Ok(());
            }
            throttle(byte_count).await;
        }
    }

    /// A restart forgets which contents are damaged, so it must then begin a new cycle soon.
    fn encode_progress(&self, progress: &ScrubProgress) -> Vec<u8> {
        let has_damage = self.store.get_statistics().damaged_count > 0;
        if has_damage { encode_value(&ScrubProgress::default()) } else { encode_value(progress) }
    }

    /// A node that does not own damaged content hands it off, and its owner fetches another copy.
    pub(super) async fn queue_damaged_contents(self: Arc<Self>) {
        let mut queue_times = BTreeMap::new();
        loop {
            sleep(DAMAGE_POLL_INTERVAL).await;
            let earlier_times = std::mem::take(&mut queue_times);
            for (key, content) in self.store.list_damaged(DAMAGE_BATCH_LENGTH) {
                let name = ContentName { key, content, parent: None };
                let time = earlier_times.get(&name.get_id()).copied().unwrap_or_else(Instant::now);
                if time.elapsed() < REPAIR_TIMEOUT {
                    queue_times.insert(name.get_id(), time);
                    self.content.missing.add_content(name, None);
                } else {
                    self.dismiss_damage(name.get_id());
                }
            }
        }
    }

    /// The content of a failed save may have no other copy, and would be pending forever. The
    /// catalog is read again instead, which queues the content if a version needs it.
    fn dismiss_damage(&self, (key, hash): ContentId) {
        tracing::warn!(%key, %hash, "no copy of a damaged content was found; checking the catalog");
        self.content.term.record_possible_loss();
        self.requeue_from_catalog(&[(key, hash)].into());
        self.store.dismiss_damage(key, hash);
    }

    /// Takes `ids` out of the fetch queue. Those that a version names return to it.
    fn requeue_from_catalog(&self, ids: &BTreeSet<ContentId>) {
        let _pending = self.missing_record_count.add_term(1);
        self.content.missing.remove_contents(ids);
        self.content.follower.request_rescan();
        self.audit.request_audit();
    }

    /// A queued content may no longer be needed: recovery may have discarded its damaged copy or
    /// its unacknowledged record. The reviews get rarer while they change nothing.
    pub(super) async fn review_failing_fetches(self: Arc<Self>) {
        let mut failure_count = REVIEW_FAILURE_COUNT;
        loop {
            sleep(REVIEW_INTERVAL).await;
            let ids = self.content.missing.list_failing(failure_count);
            if !ids.is_empty() {
                self.requeue_from_catalog(&ids);
                failure_count = failure_count.saturating_mul(2);
            } else if !self.audit.is_pending() && self.content.missing.get_length() == 0 {
                failure_count = REVIEW_FAILURE_COUNT;
            }
        }
    }

    /// Recompression takes a whole core, so it runs only without saves and with few other requests.
    pub(super) async fn run_recompression(self: Arc<Self>) {
        let get_insert_count = || {
            self.content.acknowledged_count.load(Ordering::Relaxed)
                + self.content.missing.fetched_count.load(Ordering::Relaxed)
        };
        let mut has_work = false;
        loop {
            let (insert_count, request_count) = (get_insert_count(), self.get_request_count());
            let is_quiet = || {
                get_insert_count() == insert_count
                    && self.get_request_count() - request_count <= QUIET_REQUEST_COUNT_MAX
            };
            if !std::mem::take(&mut has_work) {
                self.sleep_with_jitter(QUIET_INTERVAL).await;
            }
            let start_time = Instant::now();
            let step = |node: &Node| node.check_store(node.store.recompress(STEP_BYTES));
            while !has_work && is_quiet() && matches!(self.run_job(false, step).await, Ok(true)) {
                // After a quiet interval, the requests are counted anew.
                has_work = start_time.elapsed() >= QUIET_INTERVAL && is_quiet();
            }
        }
    }
}
