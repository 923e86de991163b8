//! `resolve`: saving the working files as the merges of the heads that the user was shown.

use std::collections::BTreeSet;

use deltastore_client::{Client, Error, Result};
use deltastore_model::fold_path;

use crate::apply::Write;
use crate::collision::Collisions;
use crate::inspect::{LocalFile, get_local_value};
use crate::preflight::check_message;
use crate::report::{Conflict, Failure, SaveReport};
use crate::save::{Unsaved, finish_report};
use crate::state::{FileState, Head, Update, is_conflict};
use crate::submit::{PendingEntry, PendingSave};
use crate::target::HeadsByKey;
use crate::{Remote, Selection, Workspace};

#[derive(Clone, Debug, Default)]
pub struct ResolveOptions {
    pub message: String,
    /// Allows a taken head or a moved edit to replace unsaved changes, and a save over a lock.
    pub is_forced: bool,
    /// The path that the file was moved to. The working file is saved there, and its old path ends.
    pub destination: Option<String>,
}

/// Refuses to replace a working file that holds unsaved content or that is open.
pub(super) fn check_replaceable(file: &FileState, local: &Option<LocalFile>) -> Result<()> {
    let source_content = file.source.as_ref().map(|source| source.content);
    let is_unsaved = local.as_ref().is_some_and(|local| {
        Some(local.value) != file.get_base_value() && Some(local.value.content) != source_content
    });
    let cause = match (is_unsaved, file.is_open) {
        (true, _) => "has unsaved changes; save it first, or add --force to lose them",
        (false, true) => "is marked as open; run `deltastore edit --close` first, or add --force",
        (false, false) => return Ok(()),
    };
    Err(Error::Workspace(format!("path={:?} {cause}", file.path)))
}

/// Returns the head whose id starts with `id_prefix`, and the key of its file.
fn find_head<'a>(shown: &'a HeadsByKey, id_prefix: &str) -> Result<(&'a str, &'a Head)> {
    let id_prefix = id_prefix.to_ascii_lowercase();
    let heads = shown.iter().flat_map(|(key, heads)| heads.iter().map(|head| (key.as_str(), head)));
    let mut matches = heads.filter(|(_, head)| head.base.id.to_string().starts_with(&id_prefix));
    match (matches.next(), matches.next()) {
        (Some(found), None) => Ok(found),
        _ => Err(Error::Workspace(format!(
            "id={id_prefix:?} does not name exactly one of the heads shown; `deltastore status` \
             lists them"
        ))),
    }
}

/// Returns the files that cannot exist together with the file `key`.
fn list_opposing_keys<'a>(
    collisions: &'a Collisions,
    key: &'a str,
) -> impl Iterator<Item = &'a String> {
    let above = collisions.iter().filter(move |(_, nested)| nested.contains(key));
    above.map(|(above, _)| above).chain(collisions.get(key).into_iter().flatten())
}

impl Workspace {
    /// Saves one change with a version of each conflicting file at or below `path`, whose parents
    /// are the heads that `save`, `sync` or `status` last showed. Its content is the working file,
    /// or the head whose id starts with `take`. Of a file and a directory with one path, the one
    /// that the working tree lacks is deleted.
    ///
    /// If no heads were shown, nothing is saved: the current heads are reported as conflicts.
    pub async fn resolve_file(
        &mut self,
        remote: Remote<'_>,
        path: &str,
        take: Option<&str>,
        options: &ResolveOptions,
    ) -> Result<SaveReport> {
        let mut report = SaveReport::default();
        let result = self.resolve_path(remote, &fold_path(path), take, options, &mut report).await;
        if !report.changes.is_empty() {
            self.finish_locked_save(remote.client, &mut report).await;
        }
        self.report_numbers(remote.client, &mut report).await;
        finish_report(report, result)
    }

    async fn resolve_path(
        &mut self,
        remote: Remote<'_>,
        key: &str,
        take: Option<&str>,
        options: &ResolveOptions,
        report: &mut SaveReport,
    ) -> Result<()> {
        check_message(&options.message)?;
        let selection = Selection::new(&[key]);
        self.settle_pending_save(remote, &selection, &options.message, report).await?;
        if report.files.iter().any(|saved| selection.contains(&fold_path(&saved.path))) {
            return Ok(());
        }
        let marked = self.state.list_files(&selection, |summary| summary.is_marked)?;
        let mut shown: HeadsByKey =
            marked.into_iter().map(|(k, file)| (k, file.shown_heads)).collect();
        shown.retain(|_, heads| !heads.is_empty());
        let destination = options.destination.as_deref().map(fold_path);
        self.check_unpinned(shown.keys().chain(&destination).map(String::as_str).chain([key]))?;
        if shown.is_empty() {
            report.conflicts = self.show_conflicts(remote.client, key).await?;
            if report.conflicts.is_empty() && !self.is_resolved(remote.client, key, options).await?
            {
                let message = format!("path={key:?} has no conflicting heads to resolve");
                return Err(Error::Workspace(message));
            }
            return Ok(());
        }
        let rights = self.fetch_rights(remote.client).await?;
        let keys = shown.keys().chain(&destination);
        report.failures.extend(keys.clone().filter_map(|key| rights.find_write_failure(key, key)));
        let keys = keys.filter(|_| !options.is_forced).cloned().collect();
        self.check_unlocked(remote.client, keys, &rights.user, &mut report.locks).await?;
        let collisions = self.find_collisions(&shown)?;
        let colliding = collisions.keys().chain(collisions.values().flatten());
        let mut colliding: BTreeSet<_> =
            colliding.filter(|k| selection.contains(k)).cloned().collect();
        if let Some(id_prefix) = take.filter(|_| report.failures.is_empty()) {
            let (taken_key, head) = find_head(&shown, id_prefix)?;
            colliding = list_opposing_keys(&collisions, taken_key).cloned().collect();
            report.failures = self.take_head(remote, taken_key, head, &colliding, options).await?;
            let taken_key = taken_key.to_owned();
            shown.retain(|key, _| *key == taken_key);
        }
        if !report.failures.is_empty() {
            return Ok(());
        }
        let mut entries = Vec::new();
        if let Some(destination) = &options.destination {
            entries.push(self.move_edit(remote.client, key, destination, options.is_forced).await?);
        }
        entries.extend(self.plan_merges(&shown, &colliding)?);
        if entries.is_empty() {
            let message = format!("path={key:?} is only outdated; run `deltastore sync`");
            return take.map(drop).ok_or(Error::Workspace(message));
        }
        let save = PendingSave::new(&options.message, false, options.is_forced, entries);
        self.submit_change(remote, save, report).await
    }

    /// Returns whether an earlier run of this command has saved the working files at or below `key`.
    async fn is_resolved(
        &mut self,
        client: &Client,
        key: &str,
        options: &ResolveOptions,
    ) -> Result<bool> {
        let selection = Selection::new(&[key]);
        for (key, heads) in self.list_heads(client, key).await?.0 {
            let base = self.state.find_file(&key, "")?.base;
            let is_result =
                |head: &Head| Some(head.base) == base && *head.message == *options.message;
            if selection.contains(&key) && heads.iter().any(is_result) {
                return Ok(self.get_status(&selection)?.files.is_empty());
            }
        }
        Ok(false)
    }

    /// Returns an entry for each file of `shown` that is not just outdated, and a deletion for each
    /// of `colliding` that has no working file.
    fn plan_merges(
        &self,
        shown: &HeadsByKey,
        colliding: &BTreeSet<String>,
    ) -> Result<Vec<PendingEntry>> {
        let keys: BTreeSet<_> = shown.keys().chain(colliding).map(String::as_str).collect();
        let files = keys.iter().map(|key| self.state.find_file(key, key));
        let files = files.collect::<Result<Vec<_>>>()?;
        let locals = self.inspect_files(keys.iter().copied().zip(&files));
        let mut entries = Vec::new();
        for ((key, file), local) in keys.into_iter().zip(files).zip(locals) {
            let local = local?;
            let is_displaced = local.is_none() && colliding.contains(key);
            let has_conflict = is_conflict(&file.shown_heads);
            if has_conflict && local.is_none() && file.base.is_none() && !is_displaced {
                return Err(Error::Workspace(format!(
                    "path={:?} has no working file; choose a head with --take ID",
                    file.path
                )));
            }
            if is_displaced || has_conflict || file.has_unsaved_work(get_local_value(&local)) {
                entries.push(self.plan_merge(key.into(), &file, local)?);
            }
        }
        Ok(entries)
    }

    fn plan_merge(
        &self,
        key: String,
        file: &FileState,
        local: Option<LocalFile>,
    ) -> Result<PendingEntry> {
        if file.shown_heads.is_empty() {
            return self.plan_entry(Unsaved { key, file: file.clone(), local });
        }
        // The first parent is the base of the delta: a head with content, if possible the own one.
        let mut heads = file.shown_heads.clone();
        heads.sort_by_key(|head| (head.base.value.is_none(), Some(head.base) != file.base));
        let content = local.as_ref().map(|local| local.value.content);
        let equal = heads.iter().find(|head| head.base.value.map(|value| value.content) == content);
        let merged = FileState {
            base: Some(heads[0].base),
            equal_heads: heads[1..].iter().map(|head| head.base.id).collect(),
            source: self.create_reference(&file.path, equal.map(|head| head.base))?,
            ..FileState::create_untracked(&file.path)
        };
        let entry = self.plan_entry(Unsaved { key, file: merged, local })?;
        Ok(PendingEntry { base_id: file.get_base_id(), ..entry })
    }

    /// Returns the current conflicts at or below `key`, and records their heads as shown.
    pub(super) async fn show_conflicts(
        &mut self,
        client: &Client,
        key: &str,
    ) -> Result<Vec<Conflict>> {
        let (selection, mut conflicts) = (Selection::new(&[key]), Vec::new());
        let (mut all_heads, _) = self.list_heads(client, key).await?;
        all_heads.retain(|key, _| selection.contains(key));
        let collisions = self.find_collisions(&all_heads)?;
        let colliding: BTreeSet<_> =
            collisions.keys().chain(collisions.values().flatten()).collect();
        let mut files = Vec::new();
        for (key, heads) in
            all_heads.iter().filter(|(k, h)| is_conflict(h) || colliding.contains(k))
        {
            let file = self.state.find_file(key, &heads[0].path)?;
            if is_conflict(heads) {
                conflicts.push(Conflict::new(&file.path, heads, file.get_base_id()));
            }
            files.push((key.clone(), FileState { shown_heads: heads.clone(), ..file }));
        }
        self.commit_files(files)?;
        self.report_collisions(&collisions, &all_heads, &mut conflicts).map(|()| conflicts)
    }

    /// Gives the working file `key` the value of `head`, and removes the files `opposing`.
    async fn take_head(
        &mut self,
        remote: Remote<'_>,
        key: &str,
        head: &Head,
        opposing: &BTreeSet<String>,
        options: &ResolveOptions,
    ) -> Result<Vec<Failure>> {
        let (mut update, mut writes) = (Update::default(), Vec::new());
        for written_key in opposing.iter().map(String::as_str).chain([key]) {
            let file = self.state.find_file(written_key, written_key)?;
            let local = self.find_local_file(written_key, &file)?;
            let (target, value) = match written_key == key {
                true => (FileState::create_at_head(head, &file.shown_heads), head.base.value),
                false => (FileState { is_removed: true, ..file.clone() }, None),
            };
            let target = target.succeed_state(&file, false);
            if get_local_value(&local) == value {
                update.put_file(written_key, &target);
                continue;
            }
            if !options.is_forced {
                check_replaceable(&file, &local)?;
                self.check_stored(remote.client, written_key, &file).await?;
            }
            writes.push(Write { key: written_key.into(), file, local, target, value });
        }
        self.record_moved_keys(&mut update, [key.into()])?;
        Ok(self.write_files(remote, writes, update).await?.failures)
    }
}
