//! Which working files a command has written or removed. After a kill, that tells whether a file
//! with neither its old nor its new content is an edit of the new version.
//!
//! The log is not synced. So after a restart of the machine, where a restart cannot be detected, or
//! in a copy of the workspace, a record counts only if the working file still has the inode that was
//! put there.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use deltastore_client::FileStat;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::names::STATE_DIRECTORY;
use crate::working_copy::disk::platform;

#[derive(Serialize, Deserialize)]
enum Record {
    /// The inode at `source` is about to be renamed to `location`.
    Move {
        location: String,
        source: PathBuf,
        inode: u64,
    },
    /// The inode at `location` is about to be renamed to `destination`, and then removed.
    Removal {
        location: String,
        destination: PathBuf,
        inode: u64,
    },
    Completion {
        location: String,
    },
    Failure {
        location: String,
    },
    /// The following records were written with this result of `WriteLog::get_origin_id`.
    Boot {
        id: Option<String>,
    },
}

pub struct WriteLog {
    root: PathBuf,
    file: Mutex<Option<Arc<File>>>,
}

fn encode_record(record: &Record) -> Vec<u8> {
    postcard::to_extend(record, Vec::new()).unwrap_or_default()
}

fn has_inode(path: &Path, inode: u64) -> bool {
    FileStat::from_path(path).is_ok_and(|stat| stat.inode == inode)
}

impl WriteLog {
    pub fn new(root: &Path) -> Self {
        Self { root: root.into(), file: Mutex::default() }
    }

    fn get_path(&self) -> PathBuf {
        self.root.join(STATE_DIRECTORY).join("writes")
    }

    /// Returns a value that differs after a restart of the machine, and in a copy of the workspace.
    fn get_origin_id(&self) -> Option<String> {
        let inode = FileStat::from_path(&self.root.join(STATE_DIRECTORY)).ok()?.inode;
        let volume_id = platform::get_volume_id(&self.root).ok()?;
        Some(format!("{} {volume_id} {inode}", platform::get_boot_id()?))
    }

    fn open_file(&self) -> io::Result<Arc<File>> {
        let mut guard = self.file.lock();
        if let Some(file) = &*guard {
            return Ok(file.clone());
        }
        let mut file = File::options().create(true).append(true).open(self.get_path())?;
        file.write_all(&encode_record(&Record::Boot { id: self.get_origin_id() }))?;
        Ok(guard.insert(file.into()).clone())
    }

    fn append_record(&self, record: Record) {
        if self.open_file().and_then(|file| (&*file).write_all(&encode_record(&record))).is_err() {
            // A log that lacks a `Failure` would be wrong. Without one, files keep their parents.
            let _ = fs::remove_file(self.get_path());
        }
    }

    fn get_relative_path(&self, path: &Path) -> PathBuf {
        path.strip_prefix(&self.root).unwrap_or(path).into()
    }

    fn record_attempt<E>(
        &self,
        location: &str,
        record: Record,
        attempt: impl FnOnce() -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        self.append_record(record);
        attempt().inspect_err(|_| self.append_record(Record::Failure { location: location.into() }))
    }

    /// Runs `rename`, which moves `inode` from `source` to `location`.
    pub fn record_move<E>(
        &self,
        location: &str,
        source: &Path,
        inode: u64,
        rename: impl FnOnce() -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        let source = self.get_relative_path(source);
        self.record_attempt(
            location,
            Record::Move { location: location.into(), source, inode },
            rename,
        )
    }

    /// Runs `rename`, which moves `inode` from `location` to `destination`.
    pub fn record_removal(
        &self,
        location: &str,
        destination: &Path,
        inode: u64,
        rename: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let destination = self.get_relative_path(destination);
        self.record_attempt(
            location,
            Record::Removal { location: location.into(), destination, inode },
            rename,
        )?;
        self.record_completion(location);
        Ok(())
    }

    pub fn record_completion(&self, location: &str) {
        self.append_record(Record::Completion { location: location.into() });
    }

    /// Records that the staged file `source` is about to be removed, so that its absence does not count
    /// as its rename.
    pub fn record_abandonment(&self, source: &Path) {
        let relative_source = self.get_relative_path(source);
        for record in self.read_records() {
            if let Record::Move { location, source: recorded_source, inode } = record
                && recorded_source == relative_source
                && has_inode(source, inode)
            {
                self.append_record(Record::Failure { location });
            }
        }
    }

    pub fn clear_records(&self) {
        *self.file.lock() = None;
        let _ = fs::remove_file(self.get_path());
    }

    fn read_records(&self) -> Vec<Record> {
        let bytes = fs::read(self.get_path()).unwrap_or_default();
        let (mut rest, mut records) = (&bytes[..], Vec::new());
        while let Ok((record, tail)) = postcard::take_from_bytes(rest) {
            rest = tail;
            records.push(record);
        }
        records
    }

    pub fn list_written_locations(&self) -> HashSet<String> {
        let (mut locations, mut is_same_boot) = (HashSet::new(), false);
        for record in self.read_records() {
            let (is_written, location) = match record {
                Record::Boot { id } => {
                    is_same_boot = id.is_some() && id == self.get_origin_id();
                    continue;
                }
                Record::Move { location, source, inode } => {
                    let is_absent = FileStat::from_path(&self.root.join(&source)).map_or_else(
                        |error| {
                            error.kind() == io::ErrorKind::NotFound
                                && self.root.join(&source).parent().is_some_and(Path::is_dir)
                        },
                        |stat| stat.inode != inode,
                    );
                    (
                        has_inode(&self.root.join(&location), inode) || (is_same_boot && is_absent),
                        location,
                    )
                }
                Record::Removal { location, destination, inode } => {
                    (has_inode(&self.root.join(destination), inode), location)
                }
                Record::Completion { location } if is_same_boot => (true, location),
                Record::Completion { .. } => continue,
                Record::Failure { location } => (false, location),
            };
            match is_written {
                true => locations.insert(location),
                false => locations.remove(&location),
            };
        }
        locations
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::WorkingCopy;

    #[test]
    fn a_staged_sibling_that_the_recovery_removes_is_no_rename() {
        let (_directory, tree) = super::super::tests::create_tree();
        let source = tree.get_path(&crate::names::create_temporary_name("wall"));
        fs::write(&source, "new").unwrap();
        let inode = FileStat::from_path(&source).unwrap().inode;
        tree.write_log.record_move("wall", &source, inode, || io::Result::Ok(())).unwrap();
        tree.recover_files(&["wall".into()]).unwrap();
        assert!(!source.exists() && tree.read_write_log().is_empty());
    }

    #[test]
    fn only_a_rename_that_happened_counts_even_if_an_editor_replaced_the_file() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join(STATE_DIRECTORY)).unwrap();
        let log = WriteLog::new(root.path());
        for location in ["renamed", "interrupted", "failed"] {
            let (source, path) =
                (root.path().join(format!("{location}.new")), root.path().join(location));
            fs::write(&source, "new").unwrap();
            let inode = FileStat::from_path(&source).unwrap().inode;
            let _ = log.record_move(location, &source, inode, || match location {
                "renamed" => fs::rename(&source, &path),
                "interrupted" => Ok(()),
                _ => fs::remove_file(&source).and(Err(io::ErrorKind::Other.into())),
            });
            fs::write(root.path().join("editor"), "edit").unwrap();
            fs::rename(root.path().join("editor"), path).unwrap();
        }
        assert_eq!(WriteLog::new(root.path()).list_written_locations(), ["renamed".into()].into());
    }
}
