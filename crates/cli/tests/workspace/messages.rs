//! Output that tells the user what to type next.

use crate::user::start_pair;

#[test]
fn log_and_heads_of_a_directory_say_so() {
    let (_cluster, ann, _) = start_pair(&[("code/player/a", "1")]);
    for command in ["log", "heads"] {
        for path in ["code/player", "code/player/", "game/code/player", "game/code/player/"] {
            let text = ann.run_text(&[command, path], 1);
            assert!(text.contains("is a directory"), "path={path}: {text}");
        }
    }
}

#[test]
fn clone_refuses_a_file_and_a_tree_of_a_directory_that_never_existed() {
    let (_cluster, ann, _) = start_pair(&[("main/a", "1")]);
    ann.save_file("later/a", "2", 0);
    let parent = tempfile::tempdir().unwrap();
    for (arguments, expected_status, expected_text) in [
        (&["game/mian", "--change", "1"][..], 1, "matches no file"),
        (&["game/main/a"], 1, "is a file"),
        (&["game/later", "--change", "1"], 0, "no files"),
        (&["game/new"], 0, "no files"),
    ] {
        let directory = parent.path().join(arguments[0].replace('/', "-"));
        let command = [&["clone"], arguments, &[directory.to_str().unwrap()]].concat();
        let text = ann.run_text(&command, expected_status);
        assert!(text.contains(expected_text), "{text}");
        assert_eq!(directory.exists(), expected_status == 0);
    }
}

#[test]
fn diff_takes_the_numbers_and_the_ids_that_log_prints() {
    let (_cluster, ann, bob) = start_pair(&[("a", "first\n")]);
    ann.save_file("b", "other", 0);
    let ann_id = ann.save_file("a", "ann\n", 0);
    ann.run_json(&["changes"], 0);
    let log = ann.run_text(&["log", "a"], 0);
    let rows = Vec::from_iter(log.lines().map(|line| Vec::from_iter(line.split_whitespace())));
    assert_eq!([&rows[0][2..4], &rows[1][2..4]], [["change", "3"], ["change", "1"]], "{log}");
    assert!(ann.run_text(&["diff", rows[1][1], rows[0][1]], 1).contains("add `--prefix FILE`"));

    bob.run_json(&["changes"], 0);
    bob.write_file("a", "bob\n");
    bob.run_json(&["save", "-m", "concurrent"], 3);
    let heads = bob.get_heads("a");
    let mut head_ids = heads.iter().map(|head| head["id"].as_str().unwrap());
    let bob_id = head_ids.find(|id| *id != ann_id).unwrap();
    for (from, to, expected) in [
        (rows[1][1], rows[0][1], "-first\n+ann"),
        (&ann_id, bob_id, "-ann\n+bob"),
        ("1", bob_id, "-first\n+bob"),
    ] {
        let patch = bob.run_text(&["diff", from, to, "--prefix", "a", "-p"], 0);
        assert!(patch.contains(expected), "{patch}");
    }
}

#[test]
fn branch_onto_deleted_files_names_their_history() {
    let (_cluster, ann, _) = start_pair(&[("main/a", "1"), ("old/a", "1")]);
    ann.run_json(&["rm", "old"], 0);
    ann.run_json(&["save", "-m", "delete"], 0);
    assert!(
        ann.run_text(&["branch", "create", "game/main", "game/old"], 1).contains("has history")
    );
}

#[test]
fn unknown_command_suggests_no_destructive_one() {
    let (_cluster, ann, _) = start_pair(&[]);
    for (command, destructive) in [("merge", "purge"), ("revers", "revert")] {
        assert!(!ann.run_text(&[command], 2).contains(destructive));
    }
    assert!(ann.run_text(&["stauts"], 2).contains("'status'"));
}

#[test]
fn revocation_of_a_user_names_only_the_locks_of_that_user() {
    let (_cluster, ann, bob) = start_pair(&[("a", "1"), ("b", "1")]);
    let created = ann.run_json(&["token", "create", "--user", "bob", "--write", "game/"], 0);
    bob.use_token(created["token"].as_str().unwrap()).run_json(&["lock", "a"], 0);
    ann.run_json(&["lock", "b"], 0);
    ann.run_json(&["changes"], 0);
    let text = ann.run_text(&["token", "revoke", "--user", "bob"], 0);
    assert!(text.contains("lock on path=\"game/a\"") && !text.contains("game/b"), "{text}");
}
