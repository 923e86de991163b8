//! Directories for downloads that have no workspace. What a killed process leaves is removed later.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tempfile::TempDir;

use crate::ledger::lock_file;
use crate::{ContentCache, create_private_directory, open_or_create};

const LOCK_NAME: &str = "lock";

/// A private directory, which is removed when it is dropped.
pub struct SpoolDirectory {
    /// Shows other processes that the directory is in use.
    _lock: File,
    directory: TempDir,
}

impl SpoolDirectory {
    /// Creates a directory in the private directory `parent`, and removes the abandoned ones there.
    fn create_in(parent: &Path) -> io::Result<Self> {
        create_private_directory(parent)?;
        // It excludes the removal of a directory that is created, and not yet locked.
        let parent_lock = open_or_create(&parent.join(LOCK_NAME))?;
        lock_file(&parent_lock)?;
        let directory = tempfile::tempdir_in(parent)?;
        let lock = open_or_create(&directory.path().join(LOCK_NAME))?;
        lock.try_lock()?;
        let is_abandoned = |path: &Path| {
            path.is_dir()
                && File::open(path.join(LOCK_NAME)).map_or_else(
                    |error| error.kind() == io::ErrorKind::NotFound,
                    |lock| lock.try_lock().is_ok(),
                )
        };
        let paths = fs::read_dir(parent)?.flatten().map(|entry| entry.path());
        let abandoned = Vec::from_iter(paths.filter(|path| is_abandoned(path)));
        drop(parent_lock);
        abandoned.iter().for_each(|path| drop(fs::remove_dir_all(path)));
        Ok(Self { _lock: lock, directory })
    }

    /// Creates a directory below the system's temporary directory.
    pub fn create_temporary() -> io::Result<Self> {
        #[cfg(unix)]
        let name = format!("deltastore-spool-{}", rustix::process::geteuid().as_raw());
        #[cfg(not(unix))]
        let name = "deltastore-spool";
        Self::create_in(&std::env::temp_dir().join(name))
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }
}

impl ContentCache {
    /// Returns a directory whose files `add_file` can rename into the cache.
    pub fn create_spool_directory(&self) -> io::Result<SpoolDirectory> {
        create_private_directory(&self.directory)?;
        SpoolDirectory::create_in(&self.directory.join("spool"))
    }
}
