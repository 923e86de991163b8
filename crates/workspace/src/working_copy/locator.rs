//! Finding working files by their folded paths.

use deltastore_client::{Error, Result};
use deltastore_model::fold_path;
use foldhash::{HashMap, HashSet};

use crate::names::{DIRECTORY_MARKER, STATE_DIRECTORY, check_name, is_reserved};
use crate::paths::{join_path, split_path};
use crate::working_copy::{Kind, WorkingCopy};

pub fn create_collision_error(locations: [&str; 2]) -> Error {
    let [first, second] = locations;
    Error::Workspace(format!(
        "{first:?} and {second:?} are one file, since paths ignore case; rename or remove one"
    ))
}

/// Finds locations by folded path. It reads each directory once, so it must not outlive a removal.
pub struct Locator<'a> {
    files: &'a dyn WorkingCopy,
    /// The locations of each key whose directory has been read.
    entries: HashMap<String, Vec<(String, Kind)>>,
    read_directories: HashSet<String>,
    nested_workspaces: HashSet<String>,
}

impl<'a> Locator<'a> {
    pub fn new(files: &'a dyn WorkingCopy) -> Self {
        let (entries, read_directories, nested_workspaces) = Default::default();
        Self { files, entries, read_directories, nested_workspaces }
    }

    /// Returns the entries that have the folded path `key`. A reserved name has none.
    fn find_entries(&mut self, key: &str) -> Result<&[(String, Kind)]> {
        let directory_key = split_path(key).0;
        if !self.read_directories.contains(directory_key) {
            for location in self.find_directories(directory_key)? {
                self.read_directory(directory_key, &location)?;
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

    fn read_directory(&mut self, key: &str, location: &str) -> Result<()> {
        for entry in self.files.list_directory(location)? {
            let Ok(name) = entry.name.into_string() else { continue };
            let folded_name = fold_path(&name);
            if name == STATE_DIRECTORY && !key.is_empty() {
                self.nested_workspaces.insert(key.into());
            } else if !is_reserved(&folded_name) {
                let entries = self.entries.entry(join_path(key, &folded_name)).or_default();
                entries.push((join_path(location, &name), entry.kind));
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

    /// Returns `path` with the spelling of those of its directories that exist.
    pub fn find_spelling(&mut self, path: &str) -> Result<String> {
        let (directory, name) = split_path(path);
        Ok(match self.find_directories(&fold_path(directory))?.first() {
            Some(location) => join_path(location, name),
            None => join_path(&self.find_spelling(directory)?, name),
        })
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
        while let Some(directory) = directories.get(index).cloned() {
            for entry in self.files.list_directory(&directory)? {
                let location = join_path(&directory, &entry.name.to_string_lossy());
                if entry.kind != Kind::Directory {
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
            self.files.remove_directory(location)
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
        self.files.create_directory(&location)?;
        self.entries.insert(key.clone(), vec![(location.clone(), Kind::Directory)]);
        self.read_directories.insert(key);
        Ok(location)
    }
}
