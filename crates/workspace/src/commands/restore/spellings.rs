//! The former case of the names of restored and reverted files.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use deltastore_client::Result;
use deltastore_model::{VersionId, fold_path};

use crate::paths::{join_path, split_path};
use crate::plan::WorkingFile;
use crate::plan::spelling::{get_name, has_same_case, list_prefixes};
use crate::remote::depot::Depot;
use crate::remote::{CONCURRENT_REQUEST_COUNT, map_concurrently};
use crate::selection::Selection;
use crate::state::State;

/// Returns the files and directories in `selection` that `paths` spell in another case than `state`, each
/// with its new name. As in a sync, a directory gets the name that most of `paths` give it.
pub fn list_former_spellings(
    state: &State,
    selection: &Selection,
    paths: &[String],
) -> Result<BTreeSet<String>> {
    let (mut changed_keys, mut counts) =
        (BTreeSet::new(), BTreeMap::<_, BTreeMap<_, usize>>::new());
    for path in paths {
        let current = state.find_tracked_path(&fold_path(path))?.unwrap_or_else(|| path.clone());
        for (former, current) in list_prefixes(path).zip(list_prefixes(&current)) {
            let (key, name) = (fold_path(former.trim_end_matches('/')), get_name(former));
            if !has_same_case(name, get_name(current)) && selection.contains(&key) {
                changed_keys.insert(key.clone());
            }
            if former.ends_with('/') || changed_keys.contains(&key) {
                *counts.entry(key).or_default().entry(name).or_default() += 1;
            }
        }
    }
    let spell_key = |key: &String| {
        let (name, _) = counts[key].iter().min_by_key(|(_, count)| Reverse(**count))?;
        Some(join_path(split_path(key).0, name))
    };
    Ok(changed_keys.iter().filter_map(spell_key).collect())
}

/// Like `list_former_spellings` for the `paths` of files that a command has added, without the directories that
/// have other files.
pub fn list_added_spellings(state: &State, paths: &[String]) -> Result<BTreeSet<String>> {
    let (keys, mut spellings) = (Selection::new(paths), BTreeSet::new());
    for path in list_former_spellings(state, &Selection::select_all(), paths)? {
        let files = state.list_files(&Selection::new(&[&path]), |summary| summary.is_tracked)?;
        if files.iter().all(|(key, file)| keys.names_path(key) || file.is_vacated()) {
            spellings.insert(path);
        }
    }
    Ok(spellings)
}

/// Returns the paths that the parents of `files` have, by key, where the state may have another spelling:
/// it keeps that of a parent only while that is the source of the file.
pub async fn fetch_parent_paths(
    depot: &Depot<'_>,
    files: &[WorkingFile],
) -> Result<HashMap<String, String>> {
    let sources = files.iter().filter_map(|working| working.file.source.as_ref());
    let mut known_paths: HashMap<_, _> = sources
        .map(|source| (source.id, depot.prefix.get_relative_path(&source.path).to_owned()))
        .collect();
    let is_displaced = |working: &&WorkingFile| {
        !working.is_new()
            && working.has_unsaved_work()
            && (working.file.source.is_some() || working.file.is_removed)
    };
    let displaced = files.iter().filter(is_displaced);
    let parents = Vec::from_iter(displaced.filter_map(|w| Some((&w.key, w.file.get_base_id()?))));
    let unknown = parents.iter().filter(|(_, id)| !known_paths.contains_key(id));
    let unknown_keys = Vec::from_iter(unknown.map(|(key, _)| (*key).clone()));
    if unknown_keys.len() > CONCURRENT_REQUEST_COUNT {
        let selection = Selection::from_iter(unknown_keys);
        let heads = depot.list_heads(selection.get_common_prefix()).await?.into_values();
        known_paths.extend(heads.flatten().map(|head| (head.base.id, head.path)));
    }
    let fetch_path = async |(key, id): (&String, VersionId)| {
        if let Some(path) = known_paths.get(&id) {
            return Ok(Some((key.clone(), path.clone())));
        }
        match depot.cluster.get_version(&depot.prefix.get_key_path(key)?, id).await {
            Ok(version) => {
                Ok(Some((key.clone(), depot.prefix.get_relative_path(&version.path).into())))
            }
            Err(error) if error.is_transient() => Err(error),
            // The download of that version fails too, and reports the cause for its file alone.
            Err(_) => Ok(None),
        }
    };
    Ok(map_concurrently(parents, fetch_path).await?.into_iter().flatten().collect())
}
