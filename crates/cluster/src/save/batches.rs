//! The small contents of one change are stored and delivered in batches, which share a task, a message
//! and a sync. Each content that a batch leaves out takes the way of a single one, with its failover and
//! its errors. See `journal/decisions/small-file-batches.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_model::{Content, ContentHash, Name, Partition, Site, StorageKey};
use deltastore_store::{ContentInput, ContentStore, Encoded, InsertRequest};
use futures::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};

use super::participant::{Replicate, SaveParticipant, WINDOW_KIB};
use crate::content::{BULK_BYTES_MIN, ContentId, ContentName, Payload, Transfer};
use crate::executor::{SaveStep, compute_step_length};
use crate::rpc::{Outcome, Request, Rpc, View};
use crate::terms::Receipt;

/// A batch to another site ends at this sum of `compute_weight`.
const BATCH_BYTES: u64 = 2 << 20;
/// What a tiny content costs besides its bytes.
const CONTENT_WEIGHT_MIN: u64 = 8 << 10;
/// The contents of a failed batch that are sent singly at a time.
const SINGLE_CONCURRENCY: usize = 32;

/// Returns what a content of `size` counts in a batch, and in the window of a delivery.
pub(super) fn compute_weight(size: u64) -> u64 {
    size.max(CONTENT_WEIGHT_MIN)
}

/// Groups `items`, each with its weight, by their keys, in their order. One without a key stays alone.
pub(super) fn plan_batches<K: Ord, T>(
    items: impl IntoIterator<Item = (Option<K>, u64, T)>,
    weight_max: u64,
) -> Vec<Vec<T>> {
    let (mut batches, mut open_batches) = (Vec::<Vec<T>>::new(), BTreeMap::new());
    for (key, weight, item) in items {
        match key.as_ref().and_then(|key| open_batches.get_mut(key)) {
            Some((index, sum)) if *sum + weight <= weight_max => {
                *sum += weight;
                Vec::push(&mut batches[*index], item);
            }
            _ => {
                open_batches.extend(key.map(|key| (key, (batches.len(), weight))));
                batches.push(vec![item]);
            }
        }
    }
    batches
}

/// Groups the small contents among `items` that have the same source, and the same owner at `site`.
pub(super) fn plan_deliveries<'a, T>(
    site: &Site,
    items: impl Iterator<Item = (ContentName, Option<&'a Name>, T)>,
) -> Vec<Vec<T>> {
    let items = items.map(|(ContentName { key, content, .. }, source, item)| {
        let source = source.filter(|_| content.size < BULK_BYTES_MIN);
        let nodes = source.map(|source| (source, &site.get_owner(key).name));
        (nodes, compute_weight(content.size), item)
    });
    plan_batches(items, BATCH_BYTES)
}

/// A whole content that is too small for a push, on a parent that is too small for a preload.
#[derive(Serialize, Deserialize)]
pub(super) struct SmallUpload {
    pub key: StorageKey,
    pub parent: Option<Content>,
    pub expected_hash: Option<ContentHash>,
    pub bytes: Bytes,
}

impl SmallUpload {
    pub fn get_job_bytes(&self) -> u64 {
        (self.bytes.len() as u64).max(self.parent.map_or(0, |parent| parent.size))
    }
}

/// Stores users' uploads at a local holder, in one job.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoreBatch {
    partition: Partition,
    uploads: Vec<SmallUpload>,
}

impl Request for StoreBatch {
    type Handler = SaveParticipant;
    /// A receipt, and the contents that it covers.
    type Reply = (Receipt, Vec<Option<ContentName>>);

    fn get_work_bytes(&self) -> u64 {
        self.uploads.iter().map(SmallUpload::get_job_bytes).sum()
    }

    async fn serve(
        self,
        participant: &Arc<SaveParticipant>,
        view: &Arc<View>,
    ) -> Outcome<Self::Reply> {
        participant.check_site_contact(view, self.partition, false).await?;
        let (start, size) = (participant.holder.begin_acknowledgement()?, self.get_work_bytes());
        participant.executor.admit_step(SaveStep::Insert, size)?;
        let insert_all = move |participant: &SaveParticipant| {
            let insert = |SmallUpload { key, parent, expected_hash, bytes }| {
                let (parent, input) = (parent.map(|c| c.hash), ContentInput::Raw(bytes.into()));
                let request = InsertRequest { key, parent, expected_hash, input };
                let inserted = participant.store.insert_content(request, ContentStore::insert);
                Some(ContentName { key, content: inserted.ok()?.content, parent })
            };
            Vec::from_iter(self.uploads.into_iter().map(insert))
        };
        let names = participant.executor.run_queued_job(participant, size, insert_all).await;
        let keys = Vec::from_iter(names.iter().flatten().map(|name| name.key));
        Ok((participant.holder.acknowledge_contents(start, keys).await?, names))
    }
}

/// Stores `uploads`, which have one local owner, and returns those that it has acknowledged.
pub(super) async fn store_batch(
    rpc: &Arc<Rpc>,
    partition: Partition,
    uploads: Vec<SmallUpload>,
) -> Vec<Option<(ContentName, Receipt)>> {
    let (view, upload_count) = (&rpc.get_view(), uploads.len());
    let owner = view.get_peer(view.get_site().get_owner(uploads[0].key));
    if view.is_avoided(&owner) {
        return vec![None; upload_count];
    }
    match rpc.call_holder(view, &owner, 0, StoreBatch { partition, uploads }).await {
        Ok((receipt, names)) if names.len() == upload_count => {
            names.into_iter().map(|name| Some((name?, receipt.clone()))).collect()
        }
        _ => vec![None; upload_count],
    }
}

/// Makes a holder verify and sync encodings, each with its base.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReplicateBatch {
    partition: Partition,
    encodings: Vec<(ContentName, Option<ContentHash>, Bytes)>,
}

impl Request for ReplicateBatch {
    type Handler = SaveParticipant;
    /// A receipt, and the indexes of the contents that it does not cover.
    type Reply = (Receipt, Vec<usize>);
    const IS_EPOCH_BOUND: bool = true;

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        u64::from(WINDOW_KIB) << 10
    }

    async fn serve(
        self,
        participant: &Arc<SaveParticipant>,
        view: &Arc<View>,
    ) -> Outcome<Self::Reply> {
        let _incoming = participant.admit_delivery()?;
        participant.check_site_contact(view, self.partition, false).await?;
        let (holder, fetcher) = (&participant.holder, &participant.fetcher);
        let start = holder.begin_acknowledgement()?;
        let (mut omitted_indexes, mut keys) = (Vec::new(), Vec::new());
        let mut encodings = Vec::from_iter(self.encodings.into_iter().enumerate());
        while !encodings.is_empty() {
            let sizes = encodings.iter().map(|(_, (name, ..))| name.content.size);
            let length = compute_step_length(sizes);
            let (mut step, mut inserts) = (Vec::new(), Vec::new());
            for (index, (name, base, bytes)) in encodings.drain(..length) {
                let has_base = base.is_none_or(|base| holder.has_content((name.key, base)));
                match fetcher.try_begin_insert(name.get_id()).filter(|_| has_base) {
                    Some(guard) => {
                        inserts.push((index, guard));
                        step.push((name, Encoded { base, blob: bytes.into() }));
                    }
                    None => omitted_indexes.push(index),
                }
            }
            let mut outcomes = holder.insert_small_encodings(step).await.into_iter();
            for (index, guard) in inserts {
                match outcomes.next() {
                    Some(Ok(())) => keys.push(guard.get_key()),
                    _ => omitted_indexes.push(index),
                }
            }
            tokio::task::yield_now().await;
        }
        Ok((holder.acknowledge_contents(start, keys).await?, omitted_indexes))
    }
}

impl Replicate {
    fn get_inline_encoding(&self) -> Option<(ContentName, Option<ContentHash>, Bytes)> {
        let Transfer { base, payload: Payload::Inline(bytes), is_unverified: false, .. } =
            self.transfer.as_ref()?
        else {
            return None;
        };
        Some((self.name, *base, bytes.clone()))
    }
}

/// Returns `None` for a single request, and if the batch fails or its holder is silent or avoided.
async fn try_batch(
    rpc: &Arc<Rpc>,
    (view, site): (&Arc<View>, &Site),
    requests: &[Replicate],
) -> Option<(Receipt, Vec<usize>)> {
    let [first, _, ..] = requests else { return None };
    let encodings = requests.iter().map(Replicate::get_inline_encoding).collect::<Option<_>>()?;
    let owner = view.get_peer(site.get_owner(first.name.key));
    if view.is_avoided(&owner) {
        return None;
    }
    let size = requests.iter().map(|request| request.name.content.size).sum();
    let batch = ReplicateBatch { partition: first.partition, encodings };
    rpc.call_holder(view, &owner, size, batch).await.ok()
}

/// Sends one result of `plan_deliveries` to `site`, and returns the receipt of each content. One failure
/// does not cancel the others, whose bytes would cross the WAN again.
pub(super) async fn send_batch(
    rpc: &Arc<Rpc>,
    (view, site): (&Arc<View>, &Site),
    requests: &[Replicate],
) -> Outcome<Vec<(Receipt, ContentId)>> {
    let (batch, mut receipts) = (try_batch(rpc, (view, site), requests).await, Vec::new());
    let mut sends = Vec::new();
    for (index, request) in requests.iter().enumerate() {
        let id = request.name.get_id();
        match &batch {
            Some((receipt, omitted)) if !omitted.contains(&index) => {
                receipts.push((receipt.clone(), id))
            }
            _ => sends.push(async move { Ok((request.send_to_site(rpc, view, site).await?, id)) }),
        }
    }
    let outcomes: Vec<_> = stream::iter(sends).buffer_unordered(SINGLE_CONCURRENCY).collect().await;
    receipts.into_iter().map(Ok).chain(outcomes).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_have_one_key_and_stay_within_the_weight() {
        let keys = [Some('a'), Some('b'), None, Some('a'), None, Some('a'), Some('b'), Some('a')];
        let items = keys.into_iter().zip([2, 9, 1, 2, 1, 2, 1, 1]).zip(0..);
        let batches = plan_batches(items.map(|((key, weight), item)| (key, weight, item)), 4);
        assert_eq!(batches, [&[0, 3][..], &[1], &[2], &[4], &[5, 7], &[6]]);
    }
}
