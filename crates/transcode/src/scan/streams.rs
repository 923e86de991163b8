//! Follows one stream and cuts it into pieces. What precedes an error in a stream is kept.

use std::ops::Range;

use super::{DeflateState, FoundPiece, HEADER_WORK, Scanner, State, TABLE_WORK, WORK_MAX};
use crate::bits::{WORD_BITS, keep_low_bits, peek_bits, take_bytes};
use crate::deflate::{Decoder, Step, is_dynamic_block, is_plausible_start};
use crate::error::{Result, ensure_valid};
use crate::piece::{Coding, DeflateCoding, EdgeBits, Piece, TableDescriptions};
use crate::zstandard::{BlockHeader, TableState};

/// A deflate piece ends after a block with the probability of that block's token bytes divided by
/// this, if it ends with a whole byte. Its tokens then do not depend on an edit of the next piece.
const ALIGNED_CUT_TOKEN_BYTES: u64 = 16 << 10;
/// The same for any other block.
const UNALIGNED_CUT_TOKEN_BYTES: u64 = 384 << 10;
/// A deflate piece also ends, even inside a block, at this many bytes or token bytes.
const DEFLATE_PIECE_BYTES_MAX: usize = 832 << 10;
const DEFLATE_PIECE_TOKEN_BYTES_MAX: usize = 2 << 20;
/// A Zstandard piece ends between a block of this length and one that inherits no table,
const ZSTANDARD_CUT_BLOCK_BYTES: usize = 2 << 10;
/// and with the block that reaches this length or this number of blocks.
const ZSTANDARD_PIECE_BYTES: usize = 128 << 10;
const ZSTANDARD_PIECE_BLOCK_COUNT: usize = 8;
/// The tokens of a shorter stream save less than its description costs.
pub(super) const STREAM_BYTES_MIN: usize = 64;
/// Fewer valid bytes before an error are probably no stream.
pub(super) const DAMAGED_STREAM_BYTES_MIN: usize = 1 << 10;

/// Why a piece ends.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PieceEnd {
    Cut,
    EndOfChunk,
    EndOfStream,
}

/// Returns whether a piece ends at the bit `position`, after a block of `token_bytes`.
fn is_deflate_cut(data: &[u8], position: usize, token_bytes: usize) -> bool {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let last_bits = keep_low_bits(peek_bits(data, position.saturating_sub(WORD_BITS)), WORD_BITS);
    let divisor = match position % 8 {
        0 => ALIGNED_CUT_TOKEN_BYTES,
        _ => UNALIGNED_CUT_TOKEN_BYTES,
    };
    (!last_bits.wrapping_mul(MULTIPLIER) >> 32) % divisor < token_bytes as u64
}

/// Returns whether the Zstandard block at the start of `bytes` needs no earlier table.
fn is_independent_block(mut bytes: &[u8]) -> Result<bool> {
    let header = BlockHeader::take(&mut bytes)?;
    let body = take_bytes(&mut bytes, header.body_length)?;
    Ok(!header.is_compressed || TableState::new(Default::default()).skip_block(body).is_ok())
}

fn read_edge_bits(bytes: &[u8], range: Range<usize>) -> EdgeBits {
    let bits = keep_low_bits(peek_bits(bytes, range.start), range.len()) | 1 << range.len();
    EdgeBits::new(bits as u8).expect("the range has at most 7 bits")
}

impl Scanner<'_> {
    fn add_work(&mut self, work: usize) -> Result<()> {
        self.work += work;
        ensure_valid(self.work < WORK_MAX, "the scan exceeds its work limit")
    }

    /// Returns the state at the end of the stream or of the scan. `tokens` is a buffer to reuse.
    pub(super) fn scan_deflate(
        &mut self,
        mut state: DeflateState,
        mut is_first: bool,
        tokens: &mut Vec<u8>,
    ) -> State {
        let Ok(mut decoder) = Decoder::new(&self.window.data, self.position, &state.open_header)
        else {
            return State::OutsideStream;
        };
        loop {
            let open_header = decoder.get_open_header().to_vec();
            tokens.clear();
            let end = self.decode_piece(&mut decoder, &mut state, tokens);
            let length_min = match end {
                Ok(PieceEnd::Cut | PieceEnd::EndOfChunk) => 0,
                Ok(PieceEnd::EndOfStream) => STREAM_BYTES_MIN,
                Err(_) => DAMAGED_STREAM_BYTES_MIN,
            };
            let is_short = decoder.position - self.position < 8 * length_min;
            if std::mem::take(&mut is_first) && (is_short || !is_plausible_start(tokens)) {
                return State::OutsideStream;
            }
            let is_open = matches!(end, Ok(PieceEnd::EndOfChunk));
            self.push_deflate_piece(decoder.position, open_header, tokens, is_open);
            match end {
                Ok(PieceEnd::Cut) if self.position >= self.finish_position => {
                    return State::Finished;
                }
                Ok(PieceEnd::Cut) => (state.piece_bits, state.piece_token_bytes) = (0, 0),
                Ok(PieceEnd::EndOfChunk) => {
                    let open_header = decoder.get_open_header().to_vec();
                    return State::Deflate(DeflateState { open_header, ..state });
                }
                Ok(PieceEnd::EndOfStream) | Err(_) => return State::OutsideStream,
            }
        }
    }

    fn decode_piece(
        &mut self,
        decoder: &mut Decoder,
        state: &mut DeflateState,
        tokens: &mut Vec<u8>,
    ) -> Result<PieceEnd> {
        let data = &self.window.data;
        loop {
            let (position, length) = (decoder.position, tokens.len());
            let is_block_start = decoder.get_open_header().is_empty();
            if is_block_start
                && is_deflate_cut(data, position, std::mem::take(&mut state.block_token_bytes))
                || state.piece_bits >= 8 * DEFLATE_PIECE_BYTES_MAX
                || state.piece_token_bytes >= DEFLATE_PIECE_TOKEN_BYTES_MAX
            {
                return Ok(PieceEnd::Cut);
            }
            let is_dynamic = is_block_start && is_dynamic_block(data, position);
            if is_dynamic && position >= self.chunk_end {
                *state = DeflateState::default();
                return Ok(PieceEnd::EndOfChunk);
            }
            if position >= self.scan_end {
                return Ok(PieceEnd::EndOfChunk);
            }
            self.add_work(HEADER_WORK)?;
            let step = decoder.decode_step(8 * data.len(), tokens)?;
            self.work += tokens.len() - length + if is_dynamic { TABLE_WORK } else { 0 };
            if step == Step::EndOfStream {
                return Ok(PieceEnd::EndOfStream);
            }
            state.piece_bits += decoder.position - position;
            state.piece_token_bytes += tokens.len() - length;
            state.block_token_bytes += tokens.len() - length;
        }
    }

    /// Adds the piece from the current position to `end`, and moves there.
    fn push_deflate_piece(
        &mut self,
        end: usize,
        open_header: Vec<u8>,
        tokens: &mut Vec<u8>,
        is_open: bool,
    ) {
        let start = std::mem::replace(&mut self.position, end);
        if end.div_ceil(8) - start / 8 < Piece::LENGTH_MIN {
            return;
        }
        let (offset, length, separators) = self.window.locate_range(start / 8..end.div_ceil(8));
        self.window.append_separator_tokens(start / 8..end.div_ceil(8), tokens);
        let coding = Coding::Deflate(DeflateCoding {
            leading_bits: read_edge_bits(&self.window.data, start - start % 8..start),
            trailing_bits: read_edge_bits(&self.window.data, end..end.next_multiple_of(8)),
            open_header,
            separators,
        });
        let piece = Piece { offset, length, coding };
        self.pieces.push(FoundPiece { piece, tokens: Some(tokens.clone()), is_open });
    }

    /// Returns the state at the end of the frame or of the scan.
    pub(super) fn scan_zstandard(&mut self, mut descriptions: TableDescriptions) -> State {
        loop {
            let (start, mut tables) = (self.position / 8, TableState::new(descriptions));
            let end = self.skip_blocks(&mut tables);
            descriptions = tables.descriptions;
            if self.position / 8 >= start + STREAM_BYTES_MIN {
                let (offset, length, _) = self.window.locate_range(start..self.position / 8);
                let coding = Coding::Zstandard(Box::new(tables.inherited));
                let piece = Piece { offset, length, coding };
                self.pieces.push(FoundPiece { piece, tokens: None, is_open: false });
            }
            match end {
                Ok(PieceEnd::Cut) if self.position >= self.finish_position => {
                    return State::Finished;
                }
                Ok(PieceEnd::Cut) => {}
                Ok(PieceEnd::EndOfChunk) => return State::Zstandard(Box::new(descriptions)),
                Ok(PieceEnd::EndOfStream) | Err(_) => return State::OutsideStream,
            }
        }
    }

    fn skip_blocks(&mut self, tables: &mut TableState) -> Result<PieceEnd> {
        let (data, end) = (&self.window.data, self.position + 8 * ZSTANDARD_PIECE_BYTES);
        let mut compressed_count = 0;
        if self.position >= self.chunk_end {
            return Ok(PieceEnd::EndOfChunk);
        }
        while self.position < end && compressed_count < ZSTANDARD_PIECE_BLOCK_COUNT {
            let mut rest = &data[self.position / 8..];
            let header = BlockHeader::take(&mut rest)?;
            let body = take_bytes(&mut rest, header.body_length)?;
            self.add_work(if header.is_compressed { TABLE_WORK } else { HEADER_WORK })?;
            if header.is_compressed {
                tables.skip_block(body)?;
                compressed_count += 1;
            }
            self.position = 8 * (data.len() - rest.len());
            if header.is_last {
                return Ok(PieceEnd::EndOfStream);
            }
            if self.position < end
                && body.len() >= ZSTANDARD_CUT_BLOCK_BYTES
                && is_independent_block(rest)?
            {
                break;
            }
        }
        Ok(PieceEnd::Cut)
    }
}
