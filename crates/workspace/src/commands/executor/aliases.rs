//! Recording the aliases that `plan::spelling` describes, and renaming them.

use std::collections::{HashMap, HashSet};

use deltastore_client::{Error, Result};
use deltastore_model::fold_path;

use crate::commands::executor::Applied;
use crate::paths::join_path;
use crate::plan::spelling::{
    apply_local_spelling, find_recorded_name, get_name, has_same_case, list_prefixes,
};
use crate::report::{ChangeKind, Failure, FileChange};
use crate::selection::Selection;
use crate::state::file::FileState;
use crate::state::setting::Aliases;
use crate::state::{Update, setting};
use crate::working_copy::locator::Locator;
use crate::working_copy::{Kind, sync_ancestors};
use crate::workspace::Workspace;

/// Returns the locations of a key of `Aliases`. A directory that the user may not read has none.
fn find_locations(locator: &mut Locator, key: &str) -> Result<Vec<String>> {
    let kind = if key.ends_with('/') { Kind::Directory } else { Kind::File };
    ignore_unusable_path(locator.find_locations(key.trim_end_matches('/'), kind))
}

/// Ignores the errors of a lookup that recur for its path, and that its file therefore reports. Any
/// other I/O error may be transient, and must not be taken for an absent entry.
fn ignore_unusable_path<T: Default>(result: Result<T>) -> Result<T> {
    use std::io::ErrorKind::{InvalidFilename, NotFound, PermissionDenied};
    match &result {
        Err(Error::Io { source, .. })
            if !matches!(source.kind(), InvalidFilename | NotFound | PermissionDenied) =>
        {
            result
        }
        _ => Ok(result.unwrap_or_default()),
    }
}

/// Adds to `aliases` what is needed for files to get the spellings `paths`.
fn add_aliases<'a>(
    workspace: &'a Workspace,
    aliases: &mut Aliases,
    paths: impl Iterator<Item = &'a str>,
    keeps_renames: bool,
) -> Result<()> {
    let mut locator = Locator::new(&*workspace.files);
    let (mut visited, mut new_names) = (HashSet::new(), HashMap::new());
    let is_unvisited = |prefix: &&'a str| !prefix.ends_with('/') || visited.insert(*prefix);
    for prefix in paths.flat_map(list_prefixes).filter(is_unvisited) {
        let (key, name) = (fold_path(prefix), get_name(prefix));
        let locations = find_locations(&mut locator, &key)?;
        let find_recorded =
            || Ok::<_, Error>(find_recorded_name(&workspace.state, &key)?.map(|pair| pair.0));
        if let Some(local_name) = locations.iter().map(|l| get_name(l)).find(|n| *n != name) {
            let is_renamed = locations.len() == 1
                && find_recorded()?.is_some_and(|recorded| !has_same_case(&recorded, local_name));
            if !(is_renamed && keeps_renames) {
                aliases.insert(key, Some(local_name.into()));
            }
        } else if locations.is_empty() && key.ends_with('/') {
            let first_name = find_recorded()?.unwrap_or_else(|| name.into());
            if *new_names.entry(key.clone()).or_insert(first_name) != name {
                aliases.insert(key, None);
            }
        }
    }
    Ok(())
}

/// Adds to `update` the aliases that its files, and those with `other_paths`, need.
pub fn record_aliases(
    workspace: &Workspace,
    update: &mut Update,
    other_paths: &[&str],
) -> Result<()> {
    let previous: Option<Aliases> = workspace.state.get_setting(setting::ALIASES)?;
    let mut aliases = previous.clone().unwrap_or_default();
    if previous.is_none() {
        // Format 1 never renamed directories, so no difference is a rename by the user.
        let files = workspace.state.list_files(&Selection::select_all(), |file| file.is_tracked)?;
        add_aliases(workspace, &mut aliases, files.iter().map(|(_, file)| &*file.path), false)?;
    }
    let paths = update.list_tracked_paths().chain(other_paths.iter().copied());
    add_aliases(workspace, &mut aliases, paths, true)?;
    if previous.as_ref() != Some(&aliases) {
        update.put_setting(setting::ALIASES, &aliases);
    }
    Ok(())
}

/// Renames each alias to its recorded name, and removes those that are no longer needed.
pub fn rename_aliases(
    workspace: &mut Workspace,
    update: &mut Update,
    applied: &mut Applied,
) -> Result<()> {
    let previous: Aliases = workspace.state.get_setting(setting::ALIASES)?.unwrap_or_default();
    let (mut aliases, mut planned) = (Aliases::new(), Vec::new());
    let mut locator = Locator::new(&*workspace.files);
    // Children come first, so that a rename invalidates no location that is still needed.
    for (key, alias) in previous.iter().rev() {
        let Some((name, is_only_name)) = find_recorded_name(&workspace.state, key)? else {
            continue;
        };
        let locations = match find_locations(&mut locator, key) {
            Ok(locations) => locations,
            Err(error) => {
                applied.failures.push(Failure::new(key.trim_end_matches('/'), &error));
                aliases.insert(key.clone(), alias.clone());
                continue;
            }
        };
        let is_alias = |location: &String| alias.as_ref().is_none_or(|a| a == get_name(location));
        if locations.iter().any(|l| get_name(l) != name) && locations.iter().any(is_alias) {
            planned.push((key, name.clone(), locations));
        }
        aliases.extend((!is_only_name).then(|| (key.clone(), Some(name))));
    }
    // After a kill, a directory whose files disagree may have either name.
    let mut intention = Update::default();
    workspace.state.change_setting(&mut intention, setting::ALIASES, |recorded| {
        let keys = planned.iter().map(|(key, ..)| *key).filter(|key| aliases.contains_key(*key));
        recorded.extend(keys.map(|key| (key.clone(), None)))
    })?;
    workspace.state.commit_update(intention)?;
    let renamed = Vec::from_iter(planned.iter().map(|(key, name, locations)| {
        (*key, &**name, workspace.files.respell_entries(locations, name))
    }));
    sync_ancestors(&*workspace.files, renamed.iter().map(|(key, ..)| key.as_str()))?;
    let mut locator = Locator::new(&*workspace.files);
    let written = applied.files.iter().filter(|_| !renamed.is_empty());
    let written_keys: HashSet<_> = written.map(|file| fold_path(&file.path)).collect();
    for (key, name, result) in renamed {
        let locations = find_locations(&mut locator, key).unwrap_or_default();
        if let Some(location) = locations.iter().find(|l| !has_same_case(get_name(l), name)) {
            let cause = format!("the volume cannot store the spelling {name:?}");
            let error = result.err().unwrap_or(Error::Workspace(cause));
            applied.failures.push(Failure::new(location, &error));
            aliases.insert(key.clone(), Some(get_name(location).into()));
        } else if let Some(error) = result.err().filter(|_| locations.is_empty()) {
            applied.failures.push(Failure::new(key.trim_end_matches('/'), &error));
        } else if let Some(location) = locations.first().filter(|_| !written_keys.contains(key)) {
            let path = if key.ends_with('/') { join_path(location, "") } else { location.clone() };
            let kind = ChangeKind::Modified;
            applied.files.push(FileChange { path, kind, id: None, copied_from: None });
        }
    }
    workspace.state.change_setting(update, setting::ALIASES, |recorded| *recorded = aliases)
}

/// Records the selected changes of case that another program made, and returns their files.
pub fn record_local_spellings(
    workspace: &mut Workspace,
    selection: &Selection,
) -> Result<Vec<FileState>> {
    let (mut update, mut files) = (Update::default(), Vec::new());
    let aliases = workspace.state.get_setting(setting::ALIASES)?.unwrap_or_default();
    let mut locator = Locator::new(&*workspace.files);
    for (key, recorded) in workspace.state.list_files(selection, |summary| summary.is_tracked)? {
        let Some(location) = ignore_unusable_path(locator.find_file(&key))? else { continue };
        let mut file = recorded.clone();
        apply_local_spelling(&workspace.prefix, &mut file, &location, &aliases)?;
        if file.path != recorded.path {
            update.put_file(&key, &file);
            files.push(file);
        }
    }
    workspace.state.commit_update(update).map(|()| files)
}
