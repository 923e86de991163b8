//! Other commands between `merge` and its save, and between the two runs of an interrupted `switch`.

use std::fs;

use super::merges::{TEXT, clone_branch, start_branches};
use crate::common::proxy::{Proxy, Verdict};
use crate::common::{DevCluster, wait_until};
use crate::user::{User, list_fields};

const SAVE: [&str; 3] = ["save", "-m", "merge"];

/// Returns workspaces of `game/main` and of `game/dash`, which has an unsaved merge of an edit of `text`,
/// the new file `new`, and the deletion of `art/image`.
fn start_merge() -> (DevCluster, User, User) {
    let (cluster, main, dash) = start_branches();
    main.write_file("text", TEXT.replace('1', "main"));
    main.write_file("new", "new");
    main.write_file("art/kept", "kept");
    main.run_json(&["rm", "art/image"], 0);
    main.run_json(&SAVE, 0);
    dash.run_json(&["merge", "game/main"], 0);
    (cluster, main, dash)
}

/// Returns a proxy that gives each save `verdict`, and has no number for any change.
fn start_outage(cluster: &DevCluster, verdict: Verdict) -> Proxy {
    Proxy::start(&cluster.get_urls("a"), move |line| match line {
        _ if line.starts_with("POST /v1/changes") => verdict,
        _ if line.starts_with("GET /v1/position") && line.contains("change=") => {
            Verdict::Refuse(r#"{"error":"unavailable","message":"one site"}"#)
        }
        _ => Verdict::Forward,
    })
}

#[test]
fn a_merge_that_is_stored_after_its_abort_is_synced() {
    let (cluster, main, dash) = start_merge();
    let proxy = start_outage(&cluster, Verdict::DropReply);
    dash.use_failing_proxy(&proxy).run_json(&SAVE, 4);
    wait_until("the merge is visible", || !dash.get_heads("dash/new").is_empty());
    let refusal = dash.use_failing_proxy(&proxy).run_text(&["switch", "game/main"], 3);
    assert!(refusal.contains("deltastore merge --abort"), "{refusal}");
    let text = dash.use_failing_proxy(&proxy).run_text(&["merge", "--abort"], 0);
    assert!(text.contains("is abandoned"), "{text}");
    dash.run_json(&["sync"], 0);
    assert_eq!((dash.take_snapshot(), dash.list_unsaved()), (main.take_snapshot(), vec![]));
}

#[test]
fn the_save_of_an_aborted_merge_is_not_sent_again() {
    let (cluster, main, dash) = start_merge();
    dash.use_failing_proxy(&start_outage(&cluster, Verdict::DropRequest)).run_json(&SAVE, 4);
    dash.run_json(&["merge", "--abort"], 0);
    main.save_file("other", "\0main", 0);
    dash.save_file("other", "\0dash", 0);
    dash.run_json(&["merge", "game/main"], 3);
    assert_eq!(list_fields(&dash.run_json(&SAVE, 3)["refused"], "path"), ["other"]);
    assert!(dash.get_heads("dash/new").is_empty());
}

#[test]
fn a_merge_refuses_an_unsaved_file_in_a_directory_that_changes_its_case() {
    let (_cluster, main, dash) = start_branches();
    main.run_json(&["mv", "art", "Art"], 0);
    main.run_json(&SAVE, 0);
    dash.save_file("art/own", "saved", 0);
    dash.write_file("art/own", "unsaved");
    assert!(dash.run_text(&["merge", "game/main"], 1).contains("art/own"));
    dash.run_json(&["merge", "--abort"], 1);
    assert_eq!(dash.read_text("art/own"), "unsaved");
}

#[test]
fn fewer_includes_drop_no_unsaved_deletion() {
    let (_cluster, main, dash) = start_branches();
    dash.run_json(&["rm", "art/image"], 0);
    assert!(dash.run_text(&["sync", "--include", "text"], 1).contains("art/image"));
    dash.run_json(&["revert", "art"], 0);
    main.run_json(&["rm", "art/image"], 0);
    main.run_json(&SAVE, 0);
    dash.run_json(&["merge", "game/main"], 0);
    dash.run_json(&["sync", "--include", "text"], 1);
    dash.run_json(&["sync", "--include", "text", "--exact"], 0);
    assert!(dash.run_text(&SAVE, 1).contains("does not include"));
}

#[test]
fn a_moved_file_stays_in_the_merge() {
    let (_cluster, _main, dash) = start_merge();
    dash.run_json(&["mv", "new", "moved"], 0);
    dash.run_json(&["save", "moved", "-m", "part"], 3);
    dash.run_json(&["revert", "moved"], 0);
    assert_eq!(list_fields(&dash.run_json(&SAVE, 3)["refused"], "path"), ["moved"]);
}

#[test]
fn a_merge_that_fills_a_removed_empty_directory_is_saved() {
    let (_cluster, main, dash) = start_branches();
    fs::create_dir(main.root.join("sounds")).unwrap();
    main.run_json(&SAVE, 0);
    dash.run_json(&["merge", "game/main"], 0);
    dash.run_json(&SAVE, 0);
    main.run_json(&["rm", "sounds"], 0);
    main.run_json(&SAVE, 0);
    main.save_file("sounds/list", "list", 0);
    dash.run_json(&["merge", "game/main"], 0);
    assert_eq!(dash.run_json(&SAVE, 0)["merged_branch"], "game/main/");
}

#[test]
fn resolve_stores_no_part_of_a_merge() {
    let (cluster, _main, dash) = start_merge();
    clone_branch(&cluster, "game/dash").save_file("text", TEXT.replace('5', "dash"), 0);
    dash.run_json(&["sync"], 3);
    assert_eq!(list_fields(&dash.run_json(&["resolve", "text"], 3)["refused"], "path"), ["text"]);
    assert_eq!(dash.get_heads("dash/text")[0]["message"], "edit");
    assert_eq!(dash.run_json(&SAVE, 3)["merged_branch"], "game/main/");
    dash.run_json(&["resolve", "text"], 0);
    assert_eq!(dash.read_text("text"), TEXT.replace('1', "main").replace('5', "dash"));
}

#[test]
fn a_switch_refuses_an_unsaved_change_of_case() {
    let (_cluster, main, _) = start_branches();
    fs::rename(main.root.join("text"), main.root.join("Text")).unwrap();
    assert!(main.run_text(&["switch", "game/dash"], 3).contains("Text"));
    main.run_json(&["revert", "Text"], 0);
    main.run_json(&["mv", "art", "Art"], 0);
    assert!(main.run_text(&["switch", "game/dash"], 3).contains("Art/image"));
}

#[test]
#[cfg(target_os = "linux")]
fn an_interrupted_switch_keeps_the_files_that_were_ignored() {
    for prefix in ["game/main", "game/dash"] {
        let (_cluster, main, _) = start_branches();
        main.write_file(".deltastoreignore", "build/\n");
        main.write_file("text", "main");
        main.run_json(&SAVE, 0);
        main.write_file("build/output", "output");
        let writer = fs::OpenOptions::new().append(true).open(main.root.join("text")).unwrap();
        main.run_json(&["switch", "game/dash"], 1);
        drop(writer);
        for arguments in [&["status"][..], &["edit", "--no-lock", "text"], &["tag", "create", "t"]]
        {
            assert!(main.run_text(arguments, 3).contains("a switch has not ended"));
        }
        main.run_json(&["switch", prefix], 0);
        assert_eq!(main.read_text("build/output"), "output");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn status_diff_and_locks_work_beside_a_running_switch() {
    let (_cluster, main, dash) = start_branches();
    dash.write_file("text", "dash\n");
    dash.write_file("other", "dash\n");
    dash.run_json(&SAVE, 0);
    // The switch writes `other`, and stops at `text`.
    let writer = fs::OpenOptions::new().append(true).open(main.root.join("text")).unwrap();
    main.run_json(&["switch", "game/dash"], 1);
    drop(writer);
    let running = deltastore_workspace::Workspace::open(&main.root).unwrap();
    assert!(main.list_unsaved().is_empty());
    assert!(!main.run_text(&["status", "--remote"], 0).contains("warning"));
    main.run_json(&["locks"], 0);
    main.write_file("other", "edit\n");
    assert!(main.run_text(&["diff"], 0).contains("-dash\n+edit\n"));
    drop(running);
    assert!(main.run_text(&["status"], 3).contains("a switch has not ended"));
}

#[test]
fn a_buffer_from_before_a_merge_is_refused_after_a_shown_head_or_without_the_cache() {
    for shows_head in [true, false] {
        let (cluster, main, dash) = start_branches();
        main.save_file("text", TEXT.replace('1', "main"), 0);
        let buffer = TEXT.replace('5', "dash");
        dash.save_file("text", &buffer, 0);
        dash.run_json(&["merge", "game/main"], 0);
        if shows_head {
            clone_branch(&cluster, "game/dash").save_file("text", buffer.replace('3', "bob"), 0);
            dash.run_json(&["sync"], 3);
        } else {
            fs::create_dir_all(dash.root.join(".deltastore/cache")).unwrap();
            fs::remove_dir_all(dash.root.join(".deltastore/cache")).unwrap();
        }
        let merged = dash.read_text("text");
        dash.write_file("text", buffer + "later\n");
        assert_eq!(list_fields(&dash.run_json(&SAVE, 3)["suspected"], "path"), ["text"]);
        dash.write_file("text", merged + "later\n");
        assert_eq!(dash.run_json(&SAVE, 3 * i32::from(shows_head))["merged_branch"], "game/main/");
        assert_eq!(fs::read_dir(dash.root.join(".deltastore/unsaved")).unwrap().count(), 0);
    }
}

#[test]
fn a_buffer_from_before_a_merge_is_refused_after_a_move() {
    for uses_command in [true, false] {
        let (_cluster, main, dash) = start_branches();
        main.save_file("text", TEXT.replace('1', "main"), 0);
        let buffer = TEXT.replace('5', "dash");
        dash.save_file("text", &buffer, 0);
        dash.run_json(&["merge", "game/main"], 0);
        let merged = dash.read_text("text");
        dash.write_file("text", buffer + "later\n");
        match uses_command {
            true => drop(dash.run_json(&["mv", "text", "art/text"], 0)),
            false => fs::rename(dash.root.join("text"), dash.root.join("art/text")).unwrap(),
        }
        assert!(dash.run_text(&SAVE, 3).contains("--trust-parents"));
        dash.write_file("art/text", merged + "later\n");
        assert_eq!(dash.run_json(&SAVE, 0)["merged_branch"], "game/main/");
    }
}
