//! The versions from which a content descends, across renames and copies but not through deletions.

use std::collections::{HashMap, HashSet};

use deltastore_client::{Version, list_predecessors};
use deltastore_model::{Origin, VersionId, fold_path};

use crate::plan::lost_versions::is_lost_edit;
use crate::state::file::{FileState, FileValue, Head};

#[derive(Default)]
pub struct Ancestry {
    /// The versions with content, in any order.
    history: Vec<Version>,
    predecessors: HashMap<VersionId, Vec<VersionId>>,
    /// The versions that are copies of another file.
    copy_ids: HashSet<VersionId>,
}

/// Returns the copy source of `version`, if that has another path.
pub fn find_other_source(version: &Version) -> Option<VersionId> {
    let source = version.copied_from.as_ref()?;
    (fold_path(&source.path) != version.path.get_folded()).then_some(source.id)
}

impl Ancestry {
    pub fn new(mut history: Vec<Version>) -> Self {
        // By change and parent, all parents of each version that ends a file at its path.
        let mut ended = HashMap::new();
        for version in history.iter().filter(|v| v.deleted || find_other_source(v).is_some()) {
            let Version { change, parents, .. } = version;
            ended.extend(parents.iter().map(|id| ((*change, *id), parents.clone())));
        }
        history.retain(|version| !version.deleted);
        let versions: HashMap<_, _> = history.iter().map(|version| (version.id, version)).collect();
        let predecessors = history.iter().map(|version| (version.id, list_predecessors(version)));
        let mut ancestry = Self { predecessors: predecessors.collect(), ..Self::default() };
        let copies: HashSet<_> =
            history.iter().filter_map(|v| Some((v.change, v.copied_from.as_ref()?.id))).collect();
        // Without an origin, a copy of another path replaces its parent. Unless its change moves that
        // parent away, two kinds are edits of it instead: a move onto an earlier content of the same file,
        // as by `resolve --into`, and an exact copy of a relative, as by `undo` or `cherry-pick`.
        let infer_replacement = |version: &Version| {
            let source = versions.get(&find_other_source(version)?)?;
            let parent = versions.get(version.parents.first()?)?;
            let is_edit = match ended.get(&(version.change, source.id)) {
                Some(ids) => (ancestry.collect_ancestors(ids).iter())
                    .any(|id| versions.get(id).is_some_and(|other| other.hash == parent.hash)),
                None => {
                    let [left, right] =
                        [parent, source].map(|v| ancestry.collect_ancestors(&[v.id]));
                    source.hash == version.hash
                        && left.intersection(&right).any(|id| versions.contains_key(id))
                }
            };
            Some(copies.contains(&(version.change, parent.id)) || !is_edit)
        };
        let replaces_parents = |version: &Version| match version.origin {
            Some(origin) => matches!(origin, Origin::New | Origin::Rename | Origin::Copy),
            None => infer_replacement(version) == Some(true),
        };
        let replacements = Vec::from_iter(history.iter().map(replaces_parents));
        for (version, is_replacement) in history.iter().zip(replacements) {
            let ids = ancestry.predecessors.entry(version.id).or_default();
            if is_replacement {
                *ids = Vec::from_iter(version.copied_from.as_ref().map(|source| source.id));
            }
            let Some(source_id) = find_other_source(version) else { continue };
            // A rename has one source, so the end of its old path has the heads that it merges.
            let moved_ids = ended.get(&(version.change, source_id));
            ids.extend(moved_ids.into_iter().flatten());
            let has_source_id =
                versions.get(&source_id).is_some_and(|s| s.file_id == version.file_id);
            if moved_ids.is_none() && !has_source_id {
                ancestry.copy_ids.insert(version.id);
            }
        }
        Self { history, ..ancestry }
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

    /// Returns the merge bases of `ours` and `theirs`, and then the versions that only `ours` descends
    /// from, itself included. Returns none if they have no common ancestor.
    pub fn list_versions_since_base(&self, ours: VersionId, theirs: VersionId) -> Vec<&Version> {
        let mut versions = self.list_merge_bases(&[ours], theirs);
        if !versions.is_empty() {
            let ids = &self.collect_ancestors(&[ours]) - &self.collect_ancestors(&[theirs]);
            versions.extend(self.history.iter().filter(|version| ids.contains(&version.id)));
        }
        versions
    }

    /// Returns whether `ours` came from another path since it parted from `theirs`, and either side made a
    /// copy. There were then several files to choose from, and not one that was renamed.
    pub fn has_chosen_source(&self, ours: VersionId, theirs: VersionId) -> bool {
        let (ours, theirs) = (self.collect_ancestors(&[ours]), self.collect_ancestors(&[theirs]));
        let is_own =
            |version: &&Version| ours.contains(&version.id) && !theirs.contains(&version.id);
        self.history.iter().filter(is_own).any(|version| find_other_source(version).is_some())
            && ours.symmetric_difference(&theirs).any(|id| self.copy_ids.contains(id))
    }

    /// Returns whether one of `sides` has saved its merge base with another side again, as a copy of it.
    /// That undoes some later versions, and a merge from that base would restore them.
    pub fn has_saved_undo(&self, sides: &[VersionId]) -> bool {
        let is_undo = |version: &Version, base: &Version| {
            version.parents == [base.id]
                // The merge of a lost version has its own rule, `may_have_lost_base`.
                && !is_lost_edit(version)
                && version.copied_from.as_ref().is_some_and(|source| source.id == base.id)
                && version.path.as_str() == base.path.as_str()
                && FileValue::from_version(version) == FileValue::from_version(base)
        };
        let copies = self.history.iter().filter(|version| {
            version.copied_from.as_ref().is_some_and(|source| version.parents == [source.id])
        });
        let mut pairs = copies.flat_map(|copy| {
            let (ours, theirs): (Vec<VersionId>, Vec<VersionId>) =
                sides.iter().partition(|id| self.collect_ancestors(&[**id]).contains(&copy.id));
            let bases = theirs.into_iter().flat_map(move |id| self.list_merge_bases(&ours, id));
            bases.map(move |base| (copy, base))
        });
        pairs.any(|(copy, base)| is_undo(copy, base))
    }

    /// Returns whether a restore may have lost the latest common ancestor of `ours` and `theirs`, or the
    /// link to it. A lost version that was saved again may descend from any other lost one, and
    /// from a version that was deleted, which only a rename or a copy continues.
    pub fn may_have_lost_base(&self, ours: &[VersionId], theirs: VersionId) -> bool {
        let (ours, theirs) = (self.collect_ancestors(ours), self.collect_ancestors(&[theirs]));
        let [ours, theirs] = [&ours - &theirs, &theirs - &ours]
            .map(|ids| Vec::from_iter(self.history.iter().filter(|v| ids.contains(&v.id))));
        let may_descend = |versions: &[&Version], others: &[&Version]| {
            versions.iter().any(|version| is_lost_edit(version))
                && others.iter().any(|other| is_lost_edit(other) || other.copied_from.is_some())
        };
        may_descend(&ours, &theirs) || may_descend(&theirs, &ours)
    }

    /// Returns the versions that have no edit which `merged` and the parents of `file` lack: their ancestors,
    /// those with their value, and those that only renamed or repeated such a version.
    pub fn collect_contained_versions(
        &self,
        file: &FileState,
        merged: &[Head],
    ) -> HashSet<VersionId> {
        let values: HashMap<_, _> = self
            .history
            .iter()
            .map(|version| (version.id, FileValue::from_version(version)))
            .collect();
        let ids = merged.iter().map(|head| head.base.id).chain(file.get_parents());
        let mut contained = self.collect_ancestors(&Vec::from_iter(ids));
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
                // A version with the value of the parent may undo one of `merged`.
                let is_equal = merged.is_empty() && *value == file.get_base_value();
                contained.extend((is_contained || is_equal).then_some(id));
            }
            if contained.len() == previous_count {
                return contained;
            }
        }
    }
}
