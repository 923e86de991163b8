//! A layout: the pieces of a content, which define its token form.
//!
//! ```text
//! layout = varint(size) piece*
//! piece  = varint(gap + 1) varint(length) varint(token length) coding
//! ```

use crate::encoding::CONTENT_BYTES_MAX;
use crate::error::{DeltaError, Result, ensure_valid};
use crate::varint::{Parser, write_varint};
use deltastore_transcode::{Coding, DeflateCoding, EdgeBits, Piece, SeparatorRun};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

pub(super) const LAYOUT_BYTES_MAX: usize = 4 << 20;
/// A layout has at most this many pieces, plus one for each `BYTES_PER_PIECE_MIN` of its content.
/// So its memory follows the content's size, by which jobs are admitted. A scan finds at most half.
const PIECE_COUNT_ALLOWANCE: u64 = 64;
const BYTES_PER_PIECE_MIN: u64 = 32;
/// A layout has at most this length, plus `LAYOUT_SIZE_FACTOR` times the size of its content.
const LAYOUT_ALLOWANCE_BYTES: u64 = 256 << 10;
const LAYOUT_SIZE_FACTOR: u64 = 16;
/// In place of the leading bits of a deflate piece, which are never 0.
const ZSTANDARD_MARKER: u8 = 0;

/// The content or its token form.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Space {
    Bytes,
    Tokens,
}

impl Space {
    pub fn get_other(self) -> Self {
        match self {
            Self::Bytes => Self::Tokens,
            Self::Tokens => Self::Bytes,
        }
    }
}

pub(crate) struct Entry {
    /// Its range in each `Space`.
    ranges: [Range<u64>; 2],
    /// The range of its coding in the layout.
    coding: Range<u32>,
    /// The values of its first and last byte, if it shares that byte with its neighbor.
    pub shared_bytes: [Option<u8>; 2],
}

impl Entry {
    pub fn get_range(&self, space: Space) -> Range<u64> {
        self.ranges[space as usize].clone()
    }

    pub fn get_length(&self, space: Space) -> usize {
        let range = &self.ranges[space as usize];
        (range.end - range.start) as usize
    }
}

/// Where an offset of one space is.
pub(crate) enum Location {
    /// `offset` is the same position in the other space.
    Gap { offset: u64 },
    /// `offset` counts from the start of the piece.
    Piece { index: usize, offset: u64 },
}

/// A parsed layout.
pub(crate) struct PieceTable {
    pub entries: Vec<Entry>,
    pub token_size: u64,
}

impl PieceTable {
    /// Returns the location of `offset`, and the length from there to the end of its gap or piece.
    /// A shared byte belongs to the first of its pieces. `hint` is the result of the last search.
    #[inline]
    pub fn locate_offset(&self, space: Space, offset: u64, hint: &mut usize) -> (Location, u64) {
        let is_before = |entry: &Entry| entry.ranges[space as usize].end <= offset;
        let (before, after) = self.entries.split_at(*hint);
        if !before.last().is_none_or(is_before) || after.first().is_some_and(is_before) {
            *hint = self.entries.partition_point(is_before);
        }
        let next = self.entries.get(*hint).map_or(u64::MAX..u64::MAX, |next| next.get_range(space));
        if offset >= next.start {
            return (
                Location::Piece { index: *hint, offset: offset - next.start },
                next.end - offset,
            );
        }
        let other_offset = self.entries[..*hint].last().map_or(offset, |previous| {
            offset - previous.get_range(space).end + previous.get_range(space.get_other()).end
        });
        (Location::Gap { offset: other_offset }, next.start - offset)
    }

    /// Returns the offset in the other space of a range that is inside one gap.
    pub fn map_gap_range(&self, space: Space, offset: u64, length: u64) -> Option<u64> {
        match self.locate_offset(space, offset, &mut 0) {
            (Location::Gap { offset }, available) if available >= length => Some(offset),
            _ => None,
        }
    }

    pub fn list_byte_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.entries.iter().map(|entry| entry.get_range(Space::Bytes))
    }

    pub fn count_stream_bytes(&self) -> u64 {
        self.entries.iter().map(|entry| entry.get_length(Space::Bytes) as u64).sum()
    }
}

/// A serialized layout, which is parsed when it is first needed.
pub(crate) struct Layout {
    pub bytes: Vec<u8>,
    /// The size of the content.
    pub size: u64,
    table: OnceLock<PieceTable>,
}

impl Layout {
    pub fn new(bytes: Vec<u8>) -> Result<Self> {
        let size = Parser::new(&bytes).read_varint("layout size")?;
        ensure_valid!(
            size <= CONTENT_BYTES_MAX && bytes.len() <= compute_layout_bytes_max(size),
            "layout size {size} or the length of the layout exceeds its limit"
        );
        Ok(Self { bytes, size, table: OnceLock::new() })
    }

    pub fn load_table(&self) -> Result<&PieceTable> {
        match self.table.get() {
            Some(table) => Ok(table),
            None => self.parse_table().map(|table| self.table.get_or_init(|| table)),
        }
    }

    fn parse_table(&self) -> Result<PieceTable> {
        let mut parser = Parser::new(&self.bytes);
        let size = parser.read_varint("layout size")?;
        let (mut entries, mut end, mut token_end) = (Vec::<Entry>::new(), 0, 0);
        let (count_max, mut trailing_bits) = (compute_piece_count_max(size), None);
        while !parser.remaining.is_empty() {
            ensure_valid!(
                entries.len() < count_max,
                "a layout of size {size} has more than {count_max} pieces"
            );
            let (piece, token_length, coding_length) = parse_piece(&mut parser, end, size)?;
            let mut shared_byte = None;
            if piece.offset < end {
                shared_byte = compute_shared_byte(trailing_bits, &piece);
                let offset = piece.offset;
                ensure_valid!(
                    shared_byte.is_some(),
                    "the piece at offset {offset} overlaps another"
                );
                entries.last_mut().expect("a piece ends at `end`").shared_bytes[1] = shared_byte;
            }
            let token_start = token_end + piece.offset.saturating_sub(end);
            (end, token_end) = (piece.get_end(), token_start + token_length as u64);
            let coding_end = (self.bytes.len() - parser.remaining.len()) as u32;
            entries.push(Entry {
                ranges: [piece.offset..end, token_start..token_end],
                coding: coding_end - coding_length as u32..coding_end,
                shared_bytes: [shared_byte, None],
            });
            trailing_bits = get_trailing_bits(&piece);
        }
        Ok(PieceTable { entries, token_size: token_end + size - end })
    }

    fn get_coding_bytes(&self, entry: &Entry) -> &[u8] {
        &self.bytes[entry.coding.start as usize..entry.coding.end as usize]
    }

    pub fn get_piece(&self, entry: &Entry) -> Piece {
        let coding = parse_coding(&mut Parser::new(self.get_coding_bytes(entry)));
        let (offset, length) =
            (entry.get_range(Space::Bytes).start, entry.get_length(Space::Bytes));
        Piece { offset, length, coding: coding.expect("the table was parsed from these bytes") }
    }

    /// Returns a hash of everything that determines the tokens of a piece with these `bytes`.
    pub fn compute_digest(&self, entry: &Entry, bytes: &[u8]) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher
            .update(blake3::hash(bytes).as_bytes())
            .update(&entry.get_length(Space::Tokens).to_le_bytes());
        hasher.update(self.get_coding_bytes(entry)).finalize().into()
    }

    /// Returns the piece at `offset` that converts in the same way as `entry` of `other`.
    pub fn find_equal_piece(
        &self,
        offset: u64,
        other: &Self,
        entry: &Entry,
    ) -> Result<Option<&Entry>> {
        let entries = &self.load_table()?.entries;
        let index =
            entries.binary_search_by_key(&offset, |next| next.get_range(Space::Bytes).start);
        Ok(index.ok().map(|index| &entries[index]).filter(|found| {
            found.get_length(Space::Bytes) == entry.get_length(Space::Bytes)
                && found.get_length(Space::Tokens) == entry.get_length(Space::Tokens)
                && self.get_coding_bytes(found) == other.get_coding_bytes(entry)
        }))
    }
}

fn compute_piece_count_max(size: u64) -> usize {
    (PIECE_COUNT_ALLOWANCE + size / BYTES_PER_PIECE_MIN) as usize
}

fn compute_layout_bytes_max(size: u64) -> usize {
    (LAYOUT_ALLOWANCE_BYTES + LAYOUT_SIZE_FACTOR * size).min(LAYOUT_BYTES_MAX as u64) as usize
}

fn get_trailing_bits(piece: &Piece) -> Option<EdgeBits> {
    match &piece.coding {
        Coding::Deflate(coding) => Some(coding.trailing_bits),
        Coding::Zstandard(_) => None,
    }
}

/// Returns the byte with which a piece with `trailing_bits` ends and `next` starts, if they can.
fn compute_shared_byte(trailing_bits: Option<EdgeBits>, next: &Piece) -> Option<u8> {
    let (Some(high), Coding::Deflate(DeflateCoding { leading_bits: low, .. })) =
        (trailing_bits, &next.coding)
    else {
        return None;
    };
    (low.ilog2() + high.ilog2() >= 8)
        .then(|| high.get() << (8 - high.ilog2()) | low.get() ^ 1 << low.ilog2())
}

/// Returns the piece after `previous_end`, and the lengths of its tokens and of its coding.
fn parse_piece(parser: &mut Parser, previous_end: u64, size: u64) -> Result<(Piece, usize, usize)> {
    let offset = (previous_end + parser.read_varint("gap")?).wrapping_sub(1);
    let length = parser.read_length(Piece::LENGTH_MAX, "piece length")?;
    ensure_valid!(
        length >= Piece::LENGTH_MIN && offset.saturating_add(length as u64) <= size,
        "a piece of {length} bytes at offset {offset} is too short or exceeds size {size}"
    );
    let token_length = parser.read_varint("token length")?;
    let remaining_bytes = parser.remaining.len();
    let piece = Piece { offset, length, coding: parse_coding(parser)? };
    ensure_valid!(
        (1..=piece.get_token_bytes_max() as u64).contains(&token_length),
        "token length {token_length} is out of range for a piece of {length} bytes"
    );
    Ok((piece, token_length as usize, remaining_bytes - parser.remaining.len()))
}

fn parse_coding(parser: &mut Parser) -> Result<Coding> {
    let Some(leading_bits) = EdgeBits::new(parser.read_array::<1>("coding")?[0]) else {
        let mut read = || read_field(parser, "table description").map(<[u8]>::to_vec);
        return Ok(Coding::Zstandard(Box::new([read()?, read()?, read()?, read()?])));
    };
    let trailing_bits = EdgeBits::new(parser.read_array::<1>("trailing bits")?[0]);
    let trailing_bits = trailing_bits.ok_or_else(|| DeltaError::corrupt("trailing bits are 0"))?;
    let (open_header, mut separators) = (read_field(parser, "open header")?.to_vec(), Vec::new());
    while let count @ 1.. = parser.read_length(Piece::LENGTH_MAX, "separator count")? {
        let data_bytes = parser.read_length(Piece::LENGTH_MAX, "separator distance")?;
        separators.push(SeparatorRun { data_bytes, count });
    }
    Ok(Coding::Deflate(DeflateCoding { leading_bits, trailing_bits, open_header, separators }))
}

pub(super) fn read_field<'a>(parser: &mut Parser<'a>, name: &str) -> Result<&'a [u8]> {
    let length = parser.read_length(LAYOUT_BYTES_MAX, name)?;
    parser.read_bytes(length, name)
}

pub(super) fn write_field(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

pub(crate) struct LayoutWriter {
    bytes: Vec<u8>,
    /// The end of the last piece, and its trailing bits.
    end: u64,
    trailing_bits: Option<EdgeBits>,
    free_piece_count: usize,
    length_max: usize,
}

impl LayoutWriter {
    pub fn new(size: u64) -> Self {
        let mut bytes = Vec::new();
        write_varint(&mut bytes, size);
        Self {
            bytes,
            end: 0,
            trailing_bits: None,
            free_piece_count: compute_piece_count_max(size),
            length_max: compute_layout_bytes_max(size),
        }
    }

    /// Returns false, and leaves `piece` out, if it overlaps the last one or the layout is full.
    pub fn push_piece(&mut self, piece: &Piece, token_length: usize) -> bool {
        let shares_byte = compute_shared_byte(self.trailing_bits, piece).is_some();
        if piece.offset + u64::from(shares_byte) < self.end || self.free_piece_count == 0 {
            return false;
        }
        let start = self.bytes.len();
        for value in [piece.offset + 1 - self.end, piece.length as u64, token_length as u64] {
            write_varint(&mut self.bytes, value);
        }
        write_coding(&mut self.bytes, &piece.coding);
        if self.bytes.len() > self.length_max {
            self.bytes.truncate(start);
            return false;
        }
        (self.end, self.trailing_bits) = (piece.get_end(), get_trailing_bits(piece));
        self.free_piece_count -= 1;
        true
    }

    pub fn finish(self) -> Result<Arc<Layout>> {
        Layout::new(self.bytes).map(Arc::new)
    }
}

fn write_coding(output: &mut Vec<u8>, coding: &Coding) {
    match coding {
        Coding::Zstandard(descriptions) => {
            output.push(ZSTANDARD_MARKER);
            descriptions.iter().for_each(|description| write_field(output, description));
        }
        Coding::Deflate(DeflateCoding { leading_bits, trailing_bits, open_header, separators }) => {
            output.extend([leading_bits.get(), trailing_bits.get()]);
            write_field(output, open_header);
            for run in separators {
                write_varint(output, run.count as u64);
                write_varint(output, run.data_bytes as u64);
            }
            output.push(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A job's memory is estimated from the size of its content.
    #[test]
    fn length_of_a_layout_is_limited_by_the_size() {
        let layout = Layout::new(vec![1; LAYOUT_BYTES_MAX]);
        assert!(layout.is_err(), "a layout of LAYOUT_BYTES_MAX is accepted for size=1");
    }

    #[test]
    fn the_number_of_pieces_is_limited_by_the_size() {
        let parse_layout = |piece_count: u64| {
            let mut writer = LayoutWriter { free_piece_count: 200, ..LayoutWriter::new(3200) };
            for offset in (0..piece_count).map(|index| 2 * index) {
                let coding = Coding::Zstandard(Box::default());
                writer.push_piece(&Piece { offset, length: 2, coding }, 2);
            }
            writer.finish()?.load_table().map(drop)
        };
        assert!(parse_layout(164).is_ok());
        assert!(parse_layout(165).is_err());
    }
}
