//! The view of a directory that the store of a content disk gets.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use deltastore_runtime::{Disk, DiskFile};
use derive_new::new;

use crate::executor::release_job_permit;

/// Fails every call once `is_closed` is set, so that the jobs of a store that was given up cannot
/// change the files of its successor.
#[derive(new)]
pub(super) struct Closable<T: ?Sized> {
    inner: Arc<T>,
    is_closed: Arc<AtomicBool>,
}

impl<T: ?Sized> Closable<T> {
    fn get_inner(&self) -> io::Result<&T> {
        match self.is_closed.load(Ordering::SeqCst) {
            true => Err(io::Error::new(io::ErrorKind::ResourceBusy, "the disk is out of service")),
            false => Ok(&self.inner),
        }
    }
}

#[derive(new)]
pub(super) struct ClosableDisk {
    disk: Closable<dyn Disk>,
    /// Takes the temporary files, so that they cost no seeks and a full disk can still export.
    data_disk: Arc<dyn Disk>,
}

impl ClosableDisk {
    fn wrap_file(&self, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(Closable::new(file, self.disk.is_closed.clone()))
    }
}

impl Disk for ClosableDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.disk.get_inner()?.open_file(name)?))
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.disk.get_inner()?.open_existing_file(name)?))
    }

    fn create_temporary_file(&self) -> io::Result<Arc<dyn DiskFile>> {
        self.data_disk.create_temporary_file()
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        self.disk.get_inner()?.list_directory(directory)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.get_inner()?.remove_file(name)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.get_inner()?.rename_file(from, to)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.get_inner()?.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.disk.get_inner()?.get_free_bytes()
    }
}

impl DiskFile for Closable<dyn DiskFile> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.get_inner()?.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.get_inner()?.write_all_at(bytes, offset)
    }

    /// A job that waits for this disk must not keep those of other disks in their queue.
    fn sync(&self) -> io::Result<()> {
        release_job_permit();
        self.get_inner()?.sync()
    }

    fn start_writeback(&self, range: Range<u64>) {
        self.inner.start_writeback(range);
    }

    fn get_length(&self) -> io::Result<u64> {
        self.get_inner()?.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.get_inner()?.set_length(length)
    }
}
