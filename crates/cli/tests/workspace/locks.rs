//! Locks and lockable files.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::user::{User, list_fields, start_pair};

fn start_artists() -> (DevCluster, User, User) {
    start_pair(&[
        (".deltastorelockable", "*.map\r\n"),
        ("art/a.map", "1"),
        ("art/b.map", "1"),
        ("notes", "1"),
    ])
}

fn is_read_only(user: &User, path: &str) -> bool {
    fs::metadata(user.root.join(path)).unwrap().permissions().readonly()
}

pub fn list_locks(user: &User) -> Vec<String> {
    list_fields(&user.run_json(&["locks"], 0)["locks"], "path")
        .into_iter()
        .map(Into::into)
        .collect()
}

#[test]
fn edit_locks_and_updates_a_lockable_file_and_save_releases_it() {
    let (_cluster, ann, bob) = start_artists();
    assert!(
        is_read_only(&ann, "art/a.map")
            && is_read_only(&bob, "art/a.map")
            && !is_read_only(&bob, "notes")
    );
    ann.run_json(&["edit", "art/a.map"], 0);
    assert!(!is_read_only(&ann, "art/a.map"));
    assert!(bob.run_text(&["edit", "art"], 3).contains("a.map\" is locked by admin in"));
    assert_eq!(list_locks(&bob), ["game/art/a.map"]);
    assert!(is_read_only(&bob, "art/b.map"));
    ann.write_file("art/a.map", "2");
    ann.run_json(&["save", "-m", "first half", "--keep-open"], 0);
    bob.run_json(&["lock", "art/a.map"], 3);
    ann.save_file("art/a.map", "3", 0);
    assert!(is_read_only(&ann, "art/a.map"));
    assert!(bob.run_text(&["edit", "art"], 3).contains("reload    art/a.map\n"));
    assert_eq!((bob.read_text("art/a.map"), list_locks(&bob).len()), ("3".into(), 2));
    bob.run_json(&["edit", "art"], 0);
    bob.write_file("art/a.map", "4");
    assert!(bob.run_text(&["unlock", "art"], 1).contains("has unsaved changes"));
    bob.run_json(&["edit", "--close", "art"], 0);
    assert_eq!(bob.run_json(&["status"], 0)["locked"], serde_json::json!(["art/a.map"]));
    bob.run_json(&["revert", "art"], 0);
    assert!(list_locks(&bob).is_empty() && bob.list_unsaved().is_empty());
    assert!(is_read_only(&bob, "art/a.map") && is_read_only(&bob, "art/b.map"));
}

#[test]
fn nodes_refuse_put_and_branch_over_the_lock_of_another_user() {
    let (cluster, ann, _) = start_artists();
    let ada = ann.use_token(&ann.create_token(&["--write=game/"]));
    ann.run_json(&["lock", "notes", "release/b.map"], 0);
    let put = ["put", "notes", "game/notes", "--new-root"];
    assert_eq!(list_fields(&ada.run_json(&put, 3)["locks"], "path"), ["game/notes"]);
    ada.run_json(&["branch", "create", "game/art", "game/release"], 3);
    assert_eq!(ada.run_json(&["ls", "game/release/"], 0)["files"], serde_json::json!([]));

    let unknown = r#"{"error": "outcome_unknown", "message": "timeout"}"#;
    for verdict in [Verdict::DropRequest, Verdict::Refuse(unknown)] {
        let is_first = AtomicBool::new(true);
        let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
            let fails = line.starts_with("PUT") && is_first.swap(false, Ordering::SeqCst);
            if fails { verdict } else { Verdict::Forward }
        });
        ada.use_proxy(&proxy).run_json(&put, 3);
        assert_eq!(ann.get_log("notes").len(), 1);
    }
    ada.run_json(&[&put[..], &["--force"]].concat(), 0);
    ann.run_json(&put, 0);
    ada.write_file("release/b.map", "1");
    ada.run_json(&["save", "release", "-m", "forced", "--force"], 0);
    assert_eq!(ann.get_log("notes").len(), 3);
}

#[test]
fn a_lock_after_a_lost_reply_refuses_the_retry_and_reports_that_the_save_may_be_stored() {
    let (cluster, ann, _) = start_artists();
    let ada = User::create_clone(&cluster, "a").use_token(&ann.create_token(&["--write=game/"]));
    ada.write_file("notes", "ada");
    ann.run_json(&["lock", "notes"], 0);
    for arguments in [&["put", "notes", "game/notes", "--new-root"][..], &["save", "-m", "edit"]] {
        let is_first = AtomicBool::new(true);
        let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
            let is_save = line.starts_with("PUT") || line.starts_with("POST /v1/changes");
            let fails = is_save && is_first.swap(false, Ordering::SeqCst);
            if fails { Verdict::DropReply } else { Verdict::Forward }
        });
        for user in [&ada.use_proxy(&proxy), &ada] {
            let text = user.run_text(arguments, 3);
            assert!(
                text.contains("locked by admin") && text.contains("may still be stored"),
                "{text}"
            );
        }
    }
    assert_eq!(ann.get_log("notes").len(), 1);
    ada.run_json(&["save", "-m", "edit", "--force"], 0);
}

#[test]
fn a_repeated_command_is_not_forced_and_keeps_its_key() {
    let (cluster, ann, _) = start_artists();
    let ada = User::create_clone(&cluster, "a").use_token(&ann.create_token(&["--write=game/"]));
    let reader = ada.use_token(&ann.create_token(&["--read=game/"]));
    ada.write_file("notes", "ada");
    ann.run_json(&["lock", "notes"], 0);
    for arguments in [&["save", "-m", "edit"][..], &["put", "notes", "game/notes", "--new-root"]] {
        let (sender, receiver) = std::sync::mpsc::channel();
        let start_proxy = |verdict| {
            let sender = sender.clone();
            let hook =
                move |line: &str| if line.starts_with("PUT") { verdict } else { Verdict::Forward };
            Proxy::start_with_filter(&cluster.get_urls("a"), hook, move |_, chunk| {
                let text = String::from_utf8_lossy(chunk);
                let key = text.lines().find(|line| line.starts_with("idempotency-key"));
                key.filter(|_| text.starts_with("PUT"))
                    .is_none_or(|key| sender.send(key.to_owned()).is_ok())
            })
        };
        ada.use_failing_proxy(&start_proxy(Verdict::DropReply)).run_text(arguments, 4);
        let proxy = start_proxy(Verdict::Forward);
        reader.use_proxy(&proxy).run_text(arguments, 4);
        let refusal = ada.use_proxy(&proxy).run_json(arguments, 3);
        assert_eq!(list_fields(&refusal["locks"], "path"), ["game/notes"]);
        assert!(refusal["message"].as_str().unwrap().contains("may still be stored"), "{refusal}");
        ada.use_proxy(&proxy).run_json(&[arguments, &["--force"]].concat(), 0);
        assert_eq!(std::collections::BTreeSet::from_iter(receiver.try_iter()).len(), 1);
    }
}

#[test]
fn a_save_over_a_lock_needs_force() {
    let (_cluster, ann, bob) = start_artists();
    ann.run_json(&["lock", "notes", "planned"], 0);
    for path in ["notes", "planned"] {
        bob.write_file(path, "bob");
    }
    let refusal = bob.run_json(&["save", "-m", "refused"], 3);
    assert_eq!(list_fields(&refusal["locks"], "path"), ["game/notes", "game/planned"]);
    assert_eq!(bob.get_log("notes").len(), 1);
    bob.run_json(&["save", "-m", "forced", "--force"], 0);
    assert_eq!(list_locks(&ann).len(), 2);
    ann.run_json(&["unlock", "."], 0);
    assert!(list_locks(&ann).is_empty());
}

#[test]
fn a_file_that_cannot_be_brought_up_to_date_is_not_locked() {
    let (_cluster, ann, bob) = start_artists();
    ann.save_file("notes", "ann", 0);
    bob.write_file("notes", "bob");
    assert_eq!(bob.run_json(&["lock", "notes", "art"], 3)["outdated"][0], "notes");
    assert_eq!((list_locks(&bob), bob.read_text("notes")), (vec![], "bob".into()));
}

#[test]
fn only_an_admin_breaks_a_lock_and_its_holder_is_told() {
    let (_cluster, admin, bob) = start_artists();
    let ada = bob.use_token(&admin.create_token(&["--write=game/art", "--read=game"]));
    assert_eq!(ada.run_json(&["lock", "notes"], 1)["error"], "forbidden");
    admin.run_json(&["lock", "art/b.map"], 0);
    ada.run_json(&["unlock", "art/b.map"], 3);
    assert_eq!(ada.run_json(&["unlock", "art/b.map", "--force"], 1)["error"], "forbidden");
    ada.run_json(&["lock", "art/a.map"], 0);
    admin.run_json(&["unlock", "art", "--force"], 0);
    assert!(ada.run_text(&["sync"], 0).contains("admin broke your lock on art/a.map"));
    assert!(!ada.run_text(&["sync"], 0).contains("broke") && is_read_only(&ada, "art/a.map"));
    admin.run_json(&["lock", "art/a.map", "notes"], 0);
    let restricted = bob.use_token(&admin.create_token(&["--read=game/art", "--read=game/other"]));
    assert_eq!(list_locks(&restricted), ["game/art/a.map"]);
}

#[test]
fn pattern_files_above_the_rights_of_a_token_apply() {
    let (cluster, ann, _) = start_artists();
    ann.save_file(".deltastoreignore", "*.tmp\n", 0);
    let token = ann.create_token(&["--write=game/art"]);
    for (command, prefix, directory) in
        [("clone", "game/art", ""), ("clone", "game", "art/"), ("init", "game/art/new", "")]
    {
        let vendor = User::new(&cluster, "a").use_token(&token);
        let locate = |name: &str| format!("{directory}{name}");
        if command == "clone" {
            vendor.run_json(&["clone", prefix, "."], 0);
        } else {
            vendor.run_json(&["init", prefix], 0);
            vendor.save_file("a.map", "1", 0);
        }
        vendor.write_file(&locate("cache.tmp"), "1");
        assert!(vendor.list_unsaved().is_empty(), "{prefix}");
        vendor.run_json(&["edit", &locate("a.map")], 0);
        ann.run_json(&["sync"], 0);
        let path = format!("{prefix}/{}", locate("a.map"));
        ann.run_json(&["edit", path.strip_prefix("game/").unwrap()], 3);
        vendor.run_json(&["revert", &locate("a.map")], 0);
    }
}

#[test]
fn exact_sync_of_a_restricted_token_keeps_what_the_tree_of_its_target_ignores() {
    let (cluster, ann, _) = start_pair(&[(".deltastoreignore", "*.tmp\n"), ("art/a", "1")]);
    ann.run_json(&["tag", "create", "game/1"], 0);
    ann.save_file(".deltastoreignore", "*.log\n", 0);
    let token = ann.create_token(&["--read=game/art"]);
    for target in [["--change", "1"], ["--tag", "game/1"]] {
        let vendor = User::new(&cluster, "a").use_token(&token);
        vendor.run_json(&["clone", "game/art", "."], 0);
        vendor.write_file("cache.tmp", "1");
        vendor.run_json(&[&["sync", "--exact"], &target[..]].concat(), 0);
        assert_eq!(vendor.read_text("cache.tmp"), "1");
    }
}

#[test]
fn others_see_an_open_file_that_is_not_lockable() {
    let (_cluster, ann, bob) = start_artists();
    ann.run_json(&["edit", "notes", "art/a.map"], 0);
    assert!(bob.run_text(&["edit", "notes"], 0).contains("notes  open by admin"));
    let others = &bob.run_json(&["status", "--remote"], 0)["locks"]["others"];
    assert_eq!(list_fields(others, "path"), ["art/a.map", "notes"]);
    bob.save_file("notes", "bob", 0);
    ann.run_json(&["edit", "--close", "."], 0);
    assert!(list_locks(&ann).is_empty());
}

#[test]
fn a_lost_reply_neither_refuses_the_winner_nor_ends_a_later_lock() {
    let (cluster, ann, bob) = start_artists();
    let drop_reply = |line: &str| {
        if line.starts_with("POST /v1/locks") { Verdict::DropReply } else { Verdict::Forward }
    };
    let unlucky = ann.use_failing_proxy(&Proxy::start(&cluster.get_urls("a"), drop_reply));
    unlucky.run_json(&["lock", "notes"], 4);
    bob.run_json(&["lock", "notes"], 3);
    ann.run_json(&["lock", "notes"], 0);
    ann.write_file("notes", "ann");
    ann.run_json(&["save", "-m", "edit", "--keep-open"], 0);
    assert!(unlucky.run_text(&["save", "notes", "-m", "edit"], 0).contains("tries again"));
    assert_eq!(bob.run_json(&["lock", "notes"], 3)["locked"][0], "notes");
    assert_eq!(ann.run_json(&["sync"], 0)["locks"]["released"][0], "notes");
    ann.run_json(&["lock", "notes"], 3);
    // A rebuilt state still releases the lock.
    fs::remove_dir_all(bob.root.join(".deltastore")).unwrap();
    bob.run_json(&["init", "game"], 0);
    bob.run_json(&["sync"], 0);
    bob.save_file("notes", "bob", 0);
    ann.run_json(&["lock", "notes", "--accept-update"], 0);
}

#[test]
fn a_save_releases_its_locks_without_another_request() {
    let (cluster, ann, bob) = start_artists();
    // The delay lets the listing beside the save see the locks, as a WAN does.
    let drop_release = |line: &str| {
        if line.starts_with("POST /v1/changes") {
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        if line.starts_with("POST /v1/locks") { Verdict::DropReply } else { Verdict::Forward }
    };
    let proxied = ann.use_failing_proxy(&Proxy::start(&cluster.get_urls("a"), drop_release));
    ann.run_json(&["edit", "notes", "art/a.map"], 0);
    ann.write_file("notes", "ann");
    ann.write_file("art/a.map", "ann");
    let locks = &proxied.run_json(&["save", "-m", "edit"], 0)["locks"];
    assert_eq!(locks["released"], serde_json::json!(["art/a.map"]));
    assert_eq!(locks["warnings"], serde_json::json!([]));
    assert!(list_locks(&ann).is_empty());
    assert_eq!(bob.run_json(&["edit", "art/a.map"], 3)["locked"][0], "art/a.map");
}

#[test]
fn patterns_apply_from_above_the_workspace_and_follow_their_changes() {
    let (cluster, ann, bob) = start_artists();
    let [below, included] = ["a"; 2].map(|site| User::new(&cluster, site));
    below.run_json(&["clone", "game/art", "."], 0);
    included.run_json(&["clone", "game", ".", "--include", "art"], 0);
    for (patterns, expected) in [("art/", true), ("*.psd", false), ("*.MAP", true)] {
        ann.save_file(".deltastorelockable", patterns, 0);
        for (user, path) in
            [(&ann, "art/a.map"), (&bob, "art/a.map"), (&below, "a.map"), (&included, "art/a.map")]
        {
            user.run_json(&["sync"], 0);
            assert_eq!(is_read_only(user, path), expected, "{patterns} {path}");
        }
    }
    ann.write_file(".deltastorelockable", b"\xff\xfe*\0");
    assert!(ann.run_text(&["save", "-m", "invalid"], 1).contains("UTF-16"));
}

#[cfg(target_os = "linux")]
#[test]
fn a_lagging_site_gets_the_last_holders_version_and_an_isolated_one_says_so() {
    let faults = crate::faults::FaultyCluster::start();
    let at_c = User::create_clone(&faults.cluster, "c");
    at_c.write_file(".deltastorelockable", "level");
    at_c.write_file("level", "0");
    at_c.run_json(&["save", "-m", "first"], 0);
    let at_a = User::create_clone(&faults.cluster, "a");
    for round in ["1", "2", "3"] {
        at_a.run_json(&["lock", "level"], 0);
        faults.cut_site("c", true);
        at_a.save_file("level", round, 0);
        // Site c may have led the log, so that the release has to wait for a takeover.
        at_a.run_json(&["unlock", "level"], 0);
        assert_eq!(at_c.run_json(&["edit", "level", "--accept-update"], 0)["updated"][0], "level");
        assert_eq!(at_c.read_text("level"), round);
        at_c.run_json(&["unlock", "level"], 0);
    }
    faults.run_without_site_c(|| {});
    let edit_level = || at_c.create_command(&["edit", "level"]).output().unwrap().stderr;
    let message = String::from_utf8(edit_level()).unwrap();
    assert!(message.contains("majority of sites") && message.contains("--no-lock"), "{message}");
    assert!(is_read_only(&at_c, "level"));
    at_c.run_json(&["edit", "level", "--no-lock"], 0);
    assert!(!is_read_only(&at_c, "level"));
}

#[test]
fn the_token_of_another_user_releases_no_lock() {
    let (_cluster, ann, _) = start_artists();
    let other = ann.use_token(&ann.create_token(&["--write=game/"]));
    ann.run_json(&["edit", "art/a.map"], 0);
    for (command, status) in [
        (&["unlock"][..], 3),
        (&["edit", "--close"], 0),
        (&["revert"], 0),
        (&["save", "-m", "none"], 0),
    ] {
        let text = other.run_text(&[command, &["art/a.map"]].concat(), status);
        assert!(text.contains("stays locked by admin") && !text.contains("unlocked"), "{text}");
        assert_eq!(ann.run_json(&["status"], 0)["locked"][0], "art/a.map");
        assert!(list_locks(&ann).len() == 1 && !is_read_only(&ann, "art/a.map"));
    }
    assert!(ann.run_text(&["unlock", "art"], 0).contains("unlocked"));
    assert!(list_locks(&ann).is_empty());
}

#[test]
fn a_lock_request_has_its_true_outcome_after_one_failed_attempt() {
    let (cluster, ann, bob) = start_artists();
    let minority = Verdict::Refuse(r#"{"error": "insufficient_sites", "message": "cut"}"#);
    for (user, verdict, expected_status) in [(ann, minority, 0), (bob, Verdict::DropReply, 3)] {
        let is_first = AtomicBool::new(true);
        let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
            let fails =
                line.starts_with("POST /v1/locks") && is_first.swap(false, Ordering::SeqCst);
            if fails { verdict } else { Verdict::Forward }
        });
        user.use_proxy(&proxy).run_json(&["lock", "notes"], expected_status);
    }
}

#[test]
fn an_admin_breaks_a_lock_outside_a_workspace() {
    let (cluster, ann, _) = start_artists();
    let (ada, admin) =
        (ann.use_token(&ann.create_token(&["--write=game/"])), User::new(&cluster, "b"));
    ada.run_json(&["lock", "art/a.map", "art/a.map2"], 0);
    admin.run_json(&["unlock", "game/art/a.map"], 2);
    admin.run_json(&["unlock", "game/typo", "--force"], 1);
    assert_eq!(list_locks(&ann).len(), 2);
    crate::common::wait_until("site b lists the locks", || list_locks(&admin).len() == 2);
    admin.run_json(&["unlock", "game/art/a.map", "--force"], 0);
    assert_eq!(list_locks(&admin), ["game/art/a.map2"]);
}

#[test]
fn a_save_lists_the_locks_of_its_files_in_one_round_trip() {
    const FILE_COUNT: usize = 16;
    const LISTING_TIMEOUT: Duration = Duration::from_secs(20);
    let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("file{index:02}")));
    let (cluster, ann, _) = start_pair(&Vec::from_iter(paths.iter().map(|path| (&**path, "1"))));
    ann.run_json(&Vec::from_iter(["lock"].into_iter().chain(paths.iter().map(|p| &**p))), 0);
    paths.iter().for_each(|path| ann.write_file(path, "2"));

    // No listing and no commit is answered before the listings of all files have arrived.
    let has_timed_out = Arc::new(AtomicBool::new(false));
    let (flag, listing_count, change) = (has_timed_out.clone(), Mutex::new(0), Condvar::new());
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        let is_listing = line.starts_with("GET /v1/locks") && line.contains("file");
        if is_listing || line.starts_with("POST /v1/changes") {
            let mut count = listing_count.lock().unwrap();
            *count += usize::from(is_listing);
            change.notify_all();
            let result = change.wait_timeout_while(count, LISTING_TIMEOUT, |n| *n < FILE_COUNT);
            flag.fetch_or(result.unwrap().1.timed_out(), Ordering::SeqCst);
        }
        Verdict::Forward
    });
    ann.use_proxy(&proxy).run_json(&["save", "-m", "edit"], 0);
    assert!(!has_timed_out.load(Ordering::SeqCst), "a listing waited for the reply to another");
    assert!(list_locks(&ann).is_empty());
}
