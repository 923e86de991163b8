//! Reading the value of a working file, without trusting a timestamp that may hide a write.
//!
//! Two writes within one tick of the file system's clock leave the same timestamps. So a file is
//! hashed only after that clock has passed its change time: then every later write changes its
//! signature, whether it happens during the read or after it.

use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use deltastore_delta::{FileSource, compute_hash};
use deltastore_model::{Content, ContentHash};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::Workspace;
use super::platform::{self, Signature};
use super::state::{FileState, FileValue};
use crate::{Error, Result};

/// The longest tick of any file system: FAT's.
const TICK_MAX: Duration = Duration::from_secs(2);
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
            let now_ns = platform::get_signature(&file.metadata()?).changed_ns;
            self.latest_ns.store(now_ns, Ordering::Release);
            if time_ns.saturating_sub(now_ns) > TICK_MAX.as_nanos() as i64
                || start.elapsed() > TICK_MAX
            {
                break;
            } else if !has_passed() {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        Ok(has_passed())
    }
}

/// A working file whose value is known.
#[derive(Clone, Debug)]
pub(super) struct LocalFile {
    pub location: String,
    pub value: FileValue,
    pub signature: Signature,
    /// False if the file's time is in the future, so that a write might not change `signature`.
    pub is_signature_reliable: bool,
}

impl LocalFile {
    pub fn get_reliable_signature(&self) -> Option<Signature> {
        self.is_signature_reliable.then_some(self.signature)
    }
}

/// Returns the value of a working file, or `None` if there is no file.
pub(super) fn get_local_value(local: &Option<LocalFile>) -> Option<FileValue> {
    local.as_ref().map(|local| local.value)
}

fn hash_file(file: &File, size: u64) -> io::Result<ContentHash> {
    if size > SERIAL_HASH_BYTES_MAX {
        let source = FileSource::new(file.try_clone()?)?;
        return Ok(compute_hash(&source).map_err(io::Error::other)?.into());
    }
    Ok(blake3::Hasher::new().update_reader(file)?.finalize().into())
}

/// Returns the content, the metadata and whether its signature is reliable; or `None` if the file
/// was written or replaced during the read.
fn read_stable_file(path: &Path, clock: &Clock) -> io::Result<Option<(Content, Metadata, bool)>> {
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    let before = platform::get_signature(&metadata);
    let is_reliable = clock.wait_until_after(before.changed_ns)?;
    platform::wait_for_write(&file);
    let hash = hash_file(&file, before.size);
    if platform::get_signature(&file.metadata()?) != before {
        return Ok(None);
    }
    Ok(Some((Content { hash: hash?, size: before.size }, metadata, is_reliable)))
}

impl Workspace {
    /// Returns the value of the file at `location`, hashing it unless `file` knows its signature.
    pub(super) fn inspect_file(&self, location: String, file: &FileState) -> Result<LocalFile> {
        let path = self.tree.get_path(&location);
        let describe_error = |error| Error::from_io(&path, error);
        if let (Some(signature), Some(value)) = (file.signature, file.get_base_value()) {
            let metadata = fs::symlink_metadata(&path).map_err(describe_error)?;
            if platform::get_signature(&metadata) == signature {
                return Ok(LocalFile { location, value, signature, is_signature_reliable: true });
            }
        }
        let Some((content, metadata, is_signature_reliable)) =
            read_stable_file(&path, &self.clock).map_err(describe_error)?
        else {
            return Err(Error::FileChanged { path });
        };
        let is_executable = match platform::HAS_EXECUTABLE_BIT {
            true => platform::is_executable(&metadata),
            false => file.get_base_value().is_some_and(|value| value.is_executable),
        };
        let signature = platform::get_signature(&metadata);
        let value = FileValue { content, is_executable };
        Ok(LocalFile { location, value, signature, is_signature_reliable })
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
            location?.map(|location| self.inspect_file(location, file)).transpose()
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
