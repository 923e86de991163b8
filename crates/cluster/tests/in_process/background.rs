//! Background work beside requests.

use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::Settings;
use deltastore_model::FilePath;
use tokio::time::sleep;

use crate::fixture::{Fixture, save_content, start_cluster, start_configured_cluster};

fn create_text(line_count: usize) -> Vec<u8> {
    (0..line_count).flat_map(|index| format!("vertex {}\n", index * index).into_bytes()).collect()
}

/// Returns the names of the holders of `path` at site b, the owner first.
fn list_holders(fixture: &Fixture, path: &FilePath) -> Vec<String> {
    let layout = fixture.get_node("a1").get_layout();
    let holders = layout.sites[1].get_holders(path.compute_storage_key());
    holders.iter().map(|node| node.name.to_string()).collect()
}

#[tokio::test(start_paused = true)]
async fn recompression_waits_until_requests_are_rare() {
    let (fixture, path) = (start_cluster(&["a", "b"]).await, FilePath::parse("depot/a").unwrap());
    save_content(&fixture.get_node("a1"), &path, &[], create_text(2000)).await.unwrap();
    let owner = fixture.get_node(&list_holders(&fixture, &path)[0]);
    for (requests_per_s, expects_rewrite) in [(100, false), (1, true)] {
        for _ in 0..60 {
            (0..requests_per_s).for_each(|_| owner.record_request());
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(owner.get_status().rewritten_bytes > 0, expects_rewrite);
    }
}

#[tokio::test(start_paused = true)]
async fn recompression_waits_for_an_idle_file_but_not_forever() {
    let (fixture, path) = (start_cluster(&["a", "b"]).await, FilePath::parse("depot/a").unwrap());
    let owner = fixture.get_node(&list_holders(&fixture, &path)[0]);
    let mut rewritten_bytes = Vec::new();
    for index in 0..70 {
        save_content(&owner, &path, &[], create_text(500 + index)).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        rewritten_bytes.push(owner.get_status().rewritten_bytes);
    }
    assert!(rewritten_bytes[55] == 0 && rewritten_bytes[69] > 0, "{rewritten_bytes:?}");
    sleep(Duration::from_secs(60)).await;
    let idle_bytes = owner.get_status().rewritten_bytes;
    sleep(Duration::from_secs(700)).await;
    assert!(idle_bytes > rewritten_bytes[69] && idle_bytes == owner.get_status().rewritten_bytes);
}

#[tokio::test(start_paused = true)]
async fn recompression_keeps_up_with_five_saves_a_second() {
    let fixture = start_cluster(&["a", "b"]).await;
    let owner = fixture.get_node("b1");
    for index in 0..600 {
        (0..5).for_each(|_| owner.record_request());
        let path = FilePath::parse(&format!("depot/{index}")).unwrap();
        save_content(&owner, &path, &[], create_text(500)).await.unwrap();
        sleep(Duration::from_millis(190)).await;
    }
    let concurrent_bytes = owner.get_status().rewritten_bytes;
    sleep(Duration::from_secs(60)).await;
    let total_bytes = owner.get_status().rewritten_bytes;
    assert!(concurrent_bytes > total_bytes / 2, "{concurrent_bytes} of {total_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn repair_of_an_old_delta_sends_only_a_delta_over_the_wan() {
    const EXPORT_CONTENTS: u8 = 33;
    let settings = Settings { scrub_interval_s: 30, spare_bytes_max: 0, ..Settings::default() };
    let (fixture, path) = (
        start_configured_cluster(&["a", "b"], settings).await,
        FilePath::parse("depot/a").unwrap(),
    );
    let (mut content, mut parents) = (vec![0; 200_000], Vec::new());
    let mut random_bytes = blake3::Hasher::new().finalize_xof();
    random_bytes.fill(&mut content);
    for index in 0..15 {
        random_bytes.fill(&mut content[index * 10_000..][..100]);
        parents = vec![
            save_content(&fixture.get_node("a1"), &path, &parents, content.clone()).await.unwrap(),
        ];
    }
    let name = list_holders(&fixture, &path).remove(0);
    let (owner, disk) = (fixture.get_node(&name), fixture.get_disk(&name));
    owner.flush_stores().await;
    let expected_bytes = owner.get_status().content_bytes;
    for (file_name, bytes) in disk.take_snapshot() {
        if let Some(offset) = bytes.windows(32).position(|found| *found == content[30_030..30_062])
        {
            disk.flip_byte(&file_name, offset as u64);
        }
    }
    sleep(Duration::from_secs(60)).await;
    let status = owner.get_status();
    assert_eq!((status.fetched_count, status.damaged_count), (1, 0));
    assert_eq!(status.content_bytes, expected_bytes);
    assert!(fixture.wan_bytes.lock()[&EXPORT_CONTENTS] < 1_000);
}

const SCRUBBED_BYTES: u64 = 4_000_000;

/// Returns a cluster, and a node of it whose scrub cycle takes over 200 s.
async fn start_scrubbed_cluster() -> (Arc<Fixture>, String) {
    let settings =
        Settings { scrub_bytes_per_s: 20_000, recompresses: false, ..Settings::default() };
    let fixture = start_configured_cluster(&["a", "b"], settings).await;
    let path = FilePath::parse("depot/a").unwrap();
    for index in 0..100 {
        let content = vec![index; SCRUBBED_BYTES as usize / 100];
        save_content(&fixture.get_node("a1"), &path, &[], content).await.unwrap();
    }
    let owner = list_holders(&fixture, &path).remove(0);
    (fixture, owner)
}

#[tokio::test(start_paused = true)]
async fn node_that_restarts_every_minute_completes_a_scrub_cycle() {
    let (fixture, name) = start_scrubbed_cluster().await;
    let mut has_completed = Vec::new();
    for _ in 0..8 {
        sleep(Duration::from_secs(60)).await;
        fixture.restart_node(&name);
        has_completed.push(fixture.get_node(&name).get_status().last_scrub_time.is_some());
    }
    assert!(!has_completed[2] && has_completed[7], "{has_completed:?}");
}

#[tokio::test(start_paused = true)]
async fn scrub_cycle_continues_after_an_error() {
    let (fixture, name) = start_scrubbed_cluster().await;
    let node = fixture.get_node(&name);
    node.flush_stores().await;
    let initial_bytes = node.get_status().rebuilt_bytes;
    let get_scrubbed_bytes = || node.get_status().rebuilt_bytes - initial_bytes;
    while get_scrubbed_bytes() < SCRUBBED_BYTES * 3 / 4 {
        sleep(Duration::from_secs(1)).await;
    }
    let is_index_run = |name: &str| name.starts_with("content") && name.ends_with(".run");
    fixture.get_disk(&name).flip_random_byte(is_index_run).unwrap();
    while node.get_status().last_scrub_time.is_none() {
        assert!(get_scrubbed_bytes() < SCRUBBED_BYTES * 5 / 4);
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(node.get_worker_statuses()["scrub"].failure_count, 1);
}

#[tokio::test(start_paused = true)]
async fn scrub_cycle_that_skipped_an_item_is_not_reported() {
    let (fixture, name) = start_scrubbed_cluster().await;
    // Only more unreadable pages than a scan skips are an error.
    let mut content = vec![0; 400_000];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    let path = FilePath::parse("depot/a").unwrap();
    save_content(&fixture.get_node("a1"), &path, &[], content).await.unwrap();
    let is_content_log = |name: &String| name.starts_with("content") && name.ends_with(".log");
    let log_name = fixture.list_files(&name).into_iter().find(is_content_log).unwrap();
    fixture.get_disk(&name).set_unreadable_range(&log_name, 0..u64::MAX);
    let node = fixture.get_node(&name);
    sleep(Duration::from_secs(900)).await;
    assert!(node.get_worker_statuses()["scrub"].failure_count >= 3);
    assert_eq!(node.get_status().last_scrub_time, None);
}
