//! Immutable byte strings of any size, held in memory or in a file.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fmt, io};

use bytes::Bytes;
use deltastore_delta::ReadAt;
use deltastore_runtime::{Disk, DiskFile};
use parking_lot::{Mutex, RwLock};

use crate::Result;
use crate::checksummed_file::ChecksummedFile;
use crate::content::{Attachment, RebuiltContent};

/// A `BlobWriter` holds at most this many bytes in memory.
pub const BLOB_MEMORY_BYTES_MAX: usize = 4 << 20;
/// After the spill, shorter writes are collected into one write of about this size.
const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// Immutable bytes in memory, in a temporary file or in a range of a stored file. Cheap to clone.
#[derive(Clone)]
pub struct Blob {
    backing: Backing,
    /// The content of an encoding that was verified while it arrived, until an insert takes it.
    rebuilt: Option<Arc<Mutex<Option<RebuiltContent>>>>,
    temporary_disk: Option<TemporaryDisk>,
}

/// The disk of a `BlobWriter` that has the temporary file of its finished blob.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TemporaryDisk {
    Preferred,
    Alternative,
}

#[derive(Clone)]
enum Backing {
    Memory(Bytes),
    /// The first bytes, of this length, of a buffer that is still being written.
    Prefix(GrowingBuffer, u64),
    /// Bytes that each read computes.
    View(Arc<dyn ReadAt>),
    File {
        file: Arc<dyn DiskFile>,
        start: u64,
        length: u64,
        read_bytes: Option<Arc<AtomicU64>>,
        /// The name of a spool's file, until an insert takes it.
        attachment: Option<Arc<Mutex<Option<Attachment>>>>,
    },
}

/// Bytes in memory whose prefixes are read while more are appended.
#[derive(Clone, Default)]
pub(crate) struct GrowingBuffer(Arc<RwLock<Vec<u8>>>);

impl GrowingBuffer {
    pub fn get_length(&self) -> usize {
        self.0.read().len()
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.0.write().extend_from_slice(bytes);
    }

    pub fn get_prefix(&self) -> Blob {
        Blob::new(Backing::Prefix(self.clone(), self.get_length() as u64))
    }

    /// Starts a new buffer. The bytes are copied only if a prefix is still in use.
    pub fn take_bytes(&mut self) -> Vec<u8> {
        Arc::try_unwrap(std::mem::take(self).0)
            .map_or_else(|shared| shared.read().clone(), RwLock::into_inner)
    }
}

impl Blob {
    fn new(backing: Backing) -> Self {
        Self { backing, rebuilt: None, temporary_disk: None }
    }

    /// The length of every read is added to `read_bytes`.
    pub(crate) fn from_file(
        file: Arc<dyn DiskFile>,
        start: u64,
        length: u64,
        read_bytes: Option<Arc<AtomicU64>>,
    ) -> Self {
        Self::new(Backing::File { file, start, length, read_bytes, attachment: None })
    }

    pub(crate) fn from_view(view: Arc<dyn ReadAt>) -> Self {
        Self::new(Backing::View(view))
    }

    pub(crate) fn with_attachment(mut self, value: Attachment) -> Self {
        if let Backing::File { attachment, .. } = &mut self.backing {
            *attachment = Some(Arc::new(Mutex::new(Some(value))));
        }
        self
    }

    /// Returns the file of a finished spool, to the first caller only. The blob stays readable.
    pub(crate) fn take_attachment(&self) -> Option<Attachment> {
        match &self.backing {
            Backing::File { attachment, .. } => attachment.as_ref()?.lock().take(),
            _ => None,
        }
    }

    pub(crate) fn with_rebuilt(self, content: RebuiltContent) -> Self {
        Self { rebuilt: Some(Arc::new(Mutex::new(Some(content)))), ..self }
    }

    pub(crate) fn take_rebuilt(&self) -> Option<RebuiltContent> {
        self.rebuilt.as_ref()?.lock().take()
    }

    pub fn get_length(&self) -> u64 {
        match &self.backing {
            Backing::Memory(bytes) => bytes.len() as u64,
            Backing::Prefix(_, length) | Backing::File { length, .. } => *length,
            Backing::View(view) => view.get_length(),
        }
    }

    /// Returns whether a read cannot block.
    pub fn is_in_memory(&self) -> bool {
        !matches!(self.backing, Backing::File { .. } | Backing::View(_))
    }

    pub(crate) fn get_temporary_disk(&self) -> Option<TemporaryDisk> {
        self.temporary_disk
    }

    /// Returns whether each read computes its bytes.
    pub(crate) fn is_view(&self) -> bool {
        matches!(self.backing, Backing::View(_))
    }

    /// Returns whether this starts with the bytes of `prefix`. Two files are not compared.
    pub fn starts_with(&self, prefix: &Self) -> Result<bool> {
        let length = prefix.get_length();
        Ok(match (&self.backing, &prefix.backing) {
            (Backing::File { file, start, .. }, Backing::File { file: other, start: 0, .. }) => {
                Arc::ptr_eq(file, other) && *start == 0 && length <= self.get_length()
            }
            (_, Backing::File { .. }) => false,
            _ => self.read_bytes(0, length as usize)? == prefix.read_bytes(0, length as usize)?,
        })
    }

    /// Returns `length` bytes from `offset`, or fewer if the blob ends before. A blob in memory
    /// is not copied.
    pub fn read_bytes(&self, offset: u64, length: usize) -> Result<Bytes> {
        let offset = offset.min(self.get_length());
        let length = (length as u64).min(self.get_length() - offset) as usize;
        if let Backing::Memory(bytes) = &self.backing {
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
        match &self.backing {
            Backing::Memory(bytes) => {
                buffer.copy_from_slice(&bytes[offset as usize..][..buffer.len()]);
                Ok(())
            }
            Backing::Prefix(bytes, _) => {
                buffer.copy_from_slice(&bytes.0.read()[offset as usize..][..buffer.len()]);
                Ok(())
            }
            Backing::View(view) => view.read_exact_at(buffer, offset),
            Backing::File { file, start, read_bytes, .. } => {
                if let Some(read_bytes) = read_bytes {
                    read_bytes.fetch_add(buffer.len() as u64, Ordering::Relaxed);
                }
                file.read_exact_at(buffer, start + offset)
            }
        }
    }

    fn as_slice(&self) -> Option<&[u8]> {
        match &self.backing {
            Backing::Memory(bytes) => Some(bytes),
            _ => None,
        }
    }
}

impl From<Bytes> for Blob {
    fn from(bytes: Bytes) -> Self {
        Self::new(Backing::Memory(bytes))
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
    preferred_disk: Arc<dyn Disk>,
    /// Takes the file instead of `disk` if that has less than the given free bytes at the spill, or
    /// only `reserved_bytes` later.
    alternative: Option<(Arc<dyn Disk>, u64)>,
    /// A write fails with `StorageFull` if it would leave less free space.
    reserved_bytes: u64,
    file: Option<Arc<dyn DiskFile>>,
    file_length: u64,
    buffer: GrowingBuffer,
}

impl BlobWriter {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (preferred_disk, buffer) = (disk.clone(), GrowingBuffer::default());
        Self {
            disk,
            preferred_disk,
            alternative: None,
            reserved_bytes: 0,
            file: None,
            file_length: 0,
            buffer,
        }
    }

    pub(crate) fn with_reserve(self, reserved_bytes: u64) -> Self {
        Self { reserved_bytes, ..self }
    }

    pub(crate) fn with_alternative(self, disk: Arc<dyn Disk>, free_bytes_min: u64) -> Self {
        Self { alternative: Some((disk, free_bytes_min)), ..self }
    }

    pub fn get_length(&self) -> u64 {
        self.file_length + self.buffer.get_length() as u64
    }

    /// Returns the bytes so far, without those that wait for a write to the temporary file.
    pub fn get_prefix(&self) -> Blob {
        match &self.file {
            Some(file) => Blob::from_file(file.clone(), 0, self.file_length, None),
            None => self.buffer.get_prefix(),
        }
    }

    pub fn finish(mut self) -> io::Result<Blob> {
        io::Write::flush(&mut self)?;
        if self.file.is_none() {
            return Ok(self.buffer.take_bytes().into());
        }
        let disk = match Arc::ptr_eq(&self.disk, &self.preferred_disk) {
            true => TemporaryDisk::Preferred,
            false => TemporaryDisk::Alternative,
        };
        Ok(Blob { temporary_disk: Some(disk), ..self.get_prefix() })
    }

    /// Copies the temporary file to the alternative disk. Fails with `StorageFull` unless that has
    /// space for the file and `write_length` more bytes. Earlier prefixes keep the previous file.
    fn move_to_alternative(&mut self, write_length: u64) -> io::Result<()> {
        let (disk, _) = self.alternative.take().ok_or(io::ErrorKind::StorageFull)?;
        if disk.get_free_bytes()? < self.reserved_bytes + self.file_length + write_length {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let target = ChecksummedFile::new(disk.create_temporary_file()?);
        self.get_prefix().visit_chunks(|chunk| target.write_all_at(chunk, target.get_length()?))?;
        self.disk = disk;
        self.file = Some(Arc::new(target));
        Ok(())
    }

    fn write_to_file(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.reserved_bytes > 0
            && self.disk.get_free_bytes()? < self.reserved_bytes + bytes.len() as u64
        {
            self.move_to_alternative(bytes.len() as u64)?;
        }
        self.file.iter().try_for_each(|file| file.write_all_at(bytes, self.file_length))?;
        self.file_length += bytes.len() as u64;
        Ok(())
    }
}

impl io::Write for BlobWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let buffered_bytes = self.buffer.get_length() + bytes.len();
        if self.file.is_none() && buffered_bytes > BLOB_MEMORY_BYTES_MAX {
            if let Some((_, free_bytes_min)) = self.alternative
                && self.disk.get_free_bytes()? < free_bytes_min
                && let Some((disk, _)) = self.alternative.take()
            {
                self.disk = disk;
            }
            self.file = Some(Arc::new(ChecksummedFile::new(self.disk.create_temporary_file()?)));
        }
        if self.file.is_some() && bytes.len() >= WRITE_BUFFER_BYTES {
            self.flush()?;
            self.write_to_file(bytes)?;
        } else {
            self.buffer.append_bytes(bytes);
            if buffered_bytes >= WRITE_BUFFER_BYTES {
                self.flush()?;
            }
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.file.is_none() || self.buffer.get_length() == 0 {
            return Ok(());
        }
        let bytes = self.buffer.take_bytes();
        self.write_to_file(&bytes)
    }
}
