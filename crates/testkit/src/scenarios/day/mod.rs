//! A studio's day: artists, build machines and polling clients, on recorded real-size histories.

mod artist;
mod context;
mod farm;
mod lineage;
mod node_fault;
mod poller;
pub mod recording;
mod replayed_saves;
mod site;
pub mod standard_load;
mod untimed;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use deltastore_client::create_idempotency_key;
use deltastore_model::ContentHash;
use fastrand::Rng;
use futures::future::{join_all, try_join_all};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep_until};

use super::workload_run::wait_until_unix_time;
use super::{Bench, REPLICATION_TIMEOUT};
use crate::cluster::{Cluster, LibraryClient, ReplayClient, SaveRequest, Target, wait_until};
use crate::load::LoadReport;
use context::{Context, Recorder};
use farm::Farm;
use lineage::Histories;
use site::{LEAD, Site};

/// Lets the sites finish the replication of the preloaded files.
const START_DELAY_S: u64 = 10;

/// Every count and rate is for each site that this generator drives.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The output of `record-histories`
    recording: PathBuf,
    /// Versions a second
    #[arg(long, default_value_t = 1.7)]
    saves_per_s: f64,
    #[arg(long, default_value_t = 600.0)]
    duration_s: f64,
    /// Report each period of this length apart, to compare those with and without a fault
    #[arg(long)]
    phase_s: Option<NonZeroUsize>,
    /// The periods, from 0, in which you inject a fault; in the others `receipt_expired` is a wrong answer
    #[arg(long, value_delimiter = ',')]
    fault_phases: Vec<u32>,
    /// The files whose saves are replayed
    #[arg(long, default_value_t = 200)]
    files: usize,
    /// The artists with real workspaces
    #[arg(long, default_value = "8")]
    artists: NonZeroUsize,
    /// The share of the changes that those artists save
    #[arg(long, default_value_t = 0.25)]
    workspace_share: f64,
    /// The clients that run `sync` or `status --remote` once a minute
    #[arg(long, default_value_t = 200)]
    clients: usize,
    /// Bisection steps and clones a second
    #[arg(long, default_value_t = 0.2)]
    builds_per_s: f64,
    /// The mean number of times that the farm fetches each edit of any generator
    #[arg(long, default_value_t = 1.0)]
    edit_fetches: f64,
    /// The same for each new file
    #[arg(long, default_value_t = 1.0)]
    new_file_fetches: f64,
    /// The clients that all fetch the last --morning-files edits, halfway through the load
    #[arg(long, default_value_t = 0)]
    morning_syncs: usize,
    #[arg(long, default_value_t = 2000)]
    morning_files: usize,
    /// Also write every operation to this CSV file
    #[arg(long, value_name = "FILE")]
    samples: Option<PathBuf>,
    /// A name that the cluster has not seen. The generators with the same name start together
    #[arg(long)]
    run_name: Option<String>,
    /// The number of those generators, each with a seed of its own
    #[arg(long, default_value_t = 1, requires = "run_name")]
    generators: usize,
}

async fn create_context(
    (target, site_index): (&Arc<Target>, usize),
    (histories, recorder): (&Arc<Histories>, &Arc<Recorder>),
    (run_name, seed): (&str, u64),
) -> Result<Arc<Context>> {
    let (nodes, run_prefix) = (&target.sites[site_index], format!("depot0/{run_name}/"));
    Ok(Arc::new(Context {
        target: target.clone(),
        site_index,
        client: LibraryClient::new(nodes, &target.token, &target.options)?.0,
        replay_client: ReplayClient::connect(target, site_index).await?,
        histories: histories.clone(),
        recorder: recorder.clone(),
        own_prefix: format!("{run_prefix}{}-{seed}/", nodes[0].site),
        run_prefix,
    }))
}

/// Announces this generator with a file, and returns `START_DELAY_S` after the last one's time.
async fn wait_for_generators(
    context: &Context,
    (run_name, seed): (&str, u64),
    generator_count: usize,
) -> Result<()> {
    let (prefix, client) = (format!("generators/{run_name}/"), &context.client);
    let request = SaveRequest {
        key: create_idempotency_key(),
        parents: Vec::new(),
        first_parent: None,
        content: Default::default(),
        hash: ContentHash::compute(&[]),
    };
    LibraryClient(client.clone()).save_file(&format!("{prefix}{seed}"), &request).await?;
    let find_last_time = || async {
        let files = client.list_files(&prefix, &Default::default()).await?.files;
        ensure!(files.len() == generator_count, "{} generators are ready", files.len());
        Ok(files.iter().map(|file| file.heads[0].time.as_second() as u64).max())
    };
    let start_s = wait_until(REPLICATION_TIMEOUT, find_last_time).await?;
    let start_s = start_s.map(|time_s| time_s + START_DELAY_S);
    println!("the load starts at Unix time {}", start_s.unwrap_or_default());
    wait_until_unix_time(start_s).await
}

async fn run_site(
    site: Site,
    arguments: &Arguments,
    (origin, rng): (Instant, Rng),
) -> Result<Arc<Farm>> {
    let context = site.context.clone();
    let last_number = context.client.get_current_position(&context.run_prefix).await?.number;
    let farm = Arc::new(Farm::new(context, (arguments.edit_fetches, arguments.new_file_fetches)));
    let mut follower = JoinSet::new();
    follower.spawn(farm.clone().follow_changes(last_number));
    let morning = async {
        sleep_until(origin + Duration::from_secs_f64(arguments.duration_s / 2.0)).await;
        farm.sync_together(arguments.morning_syncs, arguments.morning_files).await;
    };
    let site = Arc::new(site);
    tokio::join!(site.clone().run_load(arguments, origin, rng), morning);
    follower.shutdown().await;
    block_in_place(|| drop(site));
    Ok(farm)
}

fn add_results(bench: &mut Bench, recorder: &Recorder, arguments: &Arguments) -> Result<()> {
    let versions = recorder.saved_versions.lock();
    let (count, total_bytes) = (versions.len() as f64, versions.iter().map(|v| v.0).sum::<u64>());
    let new_file_count = versions.iter().filter(|version| version.1).count();
    bench.results.add_figure("saved versions /s", count / arguments.duration_s);
    bench.results.add_figure("mean size of a saved version MB", total_bytes as f64 / count / 1e6);
    bench.results.add_figure("saved versions / new files", count / new_file_count as f64);
    let refusal_count = recorder.stale_refusal_count.load(Ordering::Relaxed);
    bench.results.add_figure("saves refused as stale edits, and repeated", refusal_count as f64);
    let reports = recorder.reports.lock();
    let add_report = |((actor, phase_index), report): (&(context::Actor, u32), &LoadReport)| {
        let name = format!("{actor:?}, phase {phase_index}").to_lowercase();
        let has_fault = arguments.fault_phases.contains(phase_index);
        bench.results.add_load(&name, &LoadReport { has_fault, ..report.clone() })
    };
    // Every report is printed, also after one with a wrong answer.
    Vec::from_iter(reports.iter().map(add_report)).into_iter().collect()
}

/// A load whose files are saved and replicated.
struct Day {
    arguments: Arguments,
    recorder: Arc<Recorder>,
    sites: Vec<Site>,
    rng: Rng,
}

impl Day {
    async fn preload(bench: &mut Bench, cluster: &Cluster, arguments: Arguments) -> Result<Self> {
        let duration_s = arguments.duration_s;
        ensure!(
            (0.0..1e6).contains(&duration_s),
            "duration_s={duration_s}, expected 0 to 1,000,000"
        );
        let histories = Arc::new(block_in_place(|| Histories::load(&arguments.recording))?);
        let mut rng = Rng::with_seed(bench.seed);
        let phase_s = arguments.phase_s.map_or(u32::MAX.into(), |phase_s| phase_s.get() as u64);
        let recorder = Arc::new(Recorder {
            origin: Default::default(),
            phase_duration: Duration::from_secs(phase_s),
            reports: Default::default(),
            saved_versions: Default::default(),
            stale_refusal_count: Default::default(),
            phase_lines: Default::default(),
            sample_rows: arguments
                .samples
                .as_ref()
                .map(|_| context::SAMPLE_COLUMNS.to_owned().into()),
        });
        let run_name = arguments.run_name.clone().unwrap_or_else(create_idempotency_key);
        let identity = (run_name.as_str(), bench.seed);
        let create_site_context = |site_index| {
            let (target, shared) = ((&cluster.target, site_index), (&histories, &recorder));
            create_context(target, shared, identity)
        };
        let contexts =
            try_join_all((0..cluster.target.sites.len()).map(create_site_context)).await?;
        let preload_site = |index: usize| {
            let pair = (contexts[index].clone(), contexts[(index + 1) % contexts.len()].clone());
            Site::preload(pair, &arguments, rng.fork())
        };
        let preload_start = Instant::now();
        let sites = try_join_all((0..cluster.target.sites.len()).map(preload_site)).await?;
        bench.results.add_figure("preload s", preload_start.elapsed().as_secs_f64());
        if arguments.generators > 1 {
            wait_for_generators(&contexts[0], identity, arguments.generators).await?;
        } else {
            cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
        }
        Ok(Self { arguments, recorder, sites, rng })
    }

    /// Starts the load after `LEAD`, and returns when its last operation has ended.
    async fn run_load(&mut self) -> Vec<Result<Arc<Farm>>> {
        let Self { arguments, recorder, sites, rng } = self;
        let origin = *recorder.origin.get_or_init(|| Instant::now() + LEAD);
        join_all(sites.drain(..).map(|site| run_site(site, arguments, (origin, rng.fork())))).await
    }

    /// Reports the load, and fails if it got a wrong answer.
    fn finish_load(&self, bench: &mut Bench, farms: Vec<Result<Arc<Farm>>>) -> Result<()> {
        let Self { arguments, recorder, .. } = self;
        if let Some((path, rows)) = arguments.samples.as_ref().zip(recorder.sample_rows.as_ref()) {
            std::fs::write(path, &*rows.lock())?;
            if let phase_lines @ [_, ..] = recorder.phase_lines.lock().as_bytes() {
                std::fs::write(path.with_extension("phases.jsonl"), phase_lines)?;
            }
        }
        add_results(bench, recorder, arguments)?;
        for farm in farms {
            let delta_count = block_in_place(|| farm?.check_deltas())?;
            bench.results.add_figure("distinct deltas that the farm checked", delta_count as f64);
        }
        Ok(())
    }
}

pub async fn run_day(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    let cluster = Cluster::open(&bench.options).await?;
    let mut day = Day::preload(bench, &cluster, arguments).await?;
    let initial_cpu_s = cluster.read_cpu_seconds();
    let farms = day.run_load().await;
    if bench.options.cluster.is_none() {
        let core_count = (cluster.read_cpu_seconds() - initial_cpu_s) / day.arguments.duration_s;
        bench.results.add_figure("busy cores of all nodes", core_count);
    }
    day.finish_load(bench, farms)
}
