//! Checking the versions of working files against the history that the cluster has now.
//!
//! A site may lag, a cluster may be restored from a backup, and `.deltastore/` may be rebuilt. So a
//! head is not always newer than a working file, and a recorded version is not always stored.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};

use deltastore_client::{Error, Result, ignore_error};
use deltastore_model::{ErrorCode, fold_path};

use crate::commands::executor::commit_files;
use crate::commands::lost_versions::contents::mark_lost_contents;
use crate::commands::observe::{observe_each, observe_keys};
use crate::commands::sync::target::{Scope, Target};
use crate::paths::list_directories;
use crate::plan::WorkingFile;
use crate::plan::history::names_base;
use crate::remote::depot::Depot;
use crate::remote::history::{LOOKUP_TIMEOUT, SHORT_LOOKUP_TIMEOUT};
use crate::remote::{limit_wait, map_concurrently};
use crate::report::{DifferenceKind, SyncReport};
use crate::state::file::{FileState, Head, HeadsByKey};
use crate::state::{Update, setting};
use crate::working_copy::{LocalFile, inspect_files};
use crate::workspace::Workspace;

#[derive(Default)]
struct Verdicts {
    /// The files whose versions this site lacks, by key.
    pub ahead: HashMap<String, FileState>,
    /// The paths of the files whose versions no site has. They are unsaved work now.
    pub lost_paths: Vec<String>,
}

/// Like `commit_files`, and records the parents that replace lost versions with content.
fn commit_lost_files(workspace: &mut Workspace, mut files: Vec<(String, FileState)>) -> Result<()> {
    let (mut ids, mut update) = (Vec::new(), Update::default());
    for (key, file) in &mut files {
        // Saving lost work again brings back older bytes on purpose, so it is no stale edit.
        update.put_replacement(key, &Default::default());
        let lost = workspace.state.find_file(key, key)?;
        if lost.base == file.base || !lost.is_tracked() {
            continue;
        }
        ids.extend(file.get_base_id());
        // A working file that equals its new parent may undo a lost edit. As a copy, it is unsaved work.
        let working_value = observe_keys(workspace, [&**key])
            .map_or(lost.get_base_value(), |files| files[0].get_value());
        if file.source.is_none()
            && working_value.is_some()
            && working_value == file.get_base_value()
        {
            file.source = workspace.prefix.create_source(&file.path, file.base)?;
        }
    }
    workspace.state.change_setting(&mut update, setting::LOST_EDIT_PARENTS, |p| p.extend(ids))?;
    // No save can record a merge of a lost tree, and its abort would replace the last copies.
    if let Some(merge) = workspace.state.get_setting(setting::PENDING_MERGE)?
        && files.iter().any(|(key, _)| merge.files.contains_key(key))
    {
        update.remove_setting(setting::PENDING_MERGE);
        workspace.warnings.push(format!(
            "the unsaved merge of source={:?} has ended, because no site has some of its versions; \
             its files stay as unsaved work, so save them and merge again",
            merge.request.source
        ));
    }
    workspace.state.commit_update(update)?;
    commit_files(workspace, files)
}

/// Makes unsaved work of those `files` whose parents or copy sources no site has, and forgets the
/// merges of such versions. Returns whether there were any.
pub async fn forget_lost_versions(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    files: &[(String, FileState)],
) -> Result<bool> {
    commit_losses(workspace, depot, find_lost_files(depot, files).await?).await
}

/// Returns the new states of those `files` whose parents or copy sources no site has.
pub async fn find_lost_files(
    depot: &Depot<'_>,
    files: &[(String, FileState)],
) -> Result<Vec<(String, FileState)>> {
    let check_file = async |entry: &(String, FileState)| {
        let (key, mut file) = entry.clone();
        if let Some(stored) = depot.find_stored_base(entry, LOOKUP_TIMEOUT).await? {
            return Ok(Some((key, stored)));
        }
        for id in std::mem::take(&mut file.equal_heads) {
            file.equal_heads.extend(depot.is_stored(&key, id).await?.then_some(id));
        }
        if let Some(source) = &file.source {
            let version = depot.cluster.get_version(&source.path, source.id).await;
            let version = ignore_error(version, ErrorCode::NotFound);
            let is_lost = matches!(ignore_error(version, ErrorCode::Forbidden)?, Some(None));
            file.source = file.source.filter(|_| !is_lost);
        }
        Ok((file != entry.1).then_some((key, file)))
    };
    Ok(map_concurrently(files, check_file).await?.into_iter().flatten().collect())
}

/// Commits the states `changed`, and forgets the merges of lost versions. Returns whether there were any.
pub async fn commit_losses(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    changed: Vec<(String, FileState)>,
) -> Result<bool> {
    let has_changed = !changed.is_empty();
    commit_lost_files(workspace, changed)?;
    Ok(forget_lost_merges(workspace, depot).await? || has_changed)
}

/// Makes a plain edit of each unsaved merge that includes a version which no site has. Its conflict
/// markers still stop a save. Returns whether there were any.
async fn forget_lost_merges(workspace: &mut Workspace, depot: &Depot<'_>) -> Result<bool> {
    let is_lost = async |head: &Head| {
        let key = fold_path(&head.path);
        Ok(matches!(
            depot.look_up_version(&key, head.base.id, SHORT_LOOKUP_TIMEOUT).await,
            Ok(false)
        ))
    };
    let check_file = async |(key, mut file): (String, FileState)| {
        let merge = file.conflict.merge.replace(Box::default()).unwrap_or_default();
        let origin = merge.source.and_then(|source| source.origin);
        let losses = map_concurrently(merge.heads.iter().chain(&origin), is_lost).await?;
        Ok(losses.contains(&true).then_some((key, file)))
    };
    let files = map_concurrently(workspace.state.list_merged_files()?, check_file).await?;
    let mut update = Update::default();
    files.iter().flatten().for_each(|(key, file)| update.put_file(key, file));
    workspace.state.commit_update(update).map(|()| files.iter().any(Option::is_some))
}

/// Checks the parent of each file in `heads` before the file is replaced. `needs_check` tells
/// whether the parent of a synced file may be lost, and `must_advance` whether `heads` must descend from it.
async fn verify_bases(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    heads: &HeadsByKey,
    needs_check: impl Fn(&str) -> bool,
    must_advance: impl Fn(&str) -> bool,
) -> Result<Verdicts> {
    let mut files = Vec::new();
    for (key, heads) in heads {
        let file = workspace.state.find_file(key, "")?;
        let was_postponed = !file.shown_heads.is_empty();
        if (was_postponed || needs_check(key)) && !names_base(heads, &file) {
            files.push((key.clone(), file));
        }
    }
    let lookup_error = RefCell::new(None::<Error>);
    let verify_file = async |entry: &(String, FileState)| {
        let must_advance = must_advance(&entry.0);
        if must_advance && depot.is_ancestor(entry, &heads[&entry.0]).await? {
            return Ok((None, false));
        }
        let earlier_error = lookup_error.borrow().clone();
        let lookup = match earlier_error {
            Some(error) => Err(error),
            None if must_advance => depot.find_stored_base(entry, SHORT_LOOKUP_TIMEOUT).await,
            None => depot.find_stored_base(entry, LOOKUP_TIMEOUT).await,
        };
        match lookup {
            Err(error) if must_advance && error.is_transient() => {
                lookup_error.replace(Some(error));
                Ok((None, true))
            }
            lookup => Ok((lookup?, must_advance)),
        }
    };
    let results = map_concurrently(&files, verify_file).await?;
    let (mut verdicts, mut lost) = (Verdicts::default(), Vec::new());
    for ((key, file), (stored, is_ahead)) in files.into_iter().zip(results) {
        if let Some(stored) = stored {
            verdicts.lost_paths.push(file.path);
            lost.push((key, stored));
        } else if is_ahead {
            verdicts.ahead.insert(key, file);
        }
    }
    commit_lost_files(workspace, lost).map(|()| verdicts)
}

/// Gives a parent to each working file in `heads` that has none, unless it is known to be new.
async fn identify_untracked_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    heads: &HeadsByKey,
) -> Result<()> {
    let has_history =
        |heads: &[Head]| heads.len() > 1 || heads.iter().any(|h| !h.parents.is_empty());
    let (mut files, synced) = (Vec::new(), workspace.state.get_synced_paths()?);
    for (key, heads) in
        heads.iter().filter(|(key, heads)| has_history(heads) && !synced.contains(key))
    {
        let file = workspace.state.find_file(key, &heads[0].path)?;
        if file.base.is_none() && file.source.is_none() {
            files.push((key, FileState { shown_heads: heads.clone(), ..file }));
        }
    }
    let locals =
        inspect_files(&*workspace.files, files.iter().map(|(key, file)| (key.as_str(), file)));
    let present = files.iter().zip(locals).filter_map(|(entry, local)| Some((entry, local.ok()??)));
    let identify = async |((key, file), local): (&(&String, FileState), LocalFile)| {
        Ok((key.to_string(), depot.identify_file(key, file, &local).await?))
    };
    let identified = map_concurrently(present, identify).await?;
    commit_files(workspace, identified)
}

/// Makes unsaved work of the heads whose lost contents `target` would replace with no successor. It
/// also replaces those that `may_lose_conflict`.
pub async fn protect_lost_contents(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    scope: &Scope<'_>,
    target: &Target,
    may_lose_conflict: impl Fn(&String) -> bool,
    report: &mut SyncReport,
) -> Result<()> {
    let mut files = Vec::new();
    let is_exposed = |key: &String| may_lose_conflict(key) || !must_advance(scope, target, key);
    for (key, heads) in target.heads.iter().filter(|(key, _)| is_exposed(key)) {
        let file = workspace.state.find_file(key, "")?;
        if may_lose_conflict(key)
            || heads.iter().all(|head| head.base.value != file.get_base_value())
        {
            files.push((key.clone(), file));
        }
    }
    files.retain(|(_, file)| file.get_base_value().is_some());
    // After a failed request, the executor retains the files.
    if files.is_empty() || !limit_wait(depot.may_lack_contents()).await.unwrap_or(false) {
        return Ok(());
    }
    let paths = mark_lost_contents(workspace, depot, files).await?;
    report.add_differences(DifferenceKind::Lost, paths);
    Ok(())
}

/// Returns `SyncPlanner::rewound_keys`, as far as a sync could change their parents.
pub async fn find_rewound_keys(
    workspace: &Workspace,
    depot: &Depot<'_>,
    target: &Target,
) -> Result<HashSet<String>> {
    let mut files = Vec::new();
    for (key, heads) in target.heads.iter().filter(|_| target.pin.is_some()) {
        let file = workspace.state.find_file(key, "")?;
        files.extend((!names_base(heads, &file)).then(|| (key.clone(), file)));
    }
    let find_rewound_key = async |working: WorkingFile| {
        let (heads, values) =
            (&target.heads[&working.key], [working.get_value(), working.file.get_base_value()]);
        let entry = (working.key, working.file);
        let is_newer = heads.iter().any(|head| values.contains(&head.base.value))
            && depot.is_ancestor(&entry, heads).await?;
        Ok((!is_newer).then_some(entry.0))
    };
    let observed = observe_each(workspace, files).into_iter().flatten();
    let keys = map_concurrently(observed.filter(WorkingFile::has_unsaved_work), find_rewound_key);
    Ok(keys.await?.into_iter().flatten().collect())
}

/// Returns whether `target` may give the file `key` only a successor of its parent.
fn must_advance(scope: &Scope<'_>, target: &Target, key: &str) -> bool {
    target.pin.is_none() && scope.included.contains(key)
}

/// Corrects the recorded versions of the files of `target`, and takes out of it those that it
/// would move backward. Returns whether there are any.
pub async fn verify_target(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    scope: &Scope<'_>,
    target: &mut Target,
    report: &mut SyncReport,
) -> Result<bool> {
    identify_untracked_files(workspace, depot, &target.heads).await?;
    if !target.is_fed {
        forget_lost_merges(workspace, depot).await?;
    }
    // The server accepted the checkpoint, so it has the versions that the checkpoint covers.
    let needs_check = |key: &str| {
        let is_visible = scope.included.contains(key) && scope.readable.contains(key);
        target.unconfirmed_keys.as_ref().is_none_or(|keys| !is_visible || keys.contains(key))
    };
    let must_advance = |key: &str| must_advance(scope, target, key);
    let verdicts = verify_bases(workspace, depot, &target.heads, needs_check, must_advance).await?;
    // A directory must not displace a file that this site has yet to learn of.
    let is_file_ahead = |key: &str| verdicts.ahead.get(key).is_some_and(FileState::is_tracked);
    target.heads.retain(|key, _| {
        !verdicts.ahead.contains_key(key) && !list_directories(key).any(is_file_ahead)
    });
    let is_behind = !verdicts.ahead.is_empty();
    report.add_differences(DifferenceKind::Lost, verdicts.lost_paths);
    report.add_differences(DifferenceKind::Ahead, verdicts.ahead.into_values().map(|f| f.path));
    Ok(is_behind)
}
