//! The weak hash: a polynomial over the 8-byte words of a block, modulo 2^64.
//!
//! Hashing a block costs one multiplication per word. The hash at offset `n + 8` follows from the
//! hash at `n`, so a scan of every offset keeps eight interleaved states.

use crate::matcher::{MULTIPLIER, load_word};

const WORD_BYTES: usize = 8;

/// Returns the sum of `word[i] * MULTIPLIER^(word_count - i)`. Trailing bytes are ignored.
fn evaluate_polynomial(block: &[u8]) -> u64 {
    const LANE_COUNT: usize = 4;
    const LANE_MULTIPLIER: u64 = MULTIPLIER.wrapping_pow(LANE_COUNT as u32);
    let append_word = |sum: u64, word: u64| sum.wrapping_add(word).wrapping_mul(MULTIPLIER);
    let (groups, remainder) = block.as_chunks::<{ LANE_COUNT * WORD_BYTES }>();
    let mut lanes = [0u64; LANE_COUNT];
    for group in groups {
        for (index, lane) in lanes.iter_mut().enumerate() {
            *lane = lane
                .wrapping_mul(LANE_MULTIPLIER)
                .wrapping_add(load_word(group, index * WORD_BYTES));
        }
    }
    let remainder = remainder.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
    lanes.into_iter().chain(remainder).fold(0, append_word)
}

pub(super) fn compute_weak_hash(block: &[u8]) -> u32 {
    (evaluate_polynomial(block) >> 32) as u32
}

/// Yields the offset and the weak hash of each block of `bytes` from a start offset.
pub(super) struct RollingHashes<'a> {
    bytes: &'a [u8],
    block_bytes: usize,
    /// The weight of the first word of a block.
    first_weight: u64,
    states: [u64; WORD_BYTES],
    start: usize,
    position: usize,
}

impl<'a> RollingHashes<'a> {
    pub fn new(bytes: &'a [u8], block_bytes: usize, start: usize) -> Self {
        let first_weight = MULTIPLIER.wrapping_pow((block_bytes / WORD_BYTES) as u32);
        Self { bytes, block_bytes, first_weight, states: [0; WORD_BYTES], start, position: start }
    }
}

impl Iterator for RollingHashes<'_> {
    type Item = (usize, u32);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let position = self.position;
        let block = self.bytes.get(position..position + self.block_bytes)?;
        let state = &mut self.states[position % WORD_BYTES];
        *state = if position < self.start + WORD_BYTES {
            evaluate_polynomial(block)
        } else {
            let removed =
                load_word(self.bytes, position - WORD_BYTES).wrapping_mul(self.first_weight);
            let added = load_word(block, block.len() - WORD_BYTES);
            state.wrapping_sub(removed).wrapping_add(added).wrapping_mul(MULTIPLIER)
        };
        self.position += 1;
        Some((position, (*state >> 32) as u32))
    }
}
