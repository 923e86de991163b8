//! The routes that a site plans from its nodes' reads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_cluster::Settings;
use deltastore_model::{FilePath, Name, StorageKey, Version};
use futures::TryStreamExt;
use tokio::time::sleep;

use crate::fixture::{Fixture, save_content, start_cluster_with_cache};

const VERSION_COUNT: u8 = 100;
const CONTENT_BYTES: usize = 10_000;
const READ_PART_KIND: u8 = 32;

async fn save_history(fixture: &Fixture) -> Vec<Version> {
    let (node, path) = (fixture.get_node("a1"), FilePath::parse("depot/hero").unwrap());
    let mut versions = Vec::new();
    for index in 0..VERSION_COUNT {
        let parents = Vec::from_iter(versions.last().cloned());
        let content = vec![index; CONTENT_BYTES];
        versions.push(save_content(&node, &path, &parents, content).await.unwrap());
    }
    versions
}

fn get_owner(fixture: &Fixture, key: StorageKey) -> Name {
    fixture.get_node("b1").get_layout().sites[0].get_owner(key).name.clone()
}

/// Reads every version five times a second, where the routes say, and counts each node's reads.
async fn read_history(
    fixture: &Arc<Fixture>,
    versions: &[Version],
    duration_s: usize,
) -> BTreeMap<Name, usize> {
    let key = versions[0].entry.storage_key;
    let (owner, mut counts) = (get_owner(fixture, key), BTreeMap::new());
    for _ in 0..5 * duration_s {
        let routes = fixture.get_node(&owner).get_read_routes();
        for (index, version) in (0..).zip(versions) {
            let name = routes.find_node(key, version.entry.content.unwrap().hash).unwrap_or(&owner);
            let node = fixture.get_node(name);
            let stream = node.read_content(version, 0..CONTENT_BYTES as u64).await.unwrap();
            let parts: Vec<Bytes> = stream.parts.try_collect().await.unwrap();
            assert!(parts.concat() == [index; CONTENT_BYTES], "node={name} index={index}");
            *counts.entry(name.clone()).or_default() += 1;
        }
        sleep(Duration::from_millis(200)).await;
    }
    counts
}

#[tokio::test(start_paused = true)]
async fn popular_file_is_served_from_every_cache_of_its_site_until_its_reads_end() {
    let fixture = start_cluster_with_cache(&["a", "b"], Settings::default()).await;
    let versions = save_history(&fixture).await;
    let owner = get_owner(&fixture, versions[0].entry.storage_key);
    read_history(&fixture, &versions, 60).await;

    let forwarded_bytes = fixture.get_request_bytes(READ_PART_KIND, &owner);
    let counts = read_history(&fixture, &versions, 4).await;
    assert_eq!(counts.len(), 5, "{counts:?}");
    assert!(counts.values().all(|&count| count <= 600), "{counts:?}");
    assert_eq!(fixture.get_request_bytes(READ_PART_KIND, &owner), forwarded_bytes);
    assert_eq!(fixture.get_node("b1").get_read_routes().routes, []);

    sleep(Duration::from_secs(90)).await;
    assert_eq!(fixture.get_node(&owner).get_read_routes().routes, []);
}

#[tokio::test(start_paused = true)]
async fn unreachable_planner_is_replaced_and_leaves_the_routes() {
    let fixture = start_cluster_with_cache(&["a", "b"], Settings::default()).await;
    let versions = save_history(&fixture).await;
    let owner = get_owner(&fixture, versions[0].entry.storage_key);
    let planner = get_owner(&fixture, StorageKey::default());
    assert_ne!(planner, owner);
    let is_routed = || {
        let routes = fixture.get_node(&owner).get_read_routes();
        assert_eq!(routes.routes.len(), 1);
        routes.routes[0].nodes.contains(&planner)
    };
    read_history(&fixture, &versions, 40).await;
    assert!(is_routed());
    let read_without_planner = async {
        sleep(Duration::from_secs(8)).await;
        read_history(&fixture, &versions, 30).await;
        assert!(!is_routed());
    };
    fixture.run_without_node(&planner, read_without_planner).await;
}

#[tokio::test(start_paused = true)]
async fn file_whose_reads_a_cache_would_not_serve_stays_at_its_owner() {
    let settings = Settings { content_cache_bytes: 8 * CONTENT_BYTES, ..Settings::default() };
    let fixture = start_cluster_with_cache(&["a", "b"], settings).await;
    let versions = save_history(&fixture).await;
    assert_eq!(read_history(&fixture, &versions, 30).await.len(), 1);
}
