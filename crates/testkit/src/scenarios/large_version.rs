//! Reads and saves of one very large file over HTTP.

use std::time::Instant;

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures::future::try_join_all;
use rustix::fs::{Advice, fadvise};

use super::{Bench, NO_CONTENT_CACHE};
use crate::cluster::Cluster;
use crate::load::{Driver, DriverOptions};
use crate::workload::{ContentKind, UniformFile, Workload};

const RANGE_BYTES: usize = 1 << 20;
const RANGES_PER_VERSION: usize = 5;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 2_000_000_000)]
    bytes: usize,
    #[arg(long, value_enum, default_value_t = ContentKind::HalfCompressible)]
    content: ContentKind,
    #[arg(long, default_value_t = 17)]
    versions: usize,
}

pub async fn run_large_version(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    let (kind, size, version_count) = (arguments.content, arguments.bytes, arguments.versions);
    ensure!(version_count > 0 && size >= 2 * RANGE_BYTES, "use at least 1 version of 2 MiB");
    let file = UniformFile { kind, size, version_count, edit_fraction: 0.02 };
    let workload = Workload::create_uniform(1, &file, bench.seed);
    let cluster = Cluster::open(&bench.options.add_default_setting(NO_CONTENT_CACHE)).await?;
    let driver = Driver::new(&cluster.target, workload, DriverOptions::new(&cluster.target))?;
    let (mut rng, mut expected_ranges) = (Rng::with_seed(bench.seed), Vec::new());
    for version_index in 0..arguments.versions {
        let save = driver.prepare_save(0)?;
        let start = Instant::now();
        let version = driver.send_save(&save, 1, &mut rng).await?;
        if version_index == 0 || version_index == arguments.versions - 1 {
            let name = format!("save of version {version_index} s");
            bench.results.add_figure(name, start.elapsed().as_secs_f64());
        }
        let content = &save.revision.content;
        for range_index in 0..=RANGES_PER_VERSION {
            let offset =
                if range_index == 0 { 0 } else { rng.usize(1..content.len() - RANGE_BYTES) };
            expected_ranges.push((version.id, offset, content[offset..][..RANGE_BYTES].to_vec()));
        }
    }
    cluster.wait_until_replicated(super::REPLICATION_TIMEOUT).await?;
    let (mut first_byte_times, mut range_times) = (Vec::new(), Vec::new());
    for (id, offset, expected) in expected_ranges {
        let (node, start) = (driver.select_node(0, 0, &mut rng), Instant::now());
        let range = (offset > 0).then_some(offset..offset + RANGE_BYTES);
        let (bytes, first_byte_time) =
            cluster.target.read_part(node, driver.get_path(0), id, range).await?;
        let is_correct = if offset > 0 {
            bytes == expected
        } else {
            expected.starts_with(&bytes[..bytes.len().min(RANGE_BYTES)])
        };
        ensure!(is_correct, "version={id} has wrong bytes at offset={offset}");
        match offset {
            0 => first_byte_times.push(first_byte_time.as_secs_f64() * 1e3),
            _ => range_times.push(start.elapsed().as_secs_f64() * 1e3),
        }
    }
    bench.add_median_and_worst("first byte", "ms", first_byte_times, "<= 10");
    bench.add_median_and_worst("1 MiB range", "ms", range_times, "<= 10");
    measure_complete_reads(bench, &cluster, &driver).await?;
    measure_four_transfers(bench, &cluster, &driver).await
}

async fn measure_complete_reads(
    bench: &mut Bench,
    cluster: &Cluster,
    driver: &Driver,
) -> Result<()> {
    let newest = *driver.get_versions(0).last().expect("a version was saved");
    let sum_disk_bytes = || cluster.sum_status(|status| status.disk_read_bytes);
    for name in ["warm", "cold"] {
        if name == "cold" {
            let Ok(processes) = cluster.get_processes() else { break };
            for node in &cluster.target.nodes {
                for (path, _) in processes.list_data_files(node)? {
                    fadvise(std::fs::File::open(path)?, 0, None, Advice::DontNeed)?;
                }
            }
        }
        let (initial_bytes, start) = (sum_disk_bytes().await?, Instant::now());
        driver.check_version(0, 0, newest, &mut Rng::new()).await?;
        let (size, results) = (newest.size as f64, &mut bench.results);
        results.add_goal(
            format!("{name} page cache: read MB/s"),
            size / 1e6 / start.elapsed().as_secs_f64(),
            ">= 500",
        );
        let ratio = (sum_disk_bytes().await? - initial_bytes) / size;
        results
            .add_figure(format!("{name} page cache: bytes read from files / bytes served"), ratio);
    }
    bench.results.add_figure("chain depth of the newest version", driver.get_depth_max() as f64);
    Ok(())
}

/// Runs two saves and two reads at once, all through the file's holder at one site.
async fn measure_four_transfers(
    bench: &mut Bench,
    cluster: &Cluster,
    driver: &Driver,
) -> Result<()> {
    let saves = [driver.prepare_save(0)?, driver.prepare_save(0)?];
    let send_save = async |save| driver.send_save(save, 1, &mut Rng::new()).await;
    let check_version = async |version| driver.check_version(0, 0, version, &mut Rng::new()).await;
    let versions = driver.get_versions(0).into_iter().rev().cycle().take(2);
    tokio::try_join!(
        try_join_all(saves.iter().map(send_save)),
        try_join_all(versions.map(check_version))
    )?;
    bench.add_peak_memory("four transfers", cluster, "<= 256 above the caches");
    Ok(())
}
