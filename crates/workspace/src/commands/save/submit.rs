//! Sending one change, and recording its versions.
//!
//! A change and its idempotency key are recorded in the workspace before it is sent. Sending it
//! again therefore gives the same versions, whatever happened to the first attempt. The record reaches the
//! disk during the request. If a power loss takes it, the same command derives the same key again.

use std::collections::BTreeSet;

use deltastore_client::{
    CommitOptions, Error, Result, SaveEntry, SaveSource, SavedVersion, Upload, Version,
    create_idempotency_key,
};
use deltastore_model::limits::RELEASE_COUNT_MAX;
use deltastore_model::{CopySource, ErrorCode, LockRequestId, fold_path};
use futures::{StreamExt, stream};

use crate::batches::map_batch;
use crate::commands::branch_merge::pending::{describe_overtaken_merge, is_placeholder};
use crate::commands::executor::aliases::record_aliases;
use crate::commands::gate::admit_save;
use crate::commands::held_locks::create_lock_refusal;
use crate::commands::save::predecessors::{select_predecessors, split_predecessors};
use crate::commands::save::stale::record_saved_entries;
use crate::plan::lost_versions::{list_origin_ids, mark_lost_edit};
use crate::plan::save::{create_copy_source, list_saved_renames};
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::{CONCURRENT_REQUEST_COUNT, limit_wait};
use crate::report::{ChangeKind, Conflict, FileChange, SaveReport};
use crate::state::file::{FileState, is_conflict};
use crate::state::pending::{PendingEntry, PendingSave};
use crate::state::sentinels::Sentinel;
use crate::state::{State, Update, encode_value, setting};
use crate::working_copy::WorkingCopy;
use crate::workspace::Workspace;

/// Returns whether each of `entries` is a copy of a content that the cluster has, and so needs no upload.
async fn find_stored_copies(depot: &Depot<'_>, entries: &[PendingEntry]) -> Vec<bool> {
    let find_source = |entry: &PendingEntry| {
        let content = entry.value.filter(|_| entry.is_copy)?.content;
        entry.origin.as_ref().filter(|origin| origin.content == content).map(create_copy_source)
    };
    let sources = Vec::from_iter(entries.iter().map(find_source));
    let may_be_lost = sources.iter().any(Option::is_some)
        && limit_wait(depot.may_lack_contents()).await.unwrap_or(false);
    let is_stored = async |source: Option<CopySource>| match source {
        Some(CopySource { path, id }) if may_be_lost => {
            matches!(depot.is_content_lost(&path, id).await, Ok(false))
        }
        source => source.is_some(),
    };
    stream::iter(sources).map(is_stored).buffered(CONCURRENT_REQUEST_COUNT).collect().await
}

fn create_save_entry(
    files: &dyn WorkingCopy,
    prefix: &Prefix,
    entry: &PendingEntry,
    is_stored_copy: bool,
) -> Result<SaveEntry> {
    let copied_from = entry.origin.as_ref().filter(|_| entry.is_copy).map(create_copy_source);
    let source = match (entry.value, copied_from) {
        (None, _) => SaveSource::Deletion,
        (Some(_), Some(source)) if is_stored_copy => SaveSource::Copy(source),
        (Some(value), copied_from) => {
            let location = entry.local.as_ref().map_or(&entry.path, |local| &local.location);
            SaveSource::Upload(Upload {
                input: files.create_upload_input(location)?,
                base: entry.origin.clone(),
                copied_from,
                expected_hash: Some(value.content.hash),
            })
        }
    };
    let attributes = entry.value.map(|value| value.mode.to_attributes()).unwrap_or_default();
    let path = prefix.get_server_path(&entry.path)?;
    let (parents, origin) = (entry.get_parents(0).to_vec(), entry.recorded_origin);
    Ok(SaveEntry { path, parents, attributes, source, origin })
}

pub async fn create_save_entries(
    workspace: &Workspace,
    depot: &Depot<'_>,
    pending: &[PendingEntry],
) -> Result<Vec<SaveEntry>> {
    let entries = pending.iter().zip(find_stored_copies(depot, pending).await);
    let (files, prefix) = (&*workspace.files, &workspace.prefix);
    let create_entry = |(entry, is_stored)| create_save_entry(files, prefix, entry, is_stored);
    map_batch(entries, create_entry).into_iter().collect()
}

/// Returns the size of those of `pending` whose `entries` are uploads.
pub fn sum_upload_bytes(pending: &[PendingEntry], entries: &[SaveEntry]) -> u64 {
    let is_upload = |(_, entry): &(_, &SaveEntry)| matches!(entry.source, SaveSource::Upload(_));
    let uploads = pending.iter().zip(entries).filter(is_upload);
    uploads.filter_map(|(entry, _)| Some(entry.value?.content.size)).sum()
}

/// Returns the key and the last grant of each lock that `save` can end itself. That spares the
/// command the two WAN round trips of a release.
fn select_releases(save: &PendingSave) -> Vec<(String, LockRequestId)> {
    let has_later_merge = save.entries.iter().any(|entry| !entry.get_parents(1).is_empty());
    if save.keeps_open || has_later_merge {
        return Vec::new();
    }
    save.grants.clone().into_iter().flatten().take(RELEASE_COUNT_MAX).collect()
}

/// Returns the options that decide whether a lock refuses a save of `workspace`.
fn create_lock_options(workspace: &Workspace, is_forced: bool) -> Result<CommitOptions> {
    let prefix = fold_path(workspace.prefix.as_str());
    let grants = workspace.state.get_locks()?.held.into_iter().filter_map(|(key, grants)| {
        Some(([&*prefix, &key].concat(), grants.iter().rfind(|grant| !grant.is_shared)?.id))
    });
    let (grants, workspace) = (grants.collect(), Some(workspace.get_holder_name()));
    Ok(CommitOptions { is_forced, grants, workspace, ..Default::default() })
}

pub async fn send_change(
    workspace: &Workspace,
    depot: &Depot<'_>,
    save: &PendingSave,
    is_forced: bool,
) -> Result<Vec<SavedVersion>> {
    let mut request =
        save.create_request(create_save_entries(workspace, depot, &save.entries).await?);
    let lost_parents = workspace.state.get_or_default(setting::LOST_EDIT_PARENTS)?;
    for (pending, entry) in save.entries.iter().zip(&mut request.entries) {
        if list_origin_ids(pending).any(|id| lost_parents.contains(&id)) {
            mark_lost_edit(pending, &mut entry.attributes);
        }
    }
    if let Some(mark) = save.mark.clone() {
        request.set_operation_mark(mark);
    }
    let upload_bytes = sum_upload_bytes(&save.entries, &request.entries);
    let prefix = fold_path(workspace.prefix.as_str());
    let releases = select_releases(save).into_iter();
    let options = CommitOptions {
        predecessors: split_predecessors(&save.predecessors).1.into(),
        releases: releases.map(|(key, grant)| ([&*prefix, &key].concat(), grant)).collect(),
        merge: save.merge.clone(),
        ..create_lock_options(workspace, is_forced)?
    };
    match depot.cluster.save_change(request, &options, upload_bytes).await {
        Err(Error::Locked { mut locks, .. }) if !locks.is_empty() => {
            locks.sort_by(|left, right| left.path.get_folded().cmp(right.path.get_folded()));
            Err(create_lock_refusal(&locks[0], &locks))
        }
        result => result,
    }
}

/// Starts to make the working files of `save` durable. That must end before their versions are
/// recorded: after a power loss, a file that lacks saved bytes would look like an edit.
pub fn start_flush(workspace: &Workspace, save: &PendingSave) -> impl Future<Output = ()> + use<> {
    let entries = save.entries.iter();
    let locations = entries.map(|entry| entry.local.as_ref().map_or(&entry.path, |l| &l.location));
    let (files, locations) = (workspace.files.clone(), Vec::from_iter(locations.cloned()));
    let flush_files = move || files.flush_files(locations.iter().map(String::as_str).collect());
    deltastore_system::join_task(tokio::task::spawn_blocking(flush_files))
}

/// Returns a key that only the repetition of `save` has: the workspace and its last change are part of it.
fn derive_idempotency_key(state: &State, save: &PendingSave) -> Result<String> {
    let Some(workspace_id) = state.get_setting(setting::WORKSPACE_ID)? else {
        return Ok(create_idempotency_key());
    };
    let fields = (workspace_id, state.get_locks()?.saved_change, &save.message, &save.entries);
    Ok(blake3::hash(&encode_value(&fields)).to_hex()[..32].into())
}

/// Saves `save` as one change and records its versions, unless it adds a refusal to `report`.
pub async fn submit_change(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    mut save: PendingSave,
    is_forced: bool,
    report: &mut SaveReport,
) -> Result<()> {
    if !admit_save(workspace, depot, &save, report).await? {
        return Ok(());
    }
    let flush = start_flush(workspace, &save);
    let mut update = Update::default();
    let locks = workspace.state.get_locks()?;
    let keys = save.entries.iter().filter(|_| !locks.held.is_empty()).map(|e| fold_path(&e.path));
    let grants = keys.filter_map(|key| locks.get_last_grant(&key).map(|id| (key, id)));
    save.grants = Some(grants.collect());
    save.predecessors = select_predecessors(&workspace.state, depot).await?;
    save.idempotency_key = derive_idempotency_key(&workspace.state, &save)?;
    update.put_setting(setting::PENDING_SAVE, &save);
    workspace.state.commit_deferred(update)?;
    let sync = workspace.state.start_sync();
    let releases = select_releases(&save);
    let result = send_change(workspace, depot, &save, is_forced).await;
    flush.await;
    // The outcome of the request matters more than a failed sync, which the key makes harmless.
    let _ = sync.wait_until_durable();
    match result {
        Ok(versions) => {
            let add_user = |(key, grant)| (key, grant, versions[0].version.author.clone());
            report.sent_releases.extend(releases.into_iter().map(add_user));
            complete_save(workspace, depot, save, versions, is_forced, report).await
        }
        Err(error) if error.get_code() == Some(ErrorCode::OutcomeUnknown) => Err(error),
        Err(error) => workspace.state.discard_pending_save().and(Err(error)),
    }
}

/// Merges the parents that did not fit in `versions`, which it replaces by the last merges.
async fn merge_remaining_parents(
    depot: &Depot<'_>,
    save: &PendingSave,
    versions: &mut [SavedVersion],
    options: &CommitOptions,
) -> Result<()> {
    let mut indexes = Vec::from_iter(0..versions.len());
    for round in 1.. {
        indexes.retain(|&index| !save.entries[index].get_parents(round).is_empty());
        let create_entry = |&index: &usize| {
            let Version { path, id, attributes, deleted, .. } = versions[index].version.clone();
            let copy = SaveSource::Copy(CopySource { path: path.clone(), id });
            let parents = [&[id], save.entries[index].get_parents(round)].concat();
            let source = if deleted { SaveSource::Deletion } else { copy };
            SaveEntry { path, parents, attributes, source, origin: None }
        };
        if indexes.is_empty() {
            break;
        }
        let mut request = save.create_request(indexes.iter().map(create_entry).collect());
        request.idempotency_key += &format!("-{round}");
        let merges = depot.cluster.save_change(request, options, 0).await?;
        indexes.iter().zip(merges).for_each(|(&index, merge)| versions[index] = merge);
    }
    Ok(())
}

/// Completes a save whose `versions` are stored. The same command recovers from any failure.
pub async fn complete_save(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    save: PendingSave,
    mut versions: Vec<SavedVersion>,
    is_forced: bool,
    report: &mut SaveReport,
) -> Result<()> {
    let complete = async {
        let options = create_lock_options(workspace, is_forced)?;
        merge_remaining_parents(depot, &save, &mut versions, &options).await?;
        record_versions(workspace, depot, save, versions, report).await
    };
    complete.await.map_err(|error| report_unknown_outcome(&error))
}

/// Makes `versions` the parents of their working files, and reports the other heads.
pub async fn record_versions(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    save: PendingSave,
    versions: Vec<SavedVersion>,
    report: &mut SaveReport,
) -> Result<()> {
    let fetch_heads =
        async |saved: &SavedVersion| depot.cluster.get_heads(&saved.version.path).await;
    let forked = versions.iter().filter(|saved| !saved.other_heads.is_empty());
    let all_heads: Vec<_> =
        stream::iter(forked).map(fetch_heads).buffered(CONCURRENT_REQUEST_COUNT).collect().await;
    let (mut all_heads, mut update) = (all_heads.into_iter(), Update::default());
    workspace
        .state
        .record_moved_keys(&mut update, save.entries.iter().map(|e| fold_path(&e.path)))?;
    workspace.state.record_mark(&mut update, save.mark.as_ref())?;
    if workspace.state.get_setting(setting::PENDING_MERGE)?.is_some_and(|m| save.records_merge(&m))
    {
        update.remove_setting(setting::PENDING_MERGE);
    }
    if let (Some(merge), Some(saved)) = (&save.merge, versions.first()) {
        workspace.warnings.extend(describe_overtaken_merge(depot, merge, saved).await);
    }
    report.merged_branch = save.merge.as_ref().map(|merge| merge.source.clone());
    let reopened = workspace.state.get_or_default(setting::REOPENED_KEYS)?;
    // A lock that was taken after an interruption of the save is for the next edit.
    let mut renewed = BTreeSet::new();
    if save.grants.is_some() {
        let locks = workspace.state.get_locks()?;
        let ending = save.list_ending_locks(&locks);
        renewed.extend(locks.held.into_keys().filter(|key| !ending.contains(key)));
    }
    if let Some(saved) = versions.first() {
        workspace.state.record_saved_change(
            &mut update,
            saved.version.change,
            &save.predecessors,
        )?;
        let Version { path, id, time, .. } = &saved.version;
        let sentinel = Sentinel {
            key: workspace.prefix.get_key(path),
            id: *id,
            time_us: time.as_microsecond(),
        };
        workspace.state.add_saved_sentinel(&mut update, sentinel)?;
        workspace.state.change_setting(&mut update, setting::LOCKS, |locks| {
            // The lock of a renamed file has moved with it.
            let moved = list_saved_renames(&workspace.prefix, &save.entries).into_iter();
            locks.saved_change = Some(saved.version.change);
            let closed = save.entries.iter().filter(|_| !save.keeps_open);
            let keys = moved.map(|(old_key, _)| old_key).chain(closed.map(|e| fold_path(&e.path)));
            keys.filter(|key| !renewed.contains(key)).for_each(|key| locks.start_release(&key));
        })?;
        report.changes.push(saved.version.change);
        report.change_number = saved.number;
    }
    record_saved_entries(workspace, &mut update, &save.entries)?;
    workspace.state.change_setting(&mut update, setting::LOST_EDIT_PARENTS, |ids| {
        save.entries.iter().filter_map(|entry| entry.base_id).for_each(|id| _ = ids.remove(&id))
    })?;
    for (entry, SavedVersion { version, other_heads, .. }) in save.entries.into_iter().zip(versions)
    {
        if is_placeholder(&entry) {
            continue;
        }
        let key = fold_path(&entry.path);
        let previous = workspace.state.find_file(&key, &entry.path)?;
        let fetched = if other_heads.is_empty() { None } else { all_heads.next() };
        let is_unreadable = matches!(fetched, Some(Err(_)));
        let heads =
            workspace.prefix.convert_heads(&fetched.and_then(Result::ok).unwrap_or_default());
        let own_head = &workspace.prefix.convert_heads(std::slice::from_ref(&version))[0];
        let mut file = FileState::create_at_head(own_head, &heads).succeed_state(&previous);
        if is_conflict(&heads) || is_unreadable {
            report.conflicts.push(Conflict::new(&entry.path, &heads, Some(version.id)));
        }
        let local = entry.local.filter(|local| Some(local.value) == entry.value);
        // A sync since the interruption may have moved the working file on.
        if previous.get_base_id() == entry.base_id {
            file.is_open = previous.is_open
                && (save.keeps_open || renewed.contains(&key) || reopened.contains(&key));
            file.conflict.is_unreported = !file.shown_heads.is_empty();
            file.is_saved_here = true;
            file.stat = local.and_then(|local| local.get_reliable_stat());
            update.put_file(&key, &file);
        }
        report.files.push(FileChange {
            kind: ChangeKind::classify(previous.get_base_value().is_some(), !version.deleted),
            path: entry.path,
            id: Some(version.id),
            copied_from: version.copied_from.map(|source| source.path),
        });
    }
    record_aliases(workspace, &mut update, &[])?;
    update.remove_pending_save();
    // If a power loss undoes this, the next command finds the pending save stored.
    workspace.state.commit_deferred(update)
}

pub fn report_unknown_outcome(cause: &Error) -> Error {
    if let Some(refusal) = cause.get_lock_refusal() {
        return Error::LockedAfterLostReply(refusal.clone().into());
    }
    let message = format!("an earlier save may have been stored; run the command again ({cause})");
    ErrorCode::OutcomeUnknown.with_message(message).into()
}
