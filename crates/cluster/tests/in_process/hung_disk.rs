//! A content disk whose `fsync` or writes block. That needs real threads, which the simulation lacks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_cluster::{ContentDirectory, Node, NodeOptions, Settings};
use deltastore_model::api::StatusReply;
use deltastore_model::{FilePath, Layout, Site, Version};
use deltastore_runtime::*;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use crate::fixture::{create_node_entry, save_content};

/// More than the jobs of `LARGE_BYTES` that run at a time.
const FILE_COUNT: usize = 10;
const LARGE_BYTES: usize = (2 << 20) + 1;

#[derive(Default)]
struct DirectNetwork(Mutex<BTreeMap<String, Arc<Node>>>);

impl Network for DirectNetwork {
    fn call_peer<'a>(
        &'a self,
        peer: PeerAddress<'a>,
        _is_bulk: bool,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, NetworkError>> {
        let node = self.0.lock().get(peer.address).cloned();
        let node = node.ok_or(NetworkError::NotSent("no such node".into()));
        Box::pin(async move { Ok(node?.handle_request(request).await) })
    }

    fn get_wan_bytes_sent(&self) -> u64 {
        0
    }
}

async fn wait_for_status(node: &Node, is_expected: impl Fn(&StatusReply) -> bool) {
    for _ in 0..3000 {
        if is_expected(&node.get_status()) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    panic!("the status stays {:?}", node.get_status());
}

/// Starts two sites of one node, and returns the node that has `disks`.
async fn start_nodes(disks: &[MemoryDisk], disk_timeout_s: u64) -> Arc<Node> {
    let create_site =
        |name: &str| Site::new(name.into(), vec![create_node_entry(format!("{name}1"))], 2);
    let layout = Layout::new(["a", "b"].map(create_site).into()).unwrap();
    let network = Arc::new(DirectNetwork::default());
    let nodes = [("a1", disks), ("b1", &[])].map(|(name, disks)| {
        let create_directory = |(index, disk): (usize, MemoryDisk)| ContentDirectory {
            name: index.to_string(),
            open_disk: Arc::new(move || Ok(disk.mount())),
        };
        let options = NodeOptions {
            name: name.into(),
            initial_layout: layout.clone(),
            write_layout: Arc::new(|_| Ok(())),
            secret: [0; 32],
            settings: Settings {
                inline_bytes_max: 1 << 20,
                disk_timeout_s,
                scrub_interval_s: 0,
                ..Settings::default()
            },
            content_directories: disks.iter().cloned().enumerate().map(create_directory).collect(),
        };
        let (host, data_disk) = (Arc::new(SystemHost::new()), MemoryDisk::new(0).mount());
        let node = Node::start(options, host, data_disk, network.clone()).unwrap();
        network.0.lock().insert(name.into(), node.clone());
        node
    });
    for node in &nodes {
        wait_for_status(node, |status| status.is_ready() && status.pending_replication == 0).await;
    }
    nodes[0].clone()
}

/// Returns `FILE_COUNT` versions of each of two disks.
async fn save_small_files(node: &Arc<Node>) -> [Vec<Version>; 2] {
    let (mut versions, mut index) = ([Vec::new(), Vec::new()], 0);
    while versions.iter().any(|list| list.len() < FILE_COUNT) {
        let get_bytes = || node.get_status().disks[2].content_bytes;
        let (path, initial_bytes) = (FilePath::parse(&format!("d/{index}")).unwrap(), get_bytes());
        let version = save_content(node, &path, &[], vec![1]).await.unwrap();
        versions[usize::from(get_bytes() > initial_bytes)].push(version);
        index += 1;
    }
    versions.map(|list| list[..FILE_COUNT].to_vec())
}

async fn save_large_children(
    node: Arc<Node>,
    parents: Vec<Version>,
) -> deltastore_model::Result<()> {
    let mut content = vec![0; LARGE_BYTES];
    StdRng::seed_from_u64(0).fill_bytes(&mut content);
    let mut saves = Vec::new();
    for parent in parents.chunks(1) {
        saves.push(save_content(&node, &parent[0].entry.path, parent, content.clone()));
    }
    try_join_all(saves).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_sync_holds_up_no_save_on_another_disk() {
    let disks = [0, 1].map(MemoryDisk::new);
    let node = start_nodes(&disks, 3600).await;
    let [hung_versions, other_versions] = save_small_files(&node).await;
    let _suspension = disks[0].suspend_syncs();
    let hung_saves = tokio::spawn(save_large_children(node.clone(), hung_versions));
    let expected_bytes = (FILE_COUNT * LARGE_BYTES) as u64;
    wait_for_status(&node, |_| disks[0].get_used_bytes() >= expected_bytes).await;
    save_large_children(node, other_versions).await.unwrap();
    assert!(!hung_saves.is_finished() || hung_saves.await.unwrap().is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_disk_fails_after_the_timeout_and_its_files_move() {
    let disks = [0, 1].map(MemoryDisk::new);
    let node = start_nodes(&disks, 3).await;
    let [hung_versions, _] = save_small_files(&node).await;
    let _suspension = disks[0].suspend_syncs();
    wait_for_status(&node, |status| {
        status.disks[1].error.is_some() && status.pending_replication == 0
    })
    .await;
    let status = node.get_status();
    assert!(status.disks[1].error.as_ref().unwrap().contains("disk_timeout_s=3"));
    assert!(status.fetched_count >= FILE_COUNT as u64);
    save_large_children(node, hung_versions).await.unwrap();
}

/// Each job blocks in its first write, where it holds a permit of its queue.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_writes_hold_up_no_other_disk_and_end_with_the_timeout() {
    for disk_timeout_s in [3600, 3] {
        let disks = [0, 1].map(MemoryDisk::new);
        let node = start_nodes(&disks, disk_timeout_s).await;
        let [hung_versions, other_versions] = save_small_files(&node).await;
        let _suspension = disks[0].suspend_writes();
        let hung_saves = tokio::spawn(save_large_children(node.clone(), hung_versions.clone()));
        tokio::time::sleep(Duration::from_secs(1)).await;
        save_large_children(node.clone(), other_versions).await.unwrap();
        if disk_timeout_s == 3 {
            wait_for_status(&node, |status| status.disks[1].error.is_some()).await;
            let _ = hung_saves.await.unwrap();
            wait_for_status(&node, |status| status.pending_replication == 0).await;
            save_large_children(node, hung_versions).await.unwrap();
        }
    }
}

/// The scrub of the hung disk stays in the sync of its cursor.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_disk_holds_up_no_scrub_of_another_disk() {
    let disks = [0, 1].map(MemoryDisk::new);
    let node = start_nodes(&disks, 3600).await;
    let [_, other_versions] = save_small_files(&node).await;
    save_large_children(node.clone(), other_versions[..1].to_vec()).await.unwrap();
    let _suspension = disks[0].suspend_syncs();
    let cycle_count = 8;
    let expected_bytes = node.get_status().disk_read_bytes + cycle_count * LARGE_BYTES as u64;
    wait_for_status(&node, |status| status.disk_read_bytes >= expected_bytes).await;
}
