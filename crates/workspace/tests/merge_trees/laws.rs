use std::collections::BTreeSet;

use deltastore_workspace::{
    FileMode, Merged, MergedFile, MergedTree, PathConflict, Side, Tree, TreeEntry, TreePath,
    merge_trees,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::{create_entry, create_id, has_collision};

const SEED_COUNT: u64 = 20_000;
const PATHS: [&str; 12] =
    ["a", "A", "b", "c", "dd", "dd/a", "dd/A", "dd/b", "dd/e", "dd/e/a", "dd/e/b", "a/a"];
const MODES: [FileMode; 3] = [FileMode::Regular, FileMode::Executable, FileMode::SymbolicLink];

/// Returns `tree` after random changes. It has no collision, and one name for each directory.
fn mutate_tree(random: &mut StdRng, tree: &Tree, step_count: usize) -> Tree {
    let mut tree = tree.clone();
    let old_name = tree.values().find_map(|entry| entry.path.as_str().get(..3)?.strip_suffix('/'));
    let name = match old_name.filter(|_| random.random_bool(0.7)) {
        Some(name) => name.to_owned(),
        None => ["dd", "Dd", "DD"].choose(random).unwrap().to_string(),
    };
    for _ in 0..step_count {
        let id = create_id(random.random_range(0..6));
        let text = ["p", "q", "r"].choose(random).unwrap();
        let new = create_entry(PATHS.choose(random).unwrap(), text, *MODES.choose(random).unwrap());
        let mut entry = tree.remove(&id).unwrap_or(new.clone());
        match random.random_range(0..5) {
            0 => continue,
            1 => entry.value.content = new.value.content,
            2 => entry.value.mode = new.value.mode,
            _ => entry.path = new.path,
        }
        tree.retain(|_, other| !has_collision(&other.path, &entry.path));
        tree.insert(id, entry);
    }
    for entry in tree.values_mut().filter(|entry| entry.path.get_key().as_str().starts_with("dd/"))
    {
        entry.path = TreePath::new(format!("{name}{}", &entry.path.as_str()[2..]));
    }
    tree
}

/// Calls `check` with a base, ours and theirs for each seed.
fn check_random_trees(mut check: impl FnMut(u64, &Tree, &Tree, &Tree)) {
    for seed in 0..SEED_COUNT {
        let random = &mut StdRng::seed_from_u64(seed);
        let base = mutate_tree(random, &Tree::new(), 10);
        let [ours, theirs] = [(); 2].map(|()| mutate_tree(random, &base, 1 + seed as usize % 4));
        check(seed, &base, &ours, &theirs);
    }
}

fn swap_values<T>(merged: &mut Merged<T>) {
    if let Merged::Conflict { ours, theirs, .. } = merged {
        std::mem::swap(ours, theirs);
    }
}

fn swap_sides(mut merged: MergedTree) -> MergedTree {
    for file in merged.files.values_mut() {
        match file {
            MergedFile::Present { path, content, mode } => {
                swap_values(path);
                swap_values(content);
                swap_values(mode);
            }
            MergedFile::DeletionConflict { deleting_side: side, .. } => {
                *side = if *side == Side::Ours { Side::Theirs } else { Side::Ours };
            }
        }
    }
    merged
}

#[test]
fn a_merge_with_an_unchanged_or_equal_side_is_the_identity() {
    check_random_trees(|seed, base, ours, _| {
        for (left, right) in [(ours, base), (base, ours), (ours, ours)] {
            assert_eq!(merge_trees(base, left, right).to_tree().as_ref(), Some(ours), "{seed}");
        }
    });
}

#[test]
fn the_order_of_the_sides_does_not_matter() {
    check_random_trees(|seed, base, ours, theirs| {
        let [merged, swapped] =
            [merge_trees(base, ours, theirs), swap_sides(merge_trees(base, theirs, ours))];
        assert_eq!(merged.path_conflicts, swapped.path_conflicts, "{seed}");
        // While a directory has no merged name, a file below it has ours.
        let has_no_name = |conflict| matches!(conflict, &PathConflict::DirectorySpelling { .. });
        if !merged.path_conflicts.iter().any(has_no_name) {
            assert_eq!(merged.files, swapped.files, "{seed}");
        }
    });
}

#[test]
fn a_repeated_merge_changes_nothing() {
    let mut clean_count = 0;
    check_random_trees(|seed, base, ours, theirs| {
        if let Some(tree) = merge_trees(base, ours, theirs).to_tree() {
            clean_count += 1;
            assert_eq!(merge_trees(base, &tree, theirs).to_tree(), Some(tree), "{seed}");
        }
    });
    assert!((SEED_COUNT / 5..SEED_COUNT * 4 / 5).contains(&clean_count), "{clean_count}");
}

#[test]
fn omitting_the_unchanged_files_changes_nothing_else() {
    check_random_trees(|seed, base, ours, theirs| {
        let is_changed = |id: &_| base.get(id) != ours.get(id) || base.get(id) != theirs.get(id);
        let mut trees = [base.clone(), ours.clone(), theirs.clone()];
        trees.iter_mut().for_each(|tree| tree.retain(|id, _| is_changed(id)));
        let mut expected = merge_trees(base, ours, theirs);
        expected
            .files
            .retain(|id, file| is_changed(id) || file.to_entry().as_ref() != base.get(id));
        assert_eq!(merge_trees(&trees[0], &trees[1], &trees[2]), expected, "{seed}");
    });
}

fn has_value<T: PartialEq>(merged: &Merged<T>, value: T) -> bool {
    match merged {
        Merged::Resolved(resolved) => *resolved == value,
        Merged::Conflict { ours, theirs, .. } => *ours == value || *theirs == value,
    }
}

/// Returns whether `file` has each change from `old` to `new`, as its result or in a conflict.
fn has_changes(file: Option<&MergedFile>, old: Option<&TreeEntry>, new: &TreeEntry) -> bool {
    let get_name = |path: &TreePath| {
        (path.get_key().clone(), path.as_str().rsplit('/').next().map(String::from))
    };
    let (has_content, has_mode) = match file {
        Some(MergedFile::Present { content, mode, .. }) => {
            (has_value(content, new.value.content), has_value(mode, new.value.mode))
        }
        Some(MergedFile::DeletionConflict { entry, .. }) => {
            (entry.value.content == new.value.content, entry.value.mode == new.value.mode)
        }
        None => (false, false),
    };
    let mut paths =
        file.into_iter().flat_map(MergedFile::list_paths).chain(old.map(|old| &old.path));
    paths.any(|path| get_name(path) == get_name(&new.path))
        && (has_content || old.is_some_and(|old| old.value.content == new.value.content))
        && (has_mode || old.is_some_and(|old| old.value.mode == new.value.mode))
}

#[test]
fn no_change_is_dropped() {
    check_random_trees(|seed, base, ours, theirs| {
        let merged = merge_trees(base, ours, theirs);
        for side in [ours, theirs] {
            for (id, entry) in side {
                assert!(has_changes(merged.files.get(id), base.get(id), entry), "{seed}");
            }
            for id in base.keys().filter(|id| !side.contains_key(id)) {
                let is_present = matches!(merged.files.get(id), Some(MergedFile::Present { .. }));
                assert!(!is_present, "{seed}");
            }
        }
    });
}

#[test]
fn exactly_the_colliding_files_are_reported() {
    check_random_trees(|seed, base, ours, theirs| {
        let merged = merge_trees(base, ours, theirs);
        let claims: Vec<_> = (merged.files.iter())
            .flat_map(|(id, file)| file.list_paths().map(|path| (*id, path)))
            .collect();
        let colliding_claims = claims.iter().filter(|(id, path)| {
            claims.iter().any(|other| other.0 != *id && has_collision(other.1, path))
        });
        let expected: BTreeSet<_> = colliding_claims.map(|(id, _)| *id).collect();
        let reported = merged.path_conflicts.iter().flat_map(|conflict| match conflict {
            PathConflict::SamePath { files, .. } => files.clone(),
            PathConflict::FileAndDirectory { file, descendants, .. } => {
                descendants | &[*file].into()
            }
            PathConflict::DirectorySpelling { .. } => BTreeSet::new(),
        });
        assert_eq!(reported.collect::<BTreeSet<_>>(), expected, "{seed}");
    });
}
