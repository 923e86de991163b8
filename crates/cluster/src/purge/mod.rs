//! Purges: their records in the system depot, and the erasure of their contents from this node.

mod erasure;
mod records;
mod unnamed;

pub(crate) use erasure::{Eraser, ErasureWorker};
pub(crate) use records::{AnnouncePurge, PurgeLoader, Purges};
pub(crate) use unnamed::{UnnamedContents, UnnamedWorker};
