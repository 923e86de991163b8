//! Counts the buffer in which a connection collects a long request head, or reads a long body.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{Permit, Resource};

/// A head of up to this length is covered by `connection_count_max`.
const UNCOUNTED_BYTES: i64 = 16 << 10;
/// So is a read of up to this length. hyper enlarges its buffer after each read that fills it.
const UNCOUNTED_READ_BYTES: i64 = 32 << 10;
/// hyper refuses a head that exceeds its buffer.
const BUFFER_BYTES_MAX: i64 = 408 << 10;
/// That buffer grows by doubling.
const GROWTH_FACTOR: usize = 2;

/// The bytes that a connection has read after the body of its last request.
#[derive(Clone, Default)]
pub struct HeadLength(Arc<AtomicI64>);

impl HeadLength {
    /// Ends a head that at most `body_bytes` follow before the next one.
    pub fn expect_body(&self, body_bytes: u64) {
        self.0.store(-i64::try_from(body_bytes).unwrap_or(i64::MAX), Ordering::Relaxed);
    }
}

/// A stream whose reads fail if a long head gets no memory. The connection keeps its largest buffer,
/// and so `permit` keeps the reservation.
pub struct HeadMeter<S> {
    stream: S,
    permit: Permit,
    length: HeadLength,
}

impl<S> HeadMeter<S> {
    pub fn new(stream: S, permit: Permit, length: HeadLength) -> Self {
        Self { stream, permit, length }
    }

    fn has_large_buffer(&self) -> bool {
        self.permit.amounts[Resource::ReadBufferMemory as usize] > 0
    }

    fn record_read(&mut self, byte_count: i64) -> io::Result<()> {
        if byte_count == UNCOUNTED_READ_BYTES && !self.has_large_buffer() {
            // Without that memory, the reads stay short.
            let amount = GROWTH_FACTOR * BUFFER_BYTES_MAX as usize;
            let _ = self.permit.acquire(Resource::ReadBufferMemory, amount, usize::MAX);
        }
        let length = self.length.0.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        if length <= UNCOUNTED_BYTES {
            return Ok(());
        }
        let buffer_bytes = GROWTH_FACTOR * length.min(BUFFER_BYTES_MAX) as usize;
        let held_bytes = self.permit.amounts[Resource::HeadMemory as usize];
        match buffer_bytes.saturating_sub(held_bytes) {
            0 => Ok(()),
            amount => self
                .permit
                .acquire(Resource::HeadMemory, amount, usize::MAX)
                .map_err(io::Error::other),
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for HeadMeter<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        // A longer read could have the body that follows a short head.
        let limit = UNCOUNTED_BYTES.saturating_sub(self.length.0.load(Ordering::Relaxed));
        match if self.has_large_buffer() { limit } else { limit.min(UNCOUNTED_READ_BYTES) } {
            limit @ 1.. if limit < buffer.remaining() as i64 => {
                let mut prefix = ReadBuf::new(buffer.initialize_unfilled_to(limit as usize));
                ready!(Pin::new(&mut self.stream).poll_read(context, &mut prefix))?;
                let byte_count = prefix.filled().len();
                buffer.advance(byte_count);
            }
            _ => ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?,
        }
        Poll::Ready(self.record_read((buffer.filled().len() - initial_length) as i64))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for HeadMeter<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
