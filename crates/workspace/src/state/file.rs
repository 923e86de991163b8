//! What a workspace records of one file.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_client::{FileStat, Version, VersionReference};
pub use deltastore_model::FileMode;
use deltastore_model::{ChangeId, Content, ContentHash, StorageKey, VersionId};
use serde::{Deserialize, Serialize};

/// A save may download each of them, as a delta, to find the one that an edit descends from.
const EARLIER_BASE_COUNT_MAX: usize = 4;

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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub id: VersionId,
    pub storage_key: StorageKey,
    /// `None` for a deletion.
    pub value: Option<FileValue>,
}

impl Base {
    pub fn from_version(version: &Version) -> Self {
        let value = FileValue::from_version(version);
        Self { id: version.id, storage_key: version.storage_key, value }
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
    /// Whether no edit was saved since, so that an editor may still hold this version.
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
    pub source: Option<VersionReference>,
    /// The mode that goes with `source`, if it is not that of `base`.
    pub source_mode: Option<FileMode>,
    /// Set by `edit`.
    pub is_open: bool,
    /// Set by `rm`: the working file is missing on purpose.
    pub is_removed: bool,
    /// The latest first. `record_written_value` puts an entry with the id of `base` before them.
    pub earlier_bases: Vec<EarlierBase>,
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

    /// Returns whether `rm` or `mv` has taken the working file away, and no command has put another there.
    pub fn is_vacated(&self) -> bool {
        self.is_removed && self.source.is_none()
    }

    /// Returns the mode of the version that the working file was written from.
    pub fn get_recorded_mode(&self) -> FileMode {
        let base_mode = self.get_base_value().map(|value| value.mode);
        self.source.as_ref().and(self.source_mode).or(base_mode).unwrap_or_default()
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

    /// Returns this state as the successor of `previous`. After an edit, no editor holds an earlier
    /// version.
    pub fn succeed_state(mut self, previous: &Self, is_edit: bool) -> Self {
        if let Some(value) = previous.get_written_value() {
            let state = self.succeed_state(&previous.clone().forget_written_value(), is_edit);
            let is_unsaved = !is_edit && state.get_base_value() == previous.get_base_value();
            return if is_unsaved { state.record_written_value(value) } else { state };
        }
        let replaced = previous.base.map(|base| EarlierBase { base, may_be_loaded: true });
        let earlier = replaced.into_iter().chain(previous.earlier_bases.iter().copied());
        let earlier = earlier.filter(|earlier| Some(earlier.base) != self.base);
        self.earlier_bases = earlier.take(EARLIER_BASE_COUNT_MAX).collect();
        self.earlier_bases.iter_mut().for_each(|earlier| earlier.may_be_loaded &= !is_edit);
        self
    }

    /// Returns the argument of `record_written_value`.
    pub fn get_written_value(&self) -> Option<FileValue> {
        let first = self.earlier_bases.first().filter(|first| !first.may_be_loaded)?;
        first.base.value.filter(|_| Some(first.base.id) == self.get_base_id())
    }

    /// Returns the state of a working file to which a command gives the unsaved `value`. That may reverse
    /// a change on purpose, so the check for stale edits starts from it instead of the parent.
    pub fn record_written_value(self, value: FileValue) -> Self {
        let Some(base) = self.base else { return self.clone().succeed_state(&self, true) };
        let (mut state, base) = (self.forget_written_value(), Base { value: Some(value), ..base });
        state.earlier_bases.insert(0, EarlierBase { base, may_be_loaded: false });
        state
    }

    /// Returns the state of the old path of a file that a command moves and gives `value`. The check for
    /// stale edits reads that state.
    pub fn record_moved_value(self, value: Option<FileValue>) -> Self {
        match (self.get_base_value(), value) {
            (Some(base), Some(value)) if value != base => self.record_written_value(value),
            _ => self.forget_written_value(),
        }
    }

    pub fn forget_written_value(mut self) -> Self {
        if self.get_written_value().is_some() {
            self.earlier_bases.remove(0);
        }
        self
    }

    /// Returns the earlier versions that the check for stale edits compares, the latest first.
    pub fn list_loaded_bases(&self) -> impl Iterator<Item = Base> {
        self.earlier_bases.iter().filter(|earlier| earlier.may_be_loaded).map(|e| e.base)
    }
}

/// The versions at the old paths of a renamed file that an editor may still hold.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RenameOrigin {
    /// The version that the rename created at the new path.
    pub renamed_id: VersionId,
    /// Each with its path, the latest first.
    pub loaded_bases: Vec<(String, Base)>,
}

impl RenameOrigin {
    /// Returns `None` unless an editor may hold a version of `old` that differs from `renamed`.
    /// `previous` is the origin of `old`, if that was renamed too.
    pub fn from_state(old: &FileState, previous: Option<&Self>, renamed: Base) -> Option<Self> {
        let earlier = previous.filter(|origin| origin.applies_to(old));
        let bases = old.list_loaded_bases().map(|base| (old.path.clone(), base));
        let bases = bases.chain(earlier.into_iter().flat_map(|origin| origin.loaded_bases.clone()));
        let bases = bases.filter(|(_, base)| base.value.is_some() && base.value != renamed.value);
        let loaded_bases = bases.take(EARLIER_BASE_COUNT_MAX).collect();
        let origin = Self { renamed_id: renamed.id, loaded_bases };
        (!origin.loaded_bases.is_empty()).then_some(origin)
    }

    /// Returns whether `file` has had no saved edit since the rename.
    pub fn applies_to(&self, file: &FileState) -> bool {
        let mut bases = file.base.into_iter().chain(file.list_loaded_bases());
        bases.any(|base| base.id == self.renamed_id)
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
