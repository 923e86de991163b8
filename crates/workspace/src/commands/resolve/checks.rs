//! What `resolve` refuses before it changes a working file.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::{Error, Result};

use crate::commands::observe::{find_unsaved_files, list_undecided_paths, observe_keys};
use crate::commands::resolve::ResolveOptions;
use crate::commands::save::moves::detect_edited_renames;
use crate::commands::save::stale::find_stale_edits;
use crate::commands::save::{SaveOptions, select_unsaved_files};
use crate::plan::WorkingFile;
use crate::plan::collision::{Collisions, choose_displaced_keys};
use crate::plan::renames::detect_renames;
use crate::plan::resolve::{
    check_deletion, collect_head_ids, has_changed_value, is_deletion_of_edit,
};
use crate::remote::depot::Depot;
use crate::report::{Conflict, SaveReport};
use crate::selection::Selection;
use crate::state::Update;
use crate::state::file::{Head, HeadsByKey, has_content, is_conflict};
use crate::working_copy::scan::scan_files;
use crate::workspace::Workspace;

/// Refuses each file of `shown` whose unreported heads would become parents, and reports those.
pub fn check_reported(
    workspace: &Workspace,
    shown: &HeadsByKey,
    report: &mut SaveReport,
) -> Result<()> {
    for key in shown.keys() {
        let file = workspace.state.find_file(key, key)?;
        if file.conflict.is_unreported
            && (is_conflict(&file.shown_heads)
                || observe_keys(workspace, [&**key])?[0].has_unsaved_work())
        {
            report.conflicts.retain(|conflict| conflict.get_key() != *key);
            report.conflicts.push(Conflict::new(&file.path, &file.shown_heads, file.get_base_id()));
            report.add_refusal(
                &file.path,
                "No earlier command has listed its heads. Look at them, and run the command again.",
            );
        }
    }
    Ok(())
}

/// Runs the checks of `save` on `keys`, except that for conflict markers, and returns the files with
/// unsaved work.
pub async fn check_savable(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    keys: &Selection,
    report: &mut SaveReport,
) -> Result<Vec<WorkingFile>> {
    let options = SaveOptions { is_forced: true, ..SaveOptions::default() };
    let unsaved = select_unsaved_files(workspace, depot, keys, &mut None, &options, report).await?;
    for path in std::mem::take(&mut report.skipped) {
        report.add_refusal(
            &path,
            "Another program is writing it or denies reading it. Close that first.",
        );
    }
    Ok(unsaved)
}

/// Adds to `report` each of `files` whose working file is no input for a merge.
pub async fn check_working_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    files: &[WorkingFile],
    options: &ResolveOptions<'_>,
    report: &mut SaveReport,
) -> Result<()> {
    let keys = files.iter().map(|working| working.key.clone()).collect();
    let unsaved = check_savable(workspace, depot, &keys, report).await?;
    if report.is_refused() {
        return Ok(());
    }
    let unsaved_keys = BTreeSet::from_iter(unsaved.iter().map(|working| &working.key));
    for WorkingFile { key, file, local } in files {
        if local.is_some()
            && !(file.is_tracked() || unsaved_keys.contains(key) || file.get_merge().is_some())
        {
            report.add_refusal(
                &file.path,
                "The working file is ignored and was never saved. Move it away, and run \
                 `deltastore sync PATH`.",
            );
        }
    }
    if unsaved.iter().any(|working| !working.file.is_tracked()) {
        // Until a save links a moved file to its ancestors, a merge takes all its lines for new ones.
        let moved = find_moved_keys(workspace, depot).await?;
        for working in unsaved.iter().filter(|working| moved.contains_key(&working.key)) {
            report.add_refusal(
                &working.file.path,
                "Another program has moved it here. Run `deltastore save -m TEXT` first.",
            );
        }
    }
    for edit in find_stale_edits(workspace, depot, &unsaved, &Default::default()).await? {
        report.add_refusal(
            &unsaved[edit.index].file.path,
            "It seems to be an edit of a version that a command had replaced. Run `deltastore save PATH \
             -m TEXT` first, with --trust-parents if you did start from the synced version, or else \
             with --save-stale.",
        );
    }
    if options.destination.is_some() && !options.is_forced {
        report.overlapping = list_undecided_paths(workspace, files)?;
    }
    Ok(())
}

/// Fails unless the edit of `old` may replace `new`, which has `heads`.
pub async fn check_destination(
    workspace: &Workspace,
    depot: &Depot<'_>,
    [old, new]: [&WorkingFile; 2],
    heads: &[Head],
    is_forced: bool,
) -> Result<()> {
    let path = &new.file.path;
    if new.key == old.key || !has_content(heads) {
        return Err(Error::Workspace(format!("--into={path:?} must name another saved file")));
    }
    if is_forced {
        return Ok(());
    }
    new.check_replaceable(&workspace.state.get_locks()?)?;
    if has_changed_value(new) {
        return Err(Error::Workspace(format!(
            "path={path:?} has an unsaved undo or restore; save it first"
        )));
    }
    depot.check_stored(&new.key, &new.file).await
}

/// Returns the old key of each file that `save` would find at another path, by its new key.
async fn find_moved_keys(
    workspace: &Workspace,
    depot: &Depot<'_>,
) -> Result<BTreeMap<String, String>> {
    let candidates = scan_files(workspace, &Selection::select_all())?.candidates;
    let (update, report) = (&mut Update::default(), &mut SaveReport::default());
    let mut unsaved = find_unsaved_files(workspace, candidates, None, update, report);
    unsaved.retain(|working| working.file.source.is_none());
    detect_renames(&workspace.prefix, &mut unsaved)?;
    detect_edited_renames(workspace, depot, &mut unsaved, Some(|_| true)).await?;
    let find_move =
        |WorkingFile { key, file, .. }| Some((key, workspace.prefix.find_key(&file.source?.path)?));
    Ok(unsaved.into_iter().filter_map(find_move).collect())
}

/// Returns whether a deletion among the shown heads of `working` is a part of a rename.
async fn has_rename(depot: &Depot<'_>, working: &WorkingFile) -> Result<bool> {
    for head in working.file.shown_heads.iter().filter(|head| head.base.value.is_none()) {
        if depot.follow_deletion(&working.key, head).await?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Adds to `report` each of `files` whose absence is no decision against the edits among its heads.
pub async fn check_absent_files(
    workspace: &Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    files: &[WorkingFile],
    is_forced: bool,
    report: &mut SaveReport,
) -> Result<()> {
    let is_deleted = |working: &&WorkingFile| {
        is_deletion_of_edit(working) || (working.local.is_none() && !working.is_new())
    };
    for working @ WorkingFile { key, file, .. } in files.iter().filter(is_deleted) {
        check_deletion(working)?;
        let has_deletion = file.shown_heads.iter().any(|head| head.base.value.is_none());
        let head_ids = Vec::from_iter(collect_head_ids(&file.shown_heads));
        if has_deletion
            && is_deletion_of_edit(working)
            && !depot.find_new_paths(key, &head_ids, None).await?.paths.is_empty()
        {
            report
                .add_refusal(&file.path, "Deleting it would drop an edit that its new path lacks.");
            report.conflicts.push(Conflict::new(&file.path, &file.shown_heads, file.get_base_id()));
        } else if !is_forced && is_deletion_of_edit(working) && has_rename(depot, working).await? {
            report.add_refusal(&file.path, "It is absent because a file was moved away, and another \
                head is a different file, or one that was saved again after a restore. Add --take ID to \
                keep that head, or --force to delete it.");
        } else if is_forced || (file.is_removed && !working.is_new()) {
            continue;
        } else if !selection.names_path(key) {
            report.add_refusal(&file.path, "The working file is missing. If it was moved, run `deltastore save -m TEXT` first. \
                 `deltastore resolve PATH` deletes it, and with --take ID keeps that head.");
        } else if !working.is_new()
            && find_moved_keys(workspace, depot).await?.values().any(|old| old == key)
        {
            report.add_refusal(&file.path, "Another program has moved it. Run `deltastore save -m TEXT` first, or move it back.");
        }
    }
    Ok(())
}

/// Returns the selected files that end `collisions` if they are deleted. Adds to `report` each
/// collision for which the working tree shows no choice.
pub fn find_displaced_keys(
    workspace: &Workspace,
    selection: &Selection,
    collisions: &Collisions,
    report: &mut SaveReport,
) -> Result<BTreeSet<String>> {
    let mut displaced = BTreeSet::new();
    for (key, nested_keys) in collisions {
        let files =
            observe_keys(workspace, [key].into_iter().chain(nested_keys).map(String::as_str))?;
        let keys = choose_displaced_keys(&files[0], &files[1..]);
        if keys.is_empty() {
            report.add_refusal(
                &files[0].file.path,
                "The working tree has neither this file nor this directory. Run `deltastore sync` \
                 first, or choose a head with --take ID.",
            );
        }
        displaced.extend(keys.into_iter().filter(|key| selection.contains(key)).cloned());
    }
    Ok(displaced)
}
