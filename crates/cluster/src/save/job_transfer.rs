//! The caller's side of a job transfer: the first fallback holder takes an insert from an owner that is
//! late, although it answers pings. `job_registry` has the holders' side.
//!
//! The first receipt counts, and the handoff later moves the content. See
//! `journal/decisions/job-transfer.md`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Site, StorageKey};
use deltastore_scheduler::JobContext;
use futures::future::{Either, select};
use tokio::time::sleep;

use super::coordinator::SaveCoordinator;
use super::job_registry::{CancelUpload, OfferJob};
use super::participant::{Replicate, StoreContent, StoredContent};
use crate::rpc::{Failure, Outcome, Peer, Rpc, View};
use crate::terms::Receipt;

/// For a small content, this is about the 97th percentile of `StoreContent` at peak load.
const FIXED_DELAY: Duration = Duration::from_millis(60);
/// A promotion and an insert on a cold base take about half of this. With 8, transfers in a burst gained
/// no time, and their handoffs took five times the CPU time of the saves.
const DELAY_NS_PER_BYTE: u64 = 20;
/// The delay doubles after each declined offer.
const OFFER_COUNT_MAX: u32 = 5;
/// A delivery takes one round trip if its push keeps up, and a transferred one takes three more.
const DELIVERY_ROUND_TRIP_COUNT: u32 = 4;

/// The other contents of a change share the owner's queue, and a payload crosses two more links.
fn compute_delay(size: u64, payload_bytes: u64) -> Duration {
    let work_bytes = JobContext::get_current().get_size().max(size) + 2 * payload_bytes;
    FIXED_DELAY + Duration::from_nanos(work_bytes.saturating_mul(DELAY_NS_PER_BYTE))
}

/// Returns the owner and the fallback holder once that has accepted `offer`.
async fn offer_job<'a>(
    rpc: &Arc<Rpc>,
    view: &Arc<View>,
    holders: &'a [Arc<Peer>],
    offer: OfferJob,
    delay: Duration,
) -> Option<&'a [Arc<Peer>; 2]> {
    let pair @ [_, fallback] = holders.first_chunk()?;
    for index in 0..OFFER_COUNT_MAX {
        sleep(delay * (1 << index.saturating_sub(1))).await;
        // `try_holders` replaces a silent owner. A slow node that is passed over has no late work.
        if !pair.iter().any(|peer| peer.is_silent())
            && !view.is_avoided(fallback)
            && rpc.call_peer(view, fallback, offer).await.is_ok()
        {
            return Some(pair);
        }
    }
    None
}

/// Returns once the fallback holder of `key` has accepted to store it in place of the late owner of its
/// batch, which has `size`. The contents of the batch are then stored singly, and so can be transferred.
pub(super) async fn offer_batch(
    rpc: &Arc<Rpc>,
    view: &Arc<View>,
    key: StorageKey,
    size: u64,
) -> Option<()> {
    let (holders, offer) =
        (view.get_holders(view.get_site(), key), OfferJob { key, parent: None, size });
    offer_job(rpc, view, &holders, offer, compute_delay(size, size)).await.map(drop)
}

impl SaveCoordinator {
    /// Stores `request` at the first local holder that can take it.
    pub(super) async fn store_at_holder(&self, request: &StoreContent) -> Outcome<StoredContent> {
        let (rpc, view) = (&self.rpc, &self.rpc.get_view());
        let holders = view.get_holders(view.get_site(), request.key);
        let store = |peer: Arc<Peer>| rpc.call_peer(view, &peer, request.clone());
        let store_in_order = || rpc.try_holders(holders.clone(), request.size, store);
        let offer = OfferJob {
            key: request.key,
            parent: request.parent.map(|parent| parent.hash),
            size: request.get_job_bytes(),
        };
        let delay = compute_delay(request.size, request.payload.get_length());
        let mut at_owner = pin!(store_in_order());
        let [owner, fallback] = tokio::select! {
            biased;
            outcome = &mut at_owner => return outcome,
            Some(pair) = offer_job(rpc, view, &holders, offer, delay) => pair,
        };
        let cancel_upload = |peer: &Arc<Peer>, includes_running| {
            let request = CancelUpload { id: request.get_upload_id(), includes_running };
            let call = rpc.call_peer(view, peer, request);
            self.executor.spawn_task(async move { drop(call.await) });
        };
        cancel_upload(owner, false);
        // Only the owner reports errors.
        let outcome = match select(at_owner, store(fallback.clone())).await {
            Either::Left((Err(Failure::Cancelled), at_fallback)) => {
                at_fallback.await.or(Err(Failure::Cancelled))
            }
            Either::Left((outcome, _)) => {
                // A call to this node has left its queue by being dropped.
                if !fallback.is_self {
                    cancel_upload(fallback, true);
                }
                outcome
            }
            Either::Right((Ok(stored), _)) => {
                cancel_upload(owner, true);
                Ok(stored)
            }
            Either::Right((Err(_), at_owner)) => at_owner.await,
        };
        match outcome {
            Err(Failure::Cancelled) => Box::pin(store_in_order()).await,
            outcome => outcome,
        }
    }
}

impl Replicate {
    /// Runs `attempt`, which sends this request, at the first holder at `site` that can take it.
    ///
    /// The job of a late owner is transferred only if no third site can acknowledge the save. It is not
    /// cancelled, because an insert with a confirmation costs the owner less than the repair would.
    pub(super) async fn try_site_holders<F: Future<Output = Outcome<Receipt>>>(
        &self,
        rpc: &Arc<Rpc>,
        (view, site): (&Arc<View>, &Site),
        attempt: impl Fn(Arc<Peer>) -> F,
    ) -> Outcome<Receipt> {
        let (holders, size) = (view.get_holders(site, self.name.key), self.name.content.size);
        let transfer_job = async {
            let transfer = self.transfer.as_ref().filter(|_| !self.is_optional)?;
            let round_trip =
                holders.first().filter(|owner| !owner.is_self).map(|owner| owner.get_round_trip());
            let delay = compute_delay(size, transfer.payload.get_length())
                + round_trip.unwrap_or_default() * DELIVERY_ROUND_TRIP_COUNT;
            let offer = OfferJob { key: self.name.key, parent: transfer.base, size };
            let [_, fallback] = offer_job(rpc, view, &holders, offer, delay).await?;
            Box::pin(attempt(fallback.clone())).await.ok()
        };
        tokio::select! {
            biased;
            outcome = rpc.try_holders(holders.clone(), size, &attempt) => outcome,
            Some(receipt) = transfer_job => Ok(receipt),
        }
    }
}
