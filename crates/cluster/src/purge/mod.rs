//! Purges: their records in the system depot, and the erasure of their contents from this node.

mod drained;
mod erasure;
mod records;
mod unnamed;

pub(crate) use drained::DrainedErasure;
pub(crate) use erasure::{Eraser, ErasureWorker};
pub use records::PurgeTarget;
pub(crate) use records::{PurgeLoader, Purges};
pub(crate) use unnamed::{UnnamedContents, UnnamedWorker};
