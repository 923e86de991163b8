//! Fifty branches with edits of their own, of which ten form a chain; then a node is killed.

use std::time::Instant;

use anyhow::{Result, ensure};
use deltastore_client::{BranchOptions, Client, ListedFile, TreeSelector, Version};
use deltastore_model::FilePath;
use deltastore_model::api::TagRequest;
use futures::TryStreamExt;

use super::Context;
use super::files::{PREFIX, create_upload, save_entries};
use crate::cluster::is_ready;
use crate::scenarios::REPLICATION_TIMEOUT;

const BRANCH_COUNT: usize = 50;
const CHAIN_DEPTH: usize = 10;
/// Each branch edits this many files, and no two the same one.
const EDIT_COUNT: usize = 20;
const LOOKUP_COUNT: usize = 1000;

fn get_hash_term(head: &Version) -> u64 {
    u64::from_le_bytes(*head.hash.unwrap_or_default().0.first_chunk().expect("a longer hash"))
}

/// Returns the XOR of `get_hash_term` over the heads under `prefix`, and their number.
async fn hash_tree(client: &Client, prefix: &str) -> Result<(u64, usize)> {
    let tree = client.open_tree(prefix, &TreeSelector::Heads).await?;
    let add_files = async |(digest, count): (u64, usize), files: Vec<ListedFile>| {
        let terms = files.iter().flat_map(|file| &file.heads).map(get_hash_term);
        Ok((terms.fold(digest, |digest, term| digest ^ term), count + files.len()))
    };
    Ok(client.stream_tree(&tree, prefix, false).try_fold((0, 0), add_files).await?)
}

fn get_elapsed_ms(start_time: Instant) -> f64 {
    start_time.elapsed().as_secs_f64() * 1e3
}

impl Context<'_> {
    fn map_path(&self, index: usize, prefix: &str) -> Result<FilePath> {
        Ok(FilePath::parse(&self.tree.get_path(index)?.as_str().replacen(PREFIX, prefix, 1))?)
    }

    /// Edits the files of branch `branch_index`, and returns what that does to the result of `hash_tree`.
    async fn edit_branch(&self, branch_index: usize, prefix: &str) -> Result<u64> {
        let (mut entries, mut digest) = (Vec::new(), 0);
        for index in branch_index * EDIT_COUNT..(branch_index + 1) * EDIT_COUNT {
            let head = self.client.get_only_head(&self.map_path(index, prefix)?).await?;
            digest ^= get_hash_term(&head);
            entries.push(create_upload(head.path, usize::MAX - index, Some(head.id)));
        }
        let versions = save_entries(&self.client, entries).await?;
        Ok(versions.iter().map(get_hash_term).fold(digest, |digest, term| digest ^ term))
    }

    /// Returns the result of `hash_tree`.
    async fn measure_reads(&mut self, name: &str, prefix: &str) -> Result<(u64, usize)> {
        let (cpu_s, start_time) = (self.cluster.read_cpu_seconds(), Instant::now());
        let (digest, file_count) = hash_tree(&self.client, prefix).await?;
        let cpu_us = (self.cluster.read_cpu_seconds() - cpu_s) * 1e6 / file_count as f64;
        let seconds = start_time.elapsed().as_secs_f64();
        let mut times_ms = Vec::new();
        for _ in 0..LOOKUP_COUNT {
            let index = fastrand::usize(..self.tree.get_file_count());
            let (path, start_time) = (self.map_path(index, prefix)?, Instant::now());
            self.client.get_only_head(&path).await?;
            times_ms.push(get_elapsed_ms(start_time));
        }
        self.bench.results.add_figure(format!("{name}: listing s"), seconds);
        self.bench.results.add_figure(format!("{name}: listing, node CPU for a file µs"), cpu_us);
        self.bench.add_median_and_worst(&format!("{name}: head of a file"), "ms", times_ms, "");
        Ok((digest, file_count))
    }

    /// Kills the first node, and measures its start.
    async fn measure_restart(&mut self) -> Result<()> {
        let (cluster, processes) = (&self.cluster, self.cluster.get_processes()?);
        self.bench.add_peak_memory("before the restart", cluster, "");
        let nodes = &cluster.target.nodes[..1];
        processes.kill_nodes(nodes).await?;
        let start_time = Instant::now();
        processes.start_nodes(nodes)?;
        cluster.wait_for_status(nodes, REPLICATION_TIMEOUT, is_ready).await?;
        let seconds = start_time.elapsed().as_secs_f64();
        self.bench.results.add_goal("killed node ready after s", seconds, "<= 10");
        cluster.wait_until_replicated(REPLICATION_TIMEOUT).await
    }
}

pub async fn measure_branches(context: &mut Context<'_>) -> Result<()> {
    let file_count_min = BRANCH_COUNT * EDIT_COUNT;
    ensure!(context.tree.get_file_count() >= file_count_min, "it needs files={file_count_min}");
    let (mut source, mut chain_digest, mut times_ms) = (PREFIX.to_owned(), 0, Vec::new());
    for index in 0..BRANCH_COUNT {
        let (destination, start_time) = (format!("game/branch-{index}/"), Instant::now());
        context.client.create_branch(&source, &destination, &BranchOptions::default()).await?;
        times_ms.push(get_elapsed_ms(start_time));
        let digest = context.edit_branch(index, &destination).await?;
        if index >= BRANCH_COUNT - CHAIN_DEPTH {
            (source, chain_digest) = (destination, chain_digest ^ digest);
        }
    }
    context.bench.add_median_and_worst("branch create", "ms", times_ms, "<= 400");
    let (digest, file_count) = context.measure_reads("source of 50 branches", PREFIX).await?;
    let expected = (digest ^ chain_digest, file_count);
    let actual = context.measure_reads("branch at depth 10", &source).await?;
    ensure!(actual == expected, "the branch has {actual:?}, expected {expected:?}");

    let (number, client) = (context.get_last_number().await?, &context.client);
    let request = TagRequest { prefix: source.clone(), number: Some(number), ..Default::default() };
    let start_time = Instant::now();
    client.put_tag("game/deep", &request).await?;
    context.bench.results.add_goal("tag at depth 10 ms", get_elapsed_ms(start_time), "<= 400");
    let (selector, start_time) = (TreeSelector::Number(number), Instant::now());
    let from = client.open_tree(PREFIX, &selector).await?;
    let to = client.open_tree(&source, &selector).await?;
    let difference_count = client.compare_directories(&from, &to, false).await?.len();
    ensure!(difference_count == CHAIN_DEPTH * EDIT_COUNT, "difference_count={difference_count}");
    context.bench.results.add_figure("difference to depth 10 ms", get_elapsed_ms(start_time));
    context.measure_restart().await
}
