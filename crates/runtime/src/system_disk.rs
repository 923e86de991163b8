//! A data directory on the operating system's file system.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::io::ErrorKind::{AlreadyExists, NotADirectory, NotFound};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

#[cfg(target_os = "linux")]
use crate::ordered_reads::BlockLoader;
use crate::{Disk, DiskFile};

#[cfg(not(target_os = "linux"))]
type BlockLoader = ();

const LOCK_FILE_NAME: &str = "LOCK";

type SyncDirectory = fn(&Path) -> io::Result<()>;

pub struct SystemDisk {
    /// Leads to the directory that was opened, also after it was unmounted, moved or covered.
    path: PathBuf,
    /// The handle on which `path` relies.
    _directory: Option<File>,
    configured_path: PathBuf,
    sync_directory: SyncDirectory,
    /// The operating system releases the lock when this handle closes or the process ends.
    lock: File,
    block_loader: Arc<BlockLoader>,
    counters: Arc<Counters>,
}

#[derive(Default)]
struct Counters {
    sync_count: AtomicU64,
    read_generation: AtomicUsize,
    /// The reads in progress, by the parity of the generation in which they began.
    read_counts: [AtomicUsize; 2],
}

impl SystemDisk {
    /// Creates the directory `path` if necessary, closes it to other users and locks it against
    /// other processes.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::open_with(path.as_ref(), platform::sync_directory)
    }

    /// Like `open`, also on a volume that cannot sync a directory, such as some SMB shares. A node
    /// may not use one, because its acknowledgements rely on that call.
    pub fn open_backup(path: &Path) -> io::Result<Self> {
        Self::open_with(path, |path| match platform::sync_directory(path) {
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported
                ) =>
            {
                Ok(())
            }
            result => result,
        })
    }

    fn open_with(path: &Path, sync_directory: SyncDirectory) -> io::Result<Self> {
        let configured_path = std::path::absolute(path)?;
        let open = || {
            create_directories(&configured_path, sync_directory)?;
            let (path, directory) = pin_directory(&configured_path)?;
            Ok((lock_directory(&path)?, path, directory))
        };
        let (lock, path, directory) = open().map_err(|error: io::Error| {
            let name = configured_path.display();
            io::Error::new(error.kind(), format!("cannot open data directory {name}: {error}"))
        })?;
        // Only its owner can change a directory's mode. New files are private all the same.
        #[cfg(unix)]
        if let Err(error) = platform::restrict_directory(&path) {
            tracing::warn!(%error, "cannot make data directory {} private", configured_path.display());
        }
        Ok(Self {
            path,
            _directory: directory,
            configured_path,
            sync_directory,
            lock,
            block_loader: Arc::default(),
            counters: Arc::default(),
        })
    }

    /// Fails with `ErrorKind::NotFound` if the directory was emptied, or its path no longer leads to it.
    pub fn check_identity(&self) -> io::Result<()> {
        let lock = self.lock.metadata()?;
        match self.configured_path.join(LOCK_FILE_NAME).metadata() {
            Ok(found) if platform::is_same_file(&found, &lock) => Ok(()),
            Err(error) if !matches!(error.kind(), NotFound | NotADirectory) => Err(error),
            _ => {
                let name = self.configured_path.display();
                Err(io::Error::new(NotFound, format!("{name} was unmounted, emptied or replaced")))
            }
        }
    }

    /// Returns how many syncs of this directory's files have ended, with or without an error.
    pub fn get_sync_count(&self) -> u64 {
        self.counters.sync_count.load(Ordering::Relaxed)
    }

    /// Starts a new generation of reads and returns true, unless a read of the generation before the
    /// current one is still in progress. Only one thread may call it.
    pub fn advance_read_generation(&self) -> bool {
        let Counters { read_generation, read_counts, .. } = &*self.counters;
        let previous_count = &read_counts[(read_generation.load(Ordering::Relaxed) + 1) % 2];
        let has_ended = previous_count.load(Ordering::Relaxed) == 0;
        read_generation.fetch_add(has_ended.into(), Ordering::Relaxed);
        has_ended
    }

    fn get_subdirectory(&self, name: &str) -> Option<PathBuf> {
        name.rsplit_once('/').map(|(directory, _)| self.path.join(directory))
    }

    /// Keeps the name `from` until `to` is durable. A file system without a journal may store the
    /// two directories of a rename in any order.
    fn move_into_subdirectory(&self, from: &Path, to: &Path, directory: &Path) -> io::Result<()> {
        create_directories(directory, self.sync_directory).map_err(normalize_error)?;
        let linked = fs::hard_link(from, to).or_else(|error| match error.kind() {
            // A crash has left both names.
            AlreadyExists => fs::remove_file(to).and_then(|()| fs::hard_link(from, to)),
            _ => Err(error),
        });
        if linked.is_err() {
            // Some volumes, such as exFAT and SMB shares, have no hard links.
            return fs::rename(from, to).and_then(|()| (self.sync_directory)(directory));
        }
        (self.sync_directory)(directory)?;
        fs::remove_file(from)
    }
}

/// Returns a path that the kernel resolves through the returned handle, as it does for `openat`.
#[cfg(target_os = "linux")]
fn pin_directory(path: &Path) -> io::Result<(PathBuf, Option<File>)> {
    let directory = File::open(path)?;
    let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&directory));
    if !Path::new(&path).is_dir() {
        return Err(io::Error::other(format!("{path} is absent; mount /proc")));
    }
    Ok((path.into(), Some(directory)))
}

#[cfg(not(target_os = "linux"))]
fn pin_directory(path: &Path) -> io::Result<(PathBuf, Option<File>)> {
    Ok((path.into(), None))
}

/// Creates `path` and its missing ancestors durably, for their owner alone.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    create_directories(path, platform::sync_directory)
}

fn create_directories(path: &Path, sync_directory: SyncDirectory) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = Vec::from_iter(path.ancestors().take_while(|ancestor| !ancestor.is_dir()));
    if let Some(cause) = missing.last().and_then(|outermost| describe_obstacle(outermost)) {
        return Err(io::Error::new(NotADirectory, cause));
    }
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(&path)?;
    path.ancestors().skip(1).take(missing.len()).try_for_each(sync_directory)
}

/// Returns what is at `path`, which is no directory.
fn describe_obstacle(path: &Path) -> Option<String> {
    let name = path.display();
    match fs::read_link(path) {
        Ok(target) => Some(format!(
            "{name} is a symbolic link to {}, which is no accessible directory; mount or create it",
            target.display()
        )),
        Err(_) => path.exists().then(|| format!("{name} is a file, not a directory")),
    }
}

fn lock_directory(path: &Path) -> io::Result<File> {
    let lock = open_or_create(&path.join(LOCK_FILE_NAME))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(io::Error::new(
            io::ErrorKind::ResourceBusy,
            "another process holds its lock; stop that node first",
        )),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn open_or_create(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.read(true).write(true).create(true).truncate(false).open(path)
}

/// Reports an exceeded quota as `StorageFull`, because callers handle both alike.
fn normalize_error(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::QuotaExceeded => io::Error::new(io::ErrorKind::StorageFull, error),
        _ => error,
    }
}

impl Disk for SystemDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = open_or_create(&self.path.join(name)).map_err(normalize_error)?;
        Ok(Arc::new(SystemFile(file, None, self.counters.clone())))
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = OpenOptions::new().read(true).write(true).open(self.path.join(name))?;
        Ok(Arc::new(SystemFile(file, Some(self.block_loader.clone()), self.counters.clone())))
    }

    fn create_temporary_file(&self) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(SystemFile(
            tempfile::tempfile_in(&self.path).map_err(normalize_error)?,
            None,
            self.counters.clone(),
        )))
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        let (path, mut names) = (self.path.join(directory), Vec::new());
        if !directory.is_empty() && !path.try_exists()? {
            return Ok(names);
        }
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            // A mount point holds `lost+found`.
            if !entry.file_type()?.is_dir()
                && let Ok(name) = entry.file_name().into_string()
                && name != LOCK_FILE_NAME
            {
                names.push(name);
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))?;
        // `sync_directory` is on the path of saves, so it leaves subdirectories alone.
        self.get_subdirectory(name).map_or(Ok(()), |path| (self.sync_directory)(&path))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let (from_path, to_path) = (self.path.join(from), self.path.join(to));
        match self.get_subdirectory(to) {
            Some(directory) => self.move_into_subdirectory(&from_path, &to_path, &directory),
            None => fs::rename(from_path, to_path),
        }
    }

    fn sync_directory(&self) -> io::Result<()> {
        (self.sync_directory)(&self.path)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        fs4::available_space(&self.path)
    }

    fn release_lock(&self) {
        // After an error, the lock ends with its handle.
        let _ = self.lock.unlock();
    }

    #[cfg(unix)]
    fn get_new_file_bytes(&self) -> io::Result<u64> {
        self.check_identity()?;
        let volume = rustix::fs::statvfs(&self.path)?;
        // A file system without a limit, such as Btrfs, reports no inodes at all.
        let has_inode = volume.f_favail > 0 || volume.f_files == 0;
        Ok(if has_inode { volume.f_bavail * volume.f_frsize } else { 0 })
    }
}

struct SystemFile(
    File,
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))] Option<Arc<BlockLoader>>,
    Arc<Counters>,
);

impl DiskFile for SystemFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let read_count = &self.2.read_counts[self.2.read_generation.load(Ordering::Relaxed) % 2];
        read_count.fetch_add(1, Ordering::Relaxed);
        #[cfg(target_os = "linux")]
        if let Some(loader) = &self.1 {
            loader.load_range(&self.0, offset..offset + buffer.len() as u64);
        }
        let result = deltastore_system::read_exact_at(&self.0, buffer, offset);
        #[cfg(target_os = "linux")]
        let result = result.or_else(|error| match error.raw_os_error() {
            Some(crate::EIO) => {
                crate::direct_reads::read_exact_at(&self.0, buffer, offset).or(Err(error))
            }
            _ => Err(error),
        });
        read_count.fetch_sub(1, Ordering::Relaxed);
        result
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        deltastore_system::write_all_at(&self.0, bytes, offset).map_err(normalize_error)
    }

    /// `fdatasync` also persists a changed file length.
    fn sync(&self) -> io::Result<()> {
        let result = self.0.sync_data();
        self.2.sync_count.fetch_add(1, Ordering::Relaxed);
        result
    }

    #[cfg(target_os = "linux")]
    fn is_cached(&self, range: std::ops::Range<u64>) -> bool {
        crate::ordered_reads::is_cached(&self.0, &range)
    }

    #[cfg(target_os = "linux")]
    fn start_read(&self, range: std::ops::Range<u64>) {
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&self.0);
        let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
        // SAFETY: the descriptor is open.
        unsafe { libc::posix_fadvise(descriptor, offset, length, libc::POSIX_FADV_WILLNEED) };
    }

    #[cfg(target_os = "linux")]
    fn start_writeback(&self, range: std::ops::Range<u64>) {
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&self.0);
        let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
        // SAFETY: the descriptor is open. Without a wait flag, the call consumes no write error.
        unsafe { libc::sync_file_range(descriptor, offset, length, libc::SYNC_FILE_RANGE_WRITE) };
    }

    #[cfg(target_os = "linux")]
    fn punch_hole(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&self.0);
        let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
        let mode = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        // SAFETY: the descriptor is open.
        match unsafe { libc::fallocate(descriptor, mode, offset, length) } {
            0 => Ok(()),
            _ => Err(normalize_error(io::Error::last_os_error())),
        }
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length).map_err(normalize_error)
    }
}

#[cfg(unix)]
mod platform {
    use std::fs::{File, Metadata};
    use std::io;
    use std::os::unix::fs::{MetadataExt, PermissionsExt};
    use std::path::Path;

    pub fn sync_directory(path: &Path) -> io::Result<()> {
        File::open(path)?.sync_all()
    }

    pub fn is_same_file(left: &Metadata, right: &Metadata) -> bool {
        (left.dev(), left.ino()) == (right.dev(), right.ino())
    }

    /// Removes the rights of other users, unless the directory is shared on purpose, like /tmp.
    pub fn restrict_directory(path: &Path) -> io::Result<()> {
        const STICKY_BIT: u32 = 0o1000;
        let mode = path.metadata()?.permissions().mode();
        if mode & 0o077 == 0 || mode & STICKY_BIT != 0 {
            return Ok(());
        }
        std::fs::set_permissions(path, PermissionsExt::from_mode(mode & !0o077))
    }
}

#[cfg(windows)]
mod platform {
    use std::fs::{Metadata, OpenOptions};
    use std::io;
    use std::os::windows::fs::OpenOptionsExt;
    use std::path::Path;

    /// Required to open a directory.
    const FILE_FLAG_BACKUP_SEMANTICS: u32 = 0x0200_0000;

    pub fn sync_directory(path: &Path) -> io::Result<()> {
        let mut options = OpenOptions::new();
        options.write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)?.sync_all()
    }

    /// The standard library exposes no file id here.
    pub fn is_same_file(left: &Metadata, right: &Metadata) -> bool {
        left.created().ok() == right.created().ok()
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    /// A power loss at this sync may keep the changes of only one of the two directories.
    fn fail_subdirectory_sync(path: &Path) -> io::Result<()> {
        if path.ends_with("shard") { Err(io::Error::from_raw_os_error(crate::EIO)) } else { Ok(()) }
    }

    #[test]
    fn moved_file_keeps_its_name_until_the_subdirectory_is_synced() {
        let directory = tempfile::tempdir().unwrap();
        let disk = SystemDisk::open_with(directory.path(), fail_subdirectory_sync).unwrap();
        disk.open_file("file").unwrap();
        disk.rename_file("file", "shard/file").unwrap_err();
        assert_eq!(disk.list_files().unwrap(), ["file"]);
        drop(disk);
        let disk = SystemDisk::open(directory.path()).unwrap();
        disk.rename_file("file", "shard/file").unwrap();
        assert!(disk.list_files().unwrap().is_empty());
        assert_eq!(disk.list_directory("shard/").unwrap(), ["file"]);
    }
}
