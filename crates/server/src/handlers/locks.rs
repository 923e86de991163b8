//! Taking, releasing, breaking and listing locks.

use deltastore_cluster::Node;
use deltastore_model::api::*;
use deltastore_model::limits::{LOCK_PATH_COUNT_MAX, PAGE_ENTRY_COUNT_MAX, PATH_BYTES_MAX};
use deltastore_model::{
    ErrorCode, FilePath, Lock, LockAction, LockOutcome, LockOwner, LockRequest, LockRequestId,
    PathPrefix, Result,
};
use deltastore_store::LockQuery;
use hyper::StatusCode;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::changes::reserve_items;
use super::listings::create_cursor_error;
use super::tag_creation::compute_request_id;
use crate::http::*;
use crate::service::Call;

/// Allows for the other fields of each path, and for escapes.
const BODY_BYTES_MAX: usize = 4 * PATH_BYTES_MAX * LOCK_PATH_COUNT_MAX;
/// A lock is an early sign of an edit, so the sites load the heads of this many of its paths.
const PRELOADED_PATH_COUNT_MAX: usize = 4;
const SCAN_LOCK_COUNT_MIN: usize = 256;

fn describe_lock(lock: Lock) -> LockDocument {
    let shared_file = lock.find_shared_file();
    let Lock { path, owner: LockOwner { user, workspace }, grant, number, time_us, broken_by } =
        lock;
    let (broken_by, broken_time) = broken_by.map(|b| (b.user, convert_time(b.time_us))).unzip();
    let (shared, path, time) =
        (shared_file.is_some(), shared_file.unwrap_or(path), convert_time(time_us));
    LockDocument { path, shared, user, workspace, grant, number, time, broken_by, broken_time }
}

/// Returns the `locked` error for `conflicts`. `create_message` is given the first path and holder.
pub fn describe_refusal(
    conflicts: Vec<Lock>,
    create_message: impl FnOnce(String) -> String,
) -> ErrorReply {
    let locks: Vec<_> = conflicts.into_iter().map(describe_lock).collect();
    let cause = locks.first().map(|lock| format!("path={:?} is locked by {lock}", lock.path));
    let error = ErrorCode::Locked.with_message(create_message(cause.unwrap_or_default()));
    ErrorReply { locks, ..error.into() }
}

/// Returns the path under which the log keeps a lock on `file`.
fn get_logged_path(file: FilePath, grant: LockRequestId, is_shared: bool) -> Result<FilePath> {
    if is_shared { Lock::create_shared_path(&file, grant) } else { Ok(file) }
}

/// Like `get_logged_path`, for a lock that an earlier version may have granted.
async fn find_logged_path(
    node: &Node,
    file: FilePath,
    &LockReference { grant, shared, .. }: &LockReference,
) -> Result<FilePath> {
    if let Some(path) = Lock::create_legacy_shared_path(&file, grant).filter(|_| shared) {
        for lists_broken in [false, true] {
            let prefix = PathPrefix::from_folded(path.get_folded());
            let query = LockQuery { prefix, after: None, limit: 1, lists_broken };
            if !node.list_locks(query).await?.is_empty() {
                return Ok(path);
            }
        }
    }
    get_logged_path(file, grant, shared)
}

/// Returns the body, and an id that only a repetition of the request by the same user shares.
async fn read_request<T: Serialize + DeserializeOwned>(
    call: &mut Call,
) -> Result<(T, LockRequestId)> {
    let body: T = call.read_json(BODY_BYTES_MAX).await?;
    let id = compute_request_id(call, &body).into();
    Ok((body, id))
}

async fn submit_action(
    call: &Call,
    id: LockRequestId,
    workspace: &str,
    action: LockAction,
) -> HandlerResult {
    let owner = LockOwner { user: call.principal.get_user().into(), workspace: workspace.into() };
    match call.service.node.submit_lock_request(LockRequest { id, owner, action }).await? {
        LockOutcome::Granted { number } => {
            Ok(create_json_response(StatusCode::CREATED, &GrantReply { grant: id, number }))
        }
        LockOutcome::Refused { conflicts } => {
            let reply =
                describe_refusal(conflicts, |cause| format!("nothing was locked, because {cause}"));
            Ok(create_json_response(StatusCode::CONFLICT, &reply))
        }
        LockOutcome::Released { released_count: ended_count, broken }
        | LockOutcome::Broken { broken_count: ended_count, broken } => {
            let broken = broken.into_iter().map(describe_lock);
            let broken = broken.filter(|lock| call.principal.can_read(&lock.path)).collect();
            reply_json(&EndedLocksReply { ended_count, broken })
        }
    }
}

pub async fn acquire_locks(call: &mut Call) -> HandlerResult {
    call.principal.check_write_any()?;
    let (AcquireRequest { paths, workspace, shared }, id) = read_request(call).await?;
    let convert = |path: &String| get_logged_path(call.principal.parse_writable(path)?, id, shared);
    for path in paths.iter().take(PRELOADED_PATH_COUNT_MAX) {
        let (node, path) = (call.service.node.clone(), call.principal.parse_writable(path)?);
        let user = call.principal.get_user().to_owned();
        tokio::spawn(async move {
            node.get_heads(&path).await.ok()?.first().map(|head| node.preload_version(head, &user))
        });
    }
    let action = LockAction::Acquire(paths.iter().map(convert).collect::<Result<_>>()?);
    submit_action(call, id, &workspace, action).await
}

async fn holds_lock(call: &Call, path: &FilePath, grant: LockRequestId) -> Result<bool> {
    let prefix = PathPrefix::from_folded(path.get_folded());
    let query = LockQuery { prefix, after: None, limit: 1, lists_broken: false };
    let locks = call.service.node.list_locks(query).await?;
    Ok(locks
        .iter()
        .any(|lock| lock.grant == grant && *lock.owner.user == *call.principal.get_user()))
}

/// A holder needs no right to the path. Any other unreadable path is skipped, or refused if no path remains.
pub async fn release_locks(call: &mut Call) -> HandlerResult {
    let (ReleaseRequest { locks, saved_change }, id) = read_request(call).await?;
    let mut grants = Vec::new();
    check_limit("path_count", locks.len() as u64, LOCK_PATH_COUNT_MAX as u64)?;
    for lock in &locks {
        let file = FilePath::parse(&lock.path)?;
        let is_readable = call.principal.can_read(&file);
        let path = find_logged_path(&call.service.node, file, lock).await?;
        if is_readable || holds_lock(call, &path, lock.grant).await? {
            grants.push((path, lock.grant));
        }
    }
    if let Some(lock) = locks.first().filter(|_| grants.is_empty()) {
        call.principal.parse_readable(&lock.path)?;
    }
    submit_action(call, id, "", LockAction::Release { grants, saved_change }).await
}

pub async fn break_locks(call: &mut Call) -> HandlerResult {
    let (BreakRequest { paths, shared_locks }, id) = read_request(call).await?;
    check_limit("path_count", shared_locks.len() as u64, LOCK_PATH_COUNT_MAX as u64)?;
    let mut paths = paths.iter().map(|path| FilePath::parse(path)).collect::<Result<Vec<_>>>()?;
    for lock in shared_locks {
        let (file, lock) = (FilePath::parse(&lock.path)?, LockReference { shared: true, ..lock });
        paths.push(find_logged_path(&call.service.node, file, &lock).await?);
    }
    submit_action(call, id, "", LockAction::Break(paths)).await
}

pub async fn list_locks(call: &mut Call) -> HandlerResult {
    let query: LocksQuery = call.parse_query()?;
    let listed_prefix = &PathPrefix::parse(&query.prefix)?;
    let prefixes = call.principal.narrow_prefix(listed_prefix)?;
    let (index, after): (usize, _) =
        call.open_listing_cursor(listed_prefix, query.cursor.as_deref())?.unwrap_or_default();
    let prefix = prefixes.get(index).ok_or_else(create_cursor_error)?.clone();
    let limit = reserve_items(call, query.limit, u64::MAX)?;
    let scan_limit = (limit + 1).clamp(SCAN_LOCK_COUNT_MIN, PAGE_ENTRY_COUNT_MAX);
    let mut query = LockQuery { prefix, after, limit: scan_limit, lists_broken: query.broken };
    let mut locks = Vec::new();
    // The page is cut from the readable locks, so that it tells nothing of the others.
    let after = loop {
        let mut scanned = call.service.node.list_locks(query.clone()).await?;
        query.after = scanned.get(scan_limit - 1).map(|lock| (lock.path.clone(), lock.grant));
        scanned.retain(|lock| {
            call.principal.can_read(lock.find_shared_file().as_ref().unwrap_or(&lock.path))
        });
        locks.extend(scanned);
        if locks.len() > limit {
            locks.truncate(limit);
            break locks.last().map(|lock| (lock.path.clone(), lock.grant));
        } else if query.after.is_none() {
            break None;
        }
    };
    let index = index + usize::from(after.is_none());
    let next_cursor =
        (index < prefixes.len()).then(|| call.seal_listing_cursor(listed_prefix, &(index, after)));
    reply_json(&LocksReply { locks: locks.into_iter().map(describe_lock).collect(), next_cursor })
}
