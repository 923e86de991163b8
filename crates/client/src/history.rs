//! A file's version graph across renames and copies.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};

use deltastore_model::{FilePath, VersionId};

use crate::Version;

/// Returns the parents of `version`, then its copy source.
pub fn list_predecessors(version: &Version) -> Vec<VersionId> {
    let source = version.copied_from.as_ref().map(|source| source.id);
    let source = source.filter(|id| !version.parents.contains(id));
    version.parents.iter().copied().chain(source).collect()
}

pub(crate) struct History {
    /// The file's own log, then the versions reached from it.
    versions: Vec<Version>,
    /// The versions of source files that nothing in `versions` descends from so far.
    candidates: HashMap<VersionId, Version>,
}

impl History {
    pub fn new(own_versions: Vec<Version>) -> Self {
        Self { versions: own_versions, candidates: HashMap::new() }
    }

    /// Returns the path of a copy source whose folded form is not in `visited_paths`.
    pub fn find_missing_source(&self, visited_paths: &HashSet<String>) -> Option<FilePath> {
        let sources = self.versions.iter().filter_map(|version| version.copied_from.as_ref());
        sources
            .filter_map(|source| FilePath::parse(&source.path).ok())
            .find(|path| !visited_paths.contains(path.get_folded()))
    }

    /// Adds those versions of a source file's `log` that are ancestors of the file.
    pub fn add_candidates(&mut self, log: Option<Vec<Version>>) {
        self.candidates.extend(log.into_iter().flatten().map(|version| (version.id, version)));
        let mut index = 0;
        while index < self.versions.len() {
            let predecessors = list_predecessors(&self.versions[index]);
            self.versions.extend(predecessors.iter().filter_map(|id| self.candidates.remove(id)));
            index += 1;
        }
    }

    /// Returns every version before its predecessors, and otherwise in the order of discovery.
    pub fn into_sorted(self) -> Vec<Version> {
        let ids = self.versions.iter().map(|version| version.id);
        let indexes: HashMap<VersionId, usize> = ids.zip(0..).collect();
        let list_indexes = |version: &Version| -> Vec<usize> {
            list_predecessors(version).iter().filter_map(|id| indexes.get(id).copied()).collect()
        };
        let mut child_counts = vec![0; self.versions.len()];
        self.versions.iter().flat_map(list_indexes).for_each(|index| child_counts[index] += 1);
        let mut ready: BinaryHeap<_> = (0..child_counts.len())
            .filter(|&index| child_counts[index] == 0)
            .map(Reverse)
            .collect();
        let mut sorted = Vec::with_capacity(self.versions.len());
        while let Some(Reverse(index)) = ready.pop() {
            for predecessor in list_indexes(&self.versions[index]) {
                child_counts[predecessor] -= 1;
                if child_counts[predecessor] == 0 {
                    ready.push(Reverse(predecessor));
                }
            }
            sorted.push(self.versions[index].clone());
        }
        sorted
    }
}
