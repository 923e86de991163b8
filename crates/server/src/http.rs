//! The HTTP mechanics that the handlers share.

mod range;
mod request;
mod response;

pub use range::{Selection, select_range};
pub use request::{RequestBody, SPOOL_MEMORY_BYTES, check_body_headers, convert_io_error};
pub use response::*;

use deltastore_model::{Error, ErrorCode};

pub fn create_request_error(message: impl Into<String>) -> Error {
    ErrorCode::InvalidRequest.with_message(message)
}

pub fn check_limit(name: &str, value: u64, limit: u64) -> deltastore_model::Result<()> {
    if value > limit {
        let message = format!("{name}={value} exceeds the limit of {limit}; send less at once");
        return Err(ErrorCode::TooLarge.with_message(message));
    }
    Ok(())
}

/// Runs `job` on a thread that may block.
pub async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    join_task(tokio::task::spawn_blocking(job)).await
}

/// Returns the result of `task`. A task fails only while the process stops, since a panic aborts.
pub async fn join_task<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await {
        Ok(result) => result,
        Err(_) => std::future::pending().await,
    }
}

/// Runs `job`, first handing this thread's other tasks to another thread if `is_slow`.
pub fn run_inline<T>(is_slow: bool, job: impl FnOnce() -> T) -> T {
    if is_slow { tokio::task::block_in_place(job) } else { job() }
}
