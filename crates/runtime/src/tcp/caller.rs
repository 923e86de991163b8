//! The end of a connection that sends requests.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_scheduler::JobContext;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::connection::{Connection, Route, buffer_socket};
use super::frame::{
    FRAME_BYTES, FrameDecoder, Incoming, Message, Outgoing, PADDING_CALL_ID, Signal,
};
use super::{ByteLimit, ConnectionKind, Context, HANDSHAKE_TIMEOUT, socket};
use crate::progress::ProgressRelay;
use crate::tls::PEER_SERVER_NAME;
use crate::{NetworkError, PeerAddress};

/// Allows two retransmissions of the SYN. A new attempt does not inherit their backoff.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
/// While a call waits, a heartbeat gives TCP unacknowledged bytes to time out on.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Does not apply where a save would wait for the handshake and slow start; see `is_permanent`.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const SMALL_QUEUE_BYTES: usize = 16 << 20;
const LARGE_QUEUE_BYTES: usize = 32 << 20;
/// Slow start on a shorter link costs less than the padding.
const WARMUP_ROUND_TRIP_MIN: Duration = Duration::from_millis(5);
const WARMUP_BURST_COUNT: u32 = 24;
const WARMUP_INTERVAL: Duration = Duration::from_secs(20);

type Reply = Result<Bytes, NetworkError>;

struct Waiter {
    reply: oneshot::Sender<Reply>,
    progress: Arc<ProgressRelay>,
}

#[derive(Default)]
struct CallTable {
    last_call_id: u64,
    waiters: HashMap<u64, Waiter>,
    is_idle: bool,
    /// Why the connection closed.
    failure: Option<String>,
}

#[derive(Default)]
struct Calls {
    table: Mutex<CallTable>,
    /// Signals the first call on an idle connection.
    activity: Notify,
    /// The progress of all calls, for those that wait for room in the queue.
    progress: ProgressRelay,
}

pub struct Caller {
    calls: Arc<Calls>,
    queue: mpsc::UnboundedSender<Outgoing>,
    /// Separate limits, so that a small request never waits behind a large one.
    small_limit: ByteLimit,
    large_limit: ByteLimit,
}

/// Forgets a call whose future is dropped.
struct CallGuard<'a>(&'a Calls, u64);

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.0.table.lock().waiters.remove(&self.1);
    }
}

impl Caller {
    /// Connects in the background; requests queue meanwhile.
    pub(super) fn open(
        context: Arc<Context>,
        peer: PeerAddress,
        kind: ConnectionKind,
    ) -> Arc<Self> {
        let (queue, receiver) = mpsc::unbounded_channel();
        let calls = Arc::<Calls>::default();
        let task = CallerTask {
            context,
            address: peer.address.to_owned(),
            is_remote: peer.is_remote,
            kind,
            calls: calls.clone(),
            queue: queue.downgrade(),
        };
        tokio::spawn(task.run(receiver));
        let (small_limit, large_limit) =
            (ByteLimit::new(SMALL_QUEUE_BYTES), ByteLimit::new(LARGE_QUEUE_BYTES));
        Arc::new(Self { calls, queue, small_limit, large_limit })
    }

    pub fn is_open(&self) -> bool {
        self.calls.table.lock().failure.is_none()
    }

    pub fn get_call_count(&self) -> usize {
        self.calls.table.lock().waiters.len()
    }

    pub async fn send_request(&self, bytes: Bytes) -> Reply {
        let deadline = JobContext::get_current().get_deadline();
        let limit = if bytes.len() <= FRAME_BYTES { &self.small_limit } else { &self.large_limit };
        let permit = pin!(limit.acquire_permit(bytes.len()));
        let _permit = self.calls.progress.receive_progress(permit).await;
        let ((sender, reply), progress) = (oneshot::channel(), Arc::<ProgressRelay>::default());
        let guard =
            self.calls.register_call(Waiter { reply: sender, progress: progress.clone() })?;
        // If the queue has closed, `fail_calls` answers the waiter.
        drop(self.queue.send(Outgoing::Message(Message {
            call_id: guard.1,
            bytes,
            deadline,
            _permit,
        })));
        let reply = progress.receive_progress(reply).await;
        // Whoever answered has removed the waiter.
        std::mem::forget(guard);
        reply.unwrap_or_else(|error| Err(NetworkError::Disconnected(error.to_string())))
    }
}

impl Calls {
    fn register_call(&self, waiter: Waiter) -> Result<CallGuard<'_>, NetworkError> {
        let mut table = self.table.lock();
        if let Some(failure) = &table.failure {
            return Err(NetworkError::NotSent(failure.clone()));
        }
        table.last_call_id += 1;
        let call_id = table.last_call_id;
        table.waiters.insert(call_id, waiter);
        if std::mem::take(&mut table.is_idle) {
            self.activity.notify_one();
        }
        Ok(CallGuard(self, call_id))
    }

    fn fail_calls(&self, failure: String, create_error: fn(String) -> NetworkError) {
        let mut table = self.table.lock();
        for (_, waiter) in table.waiters.drain() {
            drop(waiter.reply.send(Err(create_error(failure.clone()))));
        }
        table.failure = Some(failure);
    }
}

struct CallerTask {
    context: Arc<Context>,
    address: String,
    is_remote: bool,
    kind: ConnectionKind,
    calls: Arc<Calls>,
    /// Weak, so that the connection closes when the network is dropped.
    queue: mpsc::WeakUnboundedSender<Outgoing>,
}

impl CallerTask {
    async fn run(self, queue: mpsc::UnboundedReceiver<Outgoing>) {
        let describe = |error: io::Error| format!("peer_address={}: {error}", self.address);
        let connection = match self.connect().await {
            Ok(connection) => connection,
            Err(error) => return self.calls.fail_calls(describe(error), NetworkError::NotSent),
        };
        let result = tokio::select! {
            result = connection.send_messages(queue) => result,
            result = self.receive_replies(&connection) => result,
            () = self.monitor_activity() => Ok(()),
            () = self.warm_up(&connection) => Ok(()),
        };
        let error = result.err().unwrap_or_else(|| io::Error::other("closed while idle"));
        self.calls.fail_calls(describe(error), NetworkError::Disconnected);
    }

    async fn connect(&self) -> io::Result<Connection> {
        let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(&self.address)).await??;
        socket::configure_socket(&socket)?;
        let name = ServerName::try_from(PEER_SERVER_NAME).map_err(io::Error::other)?;
        let handshake = self.context.connector.read().connect(name, buffer_socket(socket));
        let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        let route = match self.kind {
            _ if !self.is_remote => Route::Local,
            ConnectionKind::Interactive => Route::RemoteInteractive,
            ConnectionKind::Bulk | ConnectionKind::Background => Route::RemoteBulk,
        };
        let connection = Connection::new(self.context.clone(), stream.into(), route);
        connection.write_bytes(&[route as u8]).await?;
        Ok(connection)
    }

    async fn receive_replies(&self, connection: &Connection) -> io::Result<()> {
        let (mut decoder, mut replies) = (FrameDecoder::default(), Vec::new());
        loop {
            connection.receive_messages(&mut decoder, &mut replies).await?;
            for (call_id, incoming) in replies.drain(..) {
                match incoming {
                    Incoming::Message(reply) => {
                        let waiter = self.calls.table.lock().waiters.remove(&call_id);
                        drop(waiter.map(|waiter| waiter.reply.send(Ok(reply))));
                    }
                    Incoming::Signal(Signal::Progress) => self.forward_progress(call_id),
                    Incoming::Signal(Signal::Pending) if !self.is_awaited(call_id) => {
                        self.send_outgoing(Outgoing::Signal(call_id, Signal::Cancel));
                    }
                    Incoming::Signal(Signal::Pending | Signal::Cancel) => {}
                }
            }
        }
    }

    fn is_awaited(&self, call_id: u64) -> bool {
        self.calls.table.lock().waiters.contains_key(&call_id)
    }

    /// An abandoned call is cancelled only after a signal, so a short one costs no frame.
    fn forward_progress(&self, call_id: u64) {
        self.calls.progress.send_progress();
        let waiters = &self.calls.table.lock().waiters;
        match waiters.get(&call_id) {
            None if call_id == PADDING_CALL_ID => {
                waiters.values().for_each(|waiter| waiter.progress.send_progress());
            }
            Some(waiter) => waiter.progress.send_progress(),
            None => self.send_outgoing(Outgoing::Signal(call_id, Signal::Cancel)),
        }
    }

    fn is_permanent(&self) -> bool {
        self.kind == ConnectionKind::Interactive
            || (self.kind == ConnectionKind::Bulk && self.is_remote)
    }

    /// Sends heartbeats while calls wait, sets no timer while none does, and returns when the
    /// connection has been idle for too long.
    async fn monitor_activity(&self) {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let is_idle = {
                let mut table = self.calls.table.lock();
                table.is_idle = table.waiters.is_empty();
                table.is_idle
            };
            if !is_idle {
                self.send_padding(0);
            } else if self.is_permanent() {
                self.calls.activity.notified().await;
            } else if timeout(IDLE_TIMEOUT, self.calls.activity.notified()).await.is_err() {
                let mut table = self.calls.table.lock();
                if table.is_idle {
                    table.failure = Some("closed while idle".into());
                    return;
                }
            }
        }
    }

    /// Lets BBR measure the link, which it remembers across idle periods. Never returns.
    async fn warm_up(&self, connection: &Connection) {
        if connection.route == Route::RemoteInteractive
            && connection
                .sample_link()
                .is_some_and(|link| link.round_trip_min >= WARMUP_ROUND_TRIP_MIN)
        {
            sleep_until(self.reserve_warmup()).await;
            for _ in 0..(self.context.options.warmup_bytes as usize).div_ceil(FRAME_BYTES) {
                self.send_padding(FRAME_BYTES);
            }
        }
        std::future::pending().await
    }

    /// Returns when this connection may warm up. The rate limit keeps a large site that reconnects
    /// from saturating the link.
    fn reserve_warmup(&self) -> Instant {
        let now = Instant::now();
        let mut deadline = self.context.warmup_deadline.lock();
        *deadline = now.max(*deadline) + WARMUP_INTERVAL;
        now + (*deadline - now).saturating_sub(WARMUP_INTERVAL * WARMUP_BURST_COUNT)
    }

    fn send_padding(&self, length: usize) {
        self.send_outgoing(Outgoing::Message(Message::create_padding(length)));
    }

    fn send_outgoing(&self, outgoing: Outgoing) {
        drop(self.queue.upgrade().map(|queue| queue.send(outgoing)));
    }
}
