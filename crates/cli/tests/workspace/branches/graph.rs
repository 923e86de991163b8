//! The base of `merge` after branches of tags and of subdirectories, hidden branches and concurrent merges.

use std::process::Stdio;
use std::sync::{Mutex, mpsc};

use serde_json::Value;

use super::merges::{TEXT, clone_branch, start_branches};
use super::save_all;
use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::user::User;

fn create_branch(cluster: &DevCluster, source: &str, prefix: &str, options: &[&str]) -> User {
    User::new(cluster, "a").run_json(&[&["branch", "create", source, prefix], options].concat(), 0);
    clone_branch(cluster, prefix)
}

fn merge_and_save(user: &User, source: &str) {
    user.run_json(&["sync"], 0);
    user.run_json(&["merge", source], 0);
    user.run_json(&["save", "-m", "merge"], 0);
}

fn edit_file(user: &User, path: &str, content: &str) {
    user.write_file(path, content);
    user.run_json(&["save", "-m", "edit", "--trust-parents"], 0);
}

#[test]
fn a_branch_of_a_tag_keeps_a_change_that_the_source_never_had() {
    let (cluster, main, _) = start_branches();
    let feature = create_branch(&cluster, "game/main", "game/feature", &[]);
    edit_file(&main, "text", "fix");
    main.run_json(&["tag", "create", "game/1.0"], 0);
    let release = create_branch(&cluster, "game/main", "game/release", &["--tag", "game/1.0"]);
    edit_file(&feature, "other", "feature");
    merge_and_save(&release, "game/feature");
    merge_and_save(&main, "game/release");
    merge_and_save(&feature, "game/main");
    for user in [release, main, feature] {
        assert_eq!(["text", "other"].map(|path| user.read_text(path)), ["fix", "feature"]);
    }
}

#[test]
fn a_branch_of_a_tag_gets_the_changes_that_the_tag_lacks() {
    let (cluster, main, _) = start_branches();
    let colleague = clone_branch(&cluster, "game/main");
    colleague.write_file("other", "missed");
    colleague.write_file("added", "missed");
    let missed_number = save_all(&colleague);
    edit_file(&colleague, "text", "synced");
    let feature = create_branch(&cluster, "game/main", "game/feature", &[]);
    main.run_json(&["sync", "text"], 0);
    main.run_json(&["rm", "art/image"], 0);
    save_all(&main);
    main.run_json(&["tag", "create", "game/1.0"], 0);
    let [first, second] = ["releases/1", "releases/2"]
        .map(|prefix| create_branch(&cluster, "game/main", prefix, &["--tag", "game/1.0"]));
    let reply = first.run_json(&["changes", "game/main", "--unmerged-into", "releases/1"], 0);
    let oldest = reply["changes"].as_array().unwrap().last().unwrap();
    assert_eq!(oldest["number"].to_string(), missed_number);
    merge_and_save(&first, "game/main");
    main.run_json(&["sync"], 0);
    assert_eq!(first.take_snapshot(), main.take_snapshot());

    // The feature shares only one change with the tag, and undoes it.
    edit_file(&feature, "text", TEXT);
    merge_and_save(&second, "game/feature");
    assert_eq!(["text", "other"].map(|path| second.read_text(path)), [TEXT, "missed"]);
    assert_eq!(second.take_snapshot().len(), 3);
}

#[test]
fn a_merge_into_a_subdirectory_counts_for_the_whole_branch() {
    let (cluster, main, dash) = start_branches();
    main.write_file("art/first", "first");
    let first_number = save_all(&main);
    edit_file(&main, "art/second", "second");
    edit_file(&main, "text", "main");
    create_branch(&cluster, "game/main/art", "game/experiment", &[]);
    merge_and_save(&clone_branch(&cluster, "game/dash/art"), "game/experiment");
    main.run_json(&["undo", &first_number], 0);
    save_all(&main);
    dash.run_json(&["sync"], 0);
    dash.run_json(&["rm", "art/second"], 0);
    save_all(&dash);
    merge_and_save(&dash, "game/main");
    main.run_json(&["rm", "art/second"], 0);
    assert_eq!(dash.take_snapshot(), main.take_snapshot());
}

#[test]
fn a_file_that_a_branch_has_omitted_is_no_deletion() {
    let (cluster, main, _) = start_branches();
    let colleague = clone_branch(&cluster, "game/main");
    main.save_file("x", "file", 0);
    colleague.save_file("x/y", "directory", 3);
    main.run_json(&["sync"], 3);
    let release =
        create_branch(&cluster, "game/main", "game/release", &["--on-conflict", "newest"]);
    edit_file(&release, "text", "hotfix");
    let preview = main.run_json(&["merge", "game/release", "--dry-run"], 0);
    assert_eq!(preview["files"].as_array().unwrap().len(), 1);
    main.run_json(&["resolve", "x"], 0);
    merge_and_save(&main, "game/release");
    assert_eq!(["x", "text"].map(|path| main.read_text(path)), ["file", "hotfix"]);
}

#[test]
fn a_hidden_branch_of_copies_counts() {
    let (cluster, main, dash) = start_branches();
    edit_file(&main, "text", "undone in main");
    edit_file(&main, "other", "undone in dash");
    create_branch(&cluster, "game/main", "partner/main", &[]);
    merge_and_save(&dash, "partner/main");
    edit_file(&main, "text", TEXT);
    edit_file(&dash, "other", "other");
    let restricted =
        clone_branch(&cluster, "game/dash").use_token(&main.create_token(&["--write=game/"]));
    merge_and_save(&restricted, "game/main");
    assert_eq!(["text", "other"].map(|path| restricted.read_text(path)), [TEXT, "other"]);
}

#[test]
fn a_base_that_may_be_a_hidden_tag_is_refused() {
    let (cluster, main, dash) = start_branches();
    edit_file(&dash, "other", "dash");
    edit_file(&main, "text", "tagged");
    main.run_json(&["tag", "create", "game/1.0"], 0);
    let release = create_branch(&cluster, "game/main", "game/release", &["--tag", "game/1.0"]);
    merge_and_save(&release, "game/dash");
    merge_and_save(&dash, "game/main");
    let token = main.create_token(&["--write=game/release/", "--read=game/dash/"]);
    assert!(
        release.use_token(&token).run_text(&["merge", "game/dash"], 1).contains("may not read")
    );
}

#[test]
fn a_merge_of_branches_is_picked_only_with_force() {
    let (_cluster, main, dash) = start_branches();
    edit_file(&main, "text", "undone");
    dash.run_json(&["merge", "game/main"], 0);
    let number = save_all(&dash);
    edit_file(&main, "text", TEXT);
    assert!(main.run_text(&["cherry-pick", "game/dash", &number], 3).contains("merge of branches"));
    assert_eq!(main.read_text("text"), TEXT);
    main.run_json(&["cherry-pick", "game/dash", &number, "--force"], 0);
    assert_eq!(main.read_text("text"), "undone");
}

#[test]
fn a_branch_of_copies_cannot_lie_in_a_branch() {
    let (cluster, main, _) = start_branches();
    create_branch(&cluster, "game/main", "engine/main", &[]);
    let output = main.run_text(&["branch", "create", "engine/main", "game/dash/engine"], 1);
    assert!(output.contains("lies in branch"), "{output}");
}

/// Saves the merge of `first` while the request of `second` is on its way. Returns the latter's warnings.
fn save_concurrently(cluster: &DevCluster, first: &User, second: &User) -> String {
    let ((arrival_sender, arrival), (release, release_receiver)) =
        (mpsc::channel(), mpsc::channel::<()>());
    let release_receiver = Mutex::new(release_receiver);
    let proxy = Proxy::start(&cluster.get_node("a1").url, move |line| {
        if line.starts_with("POST /v1/changes") {
            let _ = arrival_sender.send(());
            let _ = release_receiver.lock().unwrap().recv();
        }
        Verdict::Forward
    });
    let mut command = second.use_proxy(&proxy).create_command(&["save", "-m", "overtaken"]);
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    arrival.recv().unwrap();
    assert!(!first.run_text(&["save", "-m", "merge"], 0).contains("someone has merged"));
    drop(release);
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn the_merge_after_two_concurrent_ones_gives_the_right_tree() {
    for is_later_tree_first in [false, true] {
        let (cluster, main, earlier) = start_branches();
        let later = clone_branch(&cluster, "game/dash");
        edit_file(&main, "text", "undone in main");
        earlier.run_json(&["merge", "game/main"], 0);
        edit_file(&main, "text", TEXT);
        edit_file(&main, "other", "undone in dash");
        later.run_json(&["merge", "game/main"], 0);
        let [first, second] =
            if is_later_tree_first { [&later, &earlier] } else { [&earlier, &later] };
        assert!(save_concurrently(&cluster, first, second).contains("someone has merged"));
        edit_file(&later, "other", "other");
        merge_and_save(&later, "game/main");
        assert_eq!(["text", "other"].map(|path| later.read_text(path)), [TEXT, "other"]);
        assert_eq!(later.run_json(&["merge", "game/main"], 0)["is_up_to_date"], Value::Bool(true));
    }
}
