//! Notices that a client has closed its connection during a request.
//!
//! hyper can do that only for all requests of a connection, and a save must not stop at an arbitrary step.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

/// Unread bytes, such as the `close_notify` of TLS, keep the socket readable. Its end is then polled.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
struct SharedReader(Arc<Mutex<OwnedReadHalf>>);

impl AsyncRead for SharedReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

pub(super) struct DisconnectionWatch {
    reader: SharedReader,
    is_enabled: AtomicBool,
}

impl DisconnectionWatch {
    /// Returns a disabled watch of `stream`, and the stream to use in its place.
    pub fn new(stream: TcpStream) -> (Self, impl AsyncRead + AsyncWrite + Send) {
        let (reader, writer) = stream.into_split();
        let reader = SharedReader(Arc::new(reader.into()));
        (Self { reader: reader.clone(), is_enabled: false.into() }, tokio::io::join(reader, writer))
    }

    pub fn set_enabled(&self, is_enabled: bool) {
        self.is_enabled.store(is_enabled, Ordering::Relaxed);
    }

    /// Returns when the watch is enabled and the client has ended its stream. The task that reads the
    /// stream must poll this after each of its steps.
    pub async fn wait_until_closed(&self) {
        loop {
            let poll_readable =
                |context: &mut Context| match self.is_enabled.load(Ordering::Relaxed) {
                    true => self.reader.0.lock().poll_peek(context, &mut ReadBuf::new(&mut [0])),
                    false => Poll::Pending,
                };
            let _ = std::future::poll_fn(poll_readable).await;
            let readiness = self.reader.0.lock().ready(Interest::READABLE).now_or_never();
            if matches!(readiness, Some(Ok(readiness)) if readiness.is_read_closed()) {
                return;
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}
