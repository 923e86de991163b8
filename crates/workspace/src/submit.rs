//! Sending one change, and learning its outcome after an interruption.
//!
//! A change and its idempotency key are durable in the workspace before it is sent. Sending it
//! again therefore gives the same versions, whatever happened to the first attempt.

use std::ops::Range;

use deltastore_client::{
    Client, CommitOptions, Error, Progress, Result, SaveEntry, SaveRequest, SaveSource,
    SavedVersion, Upload, Version, VersionReference,
};
use deltastore_model::limits::{CHANGE_BYTES_MAX, CHANGE_ENTRY_COUNT_MAX, PARENT_COUNT_MAX};
use deltastore_model::{ChangeId, CopySource, ErrorCode, VersionId, fold_path};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::inspect::{LocalFile, get_local_value};
use crate::report::{ChangeKind, Conflict, FileChange, SaveReport};
use crate::state::{Base, FileState, FileValue, Setting, Update, is_conflict};
use crate::{CONCURRENT_REQUEST_COUNT, Remote, Selection, Workspace, ignore_error};

/// An upper bound on the encoded bytes of an entry apart from its own and its source's path.
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// Splits entries, given the bytes of the paths of each, into ranges that fit in one change. The
/// last range is the fullest.
pub fn split_entries(path_bytes: &[usize]) -> Vec<Range<usize>> {
    let (mut ranges, mut end, mut change_bytes) = (Vec::new(), path_bytes.len(), 0);
    for (index, bytes) in path_bytes.iter().enumerate().rev() {
        change_bytes += bytes + ENTRY_OVERHEAD_BYTES;
        if change_bytes > CHANGE_BYTES_MAX || end - index > CHANGE_ENTRY_COUNT_MAX {
            ranges.push(index + 1..end);
            (end, change_bytes) = (index + 1, bytes + ENTRY_OVERHEAD_BYTES);
        }
    }
    ranges.extend((end > 0).then_some(0..end));
    ranges.reverse();
    ranges
}

pub fn create_copy_source(reference: &VersionReference) -> CopySource {
    CopySource { path: reference.path.clone(), id: reference.id }
}

/// One version to create.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PendingEntry {
    pub path: String,
    /// Those beyond `PARENT_COUNT_MAX` are merged by further versions.
    pub parents: Vec<VersionId>,
    /// `None` for a deletion.
    pub value: Option<FileValue>,
    /// The first parent, or the source of a copy: the content that the server has already.
    pub origin: Option<VersionReference>,
    pub is_copy: bool,
    /// The version that the working file derived from when the entry was planned.
    pub base_id: Option<VersionId>,
    /// The working file. It is found again after an interruption.
    #[serde(skip)]
    pub local: Option<LocalFile>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PendingSave {
    idempotency_key: String,
    pub message: String,
    keeps_open: bool,
    entries: Vec<PendingEntry>,
    /// Whether the locks of other users are ignored.
    #[serde(skip)]
    is_forced: bool,
}

impl PendingSave {
    pub fn new(
        message: &str,
        keeps_open: bool,
        is_forced: bool,
        entries: Vec<PendingEntry>,
    ) -> Self {
        let idempotency_key = deltastore_client::create_idempotency_key();
        Self { idempotency_key, message: message.into(), keeps_open, entries, is_forced }
    }

    fn create_request(&self, entries: Vec<SaveEntry>) -> SaveRequest {
        let (idempotency_key, message) = (self.idempotency_key.clone(), self.message.clone());
        SaveRequest { idempotency_key, message, author: None, time: None, entries }
    }
}

impl PendingEntry {
    /// Returns the parents that the version number `round` merges, apart from the previous version.
    fn get_parents(&self, round: usize) -> &[VersionId] {
        let get_end =
            |round: usize| (1 + (round + 1) * (PARENT_COUNT_MAX - 1)).min(self.parents.len());
        &self.parents[round.checked_sub(1).map_or(0, get_end)..get_end(round)]
    }

    fn matches_version(&self, version: &Version) -> bool {
        version.parents == self.get_parents(0) && Base::from_version(version).value == self.value
    }
}

impl Workspace {
    pub(super) fn get_pending_save(&self) -> Result<Option<PendingSave>> {
        self.state.get_setting(Setting::PendingSave)
    }

    fn create_save_entry(&self, entry: &PendingEntry) -> Result<SaveEntry> {
        let copied_from = entry.origin.as_ref().filter(|_| entry.is_copy).map(create_copy_source);
        let origin_content = entry.origin.as_ref().map(|origin| origin.content);
        let source = match (entry.value, copied_from) {
            (None, _) => SaveSource::Deletion,
            (Some(value), Some(source)) if origin_content == Some(value.content) => {
                SaveSource::Copy(source)
            }
            (Some(value), copied_from) => {
                let location = entry.local.as_ref().map_or(&entry.path, |local| &local.location);
                SaveSource::Upload(Upload {
                    input: self.create_upload_input(location)?,
                    base: entry.origin.clone(),
                    copied_from,
                    expected_hash: Some(value.content.hash),
                })
            }
        };
        let attributes = entry.value.map(|value| value.mode.to_attributes()).unwrap_or_default();
        let path = self.get_server_path(&entry.path)?;
        Ok(SaveEntry { path, parents: entry.get_parents(0).to_vec(), attributes, source })
    }

    async fn send_change(
        &self,
        remote: Remote<'_>,
        save: &PendingSave,
    ) -> Result<Vec<SavedVersion>> {
        let entries = save.entries.iter().map(|entry| self.create_save_entry(entry));
        let request = save.create_request(entries.collect::<Result<_>>()?);
        let is_upload =
            |(_, entry): &(_, &SaveEntry)| matches!(entry.source, SaveSource::Upload(_));
        let uploads = save.entries.iter().zip(&request.entries).filter(is_upload);
        let total_bytes = uploads.filter_map(|(entry, _)| Some(entry.value?.content.size)).sum();
        for entry in request.entries.iter().filter(|e| matches!(e.source, SaveSource::Deletion)) {
            self.delta_cache.remove_signature(&entry.path);
        }
        let client = self.attach_caches(remote.client);
        let predecessors = self.get_pending_predecessors()?;
        let held = self.get_locks()?.held.into_iter();
        let grants = held.filter_map(|(key, grants)| {
            let grant = grants.iter().rfind(|grant| !grant.is_shared)?;
            Some(([&*fold_path(&self.prefix), &key].concat(), grant.id))
        });
        let options = CommitOptions {
            predecessors,
            is_forced: save.is_forced,
            grants: grants.collect(),
            workspace: Some(self.get_holder_name()),
        };
        client.save_change_with(request, &options, &(remote.start_progress)(total_bytes)).await
    }

    /// Saves `save` as one change and records its versions.
    pub(super) async fn submit_change(
        &mut self,
        remote: Remote<'_>,
        save: PendingSave,
        report: &mut SaveReport,
    ) -> Result<()> {
        let mut update = Update::default();
        update.put_setting(Setting::PendingSave, &save);
        update.put_setting(Setting::PendingPredecessors, &self.get_numbering()?.unnumbered);
        self.state.commit_update(update)?;
        match self.send_change(remote, &save).await {
            Ok(versions) => self.complete_save(remote.client, save, versions, report).await,
            Err(error) if error.get_code() == Some(ErrorCode::OutcomeUnknown) => Err(error),
            Err(error) => self.discard_pending_save().and(Err(error)),
        }
    }

    fn discard_pending_save(&mut self) -> Result<()> {
        let mut update = Update::default();
        update.remove_setting(Setting::PendingSave);
        self.state.commit_update(update)
    }

    /// Settles a save whose outcome is unknown. It is sent again if this command repeats it: the
    /// same message, files and contents. Otherwise it is recorded if the server has it, and
    /// discarded if not; should it arrive later, its versions are heads like any others.
    pub(super) async fn settle_pending_save(
        &mut self,
        remote: Remote<'_>,
        selection: &Selection,
        message: &str,
        report: &mut SaveReport,
    ) -> Result<()> {
        let Some(mut save) = self.get_pending_save()? else { return Ok(()) };
        let keys: Vec<_> = save.entries.iter().map(|entry| fold_path(&entry.path)).collect();
        let files = keys.iter().map(|key| self.state.find_file(key, key));
        let files = files.collect::<Result<Vec<_>>>()?;
        let locals = self.inspect_files(keys.iter().map(String::as_str).zip(&files));
        let mut is_repeated = save.message == message && keys.iter().all(|k| selection.contains(k));
        for (entry, local) in save.entries.iter_mut().zip(locals) {
            is_repeated &= local.as_ref().is_ok_and(|local| get_local_value(local) == entry.value);
            entry.local = local.ok().flatten();
        }
        if is_repeated {
            save.is_forced = true;
            match self.send_change(remote, &save).await {
                Ok(versions) => {
                    return self.complete_save(remote.client, save, versions, report).await;
                }
                Err(error) if error.is_transient() => return Err(report_unknown_outcome(&error)),
                Err(_) => {}
            }
        }
        match self.find_saved_versions(remote.client, &save).await {
            Ok(Some(versions)) => self.complete_save(remote.client, save, versions, report).await,
            Ok(None) => self.discard_pending_save(),
            Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => {
                self.discard_pending_save()
            }
            Err(error) if error.is_transient() => Err(report_unknown_outcome(&error)),
            Err(error) => Err(error),
        }
    }

    /// Records a save whose outcome is unknown if this site has it, and otherwise leaves it pending.
    pub(super) async fn record_stored_save(&mut self, client: &Client) -> Result<()> {
        let Some(save) = self.get_pending_save()? else { return Ok(()) };
        let Ok(Some(versions)) = self.find_saved_versions(client, &save).await else {
            return Ok(());
        };
        self.record_versions(client, save, versions, &mut SaveReport::default()).await
    }

    /// Returns the versions of `save`, if this site has a change with the same entries.
    async fn find_saved_versions(
        &self,
        client: &Client,
        save: &PendingSave,
    ) -> Result<Option<Vec<SavedVersion>>> {
        let paths = save.entries.iter().map(|entry| self.get_server_path(&entry.path));
        let paths = paths.collect::<Result<Vec<_>>>()?;
        let Some(first_path) = paths.first() else { return Ok(None) };
        let mut sorted: Vec<_> = paths.iter().map(|path| path.get_folded()).collect();
        sorted.sort_unstable();
        let fetch_version = async |change: ChangeId, index: usize| {
            let path = &paths[index];
            let id = change.get_version_id(sorted.partition_point(|&key| key < path.get_folded()));
            let version = client.get_version(path, id).await?;
            let heads = client.get_heads(path).await?.into_iter().map(|head| head.id);
            Ok(SavedVersion {
                version,
                number: None,
                other_heads: heads.filter(|head| *head != id).collect(),
            })
        };
        for candidate in ignore_error(client.get_log(first_path, None).await, ErrorCode::NotFound)?
            .unwrap_or_default()
        {
            if *candidate.message != save.message || !save.entries[0].matches_version(&candidate) {
                continue;
            }
            let versions = stream::iter(0..paths.len())
                .map(|index| fetch_version(candidate.change, index))
                .buffered(CONCURRENT_REQUEST_COUNT)
                .try_collect::<Vec<_>>();
            if let Some(versions) = ignore_error(versions.await, ErrorCode::NotFound)?
                && save.entries.iter().zip(&versions).all(|(e, v)| e.matches_version(&v.version))
            {
                return Ok(Some(versions));
            }
        }
        Ok(None)
    }

    /// Merges the parents that did not fit in `versions`, which it replaces by the last merges.
    async fn merge_remaining_parents(
        client: &Client,
        save: &PendingSave,
        versions: &mut [SavedVersion],
    ) -> Result<()> {
        let mut indexes = Vec::from_iter(0..versions.len());
        for round in 1.. {
            indexes.retain(|&index| !save.entries[index].get_parents(round).is_empty());
            let create_entry = |&index: &usize| {
                let Version { path, id, attributes, deleted, .. } = versions[index].version.clone();
                let copy = SaveSource::Copy(CopySource { path: path.clone(), id });
                let parents = [&[id], save.entries[index].get_parents(round)].concat();
                let source = if deleted { SaveSource::Deletion } else { copy };
                SaveEntry { path, parents, attributes, source }
            };
            if indexes.is_empty() {
                break;
            }
            let mut request = save.create_request(indexes.iter().map(create_entry).collect());
            request.idempotency_key += &format!("-{round}");
            let options = CommitOptions { is_forced: true, ..Default::default() };
            let merges = client.save_change_with(request, &options, &Progress::default()).await?;
            indexes.iter().zip(merges).for_each(|(&index, merge)| versions[index] = merge);
        }
        Ok(())
    }

    /// Completes a save whose `versions` are stored. The same command recovers from any failure.
    async fn complete_save(
        &mut self,
        client: &Client,
        save: PendingSave,
        mut versions: Vec<SavedVersion>,
        report: &mut SaveReport,
    ) -> Result<()> {
        let complete = async {
            Self::merge_remaining_parents(client, &save, &mut versions).await?;
            self.record_versions(client, save, versions, report).await
        };
        complete.await.map_err(|error| report_unknown_outcome(&error))
    }

    /// Makes `versions` the parents of their working files, and reports the other heads.
    async fn record_versions(
        &mut self,
        client: &Client,
        save: PendingSave,
        versions: Vec<SavedVersion>,
        report: &mut SaveReport,
    ) -> Result<()> {
        let fetch_heads = async |saved: &SavedVersion| client.get_heads(&saved.version.path).await;
        let forked = versions.iter().filter(|saved| !saved.other_heads.is_empty());
        let all_heads: Vec<_> = stream::iter(forked)
            .map(fetch_heads)
            .buffered(CONCURRENT_REQUEST_COUNT)
            .collect()
            .await;
        let (mut all_heads, mut update) = (all_heads.into_iter(), Update::default());
        self.record_moved_keys(&mut update, save.entries.iter().map(|e| fold_path(&e.path)))?;
        if let Some(saved) = versions.first() {
            self.record_saved_change(&mut update, saved.version.change)?;
            self.record_locks(&mut update, |locks| {
                locks.saved_change = Some(saved.version.change);
                let closed = save.entries.iter().filter(|_| !save.keeps_open);
                closed.for_each(|entry| locks.start_release(&fold_path(&entry.path)));
            })?;
            report.changes.push(saved.version.change);
        }
        for (entry, SavedVersion { version, other_heads, .. }) in
            save.entries.into_iter().zip(versions)
        {
            let key = fold_path(&entry.path);
            let previous = self.state.find_file(&key, &entry.path)?;
            let fetched = if other_heads.is_empty() { None } else { all_heads.next() };
            let is_unreadable = matches!(fetched, Some(Err(_)));
            let heads = self.convert_heads(&fetched.and_then(Result::ok).unwrap_or_default());
            let own_head = &self.convert_heads(std::slice::from_ref(&version))[0];
            let is_edit = !entry.is_copy || entry.parents.len() < 2;
            let mut file =
                FileState::create_at_head(own_head, &heads).succeed_state(&previous, is_edit);
            if is_conflict(&heads) || is_unreadable {
                report.conflicts.push(Conflict::new(&entry.path, &heads, Some(version.id)));
            }
            let local = entry.local.filter(|local| Some(local.value) == entry.value);
            // A sync since the interruption may have moved the working file on.
            if previous.get_base_id() == entry.base_id {
                file.is_open = previous.is_open && save.keeps_open;
                file.stat = local.and_then(|local| local.get_reliable_stat());
                update.put_file(&key, &file);
            }
            report.files.push(FileChange {
                kind: ChangeKind::classify(previous.get_base_value().is_some(), !version.deleted),
                path: entry.path,
                id: Some(version.id),
                copied_from: version.copied_from.map(|source| source.path),
            });
        }
        self.record_aliases(&mut update, &[])?;
        update.remove_setting(Setting::PendingSave);
        self.state.commit_update(update)
    }
}

fn report_unknown_outcome(cause: &Error) -> Error {
    let message = format!("an earlier save may have been stored; run the command again ({cause})");
    ErrorCode::OutcomeUnknown.with_message(message).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_are_split_by_count_and_by_bytes() {
        assert!(split_entries(&[]).is_empty());
        assert_eq!(split_entries(&vec![20; 100_000]), vec![0..100_000]);
        assert_eq!(split_entries(&vec![20; 200_001]), [0..1, 1..100_001, 100_001..200_001]);
        let fitting_count = CHANGE_BYTES_MAX / (1024 + ENTRY_OVERHEAD_BYTES);
        assert_eq!(split_entries(&vec![1024; fitting_count + 2]), [0..2, 2..fitting_count + 2]);
    }
}
