//! Bringing contents to this node: from an offered transfer, or by negotiating a base with a
//! node that has them.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::{EncodeOptions, encode_snapshot};
use deltastore_model::{Name, StorageKey};
use deltastore_runtime::watch;
use deltastore_scheduler::JobContext;
use deltastore_store::{ContentStore, Encoded};
use derive_new::new;
use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;

use super::export::{ExportContents, ExportForSignature, ExportItem, Exporter, SelectHeldKeys};
use super::holder::Holder;
use super::name::{BULK_BYTES_MIN, ContentId, ContentName};
use super::payload::{Payload, Payloads, Transfer};
use super::receiver::{PushReceiver, Pushed};
use crate::disks::ContentDisks;
use crate::executor::{Executor, compute_step_length};
use crate::purged_contents::PurgedContents;
use crate::rpc::{Failure, Health, Outcome, Peer, Peers, Rpc, View};

/// The number of held contents that are offered as bases when the parent is absent.
const OFFERED_BASE_COUNT: usize = 8;
/// The index lookups for one request occupy a worker thread for up to a millisecond.
const REQUEST_ITEM_COUNT: usize = 512;
/// The size from which a signature's extra round trip costs less than a snapshot may.
const SIGNATURE_CONTENT_BYTES_MIN: u64 = 64 << 10;

/// The contents that are being fetched or inserted. A channel closes when its insert ends.
#[derive(Default)]
pub(super) struct InFlightInserts(Arc<Mutex<BTreeMap<ContentId, watch::Sender<()>>>>);

pub(crate) struct InsertGuard(InFlightInserts, ContentId);

impl InFlightInserts {
    /// Returns `None` if `id` is already in flight.
    pub fn try_begin(&self, id: ContentId) -> Option<InsertGuard> {
        let mut inserts = self.0.lock();
        let std::collections::btree_map::Entry::Vacant(entry) = inserts.entry(id) else {
            return None;
        };
        entry.insert(watch::Sender::new(()));
        Some(InsertGuard(Self(self.0.clone()), id))
    }

    pub fn contains(&self, id: ContentId) -> bool {
        self.0.lock().contains_key(&id)
    }

    /// Waits for the insert of `id` that is in progress at the call, not at the first poll.
    pub fn wait_until_ended(&self, id: ContentId) -> impl Future<Output = ()> + use<> {
        let receiver = self.0.lock().get(&id).map(watch::Sender::subscribe);
        async {
            if let Some(mut receiver) = receiver {
                let _ = receiver.changed().await;
            }
        }
    }

    /// Begins the insert of `name`, and returns the end of that of its parent, which a delta may overtake.
    /// Its own children meanwhile wait for it; otherwise each would fetch a snapshot. An insert waits
    /// only for an earlier one, so waits form no cycle.
    async fn begin_insert(&self, name: ContentName) -> (InsertGuard, impl Future + use<>) {
        loop {
            let parent_end = name.parent.map(|parent| self.wait_until_ended((name.key, parent)));
            if let Some(guard) = self.try_begin(name.get_id()) {
                return (guard, OptionFuture::from(parent_end));
            }
            self.wait_until_ended(name.get_id()).await;
        }
    }
}

impl InsertGuard {
    pub fn get_key(&self) -> StorageKey {
        self.1.0
    }
}

impl Drop for InsertGuard {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

/// How a batch of contents is fetched.
#[derive(Clone, Copy)]
pub(crate) struct FetchOptions<'a> {
    /// The node to ask first.
    pub source: Option<&'a Name>,
    /// Whether to go on to every node of every site.
    pub is_exhaustive: bool,
    /// Whether a copy that has arrived meanwhile is enough, although this call has not verified it.
    pub accepts_own_copy: bool,
}

/// Fetches contents, and orders the inserts of parents and children.
#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub(crate) struct Fetcher {
    pub(super) executor: Arc<Executor>,
    pub(super) rpc: Arc<Rpc>,
    pub(super) store: Arc<ContentDisks>,
    pub(super) purged: Arc<PurgedContents>,
    pub(super) holder: Arc<Holder>,
    pub(super) payloads: Arc<Payloads>,
    exporter: Arc<Exporter>,
    pub(super) push_receiver: Arc<PushReceiver>,
    #[new(default)]
    in_flight: InFlightInserts,
    /// Those of `promote_fallback_chain`.
    #[new(default)]
    pub(super) promotions: InFlightInserts,
}

impl Fetcher {
    /// Makes this node hold `name`, verified but not synced: by checking its own copy, from
    /// `transfer`, or from `source` or any other holder.
    pub(crate) async fn obtain_content(
        self: &Arc<Self>,
        name: ContentName,
        source: Option<&Name>,
        transfer: Option<Transfer>,
    ) -> Outcome<()> {
        // The inserts of a chain run in turn, so the timeouts of their pushes must overlap.
        let receive =
            async { self.push_receiver.receive_push(name, &transfer.as_ref()?.payload).await };
        let begin = async {
            let (guard, parent_end) = self.in_flight.begin_insert(name).await;
            let parent_id = name.parent.map(|parent| (name.key, parent));
            if transfer.as_ref().is_none_or(|transfer| transfer.base.is_some()) {
                OptionFuture::from(parent_id.map(|id| self.promote_fallback_chain(id))).await;
            }
            // A repair keeps the inserts of its whole batch in flight.
            if !parent_id.is_some_and(|id| self.holder.has_content(id)) {
                parent_end.await;
            }
            guard
        };
        let (_insert, pushed) = tokio::join!(biased; begin, receive);
        self.holder.run_promotion(name).await;
        if matches!(pushed, Some(Pushed::Inserted)) || self.holder.verify_own_copy(name).await {
            return Ok(());
        }
        let has_base = |transfer: &Transfer| {
            transfer.base.is_none_or(|base| self.holder.has_readable_content((name.key, base)))
        };
        if let Some(transfer) = transfer.filter(has_base) {
            // A sender offers a large snapshot only after it found the parent useless as a base.
            let is_rewrite = transfer.base.is_none() && name.content.size >= BULK_BYTES_MIN;
            let name = ContentName { parent: name.parent.filter(|_| !is_rewrite), ..name };
            let outcome = match pushed {
                Some(Pushed::Received(blob)) => {
                    let encoded = Encoded { base: transfer.base, blob };
                    self.holder.insert_delivered(name, encoded, transfer.confirmation, None).await
                }
                _ => self.insert_transfer(name, transfer).await,
            };
            match outcome {
                Err(failure) if !matches!(failure, Failure::Full(_)) => {
                    tracing::debug!(%failure, "an offered transfer failed");
                }
                outcome => return outcome,
            }
        }
        // The slow owner has the content of a copy or rename, and `source` may be at another site.
        if self.is_acting_for_slow_owner(name.key) {
            self.promote_fallback_chain(name.get_id()).await;
            if self.holder.verify_own_copy(name).await {
                return Ok(());
            }
        }
        let options = FetchOptions { source, is_exhaustive: false, accepts_own_copy: false };
        Box::pin(self.fetch_contents(&[name], options)).await.swap_remove(0)
    }

    async fn insert_transfer(
        self: &Arc<Self>,
        name: ContentName,
        transfer: Transfer,
    ) -> Outcome<()> {
        let blob = self.payloads.pull_payload(transfer.payload).await?;
        let encoded = Encoded { base: transfer.base, blob };
        if !transfer.is_unverified {
            return self.holder.insert_delivered(name, encoded, transfer.confirmation, None).await;
        }
        self.holder.insert_signature_delta(name, encoded).await.map_err(convert_unusable_delta)
    }

    /// Fetches `names`, in which parents precede their children, and returns an outcome for each.
    /// Does not sync.
    pub(crate) async fn fetch_contents(
        self: &Arc<Self>,
        names: &[ContentName],
        options: FetchOptions<'_>,
    ) -> Vec<Outcome<()>> {
        let is_request = JobContext::get_current_class().is_request();
        // Repair would fetch the share of a disk that is about to return.
        if !self.store.is_intact() || (!is_request && self.store.needs_recovery()) {
            return vec![Err(Failure::Restarted); names.len()];
        }
        let view = self.rpc.get_view();
        let mut sources = BTreeMap::<_, Peers>::new();
        // After several nodes were added, the previous owner is no likely holder, so repair asks all.
        let mut local_peers = view.get_site_peers(view.get_site());
        local_peers.retain(|peer| !is_request && !peer.is_self);
        let mut held_keys = BTreeMap::new();
        if options.source.is_none() && !local_peers.is_empty() && !names.is_empty() {
            held_keys = self.find_held_keys(&view, &local_peers, names).await;
        }
        for name in names {
            sources.entry(name.key).or_insert_with(|| {
                let mut peers = view.get_peers(options.source);
                let mut others = view.get_content_sources(name.key, options.is_exhaustive);
                if !is_request {
                    others.retain(|peer| peer.is_remote);
                    let holders = local_peers.iter().filter(|peer| {
                        held_keys.get(&peer.name).is_none_or(|keys| keys.contains(&name.key))
                    });
                    others.splice(..0, holders.cloned());
                }
                peers.extend(others.into_iter().filter(|peer| Some(&peer.name) != options.source));
                peers.retain(|peer| !peer.is_self);
                // Another site that merely has a free link does not precede the local holders.
                let is_deferred =
                    |peer: &Peer| peer.is_remote && options.accepts_own_copy && is_request;
                // A slow owner has already failed to copy its links.
                let is_late = |peer: &Peer| {
                    is_request
                        && !options.accepts_own_copy
                        && !peer.is_remote
                        && view.is_avoided(peer)
                        && self.is_acting_for_slow_owner(name.key)
                };
                peers.sort_by_cached_key(|peer| {
                    (peer.get_health() != Health::Healthy, is_late(peer), is_deferred(peer))
                });
                peers
            });
        }
        let mut outcomes = vec![Err(Failure::Absent); names.len()];
        for rank in 0..sources.values().map(Vec::len).max().unwrap_or(0) {
            let mut groups = BTreeMap::<&Name, (&Arc<Peer>, Vec<usize>)>::new();
            for (index, name) in names.iter().enumerate() {
                let is_settled = matches!(outcomes[index], Ok(()) | Err(Failure::Full(_)));
                let Some(peer) = sources[&name.key].get(rank).filter(|_| !is_settled) else {
                    continue;
                };
                // The local holder may lack it because it has just handed it to this node.
                if peer.is_remote
                    && options.accepts_own_copy
                    && self.holder.has_content(name.get_id())
                {
                    outcomes[index] = Ok(());
                } else {
                    groups.entry(&peer.name).or_insert((peer, Vec::new())).1.push(index);
                }
            }
            let mut fetches = Vec::new();
            for (peer, indexes) in groups.into_values() {
                let (view, group) = (&view, indexes.iter().map(|&index| names[index]).collect());
                fetches.push(async move {
                    let fetch = pin!(self.fetch_from(view, peer, group));
                    match is_request {
                        false => (indexes, peer.run_background_transfer(fetch).await),
                        true => (indexes, fetch.await),
                    }
                });
            }
            for (indexes, group_outcomes) in futures::future::join_all(fetches).await {
                for (index, outcome) in indexes.into_iter().zip(group_outcomes) {
                    outcomes[index] = outcome;
                }
            }
        }
        for (&name, outcome) in names.iter().zip(&mut outcomes) {
            if name.content.size == 0 && matches!(outcome, Err(Failure::Absent)) {
                *outcome = self.insert_empty_content(name).await;
            }
        }
        outcomes
    }

    /// Returns the keys of `names` that each of `peers` has. It omits a peer that does not answer.
    async fn find_held_keys(
        &self,
        view: &Arc<View>,
        peers: &Peers,
        names: &[ContentName],
    ) -> BTreeMap<Name, BTreeSet<StorageKey>> {
        let ids = Vec::from_iter(names.iter().map(ContentName::get_id));
        let mut calls = Vec::new();
        for peer in peers {
            let call = self.rpc.call_unless_silent(view, peer, SelectHeldKeys(ids.clone()));
            calls.push(async { Some((peer.name.clone(), BTreeSet::from_iter(call.await.ok()?))) });
        }
        futures::future::join_all(calls).await.into_iter().flatten().collect()
    }

    /// An empty content needs no source, so its loss at every site leaves nothing pending.
    async fn insert_empty_content(&self, name: ContentName) -> Outcome<()> {
        let mut snapshot = Vec::new();
        encode_snapshot(&Bytes::new(), &EncodeOptions::FAST, &mut snapshot)
            .map_err(|error| Failure::Storage(error.to_string()))?;
        self.holder.insert_encoding(name, None, snapshot.into()).await
    }

    /// Returns the outcomes of a prefix of `names`, which ends where `peer` fails.
    async fn fetch_from(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        names: Vec<ContentName>,
    ) -> Vec<Outcome<()>> {
        let request_transfers = |start: usize, earlier_count: usize| {
            let end = names.len().min(start + REQUEST_ITEM_COUNT);
            let items = self.offer_bases(&names[start - earlier_count..start], &names[start..end]);
            let request = ExportContents { items: items.clone() };
            let (fetcher, call) = (self.clone(), self.rpc.call_peer(view, peer, request));
            async move {
                let transfers = call.await.unwrap_or_default();
                let payloads = transfers.iter().flatten().map(|transfer| &transfer.payload);
                let leases: Vec<_> =
                    payloads.map(|payload| fetcher.payloads.lease_payload(payload)).collect();
                (items, transfers, leases)
            }
        };
        let (mut outcomes, mut next) = (Vec::new(), Some(request_transfers(0, 0).boxed()));
        while let Some(request) = next.take() {
            let (items, transfers, leases) = request.await;
            // The sender prepares the next reply while this one is inserted.
            let end = outcomes.len() + transfers.len().min(items.len());
            if !transfers.is_empty() && end < names.len() {
                let request = request_transfers(end, end - outcomes.len());
                let has_large_payload = transfers
                    .iter()
                    .flatten()
                    .any(|transfer| matches!(transfer.payload, Payload::Published { .. }));
                next = Some(match has_large_payload {
                    true => request.boxed(),
                    false => self.executor.run_parallel(request).boxed(),
                });
            }
            let replies = Vec::from_iter(items.into_iter().zip(transfers));
            let mut remaining = &replies[..];
            while !remaining.is_empty() {
                for outcome in self.insert_replies(view, peer, remaining).await {
                    let (item, _) = remaining.split_off_first().expect("an outcome has a reply");
                    outcomes.push(match outcome {
                        Err(Failure::MissingBase) => {
                            self.fetch_snapshot(view, peer, item.name).await
                        }
                        outcome => outcome,
                    });
                }
            }
            drop(leases);
        }
        outcomes
    }

    /// Returns the outcomes of one or more of the first `replies`. Small contents share a job, because
    /// the switch to another thread costs more than the insert of one.
    async fn insert_replies(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        replies: &[(ExportItem, Outcome<Transfer>)],
    ) -> Vec<Outcome<()>> {
        let length = compute_step_length(replies.iter().map(|(item, _)| item.name.content.size));
        let encodings = replies[..length].iter().map_while(|(item, transfer)| match transfer {
            Ok(Transfer {
                base, payload: Payload::Inline(bytes), is_unverified: false, ..
            }) => Some((item.name, Encoded { base: *base, blob: bytes.clone().into() })),
            _ => None,
        });
        let encodings = Vec::from_iter(encodings);
        if encodings.len() > 1 {
            return self.holder.insert_small_encodings(encodings).await;
        }
        vec![match replies[0].clone() {
            (item, Ok(transfer)) => self.insert_transfer(item.name, transfer).await,
            (item, Err(Failure::MissingBase)) => {
                self.fetch_by_signature(view, peer, item).await.map_err(convert_unusable_delta)
            }
            (_, Err(_)) => Err(Failure::Absent),
        }]
    }

    /// The last resort when an offered base is unusable. It may even depend on the damaged content
    /// that is being repaired, and would then be offered on every attempt.
    async fn fetch_snapshot(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        name: ContentName,
    ) -> Outcome<()> {
        let items = vec![ExportItem::new(name, Vec::new(), true)];
        let mut transfers = self.rpc.call_peer(view, peer, ExportContents { items }).await?;
        let transfer = transfers.pop().ok_or(Failure::Absent)??;
        let _lease = self.payloads.lease_payload(&transfer.payload);
        self.insert_transfer(name, transfer).await
    }

    /// Chooses the bases to offer for each of `names`, counting on `arriving` and the earlier ones.
    fn offer_bases(&self, arriving: &[ContentName], names: &[ContentName]) -> Vec<ExportItem> {
        let mut earlier_ids = BTreeSet::from_iter(arriving.iter().map(ContentName::get_id));
        let mut latest_hashes = BTreeMap::from_iter(arriving.iter().map(ContentName::get_id));
        // Only the insert for a request promotes its base.
        let uses_spares = JobContext::get_current_class().is_request();
        let create_item = |&name: &ContentName| {
            let is_held = |hash: &_| {
                earlier_ids.contains(&(name.key, *hash))
                    || self.holder.has_content((name.key, *hash))
                    || uses_spares && self.store.spares.find_content((name.key, *hash)).is_some()
            };
            let mut bases = Vec::from_iter(name.parent.filter(is_held));
            let is_parent_held = !bases.is_empty();
            bases.extend(
                latest_hashes.insert(name.key, name.content.hash).filter(|_| !is_parent_held),
            );
            let is_large = name.content.size >= SIGNATURE_CONTENT_BYTES_MIN;
            if bases.is_empty() || is_large {
                bases.extend(match uses_spares {
                    true => self.store.list_readable_hashes(name.key, OFFERED_BASE_COUNT),
                    false => self
                        .store
                        .get_set()
                        .list_recent_hashes(name.key, OFFERED_BASE_COUNT)
                        .unwrap_or_default(),
                });
            }
            bases.retain(|&base| base != name.content.hash);
            earlier_ids.insert(name.get_id());
            let accepts_snapshot = bases.is_empty() || !is_large;
            ExportItem::new(name, bases, accepts_snapshot)
        };
        names.iter().map(create_item).collect()
    }

    /// Fetches a content from a node that holds none of the offered bases.
    async fn fetch_by_signature(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        item: ExportItem,
    ) -> Outcome<()> {
        let (name, base) = (item.name, *item.bases.first().ok_or(Failure::MissingBase)?);
        let content = deltastore_model::Content { hash: base, ..name.content };
        let base_name = ContentName { content, ..name };
        let signature =
            self.exporter.publish_signature(base_name, ContentStore::get_node_signature).await?;
        let _signature_lease = self.payloads.lease_payload(&signature);
        let request = ExportForSignature { name, signature };
        let payload = self.rpc.call_peer(view, peer, request).await?;
        let blob = self.payloads.take_payload(payload).await?;
        let delta = Encoded { base: Some(base), blob };
        self.holder.insert_signature_delta(name, delta).await
    }

    /// Reserves the insert of `id` for the caller, unless one is in flight.
    pub fn try_begin_insert(&self, id: ContentId) -> Option<InsertGuard> {
        self.in_flight.try_begin(id)
    }

    pub async fn wait_for_insert(&self, id: ContentId) {
        self.in_flight.wait_until_ended(id).await;
    }

    pub fn is_in_flight(&self, id: ContentId) -> bool {
        self.in_flight.contains(id)
    }
}

/// A delta that cannot be encoded or inserted would fail again, so the caller asks for a snapshot.
fn convert_unusable_delta(failure: Failure) -> Failure {
    match failure {
        Failure::Storage(_) | Failure::Refused(_) => Failure::MissingBase,
        failure => failure,
    }
}
