//! Concurrent renames of one file. Its old path gets two deletions, which are equal heads, so only
//! their changes show that the file has two names now.

use std::collections::BTreeSet;

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::remote::depot::Depot;
use crate::remote::{limit_wait, map_concurrently};
use crate::report::{Conflict, SaveReport};
use crate::selection::Selection;
use crate::state::file::{Head, HeadsByKey, has_content};
use crate::state::pending::{ConcurrentDeletions, PendingEntry};
use crate::state::{State, Update, setting};
use crate::workspace::Workspace;

fn list_deletions(heads: &[Head]) -> impl Iterator<Item = &Head> {
    heads.iter().filter(|head| head.base.value.is_none())
}

/// Records which files of `heads` have several deletions. Call it once for an update.
pub fn record_deletions(state: &State, update: &mut Update, heads: &HeadsByKey) -> Result<()> {
    state.change_setting(update, setting::CONCURRENT_DELETIONS, |files| {
        files.retain(|key, file| heads.get(key).is_none_or(|heads| *heads == file.heads));
        for (key, heads) in heads.iter().filter(|(_, heads)| list_deletions(heads).count() > 1) {
            let create_file =
                || ConcurrentDeletions { heads: heads.clone(), new_paths: Vec::new() };
            files.entry(key.clone()).or_insert_with(create_file);
        }
    })
}

/// Returns the present paths of the files to which the deletions among `heads` renamed `key`.
async fn find_new_paths(depot: &Depot<'_>, key: &str, heads: &[Head]) -> Result<Vec<String>> {
    let mut paths = BTreeSet::new();
    for head in list_deletions(heads) {
        paths.extend(depot.follow_deletion(key, head).await?);
    }
    let mut keys = BTreeSet::new();
    Ok(paths.into_iter().filter(|path| keys.insert(fold_path(path))).collect())
}

/// Asks the cluster which of the selected files with several deletions have several names. What it
/// cannot learn now, a later command asks again.
pub async fn check_deletions(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
) -> Result<()> {
    let mut files = workspace.state.get_or_default(setting::CONCURRENT_DELETIONS)?;
    let (keys, mut update) = (Vec::from_iter(files.keys().cloned()), Update::default());
    for key in keys.into_iter().filter(|key| selection.contains(key)) {
        let file = files.get_mut(&key).expect("the key was listed");
        match limit_wait(find_new_paths(depot, &key, &file.heads)).await {
            Err(error) if error.is_transient() => break,
            Ok(paths) if paths.len() > 1 => file.new_paths = paths,
            _ => _ = files.remove(&key),
        }
    }
    let setting = setting::CONCURRENT_DELETIONS;
    workspace.state.change_setting(&mut update, setting, |recorded| *recorded = files)?;
    workspace.state.commit_update(update)
}

/// Adds to `conflicts` the selected files that are known to have several names.
pub fn report_renames(
    state: &State,
    selection: &Selection,
    conflicts: &mut Vec<Conflict>,
) -> Result<()> {
    let (files, pins) = (state.get_or_default(setting::CONCURRENT_DELETIONS)?, state.get_pins()?);
    for (key, ConcurrentDeletions { heads, new_paths }) in files {
        if new_paths.is_empty() || !selection.contains(&key) || pins.find_pin(&key).is_some() {
            continue;
        }
        let is_shown = has_content(&heads);
        match conflicts.iter_mut().filter(|_| is_shown).find(|other| other.get_key() == key) {
            Some(conflict) => conflict.new_paths = new_paths,
            None => {
                let parent = state.find_file(&key, "")?.get_base_id();
                conflicts
                    .push(Conflict { new_paths, ..Conflict::new(&heads[0].path, &heads, parent) })
            }
        }
    }
    Ok(())
}

/// Reports the renames of a save that someone else has made to another path.
pub async fn report_saved_renames(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    report: &mut SaveReport,
) -> Result<()> {
    let (state, mut update) = (&workspace.state, Update::default());
    let known = state.get_or_default(setting::CONCURRENT_DELETIONS)?;
    let has_rename = report.files.iter().any(|file| file.copied_from.is_some());
    let mut saved_keys = state.get_or_default(setting::PENDING_CHECKS)?.renamed_keys;
    if known.is_empty() && !has_rename && saved_keys.is_empty() {
        return Ok(());
    }
    let mut keys = Vec::new();
    saved_keys.extend(report.files.iter().map(|file| fold_path(&file.path)));
    for key in saved_keys {
        let file = state.find_file(&key, "")?;
        let has_other_heads = !(file.equal_heads.is_empty() && file.shown_heads.is_empty());
        let is_selected = known.contains_key(&key) || (has_other_heads && !file.is_tracked());
        keys.extend(is_selected.then_some(key));
    }
    let fetch_heads = async |key: &String| Ok((key.clone(), depot.fetch_heads(key).await?));
    let heads = limit_wait(map_concurrently(&keys, fetch_heads)).await?.into_iter().collect();
    record_deletions(state, &mut update, &heads)?;
    workspace.state.commit_update(update)?;
    let selection = keys.into_iter().collect();
    check_deletions(workspace, depot, &selection).await?;
    report_renames(&workspace.state, &selection, &mut report.conflicts)
}

/// Returns the entries that merge the deletions of the selected files, which keeps all their names.
pub fn plan_kept_renames(state: &State, selection: &Selection) -> Result<Vec<PendingEntry>> {
    let mut entries = Vec::new();
    for (key, file) in state.get_or_default(setting::CONCURRENT_DELETIONS)? {
        // The save of another file at that path merges the deletions too.
        let recorded = state.find_file(&key, "")?;
        let is_deleted = !has_content(&file.heads) && !recorded.is_tracked();
        if selection.contains(&key) && !file.new_paths.is_empty() && is_deleted {
            entries.push(PendingEntry {
                path: file.heads[0].path.clone(),
                parents: file.heads.iter().map(|head| head.base.id).collect(),
                value: None,
                origin: None,
                is_copy: false,
                recorded_origin: None,
                base_id: recorded.get_base_id(),
                local: None,
            });
        }
    }
    Ok(entries)
}
