//! An open file whose whole hash has matched, and whose later damage is detected too.

use std::fs::File;
use std::io;
use std::ops::Range;

use deltastore_delta::{FileSource, PART_BYTES, copy_and_hash};
use deltastore_model::{Content, ContentHash};
use deltastore_system::read_exact_at;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// A read is extended to whole blocks. Their checksums take 128 KiB of memory for each GiB.
const BLOCK_BYTES: u64 = 64 << 10;
const _: () = assert!(PART_BYTES.is_multiple_of(BLOCK_BYTES));

pub struct VerifiedFile {
    file: File,
    size: u64,
    checksums: Vec<u64>,
}

fn create_damage_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

impl VerifiedFile {
    /// Reads all of `file`, and fails unless it holds `content`.
    pub fn verify(file: File, content: Content) -> io::Result<Self> {
        let (length, Content { hash, size }) = (file.metadata()?.len(), content);
        if length != size {
            return Err(create_damage_error(format!("length is {length}, expected {size}")));
        }
        let checksums = Mutex::new(vec![0; size.div_ceil(BLOCK_BYTES) as usize]);
        let add_checksums = |offset: u64, part: &[u8]| {
            let computed = Vec::from_iter(part.chunks(BLOCK_BYTES as usize).map(xxh3_64));
            let first_index = (offset / BLOCK_BYTES) as usize;
            let mut checksums = checksums.lock();
            let slots = checksums.get_mut(first_index..first_index + computed.len());
            slots.ok_or(io::ErrorKind::InvalidData)?.copy_from_slice(&computed);
            Ok(())
        };
        let source = FileSource::new(file.try_clone()?)?;
        match ContentHash::from(copy_and_hash(&source, &add_checksums)?) {
            actual if actual == hash => Ok(Self { file, size, checksums: checksums.into_inner() }),
            actual => Err(create_damage_error(format!("hash is {actual}, expected {hash}"))),
        }
    }

    /// Returns the part of `range` that the content has, in `buffer`. Fails if it has changed on disk.
    pub fn read_range<'a>(
        &self,
        range: Range<u64>,
        buffer: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        let end = range.end.min(self.size);
        if range.start >= end {
            return Ok(&[]);
        }
        let first_index = range.start / BLOCK_BYTES;
        let offset = first_index * BLOCK_BYTES;
        buffer.resize((end.next_multiple_of(BLOCK_BYTES).min(self.size) - offset) as usize, 0);
        read_exact_at(&self.file, buffer, offset)?;
        let checksums = &self.checksums[first_index as usize..];
        let mut blocks = buffer.chunks(BLOCK_BYTES as usize).zip(checksums);
        if blocks.any(|(block, &checksum)| xxh3_64(block) != checksum) {
            return Err(create_damage_error(format!("range={range:?} has changed on disk")));
        }
        Ok(&buffer[(range.start - offset) as usize..(end - offset) as usize])
    }

    /// Reads of this file bypass the checksums.
    pub fn get_file(&self) -> &File {
        &self.file
    }

    /// Returns whether the file is outside the cache, so that only this handle keeps its disk space.
    #[cfg(unix)]
    pub fn is_unlinked(&self) -> bool {
        use std::os::unix::fs::MetadataExt;
        self.file.metadata().map_or(true, |metadata| metadata.nlink() == 0)
    }
}
