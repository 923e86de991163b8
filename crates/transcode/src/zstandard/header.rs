//! The headers of frames, blocks and sections, which are the same in a stream and in its tokens.

use super::sequences::{self, FIELDS};
use super::{HUFFMAN_INDEX, TableState, record_taken};
use crate::bits::{BitReader, take_bytes, take_integer};
use crate::error::{Result, TokenError, ensure_valid};

/// The limit on the size of a block, and on the number of its literals.
const BLOCK_BYTES_MAX: usize = 128 << 10;
const REPEAT_MODE: usize = 3;

/// Returns the length of the frame header at the start of `bytes`, if there is one.
pub(crate) fn get_frame_header_length(bytes: &[u8]) -> Option<usize> {
    let &[0x28, 0xb5, 0x2f, 0xfd, descriptor, ..] = bytes else { return None };
    let single_segment = usize::from(descriptor >> 5 & 1);
    let size_length = [single_segment, 2, 4, 8][usize::from(descriptor >> 6)];
    let dictionary_length = [0, 1, 2, 4][usize::from(descriptor & 3)];
    Some(6 - single_segment + dictionary_length + size_length)
}

pub(crate) struct BlockHeader {
    pub is_last: bool,
    pub is_compressed: bool,
    pub body_length: usize,
}

impl BlockHeader {
    pub fn take(input: &mut &[u8]) -> Result<Self> {
        let fields = take_integer(input, 3)?;
        let (kind, size) = (fields >> 1 & 3, fields >> 3);
        ensure_valid(kind < 3, "the block type is reserved")?;
        ensure_valid(size <= BLOCK_BYTES_MAX, "Block_Size exceeds 128 KiB")?;
        let body_length = if kind == 1 { 1 } else { size };
        Ok(Self { is_last: fields & 1 == 1, is_compressed: kind == 2, body_length })
    }
}

pub(super) struct HuffmanStream {
    pub literal_count: usize,
    pub length: usize,
}

/// All of a literals section except its Huffman streams. Raw and RLE literals have none.
pub(super) struct LiteralsHeader {
    pub streams: Vec<HuffmanStream>,
}

impl LiteralsHeader {
    pub fn take(input: &mut &[u8], state: &mut TableState) -> Result<Self> {
        let mut reader = BitReader { bytes: input, position: 0 };
        let (kind, format) = (reader.read_bits(2), reader.read_bits(2));
        if kind < 2 {
            reader.position = 3 + format % 2;
            let literal_count = reader.read_bits([5, 12, 5, 20][format]);
            take_bytes(input, reader.position / 8 + if kind == 0 { literal_count } else { 1 })?;
            return Ok(Self { streams: Vec::new() });
        }
        let [literal_count, length] = [(); 2].map(|()| reader.read_bits([10, 10, 14, 18][format]));
        ensure_valid(literal_count <= BLOCK_BYTES_MAX, "Regenerated_Size exceeds 128 KiB")?;
        take_bytes(input, reader.position / 8)?;
        let (mut streams, prefix) = record_taken(input, |input| {
            match kind {
                2 => state.replace_table(HUFFMAN_INDEX, take_tree_description(input)?.to_vec()),
                _ => state.reuse_table(HUFFMAN_INDEX)?,
            }
            take_jump_table(input, if format == 0 { 0 } else { 3 }, literal_count.div_ceil(4))
        })?;
        let used_count: usize = streams.iter().map(|stream| stream.literal_count).sum();
        let used_length = prefix.len() + streams.iter().map(|stream| stream.length).sum::<usize>();
        let last = literal_count.checked_sub(used_count).zip(length.checked_sub(used_length));
        let (literal_count, length) =
            last.ok_or(TokenError("the last stream has a negative size"))?;
        streams.push(HuffmanStream { literal_count, length });
        Ok(Self { streams })
    }
}

fn take_tree_description<'a>(input: &mut &'a [u8]) -> Result<&'a [u8]> {
    let first = take_integer(&mut &**input, 1)?;
    take_bytes(input, 1 + if first < 128 { first } else { (first - 127).div_ceil(2) })
}

fn take_jump_table(
    input: &mut &[u8],
    entry_count: usize,
    literal_count: usize,
) -> Result<Vec<HuffmanStream>> {
    let take_entry = |_| Ok(HuffmanStream { literal_count, length: take_integer(input, 2)? });
    (0..entry_count).map(take_entry).collect()
}

/// Takes all of a sequences section except its bit stream, and returns the number of sequences.
pub(super) fn take_sequences_header(input: &mut &[u8], state: &mut TableState) -> Result<usize> {
    let count = match take_integer(input, 1)? {
        first @ ..128 => first,
        255 => 0x7f00 + take_integer(input, 2)?,
        first => ((first - 128) << 8) + take_integer(input, 1)?,
    };
    if count == 0 {
        return Ok(0);
    }
    let modes = take_integer(input, 1)?;
    for (index, field) in FIELDS.iter().enumerate() {
        let mode = modes >> (6 - 2 * index) & 3;
        if mode == REPEAT_MODE {
            state.reuse_table(1 + index)?;
        } else {
            let take = |input: &mut &[u8]| sequences::take_distribution(field, mode, input);
            let (_, description) = record_taken(input, take)?;
            state.replace_table(1 + index, [&[mode as u8], description].concat());
        }
    }
    Ok(count)
}
