//! What crosses the WAN, and in which order, when a site is rebuilt or its nodes change.

use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::{MembershipChange, Settings};
use deltastore_model::api::{Readiness, StatusReply};
use deltastore_model::{FilePath, Version};
use futures::TryStreamExt;
use tokio::time::{sleep, timeout};

use crate::fixture::{
    Fixture, RequestFault, create_node_entry, save_content, start_cluster, start_configured_cluster,
};

const FETCH_CHANGES: u8 = 21;
pub const EXPORT_CONTENTS: u8 = 33;
/// Every kind of request whose reply or body can hold content.
pub const CONTENT_KINDS: [u8; 9] = [30, 32, EXPORT_CONTENTS, 34, 35, 36, 40, 43, 62];
const SITE_B: [&str; 5] = ["b1", "b2", "b3", "b4", "b5"];

fn create_content(index: usize) -> Vec<u8> {
    format!("content {index}").into_bytes()
}

async fn save_files(fixture: &Fixture, file_count: usize) -> Vec<Version> {
    let (origin, mut versions) = (fixture.get_node("a1"), Vec::new());
    for index in 0..file_count {
        let path = FilePath::parse(&format!("depot/{index}")).unwrap();
        versions.push(save_content(&origin, &path, &[], create_content(index)).await.unwrap());
    }
    sleep(Duration::from_secs(5)).await;
    fixture.wan_bytes.lock().clear();
    versions
}

fn list_replicas(fixture: &Fixture) -> Vec<String> {
    let layout = fixture.get_node("a1").get_layout();
    let replicas = layout.sites[1].get_replicas(layout.get_partition("depot"));
    replicas.iter().map(|node| node.name.to_string()).collect()
}

fn list_statuses(fixture: &Fixture) -> [StatusReply; 5] {
    SITE_B.map(|name| fixture.get_node(name).get_status())
}

fn get_wan_bytes(fixture: &Fixture, kind: u8) -> usize {
    fixture.wan_bytes.lock().get(&kind).copied().unwrap_or(0)
}

fn erase_site(fixture: &Arc<Fixture>) {
    SITE_B.iter().for_each(|name| fixture.erase_node(name));
}

async fn wait_until(is_done: impl Fn() -> bool) {
    let poll = async {
        while !is_done() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(60), poll).await.unwrap();
}

async fn check_heads(fixture: &Fixture, name: &str, versions: &[Version]) {
    for version in versions {
        let heads = fixture.get_node(name).get_heads(&version.entry.path).await.unwrap();
        assert_eq!(Vec::from_iter(heads.iter().map(|head| head.id)), [version.id]);
    }
}

#[tokio::test(start_paused = true)]
async fn catalog_crosses_the_wan_once_whichever_replica_starts_first() {
    let fixture = start_cluster(&["a", "b"]).await;
    let versions = save_files(&fixture, 300).await;
    // A change and the id that asks for it take between 100 and 200 bytes.
    let expected_bytes = 100 * versions.len()..200 * versions.len();
    for late_name in list_replicas(&fixture).into_iter().map(Some).chain([None]) {
        fixture.wan_bytes.lock().clear();
        erase_site(&fixture);
        if let Some(name) = &late_name {
            fixture.stop_node(name);
            fixture.run_without_node(name, sleep(Duration::from_secs(5))).await;
            fixture.erase_node(name);
        }
        sleep(Duration::from_secs(20)).await;
        check_heads(&fixture, "b1", &versions).await;
        assert!(list_statuses(&fixture).iter().all(|status| status.pending_replication == 0));
        let actual_bytes = get_wan_bytes(&fixture, FETCH_CHANGES);
        assert!(expected_bytes.contains(&actual_bytes), "late={late_name:?} bytes={actual_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn local_copy_does_not_replace_the_covering_set() {
    let fixture = start_cluster(&["a", "b"]).await;
    save_files(&fixture, 100).await;
    let replicas = list_replicas(&fixture);
    let comparison = RequestFault { kind: 19, sites: &['a'], delay: Duration::ZERO };
    *fixture.request_faults.lock() = vec![comparison];
    replicas[1..].iter().for_each(|name| fixture.erase_node(name));
    let list_states = || {
        Vec::from_iter(replicas[1..].iter().map(|name| fixture.get_node(name).get_status().state))
    };
    sleep(Duration::from_secs(20)).await;
    assert_eq!(list_states(), [Readiness::CatchingUp; 2]);
    fixture.request_faults.lock().clear();
    sleep(Duration::from_secs(20)).await;
    assert_eq!(list_states(), [Readiness::Ready; 2]);
    assert_eq!(get_wan_bytes(&fixture, FETCH_CHANGES), 0, "the intact replica has every change");
}

#[tokio::test(start_paused = true)]
async fn contents_follow_the_catalog_and_the_site_serves_requests_before_they_arrive() {
    let settings = Settings { overlapped_change_count: 0, ..Settings::default() };
    let fixture = start_configured_cluster(&["a", "b"], settings).await;
    // The first requests of a copy bring 1,024 changes, and the rest takes another round trip.
    let versions = save_files(&fixture, 1100).await;
    fixture.wan_delays.lock().insert(FETCH_CHANGES, Duration::from_secs(1));
    fixture.wan_delays.lock().insert(EXPORT_CONTENTS, Duration::from_secs(3));
    erase_site(&fixture);
    wait_until(|| list_statuses(&fixture).iter().any(|status| status.missing_count > 0)).await;
    let catalog_bytes = get_wan_bytes(&fixture, FETCH_CHANGES);
    wait_until(|| list_statuses(&fixture).iter().all(|status| status.state == Readiness::Ready))
        .await;
    assert_eq!(get_wan_bytes(&fixture, FETCH_CHANGES), catalog_bytes);

    check_heads(&fixture, "b1", &versions[..20]).await;
    for (index, version) in versions[..20].iter().enumerate() {
        let stream = fixture.get_node("b1").read_content(version, 0..u64::MAX).await.unwrap();
        let parts: Vec<_> = stream.parts.try_collect().await.unwrap();
        assert_eq!(parts.concat(), create_content(index));
    }
    assert!(list_statuses(&fixture).iter().all(|status| status.content_bytes == 0));

    sleep(Duration::from_secs(30)).await;
    let fetched_count: u64 =
        list_statuses(&fixture).iter().map(|status| status.fetched_count).sum();
    assert_eq!(fetched_count, 1100);
}

#[tokio::test(start_paused = true)]
async fn draining_and_adding_a_node_send_no_content_and_no_record_over_the_wan() {
    let fixture = start_cluster(&["a", "b"]).await;
    save_files(&fixture, 300).await;
    let name = list_replicas(&fixture).remove(0);
    let removal = MembershipChange::RemoveNode { name: name.as_str().into(), is_dead: false };
    let node = create_node_entry(name.clone());
    let addition = MembershipChange::AddNode { site: "b".into(), node };
    for (change, expects_content) in [(removal, false), (addition, true)] {
        if expects_content {
            fixture.erase_node(&name);
        }
        fixture.get_node("a1").change_membership(change).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert_eq!(fixture.get_node(&name).get_status().content_bytes > 0, expects_content);
        for kind in CONTENT_KINDS.into_iter().chain([FETCH_CHANGES]) {
            assert_eq!(get_wan_bytes(&fixture, kind), 0, "kind={kind}");
        }
    }
}

/// The owner asks the other local holders before the draining one, which hands off meanwhile.
#[tokio::test(start_paused = true)]
async fn content_that_was_handed_off_during_its_fetch_is_not_fetched_from_another_site() {
    let fixture = start_cluster(&["a", "b"]).await;
    save_files(&fixture, 50).await;
    let delay = Duration::from_secs(3);
    fixture
        .receiver_delays
        .lock()
        .extend(SITE_B[1..].iter().map(|name| ((EXPORT_CONTENTS, *name), delay)));
    let removal = MembershipChange::RemoveNode { name: "b1".into(), is_dead: false };
    fixture.get_node("a1").change_membership(removal).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(fixture.get_node("b1").get_status().content_bytes, 0);
    assert_eq!(get_wan_bytes(&fixture, EXPORT_CONTENTS), 0);
}

/// The records of tokens are empty files, whose contents `verify` does not rebuild.
#[tokio::test(start_paused = true)]
async fn empty_content_is_repaired_without_any_copy() {
    let fixture = start_cluster(&["a", "b"]).await;
    let path = FilePath::parse("depot/empty").unwrap();
    let version = save_content(&fixture.get_node("a1"), &path, &[], Vec::new()).await.unwrap();
    let layout = fixture.get_node("a1").get_layout();
    let owners = [0, 1].map(|index| &layout.sites[index].get_owner(version.entry.storage_key).name);
    for name in owners {
        fixture.stop_node(name);
        let disk = fixture.get_disk(name);
        let mut files = disk.take_snapshot();
        files.retain(|file_name, _| !file_name.starts_with("content"));
        disk.restore_snapshot(&files);
    }
    owners.iter().for_each(|name| fixture.restart_node(name));
    sleep(Duration::from_secs(30)).await;
    assert_eq!(owners.map(|name| fixture.get_node(name).get_status().pending_replication), [0, 0]);
    let checks = fixture.get_node("a1").verify_version(&version).await;
    assert!(checks.iter().all(|check| check.result.is_ok()), "{checks:?}");
}
