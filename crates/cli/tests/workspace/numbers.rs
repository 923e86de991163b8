//! Workspaces and change numbers.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use serde_json::Value;

use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::faults::FaultyCluster;
use crate::user::{User, list_fields, start_pair};

fn get_number(report: &Value) -> (u64, bool) {
    (report["number"].as_u64().unwrap(), report["has_later_changes"].as_bool().unwrap())
}

fn wait_for_numbers(user: &User) {
    user.run_json(&["changes"], 0);
}

#[test]
fn a_number_an_id_and_a_time_give_the_tree_of_a_change() {
    let (cluster, ann, bob) = start_pair(&[("a", "1"), ("old/b", "1")]);
    let first = ann.take_snapshot();
    ann.run_json(&["mv", "old", "new"], 0);
    ann.write_file("a", "2");
    let report = ann.run_json(&["save", "-m", "second"], 0);
    let (second, time) = (ann.take_snapshot(), jiff::Timestamp::now().to_string());
    wait_for_numbers(&ann);
    assert_eq!(get_number(&ann.run_json(&["sync"], 0)), (2, false));
    ann.write_file("a", "3");
    assert_eq!(get_number(&ann.run_json(&["save", "-m", "third"], 0)), (2, true));
    let id = &report["changes"][0].as_str().unwrap()[..12];
    let targets = [
        (["--change", id], &second, 2),
        (["--change", "1"], &first, 1),
        (["--at", &time], &second, 2),
    ];
    for ([option, value], expected, number) in targets {
        let farm = User::new(&cluster, "a");
        farm.run_json(&["clone", "game", ".", option, value], 0);
        bob.run_json(&["sync", option, value], 0);
        assert_eq!([&farm.take_snapshot(), &bob.take_snapshot()], [expected; 2]);
        assert_eq!(get_number(&bob.run_json(&["status"], 0)), (number, false));
    }
    bob.run_json(&["sync", "--change", "4"], 1);
    bob.write_file("a", "fix");
    assert!(bob.run_text(&["save", "-m", "fix"], 1).contains("DESTINATION --change 2`"));
}

#[test]
fn a_sync_between_numbers_transfers_only_their_difference() {
    let (cluster, ann, bob) = start_pair(&[]);
    (0..1000).for_each(|index| ann.write_file(&index.to_string(), "1"));
    ann.run_json(&["save", "-m", "first"], 0);
    ann.save_file("7", "2", 0);
    wait_for_numbers(&bob);
    bob.run_json(&["sync"], 0);
    bob.save_file("8", "2", 0);
    let proxy = Proxy::start(&cluster.get_urls("b"), |_| Verdict::Forward);
    for (number, expected) in [("1", &["7", "8"][..]), ("2", &["7"]), ("3", &["8"])] {
        let report = bob.use_proxy(&proxy).run_json(&["sync", "--change", number], 0);
        assert_eq!(list_fields(&report["files"], "path"), expected);
        let byte_count = proxy.take_byte_count();
        assert!(byte_count < 20_000, "number={number} byte_count={byte_count}");
    }
}

#[test]
fn a_save_names_the_previous_save_of_its_workspace_in_every_attempt() {
    let (cluster, ann, _) = start_pair(&[]);
    ann.write_file("texture", "1");
    let report = ann.run_json(&["save", "-m", "texture"], 0);
    let traffic = Arc::new(Mutex::new(String::new()));
    let recorded = traffic.clone();
    let proxy = Proxy::start_with_filter(
        &cluster.get_urls("a"),
        |line| {
            if line.starts_with("PUT /v1/files") { Verdict::DropReply } else { Verdict::Forward }
        },
        move |_, chunk| {
            recorded.lock().unwrap().push_str(&String::from_utf8_lossy(chunk));
            true
        },
    );
    ann.write_file("material", "2");
    ann.use_failing_proxy(&proxy).run_json(&["save", "-m", "material"], 4);
    let header = format!("deltastore-predecessors: {}\r\n", report["changes"][0].as_str().unwrap());
    let traffic = traffic.lock().unwrap();
    assert_eq!(traffic.matches(&header).count(), traffic.matches("PUT /v1/files").count());
}

#[test]
fn a_directory_is_restored_for_the_next_save() {
    let (_cluster, ann, bob) =
        start_pair(&[("art/deleted", "1"), ("art/edited", "1"), ("other", "1")]);
    ann.run_json(&["rm", "art/deleted"], 0);
    ["art/edited", "art/new", "other"].iter().for_each(|path| ann.write_file(path, "2"));
    ann.run_json(&["save", "-m", "second"], 0);
    bob.write_file("other", "2");
    let expected = bob.take_snapshot();
    bob.run_json(&["sync"], 0);
    bob.write_file("art/new", "unsaved");
    assert!(bob.run_text(&["restore", "art", "--change", "1"], 1).contains("has unsaved changes"));
    assert_eq!(bob.list_unsaved(), ["modified art/new"]);
    bob.run_json(&["restore", "art", "--change", "1", "--force"], 0);
    bob.run_json(&["save", "-m", "restore"], 0);
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.take_snapshot(), expected);
}

#[test]
fn sync_clone_and_save_send_no_request_that_waits_for_numbers() {
    let (cluster, ann, _) = start_pair(&[("a", "1")]);
    let waiting_requests = Arc::new(Mutex::new(Vec::new()));
    let recorded = waiting_requests.clone();
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        let lacks_parameter = |target, name| line.contains(target) && !line.contains(name);
        if lacks_parameter("/v1/position?", "change=")
            || lacks_parameter("GET /v1/changes?", "before=")
        {
            recorded.lock().unwrap().push(line.to_owned());
        }
        Verdict::Forward
    });
    ann.use_proxy(&proxy).save_file("a", "2", 0);
    ann.use_proxy(&proxy).run_json(&["sync"], 0);
    User::new(&cluster, "a").use_proxy(&proxy).run_json(&["clone", "game", "."], 0);
    assert_eq!(*waiting_requests.lock().unwrap(), [""; 0]);
}

#[test]
fn a_site_without_a_majority_gives_a_sync_the_last_number_that_it_has() {
    let faults = FaultyCluster::start();
    let ann = User::create_clone(&faults.cluster, "a");
    ann.save_file("a", "1", 0);
    wait_for_numbers(&ann);
    ann.run_json(&["sync"], 0);
    ann.save_file("b", "1", 0);
    wait_for_numbers(&ann);
    faults.run_without_site_c(|| {});
    // Another scope lists every head, also the one that precedes the workspace's number.
    assert_eq!(get_number(&ann.run_json(&["sync", "--include=a", "--include=b"], 0)), (2, false));
    let report = User::new(&faults.cluster, "a").run_json(&["clone", "game", "."], 0);
    assert_eq!(get_number(&report), (2, false));
}

#[test]
fn a_sync_whose_poll_has_no_number_does_not_show_that_of_an_earlier_tree() {
    let (cluster, ann, _) = start_pair(&[("a", "1")]);
    ann.save_file("a", "2", 0);
    assert_eq!(get_number(&ann.run_json(&["sync", "--change", "1"], 0)), (1, false));
    let remove_position = |_, chunk: &mut [u8]| {
        let pattern = br#""intact","position":{"#;
        if let Some(index) = chunk.windows(pattern.len()).position(|window| window == pattern) {
            let value = &mut chunk[index + pattern.len() - 1..];
            let length = value.iter().position(|&byte| byte == b'}').unwrap() + 1;
            value[..length].copy_from_slice(format!("{:length$}", "null").as_bytes());
        }
        true
    };
    let proxy =
        Proxy::start_with_filter(&cluster.get_urls("a"), |_| Verdict::Forward, remove_position);
    assert_eq!(ann.use_proxy(&proxy).run_json(&["sync"], 0)["number"], Value::Null);
    assert_eq!(ann.read_text("a"), "2");
    wait_for_numbers(&ann);
    assert_eq!(get_number(&ann.run_json(&["sync"], 0)), (2, false));
}

#[test]
fn changes_warns_of_a_save_that_has_no_number() {
    let cluster = DevCluster::start(4, 1);
    let ann = User::create_clone(&cluster, "a");
    ann.save_file("a", "1", 0);
    assert!(!ann.run_text(&["changes"], 0).contains("no number yet"));
    // Two of four sites can save, but they are no majority.
    cluster.kill_node("c1");
    cluster.kill_node("d1");
    ann.save_file("a", "2", 0);
    assert!(ann.run_text(&["changes"], 0).contains("changes after number=1 may be saved"));
}

#[test]
fn a_save_depends_on_one_request_and_a_sync_on_one_before_its_downloads() {
    let (cluster, ann, bob) = start_pair(&[("a", "1")]);
    let allow_only = |site, starts: &'static [&str]| {
        Proxy::start(&cluster.get_urls(site), move |line| {
            match starts.iter().any(|start| line.starts_with(start)) {
                true => Verdict::Forward,
                false => Verdict::DropRequest,
            }
        })
    };
    ann.use_failing_proxy(&allow_only("a", &["PUT /v1/files", "POST /v1/changes"]))
        .save_file("a", "2", 0);
    bob.use_failing_proxy(&allow_only("b", &["POST /v1/poll", "POST /v1/read", "GET /v1/files"]))
        .run_json(&["sync"], 0);
    assert_eq!(bob.read_text("a"), "2");
}

#[test]
fn a_save_prints_its_number_if_the_site_has_it() {
    let (cluster, ann, _) = start_pair(&[("a", "1")]);
    ann.write_file("a", "2");
    let drop_reply =
        |line: &str| match line.starts_with("PUT") || line.starts_with("POST /v1/changes") {
            true => Verdict::DropReply,
            false => Verdict::Forward,
        };
    ann.use_failing_proxy(&Proxy::start(&cluster.get_urls("a"), drop_reply))
        .run_json(&["save", "-m", "edit"], 4);
    crate::common::wait_until("the change has a number", || {
        ann.run_json(&["changes"], 0)["changes"][0]["number"] == 2
    });
    assert!(ann.run_text(&["save", "-m", "edit"], 0).contains(", number 2."));
}

/// Saves more changes than a workspace remembers as unnumbered, and returns the id of the last.
fn save_many_changes(user: &User) -> String {
    let reports = Vec::from_iter((0..70).map(|index| {
        user.write_file(&format!("art/{index}"), "1");
        user.run_json(&["save", "-m", "add"], 0)
    }));
    reports[69]["changes"][0].as_str().unwrap().into()
}

#[test]
fn a_save_names_the_latest_change_of_a_directory_that_was_synced_after_many() {
    let cluster = start_unchecked_cluster();
    let [ann, bob] = [(); 2].map(|()| User::create_clone(&cluster, "a"));
    save_many_changes(&ann);
    wait_for_numbers(&bob);
    bob.run_json(&["sync", "art"], 0);
    // A change with a number needs no naming, so Ann's must follow one that gets none.
    cluster.kill_node("c1");
    save_unnumbered_change(&cluster);
    ann.run_json(&["sync"], 0);
    ann.write_file("art/texture", "1");
    let report = ann.run_json(&["save", "-m", "texture"], 0);
    bob.run_json(&["sync", "art"], 0);
    let traffic = Arc::new(Mutex::new(String::new()));
    let recorded = traffic.clone();
    let record_chunk = move |_, chunk: &mut [u8]| {
        recorded.lock().unwrap().push_str(&String::from_utf8_lossy(chunk));
        true
    };
    let proxy =
        Proxy::start_with_filter(&cluster.get_urls("a"), |_| Verdict::Forward, record_chunk);
    bob.use_proxy(&proxy).save_file("art/scene", "2", 0);
    let traffic = traffic.lock().unwrap();
    let header = traffic.lines().find(|line| line.starts_with("deltastore-predecessors:")).unwrap();
    assert!(header.contains(report["changes"][0].as_str().unwrap()));
}

#[test]
fn a_numbered_tree_omits_an_unnumbered_change_that_preceded_many_others() {
    let cluster = start_unchecked_cluster();
    let ann = User::create_clone(&cluster, "a");
    ann.save_file("first", "1", 0);
    wait_for_numbers(&ann);
    cluster.kill_node("c1");
    save_unnumbered_change(&cluster);
    let (id, expected) = (save_many_changes(&ann), User::new(&cluster, "a"));
    crate::common::wait_until("the last change has a number", || {
        let mut command = expected.create_command(&["clone", "game", ".", "--change", &id]);
        command.output().unwrap().status.success()
    });
    let proxy = start_poll_dropping_proxy(&cluster);
    let farm = User::new(&cluster, "a");
    farm.use_failing_proxy(&proxy).run_json(&["clone", "game", "."], 0);
    farm.run_json(&["sync"], 0);
    farm.run_json(&["sync", "--exact", "--change", &id], 0);
    assert_eq!(farm.take_snapshot(), expected.take_snapshot());
}

/// Returns a proxy of site a that drops every poll after the first listing.
fn start_poll_dropping_proxy(cluster: &DevCluster) -> Proxy {
    let has_listed = AtomicBool::new(false);
    Proxy::start(&cluster.get_urls("a"), move |line| {
        let has_listed = has_listed.fetch_or(line.starts_with("GET /v1/list"), Ordering::SeqCst);
        if has_listed && line.contains("/v1/poll") {
            Verdict::DropRequest
        } else {
            Verdict::Forward
        }
    })
}

/// Returns a cluster that accepts `save_unnumbered_change`.
fn start_unchecked_cluster() -> DevCluster {
    DevCluster::start_with_arguments(3, 1, &["--set", "checks_predecessors=false"])
}

/// Saves `game/unnumbered` at site a. Its number waits for a predecessor that only a stopped site
/// might have.
fn save_unnumbered_change(cluster: &DevCluster) {
    let request = format!(
        "PUT /v1/files/game/unnumbered HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\
         authorization: Bearer {}\r\ndeltastore-predecessors: {}\r\ncontent-length: 1\r\n\r\n1",
        cluster.get_token(),
        "ab".repeat(16)
    );
    let (url, mut reply) = (cluster.get_urls("a"), String::new());
    let mut connection = TcpStream::connect(url.replace("http://", "")).unwrap();
    connection.write_all(request.as_bytes()).unwrap();
    connection.read_to_string(&mut reply).unwrap();
    assert!(reply.starts_with("HTTP/1.1 201"), "{reply}");
}

/// Saves after a clone that takes 72 changes for unnumbered, of which an early one is.
fn check_order_after_many_changes(can_read_numbers: bool) {
    let mut cluster = start_unchecked_cluster();
    let ann = User::create_clone(&cluster, "a");
    ann.save_file("first", "1", 0);
    wait_for_numbers(&ann);
    cluster.kill_node("c1");
    save_unnumbered_change(&cluster);
    let wait_for_number = |id: &str| {
        let has_number = || ann.create_command(&["show", id]).output().unwrap().status.success();
        crate::common::wait_until("the change has a number", has_number)
    };
    wait_for_number(&save_many_changes(&ann));
    // Without the second poll, the clone takes all changes for unnumbered.
    let bob = User::new(&cluster, "a");
    bob.use_failing_proxy(&start_poll_dropping_proxy(&cluster))
        .run_json(&["clone", "game", "."], 0);
    bob.write_file("dependent", "1");
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        match !can_read_numbers && line.contains("/v1/poll") {
            true => Verdict::Refuse(r#"{"error": "invalid_request", "message": "injected"}"#),
            false => Verdict::Forward,
        }
    });
    let report = bob.use_proxy(&proxy).run_json(&["save", "-m", "dependent"], 0);
    // By the time that a later save has its number, a save without the predecessor has one too.
    ann.write_file("independent", "1");
    let later = &ann.run_json(&["save", "-m", "independent"], 0)["changes"][0];
    wait_for_number(later.as_str().unwrap());
    cluster.restart_node("c1");
    let farm = User::new(&cluster, "a");
    let arguments = ["clone", "game", ".", "--change", report["changes"][0].as_str().unwrap()];
    crate::common::wait_until("the save has a number", || {
        farm.create_command(&arguments).output().unwrap().status.success()
    });
    assert!(farm.root.join("unnumbered").exists(), "the tree of the save lacks a synced change");
}

#[test]
fn a_save_is_numbered_after_more_than_64_unnumbered_changes() {
    check_order_after_many_changes(true);
}

#[test]
fn a_save_is_numbered_after_more_than_64_unnumbered_changes_without_the_log() {
    check_order_after_many_changes(false);
}

#[test]
fn a_forced_unlock_by_the_holder_first_numbers_the_saves() {
    let (cluster, ann, bob) = start_pair(&[("a", "1")]);
    ann.run_json(&["lock", "a"], 0);
    let proxy = Proxy::start(&cluster.get_urls("b"), |line| match line.contains("/v1/position") {
        true => Verdict::DropRequest,
        false => Verdict::Forward,
    });
    let arguments = ["unlock", "--force", "a"];
    let output = bob.use_failing_proxy(&proxy).create_command(&arguments).output().unwrap();
    assert!(!output.status.success(), "{output:?}");
    bob.run_text(&["lock", "a"], 3);
    bob.run_json(&arguments, 0);
    bob.run_json(&["lock", "a"], 0);
}

#[test]
fn an_unsaved_rename_survives_a_sync_to_a_tree_without_the_file() {
    let (_cluster, ann, _) = start_pair(&[("a", "1")]);
    ann.save_file("old", "2", 0);
    wait_for_numbers(&ann);
    ann.run_json(&["mv", "old", "new"], 0);
    let expected = (ann.take_snapshot(), ann.list_unsaved());
    ann.run_text(&["sync", "--change", "1"], 3);
    ann.run_json(&["sync"], 0);
    assert_eq!((ann.take_snapshot(), ann.list_unsaved()), expected);
}

#[test]
fn a_numbered_tree_has_the_inherited_ignore_file_of_its_number() {
    let (cluster, ann, _) = start_pair(&[(".deltastoreignore", "*.old"), ("code/a", "1")]);
    ann.save_file(".deltastoreignore", "*.new", 0);
    wait_for_numbers(&ann);
    let farm = User::new(&cluster, "a");
    farm.run_json(&["clone", "game/code", "."], 0);
    for (target, expected) in [(&["--change", "1"][..], "output.old"), (&[], "output.new")] {
        ["output.old", "output.new"].iter().for_each(|path| farm.write_file(path, "1"));
        farm.run_json(&[&["sync", "--exact", "--force"], target].concat(), 0);
        assert_eq!(Vec::from_iter(farm.take_snapshot().into_keys()), ["a", expected]);
    }
}

#[test]
fn restore_decides_a_conflict_only_on_request() {
    let (_cluster, ann, bob) = start_pair(&[("art/wall", "1"), ("code/main", "1")]);
    ann.write_file("maps/town", "file");
    ann.write_file("art/wall", "ann");
    ann.run_json(&["save", "-m", "edit"], 0);
    bob.write_file("maps/town/gate", "nested");
    bob.write_file("art/wall", "bob");
    ann.run_json(&["tag", "create", "game/numbered", "--prefix", "game"], 0);
    let change = bob.run_json(&["save", "-m", "edit", "--force"], 3)["changes"][0].take();
    let arguments = ["restore", "--change", change.as_str().unwrap()];
    for (path, expected_status) in [(".", 3), ("art/wall", 3), ("maps", 3), ("code", 0)] {
        ann.run_json(&[&arguments[..], &[path]].concat(), expected_status);
    }
    assert!(ann.list_unsaved().is_empty());
    ann.run_json(&[&arguments[..], &[".", "--on-conflict", "newest"]].concat(), 0);
    assert_eq!(["art/wall", "maps/town/gate"].map(|path| ann.read_text(path)), ["bob", "nested"]);
}
