//! Paths, ids, records, layouts and API types.

pub mod api;
mod attributes;
mod branch;
mod change;
mod depot_log;
mod error;
mod file_mode;
mod fork;
mod id;
mod layout;
pub mod limits;
mod lock;
mod message;
mod nested_paths;
mod operation;
mod origin;
mod path;
mod path_filter;
mod path_graph;
mod path_range;
mod path_rights;
mod path_set;
mod policies;
mod shelf;
mod snapshot;
#[cfg(test)]
mod stored_ids;
mod tree_page;

pub use attributes::Attributes;
pub use branch::{
    BRANCH_DIGEST_ATTRIBUTE, BRANCH_ORIGIN_ATTRIBUTE, Branch, BranchMerge, BranchOrigin,
    BranchRequest, NumberedBranch, SourceTree, format_branch_message, format_origin_digest,
};
pub use change::{
    Change, ChangeHeader, ChangeRecord, Content, CopySource, Entry, FileHeads,
    GIT_BRANCH_POINT_ATTRIBUTE, GIT_BRANCH_POINT_CLAIM, GIT_COMMIT_ATTRIBUTE,
    GIT_GRAPH_CLAIM_PREFIX, GIT_MERGE_ATTRIBUTE, GIT_PREFIX_ATTRIBUTE, LogDirectives,
    MERGE_TIME_ATTRIBUTE, Stamp, Version, hash_import_prefix,
};
pub use depot_log::{
    ChangeNumber, ClosedTimes, LogEntry, LogHead, LogOperation, NumberQuery, NumberedChange,
};
pub use error::{Error, ErrorCode, Result};
pub use file_mode::{FileMode, has_conflict};
pub use fork::{FORK_MESSAGE, ForkId};
pub use id::{
    ChangeId, ContentHash, FileId, HistoryId, IdempotencyKey, LockRequestId, LogDigest,
    ParseIdError, ReadProof, RestoreId, StorageKey, VersionId,
};
pub use layout::{
    Layout, Name, NodeEntry, NodeState, Overrides, Partition, Restore, RestoreCompletion, Site,
    SiteState, Split,
};
pub use lock::{Lock, LockAction, LockBreak, LockOutcome, LockOwner, LockRequest};
pub use message::{PageBudget, intern_message};
pub use nested_paths::{NestedPathFinder, create_collision_error};
pub use operation::{
    OPERATION_END_ATTRIBUTE, OPERATION_PART_ATTRIBUTE, OperationMark, is_operation_attribute,
};
pub use origin::{InheritedFileIds, Origin, ParentFile};
pub use path::{FilePath, PathPrefix, fold_path, normalize_text, spell_folded_path};
pub use path_filter::{ExclusionLayer, PathFilter, RightsDetail};
pub use path_graph::{NodeIndex, PathGraph, PathGraphBuilder};
pub use path_range::PathRange;
pub use path_rights::PathRights;
pub use path_set::{PathRun, PathSet};
pub use policies::Policies;
pub use shelf::{ShelfName, ShelfTarget};
pub use snapshot::{BaseStep, FileRevision, Snapshot};
pub use tree_page::{
    TREE_PAGE_CONTENT_TYPE, TreePageHeader, decode_tree_page, decode_tree_page_header,
    encode_tree_page,
};
