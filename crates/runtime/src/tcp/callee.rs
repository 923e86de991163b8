//! The end of a connection that answers requests.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{sleep, timeout};

use super::connection::{Connection, Route, buffer_socket};
use super::frame::{FrameDecoder, Incoming, Message, Outgoing, Signal, describe_oversize};
use super::{ByteLimit, Context, HANDSHAKE_TIMEOUT, socket};
use crate::progress::{PROGRESS_INTERVAL, sample_progress};
use crate::{MESSAGE_BYTES_MAX, RequestHandler};

/// The connection is not read while its unanswered requests exceed this.
const REQUEST_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;

/// The cancellable calls of one connection that have signalled `Pending`, until they end or are cancelled.
#[derive(Default)]
struct PendingCalls(Mutex<BTreeSet<u64>>);

impl PendingCalls {
    /// Returns the output of `future`, or `None` once the caller has cancelled `call_id` or disconnected.
    async fn run_until_cancelled<T>(
        &self,
        call_id: u64,
        replies: &mpsc::UnboundedSender<Outgoing>,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let wait_until_cancelled = async {
            sleep(PROGRESS_INTERVAL).await;
            self.0.lock().insert(call_id);
            while self.0.lock().contains(&call_id)
                && replies.send(Outgoing::Signal(call_id, Signal::Pending)).is_ok()
            {
                sleep(PROGRESS_INTERVAL).await;
            }
        };
        let output = tokio::select! {
            biased;
            output = future => Some(output),
            () = wait_until_cancelled => None,
        };
        self.remove_call(call_id);
        output
    }

    fn remove_call(&self, call_id: u64) {
        self.0.lock().remove(&call_id);
    }
}

pub(super) async fn serve_socket(
    context: Arc<Context>,
    socket: TcpStream,
    handshake_permit: OwnedSemaphorePermit,
    handler: Arc<dyn RequestHandler>,
) {
    let address = socket.peer_addr().ok();
    let handshake = timeout(HANDSHAKE_TIMEOUT, accept_connection(&context, socket)).await;
    drop(handshake_permit);
    let connection = match handshake.unwrap_or_else(|error| Err(error.into())) {
        Ok(accepted) => accepted,
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            return tracing::warn!(?address, "refused a peer connection: {error}");
        }
        Err(error) => return tracing::debug!(?address, "peer handshake failed: {error}"),
    };
    let is_remote = connection.route != Route::Local;
    let round_trip_ms = if is_remote { context.options.emulated_wan_rtt_ms } else { 0 };
    let one_way_delay = Duration::from_millis(round_trip_ms) / 2;
    let (replies, queue) = mpsc::unbounded_channel();
    let result = tokio::select! {
        result = connection.send_messages(queue) => result,
        result = receive_requests(&connection, handler, replies, one_way_delay) => result,
    };
    tracing::debug!(?address, ?result, "peer connection closed");
}

async fn accept_connection(context: &Arc<Context>, socket: TcpStream) -> io::Result<Connection> {
    socket::configure_socket(&socket)?;
    let handshake = context.acceptor.read().accept(buffer_socket(socket));
    let mut stream = handshake.await?;
    let route = Route::parse_byte(stream.read_u8().await?)?;
    Ok(Connection::new(context.clone(), stream.into(), route))
}

async fn receive_requests(
    connection: &Connection,
    handler: Arc<dyn RequestHandler>,
    replies: mpsc::UnboundedSender<Outgoing>,
    one_way_delay: Duration,
) -> io::Result<()> {
    let (limit, pending_calls) =
        (ByteLimit::new(REQUEST_BYTES_MAX), Arc::<PendingCalls>::default());
    let (mut decoder, mut requests) = (FrameDecoder::default(), Vec::new());
    loop {
        connection.receive_messages(&mut decoder, &mut requests).await?;
        for (call_id, incoming) in requests.drain(..) {
            let request = match incoming {
                Incoming::Message(request) => request,
                // The echo of `Progress` shows that the request moves; that of `Cancel` ends the reply.
                Incoming::Signal(signal) => {
                    if signal == Signal::Cancel {
                        pending_calls.remove_call(call_id);
                    }
                    drop(replies.send(Outgoing::Signal(call_id, signal)));
                    continue;
                }
            };
            let _permit = limit.acquire_permit(request.len()).await;
            let (handler, replies) = (handler.clone(), replies.clone());
            let pending_calls = handler.is_cancellable(&request).then(|| pending_calls.clone());
            tokio::spawn(async move {
                emulate_delay(one_way_delay).await;
                let context = handler.read_context(&request);
                let signal = || drop(replies.send(Outgoing::Signal(call_id, Signal::Progress)));
                let reply = sample_progress(handler.handle_request(request), signal);
                let bytes = match pending_calls {
                    Some(calls) => calls.run_until_cancelled(call_id, &replies, reply).await,
                    None => Some(reply.await),
                };
                let Some(bytes) = bytes else { return };
                emulate_delay(one_way_delay).await;
                let deadline = context.get_deadline();
                if bytes.len() > MESSAGE_BYTES_MAX {
                    return tracing::error!("reply dropped: {}", describe_oversize(bytes.len()));
                }
                drop(replies.send(Outgoing::Message(Message {
                    call_id,
                    bytes,
                    deadline,
                    _permit,
                })));
            });
        }
    }
}

async fn emulate_delay(delay: Duration) {
    if !delay.is_zero() {
        sleep(delay).await;
    }
}
