//! Loads a file into the page cache in ascending blocks, whatever the order of its readers.
//!
//! The chunks of a download, and the parts of a rebuild, are read at once by many threads. Left to
//! itself, the kernel then sends a rotating disk short requests in no order. See
//! `journal/measurements/cold-disks.md`.

use std::ffi::c_void;
use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::ptr::null_mut;

use parking_lot::FairMutex;

const BLOCK_BYTES: u64 = 4 << 20;
/// A read this many blocks ahead of the cached ones loads those in between, which slower readers
/// are about to need.
const GAP_BLOCK_COUNT_MAX: u64 = 8;
/// A read that starts this close to the end is that of a trailer, which precedes all others.
const TRAILER_BYTES_MAX: u64 = 64 << 10;

/// Serves the files of one disk, so that a disk that hangs delays no other.
#[derive(Default)]
pub struct BlockLoader {
    /// A file's lock, chosen by its inode, is held while one of its blocks is loaded.
    locks: [FairMutex<()>; 32],
}

impl BlockLoader {
    /// Caches the blocks of `range`. Any error is left to the read that follows.
    pub fn load_range(&self, file: &File, range: Range<u64>) {
        if is_cached(file, &range) {
            return;
        }
        let Ok(metadata) = file.metadata() else { return };
        if range.start + TRAILER_BYTES_MAX >= metadata.len() || range.end > metadata.len() {
            return;
        }
        let get_block = |index| index * BLOCK_BYTES..metadata.len().min((index + 1) * BLOCK_BYTES);
        let first_index = range.start / BLOCK_BYTES;
        let start_index = (first_index.saturating_sub(GAP_BLOCK_COUNT_MAX)..=first_index)
            .rfind(|&index| index == 0 || is_cached(file, &get_block(index - 1)))
            .unwrap_or(first_index);
        let mut buffer = Vec::new();
        for block in (start_index..range.end.div_ceil(BLOCK_BYTES)).map(get_block) {
            let _guard = self.locks[metadata.ino() as usize % self.locks.len()].lock();
            if !is_cached(file, &block) {
                request_huge_pages(file, block.clone());
                buffer.resize((block.end - block.start) as usize, 0);
                if file.read_exact_at(&mut buffer, block.start).is_err() {
                    return;
                }
            }
        }
    }
}

/// Calls `advise` with a mapping of `range`, which starts at a page boundary.
fn use_mapping(file: &File, range: Range<u64>, advise: impl FnOnce(*mut c_void, usize)) {
    let (length, offset) = ((range.end - range.start) as usize, range.start as _);
    // SAFETY: the kernel chooses unused addresses, and no reference into the mapping is ever made.
    let address = unsafe {
        libc::mmap(null_mut(), length, libc::PROT_READ, libc::MAP_SHARED, file.as_raw_fd(), offset)
    };
    if address != libc::MAP_FAILED {
        advise(address, length);
        // SAFETY: nothing else uses the mapping.
        unsafe { libc::munmap(address, length) };
    }
}

/// Returns false only if the kernel reports a page of `range` as absent.
pub fn is_cached(file: &File, range: &Range<u64>) -> bool {
    // SAFETY: the call has no precondition.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
    let range = range.start - range.start % page_bytes..range.end;
    let mut states = vec![1; (range.end - range.start).div_ceil(page_bytes) as usize];
    use_mapping(file, range, |address, length| {
        // SAFETY: `states` has a byte for each page of the mapping.
        unsafe { libc::mincore(address, length, states.as_mut_ptr()) };
    });
    states.iter().all(|state| state & 1 != 0)
}

/// Starts to read `block` into huge pages. The first `pread` of a file gets scattered small pages,
/// of which a device takes a few hundred in one request.
fn request_huge_pages(file: &File, block: Range<u64>) {
    use_mapping(file, block, |address, length| {
        // SAFETY: neither advice changes memory, and a failed read is an error instead of a signal.
        unsafe {
            if libc::madvise(address, length, libc::MADV_HUGEPAGE) == 0 {
                libc::madvise(address, 1, libc::MADV_POPULATE_READ);
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_ahead_of_the_cached_blocks_loads_those_before_it() {
        let (file, length) = (tempfile::tempfile().unwrap(), 3 * BLOCK_BYTES + 100_000);
        file.write_all_at(&vec![1; length as usize], 0).unwrap();
        file.sync_data().unwrap();
        // SAFETY: the descriptor is open.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
        let loader = BlockLoader::default();
        for range in [0..0, length - 1..length + 1, 2 * length..3 * length] {
            loader.load_range(&file, range);
        }
        loader.load_range(&file, 3 * BLOCK_BYTES + 1..3 * BLOCK_BYTES + 2);
        assert!(is_cached(&file, &(0..length)));
    }
}
