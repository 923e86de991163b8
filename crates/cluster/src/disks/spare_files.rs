//! The files of the spare copies, in the data directory.
//!
//! A start removes them, so nothing is synced, and only memory has the names that their store gives
//! them. Closing a `SpareDirectory` fails all of its calls, after which its files can go in any order.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use deltastore_runtime::{Disk, DiskFile};
use parking_lot::Mutex;

use super::volume::DerivedData;

const FILE_PREFIX: &str = "spare-";

struct Inode {
    disk_name: String,
    /// `None` once the file is removed.
    length: Mutex<Option<u64>>,
}

#[derive(Default)]
struct Inodes {
    /// Those of the open directory, by their names in it.
    current: BTreeMap<String, Arc<Inode>>,
    /// Those of closed directories and of earlier starts.
    stale: Vec<Arc<Inode>>,
    next_number: u64,
}

pub(super) struct SpareFiles {
    disk: Arc<dyn Disk>,
    /// Differs from that of earlier starts, whose files may remain.
    name_prefix: String,
    inodes: Mutex<Inodes>,
    /// That of the open directory. It changes under the lock of `inodes`.
    generation: AtomicU64,
    byte_count: AtomicU64,
    /// Held during a removal, so that an empty `stale` means that the files are gone.
    removal: Mutex<()>,
}

impl SpareFiles {
    /// `file_names` are those of `disk`, and `start_id` is random.
    pub fn new(disk: Arc<dyn Disk>, file_names: &[String], start_id: u64) -> Arc<Self> {
        let create_inode =
            |name: &String| Arc::new(Inode { disk_name: name.clone(), length: None.into() });
        let names = file_names.iter().filter(|name| name.starts_with(FILE_PREFIX));
        Arc::new(Self {
            disk,
            name_prefix: format!("{FILE_PREFIX}{start_id:016x}-"),
            inodes: Inodes { stale: names.map(create_inode).collect(), ..Inodes::default() }.into(),
            generation: AtomicU64::new(0),
            byte_count: AtomicU64::new(0),
            removal: Mutex::default(),
        })
    }

    /// Closes the previous directory, and returns an empty one.
    pub fn open_directory(self: &Arc<Self>) -> SpareDirectory {
        SpareDirectory { files: self.clone(), generation: self.close_directory() }
    }

    /// Returns the next generation.
    pub fn close_directory(&self) -> u64 {
        let Inodes { current, stale, .. } = &mut *self.inodes.lock();
        stale.extend(std::mem::take(current).into_values());
        self.generation.fetch_add(1, Ordering::SeqCst) + 1
    }

    /// Frees the blocks of one file of a closed directory. Returns false if there is none.
    pub fn remove_stale_file(&self) -> io::Result<bool> {
        let _removal = self.removal.lock();
        let Some(inode) = self.inodes.lock().stale.pop() else { return Ok(false) };
        // A reader may still have it open.
        let _ = self.disk.open_existing_file(&inode.disk_name).and_then(|file| file.set_length(0));
        self.remove_inode(inode).map(|()| true)
    }

    pub fn sync_removals(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    /// After a failure, the file is stale.
    fn remove_inode(&self, inode: Arc<Inode>) -> io::Result<()> {
        match self.disk.remove_file(&inode.disk_name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                self.inodes.lock().stale.insert(0, inode);
                Err(error)
            }
            _ => {
                self.byte_count
                    .fetch_sub(inode.length.lock().take().unwrap_or(0), Ordering::Relaxed);
                Ok(())
            }
        }
    }
}

impl DerivedData for SpareFiles {
    fn get_derived_bytes(&self) -> u64 {
        self.byte_count.load(Ordering::Relaxed)
    }

    fn release_space(&self) -> bool {
        let remove_file = || self.remove_stale_file().unwrap_or(false);
        remove_file() || {
            self.close_directory();
            remove_file()
        }
    }
}

/// The `Disk` of one store of spare copies.
#[derive(Clone)]
pub(super) struct SpareDirectory {
    files: Arc<SpareFiles>,
    generation: u64,
}

impl SpareDirectory {
    pub fn check_open(&self) -> io::Result<()> {
        if self.files.generation.load(Ordering::SeqCst) == self.generation {
            return Ok(());
        }
        Err(io::Error::new(io::ErrorKind::ResourceBusy, "the spare copies were discarded"))
    }

    fn access_inodes<T>(&self, access: impl FnOnce(&mut Inodes) -> io::Result<T>) -> io::Result<T> {
        let mut inodes = self.files.inodes.lock();
        self.check_open().and_then(|()| access(&mut inodes))
    }

    fn wrap_file(&self, file: Arc<dyn DiskFile>, inode: Arc<Inode>) -> Arc<dyn DiskFile> {
        Arc::new(SpareFile { file, inode, directory: self.clone() })
    }
}

fn check_found(inode: Option<Arc<Inode>>) -> io::Result<Arc<Inode>> {
    inode.ok_or_else(|| io::ErrorKind::NotFound.into())
}

impl Disk for SpareDirectory {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        // The lock keeps the file from being created after its removal.
        self.access_inodes(|Inodes { current, next_number, .. }| {
            let inode = current.get(name).cloned().unwrap_or_else(|| {
                *next_number += 1;
                let disk_name = format!("{}{next_number:x}", self.files.name_prefix);
                Arc::new(Inode { disk_name, length: Some(0).into() })
            });
            let file = self.files.disk.open_file(&inode.disk_name)?;
            current.insert(name.into(), inode.clone());
            Ok(self.wrap_file(file, inode))
        })
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let inode = self.access_inodes(|inodes| check_found(inodes.current.get(name).cloned()))?;
        Ok(self.wrap_file(self.files.disk.open_existing_file(&inode.disk_name)?, inode))
    }

    fn create_temporary_file(&self) -> io::Result<Arc<dyn DiskFile>> {
        self.files.disk.create_temporary_file()
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        self.access_inodes(|inodes| {
            let names = inodes.current.keys().filter_map(|name| name.strip_prefix(directory));
            Ok(names.filter(|name| !name.contains('/')).map(String::from).collect())
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let _removal = self.files.removal.lock();
        self.files
            .remove_inode(self.access_inodes(|inodes| check_found(inodes.current.remove(name)))?)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.access_inodes(|Inodes { current, stale, .. }| {
            let inode = check_found(current.remove(from))?;
            stale.extend(current.insert(to.into(), inode));
            Ok(())
        })
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.check_open()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.files.disk.get_free_bytes()
    }
}

struct SpareFile {
    file: Arc<dyn DiskFile>,
    inode: Arc<Inode>,
    directory: SpareDirectory,
}

impl SpareFile {
    fn update_length(&self, compute_length: impl FnOnce(u64) -> u64) {
        if let Some(length) = &mut *self.inode.length.lock() {
            let previous = std::mem::replace(length, compute_length(*length));
            let byte_count = &self.directory.files.byte_count;
            byte_count.fetch_add(length.wrapping_sub(previous), Ordering::Relaxed);
        }
    }
}

impl DiskFile for SpareFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let result = self.file.read_exact_at(buffer, offset);
        self.directory.check_open().and(result)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.directory.check_open()?;
        self.file.write_all_at(bytes, offset)?;
        self.update_length(|length| length.max(offset + bytes.len() as u64));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.directory.check_open()
    }

    fn is_cached(&self, range: std::ops::Range<u64>) -> bool {
        self.file.is_cached(range)
    }

    /// Otherwise the sync of a save could wait for all of these bytes.
    fn start_writeback(&self, range: std::ops::Range<u64>) {
        self.file.start_writeback(range);
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.directory.check_open()?;
        self.file.set_length(length)?;
        self.update_length(|_| length);
        Ok(())
    }
}
