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
    /// The changes that were saved or synced and may have no number yet, the latest last. Releases
    /// through 0.3.0 truncated it to `PREDECESSOR_COUNT_MAX`.
    pub unnumbered: Vec<ChangeId>,
}

/// Returns the time of each change that has one of `heads`.
pub fn collect_changes(heads: &HeadsByKey) -> HashMap<ChangeId, i64> {
    heads.values().flatten().filter_map(|head| Some((head.change?, head.time_us))).collect()
}

/// How much the next save needs a change among its predecessors, the least first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// It has a number, or an earlier sync has dropped it from the list. By its time, if known.
    Obsolete(Option<i64>),
    /// By its index in the list.
    Listed(usize),
    /// By its time.
    Fetched(i64),
    Saved,
}

impl State {
    /// Returns `known` with the changes of `heads`, of which `numbered_ids` have numbers. With
    /// `position`, those are up to it, and `heads` complete its tree; without it, the number stays.
    pub fn add_changes(
        &self,
        mut known: Numbering,
        heads: &HeadsByKey,
        numbered_ids: &HashSet<ChangeId>,
        position: Option<DepotPosition>,
    ) -> Result<Numbering> {
        let fetched = collect_changes(heads);
        let mark_obsolete = |priorities: &mut HashMap<_, _>, id: ChangeId| {
            let obsolete = Priority::Obsolete(fetched.get(&id).copied());
            priorities.entry(id).and_modify(|priority| *priority = obsolete);
        };
        let mut priorities: HashMap<_, _> =
            fetched.iter().map(|(&id, &time_us)| (id, Priority::Fetched(time_us))).collect();
        if let Some(position) = position {
            priorities.retain(|id, _| !numbered_ids.contains(id));
            known.unnumbered.retain(|id| !numbered_ids.contains(id));
            known.number =
                WorkspaceNumber { number: Some(position.number), has_later_changes: false };
            known.position = Some(position);
        }
        if priorities.len() + known.unnumbered.len() > PREDECESSOR_COUNT_MAX {
            for (key, heads) in heads {
                let base_id = self.find_file(key, "")?.get_base_id();
                let parent = heads.iter().find(|head| Some(head.base.id) == base_id);
                if let Some(id) = parent.and_then(|head| head.change) {
                    mark_obsolete(&mut priorities, id);
                }
            }
        }
        let saved_id = self.get_locks()?.saved_change;
        for (index, &id) in known.unnumbered.iter().enumerate() {
            let is_saved = Some(id) == saved_id;
            priorities.insert(id, if is_saved { Priority::Saved } else { Priority::Listed(index) });
        }
        numbered_ids.iter().for_each(|&id| mark_obsolete(&mut priorities, id));
        let mut ids = Vec::from_iter(priorities.keys().copied());
        ids.sort_by_key(|id| (&priorities[id], *id));
        let excess = &ids[..ids.len().saturating_sub(PREDECESSOR_COUNT_MAX)];
        let obsolete_count =
            excess.partition_point(|id| matches!(priorities[id], Priority::Obsolete(_)));
        known.unnumbered = ids.split_off(obsolete_count);
        known.number.has_later_changes |= !known.unnumbered.is_empty();
        Ok(known)
    }

    pub fn get_numbering(&self) -> Result<Numbering> {
        self.get_or_default(setting::NUMBERING)
    }

    /// Returns the change number that the last sync reached.
    pub fn get_number(&self) -> Result<WorkspaceNumber> {
        Ok(self.get_numbering()?.number)
    }

    /// Records that the pending save is stored as `change`, which now stands for its predecessors.
    pub fn record_saved_change(
        &self,
        update: &mut Update,
        change: ChangeId,
        predecessors: &[ChangeId],
    ) -> Result<()> {
        let mut numbering = self.get_numbering()?;
        numbering.unnumbered.retain(|id| !predecessors.contains(id) && *id != change);
        numbering.unnumbered.push(change);
        numbering.number.has_later_changes = true;
        update.put_setting(setting::NUMBERING, &numbering);
        Ok(())
    }

    /// Records that the log no longer has the position that the last sync saw.
    pub fn commit_broken_log(&mut self) -> Result<()> {
        let mut update = Update::default();
        update.remove_setting(setting::CHECKPOINT);
        update.remove_setting(setting::HAS_COMPLETE_SENTINELS);
        self.change_setting(&mut update, setting::NUMBERING, |known| {
            known.number = Default::default()
        })?;
        self.commit_update(update)
    }

    pub fn get_checkpoint(&self) -> Result<Option<Checkpoint>> {
        self.get_setting(setting::CHECKPOINT)
    }

    /// Returns the paths where a working file without a parent is new, and not an old version.
    pub fn get_synced_paths(&self) -> Result<Selection> {
        match self.get_setting(setting::SYNCED_PATHS)? {
            Some(paths) => Ok(paths),
            None => {
                let of_heads = self.get_checkpoint()?.filter(|known| !known.cursors.is_empty());
                Ok(of_heads.map(|checkpoint| checkpoint.scope).unwrap_or_default())
            }
        }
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
