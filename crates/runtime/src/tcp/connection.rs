//! Moves messages in both directions over one TLS stream.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use super::frame::{FRAME_BYTES, FrameDecoder, FrameEncoder, Message};

/// rustls alone reads 4 KiB per system call.
const READ_BUFFER_BYTES: usize = 64 << 10;
const TLS_RECORD_BYTES: usize = 16 << 10;
const TLS_RECORD_OVERHEAD_BYTES: usize = 22;
/// A connection keeps a write buffer up to this size while it has nothing to send.
const IDLE_BUFFER_BYTES: usize = 16 << 10;

pub type TlsStream = tokio_rustls::TlsStream<BufReader<TcpStream>>;

pub fn buffer_socket(socket: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(READ_BUFFER_BYTES, socket)
}

/// One task polls `send_messages` and `receive_messages` together, so the lock is uncontended.
pub struct Connection {
    stream: Mutex<TlsStream>,
    /// Set if the peer is at another site.
    wan_bytes_sent: Option<Arc<AtomicU64>>,
}

impl Connection {
    pub fn new(mut stream: TlsStream, wan_bytes_sent: Option<Arc<AtomicU64>>) -> Self {
        // A whole batch then leaves in one `writev`.
        let limit = Some(4 * FRAME_BYTES);
        match &mut stream {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(limit),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(limit),
        }
        Self { stream: Mutex::new(stream), wan_bytes_sent }
    }

    pub fn with_socket<T>(&self, action: impl FnOnce(&TcpStream) -> T) -> T {
        action(self.stream.lock().get_ref().0.get_ref())
    }

    /// Writes the messages of `queue` until it closes. Messages that are queued together share
    /// one system call; no timer delays a lone message.
    pub async fn send_messages(
        &self,
        mut queue: mpsc::UnboundedReceiver<Message>,
    ) -> io::Result<()> {
        let mut encoder = FrameEncoder::default();
        let mut batch = Vec::new();
        loop {
            if encoder.is_empty() && queue.is_empty() {
                batch.shrink_to(IDLE_BUFFER_BYTES);
                let Some(message) = queue.recv().await else { return Ok(()) };
                encoder.push_message(message);
            }
            while let Ok(message) = queue.try_recv() {
                encoder.push_message(message);
            }
            encoder.write_batch(&mut batch);
            self.write_bytes(&batch).await?;
            batch.clear();
        }
    }

    pub async fn write_bytes(&self, mut bytes: &[u8]) -> io::Result<()> {
        if let Some(counter) = &self.wan_bytes_sent {
            let overhead = bytes.len().div_ceil(TLS_RECORD_BYTES) * TLS_RECORD_OVERHEAD_BYTES;
            counter.fetch_add((bytes.len() + overhead) as u64, Ordering::Relaxed);
        }
        poll_fn(|context| {
            let mut stream = self.stream.lock();
            while !bytes.is_empty() {
                match ready!(Pin::new(&mut *stream).poll_write(context, bytes))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    count => bytes = &bytes[count..],
                }
            }
            Pin::new(&mut *stream).poll_flush(context)
        })
        .await
    }

    /// Waits until `messages` has at least one `(call_id, message)`.
    pub async fn receive_messages(
        &self,
        decoder: &mut FrameDecoder,
        messages: &mut Vec<(u64, Bytes)>,
    ) -> io::Result<()> {
        poll_fn(|context| {
            let mut stream = self.stream.lock();
            while messages.is_empty() {
                let plaintext = ready!(Pin::new(&mut *stream).poll_fill_buf(context))?;
                let length = plaintext.len();
                if length == 0 {
                    return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                }
                decoder.decode(plaintext, messages)?;
                Pin::new(&mut *stream).consume(length);
            }
            Poll::Ready(Ok(()))
        })
        .await
    }
}
