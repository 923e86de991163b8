//! `lock` and `unlock`.

use std::collections::BTreeSet;

use deltastore_client::{Error, Lock, Result, Tree};
use deltastore_model::{ErrorCode, fold_path};
use futures::TryStreamExt;

use crate::commands::edit::set_marks;
use crate::commands::executor::permissions::update_permissions;
use crate::commands::gate::{Command, admit_command};
use crate::commands::held_locks::{
    acquire_locks, adopt_locks, describe_kept_lock, fetch_locks, list_outdated_paths,
    read_granted_heads, recover_locks, send_releases, settle_locks, settle_pending_lock,
};
use crate::commands::observe::{expand_selection, find_unmatched_paths, observe_keys};
use crate::commands::status::collect_status;
use crate::commands::sync::update_files;
use crate::names::is_marker;
use crate::paths::{join_path, list_directories};
use crate::plan::constraints::{PathsByKey, check_included, check_pinned_locks};
use crate::remote::depot::Depot;
use crate::remote::locks::end_locks;
use crate::remote::map_concurrently;
use crate::report::{
    ChangeKind, Difference, DifferenceKind, Failure, LockReport, Rename, SyncReport,
};
use crate::selection::Selection;
use crate::state::file::has_content;
use crate::state::{Update, setting};
use crate::working_copy::locator::Locator;
use crate::working_copy::scan::scan_files;
use crate::workspace::Workspace;

/// Locks the files at or below `paths` and brings them up to date, or locks none. A path that
/// matches no file is locked as it is, so that a file can be locked before it exists.
pub async fn lock_paths(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    paths: &[String],
) -> Result<LockReport> {
    admit_command(workspace, Some(depot), Command::Mark).await?;
    recover_locks(workspace, depot).await?;
    let selection = Selection::new(paths);
    let tracked = workspace.state.list_files(&selection, |summary| summary.is_tracked)?;
    let new = scan_files(workspace, &selection)?.candidates.into_iter().map(|c| (c.key, c.file));
    let mut files: PathsByKey =
        tracked.into_iter().chain(new).map(|(key, file)| (key, file.path)).collect();
    let unmatched =
        BTreeSet::from_iter(selection.list_unmatched(files.keys()).into_iter().map(String::from));
    let directories = selection.list_roots().filter(|key| !files.contains_key(*key));
    let directories = directories.map(String::from).collect();
    let named = paths.iter().map(|path| (fold_path(path), path.clone()));
    files.extend(named.filter(|(key, _)| unmatched.contains(key)));
    files.retain(|key, _| !is_marker(key));
    let report = lock_files(workspace, depot, files, &directories, false).await?;
    workspace.state.finish_locking(true).map(|()| report)
}

/// Locks `files`, to which it adds those that `directories` have at the grant. Returns its number.
async fn lock_granted_tree(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    files: &mut PathsByKey,
    directories: &Selection,
) -> Result<u64> {
    let directories = directories.intersect(&workspace.state.get_included()?);
    if directories.list_roots().next().is_some() {
        // A grant's number need not include a recent save of a file that it does not name.
        depot.cluster.get_current_position(workspace.prefix.as_str()).await?;
    }
    loop {
        let (locks, mut update) = (workspace.state.get_locks()?, Update::default());
        workspace.state.change_setting(&mut update, setting::UNCONFIRMED_LOCKS, |keys| {
            keys.extend(files.keys().filter(|key| !locks.holds_exclusive(key)).cloned())
        })?;
        workspace.state.commit_update(update)?;
        let (number, locked_count) =
            (acquire_locks(workspace, depot, files, false).await?, files.len());
        let prefixes = BTreeSet::from_iter(directories.list_roots().map(|key| join_path(key, "")));
        let tree = Tree::at_number(workspace.prefix.as_str(), number);
        for (key, heads) in
            depot.stream_heads(&tree, &Vec::from_iter(prefixes)).try_concat().await?
        {
            if has_content(&heads) && !is_marker(&key) {
                files.entry(key).or_insert_with(|| heads[0].path.clone());
            }
        }
        if files.len() == locked_count {
            return Ok(number);
        }
    }
}

/// Returns the new paths of those of `files` that someone has renamed.
pub async fn find_renamed_files(
    depot: &Depot<'_>,
    files: impl Iterator<Item = (&String, &String)>,
) -> Result<Vec<Rename>> {
    let find_rename = async |(key, path): (&String, &String)| {
        Ok(depot
            .follow_renames(key, None)
            .await?
            .map(|new_path| Rename { path: path.clone(), new_path }))
    };
    Ok(map_concurrently(files, find_rename).await?.into_iter().flatten().collect())
}

/// Syncs `files`, and reports those that then lack a version of the tree at `number` or a head. If
/// one was renamed, or was deleted although it `must_exist`, no working file changes.
async fn advance_to_grant(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    files: &PathsByKey,
    (number, must_exist): (u64, bool),
    report: &mut LockReport,
) -> Result<()> {
    let granted = read_granted_heads(depot, files, number).await?;
    // The site may have received the pending save only now.
    admit_command(workspace, Some(depot), Command::Sync).await?;
    let get_heads = |key: &str| granted.get(key).map_or(&[][..], Vec::as_slice);
    let deleted =
        files.keys().filter(|key| !get_heads(key).is_empty() && !has_content(get_heads(key)));
    let mut deleted = observe_keys(workspace, deleted.map(String::as_str))?;
    // The user may have created another file at the path.
    deleted.retain(|working| !working.is_new() || working.local.is_none());
    report.moved = find_renamed_files(
        depot,
        deleted.iter().map(|working| (&working.key, &files[&working.key])),
    )
    .await?;
    if !report.moved.is_empty() || (must_exist && !deleted.is_empty()) {
        report.outdated = deleted.into_iter().map(|working| working.file.path).collect();
        return Ok(());
    }
    report.sync =
        update_files(workspace, depot, &files.keys().cloned().collect(), &Default::default())
            .await?;
    // A file that has no version yet matches nothing.
    report.sync.failures.retain(|failure| !get_heads(&fold_path(&failure.path)).is_empty());
    report.sync.is_empty = false;
    let replaced = report
        .sync
        .files
        .iterate_resident()
        .filter(|file| file.kind != ChangeKind::Added && !file.path.ends_with('/'));
    report.updated = replaced.map(|file| file.path.clone()).collect();
    report.outdated = list_outdated_paths(&workspace.state, depot, files, &granted).await?;
    let is_ahead = |difference: &Difference| difference.kind == DifferenceKind::Ahead;
    let SyncReport { conflicts, unsaved, open, differences, failures, .. } = &report.sync;
    let has_cause = !(conflicts.is_empty()
        && unsaved.is_empty()
        && open.is_empty()
        && failures.is_empty()
        && differences.iter().all(is_ahead));
    if let Some(path) = report.outdated.first().filter(|_| !has_cause) {
        let message = format!(
            "nothing was locked, because this site has not received the last save of path={path:?}; \
             try again later, or use another site"
        );
        return Err(ErrorCode::Unavailable.with_message(message).into());
    }
    Ok(())
}

/// After a success, the caller must call `State::finish_locking`.
pub async fn lock_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    mut files: PathsByKey,
    directories: &Selection,
    must_exist: bool,
) -> Result<LockReport> {
    let (previous, mut report) = (workspace.state.get_locks()?, LockReport::default());
    if files.is_empty() {
        return Ok(report);
    }
    check_pinned_locks(&workspace.state.get_pins()?, &files)?;
    let included = workspace.state.get_included()?;
    files.iter().try_for_each(|(key, path)| check_included(&included, key, path))?;
    let advance = async {
        let number = lock_granted_tree(workspace, depot, &mut files, directories).await?;
        // A path that matched no file may have turned out to be a directory.
        let keys = files.keys().flat_map(|key| list_directories(key));
        let keys =
            BTreeSet::from_iter(keys.filter(|key| directories.names_path(key)).map(String::from));
        files.retain(|key, _| !keys.contains(key));
        workspace
            .state
            .commit_locks(|locks| keys.iter().for_each(|key| locks.start_release(key)))?;
        advance_to_grant(workspace, depot, &files, (number, must_exist), &mut report).await
    };
    let result = advance.await;
    let locks = workspace.state.get_locks()?;
    if result.is_err() && locks.held == previous.held {
        return result.and(workspace.state.finish_locking(false)).map(|()| report);
    }
    if result.is_ok() && report.outdated.is_empty() {
        // The locks that were just granted need no check.
        if !(previous.held.is_empty() && locks.releasing.is_empty()) {
            settle_locks(workspace, depot, &mut report.sync.locks).await;
        }
        update_permissions(workspace, files.keys().map(String::as_str))?;
        report.locked = files.into_values().collect();
        return Ok(report);
    }
    workspace.state.finish_locking(false)?;
    settle_locks(workspace, depot, &mut report.sync.locks).await;
    report.sync.locks.released.clear();
    result.map(|()| report)
}

/// Returns the selected files whose work the next holder of their lock would not get.
pub fn list_unsaved_keys(
    workspace: &mut Workspace,
    selection: &Selection,
) -> Result<BTreeSet<String>> {
    Ok(collect_status(workspace, selection)?
        .files
        .iter()
        .map(|file| fold_path(&file.path))
        .collect())
}

/// Releases this workspace's locks at or below `paths`. With `is_forced`, it also releases files
/// with unsaved changes, and ends the locks of other holders.
pub async fn unlock_paths(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    paths: &[String],
    is_forced: bool,
) -> Result<LockReport> {
    admit_command(workspace, Some(depot), Command::Mark).await?;
    let (selection, user) =
        (expand_selection(workspace, &Selection::new(paths))?, depot.fetch_rights().await?.user);
    recover_locks(workspace, depot).await?;
    let pending = workspace.state.get_setting(setting::PENDING_LOCK)?;
    let requested = pending.map(|pending| pending.paths).unwrap_or_default();
    settle_pending_lock(workspace, depot).await?;
    let (own, mut others) = fetch_locks(workspace, depot, &selection, &user).await?;
    adopt_locks(workspace, &own)?;
    let locks = workspace.state.get_locks()?;
    let keys = Vec::from_iter(locks.held.keys().filter(|key| selection.contains(key)).cloned());
    let listed = Vec::from_iter(others.iter().map(|lock| workspace.prefix.get_key(&lock.path)));
    check_matched(workspace, &selection, keys.iter().chain(&listed).chain(requested.keys()))?;
    // The other path of a rename stands only for this workspace's own lock.
    let named = Selection::new(paths);
    let is_named = |lock: &Lock| named.contains(&workspace.prefix.get_key(&lock.path));
    others.retain(|lock| if is_forced { is_named(lock) } else { !lock.shared });
    if !is_forced {
        if let Some(key) =
            list_unsaved_keys(workspace, &selection)?.iter().find(|key| locks.holds_exclusive(key))
        {
            return Err(Error::Workspace(format!(
                "path={key:?} has unsaved changes; save or revert it, or add --force"
            )));
        }
        if let Some(first) = others.first().filter(|_| own.is_empty() && keys.is_empty()) {
            let message = format!(
                "path={:?} is locked by {first}; that user or an admin can add --force",
                first.path
            );
            return Err(Error::Locked { message, locks: others });
        }
        others.retain(|lock| locks.has_grant(&workspace.prefix.get_key(&lock.path), lock.grant));
        if let Some(message) = others.first().map(describe_kept_lock) {
            return Err(Error::Locked { message, locks: others });
        }
    }
    end_locks(depot.cluster, &others, &user).await?;
    let mut report = LockReport::default();
    if !keys.is_empty() {
        report.closed = set_marks(workspace, &keys.iter().cloned().collect(), false)?;
    }
    workspace.state.commit_locks(|locks| keys.iter().for_each(|key| locks.start_release(key)))?;
    send_releases(workspace, depot, &mut report.sync.locks).await?;
    settle_locks(workspace, depot, &mut report.sync.locks).await;
    report.ended = others.into_iter().map(|lock| workspace.prefix.describe_lock(lock)).collect();
    Ok(report)
}

/// Fails if a selected path is no file or directory, and contains none of `keys`.
pub fn check_matched<'a>(
    workspace: &Workspace,
    selection: &'a Selection,
    keys: impl Iterator<Item = &'a String>,
) -> Result<()> {
    let mut locator = Locator::new(&*workspace.files);
    for Failure { path, .. } in find_unmatched_paths(&workspace.state, selection, keys)? {
        if locator.find_file(&path)?.is_none() && !locator.is_directory(&path)? {
            return Err(Error::Workspace(format!("path={path:?} matches no file and no lock")));
        }
    }
    Ok(())
}
