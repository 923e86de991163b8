//! A merge of branches between its writes and its save: resolving, abandoning and recording it.
//!
//! The record makes the source's tree the base of the next merge, so whatever the save lacks is never
//! offered again. A save therefore has all of the merge, or is refused.

use std::collections::HashSet;

use deltastore_client::{BranchPoint, Error, Result, SavedVersion, ignore_error};
use deltastore_model::api::{DepotPosition, MergeRequest};
use deltastore_model::{ErrorCode, fold_path};

use crate::commands::branch_merge::decisions::{create_sides, decide_overlaps};
use crate::commands::gate::{Command, admit_command, refuse_partial_merge};
use crate::commands::merge::{execute_merge, plan_merge};
use crate::commands::observe::{
    find_unsaved_renames, list_undecided_paths, load_constraints, observe_keys,
};
use crate::commands::resolve::ResolveOptions;
use crate::commands::restore::revert_files;
use crate::names::is_marker;
use crate::paths::{quote_argument, split_path};
use crate::plan::WorkingFile;
use crate::plan::constraints::{check_included, check_unpinned};
use crate::plan::merge::{MergeOptions, MergePlan, PickPolicy};
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::limit_wait;
use crate::report::{
    EditReport, MergeConflict, MergeConflictKind, MergeReport, MergeSummary, SaveReport, SyncReport,
};
use crate::selection::Selection;
use crate::state::file::has_content;
use crate::state::pending::PendingEntry;
use crate::state::pending_merge::{MergedPath, OpenConflict, PendingMerge};
use crate::state::setting;
use crate::working_copy::locator::Locator;
use crate::workspace::Workspace;

/// A change needs an entry, so a merge that alters no file deletes a path with this start, which never
/// existed. That cannot conflict with anyone's edit or lock.
const PLACEHOLDER_PREFIX: &str = ".deltastoremerge-";

pub fn summarize_merge(merge: &PendingMerge) -> MergeSummary {
    let reverted = merge.files.values().filter(|file| file.is_reverted).map(|file| MergeConflict {
        path: file.path.clone(),
        kind: MergeConflictKind::Reverted,
        source_path: None,
    });
    let open = merge.conflicts.iter().map(|conflict| conflict.description.clone());
    let mut conflicts = Vec::from_iter(open.chain(reverted));
    conflicts.sort_by(|left, right| left.path.cmp(&right.path));
    let MergeRequest { source, number, .. } = &merge.request;
    MergeSummary { source: source.clone(), source_number: *number, conflicts }
}

/// Returns the pending merge, without the overlaps whose conflict markers are gone.
pub fn describe_pending_merge(workspace: &Workspace) -> Result<Option<MergeSummary>> {
    let Some(mut merge) = workspace.state.get_setting(setting::PENDING_MERGE)? else {
        return Ok(None);
    };
    let is_overlap =
        |conflict: &OpenConflict| conflict.description.kind == MergeConflictKind::Overlap;
    let keys =
        merge.conflicts.iter().filter(|c| is_overlap(c)).filter_map(|c| c.our_key.as_deref());
    let undecided = list_undecided_paths(workspace, &observe_keys(workspace, keys)?)?;
    let undecided = HashSet::<_>::from_iter(undecided.iter().map(|path| fold_path(path)));
    merge
        .conflicts
        .retain(|c| !is_overlap(c) || undecided.contains(&fold_path(&c.description.path)));
    Ok(Some(summarize_merge(&merge)))
}

fn format_command(request: &MergeRequest) -> String {
    format!("`deltastore merge {}`", quote_argument(request.source.trim_end_matches('/')))
}

/// Stores `merge` with the results of the writes in `edit`.
pub fn finish_writes(
    workspace: &mut Workspace,
    merge: &mut PendingMerge,
    edit: &EditReport,
) -> Result<()> {
    for path in edit.failures.iter().map(|failure| &failure.path) {
        let failed = MergedPath { path: path.clone(), value: None, is_reverted: true };
        merge.files.entry(fold_path(path)).or_insert(failed).is_reverted = true;
    }
    merge.is_written = true;
    workspace.state.commit_merge(Some(merge))
}

fn observe_merged_files(workspace: &Workspace, merge: &PendingMerge) -> Result<Vec<WorkingFile>> {
    observe_keys(workspace, merge.files.keys().map(String::as_str))
}

/// Ends the pending merge if all of its files are reverted. An interrupted command may have marked them so
/// without writing them.
pub fn end_reverted_merge(workspace: &mut Workspace) -> Result<()> {
    let Some(merge) = workspace.state.get_setting(setting::PENDING_MERGE)? else { return Ok(()) };
    let is_reverted = merge.is_written
        && !merge.files.is_empty()
        && merge.files.values().all(|file| file.is_reverted)
        && observe_merged_files(workspace, &merge)
            .is_ok_and(|files| !files.iter().any(WorkingFile::has_unsaved_work));
    if is_reverted { workspace.state.commit_merge(None) } else { Ok(()) }
}

/// Reverts the files of the pending merge, with any later edits of them, and ends it.
pub async fn abort_merge(workspace: &mut Workspace, depot: &Depot<'_>) -> Result<SyncReport> {
    admit_command(workspace, Some(depot), Command::AbortMerge).await?;
    let Some(mut merge) = workspace.state.get_setting(setting::PENDING_MERGE)? else {
        return Err(Error::Workspace("this workspace has no unsaved merge".into()));
    };
    // No save records a merge whose reversal was interrupted.
    (merge.is_written, merge.has_decisions) = (false, false);
    workspace.state.commit_merge(Some(&merge))?;
    let mut files = observe_merged_files(workspace, &merge)?;
    files.retain(|working| working.file.is_tracked());
    let mut report = SyncReport::default();
    if !files.is_empty() {
        let selection = files.into_iter().map(|working| working.key).collect();
        report = revert_files(workspace, depot, &selection).await?;
    }
    if report.failures.is_empty() {
        workspace.state.commit_merge(None)?;
    }
    Ok(report)
}

/// Makes room for a merge of `source`. A pending one of it that was interrupted or partly reverted is
/// aborted, unless that would lose an edit or a decision.
pub async fn restart_merge(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    source: &Prefix,
    is_dry_run: bool,
) -> Result<()> {
    let Some(merge) = workspace.state.get_setting(setting::PENDING_MERGE)? else { return Ok(()) };
    let files = observe_merged_files(workspace, &merge)?;
    let results = || files.iter().zip(merge.files.values());
    let is_intact = merge.is_written
        && results().all(|(working, file)| !file.is_reverted && working.get_value() == file.value);
    let is_edited = results().any(|(working, file)| {
        working.get_value() != file.value && working.has_unsaved_work() && working.local.is_some()
    });
    let conflicting_keys =
        merge.conflicts.iter().filter_map(|conflict| conflict.our_key.as_deref());
    let conflicting =
        observe_keys(workspace, conflicting_keys.filter(|key| !merge.files.contains_key(*key)))?;
    let is_moved = find_unsaved_renames(workspace)?.iter().any(|(old_key, new_key)| {
        merge.files.contains_key(old_key) && !merge.files.contains_key(new_key)
    });
    let is_edited = is_edited
        || is_moved
        || merge.has_decisions
        || conflicting.iter().any(WorkingFile::has_unsaved_work);
    let is_repeated = fold_path(&merge.request.source) == fold_path(source.as_str());
    if is_repeated
        && !(is_intact || is_edited || is_dry_run)
        && abort_merge(workspace, depot).await?.failures.is_empty()
    {
        return Ok(());
    }
    Err(Error::NeedsDecision(format!(
        "this workspace has an unsaved merge of source={:?}, which `deltastore status` shows; run \
         `deltastore save` to finish it, or `deltastore merge --abort` to revert its files",
        merge.request.source
    )))
}

/// Decides the conflicts of the pending merge in `selection`. `options.take` is `ours` or `theirs`; without
/// it the working files stay. Returns `None` if the merge has no such conflict.
pub async fn resolve_merged_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    options: &ResolveOptions<'_>,
) -> Result<Option<MergeReport>> {
    // Otherwise `resolve_file` follows, which may repeat the pending save.
    if workspace.state.has_setting(setting::PENDING_MERGE) {
        admit_command(workspace, Some(depot), Command::ResolveMerge).await?;
    }
    let (side, is_forced, tool) = (options.take.as_deref(), options.is_forced, options.tool);
    let merge = workspace.state.get_setting(setting::PENDING_MERGE)?;
    let Some(mut merge) = merge.filter(|merge| merge.is_written) else { return Ok(None) };
    let source_paths = merge.conflicts.iter().filter_map(|c| c.description.source_path.as_deref());
    let mut occupied_keys = HashSet::<_>::from_iter(source_paths.map(fold_path));
    let mut locator = Locator::new(&*workspace.files);
    occupied_keys
        .retain(|key| selection.contains(key) && matches!(locator.find_file(key), Ok(Some(_))));
    let is_selected = |conflict: &mut OpenConflict| {
        let MergeConflict { path, source_path, kind } = &conflict.description;
        // A source's path that has another working file names that file, unless the path is the conflict.
        let is_path_conflict =
            matches!(kind, MergeConflictKind::Renamed | MergeConflictKind::Blocked);
        let source_key = source_path.as_deref().map(fold_path);
        let source_key = source_key.filter(|key| is_path_conflict || !occupied_keys.contains(key));
        source_key.into_iter().chain([fold_path(path)]).any(|key| selection.contains(&key))
    };
    let mut conflicts = Vec::from_iter(merge.conflicts.extract_if(.., is_selected));
    // Only its own path leaves a file without a conflict out of the merge.
    let has_conflict = |key| conflicts.iter().any(|c| c.our_key.as_deref() == Some(key));
    let keys = merge.files.keys().map(String::as_str).filter(|key| selection.contains(key));
    let keys = keys.filter(|key| selection.names_path(key) || has_conflict(key));
    let mut reverted = observe_keys(workspace, keys)?;
    reverted.retain(|working| !has_arrived(&merge.files[&working.key], working));
    if conflicts.is_empty() && reverted.is_empty() {
        return Ok(None);
    }
    let policy = match (side, reverted.first()) {
        (None | Some("ours"), _) => PickPolicy::Keep,
        (Some("theirs"), None) => PickPolicy::Take,
        (Some("theirs"), Some(working)) => {
            return Err(Error::NeedsDecision(format!(
                "path={:?} was reverted since the merge; run {} to merge it again",
                working.file.path,
                format_command(&merge.request)
            )));
        }
        (Some(side), _) => {
            let message =
                format!("take={side:?} must be `ours` or `theirs` in a merge of branches");
            return Err(Error::InvalidOptions(message));
        }
    };
    for working in reverted {
        merge.files.remove(&working.key);
    }
    for conflict in conflicts.extract_if(.., |_| side.is_none()) {
        use MergeConflictKind::{Blocked, Overlap, Renamed};
        // A conflict of paths hides the overlaps of the same file.
        let may_have_markers = matches!(conflict.description.kind, Overlap | Renamed | Blocked);
        if may_have_markers && !decide_overlaps(workspace, depot, &merge, &conflict, tool).await? {
            merge.conflicts.push(conflict);
        }
    }
    // A decision for the saved content is no reversal.
    let kept = observe_keys(
        workspace,
        merge.files.keys().map(String::as_str).filter(|key| selection.contains(key)),
    )?;
    for working in kept.iter().filter(|working| !working.has_unsaved_work()) {
        merge.files.entry(working.key.clone()).and_modify(|file| file.value = working.get_value());
    }
    merge.has_decisions = true;
    let files = conflicts.into_iter().map(|conflict| create_sides(workspace, conflict, policy));
    let options =
        MergeOptions { policy, is_replacement: policy == PickPolicy::Keep, ..Default::default() };
    let constraints = load_constraints(workspace)?;
    let MergePlan { plan, added_paths, .. } =
        plan_merge(workspace, depot, &constraints, files.collect::<Result<_>>()?, options).await?;
    for write in &plan.writes {
        let (key, file, local) = (write.key.clone(), write.file.clone(), write.local.clone());
        let working = WorkingFile { key, file, local };
        if !is_forced && merge.files.get(&write.key).is_none_or(|f| f.value != working.get_value())
        {
            working.check_replaceable(&constraints.locks)?;
        }
        let (path, value) = (write.target.path.clone(), write.value);
        merge.files.insert(working.key, MergedPath { path, value, is_reverted: false });
    }
    // The file of another conflict may have been in the way.
    let written_keys = HashSet::<_>::from_iter(plan.writes.iter().map(|write| &write.key));
    merge
        .conflicts
        .iter_mut()
        .for_each(|c| _ = c.our_key.take_if(|key| written_keys.contains(key)));
    // Until the writes have ended, the stored merge keeps the conflicts, so a repetition finds them.
    let edit = execute_merge(workspace, depot, plan, added_paths).await?;
    if edit.failures.is_empty() {
        finish_writes(workspace, &mut merge, &edit)?;
    }
    Ok(Some(MergeReport { summary: summarize_merge(&merge), is_up_to_date: false, edit }))
}

/// Returns whether `working` has the result `merged`, or an edit of it.
fn has_arrived(merged: &MergedPath, working: &WorkingFile) -> bool {
    !merged.is_reverted && (working.has_unsaved_work() || working.get_value() == merged.value)
}

/// Returns whether another merge into the destination up to `number` has replaced the base of `request`.
async fn is_overtaken(depot: &Depot<'_>, request: &MergeRequest, number: u64) -> Result<bool> {
    let source = BranchPoint { directory: request.source.clone(), number: request.number };
    let points = [source, BranchPoint { directory: request.destination.clone(), number }];
    let numbers = [request.destination_number.unwrap_or(number), number];
    if numbers[0] >= number {
        return Ok(false);
    }
    let graph = depot.cluster.load_merge_graph(&points).await?;
    Ok(!graph.has_same_bases(&points[0], &request.destination, numbers))
}

/// Returns a warning unless `request`, which `saved` has recorded, is known to have kept its base.
pub async fn describe_overtaken_merge(
    depot: &Depot<'_>,
    request: &MergeRequest,
    saved: &SavedVersion,
) -> Option<String> {
    let check_base = async {
        let number = match saved.number {
            Some(number) => number,
            None => {
                let change = saved.version.change.into();
                depot.cluster.get_position(&request.destination, change).await?.number
            }
        };
        is_overtaken(depot, request, number - 1).await
    };
    let cause = match limit_wait(check_base).await {
        Ok(false) => return None,
        Ok(true) => "someone has merged".into(),
        Err(error) => format!("the check has failed ({error}) whether someone has merged"),
    };
    Some(format!(
        "{cause} changes of source={:?} during this save, which can keep a change that the source has \
         undone; run `deltastore sync` and {} again",
        request.source,
        format_command(request)
    ))
}

/// Returns whether a restore has lost the tree on which `request` was decided. `current` is the present one.
async fn is_destination_lost(
    workspace: &Workspace,
    depot: &Depot<'_>,
    request: &MergeRequest,
    current: &DepotPosition,
) -> Result<bool> {
    // Release 0.4.0 does not record the digest.
    let known = workspace.state.get_setting(setting::MERGE_DESTINATION)?;
    match known.filter(|known| Some(known.number) == request.destination_number) {
        Some(known) if known.number < current.number => {
            let stored =
                depot.cluster.get_position(&request.destination, known.number.into()).await;
            Ok(ignore_error(stored, ErrorCode::NotFound)? != Some(known))
        }
        Some(known) => Ok(known != *current),
        None => Ok(request.destination_number > Some(current.number)),
    }
}

/// Fails if another merge into the destination has replaced the base of `request`, or a restore its
/// destination. Returns `request` for the present tree.
async fn confirm_bases(
    workspace: &Workspace,
    depot: &Depot<'_>,
    request: &MergeRequest,
) -> Result<MergeRequest> {
    let current = depot.cluster.get_current_position(&request.destination).await?;
    let cause = if is_destination_lost(workspace, depot, request, &current).await? {
        format!("a restore has lost changes of destination={:?}", request.destination)
    } else if is_overtaken(depot, request, current.number).await? {
        format!("someone has merged changes of source={:?}", request.source)
    } else {
        return Ok(MergeRequest { destination_number: Some(current.number), ..request.clone() });
    };
    Err(Error::NeedsDecision(format!(
        "nothing was saved, because {cause} since this merge; run `deltastore merge --abort`, \
         `deltastore sync` and {}",
        format_command(request)
    )))
}

/// Returns the merge that a save of `unsaved` records. If it adds a refusal to `report`, nothing may be
/// saved. A save of other files than those of the merge leaves it pending.
pub async fn check_pending_merge(
    workspace: &Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    unsaved: &[WorkingFile],
    report: &mut SaveReport,
) -> Result<Option<MergeRequest>> {
    let Some(merge) = workspace.state.get_setting(setting::PENDING_MERGE)? else { return Ok(None) };
    let command = format_command(&merge.request);
    if !selection.is_all() {
        let keys = unsaved.iter().map(|working| &working.key);
        return refuse_partial_merge(workspace, keys, report).map(|()| None);
    } else if !merge.is_written {
        return Err(Error::NeedsDecision(format!(
            "nothing was saved, because a merge was interrupted; run {command} again, or \
             `deltastore merge --abort`"
        )));
    }
    for OpenConflict { description, .. } in &merge.conflicts {
        if description.kind != MergeConflictKind::Overlap {
            let message = "The merge has a conflict. Run `deltastore resolve PATH` to keep the working \
                           file, or add `--take theirs`.";
            report.add_refusal(&description.path, message);
        }
    }
    let mut saved_keys = HashSet::<_>::from_iter(unsaved.iter().map(|working| &*working.key));
    report.stale.iter().for_each(|path| _ = saved_keys.remove(&*fold_path(path)));
    // The state of an excluded or pinned file does not tell what the branch has.
    let (included, keys) =
        (workspace.state.get_included()?, merge.files.keys().map(String::as_str));
    check_unpinned(&workspace.prefix, &workspace.state.get_pins()?, keys)?;
    for (key, file) in &merge.files {
        check_included(&included, key, &file.path)?;
        // No save deletes the marker of a directory that has files again.
        let is_filled = file.value.is_none()
            && is_marker(key)
            && !workspace.files.is_empty_directory(split_path(&file.path).0);
        let is_saved = is_filled
            || saved_keys.contains(&**key)
            || match workspace.state.find_file(key, key)?.base {
                Some(base) => base.value == file.value,
                // An interrupted sync may not have fetched a file that was excluded.
                None => file.value.is_none() && !has_content(&depot.fetch_heads(key).await?),
            };
        if file.is_reverted || !is_saved {
            let message = format!(
                "The save would lack the merge's result for it. Run `deltastore resolve PATH` to leave \
                 that out for good, or start again with `deltastore merge --abort` and {command}."
            );
            report.add_refusal(&file.path, &message);
        }
    }
    if report.is_refused() {
        Ok(None)
    } else {
        confirm_bases(workspace, depot, &merge.request).await.map(Some)
    }
}

/// Returns the only entry of the change that records `merge` and alters no file.
pub fn create_placeholder(merge: &MergeRequest) -> PendingEntry {
    let path = format!("{PLACEHOLDER_PREFIX}{}", merge.destination_number.unwrap_or_default());
    PendingEntry { path, ..PendingEntry::default() }
}

pub fn is_placeholder(entry: &PendingEntry) -> bool {
    entry.value.is_none() && entry.parents.is_empty() && entry.path.starts_with(PLACEHOLDER_PREFIX)
}
