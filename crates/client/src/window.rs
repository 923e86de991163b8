//! The limit on the bytes that the requests of one save or download have in flight.
//!
//! Concurrent requests share the link and end together, so on a link that resets its connections
//! before that, none would ever end. There is no limit until a connection is cut.

use std::time::{Duration, Instant};

use tokio::sync::{Mutex, watch};

use crate::{Error, Result};

/// After a cut, the limit is the bytes in flight divided by this.
const DECREASE_DIVISOR: u64 = 4;
/// After a reply, the limit grows by the bytes of its request divided by this.
const INCREASE_DIVISOR: u64 = 2;
/// An estimate of what an item adds to a request and its reply, besides its content.
const ITEM_OVERHEAD_BYTES: u64 = 512;

struct State {
    limit_bytes: u64,
    in_flight_bytes: u64,
    /// The requests that began before a decrease were cut by the same reset, and cause no other.
    decrease_count: u32,
    change_time: Option<Instant>,
}

impl State {
    /// Returns the count and the bytes of the first `sizes` that fit in the limit: at least one.
    fn select_prefix(&self, sizes: &[u64]) -> (usize, u64) {
        let (mut item_count, mut byte_count) = (0, 0);
        for size in sizes.iter().map(|size| size + ITEM_OVERHEAD_BYTES) {
            if item_count > 0 && byte_count + size > self.limit_bytes {
                break;
            }
            (item_count, byte_count) = (item_count + 1, byte_count + size);
        }
        (item_count, byte_count)
    }

    fn has_capacity(&self, sizes: &[u64]) -> bool {
        self.in_flight_bytes == 0
            || self.in_flight_bytes + self.select_prefix(sizes).1 <= self.limit_bytes
    }
}

pub(crate) struct Window {
    state: watch::Sender<State>,
    /// Admits the waiting requests in order.
    queue: Mutex<()>,
}

impl Default for Window {
    fn default() -> Self {
        let state = State {
            limit_bytes: u64::MAX,
            in_flight_bytes: 0,
            decrease_count: 0,
            change_time: None,
        };
        Self { state: watch::Sender::new(state), queue: Mutex::default() }
    }
}

/// The bytes of one attempt, which are in flight until this is dropped.
struct Permit<'a> {
    window: &'a Window,
    byte_count: u64,
    decrease_count: u32,
}

impl Permit<'_> {
    fn record_result<T>(self, result: &Result<T>) {
        self.window.state.send_modify(|state| {
            let limit_bytes = match result {
                Ok(_) => state.limit_bytes.saturating_add(self.byte_count / INCREASE_DIVISOR),
                Err(error @ Error::Connection(_))
                    if !error.is_timeout() && self.decrease_count == state.decrease_count =>
                {
                    state.decrease_count += 1;
                    state.limit_bytes.min(state.in_flight_bytes / DECREASE_DIVISOR)
                }
                Err(_) => return,
            };
            if result.is_ok() || limit_bytes < state.limit_bytes {
                (state.limit_bytes, state.change_time) = (limit_bytes, Some(Instant::now()));
            }
        });
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.window.state.send_modify(|state| state.in_flight_bytes -= self.byte_count);
    }
}

/// The attempts of one request of a window.
pub(crate) struct WindowRequest<'a> {
    window: &'a Window,
    /// Held by the oldest attempt. A hedge does not wait for the bytes of the attempt that stalled.
    attempt_lock: Mutex<()>,
}

impl<'a> WindowRequest<'a> {
    pub fn new(window: &'a Window) -> Self {
        Self { window, attempt_lock: Mutex::default() }
    }

    /// Waits for capacity, and calls `send` with the count of the first `sizes` that it may transfer.
    pub async fn send_items<T, F: Future<Output = Result<T>>>(
        &self,
        sizes: &[u64],
        send: impl FnOnce(usize) -> F,
    ) -> Result<T> {
        let (window, oldest_guard) = (self.window, self.attempt_lock.try_lock());
        let mut queue_guard = None;
        if oldest_guard.is_ok() {
            queue_guard = Some(window.queue.lock().await);
            let _ = window.state.subscribe().wait_for(|state| state.has_capacity(sizes)).await;
        }
        let (mut item_count, mut permit) = (0, Permit { window, byte_count: 0, decrease_count: 0 });
        window.state.send_modify(|state| {
            (item_count, permit.byte_count) = state.select_prefix(sizes);
            permit.decrease_count = state.decrease_count;
            state.in_flight_bytes += permit.byte_count;
        });
        drop(queue_guard);
        let result = send(item_count).await;
        permit.record_result(&result);
        result
    }

    /// Repeats `run_attempts` after a connection error, unless the window has had neither a reply
    /// nor a decrease for `retry_timeout`.
    pub async fn repeat_while_progressing<T, F: Future<Output = Result<T>>>(
        &self,
        retry_timeout: Duration,
        run_attempts: impl Fn() -> F,
    ) -> Result<T> {
        loop {
            let result = run_attempts().await;
            let change_time = self.window.state.borrow().change_time;
            if !matches!(result, Err(Error::Connection(_) | Error::Unreachable(_)))
                || change_time.is_none_or(|time| time.elapsed() >= retry_timeout)
            {
                return result;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::{FutureExt, poll};

    use super::*;

    const SIZES: [u64; 8] = [(1 << 20) - ITEM_OVERHEAD_BYTES; 8];

    fn create_cut() -> Result<usize> {
        Err(Error::Connection("cut".into()))
    }

    /// Returns the count of the items that `request` may send now.
    fn send_now(request: &WindowRequest) -> Option<usize> {
        request.send_items(&SIZES, |count| ready(Ok(count))).now_or_never().map(Result::unwrap)
    }

    #[tokio::test]
    async fn limit_decreases_once_per_reset_and_grows_with_replies() {
        let window = Window::default();
        let requests = [(); 2].map(|()| WindowRequest::new(&window));
        let cut_later = |_| tokio::task::yield_now().map(|()| create_cut());
        let attempts = requests.iter().map(|request| request.send_items(&SIZES, cut_later));
        futures::future::join_all(attempts).await;
        assert_eq!([(); 3].map(|()| send_now(&requests[0])), [4, 6, 8].map(Some));
    }

    #[tokio::test]
    async fn only_a_hedge_exceeds_the_limit() {
        let window = Window::default();
        let [first, second] = [(); 2].map(|()| WindowRequest::new(&window));
        first.send_items(&SIZES, |_| ready(create_cut())).await.unwrap_err();
        let mut stalled = Box::pin(first.send_items(&SIZES, |_| pending::<Result<()>>()));
        assert!(poll!(&mut stalled).is_pending());
        assert_eq!((send_now(&second), send_now(&first)), (None, Some(2)));
        drop(stalled);
        assert_eq!(send_now(&second), Some(3));
    }
}
