//! One window of an encoding: the instructions and frames for `WINDOW_BYTES` of the target.
//!
//! ```text
//! window = varint(head length) head crc32 literal_frames difference_frames
//! head   = [instructions] literal_descriptors difference_descriptors
//! ```

use crate::encode::EncodeOptions;
use crate::encoding::Header;
use crate::error::{Result, ensure_valid};
use crate::frame::{Stream, Unit, write_stream};
use crate::instruction::{Extent, Instructions, Match, write_instructions};
use crate::source::{ReadAt, read_range};
use crate::varint::{Parser, write_varint};
use std::borrow::Cow;
use std::ops::Range;

pub(crate) const WINDOW_BYTES: usize = 1 << 20;
/// Above the largest head that valid instructions and descriptors can need.
const HEAD_BYTES_MAX: usize = 8 << 20;
/// The first read of a window, which usually includes the whole head.
const PREFETCH_BYTES: u64 = 1024;
const CHECKSUM_BYTES: usize = 4;
/// Targets above this size use `SMALL_FRAME_BYTES`, because they are read in ranges.
pub(crate) const SINGLE_FRAME_TARGET_BYTES_MAX: u64 = 16 << 20;
const SMALL_FRAME_BYTES: usize = 128 << 10;

/// An empty content has one empty window.
pub(crate) fn count_windows(size: u64) -> usize {
    size.div_ceil(WINDOW_BYTES as u64).max(1) as usize
}

pub(crate) fn get_window_range(size: u64, window_index: usize) -> Range<u64> {
    let start = window_index as u64 * WINDOW_BYTES as u64;
    start..size.min(start + WINDOW_BYTES as u64)
}

/// The plain contents of a window.
pub(crate) struct WindowContents<'a> {
    pub matches: Vec<Match>,
    pub literals: Cow<'a, [u8]>,
    pub differences: Vec<u8>,
}

impl<'a> WindowContents<'a> {
    /// Takes the literals from the bytes of `target` that `matches` does not cover.
    pub fn new(target: &'a [u8], matches: Vec<Match>, differences: Vec<u8>) -> Self {
        if matches.is_empty() {
            return Self { matches, literals: Cow::Borrowed(target), differences };
        }
        let matched_bytes: usize = matches.iter().map(|next| next.length).sum();
        let mut literals = Vec::with_capacity(target.len() - matched_bytes);
        let mut position = 0;
        for next in &matches {
            literals.extend_from_slice(&target[position..next.start]);
            position = next.get_end();
        }
        literals.extend_from_slice(&target[position..]);
        Self { matches, literals: Cow::Owned(literals), differences }
    }

    pub fn serialize(
        &self,
        header: Header,
        index: usize,
        options: &EncodeOptions,
    ) -> EncodedWindow {
        let level = options.compression_level;
        let (mut head, mut body) = (Vec::new(), Vec::new());
        if !header.is_snapshot {
            let window_offset = get_window_range(header.target_size, index).start;
            write_instructions(&self.matches, window_offset, level, &mut head);
        }
        let is_large = header.target_size > SINGLE_FRAME_TARGET_BYTES_MAX;
        let frame_bytes = if is_large { SMALL_FRAME_BYTES } else { WINDOW_BYTES };
        write_stream(
            &self.literals,
            frame_bytes,
            level,
            header.allows_filters(),
            &mut head,
            &mut body,
        );
        write_stream(
            &self.differences,
            frame_bytes,
            level,
            header.allows_filters(),
            &mut head,
            &mut body,
        );
        let copied_bytes = self.matches.iter().map(|next| next.length as u64).sum();
        EncodedWindow { prefix: create_prefix(header, index, &head), body, copied_bytes }
    }
}

fn create_prefix(header: Header, index: usize, head: &[u8]) -> Vec<u8> {
    let mut prefix = Vec::with_capacity(head.len() + 2 * CHECKSUM_BYTES);
    write_varint(&mut prefix, head.len() as u64);
    prefix.extend_from_slice(head);
    prefix.extend_from_slice(&header.compute_checksum(index, head).to_le_bytes());
    prefix
}

/// A serialized window: `prefix` followed by `body`.
pub(crate) struct EncodedWindow {
    pub prefix: Vec<u8>,
    pub body: Vec<u8>,
    pub copied_bytes: u64,
}

impl EncodedWindow {
    /// Returns `stored`, a valid window of a delta without matches, as a window of a snapshot.
    pub fn convert_to_snapshot(stored: &[u8], header: Header, index: usize) -> Result<Self> {
        let mut parser = Parser::new(stored);
        let head_length = parser.read_length(HEAD_BYTES_MAX, "head length")?;
        let mut head = Parser::new(parser.read_bytes(head_length, "head")?);
        head.read_length(0, "match count")?;
        parser.read_u32("checksum")?;
        let prefix = create_prefix(header, index, head.remaining);
        Ok(Self { prefix, body: parser.remaining.to_vec(), copied_bytes: 0 })
    }
}

/// A parsed and validated window head.
pub(crate) struct Window {
    pub instructions: Instructions,
    pub literals: Stream,
    pub differences: Stream,
}

impl Window {
    /// Reads the head of window `index`, which occupies `stored` in `source`.
    pub fn read(
        source: &dyn ReadAt,
        stored: Range<u64>,
        header: Header,
        index: usize,
    ) -> Result<Self> {
        let (window, end) = Self::read_head(source, stored.clone(), header, index)?;
        ensure_valid!(
            end == stored.end,
            "frames of window {index} end at {end}, expected {}",
            stored.end
        );
        Ok(window)
    }

    /// Like `read`, for a window that only starts `stored`. Also returns where its frames end.
    pub fn read_head(
        source: &dyn ReadAt,
        stored: Range<u64>,
        header: Header,
        index: usize,
    ) -> Result<(Self, u64)> {
        let mut bytes =
            read_range(source, stored.start..stored.end.min(stored.start + PREFETCH_BYTES))?;
        let mut parser = Parser::new(&bytes);
        let head_length = parser.read_length(HEAD_BYTES_MAX, "head length")?;
        let head_start = bytes.len() - parser.remaining.len();
        let prefix_length = head_start + head_length + CHECKSUM_BYTES;
        let body = stored.start + prefix_length as u64..stored.end;
        ensure_valid!(body.start <= body.end, "head length {head_length} exceeds window {index}");
        if prefix_length > bytes.len() {
            bytes = read_range(source, stored.start..body.start)?;
        }
        let mut parser = Parser::new(&bytes[head_start..]);
        let head = parser.read_bytes(head_length, "head")?;
        let (actual, expected) =
            (header.compute_checksum(index, head), parser.read_u32("checksum")?);
        ensure_valid!(
            actual == expected,
            "head of window {index} has checksum {actual:08x}, expected {expected:08x}"
        );
        Self::parse_head(head, body.start, header, index)
    }

    fn parse_head(head: &[u8], mut end: u64, header: Header, index: usize) -> Result<(Self, u64)> {
        let range = get_window_range(header.target_size, index);
        let length = (range.end - range.start) as usize;
        let mut parser = Parser::new(head);
        let instructions = if header.is_snapshot {
            Instructions::new_literal(length)
        } else {
            Instructions::parse(&mut parser, range.start, length)?
        };
        let literals = Stream::parse(&mut parser, instructions.literal_bytes, &mut end)?;
        let differences = Stream::parse(&mut parser, instructions.difference_bytes, &mut end)?;
        parser.expect_end("head")?;
        Ok((Self { instructions, literals, differences }, end))
    }

    pub fn get_units(&self) -> impl Iterator<Item = &Unit> {
        self.literals.units.iter().chain(&self.differences.units)
    }

    pub fn get_memory_bytes(&self) -> usize {
        let unit_count = self.literals.units.len() + self.differences.units.len();
        size_of::<Self>()
            + self.instructions.extents.capacity() * size_of::<Extent>()
            + unit_count * size_of::<Unit>()
    }
}
