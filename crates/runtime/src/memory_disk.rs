//! An in-memory disk with seeded fault injection.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::memory_file::FileState;
use crate::{Disk, DiskFile, EIO};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

type Inode = Arc<Mutex<FileState>>;
type Directory = BTreeMap<String, Inode>;

/// A creation, a removal or, with both fields, a rename.
struct DirectoryUpdate {
    removed: Option<String>,
    added: Option<(String, Inode)>,
}

impl DirectoryUpdate {
    fn apply(&self, directory: &mut Directory) {
        if let Some(name) = &self.removed {
            directory.remove(name);
        }
        directory.extend(self.added.clone());
    }
}

struct DiskState {
    random: SmallRng,
    /// A handle of an earlier boot fails every call.
    boot_number: u64,
    read_count: u64,
    directory: Directory,
    durable_directory: Directory,
    unsynced: Vec<DirectoryUpdate>,
    last_temporary_file: Weak<Mutex<FileState>>,
    capacity_bytes: Option<u64>,
    failing_sync_count: u32,
    /// The mutating calls that fail, counted from the next one.
    failing_operations: std::ops::Range<u64>,
    fails_writes: bool,
    abandons_unreadable_tail: bool,
    /// Set while syncs are suspended, and notified when they resume.
    sync_resumption: Option<Arc<Condvar>>,
    /// The same for writes.
    write_resumption: Option<Arc<Condvar>>,
    /// The same for reads, and for opening a file.
    read_resumption: Option<Arc<Condvar>>,
    operations_until_crash: Option<u64>,
}

impl DiskState {
    fn crash(&mut self) {
        self.boot_number += 1;
        self.operations_until_crash = None;
        let probability = [0.0, 0.5, 1.0][self.random.random_range(0..3)];
        for update in std::mem::take(&mut self.unsynced) {
            if self.random.random_bool(probability) {
                update.apply(&mut self.durable_directory);
            }
        }
        self.directory = self.durable_directory.clone();
        for inode in self.directory.values() {
            inode.lock().crash(&mut self.random);
        }
    }

    /// Counts one mutating call, and returns the error or crashes as scheduled for it.
    fn begin_operation(&mut self) -> io::Result<()> {
        self.check_scheduled_crash()?;
        if self.take_scheduled_error() { Err(io::Error::from_raw_os_error(EIO)) } else { Ok(()) }
    }

    fn take_scheduled_error(&mut self) -> bool {
        let std::ops::Range { start, end } = self.failing_operations;
        self.failing_operations = start.saturating_sub(1)..end.saturating_sub(1);
        start == 0 && end > 0
    }

    fn check_scheduled_crash(&mut self) -> io::Result<()> {
        match &mut self.operations_until_crash {
            Some(0) => {
                self.crash();
                return Err(create_crash_error());
            }
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(())
    }

    fn update_directory(&mut self, update: DirectoryUpdate) -> io::Result<()> {
        self.begin_operation()?;
        update.apply(&mut self.directory);
        self.unsynced.push(update);
        Ok(())
    }

    fn get_inode(&self, name: &str) -> io::Result<Inode> {
        let inode = self.directory.get(name).cloned();
        inode.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("no file {name:?}")))
    }

    fn get_used_bytes(&self) -> u64 {
        self.directory.values().map(|inode| inode.lock().get_used_bytes()).sum()
    }

    fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.unwrap_or(DEFAULT_CAPACITY_BYTES).saturating_sub(self.get_used_bytes())
    }
}

fn create_crash_error() -> io::Error {
    io::Error::other("the simulated disk has crashed")
}

/// The durable files of a disk at one moment, by name.
pub type DiskSnapshot = BTreeMap<String, Vec<u8>>;

/// Controls one simulated disk. `mount` gives the `Disk` that the code under test uses.
#[derive(Clone)]
pub struct MemoryDisk {
    state: Arc<Mutex<DiskState>>,
}

impl MemoryDisk {
    /// Creates an empty disk whose faults are determined by `seed`.
    pub fn new(seed: u64) -> Self {
        let state = DiskState {
            random: SmallRng::seed_from_u64(seed),
            boot_number: 0,
            read_count: 0,
            directory: Directory::new(),
            durable_directory: Directory::new(),
            unsynced: Vec::new(),
            last_temporary_file: Weak::new(),
            capacity_bytes: None,
            failing_sync_count: 0,
            failing_operations: 0..0,
            fails_writes: false,
            abandons_unreadable_tail: false,
            sync_resumption: None,
            write_resumption: None,
            read_resumption: None,
            operations_until_crash: None,
        };
        Self { state: Arc::new(Mutex::new(state)) }
    }

    /// Returns a handle that, like its files, fails every call after the next crash.
    pub fn mount(&self) -> Arc<dyn Disk> {
        Arc::new(Mount { state: self.state.clone(), boot_number: self.get_crash_count() })
    }

    /// Cuts the power: drops or tears unsynced writes and directory operations.
    pub fn crash(&self) {
        self.state.lock().crash();
    }

    /// Ends the process without a power cut: handles fail, and unsynced writes stay readable and
    /// unsynced.
    pub fn close_handles(&self) {
        let mut state = self.state.lock();
        state.boot_number += 1;
        state.operations_until_crash = None;
    }

    /// Lets `operation_count` more mutating calls succeed and crashes at the next one.
    pub fn schedule_crash(&self, operation_count: u64) {
        self.state.lock().operations_until_crash = Some(operation_count);
    }

    /// Returns how often handles were invalidated.
    pub fn get_crash_count(&self) -> u64 {
        self.state.lock().boot_number
    }

    /// Returns what a crash that drops everything unsynced would leave.
    pub fn take_snapshot(&self) -> DiskSnapshot {
        let state = self.state.lock();
        let files = state.durable_directory.iter();
        files.map(|(name, inode)| (name.clone(), inode.lock().durable.clone())).collect()
    }

    /// Crashes and replaces all files with those of `snapshot`.
    pub fn restore_snapshot(&self, snapshot: &DiskSnapshot) {
        let mut state = self.state.lock();
        state.crash();
        let create_inode = |bytes: &Vec<u8>| Arc::new(FileState::from_bytes(bytes.clone()).into());
        state.directory =
            snapshot.iter().map(|(name, bytes)| (name.clone(), create_inode(bytes))).collect();
        state.durable_directory = state.directory.clone();
    }

    /// Crashes and removes all files.
    pub fn erase(&self) {
        self.restore_snapshot(&DiskSnapshot::new());
    }

    /// Inverts one bit of the byte at `offset` of `name`, also for open handles.
    ///
    /// # Panics
    /// If there is no such byte.
    pub fn flip_byte(&self, name: &str, offset: u64) {
        let mut state = self.state.lock();
        let mask = 1 << state.random.random_range(0..8);
        let mut file = state.directory[name].lock();
        file.cached[offset as usize] ^= mask;
        if let Some(byte) = file.durable.get_mut(offset as usize) {
            *byte ^= mask;
        }
    }

    /// Like `flip_byte`, in the latest temporary file.
    pub fn flip_temporary_byte(&self, offset: u64) {
        let inode = self.state.lock().last_temporary_file.upgrade().expect("the file is open");
        inode.lock().cached[offset as usize] ^= 1;
    }

    /// Makes reads that overlap `range` of `name` fail with `EIO`, until the file is truncated or
    /// the next call replaces the range.
    pub fn set_unreadable_range(&self, name: &str, range: std::ops::Range<u64>) {
        self.state.lock().directory[name].lock().unreadable = range;
    }

    /// Sets `Disk::abandons_unreadable_tail`.
    pub fn allow_unreadable_tail(&self) {
        self.state.lock().abandons_unreadable_tail = true;
    }

    /// Makes every file readable again, as after a device has come back.
    pub fn clear_unreadable_ranges(&self) {
        let state = self.state.lock();
        let pending = state.unsynced.iter().filter_map(|update| Some(&update.added.as_ref()?.1));
        for inode in state.durable_directory.values().chain(pending) {
            inode.lock().unreadable = 0..0;
        }
    }

    /// Flips a random byte of a random nonempty file that `is_selected` accepts, and returns the
    /// name and the offset.
    pub fn flip_random_byte(&self, is_selected: impl Fn(&str) -> bool) -> Option<(String, u64)> {
        let mut state = self.state.lock();
        let mut files: Vec<_> = (state.directory.iter())
            .map(|(name, inode)| (name.clone(), inode.lock().cached.len() as u64))
            .filter(|(name, length)| *length > 0 && is_selected(name))
            .collect();
        if files.is_empty() {
            return None;
        }
        let (name, length) = files.swap_remove(state.random.random_range(0..files.len()));
        let offset = state.random.random_range(0..length);
        drop(state);
        self.flip_byte(&name, offset);
        Some((name, offset))
    }

    /// Limits the total length of the named files; `None` removes the limit.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Makes every write fail with `EIO`, or ends that.
    pub fn set_write_failure(&self, fails_writes: bool) {
        self.state.lock().fails_writes = fails_writes;
    }

    /// Returns the number of read calls on all files so far.
    pub fn get_capacity(&self) -> Option<u64> {
        self.state.lock().capacity_bytes
    }

    pub fn get_read_count(&self) -> u64 {
        self.state.lock().read_count
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().get_used_bytes()
    }

    /// Makes the mutating calls with these `indexes` fail with `EIO`; the next has index 0. They are
    /// writes, truncations, syncs, creations, renames and removals.
    pub fn fail_operations(&self, indexes: std::ops::Range<u64>) {
        self.state.lock().failing_operations = indexes;
    }

    /// Returns whether a call that `fail_operations` has selected is still to come.
    pub fn has_scheduled_error(&self) -> bool {
        !self.state.lock().failing_operations.is_empty()
    }

    /// Makes the next `sync_count` file syncs fail with `EIO`. Their writes stay readable until
    /// `evict_cache` or a crash, and no later sync makes them durable.
    pub fn fail_syncs(&self, sync_count: u32) {
        self.state.lock().failing_sync_count = sync_count;
    }

    /// Blocks every thread that syncs a file, until the result is dropped.
    pub fn suspend_syncs(&self) -> impl Send + use<> {
        self.state.lock().sync_resumption = Some(Arc::default());
        Suspension(self.clone())
    }

    /// Blocks every thread that writes to a file, until the result is dropped.
    pub fn suspend_writes(&self) -> impl Send + use<> {
        self.state.lock().write_resumption = Some(Arc::default());
        Suspension(self.clone())
    }

    /// Blocks every thread that reads a file or calls `open_file`, until the result is dropped.
    pub fn suspend_reads(&self) -> impl Send + use<> {
        self.state.lock().read_resumption = Some(Arc::default());
        Suspension(self.clone())
    }

    /// Returns the number of threads that `suspend_reads` blocks.
    pub fn count_blocked_reads(&self) -> usize {
        self.state
            .lock()
            .read_resumption
            .as_ref()
            .map_or(0, |condition| Arc::strong_count(condition) - 1)
    }

    /// Makes the writes that failed syncs lost unreadable.
    pub fn evict_cache(&self) {
        for inode in self.state.lock().directory.values() {
            inode.lock().evict_clean_pages();
        }
    }
}

struct Suspension(MemoryDisk);

impl Drop for Suspension {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock();
        for resumption in [
            state.sync_resumption.take(),
            state.write_resumption.take(),
            state.read_resumption.take(),
        ] {
            resumption.inspect(|resumption| _ = resumption.notify_all());
        }
    }
}

#[derive(Clone)]
struct Mount {
    state: Arc<Mutex<DiskState>>,
    boot_number: u64,
}

impl Mount {
    fn lock_state(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.state.lock();
        if state.boot_number == self.boot_number { Ok(state) } else { Err(create_crash_error()) }
    }

    fn lock_for_read(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock_state()?;
        while let Some(resumption) = state.read_resumption.clone() {
            resumption.wait(&mut state);
        }
        Ok(state)
    }

    fn create_handle(&self, inode: Inode) -> Arc<dyn DiskFile> {
        Arc::new(MemoryFile { mount: self.clone(), inode })
    }
}

impl Disk for Mount {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.lock_for_read()?;
        if !state.directory.contains_key(name) {
            let added = Some((name.to_owned(), Inode::default()));
            state.update_directory(DirectoryUpdate { removed: None, added })?;
        }
        Ok(self.create_handle(state.get_inode(name)?))
    }

    fn open_existing_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.create_handle(self.lock_state()?.get_inode(name)?))
    }

    fn create_temporary_file(&self) -> io::Result<Arc<dyn DiskFile>> {
        let inode = Inode::default();
        self.lock_state()?.last_temporary_file = Arc::downgrade(&inode);
        Ok(self.create_handle(inode))
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        let state = self.lock_state()?;
        let names = state.directory.keys().filter_map(|name| name.strip_prefix(directory));
        Ok(names.filter(|name| !name.contains('/')).map(str::to_owned).collect())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.lock_state()?;
        state.get_inode(name)?;
        state.update_directory(DirectoryUpdate { removed: Some(name.to_owned()), added: None })
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.lock_state()?;
        let added = Some((to.to_owned(), state.get_inode(from)?));
        state.update_directory(DirectoryUpdate { removed: Some(from.to_owned()), added })
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.lock_state()?;
        state.begin_operation()?;
        for update in std::mem::take(&mut state.unsynced) {
            update.apply(&mut state.durable_directory);
        }
        Ok(())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(self.lock_state()?.get_free_bytes())
    }

    fn abandons_unreadable_tail(&self) -> bool {
        self.state.lock().abandons_unreadable_tail
    }
}

struct MemoryFile {
    mount: Mount,
    inode: Inode,
}

impl DiskFile for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut state = self.mount.lock_for_read()?;
        state.read_count += 1;
        let file = self.inode.lock();
        if offset.max(file.unreadable.start) < file.unreadable.end.min(offset + buffer.len() as u64)
        {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let rest = file.cached.get(offset as usize..).unwrap_or_default();
        buffer.copy_from_slice(rest.get(..buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.mount.lock_state()?;
        while let Some(resumption) = state.write_resumption.clone() {
            resumption.wait(&mut state);
        }
        state.begin_operation()?;
        if state.fails_writes {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let free_bytes = state.capacity_bytes.map(|_| state.get_free_bytes());
        let mut file = self.inode.lock();
        let end_max = free_bytes.map_or(u64::MAX, |free| file.cached.len() as u64 + free);
        let written_bytes = end_max.saturating_sub(offset).min(bytes.len() as u64) as usize;
        file.write_bytes(offset as usize, &bytes[..written_bytes]);
        if written_bytes < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.mount.lock_state()?;
        while let Some(resumption) = state.sync_resumption.clone() {
            resumption.wait(&mut state);
        }
        state.check_scheduled_crash()?;
        if state.take_scheduled_error() || state.failing_sync_count > 0 {
            state.failing_sync_count = state.failing_sync_count.saturating_sub(1);
            self.inode.lock().fail_sync(&mut state.random);
            return Err(io::Error::from_raw_os_error(EIO));
        }
        self.inode.lock().sync();
        Ok(())
    }

    fn punch_hole(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        let mut state = self.mount.lock_state()?;
        state.begin_operation()?;
        self.inode.lock().punch_hole(range.start as usize..range.end as usize);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.mount.lock_state().map(|_state| self.inode.lock().cached.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = self.mount.lock_state()?;
        state.begin_operation()?;
        self.inode.lock().set_length(length as usize);
        Ok(())
    }
}
