//! `changes`, `show`, `diff` and `tag`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::common::DevCluster;
use crate::user::{User, list_fields, start_pair};

fn list_numbers(user: &User, arguments: &[&str]) -> Vec<u64> {
    let output = user.run_json(&[&["changes"], arguments].concat(), 0);
    let changes = output["changes"].as_array().unwrap();
    changes.iter().map(|change| change["number"].as_u64().unwrap()).collect()
}

fn list_differences(user: &User, from: &str, to: &str) -> Vec<String> {
    let text = user.run_text(&["diff", from, to], 0);
    text.lines().map(|line| line.split_whitespace().collect::<Vec<_>>().join(" ")).collect()
}

#[test]
fn changes_are_selected_by_path_author_and_time() {
    let (_cluster, ann, bob) = start_pair(&[("art/a", "1"), ("artwork/b", "1")]);
    ann.save_file("art/a", "2", 0);
    bob.save_file("artwork/b", "2", 0);
    assert_eq!(list_numbers(&bob, &[]), [3, 2, 1]);
    assert_eq!(ann.run_json(&["changes", "game"], 0), bob.run_json(&["changes"], 0));
    let second = ann.run_json(&["show", "2"], 0);
    let [time, author, id] = ["time", "author", "id"].map(|name| second[name].as_str().unwrap());
    for (arguments, expected) in [
        (&["game/art"][..], &[2, 1][..]),
        (&["game/ARTWORK/b"], &[3, 1]),
        (&["--after", "1"], &[3, 2]),
        (&["--after", id], &[3]),
        (&["--since", time], &[3, 2]),
        (&["--until", time], &[2, 1]),
        (&["--author", author, "-n", "1"], &[3]),
        (&["--author", "nobody"], &[]),
    ] {
        assert_eq!(list_numbers(&ann, arguments), expected, "{arguments:?}");
    }
}

#[test]
fn a_prefix_names_a_file_or_a_directory_that_exists() {
    let (_cluster, ann, _) = start_pair(&[("art/a", "1\n"), ("art/ab", "1\n"), ("notes", "1\n")]);
    ann.write_file("art/ab", "2\n");
    ann.save_file("art/a", "2\n", 0);
    ann.run_json(&["save", "-m", "rest"], 0);
    let last = list_numbers(&ann, &[])[0].to_string();
    for (prefix, expected) in [
        ("game/art/a", &["game/art/a"][..]),
        ("art/A", &["game/art/a"]),
        ("art", &["game/art/a", "game/art/ab"]),
        ("game", &["game/art/a", "game/art/ab"]),
        ("game/notes", &[]),
    ] {
        let output = ann.run_json(&["diff", "1", &last, "--prefix", prefix], 0);
        assert_eq!(list_fields(&output["files"], "path"), expected, "{prefix}");
    }
    let shown = ann.run_json(&["show", "1", "--prefix", "art/a"], 0);
    assert_eq!(list_fields(&shown["versions"], "path"), ["game/art/a"]);
    for path in ["game/ar", "game/art/*", "game/missing", "missing"] {
        for command in
            [&["diff", "1", "2", "--prefix"][..], &["show", "1", "--prefix"], &["changes"]]
        {
            assert_eq!(
                ann.run_json(&[command, &[path]].concat(), 1)["error"],
                "not_found",
                "{path}"
            );
        }
    }
    for right in ["--read=-game/secret", "--write=game/*"] {
        let refusal = ann.run_json(&["token", "create", "--user=ada", right], 1);
        assert_eq!(refusal["error"], "invalid_request");
    }
}

#[test]
fn the_id_that_save_prints_serves_as_a_number() {
    let (_cluster, ann, bob) = start_pair(&[("a", "one\n")]);
    ann.write_file("a", "two\n");
    let text = ann.run_text(&["save", "-m", "subject\nbody\u{1b}[2J"], 0);
    let words = text
        .lines()
        .find(|line| line.starts_with("Saved"))
        .unwrap()
        .split(|c: char| !c.is_ascii_hexdigit());
    let id = words.max_by_key(|word| word.len()).unwrap();
    let shown = bob.run_text(&["show", id], 0);
    assert!(shown.starts_with("2  ") && shown.contains(r"body\u{1b}[2J"), "{shown}");
    assert!(bob.run_text(&["diff", "1", id, "--patch"], 0).contains("\n-one\n+two\n"));
    for unknown in ["0", "3", "abcdefabcdef", &"a".repeat(32)] {
        assert_eq!(bob.run_json(&["show", unknown], 1)["error"], "not_found", "{unknown}");
    }
}

#[test]
fn follow_skips_nothing_while_its_node_restarts() {
    let mut cluster = DevCluster::start(3, 1);
    let (ann, builder) = (User::create_clone(&cluster, "a"), User::new(&cluster, "c"));
    let arguments = ["changes", "game/art", "--follow", "--after", "0", "-n", "3", "--json"];
    let mut child = builder.create_command(&arguments).stdout(Stdio::piped()).spawn().unwrap();
    let parse_number = |line: std::io::Result<String>| {
        serde_json::from_str::<Value>(&line.unwrap()).unwrap()["changes"][0]["number"]
            .as_u64()
            .unwrap()
    };
    let mut numbers = BufReader::new(child.stdout.take().unwrap()).lines().map(parse_number);
    ann.save_file("art/a", "1", 0);
    assert_eq!(numbers.next(), Some(1));
    cluster.kill_node("c1");
    ann.save_file("other", "1", 0);
    ann.save_file("art/a", "2", 0);
    cluster.restart_node("c1");
    assert_eq!(numbers.next(), Some(3));
    ann.save_file("art/a", "3", 0);
    assert_eq!(Vec::from_iter(numbers), [4]);
    assert!(child.wait().unwrap().success());
}

#[test]
fn follow_waits_for_a_node_that_is_down_at_its_start() {
    let (mut cluster, _, builder) = start_pair(&[("art/a", "1")]);
    cluster.kill_node("b1");
    let followers = [&[][..], &["game/art"]].map(|prefix| {
        let mut command =
            builder.create_command(&["changes", "--follow", "--after", "0", "-n", "1"]);
        let mut child =
            command.args(prefix).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("retrying")), "prefix={prefix:?}");
        child
    });
    cluster.restart_node("b1");
    for child in followers {
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success() && output.stdout.starts_with(b"1 "), "{output:?}");
    }
}

#[test]
fn a_tag_has_the_versions_of_the_workspace() {
    let (cluster, ann, builder) = start_pair(&[("a", "1"), ("b", "1"), ("c", "1")]);
    ann.save_file("a", "saved during the build", 0);
    builder.save_file("new", "1", 0);
    builder.run_json(&["rm", "c"], 0);
    builder.run_json(&["save", "-m", "remove"], 0);
    let expected = builder.take_snapshot();
    builder.write_file("b", "unsaved");
    assert!(builder.run_text(&["tag", "create", "built"], 0).contains("unsaved changes of 1 file"));
    let rebuilder = User::new(&cluster, "a");
    rebuilder.run_json(&["clone", "game", ".", "--tag", "built"], 0);
    assert_eq!(rebuilder.take_snapshot(), expected);
    rebuilder.run_json(&["tag", "create", "built"], 0);
    ann.run_json(&["tag", "create", "BUILT"], 3);

    assert_eq!(ann.run_json(&["tag", "create", "7", "--change", "2"], 0)["number"], 2);
    assert_eq!(list_differences(&ann, "tag:7", "2"), [""; 0]);
    assert_eq!(list_differences(&ann, "built", "4"), ["modified game/a"]);
    let outsider = User::new(&cluster, "b");
    assert_eq!(
        list_differences(&outsider, "tag:7", "built"),
        ["modified game/a", "deleted game/c", "added game/new"]
    );
    assert_eq!(
        list_differences(&ann, "4", "1"),
        ["modified game/a", "added game/c", "deleted game/new"]
    );
    assert!(
        outsider.run_text(&["tag", "create", "none", "--prefix", "gaem"], 1).contains("no file")
    );
    assert_eq!(
        list_fields(&outsider.run_json(&["tag", "list"], 0)["tags"], "name"),
        ["7", "built"]
    );
}

#[test]
fn a_conflict_elsewhere_blocks_neither_a_build_nor_its_tag() {
    let (cluster, ann, bob) = start_pair(&[("art/a", "1"), ("code/b", "1")]);
    ann.save_file("art/a", "ann", 0);
    bob.save_file("art/a", "bob", 3);
    let builder = User::new(&cluster, "a");
    builder.run_json(&["clone", "game/code", ".", "--change", "3"], 0);
    builder.run_json(&["tag", "create", "code"], 0);
    builder.run_json(&["tag", "create", "code-3", "--change", "3"], 0);
    ann.run_json(&["tag", "create", "own"], 0);
    ann.run_json(&["tag", "create", "newest", "--change", "3"], 3);
    ann.run_json(&["tag", "create", "newest", "--change", "3", "--on-conflict", "newest"], 0);
    for (tag, expected) in [("own", "ann"), ("newest", "bob")] {
        let user = User::new(&cluster, "b");
        user.run_json(&["clone", "game", ".", "--tag", tag], 0);
        assert_eq!(user.read_text("art/a"), expected);
    }
}

#[test]
fn a_patch_omits_only_the_purged_files() {
    let (_cluster, ann, _) = start_pair(&[("key", "1\n"), ("notes", "1\n")]);
    let id = ann.save_file("key", "secret\n", 0);
    ann.save_file("notes", "2\n", 0);
    ann.run_json(&["purge", "game/key", "--version", &id, "--reason", "leak", "--yes"], 0);
    let files = &ann.run_json(&["diff", "1", "3", "--patch"], 0)["files"];
    assert_eq!(list_fields(files, "path"), ["game/key", "game/notes"]);
    assert!(files[0]["patch"].is_null());
    assert!(files[1]["patch"].as_str().unwrap().ends_with("-1\n+2\n"));
}

#[test]
fn verify_fails_for_a_prefix_without_files() {
    let (cluster, ..) = start_pair(&[("a", "1")]);
    let operator = User::new(&cluster, "a");
    assert_eq!(operator.run_json(&["verify", "game/"], 0)["verified_count"], 2);
    assert_eq!(operator.run_json(&["verify", "gaem/"], 1)["error"], "not_found");
}
