//! A command holds the locks that it reports, and ends none silently.

use std::fs;
use std::process::Command;

use serde_json::json;

use crate::common::DevCluster;
use crate::locks::list_locks;
use crate::user::{User, list_fields, start_pair};

fn start_with_patterns() -> (DevCluster, User, User) {
    start_pair(&[
        (".deltastorelockable", "*.map\n"),
        (".deltastoreignore", "*.key\n"),
        ("art/a.map", "1"),
    ])
}

#[test]
fn a_lock_of_a_directory_covers_its_unsynced_files() {
    let (_cluster, ann, bob) = start_with_patterns();
    for path in ["art/b.map", "new/c.map"] {
        ann.save_file(path, "1", 0);
    }
    bob.run_json(&["lock", "art", "new"], 0);
    assert_eq!(list_locks(&bob), ["game/art/a.map", "game/art/b.map", "game/new/c.map"]);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
}

#[test]
fn edit_reports_the_lock_of_a_file_that_is_not_lockable() {
    let (cluster, ann, bob) = start_pair(&[("notes", "1")]);
    ann.run_json(&["lock", "notes"], 0);
    bob.use_site(&cluster, "a").run_json(&["edit", "notes"], 3);
}

#[test]
fn a_rebuilt_state_keeps_its_locks() {
    let (_cluster, ann, _) = start_with_patterns();
    ann.run_json(&["edit", "art/a.map"], 0);
    ann.write_file("art/a.map", "2");
    fs::remove_dir_all(ann.root.join(".deltastore")).unwrap();
    ann.run_json(&["init", "game"], 0);
    ann.run_json(&["sync"], 3);
    ann.run_json(&["edit", "art/a.map"], 3);
    assert_eq!(ann.run_json(&["status"], 0)["locked"], json!(["art/a.map"]));
}

#[test]
fn rm_changes_nothing_under_a_broken_lock() {
    let (cluster, ann, bob) = start_with_patterns();
    let bob = bob.use_site(&cluster, "a");
    ann.run_json(&["edit", "art/a.map"], 0);
    bob.run_json(&["unlock", "--force", "art/a.map"], 0);
    bob.run_json(&["edit", "art/a.map"], 0);
    ann.run_text(&["rm", "art/a.map"], 3);
    assert!(ann.list_unsaved().is_empty());
}

#[cfg(target_os = "linux")]
#[test]
fn save_keeps_the_lock_of_a_file_that_it_skips() {
    let (_cluster, ann, _) = start_with_patterns();
    ann.run_json(&["lock", "new.map"], 0);
    let mut writer = fs::File::create(ann.root.join("new.map")).unwrap();
    std::io::Write::write_all(&mut writer, b"fragment").unwrap();
    if crate::common::find_windows_client().is_none() {
        assert_eq!(
            ann.run_json(&["save", "new.map", "-m", "add"], 3)["skipped"],
            json!(["new.map"])
        );
    }
    assert_eq!(list_locks(&ann), ["game/new.map"]);
}

#[test]
fn locks_move_with_a_workspace_but_are_not_copied() {
    let (_cluster, ann, _) = start_with_patterns();
    ann.run_json(&["edit", "art/a.map"], 0);
    ann.write_file("art/a.map", "2");
    let [mut copy, mut moved] = [ann.clone(), ann.clone()];
    (copy.root, moved.root) = (ann.root.with_extension("copy"), ann.root.with_extension("moved"));
    assert!(Command::new("cp").arg("-R").args([&ann.root, &copy.root]).status().unwrap().success());
    copy.run_text(&["save", "-m", "copy"], 3);
    fs::rename(&ann.root, &moved.root).unwrap();
    moved.run_json(&["save", "-m", "moved"], 0);
    assert_eq!(moved.get_log("art/a.map").len(), 2);
}

#[test]
fn a_clone_at_the_former_path_leaves_the_locks_to_the_moved_workspace() {
    let (_cluster, ann, _) = start_with_patterns();
    ann.run_json(&["edit", "art/a.map"], 0);
    let mut moved = ann.clone();
    moved.root = ann.root.with_extension("moved");
    fs::rename(&ann.root, &moved.root).unwrap();
    moved.run_json(
        &["clone", "game", &format!("../{}", ann.root.file_name().unwrap().display())],
        0,
    );
    for command in ["edit", "lock", "unlock", "rm"] {
        ann.run_text(&[command, "art/a.map"], 3);
    }
    fs::remove_file(ann.root.join("art/a.map")).unwrap();
    ann.run_text(&["save", "-m", "delete"], 3);
    assert_eq!(ann.run_json(&["status"], 0)["locked"], json!([]));
    assert_eq!(moved.run_json(&["status"], 0)["locked"], json!(["art/a.map"]));
    moved.run_json(&["edit", "art/a.map"], 0);
    moved.save_file("art/a.map", "2", 0);
    moved.run_json(&["edit", "art/a.map"], 0);
    assert!(ann.run_text(&["lock", "art/a.map"], 3).contains(".moved#"));
}

#[test]
fn init_in_another_directory_at_the_former_path_takes_no_lock() {
    let (cluster, ann, _) = start_with_patterns();
    let older_directory = ann.root.with_extension("older");
    fs::create_dir(&older_directory).unwrap();
    let initialized = User::new(&cluster, "a");
    initialized.run_json(&["init", "game"], 0);
    initialized.run_json(&["sync"], 0);
    for (user, directory) in [(ann, Some(older_directory)), (initialized, None)] {
        user.run_json(&["edit", "art/a.map"], 0);
        let mut moved = user.clone();
        moved.root = user.root.with_extension("moved");
        fs::rename(&user.root, &moved.root).unwrap();
        match directory {
            Some(directory) => fs::rename(directory, &user.root).unwrap(),
            None => fs::create_dir(&user.root).unwrap(),
        }
        user.run_json(&["init", "game"], 0);
        user.run_json(&["sync"], 0);
        assert_eq!(user.run_json(&["status"], 0)["locked"], json!([]));
        for command in ["edit", "unlock"] {
            user.run_text(&[command, "art/a.map"], 3);
        }
        let report = moved.run_json(&["unlock", "art/a.map"], 0);
        assert_eq!(report["sync"]["locks"]["released"], json!(["art/a.map"]));
    }
}

#[test]
fn pattern_files_apply_before_they_are_synced() {
    let (cluster, ann, bob) = start_with_patterns();
    let check_patterns = |user: &User, name: &str| {
        let path = &format!("{name}.map");
        user.write_file(path, "1");
        user.write_file("secret.key", "1");
        assert_eq!(list_fields(&user.run_json(&["save", "-m", "add"], 0)["files"], "path"), [path]);
        assert_eq!(user.run_json(&["edit", path], 0)["locked"], json!([path]));
    };
    for (name, prefix) in [("nested", "game/props"), ("unsynced", "game"), ("partial", "game")] {
        let user = User::new(&cluster, "a");
        user.run_json(&["init", prefix], 0);
        if name == "partial" {
            user.run_json(&["sync", "art"], 0);
        }
        check_patterns(&user, name);
    }
    for path in [".deltastorelockable", ".deltastoreignore"] {
        ann.save_file(path, ann.read_text(path) + "ann\n", 0);
        bob.save_file(path, bob.read_text(path) + "bob\n", 3);
    }
    let user = User::new(&cluster, "a");
    user.run_json(&["clone", "game", "."], 3);
    check_patterns(&user, "conflicting");
}
