//! Runs a node's tasks and store jobs. A job gets its `target`, which it keeps alive.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use deltastore_runtime::Host;
use deltastore_runtime::progress::ProgressRelay;
use deltastore_scheduler::{JobClass, JobContext, Phase, run_serially};
use derive_new::new;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::core_probe::lacks_cores;
use super::job_queue::{JobQueues, SaveStep, run_with_permit};
use super::lateness::LatenessMeter;
use super::throttle::{DutyCycle, THROTTLED_BYTES_MAX, Throttle, run_yielding};

/// The largest content that a store operation handles on an async thread.
const SHORT_CONTENT_BYTES: u64 = 128 << 10;
/// The index lookups of one step, and those that are made on an async thread.
const STEP_LOOKUP_COUNT: usize = 512;
const SHORT_LOOKUP_COUNT: usize = 64;
/// A throttled step that takes longer releases its permit, since it may wait for a hung disk.
const STEP_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a background job that waits on a slow node checks whether that has recovered.
const SLOWNESS_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A host discards a task or a job only while the process stops; a panic in one aborts it.
async fn receive_result<T>(receiver: oneshot::Receiver<T>) -> T {
    match receiver.await {
        Ok(result) => result,
        Err(_) => std::future::pending().await,
    }
}

#[derive(new)]
pub(crate) struct Executor {
    host: Arc<dyn Host>,
    #[new(default)]
    throttle: Throttle,
    job_queues: JobQueues,
    #[new(default)]
    pub lateness: LatenessMeter,
    /// A background job on a content holds it while this node is avoided.
    #[new(value = "Semaphore::new(1)")]
    serial_permit: Semaphore,
    /// A content disk may hang, and must not take the async threads with it.
    #[new(default)]
    has_content_disks: AtomicBool,
    /// The requests of users since the start.
    #[new(default)]
    request_count: AtomicU64,
    /// The contents acknowledged since the start.
    #[new(default)]
    acknowledged_count: AtomicU64,
}

impl Executor {
    pub fn generate_random(&self) -> u64 {
        self.host.generate_random()
    }

    pub fn get_time_us(&self) -> u64 {
        self.host.get_time_us()
    }

    pub fn has_threads(&self) -> bool {
        self.host.has_threads()
    }

    /// Starts `job` in the current context.
    pub fn spawn_blocking(&self, job: impl FnOnce() + Send + 'static) {
        let context = JobContext::get_current();
        self.host.spawn_blocking(Box::new(|| context.run_sync(job)));
    }

    /// Starts `task` in the current context.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.host.spawn_task(Box::pin(JobContext::get_current().run_async(task)));
    }

    /// Starts a `task` that serves other requests too, and so must not inherit the caller's deadline.
    pub(crate) fn spawn_shared_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.host.spawn_task(Box::pin(JobContext::from_class(JobClass::Read).run_async(task)));
    }

    /// Starts `task` now, in parallel with the caller. The result reports the progress of `task`,
    /// and dropping it does not cancel `task`.
    pub(crate) fn run_parallel<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        let relay = Arc::<ProgressRelay>::default();
        let task_relay = relay.clone();
        self.spawn_task(
            async move { drop(sender.send(task_relay.publish_progress(pin!(task)).await)) },
        );
        async move { relay.receive_progress(pin!(receive_result(receiver))).await }
    }

    /// Like `run_parallel`, but dropping the result cancels `task`.
    pub(crate) fn run_cancellable<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (guard, cancellation) = oneshot::channel::<()>();
        let output = self.run_parallel(async move {
            tokio::select! {
                biased;
                _ = cancellation => None,
                output = task => Some(output),
            }
        });
        async move {
            let _guard = guard;
            output.await.expect("the guard prevents a cancellation")
        }
    }

    /// Sleeps for 0.5 to 1.5 times `mean`, so that nodes do not act in lockstep.
    pub(crate) async fn sleep_with_jitter(&self, mean: Duration) {
        let permille = 500 + (self.host.generate_random() % 1000) as u32;
        tokio::time::sleep(mean * permille / 1000).await;
    }

    /// Notes a request of a user, to which background work gives way.
    pub fn record_request(&self) {
        self.request_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn get_request_count(&self) -> u64 {
        self.request_count.load(Ordering::Relaxed)
    }

    /// Notes an acknowledged content, to which background work gives way.
    pub fn record_acknowledgement(&self) {
        self.acknowledged_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn get_acknowledged_count(&self) -> u64 {
        self.acknowledged_count.load(Ordering::Relaxed)
    }

    fn get_activity_count(&self) -> u64 {
        self.get_request_count() + self.get_acknowledged_count()
    }

    /// Fails with `overloaded` if `step` of a content of `size` would wait too long.
    pub fn admit_step(&self, step: SaveStep, size: u64) -> Result<(), deltastore_model::Error> {
        self.job_queues.admit_step(step, size)
    }

    /// Runs `job` on a thread that may block.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.spawn_blocking(move || drop(sender.send(job())));
        receive_result(receiver).await
    }

    /// Runs a store operation: on this thread if `is_short`, else where it may block.
    pub async fn run_job<C: Send + Sync + 'static, T: Send + 'static>(
        &self,
        target: &Arc<C>,
        is_short: bool,
        job: impl FnOnce(&C) -> T + Send + 'static,
    ) -> T {
        let _phase = Phase::start("job", || std::any::type_name_of_val(&job));
        if is_short {
            return job(target);
        }
        let target = target.clone();
        self.run_blocking(move || job(&target)).await
    }

    pub fn record_content_disk(&self) {
        self.has_content_disks.store(true, Ordering::Relaxed);
    }

    /// Returns whether a content of `size` may be read or written on an async thread.
    pub fn is_short_content(&self, size: u64) -> bool {
        size <= SHORT_CONTENT_BYTES && !self.has_content_disks.load(Ordering::Relaxed)
    }

    /// Runs a store operation that passes over a whole content of `size`.
    pub async fn run_queued_job<C: Send + Sync + 'static, T: Send + 'static>(
        &self,
        target: &Arc<C>,
        size: u64,
        job: impl FnOnce(&C) -> T + Send + 'static,
    ) -> T {
        JobContext::get_current().raise_size(size);
        let lateness_guard = self.lateness.begin_operation();
        let run = move |target: &C| {
            let _lateness_guard = lateness_guard;
            job(target)
        };
        self.run_unmetered_job(target, size, run).await
    }

    /// Like `run_queued_job`, for a job whose wait, such as for a cold disk, does not make this node slow.
    pub async fn run_unmetered_job<C: Send + Sync + 'static, T: Send + 'static>(
        &self,
        target: &Arc<C>,
        size: u64,
        job: impl FnOnce(&C) -> T + Send + 'static,
    ) -> T {
        let phase = Phase::start("queue", || size);
        let permit = self.job_queues.acquire_permit(JobContext::get_current(), size).await;
        drop(phase);
        // A job outlives a cancelled request, so it holds the permit itself.
        let run = move |target: &C| run_with_permit(permit, || job(target));
        self.run_job(target, self.is_short_content(size), run).await
    }

    /// Returns whether other programs or machines have taken most cores. A simulation has none.
    pub async fn probe_cores(&self) -> bool {
        self.has_threads() && self.run_blocking(lacks_cores).await
    }

    /// Returns `None` as soon as this node is not avoided.
    async fn acquire_serial_permit(&self) -> Option<SemaphorePermit<'_>> {
        let mut acquire = pin!(self.serial_permit.acquire());
        while self.lateness.is_avoided() {
            if let Ok(permit) = timeout(SLOWNESS_POLL_INTERVAL, &mut acquire).await {
                return permit.ok();
            }
        }
        None
    }

    /// Like `run_queued_job`, but repair of a small content gives way to requests. On an avoided node,
    /// all background jobs share one thread, since more would take its few cores from the async threads.
    pub async fn run_content_job<C: Send + Sync + 'static, T: Send + 'static>(
        &self,
        target: &Arc<C>,
        size: u64,
        job: impl FnOnce(&C) -> T + Send + 'static,
    ) -> T {
        if JobContext::get_current_class().is_request() {
            return self.run_queued_job(target, size, job).await;
        }
        let permit = self.acquire_serial_permit().await;
        let is_serial = permit.is_some();
        let job =
            move |target: &C| if is_serial { run_serially(|| job(target)) } else { job(target) };
        if size > THROTTLED_BYTES_MAX {
            self.run_queued_job(target, size, job).await
        } else {
            self.run_repair_step(target, &self.throttle.content, job).await
        }
    }

    /// Waits until a pass of `run_pass_job` over contents of up to `size` may run, which it may while it
    /// holds the result.
    pub async fn begin_pass(&self, size: u64) -> Option<SemaphorePermit<'_>> {
        (size > THROTTLED_BYTES_MAX).then_some(())?;
        self.throttle.pass_permits.acquire().await.ok()
    }

    /// Like `run_content_job`, on one core while requests arrive. So all passes together leave three
    /// quarters of the cores to those.
    pub async fn run_pass_job<C: Send + Sync + 'static, T: Send + 'static>(
        &self,
        target: &Arc<C>,
        size: u64,
        job: impl FnOnce(&C) -> T + Send + 'static,
    ) -> T {
        let is_idle = self.throttle.is_idle(self.get_activity_count());
        let run =
            move |target: &C| if is_idle { job(target) } else { run_serially(|| job(target)) };
        self.run_content_job(target, size, run).await
    }

    /// Runs about a millisecond of index lookups or catalog updates. Those of repair give way to
    /// requests.
    pub async fn run_index_job<C: Send + Sync + 'static, T: Send + 'static>(
        &self,
        target: &Arc<C>,
        job: impl FnOnce(&C) -> T + Send + 'static,
    ) -> T {
        if JobContext::get_current_class().is_request() {
            self.run_job(target, false, job).await
        } else {
            self.run_repair_step(target, &self.throttle.catalog, job).await
        }
    }

    /// Returns those of `items` that satisfy `is_selected`, which costs an index lookup.
    pub async fn filter_in_steps<C: Send + Sync + 'static, T: Send + 'static, E: Send + 'static>(
        &self,
        target: &Arc<C>,
        items: Vec<T>,
        is_selected: fn(&C, &T) -> Result<bool, E>,
    ) -> Result<Vec<T>, E> {
        let is_short = items.len() <= SHORT_LOOKUP_COUNT;
        let (mut items, mut selected) = (items.into_iter(), Vec::new());
        while items.len() > 0 {
            let step_items = Vec::from_iter(items.by_ref().take(STEP_LOOKUP_COUNT));
            let filter = move |target: &C| {
                let select = |item| is_selected(target, &item).map(|is_so| is_so.then_some(item));
                let results = step_items.into_iter().map(select);
                results.filter_map(Result::transpose).collect::<Result<Vec<T>, E>>()
            };
            selected.extend(match is_short {
                true => filter(target)?,
                false => self.run_index_job(target, filter).await?,
            });
        }
        Ok(selected)
    }

    async fn run_repair_step<C: Send + Sync + 'static, T: Send + 'static>(
        &self,
        target: &Arc<C>,
        cycle: &DutyCycle,
        job: impl FnOnce(&C) -> T + Send + 'static,
    ) -> T {
        if self.throttle.is_idle(self.get_activity_count()) {
            self.run_job(target, false, job).await
        } else {
            self.run_throttled_step(target, cycle, job).await
        }
    }

    /// Runs `job` within the share of the time that `cycle` permits.
    pub async fn run_throttled_step<C: Send + Sync + 'static, T: Send + 'static>(
        &self,
        target: &Arc<C>,
        cycle: &DutyCycle,
        job: impl FnOnce(&C) -> T + Send + 'static,
    ) -> T {
        let mut permit = Some(cycle.acquire_permit().await);
        let start_time = Instant::now();
        let mut step =
            std::pin::pin!(self.run_job(target, false, |target| run_yielding(|| job(target))));
        let (result, wait) = loop {
            match timeout(STEP_TIMEOUT, &mut step).await {
                Ok(output) => break output,
                Err(_) => drop(permit.take()),
            }
        };
        let pause =
            cycle.record_step(start_time.elapsed().saturating_sub(wait), self.get_activity_count());
        if !pause.is_zero() {
            // The caller goes on, and its next step may take another permit.
            self.spawn_task(async move {
                sleep(pause).await;
                drop(permit);
            });
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use deltastore_runtime::SystemHost;

    use super::*;

    #[tokio::test]
    async fn cancellable_task_ends_with_its_result() {
        let executor = Executor::new(Arc::new(SystemHost::new()), JobQueues::new(1 << 30));
        let (mut sender, receiver) = oneshot::channel::<()>();
        drop(executor.run_cancellable(receiver));
        timeout(Duration::from_secs(60), sender.closed()).await.unwrap();
        assert_eq!(executor.run_cancellable(async { 7 }).await, 7);
    }

    #[tokio::test]
    async fn blocked_step_releases_its_permit() {
        let executor = Executor::new(Arc::new(SystemHost::new()), JobQueues::new(1 << 30));
        let (cycle, target) = (DutyCycle::new(1), Arc::new(()));
        let (sender, receiver) = std::sync::mpsc::channel();
        let wait_for_send = move |(): &()| receiver.recv_timeout(Duration::from_secs(60));
        let (received, _) = tokio::join!(
            biased;
            executor.run_throttled_step(&target, &cycle, wait_for_send),
            executor.run_throttled_step(&target, &cycle, move |()| sender.send(())),
        );
        assert_eq!(received, Ok(()));
    }

    #[tokio::test]
    async fn background_jobs_of_an_avoided_node_share_one_thread_until_it_recovers() {
        let executor = Executor::new(Arc::new(SystemHost::new()), JobQueues::new(1 << 30));
        let target = Arc::new(());
        let is_serial = |class| {
            let job = |(): &()| deltastore_scheduler::is_pool_thread();
            JobContext::from_class(class).run_async(executor.run_content_job(&target, 8 << 20, job))
        };
        executor.lateness.set_avoided(true);
        assert!(is_serial(JobClass::Repair).await);
        let _permit = executor.serial_permit.acquire().await;
        let mut waiting = pin!(is_serial(JobClass::Repair));
        assert!(futures::poll!(&mut waiting).is_pending());
        assert!(!is_serial(JobClass::Save).await);
        executor.lateness.set_avoided(false);
        assert!(!waiting.await);
    }
}
