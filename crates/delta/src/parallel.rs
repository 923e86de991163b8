//! Parallel production of results that are consumed in order, in bounded memory.

use crate::error::Result;
use rayon::prelude::*;

/// Calls `produce` for `0..count` and passes the results to `consume` in order.
///
/// One batch is produced on the thread pool while the calling thread consumes the previous one.
/// `get_batch_size` sees the previous batch. A `count` of 1 does not use the thread pool.
pub(crate) fn map_in_order<T: Send>(
    count: usize,
    get_batch_size: impl Fn(&[T]) -> usize,
    produce: impl Fn(usize) -> Result<T> + Sync,
    mut consume: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    if count <= 1 {
        return (0..count).try_for_each(|index| consume(produce(index)?));
    }
    let mut previous_batch = Vec::new();
    let mut start = 0;
    while start < count {
        let end = count.min(start + get_batch_size(&previous_batch));
        let mut batch = Ok(Vec::new());
        rayon::in_place_scope(|scope| {
            scope.spawn(|_| {
                batch = (start..end).into_par_iter().with_max_len(1).map(&produce).collect();
            });
            previous_batch.drain(..).try_for_each(&mut consume)
        })?;
        previous_batch = batch?;
        start = end;
    }
    previous_batch.into_iter().try_for_each(consume)
}

/// [`map_in_order`] for results that are small compared with a window.
pub(crate) fn map_small_in_order<T: Send>(
    count: usize,
    produce: impl Fn(usize) -> Result<T> + Sync,
    consume: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    const BATCH_SIZE: usize = 512;
    map_in_order(count, |_| BATCH_SIZE, produce, consume)
}
