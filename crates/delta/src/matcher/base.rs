//! Access to the base during matching: in memory, or through a small cache of blocks.

use super::compare::{count_common_prefix, count_common_suffix};
use crate::error::Result;
use crate::source::{ReadAt, read_range};
use crate::window::WINDOW_BYTES;
use deltastore_scheduler::map_in_parallel;
use std::borrow::Cow;
use std::io;
use std::ops::Range;

/// A base up to this size is read into memory once, unless its reads are cheap.
pub(super) const LOADED_BYTES_MAX: u64 = 16 << 20;
const SERIAL_BYTES_MAX: u64 = 2 << 20;
const BLOCK_BYTES: u64 = 32 << 10;
/// A source with cheap reads is read in blocks of this length, which doubles while the reads are sequential.
/// Most candidates of a match need a few hundred bytes.
const FIRST_BLOCK_BYTES: u64 = 2 << 10;
const CACHED_BLOCK_COUNT: usize = 8;

pub(super) struct Base<'a> {
    source: &'a dyn ReadAt,
    bytes: Option<Cow<'a, [u8]>>,
    pub size: u64,
    pub has_cheap_reads: bool,
}

/// Reads the windows in parallel, since faulting in their pages takes longer than matching one.
fn load_source(source: &dyn ReadAt) -> io::Result<Cow<'_, [u8]>> {
    let size = source.get_length();
    if size <= SERIAL_BYTES_MAX || source.as_slice().is_some() {
        return read_range(source, 0..size);
    }
    let mut bytes = vec![0; size as usize];
    let windows = (0..).step_by(WINDOW_BYTES).zip(bytes.chunks_mut(WINDOW_BYTES));
    map_in_parallel(windows, |(offset, window)| source.read_exact_at(window, offset))?;
    Ok(bytes.into())
}

impl<'a> Base<'a> {
    pub fn load(source: &'a dyn ReadAt) -> Result<Self> {
        let (size, has_cheap_reads) = (source.get_length(), source.has_cheap_reads());
        let size_max = if has_cheap_reads { SERIAL_BYTES_MAX } else { LOADED_BYTES_MAX };
        let is_loaded = size <= size_max || source.as_slice().is_some();
        let bytes = is_loaded.then(|| load_source(source)).transpose()?;
        Ok(Self { source, bytes, size, has_cheap_reads })
    }

    pub fn read_range(&self, range: Range<u64>) -> Result<Cow<'_, [u8]>> {
        match &self.bytes {
            Some(bytes) => Ok(Cow::Borrowed(&bytes[range.start as usize..range.end as usize])),
            None => Ok(read_range(self.source, range)?),
        }
    }

    pub fn create_cursor(&self) -> BaseCursor<'_> {
        let slice = (0, self.bytes.as_deref().unwrap_or_default());
        BaseCursor { base: self, slice, blocks: Default::default(), last_range: 0..0 }
    }
}

/// Compares target bytes with the base, for one thread.
pub(super) struct BaseCursor<'a> {
    base: &'a Base<'a>,
    /// The last result of `ReadAt::find_slice`, or the whole base if that is loaded.
    slice: (u64, &'a [u8]),
    /// Direct-mapped by block index: the offset of a block and its bytes.
    blocks: [(u64, Vec<u8>); CACHED_BLOCK_COUNT],
    /// The block that was read last.
    last_range: Range<u64>,
}

impl BaseCursor<'_> {
    /// Returns a block that contains `offset`, and the position of `offset` in it.
    #[inline]
    fn get_block(&mut self, offset: u64) -> Result<(&[u8], usize)> {
        let position = offset.wrapping_sub(self.slice.0);
        if position < self.slice.1.len() as u64 {
            return Ok((self.slice.1, position as usize));
        }
        let (start, bytes) = &mut self.blocks[(offset / BLOCK_BYTES) as usize % CACHED_BLOCK_COUNT];
        if offset.wrapping_sub(*start) >= bytes.len() as u64 {
            if let Some(slice) = self.base.source.find_slice(offset) {
                self.slice = slice;
                return Ok((slice.1, (offset - slice.0) as usize));
            }
            let last_length = self.last_range.end - self.last_range.start;
            let length = match self.base.has_cheap_reads {
                true if offset.abs_diff(self.last_range.end) > last_length => FIRST_BLOCK_BYTES,
                true => (2 * last_length).clamp(FIRST_BLOCK_BYTES, BLOCK_BYTES),
                false => BLOCK_BYTES,
            };
            *start = offset - offset % length;
            self.last_range = *start..*start + length;
            bytes.resize(length.min(self.base.size - *start) as usize, 0);
            self.base.source.read_exact_at(bytes, *start)?;
        }
        Ok((bytes, (offset - *start) as usize))
    }

    /// Returns a short range of the base.
    #[inline]
    pub fn read_range(&mut self, range: Range<u64>) -> Result<Cow<'_, [u8]>> {
        let (base, (block, position)) = (self.base, self.get_block(range.start)?);
        let bytes = block[position..].get(..(range.end - range.start) as usize);
        bytes.map_or_else(|| base.read_range(range), |bytes| Ok(Cow::Borrowed(bytes)))
    }

    /// Returns the length of the common prefix of `target` and the base from `offset`.
    #[inline]
    pub fn extend_forward(&mut self, offset: u64, target: &[u8]) -> Result<usize> {
        let mut count = 0;
        while count < target.len() && offset + (count as u64) < self.base.size {
            let (block, position) = self.get_block(offset + count as u64)?;
            let common = count_common_prefix(&block[position..], &target[count..]);
            count += common;
            if position + common < block.len() {
                break;
            }
        }
        Ok(count)
    }

    /// Returns the length of the common suffix of `target` and the base before `offset`.
    pub fn extend_backward(&mut self, offset: u64, target: &[u8]) -> Result<usize> {
        let mut count = 0;
        while count < target.len() && (count as u64) < offset {
            let (block, position) = self.get_block(offset - count as u64 - 1)?;
            let common = count_common_suffix(&block[..=position], &target[..target.len() - count]);
            count += common;
            if common <= position {
                break;
            }
        }
        Ok(count)
    }
}
