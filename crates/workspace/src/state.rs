//! The records in `.deltastore/`: a `FileState` for each file, and the typed settings.

pub(crate) mod file;
pub(crate) mod locks;
mod migration;
pub(crate) mod numbering;
pub(crate) mod operations;
pub(crate) mod pending;
pub(crate) mod pins;
pub(crate) mod replacements;
pub(crate) mod sentinels;
pub(crate) mod setting;
pub(crate) mod table;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use deltastore_client::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::names::DIRECTORY_MARKER;
use crate::paths::{join_path, spell_key};
use crate::selection::Selection;
use crate::state::file::{Base, FileState, FileSummary};
use crate::state::setting::Setting;
use crate::state::table::{Batch, Table};

/// The bytes of a state. A write is durable when its call returns.
pub trait StateFile: Send + Sync {
    /// Names the state in errors.
    fn get_path(&self) -> &Path;
    fn read_bytes(&self) -> io::Result<Vec<u8>>;
    /// Replaces everything from `offset` on with `bytes`.
    fn write_tail(&self, offset: usize, bytes: &[u8]) -> io::Result<()>;
    /// Replaces all bytes atomically.
    fn replace_bytes(&self, bytes: &[u8]) -> io::Result<()>;
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(192)).expect("state fields are serializable")
}

/// Changes to the state that become durable together.
#[derive(Default)]
pub struct Update(Batch);

impl Update {
    /// Sets the state of the file `key`, or removes a state that holds no information.
    pub fn put_file(&mut self, key: &str, file: &FileState) {
        let is_empty = file.base.is_none()
            && file.source.is_none()
            && file.shown_heads.is_empty()
            && file.list_loaded_bases().all(|base| base.value.is_none())
            && !file.is_open;
        self.0.put_value(key, &if is_empty { Vec::new() } else { encode_file(file) });
    }

    /// Returns the spellings of the tracked files that this update sets.
    pub fn list_tracked_paths(&self) -> impl Iterator<Item = &str> {
        let files = self.0.list_records().filter(|(key, _)| !key.starts_with(b"\0"));
        let summaries =
            files.filter_map(|(_, value)| postcard::from_bytes::<FileSummary>(value).ok());
        summaries.filter(|summary| summary.is_tracked).map(|summary| summary.path)
    }

    /// Returns the states that this update gives the files whose keys `is_selected` accepts.
    pub fn list_files(
        &self,
        is_selected: impl Fn(&str) -> bool,
    ) -> impl Iterator<Item = (&str, FileState)> {
        self.0.list_records().filter_map(move |(key, value)| {
            let key = str::from_utf8(key).ok().filter(|key| is_selected(key))?;
            Some((key, postcard::from_bytes::<(bool, bool, FileState)>(value).ok()?.2))
        })
    }

    pub fn put_setting<T: Serialize>(&mut self, setting: Setting<T>, value: &T) {
        self.0.put_value(setting.key, &encode_value(value));
    }

    pub fn remove_setting<T>(&mut self, setting: Setting<T>) {
        self.0.put_value(setting.key, &[]);
    }
}

fn encode_file(file: &FileState) -> Vec<u8> {
    let is_marked = file.is_open || file.source.is_some() || !file.shown_heads.is_empty();
    encode_value(&(file.is_tracked(), is_marked, file))
}

pub struct State {
    file: Arc<dyn StateFile>,
    table: Table,
}

impl State {
    pub fn create(file: Arc<dyn StateFile>, update: Update) -> Result<Self> {
        let table = Table::create(file.clone(), update.0);
        Ok(Self { table: table.map_err(|error| Error::from_io(file.get_path(), error))?, file })
    }

    /// Opens `file`. A state of an older format is replaced atomically by its conversion.
    pub fn open(file: Arc<dyn StateFile>) -> Result<Self> {
        let convert_error = |error| Error::from_io(file.get_path(), error);
        let table = Table::open(file.clone()).map_err(convert_error)?;
        let state = Self { file: file.clone(), table };
        match state.table.get_format() {
            1..=4 => Self::create(file, migration::convert_state(&state)?),
            _ => Ok(state),
        }
    }

    pub fn commit_update(&mut self, update: Update) -> Result<()> {
        self.table
            .commit_batch(update.0)
            .map_err(|error| Error::from_io(self.file.get_path(), error))
    }

    fn decode_value<'a, T: Deserialize<'a>>(&self, bytes: &'a [u8]) -> Result<T> {
        postcard::from_bytes(bytes).map_err(|error| {
            Error::Workspace(format!(
                "{:?} has a record that is not valid: {error}",
                self.file.get_path()
            ))
        })
    }

    pub fn has_setting<T>(&self, setting: Setting<T>) -> bool {
        self.table.find_value(setting.key).is_some()
    }

    pub fn get_setting<T: DeserializeOwned>(&self, setting: Setting<T>) -> Result<Option<T>> {
        self.table.find_value(setting.key).map(|bytes| self.decode_value(bytes)).transpose()
    }

    /// Returns the indexes of the files whose keys start with `prefix`.
    pub fn find_range(&self, prefix: &str) -> Range<usize> {
        match prefix {
            "" => self.table.find_range("\0").end..self.table.get_record_count(),
            _ => self.table.find_range(prefix),
        }
    }

    pub fn find_index(&self, key: &str, range: Range<usize>) -> Option<usize> {
        self.table.find_index(key, range)
    }

    pub fn get_key(&self, index: usize) -> &str {
        std::str::from_utf8(self.table.get_key(index)).unwrap_or("\u{fffd}")
    }

    pub fn get_summary(&self, index: usize) -> Result<FileSummary<'_>> {
        self.decode_value(self.table.get_value(index))
    }

    /// Returns `FileSummary::is_tracked` and `is_marked`, without decoding the rest.
    pub fn get_flags(&self, index: usize) -> Result<(bool, bool)> {
        self.decode_value(self.table.get_value(index))
    }

    /// Returns `FileState::path` and `base`, without decoding the rest.
    pub fn get_base(&self, index: usize) -> Result<(&str, Option<Base>)> {
        let (summary, base): (FileSummary, _) = self.decode_value(self.table.get_value(index))?;
        Ok((summary.path, base))
    }

    /// Returns the spelling of `key`, if a working file is expected.
    pub fn find_tracked_path(&self, key: &str) -> Result<Option<&str>> {
        let summary =
            self.table.find_value(key).map(|bytes| self.decode_value::<FileSummary>(bytes));
        Ok(summary.transpose()?.filter(|summary| summary.is_tracked).map(|summary| summary.path))
    }

    pub fn get_file(&self, index: usize) -> Result<FileState> {
        let (_, _, file): (bool, bool, _) = self.decode_value(self.table.get_value(index))?;
        Ok(file)
    }

    /// Returns the keys and states of the selected files whose summaries satisfy `is_included`.
    pub fn list_files(
        &self,
        selection: &Selection,
        is_included: impl Fn(FileSummary) -> bool,
    ) -> Result<Vec<(String, FileState)>> {
        let mut files = Vec::new();
        for index in self.find_range("") {
            if is_included(self.get_summary(index)?) && selection.contains(self.get_key(index)) {
                files.push((self.get_key(index).into(), self.get_file(index)?));
            }
        }
        Ok(files)
    }

    pub fn count_tracked_files(&self) -> Result<usize> {
        self.find_range("").map(|index| Ok(usize::from(self.get_flags(index)?.0))).sum()
    }

    pub fn has_tracked_marker(&self, directory_key: &str) -> Result<bool> {
        Ok(self.find_tracked_path(&join_path(directory_key, DIRECTORY_MARKER))?.is_some())
    }

    /// Returns the state of `key`, or that of an untracked file spelled `path`.
    pub fn find_file(&self, key: &str, path: &str) -> Result<FileState> {
        match self.find_index(key, 0..self.table.get_record_count()) {
            Some(index) => self.get_file(index),
            None => Ok(FileState::create_untracked(&if path == key {
                spell_key(key)
            } else {
                path.into()
            })),
        }
    }
}

#[cfg(test)]
mod tests {
    use deltastore_client::FileStat;
    use deltastore_model::{Content, StorageKey, VersionId};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::file::{Base, FileMode, FileValue};
    use super::*;

    #[test]
    fn mutated_file_states_never_panic() {
        let value = FileValue {
            content: Content { hash: Default::default(), size: 9 },
            mode: FileMode::Executable,
        };
        let (id, storage_key) = (VersionId([1; 16]), StorageKey([2; 8]));
        let base = Base { id, storage_key, value: Some(value), file_id: Some(id.into()) };
        let file = FileState {
            stat: Some(FileStat { size: 9, modified_ns: 1, ..FileStat::default() }),
            base: Some(base),
            equal_heads: vec![VersionId([3; 16])],
            ..FileState::create_untracked("art/hero.png")
        };
        let bytes = encode_file(&file);
        let summary: FileSummary = postcard::from_bytes(&bytes).unwrap();
        assert_eq!((summary.is_tracked, summary.stat), (true, file.stat));
        let mut random = StdRng::seed_from_u64(1);
        let error_count = (0..20_000)
            .filter(|_| {
                let mut mutated = bytes.clone();
                (0..3).for_each(|_| mutated[random.random_range(0..bytes.len())] = random.random());
                postcard::from_bytes::<(bool, bool, FileState)>(&mutated).is_err()
            })
            .count();
        assert!(error_count > 0);
    }
}
