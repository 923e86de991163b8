//! Finds deflate and Zstandard streams in a content, and converts them to tokens and back.
//!
//! *Tokens* are a stream's literals, matches and code tables without their entropy coding. An edit
//! changes every later bit of a stream, but few of its tokens. `docs/contributor/token-format.md`
//! specifies them.
//!
//! [`scan_chunk`] cuts the streams into [`Piece`]s, which convert independently of each other. For
//! a given piece, [`Piece::tokenize`] and [`Piece::restore`] are inverses in both directions, and
//! depend only on RFC 1951 and RFC 8878. The scan is a heuristic, on which no stored byte depends.
//!
//! The crate does no I/O, starts no thread, and accepts untrusted input everywhere.

#![deny(unsafe_code)]

mod bits;
mod deflate;
mod error;
mod piece;
mod scan;
mod separators;
mod zstandard;

pub use error::{Result, TokenError};
pub use piece::{BlockCount, Coding, DeflateCoding, EdgeBits, Piece, TableDescriptions};
pub use scan::{
    CHUNK_BYTES, CHUNK_TOKEN_BYTES_MAX, Cursor, FoundPiece, START_LOOKAHEAD_BYTES, ScannedChunk,
    find_restart_point, get_window_range, scan_chunk,
};
pub use separators::SeparatorRun;
