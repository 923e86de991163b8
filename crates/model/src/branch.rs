//! The records of a branch and of a merge of branches. Their postcard encodings are stored formats.

use serde::{Deserialize, Serialize};

use crate::change::encode_fields;
use crate::{ChangeHeader, ChangeId, ChangeNumber, FilePath, LogDigest, VersionId};

/// The tree of a directory at a number of its depot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceTree {
    /// Without a trailing `/`, so the root of a depot has one segment.
    pub directory: FilePath,
    pub number: ChangeNumber,
    /// The depot's digest at `number`. After a restore, that number may name another tree.
    pub digest: LogDigest,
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
}
