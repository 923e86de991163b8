//! The calls that only Linux has.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, DirEntry, File, FileTimes};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use deltastore_client::{FileStat, get_unread_time};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags};

use super::descriptors::has_write_descriptor;

const F_SETSIG: libc::c_int = 10;
const TMPFS_MAGIC: u32 = 0x0102_1994;
const OVERLAYFS_MAGIC: u32 = 0x794c_7630;
const FS_IOC_FIEMAP: u32 = 0xc020_660b;
/// The inode of the initial PID namespace. In any other, `/proc` may omit processes.
const PROC_PID_INIT_INO: u64 = 0xefff_fffc;
/// The mappings of all processes are read again after this time.
const MAPPINGS_AGE_MAX: Duration = Duration::from_secs(1);
/// NFS, CIFS and SMB2, which also refuse a lease that their server has not delegated.
const NETWORK_MAGICS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];
/// FAT and exFAT. A change time that they show lasts only while the inode is cached.
const FAT_MAGICS: [u32; 2] = [0x4d44, 0x2011_bab0];
/// ext2 to ext4, XFS, Btrfs, ZFS, F2FS, bcachefs and NTFS3, with tmpfs, overlayfs and `FAT_MAGICS`.
const LOCAL_MAGICS: [u32; 11] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0x2fc1_2fc1,
    0xf2f5_2010,
    0xca45_1a4e,
    0x7366_746e,
    TMPFS_MAGIC,
    OVERLAYFS_MAGIC,
    FAT_MAGICS[0],
    FAT_MAGICS[1],
];

fn has_magic(directory: &Path, magics: &[u32]) -> bool {
    rustix::fs::statfs(directory).is_ok_and(|volume| magics.contains(&(volume.f_type as u32)))
}

pub fn is_fat_volume(directory: &Path) -> bool {
    has_magic(directory, &FAT_MAGICS)
}

pub fn is_local_volume(directory: &Path) -> bool {
    has_magic(directory, &LOCAL_MAGICS)
}

fn get_file_system_magic(file: &File) -> Option<u32> {
    Some(rustix::fs::fstatfs(file).ok()?.f_type as u32)
}

/// Returns whether the volume of `path` can overwrite the blocks of a removed file before its removal is
/// durable, as ext4 does with `data=writeback`.
pub fn reuses_blocks_early(path: &Path) -> bool {
    static RESULTS: Mutex<BTreeMap<u64, bool>> = Mutex::new(BTreeMap::new());
    let Ok(device) = path.symlink_metadata().map(|metadata| metadata.dev()) else { return false };
    let read_options = || {
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let target = fs::read_link(format!("/sys/dev/block/{major}:{minor}")).ok()?;
        fs::read_to_string(Path::new("/proc/fs/ext4").join(target.file_name()?).join("options"))
            .ok()
    };
    let has_option = || read_options().is_some_and(|options| options.contains("data=writeback"));
    *RESULTS.lock().entry(device).or_insert_with(has_option)
}

/// Returns the id of the mount that has `directory`, or `None` before Linux 5.8.
pub fn find_mount_id(directory: &Path) -> Option<u64> {
    let stat = rustix::fs::statx(CWD, directory, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
    (stat.stx_mask & StatxFlags::MNT_ID.bits() != 0).then_some(stat.stx_mnt_id)
}

fn list_entries(directory: PathBuf) -> impl Iterator<Item = DirEntry> {
    fs::read_dir(directory).into_iter().flatten().flatten()
}

fn list_processes() -> impl Iterator<Item = DirEntry> {
    let is_process = |entry: &DirEntry| entry.file_name().to_string_lossy().parse::<u32>().is_ok();
    list_entries("/proc".into()).filter(is_process)
}

/// A path, because reading the metadata of every open file would wait for any hung mount.
pub type FileId = PathBuf;

pub fn get_file_id(path: &Path, _file: &File) -> Option<FileId> {
    Some(path.into())
}

pub fn list_written_files() -> HashSet<FileId> {
    // The permissions of a descriptor's link are its access mode.
    let is_written = |link: &DirEntry| link.metadata().is_ok_and(|link| link.mode() & 0o200 != 0);
    let links = list_processes().flat_map(|process| list_entries(process.path().join("fd")));
    links.filter(is_written).filter_map(|link| fs::read_link(link.path()).ok()).collect()
}

/// The files that processes have mapped shared, by inode number and name.
struct Mappings {
    files: HashSet<(u64, String)>,
    /// Whether every process could be inspected.
    is_complete: bool,
    time: SystemTime,
}

impl Mappings {
    fn read_all() -> Self {
        let mut mappings = Self {
            files: HashSet::new(),
            is_complete: fs::metadata("/proc/self/ns/pid")
                .is_ok_and(|namespace| namespace.ino() == PROC_PID_INIT_INO),
            time: SystemTime::now(),
        };
        for entry in list_processes() {
            match fs::read(entry.path().join("maps")) {
                Ok(text) => mappings
                    .files
                    .extend(String::from_utf8_lossy(&text).lines().filter_map(parse_mapping)),
                Err(error) => {
                    mappings.is_complete &= error.kind() != io::ErrorKind::PermissionDenied
                }
            }
        }
        mappings
    }
}

/// Parses a line of `/proc/PID/maps`, if it is of a shared mapping that is writable.
fn parse_mapping(line: &str) -> Option<(u64, String)> {
    let mut fields = line.split_whitespace();
    fields.nth(1).filter(|permissions| permissions.contains('w') && permissions.ends_with('s'))?;
    Some((fields.nth(2)?.parse().ok()?, line.rsplit_once('/')?.1.into()))
}

/// Returns whether a process has `file` mapped for writing, or `None` if that is unknown. Only the name
/// and the inode number are compared, because kernels differ in the device and the path that they list.
pub fn has_mapping(path: &Path, file: &File) -> Option<bool> {
    static MAPPINGS: Mutex<Option<Mappings>> = Mutex::new(None);
    let (metadata, mut known) = (file.metadata().ok()?, MAPPINGS.lock());
    let modified = metadata.modified().ok()?;
    known.take_if(|known| {
        known.time <= modified || !known.time.elapsed().is_ok_and(|age| age < MAPPINGS_AGE_MAX)
    });
    let mappings = known.get_or_insert_with(Mappings::read_all);
    let name = path.file_name()?.to_string_lossy();
    let is_mapped =
        mappings.files.iter().any(|(inode, other)| *other == name && *inode == metadata.ino());
    (is_mapped || mappings.is_complete).then_some(is_mapped)
}

/// Returns whether any process has the read-only `file` open or mapped for writing, or `None` if that
/// is unknown. On overlayfs a mapping holds only the file of the upper layer, which a lease does not see.
pub fn has_writer(path: &Path, file: &File) -> Option<bool> {
    match refuses_lease(file) {
        Some(false) => match get_file_system_magic(file)? {
            OVERLAYFS_MAGIC => has_mapping(path, file),
            // FUSE and 9p grant a lease without asking whoever else writes their files.
            magic => {
                (LOCAL_MAGICS.contains(&magic) || NETWORK_MAGICS.contains(&magic)).then_some(false)
            }
        },
        // There is no lease on a network file system, or on another user's file.
        None => (has_write_descriptor(path, file) || has_mapping(path, file)?).then_some(true),
        result => result,
    }
}

/// The kernel refuses a read lease on a file that has a writer.
fn refuses_lease(file: &File) -> Option<bool> {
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

/// Returns whether `file` is on tmpfs, or on an overlay of it, which has no extents to list.
fn is_in_memory(file: &File) -> bool {
    let lacks_extents = || {
        // `struct fiemap` for the first byte, with room for no extent.
        let mut request: [u64; 4] = [0, 1, 0, 0];
        // SAFETY: the descriptor is open, and `request` has the size that the call reads and writes.
        unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as _, request.as_mut_ptr()) != 0 }
    };
    match get_file_system_magic(file) {
        Some(OVERLAYFS_MAGIC) => lacks_extents(),
        magic => magic == Some(TMPFS_MAGIC),
    }
}

/// Returns a value that differs after each restart of the machine.
pub fn get_boot_id() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

/// Makes reads through `file` leave its access time unchanged. Returns whether that is permitted.
pub fn keep_access_time(file: &File) -> bool {
    rustix::fs::fcntl_setfl(file, OFlags::NOATIME).is_ok()
}

/// Sets `FileStat::is_unread` if `file` is on tmpfs, where a write through a mapping changes no
/// timestamp, but creating the mapping changes the access time. Reads through `file` keep the mark.
pub fn mark_unread(file: &File) {
    // Only the owner may do this. Other users' files are still hashed before they are replaced.
    if is_in_memory(file)
        && keep_access_time(file)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mappings_are_unknown_in_another_pid_namespace() {
        let program = std::env::current_exe().unwrap();
        if std::process::id() == 1 {
            return assert_eq!(has_mapping(&program, &File::open(&program).unwrap()), None);
        }
        let mut command = std::process::Command::new("unshare");
        command.args(["--map-root-user", "--pid", "--fork", "--mount-proc"]).arg(program);
        let output = command.arg("mappings_are_unknown_in_another_pid_namespace").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
}
