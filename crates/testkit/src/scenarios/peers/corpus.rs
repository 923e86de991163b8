//! Stored bytes and random reads on real histories.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;

use super::PeerArguments;
use super::readers::Reader;
use super::sandbox::Sandbox;
use crate::cluster::Cluster;
use crate::load::DriverOptions;
use crate::scenarios::{Bench, NO_CONTENT_CACHE, compute_quantile, preload_workload};
use crate::workload::Workload;

const READ_COUNT: usize = 3000;
/// Background work has settled when the stored bytes have not changed for this long.
const SETTLED_DURATION: Duration = Duration::from_secs(20);

pub async fn run_corpus(bench: &mut Bench, directory: &Path, peers: PeerArguments) -> Result<()> {
    let workload = Workload::load_corpus(directory)?;
    let files = workload.files.iter().enumerate();
    let versions: Vec<(usize, usize)> = files
        .flat_map(|(index, file)| (0..file.version_count).map(move |round| (index, round)))
        .collect();
    let mut rng = Rng::with_seed(bench.seed);
    let reads: Vec<_> = (0..READ_COUNT).map(|_| versions[rng.usize(..versions.len())]).collect();
    let (product_megabytes, product_p99_ms) =
        measure_product(bench, workload.clone(), &reads).await?;
    for tool in peers.select_tools().into_iter().filter(|tool| !tool.read.is_empty()) {
        let sandbox = Sandbox::create(&bench.options, tool).await?;
        save_rounds(&sandbox, &workload).await?;
        let megabytes = sandbox.get_stored_bytes()? / 1e6;
        bench.add_peer_figure(tool.name, "stored MB", (megabytes, product_megabytes), "");
        let Some(mut reader) = Reader::open(&sandbox).await? else { continue };
        let mut times_ms = Vec::new();
        for &(file_index, round) in &reads {
            let start = Instant::now();
            let content = reader.read_version(&create_name(file_index), round).await?;
            let hash = blake3::hash(&content);
            times_ms.push(start.elapsed().as_secs_f64() * 1e3);
            let path = &workload.files[file_index].recorded_versions[round];
            ensure!(
                hash == blake3::hash(&std::fs::read(path)?),
                "peer={} changed {path:?}",
                tool.name
            );
        }
        bench.results.add_figure(
            format!("{}: read p50 ms", tool.name),
            compute_quantile(&mut times_ms, 0.5),
        );
        let p99_ms = compute_quantile(&mut times_ms, 0.99);
        let goal = if tool.name == "svn" { ">= 2" } else { "" };
        bench.add_peer_figure(tool.name, "read p99 ms", (p99_ms, product_p99_ms), goal);
    }
    Ok(())
}

fn create_name(file_index: usize) -> String {
    format!("file{file_index}")
}

/// Saves version `round` of all files that have one as one commit, for each round.
async fn save_rounds(sandbox: &Sandbox, workload: &Workload) -> Result<()> {
    for round in 0..workload.files[0].version_count {
        let mut names = Vec::new();
        for (index, file) in workload.files.iter().enumerate() {
            if let Some(path) = file.recorded_versions.get(round) {
                sandbox.write_file(&create_name(index), &std::fs::read(path)?)?;
                names.push(create_name(index));
            }
        }
        sandbox.run_script(sandbox.tool.save, round, &names).await?;
    }
    sandbox.run_script(sandbox.tool.pack, 0, &[]).await.map(drop)
}

/// Returns the stored MB as saved, and the p99 of `reads` in milliseconds.
async fn measure_product(
    bench: &mut Bench,
    workload: Workload,
    reads: &[(usize, usize)],
) -> Result<(f64, f64)> {
    let cluster = Cluster::open(&bench.options.add_default_setting(NO_CONTENT_CACHE)).await?;
    let get_megabytes =
        async || anyhow::Ok(cluster.get_site_mean(|status| status.content_bytes).await? / 1e6);
    let initial_megabytes = get_megabytes().await?;
    let driver = preload_workload(&cluster, workload, DriverOptions::new(&cluster.target)).await?;
    let (megabytes, results) = (get_megabytes().await? - initial_megabytes, &mut bench.results);
    results.add_goal("deltastore: stored MB", megabytes, "<= 46");
    let (mut rng, mut times_ms) = (Rng::with_seed(bench.seed), Vec::new());
    for &(file_index, round) in reads {
        let (version, start) = (driver.get_versions(file_index)[round], Instant::now());
        driver.check_version(0, file_index, version, &mut rng).await?;
        times_ms.push(start.elapsed().as_secs_f64() * 1e3);
    }
    results.add_figure("deltastore: read p50 ms", compute_quantile(&mut times_ms, 0.5));
    let p99_ms = compute_quantile(&mut times_ms, 0.99);
    results.add_figure("deltastore: read p99 ms", p99_ms);
    let (mut previous, mut current) = (f64::NAN, get_megabytes().await?);
    while previous != current {
        tokio::time::sleep(SETTLED_DURATION).await;
        (previous, current) = (current, get_megabytes().await?);
    }
    results.add_goal("deltastore: stored MB once settled", current - initial_megabytes, "<= 40");
    driver.check_all_versions(0, 16).await?;
    results.add_goal("deltastore: largest chain depth", driver.get_depth_max() as f64, "<= 16");
    Ok((megabytes, p99_ms))
}
