//! `merge`: what it records, and what it refuses. `tests/system/branches` compares its results with git's.

use std::fs;

use serde_json::Value;

use crate::common::DevCluster;
use crate::user::{User, list_fields, start_pair};

pub const TEXT: &str = "1\n2\n3\n4\n5\n";

pub fn clone_branch(cluster: &DevCluster, prefix: &str) -> User {
    let user = User::new(cluster, "a");
    user.run_json(&["clone", prefix, "."], 0);
    user
}

/// Returns workspaces of `game/main` and of its branch `game/dash`.
pub fn start_branches() -> (DevCluster, User, User) {
    let files = [("main/text", TEXT), ("main/art/image", "\x000"), ("main/other", "other")];
    let (cluster, ann, _) = start_pair(&files);
    ann.run_json(&["branch", "create", "game/main", "game/dash"], 0);
    let [main, dash] = ["game/main", "game/dash"].map(|prefix| clone_branch(&cluster, prefix));
    (cluster, main, dash)
}

fn save_all(user: &User, expected_status: i32) -> Value {
    user.run_json(&["save", "-m", "merge"], expected_status)
}

fn count_unmerged(user: &User, source: &str, destination: &str) -> usize {
    let reply = user.run_json(&["changes", source, "--unmerged-into", destination], 0);
    reply["changes"].as_array().unwrap().len()
}

#[test]
fn merging_back_keeps_what_the_target_has_undone() {
    let (_cluster, main, dash) = start_branches();
    assert_eq!(dash.run_json(&["merge", "game/main"], 0)["is_up_to_date"], true);
    main.save_file("text", TEXT.replace('1', "fix"), 0);
    dash.run_json(&["mv", "text", "moved"], 0);
    dash.save_file("moved", TEXT.replace('5', "dash"), 0);
    assert_eq!(count_unmerged(&dash, "game/main", "game/dash"), 1);
    let preview = dash.run_json(&["merge", "game/main", "--dry-run"], 0);
    assert_eq!(list_fields(&preview["files"], "path"), ["moved"]);
    assert!(dash.list_unsaved().is_empty());
    dash.run_json(&["merge", "game/main"], 0);
    assert_eq!(save_all(&dash, 0)["merged_branch"], "game/main/");
    assert_eq!(count_unmerged(&dash, "game/main", "game/dash"), 0);

    main.run_json(&["undo", "3"], 0);
    save_all(&main, 0);
    main.run_json(&["merge", "game/dash"], 0);
    assert_eq!(main.read_text("moved"), TEXT.replace('5', "dash"));
    save_all(&main, 0);
    dash.run_json(&["merge", "game/main"], 0);
    save_all(&dash, 0);
    assert_eq!(dash.take_snapshot(), main.take_snapshot());
    let difference = dash.run_json(&["diff", "--to-prefix", "game/main"], 0);
    assert_eq!(difference["files"], serde_json::json!([]));
}

#[test]
fn conflicts_block_the_save_until_each_is_decided() {
    let (_cluster, main, dash) = start_branches();
    for (user, name) in [(&main, "main"), (&dash, "dash")] {
        user.write_file("text", TEXT.replace('3', name));
        user.write_file("art/image", format!("\0{name}"));
        user.write_file("added", name);
    }
    main.run_json(&["rm", "other"], 0);
    dash.write_file("other", "edited");
    save_all(&main, 0);
    save_all(&dash, 0);
    let conflicts = dash.run_json(&["merge", "game/main"], 3)["conflicts"].take();
    assert_eq!(
        list_fields(&conflicts, "kind"),
        ["overlap", "content", "deleted_in_source", "overlap"]
    );
    assert_eq!(list_fields(&conflicts, "path"), ["added", "art/image", "other", "text"]);
    assert!(dash.run_text(&["merge", "game/main"], 3).contains("unsaved merge"));
    save_all(&dash, 3);
    dash.write_file("text", "both");
    dash.run_json(&["resolve", "text", "--take", "theirs"], 1);
    dash.run_json(&["resolve", "added", "--take", "ours"], 0);
    assert_eq!(list_fields(&save_all(&dash, 3)["refused"], "path"), ["art/image", "other"]);
    dash.run_json(&["resolve", "art", "--take", "theirs"], 0);
    assert_eq!(
        list_fields(&dash.run_json(&["status"], 0)["merge"]["conflicts"], "path"),
        ["other"]
    );
    dash.run_json(&["resolve", "other"], 0);
    save_all(&dash, 0);
    let texts = ["added", "art/image", "other", "text"].map(|path| dash.read_text(path));
    assert_eq!(texts, ["dash", "\0main", "edited", "both"]);
    main.run_json(&["merge", "game/dash"], 0);
    assert_eq!(main.take_snapshot(), dash.take_snapshot());
}

#[test]
fn no_save_records_a_merge_that_it_lacks() {
    let (_cluster, main, dash) = start_branches();
    main.write_file("new", "new");
    main.write_file("text", "main");
    save_all(&main, 0);
    dash.run_json(&["merge", "game/main"], 0);
    dash.run_json(&["save", "text", "-m", "part"], 3);
    dash.save_file("other", "unrelated", 0);

    fs::remove_file(dash.root.join("new")).unwrap();
    assert_eq!(list_fields(&save_all(&dash, 3)["refused"], "path"), ["new"]);
    dash.run_json(&["merge", "game/main"], 0);
    dash.run_json(&["revert", "text"], 0);
    dash.write_file("text", "an edit without the merge");
    assert_eq!(list_fields(&save_all(&dash, 3)["refused"], "path"), ["text"]);
    dash.run_json(&["merge", "game/main"], 3);

    for command in [&["merge", "--abort"][..], &["revert", "."], &["sync", "--exact"]] {
        dash.run_json(command, 0);
        assert_eq!((dash.list_unsaved(), dash.read_text("text")), (Vec::new(), TEXT.into()));
        dash.write_file("other", command[0]);
        assert_eq!(save_all(&dash, 0)["merged_branch"], Value::Null);
        assert_eq!(count_unmerged(&dash, "game/main", "game/dash"), 1);
        dash.run_json(&["merge", "game/main"], 0);
    }
    dash.run_json(&["revert", "new"], 0);
    dash.run_json(&["resolve", "new"], 0);
    save_all(&dash, 0);
    assert_eq!(dash.run_json(&["merge", "game/main"], 0)["is_up_to_date"], true);
}

#[test]
fn a_merge_without_a_difference_is_recorded_once() {
    let (_cluster, main, dash) = start_branches();
    main.save_file("text", "fix", 0);
    dash.run_json(&["cherry-pick", "game/main", "3"], 0);
    save_all(&dash, 0);
    dash.run_json(&["merge", "game/main"], 0);
    let report = save_all(&dash, 0);
    assert_eq!(
        (&report["merged_branch"], &report["files"]),
        (&"game/main/".into(), &serde_json::json!([]))
    );
    main.run_json(&["merge", "game/dash"], 0);
    save_all(&main, 0);
    assert_eq!(dash.run_json(&["merge", "game/main"], 0)["is_up_to_date"], true);
    dash.run_json(&["undo", "4"], 0);
    save_all(&dash, 0);
    dash.run_json(&["merge", "game/main"], 0);
    assert_eq!(dash.read_text("text"), TEXT);
}

#[test]
fn a_merge_that_another_has_overtaken_is_not_saved() {
    let (cluster, main, dash) = start_branches();
    let other = clone_branch(&cluster, "game/dash");
    main.save_file("text", "temporary", 0);
    other.run_json(&["merge", "game/main"], 0);
    main.save_file("text", TEXT, 0);
    main.save_file("new", "new", 0);
    dash.run_json(&["merge", "game/main"], 0);
    save_all(&other, 0);
    assert!(dash.run_text(&["save", "-m", "late"], 3).contains("someone has merged"));
    dash.run_json(&["merge", "--abort"], 0);
    assert!(dash.run_text(&["merge", "game/main"], 1).contains("outdated"));
    dash.run_json(&["sync"], 0);
    dash.run_json(&["merge", "game/main"], 0);
    assert_eq!(dash.take_snapshot(), main.take_snapshot());
}

#[test]
fn a_refused_merge_changes_nothing() {
    let (cluster, main, dash) = start_branches();
    main.save_file(".deltastorelockable", "image\n", 0);
    dash.run_json(&["merge", "game/main"], 0);
    save_all(&dash, 0);
    main.run_json(&["edit", "art/image"], 0);
    main.write_file("art/image", "\x001");
    main.write_file("text", "main");
    save_all(&main, 0);
    let check_refusal = |user: &User, source, expected_status, expected_text| {
        let (before, text) =
            (user.take_snapshot(), user.run_text(&["merge", source], expected_status));
        assert!(text.contains(expected_text), "{text}");
        assert_eq!(user.take_snapshot(), before);
        assert_eq!(user.run_json(&["status"], 0)["merge"], Value::Null);
    };
    check_refusal(&dash, "game/dash", 2, "overlaps");
    check_refusal(&dash, "game/absent", 3, "no common ancestor");
    check_refusal(&clone_branch(&cluster, "game/dash/art"), "game/main/art", 3, "only parts");
    let token = dash.create_token(&["--read=game/main/art/", "--write=game/dash/"]);
    check_refusal(&dash.use_token(&token), "game/main", 1, "right to read all");
    let partial = User::new(&cluster, "a");
    partial.run_json(&["clone", "game/dash", ".", "--include", "art"], 0);
    check_refusal(&partial, "game/main", 1, "does not include");
    partial.run_json(&["lock", "art/image"], 0);
    check_refusal(&dash, "game/main", 3, "locked");
    dash.run_json(&["merge", "game/main", "--dry-run"], 3);
    partial.run_json(&["unlock", "art/image"], 0);
    dash.write_file("text", "unsaved");
    check_refusal(&dash, "game/main", 1, "unsaved");
    dash.run_json(&["revert", "text"], 0);
    dash.run_json(&["merge", "game/main"], 0);
    assert_eq!(dash.run_json(&["status"], 0)["locked"], serde_json::json!(["art/image"]));
    save_all(&dash, 0);

    main.run_json(&["edit", "art/image"], 0);
    main.save_file("art/image", "\x002", 0);
    partial.run_json(&["sync"], 0);
    partial.run_json(&["merge", "game/main"], 0);
    assert_eq!(save_all(&partial, 0)["merged_branch"], "game/main/");
}

#[test]
fn a_merge_through_a_hidden_branch_counts() {
    let (cluster, main, dash) = start_branches();
    dash.save_file("text", "dash", 0);
    main.run_json(&["branch", "create", "game/dash", "game/secret"], 0);
    main.run_json(&["merge", "game/secret"], 0);
    save_all(&main, 0);
    main.run_json(&["undo", "5"], 0);
    save_all(&main, 0);
    let token = main.create_token(&["--write=game/main/", "--read=game/dash/"]);
    let restricted = clone_branch(&cluster, "game/main").use_token(&token);
    assert_eq!(restricted.run_json(&["merge", "game/dash"], 0)["is_up_to_date"], true);
}

#[test]
fn a_branch_that_was_copied_from_a_tag_merges_from_that_tree() {
    let (cluster, main, _) = start_branches();
    clone_branch(&cluster, "game/main").save_file("other", "after the tag", 0);
    main.save_file("text", "in the tag", 0);
    main.run_json(&["tag", "create", "game/mixed"], 0);
    main.run_json(&["branch", "create", "game/main", "game/copy", "--tag", "game/mixed"], 0);
    let copy = clone_branch(&cluster, "game/copy");
    copy.save_file("text", "in the copy", 0);
    copy.run_json(&["merge", "game/main"], 0);
    assert_eq!(
        ["text", "other"].map(|path| copy.read_text(path)),
        ["in the copy", "after the tag"]
    );
}

#[test]
fn blame_show_and_get_follow_a_file_through_a_branch_and_a_rename() {
    let (_cluster, main, dash) = start_branches();
    dash.save_file("text", TEXT.replace('2', "two"), 0);
    dash.run_json(&["mv", "text", "moved"], 0);
    dash.save_file("moved", TEXT.replace('2', "two") + "last", 0);
    let list_numbers = |arguments: &[&str]| {
        let lines = main.run_json(&[&["blame"], arguments].concat(), 0)["lines"].take();
        Vec::from_iter(
            lines.as_array().unwrap().iter().map(|line| line["number"].as_u64().unwrap()),
        )
    };
    let patches = dash.run_json(&["show", "4", "-p"], 0)["patches"].take();
    assert!(patches["game/dash/moved"].as_str().unwrap().contains(" 5\n+last"), "{patches}");
    assert_eq!(list_numbers(&["game/dash/moved"]), [1, 3, 1, 1, 1, 4]);
    assert_eq!(list_numbers(&["game/dash/text", "--change", "3"]), [1, 3, 1, 1, 1]);
    let restricted = dash.use_token(&dash.create_token(&["--read=game/dash/moved"]));
    let shown = restricted.run_text(&["show", "4", "-p", "--prefix", "game/dash/moved"], 0);
    assert!(shown.contains("+two"), "{shown}");
    main.run_text(&["blame", "art/image"], 1);
    assert_eq!(dash.run_text(&["get", "game/dash/text", "--change", "2"], 0), TEXT);
    assert!(dash.run_text(&["get", "moved", "--change", "3"], 1).contains("does not exist"));
}

#[test]
fn blame_follows_the_lines_of_a_merge_into_its_source() {
    let (_cluster, main, dash) = start_branches();
    dash.save_file("text", TEXT.replace('5', "five"), 0);
    main.run_json(&["mv", "text", "moved"], 0);
    main.save_file("moved", TEXT.replace('1', "one"), 0);
    main.run_json(&["merge", "game/dash"], 0);
    main.write_file("moved", main.read_text("moved").replace('3', "three"));
    save_all(&main, 0);
    dash.save_file("text", TEXT.replace('5', "five") + "last\n", 0);
    dash.run_json(&["merge", "game/main"], 0);
    save_all(&dash, 0);
    dash.run_json(&["changes"], 0);
    let list_numbers = |user: &User, path| {
        let lines = user.run_json(&["blame", path], 0)["lines"].take();
        Vec::from_iter(lines.as_array().unwrap().iter().map(|l| l["number"].as_u64().unwrap()))
    };
    assert_eq!(list_numbers(&main, "game/main/moved"), [4, 1, 5, 1, 3]);
    assert_eq!(list_numbers(&dash, "game/dash/moved"), [4, 1, 5, 1, 3, 6]);
    let restricted = main.use_token(&main.create_token(&["--read=game/main"]));
    assert_eq!(list_numbers(&restricted, "game/main/moved"), [4, 1, 5, 1, 5]);
}

#[test]
fn a_file_that_a_tagged_workspace_added_and_deleted_stays_deleted() {
    let (cluster, main, _) = start_branches();
    main.run_json(&["sync"], 0);
    main.save_file("temporary", "temporary", 0);
    main.run_json(&["mv", "text", "first"], 0);
    main.run_json(&["save", "-m", "Rename"], 0);
    main.run_json(&["branch", "create", "game/main", "game/feature"], 0);
    main.run_json(&["mv", "first", "second"], 0);
    main.run_json(&["save", "-m", "Rename"], 0);
    main.run_json(&["rm", "temporary"], 0);
    main.run_json(&["save", "-m", "Delete"], 0);
    main.run_json(&["tag", "create", "game/1.0"], 0);
    main.run_json(&["branch", "create", "game/main", "game/release", "--tag", "game/1.0"], 0);
    clone_branch(&cluster, "game/feature").save_file("first", TEXT.replace('2', "two"), 0);
    let release = clone_branch(&cluster, "game/release");
    release.run_json(&["merge", "game/feature"], 0);
    main.write_file("second", TEXT.replace('2', "two"));
    assert_eq!(release.take_snapshot(), main.take_snapshot());
}

#[test]
fn a_merge_tool_decides_the_overlaps_of_a_merge() {
    let (_cluster, main, dash) = start_branches();
    for (user, name) in [(&main, "main"), (&dash, "dash")] {
        user.write_file("text", TEXT.replace('3', name));
        user.write_file("other", name);
    }
    main.run_json(&["mv", "text", "moved"], 0);
    save_all(&main, 0);
    save_all(&dash, 0);
    dash.run_json(&["merge", "game/main"], 3);
    dash.run_json(&["resolve", "moved"], 3);
    dash.run_json(&["resolve", "moved", "--tool", "false"], 3);
    dash.run_json(&["resolve", "moved", "--tool", r#"cp "$REMOTE" "$MERGED""#], 0);
    dash.write_file("other", "dash");
    dash.run_json(&["resolve", "other"], 0);
    assert_eq!(save_all(&dash, 0)["merged_branch"], "game/main/");
    assert_eq!(dash.read_text("moved"), TEXT.replace('3', "main"));
    assert_eq!(
        dash.get_heads("dash/moved")[0]["file_id"],
        dash.get_heads("main/moved")[0]["file_id"]
    );
}

#[test]
fn undoing_a_merged_rename_over_a_directory_is_no_stale_edit() {
    let (_cluster, main, dash) = start_branches();
    main.run_json(&["mv", "art/image", "image"], 0);
    main.run_json(&["mv", "text", "art"], 0);
    main.write_file("art", "edited");
    save_all(&main, 0);
    let expected = dash.take_snapshot();
    dash.run_json(&["merge", "game/main"], 0);
    save_all(&dash, 0);
    dash.run_json(&["undo", "4"], 0);
    save_all(&dash, 0);
    assert_eq!(dash.take_snapshot(), expected);
}

#[test]
fn opposite_decisions_in_crossed_merges_conflict_again() {
    let (_cluster, main, dash) = start_branches();
    main.save_file("new", "new", 0);
    dash.run_json(&["cherry-pick", "game/main", "3"], 0);
    save_all(&dash, 0);
    dash.run_json(&["mv", "new", "moved"], 0);
    save_all(&dash, 0);
    main.run_json(&["merge", "game/dash", "--on-conflict", "keep"], 0);
    dash.run_json(&["merge", "game/main", "--on-conflict", "keep"], 0);
    save_all(&main, 0);
    save_all(&dash, 0);
    for (user, source) in [(main, "game/dash"), (dash, "game/main")] {
        assert_eq!(
            list_fields(&user.run_json(&["merge", source], 3)["conflicts"], "kind"),
            ["renamed"]
        );
    }
}
