//! From tokens to the bits of a deflate stream.

#[cfg(target_arch = "x86_64")]
mod avx512;

use std::hint::select_unpredictable;
use std::sync::LazyLock;

use super::code::Codeword;
use super::header::{BlockKind, Codes, Header, take_stored_body};
use super::*;
use crate::bits::{BitWriter, WORD_BITS, keep_low_bits, take_bytes, take_integer};
use crate::piece::EdgeBits;

/// Holds the sum of the counts of a group.
const COUNT_BITS: usize = 12;
const COUNT_MASK: u32 = (1 << COUNT_BITS) - 1;

/// Up to 20 bits, above their count.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Bits(u32);

impl Bits {
    const EMPTY: Self = Self(0);
    /// For a symbol without a codeword. Its count exceeds what one write takes.
    const ABSENT: Self = Self(WORD_BITS as u32 + 1);

    fn new(codeword: Codeword, extra: usize, extra_count: usize) -> Self {
        Self(
            ((codeword.bits | extra << codeword.length) << COUNT_BITS
                | (codeword.length + extra_count)) as u32,
        )
    }

    fn get_value(self) -> u64 {
        u64::from(self.0 >> COUNT_BITS)
    }

    fn get_count(self) -> usize {
        (self.0 & COUNT_MASK) as usize
    }
}

/// The bytes of which one word marks those that equal `ESCAPE`.
const SPAN_BYTES: usize = 64;
/// The token bytes that are translated before their bits are written.
const BATCH_BYTES: usize = 512;
/// The bits of this many token bytes almost always fit into one write.
const GROUP_BYTES: usize = 6;

/// Distances above the first 256 share a symbol in aligned groups of this many.
const DISTANCE_GROUP_LENGTH: usize = 128;

struct Tables {
    literals: [Bits; 256],
    lengths: [Bits; 256],
    /// The codeword, and all extra bits set, of each of the first 256 distances and then of each group.
    distances: [[Bits; 2]; 512],
    aliased_length: Bits,
    end_of_block: Bits,
    #[cfg(target_arch = "x86_64")]
    vectors: Option<avx512::VectorTables>,
}

static FIXED_TABLES: LazyLock<Tables> = LazyLock::new(|| Tables::new(&Codes::create_fixed()));

impl Tables {
    fn new(codes: &Codes) -> Self {
        let absent = Bits::ABSENT;
        let mut tables = Self {
            literals: [absent; _],
            lengths: [absent; _],
            distances: [[absent, Bits::EMPTY]; _],
            aliased_length: absent,
            end_of_block: absent,
            #[cfg(target_arch = "x86_64")]
            vectors: avx512::VectorTables::new(codes),
        };
        codes.literals.visit_codewords(|codeword| tables.add_literal_codeword(codeword));
        codes.distances.visit_codewords(|codeword| tables.add_distance_codeword(codeword));
        tables
    }

    fn add_literal_codeword(&mut self, codeword: Codeword) {
        match codeword.symbol {
            symbol @ ..END_OF_BLOCK => self.literals[symbol] = Bits::new(codeword, 0, 0),
            END_OF_BLOCK => self.end_of_block = Bits::new(codeword, 0, 0),
            symbol @ FIRST_LENGTH_SYMBOL..=LAST_LENGTH_SYMBOL => {
                let (first, extra_count) = get_length_range(symbol);
                for extra in 0..1 << extra_count {
                    let slot = match (symbol, first + extra) {
                        (ALIASED_LENGTH_SYMBOL, 255) => &mut self.aliased_length,
                        (_, length) => &mut self.lengths[length],
                    };
                    *slot = Bits::new(codeword, extra, extra_count);
                }
            }
            _ => {}
        }
    }

    fn add_distance_codeword(&mut self, codeword: Codeword) {
        if codeword.symbol < DISTANCE_SYMBOL_COUNT {
            let (first, extra_count) = get_distance_range(codeword.symbol);
            let (start, step) = if first < 256 { (0, 1) } else { (256, DISTANCE_GROUP_LENGTH) };
            let mask = Bits(((1 << extra_count) - 1) << COUNT_BITS | extra_count as u32);
            self.distances[start + first / step..][..(1 << extra_count) / step]
                .fill([Bits::new(codeword, 0, 0), mask]);
        }
    }

    /// Returns the bits of a token that starts with `ESCAPE`.
    #[inline(always)]
    fn translate_token(&self, token @ [_, length, high, low]: [u8; 4]) -> [Bits; 4] {
        let distance = usize::from(u16::from_be_bytes([high & !SPECIAL_FLAG, low]));
        let group_index = 256 + distance / DISTANCE_GROUP_LENGTH;
        let [codeword, mask] =
            self.distances[select_unpredictable(distance < 256, distance, group_index) % 512];
        let extra = Bits(((distance as u32) << COUNT_BITS | COUNT_MASK) & mask.0);
        let single = match token {
            _ if high < SPECIAL_FLAG => {
                return [self.lengths[usize::from(length)], codeword, extra, Bits::EMPTY];
            }
            [_, u8::MAX, ..] => return [self.aliased_length, codeword, extra, Bits::EMPTY],
            ESCAPE_LITERAL_TOKEN => self.literals[usize::from(ESCAPE)],
            END_OF_BLOCK_TOKEN => self.end_of_block,
            _ => Bits::ABSENT,
        };
        [single, Bits::EMPTY, Bits::EMPTY, Bits::EMPTY]
    }

    /// Stores bits for each byte of the tokens that start in the first `length` bytes of `span`, up
    /// to the end of the block. Returns the length of those tokens, and whether the block has ended.
    ///
    /// Every byte is first taken for a literal, because a branch on its kind is unpredictable.
    #[inline(always)]
    fn translate_span(
        &self,
        span: &[u8; SPAN_BYTES + 3],
        length: usize,
        output: &mut [Bits],
    ) -> (usize, bool) {
        let output = &mut output[..span.len()];
        for (bits, &byte) in output.iter_mut().zip(&span[..SPAN_BYTES]) {
            *bits = self.literals[usize::from(byte)];
        }
        let (mut escapes, mut end) = (mark_escapes(&span[..SPAN_BYTES]), 0);
        while escapes != 0 {
            let start = escapes.trailing_zeros() as usize;
            let token = std::array::from_fn(|index| span[start + index]);
            (escapes, end) = (escapes & !(0b1111 << start), start + 4);
            output[start..end].copy_from_slice(&self.translate_token(token));
            if token == END_OF_BLOCK_TOKEN {
                return (end, true);
            }
        }
        (end.max(length), false)
    }

    /// Encodes as many of the next tokens as vector instructions can. Returns how many token bytes the
    /// portable encoder takes then.
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
    fn encode_vectors(&self, tokens: &mut &[u8], writer: &mut BitWriter) -> usize {
        #[cfg(target_arch = "x86_64")]
        if let Some(vectors) = &self.vectors {
            vectors.encode_common_spans(tokens, writer);
            return 1;
        }
        BATCH_BYTES
    }

    /// Encodes up to the end of the block or of `tokens`.
    fn encode_symbols(&self, tokens: &mut &[u8], writer: &mut BitWriter) -> Result<()> {
        let (mut batch, mut is_ended) = ([Bits::EMPTY; BATCH_BYTES + SPAN_BYTES + 3], false);
        while !is_ended && !tokens.is_empty() {
            let (mut batch_length, length_min) = (0, self.encode_vectors(tokens, writer));
            while !is_ended && !tokens.is_empty() && batch_length < length_min {
                let mut padded = None;
                let span = tokens.first_chunk().unwrap_or_else(|| padded.insert(pad_span(tokens)));
                let length;
                (length, is_ended) = self.translate_span(
                    span,
                    tokens.len().min(SPAN_BYTES),
                    &mut batch[batch_length..],
                );
                batch_length += take_bytes(tokens, length)?.len();
            }
            write_batch(&batch[..batch_length], writer)?;
        }
        Ok(())
    }
}

#[cold]
fn pad_span(tokens: &[u8]) -> [u8; SPAN_BYTES + 3] {
    std::array::from_fn(|index| tokens.get(index).copied().unwrap_or(0))
}

/// Returns a word whose bit `i` says whether byte `i` of `span` equals `ESCAPE`.
#[inline(always)]
fn mark_escapes(span: &[u8]) -> u64 {
    let flags: [u8; SPAN_BYTES] = std::array::from_fn(|index| u8::from(span[index] == ESCAPE));
    // The multiplication gathers the lowest bit of each byte in the highest byte.
    let gather_flags = |flags| u64::from_le_bytes(flags).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    u64::from_le_bytes(std::array::from_fn(|index| gather_flags(flags.as_chunks().0[index]) as u8))
}

#[inline(never)]
fn write_batch(batch: &[Bits], output: &mut BitWriter) -> Result<()> {
    // A local copy stays in registers.
    let ((groups, rest), mut writer) = (batch.as_chunks::<GROUP_BYTES>(), std::mem::take(output));
    for group in groups {
        let (value, sum) = group.iter().rfold((0u64, 0u32), |(value, sum), bits| {
            (value.wrapping_shl(bits.0) | bits.get_value(), sum.wrapping_add(bits.0))
        });
        if Bits(sum).get_count() <= WORD_BITS {
            writer.write_bits(value, Bits(sum).get_count());
        } else {
            write_singly(group, &mut writer)?;
        }
    }
    write_singly(rest, &mut writer)?;
    *output = writer;
    Ok(())
}

#[inline(always)]
fn write_singly(group: &[Bits], writer: &mut BitWriter) -> Result<()> {
    for &bits in group {
        ensure_valid(bits != Bits::ABSENT, "a token is reserved or has no codeword in its block")?;
        writer.write_bits(bits.get_value(), bits.get_count());
    }
    Ok(())
}

fn write_edge_bits(writer: &mut BitWriter, bits: EdgeBits) {
    let count = bits.ilog2() as usize;
    writer.write_bits(keep_low_bits(bits.get().into(), count), count);
}

fn restore_block_body(kind: BlockKind, tokens: &mut &[u8], writer: &mut BitWriter) -> Result<()> {
    match kind {
        BlockKind::Fixed => FIXED_TABLES.encode_symbols(tokens, writer),
        BlockKind::Dynamic(codes) => Tables::new(&codes).encode_symbols(tokens, writer),
        BlockKind::Stored => {
            let (padding, position) = (take_integer(tokens, 1)?, writer.get_position());
            let padding_count = position.next_multiple_of(8) - position;
            ensure_valid(padding >> padding_count == 0, "a stored block has too much padding")?;
            writer.write_bits(padding as u64, padding_count);
            writer.write_bytes(take_stored_body(tokens)?);
            Ok(())
        }
    }
}

pub(crate) fn restore(
    coding: &DeflateCoding,
    mut tokens: &[u8],
    data: &mut [u8],
) -> Result<BlockCount> {
    let (end, mut writer) = (8 * data.len(), BitWriter::new(data));
    write_edge_bits(&mut writer, coding.leading_bits);
    if !coding.open_header.is_empty() {
        let (Header { kind, .. }, _) = Header::take_from_tokens(&mut &coding.open_header[..])?;
        ensure_valid(!matches!(kind, BlockKind::Stored), "a piece starts inside a stored block")?;
        restore_block_body(kind, &mut tokens, &mut writer)?;
    }
    let mut dynamic_block_count = 0;
    while !tokens.is_empty() && writer.get_position() <= end {
        let header_tokens = tokens;
        let (header, bit_count) = Header::take_from_tokens(&mut tokens)?;
        for (position, &byte) in (0..bit_count).step_by(8).zip(header_tokens) {
            writer.write_bits(byte.into(), (bit_count - position).min(8));
        }
        dynamic_block_count += usize::from(matches!(header.kind, BlockKind::Dynamic(_)));
        restore_block_body(header.kind, &mut tokens, &mut writer)?;
    }
    write_edge_bits(&mut writer, coding.trailing_bits);
    ensure_valid(writer.get_position() == end, "the tokens do not have the length of the piece")?;
    Ok(dynamic_block_count)
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::super::code::{CODE_BITS_MAX, Code};
    use super::*;

    /// Returns a complete code for `used_count` of `symbol_count` symbols, by splitting random leaves.
    fn create_code(rng: &mut SmallRng, symbol_count: usize, used_count: usize) -> Code {
        let mut lengths = vec![1, 1];
        while lengths.len() < used_count {
            let index = rng.random_range(..lengths.len());
            if usize::from(lengths[index]) < CODE_BITS_MAX {
                lengths[index] += 1;
                lengths.push(lengths[index]);
            }
        }
        lengths.resize(symbol_count, 0);
        rand::seq::SliceRandom::shuffle(&mut lengths[..], rng);
        Code::new(&lengths).unwrap()
    }

    fn push_token(rng: &mut SmallRng, match_share: f64, tokens: &mut Vec<u8>) {
        let distance = rng.random::<u16>() >> rng.random_range(1..16);
        let ([high, low], byte) = (distance.to_be_bytes(), rng.random());
        match rng.random_range(0..2000) {
            0 => tokens.extend([ESCAPE, byte, high | SPECIAL_FLAG, low]),
            1 => tokens.extend(END_OF_BLOCK_TOKEN),
            2..5 => tokens.extend([ESCAPE, u8::MAX, high | SPECIAL_FLAG, low]),
            5..40 => tokens.extend([ESCAPE, ESCAPE, high, ESCAPE]),
            _ if rng.random_bool(match_share) => tokens.extend([ESCAPE, byte, high, low]),
            _ if byte == ESCAPE => tokens.extend(ESCAPE_LITERAL_TOKEN),
            _ => tokens.push(byte),
        }
    }

    #[test]
    fn vector_and_portable_encoders_give_the_same_bits_and_errors() {
        let (rng, mut success_count) = (&mut SmallRng::seed_from_u64(1), 0);
        for index in 0..3000 {
            let codes = match index % 3 {
                0 => Codes::create_fixed(),
                absent_count => Codes {
                    literals: create_code(rng, 286, 287 - absent_count),
                    distances: create_code(rng, 30, 30),
                },
            };
            let (mut tokens, match_share) = (Vec::new(), rng.random::<f64>().powi(2));
            (0..rng.random_range(0..600)).for_each(|_| push_token(rng, match_share, &mut tokens));
            let encode = |tables: Tables| {
                let (mut rest, mut bytes) = (&tokens[..], vec![0; 2 * tokens.len()]);
                let mut writer = BitWriter::new(&mut bytes);
                tables.encode_symbols(&mut rest, &mut writer).ok()?;
                Some((rest.len(), writer.get_position(), bytes))
            };
            let expected = encode(Tables { vectors: None, ..Tables::new(&codes) });
            assert_eq!(encode(Tables::new(&codes)), expected, "index={index}");
            success_count += usize::from(expected.is_some());
        }
        assert!((1500..2900).contains(&success_count), "success_count={success_count}");
    }
}
