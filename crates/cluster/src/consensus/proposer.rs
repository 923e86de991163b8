//! Sending a motion to its voters and counting their votes.
//!
//! A vote counts only if its voter's generation is the one known before the motion was sent to
//! any voter. So a vote that an erased disk has lost, and no catch-up has seen, cannot count.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use deltastore_model::{Name, Partition};
use deltastore_runtime::progress::run_until_progress;
use derive_new::new;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::acceptor::Ballot;
use super::clock::{ClockSample, count_clocks_before, estimate_time_us};
use super::rule::VotingRule;
use crate::executor::Executor;
use crate::recovery_stage::RecoveryStage;
use crate::rpc::{Failure, Outcome, Peer, Replies, Request, Rpc, View};

/// A motion is sent again if it lacks only the voters' current generations.
const ATTEMPT_COUNT_MAX: usize = 4;

/// A voter's reply, made after it has synced its state.
#[derive(Serialize, Deserialize)]
pub(crate) struct Vote<S> {
    pub generation: u64,
    pub ready_partitions: BTreeSet<Partition>,
    pub recovery_stage: RecoveryStage,
    pub time_us: u64,
    /// The higher ballot that the voter has promised, if it is against the motion.
    pub objection: Option<Ballot>,
    pub state: S,
}

/// What the latest votes reported.
#[derive(Default)]
struct Reports {
    generations: BTreeMap<Name, u64>,
    clocks: BTreeMap<Name, ClockSample>,
    /// The highest ballot counter that this node has used or seen.
    ballot_count: u64,
}

#[derive(new)]
pub(crate) struct Proposer {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    #[new(default)]
    reports: Mutex<Reports>,
}

impl Proposer {
    /// Returns a new ballot above `promised` and above every objection so far.
    pub fn create_ballot(&self, promised: Ballot) -> Ballot {
        let mut reports = self.reports.lock();
        reports.ballot_count = reports.ballot_count.max(promised.0).saturating_add(1);
        (reports.ballot_count, self.executor.generate_random())
    }

    /// Returns the second-highest clock among the active sites, or `None` if that takes new votes.
    pub fn estimate_time_us(&self, view: &View) -> Option<i64> {
        let clocks = &self.reports.lock().clocks;
        let time_us =
            estimate_time_us(view.get_active_sites(), clocks, self.executor.get_time_us());
        time_us?.try_into().ok()
    }

    /// Returns whether two active sites, and so not only one wrong clock, are before `time_us`.
    pub fn is_future_time(&self, view: &View, time_us: i64) -> bool {
        let clocks = &self.reports.lock().clocks;
        count_clocks_before(view.get_active_sites(), clocks, time_us.max(0) as u64) >= 2
    }

    /// The call continues after the motion is decided, so that its report is recorded. A slow
    /// one ends once `has_failed` is set.
    fn request_vote<S: Send + 'static, R: Request<Reply = Vote<S>>>(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: Arc<Peer>,
        request: R,
        has_failed: Arc<AtomicBool>,
    ) -> impl Future<Output = Outcome<Vote<S>>> + use<S, R> {
        let (proposer, call) = (self.clone(), self.rpc.call_peer(view, &peer, request));
        self.executor.run_parallel(async move {
            let send_time = Instant::now();
            let outcome = run_until_progress(call, || has_failed.load(Ordering::Relaxed)).await;
            let vote = outcome.ok_or(Failure::Restarted)??;
            let sample =
                ClockSample { time_us: vote.time_us, send_time, receive_time: Instant::now() };
            let mut reports = proposer.reports.lock();
            reports.ballot_count = reports.ballot_count.max(vote.objection.unwrap_or_default().0);
            if reports.clocks.get(&peer.name).is_none_or(|known| known.send_time <= send_time) {
                reports.generations.insert(peer.name.clone(), vote.generation);
                reports.clocks.insert(peer.name.clone(), sample);
            }
            Ok(vote)
        })
    }

    /// Sends `request` to the voters of `rule`, and returns the votes if those in favor meet it.
    /// The failure is `Restarted` if a higher ballot or another attempt may succeed at once.
    pub async fn collect_votes<S: Send + Sync + 'static, R>(
        self: &Arc<Self>,
        view: &Arc<View>,
        rule: &VotingRule<'_>,
        request: R,
    ) -> Outcome<Replies<Vote<S>>>
    where
        R: Request<Reply = Vote<S>> + Clone + Sync,
    {
        let groups = view.group_by_replica(rule.sites.iter().copied(), &rule.partitions);
        let is_met = |votes: &Replies<Vote<S>>, generations: Option<&BTreeMap<Name, u64>>| {
            rule.is_met(|name, partition| {
                let (_, vote) = votes.iter().find(|(peer, _)| peer.name == *name)?;
                let is_ready = vote.ready_partitions.contains(&partition);
                let is_counted = generations
                    .is_none_or(|known| known.get(name) == Some(&vote.generation))
                    && (is_ready || !rule.needs_ready(name))
                    && vote.objection.is_none();
                is_counted.then(|| vote.recovery_stage.adjust_for_readiness(is_ready))
            })
        };
        let has_objection =
            |votes: &Replies<Vote<S>>| votes.iter().any(|(_, vote)| vote.objection.is_some());
        for _ in 0..ATTEMPT_COUNT_MAX {
            let generations = self.reports.lock().generations.clone();
            let has_failed = Arc::<AtomicBool>::default();
            let request_vote =
                |peer| self.request_vote(view, peer, request.clone(), has_failed.clone());
            let is_decided = |votes: &Replies<Vote<S>>| is_met(votes, None) || has_objection(votes);
            let voters = view.get_peers(groups.keys());
            let result = self.rpc.gather_replies(voters, request_vote, is_decided).await;
            let has_passed = result.as_ref().is_ok_and(|votes| is_met(votes, Some(&generations)));
            has_failed.store(!has_passed, Ordering::Relaxed);
            let Ok(votes) = result else {
                self.rpc.check_epoch(view)?;
                return Err(Failure::NoReply("too few sites have a quorum that votes".into()));
            };
            if has_passed {
                return Ok(votes);
            }
            if has_objection(&votes) {
                break;
            }
        }
        Err(Failure::Restarted)
    }
}
