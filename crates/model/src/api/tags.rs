//! Tags: immutable manifests of one version per path.

use std::collections::BTreeMap;
use std::sync::Arc;

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::VersionReference;
use crate::{ContentHash, Entry, FilePath, Name, StorageKey, VersionId};

pub const TAG_INCLUDE_COUNT_MAX: usize = 4096;

/// The body of `PUT /v1/tags/{name}`, which needs the write right to `prefix` and to the name. A
/// name has the syntax and the identity of a path, and one owner. The reply is 201 and a
/// `TagDocument`, also if the tag exists with the same versions or was created with the same
/// `Idempotency-Key`; otherwise a name that is taken gives `multiple_heads`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TagRequest {
    pub prefix: String,
    pub message: String,
    /// The tag starts from the tree at this number. By default, it starts from no files if
    /// `entries` is present, and otherwise from the current heads.
    pub number: Option<u64>,
    /// Up to 4,096 prefixes under `prefix`. If there are any, the tag takes only these parts of the
    /// tree.
    pub includes: Vec<String>,
    /// Versions under `prefix`, which replace or add to those of the tree.
    pub entries: Option<Vec<VersionReference>>,
    /// The paths of the files of the tree that the tag omits.
    pub removed: Vec<String>,
    /// Takes the newest head of a file of the tree whose heads differ. By default, such a file
    /// gives `multiple_heads`.
    pub takes_newest: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TagDocument {
    pub name: String,
    pub prefix: String,
    /// The same for all tags with the same prefix and versions, except those with no `entry_count`.
    pub manifest: ContentHash,
    /// 0 if the tag starts from a numbered tree of over 4,096 files, deleted or not, which is not read.
    pub entry_count: u64,
    /// The change number of the tree that the tag starts from.
    pub number: Option<u64>,
    /// The files in which the tag differs from that tree.
    #[serde(default)]
    pub difference_count: u64,
    /// Whether the tag takes only some directories of `prefix`, as one of a partial workspace does.
    #[serde(default)]
    pub is_partial: bool,
    pub author: Arc<str>,
    pub message: Arc<str>,
    pub site: Name,
    pub time: Timestamp,
}

/// What a client needs to fetch and check one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TagEntry {
    pub path: FilePath,
    pub id: VersionId,
    pub hash: ContentHash,
    pub size: u64,
    pub storage_key: StorageKey,
    /// See `VersionDocument`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub purged: bool,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub attributes: BTreeMap<String, String>,
}

impl TagEntry {
    /// Returns `None` for a deletion.
    pub fn new(id: VersionId, entry: Entry) -> Option<Self> {
        let Entry { path, content, storage_key, attributes, .. } = entry;
        let (hash, size) = (content?.hash, content?.size);
        Some(Self {
            path,
            id,
            hash,
            size,
            storage_key,
            purged: false,
            attributes: attributes.to_map(),
        })
    }
}

/// The query of `GET /v1/tags/{name}`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TagQuery {
    /// Selects the entries under this prefix.
    pub prefix: String,
    /// Selects one of `TagReply::other_manifests` in place of the owner of the name.
    pub manifest: Option<ContentHash>,
}

/// The streamed reply of `GET /v1/tags/{name}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TagReply {
    /// The entries that the token may read, in order of their folded paths.
    pub entries: Vec<TagEntry>,
    pub tag: TagDocument,
    /// The selected entries that the token's rights hide.
    #[serde(default)]
    pub hidden_count: u64,
    /// The prefixes that a partial tag has, without those of which the token may read nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub includes: Vec<String>,
    /// The other manifests that a release without change numbers stored under this name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_manifests: Vec<ContentHash>,
}

/// The reply of `GET /v1/tags?limit=&cursor=`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TagListReply {
    pub tags: Vec<TagDocument>,
    pub next_cursor: Option<String>,
}
