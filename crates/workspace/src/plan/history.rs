//! Questions about one file's log, which has children before parents.

use std::collections::{HashMap, HashSet};

use deltastore_client::Version;
use deltastore_model::{ContentHash, VersionId, fold_path};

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

/// Returns the contents of `id` and of the versions in `log` that it was edited from. The content of a
/// deletion, or of a copy of another file, does not descend from its parents.
pub fn collect_edited_contents(log: &[Version], id: Option<VersionId>) -> HashSet<ContentHash> {
    let (mut ids, mut hashes) = (HashSet::<_>::from_iter(id), HashSet::new());
    for version in log {
        let Some(hash) = version.hash.filter(|_| ids.contains(&version.id)) else { continue };
        hashes.insert(hash);
        if version
            .copied_from
            .as_ref()
            .is_none_or(|source| fold_path(&source.path) == version.path.get_folded())
        {
            ids.extend(&version.parents);
        }
    }
    hashes
}

/// Returns whether a head of `log` has content.
pub fn has_live_head(log: &[Version]) -> bool {
    let parents: HashSet<_> = log.iter().flat_map(|version| &version.parents).collect();
    log.iter().any(|version| !version.deleted && !parents.contains(&version.id))
}

/// Returns the deletions that descend from `start`, oldest first. Without `start`, it returns those
/// from which no content descends. A deletion that lost a merge is omitted.
pub fn list_later_deletions(log: &[Version], start: Option<VersionId>) -> Vec<&Version> {
    let is_continuation =
        |version: &&Version| !version.deleted && (start.is_none() || version.parents.len() > 1);
    let undone: HashSet<_> = match start {
        None => {
            collect_ancestors(log, log.iter().filter(is_continuation).map(|version| version.id))
        }
        Some(_) => {
            log.iter().filter(is_continuation).flat_map(|version| version.parents.clone()).collect()
        }
    };
    let (mut descendants, mut deletions) = (HashSet::<_>::from_iter(start), Vec::new());
    for version in log.iter().rev() {
        if start.is_none() || version.parents.iter().any(|id| descendants.contains(id)) {
            descendants.insert(version.id);
            deletions.extend((version.deleted && !undone.contains(&version.id)).then_some(version));
        }
    }
    deletions
}

/// Returns the latest ancestors that `theirs` shares with any of `ours`. `history` is in any order, and
/// content descends from parents and copy sources, but never through a deletion.
pub fn list_merge_bases<'a>(
    history: &'a [Version],
    ours: &[VersionId],
    theirs: VersionId,
) -> Vec<&'a Version> {
    let ids_in_history: HashSet<_> = history.iter().map(|version| version.id).collect();
    // A copy of another file replaces the content of its parent.
    let list_origins = |version: &Version| match &version.copied_from {
        Some(source)
            if version.parents.len() < 2
                && ids_in_history.contains(&source.id)
                && fold_path(&source.path) != version.path.get_folded() =>
        {
            vec![source.id]
        }
        _ => deltastore_client::list_predecessors(version),
    };
    let predecessors: HashMap<_, _> = history
        .iter()
        .filter(|version| !version.deleted)
        .map(|version| (version.id, list_origins(version)))
        .collect();
    let collect_from = |mut pending: Vec<VersionId>| {
        let mut visited = HashSet::new();
        while let Some(id) = pending.pop() {
            if visited.insert(id) {
                pending.extend(predecessors.get(&id).into_iter().flatten());
            }
        }
        visited
    };
    let common = &collect_from(ours.into()) & &collect_from(vec![theirs]);

    let versions =
        history.iter().filter(|version| common.contains(&version.id) && !version.deleted);
    let earlier = collect_from(
        versions.clone().flat_map(|version| predecessors[&version.id].clone()).collect(),
    );
    versions.filter(|version| !earlier.contains(&version.id)).collect()
}
