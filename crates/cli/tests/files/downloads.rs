use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use deltastore_client::{Client, ClientOptions, Method};
use rustix::process::{Pid, Signal, kill_process};

use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::transfers::create_proxied_command;
use crate::{create_content, run_command};

/// Saves `content` as the next version of `path`, and returns its id.
fn save_content(cluster: &DevCluster, path: &str, parent: Option<&str>, content: &[u8]) -> String {
    fs::write(cluster.get_directory().join("input"), content).unwrap();
    let mut command = cluster.create_command("a");
    command.args(["put", "input", path]).args(parent.map(|id| format!("--parent={id}")));
    run_command(command, &[], 0).stdout
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_chain_discloses_no_content_that_the_token_cannot_read() {
    let (cluster, content) = (DevCluster::start(2, 1), create_content(1, 1_100_000));
    let (kept, removed) = content.split_at(1_000_000);
    let first = save_content(&cluster, "secret/a", None, &content);
    let second = save_content(&cluster, "secret/a", Some(&first), kept);
    let options = ClientOptions::new(vec![cluster.get_urls("a")], cluster.get_token().into());
    let target = format!("/v1/files/public/a?copy_path=secret/a&copy_version={second}");
    let client = Client::new(options).unwrap();
    client.call_json::<serde_json::Value>(Method::PUT, &target, None::<&()>).await.unwrap();
    for (depot, may_disclose) in [("public", false), ("secret", true)] {
        let arguments = ["token", "create", "--user", "reader", "--read", depot];
        let token = run_command(cluster.create_command("a"), &arguments, 0).stdout;
        let is_disclosed = Arc::new(AtomicBool::new(false));
        let (flag, markers) =
            (is_disclosed.clone(), [0, 50_000].map(|at| removed[at..][..16].to_vec()));
        let filter = move |_, chunk: &mut [u8]| {
            let has_marker =
                chunk.windows(16).any(|bytes| markers.iter().any(|marker| marker == bytes));
            flag.fetch_or(has_marker, Ordering::SeqCst);
            true
        };
        let proxy = Proxy::start_with_filter(&cluster.get_urls("a"), |_| Verdict::Forward, filter);
        let mut command = create_proxied_command(&cluster, &proxy);
        command.env("DELTASTORE_TOKEN", token);
        run_command(command, &["get", &format!("{depot}/a"), "-o", "output"], 0);
        assert!(fs::read(cluster.get_directory().join("output")).unwrap() == kept);
        assert_eq!(is_disclosed.load(Ordering::SeqCst), may_disclose, "depot={depot}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn download_finishes_when_its_holder_hangs_midway() {
    let (cluster, mut content) = (DevCluster::start(2, 3), create_content(1, 40 << 20));
    let first = save_content(&cluster, "art/a", None, &content);
    content[1000] ^= 1;
    save_content(&cluster, "art/a", Some(&first), &content);
    let options =
        ClientOptions::new(vec![cluster.get_node("a1").url.clone()], cluster.get_token().into());
    let layout = Client::new(options).unwrap().get_layout().await.unwrap().layout;
    let key = deltastore_model::FilePath::parse("art/a").unwrap().compute_storage_key();
    let [owner, other] =
        [0, 2].map(|rank| cluster.get_node(&layout.sites[0].get_holders(key)[rank].name));
    let (pid, has_paused) = (Pid::from_raw(owner.pid).unwrap(), AtomicBool::new(false));
    let filter = move |byte_count, _: &mut [u8]| {
        if byte_count > 4 << 20 && !has_paused.swap(true, Ordering::SeqCst) {
            kill_process(pid, Signal::STOP).unwrap();
        }
        true
    };
    let proxy = Proxy::start_with_filter(&other.url, |_| Verdict::Forward, filter);
    run_command(create_proxied_command(&cluster, &proxy), &["get", "art/a", "-o", "output"], 0);
    assert!(fs::read(cluster.get_directory().join("output")).unwrap() == content);
    cluster.kill_node(&owner.name);
}

#[cfg(target_os = "linux")]
#[test]
fn output_to_a_descriptor_keeps_the_file_behind_it() {
    let cluster = DevCluster::start(2, 1);
    save_content(&cluster, "art/a", None, b"content");
    let log_path = cluster.get_directory().join("log");
    for output in ["/dev/stdout", "/dev/fd/1"] {
        fs::write(&log_path, "earlier ").unwrap();
        let mut command = cluster.create_command("a");
        command.stdout(fs::OpenOptions::new().append(true).open(&log_path).unwrap());
        run_command(command, &["get", "art/a", "-o", output], 0);
        assert_eq!(fs::read_to_string(&log_path).unwrap(), "earlier content");
    }
}

#[test]
fn stalled_download_is_rebuilt_without_another_transfer() {
    let (cluster, content) = (DevCluster::start(2, 1), create_content(1, 12 << 20));
    save_content(&cluster, "art/a", None, &content);
    let stall = std::sync::Once::new();
    let filter = move |byte_count, _: &mut [u8]| {
        if byte_count > 4 << 20 {
            stall.call_once(|| std::thread::sleep(std::time::Duration::from_secs(3)));
        }
        true
    };
    let proxy = Proxy::start_with_filter(&cluster.get_urls("a"), |_| Verdict::Forward, filter);
    run_command(create_proxied_command(&cluster, &proxy), &["get", "art/a", "-o", "output"], 0);
    assert!(fs::read(cluster.get_directory().join("output")).unwrap() == content);
    assert!(proxy.take_byte_count() < 13 << 20);
}
