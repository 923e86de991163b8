//! Directories for downloads that have no workspace. What a killed process leaves is removed later.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tempfile::TempDir;

use crate::{ContentCache, create_private_directory, open_or_create};

const LOCK_NAME: &str = "lock";

/// A private directory, which is removed when it is dropped.
pub struct SpoolDirectory {
    /// Shows other processes that the directory is in use.
    _lock: File,
    directory: TempDir,
}

fn is_unlocked_directory(path: &Path) -> bool {
    path.is_dir()
        && File::open(path.join(LOCK_NAME)).map_or_else(
            |error| error.kind() == io::ErrorKind::NotFound,
            |lock| lock.try_lock().is_ok(),
        )
}

/// Does nothing while a directory is created in `parent`, because that one is unlocked too.
fn remove_abandoned_directories(parent: &Path, parent_lock: &File) -> io::Result<()> {
    let paths = Vec::from_iter(fs::read_dir(parent)?.flatten().map(|entry| entry.path()));
    // The exclusive lock shows that the creation of each of `paths` has ended.
    if parent_lock.try_lock().is_ok() {
        parent_lock.unlock()?;
        for path in paths.iter().filter(|path| is_unlocked_directory(path)) {
            let _ = fs::remove_dir_all(path);
        }
    }
    Ok(())
}

impl SpoolDirectory {
    /// Creates a directory in the private directory `parent`, and removes the abandoned ones there.
    fn create_in(parent: &Path) -> io::Result<Self> {
        create_private_directory(parent)?;
        let parent_lock = open_or_create(&parent.join(LOCK_NAME))?;
        // Creations share the lock, so that none waits for the disk operations of another.
        parent_lock.lock_shared()?;
        let directory = tempfile::tempdir_in(parent)?;
        let lock = open_or_create(&directory.path().join(LOCK_NAME))?;
        lock.try_lock()?;
        parent_lock.unlock()?;
        remove_abandoned_directories(parent, &parent_lock)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unfinished_creation_neither_blocks_another_nor_loses_its_directory() {
        let root = tempfile::tempdir().unwrap();
        let parent = root.path().join("spool");
        create_private_directory(&parent).unwrap();
        let parent_lock = open_or_create(&parent.join(LOCK_NAME)).unwrap();
        parent_lock.lock_shared().unwrap();
        let unfinished = parent.join("unfinished");
        fs::create_dir(&unfinished).unwrap();
        SpoolDirectory::create_in(&parent).unwrap();
        assert!(unfinished.exists());
        parent_lock.unlock().unwrap();
        SpoolDirectory::create_in(&parent).unwrap();
        assert!(!unfinished.exists());
    }
}
