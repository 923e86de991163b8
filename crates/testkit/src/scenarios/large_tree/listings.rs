//! One client reads the whole tree, one path through its directories, and differences.

use std::time::Instant;

use anyhow::{Result, ensure};
use deltastore_client::{Client, ClientOptions, Tree, TreeSelector};
use futures::TryStreamExt;

use super::Context;
use super::files::{Checksum, PREFIX};
use crate::cluster::CountingProxy;

const WALK_COUNT: usize = 5;

pub async fn read_tree(client: &Client, selector: &TreeSelector) -> Result<Checksum> {
    let tree = client.open_tree(PREFIX, selector).await?;
    let add_files = async |checksum: Checksum, files: Vec<_>| Ok(checksum.add_files(&files));
    Ok(client.stream_tree(&tree, PREFIX, false).try_fold(Checksum::default(), add_files).await?)
}

/// Saves a file, so that no page of the last number is cached, and lists each directory above it.
async fn time_cold_walk(context: &mut Context<'_>, index: usize) -> Result<f64> {
    context.tree.save_files(&context.client, [index].into_iter()).await?;
    let (number, path) = (context.get_last_number().await?, context.tree.get_path(index)?);
    let (client, start_time) = (&context.client, Instant::now());
    let tree = client.open_tree(PREFIX, &TreeSelector::Number(number)).await?;
    let mut files = Vec::new();
    for (end, _) in path.as_str().match_indices('/').filter(|(end, _)| end + 1 >= PREFIX.len()) {
        files = client.list_directory(&tree, &path.as_str()[..=end]).await?.files;
    }
    ensure!(files.iter().any(|file| file.path == path), "its directory lacks path={path}");
    Ok(start_time.elapsed().as_secs_f64() * 1e3)
}

pub async fn measure_walks(context: &mut Context<'_>, name: &str) -> Result<()> {
    let mut times_ms = Vec::new();
    for index in 0..WALK_COUNT {
        times_ms.push(time_cold_walk(context, 2 * index).await?);
    }
    context.bench.add_median_and_worst(name, "ms", times_ms, "<= 120");
    Ok(())
}

async fn measure_difference(
    context: &mut Context<'_>,
    numbers: [u64; 2],
    expected_count: usize,
) -> Result<()> {
    let ([from, to], start_time) = (numbers.map(|n| Tree::at_number(PREFIX, n)), Instant::now());
    let file_count = context.client.list_changed_files(&from, &to, PREFIX).await?.len();
    ensure!(file_count == expected_count, "numbers={numbers:?} differ in {file_count} files");
    let milliseconds = start_time.elapsed().as_secs_f64() * 1e3;
    context.bench.results.add_figure(format!("difference of {file_count} files ms"), milliseconds);
    Ok(())
}

async fn measure_listing(context: &mut Context<'_>, name: &str) -> Result<()> {
    let (cpu_s, start_time) = (context.cluster.read_cpu_seconds(), Instant::now());
    let checksum = read_tree(&context.client, &TreeSelector::Heads).await?;
    checksum.check_equal(context.tree.compute_checksum())?;
    let results = &mut context.bench.results;
    results.add_figure(format!("{name} s"), start_time.elapsed().as_secs_f64());
    let cpu_us = (context.cluster.read_cpu_seconds() - cpu_s) * 1e6 / checksum.file_count as f64;
    results.add_figure(format!("{name}: node CPU for a file µs"), cpu_us);
    Ok(())
}

/// The trees at `numbers` differ in `edited_count` files.
pub async fn measure_listings(
    context: &mut Context<'_>,
    numbers: [u64; 2],
    edited_count: usize,
) -> Result<()> {
    measure_listing(context, "first listing").await?;
    measure_walks(context, "six directories, cold").await?;
    measure_listing(context, "listing after five saves").await?;
    measure_difference(context, numbers, edited_count).await?;
    let number = context.get_last_number().await?;
    measure_difference(context, [number - 1, number], 1).await?;

    let target = &context.cluster.target;
    let proxy = CountingProxy::start(&target.sites[0][0].url).await?;
    let options = ClientOptions::new(vec![proxy.get_url().into()], target.token.clone());
    let client = Client::new(ClientOptions { discovers_nodes: false, ..options })?;
    let checksum = read_tree(&client, &TreeSelector::Number(number)).await?;
    checksum.check_equal(context.tree.compute_checksum())?;
    let file_bytes = proxy.get_byte_count() as f64 / checksum.file_count as f64;
    context.bench.results.add_goal("listing: bytes for a file", file_bytes, "<= 80");
    Ok(())
}
