//! What a parity node does for a repair: it finds the covered encodings, and decodes their pieces.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_model::Name;
use deltastore_store::EncodingInfo;
use deltastore_store::parity::{Member, Piece, STRIPE_WIDTH, has_purged_member, xor_into};
use derive_new::new;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::source::read_pieces;
use super::stores::ParityStores;
use crate::content::ContentId;
use crate::rpc::{Failure, Outcome, Request, Rpc, View};

/// Returns the first piece of each covered encoding of these contents.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindEncodings(pub(super) Vec<ContentId>);

impl Request for FindEncodings {
    type Handler = ParityDecoder;
    type Reply = Vec<Piece>;

    fn is_bulk(&self) -> bool {
        self.0.len() > 64
    }

    async fn serve(self, decoder: &Arc<ParityDecoder>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let find = move |stores: &ParityStores| {
            let lists =
                self.0.iter().map(|&id| stores.access_all(|disk| disk.list_first_pieces(id)));
            Ok(lists.collect::<Outcome<Vec<_>>>()?.concat().concat())
        };
        decoder.stores.executor.run_job(&decoder.stores, false, find).await
    }
}

/// Returns for each encoding whether all of its pieces at this node are covered.
#[derive(Serialize, Deserialize)]
pub(crate) struct SelectCovered(pub(super) Name, pub(super) Vec<EncodingInfo>);

impl Request for SelectCovered {
    type Handler = ParityDecoder;
    type Reply = Vec<bool>;

    async fn serve(self, decoder: &Arc<ParityDecoder>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let select = move |stores: &ParityStores| {
            let is_covered = |encoding| Ok(stores.list_uncovered(&self.0, encoding)?.is_empty());
            self.1.iter().map(is_covered).collect()
        };
        decoder.stores.executor.run_job(&decoder.stores, false, select).await
    }
}

/// Returns the bytes of pieces, or `None` for one that neither a stripe nor its own node supplies.
#[derive(Serialize, Deserialize)]
pub(crate) struct DecodePieces(pub(super) Vec<Piece>);

impl Request for DecodePieces {
    type Handler = ParityDecoder;
    type Reply = Vec<Outcome<Option<Bytes>>>;

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        self.0.iter().map(|piece| STRIPE_WIDTH as u64 * (piece.get_length() + (8 << 10))).sum()
    }

    async fn serve(self, decoder: &Arc<ParityDecoder>, view: &Arc<View>) -> Outcome<Self::Reply> {
        decoder.decode_pieces(view, self.0).await
    }
}

/// Says that a repair has tried the parity of these contents, so that they may count as lost.
#[derive(Serialize, Deserialize)]
pub(crate) struct MarkUndecodable(pub(super) Vec<ContentId>);

impl Request for MarkUndecodable {
    type Handler = ParityDecoder;
    type Reply = ();

    async fn serve(self, decoder: &Arc<ParityDecoder>, _: &Arc<View>) -> Outcome<()> {
        let set = decoder.stores.store.get_set();
        set.disks.iter().for_each(|disk| disk.parity.mark_undecodable(&self.0));
        Ok(())
    }
}

/// A stripe without one member.
struct Decoding {
    target: Member,
    others: Vec<Member>,
    parity: Vec<u8>,
}

impl Decoding {
    fn finish(mut self, others: Vec<Outcome<Option<Bytes>>>) -> Outcome<Option<Bytes>> {
        // One absent member is final, whatever the other nodes would have answered.
        if others.iter().any(|outcome| matches!(outcome, Ok(None))) {
            return Ok(None);
        }
        self.parity.truncate(self.target.piece.get_length() as usize);
        for outcome in others {
            let bytes = outcome?.unwrap_or_default();
            let length = bytes.len().min(self.parity.len());
            xor_into(&mut self.parity, &bytes[..length]);
        }
        Ok((xxh3_64(&self.parity) == self.target.checksum).then(|| self.parity.into()))
    }
}

#[derive(new)]
pub(crate) struct ParityDecoder {
    rpc: Arc<Rpc>,
    pub(super) stores: Arc<ParityStores>,
}

impl ParityStores {
    /// Returns the indexes of the pieces of `encoding` at `node` that have no stripe here.
    pub(super) fn list_uncovered(
        &self,
        node: &Name,
        encoding: &EncodingInfo,
    ) -> Outcome<BTreeSet<u32>> {
        let mut indexes = BTreeSet::from_iter(0..encoding.count_pieces());
        for piece in self.access_all(|disk| disk.locate_content(encoding.get_id()))?.concat() {
            if piece.node == *node && piece.fingerprint == encoding.compute_fingerprint() {
                indexes.remove(&piece.index);
            }
        }
        Ok(indexes)
    }

    /// Returns a decoding for each stripe of `piece`.
    fn begin_decodings(&self, piece: &Piece) -> Outcome<Vec<Decoding>> {
        let mut stripes = self.access_all(|disk| disk.read_stripes(piece))?.concat();
        // After an outage, a stripe may predate a purge that is not yet erased here.
        stripes
            .retain(|(members, _)| !has_purged_member(members, &|id| self.purged.is_durable(id)));
        if !stripes.is_empty() && self.purged.contains(piece.encoding.get_id()) {
            return Err(Failure::NotReady);
        }
        let begin = |(mut others, parity): (Vec<Member>, _)| {
            let target = others.remove(others.iter().position(|member| member.piece == *piece)?);
            Some(Decoding { target, others, parity })
        };
        Ok(stripes.into_iter().filter_map(begin).collect())
    }
}

impl ParityDecoder {
    async fn decode_pieces(
        &self,
        view: &Arc<View>,
        pieces: Vec<Piece>,
    ) -> Outcome<Vec<Outcome<Option<Bytes>>>> {
        let ParityStores { executor, purged, .. } = &*self.stores;
        purged.wait_until_loaded().await.map_err(|_| Failure::NotReady)?;
        let begin = move |stores: &ParityStores| {
            Vec::from_iter(pieces.iter().map(|piece| stores.begin_decodings(piece)))
        };
        let decodings = executor.run_job(&self.stores, false, begin).await;
        let others = decodings.iter().flatten().flatten().flat_map(|decoding| &decoding.others);
        let others = others.map(|member| (member.piece.clone(), Some(member.checksum))).collect();
        let mut others = read_pieces(&self.rpc, view, others).await.into_iter();
        let get_target = |decodings: &Outcome<Vec<Decoding>>| {
            let Member { piece, checksum } = &decodings.as_ref().ok()?.first()?.target;
            Some((piece.clone(), Some(*checksum)))
        };
        let targets = Vec::from_iter(decodings.iter().map(get_target));
        let finish = move |decodings: Outcome<Vec<Decoding>>| {
            let mut outcome = Ok(None);
            for decoding in decodings? {
                let others = others.by_ref().take(decoding.others.len()).collect();
                match (&outcome, decoding.finish(others)) {
                    (Ok(Some(_)), _) | (_, Ok(None)) => {}
                    (_, next) => outcome = next,
                }
            }
            outcome
        };
        let finish_all = move || Vec::from_iter(decodings.into_iter().map(finish));
        let mut outcomes = executor.run_blocking(finish_all).await;
        // A node retains what it has handed off, and the stripe may have a member at the new owner.
        let failed = outcomes.iter_mut().zip(targets);
        let failed = failed.filter(|(outcome, _)| !matches!(outcome, Ok(Some(_))));
        let (failed, targets): (Vec<_>, _) =
            failed.filter_map(|(outcome, target)| Some((outcome, target?))).unzip();
        for (outcome, read) in failed.into_iter().zip(read_pieces(&self.rpc, view, targets).await) {
            if matches!(read, Ok(Some(_))) {
                *outcome = read;
            }
        }
        Ok(outcomes)
    }
}
