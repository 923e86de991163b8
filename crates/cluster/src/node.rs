//! A node's state and start-up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltastore_model::{ErrorCode, Layout, Name, Result};
use deltastore_runtime::watch;
use deltastore_runtime::{Disk, Host, Network};
use deltastore_store::{BlobWriter, Catalog, CatalogOptions, ContentOptions, ContentStore};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::audit::Audit;
use crate::catalog::{CatalogCopy, ReplicaState, VersionCache};
use crate::content::ContentState;
use crate::durability::Durability;
use crate::membership::StoredMembership;
use crate::read_routing::ReadRouting;
use crate::save::Deliveries;
use crate::settings::Settings;
use crate::view::View;

pub struct NodeOptions {
    pub name: Name,
    /// A layout that includes this node. A later epoch on disk or at a peer replaces it.
    pub initial_layout: Layout,
    /// The key that authenticates cursors; the same on all nodes.
    pub secret: [u8; 32],
    pub settings: Settings,
}

/// One node of a cluster. Its methods do not check a user's rights.
pub struct Node {
    pub(crate) name: Name,
    pub(crate) site_name: Name,
    pub(crate) cursor_key: [u8; 32],
    pub(crate) settings: Settings,
    pub(crate) start_time: Instant,
    pub(crate) host: Arc<dyn Host>,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) network: Arc<dyn Network>,
    pub(crate) catalog: Catalog,
    pub(crate) version_cache: VersionCache,
    pub(crate) store: ContentStore,
    pub(crate) replica: parking_lot::RwLock<ReplicaState>,
    /// Signals a new epoch or a loss of readiness.
    pub(crate) replica_changes: watch::Sender<()>,
    pub(crate) missing_record_count: Gauge,
    pub(crate) catalog_copy: CatalogCopy,
    pub(crate) content: ContentState,
    pub(crate) durability: Durability,
    pub(crate) deliveries: Deliveries,
    pub(crate) audit: Audit,
    pub(crate) read_routing: ReadRouting,
    /// The highest Paxos ballot counter that this node has used or seen.
    pub(crate) highest_ballot_count: AtomicU64,
}

impl Node {
    /// Opens the stores on `disk` and starts the background tasks. Blocks while it opens them.
    pub fn start(
        options: NodeOptions,
        host: Arc<dyn Host>,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
    ) -> Result<Arc<Self>> {
        let NodeOptions { name, initial_layout, secret, settings } = options;
        initial_layout.validate()?;
        let missing_node = || {
            let message = format!("node={name} is not in the layout of its configuration");
            ErrorCode::InvalidRequest.with_message(message)
        };
        let site_name = initial_layout.find_node(&name).ok_or_else(missing_node)?.0.name.clone();
        let (catalog, store) = open_stores(&settings, &initial_layout, &*host, &disk)?;
        let stored = StoredMembership::load(&catalog, initial_layout);
        let view = View::new(stored.layout, &name, &site_name, None).ok_or_else(missing_node)?;
        let node = Arc::new(Self {
            name,
            site_name,
            cursor_key: blake3::derive_key("deltastore cursor 1", &secret),
            start_time: Instant::now(),
            replica: ReplicaState::new(view, stored.acceptor, &*host).into(),
            replica_changes: watch::Sender::new(()),
            missing_record_count: Gauge::default(),
            catalog_copy: CatalogCopy::default(),
            version_cache: VersionCache::new(settings.version_cache_bytes),
            content: ContentState::new(&settings, &*host),
            durability: Durability::default(),
            deliveries: Deliveries::default(),
            audit: Audit::default(),
            read_routing: ReadRouting::new(&settings),
            highest_ballot_count: AtomicU64::new(0),
            settings,
            host,
            disk,
            network,
            catalog,
            store,
        });
        node.start_maintenance();
        node.start_catalog_tasks();
        node.start_content_tasks();
        node.start_audit_tasks();
        node.spawn_task(node.clone().warm_connections());
        node.spawn_task(node.clone().drive_membership());
        node.spawn_task(node.clone().report_load_forever());
        Ok(node)
    }

    pub fn get_layout(&self) -> Arc<Layout> {
        self.get_view().layout.clone()
    }

    pub fn get_site_name(&self) -> &Name {
        &self.site_name
    }

    /// Returns a buffer for a request body, which spills to this node's disk.
    pub fn create_blob_writer(&self) -> BlobWriter {
        BlobWriter::new(self.disk.clone())
    }

    pub(crate) fn get_view(&self) -> Arc<View> {
        self.replica.read().view.clone()
    }

    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.host.spawn_task(Box::pin(task));
    }

    /// Starts `task` now, in parallel with the caller. Dropping the result does not cancel it.
    pub(crate) fn run_parallel<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        self.spawn_task(async move { drop(sender.send(task.await)) });
        async move {
            match receiver.await {
                Ok(result) => result,
                Err(_) => std::future::pending().await, // The process is stopping.
            }
        }
    }

    /// Runs a store operation: on this thread if `is_short`, else where it may block.
    pub(crate) async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        is_short: bool,
        job: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        if is_short {
            return job(self);
        }
        let node = self.clone();
        deltastore_runtime::run_blocking(&*self.host, move || job(&node)).await
    }

    /// Sleeps for 0.5 to 1.5 times `mean`, so that nodes do not act in lockstep.
    pub(crate) async fn sleep_with_jitter(&self, mean: Duration) {
        let permille = 500 + (self.host.generate_random() % 1000) as u32;
        tokio::time::sleep(mean * permille / 1000).await;
    }
}

fn open_stores(
    settings: &Settings,
    layout: &Layout,
    host: &dyn Host,
    disk: &Arc<dyn Disk>,
) -> Result<(Catalog, ContentStore)> {
    let describe_error = |error| {
        ErrorCode::Unavailable.with_message(format!("cannot open the data directory: {error}"))
    };
    let catalog_options = CatalogOptions {
        partition_count: layout.get_partition_count(),
        cache_bytes: settings.catalog_cache_bytes,
        memtable_bytes: settings.memtable_bytes,
    };
    let content_options = ContentOptions {
        cache_bytes: settings.content_cache_bytes - settings.get_part_cache_bytes(),
        memtable_bytes: settings.memtable_bytes,
        index_cache_bytes: settings.content_index_cache_bytes,
        segment_bytes: settings.segment_bytes,
        inline_bytes_max: settings.inline_bytes_max,
        reserved_free_bytes: 16 * settings.inline_bytes_max as u64,
        ..ContentOptions::default()
    };
    let catalog = Catalog::open(disk.clone(), catalog_options, host.generate_random());
    let store = ContentStore::open(disk.clone(), content_options);
    Ok((catalog.map_err(describe_error)?, store.map_err(describe_error)?))
}

/// A sum over operations in progress.
#[derive(Default)]
pub(crate) struct Gauge(Arc<AtomicU64>);

/// A term of a `Gauge`, subtracted when it is dropped.
pub(crate) struct GaugeTerm(Arc<AtomicU64>, u64);

impl Gauge {
    pub fn add_term(&self, value: u64) -> GaugeTerm {
        self.0.fetch_add(value, Ordering::Relaxed);
        GaugeTerm(self.0.clone(), value)
    }

    pub fn get_sum(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl Drop for GaugeTerm {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}
