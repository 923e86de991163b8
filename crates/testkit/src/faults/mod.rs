//! The fault harness: it records the `studio` load while nodes fail, reads everything back, and
//! checks the record against the promises.

mod artists;
mod audit;
mod checker;
mod injector;
mod numbers;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use fastrand::Rng;
use futures::future::try_join_all;

use artists::{Artist, FaultState};
pub use checker::{Promise, Violation, check_history};
use injector::{FaultKind, Injector};
pub use injector::{change_layout, remove_node};

use crate::cluster::Cluster;
use crate::history::{Event, Operation, Recorder, load_history};
use crate::load::{Driver, DriverOptions, LoadPlan};
use crate::results::Results;
use crate::scenarios::Bench;
use crate::workload::Workload;

const PRELOAD_CONCURRENCY: usize = 32;
const SAVE_ATTEMPT_COUNT: usize = 3;
const PRINTED_VIOLATION_COUNT: usize = 5;
/// The interface promises an error within this time, unless the node itself is paused.
const ERROR_DEADLINE_US: u64 = 10_000_000;

#[derive(Debug, clap::Subcommand)]
pub enum FaultCommand {
    /// Inject faults under load, read everything back, and check the promises
    Faults {
        #[command(flatten)]
        load: LoadArguments,
        /// The faults, injected in rounds of each once, in a random order [default: all]
        #[arg(long, value_delimiter = ',')]
        kinds: Vec<FaultKind>,
        /// A new directory for the history and, after a failure, the nodes' logs and data
        /// [default: a temporary one, kept after a failure]
        #[arg(long)]
        output_directory: Option<PathBuf>,
        #[command(flatten)]
        recovery: RecoveryArguments,
    },
    /// Record the load on a cluster whose faults something else injects
    Record {
        /// The history file to create
        output: PathBuf,
        #[command(flatten)]
        load: LoadArguments,
    },
    /// Read back from every site what recorded histories mention, and check the promises
    Audit {
        #[arg(required = true)]
        histories: Vec<PathBuf>,
        /// The file to create for the read-back
        #[arg(long)]
        output: PathBuf,
        #[command(flatten)]
        recovery: RecoveryArguments,
    },
    /// Check recorded histories, followed by their read-back if there is one, without a cluster
    Check {
        #[arg(required = true)]
        histories: Vec<PathBuf>,
    },
}

#[derive(Debug, clap::Args)]
pub struct LoadArguments {
    /// With `faults`, no round of faults starts after this time, but at least one runs
    #[arg(long, default_value_t = 60)]
    duration_s: u64,
    /// The versions saved before the load starts
    #[arg(long, default_value_t = 3000)]
    versions: usize,
    #[arg(long, default_value_t = 4)]
    depots: usize,
    /// Each save comes with three reads and one request for heads
    #[arg(long, default_value_t = 200)]
    saves_per_s: u32,
}

#[derive(Debug, clap::Args)]
pub struct RecoveryArguments {
    /// The longest wait for each step of a recovery
    #[arg(long, default_value_t = 120)]
    recovery_timeout_s: u64,
}

impl FaultCommand {
    pub async fn run(self, bench: &mut Bench) -> Result<()> {
        match self {
            Self::Faults { load, kinds, output_directory, recovery } => {
                let kinds =
                    if kinds.is_empty() { FaultKind::value_variants().into() } else { kinds };
                let timeout = Duration::from_secs(recovery.recovery_timeout_s);
                run_faults(bench, &load, kinds, output_directory, timeout).await
            }
            Self::Record { output, load } => {
                let cluster = Cluster::open(&bench.options).await?;
                let (driver, recorder) =
                    start_recording(&cluster, &load, bench.seed, &output).await?;
                let report =
                    observe_during(&driver, driver.run_load(load.create_plan(bench.seed))).await?;
                recorder.flush_events()?;
                bench.results.add_load("load", &report)
            }
            Self::Audit { histories, output, recovery } => {
                ensure!(bench.options.cluster.is_some(), "audit needs --cluster");
                let cluster = Cluster::open(&bench.options).await?;
                let timeout = Duration::from_secs(recovery.recovery_timeout_s);
                audit_and_check(&mut bench.results, &cluster, &histories, &output, timeout).await
            }
            Self::Check { histories } => {
                check_events(&mut bench.results, &load_histories(&histories)?)
            }
        }
    }
}

impl LoadArguments {
    fn create_plan(&self, seed: u64) -> LoadPlan {
        let saves_per_s = f64::from(self.saves_per_s);
        LoadPlan {
            saves_per_s,
            reads_per_s: 3.0 * saves_per_s,
            heads_per_s: saves_per_s,
            lists_per_s: 1.0,
            duration: Duration::from_secs(self.duration_s),
            seed,
        }
    }
}

async fn start_recording(
    cluster: &Cluster,
    load: &LoadArguments,
    seed: u64,
    history_path: &Path,
) -> Result<(Arc<Driver>, Arc<Recorder>)> {
    let recorder = Arc::new(Recorder::create(history_path)?);
    cluster.target.set_recorder(Some(recorder.clone()));
    let options = DriverOptions {
        depot_count: load.depots,
        draws_save_site: true,
        attempt_count: SAVE_ATTEMPT_COUNT,
        ..DriverOptions::new(&cluster.target)
    };
    let driver =
        Driver::new(&cluster.target, Workload::create_studio(load.versions, seed), options)?;
    driver.preload_history(PRELOAD_CONCURRENCY).await?;
    println!("the history is saved, and the load starts");
    Ok((driver, recorder))
}

/// Runs `load` while recording what the nodes say about the logs of its depots.
async fn observe_during<T>(driver: &Driver, load: impl Future<Output = T>) -> T {
    let DriverOptions { namespace, depot_count, .. } = &driver.options;
    let prefixes =
        Vec::from_iter((0..*depot_count).map(|index| format!("depot{index}/{namespace}/")));
    tokio::select! {
        output = load => output,
        never = numbers::observe_forever(&driver.target, &prefixes) => match never {},
    }
}

async fn run_faults(
    bench: &mut Bench,
    load: &LoadArguments,
    mut kinds: Vec<FaultKind>,
    output_directory: Option<PathBuf>,
    timeout: Duration,
) -> Result<()> {
    // The only node of a site cannot be removed.
    kinds.retain(|kind| *kind != FaultKind::ReplaceNode || bench.options.nodes_per_site > 1);
    ensure!(!kinds.is_empty(), "replace-node needs --nodes-per-site 2 or more");
    let temporary_directory = bench.options.create_directory()?;
    if let Some(path) = &output_directory {
        std::fs::create_dir(path).with_context(|| format!("output_directory={path:?}"))?;
    }
    let cluster = Cluster::open(&bench.options).await?;
    let processes = cluster.get_processes()?;
    let directory = output_directory.as_deref().unwrap_or(temporary_directory.path());
    let Err(error) = inject_and_check(bench, &cluster, load, kinds, directory, timeout).await
    else {
        return Ok(());
    };
    let directory = output_directory.unwrap_or_else(|| temporary_directory.keep());
    processes.kill_nodes(&cluster.target.nodes).await?;
    processes.copy_state(&directory.join("state"))?;
    println!("{}", processes.read_log_tail());
    Err(error.context(format!("seed={} failed; the evidence is in {directory:?}", bench.seed)))
}

async fn inject_and_check(
    bench: &mut Bench,
    cluster: &Cluster,
    load: &LoadArguments,
    mut kinds: Vec<FaultKind>,
    directory: &Path,
    recovery_timeout: Duration,
) -> Result<()> {
    let history_path = directory.join("history.jsonl");
    let (driver, recorder) = start_recording(cluster, load, bench.seed, &history_path).await?;
    let (processes, rng) = (cluster.get_processes()?, Rng::with_seed(bench.seed));
    let mut injector = Injector {
        cluster,
        processes,
        driver: &driver,
        recorder: recorder.clone(),
        recovery_timeout,
        rng,
    };
    let (target, faults) = (&*cluster.target, &FaultState::default());
    let create_artist = |index| Artist::create(target, index, bench.seed + index as u64);
    let artists = try_join_all((0..target.sites.len()).map(create_artist)).await?;
    let (plan, start) = (load.create_plan(bench.seed), Instant::now());
    let inject_faults = async {
        let mut fault_count = 0;
        while fault_count == 0 || start.elapsed() < plan.duration {
            injector.rng.shuffle(&mut kinds);
            for kind in &kinds {
                // The recovery from a pause may stop two more nodes.
                let is_outage = *kind != FaultKind::Pause || target.sites[0].len() < 3;
                faults.outage_count.fetch_add(is_outage.into(), Relaxed);
                injector.inject_fault(*kind).await?;
                faults.outage_count.fetch_add(is_outage.into(), Relaxed);
                fault_count += 1;
            }
        }
        faults.is_finished.store(true, Relaxed);
        Ok(fault_count)
    };
    let save_edits = |artist: Artist| artist.save_edits(target, faults, recovery_timeout);
    let inject_faults =
        futures::future::try_join(inject_faults, try_join_all(artists.into_iter().map(save_edits)));
    let outcome = observe_during(&driver, driver.run_load_during(plan, inject_faults)).await;
    recorder.flush_events()?;
    let (_, (fault_count, save_counts)) = outcome?;
    bench.results.add_figure("workspace saves", f64::from(save_counts.iter().sum::<u32>()));
    bench.results.add_figure("faults", f64::from(fault_count));
    let audit_path = directory.join("audit.jsonl");
    audit_and_check(&mut bench.results, cluster, &[history_path], &audit_path, recovery_timeout)
        .await
}

fn load_histories(paths: &[PathBuf]) -> Result<Vec<Event>> {
    let histories = paths.iter().map(|path| load_history(path)).collect::<Result<Vec<_>>>()?;
    Ok(histories.into_iter().flatten().collect())
}

async fn audit_and_check(
    results: &mut Results,
    cluster: &Cluster,
    history_paths: &[PathBuf],
    audit_path: &Path,
    timeout: Duration,
) -> Result<()> {
    let mut events = load_histories(history_paths)?;
    let convergence = audit::audit_cluster(cluster, &events, audit_path, timeout).await;
    events.extend(load_history(audit_path)?);
    let check = check_events(results, &events);
    convergence.context("the cluster did not converge").and(check)
}

/// Returns the kind of a request and the code of its reply.
fn classify_request(event: &Event) -> Option<(&'static str, &str)> {
    let (kind, failure) = match &event.operation {
        Operation::Save { result, .. } => ("save", result.as_ref().err()),
        Operation::Read { result, .. } => ("read", result.as_ref().err()),
        Operation::Heads(result) => ("heads", result.as_ref().err()),
        Operation::Log(result) => ("log", result.as_ref().err()),
        Operation::Verify { result, .. } => ("verify", result.as_ref().err()),
        Operation::Numbers { result, .. } => ("numbers", result.as_ref().err()),
        Operation::Isolation | Operation::Fault(_) | Operation::Audit(_) => return None,
    };
    Some((kind, failure.map_or("ok", |failure| &failure.code)))
}

fn check_events(results: &mut Results, events: &[Event]) -> Result<()> {
    let (mut counts, mut late_error_count) = (BTreeMap::<_, f64>::new(), 0.0);
    for (event, class) in events.iter().filter_map(|event| Some((event, classify_request(event)?)))
    {
        *counts.entry(class).or_default() += 1.0;
        if class.1 != "ok" && event.end_us.saturating_sub(event.start_us) > ERROR_DEADLINE_US {
            late_error_count += 1.0;
        }
    }
    for ((kind, code), count) in &counts {
        results.add_figure(format!("{kind}: {code}"), *count);
    }
    results.add_goal(
        "errors and timeouts after more than 10 s",
        late_error_count,
        "0 unless paused",
    );
    let mut violations = check_history(events);
    violations.sort_by_key(|violation| violation.promise);
    for group in violations.chunk_by(|first, second| first.promise == second.promise) {
        println!("promise={:?} has {} violations:", group[0].promise, group.len());
        for Violation { path, description, .. } in group.iter().take(PRINTED_VIOLATION_COUNT) {
            println!("  path={path} {description}");
        }
    }
    results.add_goal("violations", violations.len() as f64, "0");
    ensure!(violations.is_empty(), "the history has {} violations", violations.len());
    ensure!(counts.contains_key(&("save", "ok")), "the history has no acknowledged save");
    Ok(())
}
