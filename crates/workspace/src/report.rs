//! What workspace commands report. Paths are relative to the workspace root.

mod files;
mod merges;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use deltastore_client::{ChangeDocument, Error, Lock, describe_causes};
use deltastore_model::api::UnfinishedOperation;
use deltastore_model::api::convert_time;
use deltastore_model::{ChangeId, VersionId, fold_path};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

pub use self::files::FileChanges;
pub use self::merges::{MergeConflict, MergeConflictKind, MergeReport, MergeSummary};
use crate::plan::sync::ConflictPolicy;
use crate::state::file::Head;
use crate::state::pins::Pin;

/// A file that a command could not handle.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Failure {
    pub path: String,
    pub message: String,
}

impl Failure {
    pub fn new(path: &str, error: &Error) -> Self {
        let message = match error {
            Error::FileChanged { .. } => {
                "the file changed while the command ran; run it again".into()
            }
            _ => describe_causes(error),
        };
        Self { path: path.into(), message }
    }
}

/// Unsaved work that a program wrote to a file after a command had replaced or removed it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct LateWrite {
    /// The path that the file had.
    pub path: String,
    /// Where it is now.
    pub file: String,
}

/// Who saved a head, where and when.
#[derive(Clone, Debug, Serialize)]
pub struct HeadSummary {
    pub id: VersionId,
    pub deleted: bool,
    pub author: Arc<str>,
    pub site: String,
    pub time: Timestamp,
    pub message: Arc<str>,
    /// Whether the working file derives from this head.
    pub is_parent: bool,
}

/// A file whose working copy does not derive from all its heads.
#[derive(Clone, Debug, Serialize)]
pub struct Conflict {
    pub path: String,
    pub heads: Vec<HeadSummary>,
    /// The files below `path`, if it is a directory as well as a file.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub nested_paths: Vec<String>,
    /// Where the file is now, if a head deleted it in a rename.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub moved_to: Option<String>,
    /// The paths that the file has now, if its heads renamed it to several.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub new_paths: Vec<String>,
    /// Whether one change made all of `new_paths`, so that any of them may be the rename, or another
    /// file may have reused `path`.
    #[serde(skip)]
    pub is_ambiguous_move: bool,
    /// Whether the unsaved file derives from no version, so that `revert` keeps it.
    #[serde(skip)]
    pub is_new: bool,
    /// Whether the file is pinned, so that it cannot be saved or resolved here.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_pinned: bool,
}

impl Conflict {
    pub(crate) fn new(path: &str, heads: &[Head], parent: Option<VersionId>) -> Self {
        let summarize_head = |head: &Head| HeadSummary {
            id: head.base.id,
            deleted: head.base.value.is_none(),
            author: head.author.clone(),
            site: head.site.clone(),
            time: convert_time(head.time_us),
            message: head.message.clone(),
            is_parent: parent == Some(head.base.id),
        };
        let heads = heads.iter().map(summarize_head).collect();
        Self {
            path: path.into(),
            heads,
            nested_paths: Vec::new(),
            moved_to: None,
            new_paths: Vec::new(),
            is_ambiguous_move: false,
            is_new: false,
            is_pinned: false,
        }
    }

    pub fn get_key(&self) -> String {
        fold_path(&self.path)
    }
}

/// Why a working file is not what a clone of the target would have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DifferenceKind {
    Modified,
    Missing,
    Untracked,
    /// It has no version and was ignored, but the target does not ignore it or has a file at its path.
    Ignored,
    /// An unsaved file has the path of one of its directories, or is below its path.
    Blocked,
    /// Another program has it open for writing.
    Busy,
    /// Its version has not reached this site.
    Ahead,
    /// No site has its version, so it is unsaved work now.
    Lost,
    /// The token may no longer read it.
    Unreadable,
    /// The tag covers another directory.
    OutsideTag,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Difference {
    pub kind: DifferenceKind,
    pub path: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct FileLock {
    pub path: String,
    pub lock: Lock,
}

/// What a command has done or learned about locks on the side.
#[derive(Debug, Default, Serialize)]
pub struct LockNotices {
    /// The locks that the command took in order to write files.
    pub acquired: Vec<String>,
    pub released: Vec<String>,
    /// The locks of this workspace that someone has broken.
    pub broken: Vec<FileLock>,
    /// The locks of other holders.
    pub others: Vec<FileLock>,
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Rename {
    pub path: String,
    pub new_path: String,
}

/// The result of a command that changes working files for the next save.
#[derive(Debug, Default, Serialize)]
pub struct EditReport {
    pub files: Vec<FileChange>,
    /// The replaced files that are marked as open. An editor must load them again.
    pub updated: Vec<String>,
    pub failures: Vec<Failure>,
    pub locks: LockNotices,
    /// Whether it has only removed files that were never saved, which leaves nothing to save.
    #[serde(skip)]
    pub removes_only_new_files: bool,
}

#[derive(Debug, Serialize)]
pub struct PickReport {
    pub change: ChangeDocument,
    /// The written files that have conflict markers.
    pub conflicts: Vec<String>,
    /// Files that cannot be merged. If there are any, no file was written.
    pub unmergeable: Vec<String>,
    #[serde(flatten)]
    pub edit: EditReport,
}

#[derive(Debug, Serialize)]
pub struct UnshelveReport {
    pub shelf: deltastore_client::ShelfSummary,
    /// Whether the shelf also has files outside the workspace's prefix.
    pub has_other_files: bool,
    /// The written files that have conflict markers.
    pub conflicts: Vec<String>,
    /// Files that cannot be merged. If there are any, no file was written.
    pub unmergeable: Vec<String>,
    #[serde(flatten)]
    pub edit: EditReport,
}

/// The result of `lock`, `unlock` or `edit`.
#[derive(Debug, Default, Serialize)]
pub struct LockReport {
    pub locked: Vec<String>,
    pub open: Vec<String>,
    pub closed: Vec<String>,
    /// The files that could not be brought up to date. If there are any, nothing was locked.
    pub outdated: Vec<String>,
    /// The files whose bytes the command replaced with a newer version. An editor must load them again.
    pub updated: Vec<String>,
    /// The files that have another path now.
    pub moved: Vec<Rename>,
    /// The locks of other holders that were ended by force.
    pub ended: Vec<FileLock>,
    /// Bringing the files up to date.
    pub sync: SyncReport,
}

/// The change number that the versions of a workspace are at.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkspaceNumber {
    /// The workspace has synced or saved every change up to this number.
    pub number: Option<u64>,
    /// Whether it also has versions of later changes, or of changes without a number so far.
    pub has_later_changes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Added,
    Modified,
    Deleted,
}

impl ChangeKind {
    pub fn classify(existed: bool, exists: bool) -> Self {
        match (existed, exists) {
            (_, false) => Self::Deleted,
            (true, true) => Self::Modified,
            (false, true) => Self::Added,
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct FileChange {
    pub path: String,
    pub kind: ChangeKind,
    /// The version that was saved or written.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<VersionId>,
    /// The server path of the source of a rename or a copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copied_from: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct PathPin {
    pub path: String,
    /// `None` if the path follows the heads.
    pub pin: Option<Pin>,
}

#[derive(Debug, Default, Serialize)]
pub struct StatusReport {
    pub prefix: String,
    /// The unsaved changes.
    pub files: Vec<FileChange>,
    /// Those of them that `save` leaves out, because the workspace does not include them.
    pub excluded: Vec<String>,
    /// The ignored files and outermost ignored directories, if they were asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ignored: Option<Vec<String>>,
    pub late_writes: Vec<LateWrite>,
    /// By path, the version that each named file derives from.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub versions: BTreeMap<String, VersionId>,
    /// The files marked by `edit`.
    pub open: Vec<String>,
    pub conflicts: Vec<Conflict>,
    /// The files with a newer version that `sync` has not written.
    pub outdated: Vec<Conflict>,
    /// The files that `save` would refuse.
    pub failures: Vec<Failure>,
    /// The message of a save whose outcome is unknown.
    pub pending_save: Option<String>,
    /// The unsaved merge of another branch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub merge: Option<MergeSummary>,
    /// The files that this workspace has locked.
    pub locked: Vec<String>,
    pub locks: LockNotices,
    /// The fixed tree that the whole workspace was last synced to.
    pub pin: Option<Pin>,
    /// The files and directories that were synced to another target than their parent directories.
    pub path_pins: Vec<PathPin>,
    /// The directories that the workspace is limited to, folded.
    pub included: Vec<String>,
    #[serde(flatten)]
    pub number: WorkspaceNumber,
}

#[derive(Debug, Default, Serialize)]
pub struct SaveReport {
    /// The atomic changes: more than one for a save that exceeds the limits of a change, or that
    /// completes an earlier save.
    pub changes: Vec<ChangeId>,
    /// The number of the last of `changes`, if the site had it when the save ended.
    pub change_number: Option<u64>,
    /// The branch whose merge that change records.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub merged_branch: Option<String>,
    /// The name of the shelf that `shelve` has stored in place of a change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shelf: Option<String>,
    pub files: Vec<FileChange>,
    /// The files that have several heads now. `heads` is empty if they could not be read.
    pub conflicts: Vec<Conflict>,
    /// The new files that were left out because another program is writing them, or denies reading them.
    pub skipped: Vec<String>,
    /// The files that were saved as edits of an earlier version, by `StalePolicy::Conflict`.
    pub stale: Vec<String>,
    /// The files that seem to be edits of an earlier version, each with the version that it
    /// seems to lack. If there are any, nothing new was saved.
    pub suspected: Vec<Conflict>,
    pub late_writes: Vec<LateWrite>,
    /// The text files whose heads were merged line by line.
    pub merged: Vec<String>,
    /// The files with conflict markers. If there are any, nothing new was saved.
    pub overlapping: Vec<String>,
    /// The files that need another command first. If there are any, nothing new was saved.
    pub refused: Vec<Failure>,
    /// The replaced files that are marked as open. An editor must load them again.
    pub updated: Vec<String>,
    /// The files that were left out because the workspace does not include them.
    pub excluded: Vec<String>,
    /// The new files that were not saved because they are old versions.
    pub outdated: Vec<String>,
    /// The missing files, if they are so many that `SaveOptions::allows_mass_deletion` is needed.
    pub missing_count: usize,
    /// Why the rest was not saved after `changes` were stored.
    pub interruption: Option<String>,
    /// The key, grant and user of each lock that one of `changes` has named for release.
    #[serde(skip)]
    pub(crate) sent_releases: Vec<(String, deltastore_model::LockRequestId, std::sync::Arc<str>)>,
    pub locks: LockNotices,
    #[serde(flatten)]
    pub number: WorkspaceNumber,
    /// The files that cannot be saved. If there are any, nothing new was saved.
    pub failures: Vec<Failure>,
}

impl SaveReport {
    /// Returns whether something keeps the command from saving.
    pub fn is_refused(&self) -> bool {
        !(self.failures.is_empty()
            && self.suspected.is_empty()
            && self.overlapping.is_empty()
            && self.refused.is_empty())
    }

    /// In `message`, `PATH` stands for `path` as the argument of a command.
    pub(crate) fn add_refusal(&mut self, path: &str, message: &str) {
        self.refused.push(Failure { path: path.into(), message: message.into() });
    }
}

#[derive(Debug, Default, Serialize)]
pub struct SyncReport {
    /// The working files that were written or removed.
    pub files: FileChanges,
    pub conflicts: Vec<Conflict>,
    /// The files that were left alone because they hold unsaved work, with the versions they miss.
    pub unsaved: Vec<Conflict>,
    /// The files that were left alone because of `edit`, with the versions they miss.
    pub open: Vec<Conflict>,
    pub late_writes: Vec<LateWrite>,
    /// The other files that differ from the target.
    pub differences: Vec<Difference>,
    pub failures: Vec<Failure>,
    /// The target, unless it is the heads.
    pub pin: Option<Pin>,
    /// Whether the token's rights hide, or may hide, files of the target.
    pub is_partial: bool,
    /// If only denials of the access rules make it partial: their folded paths.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub denied_paths: Vec<String>,
    /// The change up to which the target has only a part of a branch or of a save.
    pub incomplete_change: Option<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unfinished_operations: Vec<UnfinishedOperation>,
    /// Whether the depot's log no longer has the position that the last sync saw.
    pub is_cluster_restored: bool,
    /// Whether a release without change numbers stored other manifests under the tag's name too.
    pub is_tag_ambiguous: bool,
    /// Whether the tag has only some directories, which do not cover the synced ones.
    pub is_tag_partial: bool,
    /// Whether the target was listed in full and has no files.
    pub is_empty: bool,
    /// The included directories in which the target has no files, folded.
    pub unmatched_includes: Vec<String>,
    /// What `--shelf` has changed afterwards.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shelf: Option<Box<UnshelveReport>>,
    pub locks: LockNotices,
    #[serde(flatten)]
    pub number: WorkspaceNumber,
}

impl SyncReport {
    /// Returns whether the working tree differs from the target in a way that the user has not asked
    /// for. At the heads, that is not so for edits that miss no version, or for marks of `edit`.
    pub fn needs_decision(&self, policy: ConflictPolicy) -> bool {
        (policy == ConflictPolicy::Fail && !self.conflicts.is_empty())
            || !(self.unsaved.is_empty() && self.differences.is_empty())
            || self.incomplete_change.is_some()
            || self.is_tag_partial
            || !self.late_writes.is_empty()
            || (self.pin.is_some() && (self.is_partial || !self.open.is_empty()))
    }

    /// Returns whether the selection is wider than what the token was granted.
    pub fn needs_includes(&self) -> bool {
        self.is_partial && self.denied_paths.is_empty()
    }

    pub fn add_differences(
        &mut self,
        kind: DifferenceKind,
        paths: impl IntoIterator<Item = String>,
    ) {
        self.differences.extend(paths.into_iter().map(|path| Difference { kind, path }));
    }

    pub fn collect_named_paths(&self) -> HashSet<String> {
        let kept = self.unsaved.iter().chain(&self.open).map(|file| &file.path);
        let differing = self.differences.iter().map(|difference| &difference.path);
        let failed = self.failures.iter().map(|failure| &failure.path);
        kept.chain(differing).chain(failed).cloned().collect()
    }
}
