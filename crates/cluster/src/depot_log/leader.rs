//! The leader of one partition's log, for one ballot and one epoch.
//!
//! It prepares once. Each round then proposes all undecided entries, so rounds can overlap and
//! arrive in any order. Their size is bounded, so that a round fits into a message. It sends
//! nothing while it has nothing to propose.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{
    ChangeId, ClosedTimes, LockRequestId, LogHead, LogOperation, NumberQuery, Partition,
};
use deltastore_runtime::progress::{ProgressRelay, report_progress};
use deltastore_store::{Catalog, Dependency, NumberingPlan, NumberingQuery, StoreError};
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::state::{DepotLog, Leadership, Submission};
use crate::consensus::{Ballot, LogSuffix, Motion, Vote, VotingRule};
use crate::replication::{CastLogVote, LearnLog, LogState};
use crate::rpc::{Failure, Outcome, Replies, View, compute_encoded_size};

const OVERLAPPING_ROUND_COUNT_MAX: usize = 32;
/// The encoded size of the numbers with their releases that a round adds, and that of its lock
/// requests, each without one item of any size. It also bounds what overlapping rounds repeat.
const ROUND_BYTES_MAX: usize = 1 << 20;
/// The changes that one round adds. It adds none while as many are undecided.
const ROUND_CHANGE_COUNT_MAX: usize = 4096;
/// Applying an entry blocks the catalog's commits, for about a millisecond at this length.
const ENTRY_OPERATION_COUNT_MAX: usize = 256;
/// A candidate that takes longer to learn the chosen log leaves the lead to the next one.
const LEARN_TIMEOUT: Duration = Duration::from_secs(1);
const LEARN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Planning the number of a large change takes longer than this. Lock requests then go ahead of it.
const PLAN_TIMEOUT: Duration = Duration::from_millis(20);
const SEARCH_LENGTH_MAX: usize = 65_536;
const SEARCH_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A change whose time is further ahead of the cluster's than this has a wrong time.
const CLOCK_SKEW_MAX_US: i64 = 1_000_000;
/// About the longest time from a save's acknowledgement until the leader proposes its number. A new
/// leader first needs several WAN round trips for its ballot and the sites' clocks.
const PROPOSAL_DELAY_US: i64 = 1_000_000;

/// Returns the time of a change, at most `now_us`. A wrong time says nothing about when the change
/// was acknowledged, and `now_us` would be after that.
fn limit_time(change_time_us: i64, now_us: i64) -> i64 {
    if change_time_us.saturating_sub(now_us) > CLOCK_SKEW_MAX_US {
        return now_us - PROPOSAL_DELAY_US;
    }
    change_time_us.min(now_us)
}

/// Returns the earliest time that `closed_times` leave for the stored change `id`, and the operation
/// that must precede its number.
fn find_open_time_us(
    catalog: &Catalog,
    closed_times: &ClosedTimes,
    id: ChangeId,
) -> Result<(i64, Option<LogOperation>), StoreError> {
    if closed_times.is_empty() {
        return Ok((i64::MIN, None));
    }
    let version = catalog.get_version(id.get_version_id(0))?.ok_or(StoreError::NotFound)?;
    let depot = version.entry.path.get_depot();
    let last = catalog.find_numbered_change(depot, NumberQuery::Last)?;
    let mut listed_time_us =
        closed_times.get_listed_time_us().filter(|_| last.is_none_or(|last| last.number == 0));
    // Otherwise one listing of all depots would replace the times of every later import.
    let unlisting = (listed_time_us.take_if(|_| version.authored_time_us.is_some()))
        .map(|time_us| LogOperation::Unlist { depot: depot.into(), time_us });
    let closed_time_us = match version.authored_time_us {
        Some(_) => closed_times.get_named_time_us(depot),
        None => closed_times.get_depot_time_us(depot).max(listed_time_us),
    };
    Ok((closed_time_us.map_or(i64::MIN, |time_us| time_us.saturating_add(1)), unlisting))
}

/// Returns the depot and the id that identify the lock request in `operation`.
fn get_request_key(operation: &LogOperation) -> Option<(String, LockRequestId)> {
    let LogOperation::Lock { request, .. } = operation else { return None };
    Some((request.list_paths().first()?.get_depot().into(), request.id))
}

/// What all rounds of one leader share.
#[derive(Clone)]
struct LeaderContext {
    log: Arc<DepotLog>,
    view: Arc<View>,
    partition: Partition,
    start_id: u64,
    ballot: Ballot,
}

impl LeaderContext {
    /// Fails once the epoch has ended or the catalog may have lost what the leader has read.
    fn check_validity(&self) -> Outcome<()> {
        self.log.replica.check_ready(&self.view, self.partition)?;
        self.log.replica.check_start(self.start_id)
    }

    async fn collect_votes(
        &self,
        mut motion: Motion<LogSuffix>,
        closed_times: ClosedTimes,
    ) -> Outcome<Replies<Vote<Option<LogState>>>> {
        self.check_validity()?;
        let rule = VotingRule::create_log_majority(&self.view, self.partition);
        if !rule.is_reachable(&self.view) {
            return Err(Failure::NoReply("no majority of sites is reachable".into()));
        }
        let (partition, leader) = (self.partition, self.view.name.clone());
        let (motion_bytes, whole_motion) = (compute_encoded_size(&motion), motion.clone());
        let omitted_head = match &mut motion {
            Motion::Accept(_, suffix) => {
                self.log.replicator.omit_large_proposal(&self.view, partition, suffix)?
            }
            _ => None,
        };
        let request =
            CastLogVote { partition, leader, motion, omitted_head, motion_bytes, closed_times };
        let collect = || self.log.proposer.collect_votes(&self.view, &rule, request.clone());
        match collect().await {
            Err(Failure::NoReply(_)) if omitted_head.is_some() && rule.is_reachable(&self.view) => {
                let whole_request =
                    CastLogVote { motion: whole_motion, omitted_head: None, ..request.clone() };
                Box::pin(self.push_proposal(whole_request)).await;
                collect().await
            }
            outcome => outcome,
        }
    }

    /// Sends `request` to one replica of each other site in turn, for voters that cannot call this
    /// node. The other replicas fetch its entries from that one.
    async fn push_proposal(&self, request: CastLogVote) {
        let Self { log, view, partition, .. } = self;
        for site in view.get_active_sites().filter(|site| site.name != view.get_site().name) {
            let send = |peer| log.rpc.call_peer(view, &peer, request.clone());
            let _ = log.rpc.try_in_order(view.get_replicas(site, *partition), send).await;
        }
    }

    /// Returns the entries that an earlier leader may have had chosen. The failure is `NotReady` if
    /// this replica lags too far.
    async fn prepare_ballot(&self) -> Outcome<LogSuffix> {
        let replicator = &self.log.replicator;
        for (peer, vote) in
            self.collect_votes(Motion::Prepare(self.ballot), ClosedTimes::default()).await?
        {
            let state = vote.state.ok_or(Failure::Absent)?;
            let transfer = replicator.learn_log(&self.view, self.partition, state.head, &peer);
            timeout(LEARN_TIMEOUT, transfer).await.map_err(|_| Failure::NotReady)??;
            replicator.merge_log_state(&self.view, self.partition, &state, &peer).await?;
        }
        Ok(replicator.get_log_state(self.partition)?.into_suffix())
    }

    /// Applies the chosen log of a majority, without preempting its leader. It repeats a failed
    /// transfer, and fails only if the voters cannot be polled.
    async fn learn_chosen_log(&self) -> Outcome<()> {
        loop {
            let votes = self.collect_votes(Motion::Poll, ClosedTimes::default()).await?;
            let heads = votes.into_iter().filter_map(|(peer, vote)| Some((vote.state?.head, peer)));
            let (head, peer) = heads.max_by_key(|(head, _)| head.length).ok_or(Failure::Absent)?;
            if self.log.replicator.learn_log(&self.view, self.partition, head, &peer).await.is_ok()
            {
                return Ok(());
            }
            sleep(LEARN_RETRY_INTERVAL).await;
        }
    }

    /// Has `suffix` chosen, applies it and announces it.
    async fn run_round(
        self,
        suffix: LogSuffix,
        closed_times: ClosedTimes,
        replies: Vec<oneshot::Sender<LogHead>>,
    ) -> Outcome<LogHead> {
        let Self { log, view, partition, .. } = &self;
        let head = suffix.compute_head();
        self.collect_votes(Motion::Accept(self.ballot, suffix.clone()), closed_times).await?;
        let has_entries = !suffix.entries.is_empty();
        log.replicator.apply_log_entries(*partition, suffix.entries).await?;
        let replicas = view.get_source_sites().flat_map(|site| view.get_replicas(site, *partition));
        for peer in replicas.filter(|peer| has_entries && !peer.is_self) {
            let request = LearnLog { partition: *partition, head, source: view.name.clone() };
            let call = log.rpc.call_peer(view, &peer, request);
            log.executor.spawn_task(async move { drop(call.await) });
        }
        for reply in replies {
            let _ = reply.send(head);
        }
        Ok(head)
    }

    /// Fetches the changes of `dependencies`, and returns those that no site has.
    async fn search_dependencies(self, mut dependencies: Vec<Dependency>) -> Vec<Dependency> {
        let ids: Vec<_> = dependencies.iter().map(|(_, id)| *id).collect();
        let outcome = self.log.obtain_versions(&self.view, self.partition, &ids).await;
        if outcome.is_err() {
            sleep(SEARCH_RETRY_INTERVAL).await;
        }
        let absent_ids = BTreeSet::from_iter(outcome.unwrap_or_default());
        dependencies.retain(|(_, id)| absent_ids.contains(id));
        dependencies
    }
}

struct Leader {
    context: LeaderContext,
    /// The proposed entries that are not known to be chosen.
    suffix: LogSuffix,
    /// The length of the log that this leader has taken over.
    inherited_length: u64,
    /// Those of the promises, and of this leader's rounds.
    closed_times: ClosedTimes,
    /// Those that are in no round yet.
    submissions: Vec<Submission>,
    is_numbering_due: bool,
    absent_dependencies: BTreeSet<Dependency>,
    rounds: FuturesUnordered<BoxFuture<'static, Outcome<LogHead>>>,
    /// At most one call of `search_dependencies`.
    searches: FuturesUnordered<BoxFuture<'static, Vec<Dependency>>>,
    /// At most one plan that has exceeded `PLAN_TIMEOUT`. No number is proposed until it is used.
    slow_plans: FuturesUnordered<BoxFuture<'static, Outcome<NumberingPlan>>>,
    finished_plan: Option<NumberingPlan>,
}

impl Leader {
    /// Leads until a round fails or the context is no longer valid.
    async fn run_rounds(
        context: LeaderContext,
        queue: &mut mpsc::UnboundedReceiver<Option<Submission>>,
    ) -> Outcome<std::convert::Infallible> {
        let suffix = context.prepare_ballot().await?;
        let mut leader = Self {
            inherited_length: suffix.base.length + suffix.entries.len() as u64,
            suffix,
            closed_times: context.log.catalog.get_closed_times(context.partition),
            context,
            submissions: Vec::new(),
            is_numbering_due: true,
            absent_dependencies: BTreeSet::new(),
            rounds: FuturesUnordered::new(),
            searches: FuturesUnordered::new(),
            slow_plans: FuturesUnordered::new(),
            finished_plan: None,
        };
        // This decides or replaces the entries that earlier leaders left on any voter.
        leader.start_round(ClosedTimes::default(), Vec::new());
        let mut messages = Vec::new();
        loop {
            tokio::select! {
                biased;
                Some(head) = leader.rounds.next() => leader.suffix.advance_base(head?),
                Some(dependencies) = leader.searches.next() => {
                    leader.absent_dependencies.extend(dependencies);
                    leader.is_numbering_due = true;
                }
                Some(plan) = leader.slow_plans.next() => {
                    (leader.finished_plan, leader.is_numbering_due) = (Some(plan?), true);
                }
                _ = queue.recv_many(&mut messages, usize::MAX) => {
                    messages.drain(..).for_each(|message| leader.receive_message(message));
                }
            }
            leader.context.check_validity()?;
            if leader.can_start_round() {
                leader.propose_operations().await?;
            }
        }
    }

    fn can_start_round(&self) -> bool {
        self.rounds.len() < OVERLAPPING_ROUND_COUNT_MAX
            && self.rounds.len() * compute_encoded_size(&self.suffix) <= ROUND_BYTES_MAX
    }

    fn receive_message(&mut self, message: Option<Submission>) {
        self.is_numbering_due |=
            message.as_ref().is_none_or(|submission| !submission.required_ids.is_empty());
        self.submissions.extend(message);
    }

    fn start_round(&mut self, closed_times: ClosedTimes, replies: Vec<oneshot::Sender<LogHead>>) {
        self.closed_times.merge_times(&closed_times);
        let round = self.context.clone().run_round(self.suffix.clone(), closed_times, replies);
        self.rounds.push(Box::pin(self.context.log.executor.run_parallel(round)));
    }

    fn push_operations(&mut self, operations: &[LogOperation]) {
        for chunk in operations.chunks(ENTRY_OPERATION_COUNT_MAX) {
            self.suffix.push_entry(chunk.to_vec());
        }
    }

    /// Appends an entry with only the branch of `operation`, at a time that is not closed.
    fn push_branch(&mut self, mut operation: LogOperation) {
        if let LogOperation::Branch { branch, time_us, .. } = &mut operation
            && let Some(closed_time_us) =
                self.closed_times.get_depot_time_us(branch.destination.get_depot())
        {
            *time_us = closed_time_us.saturating_add(1).max(*time_us);
        }
        self.suffix.push_entry(vec![operation]);
    }

    /// Starts a round if a change or a submission is ready for one.
    async fn propose_operations(&mut self) -> Outcome<()> {
        let (entry_count, mut needs_clocks) = (self.suffix.entries.len(), false);
        if self.is_numbering_due {
            needs_clocks = !self.push_numbers().await? && self.rounds.is_empty();
        }
        let (mut operations, mut replies) = (Vec::new(), Vec::new());
        let mut closed_times = ClosedTimes::default();
        for submission in self.take_ready_submissions()? {
            closed_times.merge_times(&submission.closed_times);
            if let Some((operation, checked_length)) = submission.operation
                && checked_length >= self.inherited_length
            {
                operations.push(operation);
            }
            replies.push(submission.reply);
        }
        let (branches, operations): (Vec<_>, Vec<_>) = operations
            .into_iter()
            .partition(|operation| matches!(operation, LogOperation::Branch { .. }));
        let operations = self.remove_repeated_requests(operations)?;
        self.push_operations(&operations);
        branches.into_iter().for_each(|operation| self.push_branch(operation));
        if self.suffix.entries.len() > entry_count || !replies.is_empty() || needs_clocks {
            self.start_round(closed_times, replies);
        }
        Ok(())
    }

    /// Returns `operations` without the lock requests that are already proposed or decided.
    fn remove_repeated_requests(
        &self,
        operations: Vec<LogOperation>,
    ) -> Outcome<Vec<LogOperation>> {
        let proposed = self.suffix.entries.iter().flat_map(|entry| &entry.operations);
        let mut keys = BTreeSet::from_iter(proposed.filter_map(get_request_key));
        let mut new_operations = Vec::new();
        for operation in operations {
            if let Some((depot, id)) = get_request_key(&operation) {
                let get_outcome = |catalog: &Catalog| catalog.get_lock_outcome(&depot, id);
                if self.context.log.catalog.access_store(get_outcome)?.is_some()
                    || !keys.insert((depot, id))
                {
                    continue;
                }
            }
            new_operations.push(operation);
        }
        Ok(new_operations)
    }

    /// Returns the next changes to number, or `None` if a round or a slow plan must end first.
    async fn plan_numbers(&mut self) -> Outcome<Option<NumberingPlan>> {
        let LeaderContext { log, partition, .. } = self.context.clone();
        if let Some(plan) = self.finished_plan.take() {
            // Changes may have arrived since it began.
            return Ok(Some(NumberingPlan { has_more: true, ..plan }));
        }
        let query = NumberingQuery {
            proposed_ids: self.suffix.list_change_ids().into_iter().collect(),
            absent_dependencies: self.absent_dependencies.clone(),
            limit: ROUND_CHANGE_COUNT_MAX,
        };
        if query.proposed_ids.len() >= ROUND_CHANGE_COUNT_MAX || !self.slow_plans.is_empty() {
            return Ok(None);
        }
        let plan = move |catalog: &Catalog| catalog.plan_numbering(partition, &query);
        let mut job = Box::pin(async move { log.catalog.run_job(false, plan).await });
        let outcome = timeout(PLAN_TIMEOUT, &mut job).await;
        outcome.inspect_err(|_| self.slow_plans.push(job)).ok().transpose()
    }

    /// Appends entries that number the waiting changes. Returns false if the cluster's time is not
    /// known, and so nothing was appended.
    async fn push_numbers(&mut self) -> Outcome<bool> {
        let LeaderContext { log, view, .. } = self.context.clone();
        let Some(mut plan) = self.plan_numbers().await? else { return Ok(true) };
        let (closed_times, is_short) = (self.closed_times.clone(), plan.changes.is_empty());
        let find_effects = move |catalog: &Catalog| {
            let (mut effects, mut byte_count) = (Vec::new(), 0);
            for &(id, _) in &plan.changes {
                if byte_count >= ROUND_BYTES_MAX {
                    plan.has_more = true;
                    break;
                }
                let release = catalog.create_release(id)?;
                let open_time @ (_, unlisting) = &find_open_time_us(catalog, &closed_times, id)?;
                byte_count += compute_encoded_size(&(id, &release))
                    + unlisting.as_ref().map_or(0, compute_encoded_size);
                effects.push((open_time.clone(), release));
            }
            Ok((effects, plan))
        };
        let (effects, plan) = log.catalog.run_job(is_short, find_effects).await?;
        let Some(now_us) = log.proposer.estimate_time_us(&view) else { return Ok(false) };
        let mut operations = Vec::new();
        for (&(id, time_us), ((open_time_us, unlisting), release)) in
            plan.changes.iter().zip(effects)
        {
            let time_us = limit_time(time_us, now_us).max(open_time_us);
            operations.extend(unlisting);
            operations.push(LogOperation::Number { id, time_us });
            operations.extend(release.map(|request| LogOperation::Lock { request, time_us }));
        }
        self.push_operations(&operations);
        self.is_numbering_due = plan.has_more;
        let missing: Vec<_> =
            plan.missing_dependencies.into_iter().take(SEARCH_LENGTH_MAX).collect();
        if missing.is_empty() && !plan.has_more {
            self.absent_dependencies.clear();
        } else if !missing.is_empty() && self.searches.is_empty() {
            let search = self.context.clone().search_dependencies(missing);
            self.searches.push(Box::pin(log.executor.run_parallel(search)));
        }
        Ok(true)
    }

    /// Removes and returns the submissions whose required changes are numbered or proposed: the
    /// first, and those that fit into the round with it.
    fn take_ready_submissions(&mut self) -> Outcome<Vec<Submission>> {
        self.submissions.retain(|submission| {
            !submission.reply.is_closed() && submission.start_id == self.context.start_id
        });
        if self.submissions.is_empty() {
            return Ok(Vec::new());
        }
        let LeaderContext { log, partition, .. } = &self.context;
        let proposed_ids = BTreeSet::from_iter(self.suffix.list_change_ids());
        for Submission { required_ids, .. } in &mut self.submissions {
            while let Some(&id) = required_ids.last()
                && (proposed_ids.contains(&id)
                    || !log
                        .catalog
                        .access_store(|catalog| catalog.awaits_number(*partition, id))?)
            {
                required_ids.pop();
            }
        }
        let mut remaining_bytes = None;
        let reserve_space = |waiting: &mut Submission| {
            let size = compute_encoded_size(&waiting.operation);
            if !waiting.required_ids.is_empty() || remaining_bytes.is_some_and(|bytes| bytes < size)
            {
                return false;
            }
            remaining_bytes = Some(remaining_bytes.map_or(ROUND_BYTES_MAX, |bytes| bytes - size));
            true
        };
        let ready = self.submissions.extract_if(.., reserve_space).collect();
        // Those that did not fit have advanced in the queue.
        if self.submissions.iter().any(|waiting| waiting.required_ids.is_empty()) {
            report_progress();
        }
        Ok(ready)
    }
}

impl DepotLog {
    /// Passes `message` to this node's leader of `partition`, which it starts if there is none.
    /// Returns the progress of that leader.
    pub(super) fn send_to_leader(
        self: &Arc<Self>,
        partition: Partition,
        message: Option<Submission>,
    ) -> Outcome<Arc<ProgressRelay>> {
        let mut leaderships = self.leaderships.lock();
        if let Some(Leadership::Lagging(failure)) = leaderships.get(&partition) {
            return Err(failure.clone());
        }
        if let Some(Leadership::Running(sender, progress)) = leaderships.get(&partition) {
            drop(sender.send(message));
            return Ok(progress.clone());
        }
        let (log, (sender, mut queue)) = (self.clone(), mpsc::unbounded_channel());
        drop(sender.send(message));
        let progress = Arc::<ProgressRelay>::default();
        leaderships.insert(partition, Leadership::Running(sender, progress.clone()));
        let leader_progress = progress.clone();
        self.executor.spawn_shared_task(async move {
            let lead = async {
                Leader::run_rounds(log.create_leader_context(partition)?, &mut queue).await
            };
            let Err(failure) = leader_progress.publish_progress(pin!(lead)).await;
            tracing::debug!(partition, %failure, "this node no longer leads a depot log");
            if matches!(failure, Failure::NotReady | Failure::Full(_) | Failure::Storage(_))
                && let Ok(context) = log.create_leader_context(partition)
            {
                log.leaderships.lock().insert(partition, Leadership::Lagging(failure.clone()));
                // This fails the submissions in the queue.
                drop(queue);
                let _ = context.learn_chosen_log().await;
            }
            let ended = Leadership::Ended { time: Instant::now(), failure };
            log.leaderships.lock().insert(partition, ended);
        });
        Ok(progress)
    }

    fn create_leader_context(self: &Arc<Self>, partition: Partition) -> Outcome<LeaderContext> {
        let view = self.rpc.get_view();
        let start_id = self.replica.check_ready(&view, partition)?;
        let promised = self.replicator.get_log_state(partition)?.acceptor.promised;
        let ballot = self.proposer.create_ballot(promised);
        Ok(LeaderContext { log: self.clone(), view, partition, start_id, ballot })
    }
}
