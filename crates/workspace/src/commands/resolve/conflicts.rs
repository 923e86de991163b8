//! Showing the user the heads that a later `resolve` may merge.

use std::collections::BTreeSet;

use deltastore_client::Result;

use crate::commands::executor::commit_files;
use crate::plan::collision::{find_collisions, report_collisions};
use crate::remote::depot::Depot;
use crate::remote::{limit_wait, map_concurrently};
use crate::report::Conflict;
use crate::selection::Selection;
use crate::state::file::{FileState, is_conflict};
use crate::workspace::Workspace;

/// Returns the current conflicts at or below `key`, and records their heads as shown.
pub async fn show_conflicts(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    key: &str,
) -> Result<Vec<Conflict>> {
    let (selection, mut conflicts) = (Selection::from_iter([key.into()]), Vec::new());
    let (mut all_heads, _) = depot.list_heads(key).await?;
    all_heads.retain(|key, _| selection.contains(key));
    let collisions = find_collisions(&workspace.state, &all_heads)?;
    let colliding: BTreeSet<_> = collisions.keys().chain(collisions.values().flatten()).collect();
    let mut files = Vec::new();
    for (key, heads) in all_heads.iter().filter(|(k, h)| is_conflict(h) || colliding.contains(k)) {
        let file = workspace.state.find_file(key, &heads[0].path)?;
        if is_conflict(heads) {
            conflicts.push(Conflict::new(&file.path, heads, file.get_base_id()));
        }
        files.push((key.clone(), FileState { shown_heads: heads.clone(), ..file }));
    }
    commit_files(workspace, files)?;
    report_collisions(&workspace.state, &collisions, &all_heads, &mut conflicts).map(|()| conflicts)
}

/// Sets `moved_to` of each of `conflicts` that has a deletion which was part of a rename. That is only
/// a hint, so a failure leaves it out.
pub async fn find_moves(depot: &Depot<'_>, conflicts: impl Iterator<Item = &mut Conflict>) {
    let find_move = async |conflict: &mut Conflict| {
        conflict.moved_to = depot.follow_renames(&conflict.get_key(), None).await?;
        Ok(())
    };
    let deleted = conflicts.filter(|conflict| conflict.heads.iter().any(|head| head.deleted));
    let _ = limit_wait(map_concurrently(deleted, find_move)).await;
}
