//! The Huffman streams of a literals section.

use super::fse::{Distribution, FseTable};
use super::header::HuffmanStream;
use crate::bits::{BackwardReader, BitWriter, WORD_BITS, peek_bits, take_bytes, take_integer};
use crate::error::{Result, ensure_valid};

const CODE_BITS_MAX: usize = 11;
const WEIGHT_ACCURACY_MAX: usize = 6;
/// The codewords that one word holds.
const GROUP_LENGTH: usize = WORD_BITS / CODE_BITS_MAX;

/// The length is 0 for a literal without a codeword.
#[derive(Clone, Copy, Default)]
struct Codeword {
    value: u16,
    length: u8,
}

/// The literal, and the length of its codeword, for each value of the next `CODE_BITS_MAX` bits.
type DecodingTable = [(u8, u8); 1 << CODE_BITS_MAX];

pub(super) struct HuffmanCode([Codeword; 256]);

/// Returns the weights of all literals but the last.
fn parse_weights(mut description: &[u8]) -> Result<Vec<u8>> {
    let first = take_integer(&mut description, 1)?;
    if first >= 128 {
        let weights = description.iter().flat_map(|byte| [byte >> 4, byte & 15]);
        return Ok(weights.take(first - 127).collect());
    }
    let distribution =
        Distribution::take(&mut description, WEIGHT_ACCURACY_MAX, CODE_BITS_MAX + 1)?;
    let (table, mut reader) = (FseTable::new(&distribution), BackwardReader::new(description)?);
    let mut states = [reader.read_bits(table.accuracy)?, reader.read_bits(table.accuracy)?];
    let mut weights = Vec::new();
    loop {
        let [entry, other] = states.map(|state| table.get_entry(state as usize));
        ensure_valid(weights.len() < 254, "a Huffman tree has too many weights")?;
        weights.push(entry.symbol);
        let Ok(bits) = reader.read_bits(entry.bit_count.into()) else {
            weights.push(other.symbol);
            return Ok(weights);
        };
        states = [states[1], u64::from(entry.baseline) + bits];
    }
}

impl HuffmanCode {
    pub fn parse(description: &[u8]) -> Result<Self> {
        let mut weights = parse_weights(description)?;
        let get_space = |weight: u8| 1usize << weight >> 1;
        let used_space: usize = weights.iter().copied().map(get_space).sum();
        ensure_valid((1..1 << CODE_BITS_MAX).contains(&used_space), "a Huffman tree is too deep")?;
        let depth = used_space.ilog2() as u8 + 1;
        let last_space = (1 << depth) - used_space;
        ensure_valid(last_space.is_power_of_two(), "a Huffman code is not complete")?;
        weights.push(last_space.ilog2() as u8 + 1);
        let mut starts = [0; CODE_BITS_MAX + 2];
        weights.iter().for_each(|&weight| starts[usize::from(weight) + 1] += get_space(weight));
        (1..starts.len()).for_each(|weight| starts[weight] += starts[weight - 1]);
        let mut codewords = [Codeword::default(); 256];
        for (codeword, &weight) in codewords.iter_mut().zip(&weights).filter(|(_, w)| **w > 0) {
            let start = &mut starts[usize::from(weight)];
            *codeword =
                Codeword { value: (*start >> (weight - 1)) as u16, length: depth + 1 - weight };
            *start += get_space(weight);
        }
        Ok(Self(codewords))
    }

    fn create_decoding_table(&self) -> DecodingTable {
        let mut table = [(0, 0); _];
        for (literal, codeword) in self.0.iter().enumerate().filter(|(_, c)| c.length > 0) {
            let shift = CODE_BITS_MAX - usize::from(codeword.length);
            let entries = &mut table[usize::from(codeword.value) << shift..][..1 << shift];
            entries.fill((literal as u8, codeword.length));
        }
        table
    }

    /// Takes `streams` from `input`, and appends their literals to `tokens`.
    pub fn decode_streams(
        &self,
        streams: &[HuffmanStream],
        input: &mut &[u8],
        tokens: &mut Vec<u8>,
    ) -> Result<()> {
        let (table, start) = (self.create_decoding_table(), tokens.len());
        let literal_count: usize = streams.iter().map(|stream| stream.literal_count).sum();
        ensure_valid(literal_count <= 8 * input.len(), "a bit stream is truncated")?;
        tokens.resize(start + literal_count, 0);
        let (mut literals, mut decoders) = (&mut tokens[start..], Vec::new());
        for stream in streams {
            let reader = BackwardReader::new(take_bytes(input, stream.length)?)?;
            let output = literals.split_off_mut(..stream.literal_count).unwrap_or_default();
            decoders.push(StreamDecoder { reader, output });
        }
        // The streams are independent, so the processor overlaps their groups.
        while decoders.iter_mut().all(|decoder| decoder.decode_group(&table)) {}
        decoders.into_iter().try_for_each(|decoder| decoder.decode_rest(&table))
    }

    /// Takes the literals of `streams` from `tokens`, and writes the streams.
    pub fn encode_streams(
        &self,
        streams: &[HuffmanStream],
        tokens: &mut &[u8],
        output: &mut BitWriter,
    ) -> Result<()> {
        // A local copy stays in registers.
        let mut writer = std::mem::take(output);
        for stream in streams {
            let end = writer.get_position() + 8 * stream.length;
            let (rest, groups) =
                take_bytes(tokens, stream.literal_count)?.as_rchunks::<GROUP_LENGTH>();
            for group in groups.iter().rev() {
                self.encode_group(group, &mut writer)?;
            }
            self.encode_group(rest, &mut writer)?;
            writer.write_end_marker();
            ensure_valid(writer.get_position() == end, "a Huffman stream does not have its size")?;
        }
        *output = writer;
        Ok(())
    }

    #[inline(always)]
    fn encode_group(&self, literals: &[u8], writer: &mut BitWriter) -> Result<()> {
        let (mut bits, mut bit_count) = (0, 0);
        for &literal in literals {
            let codeword = self.0[usize::from(literal)];
            ensure_valid(codeword.length > 0, "a literal has no codeword in its block")?;
            bits = bits << codeword.length | u64::from(codeword.value);
            bit_count += usize::from(codeword.length);
        }
        writer.write_bits(bits, bit_count);
        Ok(())
    }
}

struct StreamDecoder<'a> {
    reader: BackwardReader<'a>,
    /// The literals that remain to be decoded.
    output: &'a mut [u8],
}

impl StreamDecoder<'_> {
    /// Returns false, and decodes nothing, near the end of the stream.
    #[inline(always)]
    fn decode_group(&mut self, table: &DecodingTable) -> bool {
        let Some(start) = self.reader.position.checked_sub(WORD_BITS) else { return false };
        let Some(group) = self.output.split_off_mut(..GROUP_LENGTH) else { return false };
        let mut bits = peek_bits(self.reader.bytes, start) << (64 - WORD_BITS);
        for literal in group {
            let length;
            (*literal, length) = table[(bits >> (64 - CODE_BITS_MAX)) as usize];
            bits <<= length;
            self.reader.position -= usize::from(length);
        }
        true
    }

    fn decode_rest(mut self, table: &DecodingTable) -> Result<()> {
        for literal in self.output {
            let count = self.reader.position.min(CODE_BITS_MAX);
            let bits = peek_bits(self.reader.bytes, self.reader.position - count);
            let length;
            (*literal, length) = table[(bits << (CODE_BITS_MAX - count)) as usize % table.len()];
            self.reader.read_bits(length.into())?;
        }
        self.reader.expect_end()
    }
}
