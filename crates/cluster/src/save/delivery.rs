//! Delivering a change to one other site, and that site's side of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use deltastore_model::{ChangeRecord, Name, Site};
use deltastore_runtime::Priority;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::HeldContent;
use crate::catalog::ENTRY_WORK_BYTES;
use crate::content::{
    BULK_BYTES_MIN, ContentId, ContentName, ExportItem, INTERACTIVE_SAVE_BYTES_MAX, Receipt,
    Transfer,
};
use crate::node::{Gauge, Node};
use crate::read_routing::Work;
use crate::rpc::{Failure, Outcome, Peer, Request, compute_allowance, retry_until};
use crate::view::View;

/// The memory that deliveries may hold after their saves were acknowledged. Beyond it they are
/// left to anti-entropy.
const BACKGROUND_BYTES_MAX: u64 = 64 << 20;
/// What one delivery is charged besides its payload.
const DELIVERY_OVERHEAD_BYTES: u64 = 8 << 10;
/// The contents of one change that are in flight to one site, in KiB and in number.
const WINDOW_KIB: u32 = 64 << 10;
const WINDOW_LENGTH: usize = 2048;
/// The deliveries that a node serves at a time.
const INCOMING_COUNT_MAX: u64 = 16_384;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Deliveries {
    pub background_count: Gauge,
    background_bytes: Gauge,
    incoming_count: Gauge,
}

/// Counts the requests of a save that carry its record and may have been received.
#[derive(Clone, Default)]
pub(super) struct CommitTracker(Arc<AtomicUsize>);

impl CommitTracker {
    pub fn may_have_committed(&self) -> bool {
        self.0.load(Ordering::SeqCst) > 0
    }

    async fn track_call<T>(&self, call: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        self.0.fetch_add(1, Ordering::SeqCst);
        let outcome = call.await;
        if let Err(Failure::NotSent(_)) = outcome {
            self.0.fetch_sub(1, Ordering::SeqCst);
        }
        outcome
    }
}

#[derive(Clone)]
pub(super) struct Delivery {
    pub view: Arc<View>,
    pub record: ChangeRecord,
    pub contents: Arc<Vec<HeldContent>>,
    pub tracker: CommitTracker,
}

/// Makes a holder verify and sync a content, and then commit `record` at its site.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Replicate {
    pub(super) name: ContentName,
    /// The receipt of a node that holds the content, for when `transfer` is absent or its base is.
    pub(super) source: Option<Receipt>,
    pub(super) transfer: Option<Transfer>,
    pub(super) record: Option<ChangeRecord>,
}

impl Request for Replicate {
    type Reply = Receipt;
    const IS_EPOCH_BOUND: bool = true;

    fn get_priority(&self) -> Priority {
        let byte_count =
            self.transfer.as_ref().map_or(0, |transfer| transfer.payload.get_inline_bytes());
        if self.record.is_some() && byte_count <= INTERACTIVE_SAVE_BYTES_MAX {
            Priority::Interactive
        } else {
            Priority::Bulk
        }
    }

    fn get_work_bytes(&self) -> u64 {
        let queued_bytes = if self.record.is_none() { u64::from(WINDOW_KIB) << 10 } else { 0 };
        self.name.content.size.saturating_add(queued_bytes)
    }

    async fn serve(self, node: &Arc<Node>, view: &Arc<View>) -> Outcome<Receipt> {
        let _incoming = node.deliveries.incoming_count.add_term(1);
        if node.deliveries.incoming_count.get_sum() > INCOMING_COUNT_MAX {
            return Err(Failure::Overloaded);
        }
        let start = node.begin_acknowledgement()?;
        node.record_work(Work::Store(self.name.content.size));
        let source = self.source.as_ref().map(|receipt| &receipt.node);
        node.obtain_content(self.name, source, self.transfer.clone()).await?;
        let receipt = node.acknowledge_contents(start, [self.name.key]).await?;
        node.send_second_copy(view, self.name, self.transfer.as_ref());
        if let Some(record) = self.record {
            let receipts = vec![(receipt.clone(), self.name.get_id())];
            let origin_receipts = Vec::from_iter(self.source);
            CommitAtSite { record, receipts, origin_receipts }.serve(node, view).await?;
        }
        Ok(receipt)
    }
}

/// Commits a change at the receiver's site, and then confirms the receipts of its contents.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CommitAtSite {
    record: ChangeRecord,
    receipts: Vec<(Receipt, ContentId)>,
    origin_receipts: Vec<Receipt>,
}

impl Request for CommitAtSite {
    type Reply = ();
    const IS_EPOCH_BOUND: bool = true;

    fn get_priority(&self) -> Priority {
        if self.get_work_bytes() < BULK_BYTES_MIN { Priority::Interactive } else { Priority::Bulk }
    }

    fn get_work_bytes(&self) -> u64 {
        self.record.change.get_entries().len() as u64 * ENTRY_WORK_BYTES
    }

    async fn serve(self, node: &Arc<Node>, view: &Arc<View>) -> Outcome<()> {
        let (record, partition) =
            (&self.record, view.layout.get_partition(self.record.change.get_depot()));
        let origin_receipts = &self.origin_receipts;
        // Repeating here is safe: to the origin it is a commit that arrived later.
        let commit = |index| async move {
            node.replica.read().check_epoch(view).map_err(deltastore_model::Error::from)?;
            // A stale generation costs only a repetition inside this site.
            let age_max = if index == 0 { Duration::MAX } else { Duration::ZERO };
            let generations = node.fix_generations(view, partition, age_max).await?;
            node.commit_locally(view, record, origin_receipts, &generations, false).await
        };
        let deadline = Instant::now() + COMMIT_TIMEOUT + compute_allowance(self.get_work_bytes());
        // No failure here is final for the origin, which may succeed in a later round.
        retry_until(deadline, commit)
            .await
            .map_err(|failure| Failure::NoReply(failure.to_string()))?;
        if node.find_invalid_receipts(view, self.receipts).await.is_empty() {
            Ok(())
        } else {
            Err(Failure::Restarted)
        }
    }
}

fn collect_distinct<'a>(receipts: impl Iterator<Item = &'a Receipt>) -> Vec<Receipt> {
    BTreeSet::from_iter(receipts).into_iter().cloned().collect()
}

impl HeldContent {
    fn create_request(
        &self,
        transfer: Option<Transfer>,
        record: Option<ChangeRecord>,
    ) -> Replicate {
        Replicate { name: self.name, source: self.receipt.clone(), transfer, record }
    }
}

impl Node {
    /// Returns the receipts of `site_name` once it has synced the contents and committed the record.
    /// One content travels with the record, in one round trip; several precede it.
    pub(super) async fn deliver_to_site(
        self: Arc<Self>,
        delivery: Delivery,
        site_name: Name,
    ) -> Outcome<Vec<Receipt>> {
        let Delivery { view, record, contents, tracker } = &delivery;
        let site = view.layout.find_site(&site_name).ok_or(Failure::Absent)?;
        if let [held] = &contents[..] {
            return self
                .deliver_content(view, site, held, Some((record, tracker)))
                .await
                .map(|receipt| vec![receipt]);
        }
        let receipts = Box::pin(self.deliver_contents(view, site, contents)).await?;
        let remote_receipts = collect_distinct(receipts.iter().map(|(receipt, _)| receipt));
        let origin_receipts = collect_distinct(contents.iter().flat_map(|held| &held.receipt));
        let request = CommitAtSite { record: record.clone(), receipts, origin_receipts };
        let replicas =
            view.get_replicas(site, view.layout.get_partition(record.change.get_depot()));
        self.try_in_order(replicas, |peer| {
            tracker.track_call(self.call_peer(view, &peer, request.clone()))
        })
        .await?;
        Ok(remote_receipts)
    }

    async fn deliver_contents(
        self: &Arc<Self>,
        view: &Arc<View>,
        site: &Site,
        contents: &[HeldContent],
    ) -> Outcome<Vec<(Receipt, ContentId)>> {
        let window = Semaphore::new(WINDOW_KIB as usize);
        let deliver = |index: usize| {
            let (held, window) = (&contents[index], &window);
            async move {
                let size_kib =
                    (held.name.content.size >> 10).min(u64::from(WINDOW_KIB / 16)) as u32;
                let _permit = window.acquire_many(size_kib).await;
                Ok((self.deliver_content(view, site, held, None).await?, held.name.get_id()))
            }
        };
        stream::iter(0..contents.len())
            .map(deliver)
            .buffer_unordered(WINDOW_LENGTH)
            .try_collect()
            .await
    }

    async fn deliver_content(
        self: &Arc<Self>,
        view: &Arc<View>,
        site: &Site,
        held: &HeldContent,
        commit: Option<(&ChangeRecord, &CommitTracker)>,
    ) -> Outcome<Receipt> {
        let (transfer, _lease) = match &held.transfer {
            Some((transfer, _)) => (Some(transfer.clone()), None),
            None => {
                let transfer = Box::pin(self.export_transfer(view, held)).await;
                let lease = transfer.as_ref().map(|transfer| self.lease_payload(&transfer.payload));
                (transfer, lease)
            }
        };
        let request = held.create_request(transfer, commit.map(|(record, _)| record.clone()));
        let replicate = |peer: Arc<Peer>| {
            let call = self.call_peer(view, &peer, request.clone());
            async move {
                match commit {
                    Some((_, tracker)) => tracker.track_call(call).await,
                    None => call.await,
                }
            }
        };
        self.try_holders(view.get_holders(site, held.name.key), held.name.content.size, replicate)
            .await
    }

    /// Asks the local holder for the delta against the parent. Without it, the receiver negotiates.
    async fn export_transfer(
        self: &Arc<Self>,
        view: &Arc<View>,
        held: &HeldContent,
    ) -> Option<Transfer> {
        let holder = view.find_peer(&held.receipt.as_ref().filter(|_| !held.is_copy)?.node)?;
        let bases = Vec::from_iter(held.name.parent);
        let accepts_snapshot = bases.is_empty() || held.name.content.size < BULK_BYTES_MIN;
        self.export_from(view, &holder, ExportItem { name: held.name, bases, accepts_snapshot })
            .await
            .ok()
    }

    /// Lets the deliveries to slower sites finish after the save is acknowledged.
    pub(super) fn continue_deliveries(
        &self,
        delivery: &Delivery,
        remaining: impl Stream<Item = Outcome<Vec<Receipt>>> + Send + 'static,
    ) {
        let transfers = delivery.contents.iter().filter_map(|held| held.transfer.as_ref());
        let payload_bytes: u64 =
            transfers.map(|(transfer, _)| transfer.payload.get_inline_bytes()).sum();
        let byte_count =
            payload_bytes + DELIVERY_OVERHEAD_BYTES * delivery.contents.len().clamp(1, 1024) as u64;
        if self.deliveries.background_bytes.get_sum() < BACKGROUND_BYTES_MAX {
            let terms = (
                self.deliveries.background_bytes.add_term(byte_count),
                self.deliveries.background_count.add_term(1),
            );
            self.spawn_task(async move {
                remaining.for_each(|_| async {}).await;
                drop(terms);
            });
        }
    }
}
