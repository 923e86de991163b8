//! What only a Unix client has: symbolic links, modes, mappings, mount points and system calls.

use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::{Command, Output};
use std::time::{Duration, UNIX_EPOCH};

use crate::common::proxy::{Proxy, Verdict};
use crate::directories::list_entries;
use crate::holder::FileHolder;
use crate::user::{User, list_fields, start_pair};

/// Runs the client with `arguments` as the last arguments of `wrapper`.
pub fn run_wrapped(user: &User, wrapper: &[&str], arguments: &[&str]) -> Output {
    let client = user.create_command(arguments);
    let mut command = Command::new(wrapper[0]);
    command.args(&wrapper[1..]).arg(client.get_program()).args(client.get_args());
    command.envs(client.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.current_dir(&user.root).output().unwrap()
}

/// Runs the client while `strace` tampers with its system calls as `injection` says.
fn run_with_injection(user: &User, injection: &str, arguments: &[&str]) -> Output {
    let injection = format!("inject={injection}");
    run_wrapped(user, &["strace", "-f", "-o", "/dev/null", "-e", &injection], arguments)
}

#[test]
fn symbolic_links_are_versioned_and_never_followed() {
    let (cluster, ann, bob) = start_pair(&[("Versions/A/Audio", "1"), ("x/a", "2")]);
    let outside = User::new(&cluster, "a");
    let read_link = |path| fs::read_link(bob.root.join(path)).unwrap();
    let save_and_sync = || {
        ann.run_json(&["save", "-m", "links"], 0);
        bob.run_json(&["sync"], 0);
        assert_eq!(list_entries(&bob.root), list_entries(&ann.root));
        assert!(ann.list_unsaved().is_empty() && bob.list_unsaved().is_empty());
    };
    ann.run_json(&["rm", "x"], 0);
    symlink(&outside.root, ann.root.join("x")).unwrap();
    symlink("A", ann.root.join("Versions/Current")).unwrap();
    save_and_sync();
    assert_eq!((read_link("x"), read_link("Versions/Current")), (outside.root.clone(), "A".into()));
    ann.run_json(&["cp", "Versions", "Copy"], 0);
    ann.run_json(&["rm", "x", "Versions/Current"], 0);
    ann.write_file("x/b", "3");
    symlink("B", ann.root.join("Versions/Current")).unwrap();
    save_and_sync();
    assert_eq!(
        (read_link("Copy/Current"), read_link("Versions/Current")),
        ("A".into(), "B".into())
    );
    assert_eq!(list_entries(&outside.root), [""; 0]);
}

#[test]
fn a_volume_without_executable_bits_or_links_keeps_those_of_the_versions() {
    let (_cluster, ann, bob) = start_pair(&[]);
    ann.write_file("build.sh", "1");
    fs::set_permissions(ann.root.join("build.sh"), fs::Permissions::from_mode(0o755)).unwrap();
    symlink("old", ann.root.join("link")).unwrap();
    ann.run_json(&["save", "-m", "first"], 0);
    for (injection, path) in [("/chmod:retval=0", "build.sh"), ("/^symlink:error=EPERM", "link")] {
        let run_command = |arguments: &[&str]| {
            let output = run_with_injection(&bob, injection, arguments);
            assert!(output.status.success(), "{output:?}");
        };
        run_command(&["sync", path]);
        assert!(!bob.take_snapshot()[path].1);
        bob.write_file(path, "new");
        run_command(&["mv", path, &format!("moved/{path}")]);
        run_command(&["save", "-m", "edit", path, &format!("moved/{path}")]);
    }
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.take_snapshot()["moved/build.sh"], (b"new".into(), true));
    assert_eq!(fs::read_link(ann.root.join("moved/link")).unwrap().as_os_str(), "new");
}

#[test]
fn an_edit_through_a_mapping_is_never_missed() {
    let (_cluster, ann, mut bob) = start_pair(&[("scene", "0")]);
    let memory_directory = tempfile::tempdir_in("/dev/shm").unwrap();
    for root in [bob.root.clone(), memory_directory.path().into()] {
        bob.root = root;
        bob.run_json(&["clone", "game", "."], 0);
        let map_file = || {
            let file = File::options().read(true).write(true).open(bob.root.join("scene")).unwrap();
            // SAFETY: nothing truncates the file during the test.
            (unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap(), file)
        };
        let (mut mapping, file) = map_file();
        // On tmpfs, a write to a page that was read first changes no timestamp.
        mapping[0] = std::hint::black_box(mapping[0]) + 1;
        assert_eq!(
            list_fields(&bob.run_json(&["save", "-m", "first"], 0)["files"], "path"),
            ["scene"]
        );
        mapping[0] += 1;
        drop((mapping, file));
        assert_eq!(bob.list_unsaved(), ["modified scene"]);
        bob.run_json(&["save", "-m", "second"], 0);
        ann.run_json(&["sync"], 0);
        assert_eq!(ann.read_text("scene"), bob.read_text("scene"));
    }
}

#[test]
fn a_file_that_is_open_for_writing_is_neither_replaced_nor_removed() {
    let (_cluster, ann, bob) = start_pair(&[("a", "1"), ("b", "1"), ("c", "1")]);
    ann.run_json(&["rm", "b"], 0);
    ["a", "c"].iter().for_each(|path| ann.write_file(path, "2"));
    ann.run_json(&["save", "-m", "second"], 0);
    // A descriptor of this process would live on in the children that other tests are starting.
    let mut shell = Command::new("sh");
    let holder = FileHolder::start(shell.args(["-c", "exec 3>>a 4>>b; echo; read _"]), &bob);
    bob.run_json(&["sync"], 3);
    assert_eq!(["a", "b", "c"].map(|path| bob.read_text(path)), ["1", "1", "2"]);
    assert!(bob.run_text(&["rm", "a"], 1).contains("another program has it open for writing"));
    drop(holder);
    bob.run_json(&["sync"], 0);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
}

#[test]
fn a_sync_that_is_killed_at_any_change_of_the_tree_ends_with_the_tree_of_a_clone() {
    let (cluster, ann, _) = start_pair(&[("art/maps/a", "1"), ("art/b", "2"), ("old/c", "3")]);
    ann.save_file("removed", "5", 0);
    ann.save_file("edited", "6", 0);
    ann.run_json(&["tag", "create", "old"], 0);
    ann.run_json(&["rm", "removed"], 0);
    ann.run_json(&["mv", "edited", "renamed"], 0);
    ann.write_file("renamed", "7");
    for [source, destination] in [["art/b", "art/B"], ["art", "Art"], ["old", "new/er"]] {
        ann.run_json(&["mv", source, destination], 0);
    }
    ann.write_file("Art/B", "4");
    fs::create_dir(ann.root.join("empty")).unwrap();
    symlink("Art", ann.root.join("link")).unwrap();
    ann.run_json(&["save", "-m", "second"], 0);
    let bob = User::create_clone(&cluster, "b");
    for call in ["renameat", "renameat2", "mkdirat", "unlinkat", "fdatasync"] {
        for call_number in 1.. {
            bob.run_json(&["sync", "--tag", "old"], 0);
            let injection = format!("{call}:signal=KILL:when={call_number}");
            let is_complete = run_with_injection(&bob, &injection, &["sync"]).status.success();
            assert_eq!(bob.list_unsaved(), [""; 0], "{injection}");
            bob.run_json(&["sync"], 0);
            assert_eq!(list_entries(&bob.root), list_entries(&ann.root), "{injection}");
            assert_eq!(bob.take_snapshot(), ann.take_snapshot(), "{injection}");
            if is_complete {
                assert!(call_number > 1, "sync makes no call={call}");
                break;
            }
        }
    }
}

#[test]
fn each_file_is_synced_before_its_rename_and_each_directory_before_the_state() {
    let (_cluster, ann, bob) = start_pair(&[]);
    (0..50).for_each(|index| ann.write_file(&format!("directory{index}/a"), index.to_string()));
    ann.run_json(&["save", "-m", "first"], 0);
    let wrapper = ["strace", "-f", "-q", "-y", "-e", "trace=fsync,fdatasync,syncfs,renameat2"];
    let trace = String::from_utf8(run_wrapped(&bob, &wrapper, &["sync"]).stderr).unwrap();
    let calls: Vec<_> = trace.lines().collect();
    let find_sync = |suffix: &str, start: usize| {
        let is_sync = |call: &&str| call.contains("sync(") && call.contains(&format!("{suffix}>"));
        start + calls[start..].iter().position(is_sync).expect(suffix)
    };
    let renames: Vec<_> = (0..calls.len()).filter(|&i| calls[i].contains("renameat2(")).collect();
    assert_eq!((renames.len(), trace.contains("syncfs")), (50, false), "{trace}");
    for (index, &rename) in renames.iter().enumerate() {
        assert!(find_sync(calls[rename].split('"').nth(1).unwrap(), 0) < rename);
        let directory = format!("/directory{index}");
        assert!(find_sync(&directory, renames[49]) < find_sync("/state", renames[49]));
    }
}

#[test]
fn an_edit_is_installed_after_the_slow_sync_of_its_intention() {
    let (_cluster, ann, bob) = start_pair(&[("art/props/a", "1")]);
    ann.save_file("art/props/a", "2", 0);
    let (calls, delay) = ("trace=fsync,fdatasync,renameat2", "inject=fdatasync:delay_enter=500000");
    let wrapper = ["strace", "-f", "-q", "-y", "-e", calls, "-e", delay];
    let trace = String::from_utf8(run_wrapped(&bob, &wrapper, &["sync"]).stderr).unwrap();
    let (before, after) = trace.split_once("renameat2(").expect(&trace);
    assert!(before.contains("(DELAYED)"), "{trace}");
    assert!(after.find("/art/props>").expect(&trace) < after.find("/state>").expect(&trace));
    assert_eq!(bob.read_text("art/props/a"), "2");
}

#[test]
fn a_save_whose_record_a_power_loss_took_is_repeated_without_a_duplicate() {
    let (_cluster, ann, _) = start_pair(&[("a", "1")]);
    let state_path = ann.root.join(".deltastore/state");
    for name in ["a", "new"] {
        ann.write_file(name, "2");
        let state = fs::read(&state_path).unwrap();
        let changes = ann.run_json(&["save", "-m", "edit"], 0)["changes"].clone();
        fs::write(&state_path, state).unwrap();
        ann.run_json(&["save", "-m", "edit"], 0);
        let heads = ann.get_heads(name);
        assert_eq!(heads.len(), 1, "name={name}");
        assert_eq!(heads[0]["change"], changes[0]);
    }
}

#[test]
fn files_are_written_moved_and_removed_below_a_mount_point() {
    let (_cluster, ann, bob) = start_pair(&[]);
    ann.save_file("Movies/intro", "old", 0);
    ann.save_file("Movies/removed", "old", 0);
    ann.run_json(&["tag", "create", "old"], 0);
    ann.run_json(&["rm", "Movies/removed"], 0);
    ann.write_file("Movies/intro", "new");
    ann.run_json(&["save", "-m", "second"], 0);
    let script = r#"mkdir Movies; mount -t tmpfs none Movies; mkdir Movies/lost+found
        "$0" sync --tag old; "$0" sync; "$0" cp Movies/intro Movies/copy; "$0" mv Movies/intro intro
        "$0" save -m moved; test "$(ls -A Movies | xargs)" = "copy lost+found""#;
    let output =
        run_wrapped(&bob, &["unshare", "--map-root-user", "--mount", "sh", "-ec", script], &[]);
    assert!(output.status.success(), "{output:?}");
    ann.run_json(&["sync"], 0);
    assert_eq!(list_entries(&ann.root), ["Movies/", "Movies/copy", "intro"]);
    assert_eq!(["Movies/copy", "intro"].map(|path| ann.read_text(path)), ["new", "new"]);
}

#[test]
fn local_directories_that_differ_in_case_become_one() {
    let (cluster, ann, _) = start_pair(&[("Art/maps/a", "1")]);
    ann.save_file("art/Maps/b", "2", 0);
    ann.run_json(&["sync"], 0);
    assert_eq!(list_entries(&ann.root), list_entries(&User::create_clone(&cluster, "b").root));
    assert_eq!(ann.list_unsaved(), [""; 0]);
}

#[test]
fn a_new_name_that_windows_cannot_create_is_refused() {
    let (_cluster, ann, _) = start_pair(&[("a", "1")]);
    for path in ["aux.png", "a:b.png", "dot./a"] {
        assert!(ann.run_text(&["mv", "a", path], 1).contains("Windows"));
        ann.write_file(path, "1");
        assert!(ann.run_text(&["save", path, "-m", "name"], 1).contains("Windows"));
    }
}

#[test]
fn ignore_patterns_select_the_same_files_as_in_git() {
    let (_cluster, ann, _) = start_pair(&[]);
    let paths = "{a,b}/c a b c/a c/d/a c/d/e.tmp #a !a Icon [a $a 1 x-y".split(' ');
    paths.chain(["a b"]).for_each(|path| ann.write_file(path, "1"));
    let run_git = |arguments: &[&str]| {
        let output = Command::new("git").args(arguments).current_dir(&ann.root).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    run_git(&["init"]);
    let texts = "{a,b}|{*|/a|c/**/a|**/d|c/*|c/**\n!c/a|c/\n!c/a|\\#a|\\!a|#a|Icon\r\r|Icon[\r]|[a|[z-a]|\
                 [!a]|[^a]|[[:digit:]]|a\\ b|a  |a\t| a|$a|*.TMP|a\\|***|*\n!*/\n!*.tmp|x[-]y|c/d/|/|!";
    for text in texts.split('|') {
        ann.write_file(".deltastoreignore", format!("{text}\n"));
        let exclusion = "--exclude-per-directory=.deltastoreignore";
        let listing = run_git(&["-c", "core.ignoreCase=true", "ls-files", "--others", exclusion]);
        let report = ann.run_json(&["status"], 0);
        let mut paths = list_fields(&report["files"], "path");
        paths.sort();
        let expected = listing.lines().filter(|path| !path.starts_with(".deltastore/"));
        assert_eq!(paths, expected.collect::<Vec<_>>(), "{text:?}");
    }
}

#[test]
fn an_edit_after_a_killed_sync_has_the_edited_version_as_its_parent() {
    let (_cluster, ann, bob) = start_pair(&[("kept", "1"), ("replaced", "1"), ("renamed", "1")]);
    // The root directory is synced after the rename.
    for (path, call, content, status) in [
        ("kept", "renameat2", "1", 3),
        ("replaced", "fsync", "2", 0),
        ("renamed", "fsync", "2", 0),
        ("added", "fsync", "2", 0),
    ] {
        ann.save_file(path, "2", 0);
        let injection = format!("inject={call}:signal=KILL");
        let wrapper = ["strace", "-f", "-P", bob.root.to_str().unwrap(), "-e", &injection];
        assert!(!run_wrapped(&bob, &wrapper, &["sync", path]).status.success());
        assert_eq!(bob.read_text(path), content);
        if path == "renamed" {
            // Many editors save through a temporary file.
            bob.write_file("temporary", "");
            fs::rename(bob.root.join("temporary"), bob.root.join(path)).unwrap();
        }
        bob.save_file(path, "3", status);
    }
}

#[test]
fn edit_gives_the_write_permissions_of_the_umask() {
    let (_cluster, ann, _) = start_pair(&[(".deltastorelockable", "*.map"), ("a.map", "1")]);
    let output = run_wrapped(&ann, &["sh", "-c", r#"umask 002; "$0" "$@""#], &["edit", "a.map"]);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(fs::metadata(ann.root.join("a.map")).unwrap().permissions().mode() & 0o222, 0o220);
}

#[test]
fn heads_that_differ_only_in_mode_stop_a_tag_and_a_branch() {
    let (_cluster, ann, bob) = start_pair(&[("build.sh", "1")]);
    let path = ann.root.join("build.sh");
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
    ann.save_file("build.sh", "2", 0);
    bob.save_file("build.sh", "2", 3);
    for command in
        [&["tag", "create", "v1", "--prefix", "game"][..], &["branch", "create", "game", "v1"]]
    {
        assert_eq!(ann.run_json(command, 3)["error"], "multiple_heads");
        ann.run_json(&[command, &["--on-conflict", "newest"]].concat(), 0);
    }
}

#[test]
fn a_file_that_a_sync_failed_to_unlink_is_no_deletion() {
    let (_cluster, ann, _) = start_pair(&[("wall", "1")]);
    ann.save_file("door", "1", 0);
    run_with_injection(&ann, "unlink,unlinkat:error=EIO", &["sync", "--change", "1"]);
    ann.run_json(&["sync"], 0);
    assert_eq!((ann.read_text("door"), ann.list_unsaved()), ("1".into(), vec![]));
}

#[test]
fn a_failed_probe_of_the_volume_drops_no_executable_bit() {
    let (_cluster, ann, bob) = start_pair(&[]);
    ann.write_file("build.sh", "1");
    fs::set_permissions(ann.root.join("build.sh"), fs::Permissions::from_mode(0o755)).unwrap();
    ann.run_json(&["save", "-m", "script"], 0);
    run_with_injection(&bob, "fchmod:error=EIO:when=1", &["sync"]);
    bob.run_json(&["sync"], 0);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
}

#[test]
fn a_copy_of_a_workspace_repeats_a_killed_replacement() {
    let (_cluster, ann, mut bob) = start_pair(&[("wall", "1")]);
    for (content, edit) in [("2", None), ("3", Some("discarded"))] {
        ann.save_file("wall", content, 0);
        edit.iter().for_each(|edit| bob.write_file("wall", edit));
        let output = run_with_injection(&bob, "renameat2:signal=KILL", &["sync", "--exact"]);
        assert!(!output.status.success());
        let copy = bob.root.with_extension(content);
        assert!(Command::new("cp").arg("-a").args([&bob.root, &copy]).status().unwrap().success());
        bob.root = copy;
        bob.run_json(&["sync"], if edit.is_some() { 3 } else { 0 });
        assert_eq!(bob.read_text("wall"), edit.unwrap_or(content));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_change_of_case_that_another_entry_blocks_hides_no_file() {
    let (_cluster, ann, bob) = start_pair(&[("build", "1"), (".deltastoreignore", "build/")]);
    bob.write_file("Build/game.o", "object");
    let expected = bob.take_snapshot();
    ann.run_json(&["mv", "build", "Build"], 0);
    ann.run_json(&["save", "-m", "case"], 0);
    assert!(bob.run_text(&["sync"], 1).contains("which another entry has"));
    assert_eq!((bob.take_snapshot(), bob.list_unsaved()), (expected, vec![]));
    fs::remove_dir_all(bob.root.join("Build")).unwrap();
    bob.run_json(&["sync"], 0);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
}

#[cfg(target_os = "linux")]
#[test]
fn an_exact_sync_removes_outputs_that_cannot_be_saved() {
    use std::os::unix::ffi::OsStrExt;
    let (_cluster, ann, farm) = start_pair(&[("main.c", "1")]);
    let names = ["test-05:07:11.log", "out/aux.o", "back\\slash", "tab\t", "case", "CASE"];
    names.iter().for_each(|name| farm.write_file(name, "output"));
    fs::write(farm.root.join(std::ffi::OsStr::from_bytes(b"caf\xe9")), "output").unwrap();
    assert!(Command::new("mkfifo").arg(farm.root.join("out/pipe")).status().unwrap().success());
    farm.run_json(&["sync", "--exact", "--change", "1"], 0);
    assert_eq!(list_entries(&farm.root), list_entries(&ann.root));
}

#[cfg(target_os = "linux")]
#[test]
fn a_directory_that_is_nested_too_deeply_is_a_failure() {
    let (_cluster, ann, _) = start_pair(&[("main.c", "1")]);
    let run_tool = |arguments: &[&str]| {
        let status =
            Command::new(arguments[0]).args(&arguments[1..]).current_dir(&ann.root).status();
        assert!(status.unwrap().success());
    };
    run_tool(&["mkdir", "-p", &"a/".repeat(2100)]);
    for arguments in [&["status"][..], &["save", "-m", "deep"], &["sync", "--exact"]] {
        assert!(ann.run_text(arguments, 1).contains("more than 1024 bytes"));
    }
    run_tool(&["rm", "-r", "a"]);
}

#[test]
fn the_repetition_of_a_save_that_was_killed_at_its_end_completes_it() {
    let (_cluster, ann, bob) = start_pair(&[(".deltastorelockable", "*.blend"), ("notes", "1")]);
    ann.save_file("notes", "2", 0);
    ["new.blend", "notes"].iter().for_each(|path| bob.write_file(path, "3"));
    let path = bob.root.join("new.blend");
    let injection = "inject=/chmod:signal=KILL";
    let wrapper =
        ["strace", "-f", "-o", "/dev/null", "-P", path.to_str().unwrap(), "-e", injection];
    assert_eq!(run_wrapped(&bob, &wrapper, &["save", "-m", "edit"]).status.code(), None);
    let report = bob.run_json(&["save", "-m", "edit"], 3);
    assert_eq!(list_fields(&report["conflicts"], "path"), ["notes"]);
    assert!(path.metadata().unwrap().permissions().readonly());
}

#[test]
fn edit_fails_if_the_file_stays_read_only() {
    let (_cluster, ann, bob) = start_pair(&[(".deltastorelockable", "*.map"), ("a.map", "1")]);
    let output = run_with_injection(&bob, "/chmod:error=EPERM", &["edit", "a.map"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("writable"), "{output:?}");
    assert_eq!(output.status.code(), Some(1));
    ann.run_json(&["edit", "a.map"], 0);
}

#[test]
fn an_invalid_connection_setting_skips_no_lock() {
    let (_cluster, _, bob) = start_pair(&[(".deltastorelockable", "*.map"), ("a.map", "1")]);
    let mut command = bob.create_command(&["rm", "a.map"]);
    assert!(!command.env("DELTASTORE_CA_FILE", "absent.pem").output().unwrap().status.success());
    assert_eq!(bob.read_text("a.map"), "1");
}

#[test]
fn a_partial_download_is_not_saved() {
    let (_cluster, ann, _) = start_pair(&[]);
    ann.write_file(".deltastore-0123.partial", "1");
    assert!(list_fields(&ann.run_json(&["save", "-m", "none"], 0)["files"], "path").is_empty());
}

#[test]
fn a_synced_rename_gets_the_present_modification_time() {
    let (_cluster, ann, bob) = start_pair(&[("drafts/hero", "1")]);
    let old_time = UNIX_EPOCH + Duration::from_secs(1_000_000_000);
    for user in [&ann, &bob] {
        let file = File::open(user.root.join("drafts/hero")).unwrap();
        file.set_modified(old_time).unwrap();
    }
    ann.run_json(&["mv", "drafts/hero", "hero"], 0);
    ann.run_json(&["save", "-m", "rename"], 0);
    bob.run_json(&["sync"], 0);
    let get_time = |user: &User| user.root.join("hero").metadata().unwrap().modified().unwrap();
    assert!(get_time(&ann) == old_time && get_time(&bob) > old_time);
}

#[cfg(target_os = "linux")]
#[test]
fn an_exact_sync_removes_an_output_that_differs_only_in_case_from_a_saved_file() {
    let paths = ["Build/version", "Makefile", "lower", "Ignored/version"];
    let (_cluster, ann, bob) = start_pair(&paths.map(|path| (path, "first")));
    ann.save_file(".deltastoreignore", "ignored/", 0);
    ann.save_file("Makefile", "second", 0);
    for path in ["build/version", "makefile", "MAKEFILE", "Lower"] {
        bob.write_file(path, "output");
    }
    bob.run_json(&["sync", "--exact"], 0);
    assert_eq!(
        (bob.take_snapshot(), list_entries(&bob.root)),
        (ann.take_snapshot(), list_entries(&ann.root))
    );
    bob.write_file("ignored/version", "output");
    bob.run_json(&["sync", "--exact"], 3);
    assert_eq!(bob.read_text("ignored/version"), "output");
    bob.run_json(&["sync", "--exact", "--force"], 0);
    assert_eq!(bob.take_snapshot(), ann.take_snapshot());
}

#[test]
fn resolve_combines_a_change_of_mode_with_the_edit_of_a_binary_file() {
    let (_cluster, ann, bob) = start_pair(&[("unsaved", "old\0"), ("saved", "old\0")]);
    for path in ["unsaved", "saved"] {
        ann.save_file(path, "new\0", 0);
        fs::set_permissions(bob.root.join(path), fs::Permissions::from_mode(0o755)).unwrap();
        bob.run_json(if path == "saved" { &["save", "-m", "mode"] } else { &["sync"] }, 3);
        bob.run_json(&["resolve", path], 0);
        ann.run_json(&["sync"], 0);
        assert_eq!(ann.take_snapshot()[path], (b"new\0".into(), true));
    }
}

/// Changes the executable bit of `path`, or else its case, and returns the new path.
fn change_metadata(user: &User, path: &str, changes_mode: bool) -> String {
    if changes_mode {
        fs::set_permissions(user.root.join(path), fs::Permissions::from_mode(0o755)).unwrap();
        return path.into();
    }
    user.run_json(&["mv", path, &path.to_uppercase()], 0);
    path.to_uppercase()
}

#[test]
fn resolve_keeps_an_edit_that_precedes_a_change_of_mode_or_case() {
    let (_cluster, ann, bob) = start_pair(&[("mode", "old\0"), ("case", "old\0")]);
    for path in ["mode", "case"] {
        bob.save_file(path, "bob\0", 0);
        ann.save_file(path, "ann\0", 3);
        let path = change_metadata(&ann, path, path == "mode");
        ann.run_json(&["save", "-m", "metadata"], 3);
        ann.run_json(&["resolve", &path], 0);
        bob.run_json(&["sync"], 0);
        assert_eq!(bob.read_text(&path), "ann\0");
    }
}

#[test]
fn a_change_of_mode_or_case_does_not_replace_the_edit_of_a_renamed_file() {
    for [changes_mode, saves_rename] in [[true, false], [true, true], [false, false], [false, true]]
    {
        let (_cluster, ann, bob) = start_pair(&[("old", "old\0")]);
        bob.run_json(&["mv", "old", "new"], 0);
        if saves_rename {
            bob.run_json(&["save", "-m", "rename"], 0);
        }
        bob.save_file("new", "bob\0", 0);
        let path = change_metadata(&ann, "old", changes_mode);
        ann.run_json(&["sync"], 3);
        ann.run_json(&["resolve", &path, "--into", "new"], 3);
        ann.run_json(&["resolve", "new"], 0);
        bob.run_json(&["sync"], 0);
        assert_eq!(bob.take_snapshot()["new"], (b"bob\0".into(), changes_mode));
    }
}

#[test]
fn resolve_keeps_an_edit_that_is_written_after_it_found_a_change_of_mode() {
    let (cluster, ann, bob) = start_pair(&[("art/a", "a\0"), ("art/b", "b\0")]);
    for path in ["art/a", "art/b"] {
        bob.save_file(path, format!("{path}\0bob"), 0);
        change_metadata(&ann, path, true);
    }
    ann.run_json(&["sync"], 3);
    let root = ann.root.clone();
    let proxy = Proxy::start(&cluster.get_urls("a"), move |request| {
        if request.starts_with("GET /v1/versions/game/art/a") {
            fs::write(root.join("art/b"), "unsaved\0").unwrap();
        }
        Verdict::Forward
    });
    assert!(ann.use_proxy(&proxy).run_text(&["resolve", "art"], 1).contains("unsaved changes"));
    assert_eq!(ann.read_text("art/b"), "unsaved\0");
}
