//! Versions, single-file saves, heads, logs, listings and the change feed.

use std::collections::BTreeMap;
use std::sync::Arc;

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::BodyFormat;
use crate::{
    ChangeId, ContentHash, CopySource, Error, ErrorCode, FileHeads, FileId, FilePath,
    LockRequestId, Name, Origin, StorageKey, Version, VersionId,
};

/// Converts microseconds since the Unix epoch, saturating at the ends of the calendar.
pub fn convert_time(time_us: i64) -> Timestamp {
    let nearest_end = if time_us < 0 { Timestamp::MIN } else { Timestamp::MAX };
    Timestamp::from_microsecond(time_us).unwrap_or(nearest_end)
}

/// Names one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VersionReference {
    pub path: String,
    pub id: VersionId,
}

impl From<&CopySource> for VersionReference {
    fn from(source: &CopySource) -> Self {
        Self { path: source.path.to_string(), id: source.id }
    }
}

/// A version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VersionDocument {
    pub id: VersionId,
    /// Equal for the versions of one file, also after a rename.
    #[cfg_attr(feature = "optional-file-ids", serde(default = "FileId::create_placeholder"))]
    pub file_id: FileId,
    pub path: FilePath,
    pub parents: Vec<VersionId>,
    /// The BLAKE3 hash of the content; null for a deletion.
    pub hash: Option<ContentHash>,
    pub size: u64,
    pub deleted: bool,
    /// Present and true if a purge has erased the content, so that a read gets 410.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub purged: bool,
    pub author: Arc<str>,
    #[serde(deserialize_with = "crate::message::deserialize_message")]
    pub message: Arc<str>,
    pub site: Name,
    pub time: Timestamp,
    pub change: ChangeId,
    /// Present and true if the save passed a lock of another holder.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub forced: bool,
    /// Present if the save named it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
    pub copied_from: Option<VersionReference>,
    pub attributes: BTreeMap<String, String>,
    /// Selects the node of each site that holds the content.
    pub storage_key: StorageKey,
    /// Present if the version is only shelved, and so is in no log of `path`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shelf: Option<Box<super::ShelfLocation>>,
    /// Only from a compact page whose query has `proofs`.
    #[serde(skip)]
    pub proof: Option<crate::ReadProof>,
}

impl From<Version> for VersionDocument {
    fn from(version: Version) -> Self {
        let time = convert_time(version.get_time_us());
        let Version { id, file_id, change_id, mut entry, author, message, stamp, .. } = version;
        let shelf = entry.shelf_target.take().map(|target| {
            entry.parents.clone_from(&target.parents);
            let path = std::mem::replace(&mut entry.path, target.path.clone());
            Box::new(super::ShelfLocation { name: None, path, deleted: false })
        });
        Self {
            id,
            file_id,
            path: entry.path,
            parents: entry.parents,
            hash: entry.content.map(|content| content.hash),
            size: entry.content.map_or(0, |content| content.size),
            deleted: entry.content.is_none(),
            purged: false,
            proof: None,
            author,
            message,
            site: stamp.site,
            time,
            change: change_id,
            forced: stamp.is_forced,
            origin: entry.origin,
            copied_from: entry.copied_from.as_ref().map(Into::into),
            attributes: entry.attributes.to_map(),
            storage_key: entry.storage_key,
            shelf,
        }
    }
}

/// With `Prefer: messages-once`, a listing, a page of the feed or a `ChangeReply` has the message of a
/// change only in the first of its versions, and an empty one in the others.
pub const MESSAGES_ONCE_PREFERENCE: &str = "messages-once";

/// Undoes `MESSAGES_ONCE_PREFERENCE` in the versions of one reply.
pub fn restore_messages<'a>(versions: impl IntoIterator<Item = &'a mut VersionDocument>) {
    let mut messages = BTreeMap::new();
    for version in versions {
        version.message = messages.entry(version.change).or_insert(version.message.clone()).clone();
    }
}

/// The query of `PUT /v1/files/{path}` and `DELETE /v1/files/{path}`. Optional headers:
/// `Idempotency-Key` and `Deltastore-Hash`. The reply is 201 and a `SavedDocument`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SaveQuery {
    /// Repeated for a merge; absent for a new root.
    pub parent: Vec<VersionId>,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub message: String,
    /// `NAME=VALUE`, repeated.
    pub attribute: Vec<String>,
    /// With `copy_version`, the source of a copy. If `format` is present too, the body is the
    /// content of a renamed and edited file, and the source takes the role of the first parent.
    pub copy_path: Option<String>,
    pub copy_version: Option<VersionId>,
    /// Decides the `file_id`, and is part of the version's id. Not for a deletion.
    pub origin: Option<Origin>,
    /// The format of the body; `raw` by default. The base of a delta is the first parent's content.
    pub format: Option<BodyFormat>,
    /// The id of a resumable upload at this site, whose bytes replace the body. Needs `Deltastore-Hash`.
    pub upload: Option<String>,
    /// Needs the import right.
    pub author: Option<String>,
    /// Needs the import right.
    pub time: Option<Timestamp>,
    /// Saves the file even if another user has locked it, and then marks the version as `forced`. It
    /// is not part of the version's id.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
    /// The user's lock on the file. It overrides an older one that this site still knows.
    pub grant: Option<LockRequestId>,
    /// The user's lock on the file, exclusive or shared, that ends with this save.
    pub release: Option<LockRequestId>,
    /// The saving workspace. With it, the user's locks in other workspaces refuse the save too.
    pub workspace: Option<String>,
    /// Stores a shelf instead of a change: nothing is published, and no lock is checked. Each version
    /// of the reply names it in `shelf`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub shelve: bool,
}

/// An acknowledged version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SavedDocument {
    #[serde(flatten)]
    pub version: VersionDocument,
    /// The file's other heads known at this site; only some if a change has over 2,000,000.
    pub other_heads: Vec<VersionId>,
    /// The number of the change, if this site already has it. No save waits for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub number: Option<u64>,
}

/// The query of `GET /v1/files/{path}`, `GET /v1/signature/{path}` and `GET /v1/versions/{path}`.
/// The reply of the last is a `VersionDocument`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct VersionQuery {
    /// By default, the only head.
    pub version: Option<VersionId>,
}

/// The reply of `GET /v1/tickets/{path}`. For ten minutes, `GET /v1/files/{path}` with the query
/// `version=ID&ticket=TICKET` needs no token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TicketReply {
    pub version: VersionId,
    pub ticket: String,
}

/// The reply of `GET /v1/heads/{path}`. Without `limit` it has every head. A cursor expires when the
/// heads change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HeadsReply {
    pub heads: Vec<VersionDocument>,
    pub next_cursor: Option<String>,
}

/// The query of `GET /v1/heads/{path}`, `GET /v1/log/{path}` and `GET /v1/tags`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PageQuery {
    pub limit: Option<usize>,
    pub cursor: Option<String>,
}

/// The reply of `GET /v1/log/{path}`: children before parents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LogReply {
    pub versions: Vec<VersionDocument>,
    pub next_cursor: Option<String>,
}

/// A file and its unmerged heads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FileDocument {
    pub path: FilePath,
    pub heads: Vec<VersionDocument>,
}

impl From<FileHeads> for FileDocument {
    fn from(heads: FileHeads) -> Self {
        let path = heads.get_path().clone();
        Self { path, heads: heads.0.into_iter().map(Into::into).collect() }
    }
}

/// The query of `GET /v1/list`. All pages show one state of a depot, or fail with
/// `cursor_expired`. Every page repeats the other parameters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ListQuery {
    pub prefix: String,
    pub limit: Option<usize>,
    pub cursor: Option<String>,
    /// Includes the files whose heads are all deletions.
    pub deleted: bool,
    /// Lists each depot's tree at the last change number of at most this time.
    pub at: Option<Timestamp>,
    /// Lists the files of the prefix's directory, and at least one of each subdirectory.
    pub shallow: bool,
    /// Keeps the files whose name contains this text, or matches it with the wildcards `*` and `?`.
    /// A text with a `/` is compared with the path.
    pub name: Option<String>,
    /// Keeps the files whose heads differ in content or mode, and reports `collisions`.
    pub conflicts: bool,
    /// With `conflicts`, also keeps the files with several deletions among their heads, as renames to
    /// different paths leave them, and reports `rename_conflicts` unless the listing has `at`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub concurrent_deletions: bool,
}

/// The reply of `GET /v1/list`. Only a null `next_cursor` ends the listing, not a short page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ListReply {
    pub files: Vec<FileDocument>,
    pub next_cursor: Option<String>,
    /// The position of this state in `GET /v1/feed`, if the prefix lies in one depot.
    pub feed_cursor: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub collisions: Vec<Collision>,
    /// Those with a path under the prefix. A listing reports each once.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rename_conflicts: Vec<RenameConflict>,
}

/// A file that concurrent renames have given several paths.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RenameConflict {
    /// Null if the token cannot read it.
    pub old_path: Option<FilePath>,
    /// The present paths that the token can read.
    pub new_paths: Vec<FilePath>,
    /// The number of other present paths.
    pub hidden_path_count: usize,
}

/// A path that is both a file and a directory. A workspace can hold only one of the two.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Collision {
    pub path: FilePath,
    /// The first file in the directory.
    pub nested_path: FilePath,
}

/// The query of `GET /v1/feed`. After `cursor_expired`, list the prefix again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct FeedQuery {
    pub prefix: String,
    pub cursor: String,
    pub limit: Option<usize>,
}

/// The reply of `GET /v1/feed`: the files that changed, deletions included. Files may repeat. The
/// state is consistent once `has_more` is false.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FeedReply {
    pub files: Vec<FileDocument>,
    pub cursor: String,
    pub has_more: bool,
}

/// The body of every error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ErrorReply {
    pub error: ErrorCode,
    pub message: String,
    /// The first 512 heads of the file, with `multiple_heads`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub heads: Vec<VersionDocument>,
    /// The first 100 locks of other holders, with `locked`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub locks: Vec<super::LockDocument>,
}

impl From<Error> for ErrorReply {
    fn from(error: Error) -> Self {
        Self { error: error.code, message: error.message, heads: Vec::new(), locks: Vec::new() }
    }
}

impl From<ErrorReply> for Error {
    fn from(reply: ErrorReply) -> Self {
        reply.error.with_message(reply.message)
    }
}
