//! The commits of one line of development, in the order in which they become changes.

use std::collections::{HashMap, HashSet};
use std::io;

use crate::git::{Commit, Repository};

/// Returns `tip` and its ancestors, or only those that descend from `branch_point`, which then has
/// no parents. Each commit on the chain of first parents comes after its ancestors and after
/// nothing else, so the tree at its change number is its tree in git.
pub(super) fn list_line(
    repository: &Repository,
    tip: &str,
    branch_point: Option<&str>,
) -> io::Result<Vec<Commit>> {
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
        return list_line(repository, tip, None);
    }
    commits.iter_mut().for_each(|commit| commit.parents.retain(|id| ids.contains(id)));
    Ok(sort_depth_first(commits, tip))
}

fn sort_depth_first(commits: Vec<Commit>, tip: &str) -> Vec<Commit> {
    let mut unvisited: HashMap<_, _> = commits.into_iter().map(|c| (c.id.clone(), c)).collect();
    let (mut stack, mut sorted) = (Vec::from_iter(unvisited.remove(tip)), Vec::new());
    while let Some(commit) = stack.last() {
        match commit.parents.iter().find_map(|id| unvisited.remove(id)) {
            Some(parent) => stack.push(parent),
            None => sorted.extend(stack.pop()),
        }
    }
    sorted
}

/// Returns, for each commit of `list_line` that is not on the chain of first parents, the time of
/// the merge that brought it there.
pub(super) fn find_merge_times(commits: &[Commit]) -> Vec<Option<i64>> {
    let mut merge_times = vec![None; commits.len()];
    let (mut first_parent, mut merge_time_s) = (commits.last().map(|tip| &tip.id), 0);
    for (index, commit) in commits.iter().enumerate().rev() {
        if first_parent == Some(&commit.id) {
            (first_parent, merge_time_s) = (commit.parents.first(), commit.time_s);
        } else {
            merge_times[index] = Some(merge_time_s);
        }
    }
    merge_times
}
