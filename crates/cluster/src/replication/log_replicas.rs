//! The volatile state of this node's replicas of the depot log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use deltastore_model::{Layout, LogEntry, LogHead, Partition};
use deltastore_runtime::progress::ProgressLock;
use deltastore_runtime::watch;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::consensus::{Acceptor, LogSuffix};
use crate::rpc::{Failure, Outcome};

pub(crate) type LogAcceptor = Acceptor<LogSuffix>;

#[derive(Default)]
pub(super) struct LogReplica {
    /// The stored acceptor, with the id of the start in which it was read.
    pub acceptor: Mutex<(Option<u64>, LogAcceptor)>,
    /// The undecided entries of large proposals, by the head that each ends.
    pub proposed_entries: Mutex<BTreeMap<LogHead, Arc<LogEntry>>>,
    /// The length of the log, with its undecided entries, at the end of the last catch-up.
    pub recovered_length: AtomicU64,
    /// Held while entries are fetched, and chosen ones applied.
    pub transfer_lock: ProgressLock,
    /// Changes when chosen entries have been applied.
    pub applications: watch::Sender<()>,
    /// Held during a slow fetch of changes by id, until they are applied.
    pub fetch_lock: ProgressLock,
}

pub(crate) struct LogReplicas {
    replicas: Vec<LogReplica>,
    /// The partitions that may have new unnumbered changes or undecided entries.
    changed_partitions: Mutex<BTreeSet<Partition>>,
    trigger: Notify,
    /// Held while closed times are written.
    pub(super) closed_times_lock: tokio::sync::Mutex<()>,
}

impl LogReplicas {
    pub fn new(partition_count: usize) -> Self {
        let replicas = std::iter::repeat_with(LogReplica::default).take(partition_count).collect();
        let (changed_partitions, trigger, closed_times_lock) = Default::default();
        Self { replicas, changed_partitions, trigger, closed_times_lock }
    }

    pub(super) fn get_replica(&self, partition: Partition) -> Outcome<&LogReplica> {
        let replica = self.replicas.get(usize::from(partition));
        replica.ok_or_else(|| Failure::Malformed(format!("partition={partition} is unknown")))
    }

    /// Returns a channel that signals when entries of the log of `partition` have been applied.
    pub fn subscribe_to_applications(&self, partition: Partition) -> Outcome<watch::Receiver<()>> {
        Ok(self.get_replica(partition)?.applications.subscribe())
    }

    pub(super) fn get_partition(&self, depot: &str) -> Partition {
        Layout::compute_partition(depot, self.replicas.len())
    }

    pub(super) fn mark_changed(&self, partition: Partition) {
        if self.changed_partitions.lock().insert(partition) {
            self.trigger.notify_one();
        }
    }

    pub fn take_changed_partitions(&self) -> BTreeSet<Partition> {
        std::mem::take(&mut self.changed_partitions.lock())
    }

    pub async fn wait_until_changed(&self) {
        while self.changed_partitions.lock().is_empty() {
            self.trigger.notified().await;
        }
    }
}
