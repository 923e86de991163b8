//! The commands of one user's ordinary day.

use std::fs;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use deltastore_workspace::commands::get_status;
use deltastore_workspace::{Selection, Workspace};

use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::user::{User, create_content, list_fields, start_pair};

#[test]
fn additions_edits_deletions_and_modes_reach_another_site_as_one_change() {
    let files = [("a", "1"), ("old/b", "2"), ("run.sh", "3"), ("empty", ""), ("kind", "file")];
    let (_cluster, ann, bob) = start_pair(&files);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
    ann.write_file("a", "9");
    fs::remove_dir_all(ann.root.join("old")).unwrap();
    fs::remove_file(ann.root.join("kind")).unwrap();
    ann.write_file("kind/c", "4");
    match crate::common::find_windows_client() {
        Some(_) => ann.write_file("run.sh", "Windows has no executable bit"),
        None => {
            fs::set_permissions(ann.root.join("run.sh"), fs::Permissions::from_mode(0o755)).unwrap()
        }
    }
    let expected =
        ["modified a", "deleted kind", "added kind/c", "deleted old/b", "modified run.sh"];
    assert_eq!(ann.list_unsaved(), expected);
    assert_eq!(ann.run_json(&["save", "-m", "second"], 0)["changes"].as_array().unwrap().len(), 1);
    assert_eq!(list_fields(&bob.run_json(&["sync"], 0)["files"], "path").len(), 5);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
    assert!(!bob.root.join("old").exists());
    assert!(ann.list_unsaved().is_empty() && bob.list_unsaved().is_empty());
    assert!(ann.run_text(&["save", "-m", "nothing"], 0).contains("No unsaved changes"));
    assert!(ann.run_text(&["sync"], 0).contains("Updated 0 files"));
}

#[test]
fn an_edit_that_keeps_the_size_and_the_modification_time_is_found() {
    let (_cluster, ann, _) = start_pair(&[("a", "1")]);
    let modified = fs::metadata(ann.root.join("a")).unwrap().modified().unwrap();
    ann.write_file("a", "2");
    fs::File::open(ann.root.join("a")).unwrap().set_modified(modified).unwrap();
    assert_eq!(ann.list_unsaved(), ["modified a"]);
    ann.write_file("a", "1");
    assert!(ann.list_unsaved().is_empty());
}

#[test]
fn tags_and_times_give_old_trees() {
    let (cluster, ann, bob) = start_pair(&[("a", "1"), ("levels/b", "2")]);
    let old_snapshot = ann.take_snapshot();
    ann.run_json(&["tag", "create", "alpha"], 0);
    let time = ann.get_heads("a")[0]["time"].as_str().unwrap().to_owned();
    ann.run_json(&["rm", "levels"], 0);
    ann.write_file("a", "3");
    ann.write_file("c", "4");
    ann.run_json(&["save", "-m", "second"], 0);
    assert_eq!(list_fields(&bob.run_json(&["tag", "list"], 0)["tags"], "name"), ["alpha"]);
    for target in [["--tag", "alpha"], ["--at", &time]] {
        bob.run_json(&["sync"], 0);
        assert_eq!(bob.take_snapshot(), ann.take_snapshot());
        bob.run_json(&["sync", target[0], target[1]], 0);
        assert_eq!(bob.take_snapshot(), old_snapshot);
    }
    let farm = User::new(&cluster, "b");
    farm.run_json(&["clone", "game/levels", "missing", "--tag", "beta"], 1);
    assert!(!farm.root.join("missing").exists());
    farm.run_json(&["clone", "GAME/Levels/", ".", "--tag", "alpha"], 0);
    assert_eq!(farm.take_snapshot().into_keys().collect::<Vec<_>>(), ["b"]);
}

#[test]
fn paths_limit_save_and_sync_and_the_rest_follows_later() {
    let (_cluster, ann, bob) = start_pair(&[("art/a", "1"), ("maps/b", "1")]);
    ann.write_file("art/a", "2");
    ann.write_file("maps/b", "2");
    let in_art = &mut ann.create_command(&["save", ".", "-m", "art"]);
    assert!(in_art.current_dir(ann.root.join("art")).output().unwrap().status.success());
    assert_eq!(ann.list_unsaved(), ["modified maps/b"]);
    assert!(
        ann.run_text(&["save", "maps", "typo", "-m", "maps"], 1).contains("typo: matches no file")
    );
    assert!(ann.run_text(&["save", "../outside", "-m", "maps"], 1).contains("is outside"));
    ann.run_json(&["save", "-m", "maps"], 0);
    bob.run_json(&["sync", "maps"], 0);
    assert_eq!((bob.read_text("art/a"), bob.read_text("maps/b")), ("1".into(), "2".into()));
    bob.run_json(&["sync"], 0);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
}

#[test]
fn ignore_files_hide_new_files_but_not_tracked_ones() {
    let (_cluster, ann, _) = start_pair(&[("build/tracked", "1")]);
    ann.write_file(".deltastoreignore", "\u{feff}Build/\r\n\r\n*.tmp\r\n");
    ann.write_file("art/.deltastoreignore", "!keep.tmp\n/cache\n");
    for path in ["build/tracked", "build/new", "a.tmp", "art/keep.tmp", "art/cache", "cache"] {
        ann.write_file(path, "2");
    }
    let added = [".deltastoreignore", "art/.deltastoreignore", "art/keep.tmp", "cache"];
    let mut expected = added.map(|path| format!("added {path}")).to_vec();
    expected.insert(3, "modified build/tracked".into());
    assert_eq!(ann.list_unsaved(), expected);
    ann.write_file(".deltastoreignore", b"\xff\xfea\0");
    assert!(ann.run_text(&["save", "-m", "all"], 1).contains(".deltastoreignore"));
}

#[test]
fn renames_copies_restores_and_small_edits_move_few_bytes() {
    let (cluster, ann, bob) = start_pair(&[]);
    let mut content = create_content(1, 6 << 20);
    let first_id = ann.save_file("a", &content, 0);
    bob.run_json(&["sync"], 0);
    let proxy = Proxy::start(&cluster.get_urls("a"), |_| Verdict::Forward);
    let (ann, bob) = (ann.use_proxy(&proxy), bob.use_proxy(&proxy));
    ann.run_json(&["mv", "a", "art/b"], 0);
    content[1000] ^= 1;
    ann.write_file("art/b", &content);
    ann.run_json(&["save", "-m", "rename and edit"], 0);
    bob.run_json(&["sync"], 0);
    assert!(bob.take_snapshot() == ann.take_snapshot());
    ann.run_json(&["cp", "art", "copy"], 0);
    ann.run_json(&["restore", "art/b", "--version", &first_id[..10]], 0);
    ann.run_json(&["save", "-m", "copy and restore"], 0);
    fs::rename(ann.root.join("copy/b"), ann.root.join("c")).unwrap();
    ann.run_json(&["save", "-m", "rename without mv"], 0);
    let byte_count = proxy.take_byte_count();
    assert!(byte_count < 1 << 20, "byte_count={byte_count}");
    bob.run_json(&["sync"], 0);
    assert!(bob.take_snapshot() == ann.take_snapshot());
    assert!(fs::read(bob.root.join("art/b")).unwrap() == create_content(1, 6 << 20));
    assert_eq!(bob.get_log("c").last().unwrap()["id"], *first_id);
}

#[test]
fn no_command_drops_unsaved_work_unless_it_is_told_to() {
    let (cluster, ann, _) = start_pair(&[("a", "1"), ("b", "2")]);
    let id = ann.get_heads("a")[0]["id"].as_str().unwrap().to_owned();
    ann.write_file("a", "unsaved");
    ann.write_file("new", "unsaved");
    let snapshot = ann.take_snapshot();
    let refused: [&[&str]; 7] = [
        &["rm", "b", "a"],
        &["rm", "new"],
        &["mv", "b", "a"],
        &["cp", "b", "NEW"],
        &["restore", "a", "--version", &id],
        &["revert", "new"],
        &["init", "other"],
    ];
    for arguments in refused {
        ann.run_text(arguments, 1);
        assert_eq!(ann.take_snapshot(), snapshot, "{arguments:?}");
    }
    ann.run_json(&["mv", "b", "moved"], 0);
    ann.run_json(&["revert", "."], 0);
    assert_eq!(ann.list_unsaved(), ["added new"]);
    ann.run_json(&["rm", "--force", "new"], 0);
    assert_eq!(ann.take_snapshot(), User::create_clone(&cluster, "b").take_snapshot());
}

#[test]
fn init_adopts_equal_files_and_continues_deleted_ones() {
    let (cluster, ann, _) = start_pair(&[("equal", "1"), ("deleted", "2"), ("other", "3")]);
    ann.run_json(&["rm", "deleted"], 0);
    ann.run_json(&["save", "-m", "delete"], 0);
    let bob = User::new(&cluster, "b");
    bob.write_file("equal", "1");
    bob.write_file("deleted", "again");
    assert!(bob.run_text(&["clone", "game", "."], 1).contains("is not empty"));
    bob.run_json(&["init", "game"], 0);
    assert_eq!(
        list_fields(&bob.run_json(&["save", "-m", "mine"], 0)["files"], "path"),
        ["deleted"]
    );
    assert_eq!(bob.get_heads("deleted").len(), 1);
    bob.write_file("other", "mine");
    assert_eq!(list_fields(&bob.run_json(&["sync"], 3)["unsaved"], "path"), ["other"]);
    assert_eq!(bob.read_text("other"), "mine");
}

#[test]
fn only_reading_commands_work_while_another_runs() {
    let (cluster, ann, _) = start_pair(&[("a", "1\n")]);
    ann.write_file("a", "2\n");
    let (sender, receiver) = std::sync::mpsc::channel();
    let second = ann.clone();
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        if line.starts_with("PUT /v1/files") || line.starts_with("POST /v1/changes") {
            let commands =
                [(&["status"][..], 0), (&["locks"], 0), (&["diff"], 0), (&["rm", "a"], 1)];
            let _ =
                sender.send(commands.map(|(arguments, status)| second.run_text(arguments, status)));
        }
        Verdict::Forward
    });
    ann.use_proxy(&proxy).create_command(&["save", "-m", "edit"]).output().unwrap();
    let [status, _, diff, text] = receiver.try_recv().unwrap();
    assert!(status.starts_with("modified  a\n") && !status.contains("run it again"), "{status}");
    assert!(diff.ends_with("-1\n+2\n"), "{diff}");
    assert!(
        text.contains("Waiting for another command") && text.contains("another command is running")
    );
}

#[test]
fn status_beside_a_sync_lists_only_the_edited_files() {
    let (_cluster, ann, _) = start_pair(&[("synced", "1"), ("removed", "1"), ("edited", "1")]);
    ann.run_json(&["rm", "removed"], 0);
    ann.write_file("added", "2");
    ann.write_file("synced", "2");
    ann.run_json(&["save", "-m", "second"], 0);
    ann.run_json(&["sync", "--change", "1"], 0);
    ann.write_file("edited", "edit");
    let running = Workspace::open(&ann.root).unwrap();
    let mut snapshot = Workspace::open_for_reading(&ann.root).unwrap();
    drop(running);
    ann.run_json(&["sync"], 0);
    let files = get_status(&mut snapshot, &Selection::select_all()).unwrap().files;
    assert_eq!(Vec::from_iter(files.iter().map(|file| &file.path)), ["edited"]);
}

#[test]
fn a_save_runs_while_the_output_of_diff_is_blocked() {
    let (_cluster, ann, _) = start_pair(&[("a", "1")]);
    // The patch exceeds the capacity of a pipe.
    ann.write_file("a", "line\n".repeat(400_000));
    let mut diff = ann.create_command(&["diff"]).stdout(Stdio::piped()).spawn().unwrap();
    diff.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    ann.run_json(&["save", "-m", "edit"], 0);
    assert!(diff.wait_with_output().unwrap().status.success());
}

#[test]
fn rm_of_a_file_that_was_never_saved_advises_no_save() {
    let (_cluster, ann, _) = start_pair(&[("a", "1")]);
    ann.write_file("new", "1");
    assert_eq!(ann.run_text(&["rm", "--force", "new"], 0).trim(), "deleted   new");
    assert!(ann.run_text(&["rm", "a"], 0).contains("deltastore save"));
}

/// Returns a workspace that has deleted `.deltastore/` after `arguments`, and has run `init` and `sync`.
fn rebuild_state_after(arguments: &[&str]) -> (DevCluster, User) {
    let (cluster, ann, _) = start_pair(&[("a", "1"), ("kept", "2")]);
    ann.run_json(arguments, 0);
    fs::remove_dir_all(ann.root.join(".deltastore")).unwrap();
    ann.run_json(&["init", "game"], 0);
    ann.run_json(&["sync"], 0);
    (cluster, ann)
}

/// A known issue: a deleted file looks like one that was never synced.
#[test]
#[should_panic(expected = "the deletion is undone")]
fn a_rebuilt_state_keeps_an_unsaved_deletion() {
    let (_cluster, ann) = rebuild_state_after(&["rm", "a"]);
    assert!(!ann.root.join("a").exists(), "the deletion is undone");
}

/// A known issue, with the same cause.
#[test]
#[should_panic(expected = "the move is a copy")]
fn a_rebuilt_state_keeps_an_unsaved_move() {
    let (_cluster, ann) = rebuild_state_after(&["mv", "a", "b"]);
    assert!(!ann.root.join("a").exists(), "the move is a copy");
}
