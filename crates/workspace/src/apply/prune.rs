//! Removing the directories that no version needs.

use std::collections::{BTreeSet, HashSet};

use deltastore_client::Result;

use crate::Workspace;
use crate::state::{Setting, Update};
use crate::tree::{DIRECTORY_MARKER, join_path, list_ancestors};

/// The keys of the empty directories that a command had to leave, such as its current directory or
/// a mount point. They are not unsaved work, and each later removal tries them again.
pub type ObsoleteDirectories = BTreeSet<String>;

impl Workspace {
    pub(crate) fn get_obsolete_directories(&self) -> Result<ObsoleteDirectories> {
        Ok(self.state.get_setting(Setting::ObsoleteDirectories)?.unwrap_or_default())
    }

    pub(crate) fn has_tracked_marker(&self, directory_key: &str) -> Result<bool> {
        Ok(self.state.find_tracked_path(&join_path(directory_key, DIRECTORY_MARKER))?.is_some())
    }

    /// Removes the empty directories above the absent files `keys`, except those with a tracked
    /// marker that is not in `keys`.
    pub(crate) fn prune_directories(
        &self,
        keys: &HashSet<&str>,
        update: &mut Update,
    ) -> Result<()> {
        let previous = self.get_obsolete_directories()?;
        let retried: Vec<_> = previous.iter().map(|key| join_path(key, DIRECTORY_MARKER)).collect();
        let directories = list_ancestors(retried.iter().map(String::as_str).chain(keys.clone()));
        let current_directory = std::fs::canonicalize(".").ok();
        let (mut locator, mut obsolete) = (self.tree.create_locator(), BTreeSet::new());
        let mut removed = Vec::new();
        for key in directories.into_iter().rev().filter(|key| !key.is_empty()) {
            if self.has_tracked_marker(key)? && !keys.contains(&*join_path(key, DIRECTORY_MARKER)) {
                continue;
            }
            for location in locator.find_directories(key).unwrap_or_default() {
                let is_current = current_directory == Some(self.tree.get_path(&location));
                if !is_current && self.tree.remove_directory(&location).is_ok() {
                    removed.push(key);
                } else if self.tree.is_empty_directory(&location) {
                    obsolete.insert(key.to_owned());
                }
            }
        }
        if obsolete != previous {
            update.put_setting(Setting::ObsoleteDirectories, &obsolete);
        }
        self.tree.sync_directories(removed.into_iter())
    }
}
