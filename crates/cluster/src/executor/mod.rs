//! Tasks, blocking jobs, and the limits that keep background work from delaying requests.

mod core_probe;
mod gauge;
mod job_queue;
mod jobs;
mod lateness;
mod polling;
mod shared_run;
mod throttle;

pub(crate) use gauge::{Gauge, GaugeGuard};
pub(crate) use job_queue::{JobPermit, JobQueues, SaveStep, get_job_permit};
pub(crate) use jobs::Executor;
pub(crate) use lateness::LatenessGuard;
pub(crate) use polling::PollTimer;
pub(crate) use shared_run::SharedRuns;
pub(crate) use throttle::{
    DutyCycle, STEP_BYTES, THROTTLED_BYTES_MAX, compute_step_length, stop_yielding,
    yield_if_background,
};
