//! Logs the phases of one command, in its process and on every node that works for it.

use std::num::NonZeroU64;
use std::sync::OnceLock;
use std::time::Instant;

use crate::JobContext;

static PROCESS_TRACE_ID: OnceLock<NonZeroU64> = OnceLock::new();

/// Gives `trace_id` to every later job of this process. Only the first call has an effect.
pub fn trace_process(trace_id: NonZeroU64) {
    PROCESS_TRACE_ID.get_or_init(|| trace_id);
}

pub(crate) fn get_process_trace_id() -> Option<NonZeroU64> {
    PROCESS_TRACE_ID.get().copied()
}

/// A period of a traced job. Dropping it logs its duration, with the target `phases`.
pub struct Phase {
    trace_id: NonZeroU64,
    kind: &'static str,
    subject: String,
    start_time: Instant,
}

impl Phase {
    /// Returns `None` unless the current job is traced and the log takes phases.
    #[must_use]
    pub fn start<S: ToString>(kind: &'static str, get_subject: impl FnOnce() -> S) -> Option<Self> {
        if !tracing::enabled!(target: "phases", tracing::Level::DEBUG) {
            return None;
        }
        let trace_id = JobContext::get_current().trace_id?;
        Some(Self {
            trace_id,
            kind,
            subject: get_subject().to_string(),
            start_time: Instant::now(),
        })
    }
}

impl Drop for Phase {
    fn drop(&mut self) {
        let Self { trace_id, kind, subject, start_time } = self;
        let (trace_id, duration_us) = (trace_id.get(), start_time.elapsed().as_micros() as u64);
        tracing::debug!(target: "phases", trace_id, duration_us, kind, subject);
    }
}
