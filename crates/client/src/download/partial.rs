//! The files of an unfinished download.

use std::fs::{File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::{Error, Result};

/// Opens or creates `path` for reading and writing. It never writes through a symbolic link.
fn open_output(path: &Path, truncates: bool) -> Result<File> {
    let open_file = || {
        let mut options = OpenOptions::new();
        match options.read(true).write(true).clone().create_new(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            result => return result,
        }
        if path.symlink_metadata()?.is_file() && !truncates {
            return options.open(path);
        }
        std::fs::remove_file(path)?;
        options.create_new(true).open(path)
    };
    open_file().map_err(|error| Error::from_io(path, error))
}

#[cfg(target_os = "linux")]
fn is_in_memory(file: &File) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|volume| volume.f_type as u32 == libc::TMPFS_MAGIC as u32)
}

/// A file that several threads read and write at given offsets.
pub(super) struct PartialFile {
    path: PathBuf,
    file: File,
    /// The kernel serializes the writes to one file anyway, and its waiters spin.
    write_lock: Mutex<()>,
}

impl PartialFile {
    /// Returns `output` with `suffix` appended to its name.
    pub fn get_path(output: &Path, suffix: &str) -> PathBuf {
        let mut path = output.as_os_str().to_owned();
        path.push(suffix);
        path.into()
    }

    /// Opens `output` as an empty file.
    pub fn create(output: &Path) -> Result<Self> {
        Ok(Self {
            file: open_output(output, true)?,
            path: output.into(),
            write_lock: Mutex::new(()),
        })
    }

    /// Opens `output` with `suffix` appended to its name, and keeps its bytes.
    pub fn open(output: &Path, suffix: &str) -> Result<Self> {
        let path = Self::get_path(output, suffix);
        Ok(Self { file: open_output(&path, false)?, path, write_lock: Mutex::new(()) })
    }

    fn convert_error(&self, error: io::Error) -> Error {
        Error::from_io(&self.path, error)
    }

    pub fn get_length(&self) -> Result<u64> {
        Ok(self.file.metadata().map_err(|error| self.convert_error(error))?.len())
    }

    fn set_length(&self, length: u64) -> Result<()> {
        self.file.set_len(length).map_err(|error| self.convert_error(error))
    }

    /// Sets the length and reserves the blocks, which makes the writes cheaper and reports a full
    /// disk before the transfer. A file system that cannot reserve allocates during the writes.
    /// So does tmpfs, where a reservation would take 0.5 ms for each MB before the rebuild starts.
    pub fn allocate(&self, length: u64) -> Result<()> {
        self.set_length(length)?;
        #[cfg(target_os = "linux")]
        if !is_in_memory(&self.file)
            && let Err(error @ (rustix::io::Errno::NOSPC | rustix::io::Errno::DQUOT)) =
                rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, length)
        {
            self.set_length(0)?;
            return Err(self.convert_error(error.into()));
        }
        Ok(())
    }

    pub fn open_reader(&self) -> Result<deltastore_delta::FileSource> {
        let reader = self.file.try_clone().and_then(deltastore_delta::FileSource::new);
        reader.map_err(|error| self.convert_error(error))
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        let _guard = self.write_lock.lock();
        deltastore_system::write_all_at(&self.file, bytes, offset)
            .map_err(|error| self.convert_error(error))
    }

    /// Like `write_at`, and the disk starts to store the bytes, so that a later sync is short.
    pub fn write_through(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.write_at(bytes, offset)?;
        #[cfg(target_os = "linux")]
        {
            let descriptor = std::os::fd::AsRawFd::as_raw_fd(&self.file);
            let (offset, length) = (offset as _, bytes.len() as _);
            // SAFETY: the descriptor is open. Without a wait flag, the call consumes no write error.
            unsafe {
                libc::sync_file_range(descriptor, offset, length, libc::SYNC_FILE_RANGE_WRITE)
            };
        }
        Ok(())
    }

    pub fn remove(&self) -> Result<()> {
        std::fs::remove_file(&self.path).map_err(|error| self.convert_error(error))
    }
}
