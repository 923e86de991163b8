//! `switch`.

use std::fs;
use std::os::unix::fs::MetadataExt;

use super::merges::{TEXT, clone_branch, start_branches};
use crate::user::{User, create_content, list_fields};

fn read_metadata(user: &User, path: &str) -> fs::Metadata {
    user.root.join(path).metadata().unwrap()
}

#[test]
fn a_switch_writes_only_the_difference_and_equals_a_clone() {
    let (cluster, main, dash) = start_branches();
    dash.run_json(&["mv", "art", "Art"], 0);
    dash.run_json(&["rm", "other"], 0);
    dash.write_file("other/nested", "a directory here");
    dash.write_file(".deltastorelockable", "image\n");
    dash.run_json(&["save", "-m", "dash"], 0);
    let (expected_main, inode) = (main.take_snapshot(), read_metadata(&main, "text").ino());
    main.run_json(&["switch", "game/dash"], 0);
    assert_eq!(main.take_snapshot(), clone_branch(&cluster, "game/dash").take_snapshot());
    assert!(read_metadata(&main, "Art/image").permissions().readonly());
    assert!(main.list_unsaved().is_empty());

    main.run_json(&["switch", "game/main"], 0);
    assert_eq!((main.take_snapshot(), read_metadata(&main, "text").ino()), (expected_main, inode));
    assert!(!read_metadata(&main, "art/image").permissions().readonly());
    main.run_json(&["switch", "game/dash"], 0);
    main.save_file("text", "saved in dash", 0);
    assert_eq!([main.get_log("main/text").len(), main.get_heads("dash/text").len()], [1, 1]);
    dash.run_json(&["sync"], 0);
    assert_eq!(dash.read_text("text"), "saved in dash");
}

#[test]
fn a_switch_refuses_whatever_it_would_lose() {
    let (_cluster, main, dash) = start_branches();
    dash.save_file("build.log", "saved in dash", 0);
    main.save_file(".deltastoreignore", "*.log\n", 0);
    let check_refusal = |prefix, expected_status, expected_text| {
        let (before, text) =
            (main.take_snapshot(), main.run_text(&["switch", prefix], expected_status));
        assert!(text.contains(expected_text), "{text}");
        assert_eq!(
            (main.take_snapshot(), &main.run_json(&["status"], 0)["prefix"]),
            (before, &"game/main/".into())
        );
    };
    check_refusal("game/dahs", 1, "has no files");
    for path in ["text", "untracked", "build.log"] {
        main.write_file(path, "unsaved");
        check_refusal("game/dash", 3, path);
        fs::remove_file(main.root.join(path)).unwrap();
        main.run_json(&["revert", "text"], 0);
    }
    main.run_json(&["rm", "other"], 0);
    check_refusal("game/dash", 3, "other");
    main.run_json(&["revert", "other"], 0);
    main.run_json(&["lock", "text"], 0);
    check_refusal("game/dash", 3, "locked");
    main.run_json(&["unlock", "text"], 0);
    main.write_file("other.log", "ignored");
    main.run_json(&["switch", "game/dash"], 0);
    assert_eq!(main.read_text("other.log"), "ignored");
}

#[test]
fn a_switch_keeps_its_includes_and_reports_conflicts() {
    let (cluster, _main, dash) = start_branches();
    let other = clone_branch(&cluster, "game/dash");
    dash.save_file("art/new", "new", 0);
    dash.save_file("art/image", "\x001", 0);
    other.save_file("art/image", "\x002", 3);
    let partial = User::new(&cluster, "a");
    partial.run_json(&["clone", "game/main", ".", "--include", "art", "--change", "1"], 0);
    let report = partial.run_json(&["switch", "game/dash"], 3);
    assert_eq!(list_fields(&report["conflicts"], "path"), ["art/image"]);
    assert_eq!(Vec::from_iter(partial.take_snapshot().into_keys()), ["art/new"]);
    partial.run_json(&["switch", "game/main"], 0);
    assert_eq!(Vec::from_iter(partial.take_snapshot().into_keys()), ["art/image"]);
}

#[test]
fn an_edit_of_the_other_branchs_version_is_stale() {
    let (_cluster, main, dash) = start_branches();
    let mut loaded = create_content(1, 200_000);
    main.save_file("scene", &loaded, 0);
    dash.save_file("scene", [&loaded[..100_000], &create_content(2, 100_000)].concat(), 0);
    let loaded_other = format!("other={}", main.get_heads("main/other")[0]["id"].as_str().unwrap());
    main.run_json(&["switch", "game/dash"], 0);
    main.write_file("other", "equal in both branches when it was loaded");
    main.run_json(&["save", "-m", "edit", "--loaded", &loaded_other], 0);
    loaded[7] ^= 1;
    main.write_file("scene", &loaded);
    assert_eq!(
        list_fields(&main.run_json(&["save", "-m", "stale"], 3)["suspected"], "path"),
        ["scene"]
    );
    main.run_json(&["save", "-m", "stale", "--save-stale"], 3);
    assert_eq!((main.get_heads("dash/scene").len(), main.read_text("text")), (2, TEXT.into()));
}
