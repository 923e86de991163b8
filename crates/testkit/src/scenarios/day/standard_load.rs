//! The standard load: a studio's day with fixed parameters, and what it costs the nodes.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rustix::thread::{CpuSet, sched_getaffinity};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Day;
use super::context::Actor;
use super::node_fault::{Fault, apply_fault, set_affinity};
use super::site::LEAD;
use crate::cluster::Cluster;
use crate::scenarios::{Bench, REPLICATION_TIMEOUT};

const SAVES_PER_S: f64 = 10.0;
const ARTIST_COUNT: f64 = 8.0;
const FILE_COUNT: f64 = 60.0;
const WORKSPACE_SHARE: f64 = 1.0 / 3.0;
/// The start and the end of a fault, as fractions of the duration.
const FAULT_PERIOD: (f64, f64) = (0.2, 0.95);
const FAULTY_NODE_NAME: &str = "a2";
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Nodes that use less than this together have no background work.
const IDLE_CORE_COUNT: f64 = 0.3;
/// Nodes compress a file again 30 s after its last save.
const IDLE_DELAY_MIN_S: u64 = 32;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The output of `record-histories`
    recording: PathBuf,
    /// Multiplies the rates, the files and the artists
    #[arg(long, default_value_t = 1.0)]
    multiple: f64,
    /// The default gives more than 1,000 saves by workspaces
    #[arg(long, default_value_t = 270.0)]
    duration_s: f64,
    /// Disturb node a2 from 20% to 95% of the duration
    #[arg(long, value_enum)]
    fault: Option<Fault>,
    /// The longest wait for background work to end, before and after the load
    #[arg(long, default_value_t = 180)]
    idle_timeout_s: u64,
    /// Also write every operation to this CSV file
    #[arg(long, value_name = "FILE")]
    samples: Option<PathBuf>,
    /// Give each node a JSON log, as `NAME/node.jsonl` in this directory
    #[arg(long, value_name = "DIRECTORY")]
    node_logs: Option<PathBuf>,
}

impl Arguments {
    fn create_day_arguments(&self) -> Result<super::Arguments> {
        let multiple = self.multiple;
        ensure!(multiple > 0.0 && multiple <= 100.0, "multiple={multiple}, expected 0 to 100");
        let scale_count = |count: f64| (count * multiple).ceil() as usize;
        Ok(super::Arguments {
            recording: self.recording.clone(),
            saves_per_s: SAVES_PER_S * multiple,
            duration_s: self.duration_s,
            phase_s: None,
            fault_phases: Vec::from_iter(self.fault.map(|_| 0)),
            files: scale_count(FILE_COUNT),
            artists: NonZeroUsize::try_from(scale_count(ARTIST_COUNT))?,
            workspace_share: WORKSPACE_SHARE,
            clients: scale_count(200.0),
            builds_per_s: 0.2 * multiple,
            edit_fetches: 1.0,
            new_file_fetches: 1.0,
            morning_syncs: 0,
            morning_files: 0,
            samples: self.samples.clone(),
            run_name: None,
            generators: 1,
        })
    }
}

/// Returns the seconds until the nodes were idle, or `None` after `idle_timeout_s`.
async fn wait_until_idle(cluster: &Cluster, idle_timeout_s: u64) -> Option<f64> {
    for elapsed_s in 0..idle_timeout_s {
        let initial_cpu_s = cluster.read_cpu_seconds();
        sleep(SAMPLE_INTERVAL).await;
        let core_count = cluster.read_cpu_seconds() - initial_cpu_s;
        if elapsed_s >= IDLE_DELAY_MIN_S && core_count < IDLE_CORE_COUNT {
            return Some(elapsed_s as f64);
        }
    }
    None
}

async fn inject_fault(cluster: &Cluster, arguments: &Arguments, node_cpus: &[usize]) -> Result<()> {
    let Some(fault) = arguments.fault else { return Ok(()) };
    let node = cluster.target.nodes.iter().find(|node| *node.name == *FAULTY_NODE_NAME);
    let (node, origin) = (node.context("--fault needs the node a2")?, Instant::now() + LEAD);
    let get_time = |fraction| origin + Duration::from_secs_f64(arguments.duration_s * fraction);
    sleep_until(get_time(FAULT_PERIOD.0)).await;
    apply_fault((cluster, node), fault, node_cpus, get_time(FAULT_PERIOD.1)).await
}

/// Returns, for each second, the items that the reachable nodes have yet to replicate or number.
async fn sample_backlog(cluster: &Cluster, duration_s: f64) -> Vec<f64> {
    let (mut counts, start_time) = (Vec::new(), Instant::now());
    for index in 1..=duration_s as u32 {
        sleep_until(start_time + SAMPLE_INTERVAL * index).await;
        let get_status = |node| timeout(SAMPLE_INTERVAL, cluster.target.get_status(node));
        let replies = join_all(cluster.target.nodes.iter().map(get_status)).await;
        let statuses = replies.into_iter().flatten().flatten();
        counts.push(statuses.map(|s| (s.pending_replication + s.unnumbered_count) as f64).sum());
    }
    counts
}

/// Returns the figures of whole commands.
fn summarize_commands(day: &Day) -> BTreeMap<String, f64> {
    let refusal_count = day.recorder.stale_refusal_count.load(Ordering::Relaxed);
    let mut figures = BTreeMap::from([("stale_refusal_count".into(), refusal_count as f64)]);
    for ((actor, _), report) in day.recorder.reports.lock().iter() {
        let name = format!("{actor:?}_error_count").to_lowercase();
        figures.insert(name, report.get_error_count() as f64);
        for (kind, classes) in report.classes.iter().filter(|_| *actor == Actor::Workspaces) {
            let (total, ratios) =
                (report.get_total(*kind), classes.values().map(|class| class.get_limit_ratio()));
            figures.insert(format!("{kind}_count"), total.get_count() as f64);
            let ratio = total.limit_permille.get_quantile_in_thousands(0.9);
            figures.insert(format!("{kind}_p90_ratio"), ratio);
            figures.insert(format!("{kind}_ratio"), total.get_limit_ratio());
            figures.insert(format!("{kind}_worst_class_ratio"), ratios.fold(0.0, f64::max));
        }
    }
    figures
}

pub async fn run_standard_load(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    ensure!(bench.options.cluster.is_none(), "this command starts the nodes, so omit --cluster");
    let day_arguments = arguments.create_day_arguments()?;
    (bench.options.wan_rtt_ms, bench.options.wan_mbit_s) = (80, Some(1000.0));
    let allowed_cpus = sched_getaffinity(None)?;
    let cpus = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&cpu| allowed_cpus.is_set(cpu)));
    ensure!(cpus.len() > 1, "cpus={cpus:?}, expected at least two");
    let (node_cpus, client_cpus) = cpus.split_at(cpus.len() * 3 / 4);
    set_affinity(std::process::id(), node_cpus)?;
    let cluster = Cluster::open(&bench.options).await?;
    if let Some(directory) = &arguments.node_logs {
        cluster.get_processes()?.restart_with_logs(&cluster.target.nodes, directory).await?;
        cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
    }
    set_affinity(std::process::id(), &cpus)?;
    let mut day = Day::preload(bench, &cluster, day_arguments).await?;
    set_affinity(std::process::id(), client_cpus)?;
    let initial_idle_s = wait_until_idle(&cluster, arguments.idle_timeout_s).await;

    let get_stored_bytes = || cluster.get_site_mean(|status| status.content_bytes);
    let (initial_bytes, initial_cpu_s) = (get_stored_bytes().await?, cluster.read_cpu_seconds());
    let (farms, fault_result, backlog) = tokio::join!(
        day.run_load(),
        inject_fault(&cluster, &arguments, node_cpus),
        sample_backlog(&cluster, arguments.duration_s)
    );
    let load_cpu_s = cluster.read_cpu_seconds() - initial_cpu_s;
    let idle_s = wait_until_idle(&cluster, arguments.idle_timeout_s).await;
    let cpu_s = cluster.read_cpu_seconds() - initial_cpu_s;
    let stored_bytes = get_stored_bytes().await.map_or(f64::NAN, |bytes| bytes - initial_bytes);
    set_affinity(std::process::id(), &cpus)?;
    let result = fault_result.and(day.finish_load(bench, farms));

    let saved_bytes: u64 = day.recorder.saved_versions.lock().iter().map(|saved| saved.0).sum();
    let saved_mb = saved_bytes as f64 / 1e6;
    // A killed node takes its CPU time with it.
    let compute_ms_per_mb = |cpu_s: f64| match arguments.fault {
        Some(Fault::Kill) => f64::NAN,
        _ => 1e3 * cpu_s / saved_mb,
    };
    let third = backlog.len() / 3;
    let compute_mean = |counts: &[f64]| counts.iter().sum::<f64>() / counts.len() as f64;
    let mut figures = summarize_commands(&day);
    let costs = [
        ("saved_mb_per_s", saved_mb / arguments.duration_s),
        ("node_cpu_ms_per_mb", compute_ms_per_mb(cpu_s)),
        ("node_cpu_ms_per_mb_after_load", compute_ms_per_mb(cpu_s - load_cpu_s)),
        ("stored_kb_per_mb", stored_bytes / 1e3 / saved_mb),
        ("backlog_first_third", compute_mean(&backlog[..third])),
        ("backlog_last_third", compute_mean(&backlog[backlog.len() - third..])),
        ("idle_after_preload_s", initial_idle_s.unwrap_or(f64::NAN)),
        ("idle_after_load_s", idle_s.unwrap_or(f64::NAN)),
    ];
    for (name, value) in costs {
        bench.results.add_figure(name, value);
        figures.insert(name.into(), (value * 100.0).round() / 100.0);
    }
    println!("{}", serde_json::to_string(&figures)?);
    result
}
