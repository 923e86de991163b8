//! `branch create`, `cherry-pick` and `undo`.

mod decisions;
mod graph;
mod inherited;
mod merges;
mod reused_paths;
mod switches;
mod unfinished;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::time::Duration;

use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::user::{User, list_fields, start_pair};

const TEXT: &str = "a\r\nb\r\nc\r\nd\r\ne\r\n";

/// Saves the workspace, and returns the number of the change.
fn save_all(user: &User) -> String {
    user.run_json(&["save", "-m", "edit"], 0);
    user.run_json(&["changes", "-n", "1"], 0)["changes"][0]["number"].to_string()
}

fn create_release(cluster: &DevCluster, options: &[&str]) -> User {
    let user = User::new(cluster, "b");
    user.run_json(&[&["branch", "create", "game", "release"], options].concat(), 0);
    user.run_json(&["clone", "release", "."], 0);
    user
}

#[test]
fn a_branch_has_one_tree_however_often_it_is_created() {
    let (cluster, ann, bob) = start_pair(&[("a", "1"), ("Art/b", "1")]);
    bob.run_json(&["tag", "create", "v1"], 0);
    let release = create_release(&cluster, &[]);
    ann.save_file("a", "2", 0);
    let report = ann.run_json(&["branch", "create", "game", "release"], 0);
    assert_eq!((&report["number"], &report["copied_count"]), (&1.into(), &0.into()));
    ann.run_json(&["branch", "create", "game", "release", "--change", "2"], 1);
    ann.run_json(&["branch", "create", "release", "game"], 1);
    ann.run_json(&["branch", "create", "gaem", "other"], 1);
    release.run_json(&["sync"], 0);
    assert_eq!(release.take_snapshot(), bob.take_snapshot());
    release.save_file("a", "fix", 0);
    ann.run_json(&["branch", "create", "game", "release"], 1);
    assert_eq!(ann.get_log("a").len(), 2);

    let user = User::new(&cluster, "a");
    user.run_json(&["branch", "create", "game", "old/v1", "--tag", "v1"], 0);
    user.run_json(&["clone", "old/v1", "."], 0);
    assert_eq!(user.take_snapshot(), bob.take_snapshot());
}

#[test]
fn a_killed_branch_continues_with_its_first_tree() {
    let names: Vec<_> = (0..2100).map(|index| format!("d/{index}")).collect();
    let (cluster, ann, bob) = start_pair(&Vec::from_iter(names.iter().map(|name| (&**name, "1"))));
    let (sender, receiver) = mpsc::channel();
    let change_count = AtomicUsize::new(0);
    let proxy = Proxy::start(&cluster.get_node("a1").url, move |line| {
        if line.starts_with("POST /v1/changes") && change_count.fetch_add(1, Ordering::SeqCst) > 0 {
            let _ = sender.send(());
            return Verdict::DropRequest;
        }
        Verdict::Forward
    });
    let mut child = ann
        .use_proxy(&proxy)
        .create_command(&["branch", "create", "game", "release"])
        .spawn()
        .unwrap();
    receiver.recv_timeout(Duration::from_secs(120)).unwrap();
    child.kill().unwrap();
    child.wait().unwrap();
    ann.save_file("d/999", "2", 0);
    assert_eq!(ann.run_json(&["branch", "create", "game", "release"], 0)["copied_count"], 100);
    assert_eq!(create_release(&cluster, &[]).take_snapshot(), bob.take_snapshot());
    let changes = ann.run_json(&["changes", "release"], 0)["changes"].clone();
    assert_eq!([&changes[0]["is_incomplete"], &changes[1]["is_incomplete"]], [false, true]);
    let followed = ann.run_json(&["changes", "release", "--follow", "--after", "0", "-n", "1"], 0);
    assert_eq!(followed["changes"][0], changes[0]);
}

#[test]
fn cherry_pick_merges_text_and_copies_other_files() {
    let (cluster, ann, _) = start_pair(&[("text", TEXT), ("image", "\0old"), ("obsolete", "1")]);
    ann.save_file("text", TEXT.replace('a', "not picked"), 0);
    ann.write_file("text", ann.read_text("text").replace("\nc", "\nfix"));
    ann.write_file("image", "\0new");
    ann.run_json(&["mv", "obsolete", "renamed"], 0);
    let number = save_all(&ann);
    let release = create_release(&cluster, &["--change", "1"]);
    release.save_file("text", TEXT.replace('e', "own"), 0);
    release.write_file("image", "unsaved");
    release.run_json(&["cherry-pick", "game", &number], 1);
    assert_eq!(release.list_unsaved(), ["modified image"]);
    release.run_json(&["revert", "image"], 0);
    release.run_json(&["cherry-pick", "game", &number], 0);
    assert_eq!(release.read_text("text"), "a\r\nb\r\nfix\r\nd\r\nown\r\n");
    assert_eq!(
        release.list_unsaved(),
        ["modified image", "deleted obsolete", "added renamed", "modified text"]
    );
    let shown = release.run_json(&["show", &save_all(&release)], 0);
    assert_eq!(shown["versions"][0]["copied_from"]["path"], "game/image");
}

#[test]
fn cherry_pick_leaves_conflicts_to_the_user() {
    let (cluster, ann, _) = start_pair(&[("text", "old"), ("image", "\0old")]);
    let release = create_release(&cluster, &[]);
    for (user, text) in [(&ann, "main"), (&release, "own")] {
        user.write_file("text", text);
        user.write_file("image", format!("\0{text}"));
        save_all(user);
    }
    assert_eq!(release.run_json(&["cherry-pick", "game", "2"], 3)["unmergeable"][0], "image");
    release.run_json(&["cherry-pick", "game", "2", "--on-conflict", "keep"], 0);
    assert_eq!(release.list_unsaved(), [""; 0]);
    release.run_json(&["cherry-pick", "game", "2", "--on-conflict", "take"], 0);
    assert_eq!(release.take_snapshot(), ann.take_snapshot());
    release.run_json(&["revert", "text"], 0);
    assert_eq!(release.run_json(&["cherry-pick", "game", "2"], 3)["conflicts"][0], "text");
    let expected = "<<<<<<< ours\nown\n||||||| original\nold\n=======\nmain\n>>>>>>> theirs\n";
    assert_eq!(release.read_text("text"), expected);
}

#[test]
fn undo_reverses_a_whole_change_and_keeps_later_edits() {
    let (cluster, ann, bob) = start_pair(&[("text", TEXT), ("art/image", "\0old"), ("kept", "1")]);
    ann.write_file("text", TEXT.replace('a', "bug"));
    ann.write_file("art/image", "\0bug");
    ann.run_json(&["mv", "kept", "added"], 0);
    let number = save_all(&ann);
    ann.save_file("text", ann.read_text("text").replace('e', "later"), 0);
    assert!(bob.run_text(&["undo", &number], 1).contains("deltastore sync"));
    let artist = User::new(&cluster, "a");
    artist.run_json(&["clone", "game/art", "."], 0);
    assert!(artist.run_text(&["undo", &number], 1).contains("outside"));
    let artist = artist.use_token(&ann.create_token(&["--write=game/art"]));
    assert!(artist.run_text(&["undo", &number], 1).contains("outside"));

    let mut expected = bob.take_snapshot();
    expected.insert("text".into(), (TEXT.replace('e', "later").into(), false));
    bob.run_json(&["sync"], 0);
    bob.run_json(&["undo", &number], 0);
    save_all(&bob);
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.take_snapshot(), expected);
}

#[test]
fn undo_and_cherry_pick_apply_a_change_of_case() {
    let (cluster, ann, _) = start_pair(&[("art/wall", "1"), ("art/floor", "1")]);
    let (release, original) = (create_release(&cluster, &[]), ann.take_snapshot());
    ann.run_json(&["mv", "art", "Art"], 0);
    ann.run_json(&["mv", "Art/wall", "Art/Wall"], 0);
    ann.write_file("Art/Wall", "2");
    let number = save_all(&ann);
    release.run_json(&["cherry-pick", "game", &number], 0);
    assert_eq!(release.take_snapshot(), ann.take_snapshot());
    ann.run_json(&["undo", &number], 0);
    save_all(&ann);
    assert_eq!(ann.take_snapshot(), original);
    assert_eq!(User::create_clone(&cluster, "a").take_snapshot(), original);
}

#[test]
fn a_save_between_the_parts_of_another_is_incomplete_where_those_have_files() {
    let (cluster, ann, _) = start_pair(&[("code/a", "1")]);
    let ada = User::create_clone(&cluster, "a").use_token(&ann.create_token(&["--write=game/"]));
    let save_part = |path: &str, key: &str| {
        ann.run_json(&["put", "code/a", path, "--idempotency-key", key], 0);
        ann.run_json(&["changes"], 0)
    };
    save_part("game/art/first", "incomplete:1");
    ada.save_file("code/a", "2", 0);
    let farm = User::new(&cluster, "b");
    assert_eq!(farm.run_json(&["clone", "game", ".", "--change", "3"], 3)["incomplete_change"], 3);
    User::new(&cluster, "b").run_json(&["clone", "game/code", ".", "--change", "3"], 0);
    save_part("game/art/last", "2");
    ada.save_file("code/a", "3", 0);
    let changes = ada.run_json(&["changes"], 0)["changes"].clone();
    let marks = changes.as_array().unwrap().iter().rev().map(|change| &change["is_incomplete"]);
    assert!(marks.eq(&[false, true, true, false, false]), "{changes}");
}

#[test]
fn the_tag_of_a_subdirectory_gives_no_branch_of_the_whole_tree() {
    let (_cluster, ann, _) = start_pair(&[("Levels/a", "1"), ("code/b", "1")]);
    ann.run_json(&["tag", "create", "v1", "--prefix", "game/Levels"], 0);
    let message = ann.run_text(&["branch", "create", "game", "release", "--tag", "v1"], 3);
    assert!(message.contains(r#"has only ["game/levels/"]"#), "{message}");
    let report = ann.run_json(&["branch", "create", "game/LEVELS", "release", "--tag", "v1"], 0);
    assert_eq!(report["copied_count"], 1);
}

#[test]
fn a_repeated_branch_ends_although_its_last_file_was_saved_or_purged() {
    let names: Vec<_> = (0..2000).map(|index| format!("d/{index}")).collect();
    let cluster = DevCluster::start(2, 1);
    let ann = User::create_clone(&cluster, "a");
    names.iter().for_each(|name| ann.write_file(name, "1"));
    ann.write_file("last/a", "source");
    ann.run_json(&["save", "-m", "first"], 0);
    for destination in ["saved", "purged"] {
        let change_count = AtomicUsize::new(0);
        let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
            let is_save = line.starts_with("POST /v1/changes");
            match change_count.fetch_add(is_save.into(), Ordering::SeqCst) > 0 && !is_save {
                true => Verdict::Refuse(r#"{"error": "invalid_request", "message": "injected"}"#),
                false => Verdict::Forward,
            }
        });
        let (user, arguments) =
            (User::new(&cluster, "a"), ["branch", "create", "game", destination]);
        user.use_proxy(&proxy).run_json(&arguments, 1);
        user.run_json(&["init", &format!("{destination}/last")], 0);
        match destination {
            "saved" => drop(user.save_file("a", "other", 0)),
            _ => drop(ann.run_json(&["purge", "game/last/a", "--yes"], 0)),
        }
        user.run_json(&arguments, if destination == "saved" { 3 } else { 0 });
        assert_eq!(ann.get_log("last/a").len(), 1);
        let head_count = if destination == "saved" { 2 } else { 1 };
        let log = user.run_json(&["log", &format!("{destination}/last/a")], 0);
        let paths = list_fields(&log["versions"], "path").into_iter();
        assert_eq!(paths.filter(|path| path.starts_with(destination)).count(), head_count);
        assert_eq!(
            ann.run_json(&["changes", destination], 0)["changes"][0]["is_incomplete"],
            false
        );
    }
}
