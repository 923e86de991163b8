//! The files with the versions that the check for stale edits compares: cached ones, or else downloads.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use deltastore_client::{Download, Error, LocalBase, Result, VersionReference};
use deltastore_model::{Content, ErrorCode};
use deltastore_system::run_blocking;
use rayon::prelude::*;

use crate::descent::ComparedFiles;
use crate::remote::depot::Depot;
use crate::workspace::Workspace;
use crate::workspace_cache::has_content;

/// The errors of a version that the cluster will never serve.
const UNREADABLE_CODES: [ErrorCode; 4] =
    [ErrorCode::Purged, ErrorCode::ContentLost, ErrorCode::NotFound, ErrorCode::Forbidden];

pub struct VersionFiles<'a> {
    pub workspace: &'a Workspace,
    pub depot: &'a Depot<'a>,
    /// The older versions, the latest first, and then the newer ones.
    pub versions: Vec<VersionReference>,
    pub older_count: usize,
    /// How many older versions are on the disk at a time, beside the versions that they are compared with.
    pub group_length: usize,
    /// Holds the downloads.
    pub directory: &'a Path,
    /// Has no older and no newer files.
    pub compared: ComparedFiles,
    pub damaged_paths: Vec<PathBuf>,
}

/// Returns the paths of those of `files` that do not have their contents.
fn list_damaged_paths(files: &[(PathBuf, Content)]) -> Vec<PathBuf> {
    let damaged = files.par_iter().filter(|(path, content)| !has_content(path, *content));
    damaged.map(|(path, _)| path.clone()).collect()
}

impl VersionFiles<'_> {
    /// Returns the index of the older version that the edited file was most likely written from, if it is a
    /// stale edit.
    pub async fn find_loaded_version(mut self) -> Result<Option<usize>> {
        let mut newer = Vec::from_iter(self.older_count..self.versions.len());
        let (mut older, mut start) = (Vec::from_iter(0..self.older_count), 0);
        loop {
            let Some(group) = older[start..].chunks(self.group_length).next() else {
                return Ok(None);
            };
            let needs_newer = !newer.is_empty() && self.compared.texts.is_empty();
            let is_suspected = move |files: &ComparedFiles, directory: &Path| {
                let lacks_newer = needs_newer && files.newer.is_empty();
                (!lacks_newer).then(|| files.is_suspected(directory)).transpose()
            };
            match self.compare_versions(group, &newer, is_suspected).await?.0 {
                Some(true) => break,
                Some(false) => start += group.len(),
                // If the parent is purged, the newest readable version is compared with the older ones.
                None => (newer, start) = (vec![older.remove(0)], 0),
            }
        }
        if let [only] = older[..] {
            return Ok(Some(only));
        }
        let mut closest = Vec::new();
        for group in older.chunks(self.group_length) {
            let group = [&closest, group].concat();
            let (index, readable) =
                self.compare_versions(&group, &[], ComparedFiles::find_closest_file).await?;
            closest = Vec::from_iter(readable.get(index).copied());
        }
        Ok(closest.pop())
    }

    /// Returns the result of `compare` for the versions with the indexes `older` and `newer`, and those of
    /// `older` that are readable. It first removes the downloads of all other versions.
    async fn compare_versions<T: Send + 'static>(
        &mut self,
        older: &[usize],
        newer: &[usize],
        compare: impl Fn(&ComparedFiles, &Path) -> io::Result<T> + Copy + Send + Sync + 'static,
    ) -> Result<(T, Vec<usize>)> {
        let indexes = [older, newer].concat();
        for index in (0..self.versions.len()).filter(|index| !indexes.contains(index)) {
            let _ = fs::remove_file(self.get_download_path(index));
        }
        // The cached files are hashed during the comparison, which is repeated without the damaged ones. Any
        // download may also evict one.
        loop {
            let local = Vec::from_iter(indexes.iter().map(|&index| self.find_local_file(index)));
            let get_content = |(path, &index): (&Option<PathBuf>, &usize)| {
                Some((path.clone()?, self.versions[index].content))
            };
            let unchecked = Vec::from_iter(local.iter().zip(&indexes).filter_map(get_content));
            let mut paths = self.download_missing_versions(&indexes, local).await?;
            let newer = paths.split_off(older.len()).into_iter().flatten().collect();
            let (older, readable) =
                paths.into_iter().zip(older).filter_map(|(p, &index)| Some((p?, index))).unzip();
            let files = ComparedFiles { older, newer, ..self.compared.clone() };
            let directory = self.directory.to_owned();
            let compare_and_hash = move || match rayon::join(
                || compare(&files, &directory),
                || list_damaged_paths(&unchecked),
            ) {
                (Err(error), _) => (Err(error), list_damaged_paths(&unchecked)),
                results => results,
            };
            let (result, damaged) = run_blocking(compare_and_hash).await;
            if damaged.is_empty() {
                let describe_error = |error| Error::from_io(&self.compared.edited, error);
                return Ok((result.map_err(describe_error)?, readable));
            }
            self.damaged_paths.extend(damaged);
        }
    }

    fn get_download_path(&self, index: usize) -> PathBuf {
        self.directory.join(index.to_string())
    }

    /// Returns an unchecked file of the version `index`.
    fn find_local_file(&self, index: usize) -> Option<PathBuf> {
        let version = &self.versions[index];
        let path = Some(self.get_download_path(index))
            .filter(|path| path.exists())
            .or_else(|| self.depot.cluster.find_cached_base(version).map(|base| base.file))
            .or_else(|| self.workspace.cache.find_written_file(version.content));
        path.filter(|path| !self.damaged_paths.contains(path))
    }

    /// Returns a file with the content of each version of `indexes`: the one in `paths`, or else a download.
    /// A version that the cluster will never serve has none, and gives no evidence.
    async fn download_missing_versions(
        &self,
        indexes: &[usize],
        mut paths: Vec<Option<PathBuf>>,
    ) -> Result<Vec<Option<PathBuf>>> {
        let versions = Vec::from_iter(indexes.iter().map(|&index| &self.versions[index]));
        let mut missing = Vec::from_iter((0..paths.len()).filter(|&slot| paths[slot].is_none()));
        while !missing.is_empty() {
            // Without any file, the latest version is downloaded first, as the base of the others.
            let has_base = paths.iter().any(Option::is_some);
            let slots = missing.split_off(if has_base { 0 } else { missing.len() - 1 });
            let create_download = |&slot: &usize| {
                let version = versions[slot].clone();
                // An equal base is copied without a lookup of the version.
                let mut others =
                    versions.iter().zip(&paths).filter(|(v, _)| v.content != version.content);
                let base = others.find_map(|(&version, path)| {
                    Some(LocalBase { file: path.clone()?, version: version.clone() })
                });
                Download { output: self.get_download_path(indexes[slot]), version, base }
            };
            let downloads = slots.iter().map(create_download).collect();
            let results = self.depot.cluster.download_files(downloads, Arc::new(|_| Ok(()))).await;
            for (slot, result) in slots.into_iter().zip(results) {
                let code = result.as_ref().err().and_then(Error::get_code);
                if !code.is_some_and(|code| UNREADABLE_CODES.contains(&code)) {
                    paths[slot] = Some(result.map(|()| self.get_download_path(indexes[slot]))?);
                }
            }
        }
        Ok(paths)
    }
}
