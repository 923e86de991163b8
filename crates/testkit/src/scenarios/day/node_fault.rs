//! Disturbs one node during the standard load.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_setaffinity};
use tokio::process::Command;
use tokio::time::{Instant, sleep_until};

use crate::cluster::{Cluster, Node};

const SYNC_DELAY: &str = "1s";

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Fault {
    Kill,
    Pause,
    /// The node shares one core with a busy loop
    Slow,
    /// Each of its syncs takes a second; needs strace
    Stall,
}

/// Restricts the process `pid`, and those that it starts from now on, to `cpus`.
pub fn set_affinity(pid: u32, cpus: &[usize]) -> Result<()> {
    let cpu_set = create_cpu_set(cpus);
    for task in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread_id = Pid::from_raw(task?.file_name().to_string_lossy().parse()?);
        match sched_setaffinity(thread_id, &cpu_set) {
            Err(rustix::io::Errno::SRCH) => {}
            result => result.with_context(|| format!("cpus={cpus:?}"))?,
        }
    }
    Ok(())
}

fn create_cpu_set(cpus: &[usize]) -> CpuSet {
    let mut cpu_set = CpuSet::new();
    cpus.iter().for_each(|&cpu| cpu_set.set(cpu));
    cpu_set
}

async fn limit_to_one_core(pid: u32, node_cpus: &[usize], end_time: Instant) -> Result<()> {
    let (cpus, has_ended) = (&node_cpus[node_cpus.len() - 1..], Arc::new(AtomicBool::new(false)));
    // A thread that starts during the first pass can inherit the old affinity.
    (0..2).try_for_each(|_| set_affinity(pid, cpus))?;
    let (cpu_set, thread_has_ended) = (create_cpu_set(cpus), has_ended.clone());
    let busy_loop = std::thread::spawn(move || {
        sched_setaffinity(None, &cpu_set).map(|()| while !thread_has_ended.load(Relaxed) {})
    });
    sleep_until(end_time).await;
    has_ended.store(true, Relaxed);
    busy_loop.join().expect("the loop does not panic")?;
    (0..2).try_for_each(|_| set_affinity(pid, node_cpus))
}

async fn delay_syncs(pid: u32, end_time: Instant) -> Result<()> {
    let mut command = Command::new("strace");
    command.args(["--follow-forks", "--quiet=all", "--output=/dev/null"]);
    command.args(["--trace=fsync,fdatasync", &format!("--attach={pid}")]);
    command.arg(format!("--inject=fsync,fdatasync:delay_enter={SYNC_DELAY}"));
    let mut tracer = command.kill_on_drop(true).spawn().context("cannot start strace")?;
    sleep_until(end_time).await;
    let status = tracer.try_wait()?;
    ensure!(status.is_none(), "strace of pid={pid} ended early with status={status:?}");
    Ok(tracer.kill().await?)
}

/// Applies `fault` to `node`, which otherwise runs on `node_cpus`, from now until `end_time`.
pub async fn apply_fault(
    (cluster, node): (&Cluster, &Node),
    fault: Fault,
    node_cpus: &[usize],
    end_time: Instant,
) -> Result<()> {
    let (processes, nodes) = (cluster.get_processes()?, std::slice::from_ref(node));
    let pid = processes.get_pid(node).with_context(|| format!("node={} has exited", node.name))?;
    match fault {
        Fault::Kill => processes.kill_nodes(nodes).await?,
        Fault::Pause => processes.pause_nodes(nodes).await?,
        Fault::Slow => return limit_to_one_core(pid, node_cpus, end_time).await,
        Fault::Stall => return delay_syncs(pid, end_time).await,
    }
    sleep_until(end_time).await;
    processes.start_nodes(nodes)?;
    // The new process has inherited the cores of the clients.
    processes.get_pid(node).map_or(Ok(()), |pid| set_affinity(pid, node_cpus))
}
