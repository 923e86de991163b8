//! Replacing the state with one of another branch.

use std::cmp::Ordering;

use bytes::Bytes;
use deltastore_client::Result;
use deltastore_model::fold_path;
use rayon::prelude::*;

use crate::batches::drop_batch;
use crate::prefix::Prefix;
use crate::selection::Selection;
use crate::state::checkpoint::{Checkpoint, Deviation};
use crate::state::file::{Base, FileState, FileValue};
use crate::state::indexes::{ENTRY_VALUE, TRACKED_FILE_COUNT, list_entry_keys};
use crate::state::numbering::Numbering;
use crate::state::records::FileRecord;
use crate::state::sentinels::Sentinel;
use crate::state::table::Table;
use crate::state::{State, Update, encode_file, setting};

const CHUNK_FILE_COUNT: usize = 2048;
/// `save --loaded` may send a request for each.
const FORMER_PREFIX_COUNT_MAX: usize = 8;

/// The settings that describe the directory on disk, and so hold in any branch.
const KEPT_SETTINGS: [&str; 8] = [
    setting::ADDED_FILES.key,
    setting::ROOT.key,
    setting::WORKSPACE_ID.key,
    setting::LOCK_HOLDER.key,
    setting::ALIASES.key,
    setting::OBSOLETE_DIRECTORIES.key,
    setting::INCLUDED.key,
    setting::HAS_MERGED.key,
];

/// A file of the new branch.
pub struct BranchFile {
    pub key: String,
    pub path: String,
    /// `None` if the switch gives it no version.
    pub base: Option<Base>,
    /// Whether `base` does not tell all about its heads.
    pub needs_sync: bool,
}

impl BranchFile {
    pub fn get_value(&self) -> Option<FileValue> {
        self.base?.value
    }
}

impl State {
    /// Returns in key order what `visit` makes of each key of the state or of the sorted `files`, given what
    /// both have of it. It runs on all cores.
    pub fn join_files<T: Send>(
        &self,
        files: &[BranchFile],
        visit: impl Fn(&str, Option<&FileRecord>, Option<&BranchFile>) -> Result<Option<T>> + Sync,
    ) -> Result<impl Iterator<Item = T>> {
        let join_chunk = |start: usize| {
            let end = start + CHUNK_FILE_COUNT;
            let get_bound = |index: usize| {
                Some(&*files[index.checked_sub(1).filter(|_| index < files.len())?].key)
            };
            let mut chunk = files[start..end.min(files.len())].iter().peekable();
            let mut results = Vec::new();
            for record in
                self.iterate_between(&Selection::select_all(), [start, end].map(get_bound))
            {
                let record = record?;
                let mut take_file =
                    |order| chunk.next_if(|file| record.compare_key(&file.key) == order);
                while let Some(file) = take_file(Ordering::Greater) {
                    results.extend(visit(&file.key, None, Some(file))?);
                }
                results.extend(visit(record.get_key(), Some(&record), take_file(Ordering::Equal))?);
            }
            for file in chunk {
                results.extend(visit(&file.key, None, Some(file))?);
            }
            Ok(results)
        };
        let starts = (0..files.len().max(1)).into_par_iter().step_by(CHUNK_FILE_COUNT);
        Ok(starts.map(join_chunk).collect::<Result<Vec<_>>>()?.into_iter().flatten())
    }

    /// Atomically replaces this state of the prefix `old` with one of `new`, whose `files` are at
    /// `checkpoint`. The working files have their values already.
    pub fn replace_branch(
        &mut self,
        [old, new]: [&Prefix; 2],
        files: &[BranchFile],
        checkpoint: Checkpoint,
        sentinel: Option<Sentinel>,
    ) -> Result<()> {
        let described = self.join_files(files, |key, record, file| {
            let Some(file) = file else { return Ok(None) };
            let summary = record.map(FileRecord::get_summary).transpose()?.filter(|s| s.is_tracked);
            // The sync gives a file its new spelling.
            let path = summary.map_or(&*file.path, |summary| summary.path);
            let stat = summary.and_then(|summary| summary.stat);
            let state = FileState { stat, base: file.base, ..FileState::create_untracked(path) };
            let entries = list_entry_keys(key, state.is_marked(), state.base);
            let entries = entries.into_iter().filter(|_| state.base.is_some());
            let mut others = Update::default();
            entries.for_each(|entry| others.put_value(&entry, ENTRY_VALUE));
            if file.needs_sync || path != file.path {
                others.put_deviation(key, Some(&Deviation::Moved));
            }
            let record = state
                .base
                .map(|_| (Bytes::copy_from_slice(key.as_bytes()), encode_file(&state).into()));
            Ok(Some((record, others)))
        })?;
        // The records of the files go to the new pages as they are, without the cost of an `Update`.
        let (mut records, mut update) = (Vec::with_capacity(files.len()), Update::default());
        for (record, others) in described {
            records.extend(record);
            update.0.extend(others.0);
        }
        let tracked_count = files.iter().filter(|file| file.get_value().is_some()).count();
        update.put_setting(TRACKED_FILE_COUNT, &tracked_count);
        for key in KEPT_SETTINGS.map(str::as_bytes) {
            self.table
                .find_resident_value(key)
                .inspect(|value| update.put_value(key, value.to_vec()));
        }
        // An editor may still hold a version of the old branch.
        for (key, mut record) in self.list_replacements()? {
            for (path, _) in &mut record.versions {
                *path = format!("/{}", old.get_server_path(path)?);
            }
            update.put_replacement(&key, &record);
        }
        // A pattern above the old prefix stays as it is, so that the sync finds it changed.
        let mut patterns = self.get_or_default(setting::APPLIED_PATTERNS)?;
        let [old_key, new_key] = [old, new].map(|prefix| fold_path(prefix.as_str()));
        for file in &mut patterns {
            if let Some(directory) = file.prefix.strip_prefix(&old_key) {
                file.prefix = [&new_key, directory].concat();
            }
        }
        update.put_setting(setting::APPLIED_PATTERNS, &patterns);
        let mut former = self.get_or_default(setting::FORMER_PREFIXES)?;
        former.retain(|prefix| prefix != old.as_str());
        former.insert(0, old.as_str().into());
        former.truncate(FORMER_PREFIX_COUNT_MAX);
        update.put_setting(setting::FORMER_PREFIXES, &former);
        let mut changes = self.get_or_default(setting::FORMER_CHANGES)?;
        changes.entry(old.get_folded_depot()).or_default().extend(self.get_numbering()?.unnumbered);
        update.put_setting(setting::FORMER_CHANGES, &changes);
        update.put_setting(setting::PREFIX, &new.as_str().into());
        update.put_setting(setting::LOCKS, &Default::default());
        update.put_setting(setting::SENTINELS, &Vec::from_iter(sentinel));
        update.put_setting(setting::SYNCED_PATHS, &checkpoint.scope);
        let position = checkpoint.position.clone();
        update.put_setting(setting::NUMBERING, &Numbering { position, ..Numbering::default() });
        update.put_setting(setting::CHECKPOINT, &checkpoint);
        let table = Table::create_sorted(self.file.clone(), &records, update.0);
        self.table = table.map_err(|error| self.describe_error(error))?;
        drop_batch(records);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::names::LOCKABLE_FILE;
    use crate::state::table::storage::DiskStateFile;

    #[test]
    fn a_replaced_branch_has_the_records_and_indexes_of_an_update() {
        let directory = tempfile::tempdir().unwrap();
        let create_state = |name, update| {
            State::create(
                Arc::new(DiskStateFile(directory.path().join(name).join("state"))),
                false,
                update,
            )
        };
        let (mut files, mut update) = (Vec::new(), Update::default());
        for index in 0..3000_u64 {
            let key = format!("{index:04}/{}", if index % 7 == 0 { LOCKABLE_FILE } else { "a" });
            let value = FileValue::new(Default::default(), 200 * index, &Default::default());
            let base = Base { value: (index % 5 > 0).then_some(value), ..Base::default() };
            let base = (index % 11 > 0).then_some(base);
            update.put_file(&key, &FileState { base, ..FileState::create_untracked(&key) });
            files.push(BranchFile { path: key.clone(), key, base, needs_sync: false });
        }
        ["updated", "replaced"]
            .iter()
            .for_each(|n| std::fs::create_dir(directory.path().join(n)).unwrap());
        let updated = create_state("updated", update).unwrap();
        let mut replaced = create_state("replaced", Update::default()).unwrap();
        let prefix = Prefix::parse("game").unwrap();
        let checkpoint =
            Checkpoint { cursor: None, position: None, scope: Selection::select_all() };
        replaced.replace_branch([&prefix; 2], &files, checkpoint, None).unwrap();
        let [expected, actual] =
            [updated, State::open(replaced.file, false).unwrap()].map(|state| {
                let records =
                    state.read_range(Bytes::from_static(b"\x01")..Bytes::from_static(b"\xff"));
                (Vec::from_iter(records.map(Result::unwrap)), state.count_tracked_files().unwrap())
            });
        assert!(actual == expected && actual.0.len() > files.len());
    }

    #[test]
    fn a_join_visits_each_key_once_at_any_boundary_of_chunks() {
        let (directory, mut update) = (tempfile::tempdir().unwrap(), Update::default());
        let (format_key, base) = (|index: usize| format!("{index:05}"), Some(Base::default()));
        for key in (0..15_000).step_by(3).map(format_key) {
            update.put_file(&key, &FileState { base, ..FileState::create_untracked(&key) });
        }
        let file = Arc::new(DiskStateFile(directory.path().join("state")));
        let state = State::create(file, false, update).unwrap();
        for file_count in [0, 1, 2 * CHUNK_FILE_COUNT, 2 * CHUNK_FILE_COUNT + 1] {
            let create_file =
                |key| BranchFile { key, path: String::new(), base, needs_sync: false };
            let files =
                Vec::from_iter((1..=file_count).map(|index| create_file(format_key(2 * index))));
            let visit = |key: &str, record: Option<&FileRecord>, file: Option<&BranchFile>| {
                Ok(Some((key.to_owned(), record.is_some(), file.is_some())))
            };
            let expected = (0..15_000).map(|index| {
                (
                    format_key(index),
                    index % 3 == 0,
                    index % 2 == 0 && (1..=file_count).contains(&(index / 2)),
                )
            });
            assert!(
                state.join_files(&files, visit).unwrap().eq(expected.filter(|key| key.1 || key.2))
            );
        }
    }
}
