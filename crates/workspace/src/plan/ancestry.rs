//! The versions from which a content descends, across renames and copies but not through deletions.

use std::collections::{HashMap, HashSet};

use deltastore_client::{Version, list_predecessors};
use deltastore_model::{VersionId, fold_path};

use crate::state::file::{FileState, FileValue};

pub struct Ancestry {
    /// The versions with content, in any order.
    history: Vec<Version>,
    predecessors: HashMap<VersionId, Vec<VersionId>>,
}

impl Ancestry {
    pub fn new(mut history: Vec<Version>) -> Self {
        history.retain(|version| !version.deleted);
        let predecessors = history.iter().map(|version| (version.id, list_predecessors(version)));
        let mut ancestry = Self { predecessors: predecessors.collect(), history };
        let hashes: HashMap<_, _> =
            ancestry.history.iter().map(|version| (version.id, version.hash)).collect();
        let find_copy =
            |version: &Version| Some((version.change, version.copied_from.as_ref()?.id));
        let copies: HashSet<_> = ancestry.history.iter().filter_map(find_copy).collect();
        // A copy of another file replaces the content of its parent. An exact copy of an ancestor is
        // an undo across a rename, and so an edit of that parent, unless its change moves that away.
        let find_replacement = |version: &Version| {
            let (source, &[parent]) = (version.copied_from.as_ref()?, &version.parents[..]) else {
                return None;
            };
            let is_undo = || {
                hashes[&source.id] == version.hash
                    && !copies.contains(&(version.change, parent))
                    && ancestry.collect_ancestors(&[parent]).contains(&source.id)
            };
            let is_replacement = fold_path(&source.path) != version.path.get_folded()
                && [source.id, parent].iter().all(|id| hashes.contains_key(id))
                && !is_undo();
            is_replacement.then(|| (version.id, vec![source.id]))
        };
        let replacements = Vec::from_iter(ancestry.history.iter().filter_map(find_replacement));
        ancestry.predecessors.extend(replacements);
        ancestry
    }

    /// Returns `ids` and their ancestors.
    pub fn collect_ancestors(&self, ids: &[VersionId]) -> HashSet<VersionId> {
        let (mut pending, mut visited) = (ids.to_vec(), HashSet::new());
        while let Some(id) = pending.pop() {
            if visited.insert(id) {
                pending.extend(self.predecessors.get(&id).into_iter().flatten());
            }
        }
        visited
    }

    /// Returns whether `left` and `right` have a common ancestor with content.
    pub fn are_related(&self, left: VersionId, right: VersionId) -> bool {
        !self.list_merge_bases(&[left], right).is_empty()
    }

    /// Returns the latest ancestors that `theirs` shares with any of `ours`.
    pub fn list_merge_bases(&self, ours: &[VersionId], theirs: VersionId) -> Vec<&Version> {
        let common = &self.collect_ancestors(ours) & &self.collect_ancestors(&[theirs]);
        let versions = self.history.iter().filter(|version| common.contains(&version.id));
        let predecessors = versions.clone().flat_map(|version| &self.predecessors[&version.id]);
        let earlier = self.collect_ancestors(&Vec::from_iter(predecessors.copied()));
        versions.filter(|version| !earlier.contains(&version.id)).collect()
    }

    /// Returns the versions that have no edit which the parents of `file` lack: their ancestors,
    /// those with their value, and those that only renamed or repeated such a version.
    pub fn collect_contained_versions(&self, file: &FileState) -> HashSet<VersionId> {
        let values: HashMap<_, _> = self
            .history
            .iter()
            .map(|version| (version.id, FileValue::from_version(version)))
            .collect();
        let mut contained = self.collect_ancestors(&file.get_parents());
        let ancestor_values = Vec::from_iter(contained.iter().filter_map(|id| values.get(id)));
        loop {
            let previous_count = contained.len();
            for Version { id, .. } in self.history.iter().rev() {
                let value = &values[id];
                let origins = self.predecessors[id].iter().filter(|id| values.contains_key(id));
                let is_contained = match &Vec::from_iter(origins)[..] {
                    // A move that no save recorded matches by content.
                    [] => ancestor_values.contains(&value),
                    ids => ids.iter().all(|id| contained.contains(id) && values[id] == *value),
                };
                contained.extend((is_contained || *value == file.get_base_value()).then_some(id));
            }
            if contained.len() == previous_count {
                return contained;
            }
        }
    }
}
