//! How a version came to be, and the file id that follows from that.
//! `docs/contributor/storage-format.md` gives the rules.

use std::collections::{BTreeMap, BTreeSet};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Entry, ErrorCode, FileId, Result, VersionId};

/// How a version with content came to be. Its source version is `copied_from`.
// The order of the variants is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    /// Begins a file, which replaces its parents. It has no source.
    New,
    /// Continues the file of its first parent with content. It has no source.
    Edit,
    /// Continues the file of its source, which leaves its path in the same change.
    Rename,
    /// Begins a file from its source.
    Copy,
    /// Continues the file of its source, an earlier version of this path or of a parent's file.
    Restore,
    /// Continues the file of its first parent with content, or else that of its source.
    Merge,
}

impl Origin {
    pub const ALL: [Self; 6] =
        [Self::New, Self::Edit, Self::Rename, Self::Copy, Self::Restore, Self::Merge];

    pub fn get_name(self) -> &'static str {
        ["new", "edit", "rename", "copy", "restore", "merge"][self as usize]
    }
}

/// What a parent contributes to the file id of its child.
#[derive(Clone, Copy, Debug)]
pub struct ParentFile {
    pub file_id: FileId,
    pub is_deletion: bool,
}

#[cfg(feature = "optional-file-ids")]
impl FileId {
    pub(crate) fn create_placeholder() -> Self {
        Self([0; 16])
    }
}

impl From<VersionId> for FileId {
    /// Returns the id of the file that the version `id` begins.
    fn from(id: VersionId) -> Self {
        Self(id.0)
    }
}

impl Entry {
    /// Returns false if the version certainly begins a file.
    pub fn may_inherit_file_id(&self) -> bool {
        !matches!(self.origin, Some(Origin::New | Origin::Copy))
            && (!self.parents.is_empty() || self.copied_from.is_some())
    }

    fn refuse_origin<T>(&self, problem: &str) -> Result<T> {
        let (origin, path) = (self.origin.map_or("none", Origin::get_name), self.get_target().0);
        Err(ErrorCode::InvalidRequest
            .with_message(format!("origin={origin} of path={path:?} {problem}")))
    }

    /// Checks the origin against the other fields of this entry.
    pub fn check_origin(&self) -> Result<()> {
        let (path, parents) = self.get_target();
        let source_path = self.copied_from.as_ref().map(|source| source.path.get_folded());
        self.refuse_origin(match (self.origin, source_path) {
            (None, _) if self.source_file_id.is_none() => return Ok(()),
            (Some(Origin::Restore | Origin::Merge), Some(_)) if self.content.is_some() => {
                return Ok(());
            }
            _ if self.source_file_id.is_some() => "takes no source_file_id",
            _ if self.content.is_none() => "is that of a deletion, which takes none",
            (Some(Origin::New | Origin::Edit), Some(_)) => "takes no copy source",
            (Some(Origin::Edit), None) if parents.is_empty() => "needs a parent; use origin=new",
            (Some(Origin::Merge), None) if parents.len() < 2 => {
                "needs a copy source or several parents"
            }
            (Some(Origin::Rename | Origin::Copy | Origin::Restore), None) => "needs a copy source",
            (Some(Origin::Rename), Some(source)) if source == path.get_folded() => {
                "has a source at the same path; use origin=edit to change its spelling"
            }
            _ => return Ok(()),
        })
    }

    /// Checks the origin against the stored `parents` and the file id of the copy source. Returns
    /// the value of `source_file_id`.
    pub fn resolve_origin(
        &self,
        parents: &[ParentFile],
        source_file_id: Option<FileId>,
    ) -> Result<Option<FileId>> {
        let has_live_parent = parents.iter().any(|parent| !parent.is_deletion);
        match (self.origin, &self.copied_from) {
            (Some(Origin::Edit | Origin::Merge), None) if !has_live_parent => {
                self.refuse_origin("has only deletions as parents; use origin=new or restore")
            }
            (Some(Origin::Merge), Some(_)) if !has_live_parent => Ok(source_file_id),
            (Some(Origin::Restore), Some(source))
                if source.path.get_folded() != self.get_target().0.get_folded()
                    && parents.iter().all(|parent| Some(parent.file_id) != source_file_id) =>
            {
                self.refuse_origin(&format!(
                    "has source={} of another file at path={:?}; use origin=copy or rename",
                    source.id, source.path
                ))
            }
            (Some(Origin::Restore), _) => Ok(source_file_id),
            _ => Ok(None),
        }
    }
}

/// Checks that the source of each rename leaves its path, and that no path is renamed twice.
pub(crate) fn check_renames(entries: &[Entry]) -> Result<()> {
    let renames = entries.iter().filter(|entry| entry.origin == Some(Origin::Rename));
    let mut renames = renames.filter_map(|entry| Some((entry, entry.copied_from.as_ref()?)));
    if renames.clone().next().is_none() {
        return Ok(());
    }
    let ends_file = |entry: &&Entry| {
        entry.content.is_none()
            || matches!(entry.origin, Some(Origin::New | Origin::Rename | Origin::Copy))
    };
    let targets = entries.iter().filter(ends_file).map(Entry::get_target);
    let parents_by_path =
        BTreeMap::from_iter(targets.map(|(path, parents)| (path.get_folded(), parents)));
    let mut source_paths = BTreeSet::new();
    renames.try_for_each(|(entry, source)| {
        let (id, path) = (source.id, &source.path);
        if parents_by_path.get(path.get_folded()).is_none_or(|parents| !parents.contains(&id)) {
            entry.refuse_origin(&format!(
                "needs source={id} to leave path={path:?} in the same change, as the parent of a \
                 deletion or of a version with origin new, rename or copy; or use origin=copy"
            ))
        } else if !source_paths.insert(path.get_folded()) {
            entry.refuse_origin(&format!("renames path={path:?} a second time; use origin=copy"))
        } else {
            Ok(())
        }
    })
}

/// Returns the file id of each version that `entries` rename, and the index of its successor.
fn find_renamed_versions<'a>(
    entries: &[Entry],
    get_parents: &impl Fn(usize) -> &'a [ParentFile],
) -> BTreeMap<VersionId, (FileId, usize)> {
    // For each source, its copy with `Origin::Rename`, or else its only copy if that has no origin.
    let mut successors = BTreeMap::<VersionId, Option<usize>>::new();
    for (index, entry) in entries.iter().enumerate() {
        let Some(source) = &entry.copied_from else { continue };
        let successor = match (successors.get(&source.id), entry.origin) {
            (_, Some(Origin::Rename)) | (None, None) => Some(index),
            (earlier, _) => earlier.and_then(|i| i.filter(|&i| entries[i].origin.is_some())),
        };
        successors.insert(source.id, successor);
    }
    let mut renamed = BTreeMap::new();
    for (index, entry) in entries.iter().enumerate() {
        let is_replaced = entry.content.is_none() || entry.copied_from.is_some();
        for (id, parent) in entry.parents.iter().zip(get_parents(index)) {
            if let Some(&Some(successor)) = successors.get(id)
                && (is_replaced || entries[successor].origin.is_some())
            {
                renamed.insert(*id, (parent.file_id, successor));
            }
        }
    }
    renamed
}

/// The file ids of those versions of a change that continue a file, by ascending entry index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritedFileIds(pub Vec<(usize, FileId)>);

impl InheritedFileIds {
    /// `get_parents` returns the parents of the entry at an index. Nothing else is read, and parents
    /// are stored before their children, so the result is the same for any order of arrival.
    pub fn derive<'a>(entries: &[Entry], get_parents: impl Fn(usize) -> &'a [ParentFile]) -> Self {
        let renamed = find_renamed_versions(entries, &get_parents);
        let find_parent_id = |index: usize, entry: &Entry| {
            // A file that has moved away does not also continue at its path.
            let moved = entry.parents.iter().filter_map(|id| renamed.get(id));
            let has_moved =
                |id| entry.content.is_some() && moved.clone().any(|&(moved_id, _)| moved_id == id);
            let live_parents = get_parents(index).iter().filter(|parent| !parent.is_deletion);
            live_parents.map(|parent| parent.file_id).find(|&id| !has_moved(id))
        };
        let derive_id = |(index, entry): (usize, &Entry)| {
            let source = entry.copied_from.as_ref().and_then(|source| renamed.get(&source.id));
            let renamed_id = source.filter(|(_, successor)| *successor == index).map(|(id, _)| *id);
            let id = entry.source_file_id.or(renamed_id);
            Some((index, id.or_else(|| find_parent_id(index, entry))?))
        };
        let candidates =
            entries.iter().enumerate().filter(|(_, entry)| entry.may_inherit_file_id());
        Self(candidates.filter_map(derive_id).collect())
    }

    /// `id` is that of the version at `entry_index`.
    pub fn get_file_id(&self, entry_index: usize, id: VersionId) -> FileId {
        let position = self.0.binary_search_by_key(&entry_index, |&(index, _)| index);
        position.map_or(id.into(), |position| self.0[position].1)
    }
}

#[cfg(test)]
mod tests;
