//! The case and the Unicode normalization form of names on disk.
//!
//! A file has the name of its version. A directory has the name that most versions below it give
//! it, so that the tree depends on the versions alone. A name on disk that differs from a version's
//! is a rename by the user, unless it is recorded as an *alias*.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use deltastore_client::{Error, Result};
use deltastore_model::fold_path;
use unicode_normalization::UnicodeNormalization;

use super::Applied;
use crate::report::{ChangeKind, Failure, FileChange};
use crate::state::{FileState, Setting, Update};
use crate::tree::{Kind, Locator, join_path, split_path};
use crate::{Selection, Workspace};

/// The names on disk that differ from a version's although the user did not rename them, by key.
/// The key of a directory ends with `/`. `None` stands for any name, until the entry is created.
pub type Aliases = BTreeMap<String, Option<String>>;

/// HFS+ changes the normalization form of every name, so only a change of case is a rename.
fn has_same_case(left: &str, right: &str) -> bool {
    left == right || left.nfc().eq(right.nfc())
}

/// Returns the directories above `path`, each with its trailing `/`, and then `path`.
fn list_prefixes(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(index, _)| &path[..=index]).chain([path])
}

fn get_name(prefix: &str) -> &str {
    split_path(prefix.trim_end_matches('/')).1
}

/// Returns the locations of a key of `Aliases`. An unreadable directory has none.
fn find_locations(locator: &mut Locator, key: &str) -> Vec<String> {
    let kind = if key.ends_with('/') { Kind::Directory } else { Kind::File };
    locator.find_locations(key.trim_end_matches('/'), kind).unwrap_or_default()
}

impl Workspace {
    /// Returns the most frequent name of a key of `Aliases` in the state, and whether it is the only.
    fn find_recorded_name(&self, key: &str) -> Result<Option<(&str, bool)>> {
        if !key.ends_with('/') {
            return Ok(self.state.find_tracked_path(key)?.map(|path| (get_name(path), true)));
        }
        let (depth, mut counts) = (key.matches('/').count() - 1, BTreeMap::<_, usize>::new());
        for index in self.state.find_range(key) {
            let summary = self.state.get_summary(index)?;
            if let Some(name) = summary.path.split('/').nth(depth).filter(|_| summary.is_tracked) {
                *counts.entry(name).or_default() += 1;
            }
        }
        let most_frequent = counts.iter().min_by_key(|(_, count)| Reverse(**count));
        Ok(most_frequent.map(|(name, _)| (*name, counts.len() == 1)))
    }

    /// Adds to `aliases` what is needed for files to get the spellings `paths`.
    fn add_aliases<'a>(
        &'a self,
        aliases: &mut Aliases,
        paths: impl Iterator<Item = &'a str>,
        keeps_renames: bool,
    ) -> Result<()> {
        let mut locator = self.tree.create_locator();
        let (mut visited, mut new_names) = (HashSet::new(), HashMap::new());
        let is_unvisited = |prefix: &&'a str| !prefix.ends_with('/') || visited.insert(*prefix);
        for prefix in paths.flat_map(list_prefixes).filter(is_unvisited) {
            let (key, name) = (fold_path(prefix), get_name(prefix));
            let locations = find_locations(&mut locator, &key);
            let find_recorded =
                || Ok::<_, Error>(self.find_recorded_name(&key)?.map(|pair| pair.0));
            if let Some(local_name) = locations.iter().map(|l| get_name(l)).find(|n| *n != name) {
                let is_renamed = locations.len() == 1
                    && find_recorded()?
                        .is_some_and(|recorded| !has_same_case(recorded, local_name));
                if !(is_renamed && keeps_renames) {
                    aliases.insert(key, Some(local_name.into()));
                }
            } else if locations.is_empty() && key.ends_with('/') {
                let first_name = find_recorded()?.unwrap_or(name);
                if *new_names.entry(key.clone()).or_insert(first_name) != name {
                    aliases.insert(key, None);
                }
            }
        }
        Ok(())
    }

    /// Adds to `update` the aliases that its files, and those with `other_paths`, need.
    pub(crate) fn record_aliases(&self, update: &mut Update, other_paths: &[&str]) -> Result<()> {
        let previous: Option<Aliases> = self.state.get_setting(Setting::Aliases)?;
        let mut aliases = previous.clone().unwrap_or_default();
        if previous.is_none() {
            // Format 1 never renamed directories, so no difference is a rename by the user.
            let summaries = self.state.find_range("").map(|index| self.state.get_summary(index));
            let summaries = summaries.collect::<Result<Vec<_>>>()?;
            let paths = summaries.iter().filter(|summary| summary.is_tracked).map(|s| s.path);
            self.add_aliases(&mut aliases, paths, false)?;
        }
        let paths = update.list_tracked_paths().chain(other_paths.iter().copied());
        self.add_aliases(&mut aliases, paths, true)?;
        if previous.as_ref() != Some(&aliases) {
            update.put_setting(Setting::Aliases, &aliases);
        }
        Ok(())
    }

    /// Renames each alias to its recorded name, and removes those that are no longer needed.
    pub(super) fn rename_aliases(&self, update: &mut Update, applied: &mut Applied) -> Result<()> {
        let previous: Aliases = self.state.get_setting(Setting::Aliases)?.unwrap_or_default();
        let (mut aliases, mut renamed) = (Aliases::new(), Vec::new());
        let mut locator = self.tree.create_locator();
        // Children come first, so that a rename invalidates no location that is still needed.
        for (key, alias) in previous.iter().rev() {
            let Some((name, is_only_name)) = self.find_recorded_name(key)? else { continue };
            let locations = find_locations(&mut locator, key);
            let is_alias =
                |location: &String| alias.as_ref().is_none_or(|a| a == get_name(location));
            if locations.iter().any(|l| get_name(l) != name) && locations.iter().any(is_alias) {
                renamed.push((key, name, self.tree.respell_entries(&locations, name)));
            }
            aliases.extend((!is_only_name).then(|| (key.clone(), Some(name.into()))));
        }
        self.tree.sync_directories(renamed.iter().map(|(key, ..)| key.as_str()))?;
        let mut locator = self.tree.create_locator();
        let written = applied.files.iter().filter(|_| !renamed.is_empty());
        let written_keys: HashSet<_> = written.map(|file| fold_path(&file.path)).collect();
        for (key, name, result) in renamed {
            let locations = find_locations(&mut locator, key);
            if let Some(location) = locations.iter().find(|l| !has_same_case(get_name(l), name)) {
                let cause = format!("the volume cannot store the spelling {name:?}");
                let error = result.err().unwrap_or(Error::Workspace(cause));
                applied.failures.push(Failure::new(location, &error));
                aliases.insert(key.clone(), Some(get_name(location).into()));
            } else if let Some(location) = locations.first().filter(|_| !written_keys.contains(key))
            {
                let path =
                    if key.ends_with('/') { join_path(location, "") } else { location.clone() };
                let kind = ChangeKind::Modified;
                applied.files.push(FileChange { path, kind, id: None, copied_from: None });
            }
        }
        if aliases != previous {
            update.put_setting(Setting::Aliases, &aliases);
        }
        Ok(())
    }

    /// Makes the tracked `file` a rename if the user changed the case of a name in `location`.
    pub(crate) fn apply_local_spelling(
        &self,
        file: &mut FileState,
        location: &str,
        aliases: &Aliases,
    ) -> Result<()> {
        let is_renamed = |(recorded, local): (&str, &str)| {
            let is_alias =
                |alias: &Option<String>| alias.as_ref().is_none_or(|a| a == get_name(local));
            !has_same_case(get_name(recorded), get_name(local))
                && !aliases.get(&fold_path(local)).is_some_and(is_alias)
        };
        if !file.is_tracked() {
            file.path = location.into();
        } else if list_prefixes(&file.path).zip(list_prefixes(location)).any(is_renamed) {
            file.source = self.find_copy_source(file, file, location)?;
            file.path = location.into();
            // Without a source the file is saved again, and a refresh has to record that.
            file.stat = file.stat.filter(|_| file.source.is_some());
        }
        Ok(())
    }

    /// Records the selected changes of case that another program made, and returns their files.
    pub(crate) fn record_local_spellings(
        &mut self,
        selection: &Selection,
    ) -> Result<Vec<FileState>> {
        let (mut update, mut files) = (Update::default(), Vec::new());
        let aliases = self.state.get_setting(Setting::Aliases)?.unwrap_or_default();
        let mut locator = self.tree.create_locator();
        for (key, recorded) in self.state.list_files(selection, |summary| summary.is_tracked)? {
            let Ok(Some(location)) = locator.find_file(&key) else { continue };
            let mut file = recorded.clone();
            self.apply_local_spelling(&mut file, &location, &aliases)?;
            if file.path != recorded.path {
                update.put_file(&key, &file);
                files.push(file);
            }
        }
        self.state.commit_update(update).map(|()| files)
    }
}
