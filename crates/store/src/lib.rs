//! One node's segments, chains and catalog.

pub mod encoding;
mod error;
pub mod index;
pub mod log;
pub mod replay;

pub use error::{Result, StoreError};
