//! The idempotency key of a `put`, kept on disk from before the save is sent until it has an outcome.
//!
//! A running command holds a lock on its file. So a later identical command takes over the key of
//! one that was killed or gave up, and two identical commands that run at once stay two saves.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use deltastore_client::create_idempotency_key;
use tempfile::NamedTempFile;

pub fn get_pending_directory() -> Option<PathBuf> {
    crate::login::get_config_directory().ok().map(|path| path.join("pending"))
}

/// Dropping it keeps the file, for the next identical command.
pub struct PendingKey {
    pub key: String,
    path: PathBuf,
    _lock: File,
}

impl PendingKey {
    /// Takes over a key in `directory` that an ended command with `command_id` has left.
    pub fn find_abandoned(directory: &Path, command_id: &str) -> Option<Self> {
        (directory.read_dir().ok()?.flatten())
            .filter(|entry| entry.file_name().as_encoded_bytes().starts_with(command_id.as_bytes()))
            .find_map(|entry| Self::try_open(entry.path()))
    }

    fn try_open(path: PathBuf) -> Option<Self> {
        // On NFS an exclusive lock needs a descriptor that is open for writing.
        let mut file = OpenOptions::new().read(true).write(true).open(&path).ok()?;
        // A holder removes the file before it releases the lock, and no name is used twice.
        if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) || !path.exists() {
            return None;
        }
        let mut key = String::new();
        file.read_to_string(&mut key).ok().filter(|&length| length > 0)?;
        Some(Self { key, path, _lock: file })
    }

    /// Stores `key` durably. The file is locked before another command can find it.
    pub fn create(directory: &Path, command_id: &str, key: &str) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let mut file = NamedTempFile::new_in(directory)?;
        // Without locks in the file system, concurrent identical commands may share a key.
        let _ = file.as_file().try_lock();
        file.write_all(key.as_bytes())?;
        file.as_file().sync_data()?;
        let path = directory.join(format!("{command_id}-{}", create_idempotency_key()));
        let pending = Self { key: key.into(), _lock: file.persist(&path)?, path };
        // The file outlives a killed process also if this fails, so it stays in use.
        let _ = File::open(directory).and_then(|directory| directory.sync_all());
        Ok(pending)
    }

    /// Ends the save, so that the next identical command is a new one.
    pub fn remove(self) {
        if let Err(error) = std::fs::remove_file(&self.path) {
            let _ = writeln!(io::stderr(), "warning: cannot remove file={:?}: {error}", self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_abandoned_key_is_taken_over_by_one_command() {
        let directory = tempfile::tempdir().unwrap();
        let create = |key| PendingKey::create(directory.path(), "command", key).unwrap();
        let find = |command_id| PendingKey::find_abandoned(directory.path(), command_id);
        let running = [create("first"), create("second")];
        assert!(find("command").is_none());
        drop(running);
        assert!(find("other").is_none());

        let repeated = [find("command").unwrap(), find("command").unwrap()];
        let mut keys = repeated.each_ref().map(|pending| &*pending.key);
        keys.sort_unstable();
        assert_eq!(keys, ["first", "second"]);
        assert!(find("command").is_none());
        repeated.into_iter().for_each(PendingKey::remove);
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
