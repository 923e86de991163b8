//! `resolve`: saving the merges of the heads that the user was shown.

mod ancestors;
mod checks;
pub(crate) mod conflicts;
pub(crate) mod merge;
mod rename_over;
pub(crate) mod renames;
mod repetition;
mod replaced_head;

use std::collections::BTreeSet;

use deltastore_client::{Error, Result, Version};
use deltastore_model::{Origin, VersionId, fold_path};

pub use self::merge::{MergeInputs, MergeTool};
use crate::commands::executor::execute_plan;
use crate::commands::gate::pending_save::{SaveAttempt, settle_pending_save};
use crate::commands::gate::{Command, admit_command, refuse_partial_merge};
use crate::commands::held_locks::check_unlocked;
use crate::commands::observe::{
    find_unsaved_renames, load_constraints, observe_keys, observe_path,
};
use crate::commands::resolve::ancestors::Ancestors;
use crate::commands::resolve::checks::{
    check_absent_files, check_destination, check_reported, check_savable, check_working_files,
    find_displaced_keys,
};
use crate::commands::resolve::conflicts::show_conflicts;
use crate::commands::resolve::merge::{find_unsaved_merge, merge_files};
use crate::commands::resolve::rename_over::rename_over;
use crate::commands::resolve::renames::plan_kept_renames;
use crate::commands::resolve::repetition::{check_earlier_result, matches_choice};
use crate::commands::resolve::replaced_head::{record_replaced_head, restore_replaced_head};
use crate::commands::save::finish_save;
use crate::commands::save::submit::submit_change;
use crate::plan::ancestry::{Ancestry, find_other_source};
use crate::plan::collision::{find_collisions, list_opposing_keys};
use crate::plan::constraints::{check_included, check_unpinned};
use crate::plan::renames::list_chained_renames;
use crate::plan::resolve::{
    find_head, find_mode_change, find_only_edit, find_uncarried_head, has_same_content,
    is_replaceable_merge, is_superseded, plan_merges,
};
use crate::plan::save::{check_message, plan_entry};
use crate::plan::{Plan, WorkingFile, WriteSource};
use crate::remote::depot::Depot;
use crate::report::{Failure, SaveReport};
use crate::selection::Selection;
use crate::state::file::{
    Base, FileMode, FileState, FileValue, Head, HeadsByKey, Relation, has_content, is_conflict,
};
use crate::state::pending::{PendingEntry, PendingSave};
use crate::workspace::Workspace;

#[derive(Clone, Default)]
pub struct ResolveOptions<'a> {
    pub message: String,
    /// A prefix of the id of the head whose content is saved.
    pub take: Option<String>,
    /// Allows a taken head or a moved edit to replace unsaved changes, and a save over a lock or
    /// with conflict markers.
    pub is_forced: bool,
    /// The path that the file was moved to. The working file is saved there, and its old path ends.
    pub destination: Option<String>,
    /// Decides overlapping edits.
    pub tool: Option<MergeTool<'a>>,
}

/// Saves one change with a version of each conflicting file at or below `path`, whose parents are the
/// heads that `save`, `sync` or `status` last showed. Text is merged line by line;
/// any other content is that of the working file, or of `options.take`. Of a
/// file and a directory with one path, the one that the working tree lacks is deleted. A file that
/// was renamed to several paths keeps them all.
///
/// Nothing is saved if edits overlap, or if no heads were shown: the current ones are reported.
pub async fn resolve_file(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    path: &str,
    options: &ResolveOptions<'_>,
) -> Result<SaveReport> {
    admit_command(workspace, Some(depot), Command::ResolveHeads).await?;
    let mut report = SaveReport::default();
    let mut result = resolve_path(workspace, depot, &fold_path(path), options, &mut report).await;
    if let (Ok(()), Some(destination)) = (&result, &options.destination) {
        result =
            restore_replaced_head(workspace, depot, &fold_path(destination), &mut report).await;
    }
    finish_save(workspace, depot, None, report, result).await
}

async fn resolve_path(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    key: &str,
    options: &ResolveOptions<'_>,
    report: &mut SaveReport,
) -> Result<()> {
    check_message(&options.message)?;
    let (selection, destination) =
        (Selection::from_iter([key.into()]), options.destination.as_deref().map(fold_path));
    let attempt = SaveAttempt {
        selection: &selection.add_keys(destination.clone()),
        message: &options.message,
        is_forced: options.is_forced,
        keeps_open: false,
        matches_options: &|save| matches_choice(save, options),
    };
    let is_repeated = settle_pending_save(workspace, depot, attempt, report).await?;
    if is_repeated && (options.take.is_some() || destination.is_some()) {
        // A choice is for one conflict, and the repeated save has made it.
        return Ok(());
    }
    let marked = workspace.state.list_marked_files(&selection)?;
    let identified = marked.iter().filter(|(_, file)| file.has_relation(Relation::Unknown));
    let has_old_version = observe_keys(workspace, identified.map(|(key, _)| &**key))?
        .iter()
        .any(WorkingFile::is_ambiguous_old_version);
    let mut shown: HeadsByKey =
        marked.into_iter().map(|(key, file)| (key, file.shown_heads)).collect();
    shown.retain(|_, heads| !heads.is_empty());
    let (keys, constraints) =
        (Vec::from_iter(shown.keys().chain(&destination).cloned()), load_constraints(workspace)?);
    check_unpinned(
        &workspace.prefix,
        &constraints.pins,
        keys.iter().map(String::as_str).chain([key]),
    )?;
    let mut entries = plan_kept_renames(&workspace.state, &selection)?;
    // The state lists the deletions that the repeated save has merged until `finish_save`.
    entries.retain(|entry| !is_repeated || report.files.iter().all(|file| file.path != entry.path));
    let is_choice = options.take.is_some() || destination.is_some();
    let has_several_names = !entries.is_empty();
    entries.retain(|entry| !is_choice && !shown.contains_key(&fold_path(&entry.path)));
    if shown.is_empty() && entries.is_empty() {
        for (old_key, _) in find_unsaved_renames(workspace)?.into_iter().filter(|r| r.1 == key) {
            if is_conflict(&workspace.state.find_file(&old_key, &old_key)?.shown_heads) {
                check_not_renamed(workspace, &[old_key], None)?;
            }
        }
        let conflicts = show_conflicts(workspace, depot, key).await?;
        let is_unconflicted = conflicts.is_empty();
        report.conflicts.retain(|conflict| !selection.contains(&conflict.get_key()));
        report.conflicts.extend(conflicts);
        if is_unconflicted && !check_earlier_result(workspace, depot, key, options, report).await? {
            return Err(match has_several_names {
                true => Error::NeedsDecision(format!(
                    "path={key:?} was renamed to several paths, and all its heads are deletions; \
                     keep all those files with `deltastore resolve {}`, or `rm` the others and save",
                    crate::paths::quote_argument(key)
                )),
                false => {
                    Error::Workspace(format!("path={key:?} has no conflicting heads to resolve"))
                }
            });
        }
        return Ok(());
    }
    keys.iter().try_for_each(|key| check_included(&constraints.included, key, key))?;
    let carried = find_carried_edit(workspace, key, destination.as_deref())?;
    check_not_renamed(workspace, &keys, carried.as_ref().map(|working| &working.key))?;
    let rights = depot.fetch_rights().await?;
    report.failures.extend(keys.iter().filter_map(|key| rights.find_write_failure(key, key)));
    check_reported(workspace, &shown, report)?;
    refuse_partial_merge(workspace, &keys, report)?;
    if report.is_refused() {
        return Ok(());
    }
    check_unlocked(
        workspace,
        depot,
        keys.into_iter().filter(|_| !options.is_forced).collect(),
        &rights.user,
    )
    .await?;
    if let Some(destination) = options.destination.as_deref().filter(|_| carried.is_none()) {
        let (old, new) =
            (observe_keys(workspace, [key])?.remove(0), observe_path(workspace, destination)?);
        let uncarried = find_uncarried_head(&old);
        if uncarried.is_some() || options.take.is_some() {
            // The edit is first written to `key`, which a refused command must leave as it is.
            let heads = depot.fetch_heads(&new.key).await?;
            check_destination(workspace, depot, [&old, &new], &heads, options.is_forced).await?;
        }
        record_replaced_head(workspace, &new, uncarried)?;
    }
    let (keys, colliding) = match carried {
        Some(_) => ([key.into()].into(), BTreeSet::new()),
        None => prepare_contents(workspace, depot, &selection, shown, options, report).await?,
    };
    if !report.is_refused() && (carried.is_some() || !report.merged.is_empty()) {
        // These contents have not been checked yet.
        let merged = report.merged.iter().map(|path| fold_path(path));
        let keys = merged.chain(carried.iter().map(|working| working.key.clone())).collect();
        check_savable(workspace, depot, &keys, report).await?;
    }
    if report.is_refused() {
        return Ok(());
    }
    let mut merged = Vec::new();
    if let Some(destination) = &options.destination {
        let old = observe_keys(workspace, [key])?.remove(0);
        merged = list_merged_versions(workspace, depot, &old, carried.as_ref()).await?;
        let entry = match carried {
            Some(working) => plan_entry(&workspace.prefix, working)?,
            None => {
                move_edit(workspace, depot, old, &merged, destination, options.is_forced).await?
            }
        };
        // It continues the file of its parent, or else that of the old path.
        let recorded_origin = entry.is_copy.then_some(Origin::Merge);
        entries.push(PendingEntry { recorded_origin, ..entry });
    }
    entries.extend(plan_resolved_files(workspace, &keys, &colliding, &merged, options)?);
    if entries.is_empty() {
        // An old version has no edit to merge, so its head has replaced it.
        if options.take.is_some()
            || has_old_version
            || check_earlier_result(workspace, depot, key, options, report).await?
        {
            return Ok(());
        }
        return Err(Error::Workspace(format!(
            "path={key:?} is only outdated; run `deltastore sync`"
        )));
    }
    let save = PendingSave::new(&options.message, false, entries);
    submit_change(workspace, depot, save, options.is_forced, report).await
}

/// Returns the heads that are merged into `old` or into `carried`, its moved working file, and the parent
/// of that merge.
async fn list_merged_versions(
    workspace: &Workspace,
    depot: &Depot<'_>,
    old: &WorkingFile,
    carried: Option<&WorkingFile>,
) -> Result<Vec<Head>> {
    let merge = find_unsaved_merge(workspace, depot, [old, carried.unwrap_or(old)]).await?;
    let Some(merge) = merge.filter(|merge| merge.is_complete) else { return Ok(Vec::new()) };
    let parent = old.file.base.map(|base| Head { base, ..Head::default() });
    Ok(merge.heads.into_iter().chain(parent).collect())
}

/// Returns the working file `destination`, if an interrupted `resolve --into` has moved `key` there.
fn find_carried_edit(
    workspace: &Workspace,
    key: &str,
    destination: Option<&str>,
) -> Result<Option<WorkingFile>> {
    let Some(new) = observe_keys(workspace, destination)?.pop() else { return Ok(None) };
    let is_carried = new.local.is_some()
        && has_content(&new.file.shown_heads)
        && observe_keys(workspace, [key])?[0].local.is_none()
        && find_unsaved_renames(workspace)?.contains(&(key.into(), new.key.clone()));
    Ok(is_carried.then_some(new))
}

fn check_not_renamed(
    workspace: &mut Workspace,
    keys: &[String],
    carried_key: Option<&String>,
) -> Result<()> {
    let mut renames = list_chained_renames(&workspace.prefix, &workspace.state)?.into_iter();
    let Some((old, new)) = renames
        .find(|(old, new)| Some(new) != carried_key && (keys.contains(old) || keys.contains(new)))
    else {
        return Ok(());
    };
    let [old_argument, new_argument] = [&old, &new].map(|key| crate::paths::quote_argument(key));
    Err(Error::Workspace(format!(
        "path={old:?} was renamed to {new:?}; save that first, or move it back with `deltastore mv \
         {new_argument} {old_argument}`, and then run `deltastore resolve {old_argument}`"
    )))
}

fn plan_resolved_files(
    workspace: &mut Workspace,
    keys: &BTreeSet<String>,
    colliding: &BTreeSet<String>,
    moved_heads: &[Head],
    options: &ResolveOptions,
) -> Result<Vec<PendingEntry>> {
    let mut files = observe_keys(workspace, keys.union(colliding).map(String::as_str))?;
    for WorkingFile { key, file, .. } in &mut files {
        if let Some(heads) = file.find_merge(key).map(|merge| merge.heads.clone()) {
            let is_merged = |id: &VersionId| heads.iter().any(|head| head.base.id == *id);
            // A deletion whose last content took part in the merge ends with it.
            file.shown_heads
                .retain(|head| head.base.value.is_none() && head.parents.iter().any(is_merged));
            file.shown_heads.splice(0..0, heads);
        }
        if options.destination.is_some() {
            // Only one edit went to the new path, so any other stays a head.
            let own = file.get_base_value();
            file.shown_heads.retain(|head| head.base.value.is_none() || head.base.value == own);
            for head in moved_heads {
                if file.shown_heads.iter().all(|shown| shown.base != head.base) {
                    file.shown_heads.push(head.clone());
                }
            }
        }
    }
    plan_merges(&workspace.prefix, files, colliding)
}

/// Gives the working files of `shown` the contents to save. Returns their keys, and those of the files
/// that are deleted if they are absent.
async fn prepare_contents(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    shown: HeadsByKey,
    options: &ResolveOptions<'_>,
    report: &mut SaveReport,
) -> Result<(BTreeSet<String>, BTreeSet<String>)> {
    let collisions = find_collisions(&workspace.state, &shown)?;
    if let Some(id_prefix) = &options.take {
        let (key, head) = find_head(&shown, id_prefix)?;
        let colliding = list_opposing_keys(&collisions, key).cloned().collect();
        report.failures =
            take_head(workspace, depot, key, (head, None, None), &colliding, options.is_forced)
                .await?;
        return Ok(([key.into()].into(), colliding));
    }
    let colliding = find_displaced_keys(workspace, selection, &collisions, report)?;
    let files = observe_keys(
        workspace,
        shown.keys().filter(|key| !colliding.contains(*key)).map(String::as_str),
    )?;
    if options.destination.is_none() {
        check_absent_files(workspace, depot, selection, &files, options.is_forced, report).await?;
    }
    check_working_files(workspace, depot, &files, options, report).await?;
    match (&options.destination, &files[..]) {
        _ if report.is_refused() => {}
        (Some(_), [working]) => {
            if let Some(head) = find_uncarried_head(working) {
                report.failures = take_head(
                    workspace,
                    depot,
                    &working.key,
                    (head, None, None),
                    &BTreeSet::new(),
                    options.is_forced,
                )
                .await?;
            }
        }
        _ => {
            merge_files(workspace, depot, files, options, report).await?;
            update_superseded_files(workspace, depot, &shown, &colliding, options, report).await?;
        }
    }
    Ok((shown.into_keys().collect(), colliding))
}

/// Returns the version at which `head` parted from `edits`, if only its path or mode changed since.
fn find_unedited_origin<'a>(
    ancestry: &'a Ancestry,
    head: &Head,
    edits: &[&Head],
) -> Option<&'a Version> {
    let mut versions = Vec::new();
    for edit in edits {
        let own_versions = ancestry.list_versions_since_base(head.base.id, edit.base.id);
        if ancestry.has_chosen_source(head.base.id, edit.base.id) {
            return None;
        }
        versions.extend(Some(own_versions).filter(|versions| !versions.is_empty())?);
    }
    let (origin, get_value) = (*versions.first()?, FileValue::from_version);
    // A version that repeats its parent in every respect is a decision for that content.
    let is_repetition = versions.iter().all(|version| {
        (get_value(version), version.path.as_str()) == (get_value(origin), origin.path.as_str())
            && (version.id == origin.id || find_other_source(version).is_none())
    });
    let is_unedited = versions.iter().all(|v| has_same_content(get_value(v), head.base.value));
    (is_unedited && !is_repetition).then_some(origin)
}

/// Removes from the shown heads of the unedited file `working` those with its value or its parent's that
/// are no edits, if others are. Returns the first of them, and the version whose content it has.
async fn omit_unedited_heads(
    depot: &Depot<'_>,
    working: &mut WorkingFile,
) -> Result<Option<[Head; 2]>> {
    let values @ [parent, value] = [working.file.get_base_value(), working.get_value()];
    let heads = &mut working.file.shown_heads;
    let contents = Vec::from_iter(heads.iter().filter(|head| head.base.value.is_some()));
    let (equal, edits): (Vec<&Head>, Vec<_>) =
        contents.iter().partition(|head| values.contains(&head.base.value));
    if !has_same_content(parent, value) || equal.is_empty() || edits.is_empty() {
        return Ok(None);
    }
    let ancestry = Ancestors::fetch(depot, &working.key, &contents).await?.ancestry;
    let origins = equal.iter().map(|head| find_unedited_origin(&ancestry, head, &edits));
    let Some(origins) = origins.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let omitted = equal[0].clone();
    heads.retain(|head| !values.contains(&head.base.value));
    let origin = depot.prefix.convert_heads(std::slice::from_ref(origins[0])).pop();
    Ok(origin.map(|origin| [omitted, origin]))
}

/// Gives each superseded working file of `shown` that was not merged the only content among its heads.
/// With several contents it reports a failure.
async fn update_superseded_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    shown: &HeadsByKey,
    colliding: &BTreeSet<String>,
    options: &ResolveOptions<'_>,
    report: &mut SaveReport,
) -> Result<()> {
    let files = observe_keys(workspace, shown.keys().map(String::as_str))?;
    for mut working in files {
        let WorkingFile { key, file, local } = &working;
        // A merge may have the content of an earlier version.
        let is_merged = report.merged.contains(&file.path) || file.find_merge(key).is_some();
        if is_merged || (local.is_none() && colliding.contains(key)) {
            continue;
        }
        let omitted = omit_unedited_heads(depot, &mut working).await?;
        if !is_superseded(&working) && omitted.is_none() {
            continue;
        }
        let origin_value =
            omitted.as_ref().map_or(working.file.get_base_value(), |[_, origin]| origin.base.value);
        let mode = find_mode_change(origin_value, working.get_value());
        let WorkingFile { key, file, .. } = working;
        let spelling = match omitted {
            _ if file.source.is_some() => Some(file.path.clone()),
            Some([head, origin]) if head.path != origin.path => Some(head.path),
            _ => None,
        };
        let is_link =
            |head: &Head| head.base.value.is_some_and(|v| v.mode == FileMode::SymbolicLink);
        let edit = find_only_edit(&file.shown_heads);
        if let Some(head) = edit.filter(|head| mode.is_none() || !is_link(head)) {
            let spelling = spelling.as_deref().filter(|path| *path != head.path);
            let (choice, opposing) = ((head, spelling, mode), BTreeSet::new());
            let failures = take_head(workspace, depot, &key, choice, &opposing, options.is_forced);
            report.failures.extend(failures.await?);
        } else if file.base.is_some() {
            let message = "the working file is older than every head; choose one with --take ID";
            report.failures.push(Failure { path: file.path, message: message.into() });
        }
    }
    Ok(())
}

/// Gives the working file `key` the value of `head`, and removes the files `opposing`. A `spelling`
/// replaces that of `head`, as an unsaved rename. So does `mode`, the only change of the working file.
async fn take_head(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    key: &str,
    (head, spelling, mode): (&Head, Option<&str>, Option<FileMode>),
    opposing: &BTreeSet<String>,
    is_forced: bool,
) -> Result<Vec<Failure>> {
    let (mut plan, locks) = (Plan::default(), workspace.state.get_locks()?);
    let head_value =
        head.base.value.map(|value| FileValue { mode: mode.unwrap_or(value.mode), ..value });
    for working in observe_keys(workspace, opposing.iter().map(String::as_str).chain([key]))? {
        let file = &working.file;
        let (target, value) = match working.key == key {
            true => (FileState::create_at_head(head, &file.shown_heads), head_value),
            false => (FileState { is_removed: true, ..file.clone() }, None),
        };
        let mut target = target.succeed_state(file);
        if let Some(path) = spelling {
            target.source = workspace.prefix.create_source(&head.path, Some(head.base))?;
            target.path = path.into();
        }
        if spelling.is_some() || mode.is_some() || !opposing.is_empty() {
            // A repetition of an interrupted command must find the head again.
            target.shown_heads = file.shown_heads.clone();
        }
        if working.get_value() == value {
            plan.update.put_file(&working.key, &target);
            continue;
        }
        if !is_forced && !is_replaceable_merge(&working) {
            // The file may have been written since `mode` was found to be its only change.
            let keeps_change = mode.is_some()
                && find_mode_change(file.get_base_value(), working.get_value()) == mode;
            let local = working.local.clone().filter(|_| !keeps_change);
            WorkingFile { local, ..working.clone() }.check_replaceable(&locks)?;
            depot.check_stored(&working.key, file).await?;
        }
        plan.writes.push(working.create_write_from(target, value, WriteSource::Base));
    }
    workspace.state.record_moved_keys(&mut plan.update, [key.into()])?;
    Ok(execute_plan(workspace, Some(depot), plan).await?.failures)
}

/// Moves `old`, which has the edits of `merged`, to `destination`.
/// There its parent is the latest version all of
/// whose edits the file has, so any other edit of `destination` stays a head.
async fn move_edit(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    old: WorkingFile,
    merged: &[Head],
    destination: &str,
    is_forced: bool,
) -> Result<PendingEntry> {
    let (key, new) = (&*old.key.clone(), observe_path(workspace, destination)?);
    if old.local.is_none() {
        return Err(Error::Workspace(format!(
            "path={key:?} has no working file; choose one with --take ID"
        )));
    }
    let (heads, history, new_log) = futures::try_join!(
        depot.fetch_heads(&new.key),
        depot.fetch_history([key.into(), new.key.clone()].into()),
        depot.fetch_log(&new.key, None)
    )?;
    check_destination(workspace, depot, [&old, &new], &heads, is_forced).await?;
    let moved = history.iter().find(|version| Some(version.id) == old.file.get_base_id());
    // If the file was renamed to `destination`, the other files that had that path are no parents.
    let file_id = moved.map(|v| v.file_id).filter(|id| new_log.iter().any(|v| v.file_id == *id));
    let contained = Ancestry::new(history).collect_contained_versions(&old.file, merged);
    let parent = (new_log.iter().filter(|v| file_id.is_none_or(|id| v.file_id == id)))
        .find(|version| !version.deleted && contained.contains(&version.id));
    let path = if new.file.is_tracked() { &new.file.path } else { &heads[0].path };
    // A rename from `destination` to `key` is undone, or each of them would send the edit to the other.
    let mut undone_ids = Vec::new();
    for head in heads.iter().filter(|head| head.base.value.is_none()) {
        let new_path = depot.follow_deletion(&new.key, head).await?;
        undone_ids.extend(new_path.filter(|path| fold_path(path) == key).map(|_| head.base.id));
    }
    let target = FileState {
        equal_heads: undone_ids,
        base: parent.map(Base::from_version),
        shown_heads: heads.clone(),
        // It links the edit to its history, in which a later merge finds the common ancestor.
        source: workspace.prefix.create_source(&old.file.path, old.file.base)?,
        ..FileState::create_untracked(path)
    };
    let target = target.succeed_state(&new.file);
    let new_key = new.key.clone();
    rename_over(workspace, depot, old, new, target).await?;
    plan_entry(&workspace.prefix, observe_keys(workspace, [&*new_key])?.remove(0))
}
