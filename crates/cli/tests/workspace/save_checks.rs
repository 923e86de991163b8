//! Every command that stores a working file runs the checks of `save`.

use std::fs;
use std::io::Write;

use serde_json::json;

use crate::merges::edit_line;
use crate::unmerged_edits::{assert_lines, save_line, save_rename, start_marked_merge};
use crate::user::{User, create_content, list_fields, start_pair};

pub fn create_long_text() -> String {
    (1..=1000).map(|number| format!("line {number}\n")).collect()
}

/// Returns lines that no other text has, the last of which is `inserted`.
fn create_insertion(seed: u64) -> String {
    let lines = create_content(seed, 600);
    lines.chunks(10).map(|bytes| format!("{bytes:?}\n")).collect::<String>() + "inserted"
}

pub fn write_stale_edit(user: &User) {
    user.write_file("a", create_long_text().replace("line 900\n", "stale\n"));
}

/// Checks that `save` refuses `path`, and then stores it as an edit of an earlier version. Returns its id.
pub fn save_stale_edit(user: &User, path: &str) -> serde_json::Value {
    let report = user.run_json(&["save", "-m", "edit"], 3);
    assert_eq!(
        (list_fields(&report["suspected"], "path"), &report["files"]),
        (vec![path], &json!([]))
    );
    let report = user.run_json(&["save", "-m", "edit", "--save-stale"], 3);
    assert_eq!(report["stale"], json!([path]));
    report["files"][0]["id"].clone()
}

#[test]
fn resolve_refuses_the_files_that_save_refuses() {
    let (_cluster, ann, bob) = start_pair(&[(".deltastoreignore", "*.key\n")]);
    let missing_paths = Vec::from_iter((0..10).map(|index| format!("missing/{index}")));
    for (user, expected_status) in [(&ann, 0), (&bob, 3)] {
        for path in missing_paths.iter().map(String::as_str).chain(["busy"]) {
            user.write_file(path, format!("\0{path}{expected_status}"));
        }
        user.write_file("rules/.deltastoreignore", format!("*.{expected_status}\n"));
        user.run_json(&["save", "-m", "edit"], expected_status);
    }
    ann.save_file("shared", "\0ann", 0);
    save_rename(&ann, "shared", "shared.key", 0);
    bob.write_file("shared.key", "\0bob");
    bob.run_json(&["sync"], 3);
    assert!(bob.run_text(&["resolve", "shared.key"], 3).contains("is ignored"));
    fs::remove_dir_all(bob.root.join("missing")).unwrap();
    assert!(bob.run_text(&["resolve", "missing"], 3).contains("is missing"));
    bob.write_file("rules/.deltastoreignore", b"\xff\xfe*\0");
    assert!(bob.run_text(&["resolve", "rules"], 1).contains("UTF-16"));
    if cfg!(target_os = "linux") && crate::common::find_windows_client().is_none() {
        let mut writer = fs::File::create(bob.root.join("busy")).unwrap();
        writer.write_all(b"\0fragment").unwrap();
        assert!(bob.run_text(&["resolve", "busy"], 1).contains("open for writing"));
    }
}

#[test]
fn conflict_markers_are_refused_at_another_path() {
    let (_cluster, ann, bob, _) = start_marked_merge(true);
    save_rename(&ann, "a", "b", 3);
    assert_eq!(bob.run_json(&["resolve", "a", "--into", "b"], 3)["overlapping"], json!(["a"]));
    fs::rename(bob.root.join("a"), bob.root.join("c")).unwrap();
    assert_eq!(bob.run_json(&["save", "-m", "move"], 3)["overlapping"], json!(["c"]));
}

#[test]
fn resolve_refuses_a_stale_edit() {
    let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
    save_line(&ann, "a", 5, &create_insertion(1), 0);
    bob.run_json(&["sync"], 0);
    write_stale_edit(&bob);
    save_line(&ann, "a", 100, "later", 0);
    bob.run_json(&["sync"], 3);
    assert_eq!(list_fields(&bob.run_json(&["resolve", "a"], 3)["refused"], "path"), ["a"]);
    save_stale_edit(&bob, "a");
    bob.run_json(&["resolve", "a"], 0);
    assert_lines(&bob, "a", &["inserted", "later", "stale"]);
}

#[test]
fn a_stale_edit_is_found_after_a_rename() {
    for is_external in [false, true] {
        let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
        save_line(&ann, "a", 5, &create_insertion(1), 0);
        bob.run_json(&["sync"], 0);
        write_stale_edit(&bob);
        if is_external {
            fs::create_dir(bob.root.join("new")).unwrap();
            fs::rename(bob.root.join("a"), bob.root.join("new/a")).unwrap();
        } else {
            bob.run_json(&["mv", "a", "new/a"], 0);
        }
        save_stale_edit(&bob, "new/a");
        bob.run_json(&["resolve", "a", "--into", "new/a"], 3);
        bob.run_json(&["resolve", "new/a"], 0);
        assert_lines(&bob, "new/a", &["inserted", "stale"]);
    }
}

#[test]
fn a_stale_edit_is_found_after_resolve_rewrote_the_file() {
    let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
    bob.run_json(&["edit", "a"], 0);
    save_line(&ann, "a", 5, &create_insertion(1), 0);
    write_stale_edit(&bob);
    bob.run_json(&["save", "-m", "edit", "--keep-open"], 3);
    assert_eq!(bob.run_json(&["resolve", "a"], 0)["updated"], json!(["a"]));
    write_stale_edit(&bob);
    edit_line(&bob, "a", 950, "second");
    save_stale_edit(&bob, "a");
    assert_eq!(ann.get_heads("a").len(), 2);
}

#[test]
fn a_stale_edit_is_found_after_a_purge_of_its_parent() {
    let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
    for number in [5, 100] {
        save_line(&ann, "a", number, &create_insertion(number as u64), 0);
        bob.run_json(&["sync"], 0);
    }
    let id = ann.get_heads("a")[0]["id"].as_str().unwrap().to_owned();
    ann.run_json(&["purge", "game/a", "--version", &id, "--yes"], 0);
    write_stale_edit(&bob);
    save_stale_edit(&bob, "a");
}

#[test]
fn a_stale_edit_is_refused_after_edit_accepted_an_update() {
    let (_cluster, ann, bob) = start_pair(&[(".deltastorelockable", "*.map")]);
    let original = crate::user::create_content(1, 100_000);
    let create_edit = |seed, offset| {
        [&original[..offset], &crate::user::create_content(seed, 2000), &original[offset..]]
            .concat()
    };
    ann.save_file("a.map", &original, 0);
    bob.run_json(&["sync"], 0);
    ann.run_json(&["edit", "a.map"], 0);
    let id = ann.save_file("a.map", create_edit(2, 10_000), 0);
    bob.run_json(&["edit", "--accept-update", "a.map"], 0);
    bob.write_file("a.map", create_edit(3, 90_000));
    bob.run_text(&["save", "-m", "stale"], 3);
    assert_eq!(Vec::from_iter(bob.get_heads("a.map").iter().map(|head| head["id"].clone())), [id]);
}

#[test]
fn a_stale_edit_is_found_after_a_reverted_restore_or_undo() {
    for is_undo in [false, true] {
        let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
        let get_head_field = |name: &str| ann.get_heads("a")[0][name].as_str().unwrap().to_owned();
        let first_id = get_head_field("id");
        save_line(&ann, "a", 5, "ann", 0);
        bob.run_json(&["sync"], 0);
        match is_undo {
            true => bob.run_json(&["undo", &get_head_field("change")], 0),
            false => bob.run_json(&["restore", "a", "--version", &first_id], 0),
        };
        bob.run_json(&["revert", "a"], 0);
        write_stale_edit(&bob);
        save_stale_edit(&bob, "a");
    }
}

#[test]
fn a_stale_edit_is_found_after_an_undo_or_a_restore() {
    let paths = Vec::from_iter((0..8).map(|index| index.to_string()));
    let text = create_long_text();
    let (_cluster, ann, bob) =
        start_pair(&Vec::from_iter(paths.iter().map(|path| (&**path, &*text))));
    for (index, path) in paths.iter().enumerate() {
        let [is_undo, is_saved, is_stale] = [1, 2, 4].map(|bit| index & bit != 0);
        let get_head_field = |name: &str| bob.get_heads(path)[0][name].as_str().unwrap().to_owned();
        let first_id = get_head_field("id");
        save_line(&bob, path, 500, "undone", 0);
        let (change_id, loaded_text) = (get_head_field("change"), bob.read_text(path));
        ann.run_json(&["sync", path], 0);
        save_line(&ann, path, 5, "ann", 0);
        bob.run_json(&["sync", path], 0);
        match is_undo {
            true => bob.run_json(&["undo", &change_id], 0),
            false => bob.run_json(&["restore", path, "--version", &first_id], 0),
        };
        if is_saved {
            bob.run_json(&["save", "-m", "reverse"], 0);
        }
        if is_stale {
            bob.write_file(path, &loaded_text);
        }
        save_line(&bob, path, 900, "bob", if is_stale { 3 } else { 0 });
        if is_stale {
            save_stale_edit(&bob, path);
            bob.run_json(&["resolve", path], 0);
        }
        let is_overwritten = is_stale && !is_saved;
        let expected_text = if is_overwritten { &loaded_text } else { &text };
        let expected_text = expected_text.replace("line 900\n", "bob\n");
        let expected_line = if is_undo || is_overwritten { "ann\n" } else { "line 5\n" };
        assert_eq!(bob.read_text(path), expected_text.replace("line 5\n", expected_line));
    }
}

#[test]
fn a_stale_edit_is_found_after_a_carried_edit_an_exclusion_or_a_change_of_case() {
    for step in ["resolve", "exclude", "respell"] {
        let (_cluster, ann, bob) = start_pair(&[("old", &create_long_text()), ("art/wall", "1")]);
        save_rename(&bob, "old", if step == "respell" { "A" } else { "a" }, 0);
        save_line(&ann, "old", 5, "ann", 3);
        let resolver = if step == "resolve" { &bob } else { &ann };
        resolver.run_json(&["sync"], 3);
        resolver.run_json(&["resolve", "old", "--into", "a"], 0);
        for directory in ["art", "."].into_iter().filter(|_| step == "exclude") {
            bob.run_json(&["sync", "--include", directory], 0);
        }
        bob.run_json(&["sync"], 0);
        if step == "respell" {
            save_rename(&bob, "A", "a", 0);
        }
        write_stale_edit(&bob);
        save_stale_edit(&bob, "a");
        bob.run_json(&["resolve", "a"], 0);
        assert_lines(&bob, "a", &["ann", "stale"]);
    }
}

#[test]
fn an_edited_copy_does_not_change_the_parent_of_its_source() {
    let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
    save_line(&ann, "a", 5, "ann", 0);
    bob.run_json(&["sync"], 0);
    bob.run_json(&["cp", "a", "b"], 0);
    bob.write_file("b", create_long_text());
    save_line(&bob, "a", 900, "bob", 0);
    assert_eq!(bob.get_heads("a").len(), 1);
}

#[test]
fn a_stale_edit_is_found_after_a_saved_rename() {
    for (is_own_rename, is_stale) in [(true, true), (false, true), (true, false), (false, false)] {
        let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
        save_line(&ann, "a", 5, "ann", 0);
        bob.run_json(&["sync"], 0);
        save_rename(if is_own_rename { &bob } else { &ann }, "a", "b", 0);
        bob.run_json(&["sync"], 0);
        if is_stale {
            bob.write_file("b", create_long_text());
            edit_line(&bob, "b", 900, "bob");
            save_stale_edit(&bob, "b");
            bob.run_json(&["resolve", "b"], 0);
        } else {
            save_line(&bob, "b", 900, "bob", 0);
        }
        assert_lines(&bob, "b", &["ann", "bob"]);
        assert_eq!(bob.get_heads("b").len(), 1);
    }
}

#[test]
fn a_stale_edit_is_found_after_two_saved_renames() {
    for is_own_rename in [true, false] {
        let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
        save_line(&ann, "a", 5, "ann", 0);
        bob.run_json(&["sync"], 0);
        for [old_path, new_path] in [["a", "b"], ["b", "c"]] {
            save_rename(if is_own_rename { &bob } else { &ann }, old_path, new_path, 0);
            bob.run_json(&["sync"], 0);
        }
        bob.write_file("c", create_long_text());
        edit_line(&bob, "c", 900, "bob");
        save_stale_edit(&bob, "c");
        bob.run_json(&["resolve", "c"], 0);
        assert_lines(&bob, "c", &["ann", "bob"]);
    }
}

#[test]
fn save_asks_before_it_stores_the_exact_text_from_before_a_merge() {
    let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
    save_line(&ann, "a", 5, "ann", 0);
    save_line(&bob, "a", 900, "bob", 3);
    let own_text = bob.read_text("a");
    bob.run_json(&["resolve", "a"], 0);
    bob.write_file("a", &own_text);
    let heads = bob.get_heads("a");
    bob.run_json(&["save", "-m", "reverse"], 3);
    assert_eq!(bob.get_heads("a"), heads);
    bob.run_json(&["save", "-m", "reverse", "--trust-parents"], 0);
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.read_text("a"), own_text);
}

#[test]
fn a_new_file_that_equals_a_version_that_was_never_synced_is_saved() {
    let (_cluster, ann, bob) = start_pair(&[("a", "1")]);
    ann.save_file("settings", "default", 0);
    ann.run_json(&["rm", "settings"], 0);
    ann.run_json(&["save", "-m", "delete"], 0);
    bob.save_file("settings", "default", 0);
    bob.run_json(&["sync"], 0);
    assert_eq!(bob.read_text("settings"), "default");
}

/// An editor that holds the text from before the merge writes the same bytes.
#[test]
#[should_panic(expected = "the reversal is taken for a stale edit")]
fn a_merged_line_can_be_changed_back() {
    let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
    save_line(&ann, "a", 5, "ann", 0);
    save_line(&bob, "a", 900, "bob", 3);
    let own_text = bob.read_text("a");
    bob.run_json(&["resolve", "a"], 0);
    bob.run_json(&["edit", "a"], 0);
    bob.write_file("a", own_text);
    let output = bob.create_command(&["save", "-m", "reverse"]).output().unwrap();
    assert!(output.status.success(), "the reversal is taken for a stale edit");
}

#[test]
fn a_reversal_with_an_edit_never_becomes_a_head_that_a_merge_undoes() {
    let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
    save_line(&ann, "a", 5, "ann", 0);
    bob.run_json(&["sync"], 0);
    write_stale_edit(&bob);
    let expected_text = bob.read_text("a");
    assert_eq!(bob.run_json(&["save", "-m", "reverse"], 3)["files"], json!([]));
    bob.run_json(&["save", "-m", "reverse", "--trust-parents"], 0);
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.read_text("a"), expected_text);
}

#[test]
fn a_stale_edit_is_found_after_an_unsaved_restore_and_rename() {
    for (move_index, is_stale) in [(0, false), (0, true), (1, false), (1, true)] {
        let (_cluster, ann, bob) = start_pair(&[("old", &create_long_text())]);
        save_line(&ann, "old", 5, "ann", 0);
        save_line(&ann, "old", 500, "mistake", 0);
        bob.run_json(&["sync"], 0);
        let mut commands = vec![vec!["restore", ["a", "old"][move_index], "--change", "2"]];
        commands.insert(move_index, vec!["mv", "old", "a"]);
        commands.iter().for_each(|arguments| drop(bob.run_json(arguments, 0)));
        if is_stale {
            bob.write_file("a", create_long_text());
        }
        save_line(&bob, "a", 900, "bob", if is_stale { 3 } else { 0 });
    }
}

#[test]
fn a_stale_edit_over_an_undo_is_refused_with_conflict_markers_or_without_the_cache() {
    for has_markers in [true, false] {
        let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
        save_line(&ann, "a", 500, "mistake", 0);
        save_line(&ann, "a", 5, "ann", 0);
        if has_markers {
            ann.save_file("a", ann.read_text("a").replace("mistake", "overlap"), 0);
        }
        bob.run_json(&["sync"], 0);
        bob.run_json(&["undo", "2"], if has_markers { 3 } else { 0 });
        if !has_markers {
            fs::remove_dir_all(bob.root.join(".deltastore/unsaved")).unwrap();
        }
        write_stale_edit(&bob);
        assert_eq!(
            list_fields(&bob.run_json(&["save", "-m", "edit"], 3)["suspected"], "path"),
            ["a"]
        );
        bob.run_json(&["save", "-m", "edit", "--save-stale"], 3);
        bob.run_json(&["resolve", "a"], 0);
        assert_lines(&bob, "a", &["ann", "stale"]);
    }
}

#[test]
fn every_decision_of_the_conflict_markers_of_an_undo_is_saved() {
    let decisions = ["line 500", "overlap", "line 500\noverlap", "other"];
    for (decision, has_other_edit) in decisions.into_iter().flat_map(|d| [(d, false), (d, true)]) {
        let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
        save_line(&ann, "a", 500, "mistake", 0);
        if has_other_edit {
            save_line(&ann, "a", 5, "ann", 0);
        }
        let text = ann.read_text("a");
        ann.save_file("a", text.replace("mistake", "overlap"), 0);
        bob.run_json(&["sync"], 0);
        bob.run_json(&["undo", "2"], 3);
        bob.write_file("a", text.replace("mistake", decision));
        save_line(&bob, "a", 900, "bob", 0);
    }
}

#[test]
fn a_stale_edit_is_refused_after_a_saved_rename_and_an_unsaved_one() {
    for (arguments, path) in
        [(&["undo", "3"][..], "old"), (&["mv", "a", "old"], "old"), (&["mv", "a", "b"], "b")]
    {
        let (_cluster, ann, bob) = start_pair(&[("old", &create_long_text())]);
        save_line(&ann, "old", 5, "ann", 0);
        bob.run_json(&["sync"], 0);
        save_rename(&bob, "old", "a", 0);
        bob.run_json(arguments, 0);
        bob.write_file(path, create_long_text().replace("line 900\n", "stale\n"));
        for arguments in [&["save", "-m", "edit"][..], &["save", "-m", "edit", "--save-stale"]] {
            let report = bob.run_json(arguments, 3);
            assert_eq!(
                (list_fields(&report["refused"], "path"), &report["files"]),
                (vec![path], &json!([]))
            );
        }
        bob.run_json(&["mv", path, "a"], 0);
        save_stale_edit(&bob, "a");
        bob.run_json(&["resolve", "a"], 0);
        assert_lines(&bob, "a", &["ann", "stale"]);
    }
}

#[test]
fn the_undo_of_a_synced_rename_with_an_edit_is_no_stale_edit() {
    for index in 0..8 {
        let [is_chain, has_later_edit, is_edited] = [1, 2, 4].map(|bit| index & bit != 0);
        let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text()), ("b", "other")]);
        let path = if is_chain { "b" } else { "new" };
        if is_chain {
            ann.run_json(&["mv", "b", "c"], 0);
        }
        ann.run_json(&["mv", "a", path], 0);
        save_line(&ann, path, 5, "mistake", 0);
        bob.run_json(&["sync"], 0);
        if has_later_edit {
            save_line(&ann, path, 500, "ann", 0);
            bob.run_json(&["sync"], 0);
        }
        bob.run_json(&["undo", "2"], 0);
        if is_edited {
            edit_line(&bob, "a", 900, "bob");
        }
        bob.run_json(&["save", "-m", "undo"], 0);
        assert_lines(&bob, "a", &["line 5", if has_later_edit { "ann" } else { "line 500" }]);
    }
}

#[test]
fn a_stale_edit_at_the_old_path_is_found_after_a_repeated_rename() {
    for uses_command in [true, false] {
        let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
        save_line(&ann, "a", 5, "ann", 0);
        bob.run_json(&["sync"], 0);
        bob.run_json(&["mv", "a", "b"], 0);
        write_stale_edit(&bob);
        match uses_command {
            true => drop(bob.run_json(&["rm", "b"], 0)),
            false => fs::remove_file(bob.root.join("b")).unwrap(),
        }
        bob.run_json(&["mv", "a", "b"], 0);
        save_stale_edit(&bob, "b");
    }
}

#[test]
fn the_undo_of_a_move_over_another_file_is_no_stale_edit() {
    for is_edited in [false, true] {
        let text = create_long_text();
        let (_cluster, ann, bob) = start_pair(&[("a", &text), ("c", &create_insertion(1))]);
        ann.run_json(&["rm", "a"], 0);
        ann.write_file("c", create_insertion(1) + " and edited");
        save_rename(&ann, "c", "a", 0);
        bob.run_json(&["sync"], 0);
        bob.run_json(&["undo", "2"], 0);
        if is_edited {
            edit_line(&bob, "a", 900, "bob");
        }
        bob.run_json(&["save", "-m", "undo"], 0);
        assert_eq!(bob.read_text("c"), create_insertion(1));
    }
}

fn check_stale_edit_after_reversed_deletion(arguments: &[&str]) {
    let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
    save_line(&ann, "a", 5, "ann", 0);
    for arguments in [&["sync"][..], &["rm", "a"], &["save", "-m", "delete"], arguments] {
        bob.run_json(arguments, 0);
    }
    write_stale_edit(&bob);
    let report = bob.run_json(&["save", "-m", "edit"], 3);
    assert_eq!(
        (list_fields(&report["suspected"], "path"), &report["files"]),
        (vec!["a"], &json!([]))
    );
}

#[test]
fn a_stale_edit_is_found_after_the_undo_of_an_own_deletion() {
    check_stale_edit_after_reversed_deletion(&["undo", "3"]);
}

#[test]
fn a_stale_edit_is_found_after_the_restore_of_an_own_deletion() {
    check_stale_edit_after_reversed_deletion(&["restore", "a", "--change", "2"]);
}
