//! Typed requests between nodes, the current epoch, failure detection and fan-out.

mod call;
mod encoding;
mod failure;
mod fan_out;
mod hedge;
mod peer;
mod request;
mod request_timer;
mod view;

pub(crate) use call::{EpochObserver, InstallLayout, Ping, ProbePeer, Rpc};
pub(crate) use encoding::{compute_encoded_size, decode_value, encode_value};
pub(crate) use failure::{Failure, Outcome};
pub(crate) use fan_out::{FanOut, Replies, retry_until, run_until};
pub(crate) use hedge::wait_if_avoided;
pub(crate) use peer::{Health, Peer, PeerMap};
pub use request::PROTOCOL_VERSION;
pub(crate) use request::{
    REQUEST_TIMEOUT, Request, RequestKind, compute_transfer_timeout, read_context, read_kind,
};
pub use request_timer::RequestTimer;
pub(crate) use view::{Peers, View};
