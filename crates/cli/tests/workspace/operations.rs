//! Branches and saves that take several changes or several runs.

use std::sync::Once;
use std::sync::atomic::{AtomicUsize, Ordering};

use deltastore_client::{Client, ClientOptions};
use serde_json::Value;

use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::user::{User, start_pair};

/// The tag is no numbered tree, so this branch is stored as copies.
const CREATE_BRANCH: [&str; 6] =
    ["branch", "create", "game/main", "game/release", "--tag", "listed"];

/// Tags the files of `game/main` one by one.
#[tokio::main(flavor = "current_thread")]
async fn create_listed_tag(cluster: &DevCluster) {
    let options = ClientOptions::new(vec![cluster.get_urls("a")], cluster.get_token().into());
    let client = Client::new(options).unwrap();
    let files = client.list_files("game/main/", &Default::default()).await.unwrap().files;
    let versions = files.into_iter().map(|file| (file.path, file.heads[0].id)).collect();
    client.create_tag("listed", "game/main/", versions).await.unwrap();
}

/// Runs a command through a proxy that refuses every change after the first.
fn save_first_part(cluster: &DevCluster, user: &User, arguments: &[&str]) {
    let change_count = AtomicUsize::new(0);
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        match line.starts_with("POST /v1/changes")
            && change_count.fetch_add(1, Ordering::SeqCst) > 0
        {
            true => Verdict::Refuse(r#"{"error": "invalid_request", "message": "injected"}"#),
            false => Verdict::Forward,
        }
    });
    let output = user.use_proxy(&proxy).create_command(arguments).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("injected"), "{message}");
}

/// Saves 2,101 files as change 1, and the first part of their branch as change 2.
fn start_unfinished_branch() -> (DevCluster, User) {
    let cluster = DevCluster::start(2, 1);
    let ann = User::create_clone(&cluster, "a");
    (0..2100).for_each(|index| ann.write_file(&format!("main/code/{index}"), "1"));
    ann.write_file("main/art/wall", "1");
    ann.run_json(&["save", "-m", "first"], 0);
    create_listed_tag(&cluster);
    save_first_part(&cluster, &ann, &CREATE_BRANCH);
    (cluster, ann)
}

fn clone_tree(cluster: &DevCluster, prefix: &str, number: &str, expected_status: i32) -> Value {
    User::new(cluster, "a").run_json(&["clone", prefix, ".", "--change", number], expected_status)
}

fn follow_change(user: &User, prefix: &str) -> Value {
    user.run_json(&["changes", prefix, "--follow", "--after", "1", "-n", "1"], 0)["changes"][0]
        .take()
}

#[test]
fn only_its_last_part_completes_a_branch_and_every_directory_of_it() {
    let (cluster, ann) = start_unfinished_branch();
    let farm = User::new(&cluster, "a");
    ann.save_file("notes", "unrelated", 0);
    assert_eq!(clone_tree(&cluster, "game", "3", 3)["unfinished_operations"][0]["number"], 2);
    clone_tree(&cluster, "game/main/art", "3", 0);
    farm.run_json(&["tag", "create", "game/1.0", "--prefix", "game/release"], 3);
    for destination in ["copy", "game/copy"] {
        farm.run_json(&["branch", "create", "game/release", destination], 3);
    }
    ann.run_json(&CREATE_BRANCH, 0);
    for prefix in ["game", "game/release/art"] {
        assert_eq!(follow_change(&farm, prefix)["number"], 4);
    }
    clone_tree(&cluster, "game/release/art", "3", 3);
    clone_tree(&cluster, "game/release/art", "4", 0);
    let artist = User::new(&cluster, "a");
    artist.run_json(&["clone", "game/release/art", "."], 0);
    artist.run_json(&["undo", "4"], 1);
    artist.run_json(&["cherry-pick", "game/release/art", "4"], 1);
    farm.run_text(&["show", "4", "--prefix", "game/release/art"], 0);
    farm.run_json(&["branch", "create", "game/release", "copy"], 0);
    clone_tree(&cluster, "copy/art", "2", 0);
}

#[test]
fn the_hint_completes_an_abandoned_branch() {
    let (cluster, ann) = start_unfinished_branch();
    let output = ann.run_text(&["sync", "--change", "2"], 3);
    let id = output.split_once("--completes ").unwrap().1.split_once('`').unwrap().0;
    ann.run_json(&["sync"], 0);
    assert!(ann.run_text(&["save", "-m", "secret", "--completes", id], 1).contains("edit a file"));
    ann.write_file("notes", "1");
    assert!(
        ann.run_text(&["save", "-m", "secret", "--completes", "x"], 1).contains("no unfinished")
    );
    ann.run_json(&["save", "-m", "secret", "--completes", id], 0);
    clone_tree(&cluster, "game/release/art", "3", 0);
    let artist =
        User::new(&cluster, "a").use_token(&ann.create_token(&["--read=game/release/art/"]));
    let followed = follow_change(&artist, "game");
    let shown = artist.run_json(&["show", "3", "--prefix", "game"], 0);
    assert_eq!(followed["number"], 3);
    assert!(!format!("{followed}{shown}").contains("secret"), "{followed}{shown}");
}

#[test]
fn a_delayed_change_of_an_earlier_run_adds_no_second_tree() {
    const COPY_TREE: [&str; 4] = ["branch", "create", "game/main", "release"];
    let (cluster, ann, bob) = start_pair(&[("main/a", "old"), ("main/b", "old")]);
    let second_run = Once::new();
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        if line.starts_with("POST /v1/changes") {
            second_run.call_once(|| {
                bob.save_file("main/a", "new", 0);
                let output = bob.run_text(&[&COPY_TREE[..], &["--change", "2"]].concat(), 1);
                assert!(output.contains("an earlier run"), "{output}");
                assert_eq!(bob.run_json(&COPY_TREE, 0)["number"], 1);
            });
        }
        Verdict::Forward
    });
    assert_eq!(ann.use_proxy(&proxy).run_json(&COPY_TREE, 0)["number"], 1);
    assert_eq!(ann.run_json(&["heads", "release/a"], 0)["heads"].as_array().unwrap().len(), 1);
}

#[test]
fn a_destination_above_or_inside_a_branch_is_refused() {
    let (_cluster, ann, _) = start_pair(&[("main/art/a", "1"), ("main/b", "1")]);
    for (destination, expected_status) in
        [("old/1.0", 0), ("old", 1), ("old/1.0/art", 1), ("OLD/1.0", 0)]
    {
        ann.run_json(&["branch", "create", "game/main", destination], expected_status);
    }
}

#[test]
fn a_file_that_is_also_a_directory_stops_a_tag_and_a_branch() {
    let (cluster, ann, bob) = start_pair(&[("main/x.txt", "1")]);
    ann.save_file("main/x", "file", 0);
    bob.save_file("main/x/y", "nested", 3);
    let create_tag = ["tag", "create", "game/1.0", "--prefix", "game/main"];
    for arguments in
        [&create_tag[..], &CREATE_BRANCH[..4], &["branch", "create", "game/main", "copy"]]
    {
        assert!(ann.run_text(arguments, 3).contains("both a file and a directory"));
        ann.run_json(&[arguments, &["--on-conflict", "newest"]].concat(), 0);
    }
    for arguments in [
        &["clone", "game/main", ".", "--tag", "game/1.0"][..],
        &["clone", "game/release", "."],
        &["clone", "copy", "."],
    ] {
        let farm = User::new(&cluster, "a");
        farm.run_json(arguments, 0);
        assert_eq!(Vec::from_iter(farm.take_snapshot().into_keys()), ["x.txt", "x/y"]);
    }
}

#[test]
fn only_a_save_of_the_same_paths_completes_an_interrupted_large_save() {
    let (cluster, ann, _) = start_pair(&[("notes", "1")]);
    // Long paths exceed the byte limit of a change with few files.
    let directory = vec!["d".repeat(200); 4].join("/");
    let file_count = deltastore_model::limits::CHANGE_BYTES_MAX / (directory.len() + 200);
    (0..file_count).for_each(|index| ann.write_file(&format!("art/{directory}/{index}"), ""));
    ann.write_file("art/a/wall", "1");
    save_first_part(&cluster, &ann, &["save", "art", "-m", "art"]);
    ann.save_file("notes", "2", 0);
    ann.run_text(&["save", "art", "-m", "the remaining art"], 0);
    assert_eq!(follow_change(&User::new(&cluster, "a"), "game")["number"], 4);
    clone_tree(&cluster, "game/art/a", "3", 3);
    clone_tree(&cluster, "game/art/a", "4", 0);
}

#[test]
fn restore_refuses_only_the_directories_that_are_incomplete() {
    let (_cluster, ann) = start_unfinished_branch();
    ann.run_json(&CREATE_BRANCH, 0);
    ann.run_json(&["sync", "--include", "release/art", "--include", "main"], 0);
    for path in [".", "release", "release/art"] {
        assert!(ann.run_text(&["restore", path, "--change", "2"], 3).contains("only a part"));
    }
    assert!(ann.list_unsaved().is_empty());
    for (path, file) in [("main", "main/art/wall"), ("release/art/wall", "release/art/wall")] {
        ann.save_file(file, "2", 0);
        ann.run_json(&["restore", path, "--change", "2"], 0);
        assert_eq!(ann.read_text(file), "1");
    }
}
