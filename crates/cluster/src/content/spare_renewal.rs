//! Sends the chains of the recent uses again to a fallback holder that has lost its spare copies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::Name;
use deltastore_scheduler::JobClass;
use deltastore_store::ContentStore;
use derive_new::new;
use tokio::time::sleep;

use super::spare_receiver::GetSpareGeneration;
use super::spare_sender::{BATCH_LENGTH, SpareSender, find_fallback};
use crate::rpc::{Outcome, Peer, View};
use crate::worker::{Worker, WorkerState};

const POLL_INTERVAL: Duration = Duration::from_secs(5);
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A start forgets the uses. The contents in at least this much of each log's end stand for them.
const LOG_END_BYTES: u64 = 32 << 20;

/// A step asks each other node of the site for the generation of its spare copies.
#[derive(new)]
pub(crate) struct SpareRenewalWorker {
    sender: Arc<SpareSender>,
    /// By node, the generation that has got the recent uses.
    #[new(default)]
    generations: BTreeMap<Name, u64>,
    #[new(default)]
    has_read_logs: bool,
}

impl SpareRenewalWorker {
    async fn read_logs(&self) -> Outcome<()> {
        let store = &self.sender.store;
        for disk in &store.get_complete_set()?.disks {
            let list = |store: &ContentStore| store.list_newest_contents(LOG_END_BYTES);
            // The other disks' contents get their spare copies all the same.
            let ids = disk.store.run_job(false, list).await.unwrap_or_default();
            store.uses.add_earlier_uses(&ids);
        }
        Ok(())
    }

    /// Returns the generation of `peer` once it has the chains of the recent uses.
    async fn renew_spares(&self, view: &Arc<View>, peer: &Arc<Peer>) -> Outcome<u64> {
        let sender = &self.sender;
        let generation = sender.rpc.call_unless_silent(view, peer, GetSpareGeneration).await?;
        if self.generations.get(&peer.name) == Some(&generation) {
            return Ok(generation);
        }
        let (mut ids, mut distinct_ids) = (sender.store.uses.list_recent_uses(), BTreeSet::new());
        let is_at_peer = |key| find_fallback(view, key).is_some_and(|node| node.name == peer.name);
        ids.retain(|&id| is_at_peer(id.0) && distinct_ids.insert(id));
        for batch in ids.chunks(BATCH_LENGTH) {
            while sender.has_backlog() {
                sleep(BACKLOG_POLL_INTERVAL).await;
            }
            sender.send_chains(view, peer.clone(), batch.to_vec()).await?;
        }
        Ok(generation)
    }
}

impl Worker for SpareRenewalWorker {
    const NAME: &str = "spare_renewal";
    const CLASS: JobClass = JobClass::Maintenance;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let view = &self.sender.rpc.get_view();
        let mut peers = view.get_site_peers(view.get_site());
        peers.retain(|peer| !peer.is_self && !peer.is_silent());
        if !peers.is_empty() && !self.has_read_logs {
            self.read_logs().await?;
            self.has_read_logs = true;
        }
        for peer in peers {
            match self.renew_spares(view, &peer).await {
                Ok(generation) => _ = self.generations.insert(peer.name.clone(), generation),
                Err(failure) => tracing::debug!(%failure, "spare copies were not sent again"),
            }
        }
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        sleep(POLL_INTERVAL).await;
    }
}
