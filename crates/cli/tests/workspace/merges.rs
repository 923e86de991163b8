//! Merging text, and the decisions that `save` leaves to the user.

use serde_json::json;

use crate::common::{DevCluster, find_windows_client};
use crate::locks::list_locks;
use crate::user::{User, create_content, start_pair};

pub fn number_lines() -> String {
    (1..=30).map(|number| format!("line {number}\n")).collect()
}

pub fn edit_line(user: &User, path: &str, number: usize, text: &str) {
    user.write_file(
        path,
        user.read_text(path).replace(&format!("line {number}\n"), &format!("{text}\n")),
    );
}

pub fn get_last_number(user: &User) -> String {
    user.run_json(&["changes", "-n", "1"], 0)["changes"][0]["number"].to_string()
}

/// Ann saves an edit of line 5 of `a`, and then Bob one of the line `number`. Returns the id of his.
fn start_conflict(number: usize) -> (DevCluster, User, User, String) {
    let (cluster, ann, bob) = start_pair(&[("a", &number_lines())]);
    edit_line(&ann, "a", 5, "ann");
    ann.run_json(&["save", "-m", "ann"], 0);
    edit_line(&bob, "a", number, "bob");
    let id = bob.save_file("a", bob.read_text("a"), 3);
    (cluster, ann, bob, id)
}

fn merge_both() -> String {
    number_lines().replace("line 5\n", "ann\n").replace("line 25\n", "bob\n")
}

#[test]
fn resolve_merges_edits_of_different_lines_in_any_workspace() {
    for is_third_party in [false, true] {
        let (cluster, ann, bob, _) = start_conflict(25);
        let resolver = if is_third_party { User::new(&cluster, "a") } else { bob };
        if is_third_party {
            resolver.run_json(&["clone", "game", "."], 3);
        }
        assert_eq!(resolver.run_json(&["resolve", "a"], 0)["merged"], json!(["a"]));
        ann.run_json(&["sync"], 0);
        assert_eq!((ann.read_text("a"), resolver.read_text("a")), (merge_both(), merge_both()));
    }
}

#[test]
fn overlapping_edits_store_nothing_until_the_user_has_decided() {
    let (_cluster, ann, bob, _) = start_conflict(5);
    let own_text = bob.read_text("a");
    for command in [
        &["resolve", "a"][..],
        &["resolve", "a"],
        &["save", "-m", "markers"],
        &["resolve", "a", "--tool", "exit 1"],
    ] {
        assert_eq!(bob.run_json(command, 3)["overlapping"], json!(["a"]), "{command:?}");
        assert!(bob.read_text("a").contains("<<<<<<< ours\nbob\n"));
        assert_eq!(ann.get_log("a").len(), 3);
    }
    // The decision may be for the user's own head.
    bob.write_file("a", &own_text);
    bob.run_json(&["resolve", "a"], 0);
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.read_text("a"), own_text);
}

#[test]
fn a_merge_tool_decides_overlapping_edits() {
    let (_cluster, ann, bob, _) = start_conflict(5);
    bob.run_json(&["resolve", "a"], 3);
    let tool = match find_windows_client() {
        Some(_) => r#"echo merging && copy /y /b "%BASE%"+"%LOCAL%"+"%REMOTE%" "%MERGED%""#,
        None => r#"echo merging && cat "$BASE" "$LOCAL" "$REMOTE" > "$MERGED""#,
    };
    bob.run_json(&["resolve", "a", "--tool", tool], 0);
    ann.run_json(&["sync"], 0);
    let texts = ["line 5\n", "bob\n", "ann\n"].map(|line| number_lines().replace("line 5\n", line));
    assert_eq!(ann.read_text("a"), texts.concat());
}

#[test]
fn the_result_of_a_merge_tool_survives_an_interruption_and_a_failed_write() {
    if find_windows_client().is_some() {
        return;
    }
    let (_cluster, ann, bob) = start_pair(&[("d/a", "first\n"), ("d/b", "first\n")]);
    for (user, text, status) in [(&ann, "ann\n", 0), (&bob, "bob\n", 3)] {
        ["d/a", "d/b"].iter().for_each(|path| user.write_file(path, text));
        user.run_json(&["save", "-m", "edit"], status);
    }
    let tool = r#"test -e started && kill -KILL $PPID; touch started; echo merged >"$MERGED""#;
    let output = bob.create_command(&["resolve", "d", "--tool", tool]).output().unwrap();
    assert_eq!((output.status.code(), &*bob.read_text("d/a")), (None, "merged\n"));

    let tool = r#"echo other >d/b; echo second >"$MERGED""#;
    let text = bob.run_text(&["resolve", "d/b", "--tool", tool], 1);
    let copies = Vec::from_iter(bob.root.join(".deltastore/merged").read_dir().unwrap().flatten());
    let copies = Vec::from_iter(copies.iter().map(|directory| directory.path().join("b")));
    let is_result = |copy: &&_| std::fs::read_to_string(copy).is_ok_and(|text| text == "second\n");
    let copy = copies.iter().find(is_result).unwrap();
    assert!(text.contains(copy.to_str().unwrap()), "{text}");
    assert_eq!(bob.read_text("d/b"), "other\n");
}

#[test]
fn undo_of_a_merge_restores_what_it_dropped_or_says_that_it_cannot() {
    for (number, status) in [(25, 0), (5, 1)] {
        let (_cluster, ann, bob, id) = start_conflict(number);
        bob.run_json(&["resolve", "a", "--take", &id], 0);
        ann.run_json(&["sync"], 0);
        let text = ann.run_text(&["undo", &get_last_number(&ann)], status);
        assert_eq!(ann.read_text("a"), if status == 0 { merge_both() } else { bob.read_text("a") });
        assert_eq!(
            text.contains("cannot be undone") && text.contains(&id[..12]),
            status == 1,
            "{text}"
        );
    }
}

#[test]
fn a_pinned_clone_does_not_suggest_resolve() {
    let (cluster, ann, _, _) = start_conflict(5);
    let farm = User::new(&cluster, "a");
    let text = farm.run_text(&["clone", "game", ".", "--change", &get_last_number(&ann)], 3)
        + &farm.run_text(&["status"], 0);
    assert!(text.contains("--on-conflict newest") && !text.contains("resolve"), "{text}");
}

#[test]
fn diff_shows_unsaved_work_across_a_rename() {
    let (_cluster, ann, _) = start_pair(&[("a", "1\n"), ("binary", "\0")]);
    ann.run_json(&["mv", "a", "b"], 0);
    [("b", "2\n"), ("binary", "\0\0"), ("new", "3\n")]
        .iter()
        .for_each(|(path, text)| ann.write_file(path, text));
    let patches = Vec::from_iter(
        ann.run_json(&["diff"], 0)["files"].as_array().unwrap().iter().map(|file| {
            file["patch"].as_str().map(|patch| patch.rsplit("@@\n").next().unwrap().to_owned())
        }),
    );
    assert_eq!(patches, [None, Some("-1\n+2\n".into()), None, Some("+3\n".into())]);
    assert_eq!(ann.run_json(&["diff", "new"], 0)["files"].as_array().unwrap().len(), 1);
    ann.run_json(&["diff", "absent"], 1);
}

#[test]
fn a_suspected_edit_under_the_users_own_lock_stores_nothing_and_has_two_ways_on() {
    let (_cluster, ann, bob) = start_pair(&[]);
    for (path, option, head_count) in [("a", "--trust-parents", 1), ("b", "--save-stale", 2)] {
        let loaded = create_content(1, 100_000);
        let insert_bytes = |offset: usize| {
            [&loaded[..offset], &create_content(offset as u64, 2000), &loaded[offset..]].concat()
        };
        bob.save_file(path, &loaded, 0);
        ann.run_json(&["sync", path], 0);
        let id = ann.save_file(path, insert_bytes(10_000), 0);
        assert_eq!(bob.run_json(&["lock", path], 3)["updated"], json!([path]));
        bob.write_file(path, insert_bytes(90_000));
        let text = bob.run_text(&["save", path, "-m", "edit"], 3);
        assert!(
            [&id[..12], "Nothing was saved", option].iter().all(|part| text.contains(part)),
            "{text}"
        );
        assert_eq!((ann.get_log(path).len(), list_locks(&ann).len()), (2, 1));
        bob.run_json(&["save", path, "-m", "edit", option], if head_count == 1 { 0 } else { 3 });
        assert_eq!(ann.get_heads(path).len(), head_count);
    }
}

#[test]
fn resolve_merges_an_edit_that_cannot_have_been_a_merge() {
    let (_cluster, ann, bob, _) = start_conflict(25);
    edit_line(&bob, "a", 15, "later");
    assert_eq!(bob.run_json(&["resolve", "a"], 0)["merged"], json!(["a"]));
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.read_text("a"), merge_both().replace("line 15\n", "later\n"));
}

#[test]
fn an_edit_from_before_the_other_head_is_no_merge_and_is_never_replaced() {
    let (_cluster, ann, bob) = start_pair(&[("a", &number_lines())]);
    let id = ann.save_file("a", number_lines().replace("line 5\n", "ann\n"), 0);
    edit_line(&bob, "a", 5, "bob");
    bob.run_json(&["sync"], 3);
    assert_eq!(bob.run_json(&["resolve", "a"], 3)["overlapping"], json!(["a"]));
    assert!(bob.run_text(&["resolve", "a", "--take", &id], 1).contains("unsaved changes"));
    assert!(["bob\n", "ann\n"].iter().all(|line| bob.read_text("a").contains(line)));
    assert_eq!(ann.get_log("a").len(), 2);
}

#[test]
fn resolve_takes_no_further_edit_for_a_merge() {
    let (_cluster, ann, bob, _) = start_conflict(5);
    edit_line(&ann, "a", 20, "unrelated");
    ann.run_json(&["save", "-m", "ann"], 3);
    bob.run_json(&["sync"], 3);
    bob.write_file("a", number_lines().replace("line 5\n", "both\n"));
    assert_eq!(bob.run_json(&["resolve", "a"], 3)["overlapping"], json!(["a"]));
    assert!(
        ["both\n", "ann\n", "unrelated\n"].iter().all(|line| bob.read_text("a").contains(line))
    );
    assert_eq!(ann.get_heads("a").len(), 2);
}

#[test]
fn a_text_above_the_limit_is_resolved_only_by_a_decision() {
    let (_cluster, ann, bob) = start_pair(&[("a", &number_lines())]);
    ann.save_file("a", number_lines() + &"x".repeat(64 << 20), 0);
    bob.save_file("a", number_lines().replace("line 5", "bob"), 3);
    assert!(bob.run_text(&["resolve", "a"], 3).contains("64 MiB"));
    assert_eq!(bob.get_heads("a").len(), 2);
    bob.run_json(&["resolve", "a", "--force"], 0);
    assert_eq!(bob.get_heads("a").len(), 1);
}

#[test]
fn markers_in_a_text_above_the_limit_are_not_saved() {
    let create_line = |letter: &str| letter.repeat(22 << 20) + "\n";
    let (_cluster, ann, bob) = start_pair(&[("a", &create_line("o"))]);
    ann.save_file("a", create_line("a"), 0);
    bob.save_file("a", create_line("b"), 3);
    for arguments in [&["resolve", "a"][..], &["resolve", "a"], &["save", "-m", "other"]] {
        bob.run_json(arguments, 3);
    }
    assert_eq!(bob.get_heads("a").len(), 2);
}
