//! What lets the repetition of a killed save complete it, once its first change is recorded.

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::commands::executor::permissions::update_permissions;
use crate::commands::resolve::conflicts::show_conflicts;
use crate::plan::save::list_saved_renames;
use crate::remote::depot::Depot;
use crate::report::{Conflict, SaveReport};
use crate::selection::Selection;
use crate::state::file::{FileState, Head, is_conflict};
use crate::state::pending::PendingEntry;
use crate::state::{Update, setting};
use crate::workspace::Workspace;

/// Records the deletions among `entries` as intended. After an earlier change has stored the new path
/// of a renamed file, its old path would otherwise count as missing.
pub fn confirm_deletions(workspace: &mut Workspace, entries: &[PendingEntry]) -> Result<()> {
    let mut update = Update::default();
    for entry in entries.iter().filter(|entry| entry.value.is_none()) {
        let key = fold_path(&entry.path);
        let file = workspace.state.find_file(&key, &entry.path)?;
        update.put_file(&key, &FileState { is_removed: true, ..file });
    }
    workspace.state.commit_update(update)
}

/// Adds `colliding_keys` and the renames of `changes` to `setting::PENDING_CHECKS`.
pub fn record_pending_checks(
    workspace: &mut Workspace,
    colliding_keys: Vec<String>,
    changes: &[Vec<PendingEntry>],
) -> Result<()> {
    let mut update = Update::default();
    let renames = changes.iter().flat_map(|entries| list_saved_renames(&workspace.prefix, entries));
    workspace.state.change_setting(&mut update, setting::PENDING_CHECKS, |checks| {
        checks.colliding_keys.extend(colliding_keys);
        checks.renamed_keys.extend(renames.map(|(old_key, _)| old_key));
    })?;
    // It becomes durable with the pending save.
    workspace.state.commit_deferred(update)
}

/// Reports the conflicts of a file with a directory that this save or an interrupted one has caused.
pub async fn report_saved_collisions(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    report: &mut SaveReport,
) -> Result<()> {
    for key in workspace.state.get_or_default(setting::PENDING_CHECKS)?.colliding_keys {
        let conflicts = show_conflicts(workspace, depot, &key).await?;
        report.conflicts.retain(|conflict| conflict.get_key() != key);
        report.conflicts.extend(conflicts.into_iter().filter(|conflict| conflict.get_key() == key));
    }
    Ok(())
}

pub fn clear_pending_checks(workspace: &mut Workspace) -> Result<()> {
    let mut update = Update::default();
    workspace.state.change_setting(&mut update, setting::PENDING_CHECKS, |checks| {
        *checks = Default::default()
    })?;
    workspace.state.commit_deferred(update)
}

/// For a save that found nothing to store: makes the saved lockable files read-only, and reports the
/// conflicts of the last saved change again if that has `message`.
pub fn repeat_final_steps(
    workspace: &mut Workspace,
    selection: &Selection,
    message: &str,
    report: &mut SaveReport,
) -> Result<()> {
    let state = &workspace.state;
    let Some(change) = state.get_locks()?.saved_change else { return Ok(()) };
    let is_repeated = |head: &Head| head.change == Some(change) && *head.message == *message;
    for (_, file) in state.list_marked_files(selection)? {
        if is_conflict(&file.shown_heads) && file.shown_heads.iter().any(is_repeated) {
            report.conflicts.push(Conflict::new(&file.path, &file.shown_heads, file.get_base_id()));
        }
    }
    let keys = match state.get_checkpoint()? {
        Some(_) => Vec::from_iter(state.list_deviations(selection)?.into_keys()),
        None => {
            let records = state.iterate_selection(selection);
            records.map(|record| Ok(record?.get_key().into())).collect::<Result<_>>()?
        }
    };
    update_permissions(
        workspace,
        keys.iter().map(String::as_str).filter(|key| selection.contains(key)),
    )
}
