//! What file ids say of the working file of a picked one. `matching` searches the logs for the others.

use std::collections::HashMap;

use deltastore_client::Result;
use deltastore_model::{FileId, fold_path};

use crate::commands::merge::read_saved_text;
use crate::plan::WorkingFile;
use crate::plan::merge::sides::{FileSides, SavedFile};
use crate::plan::text::are_similar_texts;
use crate::remote::depot::Depot;
use crate::remote::file_roots::FileRoots;
use crate::remote::map_concurrently;
use crate::state::State;
use crate::state::file::Base;

/// Returns the root of the version `base` of the workspace's `key`.
async fn find_own_root(
    depot: &Depot<'_>,
    roots: &FileRoots<'_>,
    key: &str,
    base: Base,
) -> Result<FileId> {
    let path = depot.prefix.get_key_path(key)?;
    let id = match base.file_id {
        Some(id) => id,
        None => depot.cluster.get_version(&path, base.id).await?.file_id,
    };
    roots.find_root(&path, key.split('/').count(), id).await
}

/// Returns by index the key of each of `files` that the workspace has, once, at another path or
/// under another id. No log of the picked path need lead there: a third branch may lie in between.
pub async fn find_moved_files(
    state: &State,
    [depot, source]: [&Depot<'_>; 2],
    roots: &FileRoots<'_>,
    files: &[FileSides],
) -> Result<HashMap<usize, String>> {
    let mut missing = Vec::new();
    for (index, file) in files.iter().enumerate() {
        let Some(saved) = file.base.as_ref().or(file.theirs.as_ref()) else { continue };
        let own = state.find_file(saved.get_key(), "")?.base.filter(|base| base.value.is_some());
        let is_named =
            own.is_some_and(|own| own.id == saved.source.id || own.file_id == saved.source.file_id);
        if !is_named && saved.source.file_id.is_some() && !saved.source.path.is_shelf_path() {
            missing.push((index, saved));
        }
    }
    if missing.is_empty() {
        return Ok(HashMap::new());
    }
    // The versions and copies of a file share a storage key, so only those files can have its root.
    let get_suffix = |saved: &SavedFile| saved.source.storage_key.get_suffix();
    let mut by_suffix =
        HashMap::<_, Vec<_>>::from_iter(missing.iter().map(|m| (get_suffix(m.1), Vec::new())));
    let mut by_id =
        HashMap::<_, Vec<_>>::from_iter(missing.iter().map(|m| (m.1.source.file_id, Vec::new())));
    for record in state.iterate_records("") {
        let record = record?;
        let Some(base) = record.get_base()?.1.filter(|base| base.value.is_some()) else { continue };
        by_id.entry(base.file_id).and_modify(|keys| keys.push(record.get_key().to_owned()));
        let suffix = base.storage_key.get_suffix();
        by_suffix.entry(suffix).and_modify(|files| files.push((record.get_key().to_owned(), base)));
    }
    let unmatched = missing.iter().filter(|(_, saved)| by_id[&saved.source.file_id].is_empty());
    let relatives = unmatched
        .filter_map(|(_, saved)| by_suffix.get_mut(&get_suffix(saved)).map(std::mem::take));
    let find_root = async |(key, base): (String, Base)| {
        Ok((find_own_root(depot, roots, &key, base).await?, key))
    };
    let mut by_root = HashMap::<_, Vec<_>>::new();
    for (root, key) in map_concurrently(Vec::from_iter(relatives.flatten()), find_root).await? {
        by_root.entry(Some(root)).or_default().push(key);
    }
    // A workspace above several branches has a file once in each.
    let is_own = source.prefix == depot.prefix;
    let branches = match is_own {
        true => depot.cluster.list_branches(depot.prefix.as_str()).await?,
        false => Vec::new(),
    };
    let find_branch = |key: &str| {
        let path = fold_path(depot.prefix.as_str()) + key;
        branches.iter().position(|branch| path.starts_with(&fold_path(&branch.destination)))
    };
    let find_key = async |(index, saved): (usize, &SavedFile)| {
        let mut keys = by_id[&saved.source.file_id].clone();
        if keys.is_empty() && !by_root.is_empty() {
            keys = by_root.get(&roots.find_saved_root(saved).await?).cloned().unwrap_or_default();
        }
        keys.retain(|key| find_branch(key) == find_branch(saved.get_key()));
        Ok(keys
            .pop()
            .filter(|key| keys.is_empty() && !(is_own && key == saved.get_key()))
            .map(|key| (index, key)))
    };
    Ok(map_concurrently(missing, find_key).await?.into_iter().flatten().collect())
}

/// Returns whether `file` renames or deletes another file than `working`, which only a log has led to. An
/// edit of another file shows itself as a conflict.
pub async fn is_other_file(
    depot: &Depot<'_>,
    roots: &FileRoots<'_>,
    file: &FileSides,
    WorkingFile { key, file: state, .. }: &WorkingFile,
) -> Result<bool> {
    let (Some(base), Some(own)) = (&file.base, state.base) else { return Ok(false) };
    let Some(own_source) = depot.prefix.create_source(&state.path, Some(own))? else {
        return Ok(false);
    };
    if (file.theirs.is_some() && !file.is_renamed())
        || own.file_id == base.source.file_id
        || file.get_saved_values().contains(&own.value)
        || Some(find_own_root(depot, roots, key, own).await?) == roots.find_saved_root(base).await?
    {
        return Ok(false);
    }
    let log = depot.fetch_log(key, None).await?;
    let own_id = log.iter().find(|version| version.id == own.id).map(|version| version.file_id);
    let mut versions = log.iter().filter(|version| Some(version.file_id) == own_id);
    if versions.any(|version| version.hash == Some(base.value.content.hash)) {
        return Ok(false);
    }
    let own_reference = own_source.to_reference();
    Ok(match futures::try_join!(read_saved_text(depot, base), depot.read_text(&own_reference))? {
        (Some(base), Some(own)) => !are_similar_texts(&base, &own),
        // The deletion of another content at the same path conflicts.
        _ => file.is_renamed() || key != base.get_key(),
    })
}
