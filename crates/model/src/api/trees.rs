//! The tree at a change number, and the difference between two trees. A page holds the message of
//! each change once, however many of its versions it lists.

use std::collections::BTreeMap;
use std::sync::Arc;

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{DepotPosition, FeedReply, TagReply, VersionDocument, VersionReference, convert_time};
use crate::{
    ChangeId, ContentHash, FileId, FilePath, Name, Origin, StorageKey, Version, VersionId,
};

/// A version without the fields that it shares with its change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TreeVersion {
    pub id: VersionId,
    #[cfg_attr(feature = "optional-file-ids", serde(default = "FileId::create_placeholder"))]
    pub file_id: FileId,
    pub path: FilePath,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parents: Vec<VersionId>,
    /// Null for a deletion.
    pub hash: Option<ContentHash>,
    pub size: u64,
    /// See `VersionDocument`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub purged: bool,
    pub change: ChangeId,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copied_from: Option<VersionReference>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub attributes: BTreeMap<String, String>,
    pub storage_key: StorageKey,
}

/// The fields that the versions of one change share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SharedFields {
    pub author: Arc<str>,
    #[serde(deserialize_with = "crate::message::deserialize_message")]
    pub message: Arc<str>,
    pub site: Name,
    pub time: Timestamp,
    /// Whether the save passed a lock of another holder.
    #[serde(default)]
    pub forced: bool,
}

impl From<&Version> for SharedFields {
    fn from(version: &Version) -> Self {
        Self {
            author: version.author.clone(),
            message: version.message.clone(),
            site: version.stamp.site.clone(),
            time: convert_time(version.get_time_us()),
            forced: version.stamp.is_forced,
        }
    }
}

impl From<&VersionDocument> for SharedFields {
    fn from(version: &VersionDocument) -> Self {
        let VersionDocument { author, message, site, time, forced, .. } = version;
        let (author, message, site) = (author.clone(), message.clone(), site.clone());
        Self { author, message, site, time: *time, forced: *forced }
    }
}

/// The changes that the versions of one page belong to, by id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ChangeTable(pub BTreeMap<ChangeId, SharedFields>);

impl ChangeTable {
    /// Adds the fields of its change to `version`. Returns `None` if the table lacks the change.
    pub fn join_version(&self, version: TreeVersion) -> Option<VersionDocument> {
        let SharedFields { author, message, site, time, forced } =
            self.0.get(&version.change)?.clone();
        Some(VersionDocument {
            shelf: None,
            proof: None,
            id: version.id,
            file_id: version.file_id,
            path: version.path,
            parents: version.parents,
            hash: version.hash,
            size: version.size,
            deleted: version.hash.is_none(),
            purged: version.purged,
            author,
            message,
            site,
            time,
            change: version.change,
            forced,
            origin: version.origin,
            copied_from: version.copied_from,
            attributes: version.attributes,
            storage_key: version.storage_key,
        })
    }
}

/// The query of `GET /v1/tree`: for each readable file under `prefix`, the heads among the versions
/// of changes 1 to `number`. Any node of any site accepts the cursor, and it never expires.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TreeQuery {
    pub prefix: String,
    pub number: u64,
    /// Includes the files whose heads are all deletions.
    #[serde(default)]
    pub deleted: bool,
    pub limit: Option<usize>,
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TreeFile {
    pub path: FilePath,
    /// In order of their numbers, so the newest is the last.
    pub heads: Vec<TreeVersion>,
}

/// The reply of `GET /v1/tree`. Only a null `next_cursor` ends the tree, not a short page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TreeReply {
    /// In order of their folded paths.
    pub files: Vec<TreeFile>,
    pub changes: ChangeTable,
    /// Whether the token may read only a part of `prefix`.
    pub is_partial: bool,
    pub next_cursor: Option<String>,
}

/// The query of `GET /v1/diff`: the readable files under `prefix` whose heads differ between two
/// trees. It has one of `from` and `from_tag`, and one of `to` and `to_tag`. Either may be older.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DiffQuery {
    pub prefix: String,
    pub from: Option<u64>,
    pub from_tag: Option<String>,
    pub to: Option<u64>,
    pub to_tag: Option<String>,
    pub limit: Option<usize>,
    pub cursor: Option<String>,
}

/// The heads of one file in two trees, the newest last. They include deletions, and are empty where
/// the tree has no version of the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FileDifference<V> {
    pub path: FilePath,
    pub from: Vec<V>,
    pub to: Vec<V>,
}

/// The reply of `GET /v1/diff`. Only a null `next_cursor` ends the difference, not a short page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DiffReply {
    /// Each file is on one page, in no particular order.
    pub files: Vec<FileDifference<TreeVersion>>,
    pub changes: ChangeTable,
    pub next_cursor: Option<String>,
}

/// The query of `GET /v1/tree/base`, for the tree at `number`, that of `tag`, or else the heads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TreeBaseQuery {
    pub prefix: String,
    pub number: Option<u64>,
    pub tag: Option<String>,
}

/// The reply of `GET /v1/tree/base`: a numbered tree, and where to find the files that differ from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TreeBaseReply {
    pub position: DepotPosition,
    /// For the heads, the first page of a feed that has those files.
    pub feed: Option<FeedReply>,
    /// For a tag, without `entries` and `hidden_count`. `GET /v1/tree/pages?tag=` has those files.
    pub tag: Option<TagReply>,
    /// Whether the token's rights hide a file of the tag under `prefix`, or else a part of `prefix`.
    pub is_partial: bool,
    /// Names the token's rights under `prefix`, for the header `Deltastore-Rights`.
    #[serde(default)]
    pub rights_tag: Option<String>,
}

/// The query of `GET /v1/tree/pages`, whose reply is a binary page of readable files under `prefix`.
/// Any node serves it from its cache, and the cursor expires only with the token's rights.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TreePageQuery {
    pub prefix: String,
    /// Selects the files of this tree, deleted or not, in order of their folded paths.
    pub number: u64,
    /// Selects only the files whose heads are others at this number, in no particular order.
    pub from: Option<u64>,
    /// Selects only the files with content in the directory `prefix`, and the first such file of each
    /// subdirectory, or all of them if they may spell it differently.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub shallow: bool,
    /// With `shallow`: selects all files with content under `prefix`, if one page can have them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub subtree: bool,
    /// Adds 24 bytes to each numbered version with content, for the `proof` of `POST /v1/read`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub proofs: bool,
    /// In place of `number`, selects the files in which this tag differs from its base.
    pub tag: Option<String>,
    pub cursor: Option<String>,
}

/// The body of `POST /v1/tree/files`. The reply is a binary page with the first of `paths`, which
/// are readable and in one depot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TreeFilesRequest {
    pub number: u64,
    pub paths: Vec<String>,
}
