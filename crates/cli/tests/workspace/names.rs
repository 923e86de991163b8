//! Case, Unicode, long names, symbolic links, and names that cannot be created.

use std::fs;
use std::os::unix::fs::symlink;

use crate::user::{User, list_fields, start_pair};

#[test]
fn spellings_of_one_path_at_two_sites_are_heads_of_one_file() {
    let (_cluster, ann, bob) = start_pair(&[]);
    for (first, second) in [("Hero.png", "hero.png"), ("caf\u{e9}", "cafe\u{301}")] {
        let ann_id = ann.save_file(first, "ann", 0);
        bob.save_file(second, "bob", 3);
        assert_eq!(ann.get_heads(first).len(), 2);
        bob.run_json(&["resolve", second, "--take", &ann_id], 0);
    }
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.take_snapshot().len(), 2);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
}

#[test]
fn directories_that_differ_in_case_are_one_and_a_name_can_change_its_case() {
    let (_cluster, ann, bob) = start_pair(&[]);
    ann.save_file("Art/a", "1", 0);
    bob.save_file("art/b", "2", 0);
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.take_snapshot().into_keys().collect::<Vec<_>>(), ["Art/a", "Art/b"]);
    ann.run_json(&["mv", "Art/b", "Art/B"], 0);
    ann.run_json(&["save", "-m", "case"], 0);
    bob.run_json(&["sync"], 0);
    assert_eq!(bob.take_snapshot().into_keys().collect::<Vec<_>>(), ["Art/B", "Art/a"]);
    assert!(ann.list_unsaved().is_empty() && bob.list_unsaved().is_empty());
}

#[test]
fn long_paths_and_names_work() {
    let (name, path) = ("\u{e9}".repeat(127) + "x", "directory/".repeat(30) + "file");
    let (_cluster, ann, bob) = start_pair(&[(&name, "1"), (&path, "2")]);
    ann.save_file(&name, "3", 0);
    bob.run_json(&["sync"], 0);
    assert_eq!((bob.read_text(&name), bob.read_text(&path)), ("3".into(), "2".into()));
}

#[test]
fn a_file_that_cannot_be_saved_is_never_skipped() {
    use std::os::unix::ffi::OsStrExt;
    let (_cluster, ann, _) = start_pair(&[("tracked", "1")]);
    ann.write_file("valid", "1");
    let too_long = format!("{}/", "d".repeat(250)).repeat(5) + "file";
    let names =
        [&b"back\\slash"[..], b"line\nfeed", b"\xff", b"TRACKED", b"VALID", too_long.as_bytes()];
    for name in names {
        let path = ann.root.join(std::ffi::OsStr::from_bytes(name));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, "2").unwrap();
        let report = ann.run_json(&["save", "-m", "all"], 1);
        assert_eq!(list_fields(&report["failures"], "path").len(), 1, "{report}");
        fs::remove_file(path).unwrap();
    }
    std::os::unix::net::UnixListener::bind(ann.root.join("socket")).unwrap();
    assert!(ann.run_text(&["save", "-m", "all"], 1).contains("socket: a device, a socket"));
    assert!(ann.get_heads("valid").is_empty());
}

#[test]
fn a_name_that_cannot_be_created_fails_alone() {
    let (_cluster, ann, bob) = start_pair(&[]);
    ann.write_file("content", "1");
    let too_long = "n".repeat(256);
    for path in ["a", "a/b", ".DeltaStore/state", "x/.deltastore/state", &too_long, "z"] {
        ann.run_json(&["put", "content", &format!("game/{path}")], 0);
    }
    for _ in 0..2 {
        let report = bob.run_json(&["sync"], 1);
        let expected = [".DeltaStore/state", &too_long, "x/.deltastore/state"];
        let mut paths = list_fields(&report["failures"], "path");
        paths.sort();
        assert_eq!(paths, expected);
        assert_eq!(bob.take_snapshot().into_keys().collect::<Vec<_>>(), ["a/b", "z"]);
        assert_eq!(list_fields(&report["conflicts"], "path"), ["a"]);
    }
}

#[test]
fn a_symbolic_link_never_lets_a_command_write_outside() {
    let (cluster, ann, bob) = start_pair(&[("art/a", "1"), ("art/b", "1"), ("file", "1")]);
    let outside = crate::user::User::new(&cluster, "b");
    for path in ["a", "b", "file"] {
        outside.write_file(path, "1");
    }
    let snapshot = outside.take_snapshot();
    fs::remove_dir_all(bob.root.join("art")).unwrap();
    fs::remove_file(bob.root.join("file")).unwrap();
    for (target, link) in [("", "art"), ("file", "file"), ("absent", "dangling")] {
        symlink(outside.root.join(target), bob.root.join(link)).unwrap();
    }
    ann.run_json(&["rm", "art/b"], 0);
    for path in ["art/a", "art/new", "file", "dangling", "other"] {
        ann.write_file(path, "2");
    }
    ann.run_json(&["save", "-m", "second"], 0);
    let report = bob.run_json(&["sync"], 3);
    assert_eq!(list_fields(&report["differences"], "path"), ["art/new"]);
    assert_eq!(list_fields(&report["unsaved"], "path"), ["art/a", "dangling", "file"]);
    assert_eq!(bob.read_text("other"), "2");
    let commands: [&[&str]; 3] =
        [&["revert", "."], &["rm", "-f", "art/a"], &["mv", "other", "art/c"]];
    commands.iter().for_each(|arguments| drop(bob.run_text(arguments, 1)));
    // The links are saved as links, and conflict with the files of the other workspace.
    bob.run_json(&["save", "-m", "x"], 3);
    assert_eq!(bob.get_heads("art")[0]["attributes"]["symbolic_link"], "true");
    assert_eq!(outside.take_snapshot(), snapshot);
}

#[test]
fn a_name_that_composes_only_in_lower_case_works_in_every_command() {
    let path = "J\u{30c}/J\u{30c}.txt";
    let (_cluster, ann, bob) = start_pair(&[(path, "1")]);
    ann.run_json(&["lock", path], 0);
    bob.run_json(&["lock", path], 3);
    let id = ann.save_file(path, "ann", 0);
    bob.save_file(path, "bob", 3);
    bob.run_json(&["resolve", path, "--take", &id], 0);
    bob.save_file(path, "2", 0);
    ann.run_json(&["sync", path], 0);
    assert_eq!((ann.read_text(path), ann.get_heads(path).len()), ("2".into(), 1));
}

#[test]
fn every_command_reads_a_relative_path_and_refuses_one_that_matches_nothing() {
    let (_cluster, ann, _) = start_pair(&[("art/a", "content"), ("artwork", "1")]);
    ann.run_json(&["lock", "."], 0);
    for command in ["locks", "changes", "ls", "log", "heads", "get", "verify", "status"] {
        assert!(!ann.run_text(&[command, "art/a"], 0).is_empty(), "{command}");
        ann.run_text(&[command, "art/typo"], 1);
    }
    for (path, count) in [("art", 1), (".", 2), ("game/art/a", 1)] {
        assert_eq!(list_fields(&ann.run_json(&["locks", path], 0)["locks"], "path").len(), count);
    }
    ann.run_json(&["unlock", "typo"], 1);
    ann.run_json(&["edit", "--close", "typo"], 1);
}

#[test]
fn restore_of_a_tree_gives_files_and_directories_their_former_case() {
    let (_cluster, ann, bob) =
        start_pair(&[("art/a", "1"), ("art/b", "2"), ("c", "3"), ("d", "4")]);
    let expected = ann.take_snapshot();
    for path in ["art", "c", "d"] {
        ann.run_json(&["mv", path, &path.to_uppercase()], 0);
    }
    ann.write_file("C", "edited");
    ann.run_json(&["save", "-m", "case"], 0);
    let renamed = ann.take_snapshot();
    // A directory above the given path is not restored.
    ann.run_json(&["restore", "ART/a", "--change", "1"], 0);
    assert_eq!(ann.take_snapshot(), renamed);
    ann.run_json(&["restore", ".", "--change", "1"], 0);
    ann.run_json(&["revert", "."], 0);
    assert_eq!(ann.take_snapshot(), renamed);
    ann.run_json(&["rm", "D"], 0);
    ann.run_json(&["save", "-m", "deletion"], 0);
    ann.run_json(&["restore", ".", "--change", "1"], 0);
    ann.run_json(&["save", "-m", "restore"], 0);
    bob.run_json(&["sync"], 0);
    assert_eq!([ann.take_snapshot(), bob.take_snapshot()], [expected.clone(), expected]);
}

#[test]
fn cherry_pick_of_a_new_file_ignores_the_case_of_a_deleted_one() {
    let (cluster, ann, _) = start_pair(&[("main/hero", "1"), ("release/hero", "1")]);
    ann.run_json(&["rm", "main/hero", "release/hero"], 0);
    ann.run_json(&["save", "-m", "deletion"], 0);
    ann.save_file("main/Hero", "2", 0);
    let release = User::new(&cluster, "a");
    release.run_json(&["clone", "game/release", "."], 0);
    release.run_json(&["cherry-pick", "game/main", "3"], 0);
    assert_eq!(release.list_unsaved(), ["added Hero"]);
}

#[test]
fn restore_of_deleted_files_keeps_the_case_of_a_directory_above_them() {
    let (_cluster, ann, bob) =
        start_pair(&[("Art/Old/a", "1"), ("Art/Old/b", "2"), ("Art/c", "3")]);
    for command in ["mv Art art", "mv art/Old art/old", "rm art/old", "restore art/old --change 1"]
    {
        ann.run_json(&Vec::from_iter(command.split(' ')), 0);
        ann.run_json(&["save", "-m", command], 0);
    }
    bob.run_json(&["sync"], 0);
    assert_eq!(
        Vec::from_iter(bob.take_snapshot().into_keys()),
        ["art/Old/a", "art/Old/b", "art/c"]
    );
}

#[test]
fn restore_and_undo_change_nothing_without_the_lock_for_a_change_of_case() {
    let (_cluster, ann, bob) =
        start_pair(&[(".deltastorelockable", "*.map"), ("A.map", "1"), ("b", "1")]);
    ann.run_json(&["mv", "A.map", "a.map"], 0);
    ann.write_file("b", "2");
    ann.run_json(&["save", "-m", "case"], 0);
    bob.run_json(&["sync"], 0);
    bob.run_json(&["lock", "a.map"], 0);
    for command in [&["restore", ".", "--change", "1"][..], &["undo", "2"]] {
        ann.run_text(command, 3);
        assert!(ann.list_unsaved().is_empty());
    }
    bob.run_json(&["unlock", "a.map"], 0);
    let report = ann.run_json(&["restore", ".", "--change", "1"], 0);
    assert_eq!(report["locks"]["acquired"].as_array().unwrap().len(), 1);
    assert_eq!(ann.list_unsaved(), ["modified A.map", "modified b"]);
}

#[test]
fn revert_of_the_old_path_gives_a_replaced_file_its_saved_case() {
    let (_cluster, ann, _) = start_pair(&[("a", "1"), ("c", "2")]);
    let expected = ann.take_snapshot();
    for command in [&["rm", "a"][..], &["mv", "c", "A"], &["revert", "c"]] {
        ann.run_json(command, 0);
    }
    assert_eq!(ann.take_snapshot(), expected, "the replaced file has another case");
}

#[test]
fn undo_of_a_move_to_another_directory_restores_the_case_of_the_name() {
    let (_cluster, ann, _) = start_pair(&[("drafts/hero", "1"), ("wall", "2")]);
    let expected = ann.take_snapshot();
    for command in ["mv drafts/hero art/Hero", "mv wall art/Wall", "save -m move", "undo 2"] {
        ann.run_json(&Vec::from_iter(command.split(' ')), 0);
    }
    assert_eq!(ann.take_snapshot(), expected);
}

#[test]
fn undo_of_two_moves_gives_a_directory_its_former_case() {
    let (_cluster, ann, _) = start_pair(&[("art/a", "1")]);
    let expected = ann.take_snapshot();
    for command in ["mv art temporary", "mv temporary Art", "undo 3", "undo 2"] {
        ann.run_json(&Vec::from_iter(command.split(' ')), 0);
        ann.run_json(&["save", "-m", command], 0);
    }
    assert_eq!(ann.take_snapshot(), expected, "the directory has the case of its last deletion");
}

#[test]
fn revert_of_a_removal_in_a_respelled_directory_gives_that_its_saved_case() {
    let (_cluster, ann, _) = start_pair(&[("d/a", "1"), ("d/b", "2")]);
    let expected = ann.take_snapshot();
    for command in ["mv d D", "rm D/b", "revert ."] {
        ann.run_json(&Vec::from_iter(command.split(' ')), 0);
    }
    assert_eq!(ann.take_snapshot(), expected, "the directory keeps its unsaved case");
}
