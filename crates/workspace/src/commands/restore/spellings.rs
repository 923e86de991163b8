//! The former case of the names of restored and reverted files.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::{Result, VersionReference};
use deltastore_model::fold_path;

use crate::paths::{join_path, split_path};
use crate::plan::WorkingFile;
use crate::plan::spelling::{get_name, has_same_case, list_prefixes};
use crate::remote::depot::Depot;
use crate::remote::{limit_wait, map_concurrently};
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
        let current = state.find_tracked_path(&fold_path(path))?.unwrap_or(path);
        for (former, current) in list_prefixes(path).zip(list_prefixes(current)) {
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

/// Makes the parent of each `named` one of `files` its source, if another source has displaced a spelling
/// that differs from the working file's. After a failed lookup, the next sync corrects the name.
pub async fn recover_parent_spellings(
    depot: &Depot<'_>,
    named: &Selection,
    files: &mut [WorkingFile],
) {
    let recover_spelling = async |WorkingFile { key, file, .. }: &mut WorkingFile| {
        let source_id = file.source.as_ref().map(|source| source.id);
        let parent = file.base.filter(|base| base.value.is_some() && named.contains(key));
        let Some(parent) = parent.filter(|parent| source_id.is_some_and(|id| id != parent.id))
        else {
            return Ok(());
        };
        let path = depot.prefix.get_key_path(key)?;
        let version = limit_wait(depot.cluster.get_version(&path, parent.id)).await?;
        if !has_same_case(depot.prefix.get_relative_path(&version.path), &file.path) {
            file.source = VersionReference::from_version(&version);
        }
        Ok(())
    };
    let _ = map_concurrently(files, recover_spelling).await;
}
