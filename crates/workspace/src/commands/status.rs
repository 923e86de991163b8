//! `status`: the unsaved changes and the marks of a workspace. It needs no server.

use std::collections::HashSet;

use deltastore_client::{Error, Result};
use deltastore_model::fold_path;

use crate::commands::branch_merge::pending::describe_pending_merge;
use crate::commands::held_locks::{partition_locks, recover_locks, settle_locks};
use crate::commands::lost_versions::check_history;
use crate::commands::observe::{expand_selection, find_unmatched_paths, refresh_file};
use crate::commands::resolve::renames::report_renames;
use crate::names::is_marker;
use crate::paths::{list_ancestors, split_path};
use crate::plan::collision::{find_collisions, report_collisions};
use crate::remote::depot::Depot;
use crate::report::{
    ChangeKind, Conflict, Failure, FileChange, LockNotices, PathPin, StatusReport,
};
use crate::selection::Selection;
use crate::state::file::{HeadsByKey, is_conflict};
use crate::state::{State, Update, setting};
use crate::working_copy::scan::{Candidate, map_candidates, scan_all_entries, scan_files};
use crate::working_copy::{LocalFile, WorkingCopy, get_local_value};
use crate::workspace::Workspace;

/// Inspects `candidate`, unless its size shows that it has changed.
fn inspect_if_needed(
    files: &dyn WorkingCopy,
    Candidate { file, location, size, .. }: &Candidate,
) -> Option<Result<Option<LocalFile>>> {
    if size.is_some() && *size != file.get_base_value().map(|value| value.content.size) {
        return None;
    }
    let result =
        location.clone().map(|location| files.inspect_file(location, file, None)).transpose();
    Some(result).filter(|result| !matches!(result, Err(Error::FileChanged { .. })))
}

/// Like `collect_status`. A selected path that matches no file is a failure.
pub fn get_status(workspace: &mut Workspace, selection: &Selection) -> Result<StatusReport> {
    let mut report = collect_status(workspace, &expand_selection(workspace, selection)?)?;
    let paths = report
        .files
        .iter()
        .map(|file| &file.path)
        .chain(report.failures.iter().map(|file| &file.path));
    let keys = Vec::from_iter(
        paths.map(|path| fold_path(path)).chain(workspace.state.get_locks()?.held.into_keys()),
    );
    report.failures.extend(find_unmatched_paths(&workspace.state, selection, keys.iter())?);
    report.late_writes = workspace.files.find_late_writes();
    for key in selection.list_roots().filter(|key| !key.is_empty()) {
        let file = workspace.state.find_file(key, key)?;
        let parent_id = file.base.filter(|base| base.value.is_some()).map(|base| base.id);
        let id = file.source.map(|source| source.id).or(parent_id);
        report.versions.extend(id.map(|id| (file.path, id)));
    }
    Ok(report)
}

/// Returns the selected untracked files and outermost directories that are ignored.
pub fn list_ignored_paths(workspace: &Workspace, selection: &Selection) -> Result<Vec<String>> {
    let mut paths = scan_all_entries(workspace, selection)?.1.ignored;
    paths.sort();
    Ok(paths)
}

pub fn collect_status(workspace: &mut Workspace, selection: &Selection) -> Result<StatusReport> {
    let mut report = compare_files(workspace, selection)?;
    // A running command may have written files since the snapshot. It records each write beforehand.
    while workspace.is_snapshot && !report.files.is_empty() {
        let listed = report.files.iter().map(|file| fold_path(&file.path)).collect();
        let mut snapshot = workspace.open_snapshot()?;
        let mut confirmed = compare_files(&mut snapshot, &listed)?.files;
        // It creates a directory before the files in it.
        let writes = snapshot.state.get_or_default(setting::PENDING_WRITES)?.writes;
        let directories = list_ancestors(writes.iter().map(|(key, ..)| key.as_str()));
        confirmed.retain(|file| {
            let key = fold_path(&file.path);
            !(is_marker(&key)
                && file.kind == ChangeKind::Added
                && directories.contains(split_path(&key).0))
        });
        let keys = HashSet::<_>::from_iter(confirmed.iter().map(|file| fold_path(&file.path)));
        let file_count = report.files.len();
        report.files.retain(|file| keys.contains(&fold_path(&file.path)));
        report.excluded.retain(|path| keys.contains(&fold_path(path)));
        if report.files.len() == file_count {
            break;
        }
    }
    Ok(report)
}

fn compare_files(workspace: &mut Workspace, selection: &Selection) -> Result<StatusReport> {
    let scan = scan_files(workspace, selection)?;
    let files = &*workspace.files;
    let locals = map_candidates(&scan.candidates, |candidate| inspect_if_needed(files, candidate));
    let mut report = StatusReport {
        prefix: workspace.prefix.as_str().to_owned(),
        failures: scan.failures,
        pending_save: workspace
            .state
            .get_setting(setting::PENDING_SAVE)?
            .filter(|_| !workspace.is_snapshot)
            .map(|pending| pending.message),
        ..StatusReport::default()
    };
    let mut update = Update::default();
    for (candidate, local) in scan.candidates.iter().zip(locals) {
        let Candidate { file, location, .. } = candidate;
        match local {
            Some(Err(error)) => report.failures.push(Failure::new(&file.path, &error)),
            Some(Ok(local)) if !file.has_unsaved_work(get_local_value(&local)) => {
                refresh_file(&mut update, candidate, &local);
            }
            _ => report.files.push(FileChange {
                path: file.path.clone(),
                kind: ChangeKind::classify(file.get_base_value().is_some(), location.is_some()),
                id: None,
                copied_from: file.source.as_ref().map(|source| source.path.to_string()),
            }),
        }
        report.open.extend(file.is_open.then(|| file.path.clone()));
        let describe_heads = || Conflict::new(&file.path, &file.shown_heads, file.get_base_id());
        if is_conflict(&file.shown_heads) {
            report.conflicts.push(describe_heads());
        } else if !file.shown_heads.is_empty() {
            report.outdated.push(describe_heads());
        }
    }
    workspace.state.commit_deferred(update)?;
    report.merge = describe_pending_merge(workspace)?;
    describe_last_sync(&workspace.state, &mut report)?;
    report_renames(&workspace.state, selection, &mut report.conflicts)?;
    Ok(report)
}

/// Adds to `report` what earlier syncs have recorded about the workspace as a whole.
fn describe_last_sync(state: &State, report: &mut StatusReport) -> Result<()> {
    let keys = report.conflicts.iter().chain(&report.outdated).map(Conflict::get_key);
    let find_heads = |key: String| Ok((key.clone(), state.find_file(&key, "")?.shown_heads));
    let heads = keys.map(find_heads).collect::<Result<HeadsByKey>>()?;
    let collisions = find_collisions(state, &heads)?;
    let involved: HashSet<_> = collisions.keys().chain(collisions.values().flatten()).collect();
    let is_outdated = |file: &Conflict| file.heads.iter().any(|head| !head.is_parent);
    report.outdated.retain(|file| is_outdated(file) && !involved.contains(&file.get_key()));
    report_collisions(state, &collisions, &heads, &mut report.conflicts)?;
    report.pin = state.get_pins()?.find_pin("").cloned();
    let included = state.get_included()?;
    report.included = included.list_roots().filter(|key| !key.is_empty()).map(Into::into).collect();
    let is_excluded = |path: &&String| !included.contains(&fold_path(path));
    report.excluded =
        report.files.iter().map(|file| &file.path).filter(is_excluded).cloned().collect();
    let pins = state.get_pins()?;
    for (key, pin) in pins.list_paths() {
        report.path_pins.push(PathPin { path: state.find_file(key, key)?.path, pin: pin.cloned() });
    }
    report
        .conflicts
        .iter_mut()
        .for_each(|file| file.is_pinned = pins.find_pin(&file.get_key()).is_some());
    report.number = state.get_number()?;
    let locks = state.get_locks()?;
    for key in locks.held.keys().filter(|key| locks.holds_exclusive(key)) {
        report.locked.push(state.find_file(key, key)?.path);
    }
    Ok(())
}

/// Like `get_status`, with the locks of other holders, and with this workspace's broken ones.
pub async fn fetch_status(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
) -> Result<StatusReport> {
    let (rights, listed) =
        futures::try_join!(depot.fetch_rights(), depot.list_selected_locks(selection))?;
    let warnings = check_history(workspace, depot).await?;
    let mut notices = LockNotices { warnings, ..LockNotices::default() };
    recover_locks(workspace, depot).await?;
    let (_, others) = partition_locks(workspace, listed.into_values(), &rights.user)?;
    settle_locks(workspace, depot, &mut notices).await;
    notices.others = others.into_iter().map(|lock| workspace.prefix.describe_lock(lock)).collect();
    Ok(StatusReport { locks: notices, ..get_status(workspace, selection)? })
}
