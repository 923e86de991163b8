//! Records the messages of a running cluster, and replays mutations of its requests and replies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_cluster::*;
use deltastore_model::*;
use deltastore_runtime::*;
use deltastore_store::ContentInput;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};

const MUTATION_COUNT_PER_KIND: usize = 400;

/// One process for all nodes. A panic in any task or job is counted.
struct Fixture {
    rng: Mutex<StdRng>,
    nodes: Mutex<BTreeMap<String, Arc<Node>>>,
    /// The latest request of each kind, with its receiver.
    requests: Mutex<BTreeMap<u8, (String, Bytes)>>,
    mutates_replies: Mutex<bool>,
    tasks: Mutex<tokio::task::JoinSet<()>>,
}

impl Fixture {
    fn mutate_message(&self, message: &[u8]) -> Bytes {
        let (mut rng, mut bytes) = (self.rng.lock(), message.to_vec());
        let index = rng.random_range(0..bytes.len().min(200));
        match rng.random_range(0..4) {
            0 => bytes.truncate(index),
            1 => bytes[index] = rng.random(),
            2 => drop(bytes.splice(index..=index, [0xff; 9].into_iter().chain([1]))),
            _ => bytes[index] ^= 1 << rng.random_range(0..8),
        }
        bytes.into()
    }

    fn get_node(&self, name: &str) -> Arc<Node> {
        self.nodes.lock()[name].clone()
    }

    fn count_panics(&self) -> usize {
        let mut tasks = self.tasks.lock();
        std::iter::from_fn(|| tasks.try_join_next()).filter(|result| result.is_err()).count()
    }
}

impl Host for Fixture {
    fn get_time_us(&self) -> u64 {
        1_800_000_000_000_000
    }

    fn generate_random(&self) -> u64 {
        self.rng.lock().next_u64()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.tasks.lock().spawn(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.tasks.lock().spawn(async { job() });
    }
}

impl Network for Fixture {
    fn call_peer<'a>(
        &'a self,
        peer: PeerAddress<'a>,
        _: Priority,
        request: Bytes,
    ) -> BoxFuture<'a, std::result::Result<Bytes, NetworkError>> {
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(1)).await;
            let node = self.nodes.lock().get(peer.address).cloned();
            let node = node.ok_or(NetworkError::NotSent("no such node".into()))?;
            self.requests.lock().insert(request[1], (peer.address.into(), request.clone()));
            let reply = node.handle_request(request).await;
            let is_mutated =
                *self.mutates_replies.lock() && self.generate_random().is_multiple_of(4);
            Ok(if is_mutated { self.mutate_message(&reply) } else { reply })
        })
    }

    fn get_wan_bytes_sent(&self) -> u64 {
        0
    }
}

fn create_node_entry(name: String) -> NodeEntry {
    NodeEntry {
        name: name.as_str().into(),
        url: name.clone(),
        peer_address: name,
        capacity: 1,
        holds_catalog: true,
        state: NodeState::Active,
    }
}

async fn start_cluster() -> Arc<Fixture> {
    let fixture = Arc::new(Fixture {
        rng: StdRng::seed_from_u64(1).into(),
        nodes: Default::default(),
        requests: Default::default(),
        mutates_replies: false.into(),
        tasks: Default::default(),
    });
    let create_site = |site: &str| {
        let nodes = (1..=5).map(|number| create_node_entry(format!("{site}{number}")));
        Site::new(site.into(), nodes.collect(), 4)
    };
    let layout = Layout::new(vec![create_site("a"), create_site("b")]).unwrap();
    for entry in layout.sites.iter().flat_map(|site| &site.nodes) {
        let options = NodeOptions {
            name: entry.name.clone(),
            initial_layout: layout.clone(),
            secret: [0; 32],
            settings: Settings { content_cache_bytes: 0, ..Settings::default() },
        };
        let disk = MemoryDisk::new(0).mount();
        let node = Node::start(options, fixture.clone(), disk, fixture.clone()).unwrap();
        fixture.nodes.lock().insert(entry.peer_address.clone(), node);
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    fixture
}

/// Uses each kind of operation once, and checks that the content is read back.
async fn run_operations(node: &Arc<Node>, index: usize, size: usize) -> Result<()> {
    let path = FilePath::parse(&format!("depot/{index}"))?;
    let mut content = vec![0; size];
    StdRng::seed_from_u64(index as u64).fill_bytes(&mut content);
    let mut versions: Vec<Version> = Vec::new();
    for edit_index in 0..2 {
        content[edit_index] ^= 1;
        let input = ContentInput::Raw(content.clone().into());
        let source = EntrySource::Upload(Upload { input, expected_hash: None, copied_from: None });
        let header = ChangeHeader {
            idempotency_key: IdempotencyKey::default(),
            author: "artist".into(),
            message: "edit".into(),
            authored_time_us: None,
        };
        let parents = versions.iter().map(|version| version.id).collect();
        let entry =
            EntryRequest { path: path.clone(), parents, attributes: BTreeMap::new(), source };
        versions.push(node.save_change(header, vec![entry]).await?.swap_remove(0).version);
    }
    node.get_log(&path, None, 1).await?;
    let prefix = PathPrefix::parse("depot/")?;
    let request = ListRequest {
        prefix: prefix.clone(),
        cursor: None,
        limit: 10,
        includes_deleted: false,
        at_time_us: None,
    };
    node.list_changes(&prefix, &node.list_files(request).await?.feed_cursor.unwrap(), 10).await?;
    node.export_delta(&versions[1], Some(&versions[0])).await?;
    node.get_signature(&versions[1]).await?;
    node.inspect_file(&path).await?;
    node.verify_version(&versions[1]).await;
    let stream = node.read_content(&versions[1], 0..size as u64).await?;
    let parts: Vec<Bytes> = stream.parts.try_collect().await?;
    if parts.concat() != content {
        return Err(ErrorCode::HashMismatch.with_message("the content differs"));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn mutated_requests_cause_no_panic() {
    let fixture = start_cluster().await;
    for index in 0..10 {
        let size = if index == 0 { 5 << 20 } else { 1000 };
        run_operations(&fixture.get_node(&format!("a{}", 1 + index % 5)), index, size)
            .await
            .unwrap();
    }
    let removal = MembershipChange::RemoveNode { name: "a5".into(), is_dead: false };
    let requests_of_first_epoch = fixture.requests.lock().clone();
    fixture.get_node("a1").change_membership(removal).await.unwrap();
    tokio::time::sleep(Duration::from_secs(20)).await;
    let layout = fixture.get_node("b1").get_layout();
    assert!(layout.find_node("a5").is_none(), "{layout:?}");

    let requests = std::mem::take(&mut *fixture.requests.lock());
    assert!(requests.len() >= 22, "kinds: {:?}", requests.keys());
    for (address, request) in requests.values().chain(requests_of_first_epoch.values()) {
        let mut request = request.to_vec();
        request[2] = layout.epoch as u8;
        for _ in 0..MUTATION_COUNT_PER_KIND {
            let reply = fixture.get_node(address).handle_request(fixture.mutate_message(&request));
            let _ = tokio::time::timeout(Duration::from_millis(20), reply).await;
        }
    }
    assert_eq!(fixture.count_panics(), 0);
}

#[tokio::test(start_paused = true)]
async fn mutated_replies_cause_no_panic() {
    let fixture = start_cluster().await;
    *fixture.mutates_replies.lock() = true;
    let mut failure_count = 0;
    for index in 0..300 {
        let node = fixture.get_node(&format!("a{}", 1 + index % 5));
        failure_count += usize::from(run_operations(&node, index, 1000).await.is_err());
    }
    assert!(failure_count > 0, "no mutation had an effect");
    assert_eq!(fixture.count_panics(), 0);
}
