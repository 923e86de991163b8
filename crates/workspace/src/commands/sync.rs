//! `sync`: bringing working files to a target, and naming every file that still differs from it.

mod includes;
pub(crate) mod leftovers;
pub(crate) mod listing;
mod moves;
mod obstacles;
pub(crate) mod target;
pub(crate) mod verify;

use std::collections::{BTreeSet, HashSet};
use std::mem::take;

use deltastore_client::{Error, Result};

use crate::batches::drop_batch;
use crate::commands::executor::apply_plan;
use crate::commands::file_ids::fetch_missing_file_ids;
use crate::commands::gate::{Command, admit_command};
use crate::commands::held_locks::{prefetch_locks, recover_locks, settle_listed_locks};
use crate::commands::lost_versions::retained_files::settle_retained_files;
use crate::commands::observe::find_unsaved_renames;
use crate::commands::patterns::{record_pinned_ignore_files, refresh_unsynced_patterns};
use crate::commands::resolve::conflicts::{find_moves, record_shown_files};
use crate::commands::resolve::renames::{check_deletions, record_deletions, report_renames};
use crate::commands::sync::includes::{
    check_includes, check_omitted_work, explain_unmatched_paths,
};
use crate::commands::sync::leftovers::{
    discard_changes, discard_late_writes, protect_ignored_files, report_blocked_files,
    report_local_changes,
};
use crate::commands::sync::listing::{ListingReader, ListingSummary};
use crate::commands::sync::moves::{find_unrecorded_moves, may_be_moved};
use crate::commands::sync::obstacles::grant_access;
use crate::commands::sync::target::{Scope, SyncTarget, Target, TargetRequest, open_target};
use crate::commands::sync::verify::{find_rewound_keys, protect_lost_contents, verify_target};
use crate::names::STATE_DIRECTORY;
use crate::plan::collision::{Collisions, find_collisions, report_collisions};
use crate::plan::renames::list_moved_files;
use crate::plan::resolve::list_merged_keys;
use crate::plan::sync::{ConflictPolicy, SyncPlanner};
use crate::plan::{Plan, WorkingFile};
use crate::remote::depot::Depot;
use crate::remote::map_concurrently;
use crate::report::{Conflict, Difference, DifferenceKind, Failure, FileChanges, SyncReport};
use crate::selection::Selection;
use crate::state::checkpoint::{Checkpoint, Deviation};
use crate::state::file::{FileState, HeadsByKey, has_content, is_conflict};
use crate::state::numbering::Numbering;
use crate::state::sentinels::Sentinel;
use crate::state::{State, Update, setting};
use crate::working_copy::inspect_files;
use crate::working_copy::locator::Locator;
use crate::workspace::Workspace;

/// An exact sync discards at most this often, since another program may keep writing files.
const DISCARD_ROUND_COUNT_MAX: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct SyncOptions {
    pub target: SyncTarget,
    pub on_conflict: ConflictPolicy,
    /// Discards unsaved changes, and untracked files that are not ignored.
    pub is_exact: bool,
    /// Lets `is_exact` discard the files that were ignored, and that the target does not ignore.
    pub is_forced: bool,
    /// Replaces the stored list of the directories that the workspace holds.
    pub included: Option<Selection>,
}

impl SyncOptions {
    /// Returns the paths whose untracked files `is_exact` keeps.
    fn get_protected_paths(&self, state: &State) -> Result<Selection> {
        match self.is_forced {
            true => Ok(Selection::default()),
            false => state.get_or_default(setting::PROTECTED_PATHS),
        }
    }
}

/// Brings the selected files to the target. Files that hold unsaved work, that are open, that
/// are newer than this site's heads or that cannot be written keep their content and their
/// parent, and are reported.
pub async fn sync_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    options: &SyncOptions,
) -> Result<SyncReport> {
    let command = if options.is_exact { Command::Discard(selection) } else { Command::Sync };
    admit_command(workspace, Some(depot), command).await?;
    depot.cluster.prepare_downloads();
    recover_locks(workspace, depot).await?;
    let listing = prefetch_locks(depot, workspace.state.get_locks()?);
    let (listing, report) =
        futures::join!(listing, update_files(workspace, depot, selection, options));
    let mut report = report?;
    if selection.is_all() {
        // Without ids, commands read histories instead.
        let _ = fetch_missing_file_ids(&mut workspace.state, depot).await;
    }
    report.late_writes = workspace.files.find_late_writes();
    if options.is_exact {
        discard_late_writes(workspace, selection, &mut report);
    }
    settle_listed_locks(workspace, depot, listing, &mut report.locks).await;
    Ok(report)
}

/// Like `sync_files`, within an admitted command, and without checking this workspace's locks.
pub async fn update_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    options: &SyncOptions,
) -> Result<SyncReport> {
    if options.included.is_some() && !selection.is_all() {
        let message = "--include applies to the whole workspace; give no PATH with it";
        return Err(Error::InvalidOptions(message.into()));
    }
    if let Some(included) = options.included.as_ref().filter(|_| !options.is_exact) {
        check_omitted_work(workspace, included)?;
    }
    let included = &options.included.clone().map_or_else(|| workspace.state.get_included(), Ok)?;
    let request =
        TargetRequest { selection, included, target: &options.target, needs_all_files: false };
    let mut target = open_target(&workspace.state, depot, &request).await?;
    if options.included.is_some() {
        check_includes(workspace, depot, included, &target).await?;
    }
    let known = workspace.state.get_or_default(setting::INHERITED_PATTERNS)?;
    let mut inherited =
        depot.fetch_inherited_files(included, &target.inherited_heads, &known).await?;
    let has_hidden_files = target.hidden_files.is_some();
    inherited.add_files(target.hidden_files.take().unwrap_or_default());
    let mut update = Update::default();
    if inherited != known {
        update.put_setting(setting::INHERITED_PATTERNS, &inherited);
    }
    let (is_restored, has_tag_scope) = (target.is_restored, target.tag_scope.is_some());
    let covered = &target.select_covered(selection);
    if let Some(pin) = target.pin.as_ref().filter(|_| target.numbering.number.number.is_none()) {
        let pinned = (pin, &covered.intersect(included));
        record_pinned_ignore_files(workspace, depot, pinned, has_hidden_files, &mut update).await?;
    }
    if options.is_exact && !options.is_forced {
        protect_ignored_files(workspace, covered)?;
    }
    let files = FileChanges::default();
    let mut report =
        apply_target(workspace, depot, &request, target, options, update, files).await?;
    refresh_unsynced_patterns(workspace, depot, selection, &report.conflicts).await?;
    // Only now are the ignore files those of the target. What is discarded may have blocked a file,
    // or hidden others.
    let mut is_verified = false;
    for _ in (0..DISCARD_ROUND_COUNT_MAX).filter(|_| options.is_exact) {
        let protected = &options.get_protected_paths(&workspace.state)?;
        let mut has_progress =
            discard_changes(workspace, depot, covered, protected, &mut report).await?;
        has_progress |= options.is_forced && grant_access(workspace, &report.failures);
        if !has_progress {
            is_verified = !has_tag_scope;
            break;
        }
        let (target, update) =
            (open_target(&workspace.state, depot, &request).await?, Update::default());
        report =
            apply_target(workspace, depot, &request, target, options, update, report.files).await?;
    }
    report_blocked_files(workspace, &mut report)?;
    if (report.pin.is_some() || options.is_exact) && !is_verified {
        report_local_changes(workspace, [selection, covered], &mut report)?;
    }
    (report.is_cluster_restored, report.number) = (is_restored, workspace.state.get_number()?);
    report.differences.sort();
    let is_pinned = report.pin.is_some();
    report
        .conflicts
        .iter_mut()
        .chain(&mut report.unsaved)
        .for_each(|file| file.is_pinned = is_pinned);
    if !is_pinned {
        // A file that is gone here has no edit to carry to its new path.
        let has_edit = |file: &&mut Conflict| {
            !workspace.state.find_file(&file.get_key(), "").is_ok_and(|file| file.is_removed)
        };
        let edited = report.unsaved.iter_mut().filter(has_edit);
        find_moves(&workspace.state, depot, report.conflicts.iter_mut().chain(edited)).await;
        check_deletions(workspace, depot, selection).await?;
        report_renames(&workspace.state, selection, &mut report.conflicts)?;
    }
    let shown = report.conflicts.iter().chain(&report.unsaved).chain(&report.open);
    record_shown_files(workspace, shown)?;
    settle_retained_files(workspace, depot, &mut report.locks.warnings).await?;
    Ok(report)
}

/// Like `find_collisions`, and adds the file of each collision to `heads` if it is not there.
async fn fetch_collisions(
    state: &State,
    depot: &Depot<'_>,
    heads: &mut HeadsByKey,
) -> Result<Collisions> {
    let collisions = find_collisions(state, heads)?;
    for key in collisions.keys() {
        if !heads.contains_key(key) {
            let (file, path) = (state.find_file(key, key)?, depot.prefix.get_key_path(key)?);
            let fetch_version = async |id| depot.cluster.get_version(&path, id).await;
            let file_heads = match file.shown_heads.is_empty() {
                true => depot
                    .prefix
                    .convert_heads(&map_concurrently(file.get_parents(), fetch_version).await?),
                false => file.shown_heads,
            };
            heads.insert(key.clone(), file_heads);
        }
    }
    Ok(collisions)
}

fn plan_files(
    workspace: &Workspace,
    heads: &HeadsByKey,
    collisions: &Collisions,
    rewound_keys: HashSet<String>,
    options: &SyncOptions,
    update: Update,
    report: &mut SyncReport,
) -> Result<Plan> {
    let Workspace { state, files, .. } = workspace;
    let observe_file = |key: &String| {
        let file = state.find_file(key, key)?;
        let local = inspect_files(&**files, [(&**key, &file)]).remove(0).unwrap_or_default();
        Ok(WorkingFile { key: key.clone(), file, local })
    };
    let colliding = collisions.keys().map(observe_file).collect::<Result<_>>()?;
    let mut planner = SyncPlanner {
        policy: options.on_conflict,
        is_exact: options.is_exact,
        rewound_keys,
        protected: options.get_protected_paths(state)?,
        renamed_keys: Default::default(),
        merged_keys: list_merged_keys(state.list_merged_files()?),
        plan: Plan { update, ..Plan::default() },
        report,
    };
    let advances = planner.list_advances(state, heads, collisions, colliding)?;
    let may_be_renamed = |file: &FileState| file.is_removed || file.source.is_some();
    let locals =
        inspect_files(&**files, advances.iter().map(|advance| (advance.key, &advance.file)));
    let (mut renames, mut chained) = (Vec::new(), Vec::new());
    if !options.is_exact {
        if advances.iter().any(|advance| may_be_renamed(&advance.file)) {
            renames = find_unsaved_renames(workspace)?;
            chained = list_moved_files(&workspace.prefix, state)?;
        }
        if advances.iter().zip(&locals).any(|(advance, local)| may_be_moved(&advance.file, local)) {
            renames.extend(find_unrecorded_moves(workspace)?);
        }
    }
    // Adopting the head of a path that another file has taken would make the rename from it a copy.
    let simple = HashSet::<_>::from_iter(&renames);
    for (old, new) in chained.into_iter().filter(|rename| !simple.contains(rename)) {
        let value = observe_file(&new)?.get_value();
        let is_saved =
            heads.get(&new).is_some_and(|heads| heads.iter().all(|h| h.base.value == value));
        planner.renamed_keys.extend((!is_saved).then_some(old));
    }
    if !renames.is_empty() {
        let closed = advances.iter().filter(|advance| !advance.file.is_open);
        let advancing_keys = BTreeSet::from_iter(closed.map(|advance| advance.key));
        for (old, new) in renames {
            // Someone may have saved the same rename. Its paths take their heads together or not at all.
            let is_saved = heads.get(&old).is_some_and(|heads| !has_content(heads))
                && advancing_keys.contains(&*new)
                && !planner.renamed_keys.contains(&new)
                && has_content(&heads[&new])
                && {
                    let value = observe_file(&new)?.get_value();
                    heads[&new].iter().all(|head| head.base.value == value)
                };
            if !is_saved {
                planner.renamed_keys.extend([old, new]);
            }
        }
    }
    for (advance, local) in advances.into_iter().zip(locals) {
        let is_busy =
            matches!(&local, Ok(Some(local)) if files.is_open_for_writing(&local.location));
        planner.add_advance(advance, local, is_busy);
    }
    Ok(planner.plan)
}

/// Writes `heads`, which `ListingReader::take_independent_files` has chosen, and adds them to `files`.
/// One that fails keeps its heads, so that the end of the sync tries it again and reports it.
async fn write_batch(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    (scope, target): (&Scope<'_>, &Target),
    (heads, update): (HeadsByKey, Update),
    options: &SyncOptions,
    files: &mut FileChanges,
) -> Result<()> {
    let (collisions, rewound_keys, mut report) = Default::default();
    let mut plan =
        plan_files(workspace, &heads, &collisions, rewound_keys, options, update, &mut report)?;
    record_start(workspace, &mut plan.update, scope, target, &heads)?;
    workspace.state.add_synced_sentinel(
        &mut plan.update,
        Sentinel::find_newest(&heads, None),
        false,
    )?;
    drop_batch(heads);
    let (applied, update) = apply_plan(workspace, Some(depot), plan).await?;
    workspace.state.commit_deferred(update)?;
    if let [Failure { path, message }, _, ..] = &applied.failures[..]
        && applied.files.is_empty()
        && applied.purged_keys.is_empty()
    {
        return Err(Error::Workspace(format!(
            "{} files in a row failed, such as path={path:?}: {message}; run the command again to continue",
            applied.failures.len()
        )));
    }
    if !scope.selection.is_all() {
        // The commands that sync their own files read the list.
        files.append(applied.files);
        return Ok(());
    }
    let directory = workspace.get_root().join(STATE_DIRECTORY);
    files.append_batch(applied.files, &directory).map_err(|error| Error::from_io(&directory, error))
}

/// `files` has the files that the command has changed so far.
async fn apply_target(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    request: &TargetRequest<'_>,
    mut target: Target,
    options: &SyncOptions,
    mut update: Update,
    mut files: FileChanges,
) -> Result<SyncReport> {
    if target.is_restored {
        workspace.state.commit_broken_log()?;
    }
    let scope = &Scope {
        selection: request.selection,
        included: request.included,
        readable: &target.readable.clone(),
    };
    if let Some(included) = &options.included {
        update.put_setting(setting::INCLUDED, included);
    }
    let mut summary = None;
    if let Some(mut reader) = ListingReader::new(scope, &mut target) {
        let file_count = workspace.files.get_batch_file_count();
        while reader.read_files(&workspace.state, &mut target, file_count).await? {
            let batch = (reader.take_independent_files(workspace, &mut target)?, take(&mut update));
            write_batch(workspace, depot, (scope, &target), batch, options, &mut files).await?;
        }
        summary = Some(reader.summary);
    }
    let sentinel = summary.as_mut().and_then(|summary| summary.sentinel.take());
    let mut report = complete_target(workspace, scope, &mut target, summary)?;
    let is_behind = verify_target(workspace, depot, scope, &mut target, &mut report).await?;
    let collisions = fetch_collisions(&workspace.state, depot, &mut target.heads).await?;
    let mut rewound_keys = HashSet::new();
    if !options.is_exact {
        let may_lose_conflict = |key: &String| {
            options.on_conflict == ConflictPolicy::Newest
                && (is_conflict(&target.heads[key]) || collisions.contains_key(key))
        };
        protect_lost_contents(workspace, depot, scope, &target, may_lose_conflict, &mut report)
            .await?;
        rewound_keys = find_rewound_keys(workspace, depot, &target).await?;
    }
    let mut plan = plan_files(
        workspace,
        &target.heads,
        &collisions,
        rewound_keys,
        options,
        update,
        &mut report,
    )?;
    if is_behind {
        // This site lacks changes of the workspace, so it cannot tell which have numbers.
        let known = workspace.state.get_numbering()?;
        target.numbering =
            workspace.state.add_changes(known, &target.heads, &Default::default(), None)?;
    }
    record_start(workspace, &mut plan.update, scope, &target, &target.heads)?;
    let is_verified =
        scope.selection.is_all() && target.tag_scope.is_none() && !target.is_partial && !is_behind;
    let sentinel = Sentinel::find_newest(&target.heads, sentinel);
    workspace.state.add_synced_sentinel(&mut plan.update, sentinel, is_verified)?;
    let (applied, update) = apply_plan(workspace, Some(depot), plan).await?;
    record_end(workspace, update, scope, &mut target, is_behind)?;
    report_collisions(&workspace.state, &collisions, &target.heads, &mut report.conflicts)?;
    files.append(applied.files);
    report.files = files;
    if let Some(tree) = target.incomplete_change.clone() {
        (report.incomplete_change, report.unfinished_operations) =
            (Some(tree.number), tree.operations);
    }
    report.failures.extend(applied.failures);
    for failure in applied.directory_failures {
        match options.is_exact {
            true => report.failures.push(failure),
            false => report.locks.warnings.push(format!(
                "the empty directory={:?} was not removed: {}",
                failure.path, failure.message
            )),
        }
    }
    Ok(report)
}

/// Adds to `update` what must be durable before the first working file moves to `heads` of `target`.
fn record_start(
    workspace: &Workspace,
    update: &mut Update,
    scope: &Scope<'_>,
    target: &Target,
    heads: &HeadsByKey,
) -> Result<()> {
    if target.pin.is_some() {
        let pinned = target.select_covered(scope.selection);
        workspace.state.change_setting(update, setting::PINS, |pins| {
            pins.set_pin(&pinned, target.pin.as_ref())
        })?;
    }
    record_deletions(&workspace.state, update, heads)?;
    if !heads.is_empty() {
        // Until the last write, the files are at no number.
        let numbering = Numbering { number: Default::default(), ..target.numbering.clone() };
        update.put_setting(setting::NUMBERING, &numbering);
    }
    workspace.state.record_moved_keys(update, heads.keys().cloned())
}

fn record_end(
    workspace: &mut Workspace,
    mut update: Update,
    scope: &Scope<'_>,
    target: &mut Target,
    is_behind: bool,
) -> Result<()> {
    let numbering = &target.numbering;
    if target.pin.is_none() {
        workspace.state.change_setting(&mut update, setting::PINS, |pins| {
            pins.set_pin(scope.selection, None)
        })?;
    }
    if *numbering != workspace.state.get_numbering()? {
        update.put_setting(setting::NUMBERING, numbering);
    }
    let mut synced = workspace.state.get_synced_paths()?;
    if target.pin.is_none() {
        synced = synced.add_keys(scope.selection.list_roots().map(String::from));
    }
    let synced = synced.intersect(&scope.get_visible());
    if workspace.state.get_setting(setting::SYNCED_PATHS)?.as_ref() != Some(&synced) {
        update.put_setting(setting::SYNCED_PATHS, &synced);
    }
    if scope.selection.is_all() && !is_behind {
        let mut deviations = take(&mut target.deviations);
        // A file that was kept although the target lacks it has no heads to show.
        for (key, _) in target.heads.iter().filter(|(_, heads)| heads.is_empty()) {
            let is_kept = workspace.state.find_file(key, "")?.base.is_some();
            deviations.extend(is_kept.then(|| (key.clone(), Deviation::Moved)));
        }
        let (cursor, position) = (target.cursor.take(), target.position.take());
        let checkpoint = Checkpoint { cursor, position, scope: scope.get_visible() };
        workspace.state.record_checkpoint(&mut update, checkpoint, deviations)?;
    }
    // After a power loss, the sync counts as interrupted.
    workspace.state.commit_deferred(update)
}

/// Limits `target` to `scope`, and adds the recorded files that it does not list: those that an
/// earlier sync postponed, or those that the workspace does not include.
fn complete_target(
    workspace: &mut Workspace,
    scope: &Scope<'_>,
    target: &mut Target,
    summary: Option<ListingSummary>,
) -> Result<SyncReport> {
    let covered = target.select_covered(&scope.get_visible());
    let Target { heads, tag_scope, .. } = target;
    heads.retain(|key, _| scope.selection.contains(key) && scope.included.contains(key));
    let mut report = SyncReport {
        pin: target.pin.clone(),
        is_partial: target.is_partial,
        denied_paths: scope.selection.intersect(scope.included).list_denied(scope.readable),
        is_tag_partial: target.is_tag_partial,
        is_tag_ambiguous: target.is_tag_ambiguous,
        failures: explain_unmatched_paths(&workspace.state, scope, heads)?,
        ..SyncReport::default()
    };
    if let Some(summary) = summary.filter(|_| scope.selection.is_all()) {
        report.is_empty = scope.included.is_all() && !summary.has_content;
        report.unmatched_includes = summary.unmatched_includes;
    }
    let (mut update, mut locator) = (Update::default(), Locator::new(&*workspace.files));
    let mut missing = Vec::new();
    let mut files = workspace.state.list_unselected_files(&covered)?;
    files.retain(|(key, _)| scope.selection.contains(key));
    files.extend(workspace.state.list_marked_files(&scope.selection.intersect(&covered))?);
    for (key, file) in files {
        let (key, is_tracked) = (key.as_str(), file.is_tracked());
        let is_outside_tag = tag_scope.as_ref().is_some_and(|covered| !covered.contains(key));
        if is_outside_tag || !scope.readable.contains(key) {
            let path = file.path;
            if is_outside_tag {
                let kind = DifferenceKind::OutsideTag;
                report.differences.extend(is_tracked.then_some(Difference { path, kind }));
            } else if matches!(locator.find_file(key), Ok(None)) {
                missing.push((key.to_owned(), path));
            } else {
                report.differences.push(Difference { path, kind: DifferenceKind::Unreadable });
            }
        } else if !scope.included.contains(key) && !heads.contains_key(key) {
            heads.insert(key.into(), Vec::new());
        } else if !heads.contains_key(key) {
            let shown_heads = file.shown_heads;
            heads.extend((!shown_heads.is_empty()).then(|| (key.into(), shown_heads)));
        }
    }
    // A hidden file is forgotten once it is deleted. Without its old path, a rename would become a copy.
    let mut moved_keys = HashSet::new();
    if !missing.is_empty() {
        let renames =
            [find_unsaved_renames(workspace)?, find_unrecorded_moves(workspace)?].concat();
        let is_visible = |(_, new_key): &(String, String)| scope.readable.contains(new_key);
        moved_keys.extend(renames.into_iter().filter(is_visible).map(|(old_key, _)| old_key));
    }
    for (key, path) in missing {
        if moved_keys.contains(&key) {
            report.differences.push(Difference { path, kind: DifferenceKind::Unreadable });
        } else {
            update.put_file(&key, &FileState::default());
            update.remove_setting(setting::CHECKPOINT);
        }
    }
    workspace.state.commit_update(update).map(|()| report)
}
