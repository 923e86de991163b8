//! The main job: what was saved at one site survives the loss of that site.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;

use super::{Bench, PRELOAD_CONCURRENCY};
use crate::cluster::Cluster;
use crate::load::{Driver, DriverOptions};
use crate::workload::{ContentKind, UniformFile, Workload};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The corpus directory: <source>/<file name>/<version index>
    #[arg(long)]
    corpus: PathBuf,
    /// The versions of the 1 MB file with 0.5% edits
    #[arg(long, default_value_t = 5000)]
    long_versions: usize,
    /// The size of the half-compressible file with 20 versions and 2% edits
    #[arg(long, default_value_t = 2_200_000_000)]
    large_bytes: usize,
}

pub async fn run_end_to_end(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    let create_file = |kind, size, version_count, edit_fraction| {
        let file = UniformFile { kind, size, version_count, edit_fraction };
        Workload::create_uniform(1, &file, bench.seed)
    };
    let long = create_file(ContentKind::Level, 1_000_000, arguments.long_versions, 0.005);
    let large = create_file(ContentKind::HalfCompressible, arguments.large_bytes, 20, 0.02);
    let corpus = Workload::load_corpus(&arguments.corpus)?;
    for (name, workload, read_concurrency) in
        [("corpus", corpus, 16), ("long history", long, 16), ("large file", large, 1)]
    {
        println!();
        check_site_loss(bench, name, workload, read_concurrency).await?;
    }
    Ok(())
}

/// Erases the first site at once after the last acknowledgement, without waiting for replication.
async fn check_site_loss(
    bench: &mut Bench,
    name: &str,
    workload: Workload,
    read_concurrency: usize,
) -> Result<()> {
    let cluster = Cluster::open(&bench.options).await?;
    let target = &cluster.target;
    let options = DriverOptions { site_indexes: vec![0], ..DriverOptions::new(target) };
    let driver = Driver::new(target, workload, options)?;
    let save_time = driver.preload_history(PRELOAD_CONCURRENCY).await?;
    cluster.get_processes()?.erase_nodes(&target.sites[0]).await?;
    let (version_count, logical_bytes) = driver.count_versions();
    let mut add_figure = |suffix: &str, value| {
        bench.results.add_figure(format!("{name}: {suffix}"), value);
    };
    add_figure("versions", version_count as f64);
    add_figure("full copies MB", logical_bytes as f64 / 1e6);
    add_figure("all saves s", save_time.as_secs_f64());
    for (site_index, nodes) in target.sites.iter().enumerate().skip(1) {
        let (start, site) = (Instant::now(), &nodes[0].site);
        driver.check_all_versions(site_index, read_concurrency).await?;
        add_figure(&format!("all reads at site {site}, checked, s"), start.elapsed().as_secs_f64());
        let mut content_bytes = 0;
        for node in nodes {
            content_bytes += target.get_status(node).await?.content_bytes;
        }
        add_figure(&format!("content at site {site} MB"), content_bytes as f64 / 1e6);
    }
    add_figure("largest chain depth", driver.get_depth_max() as f64);
    bench.add_peak_memory(name, &cluster, "");
    Ok(())
}
