//! A merge of another branch that is in the working files, and that no save has recorded yet.

use std::collections::{BTreeMap, HashMap};

use deltastore_client::Result;
use deltastore_model::api::MergeRequest;
use serde::{Deserialize, Serialize};

use crate::plan::merge::sides::SavedFile;
use crate::plan::{Write, WriteSource};
use crate::report::MergeConflict;
use crate::state::file::FileValue;
use crate::state::{State, Update, setting};
use crate::working_copy::get_local_value;

/// A file that the merge changes.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergedPath {
    pub path: String,
    pub value: Option<FileValue>,
    /// Whether its write has failed, or a command has given it the value of its parent again.
    pub is_reverted: bool,
}

/// A file that the merge has left to `resolve`, or has given conflict markers.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenConflict {
    pub description: MergeConflict,
    pub base: Option<SavedFile>,
    /// The key of the working file, if it has one.
    pub our_key: Option<String>,
    pub theirs: Option<SavedFile>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PendingMerge {
    pub request: MergeRequest,
    /// False from before the first write until after the last, and during an abort.
    pub is_written: bool,
    /// Whether `resolve` has decided something or `mv` has moved a file, which merging again would undo.
    pub has_decisions: bool,
    /// By key.
    pub files: BTreeMap<String, MergedPath>,
    pub conflicts: Vec<OpenConflict>,
}

impl State {
    /// Adds to `update` what the `writes` of another command mean for the pending merge.
    pub fn record_merge_reversals(&self, update: &mut Update, writes: &[Write]) -> Result<()> {
        let Some(mut merge) = self.get_setting(setting::PENDING_MERGE)? else { return Ok(()) };
        let mut is_changed = false;
        // A renamed file stays in the merge, so that its reversal is noticed.
        let mut moved = Vec::new();
        for Write { key, target, value, renamed_from, .. } in writes {
            if let Some(old) = renamed_from.map(|index| &writes[index])
                && old.target.is_removed
                && let Some(merged) = merge.files.get(&old.key)
                // An interrupted reversal may have left the result in the file.
                && (!merged.is_reverted || old.file.has_unsaved_work(get_local_value(&old.local)))
            {
                let is_reverted =
                    merged.is_reverted || merge.files.get(key).is_some_and(|file| file.is_reverted);
                let path = target.path.clone();
                moved.push((key.clone(), MergedPath { path, value: *value, is_reverted }));
            }
        }
        let moves = writes.iter().filter(|write| matches!(write.source, WriteSource::Move));
        let moves = moves.filter_map(|write| Some((&writes[write.renamed_from?].key, write)));
        let moves = HashMap::<_, _>::from_iter(moves);
        for conflict in &mut merge.conflicts {
            if let Some(write) = conflict.our_key.as_ref().and_then(|key| moves.get(key)) {
                conflict.our_key = Some(write.key.clone());
                conflict.description.path = write.target.path.clone();
                is_changed = true;
            }
        }
        for Write { key, target, value, source, .. } in writes {
            let Some(file) = merge.files.get_mut(key) else { continue };
            if target.is_removed && value.is_none() {
                // `rm` and `mv` build on the merge.
                file.value = None;
            } else if *value == target.get_base_value() || matches!(source, WriteSource::Base) {
                file.is_reverted = true;
            }
            is_changed = true;
        }
        merge.has_decisions |= !moved.is_empty();
        merge.files.extend(moved);
        if is_changed {
            update.put_setting(setting::PENDING_MERGE, &merge);
        }
        Ok(())
    }

    /// Replaces the pending merge.
    pub fn commit_merge(&mut self, merge: Option<&PendingMerge>) -> Result<()> {
        let mut update = Update::default();
        match merge {
            Some(merge) => update.put_setting(setting::PENDING_MERGE, merge),
            None => update.remove_setting(setting::PENDING_MERGE),
        }
        self.commit_update(update)
    }
}
