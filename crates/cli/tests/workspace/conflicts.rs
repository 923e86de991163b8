//! Concurrent saves, and how they are shown and merged.

use deltastore_model::ContentHash;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::user::{User, list_fields, start_pair};

#[test]
fn a_second_head_is_reported_with_its_origin_and_the_remedy() {
    let (_cluster, ann, bob) = start_pair(&[("my scene", "1")]);
    let ann_id = ann.save_file("my scene", "ann", 0);
    bob.write_file("my scene", "bob");
    let text = bob.run_text(&["save", "-m", "second"], 3);
    let head = bob.get_heads("my scene").into_iter().find(|head| head["id"] == *ann_id).unwrap();
    let (author, date) = (head["author"].as_str().unwrap(), &head["time"].as_str().unwrap()[..10]);
    assert!(
        text.contains(&format!("{}  saved by {author} at site a on {date}", &ann_id[..12])),
        "{text}"
    );
    assert!(text.contains("`deltastore resolve 'my scene'`"), "{text}");
    assert_eq!(list_fields(&bob.run_json(&["status"], 0)["conflicts"], "path"), ["my scene"]);
    bob.write_file("my scene", "both");
    bob.run_json(&["resolve", "my scene", "--take", &ann_id], 1);
    assert_eq!(bob.read_text("my scene"), "both");
    bob.run_json(&["resolve", "my scene"], 3);
    bob.write_file("my scene", "both");
    bob.run_json(&["resolve", "my scene"], 0);
    assert_eq!(bob.get_heads("my scene")[0]["parents"].as_array().unwrap().len(), 2);
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.read_text("my scene"), "both");
}

#[test]
fn resolve_never_merges_a_head_that_arrived_later() {
    let (cluster, ann, bob) = start_pair(&[("a", "1")]);
    let eve = User::create_clone(&cluster, "a");
    let ann_id = ann.save_file("a", "ann", 0);
    bob.save_file("a", "bob", 3);
    let eve_id = eve.save_file("a", "eve", 3);
    bob.run_json(&["resolve", "a", "--take", &eve_id], 1);
    let report = bob.run_json(&["resolve", "a", "--take", &ann_id[..8]], 3);
    assert!(list_fields(&report["conflicts"][0]["heads"], "id").contains(&&*eve_id));
    assert_eq!((bob.read_text("a"), bob.get_heads("a").len()), ("ann".into(), 2));
    // Ann was shown nothing, so her first attempt only shows the heads.
    assert!(list_fields(&ann.run_json(&["resolve", "a"], 3)["files"], "id").is_empty());
    ann.run_json(&["resolve", "a", "--take", &eve_id], 0);
    assert_eq!((ann.read_text("a"), ann.get_heads("a").len()), ("eve".into(), 1));
}

#[test]
fn equal_resolutions_at_two_sites_are_no_conflict() {
    let (cluster, ann, bob) = start_pair(&[("a", "1")]);
    let ann_id = ann.save_file("a", "ann", 0);
    bob.save_file("a", "bob", 3);
    ann.run_json(&["sync"], 3);
    for user in [&ann, &bob] {
        user.run_json(&["resolve", "a", "--take", &ann_id], 0);
    }
    assert_eq!(ann.get_heads("a").len(), 2);
    for user in [&ann, &bob, &User::create_clone(&cluster, "b")] {
        assert!(list_fields(&user.run_json(&["sync"], 0)["conflicts"], "path").is_empty());
        assert_eq!(user.read_text("a"), "ann");
    }
    ann.save_file("a", "next", 0);
    assert_eq!(ann.get_heads("a").len(), 1);
}

#[test]
fn an_edit_of_a_deleted_file_stays_on_disk() {
    let (cluster, ann, bob) = start_pair(&[("a", "1")]);
    ann.run_json(&["rm", "a"], 0);
    ann.run_json(&["save", "-m", "delete"], 0);
    bob.write_file("a", "edit");
    assert_eq!(bob.run_json(&["sync"], 3)["unsaved"][0]["heads"][0]["deleted"], true);
    let edit_id = bob.save_file("a", "edit", 3);
    for user in [&ann, &bob] {
        let text = user.run_text(&["sync"], 3);
        assert!(text.contains("deleted by") && text.contains("saved by"), "{text}");
    }
    assert_eq!(bob.read_text("a"), "edit");
    let farm = User::new(&cluster, "a");
    farm.run_json(&["clone", "game", "."], 3);
    farm.run_json(&["resolve", "a"], 1);
    farm.run_json(&["sync", "--on-conflict", "newest"], 0);
    assert_eq!(farm.read_text("a"), "edit");
    farm.run_json(&["tag", "create", "ambiguous", "--prefix", "game"], 3);
    ann.run_json(&["resolve", "a", "--take", &edit_id], 0);
    bob.run_json(&["sync"], 0);
    assert_eq!((ann.read_text("a"), bob.read_text("a")), ("edit".into(), "edit".into()));
}

#[test]
fn sync_leaves_an_open_file_and_its_parent_alone() {
    let (_cluster, ann, bob) = start_pair(&[("a", "1"), ("b", "1")]);
    bob.run_json(&["edit", "a", "b"], 0);
    ann.save_file("a", "ann", 0);
    ann.save_file("b", "ann", 0);
    assert_eq!(list_fields(&bob.run_json(&["sync"], 0)["open"], "path"), ["a", "b"]);
    assert_eq!(bob.read_text("a"), "1");
    bob.save_file("a", "bob", 3);
    assert!(bob.run_text(&["resolve", "b"], 1).contains("only outdated"));
    bob.run_json(&["edit", "--close", "b"], 0);
    bob.run_json(&["sync", "b"], 0);
    assert_eq!(bob.read_text("b"), "ann");
}

#[test]
fn unsaved_work_can_be_resolved_on_top_of_the_version_that_sync_showed() {
    let (_cluster, ann, bob) = start_pair(&[("a", "1")]);
    let ann_id = ann.save_file("a", "ann", 0);
    bob.write_file("a", "bob");
    bob.run_json(&["sync"], 3);
    bob.run_json(&["resolve", "a"], 3);
    bob.write_file("a", "ann and bob");
    bob.run_json(&["resolve", "a"], 0);
    let [head] = &bob.get_heads("a")[..] else { panic!("expected one head") };
    assert_eq!(head["parents"][0], ann_id);
}

/// Each written content is unique, so a lost one is neither on disk nor in the file's log.
#[test]
fn random_commands_of_two_users_lose_no_work_and_converge() {
    let (_cluster, ann, bob) = start_pair(&[("a", "a"), ("d/b", "b")]);
    let mut random = StdRng::seed_from_u64(1);
    let commands =
        ["sync", "sync --on-conflict newest", "sync --tag first", "sync PATH", "save -m x"];
    let file_commands = ["save -m x PATH", "rm PATH", "edit PATH", "resolve PATH", "status"];
    ann.run_json(&["tag", "create", "first"], 0);
    for step in 0..150 {
        let user = [&ann, &bob].choose(&mut random).copied().unwrap();
        let path = ["a", "d/b", "d/c"].choose(&mut random).copied().unwrap();
        if random.random_bool(0.4) {
            user.write_file(path, format!("step {step}"));
        }
        let before = user.take_snapshot();
        let command =
            [commands, file_commands].concat().choose(&mut random).unwrap().replace("PATH", path);
        let output = user.create_command(&command.split(' ').collect::<Vec<_>>()).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 1 | 3)), "{command}: {output:?}");
        let after = user.take_snapshot();
        for (path, file) in before.iter().filter(|(path, file)| after.get(*path) != Some(file)) {
            let (log, text) = (user.get_log(path), String::from_utf8_lossy(&file.0));
            let kept = after.get(path).map(|file| String::from_utf8_lossy(&file.0));
            // A text with conflict markers has one written content on each line.
            for line in text.lines().filter(|line| !line.starts_with(['<', '|', '=', '>'])) {
                let hash = ContentHash::compute(line.as_bytes()).to_string();
                let is_kept = kept.iter().flat_map(|kept| kept.lines()).any(|kept| kept == line)
                    || log.iter().any(|version| version["hash"] == hash);
                assert!(is_kept, "step={step}: `{command}` lost {path}");
            }
        }
    }
    for user in [&ann, &bob] {
        user.run_json(&["edit", "--close", "."], 0);
        user.create_command(&["save", "-m", "last"]).output().unwrap();
    }
    let report = ann.run_json(&["sync", "--on-conflict", "newest"], 0);
    for path in list_fields(&report["conflicts"], "path") {
        // An overlap is decided only after `resolve` has marked it.
        ann.write_file(path, "overlapping edit");
        if ann.create_command(&["resolve", path]).output().unwrap().status.success() {
            continue;
        }
        ann.write_file(path, "merged by hand");
        ann.run_json(&["resolve", path], 0);
    }
    bob.run_json(&["sync"], 0);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
}

#[test]
fn a_repeated_resolve_succeeds_without_another_version() {
    let (_cluster, ann, bob) = start_pair(&[("a", "1")]);
    bob.run_json(&["resolve", "a"], 1);
    ann.save_file("a", "ann", 0);
    bob.save_file("a", "bob", 3);
    bob.run_json(&["resolve", "a"], 3);
    bob.write_file("a", "ann and bob");
    for expected_count in [1, 0] {
        let report = bob.run_json(&["resolve", "a", "-m", "merge\nof both"], 0);
        assert_eq!(list_fields(&report["files"], "path").len(), expected_count);
    }
    bob.write_file("a", "unsaved");
    bob.run_json(&["resolve", "a", "-m", "merge\nof both"], 1);
}
