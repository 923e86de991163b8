//! Token deltas: real compressors, odd and hostile streams, chains, and the frozen vectors.

mod chains;
mod changed_streams;
#[path = "../common/mod.rs"]
mod common;
mod compressors;
mod reference;
mod support;
mod unusual_streams;
mod vectors;
