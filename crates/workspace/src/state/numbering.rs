//! What a workspace knows of its depot's log, and what its last complete sync saw.
//!
//! Saves and syncs of the heads work without the log. A checkpoint is only a shortcut: whenever it
//! does not fit, the target is listed in full.

use std::collections::{BTreeSet, HashMap, HashSet};

use deltastore_client::{DepotPosition, Result};
use deltastore_model::ChangeId;
use deltastore_model::limits::PREDECESSOR_COUNT_MAX;
use serde::{Deserialize, Serialize};

use crate::report::WorkspaceNumber;
use crate::selection::Selection;
use crate::state::file::HeadsByKey;
use crate::state::{State, Update, setting};

/// Each save rewrites the checkpoint, so one with more `moved_keys` is dropped.
const MOVED_KEY_BYTES_MAX: usize = 128 << 10;

/// Every file in `scope`, except `moved_keys`, is at the heads that it had in one tree, or has them
/// as `shown_heads`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// If the tree was the heads: its feed cursor for each included directory that is readable.
    pub cursors: Vec<String>,
    /// Set if the tree is exactly that of a number.
    pub position: Option<DepotPosition>,
    /// The paths that were included and readable.
    pub scope: Selection,
    /// The files whose versions other commands have changed since.
    pub moved_keys: BTreeSet<String>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Numbering {
    /// The last position that was seen, by which a restored cluster is noticed.
    pub position: Option<DepotPosition>,
    pub number: WorkspaceNumber,
    /// The changes that were saved or synced and may have no number yet, the latest last.
    pub unnumbered: Vec<ChangeId>,
}

/// The end of this site's log, read before its heads, which therefore include that tree.
pub struct LogEnd {
    pub position: DepotPosition,
    /// Some of the changes up to `position`.
    pub numbered_ids: HashSet<ChangeId>,
}

/// The time of each change that a sync has fetched.
pub type FetchedChanges = HashMap<ChangeId, i64>;

pub fn collect_changes(heads: &HeadsByKey) -> FetchedChanges {
    heads.values().flatten().filter_map(|head| Some((head.change?, head.time_us))).collect()
}

impl Numbering {
    /// Adds `fetched`, which was read after `end`. Without `end`, the number stays.
    pub fn add_changes(mut self, fetched: &FetchedChanges, end: Option<LogEnd>) -> Self {
        let mut times = fetched.clone();
        times.extend(self.unnumbered.iter().map(|id| (*id, i64::MAX)));
        if let Some(LogEnd { position, numbered_ids }) = end {
            numbered_ids.iter().for_each(|id| _ = times.remove(id));
            self.number =
                WorkspaceNumber { number: Some(position.number), has_later_changes: false };
            self.position = Some(position);
        }
        let mut ids = Vec::from_iter(times.keys().copied());
        ids.sort_by_key(|id| (times[id], *id));
        self.unnumbered = ids.split_off(ids.len().saturating_sub(PREDECESSOR_COUNT_MAX));
        self.number.has_later_changes |= !self.unnumbered.is_empty();
        self
    }
}

impl State {
    pub fn get_numbering(&self) -> Result<Numbering> {
        self.get_or_default(setting::NUMBERING)
    }

    /// Returns the change number that the last sync reached.
    pub fn get_number(&self) -> Result<WorkspaceNumber> {
        Ok(self.get_numbering()?.number)
    }

    /// Records that the pending save is stored as `change`, which now stands for its predecessors.
    pub fn record_saved_change(&self, update: &mut Update, change: ChangeId) -> Result<()> {
        let (mut numbering, predecessors) =
            (self.get_numbering()?, self.get_or_default(setting::PENDING_PREDECESSORS)?);
        numbering.unnumbered.retain(|id| !predecessors.contains(id) && *id != change);
        if numbering.unnumbered.len() == PREDECESSOR_COUNT_MAX {
            numbering.unnumbered.remove(0);
        }
        numbering.unnumbered.push(change);
        numbering.number.has_later_changes = true;
        update.put_setting(setting::NUMBERING, &numbering);
        Ok(())
    }

    /// Records that the log no longer has the position that the last sync saw.
    pub fn commit_broken_log(&mut self) -> Result<()> {
        let mut update = Update::default();
        update.remove_setting(setting::CHECKPOINT);
        self.change_setting(&mut update, setting::NUMBERING, |known| {
            known.number = Default::default()
        })?;
        self.commit_update(update)
    }

    pub fn get_checkpoint(&self) -> Result<Option<Checkpoint>> {
        self.get_setting(setting::CHECKPOINT)
    }

    /// Records that `update` changes the versions of `keys`. Call it once for an update.
    pub fn record_moved_keys(
        &self,
        update: &mut Update,
        keys: impl IntoIterator<Item = String>,
    ) -> Result<()> {
        let Some(mut checkpoint) = self.get_checkpoint()? else { return Ok(()) };
        let previous_count = checkpoint.moved_keys.len();
        checkpoint.moved_keys.extend(keys);
        if checkpoint.moved_keys.iter().map(String::len).sum::<usize>() > MOVED_KEY_BYTES_MAX {
            update.remove_setting(setting::CHECKPOINT);
        } else if checkpoint.moved_keys.len() > previous_count {
            update.put_setting(setting::CHECKPOINT, &checkpoint);
        }
        Ok(())
    }
}
