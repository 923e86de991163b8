//! Paths that are both a file and a directory, such as `x` and `x/y`. A working tree holds only one
//! of the two, so they are a conflict.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::Result;

use crate::batches::map_batch;
use crate::paths::list_directories;
use crate::plan::WorkingFile;
use crate::report::Conflict;
use crate::state::State;
use crate::state::file::{Base, Head, HeadsByKey, has_content};
use crate::working_copy::get_local_value;

/// For the key of each such file, the keys of the files below that path.
pub type Collisions = BTreeMap<String, BTreeSet<String>>;

/// Returns whether the file `key` exists, by `heads` or else by the state.
fn has_file(state: &State, heads: &HeadsByKey, key: &str) -> Result<bool> {
    if let Some(heads) = heads.get(key) {
        return Ok(has_content(heads));
    }
    let file = state.find_file(key, "")?;
    Ok(match file.shown_heads.is_empty() {
        true => file.get_base_value().is_some(),
        false => has_content(&file.shown_heads),
    })
}

/// Returns the collisions that involve a file of `heads`.
pub fn find_collisions(state: &State, heads: &HeadsByKey) -> Result<Collisions> {
    let mut candidates = BTreeSet::new();
    let present = heads.iter().filter(|(_, heads)| has_content(heads));
    for (key, has_nested_record) in
        map_batch(present, |(key, _)| (key, state.has_nested_record(key)))
    {
        // A directory that is present has all its own directories present.
        list_directories(key).rev().all(|directory| candidates.insert(directory));
        if has_nested_record? {
            candidates.insert(key);
        }
    }
    let mut collisions = Collisions::new();
    for key in candidates {
        if !has_file(state, heads, key)? {
            continue;
        }
        let prefix = format!("{key}/");
        let listed = heads.range(prefix.clone()..).map(|(nested, _)| nested.as_str());
        let recorded = state.list_keys(&prefix)?;
        let recorded = recorded.iter().map(String::as_str);
        for nested in listed.take_while(|nested| nested.starts_with(&prefix)).chain(recorded) {
            if has_file(state, heads, nested)? {
                collisions.entry(key.into()).or_default().insert(nested.into());
            }
        }
    }
    Ok(collisions)
}

/// Adds `collisions` to `conflicts`, in place of any other conflict of their files.
pub fn report_collisions(
    state: &State,
    collisions: &Collisions,
    heads: &HeadsByKey,
    conflicts: &mut Vec<Conflict>,
) -> Result<()> {
    conflicts.retain(|conflict| !collisions.contains_key(&conflict.get_key()));
    let get_heads = |key: &str| heads.get(key).map_or(&[][..], Vec::as_slice);
    let find_file =
        |key: &str| state.find_file(key, get_heads(key).first().map_or(key, |h| &h.path));
    for (key, nested_keys) in collisions {
        let file = find_file(key)?;
        let nested_paths = nested_keys.iter().map(|key| Ok(find_file(key)?.path));
        conflicts.push(Conflict {
            nested_paths: nested_paths.collect::<Result<_>>()?,
            ..Conflict::new(&file.path, get_heads(key), file.get_base_id())
        });
    }
    Ok(())
}

/// Returns the paths that will be both a file and a directory once `unsaved` is saved.
pub fn predict_collisions(
    state: &State,
    unsaved: &[WorkingFile],
    mut heads: HeadsByKey,
) -> Result<Vec<String>> {
    for WorkingFile { key, local, .. } in unsaved.iter().filter(|u| u.is_new() || u.local.is_none())
    {
        let base = Base { value: get_local_value(local), ..Base::default() };
        heads.insert(key.clone(), vec![Head { base, ..Head::default() }]);
    }
    let new_keys: BTreeSet<_> = unsaved.iter().filter(|u| u.is_new()).map(|u| &u.key).collect();
    let mut collisions = find_collisions(state, &heads)?;
    collisions.retain(|key, nested| nested.iter().chain([key]).any(|key| new_keys.contains(key)));
    Ok(collisions.into_keys().collect())
}

/// Returns the files that cannot exist together with the file `key`.
pub fn list_opposing_keys<'a>(
    collisions: &'a Collisions,
    key: &'a str,
) -> impl Iterator<Item = &'a String> {
    let above = collisions.iter().filter(move |(_, nested)| nested.contains(key));
    above.map(|(above, _)| above).chain(collisions.get(key).into_iter().flatten())
}

/// Returns the keys to delete so that only one side of a collision remains, which is the one that
/// the working tree has. Without either, it is a side that the user has removed.
pub fn choose_displaced_keys<'a>(
    file: &'a WorkingFile,
    nested: &'a [WorkingFile],
) -> Vec<&'a String> {
    let sides = [std::slice::from_ref(file), nested];
    let present_index = sides.iter().position(|side| side.iter().any(|file| file.local.is_some()));
    let is_displaced = |(index, side): &(usize, &[WorkingFile])| match present_index {
        Some(present_index) => *index != present_index,
        None => !side.iter().any(WorkingFile::is_new),
    };
    let displaced = sides.into_iter().enumerate().filter(is_displaced);
    displaced.flat_map(|(_, side)| side).map(|working| &working.key).collect()
}
