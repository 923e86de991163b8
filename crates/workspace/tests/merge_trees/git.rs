//! Compares with git's merge. Git infers identity, so these histories let it succeed: each file has
//! lines of its own, and no side reuses a path of the base. All edits of a file overlap.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::fs::File;
use std::path::Path;
use std::process::{Command, Output};

use deltastore_workspace::{FileMode, Tree, TreePath, merge_trees};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::{create_entry, create_id, has_collision};

const SEED_COUNT: u64 = 300;
const PATHS: [&str; 12] =
    ["a", "b", "c", "d", "e", "f", "a/g", "d/h", "d/i", "j/k", "j/l/m", "j/l"];

/// The text of each content, by its hash.
type Texts = BTreeMap<String, String>;

fn mutate_tree(random: &mut StdRng, texts: &mut Texts, base: &Tree, ids: &[u8]) -> Tree {
    let mut tree = base.clone();
    for _ in 0..if base.is_empty() { 8 } else { 3 } {
        let number = *ids.choose(random).unwrap();
        let mut text = format!("revision {}\n", random.random_range(0..3));
        for line in 0..20 {
            writeln!(text, "line {line} of file {number}").unwrap();
        }
        let new = create_entry(PATHS.choose(random).unwrap(), &text, FileMode::Regular);
        texts.insert(new.value.content.hash.to_string(), text);
        let is_free = |path: &TreePath| {
            tree.values().all(|other| !has_collision(&other.path, path))
                && base.values().all(|other| other.path != *path)
        };
        let (id, is_free) = (create_id(number), is_free(&new.path));
        match (tree.get_mut(&id), random.random_range(0..4)) {
            (None, _) if is_free => drop(tree.insert(id, new)),
            (Some(_), 0) => drop(tree.remove(&id)),
            (Some(entry), 1) => entry.value.content = new.value.content,
            (Some(entry), 2) => entry.value.mode = FileMode::Executable,
            (Some(entry), _) if is_free => entry.path = new.path,
            _ => {}
        }
    }
    tree
}

/// Returns a commit for `git fast-import`.
fn format_commit(branch: &str, parent: Option<&str>, tree: &Tree, texts: &Texts) -> String {
    let mut commit = format!("commit refs/heads/{branch}\ncommitter a <a@b> 0 +0000\ndata 0\n");
    commit.extend(parent.map(|parent| format!("from refs/heads/{parent}\ndeleteall\n")));
    for entry in tree.values() {
        let mode = if entry.value.mode == FileMode::Executable { 755 } else { 644 };
        let (path, text) = (entry.path.as_str(), &texts[&entry.value.content.hash.to_string()]);
        writeln!(commit, "M {mode} inline {path}\ndata {}\n{text}", text.len()).unwrap();
    }
    commit
}

pub fn run_git(directory: &Path, arguments: &str) -> Output {
    let output = (Command::new("git").current_dir(directory).args(arguments.split(' ')))
        .envs([("GIT_CONFIG_GLOBAL", "/dev/null"), ("GIT_CONFIG_NOSYSTEM", "1"), ("GIT_DIR", ".")])
        .stdin(File::open(directory.join("commits")).unwrap())
        .output()
        .unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)), "git {arguments}: {output:?}");
    output
}

#[test]
fn git_has_the_same_result_or_a_conflict_too() {
    let (mut commits, mut texts, mut clean_seeds) = (String::new(), Texts::new(), Vec::new());
    for seed in 0..SEED_COUNT {
        let random = &mut StdRng::seed_from_u64(seed);
        let base = mutate_tree(random, &mut texts, &Tree::new(), &[0, 1, 2, 3]);
        let base_ids: Vec<_> = base.keys().map(|id| id.0[0]).collect();
        let [ours, theirs] = [4, 5].map(|new_id| {
            mutate_tree(random, &mut texts, &base, &[&base_ids[..], &[new_id]].concat())
        });
        let merged = merge_trees(&base, &ours, &theirs).to_tree();
        clean_seeds.extend(merged.is_some().then_some(seed));
        let parent = format!("base{seed}");
        commits += &format_commit(&parent, None, &base, &texts);
        for (name, tree) in [("ours", ours), ("theirs", theirs), ("merged", merged.unwrap_or(base))]
        {
            commits += &format_commit(&format!("{name}{seed}"), Some(&parent), &tree, &texts);
        }
    }
    assert!((60..240).contains(&clean_seeds.len()), "clean_count={}", clean_seeds.len());

    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::fs::write(directory.join("commits"), commits).unwrap();
    run_git(directory, "init --bare");
    run_git(directory, "fast-import");
    for seed in 0..SEED_COUNT {
        let arguments =
            format!("-c merge.directoryRenames=false merge-tree ours{seed} theirs{seed}");
        let output = run_git(directory, &arguments);
        assert_eq!(output.status.success(), clean_seeds.contains(&seed), "{seed}: {output:?}");
        if output.status.success() {
            let merged = run_git(directory, &format!("rev-parse merged{seed}^{{tree}}"));
            assert_eq!(merged.stdout, output.stdout, "{seed}");
        }
    }
}
