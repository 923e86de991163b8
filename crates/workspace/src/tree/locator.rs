//! Finding working files by their folded paths.

use std::collections::{HashMap, HashSet};
use std::fs::{self, FileType};
use std::io;

use deltastore_client::{Error, Result};
use deltastore_model::fold_path;

use super::names::{DIRECTORY_MARKER, check_name, is_reserved};
use super::{Tree, join_path, split_path};
use crate::STATE_DIRECTORY;
use crate::platform::Directory;

pub fn create_collision_error(locations: [&str; 2]) -> Error {
    let [first, second] = locations;
    Error::Workspace(format!(
        "{first:?} and {second:?} are one file, since paths ignore case; rename or remove one"
    ))
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// A regular file or a symbolic link.
    File,
    Directory,
    /// A device, a socket or a pipe.
    Special,
}

impl From<FileType> for Kind {
    fn from(file_type: FileType) -> Self {
        match (file_type.is_file() || file_type.is_symlink(), file_type.is_dir()) {
            (true, _) => Self::File,
            (_, true) => Self::Directory,
            _ => Self::Special,
        }
    }
}

/// Finds locations by folded path. It reads each directory once, so it must not outlive a removal.
pub struct Locator<'a> {
    tree: &'a Tree,
    /// The locations of each key whose directory has been read.
    entries: HashMap<String, Vec<(String, Kind)>>,
    read_directories: HashSet<String>,
    nested_workspaces: HashSet<String>,
}

impl Tree {
    pub fn create_locator(&self) -> Locator<'_> {
        let (entries, read_directories, nested_workspaces) = Default::default();
        Locator { tree: self, entries, read_directories, nested_workspaces }
    }
}

impl Locator<'_> {
    /// Returns the entries that have the folded path `key`. A reserved name has none.
    fn find_entries(&mut self, key: &str) -> Result<&[(String, Kind)]> {
        let directory_key = split_path(key).0;
        if !self.read_directories.contains(directory_key) {
            for location in self.find_directories(directory_key)? {
                self.read_directory(directory_key, &location)
                    .map_err(|error| self.tree.describe_error(&location, error))?;
            }
            self.read_directories.insert(directory_key.into());
        }
        if self.nested_workspaces.contains(directory_key) {
            return Err(Error::Workspace(format!(
                "directory={directory_key:?} is another workspace; move it out of this one"
            )));
        }
        let entries = self.entries.get(key).map_or(&[][..], Vec::as_slice);
        match entries.iter().find(|(_, kind)| *kind == Kind::Special) {
            None => Ok(entries),
            Some((location, _)) => {
                Err(Error::Workspace(format!("{location:?} is a device, a socket or a pipe")))
            }
        }
    }

    pub fn find_locations(&mut self, key: &str, kind: Kind) -> Result<Vec<String>> {
        let entries = self.find_entries(key)?.iter().filter(|entry| entry.1 == kind);
        let mut locations: Vec<_> = entries.map(|entry| entry.0.clone()).collect();
        locations.sort();
        Ok(locations)
    }

    pub fn find_directories(&mut self, key: &str) -> Result<Vec<String>> {
        match key {
            "" => Ok(vec![String::new()]),
            _ => self.find_locations(key, Kind::Directory),
        }
    }

    fn read_directory(&mut self, key: &str, location: &str) -> io::Result<()> {
        for entry in fs::read_dir(self.tree.get_path(location))? {
            let entry = entry?;
            let Ok(name) = entry.file_name().into_string() else { continue };
            let folded_name = fold_path(&name);
            if name == STATE_DIRECTORY && !key.is_empty() {
                self.nested_workspaces.insert(key.into());
            } else if !is_reserved(&folded_name) {
                let entries = self.entries.entry(join_path(key, &folded_name)).or_default();
                entries.push((join_path(location, &name), entry.file_type()?.into()));
            }
        }
        Ok(())
    }

    pub fn is_directory(&mut self, key: &str) -> Result<bool> {
        Ok(!self.find_directories(key)?.is_empty())
    }

    /// Returns the location of the file `key`. Every directory has a `DIRECTORY_MARKER`.
    pub fn find_file(&mut self, key: &str) -> Result<Option<String>> {
        match (&mut self.find_locations(key, Kind::File)?[..], split_path(key)) {
            ([], (directory_key, DIRECTORY_MARKER)) => {
                let directories = self.find_directories(directory_key)?;
                Ok(directories.first().map(|location| join_path(location, DIRECTORY_MARKER)))
            }
            ([], _) => Ok(None),
            ([location], _) => Ok(Some(std::mem::take(location))),
            ([first, second, ..], _) => Err(create_collision_error([first, second])),
        }
    }

    /// Creates the directories of the new file `path`, and returns its location.
    pub fn reserve_file(&mut self, path: &str) -> Result<String> {
        path.split('/').try_for_each(check_name)?;
        let key = fold_path(path);
        for location in self.find_directories(&key)? {
            self.remove_empty_tree(&location)?;
        }
        let (directory, name) = split_path(path);
        let location = join_path(&self.create_directory(directory)?, name);
        self.entries.insert(key, vec![(location.clone(), Kind::File)]);
        Ok(location)
    }

    /// Removes the directory `root` if there are only directories below it.
    fn remove_empty_tree(&mut self, root: &str) -> Result<()> {
        let (mut directories, mut index) = (vec![root.to_owned()], 0);
        while let Some(directory) = directories.get(index) {
            for (location, kind) in self.tree.list_directory(directory)? {
                if kind != Kind::Directory {
                    return Err(Error::Workspace(format!(
                        "this file replaces the directory {root:?}, which still contains \
                         {location:?}; move or remove that"
                    )));
                }
                directories.push(location);
            }
            index += 1;
        }
        directories.iter().rev().try_for_each(|location| {
            self.entries.remove(&fold_path(location));
            self.tree.remove_directory(location)
        })
    }

    fn create_directory(&mut self, path: &str) -> Result<String> {
        let key = fold_path(path);
        if let Some(location) = self.find_directories(&key)?.into_iter().next() {
            return Ok(location);
        }
        if let Some(location) = self.find_file(&key)? {
            return Err(Error::Workspace(format!(
                "the file or symbolic link {location:?} has the name of a needed directory"
            )));
        }
        let (parent, name) = split_path(path);
        let location = join_path(&self.create_directory(parent)?, name);
        self.tree.change_entry(&location, Directory::create_child)?;
        self.entries.insert(key.clone(), vec![(location.clone(), Kind::Directory)]);
        self.read_directories.insert(key);
        Ok(location)
    }
}
