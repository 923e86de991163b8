//! Choosing the parents of the files of a save.

use std::collections::{BTreeSet, HashMap};

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::commands::executor::commit_files;
use crate::commands::resolve::merge::{UnsavedMerge, find_unsaved_merge};
use crate::commands::save::early_staging::check_while_staging;
use crate::commands::save::stale::{StaleEdit, record_named_edits};
use crate::commands::save::{SaveOptions, StalePolicy};
use crate::commands::sync::target::{SyncTarget, TargetRequest, fetch_target};
use crate::paths::list_directories;
use crate::plan::WorkingFile;
use crate::plan::history::collect_ancestors;
use crate::remote::depot::Depot;
use crate::remote::{CONCURRENT_REQUEST_COUNT, limit_wait, map_concurrently};
use crate::report::{Conflict, SaveReport};
use crate::selection::Selection;
use crate::state::conflict::MergeSource;
use crate::state::file::{FileState, Head, HeadsByKey, is_conflict};
use crate::workspace::Workspace;

/// Returns the heads that this workspace may not know at, above and below its new files.
pub async fn fetch_neighbors(
    workspace: &Workspace,
    depot: &Depot<'_>,
    unsaved: &[WorkingFile],
) -> Result<HeadsByKey> {
    let keys = Vec::from_iter(
        unsaved.iter().filter(|working| working.is_new()).map(|working| &*working.key),
    );
    let selection = &keys.iter().map(|key| key.to_string()).collect::<Selection>();
    let is_bulk = keys.len() > CONCURRENT_REQUEST_COUNT;
    let fetch_listings = async {
        if !is_bulk {
            return map_concurrently(&keys, async |key| depot.list_heads(&format!("{key}/")).await)
                .await;
        }
        let included = &workspace.state.get_included()?;
        let request = TargetRequest {
            selection,
            included,
            target: &SyncTarget::Heads,
            needs_all_files: false,
        };
        Ok(vec![fetch_target(&workspace.state, depot, &request).await?.heads])
    };
    let paths: BTreeSet<_> = match is_bulk {
        true => list_directories(selection.get_common_prefix()).collect(),
        false => keys.iter().flat_map(|key| list_directories(key).chain([*key])).collect(),
    };
    let paths = Vec::from_iter(paths);
    let (listings, files) = futures::try_join!(fetch_listings, depot.poll_heads(&paths))?;
    Ok(listings.into_iter().flatten().chain(files).filter(|(_, heads)| !heads.is_empty()).collect())
}

/// Corrects and records the parents of `unsaved`, and removes the files that need no save. If it adds
/// a refusal to `report`, nothing may be saved.
pub async fn choose_parents(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    unsaved: &mut Vec<WorkingFile>,
    heads: &HeadsByKey,
    options: &SaveOptions,
    report: &mut SaveReport,
) -> Result<()> {
    let deleted = unsaved.iter().filter(|working| working.local.is_none());
    let deleted_keys = BTreeSet::from_iter(deleted.map(|working| working.key.clone()));
    let known =
        unsaved.iter_mut().filter(|working| working.is_new() && heads.contains_key(&working.key));
    let synced = workspace.state.get_synced_paths()?;
    let adopt = async |working: &mut WorkingFile| {
        working.file =
            adopt_heads(depot, working, &heads[&working.key], &deleted_keys, &synced).await?;
        Ok((working.key.clone(), working.file.clone()))
    };
    let mut changed = map_concurrently(known, adopt).await?;
    let saved =
        unsaved.extract_if(.., |working| !working.has_unsaved_work()).map(|working| working.file);
    report.outdated.extend(saved.filter(|file| !file.shown_heads.is_empty()).map(|file| file.path));
    changed.extend(complete_merges(workspace, depot, unsaved).await?);
    // A deleted file may have had its parent only from a merge.
    unsaved.retain(WorkingFile::has_unsaved_work);
    let compared = if options.on_stale == StalePolicy::Trust { &[] } else { &unsaved[..] };
    let stale = check_while_staging(workspace, depot, compared, &options.loaded_versions).await?;
    for edit in &stale {
        refuse_stale_edit(depot, unsaved, edit, options.on_stale, report).await?;
    }
    if report.is_refused() {
        record_named_edits(workspace, unsaved, &stale, &options.loaded_versions)?;
    } else {
        for edit in stale {
            report.stale.push(unsaved[edit.index].file.path.clone());
            changed.extend(adopt_loaded_version(workspace, unsaved, edit)?);
        }
    }
    commit_files(workspace, changed)
}

/// Adds `edit` to the refusals of `report`, unless `policy` makes it a second head and that is possible.
async fn refuse_stale_edit(
    depot: &Depot<'_>,
    unsaved: &[WorkingFile],
    edit: &StaleEdit,
    policy: StalePolicy,
    report: &mut SaveReport,
) -> Result<()> {
    let (path, origin) = (&unsaved[edit.index].file.path, &unsaved[edit.origin_index]);
    if edit.origin_index != edit.index && fold_path(&edit.loaded.0) != origin.key {
        // The deletion of `origin` has no parent there that would leave the synced version a head.
        let message = format!(
            "It seems to be an edit of a version that a command had replaced. If you did start from \
             the synced version, add --trust-parents. If not, move it back to {:?} and save it there \
             with --save-stale, which keeps both as heads.",
            origin.file.path
        );
        report.add_refusal(path, &message);
    } else if policy == StalePolicy::Ask {
        let mut versions = Vec::new();
        if let Some(base) = origin.file.base {
            let path = depot.prefix.get_key_path(&origin.key)?;
            versions.push(depot.cluster.get_version(&path, base.id).await?);
        }
        report.suspected.push(Conflict::new(path, &depot.prefix.convert_heads(&versions), None));
    }
    Ok(())
}

/// Makes `edit` derive from the version that its editor loaded. Returns the changed states.
fn adopt_loaded_version(
    workspace: &Workspace,
    unsaved: &mut [WorkingFile],
    StaleEdit { index, origin_index, loaded: (path, base) }: StaleEdit,
) -> Result<[(String, FileState); 2]> {
    let WorkingFile { key, file: origin, .. } = &mut unsaved[origin_index];
    // A version of another path can only be a source, not a parent.
    let parent = Some(base).filter(|_| fold_path(&path) == *key);
    let is_respelled = origin.source.as_ref().is_some_and(|s| Some(s.id) == origin.get_base_id());
    (origin.base, origin.stat, origin.equal_heads) = (parent, None, Vec::new());
    let source = workspace.prefix.create_source(&path, Some(base))?;
    unsaved[index].file.source =
        source.filter(|_| parent.is_none() || origin_index != index || is_respelled);
    Ok([origin_index, index].map(|index| (unsaved[index].key.clone(), unsaved[index].file.clone())))
}

/// Makes parents of the heads that were merged into `unsaved`. For a moved file, they are parents of the
/// version that ends its old path. Returns the states that an incomplete merge has changed.
async fn complete_merges(
    workspace: &Workspace,
    depot: &Depot<'_>,
    unsaved: &mut [WorkingFile],
) -> Result<Vec<(String, FileState)>> {
    let (mut copies, mut changed) = (HashMap::<_, Vec<_>>::new(), Vec::new());
    for (index, working) in unsaved.iter().enumerate().filter(|(_, w)| w.local.is_some()) {
        if let Some(source) = &working.file.source {
            copies.entry(source.id).or_default().push(index);
        }
    }
    for old_index in 0..unsaved.len() {
        let (old, base_id) = (&unsaved[old_index], unsaved[old_index].file.get_base_id());
        let index = match base_id.and_then(|id| copies.get(&id)).filter(|_| !old.is_copy_source()) {
            Some(indexes) if indexes.len() > 1 => continue,
            Some(indexes) => indexes[0],
            None => old_index,
        };
        match find_unsaved_merge(workspace, depot, [old, &unsaved[index]]).await? {
            Some(UnsavedMerge { heads, is_complete: true, .. }) => {
                let others =
                    heads.iter().map(|head| head.base.id).filter(|id| Some(*id) != base_id);
                unsaved[old_index].file.equal_heads = others.collect();
            }
            // Only the merge gave the file its parent.
            Some(UnsavedMerge { source: Some(MergeSource { origin, .. }), .. })
                if origin.as_ref().map(|origin| origin.base.id) != base_id =>
            {
                let origin = origin.unwrap_or_default();
                unsaved[index].file.source =
                    workspace.prefix.create_source(&origin.path, Some(origin.base))?;
                unsaved[old_index].file.base = None;
                let files = [old_index, index].map(|index| &unsaved[index]);
                changed.extend(files.map(|working| (working.key.clone(), working.file.clone())));
            }
            _ => {}
        }
    }
    Ok(changed)
}

/// Returns whether `heads` are or succeed the parents of `file`. Those of a lagging site may not.
async fn descends_from_parents(
    depot: &Depot<'_>,
    key: &str,
    file: &FileState,
    heads: &[Head],
) -> Result<bool> {
    let mut parents = file.get_parents();
    parents.retain(|id| heads.iter().all(|head| head.base.id != *id && !head.parents.contains(id)));
    if parents.is_empty() {
        return Ok(true);
    }
    let log = depot.fetch_log(key, None).await?;
    let ancestors = collect_ancestors(&log, heads.iter().map(|head| head.base.id));
    Ok(parents.iter().all(|id| ancestors.contains(id)))
}

/// Returns the state of a new file that has `heads` on the server. One that is equal there needs
/// no save, an old version is only outdated, and any other continues a history that was deleted.
/// A file in `synced` is never an old version.
async fn adopt_heads(
    depot: &Depot<'_>,
    unsaved: &WorkingFile,
    heads: &[Head],
    deleted_keys: &BTreeSet<String>,
    synced: &Selection,
) -> Result<FileState> {
    let (WorkingFile { key, local: Some(local), .. }, [.., head]) = (unsaved, heads) else {
        return Ok(unsaved.file.clone());
    };
    if !descends_from_parents(depot, key, &unsaved.file, heads).await? {
        return Ok(unsaved.file.clone());
    }
    let (mut file, adopted) = (unsaved.file.clone(), FileState::create_at_head(head, heads));
    if !is_conflict(heads) && head.base.value == Some(local.value) {
        // Without its new path, a rename would be a deletion, and two opposite ones would leave no file.
        let source_key =
            file.source.as_ref().and_then(|source| depot.prefix.find_key(&source.path));
        if source_key.is_some_and(|key| deleted_keys.contains(&key)) {
            return Ok(file);
        }
        return Ok(FileState { stat: local.get_reliable_stat(), is_open: file.is_open, ..adopted });
    }
    if file.base.is_none() && file.source.is_none() {
        let identified = depot.identify_file(key, &file, local).await?;
        if identified.base.is_none() {
            file = identified;
        } else if !synced.contains(key) {
            return Ok(FileState { shown_heads: heads.to_vec(), ..identified });
        }
    }
    if !is_conflict(heads) && head.base.value.is_none() {
        (file.base, file.equal_heads) = (adopted.base, adopted.equal_heads);
        // A file that returns to its path must not hide someone else's rename of it.
        if let Some(source) = file.source.as_ref().filter(|_| heads.len() > 1) {
            let (source_key, mut own) = (depot.prefix.find_key(&source.path), Vec::new());
            for head in heads {
                let new_path =
                    limit_wait(depot.follow_deletion(key, head)).await.unwrap_or_default();
                own.extend(
                    new_path
                        .is_none_or(|path| Some(fold_path(&path)) == source_key)
                        .then_some(head.base),
                );
            }
            if let [first, others @ ..] = &own[..] {
                (file.base, file.equal_heads) =
                    (Some(*first), others.iter().map(|base| base.id).collect());
            }
        }
    }
    Ok(file)
}
