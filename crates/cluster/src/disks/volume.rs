//! Makes derived data, such as spare copies and parity, give its space to every other write.
//!
//! The stores see a volume on which derived bytes count as free, and are removed when a write needs
//! them. So their reserves behave as without derived data. Its owners also leave a margin, so that a
//! write rarely waits for a removal, and other programs on the volume find space.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use deltastore_runtime::{Disk, DiskFile};
use parking_lot::RwLock;

/// The margin is the space that derived data could take divided by this, and at least this many reserves.
const MARGIN_DIVISOR: u64 = 8;
const MARGIN_RESERVE_COUNT: u64 = 4;

/// Files that can be made again. Those that stay are written through `SharedVolume::get_raw_disk`.
pub(crate) trait DerivedData: Send + Sync {
    fn get_derived_bytes(&self) -> u64;

    /// Frees the blocks of at least one file, even if that is open, or returns false if none is left.
    /// The caller may hold any lock of a store.
    fn release_space(&self) -> bool;
}

/// In the order in which they release space.
#[derive(Default)]
struct Owners(RwLock<Vec<Weak<dyn DerivedData>>>);

impl Owners {
    fn list_owners(&self) -> Vec<Arc<dyn DerivedData>> {
        self.0.read().iter().filter_map(Weak::upgrade).collect()
    }

    fn sum_derived_bytes(&self) -> u64 {
        self.list_owners().iter().map(|owner| owner.get_derived_bytes()).sum()
    }

    /// Repeats `write` while it fails for space that derived data can release.
    fn run_write<T>(&self, write: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut has_derived_data = true;
        loop {
            match write() {
                // The last attempt follows the failed release, since another thread may have made it.
                Err(error) if error.kind() == io::ErrorKind::StorageFull && has_derived_data => {
                    let owners = self.list_owners();
                    if owners.is_empty() {
                        return Err(error);
                    }
                    has_derived_data = owners.iter().any(|owner| owner.release_space());
                }
                result => return result,
            }
        }
    }
}

/// The data directory or a content directory.
pub(crate) struct SharedVolume {
    disk: Arc<dyn Disk>,
    reserved_bytes: u64,
    owners: Arc<Owners>,
}

impl SharedVolume {
    /// `reserved_bytes` is the reserve of the stores on `disk`.
    pub fn new(disk: Arc<dyn Disk>, reserved_bytes: u64) -> Arc<Self> {
        Arc::new(Self { disk, reserved_bytes, owners: Arc::default() })
    }

    /// An owner releases its space before those that register later.
    pub fn register_derived(&self, owner: Weak<dyn DerivedData>) {
        self.owners.0.write().push(owner);
    }

    pub fn get_raw_disk(&self) -> &Arc<dyn Disk> {
        &self.disk
    }

    /// Returns by how many bytes the derived data may grow. If that is negative, it has to shrink.
    pub fn read_headroom(&self) -> io::Result<i64> {
        let free_bytes = self.disk.get_new_file_bytes()?;
        let available_bytes = free_bytes + self.owners.sum_derived_bytes();
        let margin_bytes =
            (available_bytes / MARGIN_DIVISOR).max(MARGIN_RESERVE_COUNT * self.reserved_bytes);
        Ok(free_bytes as i64 - margin_bytes as i64)
    }

    fn wrap_file(&self, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(SharedFile { file, owners: self.owners.clone() })
    }
}

impl Disk for SharedVolume {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.owners.run_write(|| self.disk.open_file(name))?))
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.disk.open_existing_file(name)?))
    }

    fn create_temporary_file(&self) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.owners.run_write(|| self.disk.create_temporary_file())?))
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        self.disk.list_directory(directory)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.owners.run_write(|| self.disk.rename_file(from, to))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.get_free_bytes()? + self.owners.sum_derived_bytes())
    }

    fn get_new_file_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.get_new_file_bytes()? + self.owners.sum_derived_bytes())
    }

    fn abandons_unreadable_tail(&self) -> bool {
        self.disk.abandons_unreadable_tail()
    }
}

struct SharedFile {
    file: Arc<dyn DiskFile>,
    owners: Arc<Owners>,
}

impl DiskFile for SharedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.owners.run_write(|| self.file.write_all_at(bytes, offset))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn is_cached(&self, range: Range<u64>) -> bool {
        self.file.is_cached(range)
    }

    fn start_read(&self, range: Range<u64>) {
        self.file.start_read(range);
    }

    fn start_writeback(&self, range: Range<u64>) {
        self.file.start_writeback(range);
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        self.file.punch_hole(range)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.owners.run_write(|| self.file.set_length(length))
    }
}

#[cfg(test)]
mod tests {
    use deltastore_runtime::MemoryDisk;

    use super::*;

    const FILE_BYTES: u64 = 1000;

    struct DerivedFiles(Arc<dyn Disk>);

    impl DerivedFiles {
        fn list_names(&self) -> Vec<String> {
            let mut names = self.0.list_files().unwrap();
            names.retain(|name| name.starts_with("derived"));
            names
        }
    }

    impl DerivedData for DerivedFiles {
        fn get_derived_bytes(&self) -> u64 {
            self.list_names().len() as u64 * FILE_BYTES
        }

        fn release_space(&self) -> bool {
            self.list_names().pop().is_some_and(|name| self.0.remove_file(&name).is_ok())
        }
    }

    #[test]
    fn write_removes_only_the_derived_files_whose_space_it_needs() {
        let disk = MemoryDisk::new(0);
        disk.set_capacity(Some(8 * FILE_BYTES));
        let volume = SharedVolume::new(disk.mount(), 100);
        let derived = Arc::new(DerivedFiles(volume.get_raw_disk().clone()));
        volume.register_derived(Arc::downgrade(&derived) as _);
        for index in 0..7 {
            assert_eq!(volume.read_headroom().unwrap(), (7 - index) * FILE_BYTES as i64);
            let file = derived.0.open_file(&format!("derived{index}")).unwrap();
            file.write_all_at(&[1; FILE_BYTES as usize], 0).unwrap();
        }
        assert_eq!(volume.get_free_bytes().unwrap(), 8 * FILE_BYTES);

        let file = volume.open_file("content").unwrap();
        let write = |file_count| file.write_all_at(&vec![2; (file_count * FILE_BYTES) as _], 0);
        write(4).unwrap();
        assert_eq!((derived.list_names().len(), volume.read_headroom().unwrap()), (4, -500));
        write(8).unwrap();
        assert_eq!(write(9).unwrap_err().kind(), io::ErrorKind::StorageFull);
    }
}
