//! Applying a `Plan`, so that a kill or a power loss at any point loses nothing.
//!
//! The intended states are made durable first. Each file is then written into `.deltastore/`, synced
//! and renamed into place, and the new states are recorded once the renames are durable. After an
//! interruption, `recover_writes` decides which writes happened. Last, empty directories are removed
//! and names get their case; both steps depend on the state alone, so that they can be repeated.

pub(crate) mod added_files;
pub(crate) mod aliases;
mod cached_ancestors;
mod ignore_files;
mod local_bases;
pub(crate) mod permissions;
pub(crate) mod prune;
pub(crate) mod recovery;
pub(crate) mod replacements;
pub(crate) mod writer;

use std::collections::{BTreeSet, HashSet};

use deltastore_client::Result;
use deltastore_model::{ErrorCode, fold_path};

use crate::batches::{drop_batch, map_batch};
use crate::commands::branch_merge::pending::end_reverted_merge;
use crate::commands::executor::added_files::{prune_added_files, record_added_files};
use crate::commands::executor::aliases::{record_aliases, rename_aliases};
use crate::commands::executor::ignore_files::{prune_ignore_files, retain_ignore_files};
use crate::commands::executor::permissions::update_moved_permissions;
use crate::commands::executor::prune::prune_directories;
use crate::commands::executor::replacements::{
    finish_replacements, keep_saved_versions, record_replacements,
};
use crate::commands::executor::writer::{WriteResult, get_download_directory, perform_writes};
use crate::commands::gate::admit_changes;
use crate::commands::held_locks::{lock_for_edit, release_keys};
use crate::commands::lost_versions::retained_files::{retain_lost_contents, settle_retained_files};
use crate::commands::observe::load_constraints;
use crate::plan::constraints::LockChanges;
use crate::plan::renames::{pair_renames, record_renames, record_restored_edits};
use crate::plan::resolve::check_not_carried;
use crate::plan::{Plan, Write, WriteSource};
use crate::remote::depot::Depot;
use crate::report::{ChangeKind, EditReport, Failure, FileChange, LockNotices};
use crate::state::file::FileState;
use crate::state::pending::{PendingRename, PendingWrites};
use crate::state::{PendingSync, Update, setting};
use crate::working_copy::{LocalFile, get_local_value};
use crate::workspace::Workspace;

/// What a plan has done to the working files.
#[derive(Default)]
pub struct Applied {
    pub files: Vec<FileChange>,
    pub failures: Vec<Failure>,
    /// The empty directories that could not be removed. The next command tries again.
    pub directory_failures: Vec<Failure>,
    /// The files that failed because the version to write is purged.
    pub purged_keys: BTreeSet<String>,
    /// Whether `retain_lost_contents` has kept a file.
    pub has_retained_files: bool,
}

/// Returns the state of the file of `write` after `result`.
fn create_final_state(write: &Write, result: &WriteResult) -> FileState {
    match result {
        Ok(stat) => {
            let stat = stat.filter(|_| write.value == write.target.get_base_value());
            FileState { stat, ..write.target.clone() }
        }
        // The failure may have shown that the metadata hides an edit.
        Err(_) => FileState { stat: None, ..write.file.clone() },
    }
}

fn record_outcome(write: &Write, result: &WriteResult, applied: &mut Applied) {
    let Write { key, local, target, value, source, .. } = write;
    match result {
        Ok(_) => {
            let kind = ChangeKind::classify(local.is_some(), value.is_some());
            let id = match source {
                WriteSource::Version(version) => Some(version.id),
                _ => target.get_base_id().filter(|_| *value == target.get_base_value()),
            };
            let origin = target.source.as_ref().filter(|origin| Some(origin.id) != id);
            let copied_from = origin.map(|origin| origin.path.to_string());
            applied.files.push(FileChange { path: target.path.clone(), kind, id, copied_from });
        }
        Err(error) => {
            applied.failures.push(Failure::new(&target.path, error));
            applied
                .purged_keys
                .extend((error.get_code() == Some(ErrorCode::Purged)).then(|| key.clone()));
        }
    }
}

/// Makes the next sync read the heads of the files that may end up with another spelling than their
/// parents', which the state does not keep beside that of a rename.
fn record_replaced_spellings(workspace: &mut Workspace, plan: &Plan) -> Result<()> {
    let (mut keys, mut update) = (Vec::new(), Update::default());
    for Write { key, file, source, .. } in &plan.writes {
        let is_renamed =
            file.source.as_ref().is_some_and(|s| !s.path.as_str().ends_with(&file.path));
        let is_transfer = matches!(source, WriteSource::Move | WriteSource::Copy(_));
        if file.get_base_value().is_some() && (is_renamed || is_transfer) {
            let is_respelled = workspace.state.find_tracked_path(key)?.as_ref() != Some(&file.path);
            keys.extend((is_renamed || is_respelled).then(|| key.clone()));
        }
    }
    if !keys.is_empty() {
        workspace.state.record_moved_keys(&mut update, keys)?;
    }
    workspace.state.commit_update(update)
}

/// Commits `plan.update`, and what `recover_writes` needs to know of the writes.
/// If the writes only install downloads, its sync runs beside those.
fn commit_intentions(workspace: &mut Workspace, plan: &mut Plan) -> Result<PendingSync> {
    let mut update = std::mem::take(&mut plan.update);
    let written = plan.writes.iter().filter(|write| write.value.is_some());
    record_aliases(
        workspace,
        &mut update,
        &Vec::from_iter(written.map(|write| &*write.target.path)),
    )?;
    if plan.writes.iter().any(|write| write.target.get_merge().is_some()) {
        update.put_setting(setting::HAS_MERGED, &true);
    }
    if !plan.writes.is_empty() {
        workspace.state.record_merge_reversals(&mut update, &plan.writes)?;
        retain_ignore_files(workspace, &mut update, plan)?;
        record_added_files(&workspace.state, &mut update, &plan.writes)?;
        let writes = map_batch(&plan.writes, |w| (w.key.clone(), w.target.clone(), w.value));
        let renames = plan.list_renames().filter_map(|(old, new)| {
            let old_value = get_local_value(&old.local)?;
            Some(PendingRename { old_key: old.key.clone(), old_value, new_key: new.key.clone() })
        });
        let pending = PendingWrites { writes, renames: renames.collect() };
        update.put_setting(setting::PENDING_WRITES, &pending);
        drop_batch(pending.writes);
        workspace.files.clear_write_log();
    }
    match !plan.writes.is_empty() && plan.writes.iter().all(Write::replaces_content) {
        true => workspace.state.commit_deferred(update).map(|()| workspace.state.start_sync()),
        false => workspace.state.commit_update(update).map(|()| PendingSync::default()),
    }
}

/// Applies `plan`. A file that fails keeps the state `Write::file`. Without `depot`, no write may
/// need a download.
pub async fn execute_plan(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    plan: Plan,
) -> Result<Applied> {
    let (applied, update) = apply_plan(workspace, depot, plan).await?;
    workspace.state.commit_update(update).map(|()| applied)
}

/// Like `execute_plan`, but returns the update that ends the pending writes. The caller adds its own
/// records and commits it before it changes a working file, which saves one sync of the state.
pub async fn apply_plan(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    mut plan: Plan,
) -> Result<(Applied, Update)> {
    let targets = plan.writes.iter().map(|write| (&*write.key, write.target.get_base_id()));
    admit_changes(workspace, depot, targets).await?;
    pair_renames(&mut plan, true);
    let mut applied = Applied::default();
    if let Some(depot) = depot {
        applied.has_retained_files = retain_lost_contents(workspace, depot, &plan).await?;
    }
    record_replaced_spellings(workspace, &plan)?;
    let replacing = record_replacements(workspace, &plan.writes, &mut plan.update)?;
    let keeps_files =
        depot.is_some_and(|depot| keep_saved_versions(workspace, depot, &plan.writes));
    let sync = commit_intentions(workspace, &mut plan)?;
    let (mut update, mut absent_keys) = (Update::default(), HashSet::new());
    let mut results = perform_writes(workspace, depot, &plan, sync).await?;
    if keeps_files {
        workspace.cache.evict_files();
    }
    finish_replacements(workspace, (&plan.writes, &mut results), replacing, &mut update);
    update.put_files(plan.writes.iter().zip(&results), |(write, result)| {
        (&write.key, create_final_state(write, result))
    });
    for (write, result) in plan.writes.iter().zip(&results) {
        record_outcome(write, result, &mut applied);
        let is_absent = match result {
            Ok(_) => write.value.is_none(),
            Err(_) => !write.local.as_ref().is_some_and(LocalFile::is_directory),
        };
        absent_keys.extend(is_absent.then_some(&*write.key));
    }
    workspace.state.commit_update(update)?;
    if applied.failures.is_empty() && !plan.writes.is_empty() {
        // Otherwise, the next command resumes the downloads.
        workspace.files.remove_temporary_directory(&get_download_directory(workspace));
    }
    let renames = Vec::from_iter(plan.list_renames().map(|(old, new)| (&*old.key, &*new.key)));
    update_moved_permissions(workspace, plan.writes.iter().map(|write| &*write.key), &renames)?;
    let mut update = Update::default();
    finish_writes(workspace, &mut update, &absent_keys, &mut applied)?;
    end_reverted_merge(workspace)?;
    drop_batch(plan.writes);
    Ok((applied, update))
}

/// Applies a plan that makes unsaved work, under the locks that it needs. A lock that another holder
/// has refuses the plan, and so does a cluster that grants none. Without `depot` it only warns.
pub async fn execute_edit(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    mut plan: Plan,
) -> Result<EditReport> {
    pair_renames(&mut plan, false);
    for (old, _) in plan.list_renames() {
        check_not_carried(&workspace.prefix, &workspace.state, &old.file)?;
    }
    record_renames(&workspace.prefix, &mut plan)?;
    record_restored_edits(&workspace.prefix, &mut plan);
    let constraints = load_constraints(workspace)?;
    let mut changes = constraints.admit_plan(&plan)?;
    for path in &plan.respelled_paths {
        constraints.add_spelling_locks(&mut changes, &workspace.state, path)?;
    }
    if plan.skips_locks {
        changes = LockChanges { obsolete: changes.obsolete, ..LockChanges::default() };
    }
    let removes_only_new_files =
        plan.writes.iter().all(|write| write.value.is_none() && !write.file.is_tracked())
            && plan.respelled_paths.is_empty();
    let mut locks = LockNotices::default();
    let is_rewritten =
        |write: &&Write| write.file.is_open && write.local.is_some() && write.value.is_some();
    let updated =
        plan.writes.iter().filter(is_rewritten).map(|write| write.target.path.clone()).collect();
    lock_for_edit(workspace, depot, &changes, &mut locks).await?;
    let LockChanges { needed, mut obsolete, .. } = changes;
    let result = execute_plan(workspace, depot, plan).await;
    let failed: Option<HashSet<_>> = result
        .as_ref()
        .ok()
        .map(|applied| applied.failures.iter().map(|f| fold_path(&f.path)).collect());
    let has_failed = |key: &String| failed.as_ref().is_none_or(|keys| keys.contains(key));
    obsolete.retain(|key| !has_failed(key));
    obsolete.extend(needed.into_keys().filter(has_failed));
    locks.acquired.retain(|path| !has_failed(&fold_path(path)));
    release_keys(workspace, depot, &obsolete, &mut locks).await?;
    let Applied { files, failures, has_retained_files, .. } = result?;
    if let Some(depot) = depot.filter(|_| has_retained_files) {
        settle_retained_files(workspace, depot, &mut locks.warnings).await?;
    }
    Ok(EditReport { files, failures, updated, locks, removes_only_new_files })
}

/// Brings the directories and the spellings to the committed state, and adds the end of the pending
/// writes to `update`.
pub fn finish_writes(
    workspace: &mut Workspace,
    update: &mut Update,
    absent_keys: &HashSet<&str>,
    applied: &mut Applied,
) -> Result<()> {
    applied.directory_failures = prune_directories(workspace, absent_keys, update)?;
    prune_added_files(workspace, update)?;
    rename_aliases(workspace, update, applied)?;
    prune_ignore_files(workspace, update)?;
    if workspace.state.has_setting(setting::PENDING_WRITES) {
        update.remove_setting(setting::PENDING_WRITES);
        workspace.files.clear_write_log();
    }
    Ok(())
}

/// Gives `files` other versions or shown heads, without touching their working files.
pub fn commit_files(workspace: &mut Workspace, files: Vec<(String, FileState)>) -> Result<()> {
    let mut update = Update::default();
    files.iter().for_each(|(key, file)| update.put_file(key, file));
    record_aliases(workspace, &mut update, &[])?;
    workspace.state.record_moved_keys(&mut update, files.into_iter().map(|(key, _)| key))?;
    workspace.state.commit_update(update)
}
