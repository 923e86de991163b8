//! Delivering a change to one other site.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use deltastore_model::{ChangeRecord, Name, Site};
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;

use super::batches::{compute_weight, plan_deliveries, send_batch};
use super::coordinator::{HeldContent, SaveCoordinator};
use super::participant::{CommitAtSite, Replicate, WINDOW_KIB, collect_distinct};
use crate::content::{BULK_BYTES_MIN, ExportContents, ExportItem, Payload, PayloadLease, Transfer};
use crate::replication::RecordReference;
use crate::rpc::{Failure, Outcome, Peer, Peers, View};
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

/// Returns the local holder that has to export `held`, unless that has a transfer or needs none.
pub(super) fn get_exporter(held: &HeldContent) -> Option<&Name> {
    Some(&held.receipt.as_ref().filter(|_| held.transfer.is_none() && !held.is_copy)?.node)
}

/// Returns the local holder of `held`, if its encoding can travel in a batch.
fn get_batch_source(held: &HeldContent) -> Option<&Name> {
    match &held.transfer {
        Some((Transfer { payload: Payload::Inline(_), .. }, _)) => {
            Some(&held.receipt.as_ref()?.node)
        }
        _ => get_exporter(held),
    }
}

impl CommitAtSite {
    /// Returns the nodes of `site` that should receive this request. It waits for the holder of its largest
    /// content in any case, whereas two of three replicas suffice. Only those have a staged `record`.
    fn list_receivers(&self, view: &View, site: &Site, record: &ChangeRecord) -> Peers {
        let requests = self.stages.iter().flatten().flatten();
        let largest = requests.max_by_key(|request| request.get_inline_bytes());
        let mut peers = match (largest, &self.record) {
            (Some(request), RecordReference::Inline(_)) => view.get_holders(site, request.name.key),
            _ => view.get_replicas(site, view.layout.get_partition(record.change.get_depot())),
        };
        peers.sort_by_cached_key(|peer| view.is_avoided(peer));
        peers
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
            let (mut requests, _leases) = self.create_requests(&delivery, &[held]).await;
            let request = Replicate { record: Some(record.clone()), ..requests.swap_remove(0) };
            let replicate = |peer: Arc<Peer>| {
                tracker.track_call(self.rpc.call_peer(view, &peer, request.clone()))
            };
            let (holders, size) = (view.get_holders(site, held.name.key), held.name.content.size);
            return Ok(vec![self.rpc.try_holders(holders, size, replicate).await?]);
        }
        let request = Box::pin(self.prepare_commit(&delivery, site)).await?;
        let receivers = request.list_receivers(view, site, record);
        let commit =
            |peer: Arc<Peer>| tracker.track_call(self.rpc.call_peer(view, &peer, request.clone()));
        self.rpc.try_in_order(receivers, commit).await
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
        // Returns the requests that wait for the record, and the receipts of the others.
        let deliver = |batch: Vec<usize>, is_base: bool| {
            let (window, reserve_space) = (&window, &reserve_space);
            let batch = Vec::from_iter(batch.into_iter().map(|index| &contents[index]));
            async move {
                let weights = batch.iter().map(|held| compute_weight(held.name.content.size));
                let size_kib = (weights.sum::<u64>() >> 10).min(u64::from(WINDOW_KIB / 16)) as u32;
                let _permit = window.acquire_many(size_kib).await;
                let (requests, _leases) = self.create_requests(delivery, &batch).await;
                let can_wait =
                    |request: &_| (!is_base || are_bases_inline) && reserve_space(request);
                let (waiting, sent): (Vec<_>, Vec<_>) = requests.into_iter().partition(can_wait);
                Outcome::Ok((waiting, send_batch(&self.rpc, (view, site), &sent).await?))
            }
        };
        let mut receipts = BTreeMap::new();
        if contents.len() > WINDOW_LENGTH {
            let copies = contents.iter().filter(|held| held.is_copy).collect();
            receipts = self.acknowledge_copies(view, site, copies).await;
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
            let describe =
                |index: usize| (contents[index].name, get_batch_source(&contents[index]), index);
            let batches = plan_deliveries(site, indexes.into_iter().map(describe));
            let deliveries = stream::iter(batches).map(|batch| deliver(batch, height > 0));
            let mut results = deliveries.buffer_unordered(WINDOW_LENGTH);
            let mut stage = Vec::new();
            while let Some((waiting, receipts)) = results.try_next().await? {
                stage.extend((!waiting.is_empty()).then_some(waiting));
                commit.receipts.extend(receipts);
            }
            commit.stages.extend((!stage.is_empty()).then_some(stage));
        }
        Ok(commit)
    }

    /// Returns the requests that deliver `batch`, one result of `plan_deliveries`, and the leases of the
    /// payloads that were exported for them.
    async fn create_requests(
        self: &Arc<Self>,
        &Delivery { ref view, is_optional, .. }: &Delivery,
        batch: &[&HeldContent],
    ) -> (Vec<Replicate>, Vec<PayloadLease>) {
        let exporter = batch.iter().find_map(|held| get_exporter(held));
        let mut exports = match exporter.and_then(|name| view.find_peer(name)) {
            Some(holder) => Box::pin(self.export_transfers(view, &holder, batch)).await.into_iter(),
            None => Default::default(),
        };
        let mut leases = Vec::new();
        let create_request = |held: &&HeldContent| {
            let exported = exports.next().and_then(Result::ok);
            leases
                .extend(exported.iter().map(|export| self.payloads.lease_payload(&export.payload)));
            let transfer = exported.or_else(|| Some(held.transfer.as_ref()?.0.clone()));
            let (partition, name, source) = (held.partition, held.name, held.receipt.clone());
            Replicate { partition, name, source, transfer, record: None, is_optional }
        };
        (batch.iter().map(create_request).collect(), leases)
    }

    /// Asks `holder` for the deltas against the parents, as far as it answers. Without one, the receiver
    /// negotiates.
    pub(super) async fn export_transfers(
        &self,
        view: &Arc<View>,
        holder: &Arc<Peer>,
        batch: &[&HeldContent],
    ) -> Vec<Outcome<Transfer>> {
        let create_item = |&&HeldContent { name, .. }: &&HeldContent| {
            let accepts_snapshot = name.parent.is_none() || name.content.size < BULK_BYTES_MIN;
            ExportItem::new(name, Vec::from_iter(name.parent), accepts_snapshot)
        };
        let mut transfers = Vec::new();
        while transfers.len() < batch.len() {
            let items = batch[transfers.len()..].iter().map(create_item).collect();
            match self.rpc.call_peer(view, holder, ExportContents { items }).await {
                Ok(reply) if !reply.is_empty() => transfers.extend(reply),
                _ => break,
            }
        }
        transfers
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
