//! Moves messages in both directions over one TLS stream.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::frame::{
    FRAME_BYTES, FrameDecoder, FrameEncoder, Incoming, Outgoing, PADDING_CALL_ID, Signal,
};
use super::pacing::{LinkSample, RateController};
use super::{Context, socket};
use crate::progress::PROGRESS_INTERVAL;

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

const RATE_UPDATE_INTERVAL_MIN: Duration = Duration::from_millis(10);
/// A connection that had nothing to send for this long starts a new transfer.
const TRANSFER_GAP_MIN: Duration = Duration::from_millis(80);

/// What a connection carries, and how far.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Route {
    Local = 0,
    RemoteInteractive = 1,
    RemoteBulk = 2,
}

impl Route {
    pub fn parse_byte(byte: u8) -> io::Result<Self> {
        let mut routes = [Self::Local, Self::RemoteInteractive, Self::RemoteBulk].into_iter();
        let error = || io::Error::new(io::ErrorKind::InvalidData, format!("unknown route={byte}"));
        routes.find(|route| *route as u8 == byte).ok_or_else(error)
    }
}

/// One task polls `send_messages` and `receive_messages` together, so the lock is uncontended.
pub struct Connection {
    stream: Mutex<TlsStream>,
    context: Arc<Context>,
    pub route: Route,
}

impl Connection {
    pub(super) fn new(context: Arc<Context>, mut stream: TlsStream, route: Route) -> Self {
        if route != Route::Local {
            let algorithm = &context.options.congestion_control;
            socket::set_congestion_control(stream.get_ref().0.get_ref(), algorithm);
        }
        // A whole batch then leaves in one `writev`.
        let limit = Some(4 * FRAME_BYTES);
        match &mut stream {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(limit),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(limit),
        }
        Self { stream: Mutex::new(stream), context, route }
    }

    pub fn sample_link(&self) -> Option<LinkSample> {
        socket::sample_link(self.stream.lock().get_ref().0.get_ref())
    }

    /// Returns when the next update is due.
    fn update_rate_limit(&self, controller: &mut RateController) -> Option<Instant> {
        let sample = self.sample_link()?;
        let limit = controller.update_limit(sample);
        socket::set_rate_limit(self.stream.lock().get_ref().0.get_ref(), limit);
        Some(Instant::now() + sample.round_trip_min.max(RATE_UPDATE_INTERVAL_MIN))
    }

    /// Writes the messages of `queue` until it closes. Messages that are queued together share
    /// one system call; no timer delays a lone message. While writes complete and messages remain,
    /// it signals their progress.
    pub async fn send_messages(
        &self,
        mut queue: mpsc::UnboundedReceiver<Outgoing>,
    ) -> io::Result<()> {
        let mut encoder = FrameEncoder::default();
        let mut batch = Vec::new();
        let mut controller = RateController::default();
        let is_paced = self.route == Route::RemoteBulk && self.context.options.limits_queue_delay;
        let mut next_rate_update = is_paced.then(Instant::now);
        let mut progress_time = None;
        loop {
            if encoder.is_empty() && queue.is_empty() {
                batch.shrink_to(IDLE_BUFFER_BYTES);
                let idle_start = is_paced.then(Instant::now);
                let Some(message) = queue.recv().await else { return Ok(()) };
                encoder.push_outgoing(message);
                if idle_start.is_some_and(|time| time.elapsed() >= TRANSFER_GAP_MIN) {
                    controller.restart_transfer();
                    next_rate_update = self.update_rate_limit(&mut controller);
                }
            }
            while let Ok(message) = queue.try_recv() {
                encoder.push_outgoing(message);
            }
            encoder.write_batch(&mut batch);
            self.write_bytes(&batch).await?;
            batch.clear();
            if encoder.is_empty() {
                progress_time = None;
            } else if progress_time.get_or_insert_with(Instant::now).elapsed() >= PROGRESS_INTERVAL
            {
                encoder.push_progress();
                progress_time = Some(Instant::now());
            }
            if next_rate_update.is_some_and(|time| time <= Instant::now()) {
                next_rate_update = self.update_rate_limit(&mut controller);
            }
        }
    }

    pub async fn write_bytes(&self, mut bytes: &[u8]) -> io::Result<()> {
        if self.route != Route::Local {
            let overhead = bytes.len().div_ceil(TLS_RECORD_BYTES) * TLS_RECORD_OVERHEAD_BYTES;
            self.context
                .wan_bytes_sent
                .fetch_add((bytes.len() + overhead) as u64, Ordering::Relaxed);
            self.context.emulate_bandwidth(bytes.len() + overhead).await;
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

    /// Waits until `messages` has at least one message or signal, with its `call_id`. While
    /// one frame arrives slowly, it adds `Signal::Progress` for `PADDING_CALL_ID`, because the
    /// sender's signals are queued behind that frame.
    pub async fn receive_messages(
        &self,
        decoder: &mut FrameDecoder,
        messages: &mut Vec<(u64, Incoming)>,
    ) -> io::Result<()> {
        poll_fn(|context| {
            let mut stream = self.stream.lock();
            while messages.is_empty() {
                let (socket, session) = stream.get_mut();
                // A part of a TLS record counts, although it yields no plaintext.
                if session.wants_read()
                    && !ready!(Pin::new(socket).poll_fill_buf(context))?.is_empty()
                    && decoder.arrival_time.get_or_insert_with(Instant::now).elapsed()
                        >= PROGRESS_INTERVAL
                {
                    decoder.arrival_time = Some(Instant::now());
                    messages.push((PADDING_CALL_ID, Incoming::Signal(Signal::Progress)));
                    break;
                }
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
