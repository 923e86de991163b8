//! From the bits of a deflate stream to tokens.

use std::sync::{Arc, LazyLock};

use super::code::{Code, Codeword};
use super::header::{BlockKind, Codes, Header, take_stored_body};
use super::*;
use crate::bits::{BitReader, WORD_BITS, keep_low_bits, peek_bits};
use crate::error::TokenError;

const LITERAL_TABLE_BITS: usize = 11;
const DISTANCE_TABLE_BITS: usize = 9;
/// The distance table follows the literal table.
const DISTANCE_TABLE_START: usize = 1 << LITERAL_TABLE_BITS;
const ENTRY_COUNT: usize = DISTANCE_TABLE_START + (1 << DISTANCE_TABLE_BITS);
/// These turn the next bits, with `DISTANCE_TABLE_START` set in them, into the index of an entry.
const LITERAL_MASK: usize = DISTANCE_TABLE_START - 1;
const DISTANCE_MASK: usize = ENTRY_COUNT - 1;
/// So that a word holds a distance, a length and another distance.
const DISTANCE_BITS_MAX: usize = (WORD_BITS - LITERAL_TABLE_BITS) / 2;
/// One step makes about this many token bytes, in a buffer on the stack.
const STEP_BYTES: usize = 2 << 10;

/// What the next bits start with: a literal, a length, a literal and either of those, or a distance.
/// All are decoded by the same instructions, because which comes next is unpredictable.
/// The entry of a rare symbol takes no bits and gives no bytes.
#[derive(Clone, Copy)]
#[repr(C, align(8))]
struct Entry {
    /// From the highest byte down: three token bytes, and how many of them count. The extra bits are
    /// added to the first two.
    bytes: u32,
    bit_count: u8,
    /// The index of the first of the extra bits of a distance. Otherwise it is `bit_count`.
    extra_start: u8,
    /// Selects the table for the bits that follow.
    next_mask: u16,
}

impl Entry {
    fn new(bytes: &[u8], bit_count: usize, extra_start: usize, next_mask: usize) -> Self {
        let get_byte = |index: usize| bytes.get(index).copied().unwrap_or(0);
        Self {
            bytes: u32::from_be_bytes([get_byte(0), get_byte(1), 0, bytes.len() as u8]),
            bit_count: bit_count as u8,
            extra_start: extra_start as u8,
            next_mask: next_mask as u16,
        }
    }

    fn prepend_literal(self, literal: Self) -> Self {
        Self {
            bytes: literal.bytes + (self.bytes >> 8) + (self.bytes & 0xff),
            bit_count: self.bit_count + literal.bit_count,
            extra_start: self.extra_start + literal.bit_count,
            ..self
        }
    }
}

struct Tables {
    codes: Codes,
    entries: Box<[Entry; ENTRY_COUNT]>,
    /// For each length byte of a token.
    length_bit_counts: [u8; 256],
}

static FIXED_TABLES: LazyLock<Arc<Tables>> = LazyLock::new(|| Tables::new(Codes::create_fixed()));

/// Returns the bits and entries of the common literals and lengths, by their number of bits.
fn list_single_entries(code: &Code) -> [Vec<(usize, Entry)>; LITERAL_TABLE_BITS + 1] {
    let mut lists = [const { Vec::new() }; _];
    let mut push_entry = |bits, bit_count: usize, bytes: &[u8]| {
        if let Some(list) = lists.get_mut(bit_count) {
            let next_mask = if bytes[0] == ESCAPE { DISTANCE_MASK } else { LITERAL_MASK };
            list.push((bits, Entry::new(bytes, bit_count, bit_count, next_mask)));
        }
    };
    code.visit_codewords(|Codeword { symbol, bits, length }| {
        if symbol < END_OF_BLOCK && symbol != usize::from(ESCAPE) {
            push_entry(bits, length, &[symbol as u8]);
        } else if (FIRST_LENGTH_SYMBOL..=LAST_LENGTH_SYMBOL).contains(&symbol) {
            let (first, extra_count) = get_length_range(symbol);
            for extra in 0..(1 << extra_count) - usize::from(symbol == ALIASED_LENGTH_SYMBOL) {
                push_entry(
                    bits | extra << length,
                    length + extra_count,
                    &[ESCAPE, (first + extra) as u8],
                );
            }
        }
    });
    lists
}

impl Tables {
    fn new(codes: Codes) -> Arc<Self> {
        let mut entries = Box::new([Entry::new(&[], 0, 0, DISTANCE_MASK); _]);
        entries[0] = Entry::new(&[], 0, 0, LITERAL_MASK);
        let mut tables = Self { codes, entries, length_bit_counts: [0; _] };
        tables.fill_literal_table();
        tables.fill_distance_table();
        Arc::new(tables)
    }

    /// Doubles the table for each bit, and then adds the entries that have that many bits.
    fn fill_literal_table(&mut self) {
        let singles = list_single_entries(&self.codes.literals);
        for bit_count in 1..=LITERAL_TABLE_BITS {
            self.entries.copy_within(..1 << (bit_count - 1), 1 << (bit_count - 1));
            for &(bits, entry) in &singles[bit_count] {
                self.entries[bits] = entry;
                if let [ESCAPE, length, ..] = entry.bytes.to_be_bytes() {
                    self.length_bit_counts[usize::from(length)] = entry.bit_count;
                }
            }
            for first_count in 1..bit_count {
                for &(second_bits, second) in &singles[bit_count - first_count] {
                    let literals =
                        singles[first_count].iter().filter(|pair| pair.1.bytes as u8 == 1);
                    for &(bits, literal) in literals {
                        self.entries[bits | second_bits << first_count] =
                            second.prepend_literal(literal);
                    }
                }
            }
        }
    }

    fn fill_distance_table(&mut self) {
        self.codes.distances.visit_codewords(|Codeword { symbol, bits, length }| {
            let (first, extra_count) = get_distance_range(symbol);
            if symbol < DISTANCE_SYMBOL_COUNT
                && length <= DISTANCE_TABLE_BITS.min(DISTANCE_BITS_MAX - extra_count)
            {
                let entry = Entry::new(
                    &(first as u16).to_be_bytes(),
                    length + extra_count,
                    length,
                    LITERAL_MASK,
                );
                let slots = self.entries[DISTANCE_TABLE_START + bits..].iter_mut();
                slots.step_by(1 << length).for_each(|slot| *slot = entry);
            }
        });
    }

    /// Decodes until a rare symbol is next, or the last 16 bytes of `bytes` or `output` are reached.
    /// Returns the new bit position and the new length of the output.
    #[inline(never)]
    fn decode_common_symbols(
        &self,
        bytes: &[u8],
        position: usize,
        output: &mut [u8; STEP_BYTES + 4],
        mut length: usize,
    ) -> (usize, usize) {
        // `bits` holds the `bit_count` bits before `offset`, and perhaps some after it.
        let (mut offset, mut bits) = (position.div_ceil(8), peek_bits(bytes, position));
        let mut bit_count = 8 * offset - position;
        let mut mask = LITERAL_MASK;
        while offset + 8 <= bytes.len() && length <= STEP_BYTES - 16 {
            bits |= peek_bits(&bytes[offset..offset + 8], 0) << bit_count;
            (offset, bit_count) = (offset + 7 - bit_count / 8, bit_count | WORD_BITS);
            let mut entry = &self.entries[0];
            for _ in 0..3 {
                entry = &self.entries[(bits as usize | DISTANCE_TABLE_START) & mask];
                let rest = bits >> entry.bit_count;
                let extra = (bits ^ rest << entry.bit_count) >> entry.extra_start;
                let token = entry.bytes + ((extra as u32) << 16);
                output[length % STEP_BYTES..][..4].copy_from_slice(&token.to_be_bytes());
                length += usize::from(token as u8);
                (bits, bit_count) = (rest, bit_count - usize::from(entry.bit_count));
                mask = usize::from(entry.next_mask);
            }
            if entry.bit_count == 0 {
                break;
            }
        }
        if mask == DISTANCE_MASK {
            // Takes back a length without its distance.
            bit_count += usize::from(self.length_bit_counts[usize::from(output[length - 1])]);
            length -= 2;
        }
        (8 * offset - bit_count, length)
    }

    /// Decodes any symbol. Returns its token, padded to four bytes, and the token's length.
    fn decode_symbol(&self, reader: &mut BitReader) -> Result<([u8; 4], usize)> {
        let symbol = match self.codes.literals.read_symbol(reader)? {
            symbol if symbol == usize::from(ESCAPE) => return Ok((ESCAPE_LITERAL_TOKEN, 4)),
            symbol @ ..END_OF_BLOCK => return Ok(([symbol as u8; 4], 1)),
            END_OF_BLOCK => return Ok((END_OF_BLOCK_TOKEN, 4)),
            symbol @ FIRST_LENGTH_SYMBOL..=LAST_LENGTH_SYMBOL => symbol,
            _ => return Err(TokenError("a length symbol is reserved")),
        };
        let (first_length, extra_count) = get_length_range(symbol);
        let length = (first_length + reader.read_bits(extra_count)) as u8;
        let is_alias = symbol == ALIASED_LENGTH_SYMBOL && length == u8::MAX;
        let symbol = self.codes.distances.read_symbol(reader)?;
        ensure_valid(symbol < DISTANCE_SYMBOL_COUNT, "a distance symbol is reserved")?;
        let (first_distance, extra_count) = get_distance_range(symbol);
        let [high, low] = ((first_distance + reader.read_bits(extra_count)) as u16).to_be_bytes();
        Ok(([ESCAPE, length, if is_alias { high | SPECIAL_FLAG } else { high }, low], 4))
    }
}

struct OpenBlock {
    /// In token form.
    header: Vec<u8>,
    is_final: bool,
    tables: Arc<Tables>,
}

impl OpenBlock {
    fn new(Header { is_final, kind }: Header, header: Vec<u8>) -> Result<Self> {
        let tables = match kind {
            BlockKind::Stored => return Err(TokenError("a piece starts inside a stored block")),
            BlockKind::Fixed => FIXED_TABLES.clone(),
            BlockKind::Dynamic(codes) => Tables::new(*codes),
        };
        Ok(Self { header, is_final, tables })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Step {
    InsideStream,
    EndOfStream,
}

impl Step {
    fn after_block(is_final: bool) -> Self {
        if is_final { Self::EndOfStream } else { Self::InsideStream }
    }
}

pub(crate) struct Decoder<'a> {
    bytes: &'a [u8],
    /// The bit after the last token.
    pub position: usize,
    block: Option<OpenBlock>,
    pub dynamic_block_count: BlockCount,
}

impl<'a> Decoder<'a> {
    pub fn new(bytes: &'a [u8], position: usize, open_header: &[u8]) -> Result<Self> {
        let mut decoder = Self { bytes, position, block: None, dynamic_block_count: 0 };
        if !open_header.is_empty() {
            let (header, _) = Header::take_from_tokens(&mut &*open_header)?;
            decoder.block = Some(OpenBlock::new(header, open_header.to_vec())?);
        }
        Ok(decoder)
    }

    /// Returns the header of the current block, or nothing between two blocks.
    pub fn get_open_header(&self) -> &[u8] {
        self.block.as_ref().map_or(&[], |block| &block.header)
    }

    /// Appends a header, a stored block or some symbols, which end at the bit `end` or before it.
    /// After an error, the decoder and `tokens` are unchanged.
    pub fn decode_step(&mut self, end: usize, tokens: &mut Vec<u8>) -> Result<Step> {
        let Some(OpenBlock { tables, is_final, .. }) = &self.block else {
            return self.decode_header(end, tokens);
        };
        let (mut output, mut length, mut is_ended) = ([0; STEP_BYTES + 4], 0, false);
        while length <= STEP_BYTES - 16 && !is_ended {
            let bytes = &self.bytes[..end / 8];
            (self.position, length) =
                tables.decode_common_symbols(bytes, self.position, &mut output, length);
            let mut reader = BitReader { bytes: self.bytes, position: self.position };
            let decoded = tables.decode_symbol(&mut reader).ok().filter(|_| reader.position <= end);
            let Some((token, token_length)) = decoded else { break };
            output[length..length + 4].copy_from_slice(&token);
            (self.position, length) = (reader.position, length + token_length);
            is_ended = token == END_OF_BLOCK_TOKEN;
        }
        ensure_valid(length > 0, "a symbol is invalid or truncated")?;
        tokens.extend_from_slice(&output[..length]);
        let step = Step::after_block(is_ended && *is_final);
        self.block.take_if(|_| is_ended);
        Ok(step)
    }

    fn decode_header(&mut self, end: usize, tokens: &mut Vec<u8>) -> Result<Step> {
        let mut reader = BitReader { bytes: self.bytes, position: self.position };
        let header = Header::read(&mut reader)?;
        let header_end = reader.position;
        ensure_valid(header_end <= end, "a header is truncated")?;
        let read_byte = |position| {
            keep_low_bits(peek_bits(self.bytes, position), (header_end - position).min(8)) as u8
        };
        let header_tokens = Vec::from_iter((self.position..header_end).step_by(8).map(read_byte));
        if let BlockKind::Stored = header.kind {
            let padding = reader.read_bits(header_end.next_multiple_of(8) - header_end) as u8;
            let mut rest = self.bytes.get(reader.position / 8..end / 8).unwrap_or_default();
            let body = take_stored_body(&mut rest)?;
            tokens.extend([header_tokens[0], padding]);
            tokens.extend_from_slice(body);
            self.position = reader.position + 8 * body.len();
            return Ok(Step::after_block(header.is_final));
        }
        tokens.extend_from_slice(&header_tokens);
        self.dynamic_block_count += usize::from(matches!(header.kind, BlockKind::Dynamic(_)));
        (self.block, self.position) = (Some(OpenBlock::new(header, header_tokens)?), header_end);
        Ok(Step::InsideStream)
    }
}
