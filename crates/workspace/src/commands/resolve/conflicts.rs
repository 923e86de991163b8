//! Showing the user the heads that a later `resolve` may merge.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::Result;

use crate::commands::executor::commit_files;
use crate::commands::observe::{observe_each, read_local_text};
use crate::plan::WorkingFile;
use crate::plan::collision::{find_collisions, report_collisions};
use crate::plan::resolve::collect_head_ids;
use crate::plan::text::{has_conflict_markers, hash_lines};
use crate::remote::depot::Depot;
use crate::remote::{limit_wait, map_concurrently};
use crate::report::Conflict;
use crate::selection::Selection;
use crate::state::file::{FileState, is_conflict};
use crate::state::pending::ShownText;
use crate::state::{Update, setting};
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

/// Records the text that the working file of each of `conflicts` has as its heads are first shown.
pub fn record_shown_texts<'a>(
    workspace: &mut Workspace,
    conflicts: impl Iterator<Item = &'a Conflict>,
) -> Result<()> {
    let state = &workspace.state;
    let recorded = state.get_or_default(setting::SHOWN_TEXTS)?;
    let (mut texts, mut files) = (BTreeMap::new(), Vec::new());
    for (key, text) in &recorded {
        if text.head_ids == collect_head_ids(&state.find_file(key, key)?.shown_heads) {
            texts.insert(key.clone(), text.clone());
        }
    }
    for key in conflicts.map(Conflict::get_key).filter(|key| !texts.contains_key(key)) {
        let file = state.find_file(&key, &key)?;
        files.extend((!file.shown_heads.is_empty()).then_some((key, file)));
    }
    // Without a record, no edit counts as a merge.
    for WorkingFile { key, file, local } in observe_each(workspace, files).into_iter().flatten() {
        let text = local.as_ref().map_or(Ok(None), |local| read_local_text(workspace, local));
        // A missing file may come back, with all its lines.
        let Some(text) = text.ok().filter(|_| local.is_some() || !file.is_tracked()) else {
            continue;
        };
        // Removing the markers of an earlier merge is no merge of these heads.
        if text.as_deref().is_some_and(has_conflict_markers) {
            continue;
        }
        let (head_ids, line_hashes) =
            (collect_head_ids(&file.shown_heads), hash_lines(&text.unwrap_or_default()));
        texts.insert(key, ShownText { head_ids, line_hashes });
    }
    let mut update = Update::default();
    if texts != recorded {
        update.put_setting(setting::SHOWN_TEXTS, &texts);
    }
    workspace.state.commit_update(update)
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
