//! A head becomes a parent only if its edits were merged, or the user decided against them.

use std::fs;

use serde_json::json;

use crate::common::{DevCluster, find_windows_client};
use crate::merges::{edit_line, number_lines};
use crate::user::{User, create_content, list_fields, start_pair};

pub fn save_line(user: &User, path: &str, number: usize, text: &str, expected_status: i32) {
    edit_line(user, path, number, text);
    user.run_json(&["save", "-m", "edit"], expected_status);
}

pub fn save_rename(user: &User, old_path: &str, new_path: &str, expected_status: i32) {
    user.run_json(&["mv", old_path, new_path], 0);
    user.run_json(&["save", "-m", "rename"], expected_status);
}

pub fn assert_lines(user: &User, path: &str, expected_lines: &[&str]) {
    let text = user.read_text(path);
    assert!(expected_lines.iter().all(|line| text.lines().any(|other| other == *line)), "{text}");
}

/// Ann saves edits of lines 5 and 20 of `a`. Bob's `resolve` marks his own edit of line 5.
pub fn start_marked_merge(is_saved: bool) -> (DevCluster, User, User, String) {
    let (cluster, ann, bob) = start_pair(&[("a", &number_lines())]);
    edit_line(&ann, "a", 20, "unrelated");
    save_line(&ann, "a", 5, "ann", 0);
    edit_line(&bob, "a", 5, "bob");
    let own_text = bob.read_text("a");
    bob.run_json(if is_saved { &["save", "-m", "edit"] } else { &["sync"] }, 3);
    bob.run_json(&["resolve", "a"], 3);
    (cluster, ann, bob, own_text)
}

fn create_copying_tool(destination: &str) -> String {
    match find_windows_client() {
        Some(_) => format!(r#"copy /y /b "%LOCAL%" {destination}"#),
        None => format!(r#"cat "$LOCAL" > {destination}"#),
    }
}

#[test]
fn a_merge_tool_gets_the_unsaved_text_and_later_edits() {
    let (_cluster, _, bob, own_text) = start_marked_merge(false);
    let arguments = ["resolve", "a", "--tool", &create_copying_tool("recovered")];
    for _ in 0..2 {
        bob.run_json(&arguments, 3);
        assert_eq!(bob.read_text("recovered"), own_text);
    }
    edit_line(&bob, "a", 28, "later");
    bob.run_json(&arguments, 3);
    assert_lines(&bob, "recovered", &["bob", "later", "unrelated"]);
}

#[test]
fn the_text_from_before_a_merge_is_no_decision() {
    for (is_saved, is_reverted) in [(true, true), (true, false), (false, false)] {
        let (_cluster, ann, bob, own_text) = start_marked_merge(is_saved);
        bob.write_file("a", own_text);
        if is_reverted {
            bob.run_json(&["revert", "a"], 0);
        } else {
            assert_eq!(list_fields(&bob.run_json(&["resolve", "a"], 3)["refused"], "path"), ["a"]);
        }
        save_line(&bob, "a", 28, "later", 3);
        assert_eq!(ann.get_heads("a").len(), 2);
        bob.run_json(&["resolve", "a"], 3);
        assert_lines(&bob, "a", &["ann", "bob", "later", "unrelated"]);
    }
}

#[test]
fn an_overlap_can_be_decided_for_its_base() {
    let (_cluster, ann, bob, _) = start_marked_merge(true);
    bob.save_file("a", number_lines().replace("line 20\n", "unrelated\n"), 0);
    assert_eq!(ann.get_heads("a").len(), 1);
}

#[test]
fn texts_without_a_common_ancestor_overlap() {
    let (_cluster, ann, bob) = start_pair(&[]);
    ann.save_file("a", "ann\n", 0);
    bob.save_file("a", "bob\n", 3);
    assert_eq!(bob.run_json(&["resolve", "a"], 3)["overlapping"], json!(["a"]));
    assert_lines(&bob, "a", &["ann", "bob"]);
}

#[test]
fn a_head_with_the_content_of_the_parent_is_merged() {
    let (cluster, ann, bob) = start_pair(&[("a", &number_lines())]);
    save_line(&ann, "a", 5, "undone", 0);
    let cy = User::create_clone(&cluster, "a");
    ann.save_file("a", number_lines(), 0);
    save_line(&cy, "a", 15, "cy", 3);
    edit_line(&bob, "a", 25, "bob");
    bob.run_json(&["sync"], 3);
    bob.run_json(&["resolve", "a"], 0);
    assert_lines(&bob, "a", &["line 5", "cy", "bob"]);
}

#[test]
fn an_undo_across_a_rename_survives_a_merge() {
    for (edited_path, is_undo_saved) in [("b", true), ("b", false), ("a", true)] {
        let (_cluster, ann, bob) = start_pair(&[("a", &number_lines())]);
        save_line(&ann, "a", 5, "undone", 0);
        bob.run_json(&["sync"], 0);
        save_rename(&ann, "a", "b", 0);
        ann.run_json(&["undo", "2"], 0);
        if edited_path == "b" {
            bob.run_json(&["sync"], 0);
        }
        if is_undo_saved {
            ann.run_json(&["save", "-m", "undo"], 0);
        }
        save_line(&bob, edited_path, 25, "bob", if is_undo_saved { 3 } else { 0 });
        let resolver = if is_undo_saved { &bob } else { &ann };
        resolver.run_json(&["sync"], 3);
        if edited_path == "a" {
            resolver.run_json(&["resolve", "a", "--into", "b"], 3);
        }
        resolver.run_json(&["resolve", "b"], 0);
        assert_lines(resolver, "b", &["line 5", "bob"]);
    }
}

#[test]
fn a_change_of_case_takes_the_newer_content() {
    for is_saved in [false, true] {
        let (_cluster, ann, bob) = start_pair(&[("art/a", "old\0"), ("art/b", "other")]);
        bob.run_json(&["mv", "art", "Art"], 0);
        ann.save_file("art/a", "new\0", 0);
        bob.run_json(if is_saved { &["save", "-m", "rename"] } else { &["sync"] }, 3);
        bob.run_json(&["resolve", "Art"], 0);
        bob.run_json(&["save", "-m", "rename"], 0);
        ann.run_json(&["sync"], 0);
        assert_eq!(ann.read_text("Art/a"), "new\0");
        assert_eq!(ann.get_heads("art/a")[0]["path"], "game/Art/a");
    }
}

#[test]
fn an_unchanged_file_is_not_the_result_because_a_head_equals_it() {
    for new_path in ["Art/a", "art/A", "art/a"] {
        let (cluster, ann, bob) = start_pair(&[("art/a", "old\0")]);
        let cy = User::create_clone(&cluster, "a");
        match new_path {
            "art/a" => {
                ["undone\0", "old\0"].iter().for_each(|text| _ = bob.save_file(new_path, text, 0))
            }
            "Art/a" => save_rename(&bob, "art", "Art", 0),
            _ => save_rename(&bob, "art/a", new_path, 0),
        }
        let id = cy.save_file("art/a", "new\0", 3);
        ann.run_json(&["sync"], 3);
        if new_path == "art/a" {
            assert!(ann.run_text(&["resolve", "art"], 1).contains("--take"));
            ann.run_json(&["resolve", "art/a", "--take", &id], 0);
        } else {
            ann.run_json(&["resolve", "art"], 0);
        }
        bob.run_json(&["sync"], 0);
        for user in [&ann, &bob] {
            assert_eq!((user.read_text(new_path), user.list_unsaved()), ("new\0".into(), vec![]));
        }
    }
}

#[test]
fn every_edit_of_a_moved_file_reaches_its_new_path() {
    let (cluster, ann, bob) = start_pair(&[("old/a", &number_lines())]);
    let cy = User::create_clone(&cluster, "a");
    save_line(&bob, "old/a", 5, "bob", 0);
    save_line(&cy, "old/a", 25, "cy", 3);
    save_rename(&ann, "old", "new", 3);
    for arguments in [&["resolve", "old"][..], &["resolve", "old/a", "--into", "new/a"]] {
        assert_eq!(ann.run_json(arguments, 3)["conflicts"][0]["moved_to"], "new/a");
    }
    ann.run_json(&["resolve", "old/a"], 3);
    ann.run_json(&["resolve", "old/a", "--into", "new/a"], 3);
    ann.run_json(&["resolve", "new/a"], 0);
    assert_lines(&ann, "new/a", &["bob", "cy"]);
}

#[test]
fn an_outdated_conflict_of_a_rename_does_not_delete_the_edit_that_was_kept() {
    let (_cluster, ann, bob) = start_pair(&[("old", "initial\n")]);
    bob.save_file("old", "bob\n", 0);
    save_rename(&ann, "old", "new", 3);
    bob.run_json(&["sync"], 3);
    bob.run_json(&["resolve", "old"], 0);
    let report = ann.run_json(&["resolve", "old"], 3);
    assert_eq!(
        (&report["files"], &report["conflicts"][0]["moved_to"]),
        (&json!([]), &json!("new"))
    );
    // The second command merges the head that Bob has added.
    for expected_status in [3, 0] {
        ann.run_json(&["resolve", "old", "--into", "new"], expected_status);
    }
    bob.run_json(&["sync"], 0);
    assert_eq!(bob.read_text("new"), "bob\n");
}

#[test]
fn a_refused_resolve_into_changes_no_working_file() {
    let (_cluster, ann, bob) = start_pair(&[("old", "initial\n")]);
    let id = bob.save_file("old", "bob\n", 0);
    save_rename(&ann, "old", "new", 3);
    ann.write_file("new", "unsaved\n");
    let expected_snapshot = ann.take_snapshot();
    for (destination, cause) in [("typo", "another saved file"), ("new", "unsaved changes")] {
        let arguments = ["resolve", "old", "--into", destination, "--take", &id];
        for arguments in [&arguments[..4], &arguments] {
            assert!(ann.run_text(arguments, 1).contains(cause));
            assert_eq!(ann.take_snapshot(), expected_snapshot);
        }
    }
}

#[test]
fn resolve_accepts_a_binary_merge_that_starts_from_the_moved_edit() {
    let initial = format!("\0{}", number_lines());
    let edited = initial.replace("line 5\n", &format!("{:?}", create_content(1, 500)));
    let (_cluster, ann, bob) = start_pair(&[("old", &initial)]);
    bob.save_file("old", edited.replace("line 2", "bob"), 0);
    ann.run_json(&["mv", "old", "new"], 0);
    ann.save_file("new", initial + "ann", 3);
    ann.run_json(&["resolve", "old", "--into", "new"], 3);
    ann.write_file("new", bob.read_text("old") + "ann");
    ann.run_json(&["resolve", "new"], 0);
}

#[test]
fn resolve_keeps_the_binary_variant_that_the_user_chose() {
    for command in ["cp", "mv"] {
        let (_cluster, ann, bob) = start_pair(&[("red", "\0red")]);
        bob.run_json(&["cp", "red", "blue"], 0);
        bob.save_file("blue", "\0blue", 0);
        for (user, source, expected_status) in [(&bob, "blue", 0), (&ann, "red", 3)] {
            user.run_json(&[command, source, "logo"], 0);
            user.run_json(&["save", "-m", "choose"], expected_status);
        }
        ann.run_json(&["resolve", "logo"], 0);
        assert_eq!(ann.read_text("logo"), "\0red");
    }
}

#[test]
fn a_resolved_conflict_is_no_reuse_of_the_path() {
    let (cluster, ann, bob) = start_pair(&[("old", "\0initial")]);
    let cy = User::create_clone(&cluster, "a");
    bob.save_file("old", "\0bob", 0);
    cy.save_file("old", "\0cy", 3);
    cy.run_json(&["resolve", "old"], 0);
    ann.run_json(&["mv", "old", "new"], 0);
    assert_eq!(ann.run_json(&["save", "-m", "rename"], 3)["conflicts"][0]["moved_to"], "new");
}

#[test]
fn a_file_that_was_never_synced_is_not_deleted() {
    let (cluster, ann, bob) = start_pair(&[]);
    let [cy, dan] = ["a", "b"].map(|site| User::create_clone(&cluster, site));
    ann.save_file("x", "file", 0);
    cy.save_file("x/cy", "cy", 3);
    for _ in 0..2 {
        assert_eq!(dan.run_json(&["resolve", "."], 3)["files"], json!([]));
    }
    bob.save_file("x/bob", "bob", 3);
    assert_eq!(list_fields(&bob.run_json(&["resolve", "x"], 0)["files"], "path"), ["x"]);
    assert_eq!(bob.run_json(&["resolve", "x"], 0)["files"], json!([]));
}

#[test]
fn a_move_by_another_program_is_no_deletion() {
    let (_cluster, ann, bob) = start_pair(&[("a", &number_lines())]);
    save_line(&ann, "a", 5, "ann", 0);
    save_line(&bob, "a", 25, "bob", 3);
    fs::rename(bob.root.join("a"), bob.root.join("b")).unwrap();
    for path in [".", "a"] {
        assert_eq!(list_fields(&bob.run_json(&["resolve", path], 3)["refused"], "path"), ["a"]);
    }
    bob.run_json(&["save", "-m", "move"], 3);
    bob.run_json(&["resolve", "a", "--into", "b"], 3);
    bob.run_json(&["resolve", "b"], 0);
    assert_lines(&bob, "b", &["ann", "bob"]);
}

#[test]
fn cherry_pick_of_a_merge_omits_the_merged_change() {
    let (cluster, _, bob, _) = start_marked_merge(false);
    let merged = number_lines().replace("line 5\n", "ann\n").replace("line 20\n", "unrelated\n");
    bob.write_file("a", merged);
    save_line(&bob, "a", 28, "fix", 0);
    let release = User::new(&cluster, "a");
    release.run_json(&["clone", "release", "."], 0);
    release.save_file("a", number_lines(), 0);
    release.run_json(&["cherry-pick", "game", "3"], 0);
    assert_eq!(release.read_text("a"), number_lines().replace("line 28\n", "fix\n"));
}

#[test]
fn cherry_pick_of_a_merge_that_was_saved_with_another_file_needs_force() {
    let (cluster, ann, bob) = start_pair(&[("a", &number_lines())]);
    let release = User::new(&cluster, "a");
    release.run_json(&["clone", "release", "."], 0);
    release.save_file("a", number_lines(), 0);
    let feature = number_lines().replace("line 20\n", "feature\n");
    ann.save_file("a", feature.replace("line 5\n", "ann\n"), 0);
    save_line(&bob, "a", 5, "fix", 3);
    bob.run_json(&["resolve", "a"], 3);
    bob.write_file("a", feature.replace("line 5\n", "fix\n"));
    bob.write_file("b", "second part of the fix");
    bob.run_json(&["save", "-m", "merge"], 0);
    release.run_json(&["cherry-pick", "game", "3"], 0);
    release.run_json(&["save", "-m", "fix"], 0);
    let refusal = release.run_json(&["cherry-pick", "game", "4"], 3);
    assert!(refusal["message"].as_str().unwrap().contains("is a merge"), "{refusal}");
    assert!(release.list_unsaved().is_empty());
    release.run_json(&["cherry-pick", "game", "4", "--force"], 0);
    assert_eq!(release.take_snapshot(), bob.take_snapshot());
}

#[test]
fn an_undo_that_is_then_edited_or_renamed_survives_a_merge() {
    for is_renamed_first in [true, false] {
        let (_cluster, ann, bob) = start_pair(&[("a", &number_lines())]);
        save_line(&ann, "a", 5, "undone", 0);
        if is_renamed_first {
            save_rename(&ann, "a", "b", 0);
        }
        bob.run_json(&["sync"], 0);
        ann.run_json(&["undo", "2"], 0);
        for user in [&ann, &bob].into_iter().filter(|_| !is_renamed_first) {
            user.run_json(&["mv", "a", "b"], 0);
        }
        save_line(&ann, "b", 15, "ann", 0);
        save_line(&bob, "b", 25, "bob", 3);
        bob.run_json(&["resolve", "b"], 0);
        assert_lines(&bob, "b", &["line 5", "ann", "bob"]);
    }
}

#[test]
fn a_merge_tool_or_a_move_does_not_bypass_the_check_of_the_result() {
    let (_cluster, ann, bob, _) = start_marked_merge(true);
    let tool = create_copying_tool(if find_windows_client().is_some() {
        r#""%MERGED%""#
    } else {
        r#""$MERGED""#
    });
    let report = bob.run_json(&["resolve", "a", "--tool", &tool], 3);
    assert_eq!(list_fields(&report["refused"], "path"), ["a"]);
    fs::rename(bob.root.join("a"), bob.root.join("b")).unwrap();
    bob.run_json(&["save", "-m", "move"], 3);
    assert_eq!(ann.get_heads("a").len(), 2);
}

#[test]
fn a_merge_tool_gets_no_conflict_markers_from_a_third_head() {
    let (cluster, ann, bob) = start_pair(&[("a", &number_lines())]);
    let cy = User::create_clone(&cluster, "a");
    save_line(&ann, "a", 5, "ann", 0);
    save_line(&cy, "a", 25, "cy", 3);
    save_line(&bob, "a", 5, "bob", 3);
    let own_text = bob.read_text("a");
    bob.run_json(&["resolve", "a", "--tool", &create_copying_tool("recovered")], 3);
    assert_eq!(bob.read_text("recovered"), own_text);
}
