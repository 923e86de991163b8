//! Receipts for the many small contents of a branch or a moved directory, or of a holder whose receipts
//! have expired, which the holders already have.
//! A content that gets none here is sent in a `Replicate`, which also fetches and fails over.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::{Name, Partition, Site};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::coordinator::{HeldContent, SaveCoordinator};
use super::participant::SaveParticipant;
use crate::content::{ContentId, ContentName};
use crate::rpc::{Outcome, Request, View};
use crate::terms::Receipt;

/// Verifying a larger content costs more than a request of its own.
const COPY_BYTES_MAX: u64 = 64 << 10;
const BATCH_LENGTH: usize = 256;
/// The batches of one change that are in flight to one holder. Each occupies a thread there.
const CONCURRENT_BATCH_COUNT: usize = 16;

/// Makes a holder verify and sync those of `names` that it has.
#[derive(Serialize, Deserialize)]
pub(crate) struct AcknowledgeCopies {
    partition: Partition,
    names: Vec<ContentName>,
}

impl Request for AcknowledgeCopies {
    type Handler = SaveParticipant;
    /// A receipt, and for each content whether it covers it.
    type Reply = (Receipt, Vec<bool>);
    const IS_EPOCH_BOUND: bool = true;

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        self.names.len() as u64 * COPY_BYTES_MAX
    }

    async fn serve(
        self,
        participant: &Arc<SaveParticipant>,
        view: &Arc<View>,
    ) -> Outcome<Self::Reply> {
        participant.check_site_contact(view, self.partition, false).await?;
        let holder = &participant.holder;
        let start = holder.begin_acknowledgement()?;
        let ids = self.names.iter().map(ContentName::get_id).collect();
        let results = holder.verify_small_copies(ids).await;
        let keys = self.names.iter().zip(&results).filter(|(_, is_intact)| **is_intact);
        let keys: Vec<_> = keys.map(|(name, _)| name.key).collect();
        Ok((holder.acknowledge_contents(start, keys).await?, results))
    }
}

impl SaveCoordinator {
    /// Returns receipts of `site` for the small `contents` that its holders have.
    pub(super) async fn acknowledge_copies(
        &self,
        view: &Arc<View>,
        site: &Site,
        contents: Vec<&HeldContent>,
    ) -> BTreeMap<ContentId, Receipt> {
        let mut groups = BTreeMap::<Name, Vec<&HeldContent>>::new();
        for held in contents {
            if held.name.content.size <= COPY_BYTES_MAX
                && let Some(holder) = view.find_acting_holder(site, held.name.key)
            {
                groups.entry(holder.name.clone()).or_default().push(held);
            }
        }
        let mut calls = Vec::new();
        for (holder, copies) in &groups {
            calls.push(self.acknowledge_at_holder(view, holder, copies));
        }
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Stops at the first request that fails, and returns the receipts so far.
    async fn acknowledge_at_holder(
        &self,
        view: &Arc<View>,
        holder: &Name,
        copies: &[&HeldContent],
    ) -> Vec<(ContentId, Receipt)> {
        let mut receipts = Vec::new();
        let Some(peer) = view.find_peer(holder) else { return receipts };
        for window in copies.chunks(BATCH_LENGTH * CONCURRENT_BATCH_COUNT) {
            let mut calls = Vec::new();
            for batch in window.chunks(BATCH_LENGTH) {
                let names = batch.iter().map(|held| held.name).collect();
                let request = AcknowledgeCopies { partition: batch[0].partition, names };
                calls.push(self.rpc.call_unless_silent(view, &peer, request));
            }
            for (batch, outcome) in window.chunks(BATCH_LENGTH).zip(join_all(calls).await) {
                let Ok((receipt, results)) = outcome else { return receipts };
                let intact = batch.iter().zip(results).filter(|(_, is_intact)| *is_intact);
                receipts.extend(intact.map(|(held, _)| (held.name.get_id(), receipt.clone())));
            }
        }
        receipts
    }
}
