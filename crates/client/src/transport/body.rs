//! The body of a request, which can be sent repeatedly, and while it is still being written.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use futures::stream;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;
use tokio::sync::watch;

pub(crate) type Body = UnsyncBoxBody<Bytes, io::Error>;

/// Shorter writes are collected, so that a body is not sent in many small packets.
const CHUNK_BYTES_MIN: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Written {
    chunks: Vec<Bytes>,
    /// All bytes, once they are written.
    complete: Option<Bytes>,
}

#[derive(Clone)]
pub(crate) enum RequestBody {
    Complete(Bytes),
    /// A request with this body is cut if the writer is dropped before `BodyWriter::finish`.
    Growing(watch::Receiver<Written>),
    /// Produced anew for each request, and never held whole.
    Streamed(Arc<dyn Fn() -> Body + Send + Sync>),
}

impl<T: Into<Bytes>> From<T> for RequestBody {
    fn from(bytes: T) -> Self {
        Self::Complete(bytes.into())
    }
}

impl RequestBody {
    /// Returns `None` while the body is being written, and if it was discarded.
    pub fn get_bytes(&self) -> Option<Bytes> {
        match self {
            Self::Complete(bytes) => Some(bytes.clone()),
            Self::Growing(written) => written.borrow().complete.clone(),
            Self::Streamed(_) => None,
        }
    }

    /// Returns whether the body is complete or, if `accepts_prefix`, has begun. It is false once the
    /// body is discarded.
    pub async fn wait_for_bytes(&self, accepts_prefix: bool) -> bool {
        let Self::Growing(written) = self else { return true };
        let is_ready = |state: &Written| {
            state.complete.is_some() || accepts_prefix && !state.chunks.is_empty()
        };
        written.clone().wait_for(is_ready).await.is_ok()
    }

    pub fn open(&self) -> Body {
        let written = match (self.get_bytes(), self) {
            (None, Self::Growing(written)) => written.clone(),
            (_, Self::Streamed(open)) => return open(),
            (bytes, _) => {
                let body = Full::new(bytes.unwrap_or_default());
                return body.map_err(|never| match never {}).boxed_unsync();
            }
        };
        let read_chunk = |(mut written, index): (watch::Receiver<Written>, usize)| async move {
            let is_ready = |state: &Written| state.complete.is_some() || index < state.chunks.len();
            let state = written.wait_for(is_ready).await.map_err(io::Error::other)?;
            let frame = state.chunks.get(index).cloned().map(Frame::data);
            drop(state);
            Ok(frame.map(|frame| (frame, (written, index + 1))))
        };
        StreamBody::new(stream::try_unfold((written, 0), read_chunk)).boxed_unsync()
    }
}

/// Writes a `RequestBody::Growing`.
pub(crate) struct BodyWriter {
    sender: watch::Sender<Written>,
    bytes: Vec<u8>,
    sent_length: usize,
    early_bytes_max: usize,
}

impl BodyWriter {
    /// Only the first `early_bytes_max` are sent before `finish`, which bounds what a discarded
    /// body has cost.
    pub fn create(early_bytes_max: usize) -> (Self, RequestBody) {
        let (sender, receiver) = watch::channel(Written::default());
        let writer = Self { sender, bytes: Vec::new(), sent_length: 0, early_bytes_max };
        (writer, RequestBody::Growing(receiver))
    }

    pub fn finish(self) {
        let bytes = Bytes::from(self.bytes);
        self.sender.send_modify(|written| {
            written.chunks.push(bytes.slice(self.sent_length..));
            written.complete = Some(bytes);
        });
    }
}

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes.extend_from_slice(bytes);
        let end = self.bytes.len().min(self.early_bytes_max);
        if end >= self.sent_length + CHUNK_BYTES_MIN {
            let chunk = Bytes::copy_from_slice(&self.bytes[self.sent_length..end]);
            self.sender.send_modify(|written| written.chunks.push(chunk));
            self.sent_length = end;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_prefix_is_sent_early_and_only_a_finished_body_ends() {
        for is_finished in [true, false] {
            let (mut writer, body) = BodyWriter::create(2 * CHUNK_BYTES_MIN);
            let (content, mut sent) = (vec![7; 3 * CHUNK_BYTES_MIN], body.open());
            writer.write_all(&content).unwrap();
            let prefix = sent.frame().await.unwrap().unwrap().into_data().unwrap();
            assert_eq!(prefix.len(), 2 * CHUNK_BYTES_MIN);
            assert!(sent.frame().now_or_never().is_none());
            if is_finished {
                writer.finish()
            } else {
                drop(writer)
            }
            assert_eq!(body.wait_for_bytes(false).await, is_finished);
            let rest = sent.collect().await.map(|rest| [prefix, rest.to_bytes()].concat());
            assert_eq!(rest.ok(), is_finished.then_some(content));
        }
    }
}
