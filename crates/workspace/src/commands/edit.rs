//! `edit`: marking files as open in an editor.

use deltastore_client::{Error, Result, describe_causes};
use deltastore_model::{ErrorCode, fold_path};

use crate::commands::executor::permissions::update_permissions;
use crate::commands::gate::{Command, admit_command, check_command};
use crate::commands::held_locks::{acquire_locks, fetch_locks, recover_locks, settle_locks};
use crate::commands::lock::{check_matched, find_renamed_files, list_unsaved_keys, lock_files};
use crate::commands::observe::{
    expand_selection, find_unsaved_renames, list_working_files, load_constraints, observe_path,
};
use crate::commands::patterns::fetch_initial_patterns;
use crate::names::is_marker;
use crate::plan::WorkingFile;
use crate::plan::constraints::PathsByKey;
use crate::remote::depot::Depot;
use crate::remote::{CONCURRENT_REQUEST_COUNT, limit_wait};
use crate::report::{LockReport, Rename};
use crate::selection::Selection;
use crate::state::Update;
use crate::working_copy::locator::Locator;
use crate::workspace::Workspace;

/// Returns the selected working files: the lockable ones, and the others.
fn list_editable_files(
    workspace: &Workspace,
    selection: &Selection,
) -> Result<(PathsByKey, PathsByKey)> {
    let constraints = load_constraints(workspace)?;
    let files =
        list_working_files(workspace, selection)?.into_iter().map(|(key, file)| (key, file.path));
    Ok(files.filter(|(key, _)| !is_marker(key)).partition(|(key, _)| constraints.is_lockable(key)))
}

pub fn has_lockable_files(workspace: &Workspace, paths: &[String]) -> Result<bool> {
    Ok(!list_editable_files(workspace, &Selection::new(paths))?.0.is_empty())
}

/// Makes the lockable files among `keys` writable. Unlike `update_permissions`, it reports a failure.
fn make_writable<'a>(workspace: &Workspace, keys: impl Iterator<Item = &'a String>) -> Result<()> {
    let (constraints, mut locator) =
        (load_constraints(workspace)?, Locator::new(&*workspace.files));
    for key in keys.filter(|key| constraints.is_lockable(key)) {
        if let Some(location) = locator.find_file(key)?
            && !workspace.files.get_path(&location).is_symlink()
            && let Err(error) = workspace.files.set_read_only(&location, false)
        {
            return Err(Error::Workspace(format!(
                "cannot make path={location:?} writable: {error}; check its owner"
            )));
        }
    }
    Ok(())
}

/// Marks the selected files as open, or removes that mark, and returns them.
pub fn set_marks(
    workspace: &mut Workspace,
    selection: &Selection,
    is_open: bool,
) -> Result<Vec<String>> {
    let mut files = match is_open {
        true => list_working_files(workspace, selection)?,
        false => workspace.state.list_marked_files(selection)?,
    };
    files.retain(|(key, file)| (is_open || file.is_open) && !is_marker(key));
    let mut update = Update::default();
    if is_open {
        make_writable(workspace, files.iter().map(|(key, _)| key))?;
        workspace.state.record_reopened_keys(&mut update, files.iter().map(|(key, _)| key))?;
    }
    for (key, file) in &mut files {
        file.is_open = is_open;
        update.put_file(key, file);
    }
    workspace.state.commit_update(update)?;
    update_permissions(workspace, files.iter().map(|(key, _)| key.as_str()))?;
    Ok(files.into_iter().map(|(_, file)| file.path).collect())
}

/// Marks the files at or below `paths` as open in an editor, and returns them. `sync` changes
/// neither the content nor the parent of an open file.
pub fn mark_files(workspace: &mut Workspace, paths: &[String]) -> Result<Vec<String>> {
    check_command(workspace, Command::Mark)?;
    set_marks(workspace, &Selection::new(paths), true)
}

/// Returns the new paths of those of `paths` that were renamed, here or by someone else, and are gone.
async fn find_missing_renames(
    workspace: &Workspace,
    depot: &Depot<'_>,
    paths: &[String],
) -> Result<Vec<Rename>> {
    let (unsaved, mut renames) = (find_unsaved_renames(workspace)?, Vec::new());
    for path in paths {
        let WorkingFile { key, file, local: None } = observe_path(workspace, path)? else {
            continue;
        };
        let new_path = match unsaved.iter().find(|(old_key, _)| *old_key == key) {
            Some((_, new_key)) => Some(workspace.state.find_file(new_key, new_key)?.path),
            None if file.base.is_some() => depot.follow_renames(&key, None).await?,
            None => None,
        };
        renames.extend(new_path.map(|new_path| Rename { path: path.clone(), new_path }));
    }
    Ok(renames)
}

/// Takes shared locks on `files`, and reports who else has them open or has renamed them.
async fn announce_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    mut files: PathsByKey,
    report: &mut LockReport,
) -> Result<()> {
    let (locks, selection) =
        (workspace.state.get_locks()?, Selection::from_iter(files.keys().cloned()));
    let mut saved = files.clone();
    saved.retain(|key, _| {
        workspace.state.find_file(key, "").is_ok_and(|file| file.get_base_value().is_some())
    });
    let saved = saved.iter().take(CONCURRENT_REQUEST_COUNT);
    let (rights, moved) = futures::join!(depot.fetch_rights(), find_renamed_files(depot, saved));
    let rights = rights?;
    report.moved = moved.unwrap_or_default();
    files.retain(|key, _| !locks.held.contains_key(key) && rights.writable.contains(key));
    if !files.is_empty() {
        acquire_locks(workspace, depot, &files, true).await?;
    }
    let (_, others) = fetch_locks(workspace, depot, &selection, &rights.user).await?;
    report.sync.locks.others =
        others.into_iter().map(|lock| workspace.prefix.describe_lock(lock)).collect();
    Ok(())
}

/// Like `mark_files`, after locking the lockable files and bringing them up to date. Others can see
/// that the remaining files are open, if a majority of sites answers. After a failure it holds no new lock.
pub async fn open_paths(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    paths: &[String],
) -> Result<LockReport> {
    admit_command(workspace, Some(depot), Command::Mark).await?;
    recover_locks(workspace, depot).await?;
    match limit_wait(fetch_initial_patterns(workspace, depot)).await {
        Err(error) if error.is_transient() => {}
        result => result?,
    }
    let selection = Selection::new(paths);
    let (lockable, others) = match list_editable_files(workspace, &selection) {
        Ok(files) => files,
        Err(error) => {
            let moved =
                limit_wait(find_missing_renames(workspace, depot, paths)).await.unwrap_or_default();
            let outdated = Vec::from_iter(moved.iter().map(|rename| rename.path.clone()));
            return if moved.is_empty() {
                Err(error)
            } else {
                Ok(LockReport { moved, outdated, ..LockReport::default() })
            };
        }
    };
    let mut report = lock_files(workspace, depot, lockable, &Selection::default(), true)
        .await
        .map_err(|error| {
            let message =
                format!("{}; to edit without a lock, add --no-lock", describe_causes(&error));
            match error.is_transient() {
                true => {
                    error.get_code().unwrap_or(ErrorCode::Unavailable).with_message(message).into()
                }
                false => error,
            }
        })?;
    if !report.outdated.is_empty() {
        return Ok(report);
    }
    let marked = set_marks(workspace, &selection, true);
    workspace.state.finish_locking(marked.is_ok())?;
    if marked.is_err() {
        settle_locks(workspace, depot, &mut report.sync.locks).await;
    }
    report.open = marked?;
    if !others.is_empty()
        && let Err(error) = limit_wait(announce_files(workspace, depot, others, &mut report)).await
    {
        let cause = describe_causes(&error);
        report
            .sync
            .locks
            .warnings
            .push(format!("others cannot see that the files are open: {cause}"));
    }
    Ok(report)
}

/// Removes the marks of `edit`, and ends the locks of the files that have no unsaved changes.
/// Without `depot`, a later command sends the release.
pub async fn close_paths(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    paths: &[String],
) -> Result<LockReport> {
    admit_command(workspace, depot, Command::Mark).await?;
    let selection = expand_selection(workspace, &Selection::new(paths))?;
    check_matched(workspace, &selection, workspace.state.get_locks()?.held.keys())?;
    let unsaved = list_unsaved_keys(workspace, &selection)?;
    let mut report =
        LockReport { closed: set_marks(workspace, &selection, false)?, ..LockReport::default() };
    let keys =
        report.closed.iter().map(|path| fold_path(path)).filter(|key| !unsaved.contains(key));
    workspace.state.commit_locks(|locks| keys.for_each(|key| locks.start_release(&key)))?;
    if let Some(depot) = depot {
        settle_locks(workspace, depot, &mut report.sync.locks).await;
    }
    Ok(report)
}
