//! What a mount reads. The source is the cluster, or in tests a tree in memory.

use std::sync::Arc;

use bytes::Bytes;
use deltastore_client::{
    ChangeSelector, ProvenVersion, Result, Revision, VerifiedFile, VersionReference,
};
use deltastore_model::{FileMode, FilePath};
use deltastore_workspace::LockableRules;
use serde::{Deserialize, Serialize};

/// Names the tree to mount.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Target {
    #[default]
    Latest,
    Change(ChangeSelector),
    Tag(String),
}

#[derive(Clone)]
pub enum FileValue {
    Content(ProvenVersion, FileMode),
    Conflict,
}

/// The direct entries of one directory.
#[derive(Default)]
pub struct Level {
    pub files: Vec<(FilePath, FileValue)>,
    pub subdirectories: Vec<String>,
    /// Empty, or the level of each of `subdirectories`.
    pub sublevels: Vec<Self>,
    /// The files that these match have no write bits.
    pub lockable_rules: Option<Arc<LockableRules>>,
}

/// A file whose content, mode or spelling differs between two trees.
pub struct Difference {
    pub path: FilePath,
    pub old_version: Option<VersionReference>,
    /// Whether both trees have it, with one spelling.
    pub is_edit: bool,
}

impl Difference {
    pub fn new(path: FilePath, old: Option<FileValue>, new: Option<FileValue>) -> Option<Self> {
        let mut is_edit = old.is_some() && new.is_some();
        match (&old, &new) {
            (None, None) => return None,
            (Some(FileValue::Content(old, old_mode)), Some(FileValue::Content(new, new_mode))) => {
                let (old, new) = (&old.reference, &new.reference);
                is_edit = old.path == new.path;
                if is_edit && (old.content, old_mode) == (new.content, new_mode) {
                    return None;
                }
            }
            _ => {}
        }
        let old_version = if let Some(FileValue::Content(version, _)) = old {
            Some(version.reference)
        } else {
            None
        };
        Some(Self { path, old_version, is_edit })
    }
}

pub trait Source: Send + Sync + 'static {
    type Tree: Send + Sync + 'static;

    fn open_tree(
        &self,
        target: Target,
    ) -> impl Future<Output = Result<(Self::Tree, Revision)>> + Send;

    /// `path` ends with `/`. A directory that `tree` lacks is empty. With `reads_ahead`, the result
    /// may have sublevels.
    fn list_directory(
        &self,
        tree: &Self::Tree,
        path: &str,
        reads_ahead: bool,
    ) -> impl Future<Output = Result<Level>> + Send;

    fn compare_trees(
        &self,
        old: &Self::Tree,
        new: &Self::Tree,
    ) -> impl Future<Output = Result<Vec<Difference>>> + Send;

    /// Returns whether the lockable files that `compare_trees` omits are equal.
    fn has_equal_inherited_rules(&self, old: &Self::Tree, new: &Self::Tree) -> bool;

    /// Returns whether all listings of `old` were made under the rights of `new`. Otherwise any file may
    /// have appeared or disappeared, which `compare_trees` omits.
    fn has_equal_rights(&self, old: &Self::Tree, new: &Self::Tree) -> bool;

    /// See `Client::read_contents`.
    fn read_contents(
        &self,
        versions: &[ProvenVersion],
    ) -> impl Future<Output = Vec<Result<Bytes>>> + Send;

    /// See `Client::open_content`.
    fn open_content(
        &self,
        version: &VersionReference,
        base: Option<&VersionReference>,
    ) -> impl Future<Output = Result<VerifiedFile>> + Send;
}
