//! Purges, and the files that record them in the system depot.

use std::collections::BTreeMap;
use std::sync::Arc;

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{UnconfirmedNodes, VersionDocument, VersionReference, convert_time};
use crate::{ChangeId, ContentHash, FilePath, Name, PathPrefix, StorageKey, Version, VersionId};

/// Has a deletion named `STORAGE_KEY/HASH` for each purged content. Its change is the purge.
const DIRECTORY: &str = "purges/";
/// The attribute of such a deletion with the start of the path that the request named.
pub const PURGE_PATH_ATTRIBUTE: &str = "path";

pub fn create_purge_prefix() -> PathPrefix {
    PathPrefix::create_system_prefix(DIRECTORY).expect("DIRECTORY is a valid prefix")
}

pub fn create_purge_path((key, hash): (StorageKey, ContentHash)) -> FilePath {
    FilePath::create_system_path(&format!("{DIRECTORY}{key}/{hash}")).expect("ids are valid names")
}

/// The inverse of `create_purge_path`.
pub fn parse_purge_path(path: &FilePath) -> Option<(StorageKey, ContentHash)> {
    let (key, hash) = path.get_system_name()?.strip_prefix(DIRECTORY)?.split_once('/')?;
    Some((key.parse().ok()?, hash.parse().ok()?))
}

/// The body of `POST /v1/purges/preview`, which needs the admin right and changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PurgePreviewRequest {
    pub path: String,
    #[serde(default)]
    pub versions: Vec<VersionId>,
    /// See `PurgeRequest`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shelved: Vec<VersionReference>,
    /// See `PurgeRequest`.
    #[serde(default)]
    pub hashes: Vec<ContentHash>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

/// One page of the search of every depot. A page may be empty before the end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PurgePreview {
    /// The versions that the purge would erase: all with a storage key and hash of a named one.
    pub versions: Vec<VersionDocument>,
    /// The versions with the same bytes under another storage key, which it would not erase.
    pub other_copies: Vec<VersionDocument>,
    /// On the first page: the sites that may have acknowledged versions which the search omits.
    #[serde(default)]
    pub missing_sites: Vec<Name>,
    pub next_cursor: Option<String>,
}

/// The body of `POST /v1/purges`, which needs the admin right. The reply is 201 and a
/// `PurgeDocument`. The same request is the same purge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PurgeRequest {
    pub path: String,
    #[serde(default)]
    pub versions: Vec<VersionId>,
    /// Shelved versions of `path`, from `GET /v1/purges/shelved`, each under its `shelf.path`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shelved: Vec<VersionReference>,
    /// In place of `versions`: contents that a node stores under a storage key of `path`, such as
    /// those of failed saves, which no version names.
    #[serde(default)]
    pub hashes: Vec<ContentHash>,
    #[serde(default)]
    pub reason: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PurgeDocument {
    pub id: ChangeId,
    /// The first 250 characters of the request's path.
    pub path: String,
    pub author: Arc<str>,
    pub reason: Arc<str>,
    pub time: Timestamp,
    /// The hashes of the purged contents.
    pub hashes: Vec<ContentHash>,
    /// In the reply to `POST /v1/purges`: the nodes that may still serve the contents.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unconfirmed_nodes: UnconfirmedNodes,
}

/// The body of `POST /v1/purges/repository`, which needs the import right and changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RepositoryPurgesRequest {
    /// The ids of commits of one git repository, in at most 8 MiB.
    pub commits: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RepositoryPurgesReply {
    /// The size of each content, by hash, that is purged in any import with one of the commits.
    /// Null while the node is searching; repeat the request then.
    pub sizes: Option<BTreeMap<ContentHash, u64>>,
    /// The number of all purged contents. Another number means that `sizes` may have changed.
    pub purged_count: usize,
}

/// The reply of `GET /v1/purges`, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PurgeListReply {
    pub purges: Vec<PurgeDocument>,
}

/// Groups the versions under `create_purge_prefix` by purge, oldest first.
pub fn describe_purges(records: impl IntoIterator<Item = Version>) -> Vec<PurgeDocument> {
    let mut purges = BTreeMap::new();
    for record in records {
        let Some((_, hash)) = parse_purge_path(&record.entry.path) else { continue };
        let create_purge = || PurgeDocument {
            id: record.change_id,
            path: record.entry.attributes.get(PURGE_PATH_ATTRIBUTE).unwrap_or_default().into(),
            author: record.author.clone(),
            reason: record.message.clone(),
            time: convert_time(record.get_time_us()),
            hashes: Vec::new(),
            unconfirmed_nodes: UnconfirmedNodes::new(),
        };
        purges.entry(record.change_id).or_insert_with(create_purge).hashes.push(hash);
    }
    let mut purges = Vec::from_iter(purges.into_values());
    purges.sort_by_key(|purge| purge.time);
    purges
}
