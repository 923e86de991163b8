//! The commits of one line of development, in the order in which they become changes.

use std::collections::{HashMap, HashSet};
use std::io;

use jiff::Timestamp;

use crate::git::{Commit, Repository};
use crate::imported::Imported;

pub(super) struct LineCommit {
    pub commit: Commit,
    /// The time of the merge that brought it to the main chain. If there is none, the commit comes
    /// after its ancestors and after nothing else, so the tree at its number is its tree in git.
    /// A commit that `is_future` has the time of the next one, since times never decrease in the log.
    pub merge_time_s: Option<i64>,
    /// For a commit of the main chain with a later time than the next one, whether that time lies ahead.
    pub is_future: Option<bool>,
    /// Whether an earlier run has finished it, so that it gets no further version.
    pub is_complete: bool,
}

/// Returns `tip` and its ancestors, or only those that descend from `branch_point`, which then has
/// no parents.
pub(super) fn list_line(
    repository: &Repository,
    tip: &str,
    branch_point: Option<&str>,
    imported: &Imported,
) -> io::Result<Vec<LineCommit>> {
    let mut commits = match branch_point {
        None => repository.list_commits(&[tip])?,
        Some(point) => {
            let mut commits = repository.list_commits(&["--max-count=1", point])?;
            commits.extend(repository.list_commits(&["--ancestry-path", tip, "--not", point])?);
            commits
        }
    };
    let ids: HashSet<_> = commits.iter().map(|commit| commit.id.clone()).collect();
    if !ids.contains(tip) {
        return list_line(repository, tip, None, imported);
    }
    commits.iter_mut().for_each(|commit| commit.parents.retain(|id| ids.contains(id)));
    let commits = sort_depth_first(commits, &[tip.into()]);
    let chain = find_main_chain(&commits, imported);
    Ok(annotate_commits(sort_depth_first(commits, &chain), &chain, imported))
}

/// Returns each of `tips` after its ancestors.
fn sort_depth_first(commits: Vec<Commit>, tips: &[String]) -> Vec<Commit> {
    let mut unvisited: HashMap<_, _> = commits.into_iter().map(|c| (c.id.clone(), c)).collect();
    let mut sorted = Vec::new();
    for tip in tips {
        let mut stack = Vec::from_iter(unvisited.remove(tip));
        while let Some(commit) = stack.last() {
            match commit.parents.iter().find_map(|id| unvisited.remove(id)) {
                Some(parent) => stack.push(parent),
                None => sorted.extend(stack.pop()),
            }
        }
    }
    sorted
}

/// Returns a chain of parents from a root to the last of the sorted `commits`. It follows first
/// parents, unless another leads to more of the chain or tips of earlier runs, as after `git pull`.
/// Importing a part of the chain does not alter it, so overlapping runs save the same changes.
fn find_main_chain(commits: &[Commit], imported: &Imported) -> Vec<String> {
    // For each commit: the last imported number and the count of tips on its chain, and its parent there.
    let mut links = HashMap::<&String, ((u64, usize), Option<&String>)>::new();
    for commit in commits {
        let parent = commit.parents.iter().rev().max_by_key(|id| links[id].0);
        let (number, tip_count) = parent.map_or((0, 0), |id| links[id].0);
        let stored = imported.commits.get(&commit.id).filter(|stored| !stored.has_merge_time);
        let number = number.max(stored.map_or(0, |stored| stored.number));
        let tip_count = tip_count + usize::from(imported.tips.contains(&commit.id));
        links.insert(&commit.id, ((number, tip_count), parent));
    }
    let ids = std::iter::successors(commits.last().map(|tip| &tip.id), |id| links[id].1);
    let mut chain = Vec::from_iter(ids.cloned());
    chain.reverse();
    chain
}

fn annotate_commits(
    commits: Vec<Commit>,
    chain: &[String],
    imported: &Imported,
) -> Vec<LineCommit> {
    let chain = HashSet::<_>::from_iter(chain);
    let (mut line, mut imported_ancestors) = (Vec::new(), HashSet::new());
    let (mut chain_time_s, mut precedes_imported) = (0, false);
    for commit in commits.into_iter().rev() {
        // A new commit is numbered after every imported one, whether that is its ancestor or not.
        let is_merged = precedes_imported || !chain.contains(&commit.id);
        // The run that has claimed a tip knows no later commit, and every run must save the same changes.
        let is_tip = line.is_empty() || imported.tips.contains(&commit.id);
        let is_future = (!is_merged && !is_tip && commit.time_s > chain_time_s).then(|| {
            let claimed = imported.future_commits.get(&commit.id).copied();
            claimed.unwrap_or_else(|| commit.time_s > Timestamp::now().as_second())
        });
        let is_merged = is_merged || is_future == Some(true);
        if !is_merged {
            chain_time_s = commit.time_s;
        }
        let stored = imported.commits.get(&commit.id);
        let is_ancestor = imported_ancestors.remove(&commit.id);
        if is_ancestor || stored.is_some() {
            imported_ancestors.extend(commit.parents.iter().cloned());
            precedes_imported = true;
        }
        let is_complete = is_ancestor || stored.is_some_and(|stored| stored.is_complete);
        line.push(LineCommit {
            commit,
            merge_time_s: is_merged.then_some(chain_time_s),
            is_future,
            is_complete,
        });
    }
    line.reverse();
    line
}
