//! Scenarios about size: long histories, many files, many nodes, and the rebuild of a site.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use deltastore_model::api::{
    BATCH_ENTRY_COUNT_MAX, ChangeEntry, ChangeReply, ChangeRequest, ChangeSource, StageHeader,
    StageReply, StageResult, write_frame,
};
use deltastore_model::{ContentHash, VersionId};

use super::{Bench, REPLICATION_TIMEOUT, create_files, preload_workload};
use crate::cluster::{Cluster, Node, SavedVersion, Target, is_ready, wait_until};
use crate::load::{Driver, DriverOptions, LoadPlan, LoadReport, run_tasks};
use crate::workload::{ContentKind, UniformFile, Workload, create_name};

const MEASUREMENT_DURATION: Duration = Duration::from_secs(20);
/// The files of a large depot that the load uses, evenly spread over it.
const SAMPLED_FILE_COUNT: usize = 100_000;
const BATCH_CONCURRENCY: usize = 12;
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn run_long_history(bench: &mut Bench, version_count: usize) -> Result<()> {
    let cluster = Cluster::open(&bench.options).await?;
    let (saves_per_s, reads_per_s, heads_per_s) = (20.0, 500.0, 200.0);
    let (duration, seed) = (MEASUREMENT_DURATION, bench.seed);
    let plan = LoadPlan { saves_per_s, reads_per_s, heads_per_s, lists_per_s: 0.0, duration, seed };
    let file =
        UniformFile { kind: ContentKind::Level, size: 30_000, version_count, edit_fraction: 0.005 };
    let long = create_files(&cluster, 1, file, seed).await?;
    // With many short files, the measured saves do not turn them into long ones.
    let short =
        create_files(&cluster, 200, UniformFile { version_count: 20, ..file }, seed).await?;
    let reference = short.run_load(plan).await?;
    bench.results.add_load("20 versions", &reference)?;
    let name = format!("{version_count} versions");
    bench.results.compare_loads(&name, &long.run_load(plan).await?, &reference, "<= 1.5")
}

pub async fn run_many_files(
    bench: &mut Bench,
    file_count: usize,
    reference_count: usize,
) -> Result<()> {
    let reference = measure_depot(bench, reference_count).await?;
    bench.results.add_load(&format!("{reference_count} files"), &reference)?;
    let report = measure_depot(bench, file_count).await?;
    bench.results.compare_loads(&format!("{file_count} files"), &report, &reference, "<= 1.5")
}

/// Fills one depot with two tiny versions of each file, runs a load on it and restarts a node.
async fn measure_depot(bench: &mut Bench, file_count: usize) -> Result<LoadReport> {
    let cluster = Cluster::open(&bench.options).await?;
    let (target, name) = (&cluster.target, format!("{file_count} files"));
    let stride = file_count.div_ceil(SAMPLED_FILE_COUNT).max(1);
    let file =
        UniformFile { kind: ContentKind::Scene, size: 32, version_count: 0, edit_fraction: 0.1 };
    let mut workload = Workload::create_uniform(file_count.div_ceil(stride), &file, bench.seed);
    for (index, spec) in workload.files.iter_mut().enumerate() {
        spec.name = create_name(index * stride, file.kind);
    }
    let driver = Driver::new(target, workload, DriverOptions::new(target))?;
    let start = Instant::now();
    let fill_batch = |first: usize| {
        save_tiny_files(
            driver.clone(),
            first..file_count.min(first + BATCH_ENTRY_COUNT_MAX),
            stride,
        )
    };
    run_tasks((0..file_count).step_by(BATCH_ENTRY_COUNT_MAX).map(fill_batch), BATCH_CONCURRENCY)
        .await?;
    cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
    let version_count = 2.0 * file_count as f64;
    bench.results.add_figure(
        format!("{name}: filled versions /s"),
        version_count / start.elapsed().as_secs_f64(),
    );
    let metadata_bytes = cluster.get_site_mean(|status| status.metadata_bytes).await?;
    bench.results.add_goal(
        format!("{name}: metadata per version per site B"),
        metadata_bytes / version_count,
        "<= 800",
    );
    let (saves_per_s, reads_per_s, heads_per_s, lists_per_s) = (200.0, 1000.0, 1000.0, 20.0);
    let (duration, seed) = (MEASUREMENT_DURATION, bench.seed);
    let report = driver
        .run_load(LoadPlan { saves_per_s, reads_per_s, heads_per_s, lists_per_s, duration, seed })
        .await?;
    bench.add_peak_memory(&name, &cluster, "<= 2048");
    if let Ok(processes) = cluster.get_processes() {
        let nodes = &target.nodes[..1];
        processes.kill_nodes(nodes).await?;
        let start = Instant::now();
        processes.start_nodes(nodes)?;
        cluster.wait_for_status(nodes, REPLICATION_TIMEOUT, is_ready).await?;
        bench.results.add_goal(
            format!("{name}: killed node ready after s"),
            start.elapsed().as_secs_f64(),
            "<= 10",
        );
    }
    Ok(report)
}

/// Saves two versions of each file of `indexes`; every `stride`-th file is one of the driver's.
async fn save_tiny_files(
    driver: Arc<Driver>,
    indexes: std::ops::Range<usize>,
    stride: usize,
) -> Result<()> {
    let (target, namespace) = (&driver.target, &driver.options.namespace);
    let node = &target.nodes[indexes.start / BATCH_ENTRY_COUNT_MAX % target.nodes.len()];
    let mut parents = vec![None; indexes.len()];
    for version_index in 0..2 {
        let create_file = |(index, parent): (usize, &Option<VersionId>)| {
            let path = format!("depot0/{namespace}/{}", create_name(index, ContentKind::Scene));
            let header = StageHeader { path, parent: *parent, ..StageHeader::default() };
            (header, format!("file {index} version {version_index}"))
        };
        let files: Vec<_> = indexes.clone().zip(&parents).map(create_file).collect();
        let ids = save_change(target, node, &files).await?;
        for ((index, (_, content)), id) in indexes.clone().zip(&files).zip(&ids) {
            if index % stride == 0 {
                let (hash, size) = (ContentHash::compute(content.as_bytes()), content.len() as u64);
                driver.add_linear_version(index / stride, SavedVersion { id: *id, hash, size });
            }
        }
        parents = ids.into_iter().map(Some).collect();
    }
    Ok(())
}

/// Stages `files`, and returns the request that commits them.
async fn stage_files(
    target: &Target,
    node: &Node,
    files: &[(StageHeader, String)],
) -> Result<ChangeRequest> {
    let mut body = Vec::new();
    files.iter().for_each(|(header, content)| write_frame(&mut body, header, content.as_bytes()));
    let staged: StageReply =
        target.post_bytes(node, "/v1/stage", "application/octet-stream", body).await?;
    let mut request = ChangeRequest::default();
    for ((header, _), result) in files.iter().zip(staged.results) {
        let StageResult::Receipt(receipt) = result else {
            bail!("path={}: {result:?}", header.path)
        };
        let (path, parents) = (header.path.clone(), header.parent.into_iter().collect());
        let (attributes, source) = (Default::default(), ChangeSource::Receipt(receipt));
        request.entries.push(ChangeEntry { path, parents, attributes, source });
    }
    Ok(request)
}

/// Saves `files` as one change, with retries, and returns their ids in the same order.
async fn save_change(
    target: &Target,
    node: &Node,
    files: &[(StageHeader, String)],
) -> Result<Vec<VersionId>> {
    let request = wait_until(RETRY_TIMEOUT, || stage_files(target, node, files)).await?;
    let commit = || async { Ok(target.post_json(node, "/v1/changes", &request).await?) };
    let reply: ChangeReply = wait_until(RETRY_TIMEOUT, commit).await?;
    let versions =
        reply.versions.iter().map(|saved| (saved.version.path.as_str(), saved.version.id));
    let ids: std::collections::HashMap<_, _> = versions.collect();
    ensure!(
        ids.len() == files.len(),
        "a change of {} files gave {} versions",
        files.len(),
        ids.len()
    );
    Ok(files.iter().map(|(header, _)| ids[header.path.as_str()]).collect())
}

async fn open_studio(bench: &Bench, version_count: usize) -> Result<(Cluster, Arc<Driver>)> {
    let cluster = Cluster::open(&bench.options).await?;
    let options = DriverOptions { depot_count: 16, ..DriverOptions::new(&cluster.target) };
    let driver =
        preload_workload(&cluster, Workload::create_studio(version_count, bench.seed), options)
            .await?;
    Ok((cluster, driver))
}

pub async fn run_balance(bench: &mut Bench, version_count: usize) -> Result<()> {
    let (cluster, _) = open_studio(bench, version_count).await?;
    let statuses = cluster.get_statuses().await?;
    for nodes in &cluster.target.sites {
        let site = &nodes[0].site;
        let sizes = || {
            statuses.iter().filter(|status| status.site == *site).map(|status| status.content_bytes)
        };
        let ratio =
            (sizes().max().unwrap_or(0) * nodes.len() as u64) as f64 / sizes().sum::<u64>() as f64;
        bench.results.add_goal(format!("site {site}: fullest node / mean"), ratio, "<= 1.15");
    }
    Ok(())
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

pub async fn run_site_rebuild(bench: &mut Bench, version_count: usize) -> Result<()> {
    let (cluster, driver) = open_studio(bench, version_count).await?;
    let (processes, site) = (cluster.get_processes()?, &cluster.target.sites[0]);
    let content_bytes = cluster.get_site_mean(|status| status.content_bytes).await?;
    let metadata_bytes = cluster.get_site_mean(|status| status.metadata_bytes).await?;
    let statuses = cluster.get_statuses().await?.into_iter();
    let survivors = statuses.filter(|status| status.site != site[0].site);
    let initial_wan_bytes = survivors.map(|status| status.wan_bytes_sent).sum::<u64>() as f64;
    processes.erase_nodes(site).await?;
    let (start, results) = (Instant::now(), &mut bench.results);
    processes.start_nodes(site)?;
    cluster.wait_for_status(site, REPLICATION_TIMEOUT, is_ready).await?;
    results.add_figure("serves heads and reads after s", start.elapsed().as_secs_f64());
    cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
    let elapsed_s = start.elapsed().as_secs_f64();
    let wan_bytes = cluster.sum_status(|status| status.wan_bytes_sent).await? - initial_wan_bytes;
    results.add_figure("rebuilt after s", elapsed_s);
    results.add_figure("WAN MB", wan_bytes / 1e6);
    results.add_figure("WAN / content bytes", wan_bytes / content_bytes);
    results.add_goal(
        "WAN / stored bytes, metadata included",
        wan_bytes / (content_bytes + metadata_bytes),
        "<= 1.2",
    );
    results.add_goal("WAN Mbit/s", wan_bytes / 125e3 / elapsed_s, ">= 80% of the link");
    driver.check_all_versions(0, 16).await
}
