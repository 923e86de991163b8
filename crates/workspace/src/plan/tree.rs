//! Trees: the files of one state, by identity.

use std::collections::BTreeMap;

use deltastore_model::{FileId, fold_path};
use serde::{Deserialize, Serialize};

use crate::paths::{list_directories, split_path};
use crate::state::file::FileValue;

/// A file without an entry is absent, unless every tree of a merge omits it.
pub type Tree = BTreeMap<FileId, TreeEntry>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TreeEntry {
    pub path: TreePath,
    pub value: FileValue,
}

/// A folded relative path. Two paths with one key cannot coexist on every file system.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PathKey(String);

impl PathKey {
    pub fn from_path(path: &str) -> Self {
        Self(fold_path(path))
    }

    /// Takes a key, or a directory of one, as it is: folding is not idempotent.
    pub(crate) fn from_folded(key: &str) -> Self {
        Self(key.into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// A `/`-separated relative path, as a version or the disk spells it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreePath {
    spelling: String,
    key: PathKey,
}

impl TreePath {
    pub fn new(spelling: impl Into<String>) -> Self {
        let spelling = spelling.into();
        Self { key: PathKey::from_path(&spelling), spelling }
    }

    pub fn as_str(&self) -> &str {
        &self.spelling
    }

    pub fn get_key(&self) -> &PathKey {
        &self.key
    }

    /// Returns what a rename of this file changes: its directory's key, and its own name.
    pub(crate) fn get_location(&self) -> (&str, &str) {
        (split_path(self.key.as_str()).0, split_path(&self.spelling).1)
    }

    /// Returns the key and the name of each directory above the file, the outermost first.
    pub(crate) fn list_directories(&self) -> impl Iterator<Item = (&str, &str)> {
        list_directories(self.key.as_str()).zip(self.spelling.split('/'))
    }
}
