//! The bit stream of a sequences section.
//!
//! ```text
//! tokens   = u24(length of the sequences) u16(last state){3} sequence+
//! sequence = field(offset) field(match length) field(literal length)
//! field    = extra bits, padded to whole bytes, and then the code
//! ```
//!
//! The code is last because the stream is written from the last sequence to the first.

use super::fse::{Distribution, FseEncoder, FseTable, SYMBOL_COUNT_MAX};
use crate::bits::{BackwardReader, BitWriter, keep_low_bits, peek_bits, take_bytes, take_integer};
use crate::error::{Result, TokenError, ensure_valid};
use crate::piece::TableDescriptions;

/// The limits on the length of the token of one sequence.
pub(super) const TOKEN_BYTES_MIN: usize = 3;
const TOKEN_BYTES_MAX: usize = 11;
const LENGTH_BYTES: usize = 3;
const PREFIX_BYTES: usize = LENGTH_BYTES + 3 * 2;

const LITERAL_LENGTH: usize = 0;
const OFFSET: usize = 1;
const MATCH_LENGTH: usize = 2;

pub(super) struct Field {
    accuracy_max: usize,
    code_count: usize,
    /// Pairs of a probability and the number of consecutive codes that have it.
    predefined_runs: &'static [(i16, usize)],
    extra_bit_counts: [u8; SYMBOL_COUNT_MAX],
}

/// The codes from `first_code` have `counts` extra bits, and each later one has one bit more.
const fn list_extra_bit_counts(first_code: usize, counts: &[u8]) -> [u8; SYMBOL_COUNT_MAX] {
    let (mut table, mut code) = ([0; SYMBOL_COUNT_MAX], first_code);
    while code < SYMBOL_COUNT_MAX {
        let index = code - first_code;
        table[code] = if index < counts.len() { counts[index] } else { table[code - 1] + 1 };
        code += 1;
    }
    table
}

pub(super) static FIELDS: [Field; 3] = [
    Field {
        accuracy_max: 9,
        code_count: 36,
        predefined_runs: &[
            (4, 1),
            (3, 1),
            (2, 11),
            (1, 3),
            (2, 9),
            (3, 1),
            (2, 1),
            (1, 5),
            (-1, 4),
        ],
        extra_bit_counts: list_extra_bit_counts(16, &[1, 1, 1, 1, 2, 2, 3, 3, 4, 6]),
    },
    Field {
        accuracy_max: 8,
        code_count: 32,
        predefined_runs: &[(1, 6), (2, 3), (1, 15), (-1, 5)],
        extra_bit_counts: list_extra_bit_counts(0, &[0]),
    },
    Field {
        accuracy_max: 9,
        code_count: 53,
        predefined_runs: &[(1, 1), (4, 1), (3, 1), (2, 6), (1, 37), (-1, 7)],
        extra_bit_counts: list_extra_bit_counts(32, &[1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7]),
    },
];

#[inline(always)]
fn count_extra_bits(field_index: usize, code: u8) -> usize {
    usize::from(FIELDS[field_index].extra_bit_counts[usize::from(code) % SYMBOL_COUNT_MAX] % 32)
}

/// Takes the description of a table in the predefined, RLE or FSE `mode`.
pub(super) fn take_distribution(
    field: &Field,
    mode: usize,
    input: &mut &[u8],
) -> Result<Distribution> {
    let expand_runs = |runs: &[(i16, usize)]| {
        Distribution(runs.iter().flat_map(|run| std::iter::repeat_n(run.0, run.1)).collect())
    };
    match mode {
        0 => Ok(expand_runs(field.predefined_runs)),
        1 => {
            let code = take_integer(input, 1)?;
            ensure_valid(code < field.code_count, "the code of an RLE table is out of range")?;
            Ok(expand_runs(&[(0, code), (1, 1)]))
        }
        2 => Distribution::take(input, field.accuracy_max, field.code_count),
        _ => Err(TokenError("the mode of a table is out of range")),
    }
}

pub(super) struct SequenceTables([FseTable; 3]);

impl SequenceTables {
    pub fn parse(descriptions: &TableDescriptions) -> Result<Self> {
        let parse_table = |index: usize| {
            let mut description = &descriptions[1 + index][..];
            let mode = take_integer(&mut description, 1)?;
            Ok(FseTable::new(&take_distribution(&FIELDS[index], mode, &mut description)?))
        };
        Ok(Self([parse_table(LITERAL_LENGTH)?, parse_table(OFFSET)?, parse_table(MATCH_LENGTH)?]))
    }

    pub fn decode_sequences(&self, bytes: &[u8], count: usize, tokens: &mut Vec<u8>) -> Result<()> {
        let (mut reader, mut states) = (BackwardReader::new(bytes)?, [0; 3]);
        for (state, table) in states.iter_mut().zip(&self.0) {
            *state = reader.read_bits(table.accuracy)? as usize;
        }
        let start = tokens.len();
        tokens.resize(start + PREFIX_BYTES + TOKEN_BYTES_MAX * (count + 1), 0);
        let ((prefix, output), mut length) = (tokens[start..].split_at_mut(PREFIX_BYTES), 0);
        for remaining_count in (0..count).rev() {
            length += self.decode_fields(&mut reader, states, &mut output[length..length + 16])?;
            if remaining_count > 0 {
                self.update_states(&mut reader, &mut states)?;
            }
        }
        prefix[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes()[..LENGTH_BYTES]);
        let states = states.map(|state| (state as u16).to_le_bytes());
        prefix[LENGTH_BYTES..].copy_from_slice(states.as_flattened());
        tokens.truncate(start + PREFIX_BYTES + length);
        reader.expect_end()
    }

    /// Writes the token of one sequence, and returns its length.
    #[inline(always)]
    fn decode_fields(
        &self,
        reader: &mut BackwardReader,
        states: [usize; 3],
        output: &mut [u8],
    ) -> Result<usize> {
        let mut length = 0;
        for index in [OFFSET, MATCH_LENGTH, LITERAL_LENGTH] {
            let code = self.0[index].get_entry(states[index]).symbol;
            let bit_count = count_extra_bits(index, code);
            let extra = reader.read_bits(bit_count)? as u32;
            output[length..length + 4].copy_from_slice(&extra.to_le_bytes());
            length += bit_count.div_ceil(8) + 1;
            output[length - 1] = code;
        }
        Ok(length)
    }

    #[inline(always)]
    fn update_states(&self, reader: &mut BackwardReader, states: &mut [usize; 3]) -> Result<()> {
        let entries = [0, 1, 2].map(|index| self.0[index].get_entry(states[index]));
        let bit_count = entries.iter().map(|entry| usize::from(entry.bit_count)).sum();
        let mut bits = reader.read_bits(bit_count)?;
        for index in [OFFSET, MATCH_LENGTH, LITERAL_LENGTH] {
            let (baseline, bit_count) = (entries[index].baseline, entries[index].bit_count);
            states[index] = usize::from(baseline) + keep_low_bits(bits, bit_count.into()) as usize;
            bits >>= bit_count;
        }
        Ok(())
    }

    pub fn encode_sequences(
        &self,
        tokens: &mut &[u8],
        count: usize,
        output: &mut BitWriter,
    ) -> Result<()> {
        let length = take_integer(tokens, LENGTH_BYTES)?;
        let mut states =
            [take_integer(tokens, 2)?, take_integer(tokens, 2)?, take_integer(tokens, 2)?];
        let encoders = self.0.each_ref().map(FseEncoder::new);
        let mut parser = SequenceParser { tokens: take_bytes(tokens, length)?, end: length };
        // A local copy stays in registers.
        let mut writer = std::mem::take(output);
        let last = parser.take_last_sequence(&encoders)?;
        for ((table, state), field) in self.0.iter().zip(states).zip(&last) {
            let is_valid =
                state >> table.accuracy == 0 && table.get_entry(state).symbol == field.code;
            ensure_valid(is_valid, "a last state does not have the code of the last sequence")?;
        }
        write_extra_bits(&mut writer, &last, (0, 0));
        for _ in 1..count {
            let (fields, mut bits) = (parser.take_last_sequence(&encoders)?, (0, 0));
            for index in [OFFSET, MATCH_LENGTH, LITERAL_LENGTH] {
                let next =
                    encoders[index].reverse_transition(fields[index].code, &mut states[index]);
                bits = concatenate_bits(bits, next);
            }
            write_extra_bits(&mut writer, &fields, bits);
        }
        for index in [MATCH_LENGTH, OFFSET, LITERAL_LENGTH] {
            writer.write_bits(states[index] as u64, self.0[index].accuracy);
        }
        writer.write_end_marker();
        *output = writer;
        ensure_valid(parser.end == 0, "a block has more sequences than its header states")
    }
}

/// A value and its number of bits.
type Bits = (u64, usize);

#[inline(always)]
fn concatenate_bits(low: Bits, high: Bits) -> Bits {
    (low.0 | high.0 << low.1, low.1 + high.1)
}

#[inline(always)]
fn write_extra_bits(writer: &mut BitWriter, fields: &[FieldToken; 3], transitions: Bits) {
    let (bits, count) = concatenate_bits(transitions, fields[LITERAL_LENGTH].extra);
    writer.write_bits(bits, count);
    let (bits, count) = concatenate_bits(fields[MATCH_LENGTH].extra, fields[OFFSET].extra);
    writer.write_bits(bits, count);
}

struct FieldToken {
    code: u8,
    extra: Bits,
}

struct SequenceParser<'a> {
    tokens: &'a [u8],
    end: usize,
}

impl SequenceParser<'_> {
    /// Returns the fields by their index.
    #[inline(always)]
    fn take_last_sequence(&mut self, encoders: &[FseEncoder; 3]) -> Result<[FieldToken; 3]> {
        let literal_length = self.take_last_field(LITERAL_LENGTH, encoders)?;
        let match_length = self.take_last_field(MATCH_LENGTH, encoders)?;
        Ok([literal_length, self.take_last_field(OFFSET, encoders)?, match_length])
    }

    #[inline(always)]
    fn take_last_field(&mut self, index: usize, encoders: &[FseEncoder; 3]) -> Result<FieldToken> {
        let code = self.tokens.get(self.end.wrapping_sub(1));
        let code = *code.ok_or(TokenError("a sequence is truncated"))?;
        ensure_valid(encoders[index].has_symbol(code), "a code has no state in its block")?;
        let bit_count = count_extra_bits(index, code);
        let byte_count = bit_count.div_ceil(8);
        ensure_valid(byte_count < self.end, "a sequence is truncated")?;
        self.end -= byte_count + 1;
        let extra = keep_low_bits(peek_bits(self.tokens, 8 * self.end), 8 * byte_count);
        ensure_valid(extra >> bit_count == 0, "the padding of extra bits is not 0")?;
        Ok(FieldToken { code, extra: (extra, bit_count) })
    }
}
