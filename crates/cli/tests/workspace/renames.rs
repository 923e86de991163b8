//! A rename is one operation on one file, for every command and in both directions.

use std::fs;

use serde_json::json;

use crate::common::DevCluster;
use crate::locks::list_locks;
use crate::merges::{edit_line, get_last_number, number_lines};
use crate::user::{User, start_pair};

fn list_paths(user: &User) -> Vec<String> {
    user.take_snapshot().into_keys().filter(|path| !path.starts_with('.')).collect()
}

fn start_artists() -> (DevCluster, User, User) {
    start_pair(&[(".deltastorelockable", "*.map"), ("old.map", "1")])
}

/// Renames and saves a file, and returns the number of that change.
fn save_rename(user: &User, source: &str, destination: &str) -> String {
    user.run_json(&["mv", source, destination], 0);
    user.run_json(&["save", "-m", "rename"], 0);
    get_last_number(user)
}

#[test]
fn a_lock_moves_with_its_file() {
    let (_cluster, ann, bob) = start_artists();
    ann.run_json(&["edit", "old.map"], 0);
    bob.run_json(&["mv", "old.map", "other.map"], 3);
    bob.run_json(&["rm", "old.map"], 3);
    assert_eq!(list_paths(&bob), ["old.map"]);
    ann.run_json(&["mv", "old.map", "first.map"], 0);
    ann.run_json(&["mv", "first.map", "new.map"], 0);
    assert_eq!(list_locks(&bob), ["game/new.map", "game/old.map"]);
    ann.run_json(&["save", "new.map", "--keep-open", "-m", "rename"], 0);
    assert_eq!((list_locks(&bob), ann.list_unsaved().len()), (vec!["game/new.map".into()], 0));
    fs::rename(ann.root.join("new.map"), ann.root.join("Last.map")).unwrap();
    ann.run_json(&["save", "--keep-open", "-m", "rename in an editor"], 0);
    assert_eq!(list_locks(&bob), ["game/Last.map"]);
    bob.run_json(&["sync"], 0);
    bob.run_json(&["edit", "Last.map"], 3);
}

#[test]
fn edit_of_a_renamed_or_deleted_file_names_the_cause_and_holds_no_lock() {
    let (_cluster, ann, bob) = start_artists();
    save_rename(&ann, "old.map", "first.map");
    save_rename(&ann, "first.map", "art/new.map");
    for expected_path in ["old.map", "art/new.map"] {
        for command in ["edit", "lock"] {
            let report = bob.run_json(&[command, "old.map"], 3);
            assert_eq!(report["moved"], json!([{"path": "old.map", "new_path": "art/new.map"}]));
        }
        assert_eq!((list_paths(&bob), list_locks(&bob).len()), (vec![expected_path.into()], 0));
        bob.run_json(&["sync"], 0);
    }
    ann.run_json(&["rm", "art"], 0);
    ann.run_json(&["save", "-m", "delete"], 0);
    assert_eq!(bob.run_json(&["edit", "art/new.map"], 3)["outdated"][0], "art/new.map");
    assert!(list_locks(&bob).is_empty());
}

#[test]
fn revert_of_either_path_undoes_the_whole_rename() {
    let (_cluster, ann, _) = start_artists();
    for (path, is_edited) in [("old.map", false), ("new.map", false), ("new.map", true)] {
        ann.run_json(&["mv", "old.map", "new.map"], 0);
        if is_edited {
            ann.write_file("new.map", "edit");
            assert!(ann.run_text(&["revert", "old.map"], 1).contains("was renamed to \"new.map\""));
        }
        ann.run_json(&["revert", path], 0);
        assert_eq!(
            (list_paths(&ann), ann.read_text("old.map")),
            (vec!["old.map".into()], "1".into())
        );
        assert!(ann.list_unsaved().is_empty() && list_locks(&ann).is_empty());
    }
}

#[test]
fn restore_gives_a_renamed_file_the_path_that_it_is_given() {
    let (_cluster, ann, _) = start_pair(&[]);
    let id = ann.save_file("old", "1", 0);
    let number = get_last_number(&ann);
    save_rename(&ann, "old", "new");
    ann.save_file("new", "2", 0);
    for path in ["old", "new"] {
        for version in [["--version", &id], ["--change", &number]] {
            ann.run_json(&["restore", path, version[0], version[1]], 0);
            assert_eq!((list_paths(&ann), ann.read_text(path)), (vec![path.into()], "1".into()));
            ann.run_json(&["revert", path], 0);
            assert_eq!((list_paths(&ann), ann.read_text("new")), (vec!["new".into()], "2".into()));
        }
    }
}

#[test]
fn undo_follows_later_renames_and_keeps_later_edits() {
    let (_cluster, ann, bob) = start_pair(&[("a", &number_lines())]);
    edit_line(&ann, "a", 5, "wrong");
    ann.run_json(&["save", "-m", "wrong"], 0);
    let (edit_number, rename_number) = (get_last_number(&ann), save_rename(&ann, "a", "b"));
    edit_line(&ann, "b", 25, "kept");
    ann.run_json(&["save", "-m", "kept"], 0);
    for (number, path) in [(edit_number, "b"), (rename_number, "a")] {
        ann.run_json(&["undo", &number], 0);
        ann.run_json(&["save", "-m", "undo"], 0);
        bob.run_json(&["sync"], 0);
        assert_eq!(list_paths(&bob), [path]);
        assert_eq!(bob.read_text(path), number_lines().replace("line 25\n", "kept\n"));
    }
    assert_eq!(bob.get_heads("a")[0]["copied_from"]["path"], "game/b");
}

#[test]
fn cherry_pick_follows_the_renames_of_both_branches_and_takes_locks() {
    let text = number_lines();
    let (cluster, ann, _) = start_pair(&[
        ("main/.deltastorelockable", "*.map"),
        ("main/a", &text),
        ("main/level.map", &text),
    ]);
    ann.run_json(&["branch", "create", "game/main", "game/release"], 0);
    let release = User::new(&cluster, "a");
    release.run_json(&["clone", "game/release", "."], 0);
    save_rename(&release, "a", "in_release");
    save_rename(&ann, "main/a", "main/in_main");
    ann.run_json(&["edit", "main/level.map"], 0);
    ["main/in_main", "main/level.map"].iter().for_each(|path| edit_line(&ann, path, 5, "fix"));
    ann.run_json(&["save", "-m", "fix"], 0);
    let pick = ["cherry-pick", "game/main", &get_last_number(&ann)];
    for is_locked in [false, true] {
        if is_locked {
            release.run_json(&["edit", "level.map"], 0);
        }
        release.run_json(&pick, 0);
        assert_eq!(release.list_unsaved(), ["modified in_release", "modified level.map"]);
        assert!(release.read_text("in_release").contains("fix"));
        assert_eq!(list_locks(&release), ["game/release/level.map"]);
        release.run_json(&["revert", "."], 0);
    }
    // A lockable file is never merged, even if it is text.
    release.run_json(&["edit", "level.map"], 0);
    edit_line(&release, "level.map", 25, "other");
    release.run_json(&["save", "-m", "other"], 0);
    assert_eq!(release.run_json(&pick, 3)["unmergeable"], json!(["level.map"]));
}

#[test]
fn an_edit_that_missed_the_users_own_rename_is_resolved_into_the_new_path() {
    let (_cluster, ann, bob) = start_pair(&[("old", "1")]);
    ann.save_file("old", "ann", 0);
    bob.run_json(&["mv", "old", "new"], 0);
    assert!(bob.run_text(&["save", "-m", "rename"], 3).contains("resolve old --into new"));
    bob.run_json(&["resolve", "old", "--into", "new"], 0);
    ann.run_json(&["sync"], 0);
    assert_eq!((list_paths(&ann), ann.read_text("new")), (vec!["new".into()], "ann".into()));
}

#[test]
fn a_unity_asset_takes_its_meta_file_along() {
    let (_cluster, ann, _) = start_pair(&[
        ("art/a", "1"),
        ("art/a.meta", "guid: 1"),
        ("art.meta", "guid: 2"),
        ("b", "1"),
        ("b.meta", "other"),
    ]);
    for arguments in
        [&["mv", "art", "Assets"][..], &["cp", "Assets/a", "c"], &["rm", "Assets/a", "b"]]
    {
        ann.run_json(arguments, 0);
    }
    assert_eq!(list_paths(&ann), ["Assets.meta", "b.meta", "c", "c.meta"]);
}

#[test]
fn a_copy_gets_new_guids_only_within_one_unity_project() {
    let meta = "fileFormatVersion: 2\r\nguid: 1\r\nlabels: []\r\n";
    let paths = ["one/Assets/art/a", "one/Assets/art/a.meta", "one/Assets/art.meta"];
    let (_cluster, ann, _) = start_pair(&paths.map(|path| (path, meta)));
    ann.run_json(&["cp", "one/Assets/art", "one/Assets/copy"], 0);
    ann.run_json(&["cp", "one/Assets/art", "two/Assets/art"], 0);
    ann.run_json(&["save", "-m", "copies"], 0);
    let texts = ["one/Assets/copy.meta", "one/Assets/copy/a.meta"].map(|path| ann.read_text(path));
    assert_ne!(texts[0], texts[1]);
    for text in texts {
        assert_eq!(text.replace(&text[28..60], "1"), meta);
    }
    let kept = ["one/Assets/copy/a", "two/Assets/art.meta", "two/Assets/art/a.meta"];
    assert_eq!(kept.map(|path| ann.read_text(path)), [meta; 3]);
}

#[test]
fn a_copy_between_a_package_and_the_assets_of_its_project_gets_a_new_guid() {
    let paths = [
        "packages/one/Packages/a",
        "packages/one/Packages/a.meta",
        "packages/one/ProjectSettings/x",
    ];
    let (_cluster, ann, _) = start_pair(&paths.map(|path| (path, "guid: 1")));
    for (project, keeps_guid) in [("one", false), ("two", true)] {
        let destination = format!("packages/{project}/Assets/a");
        ann.run_json(&["cp", paths[0], &destination], 0);
        assert_eq!(ann.read_text(&format!("{destination}.meta")) == "guid: 1", keeps_guid);
    }
}

#[test]
fn two_renames_of_one_file_are_a_conflict_until_one_is_removed_or_both_are_kept() {
    for keeps_both in [false, true] {
        let (cluster, ann, bob) = start_pair(&[("old", "1")]);
        ann.run_json(&["mv", "old", "x"], 0);
        ann.run_json(&["save", "-m", "x"], 0);
        bob.run_json(&["mv", "old", "y"], 0);
        assert!(bob.run_text(&["sync"], 3).contains("deltastore save old"));
        assert!(bob.run_text(&["save", "old", "-m", "y"], 3).contains("several files: x, y"));
        let cy = User::new(&cluster, "a");
        let reports = [
            cy.run_json(&["clone", "game", "."], 3),
            ann.run_json(&["sync"], 3),
            ann.run_json(&["sync"], 3),
            ann.run_json(&["status"], 0),
        ];
        for report in reports {
            assert_eq!(report["conflicts"][0]["new_paths"], serde_json::json!(["x", "y"]));
        }
        let head = ann.run_json(&["status"], 0)["conflicts"][0]["heads"][0]["id"].clone();
        let refusal = ann.run_text(&["resolve", "old", "--take", head.as_str().unwrap()], 3);
        assert!(refusal.contains("deltastore resolve old"), "{refusal}");
        if keeps_both {
            ann.run_json(&["resolve", "old"], 0);
        } else {
            ann.run_json(&["rm", "x"], 0);
            ann.run_json(&["save", "-m", "one name"], 0);
        }
        for user in [ann, bob, cy] {
            user.run_json(&["sync"], 0);
            assert_eq!(list_paths(&user), ["x", "y"][usize::from(!keeps_both)..]);
        }
    }
}

#[test]
fn a_pinned_lockable_file_is_not_changed_without_a_lock() {
    let (_cluster, ann, _) = start_artists();
    ann.run_json(&["sync", "--change", "1"], 0);
    for command in
        [&["mv", "old.map", "new.map"][..], &["mv", "old.map", "OLD.map"], &["rm", "old.map"]]
    {
        assert!(ann.run_text(command, 1).contains("is pinned"));
    }
    assert_eq!(list_paths(&ann), ["old.map"]);
    assert!(ann.run_text(&["rm", "old.map", "--no-lock"], 0).contains("without a lock"));
}

#[test]
fn a_file_that_has_returned_after_rm_keeps_its_history() {
    let (_cluster, ann, _) = start_pair(&[("a", "first"), ("b", "second")]);
    ann.run_json(&["rm", "a", "b"], 0);
    ann.write_file("a", "first");
    assert_eq!(ann.list_unsaved(), ["deleted b"]);
    ann.write_file("a", "edit before the rename");
    ann.write_file("b", "second");
    ann.run_json(&["mv", "a", "c"], 0);
    ann.run_json(&["mv", "b", "d"], 0);
    ann.write_file("d", "edit after the rename");
    ann.run_json(&["save", "-m", "rename"], 0);
    for (old, new) in [("game/a", "c"), ("game/b", "d")] {
        assert_eq!(ann.get_heads(new)[0]["copied_from"]["path"], old);
    }
}

#[test]
fn revert_and_save_of_an_asset_include_the_meta_file_that_went_with_it() {
    let files = ["a", "a.meta", "art/b", "art.meta"].map(|path| (path, format!("guid: {path}")));
    let (_cluster, ann, _) = start_pair(&files.each_ref().map(|(path, text)| (*path, &**text)));
    let expected = ann.take_snapshot();
    for (command, path) in
        [("mv a c", "c"), ("mv a c", "a"), ("rm a", "a"), ("mv art c", "c"), ("mv a A", "A")]
    {
        ann.run_json(&Vec::from_iter(command.split(' ')), 0);
        ann.run_json(&["revert", path], 0);
        assert_eq!(ann.take_snapshot(), expected, "command={command:?}");
    }
    ann.run_json(&["mv", "a", "A"], 0);
    ann.write_file("A.meta", "guid: edited");
    assert!(ann.run_text(&["revert", "A"], 1).contains("A.meta"));
    ann.run_json(&["revert", "A", "A.meta"], 0);
    ann.run_json(&["rm", "a"], 0);
    ann.write_file("a.meta", "guid: edited");
    ann.run_json(&["revert", "a"], 0);
    assert_eq!(ann.list_unsaved(), ["modified a.meta"]);
    ann.run_json(&["mv", "art", "c"], 0);
    ann.run_json(&["save", "c", "-m", "rename"], 0);
    assert_eq!(ann.list_unsaved(), ["modified a.meta"]);
}

/// Returns a workspace that has moved `a`, which has two heads, to `b`.
fn move_conflicting_file() -> (DevCluster, User) {
    let (cluster, ann, bob) = start_pair(&[("a", "1\n2\n3\n")]);
    bob.save_file("a", "bob\n2\n3\n", 0);
    ann.save_file("a", "1\n2\nann\n", 3);
    ann.run_json(&["mv", "a", "b"], 0);
    (cluster, ann)
}

#[test]
fn resolve_of_a_moved_file_with_two_heads_names_commands_that_work() {
    let (_cluster, ann) = move_conflicting_file();
    for path in ["a", "b"] {
        let text = ann.run_text(&["resolve", path], 1);
        assert!(
            text.contains("`deltastore mv b a`, and then run `deltastore resolve a`"),
            "{text}"
        );
    }
    ann.run_json(&["mv", "b", "a"], 0);
    ann.run_json(&["resolve", "a"], 0);
    assert_eq!(ann.read_text("a"), "bob\n2\nann\n");
}

/// A known issue.
#[test]
#[should_panic(expected = "resolve refuses the moved file")]
fn resolve_merges_a_moved_file_with_two_heads() {
    let (_cluster, ann) = move_conflicting_file();
    let output = ann.create_command(&["resolve", "b"]).output().unwrap();
    assert!(output.status.success(), "resolve refuses the moved file");
}
