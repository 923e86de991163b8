//! The general benchmark: latency, storage, traffic and CPU for one workload.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};

use super::{Bench, REPLICATION_TIMEOUT, preload_workload};
use crate::cluster::{Cluster, read_usage};
use crate::history::get_time_us;
use crate::load::{Driver, DriverOptions, LoadPlan, LoadReport, OperationKind};
use crate::workload::{STUDIO_VERSION_COUNT, Workload};

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum WorkloadName {
    Studio,
    Corpus,
}

#[derive(Debug, clap::Args)]
pub struct Arguments {
    workload: WorkloadName,
    /// The directory of the corpus workload: <source>/<file name>/<version index>
    #[arg(long)]
    corpus: Option<PathBuf>,
    /// The versions of `studio` that are saved before the measurement
    #[arg(long, default_value_t = STUDIO_VERSION_COUNT)]
    versions: usize,
    #[arg(long, default_value_t = 1)]
    depots: usize,
    /// Saves and reads per second; a list is measured step by step on one history
    #[arg(long, value_name = "SAVES:READS", value_delimiter = ',', value_parser = parse_rates,
          default_value = "500:5000")]
    rates: Vec<(f64, f64)>,
    /// The length of each step
    #[arg(long, default_value_t = 30)]
    duration_s: u64,
    /// The length of the two extra steps, saves alone and reads alone, that give the CPU time of
    /// each at the last rates; 0 omits them
    #[arg(long, default_value_t = 5)]
    cpu_duration_s: u64,
    /// Start the first step at this Unix time in seconds, together with other generators
    #[arg(long)]
    start_at: Option<u64>,
}

pub async fn wait_until_unix_time(start_s: Option<u64>) -> Result<()> {
    let Some(start_s) = start_s else { return Ok(()) };
    let delay_us = start_s.saturating_mul(1_000_000).checked_sub(get_time_us());
    let delay_us = delay_us.context("the history was saved after --start-at; start later")?;
    tokio::time::sleep(Duration::from_micros(delay_us)).await;
    Ok(())
}

pub fn parse_rates(text: &str) -> Result<(f64, f64), String> {
    let parse_rate = |rate: &str| rate.parse().ok().filter(|rate| (0.0..1e8).contains(rate));
    let rates = text.split_once(':').map(|(saves, reads)| parse_rate(saves).zip(parse_rate(reads)));
    rates.flatten().ok_or_else(|| "expected two rates per second, such as 500:5000".into())
}

impl Arguments {
    fn create_workload(&self, seed: u64) -> Result<Workload> {
        Ok(match self.workload {
            WorkloadName::Studio => Workload::create_studio(self.versions, seed),
            WorkloadName::Corpus => {
                Workload::load_corpus(self.corpus.as_ref().context("corpus needs --corpus DIR")?)?
            }
        })
    }
}

/// Means over the sites.
#[derive(Clone, Copy)]
struct SiteBytes {
    content: f64,
    metadata: f64,
    wan: f64,
}

async fn get_site_bytes(cluster: &Cluster) -> Result<SiteBytes> {
    Ok(SiteBytes {
        content: cluster.get_site_mean(|status| status.content_bytes).await?,
        metadata: cluster.get_site_mean(|status| status.metadata_bytes).await?,
        wan: cluster.get_site_mean(|status| status.wan_bytes_sent).await?,
    })
}

pub async fn run_workload(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    let workload = arguments.create_workload(bench.seed)?;
    let cluster = Cluster::open(&bench.options).await?;
    let initial_bytes = get_site_bytes(&cluster).await?;
    let options =
        DriverOptions { depot_count: arguments.depots, ..DriverOptions::new(&cluster.target) };
    let driver = preload_workload(&cluster, workload, options).await?;
    // With --site, other generators store into the same cluster.
    if bench.options.site.is_none() {
        add_storage(bench, &driver, initial_bytes, get_site_bytes(&cluster).await?);
    }
    wait_until_unix_time(arguments.start_at).await?;
    let duration = Duration::from_secs(arguments.duration_s);
    let mut plan = LoadPlan { duration, seed: bench.seed, ..LoadPlan::default() };
    for (saves_per_s, reads_per_s) in arguments.rates {
        plan = LoadPlan { saves_per_s, reads_per_s, seed: plan.seed.wrapping_add(1), ..plan };
        measure_step(bench, &cluster, &driver, plan).await?;
    }
    if arguments.cpu_duration_s > 0 && !cluster.read_usages().is_empty() {
        let duration = Duration::from_secs(arguments.cpu_duration_s);
        let plan = LoadPlan { duration, seed: !plan.seed, ..plan };
        measure_operation_cpu(bench, &cluster, &driver, plan).await?;
    }
    bench.results.add_goal("largest chain depth read", driver.get_depth_max() as f64, "<= 16");
    bench.add_peak_memory("all steps", &cluster, "");
    Ok(())
}

fn add_storage(bench: &mut Bench, driver: &Driver, before: SiteBytes, after: SiteBytes) {
    let (version_count, logical_bytes) = driver.count_versions();
    let (version_count, logical_bytes) = (version_count as f64, logical_bytes as f64);
    let (results, content_bytes) = (&mut bench.results, after.content - before.content);
    results.add_figure("history: versions", version_count);
    results.add_figure("history: full copies MB", logical_bytes / 1e6);
    results.add_figure("history: content per site MB", content_bytes / 1e6);
    results.add_goal("history: full copies / content", logical_bytes / content_bytes, ">= 15");
    let metadata_bytes = (after.metadata - before.metadata) / version_count;
    results.add_goal("history: metadata per version per site B", metadata_bytes, "<= 800");
    let site_count = driver.target.sites.len() as f64;
    let wan_bytes = (after.wan - before.wan) * site_count / (site_count - 1.0);
    results.add_figure("history: WAN per receiving site MB", wan_bytes / 1e6);
    results.add_figure("history: WAN per version per receiving site B", wan_bytes / version_count);
}

/// Returns the report, and the CPU seconds of all local nodes until replication has finished.
async fn run_metered_load(
    cluster: &Cluster,
    driver: &Arc<Driver>,
    plan: LoadPlan,
) -> Result<(LoadReport, f64)> {
    let initial_cpu_s = cluster.read_cpu_seconds();
    let report = driver.run_load(plan).await?;
    if !cluster.read_usages().is_empty() {
        cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
    }
    Ok((report, cluster.read_cpu_seconds() - initial_cpu_s))
}

async fn measure_step(
    bench: &mut Bench,
    cluster: &Cluster,
    driver: &Arc<Driver>,
    plan: LoadPlan,
) -> Result<()> {
    let name = format!("{}:{}", plan.saves_per_s, plan.reads_per_s);
    let read_own_cpu_s = || read_usage(std::process::id()).unwrap_or_default().cpu_seconds;
    let initial_own_cpu_s = read_own_cpu_s();
    let (report, cpu_s) = run_metered_load(cluster, driver, plan).await?;
    let results = &mut bench.results;
    results.add_load(&name, &report)?;
    let generator_cores = (read_own_cpu_s() - initial_own_cpu_s) / report.duration_s;
    results.add_figure(format!("{name}: generator cores"), generator_cores);
    if cpu_s > 0.0 {
        results.add_figure(format!("{name}: server cores"), cpu_s / report.duration_s);
        let megabytes = report.get_successes().bytes as f64 / 1e6;
        results.add_figure(format!("{name}: logical MB/s per server core"), megabytes / cpu_s);
    }
    Ok(())
}

async fn measure_operation_cpu(
    bench: &mut Bench,
    cluster: &Cluster,
    driver: &Arc<Driver>,
    plan: LoadPlan,
) -> Result<()> {
    println!();
    for (kind, plan, goal) in [
        (OperationKind::Save, LoadPlan { reads_per_s: 0.0, ..plan }, "<= 1"),
        (OperationKind::Read, LoadPlan { saves_per_s: 0.0, ..plan }, "<= 0.15"),
    ] {
        let (report, cpu_s) = run_metered_load(cluster, driver, plan).await?;
        if report.get_error_count() > 0 {
            bench.results.add_load(&format!("{kind} alone"), &report)?;
        }
        let cpu_ms = cpu_s * 1e3 / report.get_total(kind).get_count() as f64;
        bench.results.add_goal(format!("server CPU per {kind}, all nodes ms"), cpu_ms, goal);
    }
    Ok(())
}
