//! The processes and data directories of a `deltastore dev` cluster that this program started.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use deltastore_model::Name;
use fastrand::Rng;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tempfile::TempDir;
use walkdir::WalkDir;

use super::usage::read_stat;
use super::{ClusterOptions, Manifest, Node, wait_until};

const START_TIMEOUT: Duration = Duration::from_secs(300);
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(60);
const STAT_START_TIME_INDEX: usize = 19;

/// A process, identified by its start time too, so that a reused pid is never signalled.
#[derive(Clone)]
struct Process {
    pid: u32,
    start_time: Option<String>,
}

impl Process {
    fn new(pid: u32) -> Self {
        let start_time = read_stat(pid).and_then(|stat| stat.get(STAT_START_TIME_INDEX).cloned());
        Self { pid, start_time }
    }

    /// Returns the states of the threads that have not exited.
    fn get_thread_states(&self) -> Vec<String> {
        if self.start_time.is_none() || Self::new(self.pid).start_time != self.start_time {
            return Vec::new();
        }
        let tasks = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten();
        let thread_ids = tasks.filter_map(|task| task.ok()?.file_name().to_str()?.parse().ok());
        let states = thread_ids.filter_map(|id| read_stat(id)?.into_iter().next());
        states.filter(|state| state != "Z" && state != "X").collect()
    }

    fn is_running(&self) -> bool {
        !self.get_thread_states().is_empty()
    }

    fn send_signal(&self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| self.is_running()) {
            // The only possible error is that the process has exited meanwhile.
            let _ = kill_process(pid, signal);
        }
    }
}

pub struct Processes {
    nodes: Mutex<BTreeMap<Name, Process>>,
    /// `deltastore dev` and the restarted nodes, each the leader of its own process group.
    children: Mutex<Vec<Child>>,
    /// With this, a restarted node has a JSON log of its own.
    log_directory: OnceLock<PathBuf>,
    cluster_directory: PathBuf,
    directory: TempDir,
}

impl Processes {
    pub(super) async fn start(options: &ClusterOptions) -> Result<(Self, Manifest)> {
        let directory = options.create_directory()?;
        let cluster_directory =
            options.kept_directory.clone().unwrap_or_else(|| directory.path().join("cluster"));
        let manifest_path = cluster_directory.join("cluster.json");
        if manifest_path.exists() {
            fs::remove_file(&manifest_path)?;
        }
        let (nodes, children, log_directory) = Default::default();
        let processes = Self { nodes, children, log_directory, cluster_directory, directory };
        let mut command = Command::new(options.get_binary()?);
        command.arg("dev").arg("--dir").arg(processes.get_cluster_directory());
        command.args(["--sites", &options.sites.to_string()]);
        command.args(["--nodes-per-site", &options.nodes_per_site.to_string()]);
        command.args(["--wan-rtt-ms", &options.wan_rtt_ms.to_string()]);
        // Up to release 0.3.1, `dev` multiplies `--wan-mbit-s` by the number of other sites.
        let format_setting = |mbit_s| format!("--set=transport.emulated_wan_mbit_s={mbit_s}");
        command.args(options.wan_mbit_s.map(format_setting));
        command.args(options.settings.iter().flat_map(|setting| ["--set", setting]));
        let dev = processes.spawn_process(command, &processes.get_log_path())?;

        let load_manifest = async || match dev.is_running() {
            true => Manifest::load(&manifest_path).map(Some),
            false => Ok(None),
        };
        let Ok(Some(manifest)) = wait_until(START_TIMEOUT, load_manifest).await else {
            bail!("`deltastore dev` wrote no cluster.json:\n{}", processes.read_log_tail());
        };
        for node in &manifest.nodes {
            let pid = node.pid.with_context(|| format!("node={} has no pid", node.name))?;
            processes.nodes.lock().insert(node.name.clone(), Process::new(pid));
        }
        Ok((processes, manifest))
    }

    pub fn get_cluster_directory(&self) -> PathBuf {
        self.cluster_directory.clone()
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.directory.path().join("output.log")
    }

    pub fn read_log_tail(&self) -> String {
        let log = fs::read(self.get_log_path()).unwrap_or_default();
        String::from_utf8_lossy(&log[log.len().saturating_sub(4000)..]).into_owned()
    }

    /// Copies the logs, the configuration and the data directories to `output_directory`.
    pub fn copy_state(&self, output_directory: &Path) -> Result<()> {
        copy_directory(self.directory.path(), output_directory)
    }

    fn spawn_process(&self, mut command: Command, log_path: &Path) -> Result<Process> {
        let log = File::options().create(true).append(true).open(log_path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = command.spawn().with_context(|| format!("command={command:?}"))?;
        let process = Process::new(child.id());
        self.children.lock().push(child);
        Ok(process)
    }

    fn get_process(&self, node: &Node) -> Process {
        self.nodes.lock()[&node.name].clone()
    }

    /// Returns `None` if the node is not running.
    pub fn get_pid(&self, node: &Node) -> Option<u32> {
        Some(self.get_process(node)).filter(Process::is_running).map(|process| process.pid)
    }

    /// Sends `signal`, and waits until every thread has exited or is in one of `states`.
    async fn signal_nodes(&self, nodes: &[Node], signal: Signal, states: &[&str]) -> Result<()> {
        nodes.iter().for_each(|node| self.get_process(node).send_signal(signal));
        wait_until(SIGNAL_TIMEOUT, async || {
            for node in nodes {
                let actual = self.get_process(node).get_thread_states();
                let is_done = actual.iter().all(|state| states.contains(&state.as_str()));
                ensure!(is_done, "node={} has states={actual:?} after {signal:?}", node.name);
            }
            Ok(())
        })
        .await
    }

    pub async fn kill_nodes(&self, nodes: &[Node]) -> Result<()> {
        self.signal_nodes(nodes, Signal::KILL, &[]).await
    }

    pub async fn pause_nodes(&self, nodes: &[Node]) -> Result<()> {
        self.signal_nodes(nodes, Signal::STOP, &["T", "t"]).await
    }

    /// Resumes the paused nodes and starts the stopped ones, without waiting until they are ready.
    pub fn start_nodes(&self, nodes: &[Node]) -> Result<()> {
        for node in nodes {
            let process = self.get_process(node);
            if process.is_running() {
                process.send_signal(Signal::CONT);
                continue;
            }
            let (program, arguments) = node.command.split_first().context("command is empty")?;
            let mut command = Command::new(program);
            command.args(arguments);
            let mut log_path = self.get_log_path();
            if let Some(directory) = self.log_directory.get() {
                command.arg("--json");
                fs::create_dir_all(directory.join(&*node.name))?;
                log_path = directory.join(&*node.name).join("node.jsonl");
            }
            let process = self.spawn_process(command, &log_path)?;
            self.nodes.lock().insert(node.name.clone(), process);
        }
        Ok(())
    }

    /// Restarts `nodes`, which from now on log to `NAME/node.jsonl` in `log_directory`.
    pub async fn restart_with_logs(&self, nodes: &[Node], log_directory: &Path) -> Result<()> {
        self.log_directory.get_or_init(|| log_directory.into());
        self.kill_nodes(nodes).await?;
        self.start_nodes(nodes)
    }

    /// Returns the node's data directory, which must be one that this cluster created.
    fn get_data_directory(&self, node: &Node) -> Result<PathBuf> {
        let path = node.data_directory.canonicalize()?;
        let is_inside = path.starts_with(self.cluster_directory.canonicalize()?);
        ensure!(is_inside, "data_directory={path:?} is outside {:?}", self.cluster_directory);
        Ok(path)
    }

    fn get_backup_directory(&self, node: &Node) -> PathBuf {
        self.cluster_directory.join(format!("backup-{}", node.name))
    }

    /// Kills the nodes and empties their data directories.
    pub async fn erase_nodes(&self, nodes: &[Node]) -> Result<()> {
        self.kill_nodes(nodes).await?;
        for node in nodes {
            let path = self.get_data_directory(node)?;
            fs::remove_dir_all(&path)?;
            fs::create_dir(&path)?;
        }
        Ok(())
    }

    /// Copies the data directories while the nodes are paused, like a file system snapshot.
    pub async fn back_up_nodes(&self, nodes: &[Node]) -> Result<()> {
        self.pause_nodes(nodes).await?;
        for node in nodes {
            copy_directory(&self.get_data_directory(node)?, &self.get_backup_directory(node))?;
        }
        self.start_nodes(nodes)
    }

    /// Kills the nodes and replaces their data directories with those of `back_up_nodes`.
    pub async fn roll_back_nodes(&self, nodes: &[Node]) -> Result<()> {
        self.erase_nodes(nodes).await?;
        for node in nodes {
            fs::rename(self.get_backup_directory(node), self.get_data_directory(node)?)?;
        }
        Ok(())
    }

    /// Returns the files of the node's data directory with their sizes.
    pub fn list_data_files(&self, node: &Node) -> Result<Vec<(PathBuf, u64)>> {
        let entries = WalkDir::new(self.get_data_directory(node)?).sort_by_file_name().into_iter();
        let files = entries.flatten().filter(|entry| entry.file_type().is_file());
        Ok(files
            .filter_map(|file| Some((file.path().into(), file.metadata().ok()?.len())))
            .collect())
    }

    /// Inverts one byte of a random file of a paused or stopped node, and describes it.
    pub fn flip_byte(&self, node: &Node, rng: &mut Rng) -> Result<String> {
        let mut files = self.list_data_files(node)?;
        files.retain(|(_, size)| *size > 0);
        let Some((path, size)) = rng.choice(files) else { return Ok("no file".into()) };
        let file = File::options().read(true).write(true).open(&path)?;
        // A preallocated file ends in zeros, where a flipped byte would test nothing.
        let (mut offset, mut block) = (rng.u64(..size), [0; 64]);
        while offset > 0 && file.read_at(&mut block, offset)? > 0 && block == [0; 64] {
            offset = rng.u64(..offset);
        }
        file.read_exact_at(&mut block[..1], offset)?;
        file.write_all_at(&[!block[0]], offset)?;
        Ok(format!("file={path:?} offset={offset}"))
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        let nodes = self.nodes.get_mut();
        nodes.values().for_each(|process| process.send_signal(Signal::KILL));
        for child in self.children.get_mut() {
            // The child is not reaped yet, so its group id cannot have been reused.
            let _ = kill_process_group(Pid::from_child(child), Signal::KILL);
            let _ = child.wait();
        }
        let start = Instant::now();
        while nodes.values().any(Process::is_running) && start.elapsed() < SIGNAL_TIMEOUT {
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        match entry.file_type().is_dir() {
            true => fs::create_dir_all(&path)?,
            false => drop(fs::copy(entry.path(), &path)?),
        }
    }
    Ok(())
}
