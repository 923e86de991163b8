//! A second attempt of a short read whose node is slow, although it answers pings.
//!
//! In an overloaded site every reply is late, so second attempts have a budget.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use deltastore_scheduler::JobContext;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::call::Rpc;
use super::failure::Outcome;
use super::peer::{Health, Peer};
use super::view::Peers;

/// A reply is late after twice the round trip and this margin.
const LATE_MARGIN: Duration = Duration::from_millis(10);
/// Second attempts may add one call for this many calls within the site.
const CALLS_PER_HEDGE: u32 = 20;
/// They may add this many more at once.
const BURST_CALL_COUNT: u32 = 64;

#[derive(Default)]
pub(super) struct HedgeBudget {
    /// The calls by which recent second attempts exceed their share.
    debt: AtomicU32,
    /// Each millisecond after this counts as a call, so that a quiet node has a budget too.
    credit_time: Mutex<Option<Instant>>,
}

impl HedgeBudget {
    pub fn record_calls(&self, count: u32) {
        let subtract = |debt: u32| (debt > 0).then(|| debt.saturating_sub(count));
        let _ = self.debt.fetch_update(Relaxed, Relaxed, subtract);
    }

    fn try_spend(&self, call_count: u32) -> bool {
        let mut credit_time = self.credit_time.lock();
        let credit_time = credit_time.get_or_insert_with(Instant::now);
        let elapsed_ms = credit_time.elapsed().as_millis().min(u32::MAX.into()) as u32;
        *credit_time += Duration::from_millis(elapsed_ms.into());
        self.record_calls(elapsed_ms);
        let add_calls = |debt| {
            let debt = debt + call_count * CALLS_PER_HEDGE;
            (debt <= BURST_CALL_COUNT * CALLS_PER_HEDGE).then_some(debt)
        };
        self.debt.fetch_update(Relaxed, Relaxed, add_calls).is_ok()
    }

    /// Returns the outcome of `first`, or an earlier success of `second`, which starts after `delay`
    /// if the budget allows it.
    async fn run_attempts<T>(
        &self,
        delay: Duration,
        first: impl Future<Output = Outcome<T>>,
        second: impl Future<Output = Outcome<T>>,
    ) -> Outcome<T> {
        let hedge = async {
            sleep(delay).await;
            self.try_spend(1).then_some(second)?.await.ok()
        };
        tokio::select! {
            biased;
            outcome = first => outcome,
            Some(value) = hedge => Ok(value),
        }
    }
}

impl Rpc {
    /// Returns whether the budget allows a client's second attempt, which takes `call_count` calls.
    pub fn admit_hedge(&self, call_count: u32) -> bool {
        self.hedge_budget.try_spend(call_count)
    }

    /// Returns the outcome of `first`, which begins at the first of `peers`. If that is late while a
    /// client waits, `attempt` also runs at the second, provided that it is healthy and at this site.
    pub(crate) async fn run_hedged<T, F: Future<Output = Outcome<T>>>(
        &self,
        peers: &[Arc<Peer>],
        first: impl Future<Output = Outcome<T>>,
        attempt: impl FnOnce(Arc<Peer>) -> F,
    ) -> Outcome<T> {
        let is_useful = |pair: &&[Arc<Peer>; 2]| {
            !pair[1].is_remote
                && pair.iter().all(|peer| peer.get_health() == Health::Healthy)
                && JobContext::get_current_class().is_request()
        };
        let Some(pair) = peers.first_chunk().filter(is_useful) else { return first.await };
        let round_trips =
            pair.iter().filter(|peer| !peer.is_self).map(|peer| peer.get_round_trip());
        let delay = 2 * round_trips.max().unwrap_or_default() + LATE_MARGIN;
        let second = async { Box::pin(attempt(pair[1].clone())).await };
        self.hedge_budget.run_attempts(delay, first, second).await
    }

    /// Like `try_in_order`, with the second attempt of `run_hedged`.
    pub(crate) async fn try_hedged<T, F: Future<Output = Outcome<T>>>(
        self: &Arc<Self>,
        peers: Peers,
        attempt: impl Fn(Arc<Peer>) -> F,
    ) -> Outcome<T> {
        self.run_hedged(&peers, self.try_in_order(peers.clone(), &attempt), &attempt).await
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;
    use crate::rpc::Failure;

    /// Returns the attempt that decides a call whose first attempt takes `duration`.
    async fn run_call(budget: &HedgeBudget, duration: Duration, second: Outcome<u32>) -> u32 {
        budget.record_calls(1);
        let first = async {
            sleep(duration).await;
            Ok(1)
        };
        budget.run_attempts(LATE_MARGIN, first, ready(second)).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn second_attempt_counts_only_if_the_first_is_late_and_it_succeeds() {
        let budget = HedgeBudget::default();
        assert_eq!(run_call(&budget, LATE_MARGIN / 2, Ok(2)).await, 1);
        assert_eq!(run_call(&budget, LATE_MARGIN * 2, Ok(2)).await, 2);
        assert_eq!(run_call(&budget, LATE_MARGIN * 2, Err(Failure::Absent)).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn overload_adds_a_twentieth_of_the_calls_and_fifty_calls_a_second() {
        let budget = HedgeBudget::default();
        let count_hedges = |attempt_count, call_count| {
            let try_spend = |_: &u32| {
                budget.record_calls(call_count);
                budget.try_spend(1)
            };
            (0..attempt_count).filter(try_spend).count()
        };
        assert_eq!([count_hedges(100, 0), count_hedges(10_000, 1)], [64, 500]);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(count_hedges(100, 0), 50);
        assert_eq!(run_call(&budget, LATE_MARGIN * 2, Ok(2)).await, 1);
    }
}
