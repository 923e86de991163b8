//! A fallback holder's side of spare copies: it stores an owner's links as they are, without a rebuild.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::StorageKey;
use deltastore_scheduler::JobClass;
use deltastore_store::{Blob, Confirmation, ContentStore};
use derive_new::new;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::payload::{Payload, Payloads};
use super::spare_sender::ChainLinks;
use crate::disks::{ContentDisks, SpareStore, Spares};
use crate::executor::Executor;
use crate::purged_contents::PurgedContents;
use crate::rpc::{Failure, Outcome, Request, View};
use crate::worker::{Worker, WorkerState};

/// Shorter than the time that an erasure gives transfers to end.
const PURGE_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
const MAINTENANCE_DELAY: Duration = Duration::from_millis(100);

/// Returns a value that changes when the receiver loses all of its spare copies.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetSpareGeneration;

impl Request for GetSpareGeneration {
    type Handler = SpareReceiver;
    type Reply = u64;

    async fn serve(self, receiver: &Arc<SpareReceiver>, _: &Arc<View>) -> Outcome<u64> {
        Ok(receiver.store.spares.get_generation())
    }
}

/// Returns for each chain how many of its last links the receiver lacks and accepts.
#[derive(Serialize, Deserialize)]
pub(crate) struct SelectMissingLinks(pub(super) Vec<(StorageKey, ChainLinks)>);

impl Request for SelectMissingLinks {
    type Handler = SpareReceiver;
    type Reply = Vec<usize>;

    async fn serve(self, receiver: &Arc<SpareReceiver>, _: &Arc<View>) -> Outcome<Vec<usize>> {
        let count_links = move |spares: &Spares| {
            let budget = spares.compute_budget();
            let count =
                |(key, links): &(_, ChainLinks)| spares.count_missing_links(*key, links, budget);
            self.0.iter().map(count).collect()
        };
        Ok(receiver.executor.run_job(&receiver.store.spares, false, count_links).await)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SpareLink {
    pub key: StorageKey,
    pub confirmation: Confirmation,
    pub payload: Payload,
}

/// Stores links in their order, and skips those that are damaged, purged or without their base.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoreSpares(pub(super) Vec<SpareLink>);

impl Request for StoreSpares {
    type Handler = SpareReceiver;
    type Reply = ();

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        self.0.iter().fold(0, |sum, link| link.payload.get_length().saturating_add(sum))
    }

    async fn serve(self, receiver: &Arc<SpareReceiver>, _: &Arc<View>) -> Outcome<()> {
        let (executor, byte_count) = (&receiver.executor, self.get_work_bytes());
        let store = match receiver.store.spares.get_store() {
            Some(store) => store,
            None => executor.run_job(&receiver.store.spares, false, Spares::open_store).await?,
        };
        let mut links = Vec::new();
        for link in self.0 {
            // A purge that arrives after this check finds `store`, and leaves a tombstone in it.
            tokio::select! {
                biased;
                () = receiver.wait_until_purged(&link) => {}
                blob = receiver.receive_link(&store, &link) => links.push((link.key, link.confirmation, blob?)),
            }
        }
        let insert = move |store: &SpareStore| {
            for (key, confirmation, blob) in links {
                let length = blob.get_length();
                let insert =
                    |store: &ContentStore| store.insert_spare_link(key, blob, confirmation);
                match store.disk.access_contents(insert) {
                    Ok(()) => store.record_use(key, length),
                    Err(failure) => {
                        tracing::debug!(%failure, "a spare copy was not stored");
                        // The key's next use sends its chain as the owner has it.
                        let _ = store.drop_key(key);
                    }
                }
            }
        };
        executor.run_content_job(&store, byte_count, insert).await;
        receiver.growth.notify_one();
        Ok(())
    }
}

#[derive(new)]
pub(crate) struct SpareReceiver {
    executor: Arc<Executor>,
    store: Arc<ContentDisks>,
    purged: Arc<PurgedContents>,
    payloads: Arc<Payloads>,
    #[new(default)]
    growth: Notify,
}

impl SpareReceiver {
    async fn wait_until_purged(&self, link: &SpareLink) {
        while !self.purged.contains((link.key, link.confirmation.get_content().hash)) {
            sleep(PURGE_POLL_INTERVAL).await;
        }
    }

    /// Writes a long link to the file that `store` will keep.
    async fn receive_link(&self, store: &Arc<SpareStore>, link: &SpareLink) -> Outcome<Blob> {
        let (node, handle, length) = match &link.payload {
            Payload::Inline(bytes) => return Ok(bytes.clone().into()),
            Payload::Published { node, handle, length, .. } => (node, *handle, *length),
        };
        let mut chunks = self.payloads.stream_chunks(node, handle, length)?;
        let begin = |store: &ContentStore| store.begin_encoding(link.key, None, None, false);
        let mut encoding = store.disk.access_contents(begin)?;
        while let Some(chunk) = chunks.try_next().await? {
            let append = move |store: &SpareStore| {
                store.disk.access_contents(|store| encoding.append_chunks(store, &[chunk]))?;
                Ok::<_, Failure>(encoding)
            };
            encoding = self.executor.run_job(store, false, append).await?;
        }
        let finish =
            |store: &SpareStore| store.disk.access_contents(|store| encoding.finish(store));
        Ok(self.executor.run_job(store, false, finish).await?.0)
    }
}

/// Keeps the spare copies within their budget.
#[derive(new)]
pub(crate) struct SpareMaintenanceWorker {
    receiver: Arc<SpareReceiver>,
}

impl Worker for SpareMaintenanceWorker {
    const NAME: &str = "spare_maintenance";
    const CLASS: JobClass = JobClass::Repair;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let SpareReceiver { executor, store, .. } = &*self.receiver;
        let has_more = executor.run_job(&store.spares, false, Spares::run_maintenance_step).await?;
        Ok(if has_more { WorkerState::Busy } else { WorkerState::Idle })
    }

    async fn wait_for_work(&mut self) {
        let _ = timeout(MAINTENANCE_INTERVAL, self.receiver.growth.notified()).await;
        sleep(MAINTENANCE_DELAY).await;
    }
}
