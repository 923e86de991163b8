//! The log of a workspace command's phases.

use deltastore_scheduler::{Phase, trace_process};

const TRACE_VARIABLE: &str = "DELTASTORE_TRACE";

/// If `TRACE_VARIABLE` is set, logs phases to stderr as JSON lines, and returns that of the command.
pub fn start_trace() -> Option<Phase> {
    std::env::var_os(TRACE_VARIABLE).filter(|value| !value.is_empty())?;
    let subscriber = tracing_subscriber::fmt().json().flatten_event(true);
    subscriber.with_env_filter("phases=debug").with_writer(std::io::stderr).init();
    trace_process(rand::random());
    Phase::start("command", || "")
}
