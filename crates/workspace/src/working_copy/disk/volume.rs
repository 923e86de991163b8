//! How far the metadata of a volume's files can be trusted.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use deltastore_client::FileStat;

use crate::names::{STATE_DIRECTORY, create_temporary_name};
use crate::working_copy::disk::{Disk, platform};

#[derive(Clone, Copy)]
pub struct Volume {
    /// Whether files have a change time that a program cannot set back with the modification time.
    pub has_change_time: bool,
    /// Whether every write passes through this machine's kernel, so that its cached metadata is current.
    pub is_local: bool,
}

/// Creates `temporary_path`, and returns whether its change time follows its modification time into
/// the past, as on FAT and over SFTP.
fn probe_change_time(temporary_path: &Path) -> io::Result<bool> {
    // 1990-01-01, which FAT can store.
    let past_time = SystemTime::UNIX_EPOCH + Duration::from_secs(631_152_000);
    let _ = fs::remove_file(temporary_path);
    let set_time = |file: File| {
        file.set_modified(past_time)?;
        FileStat::from_file(&file)
    };
    let stat = set_time(File::create_new(temporary_path)?);
    let _ = fs::remove_file(temporary_path);
    stat.map(|stat| stat.changed_ns > stat.modified_ns)
}

impl Disk {
    /// Returns the path of a temporary file on the volume `volume_id` of `directory`.
    pub fn get_probe_path(&self, directory: &Path, volume_id: u64) -> io::Result<PathBuf> {
        let state_directory = self.root.join(STATE_DIRECTORY);
        let is_state_volume = platform::get_volume_id(&state_directory)? == volume_id;
        let directory = if is_state_volume { &state_directory } else { directory };
        // A command that only reads may run at the same time.
        Ok(directory.join(create_temporary_name(&format!("/{}", std::process::id()))))
    }

    pub fn get_volume(&self, directory: &Path) -> io::Result<Volume> {
        let volume_id = platform::get_volume_id(directory)?;
        let probe_volume = || {
            // Where the probe cannot write, the type of the file system decides alone.
            let has_change_time = || {
                let path = self.get_probe_path(directory, volume_id);
                path.and_then(|path| probe_change_time(&path)).unwrap_or(true)
            };
            Volume {
                has_change_time: !platform::is_fat_volume(directory) && has_change_time(),
                is_local: platform::is_local_volume(directory),
            }
        };
        Ok(*self.volumes.lock().entry(volume_id).or_insert_with(probe_volume))
    }
}
