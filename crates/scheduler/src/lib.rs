//! Orders work by earliest deadline. See `journal/decisions/scheduler.md`.
//!
//! Time is that of `tokio::time`, which the simulation runs on a virtual clock.

mod context;

pub use context::{JobClass, JobContext, PortableContext, UserKey};
