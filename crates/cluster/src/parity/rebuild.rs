//! Repairs the missing contents of this node from the parity of its site.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use deltastore_model::Name;
use deltastore_store::parity::Piece;
use deltastore_store::{Blob, BlobWriter, Encoded, EncodingInfo, StoreError};
use derive_new::new;
use futures::future::join_all;

use super::assignment::rank_parity_nodes;
use super::decoder::{DecodePieces, FindEncodings, MarkUndecodable};
use super::source::find_source;
use crate::content::{ContentId, ContentName, Holder};
use crate::disks::ContentDisks;
use crate::executor::{Executor, compute_step_length};
use crate::rpc::{Failure, Outcome, Rpc, View};

/// The nodes that are asked in turn at a first attempt. One added node leaves a slot's stripes at these.
const LIKELY_NODE_COUNT: usize = 3;
/// The pieces that are decoded together, each counted as at least `PIECE_COST_BYTES_MIN`.
const GROUP_BYTES: u64 = 4 << 20;
const PIECE_COST_BYTES_MIN: u64 = 8 << 10;
/// The groups that are decoded ahead of the inserts.
const GROUP_WINDOW: usize = 3;

/// A piece, and the node that has its stripe.
type Location = (Name, Piece);

/// The first pieces of the covered encodings of each content.
type Candidates = BTreeMap<ContentId, Vec<Location>>;

fn get_base_id(encoding: &EncodingInfo) -> Option<ContentId> {
    encoding.base.map(|base| (encoding.key, base))
}

#[derive(new)]
pub(crate) struct ParityRebuild {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    holder: Arc<Holder>,
    #[new(default)]
    decoded_bytes: AtomicU64,
}

/// One call of `rebuild_contents`.
struct Attempt<'a> {
    rebuild: &'a ParityRebuild,
    view: &'a Arc<View>,
    is_exhaustive: bool,
    rebuilt_ids: BTreeSet<ContentId>,
    /// Whether a failure may not recur, such as that of a call.
    has_transient_failure: bool,
}

impl ParityRebuild {
    /// Returns the bytes of the encodings that this node has taken from parity since its start.
    pub fn get_decoded_bytes(&self) -> u64 {
        self.decoded_bytes.load(Ordering::Relaxed)
    }

    /// Inserts those of `names` that the site's parity can decode, with the bases that they need, and
    /// returns them. Each insert checks the content's hash. Does not sync.
    ///
    /// Unless `is_exhaustive`, it leaves out the contents that another node of the site probably has.
    pub async fn rebuild_contents(
        &self,
        names: &[ContentName],
        is_exhaustive: bool,
    ) -> BTreeSet<ContentId> {
        let (view, rebuilt_ids) = (&self.rpc.get_view(), BTreeSet::new());
        if view.get_site().nodes.len() == 1 || self.store.needs_recovery() {
            return rebuilt_ids;
        }
        let mut attempt = Attempt {
            rebuild: self,
            view,
            is_exhaustive,
            rebuilt_ids,
            has_transient_failure: false,
        };
        let ids = Vec::from_iter(names.iter().map(ContentName::get_id));
        let candidates = attempt.find_chains(&ids).await;
        // A content that was encoded again or handed off has several encodings for a while.
        for index in 0..candidates.values().map(Vec::len).max().unwrap_or(0) {
            let order = attempt.order_encodings(&ids, &candidates, index);
            attempt.insert_encodings(order).await;
        }
        if is_exhaustive && !attempt.has_transient_failure {
            attempt.report_failures(candidates).await;
        }
        attempt.rebuilt_ids
    }
}

impl Attempt<'_> {
    fn is_held(&self, id: ContentId) -> bool {
        self.rebuilt_ids.contains(&id) || self.rebuild.holder.has_content(id)
    }

    /// Finds the encodings of `ids`, and of the bases that those need and this node lacks.
    async fn find_chains(&mut self, ids: &[ContentId]) -> Candidates {
        let (mut candidates, mut ids) =
            (Candidates::new(), BTreeSet::from_iter(ids.iter().copied()));
        let mut asked_ids = ids.clone();
        while !ids.is_empty() {
            let mut found = self.find_encodings(ids).await;
            let bases =
                found.values().flatten().filter_map(|(_, piece)| get_base_id(&piece.encoding));
            ids = bases.filter(|&id| asked_ids.insert(id) && !self.is_held(id)).collect();
            candidates.append(&mut found);
        }
        candidates
    }

    async fn find_encodings(&mut self, mut ids: BTreeSet<ContentId>) -> Candidates {
        let (view, rpc, mut found) = (self.view, &self.rebuild.rpc, Candidates::new());
        let slots = BTreeSet::from_iter(ids.iter().map(|id| id.0.get_slot())).into_iter();
        let ranks = BTreeMap::from_iter(
            slots.map(|slot| (slot, rank_parity_nodes(view.get_site(), &view.name, slot))),
        );
        let is_exhaustive = self.is_exhaustive;
        // An ordinary fetch from the node that has the content reads an eighth as much.
        let is_useful = |piece: &Piece| {
            is_exhaustive
                || find_source(view, &piece.node)
                    .is_none_or(|peer| peer.is_self || peer.is_silent())
        };
        for round in 0..if is_exhaustive { 1 } else { LIKELY_NODE_COUNT } {
            let mut lists = BTreeMap::<&Name, Vec<_>>::new();
            for &id in &ids {
                let nodes = ranks[&id.0.get_slot()].iter().skip(round);
                let nodes = nodes.take(if is_exhaustive { usize::MAX } else { 1 });
                nodes.for_each(|node| lists.entry(node).or_default().push(id));
            }
            let mut calls = Vec::new();
            for (node, ids) in lists {
                let Some(peer) = view.find_peer(node) else { continue };
                calls.push(
                    async move { (node, rpc.call_peer(view, &peer, FindEncodings(ids)).await) },
                );
            }
            for (node, reply) in join_all(calls).await {
                self.has_transient_failure |= reply.is_err();
                for piece in reply.unwrap_or_default() {
                    ids.remove(&piece.encoding.get_id());
                    if is_useful(&piece) {
                        found
                            .entry(piece.encoding.get_id())
                            .or_default()
                            .push((node.clone(), piece));
                    }
                }
            }
        }
        found
    }

    /// Returns the encodings to insert, each after its base. Of a content's candidates, it takes the
    /// one at `index`, in a cycle.
    fn order_encodings(
        &self,
        ids: &[ContentId],
        candidates: &Candidates,
        index: usize,
    ) -> Vec<Location> {
        let (mut order, mut ordered_ids) = (Vec::new(), BTreeSet::new());
        for &id in ids {
            let (mut chain, mut next) = (Vec::<&Location>::new(), Some(id));
            while let Some(id) = next.filter(|&id| !ordered_ids.contains(&id) && !self.is_held(id))
            {
                let is_cycle = chain.iter().any(|(_, piece)| piece.encoding.get_id() == id);
                let Some(list) = candidates.get(&id).filter(|_| !is_cycle) else {
                    chain.clear();
                    break;
                };
                chain.push(&list[index % list.len()]);
                next = get_base_id(&list[index % list.len()].1.encoding);
            }
            ordered_ids.extend(chain.iter().map(|(_, piece)| piece.encoding.get_id()));
            order.extend(chain.into_iter().rev().cloned());
        }
        order
    }

    /// Starts to decode `group`, with one request for each parity node.
    fn start_decoding(
        &self,
        group: Vec<Location>,
    ) -> impl Future<Output = Vec<(Piece, Outcome<Option<Bytes>>)>> + use<> {
        let mut calls = Vec::new();
        for node in BTreeSet::from_iter(group.iter().map(|(node, _)| node)) {
            let Some(peer) = self.view.find_peer(node) else { continue };
            let selected = group.iter().enumerate().filter(|(_, location)| location.0 == *node);
            let (indexes, pieces): (Vec<_>, _) =
                selected.map(|(index, (_, piece))| (index, piece.clone())).unzip();
            let call = self.rebuild.rpc.call_peer(self.view, &peer, DecodePieces(pieces));
            calls.push(async move { (indexes, call.await) });
        }
        self.rebuild.executor.run_parallel(async move {
            let mut results = Vec::from_iter(group.into_iter().map(|(_, piece)| (piece, Ok(None))));
            for (indexes, reply) in join_all(calls).await {
                let reply = reply.unwrap_or_else(|failure| vec![Err(failure); indexes.len()]);
                indexes
                    .into_iter()
                    .zip(reply)
                    .for_each(|(index, outcome)| results[index].1 = outcome);
            }
            results
        })
    }

    async fn insert_encodings(&mut self, order: Vec<Location>) {
        let mut pieces = order.into_iter().flat_map(|(node, first)| {
            let indexes = 0..first.encoding.count_pieces();
            indexes.map(move |index| (node.clone(), Piece { index, ..first.clone() }))
        });
        let (mut window, mut writer) = (VecDeque::new(), None);
        loop {
            while window.len() < GROUP_WINDOW {
                let (mut group, mut cost_bytes) = (Vec::new(), 0);
                while cost_bytes < GROUP_BYTES
                    && let Some(location) = pieces.next()
                {
                    cost_bytes += location.1.get_length().max(PIECE_COST_BYTES_MIN);
                    group.push(location);
                }
                if group.is_empty() {
                    break;
                }
                window.push_back(self.start_decoding(group));
            }
            let Some(decoding) = window.pop_front() else { return };
            let mut encodings = Vec::new();
            for (piece, outcome) in decoding.await {
                match self.assemble_encoding(&piece, outcome, &mut writer).await {
                    Ok(blob) => encodings.extend(blob.map(|blob| (piece.encoding, blob))),
                    Err(failure) => self.record_failure(&failure),
                }
            }
            self.insert_decoded(&encodings).await;
        }
    }

    /// Returns the encoding after its last piece. `writer` has the earlier ones, unless one has failed.
    async fn assemble_encoding(
        &self,
        piece: &Piece,
        decoded: Outcome<Option<Bytes>>,
        writer: &mut Option<BlobWriter>,
    ) -> Outcome<Option<Blob>> {
        let (ParityRebuild { executor, store, .. }, previous) = (self.rebuild, writer.take());
        let (bytes, piece_count) =
            (decoded?.ok_or(Failure::Absent)?, piece.encoding.count_pieces());
        if piece_count == 1 {
            return Ok(Some(bytes.into()));
        }
        let mut next = match piece.index {
            0 => store.create_blob_writer(piece.encoding.stored_bytes),
            _ => previous.ok_or(Failure::Absent)?,
        };
        let is_last = piece.index + 1 == piece_count;
        let append = move || match next.write_all(&bytes)? {
            () if is_last => Ok((None, Some(next.finish()?))),
            () => Ok::<_, StoreError>((Some(next), None)),
        };
        let blob;
        (*writer, blob) = store.check_result(executor.run_blocking(append).await)?;
        Ok(blob)
    }

    fn record_failure(&mut self, failure: &Failure) {
        tracing::debug!(%failure, "a content was not rebuilt from parity");
        self.has_transient_failure |= !matches!(failure, Failure::Absent | Failure::MissingBase);
    }

    async fn insert_decoded(&mut self, mut encodings: &[(EncodingInfo, Blob)]) {
        let ParityRebuild { holder, decoded_bytes, .. } = self.rebuild;
        while !encodings.is_empty() {
            let length =
                compute_step_length(encodings.iter().map(|(encoding, _)| encoding.content.size));
            let convert = |&(EncodingInfo { key, content, base, .. }, ref blob): &(_, Blob)| {
                (ContentName { key, content, parent: None }, Encoded { base, blob: blob.clone() })
            };
            let step = encodings[..length].iter().map(convert).collect();
            for outcome in holder.insert_small_encodings(step).await {
                let (encoding, _) =
                    encodings.split_off_first().expect("an outcome has an encoding");
                match outcome {
                    Ok(()) => {
                        decoded_bytes.fetch_add(encoding.stored_bytes, Ordering::Relaxed);
                        self.rebuilt_ids.insert(encoding.get_id());
                    }
                    Err(failure) => self.record_failure(&failure),
                }
            }
        }
    }

    async fn report_failures(&self, candidates: Candidates) {
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for (id, locations) in candidates.into_iter().filter(|(id, _)| !self.is_held(*id)) {
            locations.into_iter().for_each(|(node, _)| lists.entry(node).or_default().push(id));
        }
        for (node, ids) in lists {
            if let Some(peer) = self.view.find_peer(&node) {
                // The next attempt reports again.
                let _ = self.rebuild.rpc.call_peer(self.view, &peer, MarkUndecodable(ids)).await;
            }
        }
    }
}
