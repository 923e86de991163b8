//! Finding the edits that an editor wrote from a version that `sync` has replaced since.

use std::borrow::Cow;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use deltastore_client::{Download, Error, LocalBase, Result, VersionReference};
use deltastore_model::{Content, fold_path};
use deltastore_system::run_blocking;
use futures::{StreamExt, TryStreamExt, stream};

use crate::descent::{ChunkedFile, Parameters, descends_from};
use crate::names::STATE_DIRECTORY;
use crate::plan::WorkingFile;
use crate::plan::renames::find_source_key;
use crate::plan::save::list_loaded_versions;
use crate::plan::text::split_marked_text;
use crate::remote::depot::Depot;
use crate::state::file::{Base, FileState, FileValue, RenameOrigin};
use crate::state::setting;
use crate::working_copy::LocalFile;
use crate::workspace::Workspace;

/// Bounds the memory of the comparisons, and the disk space of the downloaded versions.
const CONCURRENT_FILE_COUNT: usize = 4;

/// Starts reading `path` at once.
fn start_reading(
    path: &Path,
    parameters: Parameters,
    directory: &Path,
) -> impl Future<Output = Result<Arc<ChunkedFile>>> + use<> {
    let (path, directory) = (path.to_owned(), directory.to_owned());
    let task = tokio::task::spawn_blocking(move || {
        let file = ChunkedFile::read(&path, parameters, &directory);
        file.map(Arc::new).map_err(|error| Error::from_io(&path, error))
    });
    async { task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())) }
}

/// Returns `None` if the cluster will never serve `version`, which then gives no evidence.
async fn download_version(
    depot: &Depot<'_>,
    version: VersionReference,
    directory: &Path,
    base: Option<LocalBase>,
) -> Result<Option<LocalBase>> {
    // An earlier download of `version` may be open, and Windows cannot replace an open file.
    let own_directory =
        tempfile::tempdir_in(directory).map_err(|error| Error::from_io(directory, error))?;
    let file = own_directory.keep().join(version.id.to_string());
    let downloads = vec![Download { version: version.clone(), output: file.clone(), base }];

    match depot.cluster.download_files(downloads, Arc::new(|_| Ok(()))).await.remove(0) {
        Err(error) if error.get_code().is_some() && !error.is_transient() => Ok(None),
        result => result.map(|()| Some(LocalBase { file, version })),
    }
}

/// Returns a file with `content`, which a command has written to `file`.
async fn find_written_file(
    workspace: &Workspace,
    depot: &Depot<'_>,
    file: &FileState,
    content: Content,
    directory: &Path,
) -> Result<Option<PathBuf>> {
    if let Some(path) = workspace.cache.find_written_file(content).await {
        return Ok(Some(path));
    }
    let has_content = |version: &VersionReference| version.content == content;
    let mut version = file.source.clone().filter(has_content);
    if version.is_none() {
        // A rename drops the source of a restored file.
        let history = depot.fetch_history([fold_path(&file.path)].into()).await?;
        version = history.iter().filter_map(VersionReference::from_version).find(has_content);
    }
    let Some(version) = version else { return Ok(None) };
    Ok(download_version(depot, version, directory, None).await?.map(|copy| copy.file))
}

/// Returns the written file `path`, and if it `has_markers`, also the texts with only one side of each
/// overlap. An edit may start from any of them.
async fn read_written_files(
    path: &Path,
    has_markers: bool,
    parameters: Parameters,
    directory: &Path,
) -> Result<Vec<Arc<ChunkedFile>>> {
    let mut files = vec![start_reading(path, parameters, directory).await?];
    if has_markers {
        let convert_error = |error| Error::from_io(path, error);
        let sections = split_marked_text(&std::fs::read(path).map_err(convert_error)?);
        for text in sections.into_iter().flat_map(|[_, ours, theirs]| [ours, theirs]) {
            files.push(ChunkedFile::new(Arc::new(text), parameters).map_err(convert_error)?.into());
        }
    }
    Ok(files)
}

/// A working file whose bytes descend from an earlier version than the synced one.
pub struct StaleEdit {
    pub index: usize,
    /// The index of the file that has those versions: the old path of a rename, or else `index`.
    pub origin_index: usize,
    pub base: Base,
    /// The path of `base`, if a saved rename has moved the file from there.
    pub old_path: Option<String>,
    /// Whether a command may have restored those bytes on purpose: it wrote conflict markers, or what it
    /// wrote is no longer available.
    pub may_be_restored: bool,
}

fn find_old_path(rename: Option<&RenameOrigin>, base: Base) -> Option<&str> {
    rename?.loaded_bases.iter().find(|(_, loaded)| *loaded == base).map(|(path, _)| &**path)
}

/// Returns whether the file is still at its path, so that a file with it as the source is a copy.
pub fn is_copy_source(WorkingFile { file, local, .. }: &WorkingFile) -> bool {
    let is_own_version = |source: &VersionReference| Some(source.id) == file.get_base_id();
    local.is_some() && !file.is_removed && file.source.as_ref().is_none_or(is_own_version)
}

/// Returns the stale edits among `unsaved`.
pub async fn find_stale_edits(
    workspace: &Workspace,
    depot: &Depot<'_>,
    unsaved: &[WorkingFile],
) -> Result<Vec<StaleEdit>> {
    let directory = workspace.get_root().join(STATE_DIRECTORY).join("compared");
    // An interrupted command may have left downloads. Creating new ones reports any real fault.
    workspace.files.remove_temporary_directory(&directory);
    let marked = workspace.state.get_or_default(setting::CONFLICT_MARKERS)?;
    let renames = workspace.state.get_or_default(setting::RENAME_ORIGINS)?;
    let copies = workspace.state.get_or_default(setting::COPY_SOURCES)?;
    let indexes_by_base: HashMap<_, _> =
        unsaved.iter().map(|working| working.file.get_base_id()).zip(0..).collect();
    let removed = unsaved.iter().zip(0..).filter(|(working, _)| working.file.is_removed);
    let removed_indexes: HashMap<_, _> =
        removed.map(|(working, index)| (&working.key, index)).collect();
    let check_file = async |(index, WorkingFile { key, file, local }): (usize, &WorkingFile)| {
        // `undo`, `cherry-pick` and `restore` may give the original of a `cp` another source.
        let is_copy_of = |original: &WorkingFile| {
            is_copy_source(original)
                || (copies.get(key).copied() == original.file.get_base_id()
                    && original.local.is_some()
                    && !original.file.is_removed)
        };
        let origin_index = match &file.source {
            Some(source) => indexes_by_base
                .get(&Some(source.id))
                .copied()
                .filter(|&other| other == index || !is_copy_of(&unsaved[other]))
                .or(file.get_written_value().map(|_| index))
                .or_else(|| {
                    removed_indexes.get(&workspace.prefix.find_key(&source.path)?).copied()
                }),
            None => Some(index),
        };
        let (Some(origin_index), Some(local)) = (origin_index, local) else {
            return Result::Ok(None);
        };
        let mut origin = Cow::Borrowed(&unsaved[origin_index].file);
        if let Some(source) = &file.source
            && (origin_index != index || find_source_key(&workspace.prefix, key, file).is_none())
            && Some(source.id) != origin.get_base_id()
        {
            // A command has given the file an earlier version. In a chain of renames, the recorded value
            // is that of the file which left this path.
            let value = FileValue { content: source.content, mode: local.value.mode };
            let restored = FileState { source: Some(source.clone()), ..origin.into_owned() };
            origin = Cow::Owned(restored.record_written_value(value));
        }
        // A merge of heads was compared before it was written, and has a check of its own.
        let merge = marked.get(key);
        if merge
            .is_some_and(|merge| !merge.heads.is_empty() || origin.get_written_value().is_none())
        {
            return Ok(None);
        }
        let rename =
            renames.get(&unsaved[origin_index].key).filter(|rename| rename.applies_to(&origin));
        let found = find_loaded_base(
            workspace,
            depot,
            (&origin, rename),
            (local, merge.is_some()),
            &directory,
        );
        Ok(found.await?.map(|(base, may_be_restored)| StaleEdit {
            index,
            origin_index,
            base,
            old_path: find_old_path(rename, base).map(String::from),
            may_be_restored,
        }))
    };
    let checks = stream::iter(unsaved.iter().enumerate()).map(check_file);
    let edits: Vec<_> = checks.buffered(CONCURRENT_FILE_COUNT).try_collect().await?;
    Ok(edits.into_iter().flatten().collect())
}

/// Returns `StaleEdit::base` and `may_be_restored` for `local`, which derives from `file`. `has_markers`
/// tells whether a command wrote conflict markers to it.
async fn find_loaded_base(
    workspace: &Workspace,
    depot: &Depot<'_>,
    (file, rename): (&FileState, Option<&RenameOrigin>),
    (local, has_markers): (&LocalFile, bool),
    directory: &Path,
) -> Result<Option<(Base, bool)>> {
    let renamed = rename.iter().flat_map(|rename| &rename.loaded_bases);
    let renamed_bases = Vec::from_iter(renamed.map(|(_, base)| *base));
    let candidates = list_loaded_versions(file, &renamed_bases, local.value);
    if candidates.is_empty() {
        return Ok(None);
    }
    let directory = std::fs::create_dir_all(directory)
        .and_then(|()| tempfile::tempdir_in(directory))
        .map_err(|error| Error::from_io(directory, error))?;
    let sizes = candidates.iter().chain(&file.base).filter_map(|base| base.value);
    let sizes = sizes.chain(file.get_written_value());
    let size = sizes.fold(local.value.content.size, |size, value| size.max(value.content.size));
    let (path, directory) = (workspace.files.get_path(&local.location), directory.path());
    let convert_error = |error| Error::from_io(&path, error);
    let owned_path = path.clone();
    let parameters =
        run_blocking(move || Parameters::choose(&owned_path, size)).await.map_err(convert_error)?;
    let mut written = Vec::new();
    if let Some(value) = file.get_written_value()
        && let Some(path) =
            find_written_file(workspace, depot, file, value.content, directory).await?
    {
        written = read_written_files(&path, has_markers, parameters, directory).await?;
    }
    let may_be_restored = has_markers || (file.get_written_value().is_some() && written.is_empty());
    let reading = start_reading(&path, parameters, directory);
    // The version that the sync replaced is usually retained, so all others arrive as deltas.
    let mut delta_base = None;
    let mut fetch_base = async |base: Base| -> Result<_> {
        let base_path = find_old_path(rename, base).unwrap_or(&file.path);
        let Some(version) = workspace.prefix.create_reference(base_path, Some(base))? else {
            return Ok(None);
        };
        let copy = match workspace.cache.find_retained_file(&version).await {
            None => download_version(depot, version, directory, delta_base.clone()).await?,
            retained => retained,
        };
        delta_base = copy.clone().or(delta_base.take());
        Ok(copy.map(|copy| start_reading(&copy.file, parameters, directory)))
    };
    let mut first = Some(fetch_base(candidates[0]).await?);
    // The edit is stale if it is closer to an earlier version than to each of these.
    let mut newer = match file.base.filter(|base| base.value.is_some()) {
        Some(base) => match fetch_base(base).await? {
            Some(reading) => vec![reading.await?],
            None => Vec::new(),
        },
        None => {
            vec![ChunkedFile::new(Arc::new(Vec::new()), parameters).map_err(convert_error)?.into()]
        }
    };
    let (edited, mut closest) = (reading.await?, None);
    let descends_from_older = async |older: &Arc<ChunkedFile>, newer: &[Arc<ChunkedFile>]| {
        let (edited, older, newer) = (edited.clone(), older.clone(), newer.to_vec());
        let compare = move || {
            newer
                .iter()
                .try_fold(true, |all, newer| Ok(all && descends_from(&edited, &older, newer)?))
        };
        run_blocking(compare).await.map_err(convert_error)
    };
    if !written.is_empty() {
        match &newer[..] {
            [parent] if descends_from_older(parent, &written).await? => {}
            _ => newer = written,
        }
    }
    for candidate in candidates {
        let reading = match first.take() {
            Some(reading) => reading,
            None => fetch_base(candidate).await?,
        };
        let Some(reading) = reading else { continue };
        let older = reading.await?;
        // If the parent is purged, the newest readable version is compared with the older ones.
        if newer.is_empty() {
            newer = vec![older];
        } else if descends_from_older(&older, &newer).await? {
            (closest, newer) = (Some(candidate), vec![older]);
        }
    }
    Ok(closest.map(|base| (base, may_be_restored)))
}
