//! A temporary file whose reads are verified, since the bytes of a raw upload have no checksum yet.

use std::io;
use std::sync::Arc;

use deltastore_runtime::DiskFile;
use parking_lot::RwLock;
use xxhash_rust::xxh3::xxh3_64;

const BLOCK_BYTES: usize = 16 << 10;

#[derive(Debug, thiserror::Error)]
#[error("the block at offset={0} of a temporary file does not match its checksum")]
pub(crate) struct ChecksumError(usize);

#[derive(Default)]
struct Blocks {
    checksums: Vec<u32>,
    /// A copy of the bytes after the last whole block.
    tail: Vec<u8>,
}

/// Takes only appends, from one writer.
pub(crate) struct ChecksummedFile {
    file: Arc<dyn DiskFile>,
    blocks: RwLock<Blocks>,
}

impl ChecksummedFile {
    pub fn new(file: Arc<dyn DiskFile>) -> Self {
        Self { file, blocks: RwLock::default() }
    }

    /// `buffer` starts at a block boundary and holds whole blocks.
    fn read_blocks(&self, buffer: &mut [u8], offset: usize, checksums: &[u32]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset as u64)?;
        let mut pairs = buffer.chunks(BLOCK_BYTES).zip(checksums);
        match pairs.position(|(block, &checksum)| xxh3_64(block) as u32 != checksum) {
            Some(index) => Err(io::Error::other(ChecksumError(offset + index * BLOCK_BYTES))),
            None => Ok(()),
        }
    }
}

impl DiskFile for ChecksummedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let (start, end) = (offset as usize, offset as usize + buffer.len());
        if end as u64 > self.get_length()? {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let blocks = self.blocks.read();
        let end_index = end.div_ceil(BLOCK_BYTES).min(blocks.checksums.len());
        let checksums = blocks.checksums[start / BLOCK_BYTES..end_index].to_vec();
        let tail = blocks.tail[..end.saturating_sub(end_index * BLOCK_BYTES)].to_vec();
        drop(blocks);
        if start.is_multiple_of(BLOCK_BYTES) && end.is_multiple_of(BLOCK_BYTES) {
            return self.read_blocks(buffer, start, &checksums);
        }
        let mut bytes = vec![0; checksums.len() * BLOCK_BYTES];
        self.read_blocks(&mut bytes, start - start % BLOCK_BYTES, &checksums)?;
        bytes.extend(tail);
        buffer.copy_from_slice(&bytes[start % BLOCK_BYTES..][..end - start]);
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        assert_eq!(offset, self.get_length()?, "a write must be an append");
        self.file.write_all_at(bytes, offset)?;
        let Blocks { checksums, tail } = &mut *self.blocks.write();
        let (first, rest) = bytes.split_at(bytes.len().min(BLOCK_BYTES - tail.len()));
        tail.extend(first);
        if tail.len() == BLOCK_BYTES {
            let blocks = rest.chunks_exact(BLOCK_BYTES);
            checksums.push(xxh3_64(&std::mem::replace(tail, blocks.remainder().to_vec())) as u32);
            checksums.extend(blocks.map(|block| xxh3_64(block) as u32));
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn get_length(&self) -> io::Result<u64> {
        let blocks = self.blocks.read();
        Ok((blocks.checksums.len() * BLOCK_BYTES + blocks.tail.len()) as u64)
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
