//! Commands that are killed, or whose system calls on the workspace fail.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Output};

use crate::holder::FileHolder;
use crate::merges::{edit_line, number_lines};
use crate::unix::run_wrapped;
use crate::user::{User, start_pair};

/// Runs the client without capabilities, so that file permissions also apply to root.
fn run_unprivileged(user: &User, arguments: &[&str]) -> Output {
    run_wrapped(user, &["unshare", "--user"], arguments)
}

fn change_mode(user: &User, mode: &str, path: &str) {
    let status = Command::new("chmod").args(["-R", mode]).arg(user.root.join(path)).status();
    assert!(status.unwrap().success());
}

/// Runs the client with `injection` applied to the system calls on `directory`.
fn run_with_directory_fault(user: &User, directory: &str, injection: &str, arguments: &[&str]) {
    let (path, injection) = (user.root.join(directory), format!("inject={injection}"));
    let wrapper = ["strace", "-f", "-P", path.to_str().unwrap(), "-e", &injection];
    let output = run_wrapped(user, &wrapper, arguments);
    assert!(!output.status.success(), "{output:?}");
}

#[test]
fn an_edit_after_a_sync_that_replaced_nothing_is_not_stale() {
    let (_cluster, ann, bob) = start_pair(&[("art/a", &number_lines())]);
    edit_line(&ann, "art/a", 5, "ann");
    ann.run_json(&["save", "-m", "ann"], 0);
    run_with_directory_fault(&bob, "art", "renameat2:signal=KILL", &["sync"]);
    edit_line(&bob, "art/a", 25, "bob");
    bob.run_json(&["save", "-m", "bob"], 3);
    assert_eq!(bob.get_heads("art/a").len(), 2);
}

#[test]
fn exact_sync_fails_if_it_cannot_remove_a_directory() {
    let (_cluster, ann, bob) = start_pair(&[("plugins/old/a", "1"), ("plugins/b", "2")]);
    ann.run_json(&["rm", "plugins/old"], 0);
    ann.run_json(&["save", "-m", "remove"], 0);
    run_with_directory_fault(&bob, "plugins", "unlinkat:error=EIO", &["sync", "--exact"]);
    assert!(bob.root.join("plugins/old").read_dir().unwrap().next().is_none());
    bob.run_json(&["sync", "--exact"], 0);
    assert!(!bob.root.join("plugins/old").exists());
}

#[test]
fn the_repetition_of_an_interrupted_mv_or_cp_completes_it() {
    let (_cluster, ann, bob) = start_pair(&[("old/a", "1"), ("old/sub/b", "2")]);
    fs::create_dir(ann.root.join("old/void")).unwrap();
    ann.run_json(&["save", "-m", "directory"], 0);
    bob.run_json(&["sync"], 0);
    for command in ["mv", "cp"] {
        for fault in ["signal=KILL", "error=EIO"] {
            let arguments = [command, "old", "new"];
            run_with_directory_fault(&ann, "new/sub", &format!("renameat2:{fault}"), &arguments);
            assert!(ann.root.join("new/a").exists() && !ann.root.join("new/sub/b").exists());
            let [actual, expected] = [&ann, &bob].map(|user| {
                user.run_json(&arguments, 0);
                let outcome = (user.take_snapshot(), user.list_unsaved());
                user.run_json(&["revert", "."], 0);
                outcome
            });
            assert_eq!(actual, expected, "command={command} fault={fault}");
        }
    }
}

#[test]
fn a_reverted_mv_is_not_resumed() {
    let (_cluster, ann, _) = start_pair(&[("old/a", "1"), ("old/sub/b", "2")]);
    run_with_directory_fault(&ann, "new/sub", "renameat2:signal=KILL", &["mv", "old", "new"]);
    ann.run_json(&["revert", "."], 0);
    fs::create_dir(ann.root.join("new")).unwrap();
    ann.run_json(&["mv", "old", "new"], 0);
    assert_eq!(Vec::from_iter(ann.take_snapshot().into_keys()), ["new/old/a", "new/old/sub/b"]);
}

#[test]
fn a_failed_mv_keeps_an_empty_directory() {
    let (_cluster, ann, _) = start_pair(&[("file", "1")]);
    fs::create_dir(ann.root.join("saved")).unwrap();
    ann.run_json(&["save", "-m", "directory"], 0);
    fs::create_dir(ann.root.join("unsaved")).unwrap();
    let expected = ann.list_unsaved();
    for directory in ["saved", "unsaved"] {
        ann.run_text(&["mv", directory, "file/new"], 1);
        assert!(ann.root.join(directory).is_dir(), "directory={directory}");
    }
    assert_eq!(ann.list_unsaved(), expected);
}

#[test]
fn the_repetition_of_an_interrupted_undo_completes_it() {
    let (_cluster, ann, _) = start_pair(&[("a", "1\n2\n3\n"), ("sub/b", "1\n2\n3\n")]);
    for text in ["one\n2\n3\n", "one\n2\nthree\n"] {
        ["a", "sub/b"].iter().for_each(|path| ann.write_file(path, text));
        ann.run_json(&["save", "-m", "edit"], 0);
    }
    ann.run_json(&["changes"], 0);
    run_with_directory_fault(&ann, "sub", "renameat2:signal=KILL", &["undo", "2"]);
    let read_texts = || ["a", "sub/b"].map(|path| ann.read_text(path));
    assert_eq!(read_texts(), ["1\n2\nthree\n", "one\n2\nthree\n"]);
    ann.run_json(&["undo", "2"], 0);
    assert_eq!(read_texts(), ["1\n2\nthree\n"; 2]);
}

#[test]
fn revert_does_not_succeed_with_work_left_after_a_failed_directory_read() {
    let (_cluster, ann, _) = start_pair(&[("art/a", "1"), ("art/b", "2"), ("art/c", "3")]);
    let (expected, mut wrong_indexes) = (ann.take_snapshot(), Vec::new());
    for call_index in 1.. {
        ann.write_file("art/a", "edit");
        ann.run_json(&["mv", "art/b", "new/b"], 0);
        fs::rename(ann.root.join("art/c"), ann.root.join("art/C")).unwrap();
        let injection = format!("inject=getdents64:error=EIO:when={call_index}");
        let wrapper = ["strace", "-f", "-e", "trace=getdents64", "-y", "-e", &injection];
        let output = run_wrapped(&ann, &wrapper, &["revert", "."]);
        let unsaved = ann.list_unsaved();
        if output.status.success() && !(unsaved.is_empty() && ann.take_snapshot() == expected) {
            wrong_indexes.push((call_index, unsaved));
        }
        ann.run_json(&["revert", "."], 0);
        assert_eq!(ann.take_snapshot(), expected, "call_index={call_index}");
        if !String::from_utf8_lossy(&output.stderr).contains("INJECTED") {
            assert!(call_index > 1, "{output:?}");
            break;
        }
    }
    assert_eq!(wrong_indexes, []);
}

#[test]
fn an_unreadable_lockable_file_leaves_no_synced_file_writable() {
    let (_cluster, ann, bob) = start_pair(&[(".deltastorelockable", "*.map")]);
    ann.save_file("a.map", "1", 0);
    change_mode(&bob, "a-r", ".deltastorelockable");
    let output = run_unprivileged(&bob, &["sync"]);
    assert!(output.status.success(), "{output:?}");
    assert!(fs::metadata(bob.root.join("a.map")).unwrap().permissions().readonly());
}

#[test]
fn reading_commands_work_in_a_read_only_workspace() {
    let (_cluster, ann, _) = start_pair(&[("a", "1"), ("b", "2")]);
    ann.write_file("a", "edit");
    ann.run_json(&["changes"], 0);
    for arguments in [
        &["get", "a"][..],
        &["ls", "."],
        &["log", "a"],
        &["changes"],
        &["locks"],
        &["status"],
        &["diff"],
    ] {
        change_mode(&ann, "a-w", "");
        let output = run_unprivileged(&ann, arguments);
        change_mode(&ann, "u+w", "");
        assert!(output.status.success(), "arguments={arguments:?} {output:?}");
        assert_eq!(output.stdout, ann.create_command(arguments).output().unwrap().stdout);
    }
}

#[test]
#[should_panic(expected = "save stored a partly written file")]
fn save_refuses_a_file_whose_writer_neither_a_lease_nor_proc_shows() {
    let (_cluster, _, bob) = start_pair(&[("a", "1")]);
    let script = "exec 3>a; printf partial >&3; echo; read line";
    let holder = FileHolder::start(Command::new("sh").args(["-c", script]), &bob);
    let path = bob.root.join("a");
    let namespace = ["unshare", "--map-root-user", "--pid", "--fork", "--mount-proc"];
    let tracer = ["strace", "-f", "-P", path.to_str().unwrap(), "-e", "inject=fcntl:error=EACCES"];
    let output = run_wrapped(&bob, &[&namespace[..], &tracer].concat(), &["save", "-m", "edit"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("INJECTED"), "{output:?}");
    drop(holder);
    assert_eq!(bob.get_log("a").len(), 1, "save stored a partly written file");
}

#[test]
fn a_command_that_is_killed_after_its_grant_keeps_the_lock_only_if_repeated() {
    let (_cluster, ann, bob) = start_pair(&[
        (".deltastorelockable", "*.umap"),
        ("maps/castle.umap", "1"),
        ("held.umap", "1"),
    ]);
    bob.run_json(&["edit", "held.umap"], 0);
    for (command, is_repeated) in [("edit", false), ("lock", false), ("edit", true)] {
        ann.run_json(&["edit", "maps/castle.umap"], 0);
        ann.save_file("maps/castle.umap", format!("{command} {is_repeated}"), 0);
        let arguments = [command, "maps/castle.umap", "held.umap", "--accept-update"];
        run_with_directory_fault(&bob, "maps", "renameat2:signal=KILL", &arguments);
        if is_repeated {
            bob.run_json(&arguments, 0);
        }
        bob.run_json(&["sync"], 0);
        ann.run_json(&["edit", "maps/castle.umap"], if is_repeated { 3 } else { 0 });
        ann.run_json(&["edit", "held.umap"], 3);
    }
}

#[test]
fn a_forced_exact_sync_removes_outputs_in_read_only_and_unreadable_directories() {
    let (_cluster, ann, farm) = start_pair(&[("code/main", "1")]);
    ann.save_file("code/main", "2", 0);
    for path in ["out/cache/module/a", "out/work/b", "code/generated"] {
        farm.write_file(path, "output");
    }
    for (mode, path) in [("a-w", "out"), ("a-w", "code")] {
        change_mode(&farm, mode, path);
    }
    fs::set_permissions(farm.root.join("out/work"), fs::Permissions::from_mode(0o000)).unwrap();
    assert_eq!(run_unprivileged(&farm, &["sync", "--exact"]).status.code(), Some(1));
    let output = run_unprivileged(&farm, &["sync", "--exact", "--force"]);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(farm.take_snapshot(), ann.take_snapshot());
    assert!(!farm.root.join("out").exists());
}

#[test]
fn a_forced_exact_sync_removes_unreadable_files_and_a_linked_ignore_file() {
    let (_cluster, ann, farm) = start_pair(&[("code/main", "1"), ("code/library", "1")]);
    ann.save_file("code/main", "2", 0);
    farm.write_file("out/secret", "output");
    for path in ["code/main", "code/library", "out/secret"] {
        change_mode(&farm, "000", path);
    }
    std::os::unix::fs::symlink("../code/main", farm.root.join("out/.deltastoreignore")).unwrap();
    assert!(!run_unprivileged(&farm, &["sync", "--exact"]).status.success());
    assert!(farm.root.join("out/secret").exists());
    let output = run_unprivileged(&farm, &["sync", "--exact", "--force"]);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(farm.take_snapshot(), ann.take_snapshot());
}

/// Makes the volume of the current directory look like ext4 with `data=writeback`.
const WRITEBACK_SCRIPT: &str = "mount -t tmpfs none /sys; mount -t tmpfs none /proc/fs
    mkdir -p /sys/dev/block /proc/fs/ext4/disk
    ln -s disk /sys/dev/block/$(stat -c %Hd:%Ld .)
    echo data=writeback > /proc/fs/ext4/disk/options";

#[test]
fn sync_on_a_writeback_volume_frees_a_file_only_after_its_directory_is_synced() {
    let (_cluster, ann, bob) = start_pair(&[("art/a", "1"), ("art/b", "1")]);
    let script = &format!(
        r#"{WRITEBACK_SCRIPT}
        exec strace -fy -e trace=fsync,renameat,renameat2,unlink,unlinkat "$0" "$@""#
    );
    ann.write_file("art/a", "2");
    for arguments in [["status", "art/a"], ["rm", "art/a"]] {
        ann.run_json(&arguments, 0);
        ann.run_json(&["save", "-m", "change"], 0);
        let wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script];
        let output = run_wrapped(&bob, &wrapper, &["sync"]);
        let trace = String::from_utf8_lossy(&output.stderr);
        let is_move = |line: &&str| line.contains("rename") && line.contains("/art>, \"a\"");
        let mut later_calls = trace.lines().skip_while(|line| !is_move(line));
        let next_call = later_calls.find(|line| line.contains("fsync(") || line.contains("unlink"));
        let is_synced =
            next_call.is_some_and(|line| line.contains("fsync(") && line.contains("/art>"));
        assert!(output.status.success() && is_synced, "{trace}");
    }
}

#[test]
fn sync_below_a_mount_point_of_a_writeback_volume_frees_a_file_only_after_its_directory_is_synced()
{
    let (_cluster, ann, bob) = start_pair(&[("art/a", "1"), ("art/b", "1")]);
    ann.run_json(&["rm", "art/a"], 0);
    ann.run_json(&["save", "-m", "change"], 0);
    let script = format!(
        r#"{WRITEBACK_SCRIPT}; mount --bind art art
        exec strace -fy -e trace=fsync,close,unlinkat "$0" "$@""#
    );
    let wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-ec", &script];
    let output = run_wrapped(&bob, &wrapper, &["sync"]);
    let trace = String::from_utf8_lossy(&output.stderr);
    let mut calls = trace.lines();
    // An open descriptor keeps the blocks allocated.
    for [call, argument] in
        [["unlinkat(", "/art>, \"a\""], ["fsync(", "/art>"], ["close(", "/art/a"]]
    {
        assert!(calls.any(|line| line.contains(call) && line.contains(argument)), "{call} {trace}");
    }
}
