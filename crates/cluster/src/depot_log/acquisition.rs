//! The leader's side of a request for locks. Its first outcome in the log is final, so it is
//! appended only after every acknowledged save that releases one of those locks.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltastore_model::{ChangeId, ClosedTimes, FilePath, LockRequest, LogHead, Partition, Site};
use deltastore_store::Catalog;

use super::commands::ListUnnumbered;
use super::state::DepotLog;
use crate::consensus::VotingRule;
use crate::replication::SHORT_ENTRY_COUNT;
use crate::rpc::{Failure, Outcome, View};

/// The lock table is read again if the leader finds that its log was not current.
const ATTEMPT_COUNT_MAX: u32 = 3;

impl DepotLog {
    /// Decides `request`, which `site` has sent, and returns the head of the log. It stays
    /// undecided if a path is returned, whose lock a save at two silent sites may have released.
    pub(super) async fn decide_acquisition(
        self: &Arc<Self>,
        view: &Arc<View>,
        target @ (partition, _): (Partition, u64),
        request: &LockRequest,
        site: &Site,
    ) -> Outcome<(LogHead, Option<FilePath>)> {
        for attempt_index in 0..ATTEMPT_COUNT_MAX {
            let checked_head = self.replicator.get_log_head(partition)?;
            let (mut required_ids, mut operation) = (Vec::new(), None);
            if self.get_lock_outcome(request)?.is_none() {
                match self.collect_releases(view, partition, request, site).await? {
                    (ids, None) => {
                        required_ids = ids;
                        operation =
                            Some((self.create_lock_operation(view, request), checked_head.length));
                    }
                    (_, path) if attempt_index > 0 => return Ok((checked_head, path)),
                    // The round may show that the lock has ended.
                    _ => {}
                }
            }
            let head = self
                .propose_operation(target, required_ids, operation, ClosedTimes::default())
                .await?;
            if self.get_lock_outcome(request)?.is_some() {
                return Ok((head, None));
            }
        }
        Err(Failure::Restarted)
    }

    /// Stores and returns the changes that the next owner must get after the release `request`: those
    /// that have released its locks already, and the owner's heads of the locked files.
    pub(super) async fn collect_locked_saves(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        request: &LockRequest,
        site: &Site,
    ) -> Outcome<Vec<ChangeId>> {
        let (ids, _) = self.collect_releases(view, partition, request, site).await?;
        let paths = Vec::from_iter(request.list_paths().into_iter().cloned());
        let is_short = paths.len() <= SHORT_ENTRY_COUNT;
        let user = request.owner.user.clone();
        let add_heads = move |catalog: &Catalog| {
            let mut ids = BTreeSet::from_iter(ids);
            for (lock, _) in catalog.find_locks(&paths)? {
                let heads = catalog.get_heads(&lock.path)?.into_iter();
                ids.extend(heads.filter(|head| *head.author == *user).map(|head| head.change_id));
            }
            Ok(Vec::from_iter(ids))
        };
        self.catalog.run_job(is_short, add_heads).await
    }

    /// Stores and returns the unnumbered changes that release locks on the paths of `request`.
    /// The path is that of a lock about whose release too few sites answer.
    async fn collect_releases(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        request: &LockRequest,
        site: &Site,
    ) -> Outcome<(Vec<ChangeId>, Option<FilePath>)> {
        let depot = request.validate()?;
        let find_locks = || {
            let paths = Vec::from_iter(request.list_paths().into_iter().cloned());
            let is_short = paths.len() <= SHORT_ENTRY_COUNT;
            self.catalog.run_job(is_short, move |catalog| catalog.find_locks(&paths))
        };
        let mut locks = find_locks().await?;
        if locks.iter().any(|(_, id)| id.is_none()) {
            self.collect_unnumbered(view, &ListUnnumbered::for_locks(depot, &locks), site).await?;
            locks = find_locks().await?;
        }
        let mut unconfirmed_path = None;
        if let Some((lock, _)) = locks.iter().find(|(_, id)| id.is_none())
            && let Some(rule) = VotingRule::create_save_cover(view, partition)
        {
            match self
                .collect_from_voters(view, &ListUnnumbered::for_locks(depot, &locks), &[rule])
                .await
            {
                Ok(_) => locks = find_locks().await?,
                Err(Failure::NoReply(_)) => unconfirmed_path = Some(lock.path.clone()),
                Err(failure) => return Err(failure),
            }
        }
        Ok((locks.into_iter().filter_map(|(_, id)| id).collect(), unconfirmed_path))
    }
}
