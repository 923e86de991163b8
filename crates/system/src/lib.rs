//! Portable positional I/O, the eviction of cached files, shared work and, with the feature `tokio`, blocking jobs.

mod eviction;
mod flights;
mod positional_io;
#[cfg(feature = "tokio")]
mod tasks;

pub use eviction::remove_oldest_files;
pub use flights::{Flights, Leader};
pub use positional_io::{read_exact_at, write_all_at};
#[cfg(feature = "tokio")]
pub use tasks::{join_task, run_blocking, run_scoped_task};
