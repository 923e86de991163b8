//! Which disks are in service. Every change of that set counts as a restart of the content store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use deltastore_model::api::{DATA_DISK_NAME, DiskState, DiskStatus};
use deltastore_model::{ContentHash, Name, StorageKey};
use deltastore_store::cache::ContentCache;
use deltastore_store::{ContentStore, Result};
use parking_lot::RwLock;

use super::disk::ContentDisk;
use super::set::DiskSet;
use super::spares::{SpareStore, Spares};
use super::uses::ContentUses;
use crate::rpc::{Failure, Outcome};
use crate::storage::StoreObserver;

pub(super) enum Phase {
    /// Its store is being opened or recovered, so its contents will probably return.
    Opening,
    Online(Arc<ContentDisk>),
    Failed(String),
}

struct Directory {
    phase: Phase,
    disk_id: Option<u64>,
    is_configured: bool,
}

type Directories = BTreeMap<String, Directory>;

struct State {
    directories: Directories,
    set: Arc<DiskSet>,
}

/// The content stores of a node.
pub(crate) struct ContentDisks {
    pub(super) node_name: Name,
    /// The store in the data directory, which is the only one without content directories.
    pub data_disk: Arc<ContentDisk>,
    pub spares: Arc<Spares>,
    pub uses: ContentUses,
    state: RwLock<State>,
}

impl ContentDisks {
    pub fn new(node_name: Name, data_disk: Arc<ContentDisk>, spares: Arc<Spares>) -> Self {
        let set = Arc::new(DiskSet { disks: vec![data_disk.clone()], has_directories: false });
        let state = State { directories: BTreeMap::new(), set }.into();
        Self { node_name, data_disk, spares, uses: ContentUses::default(), state }
    }

    /// The observers are told of each recovery, and of each disk that enters or leaves service.
    pub fn set_observers(&self, observers: Vec<Weak<dyn StoreObserver>>) {
        self.data_disk.store.set_observers(observers);
    }

    /// Returns the cache that all disks and components of the node share.
    pub fn get_cache(&self) -> &ContentCache {
        self.data_disk.store.get_cache()
    }

    pub fn get_set(&self) -> Arc<DiskSet> {
        self.state.read().set.clone()
    }

    /// Runs `operation` on this thread, on the store that has the content, or else on any store.
    pub fn access_content<T>(
        &self,
        (key, hash): (StorageKey, ContentHash),
        operation: impl FnOnce(&ContentStore) -> Result<T>,
    ) -> Outcome<T> {
        self.get_set().find_disk(key, hash).access_contents(operation)
    }

    /// Like `access_content`, for a reader, whom a spare copy serves too.
    pub fn access_readable<T>(
        &self,
        id: (StorageKey, ContentHash),
        operation: impl FnOnce(&ContentStore) -> Result<T>,
    ) -> Outcome<T> {
        match self.find_only_spare(id) {
            Some(spare) => spare.disk.access_contents(operation),
            None => self.access_content(id, operation),
        }
    }

    /// Returns the store of spare copies if it has a content that no disk has intact.
    pub fn find_only_spare(
        &self,
        id @ (key, hash): (StorageKey, ContentHash),
    ) -> Option<Arc<SpareStore>> {
        self.spares
            .find_content(id)
            .filter(|_| !self.get_set().find_disk(key, hash).has_content(key, hash))
    }

    /// Like `DiskSet::list_recent_hashes`, and falls back on the spare copies.
    pub fn list_readable_hashes(&self, key: StorageKey, limit: usize) -> Vec<ContentHash> {
        let hashes = self.get_set().list_recent_hashes(key, limit).unwrap_or_default();
        match self.spares.find_key(key).filter(|_| hashes.is_empty()) {
            Some(spare) => spare.disk.store.list_recent_hashes(key, limit).unwrap_or_default(),
            None => hashes,
        }
    }

    /// Asks for a spare copy of the chain of a content, if this node owns it.
    pub fn record_use(&self, id: (StorageKey, ContentHash)) {
        if self.spares.is_enabled() {
            self.uses.add_content(id);
        }
    }

    /// Converts the result of an operation on a blob or a spool, which uses no index.
    pub fn check_result<T>(&self, result: Result<T>) -> Outcome<T> {
        self.data_disk.store.check_result(result)
    }

    /// Returns whether no disk in service awaits a recovery, which may discard its writes.
    pub fn is_intact(&self) -> bool {
        !self.state.read().set.disks.iter().any(|disk| disk.store.needs_recovery())
    }

    /// Returns whether contents may seem absent only because a disk is being opened or recovered.
    pub fn needs_recovery(&self) -> bool {
        !self.is_intact() || self.get_complete_set().is_err()
    }

    /// Like `get_set`, but fails while a disk is on its way into service.
    pub fn get_complete_set(&self) -> Outcome<Arc<DiskSet>> {
        let state = self.state.read();
        match state.directories.values().any(|entry| matches!(entry.phase, Phase::Opening)) {
            true => Err(Failure::Restarted),
            false => Ok(state.set.clone()),
        }
    }

    /// Like `get_set`, and also returns whether that lacks a configured disk.
    pub fn get_set_and_absence(&self) -> (Arc<DiskSet>, bool) {
        let state = self.state.read();
        (state.set.clone(), state.set.disks.len() <= state.directories.len())
    }

    /// Returns the data directory, followed by the content directories.
    pub fn list_statuses(&self) -> Vec<DiskStatus> {
        let data_status = describe_disk(DATA_DISK_NAME, &Phase::Online(self.data_disk.clone()));
        let state = self.state.read();
        let others =
            state.directories.iter().map(|(name, entry)| describe_disk(name, &entry.phase));
        [data_status].into_iter().chain(others).collect()
    }

    /// Returns whether a directory that is no longer configured has yet to leave service.
    pub fn has_leaving_directory(&self) -> bool {
        self.state.read().directories.values().any(|directory| !directory.is_configured)
    }

    /// Makes `names` the configured directories, and returns those that have to be opened.
    pub(super) fn configure_directories(&self, names: BTreeSet<String>) -> BTreeSet<String> {
        self.update_directories(|directories| {
            directories.retain(|name, directory| {
                directory.is_configured = names.contains(name);
                !matches!(directory.phase, Phase::Failed(_))
            });
            let mut added_names = names;
            added_names.retain(|name| !directories.contains_key(name));
            let create = || Directory { phase: Phase::Opening, disk_id: None, is_configured: true };
            directories.extend(added_names.iter().map(|name| (name.clone(), create())));
            added_names
        })
    }

    /// Returns whether the directory had failed, in which case the caller must open it.
    pub(super) fn reopen_directory(&self, name: &str) -> bool {
        self.update_directories(|directories| {
            let directory = directories.get_mut(name);
            let failed = directory.filter(|directory| matches!(directory.phase, Phase::Failed(_)));
            failed.map(|directory| directory.phase = Phase::Opening).is_some()
        })
    }

    pub(super) fn is_configured(&self, name: &str) -> bool {
        self.state.read().directories.get(name).is_some_and(|directory| directory.is_configured)
    }

    /// Fails if another directory has `disk_id`, since both would use one index.
    pub(super) fn reserve_disk_id(&self, name: &str, disk_id: u64) -> Result<(), String> {
        self.update_directories(|directories| {
            let other = directories.iter().find(|(_, other)| other.disk_id == Some(disk_id));
            if let Some((other_name, _)) = other {
                return Err(format!("it is a copy of directory={other_name}; erase one of them"));
            }
            directories.entry(name.into()).and_modify(|entry| entry.disk_id = Some(disk_id));
            Ok(())
        })
    }

    /// Returns the ids of the content disks if all of them are in service.
    pub(super) fn list_ids_if_all_online(&self) -> Option<BTreeSet<u64>> {
        let get_id = |directory: &Directory| {
            directory.disk_id.filter(|_| matches!(directory.phase, Phase::Online(_)))
        };
        self.state.read().directories.values().map(get_id).collect()
    }

    pub(super) fn set_phase(&self, name: &str, phase: Phase) {
        self.update_directories(|directories| {
            let Some(directory) = directories.remove(name) else { return };
            let is_open = !matches!(phase, Phase::Failed(_));
            if is_open || directory.is_configured {
                let disk_id = directory.disk_id.filter(|_| is_open);
                directories.insert(name.into(), Directory { phase, disk_id, ..directory });
            }
        });
    }

    /// The observers are told under the lock. So a holder that has the same incarnation before and
    /// after its inserts has seen one set throughout.
    fn update_directories<T>(&self, update: impl FnOnce(&mut Directories) -> T) -> T {
        let mut state = self.state.write();
        let result = update(&mut state.directories);
        let mut disks = vec![self.data_disk.clone()];
        for directory in state.directories.values() {
            if let Phase::Online(disk) = &directory.phase {
                disks.push(disk.clone());
            }
        }
        if !disks.iter().map(Arc::as_ptr).eq(state.set.disks.iter().map(Arc::as_ptr)) {
            self.data_disk.store.invalidate_observers();
        }
        state.set = Arc::new(DiskSet { disks, has_directories: !state.directories.is_empty() });
        result
    }
}

/// Passes on the recoveries of the stores in content directories.
impl StoreObserver for ContentDisks {
    fn invalidate_state(&self) {
        self.data_disk.store.invalidate_observers();
    }
}

fn describe_disk(name: &str, phase: &Phase) -> DiskStatus {
    let (directory, state) = (name.into(), DiskState::Opening);
    let status = DiskStatus { directory, state, error: None, content_bytes: 0, free_bytes: 0 };
    match phase {
        Phase::Opening => status,
        Phase::Failed(cause) => {
            DiskStatus { state: DiskState::Failed, error: Some(cause.clone()), ..status }
        }
        Phase::Online(disk) if disk.store.is_read_only() => DiskStatus {
            state: DiskState::Failed,
            error: Some("fsync of its content log fails, so it serves only reads".into()),
            content_bytes: disk.store.get_content_bytes(),
            ..status
        },
        Phase::Online(disk) => DiskStatus {
            state: if disk.is_full() { DiskState::Full } else { DiskState::Online },
            content_bytes: disk.store.get_content_bytes(),
            free_bytes: disk.get_free_bytes(),
            ..status
        },
    }
}
