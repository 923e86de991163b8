//! Empty directories, the case of directories, and the directories that are never saved.

use std::fs;
use std::path::Path;

use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::user::{User, list_fields, start_pair};

/// Returns all entries below `directory` but the state. A directory ends with `/`.
pub fn list_entries(directory: &Path) -> Vec<String> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if !entry.file_type().unwrap().is_dir() {
            paths.push(name);
        } else if name != ".deltastore" {
            paths.extend(list_entries(&entry.path()).iter().map(|path| format!("{name}/{path}")));
            paths.push(name + "/");
        }
    }
    paths.sort();
    paths
}

/// Checks that `users` after a sync, and a new clone, have exactly `expected` and no unsaved work.
fn assert_trees(cluster: &DevCluster, users: [&User; 2], expected: &[&str]) {
    for user in users.into_iter().chain([&User::create_clone(cluster, "b")]) {
        user.run_json(&["sync"], 0);
        assert_eq!(list_entries(&user.root), expected);
        assert_eq!(user.list_unsaved(), [""; 0]);
    }
}

fn save_all(user: &User) {
    user.run_json(&["save", "-m", "all"], 0);
}

#[test]
fn empty_directories_are_saved_moved_reverted_and_deleted() {
    let (cluster, ann, bob) = start_pair(&[("Audio.meta", "1")]);
    fs::create_dir_all(ann.root.join("Audio/Music")).unwrap();
    save_all(&ann);
    assert_trees(&cluster, [&ann, &bob], &["Audio.meta", "Audio/", "Audio/Music/"]);
    bob.save_file("Audio/Music/theme", "1", 0);
    ann.run_json(&["sync"], 0);
    bob.run_json(&["rm", "Audio/Music/theme"], 0);
    save_all(&bob);
    fs::remove_dir(bob.root.join("Audio/Music")).unwrap();
    bob.run_json(&["revert", "Audio"], 0);
    assert_trees(&cluster, [&ann, &bob], &["Audio.meta", "Audio/", "Audio/Music/"]);
    ann.run_json(&["mv", "Audio", "Sound"], 0);
    save_all(&ann);
    assert_trees(&cluster, [&ann, &bob], &["Audio.meta", "Sound/", "Sound/Music/"]);
    fs::remove_dir_all(ann.root.join("Sound")).unwrap();
    save_all(&ann);
    assert_trees(&cluster, [&ann, &bob], &["Audio.meta"]);
}

#[test]
fn a_directory_can_be_renamed_by_case_alone() {
    let (cluster, ann, bob) = start_pair(&[("art/maps/a", "1"), ("art/b", "2")]);
    fs::rename(ann.root.join("art"), ann.root.join("Art")).unwrap();
    assert_eq!(ann.list_unsaved(), ["modified Art/b", "modified Art/maps/a"]);
    bob.save_file("art/b", "3", 0);
    ann.run_json(&["sync"], 0);
    save_all(&ann);
    assert_trees(&cluster, [&ann, &bob], &["Art/", "Art/b", "Art/maps/", "Art/maps/a"]);
    bob.run_json(&["mv", "Art/maps", "Art/MAPS"], 0);
    fs::rename(bob.root.join("Art/b"), bob.root.join("Art/B")).unwrap();
    save_all(&bob);
    fs::rename(ann.root.join("Art"), ann.root.join("ART")).unwrap();
    ann.run_json(&["revert", "."], 0);
    assert_trees(&cluster, [&ann, &bob], &["Art/", "Art/B", "Art/MAPS/", "Art/MAPS/a"]);
}

#[test]
fn a_directory_has_the_spelling_of_most_of_its_files() {
    let (cluster, ann, bob) = start_pair(&[]);
    ann.save_file("Art/a", "1", 0);
    ["art/b", "art/c"].iter().for_each(|path| bob.write_file(path, "2"));
    save_all(&bob);
    assert_trees(&cluster, [&ann, &bob], &["art/", "art/a", "art/b", "art/c"]);
    bob.run_json(&["rm", "art/b", "art/c"], 0);
    save_all(&bob);
    assert_eq!(bob.list_unsaved(), [""; 0]);
    assert_trees(&cluster, [&ann, &bob], &["Art/", "Art/a"]);
}

#[test]
fn a_sync_that_fails_leaves_no_new_empty_directory() {
    let (cluster, ann, bob) = start_pair(&[]);
    ann.save_file("art/maps/a", "1", 0);
    let proxy =
        Proxy::start(&cluster.get_urls("b"), |line| match line.starts_with("POST /v1/read") {
            true => Verdict::DropRequest,
            false => Verdict::Forward,
        });
    bob.use_failing_proxy(&proxy).run_json(&["sync"], 1);
    assert_eq!(list_entries(&bob.root), [""; 0]);
}

#[test]
fn a_file_replaces_a_directory_unless_that_still_has_a_file() {
    let files = [(".deltastoreignore", ".DS_Store"), ("empty/a", "1"), ("ignored/a", "2")];
    let (cluster, ann, bob) = start_pair(&files);
    fs::create_dir_all(bob.root.join("empty/x/y")).unwrap();
    bob.write_file("ignored/.DS_Store", "");
    for name in ["empty", "ignored"] {
        ann.run_json(&["rm", name], 0);
        ann.write_file(name, "file");
    }
    save_all(&ann);
    let report = bob.run_json(&["sync"], 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["ignored"]);
    assert!(list_fields(&report["failures"], "message")[0].contains("ignored/.DS_Store"));
    fs::remove_file(bob.root.join("ignored/.DS_Store")).unwrap();
    assert_trees(&cluster, [&ann, &bob], &[".deltastoreignore", "empty", "ignored"]);
}

#[test]
fn the_current_directory_stays_until_a_sync_runs_elsewhere() {
    let (cluster, ann, bob) = start_pair(&[("levels/one", "1"), ("z", "2")]);
    let mut inside = bob.clone();
    inside.root.push("levels");
    ann.run_json(&["rm", "levels"], 0);
    save_all(&ann);
    inside.run_json(&["sync"], 0);
    assert_eq!(inside.list_unsaved(), [""; 0]);
    assert_trees(&cluster, [&ann, &bob], &["z"]);
}

#[test]
fn git_repositories_nested_workspaces_and_lost_and_found_are_not_saved() {
    let (cluster, ann, _) = start_pair(&[("a", "1")]);
    let bob = User::new(&cluster, "b");
    bob.write_file("lost+found/#12", "1");
    bob.run_json(&["clone", "game", "."], 0);
    for path in ["tool/.git/config", "tool/main.c", "submodule/.git"] {
        bob.write_file(path, "1");
    }
    fs::rename(&ann.root, bob.root.join("nested")).unwrap();
    let report = bob.run_json(&["save", "-m", "all"], 0);
    assert_eq!(list_fields(&report["files"], "path"), ["tool/main.c"]);
    for path in ["game/nested/b", "game/tool/.git/config"] {
        bob.run_json(&["put", "a", path], 0);
    }
    assert_eq!(list_fields(&bob.run_json(&["sync"], 1)["failures"], "path").len(), 2);
    assert_eq!(list_entries(&bob.root.join("nested")), ["a"]);
}

#[test]
fn the_ignored_files_of_a_renamed_or_deleted_directory_stay_ignored() {
    for arguments in [&["mv", "client", "app"][..], &["rm", "client"]] {
        let files = [("client/.deltastoreignore", "*.key"), ("client/main", "1")];
        let (_cluster, ann, bob) = start_pair(&files);
        [&ann, &bob].iter().for_each(|user| user.write_file("client/keys/own.key", "secret"));
        ann.run_json(arguments, 0);
        ann.run_json(&["save", "-m", "move"], 0);
        bob.run_json(&["sync"], 0);
        assert!(ann.get_heads("client/keys/own.key").is_empty() && bob.list_unsaved().is_empty());
        bob.run_json(&["sync", "--exact"], 3);
        assert_eq!(bob.read_text("client/keys/own.key"), "secret");
        ann.write_file("client/.deltastoreignore", "");
        assert!(ann.list_unsaved().contains(&"added client/keys/own.key".into()));
    }
}
