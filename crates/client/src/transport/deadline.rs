//! The deadline of one attempt for the head of its reply.
//!
//! Probes show only that a URL answers. The connection of an attempt may have lost its route, or
//! lead through a load balancer to a paused node.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Body, IDLE_TIMEOUT};

/// The lowest rate of a transfer that a node waits for.
const WORK_BYTES_PER_S: u64 = 256 << 10;
/// The bytes that sockets and proxies may hold after the connection has accepted them.
const BUFFERED_BYTES_MAX: u64 = 8 << 20;
/// After a timeout, those bytes may take this many times as long.
const SLOW_LINK_FACTOR: u64 = 32;
/// The connection accepts a frame whole, so only short frames show its progress.
const FRAME_BYTES_MAX: usize = 256 << 10;

/// Returns how long a connection may be silent while `pending_bytes` are transferred elsewhere.
pub(super) fn compute_timeout(pending_bytes: u64) -> Duration {
    IDLE_TIMEOUT + Duration::from_secs(pending_bytes / WORK_BYTES_PER_S)
}

struct BodyProgress {
    last_frame_time: Instant,
    sent_bytes: u64,
    has_ended: bool,
}

pub(super) struct ReplyDeadline {
    progress: Arc<Mutex<BodyProgress>>,
    work_bytes: u64,
    allows_slow_link: bool,
}

impl ReplyDeadline {
    /// Returns the deadline, and the `body` whose progress extends it. After its end, the node may
    /// transfer the body or `work_bytes`, whichever is longer.
    pub fn observe_body(body: Body, work_bytes: u64, allows_slow_link: bool) -> (Self, Body) {
        let (last_frame_time, has_ended) = (Instant::now(), body.is_end_stream());
        let progress =
            Arc::new(Mutex::new(BodyProgress { last_frame_time, sent_bytes: 0, has_ended }));
        let body = ObservedBody { inner: body, unsent: Bytes::new(), progress: progress.clone() };
        (Self { progress, work_bytes, allows_slow_link }, body.boxed_unsync())
    }

    /// Returns the timeout that has passed without progress.
    pub async fn wait_until_expired(&self) -> Duration {
        loop {
            let BodyProgress { last_frame_time, sent_bytes, has_ended } = *self.progress.lock();
            let link_factor = if self.allows_slow_link { SLOW_LINK_FACTOR } else { 1 };
            let work_bytes = if has_ended { self.work_bytes.max(sent_bytes) } else { 0 };
            let pending_bytes = sent_bytes.min(BUFFERED_BYTES_MAX) * link_factor + work_bytes;
            let timeout = compute_timeout(pending_bytes);
            if last_frame_time.elapsed() >= timeout {
                return timeout;
            }
            tokio::time::sleep_until(last_frame_time + timeout).await;
        }
    }
}

struct ObservedBody {
    inner: Body,
    unsent: Bytes,
    progress: Arc<Mutex<BodyProgress>>,
}

impl HttpBody for ObservedBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        if self.unsent.is_empty() {
            let frame = ready!(Pin::new(&mut self.inner).poll_frame(context)?);
            match frame.map(Frame::into_data) {
                Some(Ok(bytes)) => self.unsent = bytes,
                other => return Poll::Ready(other.and_then(Result::err).map(Ok)),
            }
        }
        let length = self.unsent.len().min(FRAME_BYTES_MAX);
        let frame = Frame::data(self.unsent.split_to(length));
        let mut progress = self.progress.lock();
        progress.last_frame_time = Instant::now();
        progress.sent_bytes += length as u64;
        Poll::Ready(Some(Ok(frame)))
    }

    fn is_end_stream(&self) -> bool {
        self.unsent.is_empty() && self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let length = self.inner.size_hint().exact().map(|length| length + self.unsent.len() as u64);
        length.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}

/// The connection drops a body when it has taken the last byte, without polling for its end.
impl Drop for ObservedBody {
    fn drop(&mut self) {
        self.progress.lock().has_ended = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::RequestBody;

    fn create_body(frame_count: usize) -> Body {
        RequestBody::from(vec![0; frame_count * FRAME_BYTES_MAX]).open()
    }

    #[tokio::test(start_paused = true)]
    async fn progress_and_work_extend_the_deadline() {
        let (deadline, mut body) =
            ReplyDeadline::observe_body(create_body(4), 100 * WORK_BYTES_PER_S, false);
        let start_time = Instant::now();
        let send_body = async move {
            while body.frame().await.is_some() {
                tokio::time::sleep(IDLE_TIMEOUT).await;
            }
        };
        let measure_expiry = async {
            deadline.wait_until_expired().await;
            start_time.elapsed()
        };
        let (_, elapsed) = tokio::join!(send_body, measure_expiry);
        assert_eq!(elapsed.as_secs(), 4 * IDLE_TIMEOUT.as_secs() + 4 + 100);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_body_gets_time_only_for_its_buffered_bytes() {
        for (allows_slow_link, expected_s) in [(false, 1), (true, SLOW_LINK_FACTOR)] {
            let (deadline, mut body) =
                ReplyDeadline::observe_body(create_body(2), 1 << 30, allows_slow_link);
            body.frame().await.unwrap().unwrap();
            let timeout = deadline.wait_until_expired().await;
            assert_eq!(timeout, IDLE_TIMEOUT + Duration::from_secs(expected_s));
        }
    }
}
