//! The content cache that the processes of one operating system user share.
//!
//! It is only a hint: any failure is a miss, and nothing is synced. It knows no rights, so a caller
//! must look a version up at the cluster before it serves that content. All methods block. See
//! `journal/decisions/content-cache.md`.

mod index;
mod ledger;
mod pending;
mod retention;
mod spool;
#[cfg(test)]
mod tests;
mod verified;

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use deltastore_delta::{FileSource, compute_hash};
use deltastore_model::{Content, ContentHash};
use deltastore_system::{read_exact_at, write_all_at};
use parking_lot::Mutex;

use self::index::{INDEX_BYTES, Index, Location};
use self::ledger::{Ledger, remove_generations};
pub use self::pending::PendingFile;
pub use self::spool::SpoolDirectory;
pub use self::verified::VerifiedFile;

pub const DEFAULT_BUDGET_BYTES: u64 = 20 << 30;
/// A content up to this size is appended to a pack, and a larger one is a file of its own.
pub const PACKED_BYTES_MAX: u64 = 64 << 10;
const PACK_NAME: &str = "pack";
/// The small contents of one append.
const APPENDED_COUNT_MAX: usize = 128;
/// The cache takes at most this many quarters of the space that would be free without it.
const FREE_QUARTER_COUNT: u64 = 1;
const DEDICATED_FREE_QUARTER_COUNT: u64 = 3;
/// After a failed update of the ledger, such as a timeout of its lock, nothing is added for this long.
const SUSPENSION: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Admission {
    admitted_bytes: u64,
    resumption_time: Option<Instant>,
}

/// One command's handle. It adds at most three quarters of the capacity, so that a command with more
/// content than fits does not write, and evict, all of it.
pub struct ContentCache {
    directory: PathBuf,
    budget_bytes: u64,
    free_quarter_count: u64,
    is_long_lived: bool,
    admission: Mutex<Admission>,
}

fn open_or_create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

#[cfg(unix)]
fn create_private_directory(directory: &Path) -> io::Result<()> {
    use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
    fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let metadata = directory.symlink_metadata()?;
    if !metadata.is_dir() || metadata.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    match metadata.mode() & 0o077 {
        0 => Ok(()),
        _ => fs::set_permissions(directory, fs::Permissions::from_mode(0o700)),
    }
}

/// The directory inherits its access control list, which is private in a user's profile.
#[cfg(not(unix))]
fn create_private_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)
}

/// No user has a directory of this name, and no workspace saves one.
pub const CACHE_DIRECTORY: &str = ".deltastore-cache";

fn is_packed(content: Content) -> bool {
    content.size <= PACKED_BYTES_MAX
}

/// Never writes through a symbolic link.
fn create_output(output: &Path) -> io::Result<File> {
    File::create_new(output)
        .or_else(|_| fs::remove_file(output).and_then(|()| File::create_new(output)))
}

/// Copies `source`, by a reflink if possible, to a file with the permissions and time of a new one.
fn copy_as_new_file(source: &Path, output: &Path) -> io::Result<File> {
    let permissions = create_output(output)?.metadata()?.permissions();
    fs::remove_file(output)?;
    fs::copy(source, output)?;
    fs::set_permissions(output, permissions)?;
    let file = File::options().read(true).write(true).open(output)?;
    file.set_modified(SystemTime::now()).map(|()| file)
}

impl ContentCache {
    /// Touches no file. The cache owns the subdirectory `CACHE_DIRECTORY` of `parent_directory`.
    pub fn new(parent_directory: &Path, budget_bytes: u64) -> Self {
        let directory = parent_directory.join(CACHE_DIRECTORY);
        Self {
            directory,
            budget_bytes,
            free_quarter_count: FREE_QUARTER_COUNT,
            is_long_lived: false,
            admission: Mutex::default(),
        }
    }

    /// Returns a handle for a service, such as a mount, whose additions have no limit in total.
    pub fn into_long_lived(self) -> Self {
        Self { is_long_lived: true, ..self }
    }

    /// Like `into_long_lived`, for a service whose volume is there for this cache.
    pub fn into_dedicated(self) -> Self {
        Self { free_quarter_count: DEDICATED_FREE_QUARTER_COUNT, ..self.into_long_lived() }
    }

    /// Returns the pack or the file that holds `content`.
    fn get_path(&self, content: Content, location: Location) -> PathBuf {
        let name = if is_packed(content) { PACK_NAME.into() } else { content.hash.to_string() };
        self.directory.join(location.generation.to_string()).join(name)
    }

    /// Returns the entry of each of `contents` that was added. It may be evicted or damaged.
    pub fn find_entries(&self, contents: impl Iterator<Item = Content>) -> Vec<Option<Entry>> {
        let index = Index::open(&self.directory).ok();
        let find_entry = |content: Content| {
            let location = index.as_ref()?.find_location(content.hash)?;
            Some(Entry { content, path: self.get_path(content, location), offset: location.offset })
        };
        contents.map(find_entry).collect()
    }

    /// Returns a file that should hold `content`, as the base of a delta whose result is checked. A
    /// small content has none. The caller must not change or link it.
    pub fn find_file(&self, content: Content) -> Option<PathBuf> {
        let large_content = Some(content).filter(|&content| !is_packed(content));
        let entry = self.find_entries(large_content.into_iter()).pop()??;
        entry.has_file().then_some(entry.path)
    }

    /// Writes the content of `entry` to the new file `output`, and returns whether that has its hash.
    /// Otherwise there is no output, and the content can be added again.
    pub fn restore_entry(&self, entry: &Entry, output: &Path) -> bool {
        let is_restored = entry.write_checked(output).unwrap_or(false);
        if !is_restored {
            let _ = fs::remove_file(output);
            self.remove_entry(entry);
        }
        is_restored
    }

    /// Returns the content of `entry` if it has its hash. Otherwise the content can be added again.
    pub fn read_entry(&self, entry: &Entry) -> Option<Vec<u8>> {
        entry.read_checked().inspect_err(|_| self.remove_entry(entry)).ok()
    }

    /// Like `read_entry`, for a content that is too large for a pack and for memory.
    pub fn open_entry(&self, entry: &Entry) -> Option<VerifiedFile> {
        let verify_file = || VerifiedFile::verify(File::open(&entry.path)?, entry.content);
        let file = entry.has_file().then(verify_file).and_then(Result::ok);
        match file {
            // This moves a content that is close to its eviction to the newest generation.
            Some(_) => drop(self.add_file(entry.content, |path| fs::hard_link(&entry.path, path))),
            None => self.remove_entry(entry),
        }
        file
    }

    /// Forgets a content that is damaged or purged. A small one stays in its pack until that is
    /// evicted, or until `retain_contents`.
    pub fn remove_entry(&self, entry: &Entry) {
        let clear_slot = |index: Index| index.put_location(entry.content.hash, Location::default());
        let _ = Index::open(&self.directory).and_then(clear_slot);
        if !is_packed(entry.content) {
            let _ = fs::remove_file(&entry.path);
        }
    }

    /// Adds a copy of each file, which holds its content, unless the cache has a recent one.
    pub fn add_files(&self, files: &[(Content, &Path)]) {
        let read_small = |source: &Path, bytes: &mut [u8]| File::open(source)?.read_exact(bytes);
        self.add_sources(files, read_small, |source, path| fs::copy(source, path).map(drop));
    }

    /// Like `add_files`, for contents in memory.
    pub fn add_contents(&self, contents: &[(Content, &[u8])]) {
        let read_small = |mut source: &[u8], bytes: &mut [u8]| source.read_exact(bytes);
        self.add_sources(contents, read_small, |source, path| fs::write(path, source));
    }

    fn add_sources<S: ?Sized>(
        &self,
        sources: &[(Content, &S)],
        read_small: impl Fn(&S, &mut [u8]) -> io::Result<()>,
        write_large: impl Fn(&S, &Path) -> io::Result<()>,
    ) {
        let (small, large): (Vec<_>, Vec<_>) =
            sources.iter().filter(|item| item.0.size > 0).partition(|item| is_packed(item.0));
        for sources in small.chunks(APPENDED_COUNT_MAX) {
            let _ = self.append_sources(sources, &read_small);
        }
        for (content, source) in large {
            let _ = self.add_file(content, |path| write_large(source, path));
        }
    }

    /// Adds a large `content`, which `write` writes to a new path, unless the cache has a recent copy.
    pub fn add_file(
        &self,
        content: Content,
        write: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(reservation) = self.reserve_file(content)? else { return Ok(()) };
        write(&reservation.temporary_path)?;
        reservation.publish_file()
    }

    fn append_sources<S: ?Sized>(
        &self,
        sources: &[(Content, &S)],
        read_source: impl Fn(&S, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let contents = Vec::from_iter(sources.iter().map(|item| item.0));
        let Some((index, mut location, admitted)) = self.admit_contents(&contents)? else {
            return Ok(());
        };
        let mut bytes = Vec::new();
        for (content, source) in admitted.iter().map(|&index| sources[index]) {
            let start = bytes.len();
            bytes.resize(start + content.size as usize, 0);
            read_source(source, &mut bytes[start..])?;
        }
        let pack = open_or_create(&self.get_path(contents[0], location))?;
        write_all_at(&pack, &bytes, location.offset.into())?;
        for content in admitted.iter().map(|&index| contents[index]) {
            index.put_location(content.hash, location)?;
            location.offset += content.size as u32;
        }
        Ok(())
    }

    /// Reserves space for those of `contents` that have no recent copy, and returns their indexes.
    fn admit_contents(
        &self,
        contents: &[Content],
    ) -> io::Result<Option<(Index, Location, Vec<usize>)>> {
        create_private_directory(&self.directory)?;
        let index = Index::create(&self.directory)?;
        let find_generation = |&content: &Content| {
            let location = index.find_location(content.hash)?;
            let exists = is_packed(content) || self.get_path(content, location).exists();
            exists.then_some(location.generation)
        };
        let generations = Vec::from_iter(contents.iter().map(find_generation));
        let free_bytes = fs4::available_space(&self.directory)?;
        let reservation = self.update_ledger(|ledger, admitted_bytes| {
            let share = (free_bytes + ledger.get_total_bytes()) / 4 * self.free_quarter_count;
            let capacity = self.budget_bytes.min(share.saturating_sub(INDEX_BYTES));
            let recent_bytes_max = capacity / 4 * 3;
            ledger.evict_generations(capacity);
            // A content that is used shortly before its eviction is added again.
            let is_missing = |index: &usize| {
                let newer_bytes = generations[*index].and_then(|n| ledger.count_newer_bytes(n));
                newer_bytes.is_none_or(|bytes| bytes > recent_bytes_max)
            };
            let indexes = Vec::from_iter((0..contents.len()).filter(is_missing));
            let size: u64 = indexes.iter().map(|&index| contents[index].size).sum();
            if size == 0 || *admitted_bytes + size > recent_bytes_max {
                return None;
            }
            *admitted_bytes += if self.is_long_lived { 0 } else { size };
            let packed_size = if is_packed(contents[0]) { size as u32 } else { 0 };
            Some((ledger.reserve_space(size, packed_size, capacity), indexes))
        })?;
        let Some((location, indexes)) = reservation else { return Ok(None) };
        // It may exist. Unlike `create_dir_all`, this cannot recreate the cache with public permissions.
        let _ = fs::create_dir(self.directory.join(location.generation.to_string()));
        Ok(Some((index, location, indexes)))
    }

    /// Runs `change` with the ledger and this handle's admitted bytes, and deletes what it evicts.
    fn update_ledger<T>(&self, change: impl FnOnce(&mut Ledger, &mut u64) -> T) -> io::Result<T> {
        let mut admission = self.admission.lock();
        if admission.resumption_time.is_some_and(|time| Instant::now() < time) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let (result, first_generation) =
            Ledger::update(&self.directory, |ledger| change(ledger, &mut admission.admitted_bytes))
                .inspect_err(|_| admission.resumption_time = Some(Instant::now() + SUSPENSION))?;
        drop(admission);
        first_generation.inspect(|&first| remove_generations(&self.directory, first));
        Ok(result)
    }

    /// Gives all space back, for a disk that is full. A command's handle then adds nothing more.
    pub fn evict_all(&self) {
        let admitted_bytes = if self.is_long_lived { 0 } else { u64::MAX / 2 };
        *self.admission.lock() = Admission { admitted_bytes, resumption_time: None };
        let _ = self.update_ledger(|ledger, _| ledger.evict_generations(0));
    }
}

/// Where the index says that a content is.
pub struct Entry {
    content: Content,
    path: PathBuf,
    offset: u32,
}

impl Entry {
    fn has_file(&self) -> bool {
        self.path.metadata().is_ok_and(|file| file.is_file() && file.len() == self.content.size)
    }

    pub fn get_content(&self) -> Content {
        self.content
    }

    fn read_checked(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.content.size as usize];
        let offset = if is_packed(self.content) { self.offset.into() } else { 0 };
        read_exact_at(&File::open(&self.path)?, &mut bytes, offset)?;
        let has_hash = ContentHash::compute(&bytes) == self.content.hash;
        has_hash.then_some(bytes).ok_or(io::ErrorKind::InvalidData.into())
    }

    /// The hash is that of the bytes that the caller gets, whatever happens to the cache meanwhile.
    fn write_checked(&self, output: &Path) -> io::Result<bool> {
        if is_packed(self.content) {
            return create_output(output)?.write_all(&self.read_checked()?).map(|()| true);
        }
        if !self.has_file() {
            return Ok(false);
        }
        let copy = FileSource::new(copy_as_new_file(&self.path, output)?)?;
        Ok(ContentHash::from(compute_hash(&copy)?) == self.content.hash)
    }
}
