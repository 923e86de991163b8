//! Puts pieces into stripes, and takes them out.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use deltastore_model::Name;
use deltastore_store::parity::{
    Member, Piece, STRIPE_WIDTH, Stripe, StripeEdit, has_purged_member,
};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::source::read_pieces;
use super::stores::{ParityStores, convert_error};
use crate::disks::DiskParity;
use crate::rpc::{Outcome, Rpc, View};

/// The bytes that one batch of edits reads, and so the most that it syncs. Each piece counts as at
/// least `PIECE_COST_BYTES_MIN`.
const BATCH_BYTES: u64 = 8 << 20;
const PIECE_COST_BYTES_MIN: u64 = 8 << 10;

pub(super) struct PlannedEdit {
    pub disk: Arc<DiskParity>,
    /// `None` to create one.
    pub stripe: Option<Stripe>,
    /// Those to add or to remove, with their checksums where those are known.
    pub pieces: Vec<(Piece, Option<u64>)>,
}

impl PlannedEdit {
    fn compute_cost(&self) -> u64 {
        let existing = self.stripe.iter().flat_map(|stripe| stripe.members.first());
        let pieces =
            self.pieces.iter().map(|(piece, _)| piece).chain(existing.map(|member| &member.piece));
        pieces.map(|piece| piece.get_length().max(PIECE_COST_BYTES_MIN)).sum()
    }

    fn is_removal(&self) -> bool {
        let mut members = self.stripe.iter().flat_map(|stripe| &stripe.members);
        members.any(|member| self.pieces.iter().any(|(piece, _)| *piece == member.piece))
    }

    /// An addition passes no checksum, so that it reads no retained encoding.
    fn list_reads(&self) -> impl Iterator<Item = (Piece, Option<u64>)> {
        let is_removal = self.is_removal();
        let pieces = self.pieces.iter().cloned();
        pieces.map(move |(piece, checksum)| (piece, checksum.filter(|_| is_removal)))
    }
}

/// The pieces of one size class that await a stripe, by node.
type Queues = BTreeMap<Name, VecDeque<Piece>>;

/// Takes pieces that fit beside `members`, from the longest queues, which keeps the most stripes full.
fn take_pieces(queues: &mut Queues, members: &[Member]) -> Vec<(Piece, Option<u64>)> {
    let is_new = |node: &Name| members.iter().all(|member| member.piece.node != *node);
    let mut candidates = Vec::from_iter(queues.iter_mut().filter(|(node, _)| is_new(node)));
    candidates.sort_by_key(|(_, queue)| std::cmp::Reverse(queue.len()));
    let pieces = candidates.into_iter().filter_map(|(_, queue)| queue.pop_front());
    let add_checksum = |piece: Piece| {
        let checksum = (piece.encoding.count_pieces() == 1).then_some(piece.encoding.checksum);
        (piece, checksum)
    };
    pieces.take(STRIPE_WIDTH.saturating_sub(members.len())).map(add_checksum).collect()
}

impl ParityStores {
    /// Returns edits that add `pieces`, first to the stripes that are not full, and those of `pieces`
    /// for which no disk has space.
    pub(super) fn plan_additions(
        &self,
        pieces: Vec<Piece>,
    ) -> Outcome<(Vec<PlannedEdit>, Vec<Piece>)> {
        let mut classes = BTreeMap::<u8, Queues>::new();
        for piece in pieces {
            let queues = classes.entry(piece.get_class()).or_default();
            queues.entry(piece.node.clone()).or_default().push_back(piece);
        }
        let (set, mut edits) = (self.store.get_complete_set()?, Vec::new());
        let disks = set.list_target_disks().iter().map(|disk| &disk.parity);
        let mut disks = Vec::from_iter(disks.map(|disk| (disk, disk.read_available_bytes())));
        for (&class, queues) in &mut classes {
            for (disk, available_bytes) in &mut disks {
                let mut accept = |stripe: &Stripe| {
                    let Some(rest) = available_bytes.checked_sub(1 << class) else { return false };
                    let pieces = take_pieces(queues, &stripe.members);
                    let is_accepted = !pieces.is_empty();
                    if is_accepted {
                        *available_bytes = rest;
                        edits.push(PlannedEdit {
                            disk: disk.clone(),
                            stripe: Some(stripe.clone()),
                            pieces,
                        });
                    }
                    is_accepted
                };
                disk.select_open_stripes(class, &mut accept).map_err(convert_error)?;
            }
            while let Some((disk, available_bytes)) = disks.iter_mut().max_by_key(|disk| disk.1)
                && let Some(rest) = available_bytes.checked_sub(1 << class)
                && let pieces = take_pieces(queues, &[])
                && !pieces.is_empty()
            {
                *available_bytes = rest;
                edits.push(PlannedEdit { disk: disk.clone(), stripe: None, pieces });
            }
        }
        Ok((edits, classes.into_values().flat_map(Queues::into_values).flatten().collect()))
    }

    /// Carries out `edits` in batches, and leaves half of the time to requests. Returns the pieces
    /// that need another look: those whose edit failed, and the members of the stripes that it ended.
    pub(super) async fn execute_edits(
        self: &Arc<Self>,
        rpc: &Arc<Rpc>,
        view: &Arc<View>,
        edits: Vec<PlannedEdit>,
    ) -> EditOutcome {
        let (mut edits, mut outcome) = (VecDeque::from(edits), EditOutcome::default());
        while !edits.is_empty() {
            let (start_time, mut cost_bytes) = (Instant::now(), 0);
            let fits = |edit: &&PlannedEdit| {
                let is_below_limit = cost_bytes < BATCH_BYTES;
                cost_bytes += edit.compute_cost();
                is_below_limit
            };
            let count = edits.iter().take_while(fits).count();
            let batch = Vec::from_iter(edits.drain(..count));
            let pieces = Vec::from_iter(batch.iter().flat_map(PlannedEdit::list_reads));
            *self.edited_pieces.lock() = pieces.iter().map(|(piece, _)| piece.clone()).collect();
            let reads = read_pieces(rpc, view, pieces).await;
            let apply = move |stores: &Self| {
                stores.apply_batch(batch, reads, &mut outcome);
                stores.edited_pieces.lock().clear();
                outcome
            };
            outcome = self.executor.run_job(self, false, apply).await;
            sleep(start_time.elapsed()).await;
        }
        outcome
    }

    fn apply_batch(
        &self,
        batch: Vec<PlannedEdit>,
        reads: Vec<Outcome<Option<Bytes>>>,
        outcome: &mut EditOutcome,
    ) {
        let mut reads = reads.into_iter();
        let mut groups = Vec::<(Arc<DiskParity>, Vec<StripeEdit>)>::new();
        // The disks may predate a purge that this node has yet to read.
        let is_purged = |id| !self.purged.is_loaded() || self.purged.contains(id);
        for edit in batch {
            let reads = Vec::from_iter(reads.by_ref().take(edit.pieces.len()));
            // Without the bytes of one member, the stripe can decode no other.
            if edit.is_removal() && reads.iter().any(|read| matches!(read, Ok(None))) {
                let members = edit.stripe.as_ref().map_or(&[][..], |stripe| &stripe.members);
                match has_purged_member(members, &is_purged) {
                    true => edit.disk.record_purged_stripe(),
                    false => edit.disk.record_loss(),
                }
                outcome.end_stripe(&edit.disk, edit.stripe);
                continue;
            }
            let mut toggled = Vec::new();
            for ((piece, checksum), read) in edit.pieces.into_iter().zip(reads) {
                let bytes =
                    read.ok().flatten().filter(|bytes| bytes.len() as u64 == piece.get_length());
                let actual = bytes.as_deref().map(xxh3_64);
                match bytes.zip(actual).filter(|_| checksum.is_none() || checksum == actual) {
                    Some((bytes, checksum)) => toggled.push((Member { piece, checksum }, bytes)),
                    None => outcome.failed.push(piece),
                }
            }
            if !toggled.is_empty() {
                let stripe_edit = StripeEdit { stripe: edit.stripe, toggled };
                match groups.iter_mut().find(|(disk, _)| Arc::ptr_eq(disk, &edit.disk)) {
                    Some((_, edits)) => edits.push(stripe_edit),
                    None => groups.push((edit.disk, vec![stripe_edit])),
                }
            }
        }
        let set = self.store.get_set();
        for (disk, edits) in groups {
            // After a disk fault of its site, this node may not know a purge that the disk has erased,
            // and that the disk therefore never erases again.
            let owner = set.disks.iter().find(|other| Arc::ptr_eq(&other.parity, &disk));
            let is_purged = |id @ (key, hash)| {
                is_purged(id)
                    || owner
                        .is_none_or(|owner| owner.store.has_tombstone(key, hash).unwrap_or(true))
            };
            let results = disk.apply_edits(&edits, &is_purged).unwrap_or_else(|error| {
                tracing::debug!(%error, "stripes were not stored");
                vec![false; edits.len()]
            });
            let failed = edits.into_iter().zip(results).filter(|(_, is_applied)| !is_applied);
            let members = failed.flat_map(|(edit, _)| edit.toggled);
            outcome.failed.extend(members.map(|(member, _)| member.piece));
        }
    }
}

#[derive(Default)]
pub(super) struct EditOutcome {
    /// The pieces that were not added or not removed.
    pub failed: Vec<Piece>,
    /// The members of the stripes that were ended.
    pub uncovered: Vec<Piece>,
}

impl EditOutcome {
    pub fn end_stripe(&mut self, disk: &DiskParity, stripe: Option<Stripe>) {
        let Some(stripe) = stripe else { return };
        let is_ended = disk.remove_stripe(&stripe).unwrap_or(false);
        let pieces = if is_ended { &mut self.uncovered } else { &mut self.failed };
        pieces.extend(stripe.members.into_iter().map(|member| member.piece));
    }
}
