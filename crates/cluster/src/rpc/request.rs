//! Typed requests between nodes.
//!
//! A request is a `Header` followed by the request, and a reply is an `Outcome`, all in postcard.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::HistoryId;
use deltastore_scheduler::{JobClass, JobContext, PortableContext};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::failure::Outcome;
use super::view::View;

/// The time within which a request of a user that cannot progress gets its error.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(4);
/// The slowest transfer that counts as progress.
const TRANSFER_BYTES_PER_S_MIN: u64 = 256 << 10;

/// Returns the time that processing and transferring `byte_count` adds to a timeout. A peer that
/// stops responding fails a call earlier.
pub(crate) fn compute_transfer_timeout(byte_count: u64) -> Duration {
    Duration::from_secs(byte_count / TRANSFER_BYTES_PER_S_MIN)
}

/// A request's number on the wire; see `node::dispatch`.
pub(crate) trait RequestKind {
    const KIND: u8;
}

pub(crate) trait Request:
    RequestKind + Serialize + DeserializeOwned + Send + 'static
{
    /// The component that serves the request.
    type Handler: Send + Sync + 'static;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// Whether the request is valid only in the epoch of the caller's view. Other requests are
    /// repeated in the newer epoch.
    const IS_EPOCH_BOUND: bool = false;

    /// Whether a node of any epoch serves the request, so that a new epoch never repeats it.
    const IS_EPOCH_NEUTRAL: bool = false;

    /// Whether the request carries no stored data, so that a node of another history serves it too.
    const IS_HISTORY_NEUTRAL: bool = false;

    /// Whether the receiver stops serving the request once its caller has abandoned it.
    const IS_CANCELLABLE: bool = false;

    /// Returns whether the request or its reply may be large, and so needs another connection.
    fn is_bulk(&self) -> bool {
        false
    }

    /// Returns whether the reply may wait for an event, so that a slow one is no sign of a failure.
    fn is_long_poll(&self) -> bool {
        false
    }

    /// Returns the most bytes that serving the request may process without reporting progress; see
    /// `compute_transfer_timeout`. The network reports that of the request and of its reply.
    fn get_work_bytes(&self) -> u64 {
        0
    }

    /// Serves the request. `view` is of the caller's epoch, unless it `IS_EPOCH_NEUTRAL`. The future
    /// must be safe to cancel.
    fn serve(
        self,
        handler: &Arc<Self::Handler>,
        view: &Arc<View>,
    ) -> impl Future<Output = Outcome<Self::Reply>> + Send;
}

/// Nodes of different versions refuse each other.
pub const PROTOCOL_VERSION: u8 = 7;

#[derive(Serialize, Deserialize)]
pub(super) struct Header<'a> {
    pub version: u8,
    pub kind: u8,
    pub epoch: u64,
    pub sender: &'a str,
    /// `None` for a request that `IS_HISTORY_NEUTRAL`.
    pub history_id: Option<HistoryId>,
    /// All nodes have certificates of one name, and a stale address can lead to another node.
    pub recipient: &'a str,
    pub context: PortableContext,
}

/// Returns the context in the header of `message`. The refusal of a malformed one counts as a read.
pub(crate) fn read_context(message: &[u8]) -> JobContext {
    match postcard::take_from_bytes::<Header>(message) {
        Ok((header, _)) => header.context.into(),
        Err(_) => JobContext::from_class(JobClass::Read),
    }
}

/// Returns the kind in the header of `message`, unless that is malformed.
pub(crate) fn read_kind(message: &[u8]) -> Option<u8> {
    postcard::take_from_bytes::<Header>(message).ok().map(|(header, _)| header.kind)
}

impl<'a> Header<'a> {
    pub fn new(
        kind: u8,
        epoch: u64,
        (sender, recipient): (&'a str, &'a str),
        history_id: Option<HistoryId>,
        context: PortableContext,
    ) -> Self {
        Self { version: PROTOCOL_VERSION, kind, epoch, sender, history_id, recipient, context }
    }
}
