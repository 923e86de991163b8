//! The time from a save's acknowledgement until every site has its number.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use deltastore_client::{
    Client, Progress, SaveEntry, SaveRequest, SaveSource, Upload, UploadInput,
};
use deltastore_model::api::ChangesQuery;
use deltastore_model::{ChangeId, FilePath};
use fastrand::Rng;
use futures::future::try_join_all;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Bench, REPLICATION_TIMEOUT, compute_quantile};
use crate::cluster::{Cluster, LibraryClient};

const PREFIX: &str = "numbering/";
const CONTENT_BYTES: usize = 4096;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 500)]
    saves_per_s: u64,
    /// The length of each step
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
}

/// Returns the id of the change and the time of its acknowledgement.
async fn save_file(client: Client, seed: u64) -> Result<(ChangeId, Instant)> {
    let mut content = vec![0; CONTENT_BYTES];
    Rng::with_seed(seed).fill(&mut content);
    let input = UploadInput::Bytes(content.into());
    let entry = SaveEntry {
        path: FilePath::parse(&format!("{PREFIX}{seed}"))?,
        parents: Vec::new(),
        attributes: BTreeMap::new(),
        source: SaveSource::Upload(Upload {
            input,
            base: None,
            copied_from: None,
            expected_hash: None,
        }),
        origin: None,
    };
    let (idempotency_key, message) = (seed.to_string(), String::new());
    let request =
        SaveRequest { idempotency_key, message, author: None, time: None, entries: vec![entry] };
    let saved = client.save_change(request, &Progress::default()).await?;
    Ok((saved[0].version.change, Instant::now()))
}

/// Saves at Poisson times through random `clients`, and returns each acknowledgement's time.
async fn save_files(
    clients: &[Client],
    arguments: &Arguments,
    rng: &mut Rng,
) -> Result<BTreeMap<ChangeId, Instant>> {
    let (mut saves, mut start_time) = (JoinSet::new(), Instant::now());
    for _ in 0..arguments.saves_per_s * arguments.duration_s {
        start_time +=
            Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / arguments.saves_per_s as f64);
        sleep_until(start_time).await;
        saves.spawn(save_file(clients[rng.usize(..clients.len())].clone(), rng.u64(..)));
    }
    saves.join_all().await.into_iter().collect()
}

/// Returns the `change_count` changes after the number `after`, each with the time of its arrival.
async fn follow_changes(
    client: &Client,
    after: u64,
    change_count: u64,
) -> Result<Vec<(ChangeId, Instant)>> {
    let mut query =
        ChangesQuery { prefix: PREFIX.into(), after: Some(after), ..Default::default() };
    let mut arrivals = Vec::new();
    while (arrivals.len() as u64) < change_count {
        let changes = client.wait_for_changes(&mut query).await?;
        arrivals.extend(changes.iter().map(|change| (change.id, Instant::now())));
    }
    Ok(arrivals)
}

/// Returns the milliseconds from each acknowledgement until the sites of all `clients` had its number.
async fn measure_delays(
    clients: &[Client],
    arguments: &Arguments,
    rng: &mut Rng,
) -> Result<Vec<f64>> {
    let after = clients[0].get_current_position(PREFIX).await?.number;
    let change_count = arguments.saves_per_s * arguments.duration_s;
    let follow =
        try_join_all(clients.iter().map(|client| follow_changes(client, after, change_count)));
    let run = async { tokio::try_join!(save_files(clients, arguments, rng), follow) };
    let (acknowledgements, logs) = timeout(REPLICATION_TIMEOUT, run).await??;
    let compute_delay = |(index, (id, _)): (usize, &(ChangeId, Instant))| {
        ensure!(logs.iter().all(|log| log[index].0 == *id), "change={id} has two numbers");
        let start_time = acknowledgements.get(id).context("a numbered change was never saved")?;
        let delays = logs.iter().map(|log| log[index].1.saturating_duration_since(*start_time));
        Ok(delays.max().unwrap_or_default().as_secs_f64() * 1e3)
    };
    logs[0].iter().enumerate().map(compute_delay).collect()
}

pub async fn run_numbering(bench: &mut Bench, arguments: Arguments) -> Result<()> {
    let (cluster, mut rng) = (Cluster::open(&bench.options).await?, Rng::with_seed(bench.seed));
    let sites = &cluster.target.sites;
    let connect =
        |nodes: &Vec<_>| Ok(LibraryClient::new(nodes, &cluster.target.token, &bench.options)?.0);
    let clients = sites.iter().map(connect).collect::<Result<Vec<_>>>()?;
    let mut delays = measure_delays(&clients, &arguments, &mut rng).await?;
    bench.results.add_goal("numbering p99 ms", compute_quantile(&mut delays, 0.99), "<= 500");
    bench.add_median_and_worst("numbering", "ms", delays, "");
    // One of the sites leads the depot.
    for (site_index, nodes) in sites.iter().enumerate() {
        let (mut clients, processes) = (clients.clone(), cluster.get_processes()?);
        clients.remove(site_index);
        let pause = async {
            sleep(Duration::from_secs(arguments.duration_s) / 4).await;
            processes.pause_nodes(nodes).await
        };
        let (mut delays, ()) =
            tokio::try_join!(measure_delays(&clients, &arguments, &mut rng), pause)?;
        let name = format!("numbering while site {} stops, worst ms", nodes[0].site);
        bench.results.add_goal(name, compute_quantile(&mut delays, 1.0), "<= 3000");
        processes.start_nodes(nodes)?;
        cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
    }
    Ok(())
}
