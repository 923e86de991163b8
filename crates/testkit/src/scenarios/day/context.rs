//! What the actors of one site share: clients, histories, the clock and the reports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use deltastore_client::Client;
use deltastore_model::ContentHash;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::lineage::Histories;
use crate::cluster::{Failure, ReplayClient, Target, wait_until};
use crate::load::{LoadReport, OperationKind, Sample};
use crate::scenarios::REPLICATION_TIMEOUT;

pub const SAMPLE_COLUMNS: &str = "actor,kind,start_s,latency_ms,size,encoded_bytes,file_count,has_failed,lag_ms,limit_ms,trace_id,was_refused\n";

/// Who performed an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Actor {
    /// A command-line process.
    Workspaces,
    /// Prepared requests.
    Replay,
}

/// The bytes that determine the limit of an operation.
#[derive(Clone, Copy, Default)]
pub struct Volume {
    pub size: u64,
    pub encoded_bytes: u64,
    pub has_new_file: bool,
    pub file_count: usize,
}

impl std::iter::Sum for Volume {
    fn sum<I: Iterator<Item = Self>>(volumes: I) -> Self {
        volumes.fold(Self::default(), |sum, volume| Self {
            size: sum.size + volume.size,
            encoded_bytes: sum.encoded_bytes + volume.encoded_bytes,
            has_new_file: sum.has_new_file || volume.has_new_file,
            file_count: sum.file_count + volume.file_count,
        })
    }
}

pub struct Timing {
    /// The intended start, from which `lag` and `latency` count.
    pub start_time: Instant,
    pub lag: Duration,
    pub latency: Duration,
    /// That of a command. With `DELTASTORE_TRACE`, it has the phases.
    pub stderr: String,
    /// Whether `latency` includes a save that was refused as a stale edit.
    pub was_refused: bool,
}

pub struct Recorder {
    /// The start of the load. Operations before it are not recorded.
    pub origin: OnceLock<Instant>,
    pub phase_duration: Duration,
    /// By actor and index of the phase.
    pub reports: Mutex<BTreeMap<(Actor, u32), LoadReport>>,
    /// The sizes of the saved versions, and whether each was a new file.
    pub saved_versions: Mutex<Vec<(u64, bool)>>,
    /// The saves that were refused as stale edits, and repeated.
    pub stale_refusal_count: AtomicU64,
    /// A row for each operation, with the columns of `SAMPLE_COLUMNS`.
    pub sample_rows: Option<Mutex<String>>,
    /// The logged phases of the commands in `sample_rows`.
    pub phase_lines: Mutex<String>,
}

impl Recorder {
    /// Keeps the phases in `stderr`, and returns their `trace_id`, or 0 if there is none.
    fn record_phases(&self, stderr: &str) -> u64 {
        let mut trace_id = 0;
        for line in stderr.lines() {
            let document = serde_json::from_str::<serde_json::Value>(line).unwrap_or_default();
            if let Some(id) = document["trace_id"].as_u64() {
                trace_id = id;
                self.phase_lines.lock().extend([line, "\n"]);
            }
        }
        trace_id
    }
}

pub struct Context {
    pub target: Arc<Target>,
    pub site_index: usize,
    pub client: Client,
    pub replay_client: ReplayClient,
    pub histories: Arc<Histories>,
    pub recorder: Arc<Recorder>,
    /// Holds the files of all generators of this run.
    pub run_prefix: String,
    /// Holds the files that these actors save.
    pub own_prefix: String,
}

pub fn create_wrong_answer(message: impl ToString) -> Failure {
    Failure::new(Failure::WRONG_ANSWER, message)
}

impl Context {
    /// Runs `operation`, whose latency counts from `start_time`, and records it.
    pub async fn measure<T>(
        &self,
        (actor, kind): (Actor, OperationKind),
        start_time: Instant,
        volume: Volume,
        operation: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        tokio::time::sleep_until(start_time).await;
        let lag = start_time.elapsed();
        let result = operation.await;
        let (latency, stderr) = (start_time.elapsed(), String::new());
        let timing = Timing { start_time, lag, latency, stderr, was_refused: false };
        self.record_operation((actor, kind), timing, volume, result.as_ref().err().cloned());
        result
    }

    pub fn record_operation(
        &self,
        (actor, kind): (Actor, OperationKind),
        Timing { start_time, lag, latency, stderr, was_refused }: Timing,
        volume: Volume,
        failure: Option<Failure>,
    ) {
        let recorder = &self.recorder;
        if let Some(origin) = recorder.origin.get() {
            recorder.stale_refusal_count.fetch_add(was_refused.into(), Ordering::Relaxed);
            let elapsed = start_time.saturating_duration_since(*origin);
            let phase_index = elapsed.div_duration_f64(recorder.phase_duration) as u32;
            let kind = match kind {
                OperationKind::Save if volume.has_new_file => OperationKind::SaveNew,
                OperationKind::Read if volume.has_new_file => OperationKind::ReadNew,
                kind => kind,
            };
            let sample = Sample {
                kind,
                start: elapsed.saturating_sub(recorder.phase_duration * phase_index),
                latency,
                lag,
                size: volume.size,
                changed_bytes: volume.encoded_bytes,
                failure,
            };
            if let Some(rows) = &recorder.sample_rows {
                let Volume { size, encoded_bytes, file_count, .. } = volume;
                let (start_s, has_failed) = (elapsed.as_secs_f64(), sample.failure.is_some());
                let [latency_ms, lag_ms] = [latency, lag].map(|time| time.as_secs_f64() * 1e3);
                let limit_ms = sample.compute_limit_s(&self.target.options) * 1e3;
                let trace_id = recorder.record_phases(&stderr);
                *rows.lock() += &format!(
                    "{actor:?},{kind:?},{start_s:.3},{latency_ms:.1},{size},{encoded_bytes},\
                     {file_count},{has_failed},{lag_ms:.1},{limit_ms:.1},{trace_id},{was_refused}\n"
                );
            }
            let mut reports = recorder.reports.lock();
            reports
                .entry((actor, phase_index))
                .or_default()
                .add_sample(sample, &self.target.options);
        }
    }

    /// Waits until this site lists exactly the heads with `expected_hashes` under `prefix`.
    pub async fn wait_for_heads(
        &self,
        prefix: &str,
        expected_hashes: &BTreeSet<ContentHash>,
    ) -> anyhow::Result<()> {
        wait_until(REPLICATION_TIMEOUT, || async {
            let files = self.client.list_files(prefix, &Default::default()).await?.files;
            let heads = files.iter().flat_map(|file| &file.heads);
            let hashes = BTreeSet::from_iter(heads.filter_map(|head| head.hash));
            anyhow::ensure!(hashes == *expected_hashes, "prefix={prefix} has hashes={hashes:?}");
            Ok(())
        })
        .await
    }

    /// Records a failure that a check found after its operation was measured.
    pub async fn record_failure(&self, actor: Actor, kind: OperationKind, failure: Failure) {
        let operation = std::future::ready(Err::<(), _>(failure));
        let _ = self.measure((actor, kind), Instant::now(), Volume::default(), operation).await;
    }

    pub fn record_saved_version(&self, size: u64, is_new_file: bool) {
        if self.recorder.origin.get().is_some() {
            self.recorder.saved_versions.lock().push((size, is_new_file));
        }
    }
}
