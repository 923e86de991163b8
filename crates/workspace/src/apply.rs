//! Writing versions into working files, so that a kill or a power loss at any point loses nothing.
//!
//! The intended states are made durable first. Each file is then downloaded into `.deltastore/`,
//! synced and renamed into place, and the new states are recorded once the renames are durable.
//! After an interruption, the next command gives each working file its intended state if it has
//! the intended value, and leaves it its old state otherwise. Last, empty directories are removed
//! and names get their case; both steps depend on the state alone, so that they can be repeated.

mod prune;
mod spelling;

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use deltastore_client::{Download, Error, FileStat, LocalBase, Result, VersionReference};
use deltastore_model::StorageKey;
use deltastore_model::api::BATCH_CONTENT_BYTES_MAX;
use rayon::prelude::*;

pub(super) use self::prune::ObsoleteDirectories;
pub(super) use self::spelling::Aliases;
use crate::inspect::{LocalFile, get_local_value};
use crate::install::{Installation, Installer, ReplacementLog};
use crate::report::{ChangeKind, Failure, FileChange};
use crate::state::{FileState, FileValue, Setting, Update};
use crate::tree::{Locator, is_marker, join_path, split_path};
use crate::{Remote, STATE_DIRECTORY, Workspace};

/// The replacement, creation or removal of one working file.
pub(super) struct Write {
    pub key: String,
    /// The state before the write.
    pub file: FileState,
    /// The working file that may be overwritten, provided that it has not changed since.
    pub local: Option<LocalFile>,
    /// The state after the write.
    pub target: FileState,
    /// The new value of the working file: that of `target.source`, or else of `target.base`.
    pub value: Option<FileValue>,
}

impl Write {
    /// Returns a write that gives the working file the value of `target.base`.
    pub fn new(key: String, file: FileState, local: Option<LocalFile>, target: FileState) -> Self {
        Self { key, file, local, value: target.get_base_value(), target }
    }

    /// Returns whether the new value is a directory, which needs no download.
    fn creates_directory(&self) -> bool {
        is_marker(&self.key) && self.value == Some(FileValue::create_empty())
    }

    /// Adds the state after `result` to `update`, and the outcome to `applied`.
    fn record_result(&self, result: &WriteResult, update: &mut Update, applied: &mut Applied) {
        let Self { key, file, local, target, value } = self;
        match result {
            Ok(stat) => {
                let stat = stat.filter(|_| *value == target.get_base_value());
                update.put_file(key, &FileState { stat, ..target.clone() });
                let kind = ChangeKind::classify(local.is_some(), value.is_some());
                let id = target.source.as_ref().map(|source| source.id).or(target.get_base_id());
                applied.files.push(FileChange {
                    path: target.path.clone(),
                    kind,
                    id,
                    copied_from: None,
                });
            }
            Err(error) => {
                // The failure may have shown that the metadata hides an edit.
                update.put_file(key, &FileState { stat: None, ..file.clone() });
                applied.failures.push(Failure::new(&target.path, error));
            }
        }
    }
}

type PendingWrite = (String, FileState, Option<FileValue>);
/// The metadata of the written file, if any later write changes it.
type WriteResult = Result<Option<FileStat>>;

/// The directory of incomplete downloads.
struct DownloadDirectory {
    path: PathBuf,
    /// A file system creates one file at a time in a directory, so many small downloads are spread
    /// over this many subdirectories.
    shard_count: usize,
}

impl DownloadDirectory {
    const SHARD_COUNT_MAX: usize = 32;
    const FILE_COUNT_PER_SHARD: usize = 64;

    fn create(root: &Path, file_count: usize) -> Result<Self> {
        let path = root.join(STATE_DIRECTORY).join("downloads");
        let shard_count = (file_count / Self::FILE_COUNT_PER_SHARD).clamp(1, Self::SHARD_COUNT_MAX);
        (0..shard_count)
            .try_for_each(|shard| fs::create_dir_all(path.join(shard.to_string())))
            .map_err(|error| Error::from_io(&path, error))?;
        Ok(Self { path, shard_count })
    }

    /// A large version has the same path in every command, so that its download resumes.
    fn get_output_path(&self, version: &VersionReference) -> PathBuf {
        let is_small = version.content.size <= BATCH_CONTENT_BYTES_MAX;
        let shard = if is_small { usize::from(version.id.0[0]) % self.shard_count } else { 0 };
        self.path.join(shard.to_string()).join(version.id.to_string())
    }
}

/// The result of `apply_writes`.
#[derive(Default)]
pub(super) struct Applied {
    pub files: Vec<FileChange>,
    pub failures: Vec<Failure>,
}

impl Workspace {
    /// Commits `update`, performs `writes`, and commits their states with `final_update`. A file
    /// that fails keeps the state `Write::file`.
    pub(super) async fn apply_writes(
        &mut self,
        remote: Remote<'_>,
        mut writes: Vec<Write>,
        mut update: Update,
        mut final_update: Update,
    ) -> Result<Applied> {
        let written = writes.iter().filter(|write| write.value.is_some());
        self.record_aliases(&mut update, &written.map(|w| &*w.target.path).collect::<Vec<_>>())?;
        let mut applied = Applied::default();
        if writes.is_empty() {
            update.append_update(final_update);
            self.state.commit_update(update)?;
            self.update_permissions([])?;
            return self.finish_writes(&HashSet::new(), &mut applied).map(|()| applied);
        }
        for write in &mut writes {
            write.target.source_mode = write.value.map(|value| value.mode);
        }
        let pending: Vec<_> = writes.iter().map(|w| (&w.key, &w.target, w.value)).collect();
        update.put_setting(Setting::PendingWrites, &pending);
        ReplacementLog::remove(&self.tree);
        self.state.commit_update(update)?;
        let results = self.perform_writes(remote, &writes).await?;
        let mut absent_keys = HashSet::new();
        for (write, result) in writes.iter().zip(&results) {
            write.record_result(result, &mut final_update, &mut applied);
            absent_keys.extend((write.value.is_none() || result.is_err()).then_some(&*write.key));
        }
        self.state.commit_update(final_update)?;
        self.update_permissions(writes.iter().map(|write| write.key.as_str()))?;
        self.finish_writes(&absent_keys, &mut applied).map(|()| applied)
    }

    /// Changes the working files, and makes that durable.
    async fn perform_writes(
        &self,
        remote: Remote<'_>,
        writes: &[Write],
    ) -> Result<Vec<WriteResult>> {
        let directory = DownloadDirectory::create(self.get_root(), writes.len())?;
        let mut results = vec![Ok(None); writes.len()];
        let moved_bases = self.remove_files(writes, &directory, &mut results);
        self.download_files(remote, writes, &directory, &moved_bases, &mut results).await;
        self.tree.sync_directories(writes.iter().map(|write| write.key.as_str()))?;
        if results.iter().all(Result::is_ok) {
            // Only saved content is here, and the next command that writes files tries again.
            let _ = fs::remove_dir_all(&directory.path);
        }
        Ok(results)
    }

    /// Brings the directories and the spellings to the committed state, and ends the pending writes.
    fn finish_writes(&mut self, absent_keys: &HashSet<&str>, applied: &mut Applied) -> Result<()> {
        let mut update = Update::default();
        self.prune_directories(absent_keys, &mut update)?;
        self.rename_aliases(&mut update, applied)?;
        if self.state.has_setting(Setting::PendingWrites) {
            update.remove_setting(Setting::PendingWrites);
            ReplacementLog::remove(&self.tree);
        }
        self.state.commit_update(update)
    }

    /// Performs the removals. A large file whose lineage continues at a new path is moved to
    /// `directory` instead, to be the base of that download.
    fn remove_files(
        &self,
        writes: &[Write],
        directory: &DownloadDirectory,
        results: &mut [WriteResult],
    ) -> HashMap<StorageKey, LocalBase> {
        let is_large = |value: FileValue| value.content.size > BATCH_CONTENT_BYTES_MAX;
        let added_keys: HashSet<_> = writes
            .iter()
            .filter(|write| write.local.is_none() && write.value.is_some_and(is_large))
            .filter_map(|write| Some(write.target.base?.storage_key))
            .collect();
        let remove_file = |(write, result): (&Write, &mut WriteResult)| {
            let base = self.find_local_base(write).map(|base| base.version);
            let base =
                base.filter(|version| added_keys.contains(&version.storage_key)).map(|version| {
                    LocalBase { file: directory.path.join(format!("{}.base", version.id)), version }
                });
            let destination = base.as_ref().map(|base| base.file.as_path());
            *result = self.tree.remove_file(write.local.as_ref()?, destination).map(|()| None);
            base.filter(|_| result.is_ok()).map(|base| (base.version.storage_key, base))
        };
        let is_removal = |write: &Write| write.value.is_none() || write.creates_directory();
        let removals: Vec<_> = writes.iter().zip(results).filter(|(w, _)| is_removal(w)).collect();
        removals.into_par_iter().filter_map(remove_file).collect()
    }

    /// Returns the working file of `write` if it holds its parent version.
    pub(super) fn find_local_base(&self, write: &Write) -> Option<LocalBase> {
        let local = write.local.as_ref()?;
        let version = self.create_reference(&write.file.path, write.file.base).ok()??;
        let file = self.tree.get_path(&local.location);
        (version.content == local.value.content && !file.is_symlink())
            .then_some(LocalBase { file, version })
    }

    fn prepare_download(
        &self,
        write: &Write,
        directory: &DownloadDirectory,
        locator: &mut Locator,
    ) -> Result<Option<(VersionReference, Installation)>> {
        let Write { target, local, .. } = write;
        let base = self.create_reference(&target.path, target.base)?;
        let (Some(value), Some(version)) = (write.value, target.source.clone().or(base)) else {
            return Ok(None);
        };
        let location = match local {
            Some(local) => local.location.clone(),
            None => locator.reserve_file(&target.path)?,
        };
        if write.creates_directory() || get_local_value(local) == Some(value) {
            return Ok(None);
        }
        let installation = Installation {
            temporary_path: directory.get_output_path(&version),
            size: version.content.size,
            expected: local.clone(),
            location,
            mode: value.mode,
            retained_path: None,
        };
        Ok(Some((version, installation)))
    }

    async fn download_files(
        &self,
        remote: Remote<'_>,
        writes: &[Write],
        directory: &DownloadDirectory,
        moved_bases: &HashMap<StorageKey, LocalBase>,
        results: &mut [WriteResult],
    ) {
        let mut locator = self.tree.create_locator();
        let (mut indexes, mut downloads, mut installations) = (Vec::new(), Vec::new(), Vec::new());
        let mut retained_paths = self.plan_retention(writes);
        let retains_files = !retained_paths.is_empty();
        for (index, write) in writes.iter().enumerate() {
            match self.prepare_download(write, directory, &mut locator) {
                Ok(Some((version, installation))) => {
                    let moved_base = || moved_bases.get(&version.storage_key).cloned();
                    let base = self.find_local_base(write).or_else(moved_base);
                    let output = installation.temporary_path.clone();
                    downloads.push(Download { version, output, base });
                    let retained_path = retained_paths.remove(&index);
                    installations.push(Installation { retained_path, ..installation });
                    indexes.push(index);
                }
                Ok(None) => {}
                Err(error) => results[index] = Err(error),
            }
        }
        let total_bytes = downloads.iter().map(|download| download.version.content.size).sum();
        let progress = (remote.start_progress)(total_bytes);
        let installer = Arc::new(Installer::new(self.tree.clone(), installations));
        let shared = installer.clone();
        let finish = Arc::new(move |index: usize| {
            shared.queue_file(index);
            Ok(())
        });
        let outcomes =
            self.attach_caches(remote.client).download_files(downloads, finish, &progress).await;
        installer.install_batch();
        if retains_files {
            self.evict_retained_files();
        }
        for (download_index, (index, outcome)) in indexes.into_iter().zip(outcomes).enumerate() {
            results[index] = outcome.and_then(|()| installer.get_result(download_index));
        }
    }

    /// Records the writes that an interrupted command completed.
    pub(super) fn recover_writes(&mut self) -> Result<()> {
        self.tree.complete_rename()?;
        let pending: Option<Vec<PendingWrite>> = self.state.get_setting(Setting::PendingWrites)?;
        let mut update = Update::default();
        self.record_aliases(&mut update, &[])?;
        let Some(pending) = pending else { return self.state.commit_update(update) };
        let find_file = |(key, target, _): &PendingWrite| self.state.find_file(key, &target.path);
        let files = pending.iter().map(find_file).collect::<Result<Vec<_>>>()?;
        let keys = pending.iter().map(|write| write.0.as_str());
        self.remove_staged_files(keys.clone());
        let locals = self.inspect_files(keys.clone().zip(&files));
        self.tree.sync_directories(keys)?;
        let mut absent_keys = HashSet::new();
        let replacements = ReplacementLog::read(&self.tree);
        for ((key, target, value), local) in pending.iter().zip(locals) {
            let Ok(local) = local else { continue };
            // Removing a marker changes only the state.
            let local = local.filter(|local| value.is_some() || !local.is_directory());
            absent_keys.extend(local.is_none().then_some(key.as_str()));
            if get_local_value(&local) == *value {
                let local = local.filter(|_| *value == target.get_base_value());
                let stat = local.and_then(|local| local.get_reliable_stat());
                update.put_file(key, &FileState { stat, ..target.clone() });
            } else if local.is_some_and(|local| replacements.contains(&local)) {
                update.put_file(key, &FileState { stat: None, ..target.clone() });
            }
        }
        self.state.commit_update(update)?;
        self.update_permissions(pending.iter().map(|write| write.0.as_str()))?;
        // An alias that cannot be renamed stays, and the next sync reports it.
        self.finish_writes(&absent_keys, &mut Applied::default())
    }

    fn remove_staged_files<'a>(&self, keys: impl Iterator<Item = &'a str>) {
        let mut locator = self.tree.create_locator();
        for (directory_key, name) in keys.map(split_path) {
            for directory in locator.find_directories(directory_key).unwrap_or_default() {
                self.tree.remove_staged_siblings(&join_path(&directory, name));
            }
        }
    }
}
