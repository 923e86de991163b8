//! The HTTP mechanics that the handlers share.

mod range;
mod request;
mod response;

pub use deltastore_system::{join_task, run_blocking, run_scoped_task};
pub use range::{Selection, select_range};
pub use request::{
    CONTENT_MEMORY_FACTOR, RequestBody, SPOOL_MEMORY_BYTES, check_body_headers, convert_io_error,
};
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

/// Runs `job`, first handing this thread's other tasks to another thread if `is_slow`.
pub fn run_inline<T>(is_slow: bool, job: impl FnOnce() -> T) -> T {
    if is_slow { tokio::task::block_in_place(job) } else { job() }
}

/// Runs each poll of `future` like `run_inline`. A thread that computes for long may be the one that
/// should poll the sockets, so that clients and peers would take this node for silent.
pub async fn poll_inline<T>(is_slow: bool, future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    std::future::poll_fn(|context| run_inline(is_slow, || future.as_mut().poll(context))).await
}
