//! The lock table, and the outcome of each lock request.

use std::collections::BTreeSet;

use deltastore_model::limits::OUTCOME_LOCK_COUNT_MAX;
use deltastore_model::{
    ChangeId, FilePath, Lock, LockAction, LockBreak, LockOutcome, LockOwner, LockRequest,
    LockRequestId, Partition, PathPrefix,
};
use serde::{Deserialize, Serialize};

use super::depot_log::Transaction;
use super::pending_releases::PendingReleases;
use super::tables::StoredVersion;
use super::{Catalog, keys};
use crate::Result;
use crate::index::{IndexBytes, compute_prefix_end};

const SCAN_LENGTH: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LockQuery {
    pub prefix: PathPrefix,
    /// The path and grant of the lock after which the listing continues.
    pub after: Option<(FilePath, LockRequestId)>,
    pub limit: usize,
    /// Lists the broken locks that their owners have not released, instead of the held ones.
    pub lists_broken: bool,
}

/// A save by `user` of `files`, each with the grant under which the user holds it, if any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockCheck {
    pub user: String,
    /// If present, the user's locks in other workspaces block too, unless `files` names their grants.
    pub workspace: Option<String>,
    pub files: Vec<(FilePath, Option<LockRequestId>)>,
    /// A lock that blocks the save then only sets `Stamp::is_forced`.
    pub is_forced: bool,
}

impl LockCheck {
    /// Returns whether the lock `held_grant` of `owner` blocks a file that is saved under `grant`.
    fn is_blocked_by(
        &self,
        owner: &LockOwner,
        held_grant: LockRequestId,
        grant: Option<LockRequestId>,
    ) -> bool {
        let is_elsewhere = self.workspace.as_ref().is_some_and(|name| *owner.workspace != *name);
        *owner.user != self.user || is_elsewhere && grant != Some(held_grant)
    }

    /// Returns whether `request`, if it is granted, blocks the save.
    pub fn conflicts_with(&self, request: &LockRequest) -> bool {
        let LockAction::Acquire(paths) = &request.action else { return false };
        let paths = BTreeSet::from_iter(paths.iter().map(FilePath::get_folded));
        self.files.iter().any(|(path, grant)| {
            paths.contains(path.get_folded())
                && self.is_blocked_by(&request.owner, request.id, *grant)
        })
    }
}

fn truncate_locks(mut locks: Vec<Lock>) -> Vec<Lock> {
    locks.truncate(OUTCOME_LOCK_COUNT_MAX);
    locks
}

impl Transaction<'_> {
    pub(super) fn apply_lock_request(&mut self, request: &LockRequest, time_us: i64) -> Result<()> {
        let Some(depot) = request.list_paths().first().map(|path| path.get_depot()) else {
            return Ok(());
        };
        let outcome_key = keys::create_outcome_key(depot, request.id);
        if self.get_value::<LockOutcome>(&outcome_key)?.is_some() {
            return Ok(());
        }
        let user = &request.owner.user;
        let outcome = match &request.action {
            LockAction::Acquire(paths) => self.acquire_locks(request, paths, time_us)?,
            LockAction::Release { grants, .. } => self.release_locks(user, grants)?,
            LockAction::Break(paths) => {
                self.break_locks(paths, &LockBreak { user: user.clone(), time_us })?
            }
        };
        self.put_value(outcome_key, &outcome);
        Ok(())
    }

    fn get_lock(&self, path: &FilePath) -> Result<Option<Lock>> {
        self.get_value(&keys::create_lock_key(path.get_folded()))
    }

    fn acquire_locks(
        &mut self,
        request: &LockRequest,
        paths: &[FilePath],
        time_us: i64,
    ) -> Result<LockOutcome> {
        let mut conflicts = Vec::new();
        for path in paths {
            conflicts.extend(self.get_lock(path)?.filter(|lock| lock.owner != request.owner));
        }
        if !conflicts.is_empty() {
            return Ok(LockOutcome::Refused { conflicts: truncate_locks(conflicts) });
        }
        let number = self.load_depot(paths[0].get_depot())?.last.number;
        for path in paths {
            let (owner, grant) = (request.owner.clone(), request.id);
            let lock = Lock { path: path.clone(), owner, grant, number, time_us, broken_by: None };
            self.put_value(keys::create_lock_key(path.get_folded()), &lock);
        }
        Ok(LockOutcome::Granted { number })
    }

    fn release_locks(
        &mut self,
        user: &str,
        grants: &[(FilePath, LockRequestId)],
    ) -> Result<LockOutcome> {
        let mut ended = Vec::new();
        for (path, grant) in grants {
            let held_key = keys::create_lock_key(path.get_folded());
            for key in [held_key, keys::create_broken_lock_key(path.get_folded(), *grant)] {
                if let Some(lock) = self.get_value::<Lock>(&key)?
                    && lock.grant == *grant
                    && *lock.owner.user == *user
                {
                    self.delete_value(key);
                    ended.push(lock);
                }
            }
        }
        let (broken, held): (Vec<_>, Vec<_>) =
            ended.into_iter().partition(|lock| lock.broken_by.is_some());
        Ok(LockOutcome::Released { released_count: held.len(), broken: truncate_locks(broken) })
    }

    fn break_locks(&mut self, paths: &[FilePath], cause: &LockBreak) -> Result<LockOutcome> {
        let mut broken = Vec::new();
        for path in paths {
            let Some(lock) = self.get_lock(path)? else { continue };
            let lock = Lock { broken_by: Some(cause.clone()), ..lock };
            self.delete_value(keys::create_lock_key(path.get_folded()));
            self.put_value(keys::create_broken_lock_key(path.get_folded(), lock.grant), &lock);
            broken.push(lock);
        }
        Ok(LockOutcome::Broken { broken_count: broken.len(), broken: truncate_locks(broken) })
    }
}

impl LockQuery {
    /// Returns the smallest key after that of a lock in the listed table.
    fn create_next_key(&self, path: &FilePath, grant: LockRequestId) -> IndexBytes {
        let mut key = match self.lists_broken {
            true => keys::create_broken_lock_key(path.get_folded(), grant),
            false => keys::create_lock_key(path.get_folded()),
        };
        key.push(0);
        key
    }
}

impl Catalog {
    pub(super) fn read_lock(&self, path: &FilePath) -> Result<Option<Lock>> {
        self.tables.get_value(&keys::create_lock_key(path.get_folded()))
    }

    pub(super) fn read_release(&self, version: &StoredVersion) -> Result<Option<LockRequest>> {
        let record =
            version.header.has_releases().then(|| self.read_change(version)).transpose()?;
        Ok(record.map(|record| LockRequest::from_releases(&record.change)))
    }

    /// Returns the request that must follow the number of the change `id`. It leaves out broken
    /// locks, which stay listed until their owner has seen them.
    pub fn create_release(&self, id: ChangeId) -> Result<Option<LockRequest>> {
        let _session = self.enter_session()?;
        let lookup = self
            .tables
            .find_version(id.get_version_id(0), |version| self.read_release(&version))?;
        let mut request = lookup.into_option().flatten();
        if let Some(LockRequest { action: LockAction::Release { grants, .. }, .. }) = &mut request {
            for (path, grant) in std::mem::take(grants) {
                if self
                    .tables
                    .index
                    .get(&keys::create_broken_lock_key(path.get_folded(), grant))?
                    .is_none()
                {
                    grants.push((path, grant));
                }
            }
        }
        Ok(request)
    }

    /// Returns the locks that the log has on `paths`, each with the unnumbered change that releases it.
    pub fn find_locks(&self, paths: &[FilePath]) -> Result<Vec<(Lock, Option<ChangeId>)>> {
        let session_start = self.enter_session()?;
        let mut pending = PendingReleases::new(self, session_start.session);
        let locks = paths.iter().filter_map(|path| self.read_lock(path).transpose());
        locks
            .map(|lock| lock.and_then(|lock| pending.find_change(&lock).map(|id| (lock, id))))
            .collect()
    }

    /// Returns the unnumbered changes that release any of `locks`, which this log need not have.
    pub fn list_releasing_changes(&self, locks: &[Lock]) -> Result<Vec<ChangeId>> {
        let session_start = self.enter_session()?;
        let mut pending = PendingReleases::new(self, session_start.session);
        locks.iter().filter_map(|lock| pending.find_change(lock).transpose()).collect()
    }

    /// Returns `None` if no applied entry holds the request `id`.
    pub fn get_lock_outcome(&self, depot: &str, id: LockRequestId) -> Result<Option<LockOutcome>> {
        let _session = self.enter_session()?;
        self.tables.get_value(&keys::create_outcome_key(depot, id))
    }

    /// Returns the indexes of those of `locks`, all granted in this log, whose owners no longer hold
    /// their paths.
    pub fn find_ended_locks(&self, locks: &[Lock]) -> Result<Vec<usize>> {
        let session_start = self.enter_session()?;
        let mut pending = PendingReleases::new(self, session_start.session);
        let mut indexes = Vec::new();
        for (index, lock) in locks.iter().enumerate() {
            match self.read_lock(&lock.path)? {
                Some(held) if held.owner == lock.owner && pending.is_held(&held)? => {}
                _ => indexes.push(index),
            }
        }
        Ok(indexes)
    }

    /// Returns the first locks of other holders on `check.files`, and whether one of their files
    /// names a grant that no applied entry holds.
    pub fn find_blocking_locks(&self, check: &LockCheck) -> Result<(Vec<Lock>, bool)> {
        let session_start = self.enter_session()?;
        let mut pending = PendingReleases::new(self, session_start.session);
        let (mut locks, mut has_unknown_grant) = (Vec::new(), false);
        for (path, grant) in &check.files {
            if let Some(lock) = self.read_lock(path)?
                && check.is_blocked_by(&lock.owner, lock.grant, *grant)
                && pending.is_held(&lock)?
            {
                if let Some(grant) = grant {
                    let outcome_key = keys::create_outcome_key(path.get_depot(), *grant);
                    has_unknown_grant |= self.tables.index.get(&outcome_key)?.is_none();
                }
                locks.push(lock);
                if locks.len() == OUTCOME_LOCK_COUNT_MAX {
                    break;
                }
            }
        }
        Ok((locks, has_unknown_grant))
    }

    /// Returns the locks of `partitions` in order of their folded paths, then of their grants.
    pub fn list_locks(&self, query: &LockQuery, partitions: &[Partition]) -> Result<Vec<Lock>> {
        let session_start = self.enter_session()?;
        let mut start = match query.lists_broken {
            true => keys::create_broken_lock_prefix(query.prefix.as_str()),
            false => keys::create_lock_key(query.prefix.as_str()),
        };
        let end = compute_prefix_end(&start);
        if let Some((path, grant)) = &query.after {
            start = start.max(query.create_next_key(path, *grant));
        }
        let (mut locks, mut pending) =
            (Vec::new(), PendingReleases::new(self, session_start.session));
        loop {
            let rows = self.tables.index.scan(&start, end.as_deref(), SCAN_LENGTH)?;
            for (_, value) in &rows {
                let lock: Lock = self.tables.decode_value(value)?;
                start = query.create_next_key(&lock.path, lock.grant);
                if partitions.contains(&self.get_partition(lock.path.get_depot()))
                    && (query.lists_broken || pending.is_held(&lock)?)
                {
                    locks.push(lock);
                }
            }
            if rows.len() < SCAN_LENGTH || locks.len() >= query.limit {
                locks.truncate(query.limit);
                return Ok(locks);
            }
        }
    }
}
