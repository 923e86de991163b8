//! The evidence of a stale edit: the version that an editor names, access times, and bytes.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use serde_json::json;
use tempfile::TempDir;

use crate::common::proxy::{Proxy, Verdict};
use crate::merges::{edit_line, number_lines};
use crate::save_checks::{create_long_text, save_stale_edit, write_stale_edit};
use crate::unmerged_edits::{assert_lines, save_line};
use crate::user::{User, create_content, list_fields, start_pair};

/// Returns a clone beside the build, because `TMPDIR` may be on tmpfs, whose access times have another use.
fn clone_on_disk(user: &User) -> (TempDir, User) {
    let (directory, mut clone) =
        (TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), user.clone());
    clone.root = directory.path().into();
    clone.run_json(&["clone", "game", "."], 0);
    // A read within the clock tick of the write leaves no evidence.
    std::thread::sleep(std::time::Duration::from_millis(20));
    (directory, clone)
}

/// Returns a scene with new addresses, among which its `position` is no evidence.
fn create_scene(seed: u64, position: u8) -> Vec<u8> {
    let mut scene = [create_content(0, 50_000), create_content(seed, 10_000)].concat();
    scene[55_000] = position;
    scene
}

fn write_by_rename(user: &User, path: &str, content: impl AsRef<[u8]>) {
    user.write_file("temporary", content);
    fs::rename(user.root.join("temporary"), user.root.join(path)).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn a_file_that_an_editor_replaced_without_reading_it_is_refused() {
    let (_cluster, ann, _) = start_pair(&[]);
    let steps = [
        "stale",
        "own save",
        "two syncs",
        "status",
        "revert",
        "move",
        "reload",
        "in place",
        "never read",
        "unrelated",
        "build",
    ];
    for (index, step) in steps.into_iter().enumerate() {
        let mut path = &*index.to_string();
        ann.save_file(path, create_scene(1, 0), 0);
        let (_directory, bob) = clone_on_disk(&ann);
        match step {
            "never read" => {}
            "own save" => {
                drop((bob.save_file(path, create_scene(2, 0), 0), ann.run_json(&["sync"], 0)))
            }
            _ => drop(fs::read(bob.root.join(path)).unwrap()),
        }
        for seed in 3..4 + u64::from(step == "two syncs") {
            ann.save_file(path, create_scene(seed, 1), 0);
            bob.run_json(&["sync"], 0);
        }
        match step {
            "status" => drop((bob.run_json(&["edit", path], 0), bob.run_json(&["status"], 0))),
            "reload" => drop(fs::read(bob.root.join(path)).unwrap()),
            "revert" => {
                write_by_rename(&bob, path, create_scene(8, 0));
                bob.run_json(&["revert", path], 0);
            }
            _ => {}
        }
        if step != "build" {
            bob.run_json(&["edit", path], 0);
        }
        match step {
            "in place" => bob.write_file(path, create_scene(9, 1)),
            "unrelated" => write_by_rename(&bob, path, create_content(9, 60_000)),
            _ => write_by_rename(&bob, path, create_scene(9, 0)),
        }
        if step == "move" {
            bob.run_json(&["mv", path, "moved"], 0);
            path = "moved";
        }
        let is_stale = index < 6;
        let output = bob.create_command(&["save", "-m", "edit", "--json"]).output().unwrap();
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(
            list_fields(&report["suspected"], "path"),
            Vec::from_iter(is_stale.then_some(path)),
            "step={step}"
        );
        if is_stale {
            assert_eq!((output.status.code(), &report["files"]), (Some(3), &json!([])));
            bob.run_json(&["save", "-m", "edit", "--trust-parents"], 0);
        }
        assert_eq!(
            fs::read_dir(bob.root.join(".deltastore/unread")).map_or(0, Iterator::count),
            0,
            "step={step}"
        );
        ann.run_json(&["sync"], 0);
    }
}

#[test]
fn a_small_edit_of_a_live_blender_is_refused_unless_it_reloads_the_scene() {
    let (_cluster, ann, _) = start_pair(&[(".deltastoreignore", "*.blend1")]);
    let program =
        "import bpy, sys\nfor line in sys.stdin: exec(line); print('finished', flush=True)";
    let start_blender = |user: &User| {
        let mut command = Command::new("blender");
        command.args(["--factory-startup", "-b", "--python-expr", program]).current_dir(&user.root);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (mut input, mut lines) =
            (child.stdin.take().unwrap(), BufReader::new(child.stdout.take().unwrap()).lines());
        std::thread::spawn(move || child.wait());
        let path = user.root.join("scene.blend");
        move |statement: &str| {
            writeln!(input, "wm, path = bpy.ops.wm, {path:?}; {statement}").unwrap();
            assert!(lines.any(|line| line.unwrap() == "finished"), "statement={statement:?}");
        }
    };
    let mut run_for_ann = start_blender(&ann);
    run_for_ann("wm.save_as_mainfile(filepath=path)");
    ann.run_json(&["save", "-m", "first"], 0);
    let (_directory, bob) = clone_on_disk(&ann);
    let mut run_for_bob = start_blender(&bob);
    run_for_bob("wm.open_mainfile(filepath=path)");
    run_for_ann("bpy.data.objects['Cube'].location.x += 2; wm.save_mainfile()");
    ann.run_json(&["save", "-m", "move"], 0);
    bob.run_json(&["sync"], 0);
    bob.run_json(&["edit", "scene.blend"], 0);
    run_for_bob("bpy.data.objects['Cube'].scale.z *= 2; wm.save_mainfile()");
    assert_eq!(
        list_fields(&bob.run_json(&["save", "-m", "scale"], 3)["suspected"], "path"),
        ["scene.blend"]
    );
    bob.run_json(&["revert", "scene.blend"], 0);
    bob.run_json(&["edit", "scene.blend"], 0);
    run_for_bob(
        "wm.open_mainfile(filepath=path); bpy.data.objects['Cube'].scale.z *= 2; wm.save_mainfile()",
    );
    bob.run_json(&["save", "-m", "scale"], 0);
}

#[test]
fn the_version_that_an_editor_names_replaces_all_other_evidence() {
    let (_cluster, ann, bob) = start_pair(&[("a=b", &create_long_text()), ("other", "1")]);
    let get_option = |path: &str| {
        let report = bob.run_json(&["status", path], 0);
        format!("--loaded=a=b={}", report["versions"][path].as_str().unwrap())
    };
    let (first_option, loaded_text) = (get_option("a=b"), bob.read_text("a=b"));
    ann.save_file("a=b", format!("{loaded_text}ann\n"), 0);
    bob.run_json(&["sync"], 0);
    let (second_option, heads) = (get_option("a=b"), bob.get_heads("a=b"));
    bob.write_file("a=b", format!("{loaded_text}bob\n"));
    let report = bob.run_json(&["save", "-m", "edit", &first_option], 3);
    assert_eq!(
        (&report["suspected"][0]["heads"][0]["id"], &report["files"]),
        (&heads[0]["id"], &json!([]))
    );
    for (option, status, cause) in [
        (get_option("other"), 1, "is no version of"),
        (second_option.replace("a=b", "absent"), 1, "is no file"),
        ("--loaded=other=12".into(), 2, "full version id"),
    ] {
        assert!(bob.run_text(&["save", "-m", "edit", &option], status).contains(cause));
    }
    // The refusal outlives the option.
    assert_eq!(bob.run_json(&["save", "-m", "edit"], 3)["files"], json!([]));
    let report = bob.run_json(&["save", "-m", "edit", "--save-stale"], 3);
    assert_eq!((&report["stale"], bob.get_heads("a=b").len()), (&json!(["a=b"]), 2));
    bob.run_json(&["resolve", "a=b", "--take", heads[0]["id"].as_str().unwrap()], 0);
    bob.write_file("a=b", &loaded_text);
    bob.run_json(&["save", "-m", "reverse"], 3);
    bob.run_json(&["save", "-m", "reverse", &get_option("a=b")], 0);
}

#[test]
fn a_buffer_that_is_many_syncs_old_loses_no_edit() {
    for (changes_mode, loaded_index) in [(false, 0), (false, 2), (false, 5), (true, 0)] {
        let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
        let (mut loaded_text, mut lines) = (String::new(), vec!["stale".to_owned()]);
        for index in 0..7 {
            if index == loaded_index {
                loaded_text = bob.read_text("a");
            }
            if changes_mode && index > 0 {
                let permissions = fs::Permissions::from_mode([0o644, 0o755][index % 2]);
                fs::set_permissions(ann.root.join("a"), permissions).unwrap();
                ann.run_json(&["save", "-m", "mode"], 0);
            } else {
                lines.push(format!("ann {index}"));
                save_line(&ann, "a", 10 + 50 * index, &lines[lines.len() - 1], 0);
            }
            bob.run_json(&["sync"], 0);
        }
        bob.write_file("a", loaded_text.replace("line 900\n", "stale\n"));
        save_stale_edit(&bob, "a");
        bob.run_json(&["resolve", "a"], 0);
        assert_lines(&bob, "a", &Vec::from_iter(lines.iter().map(String::as_str)));
    }
}

#[test]
fn a_stale_edit_is_found_after_another_edit_a_new_state_or_with_a_shared_line() {
    for step in ["edit", "init", "shared"] {
        let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
        if step == "shared" {
            crate::merges::edit_line(&ann, "a", 900, "stale");
        }
        save_line(&ann, "a", 5, "ann", 0);
        bob.run_json(&["sync"], 0);
        match step {
            "edit" => save_line(&bob, "a", 300, "script", 0),
            "init" => {
                fs::remove_dir_all(bob.root.join(".deltastore")).unwrap();
                bob.run_json(&["init", "game"], 0);
                bob.run_json(&["sync"], 0);
            }
            _ => {}
        }
        write_stale_edit(&bob);
        crate::merges::edit_line(&bob, "a", 700, "bob");
        save_stale_edit(&bob, "a");
        bob.run_json(&["resolve", "a"], 0);
        assert_lines(&bob, "a", &["ann", "bob", "stale"]);
    }
}

#[test]
fn an_own_edit_can_be_changed_back_after_a_sync() {
    let (_cluster, ann, bob) = start_pair(&[("a", &create_long_text())]);
    save_line(&ann, "a", 5, "ann", 0);
    bob.run_json(&["sync"], 0);
    let synced_text = bob.read_text("a");
    bob.save_file("a", synced_text.replace("line 1", "own 1"), 0);
    bob.save_file("a", synced_text.replace("line 900\n", "bob\n"), 0);
}

#[test]
fn a_reversal_that_keeps_a_later_saved_edit_is_not_stale() {
    let first_text = create_long_text();
    let (_cluster, _, bob) = start_pair(&[("a", &first_text)]);
    bob.save_file("a", format!("debug\n{first_text}"), 0);
    bob.run_json(&["sync", "--change", "1"], 0);
    bob.run_json(&["sync"], 0);
    bob.save_file("a", format!("debug\n{first_text}work\n"), 0);
    bob.save_file("a", format!("{first_text}work\n"), 0);
}

#[test]
fn a_buffer_from_before_an_unsaved_result_is_refused() {
    let first_text = create_long_text();
    // With a later edit, the result of `undo` is no version.
    for (command, later_line) in [("undo", ""), ("undo", "later\n"), ("restore", "")] {
        for (names_version, is_reloaded) in
            [(false, false), (true, false), (false, true), (true, true)]
        {
            let (_cluster, ann, bob) = start_pair(&[("a", &first_text)]);
            let first_id = ann.get_heads("a")[0]["id"].as_str().unwrap().to_owned();
            ann.save_file("a", format!("bad\n{first_text}"), 0);
            if !later_line.is_empty() {
                ann.save_file("a", format!("bad\n{first_text}{later_line}"), 0);
            }
            bob.run_json(&["sync"], 0);
            let load_file = || {
                let id = bob.run_json(&["status", "a"], 0)["versions"]["a"].clone();
                (bob.read_text("a"), format!("--loaded=a={}", id.as_str().unwrap()))
            };
            let stale_buffer = load_file();
            match command {
                "undo" => bob.run_json(&["undo", "2"], 0),
                _ => bob.run_json(&["restore", "a", "--version", &first_id], 0),
            };
            let (text, option) = if is_reloaded { load_file() } else { stale_buffer };
            bob.write_file("a", format!("{text}bob\n"));
            let mut arguments = vec!["save", "-m", "edit"];
            arguments.extend(names_version.then_some(&*option));
            let report = bob.run_json(&arguments, if is_reloaded { 0 } else { 3 });
            assert_eq!(list_fields(&report["files"], "path").len(), usize::from(is_reloaded));
            if !is_reloaded {
                bob.run_json(&["save", "-m", "edit", "--trust-parents"], 0);
            }
        }
    }
}

/// Known issue: without the mark of `edit`, only the bytes are evidence.
#[test]
#[should_panic(expected = "the stale edit is missed")]
fn a_small_stale_edit_of_an_unmarked_scene_is_refused() {
    let (_cluster, ann, _) = start_pair(&[]);
    ann.save_file("scene", create_scene(1, 0), 0);
    let (_directory, bob) = clone_on_disk(&ann);
    fs::read(bob.root.join("scene")).unwrap();
    ann.save_file("scene", create_scene(2, 1), 0);
    bob.run_json(&["sync"], 0);
    write_by_rename(&bob, "scene", create_scene(3, 0));
    let output = bob.create_command(&["save", "-m", "edit"]).output().unwrap();
    assert_eq!(output.status.code(), Some(3), "the stale edit is missed");
}

#[test]
fn the_check_of_a_large_file_reads_no_version_from_the_site() {
    let (cluster, ann, bob) = start_pair(&[]);
    let create_scene = |edited_indexes: &[usize]| {
        let mut scene = create_content(0, 3 << 20);
        edited_indexes.iter().for_each(|index| scene[index << 20..][..5000].reverse());
        scene
    };
    ann.save_file("scene", create_scene(&[]), 0);
    bob.run_json(&["sync"], 0);
    bob.save_file("scene", create_scene(&[0]), 0);
    ann.run_json(&["sync"], 0);
    let proxy = Proxy::start(&cluster.get_urls("a"), |line| match line.contains("/v1/read") {
        true => Verdict::Refuse(r#"{"error": "invalid_request", "message": "injected"}"#),
        false => Verdict::Forward,
    });
    let kept_directory = ann.root.join(".deltastore/cache/written");
    for (edited_indexes, status, kept_count) in [(&[2][..], 3, 1), (&[0, 2], 0, 0)] {
        ann.write_file("scene", create_scene(edited_indexes));
        ann.use_proxy(&proxy).run_json(&["save", "-m", "edit"], status);
        assert_eq!(fs::read_dir(&kept_directory).unwrap().count(), kept_count);
    }
}

#[test]
fn a_buffer_from_before_the_merge_of_a_larger_edit_is_refused() {
    let (_cluster, ann, bob) = start_pair(&[]);
    let steps = ["resolve", "markers", "tool", "later tool", "unshelve", "unshelve and save"];
    for (index, step) in steps.into_iter().enumerate() {
        for is_reloaded in [false, true] {
            let path = &*format!("{index}-{is_reloaded}");
            ann.run_json(&["sync"], 0);
            ann.save_file(path, number_lines(), 0);
            bob.run_json(&["sync"], 0);
            if matches!(step, "markers" | "tool" | "later tool") {
                edit_line(&ann, path, 28, "overlap");
            }
            save_line(&ann, path, 2, "ann", 0);
            for number in [5, 8, 11, 14, 17, 20, 28] {
                edit_line(&bob, path, number, &format!("bob {number}"));
            }
            let stale_buffer = bob.read_text(path);
            bob.write_file("decision", stale_buffer.replace("line 2\n", "ann\n"));
            if step.starts_with("unshelve") {
                let report = bob.run_json(&["shelve", path, "-m", "edit"], 0);
                bob.run_json(&["revert", path], 0);
                bob.run_json(&["sync"], 0);
                bob.run_json(&["unshelve", report["shelf"].as_str().unwrap()], 0);
            } else {
                bob.run_json(&["sync"], 3);
            }
            if matches!(step, "markers" | "later tool") {
                bob.run_json(&["resolve", path], 3);
            }
            if step == "markers" {
                bob.write_file(path, bob.read_text("decision"));
            }
            match step {
                "resolve" | "markers" => drop(bob.run_json(&["resolve", path], 0)),
                "unshelve and save" => drop(bob.run_json(&["save", path, "-m", "merge"], 0)),
                "unshelve" => {}
                _ => {
                    drop(bob.run_json(&["resolve", path, "--tool", r#"cp decision "$MERGED""#], 0))
                }
            }
            fs::remove_file(bob.root.join("decision")).unwrap();
            let _ = fs::remove_dir_all(bob.root.join(".deltastore/cache"));
            if is_reloaded {
                // Removing an own line reverses nothing of the other user's change.
                bob.save_file(path, bob.read_text(path).replace("bob 11\n", "line 11\n"), 0);
            } else {
                bob.write_file(path, stale_buffer + "later\n");
                let report = bob.run_json(&["save", "-m", "edit"], 3);
                assert_eq!(list_fields(&report["suspected"], "path"), [path], "step={step}");
                save_stale_edit(&bob, path);
                bob.run_json(&["resolve", path], 0);
                assert_lines(&bob, path, &["later"]);
            }
            assert_lines(&bob, path, &["ann", "bob 5"]);
        }
    }
}
