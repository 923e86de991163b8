//! What the last complete sync saw. It is only a shortcut: whenever it does not fit, the target is
//! listed in full.

use std::collections::BTreeMap;

use bytes::Bytes;
use deltastore_client::{DepotPosition, Result};
use deltastore_model::ChangeId;
use serde::{Deserialize, Serialize};

use crate::selection::Selection;
use crate::state::records::{FIRST_RESERVED_BYTE, list_selected_ranges};
use crate::state::{State, Update, encode_value, setting};

/// Precedes the key of a file in that of its `Deviation`.
const DEVIATION_PREFIX: &[u8] = &[FIRST_RESERVED_BYTE, b'v'];

/// Every file in `scope` is at the heads that it had in one tree, or has them as `shown_heads`, unless
/// it is `Deviation::Moved`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// If the tree was the heads, the cursor of the feed of the included directories.
    pub cursor: Option<String>,
    /// The number whose tree differs from that one only in the files with a `Deviation`.
    pub position: Option<DepotPosition>,
    /// The paths that were included and readable.
    pub scope: Selection,
}

/// Why a file may not have the heads that it has at `Checkpoint::position`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Deviation {
    /// A command has changed its version since the checkpoint.
    Moved,
    /// The heads of the checkpoint are by these changes, of which one may have no number or a later one.
    Later(Vec<ChangeId>),
    /// The checkpoint is a tag, which names its version.
    Tagged,
}

/// By key.
pub type Deviations = BTreeMap<String, Deviation>;

impl Update {
    pub(super) fn put_deviation(&mut self, key: &str, deviation: Option<&Deviation>) {
        let value = deviation.map_or_else(Bytes::new, |deviation| encode_value(deviation).into());
        self.put_value(&[DEVIATION_PREFIX, key.as_bytes()].concat(), value);
    }
}

impl State {
    pub fn get_checkpoint(&self) -> Result<Option<Checkpoint>> {
        self.get_setting(setting::CHECKPOINT)
    }

    /// Returns the deviations of the selected files. They mean nothing without a checkpoint.
    pub fn list_deviations(&self, selection: &Selection) -> Result<Deviations> {
        let mut deviations = Deviations::new();
        let ranges = list_selected_ranges(DEVIATION_PREFIX, selection).into_iter();
        for record in ranges.flat_map(|range| self.read_range(range)) {
            let (key, value) = record?;
            let key = String::from_utf8_lossy(&key[DEVIATION_PREFIX.len()..]);
            if selection.contains(&key) {
                deviations.insert(key.into(), self.decode_value(&value)?);
            }
        }
        Ok(deviations)
    }

    /// Adds to `update` what replaces the checkpoint and all deviations.
    pub fn record_checkpoint(
        &self,
        update: &mut Update,
        checkpoint: Checkpoint,
        mut deviations: Deviations,
    ) -> Result<()> {
        for (key, previous) in self.list_deviations(&Selection::select_all())? {
            let deviation = deviations.remove(&key);
            if deviation.as_ref() != Some(&previous) {
                update.put_deviation(&key, deviation.as_ref());
            }
        }
        deviations.iter().for_each(|(key, deviation)| update.put_deviation(key, Some(deviation)));
        if self.get_checkpoint()?.as_ref() != Some(&checkpoint) {
            update.put_setting(setting::CHECKPOINT, &checkpoint);
        }
        Ok(())
    }

    /// Records that `update` changes the versions of `keys`.
    pub fn record_moved_keys(
        &self,
        update: &mut Update,
        keys: impl IntoIterator<Item = String>,
    ) -> Result<()> {
        if self.has_setting(setting::CHECKPOINT) {
            keys.into_iter().for_each(|key| update.put_deviation(&key, Some(&Deviation::Moved)));
        }
        Ok(())
    }

    /// Returns the paths where a working file without a parent is new, and not an old version.
    pub fn get_synced_paths(&self) -> Result<Selection> {
        self.get_or_default(setting::SYNCED_PATHS)
    }
}
