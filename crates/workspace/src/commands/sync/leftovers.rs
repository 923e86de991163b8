//! The unsaved work that remains after a sync has written its target: naming it, or discarding it.

use std::collections::HashSet;

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::commands::executor::added_files::{
    forget_additions, has_added_content, list_added_files, list_changed_additions,
};
use crate::commands::executor::execute_plan;
use crate::commands::observe::find_unsaved_files;
use crate::commands::status::collect_status;
use crate::commands::sync::obstacles::list_colliding_files;
use crate::names::{IGNORE_FILE, is_marker};
use crate::paths::{join_path, split_path};
use crate::plan::restore::create_reverted_state;
use crate::plan::{Plan, WorkingFile};
use crate::remote::depot::Depot;
use crate::report::{
    ChangeKind, Difference, DifferenceKind, Failure, FileChange, LateWrite, SaveReport, SyncReport,
};
use crate::selection::Selection;
use crate::state::{Update, setting};
use crate::working_copy::locator::Locator;
use crate::working_copy::scan::{Candidate, scan_all_entries};
use crate::workspace::Workspace;

/// Turns the failures that unsaved work has caused into differences, since they need a decision.
pub fn report_blocked_files(workspace: &mut Workspace, report: &mut SyncReport) -> Result<()> {
    if report.failures.is_empty() {
        return Ok(());
    }
    let roots = report.failures.iter().filter_map(|failure| failure.path.split('/').next());
    let status = collect_status(workspace, &roots.map(fold_path).collect())?;
    let present = status.files.iter().filter(|file| file.kind != ChangeKind::Deleted);
    let unsaved: Selection = present.map(|file| fold_path(&file.path)).collect();
    let is_blocked = |failure: &mut Failure| {
        let key = fold_path(&failure.path);
        unsaved.intersects(&key) && !unsaved.names_path(&key)
    };
    let blocked: Vec<_> = report.failures.extract_if(.., is_blocked).map(|f| f.path).collect();
    report.add_differences(DifferenceKind::Blocked, blocked);
    Ok(())
}

/// Names the selected working files that differ from their versions, unless `report` has them.
/// The target has the paths `covered`.
pub fn report_local_changes(
    workspace: &mut Workspace,
    [selection, covered]: [&Selection; 2],
    report: &mut SyncReport,
) -> Result<()> {
    let status = collect_status(workspace, selection)?;
    let named = report.collect_named_paths();
    for change in status.files.into_iter().filter(|change| !named.contains(&change.path)) {
        let kind = match change.kind {
            _ if !covered.contains(&fold_path(&change.path)) => DifferenceKind::OutsideTag,
            ChangeKind::Added => DifferenceKind::Untracked,
            ChangeKind::Modified => DifferenceKind::Modified,
            ChangeKind::Deleted => DifferenceKind::Missing,
        };
        report.differences.push(Difference { path: change.path, kind });
    }
    report.failures.extend(status.failures.into_iter().filter(|f| !named.contains(&f.path)));
    Ok(())
}

/// Adds the selected entries that are ignored to `setting::PROTECTED_PATHS`, before a sync replaces
/// the ignore files.
pub fn protect_ignored_files(workspace: &mut Workspace, selection: &Selection) -> Result<()> {
    // Anything may be ignored where the ignore files cannot be read, and the sync may repair those.
    let ignored = match scan_all_entries(workspace, selection) {
        Ok((scan, unversioned)) => {
            let failed = scan.failures.iter().map(|failure| &failure.path);
            let keys = unversioned.ignored.iter().chain(failed).map(|path| fold_path(path));
            Selection::from_iter(keys).intersect(selection)
        }
        Err(_) => selection.clone(),
    };
    let mut update = Update::default();
    workspace.state.change_setting(&mut update, setting::PROTECTED_PATHS, |protected| {
        *protected = protected.add_keys(ignored.list_roots().map(String::from))
    })?;
    workspace.state.commit_update(update)
}

/// Replaces the selected part of `setting::PROTECTED_PATHS` with `keys`.
fn limit_protection(
    workspace: &mut Workspace,
    selection: &Selection,
    keys: Vec<String>,
) -> Result<()> {
    let mut update = Update::default();
    workspace.state.change_setting(&mut update, setting::PROTECTED_PATHS, |protected| {
        let others = protected.list_roots().filter(|key| !selection.contains(key));
        *protected = others.map(String::from).chain(keys).collect()
    })?;
    workspace.state.commit_update(update)
}

/// Gives the selected files the values of their versions, and removes those that have none and are
/// not protected. Returns whether that changed a file.
pub async fn discard_changes(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    protected: &Selection,
    report: &mut SyncReport,
) -> Result<bool> {
    // Only the ignore files of the target count.
    let (mut update, root) = (Update::default(), fold_path(workspace.prefix.as_str()));
    workspace.state.change_setting(&mut update, setting::RETAINED_IGNORE_FILES, |files| {
        files.retain(|file| !selection.contains(file.prefix[root.len()..].trim_end_matches('/')))
    })?;
    workspace.state.commit_update(update)?;
    let changed_keys = list_changed_additions(workspace, selection)?;
    forget_additions(workspace, &changed_keys)?;
    let (mut scan, mut unversioned) = scan_all_entries(workspace, selection)?;
    let added_files = list_added_files(&workspace.state)?;
    let is_kept = |candidate: &mut Candidate| {
        let Candidate { key, file, location, .. } = &*candidate;
        let is_untracked = location.is_some() && !file.is_tracked() && !is_marker(key);
        is_untracked
            && protected.contains(key)
            && !has_added_content(workspace, &added_files, candidate)
    };
    let mut kept_paths =
        Vec::from_iter(scan.candidates.extract_if(.., is_kept).map(|kept| kept.file.path));
    // An unreadable directory may have more of them.
    let unread = Selection::from_iter(scan.failures.iter().map(|failure| fold_path(&failure.path)));
    let mut inspected = SaveReport { failures: scan.failures, ..SaveReport::default() };
    let mut update = Update::default();
    let mut unsaved =
        find_unsaved_files(workspace, scan.candidates, None, &mut update, &mut inspected);
    report.add_differences(DifferenceKind::Busy, inspected.skipped);

    // An edited or missing ignore file must not expose the files that the saved one ignores.
    let changes_rules = |unsaved: &WorkingFile| {
        split_path(&unsaved.key).1 == IGNORE_FILE
            && unsaved.get_value() != unsaved.file.get_base_value()
    };
    let has_saved_rules = !unsaved.iter().any(changes_rules);
    if !has_saved_rules {
        unsaved.retain(changes_rules);
        unversioned.unsupported.clear();
    }
    // A change of case is undone only if the state has it.
    unsaved.iter().for_each(|unsaved| update.put_file(&unsaved.key, &unsaved.file));
    workspace.state.commit_update(update)?;
    let writes = unsaved.into_iter().map(|unsaved| {
        let target = create_reverted_state(&workspace.prefix, &unsaved.file);
        unsaved.create_write(target)
    });
    let plan = Plan { writes: writes.collect(), ..Plan::default() };
    let mut discarded = execute_plan(workspace, Some(depot), plan).await?;
    let mut colliding_keys = HashSet::new();
    if has_saved_rules && discarded.files.is_empty() {
        let mut locator = Locator::new(&*workspace.files);
        for failure in report.failures.iter().chain(&discarded.failures) {
            let key = fold_path(&failure.path);
            // After an error, `failure` stays in the report.
            let entries =
                list_colliding_files(workspace, &mut locator, selection, &key).unwrap_or_default();
            colliding_keys.extend((!entries.is_empty()).then_some(key));
            unversioned.unsupported.extend(entries);
        }
        unversioned.unsupported.sort();
        unversioned.unsupported.dedup();
    }
    for (directory, name) in unversioned.unsupported {
        let (path, kind) = (join_path(&directory, &name.to_string_lossy()), ChangeKind::Deleted);
        if protected.contains(&fold_path(&path)) {
            kept_paths.push(path);
        } else if let Err(error) = workspace.files.remove_entry(&directory, &name) {
            discarded.failures.push(Failure::new(&path, &error));
        } else {
            discarded.files.push(FileChange { path, kind, id: None, copied_from: None });
        }
    }
    // A kept file is named in place of the files that it collides with.
    kept_paths.sort();
    kept_paths.dedup();
    let kept = Selection::from_iter(kept_paths.iter().map(|path| fold_path(path)));
    let collides = |Failure { path, .. }: &Failure| {
        let key = fold_path(path);
        colliding_keys.contains(&key) && kept.intersects(&key)
    };
    report.failures.retain(|failure| !collides(failure));
    discarded.failures.retain(|failure| !collides(failure));
    let named = report.collect_named_paths();
    let is_new = |failure: &Failure| !named.contains(&failure.path);
    report.failures.extend(inspected.failures.into_iter().chain(discarded.failures).filter(is_new));
    let has_progress = !discarded.files.is_empty();
    if has_saved_rules && !has_progress {
        let mut keys = Vec::from_iter(kept_paths.iter().map(|path| fold_path(path)));
        keys.extend(protected.intersect(&unread).list_roots().map(String::from));
        limit_protection(workspace, selection, keys)?;
    }
    kept_paths.retain(|path| !named.contains(path));
    report.add_differences(DifferenceKind::Ignored, kept_paths);
    report.files.append(discarded.files);
    Ok(has_progress)
}

/// Deletes the files of the late writes in `report` whose former paths are in `selection`.
pub fn discard_late_writes(workspace: &Workspace, selection: &Selection, report: &mut SyncReport) {
    report.late_writes.retain(|LateWrite { path, file }| {
        let (directory, name) = split_path(file);
        !selection.contains(&fold_path(path))
            || workspace.files.remove_entry(directory, name.as_ref()).is_err()
    });
}
