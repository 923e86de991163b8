//! Parallel loops on the compute pool. Each call of a loop's function is one step of the current job,
//! and should take about a millisecond. Results and errors do not depend on the number of threads,
//! and a step's panic resumes in the caller.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::resume_unwind;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

use crate::JobContext;
use crate::pool::{Pool, Runners, get_core_count, is_worker};

/// Enough to keep the pool busy while the caller consumes a result.
const PENDING_COUNT_PER_THREAD: usize = 3;

thread_local! {
    static IS_SERIAL: Cell<bool> = const { Cell::new(false) };
}

/// Returns how many threads a loop of this thread can use.
pub fn get_thread_count() -> usize {
    if IS_SERIAL.get() { 1 } else { get_core_count() }
}

/// Returns whether this thread is a worker or inside `run_serially`. It then must not wait for long.
pub fn is_pool_thread() -> bool {
    is_worker() || IS_SERIAL.get()
}

/// Runs `job` and all of its loops on this thread. This suits steps that take far longer than a
/// millisecond, since the operating system preempts them. Background steps still yield to earlier ones.
pub fn run_serially<T>(job: impl FnOnce() -> T) -> T {
    struct Guard(bool);
    impl Drop for Guard {
        fn drop(&mut self) {
            IS_SERIAL.set(self.0);
        }
    }
    let _guard = Guard(IS_SERIAL.replace(true));
    job()
}

fn run_inline_step<T>(step: impl FnOnce() -> T) -> T {
    if IS_SERIAL.get() && !JobContext::get_current_class().is_request() {
        Pool::get_current().yield_to_earlier_steps();
    }
    step()
}

/// Calls `produce` for `0..count` in parallel, and passes the results to `consume` in order.
///
/// At most `get_pending_count_max(latest result)` are produced ahead of `consume`. If that or
/// `count` is 1, the pool is not used.
pub fn map_in_order<T: Send, E: Send>(
    count: usize,
    get_pending_count_max: impl Fn(Option<&T>) -> usize,
    produce: impl Fn(usize) -> Result<T, E> + Sync,
    mut consume: impl FnMut(T) -> Result<(), E>,
) -> Result<(), E> {
    if count.min(get_pending_count_max(None)) <= 1 || IS_SERIAL.get() {
        return (0..count).try_for_each(|index| consume(run_inline_step(|| produce(index))?));
    }
    let results = Mutex::new(BTreeMap::new());
    let run_step = |index| {
        let result = produce(index);
        results.lock().insert(index, result);
    };
    Pool::get_current().run_loop(&run_step, |handle| {
        let mut latest = None;
        for index in 0..count {
            let pending_count = get_pending_count_max(latest.as_ref())
                .clamp(1, PENDING_COUNT_PER_THREAD * get_core_count());
            handle.submit_steps(count.min(index + pending_count));
            latest.map(&mut consume).transpose()?;
            handle.wait_for_steps(index + 1, Runners::WorkersAndCaller);
            latest = Some(results.lock().remove(&index).expect("the step has ended")?);
        }
        latest.map_or(Ok(()), consume)
    })
}

/// [`map_in_order`] for results that are small compared with a window.
pub fn map_small_in_order<T: Send, E: Send>(
    count: usize,
    produce: impl Fn(usize) -> Result<T, E> + Sync,
    consume: impl FnMut(T) -> Result<(), E>,
) -> Result<(), E> {
    map_in_order(count, |_| usize::MAX, produce, consume)
}

/// Returns the results of `produce` for all `items`, or the error of the first item that has one.
pub fn map_in_parallel<I: Send, T: Send, E: Send>(
    items: impl IntoIterator<Item = I>,
    produce: impl Fn(I) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    map_items(items, produce, Runners::WorkersAndCaller)
}

/// [`map_in_parallel`] for steps that need much memory. Only workers run them, which bounds that
/// memory however many callers there are.
pub fn map_on_workers<I: Send, T: Send, E: Send>(
    items: impl IntoIterator<Item = I>,
    produce: impl Fn(I) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    map_items(items, produce, Runners::Workers)
}

fn map_items<I: Send, T: Send, E: Send>(
    items: impl IntoIterator<Item = I>,
    produce: impl Fn(I) -> Result<T, E> + Sync,
    runners: Runners,
) -> Result<Vec<T>, E> {
    let items = Vec::from_iter(items);
    if IS_SERIAL.get() || (items.len() <= 1 && (runners != Runners::Workers || is_worker())) {
        return items.into_iter().map(|item| run_inline_step(|| produce(item))).collect();
    }
    let slots = Vec::from_iter(items.into_iter().map(|item| Mutex::new((Some(item), None))));
    let failed_index = AtomicUsize::new(usize::MAX);
    let run_step = |index: usize| {
        if index < failed_index.load(Ordering::Relaxed) {
            let (item, result) = &mut *slots[index].lock();
            *result = item.take().map(&produce);
            if matches!(result, Some(Err(_))) {
                failed_index.fetch_min(index, Ordering::Relaxed);
            }
        }
    };
    Pool::get_current().run_loop(&run_step, |handle| {
        handle.submit_steps(slots.len());
        handle.wait_for_steps(slots.len(), runners);
    });
    let results = slots.into_iter().map(|slot| slot.into_inner().1);
    results.map(|result| result.expect("only steps after an error are skipped")).collect()
}

/// Runs `first` on this thread and `second` on a new one. They are no steps: each may take long and
/// run loops, which on a worker would keep it from the steps of other jobs.
pub fn run_both<A, B: Send>(
    first: impl FnOnce() -> A,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if is_pool_thread() {
        return (first(), second());
    }
    let context = JobContext::get_current();
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| context.run_sync(second));
        (first(), thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;
    use crate::JobClass;

    fn fail_from_90(index: usize) -> Result<usize, usize> {
        if index < 90 { Ok(index) } else { Err(index) }
    }

    #[test]
    fn results_are_ordered_and_bounded_also_on_one_thread() {
        let run = || {
            let (produced_count, mut consumed) = (AtomicUsize::new(0), Vec::new());
            let produce = |index| {
                produced_count.fetch_add(1, Ordering::SeqCst);
                fail_from_90(index)
            };
            let consume = |index| {
                assert!(produced_count.load(Ordering::SeqCst) <= index + 3);
                consumed.push(index);
                Ok(())
            };
            assert_eq!(map_in_order(100, |_| 2, produce, consume), Err(90));
            assert_eq!(consumed, Vec::from_iter(0..90));
        };
        run();
        run_serially(run);
        JobContext::from_class(JobClass::Maintenance).run_sync(run);
    }

    #[test]
    fn error_is_that_of_the_first_item() {
        assert_eq!(map_in_parallel(0..90, fail_from_90), Ok(Vec::from_iter(0..90)));
        (0..100).for_each(|_| assert_eq!(map_in_parallel(0..999, fail_from_90), Err(90)));
    }

    #[test]
    fn panic_of_a_nested_step_reaches_the_caller_after_all_steps_have_ended() {
        let references = std::sync::Arc::new(());
        let run_outer_step = |_| {
            let _reference = references.clone();
            map_in_parallel(0..8, |index| if index == 5 { panic!("planned") } else { Ok(()) })
        };
        let run = || map_small_in_order(200, run_outer_step, |_| Ok::<_, ()>(()));
        assert_eq!(catch_unwind(run).unwrap_err().downcast_ref(), Some(&"planned"));
        assert_eq!(std::sync::Arc::strong_count(&references), 1);
        assert_eq!(map_on_workers(0..90, fail_from_90), Ok(Vec::from_iter(0..90)));
    }

    #[test]
    fn caller_runs_no_step_that_is_for_workers() {
        for count in [0, 1, 50] {
            let flags = map_on_workers(0..count, |_| Ok::<_, ()>(is_worker()));
            assert_eq!(flags, Ok(vec![true; count]));
        }
    }

    #[test]
    fn both_functions_run_in_the_context_of_the_job() {
        let run = || run_both(JobContext::get_current_class, JobContext::get_current_class);
        let classes = JobContext::from_class(JobClass::Repair).run_sync(run);
        assert_eq!(classes, (JobClass::Repair, JobClass::Repair));
    }
}
