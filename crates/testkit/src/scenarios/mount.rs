//! `deltastore mount` of a very large tree: the first read, and small and large files cold and again.

pub mod farm;

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use deltastore_model::api::{BATCH_ENTRY_COUNT_MAX, StageHeader};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::task::block_in_place;

use super::assets::workspace::{Workspace, hash_file};
use super::many_files::{RETRY_TIMEOUT, save_change};
use super::{Bench, REPLICATION_TIMEOUT};
use crate::cluster::{Cluster, ClusterOptions, Target, wait_until};
use crate::load::run_tasks;
use crate::workload::ContentKind;

const PREFIX: &str = "depot0/mount";
const LARGE_NAME: &str = "large.bin";
const WALKED_DIRECTORY: &str = "t00/a0";
const WALKED_FILE_COUNT_MAX: usize = 20 << 12;
const BATCH_CONCURRENCY: usize = 12;
const SMALL_BATCH_COUNT: usize = 200;
/// The scattered reads take one of this many small files.
const SCATTER_STRIDE: usize = 20;
/// Each repeated read is the fastest of this many, alternately in the mount and on the disk.
const REPEAT_COUNT: usize = 5;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Tiny files, six directories deep
    #[arg(long, default_value_t = 5_000_000)]
    files: usize,
    /// Files of 1 to 50 KB that are read in turn
    #[arg(long, default_value_t = 5000)]
    small_files: usize,
    #[arg(long, default_value = "50")]
    small_files_per_directory: std::num::NonZeroUsize,
    #[arg(long, default_value_t = 1024)]
    large_mib: usize,
    /// Pass --passthrough to each mount
    #[arg(long)]
    passthrough: bool,
    /// Each has a new mount and an empty cache
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Keep the cluster here, and use the tree that an earlier run with the same options saved
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
}

/// Each directory has up to 8 subdirectories, and the deepest have 20 files.
fn create_tiny_file(index: usize) -> (String, Vec<u8>) {
    let directory_index = index / 20;
    let [a, b, c, d, e] = [4, 3, 2, 1, 0].map(|level| directory_index >> (3 * level) & 7);
    let directory = format!("t{:02}/a{a}/b{b}/c{c}/d{d}/e{e}", directory_index >> 15);
    (format!("{directory}/{:02}.txt", index % 20), index.to_string().into_bytes())
}

fn create_content(seed: u64, size: usize) -> Vec<u8> {
    let mut content = Vec::new();
    ContentKind::Level.append_bytes(&mut fastrand::Rng::with_seed(seed), size, &mut content);
    content
}

/// Saves the files that `create_file` gives for 0 to `count`, except the batches that exist.
async fn save_files(
    target: &Arc<Target>,
    (count, batch_count, concurrency): (usize, usize, usize),
    create_file: impl Fn(usize) -> (String, Vec<u8>) + Clone + Send + 'static,
) -> Result<()> {
    let save_batch = |first: usize| {
        let (target, create_file) = (target.clone(), create_file.clone());
        async move {
            let files = Vec::from_iter(
                (first..count.min(first + batch_count)).map(create_file).map(|(name, content)| {
                    (
                        StageHeader { path: format!("{PREFIX}/{name}"), ..StageHeader::default() },
                        content,
                    )
                }),
            );
            let node = &target.nodes[first / batch_count % target.nodes.len()];
            let get_log = || async { Ok(target.get_log(node, &files[0].0.path).await?) };
            if wait_until(RETRY_TIMEOUT, get_log).await?.is_empty() {
                save_change(&target, node, &files).await?;
            }
            Ok(())
        }
    };
    run_tasks((0..count).step_by(batch_count).map(save_batch), concurrency).await.map(drop)
}

/// A mount with an empty cache. Dropping it ends the process.
struct Mount {
    process: Child,
    workspace: Workspace,
}

impl Mount {
    async fn start(target: &Target, uses_passthrough: bool) -> Result<Self> {
        let workspace = Workspace::new(target, 0)?;
        let mut command = Command::new(target.options.get_binary()?);
        command.args(["mount", PREFIX]).arg(workspace.get_path(""));
        command.args(uses_passthrough.then_some("--passthrough"));
        let process = command.envs(workspace.environment.clone()).stdout(Stdio::piped()).spawn()?;
        let mut mount = Self { process, workspace };
        let stdout = mount.process.stdout.take().context("stdout is not a pipe")?;
        BufReader::new(stdout).lines().next_line().await?.context("the mount failed")?;
        Ok(mount)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Some(pid) = self.process.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process(pid, Signal::TERM);
            while matches!(self.process.try_wait(), Ok(None)) {
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
        }
    }
}

/// Returns the seconds to read `files` in turn. Their bytes are compared afterwards.
fn time_small_reads(root: &Path, files: &[(String, Vec<u8>)]) -> Result<f64> {
    let start = Instant::now();
    let read_files = || files.iter().map(|(name, _)| fs::read(root.join(name))).collect();
    let contents: std::io::Result<Vec<_>> = block_in_place(read_files);
    let seconds = start.elapsed().as_secs_f64();
    ensure!(
        contents?.iter().eq(files.iter().map(|file| &file.1)),
        "root={root:?} gave wrong bytes"
    );
    Ok(seconds)
}

/// Returns the number of files below `directory`.
fn count_files(directory: &Path) -> Result<usize> {
    let mut file_count = 0;
    for entry in fs::read_dir(directory)?.collect::<std::io::Result<Vec<_>>>()? {
        file_count += if entry.file_type()?.is_dir() { count_files(&entry.path())? } else { 1 };
    }
    Ok(file_count)
}

fn time_large_read(root: &Path) -> Result<f64> {
    let (mut buffer, start) = (vec![0; 1 << 20], Instant::now());
    let mut file = File::open(root.join(LARGE_NAME))?;
    block_in_place(|| {
        while file.read(&mut buffer)? > 0 {}
        Ok(start.elapsed().as_secs_f64())
    })
}

/// Returns the time that `measure` takes in the first of `roots`, as a multiple of that in the second.
fn compare_roots(roots: [&Path; 2], measure: impl Fn(&Path) -> Result<f64>) -> Result<f64> {
    let mut fastest = [f64::INFINITY; 2];
    for index in (0..2 * REPEAT_COUNT).map(|step| step % 2) {
        fastest[index] = fastest[index].min(measure(roots[index])?);
    }
    Ok(fastest[0] / fastest[1])
}

pub async fn run_mount(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    ensure!(arguments.files > 0 && arguments.small_files > 0, "the file counts must be positive");
    let options = ClusterOptions { kept_directory: arguments.keep, ..bench.options.clone() };
    let (cluster, seed) = (Cluster::open(&options).await?, bench.seed);
    let (target, local) = (&cluster.target, Workspace::new(&cluster.target, 0)?);
    save_files(
        target,
        (arguments.files, BATCH_ENTRY_COUNT_MAX, BATCH_CONCURRENCY),
        create_tiny_file,
    )
    .await?;
    let per_directory = arguments.small_files_per_directory;
    let create_small = move |index: usize| {
        let mut rng = fastrand::Rng::with_seed(seed << 32 | index as u64);
        let size = 1000.0 * 50f64.powf(rng.f64());
        (
            format!("small/{:04}/{index:06}.bin", index / per_directory),
            create_content(rng.u64(..), size as usize),
        )
    };
    save_files(target, (arguments.small_files, SMALL_BATCH_COUNT, BATCH_CONCURRENCY), create_small)
        .await?;
    let small_files = Vec::from_iter((0..arguments.small_files).map(create_small));
    let scattered_files = Vec::from_iter(small_files.iter().step_by(SCATTER_STRIDE).cloned());
    small_files.iter().try_for_each(|(name, content)| local.write_file(name, &mut &content[..]))?;
    local.write_file(LARGE_NAME, &mut &create_content(seed, arguments.large_mib << 20)[..])?;
    let large_path = format!("{PREFIX}/{LARGE_NAME}");
    if target.get_log(&target.nodes[0], &large_path).await?.is_empty() {
        local.run_command(&["put", LARGE_NAME, &large_path]).await?;
    }
    let large_hash = hash_file(&local.get_path(LARGE_NAME))?;
    cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;

    for run_index in 0..arguments.runs {
        let mut add_goal = |name: &str, value, goal| {
            bench.results.add_goal(format!("run {run_index}: {name}"), value, goal)
        };
        let (tiny_file, start) =
            ([create_tiny_file(fastrand::usize(..arguments.files))], Instant::now());
        let mount = Mount::start(target, arguments.passthrough).await?;
        let (root, local_root) = (mount.workspace.get_path(""), local.get_path(""));
        time_small_reads(&root, &tiny_file)?;
        add_goal("mount and read one deep file s", start.elapsed().as_secs_f64(), "<= 0.12");
        let cold_s = time_small_reads(&root, &small_files)?;
        add_goal(
            "small files, cold, per 5,000 s",
            cold_s * 5000.0 / small_files.len() as f64,
            "<= 1.4",
        );
        let ratio =
            compare_roots([&root, &local_root], |root| time_small_reads(root, &small_files))?;
        add_goal("small files again / local disk", ratio, "<= 1.3");
        let megabytes = (arguments.large_mib << 20) as f64 / 1e6;
        add_goal("large file, cold MB/s", megabytes / time_large_read(&root)?, "");
        add_goal(
            "large file again / local disk",
            compare_roots([&root, &local_root], time_large_read)?,
            "<= 1.1 with --passthrough",
        );
        mount.workspace.check_file(LARGE_NAME, large_hash)?;
        let start = Instant::now();
        let file_count = block_in_place(|| count_files(&root.join(WALKED_DIRECTORY)))?;
        ensure!(
            file_count == arguments.files.min(WALKED_FILE_COUNT_MAX),
            "a walk found file_count={file_count}"
        );
        add_goal("walk, cold, files/s", file_count as f64 / start.elapsed().as_secs_f64(), "");
        drop(mount);
        let mount = Mount::start(target, arguments.passthrough).await?;
        let scattered_s = time_small_reads(&mount.workspace.get_path(""), &scattered_files)?;
        add_goal(
            "scattered small files, cold, each ms",
            scattered_s * 1e3 / scattered_files.len() as f64,
            "",
        );
    }
    Ok(())
}
