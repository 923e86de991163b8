//! The client library: routing, failover and delta transfers.

mod access;
mod activity;
mod batch;
mod binary;
mod branch;
mod catalog;
mod catalog_check;
mod changes;
mod claims;
mod client;
mod commit_graph;
mod download;
mod endpoint;
mod error;
mod failover;
mod forks;
mod history;
mod locks;
mod options;
mod pinned_rights;
mod polls;
mod proxy;
mod purges;
mod receipts;
mod routing;
mod save;
mod shelves;
mod source;
mod tags;
mod text;
mod transport;
mod trees;
mod upload;
mod window;

pub use self::commit_graph::{CommitGraph, RecordedCommit};
pub use activity::{Activity, set_activity_observer};
pub use branch::{
    BranchOptions, BranchPoint, BranchReport, MergeGraph, UnmergedChanges, normalize_prefix,
    strip_directory,
};
pub use catalog::{Changes, ListOptions, Listing, VersionReference, ignore_error};
pub use changes::{ChangeDetails, IncompleteTree};
pub use client::{Client, create_idempotency_key};
pub use deltastore_cache::{CACHE_DIRECTORY, ContentCache, DEFAULT_BUDGET_BYTES, VerifiedFile};
pub use deltastore_model::api::{
    BranchDocument as Branch, ChangeDocument, ChangeSelector, ChangesQuery, Continuity,
    DepotPosition, FeedPosition, FileDifference, FileDocument as ListedFile, LockDocument as Lock,
    PollRequest, PurgeDocument as Purge, PurgePreview, SavedDocument as SavedVersion,
    ShelfDocument as ShelfSummary, ShelvedFile, TagDocument as TagSummary, TagReply as Tag,
    VersionDocument as Version,
};
pub use download::{Download, FinishDownload, LocalBase, ProvenVersion, remove_temporary_file};
pub use error::{Error, Result, describe_causes};
pub use history::list_predecessors;
pub use hyper::Method;
pub use options::{ClientOptions, Progress};
pub use polls::DepotState;
pub use save::{
    CommitOptions, INLINE_BYTES_MAX, SaveEntry, SaveRequest, SaveSource, Upload, check_content_size,
};
pub use shelves::Shelf;
pub use source::UploadInput;
#[cfg(unix)]
pub use source::stat::get_unread_time;
pub use source::stat::{FileStat, TIMESTAMP_RESOLUTION};
pub use text::{TEXT_BYTES_MAX, is_text};
pub use transport::{ByteStream, ForwardedReply, encode_url_text};
pub use trees::{DirectoryListing, Revision, Tree, TreeSelector};
pub use upload::{BaseTrial, DeltaCache};
