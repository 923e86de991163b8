//! The calls that only Linux has.

use std::fs::{File, FileTimes};
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use deltastore_client::{FileStat, get_unread_time};
use rustix::fs::OFlags;

const F_SETSIG: libc::c_int = 10;
const TMPFS_MAGIC: u32 = 0x0102_1994;
/// NFS, CIFS and SMB2, which also refuse a lease that their server has not delegated.
const NETWORK_MAGICS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

fn get_file_system_magic(file: &File) -> Option<u32> {
    Some(rustix::fs::fstatfs(file).ok()?.f_type as u32)
}

/// Returns whether any process has the read-only `file` open or mapped for writing, or `None` if
/// that is unknown. The kernel refuses a read lease on such a file.
pub fn has_writer(_path: &Path, file: &File) -> Option<bool> {
    let control_file = |command, argument: libc::c_int| {
        // SAFETY: the descriptor is open, and each of these commands takes one integer.
        let status = unsafe { libc::fcntl(file.as_raw_fd(), command, argument) };
        if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    };
    // A writer that arrives during the lease raises a signal. Unlike SIGIO, SIGURG is ignored.
    control_file(F_SETSIG, libc::SIGURG).ok()?;
    match control_file(libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(()) => control_file(libc::F_SETLEASE, libc::F_UNLCK).ok().map(|()| false),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            (!NETWORK_MAGICS.contains(&get_file_system_magic(file)?)).then_some(true)
        }
        Err(_) => None,
    }
}

/// Sets `FileStat::is_unread` if `file` is on tmpfs, where a write through a mapping changes no
/// timestamp, but creating the mapping changes the access time. Reads through `file` keep the mark.
pub fn mark_unread(file: &File) {
    // Only the owner may do this. Other users' files are still hashed before they are replaced.
    if get_file_system_magic(file) == Some(TMPFS_MAGIC)
        && rustix::fs::fcntl_setfl(file, OFlags::NOATIME).is_ok()
        && FileStat::from_file(file).is_ok_and(|stat| !stat.is_unread)
    {
        let _ = file.set_times(FileTimes::new().set_accessed(get_unread_time()));
    }
}

/// Starts writing `file` to disk, so that one journal commit covers the later syncs of many files.
/// Those syncs report any error.
pub fn start_writeback(file: &File) {
    // SAFETY: the descriptor is open, and the call takes no pointer.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}
