//! The errors of the client library.

use std::io;
use std::path::{Path, PathBuf};

use deltastore_model::ErrorCode;
use deltastore_model::api::ErrorReply;

use crate::{Lock, Version};

pub type Result<T> = std::result::Result<T, Error>;

pub(crate) const TIMEOUT_MESSAGE: &str = "the request made no progress for";

/// A failure that remains after retries. A save that fails with any code other than
/// `ErrorCode::OutcomeUnknown` has stored no version.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An error of the public interface.
    #[error(transparent)]
    Api(#[from] deltastore_model::Error),
    #[error("{message}")]
    MultipleHeads { message: String, heads: Vec<Version> },
    #[error("{message}")]
    Locked { message: String, locks: Vec<Lock> },
    /// A lock refused a save after an attempt with an unknown outcome, which may yet commit. Its
    /// code is `ErrorCode::OutcomeUnknown`.
    #[error("an earlier attempt of this save may still be stored; in the last one, {0}")]
    LockedAfterLostReply(Box<Error>),
    #[error("cannot access file={path:?}")]
    Io { path: PathBuf, source: io::Error },
    #[error("file={path:?} changed while it was read, so nothing was saved; save it again")]
    FileChanged { path: PathBuf },
    /// No connection was established, so the request was not sent.
    #[error("{0}")]
    Unreachable(String),
    /// A connection broke or timed out after the request may have been sent.
    #[error("{0}")]
    Connection(String),
    /// A reply was malformed or failed its hash check.
    #[error("{0}")]
    InvalidReply(String),
    #[error("{0}")]
    InvalidOptions(String),
    /// A workspace refuses the operation.
    #[error("{0}")]
    Workspace(String),
    /// Nothing was changed, because the user's intent is unknown. The message names a command that works.
    #[error("{0}")]
    NeedsDecision(String),
}

impl Error {
    pub fn from_io(path: &Path, source: io::Error) -> Self {
        /// `ERROR_SHARING_VIOLATION`, `ERROR_LOCK_VIOLATION` and `ERROR_USER_MAPPED_FILE`.
        const WINDOWS_BUSY_CODES: [i32; 3] = [32, 33, 1224];
        let source = match source.raw_os_error() {
            Some(code) if cfg!(windows) && WINDOWS_BUSY_CODES.contains(&code) => {
                let message = "another program has it open; close it there and try again";
                io::Error::new(io::ErrorKind::ResourceBusy, message)
            }
            _ => source,
        };
        Self::Io { path: dunce::simplified(path).into(), source }
    }

    /// Returns whether a local file cannot be used because another program has it open.
    pub fn is_file_busy(&self) -> bool {
        matches!(self, Self::Io { source, .. } if source.kind() == io::ErrorKind::ResourceBusy)
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { source, .. } if matches!(source.kind(), StorageFull | QuotaExceeded))
    }

    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            Self::MultipleHeads { .. } => Some(ErrorCode::MultipleHeads),
            Self::Locked { .. } => Some(ErrorCode::Locked),
            Self::LockedAfterLostReply(_) => Some(ErrorCode::OutcomeUnknown),
            _ => None,
        }
    }

    /// Returns the `Error::Locked` that refused the last attempt.
    pub fn get_lock_refusal(&self) -> Option<&Self> {
        match self {
            Self::Locked { .. } => Some(self),
            Self::LockedAfterLostReply(cause) => cause.get_lock_refusal(),
            _ => None,
        }
    }

    /// Returns whether an attempt missed its deadline.
    pub(crate) fn is_timeout(&self) -> bool {
        matches!(self, Self::Connection(text) | Self::Unreachable(text) if text.starts_with(TIMEOUT_MESSAGE))
    }

    /// Returns whether the same request may succeed later or at another node.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable(_) | Self::Connection(_) | Self::InvalidReply(_))
            || self.get_code().is_some_and(ErrorCode::is_transient)
    }

    /// Returns whether a save that failed with this error may still have been committed.
    pub fn leaves_outcome_unknown(&self) -> bool {
        matches!(self, Self::Connection(_) | Self::InvalidReply(_))
            || self.get_code() == Some(ErrorCode::OutcomeUnknown)
    }
}

impl From<ErrorReply> for Error {
    fn from(reply: ErrorReply) -> Self {
        match reply.error {
            ErrorCode::MultipleHeads => {
                Self::MultipleHeads { message: reply.message, heads: reply.heads }
            }
            ErrorCode::Locked => Self::Locked { message: reply.message, locks: reply.locks },
            _ => Self::Api(reply.into()),
        }
    }
}

/// Gives each item of a failed batch its own copy of the error.
impl Clone for Error {
    fn clone(&self) -> Self {
        match self {
            Self::Api(error) => Self::Api(error.clone()),
            Self::MultipleHeads { message, heads } => {
                Self::MultipleHeads { message: message.clone(), heads: heads.clone() }
            }
            Self::Io { path, source } => {
                Self::from_io(path, io::Error::new(source.kind(), source.to_string()))
            }
            Self::Locked { message, locks } => {
                Self::Locked { message: message.clone(), locks: locks.clone() }
            }
            Self::LockedAfterLostReply(cause) => Self::LockedAfterLostReply(cause.clone()),
            Self::FileChanged { path } => Self::FileChanged { path: path.clone() },
            Self::Unreachable(message) => Self::Unreachable(message.clone()),
            Self::Connection(message) => Self::Connection(message.clone()),
            Self::InvalidReply(message) => Self::InvalidReply(message.clone()),
            Self::InvalidOptions(message) => Self::InvalidOptions(message.clone()),
            Self::Workspace(message) => Self::Workspace(message.clone()),
            Self::NeedsDecision(message) => Self::NeedsDecision(message.clone()),
        }
    }
}

/// Returns the messages of `error` and all its causes.
pub fn describe_causes(error: &(dyn std::error::Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
