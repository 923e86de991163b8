//! Exclusive locks on files. The postcard encodings of these types are stored formats.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::change::check_limit;
use crate::limits::{AUTHOR_BYTES_MAX, LOCK_PATH_COUNT_MAX, PATH_BYTES_MAX};
use crate::{Change, ChangeId, ChangeNumber, ErrorCode, FilePath, LockRequestId, Result};

/// The log has only exclusive locks. A shared lock is one on a path of its own, below its file's,
/// with this segment, which no workspace can use.
const SHARED_INFIX: &str = "/.deltastore/";
/// The same for a file outside any directory. A `/` would put the lock into another depot.
const TOP_LEVEL_SHARED_INFIX: &str = ":.deltastore:";

/// A user in one workspace. The same user in another workspace is another owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockOwner {
    pub user: Arc<str>,
    pub workspace: Arc<str>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub path: FilePath,
    pub owner: LockOwner,
    /// The id of the request that took the lock.
    pub grant: LockRequestId,
    /// The depot's last number at the grant. It includes the save of the previous owner.
    pub number: ChangeNumber,
    pub time_us: i64,
    /// Set once the lock is broken, and so no longer held.
    pub broken_by: Option<LockBreak>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockBreak {
    pub user: Arc<str>,
    pub time_us: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockAction {
    /// Locks all the paths or none. A lock that the owner already holds gets the new grant.
    Acquire(Vec<FilePath>),
    /// Ends those of the user's locks, held or broken, that still have the named grant.
    /// `saved_change` gets its number first.
    Release { grants: Vec<(FilePath, LockRequestId)>, saved_change: Option<ChangeId> },
    /// Ends the locks of any owner. Each is listed as broken until its owner releases it.
    Break(Vec<FilePath>),
}

/// An action on files of one depot. A repeated `id` gets its first outcome and has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRequest {
    pub id: LockRequestId,
    pub owner: LockOwner,
    pub action: LockAction,
}

/// Each list holds the first `OUTCOME_LOCK_COUNT_MAX` locks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockOutcome {
    /// The grant is the request's id. The owner must edit the files as of `number` or later.
    Granted { number: ChangeNumber },
    /// Nothing was locked, because other owners hold `conflicts`.
    Refused { conflicts: Vec<Lock> },
    /// `released_count` held locks ended, and `broken` had ended earlier.
    Released { released_count: usize, broken: Vec<Lock> },
    /// `broken_count` held locks ended.
    Broken { broken_count: usize, broken: Vec<Lock> },
}

impl Lock {
    /// Returns the path under which the log keeps a shared lock on `file`.
    pub fn create_shared_path(file: &FilePath, grant: LockRequestId) -> Result<FilePath> {
        let infix = if file.get_depot().is_empty() { TOP_LEVEL_SHARED_INFIX } else { SHARED_INFIX };
        FilePath::parse(&format!("{file}{infix}{grant}"))
    }

    /// Returns the path that versions up to 0.3.0 used instead of `create_shared_path`, if it differs.
    pub fn create_legacy_shared_path(file: &FilePath, grant: LockRequestId) -> Option<FilePath> {
        let text = file.get_depot().is_empty().then(|| format!("{file}{SHARED_INFIX}{grant}"))?;
        FilePath::parse(&text).ok()
    }

    /// Returns the file of a shared lock.
    pub fn find_shared_file(&self) -> Option<FilePath> {
        let text = self.path.as_str().strip_suffix(&self.grant.to_string())?;
        let file = text.strip_suffix(SHARED_INFIX).or(text.strip_suffix(TOP_LEVEL_SHARED_INFIX))?;
        FilePath::parse(file).ok()
    }
}

impl LockRequest {
    /// Returns the request that ends the locks, exclusive or shared, that `change` releases.
    pub fn from_releases(change: &Change) -> Self {
        let list_grants = |(file, grant): &(FilePath, LockRequestId)| {
            let (paths, grant) =
                ([Ok(file.clone()), Lock::create_shared_path(file, *grant)], *grant);
            paths.into_iter().flatten().map(move |path| (path, grant))
        };
        let grants = change.get_directives().releases.iter().flat_map(list_grants).collect();
        Self {
            id: blake3::hash(&[b"release".as_slice(), &change.get_id().0].concat()).into(),
            owner: LockOwner { user: change.get_header().author.clone(), workspace: "".into() },
            action: LockAction::Release { grants, saved_change: Some(change.get_id()) },
        }
    }

    pub fn list_paths(&self) -> Vec<&FilePath> {
        match &self.action {
            LockAction::Acquire(paths) | LockAction::Break(paths) => paths.iter().collect(),
            LockAction::Release { grants, .. } => grants.iter().map(|(path, _)| path).collect(),
        }
    }

    /// Checks the limits, and returns the depot of all paths.
    pub fn validate(&self) -> Result<&str> {
        let paths = self.list_paths();
        check_limit("path_count", paths.len(), LOCK_PATH_COUNT_MAX)?;
        check_limit("user_bytes", self.owner.user.len(), AUTHOR_BYTES_MAX)?;
        check_limit("workspace_bytes", self.owner.workspace.len(), PATH_BYTES_MAX)?;
        let refuse = |message: String| Err(ErrorCode::InvalidRequest.with_message(message));
        let Some(&first) = paths.first() else {
            return refuse("a lock request needs at least one path".into());
        };
        match paths.iter().find(|path| path.get_depot() != first.get_depot()) {
            None => Ok(first.get_depot()),
            Some(other) => refuse(format!(
                "paths {first:?} and {other:?} are in different depots; send a request for each"
            )),
        }
    }
}
