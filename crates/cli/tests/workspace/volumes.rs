//! Workspaces on volumes that hide writers, cache metadata or have no change time.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::unix::run_wrapped;
use crate::user::{User, start_pair};

/// Runs `script` in a clone on a FUSE volume, which `bindfs` mounts with `options`. There `$0` is the
/// client, and `$backing` is the clone as another machine would reach it.
fn run_on_fuse(user: &User, options: &str, script: &str) {
    let directory = tempfile::tempdir().unwrap();
    let script = format!(
        r#"cd {root:?}; mkdir backing volume; backing=$PWD/backing/clone
        bindfs --no-allow-other {options} backing volume
        expect_status() {{ expected=$1; shift; status=0; "$@" || status=$?; test $status = $expected; }}
        "$0" clone game volume/clone --tag old; cd volume/clone
        {script}"#,
        root = directory.path()
    );
    // The end of the PID namespace ends bindfs.
    let wrapper =
        ["unshare", "--map-root-user", "--mount", "--pid", "--fork", "sh", "-exc", &script];
    let output = run_wrapped(user, &wrapper, &[]);
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{stdout}{stderr}");
}

/// Tags the present tree as `old`, and saves an edit of `art/edited` and the deletion of `removed`.
fn save_successors(user: &User) {
    user.run_json(&["tag", "create", "old"], 0);
    user.write_file("art/edited", "new");
    user.run_json(&["rm", "removed"], 0);
    user.run_json(&["save", "-m", "second"], 0);
}

const FILES: [(&str, &str); 3] = [("art/edited", "old"), ("removed", "old"), ("kept", "old")];
const LONG_CACHE: &str = "-o attr_timeout=600,entry_timeout=600";

#[test]
fn a_write_by_an_unseen_program_to_a_replaced_or_removed_file_is_kept_and_reported() {
    let (_cluster, ann, bob) = start_pair(&FILES);
    save_successors(&ann);
    let script = r#"exec 3>>$backing/art/edited 4>>$backing/removed
        "$0" sync; test "$(cat art/edited)" = new; "$0" status | grep 'No unsaved changes'
        printf ' edit' >&3; printf ' other' >&4
        test "$("$0" status | grep ^detached | xargs)" = "detached art/edited detached removed"
        test "$("$0" status | grep -o '.deltastore/replaced/[^ .'\'']*' | xargs cat)" = "old editold other"
        expect_status 3 "$0" sync; expect_status 3 "$0" save -m nothing
        expect_status 3 "$0" sync --exact art; test "$(cat .deltastore/replaced/*)" = "old other"
        rm .deltastore/replaced/*; "$0" sync"#;
    run_on_fuse(&bob, LONG_CACHE, script);
}

#[test]
fn a_write_by_an_unseen_program_below_a_mount_point_is_kept_and_reported() {
    let (_cluster, ann, bob) = start_pair(&[("art/edited", "old"), ("art/removed", "old")]);
    ann.run_json(&["tag", "create", "old"], 0);
    ann.write_file("art/edited", "new");
    ann.run_json(&["rm", "art/removed"], 0);
    ann.run_json(&["save", "-m", "second"], 0);
    let script = r#"cd ../..; "$0" clone game outer --tag old
        mv outer/art share; mkdir outer/art; bindfs --no-allow-other -o attr_timeout=0 share outer/art
        exec 3>>share/edited 4>>share/removed; cd outer
        "$0" sync; test "$(ls art) $(cat art/edited)" = "edited new"; "$0" sync --exact
        printf ' edit' >&3; printf ' other' >&4
        test "$("$0" status | grep ^detached | xargs)" = "detached art/edited detached art/removed"
        test "$(cat art/.deltastore-temporary-replaced/* | wc -c)" = 17
        expect_status 3 "$0" sync"#;
    run_on_fuse(&bob, LONG_CACHE, script);
}

#[test]
fn a_write_by_an_unseen_program_below_a_bind_mount_is_kept_and_reported() {
    let (_cluster, ann, bob) = start_pair(&FILES);
    save_successors(&ann);
    let script = r#"mount --bind art art; exec 3>>$backing/art/edited
        "$0" sync; test "$(cat art/edited)" = new; printf ' edit' >&3
        test "$("$0" status | grep ^detached | xargs)" = "detached art/edited"
        test "$(cat art/.deltastore-temporary-replaced/*)" = "old edit""#;
    run_on_fuse(&bob, "-o attr_timeout=0", script);
}

/// A known issue. Only a limited number of replaced files is kept, for a limited time.
#[test]
#[should_panic(expected = "the late write is lost")]
fn a_write_by_an_unseen_program_is_kept_after_any_time() {
    let (_cluster, ann, bob) = start_pair(&FILES);
    save_successors(&ann);
    // The name of a kept file starts with its time.
    let script = r#"exec 3>>$backing/art/edited; "$0" sync
        for path in .deltastore/replaced/*; do mv $path .deltastore/replaced/1-${path#*-}; done
        "$0" status; printf ' edit' >&3
        "$0" status | grep ^detached || { printf 'the late %s is lost' write; false; }"#;
    run_on_fuse(&bob, LONG_CACHE, script);
}

#[test]
fn a_replaced_file_is_kept_only_if_it_may_have_a_writer() {
    let (_cluster, ann, mut bob) = start_pair(&FILES);
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    bob.root = directory.path().into();
    bob.run_json(&["clone", "game", "."], 0);
    save_successors(&ann);
    bob.run_json(&["sync"], 0);
    let replaced_directory = bob.root.join(".deltastore/replaced");
    assert!(!replaced_directory.exists());
    // Linux refuses a lease on another user's file with this error.
    let path = bob.root.join("art/edited");
    let tracer = ["strace", "-f", "-P", path.to_str().unwrap(), "-e", "inject=fcntl:error=EACCES"];
    let output = run_wrapped(&bob, &tracer, &["sync", "--tag", "old"]);
    assert!(output.status.success(), "{output:?}");
    let read_entry =
        |entry: std::io::Result<fs::DirEntry>| fs::read(entry.unwrap().path()).unwrap();
    assert_eq!(Vec::from_iter(fs::read_dir(replaced_directory).unwrap().map(read_entry)), [b"new"]);
}

#[test]
fn cached_metadata_neither_feigns_nor_hides_an_edit() {
    let (_cluster, ann, bob) = start_pair(&FILES);
    save_successors(&ann);
    let script = r#""$0" sync; "$0" status; printf edit > $backing/kept; "$0" save -m edit"#;
    run_on_fuse(&bob, LONG_CACHE, script);
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.read_text("kept"), "edit");
}

#[test]
fn an_edit_that_keeps_all_metadata_is_found() {
    let (_cluster, ann, bob) = start_pair(&FILES);
    save_successors(&ann);
    // The old time keeps the file from being read as a recent one.
    let script = r#""$0" sync; touch -d 2020-01-01 kept; "$0" status; stat -c '%i %s %y %z' kept > ../before
        printf new > kept; touch -d 2020-01-01 kept; stat -c '%i %s %y %z' kept | cmp - ../before
        "$0" status | grep 'modified  kept'; "$0" save -m edit"#;
    run_on_fuse(&bob, "--ctime-from-mtime -o attr_timeout=0", script);
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.read_text("kept"), "new");
}

#[test]
fn unshelved_modes_are_saved_from_a_volume_without_executable_bits() {
    let (_cluster, ann, bob) = start_pair(&FILES);
    ann.run_json(&["tag", "create", "old"], 0);
    for name in ["kept", "added"] {
        ann.write_file(name, "script");
        fs::set_permissions(ann.root.join(name), PermissionsExt::from_mode(0o755)).unwrap();
    }
    let name = ann.run_json(&["shelve", "-m", "scripts"], 0)["shelf"].clone();
    let script =
        format!(r#""$0" sync; "$0" unshelve {name}; test ! -x added; "$0" save -m scripts"#);
    run_on_fuse(&bob, "--perms=f-x --chmod-ignore", &script);
    for path in ["game/kept", "game/added"] {
        let heads = ann.run_json(&["heads", path], 0);
        assert!(heads["heads"][0]["attributes"]["executable"].is_string(), "{heads}");
    }
}

#[test]
fn a_file_that_was_saved_on_tmpfs_is_not_hashed_again() {
    let (_cluster, _, mut bob) = start_pair(&[]);
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    bob.root = directory.path().into();
    bob.run_json(&["clone", "game", "."], 0);
    for byte in [1, 2] {
        for size in [1000, 600 << 10, 20 << 20] {
            bob.write_file(&format!("asset-{size}"), vec![byte; size]);
        }
        bob.run_json(&["save", "-m", "edit"], 0);
        let output = run_wrapped(&bob, &["strace", "-f", "-e", "trace=openat"], &["status"]);
        let trace = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !trace.contains("asset-"), "{trace}");
    }
}
