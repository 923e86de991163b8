//! The delta codec: encode, compose, apply and signatures.
//!
//! An *encoding* is a self-contained byte string: a delta against one base, or a snapshot.
//! `docs/contributor/delta-format.md` specifies it. A [`Chain`] of encodings is a random-access
//! view of the target of its first link, and verifies the checksum of every stored byte that it
//! uses.
//!
//! All functions block. Memory use does not depend on the size of the input. Work of more than about
//! a millisecond runs on the compute pool of `deltastore_scheduler`.
//!
//! ```
//! use deltastore_delta::{Chain, EncodeOptions, Encoding, encode_delta};
//! use std::sync::Arc;
//!
//! let base = b"position: 1 2 3; rotation: 0 0 0; scale: 1 1 1; material: stone".to_vec();
//! let target = b"position: 7 2 3; rotation: 0 0 0; scale: 1 1 1; material: stone".to_vec();
//! let mut delta = Vec::new();
//! encode_delta(&base, &target, &EncodeOptions::default(), &mut delta)?;
//!
//! let link = Arc::new(Encoding::open(Arc::new(delta))?);
//! let chain = Chain::new(vec![link], Some(Arc::new(base)))?;
//! let mut rebuilt = vec![0; target.len()];
//! chain.read_range(0, &mut rebuilt)?;
//! assert_eq!(rebuilt, target);
//! # Ok::<(), deltastore_delta::DeltaError>(())
//! ```

mod cache;
mod chain;
mod compose;
mod compression;
mod derive;
mod edit;
mod encode;
mod encoding;
mod error;
mod excerpt;
mod fold;
mod frame;
mod hash;
mod incremental;
mod instruction;
mod invert;
mod matcher;
mod ranges;
mod refine;
mod signature;
mod snapshot_view;
mod source;
mod token;
mod trace;
mod varint;
mod window;
mod work;

pub use chain::Chain;
pub use derive::derive_delta;
pub use encode::{
    EncodeOptions, EncodeSummary, convert_to_snapshot, encode_delta, encode_snapshot,
};
pub use encoding::Encoding;
pub use error::{DeltaError, Result};
pub use hash::{PART_BYTES, PartHasher, compute_hash, copy_and_hash, hash_part, with_part_buffer};
pub use incremental::IncrementalEncoder;
pub use refine::{CopySummary, measure_copies, refine_delta};
pub use signature::{
    SIGNATURE_BYTES_MAX, Signature, SignatureBuilder, encode_from_signature, write_signature,
};
pub use snapshot_view::SnapshotView;
pub use source::{FileSource, ReadAt};
pub use token::{
    TokenCache, TokenForm, TokenSignature, TokenTrial, encode_token_delta, get_scan_memory_bytes,
    has_compressed_streams, limit_scan_memory, try_token_delta, write_token_signature,
};
pub use work::BaseAccess;
