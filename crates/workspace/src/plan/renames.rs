//! A rename is one operation on one file: in a plan, in the state, and in a save.

use std::collections::{BTreeSet, HashMap, HashSet};

use deltastore_client::{Result, TEXT_BYTES_MAX};
use deltastore_model::{StorageKey, fold_path};

use crate::names::is_marker;
use crate::paths::split_path;
use crate::plan::spelling::find_copy_source;
use crate::plan::{Plan, WorkingFile, Write, WriteSource};
use crate::prefix::Prefix;
use crate::selection::Selection;
use crate::state::State;
use crate::state::file::{FileState, FileValue, Relation, Source};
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
        let is_move = matches!(write.source, WriteSource::Move)
            || (matches!(write.source, WriteSource::Base) && write.creates_directory());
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
        if writes[index].local.is_none()
            && !writes[index].creates_directory()
            && writes[index].renamed_from.is_some_and(has_value)
        {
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
    // A file at a path that `rm` or `mv` has vacated is a new one.
    let untracked = &FileState { is_open: old.is_open, ..FileState::create_untracked(&old.path) };
    let old = if old.is_vacated() { untracked } else { old };
    // A restored or picked content is an edit of the parent, which the rename must continue.
    let is_restored = old.get_base_value().is_some()
        && old.source.as_ref().is_some_and(|source| Some(source.id) != old.get_base_id())
        && find_source_key(prefix, &fold_path(&old.path), old).is_none();
    let old = &FileState { source: old.source.clone().filter(|_| !is_restored), ..old.clone() };
    let source = find_copy_source(prefix, old, new, &new.path)?;
    // A new file does not bring back the one that was removed or renamed.
    let is_removed = new.is_removed && !old.is_tracked();
    Ok(FileState { source, is_open: old.is_open, is_removed, ..new.clone() })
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

/// Makes an ordinary edit of each write that gives a file a version from one of its earlier paths, if
/// that may be text. With a further edit, a merge would take the copy for another file.
pub fn record_restored_edits(prefix: &Prefix, plan: &mut Plan) {
    // The parent of another written file is the source of a rename in a chain.
    let parent_ids: HashSet<_> = plan.writes.iter().filter_map(|w| w.file.get_base_id()).collect();
    for Write { key, file, target, source, .. } in &mut plan.writes {
        if matches!(source, WriteSource::Version(version) if version.content.size <= TEXT_BYTES_MAX)
            && file.get_base_value().is_some()
            && file.source.is_none()
            && target.source.as_ref().is_some_and(|source| !parent_ids.contains(&source.id))
            && find_source_key(prefix, key, target).is_some()
        {
            target.source = None;
        }
    }
}

/// Returns the old and the new key of each file with a source at another path, if `is_moved` accepts
/// the key and the state of that path, and the source.
fn list_renames(
    prefix: &Prefix,
    state: &State,
    mut is_moved: impl FnMut(&str, &FileState, &Source) -> bool,
) -> Result<Vec<(String, String)>> {
    let mut renames = Vec::new();
    for (key, file) in state.list_marked_files(&Selection::select_all())? {
        let Some(old_key) = find_source_key(prefix, &key, &file) else { continue };
        let old = state.find_file(&old_key, "")?;
        if old.get_base_value().is_some()
            && file.source.is_some_and(|source| is_moved(&old_key, &old, &source))
        {
            renames.push((old_key, key));
        }
    }
    Ok(renames)
}

/// Returns the key of the source of `file`, unless that is `key`.
pub fn find_source_key(prefix: &Prefix, key: &str, file: &FileState) -> Option<String> {
    prefix.find_key(&file.source.as_ref()?.path).filter(|source_key| source_key != key)
}

/// Returns the old and the new key of each unsaved rename whose old path is free. `has_file` tells
/// whether a key has a working file.
pub fn list_unsaved_renames(
    prefix: &Prefix,
    state: &State,
    mut has_file: impl FnMut(&str) -> bool,
) -> Result<Vec<(String, String)>> {
    list_renames(prefix, state, |key, old, _| old.is_removed && !has_file(key))
}

/// Like `list_unsaved_renames`, with the renames whose old path has another file now.
pub fn list_chained_renames(prefix: &Prefix, state: &State) -> Result<Vec<(String, String)>> {
    list_renames(prefix, state, |key, old, source| has_left(prefix, key, old, source))
}

/// Like `list_chained_renames`, without the files that `cp` made.
pub fn list_moved_files(prefix: &Prefix, state: &State) -> Result<Vec<(String, String)>> {
    list_renames(prefix, state, |key, old, source| {
        source.relation != Relation::Copy && has_left(prefix, key, old, source)
    })
}

/// Returns whether the file of `source` has left its path `key`, whose state is `old`.
fn has_left(prefix: &Prefix, key: &str, old: &FileState, source: &Source) -> bool {
    let is_replaced = source.relation == Relation::SameFile
        && old.get_base_id() == Some(source.id)
        && old.source.as_ref().is_some_and(|other| other.id != source.id);
    old.is_removed || is_replaced || find_source_key(prefix, key, old).is_some()
}

/// Returns `selection` with every path that a chain of `renames` connects to it.
pub fn select_renames(selection: &Selection, renames: &[(String, String)]) -> Selection {
    let mut partners = HashMap::<_, Vec<_>>::new();
    for (key, partner) in renames.iter().flat_map(|(old, new)| [(old, new), (new, old)]) {
        partners.entry(key).or_default().push(partner);
    }
    let mut pending =
        Vec::from_iter(partners.keys().copied().filter(|key| selection.contains(key)));
    let mut added = Vec::new();
    while let Some(key) = pending.pop() {
        pending.extend(partners.remove(key).into_iter().flatten());
        added.extend((!selection.contains(key)).then(|| key.clone()));
    }
    selection.add_keys(added)
}

/// Returns each pair of an old and a new index that alone have their description.
pub fn pair_unique<T: Eq + std::hash::Hash>(
    old: impl IntoIterator<Item = (usize, T)>,
    new: impl IntoIterator<Item = (usize, T)>,
) -> Vec<(usize, usize)> {
    let mut groups = HashMap::<T, [Vec<usize>; 2]>::new();
    old.into_iter().for_each(|(index, text)| groups.entry(text).or_default()[0].push(index));
    new.into_iter().for_each(|(index, text)| groups.entry(text).or_default()[1].push(index));
    let is_pair = |[old, new]: &[Vec<usize>; 2]| old.len() == 1 && new.len() == 1;
    groups.into_values().filter(is_pair).map(|[old, new]| (old[0], new[0])).collect()
}

/// Returns the last `segment_count` segments of `key`, if it has that many.
fn get_suffix(key: &str, segment_count: usize) -> Option<&str> {
    let starts = key.rmatch_indices('/').map(|(index, _)| index + 1);
    starts.chain([0]).nth(segment_count - 1).map(|start| &key[start..])
}

/// Pairs the indexes `old` and `new` of `files` by file name. Where several have one name, their
/// directories must tell them apart.
pub fn pair_by_name(files: &[WorkingFile], old: &[usize], new: &[usize]) -> Vec<(usize, usize)> {
    let (mut pairs, mut paired) = (Vec::new(), HashSet::new());
    for segment_count in 1.. {
        let describe_file = |index: &usize| {
            let suffix = get_suffix(&files[*index].key, segment_count);
            suffix.filter(|_| !paired.contains(index)).map(|suffix| (*index, suffix))
        };
        let described = Vec::from_iter(old.iter().filter_map(describe_file));
        if described.is_empty() {
            break;
        }
        let found = pair_unique(described, new.iter().filter_map(describe_file));
        paired.extend(found.iter().flat_map(|&(old, new)| [old, new]));
        pairs.extend(found);
    }
    pairs
}

/// Pairs the indexes `old` and `new` of equal `files` by name, and then by directory. If one old file
/// remains, it is the source of each remaining new one.
fn pair_equal_files(files: &[WorkingFile], [old, new]: &[Vec<usize>; 2]) -> Vec<(usize, usize)> {
    let list_unpaired = |pairs: &[(usize, usize)]| {
        let paired: HashSet<_> = pairs.iter().flat_map(|(old, new)| [old, new]).collect();
        [old, new].map(|side| {
            Vec::from_iter(side.iter().copied().filter(|index| !paired.contains(index)))
        })
    };
    let mut pairs = pair_by_name(files, old, new);
    let describe_file = |index: usize| (index, split_path(&files[index].key).0);
    let [old, new] = list_unpaired(&pairs).map(|side| side.into_iter().map(describe_file));
    pairs.extend(pair_unique(old, new));
    let [old, new] = list_unpaired(&pairs);
    if let [old] = old[..] {
        pairs.extend(new.into_iter().map(|new| (old, new)));
    }
    pairs
}

/// Makes a new file that has the content of a deleted one a rename of it.
pub fn detect_renames(prefix: &Prefix, unsaved: &mut [WorkingFile]) -> Result<()> {
    let (mut deleted, mut vacated) = (HashMap::new(), HashMap::new());
    for (index, working @ WorkingFile { file, local, .. }) in unsaved.iter().enumerate() {
        if !working.is_copy_source()
            && let Some(parent) = prefix.create_source(&file.path, file.base)?
        {
            deleted.extend(local.is_none().then(|| (index, parent.clone())));
            vacated.insert(parent.path.get_folded().to_owned(), (index, parent));
        }
    }
    // A sync may have given the old path an equal version. Only its present parent links a rename.
    let mut linked = HashSet::new();
    for (new_index, working) in unsaved.iter_mut().enumerate() {
        if let Some(source) = &mut working.file.source
            && let Some((index, parent)) = vacated.get(source.path.get_folded())
            && parent.content == source.content
            && (*index != new_index || working.local.is_none())
        {
            *source = Source { relation: source.relation, ..parent.clone() };
            linked.insert(*index);
        }
    }
    let mut groups = HashMap::<_, [Vec<usize>; 2]>::new();
    for (index, reference) in &deleted {
        if reference.content.size > 0 && !linked.contains(index) {
            groups.entry(reference.content).or_default()[0].push(*index);
        }
    }
    for (index, working) in unsaved.iter().enumerate() {
        let value =
            working.get_value().filter(|_| working.is_new() && working.file.source.is_none());
        if let Some([_, new]) = value.and_then(|value| groups.get_mut(&value.content)) {
            new.push(index);
        }
    }
    for group in groups.values() {
        for (old, new) in pair_equal_files(unsaved, group) {
            unsaved[new].file.source = Some(deleted[&old].clone());
        }
    }
    Ok(())
}
