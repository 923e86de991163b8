//! The decisions of `sync`.

use std::collections::HashSet;

use deltastore_client::Result;

use crate::batches::map_batch;
use crate::names::is_marker;
use crate::plan::collision::Collisions;
use crate::plan::{Plan, WorkingFile};
use crate::report::{Conflict, Difference, DifferenceKind, Failure, SyncReport};
use crate::selection::Selection;
use crate::state::State;
use crate::state::file::{FileState, FileValue, Head, HeadsByKey, Relation, is_conflict};
use crate::working_copy::{LocalFile, get_local_value};

const OLD_VERSION_WARNING: &str = "some `unsaved` files equal earlier versions, and may only be outdated. \
    `deltastore save -m TEXT` stores your other work, and lists them. Save each undo by its path; \
    `deltastore revert .` and `deltastore sync` then update the rest";

/// What `sync` does with a file whose heads differ in content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ConflictPolicy {
    /// Leave the working file as it is.
    #[default]
    Fail,
    /// Write the newest head, preferring any content to a deletion.
    Newest,
}

#[derive(Debug, PartialEq)]
enum Step {
    /// Nothing is newer than the file's parent; only its heads are recorded.
    Record(FileState),
    /// The working file needs inspection before it moves to this state.
    Advance(FileState),
    /// The heads conflict, and the policy chooses none.
    Undecided,
}

/// Chooses among `heads`. No heads mean that the target has no such file.
fn choose_step(file: &FileState, heads: &[Head], policy: ConflictPolicy) -> Step {
    let is_parent = |head: &&Head| file.base.is_some_and(|base| base.id == head.base.id);
    let chosen = match (is_conflict(heads), policy) {
        (true, ConflictPolicy::Fail) => return Step::Undecided,
        (true, ConflictPolicy::Newest) => heads.iter().rfind(|head| head.base.value.is_some()),
        (false, _) => heads.iter().max_by_key(|head| head.base.id),
    };
    // Among equal heads the parent stays, unless a clone would spell the path differently.
    let is_equal = |head: &&Head| {
        chosen.is_some_and(|c| (c.base.value, &c.path) == (head.base.value, &head.path))
    };
    let chosen = heads.iter().find(is_parent).filter(is_equal).or(chosen);
    let target = match chosen {
        Some(head) => FileState::create_at_head(head, heads),
        None => FileState::create_untracked(&file.path),
    };
    let mut target = target.succeed_state(file);
    if let Some(head) = chosen.filter(|head| head.base.value.is_some() && !is_parent(head)) {
        target.record_skipped_parents(&head.parents);
    }
    let record_heads =
        |FileState { base, equal_heads, shown_heads, earlier_bases, path, .. }| {
            let has_own_spelling = file.source.is_some() || file.get_base_value().is_none();
            let path = if has_own_spelling { file.path.clone() } else { path };
            Step::Record(FileState {
                path,
                base,
                equal_heads,
                shown_heads,
                earlier_bases,
                ..file.clone()
            })
        };
    // A new equal head may be a rename to this path, which an unsaved deletion must not succeed.
    let needs_inspection = file.get_base_value().is_some()
        && !(file.is_open || file.source.is_some())
        && target.equal_heads.iter().any(|id| !file.equal_heads.contains(id));
    match (file.get_base_value(), target.get_base_value()) {
        _ if file.base == target.base && !needs_inspection => record_heads(target),
        // A new working file succeeds whichever deletion is the latest.
        (None, None) => record_heads(target),
        _ => Step::Advance(FileState { is_open: file.is_open, ..target }),
    }
}

#[derive(Debug, PartialEq)]
enum Action {
    /// The working file has the target's value already.
    Adopt,
    /// Replace, create or remove the working file.
    Write,
    /// The new version has the value of the parent, so unsaved work now derives from it.
    Rebase,
    KeepUnsaved,
    KeepOpen,
    /// Another program has the file open for writing.
    KeepBusy,
    /// The untracked working file is among `SyncPlanner::protected`.
    KeepIgnored,
}

/// Decides how a working file with the value `local` gets from `file` to `target`.
fn choose_action(file: &FileState, local: Option<FileValue>, target: &FileState) -> Action {
    let target_value = target.get_base_value();
    match (file.is_open, file.has_unsaved_work(local)) {
        (true, true) if local != target_value => Action::KeepUnsaved,
        (true, _) => Action::KeepOpen,
        _ if local == target_value => Action::Adopt,
        (false, false) => Action::Write,
        (false, true) if file.get_base_value() == target_value => Action::Rebase,
        (false, true) => Action::KeepUnsaved,
    }
}

/// A file whose target is not its parent. Its working file must be inspected.
pub struct Advance<'a> {
    pub key: &'a str,
    pub file: FileState,
    heads: &'a [Head],
    target: FileState,
}

/// Returns `file` with `heads` recorded, so that the next sync considers it again.
fn postpone_file(file: FileState, heads: &[Head]) -> FileState {
    FileState { shown_heads: heads.to_vec(), ..file }
}

/// Returns `target`, which replaces `file`, as it is recorded until the sync has reported its heads.
fn mark_unreported(mut target: FileState, file: &FileState) -> FileState {
    target.conflict.is_unreported = !target.shown_heads.is_empty()
        && (file.conflict.is_unreported || target.shown_heads != file.shown_heads);
    target
}

/// What a sync has decided so far.
pub struct SyncPlanner<'a> {
    pub policy: ConflictPolicy,
    /// Discards unsaved work.
    pub is_exact: bool,
    /// The files with unsaved work whose target is a fixed tree that does not descend from their parents.
    pub rewound_keys: HashSet<String>,
    /// The paths whose untracked files `is_exact` does not discard.
    pub protected: Selection,
    /// Both paths of unsaved renames. Adopting someone else's deletion of the old path would make one a
    /// copy, and adopting an equal file at the new path would make it a deletion.
    pub renamed_keys: HashSet<String>,
    /// The files with an unsaved merge of heads. They derive from more than their parents.
    pub merged_keys: HashSet<String>,
    pub plan: Plan,
    pub report: &'a mut SyncReport,
}

impl SyncPlanner<'_> {
    fn report_conflict(&mut self, heads: &[Head], parent: &FileState) {
        if is_conflict(heads) {
            self.report.conflicts.push(Conflict::new(&heads[0].path, heads, parent.get_base_id()));
        }
    }

    /// Returns the files that cannot be written because of `collisions`, whose files are `colliding`.
    /// The directory is written, unless the working tree has the file and must keep it.
    fn find_blocked_keys<'a>(
        &mut self,
        collisions: &'a Collisions,
        colliding: Vec<WorkingFile>,
    ) -> HashSet<&'a String> {
        let mut blocked = HashSet::new();
        for ((key, nested_keys), working) in collisions.iter().zip(colliding) {
            let is_protected =
                !self.is_exact && (working.file.is_open || working.has_unsaved_work());
            if working.local.is_some() && (is_protected || self.policy == ConflictPolicy::Fail) {
                blocked.extend(nested_keys);
                self.report.add_differences(
                    DifferenceKind::Modified,
                    is_protected.then_some(working.file.path),
                );
            } else {
                blocked.insert(key);
            }
        }
        blocked
    }

    /// Plans the files of `heads` whose working files stay, and returns the others.
    pub fn list_advances<'a>(
        &mut self,
        state: &State,
        heads: &'a HeadsByKey,
        collisions: &Collisions,
        colliding: Vec<WorkingFile>,
    ) -> Result<Vec<Advance<'a>>> {
        let (blocked, policy) = (self.find_blocked_keys(collisions, colliding), self.policy);
        let steps = map_batch(heads, |(key, heads)| -> Result<_> {
            let file = state.find_file(key, heads.first().map_or("", |head| &head.path))?;
            let writable_heads = if blocked.contains(key) { &[][..] } else { heads };
            Ok((choose_step(&file, writable_heads, policy), file))
        });
        let mut advances = Vec::with_capacity(heads.len());
        for ((key, heads), step) in heads.iter().zip(steps) {
            let show_collision =
                |target| match blocked.contains(key) || collisions.contains_key(key) {
                    true => postpone_file(target, heads),
                    false => target,
                };
            let (step, file) = step?;
            let recorded = match step {
                Step::Advance(target) => {
                    advances.push(Advance { key, file, heads, target: show_collision(target) });
                    continue;
                }
                Step::Record(target) => show_collision(target),
                Step::Undecided => postpone_file(file.clone(), heads),
            };
            self.report_conflict(heads, &recorded);
            let recorded = mark_unreported(recorded, &file);
            if recorded != file {
                self.plan.update.put_file(key, &recorded);
            }
        }
        self.plan.writes.reserve(advances.len());
        Ok(advances)
    }

    fn choose_action(&self, advance: &Advance, value: Option<FileValue>, is_busy: bool) -> Action {
        let action = match choose_action(&advance.file, value, &advance.target) {
            Action::Adopt if self.renamed_keys.contains(advance.key) => Action::KeepUnsaved,
            // The next sync of the heads would take an unsaved reversal for an outdated file.
            Action::Adopt | Action::Rebase if self.rewound_keys.contains(advance.key) => {
                Action::KeepUnsaved
            }
            action @ (Action::Write | Action::Adopt) => action,
            _ if self.is_exact && value == advance.target.get_base_value() => Action::Adopt,
            _ if self.is_exact => {
                let is_untracked = value.is_some() && !advance.file.is_tracked();
                match is_untracked
                    && !is_marker(advance.key)
                    && self.protected.contains(advance.key)
                {
                    true => Action::KeepIgnored,
                    false => Action::Write,
                }
            }
            Action::Rebase if self.merged_keys.contains(advance.key) => Action::KeepUnsaved,
            // An edit that `resolve --into` has moved here does not derive from the new version either.
            Action::Rebase if value.is_some() && self.renamed_keys.contains(advance.key) => {
                Action::KeepUnsaved
            }
            // The new version may be a rename back to this path, which the deletion would undo.
            Action::Rebase if value.is_none() && !self.renamed_keys.contains(advance.key) => {
                Action::KeepUnsaved
            }
            action => action,
        };
        if action == Action::Write && is_busy { Action::KeepBusy } else { action }
    }

    /// Plans `advance`, whose working file is `local`. `is_busy` tells whether that has a writer.
    pub fn add_advance(
        &mut self,
        advance: Advance,
        local: Result<Option<LocalFile>>,
        is_busy: bool,
    ) {
        let action = local
            .as_ref()
            .map(|local| self.choose_action(&advance, get_local_value(local), is_busy));
        let Advance { key, file, heads, target } = advance;
        let is_advanced = matches!(action, Ok(Action::Adopt | Action::Rebase | Action::Write));
        self.report_conflict(heads, if is_advanced { &target } else { &file });
        let describe_file = || Conflict::new(&file.path, heads, None);
        match action {
            Err(error) => self.report.failures.push(Failure::new(&file.path, error)),
            Ok(Action::KeepOpen) => self.report.open.push(describe_file()),
            Ok(Action::KeepUnsaved) => {
                let is_new = file.get_base_value().is_none()
                    && (file.source.is_none() || file.has_relation(Relation::Copy));
                self.report.unsaved.push(Conflict { is_new, ..describe_file() });
                let (key, local) = (key.into(), local.ok().flatten());
                let warnings = &mut self.report.locks.warnings;
                if (WorkingFile { key, file: file.clone(), local }).is_ambiguous_old_version()
                    && !warnings.iter().any(|warning| warning == OLD_VERSION_WARNING)
                {
                    warnings.push(OLD_VERSION_WARNING.into());
                }
            }
            Ok(Action::KeepBusy) => {
                let path = file.path.clone();
                self.report.differences.push(Difference { path, kind: DifferenceKind::Busy });
            }
            Ok(Action::KeepIgnored) => {
                self.report.add_differences(DifferenceKind::Ignored, [file.path.clone()])
            }
            Ok(Action::Adopt) => {
                let stat = local.ok().flatten().and_then(|local| local.get_reliable_stat());
                return self
                    .plan
                    .update
                    .put_file(key, &mark_unreported(FileState { stat, ..target }, &file));
            }
            Ok(Action::Rebase) => {
                let FileState { source, source_mode, is_removed, .. } = file.clone();
                let rebased = FileState { source, source_mode, is_removed, ..target };
                return self.plan.update.put_file(key, &mark_unreported(rebased, &file));
            }
            Ok(Action::Write) => {
                let is_parent = |id| heads.iter().any(|head| head.parents.contains(&id));
                if self.report.pin.is_some() && file.get_base_id().is_some_and(|id| !is_parent(id))
                {
                    self.plan.distant_keys.insert(key.into());
                }
                let file = mark_unreported(postpone_file(file.clone(), heads), &file);
                let working = WorkingFile { key: key.into(), file, local: local.ok().flatten() };
                return self.plan.writes.push(working.create_write(target));
            }
        }
        self.plan.update.put_file(key, &mark_unreported(postpone_file(file.clone(), heads), &file));
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::{ContentHash, VersionId};

    use super::*;
    use crate::state::file::Base;

    fn create_value(byte: u8) -> FileValue {
        FileValue::new(ContentHash([byte; 32]), 1, &Default::default())
    }

    /// The time of a head is its `id`.
    fn create_head(id: u8, content: Option<u8>) -> Head {
        let value = content.map(create_value);
        Head {
            base: Base { id: VersionId([id; 16]), value, ..Base::default() },
            path: "a".into(),
            time_us: id.into(),
            ..Head::default()
        }
    }

    fn create_file(id: u8, content: Option<u8>) -> FileState {
        FileState::create_at_head(&create_head(id, content), &[])
    }

    #[test]
    fn equal_heads_are_no_conflict_and_become_parents() {
        let heads = [create_head(2, Some(7)), create_head(3, Some(7))];
        let Step::Advance(file) =
            choose_step(&create_file(3, Some(7)), &heads, ConflictPolicy::Fail)
        else {
            panic!("only an existing working file derives from a new equal head");
        };
        assert_eq!(file.get_parents(), [VersionId([3; 16]), VersionId([2; 16])]);
        assert!(file.shown_heads.is_empty());
    }

    #[test]
    fn newest_prefers_an_edit_to_a_later_deletion() {
        let heads = [create_head(2, Some(7)), create_head(3, Some(8)), create_head(4, None)];
        let file = create_file(1, Some(6));
        assert_eq!(choose_step(&file, &heads, ConflictPolicy::Fail), Step::Undecided);
        let expected = FileState::create_at_head(&heads[1], &heads).succeed_state(&file);
        assert_eq!(choose_step(&file, &heads, ConflictPolicy::Newest), Step::Advance(expected));
    }

    #[test]
    fn only_a_closed_file_with_its_saved_value_is_ever_written() {
        let contents = [None, Some(1), Some(2), Some(3)];
        for index in 0..128 {
            let [base, local, target] =
                [index % 4, index / 4 % 4, index / 16 % 4].map(|i| contents[i]);
            let file = FileState { is_open: index >= 64, ..create_file(1, base) };
            let action = choose_action(&file, local.map(create_value), &create_file(2, target));
            let is_write_expected = !file.is_open && local == base && local != target;
            assert_eq!(action == Action::Write, is_write_expected, "{base:?} {local:?} {target:?}");
        }
    }
}
