//! `edit`, `mv`, `cp` and `rm`: changes to working files that the next save records.

use std::collections::BTreeMap;
use std::io;

use deltastore_client::{Error, Result, VersionReference};
use deltastore_model::fold_path;

use crate::report::{ChangeKind, FileChange};
use crate::resolve::check_replaceable;
use crate::state::{FileState, Update};
use crate::tree::{Kind, check_portable_path, is_marker, join_path, split_path};
use crate::{Selection, Workspace};

/// A working file with its key and its state.
pub(super) struct Located {
    pub key: String,
    pub file: FileState,
    location: String,
}

#[derive(Clone, Copy, PartialEq)]
enum Transfer {
    Move,
    Copy,
}

fn describe_change(file: &FileState, kind: ChangeKind) -> FileChange {
    let copied_from = file.source.as_ref().map(|source| source.path.to_string());
    FileChange { path: file.path.clone(), kind, id: None, copied_from }
}

impl Workspace {
    /// Returns the working files at or below `paths` that are tracked or not ignored.
    pub(super) fn list_working_files(&self, paths: &[impl AsRef<str>]) -> Result<Vec<Located>> {
        let selection = Selection::new(paths);
        let scan = self.scan_files(&selection)?;
        if let Some(failure) = scan.failures.first() {
            return Err(Error::Workspace(format!("path={:?}: {}", failure.path, failure.message)));
        }
        let mut files: BTreeMap<_, _> =
            self.state.list_files(&selection, |summary| summary.is_tracked)?.into_iter().collect();
        files.extend(scan.candidates.into_iter().map(|candidate| (candidate.key, candidate.file)));
        let (mut locator, mut located) = (self.tree.create_locator(), Vec::new());
        for (key, file) in files {
            located.extend(locator.find_file(&key)?.map(|location| Located {
                key,
                file,
                location,
            }));
        }
        match selection.list_unmatched(located.iter().map(|located| &located.key)).first() {
            Some(path) => Err(Error::Workspace(format!("path={path:?} matches no working file"))),
            None => Ok(located),
        }
    }

    /// Marks the files at or below `paths` as open in an editor, or removes that mark, and returns
    /// them. `sync` changes neither the content nor the parent of an open file.
    pub fn mark_files(&mut self, paths: &[String], is_open: bool) -> Result<Vec<String>> {
        let mut files: Vec<_> = if is_open {
            self.list_working_files(paths)?.into_iter().map(|l| (l.key, l.file)).collect()
        } else {
            self.state.list_files(&Selection::new(paths), |summary| summary.is_marked)?
        };
        files.retain(|(key, file)| (is_open || file.is_open) && !is_marker(key));
        let mut update = Update::default();
        for (key, file) in &mut files {
            file.is_open = is_open;
            update.put_file(key, file);
        }
        self.state.commit_update(update)?;
        self.update_permissions(files.iter().map(|(key, _)| key.as_str()))?;
        Ok(files.into_iter().map(|(_, file)| file.path).collect())
    }

    /// Deletes the working files at or below `paths`. Unless `is_forced`, it deletes none if one
    /// holds unsaved content.
    pub fn remove_paths(&mut self, paths: &[String], is_forced: bool) -> Result<Vec<FileChange>> {
        let mut files = Vec::new();
        for Located { key, file, location } in self.list_working_files(paths)? {
            let local = self.inspect_file(location, &file)?;
            if !is_forced && !local.is_directory() {
                check_replaceable(&file, &Some(local.clone()))?;
            }
            files.push((key, file, local));
        }
        let (mut update, mut changes) = (Update::default(), Vec::new());
        let result = files.iter().try_for_each(|(key, file, local)| {
            self.tree.remove_file(local, None)?;
            let file = FileState { source: None, is_open: false, is_removed: true, ..file.clone() };
            update.put_file(key, &file);
            changes.push(describe_change(&file, ChangeKind::Deleted));
            Ok(())
        });
        let removed_keys = files[..changes.len()].iter().map(|(key, ..)| key.as_str()).collect();
        self.prune_directories(&removed_keys, &mut update)?;
        self.state.commit_update(update).and(result).map(|()| changes)
    }

    /// Renames a working file or a directory. The next save stores no content for it.
    pub fn move_path(&mut self, source: &str, destination: &str) -> Result<Vec<FileChange>> {
        match fold_path(source) == fold_path(destination) {
            true => self.respell_path(destination),
            false => self.transfer_files(source, destination, Transfer::Move),
        }
    }

    /// Gives a working file or a directory the spelling of the last segment of `path`.
    fn respell_path(&mut self, path: &str) -> Result<Vec<FileChange>> {
        self.list_working_files(&[path])?;
        let (key, mut locator) = (fold_path(path), self.tree.create_locator());
        for kind in [Kind::File, Kind::Directory] {
            self.tree.respell_entries(&locator.find_locations(&key, kind)?, split_path(path).1)?;
        }
        self.tree.sync_directories([key.as_str()].into_iter())?;
        let files = self.record_local_spellings(&Selection::new(&[path]))?;
        Ok(files.iter().map(|file| describe_change(file, ChangeKind::Modified)).collect())
    }

    /// Returns the `source` of `target` once the working file of `file` is at `path`. A file that
    /// returns to its saved path has none.
    pub(super) fn find_copy_source(
        &self,
        file: &FileState,
        target: &FileState,
        path: &str,
    ) -> Result<Option<VersionReference>> {
        let origin = file.source.clone().or(self.create_reference(&file.path, file.base)?);
        Ok(origin.filter(|origin| {
            Some(origin.id) != target.get_base_id() || self.get_relative_path(&origin.path) != path
        }))
    }

    /// Copies a working file or a directory. The next save stores no content for it.
    pub fn copy_path(&mut self, source: &str, destination: &str) -> Result<Vec<FileChange>> {
        self.transfer_files(source, destination, Transfer::Copy)
    }

    /// Returns the files of `source`, each with the state of its destination.
    fn plan_transfer(
        &self,
        source: &str,
        destination: &str,
        transfer: Transfer,
    ) -> Result<Vec<(Located, FileState)>> {
        let refuse = |cause: String| Err(Error::Workspace(cause));
        let (source_key, mut locator) = (fold_path(source), self.tree.create_locator());
        let destination = match locator.is_directory(&fold_path(destination))? {
            true => join_path(destination, split_path(source).1),
            false => destination.into(),
        };
        if source.is_empty() || fold_path(&destination).starts_with(&format!("{source_key}/")) {
            return refuse(format!("destination={destination:?} is inside source={source:?}"));
        }
        let mut planned = Vec::new();
        for located in self.list_working_files(&[source])? {
            let Located { file, location, .. } = &located;
            let suffix = location.split('/').skip(source.split('/').count());
            let path = suffix.fold(destination.clone(), |path, name| join_path(&path, name));
            let new_key = self.get_key(&self.get_server_path(&path)?);
            check_portable_path(&path)?;
            if !is_marker(&path) && locator.find_file(&new_key)?.is_some() {
                return refuse(format!("destination={path:?} exists; remove it first"));
            }
            let mut target = self.state.find_file(&new_key, &path)?;
            target.source_mode = Some(file.get_recorded_mode());
            target.is_open = transfer == Transfer::Move && file.is_open;
            target.path = path;
            planned.push((located, target));
        }
        Ok(planned)
    }

    fn transfer_files(
        &mut self,
        source: &str,
        destination: &str,
        transfer: Transfer,
    ) -> Result<Vec<FileChange>> {
        let planned = self.plan_transfer(source, destination, transfer)?;
        let (mut update, mut changes) = (Update::default(), Vec::new());
        let mut locator = self.tree.create_locator();
        let result = planned.iter().try_for_each(|(Located { key, file, location }, target)| {
            let new_location = locator.reserve_file(&target.path)?;
            self.transfer_file(file, [location, &new_location], transfer)?;
            if transfer == Transfer::Move {
                update.put_file(
                    key,
                    &FileState { source: None, is_open: false, is_removed: true, ..file.clone() },
                );
            }
            let source = self.find_copy_source(file, target, &new_location)?;
            let target = FileState { source, path: new_location, ..target.clone() };
            update.put_file(&fold_path(&target.path), &target);
            changes.push(describe_change(&target, ChangeKind::Added));
            Ok(())
        });
        if transfer == Transfer::Move {
            let moved = planned[..changes.len()].iter().map(|(located, _)| located.key.as_str());
            self.prune_directories(&moved.collect(), &mut update)?;
        }
        let keys: Vec<_> = planned
            .iter()
            .flat_map(|(source, target)| [source.key.clone(), fold_path(&target.path)])
            .collect();
        self.tree.sync_directories(keys.iter().map(String::as_str))?;
        self.state.commit_update(update).and(result).map(|()| changes)
    }

    fn transfer_file(
        &self,
        file: &FileState,
        [source, destination]: [&str; 2],
        transfer: Transfer,
    ) -> Result<()> {
        if is_marker(source) && !self.tree.get_path(source).exists() {
            return Ok(());
        }
        if transfer == Transfer::Move {
            match self.tree.move_entry(source, destination) {
                Err(Error::Io { source, .. }) if source.kind() == io::ErrorKind::CrossesDevices => {
                }
                result => return result,
            }
        }
        let local = self.inspect_file(source.into(), file)?;
        self.tree.copy_file(&local, destination)?;
        if transfer == Transfer::Move {
            self.tree.sync_directories([fold_path(destination).as_str()].into_iter())?;
            self.tree.remove_file(&local, None)?;
        }
        Ok(())
    }
}
