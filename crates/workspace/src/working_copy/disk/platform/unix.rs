//! Linux and macOS.

use std::ffi::OsStr;
use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, RenameFlags, Timespec, Timestamps};
use rustix::io::Errno;

use super::Capabilities;

pub fn is_executable(metadata: &Metadata) -> bool {
    metadata.mode() & 0o100 != 0
}

/// Grants execution to whoever may read `file`.
pub fn set_executable(file: &File) -> io::Result<()> {
    let mode = file.metadata()?.mode() & 0o666;
    file.set_permissions(Permissions::from_mode(mode | (mode & 0o444) >> 2))
}

pub fn read_link(path: &Path) -> io::Result<Vec<u8>> {
    Ok(fs::read_link(path)?.into_os_string().into_vec())
}

pub fn create_link(target: &[u8], path: &Path) -> io::Result<()> {
    std::os::unix::fs::symlink(OsStr::from_bytes(target), path)
}

/// The first write through a mapping changes the metadata, and none is recorded while one exists.
pub fn may_hide_write(_path: &Path) -> bool {
    false
}

pub fn get_volume_id(directory: &Path) -> io::Result<u64> {
    Ok(directory.metadata()?.dev())
}

/// Returns a value that a rename of `directory` keeps. The creation time distinguishes the directories
/// that have had one inode number.
pub fn get_directory_id(directory: &Path) -> io::Result<u128> {
    let metadata = directory.metadata()?;
    let time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(time.unwrap_or_default().as_nanos() << 64 | u128::from(metadata.ino()))
}

/// Finds what a volume can store by creating `temporary_path` on it.
pub fn probe_volume(temporary_path: &Path) -> io::Result<Capabilities> {
    let _ = fs::remove_file(temporary_path);
    let file = File::create_new(temporary_path)?;
    let write_bits = file.metadata()?.mode() & 0o222;
    let keeps_mode = |mode: Mode| {
        let is_set = check_support(rustix::fs::fchmod(&file, mode))?;
        io::Result::Ok(is_set && is_executable(&file.metadata()?) == mode.contains(Mode::XUSR))
    };
    let results = [Mode::RWXU, Mode::RUSR | Mode::WUSR].map(keeps_mode);
    drop(file);
    fs::remove_file(temporary_path)?;
    let [keeps_set_bit, keeps_cleared_bit] = results;
    let has_executable_bit = keeps_set_bit? && keeps_cleared_bit?;
    let has_symbolic_links = check_support(rustix::fs::symlink("target", temporary_path))?;
    if has_symbolic_links {
        fs::remove_file(temporary_path)?;
    }
    Ok(Capabilities { has_executable_bit, has_symbolic_links, write_bits })
}

/// Returns whether the volume supports the call that gave `result`. Any other error is returned.
fn check_support(result: rustix::io::Result<()>) -> io::Result<bool> {
    match result {
        Err(Errno::PERM | Errno::NOTSUP | Errno::NOSYS | Errno::ACCESS) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

pub fn count_hard_links(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.nlink())
}

/// An open directory. Its operations never follow a symbolic link, even one that appears
/// while a command runs.
pub struct Directory(OwnedFd);

const OPEN_FLAGS: OFlags = OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

impl Directory {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(rustix::fs::open(path, OPEN_FLAGS, Mode::empty())?))
    }

    pub fn open_child(&self, name: &str) -> io::Result<Self> {
        let flags = OPEN_FLAGS | OFlags::NOFOLLOW;
        Ok(Self(rustix::fs::openat(&self.0, name, flags, Mode::empty())?))
    }

    pub fn touch_child(&self, name: &str) -> io::Result<()> {
        let now = Timespec { tv_sec: 0, tv_nsec: rustix::fs::UTIME_NOW };
        let times = Timestamps { last_access: now, last_modification: now };
        Ok(rustix::fs::utimensat(&self.0, name, &times, AtFlags::SYMLINK_NOFOLLOW)?)
    }

    pub fn create_child(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::mkdirat(&self.0, name, Mode::from_raw_mode(0o777))?)
    }

    /// Returns whether the owner of the entry `name` lacked a permission. An unreadable entry
    /// cannot be opened, so only a preceding check excludes a symbolic link.
    pub fn grant_child_access(&self, name: &str) -> io::Result<bool> {
        let raw_mode = rustix::fs::statat(&self.0, name, AtFlags::SYMLINK_NOFOLLOW)?.st_mode;
        let mode = Mode::from_raw_mode(raw_mode);
        let required_mode = match FileType::from_raw_mode(raw_mode) {
            FileType::Directory => Mode::RWXU,
            FileType::RegularFile => Mode::RUSR,
            _ => Mode::empty(),
        };
        if mode.contains(required_mode) {
            return Ok(false);
        }
        rustix::fs::chmodat(&self.0, name, mode | required_mode, AtFlags::empty())?;
        Ok(true)
    }

    pub fn remove_child(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.0, name, AtFlags::REMOVEDIR)?)
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.0, name, AtFlags::empty())?)
    }

    pub fn replace_file(&self, name: &str, source: &Path) -> io::Result<()> {
        Ok(rustix::fs::renameat(CWD, source, &self.0, name)?)
    }

    /// Swaps `name` and `source` atomically, or returns false if the file system cannot.
    pub fn try_exchange_file(&self, name: &str, source: &Path) -> io::Result<bool> {
        match rustix::fs::renameat_with(CWD, source, &self.0, name, RenameFlags::EXCHANGE) {
            Err(Errno::INVAL | Errno::NOTSUP | Errno::NOSYS) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    /// Moves `source` to `name`, which must not exist.
    pub fn add_file(&self, name: &str, source: &Path) -> io::Result<()> {
        match rustix::fs::renameat_with(CWD, source, &self.0, name, RenameFlags::NOREPLACE) {
            Err(Errno::INVAL | Errno::NOTSUP | Errno::NOSYS) => {}
            result => return Ok(result?),
        }
        // NFS has no exclusive rename, but its link(2) is exclusive.
        match rustix::fs::linkat(CWD, source, &self.0, name, AtFlags::empty()) {
            Ok(()) => fs::remove_file(source),
            // The volume has no hard links. An existing `name` would have given EEXIST.
            Err(Errno::PERM | Errno::NOTSUP | Errno::NOSYS) => self.replace_file(name, source),
            Err(error) => Err(error.into()),
        }
    }

    /// Like `add_file`, with a hard link where the volume has those. Linux renames between directories
    /// under one lock of the whole volume, and links under that of one directory.
    #[cfg(target_os = "linux")]
    pub fn add_file_concurrently(&self, name: &str, source: &Path) -> io::Result<()> {
        match rustix::fs::linkat(CWD, source, &self.0, name, AtFlags::empty()) {
            // The file is added even if its temporary name stays.
            Ok(()) => fs::remove_file(source).or(Ok(())),
            Err(_) => self.add_file(name, source),
        }
    }

    pub fn move_file_out(&self, name: &str, destination: &Path) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.0, name, CWD, destination)?)
    }

    /// Makes the renames in this directory durable.
    pub fn sync_entries(&self) -> io::Result<()> {
        match rustix::fs::fsync(&self.0) {
            // Some network file systems, whose renames are synchronous, have no such call.
            Err(Errno::INVAL | Errno::NOTSUP) => Ok(()),
            result => Ok(result?),
        }
    }
}
