//! Deciding which writes of an interrupted command happened.

use std::collections::{HashMap, HashSet};

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::commands::executor::aliases::record_aliases;
use crate::commands::executor::permissions::update_moved_permissions;
use crate::commands::executor::{Applied, finish_writes};
use crate::commands::observe::{observe_each, observe_keys};
use crate::names::is_marker;
use crate::paths::{join_path, spell_key, split_path};
use crate::plan::WorkingFile;
use crate::state::file::FileState;
use crate::state::pending::{PendingRename, PendingWrite, PendingWrites};
use crate::state::{Update, setting};
use crate::working_copy::locator::Locator;
use crate::working_copy::{LocalFile, WorkingCopy, get_local_value, sync_ancestors};
use crate::workspace::Workspace;

/// Returns where the files of `pending` are or would be.
fn list_locations(files: &dyn WorkingCopy, pending: &[PendingWrite]) -> Vec<String> {
    let mut locator = Locator::new(files);
    let list_file = |(key, ..): &PendingWrite| {
        let (directory_key, name) = split_path(key);
        let directories = locator.find_directories(directory_key).unwrap_or_default();
        Vec::from_iter(directories.iter().map(|directory| join_path(directory, &spell_key(name))))
    };
    pending.iter().flat_map(list_file).collect()
}

/// Removes the old path of each rename whose new path is among `written`, unless it has changed.
fn finish_renames(
    workspace: &Workspace,
    renames: &[PendingRename],
    written: &mut HashMap<String, Option<LocalFile>>,
) -> Result<()> {
    let mut renames = Vec::from_iter(renames);
    renames.retain(|rename| {
        written.contains_key(&rename.new_key) && !written.contains_key(&rename.old_key)
    });
    sync_ancestors(&*workspace.files, renames.iter().map(|rename| &*rename.new_key))?;
    for PendingRename { old_key, old_value, .. } in renames {
        let old =
            observe_keys(workspace, [&**old_key]).ok().and_then(|mut files| files.pop()?.local);
        if old
            .is_some_and(|old| old.value == *old_value && workspace.files.remove_file(&old).is_ok())
        {
            written.insert(old_key.clone(), None);
        }
    }
    Ok(())
}

/// Returns the files of `pending` that were written, each with the working file if it still has the
/// written value.
fn find_written_files(
    workspace: &Workspace,
    pending: &[PendingWrite],
) -> Result<HashMap<String, Option<LocalFile>>> {
    let find_file = |(key, target, _): &PendingWrite| {
        Ok((key.clone(), workspace.state.find_file(key, &target.path)?))
    };
    let observed = observe_each(workspace, pending.iter().map(find_file).collect::<Result<_>>()?);
    let logged: HashSet<_> =
        workspace.files.read_write_log().iter().map(|location| fold_path(location)).collect();
    let mut written = HashMap::new();
    for ((key, _, value), working) in pending.iter().zip(observed) {
        let Ok(WorkingFile { file, local, .. }) = working else { continue };
        // Removing a marker changes only the state.
        let local = local.filter(|local| value.is_some() || !local.is_directory());
        if get_local_value(&local) == *value {
            written.insert(key.clone(), local);
        } else if logged.contains(key)
            && local.is_some_and(|local| Some(local.value) != file.get_base_value())
        {
            written.insert(key.clone(), None);
        }
    }
    Ok(written)
}

/// Records the writes that an interrupted command completed. A snapshot learns those of the running one.
pub fn recover_writes(workspace: &mut Workspace) -> Result<()> {
    let (PendingWrites { writes: pending, renames: pending_renames }, mut update) =
        (workspace.state.get_or_default(setting::PENDING_WRITES)?, Update::default());
    if !workspace.is_snapshot {
        workspace.files.recover_files(&list_locations(&*workspace.files, &pending))?;
    }
    record_aliases(workspace, &mut update, &[])?;
    if pending.is_empty() {
        return workspace.state.commit_update(update);
    }
    let (mut written, keys) =
        (find_written_files(workspace, &pending)?, pending.iter().map(|write| &*write.0));
    let renames =
        Vec::from_iter(pending_renames.iter().map(|rename| (&*rename.old_key, &*rename.new_key)));
    // The removal of a marker always counts as written, even if its new directory was not created.
    let unfinished =
        renames.iter().filter(|(old, new)| is_marker(old) && !written.contains_key(*new));
    let kept_markers: HashSet<_> = unfinished.map(|(old, _)| *old).collect();
    written.retain(|key, _| !kept_markers.contains(&**key));
    if !workspace.is_snapshot {
        finish_renames(workspace, &pending_renames, &mut written)?;
        sync_ancestors(&*workspace.files, keys.clone())?;
    }
    for (key, previous) in workspace.state.get_or_default(setting::PENDING_REPLACEMENTS)? {
        if !written.contains_key(&key) {
            update.put_replacement(&key, &previous);
        }
    }
    update.remove_setting(setting::PENDING_REPLACEMENTS);
    for (key, target, value) in &pending {
        if let Some(local) = written.get(key) {
            let local = local.as_ref().filter(|_| *value == target.get_base_value());
            update.put_file(
                key,
                &FileState { stat: local.and_then(LocalFile::get_reliable_stat), ..target.clone() },
            );
        } else if target.get_merge().is_some()
            && let Ok(mut files) = observe_keys(workspace, [&**key])
            && let Some(WorkingFile { mut file, local: Some(_), .. }) = files.pop()
        {
            // The user may have edited the merge since it was written.
            file.conflict.merge.get_or_insert_default();
            update.put_file(key, &file);
        }
    }
    workspace.state.commit_update(update)?;
    if workspace.is_snapshot {
        return Ok(());
    }
    update_moved_permissions(workspace, keys.clone(), &renames)?;
    let absent_keys = keys
        .filter(|key| !kept_markers.contains(key) && !matches!(written.get(*key), Some(Some(_))))
        .collect();
    let mut update = Update::default();
    // An alias that cannot be renamed stays, and the next sync reports it.
    finish_writes(workspace, &mut update, &absent_keys, &mut Applied::default())?;
    workspace.state.commit_update(update)
}
