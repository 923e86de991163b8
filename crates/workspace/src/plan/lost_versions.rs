//! The unsaved work that a version becomes when a restore has lost it.

use std::collections::BTreeMap;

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
/// that the cluster has. The versions in `log` up to `sentinel_time_us` precede the restore.
pub fn create_lost_state(
    prefix: &Prefix,
    file: &FileState,
    stored: Option<Base>,
    log: &[Version],
    sentinel_time_us: Option<i64>,
) -> Result<FileState> {
    let was_concurrent = |v: &Version| file.shown_heads.iter().any(|head| head.base.id == v.id);
    let is_ancestor = |version: &&Version| {
        Some(version.time.as_microsecond()) <= sentinel_time_us && !was_concurrent(version)
    };
    let untracked = FileState::create_untracked(&file.path);
    let mut state = FileState { base: stored, is_open: file.is_open, ..untracked };
    let Some(lost_value) = file.get_base_value().filter(|_| !file.is_removed) else {
        // A deletion needs a parent. As one of the first version, it hides no edit.
        let first = match stored {
            None => log.last(),
            Some(Base { id, value: None, .. }) => {
                log.iter().rfind(|v| !v.deleted && v.parents.contains(&id))
            }
            Some(_) => None,
        };
        let base = first.filter(is_ancestor).map(Base::from_version).or(stored);
        return Ok(FileState { base, is_removed: true, ..state });
    };
    let (head, stored_id) = (log.first(), stored.map(|base| base.id));
    let head_value = head.and_then(FileValue::from_version);
    // The lost version changed at most the mode and the case of a head that this workspace skipped.
    let skipped = head.filter(is_ancestor).filter(|head| {
        Some(head.id) != stored_id
            && !file.equal_heads.contains(&head.id)
            && head_value.is_some_and(|value| value.content == lost_value.content)
    });
    let is_successor = |v: &Version| stored_id.is_some_and(|id| v.parents.contains(&id));
    // An edit of `stored` conflicts with a deletion, but `sync` would delete a file with its value.
    let is_unmodified = stored.and_then(|base| base.value) == Some(lost_value);
    if skipped.is_none()
        && head_value.map_or(is_unmodified, |value| value != lost_value)
        && log.iter().any(|version| is_successor(version) && !was_concurrent(version))
    {
        // The lost version may have undone the edits of versions that this workspace skipped.
        // A merge from `stored` would repeat them, while one without a parent needs a decision.
        return Ok(FileState { base: None, ..state });
    }
    // A change of case is unsaved work only as a rename of the version that `sync` would adopt.
    let has_other_case =
        |version: &&Version| !has_same_case(prefix.get_relative_path(&version.path), &file.path);
    let ancestor = skipped.or(log.iter().find(|version| Some(version.id) == stored_id));
    state.base = skipped.map(Base::from_version).or(stored);
    let renamed = head.filter(|_| head_value == Some(lost_value)).or(ancestor);
    if let Some(version) = renamed.filter(has_other_case)
        && ancestor.iter().all(has_other_case)
    {
        state.base = Some(Base::from_version(version));
        state.source =
            prefix.create_reference(prefix.get_relative_path(&version.path), state.base)?;
    }
    Ok(state)
}
