//! What prevents an exact sync from writing a file: the ignored files in a directory that has its
//! path, one that has the path of its directory, and the permissions of its directories.

use std::collections::BTreeSet;

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::names::is_reserved;
use crate::paths::{join_path, list_directories, split_path};
use crate::report::Failure;
use crate::selection::Selection;
use crate::state::file::has_content;
use crate::working_copy::Kind;
use crate::working_copy::locator::Locator;
use crate::working_copy::scan::EntryName;
use crate::workspace::Workspace;

/// Returns the files that collide with the target's file `key`, unless one is tracked, reserved,
/// open for writing or outside `selection`.
pub fn list_colliding_files(
    workspace: &Workspace,
    locator: &mut Locator,
    selection: &Selection,
    key: &str,
) -> Result<Vec<EntryName>> {
    let (state, mut entries) = (&workspace.state, Vec::<EntryName>::new());
    let file = state.find_file(key, "")?;
    if !(file.is_tracked() || has_content(&file.shown_heads)) {
        return Ok(entries);
    }
    for directory_key in list_directories(key) {
        let location = locator.find_file(directory_key)?;
        if let Some(location) = location.filter(|file| !workspace.files.is_open_for_writing(file)) {
            let (directory, name) = split_path(&location);
            entries.push((directory.into(), name.into()));
        }
    }
    let mut directories = locator.find_directories(key)?;
    while let Some(directory) = directories.pop() {
        for entry in workspace.files.list_directory(&directory)? {
            let name = entry.name.to_string_lossy();
            match entry.kind {
                _ if is_reserved(&fold_path(&name)) => return Ok(Vec::new()),
                Kind::Directory => directories.push(join_path(&directory, &name)),
                Kind::File
                    if workspace.files.is_open_for_writing(&join_path(&directory, &name)) =>
                {
                    return Ok(Vec::new());
                }
                _ => entries.push((directory.clone(), entry.name)),
            }
        }
    }
    for (directory, name) in &entries {
        let key = fold_path(&join_path(directory, &name.to_string_lossy()));
        if !selection.contains(&key) || state.find_file(&key, "")?.is_tracked() {
            return Ok(Vec::new());
        }
    }
    Ok(entries)
}

/// Gives the owner all permissions on the directories at and above the paths of `failures`, without
/// the root, and the read permission on their files. Returns whether that changed one.
/// After an error, the failure stays.
pub fn grant_access(workspace: &Workspace, failures: &[Failure]) -> bool {
    let keys = Vec::from_iter(failures.iter().map(|failure| fold_path(&failure.path)));
    let keys = keys.iter().flat_map(|key| list_directories(key).chain([key.as_str()]));
    let (mut locator, mut has_changed) = (Locator::new(&*workspace.files), false);
    for key in BTreeSet::from_iter(keys.filter(|key| !key.is_empty())) {
        let locations = [Kind::Directory, Kind::File].map(|kind| locator.find_locations(key, kind));
        for location in locations.into_iter().flatten().flatten() {
            has_changed |= workspace.files.grant_entry_access(&location).unwrap_or_default();
        }
    }
    has_changed
}
