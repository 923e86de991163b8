//! Tokens of Zstandard blocks (RFC 8878).
//!
//! All headers and table descriptions stay as they are. Only the Huffman streams of the literals
//! and the FSE stream of the sequences are decoded.

mod fse;
mod header;
mod huffman;
mod sequences;

pub(crate) use header::{BlockHeader, get_frame_header_length};

use self::header::{LiteralsHeader, take_sequences_header};
use self::huffman::HuffmanCode;
use self::sequences::SequenceTables;
use crate::bits::{BitWriter, take_bytes};
use crate::error::{Result, ensure_valid};
use crate::piece::{BlockCount, TableDescriptions};

const HUFFMAN_INDEX: usize = 0;

/// The table descriptions in effect while the blocks of a piece are parsed.
#[derive(Clone)]
pub(crate) struct TableState {
    pub descriptions: TableDescriptions,
    /// Whether a block of this piece has replaced the description.
    is_replaced: [bool; 4],
    /// Those of the initial descriptions that a block has used.
    pub inherited: TableDescriptions,
}

impl TableState {
    pub fn new(descriptions: TableDescriptions) -> Self {
        Self { descriptions, is_replaced: [false; 4], inherited: Default::default() }
    }

    fn replace_table(&mut self, index: usize, description: Vec<u8>) {
        (self.descriptions[index], self.is_replaced[index]) = (description, true);
    }

    fn reuse_table(&mut self, index: usize) -> Result<()> {
        if !self.is_replaced[index] {
            self.inherited[index].clone_from(&self.descriptions[index]);
        }
        ensure_valid(!self.descriptions[index].is_empty(), "a block repeats an absent table")
    }

    /// Applies the table descriptions in the `body` of a compressed block, and decodes nothing.
    pub fn skip_block(&mut self, mut body: &[u8]) -> Result<()> {
        let literals = LiteralsHeader::take(&mut body, self)?;
        take_bytes(&mut body, literals.streams.iter().map(|stream| stream.length).sum())?;
        take_sequences_header(&mut body, self).map(drop)
    }
}

/// Calls `take`, and also returns the bytes that it took.
fn record_taken<'a, T>(
    input: &mut &'a [u8],
    take: impl FnOnce(&mut &'a [u8]) -> Result<T>,
) -> Result<(T, &'a [u8])> {
    let start = *input;
    let value = take(input)?;
    Ok((value, &start[..start.len() - input.len()]))
}

pub(crate) fn tokenize(
    descriptions: &TableDescriptions,
    mut bytes: &[u8],
    token_bytes_max: usize,
    tokens: &mut Vec<u8>,
) -> Result<BlockCount> {
    let (mut state, mut block_count) = (TableState::new(descriptions.clone()), 0);
    while !bytes.is_empty() {
        let (header, header_bytes) = record_taken(&mut bytes, BlockHeader::take)?;
        tokens.extend_from_slice(header_bytes);
        let body = take_bytes(&mut bytes, header.body_length)?;
        if header.is_compressed {
            tokenize_block(&mut state, body, token_bytes_max, tokens)?;
            block_count += 1;
        } else {
            tokens.extend_from_slice(body);
        }
    }
    Ok(block_count)
}

fn tokenize_block(
    state: &mut TableState,
    mut body: &[u8],
    token_bytes_max: usize,
    tokens: &mut Vec<u8>,
) -> Result<()> {
    let (literals, header) = record_taken(&mut body, |body| LiteralsHeader::take(body, state))?;
    tokens.extend_from_slice(header);
    if !literals.streams.is_empty() {
        let code = HuffmanCode::parse(&state.descriptions[HUFFMAN_INDEX])?;
        code.decode_streams(&literals.streams, &mut body, tokens)?;
    }
    let (count, header) = record_taken(&mut body, |body| take_sequences_header(body, state))?;
    tokens.extend_from_slice(header);
    let length_min = tokens.len() + sequences::TOKEN_BYTES_MIN * count;
    ensure_valid(length_min <= token_bytes_max, "the tokens exceed the expansion limit")?;
    if count == 0 {
        return ensure_valid(body.is_empty(), "a block without sequences has trailing bytes");
    }
    SequenceTables::parse(&state.descriptions)?.decode_sequences(body, count, tokens)
}

pub(crate) fn restore(
    descriptions: &TableDescriptions,
    mut tokens: &[u8],
    bytes: &mut [u8],
) -> Result<BlockCount> {
    let (mut state, mut block_count) = (TableState::new(descriptions.clone()), 0);
    let (end, mut writer) = (8 * bytes.len(), BitWriter::new(bytes));
    while !tokens.is_empty() && writer.get_position() <= end {
        let (header, header_bytes) = record_taken(&mut tokens, BlockHeader::take)?;
        writer.write_bytes(header_bytes);
        let block_end = writer.get_position() + 8 * header.body_length;
        if header.is_compressed {
            restore_block(&mut state, &mut tokens, &mut writer)?;
            block_count += 1;
        } else {
            writer.write_bytes(take_bytes(&mut tokens, header.body_length)?);
        }
        ensure_valid(writer.get_position() == block_end, "a block does not have its Block_Size")?;
    }
    ensure_valid(writer.get_position() == end, "the tokens do not have the length of the piece")?;
    Ok(block_count)
}

fn restore_block(state: &mut TableState, tokens: &mut &[u8], writer: &mut BitWriter) -> Result<()> {
    let (literals, header) = record_taken(tokens, |tokens| LiteralsHeader::take(tokens, state))?;
    writer.write_bytes(header);
    if !literals.streams.is_empty() {
        let code = HuffmanCode::parse(&state.descriptions[HUFFMAN_INDEX])?;
        code.encode_streams(&literals.streams, tokens, writer)?;
    }
    let (count, header) = record_taken(tokens, |tokens| take_sequences_header(tokens, state))?;
    writer.write_bytes(header);
    if count == 0 {
        return Ok(());
    }
    SequenceTables::parse(&state.descriptions)?.encode_sequences(tokens, count, writer)
}
