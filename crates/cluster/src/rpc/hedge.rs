//! A second attempt of a short read whose node is slow, although it answers pings.
//!
//! In an overloaded site every reply is late, so second attempts have a budget. One that is answered in
//! time shows that there is no such overload, and is not charged.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use deltastore_scheduler::JobContext;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::call::Rpc;
use super::failure::Outcome;
use super::peer::{Health, Peer};
use super::view::{Peers, View};

/// A reply is late after twice the round trip and this margin.
const LATE_MARGIN: Duration = Duration::from_millis(10);
/// Second attempts may add one call for this many calls within the site.
const CALLS_PER_HEDGE: u32 = 20;
/// They may add this many more at once.
const BURST_CALL_COUNT: u32 = 64;
/// The usual rounds and calls of a read from a quorum.
const QUORUM_ROUND_COUNT: u32 = 2;
const QUORUM_CALL_COUNT: u32 = 4;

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
    /// if the budget allows its `call_count` calls.
    async fn run_attempts<T, E>(
        &self,
        (delay, call_count): (Duration, u32),
        first: impl Future<Output = Result<T, E>>,
        second: impl Future<Output = Option<T>>,
    ) -> Result<T, E> {
        let hedge = async {
            sleep(delay).await;
            self.run_if_admitted((delay, call_count), second).await
        };
        tokio::select! {
            biased;
            outcome = first => outcome,
            Some(value) = hedge => Ok(value),
        }
    }

    /// Runs `attempt` if the budget allows `call_count` calls, and refunds a success within `delay`.
    async fn run_if_admitted<T>(
        &self,
        (delay, call_count): (Duration, u32),
        attempt: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        let start_time = Instant::now();
        let value = self.try_spend(call_count).then_some(attempt)?.await?;
        if start_time.elapsed() < delay {
            self.record_calls(call_count * CALLS_PER_HEDGE);
        }
        Some(value)
    }
}

/// Returns the time after which `round_count` serial calls to those of `peers` at this site are late.
fn compute_late_delay(peers: &[Arc<Peer>], round_count: u32) -> Duration {
    let others = peers.iter().filter(|peer| !peer.is_self && !peer.is_remote);
    2 * round_count * others.map(|peer| peer.get_round_trip()).max().unwrap_or_default()
        + LATE_MARGIN
}

impl Rpc {
    /// Runs a client's second `attempt`, a read from a quorum in `call_count` calls, if the budget allows it.
    pub async fn run_client_hedge<T>(
        &self,
        call_count: u32,
        attempt: impl Future<Output = T>,
    ) -> Option<T> {
        let view = self.get_view();
        let mut peers = view.get_site_peers(view.get_site());
        // The round trip of a peer that is never called is only a guess.
        peers.sort_by_cached_key(|peer| (peer.is_self, peer.get_round_trip()));
        let delay = compute_late_delay(&peers[..peers.len().min(1)], QUORUM_ROUND_COUNT);
        self.hedge_budget.run_if_admitted((delay, call_count), attempt.map(Some)).await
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
        let second = async { Box::pin(attempt(pair[1].clone())).await.ok() };
        self.hedge_budget.run_attempts((delay, 1), first, second).await
    }

    /// Returns the outcome of `first`, a read in up to `QUORUM_ROUND_COUNT` rounds at the local `replicas`.
    /// If that is late while a client waits, `second` also runs, and chooses its replicas again.
    pub(crate) async fn run_hedged_read<T, E>(
        &self,
        replicas: &[Arc<Peer>],
        first: impl Future<Output = Result<T, E>>,
        second: impl Future<Output = Option<T>>,
    ) -> Result<T, E> {
        let healthy_replicas = replicas.iter().filter(|peer| peer.get_health() == Health::Healthy);
        if healthy_replicas.count() < 2 || !JobContext::get_current_class().is_request() {
            return first.await;
        }
        let delay = compute_late_delay(replicas, QUORUM_ROUND_COUNT);
        self.hedge_budget.run_attempts((delay, QUORUM_CALL_COUNT), first, second).await
    }

    /// Like `try_in_order`, and each attempt has the second attempt of `run_hedged`. Among adjacent
    /// `peers` of this site, the avoided ones come last.
    pub(crate) async fn try_hedged<T, F: Future<Output = Outcome<T>>>(
        self: &Arc<Self>,
        mut peers: Peers,
        attempt: impl Fn(Arc<Peer>) -> F,
    ) -> Outcome<T> {
        let view = self.get_view();
        for neighbors in peers.chunk_by_mut(|left, right| !left.is_remote && !right.is_remote) {
            neighbors.sort_by_key(|peer| !peer.is_self && view.is_avoided(peer));
        }
        let (peers, attempt) = (&peers, &attempt);
        let run_attempt = |peer: Arc<Peer>| {
            let index = peers.iter().position(|other| Arc::ptr_eq(other, &peer)).unwrap_or(0);
            self.run_hedged(&peers[index..], attempt(peer), attempt)
        };
        self.try_in_order(peers.clone(), run_attempt).await
    }
}

/// Returns at once, unless `peer` is the only avoided one of `replicas`. Then it returns when the replies
/// of the others are late, so that a quorum for several rounds mostly forms without `peer`.
pub(crate) async fn wait_if_avoided(view: &View, replicas: &[Arc<Peer>], peer: &Peer) {
    if !peer.is_self
        && replicas.len() > 2
        && view.is_avoided(peer)
        && replicas.iter().filter(|other| other.is_slow() || other.is_silent()).count() == 1
    {
        sleep(compute_late_delay(replicas, 1)).await;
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
        let outcome: Outcome<u32> =
            budget.run_attempts((LATE_MARGIN, 1), first, ready(second.ok())).await;
        outcome.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn second_attempt_counts_only_if_the_first_is_late_and_it_succeeds() {
        let budget = HedgeBudget::default();
        assert_eq!(run_call(&budget, LATE_MARGIN / 2, Ok(2)).await, 1);
        assert_eq!(run_call(&budget, LATE_MARGIN * 2, Ok(2)).await, 2);
        assert_eq!(run_call(&budget, LATE_MARGIN * 2, Err(Failure::Absent)).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn only_late_second_attempts_use_up_the_budget() {
        for (duration, expected_count) in [(LATE_MARGIN / 2, 200), (LATE_MARGIN, 2)] {
            let budget = HedgeBudget::default();
            let mut success_count = 0;
            for _ in 0..200 {
                let attempt = async {
                    sleep(duration).await;
                    Some(())
                };
                let result = budget.run_if_admitted((LATE_MARGIN, 32), attempt).await;
                success_count += usize::from(result.is_some());
            }
            assert_eq!(success_count, expected_count);
        }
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
