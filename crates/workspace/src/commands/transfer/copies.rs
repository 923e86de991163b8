//! Telling the results of `cp` from those of `mv`, which have the same state.

use std::collections::{BTreeMap, HashMap};

use deltastore_client::Result;
use deltastore_model::VersionId;

use crate::plan::Plan;
use crate::plan::transfer::Transfer;
use crate::selection::Selection;
use crate::state::{State, Update, setting};

/// Returns the entries of `setting::COPY_SOURCES` whose files still have those sources.
pub fn list_unsaved_copies(state: &State) -> Result<BTreeMap<String, VersionId>> {
    let mut copies = BTreeMap::new();
    for (key, id) in state.get_or_default(setting::COPY_SOURCES)? {
        if state.find_file(&key, "")?.source.is_some_and(|source| source.id == id) {
            copies.insert(key, id);
        }
    }
    Ok(copies)
}

/// Adds to `plan.update` which of the files that `plan` creates are copies.
pub fn record_copies(state: &State, plan: &mut Plan, transfer: Transfer) -> Result<()> {
    let mut copies = list_unsaved_copies(state)?;
    let old_keys: HashMap<_, _> =
        plan.list_renames().map(|(old, new)| (&new.key, &old.key)).collect();
    for write in plan.writes.iter().filter(|write| write.value.is_some()) {
        let is_copy = transfer == Transfer::Copy
            || old_keys.get(&write.key).is_some_and(|key| copies.contains_key(*key));
        match write.target.source.as_ref().filter(|_| is_copy) {
            Some(source) => copies.insert(write.key.clone(), source.id),
            None => copies.remove(&write.key),
        };
    }
    state.change_setting(&mut plan.update, setting::COPY_SOURCES, |known| *known = copies)
}

/// Sets `setting::HAS_UNRECORDED_COPIES` in a state without `setting::ROOT`, which an earlier release
/// wrote, and removes it once no file has a source.
pub fn update_unrecorded_copies(state: &mut State) -> Result<()> {
    if state.has_setting(setting::ROOT) && !state.has_setting(setting::HAS_UNRECORDED_COPIES) {
        return Ok(());
    }
    let marked = state.list_files(&Selection::select_all(), |summary| summary.is_marked)?;
    let has_sources = marked.iter().any(|(_, file)| file.source.is_some())
        || state.has_setting(setting::PENDING_WRITES);
    let mut update = Update::default();
    match (has_sources, state.has_setting(setting::HAS_UNRECORDED_COPIES)) {
        (true, false) => update.put_setting(setting::HAS_UNRECORDED_COPIES, &true),
        (false, true) => update.remove_setting(setting::HAS_UNRECORDED_COPIES),
        _ => {}
    }
    state.commit_update(update)
}
