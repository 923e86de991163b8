//! Finding the working file of each file that a change touches.

use std::collections::{HashMap, HashSet};

use deltastore_client::{Error, Result};
use deltastore_model::{VersionId, fold_path};

use crate::commands::merge::merge_versions;
use crate::commands::observe::{observe_keys, observe_path};
use crate::plan::WorkingFile;
use crate::plan::ancestry::Ancestry;
use crate::plan::history::collect_ancestors;
use crate::plan::merge::sides::{FileSides, SavedFile, join_files};
use crate::plan::renames::list_moved_files;
use crate::remote::depot::Depot;
use crate::state::file::{Base, FileValue, has_content};
use crate::workspace::Workspace;

/// The path of a file among the workspace's saved versions, or where it was last.
pub struct Location {
    pub working: WorkingFile,
    /// Whether `working` is another file, which has only reused the path.
    pub is_unrelated: bool,
}

impl From<WorkingFile> for Location {
    fn from(working: WorkingFile) -> Self {
        Self { working, is_unrelated: false }
    }
}

/// Returns the parent of `working`, if it has a content that `file` neither starts from nor leads to.
fn find_other_content(file: &FileSides, working: &WorkingFile) -> Option<VersionId> {
    let parent = working.file.base.filter(|parent| parent.value.is_some())?;
    (!file.get_saved_values().contains(&parent.value)).then_some(parent.id)
}

/// Returns whether the parent of `working` is known to be a version of the file of `saved`.
fn has_file_id(working: &WorkingFile, saved: &SavedFile) -> bool {
    working.file.base.is_some_and(|Base { id, value, file_id, .. }| {
        value.is_some() && (id == saved.source.id || file_id == saved.source.file_id)
    })
}

/// Returns whether the change of `file` would leave the version `own` of `path` as it is.
async fn is_applied(depot: &Depot<'_>, file: &FileSides, path: &str, own: Base) -> Result<bool> {
    let [base, theirs] = file.get_saved_values();
    if own.value == base || own.value == theirs || base == theirs {
        return Ok(own.value != base && own.value == theirs);
    }
    let Some(source) = depot.prefix.create_source(path, Some(own))? else { return Ok(false) };
    let merged = merge_versions(depot, file, &source).await?;
    let value = merged.map(|text| FileValue::from_bytes(&text.bytes, Default::default()));
    Ok(value.is_some_and(|value| value.content == source.content))
}

/// Returns the path of a copy of `working`, if the change that made it also removed from `working` what
/// `file` undoes. Without origins, a rename is stored that way if its save has a new file at the old path.
async fn find_continuing_copy(
    depot: &Depot<'_>,
    file: &FileSides,
    working: &WorkingFile,
) -> Result<Option<String>> {
    let (Some(start), Some(parent)) = (&file.base, working.file.base) else { return Ok(None) };
    let path = &working.file.path;
    if working.is_new() || file.is_renamed() || parent.id == start.source.id {
        return Ok(None);
    }
    let log = depot.fetch_log(&working.key, None).await?;
    let earlier_ids = collect_ancestors(&log, [start.source.id]);
    let mut later = Vec::from_iter(log.iter().rev().filter(|v| !earlier_ids.contains(&v.id)));
    later.retain(|version| !version.deleted && version.origin.is_none());
    if later.is_empty() || !is_applied(depot, file, path, parent).await? {
        return Ok(None);
    }
    for version in later {
        if let [(copy_path, id)] =
            &depot.list_successors(version.change, &version.parents).await?[..]
            && depot.prefix.get_key(copy_path) != working.key
            && is_applied(depot, file, path, Base::from_version(version)).await?
        {
            let renamed = depot.follow_renames(&depot.prefix.get_key(copy_path), Some(*id)).await?;
            let path = renamed.unwrap_or_else(|| depot.prefix.get_relative_path(copy_path).into());
            return Ok(has_content(&depot.fetch_heads(&fold_path(&path)).await?).then_some(path));
        }
    }
    Ok(None)
}

/// Returns the other path to which the version `id` of `key` was renamed. Fails if that path may be
/// unreadable and `file` is a rename or a deletion, which would count as applied. An edit conflicts.
async fn find_renamed_path(
    depot: &Depot<'_>,
    file: &FileSides,
    key: &str,
    id: VersionId,
) -> Result<Option<String>> {
    let (found, [base, theirs]) = (depot.follow_version(key, id).await?, file.get_saved_values());
    if found.may_be_hidden && found.paths.is_empty() && (theirs.is_none() || theirs == base) {
        return Err(Error::Workspace(format!(
            "nothing was changed, because path={:?} may have moved to a path that the token may \
             not read; ask a user who may read all of prefix={:?} to apply the change",
            file.get_path().unwrap_or_default(),
            depot.prefix.as_str()
        )));
    }
    Ok(found.get_only_path())
}

/// Locates `file`, whose versions are those of the workspace's own prefix.
pub async fn locate_own_file(
    workspace: &Workspace,
    depot: &Depot<'_>,
    file: &FileSides,
) -> Result<Location> {
    let mut location =
        Location::from(observe_path(workspace, file.get_path().unwrap_or_default())?);
    let named = &location.working;
    if let Some(base) = file.base.as_ref().filter(|base| !has_file_id(named, base)) {
        if let Some(path) = find_renamed_path(depot, file, &named.key, base.source.id).await? {
            location.working = observe_path(workspace, &path)?;
        } else if let Some(id) = find_other_content(file, named) {
            let ancestry = depot.fetch_ancestry(&named.key).await?;
            location.is_unrelated = !ancestry.are_related(base.source.id, id);
        }
    }
    match find_continuing_copy(depot, file, &location.working).await? {
        Some(path) => observe_path(workspace, &path).map(Into::into),
        None => Ok(location),
    }
}

/// Locates `file` of the branch `source`. Either branch may have renamed it since they parted, and one that
/// was stored as copies has file ids of its own.
pub async fn locate_branch_file(
    workspace: &Workspace,
    depot: &Depot<'_>,
    source: &Depot<'_>,
    file: &FileSides,
) -> Result<Location> {
    let named = observe_path(workspace, file.get_path().unwrap_or_default())?;
    let named_id = find_other_content(file, &named);
    let needs_search =
        |base: &&SavedFile| !has_file_id(&named, base) && (named.is_new() || named_id.is_some());
    let Some(base_id) = file.base.as_ref().filter(needs_search).map(|base| base.source.id) else {
        return Ok(named.into());
    };
    let keys =
        [vec![named.key.clone()], source.list_former_keys(&named.key, base_id).await?].concat();
    let (own_history, source_history) = futures::try_join!(
        depot.fetch_history(keys.iter().cloned().collect()),
        source.fetch_history(keys.iter().cloned().collect())
    )?;
    let source_ids = Vec::from_iter(source_history.iter().map(|version| version.id));
    let ancestry = Ancestry::new([&own_history[..], &source_history].concat());
    // The ancestors include copy sources in a third branch, from which both were created.
    let [file_ids, source_ids] =
        [&[base_id][..], &source_ids].map(|ids| ancestry.collect_ancestors(ids));
    let descends_from = |id, ids| !ancestry.collect_ancestors(&[id]).is_disjoint(ids);
    let mut contents = own_history
        .iter()
        .filter(|version| !version.deleted && keys.contains(&depot.prefix.get_key(&version.path)));
    if named_id.is_some_and(|id| descends_from(id, &file_ids)) {
        return Ok(named.into());
    }
    let absent = Location { working: named, is_unrelated: named_id.is_some() };
    if let Some(related) = contents.rfind(|version| descends_from(version.id, &file_ids)) {
        let key = depot.prefix.get_key(&related.path);
        if let Some(path) = find_renamed_path(depot, file, &key, related.id).await? {
            return observe_path(workspace, &path).map(Into::into);
        }
        let working = observe_keys(workspace, [&*key])?.remove(0);
        let id = find_other_content(file, &working);
        let is_absent = working.is_new() || id.is_some_and(|id| !descends_from(id, &file_ids));
        return Ok(if is_absent { absent } else { working.into() });
    }
    // Only the path identifies a file that shares no history with any of the source's at `keys`. A rename
    // would move any file without a conflict, so it also needs a content in common.
    let ancestors = source_history.iter().filter(|version| file_ids.contains(&version.id));
    let hashes = HashSet::<_>::from_iter(ancestors.filter_map(|version| version.hash));
    for key in keys {
        let mut versions = own_history.iter().filter(|v| depot.prefix.get_key(&v.path) == key);
        let has_content =
            versions.clone().filter_map(|v| v.hash).any(|hash| hashes.contains(&hash));
        if (file.is_renamed() && !has_content)
            || versions.any(|version| descends_from(version.id, &source_ids))
        {
            continue;
        }
        let working = observe_keys(workspace, [&*key])?.remove(0);
        if !working.is_new() {
            return Ok(working.into());
        }
        if let Some(path) = depot.follow_renames(&key, None).await? {
            return observe_path(workspace, &path).map(Into::into);
        }
    }
    Ok(absent)
}

/// Sets `ours` of each of `files`, which have `locations`. A working file belongs to at most one: the one
/// with its history, or else the one that would be written to its path.
pub fn assign_working_files(
    workspace: &Workspace,
    files: &mut Vec<FileSides>,
    locations: &[Location],
) -> Result<()> {
    let new_keys =
        HashMap::<_, _>::from_iter(list_moved_files(&workspace.prefix, &workspace.state)?);
    let arrived_keys: HashSet<_> = new_keys.values().collect();
    let mut claimed_keys = HashSet::new();
    // `resolve --into` ends the old path of a file, and edits it at the new one.
    let mut indexes = Vec::from_iter((0..files.len()).filter(|&index| files[index].base.is_some()));
    indexes.sort_by_key(|&index| files[index].theirs.is_none());
    for index in indexes.into_iter().filter(|&index| !locations[index].is_unrelated) {
        let (file, saved) = (&mut files[index], &locations[index].working);
        let working = match new_keys.get(&saved.key) {
            Some(key) => observe_keys(workspace, [&**key])?.pop(),
            None => Some(saved.clone()).filter(|saved| !arrived_keys.contains(&saved.key)),
        };
        file.ours = working.filter(|w| w.local.is_some() && claimed_keys.insert(w.key.clone()));
    }
    let find_replaced_key = |FileSides { base, ours, .. }: &FileSides| {
        Some(ours.as_ref()?.key.clone())
            .filter(|key| base.as_ref().is_some_and(|b| b.get_key() == key))
    };
    let replaced_keys = HashSet::<_>::from_iter(files.iter().filter_map(find_replaced_key));
    let mut omitted = Vec::new();
    for (index, file) in files.iter_mut().enumerate().filter(|(_, file)| file.ours.is_none()) {
        let Location { working: saved, is_unrelated } = &locations[index];
        let Some(theirs) = &file.theirs else { continue };
        let [base_value, their_value] = file.get_saved_values();
        let destination = observe_path(workspace, theirs.path.as_str())?;
        let is_claimed = claimed_keys.contains(&destination.key);
        if destination.local.is_some() && !is_claimed && (file.base.is_none() || file.is_renamed())
        {
            claimed_keys.insert(destination.key.clone());
            file.ours = Some(destination);
        } else if file.base.is_some() && !is_unrelated && saved.has_unsaved_work() {
            return Err(saved.create_unsaved_error());
        } else if file.is_renamed() && replaced_keys.contains(&destination.key) {
            // The workspace lacks the file that the change moves over one of its own. If it may have
            // deleted that file, the change conflicts.
            file.base.take_if(|_| saved.file.base.is_none());
        } else if base_value == their_value && !is_unrelated {
            omitted.push(index);
        }
    }
    omitted.into_iter().for_each(|index| files[index] = FileSides::default());
    join_files(files, |saved| replaced_keys.get(saved.get_key()));
    Ok(())
}
