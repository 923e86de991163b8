//! Scenarios about size: long histories, many nodes, and moving or rebuilding their content.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use deltastore_model::api::{MembershipChange, StatusReply};
use deltastore_model::{Layout, Name};

use super::{Bench, NO_CONTENT_CACHE, REPLICATION_TIMEOUT, create_files, preload_workload};
use crate::cluster::Cluster;
use crate::faults::change_layout;
use crate::load::{Driver, DriverOptions, LoadPlan, LoadReport};
use crate::workload::{ContentKind, UniformFile, Workload};

pub const MEASUREMENT_DURATION: Duration = Duration::from_secs(20);
const ROUND_COUNT: usize = 3;

/// Runs `plan` on the reference and the subject in turn, and compares each round and their sums.
/// A round has `slice_count` slices, each of which uses the next of a side's drivers.
pub async fn compare_alternately(
    bench: &mut Bench,
    sides: [(&str, &[Arc<Driver>]); 2],
    plan: LoadPlan,
    slice_count: usize,
) -> Result<()> {
    let mut add_comparison = |suffix: &str, [reference, subject]: &[LoadReport; 2]| {
        let [reference_name, name] = sides.map(|(name, _)| format!("{name}, {suffix}"));
        bench.results.add_load(&reference_name, reference)?;
        bench.results.compare_loads(&name, subject, reference, "<= 1.5")
    };
    let mut totals: [LoadReport; 2] = Default::default();
    for round in 0..ROUND_COUNT {
        let mut reports: [LoadReport; 2] = Default::default();
        for slice in round * slice_count..(round + 1) * slice_count {
            let (seed, duration) =
                (plan.seed.wrapping_add(slice as u64), plan.duration / slice_count as u32);
            for (side, (_, drivers)) in sides.iter().enumerate() {
                let driver = &drivers[slice % drivers.len()];
                let report = driver.run_load(LoadPlan { seed, duration, ..plan }).await?;
                append_report(&mut reports[side], &report);
                append_report(&mut totals[side], &report);
            }
        }
        add_comparison(&format!("round {}", round + 1), &reports)?;
    }
    add_comparison("all rounds", &totals)
}

fn append_report(total: &mut LoadReport, report: &LoadReport) {
    let duration_s = total.duration_s + report.duration_s;
    total.merge_from(report);
    total.duration_s = duration_s;
}

/// Both sides send all their load to one file, so that saves contend equally. The content cache is
/// off by default, because it would hold all of a short history and little of a long one.
pub async fn run_long_history(bench: &mut Bench, version_count: usize) -> Result<()> {
    let cluster = Cluster::open(&bench.options.add_default_setting(NO_CONTENT_CACHE)).await?;
    let (saves_per_s, reads_per_s, heads_per_s) = (20.0, 500.0, 200.0);
    let (duration, seed) = (MEASUREMENT_DURATION, bench.seed);
    let plan = LoadPlan { saves_per_s, reads_per_s, heads_per_s, lists_per_s: 0.0, duration, seed };
    let file =
        UniformFile { kind: ContentKind::Level, size: 30_000, version_count, edit_fraction: 0.005 };
    let long = [create_files(&cluster, 1, file, seed).await?];
    // Each short file is used for one second, in which it grows from 10 versions to about 30.
    let (slice_count, mut short) = (duration.as_secs() as usize, Vec::new());
    for index in 1..=(ROUND_COUNT * slice_count) as u64 {
        let file = UniformFile { version_count: 10, ..file };
        short.push(create_files(&cluster, 1, file, seed.wrapping_add(index)).await?);
    }
    let name = format!("{version_count} versions");
    compare_alternately(bench, [("20 versions", &short), (&name, &long)], plan, slice_count).await
}

pub async fn open_studio(bench: &Bench, version_count: usize) -> Result<(Cluster, Arc<Driver>)> {
    let cluster = Cluster::open(&bench.options).await?;
    let options = DriverOptions { depot_count: 16, ..DriverOptions::new(&cluster.target) };
    let driver =
        preload_workload(&cluster, Workload::create_studio(version_count, bench.seed), options)
            .await?;
    Ok((cluster, driver))
}

fn list_content_bytes(statuses: &[StatusReply], site: &Name) -> Vec<f64> {
    let statuses = statuses.iter().filter(|status| status.site == *site);
    statuses.map(|status| status.content_bytes as f64).collect()
}

fn compute_imbalance(sizes: &[f64]) -> f64 {
    sizes.iter().copied().fold(0.0, f64::max) * sizes.len() as f64 / sizes.iter().sum::<f64>()
}

/// Returns the bytes that the nodes of `site` gained, as a fraction of what they held.
fn compute_moved_fraction(before: &[StatusReply], after: &[StatusReply], site: &Name) -> f64 {
    let (before, after) = (list_content_bytes(before, site), list_content_bytes(after, site));
    let gains = before.iter().zip(after).map(|(old, new)| (new - old).max(0.0));
    gains.sum::<f64>() / before.iter().sum::<f64>()
}

pub async fn run_balance(bench: &mut Bench, version_count: usize) -> Result<()> {
    let (cluster, driver) = open_studio(bench, version_count).await?;
    let (target, before) = (&cluster.target, cluster.get_statuses().await?);
    for nodes in &target.sites {
        let change = MembershipChange::Rebalance { site: nodes[0].site.clone() };
        let is_placed = |layout: &Layout| layout.sites.iter().all(|site| site.is_placed());
        change_layout(target, &nodes[0], &change, REPLICATION_TIMEOUT, is_placed).await?;
    }
    cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
    let (after, results) = (cluster.get_statuses().await?, &mut bench.results);
    for site in target.sites.iter().map(|nodes| &nodes[0].site) {
        let [hashed, rebalanced] = [&before, &after]
            .map(|statuses| compute_imbalance(&list_content_bytes(statuses, site)));
        results.add_figure(format!("site {site}: fullest node / mean, by hashing alone"), hashed);
        results.add_goal(
            format!("site {site}: fullest node / mean, rebalanced"),
            rebalanced,
            "<= 1.15",
        );
        results.add_figure(
            format!("site {site}: moved fraction of the content"),
            compute_moved_fraction(&before, &after, site),
        );
    }
    driver.check_all_versions(0, 16).await
}

pub async fn run_idle(bench: &mut Bench, version_count: usize, settle_s: u64) -> Result<()> {
    let (cluster, _) = open_studio(bench, version_count).await?;
    tokio::time::sleep(Duration::from_secs(settle_s)).await;
    let sum_wan_bytes = || cluster.sum_status(|status| status.wan_bytes_sent);
    let (initial_bytes, initial_cpu_s) = (sum_wan_bytes().await?, cluster.read_cpu_seconds());
    tokio::time::sleep(MEASUREMENT_DURATION).await;
    let node_seconds = cluster.target.nodes.len() as f64 * MEASUREMENT_DURATION.as_secs_f64();
    let cpu_percent = 100.0 * (cluster.read_cpu_seconds() - initial_cpu_s) / node_seconds;
    bench.results.add_goal("idle node: CPU % of a core", cpu_percent, "< 1");
    let kilobytes = (sum_wan_bytes().await? - initial_bytes) / 1e3;
    bench.results.add_goal("idle node: sent to other sites KB/s", kilobytes / node_seconds, "< 50");
    bench.add_peak_memory("idle", &cluster, "");
    Ok(())
}
