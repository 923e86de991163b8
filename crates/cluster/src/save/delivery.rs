//! Delivering a change to one other site.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use deltastore_model::{ChangeRecord, Name, Site};
use futures::future::Either;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;

use super::coordinator::{HeldContent, SaveCoordinator};
use super::participant::{CommitAtSite, Replicate, WINDOW_KIB, collect_distinct};
use crate::content::{BULK_BYTES_MIN, ExportItem, Payload, PayloadLease, Transfer};
use crate::rpc::{Failure, Outcome, Peer, View};
use crate::terms::Receipt;

/// The memory that deliveries may hold after their saves were acknowledged. Beyond it they are
/// left to anti-entropy.
const BACKGROUND_BYTES_MAX: u64 = 64 << 20;
/// What one delivery is charged besides its payload.
const DELIVERY_OVERHEAD_BYTES: u64 = 8 << 10;
/// The contents of one change that are in flight to one site.
const WINDOW_LENGTH: usize = 2048;

/// Each stage that precedes the record takes a round trip. Beyond them, a delta may arrive before its base, and
/// its receiver asks for another form.
const STAGE_COUNT_MAX: usize = 16;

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
    /// See `Replicate`.
    pub is_optional: bool,
}

/// Returns the indexes of `contents` by height: the length of the longest sequence of deltas that the
/// change builds on one. Delivered from the highest, each delta finds its base.
fn plan_stages(contents: &[HeldContent]) -> Vec<Vec<usize>> {
    let indexes: BTreeMap<_, _> = contents.iter().map(|held| held.name.get_id()).zip(0..).collect();
    let find_base = |&index: &usize| {
        let name = contents[index].name;
        indexes.get(&(name.key, name.parent?)).copied().filter(|&base| base != index)
    };
    let mut heights = vec![0; contents.len()];
    for index in 0..contents.len() {
        let bases = std::iter::successors(find_base(&index), find_base);
        for (base, height) in bases.zip(1..=STAGE_COUNT_MAX - 1) {
            heights[base] = height.max(heights[base]);
        }
    }
    let mut stages = vec![Vec::new(); STAGE_COUNT_MAX];
    heights.into_iter().enumerate().for_each(|(index, height)| stages[height].push(index));
    stages
}

/// Returns about the most bytes that `held` adds to the message of its record.
fn get_inline_bytes_bound(held: &HeldContent) -> u64 {
    match &held.transfer {
        Some((transfer, _)) => transfer.payload.get_inline_bytes(),
        None if held.is_copy => 0,
        None => held.name.content.size,
    }
}

impl SaveCoordinator {
    /// Returns the receipts of `site_name` once it has synced the contents and committed the record.
    /// That takes one round trip, unless some contents must precede the record.
    pub(super) async fn deliver_to_site(
        self: Arc<Self>,
        delivery: Delivery,
        site_name: Name,
    ) -> Outcome<Vec<Receipt>> {
        let Delivery { view, record, contents, tracker, .. } = &delivery;
        let site = view.layout.find_site(&site_name).ok_or(Failure::Absent)?;
        if let [held] = &contents[..] {
            let (request, _lease) =
                self.create_request(&delivery, held, Some(record.clone())).await;
            let replicate = |peer: Arc<Peer>| {
                tracker.track_call(self.rpc.call_peer(view, &peer, request.clone()))
            };
            let (holders, size) = (view.get_holders(site, held.name.key), held.name.content.size);
            return Ok(vec![self.rpc.try_holders(holders, size, replicate).await?]);
        }
        let request = Box::pin(self.prepare_commit(&delivery, site)).await?;
        let replicas =
            view.get_replicas(site, view.layout.get_partition(record.change.get_depot()));
        let commit =
            |peer: Arc<Peer>| tracker.track_call(self.rpc.call_peer(view, &peer, request.clone()));
        self.rpc.try_in_order(replicas, commit).await
    }

    /// Returns the commit with the contents that fit into its message, after delivering the others.
    async fn prepare_commit(
        self: &Arc<Self>,
        delivery @ Delivery { view, record, contents, .. }: &Delivery,
        site: &Site,
    ) -> Outcome<CommitAtSite> {
        let (window, inline_bytes) = (Semaphore::new(WINDOW_KIB as usize), AtomicU64::new(0));
        let reserve_space = |request: &Replicate| {
            let add_request = |sum: u64| {
                Some(sum + request.get_inline_bytes())
                    .filter(|&sum| sum <= self.inline_bytes_max as u64)
            };
            // A pull takes round trips of its own, and its lease ends in `deliver`.
            let needs_pull = request.transfer.as_ref().is_some_and(|transfer| {
                matches!(&transfer.payload, Payload::Published { receivers, .. } if receivers.is_empty())
            });
            contents.len() <= WINDOW_LENGTH
                && !needs_pull
                && inline_bytes
                    .fetch_update(Ordering::SeqCst, Ordering::SeqCst, add_request)
                    .is_ok()
        };
        // A base may wait for the record only if all of its dependants do.
        let inline_bytes_bound: u64 = contents.iter().map(get_inline_bytes_bound).sum();
        let are_bases_inline = inline_bytes_bound <= self.inline_bytes_max as u64;
        let deliver = |index: usize, is_base: bool| {
            let (held, window, reserve_space) = (&contents[index], &window, &reserve_space);
            async move {
                let size_kib =
                    (held.name.content.size >> 10).min(u64::from(WINDOW_KIB / 16)) as u32;
                let _permit = window.acquire_many(size_kib).await;
                let (request, _lease) = self.create_request(delivery, held, None).await;
                if (!is_base || are_bases_inline) && reserve_space(&request) {
                    return Outcome::Ok(Either::Left(request));
                }
                let receipt = request.send_to_site(&self.rpc, view, site).await?;
                Ok(Either::Right((receipt, held.name.get_id())))
            }
        };
        let mut receipts = BTreeMap::new();
        if contents.len() > WINDOW_LENGTH {
            receipts = self.acknowledge_copies(view, site, contents.iter().collect()).await;
        }
        let mut stages = plan_stages(contents);
        for indexes in &mut stages {
            indexes.retain(|&index| !receipts.contains_key(&contents[index].name.get_id()));
        }
        let mut commit = CommitAtSite {
            record: self.replicator.refer_to_record(view, record),
            stages: Vec::new(),
            receipts: receipts.into_iter().map(|(id, receipt)| (receipt, id)).collect(),
            origin_receipts: collect_distinct(contents.iter().flat_map(|held| &held.receipt)),
        };
        for (height, indexes) in stages.into_iter().enumerate().rev() {
            let deliveries = stream::iter(indexes).map(|index| deliver(index, height > 0));
            let mut results = deliveries.buffer_unordered(WINDOW_LENGTH);
            let mut stage = Vec::new();
            while let Some(result) = results.try_next().await? {
                match result {
                    Either::Left(request) => stage.push(request),
                    Either::Right(receipt) => commit.receipts.push(receipt),
                }
            }
            commit.stages.extend((!stage.is_empty()).then_some(stage));
        }
        Ok(commit)
    }

    /// Returns the request that delivers `held`, and the lease of a payload that was exported for it.
    async fn create_request(
        self: &Arc<Self>,
        &Delivery { ref view, is_optional, .. }: &Delivery,
        held: &HeldContent,
        record: Option<ChangeRecord>,
    ) -> (Replicate, Option<PayloadLease>) {
        let (transfer, lease) = match &held.transfer {
            Some((transfer, _)) => (Some(transfer.clone()), None),
            None => {
                let transfer = Box::pin(self.export_transfer(view, held)).await;
                let lease = transfer
                    .as_ref()
                    .map(|transfer| self.payloads.lease_payload(&transfer.payload));
                (transfer, lease)
            }
        };
        let HeldContent { partition, name, .. } = *held;
        (
            Replicate {
                partition,
                name,
                source: held.receipt.clone(),
                transfer,
                record,
                is_optional,
            },
            lease,
        )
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
        self.exporter
            .export_from(view, &holder, ExportItem::new(held.name, bases, accepts_snapshot))
            .await
            .ok()
    }

    /// Lets the deliveries to slower sites finish after the save is acknowledged.
    pub(super) fn continue_deliveries(
        &self,
        delivery: &Delivery,
        remaining: impl Stream + Send + 'static,
    ) {
        let transfers = delivery.contents.iter().filter_map(|held| held.transfer.as_ref());
        let payload_bytes: u64 =
            transfers.map(|(transfer, _)| transfer.payload.get_inline_bytes()).sum();
        let byte_count =
            payload_bytes + DELIVERY_OVERHEAD_BYTES * delivery.contents.len().clamp(1, 1024) as u64;
        if self.background_bytes.get_sum() < BACKGROUND_BYTES_MAX {
            let guards =
                (self.background_bytes.add_value(byte_count), self.background_count.add_value(1));
            self.executor.spawn_task(async move {
                remaining.for_each(|_| async {}).await;
                drop(guards);
            });
        }
    }
}
