//! `unshelve`, and `--shelf` of `clone` and `sync`: merging a shelf into the working files.
//!
//! The base is the shelf's parents. A working file keeps its own parent, and no state refers to the
//! shelf, so the result is ordinary unsaved work.

use std::collections::{BTreeMap, HashMap, HashSet};

use deltastore_client::{ChangeSelector, Error, Result, Shelf, ShelvedFile, Version};
use deltastore_model::{Origin, fold_path};

use crate::commands::executor::commit_files;
use crate::commands::gate::{Command, admit_command};
use crate::commands::lost_versions::check_history;
use crate::commands::merge::{
    MergeOutcome, apply_merge, check_affected_files, plan_merge, read_saved_text,
};
use crate::commands::observe::{
    expand_selection, load_constraints, observe_files, observe_keys, observe_path,
};
use crate::commands::pick::{SyncCheck, locate_files};
use crate::commands::resolve::conflicts::{record_shown_files, withdraw_shown_files};
use crate::commands::restore::revert_files;
use crate::commands::sync::target::{SyncTarget, TargetRequest, fetch_target};
use crate::plan::merge::sides::{FileSides, SavedFile, pair_files};
use crate::plan::merge::{MergeOptions, PickPolicy};
use crate::plan::{Plan, WorkingFile, Write, WriteSource};
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::map_concurrently;
use crate::report::{DifferenceKind, SyncReport, UnshelveReport};
use crate::selection::Selection;
use crate::state::file::{Base, FileState, FileValue, Relation, Source};
use crate::state::pins::Pin;
use crate::state::{Update, setting};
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

/// Adds to `sides` the selected deletions among `files` whose parents a damaged backup has lost. An empty
/// file stands for such a parent, so that any content conflicts.
fn add_deletions_without_base(
    workspace: &Workspace,
    files: &[&ShelvedFile],
    selection: &Selection,
    sides: &mut Vec<FileSides>,
) -> Result<()> {
    let deletions = files.iter().filter(|file| file.version.deleted && file.base.is_none());
    for ShelvedFile { version, .. } in deletions {
        let working = observe_path(workspace, workspace.prefix.get_relative_path(&version.path))?;
        let is_located = sides.iter().flat_map(|file| &file.ours).any(|o| o.key == working.key);
        if working.local.is_some() && selection.contains(&working.key) && !is_located {
            let value = Some(FileValue::create_empty());
            let base = Base { value, ..Base::from_version(version) };
            let base = SavedFile::new(&working.file.path, version.path.clone(), base);
            sides.push(FileSides { base, ours: Some(working), theirs: None });
        }
    }
    Ok(())
}

/// Returns the working file of each of `files` that has the shelved value.
fn list_applied_files<'a>(
    workspace: &Workspace,
    files: impl Iterator<Item = &'a ShelvedFile>,
) -> Result<Vec<(&'a ShelvedFile, WorkingFile)>> {
    let files = Vec::from_iter(files);
    let find_state = |file: &&ShelvedFile| {
        let path = workspace.prefix.get_relative_path(&file.version.path);
        let key = fold_path(path);
        workspace.state.find_file(&key, path).map(|state| (key, state))
    };
    let states = files.iter().map(find_state).collect::<Result<_>>()?;
    let pairs = files.into_iter().zip(observe_files(workspace, states)?);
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

/// Returns the keys of the chains and swaps of renames among `sides`, whose working files are located.
fn list_chain_keys(sides: &[FileSides]) -> HashSet<String> {
    fn list_keys(FileSides { ours, theirs, .. }: &FileSides) -> [Option<&str>; 2] {
        [ours.as_ref().map(|ours| &*ours.key), theirs.as_ref().map(SavedFile::get_key)]
    }
    let moving = sides.iter().filter(|file| file.is_renamed() || file.base.is_none());
    let moves = Vec::from_iter(moving.map(list_keys).filter(|[old, new]| old != new));
    let [old_keys, new_keys] =
        [0, 1].map(|index| HashSet::<_>::from_iter(moves.iter().filter_map(|keys| keys[index])));
    let is_reused = |key: &&str| old_keys.contains(key) && new_keys.contains(key);
    let chained = moves.iter().filter(|keys| keys.iter().flatten().any(is_reused));
    chained.flatten().flatten().map(|key| key.to_string()).collect()
}

/// Records the values that `plan` gives the paths `chain_keys`.
fn record_chains(
    workspace: &mut Workspace,
    name: &str,
    chain_keys: &HashSet<String>,
    plan: &Plan,
) -> Result<()> {
    let writes = plan.writes.iter().filter(|write| chain_keys.contains(&write.key));
    let values = BTreeMap::from_iter(writes.map(|write| (write.key.clone(), write.value)));
    let mut update = Update::default();
    if !values.is_empty() {
        update.put_setting(setting::PENDING_UNSHELVE, &(name.into(), values));
    }
    workspace.state.commit_update(update)
}

/// Reverts the chains and swaps of renames that an interrupted run for the shelf `name` has written, since no
/// merge can tell which file such a path has. It drops only the values that this run has recorded.
async fn revert_partial_chains(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    name: &str,
) -> Result<()> {
    let (pending_name, values) = workspace.state.get_or_default(setting::PENDING_UNSHELVE)?;
    let mut files = observe_keys(workspace, values.keys().map(String::as_str))?;
    files.retain(WorkingFile::has_unsaved_work);
    if pending_name != name
        || files.is_empty()
        || files.iter().any(|working| working.get_value() != values[&working.key])
    {
        return Ok(());
    }
    let chains = Selection::from_iter(values.into_keys());
    // `revert` would also select the files below a path, and the other path of any rename.
    for WorkingFile { key, .. } in &files {
        if !workspace.state.list_keys(&format!("{key}/"))?.is_empty() {
            return Ok(());
        }
    }
    let unsaved = Selection::from_iter(files.into_iter().map(|working| working.key));
    let reverted = expand_selection(workspace, &unsaved)?;
    if reverted.list_roots().all(|key| chains.names_path(key)) {
        revert_files(workspace, depot, &unsaved).await?;
    }
    Ok(())
}

/// Returns the shelved files among `sides` that an editor may hold, because a command has replaced their bases in
/// this workspace. The keys are those of their merges.
fn list_replaced_files(
    workspace: &Workspace,
    sides: &[FileSides],
) -> Result<HashMap<String, SavedFile>> {
    let mut files = HashMap::new();
    for file in sides {
        if let FileSides { base: Some(base), ours: Some(ours), theirs: Some(theirs) } = file
            && ours.get_value() != Some(base.value)
            && workspace
                .state
                .get_replacement(&ours.key, &ours.file)?
                .may_have_replaced(base.value.content)
        {
            let key = if file.is_renamed() { theirs.get_key() } else { &ours.key };
            files.insert(key.to_owned(), theirs.clone());
        }
    }
    Ok(files)
}

/// Gives each merged text of `plan` its input among `files`, which is a result of `list_replaced_files`.
async fn add_merge_inputs(
    depot: &Depot<'_>,
    files: &HashMap<String, SavedFile>,
    plan: &mut Plan,
) -> Result<()> {
    let merges =
        plan.writes.iter_mut().filter(|write| matches!(write.source, WriteSource::Text(_)));
    let merges = merges.filter_map(|write| Some((files.get(&write.key)?, write)));
    let add_input = async |(file, write): (&SavedFile, &mut Write)| {
        write.merge_input = read_saved_text(depot, file).await?.map(|text| text[..].into());
        Ok(())
    };
    map_concurrently(merges, add_input).await.map(drop)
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
    revert_partial_chains(workspace, depot, &shelf.summary.name).await?;
    let mut constraints = load_constraints(workspace)?;
    if skips_locks {
        constraints.pins = Default::default();
    }
    let bases = sides.iter().flat_map(|file| &file.base);
    let start_ids = HashMap::from_iter(bases.map(|base| (base.get_key().into(), base.source.id)));
    // A workspace at the shelf's bases gets the shelved files exactly.
    let sync_check = SyncCheck { start_ids, allows_outdated_start: true };
    let sync_check = Some(&sync_check).filter(|_| !skips_locks);
    locate_files(workspace, [depot, depot], &constraints, &mut sides, sync_check).await?;
    add_deletions_without_base(workspace, files, selection, &mut sides)?;
    let options = MergeOptions { policy, skips_locks, ..MergeOptions::default() };
    let chain_keys = list_chain_keys(&sides);
    let replaced_files = list_replaced_files(workspace, &sides)?;
    let mut plan = plan_merge(workspace, depot, &constraints, sides, options).await?;
    add_merge_inputs(depot, &replaced_files, &mut plan.plan).await?;
    // A refused plan writes nothing, so its values may be the user's work.
    check_affected_files(&constraints, &plan.affected)?;
    record_chains(workspace, &shelf.summary.name, &chain_keys, &plan.plan)?;
    let MergeOutcome { conflicts, unmergeable, edit } =
        apply_merge(workspace, depot, &constraints, plan).await?;
    if unmergeable.is_empty() {
        record_sources(workspace, files)?;
    }
    if edit.failures.is_empty() && !chain_keys.is_empty() {
        let mut update = Update::default();
        update.remove_setting(setting::PENDING_UNSHELVE);
        workspace.state.commit_update(update)?;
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
    admit_command(workspace, Some(depot), Command::Modify).await?;
    check_history(workspace, depot).await?;
    merge_shelf(workspace, depot, (shelf, &files), selection, options).await
}

/// Fails if one of `files` is renamed from a path that is not included, and that has other edits in the
/// tree of `pin`. As an addition, it would lack them.
async fn check_excluded_sources(
    workspace: &Workspace,
    depot: &Depot<'_>,
    files: &[&ShelvedFile],
    (selection, pin): (&Selection, Option<&Pin>),
) -> Result<()> {
    let (prefix, included) = (&workspace.prefix, workspace.state.get_included()?);
    let renamed = files.iter().filter(|ShelvedFile { version, .. }| {
        version.origin == Some(Origin::Rename) && selection.contains(&prefix.get_key(&version.path))
    });
    let sources = renamed.filter_map(|file| file.source.as_ref());
    let sources = sources.filter_map(|source| Some((prefix.find_key(&source.path)?, source)));
    let sources = BTreeMap::from_iter(sources.filter(|(key, _)| !included.contains(key)));
    if sources.is_empty() {
        return Ok(());
    }
    let target = &match pin {
        Some(Pin::Tag(name)) => SyncTarget::Tag(name.clone()),
        Some(Pin::Change(number)) => SyncTarget::Change(ChangeSelector::Number(*number)),
        None => SyncTarget::Heads,
    };
    let keys = &Selection::from_iter(sources.keys().cloned());
    let request = TargetRequest { selection: keys, included: keys, target, needs_all_files: true };
    let heads = fetch_target(&workspace.state, depot, &request).await?.heads;
    for (key, source) in sources {
        let value = FileValue::from_version(source);
        if heads.get(&key).is_none_or(|heads| heads.iter().any(|head| head.base.value != value)) {
            return Err(Error::NeedsDecision(format!(
                "the shelf was not applied, because it renames path={:?}, which has changed since \
                 and is not included; add its directory with --include",
                prefix.get_relative_path(&source.path)
            )));
        }
    }
    Ok(())
}

/// Merges the included files of `shelf` into the tree of the sync that gave `report`, without locks.
pub async fn add_shelf_to_sync(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    shelf: &Shelf,
    selection: &Selection,
    report: &mut SyncReport,
) -> Result<()> {
    // After an error, nobody prints `report`.
    let shown = [&report.conflicts[..], &report.unsaved, &report.open].concat();
    withdraw_shown_files(workspace, shown.iter())?;
    admit_command(workspace, Some(depot), Command::Modify).await?;
    let included = workspace.state.get_included()?;
    let mut files = Vec::from_iter(&shelf.files);
    files.retain(|file| included.contains(&workspace.prefix.get_key(&file.version.path)));
    check_excluded_sources(workspace, depot, &files, (selection, report.pin.as_ref())).await?;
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
    record_shown_files(workspace, shown.iter())
}
