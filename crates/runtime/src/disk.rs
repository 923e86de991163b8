//! A directory of files.

use std::io;
use std::sync::Arc;

/// The error number of a failed read of the medium, on Linux and macOS.
pub const EIO: i32 = 5;

/// A node's data directory. A name with `/` is that of a file in a subdirectory, which gets
/// there only by `rename_file`.
pub trait Disk: Send + Sync + 'static {
    /// Opens `name`, creating it empty if it does not exist.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Fails with `ErrorKind::NotFound` instead of creating `name`. The file is expected to be read
    /// whole, so a read may load much more than it returns.
    fn open_existing_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Creates an unnamed file that is removed when its last handle is dropped.
    fn create_temporary_file(&self) -> io::Result<Arc<dyn DiskFile>>;
    /// Returns the names of the files outside subdirectories, in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.list_directory("")
    }
    /// Like `list_files`, relative to `directory`, which ends with `/` and may be absent.
    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>>;
    /// Removes `name`. Open handles stay readable.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Atomically replaces `to` with `from`. A move into a subdirectory creates that if necessary, and
    /// a crash or an error may leave the file under both names.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    /// Makes earlier creations, removals and renames durable.
    fn sync_directory(&self) -> io::Result<()>;
    fn get_free_bytes(&self) -> io::Result<u64>;
    /// Like `get_free_bytes`, but 0 without a free inode. Existing files can then still grow.
    /// Fails with `ErrorKind::NotFound` once the directory was unmounted, emptied or replaced.
    fn get_new_file_bytes(&self) -> io::Result<u64> {
        self.get_free_bytes()
    }
    /// Whether a log with an unreadable last page may give up its records after the checkpoint.
    fn abandons_unreadable_tail(&self) -> bool {
        false
    }
    /// Lets the directory be opened again before this value is dropped. No write may follow.
    fn release_lock(&self) {}
}

/// An open file. A crash may drop or tear any write that no successful `sync` followed.
pub trait DiskFile: Send + Sync + 'static {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Fails with `ErrorKind::StorageFull`, possibly after a partial write, on a full disk.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// After a failure, unsynced writes may be lost although they are still readable and a later
    /// call succeeds.
    fn sync(&self) -> io::Result<()>;
    /// Returns false if a read of `range` is known to wait for the medium.
    fn is_cached(&self, _range: std::ops::Range<u64>) -> bool {
        true
    }
    /// Hints that `range` will be read soon, without waiting for the medium.
    fn start_read(&self, _range: std::ops::Range<u64>) {}
    /// Hints that `range` will be synced. Promises nothing, and leaves any error to `sync`.
    fn start_writeback(&self, _range: std::ops::Range<u64>) {}
    /// Writes zeros to `range` by deallocating its blocks. The length stays. Fails with
    /// `ErrorKind::Unsupported`, and changes nothing, if the file system cannot do that.
    fn punch_hole(&self, _range: std::ops::Range<u64>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
}
