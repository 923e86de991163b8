//! The errors of both stores.

use std::io;

use deltastore_model::ContentHash;

use crate::checksummed_file::ChecksumError;

pub type Result<T, E = StoreError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the item is not stored on this node")]
    NotFound,
    /// A restore of a damaged backup has lost the number or the time that a query names.
    #[error("{0}")]
    Lost(String),
    #[error("the base of the delta is absent or damaged on this node")]
    MissingBase,
    #[error("the content is purged")]
    Purged,
    #[error("the content has hash={actual}, which is not the expected hash")]
    HashMismatch { actual: ContentHash },
    #[error("{0}")]
    InvalidInput(String),
    #[error("this node's copy of the sent bytes is damaged: {0}")]
    DamagedInput(String),
    /// One content or record is damaged; the rest of the store is usable.
    #[error("stored data is damaged: {0}")]
    Corrupt(String),
    /// An fsync failed, or the index or the catalog's log is damaged. The caller runs `recover` and
    /// treats it as a restart.
    #[error("the store needs recovery: {0}")]
    NeedsRecovery(String),
    #[error("the disk is full; free some space or add a node")]
    Full,
    #[error("disk I/O failed: {0}")]
    Io(io::Error),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ if error.get_ref().is_some_and(|inner| inner.is::<ChecksumError>()) => {
                Self::Corrupt(error.to_string())
            }
            _ => Self::Io(error),
        }
    }
}

/// Returns whether a read failed because its bytes are gone: the file is too short, or the medium
/// cannot deliver them. Other errors, such as a lack of memory, must not start a repair.
pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::UnexpectedEof || is_medium_error(error)
}

pub(crate) fn is_medium_error(error: &io::Error) -> bool {
    error.raw_os_error() == Some(deltastore_runtime::EIO)
}

impl StoreError {
    /// Returns an error if `file_name` has a format version that this release cannot read.
    pub(crate) fn check_format_version(file_name: &str, found: u64, supported: u64) -> Result<()> {
        if (1..=supported).contains(&found) {
            return Ok(());
        }
        Err(Self::InvalidInput(format!(
            "file={file_name} has format_version={found}, and this release reads up to {supported}; \
             run the release that wrote it, or a later one"
        )))
    }
}
