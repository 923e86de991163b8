//! Recording what the writes of a plan replace, for the check for stale edits.

use std::collections::HashMap;

use deltastore_client::Result;
use deltastore_model::{Content, FileId};

use crate::batches::map_batch;
use crate::commands::executor::writer::WriteResult;
use crate::plan::{WorkingFile, Write, WriteSource};
use crate::remote::depot::Depot;
use crate::state::file::{FileMode, FileValue};
use crate::state::replacements::Replacement;
use crate::state::{State, Update, setting};
use crate::working_copy::get_local_value;
use crate::workspace::Workspace;

/// A node computes the delta of a smaller file in a few milliseconds.
const KEPT_BYTES_MIN: u64 = 2 << 20;

/// A write that changes the record of its file.
pub struct ReplacingWrite {
    index: usize,
    previous: Replacement,
    /// Whether an editor may hold a content that the write or an earlier one replaced.
    needs_watch: bool,
}

fn get_content(value: Option<FileValue>) -> Option<Content> {
    value.map(|value| value.content)
}

/// Returns the file that `write` creates at a path with shown heads. If it was renamed there, an earlier `sync`
/// has removed its old path.
fn find_conflicted_file_id(write: &Write) -> Option<FileId> {
    write
        .target
        .base?
        .file_id
        .filter(|_| write.local.is_none() && !write.file.shown_heads.is_empty())
}

/// Returns the record of the last path of each file that a command has removed.
fn list_removed_files(state: &State) -> Result<HashMap<FileId, Replacement>> {
    let mut records = Vec::from_iter(state.list_replacements()?.into_iter().map(|(_, r)| r));
    records.retain(|record| record.written_content.is_none());
    // The record of a later path continues that of an earlier one.
    records.sort_by_key(|record| record.versions.len());
    Ok(records.into_iter().filter_map(|r| Some((r.versions.first()?.1.file_id?, r))).collect())
}

/// Adds the records that hold after `writes` to `update`. It must precede their reads of working files.
pub fn record_replacements(
    workspace: &Workspace,
    writes: &[Write],
    update: &mut Update,
) -> Result<Vec<ReplacingWrite>> {
    let (state, mut replacing) = (&workspace.state, Vec::new());
    let removals = writes.iter().zip(0..).filter(|(write, _)| write.value.is_none());
    let removed_ids: HashMap<_, _> =
        removals.filter_map(|(write, index)| Some((write.file.get_base_id()?, index))).collect();
    let records = map_batch(writes, |write| state.get_replacement(&write.key, &write.file));
    let removed_files = match writes.iter().any(|write| find_conflicted_file_id(write).is_some()) {
        true => list_removed_files(state)?,
        false => HashMap::new(),
    };
    for ((index, write), previous) in writes.iter().enumerate().zip(records) {
        let content = get_content(write.value);
        // After an unsaved removal, the user knows that the file is gone.
        if content.is_none() && write.target.base == write.file.base {
            continue;
        }
        let previous = previous?;
        // An editor holds the file that was at this path, or else the one that moves here.
        // A rename whose old path becomes a directory is linked only by its source.
        let find_source = || removed_ids.get(&write.target.source.as_ref()?.id).copied();
        let moved = write
            .renamed_from
            .or_else(find_source)
            .filter(|_| write.local.is_none())
            .map(|old| &writes[old]);
        let old = moved.unwrap_or(write);
        let mut record =
            if write.local.is_some() || moved.is_some() || !previous.versions.is_empty() {
                state.get_replacement(&old.key, &old.file)?
            } else if let Some(record) =
                find_conflicted_file_id(write).and_then(|id| removed_files.get(&id))
            {
                record.clone()
            } else {
                continue;
            };
        // `resolve --into` removes the file at the new path by a plan of its own.
        let is_vacated = previous.written_content.is_none() && !previous.versions.is_empty();
        if moved.is_some() && is_vacated && !record.has_unsaved_result(&old.file) {
            previous.versions.iter().rev().for_each(|(path, base)| record.add_version(path, *base));
            (record.written_content, record.written_version) = (content, None);
        }
        if moved.is_none_or(|old| content != get_content(get_local_value(&old.local))) {
            if let Some(base) = old.file.base.filter(|_| old.local.is_some()) {
                // An interrupted `switch` may have written a version of another branch.
                let foreign = record.written_version.as_ref().filter(|version| {
                    version.id == base.id && workspace.prefix.find_key(&version.path).is_none()
                });
                let path = foreign.map(|version| format!("/{}", version.path));
                record.add_version(path.as_ref().unwrap_or(&old.file.path), base);
            }
            record.written_content = content;
            record.written_version = write.find_version(&workspace.prefix)?;
            record.saved_edit_count = 0;
        }
        if record.versions.is_empty() && previous.versions.is_empty() {
            continue;
        }
        if let (WriteSource::Text(text), Some(content)) = (&write.source, content) {
            let mut result = workspace.cache.keep_written_text(&text.bytes, content.hash);
            if let Some(input) = &write.merge_input {
                result =
                    result.and_then(|()| workspace.cache.keep_merge_input(input, content.hash));
            }
            result.map_err(|error| workspace.files.describe_error(&write.target.path, error))?;
        }
        update.put_replacement(&write.key, &record);
        let changes_content = content != get_content(old.file.get_base_value());
        let needs_watch = workspace.files.get_read_watch().is_some_and(|watch| {
            watch.find_unread_inode(&old.key).is_some()
                || (changes_content
                    && old.local.as_ref().is_some_and(|local| watch.was_read(local)))
        });
        replacing.push(ReplacingWrite { index, previous, needs_watch });
    }
    if !replacing.is_empty() {
        let previous = replacing.iter().map(|r| (writes[r.index].key.clone(), r.previous.clone()));
        update.put_setting(setting::PENDING_REPLACEMENTS, &previous.collect());
    }
    Ok(replacing)
}

/// Records that `revert` ends the merges of those of `files` that need no write, so that an edit of the parent is
/// not taken for a buffer from before the merge.
pub fn record_unwritten_reverts(workspace: &Workspace, files: &[WorkingFile]) -> Result<Update> {
    let mut update = Update::default();
    for working @ WorkingFile { key, file, .. } in files {
        if file.get_merge().is_some() && !working.has_unsaved_work() {
            let mut record = workspace.state.get_replacement(key, file)?;
            workspace.cache.release_written_text(&record);
            workspace.cache.release_merge_input(&record);
            record.written_content = get_content(file.get_base_value());
            record.written_version = workspace.prefix.create_reference(&file.path, file.base)?;
            update.put_replacement(key, &record);
        }
    }
    Ok(update)
}

/// Makes `writes` keep the large versions that this workspace has saved, which no cache has. The check for
/// stale edits would otherwise wait for a node to compute their deltas. Returns whether there are any.
pub fn keep_saved_versions(workspace: &Workspace, depot: &Depot<'_>, writes: &[Write]) -> bool {
    let mut used_bytes = 0;
    for write in writes.iter().filter(|w| w.file.is_saved_here && w.replaces_content()) {
        if let Ok(Some(version)) = depot.prefix.create_reference(&write.file.path, write.file.base)
            && version.content.size >= KEPT_BYTES_MIN
            && get_content(get_local_value(&write.local)) == Some(version.content)
            && depot.cluster.find_cached_base(&version).is_none()
            && let Some(path) = workspace.cache.reserve_file(version.content, &mut used_bytes)
        {
            workspace.files.keep_replaced_file(version.content.hash, path);
        }
    }
    used_bytes > 0
}

/// Restores the records of the writes that failed, and watches the files that the others wrote. That
/// changes their metadata in `results`.
pub fn finish_replacements(
    workspace: &Workspace,
    (writes, results): (&[Write], &mut [WriteResult]),
    replacing: Vec<ReplacingWrite>,
    update: &mut Update,
) {
    if !replacing.is_empty() {
        update.remove_setting(setting::PENDING_REPLACEMENTS);
    }
    for ReplacingWrite { index, previous, .. } in &replacing {
        let write = &writes[*index];
        if results[*index].is_err() {
            update.put_replacement(&write.key, previous);
        } else if previous.written_content != get_content(write.value) {
            workspace.cache.release_written_text(previous);
            workspace.cache.release_merge_input(previous);
        }
    }
    let Some(watch) = workspace.files.get_read_watch() else { return };
    for ReplacingWrite { index, needs_watch, .. } in replacing {
        let (write, Ok(stat)) = (&writes[index], &mut results[index]) else { continue };
        watch.end_watch(&write.key, None);
        if let Some(old) = write.renamed_from {
            let is_moved = matches!(write.source, WriteSource::Move);
            watch.end_watch(&writes[old].key, is_moved.then_some(&write.key));
        }
        if let (Some(local), Some(value), Some(installed)) = (&write.local, write.value, *stat)
            && needs_watch
            && value.mode != FileMode::SymbolicLink
        {
            *stat = watch.start_watch(&write.key, &local.location, installed);
        }
    }
}
