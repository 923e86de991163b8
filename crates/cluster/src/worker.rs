//! The interface of every background loop, and the status that each reports.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_scheduler::{JobClass, JobContext};
use derive_new::new;
use parking_lot::Mutex;

use crate::executor::Executor;
use crate::rpc::{Failure, Outcome};

/// What a step reports about the work that remains.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WorkerState {
    /// The next step starts at once.
    Busy,
    /// The next step starts after `Worker::wait_for_work`.
    Idle,
}

pub(crate) trait Worker: Send + 'static {
    const NAME: &str;
    /// `Read` for a part of the protocol that requests wait for.
    const CLASS: JobClass;
    /// Whether the first step follows `wait_for_work`.
    const STARTS_IDLE: bool = false;

    fn run_step(&mut self) -> impl Future<Output = Outcome<WorkerState>> + Send;

    fn wait_for_work(&mut self) -> impl Future<Output = ()> + Send;

    /// Waits after a step that failed.
    fn wait_to_retry(&mut self) -> impl Future<Output = ()> + Send {
        self.wait_for_work()
    }
}

/// The steps since the start of all workers of one name.
#[derive(Clone, Debug, Default)]
pub struct WorkerStatus {
    pub step_count: u64,
    pub failure_count: u64,
    /// The error of the latest step, if it failed.
    pub error: Option<String>,
}

/// Runs a node's workers.
#[derive(new)]
pub(crate) struct Workers {
    executor: Arc<Executor>,
    #[new(default)]
    statuses: Mutex<BTreeMap<&'static str, WorkerStatus>>,
}

impl Workers {
    pub fn start_worker(self: &Arc<Self>, worker: impl Worker) {
        self.start_worker_until(worker, std::future::pending());
    }

    /// Runs `worker` until `end` completes, which cancels the step in progress.
    pub fn start_worker_until<W: Worker>(
        self: &Arc<Self>,
        mut worker: W,
        end: impl Future<Output = ()> + Send + 'static,
    ) {
        let workers = self.clone();
        self.statuses.lock().entry(W::NAME).or_default();
        let steps = async move {
            if W::STARTS_IDLE {
                worker.wait_for_work().await;
            }
            loop {
                let outcome = worker.run_step().await;
                workers.record_step(W::NAME, outcome.as_ref().err());
                match outcome {
                    Ok(WorkerState::Busy) => {}
                    Ok(WorkerState::Idle) => worker.wait_for_work().await,
                    Err(_) => worker.wait_to_retry().await,
                }
            }
        };
        self.executor.spawn_task(JobContext::from_class(W::CLASS).run_async(async move {
            tokio::select! {
                biased;
                () = end => {}
                () = steps => {}
            }
        }));
    }

    fn record_step(&self, name: &'static str, failure: Option<&Failure>) {
        failure.inspect(|failure| tracing::debug!(worker = name, %failure, "a step failed"));
        let mut statuses = self.statuses.lock();
        let status = statuses.entry(name).or_default();
        status.step_count += 1;
        status.failure_count += u64::from(failure.is_some());
        status.error = failure.map(Failure::to_string);
    }

    pub fn get_statuses(&self) -> BTreeMap<&'static str, WorkerStatus> {
        self.statuses.lock().clone()
    }
}
