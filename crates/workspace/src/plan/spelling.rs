//! The case and the Unicode normalization form of names on disk.
//!
//! A file has the name of its version. A directory has the name that most versions below it give
//! it, so that the tree depends on the versions alone. A name on disk that differs from a version's
//! is a rename by the user, unless it is recorded as an *alias*.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use deltastore_client::Result;
use deltastore_model::fold_path;
use unicode_normalization::UnicodeNormalization;

use crate::paths::split_path;
use crate::prefix::Prefix;
use crate::state::State;
use crate::state::file::{FileState, Source};
use crate::state::setting::Aliases;

/// HFS+ changes the normalization form of every name, so only a change of case is a rename.
pub fn has_same_case(left: &str, right: &str) -> bool {
    left == right || left.nfc().eq(right.nfc())
}

/// Returns the directories above `path`, each with its trailing `/`, and then `path`.
pub fn list_prefixes(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(index, _)| &path[..=index]).chain([path])
}

pub fn get_name(prefix: &str) -> &str {
    split_path(prefix.trim_end_matches('/')).1
}

/// Returns the most frequent name of a key of `Aliases` in the state, and whether it is the only.
/// The files that `rm` or `mv` has taken out of a directory do not count.
pub fn find_recorded_name(state: &State, key: &str) -> Result<Option<(String, bool)>> {
    if !key.ends_with('/') {
        return Ok(state.find_tracked_path(key)?.map(|path| (get_name(&path).into(), true)));
    }
    let (depth, mut counts) = (key.matches('/').count() - 1, BTreeMap::<_, usize>::new());
    for record in state.iterate_records(key) {
        let file = record?.get_file()?;
        if let Some(name) = file.path.split('/').nth(depth)
            && file.is_tracked()
            && !file.is_vacated()
        {
            *counts.entry(name.to_owned()).or_default() += 1;
        }
    }
    let most_frequent = counts.iter().min_by_key(|(_, count)| Reverse(**count));
    Ok(most_frequent.map(|(name, _)| (name.clone(), counts.len() == 1)))
}

/// Returns the `source` of `target` once the working file of `file` is at `path`. A file that
/// returns to its saved path has none.
pub fn find_copy_source(
    prefix: &Prefix,
    file: &FileState,
    target: &FileState,
    path: &str,
) -> Result<Option<Source>> {
    let origin = file.source.clone().or(prefix.create_source(&file.path, file.base)?);
    Ok(origin.filter(|origin| {
        Some(origin.id) != target.get_base_id() || prefix.get_relative_path(&origin.path) != path
    }))
}

/// Makes the tracked `file` a rename if the user changed the case of a name in `location`.
pub fn apply_local_spelling(
    prefix: &Prefix,
    file: &mut FileState,
    location: &str,
    aliases: &Aliases,
) -> Result<()> {
    let is_renamed = |(recorded, local): (&str, &str)| {
        let is_alias = |alias: &Option<String>| alias.as_ref().is_none_or(|a| a == get_name(local));
        !has_same_case(get_name(recorded), get_name(local))
            && !aliases.get(&fold_path(local)).is_some_and(is_alias)
    };
    if !file.is_tracked() {
        file.path = location.into();
    } else if list_prefixes(&file.path).zip(list_prefixes(location)).any(is_renamed) {
        file.source = find_copy_source(prefix, file, file, location)?;
        file.path = location.into();
        // Without a source the file is saved again, and a refresh has to record that.
        file.stat = file.stat.filter(|_| file.source.is_some());
    }
    Ok(())
}
