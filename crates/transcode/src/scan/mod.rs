//! Finds the compressed streams of a content by their bytes, one chunk at a time.
//!
//! The scan of a chunk starts at the cursor where that of the previous chunk ended. It ends at the
//! first dynamic deflate block after the chunk, which can also be found without that history. So
//! chunks are scanned in parallel from guessed cursors, and again only where a guess was wrong.
//!
//! Where a piece ends depends on the bytes near that position, not on its offset or on the start of
//! the scan. So a stream has the same pieces in every version that holds it.

mod signature;
mod start;
mod streams;
mod window;

use std::borrow::Cow;
use std::ops::Range;

use self::signature::find_signature;
pub use self::start::{START_LOOKAHEAD_BYTES, find_restart_point};
use self::window::Window;
use crate::deflate::find_dynamic_header;
use crate::piece::{Coding, Piece, TableDescriptions};
use crate::separators;

/// The limit on the length of a chunk.
pub const CHUNK_BYTES: u64 = 1 << 20;
/// A scan ends this far after its chunk if no dynamic block starts earlier.
const OVERRUN_BYTES: u64 = 128 << 10;
/// Holds the longest header or block that starts before the end of a scan.
const LOOKAHEAD_BYTES: u64 = 132 << 10;
/// After this much work, the rest of a chunk is left as it is. A token byte counts as 1.
const WORK_MAX: usize = 12 << 20;
/// So the scan of a chunk makes about this many token bytes at most.
pub const CHUNK_TOKEN_BYTES_MAX: u64 = WORK_MAX as u64;
/// The work of a signature or a block header, and of the tables of a block.
const HEADER_WORK: usize = 64;
const TABLE_WORK: usize = 2 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    OutsideStream,
    Deflate(DeflateState),
    Zstandard(Box<TableDescriptions>),
    Finished,
}

/// Before a dynamic block, this is the default, which can be guessed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct DeflateState {
    open_header: Vec<u8>,
    /// What earlier chunks hold of the current piece and block.
    piece_bits: usize,
    piece_token_bytes: usize,
    block_token_bytes: usize,
}

/// The state of a scan between two chunks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// In bits.
    position: u64,
    state: State,
}

impl Cursor {
    /// Returns a cursor that searches for the next stream from `offset`.
    pub fn new(offset: u64) -> Self {
        Self { position: 8 * offset, state: State::OutsideStream }
    }

    pub fn get_offset(&self) -> u64 {
        self.position / 8
    }

    pub fn is_finished(&self) -> bool {
        self.state == State::Finished
    }
}

#[derive(Debug)]
pub struct FoundPiece {
    pub piece: Piece,
    /// `None` for Zstandard, whose scan reads only headers. `Piece::tokenize` may then fail.
    pub tokens: Option<Vec<u8>>,
    /// Whether only the end of its chunk has ended it, so that the next piece belongs to it.
    pub is_open: bool,
}

impl FoundPiece {
    /// Returns whether `next`, from the scan of a chunk from `start`, can be appended to this piece.
    pub fn can_append(&self, next: &Self, start: &Cursor) -> bool {
        let count_token_bytes = |found: &Self| found.tokens.as_ref().map_or(0, Vec::len);
        let (end, offset) = (self.piece.get_end(), next.piece.offset);
        self.is_open
            && matches!(&next.piece.coding, Coding::Deflate(coding)
                if 8 * offset + u64::from(coding.leading_bits.ilog2()) == start.position)
            && (offset <= end || offset == end + separators::SEPARATOR_BYTES as u64)
            && next.piece.get_end() - self.piece.offset <= Piece::LENGTH_MAX as u64
            && count_token_bytes(self) + count_token_bytes(next) < Piece::TOKEN_BYTES_MAX - 64
    }

    /// `bytes` is the range of the content from the start of this piece to the end of `next`.
    ///
    /// # Panics
    /// Unless [`FoundPiece::can_append`] accepts `next`.
    pub fn append_piece(&mut self, next: Self, bytes: &[u8]) {
        let next_offset = (next.piece.offset - self.piece.offset) as usize;
        let (
            Coding::Deflate(coding),
            Coding::Deflate(next_coding),
            Some(tokens),
            Some(next_tokens),
        ) = (&mut self.piece.coding, next.piece.coding, &mut self.tokens, next.tokens)
        else {
            panic!("only a deflate piece is open");
        };
        let mut offsets = separators::list_offsets(&coding.separators, 0);
        tokens.truncate(tokens.len() - separators::SEPARATOR_BYTES * offsets.len());
        offsets.extend((next_offset > self.piece.length).then_some(self.piece.length));
        let next_offsets = separators::list_offsets(&next_coding.separators, next_offset);
        let next_length = next_tokens.len() - separators::SEPARATOR_BYTES * next_offsets.len();
        tokens.extend_from_slice(&next_tokens[..next_length]);
        offsets.extend(next_offsets);
        for (index, offset) in offsets.iter_mut().enumerate() {
            *offset -= separators::SEPARATOR_BYTES * index;
        }
        coding.separators = separators::create_runs(0, &offsets);
        coding.trailing_bits = next_coding.trailing_bits;
        separators::append_tokens(&coding.separators, bytes, tokens);
        (self.piece.length, self.is_open) = (bytes.len(), next.is_open);
    }
}

#[derive(Debug)]
pub struct ScannedChunk {
    pub start: Cursor,
    pub end: Cursor,
    /// In order. A deflate piece can share its first byte with the piece before it.
    pub pieces: Vec<FoundPiece>,
}

/// Returns the range of a content of `size` bytes that `scan_chunk` needs for `chunk`.
pub fn get_window_range(size: u64, chunk: &Range<u64>) -> Range<u64> {
    chunk.start.min(size)..size.min(chunk.end + OVERRUN_BYTES + LOOKAHEAD_BYTES)
}

/// Scans `bytes`, the window of `chunk`, from `start`, the end of the previous chunk's scan. The
/// whole scan is finished by the first piece that reaches the offset `end`.
///
/// Without `start`, it is guessed, and the result is right if its `start` equals that end.
pub fn scan_chunk<'a>(
    bytes: impl Into<Cow<'a, [u8]>>,
    chunk: &Range<u64>,
    start: Option<Cursor>,
    end: u64,
) -> ScannedChunk {
    let bytes = bytes.into();
    let window_end = chunk.start + bytes.len() as u64;
    let window = Window::new(bytes, chunk.start);
    let start = start.unwrap_or_else(|| guess_cursor(&window, chunk.start));
    let mut scanner = Scanner {
        window: &window,
        position: window.convert_to_data_position(start.position),
        chunk_end: window.convert_to_data_position(8 * chunk.end),
        scan_end: window.convert_to_data_position(8 * (chunk.end + OVERRUN_BYTES)),
        finish_position: match end <= window_end {
            true => window.convert_to_data_position(8 * end),
            false => usize::MAX,
        },
        work: 0,
        pieces: Vec::new(),
    };
    let state = scanner.scan_streams(start.state.clone());
    let end = Cursor { position: window.convert_to_content_position(scanner.position), state };
    ScannedChunk { start, end, pieces: scanner.pieces }
}

fn guess_cursor(window: &Window, offset: u64) -> Cursor {
    let end = window.convert_to_data_position(8 * (offset + OVERRUN_BYTES));
    let (position, state) = match find_dynamic_header(&window.data, 0..end / 8) {
        Some(position) => (position, State::Deflate(Default::default())),
        None => (end, State::OutsideStream),
    };
    Cursor { position: window.convert_to_content_position(position), state }
}

/// Its positions are bits of the window's data.
struct Scanner<'a> {
    window: &'a Window<'a>,
    position: usize,
    chunk_end: usize,
    scan_end: usize,
    /// No piece starts at or after this.
    finish_position: usize,
    work: usize,
    pieces: Vec<FoundPiece>,
}

impl Scanner<'_> {
    /// Returns the state at the end of the scan.
    fn scan_streams(&mut self, mut state: State) -> State {
        let (mut is_stream_start, mut tokens) = (false, Vec::new());
        loop {
            state = match state {
                State::OutsideStream | State::Finished => state,
                State::Deflate(state) => self.scan_deflate(state, is_stream_start, &mut tokens),
                State::Zstandard(descriptions) => self.scan_zstandard(*descriptions),
            };
            if state != State::OutsideStream {
                return state;
            }
            self.work += HEADER_WORK;
            let end = self.scan_end.min(self.finish_position);
            let range = self.position.div_ceil(8)..end / 8;
            let found = (self.work < WORK_MAX).then(|| find_signature(&self.window.data, range));
            let Some(signature) = found.flatten() else {
                self.position = self.position.next_multiple_of(8).max(end);
                let is_finished = self.position >= self.finish_position;
                return if is_finished { State::Finished } else { State::OutsideStream };
            };
            (self.position, state, is_stream_start) =
                (8 * signature.range.end, signature.state, true);
        }
    }
}
