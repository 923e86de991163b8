//! Finding the edits that an editor wrote from a version that a command has replaced since.
//!
//! The evidence is, in this order: the version that the editor names; that a file marked with `edit` was
//! replaced although no program had read it; and bytes that reverse the change. It only ever refuses a
//! save.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use deltastore_client::{Download, Error, LocalBase, Result, VersionReference, ignore_error};
use deltastore_model::{Content, ErrorCode, VersionId, fold_path};
use deltastore_scheduler::Phase;
use deltastore_system::run_blocking;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;

use crate::descent::{ChunkedFile, Parameters, compare_files, keeps_raw_change};
use crate::names::STATE_DIRECTORY;
use crate::plan::WorkingFile;
use crate::plan::save::list_saved_renames;
use crate::plan::text::split_marked_text;
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::state::file::{Base, FileMode, Source};
use crate::state::pending::PendingEntry;
use crate::state::replacements::Replacement;
use crate::state::{Update, setting};
use crate::working_copy::LocalFile;
use crate::workspace::Workspace;
use crate::workspace_cache::has_content;

/// Bounds the memory of the comparisons, and the disk space of the downloaded versions.
const CONCURRENT_FILE_COUNT: usize = 4;

/// The errors of a version that the cluster will never serve.
const UNREADABLE_CODES: [ErrorCode; 4] =
    [ErrorCode::Purged, ErrorCode::ContentLost, ErrorCode::NotFound, ErrorCode::Forbidden];

/// By key, the version that an editor loaded.
pub type LoadedVersions = HashMap<String, VersionId>;

/// A working file that was written from another version than its parent.
pub struct StaleEdit {
    pub index: usize,
    /// The index of the file that has the parent: the old path of a rename, or else `index`.
    pub origin_index: usize,
    /// The spelling of the path of that other version, and the version.
    pub loaded: (String, Base),
}

/// Returns the stale edits among `unsaved`.
pub async fn find_stale_edits(
    workspace: &Workspace,
    depot: &Depot<'_>,
    unsaved: &[WorkingFile],
    loaded_versions: &LoadedVersions,
) -> Result<Vec<StaleEdit>> {
    let directory = workspace.get_root().join(STATE_DIRECTORY).join("compared");
    // An interrupted command may have left downloads. Creating new ones reports any real fault.
    workspace.files.remove_temporary_directory(&directory);
    let moved = unsaved.iter().zip(0..).filter(|(working, _)| !working.is_copy_source());
    let moved_indexes: HashMap<_, _> =
        moved.filter_map(|(working, index)| Some((working.file.get_base_id()?, index))).collect();
    let check_file = async |(index, working): (usize, &WorkingFile)| {
        let (WorkingFile { key, file, .. }, Some(local)) = (working, &working.local) else {
            return Result::Ok(None);
        };
        let source_index = file.source.as_ref().and_then(|source| moved_indexes.get(&source.id));
        let origin_index = source_index.copied().unwrap_or(index);
        let origin = &unsaved[origin_index];
        let mut record = workspace.state.get_replacement(key, file)?;
        // No command has recorded a rename by another program.
        if record.versions.is_empty() && origin.local.is_none() {
            record = workspace.state.get_replacement(&origin.key, &origin.file)?;
        }
        let refused_id = record.named_edit.filter(|(content, _)| *content == local.value.content);
        let named_id = loaded_versions.get(key).copied().or(refused_id.map(|(_, id)| id));
        // A result that is no version has the id of its parent, before and after a reload.
        let is_ambiguous = file.source.is_none() && record.has_unsaved_result(&origin.file);
        let named_id =
            named_id.filter(|id| !is_ambiguous || origin.file.get_base_id() != Some(*id));
        let loaded = match (named_id, file.get_merge()) {
            (Some(id), _) => {
                find_named_version(workspace, depot, [working, origin], &record, id).await?
            }
            // A merge of heads was compared before it was written, and has a check of its own.
            (None, Some(merge)) if !merge.heads.is_empty() => None,
            (None, _) => {
                find_loaded_version(workspace, depot, [working, origin], local, record, &directory)
                    .await?
            }
        };
        Ok(loaded.map(|loaded| StaleEdit { index, origin_index, loaded }))
    };
    let checks = stream::iter(unsaved.iter().enumerate()).map(check_file);
    let edits: Vec<_> = checks.buffer_unordered(CONCURRENT_FILE_COUNT).try_collect().await?;
    let mut edits = Vec::from_iter(edits.into_iter().flatten());
    edits.sort_by_key(|edit| edit.index);
    Ok(edits)
}

/// Stores which version the editor has named for each of `edits`, so that a save of the same content
/// knows it without `loaded_versions`.
pub fn record_named_edits(
    workspace: &mut Workspace,
    unsaved: &[WorkingFile],
    edits: &[StaleEdit],
    loaded_versions: &LoadedVersions,
) -> Result<()> {
    let mut update = Update::default();
    for StaleEdit { index, loaded: (path, base), .. } in edits {
        let WorkingFile { key, file, local, .. } = &unsaved[*index];
        if let Some(local) = local.as_ref().filter(|_| loaded_versions.contains_key(key)) {
            let mut record = workspace.state.get_replacement(key, file)?;
            if record.versions.is_empty() {
                record.add_version(path, *base);
            }
            record.named_edit = Some((local.value.content, base.id));
            update.put_replacement(key, &record);
        }
    }
    workspace.state.commit_update(update)
}

/// Returns the version `id`, unless it has the content that `working` derives from.
async fn find_named_version(
    workspace: &Workspace,
    depot: &Depot<'_>,
    [working, origin]: [&WorkingFile; 2],
    record: &Replacement,
    id: VersionId,
) -> Result<Option<(String, Base)>> {
    let source_id = working.file.source.as_ref().map(|source| source.id);
    let (parent_id, current_content) = match record.has_unsaved_result(&origin.file) {
        true => (None, record.written_content),
        false => (origin.file.get_base_id(), origin.file.get_base_value().map(|v| v.content)),
    };
    if [parent_id, source_id].contains(&Some(id)) {
        return Ok(None);
    }
    let mut named = record.versions.iter().find(|(_, base)| base.id == id).cloned();
    if named.is_none() {
        let history = depot.fetch_history([working.key.clone(), origin.key.clone()].into()).await?;
        let heads = depot.prefix.convert_versions(&history).into_iter();
        named = heads.map(|head| (head.path, head.base)).find(|(_, base)| base.id == id);
    }
    // The editor may have loaded it before a `switch`.
    let mut former_prefixes = workspace.state.get_or_default(setting::FORMER_PREFIXES)?.into_iter();
    while let Some(prefix) = former_prefixes.next().filter(|_| named.is_none()) {
        let version = depot
            .cluster
            .get_version(&Prefix::parse(&prefix)?.get_key_path(&origin.key)?, id)
            .await;
        named = ignore_error(version, ErrorCode::NotFound)?
            .map(|version| (format!("/{}", version.path), Base::from_version(&version)));
    }
    let Some((path, base @ Base { value: Some(value), .. })) = named else {
        let path = &working.file.path;
        return Err(Error::Workspace(format!("--loaded={id} is no version of path={path:?}")));
    };
    Ok((current_content != Some(value.content)).then_some((path, base)))
}

fn get_download_path(directory: &Path, version_index: usize) -> PathBuf {
    directory.join(version_index.to_string())
}

/// Returns a file with the content of each of `versions`: the unchecked one in `paths`, or else a download in
/// `directory`. A version that the cluster will never serve has none, and gives no evidence.
async fn download_missing_versions(
    depot: &Depot<'_>,
    versions: &[VersionReference],
    mut paths: Vec<Option<PathBuf>>,
    directory: &Path,
) -> Result<Vec<Option<PathBuf>>> {
    let mut missing = Vec::from_iter((0..versions.len()).filter(|&index| paths[index].is_none()));
    while !missing.is_empty() {
        // Without any file, the latest version is downloaded first, as the base of the others.
        let has_base = paths.iter().any(Option::is_some);
        let indexes = missing.split_off(if has_base { 0 } else { missing.len() - 1 });
        let create_download = |&index: &usize| {
            let version = versions[index].clone();
            // An equal base is copied without a lookup of the version.
            let mut others =
                versions.iter().zip(&paths).filter(|(v, _)| v.content != version.content);
            let base = others.find_map(|(version, path)| {
                Some(LocalBase { file: path.clone()?, version: version.clone() })
            });
            Download { output: get_download_path(directory, index), version, base }
        };
        let downloads = indexes.iter().map(create_download).collect();
        let results = depot.cluster.download_files(downloads, Arc::new(|_| Ok(()))).await;
        for (index, result) in indexes.into_iter().zip(results) {
            paths[index] = match result {
                Err(error) if error.get_code().is_some_and(|c| UNREADABLE_CODES.contains(&c)) => {
                    None
                }
                result => result.map(|()| Some(get_download_path(directory, index)))?,
            };
        }
    }
    Ok(paths)
}

/// The files that decide whether an edit is stale.
struct ComparedFiles<T> {
    edited: PathBuf,
    older: Vec<(PathBuf, T)>,
    newer: Vec<PathBuf>,
    /// A merge that a command wrote. An edit may start from it, or from a side of its conflict markers.
    merge: Option<PathBuf>,
    /// Whether `newer` has the parent and the written version, and only the user's saved edits lie between.
    has_saved_edits: bool,
    /// Whether no program has read the newer content.
    is_unread: bool,
    size: u64,
}

impl<T: Clone + Sync> ComparedFiles<T> {
    /// Returns the edited, the older and the newer files.
    fn read_files(
        &self,
        parameters: Parameters,
        directory: &Path,
    ) -> io::Result<(ChunkedFile, Vec<ChunkedFile>, Vec<ChunkedFile>)> {
        let older_paths = self.older.iter().map(|(path, _)| path);
        let paths =
            Vec::from_iter([&self.edited].into_iter().chain(older_paths).chain(&self.newer));
        let files =
            paths.into_par_iter().map(|path| ChunkedFile::read(path, parameters, directory));
        let mut older = files.collect::<io::Result<Vec<_>>>()?;
        let (mut newer, edited) = (older.split_off(1 + self.older.len()), older.remove(0));
        let mut texts = Vec::from_iter(self.merge.as_ref().map(fs::read).transpose()?);
        let sides = texts.first().and_then(|text| split_marked_text(text));
        texts.extend(sides.into_iter().flat_map(|[_, ours, theirs]| [ours, theirs]));
        texts.extend((newer.is_empty() && texts.is_empty()).then(Vec::new));
        for text in texts {
            newer.push(ChunkedFile::new(Arc::new(text), parameters)?);
        }
        Ok((edited, older, newer))
    }

    fn find_loaded_version(&self, directory: &Path) -> io::Result<Option<T>> {
        let file_count = 1 + self.older.len() + self.newer.len();
        let parameters = Parameters::choose(&self.edited, self.size, file_count)?;
        if let Some(raw) = parameters.find_raw().filter(|_| !self.is_unread) {
            let (edited, older, newer) = self.read_files(raw, directory)?;
            let is_succeeded =
                |older| newer.iter().any(|newer| keeps_raw_change(&edited, older, newer));
            if older.par_iter().all(is_succeeded) {
                return Ok(None);
            }
        }
        let (edited, older, newer) = self.read_files(parameters, directory)?;
        if let ([parent, written], true) = (&newer[..], self.has_saved_edits)
            && compare_files(&edited, written, parent)?.keeps_all
        {
            // No buffer from before the command has the edits that were saved after it.
            return Ok(None);
        }
        let index = choose_older_version(&edited, &older, &newer, self.is_unread);
        // Freeing decoded files takes about as long as comparing them.
        rayon::spawn(move || drop((edited, older, newer)));
        Ok(index?.map(|index| self.older[index].1.clone()))
    }
}

/// Returns the index of the oldest of `older` whose own bytes `edited` has, if it lacks the changes from one of
/// them to all of `newer`. `is_unread` tells that no program has read the newer content.
fn choose_older_version(
    edited: &ChunkedFile,
    older: &[ChunkedFile],
    newer: &[ChunkedFile],
    is_unread: bool,
) -> io::Result<Option<usize>> {
    let lacks_all_changes = |older| {
        for newer in newer {
            let comparison = compare_files(edited, older, newer)?;
            if !(comparison.is_reversal || (is_unread && comparison.may_be_reversal)) {
                return Ok(false);
            }
        }
        Ok(true)
    };
    if !older.par_iter().map(lacks_all_changes).collect::<io::Result<Vec<_>>>()?.contains(&true) {
        return Ok(None);
    }
    // A merge from too old a parent drops no edit, unlike one from too new a parent.
    let find_closest = |closest: usize, index| {
        let comparison = compare_files(edited, &older[index], &older[closest])?;
        Ok(if comparison.is_reversal || comparison.restores_any { index } else { closest })
    };
    (1..older.len()).try_fold(0, find_closest).map(Some)
}

fn find_cached_file(
    workspace: &Workspace,
    depot: &Depot<'_>,
    version: &VersionReference,
) -> Option<PathBuf> {
    let cached = depot.cluster.find_cached_base(version).map(|base| base.file);
    cached.or_else(|| workspace.cache.find_written_file(version.content))
}

/// Returns the paths of those of `files` that do not have their contents.
fn list_damaged_paths(files: &[(PathBuf, Content)]) -> Vec<PathBuf> {
    let damaged = files.par_iter().filter(|(path, content)| !has_content(path, *content));
    damaged.map(|(path, _)| path.clone()).collect()
}

/// Returns the version of `record` that `local` was most likely written from, if it is a stale edit.
async fn find_loaded_version(
    workspace: &Workspace,
    depot: &Depot<'_>,
    [working, origin]: [&WorkingFile; 2],
    local: &LocalFile,
    record: Replacement,
    directory: &Path,
) -> Result<Option<(String, Base)>> {
    let (prefix, content) = (&workspace.prefix, local.value.content);
    let written_file = match (record.written_content, &record.written_version) {
        (Some(content), None) => {
            workspace.cache.find_written_file(content).filter(|path| has_content(path, content))
        }
        _ => None,
    };
    // A buffer from before an unsaved result has the content of the parent.
    let is_parent_replaced = record.has_unsaved_result(&origin.file)
        && (written_file.is_some() || record.written_version.is_some());
    let parent = origin.file.base.filter(|_| !is_parent_replaced);
    let parent = prefix.create_reference(&origin.file.path, parent)?;
    let mut current = Vec::<VersionReference>::new();
    for version in
        [parent, working.file.source.as_ref().map(Source::to_reference), record.written_version]
            .into_iter()
            .flatten()
    {
        if current.iter().all(|other| other.content != version.content) {
            current.push(version);
        }
    }
    let is_version = |content| current.iter().any(|version| version.content == content);
    let is_current = |content| is_version(content) || record.written_content == Some(content);
    let mut candidates = Vec::new();
    for (path, base) in record.versions {
        let version = prefix.create_reference(&path, Some(base))?;
        candidates.extend(version.filter(|v| !is_current(v.content)).map(|v| (v, (path, base))));
    }
    if candidates.is_empty()
        || is_current(content)
        || content.size == 0
        || local.value.mode == FileMode::SymbolicLink
    {
        return Ok(None);
    }
    // An exporter that reads nothing writes in place, and an editor renames a new file. So does a
    // build, but only a user marks a file with `edit`.
    let watch = workspace.files.get_read_watch();
    let is_unread =
        watch.filter(|_| working.file.is_open || origin.file.is_open).is_some_and(|watch| {
            let inode = watch
                .find_unread_inode(&working.key)
                .or_else(|| watch.find_unread_inode(&origin.key));
            inode.is_some_and(|inode| inode != local.stat.inode)
        });
    let directory = fs::create_dir_all(directory)
        .and_then(|()| tempfile::tempdir_in(directory))
        .map_err(|error| Error::from_io(directory, error))?;
    let versions = current.iter().chain(candidates.iter().map(|(version, _)| version));
    let size = versions.fold(content.size, |size, version| size.max(version.content.size));
    let _phase = Phase::start("stale check", || &working.file.path);
    let merge = written_file.filter(|_| !record.written_content.is_some_and(is_version));
    let (versions, loaded): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
    let has_saved_edits = record.saved_edit_count > 0 && merge.is_none() && current.len() == 2;
    let (versions, edited) =
        ([versions, current].concat(), workspace.files.get_path(&local.location));
    // The cached files are hashed during the comparison, which is repeated without the damaged ones. Any
    // download may also evict one.
    let mut damaged_paths = Vec::new();
    loop {
        let find_file = |(index, version)| {
            let downloaded =
                Some(get_download_path(directory.path(), index)).filter(|p| p.exists());
            let path = downloaded.or_else(|| find_cached_file(workspace, depot, version));
            path.filter(|path| !damaged_paths.contains(path))
        };
        let cached = Vec::from_iter(versions.iter().enumerate().map(find_file));
        let unchecked = cached.iter().zip(&versions);
        let unchecked =
            Vec::from_iter(unchecked.filter_map(|(path, v)| Some((path.clone()?, v.content))));
        let mut paths =
            download_missing_versions(depot, &versions, cached, directory.path()).await?;
        let mut newer = Vec::from_iter(paths.split_off(loaded.len()).into_iter().flatten());
        let older = paths.into_iter().zip(&loaded);
        let mut older =
            Vec::from_iter(older.filter_map(|(path, loaded)| Some((path?, loaded.clone()))));
        // If the parent is purged, the newest readable version is compared with the older ones.
        if newer.is_empty() && merge.is_none() && versions.len() > loaded.len() && !older.is_empty()
        {
            newer.push(older.remove(0).0);
        }
        let (merge, directory) = (merge.clone(), directory.path().to_owned());
        let files = ComparedFiles {
            edited: edited.clone(),
            older,
            newer,
            merge,
            has_saved_edits,
            is_unread,
            size,
        };
        let compare = move || match rayon::join(
            || files.find_loaded_version(&directory),
            || list_damaged_paths(&unchecked),
        ) {
            (Err(error), _) => (Err(error), list_damaged_paths(&unchecked)),
            results => results,
        };
        let (result, damaged) = run_blocking(compare).await;
        if damaged.is_empty() {
            return result.map_err(|error| Error::from_io(&edited, error));
        }
        damaged_paths.extend(damaged);
    }
}

/// Adds to `update` the records of the files whose `entries` are stored.
pub fn record_saved_entries(
    workspace: &Workspace,
    update: &mut Update,
    entries: &[PendingEntry],
) -> Result<()> {
    let renames = list_saved_renames(&workspace.prefix, entries);
    let old_keys: HashMap<_, _> = renames.into_iter().map(|(old, new)| (new, old)).collect();
    let get_record =
        |key: &str| workspace.state.get_replacement(key, &workspace.state.find_file(key, key)?);
    for entry in entries {
        let key = fold_path(&entry.path);
        let mut record = get_record(&key)?;
        if let Some(old_key) = old_keys.get(&key).filter(|_| record.versions.is_empty()) {
            record = get_record(old_key)?;
        }
        if record.versions.is_empty() {
            continue;
        }
        let known = [record.written_content, entry.origin.as_ref().map(|origin| origin.content)];
        let content = entry.value.map(|value| value.content);
        let edited_content = content.filter(|_| !known.contains(&content));
        if let Some(watch) = workspace.files.get_read_watch()
            && (content.is_none() || edited_content.is_some())
        {
            watch.end_watch(&key, None);
        }
        let replaced_values = Vec::from_iter(record.versions.iter().filter_map(|(_, b)| b.value));
        let record = edited_content.into_iter().fold(record, Replacement::count_saved_edit);
        if record.versions.is_empty() {
            replaced_values.iter().for_each(|value| workspace.cache.remove_file(value.content));
        }
        update.put_replacement(&key, &record);
    }
    Ok(())
}
