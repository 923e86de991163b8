//! `undo` and `cherry-pick`: applying a saved change, backward or forward, to the working files.
//!
//! All files are planned before any is written, so a refusal leaves the workspace as it was.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use deltastore_client::{
    ChangeDocument, ChangeSelector, Client, Error, Result, Revision, Version, VersionReference,
    normalize_prefix, strip_directory,
};
use deltastore_model::api::FileDifference;
use deltastore_model::fold_path;
use serde::Serialize;

use crate::apply::Write;
use crate::inspect::{LocalFile, get_local_value};
use crate::report::{ChangeKind, Failure, FileChange};
use crate::selection::list_directories;
use crate::state::{Base, FileMode, FileState, FileValue, Update};
use crate::tree::{StagedFile, join_path, split_path};
use crate::{Remote, STATE_DIRECTORY, Workspace, map_concurrently};

/// What to do with a file that both sides changed and that does not merge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PickPolicy {
    /// Writes conflict markers into text. For any other file, applies nothing of the change.
    #[default]
    Report,
    /// Leaves the working file as it is.
    Keep,
    /// Replaces the working file with the change's version.
    Take,
}

#[derive(Clone, Debug, Serialize)]
pub struct PickReport {
    pub change: ChangeDocument,
    /// The working files that were written.
    pub files: Vec<FileChange>,
    /// Those of them that have conflict markers.
    pub conflicts: Vec<String>,
    /// Files that cannot be merged. If there are any, no file was written.
    pub unmergeable: Vec<String>,
    pub failures: Vec<Failure>,
}

/// One file's versions before and after the change is applied. `None` means that it is absent.
struct Edit {
    /// Relative to the workspace root.
    path: String,
    before: Option<Version>,
    after: Option<Version>,
}

impl Edit {
    /// Returns the file and its directories whose case this edit changes, each with its new name.
    /// It omits those that `current_path` no longer spells in the old way.
    fn list_respelled_paths(&self, current_path: &str) -> Vec<String> {
        let (Some(before), Some(after)) = (get_reference(&self.before), get_reference(&self.after))
        else {
            return Vec::new();
        };
        let paths = [current_path].into_iter().chain(list_directories(current_path).rev());
        let names = before.path.as_str().rsplit('/').zip(after.path.as_str().rsplit('/'));
        let respell = |((directory, name), (old_name, new_name))| {
            (name == old_name && name != new_name).then(|| join_path(directory, new_name))
        };
        paths.map(split_path).zip(names).filter_map(respell).collect()
    }
}

/// Merged text in a temporary file, which is to replace `local`.
struct Merge {
    path: String,
    local: LocalFile,
    temporary_path: PathBuf,
    mode: FileMode,
    has_conflicts: bool,
}

enum Step {
    Skip,
    Write(Box<Write>),
    Merge(Box<Merge>),
    Unmergeable(String),
}

fn get_value(version: &Option<Version>) -> Option<FileValue> {
    Base::from_version(version.as_ref()?).value
}

fn get_reference(version: &Option<Version>) -> Option<VersionReference> {
    VersionReference::from_version(version.as_ref()?)
}

/// Returns the edits of `change` under `prefix`, each from the first parent to the saved version.
async fn list_edits(
    client: &Client,
    prefix: &str,
    change: ChangeSelector,
) -> Result<(ChangeDocument, Vec<Edit>)> {
    let details = client.get_change(prefix, change).await?;
    let number = details.change.number;
    if details.is_partial {
        return Err(Error::Workspace(format!(
            "change={number} has files under prefix={prefix:?} that the token may not read"
        )));
    }
    let create_edit = async |FileDifference { mut from, mut to, path }: FileDifference<Version>| {
        let after = to.pop();
        let before = match after.as_ref().and_then(|version| version.parents.first()) {
            None => None,
            Some(&id) => match from.iter().position(|head| head.id == id) {
                Some(index) => Some(from.swap_remove(index)),
                None => Some(client.get_version(&path, id).await?),
            },
        };
        Result::Ok(Edit { path: strip_directory(&path, prefix).into(), before, after })
    };
    let files = client
        .compare_trees(prefix, &Revision::Number(number - 1), &Revision::Number(number))
        .await?;
    Ok((details.change, map_concurrently(files, create_edit).await?))
}

impl Workspace {
    /// Reverses `change` in the working files. Later edits of the same text files are kept.
    pub async fn undo_change(
        &mut self,
        remote: Remote<'_>,
        change: ChangeSelector,
        policy: PickPolicy,
    ) -> Result<PickReport> {
        let depot_prefix = self.prefix.split_inclusive('/').next().unwrap_or_default();
        let whole = remote.client.get_change(depot_prefix, change.clone()).await?;
        let (change, mut edits) = list_edits(remote.client, &self.prefix, change).await?;
        if whole.is_partial || edits.len() < whole.versions.len() {
            return Err(Error::Workspace(format!(
                "change={} also has files outside prefix={:?}; undo it in a workspace with all of them",
                change.number, self.prefix
            )));
        }
        edits.iter_mut().for_each(|edit| std::mem::swap(&mut edit.before, &mut edit.after));
        self.apply_edits(remote, change, edits, policy).await
    }

    /// Applies the part of `change` under `source`, another branch, to the working files.
    pub async fn pick_change(
        &mut self,
        remote: Remote<'_>,
        source: &str,
        change: ChangeSelector,
        policy: PickPolicy,
    ) -> Result<PickReport> {
        let (change, edits) = list_edits(remote.client, &normalize_prefix(source)?, change).await?;
        self.apply_edits(remote, change, edits, policy).await
    }

    fn check_editable(&self, edits: &[Edit]) -> Result<()> {
        let keys = Vec::from_iter(edits.iter().map(|edit| fold_path(&edit.path)));
        let included = self.get_included()?;
        if let Some(key) = keys.iter().find(|key| !included.contains(key)) {
            return Err(Error::Workspace(format!(
                "the change has path={key:?}, which this workspace does not include; add it with \
                 `deltastore sync --include`"
            )));
        }
        self.check_unpinned(keys.iter().map(String::as_str))
    }

    fn get_merge_directory(&self) -> PathBuf {
        self.get_root().join(STATE_DIRECTORY).join("merges")
    }

    async fn apply_edits(
        &mut self,
        remote: Remote<'_>,
        change: ChangeDocument,
        edits: Vec<Edit>,
        policy: PickPolicy,
    ) -> Result<PickReport> {
        self.check_editable(&edits)?;
        let mut respelled_paths = BTreeSet::new();
        for edit in &edits {
            let path = self.state.find_tracked_path(&fold_path(&edit.path))?;
            respelled_paths
                .extend(path.into_iter().flat_map(|path| edit.list_respelled_paths(path)));
        }
        let steps =
            map_concurrently(edits, async |edit| self.plan_edit(remote.client, edit, policy).await)
                .await?;
        let (mut writes, mut merges, mut unmergeable) = (Vec::new(), Vec::new(), Vec::new());
        for step in steps {
            match step {
                Step::Skip => {}
                Step::Write(write) => writes.push(*write),
                Step::Merge(merge) => merges.push(*merge),
                Step::Unmergeable(path) => unmergeable.push(path),
            }
        }
        let (files, conflicts, failures) = Default::default();
        let mut report = PickReport { change, files, conflicts, unmergeable, failures };
        if report.unmergeable.is_empty() {
            let applied =
                self.apply_writes(remote, writes, Update::default(), Update::default()).await?;
            (report.files, report.failures) = (applied.files, applied.failures);
            self.install_merges(merges, &mut report)?;
            self.respell_paths(respelled_paths, &mut report);
        }
        // Only copies are here, and the next merge overwrites them.
        let _ = fs::remove_dir_all(self.get_merge_directory());
        Ok(report)
    }

    async fn plan_edit(&self, client: &Client, edit: Edit, policy: PickPolicy) -> Result<Step> {
        let key = self.get_key(&self.get_server_path(&edit.path)?);
        let file = self.state.find_file(&key, &edit.path)?;
        let local = self.find_local_file(&key, &file)?;
        let (ours, before, after) =
            (get_local_value(&local), get_value(&edit.before), get_value(&edit.after));
        if ours != before {
            self.check_synced(client, &file).await?;
        }
        if ours == after || before == after {
            return Ok(Step::Skip);
        }
        if ours != file.get_base_value() || file.is_open {
            return Err(Error::Workspace(format!(
                "path={:?} has unsaved changes or is marked as open; save or revert it first",
                file.path
            )));
        }
        if ours != before {
            match (self.plan_text_merge(client, &edit, &file, &local).await?, policy) {
                (Some(merge), _) if !merge.has_conflicts || policy == PickPolicy::Report => {
                    return Ok(Step::Merge(merge.into()));
                }
                (_, PickPolicy::Report) => return Ok(Step::Unmergeable(edit.path)),
                (_, PickPolicy::Keep) => return Ok(Step::Skip),
                (_, PickPolicy::Take) => {}
            }
        }
        let (source, source_mode) = (get_reference(&edit.after), after.map(|value| value.mode));
        let target = FileState { source, source_mode, is_removed: after.is_none(), ..file.clone() };
        Ok(Step::Write(Write { key, file, local, target, value: after }.into()))
    }

    /// An outdated working file could make an edit look as if it were already applied.
    async fn check_synced(&self, client: &Client, file: &FileState) -> Result<()> {
        let heads = client.get_heads(&self.get_server_path(&file.path)?).await?;
        let has_base_value = |head| Base::from_version(head).value == file.get_base_value();
        if (heads.is_empty() && file.base.is_none()) || heads.iter().any(has_base_value) {
            return Ok(());
        }
        let message = format!("path={:?} is outdated; run `deltastore sync` first", file.path);
        Err(Error::Workspace(message))
    }

    /// Returns `None` unless the file is text on all three sides.
    async fn plan_text_merge(
        &self,
        client: &Client,
        edit: &Edit,
        file: &FileState,
        local: &Option<LocalFile>,
    ) -> Result<Option<Merge>> {
        let values = [get_value(&edit.before), file.get_base_value(), get_value(&edit.after)];
        let modes =
            values.map(|value| Some(value?.mode).filter(|mode| *mode != FileMode::SymbolicLink));
        let ours = self.create_reference(&file.path, file.base)?;
        let versions = [get_reference(&edit.before), ours, get_reference(&edit.after)];
        let (
            [Some(base_mode), Some(our_mode), Some(their_mode)],
            [Some(base), Some(ours), Some(theirs)],
            Some(local),
        ) = (modes, versions, local.clone())
        else {
            return Ok(None);
        };
        let Some(text) = client.merge_text(&base, &ours, &theirs).await? else { return Ok(None) };
        let temporary_path = self.get_merge_directory().join(ours.id.to_string());
        fs::create_dir_all(self.get_merge_directory())
            .and_then(|()| fs::write(&temporary_path, text.bytes))
            .map_err(|error| Error::from_io(&temporary_path, error))?;
        let mode = if their_mode == base_mode { our_mode } else { their_mode };
        let (path, has_conflicts) = (file.path.clone(), text.has_conflicts);
        Ok(Some(Merge { path, local, temporary_path, mode, has_conflicts }))
    }

    fn respell_paths(&mut self, paths: BTreeSet<String>, report: &mut PickReport) {
        for path in paths {
            match self.move_path(&path, &path) {
                Ok(files) => {
                    let keys = BTreeSet::from_iter(files.iter().map(|file| fold_path(&file.path)));
                    report.files.retain(|file| !keys.contains(&fold_path(&file.path)));
                    report.files.extend(files);
                }
                Err(error) => report.failures.push(Failure::new(&path, &error)),
            }
        }
    }

    fn install_merges(&mut self, merges: Vec<Merge>, report: &mut PickReport) -> Result<()> {
        let keys: Vec<_> = merges.iter().map(|merge| fold_path(&merge.path)).collect();
        // A merge may undo a change on purpose, which `save` must not take for a stale edit.
        let mut update = Update::default();
        for key in &keys {
            let file = self.state.find_file(key, key)?;
            update.put_file(key, &file.clone().succeed_state(&file, true));
        }
        self.state.commit_update(update)?;
        for Merge { path, local, temporary_path, mode, has_conflicts } in merges {
            let result = StagedFile::create(temporary_path, mode)
                .and_then(|staged| staged.sync_content().map(|()| staged))
                .map_err(|error| self.tree.describe_error(&local.location, error))
                .and_then(|staged| self.tree.install_file(staged, &local.location, Some(&local)));
            if let Err(error) = result {
                report.failures.push(Failure::new(&path, &error));
                continue;
            }
            report.conflicts.extend(has_conflicts.then(|| path.clone()));
            report.files.push(FileChange {
                path,
                kind: ChangeKind::Modified,
                id: None,
                copied_from: None,
            });
        }
        self.tree.sync_directories(keys.iter().map(String::as_str))
    }
}
