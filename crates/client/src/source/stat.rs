//! Detecting writes to a local file from its metadata.

use std::fs::{DirEntry, File};
use std::io;
#[cfg(target_os = "linux")]
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::time::{Duration, SystemTime};

#[cfg(target_os = "linux")]
use rustix::fs::{AtFlags, CWD, StatxFlags, StatxTimestamp};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The coarsest timestamp resolution of any file system, that of FAT. A write to a file that is
/// younger than this may leave its metadata unchanged.
pub const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);

/// The metadata that changes when a file is written or replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStat {
    pub size: u64,
    pub modified_ns: i64,
    /// The time of the last change of content or metadata.
    pub changed_ns: i64,
    /// On Windows, the file index.
    pub inode: u64,
    /// Whether the access time is `get_unread_time`, so that nobody has mapped the file since then.
    pub is_unread: bool,
}

#[cfg(unix)]
const UNREAD_TIME_NS: i64 = 1;

/// Returns the access time that marks a file as unread.
#[cfg(unix)]
pub fn get_unread_time() -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_nanos(UNREAD_TIME_NS as u64)
}

#[cfg(unix)]
fn combine_time(seconds: i64, ns: i64) -> i64 {
    seconds.wrapping_mul(1_000_000_000).wrapping_add(ns)
}

impl FileStat {
    /// Compares the fields that a read leaves unchanged.
    pub fn has_no_write_since(&self, earlier: &Self) -> bool {
        self.is_same_after_rename(earlier) && self.changed_ns == earlier.changed_ns
    }

    /// Compares the fields that a rename leaves unchanged.
    pub fn is_same_after_rename(&self, other: &Self) -> bool {
        (self.size, self.modified_ns, self.inode) == (other.size, other.modified_ns, other.inode)
    }

    /// Returns whether the last change is less than `age` ago, by this machine's clock.
    pub fn is_younger_than(&self, age: Duration) -> bool {
        let time = SystemTime::UNIX_EPOCH + Duration::from_nanos(self.changed_ns.max(0) as u64);
        !time.elapsed().is_ok_and(|elapsed| elapsed >= age)
    }

    /// Opens `path`, which has this metadata, so that reading it does not clear `is_unread`.
    pub fn open_file(&self, path: &Path) -> io::Result<File> {
        let file = File::open(path)?;
        #[cfg(target_os = "linux")]
        if self.is_unread {
            // Only the owner may do this. A file that loses the mark is hashed once more.
            let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::NOATIME);
        }
        Ok(file)
    }

    /// Runs `read` on `file`, and fails with `Error::FileChanged` unless the file still has this
    /// metadata afterward.
    pub fn guard_read<T>(
        &self,
        path: &Path,
        file: &File,
        read: impl FnOnce() -> io::Result<T>,
    ) -> Result<T> {
        wait_for_write(file);
        let result = read();
        match Self::from_file(file) {
            Ok(stat) if !stat.has_no_write_since(self) => {
                Err(Error::FileChanged { path: path.into() })
            }
            stat => stat.and(result).map_err(|error| Error::from_io(path, error)),
        }
    }
}

#[cfg(unix)]
impl FileStat {
    fn from_metadata(metadata: std::fs::Metadata) -> Self {
        use std::os::unix::fs::MetadataExt;
        Self {
            size: metadata.len(),
            modified_ns: combine_time(metadata.mtime(), metadata.mtime_nsec()),
            changed_ns: combine_time(metadata.ctime(), metadata.ctime_nsec()),
            inode: metadata.ino(),
            is_unread: combine_time(metadata.atime(), metadata.atime_nsec()) == UNREAD_TIME_NS,
        }
    }

    /// Bypasses the attribute cache of FUSE and network volumes, whose refresh would look like a write.
    /// Returns `None` before Linux 4.11.
    #[cfg(target_os = "linux")]
    fn read_uncached(
        descriptor: BorrowedFd,
        path: &Path,
        flags: AtFlags,
    ) -> Option<io::Result<Self>> {
        let flags = flags | AtFlags::STATX_FORCE_SYNC;
        let convert_time = |time: StatxTimestamp| combine_time(time.tv_sec, time.tv_nsec.into());
        match rustix::fs::statx(descriptor, path, flags, StatxFlags::BASIC_STATS) {
            Err(rustix::io::Errno::NOSYS) => None,
            Err(error) => Some(Err(error.into())),
            Ok(stat) => Some(Ok(Self {
                size: stat.stx_size,
                modified_ns: convert_time(stat.stx_mtime),
                changed_ns: convert_time(stat.stx_ctime),
                inode: stat.stx_ino,
                is_unread: convert_time(stat.stx_atime) == UNREAD_TIME_NS,
            })),
        }
    }

    pub fn from_file(file: &File) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        if let Some(stat) = Self::read_uncached(file.as_fd(), Path::new(""), AtFlags::EMPTY_PATH) {
            return stat;
        }
        file.metadata().map(Self::from_metadata)
    }

    /// Does not follow a symbolic link.
    pub fn from_path(path: &Path) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        if let Some(stat) = Self::read_uncached(CWD, path, AtFlags::SYMLINK_NOFOLLOW) {
            return stat;
        }
        path.symlink_metadata().map(Self::from_metadata)
    }

    /// On FUSE and network volumes, the result may come from a cache.
    pub fn from_entry(entry: &DirEntry) -> io::Result<Self> {
        entry.metadata().map(Self::from_metadata)
    }
}

#[cfg(windows)]
impl FileStat {
    pub fn from_file(file: &File) -> io::Result<Self> {
        use std::os::windows::io::AsRawHandle;

        use windows_sys::Win32::Storage::FileSystem::{
            BY_HANDLE_FILE_INFORMATION, FILE_BASIC_INFO, FileBasicInfo, GetFileInformationByHandle,
            GetFileInformationByHandleEx,
        };

        /// 1970-01-01 in units of 100 ns since 1601-01-01.
        const UNIX_EPOCH_TICKS: i64 = 116_444_736_000_000_000;
        let (mut times, mut identity) =
            (FILE_BASIC_INFO::default(), BY_HANDLE_FILE_INFORMATION::default());
        let (handle, size) = (file.as_raw_handle(), size_of_val(&times) as u32);
        // SAFETY: `handle` is open, and each buffer has the type and the size that its call fills.
        let is_success = unsafe {
            GetFileInformationByHandleEx(handle, FileBasicInfo, (&raw mut times).cast(), size) != 0
                && GetFileInformationByHandle(handle, &mut identity) != 0
        };
        if !is_success {
            return Err(io::Error::last_os_error());
        }
        let convert_time = |ticks: i64| ticks.wrapping_sub(UNIX_EPOCH_TICKS).wrapping_mul(100);
        let combine = |high: u32, low: u32| u64::from(high) << 32 | u64::from(low);
        // FAT has no change time.
        let changed = if times.ChangeTime == 0 { times.LastWriteTime } else { times.ChangeTime };
        Ok(Self {
            size: combine(identity.nFileSizeHigh, identity.nFileSizeLow),
            modified_ns: convert_time(times.LastWriteTime),
            changed_ns: convert_time(changed),
            inode: combine(identity.nFileIndexHigh, identity.nFileIndexLow),
            is_unread: false,
        })
    }

    /// Does not follow a symbolic link. It requests no access, so no share mode refuses it.
    pub fn from_path(path: &Path) -> io::Result<Self> {
        use std::os::windows::fs::OpenOptionsExt;

        use windows_sys::Win32::Storage::FileSystem::{
            FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_OPEN_REPARSE_POINT,
        };

        let flags = FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OPEN_REPARSE_POINT;
        Self::from_file(&File::options().access_mode(0).custom_flags(flags).open(path)?)
    }

    /// Opens the file, because NTFS updates a directory entry only when the writer closes it.
    pub fn from_entry(entry: &DirEntry) -> io::Result<Self> {
        Self::from_path(&entry.path())
    }
}

/// Waits for a `write` call on `file` that is in progress. Linux sets the timestamps when such a
/// call starts and lets reads overlap it, so metadata alone does not reveal it. `SEEK_DATA` takes
/// the inode lock that the call holds; past the end of the file it then fails, and moves nothing.
#[cfg(target_os = "linux")]
fn wait_for_write(file: &File) {
    let _ = rustix::fs::seek(file, rustix::fs::SeekFrom::Data(i64::MAX as u64));
}

#[cfg(not(target_os = "linux"))]
fn wait_for_write(_file: &File) {}
