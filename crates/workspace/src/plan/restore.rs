//! The decisions of `revert` and `restore`.

use std::collections::{BTreeSet, HashMap};

use deltastore_client::{Error, Result};
use deltastore_model::fold_path;

use crate::paths::join_path;
use crate::plan::spelling::{find_recorded_name, get_name, list_prefixes};
use crate::plan::{Plan, WorkingFile, Write};
use crate::prefix::Prefix;
use crate::selection::Selection;
use crate::state::State;
use crate::state::file::{FileState, Head, Relation, is_conflict};

/// Returns `file` without its marks, and with the spelling of its parent.
pub fn create_reverted_state(prefix: &Prefix, file: &FileState) -> FileState {
    let mut target = FileState { source: None, is_open: false, is_removed: false, ..file.clone() };
    target.conflict.merge = None;
    if let Some(source) = file.source.as_ref().filter(|s| Some(s.id) == file.get_base_id()) {
        target.path = prefix.get_relative_path(&source.path).into();
    }
    target
}

/// Returns the keys of the edited new `files` that are a new path of one of `renames`, but may be copies:
/// their source has several new paths, or `Relation::Unknown`.
pub fn list_possible_copies(
    files: &[WorkingFile],
    renames: &[(String, String)],
) -> BTreeSet<String> {
    let mut path_counts = HashMap::<_, usize>::new();
    renames.iter().for_each(|(old_key, _)| *path_counts.entry(old_key).or_default() += 1);
    let counts: HashMap<_, _> = renames.iter().map(|(old, new)| (new, path_counts[old])).collect();
    let may_be_copy = |WorkingFile { key, file, .. }: &&WorkingFile| {
        counts.get(key).is_some_and(|&count| count > 1 || file.has_relation(Relation::Unknown))
    };
    let edited = files.iter().filter(|working| working.is_new() && working.has_unsaved_content());
    edited.filter(may_be_copy).map(|working| working.key.clone()).collect()
}

/// Gives `files` the values and the paths of their parents. A file that was never saved is kept, unless it is an
/// unchanged result of `cp`, or a new path of one of `renames` that is not in `copy_keys`.
pub fn plan_revert(
    prefix: &Prefix,
    files: Vec<WorkingFile>,
    renames: &[(String, String)],
    copy_keys: &BTreeSet<String>,
    parent_paths: &HashMap<String, String>,
    named: &Selection,
) -> Result<Plan> {
    let old_keys: HashMap<_, _> = renames.iter().map(|(old, new)| (new, old)).collect();
    let new_keys: HashMap<_, _> = renames.iter().map(|(old, new)| (old, new)).collect();
    let mut plan = Plan::default();
    for working in files {
        let mut target = create_reverted_state(prefix, &working.file);
        let old_key = old_keys.get(&working.key).filter(|_| !copy_keys.contains(&working.key));
        let former_path = Some(&target.path).filter(|path| **path != working.file.path);
        if let Some(old_key) = old_key
            .copied()
            .or(former_path)
            .filter(|_| working.has_unsaved_content() && !named.contains(&working.key))
        {
            return Err(Error::Workspace(format!(
                "path={old_key:?} was renamed to {:?} and edited there; revert that path to drop the edit \
                 too, or move it back with `deltastore mv`",
                working.file.path
            )));
        }
        if let Some(new_key) = new_keys.get(&working.key)
            && working.has_unsaved_content()
            && !named.contains(&working.key)
        {
            return Err(Error::Workspace(format!(
                "path={:?} was renamed to {new_key:?} and has another unsaved file now; move that \
                 away, or revert both paths to drop it",
                working.file.path
            )));
        }
        if let Some(path) = parent_paths.get(&working.key) {
            target.path = path.clone();
        }
        let is_only_copy = working.is_new() && working.has_unsaved_content() && old_key.is_none();
        if working.has_unsaved_work() && !is_only_copy {
            plan.writes.push(working.create_write(target));
        } else if target != working.file {
            plan.update.put_file(&working.key, &target);
        }
    }
    Ok(plan)
}

/// Returns the refusal of the working file `path`, which does not derive from all of `heads`.
pub fn create_unsynced_error(path: &str, heads: &[Head]) -> Error {
    Error::Workspace(match is_conflict(heads) {
        true => format!(
            "path={path:?} has a conflict; run `deltastore sync` and `deltastore resolve` first"
        ),
        false => format!("path={path:?} is outdated; run `deltastore sync` first"),
    })
}

/// Gives the files that `plan` adds the present names of those of their directories that have other files.
pub fn keep_directory_spellings(state: &State, plan: &mut Plan) -> Result<()> {
    let mut recorded_names = HashMap::new();
    let is_addition = |write: &&mut Write| write.value.is_some() && !write.file.is_tracked();
    for Write { target, .. } in plan.writes.iter_mut().filter(is_addition) {
        let mut path = String::new();
        for prefix in list_prefixes(&target.path) {
            let key = fold_path(prefix);
            let recorded = match recorded_names.get(&key) {
                Some(recorded) => Option::clone(recorded),
                None => find_recorded_name(state, &key)?,
            };
            path = join_path(&path, recorded.as_ref().map_or(get_name(prefix), |(name, _)| name));
            recorded_names.insert(key, recorded);
        }
        target.path = path;
    }
    Ok(())
}
