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

use deltastore_client::{Activity, Error, FileStat, Result, TIMESTAMP_RESOLUTION, UploadInput};
use deltastore_delta::{FileSource, compute_hash};
use deltastore_model::{Content, ContentHash};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::state::{FileMode, FileState, FileValue};
use crate::tree::{is_marker, split_path};
use crate::{Workspace, platform};

/// After this time the kernel has written back and write-protected every mapped page, so that the
/// next write through a mapping changes a timestamp. Linux takes 35 s by default.
const WRITEBACK_DELAY_MAX: Duration = Duration::from_secs(60);
/// Larger files are hashed on several cores.
const SERIAL_HASH_BYTES_MAX: u64 = 4 << 20;

/// The file system's clock, read by writing to a file. It may differ from this machine's.
pub(super) struct Clock {
    path: Mutex<PathBuf>,
    latest_ns: AtomicI64,
}

impl Clock {
    pub fn new(path: PathBuf) -> Self {
        Self { path: Mutex::new(path), latest_ns: AtomicI64::new(i64::MIN) }
    }

    /// Returns whether the clock has passed `time_ns`, waiting for at most one tick.
    fn wait_until_after(&self, time_ns: i64) -> io::Result<bool> {
        let has_passed = || self.latest_ns.load(Ordering::Acquire) > time_ns;
        if has_passed() {
            return Ok(true);
        }
        let (path, start) = (self.path.lock(), Instant::now());
        while !has_passed() {
            let file = File::options().create(true).truncate(false).write(true).open(&*path)?;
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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum InspectionPurpose {
    Comparison,
    /// The pass that hashes a large file also prepares its upload.
    Save,
}

/// A working file whose value is known.
#[derive(Clone, Debug)]
pub(super) struct LocalFile {
    pub location: String,
    pub value: FileValue,
    pub stat: FileStat,
    /// False if a write might not change `stat`: the file has a writer, or a time in the future.
    pub is_stat_reliable: bool,
}

impl LocalFile {
    /// Returns the `DIRECTORY_MARKER` at `location`, for which no file exists.
    fn create_marker(location: String) -> Self {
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
pub(super) fn get_local_value(local: &Option<LocalFile>) -> Option<FileValue> {
    local.as_ref().map(|local| local.value)
}

pub(super) fn hash_file(file: &File, size: u64) -> io::Result<ContentHash> {
    let hash = match size > SERIAL_HASH_BYTES_MAX {
        true => compute_hash(&FileSource::new(file.try_clone()?)?)?.into(),
        false => blake3::Hasher::new().update_reader(file)?.finalize().into(),
    };
    Activity::Hashed(size).notify_observer();
    Ok(hash)
}

fn inspect_link(location: String, path: &Path, stat: FileStat) -> io::Result<LocalFile> {
    let target = platform::read_link(path)?;
    let content = Content { hash: ContentHash::compute(&target), size: target.len() as u64 };
    let value = FileValue { content, mode: FileMode::SymbolicLink };
    // A link that is recreated within one tick may get the same inode number and times.
    let is_stat_reliable = !stat.is_younger_than(TIMESTAMP_RESOLUTION);
    Ok(LocalFile { location, value, stat, is_stat_reliable })
}

impl Workspace {
    /// Returns the value of the file at `location`, hashing it unless `file` knows its metadata.
    pub(super) fn inspect_file(&self, location: String, file: &FileState) -> Result<LocalFile> {
        self.inspect_file_for(InspectionPurpose::Comparison, location, file)
    }

    pub(super) fn inspect_file_for(
        &self,
        purpose: InspectionPurpose,
        location: String,
        file: &FileState,
    ) -> Result<LocalFile> {
        let path = self.tree.get_path(&location);
        let stat = match FileStat::from_path(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && is_marker(&location) => {
                return Ok(LocalFile::create_marker(location));
            }
            result => result.map_err(|error| Error::from_io(&path, error))?,
        };
        match file.get_base_value().filter(|_| file.stat == Some(stat) && !file.is_open) {
            Some(value) => Ok(LocalFile { location, value, stat, is_stat_reliable: true }),
            None if path.is_symlink() => {
                inspect_link(location, &path, stat).map_err(|error| Error::from_io(&path, error))
            }
            None => self.inspect_regular_file(purpose, location, &path, file),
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
        purpose: InspectionPurpose,
        location: String,
        path: &Path,
        file: &FileState,
    ) -> Result<LocalFile> {
        let describe_error = |error| Error::from_io(path, error);
        let input = File::open(path).map_err(describe_error)?;
        let (stat, is_stat_reliable) =
            self.read_settled_stat(path, &input).map_err(describe_error)?;
        // Where a write may leave `stat` as it is, only the upload's second pass can detect it.
        let prepares_upload = purpose == InspectionPurpose::Save
            && is_stat_reliable
            && stat.size > SERIAL_HASH_BYTES_MAX;
        let hash_input = || {
            let Some(Ok(path)) = prepares_upload.then(|| self.get_server_path(&file.path)) else {
                return hash_file(&input, stat.size);
            };
            let base = file.get_base_value().map(|value| value.content.hash);
            let source = FileSource::new(input.try_clone()?)?;
            let hash = self.delta_cache.hash_and_encode(&path, &source, base);
            Activity::Hashed(stat.size).notify_observer();
            hash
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
        let is_storable = |mode| self.tree.get_storable_mode(location, mode) == mode;
        if local != recorded && is_storable(local) && is_storable(recorded) {
            local
        } else {
            recorded
        }
    }

    /// Returns whether another program is known to have `local` open or mapped for writing.
    pub(super) fn is_open_for_writing(&self, local: &LocalFile) -> bool {
        let path = self.tree.get_path(&local.location);
        !path.is_symlink()
            && File::open(&path).map_or_else(
                |error| Error::from_io(&path, error).is_file_busy(),
                |file| platform::has_writer(&path, &file) == Some(true),
            )
    }

    /// Returns the content of the working file at `location`, following no symbolic link.
    pub(super) fn create_upload_input(&self, location: &str) -> Result<UploadInput> {
        let path = self.tree.get_path(location);
        if path.is_symlink() {
            let target =
                platform::read_link(&path).map_err(|error| Error::from_io(&path, error))?;
            Ok(UploadInput::Bytes(target.into()))
        } else if is_marker(location) && !path.exists() {
            Ok(UploadInput::Bytes(Default::default()))
        } else {
            Ok(UploadInput::File(path))
        }
    }

    /// Finds and inspects the working file of each key, in parallel.
    pub(super) fn inspect_files<'a>(
        &self,
        files: impl IntoIterator<Item = (&'a str, &'a FileState)>,
    ) -> Vec<Result<Option<LocalFile>>> {
        let mut locator = self.tree.create_locator();
        let located: Vec<_> =
            files.into_iter().map(|(key, file)| (locator.find_file(key), file)).collect();
        let inspect = |(location, file): (Result<Option<String>>, &FileState)| {
            // A directory with entries has a marker only if that is tracked.
            let exists = |location: &String| {
                !is_marker(location)
                    || file.is_tracked()
                    || self.tree.get_path(location).symlink_metadata().is_ok()
                    || self.tree.is_empty_directory(split_path(location).0)
            };
            location?.filter(exists).map(|location| self.inspect_file(location, file)).transpose()
        };
        let file_count = located.iter().filter(|(found, _)| matches!(found, Ok(Some(_)))).count();
        match file_count {
            // Starting the thread pool costs more than inspecting a few files.
            0..=16 => located.into_iter().map(inspect).collect(),
            _ => located.into_par_iter().map(inspect).collect(),
        }
    }

    /// Finds and inspects the working file of `key`.
    pub(super) fn find_local_file(&self, key: &str, file: &FileState) -> Result<Option<LocalFile>> {
        self.inspect_files([(key, file)]).remove(0)
    }
}
