//! A lockable file is read-only until the workspace locks it. That is only a reminder to run `edit`,
//! which reports invalid patterns, so only a failure to record the state is an error here.

use std::collections::BTreeSet;

use deltastore_client::{FileStat, Result};
use deltastore_model::fold_path;

use crate::commands::observe::{observe_each, read_lockable_files};
use crate::plan::WorkingFile;
use crate::plan::constraints::LockableRules;
use crate::state::file::{FileMode, FileState};
use crate::state::setting::PatternFile;
use crate::state::{Update, setting};
use crate::working_copy::ignore::check_patterns;
use crate::workspace::Workspace;

/// Makes each lockable file of `keys` read-only, unless it is locked, open or unsaved. After a change
/// of the patterns, it does that for all files that they govern.
pub fn update_permissions<'a>(
    workspace: &mut Workspace,
    keys: impl IntoIterator<Item = &'a str>,
) -> Result<()> {
    update_moved_permissions(workspace, keys, &[])
}

/// Like `update_permissions`, where the old keys of `renames` gave the new keys their permissions.
pub fn update_moved_permissions<'a>(
    workspace: &mut Workspace,
    keys: impl IntoIterator<Item = &'a str>,
    renames: &[(&'a str, &'a str)],
) -> Result<()> {
    let Workspace { prefix, state, .. } = &*workspace;
    let applied = state.get_or_default(setting::APPLIED_PATTERNS)?;
    // While a pattern file is unreadable or invalid, its last valid patterns apply.
    let select_patterns = |(prefix, content): (String, Result<Vec<u8>>)| match content {
        Ok(content) if check_patterns(&content).is_ok() => Some(PatternFile { prefix, content }),
        _ => applied.iter().find(|file| file.prefix == prefix).cloned(),
    };
    let current =
        Vec::from_iter(read_lockable_files(workspace)?.into_iter().filter_map(select_patterns));
    let [old_rules, rules] = [&applied, &current].map(|files| LockableRules::parse_valid(files));
    let is_affected =
        |key: &&str| rules.is_lockable(prefix, key) || old_rules.is_lockable(prefix, key);
    let (mut update, locks) = (Update::default(), state.get_locks()?);
    let mut governed_keys = Vec::new();
    let is_changed = |file: &&PatternFile| !(applied.contains(file) && current.contains(file));
    let root = fold_path(prefix.as_str());
    let directories = applied.iter().chain(&current).filter(is_changed).map(|file| {
        file.prefix.strip_prefix(&root).unwrap_or_default().trim_end_matches('/').to_owned()
    });
    for record in state.iterate_selection(&directories.collect()) {
        let record = record?;
        governed_keys.extend(Some(record.get_key()).filter(is_affected).map(String::from));
    }
    let mut keys: BTreeSet<&str> = keys.into_iter().filter(is_affected).collect();
    keys.extend(renames.iter().filter(|(old, _)| is_affected(old)).map(|(_, new)| new));
    if current != applied {
        update.put_setting(setting::APPLIED_PATTERNS, &current);
        keys.extend(governed_keys.iter().map(String::as_str));
    }
    let files = keys.into_iter().map(|key| Ok((key.into(), state.find_file(key, key)?)));
    for WorkingFile { key, file, local } in
        observe_each(workspace, files.collect::<Result<_>>()?).into_iter().flatten()
    {
        let Some(local) = local.filter(|local| local.value.mode != FileMode::SymbolicLink) else {
            continue;
        };
        let is_saved = !file.has_unsaved_work(Some(local.value));
        let is_read_only = is_saved
            && !file.is_open
            && !locks.holds_exclusive(&key)
            && rules.is_lockable(prefix, &key);
        if let Ok(Some(stat)) = workspace.files.set_read_only(&local.location, is_read_only) {
            let is_valid =
                is_saved && local.is_stat_reliable && stat.is_same_after_rename(&local.stat);
            let stat = FileStat { is_unread: local.stat.is_unread, ..stat };
            update.put_file(&key, &FileState { stat: is_valid.then_some(stat), ..file });
        }
    }
    workspace.state.commit_deferred(update)
}
