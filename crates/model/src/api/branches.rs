//! Branches, which inherit a numbered tree of their depot, and the records of merges.

use std::sync::Arc;

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::convert_time;
use crate::{Branch, ChangeId, FilePath, Name, NumberedBranch};

/// The body of `POST /v1/branches`, which needs the right to read all of `source` and to write all of
/// `destination`. The reply is 201 and a `CreatedBranchReply`, also if that branch exists and has no
/// saves, or was created with the same `Idempotency-Key`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateBranchRequest {
    /// A depot, or a directory in one.
    pub source: String,
    /// A directory of that depot that has never had a file, and neither contains nor is in a branch.
    pub destination: String,
    /// By default, a number that covers every save that this site has acknowledged.
    pub number: Option<u64>,
    /// Takes the newest head of a file whose heads differ, and the directory if a path is also a file.
    /// By default, either gives `multiple_heads`.
    #[serde(default)]
    pub takes_newest: bool,
    /// By default, it names the source and its number.
    #[serde(default)]
    pub message: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BranchDocument {
    /// It ends with `/`, as `source` does.
    pub destination: String,
    pub source: String,
    /// The number of the tree that the branch inherits.
    pub source_number: u64,
    pub takes_newest: bool,
    /// The number and the id of the change that created the branch.
    pub number: u64,
    pub id: ChangeId,
    pub time: Timestamp,
    pub author: Arc<str>,
    pub message: Arc<str>,
    pub site: Name,
}

impl From<NumberedBranch> for BranchDocument {
    fn from(NumberedBranch { branch, id, number, time_us, site }: NumberedBranch) -> Self {
        let Branch { header, source, destination, takes_newest } = branch;
        Self {
            destination: format!("{destination}/"),
            source: format!("{}/", source.directory),
            source_number: source.number,
            takes_newest,
            number,
            id,
            time: convert_time(time_us),
            author: header.author,
            message: header.message,
            site,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CreatedBranchReply {
    pub branch: BranchDocument,
    /// False if a request with another `Idempotency-Key` has created it.
    pub is_new: bool,
}

/// The query of `GET /v1/branches`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct BranchesQuery {
    /// Selects the branches whose destinations contain this prefix or start with it.
    pub prefix: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BranchesReply {
    /// Those in which the token may read a path, by depot and number.
    pub branches: Vec<BranchDocument>,
}

/// States that `destination`, which contains all files of the change, then includes the tree of `source`
/// at `number`. It needs the right to read all of `source` and to write all of `destination`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MergeRequest {
    /// A directory of any depot.
    pub source: String,
    pub number: u64,
    /// If present, it must be that of the source's `DepotPosition` at `number`.
    pub digest: Option<String>,
    pub destination: String,
    /// The tree of `destination` from which the base was chosen. If a concurrent merge precedes this
    /// one and gives it another base, clients build the next base from both.
    pub destination_number: Option<u64>,
}

/// The query of `GET /v1/ancestry`, which needs the right to read all of `directory`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AncestryQuery {
    pub directory: String,
    /// Selects its tree.
    pub number: u64,
}

/// From `number` on, the trees of `destination` include that of `source` at `source_number`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AncestryEdgeDocument {
    /// It ends with `/`, as `source` does. One that the token may not read whole has an opaque name.
    pub destination: String,
    pub number: u64,
    pub source: String,
    pub source_number: u64,
    /// Whether `source` is an opaque name.
    pub is_source_hidden: bool,
    /// Whether this is the creation of a branch, and no merge.
    pub is_branch: bool,
    /// Whether the branch or merge is of directories above these.
    pub is_nested: bool,
    /// See `MergeRequest`.
    pub destination_number: Option<u64>,
    /// The tag that the branch has copied, unless that equals the tree at `source_number`. It is empty if
    /// `source` is hidden.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_tag: Option<String>,
    /// The files of `source` that the branch has left out, because their paths are also directories.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub omitted_paths: Vec<FilePath>,
}

/// From `number` on, a directory below `directory` includes another tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SubdirectoryMergeDocument {
    /// As `AncestryEdgeDocument` names it.
    pub directory: String,
    /// That of the last such merge.
    pub number: u64,
    /// Relative to `directory`, and ending with `/`. It is absent if `directory` is hidden.
    pub subdirectory: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AncestryReply {
    /// The branches and merges into that tree, into their sources, and so on.
    pub edges: Vec<AncestryEdgeDocument>,
    /// The branches that are stored as copies, which `edges` leaves out. 0.4.0 does not send it.
    pub copied_branches: Option<Vec<AncestryEdgeDocument>>,
    /// The merges into parts of those directories. The ancestry of each part has their edges.
    #[serde(default)]
    pub subdirectory_merges: Vec<SubdirectoryMergeDocument>,
}
