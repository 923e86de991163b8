//! A piece: a range of a compressed stream, with everything that its conversion needs.

use crate::error::{Result, ensure_valid};
use crate::separators::{self, SEPARATOR_BYTES, SeparatorRun};
use crate::{deflate, zstandard};

/// The descriptions of the Huffman table and of the literal length, offset and match length tables
/// that a Zstandard block can reuse. An absent one is empty. An FSE description starts with its mode.
pub type TableDescriptions = [Vec<u8>; 4];

/// The number of blocks for which a conversion built tables. Each takes as long as some kilobytes.
pub type BlockCount = usize;

/// Up to 7 bits of the first or last byte of a deflate piece that belong to none of its tokens,
/// with a 1 above them.
pub type EdgeBits = std::num::NonZeroU8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeflateCoding {
    pub leading_bits: EdgeBits,
    pub trailing_bits: EdgeBits,
    /// The header of the block in which the piece starts, or nothing if it starts with a header.
    pub open_header: Vec<u8>,
    pub separators: Vec<SeparatorRun>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Coding {
    Deflate(DeflateCoding),
    /// Whole blocks of one frame.
    Zstandard(Box<TableDescriptions>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The offset in the content.
    pub offset: u64,
    pub length: usize,
    pub coding: Coding,
}

impl Piece {
    /// So a piece that shares its first byte with another still has a byte of its own.
    pub const LENGTH_MIN: usize = 2;
    pub const LENGTH_MAX: usize = 1 << 20;
    pub const TOKEN_BYTES_MAX: usize = 4 << 20;
    /// The limit on token bytes per byte. No deflate stream exceeds it.
    pub const EXPANSION_MAX: usize = 32;

    pub fn get_end(&self) -> u64 {
        self.offset + self.length as u64
    }

    pub fn get_token_bytes_max(&self) -> usize {
        Self::TOKEN_BYTES_MAX.min(Self::EXPANSION_MAX.saturating_mul(self.length))
    }

    fn check_length(&self, length: usize) -> Result<()> {
        let is_valid =
            length == self.length && (Self::LENGTH_MIN..=Self::LENGTH_MAX).contains(&length);
        ensure_valid(is_valid, "the length of the piece is out of range")
    }

    /// Appends the tokens of `bytes`, the piece's range of the content.
    pub fn tokenize(&self, bytes: &[u8], tokens: &mut Vec<u8>) -> Result<BlockCount> {
        self.check_length(bytes.len())?;
        let limit = tokens.len() + self.get_token_bytes_max();
        let block_count = match &self.coding {
            Coding::Deflate(coding) => {
                let data = separators::remove_separators(&coding.separators, bytes)?;
                let block_count = deflate::tokenize(coding, &data, limit, tokens)?;
                separators::append_tokens(&coding.separators, bytes, tokens);
                block_count
            }
            Coding::Zstandard(tables) => zstandard::tokenize(tables, bytes, limit, tokens)?,
        };
        ensure_valid(tokens.len() <= limit, "the tokens exceed the expansion limit")?;
        Ok(block_count)
    }

    /// Fills `bytes`, the piece's range of the content. It fails unless `tokenize` would return
    /// `tokens` for the result, so a content has only one token form for a given piece.
    pub fn restore(&self, tokens: &[u8], bytes: &mut [u8]) -> Result<BlockCount> {
        self.check_length(bytes.len())?;
        let limit = self.get_token_bytes_max();
        ensure_valid(tokens.len() <= limit, "the tokens exceed the expansion limit")?;
        match &self.coding {
            Coding::Deflate(coding) => restore_deflate(coding, tokens, bytes),
            Coding::Zstandard(tables) => zstandard::restore(tables, tokens, bytes),
        }
    }
}

fn restore_deflate(coding: &DeflateCoding, tokens: &[u8], bytes: &mut [u8]) -> Result<BlockCount> {
    let length = separators::count_separators(&coding.separators, bytes.len())? * SEPARATOR_BYTES;
    ensure_valid(length <= tokens.len(), "the tokens of the separators are missing")?;
    let (data_tokens, separator_tokens) = tokens.split_at(tokens.len() - length);
    let block_count = deflate::restore(coding, data_tokens, &mut bytes[length..])?;
    separators::insert_separators(&coding.separators, separator_tokens, bytes);
    Ok(block_count)
}
