//! Canonical Huffman codes.

use crate::bits::{BitReader, peek_bits};
use crate::error::{Result, TokenError, ensure_valid};

pub(super) const SYMBOL_COUNT_MAX: usize = 288;
pub(super) const CODE_BITS_MAX: usize = 15;

#[derive(Clone, Copy)]
pub(super) struct Codeword {
    pub symbol: usize,
    /// In the order of the stream: the first bit is the lowest.
    pub bits: usize,
    pub length: usize,
}

pub(super) struct Code {
    counts_by_length: [u16; CODE_BITS_MAX + 1],
    /// Sorted by the length of their codewords. The unused symbols come first.
    symbols: [u16; SYMBOL_COUNT_MAX],
}

impl Code {
    /// Like zlib, this takes a complete code, a single codeword of one bit, or none.
    pub fn new(lengths: &[u8]) -> Result<Self> {
        let mut counts_by_length = [0u16; CODE_BITS_MAX + 1];
        lengths.iter().for_each(|&length| counts_by_length[usize::from(length)] += 1);
        let (mut indexes, mut used_space) = ([0; CODE_BITS_MAX + 1], 0);
        for length in 1..=CODE_BITS_MAX {
            indexes[length] = indexes[length - 1] + usize::from(counts_by_length[length - 1]);
            used_space += usize::from(counts_by_length[length]) << (CODE_BITS_MAX - length);
        }
        let is_trivial = counts_by_length[1] <= 1 && indexes[2] == lengths.len();
        let is_complete = used_space == 1 << CODE_BITS_MAX;
        ensure_valid(is_complete || is_trivial, "a Huffman code is not complete")?;
        let mut symbols = [0; SYMBOL_COUNT_MAX];
        for (symbol, &length) in lengths.iter().enumerate() {
            symbols[indexes[usize::from(length)]] = symbol as u16;
            indexes[usize::from(length)] += 1;
        }
        Ok(Self { counts_by_length, symbols })
    }

    /// Visits the codewords, shortest first.
    pub fn visit_codewords(&self, mut visit: impl FnMut(Codeword)) {
        let mut symbols = self.symbols[usize::from(self.counts_by_length[0])..].iter();
        let mut value = 0u32;
        for length in 1..=CODE_BITS_MAX {
            value <<= 1;
            for &symbol in symbols.by_ref().take(usize::from(self.counts_by_length[length])) {
                let bits = (value.reverse_bits() >> (32 - length)) as usize;
                visit(Codeword { symbol: usize::from(symbol), bits, length });
                value += 1;
            }
        }
    }

    /// Decodes one bit at a time.
    pub fn read_symbol(&self, reader: &mut BitReader) -> Result<usize> {
        let bits = peek_bits(reader.bytes, reader.position) as usize;
        let (mut first_index, mut rank) = (usize::from(self.counts_by_length[0]), 0);
        for length in 1..=CODE_BITS_MAX {
            let count = usize::from(self.counts_by_length[length]);
            rank = rank << 1 | bits >> (length - 1) & 1;
            if rank < count {
                reader.position += length;
                return Ok(usize::from(self.symbols[first_index + rank]));
            }
            (first_index, rank) = (first_index + count, rank - count);
        }
        Err(TokenError("the bits are no codeword"))
    }
}
