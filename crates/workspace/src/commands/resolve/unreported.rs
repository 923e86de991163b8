//! The heads that `sync` has recorded but not reported, because it was interrupted, or their file was
//! busy or failed. `resolve` must not take a working file for a decision against them.

use std::collections::BTreeSet;

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::commands::observe::observe_keys;
use crate::report::{Conflict, SaveReport};
use crate::state::file::{HeadsByKey, is_conflict};
use crate::state::setting::Setting;
use crate::state::{State, Update};
use crate::workspace::Workspace;

const UNREPORTED_KEYS: Setting<BTreeSet<String>> = Setting::new("\0unreported_keys");

/// Adds to `update` the files that get other shown heads from it.
pub fn add_unreported_keys(state: &State, update: &mut Update) -> Result<()> {
    let mut added = Vec::new();
    for (key, file) in update.list_files(|key| !key.starts_with('\0')) {
        if !file.shown_heads.is_empty()
            && file.shown_heads != state.find_file(key, key)?.shown_heads
        {
            added.push(key.to_owned());
        }
    }
    state.change_setting(update, UNREPORTED_KEYS, |keys| keys.extend(added))
}

/// Adds to `update` that `conflicts` are reported.
pub fn remove_reported_keys(
    state: &State,
    update: &mut Update,
    conflicts: &[&Conflict],
) -> Result<()> {
    let mut keys = BTreeSet::new();
    for key in state.get_or_default(UNREPORTED_KEYS)? {
        if !state.find_file(&key, &key)?.shown_heads.is_empty() {
            keys.insert(key);
        }
    }
    for path in conflicts.iter().flat_map(|file| file.nested_paths.iter().chain([&file.path])) {
        keys.remove(&fold_path(path));
    }
    state.change_setting(update, UNREPORTED_KEYS, |recorded| *recorded = keys)
}

/// Refuses each file of `shown` whose unreported heads would become parents, and reports those.
pub fn check_reported(
    workspace: &Workspace,
    shown: &HeadsByKey,
    report: &mut SaveReport,
) -> Result<()> {
    let keys = workspace.state.get_or_default(UNREPORTED_KEYS)?;
    let keys = keys.iter().map(String::as_str).filter(|key| shown.contains_key(*key));
    for working in observe_keys(workspace, keys)? {
        let file = &working.file;
        if is_conflict(&file.shown_heads) || working.has_unsaved_work() {
            report.conflicts.push(Conflict::new(&file.path, &file.shown_heads, file.get_base_id()));
            report.add_refusal(
                &file.path,
                "`sync` did not list its heads. Look at them, and run the command again.",
            );
        }
    }
    Ok(())
}
