//! Tokens of deflate (RFC 1951).
//!
//! A block is its header, moved to a byte boundary, and then its symbols. A literal is its own
//! byte, and every other symbol is four bytes that start with `ESCAPE`.

mod code;
mod decode;
mod encode;
mod header;

pub(crate) use decode::{Decoder, Step};
pub(crate) use encode::restore;
pub(crate) use header::{find_dynamic_header, is_dynamic_block, is_dynamic_header};

use crate::error::{Result, ensure_valid};
use crate::piece::{BlockCount, DeflateCoding};

/// A byte that is rare in text, in floating-point numbers and in the residuals of image filters.
const ESCAPE: u8 = 0x8d;
/// In the third byte of a token, which otherwise holds the high bits of a distance.
const SPECIAL_FLAG: u8 = 0x80;
const END_OF_BLOCK_TOKEN: [u8; 4] = [ESCAPE, 0, SPECIAL_FLAG, 0];
const ESCAPE_LITERAL_TOKEN: [u8; 4] = [ESCAPE, 1, SPECIAL_FLAG, 0];

const END_OF_BLOCK: usize = 256;
const FIRST_LENGTH_SYMBOL: usize = 257;
/// With all of its extra bits set, this is a second way to write the length of `LAST_LENGTH_SYMBOL`.
const ALIASED_LENGTH_SYMBOL: usize = 284;
const LAST_LENGTH_SYMBOL: usize = 285;
const DISTANCE_SYMBOL_COUNT: usize = 30;
const MATCH_LENGTH_MIN: usize = 3;

/// Returns the first length of `symbol` minus `MATCH_LENGTH_MIN`, and its number of extra bits.
fn get_length_range(symbol: usize) -> (usize, usize) {
    match symbol - FIRST_LENGTH_SYMBOL {
        index @ ..8 => (index, 0),
        index @ 8..28 => ((4 + index % 4) << (index / 4 - 1), index / 4 - 1),
        _ => (255, 0),
    }
}

/// Returns the first distance of `symbol` minus 1, and its number of extra bits.
fn get_distance_range(symbol: usize) -> (usize, usize) {
    match symbol {
        ..4 => (symbol, 0),
        _ => ((2 + symbol % 2) << (symbol / 2 - 1), symbol / 2 - 1),
    }
}

pub(crate) fn tokenize(
    coding: &DeflateCoding,
    data: &[u8],
    token_bytes_max: usize,
    tokens: &mut Vec<u8>,
) -> Result<BlockCount> {
    let end = (8 * data.len()).saturating_sub(coding.trailing_bits.ilog2() as usize);
    let start = coding.leading_bits.ilog2() as usize;
    let mut decoder = Decoder::new(data, start, &coding.open_header)?;
    while decoder.position != end {
        ensure_valid(tokens.len() <= token_bytes_max, "the tokens exceed the expansion limit")?;
        decoder.decode_step(end, tokens)?;
    }
    Ok(decoder.dynamic_block_count)
}

/// Returns false if a match in the first blocks, which have the fixed codes, starts before the stream.
/// Almost any bits are valid symbols of those codes, but few pass this check.
pub(crate) fn is_plausible_start(tokens: &[u8]) -> bool {
    let [2 | 3, symbols @ ..] = tokens else { return true };
    let (mut symbols, mut plain_bytes) = (symbols, 0);
    loop {
        (symbols, plain_bytes) = match *symbols {
            [ESCAPE, 0, SPECIAL_FLAG, 0, 2 | 3, ref rest @ ..] => (rest, plain_bytes),
            [] | [ESCAPE, 0, SPECIAL_FLAG, 0, ..] => return true,
            [ESCAPE, 1, SPECIAL_FLAG, 0, ref rest @ ..] => (rest, plain_bytes + 1),
            [ESCAPE, length, high, low, ref rest @ ..] => {
                if usize::from(u16::from_be_bytes([high & !SPECIAL_FLAG, low])) >= plain_bytes {
                    return false;
                }
                (rest, plain_bytes + usize::from(length) + MATCH_LENGTH_MIN)
            }
            [_, ref rest @ ..] => (rest, plain_bytes + 1),
        };
    }
}
