//! `revert` and `restore`: giving working files the value of a saved version again.

use deltastore_client::{Client, Error, Result, VersionReference};
use deltastore_model::fold_path;

use crate::apply::Write;
use crate::inspect::get_local_value;
use crate::report::{Failure, SyncReport};
use crate::resolve::check_replaceable;
use crate::state::{Base, FileState, FileValue, Update};
use crate::target::{Scope, SyncTarget, Target};
use crate::{Remote, Selection, Workspace, map_concurrently};

impl Workspace {
    /// Refuses to replace a working file that may be the last copy of its version.
    pub(super) async fn check_stored(
        &self,
        client: &Client,
        key: &str,
        file: &FileState,
    ) -> Result<()> {
        match file.base.filter(|base| base.value.is_some()) {
            Some(base) if !self.is_stored(client, key, base.id).await? => {
                Err(Error::Workspace(format!(
                    "no site has version={} of path={:?}; run `deltastore sync` and save it again, or \
                 add --force to lose it",
                    base.id, file.path
                )))
            }
            _ => Ok(()),
        }
    }

    /// Returns `file` without its marks, and with the spelling of its parent.
    pub(super) fn create_reverted_state(&self, file: &FileState) -> FileState {
        let mut target =
            FileState { source: None, is_open: false, is_removed: false, ..file.clone() };
        if let Some(source) = file.source.as_ref().filter(|s| Some(s.id) == file.get_base_id()) {
            target.path = self.get_relative_path(&source.path).into();
        }
        target
    }

    pub(super) async fn write_files(
        &mut self,
        remote: Remote<'_>,
        writes: Vec<Write>,
        update: Update,
    ) -> Result<SyncReport> {
        let applied = self.apply_writes(remote, writes, update, Update::default()).await?;
        Ok(SyncReport { files: applied.files, failures: applied.failures, ..SyncReport::default() })
    }

    /// Gives the selected files the value of their parents again, and ends their marks and locks. A file
    /// that was never saved is kept, unless it is an unchanged result of `mv` or `cp`.
    pub async fn revert_files(
        &mut self,
        remote: Remote<'_>,
        selection: &Selection,
    ) -> Result<SyncReport> {
        self.record_local_spellings(selection)?;
        let files = self.state.list_files(selection, |s| s.is_tracked || s.is_marked)?;
        if let Some(path) = selection.list_unmatched(files.iter().map(|(key, _)| key)).first() {
            return Err(Error::Workspace(format!(
                "path={path:?} has no saved version to revert to; to delete a new file, run \
                 `deltastore rm --force`"
            )));
        }
        let open_keys = Vec::from_iter(
            files.iter().filter(|(_, file)| file.is_open).map(|(key, _)| key.clone()),
        );
        let locals = self.inspect_files(files.iter().map(|(key, file)| (key.as_str(), file)));
        let (mut update, mut writes, mut failures) = (Update::default(), Vec::new(), Vec::new());
        for ((key, file), local) in files.into_iter().zip(locals) {
            let local = match local {
                Ok(local) => local,
                Err(error) => {
                    failures.push(Failure::new(&file.path, &error));
                    continue;
                }
            };
            let target = self.create_reverted_state(&file);
            let content = local.as_ref().map(|local| local.value.content);
            let is_only_copy = file.get_base_value().is_none()
                && content != file.source.as_ref().map(|source| source.content);
            if file.has_unsaved_work(get_local_value(&local)) && !is_only_copy {
                writes.push(Write::new(key, file, local, target));
            } else if target != file {
                update.put_file(&key, &target);
            }
        }
        let mut report = self.write_files(remote, writes, update).await?;
        report.failures.extend(failures);
        let failed: Selection = report.failures.iter().map(|f| fold_path(&f.path)).collect();
        let mut keys = Vec::from_iter(self.get_locks()?.held.into_keys().chain(open_keys));
        keys.retain(|key| selection.contains(key) && !failed.contains(key));
        self.commit_locks(|locks| keys.iter().for_each(|key| locks.start_release(key)))?;
        self.update_permissions(keys.iter().map(String::as_str))?;
        self.settle_locks(remote.client, &mut report.locks).await;
        Ok(report)
    }

    /// Gives the working file the content of the version whose id starts with `id_prefix`. The file
    /// keeps its parent, so the next save makes that content its newest version.
    pub async fn restore_file(
        &mut self,
        remote: Remote<'_>,
        path: &str,
        id_prefix: &str,
        is_forced: bool,
    ) -> Result<SyncReport> {
        let key = fold_path(path);
        let version =
            remote.client.resolve_version(&self.get_server_path(path)?, id_prefix).await?;
        if version.deleted {
            let id = version.id;
            return Err(Error::Workspace(format!("version={id} is a deletion; choose its parent")));
        }
        let file = self.state.find_file(&key, path)?;
        let source = VersionReference::from_version(&version);
        self.restore_values(
            remote,
            vec![(key, file, source, Base::from_version(&version).value)],
            is_forced,
        )
        .await
    }

    /// Makes the selected files equal to those of `target`, removing those that it lacks. They keep
    /// their parents, so the next save makes that tree the newest.
    pub async fn restore_tree(
        &mut self,
        remote: Remote<'_>,
        selection: &Selection,
        target: &SyncTarget,
        is_forced: bool,
    ) -> Result<SyncReport> {
        let (included, readable) =
            (&self.get_included()?, &self.fetch_rights(remote.client).await?.readable);
        let scope = Scope { selection, included, readable, needs_all_files: true };
        let Target { mut heads, tag_scope, .. } =
            self.fetch_target(remote.client, &scope, target).await?;
        let restored = selection.intersect(&scope.get_visible());
        let restored = tag_scope.map_or(restored.clone(), |covered| covered.intersect(&restored));
        heads.retain(|key, _| restored.contains(key));
        for (key, _) in self.state.list_files(&restored, |summary| summary.is_tracked)? {
            heads.entry(key).or_default();
        }
        if let Some(path) = selection.list_unmatched(heads.keys()).first() {
            return Err(Error::Workspace(format!(
                "path={path:?} matches no file, now or in that tree"
            )));
        }
        let mut files = Vec::new();
        for (key, heads) in heads {
            let head = heads.iter().rfind(|head| head.base.value.is_some());
            let (path, base) = head.map_or((&key, None), |head| (&head.path, Some(head.base)));
            let (file, source) =
                (self.state.find_file(&key, path)?, self.create_reference(path, base)?);
            files.push((key, file, source, base.and_then(|base| base.value)));
        }
        self.restore_values(remote, files, is_forced).await
    }

    /// Gives each of `files` the value of its source. If one is refused, none is written.
    async fn restore_values(
        &mut self,
        remote: Remote<'_>,
        files: Vec<(String, FileState, Option<VersionReference>, Option<FileValue>)>,
        is_forced: bool,
    ) -> Result<SyncReport> {
        let locals = self.inspect_files(files.iter().map(|(key, file, ..)| (key.as_str(), file)));
        let mut writes = Vec::new();
        for ((key, file, source, value), local) in files.into_iter().zip(locals) {
            let local = local?;
            if get_local_value(&local) != value {
                let source = source.filter(|_| value != file.get_base_value());
                let (source_mode, is_removed) = (value.map(|value| value.mode), value.is_none());
                let target = FileState { source, source_mode, is_removed, ..file.clone() };
                writes.push(Write { key, file, local, target, value });
            }
        }
        let check_write = async |write: &Write| {
            check_replaceable(&write.file, &write.local)?;
            self.check_stored(remote.client, &write.key, &write.file).await
        };
        map_concurrently(writes.iter().filter(|_| !is_forced), check_write).await?;
        self.write_files(remote, writes, Update::default()).await
    }
}
