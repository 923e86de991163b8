//! What a workspace remembers: one record for each file, and a few named values.

mod migration;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use deltastore_client::{Error, FileStat, Result, Version, VersionReference};
use deltastore_model::{ChangeId, Content, ContentHash, StorageKey, VersionId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Selection;
use crate::table::{Batch, Table};

pub(super) const EXECUTABLE_ATTRIBUTE: &str = "executable";
pub(super) const SYMBOLIC_LINK_ATTRIBUTE: &str = "symbolic_link";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileMode {
    #[default]
    Regular,
    Executable,
    /// The content is the link's target.
    SymbolicLink,
}

impl FileMode {
    const ATTRIBUTES: [(Self, &str); 2] =
        [(Self::SymbolicLink, SYMBOLIC_LINK_ATTRIBUTE), (Self::Executable, EXECUTABLE_ATTRIBUTE)];

    pub fn from_attributes(attributes: &BTreeMap<String, String>) -> Self {
        let is_set = |name: &str| attributes.get(name).is_some_and(|text| text == "true");
        let found = Self::ATTRIBUTES.into_iter().find(|(_, name)| is_set(name));
        found.map_or(Self::Regular, |(mode, _)| mode)
    }

    pub fn to_attributes(self) -> BTreeMap<String, String> {
        let matching = Self::ATTRIBUTES.into_iter().filter(|(mode, _)| *mode == self);
        matching.map(|(_, name)| (name.into(), "true".into())).collect()
    }
}

/// What two copies of a file must share to be equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileValue {
    pub content: Content,
    pub mode: FileMode,
}

impl FileValue {
    pub fn create_empty() -> Self {
        Self::new(ContentHash::compute(&[]), 0, &BTreeMap::new())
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
pub(super) struct Base {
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
pub(super) struct Head {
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

/// Returns whether `heads` differ in value, so that a user must choose.
pub(super) fn is_conflict(heads: &[Head]) -> bool {
    heads.iter().any(|head| head.base.value != heads[0].base.value)
}

/// A version that a working file derived from before its current one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct EarlierBase {
    pub base: Base,
    /// Whether no edit was saved since, so that an editor may still hold this version.
    pub may_be_loaded: bool,
}

/// The state of one file. Its key is its folded path relative to the workspace root.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FileState {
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
    /// The latest first.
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

    fn encode(&self) -> Vec<u8> {
        let is_marked = self.is_open || self.source.is_some() || !self.shown_heads.is_empty();
        encode_value(&(self.is_tracked(), is_marked, self))
    }
}

/// The leading fields of an encoded `FileState`: all that a scan needs of an unchanged file.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct FileSummary<'a> {
    /// Whether a working file is expected.
    pub is_tracked: bool,
    /// Whether `status` reports the file even if it is unchanged.
    pub is_marked: bool,
    pub stat: Option<FileStat>,
    pub path: &'a str,
}

/// The values that belong to no file. Their keys start with NUL, which no path contains.
#[derive(Clone, Copy)]
pub(super) enum Setting {
    Prefix,
    Aliases,
    ObsoleteDirectories,
    Checkpoint,
    Included,
    Pins,
    Locks,
    InheritedPatterns,
    /// The lockable patterns that the permissions of the working files follow.
    AppliedPatterns,
    Numbering,
    PendingPredecessors,
    PendingSave,
    PendingWrites,
}

impl Setting {
    fn get_key(self) -> &'static str {
        match self {
            Self::Prefix => "\0prefix",
            Self::Aliases => "\0aliases",
            Self::ObsoleteDirectories => "\0obsolete_directories",
            Self::Checkpoint => "\0checkpoint",
            Self::Included => "\0included",
            Self::Locks => "\0locks",
            Self::InheritedPatterns => "\0inherited_patterns",
            Self::AppliedPatterns => "\0applied_patterns",
            Self::Pins => "\0pins",
            Self::Numbering => "\0numbering",
            Self::PendingPredecessors => "\0pending_predecessors",
            Self::PendingSave => "\0pending_save",
            Self::PendingWrites => "\0pending_writes",
        }
    }
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(192)).expect("state fields are serializable")
}

/// Changes to the state that become durable together.
#[derive(Default)]
pub(super) struct Update(Batch);

impl Update {
    /// Sets the state of the file `key`, or removes a state that holds no information.
    pub fn put_file(&mut self, key: &str, file: &FileState) {
        let is_empty = file.base.is_none()
            && file.source.is_none()
            && file.shown_heads.is_empty()
            && !file.is_open;
        self.0.put_value(key, &if is_empty { Vec::new() } else { file.encode() });
    }

    /// Returns the spellings of the tracked files that this update sets.
    pub fn list_tracked_paths(&self) -> impl Iterator<Item = &str> {
        let files = self.0.list_records().filter(|(key, _)| !key.starts_with(b"\0"));
        let summaries =
            files.filter_map(|(_, value)| postcard::from_bytes::<FileSummary>(value).ok());
        summaries.filter(|summary| summary.is_tracked).map(|summary| summary.path)
    }

    pub fn put_setting(&mut self, setting: Setting, value: &impl Serialize) {
        self.0.put_value(setting.get_key(), &encode_value(value));
    }

    pub fn append_update(&mut self, later: Self) {
        self.0.append_batch(later.0);
    }

    pub fn remove_setting(&mut self, setting: Setting) {
        self.0.put_value(setting.get_key(), &[]);
    }
}

pub(super) struct State {
    path: PathBuf,
    table: Table,
}

impl State {
    pub fn create(path: &Path, update: Update) -> Result<Self> {
        let table = Table::create(path, update.0).map_err(|error| Error::from_io(path, error))?;
        Ok(Self { path: path.into(), table })
    }

    /// Opens the state at `path`. One of an older format is replaced atomically by its conversion.
    pub fn open(path: &Path) -> Result<Self> {
        let table = Table::open(path).map_err(|error| Error::from_io(path, error))?;
        let state = Self { path: path.into(), table };
        if state.table.has_current_format() {
            return Ok(state);
        }
        Self::create(path, migration::convert_state(&state)?)
    }

    pub fn commit_update(&mut self, update: Update) -> Result<()> {
        self.table.commit_batch(update.0).map_err(|error| Error::from_io(&self.path, error))
    }

    fn decode_value<'a, T: Deserialize<'a>>(&self, bytes: &'a [u8]) -> Result<T> {
        postcard::from_bytes(bytes).map_err(|error| {
            Error::Workspace(format!("{:?} has a record that is not valid: {error}", self.path))
        })
    }

    pub fn has_setting(&self, setting: Setting) -> bool {
        self.table.find_value(setting.get_key()).is_some()
    }

    pub fn get_setting<T: DeserializeOwned>(&self, setting: Setting) -> Result<Option<T>> {
        self.table.find_value(setting.get_key()).map(|bytes| self.decode_value(bytes)).transpose()
    }

    /// Returns the indexes of the files whose keys start with `prefix`.
    pub fn find_range(&self, prefix: &str) -> Range<usize> {
        match prefix {
            "" => self.table.find_range("\0").end..self.table.get_record_count(),
            _ => self.table.find_range(prefix),
        }
    }

    pub fn find_index(&self, key: &str, range: Range<usize>) -> Option<usize> {
        self.table.find_index(key, range)
    }

    pub fn get_key(&self, index: usize) -> &str {
        std::str::from_utf8(self.table.get_key(index)).unwrap_or("\u{fffd}")
    }

    pub fn get_summary(&self, index: usize) -> Result<FileSummary<'_>> {
        self.decode_value(self.table.get_value(index))
    }

    /// Returns `FileSummary::is_tracked` and `is_marked`, without decoding the rest.
    pub fn get_flags(&self, index: usize) -> Result<(bool, bool)> {
        self.decode_value(self.table.get_value(index))
    }

    /// Returns the spelling of `key`, if a working file is expected.
    pub fn find_tracked_path(&self, key: &str) -> Result<Option<&str>> {
        let summary =
            self.table.find_value(key).map(|bytes| self.decode_value::<FileSummary>(bytes));
        Ok(summary.transpose()?.filter(|summary| summary.is_tracked).map(|summary| summary.path))
    }

    pub fn get_file(&self, index: usize) -> Result<FileState> {
        let (_, _, file): (bool, bool, _) = self.decode_value(self.table.get_value(index))?;
        Ok(file)
    }

    /// Returns the keys and states of the selected files whose summaries satisfy `is_included`.
    pub fn list_files(
        &self,
        selection: &Selection,
        is_included: impl Fn(FileSummary) -> bool,
    ) -> Result<Vec<(String, FileState)>> {
        let mut files = Vec::new();
        for index in self.find_range("") {
            if is_included(self.get_summary(index)?) && selection.contains(self.get_key(index)) {
                files.push((self.get_key(index).into(), self.get_file(index)?));
            }
        }
        Ok(files)
    }

    /// Returns the state of `key`, or that of an untracked file spelled `path`.
    pub fn find_file(&self, key: &str, path: &str) -> Result<FileState> {
        match self.find_index(key, 0..self.table.get_record_count()) {
            Some(index) => self.get_file(index),
            None => Ok(FileState::create_untracked(path)),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn mutated_file_states_never_panic() {
        let value = FileValue {
            content: Content { hash: Default::default(), size: 9 },
            mode: FileMode::Executable,
        };
        let base =
            Base { id: VersionId([1; 16]), storage_key: StorageKey([2; 8]), value: Some(value) };
        let file = FileState {
            stat: Some(FileStat { size: 9, modified_ns: 1, ..FileStat::default() }),
            base: Some(base),
            equal_heads: vec![VersionId([3; 16])],
            ..FileState::create_untracked("art/hero.png")
        };
        let bytes = file.encode();
        let summary: FileSummary = postcard::from_bytes(&bytes).unwrap();
        assert_eq!((summary.is_tracked, summary.stat), (true, file.stat));
        let mut random = StdRng::seed_from_u64(1);
        let error_count = (0..20_000)
            .filter(|_| {
                let mut mutated = bytes.clone();
                (0..3).for_each(|_| mutated[random.random_range(0..bytes.len())] = random.random());
                postcard::from_bytes::<(bool, bool, FileState)>(&mutated).is_err()
            })
            .count();
        assert!(error_count > 0);
    }
}
