//! A directory that is renamed or deleted leaves its ignored files behind. The patterns of its ignore
//! file stay in the state, so that the next save does not store those files.

use std::collections::{HashMap, HashSet};

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::names::IGNORE_FILE;
use crate::paths::{join_path, split_path};
use crate::plan::{Plan, Write};
use crate::state::records::FileRecord;
use crate::state::setting::PatternFile;
use crate::state::{Update, setting};
use crate::working_copy::ignore::{IgnoreRules, PATTERN_FILE_BYTES_MAX};
use crate::working_copy::locator::Locator;
use crate::workspace::Workspace;

/// Adds to `update` the ignore files that `plan` moves, or removes with the rest of their directory.
pub fn retain_ignore_files(workspace: &Workspace, update: &mut Update, plan: &Plan) -> Result<()> {
    let Workspace { state, files, .. } = workspace;
    let writes = plan.writes.iter().filter(|write| split_path(&write.key).1 == IGNORE_FILE);
    let (removals, additions): (Vec<_>, Vec<_>) = writes.partition(|write| write.value.is_none());
    if removals.is_empty() {
        return Ok(());
    }
    let removed_keys: HashSet<_> =
        plan.writes.iter().filter(|write| write.value.is_none()).map(|write| &*write.key).collect();
    let mut contents = HashMap::new();
    for Write { key, local, .. } in removals {
        let directory = join_path(split_path(key).0, "");
        let Some(local) = local.as_ref().filter(|_| !directory.is_empty()) else { continue };
        let is_moved = additions.iter().any(|write| write.value == Some(local.value));
        let is_absent = |record: Result<FileRecord>| {
            record.is_ok_and(|record| {
                removed_keys.contains(record.get_key())
                    || record.get_summary().is_ok_and(|summary| !summary.is_tracked)
            })
        };
        // A file that cannot be read or parsed has failed every save, and must not fail its removal.
        if (is_moved || state.iterate_records(&directory).all(is_absent))
            && let Ok(content) = files.read_file(&local.location, PATTERN_FILE_BYTES_MAX)
            && IgnoreRules::parse(&content, "", None).is_ok()
        {
            contents.insert(fold_path(workspace.prefix.as_str()) + &directory, content);
        }
    }
    state.change_setting(update, setting::RETAINED_IGNORE_FILES, |retained| {
        retained.retain(|file| !contents.contains_key(&file.prefix));
        retained
            .extend(contents.into_iter().map(|(prefix, content)| PatternFile { prefix, content }));
    })
}

/// Adds to `update` the end of the retained files whose directories are gone, or have an ignore file.
pub fn prune_ignore_files(workspace: &Workspace, update: &mut Update) -> Result<()> {
    let (root, mut locator) =
        (fold_path(workspace.prefix.as_str()), Locator::new(&*workspace.files));
    workspace.state.change_setting(update, setting::RETAINED_IGNORE_FILES, |retained| {
        retained.retain(|file| {
            let key = file.prefix[root.len()..].trim_end_matches('/');
            locator.is_directory(key).unwrap_or(true)
                && !matches!(locator.find_file(&join_path(key, IGNORE_FILE)), Ok(Some(_)))
        })
    })
}
