//! Runs the store's jobs on large contents a few at a time, by earliest deadline, and within one
//! budget of memory.
//!
//! Jobs that all share the processor under overload all time out, and each holds tens of MiB. A job
//! that waits holds nothing, and leaves the queue with its request. See
//! `journal/decisions/scheduler.md`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::{ErrorCode, Result};
use deltastore_scheduler::{JobClass, JobContext, UserKey};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The size above which a job enters each queue, and how many of its jobs run at a time. A job never
/// waits for a much larger one.
const QUEUE_SHAPES: [(u64, usize); 4] =
    [(128 << 10, 256), (2 << 20, 8), (16 << 20, 4), (256 << 20, 4)];
/// A job does not wait for the running jobs of a request of this multiple of its own request's size.
const LARGER_REQUEST_FACTOR: u64 = 8;
/// The jobs of the first queue have the memory divided by this, and the others share the rest.
const SMALL_JOB_MEMORY_DIVISOR: u64 = 4;
/// A job holds a content of up to this size in memory.
const LOADED_BYTES_MAX: u64 = 256 << 20;
/// Its decoded frames and windows take this multiple of the size, up to the limit.
const DECODED_FACTOR: u64 = 4;
const DECODED_BYTES_MAX: u64 = 64 << 20;

/// Tokens are left out, since a scan reserves them itself; see `deltastore_delta::limit_scan_memory`.
fn estimate_memory_bytes(size: u64) -> u64 {
    (if size <= LOADED_BYTES_MAX { size } else { 0 })
        + size.saturating_mul(DECODED_FACTOR).min(DECODED_BYTES_MAX)
}

/// A step of a user's save, as the number of waiting jobs at which it is refused. The later step has
/// the higher limit, so that a save that has begun can finish. Replication is never refused.
#[derive(Clone, Copy)]
pub(crate) enum SaveStep {
    /// An insert that another holder is making too.
    Hedge = 1,
    Signature = 24,
    Insert = 64,
}

/// The permit of a running job, which any thread may release early.
pub(crate) struct JobPermit(Mutex<Option<Ticket>>);

impl JobPermit {
    /// Lets the next job of the queue start.
    pub fn release(&self) {
        self.0.lock().take();
    }
}

thread_local! {
    /// The permit of the job that runs on this thread.
    static JOB_PERMIT: RefCell<Option<Arc<JobPermit>>> = const { RefCell::new(None) };
}

pub(super) fn run_with_permit<T>(ticket: Option<Ticket>, job: impl FnOnce() -> T) -> T {
    JOB_PERMIT.set(ticket.map(|ticket| Arc::new(JobPermit(Mutex::new(Some(ticket))))));
    let result = job();
    JOB_PERMIT.set(None);
    result
}

/// Returns `None` unless this thread runs a queued job.
pub(crate) fn get_job_permit() -> Option<Arc<JobPermit>> {
    JOB_PERMIT.with_borrow(Clone::clone)
}

/// A class, and an index of `QUEUE_SHAPES`. Each class has queues of its own, so the replication of a
/// large change, the catch-up of a node or many syncs neither delay nor refuse the saves of this site.
type QueueKey = (JobClass, usize);

fn find_queue_key(class: JobClass, size: u64) -> Option<QueueKey> {
    Some((class, QUEUE_SHAPES.iter().rposition(|(size_min, _)| size > *size_min)?))
}

/// Stands for a request, whose calls reach a node with separate contexts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct FlowKey {
    user: UserKey,
    request_size: u64,
}

struct WaitingJob {
    context: JobContext,
    memory_bytes: u64,
    start_sender: oneshot::Sender<()>,
}

/// The waiting jobs of a request, by their ids, which are in order of arrival.
struct Flow {
    jobs: BTreeMap<u64, WaitingJob>,
    /// That of the first job, from when it became the first. So the backlog of a request that is
    /// late passes a small request with one job at most.
    deadline: Instant,
}

#[derive(Default)]
struct JobQueue {
    flows: BTreeMap<FlowKey, Flow>,
    /// By id, with the memory of each.
    running_jobs: BTreeMap<u64, (FlowKey, u64)>,
}

impl JobQueue {
    /// Returns the earliest flow of the users with the fewest running jobs, unless it has no slot.
    fn select_flow(&self, slot_count: usize) -> Option<(Instant, FlowKey)> {
        let mut running_counts = BTreeMap::<UserKey, usize>::new();
        self.flows.first_key_value()?;
        for (key, _) in self.running_jobs.values() {
            *running_counts.entry(key.user).or_default() += 1;
        }
        let (&key, flow) = self.flows.iter().min_by_key(|(key, flow)| {
            (running_counts.get(&key.user), flow.deadline, flow.jobs.keys().next())
        })?;
        let is_peer = |(other, _): &&(FlowKey, u64)| {
            other.request_size / LARGER_REQUEST_FACTOR < key.request_size
        };
        let peer_count = self.running_jobs.values().filter(is_peer).count();
        (peer_count < slot_count).then_some((flow.deadline, key))
    }

    fn remove_waiting_job(&mut self, key: FlowKey, id: u64) -> Option<WaitingJob> {
        let flow = self.flows.get_mut(&key)?;
        let job = flow.jobs.remove(&id)?;
        match flow.jobs.first_key_value() {
            None => drop(self.flows.remove(&key)),
            Some((&next_id, next)) if next_id > id => flow.deadline = next.context.get_deadline(),
            Some(_) => {}
        }
        Some(job)
    }
}

/// The queues that share a budget of memory.
#[derive(Default)]
struct QueueGroup {
    queues: BTreeMap<QueueKey, JobQueue>,
    total_bytes: u64,
    used_bytes: u64,
    last_job_id: u64,
}

impl QueueGroup {
    /// No job passes an earlier one that waits for memory, which would then never start.
    fn start_jobs(&mut self) {
        while let Some(((_, key), queue)) = (self.queues.iter_mut())
            .filter_map(|((_, index), queue)| {
                Some((queue.select_flow(QUEUE_SHAPES[*index].1)?, queue))
            })
            .min_by_key(|((deadline, _), _)| *deadline)
            && let Some((&id, job)) = queue.flows[&key].jobs.first_key_value()
            && self.used_bytes + job.memory_bytes <= self.total_bytes
            && let Some(job) = queue.remove_waiting_job(key, id)
        {
            self.used_bytes += job.memory_bytes;
            queue.running_jobs.insert(id, (key, job.memory_bytes));
            let _ = job.start_sender.send(());
        }
    }
}

/// A waiting or running job, which leaves its queue when this is dropped.
pub(super) struct Ticket {
    group: Arc<Mutex<QueueGroup>>,
    queue_key: QueueKey,
    flow_key: FlowKey,
    id: u64,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let group = &mut *self.group.lock();
        let queue = group.queues.entry(self.queue_key).or_default();
        match queue.running_jobs.remove(&self.id) {
            Some((_, memory_bytes)) => group.used_bytes -= memory_bytes,
            None => drop(queue.remove_waiting_job(self.flow_key, self.id)),
        }
        group.start_jobs();
    }
}

pub(crate) struct JobQueues {
    small: Arc<Mutex<QueueGroup>>,
    large: Arc<Mutex<QueueGroup>>,
}

impl JobQueues {
    pub fn new(memory_bytes: u64) -> Self {
        let small_bytes = memory_bytes / SMALL_JOB_MEMORY_DIVISOR;
        let [small, large] = [small_bytes, memory_bytes - small_bytes].map(|total_bytes| {
            Arc::new(Mutex::new(QueueGroup { total_bytes, ..Default::default() }))
        });
        Self { small, large }
    }

    /// Fails with `overloaded` if `step` of a content of `size` would wait too long.
    pub fn admit_step(&self, step: SaveStep, size: u64) -> Result<()> {
        // A small job is short, and the server limits the number of their requests.
        let Some(key @ (_, 1..)) = find_queue_key(JobClass::Save, size) else { return Ok(()) };
        let count_waiting =
            |queue: &JobQueue| queue.flows.values().map(|flow| flow.jobs.len()).sum();
        let waiting_count: usize = self.large.lock().queues.get(&key).map_or(0, count_waiting);
        if waiting_count < step as usize {
            return Ok(());
        }
        // The error is final, because a fallback holder would first have to fetch the base.
        let message = format!(
            "the holder has waiting_count={waiting_count} jobs on contents like this one of \
             size={size}; retry later"
        );
        Err(ErrorCode::Overloaded.with_message(message))
    }

    /// Waits until a job of `size` may run, which it may while it holds the result. One that needs
    /// more than all the memory runs alone.
    pub(super) async fn acquire_permit(&self, context: JobContext, size: u64) -> Option<Ticket> {
        let queue_key = find_queue_key(context.class, size)?;
        let group = if queue_key.1 == 0 { &self.small } else { &self.large };
        // Background work is no request, and its jobs run in order of arrival.
        let request_size =
            if context.class.is_request() { context.get_size().max(size) } else { 1 };
        let flow_key = FlowKey { user: context.user, request_size };
        let (start_sender, start_receiver) = oneshot::channel();
        let id = {
            let group = &mut *group.lock();
            group.last_job_id += 1;
            let memory_bytes = estimate_memory_bytes(size).min(group.total_bytes);
            let create_flow = || Flow { jobs: BTreeMap::new(), deadline: context.get_deadline() };
            let flows = &mut group.queues.entry(queue_key).or_default().flows;
            let jobs = &mut flows.entry(flow_key).or_insert_with(create_flow).jobs;
            jobs.insert(group.last_job_id, WaitingJob { context, memory_bytes, start_sender });
            group.start_jobs();
            group.last_job_id
        };
        let ticket = Ticket { group: group.clone(), queue_key, flow_key, id };
        start_receiver.await.ok().map(|()| ticket)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::{BoxFuture, MaybeDone, maybe_done};
    use tokio::time::advance;

    use super::*;

    const MIB: u64 = 1 << 20;

    struct Job<'a>(MaybeDone<BoxFuture<'a, Option<Ticket>>>);

    impl Job<'_> {
        fn is_running(&mut self) -> bool {
            (&mut self.0).now_or_never().is_some()
        }
    }

    /// Queues one request with `job_count` jobs of `size`.
    fn submit_jobs<'a>(
        queues: &'a JobQueues,
        (class, user): (JobClass, &str),
        job_count: u64,
        size: u64,
    ) -> Vec<Job<'a>> {
        let context = JobContext::new(class, UserKey::new(user));
        context.raise_size(job_count * size);
        let create_job = |_| Job(maybe_done(queues.acquire_permit(context.clone(), size).boxed()));
        let mut jobs = Vec::from_iter((0..job_count).map(create_job));
        count_running(&mut jobs);
        jobs
    }

    fn submit_save<'a>(queues: &'a JobQueues, job_count: u64, size: u64) -> Vec<Job<'a>> {
        submit_jobs(queues, (JobClass::Save, "artist"), job_count, size)
    }

    fn count_running(jobs: &mut [Job]) -> usize {
        jobs.iter_mut().map(Job::is_running).filter(|is_running| *is_running).count()
    }

    #[tokio::test(start_paused = true)]
    async fn jobs_stay_within_the_memory_and_large_ones_leave_some_for_small_ones() {
        let queues = JobQueues::new(400 * MIB);
        let mut requests = [230, 3, 1].map(|size_mib| submit_save(&queues, 30, size_mib * MIB));
        assert_eq!(requests.each_mut().map(|jobs| count_running(jobs)), [1, 0, 20]);
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_of_other_classes_neither_refuses_nor_delays_a_save() {
        let (queues, size) = (JobQueues::new(2 << 30), 20 * MIB);
        let mut requests = [JobClass::Read, JobClass::Replication, JobClass::Repair]
            .map(|class| submit_jobs(&queues, (class, "artist"), 100, size));
        assert_eq!(requests.each_mut().map(|jobs| count_running(jobs)), [4; 3]);
        assert!(queues.admit_step(SaveStep::Signature, size).is_ok());
        assert_eq!(count_running(&mut submit_save(&queues, 100, size)), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn full_queue_refuses_only_new_saves_of_its_size() {
        let (queues, size) = (JobQueues::new(2 << 30), 3 * MIB);
        let mut jobs = Vec::new();
        let mut add_saves = |count| {
            jobs.extend((0..count).flat_map(|_| submit_save(&queues, 1, size)));
            [SaveStep::Signature, SaveStep::Insert]
                .map(|step| queues.admit_step(step, size).is_ok())
        };
        assert_eq!(add_saves(8 + 23), [true, true]);
        assert_eq!(add_saves(1), [false, true]);
        assert_eq!(add_saves(40), [false, false]);
        assert_eq!(count_running(&mut jobs), 8);
        for other_size in [2 * MIB, 17 * MIB] {
            assert!(queues.admit_step(SaveStep::Signature, other_size).is_ok());
            assert!(submit_save(&queues, 1, other_size)[0].is_running());
        }
        jobs.remove(0);
        assert_eq!([jobs[7].is_running(), jobs[8].is_running()], [true, false]);
        jobs.clear();
        assert!(queues.admit_step(SaveStep::Signature, size).is_ok());
        assert_eq!(queues.large.lock().used_bytes, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn save_of_one_file_does_not_wait_for_a_large_change() {
        let queues = JobQueues::new(2 << 30);
        let mut change = submit_save(&queues, 200, 20 * MIB);
        assert!(submit_save(&queues, 1, 20 * MIB)[0].is_running());
        assert_eq!(count_running(&mut change), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn late_change_precedes_a_small_save_with_one_job() {
        let queues = JobQueues::new(2 << 30);
        let mut change = submit_save(&queues, 200, 20 * MIB);
        advance(Duration::from_secs(60)).await;
        let mut save = submit_save(&queues, 1, 20 * MIB);
        assert!(!save[0].is_running());
        change.remove(0);
        assert_eq!((count_running(&mut change), save[0].is_running()), (4, true));
    }

    #[tokio::test(start_paused = true)]
    async fn user_without_running_jobs_passes_the_backlog_of_another() {
        let queues = JobQueues::new(2 << 30);
        let submit = |index| submit_save(&queues, 1, 20 * MIB + index);
        let mut backlog = Vec::from_iter((0..50).flat_map(submit));
        advance(Duration::from_secs(1)).await;
        let mut save = submit_jobs(&queues, (JobClass::Save, "designer"), 1, 30 * MIB);
        backlog.remove(0);
        assert_eq!((count_running(&mut backlog), save[0].is_running()), (3, true));
    }

    #[tokio::test(start_paused = true)]
    async fn repair_that_needs_all_memory_starts_amid_saves() {
        let queues = JobQueues::new(400 * MIB);
        let mut save = submit_save(&queues, 1, 20 * MIB);
        let mut repair = submit_jobs(&queues, (JobClass::Repair, ""), 1, 256 * MIB);
        let mut passed_count = 0;
        while save[0].is_running() {
            advance(Duration::from_millis(100)).await;
            assert!(!repair[0].is_running() && passed_count < 20);
            save = submit_save(&queues, 1, 20 * MIB);
            passed_count += 1;
        }
        assert_eq!((passed_count, repair[0].is_running()), (20, true));
    }
}
