//! A cluster in one process, on a network that tests can observe and disturb.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_cluster::*;
use deltastore_model::*;
use deltastore_runtime::*;
use deltastore_store::ContentInput;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};

/// Makes each request of `kind` to the nodes of `sites` fail after `delay`, without being served.
#[derive(Clone, Copy)]
pub struct RequestFault {
    pub kind: u8,
    pub sites: &'static [char],
    pub delay: Duration,
}

/// One process for all nodes. A panic in any task or job is counted.
pub struct Fixture {
    rng: Mutex<StdRng>,
    nodes: Mutex<BTreeMap<String, Arc<Node>>>,
    processes: Mutex<BTreeMap<String, Arc<Process>>>,
    /// The total length of the served requests, by kind and receiver.
    request_bytes: Mutex<BTreeMap<(u8, String), usize>>,
    /// The latest request of each kind, with its receiver.
    pub requests: Mutex<BTreeMap<u8, (String, Bytes)>>,
    pub mutates_replies: Mutex<bool>,
    pub request_faults: Mutex<Vec<RequestFault>>,
    /// By kind: the length of the requests between sites and of their replies, and an added delay.
    pub wan_bytes: Mutex<BTreeMap<u8, usize>>,
    pub wan_delays: Mutex<BTreeMap<u8, Duration>>,
    /// An added delay, by kind and receiver.
    pub receiver_delays: Mutex<BTreeMap<(u8, &'static str), Duration>>,
    /// Only the requests to nodes whose names start with this get `wan_delays`.
    pub delayed_prefix: Mutex<String>,
    settings: Settings,
    start_time: tokio::time::Instant,
    tasks: Mutex<tokio::task::JoinSet<()>>,
}

/// One start of a node.
struct Process {
    fixture: Arc<Fixture>,
    disk: Arc<MemoryDisk>,
    initial_layout: Layout,
    is_stopped: watch::Sender<bool>,
}

impl Fixture {
    fn start_node(self: &Arc<Self>, name: &str, initial_layout: Layout, disk: Arc<MemoryDisk>) {
        let settings = self.settings.clone();
        let process = Arc::new(Process {
            fixture: self.clone(),
            disk,
            initial_layout: initial_layout.clone(),
            is_stopped: Default::default(),
        });
        let options = NodeOptions {
            name: name.into(),
            initial_layout,
            write_layout: Arc::new(|_| Ok(())),
            secret: [0; 32],
            settings,
            content_directories: Vec::new(),
        };
        let node = Node::start(options, process.clone(), process.disk.mount(), self.clone());
        self.nodes.lock().insert(name.into(), node.unwrap());
        self.processes.lock().insert(name.into(), process);
    }

    /// Cuts the power of a node, and starts it again.
    pub fn restart_node(self: &Arc<Self>, name: &str) {
        let process = self.processes.lock()[name].clone();
        process.is_stopped.send_replace(true);
        process.disk.crash();
        self.start_node(name, (*self.get_node(name).get_layout()).clone(), process.disk.clone());
    }

    /// Ends the tasks of a node.
    pub fn stop_node(&self, name: &str) {
        self.processes.lock()[name].is_stopped.send_replace(true);
    }

    /// Stops the node `name`, and lets its address lead to the node `target` until its restart.
    pub fn redirect_address(&self, name: &str, target: &str) {
        self.stop_node(name);
        let node = self.get_node(target);
        self.nodes.lock().insert(name.into(), node);
    }

    /// Starts a node again with an empty disk, and the layout of its previous start.
    pub fn erase_node(self: &Arc<Self>, name: &str) {
        self.stop_node(name);
        let layout = self.processes.lock()[name].initial_layout.clone();
        self.start_node(name, layout, Arc::new(MemoryDisk::new(0)));
    }

    pub fn get_disk(&self, name: &str) -> Arc<MemoryDisk> {
        self.processes.lock()[name].disk.clone()
    }

    pub fn list_files(&self, name: &str) -> Vec<String> {
        self.processes.lock()[name].disk.mount().list_files().unwrap()
    }

    pub fn get_request_bytes(&self, kind: u8, receiver: &str) -> usize {
        self.request_bytes.lock().get(&(kind, receiver.into())).copied().unwrap_or(0)
    }

    fn generate_random(&self) -> u64 {
        self.rng.lock().next_u64()
    }

    pub fn mutate_message(&self, message: &[u8]) -> Bytes {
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

    pub fn get_node(&self, name: &str) -> Arc<Node> {
        self.nodes.lock()[name].clone()
    }

    /// Refuses all requests to node `name` during `action`.
    pub async fn run_without_node<T>(&self, name: &str, action: impl Future<Output = T>) -> T {
        let node = self.nodes.lock().remove(name).unwrap();
        let output = action.await;
        self.nodes.lock().insert(name.into(), node);
        output
    }

    pub fn count_panics(&self) -> usize {
        let mut tasks = self.tasks.lock();
        std::iter::from_fn(|| tasks.try_join_next()).filter(|result| result.is_err()).count()
    }
}

impl Host for Process {
    fn get_time_us(&self) -> u64 {
        1_800_000_000_000_000 + self.fixture.start_time.elapsed().as_micros() as u64
    }

    fn generate_random(&self) -> u64 {
        self.fixture.generate_random()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        let mut is_stopped = self.is_stopped.subscribe();
        self.fixture.tasks.lock().spawn(async move {
            tokio::select! {
                biased;
                _ = is_stopped.wait_for(|is_stopped| *is_stopped) => {}
                () = task => {}
            }
        });
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_task(Box::pin(async { job() }));
    }
}

impl Network for Fixture {
    fn call_peer<'a>(
        &'a self,
        peer: PeerAddress<'a>,
        _is_bulk: bool,
        request: Bytes,
    ) -> BoxFuture<'a, std::result::Result<Bytes, NetworkError>> {
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(1)).await;
            let wan_delay = self.wan_delays.lock().get(&request[1]).copied();
            let is_delayed = peer.address.starts_with(&*self.delayed_prefix.lock());
            if let Some(delay) = wan_delay.filter(|_| peer.is_remote && is_delayed) {
                tokio::time::sleep(delay).await;
            }
            let delays = self.receiver_delays.lock().clone();
            if let Some(&delay) = delays.get(&(request[1], peer.address)) {
                tokio::time::sleep(delay).await;
            }
            let faults = self.request_faults.lock().clone();
            for RequestFault { kind, sites, delay } in faults {
                if kind == request[1] && peer.address.starts_with(sites) {
                    tokio::time::sleep(delay).await;
                    return Err(NetworkError::Disconnected("a planned fault".into()));
                }
            }
            let node = self.nodes.lock().get(peer.address).cloned();
            let node = node.ok_or(NetworkError::NotSent("no such node".into()))?;
            self.requests.lock().insert(request[1], (peer.address.into(), request.clone()));
            *self.request_bytes.lock().entry((request[1], peer.address.into())).or_default() +=
                request.len();
            let reply = node.handle_request(request.clone()).await;
            if peer.is_remote {
                *self.wan_bytes.lock().entry(request[1]).or_default() +=
                    request.len() + reply.len();
            }
            let is_mutated =
                *self.mutates_replies.lock() && self.generate_random().is_multiple_of(4);
            Ok(if is_mutated { self.mutate_message(&reply) } else { reply })
        })
    }

    fn get_wan_bytes_sent(&self) -> u64 {
        0
    }
}

pub fn create_header() -> ChangeHeader {
    ChangeHeader {
        idempotency_key: IdempotencyKey::default(),
        author: "artist".into(),
        message: "edit".into(),
        authored_time_us: None,
    }
}

pub fn create_node_entry(name: String) -> NodeEntry {
    NodeEntry {
        name: name.as_str().into(),
        url: name.clone(),
        peer_address: name,
        capacity: 1,
        holds_catalog: true,
        state: NodeState::Active,
    }
}

pub async fn start_cluster(site_names: &[&str]) -> Arc<Fixture> {
    start_configured_cluster(site_names, Settings::default()).await
}

pub async fn start_cluster_without_spares(site_names: &[&str]) -> Arc<Fixture> {
    start_configured_cluster(site_names, Settings { spare_bytes_max: 0, ..Settings::default() })
        .await
}

pub async fn start_configured_cluster(site_names: &[&str], settings: Settings) -> Arc<Fixture> {
    start_cluster_with_cache(site_names, Settings { content_cache_bytes: 0, ..settings }).await
}

pub async fn start_cluster_with_cache(site_names: &[&str], settings: Settings) -> Arc<Fixture> {
    start_cluster_with_partitions(site_names, settings, 4).await
}

pub async fn start_cluster_with_partitions(
    site_names: &[&str],
    settings: Settings,
    partition_count: usize,
) -> Arc<Fixture> {
    let fixture = Arc::new(Fixture {
        rng: StdRng::seed_from_u64(1).into(),
        nodes: Default::default(),
        processes: Default::default(),
        request_bytes: Default::default(),
        requests: Default::default(),
        mutates_replies: false.into(),
        request_faults: Default::default(),
        wan_bytes: Default::default(),
        wan_delays: Default::default(),
        receiver_delays: Default::default(),
        delayed_prefix: Mutex::default(),
        settings,
        start_time: tokio::time::Instant::now(),
        tasks: Default::default(),
    });
    let create_site = |&site: &&str| {
        let nodes = (1..=5).map(|number| create_node_entry(format!("{site}{number}")));
        Site::new(site.into(), nodes.collect(), partition_count)
    };
    let layout = Layout::new(site_names.iter().map(create_site).collect()).unwrap();
    for entry in layout.sites.iter().flat_map(|site| &site.nodes) {
        fixture.start_node(&entry.name, layout.clone(), Arc::new(MemoryDisk::new(0)));
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    fixture
}

/// Returns the plan of a raw upload of `size`.
pub fn create_plan(path: &FilePath, first_parent: Option<VersionId>, size: u64) -> UploadPlan {
    UploadPlan {
        path: path.clone(),
        first_parent,
        copied_from: None,
        base: None,
        format: deltastore_model::api::BodyFormat::Raw,
        length: Some(size),
        expected_hash: None,
    }
}

/// Saves `content` as a child of `parents`.
pub async fn save_content(
    node: &Arc<Node>,
    path: &FilePath,
    parents: &[Version],
    content: Vec<u8>,
) -> Result<Version> {
    let (size, input) = (content.len() as u64, ContentInput::Raw(content.into()));
    let first_parent = parents.first().map(|parent| parent.id);
    let stream = node.begin_upload(create_plan(path, first_parent, size)).await;
    let upload =
        Upload { input, expected_hash: None, copied_from: None, stream, can_resend: false };
    save_source(node, path, parents, EntrySource::Upload(upload)).await
}

pub async fn save_source(
    node: &Arc<Node>,
    path: &FilePath,
    parents: &[Version],
    source: EntrySource,
) -> Result<Version> {
    let parents = parents.iter().map(|version| version.id).collect();
    let entry = EntryRequest {
        path: path.clone(),
        parents,
        attributes: BTreeMap::new(),
        source,
        origin: None,
    };
    Ok(node.save_change(create_header(), vec![entry]).await?.swap_remove(0).version)
}
