//! The instructions of one window and their serialization as three columns of varints.

use crate::compression::{compress, decompress};
use crate::error::{Result, ensure_valid};
use crate::varint::{Parser, VARINT_BYTES_MAX, decode_zigzag, encode_zigzag, write_varint};
use std::borrow::Cow;

/// The format's minimum match length, which bounds the instruction count of a window.
pub(crate) const MATCH_BYTES_MIN: usize = 4;
const RECENT_DIAGONAL_COUNT: usize = 4;

/// A range of a window that derives from the base. Bytes outside matches are literals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Match {
    /// Offset in the window.
    pub start: usize,
    pub length: usize,
    pub base_offset: u64,
    /// Whether bytes of the difference stream are added to the base bytes.
    pub has_differences: bool,
}

impl Match {
    pub fn new_copy(start: usize, length: usize, base_offset: u64) -> Self {
        Self { start, length, base_offset, has_differences: false }
    }

    pub fn get_end(&self) -> usize {
        self.start + self.length
    }

    /// Returns the base offset that corresponds to offset 0 of the window.
    pub fn get_diagonal(&self) -> i64 {
        self.base_offset as i64 - self.start as i64
    }

    /// Removes the first `length` bytes and returns them as a match.
    pub fn take_prefix(&mut self, length: usize) -> Self {
        let prefix = Self { length, ..*self };
        self.start += length;
        self.length -= length;
        self.base_offset += length as u64;
        prefix
    }

    /// Appends the differences of an add. `base` starts at the match, and `window` at its offset 0.
    pub fn append_differences(&self, window: &[u8], base: &[u8], differences: &mut Vec<u8>) {
        if self.has_differences {
            let pairs = window[self.start..self.get_end()].iter().zip(base);
            differences.extend(pairs.map(|(target, base)| target.wrapping_sub(*base)));
        }
    }
}

/// Appends `next` to sorted, disjoint `matches`, merging it with a match that it continues.
pub(crate) fn push_match(matches: &mut Vec<Match>, next: Match) {
    match matches.last_mut() {
        Some(last)
            if last.get_end() == next.start
                && last.get_diagonal() == next.get_diagonal()
                && last.has_differences == next.has_differences =>
        {
            last.length += next.length;
        }
        _ => matches.push(next),
    }
}

/// The state that the address of a match is coded against.
pub(crate) struct AddressState {
    /// Most recently used first.
    pub diagonals: [i64; RECENT_DIAGONAL_COUNT],
    base_end: i64,
}

impl AddressState {
    pub fn new(window_offset: u64) -> Self {
        let offset = window_offset as i64;
        Self { diagonals: [offset; RECENT_DIAGONAL_COUNT], base_end: offset }
    }

    pub fn encode_address(&self, next: &Match) -> u64 {
        match self.diagonals.iter().position(|&diagonal| diagonal == next.get_diagonal()) {
            Some(index) => index as u64,
            None => {
                RECENT_DIAGONAL_COUNT as u64
                    + encode_zigzag(next.base_offset as i64 - self.base_end)
            }
        }
    }

    fn decode_address(&self, code: u64, start: usize) -> i64 {
        match code.checked_sub(RECENT_DIAGONAL_COUNT as u64) {
            Some(distance) => self.base_end + decode_zigzag(distance),
            None => self.diagonals[code as usize] + start as i64,
        }
    }

    pub fn record_match(&mut self, next: &Match) {
        let mut displaced = next.get_diagonal();
        for diagonal in &mut self.diagonals {
            displaced = std::mem::replace(diagonal, displaced);
            if displaced == next.get_diagonal() {
                break;
            }
        }
        self.base_end = (next.base_offset + next.length as u64) as i64;
    }
}

pub(crate) fn write_instructions(
    matches: &[Match],
    window_offset: u64,
    level: i32,
    output: &mut Vec<u8>,
) {
    write_varint(output, matches.len() as u64);
    if matches.is_empty() {
        return;
    }
    let mut columns = [(); 3].map(|()| Vec::with_capacity(2 * matches.len()));
    let mut state = AddressState::new(window_offset);
    let mut position = 0;
    for next in matches {
        let length_code = (next.length - MATCH_BYTES_MIN) << 1 | usize::from(next.has_differences);
        write_varint(&mut columns[0], (next.start - position) as u64);
        write_varint(&mut columns[1], length_code as u64);
        write_varint(&mut columns[2], state.encode_address(next));
        state.record_match(next);
        position = next.get_end();
    }
    columns.iter().for_each(|column| write_column(column, level, output));
}

fn write_column(column: &[u8], level: i32, output: &mut Vec<u8>) {
    /// Shorter columns rarely compress, and an attempt costs several microseconds.
    const COMPRESSED_COLUMN_BYTES_MIN: usize = 128;
    let mut stored = Vec::new();
    let is_compressed = column.len() >= COMPRESSED_COLUMN_BYTES_MIN
        && compress(column, level, &mut stored).is_some();
    write_varint(output, (column.len() as u64) << 1 | u64::from(is_compressed));
    if is_compressed {
        write_varint(output, stored.len() as u64);
    }
    output.extend_from_slice(if is_compressed { &stored } else { column });
}

fn read_column<'a>(parser: &mut Parser<'a>, match_count: usize) -> Result<Cow<'a, [u8]>> {
    let code = parser.read_length(2 * match_count * VARINT_BYTES_MAX, "column length code")?;
    let length = code >> 1;
    if code & 1 == 0 {
        return parser.read_bytes(length, "column").map(Cow::Borrowed);
    }
    let stored_length = parser.read_length(length, "stored column length")?;
    let mut column = vec![0; length];
    decompress(parser.read_bytes(stored_length, "column")?, &mut column)?;
    Ok(Cow::Owned(column))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ExtentKind {
    Literal,
    Copy,
    /// A copy to which bytes of the difference stream are added.
    Add,
}

/// A decoded instruction. It starts where the previous extent ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Extent {
    pub end: u32,
    /// Offset in the literal or difference stream.
    pub stream_offset: u32,
    /// The base offset in two parts, which keeps an extent at 16 bytes.
    base_offset_low: u32,
    base_offset_high: u16,
    pub kind: ExtentKind,
}

impl Extent {
    fn new(kind: ExtentKind, end: usize, stream_offset: usize, base_offset: u64) -> Self {
        Self {
            end: end as u32,
            stream_offset: stream_offset as u32,
            base_offset_low: base_offset as u32,
            base_offset_high: (base_offset >> 32) as u16,
            kind,
        }
    }

    pub fn get_base_offset(&self) -> u64 {
        u64::from(self.base_offset_high) << 32 | u64::from(self.base_offset_low)
    }
}

/// The extents that cover a window, and what they require of the streams and the base.
#[derive(Default)]
pub(crate) struct Instructions {
    pub extents: Vec<Extent>,
    pub literal_bytes: usize,
    pub difference_bytes: usize,
    pub min_base_size: u64,
}

impl Instructions {
    /// Returns the instructions of a window without matches.
    pub fn new_literal(window_length: usize) -> Self {
        let mut instructions = Self::default();
        instructions.push_literal(window_length, window_length);
        instructions
    }

    pub fn parse(parser: &mut Parser, window_offset: u64, window_length: usize) -> Result<Self> {
        let match_count = parser.read_length(window_length / MATCH_BYTES_MIN, "match count")?;
        if match_count == 0 {
            return Ok(Self::new_literal(window_length));
        }
        let mut read_next_column = || read_column(parser, match_count);
        let columns = [read_next_column()?, read_next_column()?, read_next_column()?];
        let mut columns = columns.each_ref().map(|column| Parser::new(column));
        let mut instructions =
            Self { extents: Vec::with_capacity(2 * match_count + 1), ..Self::default() };
        let mut state = AddressState::new(window_offset);
        let mut position = 0;
        for _ in 0..match_count {
            let next = parse_match(&mut columns, &state, position, window_length)?;
            instructions.push_literal(next.start, next.start - position);
            instructions.push_match(&next);
            state.record_match(&next);
            position = next.get_end();
        }
        instructions.push_literal(window_length, window_length - position);
        columns.iter().try_for_each(|column| column.expect_end("column"))?;
        Ok(instructions)
    }

    fn push_literal(&mut self, end: usize, length: usize) {
        if length > 0 {
            self.extents.push(Extent::new(ExtentKind::Literal, end, self.literal_bytes, 0));
            self.literal_bytes += length;
        }
    }

    fn push_match(&mut self, next: &Match) {
        let kind = if next.has_differences { ExtentKind::Add } else { ExtentKind::Copy };
        self.extents.push(Extent::new(
            kind,
            next.get_end(),
            self.difference_bytes,
            next.base_offset,
        ));
        self.difference_bytes += if next.has_differences { next.length } else { 0 };
        self.min_base_size = self.min_base_size.max(next.base_offset + next.length as u64);
    }
}

#[inline(always)]
fn parse_match(
    [literal_lengths, match_lengths, addresses]: &mut [Parser; 3],
    state: &AddressState,
    position: usize,
    window_length: usize,
) -> Result<Match> {
    let start = position + literal_lengths.read_length(window_length, "literal length")?;
    let length_code = match_lengths.read_length(2 * window_length, "match length code")?;
    let length = (length_code >> 1) + MATCH_BYTES_MIN;
    let end = start + length;
    ensure_valid!(end <= window_length, "match ends at {end} in a window of {window_length} bytes");
    let base_offset = state.decode_address(addresses.read_varint("address")?, start) as u64;
    ensure_valid!(
        base_offset <= crate::encoding::CONTENT_BYTES_MAX,
        "base offset {} is out of range",
        base_offset as i64
    );
    Ok(Match { start, length, base_offset, has_differences: length_code & 1 == 1 })
}
