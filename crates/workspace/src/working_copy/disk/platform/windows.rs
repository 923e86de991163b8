//! Windows.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::AsRawHandle;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use windows_sys::Win32::Foundation::{ERROR_ACCESS_DENIED, ERROR_SHARING_VIOLATION};
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_OPEN_REPARSE_POINT,
    FILE_SHARE_DELETE, FILE_SHARE_READ, FILE_SHARE_WRITE, FILE_WRITE_ATTRIBUTES,
    GetFileInformationByHandle,
};

use super::Capabilities;

pub fn is_executable(_metadata: &Metadata) -> bool {
    false
}

pub fn set_executable(_file: &File) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Returns the target of a symbolic link or a junction, separated with `/`.
pub fn read_link(path: &Path) -> io::Result<Vec<u8>> {
    let target = fs::read_link(path)?;
    Ok(dunce::simplified(&target).to_string_lossy().replace('\\', "/").into_bytes())
}

pub fn create_link(_target: &[u8], _path: &Path) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// All volumes have the same `Capabilities`.
pub fn get_volume_id(_directory: &Path) -> io::Result<u64> {
    Ok(0)
}

/// Windows has no executable bit, and creating a symbolic link needs a privilege.
pub fn probe_volume(_temporary_path: &Path) -> io::Result<Capabilities> {
    Ok(Capabilities::default())
}

fn get_file_information(file: &File) -> io::Result<BY_HANDLE_FILE_INFORMATION> {
    // SAFETY: the handle is open, and `information` consists of integers, for which zero is valid.
    unsafe {
        let mut information = std::mem::zeroed();
        match GetFileInformationByHandle(file.as_raw_handle(), &mut information) {
            0 => Err(io::Error::last_os_error()),
            _ => Ok(information),
        }
    }
}

pub fn count_hard_links(file: &File) -> io::Result<u64> {
    Ok(get_file_information(file)?.nNumberOfLinks.into())
}

/// Returns a value that a rename of `directory` keeps. It omits the creation time, which Windows passes
/// on to a new directory with the same name.
pub fn get_directory_id(directory: &Path) -> io::Result<u128> {
    let file =
        File::options().read(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(directory)?;
    let information = get_file_information(&file)?;
    Ok(u128::from(information.nFileIndexHigh) << 32 | u128::from(information.nFileIndexLow))
}

/// Returns whether a handle of `path` has access that `share_mode` does not permit.
fn has_sharing_violation(path: &Path, share_mode: u32) -> Option<bool> {
    match File::options().read(true).share_mode(share_mode).open(path) {
        Ok(_) => Some(false),
        Err(error) => (error.raw_os_error()? as u32 == ERROR_SHARING_VIOLATION).then_some(true),
    }
}

/// Returns whether any process has `path` open or mapped for writing, or `None` if that is unknown.
pub fn has_writer(path: &Path, _file: &File) -> Option<bool> {
    has_sharing_violation(path, FILE_SHARE_READ | FILE_SHARE_DELETE)
}

/// Windows sets no timestamp for a write through a mapping until it flushes the page. A file that its
/// holder lets nobody read cannot be hashed, so its metadata has to do.
pub fn may_hide_write(path: &Path) -> bool {
    has_sharing_violation(path, FILE_SHARE_READ | FILE_SHARE_DELETE) == Some(true)
        && File::open(path).is_ok()
}

/// Repeats `rename` while a file is in use, because a virus scanner briefly opens each new file.
fn retry_rename(rename: impl Fn() -> io::Result<()>) -> io::Result<()> {
    let busy_codes = [ERROR_ACCESS_DENIED, ERROR_SHARING_VIOLATION].map(|code| Some(code as i32));
    for delay_ms in [1, 10, 50] {
        match rename() {
            Err(error) if busy_codes.contains(&error.raw_os_error()) => {
                std::thread::sleep(Duration::from_millis(delay_ms));
            }
            result => return result,
        }
    }
    rename()
}

/// A directory that is neither a symbolic link nor a junction. The handle does not share
/// deletion, so the directory cannot be replaced while it is open.
pub struct Directory {
    path: PathBuf,
    _handle: File,
}

impl Directory {
    pub fn open(path: &Path) -> io::Result<Self> {
        let handle = File::options()
            .read(true)
            .share_mode(FILE_SHARE_READ | FILE_SHARE_WRITE)
            .custom_flags(FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OPEN_REPARSE_POINT)
            .open(path)?;
        if !handle.metadata()?.is_dir() {
            return Err(io::ErrorKind::NotADirectory.into());
        }
        Ok(Self { path: path.into(), _handle: handle })
    }

    pub fn open_child(&self, name: &str) -> io::Result<Self> {
        Self::open(&self.path.join(name))
    }

    pub fn touch_child(&self, name: &str) -> io::Result<()> {
        File::options()
            .access_mode(FILE_WRITE_ATTRIBUTES)
            .custom_flags(FILE_FLAG_OPEN_REPARSE_POINT)
            .open(self.path.join(name))?
            .set_modified(SystemTime::now())
    }

    pub fn create_child(&self, name: &str) -> io::Result<()> {
        fs::create_dir(self.path.join(name))
    }

    pub fn remove_child(&self, name: &str) -> io::Result<()> {
        fs::remove_dir(self.path.join(name))
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    pub fn replace_file(&self, name: &str, source: &Path) -> io::Result<()> {
        let path = self.path.join(name);
        // Replacing an open file fails with ERROR_ACCESS_DENIED, which does not name the cause.
        retry_rename(|| fs::rename(source, &path)).map_err(|error| {
            match has_sharing_violation(&path, 0) {
                Some(true) => io::Error::from_raw_os_error(ERROR_SHARING_VIOLATION as i32),
                _ => error,
            }
        })
    }

    /// Windows cannot swap two files, but it refuses to replace an open one.
    pub fn try_exchange_file(&self, _name: &str, _source: &Path) -> io::Result<bool> {
        Ok(false)
    }

    /// Moves `source` to `name`, which must not exist.
    pub fn add_file(&self, name: &str, source: &Path) -> io::Result<()> {
        retry_rename(|| {
            let mut source = tempfile::TempPath::try_from_path(source)?;
            source.disable_cleanup(true);
            Ok(source.persist_noclobber(self.path.join(name))?)
        })
    }

    pub fn move_file_out(&self, name: &str, destination: &Path) -> io::Result<()> {
        retry_rename(|| fs::rename(self.path.join(name), destination))
    }

    /// Flushes the directory where the volume permits it. NTFS needs no flush, because it logs
    /// renames in order.
    pub fn sync_entries(&self) -> io::Result<()> {
        let handle =
            File::options().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(&self.path);
        let _ = handle.and_then(|handle| handle.sync_all());
        Ok(())
    }
}
