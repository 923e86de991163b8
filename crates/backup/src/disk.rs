//! The disk of a backup.
//!
//! The stores give up the records of a page that fails with `EIO`, because a node fetches them from
//! its peers. A backup has none, and the page may be readable later. So this disk reports another
//! error, which fails the command.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use deltastore_runtime::{Disk, DiskFile, EIO, SystemDisk};

/// An empty file that says that the indexes may lack the records of an unreadable page.
pub(crate) const SKIPPED_PAGE_MARK_NAME: &str = "skipped-page";

#[derive(Clone)]
pub(crate) struct BackupDisk {
    inner: Arc<SystemDisk>,
    skips_unreadable_pages: Arc<AtomicBool>,
}

struct BackupFile {
    inner: Arc<dyn DiskFile>,
    name: String,
    disk: BackupDisk,
}

impl BackupDisk {
    pub fn new(inner: SystemDisk, skips_unreadable_pages: bool) -> Self {
        Self {
            inner: inner.into(),
            skips_unreadable_pages: Arc::new(skips_unreadable_pages.into()),
        }
    }

    pub fn skips_unreadable_pages(&self) -> bool {
        self.skips_unreadable_pages.load(Ordering::SeqCst)
    }

    /// Runs `operation`, which may remove files, without skipping any page.
    pub fn run_with_strict_reads<T>(&self, operation: impl FnOnce() -> T) -> T {
        let previous = self.skips_unreadable_pages.swap(false, Ordering::SeqCst);
        let result = operation();
        self.skips_unreadable_pages.store(previous, Ordering::SeqCst);
        result
    }

    pub fn remove_if_present(&self, name: &str) -> io::Result<()> {
        match self.remove_file(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| self.sync_directory()),
        }
    }

    fn wrap_file(&self, name: &str, inner: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(BackupFile { inner, name: name.into(), disk: self.clone() })
    }
}

impl Disk for BackupDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.inner.open_file(name)?))
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.inner.open_existing_file(name)?))
    }

    fn create_temporary_file(&self) -> io::Result<Arc<dyn DiskFile>> {
        self.inner.create_temporary_file()
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        self.inner.list_directory(directory)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename_file(from, to)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.inner.get_free_bytes()
    }

    /// A complete run ends with a checkpoint.
    fn abandons_unreadable_tail(&self) -> bool {
        self.skips_unreadable_pages.load(Ordering::SeqCst)
    }
}

impl DiskFile for BackupFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let error = match self.inner.read_exact_at(buffer, offset) {
            Err(error) if error.raw_os_error() == Some(EIO) => error,
            result => return result,
        };
        if self.disk.skips_unreadable_pages.load(Ordering::SeqCst) {
            self.disk.open_file(SKIPPED_PAGE_MARK_NAME)?;
            self.disk.sync_directory()?;
            return Err(error);
        }
        Err(io::Error::other(format!(
            "cannot read file={:?} of the backup: {error}. If that persists, back up into a new \
             directory; `backup create --repair` and `backup restore --allow-damage` skip \
             unreadable pages",
            self.name
        )))
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.inner.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn is_cached(&self, range: Range<u64>) -> bool {
        self.inner.is_cached(range)
    }

    fn start_read(&self, range: Range<u64>) {
        self.inner.start_read(range)
    }

    fn start_writeback(&self, range: Range<u64>) {
        self.inner.start_writeback(range)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }
}
