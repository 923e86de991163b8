//! Immutable byte strings of any size, held in memory or in a file.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fmt, io};

use bytes::Bytes;
use deltastore_delta::ReadAt;
use deltastore_runtime::{Disk, DiskFile};
use parking_lot::Mutex;

use crate::Result;
use crate::content::Attachment;

/// A `BlobWriter` holds at most this many bytes in memory.
pub const BLOB_MEMORY_BYTES_MAX: usize = 4 << 20;
/// After the spill, shorter writes are collected into one write of about this size.
const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// Immutable bytes in memory, in a temporary file or in a range of a stored file. Cheap to clone.
#[derive(Clone)]
pub struct Blob(Backing);

#[derive(Clone)]
enum Backing {
    Memory(Bytes),
    File {
        file: Arc<dyn DiskFile>,
        start: u64,
        length: u64,
        read_bytes: Option<Arc<AtomicU64>>,
        /// The name of a spool's file, until an insert takes it.
        attachment: Option<Arc<Mutex<Option<Attachment>>>>,
    },
}

impl Blob {
    /// The length of every read is added to `read_bytes`.
    pub(crate) fn from_file(
        file: Arc<dyn DiskFile>,
        start: u64,
        length: u64,
        read_bytes: Option<Arc<AtomicU64>>,
    ) -> Self {
        Self(Backing::File { file, start, length, read_bytes, attachment: None })
    }

    pub(crate) fn with_attachment(mut self, value: Attachment) -> Self {
        if let Backing::File { attachment, .. } = &mut self.0 {
            *attachment = Some(Arc::new(Mutex::new(Some(value))));
        }
        self
    }

    /// Returns the file of a finished spool, to the first caller only. The blob stays readable.
    pub(crate) fn take_attachment(&self) -> Option<Attachment> {
        match &self.0 {
            Backing::File { attachment, .. } => attachment.as_ref()?.lock().take(),
            Backing::Memory(_) => None,
        }
    }

    pub fn get_length(&self) -> u64 {
        match &self.0 {
            Backing::Memory(bytes) => bytes.len() as u64,
            Backing::File { length, .. } => *length,
        }
    }

    /// Returns `length` bytes from `offset`, or fewer if the blob ends before. A blob in memory
    /// is not copied.
    pub fn read_bytes(&self, offset: u64, length: usize) -> Result<Bytes> {
        let offset = offset.min(self.get_length());
        let length = (length as u64).min(self.get_length() - offset) as usize;
        if let Backing::Memory(bytes) = &self.0 {
            return Ok(bytes.slice(offset as usize..offset as usize + length));
        }
        let mut buffer = vec![0; length];
        self.read_exact_at(&mut buffer, offset)?;
        Ok(buffer.into())
    }

    /// Calls `consume` with consecutive chunks that cover the blob.
    pub(crate) fn visit_chunks(
        &self,
        mut consume: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        if let Some(bytes) = self.as_slice() {
            return consume(bytes);
        }
        let mut buffer = vec![0; WRITE_BUFFER_BYTES];
        for offset in (0..self.get_length()).step_by(WRITE_BUFFER_BYTES) {
            let length = (self.get_length() - offset).min(WRITE_BUFFER_BYTES as u64) as usize;
            self.read_exact_at(&mut buffer[..length], offset)?;
            consume(&buffer[..length])?;
        }
        Ok(())
    }
}

impl ReadAt for Blob {
    fn get_length(&self) -> u64 {
        Blob::get_length(self)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let blob_length = Blob::get_length(self);
        if offset.checked_add(buffer.len() as u64).is_none_or(|end| end > blob_length) {
            let message = format!(
                "read of length={} at offset={offset} exceeds blob_length={blob_length}",
                buffer.len()
            );
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        match &self.0 {
            Backing::Memory(bytes) => {
                buffer.copy_from_slice(&bytes[offset as usize..][..buffer.len()]);
                Ok(())
            }
            Backing::File { file, start, read_bytes, .. } => {
                if let Some(read_bytes) = read_bytes {
                    read_bytes.fetch_add(buffer.len() as u64, Ordering::Relaxed);
                }
                file.read_exact_at(buffer, start + offset)
            }
        }
    }

    fn as_slice(&self) -> Option<&[u8]> {
        match &self.0 {
            Backing::Memory(bytes) => Some(bytes),
            Backing::File { .. } => None,
        }
    }
}

impl From<Bytes> for Blob {
    fn from(bytes: Bytes) -> Self {
        Self(Backing::Memory(bytes))
    }
}

impl From<Vec<u8>> for Blob {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Blob(length={})", self.get_length())
    }
}

/// Builds a `Blob`, in memory up to `BLOB_MEMORY_BYTES_MAX` and in a temporary file above.
pub struct BlobWriter {
    disk: Arc<dyn Disk>,
    file: Option<Arc<dyn DiskFile>>,
    file_length: u64,
    buffer: Vec<u8>,
}

impl BlobWriter {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, file: None, file_length: 0, buffer: Vec::new() }
    }

    pub fn get_length(&self) -> u64 {
        self.file_length + self.buffer.len() as u64
    }

    /// Returns the bytes that have reached the temporary file, if there is one yet.
    pub fn get_prefix(&self) -> Option<Blob> {
        Some(Blob::from_file(self.file.clone()?, 0, self.file_length, None))
    }

    pub fn finish(mut self) -> io::Result<Blob> {
        io::Write::flush(&mut self)?;
        Ok(match self.file {
            Some(file) => Blob::from_file(file, 0, self.file_length, None),
            None => self.buffer.into(),
        })
    }

    fn spill(&mut self) -> io::Result<()> {
        self.file = Some(self.disk.create_temporary_file()?);
        io::Write::flush(self)?;
        self.buffer = Vec::new();
        Ok(())
    }
}

impl io::Write for BlobWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let buffered_bytes = self.buffer.len() + bytes.len();
        if self.file.is_none() && buffered_bytes > BLOB_MEMORY_BYTES_MAX {
            self.spill()?;
        } else if buffered_bytes > WRITE_BUFFER_BYTES {
            self.flush()?;
        }
        match &self.file {
            Some(file) if bytes.len() >= WRITE_BUFFER_BYTES && self.buffer.is_empty() => {
                file.write_all_at(bytes, self.file_length)?;
                self.file_length += bytes.len() as u64;
            }
            _ => self.buffer.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if let Some(file) = self.file.as_ref().filter(|_| !self.buffer.is_empty()) {
            file.write_all_at(&self.buffer, self.file_length)?;
            self.file_length += self.buffer.len() as u64;
            self.buffer.clear();
        }
        Ok(())
    }
}
