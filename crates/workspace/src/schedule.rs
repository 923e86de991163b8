//! Turning the target of a sync into state changes and writes, by inspecting the working files.

use std::collections::HashSet;

use deltastore_client::Result;

use crate::Workspace;
use crate::apply::Write;
use crate::collision::Collisions;
use crate::inspect::{LocalFile, get_local_value};
use crate::plan::{Action, ConflictPolicy, Step, choose_action, choose_step};
use crate::report::{Conflict, Difference, DifferenceKind, Failure, SyncReport};
use crate::state::{FileState, Head, Update, is_conflict};
use crate::sync::SyncOptions;
use crate::target::HeadsByKey;

/// A file whose target is not its parent.
struct Advance<'a> {
    key: &'a str,
    file: FileState,
    heads: &'a [Head],
    target: FileState,
}

/// What a sync has decided so far.
struct Schedule<'a> {
    workspace: &'a Workspace,
    is_exact: bool,
    update: Update,
    writes: Vec<Write>,
    report: &'a mut SyncReport,
}

/// Returns `file` with `heads` recorded, so that the next sync considers it again.
fn postpone_file(file: FileState, heads: &[Head]) -> FileState {
    FileState { shown_heads: heads.to_vec(), ..file }
}

impl Schedule<'_> {
    fn report_conflict(&mut self, heads: &[Head], parent: &FileState) {
        if is_conflict(heads) {
            self.report.conflicts.push(Conflict::new(&heads[0].path, heads, parent.get_base_id()));
        }
    }

    fn choose_action(&self, advance: &Advance, local: &Option<LocalFile>) -> Action {
        let (value, target) = (get_local_value(local), &advance.target);
        let action = match choose_action(&advance.file, value, target) {
            action @ (Action::Write | Action::Adopt) => action,
            _ if self.is_exact && value == target.get_base_value() => Action::Adopt,
            _ if self.is_exact => Action::Write,
            action => action,
        };
        let is_busy = || local.as_ref().is_some_and(|l| self.workspace.is_open_for_writing(l));
        if action == Action::Write && is_busy() { Action::KeepBusy } else { action }
    }

    fn add_advance(&mut self, advance: Advance, local: Result<Option<LocalFile>>) {
        let action = local.as_ref().map(|local| self.choose_action(&advance, local));
        let Advance { key, file, heads, target } = advance;
        let is_advanced = matches!(action, Ok(Action::Adopt | Action::Rebase | Action::Write));
        self.report_conflict(heads, if is_advanced { &target } else { &file });
        let describe_file = || Conflict::new(&file.path, heads, None);
        match action {
            Err(error) => self.report.failures.push(Failure::new(&file.path, error)),
            Ok(Action::KeepOpen) => self.report.open.push(describe_file()),
            Ok(Action::KeepUnsaved) => self.report.unsaved.push(describe_file()),
            Ok(Action::KeepBusy) => {
                let path = file.path.clone();
                self.report.differences.push(Difference { path, kind: DifferenceKind::Busy });
            }
            Ok(Action::Adopt) => {
                let stat = local.ok().flatten().and_then(|local| local.get_reliable_stat());
                return self.update.put_file(key, &FileState { stat, ..target });
            }
            Ok(Action::Rebase) => {
                let FileState { source, source_mode, is_removed, .. } = file;
                let rebased = FileState { source, source_mode, is_removed, ..target };
                return self.update.put_file(key, &rebased);
            }
            Ok(Action::Write) => {
                let file = postpone_file(file, heads);
                return self.writes.push(Write::new(
                    key.into(),
                    file,
                    local.ok().flatten(),
                    target,
                ));
            }
        }
        self.update.put_file(key, &postpone_file(file, heads));
    }
}

impl Workspace {
    /// Returns the files that cannot be written because of `collisions`. The directory is written,
    /// unless the working tree has the file and `options` do not allow its removal.
    fn find_blocked_keys<'a>(
        &self,
        collisions: &'a Collisions,
        options: &SyncOptions,
        report: &mut SyncReport,
    ) -> Result<HashSet<&'a String>> {
        let mut blocked = HashSet::new();
        for (key, nested_keys) in collisions {
            let file = self.state.find_file(key, key)?;
            let value = get_local_value(&self.find_local_file(key, &file).unwrap_or_default());
            let is_protected = !options.is_exact && (file.is_open || file.has_unsaved_work(value));
            if value.is_some() && (is_protected || options.on_conflict == ConflictPolicy::Fail) {
                blocked.extend(nested_keys);
                report.add_differences(DifferenceKind::Modified, is_protected.then_some(file.path));
            } else {
                blocked.insert(key);
            }
        }
        Ok(blocked)
    }

    pub(super) fn plan_files(
        &self,
        heads: &HeadsByKey,
        collisions: &Collisions,
        options: &SyncOptions,
        report: &mut SyncReport,
    ) -> Result<(Update, Vec<Write>)> {
        let blocked = self.find_blocked_keys(collisions, options, report)?;
        let (update, writes, is_exact) = (Update::default(), Vec::new(), options.is_exact);
        let mut schedule = Schedule { workspace: self, is_exact, update, writes, report };
        let mut advances = Vec::new();
        for (key, heads) in heads {
            let file = self.state.find_file(key, heads.first().map_or("", |head| &head.path))?;
            let is_blocked = blocked.contains(key);
            let show_collision = |target| match is_blocked || collisions.contains_key(key) {
                true => postpone_file(target, heads),
                false => target,
            };
            let writable_heads = if is_blocked { &[][..] } else { heads };
            let recorded = match choose_step(&file, writable_heads, options.on_conflict) {
                Step::Advance(target) => {
                    advances.push(Advance { key, file, heads, target: show_collision(target) });
                    continue;
                }
                Step::Record(target) => show_collision(target),
                Step::Undecided => postpone_file(file.clone(), heads),
            };
            schedule.report_conflict(heads, &recorded);
            if recorded != file {
                schedule.update.put_file(key, &recorded);
            }
        }
        let locals =
            self.inspect_files(advances.iter().map(|advance| (advance.key, &advance.file)));
        for (advance, local) in advances.into_iter().zip(locals) {
            schedule.add_advance(advance, local);
        }
        Ok((schedule.update, schedule.writes))
    }
}
