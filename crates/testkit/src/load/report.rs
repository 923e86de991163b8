//! Latencies by operation, size class and second.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Histogram;
use crate::cluster::{ClusterOptions, Failure};

const BASE_LIMIT_S: f64 = 0.05;
const READ_BYTES_PER_S: f64 = 500e6;
const SAVE_BYTES_PER_S: f64 = 250e6;
/// The exclusive upper bound of each size class, with its label.
const SIZE_CLASSES: [(u64, &str); 8] = [
    (1_000, "< 1 KB"),
    (10_000, "< 10 KB"),
    (100_000, "< 100 KB"),
    (1_000_000, "< 1 MB"),
    (10_000_000, "< 10 MB"),
    (100_000_000, "< 100 MB"),
    (1_000_000_000, "< 1 GB"),
    (u64::MAX, ">= 1 GB"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Save,
    Read,
    Heads,
    List,
    /// A save with the first version of a file.
    SaveNew,
    /// A read or a `sync` with the first version of a file.
    ReadNew,
    Lock,
    /// A `sync` to an old change.
    Bisect,
    Clone,
    /// A `sync` or `status --remote` with little to do.
    Poll,
    /// The same large sync by many clients at once.
    Morning,
}

impl fmt::Display for OperationKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

/// One finished operation.
pub struct Sample {
    pub kind: OperationKind,
    /// The intended start, from the start of the load.
    pub start: Duration,
    /// From the intended start.
    pub latency: Duration,
    /// The part of `latency` before the generator began the operation.
    pub lag: Duration,
    pub size: u64,
    pub changed_bytes: u64,
    pub failure: Option<Failure>,
}

impl Sample {
    /// Returns the design's limit for this operation.
    pub fn compute_limit_s(&self, options: &ClusterOptions) -> f64 {
        let compute_transfer_s = |mbit_s: Option<f64>| {
            mbit_s.map_or(0.0, |mbit_s| self.changed_bytes as f64 / (mbit_s * 125e3))
        };
        let (size, round_trip_s) = (self.size as f64, options.wan_rtt_ms as f64 / 1000.0);
        let work_s = match self.kind {
            OperationKind::Save | OperationKind::SaveNew => {
                round_trip_s + size / SAVE_BYTES_PER_S + compute_transfer_s(options.wan_mbit_s)
            }
            // To the leader of the depot log, and from there to a majority.
            OperationKind::Lock => 2.0 * round_trip_s,
            _ => size / READ_BYTES_PER_S,
        };
        BASE_LIMIT_S + work_s + compute_transfer_s(options.lan_mbit_s)
    }
}

/// The successful operations of one group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies {
    pub latency_us: Histogram,
    /// Each latency in thousandths of its own limit.
    pub limit_permille: Histogram,
    pub limit_sum_ms: f64,
    pub bytes: u64,
}

impl Latencies {
    fn add_sample(&mut self, sample: &Sample, limit_s: f64) {
        self.latency_us.record_value(sample.latency.as_micros() as u64);
        self.limit_permille.record_value((sample.latency.as_secs_f64() / limit_s * 1e3) as u64);
        self.limit_sum_ms += limit_s * 1e3;
        self.bytes += sample.size;
    }

    fn merge_from(&mut self, other: &Self) {
        self.latency_us.merge_from(&other.latency_us);
        self.limit_permille.merge_from(&other.limit_permille);
        self.limit_sum_ms += other.limit_sum_ms;
        self.bytes += other.bytes;
    }

    pub fn get_count(&self) -> u64 {
        self.latency_us.get_count()
    }

    pub fn get_latency_ms(&self, quantile: f64) -> f64 {
        self.latency_us.get_quantile_in_thousands(quantile)
    }

    /// Returns the 99th percentile of latency / limit: at most 1 is inside the limit.
    pub fn get_limit_ratio(&self) -> f64 {
        self.limit_permille.get_quantile_in_thousands(0.99)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Errors {
    pub latency_us: Histogram,
    pub first_message: String,
}

/// The operations whose intended start is in one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub operations: BTreeMap<OperationKind, Latencies>,
    pub error_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadReport {
    /// Until the last operation ended.
    pub duration_s: f64,
    /// By operation and index of the size class.
    pub classes: BTreeMap<OperationKind, BTreeMap<usize, Latencies>>,
    /// By operation and error code.
    pub errors: BTreeMap<String, Errors>,
    pub timeline: BTreeMap<u64, Second>,
    pub lag_us: Histogram,
    /// Whether a fault that can lose staged contents was injected during the load.
    #[serde(default)]
    pub has_fault: bool,
}

impl LoadReport {
    pub fn add_sample(&mut self, sample: Sample, options: &ClusterOptions) {
        self.duration_s = self.duration_s.max((sample.start + sample.latency).as_secs_f64());
        self.lag_us.record_value(sample.lag.as_micros() as u64);
        let second = self.timeline.entry(sample.start.as_secs()).or_default();
        if let Some(Failure { code, message }) = sample.failure {
            second.error_count += 1;
            let errors = self.errors.entry(format!("{} {code}", sample.kind));
            let errors = errors.or_insert(Errors { first_message: message, ..Errors::default() });
            errors.latency_us.record_value(sample.latency.as_micros() as u64);
            return;
        }
        let limit_s = sample.compute_limit_s(options);
        second.operations.entry(sample.kind).or_default().add_sample(&sample, limit_s);
        let class_index = SIZE_CLASSES.partition_point(|class| class.0 <= sample.size);
        let classes = self.classes.entry(sample.kind).or_default();
        classes.entry(class_index).or_default().add_sample(&sample, limit_s);
    }

    /// Adds the report of a generator that ran at the same time.
    pub fn merge_from(&mut self, other: &Self) {
        self.duration_s = self.duration_s.max(other.duration_s);
        self.lag_us.merge_from(&other.lag_us);
        for (kind, classes) in &other.classes {
            merge_groups(self.classes.entry(*kind).or_default(), classes);
        }
        for (name, errors) in &other.errors {
            let merged = self.errors.entry(name.clone()).or_default();
            merged.latency_us.merge_from(&errors.latency_us);
            merged.first_message.clone_from(&errors.first_message);
        }
        for (index, second) in &other.timeline {
            let merged = self.timeline.entry(*index).or_default();
            merged.error_count += second.error_count;
            merge_groups(&mut merged.operations, &second.operations);
        }
    }

    /// Returns the operations of `kind` in all size classes.
    pub fn get_total(&self, kind: OperationKind) -> Latencies {
        sum_groups(self.classes.get(&kind).into_iter().flat_map(BTreeMap::values))
    }

    /// Returns all successful operations.
    pub fn get_successes(&self) -> Latencies {
        sum_groups(self.classes.values().flat_map(BTreeMap::values))
    }

    pub fn get_p99_ms(&self, kind: OperationKind) -> f64 {
        self.get_total(kind).get_latency_ms(0.99)
    }

    pub fn get_error_count(&self) -> u64 {
        self.errors.values().map(|errors| errors.latency_us.get_count()).sum()
    }

    /// Returns the largest p99 of latency / limit among the size classes.
    pub fn get_worst_limit_ratio(&self) -> f64 {
        let classes = self.classes.values().flat_map(BTreeMap::values);
        classes.map(Latencies::get_limit_ratio).fold(f64::NAN, f64::max)
    }

    /// Returns the largest p99 of `kind` in any second.
    pub fn get_worst_second_ms(&self, kind: OperationKind) -> f64 {
        let seconds = self.timeline.values().filter_map(|second| second.operations.get(&kind));
        seconds.map(|latencies| latencies.get_latency_ms(0.99)).fold(f64::NAN, f64::max)
    }

    /// Returns an error whose code no fault or overload can explain.
    pub fn find_wrong_answer(&self) -> Option<String> {
        let mut errors = self.errors.iter();
        let (name, errors) = errors.find(|(name, _)| {
            let code = name.split_once(' ').map_or("", |(_, code)| code);
            let is_capacity = [Failure::BACKLOG, "insufficient_storage"].contains(&code);
            // A replayed change does not stage again when its holder fails.
            let is_lost_receipt = self.has_fault && code == "receipt_expired";
            !is_capacity && !is_lost_receipt && !Failure::new(code, "").is_transient()
        })?;
        Some(format!("{name}: {}", errors.first_message))
    }

    fn write_timeline(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for kind in self.classes.keys() {
            write!(formatter, "  {kind} p99 ms by second:")?;
            for second in self.timeline.values() {
                match second.operations.get(kind) {
                    Some(latencies) => write!(formatter, " {:.1}", latencies.get_latency_ms(0.99))?,
                    None => write!(formatter, " -")?,
                }
            }
            writeln!(formatter)?;
        }
        if !self.errors.is_empty() {
            let counts = self.timeline.values().map(|second| second.error_count.to_string());
            writeln!(formatter, "  errors by second: {}", counts.collect::<Vec<_>>().join(" "))?;
        }
        Ok(())
    }
}

fn merge_groups<K: Ord + Copy>(into: &mut BTreeMap<K, Latencies>, from: &BTreeMap<K, Latencies>) {
    for (key, latencies) in from {
        into.entry(*key).or_default().merge_from(latencies);
    }
}

fn sum_groups<'a>(groups: impl Iterator<Item = &'a Latencies>) -> Latencies {
    let mut total = Latencies::default();
    groups.for_each(|group| total.merge_from(group));
    total
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "  operation       size     count    p50 ms    p90 ms    p99 ms    max ms  \
             mean limit ms  p99 of latency/limit"
        )?;
        for (kind, classes) in &self.classes {
            let total = self.get_total(*kind);
            let get_label = |index: usize| SIZE_CLASSES.get(index).map_or("?", |class| class.1);
            let rows = classes.iter().map(|(index, latencies)| (get_label(*index), latencies));
            for (label, latencies) in rows.chain((classes.len() > 1).then_some(("all", &total))) {
                let count = latencies.get_count();
                write!(formatter, "  {kind:9} {label:>10} {count:9}")?;
                for quantile in [0.5, 0.9, 0.99, 1.0] {
                    write!(formatter, " {:9.2}", latencies.get_latency_ms(quantile))?;
                }
                let (limit_ms, ratio) =
                    (latencies.limit_sum_ms / count as f64, latencies.get_limit_ratio());
                let verdict = if ratio > 1.0 { "  OVER" } else { "" };
                writeln!(formatter, " {limit_ms:14.1} {ratio:21.2}{verdict}")?;
            }
        }
        for (name, Errors { latency_us, first_message }) in &self.errors {
            let (count, p99) = (latency_us.get_count(), latency_us.get_quantile_in_thousands(0.99));
            writeln!(formatter, "  error: {name} x {count}, p99 {p99:.1} ms: {first_message:?}")?;
        }
        self.write_timeline(formatter)?;
        let lag_ms = self.lag_us.get_quantile_in_thousands(0.99);
        writeln!(formatter, "  generator lag p99 {lag_ms:.2} ms (included in the latencies)")
    }
}
