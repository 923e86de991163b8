//! The intentions that are durable before a command acts on them.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::{Result, SaveEntry, SaveRequest, Version, VersionReference};
use deltastore_model::api::MergeRequest;
use deltastore_model::limits::PARENT_COUNT_MAX;
use deltastore_model::{ChangeId, LockRequestId, OperationMark, Origin, VersionId, fold_path};
use serde::{Deserialize, Serialize};

use crate::plan::transfer::Transfer;
use crate::selection::Selection;
use crate::state::file::{Base, FileState, FileValue, Head};
use crate::state::locks::HeldLocks;
use crate::state::pending_merge::PendingMerge;
use crate::state::{State, Update, setting};
use crate::working_copy::LocalFile;

/// The keys that a save has yet to check for the conflicts which no single file's heads show.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PendingChecks {
    /// They may be both a file and a directory.
    pub colliding_keys: BTreeSet<String>,
    /// The old keys of renames, which someone else may have renamed too.
    pub renamed_keys: BTreeSet<String>,
}

/// The changes to the working files that a command has begun.
#[derive(Default, Serialize, Deserialize)]
pub struct PendingWrites {
    pub writes: Vec<PendingWrite>,
    pub renames: Vec<PendingRename>,
}

/// The key of a file, its state after a write, and the value that the write gives it.
pub type PendingWrite = (String, FileState, Option<FileValue>);

/// A file with several deletions among its heads, which may be renames to different paths.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ConcurrentDeletions {
    pub heads: Vec<Head>,
    /// The paths that the file has now. It is empty until the cluster has confirmed several.
    pub new_paths: Vec<String>,
}

/// A request for locks that may still arrive, or whose reply did not.
#[derive(Serialize, Deserialize)]
pub struct PendingLock {
    pub idempotency_key: String,
    /// By key.
    pub paths: BTreeMap<String, String>,
    pub is_shared: bool,
}

/// A file that is removed once its successor is in place.
#[derive(Serialize, Deserialize)]
pub struct PendingRename {
    pub old_key: String,
    pub old_value: FileValue,
    pub new_key: String,
}

/// A removed working file whose version no site has confirmed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RetainedFile {
    /// Where it is now, relative to the workspace root.
    pub location: String,
    /// The key of the version `id`.
    pub key: String,
    pub id: VersionId,
}

/// A `mv` or `cp` that has not written all its files yet.
#[derive(Serialize, Deserialize)]
pub struct PendingTransfer {
    pub transfer: Transfer,
    /// The source and the destination that the user gave.
    pub argument_keys: [String; 2],
    /// The source key and the destination path of each file.
    pub files: Vec<(String, String)>,
}

/// One version to create.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PendingEntry {
    pub path: String,
    /// Those beyond `PARENT_COUNT_MAX` are merged by further versions.
    pub parents: Vec<VersionId>,
    /// `None` for a deletion.
    pub value: Option<FileValue>,
    /// The first parent, the source of a copy, or a new file's base: what the entry is stored against.
    pub origin: Option<VersionReference>,
    pub is_copy: bool,
    /// It is part of the version's id, so a retry repeats it. A save of 0.3.1 has none.
    pub recorded_origin: Option<Origin>,
    /// The version that the working file derived from when the entry was planned.
    pub base_id: Option<VersionId>,
    /// The working file. It is found again after an interruption.
    #[serde(skip)]
    pub local: Option<LocalFile>,
}

/// A change whose outcome is not recorded yet, with all that its retry repeats.
#[derive(Default, Serialize, Deserialize)]
pub struct PendingSave {
    pub idempotency_key: String,
    pub message: String,
    pub keeps_open: bool,
    pub entries: Vec<PendingEntry>,
    /// By key, the last grant of each file as the save was planned. It ends no later one. `None` if those
    /// are unknown.
    pub grants: Option<BTreeMap<String, LockRequestId>>,
    pub predecessors: Vec<ChangeId>,
    pub mark: Option<OperationMark>,
    pub merge: Option<MergeRequest>,
}

impl PendingSave {
    pub fn new(message: &str, keeps_open: bool, entries: Vec<PendingEntry>) -> Self {
        let idempotency_key = deltastore_client::create_idempotency_key();
        Self { idempotency_key, message: message.into(), keeps_open, entries, ..Self::default() }
    }

    pub fn list_keys(&self) -> impl Iterator<Item = String> {
        self.entries.iter().map(|entry| fold_path(&entry.path))
    }

    pub fn intersects(&self, selection: &Selection) -> bool {
        self.list_keys().any(|key| selection.contains(&key))
    }

    pub fn records_merge(&self, PendingMerge { request, .. }: &PendingMerge) -> bool {
        let own = self.merge.as_ref();
        own.is_some_and(|own| (&own.source, own.number) == (&request.source, request.number))
    }

    /// Returns the keys of the `locks` that this save ends if it arrives.
    pub fn list_ending_locks(&self, locks: &HeldLocks) -> BTreeSet<String> {
        let grants = self.grants.iter().flatten();
        let current = grants.filter(|(key, id)| locks.get_last_grant(key) == Some(**id));
        current.map(|(key, _)| key.clone()).collect()
    }

    pub fn create_request(&self, entries: Vec<SaveEntry>) -> SaveRequest {
        let (idempotency_key, message) = (self.idempotency_key.clone(), self.message.clone());
        SaveRequest { idempotency_key, message, author: None, time: None, entries }
    }
}

impl Update {
    pub fn remove_pending_save(&mut self) {
        self.remove_setting(setting::PENDING_SAVE);
        self.remove_setting(setting::REOPENED_KEYS);
    }
}

impl State {
    pub fn discard_pending_save(&mut self) -> Result<()> {
        let mut update = Update::default();
        update.remove_pending_save();
        self.commit_update(update)
    }

    /// Adds to `update` that the marks of `keys` are newer than the pending save.
    pub fn record_reopened_keys<'a>(
        &self,
        update: &mut Update,
        keys: impl Iterator<Item = &'a String>,
    ) -> Result<()> {
        let Some(save) = self.get_setting(setting::PENDING_SAVE)? else { return Ok(()) };
        let saved_keys = BTreeSet::from_iter(save.list_keys());
        self.change_setting(update, setting::REOPENED_KEYS, |reopened| {
            reopened.extend(keys.filter(|key| saved_keys.contains(*key)).cloned())
        })
    }
}

impl PendingEntry {
    /// Returns the parents that the version number `round` merges, apart from the previous version.
    pub fn get_parents(&self, round: usize) -> &[VersionId] {
        let get_end =
            |round: usize| (1 + (round + 1) * (PARENT_COUNT_MAX - 1)).min(self.parents.len());
        &self.parents[round.checked_sub(1).map_or(0, get_end)..get_end(round)]
    }

    pub fn matches_version(&self, version: &Version) -> bool {
        version.parents == self.get_parents(0) && Base::from_version(version).value == self.value
    }
}
