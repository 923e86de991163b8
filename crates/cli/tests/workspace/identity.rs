//! Neither a path nor a content alone identifies a file.

use std::fs;

use serde_json::json;

use crate::merges::{get_last_number, number_lines};
use crate::unmerged_edits::{assert_lines, save_line, save_rename};
use crate::user::{User, start_pair};

#[test]
fn restore_and_undo_keep_another_file_at_the_new_path() {
    for is_chain in [false, true] {
        let (_cluster, ann, _) = start_pair(&[("draft", "draft"), ("other", "other")]);
        save_rename(&ann, "draft", "final", 0);
        if is_chain {
            ann.run_json(&["mv", "final", "old"], 0);
            save_rename(&ann, "other", "final", 0);
        } else {
            ann.run_json(&["rm", "final"], 0);
            ann.run_json(&["save", "-m", "delete"], 0);
            ann.save_file("final", "other", 0);
        }
        let expected = &["added draft", "deleted old"][..1 + usize::from(is_chain)];
        ann.run_json(&["restore", "draft", "--change", "1"], 0);
        assert_eq!(ann.list_unsaved(), expected);
        ann.run_json(&["revert", "draft"], 0);
        ann.run_json(&["undo", "2"], if is_chain { 0 } else { 3 });
        assert_eq!(ann.list_unsaved(), if is_chain { expected } else { &[] });
    }
}

#[test]
fn cherry_pick_follows_a_file_whose_path_was_reused() {
    let (cluster, ann, _) = start_pair(&[("main/a", &number_lines())]);
    ann.run_json(&["branch", "create", "game/main", "game/release"], 0);
    save_line(&ann, "main/a", 5, "fix", 0);
    let (number, release) = (get_last_number(&ann), User::new(&cluster, "a"));
    release.run_json(&["clone", "game/release", "."], 0);
    save_rename(&release, "a", "b", 0);
    release.save_file("a", number_lines() + "another file\n", 0);
    release.run_json(&["cherry-pick", "game/main", &number], 0);
    assert_eq!(release.list_unsaved(), ["modified b"]);
    assert_lines(&release, "b", &["fix"]);
}

#[test]
fn each_path_of_a_chain_of_renames_stands_for_all() {
    let (_cluster, ann, bob) = start_pair(&[("hero", "hero"), ("draft", "draft")]);
    for command in [&["revert", "old"][..], &["save", "hero", "-m", "rename"]] {
        ann.run_json(&["mv", "hero", "old"], 0);
        ann.run_json(&["mv", "draft", "hero"], 0);
        ann.run_json(command, 0);
        bob.run_json(&["sync"], 0);
        assert_eq!((ann.take_snapshot().len(), ann.take_snapshot()), (2, bob.take_snapshot()));
    }
    ann.run_json(&["mv", "hero", "older"], 0);
    ann.write_file("hero", "unsaved");
    assert!(ann.run_text(&["revert", "older"], 1).contains("another unsaved file"));
    ann.run_json(&["save", "hero", "-m", "replace"], 0);
    assert!(ann.list_unsaved().is_empty());
}

#[test]
fn the_new_path_of_a_rename_is_never_guessed() {
    let (_cluster, ann, bob) =
        start_pair(&[("a", "a"), ("b", "b"), ("old/axe", "equal"), ("old/sword", "equal")]);
    fs::rename(ann.root.join("old"), ann.root.join("new")).unwrap();
    fs::copy(ann.root.join("a"), ann.root.join("backup")).unwrap();
    fs::rename(ann.root.join("a"), ann.root.join("renamed")).unwrap();
    ann.run_json(&["cp", "b", "copied"], 0);
    save_rename(&ann, "b", "moved", 0);
    ["a", "b", "old/axe", "old/sword"].iter().for_each(|path| bob.write_file(path, "edit"));
    let unsaved = &bob.run_json(&["sync"], 3)["unsaved"];
    let new_paths = [0, 1, 2, 3].map(|index| unsaved[index]["moved_to"].as_str());
    assert_eq!(new_paths, [None, Some("moved"), Some("new/axe"), Some("new/sword")]);
    assert_eq!(unsaved[0]["new_paths"], json!(["backup", "renamed"]));
    bob.run_json(&["resolve", "a", "--into", "renamed"], 0);
}

#[test]
fn cherry_pick_finds_a_file_that_was_renamed_between_two_branches() {
    let (cluster, ann, _) = start_pair(&[("main/old", &number_lines())]);
    ann.run_json(&["branch", "create", "game/main", "game/first"], 0);
    save_rename(&ann, "main/old", "main/new", 0);
    ann.run_json(&["branch", "create", "game/main", "game/second"], 0);
    ann.run_json(&["sync"], 0);
    save_line(&ann, "first/old", 5, "fix", 0);
    let second = User::new(&cluster, "a");
    second.run_json(&["clone", "game/second", "."], 0);
    second.run_json(&["cherry-pick", "game/first", &get_last_number(&ann)], 0);
    assert_eq!(second.list_unsaved(), ["modified new"]);
    assert_lines(&second, "new", &["fix"]);
}
