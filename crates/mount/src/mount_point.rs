//! The directory that a tree is mounted on.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use deltastore_client::{Error, Result};
use rustix::io::Errno;
use rustix::mount::UnmountFlags;

pub const SUBTYPE: &str = "deltastore";

/// Returns whether the last mount on the canonical path `directory` is one of this program.
pub fn is_mount_point(directory: &Path) -> io::Result<bool> {
    Ok(find_device(directory)?.is_some())
}

/// Returns the device number of that mount, which no other has while its process serves it.
pub fn find_device(directory: &Path) -> io::Result<Option<Vec<u8>>> {
    let escape_byte = |&byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![byte],
    };
    let escaped = Vec::from_iter(directory.as_os_str().as_bytes().iter().flat_map(escape_byte));
    let (table, kind) = (fs::read("/proc/self/mountinfo")?, format!("fuse.{SUBTYPE}"));
    let parse_line = |line: &[u8]| match &line.split(|&byte| byte == b' ').collect::<Vec<_>>()[..] {
        [_, _, device, _, path, rest @ ..] if *path == escaped => {
            let is_own = rest.windows(2).any(|pair| pair == [b"-", kind.as_bytes()]);
            Some(is_own.then(|| device.to_vec()))
        }
        _ => None,
    };
    Ok(table.rsplit(|&byte| byte == b'\n').find_map(parse_line).flatten())
}

fn detach_mount(directory: &Path) -> io::Result<()> {
    match rustix::mount::unmount(directory, UnmountFlags::DETACH) {
        Err(Errno::PERM) => {}
        result => return Ok(result?),
    }
    let output = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(directory).output()?;
    let message =
        || io::Error::other(OsStr::from_bytes(output.stderr.trim_ascii()).to_string_lossy());
    output.status.success().then_some(()).ok_or_else(message)
}

/// Returns the canonical path of an empty `directory`. It creates that, and removes the mount that a
/// killed process has left there.
pub fn prepare_directory(directory: &Path) -> Result<PathBuf> {
    let convert_error = |error| Error::from_io(directory, error);
    // The kernel caches no reply to this request.
    let status = rustix::fs::statfs(directory);
    if matches!(status, Err(Errno::NOENT)) {
        fs::create_dir_all(directory).map_err(convert_error)?;
    }
    // Without a trailing `/`, this needs nothing from a dead mount.
    let path = PathBuf::from_iter(directory.components()).canonicalize().map_err(convert_error)?;
    if is_mount_point(&path).map_err(convert_error)? {
        if !matches!(status, Err(Errno::NOTCONN)) {
            return Err(Error::Workspace(format!(
                "directory={directory:?} is already mounted; move it to another tree with `deltastore mount --update`"
            )));
        }
        detach_mount(&path).map_err(convert_error)?;
    }
    match fs::read_dir(&path).map_err(convert_error)?.next() {
        None => Ok(path),
        Some(_) => Err(Error::Workspace(format!("directory={directory:?} is not empty"))),
    }
}
