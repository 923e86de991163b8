//! The view of a directory that the store of a content disk gets.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use deltastore_runtime::{Disk, DiskFile};
use derive_new::new;

use super::watchdog::Watchdog;
use crate::executor::get_job_permit;

/// An abandoned call must not use its caller's buffer, so bytes are copied, this many at a time.
const CALL_BYTES_MAX: usize = 4 << 20;

/// Fails every call once the content disk is closed.
#[derive(Clone, new)]
pub(super) struct ClosableDisk {
    disk: Arc<dyn Disk>,
    data_disk: Arc<dyn Disk>,
    watchdog: Arc<Watchdog>,
}

impl ClosableDisk {
    /// The index of a content disk is on the data disk, whose calls need no helper thread.
    fn is_data_disk(&self) -> bool {
        Arc::ptr_eq(&self.disk, &self.data_disk)
    }

    /// An abandoned call keeps the directory locked, so no successor opens it before that ends.
    fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.is_data_disk() {
            let _lock = self.watchdog.begin_call()?;
            return call(&*self.disk);
        }
        let disk = self.disk.clone();
        self.watchdog.run_call(move || call(&*disk))
    }

    fn wrap_file(&self, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(ClosableFile { file, directory: self.clone() })
    }
}

impl Disk for ClosableDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let name = name.to_owned();
        Ok(self.wrap_file(self.run_call(move |disk| disk.open_file(&name))?))
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let name = name.to_owned();
        Ok(self.wrap_file(self.run_call(move |disk| disk.open_existing_file(&name))?))
    }

    fn create_temporary_file(&self) -> io::Result<Arc<dyn DiskFile>> {
        if self.is_data_disk() {
            return self.data_disk.create_temporary_file();
        }
        Ok(self.wrap_file(self.run_call(|disk| disk.create_temporary_file())?))
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        let directory = directory.to_owned();
        self.run_call(move |disk| disk.list_directory(&directory))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.run_call(move |disk| disk.remove_file(&name))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (from.to_owned(), to.to_owned());
        self.run_call(move |disk| disk.rename_file(&from, &to))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.run_call(|disk| disk.sync_directory())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.run_call(|disk| disk.get_free_bytes())
    }
}

struct ClosableFile {
    file: Arc<dyn DiskFile>,
    directory: ClosableDisk,
}

impl ClosableFile {
    fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn DiskFile) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.file.clone();
        self.directory.run_call(move |_| call(&*file))
    }
}

impl DiskFile for ClosableFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.directory.watchdog.check_open()?;
        if self.directory.is_data_disk() {
            return self.file.read_exact_at(buffer, offset);
        }
        for (part, offset) in
            buffer.chunks_mut(CALL_BYTES_MAX).zip((offset..).step_by(CALL_BYTES_MAX))
        {
            self.directory.watchdog.yield_to_requests(part.len());
            let mut bytes = vec![0; part.len()];
            let file = self.file.clone();
            let read = move || file.read_exact_at(&mut bytes, offset).map(|()| bytes);
            part.copy_from_slice(&self.directory.watchdog.run_read(read)?);
        }
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        for (part, offset) in bytes.chunks(CALL_BYTES_MAX).zip((offset..).step_by(CALL_BYTES_MAX)) {
            let bytes = part.to_vec();
            self.run_call(move |file| file.write_all_at(&bytes, offset))?;
        }
        Ok(())
    }

    /// A job that waits for this disk must not keep those of other disks in their queue.
    fn sync(&self) -> io::Result<()> {
        get_job_permit().inspect(|permit| permit.release());
        self.run_call(|file| file.sync())
    }

    fn is_cached(&self, range: Range<u64>) -> bool {
        self.run_call(move |file| Ok(file.is_cached(range))).unwrap_or(true)
    }

    fn start_read(&self, range: Range<u64>) {
        let _ = self.run_call(move |file| {
            file.start_read(range);
            Ok(())
        });
    }

    fn start_writeback(&self, range: Range<u64>) {
        let _ = self.run_call(move |file| {
            file.start_writeback(range);
            Ok(())
        });
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        self.run_call(move |file| file.punch_hole(range))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.run_call(|file| file.get_length())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.run_call(move |file| file.set_length(length))
    }
}

#[cfg(test)]
mod tests {
    use deltastore_runtime::{MemoryDisk, SystemDisk};

    use super::super::watchdog::DirectoryLock;
    use super::*;

    #[test]
    fn closed_directory_is_unlocked_by_its_last_call_while_a_file_is_open() {
        let root = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(SystemDisk::open(root.path()).unwrap());
        let lock = Arc::new(DirectoryLock(disk.clone()));
        let watchdog = Arc::new(Watchdog::new(Some(60), Some(lock)));
        let directory = ClosableDisk::new(disk, MemoryDisk::new(0).mount(), watchdog.clone());
        let (file, path) = (directory.open_file("file").unwrap(), root.path().to_owned());
        let close_and_open = move |_: &dyn Disk| {
            watchdog.close_disk();
            SystemDisk::open(path).map(drop)
        };
        let error = directory.run_call(close_and_open).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ResourceBusy);
        SystemDisk::open(root.path()).unwrap();
        assert!(file.write_all_at(&[1], 0).is_err());
    }

    #[test]
    fn hung_read_releases_its_pool_thread() {
        let (disk, watchdog) = (MemoryDisk::new(0), Arc::new(Watchdog::new(Some(60), None)));
        let directory = ClosableDisk::new(disk.mount(), disk.mount(), watchdog.clone());
        let file = directory.open_file("file").unwrap();
        file.write_all_at(&[1], 0).unwrap();
        let read_in_pool = || {
            deltastore_scheduler::map_on_workers([0], |offset| file.read_exact_at(&mut [0], offset))
        };
        let suspension = disk.suspend_reads();
        assert!(read_in_pool().is_err() && read_in_pool().is_err());
        assert!(watchdog.check_open().is_ok() && disk.count_blocked_reads() <= 1);
        drop(suspension);
        while read_in_pool().is_err() {
            watchdog.check_open().unwrap();
        }
    }
}
