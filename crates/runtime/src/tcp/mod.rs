//! The `Network` of a real node: multiplexed calls over TCP with mutual TLS.
//!
//! After the handshake the caller sends one byte, a `Route`, and then request frames. The callee
//! sends reply frames. Each `ConnectionKind` has its own connections.

mod callee;
mod caller;
mod connection;
mod frame;
mod pacing;
mod socket;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use deltastore_scheduler::JobContext;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use self::caller::Caller;
use crate::{MESSAGE_BYTES_MAX, Network, NetworkError, PeerAddress, RequestHandler, TlsIdentity};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The number of accepted connections that may be unauthenticated at once.
const HANDSHAKE_COUNT_MAX: usize = 512;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// One connection is encrypted by one core, which is slower than a LAN, and moves at most its send
/// buffer in a round trip, which is slower than a long WAN link.
const BULK_CONNECTION_COUNT: usize = 4;
/// Between sites only a large transfer uses another connection, which may still be in slow start.
const REMOTE_BUSY_CALL_COUNT: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransportOptions {
    /// The TCP algorithm between sites; empty for the system's default. Linux only.
    pub congestion_control: String,
    /// Padding sent once on a new interactive connection over a long link, so that the first
    /// saves do not wait for slow start. 0 sends none.
    pub warmup_bytes: u32,
    /// Whether bulk and background transfers between sites slow down when the round trip grows.
    pub limits_queue_delay: bool,
    /// Delays each call from another site by this round trip. It lets one machine show WAN
    /// latency, so it is 0 except in development clusters; see journal/decisions/transport.md.
    pub emulated_wan_rtt_ms: u64,
    /// Limits what this node sends to all other sites together. Like the delay, it is 0, which is no
    /// limit, except in development clusters.
    pub emulated_wan_mbit_s: u64,
    /// Has no effect. A `node.toml` that 0.1.0 wrote can have it, and must still open.
    #[serde(skip_serializing)]
    pub restarts_bbr: bool,
}

impl Default for TransportOptions {
    fn default() -> Self {
        Self {
            congestion_control: "bbr".into(),
            warmup_bytes: 512 << 10,
            limits_queue_delay: true,
            emulated_wan_rtt_ms: 0,
            emulated_wan_mbit_s: 0,
            restarts_bbr: false,
        }
    }
}

/// What all connections of a node share.
struct Context {
    options: TransportOptions,
    connector: RwLock<TlsConnector>,
    acceptor: RwLock<TlsAcceptor>,
    wan_bytes_sent: AtomicU64,
    /// When the warm-ups started so far will have been paid for; see `reserve_warmup`.
    warmup_deadline: Mutex<Instant>,
    /// When the emulated link will have sent all bytes so far.
    emulated_link_idle_time: Mutex<Instant>,
}

impl Context {
    /// Waits until a link of `emulated_wan_mbit_s` would have sent `byte_count` more bytes.
    async fn emulate_bandwidth(&self, byte_count: usize) {
        /// The link keeps its schedule after a gap of up to this, which covers a late timer.
        const BURST_DURATION: Duration = Duration::from_millis(2);
        let mbit_s = self.options.emulated_wan_mbit_s;
        let Some(duration_ns) = (byte_count as u64 * 8000).checked_div(mbit_s) else { return };
        let (now, duration) = (Instant::now(), Duration::from_nanos(duration_ns));
        let end_time = {
            let mut idle_time = self.emulated_link_idle_time.lock();
            *idle_time = (*idle_time).max(now - BURST_DURATION) + duration;
            *idle_time
        };
        if end_time > now {
            tokio::time::sleep_until(end_time).await;
        }
    }
}

/// A limit on the memory of the messages that hold its permits.
struct ByteLimit {
    semaphore: Arc<Semaphore>,
    capacity_bytes: usize,
}

impl ByteLimit {
    /// What a message costs besides its bytes; it also limits the number of messages.
    const MESSAGE_OVERHEAD_BYTES: usize = 4 << 10;

    fn new(capacity_bytes: usize) -> Self {
        Self { semaphore: Arc::new(Semaphore::new(capacity_bytes)), capacity_bytes }
    }

    /// Waits for room. A message above the capacity takes all of it.
    async fn acquire_permit(&self, length: usize) -> Option<OwnedSemaphorePermit> {
        let cost = (length + Self::MESSAGE_OVERHEAD_BYTES).min(self.capacity_bytes);
        self.semaphore.clone().acquire_many_owned(cost as u32).await.ok()
    }
}

/// The kernel sends a connection's bytes in order, so calls of different kinds share none.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ConnectionKind {
    /// Probes, commits and small saves.
    Interactive,
    /// Large transfers that a user waits for.
    Bulk,
    /// Large transfers of repair.
    Background,
}

/// The connections to one peer: interactive, background, then bulk.
type Peer = [Mutex<Option<Arc<Caller>>>; 2 + BULK_CONNECTION_COUNT];

pub struct TcpNetwork {
    context: Arc<Context>,
    peers: RwLock<HashMap<String, Peer>>,
}

impl TcpNetwork {
    pub fn new(identity: &TlsIdentity, options: TransportOptions) -> io::Result<Arc<Self>> {
        let context = Context {
            options,
            connector: RwLock::new(Arc::new(identity.create_peer_client_config()?).into()),
            acceptor: RwLock::new(Arc::new(identity.create_peer_server_config()?).into()),
            wan_bytes_sent: AtomicU64::new(0),
            warmup_deadline: Mutex::new(Instant::now()),
            emulated_link_idle_time: Mutex::new(Instant::now()),
        };
        Ok(Arc::new(Self { context: Arc::new(context), peers: RwLock::default() }))
    }

    /// Uses `identity` for the connections that open from now on.
    pub fn replace_identity(&self, identity: &TlsIdentity) -> io::Result<()> {
        let connector = Arc::new(identity.create_peer_client_config()?).into();
        *self.context.acceptor.write() = Arc::new(identity.create_peer_server_config()?).into();
        *self.context.connector.write() = connector;
        Ok(())
    }

    /// Answers other nodes with `handler`. Never returns; dropping it closes their connections.
    pub async fn serve_peers(
        self: Arc<Self>,
        listener: TcpListener,
        handler: Arc<dyn RequestHandler>,
    ) {
        let handshakes = Arc::new(Semaphore::new(HANDSHAKE_COUNT_MAX));
        let mut connections = JoinSet::new();
        while let Ok(permit) = handshakes.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((socket, _)) => {
                    let (context, handler) = (self.context.clone(), handler.clone());
                    connections.spawn(callee::serve_socket(context, socket, permit, handler));
                }
                Err(error) => {
                    tracing::warn!("cannot accept a peer connection: {error}");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }

    /// Returns the least busy connection for `kind`, and opens one if there is none or if all
    /// are busy and another is allowed.
    fn select_caller(&self, peer: PeerAddress<'_>, kind: ConnectionKind) -> Arc<Caller> {
        let mut peers = self.peers.read();
        if !peers.contains_key(peer.address) {
            drop(peers);
            self.peers.write().entry(peer.address.to_owned()).or_default();
            peers = self.peers.read();
        }
        let slots = &peers[peer.address][match kind {
            ConnectionKind::Interactive => 0..1,
            ConnectionKind::Background => 1..2,
            ConnectionKind::Bulk => 2..2 + BULK_CONNECTION_COUNT,
        }];
        let busy_count = if peer.is_remote { REMOTE_BUSY_CALL_COUNT } else { 1 };
        let get_load = |slot: &&Mutex<Option<Arc<Caller>>>| {
            slot.lock().as_ref().map_or(0, |caller| caller.get_call_count() / busy_count)
        };
        let slot = match slots {
            [slot] => slot,
            _ => slots.iter().min_by_key(get_load).expect("every kind has a slot"),
        };
        let mut slot = slot.lock();
        match &*slot {
            Some(caller) if caller.is_open() => caller.clone(),
            _ => slot.insert(Caller::open(self.context.clone(), peer, kind)).clone(),
        }
    }
}

impl Network for TcpNetwork {
    fn call_peer<'a>(
        &'a self,
        peer: PeerAddress<'a>,
        is_bulk: bool,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, NetworkError>> {
        Box::pin(async move {
            if request.len() > MESSAGE_BYTES_MAX {
                return Err(NetworkError::NotSent(frame::describe_oversize(request.len())));
            }
            let kind = match (is_bulk, JobContext::get_current_class().is_request()) {
                (false, _) => ConnectionKind::Interactive,
                (true, true) => ConnectionKind::Bulk,
                (true, false) => ConnectionKind::Background,
            };
            self.select_caller(peer, kind).send_request(request).await
        })
    }

    fn close_connections(&self, address: &str) {
        let peers = self.peers.read();
        peers.get(address).into_iter().flatten().for_each(|slot| *slot.lock() = None);
    }

    fn get_wan_bytes_sent(&self) -> u64 {
        self.context.wan_bytes_sent.load(Ordering::Relaxed)
    }
}
