//! The output that describes a merge of branches.

use deltastore_workspace::{MergeConflict, MergeConflictKind, MergeSummary};

use super::Printer;
use crate::output::write_line;

impl Printer<'_> {
    fn explain_conflict(&self, MergeConflict { kind, source_path, .. }: &MergeConflict) -> String {
        let source_path = self.format_path(source_path.as_deref().unwrap_or_default());
        match kind {
            MergeConflictKind::Overlap => {
                "edits overlap; edit the lines between the markers".into()
            }
            MergeConflictKind::Content => {
                "both changed it, and it cannot be merged by lines".into()
            }
            MergeConflictKind::DeletedHere => "deleted here, and changed in the source".into(),
            MergeConflictKind::DeletedInSource => "changed here, and deleted in the source".into(),
            MergeConflictKind::Renamed => format!("the source has renamed it to {source_path}"),
            MergeConflictKind::Blocked => format!("another file is in the way of {source_path}"),
            MergeConflictKind::Reverted => "it lacks the merge's result; merge again".into(),
        }
    }

    pub fn write_merge_conflicts(&self, text: &mut String, merge: &MergeSummary) {
        for conflict in &merge.conflicts {
            let (path, cause) = (self.format_path(&conflict.path), self.explain_conflict(conflict));
            write_line(text, &format!("conflict  {path}  ({cause})"));
        }
    }

    /// Writes the conflicts of an unsaved merge, and the next step.
    pub fn write_merge(&self, text: &mut String, merge: &MergeSummary) {
        self.write_merge_conflicts(text, merge);
        if !merge.conflicts.is_empty() {
            let remedy = "  `deltastore resolve PATH` keeps the working file; `--take ours` or `--take theirs` chooses a side.";
            write_line(text, remedy);
        }
        write_line(
            text,
            &format!(
                "Merging {} at change {}: `deltastore save -m TEXT` records it, and `deltastore merge --abort` reverts it.",
                merge.source, merge.source_number
            ),
        );
    }
}
