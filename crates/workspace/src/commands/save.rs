//! `save`: turning the unsaved changes of a workspace into one atomic change.
//!
//! The node that stores a change checks its rights, its locks and its parents. So a save asks nothing
//! first, unless it has new files, is large, or was refused and needs to say why.

pub(crate) mod bases;
mod early_staging;
pub(crate) mod moves;
pub(crate) mod parents;
mod predecessors;
mod resumption;
pub(crate) mod stale;
pub(crate) mod submit;
mod writers;

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::pin::pin;
use std::time::Duration;

use deltastore_client::{Error, Lock, Result, describe_causes};
use deltastore_model::{ErrorCode, fold_path};
use deltastore_scheduler::Phase;
use futures::future::{Either, select};

use crate::commands::branch_merge::pending::{check_pending_merge, create_placeholder};
use crate::commands::edit::set_marks;
use crate::commands::executor::added_files::include_named_additions;
use crate::commands::executor::aliases::record_aliases;
use crate::commands::executor::permissions::update_permissions;
use crate::commands::gate::pending_save::{SaveAttempt, settle_pending_save};
use crate::commands::gate::{Command, admit_command};
use crate::commands::held_locks::{
    LockListing, acquire_locks, adopt_locks, check_unlocked, confirm_sent_releases, probe_locks,
    recover_locks, settle_listed_locks,
};
use crate::commands::lost_versions::contents::mark_named_contents;
use crate::commands::lost_versions::retained_files::settle_retained_files;
use crate::commands::lost_versions::{
    HistoryProbe, find_lost_versions, probe_history, search_lost_versions,
};
use crate::commands::observe::{
    expand_selection, find_unmatched_paths, find_unsaved_files, list_undecided_paths,
};
use crate::commands::patterns::fetch_initial_patterns;
use crate::commands::resolve::conflicts::{find_moves, record_shown_files};
use crate::commands::resolve::renames::report_saved_renames;
use crate::commands::save::bases::submit_with_bases;
use crate::commands::save::moves::{ConfirmRenames, detect_edited_renames};
use crate::commands::save::parents::{choose_parents, fetch_neighbors};
use crate::commands::save::resumption::{
    clear_pending_checks, confirm_deletions, record_pending_checks, repeat_final_steps,
    report_saved_collisions,
};
use crate::commands::save::stale::LoadedVersions;
use crate::commands::save::submit::submit_change;
use crate::commands::save::writers::exclude_open_files;
use crate::commands::sync::verify::forget_lost_versions;
use crate::names::LOCKABLE_FILE;
use crate::paths::split_path;
use crate::plan::WorkingFile;
use crate::plan::collision::predict_collisions;
use crate::plan::constraints::{PathsByKey, check_included, check_unpinned};
use crate::plan::renames::detect_renames;
use crate::plan::save::{
    check_deletions, check_message, find_early_failure, is_surely_changed, is_worth_reporting,
    list_saved_renames, plan_changes,
};
use crate::remote::depot::Depot;
use crate::remote::rights::Rights;
use crate::report::{Failure, SaveReport};
use crate::selection::Selection;
use crate::state::Update;
use crate::state::file::{FileState, HeadsByKey};
use crate::state::pending::{PendingEntry, PendingSave};
use crate::working_copy::ignore::{IgnoreRules, PATTERN_FILE_BYTES_MAX};
use crate::working_copy::scan::{Candidate, Scan, scan_files};
use crate::working_copy::{Hasher, WorkingCopy};
use crate::workspace::Workspace;

/// A save with more changed files or bytes checks the token's rights before it hashes them.
const UNCHECKED_FILE_COUNT_MAX: usize = 1000;
const UNCHECKED_BYTES_MAX: u64 = 4 << 30;
/// How long a stored save waits for the requests that run beside it.
const STORED_PROBE_TIMEOUT: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// The sites load the bases of this many files while those are hashed.
const PRELOADED_BASE_COUNT: usize = 8;

/// What `save` does with an edit that seems to be of a version that a command has replaced since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StalePolicy {
    /// Stores nothing.
    #[default]
    Ask,
    /// Takes every edit for one of the synced version, without comparing bytes.
    Trust,
    /// Saves it as an edit of that earlier version, which gives a second head.
    Conflict,
}

#[derive(Clone, Debug, Default)]
pub struct SaveOptions {
    pub message: String,
    /// Keeps the locks and the marks of `edit`, which a save otherwise removes from the files that it saves.
    pub keeps_open: bool,
    /// Saves the deletions of missing files even if they are much of the tree.
    pub allows_mass_deletion: bool,
    /// Saves files that a program has open for writing.
    pub allows_busy_files: bool,
    pub on_stale: StalePolicy,
    /// Replaces all other evidence of a stale edit for its files.
    pub loaded_versions: LoadedVersions,
    /// Saves files that another holder has locked, and files with conflict markers.
    pub is_forced: bool,
    /// Decides on the new files that resemble a deleted one of another name. Without it they are new.
    pub confirm_renames: Option<ConfirmRenames>,
    /// The id of an abandoned branch or save, which counts as complete from this save on.
    pub completed_operation: Option<String>,
}

/// What a save learns from the requests that run beside it.
#[derive(Default)]
struct Probe {
    history: HistoryProbe,
    /// The locks on the saved files that are in this workspace's name.
    own_locks: Vec<Lock>,
    listing: Option<LockListing>,
}

fn start_probe<'a>(
    workspace: &Workspace,
    depot: &'a Depot<'_>,
    keys: Selection,
) -> Result<impl Future<Output = Probe> + use<'a>> {
    let locks = workspace.state.get_locks()?;
    let (name, depot): (_, &'a Depot<'a>) = (workspace.get_holder_name(), depot);
    let history = probe_history(&workspace.state, depot)?;
    Ok(async move {
        let (history, (mut own_locks, listing)) =
            futures::join!(history, probe_locks(depot, locks, keys));
        own_locks.retain(|lock| *lock.workspace == name);
        Probe { history, own_locks, listing }
    })
}

/// Saves the selected new, changed and deleted files as one atomic change. A rename is saved whole,
/// whichever of its paths is selected.
///
/// If they exceed the limits of a change, new files are saved first, in changes of their own, and all
/// edits and deletions are in the last.
pub async fn save_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    options: &SaveOptions,
) -> Result<SaveReport> {
    admit_command(workspace, Some(depot), Command::Save).await?;
    let (mut report, selection) = (SaveReport::default(), expand_selection(workspace, selection)?);
    let (listing, result) =
        match save_selection(workspace, depot, &selection, options, &mut report).await {
            Ok(listing) => (listing, report_saved_collisions(workspace, depot, &mut report).await),
            Err(error) => (None, Err(error)),
        };
    if result.is_ok() && report.changes.is_empty() && !report.is_refused() {
        repeat_final_steps(workspace, &selection, &options.message, &mut report)?;
    }
    report.late_writes = workspace.files.find_late_writes();
    let report = finish_save(workspace, depot, listing, report, result).await?;
    if report.interruption.is_none() {
        // After a failure, the next save repeats the checks.
        let _ = clear_pending_checks(workspace);
    }
    Ok(report)
}

/// Makes the saved files read-only again, and releases their locks. An error means that nothing was
/// stored, so one after a stored change goes into the report.
pub async fn finish_save(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    listing: Option<LockListing>,
    mut report: SaveReport,
    result: Result<()>,
) -> Result<SaveReport> {
    match result {
        Err(error) if report.changes.is_empty() => return Err(error),
        result => report.interruption = result.err().map(|error| describe_causes(&error)),
    }
    find_moves(&workspace.state, depot, report.conflicts.iter_mut()).await;
    let keys = Vec::from_iter(report.files.iter().map(|file| fold_path(&file.path)));
    let results = [
        update_permissions(workspace, keys.iter().map(String::as_str)),
        record_shown_files(workspace, report.conflicts.iter()),
        report_saved_renames(workspace, depot, &mut report).await,
        settle_retained_files(workspace, depot, &mut report.locks.warnings).await,
    ];
    let errors = results.into_iter().filter_map(Result::err);
    report.locks.warnings.extend(errors.map(|error| describe_causes(&error)));
    settle_listed_locks(workspace, depot, listing, &mut report.locks).await;
    workspace.cache.evict_files();
    report.number = workspace.state.get_number().unwrap_or_default();
    Ok(report)
}

async fn save_selection(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    options: &SaveOptions,
    report: &mut SaveReport,
) -> Result<Option<LockListing>> {
    check_message(&options.message)?;
    recover_locks(workspace, depot).await?;
    let SaveOptions { ref message, is_forced, keeps_open, .. } = *options;
    let attempt =
        SaveAttempt { selection, message, is_forced, keeps_open, matches_options: &|_| true };
    let is_repeated = settle_pending_save(workspace, depot, attempt, report).await?;
    let earlier_file_count = if is_repeated { 0 } else { report.files.len() };
    let (mut rights, mut has_marked_contents) = (None, false);
    loop {
        let unsaved =
            select_unsaved_files(workspace, depot, selection, &mut rights, options, report).await?;
        if report.is_refused() {
            return Ok(None);
        }
        let has_version =
            |working: &&WorkingFile| working.file.base.is_some() || working.file.source.is_some();
        let derived = Vec::from_iter(
            unsaved.iter().filter(has_version).map(|u| (u.key.clone(), u.file.clone())),
        );
        let probe = start_probe(
            workspace,
            depot,
            unsaved.iter().map(|working| working.key.clone()).collect(),
        )?;
        let is_unmodified = unsaved.is_empty();
        let timeout = if is_unmodified { PROBE_TIMEOUT } else { STORED_PROBE_TIMEOUT };
        let user = rights.as_ref().map(|rights: &Rights| &*rights.user);
        let change_count = report.changes.len();
        let (result, probe) = match select(
            pin!(probe),
            pin!(save_unsaved(workspace, depot, selection, unsaved, user, options, report)),
        )
        .await
        {
            Either::Left((probe, save)) => (save.await, probe),
            Either::Right((result, probe)) => {
                (result, tokio::time::timeout(timeout, probe).await.unwrap_or_default())
            }
        };
        adopt_locks(workspace, &probe.own_locks)?;
        confirm_sent_releases(workspace, &probe.own_locks, report)?;
        let Err(error) = result else {
            if !options.keeps_open && !report.is_refused() {
                close_saved_files(workspace, selection, report, earlier_file_count)?;
            }
            let warnings = &mut report.locks.warnings;
            let has_lost_versions = match is_unmodified {
                true => search_lost_versions(workspace, depot, &probe.history, warnings).await?,
                false => find_lost_versions(workspace, depot, &probe.history, warnings).await?,
            };
            if has_lost_versions {
                continue;
            }
            if !has_marked_contents
                && mark_named_contents(workspace, depot, selection, warnings).await?
            {
                has_marked_contents = true;
                continue;
            }
            if report.changes.len() > change_count {
                // The sentinel of the new change stands for them.
                workspace.state.remove_sentinels(&probe.history.stored_sentinels)?;
            }
            return Ok(probe.listing);
        };
        match error.get_code() {
            Some(ErrorCode::Forbidden) if rights.is_none() => {
                rights = Some(depot.fetch_rights().await?)
            }
            Some(ErrorCode::UnknownParent | ErrorCode::NotFound)
                if forget_lost_versions(workspace, depot, &derived).await? => {}
            _ => return Err(error),
        }
    }
}

/// Ends the marks and locks of the files that a save has stored, or that it names. The first
/// `earlier_file_count` files of `report` are those of another save.
fn close_saved_files(
    workspace: &mut Workspace,
    selection: &Selection,
    report: &SaveReport,
    earlier_file_count: usize,
) -> Result<()> {
    let mut keys = Vec::from_iter(workspace.state.get_locks()?.held.into_keys());
    if keys.is_empty() {
        return Ok(());
    }
    let saved: HashSet<_> =
        report.files[earlier_file_count..].iter().map(|file| fold_path(&file.path)).collect();
    let skipped = Selection::from_iter(report.skipped.iter().map(|path| fold_path(path)));
    keys.retain(|key| saved.contains(key) || (selection.names_path(key) && !skipped.contains(key)));
    set_marks(workspace, &keys.iter().cloned().collect(), false)?;
    workspace.state.commit_locks(|locks| keys.iter().for_each(|key| locks.start_release(key)))
}

/// Returns the selected files that may have changed, without those that the workspace does not include.
fn list_candidates(
    workspace: &Workspace,
    selection: &Selection,
    report: &mut SaveReport,
) -> Result<Vec<Candidate>> {
    let (Scan { mut candidates, failures }, included) =
        (scan_files(workspace, selection)?, workspace.state.get_included()?);
    report.failures = failures;
    include_named_additions(workspace, selection, &mut candidates, report)?;
    if report.failures.is_empty() {
        let held = workspace.state.get_locks()?.held;
        let keys = candidates.iter().map(|candidate| &candidate.key).chain(held.keys());
        report.failures = find_unmatched_paths(&workspace.state, selection, keys)?;
    }
    report.excluded.clear();
    for Candidate { key, file, .. } in
        candidates.extract_if(.., |candidate| !included.contains(&candidate.key))
    {
        match check_included(&included, &key, &file.path) {
            Err(error) if selection.names_path(&key) => {
                report.failures.push(Failure::new(&file.path, &error))
            }
            _ => report.excluded.extend(is_worth_reporting(&included, &key).then_some(file.path)),
        }
    }
    let changed = candidates.iter().filter(|candidate| is_surely_changed(candidate));
    check_unpinned(
        &workspace.prefix,
        &workspace.state.get_pins()?,
        changed.map(|candidate| &*candidate.key),
    )?;
    Ok(candidates)
}

/// Fails if the working file at `location` is a `LOCKABLE_FILE` that others could not use.
fn check_pattern_file(files: &dyn WorkingCopy, location: &str) -> Result<()> {
    if fold_path(split_path(location).1) != LOCKABLE_FILE {
        return Ok(());
    }
    let rules = IgnoreRules::parse(&files.read_file(location, PATTERN_FILE_BYTES_MAX)?, "", None);
    rules.map(drop).map_err(|error| files.describe_error(location, error))
}

/// Hashes `candidates`, in a pass that also prepares the uploads of the large ones.
fn hash_candidates(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    candidates: Vec<Candidate>,
    report: &mut SaveReport,
) -> Result<Vec<WorkingFile>> {
    let _phase = Phase::start("hash", || candidates.len());
    let (prefix, mut update) = (&workspace.prefix, Update::default());
    let present = candidates.iter().filter(|candidate| candidate.location.is_some());
    let bases = present.filter_map(|Candidate { file, .. }| {
        prefix.create_reference(&file.path, file.base).ok()?
    });
    bases.take(PRELOADED_BASE_COUNT).for_each(|base| depot.cluster.preload_base(&base));
    let hasher = depot.cluster.create_hasher().map(|hasher| {
        move |file: &FileState, input: &File| {
            let path = prefix.get_server_path(&file.path).map_err(io::Error::other)?;
            hasher(
                &path,
                input,
                prefix.create_reference(&file.path, file.base).map_err(io::Error::other)?.as_ref(),
            )
        }
    });
    report.skipped.clear();
    let unsaved = find_unsaved_files(
        workspace,
        candidates,
        hasher.as_ref().map(|hasher| hasher as Hasher),
        &mut update,
        report,
    );
    record_aliases(workspace, &mut update, &[])?;
    workspace.state.commit_deferred(update).map(|()| unsaved)
}

/// Returns the files to save, unless it adds failures or overlapping edits to `report`. It fetches
/// `rights` for a large save. Every command that stores working files runs these checks.
pub(crate) async fn select_unsaved_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    rights: &mut Option<Rights>,
    options: &SaveOptions,
    report: &mut SaveReport,
) -> Result<Vec<WorkingFile>> {
    fetch_initial_patterns(workspace, depot).await?;
    let candidates = list_candidates(workspace, selection, report)?;
    let total_bytes: u64 = candidates.iter().filter_map(|candidate| candidate.size).sum();
    if rights.is_none()
        && (candidates.len() > UNCHECKED_FILE_COUNT_MAX || total_bytes > UNCHECKED_BYTES_MAX)
    {
        *rights = Some(depot.fetch_rights().await?);
    }
    let assumed = Rights::assume_all();
    let rights = rights.as_ref().unwrap_or(&assumed);
    report
        .failures
        .extend(candidates.iter().filter_map(|candidate| find_early_failure(rights, candidate)));
    if !report.failures.is_empty() {
        return Ok(Vec::new());
    }
    let mut unsaved = hash_candidates(workspace, depot, candidates, report)?;
    if !options.allows_busy_files {
        exclude_open_files(&*workspace.files, &mut unsaved, report).await;
    }
    check_unpinned(
        &workspace.prefix,
        &workspace.state.get_pins()?,
        unsaved.iter().map(|unsaved| &*unsaved.key),
    )?;
    for WorkingFile { key, file, local } in &mut unsaved {
        let error = local
            .as_ref()
            .and_then(|local| check_pattern_file(&*workspace.files, &local.location).err());
        report.failures.extend(error.map(|error| Failure::new(&file.path, &error)));
        report.failures.extend(rights.find_write_failure(key, &file.path));
        file.source.take_if(|source| {
            workspace
                .prefix
                .find_key(&source.path)
                .is_some_and(|key| !rights.readable.contains(&key))
        });
    }
    if report.failures.is_empty() && !options.allows_mass_deletion {
        check_deletions(&workspace.state, selection, &unsaved, report)?;
    }
    if !options.is_forced {
        report.overlapping = list_undecided_paths(workspace, &unsaved)?;
    }
    Ok(unsaved)
}

/// Locks the new path of each rename among `entries` whose old path is locked.
async fn move_locks(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    entries: &[PendingEntry],
) -> Result<()> {
    let (locks, mut files) = (workspace.state.get_locks()?, PathsByKey::new());
    let paths: PathsByKey =
        entries.iter().map(|entry| (fold_path(&entry.path), entry.path.clone())).collect();
    for (old_key, new_key) in list_saved_renames(&workspace.prefix, entries) {
        if locks.holds_exclusive(&old_key) && !locks.holds_exclusive(&new_key) {
            files.insert(new_key.clone(), paths[&new_key].clone());
        }
    }
    match files.is_empty() {
        true => Ok(()),
        false => acquire_locks(workspace, depot, &files, false).await.map(drop),
    }
}

/// Fails unless the workspace's tree has a part of the operation `id`, and a change can complete it.
async fn check_completion(depot: &Depot<'_>, id: &str, has_edits: bool) -> Result<()> {
    let tree = depot.cluster.find_incomplete_change(depot.prefix.as_str(), u64::MAX).await?;
    let problem = match tree.is_some_and(|tree| tree.operations.iter().any(|other| other.id == id))
    {
        false => "is no unfinished branch or save with files in this workspace",
        true if !has_edits => "is completed by a change, so edit a file first",
        true => return Ok(()),
    };
    Err(Error::Workspace(format!("operation={id:?} {problem}")))
}

/// Gives `unsaved` their sources and parents, unless it adds a refusal to `report`. Returns the result of
/// `fetch_neighbors`.
pub(crate) async fn link_unsaved_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    unsaved: &mut Vec<WorkingFile>,
    options: &SaveOptions,
    report: &mut SaveReport,
) -> Result<HeadsByKey> {
    detect_renames(&workspace.prefix, unsaved)?;
    detect_edited_renames(workspace, depot, unsaved, options.confirm_renames).await?;
    let heads = fetch_neighbors(workspace, depot, unsaved).await?;
    choose_parents(workspace, depot, unsaved, &heads, options, report).await?;
    Ok(heads)
}

/// Stores `unsaved`. `user` is known if they may need several changes.
async fn save_unsaved(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    mut unsaved: Vec<WorkingFile>,
    user: Option<&str>,
    options: &SaveOptions,
    report: &mut SaveReport,
) -> Result<()> {
    if let Some(id) = options.completed_operation.as_ref().filter(|_| report.changes.is_empty()) {
        check_completion(depot, id, !unsaved.is_empty()).await?;
    }
    let heads = link_unsaved_files(workspace, depot, &mut unsaved, options, report).await?;
    let is_undecided = |working: &mut WorkingFile| {
        working.is_ambiguous_old_version() && !selection.names_path(&working.key)
    };
    report.outdated.extend(unsaved.extract_if(.., is_undecided).map(|working| working.file.path));
    report.outdated.sort();
    report.outdated.dedup();
    let merge = check_pending_merge(workspace, depot, selection, &unsaved, report).await?;
    if report.is_refused() {
        return Ok(());
    }
    let colliding_keys = predict_collisions(&workspace.state, &unsaved, heads)?;
    let mut changes = plan_changes(&workspace.prefix, &workspace.state, unsaved)?;
    changes
        .extend(merge.as_ref().filter(|_| changes.is_empty()).map(|m| vec![create_placeholder(m)]));
    if let Some(user) = user.filter(|_| changes.len() > 1 && !options.is_forced) {
        check_unlocked(
            workspace,
            depot,
            changes.iter().flatten().map(|entry| fold_path(&entry.path)).collect(),
            user,
        )
        .await?;
    }
    record_pending_checks(workspace, colliding_keys, &changes)?;
    let change_count = changes.len();
    if let [_, .., last] = &changes[..] {
        confirm_deletions(workspace, last)?;
    }
    for (index, entries) in changes.into_iter().enumerate() {
        if options.keeps_open {
            move_locks(workspace, depot, &entries).await?;
        }
        let mut submit = async |workspace: &mut Workspace, entries| {
            let mark = match index + 1 < change_count {
                true => Some(workspace.state.commit_part_mark(selection)?),
                false => workspace
                    .state
                    .find_end_mark(selection, options.completed_operation.as_ref())?,
            };
            let save = PendingSave {
                mark,
                merge: merge.clone().filter(|_| index + 1 == change_count),
                ..PendingSave::new(&options.message, options.keeps_open, entries)
            };
            submit_change(workspace, depot, save, options.is_forced, report).await
        };
        submit_with_bases(workspace, depot, entries, &mut submit).await?;
    }
    Ok(())
}
