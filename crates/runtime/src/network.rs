//! Request and reply between nodes.

use std::sync::Arc;

use bytes::Bytes;
use deltastore_scheduler::{JobClass, JobContext};
use futures::future::BoxFuture;

/// The size limit of one request or reply. It has room for the largest record of a log, of 64 MiB.
pub const MESSAGE_BYTES_MAX: usize = 65 << 20;

#[derive(Clone, Copy, Debug)]
pub struct PeerAddress<'a> {
    /// `host:port` of the peer's node-to-node listener.
    pub address: &'a str,
    /// Whether the peer is at another site.
    pub is_remote: bool,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum NetworkError {
    /// The peer has not received the request and never will.
    #[error("request was not sent: {0}")]
    NotSent(String),
    /// The peer may have received the request.
    #[error("connection was lost: {0}")]
    Disconnected(String),
}

/// The sending side. Messages may be lost, repeated or reordered, but never altered.
pub trait Network: Send + Sync + 'static {
    /// Sends `request` and waits for the reply, without a timeout. Dropping the future discards
    /// the reply and ends a slow transfer; the request may still be delivered.
    ///
    /// The future reports [progress](crate::progress) while a slow transfer moves, and when the
    /// peer's handler does. Each report shows that the peer is running.
    ///
    /// `is_bulk` says that the request or its reply may be large. Such calls delay no others, and
    /// among them the current `JobContext` decides.
    fn call_peer<'a>(
        &'a self,
        peer: PeerAddress<'a>,
        is_bulk: bool,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, NetworkError>>;

    /// Makes later calls to `address` resolve it and connect again. Calls in progress go on.
    fn close_connections(&self, _address: &str) {}

    /// Returns the bytes of all requests and replies sent to other sites since start.
    fn get_wan_bytes_sent(&self) -> u64;
}

/// The receiving side. Each returned future runs concurrently with the others, and to completion
/// unless its request `is_cancellable`.
pub trait RequestHandler: Send + Sync + 'static {
    fn handle_request(self: Arc<Self>, request: Bytes) -> BoxFuture<'static, Bytes>;

    /// Returns whether the future of `request` may be dropped once its caller has abandoned it.
    fn is_cancellable(&self, _request: &[u8]) -> bool {
        false
    }

    /// Returns the context that `request` carries, which gives its reply a deadline.
    fn read_context(&self, _request: &[u8]) -> JobContext {
        JobContext::from_class(JobClass::Read)
    }
}
