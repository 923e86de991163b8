//! The records in `.deltastore/`: a `FileState` for each file, and the typed settings.

pub(crate) mod checkpoint;
pub(crate) mod conflict;
pub(crate) mod file;
pub(crate) mod indexes;
pub(crate) mod locks;
mod migration;
pub(crate) mod numbering;
pub(crate) mod operations;
pub(crate) mod pending;
pub(crate) mod pending_merge;
pub(crate) mod pins;
pub(crate) mod records;
pub(crate) mod replacements;
pub(crate) mod sentinels;
pub(crate) mod setting;
pub(crate) mod switch;
pub(crate) mod table;

use std::path::Path;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use deltastore_client::{Error, Result};
use deltastore_scheduler::Phase;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::batches::map_batch;
use crate::state::file::{FileState, FileSummary};
use crate::state::records::is_file_key;
use crate::state::setting::Setting;
pub use crate::state::table::storage::{PageFile, StateFile};
use crate::state::table::{Batch, Durability, FORMAT_VERSION, Table};

fn decode_value<'a, T: Deserialize<'a>>(state_path: &Path, bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| {
        Error::Workspace(format!("{state_path:?} has a record that is not valid: {error}"))
    })
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(192)).expect("state fields are serializable")
}

/// Changes to the state that become durable together.
#[derive(Default)]
pub struct Update(Batch);

impl Update {
    /// Sets the state of the file `key`, or removes a state that holds no information.
    pub fn put_file(&mut self, key: &str, file: &FileState) {
        self.put_value(key.as_bytes(), encode_file_update(file));
    }

    /// Like `put_file` for the key and the state that `describe_file` returns for each of `items`.
    pub fn put_files<'a, T: Send>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        describe_file: impl Fn(T) -> (&'a String, FileState) + Send + Sync,
    ) {
        let records = map_batch(items, |item| {
            let (key, file) = describe_file(item);
            (Bytes::copy_from_slice(key.as_bytes()), encode_file_update(&file).into())
        });
        // Sorted records build a map in linear time.
        self.0.append(&mut records.into_iter().collect());
    }

    /// An empty `value` removes `key`.
    fn put_value(&mut self, key: &[u8], value: impl Into<Bytes>) {
        self.0.insert(Bytes::copy_from_slice(key), value.into());
    }

    /// Returns the spellings of the tracked files that this update sets.
    pub fn list_tracked_paths(&self) -> impl Iterator<Item = &str> {
        let files = self.0.iter().filter(|(key, _)| is_file_key(key));
        let summaries =
            files.filter_map(|(_, value)| postcard::from_bytes::<FileSummary>(value).ok());
        summaries.filter(|summary| summary.is_tracked).map(|summary| summary.path)
    }

    pub fn put_setting<T: Serialize>(&mut self, setting: Setting<T>, value: &T) {
        self.put_value(setting.key.as_bytes(), encode_value(value));
    }

    pub fn remove_setting<T>(&mut self, setting: Setting<T>) {
        self.put_value(setting.key.as_bytes(), Bytes::new());
    }
}

fn encode_file(file: &FileState) -> Vec<u8> {
    encode_value(&(file.is_tracked(), file.is_marked(), file))
}

/// Returns no bytes if `file` holds no information.
fn encode_file_update(file: &FileState) -> Vec<u8> {
    let is_empty = file.base.is_none()
        && !file.is_marked()
        && file.get_recorded_mode() == Default::default()
        && file.list_loaded_bases().all(|base| base.value.is_none());
    if is_empty { Vec::new() } else { encode_file(file) }
}

type SyncLog = Box<dyn FnOnce() -> Result<()> + Send>;

/// A sync of the state that may still be running. The default is complete.
#[derive(Clone, Default)]
pub struct PendingSync(Option<Arc<LazyLock<Result<()>, SyncLog>>>);

impl PendingSync {
    pub fn wait_until_durable(&self) -> Result<()> {
        self.0.as_ref().map_or(Ok(()), |result| LazyLock::force(result).clone())
    }
}

pub struct State {
    file: Arc<dyn StateFile>,
    table: Table,
}

impl State {
    /// Replaces `file` atomically with a state that has `update`.
    pub fn create(file: Arc<dyn StateFile>, is_read_only: bool, update: Update) -> Result<Self> {
        let mut state = Self { table: Table::create(file.clone(), is_read_only), file };
        state.commit_update(update).map(|()| state)
    }

    /// Opens `file`. A state of an older format is replaced by its conversion. With `is_read_only`,
    /// that and all updates stay in memory.
    pub fn open(file: Arc<dyn StateFile>, is_read_only: bool) -> Result<Self> {
        let table = Table::open(file.clone(), is_read_only);
        let state = Self { table: table.map_err(|e| Error::from_io(file.get_path(), e))?, file };
        match state.table.get_format() {
            FORMAT_VERSION => Ok(state),
            _ => Self::create(state.file.clone(), is_read_only, migration::convert_state(&state)?),
        }
    }

    /// Applies `update` atomically, and returns once it and all earlier ones are durable.
    pub fn commit_update(&mut self, update: Update) -> Result<()> {
        self.commit_with(update, Durability::Immediate)
    }

    /// Like `commit_update`, without waiting for the disk. A power loss may undo `update`, so
    /// nothing that follows may rely on it, until the next `commit_update` that is not empty.
    pub fn commit_deferred(&mut self, update: Update) -> Result<()> {
        self.commit_with(update, Durability::Deferred)
    }

    /// Starts to make all updates durable, on another thread.
    pub fn start_sync(&self) -> PendingSync {
        let file = self.file.clone();
        let sync_log = move || file.sync_log().map_err(|e| Error::from_io(file.get_path(), e));
        let sync = PendingSync(Some(Arc::new(LazyLock::new(Box::new(sync_log)))));
        let started = sync.clone();
        tokio::task::spawn_blocking(move || started.wait_until_durable());
        sync
    }

    fn commit_with(&mut self, mut update: Update, durability: Durability) -> Result<()> {
        let is_synced = durability == Durability::Immediate && !update.0.is_empty();
        let _phase = is_synced.then(|| Phase::start("state", || update.0.len()));
        self.update_indexes(&mut update)?;
        self.table.commit_batch(update.0, durability).map_err(|error| self.describe_error(error))
    }

    fn decode_value<'a, T: Deserialize<'a>>(&self, bytes: &'a [u8]) -> Result<T> {
        decode_value(self.file.get_path(), bytes)
    }

    pub fn has_setting<T>(&self, setting: Setting<T>) -> bool {
        self.table.find_resident_value(setting.key.as_bytes()).is_some()
    }

    pub fn get_setting<T: DeserializeOwned>(&self, setting: Setting<T>) -> Result<Option<T>> {
        let bytes = self.table.find_resident_value(setting.key.as_bytes());
        bytes.map(|bytes| self.decode_value(bytes)).transpose()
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
