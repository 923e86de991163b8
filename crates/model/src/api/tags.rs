//! Tags: immutable manifests of one version per path.

use std::collections::BTreeMap;
use std::sync::Arc;

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::VersionReference;
use crate::{ContentHash, FilePath, Name, StorageKey, VersionId};

/// The body of `PUT /v1/tags/{name}`, which needs the write right to `prefix`. A name has the
/// syntax and the identity of a path. The reply is 201 and a `TagDocument`, also if the tag exists
/// with the same manifest; with another manifest it is `multiple_heads`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TagRequest {
    pub prefix: String,
    pub message: String,
    /// Versions under `prefix`. By default, the heads of one consistent listing of `prefix`; a file
    /// whose heads differ in content then gives `multiple_heads`.
    pub entries: Option<Vec<VersionReference>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TagDocument {
    pub name: String,
    pub prefix: String,
    /// The hash of the manifest.
    pub manifest: ContentHash,
    pub entry_count: u64,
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
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub attributes: BTreeMap<String, String>,
}

/// The query of `GET /v1/tags/{name}`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TagQuery {
    /// Selects the entries under this prefix.
    pub prefix: String,
}

/// The streamed reply of `GET /v1/tags/{name}`. A name with several manifests gives
/// `multiple_heads`, whose message names them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TagReply {
    /// The entries that the token may read, in order of their folded paths.
    pub entries: Vec<TagEntry>,
    pub tag: TagDocument,
}

/// The reply of `GET /v1/tags?limit=&cursor=`. A name appears once for each of its manifests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TagListReply {
    pub tags: Vec<TagDocument>,
    pub next_cursor: Option<String>,
}
