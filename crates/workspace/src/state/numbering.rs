//! What a workspace knows of its depot's log. Saves and syncs of the heads work without the log.

use std::collections::{HashMap, HashSet};

use deltastore_client::{DepotPosition, Result};
use deltastore_model::ChangeId;
use serde::{Deserialize, Serialize};

use crate::report::WorkspaceNumber;
use crate::state::file::HeadsByKey;
use crate::state::{State, Update, setting};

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

impl State {
    /// Returns `known` with the changes of `heads`, without `numbered_ids`. With `position`, those are
    /// up to it, and `heads` complete its tree; without it, the number stays.
    pub fn add_changes(
        &self,
        mut known: Numbering,
        heads: &HeadsByKey,
        numbered_ids: &HashSet<ChangeId>,
        position: Option<DepotPosition>,
    ) -> Result<Numbering> {
        if let Some(position) = position {
            known.number =
                WorkspaceNumber { number: Some(position.number), has_later_changes: false };
            known.position = Some(position);
        }
        let mut fetched = collect_changes(heads);
        known.unnumbered.iter().for_each(|id| _ = fetched.remove(id));
        let mut fetched = Vec::from_iter(fetched);
        fetched.sort_by_key(|&(id, time_us)| (time_us, id));
        known.unnumbered.extend(fetched.into_iter().map(|(id, _)| id));
        known.unnumbered.retain(|id| !numbered_ids.contains(id));
        // A save names the last ones first.
        let saved_id = self.get_locks()?.saved_change;
        known.unnumbered.sort_by_key(|id| Some(*id) == saved_id);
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
        self.change_setting(update, setting::FORMER_CHANGES, |changes| {
            changes
                .values_mut()
                .for_each(|ids| predecessors.iter().for_each(|id| _ = ids.remove(id)))
        })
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
}
