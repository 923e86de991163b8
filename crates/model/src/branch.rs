//! The records of a branch and of a merge of branches. Their postcard encodings are stored formats.

use std::fmt::Display;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::change::encode_fields;
use crate::{
    ChangeHeader, ChangeId, ChangeNumber, ErrorCode, FilePath, LogDigest, Name, Result, Version,
    VersionId, fold_path,
};

/// An attribute of the first version of a branch that is stored as copies: the JSON of its source and
/// revision.
pub const BRANCH_ORIGIN_ATTRIBUTE: &str = "branch_origin";
/// Accompanies `BRANCH_ORIGIN_ATTRIBUTE`, because a restore can give its number or its tag's name to another
/// tree. See `format_origin_digest`.
pub const BRANCH_DIGEST_ATTRIBUTE: &str = "branch_digest";

/// Returns the value of `BRANCH_DIGEST_ATTRIBUTE`, for the `digest` of a number or the manifest of a tag. It
/// starts with a hash of `origin`, because clients through 0.4.0 copy it into further branches.
pub fn format_origin_digest(origin: &str, digest: impl Display) -> String {
    format!("{:.8} {:.32}", blake3::hash(origin.as_bytes()).to_hex(), digest.to_string())
}

/// The tree from which a branch was copied. `R` is an enum with the variants `number` and `tag`.
pub struct BranchOrigin<R> {
    /// It ends with `/`.
    pub source: String,
    pub revision: R,
}

impl<R: DeserializeOwned> BranchOrigin<R> {
    /// Reads a value of `BRANCH_ORIGIN_ATTRIBUTE`.
    pub fn parse(text: &str) -> Option<Self> {
        let (source, revision) = serde_json::from_str(text).ok()?;
        Some(Self { source, revision })
    }

    /// Returns whether `message`, that of the change with this origin, names `destination`. Nothing else
    /// tells that from a directory above or inside it.
    pub fn matches_message(&self, message: &str, destination: &str) -> bool {
        let start = format_branch_message(&self.source, destination, "");
        fold_path(message.lines().next_back().unwrap_or_default()).starts_with(&fold_path(&start))
    }
}

/// `source` and `destination` end with `/`.
pub fn format_branch_message(source: &str, destination: &str, revision: impl Display) -> String {
    format!("Branch {destination} from {source} at {revision}")
}

/// The tree of a directory at a number of its depot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceTree {
    /// Without a trailing `/`, so the root of a depot has one segment.
    pub directory: FilePath,
    pub number: ChangeNumber,
    /// The depot's digest at `number`. After a restore, that number may name another tree.
    pub digest: LogDigest,
}

impl SourceTree {
    /// Returns the start of the folded paths in the tree.
    pub fn get_folded_directory(&self) -> String {
        format!("{}/", self.directory.get_folded())
    }
}

/// Makes `destination`, a directory of the same depot, inherit the files of `source`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    pub header: ChangeHeader,
    pub source: SourceTree,
    /// Without a trailing `/`. Inherited paths have this spelling.
    pub destination: FilePath,
    /// Inherits only the newest head with content of each file, and no file whose path is also a
    /// directory. Otherwise it inherits every head of each file that has one with content.
    pub takes_newest: bool,
}

impl Branch {
    /// Returns the id under which the branch is numbered. Its retries have the same one.
    pub fn compute_id(&self) -> ChangeId {
        let Self { header, source, destination, takes_newest } = self;
        let fields = (header.compute_hashed_fields(), source, destination, takes_newest);
        let mut hasher = blake3::Hasher::new_derive_key("deltastore branch id");
        hasher.update(&encode_fields(&fields)).finalize().into()
    }

    /// Returns the start of the inherited files' folded paths.
    pub fn get_folded_destination(&self) -> String {
        format!("{}/", self.destination.get_folded())
    }

    pub fn check_directories(&self) -> Result<()> {
        check_directories(&self.source.directory, &self.destination)
    }
}

fn check_directories(source: &FilePath, destination: &FilePath) -> Result<()> {
    if source.get_directory_depot() == destination.get_depot() {
        return Ok(());
    }
    Err(ErrorCode::InvalidRequest.with_message(format!(
        "destination={destination:?} is no directory in the depot of source={source:?}; \
         `deltastore branch create` copies such a branch"
    )))
}

/// Asks the leader of a depot's log for a `Branch`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchRequest {
    /// An empty message is replaced by one that names the source and its number.
    pub header: ChangeHeader,
    pub source: FilePath,
    /// By default, a number that covers every save which the asking site has acknowledged.
    pub number: Option<ChangeNumber>,
    pub destination: FilePath,
    pub takes_newest: bool,
}

impl BranchRequest {
    pub fn validate(&self) -> Result<()> {
        self.header.check_limits()?;
        check_directories(&self.source, &self.destination)
    }

    /// Returns the branch of the tree with `number` and `digest`.
    pub fn create_branch(&self, number: ChangeNumber, digest: LogDigest) -> Branch {
        let Self { mut header, source, destination, takes_newest, .. } = self.clone();
        if header.message.is_empty() {
            header.message =
                format!("Branch {destination}/ from {source}/ at change {number}").into();
        }
        let source = SourceTree { directory: source, number, digest };
        Branch { header, source, destination, takes_newest }
    }
}

/// A branch with what the log has fixed for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberedBranch {
    pub branch: Branch,
    /// The change id of its inherited versions.
    pub id: ChangeId,
    pub number: ChangeNumber,
    pub time_us: i64,
    pub site: Name,
}

impl Version {
    /// Returns whether this is a version with content that a branch has inherited from `copied_from`.
    pub fn is_inherited(&self) -> bool {
        let source = self.entry.copied_from.as_ref();
        source.is_some_and(|source| self.change_id.compute_inherited_id(source.id) == self.id)
    }
}

impl ChangeId {
    /// Returns the id of the version that the branch with this id inherits from `source_id`.
    pub fn compute_inherited_id(self, source_id: VersionId) -> VersionId {
        blake3::hash([self.0, source_id.0].as_flattened()).into()
    }
}

/// States that the tree of `destination` after a change includes all of `source`, which is thus the
/// base of their next merge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchMerge {
    pub source: SourceTree,
    /// Without a trailing `/`. The source may be in another depot.
    pub destination: FilePath,
    /// The tree of `destination` whose merges decided the base of this one.
    pub destination_number: Option<ChangeNumber>,
}
