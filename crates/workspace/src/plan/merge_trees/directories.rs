//! Merges the spellings of directories. Only present files determine a side's spelling.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use deltastore_model::FileId;

use super::{Merged, MergedFile, PathConflict, merge_values};
use crate::paths::split_path;
use crate::plan::tree::{PathKey, Tree, TreeEntry, TreePath};

/// Gives each directory of `files` its merged name, and returns those that have none. `trees` are
/// the base, ours and theirs. Where the chosen side has several names, each file keeps its own.
pub fn merge_spellings(
    trees: [&Tree; 3],
    files: &mut BTreeMap<FileId, MergedFile>,
) -> Vec<PathConflict> {
    let mut new_names = HashMap::new();
    let mut conflicting_names = HashMap::new();
    for (key, [base, ours, theirs]) in collect_names(trees) {
        let sides = [&ours, &theirs].map(|names| if names.is_empty() { &base } else { names });
        if sides[0] == sides[1] {
            continue;
        }
        match merge_values(Some(&base), sides[0], sides[1]) {
            Merged::Resolved(names) if names.len() == 1 => {
                new_names.extend(names.first().map(|name| (key, *name)));
            }
            Merged::Resolved(_) => {}
            Merged::Conflict { .. } => {
                conflicting_names.insert(key, &ours | &theirs);
            }
        }
    }

    let mut conflicts = Vec::new();
    if new_names.is_empty() && conflicting_names.is_empty() {
        return conflicts;
    }
    for path in files.values_mut().flat_map(list_mutable_paths) {
        let mut is_respelled = false;
        for (key, name) in path.list_directories() {
            is_respelled |= new_names.get(key).is_some_and(|new_name| *new_name != name);
            conflicts.extend(conflicting_names.remove(key).map(|names| {
                let names = names.into_iter().map(String::from).collect();
                PathConflict::DirectorySpelling { key: PathKey::from_folded(key), names }
            }));
        }
        if is_respelled {
            *path = respell_directories(path, &new_names);
        }
    }
    conflicts
}

/// Returns, by the key of each directory, its names in each of `trees`.
fn collect_names(trees: [&Tree; 3]) -> HashMap<&str, [BTreeSet<&str>; 3]> {
    let mut names = HashMap::<_, [BTreeSet<_>; 3]>::new();
    for (index, tree) in trees.into_iter().enumerate() {
        let mut directories = HashSet::new();
        let paths = (tree.values().map(|entry| &entry.path))
            .filter(|path| directories.insert(split_path(path.as_str()).0));
        for (key, name) in paths.flat_map(TreePath::list_directories) {
            names.entry(key).or_default()[index].insert(name);
        }
    }
    names
}

fn list_mutable_paths(file: &mut MergedFile) -> impl Iterator<Item = &mut TreePath> {
    let paths = match file {
        MergedFile::Present { path: Merged::Resolved(path), .. }
        | MergedFile::DeletionConflict { entry: TreeEntry { path, .. }, .. } => [Some(path), None],
        MergedFile::Present { path: Merged::Conflict { ours, theirs, .. }, .. } => {
            [Some(ours), Some(theirs)]
        }
    };
    paths.into_iter().flatten()
}

fn respell_directories(path: &TreePath, new_names: &HashMap<&str, &str>) -> TreePath {
    let names = path.list_directories().map(|(key, name)| *new_names.get(key).unwrap_or(&name));
    TreePath::new(names.chain([path.get_location().1]).collect::<Vec<_>>().join("/"))
}
