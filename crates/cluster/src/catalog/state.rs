//! The state and the dependencies of the catalog reader.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::{Name, Partition};
use deltastore_store::Catalog;
use derive_new::new;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::deferred_repair::DeferredRepair;
use super::omitted_heads::FETCHED_HEAD_COUNT_MAX;
use crate::executor::{Executor, SharedRuns};
use crate::replica::Replica;
use crate::replication::{Replicator, VersionCache};
use crate::rpc::{Outcome, Rpc};
use crate::storage::Storage;

/// Reads versions, heads, logs, listings and feeds from quorums of replicas.
#[derive(new)]
pub(crate) struct CatalogReader {
    pub(super) executor: Arc<Executor>,
    pub(super) rpc: Arc<Rpc>,
    pub catalog: Arc<Storage<Catalog>>,
    pub(super) version_cache: Arc<VersionCache>,
    pub(super) replica: Arc<Replica>,
    pub(super) replicator: Arc<Replicator>,
    /// Authenticates cursors; the same on all nodes.
    pub(super) cursor_key: [u8; 32],
    /// One for each omitted head that is being fetched.
    #[new(value = "Semaphore::new(FETCHED_HEAD_COUNT_MAX)")]
    pub(super) head_permits: Semaphore,
    /// By partition and pinned node.
    #[new(default)]
    pub(super) deferred_repairs: Mutex<BTreeMap<Partition, BTreeMap<Name, DeferredRepair>>>,
    /// The reconciliations of one partition, by partition and source.
    #[new(default)]
    pub(super) pulls: SharedRuns<(Partition, Name), Outcome<()>>,
}
