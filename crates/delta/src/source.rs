//! Random-access byte sources.

use std::borrow::Cow;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// An immutable byte string that several threads may read at once.
pub trait ReadAt: Send + Sync {
    fn get_length(&self) -> u64;

    /// Fills `buffer` from `offset`. A range past the end is `ErrorKind::UnexpectedEof`.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Returns all bytes if they are contiguous in memory, so that callers need not copy them.
    fn as_slice(&self) -> Option<&[u8]> {
        None
    }

    /// Returns the bytes around `offset` that are contiguous in memory, and the offset of the first.
    fn find_slice(&self, offset: u64) -> Option<(u64, &[u8])> {
        self.as_slice().filter(|bytes| offset < bytes.len() as u64).map(|bytes| (0, bytes))
    }

    /// Returns whether a read only copies, so that repeating it costs less than the page faults of
    /// keeping its result.
    fn has_cheap_reads(&self) -> bool {
        self.as_slice().is_some()
    }
}

fn get_subslice(bytes: &[u8], offset: u64, length: usize) -> io::Result<&[u8]> {
    check_range(bytes.len() as u64, offset, length)?;
    Ok(&bytes[offset as usize..][..length])
}

/// Fails unless `length` bytes at `offset` are inside a source of `size` bytes.
pub(crate) fn check_range(size: u64, offset: u64, length: usize) -> io::Result<()> {
    if offset > size || length as u64 > size - offset {
        let message = format!("read of {length} bytes at offset {offset} exceeds size {size}");
        return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
    }
    Ok(())
}

/// Returns `range` of `source`, without a copy if the source is in memory.
pub(crate) fn read_range(source: &dyn ReadAt, range: Range<u64>) -> io::Result<Cow<'_, [u8]>> {
    let length = (range.end - range.start) as usize;
    if let Some(bytes) = source.as_slice() {
        return get_subslice(bytes, range.start, length).map(Cow::Borrowed);
    }
    if let Some((start, bytes)) = source.find_slice(range.start)
        && let Some(bytes) = bytes[(range.start - start) as usize..].get(..length)
    {
        return Ok(Cow::Borrowed(bytes));
    }
    let mut buffer = vec![0; length];
    source.read_exact_at(&mut buffer, range.start)?;
    Ok(Cow::Owned(buffer))
}

macro_rules! implement_for_bytes {
    ($($type:ty),+) => {$(
        impl ReadAt for $type {
            fn get_length(&self) -> u64 {
                self.len() as u64
            }

            fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
                buffer.copy_from_slice(get_subslice(self, offset, buffer.len())?);
                Ok(())
            }

            fn as_slice(&self) -> Option<&[u8]> {
                Some(self)
            }
        }
    )+};
}
implement_for_bytes!([u8], Vec<u8>, bytes::Bytes);

macro_rules! implement_for_pointers {
    ($($type:ty),+) => {$(
        impl<T: ReadAt + ?Sized> ReadAt for $type {
            fn get_length(&self) -> u64 {
                T::get_length(self)
            }

            fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
                T::read_exact_at(self, buffer, offset)
            }

            fn as_slice(&self) -> Option<&[u8]> {
                T::as_slice(self)
            }

            fn find_slice(&self, offset: u64) -> Option<(u64, &[u8])> {
                T::find_slice(self, offset)
            }

            fn has_cheap_reads(&self) -> bool {
                T::has_cheap_reads(self)
            }
        }
    )+};
}
implement_for_pointers!(&T, Arc<T>);

/// A file, with the length that it had at construction.
#[derive(Debug)]
pub struct FileSource {
    file: File,
    length: u64,
}

impl FileSource {
    pub fn new(file: File) -> io::Result<Self> {
        let length = file.metadata()?.len();
        Ok(Self { file, length })
    }

    pub fn get_file(&self) -> &File {
        &self.file
    }
}

impl ReadAt for FileSource {
    fn get_length(&self) -> u64 {
        self.length
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        deltastore_system::read_exact_at(&self.file, buffer, offset)
    }

    fn has_cheap_reads(&self) -> bool {
        true
    }
}
