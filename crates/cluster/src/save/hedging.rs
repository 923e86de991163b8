//! A hedged request stores a small upload at the first fallback holder while its owner is late.
//!
//! An owner with a stalled disk or few free cores still answers pings, so no failover starts. The
//! first receipt counts, and the handoff later moves the content. See
//! `journal/decisions/hedged-saves.md`.

use std::sync::Arc;
use std::time::Duration;

use deltastore_scheduler::JobContext;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::coordinator::SaveCoordinator;
use super::participant::{StoreContent, StoredContent};
use crate::rpc::{Outcome, Peer, PeerMap, Request, View};

/// For a content and its parent together. Hedged requests for larger ones add seconds of jobs each,
/// which makes more owners late.
const WORK_BYTES_MAX: u64 = 4 << 20;
/// With the time for each byte, this is about the 97th percentile of `StoreContent` at peak load.
const FIXED_DELAY: Duration = Duration::from_millis(60);
const DELAY_NS_PER_BYTE: u64 = 14;
/// For this long after a hedged request has won, the delays for that owner are divided by the divisor.
const LATE_DURATION: Duration = Duration::from_secs(3);
const LATE_DELAY_DIVISOR: u32 = 4;
/// The hedged requests that a full budget pays for.
const BURST_COUNT_MAX: u64 = 16;

/// Bounds the hedged requests that lose, which only add load. Each upload adds one credit.
pub(crate) struct UploadHedgeBudget {
    cost: u64,
    credit_count: Mutex<u64>,
    /// By owner, when a hedged request last won.
    late_times: PeerMap<Option<Instant>>,
}

impl UploadHedgeBudget {
    /// One hedged request may lose for each `cost` uploads.
    pub fn new(cost: u64) -> Self {
        Self { cost, credit_count: Mutex::new(0), late_times: PeerMap::default() }
    }

    fn add_credits(&self, added_count: u64) {
        let mut credit_count = self.credit_count.lock();
        *credit_count = (*credit_count + added_count).min(BURST_COUNT_MAX * self.cost);
    }

    fn try_spend(&self) -> bool {
        let mut credit_count = self.credit_count.lock();
        credit_count.checked_sub(self.cost).map(|rest| *credit_count = rest).is_some()
    }

    /// The refund is double, so that the concurrent requests grow to what a late owner needs.
    fn record_win(&self, owner: &Arc<Peer>) {
        self.add_credits(2 * self.cost);
        *self.late_times.get_entry(owner).lock() = Some(Instant::now());
    }

    fn compute_delay(&self, owner: &Arc<Peer>, work_bytes: u64) -> Duration {
        let delay =
            FIXED_DELAY + Duration::from_nanos(work_bytes.saturating_mul(DELAY_NS_PER_BYTE));
        match *self.late_times.get_entry(owner).lock() {
            Some(time) if time.elapsed() < LATE_DURATION => delay / LATE_DELAY_DIVISOR,
            _ => delay,
        }
    }
}

impl SaveCoordinator {
    /// Stores `request` at the first local holder that can take it.
    pub(super) async fn store_at_holder(&self, request: &StoreContent) -> Outcome<StoredContent> {
        let view = &self.rpc.get_view();
        let holders = view.get_holders(view.get_site(), request.key);
        let store = |peer| self.rpc.call_peer(view, &peer, request.clone());
        self.hedge_budget.add_credits(1);
        tokio::select! {
            biased;
            outcome = self.rpc.try_holders(holders.clone(), request.size, store) => outcome,
            Some(stored) = self.send_hedged_request(view, &holders, request) => Ok(stored),
        }
    }

    /// Returns `None` unless the fallback holder has stored `request`. Only the owner reports errors.
    async fn send_hedged_request(
        &self,
        view: &Arc<View>,
        holders: &[Arc<Peer>],
        request: &StoreContent,
    ) -> Option<StoredContent> {
        let ([owner, fallback, ..], budget) = (holders, &self.hedge_budget) else { return None };
        if request.get_work_bytes() > WORK_BYTES_MAX {
            return None;
        }
        // The other uploads of a change share the owner's queue, and the payload crosses two more links.
        let work_bytes = JobContext::get_current().get_size().max(request.size)
            + 2 * request.payload.get_length();
        sleep(budget.compute_delay(owner, work_bytes)).await;
        if owner.is_silent() || fallback.is_silent() || !budget.try_spend() {
            return None;
        }
        let hedged = StoreContent { is_hedged: true, ..request.clone() };
        let stored = self.rpc.call_peer(view, fallback, hedged).await.ok()?;
        budget.record_win(owner);
        Some(stored)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_pays_for_one_request_for_each_cost_and_a_bounded_burst() {
        let budget = UploadHedgeBudget::new(32);
        let count_requests = |upload_count| {
            (0..upload_count).for_each(|_| budget.add_credits(1));
            (0..100).take_while(|_| budget.try_spend()).count()
        };
        assert_eq!([31, 1, 70, 10_000].map(count_requests), [0, 1, 2, 16]);
    }
}
