//! Creating and listing branches. A branch is one entry of its depot's log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{
    BranchRequest, ChangeId, ClosedTimes, Error, ErrorCode, LogHead, LogOperation, NumberQuery,
    NumberedBranch, Partition, PathPrefix, Result, Site,
};
use deltastore_store::{BranchPlan, BranchRefusal};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::commands::{Command, ListUnnumbered, create_collection_rules};
use super::state::DepotLog;
use crate::consensus::{Vote, VotingRule};
use crate::replication::LearnLog;
use crate::rpc::{Failure, Outcome, Peer, REQUEST_TIMEOUT, Replies, Request, View, retry_until};

/// One round numbers the saves, one has the branch, and one follows a change of the leader.
const ROUND_COUNT_MAX: u32 = 4;

/// A branch, and whether the request or an earlier attempt of it has created it.
pub type CreatedBranch = (NumberedBranch, bool);

/// A valid request, with the unnumbered saves of its depot at `start_time`.
pub struct PreparedBranch {
    request: BranchRequest,
    ids: Vec<ChangeId>,
    start_time: Instant,
    /// What the listing has left of the request's timeout.
    remaining_time: Duration,
}

/// Returns the error with which a leader would refuse the request, as of the receiver's log.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckBranch(BranchRequest);

impl Request for CheckBranch {
    type Handler = DepotLog;
    type Reply = Option<Error>;

    async fn serve(self, log: &Arc<DepotLog>, _: &Arc<View>) -> Outcome<Option<Error>> {
        let plan = log.catalog.run_job(false, move |catalog| catalog.plan_branch(&self.0)).await?;
        Ok(if let BranchPlan::Refuse(refusal) = plan { Some(refusal.error) } else { None })
    }
}

/// Makes a ready replica apply and sync a log that ends with a branch.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ConfirmBranch(LearnLog);

impl Request for ConfirmBranch {
    type Handler = DepotLog;
    type Reply = Vote<()>;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, log: &Arc<DepotLog>, view: &Arc<View>) -> Outcome<Vote<()>> {
        let partition = self.0.partition;
        let start_id = log.replica.check_ready(view, partition)?;
        self.0.serve(&log.replicator, view).await?;
        log.catalog.sync_store().await?;
        log.replicator.create_vote(view, (partition, start_id), None, ())
    }
}

/// Returns those of `partitions` that are ready, and their branches with a path under `prefix`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListBranches {
    pub(super) partitions: Vec<Partition>,
    pub(super) prefix: PathPrefix,
}

impl Request for ListBranches {
    type Handler = DepotLog;
    type Reply = (Vec<Partition>, Vec<NumberedBranch>);
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, log: &Arc<DepotLog>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let (Self { mut partitions, prefix }, start_id) = (self, log.replica.get_start_id());
        partitions.retain(|&partition| log.replica.check_ready(view, partition).is_ok());
        let mut branches =
            log.catalog.access_store(|catalog| catalog.list_branches(prefix.as_str()))?;
        branches.retain(|numbered| {
            partitions.contains(&view.layout.get_partition(numbered.branch.destination.get_depot()))
        });
        log.replica.check_start(start_id).map(|()| (partitions, branches))
    }
}

impl DepotLog {
    /// Decides `request`, as the leader, after it has numbered `required_ids`. `site` began to collect
    /// those at `start_time`. Returns the log that has decided it.
    pub(super) async fn decide_branch(
        self: &Arc<Self>,
        view: &Arc<View>,
        target @ (partition, _): (Partition, u64),
        (request, site, start_time): (&BranchRequest, &Site, Instant),
        mut required_ids: Vec<ChangeId>,
    ) -> Outcome<(LogHead, std::result::Result<CreatedBranch, BranchRefusal>)> {
        for round_index in 0..=ROUND_COUNT_MAX {
            let (checked_head, mut operation) = (self.replicator.get_log_head(partition)?, None);
            if required_ids.is_empty()
                && let Some(now_us) = self.proposer.estimate_time_us(view)
            {
                let request = request.clone();
                let plan =
                    self.catalog.run_job(false, move |catalog| catalog.plan_branch(&request));
                match plan.await? {
                    BranchPlan::Create(branch) => {
                        // Every save that was acknowledged by this time has a lower number.
                        let time_us = now_us - start_time.elapsed().as_micros() as i64;
                        let (branch, site) = (branch.into(), site.name.clone());
                        let entry = LogOperation::Branch { branch, site, time_us };
                        operation = Some((entry, checked_head.length));
                    }
                    // Only a round shows that this replica's log is current.
                    _ if round_index == 0 => {}
                    BranchPlan::Exists { branch, is_own } => {
                        let head = self.confirm_at_other_site(view, partition, site).await?;
                        return Ok((head, Ok((branch, is_own))));
                    }
                    BranchPlan::Refuse(refusal) => return Ok((checked_head, Err(refusal))),
                }
            }
            let (ids, open) = (std::mem::take(&mut required_ids), ClosedTimes::default());
            self.propose_operation(target, ids, operation, open).await?;
        }
        Err(Failure::Restarted)
    }

    /// Makes a site other than `site` store this replica's log up to its last branch, and returns that log.
    /// So the catch-up of `site` after a disk fault finds the branch applied, not only accepted.
    async fn confirm_at_other_site(
        &self,
        view: &Arc<View>,
        partition: Partition,
        site: &Site,
    ) -> Outcome<LogHead> {
        let head = self.catalog.access_store(|catalog| catalog.get_last_branch_head(partition))?;
        let rule = match view.get_site().name == site.name {
            true => VotingRule::create_log_majority(view, partition),
            false => VotingRule::create_site_quorum(view.get_site(), partition),
        };
        let request = ConfirmBranch(LearnLog { partition, head, source: view.name.clone() });
        self.proposer.collect_votes(view, &rule, request).await.map(|_| head)
    }

    async fn list_required_ids(self: &Arc<Self>, depot: &str) -> Outcome<(Vec<ChangeId>, Instant)> {
        let (view, start_time) = (&self.rpc.get_view(), Instant::now());
        let rules = create_collection_rules(view, depot, view.get_site());
        let replies = self.list_unnumbered(view, &ListUnnumbered::for_depot(depot), &rules).await?;
        Ok((replies.into_iter().flat_map(|(_, ids)| ids).collect(), start_time))
    }

    /// Fails as the branch of `request` would now. It asks other sites only if this one would refuse.
    pub async fn check_branch(self: &Arc<Self>, request: &BranchRequest) -> Result<()> {
        request.validate()?;
        let (view, depot) = (self.rpc.get_view(), request.destination.get_depot());
        self.check_reachable_voters(&view, view.layout.get_partition(depot), "branches")?;
        let find_refusal = |query| async move {
            let (peer, _) = self.locate_number(depot, query).await?;
            let check = CheckBranch(request.clone());
            self.rpc.call_unless_silent(&self.rpc.get_view(), &peer, check).await
        };
        let check = |_| async {
            if find_refusal(NumberQuery::Last).await?.is_none() {
                return Ok(None);
            }
            find_refusal(NumberQuery::LastFrom(self.number_saved_changes(depot).await?.number))
                .await
        };
        retry_until(Instant::now() + REQUEST_TIMEOUT, check).await?.map_or(Ok(()), Err)
    }

    /// Lists the saves that need numbers before the branch of `request`. The leader could do that too, but
    /// this round trip overlaps the caller's, and meanwhile most of them get their numbers.
    pub async fn prepare_branch(
        self: &Arc<Self>,
        request: BranchRequest,
    ) -> Result<PreparedBranch> {
        request.validate()?;
        self.rpc.history.check_current()?;
        let (view, depot) = (self.rpc.get_view(), request.destination.get_depot());
        self.check_reachable_voters(&view, view.layout.get_partition(depot), "branches")?;
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let (ids, start_time) = retry_until(deadline, |_| self.list_required_ids(depot)).await?;
        Ok(PreparedBranch { request, ids, start_time, remaining_time: deadline - Instant::now() })
    }

    /// Has the branch decided in the log of its depot, and makes this site apply it.
    pub async fn create_branch(
        self: &Arc<Self>,
        prepared: PreparedBranch,
    ) -> Result<CreatedBranch> {
        let PreparedBranch { request, ids, start_time, remaining_time } = &prepared;
        let (depot, deadline) = (request.destination.get_depot(), Instant::now() + *remaining_time);
        let create = |attempt_index| async move {
            // A listed save that was not acknowledged may have been lost.
            let (ids, start_time) = match attempt_index {
                0 => (ids.clone(), *start_time),
                _ => self.list_required_ids(depot).await?,
            };
            let (view, request) = (self.rpc.get_view(), request.clone().into());
            let (partition, age) = (view.layout.get_partition(depot), start_time.elapsed());
            let command = Command::Branch { request, ids, age };
            let decision = self.submit_command(&view, partition, command).await?;
            let may_be_pending = decision.has_other_receiver || attempt_index > 0;
            match *decision.branch.ok_or(Failure::Restarted)? {
                Ok(created) => {
                    let rule = VotingRule::create_site_quorum(view.get_site(), partition);
                    self.proposer
                        .collect_votes(&view, &rule, ConfirmBranch(decision.announcement))
                        .await?;
                    Ok(Ok(created))
                }
                // A destination stays taken, but a lock or a conflict can end before another node decides.
                Err(BranchRefusal { error, is_permanent: false }) if may_be_pending => {
                    Err(ErrorCode::Unavailable.with_message(error.message).into())
                }
                Err(refusal) => Ok(Err(refusal.error)),
            }
        };
        retry_until(deadline, create).await.map_err(|failure| {
            ErrorCode::OutcomeUnknown.with_message(format!(
                "it is unknown whether the branch was created ({failure}); repeat the request"
            ))
        })?
    }

    /// Returns the branches that this site knows and whose destinations have a path under `prefix`, by
    /// depot and number.
    pub async fn list_branches(
        self: &Arc<Self>,
        prefix: &PathPrefix,
    ) -> Result<Vec<NumberedBranch>> {
        let list = |_| async {
            let view = &self.rpc.get_view();
            let partitions = match prefix.get_depot() {
                Some(depot) => vec![view.layout.get_partition(depot)],
                None => view.get_all_partitions(),
            };
            let groups = view.group_by_replica([view.get_site()], &partitions);
            let ask = |peer: Arc<Peer>| {
                let (partitions, prefix) = (groups[&peer.name].clone(), prefix.clone());
                self.rpc.call_peer(view, &peer, ListBranches { partitions, prefix })
            };
            let has_quorums = |replies: &Replies<(Vec<Partition>, _)>| {
                partitions.iter().all(|partition| {
                    view.get_site().has_quorum(*partition, |name| {
                        replies.iter().any(|(peer, (ready, _))| {
                            peer.name == *name && ready.contains(partition)
                        })
                    })
                })
            };
            Ok(self.rpc.gather_replies(view.get_peers(groups.keys()), ask, has_quorums).await?)
        };
        let replies = retry_until(Instant::now() + REQUEST_TIMEOUT, list).await?;
        let branches = replies.into_iter().flat_map(|(_, (_, branches))| branches);
        let add_key = |numbered: NumberedBranch| {
            ((numbered.branch.destination.get_depot().to_owned(), numbered.number), numbered)
        };
        Ok(BTreeMap::from_iter(branches.map(add_key)).into_values().collect())
    }
}
