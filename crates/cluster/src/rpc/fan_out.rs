//! Sending one operation to several nodes: failover, quorums and retries.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Error, Partition, Site};
use deltastore_runtime::progress::{ProgressLock, run_with_deadline};
use futures::future::{OptionFuture, select_all};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout_at};

use super::call::Rpc;
use super::failure::{Failure, Outcome};
use super::peer::{Health, Peer, SUSPICION_GRACE, WAN_SUSPICION_GRACE};
use super::request::{REQUEST_TIMEOUT, Request};
use super::request_timer::Step;
use super::view::{Peers, View};

/// A smaller content costs a fallback holder less than the wait for a suspected holder would.
const GRACE_BYTES_MIN: u64 = 1 << 20;
const WAN_GRACE_BYTES_MIN: u64 = 64 << 10;
/// A reply is late after twice the shortest round trip and this margin.
const HEDGE_MARGIN: Duration = Duration::from_millis(3);

pub(crate) type Replies<T> = Vec<(Arc<Peer>, T)>;

/// The successes of a fan-out that ended without enough of them. They prove no absence.
pub(crate) struct InsufficientReplies<T>(pub Replies<T>);

impl<T> From<InsufficientReplies<T>> for Failure {
    fn from(_: InsufficientReplies<T>) -> Self {
        Self::NotReady
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FanOut {
    /// Asks as few replicas as possible, and the others when one fails or is suspected.
    Minimal,
    /// The same, and also when a reply is late. It suits short requests within a site.
    Hedged,
    /// Asks all replicas, and lets the calls finish after a quorum has replied.
    Complete,
}

/// Returns the failure to report. One that never left the sender says the least, and one node's
/// absence of data says less than another's inability to answer.
fn select_failure(earlier: Failure, later: Failure) -> Failure {
    let get_rank = |failure: &Failure| match failure {
        Failure::Absent => 0,
        Failure::NotSent(_) => 1,
        _ => 2,
    };
    if get_rank(&later) > get_rank(&earlier) { later } else { earlier }
}

fn select_grace(is_remote: bool, size: u64) -> Duration {
    match (is_remote, size) {
        (true, WAN_GRACE_BYTES_MIN..) => WAN_SUSPICION_GRACE,
        (false, GRACE_BYTES_MIN..) => SUSPICION_GRACE,
        _ => Duration::ZERO,
    }
}

impl Rpc {
    /// Returns the first success of `attempt` on `peers`, healthy ones first. The next peer is
    /// tried as soon as the latest fails or is suspected, while earlier attempts continue. Only
    /// one attempt at a time makes a slow transfer.
    pub(crate) async fn try_in_order<T, F: Future<Output = Outcome<T>>>(
        self: &Arc<Self>,
        peers: Peers,
        attempt: impl Fn(Arc<Peer>) -> F,
    ) -> Outcome<T> {
        self.try_with_grace(peers, Duration::ZERO, attempt).await
    }

    /// Like `try_in_order`, but after the first peer all others are tried at once, so that it takes
    /// two timeouts at most.
    pub(crate) async fn try_first_then_all<T, F: Future<Output = Outcome<T>>>(
        &self,
        mut peers: Peers,
        attempt: impl Fn(Arc<Peer>) -> F,
    ) -> Outcome<T> {
        peers.sort_by_cached_key(|peer| peer.get_health());
        let (others, mut failure) = (peers.split_off(peers.len().min(1)), Failure::Absent);
        for group in [peers, others] {
            let mut attempts = FuturesUnordered::from_iter(group.into_iter().map(&attempt));
            while let Some(outcome) = attempts.next().await {
                match outcome {
                    Err(next) if !next.is_final() => failure = select_failure(failure, next),
                    outcome => return outcome,
                }
            }
        }
        Err(failure)
    }

    /// Like `try_in_order`, for storing `size` bytes. A fallback holder lacks the bases, so a
    /// suspected holder has a grace unless the content is small.
    pub(crate) async fn try_holders<T, F: Future<Output = Outcome<T>>>(
        self: &Arc<Self>,
        peers: Peers,
        size: u64,
        attempt: impl Fn(Arc<Peer>) -> F,
    ) -> Outcome<T> {
        let grace = select_grace(peers.first().is_some_and(|peer| peer.is_remote), size);
        self.try_with_grace(peers, grace, attempt).await
    }

    /// Calls `peer`, and fails when `try_holders` would also try the next holder.
    pub(crate) async fn call_holder<R: Request>(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        size: u64,
        request: R,
    ) -> Outcome<R::Reply> {
        tokio::select! {
            biased;
            () = self.wait_until_silent(peer, select_grace(peer.is_remote, size)) => {
                Err(Failure::NoReply(format!("node={} is silent", peer.name)))
            }
            outcome = self.call_peer(view, peer, request) => outcome,
        }
    }

    /// Like `try_in_order`, but the next peer is tried only once a peer has been suspected for
    /// `grace`. So all callers together wait that long once.
    pub(crate) async fn try_with_grace<T, F: Future<Output = Outcome<T>>>(
        self: &Arc<Self>,
        mut peers: Peers,
        grace: Duration,
        attempt: impl Fn(Arc<Peer>) -> F,
    ) -> Outcome<T> {
        peers.sort_by_cached_key(|peer| peer.is_silent_for(grace).then(|| peer.get_health()));
        let (transfer_lock, attempt) = (&ProgressLock::default(), &attempt);
        let (mut attempts, mut failure) = (FuturesUnordered::new(), Failure::Absent);
        for index in 0..=peers.len() {
            let peer = peers.get(index);
            if let Some(peer) = peer {
                attempts.push(async move {
                    (index, transfer_lock.run_locked_if_slow(|| attempt(peer.clone())).await)
                });
            }
            let suspicion = peer.map(|peer| self.wait_until_silent(peer, grace));
            let mut suspicion = pin!(OptionFuture::from(suspicion));
            while !attempts.is_empty() {
                tokio::select! {
                    biased;
                    Some((finished_index, outcome)) = attempts.next() => {
                        match outcome {
                            Err(next) if !next.is_final() => failure = select_failure(failure, next),
                            outcome => return outcome,
                        }
                        if finished_index == index {
                            break;
                        }
                    }
                    _ = &mut suspicion, if peer.is_some() => break,
                }
            }
        }
        Err(failure)
    }

    /// Returns successes of `attempt` from a quorum of the replicas of `partition` at `site`.
    pub(crate) async fn gather_quorum<T: Send + 'static, F>(
        self: &Arc<Self>,
        view: &View,
        (site, partition): (&Site, Partition),
        fan_out: FanOut,
        attempt: impl Fn(Arc<Peer>) -> F,
    ) -> Outcome<Replies<T>>
    where
        F: Future<Output = Outcome<T>> + Send + 'static,
    {
        let mut first = view.get_replicas(site, partition);
        let mut reserve = Vec::new();
        if fan_out != FanOut::Complete {
            let self_count = usize::from(first[0].is_self);
            if let others @ [_, ..] = &mut first[self_count..] {
                others.rotate_left(self.executor.generate_random() as usize % others.len());
            }
            first.sort_by_cached_key(|peer| {
                (peer.get_health(), !peer.is_self && view.is_avoided(peer))
            });
            let is_quorum = |count: &usize| {
                site.has_quorum(partition, |name| {
                    first[..*count].iter().any(|peer| peer.name == *name)
                })
            };
            let count = (1..first.len()).find(is_quorum).unwrap_or(first.len());
            reserve = first.split_off(count);
        }
        let start_attempt = |peer: Arc<Peer>| {
            let future = attempt(peer.clone());
            async move { (peer, future.await) }
        };
        let mut attempts: FuturesUnordered<_> = first.iter().cloned().map(start_attempt).collect();
        let mut suspicion = pin!(async {
            let watch = |peer| Box::pin(self.wait_until_unhealthy(peer, Health::Suspect));
            let round_trip =
                first.iter().filter(|peer| !peer.is_self).map(|peer| peer.get_round_trip());
            let hedge_delay = 2 * round_trip.max().unwrap_or_default() + HEDGE_MARGIN;
            tokio::select! {
                biased;
                _ = select_all(first.iter().map(watch)) => {}
                () = sleep(hedge_delay), if fan_out == FanOut::Hedged => {}
            }
        });
        let (mut replies, mut failure): (Replies<T>, _) = (Vec::new(), Failure::Absent);
        while !site.has_quorum(partition, |name| replies.iter().any(|(peer, _)| peer.name == *name))
        {
            tokio::select! {
                biased;
                next = attempts.next() => match next {
                    Some((peer, Ok(reply))) => {
                        replies.push((peer, reply));
                        continue;
                    }
                    Some((_, Err(next))) if next.is_final() => return Err(next),
                    Some((_, Err(next))) => failure = select_failure(failure, next),
                    None => return Err(failure),
                },
                () = &mut suspicion, if !reserve.is_empty() => {}
            }
            attempts.extend(reserve.drain(..).map(start_attempt));
        }
        if fan_out == FanOut::Complete && !attempts.is_empty() {
            self.executor.spawn_task(attempts.for_each(|_| async {}));
        }
        Ok(replies)
    }

    /// Runs `attempt` on all `peers` and returns the successes once they satisfy `is_sufficient`.
    /// Fails if every attempt has ended before that.
    pub(crate) async fn gather_replies<T, F: Future<Output = Outcome<T>>>(
        &self,
        peers: Peers,
        attempt: impl Fn(Arc<Peer>) -> F,
        is_sufficient: impl Fn(&Replies<T>) -> bool,
    ) -> Result<Replies<T>, InsufficientReplies<T>> {
        self.gather_with_grace(peers, attempt, is_sufficient, |_| Duration::ZERO).await
    }

    /// Like `gather_replies`, but waits for a further reply for as long as `select_grace` says of
    /// the sufficient ones.
    pub(crate) async fn gather_with_grace<T, F: Future<Output = Outcome<T>>>(
        &self,
        peers: Peers,
        attempt: impl Fn(Arc<Peer>) -> F,
        is_sufficient: impl Fn(&Replies<T>) -> bool,
        select_grace: impl Fn(&Replies<T>) -> Duration,
    ) -> Result<Replies<T>, InsufficientReplies<T>> {
        let start_attempt = |peer: Arc<Peer>| {
            let future = attempt(peer.clone());
            async move { (peer, future.await) }
        };
        let mut attempts: FuturesUnordered<_> = peers.into_iter().map(start_attempt).collect();
        let (mut replies, mut deadline) = (Vec::new(), None);
        loop {
            let next = match deadline {
                Some(deadline) => timeout_at(deadline, attempts.next()).await.unwrap_or(None),
                None => attempts.next().await,
            };
            let Some((peer, outcome)) = next else { break };
            if let Ok(reply) = outcome {
                replies.push((peer, reply));
                if is_sufficient(&replies) {
                    let grace = select_grace(&replies);
                    if grace.is_zero() {
                        return Ok(replies);
                    }
                    deadline.get_or_insert(Instant::now() + grace);
                }
            }
        }
        if is_sufficient(&replies) { Ok(replies) } else { Err(InsufficientReplies(replies)) }
    }
}

/// How long a failed operation is repeated before its error goes to the user.
const RETRY_DURATION: Duration = Duration::from_secs(1);

/// Repeats `attempt`, which receives its index, until it succeeds, is refused, has failed for
/// `RETRY_DURATION`, or reaches `deadline`, which progress extends as in `run_until`.
pub(crate) async fn retry_until<T, F: Future<Output = Outcome<T>>>(
    deadline: Instant,
    mut attempt: impl FnMut(u32) -> F,
) -> Outcome<T> {
    let (step, mut index, mut first_failure_time) = (Step::begin(deadline), 0, None);
    loop {
        let outcome = run_with_deadline(step.deadline, REQUEST_TIMEOUT, pin!(attempt(index))).await;
        let failure = match outcome {
            None => return step.finish(Err(Failure::from_timeout())),
            Some(outcome @ (Ok(_) | Err(Failure::Refused(_) | Failure::Full(_)))) => {
                return step.finish(outcome);
            }
            Some(Err(failure)) => failure,
        };
        let pause = Duration::from_millis(((1 << (2 * index.min(4))) - 1).min(200));
        let failure_duration = first_failure_time.get_or_insert_with(Instant::now).elapsed();
        if failure_duration > RETRY_DURATION || Instant::now() + pause >= step.deadline {
            return step.finish(Err(failure));
        }
        sleep(pause).await;
        index += 1;
    }
}

/// Runs `steps`, each of which may start a timeout of its own, and fails at `deadline`, or
/// `REQUEST_TIMEOUT` after their last progress if that is later. Earlier failures of the same
/// request shorten `deadline`; see `RequestTimer`.
pub(crate) async fn run_until<T, E: From<Failure> + Clone + Into<Error>>(
    deadline: Instant,
    steps: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let step = Step::begin(deadline);
    let result = run_with_deadline(step.deadline, REQUEST_TIMEOUT, pin!(steps)).await;
    step.finish(result.unwrap_or_else(|| Err(Failure::from_timeout().into())))
}
