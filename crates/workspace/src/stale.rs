//! Finding the edits that an editor wrote from a version that `sync` has replaced since.

use std::path::Path;
use std::sync::Arc;

use deltastore_client::{Client, Download, Error, LocalBase, Progress, Result, VersionReference};
use deltastore_system::run_blocking;
use futures::{StreamExt, TryStreamExt, stream};

use crate::descent::{ChunkedFile, Parameters, descends_from};
use crate::save::Unsaved;
use crate::state::{Base, FileMode, FileState};
use crate::{STATE_DIRECTORY, Workspace};

/// Bounds the memory of the comparisons, and the disk space of the downloaded versions.
const CONCURRENT_FILE_COUNT: usize = 4;

/// Returns the versions, other than its parent, that `unsaved` may have been written from.
fn list_loaded_versions(unsaved: &Unsaved) -> Vec<Base> {
    let Unsaved { file, local, .. } = unsaved;
    let get_content = |base: &Base| base.value.map(|value| value.content);
    let base_content = file.base.as_ref().and_then(get_content);
    let is_edit = local.as_ref().is_some_and(|local| {
        local.value.mode != FileMode::SymbolicLink
            && local.value.content.size > 0
            && Some(local.value.content) != base_content
            && file.source.is_none()
    });
    let loaded = file.earlier_bases.iter().filter(|earlier| is_edit && earlier.may_be_loaded);
    let differs = |base: &Base| base.value.is_some() && get_content(base) != base_content;
    loaded.map(|earlier| earlier.base).filter(differs).collect()
}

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
    client: &Client,
    version: VersionReference,
    directory: &Path,
    base: Option<LocalBase>,
) -> Result<Option<LocalBase>> {
    let file = directory.join(version.id.to_string());
    let downloads = vec![Download { version: version.clone(), output: file.clone(), base }];
    let (finish, progress) = (Arc::new(|_| Ok(())), Progress::default());
    match client.download_files(downloads, finish, &progress).await.remove(0) {
        Err(error) if error.get_code().is_some() && !error.is_transient() => Ok(None),
        result => result.map(|()| Some(LocalBase { file, version })),
    }
}

impl Workspace {
    /// Gives each file whose bytes descend from an earlier version that version as its parent, and
    /// returns their indexes.
    pub(super) async fn correct_parents(
        &self,
        client: &Client,
        unsaved: &mut [Unsaved],
    ) -> Result<Vec<usize>> {
        let directory = self.get_root().join(STATE_DIRECTORY).join("compared");
        // An interrupted command may have left downloads. Creating new ones reports any real fault.
        let _ = std::fs::remove_dir_all(&directory);
        let checks = stream::iter(&*unsaved).map(|u| self.find_loaded_base(client, u, &directory));
        let bases: Vec<_> = checks.buffered(CONCURRENT_FILE_COUNT).try_collect().await?;
        let mut indexes = Vec::new();
        for (index, base) in bases.into_iter().enumerate().filter(|(_, base)| base.is_some()) {
            let file = &mut unsaved[index].file;
            *file = FileState { base, stat: None, equal_heads: Vec::new(), ..file.clone() };
            indexes.push(index);
        }
        Ok(indexes)
    }

    async fn find_loaded_base(
        &self,
        client: &Client,
        unsaved: &Unsaved,
        directory: &Path,
    ) -> Result<Option<Base>> {
        let (candidates, file) = (list_loaded_versions(unsaved), &unsaved.file);
        let Some(local) = unsaved.local.as_ref().filter(|_| !candidates.is_empty()) else {
            return Ok(None);
        };
        let directory = std::fs::create_dir_all(directory)
            .and_then(|()| tempfile::tempdir_in(directory))
            .map_err(|error| Error::from_io(directory, error))?;
        let sizes = candidates.iter().chain(&file.base).filter_map(|base| base.value);
        let size = sizes.fold(local.value.content.size, |size, value| size.max(value.content.size));
        let (path, directory) = (self.tree.get_path(&local.location), directory.path());
        let convert_error = |error| Error::from_io(&path, error);
        let owned_path = path.clone();
        let parameters = run_blocking(move || Parameters::choose(&owned_path, size))
            .await
            .map_err(convert_error)?;
        let reading = start_reading(&path, parameters, directory);
        // The version that the sync replaced is usually retained, so all others arrive as deltas.
        let mut delta_base = None;
        let mut fetch_base = async |base: Base| -> Result<_> {
            let Some(version) = self.create_reference(&file.path, Some(base))? else {
                return Ok(None);
            };
            let copy = match self.find_retained_file(&version).await {
                None => download_version(client, version, directory, delta_base.clone()).await?,
                retained => retained,
            };
            delta_base = copy.clone().or(delta_base.take());
            Ok(copy.map(|copy| start_reading(&copy.file, parameters, directory)))
        };
        let mut first = Some(fetch_base(candidates[0]).await?);
        let mut newer = match file.base.filter(|base| base.value.is_some()) {
            Some(base) => match fetch_base(base).await? {
                Some(reading) => reading.await?,
                None => return Ok(None),
            },
            None => {
                ChunkedFile::new(Arc::new(Vec::new()), parameters).map_err(convert_error)?.into()
            }
        };
        let (edited, mut closest) = (reading.await?, None);
        for candidate in candidates {
            let reading = match first.take() {
                Some(reading) => reading,
                None => fetch_base(candidate).await?,
            };
            let Some(reading) = reading else { continue };
            let older = reading.await?;
            let files = [&edited, &older, &newer].map(Arc::clone);
            let compare = move || descends_from(&files[0], &files[1], &files[2]);
            if run_blocking(compare).await.map_err(convert_error)? {
                (closest, newer) = (Some(candidate), older);
            }
        }
        Ok(closest)
    }
}
