//! Reads that bypass the page cache.
//!
//! Linux loads a file in folios of up to 2 MiB, and one bad sector fails every cached read of its
//! folio. Only a direct read shows which bytes the medium has lost.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

/// The alignment of the offset, the length and the memory of a direct read.
const BLOCK_BYTES: usize = 4 << 10;

pub(crate) fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    // The flag belongs to the open file, which other threads use.
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let file = OpenOptions::new().read(true).custom_flags(libc::O_DIRECT).open(path)?;
    let start = (offset % BLOCK_BYTES as u64) as usize;
    let end = start + buffer.len();
    let mut memory = vec![0; end.next_multiple_of(BLOCK_BYTES) + BLOCK_BYTES];
    let skipped_bytes = memory.as_ptr().align_offset(BLOCK_BYTES);
    let blocks = &mut memory[skipped_bytes..][..end.next_multiple_of(BLOCK_BYTES)];
    let length = file.read_at(blocks, offset - start as u64)?;
    buffer.copy_from_slice(blocks[..length].get(start..end).ok_or(io::ErrorKind::UnexpectedEof)?);
    Ok(())
}
