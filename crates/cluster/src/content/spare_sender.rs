//! An owner's side of spare copies: it sends the stored chains of the contents in use to their first
//! fallback holders. Nothing waits for that, and after a failure only the next use or
//! `spare_renewal` tries again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{ContentHash, Name, StorageKey};
use deltastore_scheduler::JobClass;
use derive_new::new;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::name::ContentId;
use super::payload::{INLINE_BYTES_MAX, PayloadLease, Payloads};
use super::spare_receiver::{SelectMissingLinks, SpareLink, StoreSpares};
use crate::disks::ContentDisks;
use crate::executor::{Executor, compute_step_length};
use crate::rpc::{Outcome, Peer, Rpc, View};
use crate::worker::{Worker, WorkerState};

/// Lets the uses of one change share their requests.
const BATCH_DELAY: Duration = Duration::from_millis(10);
pub(super) const BATCH_LENGTH: usize = 512;
/// The keys with long links that are sent at a time, and that wait for that.
const LONG_TRANSFER_COUNT: usize = 4;
const WAITING_KEY_COUNT_MAX: usize = 1024;

/// The hashes and the stored bytes of the links of a chain, its snapshot first.
pub(super) type ChainLinks = Vec<(ContentHash, u64)>;

/// Returns the node that keeps the spare copies of `key`, if this node owns it.
pub(super) fn find_fallback(view: &View, key: StorageKey) -> Option<Arc<Peer>> {
    match &view.get_assigned_holders(view.get_site(), key)[..] {
        [owner, fallback, ..] if owner.is_self => Some(fallback.clone()),
        _ => None,
    }
}

#[derive(new)]
pub(crate) struct SpareSender {
    executor: Arc<Executor>,
    pub(super) rpc: Arc<Rpc>,
    pub(super) store: Arc<ContentDisks>,
    payloads: Arc<Payloads>,
    /// The keys whose links a task is sending. Their later uses wait in the queue.
    #[new(default)]
    busy_keys: Mutex<BTreeSet<StorageKey>>,
    #[new(value = "Semaphore::new(LONG_TRANSFER_COUNT)")]
    permits: Semaphore,
}

impl SpareSender {
    /// Returns whether so many long transfers wait that a further batch might not fit beside new uses.
    pub(super) fn has_backlog(&self) -> bool {
        self.busy_keys.lock().len() + BATCH_LENGTH > WAITING_KEY_COUNT_MAX * 3 / 4
    }

    /// Returns whether the queue had any content.
    async fn send_batch(self: &Arc<Self>) -> bool {
        let busy_keys = self.busy_keys.lock().clone();
        let ids = self.store.uses.take_contents(BATCH_LENGTH, |key| !busy_keys.contains(&key));
        let (view, mut groups) = (&self.rpc.get_view(), BTreeMap::<Name, Vec<ContentId>>::new());
        for &id in &ids {
            if let Some(fallback) = find_fallback(view, id.0).filter(|peer| !peer.is_silent()) {
                groups.entry(fallback.name.clone()).or_default().push(id);
            }
        }
        let mut sends = Vec::new();
        for (name, ids) in groups {
            sends.extend(view.find_peer(&name).map(|peer| self.send_chains(view, peer, ids)));
        }
        for failure in join_all(sends).await.into_iter().filter_map(Result::err) {
            tracing::debug!(%failure, "spare copies were not sent");
        }
        !ids.is_empty()
    }

    pub(super) async fn send_chains(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: Arc<Peer>,
        ids: Vec<ContentId>,
    ) -> Outcome<()> {
        let list_chains = move |store: &ContentDisks| {
            let list_chain = |id @ (key, hash): ContentId| {
                Some((key, store.access_content(id, |store| store.list_links(key, hash)).ok()?))
            };
            Vec::from_iter(ids.into_iter().filter_map(list_chain))
        };
        let chains = self.executor.run_job(&self.store, false, list_chains).await;
        let request = SelectMissingLinks(chains.clone());
        let missing_counts = self.rpc.call_unless_silent(view, &peer, request).await?;
        let mut missing = BTreeMap::<StorageKey, ChainLinks>::new();
        for ((key, links), count) in chains.into_iter().zip(missing_counts) {
            let key_links = missing.entry(key).or_default();
            for link in &links[links.len().saturating_sub(count)..] {
                if !key_links.contains(link) {
                    key_links.push(*link);
                }
            }
        }
        let mut short_links = Vec::new();
        for (key, links) in missing {
            let links =
                Vec::from_iter(links.into_iter().map(|(hash, length)| ((key, hash), length)));
            if links.iter().map(|(_, length)| length).sum::<u64>() <= INLINE_BYTES_MAX {
                short_links.extend(links);
            } else {
                self.start_long_transfer(&peer, key, links);
            }
        }
        self.send_links(&peer, &short_links).await
    }

    fn start_long_transfer(
        self: &Arc<Self>,
        peer: &Arc<Peer>,
        key: StorageKey,
        links: Vec<(ContentId, u64)>,
    ) {
        let mut busy_keys = self.busy_keys.lock();
        if busy_keys.len() >= WAITING_KEY_COUNT_MAX {
            return;
        }
        busy_keys.insert(key);
        let (sender, peer) = (self.clone(), peer.clone());
        self.executor.spawn_task(async move {
            let _permit = sender.permits.acquire().await;
            if let Err(failure) = sender.send_links(&peer, &links).await {
                tracing::debug!(%failure, "a spare copy was not sent");
            }
            sender.busy_keys.lock().remove(&key);
            sender.store.uses.wake_sender();
        });
    }

    /// Sends `links`, in which bases precede their dependants, with their stored bytes.
    async fn send_links(
        self: &Arc<Self>,
        peer: &Arc<Peer>,
        mut links: &[(ContentId, u64)],
    ) -> Outcome<()> {
        while !links.is_empty() {
            let length = compute_step_length(links.iter().map(|(_, length)| *length));
            let step_links = links.split_off(..length).unwrap_or_default().to_vec();
            let byte_count = step_links.iter().map(|(_, length)| length).sum();
            let export = move |sender: &Self| {
                let links = step_links.iter().map(|&(id, _)| sender.payloads.publish_link(id));
                Vec::from_iter(links.flatten())
            };
            let exported = self.executor.run_content_job(self, byte_count, export).await;
            let lease = |link: &SpareLink| self.payloads.lease_payload(&link.payload);
            let _leases: Vec<PayloadLease> = exported.iter().map(lease).collect();
            self.rpc.call_unless_silent(&self.rpc.get_view(), peer, StoreSpares(exported)).await?;
        }
        Ok(())
    }
}

impl Payloads {
    /// Publishes the stored encoding of a content, after checking its checksums. May block.
    pub(super) fn publish_link(&self, id @ (key, hash): ContentId) -> Outcome<SpareLink> {
        let (blob, confirmation) =
            self.store.access_content(id, |store| store.export_link(key, hash))?;
        Ok(SpareLink { key, confirmation, payload: self.publish_content(id, blob)? })
    }
}

#[derive(new)]
pub(crate) struct SpareSenderWorker {
    sender: Arc<SpareSender>,
}

impl Worker for SpareSenderWorker {
    const NAME: &str = "spare_sender";
    const CLASS: JobClass = JobClass::Repair;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        Ok(if self.sender.send_batch().await { WorkerState::Busy } else { WorkerState::Idle })
    }

    async fn wait_for_work(&mut self) {
        self.sender.store.uses.wait_for_use().await;
        tokio::time::sleep(BATCH_DELAY).await;
    }
}
