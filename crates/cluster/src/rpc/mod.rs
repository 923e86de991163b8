//! Typed requests between nodes, failure detection and fan-out.

mod call;
mod dispatch;
mod failure;
mod fan_out;
mod health;

use std::sync::Arc;
use std::time::Duration;

use deltastore_runtime::Priority;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use failure::{Failure, Outcome};
pub(crate) use fan_out::{FanOut, Replies, retry_until};
pub(crate) use health::{Health, Peer, Ping};

use crate::node::Node;
use crate::view::View;

/// The time within which a request of a user that cannot progress gets its error.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
const CALL_TIMEOUT: Duration = Duration::from_secs(4);
/// The slowest transfer that counts as progress.
const TRANSFER_BYTES_PER_S_MIN: u64 = 256 << 10;

/// Returns the time that processing and transferring `byte_count` adds to a timeout. A peer that
/// stops responding fails a call earlier.
pub(crate) fn compute_allowance(byte_count: u64) -> Duration {
    Duration::from_secs(byte_count / TRANSFER_BYTES_PER_S_MIN)
}

/// A request's number on the wire; see `dispatch`.
pub(crate) trait RequestKind {
    const KIND: u8;
}

pub(crate) trait Request:
    RequestKind + Serialize + DeserializeOwned + Send + 'static
{
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// Whether the request is valid only in the epoch of the caller's view. Other requests are
    /// repeated in the newer epoch.
    const IS_EPOCH_BOUND: bool = false;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }

    /// Returns the most bytes that serving the request may process; see `compute_allowance`.
    fn get_work_bytes(&self) -> u64 {
        0
    }

    /// Serves the request. `view` is of the caller's epoch. The future must be safe to cancel.
    fn serve(
        self,
        node: &Arc<Node>,
        view: &Arc<View>,
    ) -> impl Future<Output = Outcome<Self::Reply>> + Send;
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let size = postcard::experimental::serialized_size(value).expect("messages are serializable");
    postcard::to_extend(value, Vec::with_capacity(size)).expect("messages are serializable")
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Outcome<T> {
    postcard::from_bytes(bytes).map_err(|error| Failure::Malformed(error.to_string()))
}
