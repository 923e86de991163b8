//! Concurrent writers, lost replies, and kills of the client or of a node.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::common::proxy::{Proxy, Verdict};
use crate::common::{DevCluster, wait_until};
use crate::user::{User, create_content, list_fields, start_pair};

const FILE_COUNT: usize = 200;

fn is_commit(line: &str) -> bool {
    line.starts_with("POST /v1/changes") || line.starts_with("PUT /v1/files")
}

fn start_commit_proxy(cluster: &DevCluster, verdict: Verdict) -> Proxy {
    let choose_verdict = move |line: &str| if is_commit(line) { verdict } else { Verdict::Forward };
    Proxy::start(&cluster.get_urls("a"), choose_verdict)
}

fn spawn_command(user: &User, arguments: &[&str]) -> Child {
    user.create_command(arguments).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
}

/// Gives every file a content that starts with the byte `round`.
fn write_round(user: &User, round: u8) {
    for index in 0..FILE_COUNT {
        let content = [vec![round], create_content(index as u64, 2000)].concat();
        user.write_file(&format!("{}/{index}", index % 5), content);
    }
}

/// Returns the rounds of the files of `user`.
fn read_rounds(user: &User) -> BTreeSet<u8> {
    let snapshot = user.take_snapshot();
    assert_eq!(snapshot.len(), FILE_COUNT);
    assert!(snapshot.values().all(|(content, _)| content.len() == 2001));
    snapshot.values().map(|(content, _)| content[0]).collect()
}

fn measure_command(user: &User, arguments: &[&str]) -> Duration {
    let start = Instant::now();
    user.run_json(arguments, 0);
    start.elapsed()
}

#[test]
fn a_file_that_changes_between_hashing_and_upload_fails_the_whole_save() {
    let (cluster, ann, _) = start_pair(&[]);
    for (size, new_size) in [(1000, 1000), (1000, 10), (6 << 20, 6 << 20), (6 << 20, 5 << 20)] {
        ann.write_file("scene", create_content(1, size));
        ann.write_file("texture", "1");
        let writer = ann.clone();
        let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
            if line.starts_with("GET /v1/list") && line.contains("scene") {
                writer.write_file("scene", create_content(2, new_size));
            }
            Verdict::Forward
        });
        assert!(ann.use_proxy(&proxy).run_text(&["save", "-m", "torn"], 1).contains("changed"));
        assert!(ann.get_heads("scene").is_empty() && ann.get_heads("texture").is_empty());
    }
    ann.run_json(&["save", "-m", "stable"], 0);
}

#[test]
fn a_file_that_is_overwritten_during_saves_is_never_stored_torn() {
    const SIZE: usize = 2 << 20;
    let (_cluster, ann, bob) = start_pair(&[]);
    ann.save_file("a", vec![0; SIZE], 0);
    let file = fs::OpenOptions::new().write(true).open(ann.root.join("a")).unwrap();
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for round in (1..=255).cycle().take_while(|_| !is_done.load(Ordering::SeqCst)) {
                file.write_all_at(&vec![round; SIZE], 0).unwrap();
                std::thread::sleep(Duration::from_millis(u64::from(round) % 8 * 4));
            }
        });
        (0..20).for_each(|_| {
            drop(spawn_command(&ann, &["save", "-m", "racing", "--allow-busy"]).wait())
        });
        is_done.store(true, Ordering::SeqCst);
    });
    drop(file);
    ann.run_json(&["save", "-m", "stable"], 0);
    for version in bob.get_log("a") {
        bob.run_json(&["restore", "a", "--version", version["id"].as_str().unwrap()], 0);
        let content = fs::read(bob.root.join("a")).unwrap();
        assert!(content == vec![content[0]; SIZE], "torn version={}", version["id"]);
    }
}

#[test]
fn a_file_that_cannot_be_replaced_keeps_its_parent_and_the_rest_is_synced() {
    let (cluster, ann, bob) = start_pair(&[("a", "1"), ("b", "1"), ("c", "1")]);
    let parent = ann.get_heads("b")[0]["id"].clone();
    ["a", "b", "c", "d"].iter().for_each(|path| ann.write_file(path, "2"));
    ann.run_json(&["save", "-m", "second"], 0);
    let writer = bob.clone();
    let proxy = Proxy::start(&cluster.get_urls("b"), move |line| {
        if line.starts_with("POST /v1/read") {
            ["b", "d"].iter().for_each(|path| writer.write_file(path, "x"));
        }
        Verdict::Forward
    });
    let report = bob.use_proxy(&proxy).run_json(&["sync"], 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["b", "d"]);
    assert_eq!(["a", "b", "c", "d"].map(|path| bob.read_text(path)), ["2", "x", "2", "x"]);
    let id = bob.save_file("b", "x", 3);
    let head = bob.get_heads("b").into_iter().find(|head| head["id"] == *id).unwrap();
    assert_eq!(head["parents"][0], parent);
}

#[test]
fn a_save_with_an_unknown_outcome_gives_the_same_versions_when_run_again() {
    let (cluster, ann, bob) = start_pair(&[("a", "0"), ("b", "0")]);
    for (round, verdict) in [(1, Verdict::DropReply), (2, Verdict::DropRequest)] {
        ["a", "b"].iter().for_each(|path| ann.write_file(path, round.to_string()));
        let proxy = start_commit_proxy(&cluster, verdict);
        for _ in 0..2 {
            ann.use_failing_proxy(&proxy).run_json(&["save", "-m", "retried"], 4);
        }
        assert_eq!(ann.run_json(&["status"], 0)["pending_save"], "retried");
        let report = ann.run_json(&["save", "-m", "retried"], 0);
        for (path, id) in ["a", "b"].into_iter().zip(list_fields(&report["files"], "id")) {
            assert_eq!(bob.get_log(path).len(), round + 1);
            assert_eq!(bob.get_heads(path)[0]["id"], id);
        }
        assert!(ann.list_unsaved().is_empty());
    }
}

#[test]
fn an_edit_after_an_unknown_outcome_makes_no_second_head() {
    let (cluster, ann, bob) = start_pair(&[("a", "0"), ("b", "0")]);
    for (content, verdict) in [("1", Verdict::DropReply), ("2", Verdict::DropRequest)] {
        ["a", "b"].iter().for_each(|path| ann.write_file(path, content));
        let proxy = start_commit_proxy(&cluster, verdict);
        ann.use_failing_proxy(&proxy).run_json(&["save", "-m", "lost"], 4);
        ann.write_file("b", format!("after {content}"));
        ann.run_json(&["save", "-m", "lost"], 0);
        bob.run_json(&["sync"], 0);
        assert_eq!(bob.take_snapshot(), ann.take_snapshot());
        assert_eq!((bob.get_heads("a").len(), bob.get_heads("b").len()), (1, 1));
    }
    assert_eq!((bob.get_log("a").len(), bob.get_log("b").len()), (3, 4));
}

#[test]
fn a_save_that_is_killed_at_any_point_is_atomic_and_can_be_run_again() {
    const ROUND_COUNT: u8 = 12;
    let (_cluster, ann, bob) = start_pair(&[]);
    write_round(&ann, 0);
    let duration = measure_command(&ann, &["save", "-m", "round"]);
    for round in 1..=ROUND_COUNT {
        write_round(&ann, round);
        let mut save = spawn_command(&ann, &["save", "-m", "round"]);
        std::thread::sleep(duration * round.into() / ROUND_COUNT.into());
        save.kill().and_then(|()| save.wait()).unwrap();
        bob.run_json(&["sync"], 0);
        assert_eq!(read_rounds(&bob).len(), 1);
        ann.run_json(&["save", "-m", "round"], 0);
    }
    assert_eq!(bob.get_log("0/0").len(), usize::from(ROUND_COUNT) + 1);
}

#[test]
fn a_save_is_atomic_at_every_site_when_a_node_is_killed() {
    let mut cluster = DevCluster::start(3, 3);
    let [ann, bob, eve] = ["a", "b", "c"].map(|site| User::create_clone(&cluster, site));
    write_round(&ann, 0);
    let duration = measure_command(&ann, &["save", "-m", "round"]);
    let wait_for_round = |user: &User, round: u8| {
        wait_until("the change has replicated", || {
            let is_synced = spawn_command(user, &["sync"]).wait().unwrap().success();
            let rounds = (is_synced && !user.take_snapshot().is_empty()).then(|| read_rounds(user));
            assert!(rounds.as_ref().is_none_or(|rounds| rounds.len() == 1), "{rounds:?}");
            rounds == Some([round].into())
        });
    };
    for (round, node) in (1..).zip(["a1", "b2", "a3", "c1"]) {
        [&bob, &eve].iter().for_each(|user| wait_for_round(user, round - 1));
        write_round(&ann, round);
        let mut save = spawn_command(&ann, &["save", "-m", "round"]);
        std::thread::sleep(duration * round.into() / 5);
        cluster.kill_node(node);
        save.wait().unwrap();
        cluster.restart_node(node);
        wait_until("the save is acknowledged", || {
            let status = spawn_command(&ann, &["save", "-m", "round"]).wait().unwrap();
            assert_ne!(status.code(), Some(3));
            status.success()
        });
    }
    [&bob, &eve].iter().for_each(|user| wait_for_round(user, 4));
    assert_eq!(eve.get_log("0/0").len(), 5);
}

#[test]
fn a_sync_that_is_killed_at_any_point_leaves_no_false_edit() {
    const ROUND_COUNT: u8 = 12;
    let (_cluster, ann, bob) = start_pair(&[]);
    let save_round = |round| {
        write_round(&ann, round);
        ann.run_json(&["save", "-m", "round"], 0);
    };
    save_round(0);
    let duration = measure_command(&bob, &["sync"]);
    for round in 1..=ROUND_COUNT {
        save_round(round);
        let mut sync = spawn_command(&bob, &["sync"]);
        if round % 2 == 0 {
            std::thread::sleep(duration * round.into() / ROUND_COUNT.into());
        } else {
            // Kills it as soon as the first file is replaced.
            let is_replaced = || fs::read(bob.root.join("0/0")).unwrap()[0] == round;
            while !is_replaced() && sync.try_wait().unwrap().is_none() {}
        }
        sync.kill().and_then(|()| sync.wait()).unwrap();
        assert!(read_rounds(&bob).last() <= Some(&round));
        assert_eq!(bob.list_unsaved(), [""; 0]);
    }
    bob.run_json(&["sync"], 0);
    assert!(bob.take_snapshot() == ann.take_snapshot());
}

#[test]
fn a_rename_that_needs_two_changes_is_resumed_after_the_first() {
    let (cluster, ann, _) = start_pair(&[]);
    let directory = vec!["d".repeat(240); 4].join("/");
    for name in (0..16_000).map(|index| index.to_string()) {
        ann.write_file(&format!("old/{directory}/{name}"), &name);
    }
    ann.run_json(&["save", "-m", "add"], 0);
    fs::rename(ann.root.join("old"), ann.root.join("new")).unwrap();
    let has_committed = AtomicBool::new(false);
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        match line.starts_with("POST /v1/changes") && has_committed.swap(true, Ordering::SeqCst) {
            true => Verdict::Refuse(r#"{"error":"unavailable","message":"outage"}"#),
            false => Verdict::Forward,
        }
    });
    ann.use_failing_proxy(&proxy).run_json(&["save", "-m", "rename"], 4);
    // With another message, the pending change is discarded and planned again.
    ann.run_json(&["save", "-m", "resume"], 0);
    assert!(ann.list_unsaved().is_empty());
    let [first, last] = ["0", "9999"].map(|name| {
        let [old, new] =
            ["old", "new"].map(|top| ann.get_heads(&format!("{top}/{directory}/{name}")));
        assert_eq!(old[0]["file_id"], new[0]["file_id"], "name={name}");
        new[0]["change"].clone()
    });
    assert_ne!(first, last);
}
