//! Scenarios that compare the `studio` load during some event with the same load before it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use deltastore_model::api::StatusReply;
use fastrand::Rng;
use tokio::time::sleep;

use super::workload_run::parse_rates;
use super::{Bench, REPLICATION_TIMEOUT, create_files, preload_workload};
use crate::cluster::{Cluster, ClusterOptions, Node, Routing, is_replicated};
use crate::faults::{change_layout, remove_node};
use crate::load::{Driver, DriverOptions, LoadPlan, LoadReport, OperationKind, run_tasks};
use crate::workload::{ContentKind, UniformFile, Workload};

const STORM_DURATION: Duration = Duration::from_secs(60);
/// A saturated node refuses saves with `overloaded`.
const STORM_ATTEMPT_COUNT: usize = 100;
const CONTINUOUS_SCRUB: &str = "scrub_interval_s=1";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct StudioArguments {
    /// The versions saved before the measurement
    #[arg(long, default_value_t = 100_000)]
    versions: usize,
    #[arg(long, default_value_t = 1)]
    depots: usize,
    /// Saves and reads per second
    #[arg(long, value_name = "SAVES:READS", value_parser = parse_rates, default_value = "500:5000")]
    rates: (f64, f64),
    /// The length of the reference load, and of the event if it has no end of its own
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
}

/// A cluster with a history, and the report of the undisturbed load on it.
struct Studio {
    cluster: Cluster,
    driver: Arc<Driver>,
    plan: LoadPlan,
    reference: LoadReport,
}

impl Studio {
    /// With `excludes_last_site`, the last site gets no requests, so that it can be stopped.
    async fn prepare(
        bench: &mut Bench,
        options: &ClusterOptions,
        arguments: StudioArguments,
        excludes_last_site: bool,
    ) -> Result<Self> {
        let cluster = Cluster::open(options).await?;
        let mut driver_options = DriverOptions::new(&cluster.target);
        driver_options.depot_count = arguments.depots;
        if excludes_last_site {
            anyhow::ensure!(cluster.target.sites.len() >= 3, "this scenario needs three sites");
            driver_options.site_indexes.pop();
        }
        let workload = Workload::create_studio(arguments.versions, bench.seed);
        let driver = preload_workload(&cluster, workload, driver_options).await?;
        let (saves_per_s, reads_per_s) = arguments.rates;
        let duration = Duration::from_secs(arguments.duration_s);
        let plan = LoadPlan { saves_per_s, reads_per_s, duration, ..LoadPlan::default() };
        let reference = driver.run_load(LoadPlan { seed: bench.seed, ..plan }).await?;
        let plan = LoadPlan { seed: !bench.seed, ..plan };
        Ok(Self { cluster, driver, plan, reference })
    }

    async fn start(
        bench: &mut Bench,
        arguments: StudioArguments,
        routing: Option<Routing>,
        excludes_last_site: bool,
    ) -> Result<Self> {
        let routing = routing.unwrap_or(bench.options.routing);
        let options = ClusterOptions { routing, ..bench.options.clone() };
        let studio = Self::prepare(bench, &options, arguments, excludes_last_site).await?;
        bench.results.add_load("reference", &studio.reference)?;
        Ok(studio)
    }

    /// Runs the load during `event`, and reports it beside the reference.
    async fn measure_event<T>(
        &self,
        bench: &mut Bench,
        (name, goal): (&str, &str),
        event: impl Future<Output = Result<T>>,
    ) -> Result<(LoadReport, T)> {
        let (report, output) = self.driver.run_load_during(self.plan, event).await?;
        bench.results.compare_loads(name, &report, &self.reference, goal)?;
        bench.results.add_figure(format!("{name}: duration s"), report.duration_s);
        Ok((report, output))
    }

    /// Stops `nodes` after a third of the plan's duration, and resumes them after the load.
    async fn measure_outage(
        &self,
        bench: &mut Bench,
        name: &str,
        nodes: &[Node],
        is_kill: bool,
    ) -> Result<()> {
        let processes = self.cluster.get_processes()?;
        let outage = async {
            sleep(self.plan.duration / 3).await;
            match is_kill {
                true => processes.kill_nodes(nodes).await?,
                false => processes.pause_nodes(nodes).await?,
            }
            sleep(self.plan.duration * 2 / 3).await;
            Ok(())
        };
        let (report, ()) = self.measure_event(bench, (name, ""), outage).await?;
        for kind in [OperationKind::Save, OperationKind::Read] {
            let goal = "<= limit + 2 round trips";
            let name = format!("{name}: {kind} p99 of the worst second ms");
            bench.results.add_goal(name, report.get_worst_second_ms(kind), goal);
        }
        processes.start_nodes(nodes)?;
        self.cluster.wait_until_replicated(REPLICATION_TIMEOUT).await
    }
}

pub async fn run_node_failure(bench: &mut Bench, arguments: StudioArguments) -> Result<()> {
    let studio = Studio::start(bench, arguments, Some(Routing::Client), false).await?;
    let nodes = &studio.cluster.target.nodes[..1];
    studio.measure_outage(bench, "killed node", nodes, true).await?;
    studio.measure_outage(bench, "paused node", nodes, false).await
}

pub async fn run_silent_site(bench: &mut Bench, arguments: StudioArguments) -> Result<()> {
    let studio = Studio::start(bench, arguments, None, true).await?;
    let sites = &studio.cluster.target.sites;
    studio.measure_outage(bench, "silent site", &sites[sites.len() - 1], false).await
}

pub async fn run_overload(bench: &mut Bench, arguments: StudioArguments) -> Result<()> {
    let Studio { cluster, driver, plan, reference } =
        Studio::start(bench, arguments, None, false).await?;
    bench.add_peak_memory("reference", &cluster, "");
    let (saves_per_s, reads_per_s) = (3.0 * plan.saves_per_s, 3.0 * plan.reads_per_s);
    let report = driver.run_load(LoadPlan { saves_per_s, reads_per_s, ..plan }).await?;
    bench.results.add_load("3x load", &report)?;
    let compute_rate =
        |report: &LoadReport| report.get_successes().get_count() as f64 / report.duration_s;
    let ratio = compute_rate(&report) / compute_rate(&reference);
    bench.results.add_goal("completed operations / reference", ratio, ">= 0.8");
    bench.add_peak_memory("3x load", &cluster, "bounded");
    bench.results.compare_loads("afterwards", &driver.run_load(plan).await?, &reference, "")
}

/// Saves one more version of each file, evenly spread over `STORM_DURATION`.
async fn save_each_file(driver: &Arc<Driver>) -> Result<()> {
    let (start, file_count) = (tokio::time::Instant::now(), driver.get_file_count());
    let save_file = |file_index: usize| {
        let driver = driver.clone();
        async move {
            let delay = STORM_DURATION.mul_f64(file_index as f64 / file_count as f64);
            tokio::time::sleep_until(start + delay).await;
            let save = driver.prepare_save(file_index)?;
            driver.send_save(&save, STORM_ATTEMPT_COUNT, &mut Rng::new()).await?;
            Ok(())
        }
    };
    run_tasks((0..file_count).map(save_file), 1024).await
}

/// Compares saving the second version of many files with saving their 18th, the first that cannot
/// extend a linear chain.
pub async fn run_storm(
    bench: &mut Bench,
    arguments: StudioArguments,
    file_count: usize,
) -> Result<()> {
    let mut studio = Studio::start(bench, arguments, None, false).await?;
    for (name, version_count, goal) in [("second versions", 1, ""), ("storm", 17, "<= 1.2")] {
        let file = UniformFile {
            kind: ContentKind::Level,
            size: 30_000,
            version_count,
            edit_fraction: 0.005,
        };
        let files = create_files(&studio.cluster, file_count, file, bench.seed).await?;
        let sum_rewritten = || studio.cluster.sum_status(|status| status.rewritten_bytes);
        let initial_bytes = sum_rewritten().await?;
        let (report, ()) =
            studio.measure_event(bench, (name, goal), save_each_file(&files)).await?;
        bench.results.add_goal(
            format!("{name}: rewritten B"),
            sum_rewritten().await? - initial_bytes,
            "0",
        );
        studio.reference = report;
    }
    Ok(())
}

/// Polls one node at a time: under load, `nodes` rarely all have an empty queue at once.
async fn wait_until_each_replicated(cluster: &Cluster, nodes: &[Node]) -> Result<()> {
    for node in nodes.chunks(1) {
        cluster.wait_for_status(node, REPLICATION_TIMEOUT, is_replicated).await?;
    }
    Ok(())
}

pub async fn run_catch_up(
    bench: &mut Bench,
    arguments: StudioArguments,
    missed_count: usize,
) -> Result<()> {
    let studio = Studio::start(bench, arguments, None, true).await?;
    let (cluster, target) = (&studio.cluster, &studio.cluster.target);
    let (processes, site) = (cluster.get_processes()?, &target.sites[target.sites.len() - 1]);
    processes.kill_nodes(site).await?;
    let namespace = DriverOptions::new(target).namespace;
    let options = DriverOptions { namespace, ..studio.driver.options.clone() };
    let missed = Driver::new(target, Workload::create_studio(missed_count, !bench.seed), options)?;
    missed.preload_history(super::PRELOAD_CONCURRENCY).await?;
    let catch_up = async {
        processes.start_nodes(site)?;
        wait_until_each_replicated(cluster, site).await
    };
    studio.measure_event(bench, ("catch-up", "<= 1.5"), catch_up).await?;
    missed.check_all_versions(target.sites.len() - 1, 16).await
}

/// Compares two clusters: one that has nothing to scrub yet, and one that scrubs continuously.
pub async fn run_scrub(bench: &mut Bench, arguments: StudioArguments) -> Result<()> {
    let reference = Studio::start(bench, arguments, None, false).await?.reference;
    let options = bench.options.add_default_setting(CONTINUOUS_SCRUB);
    let studio = Studio::prepare(bench, &options, arguments, false).await?;
    bench.results.compare_loads("scrub", &studio.reference, &reference, "<= 1.5")
}

pub async fn run_membership(bench: &mut Bench, arguments: StudioArguments) -> Result<()> {
    let studio = Studio::start(bench, arguments, Some(Routing::Client), false).await?;
    let (cluster, target) = (&studio.cluster, &studio.cluster.target);
    let (processes, site) = (cluster.get_processes()?, &target.sites[0]);
    let (operator, nodes) = (&site[0], &site[site.len() - 1..]);
    let before = cluster.get_statuses().await?;
    let removal = remove_node(target, operator, &nodes[0], false, REPLICATION_TIMEOUT);
    let (report, request) = studio.measure_event(bench, ("remove", "<= 1.5"), removal).await?;
    let mut between = cluster.get_statuses().await?;
    add_movement(bench, "remove", &report, &before, &between);
    processes.erase_nodes(nodes).await?;
    (between[site.len() - 1].content_bytes, between[site.len() - 1].wan_bytes_sent) = (0, 0);
    let addition = async {
        processes.start_nodes(nodes)?;
        let is_added =
            |layout: &deltastore_model::Layout| layout.find_node(&nodes[0].name).is_some();
        change_layout(target, operator, &request, REPLICATION_TIMEOUT, is_added).await?;
        wait_until_each_replicated(cluster, site).await
    };
    let (report, ()) = studio.measure_event(bench, ("add", "<= 1.5"), addition).await?;
    add_movement(bench, "add", &report, &between, &cluster.get_statuses().await?);
    studio.driver.check_all_versions(0, 16).await
}

pub async fn run_dead_node(bench: &mut Bench, arguments: StudioArguments) -> Result<()> {
    let studio = Studio::start(bench, arguments, Some(Routing::Client), false).await?;
    let (cluster, site) = (&studio.cluster, &studio.cluster.target.sites[0]);
    let (survivors, dead) = site.split_at(site.len() - 1);
    let lost_bytes = cluster.target.get_status(&dead[0]).await?.content_bytes as f64;
    let removal = async {
        cluster.get_processes()?.kill_nodes(dead).await?;
        remove_node(&cluster.target, &site[0], &dead[0], true, REPLICATION_TIMEOUT).await?;
        cluster.wait_for_status(survivors, REPLICATION_TIMEOUT, is_replicated).await
    };
    studio.measure_event(bench, ("removal", "<= 1.5"), removal).await?;
    bench.results.add_figure("removal: content of the dead node MB", lost_bytes / 1e6);
    studio.driver.check_all_versions(0, 16).await
}

/// Reports what the first site's nodes gained beyond the growth that the load gave the last site.
fn add_movement(
    bench: &mut Bench,
    name: &str,
    report: &LoadReport,
    before: &[StatusReply],
    after: &[StatusReply],
) {
    let pairs = || before.iter().zip(after);
    let sum_gains = |site: &str, get_field: fn(&StatusReply) -> u64| {
        let pairs = pairs().filter(|(status, _)| *status.site == *site);
        pairs.map(|(old, new)| get_field(new).saturating_sub(get_field(old))).sum::<u64>() as f64
    };
    let (site, other_site) = (&before[0].site, &before[before.len() - 1].site);
    let moved_bytes = sum_gains(site, |status| status.content_bytes)
        - sum_gains(other_site, |status| status.content_bytes);
    let sizes: Vec<u64> = before
        .iter()
        .filter(|status| status.site == *site)
        .map(|status| status.content_bytes)
        .collect();
    let share_bytes = sizes.iter().sum::<u64>() as f64 / sizes.len() as f64;
    bench.results.add_goal(
        format!("{name}: moved content / (site content / N)"),
        moved_bytes / share_bytes,
        "<= 1.2",
    );
    let wan_bytes: u64 =
        pairs().map(|(old, new)| new.wan_bytes_sent.saturating_sub(old.wan_bytes_sent)).sum();
    let save_count = report.get_total(OperationKind::Save).get_count() as f64;
    bench.results.add_figure(format!("{name}: moved content MB"), moved_bytes / 1e6);
    bench.results.add_figure(format!("{name}: WAN in total MB"), wan_bytes as f64 / 1e6);
    bench.results.add_figure(format!("{name}: saves meanwhile"), save_count);
}
