//! The unsaved work that remains after a sync has written its target: naming it, or discarding it.

use std::collections::HashSet;

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::commands::executor::execute_plan;
use crate::commands::observe::find_unsaved_files;
use crate::commands::status::collect_status;
use crate::names::IGNORE_FILE;
use crate::paths::split_path;
use crate::plan::restore::create_reverted_state;
use crate::plan::{Plan, WorkingFile};
use crate::remote::depot::Depot;
use crate::report::{ChangeKind, Difference, DifferenceKind, Failure, SaveReport, SyncReport};
use crate::selection::Selection;
use crate::state::Update;
use crate::working_copy::scan::scan_files;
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
pub fn report_local_changes(
    workspace: &mut Workspace,
    selection: &Selection,
    report: &mut SyncReport,
) -> Result<()> {
    let status = collect_status(workspace, selection)?;
    let named = report.collect_named_paths();
    for change in status.files.into_iter().filter(|change| !named.contains(&change.path)) {
        let kind = match change.kind {
            ChangeKind::Added => DifferenceKind::Untracked,
            ChangeKind::Modified => DifferenceKind::Modified,
            ChangeKind::Deleted => DifferenceKind::Missing,
        };
        report.differences.push(Difference { path: change.path, kind });
    }
    report.failures.extend(status.failures.into_iter().filter(|f| !named.contains(&f.path)));
    Ok(())
}

/// Gives the selected files the values of their versions, and removes those that have none.
/// Returns whether that changed a file for the first time.
pub async fn discard_changes(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,

    report: &mut SyncReport,
) -> Result<bool> {
    let (mut update, scan) = (Update::default(), scan_files(workspace, selection)?);
    let mut inspected = SaveReport { failures: scan.failures, ..SaveReport::default() };
    let mut unsaved =
        find_unsaved_files(workspace, scan.candidates, None, &mut update, &mut inspected);
    report.add_differences(DifferenceKind::Busy, inspected.skipped);

    // An edited or missing ignore file must not expose the files that the saved one ignores.
    let is_ignore_file = |unsaved: &WorkingFile| split_path(&unsaved.key).1 == IGNORE_FILE;
    if unsaved.iter().any(is_ignore_file) {
        unsaved.retain(is_ignore_file);
    }
    // A change of case is undone only if the state has it.
    unsaved.iter().for_each(|unsaved| update.put_file(&unsaved.key, &unsaved.file));
    workspace.state.commit_update(update)?;
    let writes = unsaved.into_iter().map(|unsaved| {
        let target = create_reverted_state(&workspace.prefix, &unsaved.file);
        unsaved.create_write(target)
    });
    let plan = Plan { writes: writes.collect(), ..Plan::default() };
    let discarded = execute_plan(workspace, Some(depot), plan).await?;
    let named = report.collect_named_paths();
    let is_new = |failure: &Failure| !named.contains(&failure.path);
    report.failures.extend(inspected.failures.into_iter().chain(discarded.failures).filter(is_new));
    let written: HashSet<_> = report.files.iter().map(|file| &file.path).collect();
    let has_progress = discarded.files.iter().any(|file| !written.contains(&file.path));
    report.files.extend(discarded.files);
    Ok(has_progress)
}
