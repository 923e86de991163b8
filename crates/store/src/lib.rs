//! One node's segments, chains and catalog.

mod ballast;
mod blob;
pub mod cache;
mod catalog;
mod checksummed_file;
mod content;
pub mod encoding;
mod error;
pub mod index;
pub mod log;
pub mod parity;
pub mod replay;
mod reserve;

pub use blob::{BLOB_MEMORY_BYTES_MAX, Blob, BlobWriter};
pub use catalog::trees::*;
pub use catalog::{
    Applied, AppliedEntry, BranchPlan, BranchPosition, BranchRefusal, Catalog, CatalogOptions,
    ChangeKey, ContentReference, CoveringState, Dependency, FeedOffset, IntactRecord, ListQuery,
    LockCheck, LockQuery, LogPosition, MERGE_PAGE_COUNT, MergeQuery, NumberedMerge, NumberingPlan,
    NumberingQuery, PreparedChange, Summary, TreeDigests,
};
pub use content::{
    Announcement, CheckedBase, Confirmation, ContentInfo, ContentInput, ContentOptions,
    ContentStatistics, ContentStore, DamagedBase, DeferredContent, DeferredCursor, DeltaKinds,
    DropTicket, Encoded, EncodingInfo, IncomingEncoding, IncomingRebuild, InsertRequest, Inserted,
    Links, Origin, RebuildPass, RebuildState, RetainedEncoding, ScrubCursor, SlotSummary,
};
pub use error::{Result, StoreError};
