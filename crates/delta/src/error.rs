//! The error type, which keeps corruption distinct from I/O failure.

use std::io;

pub type Result<T> = std::result::Result<T, DeltaError>;

#[derive(Debug, thiserror::Error)]
pub enum DeltaError {
    /// The bytes are damaged, malformed or inconsistent with their base.
    ///
    /// `link_index` is the index of the link in its [`Chain`](crate::Chain). An index equal to or
    /// above the link count refers to the external base, whose own links continue the numbering.
    #[error("corrupt encoding{}: {reason}", format_link(*.link_index))]
    Corrupt { link_index: Option<usize>, reason: String },
    /// The encodings may be valid, but reading them exceeds the work limit of the chain.
    #[error("the delta is too fragmented: a read decodes more than {max_decoded_bytes} bytes")]
    WorkLimit { max_decoded_bytes: u64 },
    #[error("{0}")]
    InvalidInput(String),
    #[error(transparent)]
    Io(io::Error),
}

fn format_link(link_index: Option<usize>) -> String {
    link_index.map(|index| format!(" at link {index}")).unwrap_or_default()
}

impl DeltaError {
    /// Creates a corruption error that is not attributed to a link.
    #[cold]
    pub fn corrupt(reason: impl Into<String>) -> Self {
        Self::Corrupt { link_index: None, reason: reason.into() }
    }

    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    /// Attributes corruption to link `index`, unless it is already attributed to a deeper link.
    pub(crate) fn attribute_to_link(self, index: usize) -> Self {
        self.map_link_index(|link_index| link_index.unwrap_or(index))
    }

    /// Renumbers corruption in the external base of a chain with `link_count` links.
    pub(crate) fn attribute_to_base(self, link_count: usize) -> Self {
        self.map_link_index(|link_index| link_count + link_index.unwrap_or(0))
    }

    fn map_link_index(self, map: impl FnOnce(Option<usize>) -> usize) -> Self {
        match self {
            Self::Corrupt { link_index, reason } => {
                Self::Corrupt { link_index: Some(map(link_index)), reason }
            }
            other => other,
        }
    }
}

/// Recovers a `DeltaError` that passed through [`ReadAt`](crate::ReadAt) as an `io::Error`.
impl From<io::Error> for DeltaError {
    fn from(error: io::Error) -> Self {
        error.downcast::<DeltaError>().unwrap_or_else(Self::Io)
    }
}

impl From<DeltaError> for io::Error {
    fn from(error: DeltaError) -> Self {
        match error {
            DeltaError::Io(error) => error,
            DeltaError::Corrupt { .. } => io::Error::new(io::ErrorKind::InvalidData, error),
            DeltaError::InvalidInput(_) | DeltaError::WorkLimit { .. } => {
                io::Error::new(io::ErrorKind::InvalidInput, error)
            }
        }
    }
}

/// Returns a corruption error with the formatted reason unless the condition holds.
macro_rules! ensure_valid {
    ($condition:expr, $($reason:tt)+) => {
        if !$condition {
            return Err($crate::DeltaError::corrupt(format!($($reason)+)));
        }
    };
}
pub(crate) use ensure_valid;
