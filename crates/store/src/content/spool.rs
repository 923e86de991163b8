//! Encodings that are written, and can be read, before the insert that stores them.

use std::io::{self, Write};
use std::sync::Arc;

use deltastore_runtime::Disk;
use xxhash_rust::xxh3::Xxh3;

use super::ContentStore;
use crate::blob::GrowingBuffer;
use crate::log::AttachmentWriter;
use crate::{Blob, Result, StoreError};

/// Each time that this many bytes were written, the free space is checked.
const FREE_SPACE_CHECK_BYTES: u64 = 16 << 20;
/// Each time that this many bytes were written, the disk starts to store them. The final sync then
/// has little to do, and delays no other file's sync for long.
const WRITEBACK_BYTES: u64 = 4 << 20;

/// A complete file that no record names yet.
pub(crate) struct Attachment {
    pub(super) writer: AttachmentWriter,
    pub(super) checksum: [u8; 8],
    /// A recovery starts a new epoch, and removes the file.
    pub(super) epoch: u64,
}

/// The file of an encoding, which an insert takes over instead of copying it.
struct SpoolFile {
    writer: AttachmentWriter,
    hasher: Box<Xxh3>,
    epoch: u64,
    disk: Arc<dyn Disk>,
    reserved_free_bytes: u64,
    next_check_length: u64,
    writeback_length: u64,
}

impl SpoolFile {
    fn get_length(&self) -> u64 {
        self.writer.get_length()
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let length = self.get_length();
        if length >= self.next_check_length {
            self.next_check_length = length + FREE_SPACE_CHECK_BYTES;
            let required_bytes = self.reserved_free_bytes.saturating_add(bytes.len() as u64);
            if self.disk.get_free_bytes()? < required_bytes {
                return Err(StoreError::Full);
            }
        }
        if length >= self.writeback_length + WRITEBACK_BYTES {
            // Whole blocks, or the last page would be written twice.
            let end = length - length % WRITEBACK_BYTES;
            self.writer.flush_to_file()?.start_writeback(self.writeback_length..end);
            self.writeback_length = end;
        }
        self.hasher.update(bytes);
        Ok(self.writer.write_all(bytes)?)
    }

    fn get_prefix(&mut self) -> Result<Blob> {
        Ok(Blob::from_file(self.writer.flush_to_file()?, 0, self.get_length(), None))
    }

    fn finish(mut self) -> Result<Blob> {
        let (blob, checksum) = (self.get_prefix()?, self.hasher.digest().to_le_bytes());
        // The rest is written while the insert verifies. A shorter spool is copied into the log.
        if blob.get_length() > WRITEBACK_BYTES {
            self.writer.flush_to_file()?.start_writeback(self.writeback_length..blob.get_length());
        }
        let attachment = Attachment { writer: self.writer, checksum, epoch: self.epoch };
        Ok(blob.with_attachment(attachment))
    }
}

/// Collects an encoding in memory, or in a file once it is too long for the log.
pub(super) struct Spool {
    buffer: GrowingBuffer,
    memory_bytes_max: usize,
    file: Option<SpoolFile>,
}

impl Spool {
    pub fn new(memory_bytes_max: usize) -> Self {
        Self { buffer: GrowingBuffer::default(), memory_bytes_max, file: None }
    }

    /// The file is created in the `store` of the call that first needs it.
    pub fn append_bytes(&mut self, store: &ContentStore, bytes: &[u8]) -> Result<()> {
        if self.file.is_none() && self.buffer.get_length() + bytes.len() > self.memory_bytes_max {
            let file = self.file.insert(SpoolFile {
                epoch: store.storage.get_epoch(),
                writer: store.storage.log.create_attachment()?,
                hasher: Box::default(),
                disk: store.disk.clone(),
                reserved_free_bytes: store.options.reserved_free_bytes,
                next_check_length: 0,
                writeback_length: 0,
            });
            return file.append_bytes(&[&self.buffer.take_bytes(), bytes].concat());
        }
        match &mut self.file {
            Some(file) => file.append_bytes(bytes)?,
            None => self.buffer.append_bytes(bytes),
        }
        Ok(())
    }

    /// Returns the bytes written so far.
    pub fn get_prefix(&mut self) -> Result<Blob> {
        self.file.as_mut().map_or_else(|| Ok(self.buffer.get_prefix()), SpoolFile::get_prefix)
    }

    pub fn finish(mut self) -> Result<Blob> {
        self.file.map_or_else(|| Ok(self.buffer.take_bytes().into()), SpoolFile::finish)
    }
}

/// Writes to a spool, and passes each new prefix to `announce`.
pub(super) struct SpoolWriter<'a> {
    pub store: &'a ContentStore,
    pub spool: Spool,
    pub announce: Option<&'a dyn Fn(Blob)>,
}

impl SpoolWriter<'_> {
    fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.spool.append_bytes(self.store, bytes)?;
        self.announce.map_or(Ok(()), |announce| self.spool.get_prefix().map(announce))
    }
}

impl Write for SpoolWriter<'_> {
    /// The conversion of an error back to a `StoreError` keeps `Full`.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append_bytes(bytes).map(|()| bytes.len()).map_err(|error| match error {
            StoreError::Full => io::ErrorKind::StorageFull.into(),
            StoreError::Io(error) => error,
            error => io::Error::other(error),
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
