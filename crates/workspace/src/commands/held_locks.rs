//! The locks of a workspace: taking them, releasing them, and learning that one was broken.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::{Error, Lock, Result, create_idempotency_key, describe_causes};
use deltastore_model::api::{AcquireRequest, EndedLocksReply, LockReference, ReleaseRequest};
use deltastore_model::limits::{LOCK_PATH_COUNT_MAX, RELEASE_COUNT_MAX};
use deltastore_model::{ErrorCode, LockRequestId};

use crate::commands::executor::permissions::update_permissions;
use crate::commands::lock_holder::{
    create_initial_holder, find_previous_holder, has_recorded_locks, identify_holder,
};
use crate::plan::constraints::{LockChanges, PathsByKey, check_pinned_locks};
use crate::plan::history::collect_ancestors;
use crate::remote::depot::Depot;
use crate::remote::{limit_wait, map_concurrently};
use crate::report::{LockNotices, SaveReport};
use crate::selection::Selection;
use crate::state::file::{Head, HeadsByKey, has_content, is_conflict};
use crate::state::locks::{Grant, HeldLocks, LockHolder};
use crate::state::pending::PendingLock;
use crate::state::{State, Update, setting};
use crate::workspace::Workspace;

pub fn describe_kept_lock(lock: &Lock) -> String {
    format!(
        "path={:?} stays locked by {lock}, because the token is that of another user; run \
         `deltastore unlock` with the holder's token",
        lock.path
    )
}

/// Sends `pending`, and records its outcome if that is known. Returns the number of the grant. Unless it
/// `is_awaited`, the locks that it adds are to be released.
async fn send_pending_lock(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    PendingLock { idempotency_key, paths, is_shared }: PendingLock,
    is_awaited: bool,
) -> Result<u64> {
    let request = AcquireRequest {
        paths: paths.values().map(|path| [workspace.prefix.as_str(), path].concat()).collect(),
        workspace: workspace.get_holder_name(),
        shared: is_shared,
    };
    let result = match depot.cluster.acquire_locks_once(&request, &idempotency_key).await {
        Err(error) if error.is_transient() => return Err(error),
        result => result,
    };
    let mut update = Update::default();
    update.remove_setting(setting::PENDING_LOCK);
    if let Ok(reply) = &result {
        let grant = Grant { id: reply.grant, is_shared };
        workspace.state.change_setting(&mut update, setting::LOCKS, |locks| {
            for key in paths.into_keys() {
                // The grant replaces an earlier one of a lock that is held.
                match is_awaited || (!is_shared && locks.holds_exclusive(&key)) {
                    true => locks.add_grant(&key, grant),
                    false => locks.releasing.push((key, grant)),
                }
            }
        })?;
    }
    workspace.state.commit_update(update)?;
    result.map(|reply| reply.number)
}

/// Repeats the request of a command that ended without its reply, so that it cannot take effect later.
pub async fn settle_pending_lock(workspace: &mut Workspace, depot: &Depot<'_>) -> Result<()> {
    let Some(pending) = workspace.state.get_setting(setting::PENDING_LOCK)? else { return Ok(()) };
    match send_pending_lock(workspace, depot, pending, false).await {
        Err(error) if workspace.state.has_setting(setting::PENDING_LOCK) => Err(error),
        _ => Ok(()),
    }
}

/// Takes the locks of `files`, at most `LOCK_PATH_COUNT_MAX`, and returns the number of the grant.
pub async fn acquire_locks(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    files: &PathsByKey,
    is_shared: bool,
) -> Result<u64> {
    settle_pending_lock(workspace, depot).await?;
    let (idempotency_key, mut update) = (create_idempotency_key(), Update::default());
    let pending = PendingLock { idempotency_key, paths: files.clone(), is_shared };
    update.put_setting(setting::PENDING_LOCK, &pending);
    workspace.state.commit_update(update)?;
    send_pending_lock(workspace, depot, pending, true).await
}

/// Takes new grants for the selected locks that an interrupted save would end if it arrived late.
/// If the cluster gives none, they stay as they are.
pub async fn renew_ending_locks(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    is_selected: impl Fn(&String) -> bool,
) -> Result<()> {
    let (locks, mut files) = (workspace.state.get_locks()?, PathsByKey::new());
    let keys = workspace.state.list_ending_locks()?.into_iter();
    for key in
        keys.filter(|key| is_selected(key) && locks.holds_exclusive(key)).take(RELEASE_COUNT_MAX)
    {
        files.insert(key.clone(), workspace.state.find_file(&key, &key)?.path);
    }
    if !files.is_empty() {
        let _ = limit_wait(acquire_locks(workspace, depot, &files, false)).await;
    }
    Ok(())
}

/// Returns the heads of `files` in the tree at `number`. That makes a lagging site fetch its changes.
pub async fn read_granted_heads(
    depot: &Depot<'_>,
    files: &PathsByKey,
    number: u64,
) -> Result<HeadsByKey> {
    let paths = files.keys().map(|key| depot.prefix.get_key_path(key));
    let heads = depot.read_heads_at(&paths.collect::<Result<Vec<_>>>()?, number).await?;
    let heads = heads.iter().map(|heads| depot.prefix.convert_versions(heads));
    Ok(files.keys().cloned().zip(heads).collect())
}

/// Returns whether a save of `key` would succeed `heads` and every head that was shown.
async fn descends_from_heads(
    state: &State,
    depot: &Depot<'_>,
    key: &str,
    heads: &[Head],
) -> Result<bool> {
    let file = state.find_file(key, key)?;
    if file.get_base_value().is_none() && !has_content(heads) && !has_content(&file.shown_heads) {
        return Ok(true);
    }
    let ids = heads.iter().chain(&file.shown_heads).map(|head| head.base.id);
    let parents = BTreeSet::from_iter(file.get_parents());
    if is_conflict(&file.shown_heads) || ids.clone().all(|id| parents.contains(&id)) {
        return Ok(!is_conflict(&file.shown_heads));
    }
    let ancestors = collect_ancestors(&depot.fetch_log(key, None).await?, parents);
    Ok(ids.into_iter().all(|id| ancestors.contains(&id)))
}

/// Returns those of `files` whose next save would not succeed the `granted` heads.
pub async fn list_outdated_paths(
    state: &State,
    depot: &Depot<'_>,
    files: &PathsByKey,
    granted: &HeadsByKey,
) -> Result<Vec<String>> {
    let check_file = async |(key, path): (&String, &String)| {
        let heads = granted.get(key).map_or(&[][..], Vec::as_slice);
        Ok((!descends_from_heads(state, depot, key, heads).await?).then(|| path.clone()))
    };
    Ok(map_concurrently(files, check_file).await?.into_iter().flatten().collect())
}

/// Locks `files`, and fails unless they are up to date.
async fn lock_current_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    files: &PathsByKey,
) -> Result<()> {
    let mut number = 0;
    for part in Vec::from_iter(files.clone()).chunks(LOCK_PATH_COUNT_MAX) {
        number =
            limit_wait(acquire_locks(workspace, depot, &part.iter().cloned().collect(), false))
                .await?;
    }
    let granted = read_granted_heads(depot, files, number).await?;
    check_current(&workspace.state, depot, files, &granted).await
}

/// Fails if one of the locked `files` is known to be outdated, as after an `edit` that was killed.
async fn check_held_files(state: &State, depot: &Depot<'_>, files: &PathsByKey) -> Result<()> {
    match limit_wait(depot.poll_heads(&Vec::from_iter(files.keys().map(String::as_str)))).await {
        Ok(heads) => check_current(state, depot, files, &heads).await,
        Err(_) => Ok(()),
    }
}

async fn check_current(
    state: &State,
    depot: &Depot<'_>,
    files: &PathsByKey,
    heads: &HeadsByKey,
) -> Result<()> {
    let Some(path) = list_outdated_paths(state, depot, files, heads).await?.pop() else {
        return Ok(());
    };
    let message = format!(
        "nothing was changed, because the lockable path={path:?} is outdated; run `deltastore sync` first"
    );
    Err(Error::Locked { message, locks: Vec::new() })
}

/// Takes the locks that a command needs to write `files`, or fails and holds none of them. Without
/// `depot`, it warns that they are missing.
pub async fn lock_for_edit(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    LockChanges { needed, held, .. }: &LockChanges,
    notices: &mut LockNotices,
) -> Result<()> {
    let files = &mut needed.clone();
    if let Some(depot) = depot.filter(|_| !held.is_empty()) {
        settle_locks(workspace, depot, notices).await;
        let locks = workspace.state.get_locks()?;
        files.extend(held.clone().into_iter().filter(|(key, _)| !locks.holds_exclusive(key)));
        check_held_files(&workspace.state, depot, held).await?;
        renew_ending_locks(workspace, depot, |key| held.contains_key(key)).await?;
    }
    let Some(depot) = depot.filter(|_| !files.is_empty()) else {
        let warning =
            "the lockable files were changed without a lock; run `deltastore lock` for them";
        notices.warnings.extend((!files.is_empty()).then(|| warning.into()));
        return Ok(());
    };
    check_pinned_locks(&workspace.state.get_pins()?, files)?;
    let Err(error) = lock_current_files(workspace, depot, files).await else {
        notices.acquired.extend(files.values().cloned());
        return Ok(());
    };
    let keys = Vec::from_iter(files.keys().cloned());
    release_keys(workspace, Some(depot), &keys, notices).await?;
    if !error.is_transient() {
        return Err(error);
    }
    let message = format!(
        "nothing was changed, because path={:?} needs a lock ({}); `mv`, `cp` and `rm` go on without \
         one if you add --no-lock",
        files[&keys[0]],
        describe_causes(&error)
    );
    Err(ErrorCode::Unavailable.with_message(message).into())
}

/// Ends those of `keys` that are locked. Without `depot`, a later command sends the release.
pub async fn release_keys(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    keys: &[String],
    notices: &mut LockNotices,
) -> Result<()> {
    let held = workspace.state.get_locks()?.held;
    if keys.iter().any(|key| held.contains_key(key)) {
        workspace
            .state
            .commit_locks(|locks| keys.iter().for_each(|key| locks.start_release(key)))?;
        if let Some(depot) = depot {
            settle_locks(workspace, depot, notices).await;
        }
    }
    Ok(())
}

/// Returns this site's locks on the selected files: those of this workspace, and the others.
pub async fn fetch_locks(
    workspace: &Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    user: &str,
) -> Result<(Vec<Lock>, Vec<Lock>)> {
    partition_locks(workspace, depot.list_selected_locks(selection).await?.into_values(), user)
}

/// Returns those of `listed` that this workspace holds, and the others.
pub fn partition_locks(
    workspace: &Workspace,
    listed: impl Iterator<Item = Lock>,
    user: &str,
) -> Result<(Vec<Lock>, Vec<Lock>)> {
    let (locks, name) = (workspace.state.get_locks()?, workspace.get_holder_name());
    Ok(listed.partition(|lock| {
        let has_grant = || locks.has_grant(&workspace.prefix.get_key(&lock.path), lock.grant);
        *lock.user == *user && (*lock.workspace == name || has_grant())
    }))
}

/// Returns the error of a save that `locks` refuse.
pub fn create_lock_refusal(first: &Lock, locks: &[Lock]) -> Error {
    let message = format!(
        "nothing was saved, because path={:?} is locked by {first}; save other paths, or add \
         --force to save it nevertheless",
        first.path
    );
    Error::Locked { message, locks: locks.into() }
}

/// Refuses `keys` if another holder has locked one, before a command that takes several steps to
/// save them. If the locks cannot be listed, the node that stores the save still checks them.
pub async fn check_unlocked(
    workspace: &Workspace,
    depot: &Depot<'_>,
    keys: Selection,
    user: &str,
) -> Result<()> {
    let (_, mut locks) =
        limit_wait(fetch_locks(workspace, depot, &keys, user)).await.unwrap_or_default();
    locks.retain(|lock| !lock.shared);
    locks.first().map_or(Ok(()), |first| Err(create_lock_refusal(first, &locks)))
}

/// Records those of this workspace's `locks` that an interruption or a rebuild left out of the state.
pub fn adopt_locks(workspace: &mut Workspace, locks: &[Lock]) -> Result<()> {
    let convert = |lock: &Lock| {
        (workspace.prefix.get_key(&lock.path), Grant { id: lock.grant, is_shared: lock.shared })
    };
    let listed = Vec::from_iter(locks.iter().map(convert));
    workspace.state.commit_locks(|locks| {
        let ending: BTreeSet<_> =
            locks.releasing.iter().map(|(key, grant)| (key.clone(), grant.id)).collect();
        for (key, grant) in
            listed.into_iter().filter(|(key, grant)| !ending.contains(&(key.clone(), grant.id)))
        {
            locks.add_grant(&key, grant);
        }
    })
}

/// Records the locks of the previous holder in the root directory of a workspace whose state is new, as
/// after a rebuild. A holder without a suffix is replaced once it has no locks. If they cannot be listed,
/// a later command tries again.
pub async fn recover_locks(workspace: &mut Workspace, depot: &Depot<'_>) -> Result<()> {
    let _ = limit_wait(identify_holder(workspace, depot)).await;
    let has_suffix = !workspace.holder.suffix.is_empty();
    let keeps_holder = match has_suffix {
        true => workspace.state.has_setting(setting::LOCKS),
        false => has_recorded_locks(&workspace.state)?,
    };
    if !keeps_holder
        && let Ok(mut listed) =
            limit_wait(depot.cluster.list_locks(depot.prefix.as_str(), false)).await
    {
        let (root, mut update) = (workspace.holder.root.clone(), Update::default());
        let parse_holder = |lock: &Lock| LockHolder::parse_name(&lock.workspace, &root);
        listed.retain(|lock| parse_holder(lock).is_some());
        if !listed.is_empty() {
            let user = depot.fetch_rights().await?.user;
            listed.retain(|lock| *lock.user == *user);
        }
        if has_suffix && let Some(holder) = find_previous_holder(workspace, &listed) {
            workspace.set_holder(&mut update, holder);
        }
        let (name, mut locks) = (workspace.get_holder_name(), workspace.state.get_locks()?);
        for lock in listed.iter().filter(|lock| *lock.workspace == name) {
            let grant = Grant { id: lock.grant, is_shared: lock.shared };
            locks.add_grant(&workspace.prefix.get_key(&lock.path), grant);
        }
        if !has_suffix && locks.held.is_empty() {
            workspace.set_holder(&mut update, create_initial_holder(workspace.get_root()));
        }
        update.put_setting(setting::LOCKS, &locks);
        workspace.state.commit_update(update)?;
    }
    Ok(())
}

/// Forgets the locks that the saved changes have released: those that they named, and that the user
/// held as the save began, by `listed`. Every other lock still needs `send_releases`.
pub fn confirm_sent_releases(
    workspace: &mut Workspace,
    listed: &[Lock],
    report: &mut SaveReport,
) -> Result<()> {
    let sent = BTreeSet::from_iter(std::mem::take(&mut report.sent_releases));
    let mut ended = BTreeSet::new();
    for lock in listed {
        let key = workspace.prefix.get_key(&lock.path);
        if sent.contains(&(key.clone(), lock.grant, lock.user.clone())) {
            if !lock.shared {
                report.locks.released.push(workspace.state.find_file(&key, &key)?.path);
            }
            ended.insert((key, lock.grant));
        }
    }
    let mut update = Update::default();
    workspace.state.change_setting(&mut update, setting::LOCKS, |locks| {
        locks.releasing.retain(|(key, grant)| !ended.contains(&(key.clone(), grant.id)))
    })?;
    // A repeated release has no effect.
    workspace.state.commit_deferred(update)
}

/// Drops the pending releases of unreadable paths, any of which makes a node refuse the whole request.
/// Returns whether there were any.
async fn drop_denied_releases(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    notices: &mut LockNotices,
) -> Result<bool> {
    let readable = depot.fetch_rights().await?.readable;
    let mut denied = workspace.state.get_locks()?.releasing;
    denied.retain(|(key, _)| !readable.contains(key));
    workspace
        .state
        .commit_locks(|locks| locks.releasing.retain(|(key, _)| readable.contains(key)))?;
    notices.warnings.extend(denied.iter().map(|(key, _)| {
        format!(
            "path={:?} may stay locked, because the token may not read it; ask an admin to run \
             `deltastore unlock --force` on it",
            workspace.prefix.join_key(key)
        )
    }));
    Ok(!denied.is_empty())
}

/// Releases the locks that have ended here.
pub async fn send_releases(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    notices: &mut LockNotices,
) -> Result<()> {
    let HeldLocks { releasing, saved_change, .. } = workspace.state.get_locks()?;
    for part in releasing.chunks(LOCK_PATH_COUNT_MAX) {
        update_permissions(workspace, part.iter().map(|(key, _)| key.as_str()))?;
        let convert = |(key, grant): &(String, Grant)| LockReference {
            path: workspace.prefix.join_key(key),
            grant: grant.id,
            shared: grant.is_shared,
        };
        let request = ReleaseRequest { locks: part.iter().map(convert).collect(), saved_change };
        let reply = depot.cluster.release_locks(&request).await;
        if reply.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::Forbidden))
            && drop_denied_releases(workspace, depot, notices).await?
        {
            return Box::pin(send_releases(workspace, depot, notices)).await;
        }
        let EndedLocksReply { ended_count, broken } = reply?;
        notices.broken.extend(broken.into_iter().map(|lock| workspace.prefix.describe_lock(lock)));
        let kept = match ended_count < part.len() {
            true => depot.find_kept_locks(part).await?,
            false => BTreeMap::new(),
        };
        // A later grant may have replaced the released one.
        let locks = workspace.state.get_locks()?;
        let has_ended = |key: &String| !kept.contains_key(key) && !locks.holds_exclusive(key);
        for (key, _) in part.iter().filter(|(key, grant)| !grant.is_shared && has_ended(key)) {
            notices.released.push(workspace.state.find_file(key, key)?.path);
        }
        notices.released.dedup();
        notices.warnings.extend(kept.values().map(describe_kept_lock));
        workspace.state.commit_locks(|locks| {
            locks.releasing.drain(..part.len());
            let grants = part.iter().filter(|(key, _)| kept.contains_key(key));
            grants.for_each(|(key, grant)| locks.add_grant(key, *grant));
        })?;
        update_permissions(workspace, kept.keys().map(String::as_str))?;
    }
    Ok(())
}

/// What this site says about the locks that a workspace holds.
pub struct LockListing {
    held: BTreeMap<(String, LockRequestId), Lock>,
    broken: Vec<Lock>,
}

/// Returns `None` if there are no `locks`, or if they cannot be listed now.
pub async fn prefetch_locks(depot: &Depot<'_>, locks: HeldLocks) -> Option<LockListing> {
    let selection = Some(locks.held).filter(|held| !held.is_empty())?.into_keys().collect();
    let lists = futures::future::try_join(
        depot.list_selected_locks(&selection),
        depot.cluster.list_locks(depot.prefix.as_str(), true),
    );
    limit_wait(lists).await.ok().map(|(held, broken)| LockListing { held, broken })
}

/// Returns the locks on the files `saved_keys`, and the result of `prefetch_locks`. Both take one round trip.
pub async fn probe_locks(
    depot: &Depot<'_>,
    locks: HeldLocks,
    saved_keys: Selection,
) -> (Vec<Lock>, Option<LockListing>) {
    let has_locks = !locks.held.is_empty();
    let selection = saved_keys.add_keys(locks.held.into_keys());
    let list_broken = has_locks.then(|| depot.cluster.list_locks(depot.prefix.as_str(), true));
    let (held, broken) = futures::join!(
        limit_wait(depot.list_selected_locks(&selection)),
        futures::future::OptionFuture::from(list_broken.map(limit_wait)),
    );
    let Ok(held) = held else { return (Vec::new(), None) };
    let saved = held.iter().filter(|((key, _), _)| saved_keys.contains(key));
    let saved = saved.map(|(_, lock)| lock.clone()).collect();
    (saved, broken.and_then(Result::ok).map(|broken| LockListing { held, broken }))
}

async fn fetch_listing(workspace: &Workspace, depot: &Depot<'_>) -> Result<LockListing> {
    // In this order, a lock that is broken meanwhile is in one of the lists.
    let held =
        depot.list_selected_locks(&workspace.state.get_locks()?.held.into_keys().collect()).await?;
    Ok(LockListing { held, broken: depot.cluster.list_locks(depot.prefix.as_str(), true).await? })
}

/// Ends the grants that were broken. Returns the other keys for which `listing` has no grant.
fn check_held_locks(workspace: &mut Workspace, listing: LockListing) -> Result<Vec<String>> {
    let Workspace { prefix, state, .. } = workspace;
    state.commit_locks(|locks| {
        listing
            .broken
            .iter()
            .for_each(|lock| locks.end_broken_grant(&prefix.get_key(&lock.path), lock.grant))
    })?;
    // A save that arrived late has ended its locks, which the command that records it reports.
    let (mut held, ending) = (state.get_locks()?.held, state.list_ending_locks()?);
    held.retain(|key, grants| {
        !ending.contains(key)
            && !grants.iter().any(|grant| listing.held.contains_key(&(key.clone(), grant.id)))
    });
    Ok(held.into_keys().collect())
}

/// Forgets the locks that the cluster does not have.
async fn forget_ended_locks(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    listing: Option<LockListing>,
    notices: &mut LockNotices,
) -> Result<()> {
    if workspace.state.get_locks()?.held.is_empty() {
        return Ok(());
    }
    let listing = match listing {
        Some(listing) => listing,
        None => fetch_listing(workspace, depot).await?,
    };
    if check_held_locks(workspace, listing)?.is_empty() {
        return Ok(());
    }
    // This site may only lag. The request makes it apply the whole log.
    depot.cluster.get_current_position(workspace.prefix.as_str()).await?;
    let listing = fetch_listing(workspace, depot).await?;
    let mut keys = check_held_locks(workspace, listing)?;
    if !keys.is_empty() {
        // A listing omits the locks on unreadable paths.
        let readable = depot.fetch_rights().await?.readable;
        keys.retain(|key| readable.contains(key));
    }
    workspace.state.commit_locks(|locks| keys.iter().for_each(|key| _ = locks.held.remove(key)))?;
    notices.warnings.extend(keys.iter().map(|key| {
        format!(
            "your lock on path={key:?} no longer exists, as after a restore from a backup, \
             `unlock --force`, or an abandoned save that was stored; run `deltastore edit` or `deltastore lock` again"
        )
    }));
    update_permissions(workspace, keys.iter().map(String::as_str))
}

/// Sends the pending releases, and ends the locks that were broken or no longer exist. A failure is
/// only a warning, and a workspace without locks sends nothing.
pub async fn settle_locks(workspace: &mut Workspace, depot: &Depot<'_>, notices: &mut LockNotices) {
    settle_listed_locks(workspace, depot, None, notices).await;
}

/// Like `settle_locks`, with the result of `prefetch_locks`.
pub async fn settle_listed_locks(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    listing: Option<LockListing>,
    notices: &mut LockNotices,
) {
    if workspace.is_snapshot {
        return;
    }
    let settle = async {
        identify_holder(workspace, depot).await?;
        let listing = listing.filter(|_| !workspace.state.has_setting(setting::PENDING_LOCK));
        settle_pending_lock(workspace, depot).await?;
        forget_ended_locks(workspace, depot, listing, notices).await?;
        send_releases(workspace, depot, notices).await
    };
    if let Err(error) = limit_wait(settle).await {
        notices.warnings.push(format!(
            "this workspace's locks were not updated, and the next save or sync tries again: {}",
            describe_causes(&error)
        ));
    }
}
