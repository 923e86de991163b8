use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::common::proxy::{Proxy, Verdict};
use crate::common::{DevCluster, create_command, wait_until};
use crate::{create_content, run_command};

const MIB: usize = 1 << 20;

pub fn create_proxied_command(cluster: &DevCluster, proxy: &Proxy) -> Command {
    let mut command = create_command(&proxy.url, cluster.get_token(), cluster.get_directory());
    command.env("DELTASTORE_DISCOVER_NODES", "false");
    command
}

fn start_proxy(
    cluster: &DevCluster,
    filter: impl Fn(u64, &mut [u8]) -> bool + Send + Sync + 'static,
) -> Proxy {
    Proxy::start_with_filter(&cluster.get_node("a1").url, |_| Verdict::Forward, filter)
}

/// Returns a proxy that closes one connection when `cut_bytes` have passed, and whether it has.
fn start_cutting_proxy(cluster: &DevCluster, cut_bytes: u64) -> (Proxy, Arc<AtomicBool>) {
    let has_cut = Arc::new(AtomicBool::new(false));
    let flag = has_cut.clone();
    let filter = move |byte_count, chunk: &mut [u8]| {
        byte_count < cut_bytes || chunk.len() < 4096 || flag.swap(true, Ordering::SeqCst)
    };
    (start_proxy(cluster, filter), has_cut)
}

/// Returns the exit status of a command that fails because the network goes down after `cut_bytes`.
/// A stall of the machine can end it earlier through the short timeout, and it is then repeated.
pub fn run_until_outage(
    cluster: &DevCluster,
    directory: &Path,
    arguments: &[&str],
    cut_bytes: u64,
) -> Option<i32> {
    let proxy = start_proxy(cluster, move |byte_count, _| byte_count < cut_bytes);
    let mut command = create_proxied_command(cluster, &proxy);
    let timeout = Duration::from_millis(500);
    command.current_dir(directory).args(arguments);
    command.env("DELTASTORE_RETRY_TIMEOUT_S", timeout.as_secs_f64().to_string());
    let mut status = None;
    wait_until("the command reaches cut_bytes", || {
        let start_time = Instant::now();
        let output = command.output().unwrap();
        status = output.status.code();
        assert!(matches!(status, Some(0 | 1 | 4)), "{arguments:?} gave output={output:?}");
        let has_ended = status == Some(0) || proxy.get_byte_count() >= cut_bytes;
        let has_timed_out = start_time.elapsed() >= timeout;
        assert!(has_ended || has_timed_out, "{arguments:?} failed early with output={output:?}");
        has_ended
    });
    status
}

/// Runs a command, and returns its output and the bytes between it and the node.
#[track_caller]
fn measure_traffic(cluster: &DevCluster, arguments: &[&str]) -> (String, usize) {
    let proxy = start_proxy(cluster, |_, _| true);
    let outcome = run_command(create_proxied_command(cluster, &proxy), arguments, 0);
    (outcome.stdout, proxy.take_byte_count() as usize)
}

/// Writes a file of `size` bytes that is a hole, except for 1 MiB in every 100 MB.
fn write_sparse_file(path: &Path, size: u64) {
    let file = File::create(path).unwrap();
    for offset in (0..size).step_by(100_000_000) {
        file.write_all_at(&create_content(offset, MIB), offset).unwrap();
    }
    file.set_len(size).unwrap();
}

/// Saves `art/a`, and returns its id. A large file with that parent is sent uncompressed.
fn save_short_parent(cluster: &DevCluster) -> String {
    fs::write(cluster.get_directory().join("input"), "first").unwrap();
    measure_traffic(cluster, &["put", "input", "art/a"]).0
}

fn assert_same_content(left: &Path, right: &Path) {
    let hash_file =
        |path| blake3::Hasher::new().update_reader(File::open(path).unwrap()).unwrap().finalize();
    assert_eq!(hash_file(left), hash_file(right));
}

#[test]
fn deltas_are_small_in_both_directions_and_a_wrong_base_is_harmless() {
    let cluster = &DevCluster::start(2, 1);
    let [input, output] = ["input", "output"].map(|name| cluster.get_directory().join(name));
    for size in [MIB, 24 * MIB] {
        let (path, old_content) = (&format!("art/{size}"), create_content(1, size));
        fs::write(&input, &old_content).unwrap();
        let first = measure_traffic(cluster, &["put", "input", path]).0;
        fs::write(&input, [&old_content[..777], b"insertion", &old_content[777..]].concat())
            .unwrap();
        let upload_bytes = measure_traffic(cluster, &["put", "input", path, "--parent", &first]).1;
        assert!(upload_bytes < size / 20, "upload_bytes={upload_bytes}");

        let get_arguments = ["get", path, "-o", "output", "--base", &first];
        fs::write(&output, &old_content).unwrap();
        let download_bytes = measure_traffic(cluster, &get_arguments).1;
        assert!(download_bytes < size / 50, "download_bytes={download_bytes}");
        assert_same_content(&input, &output);
        fs::write(&output, create_content(2, size)).unwrap();
        measure_traffic(cluster, &get_arguments);
        assert_same_content(&input, &output);
    }
}

#[test]
fn another_process_resumes_each_kind_of_transfer() {
    let cluster = &DevCluster::start(2, 1);
    let [input, output] = ["input", "output"].map(|name| cluster.get_directory().join(name));
    let check_resumption = |arguments: &[&str], transfer_bytes: usize| {
        let cut_bytes = transfer_bytes as u64 / 10 * 9;
        let status = run_until_outage(cluster, cluster.get_directory(), arguments, cut_bytes);
        assert!(matches!(status, Some(1 | 4)), "{arguments:?} gave status={status:?}");
        let (stdout, byte_count) = measure_traffic(cluster, arguments);
        assert!(byte_count < transfer_bytes / 2, "{arguments:?} sent byte_count={byte_count}");
        stdout
    };
    let mut content = create_content(1, 96 * MIB);
    fs::write(&input, &content).unwrap();
    let first = check_resumption(&["put", "input", "art/a"], 96 * MIB);
    check_resumption(&["get", "art/a", "-o", "output"], 96 * MIB);
    assert_same_content(&input, &output);

    content[MIB..33 * MIB].copy_from_slice(&create_content(2, 32 * MIB));
    fs::write(&input, &content).unwrap();
    check_resumption(&["put", "input", "art/a", "--parent", &first], 32 * MIB);
    check_resumption(&["get", "art/a", "-o", "output", "--base", &first], 32 * MIB);
    assert_same_content(&input, &output);
    let names = cluster.get_directory().read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(names.filter(|name| name.as_encoded_bytes().starts_with(b".")).count(), 0);
}

#[test]
fn byte_flipped_in_transit_is_never_stored_or_delivered() {
    let cluster = &DevCluster::start(2, 1);
    let [input, output] = ["input", "output"].map(|name| cluster.get_directory().join(name));
    for size in [MIB, 8 * MIB] {
        let path = &format!("art/{size}");
        fs::write(&input, create_content(1, size)).unwrap();
        for arguments in [&["put", "input", path][..], &["get", path, "-o", "output"]] {
            let has_flipped = Arc::new(AtomicBool::new(false));
            let flag = has_flipped.clone();
            let proxy = start_proxy(cluster, move |_, chunk| {
                if chunk.len() > 16_000 && !flag.swap(true, Ordering::SeqCst) {
                    chunk[8_000] ^= 1;
                }
                true
            });
            run_command(create_proxied_command(cluster, &proxy), arguments, 0);
            assert!(has_flipped.load(Ordering::SeqCst));
        }
        assert_same_content(&input, &output);
    }
}

#[test]
fn gigabyte_upload_resumes_after_a_cut_at_95_percent() {
    const SIZE: u64 = 1_000_000_000;
    let cluster = &DevCluster::start(2, 1);
    let [input, output] = ["input", "output"].map(|name| cluster.get_directory().join(name));
    let first = save_short_parent(cluster);
    write_sparse_file(&input, SIZE);
    let (proxy, has_cut) = start_cutting_proxy(cluster, SIZE / 100 * 95);
    let arguments = ["put", "input", "art/a", "--parent", &first];
    run_command(create_proxied_command(cluster, &proxy), &arguments, 0);
    assert!(has_cut.load(Ordering::SeqCst));
    let byte_count = proxy.take_byte_count();
    assert!(byte_count < SIZE / 100 * 103, "byte_count={byte_count}");
    run_command(cluster.create_command("b"), &["get", "art/a", "-o", "output"], 0);
    assert_same_content(&input, &output);
}

#[test]
fn compressed_first_version_resumes_after_a_cut() {
    const SIZE: usize = 128 * MIB;
    let cluster = &DevCluster::start(2, 1);
    let [input, output] = ["input", "output"].map(|name| cluster.get_directory().join(name));
    // Four bits in each byte compress to half the size.
    fs::write(&input, Vec::from_iter(create_content(1, SIZE).iter().map(|byte| byte & 15)))
        .unwrap();
    let (proxy, has_cut) = start_cutting_proxy(cluster, SIZE as u64 / 100 * 45);
    run_command(create_proxied_command(cluster, &proxy), &["put", "input", "art/a"], 0);
    assert!(has_cut.load(Ordering::SeqCst));
    let byte_count = proxy.take_byte_count() as usize;
    assert!(byte_count < SIZE / 100 * 80, "byte_count={byte_count}");
    run_command(cluster.create_command("b"), &["get", "art/a", "-o", "output"], 0);
    assert_same_content(&input, &output);
}

/// Runs `command` to its end, and returns the peak of its resident memory.
#[cfg(target_os = "linux")]
fn measure_peak_bytes(mut command: Command, arguments: &[&str]) -> usize {
    let mut child = command.args(arguments).stdout(std::process::Stdio::null()).spawn().unwrap();
    let mut peak_kib = 0;
    wait_until("the command ends", || {
        let status = fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap_or_default();
        let field = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        peak_kib = field.map_or(peak_kib, |field| field.trim().parse().unwrap());
        child.try_wait().unwrap().is_some()
    });
    assert!(child.wait().unwrap().success() && peak_kib > 0, "{arguments:?}");
    peak_kib << 10
}

#[cfg(target_os = "linux")]
#[test]
fn file_over_2_gib_passes_a_slow_peer_in_256_mib() {
    const STALL_INTERVAL_BYTES: u64 = 1_500_000_000;
    let cluster = &DevCluster::start(2, 1);
    let [input, output] = ["input", "output"].map(|name| cluster.get_directory().join(name));
    let first = save_short_parent(cluster);
    write_sparse_file(&input, 2_200_000_000);
    // A stall lets any unbounded queue fill with far more than the limit.
    let next_stall_bytes = AtomicU64::new(MIB as u64);
    let proxy = start_proxy(cluster, move |byte_count, _| {
        let advance = |next| (byte_count >= next).then_some(next + STALL_INTERVAL_BYTES);
        if next_stall_bytes.fetch_update(Ordering::SeqCst, Ordering::SeqCst, advance).is_ok() {
            std::thread::sleep(Duration::from_secs(1));
        }
        true
    });
    for arguments in [
        &["put", "input", "art/a", "--parent", &first][..],
        &["put", "input", "art/compressed"],
        &["get", "art/a", "-o", "output"],
    ] {
        let peak_bytes = measure_peak_bytes(create_proxied_command(cluster, &proxy), arguments);
        assert!(peak_bytes <= 256 * MIB, "{arguments:?} had peak_bytes={peak_bytes}");
    }
    assert!(proxy.take_byte_count() > 2 << 30, "no upload was sent uncompressed");
    assert_same_content(&input, &output);
}

/// The byte counts of the other tests exclude probes.
#[test]
fn slow_request_causes_at_most_one_probe_in_10_ms() {
    let cluster = &DevCluster::start(2, 1);
    fs::write(cluster.get_directory().join("input"), "content").unwrap();
    let probe_count = Arc::new(AtomicU64::new(0));
    let counter = probe_count.clone();
    let proxy = Proxy::start(&cluster.get_node("a1").url, move |line| {
        if line.starts_with("GET /healthz ") {
            counter.fetch_add(1, Ordering::SeqCst);
        } else if line.starts_with("PUT /v1/files/") {
            wait_until("the client probes the node", || counter.load(Ordering::SeqCst) >= 10);
        }
        Verdict::Forward
    });
    let start_time = Instant::now();
    run_command(create_proxied_command(cluster, &proxy), &["put", "input", "art/a"], 0);
    let probe_count_max = start_time.elapsed().as_millis() as u64 / 10;
    let probe_count = probe_count.load(Ordering::SeqCst);
    assert!((10..=probe_count_max).contains(&probe_count), "probe_count={probe_count}");
}
