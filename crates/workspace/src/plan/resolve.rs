//! The decisions of `resolve`.

use std::collections::{BTreeSet, HashSet};

use deltastore_client::{Error, Result};
use deltastore_model::{VersionId, fold_path};

use crate::plan::renames::find_source_key;
use crate::plan::save::plan_entry;
use crate::plan::text::MergedText;
use crate::plan::{WorkingFile, Write, WriteSource};
use crate::prefix::Prefix;
use crate::state::State;
use crate::state::conflict::WrittenMerge;
use crate::state::file::{
    FileMode, FileState, FileValue, Head, HeadsByKey, Source, has_content, is_conflict,
};
use crate::state::pending::PendingEntry;
use crate::working_copy::LocalFile;

/// Returns the head whose id starts with `id_prefix`, and the key of its file.
pub fn find_head<'a>(shown: &'a HeadsByKey, id_prefix: &str) -> Result<(&'a str, &'a Head)> {
    let id_prefix = id_prefix.to_ascii_lowercase();
    let heads = shown.iter().flat_map(|(key, heads)| heads.iter().map(|head| (key.as_str(), head)));
    let mut matches = heads.filter(|(_, head)| head.base.id.to_string().starts_with(&id_prefix));
    match (matches.next(), matches.next()) {
        (Some(found), None) => Ok(found),
        _ => Err(Error::Workspace(format!(
            "id={id_prefix:?} does not name exactly one of the heads shown; `deltastore status` \
             lists them"
        ))),
    }
}

/// Returns the shown heads of `working` that have content, the user's own first, if they differ and the
/// working file has no edit of its own.
pub fn list_mergeable_heads(working: &WorkingFile) -> Option<Vec<&Head>> {
    let (file, value) = (&working.file, working.get_value());
    let mut heads =
        Vec::from_iter(file.shown_heads.iter().filter(|head| head.base.value.is_some()));
    let is_regular =
        |head: &&Head| head.base.value.is_some_and(|value| value.mode != FileMode::SymbolicLink);
    let is_restored = file.source.is_some() && !working.is_new() && has_changed_value(working);
    let is_untouched = !working.has_unsaved_work()
        || (!is_restored && heads.iter().any(|head| head.base.value == value));
    heads.sort_by_key(|head| head.base.value != value);
    let has_differences = heads.iter().any(|head| head.base.value != heads[0].base.value);
    (has_differences && heads.iter().all(is_regular) && is_untouched).then_some(heads)
}

/// Returns the version that the content of `file` derives from: the source of a rename, or its parent.
pub fn find_origin(prefix: &Prefix, file: &FileState) -> Option<Head> {
    let is_other_file = |source: &&Source| {
        prefix.find_key(&source.path).is_some_and(|key| key != fold_path(&file.path))
    };
    let source = file.source.as_ref().filter(is_other_file).map(|source| {
        (prefix.get_relative_path(&source.path), source.to_base(file.get_recorded_mode()))
    });
    let parent = file.base.filter(|base| base.value.is_some()).map(|base| (&*file.path, base));
    let create_head = |(path, base): (&str, _)| Head { base, path: path.into(), ..Head::default() };
    source.or(parent).map(create_head)
}

pub fn collect_head_ids(heads: &[Head]) -> BTreeSet<VersionId> {
    heads.iter().map(|head| head.base.id).collect()
}

/// Refuses a file that was already missing when an edit of it was shown, because its deletion is no
/// decision against that edit.
pub fn check_deletion(working: &WorkingFile) -> Result<()> {
    let WorkingFile { file, local, .. } = working;
    let is_edit = |head: &Head| head.base.value != file.get_base_value();
    let is_earlier = local.is_none()
        && file.get_base_value().is_some()
        && file.shown_heads.iter().all(|head| head.base.value.is_some())
        && file.shown_heads.iter().any(is_edit)
        && file.conflict.seen_head_ids != collect_head_ids(&file.shown_heads);
    match is_earlier {
        false => Ok(()),
        true => Err(Error::Workspace(format!(
            "path={:?} was deleted here before its newer version was known; keep that with --take \
             ID, or save the deletion and then resolve",
            file.path
        ))),
    }
}

/// Returns whether `working` is a merge as it was written, all of whose lines are saved.
pub fn is_replaceable_merge(working: &WorkingFile) -> bool {
    let hash = working.file.get_merge().and_then(|merge| merge.replaceable_hash);
    hash.is_some() && hash == working.get_value().map(|value| value.content.hash)
}

/// Returns the write that gives `working` the result of `merge`, as unsaved work.
pub fn create_merge_write(
    working: WorkingFile,
    text: MergedText,
    mode: FileMode,
    merge: WrittenMerge,
) -> Write {
    let value = FileValue::from_bytes(&text.bytes, mode);
    // A file without a parent would become a new one if it were renamed before it is saved.
    let base = working.file.base.or(merge.heads.first().map(|head| head.base));
    let target = FileState { base, source: None, ..working.file.clone() };
    let is_recorded = text.has_conflicts || !merge.heads.is_empty();
    let mut write = working.create_write_from(target, Some(value), WriteSource::Text(text));
    write.target.conflict.merge = is_recorded.then(|| merge.into());
    write
}

/// Returns whether the working file exists and differs from its parent, be it by an undo.
pub fn has_changed_value(working: &WorkingFile) -> bool {
    working.local.is_some() && working.get_value() != working.file.get_base_value()
}

/// Returns the head whose edit goes to the new path of a moved file, unless `working` holds an edit.
pub fn find_uncarried_head(working: &WorkingFile) -> Option<&Head> {
    let mut edits = working.file.shown_heads.iter().filter(|head| head.base.value.is_some());
    let holds_edit = has_changed_value(working)
        || edits.clone().any(|head| head.base.value == working.get_value());
    edits.next().filter(|_| !holds_edit)
}

/// Returns the mode of `value`, if it differs from `parent` only in the executable bit.
pub fn find_mode_change(parent: Option<FileValue>, value: Option<FileValue>) -> Option<FileMode> {
    let (parent, value) = parent.zip(value)?;
    let is_regular = ![parent.mode, value.mode].contains(&FileMode::SymbolicLink);
    (is_regular && parent.content == value.content && parent != value).then_some(value.mode)
}

/// Returns whether `left` and `right` differ at most in the executable bit.
pub fn has_same_content(left: Option<FileValue>, right: Option<FileValue>) -> bool {
    left == right || find_mode_change(left, right).is_some()
}

/// Returns whether `working` has the content of a version that its heads have replaced, and would be saved
/// because they conflict or because its spelling or mode changed. That would undo every one of them.
pub fn is_superseded(working: &WorkingFile) -> bool {
    let heads = &working.file.shown_heads;
    let values @ [parent, value] = [working.file.get_base_value(), working.get_value()];
    // A head may equal the parent because it undoes its own edits. Keeping that is a choice.
    let needs_choice = has_content(heads)
        && find_only_edit(heads).is_none()
        && heads.iter().all(|head| Some(head.base) != working.file.base);
    (is_conflict(heads) || working.has_unsaved_work())
        && (value == parent || (find_mode_change(parent, value).is_some() && has_content(heads)))
        && (needs_choice || heads.iter().all(|head| !values.contains(&head.base.value)))
}

/// Returns whether `working` would be saved as a deletion over a head with a content other than its parent's.
pub fn is_deletion_of_edit(WorkingFile { file, local, .. }: &WorkingFile) -> bool {
    let mut values = file.shown_heads.iter().filter_map(|head| head.base.value);
    local.is_none()
        && (file.is_tracked() || is_conflict(&file.shown_heads))
        && values.any(|value| Some(value) != file.get_base_value())
}

/// Returns a head with content, if all such heads have one value.
pub fn find_only_edit(heads: &[Head]) -> Option<&Head> {
    let mut edits = heads.iter().filter(|head| head.base.value.is_some());
    edits.next().filter(|first| edits.all(|head| head.base.value == first.base.value))
}

/// Returns the keys of `merged_files`, and the old keys of those that were moved.
pub fn list_merged_keys(merged_files: Vec<(String, FileState)>) -> HashSet<String> {
    let heads = merged_files.iter().flat_map(|(_, file)| file.get_merge()).flat_map(|m| &m.heads);
    let keys = merged_files.iter().map(|(key, _)| key.clone());
    heads.map(|head| fold_path(&head.path)).chain(keys).collect()
}

/// Refuses the rename of an edit that an interrupted `resolve --into` has moved. That derives from a
/// version at each of two paths, and a rename can name only one.
pub fn check_not_carried(prefix: &Prefix, state: &State, file: &FileState) -> Result<()> {
    let (Some(source), Some(base)) = (&file.source, file.base) else { return Ok(()) };
    let Some(old_key) = find_source_key(prefix, &fold_path(&file.path), file) else {
        return Ok(());
    };
    let old = state.find_file(&old_key, &old_key)?;
    let is_carried = base.value.is_some()
        && base.storage_key.get_suffix() == source.storage_key.get_suffix()
        && old.is_removed
        && old.shown_heads.iter().any(|head| head.base.value.is_none());
    match is_carried {
        false => Ok(()),
        true => Err(Error::Workspace(format!(
            "path={:?} has an unsaved edit from {:?}; save that first",
            file.path, old.path
        ))),
    }
}

/// Returns an entry for each of `files` that is not just outdated, and a deletion for each of
/// `colliding` that has no working file.
pub fn plan_merges(
    prefix: &Prefix,
    files: Vec<WorkingFile>,
    colliding: &BTreeSet<String>,
) -> Result<Vec<PendingEntry>> {
    let mut entries = Vec::new();
    for working in files {
        let WorkingFile { key, file, local } = &working;
        let is_displaced = local.is_none() && colliding.contains(key);
        let has_conflict = is_conflict(&file.shown_heads);
        if has_conflict && local.is_none() && file.base.is_none() && !is_displaced {
            return Err(Error::Workspace(format!(
                "path={:?} has no working file; choose a head with --take ID",
                file.path
            )));
        }
        if is_displaced || has_conflict || working.has_unsaved_work() {
            entries.push(plan_merge(prefix, working.key, &working.file, working.local)?);
        }
    }
    Ok(entries)
}

fn plan_merge(
    prefix: &Prefix,
    key: String,
    file: &FileState,
    local: Option<LocalFile>,
) -> Result<PendingEntry> {
    if file.shown_heads.is_empty() {
        return plan_entry(prefix, WorkingFile { key, file: file.clone(), local });
    }
    // The first parent is the base of the delta: a head with content, if possible the own one.
    let mut heads = file.shown_heads.clone();
    heads.sort_by_key(|head| (head.base.value.is_none(), Some(head.base) != file.base));
    let content = local.as_ref().map(|local| local.value.content);
    let equal = heads.iter().find(|head| head.base.value.map(|value| value.content) == content);
    // Ancestry does not pass through a deletion, so an edit that succeeds only deletions needs its parent.
    let edited =
        file.base.filter(|base| base.value.is_some() && local.is_some() && !has_content(&heads));
    let merged = FileState {
        base: Some(heads[0].base),
        equal_heads: heads[1..]
            .iter()
            .map(|head| head.base)
            .chain(edited)
            .map(|base| base.id)
            .collect(),
        source: prefix.create_source(&file.path, equal.map(|head| head.base))?,
        ..FileState::create_untracked(&file.path)
    };
    let entry = plan_entry(prefix, WorkingFile { key, file: merged, local })?;
    Ok(PendingEntry { base_id: file.get_base_id(), ..entry })
}
