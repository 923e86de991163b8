//! Learning from access times whether any program has read a working file since a command wrote it.
//!
//! A watched file has an old access time, which the first read changes, also with `relatime`. An editor
//! saves by renaming a new file over it, so a hard link keeps the watched file until the next `save`.
//! Only the successor of a file that was read is watched, which proves that the volume records reads.

use std::fs::{self, File, FileTimes, Metadata};
use std::io;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use deltastore_client::FileStat;
use deltastore_model::ContentHash;

use crate::names::STATE_DIRECTORY;
use crate::working_copy::disk::{Disk, platform};
use crate::working_copy::{LocalFile, ReadWatch, WorkingCopy};

/// A file that a command wrote has an access time of up to this much after its modification time.
const UNREAD_DELAY_MAX: Duration = Duration::from_micros(1);

/// 2000-01-01, which every file system can store.
fn get_watch_time() -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(946_684_800)
}

fn is_watched(metadata: io::Result<Metadata>) -> bool {
    metadata.and_then(|metadata| metadata.accessed()).is_ok_and(|time| time == get_watch_time())
}

/// Keeps the reads through `file` from counting as those of an editor.
pub fn hide_reads(file: &File) {
    if is_watched(file.metadata()) {
        platform::keep_access_time(file);
    }
}

impl Disk {
    fn get_link_path(&self, key: &str) -> PathBuf {
        let name = ContentHash::compute(key.as_bytes()).to_string();
        self.root.join(STATE_DIRECTORY).join("unread").join(name)
    }

    fn link_file(&self, key: &str, location: &str) -> io::Result<FileStat> {
        let (path, link_path) = (self.get_path(location), self.get_link_path(key));
        link_path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let file = File::options().read(true).write(cfg!(windows)).open(&path)?;
        fs::hard_link(&path, link_path)?;
        file.set_times(FileTimes::new().set_accessed(get_watch_time()))?;
        FileStat::from_file(&file)
    }
}

impl ReadWatch for Disk {
    fn was_read(&self, local: &LocalFile) -> bool {
        let metadata = self.get_path(&local.location).symlink_metadata();
        let times = metadata.and_then(|metadata| Ok((metadata.accessed()?, metadata.modified()?)));
        times.is_ok_and(|(accessed, modified)| accessed > modified + UNREAD_DELAY_MAX)
    }

    fn start_watch(&self, key: &str, location: &str, stat: FileStat) -> Option<FileStat> {
        let linked_stat = self.link_file(key, location).ok();
        linked_stat.filter(|linked_stat| linked_stat.is_same_after_rename(&stat))
    }

    fn find_unread_inode(&self, key: &str) -> Option<u64> {
        let path = self.get_link_path(key);
        is_watched(path.symlink_metadata()).then(|| Some(FileStat::from_path(&path).ok()?.inode))?
    }

    fn end_watch(&self, key: &str, new_key: Option<&str>) {
        let path = self.get_link_path(key);
        let _ = match new_key {
            Some(new_key) => fs::rename(path, self.get_link_path(new_key)),
            None => fs::remove_file(path),
        };
    }
}
