//! `sync`: bringing working files to a target, and naming every file that still differs from it.

use std::collections::{BTreeSet, HashSet};

use deltastore_client::{Error, Result};

use crate::checkpoint::Checkpoint;
use crate::collision::has_content;
use crate::numbering::{LOG_TIMEOUT, Numbering, collect_changes};
use crate::plan::ConflictPolicy;
use crate::report::{Conflict, Difference, DifferenceKind, StatusReport, SyncReport};
use crate::selection::list_directories;
use crate::state::{FileState, Setting, Update};
use crate::target::{HeadsByKey, Scope, SyncTarget, Target};
use crate::{Remote, Selection, Workspace};

#[derive(Clone, Debug, Default)]
pub struct SyncOptions {
    pub target: SyncTarget,
    pub on_conflict: ConflictPolicy,
    /// Discards unsaved changes, and untracked files that are not ignored.
    pub is_exact: bool,
    /// Replaces the stored list of the directories that the workspace holds.
    pub included: Option<Selection>,
}

impl Workspace {
    /// Brings the selected files to the target. Files that hold unsaved work, that are open, that
    /// are newer than this site's heads or that cannot be written keep their content and their
    /// parent, and are reported.
    pub async fn sync_files(
        &mut self,
        remote: Remote<'_>,
        selection: &Selection,
        options: &SyncOptions,
    ) -> Result<SyncReport> {
        let mut report = self.update_files(remote, selection, options).await?;
        self.settle_locks(remote.client, &mut report.locks).await;
        Ok(report)
    }

    /// Like `sync_files`, without checking this workspace's locks.
    pub(super) async fn update_files(
        &mut self,
        remote: Remote<'_>,
        selection: &Selection,
        options: &SyncOptions,
    ) -> Result<SyncReport> {
        if options.included.is_some() && !selection.is_all() {
            let message = "--include applies to the whole workspace; give no PATH with it";
            return Err(Error::InvalidOptions(message.into()));
        }
        let (rights, is_restored) = self.fetch_server_state(remote.client, LOG_TIMEOUT).await?;
        self.record_stored_save(remote.client).await?;
        let included = &options.included.clone().map_or_else(|| self.get_included(), Ok)?;
        let scope =
            Scope { selection, included, readable: &rights.readable, needs_all_files: false };
        let discardable =
            options.is_exact.then(|| self.list_discardable_keys(selection)).transpose()?;
        self.fetch_inherited_patterns(remote.client, included).await?;
        let mut report = self.apply_target(remote, &scope, options).await?;
        // Only now are the ignore files those of the target. What is discarded may have blocked a
        // file, or hidden others.
        while let Some(keys) = &discardable
            && self.discard_changes(remote, selection, keys, &mut report).await?
        {
            let files = report.files;
            report = self.apply_target(remote, &scope, options).await?;
            report.files.splice(..0, files);
        }
        self.report_blocked_files(&mut report)?;
        if report.pin.is_some() && !options.is_exact {
            self.report_local_changes(selection, &mut report)?;
        }
        (report.is_cluster_restored, report.number) = (is_restored, self.get_number()?);
        report.differences.sort();
        let conflicts = report.conflicts.iter_mut().chain(&mut report.unsaved);
        // The new path is only a hint, and the files are written already.
        let _ = self.find_moves(remote.client, conflicts).await;
        Ok(report)
    }

    /// Adds to `report` what earlier syncs have recorded about the workspace as a whole.
    pub(super) fn describe_last_sync(&self, report: &mut StatusReport) -> Result<()> {
        let keys = report.conflicts.iter().chain(&report.outdated).map(Conflict::get_key);
        let find_heads =
            |key: String| Ok((key.clone(), self.state.find_file(&key, "")?.shown_heads));
        let heads = keys.map(find_heads).collect::<Result<HeadsByKey>>()?;
        let collisions = self.find_collisions(&heads)?;
        let involved: HashSet<_> = collisions.keys().chain(collisions.values().flatten()).collect();
        let is_outdated = |file: &Conflict| file.heads.iter().any(|head| !head.is_parent);
        report.outdated.retain(|file| is_outdated(file) && !involved.contains(&file.get_key()));
        self.report_collisions(&collisions, &heads, &mut report.conflicts)?;
        report.pin = self.get_pins()?.find_pin("").cloned();
        let included = self.get_included()?;
        report.included =
            included.list_roots().filter(|key| !key.is_empty()).map(Into::into).collect();
        report.number = self.get_number()?;
        let locks = self.get_locks()?;
        for key in locks.held.keys().filter(|key| locks.holds_exclusive(key)) {
            report.locked.push(self.state.find_file(key, key)?.path);
        }
        Ok(())
    }

    /// Returns the directories that the workspace holds.
    pub fn get_included(&self) -> Result<Selection> {
        Ok(self.state.get_setting(Setting::Included)?.unwrap_or_else(Selection::select_all))
    }

    async fn apply_target(
        &mut self,
        remote: Remote<'_>,
        scope: &Scope<'_>,
        options: &SyncOptions,
    ) -> Result<SyncReport> {
        let mut target = self.fetch_target(remote.client, scope, &options.target).await?;
        let mut report = self.complete_target(scope, &mut target)?;
        let is_behind = self.verify_target(remote, scope, &mut target, &mut report).await?;
        let collisions = self.fetch_collisions(remote.client, &mut target.heads).await?;
        let (mut update, writes) =
            self.plan_files(&target.heads, &collisions, options, &mut report)?;
        if is_behind {
            // This site lacks changes of the workspace, so it cannot tell which have numbers.
            target.numbering =
                self.get_numbering()?.add_changes(&collect_changes(&target.heads), None);
        }
        if let Some(included) = &options.included {
            update.put_setting(Setting::Included, included);
        }
        self.record_start(&mut update, scope, &target)?;
        let applied = self.apply_writes(remote, writes, update, Update::default()).await?;
        self.record_end(scope, &target, is_behind)?;
        self.report_collisions(&collisions, &target.heads, &mut report.conflicts)?;
        report.files = applied.files;
        report.failures.extend(applied.failures);
        Ok(report)
    }

    /// Adds to `update` what must be durable before the first working file moves to `target`.
    fn record_start(&self, update: &mut Update, scope: &Scope<'_>, target: &Target) -> Result<()> {
        if target.pin.is_some() {
            let covered = target.tag_scope.as_ref().unwrap_or(scope.selection);
            self.record_pin(update, &covered.intersect(scope.selection), target.pin.as_ref())?;
        }
        if !target.heads.is_empty() {
            // Until the last write, the files are at no number.
            let numbering = Numbering { number: Default::default(), ..target.numbering.clone() };
            update.put_setting(Setting::Numbering, &numbering);
        }
        self.record_moved_keys(update, target.heads.keys().cloned())
    }

    fn record_end(&mut self, scope: &Scope<'_>, target: &Target, is_behind: bool) -> Result<()> {
        let (mut update, numbering) = (Update::default(), &target.numbering);
        if target.pin.is_none() {
            self.record_pin(&mut update, scope.selection, None)?;
        }
        if *numbering != self.get_numbering()? {
            update.put_setting(Setting::Numbering, numbering);
        }
        let is_at_number = target.has_number && !numbering.number.has_later_changes;
        let mut checkpoint = Checkpoint {
            cursors: target.cursors.clone(),
            position: numbering.position.clone().filter(|_| is_at_number),
            scope: scope.get_visible(),
            moved_keys: BTreeSet::new(),
        };
        // A file that was kept although the target lacks it has no heads to show.
        for (key, _) in target.heads.iter().filter(|(_, heads)| heads.is_empty()) {
            checkpoint.moved_keys.extend(self.state.find_file(key, "")?.base.map(|_| key.clone()));
        }
        if scope.selection.is_all()
            && !is_behind
            && self.get_checkpoint()?.as_ref() != Some(&checkpoint)
        {
            update.put_setting(Setting::Checkpoint, &checkpoint);
        }
        self.state.commit_update(update)
    }

    /// Limits `target` to `scope`, and adds the recorded files that it does not list: those that an
    /// earlier sync postponed, or those that must not exist.
    fn complete_target(&mut self, scope: &Scope<'_>, target: &mut Target) -> Result<SyncReport> {
        let Target { heads, tag_scope, .. } = target;
        heads.retain(|key, _| scope.selection.contains(key) && scope.included.contains(key));
        let is_complete = target.checkpoint.is_none();
        let mut report = SyncReport {
            pin: target.pin.clone(),
            is_partial: target.is_partial,
            is_tag_ambiguous: target.is_tag_ambiguous,
            is_empty: is_complete && !heads.values().any(|heads| has_content(heads)),
            failures: self.find_unmatched_paths(scope.selection, heads.keys()),
            ..SyncReport::default()
        };
        if is_complete && scope.selection.is_all() {
            let unmatched = scope.included.list_unmatched(heads.keys());
            report.unmatched_includes = unmatched.into_iter().map(Into::into).collect();
        }
        let (mut update, mut locator) = (Update::default(), self.tree.create_locator());
        let needs_only_marked = !is_complete && tag_scope.is_none() && scope.get_visible().is_all();
        for index in self.state.find_range("") {
            let (is_tracked, is_marked) = self.state.get_flags(index)?;
            if needs_only_marked && !is_marked {
                continue;
            }
            let key = self.state.get_key(index);
            let is_outside_tag = tag_scope.as_ref().is_some_and(|covered| !covered.contains(key));
            if !scope.selection.contains(key) {
                continue;
            } else if is_outside_tag || !scope.readable.contains(key) {
                let path = self.state.get_file(index)?.path;
                if is_outside_tag {
                    let kind = DifferenceKind::OutsideTag;
                    report.differences.extend(is_tracked.then_some(Difference { path, kind }));
                } else if matches!(locator.find_file(key), Ok(None)) {
                    update.put_file(key, &FileState::default());
                    update.remove_setting(Setting::Checkpoint);
                } else {
                    report.differences.push(Difference { path, kind: DifferenceKind::Unreadable });
                }
            } else if (is_complete || !scope.included.contains(key)) && !heads.contains_key(key) {
                heads.insert(key.into(), Vec::new());
            } else if is_marked && !heads.contains_key(key) {
                let shown_heads = self.state.get_file(index)?.shown_heads;
                heads.extend((!shown_heads.is_empty()).then(|| (key.into(), shown_heads)));
            }
        }
        self.state.commit_update(update).map(|()| report)
    }

    /// Corrects the recorded versions of the files of `target`, and takes out of it those that it
    /// would move backward. Returns whether there are any.
    async fn verify_target(
        &mut self,
        remote: Remote<'_>,
        scope: &Scope<'_>,
        target: &mut Target,
        report: &mut SyncReport,
    ) -> Result<bool> {
        self.identify_untracked_files(remote.client, &target.heads).await?;
        // The server accepted the checkpoint, so it has the versions that the checkpoint covers.
        let accepted = self.get_checkpoint()?.filter(|_| target.checkpoint.is_some());
        let needs_check = |key: &str| {
            accepted.as_ref().is_none_or(|checkpoint| {
                !checkpoint.scope.contains(key) || checkpoint.moved_keys.contains(key)
            })
        };
        let must_advance = |key: &str| target.pin.is_none() && scope.included.contains(key);
        let verdicts =
            self.verify_bases(remote.client, &target.heads, needs_check, must_advance).await?;
        // A directory must not displace a file that this site has yet to learn of.
        let is_file_ahead = |key: &str| verdicts.ahead.get(key).is_some_and(FileState::is_tracked);
        target.heads.retain(|key, _| {
            !verdicts.ahead.contains_key(key) && !list_directories(key).any(is_file_ahead)
        });
        let is_behind = !verdicts.ahead.is_empty();
        report.add_differences(DifferenceKind::Lost, verdicts.lost_paths);
        report.add_differences(DifferenceKind::Ahead, verdicts.ahead.into_values().map(|f| f.path));
        Ok(is_behind)
    }
}
