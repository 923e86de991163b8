//! Constructs a node's components, in layers. Each is given only components that precede it.

mod owner;

use std::sync::Arc;

use deltastore_model::{ErrorCode, Layout, Name, Result};
use deltastore_runtime::{Disk, Host, Network};
use deltastore_store::cache::ContentCache;
use deltastore_store::{Catalog, CatalogOptions, ContentStore};

use self::owner::claim_directory;
use super::disks::{create_disk_starter, derive_cluster_id};
use crate::announcement::Announcer;
use crate::audit::Audit;
use crate::catalog::CatalogReader;
use crate::catalog_check::CatalogChecker;
use crate::consensus::{Consensus, LayoutFile, Proposer, StoredMembership, WriteLayout};
use crate::content::{
    ContentReader, ExpiryWorker, Exporter, Fallback, Fetcher, ForeignSlots, Holder, Payloads,
    PushReceiver, PushSender, SpareReceiver, SpareSender, UploadRelay,
};
use crate::depot_log::DepotLog;
use crate::disks::{
    ContentDirectory, ContentDisk, ContentDisks, DiskParity, DiskSupervisor, SharedVolume, Spares,
};
use crate::executor::{Executor, JobQueues};
use crate::history::{History, derive_flag_files};
use crate::inspect::Inspector;
use crate::membership::Membership;
use crate::parity::{ParityDecoder, ParityRebuild, ParitySource, ParityStores};
use crate::purge::{Eraser, Purges, UnnamedContents};
use crate::purged_contents::PurgedContents;
use crate::repair::{
    ContentRepair, DamageRepair, DeferredRebuilds, Follower, Handoff, Inventory, LostContents,
    MissingContents,
};
use crate::replica::Replica;
use crate::replication::{LogReplicas, Replicator, StagedChanges, VersionCache};
use crate::restore::Restorer;
use crate::rpc::{Rpc, View};
use crate::save::{SaveCoordinator, SaveParticipant, UploadHedgeBudget};
use crate::settings::Settings;
use crate::status::StatusReporter;
use crate::storage::Storage;
use crate::terms::Terms;
use crate::trees::Trees;
use crate::upgrade::UpgradeRelay;
use crate::worker::Workers;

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

/// Defines `Node`, with an `Arc` for each row, and its constructor. The rows before the braces have
/// their default values. In the braces, `a: A = [b], c;` is `A::new(b.clone(), c)`.
macro_rules! define_components {
    (
        fn new($options:ident, $name:ident, $settings:ident, $host:ident,
            $volume:ident, $disk:ident, $network:ident, $stores:ident);
        $($state:ident: $state_type:ty;)*
        { $($field:ident: $component:ty = [$($dependency:ident),*] $(, $argument:expr)*;)* }
    ) => {
        /// One node of a cluster. Its methods do not check a user's rights.
        #[allow(dead_code, reason = "some components are used only by others")]
        pub struct Node {
            $(pub(super) $state: Arc<$state_type>,)*
            $(pub(super) $field: Arc<$component>,)*
        }

        impl Node {
            pub(super) fn new(
                $options: &NodeOptions,
                $host: Arc<dyn Host>,
                $volume: Arc<SharedVolume>,
                $network: Arc<dyn Network>,
            ) -> Result<Self> {
                let NodeOptions { name: $name, settings: $settings, .. } = $options;
                let $disk: Arc<dyn Disk> = $volume.clone();
                let $stores = Stores::open($options, &*$host, &$disk)?;
                $(let $state = Arc::<$state_type>::default();)*
                $(let $field = Arc::new(<$component>::new($($dependency.clone(),)* $($argument),*));)*
                Ok(Self { $($state,)* $($field),* })
            }
        }
    };
}

define_components! {
    fn new(options, name, settings, host, volume, disk, network, stores);
    purged: PurgedContents;
    foreign_slots: ForeignSlots;
    missing: MissingContents;
    lost: LostContents;
    {
        // What every other component builds on: calls, stores, readiness and epochs.
        executor: Executor = [], host, JobQueues::new(settings.job_memory_bytes as u64);
        catalog: Storage<Catalog> = [executor, name], stores.catalog;
        data_store: Storage<ContentStore> = [executor, name], stores.content;
        data_parity: DiskParity = [volume], volume.get_raw_disk().clone(),
            &settings.create_content_options(data_store.get_cache().clone(), options.content_directories.len());
        data_disk: ContentDisk = [], None, data_store.clone(), volume.clone(), data_parity.clone(),
            create_free_bytes_reader(disk.clone()), settings.get_reserved_free_bytes();
        spares: Spares = [executor, data_disk], settings, &stores.file_names;
        store: ContentDisks = [name, data_disk, spares];
        history: History = [catalog, disk, name], stores.view.layout.clone(), &stores.file_names;
        rpc: Rpc = [executor, history], network, name.clone(), stores.site_name,
            stores.view.find_peer(name).map(|own| own.address.clone()), stores.view.clone();
        replica: Replica = [executor, catalog], stores.view;
        proposer: Proposer = [executor, rpc];
        file: LayoutFile = [executor], options.write_layout.clone();
        consensus: Consensus = [executor, rpc, catalog, replica, proposer, file], stores.membership;
        audit: Audit = [executor, rpc, replica];
        terms: Terms = [executor, rpc];

        // The writer and the reader of the replicated catalog, and its depot log.
        version_cache: VersionCache = [], settings.version_cache_bytes;
        replicator: Replicator = [executor, rpc, catalog, version_cache, replica, consensus, terms],
            settings.overlapped_change_count,
            LogReplicas::new(rpc.get_view().layout.get_partition_count()),
            StagedChanges::new(settings.staged_entry_count_min);
        catalog_reader: CatalogReader = [executor, rpc, catalog, version_cache, replica,
            replicator], blake3::derive_key("deltastore cursor 1", &options.secret);
        depot_log: DepotLog = [executor, rpc, catalog, replica, proposer, replicator,
            catalog_reader];
        trees: Trees = [rpc, catalog, depot_log];

        // Storing, transferring and reading contents.
        holder: Holder = [executor, rpc, store, foreign_slots, terms];
        payloads: Payloads = [executor, rpc, store];
        exporter: Exporter = [executor, store, holder, payloads];
        push_sender: PushSender = [executor, rpc, store, payloads];
        push_receiver: PushReceiver = [executor, rpc, store, holder, push_sender];
        fetcher: Fetcher = [executor, rpc, store, purged, holder, payloads, exporter, push_receiver];
        fallback: Fallback = [rpc, store, holder, fetcher];
        content_reader: ContentReader = [executor, rpc, store, purged, payloads, fallback];
        spare_sender: SpareSender = [executor, rpc, store, payloads];
        spare_receiver: SpareReceiver = [executor, store, purged, payloads];
        upload_relay: UploadRelay = [rpc, payloads];

        // Finding and replacing missing, misplaced and damaged contents.
        parity_rebuild: ParityRebuild = [executor, rpc, store, holder];
        repair: ContentRepair = [executor, rpc, store, missing, purged, catalog_reader, holder,
            fetcher, parity_rebuild];
        follower: Follower = [executor, rpc, store, missing, audit, replicator, holder],
            settings.repair_queue_length;
        handoff: Handoff = [executor, rpc, store, foreign_slots, terms, holder, fetcher, follower];
        inventory: Inventory = [executor, rpc, store, missing, holder],
            settings.inventory_page_length;
        deferred_rebuilds: DeferredRebuilds = [executor, rpc, store];
        damage: DamageRepair = [executor, store, missing, audit, terms, follower];
        parity: ParityStores = [executor, store, purged], settings.get_parity_interval();
        parity_source: ParitySource = [executor, store, missing, audit, holder, follower, parity];
        parity_decoder: ParityDecoder = [rpc, parity];

        // Saves, and the operations of operators.
        participant: SaveParticipant = [executor, rpc, store, replicator, holder, payloads,
            exporter, push_sender, push_receiver, fetcher, fallback], settings.get_inline_bytes_max();
        coordinator: SaveCoordinator = [executor, rpc, store, version_cache, replicator,
            catalog_reader, depot_log, purged, holder, payloads, push_sender],
            UploadHedgeBudget::new(settings.hedge_cost), settings.get_inline_bytes_max(),
            settings.checks_predecessors,
            blake3::derive_key("deltastore change id 1", &options.secret);
        membership: Membership = [executor, rpc, catalog, store, consensus, audit];
        inspector: Inspector = [executor, rpc, store, catalog_reader];
        catalog_checker: CatalogChecker = [rpc, catalog, replica];
        announcer: Announcer = [rpc, purged, catalog_reader];
        purges: Purges = [executor, history, purged, catalog_reader, depot_log, coordinator, announcer];
        eraser: Eraser = [executor, store, purged, holder, history, parity],
            ExpiryWorker::new(executor.clone(), payloads.clone(), push_receiver.clone());
        unnamed: UnnamedContents = [executor, rpc, store];
        restorer: Restorer = [executor, rpc, catalog, purged, replicator, holder, payloads, exporter,
            fetcher];
        reporter: StatusReporter = [rpc, catalog, store, missing, lost, replica, audit, replicator,
            depot_log, follower, handoff, damage, coordinator, purged, eraser, unnamed, parity,
            parity_rebuild];
        upgrade_relay: UpgradeRelay = [rpc];
        workers: Workers = [executor];
        disk_supervisor: DiskSupervisor = [executor, store, history, disk, settings],
            derive_cluster_id(options),
            create_disk_starter(&workers, &executor, &rpc, &catalog, settings);
    }
}

/// What the data directory holds.
struct Stores {
    catalog: Catalog,
    content: ContentStore,
    membership: StoredMembership,
    site_name: Name,
    view: Arc<View>,
    file_names: Vec<String>,
}

impl Stores {
    fn open(options: &NodeOptions, host: &dyn Host, disk: &Arc<dyn Disk>) -> Result<Self> {
        let NodeOptions { name, initial_layout, .. } = options;
        initial_layout.validate()?;
        let missing_node = || {
            let message = format!("node={name} is not in the layout of its configuration");
            ErrorCode::InvalidRequest.with_message(message)
        };
        let site_name = initial_layout.find_node(name).ok_or_else(missing_node)?.0.name.clone();
        let mut file_names = disk.list_files().map_err(|error| {
            ErrorCode::Unavailable.with_message(format!("cannot list the data directory: {error}"))
        })?;
        let (catalog, content) = open_stores(options, host, disk)?;
        let is_upgrade = owner::has_unowned_catalog(&file_names);
        file_names.extend(derive_flag_files(&**disk, &content, is_upgrade));
        claim_directory(options, &**disk, &file_names, &catalog)?;
        let membership = StoredMembership::load(&catalog, initial_layout.clone());
        let view = View::new(membership.layout.clone(), name, &site_name, None);
        let view = Arc::new(view.ok_or_else(missing_node)?);
        Ok(Self { catalog, content, membership, site_name, view, file_names })
    }
}

fn create_free_bytes_reader(disk: Arc<dyn Disk>) -> Box<dyn Fn() -> u64 + Send + Sync> {
    Box::new(move || disk.get_new_file_bytes().unwrap_or(0))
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
    // Membership votes and drops need the rest.
    let reserved_bytes = settings.get_reserved_free_bytes() / 4;
    Ok((
        catalog.map_err(describe_error)?.with_reserve(reserved_bytes, settings.ballast_bytes),
        store.map_err(describe_error)?,
    ))
}
