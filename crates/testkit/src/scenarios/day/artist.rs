//! An artist and the build machines of the artist's directory, all through the command line.

use std::collections::BTreeMap;
use std::fs;
use std::process::Output;
use std::sync::Arc;

use anyhow::Context as _;
use deltastore_model::{ChangeId, FilePath};
use fastrand::Rng;
use tokio::time::Instant;

use super::context::{Actor, Context, Timing, Volume, create_wrong_answer};
use super::lineage::Lineage;
use super::recording::apply_encoding;
use crate::cluster::Failure;
use crate::load::OperationKind;
use crate::scenarios::assets::workspace::{Workspace, check_success, hash_file};
use crate::workload::sample_zipf;

const DRAW_COUNT_MAX: usize = 1000;
/// Bounds the versions of one file that are written before the load.
const PRELOADED_BYTES_MAX: u64 = 1_000_000_000;
/// Each workspace has a content cache in its configuration directory, and all must fit `--scratch`.
const CACHE_BYTES: u64 = 512 << 20;
/// A bisection goes back at most this many of the artist's changes.
const BISECTED_CHANGE_COUNT: usize = 32;
const NEEDS_DECISION_EXIT_CODE: i32 = 3;
const TRUST_OPTION: &str = "--trust-parents";

/// The index of each file's version, by file name.
type Tree = BTreeMap<String, (Lineage, usize)>;

pub struct Artist {
    pub prefix: String,
    /// The site of the last save, to which all workspaces send their commands.
    context: Arc<Context>,
    /// New files are smaller than this.
    size_limit: u64,
    /// The names in `tree`, the most popular first.
    names: Vec<String>,
    tree: Tree,
    changes: Vec<(ChangeId, Tree)>,
    author: Workspace,
    follower: Workspace,
    /// With the tree that it has.
    bisector: (Workspace, Tree),
}

fn is_refused_as_stale(output: &Output) -> bool {
    let names_option = |text: &Vec<u8>| String::from_utf8_lossy(text).contains(TRUST_OPTION);
    output.status.code() == Some(NEEDS_DECISION_EXIT_CODE)
        && [&output.stdout, &output.stderr].into_iter().any(names_option)
}

/// Runs a command whose latency counts from `start_time`. The histories have reversions, so a save
/// that is refused as a stale edit is repeated with `TRUST_OPTION`, and the latency includes both.
pub async fn time_command(
    workspace: &Workspace,
    arguments: &[&str],
    start_time: Instant,
) -> (Timing, Result<(), Failure>) {
    tokio::time::sleep_until(start_time).await;
    let lag = start_time.elapsed();
    let (mut stderr, mut was_refused) = (String::new(), false);
    let run = async {
        let mut output = workspace.run_for_output(arguments).await?;
        was_refused = is_refused_as_stale(&output);
        if was_refused {
            output = workspace.run_for_output(&[arguments, &[TRUST_OPTION]].concat()).await?;
        }
        stderr = String::from_utf8_lossy(&output.stderr).into_owned();
        check_success(arguments, &output)
    };
    let result =
        run.await.map_err(|error| Failure::new(Failure::COMMAND_FAILED, format!("{error:#}")));
    (Timing { start_time, lag, latency: start_time.elapsed(), stderr, was_refused }, result)
}

/// Runs a command, and records it.
async fn measure_command(
    context: &Context,
    (kind, start_time, volume): (OperationKind, Instant, Volume),
    workspace: &Workspace,
    arguments: &[&str],
) -> Result<(), Failure> {
    let (timing, result) = time_command(workspace, arguments, start_time).await;
    context.record_operation((Actor::Workspaces, kind), timing, volume, result.clone().err());
    result
}

/// Returns what a workspace with the tree `from` must receive to have the tree `to`.
fn compute_volume(from: &Tree, to: &Tree) -> Volume {
    let compute_file_volume = |(name, (lineage, index)): (&String, &(Lineage, usize))| {
        let (history, old_index) = (&lineage.history, from.get(name).map(|file| file.1));
        let versions = match old_index {
            Some(old_index) => &history.versions[old_index.min(*index) + 1..=old_index.max(*index)],
            None => &history.versions[..1],
        };
        let size = if versions.is_empty() { 0 } else { history.get_size(*index) };
        let encoded_bytes = versions.iter().map(|version| version.encoded_bytes).sum();
        Volume {
            size,
            encoded_bytes,
            has_new_file: old_index.is_none(),
            file_count: usize::from(size > 0),
        }
    };
    to.iter().map(compute_file_volume).sum()
}

/// Checks the names in `workspace`, and the hashes of the files that differ between `from` and `to`.
fn check_tree(workspace: &Workspace, from: &Tree, to: &Tree) -> anyhow::Result<()> {
    let names = workspace.list_names()?;
    anyhow::ensure!(names.iter().eq(to.keys()), "the workspace has the files {names:?}");
    for (name, (lineage, index)) in to {
        if from.get(name).is_none_or(|file| file.1 != *index) {
            let hash = hash_file(&workspace.get_path(name))?;
            anyhow::ensure!(lineage.compute_hash(*index) == hash.into(), "{name} has hash={hash}");
        }
    }
    Ok(())
}

/// Runs a command that takes `workspace` from the tree `from` to the tree `to`, and checks it.
async fn measure_update(
    context: &Context,
    kind: OperationKind,
    (workspace, from, to): (&Workspace, &Tree, &Tree),
    arguments: &[&str],
) -> Result<(), Failure> {
    let operation = (kind, Instant::now(), compute_volume(from, to));
    measure_command(context, operation, workspace, arguments).await?;
    let Err(error) = context.run_untimed(|| check_tree(workspace, from, to)) else { return Ok(()) };
    let failure = create_wrong_answer(format!("after {arguments:?}: {error:#}"));
    context.record_failure(Actor::Workspaces, kind, failure.clone()).await;
    Err(failure)
}

impl Artist {
    /// Saves `file_count` files, each at a random point of its history.
    pub async fn create(
        context: &Arc<Context>,
        name: &str,
        (file_count, size_limit): (usize, u64),
        rng: &mut Rng,
    ) -> anyhow::Result<Self> {
        let create_workspace = || {
            let mut workspace = Workspace::new(&context.target, context.site_index)?;
            workspace.environment.push(("DELTASTORE_CACHE_BYTES", CACHE_BYTES.to_string()));
            anyhow::Ok(workspace)
        };
        let mut artist = Self {
            prefix: format!("{}{name}/", context.own_prefix),
            context: context.clone(),
            size_limit,
            names: Vec::new(),
            tree: Tree::new(),
            changes: Vec::new(),
            author: create_workspace()?,
            follower: create_workspace()?,
            bisector: (create_workspace()?, Tree::new()),
        };
        for workspace in [&artist.author, &artist.follower, &artist.bisector.0] {
            workspace.run_command(&["init", &artist.prefix]).await?;
        }
        for _ in 0..file_count {
            let name = artist.write_new_file(context, rng)?;
            let lineage = &artist.tree[&name].0;
            let edit_count_max =
                (PRELOADED_BYTES_MAX / lineage.history.get_size(0).max(1)) as usize;
            for _ in 0..rng.usize(..lineage.count_versions()).min(edit_count_max) {
                artist.write_next_version(&name)?;
            }
            artist.names.push(name);
        }
        artist.save_tree(context, &Tree::new(), Instant::now()).await?;
        artist.bisect_changes(rng).await?;
        Ok(artist)
    }

    /// Prefers a history that the workspace lacks, since a near copy would be no first version.
    fn write_new_file(&mut self, context: &Context, rng: &mut Rng) -> anyhow::Result<String> {
        let is_unused = |lineage: &Lineage| {
            self.tree.values().all(|file| file.0.history_index != lineage.history_index)
        };
        let lineages = (0..DRAW_COUNT_MAX).map(|_| context.histories.create_lineage(rng));
        let (unused, used): (Vec<_>, Vec<_>) = lineages
            .filter(|lineage| lineage.history.get_size(0) < self.size_limit)
            .partition(is_unused);
        let lineage = unused.into_iter().chain(used).next();
        let lineage =
            lineage.with_context(|| format!("no history is under {} bytes", self.size_limit))?;
        let name = lineage.format_name();
        context.run_untimed(|| {
            let content = lineage.history.create_first_content(lineage.salt_seed);
            self.author.write_file(&name, &mut &content[..])
        })?;
        self.tree.insert(name.clone(), (lineage, 0));
        Ok(name)
    }

    fn write_next_version(&mut self, name: &str) -> anyhow::Result<()> {
        let (lineage, index) = self.tree.get_mut(name).expect("the name is in the tree");
        *index += 1;
        self.context.run_untimed(|| {
            let base = Arc::new(fs::read(self.author.get_path(name))?);
            let content = apply_encoding(&lineage.history.versions[*index].delta, base)?;
            self.author.write_file(name, &mut &content[..])
        })
    }

    /// Saves the working files, syncs them to the follower, and checks both.
    async fn save_tree(
        &mut self,
        context: &Context,
        old_tree: &Tree,
        start_time: Instant,
    ) -> Result<(), Failure> {
        let operation = (OperationKind::Save, start_time, compute_volume(old_tree, &self.tree));
        let arguments = ["save", "-m", "edit", "--allow-mass-deletion"];
        measure_command(context, operation, &self.author, &arguments).await?;
        let update = (&self.follower, old_tree, &self.tree);
        measure_update(context, OperationKind::Read, update, &["sync"]).await?;
        let mut saved_name = None;
        for (name, (lineage, index)) in &self.tree {
            let old_index = old_tree.get(name).map(|file| file.1);
            if old_index != Some(*index) {
                context.record_saved_version(lineage.history.get_size(*index), old_index.is_none());
                saved_name = Some(name);
            }
        }
        let path = format!("{}{}", self.prefix, saved_name.expect("a save changes a file"));
        let path = FilePath::parse(&path).expect("the path was saved");
        let head = context.client.get_only_head(&path).await?;
        self.changes.push((head.change, self.tree.clone()));
        Ok(())
    }

    /// Hands the files to the follower, who continues at the site of `context` once it has them.
    async fn move_to_site(&mut self, context: &Arc<Context>) -> anyhow::Result<()> {
        let hashes = self.tree.values().map(|(lineage, index)| lineage.compute_hash(*index));
        context.wait_for_heads(&self.prefix, &hashes.collect()).await?;
        for workspace in [&mut self.author, &mut self.follower, &mut self.bisector.0] {
            workspace.set_site(&context.target, context.site_index)?;
        }
        std::mem::swap(&mut self.author, &mut self.follower);
        self.context = context.clone();
        Ok(())
    }

    /// Edits up to `file_count` files by popularity, and saves them at `start_time`. A new file replaces
    /// each one whose history has ended.
    pub async fn save_edits(
        &mut self,
        context: &Arc<Context>,
        (file_count, takes_locks): (usize, bool),
        start_time: Instant,
        rng: &mut Rng,
    ) -> anyhow::Result<()> {
        if context.site_index != self.context.site_index {
            self.move_to_site(context).await?;
        }
        // Waiting for earlier saves counts as latency, but the time to write the files does not.
        let queue_delay = start_time.elapsed();
        let (old_tree, mut indexes) = (self.tree.clone(), std::collections::BTreeSet::new());
        while indexes.len() < file_count.min(self.names.len()) {
            indexes.insert(sample_zipf(rng, self.names.len()));
        }
        let (continued, ended): (Vec<_>, Vec<_>) = indexes.into_iter().partition(|&index| {
            let (lineage, version_index) = &self.tree[&self.names[index]];
            version_index + 1 < lineage.count_versions()
        });
        if takes_locks && !continued.is_empty() {
            let names = continued.iter().map(|&index| &*self.names[index]);
            let arguments = Vec::from_iter(["lock"].into_iter().chain(names));
            let operation = (OperationKind::Lock, Instant::now(), Volume::default());
            measure_command(context, operation, &self.author, &arguments).await?;
        }
        for index in continued {
            self.write_next_version(&self.names[index].clone())?;
        }
        for index in ended {
            let name = self.write_new_file(context, rng)?;
            let old_name = std::mem::replace(&mut self.names[index], name);
            context.run_untimed(|| fs::remove_file(self.author.get_path(&old_name)))?;
            self.tree.remove(&old_name);
        }
        let start_time = start_time.max(Instant::now() - queue_delay);
        Ok(self.save_tree(context, &old_tree, start_time).await?)
    }

    /// Syncs the bisecting workspace to one of the recent changes.
    pub async fn bisect_changes(&mut self, rng: &mut Rng) -> Result<(), Failure> {
        let context = &self.context;
        let first_index = self.changes.len().saturating_sub(BISECTED_CHANGE_COUNT);
        let (change, tree) = &self.changes[rng.usize(first_index..self.changes.len())];
        let (update, change) = ((&self.bisector.0, &self.bisector.1, tree), change.to_string());
        measure_update(context, OperationKind::Bisect, update, &["sync", "--change", &change])
            .await?;
        self.bisector.1 = tree.clone();
        Ok(())
    }

    pub async fn clone_tree(&self) -> anyhow::Result<()> {
        let context = &self.context;
        let workspace = Workspace::new(&context.target, context.site_index)?;
        let (update, arguments) =
            ((&workspace, &Tree::new(), &self.tree), ["clone", &self.prefix, "."]);
        measure_update(context, OperationKind::Clone, update, &arguments).await?;
        context.run_untimed(|| drop(workspace));
        Ok(())
    }
}
