//! The threads that run the steps of all parallel loops of a process, by earliest deadline.
//!
//! A thread that waits for a loop runs only that loop's steps. So it never waits behind another job's
//! step on its own stack, and a nested loop needs no second thread to end.

use std::any::Any;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Barrier, Condvar, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

use crate::JobContext;
use crate::time_slice::reset_time_slice;

/// What a step counts toward its job's schedule: one window.
const STEP_BYTES: u64 = 1 << 20;
/// A caller runs a step that is due within this time itself. Later steps wait for a worker, so that
/// the callers of large jobs do not compete with the workers for cores.
const URGENT_LEAD_MAX: Duration = Duration::from_millis(16);
const YIELD_POLL_INTERVAL: Duration = Duration::from_millis(1);
const LOCK_INVARIANT: &str = "no step runs under the pool's lock";

static GLOBAL_POOL: LazyLock<&Pool> = LazyLock::new(|| Pool::start(get_core_count()));

thread_local! {
    /// The pool of which this thread is a worker.
    static WORKER_POOL: Cell<Option<&'static Pool>> = const { Cell::new(None) };
}

pub(crate) fn get_core_count() -> usize {
    static COUNT: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    *COUNT
}

pub(crate) fn is_worker() -> bool {
    WORKER_POOL.get().is_some()
}

type StepFunction<'a> = &'a (dyn Fn(usize) + Sync);

/// The steps `0..end_index` of one call, which start in the order of their indexes.
struct Loop {
    run_step: StepFunction<'static>,
    context: JobContext,
    next_index: usize,
    end_index: usize,
    running_indexes: Vec<usize>,
    /// Of the step `next_index`, while that is in `State::queue`.
    deadline: Option<Instant>,
    /// The caller sleeps on `progress` until the steps below this index have ended.
    awaited_index: usize,
    progress: Arc<Condvar>,
    panic: Option<Box<dyn Any + Send>>,
}

impl Loop {
    fn has_ended_below(&self, end_index: usize) -> bool {
        self.next_index >= end_index && self.running_indexes.iter().all(|&index| index >= end_index)
    }
}

#[derive(Default)]
struct State {
    loops: BTreeMap<u64, Loop>,
    /// The deadline and the id of each loop that has a step to start.
    queue: BTreeSet<(Instant, u64)>,
    next_id: u64,
    idle_count: usize,
}

impl State {
    fn get_loop(&mut self, id: u64) -> &mut Loop {
        self.loops.get_mut(&id).expect("a loop is registered until its steps have ended")
    }

    fn enqueue_next_step(&mut self, id: u64) {
        let entry = self.get_loop(id);
        if entry.deadline.is_none() && entry.next_index < entry.end_index {
            let deadline = *entry.deadline.insert(entry.context.schedule_step(STEP_BYTES));
            self.queue.insert((deadline, id));
        }
    }

    fn dequeue_next_step(&mut self, id: u64) {
        if let Some(deadline) = self.get_loop(id).deadline.take() {
            self.queue.remove(&(deadline, id));
        }
    }
}

/// Uses the locks of `std`, since `parking_lot` would wake the workers one after another.
#[derive(Default)]
pub(crate) struct Pool {
    state: Mutex<State>,
    new_step: Condvar,
}

impl Pool {
    /// Returns the pool of this worker, or else that of the process.
    pub fn get_current() -> &'static Self {
        WORKER_POOL.get().unwrap_or_else(|| *GLOBAL_POOL)
    }

    fn start(thread_count: usize) -> &'static Self {
        let pool: &Self = Box::leak(Box::default());
        // On Windows a process must not exit while one of its threads is starting.
        let barrier = Arc::new(Barrier::new(if cfg!(windows) { thread_count + 1 } else { 1 }));
        for _ in 0..thread_count {
            let barrier = barrier.clone();
            let run = move || {
                barrier.wait();
                reset_time_slice();
                pool.run_worker()
            };
            let spawned = std::thread::Builder::new().name("compute".into()).spawn(run);
            spawned.expect("cannot start a thread of the compute pool");
        }
        barrier.wait();
        pool
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(LOCK_INVARIANT)
    }

    fn run_worker(&'static self) {
        WORKER_POOL.set(Some(self));
        let mut state = self.lock_state();
        loop {
            if let Some(&(_, id)) = state.queue.first() {
                state = self.run_next_step(state, id);
            } else {
                state.idle_count += 1;
                state = self.new_step.wait(state).expect(LOCK_INVARIANT);
                state.idle_count -= 1;
            }
        }
    }

    /// Runs the queued step of the loop `id`, without the lock.
    fn run_next_step<'a>(
        &'a self,
        mut state: MutexGuard<'a, State>,
        id: u64,
    ) -> MutexGuard<'a, State> {
        state.dequeue_next_step(id);
        let entry = state.get_loop(id);
        let (run_step, index, context) = (entry.run_step, entry.next_index, entry.context.clone());
        entry.next_index += 1;
        entry.running_indexes.push(index);
        state.enqueue_next_step(id);
        drop(state);
        let result = catch_unwind(AssertUnwindSafe(|| context.run_sync(|| run_step(index))));
        let mut state = self.lock_state();
        let entry = state.get_loop(id);
        entry.running_indexes.retain(|&other| other != index);
        entry.panic = entry.panic.take().or(result.err());
        if index < entry.awaited_index && entry.has_ended_below(entry.awaited_index) {
            entry.progress.notify_one();
        }
        state
    }

    /// Calls `drive`, which starts and awaits the steps of a loop of the current job. Steps that have
    /// not started when it returns or panics never run.
    pub fn run_loop<T>(&self, run_step: StepFunction, drive: impl FnOnce(&LoopHandle) -> T) -> T {
        // SAFETY: only a step in `running_indexes` uses the reference. `drive` cannot leak the handle,
        // and its `drop` removes the loop after the last such step, before the borrow ends.
        let run_step =
            unsafe { std::mem::transmute::<StepFunction<'_>, StepFunction<'static>>(run_step) };
        let progress = Arc::<Condvar>::default();
        let entry = Loop {
            run_step,
            context: JobContext::get_current(),
            next_index: 0,
            end_index: 0,
            running_indexes: Vec::new(),
            deadline: None,
            awaited_index: 0,
            progress: progress.clone(),
            panic: None,
        };
        let mut state = self.lock_state();
        let id = state.next_id;
        state.next_id += 1;
        state.loops.insert(id, entry);
        drop(state);
        drive(&LoopHandle { pool: self, id, progress })
    }

    /// For a step that the caller runs itself: waits while earlier ones are queued, at most until it is due.
    pub fn yield_to_earlier_steps(&self) {
        let deadline = JobContext::get_current().schedule_step(STEP_BYTES);
        let end_time = std::time::Instant::now() + (deadline - Instant::now());
        let has_earlier_step =
            || self.lock_state().queue.first().is_some_and(|&(d, _)| d < deadline);
        while has_earlier_step() && std::time::Instant::now() < end_time {
            std::thread::sleep(YIELD_POLL_INTERVAL);
        }
    }
}

/// Which threads may run the steps of a loop.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Runners {
    Workers,
    WorkersAndCaller,
}

pub(crate) struct LoopHandle<'a> {
    pool: &'a Pool,
    id: u64,
    progress: Arc<Condvar>,
}

impl LoopHandle<'_> {
    /// Lets the steps below `end_index` start.
    pub fn submit_steps(&self, end_index: usize) {
        let mut state = self.pool.lock_state();
        let entry = state.get_loop(self.id);
        let added_count = end_index.saturating_sub(entry.end_index);
        entry.end_index += added_count;
        state.enqueue_next_step(self.id);
        let idle_count = state.idle_count;
        drop(state);
        if added_count < idle_count {
            (0..added_count).for_each(|_| self.pool.new_step.notify_one());
        } else if idle_count > 0 {
            self.pool.new_step.notify_all();
        }
    }

    /// Returns when the submitted steps below `end_index` have ended, and resumes the panic of any step.
    pub fn wait_for_steps(&self, end_index: usize, runners: Runners) {
        let mut state = self.pool.lock_state();
        loop {
            let entry = state.get_loop(self.id);
            if let Some(panic) = entry.panic.take() {
                drop(state);
                resume_unwind(panic);
            }
            if entry.has_ended_below(end_index) {
                return;
            }
            let is_urgent = runners == Runners::WorkersAndCaller
                && entry.deadline <= Some(Instant::now() + URGENT_LEAD_MAX);
            // A later step would keep the caller from consuming the awaited results.
            state = if entry.next_index < end_index && (is_worker() || is_urgent) {
                self.pool.run_next_step(state, self.id)
            } else {
                entry.awaited_index = end_index;
                self.progress.wait(state).expect(LOCK_INVARIANT)
            };
        }
    }
}

impl Drop for LoopHandle<'_> {
    fn drop(&mut self) {
        let mut state = self.pool.lock_state();
        state.dequeue_next_step(self.id);
        let entry = state.get_loop(self.id);
        entry.awaited_index = entry.next_index;
        let is_running = |state: &mut State| !state.get_loop(self.id).running_indexes.is_empty();
        let mut state = self.progress.wait_while(state, is_running).expect(LOCK_INVARIANT);
        let panic = state.loops.remove(&self.id).and_then(|entry| entry.panic);
        drop(state);
        if let Some(panic) = panic.filter(|_| !std::thread::panicking()) {
            resume_unwind(panic);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;
    use crate::{JobClass, map_in_order, map_in_parallel};

    const MB: u64 = 1_000_000;

    fn create_context(class: JobClass, size: u64) -> JobContext {
        let context = JobContext::from_class(class);
        context.raise_size(size);
        context
    }

    /// Submits each job's steps, and returns the names in the order in which a worker runs them. The
    /// pool has no threads, and the clock is paused.
    fn list_step_order(pool: &Pool, jobs: &[(char, JobContext, usize)], order: &Mutex<String>) {
        let Some(((name, context, step_count), rest)) = jobs.split_first() else {
            let mut state = pool.lock_state();
            while let Some(&(_, id)) = state.queue.first() {
                state = pool.run_next_step(state, id);
            }
            return;
        };
        context.clone().run_sync(|| {
            pool.run_loop(&|_| order.lock().unwrap().push(*name), |handle| {
                handle.submit_steps(*step_count);
                list_step_order(pool, rest, order);
            })
        })
    }

    fn get_step_order(jobs: &[(char, JobContext, usize)]) -> String {
        let order = Mutex::default();
        list_step_order(&Pool::default(), jobs, &order);
        order.into_inner().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn steps_run_by_deadline_and_not_by_arrival() {
        let order = get_step_order(&[
            ('l', create_context(JobClass::Save, 500 * MB), 3),
            ('m', create_context(JobClass::Save, 33 * MB), 3),
            ('s', create_context(JobClass::Save, 2400), 2),
        ]);
        assert_eq!(order, "ssmmmlll");
    }

    #[tokio::test(start_paused = true)]
    async fn repair_gets_one_step_for_eight_of_a_save() {
        let order = get_step_order(&[
            ('s', create_context(JobClass::Save, 30 * MB), 20),
            ('r', create_context(JobClass::Repair, 0), 4),
        ]);
        assert_eq!(order, "ssssssssrssssssssrssssrr");
    }

    #[tokio::test(start_paused = true)]
    async fn small_job_ends_without_a_worker_and_runs_no_other_step() {
        let (pool, order) = (Pool::default(), Mutex::new(String::new()));
        pool.run_loop(&|_| order.lock().unwrap().push('o'), |other| {
            other.submit_steps(5);
            create_context(JobClass::Save, 2400).run_sync(|| {
                pool.run_loop(&|_| order.lock().unwrap().push('s'), |small| {
                    small.submit_steps(3);
                    small.wait_for_steps(3, Runners::WorkersAndCaller);
                })
            })
        });
        assert_eq!(order.into_inner().unwrap(), "sss");
        assert!(pool.lock_state().queue.is_empty() && pool.lock_state().loops.is_empty());
    }

    #[test]
    fn nested_loops_end_on_one_worker_in_the_context_of_their_job() {
        let classes = Mutex::new(Vec::new());
        let list_classes =
            |_| map_in_parallel(0..3, |_| Ok::<_, Infallible>(JobContext::get_current_class()));
        let run_step = |_| {
            let consume = |added| {
                classes.lock().unwrap().extend(added);
                Ok(())
            };
            map_in_order(4, |_| 2, list_classes, consume).unwrap()
        };
        create_context(JobClass::Repair, 0).run_sync(|| {
            Pool::start(1).run_loop(&run_step, |handle| {
                handle.submit_steps(2);
                handle.wait_for_steps(2, Runners::Workers);
            })
        });
        assert_eq!(classes.into_inner().unwrap(), [JobClass::Repair; 24]);
    }
}
