//! The working files: finding them by identity, and changing them without leaving the workspace.
//!
//! A *location* is the `/`-separated path of a working file as it is spelled on disk. It differs
//! from the spelling of a version when the files of a directory disagree about its case.

mod durability;
mod locator;
mod names;
mod replace;
mod respell;

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::{fs, io};

use deltastore_client::{Error, Result};
use parking_lot::Mutex;

pub(super) use self::durability::map_concurrently;
pub(super) use self::locator::{Kind, Locator, create_collision_error};
pub use self::names::{DIRECTORY_MARKER, check_name, check_portable_path};
pub(super) use self::names::{is_marker, is_reserved};
pub(super) use self::replace::StagedFile;
use crate::STATE_DIRECTORY;
use crate::platform::{self, Capabilities, Directory};
use crate::state::FileMode;

/// The directory that `mkfs` creates in the root of a volume.
pub(super) const LOST_AND_FOUND: &str = "lost+found";

/// Splits `path` into its directory, which is empty for the root, and its name.
pub(super) fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

pub(super) fn join_path(directory: &str, name: &str) -> String {
    if directory.is_empty() { name.into() } else { [directory, "/", name].concat() }
}

/// Returns all directories above `paths`, including the root.
pub(super) fn list_ancestors<'a>(paths: impl Iterator<Item = &'a str>) -> BTreeSet<&'a str> {
    let mut ancestors = BTreeSet::new();
    for mut path in paths {
        while !path.is_empty() && ancestors.insert(split_path(path).0) {
            path = split_path(path).0;
        }
    }
    ancestors
}

pub(super) struct Tree {
    root: PathBuf,
    directory: Directory,
    capabilities_by_volume: Mutex<HashMap<u64, Capabilities>>,
}

impl Tree {
    pub fn open(root: &Path) -> Result<Self> {
        let directory = Directory::open(root).map_err(|error| Error::from_io(root, error))?;
        Ok(Self { root: root.into(), directory, capabilities_by_volume: Mutex::default() })
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    pub fn get_path(&self, location: &str) -> PathBuf {
        let mut path = self.root.clone();
        path.extend(location.split_terminator('/'));
        path
    }

    pub fn describe_error(&self, location: &str, error: io::Error) -> Error {
        Error::from_io(&self.get_path(location), error)
    }

    fn get_capabilities(&self, directory: &Path) -> io::Result<Capabilities> {
        let volume_id = platform::get_volume_id(directory)?;
        let mut known = self.capabilities_by_volume.lock();
        if let Some(&capabilities) = known.get(&volume_id) {
            return Ok(capabilities);
        }
        let state_directory = self.root.join(STATE_DIRECTORY);
        let is_state_volume = platform::get_volume_id(&state_directory)? == volume_id;
        let directory = if is_state_volume { &state_directory } else { directory };
        let capabilities =
            platform::probe_volume(&directory.join(names::create_temporary_name("")))?;
        Ok(*known.entry(volume_id).or_insert(capabilities))
    }

    /// Returns `mode`, or `FileMode::Regular` if the volume of `location` is known to lack it.
    pub fn get_storable_mode(&self, location: &str, mode: FileMode) -> FileMode {
        let get_capabilities =
            || self.get_capabilities(&self.get_path(split_path(location).0)).ok();
        let is_storable = match mode {
            FileMode::Regular => true,
            FileMode::Executable => get_capabilities().is_none_or(|c| c.has_executable_bit),
            FileMode::SymbolicLink => get_capabilities().is_none_or(|c| c.has_symbolic_links),
        };
        if is_storable { mode } else { FileMode::Regular }
    }

    /// Returns whether the directory `location` is the root of the workspace or of a volume.
    pub fn is_root_or_mount_point(&self, location: &str) -> bool {
        let get_volume_id = |location| platform::get_volume_id(&self.get_path(location)).ok();
        location.is_empty() || get_volume_id(location) != get_volume_id(split_path(location).0)
    }

    fn list_directory(&self, location: &str) -> Result<Vec<(String, Kind)>> {
        let convert_entry = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            Ok((
                join_path(location, &entry.file_name().to_string_lossy()),
                entry.file_type()?.into(),
            ))
        };
        fs::read_dir(self.get_path(location))
            .and_then(|entries| entries.map(convert_entry).collect())
            .map_err(|error| self.describe_error(location, error))
    }

    pub fn is_empty_directory(&self, location: &str) -> bool {
        fs::read_dir(self.get_path(location)).is_ok_and(|mut entries| entries.next().is_none())
    }

    /// Calls `change` with the directory and the name of `location`, following no symbolic link.
    fn change_entry(
        &self,
        location: &str,
        change: impl FnOnce(&Directory, &str) -> io::Result<()>,
    ) -> Result<()> {
        let (directory_location, name) = split_path(location);
        let apply_change = || {
            let mut directory = None;
            for segment in directory_location.split_terminator('/') {
                directory =
                    Some(directory.as_ref().unwrap_or(&self.directory).open_child(segment)?);
            }
            change(directory.as_ref().unwrap_or(&self.directory), name)
        };
        apply_change().map_err(|error| self.describe_error(location, error))
    }

    pub fn remove_directory(&self, location: &str) -> Result<()> {
        self.change_entry(location, Directory::remove_child)
    }

    /// Renames the file or the directory `source` to `location`, which must not exist.
    pub fn move_entry(&self, source: &str, location: &str) -> Result<()> {
        let path = self.get_path(source);
        self.change_entry(location, |directory, name| directory.add_file(name, &path))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn create_tree() -> (tempfile::TempDir, Tree) {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir_all(directory.path().join("root").join(STATE_DIRECTORY)).unwrap();
        let tree = Tree::open(&directory.path().join("root")).unwrap();
        (directory, tree)
    }

    #[test]
    fn directories_that_differ_in_case_are_one() {
        let (_directory, tree) = create_tree();
        assert_eq!(tree.create_locator().reserve_file("Art/E\u{301}/a").unwrap(), "Art/E\u{301}/a");
        assert_eq!(tree.create_locator().reserve_file("ART/\u{e9}/B").unwrap(), "Art/E\u{301}/B");
    }

    #[test]
    fn no_path_reaches_a_state_directory_or_a_git_repository() {
        let (_directory, tree) = create_tree();
        let paths = [".deltastore/state", "a/.DeltaStore/state", ".delta\u{17f}tore/lock"];
        for path in paths.into_iter().chain([".Git/hooks/pre-commit", "a/.git"]) {
            assert!(tree.create_locator().reserve_file(path).is_err(), "{path:?}");
        }
        assert_eq!(fs::read_dir(tree.get_root()).unwrap().count(), 1);
    }
}
