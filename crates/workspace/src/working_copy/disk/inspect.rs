//! Reading the value of a working file, without trusting a timestamp that may hide a write.
//!
//! Two writes within one tick of the file system's clock leave the same timestamps. So a file is
//! hashed only after that clock has passed its change time: then every later write changes its
//! metadata, whether it happens during the read or after it. A program that has the file mapped
//! writes without changing a timestamp, so the metadata of a file with a writer is never recorded.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use deltastore_client::{
    Activity, Error, FileStat, INLINE_BYTES_MAX, Result, TIMESTAMP_RESOLUTION,
};
use deltastore_delta::{FileSource, compute_hash};
use deltastore_model::{Content, ContentHash};
use parking_lot::Mutex;

use crate::names::is_marker;
use crate::paths::split_path;
use crate::state::file::{FileMode, FileState, FileValue};
use crate::working_copy::disk::{Disk, is_write_denied, platform, read_watch};
use crate::working_copy::{Hasher, LocalFile, WorkingCopy};

/// After this time the kernel has written back and write-protected every mapped page, so that the
/// next write through a mapping changes a timestamp. Linux takes 35 s by default.
const WRITEBACK_DELAY_MAX: Duration = Duration::from_secs(60);

/// Larger files are hashed on several cores.
const SERIAL_HASH_BYTES_MAX: u64 = 4 << 20;

/// The file system's clock, read by writing to a file. It may differ from this machine's.
pub struct Clock {
    path: Mutex<PathBuf>,
    latest_ns: AtomicI64,
}

impl Clock {
    pub fn new(path: PathBuf) -> Self {
        Self { path: Mutex::new(path), latest_ns: AtomicI64::new(i64::MIN) }
    }

    /// Returns whether the clock has passed `time_ns`, waiting for at most one tick. In a read-only
    /// workspace that is unknown, and the result is false.
    fn wait_until_after(&self, time_ns: i64) -> io::Result<bool> {
        let has_passed = || self.latest_ns.load(Ordering::Acquire) > time_ns;
        if has_passed() {
            return Ok(true);
        }
        let (path, start) = (self.path.lock(), Instant::now());
        while !has_passed() {
            let file = match File::options().create(true).truncate(false).write(true).open(&*path) {
                Err(error) if is_write_denied(&error) => break,
                result => result?,
            };
            io::Write::write_all(&mut &file, b"\n")?;
            let now_ns = FileStat::from_file(&file)?.changed_ns;
            self.latest_ns.store(now_ns, Ordering::Release);
            if time_ns.saturating_sub(now_ns) > TIMESTAMP_RESOLUTION.as_nanos() as i64
                || start.elapsed() > TIMESTAMP_RESOLUTION
            {
                break;
            } else if !has_passed() {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        Ok(has_passed())
    }
}

pub fn hash_file(file: &File, size: u64) -> io::Result<ContentHash> {
    let hash = match size > SERIAL_HASH_BYTES_MAX {
        true => compute_hash(&FileSource::new(file.try_clone()?)?)?.into(),
        false => blake3::Hasher::new().update_reader(file)?.finalize().into(),
    };
    Activity::Hashed(size).notify_observer();
    Ok(hash)
}

fn inspect_link(location: String, path: &Path, stat: FileStat) -> io::Result<LocalFile> {
    let target = platform::read_link(path)?;
    let value = FileValue::from_bytes(&target, FileMode::SymbolicLink);
    // A link that is recreated within one tick may get the same inode number and times.
    let is_stat_reliable = !stat.is_younger_than(TIMESTAMP_RESOLUTION);
    Ok(LocalFile { location, value, stat, is_stat_reliable })
}

impl Disk {
    pub fn read_value(
        &self,

        location: String,
        file: &FileState,
        hasher: Option<Hasher>,
    ) -> Result<LocalFile> {
        let path = self.get_path(&location);
        let stat = match FileStat::from_path(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && is_marker(&location) => {
                return Ok(LocalFile::create_marker(location));
            }
            result => result.map_err(|error| Error::from_io(&path, error))?,
        };
        let (directory, name) = split_path(&location);
        let is_unchanged = file.stat == Some(stat)
            && !file.is_open
            && !self.may_hide_write(directory, name)
            && self
                .get_volume(&self.get_path(directory))
                .is_ok_and(|volume| volume.has_change_time);
        match file.get_base_value().filter(|_| is_unchanged) {
            Some(value) => Ok(LocalFile { location, value, stat, is_stat_reliable: true }),
            None if path.is_symlink() => {
                inspect_link(location, &path, stat).map_err(|error| Error::from_io(&path, error))
            }
            None => self.inspect_regular_file(location, &path, file, hasher),
        }
    }

    /// Returns the metadata of `input`, and whether every write from now on changes it.
    fn read_settled_stat(&self, path: &Path, input: &File) -> io::Result<(FileStat, bool)> {
        let first = FileStat::from_file(input)?;
        let has_clock_passed = self.clock.wait_until_after(first.changed_ns)?;
        platform::mark_unread(input);
        let stat = Some(FileStat::from_file(input)?)
            .filter(|marked| marked.is_unread && marked.is_same_after_rename(&first));
        let may_have_writer = platform::has_writer(path, input)
            .unwrap_or_else(|| first.is_younger_than(WRITEBACK_DELAY_MAX));
        Ok((stat.unwrap_or(first), has_clock_passed && !may_have_writer))
    }

    fn inspect_regular_file(
        &self,

        location: String,
        path: &Path,
        file: &FileState,
        hasher: Option<Hasher>,
    ) -> Result<LocalFile> {
        let describe_error = |error| Error::from_io(path, error);
        let input = File::open(path).map_err(describe_error)?;
        read_watch::hide_reads(&input);
        let (stat, is_stat_reliable) =
            self.read_settled_stat(path, &input).map_err(describe_error)?;
        // Where a write may leave `stat` as it is, only the upload's second pass can detect it.
        let hash_input =
            || match hasher.filter(|_| is_stat_reliable && stat.size > INLINE_BYTES_MAX) {
                Some(hasher) => {
                    hasher(file, &input).inspect(|_| Activity::Hashed(stat.size).notify_observer())
                }
                None => hash_file(&input, stat.size),
            };
        let read_file = || Ok((hash_input()?, input.metadata()?));
        let (hash, metadata) = stat.guard_read(path, &input, read_file)?;
        let mode = self.choose_mode(&location, file, platform::is_executable(&metadata));
        let value = FileValue { content: Content { hash, size: stat.size }, mode };
        Ok(LocalFile { location, value, stat, is_stat_reliable })
    }

    /// Returns the mode of a regular file: the recorded one, unless the volume can store a change.
    fn choose_mode(&self, location: &str, file: &FileState, is_executable: bool) -> FileMode {
        let local = if is_executable { FileMode::Executable } else { FileMode::Regular };
        let recorded = file.get_recorded_mode();
        let is_storable = |mode| self.get_storable_mode(location, mode) == mode;
        if local != recorded && is_storable(local) && is_storable(recorded) {
            local
        } else {
            recorded
        }
    }
}
