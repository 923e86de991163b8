//! Commands: what a node asks of the leader of a log. A replica that receives one leads.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use deltastore_model::api::convert_time;
use deltastore_model::{
    BranchRequest, ChangeId, ClosedTimes, Error, ErrorCode, FilePath, Lock, LockAction,
    LockOutcome, LockRequest, LogHead, LogOperation, Name, NumberQuery, Partition, Site, SiteState,
    VersionId,
};
use deltastore_runtime::progress::run_until_stalled;
use deltastore_store::{Catalog, Result as StoreResult};
use futures::FutureExt;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::branches::CreatedBranch;
use super::state::{DepotLog, Leadership, Submission, find_substitute, list_candidates};
use crate::consensus::{Vote, VotingRule};
use crate::replication::{LearnLog, VersionKey};
use crate::rpc::{
    Failure, FanOut, Health, Outcome, Peer, ProbePeer, Replies, Request, View,
    compute_encoded_size, compute_transfer_timeout,
};
use deltastore_store::BranchRefusal;

/// A replica with more unnumbered changes than this does not list them.
const LISTED_CHANGE_COUNT_MAX: usize = 16_384;
/// More locks than fit this size are not sent to the voters, which list their whole backlog.
const LISTED_LOCK_BYTES_MAX: usize = 32 << 10;
/// A submission without progress for this long waits for changes, as it would at another leader.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a late leader is awaited: about what it costs to replace one that was only slow. Two round
/// trips of that pass before it is suspected, but a suspicion lasts at least the minimum.
const LEADER_GRACE: Duration = Duration::from_millis(400);
const LEADER_GRACE_MIN: Duration = Duration::from_millis(200);
/// A collection of changes that takes longer than this may be copying a large gap.
const LAG_PROBE_INTERVAL: Duration = Duration::from_millis(400);
const SUBMISSION_COUNT_MAX: u32 = 3;
const BALLOT_COUNT_MAX: u32 = 3;
/// Grows with each lost ballot, so that one of two competing leaders finishes its round.
const BALLOT_BACKOFF: Duration = Duration::from_millis(150);
/// A time that is at most this far ahead of the cluster's is awaited instead of refused.
const CLOCK_WAIT_MAX_US: i64 = 2_000_000;

/// The reply to each command has a head that includes every entry chosen before the command.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Command {
    /// Reports unnumbered changes of the sender, possibly none, and does not wait for them.
    Refresh(Vec<ChangeId>),
    /// Numbers one change, if any site has it.
    NumberChange(ChangeId),
    /// Numbers the changes of `depot` that the voters and the sender's site hold, and then closes
    /// it through `close_time_us`.
    NumberDepot {
        depot: String,
        close_time_us: Option<i64>,
    },
    Lock(LockRequest),
    /// Numbers `ids`, whose collection began `age` ago, and then creates the branch.
    Branch {
        request: Box<BranchRequest>,
        ids: Vec<ChangeId>,
        age: Duration,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SubmitCommand {
    partition: Partition,
    sender: Name,
    command: Command,
    /// The candidates before the receiver from which the sender gets no reply.
    silent_names: Vec<Name>,
    /// Whether the sender has passed over no candidate, so that a slow receiver has a substitute.
    is_first_choice: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Decision {
    pub(super) announcement: LearnLog,
    pub(super) lock_outcome: Option<LockOutcome>,
    /// Replaces `lock_outcome`; see `decide_acquisition`.
    pub(super) unconfirmed_path: Option<FilePath>,
    pub(super) branch: Option<Box<Result<CreatedBranch, BranchRefusal>>>,
    /// For `NumberDepot`, the leader's `ClosedTimes::get_named_time_us`.
    pub(super) closed_time_us: Option<i64>,
    /// Whether another node may have received the command, and may still carry it out.
    pub(super) has_other_receiver: bool,
}

impl Request for SubmitCommand {
    type Handler = DepotLog;
    /// `None` if another leader kept preempting the receiver. That is no failure, since the sender
    /// would then add the next candidate to the competition.
    type Reply = Option<Decision>;
    const IS_EPOCH_BOUND: bool = true;

    fn get_work_bytes(&self) -> u64 {
        compute_encoded_size(self) as u64
    }

    async fn serve(mut self, log: &Arc<DepotLog>, view: &Arc<View>) -> Outcome<Self::Reply> {
        log.replica.check_ready(view, self.partition)?;
        // A leader that only the sender cannot reach is not replaced: the command is forwarded.
        // That sender may not have heard that it is slow, so the order is this node's.
        let silent_names = std::mem::take(&mut self.silent_names);
        let earlier = list_candidates(view, self.partition).into_iter().take_while(|p| !p.is_self);
        let mut peers = Vec::from_iter(earlier);
        peers.retain(|peer| {
            peer.get_health() == Health::Healthy && silent_names.contains(&peer.name)
        });
        if std::mem::take(&mut self.is_first_choice) {
            // The sender has not heard that this node is slow.
            peers.extend(find_substitute(view, self.partition));
        }
        peers.extend(view.find_peer(&view.name));
        let submit = |peer: Arc<Peer>| match peer.is_self {
            true => self.decide_command(log, view).boxed(),
            false => self.forward_command(log, view, peer).boxed(),
        };
        let is_forwarded = peers.len() > 1;
        let mut decision = log.rpc.try_in_order(peers, submit).await?;
        decision.iter_mut().for_each(|decision| decision.has_other_receiver |= is_forwarded);
        Ok(decision)
    }
}

impl SubmitCommand {
    /// Has `leader` decide, and applies its log, which the sender's site then copies from here.
    async fn forward_command(
        &self,
        log: &Arc<DepotLog>,
        view: &Arc<View>,
        leader: Arc<Peer>,
    ) -> Outcome<Option<Decision>> {
        let mut decision = log.rpc.call_peer(view, &leader, self.clone()).await?;
        if let Some(Decision { announcement, .. }) = &mut decision {
            log.replicator.learn_log(view, self.partition, announcement.head, &leader).await?;
            announcement.source = view.name.clone();
        }
        Ok(decision)
    }

    async fn decide_command(
        &self,
        log: &Arc<DepotLog>,
        view: &Arc<View>,
    ) -> Outcome<Option<Decision>> {
        let (partition, start_time) = (self.partition, Instant::now());
        let start_id = log.replica.check_ready(view, partition)?;
        if let Some(Leadership::Lagging(failure)) = log.leaderships.lock().get(&partition) {
            return Err(failure.clone());
        }
        let required_ids = tokio::select! {
            biased;
            outcome = Box::pin(self.collect_required_changes(log, view)) => outcome?,
            Err(failure) = log.wait_until_lagging(partition) => return Err(failure),
        };
        let (mut unconfirmed_path, mut branch) = (None, None);
        let decide = async {
            let (target, open) = ((partition, start_id), ClosedTimes::default());
            let (depot, time_us) = match &self.command {
                Command::NumberDepot { depot, close_time_us: Some(time_us) } => (depot, time_us),
                Command::Lock(request @ LockRequest { action: LockAction::Acquire(_), .. }) => {
                    let (site, _) = view.layout.find_node(&self.sender).ok_or(Failure::Absent)?;
                    let (head, path) =
                        Box::pin(log.decide_acquisition(view, target, request, site)).await?;
                    unconfirmed_path = path;
                    return Ok(head);
                }
                Command::Branch { request, age, .. } => {
                    let start_time = start_time.checked_sub(*age).unwrap_or(start_time);
                    let (site, _) = view.layout.find_node(&self.sender).ok_or(Failure::Absent)?;
                    let (head, created) = Box::pin(log.decide_branch(
                        view,
                        target,
                        (request, site, start_time),
                        required_ids,
                    ))
                    .await?;
                    branch = Some(created.into());
                    return Ok(head);
                }
                Command::Lock(request) => {
                    let operation = Some((log.create_lock_operation(view, request), u64::MAX));
                    return log.propose_operation(target, required_ids, operation, open).await;
                }
                _ => return log.propose_operation(target, required_ids, None, open).await,
            };
            // A close can outlast the entries of a failed round, so these are chosen before it.
            if !required_ids.is_empty() {
                log.propose_operation(target, required_ids, None, open).await?;
            }
            let find = |catalog: &Catalog| catalog.find_numbered_change(depot, NumberQuery::Last);
            let has_change =
                || Outcome::Ok(log.catalog.access_store(find)?.is_some_and(|last| last.number > 0));
            loop {
                let had_change = has_change()?;
                let closed_times = match had_change {
                    true => Some(ClosedTimes::for_depot(depot, *time_us)),
                    false => {
                        log.catalog.get_closed_times(partition).plan_absent_depot(depot, *time_us)
                    }
                };
                let is_closed = closed_times.is_some();
                let closed_times = closed_times.unwrap_or_default();
                let head = log.propose_operation(target, Vec::new(), None, closed_times).await?;
                // Only the round has made this replica's log current.
                if had_change || !has_change()? {
                    let message = format!("depot={depot:?} has no change; check its name");
                    let error = ErrorCode::NotFound.with_message(message);
                    return is_closed.then_some(head).ok_or(error.into());
                }
            }
        };
        let head = match decide.await {
            Err(Failure::Restarted) => return Ok(None),
            outcome => outcome?,
        };
        let mut lock_outcome = None;
        if let Command::Lock(request) = &self.command {
            lock_outcome = log.get_lock_outcome(request)?;
        }
        let announcement = LearnLog { partition, head, source: view.name.clone() };
        let mut closed_time_us = None;
        if let Command::NumberDepot { depot, .. } = &self.command {
            closed_time_us = log.catalog.get_closed_times(partition).get_named_time_us(depot);
        }
        Ok(Some(Decision {
            announcement,
            closed_time_us,
            lock_outcome,
            unconfirmed_path,
            branch,
            has_other_receiver: false,
        }))
    }

    /// Returns the changes that must have numbers before the command takes effect, and stores them.
    async fn collect_required_changes(
        &self,
        log: &Arc<DepotLog>,
        view: &Arc<View>,
    ) -> Outcome<Vec<ChangeId>> {
        let (site, node) = view.layout.find_node(&self.sender).ok_or(Failure::Absent)?;
        match &self.command {
            Command::Refresh(ids) => {
                let sender = view.get_peer(node);
                log.replicator
                    .ensure_changes(view, self.partition, ids.clone(), Some(&sender))
                    .await?;
                Ok(Vec::new())
            }
            Command::NumberChange(id) => {
                log.obtain_versions(view, self.partition, &[id.get_version_id(0)]).await?;
                Ok(vec![*id])
            }
            Command::NumberDepot { depot, close_time_us } => loop {
                let start_time = Instant::now();
                let ids =
                    log.collect_unnumbered(view, &ListUnnumbered::for_depot(depot), site).await?;
                let Some(time_us) = *close_time_us else { return Ok(ids) };
                // A collection that began before that time may lack saves from before it.
                let age_us = log.compute_age_us(view, time_us)?;
                if age_us >= start_time.elapsed().as_micros() as i64 {
                    return Ok(ids);
                }
                sleep(Duration::from_micros(age_us.min(0).unsigned_abs())).await;
            },
            // The next owner must get the saves that the owner had not released yet.
            Command::Lock(request @ LockRequest { action: LockAction::Break(_), .. }) => {
                log.collect_unnumbered(view, &ListUnnumbered::for_depot(request.validate()?), site)
                    .await
            }
            Command::Lock(
                request @ LockRequest { action: LockAction::Release { saved_change, .. }, .. },
            ) => {
                let mut ids = log.collect_locked_saves(view, self.partition, request, site).await?;
                if let Some(id) = saved_change {
                    log.obtain_versions(view, self.partition, &[id.get_version_id(0)]).await?;
                    ids.push(*id);
                }
                Ok(ids)
            }
            Command::Lock(_) => Ok(Vec::new()),
            Command::Branch { ids, .. } => {
                log.replicator.ensure_changes(view, self.partition, ids.clone(), None).await?;
                let (partition, ids) = (self.partition, ids.clone());
                let select_unnumbered = move |catalog: &Catalog| {
                    let select =
                        |id| catalog.awaits_number(partition, id).map(|is_so| is_so.then_some(id));
                    ids.into_iter().map(select).filter_map(Result::transpose).collect()
                };
                log.catalog.run_job(false, select_unnumbered).await
            }
        }
    }
}

/// Returns the unnumbered changes of a depot that a ready replica holds.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListUnnumbered {
    depot: String,
    /// Selects only the changes that release these locks or have heads of their files, at a cost that
    /// does not grow with the backlog.
    locks: Option<Vec<Lock>>,
}

impl ListUnnumbered {
    pub(super) fn for_depot(depot: &str) -> Self {
        Self { depot: depot.into(), locks: None }
    }

    pub(super) fn for_locks(depot: &str, locks: &[(Lock, Option<ChangeId>)]) -> Self {
        let is_small = compute_encoded_size(&locks) <= LISTED_LOCK_BYTES_MAX;
        let locks = is_small.then(|| locks.iter().map(|(lock, _)| lock.clone()).collect());
        Self { depot: depot.into(), locks }
    }

    fn list_ids(
        &self,
        catalog: &Catalog,
        partition: Partition,
    ) -> StoreResult<Option<Vec<ChangeId>>> {
        let Some(locks) = &self.locks else {
            let count = catalog.count_unnumbered_changes(partition)?;
            let list_ids =
                || catalog.list_unnumbered_changes(partition, Some(&self.depot), usize::MAX);
            return (count <= LISTED_CHANGE_COUNT_MAX as u64).then(list_ids).transpose();
        };
        let mut ids = BTreeSet::from_iter(catalog.list_releasing_changes(locks)?);
        for lock in locks {
            for head in catalog.get_heads(&lock.path)? {
                ids.extend(
                    catalog.awaits_number(partition, head.change_id)?.then_some(head.change_id),
                );
            }
        }
        Ok(Some(ids.into_iter().collect()))
    }
}

impl Request for ListUnnumbered {
    type Handler = DepotLog;
    type Reply = Vote<Option<Vec<ChangeId>>>;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, log: &Arc<DepotLog>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let partition = view.layout.get_partition(&self.depot);
        let start_id = log.replica.check_ready(view, partition)?;
        let ids = log.catalog.run_job(false, move |catalog| self.list_ids(catalog, partition));
        log.replicator.create_vote(view, (partition, start_id), None, ids.await?)
    }
}

/// Returns the rules whose voters hold every save of `depot` that `site` has acknowledged.
pub(super) fn create_collection_rules<'a>(
    view: &'a View,
    depot: &str,
    site: &'a Site,
) -> Vec<VotingRule<'a>> {
    let partition = view.layout.get_partition(depot);
    let mut rules = vec![VotingRule::create_log_majority(view, partition)];
    if site.state == SiteState::Active {
        rules.push(VotingRule::create_site_quorum(site, partition));
    }
    rules
}

fn create_backlog_failure() -> Failure {
    let message = "earlier changes are still waiting for their numbers; \
                   retry, and see `unnumbered_count` in the status of the nodes";
    ErrorCode::Unavailable.with_message(message).into()
}

impl DepotLog {
    /// Fails once this replica is too far behind to lead `partition`. Only a ballot shows that, so it
    /// begins one early, while a slow collection of changes still delays the command.
    async fn wait_until_lagging(self: &Arc<Self>, partition: Partition) -> Outcome<Infallible> {
        loop {
            sleep(LAG_PROBE_INTERVAL).await;
            self.send_to_leader(partition, None)?;
        }
    }

    /// Has the first candidate that can lead `partition` carry out `command`.
    pub(super) async fn submit_command(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        command: Command,
    ) -> Outcome<Decision> {
        let sent_count = &AtomicU32::new(0);
        let submit = |candidates: &[Arc<Peer>], peer: Arc<Peer>| {
            let earlier = candidates.iter().take_while(|other| other.name != peer.name);
            let is_first_choice = earlier.clone().next().is_none();
            let silent = earlier.filter(|other| other.get_health() != Health::Healthy);
            let silent_names = silent.map(|other| other.name.clone()).collect();
            let (sender, command) = (view.name.clone(), command.clone());
            let request =
                SubmitCommand { partition, sender, command, silent_names, is_first_choice };
            sent_count.fetch_add(1, Ordering::Relaxed);
            self.rpc.call_peer(view, &peer, request).inspect(|outcome| {
                if matches!(outcome, Err(Failure::NotSent(_))) {
                    sent_count.fetch_sub(1, Ordering::Relaxed);
                }
            })
        };
        for _ in 0..SUBMISSION_COUNT_MAX {
            let candidates = list_candidates(view, partition);
            let submit = |peer| submit(&candidates, peer);
            let round_trip = candidates.first().map(|leader| leader.get_round_trip());
            let grace = LEADER_GRACE
                .saturating_sub(2 * round_trip.unwrap_or_default())
                .max(LEADER_GRACE_MIN);
            let outcome = tokio::select! {
                biased;
                outcome = self.rpc.try_with_grace(candidates.clone(), grace, submit) => outcome,
                never = self.warn_successor(view, &candidates) => match never {},
            };
            if let Some(mut decision) = outcome.map_err(Failure::into_read_failure)? {
                decision.has_other_receiver |= sent_count.load(Ordering::Relaxed) > 1;
                return Ok(decision);
            }
        }
        Err(Failure::Restarted)
    }

    /// Has the second candidate probe a suspected leader during its grace. Otherwise that candidate would
    /// forward the command to the leader, and wait for a suspicion of its own.
    async fn warn_successor(&self, view: &Arc<View>, candidates: &[Arc<Peer>]) -> Infallible {
        if let [leader, successor, ..] = candidates
            && leader.get_health() == Health::Healthy
        {
            self.rpc.wait_until_unhealthy(leader, Health::Suspect).await;
            let _ = self.rpc.call_peer(view, successor, ProbePeer(leader.name.clone())).await;
        }
        std::future::pending().await
    }

    /// Fails at once if this node cannot have `subject`, such as locks, decided and applied here.
    pub(super) fn check_reachable_voters(
        &self,
        view: &View,
        partition: Partition,
        subject: &str,
    ) -> Result<(), Error> {
        if !VotingRule::create_log_majority(view, partition).is_reachable(view) {
            return Err(ErrorCode::InsufficientSites.with_message(format!(
                "{subject} need a majority of sites, which site={} does not reach; retry when it does",
                self.rpc.site_name
            )));
        }
        if !VotingRule::create_site_quorum(view.get_site(), partition).is_reachable(view) {
            let message = format!("node={} reaches no quorum of its site", view.name);
            return Err(Failure::NoReply(message).into());
        }
        Ok(())
    }

    /// Makes a quorum of this site apply the log that `decision` names.
    pub(super) async fn announce_locally(
        self: &Arc<Self>,
        view: &Arc<View>,
        decision: &Decision,
    ) -> Outcome<()> {
        let announce =
            |peer: Arc<Peer>| self.rpc.call_peer(view, &peer, decision.announcement.clone());
        let target = (view.get_site(), decision.announcement.partition);
        self.rpc.gather_quorum(view, target, FanOut::Complete, announce).await.map(drop)
    }

    pub(super) fn create_lock_operation(&self, view: &View, request: &LockRequest) -> LogOperation {
        let time_us = self.proposer.estimate_time_us(view);
        let time_us = time_us.unwrap_or(self.executor.get_time_us() as i64);
        LogOperation::Lock { request: request.clone(), time_us }
    }

    pub(super) fn get_lock_outcome(&self, request: &LockRequest) -> Outcome<Option<LockOutcome>> {
        let depot = request.validate()?;
        self.catalog.access_store(|catalog| catalog.get_lock_outcome(depot, request.id))
    }

    /// Returns the head of a round of this node for a `Submission` with these fields.
    pub(super) async fn propose_operation(
        self: &Arc<Self>,
        (partition, start_id): (Partition, u64),
        required_ids: Vec<ChangeId>,
        operation: Option<(LogOperation, u64)>,
        closed_times: ClosedTimes,
    ) -> Outcome<LogHead> {
        let timeout =
            SUBMISSION_TIMEOUT + compute_transfer_timeout(compute_encoded_size(&operation) as u64);
        for ballot_index in 0..BALLOT_COUNT_MAX {
            let (reply, receiver) = oneshot::channel();
            let (required_ids, operation) = (required_ids.clone(), operation.clone());
            let closed_times = closed_times.clone();
            let progress = self.send_to_leader(
                partition,
                Some(Submission { start_id, required_ids, operation, closed_times, reply }),
            )?;
            let reply = run_until_stalled(timeout, pin!(progress.receive_progress(receiver))).await;
            if let Ok(head) = reply.ok_or_else(create_backlog_failure)? {
                return Ok(head);
            }
            if let Some(Leadership::Ended { failure, .. } | Leadership::Lagging(failure)) =
                self.leaderships.lock().get(&partition)
                && !matches!(failure, Failure::Restarted)
            {
                return Err(failure.clone());
            }
            // Another ballot would preempt the substitute, to which the sender turns next.
            if find_substitute(&self.rpc.get_view(), partition).is_some() {
                break;
            }
            self.executor.sleep_with_jitter(BALLOT_BACKOFF * ballot_index).await;
        }
        Err(Failure::Restarted)
    }

    /// Stores and returns the unnumbered changes of `query` that the voters and `site` hold.
    pub(super) async fn collect_unnumbered(
        self: &Arc<Self>,
        view: &Arc<View>,
        query: &ListUnnumbered,
        site: &Site,
    ) -> Outcome<Vec<ChangeId>> {
        self.collect_from_voters(view, query, &create_collection_rules(view, &query.depot, site))
            .await
    }

    /// Returns the unnumbered changes of `query` that the voters of each rule hold, each with one holder.
    pub(super) async fn list_unnumbered(
        self: &Arc<Self>,
        view: &Arc<View>,
        query: &ListUnnumbered,
        rules: &[VotingRule<'_>],
    ) -> Outcome<Replies<Vec<ChangeId>>> {
        let mut polls = Vec::new();
        for rule in rules {
            polls.push(self.proposer.collect_votes(view, rule, query.clone()));
        }
        let (mut all_ids, mut replies) = (BTreeSet::new(), Vec::new());
        for (peer, vote) in try_join_all(polls).await?.into_iter().flatten() {
            let mut ids = vote.state.ok_or_else(create_backlog_failure)?;
            ids.retain(|id| all_ids.insert(*id));
            replies.push((peer, ids));
        }
        Ok(replies)
    }

    /// Stores and returns the changes of `list_unnumbered`.
    pub(super) async fn collect_from_voters(
        self: &Arc<Self>,
        view: &Arc<View>,
        query: &ListUnnumbered,
        rules: &[VotingRule<'_>],
    ) -> Outcome<Vec<ChangeId>> {
        let (partition, mut all_ids) = (view.layout.get_partition(&query.depot), BTreeSet::new());
        for (peer, ids) in self.list_unnumbered(view, query, rules).await? {
            all_ids.extend(ids.iter().copied());
            self.replicator.ensure_changes(view, partition, ids, Some(&peer)).await?;
        }
        Ok(all_ids.into_iter().collect())
    }

    /// Returns how far the cluster's time is past `time_us`, which may be slightly in the future.
    fn compute_age_us(&self, view: &View, time_us: i64) -> Outcome<i64> {
        let now_us = self.proposer.estimate_time_us(view).ok_or(Failure::NotReady)?;
        let age_us = now_us.saturating_sub(time_us);
        if age_us >= -CLOCK_WAIT_MAX_US {
            return Ok(age_us);
        }
        let (time, now) = (convert_time(time_us), convert_time(now_us));
        let error = if self.proposer.is_future_time(view, time_us - CLOCK_WAIT_MAX_US) {
            ErrorCode::InvalidRequest.with_message(format!(
                "at={time} is in the future, since the cluster's time is {now}; \
                 name an earlier time, or correct the clocks"
            ))
        } else {
            ErrorCode::Unavailable.with_message(format!(
                "at={time} has passed at only one of the two sites that answer, and the clock of \
                 the other shows {now}; retry when a third site answers, or correct the clocks"
            ))
        };
        Err(error.into())
    }

    /// Stores the changes of those of `ids` that are in `partition`, and returns the other ids.
    /// It fails if a site that may have one cannot say so.
    pub(super) async fn obtain_versions(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        ids: &[VersionId],
    ) -> Outcome<Vec<VersionId>> {
        let keys = Vec::from_iter(ids.iter().copied().map(VersionKey::from));
        let (mut found, outcome) =
            self.catalog_reader.find_versions_in_batches(partition, &keys).await;
        found.retain(|_, version| {
            view.layout.get_partition(version.entry.path.get_depot()) == partition
        });
        let stored = found.values().filter(|version| !version.is_inherited());
        let change_ids = stored.map(|version| version.change_id).collect();
        self.replicator.ensure_changes(view, partition, change_ids, None).await?;
        outcome?;
        Ok(ids.iter().copied().filter(|id| !found.contains_key(id)).collect())
    }
}
