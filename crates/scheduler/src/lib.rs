//! Orders work by earliest deadline. See `journal/decisions/scheduler.md`.
//!
//! Time is that of `tokio::time`, which the simulation runs on a virtual clock.

mod context;
mod loops;
mod pool;
mod time_slice;
mod trace;

pub use context::{JobClass, JobContext, PortableContext, UserKey};
pub use loops::{
    get_thread_count, is_pool_thread, map_in_order, map_in_parallel, map_on_workers,
    map_small_in_order, run_both, run_serially,
};
pub use time_slice::shorten_time_slice;
pub use trace::{Phase, trace_process};
