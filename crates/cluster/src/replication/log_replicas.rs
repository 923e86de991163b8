//! The volatile state of this node's replicas of the depot log.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use deltastore_model::{ErrorCode, Layout, Partition, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::consensus::{Acceptor, LogSuffix};
use crate::rpc::{Failure, Outcome};

pub(crate) type LogAcceptor = Acceptor<LogSuffix>;

#[derive(Default)]
pub(super) struct LogReplica {
    /// The stored acceptor, with the id of the start in which it was read.
    pub acceptor: Mutex<(Option<u64>, LogAcceptor)>,
    /// Held while chosen entries are fetched and applied.
    pub transfer_lock: tokio::sync::Mutex<()>,
}

pub(crate) struct LogReplicas {
    replicas: Vec<LogReplica>,
    /// The partitions that may have new unnumbered changes or undecided entries.
    changed_partitions: Mutex<BTreeSet<Partition>>,
    trigger: Notify,
    /// Set while a restore applies chosen entries, during which this node casts no vote.
    pub is_restoring: AtomicBool,
}

impl LogReplicas {
    pub fn new(partition_count: usize) -> Self {
        let replicas = std::iter::repeat_with(LogReplica::default).take(partition_count).collect();
        let (changed_partitions, trigger, is_restoring) = Default::default();
        Self { replicas, changed_partitions, trigger, is_restoring }
    }

    pub fn is_restoring(&self) -> bool {
        self.is_restoring.load(Ordering::SeqCst)
    }

    pub fn check_restore(&self) -> Result<()> {
        let message = "a backup is being restored; retry when `deltastore backup restore` is done";
        if self.is_restoring() { Err(ErrorCode::Unavailable.with_message(message)) } else { Ok(()) }
    }

    pub(super) fn get_replica(&self, partition: Partition) -> Outcome<&LogReplica> {
        let replica = self.replicas.get(usize::from(partition));
        replica.ok_or_else(|| Failure::Malformed(format!("partition={partition} is unknown")))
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
