//! Why a request between nodes did not succeed.

use std::sync::Arc;

use deltastore_model::{Error, ErrorCode, Layout};
use serde::{Deserialize, Serialize};

pub(crate) type Outcome<T> = Result<T, Failure>;

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Failure {
    /// The peer has not received the request and never will.
    #[error("{0}")]
    NotSent(String),
    /// The peer may have received the request.
    #[error("{0}")]
    NoReply(String),
    #[error("a message between nodes is malformed: {0}")]
    Malformed(String),
    /// Tells the caller to send its layout first.
    #[error("the peer has an older layout")]
    OlderLayout,
    #[error("the layout changed to epoch={}", .0.epoch)]
    NewerLayout(Arc<Layout>),
    #[error("a replica is catching up")]
    NotReady,
    #[error("a node restarted or changed its state during the request")]
    Restarted,
    #[error("no reachable node holds the requested data")]
    Absent,
    #[error("the base of a delta is absent or damaged")]
    MissingBase,
    #[error("a node is overloaded")]
    Overloaded,
    #[error("the disk of node={0} is full")]
    Full(String),
    #[error("{0}")]
    Storage(String),
    #[error("a site lacks the base of a content while its owner is down")]
    OwnerDown,
    #[error("two nodes have different depot logs")]
    DivergedLog,
    /// A final answer, which another node or a later attempt would repeat.
    #[error("{0}")]
    Refused(Error),
    #[error("node={0} holds another history, from before or after a restore")]
    OtherHistory(String),
    /// The named node has refused a request for another. `Rpc` returns `NotSent` instead.
    #[error("its peer_address leads to node={0}")]
    WrongRecipient(String),
    /// Only a new receipt from the sender's site lets the commit succeed.
    #[error("the term of a receipt of node={0} has ended")]
    TermEnded(String),
}

impl Failure {
    /// Returns whether trying another node is pointless.
    pub fn is_final(&self) -> bool {
        matches!(
            self,
            Self::Refused(_) | Self::NewerLayout(_) | Self::OwnerDown | Self::TermEnded(_)
        )
    }

    /// A read that cannot repair a full replica is unavailable; only a save is refused for space.
    pub fn into_read_failure(self) -> Self {
        if let Self::Full(_) = self { Self::Storage(self.to_string()) } else { self }
    }

    pub fn from_timeout() -> Self {
        Self::NoReply("the request timed out".into())
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        let (code, remedy) = match failure {
            Failure::Refused(error) => return error,
            Failure::Overloaded => (ErrorCode::Overloaded, "retry later"),
            Failure::Full(_) => (ErrorCode::InsufficientStorage, "free space or add a node"),
            _ => (ErrorCode::Unavailable, "retry, and see `deltastore cluster status`"),
        };
        code.with_message(format!("{failure}; {remedy}"))
    }
}
