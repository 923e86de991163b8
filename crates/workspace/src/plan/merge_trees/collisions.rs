//! Finds the merged files whose paths exclude each other.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_model::FileId;

use super::{MergedFile, PathConflict};
use crate::paths::{list_directories, split_path};
use crate::plan::tree::PathKey;

pub fn find_collisions(files: &BTreeMap<FileId, MergedFile>) -> Vec<PathConflict> {
    let mut claims: Vec<(&str, FileId)> = (files.iter())
        .flat_map(|(id, file)| file.list_paths().map(|path| (path.get_key().as_str(), *id)))
        .collect();
    claims.sort_unstable();
    claims.dedup();

    let mut descendants_by_file = BTreeMap::<_, BTreeSet<_>>::new();
    for siblings in claims.chunk_by(|left, right| split_path(left.0).0 == split_path(right.0).0) {
        for directory in list_directories(siblings[0].0) {
            let later_claims = &claims[claims.partition_point(|claim| claim.0 < directory)..];
            for ancestor in later_claims.iter().take_while(|claim| claim.0 == directory) {
                for (_, id) in siblings.iter().filter(|claim| claim.1 != ancestor.1) {
                    descendants_by_file.entry(*ancestor).or_default().insert(*id);
                }
            }
        }
    }

    let groups = claims.chunk_by(|left, right| left.0 == right.0);
    let same_paths = groups.filter(|group| group.len() > 1).map(|group| PathConflict::SamePath {
        key: PathKey::from_folded(group[0].0),
        files: group.iter().map(|(_, id)| *id).collect(),
    });
    let nested_paths = descendants_by_file.into_iter().map(|((key, file), descendants)| {
        PathConflict::FileAndDirectory { key: PathKey::from_folded(key), file, descendants }
    });
    same_paths.chain(nested_paths).collect()
}
