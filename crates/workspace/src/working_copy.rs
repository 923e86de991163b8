//! The working files.
//!
//! A *location* is the `/`-separated path of a working file as it is spelled on disk. It differs
//! from the spelling of a version when the files of a directory disagree about its case.

pub(crate) mod disk;
pub(crate) mod ignore;
pub(crate) mod installer;
pub(crate) mod locator;
pub(crate) mod scan;
pub(crate) mod wildcards;

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::{DirEntry, File};
use std::io;
use std::path::{Path, PathBuf};

use deltastore_client::{Error, FileStat, Result, UploadInput};
use deltastore_model::ContentHash;
use rayon::prelude::*;

use crate::names::is_marker;
use crate::paths::{list_ancestors, split_path};
use crate::report::LateWrite;
use crate::state::PendingSync;
use crate::state::file::{FileMode, FileState, FileValue};
use crate::working_copy::locator::Locator;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A regular file or a symbolic link.
    File,
    Directory,
    /// A device, a socket or a pipe.
    Special,
}

/// One name in a directory.
pub struct Entry {
    pub name: OsString,
    pub kind: Kind,
    pub is_link: bool,
    /// If false, a program can write the file and restore all of its metadata.
    pub has_change_time: bool,
    /// Lets the disk read the cached metadata without resolving the path again.
    pub handle: Option<DirEntry>,
}

/// A working file whose value is known.
#[derive(Clone, Debug)]
pub struct LocalFile {
    pub location: String,
    pub value: FileValue,
    pub stat: FileStat,
    /// False if a write might not change `stat`: the file has a writer, or a time in the future.
    pub is_stat_reliable: bool,
}

impl LocalFile {
    /// Returns the `DIRECTORY_MARKER` at `location`, for which no file exists.
    pub fn create_marker(location: String) -> Self {
        let value = FileValue::create_empty();
        Self { location, value, stat: FileStat::default(), is_stat_reliable: true }
    }

    pub fn is_directory(&self) -> bool {
        self.stat == FileStat::default() && is_marker(&self.location)
    }

    pub fn get_reliable_stat(&self) -> Option<FileStat> {
        self.is_stat_reliable.then_some(self.stat)
    }
}

/// Returns the value of a working file, or `None` if there is no file.
pub fn get_local_value(local: &Option<LocalFile>) -> Option<FileValue> {
    local.as_ref().map(|local| local.value)
}

/// The last step of a download.
pub struct Installation {
    pub temporary_path: PathBuf,
    pub size: u64,
    pub location: String,
    /// The working file to replace.
    pub expected: Option<LocalFile>,
    pub mode: FileMode,
}

/// Computes the hash of a large file with the given state.
pub type Hasher<'a> = &'a (dyn Fn(&FileState, &File) -> io::Result<ContentHash> + Sync);

/// Evidence of whether any program has read a working file. A failure only loses evidence.
pub trait ReadWatch {
    /// Returns whether `local` was read since it was last written.
    fn was_read(&self, local: &LocalFile) -> bool;
    /// Watches the file `key`, which was just written to `location` with `stat`. Returns its new metadata.
    fn start_watch(&self, key: &str, location: &str, stat: FileStat) -> Option<FileStat>;
    /// Returns the inode of the watched file of `key`, if no program has read it.
    fn find_unread_inode(&self, key: &str) -> Option<u64>;
    /// Ends the watch of `key`, or passes it to `new_key`.
    fn end_watch(&self, key: &str, new_key: Option<&str>);
}

/// A tree of working files. No method follows a symbolic link or leaves the tree, and none replaces
/// or removes a file that differs from the `LocalFile` that it is given.
pub trait WorkingCopy: Send + Sync {
    fn get_root(&self) -> &Path;

    fn get_path(&self, location: &str) -> PathBuf {
        let mut path = self.get_root().to_owned();
        path.extend(location.split_terminator('/'));
        path
    }

    fn describe_error(&self, location: &str, error: io::Error) -> Error {
        Error::from_io(&self.get_path(location), error)
    }

    /// Returns how many files a clone writes between two updates of the state.
    fn get_batch_file_count(&self) -> usize {
        16_384
    }

    fn get_read_watch(&self) -> Option<&dyn ReadWatch> {
        None
    }

    fn list_directory(&self, location: &str) -> Result<Vec<Entry>>;
    fn is_empty_directory(&self, location: &str) -> bool;
    /// Returns whether the directory `location` is the root of the workspace or of a volume.
    fn is_root_or_mount_point(&self, location: &str) -> bool;
    fn is_current_directory(&self, location: &str) -> bool;
    /// Returns whether anything, of any kind, is at `location`.
    fn has_entry(&self, location: &str) -> bool;

    /// Returns the metadata of `entry` of the directory `location`, or `None` if it no longer exists.
    fn read_stat(&self, location: &str, entry: &Entry) -> Result<Option<FileStat>>;
    /// Returns whether a program may have written the file without changing its metadata.
    fn may_hide_write(&self, directory: &str, name: &str) -> bool;
    /// Returns whether another program is known to have the file open or mapped for writing.
    fn is_open_for_writing(&self, location: &str) -> bool;
    /// Like `is_open_for_writing`, without the files that are known to be mapped. A program keeps a
    /// mapping for as long as it runs, but closes a file once it has written it.
    fn has_unfinished_write(&self, location: &str) -> bool;
    /// Returns the value of the file at `location`, hashing it unless `file` knows its metadata.
    /// A `DIRECTORY_MARKER` that is no file is `LocalFile::create_marker`.
    fn inspect_file(
        &self,
        location: String,
        file: &FileState,
        hasher: Option<Hasher>,
    ) -> Result<LocalFile>;
    /// Fails unless `location` is a regular file of at most `size_max` bytes.
    fn read_file(&self, location: &str, size_max: u64) -> Result<Vec<u8>>;
    /// Returns the content of a file, of a symbolic link or of a `DIRECTORY_MARKER`.
    fn create_upload_input(&self, location: &str) -> Result<UploadInput>;

    fn create_directory(&self, location: &str) -> Result<()>;
    /// Gives the owner of the directory `location` all permissions, or lets that of a file read it. Returns
    /// whether any was missing.
    fn grant_entry_access(&self, _location: &str) -> Result<bool> {
        Ok(false)
    }
    /// Removes an empty directory.
    fn remove_directory(&self, location: &str) -> Result<()>;
    /// Gives all `locations`, which have one key and one kind, the spelling `name`. Directories that
    /// get the same location are merged.
    fn respell_entries(&self, locations: &[String], name: &str) -> Result<()>;
    /// Sets the modification time of the file `location` to the present, if that is permitted.
    fn touch_file(&self, location: &str);
    /// Renames `source` to `location`, which must not exist. Returns metadata as `install_files` does.
    fn move_file(&self, source: &LocalFile, location: &str) -> Result<Option<FileStat>>;
    /// Copies `source` to `location`, where there must be the file `expected`, or none.
    fn copy_file(
        &self,
        source: &LocalFile,
        location: &str,
        expected: Option<&LocalFile>,
    ) -> Result<()>;
    fn remove_file(&self, expected: &LocalFile) -> Result<()>;
    /// Like `remove_file`, but keeps the file at `location`, which is outside the working files.
    fn retain_file(&self, expected: &LocalFile, location: &str) -> Result<()>;
    /// Removes the entry `name` of `directory`, which cannot be a `LocalFile`: it is `Kind::Special`, or
    /// its name is not UTF-8, or differs from another only in case.
    fn remove_entry(&self, directory: &str, name: &OsStr) -> Result<()> {
        let path = self.get_path(directory).join(name);
        std::fs::remove_file(&path).map_err(|error| Error::from_io(&path, error))
    }
    /// Returns the new metadata, if the permission had to change.
    fn set_read_only(&self, location: &str, is_read_only: bool) -> io::Result<Option<FileStat>>;

    /// Creates `directory`, which is outside the working files, for temporary files.
    fn create_temporary_directory(&self, directory: &Path) -> Result<()>;
    fn write_temporary_file(&self, path: &Path, bytes: &[u8]) -> Result<()>;
    fn remove_temporary_directory(&self, directory: &Path);
    /// Makes each temporary file durable, waits for `intentions`, and then renames it into place. Returns,
    /// for each, metadata that any later write changes.
    fn install_files(
        &self,
        installations: &[&Installation],
        intentions: &PendingSync,
    ) -> Vec<Result<Option<FileStat>>>;
    /// Makes the changes to the entries of the directories `locations` durable.
    fn sync_directories(&self, locations: Vec<String>) -> Result<()>;
    /// Makes durable what other programs have done to the files `locations`: writes, renames and
    /// removals. It skips those that fail.
    fn flush_files(&self, locations: Vec<&str>);

    /// Makes the next replacement of a file with `hash` move that to `path`, if the volume can.
    fn keep_replaced_file(&self, _hash: ContentHash, _path: PathBuf) {}

    /// Returns the files that a program wrote after a command had replaced or removed them.
    fn find_late_writes(&self) -> Vec<LateWrite> {
        Vec::new()
    }

    /// Forgets which files were installed, moved and removed.
    fn clear_write_log(&self);
    /// Returns the locations that were certainly written or removed since `clear_write_log`, also by
    /// a process that was killed.
    fn read_write_log(&self) -> HashSet<String>;
    /// Completes an interrupted `respell_entries`, and removes what interrupted writes of the files
    /// `locations` have left beside them.
    fn recover_files(&self, locations: &[String]) -> Result<()>;
}

/// Makes the creation, replacement or removal of the files `keys` durable, by syncing every
/// directory above them.
pub fn sync_ancestors<'a>(
    files: &dyn WorkingCopy,
    keys: impl Iterator<Item = &'a str>,
) -> Result<()> {
    let mut locator = Locator::new(files);
    // No file was changed below a directory that cannot be found.
    let find_locations = |key| locator.find_directories(key).unwrap_or_default();
    files.sync_directories(list_ancestors(keys).into_iter().flat_map(find_locations).collect())
}

pub fn map_in_parallel<T: Send, R: Send>(
    items: Vec<T>,
    operation: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    match items.len() {
        // Starting the thread pool costs more than handling a few files.
        0..=16 => items.into_iter().map(operation).collect(),
        _ => items.into_par_iter().map(operation).collect(),
    }
}

/// Finds and inspects the working file of each key, in parallel.
pub fn inspect_files<'a>(
    files: &dyn WorkingCopy,
    states: impl IntoIterator<Item = (&'a str, &'a FileState)>,
) -> Vec<Result<Option<LocalFile>>> {
    let mut locator = Locator::new(files);
    let located =
        Vec::from_iter(states.into_iter().map(|(key, file)| (locator.find_file(key), file)));
    let inspect = |(location, file): (Result<Option<String>>, &FileState)| {
        // A directory with entries has a marker only if that is tracked.
        let exists = |location: &String| {
            !is_marker(location)
                || file.is_tracked()
                || files.has_entry(location)
                || files.is_empty_directory(split_path(location).0)
        };
        location?
            .filter(exists)
            .map(|location| files.inspect_file(location, file, None))
            .transpose()
    };
    match located.iter().any(|(found, _)| matches!(found, Ok(Some(_)))) {
        true => map_in_parallel(located, inspect),
        false => located.into_iter().map(inspect).collect(),
    }
}
