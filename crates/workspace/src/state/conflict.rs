//! What a `FileState` records of a conflict, beside its heads. It ends with the state that has it, so a
//! save, a sync or any other write of the file needs no code to forget it.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltastore_client::Result;
use deltastore_model::{ContentHash, VersionId, fold_path};
use serde::{Deserialize, Serialize};

use crate::selection::Selection;
use crate::state::file::{FileState, Head};
use crate::state::{State, setting};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ConflictRecord {
    /// Whether `sync` has recorded the heads but not reported them, because it was interrupted, or the
    /// file was busy or failed. The working file is then no decision against them.
    pub is_unreported: bool,
    /// The heads that were reported while the working file existed. Only a later removal of that file is a
    /// decision against them.
    pub seen_head_ids: BTreeSet<VersionId>,
    pub merge: Option<Box<WrittenMerge>>,
}

/// A merge in the working file that is not saved yet, and may have conflict markers. The default is one
/// of which nothing else is known.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WrittenMerge {
    /// The heads that the text merges. A head that arrives later is not among them.
    pub heads: Vec<Head>,
    /// The hash of the text, if it has only lines of saved versions and so may be replaced.
    pub replaceable_hash: Option<ContentHash>,
    pub source: Option<MergeSource>,
}

/// What the merge of heads in a working file started from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MergeSource {
    /// The version that the text before the merge derives from.
    pub origin: Option<Head>,
    /// The text before the merge, if that wrote conflict markers.
    pub text: Option<Arc<[u8]>>,
    /// The hash of the merged text, before any edit of its conflict markers.
    pub merged_hash: ContentHash,
}

impl FileState {
    pub fn get_merge(&self) -> Option<&WrittenMerge> {
        self.conflict.merge.as_deref()
    }

    /// Returns the merge of the heads of `key`. That is not the key of this file if it was moved since.
    pub fn find_merge(&self, key: &str) -> Option<&WrittenMerge> {
        let has_key = |head: &Head| fold_path(&head.path) == key;
        self.get_merge().filter(|merge| merge.heads.first().is_some_and(has_key))
    }
}

impl State {
    /// Returns the keys and states of the files that have a merge.
    pub fn list_merged_files(&self) -> Result<Vec<(String, FileState)>> {
        if !self.has_setting(setting::HAS_MERGED) {
            return Ok(Vec::new());
        }
        let mut files = self.list_marked_files(&Selection::select_all())?;
        files.retain(|(_, file)| file.get_merge().is_some());
        Ok(files)
    }
}
