use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use deltastore_client::{
    Client, ClientOptions, Download, ListOptions, Progress, SaveEntry, SaveRequest, SaveSource,
    Upload, UploadInput, VersionReference, create_idempotency_key,
};
use deltastore_model::FilePath;
use rustix::process::{Pid, Signal, kill_process};

use crate::common::proxy::{Proxy, Verdict};
use crate::common::{DevCluster, wait_until};
use crate::transfers::create_proxied_command;
use crate::{create_content, run_command};

const FILE_COUNT: usize = 24;

/// Sizes for each way to transfer: in a batch, as a streamed delta, and as ranges.
fn create_file_content(index: usize, round: u8) -> Vec<u8> {
    let size = [5 << 20, 400_000, 20_000, 100, 20_000, 100][index % 6];
    let mut content = create_content(index as u64, size);
    content[size / 2] = round;
    content
}

fn create_request(indexes: &[usize], round: u8, bases: &[VersionReference]) -> SaveRequest {
    let create_entry = |&index: &usize| SaveEntry {
        path: FilePath::parse(&format!("art/{index}")).unwrap(),
        parents: bases.get(index).map(|base| base.id).into_iter().collect(),
        attributes: Default::default(),
        source: SaveSource::Upload(Upload {
            input: UploadInput::Bytes(create_file_content(index, round).into()),
            base: bases.get(index).cloned(),
            copied_from: None,
            expected_hash: None,
        }),
        origin: None,
    };
    let (idempotency_key, entries) =
        (create_idempotency_key(), indexes.iter().map(create_entry).collect());
    SaveRequest { idempotency_key, message: String::new(), author: None, time: None, entries }
}

/// Saves half of the files one by one and half as one change.
async fn save_round(
    client: &Client,
    round: u8,
    bases: &[VersionReference],
) -> Vec<VersionReference> {
    let indexes: Vec<usize> = (0..FILE_COUNT).collect();
    let (single, grouped) = indexes.split_at(FILE_COUNT / 2);
    let mut references = Vec::new();
    for change in single.chunks(1).chain([grouped]) {
        let request = create_request(change, round, bases);
        for saved in client.save_change(request, &Progress::default()).await.unwrap() {
            assert_eq!(saved.other_heads, []);
            references.push(VersionReference::from_version(&saved.version).unwrap());
        }
    }
    references
}

async fn check_round(
    cluster: &DevCluster,
    client: &Client,
    round: u8,
    versions: &[VersionReference],
) {
    let get_output = |index| cluster.get_directory().join(format!("output-{index}"));
    let create_download = |(index, version): (usize, &VersionReference)| Download {
        version: version.clone(),
        output: get_output(index),
        base: None,
    };
    let downloads = versions.iter().enumerate().map(create_download).collect();
    let results =
        client.download_files(downloads, Arc::new(|_| Ok(())), &Progress::default()).await;
    for (index, result) in results.into_iter().enumerate() {
        result.unwrap();
        assert!(fs::read(get_output(index)).unwrap() == create_file_content(index, round));
    }
}

/// The client knows only the URL of the node that fails, and has learned the others from it.
async fn check_failover(fail_node: impl Fn(&DevCluster)) -> DevCluster {
    let cluster = DevCluster::start(2, 3);
    let urls = vec![cluster.get_node("a1").url.clone()];
    let client = Client::new(ClientOptions::new(urls, cluster.get_token().into())).unwrap();
    let first = save_round(&client, 1, &[]).await;
    fail_node(&cluster);
    let second = save_round(&client, 2, &first).await;
    check_round(&cluster, &client, 1, &first).await;
    check_round(&cluster, &client, 2, &second).await;
    let files = client.list_files("art/", &ListOptions::default()).await.unwrap().files;
    assert_eq!(files.len(), FILE_COUNT);
    for file in files {
        assert_eq!(client.get_log(&file.path, None).await.unwrap().len(), 2, "{}", file.path);
    }
    // A new process has the failed node as the first of its URLs.
    run_command(cluster.create_command("a"), &["get", "art/0", "-o", "output"], 0);
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_node_causes_no_error_and_no_duplicate() {
    check_failover(|cluster| cluster.kill_node("a1")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_node_causes_no_error_and_no_duplicate() {
    check_failover(|cluster| cluster.signal_node("a1", Signal::STOP)).await.kill_node("a1");
}

#[test]
fn paused_node_is_remembered_until_it_returns() {
    let cluster = DevCluster::start(2, 3);
    let cache_directory = cluster.get_directory().join("layouts");
    let urls = vec![cluster.get_node("a1").url.clone()];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // Each client is new, as that of a command is.
    let count_suspects = |paths: &[&str]| {
        let options = ClientOptions::new(urls.clone(), cluster.get_token().into());
        let layout_directory = Some(cache_directory.clone());
        let client = Client::new(ClientOptions { layout_directory, ..options }).unwrap();
        runtime.block_on(async {
            client.list_node_urls().await.unwrap();
            client.get_identity().await.unwrap();
            for path in paths {
                client.list_files(path, &ListOptions::default()).await.unwrap();
            }
        });
        let files = fs::read_dir(&cache_directory).unwrap().map(|entry| entry.unwrap().path());
        files.filter(|path| path.extension().is_some_and(|name| name == "suspect")).count()
    };
    count_suspects(&[]);
    cluster.signal_node("a2", Signal::STOP);
    wait_until("a2 is remembered", || count_suspects(&[]) > 0);
    cluster.signal_node("a2", Signal::CONT);
    let depots = Vec::from_iter((0..32).map(|index| format!("depot{index}/")));
    let depots = Vec::from_iter(depots.iter().map(String::as_str));
    wait_until("a2 is used again", || count_suspects(&depots) == 0);
}

#[test]
fn unknown_outcome_stays_unknown_until_the_same_version_is_acknowledged() {
    let cluster = DevCluster::start(2, 1);
    fs::write(cluster.get_directory().join("input"), "content").unwrap();
    let has_forwarded = AtomicBool::new(false);
    let proxy =
        Proxy::start(&cluster.get_node("a1").url, move |line| match line.starts_with("PUT") {
            true if has_forwarded.swap(true, Ordering::SeqCst) => Verdict::DropRequest,
            true => Verdict::DropReply,
            false => Verdict::Forward,
        });
    let arguments = ["put", "input", "art/a"];
    let mut command = create_proxied_command(&cluster, &proxy);
    command.env("DELTASTORE_RETRY_TIMEOUT_S", "1");
    assert!(run_command(command, &arguments, 4).stderr.contains("run the same command again"));
    let mut command = cluster.create_command("a");
    command.env("DELTASTORE_TOKEN", "wrong");
    run_command(command, &arguments, 4);

    let id = run_command(cluster.create_command("a"), &arguments, 0).stdout;
    let log = run_command(cluster.create_command("a"), &["log", "art/a"], 0).stdout;
    assert!(log.lines().count() == 1 && log.contains(&id[..12]), "{log}");
    run_command(cluster.create_command("a"), &arguments, 2);
}

/// Starts a `put` of `input` as a root, and returns when it has committed. It gets no reply.
fn start_unanswered_put(cluster: &DevCluster, arguments: &[&str]) -> std::process::Child {
    let has_sent = Arc::new(AtomicBool::new(false));
    let flag = has_sent.clone();
    let hook = move |line: &str| {
        flag.fetch_or(line.starts_with("PUT"), Ordering::SeqCst);
        Verdict::Forward
    };
    let filter = move |_, chunk: &mut [u8]| {
        while has_sent.load(Ordering::SeqCst) && chunk.starts_with(b"HTTP/1.1 201") {
            std::thread::park();
        }
        true
    };
    fs::write(cluster.get_directory().join("input"), "content").unwrap();
    let proxy = Proxy::start_with_filter(&cluster.get_node("a1").url, hook, filter);
    let child = create_proxied_command(cluster, &proxy).args(arguments).spawn().unwrap();
    wait_until("the save is committed", || count_heads(cluster) == 1);
    child
}

fn count_heads(cluster: &DevCluster) -> usize {
    let output = cluster.create_command("a").args(["heads", "art/a"]).output().unwrap();
    String::from_utf8(output.stdout).unwrap().lines().count()
}

#[test]
fn put_that_was_killed_after_its_commit_is_one_version_and_a_concurrent_put_is_another() {
    let (cluster, arguments) = (DevCluster::start(2, 1), ["put", "input", "art/a", "--new-root"]);
    let mut child = start_unanswered_put(&cluster, &arguments);
    let concurrent_id = run_command(cluster.create_command("a"), &arguments, 0).stdout;
    assert_eq!(count_heads(&cluster), 2);
    child.kill().and_then(|()| child.wait()).unwrap();
    let repeated_id = run_command(cluster.create_command("a"), &arguments, 0).stdout;
    assert_eq!(count_heads(&cluster), 2);
    assert_ne!(repeated_id, concurrent_id);
    run_command(cluster.create_command("a"), &arguments, 0);
    assert_eq!(count_heads(&cluster), 3);
}

#[test]
fn put_of_other_bytes_does_not_take_over_an_abandoned_key() {
    let (cluster, arguments) = (DevCluster::start(2, 1), ["put", "input", "art/a"]);
    let mut child = start_unanswered_put(&cluster, &arguments);
    child.kill().and_then(|()| child.wait()).unwrap();
    for (content, expected_status) in [("CONTENT", 2), ("content", 0)] {
        fs::write(cluster.get_directory().join("input"), content).unwrap();
        run_command(cluster.create_command("a"), &arguments, expected_status);
        assert_eq!(count_heads(&cluster), 1);
    }
}

#[test]
fn explicit_key_repeats_only_the_same_save_of_a_new_file() {
    let cluster = DevCluster::start(2, 1);
    let run_put = |content, key, expected_status| {
        fs::write(cluster.get_directory().join("input"), content).unwrap();
        let arguments = ["put", "input", "art/a", "-m", "build", "--idempotency-key", key];
        run_command(cluster.create_command("a"), &arguments, expected_status)
    };
    for key in ["", " "] {
        assert!(run_put("content", key, 2).stderr.contains("--idempotency-key is empty"));
    }
    assert_eq!(run_put("content", "17", 0).stdout, run_put("content", "17", 0).stdout);
    run_put("content", "18", 2);
    run_put("CONTENT", "17", 2);
    assert_eq!(count_heads(&cluster), 1);
}

#[cfg(target_os = "linux")]
#[test]
fn put_that_cannot_print_its_version_is_not_a_failed_save() {
    let (cluster, arguments) = (DevCluster::start(2, 1), ["put", "input", "art/a"]);
    fs::write(cluster.get_directory().join("input"), "content").unwrap();
    let mut command = cluster.create_command("a");
    command.stdout(fs::OpenOptions::new().write(true).open("/dev/full").unwrap());
    run_command(command, &arguments, 4);
    run_command(cluster.create_command("a"), &arguments, 0);
    assert_eq!(count_heads(&cluster), 1);
}

#[test]
fn listing_starts_again_when_its_cursor_expires() {
    let mut cluster = DevCluster::start(2, 1);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let create_client = |url: &str| {
        let options = ClientOptions::new(vec![url.into()], cluster.get_token().into());
        Client::new(ClientOptions { discovers_nodes: false, ..options }).unwrap()
    };
    let (request_sender, request_receiver) = std::sync::mpsc::channel();
    let (restart_lock, url) = (Arc::new(std::sync::Mutex::new(())), &cluster.get_node("a1").url);
    let (shared_lock, restart_guard) = (restart_lock.clone(), restart_lock.lock());
    let proxy = Proxy::start(url, move |line| {
        if line.starts_with("GET /v1/list") {
            request_sender.send(line.contains("cursor=")).unwrap();
            drop(line.contains("cursor=").then(|| shared_lock.lock()));
        }
        Verdict::Forward
    });
    let client = create_client(&proxy.url);
    let mut request = create_request(&[3], 0, &[]);
    let template = request.entries[0].clone();
    let file_count = deltastore_model::limits::PAGE_ENTRY_COUNT_MAX + 1;
    let create_entry = |index| SaveEntry {
        path: FilePath::parse(&format!("art/{index}")).unwrap(),
        ..template.clone()
    };
    request.entries = (0..file_count).map(create_entry).collect();
    runtime.block_on(create_client(url).save_change(request, &Progress::default())).unwrap();

    let listing =
        runtime.spawn(async move { client.list_files("art/", &ListOptions::default()).await });
    while !request_receiver.recv().unwrap() {}
    cluster.kill_node("a1");
    fs::remove_dir_all(cluster.get_directory().join("cluster/a1/data")).unwrap();
    cluster.restart_node("a1");
    drop(restart_guard);
    assert_eq!(runtime.block_on(listing).unwrap().unwrap().files.len(), file_count);
    assert!(
        request_receiver.try_iter().any(|has_cursor| !has_cursor),
        "the first page is repeated"
    );
}

/// Returns whether `/proc` shows a thread of `pid` that has neither stopped nor exited.
fn has_running_thread(pid: Pid) -> bool {
    let threads =
        fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero())).into_iter().flatten();
    let mut stats =
        threads.filter_map(|entry| fs::read_to_string(entry.ok()?.path().join("stat")).ok());
    stats
        .any(|stat| stat.rsplit_once(") ").is_some_and(|(_, state)| !state.starts_with(['T', 'Z'])))
}

/// Saves a workspace, sends `signal` to a holder just before the commit, and returns the first
/// lines of the requests from then on.
fn save_with_holder_failure(signal: Signal) -> Vec<String> {
    // With spare copies, the commit needs no second staging.
    let cluster = DevCluster::start_with_arguments(2, 3, &["--set", "spare_bytes_max=0"]);
    let pid = Pid::from_raw(cluster.get_node("a2").pid).unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    let has_failed = AtomicBool::new(false);
    let proxy = Proxy::start(&cluster.get_node("a1").url, move |line| {
        if line.starts_with("POST /v1/changes") && !has_failed.swap(true, Ordering::SeqCst) {
            kill_process(pid, signal).unwrap();
            wait_until("the signal has taken effect", || !has_running_thread(pid));
        }
        if has_failed.load(Ordering::SeqCst) && line.starts_with("POST") {
            sender.send(line.split(['?', ' ']).take(2).collect::<Vec<_>>().join(" ")).unwrap();
        }
        Verdict::Forward
    });
    let directory = cluster.get_directory().join("workspace");
    fs::create_dir(&directory).unwrap();
    for index in 0..FILE_COUNT {
        fs::write(directory.join(index.to_string()), create_content(index as u64, 1000)).unwrap();
    }
    for arguments in [&["init", "art"][..], &["save", "-m", "first"]] {
        let mut command = create_proxied_command(&cluster, &proxy);
        command.current_dir(&directory);
        run_command(command, arguments, 0);
    }
    if signal == Signal::STOP {
        cluster.kill_node("a2");
    }
    let listing = run_command(cluster.create_command("a"), &["ls", "art/"], 0);
    assert_eq!(listing.stdout.lines().count(), FILE_COUNT);
    receiver.try_iter().collect()
}

#[test]
fn holder_that_fails_before_the_commit_causes_staging_instead_of_retries() {
    for signal in [Signal::KILL, Signal::STOP] {
        let requests = save_with_holder_failure(signal);
        assert_eq!(requests[..2], ["POST /v1/changes", "POST /v1/stage"], "signal={signal:?}");
    }
}

#[test]
fn a_later_command_knows_the_layout_and_needs_no_reply_from_its_configured_node() {
    let cluster = DevCluster::start(2, 3);
    let (url, directory) = (&cluster.get_node("a1").url, cluster.get_directory());
    let list_files = || {
        let command = crate::common::create_command(url, cluster.get_token(), directory);
        run_command(command, &["ls", "art/"], 0);
    };
    list_files();
    cluster.kill_node("a1");
    list_files();
}

#[test]
fn overload_that_outlasts_the_retry_timeout_only_delays_a_command() {
    let (cluster, refusal_count) = (DevCluster::start(2, 1), AtomicUsize::new(0));
    // The pauses between this many attempts add up to more than the timeout below.
    let proxy = Proxy::start(&cluster.get_node("a1").url, move |line| {
        match line.starts_with("GET /v1/list") && refusal_count.fetch_add(1, Ordering::SeqCst) < 13
        {
            true => Verdict::Refuse(r#"{"error": "overloaded", "message": "full queue"}"#),
            false => Verdict::Forward,
        }
    });
    let mut command = create_proxied_command(&cluster, &proxy);
    let output = command.env("DELTASTORE_RETRY_TIMEOUT_S", "1.5").arg("ls").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn request_on_a_dead_connection_is_repeated_at_the_same_url() {
    let cluster = DevCluster::start(2, 1);
    fs::write(cluster.get_directory().join("input"), "content").unwrap();
    run_command(cluster.create_command("a"), &["put", "input", "art/old"], 0);
    let commands = [
        ("PUT", &["put", "input", "art/a"][..]),
        ("POST /v1/read", &["get", "art/old", "-o", "output"]),
    ];
    let children = commands.map(|(request, arguments)| {
        let attempt_count = AtomicUsize::new(0);
        let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
            match line.starts_with(request).then(|| attempt_count.fetch_add(1, Ordering::SeqCst)) {
                // This starts the retry timeout, which is shorter than the deadline of an attempt.
                Some(0) => Verdict::DropRequest,
                Some(1) => loop {
                    std::thread::park();
                },
                _ => Verdict::Forward,
            }
        });
        create_proxied_command(&cluster, &proxy).args(arguments).spawn().unwrap()
    });
    for mut child in children {
        wait_until("the command has exited", || child.try_wait().unwrap().is_some());
        assert!(child.wait().unwrap().success());
    }
    assert_eq!(count_heads(&cluster), 1);
}
