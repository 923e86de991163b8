//! The records that belong to no file, each with its type.

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;

use deltastore_client::Result;
use deltastore_model::api::DepotPosition;
use deltastore_model::{ChangeId, Content, VersionId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::selection::Selection;
use crate::state::checkpoint::Checkpoint;
use crate::state::file::FileValue;
use crate::state::locks::{HeldLocks, LockHolder};
use crate::state::numbering::Numbering;
use crate::state::pending::{
    ConcurrentDeletions, PendingChecks, PendingLock, PendingSave, PendingTransfer, PendingWrites,
    RetainedFile,
};
use crate::state::pending_merge::PendingMerge;
use crate::state::pins::{Pin, Pins};
use crate::state::replacements::Replacement;
use crate::state::sentinels::Sentinel;
use crate::state::{State, Update};

/// The key of a value of type `T`. It starts with NUL, which no path contains.
pub struct Setting<T> {
    pub key: &'static str,
    value: PhantomData<T>,
}

impl<T> Setting<T> {
    pub const fn new(key: &'static str) -> Self {
        Self { key, value: PhantomData }
    }
}

pub const PREFIX: Setting<String> = Setting::new("\0prefix");
/// The prefixes before the last switches, the latest first.
pub const FORMER_PREFIXES: Setting<Vec<String>> = Setting::new("\0former_prefixes");
/// By folded depot, the changes of `Numbering::unnumbered` in the branches that `switch` has left. The next
/// save in that depot follows them.
pub const FORMER_CHANGES: Setting<BTreeMap<String, BTreeSet<ChangeId>>> =
    Setting::new("\0former_changes");
/// Where the workspace was when it was last opened.
pub const ROOT: Setting<String> = Setting::new("\0root");
/// A random value that is replaced whenever `ROOT` is. Only a copy of the workspace shares it.
pub const WORKSPACE_ID: Setting<String> = Setting::new("\0workspace_id");
/// Without it, the workspace holds its locks under its current root, with an empty suffix.
pub const LOCK_HOLDER: Setting<LockHolder> = Setting::new("\0lock_holder");
/// Present until `identify_holder` has run, if the state had locks but no `ROOT`.
pub const HAS_UNKNOWN_HOLDER: Setting<bool> = Setting::new("\0has_unknown_holder");
/// Present in a state of 0.3.1 or earlier, until `fetch_missing_file_ids` has run.
pub const LACKS_FILE_IDS: Setting<bool> = Setting::new("\0lacks_file_ids");
/// By key, the deletion that a new file without a source succeeds, and its written content. See
/// `executor::added_files`.
pub const ADDED_FILES: Setting<BTreeMap<String, (Option<VersionId>, Content)>> =
    Setting::new("\0added_contents");
pub const ALIASES: Setting<Aliases> = Setting::new("\0aliases");
pub const OBSOLETE_DIRECTORIES: Setting<ObsoleteDirectories> =
    Setting::new("\0obsolete_directories");
pub const CHECKPOINT: Setting<Checkpoint> = Setting::new("\0checkpoint");
pub const INCLUDED: Setting<Selection> = Setting::new("\0included");
/// The paths that a sync has brought to the heads.
pub const SYNCED_PATHS: Setting<Selection> = Setting::new("\0synced_paths");
/// The untracked entries that were ignored before a command replaced the ignore files.
pub const PROTECTED_PATHS: Setting<Selection> = Setting::new("\0protected_paths");
/// The ignore files of renamed and deleted directories that still have untracked files.
pub const RETAINED_IGNORE_FILES: Setting<Vec<PatternFile>> =
    Setting::new("\0retained_ignore_files");
/// The newest last.
pub const SENTINELS: Setting<Vec<Sentinel>> = Setting::new("\0sentinels");
/// Present while a restore that loses any version of the workspace shows in `SENTINELS` or in the position.
pub const HAS_COMPLETE_SENTINELS: Setting<bool> = Setting::new("\0has_complete_sentinels");
pub const RETAINED_FILES: Setting<Vec<RetainedFile>> = Setting::new("\0retained_files");
/// The stored versions that became the parents of working files when a restore lost their successors.
pub const LOST_EDIT_PARENTS: Setting<BTreeSet<VersionId>> = Setting::new("\0lost_edit_parents");
pub const LOCKS: Setting<HeldLocks> = Setting::new("\0locks");
/// The keys that a running `edit` or `lock` has requested, and whose locks end unless it succeeds.
pub const UNCONFIRMED_LOCKS: Setting<BTreeSet<String>> = Setting::new("\0unconfirmed_locks");
pub const INHERITED_PATTERNS: Setting<InheritedFiles> = Setting::new("\0inherited_patterns");
/// The pattern files below the prefix of which the workspace had no version. It is absent until they
/// are first fetched.
pub const UNSYNCED_PATTERNS: Setting<InheritedFiles> = Setting::new("\0unsynced_patterns");
/// The lockable patterns that the permissions of the working files follow.
pub const APPLIED_PATTERNS: Setting<Vec<PatternFile>> = Setting::new("\0applied_patterns");
pub const PINS: Setting<Pins> = Setting::new("\0pins");
/// For each pin that is not that of the whole workspace to a number, its tree's ignore files above the
/// pinned paths, sorted. A directory without one has an empty file.
pub const PINNED_IGNORE_FILES: Setting<Vec<(Pin, Vec<PatternFile>)>> =
    Setting::new("\0pinned_ignore_files");
pub const NUMBERING: Setting<Numbering> = Setting::new("\0numbering");
/// Present once a command has written a merge. Another program may copy its conflict markers anywhere.
pub const HAS_MERGED: Setting<bool> = Setting::new("\0has_merged");
/// The key and the parent of the working file that `resolve --into` replaces with someone else's edit,
/// and the value of that edit.
pub const REPLACED_HEAD: Setting<(String, VersionId, FileValue)> = Setting::new("\0replaced_head");
/// By key.
pub const CONCURRENT_DELETIONS: Setting<BTreeMap<String, ConcurrentDeletions>> =
    Setting::new("\0concurrent_deletions");
/// The id and the paths of each save that lacks its last change.
pub const UNFINISHED_SAVES: Setting<Vec<(String, Selection)>> = Setting::new("\0unfinished_saves");
pub const PENDING_CHECKS: Setting<PendingChecks> = Setting::new("\0pending_checks");
pub const PENDING_LOCK: Setting<PendingLock> = Setting::new("\0pending_lock");
pub const PENDING_MERGE: Setting<PendingMerge> = Setting::new("\0pending_merge");
/// The tree of the workspace's branch on which `PENDING_MERGE` was decided.
pub const MERGE_DESTINATION: Setting<DepotPosition> = Setting::new("\0merge_destination");
/// By key, the records that `PENDING_WRITES` have replaced in advance.
pub const PENDING_REPLACEMENTS: Setting<Vec<(String, Replacement)>> =
    Setting::new("\0pending_replacements");
pub const PENDING_SAVE: Setting<PendingSave> = Setting::new("\0pending_save");
/// The files of `PENDING_SAVE` that `edit` has marked since. Its record keeps their marks.
pub const REOPENED_KEYS: Setting<BTreeSet<String>> = Setting::new("\0reopened_keys");
/// The prefix of a `switch` that may have given files versions of that branch.
pub const PENDING_SWITCH: Setting<String> = Setting::new("\0pending_switch");
pub const PENDING_TRANSFER: Setting<PendingTransfer> = Setting::new("\0pending_transfer");
/// The shelf of an `unshelve` that may have applied a chain of renames in part, and by key, the values that
/// it gives the paths of its chains.
pub const PENDING_UNSHELVE: Setting<(String, BTreeMap<String, Option<FileValue>>)> =
    Setting::new("\0pending_unshelve");
pub const PENDING_WRITES: Setting<PendingWrites> = Setting::new("\0pending_writes");

/// The names on disk that differ from a version's although the user did not rename them, by key.
/// The key of a directory ends with `/`. `None` stands for any name, until the entry is created.
pub type Aliases = BTreeMap<String, Option<String>>;

/// The keys of the empty directories that a command had to leave, such as its current directory or
/// a mount point. They are not unsaved work, and each later removal tries them again.
pub type ObsoleteDirectories = BTreeSet<String>;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PatternFile {
    /// The folded server path of its directory, with a final `/`.
    pub prefix: String,
    pub content: Vec<u8>,
}

/// In each list, a directory's file precedes those below it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct InheritedFiles {
    pub lockable_files: Vec<PatternFile>,
    pub ignore_files: Vec<PatternFile>,
}

impl State {
    pub fn get_or_default<T: DeserializeOwned + Default>(&self, setting: Setting<T>) -> Result<T> {
        Ok(self.get_setting(setting)?.unwrap_or_default())
    }

    /// Adds the result of `change` to `update`. Call it once for a setting and an update.
    pub fn change_setting<T: Clone + Default + PartialEq + Serialize + DeserializeOwned>(
        &self,
        update: &mut Update,
        setting: Setting<T>,
        change: impl FnOnce(&mut T),
    ) -> Result<()> {
        let previous: T = self.get_or_default(Setting::new(setting.key))?;
        let mut value = previous.clone();
        change(&mut value);
        if value != previous {
            update.put_setting(setting, &value);
        }
        Ok(())
    }

    /// Returns the directories that the workspace holds.
    pub fn get_included(&self) -> Result<Selection> {
        Ok(self.get_setting(INCLUDED)?.unwrap_or_else(Selection::select_all))
    }

    pub fn get_locks(&self) -> Result<HeldLocks> {
        self.get_or_default(LOCKS)
    }

    pub fn commit_locks(&mut self, change: impl FnOnce(&mut HeldLocks)) -> Result<()> {
        let mut update = Update::default();
        self.change_setting(&mut update, LOCKS, change)?;
        self.commit_update(update)
    }

    /// Clears `UNCONFIRMED_LOCKS`. Unless `is_confirmed`, it starts the release of those locks.
    pub fn finish_locking(&mut self, is_confirmed: bool) -> Result<()> {
        let Some(mut keys) = self.get_setting(UNCONFIRMED_LOCKS)? else { return Ok(()) };
        let mut update = Update::default();
        update.remove_setting(UNCONFIRMED_LOCKS);
        self.change_setting(&mut update, LOCKS, |locks| {
            keys.retain(|key| !is_confirmed && locks.holds_exclusive(key));
            keys.iter().for_each(|key| locks.start_release(key))
        })?;
        self.commit_update(update)
    }

    /// Returns the keys whose locks the pending save ends if it arrives.
    pub fn list_ending_locks(&self) -> Result<BTreeSet<String>> {
        Ok(self.get_or_default(PENDING_SAVE)?.list_ending_locks(&self.get_locks()?))
    }

    pub fn get_pins(&self) -> Result<Pins> {
        self.get_or_default(PINS)
    }
}
