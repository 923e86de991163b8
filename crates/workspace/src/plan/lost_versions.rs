//! The unsaved work that a version becomes when a restore has lost it.

use std::collections::{BTreeMap, HashSet};

use deltastore_client::{Result, Version, list_predecessors};
use deltastore_model::VersionId;

use crate::plan::spelling::has_same_case;
use crate::prefix::Prefix;
use crate::state::file::{Base, FileState, FileValue};
use crate::state::pending::PendingEntry;

/// Marks a lost version that was saved again. Its value is the id of a predecessor, so it has no
/// meaning in a successor or a copy that inherits it.
const LOST_EDIT_ATTRIBUTE: &str = "lost_edit_of";

/// Returns the versions that the working file of `entry` derives from.
pub fn list_origin_ids(entry: &PendingEntry) -> impl Iterator<Item = VersionId> {
    entry.origin.iter().map(|origin| origin.id).chain(entry.base_id)
}

pub fn mark_lost_edit(entry: &PendingEntry, attributes: &mut BTreeMap<String, String>) {
    let id = entry.parents.iter().copied().chain(list_origin_ids(entry)).next();
    let id = id.filter(|_| entry.value.is_some());
    attributes.extend(id.map(|id| (LOST_EDIT_ATTRIBUTE.into(), id.to_string())));
}

pub fn is_lost_edit(version: &Version) -> bool {
    let id = version.attributes.get(LOST_EDIT_ATTRIBUTE).and_then(|id| id.parse().ok());
    id.is_some_and(|id| list_predecessors(version).contains(&id))
}

/// Returns the state of `file`, whose parent is lost. `stored` is the latest of its recorded versions
/// that the cluster has.
///
/// Nothing shows whether another version in `log` precedes the lost one or is later work. So the
/// new parent is no head other than `stored`, except to keep a change of case, and the next save
/// conflicts with each such head.
pub fn create_lost_state(
    prefix: &Prefix,
    file: &FileState,
    stored: Option<Base>,
    log: &[Version],
) -> Result<FileState> {
    let is_concurrent = |base: &Base| file.shown_heads.iter().any(|head| head.base.id == base.id);
    // The parents of a lost version that the workspace has skipped are unknown, and can be any version.
    let is_lost = |id| log.iter().all(|version| version.id != id);
    let has_unknown_ancestors = stored.is_none() || file.list_skipped_parents().any(is_lost);
    let stored = stored.filter(|base| !is_concurrent(base));
    let parent_ids = HashSet::<_>::from_iter(log.iter().flat_map(|version| &version.parents));
    let heads = Vec::from_iter(log.iter().filter(|version| !parent_ids.contains(&version.id)));
    let stored_head = stored.filter(|base| matches!(heads[..], [head] if head.id == base.id));
    let mut state = FileState { is_open: file.is_open, ..FileState::create_untracked(&file.path) };
    state.conflict.merge = file.get_merge().map(|_| Box::default());
    let Some(lost_value) = file.get_base_value() else {
        // Without a stored version to delete, the deletion is only reported.
        return Ok(FileState { base: stored, is_removed: true, ..state });
    };
    if file.is_removed {
        // The working file may return from `.deltastore/removed/`, and must then have no older parent.
        return Ok(FileState { base: stored_head, is_removed: true, ..state });
    }
    if let [head] = heads[..]
        && (stored_head.is_some() || FileValue::from_version(head) == Some(lost_value))
    {
        // A change of case is unsaved work only as a rename. Another head may have decided against it.
        let get_path = |version: &'_ Version| prefix.get_relative_path(&version.path).to_owned();
        let has_other_case = |version: &Version| !has_same_case(&get_path(version), &file.path);
        let may_be_ancestor = stored_head.is_some()
            || has_unknown_ancestors
            || file.list_skipped_parents().any(|id| id == head.id);
        if has_other_case(head) && (may_be_ancestor || log.iter().all(has_other_case)) {
            let base = Some(Base::from_version(head));
            return Ok(FileState {
                base,
                source: prefix.create_source(&get_path(head), base)?,
                ..state
            });
        }
    }
    // A file without a parent succeeds the deletions at its path, instead of conflicting with them.
    let deleted = stored
        .filter(|base| base.value.is_some())
        .or_else(|| log.iter().rfind(|version| !version.deleted).map(Base::from_version))
        .filter(|_| heads.iter().all(|head| head.deleted));
    Ok(FileState { base: stored_head.or(deleted), ..state })
}
