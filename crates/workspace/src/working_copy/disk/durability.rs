//! Syncing many files or directories, each by itself: syncfs(2) does nothing on FUSE, exists only
//! on Linux, and waits for the data of other programs.

use std::panic::resume_unwind;
use std::sync::{LazyLock, mpsc};
use std::thread;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The syncs in flight at once. A file system serves them with one journal commit and one flush.
const CONCURRENT_SYNC_COUNT: usize = 32;

/// Starting the threads costs more than this many serial syncs.
const SERIAL_SYNC_COUNT_MAX: usize = 2;
/// Up to this many syncs, such as the directories above one file, get a thread each instead of the pool.
const UNPOOLED_SYNC_COUNT_MAX: usize = 12;

/// On Windows, waits until every thread has started: Wine can crash if the process exits earlier.
fn start_pool() -> Option<ThreadPool> {
    let (sender, receiver) = mpsc::channel();
    let builder = ThreadPoolBuilder::new().num_threads(CONCURRENT_SYNC_COUNT);
    let pool = builder.start_handler(move |_| _ = sender.send(())).build().ok()?;
    if cfg!(windows) {
        receiver.iter().take(CONCURRENT_SYNC_COUNT).for_each(drop);
    }
    Some(pool)
}

/// Maps `items` with `operation`, which waits for the disk rather than for a core.
pub fn map_syncs<T: Send, R: Send>(
    items: Vec<T>,
    operation: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(start_pool);
    if (SERIAL_SYNC_COUNT_MAX + 1..=UNPOOLED_SYNC_COUNT_MAX).contains(&items.len()) {
        return thread::scope(|scope| {
            let threads =
                Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| operation(item))));
            let results = threads.into_iter().map(|thread| thread.join());
            results.map(|result| result.unwrap_or_else(|panic| resume_unwind(panic))).collect()
        });
    }
    match (items.len() > SERIAL_SYNC_COUNT_MAX).then(|| POOL.as_ref()).flatten() {
        Some(pool) => pool.install(|| items.into_par_iter().map(operation).collect()),
        None => items.into_iter().map(operation).collect(),
    }
}
