//! The new files that a command writes without a source, as from a shelf. No state tracks them, so
//! `setting::ADDED_FILES` keeps them from being ignored, and their directories from being removed.

use std::collections::{BTreeSet, HashSet};

use deltastore_client::Result;

use crate::names::is_marker;
use crate::plan::Write;
use crate::state::{State, Update, setting};

pub fn record_added_files(state: &State, update: &mut Update, writes: &[Write]) -> Result<()> {
    let added = writes.iter().filter(|write| write.value.is_some() && !write.target.is_tracked());
    state.change_setting(update, setting::ADDED_FILES, |files| {
        files.extend(added.map(|write| (write.key.clone(), write.target.get_base_id())))
    })
}

/// Returns the keys of the added files that have got no version since.
pub fn list_added_keys(state: &State) -> Result<BTreeSet<String>> {
    let mut keys = BTreeSet::new();
    for (key, parent_id) in state.get_or_default(setting::ADDED_FILES)? {
        let file = state.find_file(&key, &key)?;
        keys.extend((!file.is_tracked() && file.get_base_id() == parent_id).then_some(key));
    }
    Ok(keys)
}

/// Forgets the added files that are saved or in `absent_keys`, and the markers, which the scan finds.
pub fn prune_added_files(
    state: &State,
    update: &mut Update,
    absent_keys: &HashSet<&str>,
) -> Result<()> {
    let keys = list_added_keys(state)?;
    state.change_setting(update, setting::ADDED_FILES, |files| {
        files
            .retain(|key, _| keys.contains(key) && !absent_keys.contains(&**key) && !is_marker(key))
    })
}
