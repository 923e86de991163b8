//! Commands on files that are still being written, that cannot be locked, that are outdated, or whose parents are purged.

use std::fs::File;
use std::io::Write;

use crate::common::proxy::{Proxy, Verdict};
use crate::common::{DevCluster, find_windows_client};
use crate::locks::list_locks;
use crate::user::{User, start_pair};

/// Returns `user` behind a proxy that gives each request for locks the `verdict`.
fn fail_lock_requests(cluster: &DevCluster, user: &User, verdict: Verdict) -> User {
    let judge = move |line: &str| {
        if line.starts_with("POST /v1/locks") { verdict } else { Verdict::Forward }
    };
    user.use_failing_proxy(&Proxy::start(&cluster.get_urls("a"), judge))
}

#[test]
fn save_stores_no_file_whose_write_is_paused() {
    // Wine does not see the descriptors of Linux processes.
    if find_windows_client().is_some() {
        return;
    }
    let (_cluster, ann, bob) = start_pair(&[("a", "1")]);
    let mut writers = ["a", "new"].map(|path| File::create(ann.root.join(path)).unwrap());
    writers.iter_mut().for_each(|writer| writer.write_all(b"first half").unwrap());
    assert!(ann.run_text(&["save", "-m", "partial"], 1).contains("open for writing"));
    let [mut writer, _new_writer] = writers;
    writer.write_all(b", second half").unwrap();
    drop(writer);
    assert!(ann.run_text(&["save", "-m", "whole"], 3).contains("skipped   new"));
    ann.run_json(&["save", "-m", "busy", "--allow-busy"], 0);
    bob.run_json(&["sync"], 0);
    assert_eq!(bob.get_log("a").len(), 2);
    assert_eq!(
        ["a", "new"].map(|path| bob.read_text(path)),
        ["first half, second half", "first half"]
    );
}

#[test]
fn a_lockable_file_is_changed_without_a_lock_only_on_request() {
    let (cluster, ann, _) =
        start_pair(&[(".deltastorelockable", "*.map"), ("a.map", "1"), ("b", "1")]);
    let offline = fail_lock_requests(&cluster, &ann, Verdict::DropRequest);
    assert!(offline.run_text(&["mv", "a.map", "c.map"], 1).contains("--no-lock"));
    assert_eq!(ann.list_unsaved(), [""; 0]);
    offline.run_json(&["rm", "b"], 0);
    offline.run_json(&["rm", "a.map", "--no-lock"], 0);
    assert_eq!(ann.list_unsaved(), ["deleted a.map", "deleted b"]);
}

#[test]
fn unlock_ends_the_lock_of_a_new_file_whether_or_not_its_request_arrived() {
    let (cluster, ann, _) = start_pair(&[]);
    for verdict in [Verdict::DropRequest, Verdict::DropReply] {
        fail_lock_requests(&cluster, &ann, verdict).run_json(&["lock", "new"], 4);
        assert_eq!(ann.run_json(&["unlock", "new"], 0)["sync"]["locks"]["released"][0], "new");
        assert!(list_locks(&ann).is_empty());
        assert!(ann.run_text(&["unlock", "new"], 1).contains("matches no file"));
    }
}

#[test]
fn diff_and_revert_work_with_a_purged_parent() {
    let (_cluster, ann, bob) = start_pair(&[]);
    let ids = ["current", "outdated"].map(|path| (path, ann.save_file(path, path, 0)));
    bob.run_json(&["sync"], 0);
    ann.save_file("outdated", "clean", 0);
    for (path, id) in &ids {
        ann.run_json(&["purge", &format!("game/{path}"), "--version", id, "--yes"], 0);
        bob.write_file(path, "edit");
    }
    assert_eq!(bob.run_json(&["diff"], 0)["files"].as_array().unwrap().len(), 2);
    assert!(bob.run_text(&["revert", "."], 0).contains("is purged"));
    assert_eq!(Vec::from_iter(bob.take_snapshot().into_keys()), ["outdated"]);
    assert_eq!((bob.read_text("outdated"), bob.list_unsaved()), ("clean".into(), Vec::new()));
}

#[test]
fn restore_refuses_a_file_whose_newer_version_would_survive() {
    let (_cluster, ann, bob) = start_pair(&[("level/map", "good"), ("level/script", "good")]);
    let expected_snapshot = bob.take_snapshot();
    for path in ["level/script", "level/added"] {
        ann.run_json(&["sync"], 0);
        ann.save_file("level/map", path, 0);
        bob.run_json(&["sync"], 0);
        ann.save_file(path, "bad", 0);
        let arguments = ["restore", "level", "--change", "1"];
        assert!(bob.run_text(&arguments, 1).contains(&format!("{path:?} is outdated")));
        assert!(bob.list_unsaved().is_empty());
        for arguments in [&["sync"][..], &arguments, &["save", "-m", "restore"], &["sync"]] {
            bob.run_json(arguments, 0);
        }
        assert_eq!(bob.take_snapshot(), expected_snapshot);
    }
}

#[test]
fn undo_refuses_a_change_whose_version_is_not_merged() {
    let (_cluster, ann, bob) = start_pair(&[("a", "1\n2\n3\n"), ("b", "good")]);
    ann.write_file("b", "bad");
    ann.write_file("a", "bad\n2\n3\n");
    ann.run_json(&["save", "-m", "edit"], 0);
    bob.save_file("a", "1\n2\nbob\n", 3);
    bob.run_json(&["sync"], 3);
    assert!(bob.run_text(&["undo", "2"], 1).contains("has a conflict"));
    assert!(bob.list_unsaved().is_empty());
    bob.run_json(&["resolve", "a"], 0);
    bob.run_json(&["undo", "2"], 0);
    assert_eq!([bob.read_text("a"), bob.read_text("b")], ["1\n2\nbob\n", "good"]);
}

#[test]
fn restore_names_a_purged_head_and_restores_the_other_files() {
    let (cluster, ann, bob) = start_pair(&[("level", "good")]);
    let bob = bob.use_site(&cluster, "a");
    ann.save_file("level", "bad", 0);
    ann.save_file("secret", "password", 0);
    ann.run_json(&["purge", "game/secret", "--yes"], 0);
    bob.run_json(&["sync"], 1);
    let report = bob.run_json(&["restore", ".", "--change", "1"], 1);
    assert_eq!(report["failures"][0]["path"], "secret");
    assert_eq!(bob.read_text("level"), "good");
}

#[test]
fn a_rebuilt_state_recovers_its_locks_after_a_failed_lock_request() {
    let (cluster, ann, _) = start_pair(&[("held", "1"), ("other", "1")]);
    ann.run_json(&["lock", "held"], 0);
    std::fs::remove_dir_all(ann.root.join(".deltastore")).unwrap();
    ann.run_json(&["init", "game"], 0);
    let proxy = Proxy::start(&cluster.get_urls("a"), |line| match line.contains("/v1/locks") {
        true => Verdict::DropRequest,
        false => Verdict::Forward,
    });
    ann.use_failing_proxy(&proxy).run_json(&["lock", "other"], 4);
    ann.run_json(&["sync"], 0);
    ann.save_file("held", "2", 0);
}
