//! The state and the dependencies of the replicator.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use deltastore_model::{Name, Partition};
use deltastore_store::Catalog;
use derive_new::new;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::log_replicas::LogReplicas;
use super::staging::StagedChanges;
use super::version_cache::VersionCache;
use crate::consensus::Consensus;
use crate::executor::{Executor, Gauge};
use crate::replica::Replica;
use crate::rpc::{PeerMap, Rpc};
use crate::storage::Storage;
use crate::terms::Terms;

/// The most entries that a catalog operation handles on an async thread.
pub(crate) const SHORT_ENTRY_COUNT: usize = 64;

/// The size at which a reply with records is cut.
pub(crate) const REPLY_BYTES_TARGET: usize = 4 << 20;

/// By partition, the number of changes that its largest source holds.
pub(super) type ChangeCounts = BTreeMap<Partition, u64>;

/// Writes records to the catalog: by commit, by reconciliation and by catch-up.
#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub(crate) struct Replicator {
    pub(super) executor: Arc<Executor>,
    pub(super) rpc: Arc<Rpc>,
    pub(super) catalog: Arc<Storage<Catalog>>,
    pub(super) version_cache: Arc<VersionCache>,
    pub(super) replica: Arc<Replica>,
    pub consensus: Arc<Consensus>,
    pub(super) terms: Arc<Terms>,
    /// See `Settings`.
    pub(super) overlapped_change_count: u64,
    pub logs: LogReplicas,
    pub(super) staged_changes: StagedChanges,
    /// Each peer's generation, and when it was last reported.
    #[new(default)]
    pub(super) generations: PeerMap<Option<(u64, Instant)>>,
    /// The nodes that catch-up waits for.
    #[new(default)]
    pub(super) blocked_on: Mutex<Vec<Name>>,
    #[new(default)]
    pub(super) missing_record_count: Gauge,
    /// Held during a large copy, which catch-up and a pass of an audit would otherwise both make.
    #[new(default)]
    pub(super) copy_lock: tokio::sync::Mutex<()>,
    /// The goal of the large copy in progress, if it has a source at another site.
    #[new(default)]
    pub(super) expected_counts: Mutex<Weak<ChangeCounts>>,
}

impl Replicator {
    pub fn get_blocked_on(&self) -> Vec<Name> {
        self.blocked_on.lock().clone()
    }

    pub fn has_numbered_changes(&self) -> bool {
        self.catalog.list_last_numbers().is_ok_and(|numbers| !numbers.is_empty())
    }

    pub fn get_missing_record_count(&self) -> u64 {
        self.missing_record_count.get_sum()
    }
}
