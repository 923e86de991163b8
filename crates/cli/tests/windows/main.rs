//! What only the Windows client has. `scripts/test-windows` runs these tests under Wine.
#![cfg(unix)]

#[path = "../common/mod.rs"]
mod common;
#[path = "../workspace/holder.rs"]
mod holder;
#[allow(dead_code, unused_imports, reason = "these tests use a part of the module")]
#[path = "../workspace/user.rs"]
mod user;

use std::fs::{self, File};
use std::process::{Command, Stdio};

use holder::FileHolder;
use user::{User, list_fields, start_pair};

const GENERIC_READ: &str = "0x80000000";
const GENERIC_WRITE: &str = "0x40000000";
const SHARE_NOTHING: &str = "0";
const SHARE_READ: &str = "1";
const SHARE_ALL: &str = "7";

fn hold_file(user: &User, path: &str, access: &str, share_mode: &str) -> FileHolder {
    FileHolder::start(Command::new("wine").args(["hold.exe", access, share_mode, path]), user)
}

#[test]
fn swapping_two_files_with_equal_sizes_and_times_is_an_edit_of_both() {
    let (_cluster, ann, _) = start_pair(&[("a", "1"), ("b", "2")]);
    let [a, b, temporary] = ["a", "b", "temporary"].map(|path| ann.root.join(path));
    File::open(&b).unwrap().set_modified(a.metadata().unwrap().modified().unwrap()).unwrap();
    assert_eq!(ann.list_unsaved(), [""; 0]);
    for (source, destination) in [(&a, &temporary), (&b, &a), (&temporary, &b)] {
        fs::rename(source, destination).unwrap();
    }
    assert_eq!(ann.list_unsaved(), ["modified a", "modified b"]);
}

#[test]
fn a_held_new_file_is_named_and_the_others_are_saved() {
    let (_cluster, ann, _) = start_pair(&[]);
    ann.write_file("level", "1");
    let _holder = hold_file(&ann, "UnityLockfile", GENERIC_WRITE, SHARE_NOTHING);
    assert_eq!(ann.list_unsaved(), ["added level", "added UnityLockfile"]);
    assert!(ann.run_text(&["save", "-m", "level"], 3).contains("skipped   UnityLockfile"));
    assert_eq!(ann.list_unsaved(), ["added UnityLockfile"]);
}

#[test]
fn sync_names_the_cause_for_held_files_and_leaves_them_alone() {
    let paths = ["free", "read", "removed", "written"];
    let (_cluster, ann, bob) = start_pair(&paths.map(|path| (path, "1")));
    paths.iter().for_each(|path| ann.write_file(path, "2"));
    ann.run_json(&["rm", "--force", "removed"], 0);
    ann.run_json(&["save", "-m", "second"], 0);
    let holders = [
        hold_file(&bob, "read", GENERIC_READ, SHARE_READ),
        hold_file(&bob, "removed", GENERIC_READ, SHARE_READ),
        hold_file(&bob, "written", GENERIC_WRITE, SHARE_ALL),
    ];
    let report = bob.run_json(&["sync"], 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["read", "removed"]);
    for message in list_fields(&report["failures"], "message") {
        assert!(
            message.contains("another program has it open") && !message.contains('?'),
            "{message}"
        );
    }
    assert_eq!(paths.map(|path| bob.read_text(path)), ["2", "1", "1", "1"]);
    drop(holders);
    bob.run_json(&["sync"], 0);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
}

#[test]
fn wildcards_match_saved_new_and_deleted_files_but_brackets_and_messages_stay_text() {
    let (_cluster, ann, _) = start_pair(&[("art/a1.png", "1"), ("art/a[1].png", "2"), ("z", "3")]);
    ann.run_json(&["rm", r"art\a[1].*"], 0);
    ann.write_file(".deltastoreignore", "ignored.png");
    ["art/B.PNG", "art/c.txt", "art/ignored.png"].iter().for_each(|path| ann.write_file(path, "4"));
    let report = ann.run_json(&["save", r"a?t\*.png", "-m", "*"], 0);
    assert_eq!(list_fields(&report["files"], "path"), ["art/B.PNG", "art/a[1].png"]);
    assert_eq!(ann.get_heads("art/B.PNG")[0]["message"], "*");
    assert!(ann.run_text(&["save", "*.wav", "-m", "none"], 1).contains("matches no file"));
    ann.run_text(&["mv", r"art\*.png", "moved"], 1);
}

#[test]
fn every_clone_exits_after_its_success() {
    let (cluster, _, _) = start_pair(&[("a", "1"), ("art/b", "2")]);
    let clone_repeatedly = || {
        for _ in 0..50 {
            let mut command = User::new(&cluster, "b").create_command(&["clone", "game", "."]);
            let mut child = command.stdout(Stdio::null()).spawn().unwrap();
            common::wait_until("the clone exits", || child.try_wait().unwrap().is_some());
            let status = child.wait().unwrap();
            assert!(status.success(), "the clone ended with {status}");
        }
    };
    std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(clone_repeatedly))));
}
