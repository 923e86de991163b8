//! The unsaved work that remains after a sync has written its target: naming it, or discarding it.

use std::collections::HashSet;

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::apply::Write;
use crate::inspect::InspectionPurpose;
use crate::report::{ChangeKind, Difference, DifferenceKind, Failure, SaveReport, SyncReport};
use crate::save::Unsaved;
use crate::state::Update;
use crate::tree::{is_marker, split_path};
use crate::{IGNORE_FILE, Remote, Selection, Workspace};

impl Workspace {
    /// Turns the failures that unsaved work has caused into differences, since they need a decision.
    pub(super) fn report_blocked_files(&mut self, report: &mut SyncReport) -> Result<()> {
        if report.failures.is_empty() {
            return Ok(());
        }
        let roots = report.failures.iter().filter_map(|failure| failure.path.split('/').next());
        let status = self.get_status(&roots.map(fold_path).collect())?;
        let present = status.files.iter().filter(|file| file.kind != ChangeKind::Deleted);
        let unsaved: Selection = present.map(|file| fold_path(&file.path)).collect();
        let is_blocked = |failure: &mut Failure| {
            let key = fold_path(&failure.path);
            unsaved.intersects(&key) && !unsaved.names_path(&key)
        };
        let blocked: Vec<_> = report.failures.extract_if(.., is_blocked).map(|f| f.path).collect();
        report.add_differences(DifferenceKind::Blocked, blocked);
        Ok(())
    }

    /// Names the selected working files that differ from their versions, unless `report` has them.
    pub(super) fn report_local_changes(
        &mut self,
        selection: &Selection,
        report: &mut SyncReport,
    ) -> Result<()> {
        let status = self.get_status(selection)?;
        let named = report.collect_named_paths();
        for change in status.files.into_iter().filter(|change| !named.contains(&change.path)) {
            let kind = match change.kind {
                ChangeKind::Added => DifferenceKind::Untracked,
                ChangeKind::Modified => DifferenceKind::Modified,
                ChangeKind::Deleted => DifferenceKind::Missing,
            };
            report.differences.push(Difference { path: change.path, kind });
        }
        report.failures.extend(status.failures.into_iter().filter(|f| !named.contains(&f.path)));
        Ok(())
    }

    /// Returns the keys of the tracked files, and of the selected ones that no rule ignores now.
    pub(super) fn list_discardable_keys(&self, selection: &Selection) -> Result<HashSet<String>> {
        let candidates = self.scan_files(selection)?.candidates;
        let mut keys: HashSet<_> = candidates.into_iter().map(|file| file.key).collect();
        for index in self.state.find_range("") {
            let is_tracked = self.state.get_summary(index)?.is_tracked;
            keys.extend(is_tracked.then(|| self.state.get_key(index).into()));
        }
        Ok(keys)
    }

    /// Gives the selected files the values of their versions. Those that have none are removed if
    /// they are in `discardable_keys`, and otherwise named.
    /// Returns whether that changed a file for the first time.
    pub(super) async fn discard_changes(
        &mut self,
        remote: Remote<'_>,
        selection: &Selection,
        discardable_keys: &HashSet<String>,
        report: &mut SyncReport,
    ) -> Result<bool> {
        let (mut update, scan) = (Update::default(), self.scan_files(selection)?);
        let mut inspected = SaveReport { failures: scan.failures, ..SaveReport::default() };
        let mut unsaved = self.find_unsaved_files(
            InspectionPurpose::Comparison,
            scan.candidates,
            &mut update,
            &mut inspected,
        );
        report.add_differences(DifferenceKind::Busy, inspected.skipped);
        let was_ignored = |Unsaved { key, file, .. }: &mut Unsaved| {
            !file.is_tracked() && !is_marker(key) && !discardable_keys.contains(key)
        };
        let kept: Vec<_> = unsaved.extract_if(.., was_ignored).map(|u| u.file.path).collect();
        report.add_differences(DifferenceKind::Untracked, kept);
        // An edited or missing ignore file must not expose the files that the saved one ignores.
        let is_ignore_file = |unsaved: &Unsaved| split_path(&unsaved.key).1 == IGNORE_FILE;
        if unsaved.iter().any(is_ignore_file) {
            unsaved.retain(is_ignore_file);
        }
        // A change of case is undone only if the state has it.
        unsaved.iter().for_each(|unsaved| update.put_file(&unsaved.key, &unsaved.file));
        self.state.commit_update(update)?;
        let writes = unsaved.into_iter().map(|unsaved| {
            let target = self.create_reverted_state(&unsaved.file);
            Write::new(unsaved.key, unsaved.file, unsaved.local, target)
        });
        let discarded = self.write_files(remote, writes.collect(), Update::default()).await?;
        let named = report.collect_named_paths();
        let is_new = |failure: &Failure| !named.contains(&failure.path);
        report
            .failures
            .extend(inspected.failures.into_iter().chain(discarded.failures).filter(is_new));
        let written: HashSet<_> = report.files.iter().map(|file| &file.path).collect();
        let has_progress = discarded.files.iter().any(|file| !written.contains(&file.path));
        report.files.extend(discarded.files);
        Ok(has_progress)
    }
}
