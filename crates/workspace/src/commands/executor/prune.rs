//! Removing the directories that no version needs.

use std::collections::{BTreeSet, HashSet};

use deltastore_client::Result;

use crate::commands::executor::added_files::list_added_files;
use crate::names::DIRECTORY_MARKER;
use crate::paths::{join_path, list_ancestors};
use crate::report::Failure;
use crate::state::{Update, setting};
use crate::working_copy::locator::Locator;
use crate::working_copy::sync_ancestors;
use crate::workspace::Workspace;

/// Removes the empty directories above the absent files `keys`, except those with a tracked or added
/// marker that is not in `keys`. Returns those that failed, unless they are in use.
pub fn prune_directories(
    workspace: &Workspace,
    keys: &HashSet<&str>,
    update: &mut Update,
) -> Result<Vec<Failure>> {
    let previous = workspace.state.get_or_default(setting::OBSOLETE_DIRECTORIES)?;
    let retried: Vec<_> = previous.iter().map(|key| join_path(key, DIRECTORY_MARKER)).collect();
    let directories = list_ancestors(retried.iter().map(String::as_str).chain(keys.clone()));

    let (mut locator, mut obsolete) = (Locator::new(&*workspace.files), BTreeSet::new());
    let (mut removed, mut failures) = (Vec::new(), Vec::new());
    let added_files = list_added_files(&workspace.state)?;
    for key in directories.into_iter().rev().filter(|key| !key.is_empty()) {
        let marker_key = join_path(key, DIRECTORY_MARKER);
        if (workspace.state.has_tracked_marker(key)? || added_files.contains_key(&marker_key))
            && !keys.contains(&*marker_key)
        {
            continue;
        }
        let Ok(locations) = locator.find_directories(key) else {
            obsolete.insert(key.to_owned());
            continue;
        };
        for location in locations {
            let is_current = workspace.files.is_current_directory(&location);
            let result = (!is_current).then(|| workspace.files.remove_directory(&location));
            if matches!(result, Some(Ok(()))) {
                removed.push(key);
            } else if workspace.files.is_empty_directory(&location) {
                obsolete.insert(key.to_owned());
                let error = result.and_then(Result::err).filter(|error| !error.is_file_busy());
                failures.extend(error.map(|error| Failure::new(&location, &error)));
            }
        }
    }
    if obsolete != previous {
        update.put_setting(setting::OBSOLETE_DIRECTORIES, &obsolete);
    }
    sync_ancestors(&*workspace.files, removed.into_iter()).map(|()| failures)
}
