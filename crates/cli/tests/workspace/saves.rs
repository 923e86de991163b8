//! What `save` checks before it stores anything, and what its exit status tells.

use std::fs;

use crate::common::proxy::{Proxy, Verdict};
use crate::save_checks::save_stale_edit;
use crate::user::{create_content, list_fields, start_pair};

fn edit_content(content: &[u8], offset: usize) -> Vec<u8> {
    [&content[..offset], b"edited", &content[offset + 3..]].concat()
}

#[test]
fn an_edit_of_a_replaced_version_has_that_version_as_its_parent() {
    let (_cluster, ann, bob) = start_pair(&[]);
    for (path, size) in [("small", 400), ("large", 5 << 20)] {
        let loaded = create_content(1, size);
        let loaded_id = ann.save_file(path, &loaded, 0);
        let mut newest = loaded.clone();
        for offset in [100, 200] {
            bob.run_json(&["sync"], 0);
            newest = edit_content(&newest, offset);
            ann.save_file(path, &newest, 0);
        }
        bob.run_json(&["sync"], 0);
        bob.write_file(path, edit_content(&loaded, 300));
        let id = save_stale_edit(&bob, path);
        let heads = bob.get_heads(path);
        assert_eq!(heads.iter().find(|head| head["id"] == id).unwrap()["parents"][0], loaded_id);
        bob.write_file(path, edit_content(&newest, 300));
        bob.run_json(&["resolve", path], 0);
        // An edit of the synced version raises no alarm.
        ann.run_json(&["sync"], 0);
        ann.save_file(path, edit_content(&edit_content(&newest, 300), 20), 0);
    }
}

#[test]
fn an_editor_that_writes_a_deleted_file_again_makes_a_conflict() {
    let (_cluster, ann, bob) = start_pair(&[]);
    let loaded = create_content(1, 400);
    for path in ["loaded", "unrelated"] {
        bob.save_file(path, &loaded, 0);
    }
    ann.run_json(&["sync"], 0);
    ann.run_json(&["rm", "loaded", "unrelated"], 0);
    ann.run_json(&["save", "-m", "delete"], 0);
    bob.run_json(&["sync"], 0);
    bob.write_file("loaded", edit_content(&loaded, 9));
    save_stale_edit(&bob, "loaded");
    bob.save_file("unrelated", create_content(2, 400), 0);
}

#[test]
fn deleting_much_of_the_tree_needs_rm_or_an_option() {
    let (_cluster, ann, bob) = start_pair(&[]);
    for path in
        (0..36).map(|index| format!("{}/{index}", ["missing", "moved", "removed"][index % 3]))
    {
        ann.write_file(&path, &path);
    }
    ann.run_json(&["save", "-m", "first"], 0);
    fs::rename(ann.root.join("moved"), ann.root.join("elsewhere")).unwrap();
    ann.run_json(&["rm", "removed"], 0);
    ann.run_json(&["save", "-m", "deliberate"], 0);
    fs::remove_dir_all(ann.root.join("missing")).unwrap();
    ann.write_file("new", "1");
    assert!(ann.run_text(&["save", "-m", "accident"], 1).contains("12 of 24 files are missing"));
    assert!(bob.get_heads("new").is_empty());
    ann.run_json(&["save", "-m", "confirmed", "--allow-mass-deletion"], 0);
    assert_eq!(bob.get_heads("missing/0")[0]["deleted"], true);
}

#[test]
fn rights_and_limits_are_checked_before_any_file_is_read() {
    let (_cluster, ann, bob) = start_pair(&[("same_size", "1")]);
    let restricted = ann.use_token(&ann.create_token(&["--read=game", "--write=game/art"]));
    ann.write_file("art/valid", "1");
    // Hashing these sparse files would take minutes.
    for (path, size) in [("art/too_large", 1 << 40), ("forbidden", 64 << 30)] {
        fs::File::create(ann.root.join(path)).unwrap().set_len(size).unwrap();
        let report = restricted.run_json(&["save", "-m", "refused"], 1);
        assert_eq!(list_fields(&report["failures"], "path"), [path]);
        fs::remove_file(ann.root.join(path)).unwrap();
    }
    ann.write_file("same_size", "2");
    assert!(restricted.run_text(&["save", "-m", "refused"], 1).contains("same_size: user="));
    assert!(bob.get_heads("art/valid").is_empty());
    restricted.run_json(&["save", "art", "-m", "allowed"], 0);
}

#[test]
fn a_save_that_stored_a_change_never_exits_with_1() {
    let (cluster, ann, _) = start_pair(&[("a", "1")]);
    let proxy =
        Proxy::start(&cluster.get_urls("a"), |line| match line.starts_with("PUT /v1/files") {
            true => Verdict::DropReply,
            false => Verdict::Forward,
        });
    ann.write_file("a", "2");
    ann.use_failing_proxy(&proxy).run_json(&["save", "-m", "edit"], 4);
    ann.write_file("back\\slash", "1");
    let report = ann.run_json(&["save", "-m", "edit"], 4);
    assert_eq!(list_fields(&report["files"], "path"), ["a"]);
    if let Ok(full_device) = fs::OpenOptions::new().write(true).open("/dev/full") {
        ann.write_file("a", "3");
        let mut command = ann.create_command(&["save", "a", "-m", "edit"]);
        assert_eq!(command.stdout(full_device).output().unwrap().status.code(), Some(0));
    }
}

#[test]
fn a_change_is_undone_on_purpose_without_a_conflict() {
    let join_lines =
        |first: &str, last: &str| format!("{first}\nthe second line\nthe third line\n{last}\n");
    let original = join_lines("the original first line", "1");
    let (_cluster, ann, bob) = start_pair(&[("generated", "original"), ("merged", &original)]);
    ann.save_file("merged", join_lines("something else altogether", "1"), 0);
    ann.save_file("merged", join_lines("something else altogether", "2"), 0);
    ann.save_file("generated", "changed", 0);
    bob.run_json(&["sync"], 0);
    bob.run_json(&["undo", "2"], 0);
    bob.run_json(&["save", "-m", "undo"], 0);
    bob.write_file("generated", "original");
    bob.run_json(&["save", "-m", "generate", "--trust-parents"], 0);
}

#[test]
fn the_check_for_stale_edits_downloads_only_deltas() {
    let (cluster, ann, bob) = start_pair(&[]);
    let proxy = Proxy::start(&cluster.get_urls("b"), |_| Verdict::Forward);
    let edit_content = |content: &[u8], offset: usize| {
        [&content[..offset], &create_content(offset as u64, 100), &content[offset + 100..]].concat()
    };
    for (seed, is_stale, is_damaged) in [(1, false, false), (2, true, false), (3, true, true)] {
        let (path, older) = (&seed.to_string(), create_content(seed, 3 << 20));
        let newer = edit_content(&older, 1000);
        bob.save_file(path, &older, 0);
        ann.run_json(&["sync", path], 0);
        ann.save_file(path, &newer, 0);
        bob.run_json(&["sync", path], 0);
        if is_damaged {
            bob.damage_cache();
            for entry in fs::read_dir(bob.root.join(".deltastore/cache/written")).unwrap() {
                fs::write(entry.unwrap().path(), vec![0; older.len()]).unwrap();
            }
        }
        let edited = edit_content(if is_stale { &older } else { &newer }, 2 << 20);
        bob.write_file(path, edited);
        bob.use_proxy(&proxy)
            .run_json(&["save", "-m", "edit", "--save-stale"], if is_stale { 3 } else { 0 });
        let byte_count = proxy.take_byte_count();
        assert_eq!(byte_count > 100_000, is_damaged, "byte_count={byte_count}");
        assert_eq!(bob.get_heads(path).len(), 1 + usize::from(is_stale));
    }
}

#[test]
fn the_check_for_stale_edits_outlasts_the_evictions_that_its_downloads_cause() {
    let (_cluster, ann, bob) = start_pair(&[]);
    let run_with_small_cache = |arguments: &[&str]| {
        let mut command = bob.create_command(arguments);
        command.env("DELTASTORE_CACHE_BYTES", (4 << 20).to_string()).output().unwrap()
    };
    let edit_content = |mut content: Vec<u8>, index: usize| {
        content[100_000 * index..][..1000].copy_from_slice(&create_content(index as u64, 1000));
        content
    };
    let mut versions = vec![create_content(100, 1 << 20)];
    for index in 0..6 {
        ann.save_file("a", &versions[index], 0);
        assert!(run_with_small_cache(&["sync"]).status.success());
        versions.push(edit_content(versions[index].clone(), index));
    }
    for (loaded_index, expected_status) in [(0, 3), (3, 3), (5, 0)] {
        bob.write_file("a", edit_content(versions[loaded_index].clone(), 9));
        let output = run_with_small_cache(&["save", "-m", "edit"]);
        assert_eq!(output.status.code(), Some(expected_status), "{loaded_index} {output:?}");
    }
}

#[test]
fn a_cache_inside_a_workspace_is_never_saved_and_removes_no_other_directory() {
    let (_cluster, ann, mut bob) = start_pair(&[("contents/2024/a", "kept")]);
    bob.cache_directory = bob.root.clone();
    ann.save_file("b", "downloaded", 0);
    bob.run_json(&["sync"], 0);
    assert!(bob.root.join(".deltastore-cache").is_dir());
    assert_eq!((bob.read_text("contents/2024/a"), bob.list_unsaved()), ("kept".into(), Vec::new()));
}
