//! `unshelve`, and `--shelf` of `clone` and `sync`: merging a shelf into the working files.
//!
//! The base is the shelf's parents. A working file keeps its own parent, and no state refers to the
//! shelf, so the result is ordinary unsaved work.

use std::collections::{HashMap, HashSet};

use deltastore_client::{Error, Result, Shelf, ShelvedFile, Version};
use deltastore_model::{Origin, fold_path};

use crate::commands::executor::commit_files;
use crate::commands::lost_versions::check_history;
use crate::commands::merge::{MergeOutcome, merge_into_workspace};
use crate::commands::observe::{load_constraints, observe_keys};
use crate::commands::pick::locate_files;
use crate::commands::save::submit::record_stored_save;
use crate::plan::WorkingFile;
use crate::plan::merge::sides::{FileSides, SavedFile, pair_files};
use crate::plan::merge::{MergeOptions, PickPolicy};
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::report::{DifferenceKind, SyncReport, UnshelveReport};
use crate::selection::Selection;
use crate::state::file::{Base, FileState, FileValue, Relation, Source};
use crate::workspace::Workspace;

#[derive(Clone, Copy, Debug, Default)]
pub struct UnshelveOptions {
    pub policy: PickPolicy,
    /// Changes lockable files without their locks, and pinned files too, as for a review or a build.
    pub skips_locks: bool,
}

/// Returns each selected file of `files` in the shelf's parents and in the shelf. A rename is
/// selected by either of its paths.
fn pair_sides(prefix: &Prefix, files: &[&ShelvedFile], selection: &Selection) -> Vec<FileSides> {
    let convert_version = |version: &Version| {
        let (path, stored_path) =
            (prefix.get_relative_path(&version.path), version.get_stored_path());
        SavedFile::new(path, stored_path.clone(), Base::from_version(version))
    };
    let base = files.iter().filter_map(|file| convert_version(file.base.as_ref()?));
    let theirs = files.iter().filter_map(|file| convert_version(&file.version));
    let mut sides = pair_files(base.collect(), theirs.collect());
    sides.retain(|FileSides { base, theirs, .. }| {
        base.iter().chain(theirs).any(|saved| selection.contains(saved.get_key()))
    });
    sides
}

/// Returns the working file of each of `files` that has the shelved value.
fn list_applied_files<'a>(
    workspace: &Workspace,
    files: impl Iterator<Item = &'a ShelvedFile>,
) -> Result<Vec<(&'a ShelvedFile, WorkingFile)>> {
    let (files, keys): (Vec<_>, Vec<_>) =
        files.map(|file| (file, workspace.prefix.get_key(&file.version.path))).unzip();
    let pairs = files.into_iter().zip(observe_keys(workspace, keys.iter().map(String::as_str))?);
    Ok(pairs.filter(|(f, w)| w.get_value() == FileValue::from_version(&f.version)).collect())
}

/// Gives the copied and restored ones of `files` their sources. The merge records those of renames.
fn record_sources(workspace: &mut Workspace, files: &[&ShelvedFile]) -> Result<()> {
    let copies = files.iter().copied().filter(|ShelvedFile { version, source, .. }| {
        version.origin != Some(Origin::Rename)
            && source.as_ref().is_some_and(|source| !version.parents.contains(&source.id))
    });
    let add_source = |(shelved, working): (&ShelvedFile, WorkingFile)| {
        let version = shelved.source.as_ref().filter(|_| working.has_unsaved_work())?;
        let relation = match shelved.version.origin {
            Some(Origin::Copy) => Relation::Copy,
            _ => Relation::SameFile,
        };
        let source = Source::new(version.path.clone(), Base::from_version(version))?;
        let source_mode = working.get_value().map(|value| value.mode);
        let WorkingFile { key, file, .. } = Some(working).filter(|w| w.file.source.is_none())?;
        Some((key, FileState { source: Some(Source { relation, ..source }), source_mode, ..file }))
    };
    let copies = list_applied_files(workspace, copies)?;
    let states = Vec::from_iter(copies.into_iter().filter_map(add_source));
    if states.is_empty() { Ok(()) } else { commit_files(workspace, states) }
}

async fn merge_shelf(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    (shelf, files): (&Shelf, &[&ShelvedFile]),
    selection: &Selection,
    UnshelveOptions { policy, skips_locks }: UnshelveOptions,
) -> Result<UnshelveReport> {
    depot.cluster.keep_signatures();
    let mut sides = pair_sides(&workspace.prefix, files, selection);
    let mut constraints = load_constraints(workspace)?;
    if skips_locks {
        constraints.pins = Default::default();
    }
    let bases = sides.iter().flat_map(|file| &file.base);
    let start_ids = HashMap::from_iter(bases.map(|base| (base.get_key().into(), base.source.id)));
    let start_ids = Some(&start_ids).filter(|_| !skips_locks);
    locate_files(workspace, [depot, depot], &constraints, &mut sides, start_ids).await?;
    let options = MergeOptions { policy, skips_locks, ..MergeOptions::default() };
    let MergeOutcome { conflicts, unmergeable, edit } =
        merge_into_workspace(workspace, depot, &constraints, sides, options).await?;
    if unmergeable.is_empty() {
        record_sources(workspace, files)?;
    }
    let (has_other_files, shelf) = (shelf.has_other_files, shelf.summary.clone());
    Ok(UnshelveReport { shelf, has_other_files, conflicts, unmergeable, edit })
}

/// Fails unless `shelf`, which was fetched with `prefix`, can be applied in a workspace of that prefix.
pub fn check_shelf(shelf: &Shelf, prefix: &str) -> Result<()> {
    let problem = match (shelf.is_partial, shelf.files.is_empty()) {
        (true, _) => "has files that the token may not read",
        (false, true) => "has no file",
        (false, false) => return Ok(()),
    };
    let name = &shelf.summary.name;
    Err(Error::Workspace(format!(
        "shelf={name:?} {problem} under prefix={prefix:?}, so nothing was changed; see `deltastore \
         shelf show {}`",
        crate::paths::quote_argument(name)
    )))
}

/// Merges the selected files of `shelf`, which was fetched with the workspace's prefix, into the
/// working files.
pub async fn unshelve_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    shelf: &Shelf,
    selection: &Selection,
    options: UnshelveOptions,
) -> Result<UnshelveReport> {
    check_shelf(shelf, workspace.get_prefix())?;
    let files = Vec::from_iter(&shelf.files);
    let keys = Vec::from_iter(files.iter().map(|f| workspace.prefix.get_key(&f.version.path)));
    if let Some(path) = selection.list_unmatched(keys.iter()).first() {
        let name = &shelf.summary.name;
        return Err(Error::Workspace(format!("path={path:?} matches no file of shelf={name:?}")));
    }
    record_stored_save(workspace, Some(depot)).await?;
    check_history(workspace, depot).await?;
    merge_shelf(workspace, depot, (shelf, &files), selection, options).await
}

/// Merges the included files of `shelf` into the tree of the sync that gave `report`, without locks.
pub async fn add_shelf_to_sync(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    shelf: &Shelf,
    selection: &Selection,
    report: &mut SyncReport,
) -> Result<()> {
    let included = workspace.state.get_included()?;
    let mut files = Vec::from_iter(&shelf.files);
    files.retain(|file| included.contains(&workspace.prefix.get_key(&file.version.path)));
    let options = UnshelveOptions { policy: PickPolicy::Report, skips_locks: true };
    let outcome = merge_shelf(workspace, depot, (shelf, &files), selection, options).await?;
    report.shelf = Some(Box::new(outcome));
    if !report.differences.is_empty() {
        // An earlier run of this command has left them.
        let applied = list_applied_files(workspace, files.into_iter())?;
        let keys = HashSet::<_>::from_iter(applied.into_iter().map(|(_, working)| working.key));
        report.differences.retain(|difference| {
            use DifferenceKind::{Missing, Modified, Untracked};
            !matches!(difference.kind, Modified | Missing | Untracked)
                || !keys.contains(&fold_path(&difference.path))
        });
    }
    Ok(())
}
