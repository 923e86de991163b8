//! The state and the dependencies of the depot log's leaders and clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{ChangeId, ClosedTimes, LogHead, LogOperation, Partition};
use deltastore_runtime::progress::ProgressRelay;
use deltastore_store::Catalog;
use derive_new::new;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::catalog::CatalogReader;
use crate::consensus::Proposer;
use crate::executor::{Executor, SharedRuns};
use crate::replica::Replica;
use crate::replication::{LearnLog, Replicator};
use crate::rpc::{Failure, Health, Outcome, Peer, Peers, Rpc, View};
use crate::storage::Storage;

/// How long a replica comes last among the candidates after it has repeatedly been slow. A change of the leader costs
/// two round trips, so it must not follow each short period of slowness.
const DEMOTION_DURATION: Duration = Duration::from_secs(30);

/// Asks the leader for a round that has `operation` after the numbers of `required_ids`.
pub(super) struct Submission {
    pub start_id: u64,
    /// Changes that this replica holds, as long as `start_id` is current.
    pub required_ids: Vec<ChangeId>,
    /// With the length of the log from which `required_ids` were derived. A leader that has taken
    /// over a longer log leaves the operation out.
    pub operation: Option<(LogOperation, u64)>,
    /// The round closes these times, as of the entries that it proposes.
    pub closed_times: ClosedTimes,
    /// Receives the head that the round chose. It is dropped if the leader stops.
    pub reply: oneshot::Sender<LogHead>,
}

pub(super) enum Leadership {
    /// The queue of the running leader, in which `None` asks it to number the waiting changes, and
    /// the progress of its rounds.
    Running(mpsc::UnboundedSender<Option<Submission>>, Arc<ProgressRelay>),
    /// This replica could not take over the log, and refuses commands until it has caught up.
    Lagging(Failure),
    Ended {
        time: Instant,
        failure: Failure,
    },
}

#[derive(Clone, Copy, Default)]
pub(crate) struct NumberingStatus {
    pub unnumbered_count: u64,
    /// The longest time for which one change or entry has been the next to decide in a partition.
    pub stall_duration: Duration,
}

/// Leads the logs of some partitions, and reaches the leaders of all.
#[derive(new)]
pub(crate) struct DepotLog {
    pub(super) executor: Arc<Executor>,
    pub(super) rpc: Arc<Rpc>,
    pub(super) catalog: Arc<Storage<Catalog>>,
    pub replica: Arc<Replica>,
    pub(super) proposer: Arc<Proposer>,
    pub(super) replicator: Arc<Replicator>,
    pub(super) catalog_reader: Arc<CatalogReader>,
    #[new(default)]
    pub(super) leaderships: Mutex<BTreeMap<Partition, Leadership>>,
    #[new(default)]
    pub(super) status: Mutex<NumberingStatus>,
    /// By depot with a change: the id of a start, and a time that this replica's log was found to
    /// be closed through in that start.
    #[new(default)]
    pub(super) known_closes: Mutex<BTreeMap<String, (u64, i64)>>,
    /// Held while the answers for times are written.
    #[new(default)]
    pub(super) time_answers_lock: tokio::sync::Mutex<()>,
    /// The longest logs whose locks this replica has confirmed while it was too full to apply them.
    /// No reader of locks accepts a shorter one. After a restart, the catch-up applies them.
    #[new(default)]
    pub(super) deferred_logs: Mutex<BTreeMap<Partition, LearnLog>>,
    /// The commands that number a depot's saves, by depot.
    #[new(default)]
    pub(super) numberings: SharedRuns<String, Outcome<LearnLog>>,
}

impl DepotLog {
    pub fn get_status(&self) -> NumberingStatus {
        *self.status.lock()
    }
}

/// Returns the replicas of `partition` in the order in which they should lead. Neighbors are at
/// different sites, so the loss of a site costs one failover. Slow replicas come last, unless they are
/// the majority. All nodes hear of slowness, so their orders differ only briefly.
pub(super) fn list_candidates(view: &View, partition: Partition) -> Peers {
    let site_count = view.get_active_sites().count();
    let mut candidates = BTreeMap::new();
    for (site_index, site) in view.get_active_sites().enumerate() {
        let site_rank = (site_index + usize::from(partition)) % site_count;
        for (rank, node) in site.get_replicas(partition).into_iter().enumerate() {
            candidates.insert((rank, site_rank), view.get_peer(node));
        }
    }
    let mut candidates = Vec::from_iter(candidates.into_values());
    if 2 * candidates.iter().filter(|peer| was_slow(peer)).count() < candidates.len() {
        candidates.sort_by_cached_key(|peer| was_slow(peer));
    }
    candidates
}

fn was_slow(peer: &Peer) -> bool {
    peer.was_slow_twice_within(DEMOTION_DURATION)
}

/// Returns the healthy candidate that leads `partition` in place of this node, if this node has been slow.
pub(super) fn find_substitute(view: &View, partition: Partition) -> Option<Arc<Peer>> {
    view.find_peer(&view.name).filter(|own| was_slow(own))?;
    let mut candidates = list_candidates(view, partition).into_iter();
    candidates.find(|peer| peer.get_health() == Health::Healthy).filter(|peer| !peer.is_self)
}
