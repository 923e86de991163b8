//! Conflicts that involve more than two heads of one file.

use std::fs;

use crate::common::proxy::{Proxy, Verdict};
use crate::user::{User, list_differences, list_fields, start_pair};

fn list_paths(user: &User) -> Vec<String> {
    user.take_snapshot().into_keys().collect()
}

#[test]
fn a_file_and_a_directory_with_one_path_are_a_conflict() {
    let (cluster, ann, bob) = start_pair(&[]);
    let mut ids = Vec::new();
    for path in ["x", "y", "z"] {
        ids.push(ann.save_file(path, "file", 0));
        bob.write_file(&format!("{path}/deep/nested"), "nested");
    }
    bob.run_json(&["save", "x", "-m", "before a sync"], 3);
    assert_eq!(list_differences(&bob.run_json(&["sync"], 3)), ["blocked y", "blocked z"]);
    bob.run_json(&["save", "-m", "after a sync"], 3);
    for (user, expected) in [(&ann, "x"), (&bob, "x/deep/nested")] {
        assert_eq!(user.run_json(&["sync"], 3)["conflicts"][0]["nested_paths"][0], "x/deep/nested");
        assert_eq!(
            list_fields(&user.run_json(&["status"], 0)["conflicts"], "path"),
            ["x", "y", "z"]
        );
        assert_eq!(list_paths(user)[0], expected);
    }
    let farm = User::new(&cluster, "a");
    farm.run_json(&["clone", "game", ".", "--on-conflict", "newest"], 0);
    assert_eq!(farm.take_snapshot(), bob.take_snapshot());
    ann.run_json(&["resolve", "x"], 0);
    bob.run_json(&["resolve", "y"], 0);
    bob.run_json(&["resolve", "z", "--take", &ids[2]], 0);
    for user in [&ann, &bob, &farm] {
        user.run_json(&["sync"], 0);
        assert_eq!(list_paths(user), ["x", "y/deep/nested", "z"]);
    }
}

#[test]
fn more_heads_than_a_version_has_parents_are_merged() {
    let (_cluster, ann, bob) = start_pair(&[]);
    ann.write_file("equal", "equal");
    for index in 0..130 {
        ann.write_file("different", index.to_string());
        for path in ["different", "equal"].into_iter().take(if index < 65 { 2 } else { 1 }) {
            let mut command =
                ann.create_command(&["put", path, &format!("game/{path}"), "--new-root"]);
            assert!(matches!(command.output().unwrap().status.code(), Some(0 | 3)));
        }
    }
    let report = bob.run_json(&["sync"], 3);
    bob.save_file("equal", "edit", 0);
    let id = list_fields(&report["conflicts"][0]["heads"], "id")[100];
    bob.run_json(&["resolve", "different", "--take", id], 0);
    assert_eq!(["different", "equal"].map(|path| ann.get_heads(path).len()), [1, 1]);
    assert_eq!((ann.get_log("different").len(), bob.read_text("different")), (133, "100".into()));
    assert!(list_fields(&bob.run_json(&["sync"], 0)["files"], "path").is_empty());
}

#[test]
fn a_directory_is_resolved_as_one_change() {
    let paths = ["art/a", "art/b", "art/outdated", "other"];
    let (_cluster, ann, bob) = start_pair(&paths.map(|path| (path, "1")));
    for path in paths {
        ann.save_file(path, "ann\0", 0);
    }
    for path in ["art/a", "art/b", "other"] {
        bob.save_file(path, "bob", 3);
    }
    bob.run_json(&["edit", "art/outdated"], 0);
    bob.run_json(&["sync"], 3);
    let report = bob.run_json(&["resolve", "art"], 0);
    assert_eq!(list_fields(&report["files"], "path"), ["art/a", "art/b"]);
    assert_eq!(report["changes"].as_array().unwrap().len(), 1);
    assert_eq!(paths.map(|path| ann.get_heads(path).len()), [1, 1, 1, 2]);
}

#[test]
fn an_edit_of_a_moved_file_is_resolved_into_its_new_path() {
    let (_cluster, ann, bob) = start_pair(&[("saved", "1"), ("unsaved", "2"), ("both", "3")]);
    for path in ["saved", "unsaved", "both"] {
        ann.run_json(&["mv", path, &format!("first/{path}")], 0);
        bob.write_file(path, format!("bob {path}"));
    }
    ann.run_json(&["save", "-m", "move"], 0);
    fs::rename(ann.root.join("first"), ann.root.join("new")).unwrap();
    ann.run_json(&["save", "-m", "move again"], 0);
    ann.save_file("new/both", "ann", 0);
    bob.run_json(&["save", "saved", "-m", "edit"], 3);
    let text = bob.run_text(&["sync"], 3);
    for (path, status) in [("saved", 0), ("unsaved", 0), ("both", 3)] {
        let arguments = ["resolve", path, "--into", &format!("new/{path}")];
        assert!(text.contains(&arguments.join(" ")), "{text}");
        bob.run_json(&arguments, status);
    }
    // Ann's edit after the move is still a head.
    assert_eq!(list_fields(&ann.run_json(&["sync"], 3)["conflicts"], "path"), ["new/both"]);
    bob.run_json(&["resolve", "new/both"], 3);
    bob.write_file("new/both", "ann and bob");
    bob.run_json(&["resolve", "new/both"], 0);
    for user in [&ann, &bob] {
        user.run_json(&["sync"], 0);
    }
    assert_eq!(list_paths(&ann), ["new/both", "new/saved", "new/unsaved"]);
    assert_eq!(
        (ann.read_text("new/saved"), ann.take_snapshot()),
        ("bob saved".into(), bob.take_snapshot())
    );
}

#[test]
fn the_traffic_of_resolve_is_linear_in_the_heads() {
    let (cluster, ann, bob) = start_pair(&[]);
    let proxy = Proxy::start(&cluster.get_urls("b"), |_| Verdict::Forward);
    let byte_counts = [70, 280].map(|head_count| {
        let path = format!("heads{head_count}");
        for index in 0..head_count {
            ann.write_file("input", index.to_string());
            ann.run_text(&["put", "input", &format!("game/{path}"), "--new-root"], 0);
        }
        let report = bob.run_json(&["sync"], 3);
        let id = list_fields(&report["conflicts"][0]["heads"], "id")[0];
        bob.use_proxy(&proxy).run_json(&["resolve", &path, "--take", id], 0);
        assert_eq!(ann.get_heads(&path).len(), 1);
        proxy.take_byte_count()
    });
    println!("byte_counts={byte_counts:?}");
    assert!(byte_counts[1] < 5 * byte_counts[0]);
}
