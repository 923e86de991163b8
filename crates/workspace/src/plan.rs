//! The planner: states in, a `Plan` out. Nothing here does I/O.
//!
//! Each command has a module that says which files it changes. What holds for all of them is decided
//! once: merges in `merge`, renames in `renames`, and includes, pins and locks in `constraints`.

pub(crate) mod ancestry;
pub(crate) mod collision;
pub(crate) mod constraints;
pub(crate) mod history;
pub(crate) mod line_diff;
pub(crate) mod lost_versions;
pub(crate) mod merge;
pub(crate) mod merge_outcome;
pub(crate) mod merge_trees;
mod origins;
pub(crate) mod renames;
pub(crate) mod resolve;
pub(crate) mod restore;
pub(crate) mod save;
pub(crate) mod spelling;
pub(crate) mod sync;
pub(crate) mod text;
pub(crate) mod transfer;
pub(crate) mod tree;

use std::collections::BTreeSet;
use std::sync::Arc;

use deltastore_client::{Error, Result, VersionReference};

use crate::names::is_marker;
use crate::plan::text::MergedText;
use crate::prefix::Prefix;
use crate::state::Update;
use crate::state::file::{FileState, FileValue, Relation, Source};
use crate::state::locks::HeldLocks;
use crate::working_copy::{LocalFile, get_local_value};

/// One file, as it is recorded and as it was found.
#[derive(Clone)]
pub struct WorkingFile {
    pub key: String,
    pub file: FileState,
    pub local: Option<LocalFile>,
}

impl WorkingFile {
    pub fn get_value(&self) -> Option<FileValue> {
        get_local_value(&self.local)
    }

    /// Returns whether its parent is absent or a deletion.
    pub fn is_new(&self) -> bool {
        self.file.get_base_value().is_none()
    }

    pub fn has_unsaved_work(&self) -> bool {
        self.file.has_unsaved_work(self.get_value())
    }

    /// Returns whether a state without a record of this file has found it equal to a version that has a
    /// successor. It is either outdated or an undo, so it is unsaved work that only a named save stores.
    pub fn is_ambiguous_old_version(&self) -> bool {
        let is_parent = |source: &Source| {
            Some(source.id) == self.file.get_base_id()
                && source.path.as_str().ends_with(&self.file.path)
        };
        self.file.has_relation(Relation::Unknown)
            && self.file.source.as_ref().is_some_and(is_parent)
            && self.get_value() == self.file.get_base_value()
    }

    /// Returns whether the file is still at its path, so that a file with it as the source is a copy.
    pub fn is_copy_source(&self) -> bool {
        let is_own_version = |source: &Source| Some(source.id) == self.file.get_base_id();
        self.local.is_some()
            && !self.file.is_removed
            && self.file.source.as_ref().is_none_or(is_own_version)
    }

    /// Returns whether the working file has content that no version has.
    pub fn has_unsaved_content(&self) -> bool {
        let source_content = self.file.source.as_ref().map(|source| source.content);
        self.get_value().is_some_and(|value| {
            Some(value) != self.file.get_base_value() && Some(value.content) != source_content
        })
    }

    /// Refuses to replace unsaved content, or a file that is open without the lock that would
    /// entitle a command to write it.
    pub fn check_replaceable(&self, locks: &HeldLocks) -> Result<()> {
        let cause = if self.has_unsaved_content() {
            "has unsaved changes; save it first, or add --force to lose them"
        } else if self.file.is_open && !locks.holds_exclusive(&self.key) {
            "is marked as open; run `deltastore edit --close` first, or add --force"
        } else {
            return Ok(());
        };
        Err(Error::Workspace(format!("path={:?} {cause}", self.file.path)))
    }

    pub fn create_unsaved_error(&self) -> Error {
        Error::Workspace(format!(
            "path={:?} has unsaved changes or is marked as open; save or revert it first",
            self.file.path
        ))
    }

    /// Returns the write that gives this file the state `target` and the value of its parent.
    pub fn create_write(self, target: FileState) -> Write {
        let value = target.get_base_value();
        self.create_write_from(target, value, WriteSource::Base)
    }

    pub fn create_write_from(
        self,
        target: FileState,
        value: Option<FileValue>,
        source: WriteSource,
    ) -> Write {
        let Self { key, file, local } = self;
        let mut target = FileState { source_mode: value.map(|value| value.mode), ..target };
        target.conflict.merge = None;
        // A file that a command writes is not the one that was shown.
        target.conflict.seen_head_ids.retain(|_| value.is_none());
        Write { key, file, local, target, value, source, renamed_from: None, merge_input: None }
    }

    /// Returns the write that removes the working file, as an unsaved deletion.
    pub fn create_removal(self) -> Write {
        let target = self.file.create_removed();
        self.create_write_from(target, None, WriteSource::Base)
    }
}

/// Where a write takes its bytes from.
pub enum WriteSource {
    /// The version `Write::target.base`.
    Base,
    Version(Box<VersionReference>),
    Text(MergedText),
    /// Another working file, which no write of the plan changes before this one.
    Copy(Box<LocalFile>),
    /// The working file of `Write::renamed_from`. The write replaces no file.
    Move,
    /// Nowhere: the write removes the working file, and keeps it at this location.
    Retention(String),
}

/// The replacement, creation or removal of one working file.
pub struct Write {
    pub key: String,
    /// The state before the write, and after it if it fails.
    pub file: FileState,
    /// The working file that may be overwritten, provided that it has not changed since.
    pub local: Option<LocalFile>,
    /// The state after the write.
    pub target: FileState,
    /// The new value of the working file.
    pub value: Option<FileValue>,
    pub source: WriteSource,
    /// The index of the removal that is the other half of this rename. It happens if and only if
    /// this write does.
    pub renamed_from: Option<usize>,
    /// The unsaved or shelved text that the new value is a merge of, if an editor may hold it.
    pub merge_input: Option<Arc<[u8]>>,
}

impl Write {
    /// Returns whether the new value is a directory, which needs no content.
    pub fn creates_directory(&self) -> bool {
        is_marker(&self.key) && self.value == Some(FileValue::create_empty())
    }

    /// Returns whether all that it does is to install another content over a tracked working file.
    pub fn replaces_content(&self) -> bool {
        self.file.is_tracked()
            && self.local.is_some()
            && self.value.is_some()
            && !is_marker(&self.key)
            && matches!(self.source, WriteSource::Base | WriteSource::Version(_))
    }

    /// Returns the version to download, if there is one.
    pub fn find_version(&self, prefix: &Prefix) -> Result<Option<VersionReference>> {
        match &self.source {
            WriteSource::Base if self.value.is_some() => {
                prefix.create_reference(&self.target.path, self.target.base)
            }
            WriteSource::Version(version) => Ok(Some((**version).clone())),
            _ => Ok(None),
        }
    }
}

/// What a command changes. The executor commits `update`, and then performs `writes`.
#[derive(Default)]
pub struct Plan {
    pub update: Update,
    /// At most one for each key.
    pub writes: Vec<Write>,
    /// The paths whose last names get another case afterwards. `execute_edit` takes their locks too.
    pub respelled_paths: BTreeSet<String>,
    /// The files that a pinned sync replaces by a version other than a child of theirs.
    pub distant_keys: BTreeSet<String>,
    /// Set by `rm --force`: no copy is kept of a content that no site confirms.
    pub may_lose_contents: bool,
    /// Makes `execute_edit` take no lock.
    pub skips_locks: bool,
}

impl Plan {
    pub fn add_rename(&mut self, mut removal: Write, mut addition: Write) {
        removal.target.conflict.seen_head_ids.clear();
        if matches!(addition.source, WriteSource::Move) {
            addition.target.conflict.merge = removal.file.conflict.merge.clone();
        }
        let renamed_from = Some(self.writes.len());
        self.writes.extend([removal, Write { renamed_from, ..addition }]);
    }

    /// Returns the removal and the addition of each rename.
    pub fn list_renames(&self) -> impl Iterator<Item = (&Write, &Write)> {
        self.writes.iter().filter_map(|new| Some((&self.writes[new.renamed_from?], new)))
    }
}
