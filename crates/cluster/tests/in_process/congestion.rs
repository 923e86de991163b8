//! A slow link must not cause more traffic on it.

use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::PurgeTarget;
use deltastore_model::{FilePath, Version};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tokio::time::sleep;

use crate::fixture::{Fixture, save_content, start_cluster};

const PATH: &str = "depot/a";
const SIZE: usize = 12 << 20;
const PING_KIND: u8 = 0;
const READ_PAYLOAD_KIND: u8 = 36;
const REPLICATE_KIND: u8 = 40;
const PUSH_CHUNK_KIND: u8 = 62;

/// Saves an incompressible file and `edit_count` small edits at site `a`, and returns the WAN bytes
/// that bringing all of them to every site took.
async fn replicate_history(fixture: &Arc<Fixture>, edit_count: usize) -> usize {
    let (node, path) = (fixture.get_node("a1"), FilePath::parse(PATH).unwrap());
    let (mut content, mut versions) = (vec![0; SIZE], Vec::<Version>::new());
    StdRng::seed_from_u64(1).fill_bytes(&mut content);
    for index in 0..=edit_count {
        content[1000 * index] ^= 1;
        let parents = &versions[index.saturating_sub(1)..];
        versions.push(save_content(&node, &path, parents, content.clone()).await.unwrap());
    }
    sleep(Duration::from_secs(30)).await;
    let wan_bytes = fixture.wan_bytes.lock().values().sum();
    for version in &versions {
        let checks = node.verify_version(version).await;
        let valid_count = checks.iter().filter(|check| check.result.is_ok()).count();
        assert_eq!(valid_count, node.get_layout().sites.len(), "{checks:?}");
    }
    wan_bytes
}

#[tokio::test(start_paused = true)]
async fn edits_wait_for_their_base_at_a_lagging_site() {
    let fixture = start_cluster(&["a", "b", "c"]).await;
    *fixture.delayed_prefix.lock() = "c".into();
    fixture.wan_delays.lock().insert(PUSH_CHUNK_KIND, Duration::from_millis(2500));
    let wan_bytes = replicate_history(&fixture, 5).await;
    assert!(wan_bytes < 2 * SIZE + SIZE / 4, "wan_bytes={wan_bytes}");
}

#[tokio::test(start_paused = true)]
async fn late_probes_send_no_snapshot_to_a_fallback_holder() {
    let fixture = start_cluster(&["a", "b"]).await;
    sleep(Duration::from_secs(5)).await;
    let (layout, path) = (fixture.get_node("a1").get_layout(), FilePath::parse(PATH).unwrap());
    *fixture.delayed_prefix.lock() =
        layout.sites[1].get_owner(path.compute_storage_key()).name.to_string();
    let delays = [PING_KIND, REPLICATE_KIND].map(|kind| (kind, Duration::from_millis(900)));
    fixture.wan_delays.lock().extend(delays);
    let wan_bytes = replicate_history(&fixture, 2).await;
    assert!(wan_bytes < SIZE + SIZE / 4, "wan_bytes={wan_bytes}");
}

#[tokio::test(start_paused = true)]
async fn fallback_holder_without_the_parent_causes_no_remote_snapshot() {
    // The second size is streamed.
    for size in [1 << 20, SIZE] {
        let fixture = start_cluster(&["a", "b"]).await;
        let (layout, path) = (fixture.get_node("a1").get_layout(), FilePath::parse(PATH).unwrap());
        let [owner, remote_owner] = [0, 1].map(|index| {
            layout.sites[index].get_owner(path.compute_storage_key()).name.to_string()
        });
        let node = fixture.get_node(if owner == "a1" { "a2" } else { "a1" });
        let mut content = vec![0; size];
        StdRng::seed_from_u64(2).fill_bytes(&mut content);
        let parent = save_content(&node, &path, &[], content.clone()).await.unwrap();
        content[0] ^= 1;
        fixture
            .run_without_node(&owner, save_content(&node, &path, &[parent], content))
            .await
            .unwrap();
        let stored_bytes = fixture.get_node(&remote_owner).get_status().content_bytes as usize;
        assert!((size..size + size / 4).contains(&stored_bytes), "stored_bytes={stored_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn purge_ends_the_transfer_of_its_content_to_a_lagging_site() {
    let (fixture, size) = (start_cluster(&["a", "b", "c"]).await, 5 * SIZE);
    *fixture.delayed_prefix.lock() = "c".into();
    // The transfer is never idle for a second.
    let delays =
        [PUSH_CHUNK_KIND, READ_PAYLOAD_KIND].map(|kind| (kind, Duration::from_millis(900)));
    fixture.wan_delays.lock().extend(delays);
    let (node, path) = (fixture.get_node("a1"), FilePath::parse(PATH).unwrap());
    let mut content = vec![0; size];
    StdRng::seed_from_u64(3).fill_bytes(&mut content);
    let version = save_content(&node, &path, &[], content).await.unwrap();
    let target = PurgeTarget::from_versions(&[version]).unwrap();
    node.purge_contents(&target, "ann", "").await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(node.get_status().erased_count, 1);
    let lagging_bytes = fixture.wan_bytes.lock().values().sum::<usize>() - size;
    assert!(lagging_bytes < size * 3 / 4, "wan_bytes={:?}", fixture.wan_bytes.lock());
}
