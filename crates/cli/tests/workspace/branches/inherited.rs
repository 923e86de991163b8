//! Branches within a depot, whose files are inherited.

use serde_json::json;

use crate::user::{User, list_fields, start_pair};

fn create_branch(user: &User, source: &str, destination: &str, expected_status: i32) -> String {
    user.run_text(&["branch", "create", source, destination], expected_status)
}

#[test]
fn a_branch_is_one_change_whose_files_are_edited_and_branched_again() {
    let (cluster, ann, bob) = start_pair(&[("main/a", "1"), ("main/Art/b", "1"), ("main/c", "1")]);
    let report = ann.run_json(&["branch", "create", "game/main", "game/r1"], 0);
    assert_eq!([&report["number"], &report["change"], &report["copied_count"]], [1, 2, 0]);
    ann.save_file("main/a", "later", 0);
    assert!(create_branch(&bob, "game/MAIN", "game/R1", 0).contains("exists already"));
    let (source, inherited) = (&ann.get_log("main/c")[0], &bob.get_heads("r1/c")[0]);
    assert_eq!(inherited["copied_from"], json!({"path": "game/main/c", "id": source["id"]}));
    assert_eq!(inherited["file_id"], source["file_id"]);
    let shown = ann.run_json(&["show", "2"], 0);
    assert_eq!(
        list_fields(&shown["versions"], "path"),
        ["game/r1/a", "game/r1/Art/b", "game/r1/c"]
    );

    let release = User::new(&cluster, "b");
    release.run_json(&["clone", "game/r1", "."], 0);
    assert_eq!(release.read_text("a"), "1");
    release.run_json(&["lock", "a"], 0);
    release.write_file("a", "fix");
    release.run_json(&["mv", "Art/b", "moved"], 0);
    release.run_json(&["rm", "c"], 0);
    release.run_json(&["save", "-m", "fix"], 0);
    assert!(create_branch(&ann, "game/main", "game/r1", 1).contains("overlaps"));
    create_branch(&ann, "game/r1", "game/r2", 0);
    let nested = User::new(&cluster, "a");
    nested.run_json(&["clone", "game/r2", "."], 0);
    assert_eq!(nested.take_snapshot(), release.take_snapshot());
    assert_eq!(ann.get_heads("r2/moved")[0]["file_id"], ann.get_heads("main/Art/b")[0]["file_id"]);

    // The feed brings both branches to a workspace of the whole depot.
    bob.run_json(&["sync"], 0);
    assert_eq!([bob.read_text("r1/a"), bob.read_text("r2/moved")], ["fix", "1"]);
    assert_eq!(bob.take_snapshot(), User::create_clone(&cluster, "b").take_snapshot());
    release.run_json(&["sync", "--change", "2"], 0);
    assert_eq!(Vec::from_iter(release.take_snapshot().into_keys()), ["Art/b", "a", "c"]);
    assert_eq!(ann.run_json(&["verify", "game/r2"], 0)["failures"], json!([]));
    let branches = bob.run_json(&["branch", "list", "game"], 0)["branches"].take();
    assert_eq!(list_fields(&branches, "source"), ["game/main/", "game/r1/"]);
    assert_eq!([&branches[1]["source_number"], &branches[1]["number"]], [4, 5]);
}

#[test]
fn a_tag_of_a_numbered_tree_needs_no_copies_and_another_does() {
    let (cluster, ann, bob) = start_pair(&[("main/a", "1"), ("main/b", "1")]);
    ann.run_json(&["tag", "create", "game/whole", "--prefix", "game/", "--change", "1"], 0);
    ann.save_file("main/a", "2", 0);
    ann.run_json(&["changes"], 0);
    bob.save_file("main/b", "2", 0);
    bob.run_json(&["tag", "create", "game/mixed"], 0);
    for (tag, copied_count, texts) in [("game/whole", 0, ["1", "1"]), ("game/mixed", 2, ["1", "2"])]
    {
        let report = ann.run_json(&["branch", "create", "game/main", tag, "--tag", tag], 0);
        assert_eq!(report["copied_count"], copied_count);
        let user = User::new(&cluster, "a");
        user.run_json(&["clone", tag, "."], 0);
        assert_eq!(["a", "b"].map(|path| user.read_text(path)), texts);
    }
}

#[test]
fn a_taken_destination_and_a_source_with_a_conflict_are_refused() {
    let (_cluster, ann, bob) = start_pair(&[("main/a", "1"), ("main/art/b", "1")]);
    create_branch(&ann, "game/main", "game/old/1", 0);
    for destination in ["game/old", "game/old/1/art", "game/old/1/new", "game/main/art", "game"] {
        create_branch(&ann, "game/main", destination, 1);
    }
    assert!(create_branch(&ann, "game/absent", "game/r1", 1).contains("has no file"));
    ann.save_file("main/a", "ann", 0);
    ann.run_json(&["changes"], 0);
    bob.save_file("main/a", "bob", 3);
    assert!(create_branch(&ann, "game/main", "game/r1", 3).contains("game/main/a"));
    // That has numbered the second save, so this refusal precedes the mapping of the rights.
    create_branch(&ann, "game/main", "game/unmapped", 3);
    assert!(!ann.run_json(&["access", "list"], 0).to_string().contains("game/unmapped"));
    ann.run_json(&["branch", "create", "game/main", "game/r1", "--on-conflict", "newest"], 0);
    assert_eq!(ann.run_text(&["get", "game/r1/a", "-o", "-"], 0), "bob");
}

#[test]
fn a_token_lists_only_the_branches_in_which_it_reads() {
    let (_cluster, ann, _) = start_pair(&[("main/art/a", "1")]);
    for destination in ["game/open", "game/secret"] {
        create_branch(&ann, "game/main", destination, 0);
    }
    let ada = ann.use_token(&ann.create_token(&["--read=game/open/art/", "--write=game/ada/"]));
    let branches = ada.run_json(&["branch", "list"], 0)["branches"].take();
    assert_eq!(list_fields(&branches, "destination"), ["game/open/"]);
    create_branch(&ada, "game/open", "game/ada", 1);
    create_branch(&ada, "game/open/art", "game/ada", 0);
}

#[test]
fn a_branch_takes_a_message_also_if_it_is_copied() {
    let (_cluster, ann, _) = start_pair(&[("main/a", "1")]);
    for destination in ["game/r1", "release"] {
        ann.run_json(&["policy", "set", destination, "--message-pattern", "^T-1"], 0);
        ann.run_json(&["branch", "create", "game/main", destination, "-m", "T-1"], 0);
        let changes = ann.run_json(&["changes", destination], 0)["changes"].take();
        assert!(list_fields(&changes, "message")[0].starts_with("T-1"), "{changes}");
        assert_eq!(
            ann.run_json(&["branch", "create", "game/main", destination], 0)["is_new"],
            false
        );
    }
}

#[test]
fn verify_rebuilds_inherited_contents_once_for_all_branches() {
    const FILE_COUNT: u64 = 60;
    const BRANCH_COUNT: u64 = 5;
    let (_cluster, ann, _) = start_pair(&[("main/0", "0")]);
    (1..FILE_COUNT).for_each(|index| ann.write_file(&format!("main/{index}"), index.to_string()));
    ann.run_json(&["save", "-m", "add"], 0);
    for index in 0..BRANCH_COUNT {
        create_branch(&ann, "game/main", &format!("game/task/{index}"), 0);
    }
    let report = ann.run_json(&["verify", "task"], 0);
    assert_eq!(report["version_count"], FILE_COUNT * BRANCH_COUNT);
    // Each of two sites verifies every content, and up to 16 concurrent files of each later branch.
    let expected = 2 * FILE_COUNT..=2 * (FILE_COUNT + 16 * (BRANCH_COUNT - 1));
    assert!(expected.contains(&report["verified_count"].as_u64().unwrap()), "{report}");
}
