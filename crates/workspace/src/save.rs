//! `save`: turning the unsaved changes of a workspace into one atomic change.

use std::collections::{BTreeSet, HashMap};

use deltastore_client::{Client, Error, Result, describe_causes};
use deltastore_model::ErrorCode;
use deltastore_model::limits::CHANGE_ENTRY_COUNT_MAX;
use rayon::prelude::*;

use crate::ancestry::names_base;
use crate::inspect::{InspectionPurpose, LocalFile, get_local_value};
use crate::numbering::LOG_CHECK_TIMEOUT;
use crate::preflight::check_message;
use crate::report::{Failure, SaveReport};
use crate::rights::Rights;
use crate::scan::Candidate;
use crate::selection::list_directories;
use crate::state::{Base, FileState, Head, Update, is_conflict};
use crate::status::refresh_file;
use crate::submit::{PendingEntry, PendingSave, split_entries};
use crate::target::{HeadsByKey, Scope};
use crate::{
    CONCURRENT_REQUEST_COUNT, Remote, Selection, Workspace, ignore_error, map_concurrently,
};

#[derive(Clone, Debug, Default)]
pub struct SaveOptions {
    pub message: String,
    /// Keeps the locks and the marks of `edit`, which a save otherwise removes from the files that it saves.
    pub keeps_open: bool,
    /// Saves the deletions of missing files even if they are much of the tree.
    pub allows_mass_deletion: bool,
    /// Takes every edit for one of the synced version, without comparing bytes.
    pub trusts_parents: bool,
    /// Saves files that another holder has locked.
    pub is_forced: bool,
}

/// A file with unsaved work.
pub(super) struct Unsaved {
    pub key: String,
    pub file: FileState,
    pub local: Option<LocalFile>,
}

impl Unsaved {
    fn is_new(&self) -> bool {
        self.file.get_base_value().is_none()
    }
}

/// An error means that nothing was stored, so one after a stored change goes into the report.
pub(super) fn finish_report(mut report: SaveReport, result: Result<()>) -> Result<SaveReport> {
    match result {
        Err(error) if report.changes.is_empty() => return Err(error),
        result => report.interruption = result.err().map(|error| describe_causes(&error)),
    }
    Ok(report)
}

impl Workspace {
    /// Saves the selected new, changed and deleted files as one atomic change.
    ///
    /// If they exceed the limits of a change, new files are saved first, in changes of their own,
    /// and all edits and deletions are in the last.
    pub async fn save_files(
        &mut self,
        remote: Remote<'_>,
        selection: &Selection,
        options: &SaveOptions,
    ) -> Result<SaveReport> {
        let mut report = SaveReport::default();
        let result = self.save_selection(remote, selection, options, &mut report).await;
        self.delta_cache.clear_deltas();
        if result.is_ok() || !report.changes.is_empty() {
            self.finish_locked_save(remote.client, &mut report).await;
        }
        self.report_numbers(remote.client, &mut report).await;
        finish_report(report, result)
    }

    async fn save_selection(
        &mut self,
        remote: Remote<'_>,
        selection: &Selection,
        options: &SaveOptions,
        report: &mut SaveReport,
    ) -> Result<()> {
        check_message(&options.message)?;
        self.settle_pending_save(remote, selection, &options.message, report).await?;
        let (rights, is_restored) =
            self.fetch_server_state(remote.client, LOG_CHECK_TIMEOUT).await?;
        if is_restored {
            let mut files =
                self.state.list_files(&selection.intersect(&rights.readable), |_| true)?;
            let (heads, _) = self.list_heads(remote.client, selection.get_common_prefix()).await?;
            files
                .retain(|(key, file)| !heads.get(key).is_some_and(|heads| names_base(heads, file)));
            self.forget_lost_versions(remote.client, &files).await?;
        }
        loop {
            let mut unsaved = self.select_unsaved_files(selection, &rights, options, report)?;
            if !report.failures.is_empty() {
                return Ok(());
            }
            let keys =
                unsaved.iter().filter(|_| !options.is_forced).map(|u| u.key.clone()).collect();
            let (heads, own_locks) = futures::try_join!(
                self.fetch_neighbors(remote.client, &unsaved, &rights),
                self.check_unlocked(remote.client, keys, &rights.user, &mut report.locks),
            )?;
            self.adopt_locks(&own_locks)?;
            self.choose_parents(remote.client, &mut unsaved, &heads, options, report).await?;
            let colliding_keys = self.predict_collisions(&unsaved, heads)?;
            let has_version = |u: &&Unsaved| u.file.base.is_some() || u.file.source.is_some();
            let derived: Vec<_> = unsaved
                .iter()
                .filter(has_version)
                .map(|u| (u.key.clone(), u.file.clone()))
                .collect();
            let Err(error) = self.submit_files(remote, unsaved, options, report).await else {
                if !options.keeps_open {
                    self.close_named_files(selection)?;
                }
                return self.show_collisions(remote.client, colliding_keys, report).await;
            };
            let names_unknown_version =
                matches!(error.get_code(), Some(ErrorCode::UnknownParent | ErrorCode::NotFound));
            if !names_unknown_version || !self.forget_lost_versions(remote.client, &derived).await?
            {
                return Err(error);
            }
        }
    }

    /// Ends the locks of the files that a save names, even if they have not changed.
    fn close_named_files(&mut self, selection: &Selection) -> Result<()> {
        let keys = Vec::from_iter(
            self.get_locks()?.held.into_keys().filter(|key| selection.names_path(key)),
        );
        if !keys.is_empty() {
            self.mark_files(&keys, false)?;
        }
        self.commit_locks(|locks| keys.iter().for_each(|key| locks.start_release(key)))
    }

    async fn show_collisions(
        &mut self,
        client: &Client,
        keys: Vec<String>,
        report: &mut SaveReport,
    ) -> Result<()> {
        for key in keys {
            let conflicts = self.show_conflicts(client, &key).await?;
            report.conflicts.retain(|conflict| conflict.get_key() != key);
            report.conflicts.extend(conflicts.into_iter().filter(|c| c.get_key() == key));
        }
        // The new path is only a hint, and the change is stored already.
        let _ = self.find_moves(client, report.conflicts.iter_mut()).await;
        Ok(())
    }

    async fn submit_files(
        &mut self,
        remote: Remote<'_>,
        mut unsaved: Vec<Unsaved>,
        options: &SaveOptions,
        report: &mut SaveReport,
    ) -> Result<()> {
        self.detect_renames(&mut unsaved)?;
        unsaved.sort_by_key(|unsaved| !unsaved.is_new());
        let new_count = unsaved.partition_point(Unsaved::is_new);
        let entries = unsaved.into_iter().map(|unsaved| self.plan_entry(unsaved));
        let entries = entries.collect::<Result<Vec<_>>>()?;
        let count_path_bytes = |entry: &PendingEntry| {
            let source = entry.origin.as_ref().filter(|_| entry.is_copy);
            self.prefix.len() + entry.path.len() + source.map_or(0, |s| s.path.as_str().len())
        };
        let ranges = split_entries(&entries.iter().map(count_path_bytes).collect::<Vec<_>>());
        if ranges.last().is_some_and(|last| last.start > new_count) {
            return Err(Error::Workspace(format!(
                "{} edits and deletions exceed one atomic change (at most \
                 {CHANGE_ENTRY_COUNT_MAX} files); save them in parts with `deltastore save PATH...`",
                entries.len() - new_count
            )));
        }
        let mut entries = entries.into_iter();
        for range in ranges {
            let part = entries.by_ref().take(range.len()).collect();
            let save =
                PendingSave::new(&options.message, options.keeps_open, options.is_forced, part);
            self.submit_change(remote, save, report).await?;
        }
        Ok(())
    }

    /// Returns the files to save, unless it adds failures to `report`.
    fn select_unsaved_files(
        &mut self,
        selection: &Selection,
        rights: &Rights,
        options: &SaveOptions,
        report: &mut SaveReport,
    ) -> Result<Vec<Unsaved>> {
        let (scan, mut update) = (self.scan_files(selection)?, Update::default());
        report.failures = scan.failures;
        if report.failures.is_empty() {
            let keys = scan.candidates.iter().map(|candidate| &candidate.key);
            report.failures = self.find_unmatched_paths(selection, keys);
        }
        let changed = scan.candidates.iter().filter(|candidate| candidate.is_surely_changed());
        self.check_unpinned(changed.map(|candidate| candidate.key.as_str()))?;
        report.failures.extend(scan.candidates.iter().filter_map(|c| rights.find_early_failure(c)));
        if !report.failures.is_empty() {
            return Ok(Vec::new());
        }
        let mut unsaved =
            self.find_unsaved_files(InspectionPurpose::Save, scan.candidates, &mut update, report);
        self.record_aliases(&mut update, &[])?;
        self.state.commit_update(update)?;
        self.check_unpinned(unsaved.iter().map(|unsaved| unsaved.key.as_str()))?;
        for Unsaved { key, file, local } in &mut unsaved {
            let error =
                local.as_ref().and_then(|local| self.check_pattern_file(&local.location).err());
            report.failures.extend(error.map(|error| Failure::new(&file.path, &error)));
            report.failures.extend(rights.find_write_failure(key, &file.path));
            file.source.take_if(|source| !rights.readable.contains(&self.get_key(&source.path)));
        }
        if report.failures.is_empty() && !options.allows_mass_deletion {
            self.check_deletions(selection, &unsaved, report)?;
        }
        Ok(unsaved)
    }

    pub(super) fn find_unsaved_files(
        &self,
        purpose: InspectionPurpose,
        candidates: Vec<Candidate>,
        update: &mut Update,
        SaveReport { failures, skipped, .. }: &mut SaveReport,
    ) -> Vec<Unsaved> {
        let inspect = |Candidate { location, file, .. }: &Candidate| {
            location
                .clone()
                .map(|location| self.inspect_file_for(purpose, location, file))
                .transpose()
        };
        let locals: Vec<_> = candidates.par_iter().map(inspect).collect();
        let mut unsaved = Vec::new();
        for (candidate, local) in candidates.into_iter().zip(locals) {
            match local {
                Err(error) if error.is_file_busy() && !candidate.file.is_tracked() => {
                    skipped.push(candidate.file.path);
                }
                Err(error) => failures.push(Failure::new(&candidate.file.path, &error)),
                Ok(local) if candidate.file.has_unsaved_work(get_local_value(&local)) => {
                    unsaved.push(Unsaved { key: candidate.key, file: candidate.file, local });
                }
                Ok(local) => refresh_file(update, &candidate, &local),
            }
        }
        unsaved
    }

    /// Returns the heads that this workspace may not know at, above and below its new files.
    async fn fetch_neighbors(
        &self,
        client: &Client,
        unsaved: &[Unsaved],
        rights: &Rights,
    ) -> Result<HeadsByKey> {
        let keys: Vec<_> = unsaved.iter().filter(|u| u.is_new()).map(|u| u.key.as_str()).collect();
        let (selection, readable) = (&Selection::new(&keys), &rights.readable);
        let is_bulk = keys.len() > CONCURRENT_REQUEST_COUNT;
        let fetch_listings = async {
            if !is_bulk {
                let list_below =
                    async |key| Ok(self.list_heads(client, &format!("{key}/")).await?.0);
                return map_concurrently(&keys, list_below).await;
            }
            let included =
                Some(self.get_included()?).filter(|i| keys.iter().all(|k| i.contains(k)));
            let scope = Scope {
                selection,
                included: included.as_ref().unwrap_or(selection),
                readable,
                needs_all_files: false,
            };
            Ok(vec![self.fetch_heads(client, &scope).await?.heads])
        };
        let paths: BTreeSet<_> = match is_bulk {
            true => list_directories(selection.get_common_prefix()).collect(),
            false => keys.iter().flat_map(|key| list_directories(key).chain([*key])).collect(),
        };
        let fetch_heads = async |key: &str| {
            let heads = client.get_heads(&self.get_server_path(key)?).await;
            let heads = ignore_error(heads, ErrorCode::Forbidden)?.unwrap_or_default();
            Ok((key.to_owned(), self.convert_heads(&heads)))
        };
        let (listings, files) =
            futures::try_join!(fetch_listings, map_concurrently(paths, fetch_heads))?;
        Ok(listings.into_iter().flatten().chain(files).filter(|(_, h)| !h.is_empty()).collect())
    }

    /// Returns the paths that will be both a file and a directory once `unsaved` is saved.
    fn predict_collisions(
        &self,
        unsaved: &[Unsaved],
        mut heads: HeadsByKey,
    ) -> Result<Vec<String>> {
        for Unsaved { key, local, .. } in unsaved.iter().filter(|u| u.is_new() || u.local.is_none())
        {
            let base = Base { value: get_local_value(local), ..Base::default() };
            heads.insert(key.clone(), vec![Head { base, ..Head::default() }]);
        }
        let new_keys: BTreeSet<_> = unsaved.iter().filter(|u| u.is_new()).map(|u| &u.key).collect();
        let mut collisions = self.find_collisions(&heads)?;
        collisions
            .retain(|key, nested| nested.iter().chain([key]).any(|key| new_keys.contains(key)));
        Ok(collisions.into_keys().collect())
    }

    /// Corrects and records the parents of `unsaved`, and removes the files that need no save.
    async fn choose_parents(
        &mut self,
        client: &Client,
        unsaved: &mut Vec<Unsaved>,
        heads: &HeadsByKey,
        options: &SaveOptions,
        report: &mut SaveReport,
    ) -> Result<()> {
        let known = unsaved.iter_mut().filter(|u| u.is_new() && heads.contains_key(&u.key));
        let adopt = async |unsaved: &mut Unsaved| {
            unsaved.file = self.adopt_heads(client, unsaved, &heads[&unsaved.key]).await?;
            Ok((unsaved.key.clone(), unsaved.file.clone()))
        };
        let mut changed = map_concurrently(known, adopt).await?;
        let is_saved = |u: &mut Unsaved| !u.file.has_unsaved_work(get_local_value(&u.local));
        let saved = unsaved.extract_if(.., is_saved).map(|unsaved| unsaved.file);
        report.outdated.extend(saved.filter(|f| !f.shown_heads.is_empty()).map(|file| file.path));
        let compared = if options.trusts_parents { &mut [] } else { &mut unsaved[..] };
        for index in self.correct_parents(client, compared).await? {
            let Unsaved { key, file, .. } = &unsaved[index];
            report.stale.push(file.path.clone());
            changed.push((key.clone(), file.clone()));
        }
        self.commit_files(changed)
    }

    /// Returns the state of a new file that has `heads` on the server. One that is equal there needs
    /// no save, an old version is only outdated, and any other continues a history that was deleted.
    async fn adopt_heads(
        &self,
        client: &Client,
        unsaved: &Unsaved,
        heads: &[Head],
    ) -> Result<FileState> {
        let (Unsaved { key, local: Some(local), .. }, [.., head]) = (unsaved, heads) else {
            return Ok(unsaved.file.clone());
        };
        let (mut file, adopted) = (unsaved.file.clone(), FileState::create_at_head(head, heads));
        if !is_conflict(heads) && head.base.value == Some(local.value) {
            return Ok(FileState {
                stat: local.get_reliable_stat(),
                is_open: file.is_open,
                ..adopted
            });
        }
        if file.base.is_none() && file.source.is_none() {
            file = self.identify_file(client, key, &file, local).await?;
            if file.base.is_some() {
                return Ok(FileState { shown_heads: heads.to_vec(), ..file });
            }
        }
        if !is_conflict(heads) && head.base.value.is_none() {
            (file.base, file.equal_heads) = (adopted.base, adopted.equal_heads);
        }
        Ok(file)
    }

    /// Makes a new file that has the content of a deleted one a rename of it.
    fn detect_renames(&self, unsaved: &mut [Unsaved]) -> Result<()> {
        let mut deleted = HashMap::new();
        for Unsaved { file, .. } in unsaved.iter().filter(|unsaved| unsaved.local.is_none()) {
            let reference = self.create_reference(&file.path, file.base)?;
            let reference = reference.filter(|reference| reference.content.size > 0);
            deleted.extend(reference.map(|reference| (reference.content, reference)));
        }
        for unsaved in unsaved.iter_mut().filter(|u| u.is_new() && u.file.source.is_none()) {
            let value = get_local_value(&unsaved.local);
            unsaved.file.source = value.and_then(|value| deleted.get(&value.content)).cloned();
        }
        Ok(())
    }

    pub(super) fn plan_entry(&self, unsaved: Unsaved) -> Result<PendingEntry> {
        let is_new = unsaved.is_new();
        let Unsaved { file, local, .. } = unsaved;
        let value = get_local_value(&local);
        let path = match &local {
            Some(local) if is_new && file.source.is_none() => local.location.clone(),
            _ => file.path.clone(),
        };
        // An edit on top of a restored version is an ordinary edit of its parent.
        let source = file
            .source
            .clone()
            .filter(|source| value.is_some_and(|value| is_new || value.content == source.content));
        let is_copy = source.is_some();
        let origin = source.or(self.create_reference(&path, file.base)?);
        let (parents, base_id) = (file.get_parents(), file.get_base_id());
        Ok(PendingEntry { path, parents, value, origin, is_copy, base_id, local })
    }
}
