//! Constructs a node's components, in layers. Each is given only components that precede it.

use std::sync::Arc;

use deltastore_model::{ErrorCode, Layout, Name, Result};
use deltastore_runtime::{Disk, Host, Network};
use deltastore_store::cache::ContentCache;
use deltastore_store::{Catalog, CatalogOptions, ContentStore};

use super::operations::OperationComponents;
use crate::audit::Audit;
use crate::catalog::CatalogReader;
use crate::consensus::{Consensus, LayoutFile, Proposer, StoredMembership, WriteLayout};
use crate::content::{
    ContentReader, Exporter, Fallback, Fetcher, ForeignSlots, Holder, Payloads, Pushes,
    UploadRelay, Uploads,
};
use crate::depot_log::DepotLog;
use crate::disks::{ContentDirectory, ContentDisk, ContentDisks};
use crate::executor::{Executor, JobQueues};
use crate::inspect::Inspector;
use crate::membership::Membership;
use crate::purged_contents::PurgedContents;
use crate::repair::{ContentRepair, DamageRepair, Follower, Handoff, Inventory, MissingContents};
use crate::replica::Replica;
use crate::replication::{LogReplicas, Replicator, VersionCache};
use crate::rpc::{Rpc, View};
use crate::save::{SaveCoordinator, SaveParticipant};
use crate::settings::Settings;
use crate::status::StatusReporter;
use crate::storage::Storage;
use crate::terms::Terms;
use crate::trees::Trees;

pub struct NodeOptions {
    pub name: Name,
    /// A layout that includes this node. A later epoch on disk or at a peer replaces it.
    pub initial_layout: Layout,
    pub write_layout: WriteLayout,
    /// The key that authenticates cursors; the same on all nodes.
    pub secret: [u8; 32],
    pub settings: Settings,
    /// Without any, contents are stored in the data directory.
    pub content_directories: Vec<ContentDirectory>,
}

/// Calls `new` with a clone of each dependency and then the arguments, and returns an `Arc`.
macro_rules! create_component {
    ($component:ty, [$($dependency:ident),* $(,)?] $(, $argument:expr)*) => {
        Arc::new(<$component>::new($($dependency.clone()),* $(, $argument)*))
    };
}
pub(super) use create_component;

/// What every other component builds on: calls, stores, readiness and epochs.
pub(super) struct CoreComponents {
    pub disk: Arc<dyn Disk>,
    pub executor: Arc<Executor>,
    pub catalog: Arc<Storage<Catalog>>,
    pub store: Arc<ContentDisks>,
    pub purged: Arc<PurgedContents>,
    pub rpc: Arc<Rpc>,
    pub replica: Arc<Replica>,
    pub proposer: Arc<Proposer>,
    pub consensus: Arc<Consensus>,
    pub audit: Arc<Audit>,
    pub terms: Arc<Terms>,
}

impl CoreComponents {
    pub fn new(
        options: &NodeOptions,
        host: Arc<dyn Host>,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
    ) -> Result<Self> {
        let NodeOptions { name, initial_layout, settings, .. } = options;
        initial_layout.validate()?;
        let missing_node = || {
            let message = format!("node={name} is not in the layout of its configuration");
            ErrorCode::InvalidRequest.with_message(message)
        };
        let site_name = initial_layout.find_node(name).ok_or_else(missing_node)?.0.name.clone();
        let (catalog, store) = open_stores(options, &*host, &disk)?;
        let stored = StoredMembership::load(&catalog, initial_layout.clone());
        let view = View::new(stored.layout.clone(), name, &site_name, None);
        let view = Arc::new(view.ok_or_else(missing_node)?);
        let executor =
            Arc::new(Executor::new(host, JobQueues::new(settings.job_memory_bytes as u64)));
        let catalog = create_component!(Storage<_>, [executor], name.clone(), catalog);
        let store = create_component!(Storage<_>, [executor], name.clone(), store);
        let (volume, free_bytes_min) = (disk.clone(), settings.get_reserved_free_bytes());
        let read_free_bytes = Box::new(move || volume.get_free_bytes().unwrap_or(0));
        let data_disk = Arc::new(ContentDisk::new(None, store, read_free_bytes, free_bytes_min));
        let store = create_component!(ContentDisks, [name], data_disk);
        let rpc =
            create_component!(Rpc, [executor], network, name.clone(), site_name, view.clone());
        let replica = create_component!(Replica, [executor, catalog], view);
        let proposer = create_component!(Proposer, [executor, rpc]);
        let file = create_component!(LayoutFile, [executor], options.write_layout.clone());
        let consensus =
            create_component!(Consensus, [executor, rpc, catalog, replica, proposer, file], stored);
        let audit = create_component!(Audit, [executor, rpc, replica]);
        let terms = create_component!(Terms, [executor, rpc]);
        let purged = Arc::default();
        Ok(Self {
            disk,
            executor,
            catalog,
            store,
            purged,
            rpc,
            replica,
            proposer,
            consensus,
            audit,
            terms,
        })
    }
}

/// The writer and the reader of the replicated catalog, and its depot log.
pub(super) struct CatalogComponents {
    pub version_cache: Arc<VersionCache>,
    pub replicator: Arc<Replicator>,
    pub catalog_reader: Arc<CatalogReader>,
    pub depot_log: Arc<DepotLog>,
    pub trees: Arc<Trees>,
}

impl CatalogComponents {
    pub fn new(core: &CoreComponents, settings: &Settings, secret: &[u8; 32]) -> Self {
        let CoreComponents { executor, catalog, rpc, replica, proposer, consensus, terms, .. } =
            core;
        let version_cache = Arc::new(VersionCache::new(settings.version_cache_bytes));
        let replicator = create_component!(
            Replicator,
            [executor, rpc, catalog, version_cache, replica, consensus, terms],
            settings.overlapped_change_count,
            LogReplicas::new(rpc.get_view().layout.get_partition_count())
        );
        let catalog_reader = create_component!(
            CatalogReader,
            [executor, rpc, catalog, version_cache, replica, replicator],
            blake3::derive_key("deltastore cursor 1", secret)
        );
        let depot_log = create_component!(
            DepotLog,
            [executor, rpc, catalog, replica, proposer, replicator, catalog_reader]
        );
        let trees = create_component!(Trees, [rpc, catalog, depot_log]);
        Self { version_cache, replicator, catalog_reader, depot_log, trees }
    }
}

/// The components that store, transfer and read contents.
pub(super) struct ContentComponents {
    pub foreign_slots: Arc<ForeignSlots>,
    pub holder: Arc<Holder>,
    pub payloads: Arc<Payloads>,
    pub exporter: Arc<Exporter>,
    pub pushes: Arc<Pushes>,
    pub fetcher: Arc<Fetcher>,
    pub fallback: Arc<Fallback>,
    pub uploads: Arc<Uploads>,
    pub upload_relay: Arc<UploadRelay>,
    pub content_reader: Arc<ContentReader>,
}

impl ContentComponents {
    pub fn new(core: &CoreComponents) -> Self {
        let CoreComponents { executor, store, purged, rpc, terms, .. } = core;
        let foreign_slots = Arc::new(ForeignSlots::default());
        let holder = create_component!(Holder, [executor, rpc, store, foreign_slots, terms]);
        let payloads = create_component!(Payloads, [executor, rpc, store], core.disk.clone());
        let exporter = create_component!(Exporter, [executor, rpc, store, holder, payloads]);
        let pushes = create_component!(Pushes, [executor, rpc, store, holder, payloads]);
        let fetcher =
            create_component!(Fetcher, [executor, rpc, store, holder, payloads, exporter, pushes]);
        let fallback = create_component!(Fallback, [rpc, store, holder, fetcher]);
        let uploads = create_component!(Uploads, [executor, rpc, store, holder, payloads, pushes]);
        let content_reader = create_component!(
            ContentReader,
            [executor, rpc, store, purged, payloads, fallback],
            core.disk.clone()
        );
        Self {
            upload_relay: create_component!(UploadRelay, [rpc, payloads]),
            foreign_slots,
            holder,
            payloads,
            exporter,
            pushes,
            fetcher,
            fallback,
            uploads,
            content_reader,
        }
    }
}

/// The components that find and replace missing, misplaced and damaged contents.
pub(super) struct RepairComponents {
    pub missing: Arc<MissingContents>,
    pub repair: Arc<ContentRepair>,
    pub follower: Arc<Follower>,
    pub handoff: Arc<Handoff>,
    pub inventory: Arc<Inventory>,
    pub damage: Arc<DamageRepair>,
}

impl RepairComponents {
    pub fn new(
        core: &CoreComponents,
        records: &CatalogComponents,
        content: &ContentComponents,
        settings: &Settings,
    ) -> Self {
        let CoreComponents { executor, store, purged, rpc, audit, terms, .. } = core;
        let CatalogComponents { replicator, catalog_reader, .. } = records;
        let ContentComponents { foreign_slots, holder, fetcher, .. } = content;
        let missing = Arc::new(MissingContents::default());
        let repair = create_component!(
            ContentRepair,
            [executor, rpc, store, missing, purged, catalog_reader, holder, fetcher]
        );
        let follower =
            create_component!(Follower, [executor, rpc, store, missing, audit, replicator, holder]);
        let handoff = create_component!(
            Handoff,
            [executor, rpc, store, foreign_slots, terms, holder, fetcher, follower]
        );
        let inventory = create_component!(
            Inventory,
            [executor, rpc, store, missing, holder],
            settings.inventory_page_length
        );
        let damage = create_component!(DamageRepair, [store, missing, audit, terms, follower]);
        Self { missing, repair, follower, handoff, inventory, damage }
    }
}

/// The components that no other depends on.
pub(super) struct ServiceComponents {
    pub participant: Arc<SaveParticipant>,
    pub coordinator: Arc<SaveCoordinator>,
    pub membership: Arc<Membership>,
    pub inspector: Arc<Inspector>,
    pub operations: OperationComponents,
    pub reporter: Arc<StatusReporter>,
}

impl ServiceComponents {
    pub fn new(
        core: &CoreComponents,
        records: &CatalogComponents,
        content: &ContentComponents,
        repairs: &RepairComponents,
        settings: &Settings,
    ) -> Self {
        let CoreComponents {
            executor, catalog, store, purged, rpc, replica, consensus, audit, ..
        } = core;
        let CatalogComponents { version_cache, replicator, catalog_reader, depot_log, .. } =
            records;
        let ContentComponents {
            holder,
            payloads,
            exporter,
            pushes,
            fetcher,
            fallback,
            uploads,
            ..
        } = content;
        let RepairComponents { missing, follower, handoff, damage, .. } = repairs;
        let participant = create_component!(
            SaveParticipant,
            [
                executor, rpc, store, replicator, holder, payloads, exporter, pushes, fetcher,
                fallback, uploads,
            ],
            settings.inline_bytes_max
        );
        let coordinator = create_component!(
            SaveCoordinator,
            [
                executor,
                rpc,
                store,
                version_cache,
                replicator,
                catalog_reader,
                depot_log,
                purged,
                holder,
                payloads,
                exporter,
                uploads
            ],
            settings.inline_bytes_max
        );
        let membership =
            create_component!(Membership, [executor, rpc, catalog, store, consensus, audit]);
        let inspector = create_component!(Inspector, [executor, rpc, store, catalog_reader]);
        let operations = OperationComponents::new(core, records, content, &coordinator);
        let OperationComponents { eraser, unnamed, .. } = &operations;
        let reporter = create_component!(
            StatusReporter,
            [
                rpc,
                catalog,
                store,
                missing,
                replica,
                audit,
                replicator,
                depot_log,
                follower,
                handoff,
                damage,
                coordinator,
                purged,
                eraser,
                unnamed
            ]
        );
        Self { participant, coordinator, membership, inspector, operations, reporter }
    }
}

fn open_stores(
    options: &NodeOptions,
    host: &dyn Host,
    disk: &Arc<dyn Disk>,
) -> Result<(Catalog, ContentStore)> {
    let NodeOptions { initial_layout: layout, settings, content_directories, .. } = options;
    let describe_error = |error| {
        ErrorCode::Unavailable.with_message(format!("cannot open the data directory: {error}"))
    };
    let catalog_options = CatalogOptions {
        partition_count: layout.get_partition_count(),
        cache_bytes: settings.catalog_cache_bytes,
        memtable_bytes: settings.memtable_bytes,
    };
    let cache = ContentCache::new(settings.content_cache_bytes);
    let content_options = settings.create_content_options(cache, content_directories.len());
    let catalog = Catalog::open(disk.clone(), catalog_options, host.generate_random());
    let store = ContentStore::open(disk.clone(), content_options);
    Ok((catalog.map_err(describe_error)?, store.map_err(describe_error)?))
}
