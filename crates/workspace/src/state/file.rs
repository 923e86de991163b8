//! What a workspace records of one file.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_client::{FileStat, Version, VersionReference};
pub use deltastore_model::FileMode;
use deltastore_model::{ChangeId, Content, ContentHash, FileId, FilePath, StorageKey, VersionId};
use serde::{Deserialize, Serialize};

use crate::state::conflict::ConflictRecord;

/// If a restore loses the parent of a file, the latest of them that is stored replaces it.
const EARLIER_BASE_COUNT_MAX: usize = 64;

/// The storage key of an `EarlierBase` that has only the id of a parent which a sync skipped.
const SKIPPED_PARENT_KEY: StorageKey = StorageKey([u8::MAX; 8]);

/// What two copies of a file must share to be equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileValue {
    pub content: Content,
    pub mode: FileMode,
}

impl FileValue {
    pub fn create_empty() -> Self {
        Self::from_bytes(&[], FileMode::Regular)
    }

    pub fn from_bytes(bytes: &[u8], mode: FileMode) -> Self {
        Self {
            content: Content { hash: ContentHash::compute(bytes), size: bytes.len() as u64 },
            mode,
        }
    }

    /// Returns `None` for a deletion.
    pub fn from_version(version: &Version) -> Option<Self> {
        version.hash.map(|hash| Self::new(hash, version.size, &version.attributes))
    }

    pub fn new(hash: ContentHash, size: u64, attributes: &BTreeMap<String, String>) -> Self {
        Self { content: Content { hash, size }, mode: FileMode::from_attributes(attributes) }
    }
}

/// The fields of a version that are needed to compare, download and succeed it.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
pub struct Base {
    pub id: VersionId,
    pub storage_key: StorageKey,
    /// `None` for a deletion.
    pub value: Option<FileValue>,
    /// `None` while the state has `setting::LACKS_FILE_IDS`, or if the cluster could not supply it.
    pub file_id: Option<FileId>,
}

impl PartialEq for Base {
    /// Ignores `file_id`, which follows from `id`.
    fn eq(&self, other: &Self) -> bool {
        (self.id, self.storage_key, self.value) == (other.id, other.storage_key, other.value)
    }
}

impl Base {
    pub fn from_version(version: &Version) -> Self {
        let Version { id, storage_key, file_id, .. } = *version;
        Self { id, storage_key, value: FileValue::from_version(version), file_id: Some(file_id) }
    }
}

/// Whether a working file continues the file of its `Source`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relation {
    SameFile,
    /// `cp` made it.
    Copy,
    /// Releases through 0.3.0 recorded `mv` and `cp` alike. With the parent as the source, see
    /// `WorkingFile::is_ambiguous_old_version`.
    Unknown,
}

/// A version that a command put in a working file, other than by a sync.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub path: FilePath,
    pub id: VersionId,
    pub content: Content,
    pub storage_key: StorageKey,
    /// See `Base::file_id`.
    pub file_id: Option<FileId>,
    pub relation: Relation,
}

impl Source {
    /// Returns `None` if `base` is a deletion.
    pub fn new(path: FilePath, base: Base) -> Option<Self> {
        let Base { id, storage_key, value, file_id } = base;
        let (content, relation) = (value?.content, Relation::SameFile);
        Some(Self { path, id, content, storage_key, file_id, relation })
    }

    pub fn to_reference(&self) -> VersionReference {
        let Self { id, content, storage_key, .. } = *self;
        VersionReference { path: self.path.clone(), id, content, storage_key }
    }

    pub fn to_base(&self, mode: FileMode) -> Base {
        let Self { id, content, storage_key, file_id, .. } = *self;
        Base { id, storage_key, value: Some(FileValue { content, mode }), file_id }
    }
}

/// A head, with what a user needs to choose between several.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub base: Base,
    /// The spelling, relative to the workspace root.
    pub path: String,
    pub author: Arc<str>,
    pub site: String,
    pub time_us: i64,
    pub message: Arc<str>,
    pub parents: Vec<VersionId>,
    /// `None` for the entry of a tag.
    pub change: Option<ChangeId>,
}

/// The heads of files by key, the newest last. No heads mean that the file must not exist.
pub type HeadsByKey = BTreeMap<String, Vec<Head>>;

pub fn has_content(heads: &[Head]) -> bool {
    heads.iter().any(|head| head.base.value.is_some())
}

/// Returns whether `heads` differ in value, so that a user must choose.
pub fn is_conflict(heads: &[Head]) -> bool {
    heads.iter().any(|head| head.base.value != heads[0].base.value)
}

/// A version that a working file derived from before its current one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierBase {
    pub base: Base,
    /// Whether an editor may hold this version, although the file has no `Replacement`.
    pub may_be_loaded: bool,
}

/// The state of one file. Its key is its folded path relative to the workspace root.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileState {
    /// While the working file has this metadata, it has the value of `base`.
    pub stat: Option<FileStat>,
    /// The spelling, relative to the workspace root.
    pub path: String,
    /// The version that the working file derives from.
    pub base: Option<Base>,
    /// Other heads with the value of `base`. The next save merges them.
    pub equal_heads: Vec<VersionId>,
    /// The heads last shown to the user, if the working file does not derive from all of them.
    pub shown_heads: Vec<Head>,
    /// The version that `mv`, `cp` or `restore` put in the working file.
    pub source: Option<Source>,
    /// The mode that a command last gave the working file, which its volume may be unable to store.
    pub source_mode: Option<FileMode>,
    /// Set by `edit`.
    pub is_open: bool,
    /// Set by `rm`: the working file is missing on purpose.
    pub is_removed: bool,
    /// The latest first.
    pub earlier_bases: Vec<EarlierBase>,
    pub conflict: ConflictRecord,
    /// Whether this workspace has saved `base`. The content cache then has no copy of it.
    pub is_saved_here: bool,
}

impl FileState {
    pub fn create_untracked(path: &str) -> Self {
        Self { path: path.into(), ..Self::default() }
    }

    pub fn get_base_id(&self) -> Option<VersionId> {
        Some(self.base?.id)
    }

    pub fn get_base_value(&self) -> Option<FileValue> {
        self.base?.value
    }

    /// Returns whether a working file is expected.
    pub fn is_tracked(&self) -> bool {
        self.get_base_value().is_some() || self.source.is_some()
    }

    /// See `FileSummary::is_marked`.
    pub fn is_marked(&self) -> bool {
        self.is_open
            || self.source.is_some()
            || !self.shown_heads.is_empty()
            || self.conflict.merge.is_some()
    }

    /// Returns whether `rm` or `mv` has taken the working file away, and no command has put another there.
    pub fn is_vacated(&self) -> bool {
        self.is_removed && self.source.is_none()
    }

    pub fn has_relation(&self, relation: Relation) -> bool {
        self.source.as_ref().is_some_and(|source| source.relation == relation)
    }

    /// Returns the mode of the version that the working file was written from.
    pub fn get_recorded_mode(&self) -> FileMode {
        let base_mode = self.get_base_value().map(|value| value.mode);
        self.source_mode.or(base_mode).unwrap_or_default()
    }

    pub fn get_parents(&self) -> Vec<VersionId> {
        self.base.iter().map(|base| base.id).chain(self.equal_heads.iter().copied()).collect()
    }

    /// Returns whether a working file with the value `local` holds work that no version has.
    pub fn has_unsaved_work(&self, local: Option<FileValue>) -> bool {
        local != self.get_base_value() || (local.is_some() && self.source.is_some())
    }

    /// Returns the state of a working file that has the value of `head`, one of `heads`.
    pub fn create_at_head(head: &Head, heads: &[Head]) -> Self {
        let is_equal = |other: &&Head| other.base.value == head.base.value && *other != head;
        Self {
            base: Some(head.base),
            equal_heads: heads.iter().filter(is_equal).map(|other| other.base.id).collect(),
            shown_heads: if is_conflict(heads) { heads.to_vec() } else { Vec::new() },
            ..Self::create_untracked(&head.path)
        }
    }

    /// Returns this state without a working file.
    pub fn create_removed(&self) -> Self {
        Self { source: None, is_open: false, is_removed: true, ..self.clone() }
    }

    /// Returns this state as the successor of `previous`.
    pub fn succeed_state(mut self, previous: &Self) -> Self {
        let replaced = previous.base.map(|base| EarlierBase { base, may_be_loaded: false });
        let earlier = replaced.into_iter().chain(previous.earlier_bases.iter().copied());
        let earlier = earlier.filter(|earlier| Some(earlier.base.id) != self.get_base_id());
        self.earlier_bases = earlier.take(EARLIER_BASE_COUNT_MAX).collect();
        let has_same_base = self.base == previous.base;
        self.earlier_bases.iter_mut().for_each(|earlier| earlier.may_be_loaded &= has_same_base);
        self
    }

    /// Records those of `parent_ids`, the parents of `base`, that the working file has never had.
    pub fn record_skipped_parents(&mut self, parent_ids: &[VersionId]) {
        for &id in parent_ids {
            if self.earlier_bases.iter().all(|earlier| earlier.base.id != id) {
                let base = Base { id, storage_key: SKIPPED_PARENT_KEY, ..Base::default() };
                let index = self.earlier_bases.len().min(1);
                self.earlier_bases.insert(index, EarlierBase { base, may_be_loaded: false });
            }
        }
    }

    /// Returns the versions that the working file has had before `base`, the latest first.
    pub fn list_earlier_bases(&self) -> impl Iterator<Item = Base> {
        let bases = self.earlier_bases.iter().map(|earlier| earlier.base);
        bases.filter(|base| base.storage_key != SKIPPED_PARENT_KEY)
    }

    pub fn list_skipped_parents(&self) -> impl Iterator<Item = VersionId> {
        let bases = self.earlier_bases.iter().map(|earlier| earlier.base);
        bases.filter(|base| base.storage_key == SKIPPED_PARENT_KEY).map(|base| base.id)
    }

    pub fn list_loaded_bases(&self) -> impl Iterator<Item = Base> {
        self.earlier_bases.iter().filter(|earlier| earlier.may_be_loaded).map(|e| e.base)
    }
}

/// The leading fields of an encoded `FileState`: all that a scan needs of an unchanged file.
#[derive(Clone, Copy, Deserialize)]
pub struct FileSummary<'a> {
    /// Whether a working file is expected.
    pub is_tracked: bool,
    /// Whether `status` reports the file even if it is unchanged.
    pub is_marked: bool,
    pub stat: Option<FileStat>,
    pub path: &'a str,
}
