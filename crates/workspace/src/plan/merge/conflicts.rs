//! The conflicts that a merge leaves to a later decision.

use crate::plan::merge::WorkingMerge;
use crate::plan::merge_trees::{Merged, MergedFile, Side};
use crate::plan::tree::TreeEntry;
use crate::report::{MergeConflict, MergeConflictKind};
use crate::state::pending_merge::OpenConflict;

impl WorkingMerge {
    /// `has_conflict` tells that a side was chosen for the file `index`, and `is_blocked` that its change
    /// was cancelled for the sake of another file.
    pub(super) fn classify_conflict(
        &self,
        index: usize,
        has_conflict: bool,
        is_blocked: bool,
    ) -> Option<MergeConflictKind> {
        Some(match self.merged[index].as_ref()? {
            _ if is_blocked => MergeConflictKind::Blocked,
            MergedFile::DeletionConflict { deleting_side: Side::Ours, .. } => {
                MergeConflictKind::DeletedHere
            }
            MergedFile::DeletionConflict { .. } => MergeConflictKind::DeletedInSource,
            MergedFile::Present { path: Merged::Conflict { .. }, .. } if has_conflict => {
                MergeConflictKind::Renamed
            }
            _ if has_conflict => MergeConflictKind::Content,
            _ => self.texts.get(&index)?.has_conflicts.then_some(MergeConflictKind::Overlap)?,
        })
    }

    /// Describes the file `index`, which becomes `result`.
    pub(super) fn describe_conflict(
        &self,
        index: usize,
        kind: MergeConflictKind,
        result: Option<&TreeEntry>,
    ) -> OpenConflict {
        let file = &self.files[index];
        let source_path = file.theirs.as_ref().map(|theirs| theirs.path.as_str().to_owned());
        let path = result.map(|entry| entry.path.as_str().to_owned()).or(source_path.clone());
        OpenConflict {
            description: MergeConflict { path: path.unwrap_or_default(), kind, source_path },
            base: file.base.clone(),
            our_key: result.map(|entry| entry.path.get_key().as_str().into()),
            theirs: file.theirs.clone(),
        }
    }
}
