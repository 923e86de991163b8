//! Content repair across changes of the placement.

use std::time::Duration;

use deltastore_cluster::MembershipChange;
use deltastore_model::{FilePath, NodeEntry};
use tokio::time::sleep;

use crate::fixture::{RequestFault, create_node_entry, save_content, start_cluster};

const FAILED_EXPORT: RequestFault =
    RequestFault { kind: 33, sites: &['a', 'b', 'c'], delay: Duration::ZERO };
const FAILED_DELIVERY: RequestFault =
    RequestFault { kind: 40, sites: &['c'], delay: Duration::ZERO };
const SLOW_SCAN: RequestFault =
    RequestFault { kind: 38, sites: &['c'], delay: Duration::from_secs(60) };

/// Owners have contents queued. An added node takes their keys, so they drop those items, and is
/// removed again before their followers have noticed either change.
#[tokio::test(start_paused = true)]
async fn queued_contents_are_fetched_after_a_placement_change_is_undone() {
    let fixture = start_cluster(&["a", "b", "c"]).await;
    let origin = fixture.get_node("a1");
    *fixture.request_faults.lock() = vec![FAILED_DELIVERY, FAILED_EXPORT];
    let mut versions = Vec::new();
    for index in 0..20 {
        let path = FilePath::parse(&format!("depot/{index}")).unwrap();
        versions.push(save_content(&origin, &path, &[], vec![index; 100]).await.unwrap());
    }
    sleep(Duration::from_secs(5)).await;
    assert!(fixture.get_node("c1").get_status().missing_count > 0);

    fixture.request_faults.lock().push(SLOW_SCAN);
    sleep(Duration::from_secs(1)).await;
    let node = NodeEntry { capacity: 1000, holds_catalog: false, ..create_node_entry("c9".into()) };
    origin.change_membership(MembershipChange::AddNode { site: "c".into(), node }).await.unwrap();
    sleep(Duration::from_secs(6)).await;
    let removal = MembershipChange::RemoveNode { name: "c9".into(), is_dead: true };
    origin.change_membership(removal).await.unwrap();
    fixture.request_faults.lock().clear();

    sleep(Duration::from_secs(120)).await;
    for version in &versions {
        for check in origin.verify_version(version).await {
            assert!(check.result.is_ok(), "path={}: {check:?}", version.entry.path);
        }
    }
}
