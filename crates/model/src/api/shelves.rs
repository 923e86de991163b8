//! Shelves: unsaved work that is stored without being published. A save with `shelve=true` creates one.

use std::sync::Arc;

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::VersionDocument;
use crate::{ChangeId, FilePath, Name};

/// Where a shelved version is stored. The version's own `path` and `parents` are those that a save
/// would have given it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ShelfLocation {
    /// The name of the shelf. It is absent from the description of a single version, and while the
    /// shelf has no number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The path under which the routes for contents take the version's id.
    pub path: FilePath,
    /// With `name`: whether the shelf is deleted. The repetition of a save can return such a shelf.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub deleted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ShelfDocument {
    /// `USER/NUMBER`
    pub name: String,
    pub id: ChangeId,
    /// The folded depot of its files.
    pub depot: String,
    pub author: Arc<str>,
    pub message: Arc<str>,
    pub site: Name,
    pub time: Timestamp,
}

/// The query of `GET /v1/shelves`: the shelves with a readable file under `prefix`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ShelvesQuery {
    pub prefix: String,
    /// By default, all users.
    pub user: Option<String>,
    pub cursor: Option<String>,
}

/// The reply of `GET /v1/shelves`, in no order. Only a null `next_cursor` ends the list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ShelvesReply {
    pub shelves: Vec<ShelfDocument>,
    pub next_cursor: Option<String>,
}

/// The query of `GET /v1/shelves/{name}`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ShelfQuery {
    /// Selects the files, and bounds `is_partial`.
    pub prefix: String,
    pub limit: Option<usize>,
    pub cursor: Option<String>,
}

/// One file of a shelf. Its versions have no `message`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ShelvedFile {
    /// Its `file_id` is the one that a save would have given it, unless that begins a file.
    #[serde(flatten)]
    pub version: VersionDocument,
    /// The first parent that is no deletion.
    pub base: Option<VersionDocument>,
    /// The version `copied_from`, if the token may read it.
    pub source: Option<VersionDocument>,
}

/// The reply of `GET /v1/shelves/{name}`. Only a null `next_cursor` ends the files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ShelfReply {
    /// The readable files under `prefix`, in order of their folded paths.
    pub files: Vec<ShelvedFile>,
    pub shelf: ShelfDocument,
    /// Whether the token's rights hide files under `prefix`. It holds if any page says so.
    pub is_partial: bool,
    /// Whether the shelf has readable files outside `prefix`. It holds if any page says so.
    pub has_other_files: bool,
    pub next_cursor: Option<String>,
}

/// The query of `GET /v1/purges/shelved`, which needs the admin right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ShelvedVersionsQuery {
    /// Selects the versions of one file.
    pub path: Option<String>,
    /// Selects those of the files with this prefix.
    pub prefix: Option<String>,
    pub cursor: Option<String>,
}

/// The shelved contents of a path or a prefix, also those of deleted shelves. Only a null `next_cursor` ends them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ShelvedVersionsReply {
    pub versions: Vec<VersionDocument>,
    pub next_cursor: Option<String>,
}

impl VersionDocument {
    /// Returns the path under which this version is read.
    pub fn get_stored_path(&self) -> &FilePath {
        self.shelf.as_ref().map_or(&self.path, |shelf| &shelf.path)
    }
}
