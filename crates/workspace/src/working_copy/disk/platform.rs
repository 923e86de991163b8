//! Everything in a workspace that differs between Linux, macOS and Windows.

#[cfg(unix)]
mod descriptors;
#[cfg(target_os = "linux")]
mod linux;
#[cfg(target_os = "macos")]
mod macos;
#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

#[cfg(target_os = "linux")]
pub use self::linux::*;
#[cfg(target_os = "macos")]
pub use self::macos::*;
#[cfg(unix)]
pub use self::unix::*;
#[cfg(windows)]
pub use self::windows::*;

/// What a volume can store. A file keeps the mode of its parent version where the volume cannot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Capabilities {
    pub has_executable_bit: bool,
    pub has_symbolic_links: bool,
    /// The write permissions that a new file gets, by the umask or by a default ACL.
    pub write_bits: u32,
}

#[cfg(not(target_os = "linux"))]
pub fn has_mapping(_path: &std::path::Path, _file: &std::fs::File) -> Option<bool> {
    None
}

#[cfg(not(target_os = "linux"))]
pub fn mark_unread(_file: &std::fs::File) {}

#[cfg(not(target_os = "linux"))]
pub fn keep_access_time(_file: &std::fs::File) -> bool {
    false
}

#[cfg(not(target_os = "linux"))]
pub fn start_writeback(_file: &std::fs::File) {}

#[cfg(not(target_os = "linux"))]
pub fn reuses_blocks_early(_path: &std::path::Path) -> bool {
    false
}

#[cfg(not(target_os = "linux"))]
pub fn find_mount_id(_directory: &std::path::Path) -> Option<u64> {
    None
}

/// Elsewhere FAT shows by its timestamps, like any other volume without a change time.
#[cfg(not(target_os = "linux"))]
pub fn is_fat_volume(_directory: &std::path::Path) -> bool {
    false
}

/// Elsewhere no call bypasses the cached metadata, so the difference does not matter.
#[cfg(not(target_os = "linux"))]
pub fn is_local_volume(_directory: &std::path::Path) -> bool {
    true
}

#[cfg(not(target_os = "linux"))]
pub fn get_boot_id() -> Option<String> {
    None
}

/// Takes all write permissions from the regular file `path`, or gives it `write_bits` and that of its
/// owner. Returns whether that changed anything.
#[cfg_attr(windows, allow(unused_variables))]
pub fn set_read_only(
    path: &std::path::Path,
    is_read_only: bool,
    write_bits: u32,
) -> std::io::Result<bool> {
    let metadata = path.symlink_metadata()?;
    let mut permissions = metadata.permissions();
    if !metadata.is_file() || permissions.readonly() == is_read_only {
        return Ok(false);
    }
    #[cfg(unix)]
    {
        use std::os::unix::fs::PermissionsExt;
        let mode = permissions.mode();
        permissions.set_mode(if is_read_only { mode & !0o222 } else { mode | 0o200 | write_bits });
    }
    #[cfg(windows)]
    permissions.set_readonly(is_read_only);
    std::fs::set_permissions(path, permissions).map(|()| true)
}
