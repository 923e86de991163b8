//! The files that were deleted outside a restored directory, and that a pick has brought back inside it.
//!
//! No rename leads from such a file to its former path, so the restored tree is searched for its id.

use std::collections::{HashMap, HashSet};

use deltastore_client::Result;

use crate::commands::observe::find_unsaved_renames;
use crate::commands::pick::identity::find_moved_files;
use crate::commands::sync::target::{SyncTarget, TargetRequest, fetch_target};
use crate::plan::WorkingFile;
use crate::plan::merge::sides::{FileSides, SavedFile};
use crate::remote::depot::Depot;
use crate::remote::file_roots::FileRoots;
use crate::remote::map_concurrently;
use crate::selection::Selection;
use crate::workspace::Workspace;

/// Gives each of `files` that has no value the one that `target` has for it outside `selection`.
pub async fn add_returned_values(
    workspace: &Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    target: &SyncTarget,
    files: &mut [(WorkingFile, Option<SavedFile>)],
) -> Result<()> {
    let (state, renames) = (&workspace.state, find_unsaved_renames(workspace)?);
    let old_keys = HashMap::<_, _>::from_iter(renames.iter().map(|(old, new)| (new, old)));
    let mut absent = HashMap::new();
    for (WorkingFile { key, .. }, saved) in files.iter_mut().filter(|(_, saved)| saved.is_none()) {
        // After an unsaved rename, the state has the saved version under the old key.
        match old_keys.get(key) {
            Some(&old_key) => _ = absent.insert(old_key.clone(), saved),
            None => _ = absent.entry(key.clone()).or_insert(saved),
        }
    }
    // Only a file with a source can have had another path, and the search lists the whole tree.
    let find_suffix = async |key: &String| {
        let base = state.find_file(key, "")?.base.filter(|base| base.value.is_some());
        let Some(base) = base else { return Ok(None) };
        let has_source = depot.fetch_log(key, None).await?.iter().any(|v| v.copied_from.is_some());
        Ok(has_source.then(|| base.storage_key.get_suffix()))
    };
    let suffixes = map_concurrently(Vec::from_iter(absent.keys()), find_suffix).await?;
    let suffixes = HashSet::<_>::from_iter(suffixes.into_iter().flatten());
    if suffixes.is_empty() {
        return Ok(());
    }
    let (all, included) = (&Selection::select_all(), &state.get_included()?);
    let request = TargetRequest { selection: all, included, target, needs_all_files: true };
    let mut candidates = Vec::new();
    for (key, heads) in fetch_target(state, depot, &request).await?.heads {
        if let Some(head) = heads.iter().rfind(|head| head.base.value.is_some())
            && suffixes.contains(&head.base.storage_key.get_suffix())
            && !selection.contains(&key)
        {
            let server_path = workspace.prefix.get_server_path(&head.path)?;
            let theirs = SavedFile::new(&head.path, server_path, head.base);
            candidates.push(FileSides { theirs, ..FileSides::default() });
        }
    }
    let roots = FileRoots::new(depot.cluster);
    let moved_keys = find_moved_files(state, [depot; 2], &roots, &candidates).await?;
    for (index, candidate) in candidates.into_iter().enumerate() {
        if let Some(saved) = moved_keys.get(&index).and_then(|key| absent.remove(key)) {
            *saved = candidate.theirs;
        }
    }
    Ok(())
}
