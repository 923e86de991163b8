//! What the last complete sync saw, so that the next one fetches only the difference.
//!
//! A checkpoint is only a shortcut. Whenever it does not fit, the target is listed in full.

use std::collections::BTreeSet;

use deltastore_client::Result;
use deltastore_model::api::DepotPosition;
use serde::{Deserialize, Serialize};

use crate::state::{Setting, Update};
use crate::{Selection, Workspace};

/// Each save rewrites the checkpoint, so one with more `moved_keys` is dropped.
const MOVED_KEY_BYTES_MAX: usize = 128 << 10;

/// Every file in `scope`, except `moved_keys`, is at the heads that it had in one tree, or has them
/// as `shown_heads`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    /// If the tree was the heads: its feed cursor for each included directory that is readable.
    pub cursors: Vec<String>,
    /// Set if the tree is exactly that of a number.
    pub position: Option<DepotPosition>,
    /// The paths that were included and readable.
    pub scope: Selection,
    /// The files whose versions other commands have changed since.
    pub moved_keys: BTreeSet<String>,
}

impl Workspace {
    pub(super) fn get_checkpoint(&self) -> Result<Option<Checkpoint>> {
        self.state.get_setting(Setting::Checkpoint)
    }

    /// Records that `update` changes the versions of `keys`. Call it once for an update.
    pub(super) fn record_moved_keys(
        &self,
        update: &mut Update,
        keys: impl IntoIterator<Item = String>,
    ) -> Result<()> {
        let Some(mut checkpoint) = self.get_checkpoint()? else { return Ok(()) };
        let previous_count = checkpoint.moved_keys.len();
        checkpoint.moved_keys.extend(keys);
        if checkpoint.moved_keys.iter().map(String::len).sum::<usize>() > MOVED_KEY_BYTES_MAX {
            update.remove_setting(Setting::Checkpoint);
        } else if checkpoint.moved_keys.len() > previous_count {
            update.put_setting(Setting::Checkpoint, &checkpoint);
        }
        Ok(())
    }

    /// Gives `files` other versions or shown heads, without touching their working files.
    pub(super) fn commit_files(&mut self, files: Vec<(String, super::FileState)>) -> Result<()> {
        let mut update = Update::default();
        files.iter().for_each(|(key, file)| update.put_file(key, file));
        self.record_aliases(&mut update, &[])?;
        self.record_moved_keys(&mut update, files.into_iter().map(|(key, _)| key))?;
        self.state.commit_update(update)
    }
}
