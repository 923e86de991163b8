//! Paths, ids, records, layouts and API types.

pub mod api;
mod change;
mod error;
mod id;
mod layout;
pub mod limits;
mod path;

pub use change::{
    Change, ChangeHeader, ChangeRecord, Content, CopySource, Entry, FileHeads, Stamp, Version,
};
pub use error::{Error, ErrorCode, Result};
pub use id::{ChangeId, ContentHash, IdempotencyKey, ParseIdError, StorageKey, VersionId};
pub use layout::{Layout, Name, NodeEntry, NodeState, Overrides, Partition, Site, SiteState};
pub use path::{FilePath, PathPrefix, fold_path};
