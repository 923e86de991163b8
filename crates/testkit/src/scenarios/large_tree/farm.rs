//! Artists save open-loop, alone and while build agents list the heads without a pause.

use std::time::Duration;

use anyhow::Result;
use deltastore_client::{Client, ListOptions, TreeSelector};
use deltastore_model::FilePath;
use fastrand::Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::Context;
use super::files::{ARTIST_PREFIX, Checksum, PREFIX, create_upload, save_entries};
use super::listings::read_tree;
use crate::cluster::{Cluster, LibraryClient};
use crate::scenarios::compute_quantile;

/// The agents stand for other machines, so they get only the cores that nodes and artists leave.
const AGENT_NICENESS: i32 = 19;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Arguments {
    #[arg(long, default_value_t = 50)]
    agents: usize,
    /// The agents use `/v1/list`, as programs without the compact pages do
    #[arg(long)]
    json_listings: bool,
    #[arg(long, default_value_t = 20)]
    saves_per_s: u64,
    /// The length of each period of saves
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
}

/// Starts `operation` with a random number at Poisson times until `is_done`. Returns the latencies in ms.
pub async fn run_open_loop<F: Future<Output = Result<()>> + Send + 'static>(
    (rate_per_s, rng): (u64, &mut Rng),
    is_done: impl Fn() -> bool,
    operation: impl Fn(usize) -> F,
) -> Result<Vec<f64>> {
    let (mut tasks, mut start_time) = (JoinSet::new(), Instant::now());
    while !is_done() {
        sleep_until(start_time).await;
        let future = operation(rng.usize(..));
        tasks.spawn(async move { future.await.map(|()| start_time.elapsed().as_secs_f64() * 1e3) });
        start_time += Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / rate_per_s as f64);
    }
    tasks.join_all().await.into_iter().collect()
}

pub async fn save_artist_file(client: Client, index: usize) -> Result<()> {
    let path = FilePath::parse(&format!("{ARTIST_PREFIX}{index}"))?;
    save_entries(&client, vec![create_upload(path, index, None)]).await.map(drop)
}

async fn measure_saves(client: &Client, arguments: &Arguments, rng: &mut Rng) -> Result<Vec<f64>> {
    let end_time = Instant::now() + Duration::from_secs(arguments.duration_s);
    let save_file = |index| save_artist_file(client.clone(), index);
    run_open_loop((arguments.saves_per_s, rng), || Instant::now() >= end_time, save_file).await
}

/// Lists the heads until `end_time`, and returns how often.
async fn run_agent(
    client: Client,
    is_json: bool,
    expected: Checksum,
    end_time: Instant,
) -> Result<usize> {
    let mut listing_count = 0;
    while Instant::now() < end_time {
        let checksum = if is_json {
            let listing = client.list_files(PREFIX, &ListOptions::default()).await?;
            Checksum::default().add_files(&listing.files)
        } else {
            read_tree(&client, &TreeSelector::Heads).await?
        };
        checksum.check_equal(expected)?;
        listing_count += 1;
    }
    Ok(listing_count)
}

/// Returns the number of listings that agents on threads of their own have completed.
async fn run_agents(cluster: &Cluster, arguments: &Arguments, expected: Checksum) -> Result<usize> {
    let lower_priority = || {
        let thread_id = Some(rustix::thread::gettid());
        rustix::process::setpriority_process(thread_id, AGENT_NICENESS)
            .expect("a thread may lower its priority")
    };
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.on_thread_start(lower_priority).enable_all().build()?;
    let (target, mut agents) = (&cluster.target, JoinSet::new());
    let end_time = Instant::now() + Duration::from_secs(arguments.duration_s);
    let connect = |_| LibraryClient::new(&target.sites[0], &target.token, &target.options);
    let count_listings = async {
        for client in (0..arguments.agents).map(connect) {
            let agent = run_agent(client?.0, arguments.json_listings, expected, end_time);
            agents.spawn_on(agent, runtime.handle());
        }
        agents.join_all().await.into_iter().sum()
    };
    let listing_count = count_listings.await;
    runtime.shutdown_background();
    listing_count
}

pub async fn measure_farm(context: &mut Context<'_>, arguments: &Arguments) -> Result<()> {
    let Context { bench, cluster, client, tree } = context;
    let (rng, expected) = (&mut Rng::with_seed(bench.seed), tree.compute_checksum());
    let (idle_usages, idle_start_time) = (cluster.read_usages(), Instant::now());
    let mut before_ms = measure_saves(client, arguments, rng).await?;
    let (initial_usages, start_time) = (cluster.read_usages(), Instant::now());
    let (mut busy_ms, listing_count) = tokio::try_join!(
        measure_saves(client, arguments, rng),
        run_agents(cluster, arguments, expected)
    )?;
    let (seconds, usages) = (start_time.elapsed().as_secs_f64(), cluster.read_usages());
    let mut after_ms = measure_saves(client, arguments, rng).await?;

    let results = &mut bench.results;
    for (name, times_ms) in
        [("before", &mut before_ms), ("beside", &mut busy_ms), ("after", &mut after_ms)]
    {
        for (label, quantile) in [("median", 0.5), ("p99", 0.99)] {
            let name = format!("save {name} the agents, {label} ms");
            results.add_figure(name, compute_quantile(times_ms, quantile));
        }
    }
    let idle_p99_ms = compute_quantile(&mut [before_ms, after_ms].concat(), 0.99);
    let ratio = compute_quantile(&mut busy_ms, 0.99) / idle_p99_ms;
    results.add_goal("save p99 beside the agents / without", ratio, "<= 1.2");
    let million_count = (listing_count * expected.file_count) as f64 / 1e6;
    results.add_figure("agents: million files /s", million_count / seconds);
    // The saves are taken to cost each node as much in a second as they did before the agents.
    let idle_factor = seconds / (start_time - idle_start_time).as_secs_f64();
    let cpu_times_s =
        usages.iter().zip(initial_usages).zip(idle_usages).map(|((end, start), idle)| {
            end.cpu_seconds
                - start.cpu_seconds
                - idle_factor * (start.cpu_seconds - idle.cpu_seconds)
        });
    let busiest_cpu_s = cpu_times_s.fold(f64::NAN, f64::max);
    results.add_figure(
        "agents: million files / their CPU s at the busiest node",
        million_count / busiest_cpu_s,
    );
    Ok(())
}
