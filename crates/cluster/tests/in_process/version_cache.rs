//! Lookups of versions at nodes that are no replica of their partition.

use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::Node;
use deltastore_model::{ErrorCode, FilePath, Version, VersionId};
use tokio::time::{Instant, sleep};

use crate::fixture::{
    Fixture, RequestFault, save_content, start_cluster, start_cluster_with_partitions,
};

const FAILED_LOOKUP: RequestFault =
    RequestFault { kind: 12, sites: &['a', 'b'], delay: Duration::ZERO };
const FAILED_DELIVERY: RequestFault = RequestFault { kind: 40, ..FAILED_LOOKUP };

/// Returns the nodes of `site` that hold no replica of the partition of `path`.
fn list_non_replicas(fixture: &Fixture, site: &str, path: &FilePath) -> Vec<Arc<Node>> {
    let layout = fixture.get_node("a1").get_layout();
    let (site, partition) =
        (layout.find_site(site).unwrap(), layout.get_partition(path.get_depot()));
    let nodes = site.nodes.iter().filter(|node| !site.is_replica(partition, &node.name));
    nodes.map(|node| fixture.get_node(&node.name)).collect()
}

/// Saves a version at a non-replica. Returns it with that node and another non-replica.
async fn save_version() -> (Arc<Fixture>, Version, [Arc<Node>; 2]) {
    let fixture = start_cluster(&["a", "b"]).await;
    let path = FilePath::parse("depot/file").unwrap();
    let nodes = list_non_replicas(&fixture, "a", &path);
    let version = save_content(&nodes[0], &path, &[], vec![1; 100]).await.unwrap();
    (fixture, version, [nodes[0].clone(), nodes[1].clone()])
}

#[tokio::test(start_paused = true)]
async fn version_is_cached_by_a_commit_and_by_a_lookup_until_it_expires() {
    let (fixture, version, [origin, other]) = save_version().await;
    let (path, id) = (&version.entry.path, version.id);
    *fixture.request_faults.lock() = vec![FAILED_LOOKUP];
    assert_eq!(origin.get_version(path, id).await.unwrap(), version);
    assert_eq!(
        origin.get_current_version(path, id).await.unwrap_err().code,
        ErrorCode::Unavailable
    );
    assert_eq!(other.get_version(path, id).await.unwrap_err().code, ErrorCode::Unavailable);

    fixture.request_faults.lock().clear();
    other.get_version(path, id).await.unwrap();
    *fixture.request_faults.lock() = vec![FAILED_LOOKUP];
    assert_eq!(other.get_version(path, id).await.unwrap(), version);

    tokio::time::advance(Duration::from_secs(3600)).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(other.get_version(path, id).await.unwrap_err().code, ErrorCode::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn cached_version_is_not_found_under_another_path() {
    let (_fixture, version, [origin, _]) = save_version().await;
    let path = FilePath::parse("depot/other").unwrap();
    assert_eq!(origin.get_version(&path, version.id).await.unwrap_err().code, ErrorCode::NotFound);
}

#[tokio::test(start_paused = true)]
async fn failed_save_evicts_its_parents() {
    let (fixture, version, [origin, _]) = save_version().await;
    let (path, parents) = (&version.entry.path, std::slice::from_ref(&version));
    *fixture.request_faults.lock() = vec![FAILED_LOOKUP];
    save_content(&origin, path, parents, vec![2; 100]).await.unwrap();
    fixture.request_faults.lock().push(FAILED_DELIVERY);
    let error = save_content(&origin, path, parents, vec![3; 100]).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::OutcomeUnknown);
    assert_eq!(
        origin.get_version(path, version.id).await.unwrap_err().code,
        ErrorCode::Unavailable
    );
}

#[tokio::test(start_paused = true)]
async fn lookups_in_many_partitions_fail_within_one_timeout() {
    let fixture = start_cluster_with_partitions(&["a", "b"], Default::default(), 128).await;
    sleep(Duration::from_secs(3)).await;
    fixture.request_faults.lock().push(RequestFault { sites: &['b'], ..FAILED_LOOKUP });
    let create_request =
        |index| (FilePath::parse(&format!("depot{index}/a")).unwrap(), VersionId([1; 16]));
    let (requests, start_time) = (Vec::from_iter((0..1000).map(create_request)), Instant::now());
    for result in fixture.get_node("a1").get_versions(&requests).await {
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
    }
    assert!(start_time.elapsed() < Duration::from_secs(10), "{:?}", start_time.elapsed());
}
