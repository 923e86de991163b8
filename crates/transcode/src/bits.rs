//! Little-endian bit streams, and bounds-checked reads of bytes.

use crate::error::{Result, TokenError, ensure_valid};

/// What one `peek_bits` returns, and one `write_bits` takes.
pub(crate) const WORD_BITS: usize = 56;

#[inline(always)]
pub(crate) fn keep_low_bits(value: u64, count: usize) -> u64 {
    value & ((1 << count) - 1)
}

/// Returns at least `WORD_BITS` bits from the bit `position`. Bits past the end are 0.
#[inline(always)]
pub(crate) fn peek_bits(bytes: &[u8], position: usize) -> u64 {
    let offset = position / 8;
    let word = match bytes.get(offset..offset + 8) {
        Some(word) => u64::from_le_bytes(word.try_into().expect("the range has 8 bytes")),
        None => load_last_word(bytes, offset),
    };
    word >> (position % 8)
}

#[cold]
fn load_last_word(bytes: &[u8], offset: usize) -> u64 {
    let rest = bytes.get(offset..).unwrap_or_default();
    rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte))
}

pub(crate) fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
    input.split_off(..length).ok_or(TokenError("a field is truncated"))
}

/// Takes a little-endian integer of `length` bytes, at most 7.
pub(crate) fn take_integer(input: &mut &[u8], length: usize) -> Result<usize> {
    take_bytes(input, length).map(|bytes| peek_bits(bytes, 0) as usize)
}

pub(crate) struct BitReader<'a> {
    pub bytes: &'a [u8],
    pub position: usize,
}

impl BitReader<'_> {
    #[inline(always)]
    pub fn read_bits(&mut self, count: usize) -> usize {
        let value = keep_low_bits(peek_bits(self.bytes, self.position), count);
        self.position += count;
        value as usize
    }
}

/// Reads a Zstandard bit stream, from the bit below its highest 1 down to its first.
pub(crate) struct BackwardReader<'a> {
    pub bytes: &'a [u8],
    /// The number of unread bits.
    pub position: usize,
}

impl<'a> BackwardReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Result<Self> {
        let marker = bytes.last().and_then(|last| last.checked_ilog2());
        let marker = marker.ok_or(TokenError("a bit stream has no end marker"))?;
        Ok(Self { bytes, position: 8 * (bytes.len() - 1) + marker as usize })
    }

    #[inline(always)]
    pub fn read_bits(&mut self, count: usize) -> Result<u64> {
        ensure_valid(count <= self.position, "a bit stream is truncated")?;
        self.position -= count;
        Ok(keep_low_bits(peek_bits(self.bytes, self.position), count))
    }

    pub fn expect_end(&self) -> Result<()> {
        ensure_valid(self.position == 0, "a bit stream has unused bits")
    }
}

/// Writes into a slice. Bits past its end are counted, but dropped.
#[derive(Default)]
pub(crate) struct BitWriter<'a> {
    bytes: &'a mut [u8],
    offset: usize,
    /// The bits of the byte at `offset`, which are also stored there.
    pending: u64,
    pending_count: usize,
}

impl<'a> BitWriter<'a> {
    pub fn new(bytes: &'a mut [u8]) -> Self {
        Self { bytes, ..Self::default() }
    }

    pub fn get_position(&self) -> usize {
        8 * self.offset + self.pending_count
    }

    /// `value` has no bits above the first `count`, and `count` is at most `WORD_BITS`.
    #[inline(always)]
    pub fn write_bits(&mut self, value: u64, count: usize) {
        let (word, count) =
            (self.pending | value << self.pending_count, self.pending_count + count);
        match self.bytes.get_mut(self.offset..self.offset + 8) {
            Some(bytes) => bytes.copy_from_slice(&word.to_le_bytes()),
            None => store_last_word(self.bytes, self.offset, word),
        }
        self.offset += count / 8;
        (self.pending, self.pending_count) = (word >> (count & 56), count % 8);
    }

    /// The position must be a multiple of 8.
    pub fn write_bytes(&mut self, bytes: &[u8]) {
        store_prefix(self.bytes, self.offset, bytes);
        self.offset += bytes.len();
    }

    /// Ends a stream for a `BackwardReader`.
    pub fn write_end_marker(&mut self) {
        self.write_bits(1, 8 - self.pending_count);
    }
}

#[cold]
fn store_last_word(output: &mut [u8], offset: usize, word: u64) {
    store_prefix(output, offset, &word.to_le_bytes());
}

/// Stores as many of `bytes` as fit at `offset`.
fn store_prefix(output: &mut [u8], offset: usize, bytes: &[u8]) {
    let output = output.get_mut(offset..).unwrap_or_default();
    let length = bytes.len().min(output.len());
    output[..length].copy_from_slice(&bytes[..length]);
}
