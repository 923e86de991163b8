//! A rename is one operation on one file: in a plan, in the state, and in a save.

use std::collections::{BTreeSet, HashMap};

use deltastore_client::Result;
use deltastore_model::StorageKey;

use crate::names::is_marker;
use crate::plan::spelling::find_copy_source;
use crate::plan::{Plan, WorkingFile, Write, WriteSource};
use crate::prefix::Prefix;
use crate::selection::Selection;
use crate::state::State;
use crate::state::file::{FileState, FileValue};
use crate::working_copy::get_local_value;

/// Links each of `additions` to an unused one of `removals` for which `describe` gives the same.
fn link_equal<T: Eq + std::hash::Hash>(
    writes: &mut [Write],
    removals: &mut BTreeSet<usize>,
    describe: impl Fn(Option<FileValue>, Option<StorageKey>) -> Option<T>,
) {
    let mut candidates = HashMap::<_, Vec<_>>::new();
    for &index in removals.iter().rev() {
        let Write { file, local, .. } = &writes[index];
        let storage_key =
            file.source.as_ref().map(|s| s.storage_key).or(file.base.map(|b| b.storage_key));
        if let Some(description) = describe(get_local_value(local), storage_key) {
            candidates.entry(description).or_default().push(index);
        }
    }
    let is_addition = |write: &&mut Write| {
        write.local.is_none()
            && write.value.is_some()
            && write.renamed_from.is_none()
            && !is_marker(&write.key)
    };
    for write in writes.iter_mut().filter(is_addition) {
        let storage_key = match &write.source {
            WriteSource::Base => write.target.base.map(|base| base.storage_key),
            WriteSource::Version(version) => Some(version.storage_key),
            _ => continue,
        };
        let description = describe(write.value, storage_key);
        write.renamed_from =
            description.and_then(|description| candidates.get_mut(&description)?.pop());
        write.renamed_from.inspect(|index| _ = removals.remove(index));
    }
}

/// Finds the removals and additions of `plan` that are one file, by content. The working file is
/// then moved instead of downloaded. With `pairs_relatives`, it also pairs files that share a storage
/// key, so that one is the base of the other's download. That proves no rename.
pub fn pair_renames(plan: &mut Plan, pairs_relatives: bool) {
    let writes = &mut plan.writes;
    let is_removal =
        |write: &Write| write.value.is_none() && write.local.is_some() && !is_marker(&write.key);
    let mut removals =
        BTreeSet::from_iter((0..writes.len()).filter(|&index| is_removal(&writes[index])));
    if removals.is_empty() {
        return;
    }
    // A file that is in the way of another must be removed first.
    let added: Selection =
        writes.iter().filter(|w| w.value.is_some()).map(|w| w.key.clone()).collect();
    removals.retain(|&index| !added.intersects(&writes[index].key));
    for write in writes.iter_mut() {
        let is_move = matches!(write.source, WriteSource::Move);
        write.renamed_from = write.renamed_from.filter(|index| removals.remove(index) || is_move);
    }
    link_equal(writes, &mut removals, |value, storage_key| {
        Some((value?.content.hash, storage_key?.get_suffix()))
    });
    link_equal(writes, &mut removals, |value, _| {
        Some(value.filter(|v| v.content.size > 0)?.content.hash)
    });
    link_equal(writes, &mut removals, |_, storage_key| {
        storage_key.filter(|_| pairs_relatives).map(StorageKey::get_suffix)
    });
    for index in 0..writes.len() {
        let has_value = |old: usize| get_local_value(&writes[old].local) == writes[index].value;
        if writes[index].local.is_none() && writes[index].renamed_from.is_some_and(has_value) {
            writes[index].source = WriteSource::Move;
        }
    }
}

/// Returns the state of `new` once the file `old` has its path, so that a save stores a rename.
pub fn create_renamed_state(
    prefix: &Prefix,
    old: &FileState,
    new: &FileState,
) -> Result<FileState> {
    let source = find_copy_source(prefix, old, new, &new.path)?;
    Ok(FileState { source, is_open: old.is_open, is_removed: false, ..new.clone() })
}

/// Makes the next save store each rename of `plan` whose new path has no saved content as a rename.
pub fn record_renames(prefix: &Prefix, plan: &mut Plan) -> Result<()> {
    for index in 0..plan.writes.len() {
        let new = &plan.writes[index];
        let old = new.renamed_from.map(|old| &plan.writes[old].file).filter(|old| old.is_tracked());
        if let Some(old) = old.filter(|_| new.file.get_base_value().is_none()) {
            plan.writes[index].target = create_renamed_state(prefix, old, &new.target)?;
        }
    }
    Ok(())
}

/// Returns the old and the new key of each unsaved rename. `has_file` tells whether a key has a
/// working file.
pub fn list_unsaved_renames(
    prefix: &Prefix,
    state: &State,
    mut has_file: impl FnMut(&str) -> bool,
) -> Result<Vec<(String, String)>> {
    let mut renames = Vec::new();
    for (key, file) in state.list_files(&Selection::select_all(), |summary| summary.is_marked)? {
        let Some(old_key) = file.source.and_then(|source| prefix.find_key(&source.path)) else {
            continue;
        };
        let old = state.find_file(&old_key, "")?;
        if old_key != key && old.is_removed && old.get_base_value().is_some() && !has_file(&old_key)
        {
            renames.push((old_key, key));
        }
    }
    Ok(renames)
}

/// Returns `selection` with both paths of each of `renames` of which it has one.
pub fn select_renames(selection: &Selection, renames: &[(String, String)]) -> Selection {
    let find_partner =
        |(old, new): &(String, String)| match (selection.contains(old), selection.contains(new)) {
            (true, false) => Some(new.clone()),
            (false, true) => Some(old.clone()),
            _ => None,
        };
    selection.add_keys(renames.iter().filter_map(find_partner))
}

/// Makes a new file that has the content of a deleted one a rename of it.
pub fn detect_renames(prefix: &Prefix, unsaved: &mut [WorkingFile]) -> Result<()> {
    let (mut deleted, mut by_path) = (HashMap::new(), HashMap::new());
    for WorkingFile { file, .. } in unsaved.iter().filter(|unsaved| unsaved.local.is_none()) {
        let reference = prefix.create_reference(&file.path, file.base)?;
        by_path.extend(
            reference.clone().map(|reference| (reference.path.get_folded().to_owned(), reference)),
        );
        let reference = reference.filter(|reference| reference.content.size > 0);
        deleted.extend(reference.map(|reference| (reference.content, reference)));
    }
    // A sync may have given the old path an equal version. Only the deletion's parent links a rename.
    for source in unsaved.iter_mut().filter_map(|unsaved| unsaved.file.source.as_mut()) {
        if let Some(parent) =
            by_path.get(source.path.get_folded()).filter(|p| p.content == source.content)
        {
            *source = parent.clone();
        }
    }
    for unsaved in unsaved.iter_mut().filter(|u| u.is_new() && u.file.source.is_none()) {
        let value = get_local_value(&unsaved.local);
        unsaved.file.source = value.and_then(|value| deleted.get(&value.content)).cloned();
    }
    Ok(())
}
