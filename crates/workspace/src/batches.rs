//! Taking the bookkeeping of many files off the command's thread.

use rayon::prelude::*;

/// Fewer items of a few microseconds each do not repay waking the thread pool.
const PARALLEL_ITEM_COUNT_MIN: usize = 1024;
/// Also bounds the threads that contend for the state's cached pages.
const TASK_ITEM_COUNT_MIN: usize = 512;

/// Returns the results of the short `operation` for all `items`, in order.
pub fn map_batch<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    operation: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    let items = Vec::from_iter(items);
    match items.len() < PARALLEL_ITEM_COUNT_MIN {
        true => items.into_iter().map(operation).collect(),
        false => items.into_par_iter().with_min_len(TASK_ITEM_COUNT_MIN).map(operation).collect(),
    }
}

/// Drops `items`, on another thread if there are many.
pub fn drop_batch<C: IntoIterator<IntoIter: ExactSizeIterator + Send + 'static>>(items: C) {
    let items = items.into_iter();
    if items.len() >= PARALLEL_ITEM_COUNT_MIN {
        rayon::spawn(move || drop(items));
    }
}
