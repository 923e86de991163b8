//! The requests and bytes of saves and clones, also over a slow or interrupted link.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::common::proxy::{Proxy, Verdict};
use crate::common::{DevCluster, create_command};
use crate::transfers::run_until_outage;
use crate::{create_content, run_command};

const FILE_BYTES: usize = 1_100_000;
const SAVE_ARGUMENTS: [&str; 3] = ["save", "-m", "first"];

/// A workspace of unsaved files.
struct Fixture<'a> {
    cluster: &'a DevCluster,
    directory: PathBuf,
}

impl<'a> Fixture<'a> {
    fn new(cluster: &'a DevCluster, depot: &str, file_count: u64) -> Self {
        let directory = cluster.get_directory().join(depot);
        fs::create_dir(&directory).unwrap();
        for index in 0..file_count {
            fs::write(directory.join(index.to_string()), create_content(index, FILE_BYTES))
                .unwrap();
        }
        let fixture = Self { cluster, directory };
        run_command(fixture.create_command(&cluster.get_urls("a")), &["init", depot], 0);
        fixture
    }

    fn create_command(&self, urls: &str) -> Command {
        let mut command =
            create_command(urls, self.cluster.get_token(), self.cluster.get_directory());
        command.env("DELTASTORE_DISCOVER_NODES", "false").current_dir(&self.directory);
        command
    }

    /// Runs a save at site a that fails because the network goes down after `file_count` files.
    fn save_until_outage(&self, file_count: u64) {
        let cut_bytes = file_count * FILE_BYTES as u64;
        let status = run_until_outage(self.cluster, &self.directory, &SAVE_ARGUMENTS, cut_bytes);
        assert_eq!(status, Some(1));
    }
}

#[test]
fn slow_link_carries_each_byte_once() {
    const LINK_BYTES_PER_S: f64 = 3e6;
    let (cluster, file_count) = (DevCluster::start(2, 3), 6);
    let fixture = Fixture::new(&cluster, "art", file_count);
    let queue_end_time = Arc::new(Mutex::new(Instant::now()));
    let delay_chunk = move |_, chunk: &mut [u8]| {
        let mut end_time = queue_end_time.lock().unwrap();
        let delay = end_time.saturating_duration_since(Instant::now())
            + Duration::from_secs_f64(chunk.len() as f64 / LINK_BYTES_PER_S);
        *end_time = Instant::now() + delay;
        drop(end_time);
        std::thread::sleep(delay);
        true
    };
    let proxies = ["a1", "a2", "a3"].map(|name| {
        Proxy::start_with_filter(
            &cluster.get_node(name).url,
            |_| Verdict::Forward,
            delay_chunk.clone(),
        )
    });
    let urls = proxies.each_ref().map(|proxy| &proxy.url[..]).join(",");
    run_command(fixture.create_command(&urls), &SAVE_ARGUMENTS, 0);
    let byte_count: u64 = proxies.iter().map(Proxy::take_byte_count).sum();
    assert!(byte_count < file_count * FILE_BYTES as u64 * 13 / 10, "byte_count={byte_count}");
}

#[test]
fn interrupted_save_sends_only_the_files_without_a_valid_receipt() {
    let (cluster, file_count) = (DevCluster::start(2, 1), 48);
    // Site b refuses the receipts of site a.
    for (site, expected_counts) in [("a", 1..24), ("b", 48..72)] {
        let fixture = Fixture::new(&cluster, site, file_count);
        fixture.save_until_outage(44);
        fs::write(fixture.directory.join("0"), "edited after the interruption").unwrap();
        let proxy = Proxy::start(&cluster.get_urls(site), |_| Verdict::Forward);
        run_command(fixture.create_command(&proxy.url), &SAVE_ARGUMENTS, 0);
        let sent_count = proxy.take_byte_count().div_ceil(FILE_BYTES as u64);
        assert!(expected_counts.contains(&sent_count), "site={site} sent_count={sent_count}");

        let clone_name = format!("clone-{site}");
        run_command(cluster.create_command(site), &["clone", site, &clone_name], 0);
        for name in (0..file_count).map(|index| index.to_string()) {
            let cloned = fs::read(cluster.get_directory().join(&clone_name).join(&name)).unwrap();
            assert!(cloned == fs::read(fixture.directory.join(&name)).unwrap(), "name={name}");
        }
    }
}

#[test]
fn long_message_crosses_the_link_once_for_each_page() {
    let (cluster, message, file_count) = (DevCluster::start(2, 1), "m".repeat(16_000), 1000);
    let fixture = Fixture::new(&cluster, "art", 0);
    (0..file_count)
        .for_each(|index| fs::write(fixture.directory.join(index.to_string()), "x").unwrap());
    let proxy = Proxy::start(&cluster.get_urls("a"), |_| Verdict::Forward);
    run_command(fixture.create_command(&proxy.url), &["save", "-m", &message], 0);
    let listing = run_command(fixture.create_command(&proxy.url), &["--json", "ls", "art/"], 0);
    assert_eq!(listing.stdout.matches(&message).count() as u64, file_count);
    let byte_count = proxy.take_byte_count();
    assert!(byte_count < file_count * 3000, "byte_count={byte_count}");
}

#[test]
fn later_save_of_a_large_file_is_one_request_and_survives_a_wrong_signature() {
    check_later_saves(6 << 20);
}

#[test]
fn later_save_of_a_medium_file_is_one_request_and_survives_a_wrong_signature() {
    check_later_saves(600 << 10);
}

fn check_later_saves(size: usize) {
    let cluster = DevCluster::start(2, 1);
    let (fixture, mut content) = (Fixture::new(&cluster, "art", 0), create_content(0, size));
    let (clone_directory, requests) =
        (cluster.get_directory().join("clone"), Arc::new(Mutex::new(0)));
    let shared_requests = requests.clone();
    let proxy = Proxy::start(&cluster.get_urls("a"), move |request| {
        let is_extra = request.contains("/v1/signature/") || request.contains("/v1/uploads/");
        *shared_requests.lock().unwrap() += usize::from(is_extra);
        Verdict::Forward
    });
    let save_content = |content: &[u8]| {
        // A process that another test is starting can inherit the descriptor until its `exec`, and
        // `save` keeps no signature of a file with a writer. The lock ends with the last copy.
        let path = fixture.directory.join("level");
        let mut file = fs::File::create(&path).unwrap();
        file.lock().and_then(|()| std::io::Write::write_all(&mut file, content)).unwrap();
        drop(file);
        fs::File::open(&path).unwrap().lock().unwrap();
        run_command(fixture.create_command(&proxy.url), &SAVE_ARGUMENTS, 0);
        (std::mem::take(&mut *requests.lock().unwrap()), proxy.take_byte_count())
    };
    let run_in_clone = |arguments: &[&str]| {
        let mut command = cluster.create_command("b");
        command.current_dir(&clone_directory);
        run_command(command, arguments, 0);
    };
    save_content(&content);
    let mut signature_files =
        fs::read_dir(fixture.directory.join(".deltastore/cache/signatures")).unwrap();
    let signature_path = signature_files.next().unwrap().unwrap().path();
    let first_signature = fs::read(&signature_path).unwrap();
    content.insert(5, 1);
    let (extra_request_count, byte_count) = save_content(&content);
    assert!(extra_request_count == 0 && byte_count < 20_000, "{extra_request_count} {byte_count}");

    // A sync renews the signature.
    run_command(cluster.create_command("b"), &["clone", "art", "clone"], 0);
    content.insert(5, 2);
    fs::write(clone_directory.join("level"), &content).unwrap();
    run_in_clone(&SAVE_ARGUMENTS);
    run_command(fixture.create_command(&cluster.get_urls("a")), &["sync"], 0);
    assert!(fs::read(fixture.directory.join("level")).unwrap() == content);
    content.insert(5, 3);
    assert_eq!(save_content(&content).0, 0);

    let signature = fs::read(&signature_path).unwrap();
    fs::write(&signature_path, [&signature[..32], &first_signature[32..]].concat()).unwrap();
    content.insert(5, 4);
    assert!(save_content(&content).1 > content.len() as u64);
    run_in_clone(&["sync"]);
    assert!(fs::read(clone_directory.join("level")).unwrap() == content);
}

#[test]
fn clone_receives_small_and_large_files_compressed() {
    let cluster = DevCluster::start(2, 1);
    let fixture = Fixture::new(&cluster, "art", 0);
    let contents =
        [0, 1, 300, 900].map(|count| create_content(count, 10_001).repeat(count as usize));
    for (index, content) in contents.iter().enumerate() {
        fs::write(fixture.directory.join(index.to_string()), content).unwrap();
    }
    run_command(fixture.create_command(&cluster.get_urls("a")), &SAVE_ARGUMENTS, 0);
    let proxy = Proxy::start(&cluster.get_urls("b"), |_| Verdict::Forward);
    let mut command = fixture.create_command(&proxy.url);
    command.current_dir(cluster.get_directory());
    run_command(command, &["clone", "art", "clone"], 0);
    let byte_count = proxy.take_byte_count();
    // Each stored frame of 1 MiB holds the repeated bytes once.
    assert!(byte_count < 160_000, "byte_count={byte_count}");
    for (index, content) in contents.iter().enumerate() {
        assert!(
            fs::read(cluster.get_directory().join(format!("clone/{index}"))).unwrap() == *content
        );
    }
}

#[test]
fn save_continues_if_another_attempt_has_sealed_its_upload() {
    let (cluster, content) = (DevCluster::start(2, 1), create_content(0, 3 << 20));
    let fixture = Fixture::new(&cluster, "art", 0);
    fs::write(fixture.directory.join("level"), &content).unwrap();
    let (url, token) = (cluster.get_urls("a"), cluster.get_token().to_owned());
    let address = url.replace("http://", "");
    let hash = deltastore_model::ContentHash::compute(&content);
    let send_request = move |request: &str, body: &[u8]| {
        let (mut stream, mut reply) = (TcpStream::connect(&address).unwrap(), String::new());
        let headers = format!(
            "host: a\r\nauthorization: Bearer {token}\r\nconnection: close\r\ndeltastore-hash: {hash}"
        );
        write!(stream, "{request} HTTP/1.1\r\n{headers}\r\ncontent-length: {}\r\n\r\n", body.len())
            .unwrap();
        stream.write_all(body).and_then(|()| stream.read_to_string(&mut reply)).unwrap();
        assert!(reply.starts_with("HTTP/1.1 20"), "{reply}");
    };
    let save_count = Arc::new(Mutex::new(0));
    let shared_count = save_count.clone();
    let proxy = Proxy::start(&url, move |line| {
        let mut count = shared_count.lock().unwrap();
        let id = line.split_once("upload=").and_then(|(_, rest)| rest.split([' ', '&']).next());
        *count += u32::from(id.is_some());
        if let Some(id) = id.filter(|_| *count == 1) {
            send_request(&format!("PUT /v1/uploads/{id}?path=art/other"), &[]);
            send_request(&format!("PATCH /v1/uploads/{id}?offset=0"), &content);
            send_request(&format!("PUT /v1/files/art/other?upload={id}"), &[]);
        }
        Verdict::Forward
    });
    run_command(fixture.create_command(&proxy.url), &SAVE_ARGUMENTS, 0);
    // The second save names the sealed upload.
    assert_eq!(*save_count.lock().unwrap(), 2);
}
