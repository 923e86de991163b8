//! Syncs to fixed trees and to parts of a tree, where status 0 means exactly that tree.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::common::proxy::{Proxy, Verdict};
use crate::user::{User, list_differences, list_fields, start_pair};

#[test]
fn local_differences_from_a_tag_are_named_or_discarded() {
    let files = [(".deltastoreignore", "*.tmp"), ("edited", "1"), ("missing", "1"), ("x/y", "1")];
    let (_cluster, ann, farm) = start_pair(&files);
    ann.save_file("blocked/new", "1", 0);
    ann.run_json(&["tag", "create", "release"], 0);
    fs::remove_file(farm.root.join("missing")).unwrap();
    ["edited", "output/a", "cache.tmp"].iter().for_each(|path| farm.write_file(path, "2"));
    let report = farm.run_json(&["sync", "--tag", "release"], 3);
    assert_eq!(
        list_differences(&report),
        ["modified edited", "missing missing", "untracked output/a"]
    );
    fs::remove_dir_all(farm.root.join("blocked")).unwrap();
    fs::rename(farm.root.join("x"), farm.root.join("X")).unwrap();
    [".deltastoreignore", "blocked"].iter().for_each(|path| farm.write_file(path, "other"));
    farm.run_json(&["sync", "--tag", "release", "--exact"], 0);
    ann.write_file("cache.tmp", "2");
    assert_eq!(farm.take_snapshot(), ann.take_snapshot());
    assert!(!farm.root.join("output").exists());
}

#[test]
fn a_partial_or_empty_target_is_reported() {
    let (cluster, ann, bob) = start_pair(&[("level", "1"), ("sandbox/a", "1")]);
    ann.run_json(&["tag", "create", "all"], 0);
    ann.run_json(&["tag", "create", "part", "--prefix", "game/sandbox"], 0);
    assert_eq!(
        list_differences(&bob.run_json(&["sync", "--tag", "part"], 3)),
        ["outside_tag level"]
    );
    bob.run_json(&["sync", "sandbox", "--tag", "part"], 0);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
    let intern = User::new(&cluster, "a").use_token(&ann.create_token(&["--read=game/sandbox/"]));
    assert!(intern.run_text(&["clone", "game", "1", "--tag", "all"], 3).contains("rights hide"));
    intern.run_json(&["clone", "game", "2", "--tag", "all", "--include", "sandbox"], 0);
    assert!(intern.run_text(&["clone", "game/sandbox/typo", "3"], 0).contains("no files"));
}

#[test]
fn a_pinned_file_is_not_saved() {
    let (_cluster, ann, bob) = start_pair(&[("a", "1"), ("b", "1")]);
    ann.run_json(&["tag", "create", "game/1.0"], 0);
    bob.run_json(&["sync", "--tag", "game/1.0"], 0);
    for path in ["a", "new"] {
        bob.write_file(path, "2");
        let text = bob.run_text(&["save", path, "-m", "fix"], 1);
        assert!(
            text.contains("`deltastore branch create game DESTINATION --tag game/1.0`"),
            "{text}"
        );
    }
    bob.run_json(&["sync"], 0);
    bob.run_json(&["sync", "b", "--tag", "game/1.0"], 0);
    bob.run_json(&["save", "-m", "current"], 0);
    bob.write_file("b", "2");
    bob.run_json(&["save", "-m", "pinned"], 1);
}

#[test]
fn a_workspace_holds_only_its_included_directories() {
    let (cluster, ann, bob) =
        start_pair(&[("art/a", "1"), ("artwork", "1"), ("code/b", "1"), ("maps/c", "1")]);
    ann.save_file("code/b", "ann", 0);
    bob.save_file("code/b", "a conflict elsewhere", 3);
    let farm = User::new(&cluster, "a");
    let list_paths = || farm.take_snapshot().into_keys().collect::<Vec<_>>();
    farm.run_json(&["clone", "game", ".", "--include", "Art", "--include", "maps"], 0);
    ["art/new", "code/new", "maps/new"].iter().for_each(|path| ann.write_file(path, "1"));
    ann.run_json(&["save", "-m", "second"], 0);
    farm.run_json(&["sync"], 0);
    assert_eq!(list_paths(), ["art/a", "art/new", "maps/c", "maps/new"]);
    farm.write_file("maps/c", "unsaved");
    farm.run_json(&["sync", "--include", "art"], 3);
    farm.write_file("art.meta", "guid: 2");
    assert_eq!(
        farm.run_json(&["save", "-m", "kept"], 3)["excluded"],
        serde_json::json!(["maps/c"])
    );
    farm.run_json(&["save", "art.meta", "-m", "named"], 1);
    farm.run_json(&["mv", "art/a", "code/a"], 1);
    assert!(ann.get_heads("art.meta").is_empty());
    fs::remove_file(farm.root.join("art.meta")).unwrap();
    farm.run_json(&["sync", "--include", "art", "--include", "maps"], 0);
    farm.run_json(&["save", "-m", "kept"], 0);
    farm.run_json(&["sync", "--include", "art"], 0);
    assert_eq!(list_paths(), ["art/a", "art/new"]);
    farm.run_json(&["sync", "--include", ".", "--on-conflict", "newest"], 0);
    assert_eq!((list_paths().len(), farm.read_text("maps/c")), (7, "unsaved".into()));
}

#[test]
fn log_and_heads_accept_paths_relative_to_the_current_directory() {
    let (_cluster, ann, _) = start_pair(&[("art/a", "1"), ("b", "1")]);
    let mut in_art = ann.clone();
    in_art.root.push("art");
    for (path, expected) in [("a", "game/art/a"), ("../b", "game/b"), ("game/b", "game/b")] {
        assert_eq!(in_art.run_json(&["heads", path], 0)["heads"][0]["path"], expected);
        assert_eq!(in_art.run_json(&["log", path], 0)["versions"][0]["path"], expected);
    }
}

#[test]
fn ignore_files_above_a_partial_workspace_apply() {
    let (cluster, ..) = start_pair(&[
        (".deltastoreignore", "*.tmp\n/art/ui/cache/\n/new\n"),
        ("art/.deltastoreignore", "!kept.tmp\n"),
        ("art/ui/a", "1"),
    ]);
    for (arguments, directory) in [
        (&["clone", "game/art/ui", "."][..], ""),
        (&["clone", "game/art", ".", "--include", "ui"], "ui/"),
        (&["clone", "game", ".", "--include", "art/ui"], "art/ui/"),
    ] {
        let user = User::new(&cluster, "a");
        user.run_json(arguments, 0);
        let paths = ["a", "b.tmp", "cache/c", "kept.tmp", "new"].map(|n| [directory, n].concat());
        paths[1..].iter().for_each(|path| user.write_file(path, "local"));
        user.run_json(&["sync", "--exact"], 0);
        assert_eq!(Vec::from_iter(user.take_snapshot().into_keys()), paths[..3], "{arguments:?}");
    }
}

#[test]
fn an_exact_sync_keeps_the_files_that_are_ignored_before_or_after_it() {
    let (_cluster, ann, _) = start_pair(&[(".deltastoreignore", "after")]);
    ann.save_file(".deltastoreignore", "before", 0);
    ["after", "before/a", "never"].iter().for_each(|path| ann.write_file(path, "local"));
    let list_paths = || Vec::from_iter(ann.take_snapshot().into_keys());
    assert_eq!(ann.run_json(&["status", "--ignored"], 0)["ignored"], serde_json::json!(["before"]));
    for _ in 0..2 {
        let report = ann.run_json(&["sync", "--exact", "--change", "1"], 3);
        assert_eq!(list_differences(&report), ["ignored before/a"]);
        assert_eq!(list_paths(), [".deltastoreignore", "after", "before/a"]);
    }
    ann.run_json(&["sync", "--exact", "--force", "--change", "1"], 0);
    assert_eq!(list_paths(), [".deltastoreignore", "after"]);
    ann.write_file("before/a", "output");
    ann.run_json(&["sync", "--exact", "--change", "1"], 0);
}

#[test]
fn an_exact_sync_keeps_an_ignored_file_at_a_saved_path_or_under_an_unsaved_pattern() {
    let (_cluster, ann, _) = start_pair(&[(".deltastoreignore", ""), ("local.cfg", "default")]);
    ann.run_json(&["rm", "local.cfg"], 0);
    ann.write_file(".deltastoreignore", "local.cfg");
    ann.run_json(&["save", "-m", "ignore"], 0);
    ann.write_file("art/.deltastoreignore", "key");
    ["local.cfg", "art/key"].iter().for_each(|path| ann.write_file(path, "private"));
    for _ in 0..2 {
        let report = ann.run_json(&["sync", "--exact", "--change", "1"], 3);
        assert_eq!(list_differences(&report), ["ignored art/key", "ignored local.cfg"]);
        assert_eq!(["local.cfg", "art/key"].map(|path| ann.read_text(path)), ["private"; 2]);
    }
    ann.run_json(&["sync", "--exact", "--force", "--change", "1"], 0);
    assert_eq!(ann.read_text("local.cfg"), "default");
}

#[test]
fn only_a_forced_sync_discards_ignored_files_that_collide_with_the_target() {
    let files = [(".deltastoreignore", ""), ("build", "1"), ("cache/a", "1"), ("objects", "1")];
    let (_cluster, ann, _) = start_pair(&files);
    ann.save_file(".deltastoreignore", "build/\ncache\n*.o\n", 0);
    ann.write_file("other.o", "output");
    let expected = ann.take_snapshot();
    ann.run_json(&["tag", "create", "release"], 0);
    ann.run_json(&["rm", "build", "cache", "objects"], 0);
    ann.run_json(&["save", "-m", "delete"], 0);
    let outputs = ["build/x/output", "cache", "objects/a.o"];
    // In the second round, the outputs replace tracked files.
    for _ in 0..2 {
        outputs.iter().for_each(|path| ann.write_file(path, "output"));
        let report = ann.run_json(&["sync", "--exact", "--tag", "release"], 3);
        assert_eq!(list_differences(&report), outputs.map(|path| format!("ignored {path}")));
        assert_eq!(outputs.map(|path| ann.read_text(path)), ["output"; 3]);
        ann.run_json(&["sync", "--exact", "--force", "--tag", "release"], 0);
        assert_eq!(ann.take_snapshot(), expected);
        fs::remove_dir_all(ann.root.join("cache")).unwrap();
        ["build", "objects"].iter().for_each(|path| fs::remove_file(ann.root.join(path)).unwrap());
    }
    ann.write_file("build/.git/config", "repository");
    ann.write_file("build/source", "repository");
    ann.run_json(&["sync", "--exact", "--force", "--tag", "release"], 1);
    assert_eq!(ann.read_text("build/source"), "repository");
}

#[test]
fn an_exact_sync_of_a_part_or_to_a_tag_keeps_what_that_tree_ignores_above_it() {
    let (cluster, ann, _) = start_pair(&[
        (".deltastoreignore", "*.old"),
        ("code/.deltastoreignore", "*.tmp"),
        ("code/engine/.deltastoreignore", "!source.*"),
    ]);
    let first = ann.get_log(".deltastoreignore")[0]["change"].as_str().unwrap().to_owned();
    ann.write_file(".deltastoreignore", "*.new");
    ann.write_file("code/.deltastoreignore", "");
    ann.write_file("readme", "1");
    ann.run_json(&["save", "-m", "edit"], 0);
    ann.run_json(&["sync"], 0);
    ann.run_json(&["sync", "--change", &first, ".deltastoreignore", "code"], 0);
    ann.run_json(&["tag", "create", "mixed"], 0);
    for target in [&["--change", &first, "engine"][..], &["--tag", "mixed"]] {
        let farm = User::new(&cluster, "a");
        farm.run_json(&["clone", "game/code", "."], 0);
        let outputs = ["engine/a.new", "engine/a.old", "engine/a.tmp", "other/a.new"];
        outputs.iter().for_each(|path| farm.write_file(path, "output"));
        farm.write_file("engine/source.old", "untracked");
        farm.run_json(&[&["sync", "--exact"], target].concat(), 0);
        assert_eq!(outputs.map(|path| farm.root.join(path).exists()), [true; 4], "{target:?}");
        assert!(!farm.root.join("engine/source.old").exists() && farm.list_unsaved().is_empty());
        farm.run_json(&["sync"], 0);
        assert_eq!(farm.list_unsaved(), ["added engine/a.old", "added engine/a.tmp"]);
    }
}

#[test]
fn an_exact_sync_changes_nothing_outside_its_tag() {
    let (cluster, ann, bob) = start_pair(&[("art/a", "1"), ("code/b", "1")]);
    ann.run_json(&["tag", "create", "directory", "--prefix", "game/art"], 0);
    let artist = User::new(&cluster, "a");
    artist.run_json(&["clone", "game", ".", "--include", "art"], 0);
    artist.run_json(&["tag", "create", "partial"], 0);
    ["code/b", "code/new"].iter().for_each(|path| bob.write_file(path, "unsaved"));
    let expected = bob.take_snapshot();
    for tag in ["directory", "partial"] {
        bob.write_file("art/a", "unsaved");
        let report = bob.run_json(&["sync", "--exact", "--tag", tag], 3);
        assert_eq!(list_differences(&report), ["outside_tag code/b", "outside_tag code/new"]);
        assert_eq!(bob.take_snapshot(), expected);
    }
}

#[test]
fn an_exact_sync_restores_a_respelled_directory_that_has_an_ignore_file() {
    let files = [("Art/.deltastoreignore", "*.tmp"), ("Art/wall", "1"), ("main.c", "1")];
    let (_cluster, ann, farm) = start_pair(&files);
    for is_emptied in [false, true] {
        fs::rename(farm.root.join("Art"), farm.root.join("art")).unwrap();
        if is_emptied {
            fs::remove_dir_all(farm.root.join("art")).unwrap();
        }
        ["main.c", "stale.o", "art/a.o"].iter().for_each(|path| farm.write_file(path, "output"));
        farm.run_json(&["sync", "--exact", "--change", "1"], 0);
        assert_eq!(farm.take_snapshot(), ann.take_snapshot());
    }
}

#[test]
fn a_new_file_that_equals_an_old_version_survives_a_sync() {
    let (_cluster, ann, bob) = start_pair(&[("readme", "1")]);
    for path in ["deleted", "edited"] {
        ann.save_file(path, "", 0);
        bob.write_file(path, "");
    }
    ann.run_json(&["rm", "deleted"], 0);
    ann.write_file("edited", "2");
    ann.run_json(&["save", "-m", "second"], 0);
    assert_eq!(list_fields(&bob.run_json(&["sync"], 3)["unsaved"], "path"), ["edited"]);
    assert_eq!(bob.list_unsaved(), ["added deleted", "added edited"]);
}

#[test]
fn a_sync_does_not_split_a_move_by_another_program() {
    let (_cluster, ann, bob) = start_pair(&[("hero", "content")]);
    let moves = [(&ann, "knight", "paladin", 0), (&bob, "paladin", "knight", 3)];
    for (user, own_path, _, status) in moves {
        user.run_json(&["mv", "hero", own_path], 0);
        user.run_json(&["save", "-m", "rename"], status);
    }
    for (user, own_path, other_path, _) in moves {
        fs::rename(user.root.join(own_path), user.root.join(other_path)).unwrap();
        assert_eq!(list_fields(&user.run_json(&["sync"], 3)["unsaved"], "path"), [other_path]);
        assert!(user.list_unsaved().contains(&format!("added {other_path}")));
    }
}

#[test]
fn included_directories_get_no_part_of_a_change_even_if_their_feed_cannot_be_read() {
    let (cluster, ann, _) = start_pair(&[("a/f", "1"), ("b/f", "1")]);
    let (url, has_saved) = (cluster.get_urls("a"), AtomicBool::new(false));
    // The save precedes the listing of only one directory, and a damaged cursor stands for an expired one.
    let save_between_listings = move |line: &str| {
        let is_second = line.starts_with("GET /v1/tree/pages") && line.contains("game%2Fb");
        if is_second && !has_saved.swap(true, Ordering::SeqCst) {
            ["a/f", "b/f"].iter().for_each(|path| ann.write_file(path, "2"));
            ann.run_json(&["save", "-m", "both"], 0);
        }
        Verdict::Forward
    };
    let damage_cursor = |_, chunk: &mut [u8]| {
        let name = b"\"cursor\":\"";
        if let Some(index) = chunk.windows(name.len()).position(|window| window == name) {
            chunk[index + name.len()] = b'!';
        }
        true
    };
    let proxy = Proxy::start_with_filter(&url, save_between_listings, damage_cursor);
    let farm = User::new(&cluster, "a").use_proxy(&proxy);
    farm.run_json(&["clone", "game", ".", "--include", "a", "--include", "b"], 0);
    assert_eq!(["a/f", "b/f"].map(|path| farm.read_text(path)), ["1"; 2]);
    farm.run_json(&["sync"], 0);
    assert_eq!(["a/f", "b/f"].map(|path| farm.read_text(path)), ["2"; 2]);
}

#[test]
fn a_tag_of_a_partial_workspace_says_that_it_is_partial() {
    let (_cluster, ann, bob) = start_pair(&[("art/a", "1"), ("code/b", "1")]);
    assert_eq!(ann.run_json(&["tag", "create", "game/all"], 0)["is_partial"], false);
    ann.run_json(&["sync", "--include", "art"], 0);
    assert!(ann.run_text(&["tag", "create", "game/part"], 0).contains("(partial"));
    assert!(bob.run_text(&["sync", "--tag", "game/part"], 3).contains("the tag is partial"));
    ann.run_json(&["sync", "--tag", "game/part"], 0);
    bob.run_json(&["sync", "--tag", "game/part", "--include", "art", "--include", "code"], 3);
}

#[test]
fn a_partial_tag_is_not_taken_for_the_whole_tree() {
    let (cluster, ann, _) = start_pair(&[("Art/a", "1"), ("code/b", "1")]);
    let artist = User::new(&cluster, "a");
    artist.run_json(&["clone", "game", ".", "--include", "Art"], 0);
    artist.run_json(&["tag", "create", "partial"], 0);
    ann.save_file("Art/a", "2", 0);
    ann.run_json(&["restore", ".", "--tag", "partial"], 3);
    assert!(ann.list_unsaved().is_empty());
    ann.run_json(&["restore", "art", "--tag", "partial"], 0);
    assert_eq!(ann.list_unsaved(), ["modified Art/a"]);
    ann.run_json(&["branch", "create", "game", "release", "--tag", "partial"], 3);
    ann.run_json(&["branch", "create", "game/Art", "release", "--tag", "partial"], 0);
}

#[test]
fn a_tag_omits_no_file_that_a_conflict_has_kept_from_the_workspace() {
    let (cluster, ann, bob) = start_pair(&[("a", "1")]);
    ann.run_json(&["rm", "a"], 0);
    ann.run_json(&["save", "-m", "deletion"], 0);
    bob.run_json(&["sync"], 0);
    let builder = User::create_clone(&cluster, "a");
    for (paths, tag) in [(["a", "a"], "game/1"), (["b", "b/c"], "game/2")] {
        ann.save_file(paths[0], "ann", 0);
        if paths[0] != paths[1] {
            builder.run_json(&["sync", paths[0]], 0);
        }
        bob.save_file(paths[1], "bob", 3);
        builder.run_json(&["sync"], 3);
        assert!(builder.run_text(&["tag", "create", tag], 3).contains("would lack"));
        builder.run_json(&["sync", "--on-conflict", "newest"], 0);
        builder.run_json(&["tag", "create", tag], 0);
    }
}

#[test]
fn the_hint_of_a_refused_tag_keeps_the_pinned_tree() {
    let (cluster, ann, bob) = start_pair(&[("version", "1")]);
    ann.save_file("a", "ann", 0);
    bob.save_file("a", "bob", 3);
    ann.save_file("version", "2", 0);
    let builder = User::new(&cluster, "a");
    builder.run_json(&["clone", "game", ".", "--change", "3"], 3);
    let text = builder.run_text(&["tag", "create", "game/1"], 3);
    assert!(text.contains("`deltastore sync --change 3 --on-conflict newest`"), "{text}");
    builder.run_json(&["sync", "version"], 0);
    let text = builder.run_text(&["tag", "create", "game/1"], 3);
    assert!(text.contains("`deltastore sync a --change 3 --on-conflict newest`"), "{text}");
}

#[test]
fn a_pinned_sync_moves_the_parent_of_unsaved_work_only_forward() {
    let (_cluster, ann, bob) = start_pair(&[("a", "first")]);
    ann.save_file("a", "second", 0);
    ann.save_file("a", "first", 0);
    ann.run_json(&["undo", "3"], 0);
    for number in ["1", "2"] {
        ann.run_json(&["sync", "--change", number], 3);
    }
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.read_text("a"), "second");

    ann.save_file("a", "generated", 0);
    ann.run_json(&["tag", "create", "game/1"], 0);
    bob.write_file("a", "generated");
    bob.run_json(&["sync", "--tag", "game/1"], 0);
}

#[test]
fn an_include_that_matches_nothing_is_refused_before_any_file_changes() {
    let (cluster, ann, bob) = start_pair(&[("art/textures/a", "1"), ("code/b", "1")]);
    let (snapshot, farm) = (bob.take_snapshot(), User::new(&cluster, "a"));
    let includes = ["--include", "code", "--include", "art/texture"];
    for (user, command) in [(&bob, &["sync"][..]), (&farm, &["clone", "game", "."])] {
        let text = user.run_text(&[command, &includes].concat(), 1);
        assert!(text.contains("--include=\"art/texture\" matches no file"), "{text}");
    }
    assert_eq!(bob.take_snapshot(), snapshot);
    assert_eq!(bob.run_json(&["status"], 0)["included"], serde_json::json!([]));
    assert_eq!(fs::read_dir(&farm.root).unwrap().count(), 0);

    // A directory may be newer than the target, or exist only in the workspace.
    ann.save_file("maps/c", "1", 0);
    let text = farm.run_text(&["clone", "game", ".", "--change", "1", "--include", "maps"], 0);
    assert!(text.contains("\"maps\" has no files") && !text.contains("this prefix"), "{text}");
    bob.write_file("sounds/d", "1");
    bob.run_json(&["sync", "--include", "sounds"], 0);
    assert_eq!(Vec::from_iter(bob.take_snapshot().into_keys()), ["sounds/d"]);
    let text = bob.run_text(&["sync", "code/b"], 1);
    assert!(text.contains("does not include path=\"code/b\""), "{text}");
}

#[test]
fn status_names_a_pinned_file() {
    let (_cluster, ann, _) = start_pair(&[("Hero", "1"), ("other", "1")]);
    ann.save_file("Hero", "2", 0);
    ann.run_json(&["sync", "Hero", "--change", "1"], 0);
    assert!(ann.run_text(&["status"], 0).contains("Hero is pinned to --change 1"));
    let expected = serde_json::json!([{"path": "Hero", "pin": {"change": 1}}]);
    assert_eq!(ann.run_json(&["status"], 0)["path_pins"], expected);
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.run_json(&["status"], 0)["path_pins"], serde_json::json!([]));
}
