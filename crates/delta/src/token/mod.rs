//! Token deltas: deltas between the token forms of two contents that hold compressed streams.
//!
//! Like any delta, a token delta turns the bytes of its base into the bytes of its target, whatever
//! form the base is stored in. `docs/contributor/token-format.md` specifies it.

mod boundary;
mod convert;
mod form;
mod layout;
mod link;
mod memory;
mod probe;
mod scan;
mod signature;
mod trial;

pub(crate) use boundary::{Boundary, Frontier, Origin, PieceFragment};
pub use convert::TokenCache;
pub use form::{TokenForm, encode_token_delta};
pub(crate) use layout::{Layout, LayoutWriter, Space};
pub(crate) use link::{TOKEN_DELTA_TAG, TokenLink, write_token_delta};
pub(crate) use memory::PieceCache;
pub use memory::{get_scan_memory_bytes, limit_scan_memory};
pub use probe::has_compressed_streams;
pub use signature::{TokenSignature, write_token_signature};
pub use trial::{TokenTrial, try_token_delta};
