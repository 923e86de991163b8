//! Questions about one file's log, which has children before parents.

use std::collections::{HashMap, HashSet};

use deltastore_client::Version;
use deltastore_model::VersionId;

use crate::state::file::{FileState, Head};

/// Returns `ids` and their ancestors in `log`, which has children before parents.
pub fn collect_ancestors(
    log: &[Version],
    ids: impl IntoIterator<Item = VersionId>,
) -> HashSet<VersionId> {
    let mut ancestors = HashSet::from_iter(ids);
    for version in log {
        if ancestors.contains(&version.id) {
            ancestors.extend(&version.parents);
        }
    }
    ancestors
}

/// Returns whether `heads` alone show that the cluster has the parent of `file`, if it has one, and
/// that they are not older.
pub fn names_base(heads: &[Head], file: &FileState) -> bool {
    let names_id = |id| heads.iter().any(|head| head.base.id == id || head.parents.contains(&id));
    file.get_base_id().is_none_or(names_id)
}

/// Returns the versions with content that the deletions `ids` succeed, directly or through other deletions.
pub fn list_last_contents(log: &[Version], ids: impl Iterator<Item = VersionId>) -> Vec<Version> {
    let versions: HashMap<_, _> = log.iter().map(|version| (version.id, version)).collect();
    let (mut pending, mut visited, mut contents) =
        (Vec::from_iter(ids), HashSet::new(), Vec::new());
    while let Some(id) = pending.pop() {
        match versions.get(&id).filter(|_| visited.insert(id)) {
            Some(version) if version.deleted => pending.extend(&version.parents),
            version => contents.extend(version.copied().cloned()),
        }
    }
    contents
}

/// Returns the deletions in `log` from which no content descends, oldest first.
pub fn list_final_deletions(log: &[Version]) -> Vec<&Version> {
    let contents = log.iter().filter(|version| !version.deleted);
    let undone = collect_ancestors(log, contents.map(|version| version.id));
    log.iter().rev().filter(|version| !undone.contains(&version.id)).collect()
}
