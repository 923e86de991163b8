//! Staging, atomic changes and resumable uploads.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{ErrorReply, SavedDocument, VersionReference};
use crate::{ChangeId, ContentHash, Origin, VersionId};

/// How bytes represent a content. As text: `raw`, `snapshot` or `delta:BASE_HASH`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum BodyFormat {
    #[default]
    Raw,
    /// An encoding without a base.
    Snapshot,
    /// An encoding against the content with this hash.
    Delta(ContentHash),
}

impl fmt::Display for BodyFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Raw => formatter.write_str("raw"),
            Self::Snapshot => formatter.write_str("snapshot"),
            Self::Delta(base) => write!(formatter, "delta:{base}"),
        }
    }
}

impl FromStr for BodyFormat {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match (text, text.strip_prefix("delta:").map(str::parse)) {
            ("raw", _) => Ok(Self::Raw),
            ("snapshot", _) => Ok(Self::Snapshot),
            (_, Some(Ok(base))) => Ok(Self::Delta(base)),
            _ => Err("format is not raw, snapshot or delta:BASE_HASH".into()),
        }
    }
}

impl TryFrom<String> for BodyFormat {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<BodyFormat> for String {
    fn from(format: BodyFormat) -> Self {
        format.to_string()
    }
}

/// A content that a file is stored against. The file takes its storage key, and nothing else of it:
/// no version shows the base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum BaseReference {
    /// Needs the right to read it.
    Version(VersionReference),
    /// Another file of the same change, with the `path` and `parent` that it was staged with.
    Staged { path: String, parent: Option<VersionId>, receipt: String },
}

/// The header of one frame in the body of `POST /v1/stage`; the payload is the content in `format`.
/// Any node accepts it, and the owner of the storage key saves a hop. The reply is a `StageReply`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StageHeader {
    pub path: String,
    /// The first parent. The base of a delta is its content.
    pub parent: Option<VersionId>,
    /// The source of a renamed and edited file, which takes the role of the first parent.
    pub copied_from: Option<VersionReference>,
    /// Takes the role of the first parent as the base of a delta. Not with `copied_from`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<BaseReference>,
    /// Checked against the content.
    pub hash: Option<ContentHash>,
    #[serde(default)]
    pub format: BodyFormat,
    /// The id of a resumable upload at this site, whose bytes replace the empty payload. Needs `hash`.
    pub upload: Option<String>,
}

/// The reply of `POST /v1/stage`: one result for each frame, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StageReply {
    pub results: Vec<StageResult>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum StageResult {
    /// Valid at every node of this site, for this user and path.
    Receipt(String),
    Failure(ErrorReply),
}

/// The query of `POST /v1/changes`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CommitQuery {
    /// Saves the files even if other users have locked them, and then marks the change as `forced`.
    /// It is not part of the change's id.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
    /// The saving workspace. With it, the user's locks in other workspaces refuse the save too.
    pub workspace: Option<String>,
    /// Stores a shelf instead of a change: nothing is published, and no lock is checked. Each version
    /// of the reply names it in `shelf`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub shelve: bool,
}

/// The body of `POST /v1/changes`: an atomic save in one depot. Optional header:
/// `Idempotency-Key`. The reply is 201 and a `ChangeReply`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeRequest {
    #[serde(default)]
    pub message: String,
    /// Needs the import right.
    pub author: Option<String>,
    /// Needs the import right.
    pub time: Option<Timestamp>,
    pub entries: Vec<ChangeEntry>,
    /// Changes of the depot that get lower numbers, in addition to those of `Deltastore-Predecessors`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predecessors: Vec<ChangeId>,
    /// Makes the change complete a merge of branches. It is part of the change's id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub merge: Option<super::MergeRequest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeEntry {
    pub path: String,
    #[serde(default)]
    pub parents: Vec<VersionId>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub attributes: BTreeMap<String, String>,
    pub source: ChangeSource,
    /// Decides the `file_id`, and is part of the change's id. Not for a deletion.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
    /// The user's lock on the file. It overrides an older one that this site still knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grant: Option<crate::LockRequestId>,
    /// The user's lock on the file, exclusive or shared, that ends with this save.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<crate::LockRequestId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeSource {
    Deletion,
    Copy(VersionReference),
    /// The content of this base. Unlike a copy, the version does not show where it is from.
    Base(BaseReference),
    /// From `POST /v1/stage`, with the same path and first parent.
    Receipt(String),
}

/// The reply of `POST /v1/changes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ChangeReply {
    /// In order of their folded paths.
    pub versions: Vec<SavedDocument>,
    pub change: ChangeId,
}

/// The message of the `not_found` for an upload, which tells it from that for a version.
pub const MISSING_UPLOAD_MESSAGE: &str =
    "this node has no such upload; it expired or the node restarted, so create it again";

/// The query of `PUT /v1/uploads/{id}`, which creates a resumable upload at this node, or returns
/// the one that exists. The client chooses the id: 1 to 128 of `A-Z a-z 0-9 _ -`, private to the
/// user. `GET` returns the upload, and `DELETE` discards it. An idle upload expires, and a restart
/// of the node discards it: both give `not_found`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateUploadQuery {
    /// The file that the upload is for.
    pub path: String,
    /// The size of a raw content. With it, the node encodes the bytes and sends them to the other
    /// sites while they arrive. That work is discarded if the save has another size, first parent
    /// or copy source, or names a base.
    pub size: Option<u64>,
    /// The first parent of the save.
    pub parent: Option<VersionId>,
    /// With `copy_version`, the copy source of the save.
    pub copy_path: Option<String>,
    pub copy_version: Option<VersionId>,
}

/// The query of `PATCH /v1/uploads/{id}`, which appends the body. If the request is cut, the bytes
/// that arrived stay. A newer append interrupts an older one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AppendUploadQuery {
    /// The position of the body's first byte; at most the upload's offset. Bytes below the
    /// upload's offset must equal those that it has, or the error is `hash_mismatch`.
    pub offset: u64,
}

/// The reply of `PUT`, `GET` and `PATCH /v1/uploads/{id}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UploadReply {
    /// The number of bytes received.
    pub offset: u64,
    /// Whether a save or a staging has named the upload. Then it accepts no more bytes.
    pub is_sealed: bool,
}
