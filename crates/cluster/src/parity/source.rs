//! What a node tells the parity nodes about its own encodings.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_model::{Content, ContentHash, Name, NodeState};
use deltastore_store::parity::Piece;
use deltastore_store::{ContentStore, EncodingInfo, SlotSummary};
use derive_new::new;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::assignment::is_assigned;
use super::stores::ParityStores;
use crate::audit::Audit;
use crate::content::{ContentId, Holder};
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::repair::{Follower, MissingContents};
use crate::rpc::{Failure, Outcome, Peer, Request, Rpc, View};

/// The contents of one page of `ListEncodings`.
pub(super) const PAGE_LENGTH: usize = 1024;
/// `DescribeEncodings` ends after this many stored bytes.
pub(super) const DESCRIBED_BYTES_MAX: u64 = 32 << 20;

/// A position in the journals of a node's disks.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChangeCursor {
    incarnation: u64,
    sequences: Vec<u64>,
    /// The repair of one content may restore others without a record, and so outside the journal.
    has_damage: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodingChanges {
    pub(super) cursor: ChangeCursor,
    pub(super) ids: BTreeSet<ContentId>,
    /// Those of all assigned slots, if `ids` may be incomplete.
    pub(super) summaries: Option<Vec<(u16, SlotSummary)>>,
    /// Whether the journals lack changes since the cursor of the request.
    pub(super) has_gap: bool,
    /// That of the source's own work as a parity node; see `covered_time`.
    pub(super) reconciled_age: Option<Duration>,
}

/// Returns what has changed in the slots that are assigned to `parity_node`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListEncodingChanges {
    pub(super) parity_node: Name,
    pub(super) after: Option<ChangeCursor>,
    pub(super) needs_summaries: bool,
}

impl Request for ListEncodingChanges {
    type Handler = ParitySource;
    type Reply = EncodingChanges;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, source: &Arc<ParitySource>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let view = view.clone();
        source.executor.run_job(source, false, move |source| source.list_changes(&view, self)).await
    }
}

/// The first `PAGE_LENGTH` contents from a start to the end of its slot, with their stored bytes.
pub(super) type Page = Vec<(ContentId, u64)>;

/// Returns the results of `list_page` for one or more of the first `starts`, until those have
/// `PAGE_LENGTH` contents by `count_contents`.
pub(super) fn list_pages<T>(
    starts: &[ContentId],
    list_page: impl Fn(ContentId) -> Outcome<T>,
    count_contents: impl Fn(&T) -> usize,
) -> Outcome<Vec<T>> {
    let (mut pages, mut content_count) = (Vec::new(), 0);
    while let Some(&start) = starts.get(pages.len()).filter(|_| content_count < PAGE_LENGTH) {
        let page = list_page(start)?;
        content_count += count_contents(&page);
        pages.push(page);
    }
    Ok(pages)
}

/// Returns the pages from one or more of the first of these starts.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListEncodings(pub(super) Vec<ContentId>);

impl Request for ListEncodings {
    type Handler = ParitySource;
    type Reply = Vec<Page>;

    async fn serve(self, source: &Arc<ParitySource>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let list = move |source: &ParitySource| {
            list_pages(&self.0, |start| source.list_page(start), Vec::len)
        };
        source.executor.run_index_job(source, list).await
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum EncodingState {
    Stored(EncodingInfo),
    /// The node has no copy, and expects none.
    Absent,
    /// It has no intact copy, but may be about to repair one.
    Unknown,
}

/// Returns the states of one or more of the first of these contents.
#[derive(Serialize, Deserialize)]
pub(crate) struct DescribeEncodings(pub(super) Vec<ContentId>);

impl Request for DescribeEncodings {
    type Handler = ParitySource;
    type Reply = Vec<EncodingState>;

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        // Each content may need a seek.
        self.0.len() as u64 * (8 << 10)
    }

    async fn serve(self, source: &Arc<ParitySource>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let view = view.clone();
        let (incarnation, set) = (source.holder.get_incarnation(), source.store.get_set());
        let keys = Vec::from_iter(self.0.iter().map(|(key, _)| *key));
        let describe = move |source: &ParitySource| source.describe_encodings(&view, &self.0);
        let states = source.executor.run_job(source, false, describe).await;
        // A member that a power loss removed would leave its stripe unable to decode the others.
        set.sync_keys(&keys).await?;
        source.check_incarnation(incarnation).map(|()| states)
    }
}

/// Returns the bytes of pieces, each of which has this XXH3-64 if one is given, or `None` for those
/// that the node does not have.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadPieces(Vec<(Piece, Option<u64>)>);

impl Request for ReadPieces {
    type Handler = ParitySource;
    type Reply = Vec<Outcome<Option<Bytes>>>;

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        self.0.iter().map(|(piece, _)| piece.get_length() + (8 << 10)).sum()
    }

    async fn serve(self, source: &Arc<ParitySource>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let read = move |source: &ParitySource| {
            self.0.iter().map(|(piece, checksum)| source.read_piece(piece, *checksum)).collect()
        };
        Ok(source.executor.run_job(source, false, read).await)
    }
}

/// Returns the node `name`, unless it has left this site, or was removed as dead.
pub(super) fn find_source(view: &View, name: &str) -> Option<Arc<Peer>> {
    let node = view.get_site().find_node(name).filter(|node| node.state != NodeState::Dead)?;
    Some(view.get_peer(node))
}

/// Reads `pieces` from their nodes, with one request for each node.
pub(super) async fn read_pieces(
    rpc: &Arc<Rpc>,
    view: &Arc<View>,
    pieces: Vec<(Piece, Option<u64>)>,
) -> Vec<Outcome<Option<Bytes>>> {
    let (mut outcomes, mut calls) = (vec![Ok(None); pieces.len()], Vec::new());
    for name in BTreeSet::from_iter(pieces.iter().map(|(piece, _)| &piece.node)) {
        let Some(peer) = find_source(view, name) else { continue };
        let selected = pieces.iter().enumerate().filter(|(_, (piece, _))| piece.node == *name);
        let (indexes, selected): (Vec<_>, _) =
            selected.map(|(index, piece)| (index, piece.clone())).unzip();
        let call = rpc.call_peer(view, &peer, ReadPieces(selected));
        calls.push(async { (indexes, call.await) });
    }
    for (indexes, reply) in join_all(calls).await {
        let reply = reply.unwrap_or_else(|failure| vec![Err(failure); indexes.len()]);
        indexes.into_iter().zip(reply).for_each(|(index, outcome)| outcomes[index] = outcome);
    }
    outcomes
}

#[derive(new)]
pub(crate) struct ParitySource {
    executor: Arc<Executor>,
    store: Arc<ContentDisks>,
    missing: Arc<MissingContents>,
    audit: Arc<Audit>,
    holder: Arc<Holder>,
    follower: Arc<Follower>,
    stores: Arc<ParityStores>,
}

impl ParitySource {
    /// Fails if a disk may have lost writes since `incarnation` was read.
    fn check_incarnation(&self, incarnation: u64) -> Outcome<()> {
        if self.holder.get_incarnation() != incarnation || self.store.needs_recovery() {
            return Err(Failure::Restarted);
        }
        Ok(())
    }

    fn list_changes(&self, view: &View, request: ListEncodingChanges) -> Outcome<EncodingChanges> {
        let incarnation = self.holder.get_incarnation();
        let set = self.store.get_complete_set()?;
        let is_selected =
            |slot| is_assigned(view.get_site(), &view.name, slot, &request.parity_node);
        let previous = request.after.as_ref().filter(|after| after.incarnation == incarnation);
        let (mut ids, mut sequences) = (BTreeSet::new(), Vec::new());
        let mut has_gap = previous.is_none();
        let has_damage = set.disks.iter().any(|disk| disk.store.awaits_repair());
        for (index, disk) in set.disks.iter().enumerate() {
            let known = disk.store.get_change_range();
            // A summary does not show that a repair has stored other bytes of the same length. So the
            // changes since a start count too.
            let default_start = if request.after.is_some() { known.start } else { known.end };
            let start = previous.and_then(|after| after.sequences.get(index).copied());
            let changes = disk.store.list_changes(start.unwrap_or(default_start)..known.end);
            has_gap |= changes.is_none();
            ids.extend(changes.into_iter().flatten().filter(|id| is_selected(id.0.get_slot())));
            sequences.push(known.end);
        }
        let needs_summaries =
            request.needs_summaries || has_gap || previous.is_some_and(|after| after.has_damage);
        let summaries = needs_summaries.then(|| set.summarize_slots()).transpose()?;
        let summaries = summaries.map(|summaries| {
            summaries.into_iter().filter(|(slot, _)| is_selected(*slot)).collect()
        });
        self.check_incarnation(incarnation)?;
        Ok(EncodingChanges {
            cursor: ChangeCursor { incarnation, sequences, has_damage },
            ids,
            summaries,
            has_gap,
            reconciled_age: self.stores.get_reconciled_age(),
        })
    }

    fn list_page(&self, start: ContentId) -> Outcome<Page> {
        let (set, slot) = (self.store.get_complete_set()?, start.0.get_slot());
        let end = start.0.get_next_slot_start().map(|key| (key, ContentHash([0; _])));
        let contents = set.list_inventory(start, end, PAGE_LENGTH, &|other| other == slot)?;
        let measure = |(key, content): (_, Content)| {
            let id = (key, content.hash);
            let info = self.store.access_content(id, |store| store.get_info(id.0, id.1))?;
            // With a damaged base, it differs from whatever is covered.
            Ok((id, info.map_or(u64::MAX, |info| info.stored_bytes)))
        };
        contents.into_iter().map(measure).collect()
    }

    /// Returns whether every content that this node owns and lacks is in its queue of repairs.
    fn has_found_losses(&self, view: &View) -> bool {
        !self.audit.is_pending() && !self.follower.is_behind(view) && !self.store.needs_recovery()
    }

    fn describe_encodings(&self, view: &View, ids: &[ContentId]) -> Vec<EncodingState> {
        let (mut states, mut stored_bytes) = (Vec::new(), 0);
        for &id @ (key, hash) in ids {
            // A content leaves the queue after its insert, so the queue is read first.
            let may_expect_key = !self.has_found_losses(view) || self.missing.contains_key(key);
            let describe = |store: &ContentStore| {
                let is_damaged =
                    store.has_record(key, hash)? && !store.is_damage_dismissed(key, hash);
                Ok((store.describe_encoding(key, hash)?, is_damaged))
            };
            states.push(match self.store.access_content(id, describe) {
                Ok((Some(encoding), _)) => {
                    stored_bytes += encoding.stored_bytes;
                    EncodingState::Stored(encoding)
                }
                Ok((None, false)) if !may_expect_key && self.has_found_losses(view) => {
                    EncodingState::Absent
                }
                _ => EncodingState::Unknown,
            });
            if stored_bytes >= DESCRIBED_BYTES_MAX {
                break;
            }
        }
        states
    }

    fn read_piece(&self, piece: &Piece, checksum: Option<u64>) -> Outcome<Option<Bytes>> {
        let read = |store: &ContentStore| {
            store.read_encoding(&piece.encoding, piece.get_range(), checksum)
        };
        if let Some(bytes) = self.store.access_content(piece.encoding.get_id(), read)? {
            return Ok(Some(bytes));
        }
        // Any disk may retain a dropped encoding, or have a second copy.
        let disks = &self.store.get_complete_set()?.disks;
        let others = disks.iter().filter(|_| disks.len() > 1 && checksum.is_some());
        others.map(|disk| disk.access_contents(read)).find_map(Result::transpose).transpose()
    }
}
