//! Block headers.

use super::END_OF_BLOCK;
use super::code::{CODE_BITS_MAX, Code, SYMBOL_COUNT_MAX};
use super::{FIRST_LENGTH_SYMBOL, LAST_LENGTH_SYMBOL};
use crate::bits::{BitReader, keep_low_bits, peek_bits, take_bytes};
use crate::error::{Result, TokenError, ensure_valid};

const CODE_LENGTH_ORDER: [usize; 19] =
    [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
const DISTANCE_CODE_COUNT_MAX: usize = 32;
const DYNAMIC_TYPE: usize = 2;

pub(super) struct Codes {
    /// For literals, lengths and the end of the block.
    pub literals: Code,
    pub distances: Code,
}

impl Codes {
    pub fn create_fixed() -> Self {
        let lengths = [&[8; 144][..], &[9; 112], &[7; 24], &[8; 8]].concat();
        Self::new(&lengths, &[5; DISTANCE_CODE_COUNT_MAX]).expect("the fixed codes are complete")
    }

    fn new(literal_lengths: &[u8], distance_lengths: &[u8]) -> Result<Self> {
        ensure_valid(literal_lengths[END_OF_BLOCK] > 0, "the end of the block has no codeword")?;
        Ok(Self { distances: Code::new(distance_lengths)?, literals: Code::new(literal_lengths)? })
    }

    fn read(reader: &mut BitReader) -> Result<Self> {
        let literal_count = reader.read_bits(5) + FIRST_LENGTH_SYMBOL;
        ensure_valid(literal_count <= LAST_LENGTH_SYMBOL + 1, "HLIT exceeds 29")?;
        let total_count = literal_count + reader.read_bits(5) + 1;
        let mut header_lengths = [0; CODE_LENGTH_ORDER.len()];
        for &symbol in &CODE_LENGTH_ORDER[..reader.read_bits(4) + 4] {
            header_lengths[symbol] = reader.read_bits(3) as u8;
        }
        let code = Code::new(&header_lengths)?;
        let (mut lengths, mut index) = ([0; SYMBOL_COUNT_MAX + DISTANCE_CODE_COUNT_MAX], 0);
        let mut used_space = 0;
        while index < total_count {
            let (length, count) = match code.read_symbol(reader)? {
                16 if index == 0 => {
                    return Err(TokenError("the first code length is a repetition"));
                }
                16 => (lengths[index - 1], 3 + reader.read_bits(2)),
                17 => (0, 3 + reader.read_bits(3)),
                18 => (0, 11 + reader.read_bits(7)),
                length => (length as u8, 1),
            };
            ensure_valid(index + count <= total_count, "a header has too many code lengths")?;
            // Most false headers exceed the space of both codes within a few lengths.
            used_space +=
                if length == 0 { 0 } else { count << (CODE_BITS_MAX - usize::from(length)) };
            ensure_valid(used_space <= 2 << CODE_BITS_MAX, "a Huffman code is not complete")?;
            lengths[index..index + count].fill(length);
            index += count;
        }
        Self::new(&lengths[..literal_count], &lengths[literal_count..total_count])
    }
}

pub(super) enum BlockKind {
    Stored,
    Fixed,
    Dynamic(Box<Codes>),
}

pub(super) struct Header {
    pub is_final: bool,
    pub kind: BlockKind,
}

impl Header {
    /// The header of a stored block ends before its padding.
    pub fn read(reader: &mut BitReader) -> Result<Self> {
        let is_final = reader.read_bits(1) == 1;
        let kind = match reader.read_bits(2) {
            0 => BlockKind::Stored,
            1 => BlockKind::Fixed,
            DYNAMIC_TYPE => BlockKind::Dynamic(Box::new(Codes::read(reader)?)),
            _ => return Err(TokenError("the block type is reserved")),
        };
        Ok(Self { is_final, kind })
    }

    /// Takes a header in token form, and also returns its number of bits.
    pub fn take_from_tokens(tokens: &mut &[u8]) -> Result<(Self, usize)> {
        let mut reader = BitReader { bytes: tokens, position: 0 };
        let (header, bit_count) = (Self::read(&mut reader)?, reader.position);
        let padding = reader.read_bits(bit_count.next_multiple_of(8) - bit_count);
        ensure_valid(padding == 0, "the padding of a header is not 0")?;
        take_bytes(tokens, bit_count.div_ceil(8))?;
        Ok((header, bit_count))
    }
}

/// Takes LEN, NLEN and the data of a stored block.
pub(super) fn take_stored_body<'a>(input: &mut &'a [u8]) -> Result<&'a [u8]> {
    let fields = peek_bits(input, 0);
    ensure_valid(fields as u16 == !(fields >> 16) as u16, "NLEN is not the complement of LEN")?;
    take_bytes(input, 4 + usize::from(fields as u16))
}

pub(crate) fn is_dynamic_block(bytes: &[u8], position: usize) -> bool {
    peek_bits(bytes, position) as usize >> 1 & 3 == DYNAMIC_TYPE
}

#[inline(always)]
pub(crate) fn is_dynamic_header(bytes: &[u8], position: usize) -> bool {
    is_dynamic_block(bytes, position) && has_valid_codes(bytes, position)
}

#[inline(always)]
fn has_valid_codes(bytes: &[u8], position: usize) -> bool {
    has_complete_length_code(bytes, position)
        && Header::read(&mut BitReader { bytes, position }).is_ok()
}

/// Returns the first bit position in the bytes `range` at which a valid header of a dynamic block
/// starts. Other bits are such a header about once in 100 MB.
pub(crate) fn find_dynamic_header(bytes: &[u8], range: std::ops::Range<usize>) -> Option<usize> {
    const STEP_BITS: usize = 48;
    for start in (8 * range.start..8 * range.end).step_by(STEP_BITS) {
        let bits = peek_bits(bytes, start);
        let mut candidates = keep_low_bits(!bits >> 1 & bits >> 2, STEP_BITS);
        while candidates != 0 {
            let position = start + candidates.trailing_zeros() as usize;
            if has_valid_codes(bytes, position) {
                return Some(position).filter(|position| position / 8 < range.end);
            }
            candidates &= candidates - 1;
        }
    }
    None
}

/// The share of the code space, of 128, that four code lengths of 3 bits take.
static CODE_SPACES: [u16; 1 << 12] = {
    let (mut spaces, mut index) = ([0; 1 << 12], 1);
    while index < spaces.len() {
        spaces[index] = spaces[index >> 3] + (128 >> (index & 7)) % 128;
        index += 1;
    }
    spaces
};

#[inline(always)]
fn has_complete_length_code(bytes: &[u8], position: usize) -> bool {
    let count = (peek_bits(bytes, position + 13) & 15) as usize + 4;
    let lengths = keep_low_bits(peek_bits(bytes, position + 17), 3 * count);
    let get_space = |index| CODE_SPACES[(lengths >> (12 * index)) as usize % CODE_SPACES.len()];
    (0..5).map(get_space).sum::<u16>() == 128
}
