//! The decisions of `save`: which entries its changes have, and what it refuses.

use std::collections::HashSet;
use std::ops::Range;

use deltastore_client::{Error, Result, VersionReference};
use deltastore_model::limits::{
    CHANGE_BYTES_MAX, CHANGE_ENTRY_COUNT_MAX, CONTENT_BYTES_MAX, MESSAGE_BYTES_MAX,
};
use deltastore_model::{CopySource, ErrorCode, fold_path};

use crate::names::is_marker;
use crate::plan::WorkingFile;
use crate::plan::origins::{assign_renames, choose_origin, list_roles};
use crate::prefix::Prefix;
use crate::remote::rights::Rights;
use crate::report::{Failure, SaveReport};
use crate::selection::Selection;
use crate::state::State;
use crate::state::file::Source;
use crate::state::pending::PendingEntry;
use crate::working_copy::get_local_value;
use crate::working_copy::scan::Candidate;

/// An upper bound on the encoded bytes of an entry apart from its own and its source's path.
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// This many missing files always need a confirmation.
const MISSING_COUNT_MAX: usize = 1000;

/// So do this many, if they are at least one in `MISSING_SHARE_DIVISOR` of the tracked files.
const MISSING_COUNT_MIN: usize = 10;

const MISSING_SHARE_DIVISOR: usize = 4;

pub fn check_message(message: &str) -> Result<()> {
    if message.len() <= MESSAGE_BYTES_MAX {
        return Ok(());
    }
    let cause = format!("message_bytes={} exceeds the limit of {MESSAGE_BYTES_MAX}", message.len());
    Err(ErrorCode::TooLarge.with_message(cause).into())
}

/// Returns whether the walk alone shows that the file is new, changed or deleted.
pub fn is_surely_changed(Candidate { file, location, size, .. }: &Candidate) -> bool {
    match (file.get_base_value(), location) {
        (Some(value), Some(_)) => size.is_some_and(|size| size != value.content.size),
        (value, location) => value.is_some() || location.is_some(),
    }
}

/// Returns why `candidate` cannot be saved, if that is known without reading it.
pub fn find_early_failure(rights: &Rights, candidate: &Candidate) -> Option<Failure> {
    let Candidate { key, file, size, .. } = candidate;
    if let Some(size) = size.filter(|size| *size > CONTENT_BYTES_MAX) {
        let message = format!("size={size} exceeds the limit of {CONTENT_BYTES_MAX} bytes");
        return Some(Failure { path: file.path.clone(), message });
    }
    rights.find_write_failure(key, &file.path).filter(|_| is_surely_changed(candidate))
}

/// Returns whether a workspace that does not include `key` has a reason to mention it. Unity writes
/// `X.meta` for each directory `X` above the included files.
pub fn is_worth_reporting(included: &Selection, key: &str) -> bool {
    !is_marker(key)
        && !key.strip_suffix(".meta").is_some_and(|directory| included.intersects(directory))
}

/// Reports a failure for the files that are missing without `rm`, a rename or being named in
/// `selection`, if they are much of the tree. An unmounted volume looks like that.
pub fn check_deletions(
    state: &State,
    selection: &Selection,
    unsaved: &[WorkingFile],
    report: &mut SaveReport,
) -> Result<()> {
    let sources = unsaved.iter().filter_map(|unsaved| unsaved.file.source.as_ref());
    let written = unsaved.iter().filter_map(|u| Some(u.local.as_ref()?.value.content));
    let kept: HashSet<_> = written.chain(sources.map(|source| source.content)).collect();
    let is_missing = |WorkingFile { key, file, local }: &&WorkingFile| {
        (local.is_none() && !file.is_removed && !selection.names_path(key) && !is_marker(key))
            && file.get_base_value().is_some_and(|value| !kept.contains(&value.content))
    };
    let paths: Vec<_> = unsaved.iter().filter(is_missing).map(|u| &*u.file.path).collect();
    if paths.len() < MISSING_COUNT_MIN {
        return Ok(());
    }
    let (missing_count, tracked_count) = (paths.len(), state.count_tracked_files()?);
    if missing_count >= MISSING_COUNT_MAX.min(tracked_count / MISSING_SHARE_DIVISOR) {
        let message = format!(
            "{missing_count} of {tracked_count} files are missing, such as this one; add \
             --allow-mass-deletion to delete them for everyone, or run `deltastore revert` on \
             their directory to fetch them again"
        );
        report.failures.push(Failure { path: paths[0].into(), message });
        report.missing_count = missing_count;
    }
    Ok(())
}

/// Splits entries, given the bytes of the paths of each, into ranges that fit in one change. The
/// last range is the fullest.
pub fn split_entries(path_bytes: &[usize]) -> Vec<Range<usize>> {
    let (mut ranges, mut end, mut change_bytes) = (Vec::new(), path_bytes.len(), 0);
    for (index, bytes) in path_bytes.iter().enumerate().rev() {
        change_bytes += bytes + ENTRY_OVERHEAD_BYTES;
        if change_bytes > CHANGE_BYTES_MAX || end - index > CHANGE_ENTRY_COUNT_MAX {
            ranges.push(index + 1..end);
            (end, change_bytes) = (index + 1, bytes + ENTRY_OVERHEAD_BYTES);
        }
    }
    ranges.extend((end > 0).then_some(0..end));
    ranges.reverse();
    ranges
}

pub fn create_copy_source(reference: &VersionReference) -> CopySource {
    CopySource { path: reference.path.clone(), id: reference.id }
}

pub fn plan_entry(prefix: &Prefix, unsaved: WorkingFile) -> Result<PendingEntry> {
    let is_new = unsaved.is_new();
    let WorkingFile { file, local, .. } = unsaved;
    let value = get_local_value(&local);
    let path = match &local {
        Some(local) if is_new && file.source.is_none() => local.location.clone(),
        _ => file.path.clone(),
    };
    // An edit on top of a restored version is an ordinary edit of its parent. An edit of
    // another file keeps its source, or a merge would take the parent for its ancestor.
    let is_other_file =
        |source: &Source| prefix.find_key(&source.path).is_some_and(|key| key != fold_path(&path));
    let source = file.source.clone().filter(|source| {
        value
            .is_some_and(|value| is_new || value.content == source.content || is_other_file(source))
    });
    let is_copy = source.is_some();
    let recorded_origin = value.and_then(|_| choose_origin(prefix, &file, source.as_ref()));
    let origin = source.or(prefix.create_source(&path, file.base)?).map(|s| s.to_reference());
    let (parents, base_id) = (file.get_parents(), file.get_base_id());
    Ok(PendingEntry { path, parents, value, origin, is_copy, recorded_origin, base_id, local })
}

/// Returns the entries of each change. If they exceed the limits of one, new files come first, and
/// all edits and deletions are in the last.
pub fn plan_changes(
    prefix: &Prefix,
    state: &State,
    mut unsaved: Vec<WorkingFile>,
) -> Result<Vec<Vec<PendingEntry>>> {
    // A rename belongs with its deletion, as far as the last change has room.
    unsaved.sort_by_key(|unsaved| (!unsaved.is_new(), unsaved.file.source.is_some()));
    let new_count = unsaved.partition_point(WorkingFile::is_new);
    let roles = list_roles(prefix, state, &unsaved)?;
    let entries = unsaved.into_iter().map(|unsaved| plan_entry(prefix, unsaved));
    let mut entries = entries.collect::<Result<Vec<_>>>()?;
    let count_path_bytes = |entry: &PendingEntry| {
        let source = entry.origin.as_ref().filter(|_| entry.is_copy);
        prefix.as_str().len() + entry.path.len() + source.map_or(0, |s| s.path.as_str().len())
    };
    let ranges = split_entries(&entries.iter().map(count_path_bytes).collect::<Vec<_>>());
    if ranges.last().is_some_and(|last| last.start > new_count) {
        return Err(Error::Workspace(format!(
            "{} edits and deletions exceed one atomic change (at most \
             {CHANGE_ENTRY_COUNT_MAX} files); save them in parts with `deltastore save PATH...`",
            entries.len() - new_count
        )));
    }
    for range in &ranges {
        assign_renames(prefix, &mut entries[range.clone()], &roles[range.clone()]);
    }
    let mut entries = entries.into_iter();
    Ok(ranges.into_iter().map(|range| entries.by_ref().take(range.len()).collect()).collect())
}

/// Returns the old and the new key of each rename among `entries`.
pub fn list_saved_renames(prefix: &Prefix, entries: &[PendingEntry]) -> Vec<(String, String)> {
    let deleted: HashSet<_> =
        entries.iter().filter(|e| e.value.is_none()).map(|e| fold_path(&e.path)).collect();
    let find_rename = |entry: &PendingEntry| {
        let old_key = prefix.find_key(&entry.origin.as_ref().filter(|_| entry.is_copy)?.path)?;
        deleted.contains(&old_key).then(|| (old_key, fold_path(&entry.path)))
    };
    entries.iter().filter_map(find_rename).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_are_split_by_count_and_by_bytes() {
        assert!(split_entries(&[]).is_empty());
        assert_eq!(split_entries(&vec![20; 100_000]), vec![0..100_000]);
        assert_eq!(split_entries(&vec![20; 200_001]), [0..1, 1..100_001, 100_001..200_001]);
        let fitting_count = CHANGE_BYTES_MAX / (1024 + ENTRY_OVERHEAD_BYTES);
        assert_eq!(split_entries(&vec![1024; fitting_count + 2]), [0..2, 2..fitting_count + 2]);
    }
}
