//! Bringing the difference of two saved trees into the working files, as unsaved work.
//!
//! All files are planned before any is written, so a refusal leaves the workspace as it was.

use std::collections::BTreeSet;

use bytes::Bytes;
use deltastore_client::{Error, Result, Version, ignore_error};
use deltastore_model::{ErrorCode, fold_path};

use crate::commands::executor::execute_edit;
use crate::commands::observe::{observe_files, observe_keys};
use crate::commands::restore::spellings::list_added_spellings;
use crate::commands::transfer::respell_paths;
use crate::paths::{list_directories, quote_argument};
use crate::plan::constraints::{Constraints, check_included, check_unpinned};
use crate::plan::merge::sides::{FileSides, SavedFile};
use crate::plan::merge::{MergeOptions, MergePlan, WorkingMerge};
use crate::plan::restore::keep_directory_spellings;
use crate::plan::text::{MergedText, merge_texts};
use crate::plan::{Plan, WorkingFile, Write, WriteSource};
use crate::remote::depot::Depot;
use crate::remote::map_concurrently;
use crate::report::EditReport;
use crate::selection::Selection;
use crate::state::file::Source;
use crate::workspace::Workspace;

#[derive(Default)]
pub struct MergeOutcome {
    /// The written files that have conflict markers.
    pub conflicts: Vec<String>,
    /// The files that cannot be merged. If there are any, no file was written.
    pub unmergeable: Vec<String>,
    pub edit: EditReport,
}

/// Returns the `neighbors` of `WorkingMerge::new`.
fn observe_neighbors(workspace: &Workspace, files: &[FileSides]) -> Result<Vec<WorkingFile>> {
    let arrivals = files.iter().filter_map(|FileSides { ours, theirs, .. }| {
        theirs.as_ref().filter(|new| ours.as_ref().is_none_or(|ours| ours.key != new.get_key()))
    });
    let keys = BTreeSet::from_iter(arrivals.map(SavedFile::get_key));
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let selection: Selection = keys.iter().map(|&key| key.to_owned()).collect();
    let mut below = workspace.state.list_files(&selection, |summary| summary.is_tracked)?;
    below.retain(|(key, _)| !keys.contains(&**key));
    let above = keys.iter().flat_map(|key| list_directories(key));
    let mut neighbors = observe_keys(workspace, &keys | &above.collect())?;
    neighbors.extend(observe_files(workspace, below)?);
    Ok(neighbors)
}

/// Returns the content of `file`, or `None` if it is not text or is purged.
pub async fn read_saved_text(depot: &Depot<'_>, file: &SavedFile) -> Result<Option<Bytes>> {
    if let Some(text) = &file.text {
        return Ok(Some(Bytes::copy_from_slice(text)));
    }
    let text = depot.read_text(&file.source.to_reference()).await;
    ignore_error(text, ErrorCode::Purged).map(Option::flatten)
}

/// Applies the edit from `base` to `theirs` to the version `ours`. Returns `None` unless all are text.
pub async fn merge_versions(
    depot: &Depot<'_>,
    file: &FileSides,
    ours: &Source,
) -> Result<Option<MergedText>> {
    let (Some(base), Some(theirs)) = (&file.base, &file.theirs) else { return Ok(None) };
    let Some(base) = read_saved_text(depot, base).await? else { return Ok(None) };
    let ours = ours.to_reference();
    let (ours, theirs) =
        futures::try_join!(depot.read_text(&ours), read_saved_text(depot, theirs))?;
    Ok(ours.zip(theirs).map(|(ours, theirs)| merge_texts(&base, &ours, &theirs)))
}

/// Merges `files`, and returns what that would do. It changes nothing.
pub async fn plan_merge(
    workspace: &Workspace,
    depot: &Depot<'_>,
    constraints: &Constraints,
    files: Vec<FileSides>,
    options: MergeOptions,
) -> Result<MergePlan> {
    let neighbors = observe_neighbors(workspace, &files)?;
    let mut merge = WorkingMerge::new(files, neighbors, options);
    let merge_text = async |(index, file, ours): (usize, &FileSides, Source)| {
        Ok(merge_versions(depot, file, &ours).await?.map(|text| (index, text)))
    };
    let texts = map_concurrently(merge.list_text_conflicts(constraints), merge_text).await?;
    texts.into_iter().flatten().for_each(|(index, text)| merge.set_text(index, text));
    merge.create_plan(&constraints.prefix)
}

/// Executes `plan` under the locks that it needs, and gives the names their new case.
pub async fn execute_merge(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    mut plan: Plan,
    mut added_paths: Vec<String>,
) -> Result<EditReport> {
    let mut respelled_paths = plan.respelled_paths.clone();
    keep_directory_spellings(&workspace.state, &mut plan)?;
    let mut report = execute_edit(workspace, Some(depot), plan).await?;
    let failed_keys = BTreeSet::from_iter(report.failures.iter().map(|f| fold_path(&f.path)));
    added_paths.retain(|path| !failed_keys.contains(&fold_path(path)));
    respelled_paths.extend(list_added_spellings(&workspace.state, &added_paths)?);
    respell_paths(workspace, depot, respelled_paths, &mut report).await;
    Ok(report)
}

/// Fails if a head of `working` is purged, so that no sync can bring the file up to date.
pub async fn check_unpurged(depot: &Depot<'_>, working: &WorkingFile) -> Result<()> {
    let heads = depot.cluster.get_heads(&depot.prefix.get_key_path(&working.key)?).await;
    match ignore_error(heads, ErrorCode::NotFound)?.iter().flatten().find(|head| head.purged) {
        None => Ok(()),
        Some(Version { id, path, .. }) => Err(Error::Workspace(format!(
            "the head of path={path:?} is purged; replace it with `deltastore put FILE {} --parent \
             {id}`, and run `deltastore sync` first",
            quote_argument(path.as_str())
        ))),
    }
}

/// Refuses a file that is unsaved, open, pinned or not included.
pub fn check_affected_files(constraints: &Constraints, files: &[WorkingFile]) -> Result<()> {
    for working @ WorkingFile { key, file, .. } in files {
        check_included(&constraints.included, key, &file.path)?;
        check_unpinned(&constraints.prefix, &constraints.pins, [key.as_str()].into_iter())?;
        if working.get_value() != file.get_base_value()
            || (file.is_open && !constraints.locks.holds_exclusive(key))
        {
            return Err(working.create_unsaved_error());
        }
    }
    Ok(())
}

/// Refuses to replace the working file of `write` if it may be the last copy of its content.
pub async fn check_replaced_file(depot: &Depot<'_>, write: &Write) -> Result<()> {
    match depot.is_history_unconfirmed.get() {
        true => depot.check_stored(&write.key, &write.file).await,
        false => depot.check_content(&write.file).await,
    }
}

pub async fn check_replaced_files(depot: &Depot<'_>, plan: &Plan) -> Result<()> {
    let replaced = plan.writes.iter().filter(|write| write.local.is_some());
    map_concurrently(replaced, async |write| check_replaced_file(depot, write).await)
        .await
        .map(drop)
}

/// Applies the changes from `base` to `theirs` of `files` to the working tree. It refuses to change a file
/// that is unsaved, open, pinned or not included.
pub async fn merge_into_workspace(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    constraints: &Constraints,
    files: Vec<FileSides>,
    options: MergeOptions,
) -> Result<MergeOutcome> {
    let plan = plan_merge(workspace, depot, constraints, files, options).await?;
    apply_merge(workspace, depot, constraints, plan).await
}

/// The part of `merge_into_workspace` after `plan_merge`.
pub async fn apply_merge(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    constraints: &Constraints,
    MergePlan { plan, added_paths, unmergeable, affected, .. }: MergePlan,
) -> Result<MergeOutcome> {
    check_affected_files(constraints, &affected)?;
    if !unmergeable.is_empty() {
        return Ok(MergeOutcome { unmergeable, ..MergeOutcome::default() });
    }
    check_replaced_files(depot, &plan).await?;
    let has_conflicts =
        |write: &&Write| matches!(&write.source, WriteSource::Text(text) if text.has_conflicts);
    let conflicts =
        plan.writes.iter().filter(has_conflicts).map(|write| write.target.path.clone()).collect();
    let edit = execute_merge(workspace, depot, plan, added_paths).await?;
    Ok(MergeOutcome { conflicts, unmergeable, edit })
}
