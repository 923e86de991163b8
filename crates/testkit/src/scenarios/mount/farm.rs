//! Build agents that mount one very large tree at once. Each lists a tenth of it, and reads 1%.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use deltastore_model::api::{BATCH_ENTRY_COUNT_MAX, StageHeader};
use fastrand::Rng;
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::{BATCH_CONCURRENCY, Mount, PREFIX, count_files, create_tiny_file, save_files};
use crate::cluster::{Cluster, Target, Usage, read_usage};
use crate::scenarios::many_files::save_change;
use crate::scenarios::workload_run::wait_until_unix_time;
use crate::scenarios::{Bench, REPLICATION_TIMEOUT, compute_quantile};

/// The files of a deepest directory, and of the subtree two levels above, which an agent lists whole.
const DIRECTORY_FILE_COUNT: usize = 20;
const SUBTREE_FILE_COUNT: usize = DIRECTORY_FILE_COUNT * 8 * 8;
/// An agent lists one of this many subtrees, and reads one of this many of their directories.
const STRIDE: usize = 10;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Tiny files, six directories deep
    #[arg(long, default_value_t = 5_000_000)]
    files: usize,
    /// Each has an empty cache, and uses the first site. With 0, only the tree is saved
    #[arg(long, default_value_t = 30)]
    mounts: usize,
    /// The changes of the tree that are saved at once
    #[arg(long, default_value_t = BATCH_CONCURRENCY)]
    save_concurrency: usize,
    /// Use the tree of an earlier run, and start the mounts at this Unix time, or at once with 0
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// Save a file into the tree before each mount, so that no two have the same number
    #[arg(long)]
    distinct_numbers: bool,
    /// End each agent after its listing
    #[arg(long)]
    skip_reads: bool,
}

/// The totals of all agents.
#[derive(Default)]
struct Progress {
    listed_count: AtomicUsize,
    read_count: AtomicUsize,
    finished_count: AtomicUsize,
    /// The usage of each mount's process when its agent had finished.
    usages: Mutex<Vec<Usage>>,
}

/// Prints the progress periodically, and when the command ends, also after a signal.
struct ProgressPrinter {
    progress: Arc<Progress>,
    start: Instant,
    mount_count: usize,
    /// The files that all agents list.
    listed_count_max: usize,
}

impl ProgressPrinter {
    fn print_progress(&self) {
        let Progress { listed_count, read_count, finished_count, .. } = &*self.progress;
        let [listed_count, read_count, finished_count] =
            [listed_count, read_count, finished_count].map(|count| count.load(Relaxed));
        println!(
            "progress: elapsed_s={:.1} listed_files={listed_count}/{} read_files={read_count}/~{} finished_mounts={finished_count}/{}",
            self.start.elapsed().as_secs_f64(),
            self.listed_count_max,
            self.listed_count_max / STRIDE,
            self.mount_count,
        );
    }

    async fn print_periodically(&self) -> ! {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            self.print_progress();
        }
    }
}

impl Drop for ProgressPrinter {
    fn drop(&mut self) {
        self.print_progress();
    }
}

fn read_own_cpu_seconds() -> f64 {
    read_usage(std::process::id()).map_or(f64::NAN, |usage| usage.cpu_seconds)
}

fn count_listed_subtrees(file_count: usize) -> usize {
    (file_count / SUBTREE_FILE_COUNT).div_ceil(STRIDE)
}

/// Returns the seconds since `start` at which the listing and the reading have ended.
fn use_tree(
    root: &Path,
    (file_count, skips_reads, mut rng): (usize, bool, Rng),
    start: Instant,
    progress: &Progress,
) -> Result<[f64; 2]> {
    let mut subtrees = Vec::from_iter(0..file_count / SUBTREE_FILE_COUNT);
    rng.shuffle(&mut subtrees);
    subtrees.truncate(count_listed_subtrees(file_count));
    for subtree in &subtrees {
        let path = root.join(create_tiny_file(subtree * SUBTREE_FILE_COUNT).0);
        let directory = path.ancestors().nth(3).expect("a file is six directories deep");
        let count = count_files(directory)?;
        ensure!(count == SUBTREE_FILE_COUNT, "directory={directory:?} has file_count={count}");
        progress.listed_count.fetch_add(count, Relaxed);
    }
    let listing_s = start.elapsed().as_secs_f64();
    let list_directories = |subtree: &usize| {
        let first_index = subtree * SUBTREE_FILE_COUNT;
        (first_index..first_index + SUBTREE_FILE_COUNT).step_by(DIRECTORY_FILE_COUNT)
    };
    let directories = subtrees.iter().flat_map(list_directories);
    for first_index in directories.filter(|_| !skips_reads && rng.usize(..STRIDE) == 0) {
        for (name, content) in (first_index..).take(DIRECTORY_FILE_COUNT).map(create_tiny_file) {
            ensure!(fs::read(root.join(&name))? == content, "file={name} has wrong bytes");
        }
        progress.read_count.fetch_add(DIRECTORY_FILE_COUNT, Relaxed);
    }
    Ok([listing_s, start.elapsed().as_secs_f64()])
}

/// Saves a file, and starts a mount before another agent saves.
async fn mount_new_number(
    target: &Target,
    turn: &tokio::sync::Mutex<()>,
) -> Result<(Instant, Mount)> {
    let _guard = turn.lock().await;
    let path = format!("{PREFIX}/agents/{:016x}", fastrand::u64(..));
    let file = (StageHeader { path, ..StageHeader::default() }, b"started".to_vec());
    save_change(target, &target.nodes[0], &[file]).await?;
    Ok((Instant::now(), Mount::start(target, false).await?))
}

async fn run_agent(
    (target, turn): (&Target, Option<&tokio::sync::Mutex<()>>),
    selection: (usize, bool, Rng),
    progress: Arc<Progress>,
) -> Result<[f64; 3]> {
    let (start, mount) = match turn {
        Some(turn) => mount_new_number(target, turn).await?,
        None => (Instant::now(), Mount::start(target, false).await?),
    };
    let (mount_s, root) = (start.elapsed().as_secs_f64(), mount.workspace.get_path(""));
    let thread_progress = progress.clone();
    let run = move || use_tree(&root, selection, start, &thread_progress);
    let [listing_s, reading_s] = tokio::task::spawn_blocking(run).await??;
    println!("agent: mounted_s={mount_s:.3} listed_s={listing_s:.3} read_s={reading_s:.3}");
    progress.finished_count.fetch_add(1, Relaxed);
    progress.usages.lock().extend(mount.process.id().and_then(read_usage));
    tokio::task::spawn_blocking(move || drop(mount)).await?;
    Ok([mount_s, listing_s, reading_s])
}

/// Adds the CPU time of the first site's nodes since `initial_usages`, if they run on this machine.
async fn report_nodes(
    bench: &mut Bench,
    cluster: &Cluster,
    initial_usages: Vec<Usage>,
) -> Result<()> {
    let (target, usages) = (&cluster.target, cluster.read_usages());
    if usages.len() < target.nodes.len() {
        return Ok(());
    }
    let (first_node, mut times_s) = (&target.sites[0][0], [Vec::new(), Vec::new()]);
    let layout = target.get_layout(first_node).await?;
    let partition = layout.get_partition(PREFIX.split('/').next().unwrap_or_default());
    let site = layout.find_site(&first_node.site);
    let replicas = site.map(|site| site.get_replicas(partition)).unwrap_or_default();
    for (node, (end, start)) in target.nodes.iter().zip(usages.iter().zip(initial_usages)) {
        if node.site == first_node.site {
            let is_replica = replicas.iter().any(|replica| replica.name == node.name);
            times_s[usize::from(is_replica)].push(end.cpu_seconds - start.cpu_seconds);
        }
    }
    for (name, times_s) in ["other node", "catalog replica"].into_iter().zip(times_s) {
        let mean_s = times_s.iter().sum::<f64>() / times_s.len() as f64;
        bench.results.add_figure(format!("CPU time of a {name}, mean s"), mean_s);
        let busiest_s = times_s.into_iter().fold(f64::NAN, f64::max);
        bench.results.add_figure(format!("CPU time of a {name}, most s"), busiest_s);
    }
    Ok(())
}

pub async fn run_farm(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    let Arguments { files: file_count, mounts: mount_count, start_at, distinct_numbers, .. } =
        arguments;
    ensure!(file_count >= SUBTREE_FILE_COUNT, "files={file_count} is below {SUBTREE_FILE_COUNT}");
    let (cluster, mut rng) = (Cluster::open(&bench.options).await?, Rng::with_seed(bench.seed));
    if start_at.is_none() {
        let start = Instant::now();
        let counts = (file_count, BATCH_ENTRY_COUNT_MAX, arguments.save_concurrency);
        save_files(&cluster.target, counts, create_tiny_file).await?;
        cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
        bench.results.add_figure("save and replicate the tree s", start.elapsed().as_secs_f64());
    }
    wait_until_unix_time(start_at.filter(|&seconds| seconds > 0)).await?;
    let (progress, turn) = (Arc::<Progress>::default(), tokio::sync::Mutex::new(()));
    let (site, initial_usages) =
        ((&*cluster.target, distinct_numbers.then_some(&turn)), cluster.read_usages());
    let initial_cpu_s = read_own_cpu_seconds();
    let start_agent =
        |_| run_agent(site, (file_count, arguments.skip_reads, rng.fork()), progress.clone());
    let agents = (0..mount_count).map(start_agent);
    let mut agents = std::pin::pin!(try_join_all(agents));
    let listed_count_max = mount_count * count_listed_subtrees(file_count) * SUBTREE_FILE_COUNT;
    // It is dropped before the agents, whose mounts take seconds to end.
    let printer = ProgressPrinter {
        progress: progress.clone(),
        start: Instant::now(),
        mount_count,
        listed_count_max,
    };
    let times = tokio::select! {
        times = &mut agents => times?,
        never = printer.print_periodically() => never,
    };
    drop(printer);
    for (index, phase) in ["mounted", "listed", "read"].into_iter().enumerate() {
        let mut values = Vec::from_iter(times.iter().map(|times| times[index]));
        for (share, quantile) in [("half", 0.5), ("90%", 0.9), ("all", 1.0)] {
            let seconds = compute_quantile(&mut values, quantile);
            bench.results.add_figure(format!("{share} have {phase} after s"), seconds);
        }
    }
    let compute_mean = |get_value: fn(&Usage) -> f64| {
        progress.usages.lock().iter().map(get_value).sum::<f64>() / mount_count as f64
    };
    bench.results.add_figure("CPU time of a mount s", compute_mean(|usage| usage.cpu_seconds));
    let agent_cpu_s = (read_own_cpu_seconds() - initial_cpu_s) / mount_count as f64;
    bench.results.add_figure("CPU time of an agent s", agent_cpu_s);
    bench
        .results
        .add_figure("memory of a mount MiB", compute_mean(|usage| usage.peak_resident_mib));
    report_nodes(bench, &cluster, initial_usages).await
}
