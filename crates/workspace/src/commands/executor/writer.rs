//! Changing the working files, in an order that leaves every renamed file one name.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;

use deltastore_client::{Download, Error, FileStat, LocalBase, Result, VersionReference};
use deltastore_model::VersionId;
use deltastore_model::api::BATCH_CONTENT_BYTES_MAX;

use crate::batches::map_batch;
use crate::commands::executor::cached_ancestors::find_cached_ancestors;
use crate::commands::executor::local_bases::{DownloadBase, find_download_bases};
use crate::names::STATE_DIRECTORY;
use crate::paths::{list_ancestors, split_path};
use crate::plan::{Plan, Write, WriteSource};
use crate::remote::depot::Depot;
use crate::state::PendingSync;
use crate::state::file::{FileMode, FileValue};
use crate::working_copy::installer::Installer;
use crate::working_copy::locator::Locator;
use crate::working_copy::{
    Installation, WorkingCopy, get_local_value, map_in_parallel, sync_ancestors,
};
use crate::workspace::Workspace;

/// A file system creates one file at a time in a directory, so many small downloads are spread over
/// up to this many subdirectories.
const SHARD_COUNT_MAX: usize = 32;
const FILE_COUNT_PER_SHARD: usize = 64;

/// The metadata of the written file, if any later write changes it.
pub type WriteResult = Result<Option<FileStat>>;

pub fn get_download_directory(workspace: &Workspace) -> PathBuf {
    workspace.get_root().join(STATE_DIRECTORY).join("downloads")
}

/// Returns the working file of `write` if it holds its parent version.
fn find_local_base(workspace: &Workspace, write: &Write) -> Option<LocalBase> {
    let local = write.local.as_ref().filter(|local| local.value.mode != FileMode::SymbolicLink)?;
    let version = workspace.prefix.create_reference(&write.file.path, write.file.base).ok()??;
    let file = workspace.files.get_path(&local.location);
    (version.content == local.value.content).then_some(LocalBase { file, version })
}

struct Writer<'a> {
    workspace: &'a Workspace,
    writes: &'a [Write],
    locator: Locator<'a>,
    directory: PathBuf,
    shard_count: usize,
    /// By the index of a write that adds a file.
    download_bases: HashMap<usize, DownloadBase>,
    /// By the index of a write. Such a base takes precedence over the working file.
    cached_ancestors: HashMap<usize, LocalBase>,
    /// With the index of the write of each.
    installations: Vec<(usize, Installation)>,
    /// With the index of the installation of each.
    downloads: Vec<(usize, Download)>,
    used_ids: HashSet<VersionId>,
}

impl Writer<'_> {
    /// A large version has the same path in every command, so that its download resumes.
    fn choose_output_path(&mut self, index: usize, version: &VersionReference) -> PathBuf {
        let is_small = version.content.size <= BATCH_CONTENT_BYTES_MAX;
        let shard = if is_small { usize::from(version.id.0[0]) % self.shard_count } else { 0 };
        let name = if self.used_ids.insert(version.id) {
            version.id.to_string()
        } else {
            format!("copy-{index}")
        };
        self.directory.join(shard.to_string()).join(name)
    }

    /// Performs the write `index`, or queues its installation. `version` is its `Write::find_version`.
    fn start_write(
        &mut self,
        index: usize,
        value: FileValue,
        version: Result<Option<VersionReference>>,
    ) -> WriteResult {
        let (workspace, write) = (self.workspace, &self.writes[index]);
        let (files, old) = (&workspace.files, write.renamed_from.map(|old| &self.writes[old]));
        let location = match &write.local {
            Some(local) => local.location.clone(),
            None => self.locator.reserve_file(&write.target.path)?,
        };
        let moved = old.and_then(|old| old.local.as_ref());
        let temporary_path = match (&write.source, moved) {
            (WriteSource::Move, Some(moved)) => {
                // A build tool must see a version as new at its path, as if it were downloaded.
                if !write.target.has_unsaved_work(Some(value)) {
                    files.touch_file(&moved.location);
                }
                return files.move_file(moved, &location);
            }
            _ if write.creates_directory() || get_local_value(&write.local) == Some(value) => {
                return Ok(None);
            }
            (WriteSource::Copy(source), _) => {
                return files.copy_file(source, &location, write.local.as_ref()).map(|()| None);
            }
            (WriteSource::Text(text), _) => {
                let path = self.directory.join(format!("merge-{index}"));
                files.write_temporary_file(&path, &text.bytes).map(|()| path)?
            }
            _ => {
                let message = || {
                    Error::Workspace(format!(
                        "path={:?} has no version to write",
                        write.target.path
                    ))
                };
                let version = version?.ok_or_else(message)?;
                let output = self.choose_output_path(index, &version);
                let base = self.cached_ancestors.remove(&index);
                let base = base.or_else(|| find_local_base(workspace, write));
                let base = base.or_else(|| find_local_base(workspace, old?));
                self.downloads.push((
                    self.installations.len(),
                    Download { version, output: output.clone(), base },
                ));
                output
            }
        };
        let (size, expected, mode) = (value.content.size, write.local.clone(), value.mode);
        self.installations
            .push((index, Installation { temporary_path, size, location, expected, mode }));
        Ok(None)
    }

    /// Removes the queued downloads, and returns them by round, each with its base.
    fn plan_rounds(&mut self, depot: Option<&Depot<'_>>) -> BTreeMap<u32, Vec<(usize, Download)>> {
        let find_addition = |write_index: usize| {
            let index =
                self.installations.binary_search_by_key(&write_index, |item| item.0).ok()?;
            let file = self.workspace.files.get_path(&self.installations[index].1.location);
            let version = self.writes[write_index].find_version(&self.workspace.prefix).ok()??;
            Some(LocalBase { file, version })
        };
        let mut rounds = BTreeMap::<_, Vec<_>>::new();
        for (index, mut download) in std::mem::take(&mut self.downloads) {
            let base = self.download_bases.remove(&self.installations[index].0);
            let round = base.as_ref().map_or(0, DownloadBase::get_round);
            download.base = download.base.or_else(|| match base? {
                DownloadBase::Local(base) => Some(base),
                DownloadBase::Addition { write_index, .. } => find_addition(write_index),
            });
            // An edited or deleted working file no longer holds its parent version.
            download.base = download.base.or_else(|| {
                let file = &self.writes[self.installations[index].0].file;
                let parent =
                    self.workspace.prefix.create_reference(&file.path, file.base).ok()??;
                // An equal base is copied without a lookup of the version.
                let is_other = parent.content != download.version.content;
                depot.filter(|_| is_other)?.cluster.find_cached_base(&parent)
            });
            rounds.entry(round).or_default().push((index, download));
        }
        rounds
    }

    /// Downloads and installs the queued files.
    async fn install_files(
        mut self,
        depot: Option<&Depot<'_>>,
        sync: PendingSync,
        results: &mut [WriteResult],
    ) {
        let is_download =
            |index: &usize| self.downloads.binary_search_by_key(index, |item| item.0).is_ok();
        let texts = Vec::from_iter((0..self.installations.len()).filter(|i| !is_download(i)));
        let rounds = self.plan_rounds(depot);
        let (write_indexes, installations): (Vec<_>, Vec<_>) =
            self.installations.into_iter().unzip();
        let installer = Arc::new(Installer::new(self.workspace.files.clone(), installations, sync));
        texts.into_iter().for_each(|index| installer.queue_file(index));
        if rounds.is_empty() {
            installer.install_batch();
        }
        for round in rounds.into_values() {
            let (download_indexes, downloads): (Vec<_>, Vec<_>) = round.into_iter().unzip();
            let (shared, indexes) = (installer.clone(), download_indexes.clone());
            let finish = Arc::new(move |index: usize| {
                shared.queue_file(indexes[index]);
                Ok(())
            });
            let outcomes = match depot {
                Some(depot) => depot.cluster.download_files(downloads, finish).await,
                None => vec![
                    Err(Error::Workspace("it needs a connection to the cluster".into()));
                    downloads.len()
                ],
            };
            installer.install_batch();
            for (index, outcome) in download_indexes.into_iter().zip(outcomes) {
                results[write_indexes[index]] = outcome.map(|()| None);
            }
        }
        for (index, write_index) in write_indexes.into_iter().enumerate() {
            if results[write_index].is_ok() {
                results[write_index] = installer.get_result(index);
            }
        }
    }
}

fn remove_files(
    files: &dyn WorkingCopy,
    writes: &[Write],
    indexes: Vec<usize>,
    results: &mut [WriteResult],
) {
    let remove_file = |index: usize| {
        let remove_local = |local| match &writes[index].source {
            WriteSource::Retention(location) => files.retain_file(local, location),
            _ => files.remove_file(local),
        };
        (index, writes[index].local.iter().try_for_each(remove_local))
    };
    for (index, result) in map_in_parallel(indexes, remove_file) {
        results[index] = result.map(|()| None);
    }
}

/// Removes the old path of each rename whose new path was written.
fn finish_renames(
    files: &dyn WorkingCopy,
    writes: &[Write],
    results: &mut [WriteResult],
) -> Result<()> {
    let (mut removals, mut new_keys) = (Vec::new(), Vec::new());
    for (index, new) in writes.iter().enumerate() {
        let Some(old) = new.renamed_from else { continue };
        if results[index].is_err() {
            let message =
                format!("it is kept, because its new path {:?} was not written", new.target.path);
            results[old] = Err(Error::Workspace(message));
        } else if !matches!(new.source, WriteSource::Move) {
            removals.push(old);
            new_keys.push(&*new.key);
        }
    }
    sync_ancestors(files, new_keys.into_iter())?;
    remove_files(files, writes, removals, results);
    Ok(())
}

/// Changes the working files, and makes that durable. No file is installed before `sync` has ended.
pub async fn perform_writes(
    workspace: &Workspace,
    depot: Option<&Depot<'_>>,
    plan: &Plan,
    sync: PendingSync,
) -> Result<Vec<WriteResult>> {
    let writes = &plan.writes[..];
    if writes.is_empty() {
        return Ok(Vec::new());
    }
    let cached_ancestors = find_cached_ancestors(depot, plan).await?;
    let (files, directory) = (&*workspace.files, get_download_directory(workspace));
    let shard_count = (writes.len() / FILE_COUNT_PER_SHARD).clamp(1, SHARD_COUNT_MAX);
    (0..shard_count).try_for_each(|shard| {
        files.create_temporary_directory(&directory.join(shard.to_string()))
    })?;
    let mut results = vec![Ok(None); writes.len()];
    let renamed: HashSet<_> = writes.iter().filter_map(|write| write.renamed_from).collect();
    let is_removal = |index: &usize| {
        (writes[*index].value.is_none() || writes[*index].creates_directory())
            && !renamed.contains(index)
    };
    remove_files(files, writes, (0..writes.len()).filter(is_removal).collect(), &mut results);
    let locator = Locator::new(files);
    let mut writer = Writer {
        workspace,
        writes,
        locator,
        directory,
        shard_count,
        download_bases: find_download_bases(workspace, writes),
        cached_ancestors,
        installations: Vec::with_capacity(writes.len()),
        downloads: Vec::with_capacity(writes.len()),
        used_ids: HashSet::with_capacity(writes.len()),
    };
    let prefix = &workspace.prefix;
    let versions = map_batch(writes, |write| write.find_version(prefix));
    for ((index, write), version) in writes.iter().enumerate().zip(versions) {
        if let Some(value) = write.value.filter(|_| results[index].is_ok()) {
            results[index] = writer.start_write(index, value, version);
        }
    }
    writer.install_files(depot, sync, &mut results).await;
    finish_renames(files, writes, &mut results)?;
    let retained = writes.iter().filter_map(|write| match &write.source {
        WriteSource::Retention(location) if files.has_entry(location) => Some(location.as_str()),
        _ => None,
    });
    let directories = Vec::from_iter(list_ancestors(retained).into_iter().map(String::from));
    if !directories.is_empty() {
        files.sync_directories(directories)?;
    }
    if writes.iter().all(Write::replaces_content) {
        // The directories above those of tracked files are durable already.
        let locals = writes.iter().filter_map(|write| write.local.as_ref());
        let directories = BTreeSet::from_iter(locals.map(|l| split_path(&l.location).0.to_owned()));
        return files.sync_directories(Vec::from_iter(directories)).map(|()| results);
    }
    sync_ancestors(files, writes.iter().map(|write| write.key.as_str())).map(|()| results)
}
