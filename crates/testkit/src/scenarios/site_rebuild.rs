//! The first site is erased and rebuilt, and is asked for heads and contents meanwhile.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use deltastore_model::VersionId;
use deltastore_model::api::StatusReply;
use fastrand::Rng;
use futures::future::{join_all, try_join_all};
use tokio::task::JoinSet;

use super::scale::open_studio;
use super::{Bench, REPLICATION_TIMEOUT, compute_quantile};
use crate::cluster::{Cluster, Node, is_ready};
use crate::load::Driver;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 292_000)]
    versions: usize,
    /// The rate of probes from the time that the site is ready. Each reads heads and a version
    #[arg(long, default_value_t = 20)]
    probes_per_s: u32,
    /// The number of times that the site is erased
    #[arg(long, default_value_t = 1)]
    rounds: usize,
}

struct Probe {
    file_index: usize,
    head_ids: BTreeSet<VersionId>,
    heads_ms: f64,
    read_ms: f64,
}

pub async fn run_site_rebuild(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    let (cluster, driver) = open_studio(bench, arguments.versions).await?;
    for _ in 0..arguments.rounds {
        measure_rebuild(bench, &cluster, &driver, arguments.probes_per_s).await?;
    }
    driver.check_all_versions(0, 16).await
}

async fn get_statuses(cluster: &Cluster, nodes: &[Node]) -> Result<Vec<StatusReply>> {
    Ok(try_join_all(nodes.iter().map(|node| cluster.target.get_status(node))).await?)
}

async fn sum_field(
    cluster: &Cluster,
    nodes: &[Node],
    get_field: fn(&StatusReply) -> u64,
) -> Result<f64> {
    Ok(get_statuses(cluster, nodes).await?.iter().map(get_field).sum::<u64>() as f64)
}

/// Returns the time at which the first node of `site` started with an empty disk, and the WAN bytes
/// that `survivors` had sent before.
async fn erase_site(
    cluster: &Cluster,
    site: &[Node],
    survivors: &[Node],
) -> Result<(Instant, f64)> {
    let sum_wan_bytes = || sum_field(cluster, survivors, |status| status.wan_bytes_sent);
    let mut wan_bytes = sum_wan_bytes().await?;
    if let Ok(processes) = cluster.get_processes() {
        processes.erase_nodes(site).await?;
        let start = Instant::now();
        return processes.start_nodes(site).map(|()| (start, wan_bytes));
    }
    println!("stop the nodes of site={}, empty their disks and start them", site[0].site);
    let request_time = Instant::now();
    loop {
        let (elapsed, latest_bytes) = (request_time.elapsed(), sum_wan_bytes().await);
        ensure!(elapsed < REPLICATION_TIMEOUT, "no restart within timeout={REPLICATION_TIMEOUT:?}");
        let statuses = join_all(site.iter().map(|node| cluster.target.get_status(node))).await;
        let uptimes =
            statuses.iter().flatten().map(|status| Duration::from_millis(status.uptime_ms));
        let uptimes: Vec<_> = uptimes.filter(|uptime| *uptime < elapsed).collect();
        match uptimes.iter().max() {
            Some(&uptime) if uptimes.len() == site.len() => {
                return Ok((Instant::now() - uptime, wan_bytes));
            }
            Some(_) => {}
            None => wan_bytes = latest_bytes.unwrap_or(wan_bytes),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn measure_rebuild(
    bench: &mut Bench,
    cluster: &Cluster,
    driver: &Arc<Driver>,
    probes_per_s: u32,
) -> Result<()> {
    let (site, survivors) = (&cluster.target.sites[0], cluster.target.sites[1..].concat());
    let sum_field = |nodes, get_field| sum_field(cluster, nodes, get_field);
    let content_bytes = sum_field(site, |status| status.content_bytes).await?;
    let metadata_bytes = sum_field(site, |status| status.metadata_bytes).await?;
    let (start, initial_bytes) = erase_site(cluster, site, &survivors).await?;
    cluster.wait_for_status(site, REPLICATION_TIMEOUT, is_ready).await?;
    let ready_s = start.elapsed().as_secs_f64();
    let (ready_bytes, ready_content_bytes) = tokio::try_join!(
        sum_field(&survivors, |status| status.wan_bytes_sent),
        sum_field(site, |status| status.content_bytes)
    )?;
    let replication = cluster.wait_until_replicated(REPLICATION_TIMEOUT);
    let probes = probe_site_during(driver, probes_per_s, replication).await?;
    let elapsed_s = start.elapsed().as_secs_f64();
    let received_bytes =
        sum_field(&survivors, |status| status.wan_bytes_sent).await? - initial_bytes;
    let wan_bytes = received_bytes + sum_field(site, |status| status.wan_bytes_sent).await?;

    let results = &mut bench.results;
    results.add_figure("ready after s", ready_s);
    results.add_figure("WAN MB until then", (ready_bytes - initial_bytes) / 1e6);
    results.add_figure("fraction of the content by then", ready_content_bytes / content_bytes);
    results.add_figure("rebuilt after s", elapsed_s);
    results.add_figure("stored content MB", content_bytes / 1e6);
    results.add_figure("stored metadata MB", metadata_bytes / 1e6);
    results.add_figure("WAN MB, both directions", wan_bytes / 1e6);
    let stored_bytes = content_bytes + metadata_bytes;
    results.add_goal("WAN / stored bytes, metadata included", wan_bytes / stored_bytes, "<= 1.2");
    let rate_mbit_s = received_bytes / 125e3 / elapsed_s;
    results.add_goal("WAN Mbit/s toward the site", rate_mbit_s, ">= 80% of the link");
    results.add_figure("stored Mbit/s, metadata included", stored_bytes / 125e3 / elapsed_s);
    results.add_figure("probes during the rebuild", probes.len() as f64);
    for (name, quantile) in [("p50", 0.5), ("p99", 0.99)] {
        let (mut heads_ms, mut read_ms): (Vec<_>, Vec<_>) =
            probes.iter().map(|probe| (probe.heads_ms, probe.read_ms)).unzip();
        results.add_figure(format!("heads {name} ms"), compute_quantile(&mut heads_ms, quantile));
        results.add_figure(format!("read {name} ms"), compute_quantile(&mut read_ms, quantile));
    }
    check_heads(driver, &survivors[0], &probes).await
}

async fn get_head_ids(
    driver: &Driver,
    node: &Node,
    file_index: usize,
) -> Result<BTreeSet<VersionId>> {
    let heads = driver.target.get_heads(node, driver.get_path(file_index)).await?;
    Ok(heads.iter().map(|head| head.id).collect())
}

/// Probes the first site at a fixed rate until `event` ends. Fails if a probe does.
async fn probe_site_during(
    driver: &Arc<Driver>,
    probes_per_s: u32,
    event: impl Future<Output = Result<()>>,
) -> Result<Vec<Probe>> {
    let mut probes = JoinSet::new();
    let mut timer = tokio::time::interval(Duration::from_secs(1) / probes_per_s.max(1));
    let mut event = std::pin::pin!(event);
    loop {
        tokio::select! {
            outcome = &mut event => break outcome?,
            start = timer.tick(), if probes_per_s > 0 => {
                probes.spawn(send_probe(driver.clone(), start.into_std()));
            }
        }
    }
    probes.join_all().await.into_iter().collect()
}

async fn send_probe(driver: Arc<Driver>, start: Instant) -> Result<Probe> {
    let mut rng = Rng::new();
    let file_index = rng.usize(..driver.get_file_count());
    let node = driver.select_node(0, file_index, &mut rng);
    let head_ids = get_head_ids(&driver, node, file_index).await?;
    let heads_ms = start.elapsed().as_secs_f64() * 1e3;
    if let Some(version) = rng.choice(driver.get_versions(file_index)) {
        driver.check_version(0, file_index, version, &mut rng).await?;
    }
    let read_ms = start.elapsed().as_secs_f64() * 1e3 - heads_ms;
    Ok(Probe { file_index, head_ids, heads_ms, read_ms })
}

/// Compares the heads of each probe with those at `survivor`.
async fn check_heads(driver: &Driver, survivor: &Node, probes: &[Probe]) -> Result<()> {
    let check_probe = async |Probe { file_index, head_ids, .. }: &Probe| {
        let expected = get_head_ids(driver, survivor, *file_index).await?;
        let path = driver.get_path(*file_index);
        ensure!(*head_ids == expected, "path={path} had heads={head_ids:?}, expected {expected:?}");
        Ok(())
    };
    for probes in probes.chunks(64) {
        try_join_all(probes.iter().map(check_probe)).await?;
    }
    Ok(())
}
