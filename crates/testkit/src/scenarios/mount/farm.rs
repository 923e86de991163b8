//! Build agents that mount one very large tree at once. Each lists a tenth of it, and reads 1%.

use std::fs;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use deltastore_model::api::BATCH_ENTRY_COUNT_MAX;
use fastrand::Rng;
use futures::future::try_join_all;

use super::{Mount, count_files, create_tiny_file, save_files};
use crate::cluster::{Cluster, Target};
use crate::scenarios::workload_run::wait_until_unix_time;
use crate::scenarios::{Bench, REPLICATION_TIMEOUT, compute_quantile};

/// The files of a deepest directory, and of the subtree two levels above, which an agent lists whole.
const DIRECTORY_FILE_COUNT: usize = 20;
const SUBTREE_FILE_COUNT: usize = DIRECTORY_FILE_COUNT * 8 * 8;
/// An agent lists one of this many subtrees, and reads one of this many of their directories.
const STRIDE: usize = 10;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Tiny files, six directories deep
    #[arg(long, default_value_t = 5_000_000)]
    files: usize,
    /// Each has an empty cache, and uses the first site. With 0, only the tree is saved
    #[arg(long, default_value_t = 30)]
    mounts: usize,
    /// Use the tree of an earlier run, and start the mounts at this Unix time
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
}

/// Returns the seconds since `start` at which the listing and the reading have ended.
fn use_tree(root: &Path, file_count: usize, mut rng: Rng, start: Instant) -> Result<[f64; 2]> {
    let subtree_count = file_count / SUBTREE_FILE_COUNT;
    let mut subtrees = Vec::from_iter(0..subtree_count);
    rng.shuffle(&mut subtrees);
    subtrees.truncate(subtree_count.div_ceil(STRIDE));
    for subtree in &subtrees {
        let path = root.join(create_tiny_file(subtree * SUBTREE_FILE_COUNT).0);
        let directory = path.ancestors().nth(3).expect("a file is six directories deep");
        let count = count_files(directory)?;
        ensure!(count == SUBTREE_FILE_COUNT, "directory={directory:?} has file_count={count}");
    }
    let listing_s = start.elapsed().as_secs_f64();
    let list_directories = |subtree: &usize| {
        let first_index = subtree * SUBTREE_FILE_COUNT;
        (first_index..first_index + SUBTREE_FILE_COUNT).step_by(DIRECTORY_FILE_COUNT)
    };
    let directories = subtrees.iter().flat_map(list_directories);
    for first_index in directories.filter(|_| rng.usize(..STRIDE) == 0) {
        for (name, content) in (first_index..).take(DIRECTORY_FILE_COUNT).map(create_tiny_file) {
            ensure!(fs::read(root.join(&name))? == content, "file={name} has wrong bytes");
        }
    }
    Ok([listing_s, start.elapsed().as_secs_f64()])
}

async fn run_agent(target: &Target, file_count: usize, rng: Rng) -> Result<[f64; 3]> {
    let start = Instant::now();
    let mount = Mount::start(target, false).await?;
    let mount_s = start.elapsed().as_secs_f64();
    let run = move || use_tree(&mount.workspace.get_path(""), file_count, rng, start);
    let [listing_s, reading_s] = tokio::task::spawn_blocking(run).await??;
    println!("agent: mounted_s={mount_s:.3} listed_s={listing_s:.3} read_s={reading_s:.3}");
    Ok([mount_s, listing_s, reading_s])
}

pub async fn run_farm(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    let Arguments { files: file_count, mounts: mount_count, start_at } = arguments;
    ensure!(file_count >= SUBTREE_FILE_COUNT, "files={file_count} is below {SUBTREE_FILE_COUNT}");
    let (cluster, mut rng) = (Cluster::open(&bench.options).await?, Rng::with_seed(bench.seed));
    if start_at.is_none() {
        let start = Instant::now();
        save_files(&cluster.target, (file_count, BATCH_ENTRY_COUNT_MAX), create_tiny_file).await?;
        cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
        bench.results.add_figure("save and replicate the tree s", start.elapsed().as_secs_f64());
    }
    wait_until_unix_time(start_at).await?;
    let agents = (0..mount_count).map(|_| run_agent(&cluster.target, file_count, rng.fork()));
    let times = try_join_all(agents).await?;
    for (index, phase) in ["mounted", "listed", "read"].into_iter().enumerate() {
        let mut values = Vec::from_iter(times.iter().map(|times| times[index]));
        for (share, quantile) in [("half", 0.5), ("90%", 0.9), ("all", 1.0)] {
            let seconds = compute_quantile(&mut values, quantile);
            bench.results.add_figure(format!("{share} have {phase} after s"), seconds);
        }
    }
    Ok(())
}
