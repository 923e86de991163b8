//! The decision of `sync` for one file. It does no I/O.

use crate::state::{EarlierBase, FileState, FileValue, Head, is_conflict};

/// A save may download each of them, as a delta, to find the one that an edit descends from.
const EARLIER_BASE_COUNT_MAX: usize = 4;

impl FileState {
    /// Returns this state as the successor of `previous`. After an edit, no editor holds an earlier
    /// version.
    pub(super) fn succeed_state(mut self, previous: &Self, is_edit: bool) -> Self {
        let replaced = previous.base.map(|base| EarlierBase { base, may_be_loaded: true });
        let earlier = replaced.into_iter().chain(previous.earlier_bases.iter().copied());
        let earlier = earlier.filter(|earlier| Some(earlier.base) != self.base);
        self.earlier_bases = earlier.take(EARLIER_BASE_COUNT_MAX).collect();
        self.earlier_bases.iter_mut().for_each(|earlier| earlier.may_be_loaded &= !is_edit);
        self
    }
}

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
pub(super) enum Step {
    /// Nothing is newer than the file's parent; only its heads are recorded.
    Record(FileState),
    /// The working file needs inspection before it moves to this state.
    Advance(FileState),
    /// The heads conflict, and the policy chooses none.
    Undecided,
}

/// Chooses among `heads`. No heads mean that the target has no such file.
pub(super) fn choose_step(file: &FileState, heads: &[Head], policy: ConflictPolicy) -> Step {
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
    let target = target.succeed_state(file, false);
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
    match (file.get_base_value(), target.get_base_value()) {
        _ if file.base == target.base => record_heads(target),
        // A new working file succeeds whichever deletion is the latest.
        (None, None) => record_heads(target),
        _ => Step::Advance(FileState { is_open: file.is_open, ..target }),
    }
}

#[derive(Debug, PartialEq)]
pub(super) enum Action {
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
}

/// Decides how a working file with the value `local` gets from `file` to `target`.
pub(super) fn choose_action(
    file: &FileState,
    local: Option<FileValue>,
    target: &FileState,
) -> Action {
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

#[cfg(test)]
mod tests {
    use deltastore_model::{ContentHash, StorageKey, VersionId};

    use super::super::state::Base;
    use super::*;

    fn create_value(byte: u8) -> FileValue {
        FileValue::new(ContentHash([byte; 32]), 1, &Default::default())
    }

    /// The time of a head is its `id`.
    fn create_head(id: u8, content: Option<u8>) -> Head {
        let value = content.map(create_value);
        Head {
            base: Base { id: VersionId([id; 16]), storage_key: StorageKey([0; 8]), value },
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
        let Step::Record(file) =
            choose_step(&create_file(3, Some(7)), &heads, ConflictPolicy::Fail)
        else {
            panic!("the working file derives from a head");
        };
        assert_eq!(file.get_parents(), [VersionId([3; 16]), VersionId([2; 16])]);
        assert!(file.shown_heads.is_empty());
    }

    #[test]
    fn newest_prefers_an_edit_to_a_later_deletion() {
        let heads = [create_head(2, Some(7)), create_head(3, Some(8)), create_head(4, None)];
        let file = create_file(1, Some(6));
        assert_eq!(choose_step(&file, &heads, ConflictPolicy::Fail), Step::Undecided);
        let expected = FileState::create_at_head(&heads[1], &heads).succeed_state(&file, false);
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
