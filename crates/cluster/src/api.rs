//! The arguments and results of a node's public methods.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_model::api::BodyFormat;
use deltastore_model::{
    ChangeNumber, Content, ContentHash, CopySource, FileHeads, FilePath, Lock, Name,
    NumberedChange, Origin, PathPrefix, Result, StorageKey, Version, VersionId,
};
use deltastore_store::{ContentInfo, ContentInput};
use serde::{Deserialize, Serialize};

pub use crate::catalog::{MergedRecords, RecordCoverage};
use crate::content::{ContentName, Transfer, UploadStream};
pub use crate::save::ID_SECRET_RECORD_NAME;
use crate::terms::Receipt;

/// One version to save.
#[derive(Clone)]
pub struct EntryRequest {
    pub path: FilePath,
    pub parents: Vec<VersionId>,
    pub attributes: BTreeMap<String, String>,
    pub source: EntrySource,
    pub origin: Option<Origin>,
}

#[derive(Clone)]
pub enum EntrySource {
    Deletion,
    Copy(CopySource),
    /// The content of this base.
    Base(StorageBase),
    Upload(Upload),
    Staged(StagedContent),
}

/// A content whose storage key a version takes instead of its parent's, without recording that. The
/// caller has checked that the user may read it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StorageBase {
    pub key: StorageKey,
    pub content: Content,
}

#[derive(Clone)]
pub struct Upload {
    /// The base of an encoded input must be `StageRequest::base`, or else the content of
    /// `copied_from`, or else that of the first parent.
    pub input: ContentInput,
    pub expected_hash: Option<ContentHash>,
    /// The source of a rename or copy that was also edited.
    pub copied_from: Option<CopySource>,
    /// The stream that was given the bytes of `input` while they arrived.
    pub stream: Option<UploadStream>,
    /// Whether the user sends the whole content if this delta is refused with `invalid_request`.
    pub can_resend: bool,
}

/// What is known of an upload before its bytes arrive.
#[derive(Clone)]
pub struct UploadPlan {
    pub path: FilePath,
    pub first_parent: Option<VersionId>,
    pub copied_from: Option<CopySource>,
    pub base: Option<StorageBase>,
    pub format: BodyFormat,
    /// The number of bytes, if it is stated.
    pub length: Option<u64>,
    pub expected_hash: Option<ContentHash>,
}

/// A content to store ahead of the change that will name it.
#[derive(Clone)]
pub struct StageRequest {
    pub path: FilePath,
    pub first_parent: Option<VersionId>,
    pub base: Option<StorageBase>,
    pub upload: Upload,
}

/// Proof that this site holds a content. It must be authenticated when it passes through a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagedContent {
    pub(crate) name: ContentName,
    pub(crate) receipt: Receipt,
    pub(crate) copied_from: Option<CopySource>,
    /// Whether the storage key is that of a `StorageBase`.
    pub(crate) has_base: bool,
    /// The encoding that is being pushed to the other sites.
    pub(crate) transfer: Option<Box<Transfer>>,
}

impl StagedContent {
    pub fn to_storage_base(&self) -> StorageBase {
        StorageBase { key: self.name.key, content: self.name.content }
    }

    /// Returns this content for another file of the same change.
    pub fn into_duplicate(self) -> Self {
        Self { copied_from: None, has_base: true, ..self }
    }
}

#[derive(Clone, Debug)]
pub struct SavedVersion {
    pub version: Version,
    pub other_heads: Vec<VersionId>,
    /// The number of its change, if this site already has it.
    pub number: Option<ChangeNumber>,
}

/// The versions of a change in order of their folded paths, or else the locks that refused it.
pub type SaveOutcome = std::result::Result<Vec<SavedVersion>, Vec<Lock>>;

#[derive(Clone, Debug)]
pub struct LogPage {
    /// Children precede their parents.
    pub versions: Vec<Version>,
    pub next_cursor: Option<String>,
}

#[derive(Clone, Debug)]
pub struct ListRequest {
    pub prefix: PathPrefix,
    pub cursor: Option<String>,
    pub limit: usize,
    pub includes_deleted: bool,
}

#[derive(Clone, Debug)]
pub struct ListPage {
    pub files: Vec<FileHeads>,
    pub next_cursor: Option<String>,
    /// The cursor of the changes after this listing, if its prefix names one depot.
    pub feed_cursor: Option<String>,
}

#[derive(Clone, Debug)]
pub struct FeedPage {
    pub files: Vec<FileHeads>,
    pub cursor: String,
    /// The pages up to the first one without more describe one consistent state.
    pub has_more: bool,
    /// Whether an earlier page chose that state, which may then lack changes from before this request.
    pub continues_round: bool,
    /// Numbers whose changes that state includes; see `Node::confirm_quorum_number`.
    pub last_numbers: LastNumbers,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a request has few of them")]
pub enum FileHead {
    Absent,
    Single(Version),
    Multiple,
}

impl FileHead {
    /// Returns whether two replicas are known to have the same heads.
    pub(crate) fn is_same_state(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Absent, Self::Absent) => true,
            (Self::Single(left), Self::Single(right)) => left.id == right.id,
            _ => false,
        }
    }
}

/// The last number of a depot at each replica of a quorum, or nothing.
#[derive(Clone, Debug, Default)]
pub struct LastNumbers(pub(crate) Vec<(Name, NumberedChange)>);

#[derive(Clone, Debug)]
pub struct HolderChains {
    pub site: Name,
    pub node: Name,
    pub contents: Vec<ContentInfo>,
}

/// What the nodes of all sites that are not lost store under some keys.
#[derive(Clone, Debug, Default)]
pub struct Inspection {
    pub holders: Vec<HolderChains>,
    /// The nodes that gave no list, and may store anything.
    pub failed_nodes: BTreeSet<Name>,
}

#[derive(Clone, Debug)]
pub struct SiteCheck {
    pub site: Name,
    pub result: Result<ContentInfo>,
}
