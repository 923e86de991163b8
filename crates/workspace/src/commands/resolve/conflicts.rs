//! Showing the user the heads that a later `resolve` may merge.

use std::collections::BTreeSet;

use deltastore_client::{Result, Version};
use deltastore_model::{ErrorCode, fold_path};

use crate::commands::executor::commit_files;
use crate::plan::collision::{find_collisions, report_collisions};
use crate::plan::history::{collect_ancestors, names_base};
use crate::plan::resolve::collect_head_ids;
use crate::remote::depot::Depot;
use crate::remote::{limit_wait, map_concurrently};
use crate::report::Conflict;
use crate::selection::Selection;
use crate::state::conflict::ConflictRecord;
use crate::state::file::{FileState, is_conflict};
use crate::state::{State, Update};
use crate::working_copy::locator::Locator;
use crate::workspace::Workspace;

/// Returns the current conflicts at or below `key`, and records their heads as shown.
pub async fn show_conflicts(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    key: &str,
) -> Result<Vec<Conflict>> {
    let (selection, mut conflicts) = (Selection::from_iter([key.into()]), Vec::new());
    let mut all_heads = depot.list_heads(key).await?;
    all_heads.retain(|key, _| selection.contains(key));
    let collisions = find_collisions(&workspace.state, &all_heads)?;
    let colliding: BTreeSet<_> = collisions.keys().chain(collisions.values().flatten()).collect();
    let mut files = Vec::new();
    for (key, heads) in all_heads.iter().filter(|(k, h)| is_conflict(h) || colliding.contains(k)) {
        let file = workspace.state.find_file(key, &heads[0].path)?;
        if is_conflict(heads) {
            if !names_base(heads, &file)
                && !depot.is_ancestor(&(key.clone(), file.clone()), heads).await?
            {
                let message = format!(
                    "this site lacks your version of path={:?}; use another site, or run \
                     `deltastore sync` and try again later",
                    file.path
                );
                return Err(ErrorCode::Unavailable.with_message(message).into());
            }
            conflicts.push(Conflict::new(&file.path, heads, file.get_base_id()));
        }
        files.push((key.clone(), FileState { shown_heads: heads.clone(), ..file }));
    }
    commit_files(workspace, files)?;
    report_collisions(&workspace.state, &collisions, &all_heads, &mut conflicts).map(|()| conflicts)
}

/// Records that `conflicts` may not reach the user, until `record_shown_files`.
pub fn withdraw_shown_files<'a>(
    workspace: &mut Workspace,
    conflicts: impl Iterator<Item = &'a Conflict>,
) -> Result<()> {
    let mut update = Update::default();
    for key in collect_keys(&Vec::from_iter(conflicts)) {
        let mut file = workspace.state.find_file(&key, &key)?;
        if !file.shown_heads.is_empty() {
            file.conflict.is_unreported = true;
            update.put_file(&key, &file);
        }
    }
    workspace.state.commit_update(update)
}

/// Returns the keys of `conflicts` and of their nested paths.
fn collect_keys(conflicts: &[&Conflict]) -> BTreeSet<String> {
    let nested_paths = conflicts.iter().flat_map(|conflict| &conflict.nested_paths);
    conflicts.iter().map(|c| c.get_key()).chain(nested_paths.map(|path| fold_path(path))).collect()
}

/// Records that `conflicts` are reported, and which of them have a working file.
pub fn record_shown_files<'a>(
    workspace: &mut Workspace,
    conflicts: impl Iterator<Item = &'a Conflict>,
) -> Result<()> {
    let (mut locator, mut update) = (Locator::new(&*workspace.files), Update::default());
    let conflicts = Vec::from_iter(conflicts);
    let keys = BTreeSet::from_iter(conflicts.iter().map(|conflict| conflict.get_key()));
    for key in collect_keys(&conflicts) {
        let file = workspace.state.find_file(&key, &key)?;
        let mut conflict = ConflictRecord { is_unreported: false, ..file.conflict.clone() };
        if keys.contains(&key) && matches!(locator.find_file(&key), Ok(Some(_))) {
            conflict.seen_head_ids = collect_head_ids(&file.shown_heads);
        }
        if conflict != file.conflict {
            update.put_file(&key, &FileState { conflict, ..file });
        }
    }
    workspace.state.commit_update(update)
}

/// Returns whether a version of `key` that no deletion follows was saved with another file's copy of its
/// parent. That is how a rename and a new file at its old path were stored before versions had origins.
async fn may_be_reused(depot: &Depot<'_>, key: &str) -> Result<bool> {
    let log = depot.fetch_log(key, None).await?;
    let deleted = collect_ancestors(&log, log.iter().filter(|v| v.deleted).map(|v| v.id));
    let has_copy = async |version: &Version| {
        let copies = depot.list_successors(version.change, &version.parents).await?;
        Ok(copies.iter().any(|(_, id)| *id != version.id))
    };
    let edits = log.iter().filter(|v| v.origin.is_none() && !deleted.contains(&v.id));
    Ok(map_concurrently(edits, has_copy).await?.contains(&true))
}

/// Sets `moved_to` or `new_paths` of each of `conflicts` that has a deletion which was part of a rename.
/// That is only a hint, so a failure leaves it out.
pub async fn find_moves(
    state: &State,
    depot: &Depot<'_>,
    conflicts: impl Iterator<Item = &mut Conflict>,
) {
    let find_move = async |conflict: &mut Conflict| {
        let key = conflict.get_key();
        let head_ids = Vec::from_iter(conflict.heads.iter().map(|head| head.id));
        let parent_id = state.find_file(&key, &key)?.get_base_id();
        let mut found = depot.find_new_paths(&key, &head_ids, parent_id).await?;
        found.is_ambiguous |= !found.paths.is_empty() && may_be_reused(depot, &key).await?;
        conflict.moved_to = found.get_only_path();
        if found.is_ambiguous && !found.paths.is_empty() {
            (conflict.new_paths, conflict.is_ambiguous_move) = (found.paths, true);
        }
        Ok(())
    };
    let deleted = conflicts.filter(|conflict| conflict.heads.iter().any(|head| head.deleted));
    let _ = limit_wait(map_concurrently(deleted, find_move)).await;
}
