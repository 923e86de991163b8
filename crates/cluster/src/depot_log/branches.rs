//! Creating and listing branches. A branch is one entry of its depot's log.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::{
    BranchRequest, ClosedTimes, ErrorCode, LogHead, LogOperation, NumberedBranch, Partition,
    PathPrefix, Result, Site,
};
use deltastore_store::BranchPlan;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::commands::Command;
use super::state::DepotLog;
use crate::rpc::{Failure, Outcome, Peer, REQUEST_TIMEOUT, Replies, Request, View, retry_until};

/// One round numbers the saves, one has the branch, and one follows a change of the leader.
const ROUND_COUNT_MAX: u32 = 4;

/// A branch, and whether the request or an earlier attempt of it has created it.
pub type CreatedBranch = (NumberedBranch, bool);

/// Returns those of `partitions` that are ready, and their branches with a path under `prefix`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListBranches {
    partitions: Vec<Partition>,
    prefix: PathPrefix,
}

impl Request for ListBranches {
    type Handler = DepotLog;
    type Reply = (Vec<Partition>, Vec<NumberedBranch>);
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, log: &Arc<DepotLog>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let (Self { mut partitions, prefix }, start_id) = (self, log.replica.get_start_id());
        partitions.retain(|&partition| log.replicator.check_readable(view, partition).is_ok());
        let mut branches =
            log.catalog.access_store(|catalog| catalog.list_branches(prefix.as_str()))?;
        branches.retain(|numbered| {
            partitions.contains(&view.layout.get_partition(numbered.branch.destination.get_depot()))
        });
        log.replica.check_start(start_id).map(|()| (partitions, branches))
    }
}

impl DepotLog {
    /// Decides `request`, which `site` has sent, as the leader. Returns the log that has decided it.
    pub(super) async fn decide_branch(
        self: &Arc<Self>,
        view: &Arc<View>,
        target @ (partition, _): (Partition, u64),
        request: &BranchRequest,
        site: &Site,
    ) -> Outcome<(LogHead, Result<CreatedBranch>)> {
        let start_time = Instant::now();
        let mut required_ids =
            self.collect_unnumbered(view, request.destination.get_depot(), site).await?;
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
                        return Ok((
                            self.replicator.get_log_head(partition)?,
                            Ok((branch, is_own)),
                        ));
                    }
                    BranchPlan::Refuse(error) => return Ok((checked_head, Err(error))),
                }
            }
            let (ids, open) = (std::mem::take(&mut required_ids), ClosedTimes::default());
            self.propose_operation(target, ids, operation, open).await?;
        }
        Err(Failure::Restarted)
    }

    /// Has `request` decided in the log of its depot, and makes this site apply the branch.
    pub async fn create_branch(self: &Arc<Self>, request: BranchRequest) -> Result<CreatedBranch> {
        request.validate()?;
        self.rpc.history.check_current()?;
        let (view, deadline) = (self.rpc.get_view(), Instant::now() + REQUEST_TIMEOUT);
        let partition = view.layout.get_partition(request.destination.get_depot());
        self.check_reachable_voters(&view, partition, "branches")?;
        let request = &request;
        let create = |attempt_index| async move {
            let (view, command) = (self.rpc.get_view(), Command::Branch(request.clone().into()));
            let decision = self.submit_command(&view, partition, command).await?;
            let may_be_pending = decision.has_other_receiver || attempt_index > 0;
            match *decision.branch.ok_or(Failure::Restarted)? {
                Ok(created) => {
                    self.confirm_locks(&view, decision.announcement, Vec::new()).await?;
                    Ok(created)
                }
                // A destination stays taken, but a lock or a conflict can end before another node decides.
                Err(error) if may_be_pending && error.code != ErrorCode::InvalidRequest => {
                    Err(ErrorCode::Unavailable.with_message(error.message).into())
                }
                Err(error) => Err(error.into()),
            }
        };
        retry_until(deadline, create).await.map_err(|failure| match failure {
            Failure::Refused(error) if !error.code.is_transient() => error,
            failure => ErrorCode::OutcomeUnknown.with_message(format!(
                "it is unknown whether the branch was created ({failure}); repeat the request"
            )),
        })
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
