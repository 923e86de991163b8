//! Makes the stripes of this node agree with what the sources store, for a batch of contents.
//!
//! Additions come first. A piece that its source no longer has stays in its stripe until the content
//! is covered in its current form, or its owner expects no copy. So the stripes of an erased node
//! outlast its rebuild.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltastore_model::Name;
use deltastore_store::EncodingInfo;
use deltastore_store::parity::{PIECE_BYTES, Piece, PieceLocation};
use derive_new::new;
use futures::future::join_all;

use super::assignment::{find_parity_node, is_assigned};
use super::decoder::SelectCovered;
use super::edits::{EditOutcome, PlannedEdit};
use super::source::{DESCRIBED_BYTES_MAX, DescribeEncodings, EncodingState, find_source};
use super::stores::{ParityStores, convert_error};
use crate::content::ContentId;
use crate::disks::DiskParity;
use crate::rpc::{Outcome, Rpc, View};

/// The pieces of one content that a batch adds, so that a huge one does not delay the others.
const CONTENT_PIECE_COUNT_MAX: usize = (DESCRIBED_BYTES_MAX / PIECE_BYTES) as usize;

/// A content at one source.
pub(super) type Item = (Name, ContentId);

fn get_item(piece: &Piece) -> Item {
    (piece.node.clone(), piece.encoding.get_id())
}

/// The items of a batch that are not settled.
#[derive(Default)]
pub(super) struct Remainder {
    /// Those that can go on at once.
    pub continued: BTreeSet<Item>,
    /// Those that wait for another node, or for space.
    pub deferred: BTreeSet<Item>,
}

impl Remainder {
    fn add_outcome(&mut self, outcome: EditOutcome) {
        self.deferred.extend(outcome.failed.iter().map(get_item));
        self.continued.extend(outcome.uncovered.iter().map(get_item));
    }
}

/// An item, and the encoding of it that this node is to cover, if any.
type Target = (Item, Option<EncodingInfo>);

impl ParityStores {
    /// Returns the covered pieces of the item that are not of the target's encoding, or are duplicates.
    fn list_stale(&self, target: &Target) -> Outcome<Vec<(Arc<DiskParity>, PieceLocation)>> {
        let ((node, id), encoding) = target;
        let lists = self.access_all(|disk| Ok((disk.clone(), disk.locate_content(*id)?)))?;
        let (mut indexes, mut stale) = (BTreeSet::new(), Vec::new());
        for (disk, mut locations) in lists {
            // Of duplicates the newest stays, since a replay may have revived the others.
            locations.sort_by_key(|location| std::cmp::Reverse(location.address));
            for location in locations.into_iter().filter(|location| location.node == *node) {
                let fingerprint = encoding.as_ref().map(EncodingInfo::compute_fingerprint);
                if fingerprint != Some(location.fingerprint) || !indexes.insert(location.index) {
                    stale.push((disk.clone(), location));
                }
            }
        }
        Ok(stale)
    }

    fn plan_targets(
        &self,
        targets: &[Target],
        remainder: &mut Remainder,
    ) -> Outcome<Vec<PlannedEdit>> {
        let mut pieces = Vec::new();
        for (item @ (node, _), encoding) in targets {
            let Some(encoding) = *encoding else { continue };
            let indexes = self.list_uncovered(node, &encoding)?;
            if indexes.len() > CONTENT_PIECE_COUNT_MAX {
                remainder.continued.insert(item.clone());
            }
            let indexes = indexes.into_iter().take(CONTENT_PIECE_COUNT_MAX);
            pieces.extend(indexes.map(|index| Piece { node: node.clone(), encoding, index }));
        }
        if pieces.is_empty() {
            return Ok(Vec::new());
        }
        let (edits, unplanned) = self.plan_additions(pieces)?;
        remainder.deferred.extend(unplanned.iter().map(get_item));
        Ok(edits)
    }

    fn plan_removals(
        &self,
        targets: &[Target],
        outcome: &mut EditOutcome,
    ) -> Outcome<Vec<PlannedEdit>> {
        let (mut edits, set) = (BTreeMap::<_, PlannedEdit>::new(), self.store.get_complete_set()?);
        for target in targets {
            for (disk, PieceLocation { node, address, .. }) in self.list_stale(target)? {
                let Some(stripe) = disk.get_stripe(address).map_err(convert_error)? else {
                    continue;
                };
                let members = stripe.members.iter().filter(|member| member.piece.node == node);
                let pieces = Vec::from_iter(
                    members.map(|member| (member.piece.clone(), Some(member.checksum))),
                );
                let disk_index =
                    set.disks.iter().position(|other| Arc::ptr_eq(&other.parity, &disk));
                let edit = PlannedEdit { disk, stripe: Some(stripe), pieces: Vec::new() };
                edits.entry((disk_index, address)).or_insert(edit).pieces.extend(pieces);
            }
        }
        let is_emptied = |edit: &PlannedEdit| {
            edit.stripe.as_ref().is_some_and(|stripe| stripe.members.len() == edit.pieces.len())
        };
        let (emptied, others): (Vec<_>, _) = edits.into_values().partition(is_emptied);
        emptied.into_iter().for_each(|edit| outcome.end_stripe(&edit.disk, edit.stripe));
        Ok(others)
    }
}

#[derive(new)]
pub(super) struct Coverage<'a> {
    rpc: &'a Arc<Rpc>,
    view: &'a Arc<View>,
    stores: &'a Arc<ParityStores>,
}

impl Coverage<'_> {
    /// Returns the states of a prefix of each list. Those of a node that has left are `Absent`.
    async fn describe_items(
        &self,
        lists: &BTreeMap<Name, Vec<ContentId>>,
    ) -> Vec<(Item, EncodingState)> {
        let mut calls = Vec::new();
        for (node, ids) in lists {
            let call = find_source(self.view, node)
                .map(|peer| self.rpc.call_peer(self.view, &peer, DescribeEncodings(ids.clone())));
            calls.push(async move {
                let states = match call {
                    Some(call) => call.await.unwrap_or(vec![EncodingState::Unknown; ids.len()]),
                    None => vec![EncodingState::Absent; ids.len()],
                };
                Vec::from_iter(ids.iter().map(|&id| (node.clone(), id)).zip(states))
            });
        }
        join_all(calls).await.concat()
    }

    pub async fn reconcile_items(
        &self,
        lists: &BTreeMap<Name, Vec<ContentId>>,
    ) -> Outcome<Remainder> {
        let (Self { rpc, view, stores }, mut remainder) = (self, Remainder::default());
        let items = lists.iter().flat_map(|(node, ids)| ids.iter().map(|&id| (node.clone(), id)));
        remainder.continued.extend(items);
        let mut targets = Vec::new();
        for (item, state) in self.describe_items(lists).await {
            remainder.continued.remove(&item);
            let (node, id @ (key, _)) = &item;
            let is_covered_here = is_assigned(view.get_site(), node, key.get_slot(), &rpc.name);
            match state {
                // The eraser ends its stripes.
                _ if stores.purged.is_durable(*id) => {}
                _ if stores.purged.contains(*id) => drop(remainder.deferred.insert(item)),
                EncodingState::Stored(encoding) if is_covered_here => {
                    targets.push((item, Some(encoding)))
                }
                EncodingState::Unknown => drop(remainder.deferred.insert(item)),
                _ => targets.push((item, None)),
            }
        }
        let plan = move |stores: &ParityStores| {
            Outcome::Ok((stores.plan_targets(&targets, &mut remainder)?, targets, remainder))
        };
        let (edits, mut targets, mut remainder) =
            stores.executor.run_job(stores, false, plan).await?;
        remainder.add_outcome(stores.execute_edits(rpc, view, edits).await);
        targets.retain(|(item, _)| {
            !remainder.continued.contains(item) && !remainder.deferred.contains(item)
        });
        self.remove_stale(targets, &mut remainder).await?;
        remainder.continued.retain(|item| !remainder.deferred.contains(item));
        Ok(remainder)
    }

    /// The encodings of `targets` are covered.
    async fn remove_stale(&self, targets: Vec<Target>, remainder: &mut Remainder) -> Outcome<()> {
        let Self { rpc, view, stores } = self;
        // A content that left its source before it had a stripe holds back the reported coverage too.
        let is_open = |stores: &ParityStores, target: &Target| {
            stores.list_stale(target).map(|stale| !stale.is_empty() || target.1.is_none())
        };
        let mut targets = stores.executor.filter_in_steps(stores, targets, is_open).await?;
        let departed = targets.iter().filter(|(_, encoding)| encoding.is_none());
        let (released, unanswered) =
            self.select_released(departed.map(|((_, id), _)| *id).collect()).await;
        let is_kept =
            |((_, id), encoding): &mut Target| encoding.is_none() && !released.contains(id);
        for (item, _) in targets.extract_if(.., is_kept) {
            let is_continued = unanswered.contains(&item.1);
            if is_continued { &mut remainder.continued } else { &mut remainder.deferred }
                .insert(item);
        }
        if targets.is_empty() {
            return Ok(());
        }
        let plan = move |stores: &ParityStores| {
            let mut outcome = EditOutcome::default();
            Outcome::Ok((stores.plan_removals(&targets, &mut outcome)?, outcome))
        };
        let (edits, outcome) = stores.executor.run_job(stores, false, plan).await?;
        remainder.add_outcome(outcome);
        remainder.add_outcome(stores.execute_edits(rpc, view, edits).await);
        Ok(())
    }

    /// Returns those of `ids` whose owner's copy is covered, or will not exist, and those for which the
    /// owner's reply had no room.
    async fn select_released(
        &self,
        mut ids: BTreeSet<ContentId>,
    ) -> (BTreeSet<ContentId>, BTreeSet<ContentId>) {
        let (site, mut lists) = (self.view.get_site(), BTreeMap::<_, Vec<_>>::new());
        ids.iter()
            .for_each(|&id| lists.entry(site.get_owner(id.0).name.clone()).or_default().push(id));
        let (mut released, mut stored) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        for ((owner, id), state) in self.describe_items(&lists).await {
            ids.remove(&id);
            match (state, find_parity_node(site, &owner, id.0.get_slot())) {
                (EncodingState::Unknown, _) => {}
                (EncodingState::Stored(encoding), Some(parity_node)) => {
                    stored.entry((parity_node, owner)).or_default().push(encoding);
                }
                _ => drop(released.insert(id)),
            }
        }
        for ((parity_node, owner), encodings) in stored {
            let Some(peer) = self.view.find_peer(parity_node) else { continue };
            let call =
                self.rpc.call_peer(self.view, &peer, SelectCovered(owner, encodings.clone()));
            let results = encodings.iter().zip(call.await.unwrap_or_default());
            released.extend(
                results
                    .filter(|(_, is_covered)| *is_covered)
                    .map(|(encoding, _)| encoding.get_id()),
            );
        }
        (released, ids)
    }
}
