//! One depot with very many files beside one with fewer: latency, memory, restart and catch-up.

use std::collections::HashMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use deltastore_model::api::{
    BATCH_ENTRY_COUNT_MAX, ChangeEntry, ChangeReply, ChangeRequest, ChangeSource, StageHeader,
    StageReply, StageResult, write_frame,
};
use deltastore_model::{ContentHash, VersionId};

use super::scale::{MEASUREMENT_DURATION, compare_alternately};
use super::{Bench, REPLICATION_TIMEOUT, create_files};
use crate::cluster::{Cluster, ClusterOptions, Node, SavedVersion, Target, is_ready, wait_until};
use crate::load::{Driver, DriverOptions, LoadPlan, run_tasks};
use crate::workload::{ContentKind, UniformFile, Workload, create_name};

/// The files of a depot that the load uses, evenly spread over it.
const SAMPLED_FILE_COUNT: usize = 100_000;
const VERSIONS_PER_FILE: usize = 2;
const BATCH_CONCURRENCY: usize = 12;
const SAMPLE_CONCURRENCY: usize = 32;
pub(super) const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const TINY_FILE: UniformFile =
    UniformFile { kind: ContentKind::Scene, size: 32, version_count: 0, edit_fraction: 0.1 };

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 20_000_000)]
    files: usize,
    #[arg(long, default_value_t = 200_000)]
    reference_files: usize,
    /// The files that a node misses before its catch-up; each number is one measurement
    #[arg(long, value_delimiter = ',', default_value = "2000,20000")]
    missed_files: Vec<usize>,
    /// Keep the large cluster here, and continue with what an earlier run of this --seed saved
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
}

struct Depot {
    name: String,
    cluster: Cluster,
    driver: Arc<Driver>,
}

pub async fn run_many_files(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    ensure!(bench.options.cluster.is_none(), "this command controls the nodes, so omit --cluster");
    let options = ClusterOptions { kept_directory: arguments.keep, ..bench.options.clone() };
    let large = fill_depot(bench, &options, arguments.files).await?;
    let reference = fill_depot(bench, &bench.options.clone(), arguments.reference_files).await?;
    let depots = [reference, large];
    for depot in &depots {
        depot.measure_restarts(bench).await?;
    }
    let (saves_per_s, reads_per_s, heads_per_s, lists_per_s) = (200.0, 1000.0, 1000.0, 20.0);
    let (duration, seed) = (MEASUREMENT_DURATION, bench.seed);
    let plan = LoadPlan { saves_per_s, reads_per_s, heads_per_s, lists_per_s, duration, seed };
    let sides = depots.each_ref().map(|depot| (&*depot.name, std::slice::from_ref(&depot.driver)));
    compare_alternately(bench, sides, plan, MEASUREMENT_DURATION.as_secs() as usize / 2).await?;
    for depot in &depots {
        bench.add_peak_memory(&format!("{}, load", depot.name), &depot.cluster, "<= 2048");
        for &file_count in &arguments.missed_files {
            depot.measure_catch_up(bench, file_count).await?;
        }
    }
    Ok(())
}

/// Starts a cluster whose one depot has `file_count` files with tiny versions.
async fn fill_depot(
    bench: &mut Bench,
    options: &ClusterOptions,
    file_count: usize,
) -> Result<Depot> {
    let (cluster, name) = (Cluster::open(options).await?, format!("{file_count} files"));
    let (target, stride) = (&cluster.target, file_count.div_ceil(SAMPLED_FILE_COUNT).max(1));
    // A kept cluster must get new contents from the load of each run.
    let mut workload =
        Workload::create_uniform(file_count.div_ceil(stride), &TINY_FILE, fastrand::u64(..));
    for (index, spec) in workload.files.iter_mut().enumerate() {
        spec.name = create_name(index * stride, TINY_FILE.kind);
    }
    let namespace = format!("{:08x}", bench.seed);
    let driver =
        Driver::new(target, workload, DriverOptions { namespace, ..DriverOptions::new(target) })?;
    let start = Instant::now();
    let fill_batch = |first: usize| {
        save_tiny_files(driver.clone(), first..file_count.min(first + BATCH_ENTRY_COUNT_MAX))
    };
    run_tasks((0..file_count).step_by(BATCH_ENTRY_COUNT_MAX).map(fill_batch), BATCH_CONCURRENCY)
        .await?;
    cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
    bench.results.add_figure(format!("{name}: filled after s"), start.elapsed().as_secs_f64());
    let metadata_bytes = cluster.get_site_mean(|status| status.metadata_bytes).await?;
    bench.results.add_goal(
        format!("{name}: metadata per version per site B"),
        metadata_bytes / (VERSIONS_PER_FILE * file_count) as f64,
        "<= 800",
    );
    bench.add_peak_memory(&format!("{name}, fill"), &cluster, "<= 2048");
    let load_sample = |index| load_history(driver.clone(), index, index * stride);
    run_tasks((0..driver.get_file_count()).map(load_sample), SAMPLE_CONCURRENCY).await?;
    Ok(Depot { name, cluster, driver })
}

impl Depot {
    /// Kills the nodes of each site in turn, which also empties the caches that sampling filled.
    async fn measure_restarts(&self, bench: &mut Bench) -> Result<()> {
        let (cluster, processes) = (&self.cluster, self.cluster.get_processes()?);
        for node in &cluster.target.nodes {
            let nodes = std::slice::from_ref(node);
            processes.kill_nodes(nodes).await?;
            let start = Instant::now();
            processes.start_nodes(nodes)?;
            cluster.wait_for_status(nodes, REPLICATION_TIMEOUT, is_ready).await?;
            let name = format!("{}: killed node {} ready after s", self.name, node.name);
            bench.results.add_goal(name, start.elapsed().as_secs_f64(), "<= 10");
            cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
        }
        Ok(())
    }

    /// Rolls a node back over the saves of `file_count` files. Unlike a stop, that works with two
    /// sites of one node too.
    async fn measure_catch_up(&self, bench: &mut Bench, file_count: usize) -> Result<()> {
        let (cluster, processes) = (&self.cluster, self.cluster.get_processes()?);
        let (nodes, file) =
            (&cluster.target.nodes[..1], UniformFile { version_count: 1, ..TINY_FILE });
        processes.back_up_nodes(nodes).await?;
        let missed = create_files(cluster, file_count, file, fastrand::u64(..)).await?;
        let sum_other_wan_bytes = async || {
            let statuses = cluster.get_statuses().await?;
            anyhow::Ok(statuses[1..].iter().map(|status| status.wan_bytes_sent).sum::<u64>())
        };
        let initial_bytes = sum_other_wan_bytes().await?;
        processes.roll_back_nodes(nodes).await?;
        let (start, initial_cpu_s) = (Instant::now(), cluster.read_cpu_seconds());
        processes.start_nodes(nodes)?;
        cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
        let (name, results) = (format!("{}, {file_count} missed", self.name), &mut bench.results);
        results.add_figure(format!("{name}: caught up after s"), start.elapsed().as_secs_f64());
        results.add_figure(format!("{name}: CPU s"), cluster.read_cpu_seconds() - initial_cpu_s);
        let wan_bytes = sum_other_wan_bytes().await? - initial_bytes;
        results.add_figure(format!("{name}: received over the WAN MB"), wan_bytes as f64 / 1e6);
        missed.check_all_versions(0, 16).await
    }
}

fn create_content(file_index: usize, version_index: usize) -> String {
    format!("file {file_index} version {version_index}")
}

/// Gives the driver the versions of its file `sample_index`, which is the depot's `file_index`.
async fn load_history(driver: Arc<Driver>, sample_index: usize, file_index: usize) -> Result<()> {
    let path = driver.get_path(sample_index);
    let mut versions = driver.target.get_log(&driver.target.nodes[0], path).await?;
    versions.reverse();
    for index in 0..VERSIONS_PER_FILE {
        let expected = ContentHash::compute(create_content(file_index, index).as_bytes());
        let actual = versions.get(index).map(|version| version.hash);
        ensure!(actual == Some(expected), "path={path} has hash={actual:?} at index={index}");
    }
    for version in versions {
        let saved = SavedVersion { id: version.id, hash: version.hash, size: version.size };
        driver.add_linear_version(sample_index, saved);
    }
    Ok(())
}

/// Saves the versions that the files of `indexes` lack, with one change for each version.
async fn save_tiny_files(driver: Arc<Driver>, indexes: Range<usize>) -> Result<()> {
    let (target, namespace) = (&driver.target, &driver.options.namespace);
    let node = &target.nodes[indexes.start / BATCH_ENTRY_COUNT_MAX % target.nodes.len()];
    let create_path = |index| format!("depot0/{namespace}/{}", create_name(index, TINY_FILE.kind));
    let saved_count = target.get_log(node, &create_path(indexes.end - 1)).await?.len();
    let mut parents = vec![None; indexes.len()];
    if (1..VERSIONS_PER_FILE).contains(&saved_count) {
        for (index, parent) in indexes.clone().zip(&mut parents) {
            let heads = target.get_heads(node, &create_path(index)).await?;
            *parent = Some(heads.first().context("a change is incomplete")?.id);
        }
    }
    for version_index in saved_count..VERSIONS_PER_FILE {
        let create_file = |(index, parent): (usize, &Option<VersionId>)| {
            let header =
                StageHeader { path: create_path(index), parent: *parent, ..StageHeader::default() };
            (header, create_content(index, version_index))
        };
        let files: Vec<_> = indexes.clone().zip(&parents).map(create_file).collect();
        parents = save_change(target, node, &files).await?.into_iter().map(Some).collect();
    }
    Ok(())
}

/// Stages `files`, and returns the request that commits them.
async fn stage_files(
    target: &Target,
    node: &Node,
    files: &[(StageHeader, impl AsRef<[u8]>)],
) -> Result<ChangeRequest> {
    let mut body = Vec::new();
    files.iter().for_each(|(header, content)| write_frame(&mut body, header, content.as_ref()));
    let staged: StageReply =
        target.post_bytes(node, "/v1/stage", "application/octet-stream", body).await?;
    let mut request = ChangeRequest::default();
    for ((header, _), result) in files.iter().zip(staged.results) {
        let StageResult::Receipt(receipt) = result else {
            bail!("path={}: {result:?}", header.path)
        };
        let (path, parents) = (header.path.clone(), header.parent.into_iter().collect());
        let (attributes, source) = (Default::default(), ChangeSource::Receipt(receipt));
        request.entries.push(ChangeEntry {
            path,
            parents,
            attributes,
            source,
            grant: None,
            release: None,
            origin: None,
        });
    }
    Ok(request)
}

/// Saves `files` as one change, with retries, and returns their ids in the same order.
pub(super) async fn save_change(
    target: &Target,
    node: &Node,
    files: &[(StageHeader, impl AsRef<[u8]>)],
) -> Result<Vec<VersionId>> {
    let request = wait_until(RETRY_TIMEOUT, || stage_files(target, node, files)).await?;
    let commit = || async { Ok(target.post_json(node, "/v1/changes", &request).await?) };
    let reply: ChangeReply = wait_until(RETRY_TIMEOUT, commit).await?;
    let versions =
        reply.versions.iter().map(|saved| (saved.version.path.as_str(), saved.version.id));
    let ids: HashMap<_, _> = versions.collect();
    ensure!(
        ids.len() == files.len(),
        "a change of {} files gave {} versions",
        files.len(),
        ids.len()
    );
    Ok(files.iter().map(|(header, _)| ids[header.path.as_str()]).collect())
}
