//! The requests of `deltastore backup`. They need the admin right and carry stored formats, in
//! postcard, so the command and the nodes must be of one release.

use serde::{Deserialize, Serialize};

use crate::{
    ChangeId, ChangeRecord, ClosedTimes, Content, ContentHash, HistoryId, LogEntry, LogHead, Name,
    Partition, RestoreId, StorageKey, Version, VersionId,
};

/// The directory of the system depot that has a file for each tag name.
pub const TAG_DIRECTORY: &str = "tags/";

/// The body of `POST /v1/backup/log`. The reply is a `LogExport`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogExportRequest {
    pub partition: Partition,
    pub start_index: u64,
}

/// A page of one partition's depot log. The entries up to the last page, and that page's
/// `unnumbered_ids`, name every save that the sites which answered had acknowledged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogExport {
    pub entries: Vec<LogEntry>,
    /// The end of the longest log that was read. The last page reaches it.
    pub head: LogHead,
    pub unnumbered_ids: Vec<ChangeId>,
    pub unreachable_sites: Vec<Name>,
    pub history_id: HistoryId,
    /// Whether the site has missed a restore. It then counts as unreachable if one of its nodes is.
    pub is_abandoned: bool,
    /// Only the last page has this field and the next.
    pub closed_times: ClosedTimes,
    /// The entries after `head` that replicas have accepted. One may have been acknowledged.
    pub undecided_entries: Vec<LogEntry>,
}

/// The body of `POST /v1/backup/changes`. The reply is the `ChangeRecord`s of some of the versions,
/// at least one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeExportRequest {
    pub partition: Partition,
    pub version_ids: Vec<VersionId>,
}

/// The body of `POST /v1/backup/content`. The reply is a snapshot, or a delta against `base`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContentExportRequest {
    pub version: Version,
    /// A content with the storage key of `version`.
    pub base: Option<ContentHash>,
}

/// The query of `PUT /v1/restore/content`, whose body is a snapshot, or a delta against `base`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoredContent {
    pub storage_key: StorageKey,
    pub hash: ContentHash,
    pub size: u64,
    pub base: Option<ContentHash>,
}

impl RestoredContent {
    pub fn get_content(&self) -> Content {
        Content { hash: self.hash, size: self.size }
    }
}

/// The `progress` of a restore that has sent every record and content, without damage.
pub const COMPLETE_PROGRESS: u64 = u64::MAX;

/// The body of `POST /v1/restore`. The reply is a `RestoreStatus`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreRequest {
    pub id: RestoreId,
    pub step: RestoreStep,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RestoreStatus {
    /// The `progress` that every node has stored.
    pub progress: u64,
    /// Whether the restore has finished, and the cluster has had no change since.
    pub is_finished: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Makes an empty cluster refuse saves and stop numbering, until `Finish`.
    Begin { keeps_tokens: bool },
    /// Stores changes, parents first, and then entries that name only stored changes.
    Apply { changes: Vec<ChangeRecord>, entries: Vec<(Partition, LogEntry)>, progress: u64 },
    /// Raises the closed times of partitions.
    CloseTimes(Vec<(Partition, ClosedTimes)>),
    /// Unless `keeps_tokens`, it first revokes every earlier token but that of the request.
    Finish { keeps_tokens: bool },
    /// Adds a last rule that denies everyone everything, and these mappings.
    DenyEveryone(Vec<super::BranchMapping>),
}
