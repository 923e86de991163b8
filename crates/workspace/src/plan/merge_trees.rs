//! The three-way merge of trees. See journal/decisions/merge-trees.md.

mod collisions;
mod directories;

use std::collections::{BTreeMap, BTreeSet};

use deltastore_model::{Content, FileId};

use crate::plan::tree::{PathKey, Tree, TreeEntry, TreePath};
use crate::state::file::{FileMode, FileValue};

/// One property of a file after a merge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Merged<T> {
    Resolved(T),
    /// Both sides changed it, to different values. `base` is `None` if they share no earlier one.
    Conflict {
        base: Option<T>,
        ours: T,
        theirs: T,
    },
}

impl<T> Merged<T> {
    pub fn get_resolved(&self) -> Option<&T> {
        match self {
            Self::Resolved(value) => Some(value),
            Self::Conflict { .. } => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Ours,
    Theirs,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MergedFile {
    /// A caller that merges the text of a conflicting `content` replaces it with `Resolved`.
    Present { path: Merged<TreePath>, content: Merged<Content>, mode: Merged<FileMode> },
    /// `deleting_side` deleted the file, and the other side edited or renamed it to `entry`.
    DeletionConflict { deleting_side: Side, entry: TreeEntry },
}

impl MergedFile {
    /// Returns `None` if the file has a conflict of its own.
    pub fn to_entry(&self) -> Option<TreeEntry> {
        let Self::Present { path, content, mode } = self else { return None };
        let value = FileValue { content: *content.get_resolved()?, mode: *mode.get_resolved()? };
        Some(TreeEntry { path: path.get_resolved()?.clone(), value })
    }

    /// Returns each path that the file has under some resolution of its conflicts.
    pub fn list_paths(&self) -> impl Iterator<Item = &TreePath> {
        let (first, second) = match self {
            Self::Present { path: Merged::Conflict { ours, theirs, .. }, .. } => {
                (ours, Some(theirs))
            }
            Self::Present { path: Merged::Resolved(path), .. }
            | Self::DeletionConflict { entry: TreeEntry { path, .. }, .. } => (path, None),
        };
        [first].into_iter().chain(second)
    }
}

/// A conflict between files. It covers all paths of `MergedFile::list_paths`, so resolving the
/// conflicts of one file never causes another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PathConflict {
    /// Several files have one key.
    SamePath { key: PathKey, files: BTreeSet<FileId> },
    /// `file` has the key of a directory that holds `descendants`.
    FileAndDirectory { key: PathKey, file: FileId, descendants: BTreeSet<FileId> },
    /// The sides gave one directory `names` that differ only in their spelling.
    DirectorySpelling { key: PathKey, names: BTreeSet<String> },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MergedTree {
    /// Omits the files that the merge deletes.
    pub files: BTreeMap<FileId, MergedFile>,
    /// Sorted.
    pub path_conflicts: Vec<PathConflict>,
}

impl MergedTree {
    /// Returns `None` while any conflict remains.
    pub fn to_tree(&self) -> Option<Tree> {
        if !self.path_conflicts.is_empty() {
            return None;
        }
        self.files.iter().map(|(id, file)| Some((*id, file.to_entry()?))).collect()
    }
}

/// Applies the changes from `base` to `theirs` to `ours`, and drops no change of either side.
///
/// A file that is equal in all three trees may be omitted from all three, so the cost follows the
/// number of changed files. Paths are compared only in the result, so chains and swaps of renames
/// need no order.
pub fn merge_trees(base: &Tree, ours: &Tree, theirs: &Tree) -> MergedTree {
    let ids = ours.keys().chain(theirs.keys().filter(|id| !ours.contains_key(id)));
    let mut files = ids
        .filter_map(|id| Some((*id, merge_file(base.get(id), ours.get(id), theirs.get(id))?)))
        .collect();
    let mut path_conflicts = directories::merge_spellings([base, ours, theirs], &mut files);
    path_conflicts.extend(collisions::find_collisions(&files));
    path_conflicts.sort();
    MergedTree { files, path_conflicts }
}

/// Returns the `SamePath` and `FileAndDirectory` conflicts of `tree`.
pub fn find_path_conflicts(tree: &Tree) -> Vec<PathConflict> {
    let files = tree.iter().map(|(id, entry)| (*id, merge_entries(None, entry, entry)));
    collisions::find_collisions(&files.collect())
}

/// Returns the side that has every change of both, or `None` if they conflict.
fn choose_side<T: PartialEq>(base: Option<T>, ours: T, theirs: T) -> Option<Side> {
    if ours == theirs || base.as_ref() == Some(&theirs) {
        Some(Side::Ours)
    } else {
        (base == Some(ours)).then_some(Side::Theirs)
    }
}

fn merge_values<T: Copy + PartialEq>(base: Option<T>, ours: T, theirs: T) -> Merged<T> {
    match choose_side(base, ours, theirs) {
        Some(Side::Ours) => Merged::Resolved(ours),
        Some(Side::Theirs) => Merged::Resolved(theirs),
        None => Merged::Conflict { base, ours, theirs },
    }
}

/// Returns `None` if the merge deletes the file.
fn merge_file(
    base: Option<&TreeEntry>,
    ours: Option<&TreeEntry>,
    theirs: Option<&TreeEntry>,
) -> Option<MergedFile> {
    let (entry, deleting_side) = match (ours, theirs) {
        (Some(ours), Some(theirs)) => return Some(merge_entries(base, ours, theirs)),
        (Some(ours), None) => (ours, Side::Theirs),
        (None, theirs) => (theirs?, Side::Ours),
    };
    let Some(base) = base else { return Some(merge_entries(None, entry, entry)) };
    let is_changed =
        entry.value != base.value || entry.path.get_location() != base.path.get_location();
    is_changed.then(|| MergedFile::DeletionConflict { deleting_side, entry: entry.clone() })
}

fn merge_entries(base: Option<&TreeEntry>, ours: &TreeEntry, theirs: &TreeEntry) -> MergedFile {
    let path = merge_paths(base.map(|base| &base.path), &ours.path, &theirs.path);
    let (ours, theirs) = (ours.value, theirs.value);
    // The target of a link and the content of a file are not versions of one text.
    let is_link = |value: FileValue| value.mode == FileMode::SymbolicLink;
    let base = base.map(|base| base.value).filter(|&base| {
        base == ours || base == theirs || [ours, theirs].map(is_link) == [is_link(base); 2]
    });
    MergedFile::Present {
        path,
        content: merge_values(base.map(|base| base.content), ours.content, theirs.content),
        mode: merge_values(base.map(|base| base.mode), ours.mode, theirs.mode),
    }
}

/// A new spelling of a directory is no rename of its files: `directories` merges those.
fn merge_paths(base: Option<&TreePath>, ours: &TreePath, theirs: &TreePath) -> Merged<TreePath> {
    let side = choose_side(base, ours, theirs).or_else(|| {
        choose_side(base.map(TreePath::get_location), ours.get_location(), theirs.get_location())
    });
    match side {
        Some(Side::Ours) => Merged::Resolved(ours.clone()),
        Some(Side::Theirs) => Merged::Resolved(theirs.clone()),
        None => {
            Merged::Conflict { base: base.cloned(), ours: ours.clone(), theirs: theirs.clone() }
        }
    }
}
