//! The results of `merge`.

use serde::{Deserialize, Serialize};

use crate::report::EditReport;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MergeConflictKind {
    /// The working file has conflict markers. Removing them resolves it.
    Overlap,
    /// Both sides changed a file that is binary or lockable, or its mode.
    Content,
    DeletedHere,
    DeletedInSource,
    /// The sides renamed it to different paths.
    Renamed,
    /// Another file or a directory has the path that the source gives it.
    Blocked,
    /// The working file does not have the result of the merge any more.
    Reverted,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeConflict {
    /// That of the working file, or else of the source's.
    pub path: String,
    pub kind: MergeConflictKind,
    /// `None` if the source lacks the file.
    pub source_path: Option<String>,
}

/// A merge of another branch.
#[derive(Clone, Debug, Serialize)]
pub struct MergeSummary {
    /// It ends with `/`.
    pub source: String,
    pub source_number: u64,
    pub conflicts: Vec<MergeConflict>,
}

#[derive(Debug, Serialize)]
pub struct MergeReport {
    #[serde(flatten)]
    pub summary: MergeSummary,
    /// Whether this branch has all changes of the source, so that there is nothing to save.
    pub is_up_to_date: bool,
    #[serde(flatten)]
    pub edit: EditReport,
}
