//! The errors of the public interface.

use serde::{Deserialize, Serialize};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidPath,
    InvalidRequest,
    HashMismatch,
    Unauthenticated,
    Forbidden,
    NotFound,
    MultipleHeads,
    /// The replica that a cursor pins is unavailable; the caller starts again without the cursor.
    CursorExpired,
    TooLarge,
    UnknownParent,
    InsufficientSites,
    Unavailable,
    Overloaded,
    OutcomeUnknown,
    InsufficientStorage,
    /// No reachable node holds a staged content; the caller stages it again.
    ReceiptExpired,
    /// Another holder has a lock on the file.
    Locked,
    /// The content of the version was erased on purpose, and cannot be read or saved again.
    Purged,
    /// The request names a `ForkId` of a second cluster with the same past.
    Forked,
    /// Every node has said that it has no copy of the version's content.
    ContentLost,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidPath | Self::InvalidRequest | Self::HashMismatch => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::MultipleHeads | Self::Forked => 409,
            Self::CursorExpired | Self::Purged | Self::ContentLost => 410,
            Self::TooLarge => 413,
            Self::UnknownParent => 422,
            Self::Locked => 423,
            Self::InsufficientSites
            | Self::Unavailable
            | Self::Overloaded
            | Self::ReceiptExpired => 503,
            Self::OutcomeUnknown => 504,
            Self::InsufficientStorage => 507,
        }
    }

    /// Returns whether the same request may succeed if it is repeated.
    pub fn is_transient(self) -> bool {
        matches!(self.get_http_status(), 503 | 504)
    }

    /// Returns whether a concurrent request of another user for the same thing would get it too.
    pub fn is_shared(self) -> bool {
        self.is_transient() && self != Self::Overloaded
    }

    pub fn with_message(self, message: impl Into<String>) -> Error {
        Error { code: self, message: message.into() }
    }
}

/// An error whose message names the cause and the remedy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    #[serde(rename = "error")]
    pub code: ErrorCode,
    pub message: String,
}
