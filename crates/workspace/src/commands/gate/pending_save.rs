//! The three ends of a save whose outcome is unknown: it is recorded, sent again, or abandoned.
//!
//! Its absence at a site is never final. If an abandoned save arrives, its versions are like a colleague's.

use deltastore_client::{Error, Result, SavedVersion, describe_causes, ignore_error};
use deltastore_model::api::PollRequest;
use deltastore_model::{ChangeId, ErrorCode, fold_path};
use futures::{StreamExt, TryStreamExt, stream};

use crate::commands::held_locks::{lock_for_edit, renew_ending_locks};
use crate::commands::save::submit::{
    complete_save, record_versions, report_unknown_outcome, send_change, start_flush,
};
use crate::paths::quote_argument;
use crate::plan::constraints::LockChanges;
use crate::remote::depot::Depot;
use crate::remote::{CONCURRENT_REQUEST_COUNT, limit_wait};
use crate::report::SaveReport;
use crate::selection::Selection;
use crate::state::pending::{PendingEntry, PendingSave};
use crate::state::{Update, setting};
use crate::working_copy::{get_local_value, inspect_files};
use crate::workspace::Workspace;

/// How a command learns whether the pending save is stored.
#[derive(Clone, Copy, PartialEq)]
pub enum Lookup {
    Skip,
    /// It asks what the site knows, and does not wait for a number.
    Poll,
    Wait,
}

/// Returns the versions of `save`, if this site has a change with the same entries.
async fn find_visible_versions(
    depot: &Depot<'_>,
    save: &PendingSave,
) -> Result<Option<Vec<SavedVersion>>> {
    let paths = save.entries.iter().map(|entry| depot.prefix.get_server_path(&entry.path));
    let paths = paths.collect::<Result<Vec<_>>>()?;
    let Some(first_path) = paths.first() else { return Ok(None) };
    let mut sorted: Vec<_> = paths.iter().map(|path| path.get_folded()).collect();
    sorted.sort_unstable();
    let fetch_version = async |change: ChangeId, index: usize| {
        let path = &paths[index];
        let id = change.get_version_id(sorted.partition_point(|&key| key < path.get_folded()));
        let version = depot.cluster.get_version(path, id).await?;
        let heads = depot.cluster.get_heads(path).await?.into_iter().map(|head| head.id);
        Ok(SavedVersion {
            version,
            number: None,
            other_heads: heads.filter(|head| *head != id).collect(),
        })
    };
    for candidate in
        ignore_error(depot.cluster.get_log(first_path, None).await, ErrorCode::NotFound)?
            .unwrap_or_default()
    {
        if *candidate.message != save.message || !save.entries[0].matches_version(&candidate) {
            continue;
        }
        let versions = stream::iter(0..paths.len())
            .map(|index| fetch_version(candidate.change, index))
            .buffered(CONCURRENT_REQUEST_COUNT)
            .try_collect::<Vec<_>>();
        if let Some(versions) = ignore_error(versions.await, ErrorCode::NotFound)?
            && save.entries.iter().zip(&versions).all(|(e, v)| e.matches_version(&v.version))
        {
            return Ok(Some(versions));
        }
    }
    Ok(None)
}

/// A visible change may be at one site only. One with a number is durable.
async fn wait_for_number(depot: &Depot<'_>, change: ChangeId) -> Result<()> {
    limit_wait(depot.cluster.get_position(depot.prefix.as_str(), change.into())).await.map(drop)
}

async fn poll_number(depot: &Depot<'_>, change: ChangeId) -> Result<bool> {
    let prefix = depot.prefix.as_str().into();
    let request = PollRequest { prefix, unnumbered: vec![change], ..Default::default() };
    Ok(limit_wait(depot.send_poll(&request)).await?.numbered.contains(&change))
}

/// Records the pending save if it has a number.
pub async fn record_stored_save(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    lookup: Lookup,
) -> Result<()> {
    let Some(save) = workspace.state.get_setting(setting::PENDING_SAVE)? else { return Ok(()) };
    let found = match lookup {
        Lookup::Skip => Ok(None),
        Lookup::Poll => limit_wait(find_visible_versions(depot, &save)).await,
        Lookup::Wait => find_visible_versions(depot, &save).await,
    };
    let Ok(Some(versions)) = found else { return Ok(()) };
    let change = versions[0].version.change;
    let has_number = match lookup {
        Lookup::Poll => poll_number(depot, change).await.unwrap_or(false),
        _ => wait_for_number(depot, change).await.is_ok(),
    };
    if has_number {
        start_flush(workspace, &save).await;
        record_versions(workspace, depot, save, versions, &mut SaveReport::default()).await?;
    }
    Ok(())
}

/// Returns whether this site has all numbered changes, and lacks `save`. It may still arrive.
pub async fn is_absent(depot: &Depot<'_>, save: &PendingSave) -> bool {
    limit_wait(depot.cluster.get_current_position(depot.prefix.as_str())).await.is_ok()
        && matches!(find_visible_versions(depot, save).await, Ok(None))
}

/// Forgets `save`, and renews the locks that it would end.
pub async fn abandon_save(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    save: &PendingSave,
) -> Result<()> {
    if let Some(depot) = depot {
        renew_ending_locks(workspace, depot, |_| !save.keeps_open).await?;
    }
    workspace.state.discard_pending_save()?;
    workspace.warnings.push(format!(
        "the earlier save with message={:?} is abandoned; if it is stored nevertheless, `deltastore \
         sync` treats it like a colleague's",
        save.message
    ));
    Ok(())
}

/// Returns the error of a command that would change `entry` of `save`.
pub fn create_save_refusal(save: &PendingSave, entry: Option<&PendingEntry>) -> Error {
    let discard_command = match entry.filter(|_| save.merge.is_none()) {
        None => "merge --abort".into(),
        Some(PendingEntry { path, origin: None, .. }) => {
            format!("rm --force {}", quote_argument(path))
        }
        Some(PendingEntry { path, .. }) => format!("revert {}", quote_argument(path)),
    };
    Error::NeedsDecision(format!(
        "nothing was changed, because the outcome of the save with message={:?} is unknown; repeat \
         that command once most sites are reachable, or abandon it with `deltastore \
         {discard_command}` in the workspace's root, which discards unsaved work",
        save.message
    ))
}

/// A `save` or `resolve` that may be the repetition of the pending save.
#[derive(Clone, Copy)]
pub struct SaveAttempt<'a> {
    pub selection: &'a Selection,
    pub message: &'a str,
    pub is_forced: bool,
    pub keeps_open: bool,
    /// Returns whether the other options of the command agree with a save.
    pub matches_options: &'a dyn Fn(&PendingSave) -> bool,
}

/// Returns whether `attempt` has the message, files and contents of `save`, and finds its working files.
fn is_repetition(
    workspace: &Workspace,
    save: &mut PendingSave,
    attempt: SaveAttempt,
) -> Result<bool> {
    let keys = Vec::from_iter(save.list_keys());
    let files = keys.iter().map(|key| workspace.state.find_file(key, key));
    let files = files.collect::<Result<Vec<_>>>()?;
    let locals = inspect_files(&*workspace.files, keys.iter().map(String::as_str).zip(&files));
    // In a workspace of 0.4.0, the merge of a pending save may have been aborted or replaced.
    let merge = workspace.state.get_setting(setting::PENDING_MERGE)?;
    let mut is_repeated = save.message == attempt.message
        && keys.iter().all(|key| attempt.selection.contains(key))
        && (attempt.matches_options)(save)
        && (save.merge.is_none() || merge.is_some_and(|m| m.is_written && save.records_merge(&m)));
    for (entry, local) in save.entries.iter_mut().zip(locals) {
        is_repeated &= local.as_ref().is_ok_and(|local| get_local_value(local) == entry.value);
        entry.local = local.ok().flatten();
    }
    Ok(is_repeated)
}

/// Returns whether the same request can succeed once a lock, a token or a disk has changed.
fn is_temporary_refusal(error: &Error) -> bool {
    use ErrorCode::{Forbidden, InsufficientStorage, Locked, Unauthenticated};
    matches!(error.get_code(), Some(Locked | Forbidden | Unauthenticated | InsufficientStorage))
}

/// Returns the versions of `save` if it is stored, after sending it again if `is_repeated`. Returns `None`
/// if it may be abandoned.
async fn fetch_outcome(
    workspace: &Workspace,
    depot: &Depot<'_>,
    save: &PendingSave,
    is_repeated: bool,
    is_forced: bool,
) -> Result<Option<Vec<SavedVersion>>> {
    let mut refusal = None;
    if is_repeated {
        match send_change(workspace, depot, save, is_forced).await {
            Ok(versions) => return Ok(Some(versions)),
            Err(error) if error.is_transient() => return Err(report_unknown_outcome(&error)),
            Err(error) => refusal = Some(error).filter(is_temporary_refusal),
        }
    }
    let find_versions = async {
        let Some(versions) = find_visible_versions(depot, save).await? else { return Ok(None) };
        wait_for_number(depot, versions[0].version.change).await.map(|()| Some(versions))
    };
    match (ignore_error(find_versions.await, ErrorCode::Forbidden).map(Option::flatten), refusal) {
        // The first attempt may have passed the same check, and may still be stored.
        (Ok(None), Some(refusal)) => Err(report_unknown_outcome(&refusal)),
        (Err(error), _) if error.is_transient() => Err(report_unknown_outcome(&error)),
        (result, _) => result,
    }
}

/// Completes the pending save if it is stored, or if `attempt` repeats it. Otherwise it is abandoned if
/// `attempt` selects one of its files. Returns whether it was repeated.
pub async fn settle_pending_save(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    attempt: SaveAttempt<'_>,
    report: &mut SaveReport,
) -> Result<bool> {
    let Some(mut save) = workspace.state.get_setting(setting::PENDING_SAVE)? else {
        return Ok(false);
    };
    let is_repeated = is_repetition(workspace, &mut save, attempt)?;
    start_flush(workspace, &save).await;
    let outcome = fetch_outcome(workspace, depot, &save, is_repeated, attempt.is_forced).await?;
    let Some(versions) = outcome else {
        if save.intersects(attempt.selection) {
            abandon_save(workspace, Some(depot), &save).await?;
        }
        return Ok(false);
    };
    // The options of this command decide on the marks and locks of its files.
    let (mut update, mut kept, locks) =
        (Update::default(), LockChanges::default(), workspace.state.get_locks()?);
    if attempt.keeps_open {
        let entries = save.entries.iter().filter(|entry| entry.value.is_some());
        kept.needed.extend(entries.map(|entry| (fold_path(&entry.path), entry.path.clone())));
        kept.needed.retain(|key, _| attempt.selection.contains(key));
        workspace.state.record_reopened_keys(&mut update, kept.needed.keys())?;
    } else if is_repeated {
        update.remove_setting(setting::REOPENED_KEYS);
    }
    workspace.state.commit_update(update)?;
    complete_save(workspace, depot, save, versions, attempt.is_forced, report).await?;
    let remaining = workspace.state.get_locks()?;
    kept.needed.retain(|key, _| locks.holds_exclusive(key) && !remaining.holds_exclusive(key));
    if let Err(error) = lock_for_edit(workspace, Some(depot), &kept, &mut report.locks).await {
        report.locks.warnings.push(format!(
            "the earlier save has ended its locks, and --keep-open could not take them again: {}",
            describe_causes(&error)
        ));
    }
    Ok(is_repeated)
}
