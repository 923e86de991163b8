//! `deltastore-bench`: workloads, benchmarks and the fault harness. They use only the public
//! interface, so that they can drive the binary of any commit.

mod cluster;
mod faults;
mod history;
mod load;
mod observation;
mod results;
mod scenarios;
mod workload;

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::{Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::cluster::ClusterOptions;
use crate::faults::FaultCommand;
use crate::results::Results;
use crate::scenarios::{Bench, Scenario};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Benchmarks and fault tests of a deltastore cluster, through its public interface
#[derive(Parser)]
#[command(name = "deltastore-bench", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    /// Also write the results to this file
    #[arg(long, global = true, value_name = "FILE")]
    json: Option<PathBuf>,
    /// The worker threads of the load generator
    #[arg(long, global = true, default_value = "12")]
    threads: std::num::NonZeroUsize,
    #[command(flatten)]
    options: ClusterOptions,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Scenario(Scenario),
    #[command(flatten)]
    Fault(FaultCommand),
    /// Combine the JSON results of generators that ran at the same time
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

/// A signal drops the command's future, which stops the cluster that it started.
async fn run_command(command: Command, bench: &mut Bench) -> Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let run = async {
        match command {
            Command::Scenario(scenario) => bench.run_scenario(scenario).await,
            Command::Fault(command) => command.run(bench).await,
            Command::Merge { files } => bench.results.merge_files(&files),
        }
    };
    tokio::select! {
        result = run => result,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}

const DESCRIPTOR_MAX: i32 = (16 << 10) - 1;

fn main() -> Result<()> {
    let Arguments { command, seed, json, threads, options } = Arguments::parse();
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    // Growing the descriptor table later would block every thread that connects.
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), DESCRIPTOR_MAX));
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads.get())
        .enable_all()
        .build()?;
    let mut bench = Bench { options, seed, results: Results::new(std::env::args().collect()) };
    let outcome = runtime.block_on(run_command(command, &mut bench));
    runtime.shutdown_background();
    if let Some(path) = json {
        bench.results.save_json(&path)?;
    }
    outcome
}
