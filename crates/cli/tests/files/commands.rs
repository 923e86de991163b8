use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use serde_json::Value;

use crate::common::proxy::{Proxy, Verdict};
use crate::common::{DevCluster, create_command};
use crate::{Outcome, run_command};

#[track_caller]
fn run_at_site(cluster: &DevCluster, arguments: &[&str], expected_status: i32) -> Outcome {
    run_command(cluster.create_command("a"), arguments, expected_status)
}

#[track_caller]
fn put_text(cluster: &DevCluster, path: &str, text: &str, options: &[&str]) -> String {
    fs::write(cluster.get_directory().join("input"), text).unwrap();
    run_at_site(cluster, &[&["put", "input", path], options].concat(), 0).stdout
}

#[track_caller]
fn read_json(cluster: &DevCluster, arguments: &[&str], expected_status: i32) -> Value {
    let outcome = run_at_site(cluster, &[arguments, &["--json"]].concat(), expected_status);
    serde_json::from_str(&outcome.stdout).unwrap()
}

#[test]
fn conflict_is_reported_drawn_and_merged() {
    let cluster = &DevCluster::start(2, 1);
    let root = put_text(cluster, "art/hero", "root", &[]);
    let refusal = run_at_site(cluster, &["put", "input", "art/hero"], 2);
    assert!(refusal.stderr.contains(&format!("--parent {}", &root[..12])), "{}", refusal.stderr);
    let left = put_text(cluster, "art/hero", "left", &["--parent", &root[..8], "-m", "left side"]);
    let second = run_at_site(cluster, &["put", "input", "art/HERO", "--parent", &root], 0);
    assert!(second.stderr.contains("left side"), "{}", second.stderr);

    let conflict = read_json(cluster, &["get", "art/hero", "-o", "output"], 3);
    assert_eq!(conflict["heads"], read_json(cluster, &["heads", "art/hero"], 0)["heads"]);
    assert!(run_at_site(cluster, &["ls", "art/"], 0).stdout.ends_with("(2 heads)"));
    run_at_site(cluster, &["put", "input", "art/hero"], 3);

    let merge =
        put_text(cluster, "art/hero", "merge", &["--parent", &left, "--parent", &second.stdout]);
    let log = run_at_site(cluster, &["log", "art/hero"], 0).stdout;
    let rows: Vec<String> = log.lines().map(|line| line.chars().take(16).collect()).collect();
    let expected = [("@─╮", &merge), ("│ o", &second.stdout), ("o │", &left), ("o─╯", &root)];
    assert_eq!(rows, expected.map(|(graph, id)| format!("{graph} {id:.12}")));
    assert_eq!(run_at_site(cluster, &["get", "art/hero"], 0).stdout, "merge");
    let old_read = ["get", "art/hero", "--version", &root];
    assert_eq!(run_command(cluster.create_command("b"), &old_read, 0).stdout, "root");

    let report = read_json(cluster, &["verify", "art/"], 0);
    assert_eq!((&report["version_count"], &report["verified_count"]), (&4.into(), &8.into()));
    let holders = read_json(cluster, &["inspect", "art/hero"], 0)["holders"].clone();
    assert_eq!(holders[1]["contents"].as_array().unwrap().len(), 3);
}

#[test]
fn log_and_id_prefixes_follow_a_rename() {
    let cluster = &DevCluster::start(2, 1);
    let first = put_text(cluster, "art/old", "first", &[]);
    let second = put_text(cluster, "art/old", "second", &["--parent", &first]);
    run_at_site(cluster, &["clone", "art", "tree"], 0);
    for arguments in [&["mv", "old", "new"][..], &["save", "-m", "rename"]] {
        let mut command = cluster.create_command("a");
        command.current_dir(cluster.get_directory().join("tree"));
        run_command(command, arguments, 0);
    }
    let log = read_json(cluster, &["log", "art/new"], 0);
    let versions = log["versions"].as_array().unwrap();
    let ids: Vec<_> = versions.iter().map(|version| version["id"].as_str().unwrap()).collect();
    assert_eq!(ids[1..], [&second, &first]);
    assert!(
        run_at_site(cluster, &["log", "art/new", "-n", "1"], 0).stdout.ends_with("(from art/old)")
    );
    assert_eq!(
        run_at_site(cluster, &["get", "art/new", "--version", &first[..6]], 0).stdout,
        "first"
    );
    assert_eq!(read_json(cluster, &["get", "art/old", "-o", "output"], 1)["error"], "not_found");
}

#[test]
fn bad_input_names_its_cause_and_control_characters_stay_text() {
    let cluster = &DevCluster::start(2, 1);
    put_text(cluster, "art/a", "a", &["-m", "one\u{1b}[2J\ntwo"]);
    for command in ["log", "heads"] {
        assert!(
            run_at_site(cluster, &[command, "art/a"], 0).stdout.ends_with(r"one\u{1b}[2J\ntwo")
        );
    }
    let long_message = "m".repeat(20_000);
    for (arguments, status, cause) in [
        (&["put", "absent", "art/b"][..], 1, "absent"),
        (&["put", ".", "art/b"], 1, "directory"),
        (&["put", "input", "art/../b"], 1, "\"..\""),
        (&["put", "input", "art/b", "-m", &long_message], 1, "message_bytes"),
        (&["put", "input", "art/a", "--parent", "xyz"], 1, "hex digits"),
        (&["put", "input", "art/a", "--parent", &"0".repeat(32)], 1, "no version"),
        (&["get", "art/a", "-o", "absent/output"], 1, "absent/output"),
        (&["get", "art/a", "-o", "."], 1, "directory"),
        (&["get", "art/a", "--json"], 2, "-o FILE"),
        (&["heads", "art/b"], 1, "art/b"),
        (&["log", "art/b"], 1, "art/b"),
    ] {
        let stderr = run_at_site(cluster, arguments, status).stderr;
        assert!(stderr.contains(cause), "expected {cause:?} in {stderr:?}");
    }
    assert_eq!(read_json(cluster, &["ls"], 0)["files"].as_array().unwrap().len(), 1);
}

#[test]
fn get_keeps_links_permissions_and_streams() {
    let cluster = &DevCluster::start(2, 1);
    put_text(cluster, "art/a", "content", &[]);
    let directory = cluster.get_directory().join("outputs");
    let (target, link) = (directory.join("target"), directory.join("link"));
    fs::create_dir(&directory).unwrap();
    fs::write(&target, "old").unwrap();
    fs::set_permissions(&target, fs::Permissions::from_mode(0o750)).unwrap();
    symlink("target", &link).unwrap();
    run_at_site(cluster, &["get", "art/a", "-o", "outputs/link"], 0);
    assert_eq!(fs::read(&target).unwrap(), b"content");
    assert_eq!(target.metadata().unwrap().permissions().mode() & 0o777, 0o750);
    assert!(link.is_symlink());
    assert_eq!(directory.read_dir().unwrap().count(), 2);

    let mut reader = cluster.create_command("a");
    let reader = reader.args(["get", "art/a"]).stdout(std::process::Stdio::piped());
    let (mut reader, mut writer) = (reader.spawn().unwrap(), cluster.create_command("a"));
    writer.stdin(reader.stdout.take().unwrap());
    run_command(writer, &["put", "-", "art/b"], 0);
    assert!(reader.wait().unwrap().success());
    assert_eq!(run_at_site(cluster, &["get", "art/b"], 0).stdout, "content");
}

#[test]
fn put_describes_all_other_heads_with_one_request() {
    let cluster = DevCluster::start(2, 1);
    let directory = cluster.get_directory();
    let (sender, requests) = std::sync::mpsc::channel();
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        let _ = sender.send(line.to_owned());
        Verdict::Forward
    });
    fs::write(directory.join("input"), "content").unwrap();
    let put_root = |message| {
        let mut command = create_command(&proxy.url, cluster.get_token(), directory);
        command.env("DELTASTORE_DISCOVER_NODES", "false");
        let arguments = ["put", "input", "art/a", "--new-root", "-m", message];
        let warning = run_command(command, &arguments, 0).stderr;
        let is_file_query = |line: &String| line.starts_with("GET") && line.contains("/art/a");
        (warning, requests.try_iter().filter(is_file_query).count())
    };
    let [.., (warning, query_count)] = ["first", "second", "third", "fourth"].map(put_root);
    assert!(["first", "second", "third"].iter().all(|text| warning.contains(text)), "{warning}");
    assert_eq!(query_count, 1);
}
